//! The groupings of the time axis, in a stage that has several.

use std::ops::Range;

use gridshift_grid::{AxisChunks, Tile, index::length};
use serde::{Deserialize, Serialize};

/// One way to group the time axis of some consecutive tiles, such as by month in tiles of a year.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeGrouping {
    /// Whether the grouping keeps the axis, as a function of series does. Each group is then one element.
    pub keeps_axis: bool,
    /// Whether the grouping groups the cells of another grouping, and not the shuffled elements.
    pub reduces_cells: bool,
    /// The index of the first element or cell that it groups.
    pub first: u64,
    /// The elements or cells of each group.
    pub extents: AxisChunks,
    /// The groups of each tile. The last tile may be padded.
    pub in_tiles: AxisChunks,
}

impl TimeGrouping {
    fn groups_of(&self, tiles: &Range<u64>) -> Range<u64> {
        let stored = self.in_tiles.stored_range(tiles);
        stored.start..stored.end.min(self.extents.count())
    }

    /// The same grouping of only these `tiles`.
    pub fn window(&self, tiles: &Range<u64>) -> Self {
        let groups = self.groups_of(tiles);
        Self {
            keeps_axis: self.keeps_axis,
            reduces_cells: self.reduces_cells,
            first: self.first + self.extents.range(groups.start).start,
            extents: self.extents.window(&groups),
            in_tiles: self.in_tiles.window(tiles),
        }
    }

    /// `tile`, with this grouping on its `axis`, along which it has the index `at`.
    pub fn apply(&self, tile: &Tile, axis: usize, at: u64) -> Tile {
        let groups = self.groups_of(&(at..at + 1));
        let start = self.first + self.extents.range(groups.start).start;
        let lengths = groups.map(|group| length(&self.extents.range(group))).collect();
        self.replace(tile, axis, start, lengths, length(&self.in_tiles.range(at)))
    }

    /// `tile`, grouped on its `axis` as a bound on all tiles: each place has the longest group of
    /// any tile.
    pub fn apply_to_largest(&self, tile: &Tile, axis: usize) -> Tile {
        let mut longest = vec![0; self.in_tiles.longest().min(self.extents.count()) as usize];
        for at in 0..self.in_tiles.count() {
            for (place, group) in longest.iter_mut().zip(self.groups_of(&(at..at + 1))) {
                *place = length(&self.extents.range(group)).max(*place);
            }
        }
        self.replace(tile, axis, self.first, longest, self.in_tiles.longest())
    }

    fn replace(
        &self,
        tile: &Tile,
        axis: usize,
        start: u64,
        lengths: Vec<u64>,
        chunk_length: u64,
    ) -> Tile {
        let mut tile = tile.clone();
        if self.reduces_cells {
            // The branch has left one cell of each other axis that it reduces.
            for (indices, groups) in tile.region.0.iter_mut().zip(&mut tile.groups) {
                if groups.take().is_some() {
                    *indices = 0..1;
                }
            }
        }
        tile.region.0[axis] = start..start + lengths.iter().sum::<u64>();
        (tile.groups[axis], tile.chunk_shape[axis]) =
            ((!self.keeps_axis).then_some(lengths), chunk_length);
        tile
    }
}
