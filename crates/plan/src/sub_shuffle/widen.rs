//! The sub-shuffle that has every cell which another one decodes, for precomputed statistics
//! (journals 089 and 4132).
//!
//! That is all of its input chunks. Of large chunks that are read in parts it is whole rows, in *bands*
//! that are counted from row 0. Its tiles and shards depend only on those, and not on the request.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, Period, Region,
    index::{length, product},
};

use super::{AxisGroups, AxisParts, AxisSlice, SubShuffle};
use crate::PhysicalPlan;

/// The longest side of a square tile. It is that of the usual request, whose tiles so line up.
const MAX_TILE_SIDE: u64 = 75;
/// The most input of one tile, unless a single cell has more.
const MAX_TILE_BYTES: u64 = 256 << 20;
/// The least input of one tile. Each shard costs a file for every statistic.
const MIN_TILE_BYTES: u64 = 4 << 20;
/// The least that an input chunk gives to a tile, since each piece has a header.
const MIN_PIECE_BYTES: u64 = 1 << 10;
/// Within the limits on the sizes of tiles and pieces there are this many tiles, so that a gang's
/// owners get equal work.
const WANTED_TILES: u64 = 32;
/// Tiles are grouped into about this many shards at most.
const WANTED_SHARDS: u64 = 2000;
/// The most tiles in a shard, which is finished in memory, and which a reader fetches whole.
const MAX_TILES_PER_SHARD: u64 = 24;
/// The height of a large shard in tiles. It is that of the usual request's shards on the largest grids.
const SHARD_ROWS: u64 = 7;
/// A band is as high as a usual tile or higher, unless its axis would then have fewer bands than this.
const MIN_BANDS: u64 = 8;

impl PhysicalPlan {
    /// The sub-shuffle that reduces the same times as `sub_shuffle`, in every cell of the same input
    /// chunks or bands. Along the kept axes it may have only the source indices `within` a region.
    ///
    /// `None` unless `sub_shuffle` reduces only time, and some group is a whole `period`: all that the
    /// source has of it.
    pub fn widen(
        &self,
        sub_shuffle: &SubShuffle,
        period: Period,
        within: Option<&Region>,
    ) -> Option<SubShuffle> {
        let stage = self.stage_of(sub_shuffle);
        let (time_axis, times, mut lengths) = stage.time_axis_and_lengths()?;
        let mut sub_shuffle = sub_shuffle.clone();
        if let Some(view) = &stage.pipeline.viewed_input()?.view {
            sub_shuffle = sub_shuffle.stored_hull(view)?;
            lengths = view.0.iter().map(|axis| axis.chunks.extent()).collect();
        }
        let (time, slices) = (&sub_shuffle.slices[time_axis], &sub_shuffle.slices);
        let extents = &time.groups.as_ref()?.extents;
        let label = |index| (index < times.count()).then(|| times.period_label(period, index));
        let is_whole = |group| {
            let within = extents.range(group);
            let (first, end) = (time.indices.start + within.start, time.indices.start + within.end);
            first < end
                && label(first) == label(end - 1)
                && label(first) != first.checked_sub(1).and_then(label)
                && label(first) != label(end)
        };
        let reduced_axes = slices.iter().filter(|slice| slice.groups.is_some()).count();
        if reduced_axes > 1 || !time.keys.is_empty() || !(0..extents.count()).any(is_whole) {
            return None;
        }
        let widened = |(axis, (slice, len)): (usize, (&AxisSlice, u64))| {
            let is_of_plane =
                slices[axis + 1..].iter().filter(|own| own.groups.is_none()).count() < 2;
            let min_band = if is_of_plane { MAX_TILE_SIDE.min(len / MIN_BANDS) } else { 1 };
            slice.widened(&within.map_or(0..len, |region| region.0[axis].clone()), min_band)
        };
        let mut slices: Vec<_> = slices.iter().zip(lengths).enumerate().map(widened).collect();
        let element_bytes = stage.pipeline.element_bytes();
        let cell_bytes = extents.longest() * element_bytes;
        let piece_cell_bytes = cell_bytes.min(time.inputs.longest() * element_bytes);
        let mut kept: Vec<_> = slices.iter_mut().filter(|slice| slice.groups.is_none()).collect();
        let cells = product(kept.iter().map(|slice| length(&slice.indices)));
        let tile_cells = (cells / WANTED_TILES)
            .max(MIN_TILE_BYTES / cell_bytes)
            .max(MIN_PIECE_BYTES / piece_cell_bytes)
            .min(MAX_TILE_BYTES / cell_bytes)
            .clamp(1, MAX_TILE_SIDE.pow(2));
        choose_tiles(&mut kept, tile_cells);
        choose_shards(&mut kept);
        let tile_count = product(slices.iter().map(|slice| slice.tiles.count()));
        let widened = SubShuffle { slices, period_axis: None, ..sub_shuffle };
        (tile_count <= u32::MAX.into()).then_some(widened)
    }
}

