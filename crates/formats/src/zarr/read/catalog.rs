//! The schema and coordinates of a Zarr store, as xarray would open it.
//!
//! xarray's use of Zarr is described in
//! <https://docs.xarray.dev/en/stable/internals/zarr-encoding-spec.html>.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::{
    Labels, Region, Variable,
    index::{product, unravel},
};
use gridshift_storage::{Location, ObjectReader, StoreProvider, with_retries};
use parking_lot::Mutex;
use zarrs::array::{Array, ArrayBytes, ArrayCreateError, ArrayMetadata};

use super::{
    ZarrArray, absent_labels,
    chunks::{ChunkLayout, numeric_type},
    coordinate_digests::CoordinateDigests,
    fingerprint::ArrayFingerprint,
    metadata::{self, ArrayDescription},
    old_result,
    region::{LabelArray, subset, unreadable},
};
use crate::{
    Attributes, Catalog, CatalogQuery, Coordinate, CoordinateValues, Error, Result, SourceArray,
    SourceError, SourceSchema,
    cf::{decode, labels, valid_range},
    source::HOLDS_TEXT,
    zarr::data_type::is_text,
};

/// How many coordinates the planner reads at once. Each is held in memory whole.
const CONCURRENT_COORDINATE_READS: usize = 4;
/// A dimension's coordinate is read whole, so a longer one is refused.
const MAX_LABELS: u64 = 1 << 27;

/// The [`Catalog`] of a Zarr group or of a lone Zarr array.
pub(crate) struct ZarrCatalog {
    objects: ObjectReader,
    schema: SourceSchema,
    variables: BTreeMap<String, ZarrArray>,
    coordinates: BTreeMap<String, StoredCoordinate>,
    /// The fingerprints of the coordinates that were copied into a result and label no dimension:
    /// auxiliary ones, bounds and grid mappings. Each is with the name of its first dimension.
    copied: Mutex<Vec<(Option<String>, ArrayFingerprint)>>,
    fills_absent_chunks: bool,
}

/// How to read a coordinate, and what has been read of it.
struct StoredCoordinate {
    array: LabelArray,
    fingerprint: ArrayFingerprint,
    /// All values of a dimension's coordinate, which are read once, when the catalog is opened.
    labels: Option<ArrayBytes<'static>>,
}

impl StoredCoordinate {
    fn values(&self, bytes: ArrayBytes<'static>) -> CoordinateValues {
        let (data_type, fill_value) = (self.array.data_type(), self.array.fill_value());
        CoordinateValues { data_type: data_type.clone(), fill_value: fill_value.clone(), bytes }
    }
}

/// One array of the group.
enum GroupMember {
    Variable(Box<(Variable, Attributes, ZarrArray)>),
    Coordinate(Box<(Coordinate, StoredCoordinate)>),
    /// A variable of text, with its dimensions.
    Text(Vec<String>),
}

impl ZarrCatalog {
    /// Reads the metadata at `location`, and the labels of the dimensions that `query` needs.
    pub async fn open(
        stores: &dyn StoreProvider,
        location: &Location,
        query: &CatalogQuery,
    ) -> Result<Self> {
        // Versions come from the same kind of reader as on the nodes, so that they can be compared.
        let catalog = Self::read(stores.reader(location)?, query).await;
        // A partly updated result may seem corrupt.
        let is_there = catalog
            .as_ref()
            .err()
            .is_none_or(|error| Failure::from(error).kind == FailureKind::CorruptInput);
        if is_there {
            Box::pin(old_result::check(stores, location, query)).await?;
        }
        let mut catalog = catalog?;
        let variables = catalog.schema.dataset.variables.values_mut();
        for parts in variables.filter_map(|variable| variable.parts.as_mut()) {
            parts.min_stripe_bytes =
                stores.min_stripe_bytes(location).unwrap_or(parts.min_stripe_bytes);
        }
        Ok(catalog)
    }

