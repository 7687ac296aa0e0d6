//! Where input chunks come from.
//!
//! ```text
//!   once a job                               on every node
//!   SOURCE ──► Archive ──► SourceArray ═════► Source::read ──► chunk, version
//!              metadata,   one variable,      Zarr or synthetic
//!              labels      on the wire
//! ```
//!
//! The invariant: a chunk's bytes and its [`Version`] always belong together, and a read allocates
//! no more than it announced, whatever the store holds.

pub(crate) mod buffers;
pub(crate) mod query;

mod opener;

use std::sync::Arc;

use async_trait::async_trait;
use gridshift_grid::{Input, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{FetchLimits, Location, ObjectReader, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

pub use self::opener::SourceOpener;
use crate::{
    FetchedChunk, ReadBuffers, ReadMemory, Result, Synthetic,
    zarr::read::{
        chunks::ZarrSource,
        fingerprint::{Copied, SourceFingerprint},
    },
};

/// The attributes of a Zarr group or array.
pub type Attributes = serde_json::Map<String, serde_json::Value>;

/// The input chunks of one variable.
#[async_trait]
pub trait Source: Send + Sync {
    /// What reading `inputs` chunks of up to `chunk_bytes` needs, and whether it needs a fetch.
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory;

    /// Puts the stored bytes of input `i` at `into[i * stride..]`. Waits, and computes little.
    async fn fetch(
        &self,
        _inputs: &[Input],
        _into: &mut [u8],
        _stride: usize,
        _limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        Ok(Vec::new())
    }

    /// How many requests the store should have under way now, to hide its delay from this node.
    fn request_window(&self) -> u32 {
        0
    }

    /// Decodes `inputs`, after reading them unless they were fetched. Returns the version that was
    /// read of each. Blocks, and computes on the calling thread alone.
    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>>;

    /// The smallest part of `input` that can be read by itself and holds all of it that is `wanted`.
    fn narrow(&self, input: Input, _wanted: &Region) -> Input {
        input
    }

    /// The version that each chunk has now. Reads no data.
    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>>;

    /// Whether [`Self::versions`] is faster for each chunk the more of them it is asked for.
    fn lists_versions(&self) -> bool {
        false
    }

    /// Whether the metadata and the labels that it was planned with have kept their versions. If
    /// not, ask [`SourceArray::check_premises`].
    async fn premises_are_untouched(&self) -> Result<bool> {
        Ok(true)
    }

    /// The chunk's key, for errors.
    fn name(&self, input: &Input) -> String;
}

/// All that a node needs to read one variable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceArray {
    pub(crate) location: Location,
    /// The array's folder under `location`; empty for a lone array.
    pub(crate) folder: String,
    /// Its Zarr metadata as JSON, without attributes.
    pub(crate) metadata: String,
    /// The [`storage_hash`] of `metadata`.
    pub(crate) storage_hash: u128,
    pub(crate) premises: SourceFingerprint,
}

impl SourceArray {
    /// The array in `folder` under `location`, taken to have this `metadata`.
    pub(crate) fn new(location: &Location, folder: String, metadata: &impl ToString) -> Self {
        let metadata = metadata.to_string();
        Self {
            location: location.clone(),
            folder,
            storage_hash: storage_hash(&metadata),
            metadata,
            premises: SourceFingerprint::default(),
        }
    }

    /// A reader of the variable. Does no I/O, and must be called inside a tokio runtime.
    pub fn open(&self, absent: AbsentChunks) -> Result<Arc<dyn Source>> {
        if let Some(spec) = Synthetic::at(&self.location)? {
            return Ok(Arc::new(spec));
        }
        let objects = ObjectReader::at(&self.location)?;
        Ok(Arc::new(ZarrSource::new(self, objects, absent)?))
    }

    /// The same array along `dims`, for a result that also holds the `copied` coordinates.
    #[must_use]
    pub fn beside(mut self, copied: &Copied, dims: &[String]) -> Self {
        self.premises.add(copied, dims);
        self
    }

    /// The same array, for one who reads only `region` and so depends on no other labels.
    #[must_use]
    pub fn within(mut self, region: &Region) -> Self {
        self.premises.narrow(&region.0);
        self
    }

    /// Fails unless the chunks still have the meaning, and the labels, that they were planned with.
    /// Like planning, this takes as much memory as the store's contents ask for.
    pub async fn check_premises(&self) -> Result<()> {
        self.premises.check(&self.location).await
    }

    /// Equal for two arrays only if a chunk with the same index and the same extent would be read
    /// from them in the same way. An append does not change it.
    pub fn identity(&self) -> impl Serialize {
        let Self { location, folder, metadata: _, storage_hash, premises: _ } = self;
        (location, folder, storage_hash)
    }

    /// The source that holds the variable.
    pub fn location(&self) -> &Location {
        &self.location
    }
}

/// A hash of an array's `metadata`, without what an append changes: the shape, and the list of
/// chunks in a rectilinear grid. Plans have both for the chunks that they read. They do not know
/// where shards end, so a rectilinear grid of shards stays in the hash.
fn storage_hash(metadata: &str) -> u128 {
    let Ok(mut fields) = serde_json::from_str::<Attributes>(metadata) else {
        return xxh3_128(metadata.as_bytes());
    };
    fields.remove("shape");
    let is_sharded = fields.get("codecs").is_some_and(|it| it.to_string().contains("sharding"));
    if let Some(grid) = fields.get_mut("chunk_grid").filter(|it| it["name"] == "rectilinear")
        && !is_sharded
    {
        grid["configuration"].take();
    }
    xxh3_128(serde_json::Value::Object(fields).to_string().as_bytes())
}
