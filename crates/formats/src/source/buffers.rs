//! The memory and the buffers of the two steps in which a [`Source`] is read.
//!
//! ```text
//!   object store ── fetch ──► stored bytes ── read ──► elements
//!                   async,                    blocking,
//!                   far ahead                 on a core
//! ```
//!
//! Files and synthetic data need no fetch. Uncompressed chunks are fetched straight to where their
//! elements belong. The caller reserves and owns every buffer, and uses it again for the next read.

use gridshift_grid::Input;
use gridshift_storage::{FetchLimits, Version};
use serde::{Deserialize, Serialize};

use crate::{Result, Source, Wanted};

/// The memory that reading some chunks needs, beside the buffer for their elements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadMemory {
    /// The memory for [`Source::fetch`]. `None` if the chunks need not be fetched first.
    pub fetch: Option<FetchMemory>,
    /// The length of [`ReadBuffers::scratch`].
    pub scratch_bytes: u64,
    /// The most that [`Source::read`] allocates by itself.
    pub heap_bytes: u64,
}

/// The memory and the requests that one [`Source::fetch`] needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchMemory {
    /// The buffer space for one chunk's stored bytes. `None` if the bytes are fetched into
    /// [`ReadBuffers::into`].
    pub stored_stride_bytes: Option<u64>,
    /// The most that the fetch allocates by itself, chiefly in the HTTP client.
    pub heap_bytes: u64,
    /// The most requests that the fetch has in flight.
    pub requests: u32,
}

impl ReadMemory {
    /// All the memory that reading so many `inputs` takes, beside the buffer for their elements.
    pub fn total_bytes(&self, inputs: u64) -> u64 {
        let fetch =
            |fetch: FetchMemory| fetch.heap_bytes + inputs * fetch.stored_stride_bytes.unwrap_or(0);
        self.fetch.map_or(0, fetch) + self.scratch_bytes + self.heap_bytes
    }
}

/// What [`Source::read_and_count`] found of one input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InputRead {
    /// The version that was read.
    pub version: Version,
    /// The missing values that were counted.
    pub missing: gridshift_storage::MissingValues,
}

/// What [`Source::fetch`] found of one input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchedChunk {
    /// The version of the chunk that was fetched.
    pub version: Version,
    /// How much of the buffer was filled. `None` if the chunk is absent, and is to be filled.
    pub len: Option<usize>,
    /// What the fetched bytes are.
    pub form: ChunkForm,
}

impl FetchedChunk {
    /// A chunk as the store has it.
    pub fn stored(version: Version, len: Option<usize>) -> Self {
        Self { version, len, form: ChunkForm::Stored }
    }
}

/// What the bytes of a [`FetchedChunk`] are. A source without [`Source::pieces`] gets only the first two forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkForm {
    /// The stored bytes.
    Stored,
    /// Only those of the stored bytes that the wanted elements need.
    Part,
    /// The stored bytes, which the read decodes whole and replaces by all the chunk's pieces.
    StoredToDivide,
    /// At least the wanted pieces, in order.
    Pieces {
        /// The number of the first of them.
        first: u32,
    },
}

/// The buffers that [`Source::read`] works in.
pub struct ReadBuffers<'a> {
    /// The region of input `i` goes to `into[i * stride..]`, in native byte order and C layout.
    pub into: &'a mut [u8],
    /// The distance between two inputs in `into`.
    pub stride: usize,
    /// If given, all other elements may be left as they were.
    pub wanted: Option<&'a Wanted>,
    /// What [`Source::fetch`] returned, if it was called.
    pub fetched: &'a [FetchedChunk],
    /// The buffer that the fetch filled, unless that was `into`. The read may overwrite it.
    pub stored: &'a mut [u8],
    /// The distance between two inputs in `stored`.
    pub stored_stride: usize,
    /// Working space, as long as [`ReadMemory::scratch_bytes`].
    pub scratch: &'a mut [u8],
}

/// Fetches and decodes `inputs` with buffers from the heap, for callers that read little. Input `i`
/// goes to `into[i * stride..]`. Blocks, and must be called in the context of a tokio runtime.
pub fn read_chunks(
    source: &dyn Source,
    inputs: &[Input],
    into: &mut [u8],
    stride: usize,
) -> Result<Vec<Version>> {
    source.fetch_and_read(inputs, None, (into, stride), &mut Vec::new(), FetchLimits::default())
}

impl dyn Source + '_ {
    /// Like [`read_chunks`], for the elements that are [`wanted`](ReadBuffers::wanted). All further
    /// buffers lie in `work`, which grows as needed and can serve the next call.
    pub fn fetch_and_read(
        &self,
        inputs: &[Input],
        wanted: Option<&Wanted>,
        into: (&mut [u8], usize),
        work: &mut Vec<u8>,
        limits: FetchLimits,
    ) -> Result<Vec<Version>> {
        self.read(
            inputs,
            self.fetch_for_read(inputs, wanted, into, (work, &mut Vec::new()), limits)?,
        )
    }

    /// The first half of [`Self::fetch_and_read`], which decodes nothing.
    pub fn fetch_for_read<'a>(
        &self,
        inputs: &[Input],
        wanted: Option<&'a Wanted>,
        (into, stride): (&'a mut [u8], usize),
        (work, fetched): (&'a mut Vec<u8>, &'a mut Vec<FetchedChunk>),
        limits: FetchLimits,
    ) -> Result<ReadBuffers<'a>> {
        let memory = self.read_memory(inputs.len(), stride as u64);
        let stored_stride =
            memory.fetch.and_then(|fetch| fetch.stored_stride_bytes).unwrap_or(0) as usize;
        let (scratch_len, stored_len) =
            (memory.scratch_bytes as usize, inputs.len() * stored_stride);
        let stored_start = scratch_len.next_multiple_of(64);
        if work.len() < stored_start + stored_len {
            *work = vec![0; stored_start + stored_len];
        }
        let (scratch, stored) = work.split_at_mut(stored_start);
        let (scratch, stored) = (&mut scratch[..scratch_len], &mut stored[..stored_len]);
        if memory.fetch.is_some() {
            let (target, stride) = if stored.is_empty() {
                (&mut *into, stride)
            } else {
                (&mut *stored, stored_stride)
            };
            let each = vec![wanted.cloned().unwrap_or_default(); inputs.len()];
            let fetching = self.fetch(inputs, &each, target, stride, limits);
            *fetched = futures::executor::block_on(fetching)?;
        }
        Ok(ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch })
    }
}
