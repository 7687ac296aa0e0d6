//! The block format of the built-in exchanges. Numbers are in native byte order, and every section
//! is padded to 8 bytes.
//!
//! ```text
//! plain      preamble │ numbers │ pieces │                │         │ elements
//! filtered   preamble │ numbers │ pieces │ rank directory │ bitmaps │ the elements that were kept
//! partial    preamble │ numbers │ top-k index │ top-k keys │ accumulators │
//! ```
//!
//! The elements are those of each group slice of each piece, one after the other. The first bitmap
//! says which were kept. A second one, if there are upper bounds, says which lie above theirs. The
//! rank directory counts the kept elements before every 512th, so that an owner can seek in a
//! filtered block.

pub(crate) mod bitpack;
pub(crate) mod check;
pub(crate) mod coverage;
pub(crate) mod sparse_bit_set;
pub(crate) mod writer;

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};

use crate::{
    BlockSet, Error,
    block::coverage::Coverage,
    layout::cells::{Cells, Direction, TileBox},
    values::key::unaligned,
};

/// The number of elements for each entry of a filtered block's rank directory.
pub(crate) const RANK_STEP: usize = 512;
/// A *run* is consecutive elements that one loop handles. It has at most this many, so that their
/// keys stay in the first-level cache.
pub(crate) const RUN: usize = 1024;

pub(crate) const PREAMBLE_BYTES: usize = size_of::<Preamble>();
pub(crate) const NUMBER_WORD_BYTES: usize = size_of::<[u64; 2]>();

/// A compacted block has room for a [`BlockSet`] of this many 64-bit words, which holds any numbers
/// below 524,288.
pub(crate) const MAX_COMPACTED_NUMBER_WORDS: u64 = 8192;

/// The most that a partial block takes if each cell takes `cell_bytes`, and its [`BlockSet`] has
/// `number_words` 64-bit words.
pub(crate) fn max_partial_bytes(cells: &Cells, cell_bytes: usize, number_words: u64) -> u64 {
    const PADDING_BYTES: usize = 16;
    (PREAMBLE_BYTES + cells.count * cell_bytes + PADDING_BYTES) as u64
        + number_words.min(cells.elements()).max(1) * NUMBER_WORD_BYTES as u64
}

/// The most that a block takes which all of a tile's blocks were compacted into.
pub(crate) fn max_compacted_bytes(cells: &Cells, cell_bytes: usize) -> u64 {
    max_partial_bytes(cells, cell_bytes, MAX_COMPACTED_NUMBER_WORDS)
}

const TRUNCATED: Error = Error::Malformed("it is shorter than its preamble says");
const BAD_PIECE: Error = Error::Malformed("its pieces do not match its elements or the tile");

#[derive(Clone, Copy)]
pub(crate) enum BlockKind {
    Plain = 1,
    Filtered,
    Partial,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Preamble {
    pub kind: u64,
    pub coverage: Coverage,
    pub section_bytes: [u64; 5],
}

impl Preamble {
    pub fn of(block: &[u8]) -> Option<Self> {
        block.get(..PREAMBLE_BYTES).map(pod_read_unaligned)
    }

    /// The length of each bitmap, if the block is a filtered one.
    pub fn bitmap_bytes(&self) -> usize {
        filter_section_bytes(self.coverage.elements as usize).1
    }

    /// The padded lengths of the block's sections. One that overflows becomes `usize::MAX`, which
    /// no block can hold.
    pub fn padded_lens(&self) -> [usize; 5] {
        self.section_bytes
            .map(|len| (len as usize).checked_next_multiple_of(8).unwrap_or(usize::MAX))
    }
}

/// A *piece* (the part of an input chunk that lies in the tile), and the number of consecutive
/// pieces that fill the same cells in the same way. Those are read as one piece with more rows.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct PieceEntry {
    pub corners: [u64; 2],
    pub copies: u64,
}

/// Writes a block section by section.
pub(crate) struct BlockBuilder<'a> {
    out: &'a mut [u8],
    len: usize,
    sections: usize,
    section_bytes: [u64; 5],
}

impl<'a> BlockBuilder<'a> {
    pub fn new(out: &'a mut [u8], numbers: impl Iterator<Item = (u32, u64)>) -> Option<Self> {
        let mut builder =
            BlockBuilder { out, len: PREAMBLE_BYTES, sections: 0, section_bytes: [0; 5] };
        let mut rest = builder.out.get_mut(PREAMBLE_BYTES..)?;
        let mut len = 0;
        for (index, word) in numbers {
            len += append(&mut rest, bytes_of(&[u64::from(index), word]))?;
        }
        builder.close_section(len)?;
        Some(builder)
    }

