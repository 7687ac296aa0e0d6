//! The hull of several sub-shuffles: one that has all their cells, for a shared scan (journal 068).

use std::ops::Range;

use gridshift_grid::{AxisChunks, Region, index::length};

use super::{AxisSlice, SubShuffle};

/// A kept axis that is tiled anew gets at least this many tiles, so that the hull has several owners.
const MIN_TILES_PER_AXIS: u64 = 4;
/// It gets at most this many, or twice as many as it had, however small the tiles were.
const MAX_TILES_PER_AXIS: u64 = 16;

impl SubShuffle {
    /// The smallest sub-shuffle that has every cell of `parts`, which read the same array. Also
    /// returns the index of the part whose shard shape it has.
    ///
    /// It is the first part itself if that is enough. It is `None` if the parts reduce different
    /// groups, or if it would read an input chunk that none of them reads.
    pub fn hull(parts: &[&Self]) -> Option<(Self, usize)> {
        let (first, rest) = parts.split_first()?;
        let mut hull = (*first).clone();
        for part in rest {
            hull.extend_inputs(part)?;
        }
        if hull.region() == first.region() {
            return Some((hull, 0));
        }
        let largest = (0..parts.len()).rev().max_by_key(|&at| parts[at].elements())?;
        for (slice, model) in hull.slices.iter_mut().zip(&parts[largest].slices) {
            slice.tile_like(model);
        }
        Some((Self { period_axis: None, ..hull }, largest))
    }

    /// Whether it reads an input chunk that `other` reads too, if both read the same array.
    pub fn has_common_input(&self, other: &Self) -> bool {
        self.slices.len() == other.slices.len()
            && self.input_numbers().intersect(&other.input_numbers()).is_some()
    }

    /// Adds the indices and the input chunks of `other`, and leaves the tiles as they are.
    fn extend_inputs(&mut self, other: &Self) -> Option<()> {
        let (ours, theirs) = (self.input_numbers(), other.input_numbers());
        if !self.has_common_input(other) {
            return None;
        }
        let common = ours.intersect(&theirs)?.elements();
        if ours.hull(&theirs).elements() + common != ours.elements() + theirs.elements() {
            return None;
        }
        self.slices.iter_mut().zip(&other.slices).try_for_each(|(ours, theirs)| ours.extend(theirs))
    }

    /// Its input chunks, as a box in the source's chunk grid.
    fn input_numbers(&self) -> Region {
        Region(self.slices.iter().map(AxisSlice::input_numbers).collect())
    }
}

impl AxisSlice {
    /// The source indices of the input chunk with this `number` on the source's axis, if it has it.
    fn stored(&self, number: u64) -> Option<Range<u64>> {
        self.input_numbers().contains(&number).then(|| self.input(number - self.first_input))
    }

    /// Adds the indices and the input chunks of `other`, with which it has an input chunk in common.
    fn extend(&mut self, other: &Self) -> Option<()> {
        let is_reduced_alike = match (&self.groups, &other.groups) {
            (Some(ours), Some(theirs)) => {
                self.indices == other.indices && ours.extents.lengths().eq(theirs.extents.lengths())
            }
            (ours, theirs) => ours.is_none() && theirs.is_none(),
        };
        // Two jobs may have been planned from different states of a rectilinear grid.
        let agrees = |number| other.stored(number).is_none_or(|it| self.stored(number) == Some(it));
        if !is_reduced_alike || !self.input_numbers().all(agrees) {
            return None;
        }
        let numbers = span(&self.input_numbers(), &other.input_numbers());
        let chunks = numbers.clone().filter_map(|it| self.stored(it).or_else(|| other.stored(it)));
        self.inputs = AxisChunks::from_lengths(chunks.map(|it| length(&it)));
        self.first_input = numbers.start;
        self.input_origin = self.input_origin.min(other.input_origin);
        self.indices = span(&self.indices, &other.indices);
        Some(())
    }

    /// Cuts the slice into tiles about as long as those of `model`, and into shards like its shards.
    fn tile_like(&mut self, model: &Self) {
        (self.tiles_per_shard, self.first_shard) = (model.tiles_per_shard, 0);
        if model.groups.is_some() {
            (self.tiles, self.groups) = (model.tiles.clone(), model.groups.clone());
            return;
        }
        let len = length(&self.indices);
        let max_tiles = MAX_TILES_PER_AXIS.max(2 * model.tiles.count());
        let step = (model.tiles.longest())
            .clamp(len.div_ceil(max_tiles), len.div_ceil(MIN_TILES_PER_AXIS));
        self.tiles = AxisChunks::regular(len, step);
    }
}

/// The shortest range that contains both.
fn span(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}