    /// Like [`Self::open`], given a reader of the source's objects.
    pub(crate) async fn read(objects: ObjectReader, query: &CatalogQuery) -> Result<Self> {
        let (location, listing) = (objects.address(""), metadata::list(&objects).await?);
        let described = listing.arrays.values().flatten().map(|array| &array.attributes);
        let attributes = described.chain([&listing.attributes]);
        let referenced: BTreeSet<String> =
            attributes.flat_map(decode::coordinate_names).map(String::from).collect();

        let mut catalog = Self {
            objects,
            schema: SourceSchema { attributes: listing.attributes, ..SourceSchema::default() },
            variables: BTreeMap::new(),
            coordinates: BTreeMap::new(),
            copied: Mutex::default(),
            fills_absent_chunks: query.fills_absent_chunks,
        };
        let mut faults = BTreeMap::new();
        for (name, array) in listing.arrays {
            let member = array.and_then(|array| {
                let is_coordinate = referenced.contains(&name) || array.dims == [name.as_str()];
                GroupMember::new(&location, (&name, array), is_coordinate, query)
            });
            match member {
                Err(fault) if !query.includes(&name) => {
                    catalog.schema.add_faulty(&name, &fault);
                    faults.insert(name, fault);
                }
                member => catalog.add(name, member?, query)?,
            }
        }
        listing.groups.iter().for_each(|name| catalog.schema.omit_group(name));
        let coordinates = catalog.schema.coordinates.clone();
        catalog.schema.omit_unused(&coordinates.iter().collect::<Vec<_>>());
        let dims = catalog.schema.queried_dims(query);
        if let Some(fault) = dims.iter().find_map(|(dim, _)| faults.remove(dim)) {
            return Err(fault);
        }
        catalog.read_all_labels(&dims, query).await?;
        Ok(catalog)
    }

    /// The descriptor of the variable `name`, without the fingerprints of its coordinates.
    pub fn variable(&self, name: &str) -> &ZarrArray {
        &self.variables[name]
    }

    /// The index and the key of each stored chunk of the coordinate `name`, in C order.
    pub fn coordinate_chunks(&self, name: &str) -> impl Iterator<Item = (Vec<u64>, String)> + Send {
        let array = &self.coordinates[name].array;
        let grid = || array.chunk_grid_shape().iter().copied();
        (0..product(grid())).map(move |number| {
            let index = unravel(number, grid());
            let key = array.chunk_key(&index).as_str().to_owned();
            (index, key)
        })
    }

    fn add(&mut self, name: String, member: GroupMember, query: &CatalogQuery) -> Result<()> {
        match member {
            GroupMember::Variable(member) => {
                let (variable, attributes, array) = *member;
                self.schema.add_variable(&name, variable, attributes);
                self.variables.insert(name, array);
            }
            GroupMember::Coordinate(member) => {
                let (coordinate, stored) = *member;
                self.schema.add_coordinate(&name, coordinate, query)?;
                self.coordinates.insert(name, stored);
            }
            GroupMember::Text(_) if query.names(&name) => {
                return Err(SourceError::unsupported(self.objects.address(&name), HOLDS_TEXT));
            }
            GroupMember::Text(dims) => self.schema.add_text(&name, dims),
        }
        Ok(())
    }

    /// Reads the labels of those `dims` that have a coordinate. Each comes with a variable's length.
    async fn read_all_labels(
        &mut self,
        dims: &BTreeSet<(String, u64)>,
        query: &CatalogQuery,
    ) -> Result<()> {
        let (objects, mut reads) = (&self.objects, Vec::new());
        for (dim, stored) in &mut self.coordinates {
            let coordinate = &self.schema.coordinates[dim];
            let mut lengths =
                dims.iter().filter(|entry| entry.0 == *dim).map(|entry| entry.1).peekable();
            if coordinate.dims != [dim.as_str()] || lengths.peek().is_none() {
                continue;
            }
            let labelled = coordinate.shape[0];
            if let Some(len) = lengths.find(|&len| len != labelled) {
                let problem =
                    format!("it has {labelled} labels, but a variable has {len} along it");
                return Err(SourceError::malformed(&objects.address(dim), problem));
            }
            reads.push(async move {
                let (labels, omitted) =
                    read_labels(objects, dim, coordinate, stored, query).await?;
                Ok::<_, Error>((dim.clone(), labels, omitted))
            });
        }
        let reads = stream::iter(reads).buffered(CONCURRENT_COORDINATE_READS);
        for (dim, labels, omitted) in reads.try_collect::<Vec<_>>().await? {
            if let Some(chunk) = omitted {
                self.check_is_within_bounds(&dim, &chunk).await?;
            }
            self.schema.dataset.labels.extend(labels.map(|labels| (dim, labels)));
        }
        Ok(())
    }