    /// The free space after the closed sections.
    pub fn rest(&mut self) -> &mut [u8] {
        &mut self.out[self.len..]
    }

    pub fn close_section(&mut self, len: usize) -> Option<()> {
        self.rest().get_mut(len..len.next_multiple_of(8))?.fill(0);
        self.len += len.next_multiple_of(8);
        self.section_bytes[self.sections] = len as u64;
        self.sections += 1;
        Some(())
    }

    /// Leaves the next `count` sections empty.
    pub fn skip_sections(&mut self, count: usize) {
        self.sections += count;
    }

    /// Writes the preamble, and returns the block's length.
    pub fn seal(self, kind: BlockKind, coverage: Coverage) -> usize {
        let preamble = Preamble { kind: kind as u64, coverage, section_bytes: self.section_bytes };
        self.out[..PREAMBLE_BYTES].copy_from_slice(bytes_of(&preamble));
        self.len
    }
}

/// Writes `bytes` at the start of `rest`, and advances `rest` past them. Returns their length, if
/// they fit.
#[allow(clippy::mut_mut, reason = "the slice itself advances")]
pub(crate) fn append(rest: &mut &mut [u8], bytes: &[u8]) -> Option<usize> {
    rest.split_off_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(bytes.len())
}

/// The lengths of a filtered block's rank directory and of one bitmap. A bitmap is padded, so that
/// a word can be read at any bit.
pub(crate) fn filter_section_bytes(elements: usize) -> (usize, usize) {
    let steps = elements.div_ceil(RANK_STEP);
    (steps * 8, elements.div_ceil(64) * 8 + 8)
}

/// Writes a rank directory: for every [`RANK_STEP`] bits of `bitmap`, the number of set bits before
/// them.
#[inline(always)]
pub(crate) fn write_rank_directory(bitmap: &[u8], rank_directory: &mut [u8]) {
    let mut before = 0u64;
    for (rank, step) in
        rank_directory.as_chunks_mut().0.iter_mut().zip(bitmap.chunks(RANK_STEP / 8))
    {
        *rank = before.to_ne_bytes();
        for word in unaligned::<u64>(step) {
            before += u64::from(word.count_ones());
        }
    }
}

/// A parsed block whose sections are known to lie inside it. Their contents are checked as they are
/// read.
pub(crate) struct Block<'a> {
    pub coverage: Coverage,
    numbers: &'a [u8],
    pub body: BlockBody<'a>,
}

pub(crate) enum BlockBody<'a> {
    Plain { pieces: BlockPieces<'a>, elements: &'a [u8] },
    Filtered { pieces: BlockPieces<'a>, bitmaps: FilterBitmaps<'a>, elements: &'a [u8] },
    Partial { top_k_index: &'a [u8], top_k_keys: &'a [u8], records: &'a [u8] },
}

/// The bitmaps that say what a filter did with each element.
#[derive(Clone, Copy)]
pub(crate) struct FilterBitmaps<'a> {
    pub rank_directory: &'a [u8],
    pub kept: &'a [u8],
    /// The elements above their upper bound. Empty if there were no upper bounds.
    pub above: &'a [u8],
}

impl<'a> FilterBitmaps<'a> {
    fn parse(elements: usize, rank_directory: &'a [u8], bitmaps: &'a [u8]) -> Option<Self> {
        let (directory_bytes, bitmap_bytes) = filter_section_bytes(elements);
        let (kept, above) = bitmaps.split_at_checked(bitmap_bytes)?;
        (rank_directory.len() == directory_bytes && [0, bitmap_bytes].contains(&above.len()))
            .then_some(FilterBitmaps { rank_directory, kept, above })
    }
}

impl<'a> Block<'a> {
    pub fn parse(bytes: &'a [u8], element_bytes: usize) -> Result<Self, Error> {
        let (preamble, mut bytes) =
            (Preamble::of(bytes).ok_or(TRUNCATED)?, &bytes[PREAMBLE_BYTES..]);
        let mut sections = [&bytes[..0]; 5];
        let lens = preamble.section_bytes.into_iter().zip(preamble.padded_lens());
        for (section, (len, padded)) in sections.iter_mut().zip(lens) {
            *section = &bytes.split_off(..padded).ok_or(TRUNCATED)?[..len as usize];
        }
        let [numbers, first, second, third, elements] = sections;
        let count = preamble.coverage.elements as usize;
        let pieces = BlockPieces { entries: first, elements: count };
        let is = |kind: BlockKind| preamble.kind == kind as u64 && bytes.is_empty();
        let body =
            if is(BlockKind::Plain) && count.checked_mul(element_bytes) == Some(elements.len()) {
                BlockBody::Plain { pieces, elements }
            } else if is(BlockKind::Filtered)
                && let Some(bitmaps) = FilterBitmaps::parse(count, second, third)
            {
                BlockBody::Filtered { pieces, bitmaps, elements }
            } else if is(BlockKind::Partial) {
                BlockBody::Partial { top_k_index: first, top_k_keys: second, records: third }
            } else {
                return Err(Error::Malformed("its kind and its lengths disagree"));
            };
        Ok(Block { coverage: preamble.coverage, numbers, body })
    }

