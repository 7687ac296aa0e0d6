//! The list of formats. Only this file and `open.rs` choose between them.
//!
//! Descriptors and encoders travel between nodes, so each has an enum here with a variant for every
//! format. Add variants at the end: postcard numbers them by position.

use std::ops::Deref;

use gridshift_grid::{Region, Shared};
use gridshift_plan::{AbsentChunks, PhysicalPlan, PipelineInput, SubShuffle};
use gridshift_reduce::OutputArray;
use gridshift_storage::{Location, MetadataFormat, StoreProvider};
use serde::{Deserialize, Serialize};

use crate::{
    ArrayDescriptor, Result, ResultSink, TileEncoder, ZarrSink,
    inputs::InputNames,
    literal::{AttachedArray, LiteralArray},
    netcdf::NetCdfArray,
    sink::cache_encoder::CacheEncoder,
    synthetic::SyntheticArray,
    virtual_zarr::VirtualArray,
    zarr::{IntermediateArray, ZarrArray, ZarrDocuments, ZarrEncoder},
};

/// The key with which a node tests whether it may read a source or a result. Most have an object
/// there, which matters: without the right to list, S3 answers "access denied" for a missing one.
pub const ACCESS_PROBE_KEY: &str = "zarr.json";

/// The [`ArrayDescriptor`] of one variable in any format, as it is sent to nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceArray {
    /// An array in a Zarr store.
    Zarr(Box<ZarrArray>),
    /// The `t2m` of a `synth://` URL.
    Synthetic(SyntheticArray),
    /// An output of an earlier stage of the same job.
    Intermediate(Box<IntermediateArray>),
    /// A variable in one or more NetCDF files.
    NetCdf(Box<NetCdfArray>),
    /// An array that is written out in the plan.
    Literal(Box<LiteralArray>),
    /// An array in an Icechunk repository, in Kerchunk's references or in GRIB files.
    Virtual(Box<VirtualArray>),
    /// A literal whose chunks are stored with the job.
    Attached(Box<AttachedArray>),
}

impl SourceArray {
    /// The same array, for a reader of only `region`. See [`ArrayDescriptor::restrict`].
    #[must_use]
    pub fn within(mut self, region: &Region) -> Self {
        match &mut self {
            Self::Zarr(array) => array.restrict(region),
            Self::Synthetic(array) => array.restrict(region),
            Self::Intermediate(array) => array.restrict(region),
            Self::NetCdf(array) => array.restrict(region),
            Self::Literal(_) | Self::Attached(_) => {}
            Self::Virtual(array) => array.restrict(region),
        }
        self
    }

    /// The same array, as the `input` of a task that selects the stage's region `selected`, and whose
    /// input chunks make up `read`. A box may reach into other files than the selection does.
    #[must_use]
    pub fn for_task(mut self, input: &PipelineInput, selected: &Region, read: &Region) -> Self {
        let Self::NetCdf(array) = &mut self else {
            return self.within(&input.stored_region(selected));
        };
        array.restrict(&input.stored_region(read));
        // A few days of each year would otherwise list the files of all days.
        if let Some(view) = input.view.as_ref().filter(|_| !input.is_held) {
            array.restrict_to_view(view, &input.region(read));
        }
        self
    }

    /// Drops what a reader of only the versions of chunks does not need.
    pub fn drop_values(&mut self) {
        if let Self::Literal(array) = self {
            array.data = Shared::default();
        }
    }

    /// What names the array's fetched chunks in the local cache. Those of NetCDF may say that a chunk
    /// was never written, which only a reader that fills may take for its values.
    pub fn fetched_identity(&self, absent: AbsentChunks) -> String {
        let is_filled = matches!(self, Self::NetCdf(_)) && absent == AbsentChunks::Fill;
        self.identity() + if is_filled { " filled" } else { "" }
    }

    /// Whether readers need a table of references, which [`Self::write_table`] makes.
    pub fn needs_table(&self) -> bool {
        matches!(self, Self::Virtual(_))
    }

    /// A hash of the array's table of references, once that is written.
    pub fn snapshot(&self) -> Option<u128> {
        if let Self::Virtual(array) = self { array.snapshot() } else { None }
    }

