//! The geometry of one tile: which cell each of its elements belongs to.
//!
//! A *cell* is one value of the result, and its *rows* are the input elements that it reduces. A
//! *piece* is the part of an input chunk that lies in the tile. A *group* is a range of a reduced
//! axis that becomes one value, such as a year, or with [`GroupKeys`] several ranges, such as all
//! Januaries.
//!
//! Cells are numbered group by group, and inside a group in C order of the kept axes. Whatever the
//! axes are, a piece then falls into one [`GroupSlice`] for each such range that it touches, which is a
//! plain table of rows and cells. So the inner loops need know only that table's [`Direction`].
//!
//! A coarsened map has groups of a few elements, too small for a slice each. Its cells are numbered in
//! plain C order, and a slice takes a whole row of such *blocks* (journal 1501).

use std::{ops::Range, sync::Arc};

use gridshift_grid::{GroupKeys, Region, Tile};
use smallvec::SmallVec;

use crate::{
    layout::strided::{Stride, StridedIter},
    simd::LANES,
};

/// A box inside a tile: a range on each axis, counted from the tile's corner.
pub(crate) type TileBox = SmallVec<[Range<usize>; 5]>;

/// Blocks that are longer than this along the last axis are worth a slice each.
const MAX_JOINED_BLOCK_LEN: usize = LANES;

/// One axis of a tile.
#[derive(Clone, Debug)]
struct CellAxis {
    /// The source index at which the tile starts.
    start: u64,
    len: usize,
    /// If the axis is reduced, where each group would end if the groups were consecutive.
    ends: Option<SmallVec<[usize; 2]>>,
    /// The group of each element, if the groups are not consecutive.
    keys: Option<Arc<GroupKeys>>,
    /// What one step along the axis adds to the number of a cell.
    cell_stride: usize,
    /// What one step along the axis adds to an index in the result chunk.
    chunk_stride: usize,
}

impl CellAxis {
    /// The length of the result along this axis: its groups if it is reduced, else its elements.
    fn cells(&self) -> usize {
        self.ends.as_ref().map_or(self.len, SmallVec::len)
    }

    /// The coordinate of the cell that holds the element `index`, and where its group ends.
    /// A kept axis counts as one group.
    fn locate(&self, index: usize) -> (usize, usize) {
        if let Some(keys) = &self.keys {
            let run = keys.groups.run_at(index as u64);
            let end = if run.step == 0 { run.end() as usize } else { index + 1 };
            return (run.get(index as u64) as usize, end);
        }
        self.ends.as_ref().map_or((index, self.len), |ends| {
            let group = ends.partition_point(|&end| end <= index);
            (group, ends[group])
        })
    }
}

/// The cells of one tile.
#[derive(Clone, Debug)]
pub(crate) struct Cells {
    axes: SmallVec<[CellAxis; 4]>,
    /// The number of cells.
    pub count: usize,
    /// The number of cells in one [layer](Self::in_layers).
    pub per_layer: usize,
    /// Elements in the result chunk, with its padding.
    pub chunk_len: usize,
    /// Whether some cells reduce no element at all.
    pub has_empty_groups: bool,
    /// The length of the last axis's groups, if one slice may span several of them.
    block_len: Option<usize>,
}

/// The part of an input chunk that lies in the tile and in one group of each reduced axis, such as
/// one month.
#[derive(Clone, Debug)]
pub(crate) struct GroupSlice {
    pub extent: TileBox,
    /// The cell of the slice's first element.
    pub first_cell: usize,
    /// How many cells the slice touches. Their numbers need not be consecutive.
    pub cells: usize,
    /// How many elements the slice has for each of its cells.
    pub rows: usize,
    pub direction: Direction,
    /// How many groups of the last axis the slice spans. Several are all of the same length.
    blocks: usize,
}

/// The order in which the elements of a slice lie in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    /// Row by row: consecutive elements belong to consecutive cells.
    Across,
    /// Cell by cell: consecutive elements belong to the same cell.
    Along,
}

impl Direction {
    /// The cell of the element that comes `elements` after one in `cell`.
    pub fn advance(self, cell: usize, elements: usize) -> usize {
        if self == Direction::Across { cell + elements } else { cell }
    }
}

