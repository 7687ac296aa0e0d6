//! The bytes of a block. All is in native order, and every section is padded to 8 bytes.
//!
//! ```text
//! plain     header │ cover │ pieces │       │         │ elements
//! sieved    header │ cover │ pieces │ ranks │ bitmaps │ the elements that were kept
//! partial   header │ cover │ tail index │ tail keys │ records │
//! ```
//!
//! The elements are those of each slice of each piece, one after the other. The first bitmap says
//! which were kept, and a second, if there are ceilings, which lie above theirs. `ranks` counts the
//! kept elements before every 512th, so that an owner can enter a sieved block anywhere.

pub(crate) mod batch_set;
pub(crate) mod bitpack;
pub(crate) mod check;
pub(crate) mod coverage;
pub(crate) mod writer;

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};

use crate::{
    BatchSet, Error,
    block::coverage::Coverage,
    layout::cells::{Cells, Direction, TileBox},
    values::key::unaligned,
};

/// Elements for each entry of a sieved block's ranks.
pub(crate) const RANK_STEP: usize = 512;
/// The most elements that a kernel handles at once: their keys stay in the first-level cache.
pub(crate) const RUN: usize = 1024;

pub(crate) const HEADER_BYTES: usize = size_of::<Preamble>();
pub(crate) const COVER_WORD_BYTES: usize = size_of::<[u64; 2]>();

const TRUNCATED: Error = Error::Malformed("it is shorter than its header says");
const BAD_PIECE: Error = Error::Malformed("its pieces do not match its elements or the tile");

#[derive(Clone, Copy)]
pub(crate) enum Kind {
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
        block.get(..HEADER_BYTES).map(pod_read_unaligned)
    }

    /// Of its sections. An absurd length stays absurd.
    pub fn padded_lens(&self) -> [usize; 5] {
        self.section_bytes
            .map(|len| (len as usize).checked_next_multiple_of(8).unwrap_or(usize::MAX))
    }
}

/// A piece, and how many in a row fill the same cells alike. Those read as one taller slice.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct PieceEntry {
    pub corners: [u64; 2],
    pub copies: u64,
}

/// A block that is being written, section by section.
pub(crate) struct BlockBuilder<'a> {
    out: &'a mut [u8],
    len: usize,
    sections: usize,
    section_bytes: [u64; 5],
}

impl<'a> BlockBuilder<'a> {
    pub fn new(out: &'a mut [u8], cover: impl Iterator<Item = (u32, u64)>) -> Option<Self> {
        let mut builder =
            BlockBuilder { out, len: HEADER_BYTES, sections: 0, section_bytes: [0; 5] };
        let mut rest = builder.out.get_mut(HEADER_BYTES..)?;
        let mut len = 0;
        for (index, word) in cover {
            len += append(&mut rest, bytes_of(&[u64::from(index), word]))?;
        }
        builder.close_section(len)?;
        Some(builder)
    }

    /// The space after the sections that are closed.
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

    /// Closes `count` sections that this block has no use for.
    pub fn skip_sections(&mut self, count: usize) {
        self.sections += count;
    }

    /// Returns the block's length.
    pub fn seal(self, kind: Kind, coverage: Coverage) -> usize {
        let header = Preamble { kind: kind as u64, coverage, section_bytes: self.section_bytes };
        self.out[..HEADER_BYTES].copy_from_slice(bytes_of(&header));
        self.len
    }
}

/// Writes `bytes` at the start of `rest` and moves past them. Returns their length, if they fit.
#[allow(clippy::mut_mut, reason = "the slice itself advances")]
pub(crate) fn append(rest: &mut &mut [u8], bytes: &[u8]) -> Option<usize> {
    rest.split_off_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(bytes.len())
}

/// The lengths of a sieved block's ranks and of one bitmap, in which a word can be read at any bit.
pub(crate) fn sieve_bytes(elements: usize) -> (usize, usize) {
    let steps = elements.div_ceil(RANK_STEP);
    (steps * 8, elements.div_ceil(64) * 8 + 8)
}