impl AxisSlice {
    /// The same groups, one to a tile. Or else all that its chunks or bands hold of a kept axis
    /// `within` some indices, still to be tiled.
    fn widened(&self, within: &Range<u64>, min_band: u64) -> Self {
        let unsharded = Self { tiles_per_shard: 1, first_shard: 0, ..self.clone() };
        if let Some(AxisGroups { extents, .. }) = &self.groups {
            let groups = AxisGroups { extents: extents.clone(), per_tile: 1 };
            return Self { tiles: extents.clone(), groups: Some(groups), ..unsharded };
        }
        let (stored, origin) = (self.stored_indices(), self.input_origin);
        // A small chunk takes one request whole, and several for each of its bands (journal 4105).
        let large = self.parts.filter(|parts| parts.is_clipped);
        let bands = large.map(|parts| AxisParts { length: parts.length.max(min_band), ..parts });
        let held = bands.map_or(stored.clone(), |bands| bands.holding(&stored, &self.footprint));
        let indices = held.start.max(within.start)..held.end.min(within.end);
        let inputs = self.inputs.chunks_in(indices.start - origin..indices.end - origin);
        Self {
            footprint: indices.clone(),
            indices,
            input_origin: self.stored_input(inputs.start).start,
            first_input: self.first_input + inputs.start,
            inputs: self.inputs.window(&inputs),
            ..unsharded
        }
    }
}

/// Cuts the `kept` axes into tiles of at most `cells`, square on the last two. Earlier axes, such as
/// levels, get what is left, since requests often select one index of them.
fn choose_tiles(kept: &mut [&mut AxisSlice], mut cells: u64) {
    let last_len = kept.last().map_or(1, |slice| length(&slice.indices));
    let mut order: Vec<_> = (0..kept.len()).rev().collect();
    let has_plane = order.len() > 1;
    if has_plane {
        order.swap(0, 1);
    }
    for (turn, axis) in order.into_iter().enumerate() {
        let len = length(&kept[axis].indices);
        let side = if has_plane && turn == 0 { cells.isqrt().max(cells / last_len) } else { cells };
        let step =
            if side == MAX_TILE_SIDE { side.min(len) } else { len.div_ceil(len.div_ceil(side)) };
        kept[axis].tiles = AxisChunks::regular(len, step);
        cells = if step < len && turn > 0 { 1 } else { (cells / step).max(1) };
    }
}

/// Groups tiles into shards. A request is derived in strips along the last axis, and each strip fetches
/// every shard that it touches.
fn choose_shards(kept: &mut [&mut AxisSlice]) {
    let tiles = product(kept.iter().map(|slice| slice.tiles.count()));
    let per_shard = tiles.div_ceil(WANTED_SHARDS).min(MAX_TILES_PER_SHARD);
    let rows = if per_shard >= 2 * SHARD_ROWS && kept.len() > 1 { SHARD_ROWS } else { 1 };
    for (slice, len) in kept.iter_mut().rev().zip([per_shard / rows, rows]) {
        slice.tiles_per_shard = len.min(slice.tiles.count());
    }
}

impl SubShuffle {
    /// The length of a shard on each axis, in tiles.
    pub fn shard_shape(&self) -> Vec<u64> {
        self.slices.iter().map(|slice| slice.tiles_per_shard).collect()
    }
}