impl Cells {
    pub fn new(tile: &Tile) -> Self {
        let describe = |(range, groups): (&Range<u64>, &Option<Vec<u64>>)| {
            let mut end = 0;
            let running_total = |&len: &u64| {
                end += len as usize;
                end
            };
            let ends = groups.as_ref().map(|groups| groups.iter().map(running_total).collect());
            let len = (range.end - range.start) as usize;
            CellAxis { start: range.start, len, ends, keys: None, cell_stride: 0, chunk_stride: 0 }
        };
        let axes = tile.region.0.iter().zip(&tile.groups).map(describe).collect();
        let has_empty_groups = tile.groups.iter().flatten().any(|lengths| lengths.contains(&0));
        let block_len = short_block_len(tile);
        let mut cells =
            Cells { axes, count: 1, per_layer: 1, chunk_len: 1, has_empty_groups, block_len };
        if let Some((axis, keys)) = &tile.keys {
            cells.axes[*axis].keys = Some(Arc::clone(keys));
        }
        for (axis, &len) in cells.axes.iter_mut().zip(&tile.chunk_shape).rev() {
            axis.chunk_stride = cells.chunk_len;
            cells.chunk_len *= len as usize;
        }
        // Kept axes run fastest, so that the cells of one group are consecutive.
        let runs_slowly = |axis: &CellAxis| axis.ends.is_some() && block_len.is_none();
        for slowly in [false, true] {
            for axis in cells.axes.iter_mut().rev().filter(|axis| runs_slowly(axis) == slowly) {
                axis.cell_stride = cells.count.max(1);
                cells.count *= axis.cells();
            }
        }
        Cells { per_layer: cells.count, ..cells }
    }

    /// The same tile with so many `layers` of cells, one after another. The place of an element gives
    /// its cell in the first layer, and the number of its group says how many layers further it goes.
    pub fn in_layers(self, layers: usize) -> Self {
        Cells { count: self.per_layer * layers, ..self }
    }

    /// The number of its [layers](Self::in_layers).
    pub fn layers(&self) -> usize {
        self.count / self.per_layer.max(1)
    }

    /// The number of input elements in the tile.
    pub fn elements(&self) -> u64 {
        self.axes.iter().map(|axis| axis.len as u64).product()
    }

    /// The most memory that this geometry has allocated.
    pub fn heap_bytes(&self) -> usize {
        let ends = self.axes.iter().filter_map(|axis| axis.ends.as_ref());
        size_of::<CellAxis>() * self.axes.capacity()
            + size_of::<usize>() * ends.map(SmallVec::capacity).sum::<usize>()
    }

    /// The box of the whole tile.
    pub fn whole(&self) -> TileBox {
        self.axes.iter().map(|axis| 0..axis.len).collect()
    }

    /// How many elements the tile has along its reduced axes, over all groups. Each is a *row*.
    pub fn all_rows(&self) -> usize {
        self.axes.iter().filter(|axis| axis.ends.is_some()).map(|axis| axis.len).product()
    }

    /// The most elements that one cell reduces: the rows of the longest group.
    pub fn max_rows(&self) -> usize {
        let longest = |ends: &[usize]| (0..ends.len()).map(|i| group_len(ends, i)).max();
        let groups = self.axes.iter().filter_map(|axis| axis.ends.as_deref());
        groups.map(|ends| longest(ends).unwrap_or(0)).product()
    }

    /// The number of elements that `cell` reduces, valid or not.
    pub fn rows_of(&self, cell: usize) -> usize {
        let len = |axis: &CellAxis| Some(group_len(axis.ends.as_ref()?, place(axis, cell)));
        self.axes.iter().filter_map(len).product()
    }

    /// Where a cell lies in the result chunk.
    pub fn chunk_index(&self, cell: usize) -> usize {
        let layer = if cell < self.per_layer { 0 } else { cell / self.per_layer };
        let places = self.axes.iter().map(|axis| place(axis, cell) * axis.chunk_stride);
        layer * self.chunk_len + places.sum::<usize>()
    }

    /// Some cells from `cell` on that lie side by side in the result chunk.
    pub fn run_from(&self, cell: usize) -> Range<usize> {
        let is_dense = |axis: &&CellAxis| axis.cell_stride == 1 && axis.chunk_stride == 1;
        let last = self.axes.last().filter(is_dense);
        cell..cell + last.map_or(1, |axis| axis.cells() - place(axis, cell))
    }

    /// The source index, along the first reduced axis, at which `slice` starts.
    pub fn position_of(&self, slice: &GroupSlice) -> u64 {
        let reduced = self.axes.iter().zip(&slice.extent).find(|(axis, _)| axis.ends.is_some());
        reduced.map_or(0, |(axis, range)| axis.start + range.start as u64)
    }

    /// The source index, along the first reduced axis, of the element at `offset` in `chunk`.
    pub fn position_in_chunk(&self, chunk: &Region, offset: usize) -> u64 {
        let Some(axis) = self.axes.iter().position(|axis| axis.ends.is_some()) else { return 0 };
        let len = |range: &Range<u64>| range.end - range.start;
        let stride: u64 = chunk.0[axis + 1..].iter().map(len).product();
        chunk.0[axis].start + offset as u64 / stride % len(&chunk.0[axis])
    }