    /// Fails if the bounds of the one label in the absent `chunk` of the coordinate `dim` exclude the fill value.
    async fn check_is_within_bounds(&self, dim: &str, chunk: &[u64]) -> Result<()> {
        let named = |name: &str| {
            Some((&self.coordinates.get(name)?.array, self.schema.coordinates.get(name)?))
        };
        let Some(labels @ (array, coordinate)) = named(dim) else { return Ok(()) };
        let bounds = coordinate.attributes.get("bounds").and_then(|name| named(name.as_str()?));
        let Some(bounds) = bounds else { return Ok(()) };
        if absent_labels::is_outside_bounds(&self.objects, labels, bounds, chunk).await? {
            let chunk = self.objects.address(array.chunk_key(chunk).as_str());
            return Err(SourceError::AbsentLabels(chunk).into());
        }
        Ok(())
    }
}

/// Reads and decodes the coordinate of `dim`, and adds its values to its fingerprint. Also returns the
/// chunk that it has taken for omitted, if any.
async fn read_labels(
    objects: &ObjectReader,
    dim: &str,
    coordinate: &Coordinate,
    stored: &mut StoredCoordinate,
    query: &CatalogQuery,
) -> Result<(Option<Labels>, Option<Vec<u64>>)> {
    let (array, address) = (&stored.array, objects.address(dim));
    let chunk_len = array.chunk_shape(&[0]).map_or(0, |shape| shape[0].get());
    if array.shape()[0].max(chunk_len) > MAX_LABELS {
        return Err(SourceError::unsupported(address, "it is too long for a coordinate"));
    }
    let all = Region(array.subset_all().to_ranges());
    let (digests, bytes, absent) =
        with_retries(|| CoordinateDigests::read(array, &all, objects, dim)).await?;
    if let Some(chunk) = absent_labels::lost_chunk(array, coordinate, &bytes, &absent) {
        let chunk = objects.address(array.chunk_key(chunk).as_str());
        return Err(SourceError::AbsentLabels(chunk).into());
    }
    (stored.fingerprint.labels, stored.labels) = (digests, Some(bytes.clone()));
    let labels = labels::decode(coordinate, stored.values(bytes), &address, query)?;
    Ok((labels, absent.into_iter().next()))
}

/// Whether the auxiliary coordinate `name` lacks only what a dimension's may, as a count from 0 does.
async fn is_one_label_omitted(
    objects: &ObjectReader,
    name: &str,
    coordinate: &Coordinate,
    array: &LabelArray,
) -> Result<bool> {
    // The values of a grid mapping mean nothing.
    if coordinate.attributes.contains_key("grid_mapping_name") {
        return Ok(true);
    }
    // A scalar is often 0, which zarr does not store.
    if array.subset_all().num_elements() == 1 {
        return Ok(!absent_labels::denies_fill_value(array, coordinate));
    }
    if coordinate.encoding.is_none() || !matches!(array.shape(), [3..=MAX_LABELS]) {
        return Ok(false);
    }
    let all = Region(array.subset_all().to_ranges());
    let (_, bytes, absent) =
        with_retries(|| CoordinateDigests::read(array, &all, objects, name)).await?;
    Ok(absent_labels::lost_chunk(array, coordinate, &bytes, &absent).is_none())
}