    /// Whether the array's values follow from its description alone, and so can never change.
    pub fn is_constant(&self) -> bool {
        matches!(self, Self::Synthetic(_) | Self::Literal(_) | Self::Attached(_))
    }

    /// Whether the array is a literal whose chunks are stored with the job.
    pub fn is_attached(&self) -> bool {
        matches!(self, Self::Attached(_))
    }

    /// Tells an [attached](Self::is_attached) array the `folder` that holds its chunks.
    pub fn find_attachments_in(&mut self, folder: &Location) {
        if let Self::Attached(array) = self {
            array.folder = Some(folder.clone());
        }
    }

    /// Writes the references of the array's chunks into `folder`, if it [needs that](Self::needs_table).
    /// Call it once, in the process that opened the catalog, and after [`Self::within`].
    pub async fn write_table(
        &mut self,
        stores: &dyn StoreProvider,
        folder: &Location,
    ) -> Result<()> {
        if let Self::Virtual(array) = self {
            array.write_table(stores, folder).await
        } else {
            Ok(())
        }
    }

    /// What a reader of `region` opens. A name that is left out here is not protected from being
    /// deleted or overwritten while it is read.
    pub(crate) fn input_names(
        &self,
        stores: &dyn StoreProvider,
        region: &Region,
    ) -> Result<InputNames<'_>> {
        match self {
            Self::Zarr(array) => array.input_names(region),
            Self::NetCdf(array) => array.input_names(stores),
            Self::Virtual(array) => array.input_names(stores),
            Self::Synthetic(_) | Self::Intermediate(_) | Self::Literal(_) | Self::Attached(_) => {
                Ok(Box::pin(futures::stream::empty()))
            }
        }
    }

    /// The same array, for a reader that may follow symbolic links. See [`Location::confined`].
    #[must_use]
    pub fn unconfined(mut self) -> Self {
        let location = match &mut self {
            Self::Zarr(array) => &mut array.location,
            Self::Synthetic(array) => &mut array.0,
            Self::NetCdf(array) => &mut array.source.location,
            Self::Literal(array) => &mut array.location,
            Self::Attached(array) => &mut array.location,
            Self::Virtual(array) => &mut array.zarr.location,
            Self::Intermediate(_) => return self,
        };
        *location = location.clone().unconfined();
        self
    }
}

impl Deref for SourceArray {
    type Target = dyn ArrayDescriptor;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Zarr(array) => &**array,
            Self::Synthetic(array) => array,
            Self::Intermediate(array) => &**array,
            Self::NetCdf(array) => &**array,
            Self::Literal(array) => &**array,
            Self::Virtual(array) => &**array,
            Self::Attached(array) => &**array,
        }
    }
}

/// The sink that writes the result of a plan. Plans do not name a format yet, so it is always Zarr.
pub(crate) fn sink_for(_plan: &PhysicalPlan) -> &'static dyn ResultSink {
    &ZarrSink
}

/// What the commit protocol needs to claim and verify a result. DEST does not record its format, so
/// this must recognise the documents of every sink by their keys.
pub fn metadata_format() -> &'static dyn MetadataFormat {
    &ZarrDocuments::<true>
}

/// The [`TileEncoder`] of one sub-shuffle in any format, as it is sent to nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ResultEncoder {
    /// Chunks or shards of Zarr v3 arrays.
    Zarr(ZarrEncoder),
    /// Files that only the cache holds.
    Cache(CacheEncoder),
}

impl ResultEncoder {
    /// The encoder for one of the plan's sub-shuffles.
    pub fn new(plan: &PhysicalPlan, sub_shuffle: &SubShuffle) -> Self {
        sink_for(plan).encoder(plan, sub_shuffle)
    }

    /// An encoder of the `arrays` of `sub_shuffle`, for a result that only the cache will hold.
    pub fn for_cache(sub_shuffle: &SubShuffle, arrays: &[OutputArray]) -> Self {
        Self::Cache(CacheEncoder::new(sub_shuffle, arrays))
    }
}

impl Deref for ResultEncoder {
    type Target = dyn TileEncoder;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Zarr(encoder) => encoder,
            Self::Cache(encoder) => encoder,
        }
    }
}
