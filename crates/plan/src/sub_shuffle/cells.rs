//! The cells of a sub-shuffle's result, and those that two sub-shuffles of one array have in common.
//!
//! A *cell* is one element of the result. Along each axis they are numbered from 0: a kept axis has
//! one for each source index, and a reduced axis one for each group.

use std::{cmp::Ordering, ops::Range};

use gridshift_grid::{
    Region,
    index::{BoxPoints, length},
};

use super::{AxisSlice, SubShuffle};

/// A box of cells that are made of the same source elements in two sub-shuffles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommonCells {
    /// The box among the cells of the first sub-shuffle.
    pub ours: Region,
    /// The box among the cells of the second sub-shuffle.
    pub theirs: Region,
}

impl CommonCells {
    /// The part of `cells`, which are the first sub-shuffle's, that both have.
    pub fn within_ours(&self, cells: &Region) -> Option<Self> {
        let ours = self.ours.intersect(cells)?;
        Some(Self { theirs: shift(&ours, &self.ours, &self.theirs), ours })
    }

    /// The part of `cells`, which are the second sub-shuffle's, that both have.
    pub fn within_theirs(&self, cells: &Region) -> Option<Self> {
        let theirs = self.theirs.intersect(cells)?;
        Some(Self { ours: shift(&theirs, &self.theirs, &self.ours), theirs })
    }
}

/// The box that lies in `to` where `part` lies in `from`.
fn shift(part: &Region, from: &Region, to: &Region) -> Region {
    let axes = part.0.iter().zip(&from.0).zip(&to.0);
    let moved = axes.map(|((part, from), to)| {
        part.start - from.start + to.start..part.end - from.start + to.start
    });
    Region(moved.collect())
}

impl SubShuffle {
    /// All its cells.
    pub fn cells(&self) -> Region {
        Region(self.slices.iter().map(|slice| 0..slice.cells()).collect())
    }

    /// The source indices of these `cells` along the kept axes, and all its indices along the others.
    pub fn region_of(&self, cells: &Region) -> Region {
        let along = |(slice, cells): (&AxisSlice, &Range<u64>)| match slice.groups {
            Some(_) => slice.indices.clone(),
            None => slice.indices.start + cells.start..slice.indices.start + cells.end,
        };
        Region(self.slices.iter().zip(&cells.0).map(along).collect())
    }

    /// Each reduced axis, with the source indices along it.
    pub fn reduced_indices(&self) -> impl Iterator<Item = (usize, &Range<u64>)> {
        let reduced = self.slices.iter().enumerate().filter(|(_, slice)| slice.groups.is_some());
        reduced.map(|(axis, slice)| (axis, &slice.indices))
    }

    /// The cells of `tile`. They lie at the origin of its result chunk, and the rest is padding.
    pub fn cells_of(&self, tile: u32) -> Region {
        Region(self.along(&self.tile_point(tile), AxisSlice::cells_of).collect())
    }

    /// The tiles that hold any of `cells`, ascending. The box must not be empty.
    pub fn tiles_holding(&self, cells: &Region) -> impl Iterator<Item = u32> + use<> {
        let axes = self.slices.iter().zip(&cells.0);
        BoxPoints::new(axes.map(|(slice, cells)| (slice.tiles_holding(cells), slice.tiles.count())))
    }

    /// The most groups that it has along one axis.
    pub fn max_groups(&self) -> u64 {
        let reduced = self.slices.iter().filter(|slice| slice.groups.is_some());
        reduced.map(AxisSlice::cells).max().unwrap_or(0)
    }

    /// Whether each of its cells is made from every one of its input chunks.
    pub fn do_all_cells_need_all_inputs(&self) -> bool {
        self.slices.iter().all(|slice| slice.inputs.count() == 1 || slice.cells() == 1)
    }

    /// Whether its region and that of `other` intersect. This allocates nothing.
    pub fn intersects(&self, other: &Self) -> bool {
        self.slices.len() == other.slices.len()
            && (self.slices.iter().zip(&other.slices))
                .all(|(ours, theirs)| intersect(&ours.indices, &theirs.indices).is_some())
    }