/// A block whose sections lie inside it. What they hold is checked as it is read.
pub(crate) struct Block<'a> {
    pub coverage: Coverage,
    cover: &'a [u8],
    pub body: Body<'a>,
}

pub(crate) enum Body<'a> {
    Plain { pieces: Pieces<'a>, elements: &'a [u8] },
    Filtered { pieces: Pieces<'a>, marks: FilterBitmaps<'a>, elements: &'a [u8] },
    Partial { tail_index: &'a [u8], tail_keys: &'a [u8], records: &'a [u8] },
}

/// What a sieve did with each element.
#[derive(Clone, Copy)]
pub(crate) struct FilterBitmaps<'a> {
    pub ranks: &'a [u8],
    pub kept: &'a [u8],
    /// Empty if there were no ceilings.
    pub over: &'a [u8],
}

impl<'a> FilterBitmaps<'a> {
    fn parse(elements: usize, ranks: &'a [u8], bitmaps: &'a [u8]) -> Option<Self> {
        let (ranks_bytes, bitmap_bytes) = sieve_bytes(elements);
        let (kept, over) = bitmaps.split_at_checked(bitmap_bytes)?;
        (ranks.len() == ranks_bytes && [0, bitmap_bytes].contains(&over.len()))
            .then_some(FilterBitmaps { ranks, kept, over })
    }
}

impl<'a> Block<'a> {
    pub fn parse(bytes: &'a [u8], element_bytes: usize) -> Result<Self, Error> {
        let (header, mut bytes) = (Preamble::of(bytes).ok_or(TRUNCATED)?, &bytes[HEADER_BYTES..]);
        let mut sections = [&bytes[..0]; 5];
        let lens = header.section_bytes.into_iter().zip(header.padded_lens());
        for (section, (len, padded)) in sections.iter_mut().zip(lens) {
            *section = &bytes.split_off(..padded).ok_or(TRUNCATED)?[..len as usize];
        }
        let [cover, first, second, third, elements] = sections;
        let count = header.coverage.elements as usize;
        let pieces = Pieces { entries: first, elements: count };
        let is = |kind: Kind| header.kind == kind as u64 && bytes.is_empty();
        let body = if is(Kind::Plain) && count.checked_mul(element_bytes) == Some(elements.len()) {
            Body::Plain { pieces, elements }
        } else if is(Kind::Filtered)
            && let Some(marks) = FilterBitmaps::parse(count, second, third)
        {
            Body::Filtered { pieces, marks, elements }
        } else if is(Kind::Partial) {
            Body::Partial { tail_index: first, tail_keys: second, records: third }
        } else {
            return Err(Error::Malformed("its kind and its lengths disagree"));
        };
        Ok(Block { coverage: header.coverage, cover, body })
    }

    pub fn add_cover_to(&self, cover: &mut BatchSet) -> Result<(), Error> {
        unaligned::<[u64; 2]>(self.cover).try_for_each(|[index, word]| {
            cover.add_word(index.try_into().unwrap_or(u32::MAX), word)
        })
    }
}

/// Consecutive elements of a block that go to consecutive cells, or to one.
#[derive(Clone, Copy)]
pub(crate) struct ElementSpan {
    pub start: usize,
    pub len: usize,
    /// The cell of the first, counted from the start of the slab.
    pub cell: usize,
    pub direction: Direction,
    /// The source index of the first along the reduced axis, if the pieces are not stacked.
    pub position: u64,
}

impl ElementSpan {
    /// Takes the first elements, up to `most`.
    #[inline(always)]
    pub fn split_off(&mut self, most: usize) -> ElementSpan {
        let first = ElementSpan { len: self.len.min(most), ..*self };
        self.start += first.len;
        self.len -= first.len;
        self.cell = self.direction.advance(self.cell, first.len);
        self.position += if self.direction == Direction::Along { first.len as u64 } else { 0 };
        first
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Pieces<'a> {
    entries: &'a [u8],
    elements: usize,
}

impl Pieces<'_> {
    /// Calls `visit` with each piece, its copies, and the place of its first element.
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

    /// The same, in spans of any length.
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
