//! The interfaces that a format implements in order to be read.
//!
//! ```text
//!   once for each job, in a subprocess          on every node
//!   SOURCE ──► Catalog ──► ArrayDescriptor ═══► Source ──► elements, version
//!              schema,     one variable,        fetch, read
//!              labels      sent as SourceArray
//! ```
//!
//! A format whose chunks are byte ranges of objects need not implement [`Source`]. It implements
//! [`ChunkReader`], and [`ChunkSource`] does the fetching, retrying and decoding. A set of files
//! with differing chunks and codecs is described in the terms of [`references`](crate::references).

mod buffers;
mod catalog;
mod chunk_fetch;
mod chunk_source;
mod coordinate;
mod descriptor;
mod joined_catalog;
mod opener;
mod query;
mod schema;
mod wanted;

use async_trait::async_trait;
use gridshift_grid::{Input, Region};
use gridshift_storage::{AccessCheck, FetchLimits, Location, Version};

pub use self::{
    buffers::{
        ChunkForm, FetchMemory, FetchedChunk, InputRead, ReadBuffers, ReadMemory, read_chunks,
    },
    catalog::Catalog,
    coordinate::{Coordinate, CoordinateValues},
    descriptor::ArrayDescriptor,
    opener::SourceOpener,
    query::CatalogQuery,
    schema::{Attributes, SourceSchema},
    wanted::Wanted,
};
pub(crate) use self::{
    chunk_source::{ChunkReader, ChunkSource, DecodeMemory, FetchedBytes, shared_versions},
    joined_catalog::JoinedCatalog,
    schema::HOLDS_TEXT,
};
use crate::{Pieces, Result};

/// Reads the input chunks of one variable.
///
/// Reading has two steps. [`fetch`](Self::fetch) waits for stored bytes, far ahead of their use.
/// [`read`](Self::read) decodes them on a compute thread. A source with nothing to wait for, such as
/// local files, asks for no fetch and does both in `read`.
///
/// # Notes for implementers
///
/// - A chunk's bytes must all come from the one [`Version`] that is returned with them. The commit
///   compares those versions with [`versions`](Self::versions), so the two must agree. For a
///   [recent](Version::is_recent) one it asks [`content_version`](Self::content_version) instead.
/// - Allocate no more than [`read_memory`](Self::read_memory) announced, whatever the stored bytes
///   claim, and start no threads.
/// - Stored bytes are untrusted. Report damage as an error that names the chunk.
/// - To cache stored bytes, wrap a source. Announce its [`fetch_memory`](Self::fetch_memory), serve
///   `fetch` from the cache or from the inner source, and pass `read` on. `read` decodes whatever is
///   in [`ReadBuffers::fetched`], also for a source that did not ask for a fetch itself.
///
/// # Example
///
/// ```
/// use gridshift_formats::{ReadBuffers, ReadMemory, Result, Source, read_chunks};
/// use gridshift_grid::{Input, Region};
/// use gridshift_storage::Version;
///
/// /// An array of bytes, in which each element is the index of its chunk.
/// struct Numbered;
///
/// #[async_trait::async_trait]
/// impl Source for Numbered {
///     fn read_memory(&self, inputs: usize, _chunk_bytes: u64) -> ReadMemory {
///         ReadMemory { heap_bytes: 8 * inputs as u64, ..ReadMemory::default() }
///     }
///
///     fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
///         for (input, into) in inputs.iter().zip(buffers.into.chunks_mut(buffers.stride)) {
///             into[..input.region.elements() as usize].fill(input.index[0] as u8);
///         }
///         Ok(vec![Version::of(b"constant"); inputs.len()])
///     }
///
///     async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
///         Ok(vec![Version::of(b"constant"); inputs.len()])
///     }
///
///     fn name(&self, input: &Input) -> String {
///         format!("numbered/{}", input.index[0])
///     }
/// }
///
/// let (input, mut elements) = (Input { index: vec![3], region: Region(vec![6..8]) }, [0; 2]);
/// read_chunks(&Numbered, &[input], &mut elements, 2)?;
/// assert_eq!(elements, [3, 3]);
/// # Result::<()>::Ok(())
/// ```
#[async_trait]
pub trait Source: Send + Sync {
    /// The memory needed to read `inputs` chunks of up to `chunk_bytes` each, and whether they
    /// should be fetched first.
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory;

