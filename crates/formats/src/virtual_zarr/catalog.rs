//! The schema and coordinates of a [`VirtualStore`]. Its documents and the chunks of its coordinates
//! are copied into a store in memory, which is then opened as any other Zarr store.

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Labels, RawTimes, Region, Times};
use gridshift_storage::{Location, ObjectReader, StoreProvider};
use object_store::{ObjectStoreExt, memory::InMemory, path::Path as Key};

use super::{ChunkName, VirtualArray, VirtualStore, targets::Targets};
use crate::{
    Catalog, CatalogQuery, Coordinate, CoordinateValues, Result, SourceArray, SourceError,
    SourceSchema,
    cf::{attributes::references, coordinates::XESMF_EDGES, decode::coordinate_names},
    zarr::ZarrCatalog,
};

/// How many chunks of a coordinate are requested at once.
const CONCURRENT_COORDINATE_CHUNKS: usize = 32;
/// A coordinate with more chunks is refused: 119 years of hours.
const MAX_COORDINATE_CHUNKS: u64 = 1 << 20;

/// The [`Catalog`] of a [`VirtualStore`].
pub(crate) struct VirtualCatalog {
    zarr: ZarrCatalog,
    schema: SourceSchema,
    /// The coordinates whose chunks `zarr` has. Any other would read as its fill value.
    copied: BTreeSet<String>,
    /// The targets of those chunks.
    copied_from: Vec<Location>,
    /// The source as the user named it.
    location: Location,
    targets: Arc<Targets>,
}

impl VirtualCatalog {
    /// Reads the coordinates that `query` may need of `store`, which the user named `location`.
    pub async fn open(
        stores: &dyn StoreProvider,
        location: &Location,
        mut store: VirtualStore,
        query: &CatalogQuery,
    ) -> Result<Self> {
        if let Some((name, problem)) = store.left_out.iter().find(|(name, _)| query.includes(name))
        {
            return Err(SourceError::unsupported(store.address.join(name), problem));
        }
        let memory = Arc::new(InMemory::new());
        for (key, text) in std::mem::take(&mut store.documents) {
            put(&memory, &key, text).await;
        }
        let objects = ObjectReader::in_store(&store.address, memory.clone());
        let targets = Arc::new(Targets { store, access: query.access.clone() });
        let outline = ZarrCatalog::read(objects.clone(), &CatalogQuery::schema_only()).await?;
        let copied = needed_coordinates(outline.schema(), query);
        let mut copied_from = Vec::new();
        for name in &copied {
            let chunks = outline.coordinate_chunks(name);
            copied_from.extend(copy_chunks(stores, &targets, name, chunks, &memory).await?);
        }
        let zarr = ZarrCatalog::read(objects, query).await?;
        let mut schema = zarr.schema().clone();
        targets.store.left_out.iter().for_each(|(name, fault)| schema.add_faulty(name, fault));
        if targets.store.references.has_checksums() {
            schema.dataset.variables.values_mut().for_each(|variable| variable.parts = None);
        }
        schema.note_order(&targets.store.order);
        Ok(Self { zarr, schema, copied, copied_from, location: location.clone(), targets })
    }

    /// Notes the gaps in the variables' dates, for a set of files of which any step may begin one.
    pub fn note_file_gaps(&mut self, may_recur: bool) {
        let dataset = &mut self.schema.dataset;
        for (dim, labels) in &dataset.labels {
            let Labels::Times(times) = labels else { continue };
            let gaps: Arc<[_]> = times
                .file_gaps(
                    dim,
                    &(1..times.count()).collect::<Vec<_>>(),
                    (0, None, may_recur),
                    |_| format!("in the files of {}", self.location),
                )
                .into();
            let along = dataset
                .variables
                .iter()
                .filter(|(_, variable)| !gaps.is_empty() && variable.dims.contains(dim));
            dataset.file_gaps.extend(along.map(|(name, _)| (name.clone(), Arc::clone(&gaps))));
        }
        // The files of a forecast differ in its step, which counts hours.
        let Some(Labels::Floats { values: hours, .. }) = dataset.labels.get("step") else { return };
        let Ok(steps) =
            Times::decode(RawTimes::Floats(hours.clone()), "hours since 0001-01-01", "noleap")
        else {
            return;
        };
        let place = |at: u64| {
            format!("before hour {} in the files of {}", hours[at as usize], self.location)
        };
        let gaps: Arc<[_]> = steps
            .file_gaps("step", &(1..steps.count()).collect::<Vec<_>>(), (0, None, may_recur), place)
            .into();
        for (name, variable) in &dataset.variables {
            if !gaps.is_empty() && variable.dims.iter().any(|dim| dim == "step") {
                let known = dataset.file_gaps.entry(name.clone());
                let join = |own: &mut Arc<[_]>| *own = [&own[..], &gaps].concat().into();
                known.and_modify(join).or_insert_with(|| Arc::clone(&gaps));
            }
        }
    }
}