    /// The part of an input chunk that lies in the tile, axis by axis.
    pub fn clip(&self, chunk: &Region) -> impl Iterator<Item = Range<usize>> {
        self.axes.iter().zip(&chunk.0).map(|(axis, range)| {
            let inside = |index: u64| (index.saturating_sub(axis.start) as usize).min(axis.len);
            inside(range.start)..inside(range.end)
        })
    }

    /// A range of cells that has all those to which the input `chunks` contribute.
    pub fn touched_by<'a>(&self, chunks: impl Iterator<Item = &'a Region>) -> Range<usize> {
        if self.layers() > 1 {
            return 0..self.count;
        }
        let (mut start, mut end) = (self.count, 0);
        let pieces = chunks.map(|chunk| self.clip(chunk).collect::<TileBox>());
        for piece in pieces.filter(|piece| !piece.iter().any(Range::is_empty)) {
            self.for_each_slice(&piece, |slice| {
                let kept =
                    self.axes.iter().zip(&slice.extent).filter(|(axis, _)| axis.ends.is_none());
                let span: usize =
                    kept.map(|(axis, range)| (range.len() - 1) * axis.cell_stride).sum();
                (start, end) =
                    (start.min(slice.first_cell), end.max(slice.first_cell + span + slice.blocks));
            });
        }
        start.min(end)..end
    }

    /// A piece's first and last element in C order of the tile: 16 bytes, however many axes.
    pub fn corners(&self, piece: &TileBox) -> [u64; 2] {
        self.axes.iter().zip(piece).fold([0, 0], |[first, last], (axis, range)| {
            let len = axis.len as u64;
            [first * len + range.start as u64, last * len + range.end as u64 - 1]
        })
    }

    /// The inverse of [`corners`](Self::corners). `None` if they are no box of this tile, as in
    /// a damaged block.
    pub fn piece_between(&self, corners: [u64; 2]) -> Option<TileBox> {
        let [mut first, mut last] = corners.map(|corner| corner as usize);
        let mut piece = self.whole();
        for range in piece.iter_mut().rev() {
            let len = range.end;
            *range = first.checked_rem(len)?..last % len + 1;
            (first, last) = (first / len, last / len);
        }
        (first == 0 && last == 0 && !piece.iter().any(Range::is_empty)).then_some(piece)
    }

    /// Calls `visit` with each slice of a piece, in C order of their groups.
    pub fn for_each_slice(&self, piece: &TileBox, mut visit: impl FnMut(&GroupSlice)) {
        let mut slice = self.block_at(piece, piece);
        loop {
            visit(&slice);
            let unfinished = (0..piece.len()).rfind(|&i| slice.extent[i].end < piece[i].end);
            let Some(axis) = unfinished else { return };
            let mut corner = slice.extent;
            corner[axis].start = corner[axis].end;
            corner[axis + 1..].clone_from_slice(&piece[axis + 1..]);
            slice = self.block_at(&corner, piece);
        }
    }

    /// The slice of `piece` that starts where `corner` does.
    fn block_at(&self, corner: &TileBox, piece: &TileBox) -> GroupSlice {
        let (mut extent, mut first_cell, mut cells, mut rows) = (TileBox::new(), 0, 1, 1);
        let mut is_innermost_reduced = false;
        for ((axis, &Range { start, .. }), range) in self.axes.iter().zip(corner).zip(piece) {
            let (place, reach) = axis.locate(start);
            let len = reach.min(range.end) - start;
            extent.push(start..start + len);
            first_cell += place * axis.cell_stride;
            if axis.ends.is_some() {
                rows *= len;
            } else {
                cells *= len;
            }
            if len > 1 {
                is_innermost_reduced = axis.ends.is_some();
            }
        }
        if let (Some(len), Some(row), Some(range)) =
            (self.block_len, extent.last_mut(), piece.last())
            && row.start % len == 0
            && let blocks @ 2.. = (range.end - row.start) / len
        {
            row.end = row.start + blocks * len;
            let (cells, direction) = (cells * blocks, Direction::Across);
            return GroupSlice { extent, first_cell, cells, rows, direction, blocks };
        }
        // Keep the input's own order, which needs no transposing, unless its runs would be shorter
        // than a vector.
        let is_along = if rows.min(cells) >= LANES { is_innermost_reduced } else { rows > cells };
        let direction = if is_along { Direction::Along } else { Direction::Across };
        GroupSlice { extent, first_cell, cells, rows, direction, blocks: 1 }
    }

    /// Whether a piece is one slice in row order, so that the rows of other chunks with the same
    /// cells can be appended to it.
    pub fn is_stackable(&self, piece: &TileBox) -> bool {
        let slice = self.block_at(piece, piece);
        slice.direction == Direction::Across && slice.extent == *piece
    }

    /// Whether two input chunks differ only by a shift that stays inside one group.
    pub fn are_alike(&self, a: &Region, b: &Region) -> bool {
        self.axes.iter().zip(a.0.iter().zip(&b.0)).all(|(axis, (a, b))| {
            let (start, end) = (a.start.min(b.start), a.end.max(b.end));
            let is_in_one_group = || {
                let inside = axis.start <= start && end <= axis.start + axis.len as u64;
                inside
                    && (end - axis.start) as usize <= axis.locate((start - axis.start) as usize).1
            };
            a == b || axis.ends.is_some() && a.end - a.start == b.end - b.start && is_in_one_group()
        })
    }

    /// A slice's start in its input chunk, and an iterator from its elements there to its cells.
    pub fn walk_chunk(&self, slice: &GroupSlice, chunk: &Region) -> (usize, StridedIter) {
        let (mut start, mut stride) = (0, 1);
        let mut steps = SmallVec::<[Stride; 5]>::new();
        for ((axis, range), stored) in self.axes.iter().zip(&slice.extent).zip(&chunk.0).rev() {
            let to = if axis.ends.is_some() { 0 } else { axis.cell_stride };
            steps.push(Stride { len: range.len(), from: stride, to });
            start += (axis.start + range.start as u64 - stored.start) as usize * stride;
            stride *= (stored.end - stored.start) as usize;
        }
        if slice.blocks > 1 {
            steps[0].len /= slice.blocks;
            steps.insert(1, Stride { len: slice.blocks, from: steps[0].len, to: 1 });
        }
        let is_inner = |step: &Stride| (step.to == 0) == (slice.direction == Direction::Along);
        let inner = steps.iter().copied().filter(is_inner);
        (start, StridedIter::new(inner.chain(steps.iter().copied().filter(|step| !is_inner(step)))))
    }

    /// An iterator from the elements of one contiguous row of a slice to their cells.
    pub fn walk_cells(&self, slice: &GroupSlice) -> StridedIter {
        self.walk_kept(&slice.extent, slice.blocks, |axis| axis.cell_stride)
    }

    /// A piece's start in the result chunk of a rechunk, and an iterator from a contiguous copy
    /// of the piece to that chunk.
    pub fn walk_result(&self, piece: &TileBox) -> (usize, StridedIter) {
        let starts = self.axes.iter().zip(piece).map(|(axis, at)| at.start * axis.chunk_stride);
        (starts.sum(), self.walk_kept(piece, 1, |axis| axis.chunk_stride))
    }

    /// An iterator over the runs of cells in the result chunk, which leaves out its padding.
    pub fn walk_padded(&self) -> StridedIter {
        let step = |axis: &CellAxis| Stride {
            len: axis.cells(),
            from: axis.chunk_stride,
            to: axis.chunk_stride,
        };
        StridedIter::new(self.axes.iter().rev().map(step))
    }

    /// Walks the kept axes of `extent`, and innermost so many `blocks`.
    fn walk_kept(
        &self,
        extent: &TileBox,
        blocks: usize,
        stride: impl Fn(&CellAxis) -> usize,
    ) -> StridedIter {
        let mut dense = blocks;
        let kept = self.axes.iter().zip(extent).rev().filter(|(axis, _)| axis.ends.is_none());
        let steps = kept.map(|(axis, range)| {
            let step = Stride { len: range.len(), from: dense, to: stride(axis) };
            dense *= range.len();
            step
        });
        StridedIter::new(std::iter::once(Stride { len: blocks, from: 1, to: 1 }).chain(steps))
    }

    /// Divides all cells into *slabs*: ranges of at most `width` that are processed together.
    pub fn slabs(&self, width: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let count = self.count;
        (0..count).step_by(width).map(move |first| first..count.min(first + width))
    }
}

/// The length of the last axis's groups, if they are short and equal but for a shorter last one, and
/// another axis has several groups too.
fn short_block_len(tile: &Tile) -> Option<usize> {
    let (Some(lengths), others) = tile.groups.split_last()? else { return None };
    let [len, middle @ .., last] = &lengths[..] else { return None };
    let is_coarsened = tile.keys.is_none()
        && others.iter().flatten().any(|groups| groups.len() > 1)
        && middle.iter().all(|other| other == len)
        && last <= len;
    Some(*len as usize).filter(|len| is_coarsened && (1..=MAX_JOINED_BLOCK_LEN).contains(len))
}

/// A cell's coordinate on one axis.
fn place(axis: &CellAxis, cell: usize) -> usize {
    cell / axis.cell_stride % axis.cells()
}

fn group_len(ends: &[usize], group: usize) -> usize {
    ends[group] - group.checked_sub(1).map_or(0, |before| ends[before])
}
