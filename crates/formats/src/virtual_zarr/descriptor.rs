//! One array of a virtual Zarr store, as it is described to the nodes that read it.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Region, Variable};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, StoreProvider, with_retries};
use serde::{Deserialize, Serialize};

use super::{reader::TableReader, table::Table, targets::Targets, writer::write_table};
use crate::{
    ArrayDescriptor, Attributes, Result, Source,
    inputs::InputNames,
    netcdf::default_fill::DefaultFill,
    source::ChunkReader,
    source::ChunkSource,
    zarr::{ZarrArray, ZarrChunks},
};

/// The [`ArrayDescriptor`] of an array in Kerchunk references, an Icechunk repository or GRIB files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VirtualArray {
    location: Location,
    /// The folder of the source's own objects.
    folder: Location,
    pub(crate) zarr: ZarrArray,
    /// The elements that are read.
    region: Region,
    /// The references of those elements' chunks. A plan that is only estimated has none.
    table: Option<Table>,
    /// Applies if the array is Kerchunk's, or its table points outside the source.
    default_fill: Option<DefaultFill>,
    is_kerchunk: bool,
    #[serde(skip)]
    origin: Origin,
}

/// The store that an array came from. Only the process that opened the catalog has it.
#[derive(Clone, Default)]
struct Origin(Option<Arc<Targets>>);

impl fmt::Debug for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Origin")
    }
}

impl PartialEq for Origin {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl VirtualArray {
    pub(super) fn new(
        location: &Location,
        zarr: &ZarrArray,
        (variable, attributes): (&Variable, &Attributes),
        targets: &Arc<Targets>,
    ) -> Self {
        Self {
            location: location.clone(),
            folder: targets.store.folder.clone(),
            zarr: zarr.clone(),
            region: Region(variable.shape.iter().map(|&len| 0..len).collect()),
            default_fill: DefaultFill::of(variable, attributes),
            is_kerchunk: targets.store.is_kerchunk,
            table: None,
            origin: Origin(Some(Arc::clone(targets))),
        }
    }

    /// A hash of the references that the plan pins.
    pub(crate) fn snapshot(&self) -> Option<u128> {
        self.table.as_ref().map(|table| table.digest)
    }

    /// Writes the references that readers will need into `folder`, which must outlive the job.
    pub(crate) async fn write_table(
        &mut self,
        stores: &dyn StoreProvider,
        folder: &Location,
    ) -> Result<()> {
        let targets = self.origin.0.take().expect("the array comes from this process's catalog");
        let (chunks, _) = self.zarr.chunks()?;
        self.table = Some(write_table(stores, &targets, &chunks, &self.region, folder).await?);
        Ok(())
    }

    /// Whether the shard of each of `inputs` holds it. Empty unless the array is sharded.
    pub(crate) async fn are_in_shards(
        &self,
        stores: &dyn StoreProvider,
        inputs: &[gridshift_grid::Input],
    ) -> Result<Vec<bool>> {
        const CONCURRENT_LOOKUPS: usize = 32;
        let (chunks, _) = self.zarr.chunks()?;
        if chunks.layout.shards.is_none() {
            return Ok(Vec::new());
        }
        let reader = &self.reader(stores, chunks)?;
        let mut found = Vec::new();
        for batch in inputs.chunks(CONCURRENT_LOOKUPS) {
            let mut lookups = Vec::new();
            for input in batch {
                lookups
                    .push(with_retries(move || reader.is_present(reader.slowest_store(), input)));
            }
            found.extend(futures::future::try_join_all(lookups).await?);
        }
        Ok(found)
    }

    /// The targets of the references in the array's table.
    pub(crate) fn input_names(&self, stores: &dyn StoreProvider) -> Result<InputNames<'_>> {
        let Some(table) = &self.table else { return Ok(stream::empty().boxed()) };
        let reader = Arc::new(self.reader(stores, self.zarr.chunks()?.0)?);
        let pages = stream::iter(0..table.pages()).then(move |number| {
            let reader = reader.clone();
            async move { reader.targets_of(table, number).await }
        });
        Ok(pages.map_ok(|targets| stream::iter(targets).map(Ok)).try_flatten().boxed())
    }

    fn reader(&self, stores: &dyn StoreProvider, chunks: ZarrChunks) -> Result<TableReader> {
        TableReader::new(stores, (&self.folder, &self.zarr.location), chunks, self.table.clone())
    }
}

#[async_trait]
impl ArrayDescriptor for VirtualArray {
    fn location(&self) -> &Location {
        &self.location
    }

    /// Where a chunk lies is not part of the identity, because it is part of the chunk's version.
    fn identity(&self) -> String {
        format!("virtual {}", self.zarr.identity())
    }

    fn open(&self, stores: &dyn StoreProvider, absent: AbsentChunks) -> Result<Arc<dyn Source>> {
        let (chunks, fill) = self.zarr.chunks()?;
        let reader = self.reader(stores, chunks)?;
        let fill = (absent == AbsentChunks::Fill).then_some(fill);
        let mut source = ChunkSource::new(reader.slowest_store().clone(), reader, fill);
        let is_foreign =
            self.is_kerchunk || self.table.as_ref().is_some_and(|table| !table.roots.is_empty());
        let applies = |own: &DefaultFill| !(own.is_doubtful() && absent == AbsentChunks::Fill);
        source.default_fill = self.default_fill.clone().filter(|own| is_foreign && applies(own));
        Ok(Arc::new(source))
    }

    fn restrict(&mut self, region: &Region) {
        self.region = region.clone();
    }

    /// The plan is a snapshot: it holds the metadata, and its table pins the version of every target.
    async fn is_untouched(&self, _: &dyn StoreProvider) -> Result<bool> {
        Ok(true)
    }

    async fn check_unchanged(&self, _: &dyn StoreProvider) -> Result<()> {
        Ok(())
    }
}