/// The coordinates that a result of the variables in `query` may hold: those along their dimensions,
/// scalars, and all that these or the variables name, such as bounds.
fn needed_coordinates(schema: &SourceSchema, query: &CatalogQuery) -> BTreeSet<String> {
    let variables: Vec<_> =
        schema.variable_attributes.iter().filter(|variable| query.includes(variable.0)).collect();
    let dims: BTreeSet<_> = schema.queried_dims(query).into_iter().map(|dim| dim.0).collect();
    let own = schema.coordinates.iter().filter(|(_, Coordinate { dims: own, .. })| {
        own.iter().any(|dim| dims.contains(dim)) || own.is_empty() && !variables.is_empty()
    });
    let attributes =
        own.clone().map(|entry| &entry.1.attributes).chain(variables.iter().map(|entry| entry.1));
    let named = attributes
        .flat_map(|attributes| coordinate_names(attributes).chain(references(attributes)))
        .chain(XESMF_EDGES)
        .filter(|name| schema.coordinates.contains_key(*name));
    own.map(|entry| entry.0.as_str()).chain(named).map(String::from).collect()
}

/// Copies these `chunks` of `array` into `memory`, and returns their targets outside the source.
async fn copy_chunks(
    stores: &dyn StoreProvider,
    targets: &Targets,
    array: &str,
    chunks: impl Iterator<Item = (Vec<u64>, String)>,
    memory: &InMemory,
) -> Result<Vec<Location>> {
    let (mut keys, mut references) = (Vec::new(), Vec::new());
    for (index, key) in chunks {
        if keys.len() as u64 == MAX_COORDINATE_CHUNKS {
            let address = targets.store.address.join(array);
            return Err(SourceError::unsupported(
                address,
                "it has too many chunks for a coordinate",
            ));
        }
        let chunk = ChunkName { array, index: &index, key: &key };
        references.push(targets.store.references.find(chunk).await?);
        keys.push(key);
    }
    let pinned = &targets.pin(stores, &references).await?;
    let copy = |(key, reference): (String, _)| async move {
        if let Some(reference) = reference {
            put(memory, &key, targets.read(stores, pinned, reference).await?).await;
        }
        Result::<_>::Ok(())
    };
    let chunks = stream::iter(keys.into_iter().zip(references));
    chunks.map(copy).buffered(CONCURRENT_COORDINATE_CHUNKS).try_collect::<()>().await?;
    Ok(pinned.values().filter_map(|file| Some(file.folder.as_ref()?.join(&file.key))).collect())
}

/// Stores an object, unless its key is one that no Zarr store could have.
async fn put(memory: &InMemory, key: &str, bytes: bytes::Bytes) {
    if let Ok(key) = Key::parse(key) {
        memory.put(&key, bytes.into()).await.expect("a store in memory takes every object");
    }
}

#[async_trait]
impl Catalog for VirtualCatalog {
    fn schema(&self) -> &SourceSchema {
        &self.schema
    }

    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
        assert!(self.copied.contains(name), "the query did not need the coordinate {name}");
        self.zarr.read_coordinate(name, region).await
    }

    async fn read_variable(
        &self,
        stores: &dyn StoreProvider,
        name: &str,
        region: &Region,
    ) -> Result<Option<Vec<u8>>> {
        let (array, memory) = (self.zarr.variable(name), Arc::new(InMemory::new()));
        copy_chunks(stores, &self.targets, name, array.chunks_in(region)?, &memory).await?;
        let objects = ObjectReader::in_store(&self.targets.store.address, memory);
        array.read_region(&objects, region).await.map(Some)
    }

    fn array(&self, name: &str) -> SourceArray {
        let described =
            (&self.schema.dataset.variables[name], &self.schema.variable_attributes[name]);
        let array =
            VirtualArray::new(&self.location, self.zarr.variable(name), described, &self.targets);
        SourceArray::Virtual(Box::new(array))
    }

    fn storage_hash(&self, name: &str) -> u128 {
        self.zarr.storage_hash(name)
    }

    fn coordinate_objects(&self) -> Vec<Location> {
        self.copied_from.clone()
    }
}
