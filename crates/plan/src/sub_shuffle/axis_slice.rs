//! One axis of one sub-shuffle.

use std::{ops::Range, sync::Arc};

use gridshift_grid::{
    AxisChunks, GroupKeys,
    index::{length, total},
};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use super::{parts::AxisParts, time_grouping::TimeGrouping};

/// Consecutive whole tiles on one axis, and the input chunks that they overlap. Both are numbered
/// from 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AxisSlice {
    /// The source indices of the tiles' cores. Never empty.
    pub indices: Range<u64>,
    /// The neighbours of its core that each tile receives too.
    pub halo: Window,
    /// `indices` with that halo, as far as it lies in the stage's selection.
    pub footprint: Range<u64>,
    /// The input chunks, with indices counted from `input_origin`.
    pub inputs: AxisChunks,
    /// The source index at which the first input chunk starts. It may lie before the slice.
    pub input_origin: u64,
    /// The number of the first input chunk on the source's axis.
    pub first_input: u64,
    /// Set if an input chunk can be read in parts along this axis.
    pub parts: Option<AxisParts>,
    /// The tiles, with indices counted from the start of the slice.
    pub tiles: AxisChunks,
    /// The groups of a reduced axis. `None` if the axis is kept.
    pub groups: Option<AxisGroups>,
    /// The stage's groupings, if it has several and this is its time axis. `groups` has the longest.
    pub groupings: Vec<TimeGrouping>,
    /// The groups of each tile, if the axis is grouped by keys.
    pub keys: Vec<Arc<GroupKeys>>,
    /// The length of a shard on this axis, in tiles.
    pub tiles_per_shard: u64,
    /// The number of the first shard on the result array's axis.
    pub first_shard: u64,
}

/// The groups of a reduced axis: consecutive ranges, each of which becomes one element of the
/// result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AxisGroups {
    /// The source elements of each group.
    pub extents: AxisChunks,
    /// The number of groups in a tile. The last tile may have fewer.
    pub per_tile: u64,
}

impl AxisGroups {
    /// The groups that some `tiles` hold.
    pub fn of_tiles(&self, tiles: Range<u64>) -> Range<u64> {
        tiles.start * self.per_tile..(tiles.end * self.per_tile).min(self.extents.count())
    }
}

impl AxisSlice {
    /// Gives `add` lists of numbers, which are equal for two slices only if their tiles and groups are.
    pub fn describe_tiles(&self, add: &mut impl FnMut(&[u64])) {
        // No `..` here. The inputs are in `SubShuffle::input_grid`, and the shard names only the files.
        let Self {
            indices,
            halo,
            footprint,
            inputs: _,
            input_origin: _,
            first_input: _,
            parts: _,
            tiles,
            groups,
            groupings,
            keys,
            tiles_per_shard,
            first_shard: _,
        } = self;
        add(&[indices.start, tiles.count(), *tiles_per_shard]);
        add(&[groups.is_some().into(), keys.len() as u64, groupings.len() as u64]);
        if *halo != Window::default() {
            add(&[halo.before, halo.after, footprint.start, footprint.end]);
        }
        for tile in 0..tiles.count() {
            add(&[self.tile(tile).end, self.chunk_length(tile)]);
            add(&self.group_lengths(tile).unwrap_or_default());
        }
        for GroupKeys { groups, lengths } in keys.iter().map(Arc::as_ref) {
            add(lengths);
            add(&[groups.len()]);
            groups.runs_in(0..groups.len()).for_each(|run| add(&[run.first, run.step, run.len]));
        }
        for TimeGrouping { keeps_axis, reduces_cells, first, extents, in_tiles } in groupings {
            // Cells are counted from the start of the request, and elements from that of the source.
            add(if *reduces_cells { &[] } else { std::slice::from_ref(first) });
            add(&if *keeps_axis { Vec::new() } else { extents.lengths().collect() });
            add(&in_tiles.lengths().collect::<Vec<_>>());
        }
    }

    /// The source indices that the chunk of `input` stores.
    pub fn stored_input(&self, input: u64) -> Range<u64> {
        let stored = self.inputs.range(input);
        self.input_origin + stored.start..self.input_origin + stored.end
    }

    /// The source indices that all its input chunks store.
    pub fn stored_indices(&self) -> Range<u64> {
        self.input_origin..self.stored_input(self.inputs.count() - 1).end
    }

