//! A source as a whole: its variables, coordinates and attributes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Dataset, Encoding, InvalidRequest, Region, Variable};
use gridshift_storage::{Location, ObjectReader, with_retries};
use object_store::ObjectStore;
use xxhash_rust::xxh3::Xxh3;
use zarrs::{
    array::{Array, ArrayBytes, ArrayCreateError, ArrayMetadata, ArraySubset},
    storage::AsyncReadableStorageTraits,
};
use zarrs_object_store::AsyncObjectStore;

use super::{
    chunks::layout::{ChunkLayout, numeric_type},
    coordinate_digests::CoordinateDigests,
    fingerprint::{ArrayFingerprint, SourceFingerprint},
    metadata::{self, ArrayDescription},
};
use crate::{
    Attributes, CatalogQuery, Copied, Error, Result, SourceArray, SourceError, Synthetic,
    cf::{decode, labels},
};

const CONCURRENT_COORDINATES: usize = 4;

/// The metadata of a Zarr group, a lone Zarr array or a synthetic source.
pub struct Archive {
    objects: ObjectReader,
    dataset: Dataset,
    attributes: Attributes,
    variables: BTreeMap<String, (SourceArray, Attributes)>,
    coordinates: BTreeMap<String, Coordinate>,
    left_out: BTreeMap<String, String>,
    fingerprint: u128,
}

/// An array that describes the data: a dimension's, scalar or auxiliary coordinate, its bounds, or
/// a grid mapping.
pub struct Coordinate {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// Its values, of any type. `datetime64` appears as `int64`, with CF units in `attributes`.
    pub array: Array<dyn AsyncReadableStorageTraits>,
    /// Its attributes as xarray would write them in Zarr v3, whatever the source's format.
    pub attributes: Attributes,
    /// What its bits mean, if they are numbers.
    pub encoding: Option<Encoding>,
    premise: ArrayFingerprint,
}

/// What a listed array turns out to be.
enum Member {
    Data(Box<Variable>, Box<SourceArray>, Attributes),
    Coordinate(Box<Coordinate>),
    /// Of a type that cannot be processed, and why.
    Foreign(String),
}

impl Archive {
    /// Reads the metadata at `location`, and the labels of the dimensions that `request` may touch.
    /// A faulty array is an error only if the request may need it.
    pub async fn open(location: &Location, request: &CatalogQuery) -> Result<Self> {
        let store = match Synthetic::at(location)? {
            Some(spec) => spec.metadata_store().await?,
            None => location.open()?,
        };
        // Files are read as the nodes will read them, so that their versions can be compared.
        let objects = match location.as_path() {
            Some(_) => ObjectReader::at(location)?,
            None => ObjectReader::in_store(location, Arc::clone(&store)),
        };
        Self::read(location, store, objects, request).await
    }

    /// Like [`Self::open`], given the store at `location` and a reader of its objects.
    pub(crate) async fn read(
        location: &Location,
        store: Arc<dyn ObjectStore>,
        objects: ObjectReader,
        request: &CatalogQuery,
    ) -> Result<Self> {
        let listing = metadata::list(&objects, &store).await?;
        let described = listing.arrays.values().flatten().map(|array| &array.attributes);
        let attributes = described.chain([&listing.attributes]);
        let referenced: BTreeSet<String> =
            attributes.flat_map(decode::coordinate_names).map(String::from).collect();

        let mut archive = Self {
            objects,
            dataset: Dataset { variables: BTreeMap::new(), labels: BTreeMap::new() },
            attributes: listing.attributes,
            variables: BTreeMap::new(),
            coordinates: BTreeMap::new(),
            left_out: BTreeMap::new(),
            fingerprint: 0,
        };
        let mut faults = BTreeMap::new();
        for (name, array) in listing.arrays {
            let member = array.and_then(|array| {
                let is_coordinate = referenced.contains(&name) || array.dims == [name.as_str()];
                Member::new(location, &store, array, is_coordinate)
            });
            match member {
                Err(fault) if !is_requested(request, &name) => {
                    archive.left_out.insert(name.clone(), fault.to_string());
                    faults.insert(name, fault);
                }
                member => archive.admit(location, request, name, member?)?,
            }
        }
        let dims = archive.requested_dims(request);
        if let Some(fault) = dims.iter().find_map(|(dim, _)| faults.remove(dim)) {
            return Err(fault);
        }
        archive.read_labels(request, dims).await?;
        archive.fingerprint = archive.hash_requested(request);
        Ok(archive)
    }

