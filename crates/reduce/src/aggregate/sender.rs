//! Partial aggregation at a reader, which Spark calls a map-side combine.
//!
//! ```text
//!   round ► accumulators of the cells that it touches ► pages ─┬─► those that fit stay, packed
//!                  ▲                                           └─► the others leave at once
//!                  └──────────── pages of earlier rounds
//! ```
//!
//! Exact accumulators can need 69 bytes a cell, but usual sums pack into four. So a reader with
//! little memory keeps them packed between rounds, up to a limit. Pages beyond the limit are flushed
//! in the round's own block, as a hash aggregation does when its table is full (journal 1380).

use std::{mem, ops::Range, sync::Arc};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Accumulators, Aggregates, PAGE_CELLS, add::add_chunks, page::Page};
use crate::{
    BlockInputs, BlockSender, BlockSet, Chunk, WrittenBlock,
    block::{BlockBuilder, BlockKind, append, coverage::Coverage, writer::OUTPUT_FITS},
    layout::{cells::Cells, inputs::TileInputs},
    values::decode::ValueDecoder,
};

/// What a reader has aggregated of one batch for one tile. It need not keep the input chunks.
pub(crate) struct PartialAggregate {
    aggregates: Arc<Aggregates>,
    decoder: ValueDecoder,
    cells: Cells,
    held: Held,
    /// The rounds, the elements and the valid values that no block has reported yet.
    numbers: BlockSet,
    coverage: Coverage,
    valid: u64,
    /// The sum of the hashes of all flushed pages. Each block adds its own to its coverage, and the
    /// last takes them all away. So an owner that has blocks from several readings of the batch
    /// passes its coverage check only if they flushed the same pages.
    flushed_hashes: u64,
}

enum Held {
    /// The accumulators of all cells, with memory for any values.
    Unpacked(Accumulators),
    Packed {
        pages: Vec<u8>,
        max_bytes: usize,
    },
}

impl PartialAggregate {
    /// The most memory that a sender takes beside its accumulators.
    pub fn overhead_bytes(cells: &Cells) -> usize {
        const SMALL_ALLOCATIONS_BYTES: usize = 512;
        size_of::<Self>() + SMALL_ALLOCATIONS_BYTES + cells.heap_bytes()
    }

    /// With `max_packed_bytes`, the accumulators are packed between rounds into no more than that.
    pub fn new(
        aggregates: Arc<Aggregates>,
        decoder: ValueDecoder,
        cells: Cells,
        max_packed_bytes: Option<usize>,
    ) -> Self {
        let held = match max_packed_bytes {
            Some(max_bytes) => Held::Packed { pages: Vec::new(), max_bytes },
            None => {
                Held::Unpacked(Accumulators::new(&aggregates, &decoder, &cells, 0..cells.count))
            }
        };
        let (numbers, coverage) = Default::default();
        Self { aggregates, decoder, cells, held, numbers, coverage, valid: 0, flushed_hashes: 0 }
    }

    /// Adds a round, and writes a block if it is the last or if pages must be flushed. That block
    /// also stands for the rounds before it that wrote none.
    pub fn write_if_due(&mut self, round: &BlockInputs, out: &mut [u8]) -> Option<WrittenBlock> {
        self.numbers.insert(round.number);
        let flushed = self.add_round(round.chunks, round.is_last);
        (round.is_last || !flushed.is_empty()).then(|| self.write_block(round, &flushed, out))
    }

    /// Adds the elements of `chunks` that lie in the tile, and returns the pages to be flushed.
    fn add_round(&mut self, chunks: &[Chunk], is_last: bool) -> Vec<u8> {
        let Self { aggregates, decoder, cells, held, .. } = self;
        let inputs = TileInputs::new(cells, chunks);
        inputs.add_to(&mut self.coverage);
        let add_to = |to: &mut _| add_chunks(aggregates, decoder, (cells, chunks, &inputs), to);
        let (pages, max_bytes) = match held {
            Held::Packed { pages, max_bytes } => (pages, *max_bytes),
            Held::Unpacked(accumulators) => {
                add_to(accumulators);
                return Vec::new();
            }
        };
        let touched = whole_pages(cells.touched_by(chunks.iter().map(|chunk| chunk.region)), cells);
        let mut accumulators = Accumulators::new(aggregates, decoder, cells, touched.clone());
        add_to(&mut accumulators);
        self.valid += accumulators.valid();
        let mut merged = accumulators.merged_with(pages);
        if !is_last {
            pages.clear();
            // Growing step by step would fragment the heap. Memory that is not touched costs nothing.
            pages.reserve_exact(max_bytes);
            keep_what_fits(&mut merged, &touched, max_bytes, pages);
        }
        merged
    }

    fn write_block(&mut self, round: &BlockInputs, flushed: &[u8], out: &mut [u8]) -> WrittenBlock {
        let (numbers, mut coverage) = (mem::take(&mut self.numbers), mem::take(&mut self.coverage));
        let hash = if round.is_last {
            self.flushed_hashes.wrapping_neg()
        } else {
            xxh3_64_with_seed(flushed, round.number.into())
        };
        self.flushed_hashes = self.flushed_hashes.wrapping_add(hash);
        coverage.region_hash = coverage.region_hash.wrapping_add(hash);

        let mut builder = BlockBuilder::new(out, numbers.words()).expect(OUTPUT_FITS);
        // The two sections of top-k values stay empty.
        builder.skip_sections(2);
        let (len, valid) = match &self.held {
            Held::Unpacked(all) if round.is_last => (all.encode(builder.rest()), all.valid()),
            _ => (append(&mut builder.rest(), flushed), mem::take(&mut self.valid)),
        };
        len.and_then(|len| builder.close_section(len)).expect(OUTPUT_FITS);
        let len = builder.seal(BlockKind::Partial, coverage);
        WrittenBlock { len, elements: coverage.elements, valid }
    }
}

impl BlockSender for PartialAggregate {
    fn add(&mut self, chunks: &[Chunk]) {
        let flushed = self.add_round(chunks, false);
        assert!(flushed.is_empty(), "a sender that may flush is given every round to write");
    }

    fn write(&mut self, round: &BlockInputs, _: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        self.write_if_due(round, out).unwrap_or_else(|| self.write_block(round, &[], out))
    }
}

/// The cells of all the pages that overlap `range`.
fn whole_pages(range: Range<usize>, cells: &Cells) -> Range<usize> {
    range.start / PAGE_CELLS * PAGE_CELLS..range.end.next_multiple_of(PAGE_CELLS).min(cells.count)
}

/// Moves at most `max_bytes` of `pages` to `kept`. If not all fit, it keeps only pages of the
/// `touched` cells: the others mostly belong to months or days that the batch has left behind.
fn keep_what_fits(
    pages: &mut Vec<u8>,
    touched: &Range<usize>,
    max_bytes: usize,
    kept: &mut Vec<u8>,
) {
    let mut fitting = 0..pages.len();
    if fitting.len() > max_bytes {
        fitting = 0..0;
        for Page { first_cell, bytes } in Page::each(pages) {
            if first_cell < touched.start {
                fitting.start += bytes.len();
            } else if first_cell >= touched.end || fitting.len() + bytes.len() > max_bytes {
                break;
            }
            fitting.end += bytes.len();
        }
    }
    kept.extend_from_slice(&pages[fitting.clone()]);
    pages.drain(fitting);
}