    /// The cells that it has in common with `other`, which reads the same array. A group counts only
    /// if both have exactly its source indices, so part of a year has nothing in common with the year.
    pub fn common_cells(&self, other: &Self) -> Option<CommonCells> {
        if !self.intersects(other) {
            return None;
        }
        let axes =
            self.slices.iter().zip(&other.slices).map(|(slice, other)| slice.common_cells(other));
        let (ours, theirs) = axes.collect::<Option<(Vec<_>, Vec<_>)>>()?;
        Some(CommonCells { ours: Region(ours), theirs: Region(theirs) })
    }

    /// The input chunks that it has in common with `other`, as pairs of its own number and the
    /// other's. `None` if there are none, or if the two disagree about a chunk's stored extent.
    pub fn common_inputs(&self, other: &Self) -> Option<impl Iterator<Item = (u32, u32)> + use<>> {
        let axes = self.slices.iter().zip(&other.slices).map(|(ours, theirs)| {
            let common = intersect(&ours.input_numbers(), &theirs.input_numbers())?;
            let extent = |slice: &AxisSlice, input| slice.stored_input(input - slice.first_input);
            let within = |slice: &AxisSlice| {
                let first = slice.first_input;
                (common.start - first..common.end - first, slice.inputs.count())
            };
            let agree = common.clone().all(|input| extent(ours, input) == extent(theirs, input));
            agree.then(|| (within(ours), within(theirs)))
        });
        let (ours, theirs) = axes.collect::<Option<(Vec<_>, Vec<_>)>>()?;
        Some(BoxPoints::new(ours.into_iter()).zip(BoxPoints::new(theirs.into_iter())))
    }
}

fn intersect(a: &Range<u64>, b: &Range<u64>) -> Option<Range<u64>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|common| !common.is_empty())
}

impl AxisSlice {
    fn cells(&self) -> u64 {
        self.groups.as_ref().map_or(length(&self.indices), |groups| groups.extents.count())
    }

    fn cells_of(&self, tile: u64) -> Range<u64> {
        match &self.groups {
            Some(groups) => groups.of_tiles(tile..tile + 1),
            None => self.kept_cells(&self.tile(tile)),
        }
    }

    /// The cells of these source `indices`, if the axis is kept.
    fn kept_cells(&self, indices: &Range<u64>) -> Range<u64> {
        indices.start - self.indices.start..indices.end - self.indices.start
    }

    fn tiles_holding(&self, cells: &Range<u64>) -> Range<u64> {
        match &self.groups {
            Some(groups) => cells.start / groups.per_tile..cells.end.div_ceil(groups.per_tile),
            None => self.tiles.chunks_in(cells.clone()),
        }
    }

    /// The numbers of its input chunks on the source's axis.
    fn input_numbers(&self) -> Range<u64> {
        self.first_input..self.first_input + self.inputs.count()
    }

    /// The first and the end source index of `group`. `None` if there is no such group.
    fn group_bounds(&self, group: u64) -> Option<(u64, u64)> {
        let extents =
            &self.groups.as_ref().filter(|groups| group < groups.extents.count())?.extents;
        let Range { start, end } = extents.range(group);
        Some((self.indices.start + start, self.indices.start + end))
    }

    /// The first run of cells that both slices have, in the numbering of each.
    fn common_cells(&self, other: &Self) -> Option<(Range<u64>, Range<u64>)> {
        if self.groups.is_none() && other.groups.is_none() {
            let common = intersect(&self.indices, &other.indices)?;
            return Some((self.kept_cells(&common), other.kept_cells(&common)));
        }
        // Both lists of groups ascend, so this is a merge join.
        let (mut ours, mut theirs) = (0, 0);
        loop {
            match self.group_bounds(ours)?.cmp(&other.group_bounds(theirs)?) {
                Ordering::Less => ours += 1,
                Ordering::Greater => theirs += 1,
                Ordering::Equal => break,
            }
        }
        let are_equal = |step: &u64| {
            let bounds = self.group_bounds(ours + step);
            bounds.is_some() && bounds == other.group_bounds(theirs + step)
        };
        let len = (0..self.cells()).take_while(are_equal).count() as u64;
        Some((ours..ours + len, theirs..theirs + len))
    }
}