    /// The memory that [`fetch`](Self::fetch) needs, even if [`read_memory`](Self::read_memory) asks
    /// for no fetch. `None` if this source has no stored bytes.
    fn fetch_memory(&self, inputs: usize, chunk_bytes: u64) -> Option<FetchMemory> {
        self.read_memory(inputs, chunk_bytes).fetch
    }

    /// Puts the stored bytes of input `i` at `into[i * stride..]`, without decoding them. It may leave out
    /// what the elements `wanted[i]` do not need, so the read must want no others. It must then return
    /// [`ChunkForm::Part`], or the local cache would serve those bytes as the whole input. If the source did
    /// not ask for a fetch, this may block on a file system.
    async fn fetch(
        &self,
        _inputs: &[Input],
        _wanted: &[Wanted],
        _into: &mut [u8],
        _stride: usize,
        _limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        Ok(Vec::new())
    }

    /// How many requests should be in flight now, to hide the store's latency from this node.
    fn request_window(&self) -> u32 {
        0
    }

    /// Decodes `inputs`, after reading them unless they were fetched, and returns the version that
    /// was read of each. Blocks, and computes only on the calling thread.
    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>>;

    /// Like [`read`](Self::read). A source that evaluates a formula also counts the missing values of its
    /// [operands](gridshift_plan::Pipeline::counted_inputs), among the elements of the map in `counted`.
    fn read_and_count(
        &self,
        inputs: &[Input],
        buffers: ReadBuffers,
        _counted: Option<&Region>,
    ) -> Result<Vec<InputRead>> {
        let versions = self.read(inputs, buffers)?.into_iter();
        Ok(versions
            .map(|version| InputRead {
                version,
                missing: gridshift_storage::MissingValues::default(),
            })
            .collect())
    }

    /// The number and the decoded size of the stored chunks behind `input`, unless it is one itself.
    fn stored_size(&self, _input: &Input) -> Option<(u64, u64)> {
        None
    }

    /// How the local cache divides the one stored chunk behind `input`, and which pieces a read of
    /// `wanted` needs. `None` if the fetched bytes are cached as they are.
    fn pieces(&self, _input: &Input, _wanted: &Wanted) -> Option<Pieces> {
        None
    }

    /// Whether a read of some rows of an input leaves out most of the others.
    fn reads_parts(&self) -> bool {
        false
    }

    /// The version that each of `inputs` has now. Reads no data.
    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>>;

    /// The version that [`read`](Self::read) would now return for an `input` that is listed as
    /// [recent](Version::is_recent). Blocks while it hashes the stored bytes.
    fn content_version(&self, _input: &Input) -> Result<Version> {
        unreachable!("this source lists no input as recent")
    }

    /// Whether `input` comes from an object that is only partly filled, so that an append gives it a
    /// new version though its elements stay.
    fn is_partly_filled(&self, _input: &Input) -> bool {
        false
    }

    /// Fails as a [`read`](Self::read) would if a chunk behind `input` is absent, without decoding
    /// it. Blocks.
    fn check_present(&self, _input: &Input) -> Result<()> {
        Ok(())
    }

    /// Like [`check_present`](Self::check_present), as far as a listing shows. It opens no chunk.
    async fn check_listed(&self, _inputs: &[Input]) -> Result<()> {
        Ok(())
    }

    /// Fails if the store would deny a [`fetch`](Self::fetch) of `inputs`, which a listing does not
    /// show. Reads a byte of each object. A source that can be fetched must implement this.
    async fn check_readable(&self, _inputs: &[Input], _check: &AccessCheck) -> Result<()> {
        Ok(())
    }

    /// Whether [`versions`](Self::versions) uses listings, and so costs less for each chunk when it
    /// is given many at once.
    fn lists_versions(&self) -> bool {
        false
    }

    /// An object that `input` is read from, by which to test its store. `None` if there is none.
    async fn object_of(&self, _input: &Input) -> Option<Location> {
        None
    }

    /// What error messages call the chunk: usually its key.
    fn name(&self, input: &Input) -> String;

    /// Like [`Self::name`], with the place of the store, if the source has one.
    fn address(&self, input: &Input) -> String {
        self.name(input)
    }
}
