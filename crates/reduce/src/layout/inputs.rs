//! The elements of input chunks that lie in one tile, as runs in the order in which a block has them.

use gridshift_grid::Region;
use smallvec::SmallVec;

use crate::{
    block::coverage::Coverage,
    block::{PieceEntry, RUN},
    layout::cells::{Cells, Direction, TileBox},
    layout::strided::{Stride, gather},
    simd::{LANES, prefetch},
};

/// A tile's rows lie too far apart in a chunk for the processor's own prefetcher, so they are
/// prefetched this many ahead (journal 004).
const RUNS_AHEAD: usize = 8;

/// A decoded input chunk: its stored type, in native order and C layout.
#[derive(Clone, Copy, Debug)]
pub struct Chunk<'a> {
    /// The stored chunk, or the part of it that was read, in source indices.
    pub region: &'a Region,
    /// One element for each index of `region`. For a reduction of several variables, the elements of
    /// each variable follow those of the one before.
    pub bytes: &'a [u8],
}

/// Elements of an input chunk that go to consecutive cells, or to one. At most [`RUN`].
pub(crate) struct ElementRun<'a> {
    /// The rest of the chunk, from the first element on.
    bytes: &'a [u8],
    /// The distance between the run's elements, in elements.
    stride: usize,
    pub len: usize,
    /// The cell of the first element.
    pub cell: usize,
    pub direction: Direction,
}

impl<'a> ElementRun<'a> {
    /// The bytes from the first element on, if the elements lie next to each other.
    #[inline(always)]
    pub fn in_place(&self) -> Option<&'a [u8]> {
        (self.stride == 1).then_some(self.bytes)
    }

    /// The byte at which it starts in `chunk`, which it must be from.
    pub fn start_in(&self, chunk: &Chunk) -> usize {
        chunk.bytes.len() - self.bytes.len()
    }

    /// The run that lies so many `bytes` further on in its chunk.
    pub fn moved_by(&self, bytes: usize) -> Self {
        ElementRun { bytes: &self.bytes[bytes..], ..*self }
    }

    /// Copies the elements, of `width` bytes each, into `to`.
    #[inline]
    pub fn copy(&self, width: usize, to: &mut [u8]) {
        gather(self.bytes, self.stride, width, to);
    }
}

/// A two-dimensional part of a chunk: runs at equal distances, which one loop can take.
#[derive(Clone, Copy)]
pub(crate) struct Plane<'a> {
    bytes: &'a [u8],
    /// What to prefetch at the end: the same plane of the next chunk, or after the last chunk, the
    /// plane that the next tile probably starts with.
    next: &'a [u8],
    width: usize,
    run: Stride,
    rows: Stride,
    cell: usize,
    direction: Direction,
}

impl<'a> Plane<'a> {
    #[inline(always)]
    pub fn for_each_run(&self, mut visit: impl FnMut(ElementRun<'a>)) {
        let Plane { width, run, rows, direction, .. } = *self;
        for row in 0..rows.len {
            let (later, later_row) = match (row + RUNS_AHEAD).checked_sub(rows.len) {
                None => (self.bytes, row + RUNS_AHEAD),
                Some(_) if rows.len <= RUNS_AHEAD => (self.next, row),
                Some(beyond) => (self.next, beyond),
            };
            for done in (0..run.len).step_by(RUN) {
                let len = RUN.min(run.len - done);
                if run.from == 1 && !later.is_empty() {
                    // Kernels load whole vectors, and the last may reach into one more cache line.
                    let start = (later_row * rows.from + done) * width;
                    prefetch(later, start, len.next_multiple_of(LANES) * width);
                }
                let bytes = &self.bytes[(row * rows.from + done * run.from) * width..];
                let cell = direction.advance(self.cell + row * rows.to, done);
                visit(ElementRun { bytes, stride: run.from, len, cell, direction });
            }
        }
    }
}

/// Planes that map to the same cells, such as successive hours, so that one pass over those cells
/// can take them all. Each is a *layer*. Consecutive elements belong to consecutive cells.
pub(crate) struct PlaneStack<'a, 'b> {
    /// Each plane, from its first element on.
    pub bytes: &'b [&'a [u8]],
    shape: Plane<'a>,
}

impl<'a> PlaneStack<'a, '_> {
    /// Calls `visit` with each run: its first byte in every layer, its length and its first cell.
    #[inline]
    pub fn for_each_run(&self, mut visit: impl FnMut(usize, usize, usize)) {
        let Plane { width, run, rows, cell, .. } = self.shape;
        let rows_ahead = (4 * RUNS_AHEAD).div_ceil(self.bytes.len()).min(RUNS_AHEAD);
        for row in 0..rows.len {
            if row + rows_ahead < rows.len && run.len <= RUN {
                for layer in self.bytes {
                    prefetch(layer, (row + rows_ahead) * rows.from * width, run.len * width);
                }
            }
            for done in (0..run.len).step_by(RUN) {
                let start = (row * rows.from + done) * width;
                visit(start, RUN.min(run.len - done), cell + row * rows.to + done);
            }
        }
    }

    /// The run that [`for_each_run`](Self::for_each_run) described so, in each layer.
    pub fn runs(
        &self,
        start: usize,
        len: usize,
        cell: usize,
    ) -> impl Iterator<Item = ElementRun<'a>> {
        let direction = Direction::Across;
        let run = move |bytes: &&'a [u8]| ElementRun {
            bytes: &bytes[start..],
            stride: 1,
            len,
            cell,
            direction,
        };
        self.bytes.iter().map(run)
    }
}

