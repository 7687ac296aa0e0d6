//! Cuts one axis into slices that share no tile.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks,
    index::{length, total},
};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use super::tiling::{Tiling, fractional_count};
use crate::sub_shuffle::{AxisGroups, AxisParts, AxisSlice, TimeGrouping, received};

/// The selection, input chunks, tiles and slices of one axis of a stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AxisPlan {
    pub selection: Range<u64>,
    /// The input chunks, counted from the start of the array.
    pub inputs: AxisChunks,
    /// Set if an input chunk can be read in parts along this axis.
    pub parts: Option<AxisParts>,
    pub tiling: Tiling,
    /// The neighbours of its core that each tile receives too.
    pub halo: Window,
    /// The first tile of each slice, and last the number of tiles.
    bounds: Vec<u64>,
    pub tiles_per_shard: u64,
    /// The stage's groupings, if it has several and this is its time axis. `tiling` has the longest.
    pub groupings: Vec<TimeGrouping>,
}

impl AxisPlan {
    /// Starts a new slice at each tile boundary that is also a boundary between input chunks.
    ///
    /// It may also cut through an input chunk or a halo. The slices on both sides then read some of
    /// the same chunks. It does so if those are no longer than `max_reread_share` of the slice that it
    /// ends. Otherwise chunks of 31 hours would join all years into one sub-shuffle (journal 002).
    ///
    /// It passes over boundaries until a slice has `min_length`, unless each tile is a Zarr group.
    pub fn cut(
        selection: Range<u64>,
        inputs: AxisChunks,
        tiling: Tiling,
        halo: Window,
        max_reread_share: f64,
        min_length: u64,
    ) -> Self {
        let mut bounds = vec![0];
        let mut slice_start = selection.start;
        for tile in 1..tiling.tiles.count() {
            // An empty tile stays with the one before it, so that every slice has something to
            // read.
            let indices = tiling.tiles.range(tile);
            if indices.is_empty() {
                continue;
            }
            let boundary = selection.start + indices.start;
            let earlier = halo.widen(&(slice_start..boundary), &selection);
            let later = halo.widen(&(boundary..selection.end), &selection);
            let shared = inputs.chunks_in(later).start..inputs.chunks_in(earlier).end;
            let is_cheap = shared.is_empty()
                || length(&inputs.stored_range(&shared)) as f64
                    <= max_reread_share * (boundary - slice_start) as f64;
            if is_cheap && boundary - slice_start >= min_length || tiling.has_group_per_tile {
                bounds.push(tile);
                slice_start = boundary;
            }
        }
        bounds.push(tiling.tiles.count());
        let (parts, groupings) = (None, Vec::new());
        Self { selection, inputs, parts, tiling, halo, bounds, tiles_per_shard: 1, groupings }
    }

    /// Splits each slice into at most `max_parts` of about equal length, which is about `min_length` or
    /// more. Each but the last has a multiple of `unit` tiles.
    pub fn split_slices(&mut self, max_parts: u64, min_length: u64, unit: u64) {
        let tiles = &self.tiling.tiles;
        let parts = max_parts
            .min(self.max_tiles().saturating_mul(tiles.longest()).min(tiles.extent()) / min_length);
        // An empty tile must not be a slice by itself.
        if parts < 2 || tiles.shortest() == 0 {
            return;
        }
        let step = with_many_divisors(self.max_tiles().div_ceil(parts)).next_multiple_of(unit);
        let starts =
            (0..self.slices()).flat_map(|slice| self.tiles_of(slice).step_by(step as usize));
        self.bounds = starts.chain([tiles.count()]).collect();
    }

    /// Merges neighbouring slices until each but the last has at least `min_tiles`.
    pub fn merge_slices(&mut self, min_tiles: u64) {
        let end = self.tiling.tiles.count();
        self.bounds.dedup_by(|bound, kept| *bound - *kept < min_tiles && *bound < end);
    }

    /// Merges neighbouring slices until each begins at a multiple of so many `tiles`.
    pub fn align_slices(&mut self, tiles: u64) {
        let end = self.tiling.tiles.count();
        self.bounds.retain(|bound| bound.is_multiple_of(tiles) || *bound == end);
    }

    /// Merges each run of `tiles` tiles into one. That number must divide each of the
    /// [`Self::slice_boundaries`].
    pub fn coalesce_tiles(&mut self, tiles: u64) {
        if tiles > 1 {
            self.tiling.coalesce(tiles);
            self.bounds.iter_mut().for_each(|bound| *bound = bound.div_ceil(tiles));
        }
    }

    /// What the resume hash covers of this axis: everything except input chunks outside the
    /// selection, so that appending to the source does not change it.
    pub fn geometry(&self) -> impl Serialize {
        // The halo follows from the pipeline. The parts change only how much is read.
        let Self {
            selection,
            inputs,
            parts: _,
            tiling,
            halo: _,
            bounds,
            tiles_per_shard,
            groupings,
        } = self;
        let read = inputs.chunks_in(selection.clone());
        let inputs = (read.start, inputs.range(read.start).start, inputs.window(&read));
        (selection, inputs, tiling, bounds, tiles_per_shard, groupings)
    }

