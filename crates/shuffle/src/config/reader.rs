//! The memory that a reader needs.

use gridshift_formats::ReadMemory;
use gridshift_runtime::size_class;
use serde::{Deserialize, Serialize};

use super::sizer::{Flow, Sizer};

/// What a reader spends on one tile's feedback besides the message itself.
const FEEDBACK_ENTRY_BYTES: u64 = 160;
/// Each decoded input chunk starts at a cache line.
const CHUNK_ALIGNMENT_BYTES: u64 = 64;

/// The memory of a reader, for one batch unless stated otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReaderSizing {
    /// The distance between decoded input chunks in a reader's buffer.
    pub stride_bytes: u64,
    /// What the source needs to read one round.
    pub read_memory: ReadMemory,
    /// The buffer that a round is decoded into. Zero if its chunks are fetched straight into place.
    pub decoded_bytes: u64,
    /// The buffer that a block is written to before it is compressed. Zero if none is.
    pub uncompressed_bytes: u64,
    /// The scratch space of the exchange's senders.
    pub sender_scratch_bytes: u64,
    /// The reservation for fetching one round from an object store, until it is decoded.
    pub fetching_bytes: u64,
    /// The reservation for reading one batch: all the buffers above, and its partial results.
    pub reading_bytes: u64,
    /// The memory for the feedback of all tiles. A reader that cannot borrow it uses no feedback.
    pub feedback_bytes: u64,
}

impl ReaderSizing {
    pub(super) fn new(sizer: &Sizer, flow: &Flow) -> Self {
        let (costs, inputs) = (&flow.candidate.costs, u64::from(flow.batching.max_round_inputs()));
        let stride_bytes = sizer.chunk_bytes.next_multiple_of(CHUNK_ALIGNMENT_BYTES);
        let read_memory = sizer.source.read_memory(inputs as usize, sizer.chunk_bytes);
        let fetching_bytes = read_memory.fetch.map_or(0, |fetch| {
            size_class(inputs * fetch.stored_stride_bytes.unwrap_or(stride_bytes))
                + fetch.heap_bytes
        });
        let is_fetched_into_place =
            read_memory.fetch.is_some_and(|fetch| fetch.stored_stride_bytes.is_none());
        let decoded_bytes = if is_fetched_into_place { 0 } else { inputs * stride_bytes };
        let uncompressed_bytes = if flow.frames.may_compress { flow.frames.max_bytes } else { 0 };
        let sender_scratch_bytes = costs.feedback.map_or(0, |feedback| {
            let elements = flow.blocks.block_elements(&sizer.largest_tile);
            feedback.scratch.bytes(elements, flow.blocks.max_pieces)
        });
        let buffers =
            [decoded_bytes, uncompressed_bytes, sender_scratch_bytes, read_memory.scratch_bytes];
        let partial_bytes = costs
            .partial
            .map_or(0, |partial| partial.reader_bytes(sizer.tiles_per_batch(costs, flow.batching)));
        let per_tile_bytes =
            costs.feedback.map_or(0, |feedback| feedback.message_bytes + FEEDBACK_ENTRY_BYTES);
        Self {
            stride_bytes,
            read_memory,
            decoded_bytes,
            uncompressed_bytes,
            sender_scratch_bytes,
            fetching_bytes,
            reading_bytes: buffers.map(size_class).iter().sum::<u64>()
                + read_memory.heap_bytes
                + partial_bytes,
            feedback_bytes: per_tile_bytes * sizer.tiles,
        }
    }
}