    /// The source indices that `input` holds.
    pub fn input(&self, input: u64) -> Range<u64> {
        AxisParts::clip(self.parts, self.stored_input(input), &self.footprint)
    }

    /// The source indices that all its inputs hold.
    pub fn input_indices(&self) -> Range<u64> {
        AxisParts::clip(self.parts, self.stored_indices(), &self.footprint)
    }

    /// The inputs, counted from the start of [`Self::input_indices`].
    pub fn input_lengths(&self) -> AxisChunks {
        if self.input_indices() == self.stored_indices() {
            return self.inputs.clone();
        }
        AxisChunks::from_lengths((0..self.inputs.count()).map(|input| length(&self.input(input))))
    }

    pub fn longest_input(&self) -> u64 {
        self.input_lengths().longest()
    }

    /// The source indices of the core of `tile`.
    pub fn tile(&self, tile: u64) -> Range<u64> {
        let (Range { start, end }, stored) = (&self.indices, self.tiles.range(tile));
        start + stored.start..(start + stored.end).min(*end)
    }

    /// The source indices that `tile` receives.
    pub fn footprint_of(&self, tile: u64) -> Range<u64> {
        self.halo.widen(&self.tile(tile), &self.footprint)
    }

    /// The length of all footprints together.
    pub fn received(&self) -> u64 {
        received(&self.tiles, &self.indices, self.halo, &self.footprint)
    }

    /// A bound on the footprint of any tile whose core is no longer than `core`.
    pub fn longest_footprint(&self, core: u64) -> u64 {
        core.max(length(&self.footprint).min(core + self.halo.before + self.halo.after))
    }

    /// The length of each group in `tile`. `None` if the axis is kept.
    pub fn group_lengths(&self, tile: u64) -> Option<Vec<u64>> {
        let groups = self.groups.as_ref()?;
        Some(
            groups
                .of_tiles(tile..tile + 1)
                .map(|group| length(&groups.extents.range(group)))
                .collect(),
        )
    }

    /// The stored length of the result chunk of `tile`.
    pub fn chunk_length(&self, tile: u64) -> u64 {
        self.groups
            .as_ref()
            .map_or_else(|| length(&self.tiles.range(tile)), |groups| groups.per_tile)
    }

    /// The first of the longest tiles.
    pub fn longest_tile(&self) -> u64 {
        let longest = self.tiles.longest();
        self.tiles.lengths().take_while(|len| *len < longest).count() as u64
    }

    /// The length of the longest overlap of an input chunk with a tile.
    pub fn longest_piece(&self) -> u64 {
        let pieces = (0..self.tiles.count()).flat_map(|tile| {
            let wanted = self.footprint_of(tile);
            self.inputs_of(tile).map(move |input| {
                let stored = self.input(input);
                stored.end.min(wanted.end) - stored.start.max(wanted.start)
            })
        });
        pieces.max().unwrap_or(0)
    }

    /// The input chunks that the footprint of `tile` overlaps.
    pub fn inputs_of(&self, tile: u64) -> Range<u64> {
        let wanted = self.footprint_of(tile);
        self.inputs.chunks_in(wanted.start - self.input_origin..wanted.end - self.input_origin)
    }

    /// From the first tile that `input` overlaps to the last. Those between may be empty.
    pub fn tiles_of(&self, input: u64) -> Range<u64> {
        let mirrored = Window { before: self.halo.after, after: self.halo.before };
        let cores = mirrored.widen(&self.input(input), &self.indices);
        self.tiles.chunks_in(cores.start - self.indices.start..cores.end - self.indices.start)
    }

    pub fn shards(&self) -> u64 {
        self.tiles.count().div_ceil(self.tiles_per_shard)
    }

    pub fn tiles_in(&self, shard: u64) -> Range<u64> {
        shard * self.tiles_per_shard..((shard + 1) * self.tiles_per_shard).min(self.tiles.count())
    }
}

/// The length of the footprints of all `tiles`, which cut `indices`, and have this `halo` within `bounds`.
pub(crate) fn received(
    tiles: &AxisChunks,
    indices: &Range<u64>,
    halo: Window,
    bounds: &Range<u64>,
) -> u64 {
    if halo == Window::default() {
        return length(indices);
    }
    let footprint = |tile| {
        let Range { start, end } = tiles.range(tile);
        halo.widen(&(indices.start + start..indices.end.min(indices.start + end)), bounds)
    };
    total((0..tiles.count()).map(|tile| length(&footprint(tile))))
}
