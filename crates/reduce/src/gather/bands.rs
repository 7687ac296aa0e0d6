//! Assembling a rechunk's result chunk in bands, so that it is never in memory as a whole.
//!
//! ```text
//!   blocks   ├─ a ─┤├──── b ────┤  ├─ d ─┤        each touches a range of the chunk
//!                        ├─── c ──┤
//!   chunk    │  band 0   │  band 1   │  band 2 │   a, b │ b, c, d │ d
//! ```
//!
//! A band is a range of the chunk's bytes. Hourly maps each touch a short range, so almost every
//! block is needed for one band only. In the worst case every band needs them all (journal 056).

use std::{ops::Range, sync::Arc};

use gridshift_grid::Tile;

use crate::{
    BandAssembler, BlockSet, Error, InstructionSet, TileCounts,
    block::{Block, BlockBody, PieceEntry, bitpack, check::check_complete, coverage::Coverage},
    layout::cells::Cells,
    output::fill,
    values::{decode::ValueDecoder, key::unaligned},
};

/// The smallest range of a tile's elements, in C order, that holds all of a rechunk's `block`.
/// The block may be bit-packed: its values are not looked at.
pub(super) fn element_range(block: &[u8]) -> Result<Range<u64>, Error> {
    let no_pieces = Error::Malformed("it lists no pieces");
    let Some(entries) = bitpack::piece_entries(InstructionSet::best(), block) else {
        return Err(no_pieces);
    };
    let ranges = unaligned(&entries)
        .map(|PieceEntry { corners: [first, last], .. }| first..last.saturating_add(1));
    ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).ok_or(no_pieces)
}

/// The [`BandAssembler`] of a rechunk.
pub(super) struct GatherBands {
    decoder: ValueDecoder,
    cells: Cells,
    /// The bits of an element beyond the array's edge.
    fill_bits: u64,
    expected: Arc<BlockSet>,
    received: BlockSet,
    coverage: Coverage,
    valid: u64,
}

impl GatherBands {
    /// An assembler for `tile`, which must get each of the `expected` blocks.
    pub fn new(
        decoder: ValueDecoder,
        fill_bits: u64,
        tile: &Tile,
        expected: Arc<BlockSet>,
    ) -> Self {
        Self {
            decoder,
            cells: Cells::new(tile),
            fill_bits,
            expected,
            received: BlockSet::default(),
            coverage: Coverage::default(),
            valid: 0,
        }
    }
}

impl BandAssembler for GatherBands {
    fn byte_range(&self, elements: &Range<u64>) -> Range<u64> {
        let width = self.decoder.element_bytes() as u64;
        let offset = |element: u64| self.cells.chunk_index(element as usize) as u64 * width;
        offset(elements.start)..offset(elements.end.saturating_sub(1)) + width
    }

    fn clear(&self, band: &mut [u8]) {
        if self.cells.count < self.cells.chunk_len {
            fill(band, self.decoder.element_bytes(), self.fill_bits);
        }
    }

    fn place(&mut self, block: &[u8], start_byte: u64, band: &mut [u8]) -> Result<(), Error> {
        let width = self.decoder.element_bytes();
        let parsed = Block::parse(block, width)?;
        let BlockBody::Plain { pieces, elements } = parsed.body else {
            return Err(Error::Malformed("a rechunk takes only plain blocks"));
        };
        let wanted = start_byte as usize..start_byte as usize + band.len();
        pieces.for_each(&self.cells, |piece, _, start| {
            let (corner, walk) = self.cells.walk_result(piece);
            walk.for_each_run(start, corner, |from, to| {
                let run = to * width..(to + walk.run.len) * width;
                let both = run.start.max(wanted.start)..run.end.min(wanted.end);
                if !both.is_empty() {
                    let source = &elements[from * width + both.start - run.start..][..both.len()];
                    band[both.start - wanted.start..][..both.len()].copy_from_slice(source);
                }
            });
        })?;
        if wanted.contains(&(self.byte_range(&element_range(block)?).start as usize)) {
            parsed.add_numbers_to(&mut self.received)?;
            let Coverage { elements: count, region_hash, .. } = parsed.coverage;
            self.coverage.elements = self.coverage.elements.saturating_add(count);
            self.coverage.region_hash = self.coverage.region_hash.wrapping_add(region_hash);
            self.valid += self.decoder.count_valid(elements);
        }
        Ok(())
    }

    fn finish(&self) -> Result<TileCounts, Error> {
        check_complete(&self.cells, &self.expected, self.received.clone(), self.coverage)?;
        Ok(TileCounts { elements: self.coverage.elements, valid: self.valid })
    }
}