    /// The chunks of an output that has this `grouping`, as if all its Zarr groups were one array.
    pub fn result_chunks(&self, grouping: usize) -> AxisChunks {
        self.groupings
            .get(grouping)
            .map_or_else(|| self.tiling.result_chunks(), |own| own.in_tiles.clone())
    }

    /// The cells of such an output in each tile.
    pub fn tile_cells(&self, grouping: usize) -> AxisChunks {
        self.groupings.get(grouping).map_or_else(|| self.tiling.cells(), |own| own.in_tiles.clone())
    }

    /// The slice that holds `tile`.
    pub fn slice_of(&self, tile: u64) -> u64 {
        self.slice_boundaries().partition_point(|first| *first <= tile) as u64
    }

    /// The indices of each input chunk of each slice.
    pub fn inputs_by_slice(&self) -> impl Iterator<Item = Range<u64>> {
        (0..self.slices()).flat_map(move |slice| {
            self.inputs_of(slice).map(move |input| self.clip(slice, self.inputs.range(input)))
        })
    }

    /// What the inputs of `slice` hold of some `stored` indices.
    fn clip(&self, slice: u64, stored: Range<u64>) -> Range<u64> {
        AxisParts::clip(self.parts, stored, &self.footprint_of(slice))
    }

    pub fn slices(&self) -> u64 {
        self.bounds.len() as u64 - 1
    }

    /// The [`fractional_count`] of its slices.
    pub fn fractional_slices(&self) -> f64 {
        let last_start = self.indices_of(self.slices() - 1).start - self.selection.start;
        fractional_count(self.slices(), last_start, length(&self.selection))
    }

    pub fn slice(&self, slice: u64) -> AxisSlice {
        let (tiles, inputs) = (self.tiles_of(slice), self.inputs_of(slice));
        let groups = self.tiling.groups.as_ref().map(|groups| AxisGroups {
            extents: groups.extents.window(&groups.of_tiles(tiles.clone())),
            per_tile: groups.per_tile,
        });
        let sections =
            self.tiling.sections.iter().take(tiles.end as usize).skip(tiles.start as usize);
        AxisSlice {
            indices: self.indices_of(slice),
            halo: self.halo,
            footprint: self.footprint_of(slice),
            inputs: self.inputs.window(&inputs),
            input_origin: self.inputs.range(inputs.start).start,
            first_input: inputs.start,
            parts: self.parts,
            tiles: self.tiling.tiles.window(&tiles),
            groups,
            groupings: self.groupings.iter().map(|grouping| grouping.window(&tiles)).collect(),
            keys: sections.map(|section| section.keys.clone()).collect(),
            tiles_per_shard: self.tiles_per_shard,
            first_shard: if self.tiling.has_group_per_tile {
                0
            } else {
                tiles.start / self.tiles_per_shard
            },
        }
    }

    pub fn indices_of(&self, slice: u64) -> Range<u64> {
        let (Range { start, end }, stored) =
            (&self.selection, self.tiling.tiles.stored_range(&self.tiles_of(slice)));
        start + stored.start..(start + stored.end).min(*end)
    }

    /// The indices that the tiles of `slice` receive.
    pub fn footprint_of(&self, slice: u64) -> Range<u64> {
        self.halo.widen(&self.indices_of(slice), &self.selection)
    }

    /// The length of all tiles' footprints together.
    pub fn received(&self) -> u64 {
        received(&self.tiling.tiles, &self.selection, self.halo, &self.selection)
    }

    pub fn max_tiles(&self) -> u64 {
        (0..self.slices()).map(|slice| length(&self.tiles_of(slice))).max().unwrap_or(0)
    }

    pub fn max_inputs(&self) -> u64 {
        (0..self.slices()).map(|slice| length(&self.inputs_of(slice))).max().unwrap_or(0)
    }

    /// The number of input chunks over all slices. One that two slices share counts twice.
    pub fn inputs_read(&self) -> u64 {
        total((0..self.slices()).map(|slice| length(&self.inputs_of(slice))))
    }

    /// The length of all the inputs that [`Self::inputs_read`] counts.
    pub fn length_read(&self) -> u64 {
        let stored = |slice| self.inputs.stored_range(&self.inputs_of(slice));
        total((0..self.slices()).map(|slice| length(&self.clip(slice, stored(slice)))))
    }

    /// The length that is read, divided by the length of reading each input chunk once.
    pub fn read_amplification(&self) -> f64 {
        let once = self.inputs.stored_range(&self.inputs.chunks_in(self.selection.clone()));
        self.length_read() as f64 / length(&once) as f64
    }

    /// The first tile of each slice but the first.
    pub fn slice_boundaries(&self) -> &[u64] {
        &self.bounds[1..self.bounds.len() - 1]
    }

    pub fn tiles_of(&self, slice: u64) -> Range<u64> {
        self.bounds[slice as usize]..self.bounds[slice as usize + 1]
    }

    fn inputs_of(&self, slice: u64) -> Range<u64> {
        self.inputs.chunks_in(self.footprint_of(slice))
    }
}

/// A few more `tiles`, with a large power of two as a factor. A shard's length must divide a slice's.
pub(super) fn with_many_divisors(tiles: u64) -> u64 {
    tiles.next_multiple_of((tiles / 8).next_power_of_two())
}