    pub fn add_numbers_to(&self, numbers: &mut BlockSet) -> Result<(), Error> {
        unaligned::<[u64; 2]>(self.numbers).try_for_each(|[index, word]| {
            numbers.add_word(index.try_into().unwrap_or(u32::MAX), word)
        })
    }
}

/// Consecutive elements of a block that go to consecutive cells, or to one.
#[derive(Clone, Copy)]
pub(crate) struct ElementSpan {
    pub start: usize,
    pub len: usize,
    /// The cell of the first element, counted from the start of the slab.
    pub cell: usize,
    pub direction: Direction,
    /// The source index of the first along the reduced axis, if the pieces are not stacked.
    pub position: u64,
}

impl ElementSpan {
    /// Removes and returns the first elements, at most `max_len` of them.
    #[inline(always)]
    pub fn split_off(&mut self, max_len: usize) -> ElementSpan {
        let first = ElementSpan { len: self.len.min(max_len), ..*self };
        self.start += first.len;
        self.len -= first.len;
        self.cell = self.direction.advance(self.cell, first.len);
        self.position += if self.direction == Direction::Along { first.len as u64 } else { 0 };
        first
    }
}

#[derive(Clone, Copy)]
pub(crate) struct BlockPieces<'a> {
    entries: &'a [u8],
    elements: usize,
}

impl BlockPieces<'_> {
    /// Calls `visit` with each piece, its number of copies, and the position of its first element.
    pub fn for_each(
        self,
        cells: &Cells,
        mut visit: impl FnMut(&TileBox, usize, usize),
    ) -> Result<(), Error> {
        let mut start = 0;
        for PieceEntry { corners, copies } in unaligned(self.entries) {
            let piece = cells.piece_between(corners).ok_or(BAD_PIECE)?;
            let len = piece.iter().map(Range::len).product::<usize>().checked_mul(copies as usize);
            let len =
                len.filter(|&len| len > 0 && len <= self.elements - start).ok_or(BAD_PIECE)?;
            visit(&piece, copies as usize, start);
            start += len;
        }
        if start == self.elements { Ok(()) } else { Err(BAD_PIECE) }
    }

    /// Calls `visit` with all the elements that belong to the cells of `slab`, at most [`RUN`] at
    /// a time.
    pub fn for_each_span(
        self,
        cells: &Cells,
        slab: &Range<usize>,
        mut visit: impl FnMut(ElementSpan),
    ) -> Result<(), Error> {
        self.for_each_whole_span(cells, slab, |mut span| {
            while span.len > 0 {
                visit(span.split_off(RUN));
            }
        })
    }

    /// Calls `visit` with all the elements that belong to the cells of `slab`, in spans of any
    /// length.
    pub fn for_each_whole_span(
        self,
        cells: &Cells,
        slab: &Range<usize>,
        mut visit: impl FnMut(ElementSpan),
    ) -> Result<(), Error> {
        let mut span =
            |start: usize, len: usize, cell: usize, direction: Direction, position: u64| {
                visit(ElementSpan { start, len, cell: cell - slab.start, direction, position });
            };
        self.for_each(cells, |piece, copies, mut start| {
            cells.for_each_slice(piece, |slice| {
                let rows = slice.rows * copies;
                let (walk, position) = (cells.walk_cells(slice), cells.position_of(slice));
                walk.for_each_run(0, slice.first_cell, |place, first| {
                    let wanted = first.max(slab.start)..slab.end.min(first + walk.run.len);
                    let place = place + wanted.start - first;
                    match slice.direction {
                        _ if wanted.is_empty() => {}
                        Direction::Across => (0..rows).for_each(|row| {
                            let start = start + row * slice.cells + place;
                            span(
                                start,
                                wanted.len(),
                                wanted.start,
                                Direction::Across,
                                position + row as u64,
                            );
                        }),
                        Direction::Along => (place..).zip(wanted).for_each(|(place, cell)| {
                            span(start + place * rows, rows, cell, Direction::Along, position);
                        }),
                    }
                });
                start += rows * slice.cells;
            });
        })
    }
}