#[async_trait]
impl Catalog for ZarrCatalog {
    fn schema(&self) -> &SourceSchema {
        &self.schema
    }

    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
        let stored @ StoredCoordinate { array, fingerprint, labels } = &self.coordinates[name];
        if let Some(labels) = labels {
            let part =
                labels.extract_array_subset(&subset(region), array.shape(), array.data_type());
            let part = part.map_err(|error| unreadable(&self.objects, array, &error.into()))?;
            return Ok(stored.values(part.into_owned()));
        }
        let (digests, bytes, absent) =
            with_retries(|| CoordinateDigests::read(array, region, &self.objects, name)).await?;
        let coordinate = &self.schema.coordinates[name];
        if let Some(chunk) = absent.first().filter(|_| !self.fills_absent_chunks)
            && !is_one_label_omitted(&self.objects, name, coordinate, array).await?
        {
            let chunk = self.objects.address(array.chunk_key(chunk).as_str());
            return Err(SourceError::Absent(chunk.to_string()).into());
        }
        if let Some(chunk) = absent.first().filter(|_| !self.fills_absent_chunks) {
            self.check_is_within_bounds(name, chunk).await?;
        }
        let mut fingerprint = fingerprint.clone();
        fingerprint.labels = digests;
        let first_dim = coordinate.dims.first().cloned();
        self.copied.lock().push((first_dim, fingerprint));
        Ok(stored.values(bytes))
    }

    async fn read_variable(
        &self,
        _: &dyn StoreProvider,
        name: &str,
        region: &Region,
    ) -> Result<Option<Vec<u8>>> {
        self.variables[name].read_region(&self.objects, region).await.map(Some)
    }

    fn array(&self, name: &str) -> SourceArray {
        let mut array = self.variables[name].clone();
        let Variable { dims, shape, .. } = &self.schema.dataset.variables[name];
        let has_dates = |dim: &String| {
            let units =
                self.schema.coordinates.get(dim).and_then(|own| own.attributes.get("units"));
            units.and_then(|units| units.as_str()).is_some_and(labels::count_from_a_date)
        };
        let axis = dims.iter().position(has_dates).unwrap_or(0);
        array.append_axis = shape.get(axis).map(|&len| (axis, len));
        let of_dims = dims.iter().enumerate().filter_map(|(axis, dim)| {
            Some((Some(axis), self.coordinates.get(dim)?.fingerprint.clone()))
        });
        let copied = self.copied.lock();
        let copied = copied.iter().map(|(first_dim, fingerprint)| {
            (dims.iter().position(|dim| Some(dim) == first_dim.as_ref()), fingerprint.clone())
        });
        array.fingerprint.coordinates = of_dims.chain(copied).collect();
        SourceArray::Zarr(Box::new(array))
    }

    fn storage_hash(&self, name: &str) -> u128 {
        self.variables[name].storage_hash
    }

    fn coordinate_objects(&self) -> Vec<Location> {
        let root = self.objects.address("");
        if root.as_path().is_none() || root.is_confined() {
            return Vec::new();
        }
        let is_read = |name: &&String| self.schema.dataset.labels.contains_key(*name);
        let chunks =
            self.coordinates.keys().filter(is_read).flat_map(|name| self.coordinate_chunks(name));
        chunks.map(|(_, key)| root.join(&key)).collect()
    }
}

impl GroupMember {
    fn new(
        location: &Location,
        (name, description): (&str, ArrayDescription),
        is_coordinate: bool,
        query: &CatalogQuery,
    ) -> Result<Self> {
        let fingerprint = ArrayFingerprint::of(&description);
        let ArrayDescription { folder, object, metadata, dims, mut attributes, .. } = description;
        let unsupported = |problem| SourceError::unsupported(location.join(&folder), problem);
        let fill_masks = matches!(&metadata, ArrayMetadata::V2(v2) if !v2.fill_value.is_null());
        let array: LabelArray =
            match Array::new_with_metadata(Arc::new(()), &format!("/{folder}"), metadata) {
                Ok(array) => array,
                Err(
                    error @ (ArrayCreateError::DataTypeCreateError(_)
                    | ArrayCreateError::CodecsCreateError(_)
                    | ArrayCreateError::UnsupportedZarrV2Array(_)),
                ) => return Err(unsupported(error.to_string())),
                Err(error) => return Err(SourceError::malformed(&object, error)),
            };
        let encoding = numeric_type(&array).map(|dtype| {
            let fill = decode::bits_of(array.fill_value().as_ne_bytes());
            decode::encoding(dtype, fill, fill_masks, &mut attributes)
        });
        let (encoding, shape) = (encoding.transpose().map_err(unsupported)?, array.shape().into());
        if is_coordinate {
            let coordinate = Coordinate { dims, shape, attributes, encoding };
            let stored = StoredCoordinate { array, fingerprint, labels: None };
            return Ok(Self::Coordinate(Box::new((coordinate, stored))));
        }
        let Some(mut encoding) = encoding else {
            if !is_text(array.data_type()) {
                return Err(unsupported(format!("its type is {}", array.data_type())));
            }
            return Ok(Self::Text(dims));
        };
        // Not for coordinates, in which the conventions allow no missing values.
        let way = valid_range::requested(query, name, &encoding, &attributes)?;
        valid_range::add(&mut encoding, &attributes);
        valid_range::resolve(&mut encoding, way);
        let layout = ChunkLayout::of(&array).map_err(unsupported)?;
        let mut descriptor = ZarrArray::new(location, folder, array.metadata());
        descriptor.fingerprint.variable = Some(fingerprint);
        let variable = Variable {
            dims,
            shape,
            parts: layout.parts(),
            shard_shape: layout.shard_shape(),
            chunks: layout.chunks,
            encoding,
        };
        Ok(Self::Variable(Box::new((variable, attributes, descriptor))))
    }
}