    /// Reads the metadata at `location` and no labels. No faulty array is an error.
    pub async fn survey(location: &Location) -> Result<Self> {
        // No array has this name, so the request needs none.
        Self::open(location, &CatalogQuery::of_variables(&[""])).await
    }

    fn admit(
        &mut self,
        at: &Location,
        request: &CatalogQuery,
        name: String,
        it: Member,
    ) -> Result<()> {
        let named = request.variables.contains(&name);
        match it {
            Member::Data(variable, array, attributes) => {
                self.dataset.variables.insert(name.clone(), *variable);
                self.variables.insert(name, (*array, attributes));
            }
            Member::Coordinate(_) if named => {
                let advice = "name a data variable, and its coordinates are carried over with it";
                return Err(InvalidRequest::variable(&name, "is a coordinate", advice).into());
            }
            Member::Coordinate(coordinate) => {
                self.coordinates.insert(name, *coordinate);
            }
            Member::Foreign(problem) if named => {
                return Err(SourceError::unsupported(at.join(&name), problem));
            }
            Member::Foreign(problem) => {
                if request.variables.is_empty() {
                    tracing::warn!("leaving out {name}: {problem}");
                }
                self.left_out.insert(name, problem);
            }
        }
        Ok(())
    }

    /// Each dimension of the requested variables, with each length that it has among them.
    fn requested_dims(&self, request: &CatalogQuery) -> BTreeSet<(String, u64)> {
        let requested = self.dataset.variables.iter().filter(|it| is_requested(request, it.0));
        requested.flat_map(|(_, it)| it.dims.iter().cloned().zip(it.shape.clone())).collect()
    }

    async fn read_labels(
        &mut self,
        request: &CatalogQuery,
        dims: BTreeSet<(String, u64)>,
    ) -> Result<()> {
        let (objects, mut reads) = (&self.objects, Vec::new());
        for (dim, coordinate) in &mut self.coordinates {
            let mut lengths = dims.iter().filter(|it| it.0 == *dim).map(|it| it.1).peekable();
            if coordinate.dims != [dim.as_str()] || lengths.peek().is_none() {
                continue;
            }
            let labelled = coordinate.array.shape()[0];
            if let Some(len) = lengths.find(|&len| len != labelled) {
                let problem =
                    format!("it has {labelled} labels, but a variable has {len} along it");
                return Err(SourceError::malformed(&objects.address(dim), problem));
            }
            reads.push(async move {
                let (stretches, labels) = labels::read(coordinate, objects, dim, request).await?;
                coordinate.premise.labels = stretches;
                Ok::<_, Error>(labels.map(|labels| (dim.clone(), labels)))
            });
        }
        let mut reads = stream::iter(reads).buffered(CONCURRENT_COORDINATES);
        while let Some(labels) = reads.try_next().await? {
            self.dataset.labels.extend(labels);
        }
        Ok(())
    }

    fn hash_requested(&self, request: &CatalogQuery) -> u128 {
        let mut hash = Xxh3::new();
        for (name, (array, attributes)) in &self.variables {
            if is_requested(request, name) {
                let Variable { dims, encoding, .. } = &self.dataset.variables[name];
                let storage = array.storage_hash.to_string();
                let decoding = decode::DECODING.map(|key| attributes.get(key));
                let described = serde_json::json!([name, dims, storage, encoding, decoding]);
                hash.update(described.to_string().as_bytes());
            }
        }
        // A resume compares coordinates as they are stored, which says nothing of their units.
        let requested = self.requested_dims(request);
        for (name, Coordinate { dims, attributes, .. }) in &self.coordinates {
            if dims.is_empty() || requested.iter().any(|(dim, _)| dims.contains(dim)) {
                let decoding = decode::DECODING.map(|key| attributes.get(key));
                hash.update(serde_json::json!([name, decoding]).to_string().as_bytes());
            }
        }
        hash.digest128()
    }

    /// The data variables that can be processed, and the labels of the requested ones.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    /// The arrays that cannot be processed, and why.
    pub fn left_out(&self) -> &BTreeMap<String, String> {
        &self.left_out
    }

    /// The group's attributes.
    pub fn attributes(&self) -> &Attributes {
        &self.attributes
    }