/// What [`TileInputs::for_each_stack`] visits.
pub(crate) enum Stacked<'a, 'b> {
    /// Planes of contiguous runs that go to consecutive cells.
    Stack(PlaneStack<'a, 'b>),
    /// A plane whose runs have gaps, or go to one cell.
    Single(Plane<'a>),
}

/// Consecutive chunks that map to the same cells, such as the hours of a year. Their geometry is
/// worked out once, which matters for small tiles.
struct ChunkStack<'a> {
    /// The piece of the first chunk.
    piece: TileBox,
    chunks: &'a [Chunk<'a>],
}

/// The input chunks that overlap one tile, with the geometry of their pieces.
pub(crate) struct TileInputs<'a> {
    cells: &'a Cells,
    stacks: SmallVec<[ChunkStack<'a>; 1]>,
}

impl<'a> TileInputs<'a> {
    pub fn new(cells: &'a Cells, mut chunks: &'a [Chunk<'a>]) -> Self {
        let mut stacks = SmallVec::new();
        while let [first, others @ ..] = chunks {
            let piece: TileBox = cells.clip(first.region).collect();
            let alike =
                others.iter().take_while(|next| cells.are_alike(first.region, next.region)).count();
            let overlaps = piece.iter().all(|range| !range.is_empty());
            let stacks_up = alike > 0 && overlaps && cells.is_stackable(&piece);
            let stack;
            (stack, chunks) = chunks.split_at(if stacks_up { 1 + alike } else { 1 });
            if overlaps {
                stacks.push(ChunkStack { piece, chunks: stack });
            }
        }
        TileInputs { cells, stacks }
    }

    /// Like [`new`](Self::new), but with each chunk's piece listed by itself. Stacked pieces are
    /// shorter to describe, but a block of them does not say at which positions its elements lie.
    pub fn unstacked(cells: &'a Cells, chunks: &'a [Chunk<'a>]) -> Self {
        let stacks = chunks.chunks(1).flat_map(|chunk| Self::new(cells, chunk).stacks).collect();
        TileInputs { cells, stacks }
    }

    /// Records every piece in `coverage`, by which the owner checks that each came exactly once.
    pub fn add_to(&self, coverage: &mut Coverage) {
        for chunk in self.stacks.iter().flat_map(|stack| stack.chunks) {
            coverage.add_piece(self.cells.clip(chunk.region));
        }
    }

    /// The entries of a block's list of pieces.
    pub fn entries(&self) -> impl Iterator<Item = PieceEntry> {
        let entry = |stack: &ChunkStack| PieceEntry {
            corners: self.cells.corners(&stack.piece),
            copies: stack.chunks.len() as u64,
        };
        self.stacks.iter().map(entry)
    }

    /// Visits all elements, run by run. `width` is the size of an element in bytes.
    #[inline]
    pub fn for_each_run(&self, width: usize, mut visit: impl FnMut(ElementRun)) {
        self.for_each_plane(width, |plane| plane.for_each_run(&mut visit));
    }

    /// Visits all elements, with up to `max_layers` planes at a time where they fill the same cells.
    pub fn for_each_stack(&self, width: usize, max_layers: usize, mut visit: impl FnMut(Stacked)) {
        let (mut bytes, mut shape) = (SmallVec::<[&[u8]; 16]>::new(), None::<Plane>);
        self.for_each_plane(width, |mut plane| {
            if plane.direction == Direction::Along || plane.run.from != 1 {
                return visit(Stacked::Single(plane));
            }
            // Rows that all go to the same cells are layers themselves.
            let one = Stride { len: 1, from: 0, to: 0 };
            let layers =
                if plane.rows.to == 0 { std::mem::replace(&mut plane.rows, one) } else { one };
            let key = |plane: &Plane| {
                (plane.cell, plane.run.len, plane.rows.len, plane.rows.from, plane.rows.to)
            };
            for layer in 0..layers.len {
                if let Some(shape) = shape.replace(plane)
                    && (key(&shape) != key(&plane) || bytes.len() == max_layers)
                {
                    visit(Stacked::Stack(PlaneStack { bytes: &bytes, shape }));
                    bytes.clear();
                }
                bytes.push(&plane.bytes[layer * layers.from * width..]);
            }
        });
        if let Some(shape) = shape {
            visit(Stacked::Stack(PlaneStack { bytes: &bytes, shape }));
        }
    }

    /// Visits all elements, plane by plane. `width` is the size of an element in bytes.
    #[inline]
    pub fn for_each_plane(&self, width: usize, mut visit: impl FnMut(Plane<'a>)) {
        for ChunkStack { piece, chunks } in &self.stacks {
            self.cells.for_each_slice(piece, |slice| {
                let (start, walk) = self.cells.walk_chunk(slice, chunks[0].region);
                let (run, rows, direction) = (walk.run, walk.rows(), slice.direction);
                for (index, chunk) in chunks.iter().enumerate() {
                    walk.for_each_plane(start, slice.first_cell, |from, cell| {
                        let bytes = &chunk.bytes[from * width..];
                        let next = match chunks.get(index + 1) {
                            Some(next) => next.bytes.get(from * width..),
                            None => chunks[0].bytes.get((from + run.len) * width..),
                        };
                        let next = next.unwrap_or_default();
                        visit(Plane { bytes, next, width, run, rows, cell, direction });
                    });
                }
            });
        }
    }
}
