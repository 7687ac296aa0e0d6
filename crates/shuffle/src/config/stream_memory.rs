//! The memory for finishing a large rechunk tile as a stream (journal 055).

use gridshift_formats::ChunkCompressor;
use gridshift_grid::Tile;
use gridshift_reduce::Exchange;
use gridshift_runtime::size_class;
use gridshift_storage::part_bytes;
use gridshift_tuning::Tuning;

use crate::Task;

/// The shortest band of a streamed chunk, rounded up to a power of two (journal 055).
const MIN_BAND_BYTES: u64 = 1 << 20;
/// A band is this many times as long as the range of the chunk that a block, or a spilled run,
/// touches. About one in this many is then unpacked twice (journal 055).
const RANGES_PER_BAND: u64 = 4;
/// The parts of one streamed file that are being filled or written at once (journal 055).
const MAX_PARTS_IN_FLIGHT: u64 = 3;
/// What a [`BandAssembler`](gridshift_reduce::BandAssembler) is taken to allocate.
const ASSEMBLER_BYTES: u64 = 256 << 10;

/// The memory in which one tile is streamed.
#[derive(Clone, Copy)]
pub(crate) struct StreamMemory {
    pub chunk_bytes: u64,
    /// The memory for what the compressor and the assembler allocate.
    pub heap_bytes: u64,
    /// The memory for reading back one spilled run and unpacking one block.
    pub workspace_bytes: u64,
    pub band_bytes: u64,
    pub part_bytes: u64,
    /// Parts that are being filled or written.
    pub parts: u64,
}

impl StreamMemory {
    /// Whether the tiles of `task` may be streamed: its exchange and its format allow it, and its
    /// files are large enough to gain by it.
    pub fn suits(task: &Task, exchange: &dyn Exchange, tuning: &Tuning) -> bool {
        let chunk_bytes = chunk_bytes(task, &task.sub_shuffle.largest_tile());
        exchange.bands().is_some()
            && task.encoder.can_stream(chunk_bytes)
            && chunk_bytes * u64::from(task.sub_shuffle.max_tiles_per_shard())
                >= tuning.min_streamed_chunk_bytes
    }

    /// The least memory that streams `tile`.
    pub fn min(task: &Task, tile: &Tile, workspace_bytes: u64) -> Self {
        let (chunk_bytes, index_bytes) = (chunk_bytes(task, tile), task.encoder.index_bytes());
        let chunks = u64::from(task.sub_shuffle.max_tiles_per_shard());
        Self {
            chunk_bytes,
            heap_bytes: task.encoder.overhead_bytes(chunk_bytes)
                + ASSEMBLER_BYTES
                + 2 * index_bytes,
            workspace_bytes,
            band_bytes: MIN_BAND_BYTES.next_power_of_two(),
            part_bytes: part_bytes(chunks * task.encoder.encoded_bound(chunk_bytes) + index_bytes),
            parts: 1,
        }
    }

    /// What a member reserves for streaming: the least, and up to `extra_bytes` for a band that is
    /// as long as the chunk and for more parts.
    pub fn reservation_bytes(self, extra_bytes: u64) -> u64 {
        let parts = MAX_PARTS_IN_FLIGHT;
        let ample = Self { band_bytes: self.whole_band_bytes(), parts, ..self };
        ample.bytes().min(self.bytes() + extra_bytes).max(self.bytes())
    }

    pub fn bytes(self) -> u64 {
        self.heap_bytes
            + size_class(self.workspace_bytes)
            + size_class(self.band_bytes)
            + self.parts * size_class(self.part_bytes)
    }

    fn whole_band_bytes(self) -> u64 {
        self.chunk_bytes.next_multiple_of(ChunkCompressor::STEP_BYTES)
    }

    /// The memory that streams `tile` at full speed. Whatever crosses the edge of a band is
    /// unpacked twice, and read twice if it is spilled, so a band is several times as long as the
    /// longest range of elements in a block or a run.
    pub fn ideal(task: &Task, tile: &Tile, streaming_bytes: u64, longest_range: u64) -> Self {
        // Lengths are rounded so that one tile's buffers fit the next.
        let min = Self::min(task, tile, size_class(streaming_bytes));
        let range_bytes = longest_range * task.pipeline.element_bytes();
        let band_bytes = (RANGES_PER_BAND * range_bytes).next_power_of_two();
        Self {
            band_bytes: band_bytes.max(min.band_bytes).min(min.whole_band_bytes()),
            parts: MAX_PARTS_IN_FLIGHT,
            ..min
        }
    }

    /// Gives up parts, and then halves the band, until all fits in `bytes`.
    pub fn shrunk_to(mut self, bytes: u64) -> Self {
        let step_bytes = ChunkCompressor::STEP_BYTES;
        while self.bytes() > bytes && (self.parts > 1 || self.band_bytes > step_bytes) {
            if self.parts > 1 && self.parts * self.part_bytes >= self.band_bytes
                || self.band_bytes == step_bytes
            {
                self.parts -= 1;
            } else {
                self.band_bytes = (self.band_bytes / 2).next_multiple_of(step_bytes);
            }
        }
        self
    }
}

fn chunk_bytes(task: &Task, tile: &Tile) -> u64 {
    tile.chunk_shape.iter().product::<u64>() * task.pipeline.element_bytes()
}
