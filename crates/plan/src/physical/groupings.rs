//! The groupings of one stage: which of them decides the tiles, and how the others fit into those.

use gridshift_grid::{AxisChunks, index::length};

use super::tiling::{Groups, Tiling, regular_if_possible};
use crate::{
    bound::graph::{Axis, BlockedAxis, Graph, KeyedGroups, Periods},
    lower::{Grouping, LoweredStage, mean_seconds},
    sub_shuffle::TimeGrouping,
};

pub(super) struct Groupings<'a> {
    graph: &'a Graph<'a>,
    stage: &'a LoweredStage,
    /// The longest periods, then those whose cells they reduce, and so on to those of the elements.
    /// It is empty unless all groupings that reduce the outer axis have periods.
    chain: Vec<&'a Axis>,
}

impl<'a> Groupings<'a> {
    pub fn new(graph: &'a Graph, stage: &'a LoweredStage) -> Self {
        // The first grouping of a series keeps its axis.
        let reducing = stage.groupings.iter().skip(stage.series.is_some().into());
        let longest = reducing.max_by_key(|own| mean_seconds(graph, own.periods.as_ref()));
        let reduced_by = |outer: &&Grouping| {
            let cells = outer.of_cells.as_ref()?;
            stage.groupings.iter().find(|inner| inner.periods.as_ref() == Some(cells))
        };
        let chain =
            std::iter::successors(longest, reduced_by).map_while(|own| own.periods.as_ref());
        Self { graph, stage, chain: chain.collect() }
    }

    /// The axis of the longest periods, unless some grouping has one group, or keys.
    pub fn longest(&self) -> Option<&'a Axis> {
        self.chain.first().copied()
    }

    /// The keys, if the stage's axis `at` has one of them, and its place among them.
    fn key_of(&self, at: usize) -> Option<(&'a KeyedGroups, usize)> {
        let (first, id) = self.stage.keys()?;
        let (keyed, place) = (&self.graph.keyed[id], at.checked_sub(first)?);
        (place < keyed.axes.len()).then_some((keyed, place))
    }

    /// The groups that decide the tiles of the axis `at`.
    pub fn groups_of(&self, at: usize) -> Option<Groups<'a>> {
        if let Some((keyed, place)) = self.key_of(at) {
            return Some(Groups::Key(keyed, place));
        }
        if let Some(axis) = self.stage.roles[at].intervals() {
            let BlockedAxis { extents, blocks, .. } = self.graph.blocks_of(axis)?;
            return Some(Groups::Blocks(extents.window(&axis.range), blocks.length));
        }
        let longest = self.longest().filter(|_| self.stage.outer == Some(at))?;
        let elements = self.descend((0..=longest.len()).collect(), self.chain.len());
        Some(Groups::Periods(self.periods(longest).resampling, between(&elements)))
    }

    /// The name of each of the stage's axes in an output.
    pub fn output_dims(&self) -> Vec<String> {
        let own = |(at, axis)| self.key_of(at).map_or(axis, |(keyed, place)| &keyed.axes[place]);
        self.stage.axes.iter().enumerate().map(own).map(|axis| axis.dim.clone()).collect()
    }

    /// The period, the keys or the blocks of each grouping, in words.
    pub fn descriptions(&self) -> Vec<Option<String>> {
        let keys = self.stage.keys().map(|(_, id)| {
            let KeyedGroups { axes, window, .. } = &self.graph.keyed[id];
            let names: Vec<_> = axes.iter().map(|axis| axis.dim.as_str()).collect();
            let window = window.map(|window| format!(":window={}", window.elements()));
            names.join(",") + &window.unwrap_or_default()
        });
        let period = |axis: &Axis| self.periods(axis).resampling.frequency.to_string();
        let blocks = self.stage.roles.iter().filter_map(|role| {
            let BlockedAxis { from, blocks, .. } = self.graph.blocks_of(role.intervals()?)?;
            Some(format!("{}={}", from.dim, blocks.length))
        });
        let describe = |grouping: &Grouping| {
            let outer = grouping.periods.as_ref().map(period).or_else(|| keys.clone());
            outer.into_iter().chain(blocks.clone()).reduce(|all, next| format!("{all},{next}"))
        };
        self.stage.groupings.iter().map(describe).collect()
    }

    /// Each grouping on the tiles of the time axis, if there are several.
    pub fn on_tiles(&self, tiling: &Tiling) -> Vec<TimeGrouping> {
        let (Some(time), all @ [_, _, ..]) = (self.stage.outer, &self.stage.groupings[..]) else {
            return Vec::new();
        };
        let on_tiles = |grouping: &Grouping| {
            let reduced = &grouping.of_cells.as_ref().unwrap_or(&self.stage.axes[time]).range;
            let keeps_axis = grouping.periods.is_none() && self.stage.roles[time].is_kept();
            let (extents, in_tiles) = match &grouping.periods {
                Some(axis) => {
                    (self.periods(axis).extents.window(&axis.range), self.in_tiles(axis, tiling))
                }
                None if keeps_axis => (
                    AxisChunks::regular(length(reduced), 1),
                    regular_if_possible(tiling.tiles.clone()),
                ),
                None => (AxisChunks::from_lengths([length(reduced)]), AxisChunks::regular(1, 1)),
            };
            let reduces_cells = grouping.of_cells.is_some();
            TimeGrouping { keeps_axis, reduces_cells, first: reduced.start, extents, in_tiles }
        };
        all.iter().map(on_tiles).collect()
    }

    /// How many periods of `axis` lie in each tile. It is a regular grid if only the last has fewer.
    fn in_tiles(&self, axis: &Axis, tiling: &Tiling) -> AxisChunks {
        let (Some(longest), Some(groups)) = (self.longest(), &tiling.groups) else {
            return AxisChunks::regular(axis.len(), axis.len());
        };
        let bound = |tile: u64| (tile * groups.per_tile).min(longest.len());
        let bounds: Vec<_> = (0..=tiling.tiles.count()).map(bound).collect();
        let bounds = if let Some(steps) = self.chain.iter().position(|own| *own == axis) {
            self.descend(bounds, steps)
        } else {
            // These are plain years, months or days, so they have the same units, and fit by their dates.
            let [outer, inner] =
                [longest, axis].map(|own| self.periods(own).stored.window(&own.range));
            let before = |&group: &u64| {
                inner.labels.partition_point(|start| *start < outer.edges[group as usize]) as u64
            };
            bounds.iter().map(before).collect()
        };
        regular_if_possible(between(&bounds))
    }

    /// Turns `bounds` between the longest periods into those between what lies so many `steps` down
    /// the chain.
    fn descend(&self, mut bounds: Vec<u64>, steps: usize) -> Vec<u64> {
        for axis in &self.chain[..steps] {
            let extents = self.periods(axis).extents.window(&axis.range);
            for bound in bounds.iter_mut().filter(|bound| **bound > 0) {
                *bound = extents.range(*bound - 1).end;
            }
        }
        bounds
    }

    fn periods(&self, axis: &Axis) -> &'a Periods {
        self.graph.periods_of(axis).expect("a grouped axis has periods")
    }
}

fn between(bounds: &[u64]) -> AxisChunks {
    AxisChunks::from_lengths(bounds.windows(2).map(|pair| pair[1] - pair[0]))
}