    /// How to read `name`, which must be a variable of [`Self::dataset`].
    pub fn array(&self, name: &str) -> SourceArray {
        let mut array = self.variables[name].0.clone();
        let dims = self.dataset.variables[name].dims.iter().enumerate();
        let premise = |(axis, dim)| Some((Some(axis), self.coordinates.get(dim)?.premise.clone()));
        array.premises.coordinates = dims.filter_map(premise).collect();
        array
    }

    /// The attributes of `name`, which must be a variable of [`Self::dataset`], as xarray would
    /// write them in Zarr v3: a v2 fill value has become `_FillValue`, in base64 for floats.
    pub fn variable_attributes(&self, name: &str) -> &Attributes {
        &self.variables[name].1
    }

    /// The coordinates of all variables.
    pub fn coordinates(&self) -> &BTreeMap<String, Coordinate> {
        &self.coordinates
    }

    /// Reads `region` of the coordinate `name` for a result, and adds its premise to `copied`.
    pub(crate) async fn copy_coordinate(
        &self,
        name: &str,
        region: &Region,
        copied: &mut Copied,
    ) -> Result<ArrayBytes<'static>> {
        let Coordinate { dims, array, premise, .. } = &self.coordinates[name];
        if premise.labels != CoordinateDigests::default() {
            // It was noted when its labels were read.
            let subset = ArraySubset::new_with_ranges(&region.0);
            let values = array.async_retrieve_array_subset(&subset).await;
            return values.map_err(|it| SourceError::reading(&self.objects.address(name), it));
        }
        let (labels, values) =
            with_retries(|| CoordinateDigests::read(array, region, &self.objects, name)).await?;
        let mut premise = premise.clone();
        premise.labels = labels;
        copied.0.push((dims.first().cloned(), premise));
        Ok(values)
    }

    /// A hash of how the requested variables are stored and decoded, and of how coordinates are
    /// decoded. An append does not change it, and nor does an attribute such as `history`.
    pub fn fingerprint(&self) -> u128 {
        self.fingerprint
    }
}

fn is_requested(request: &CatalogQuery, name: &str) -> bool {
    request.variables.is_empty() || request.variables.iter().any(|var| var == name)
}

impl Member {
    fn new(
        location: &Location,
        store: &Arc<dyn ObjectStore>,
        description: ArrayDescription,
        is_coordinate: bool,
    ) -> Result<Self> {
        let premise = ArrayFingerprint::of(&description);
        let ArrayDescription { folder, object, metadata, dims, mut attributes, .. } = description;
        let unsupported = |problem| SourceError::unsupported(location.join(&folder), problem);
        let fill_masks = matches!(&metadata, ArrayMetadata::V2(v2) if !v2.fill_value.is_null());
        let storage: Arc<dyn AsyncReadableStorageTraits> =
            Arc::new(AsyncObjectStore::new(Arc::clone(store)));
        let array = match Array::new_with_metadata(storage, &format!("/{folder}"), metadata) {
            Ok(array) => array,
            Err(ArrayCreateError::DataTypeCreateError(error)) => {
                if is_coordinate {
                    tracing::warn!("the coordinate {folder} is not carried over: {error}");
                }
                return Ok(Self::Foreign(error.to_string()));
            }
            Err(
                error @ (ArrayCreateError::CodecsCreateError(_)
                | ArrayCreateError::UnsupportedZarrV2Array(_)),
            ) => return Err(unsupported(error.to_string())),
            Err(error) => return Err(SourceError::malformed(&object, error)),
        };
        let encoding = numeric_type(&array).map(|dtype| {
            let fill = decode::bits_of(array.fill_value().as_ne_bytes());
            decode::encoding(dtype, fill, fill_masks, &mut attributes)
        });
        let encoding = encoding.transpose().map_err(unsupported)?;
        if is_coordinate {
            let coordinate = Coordinate { dims, array, attributes, encoding, premise };
            return Ok(Self::Coordinate(Box::new(coordinate)));
        }
        let Some(encoding) = encoding else {
            return Ok(Self::Foreign(format!("its type is {}", array.data_type())));
        };
        let chunks = ChunkLayout::of(&array).map_err(unsupported)?.cuts();
        let variable = Variable { dims, shape: array.shape().to_vec(), chunks, encoding };
        let premises = SourceFingerprint { variable: Some(premise), coordinates: Vec::new() };
        let array =
            SourceArray { premises, ..SourceArray::new(location, folder, array.metadata()) };
        Ok(Self::Data(Box::new(variable), Box::new(array), attributes))
    }
}
