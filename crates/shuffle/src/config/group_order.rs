//! How often a tile's time steps change their group, which decides what a long batch sends.

use gridshift_grid::Tile;

/// How a tile's time steps pass through its groups. A monthly climatology of 30 years has 12 groups,
/// and 360 *spans* of consecutive time steps that belong to one group.
#[derive(Clone, Copy)]
pub(super) struct GroupOrder {
    pub groups: u64,
    pub spans: u64,
}

impl GroupOrder {
    /// The order along the first reduced axis, in the finest of the groupings of `tile`.
    pub fn of(tile: &Tile) -> Self {
        let groups = tile.groups.iter().flatten().next().map_or(1, Vec::len).max(1) as u64;
        let runs = tile.keys.iter().flat_map(|(_, keys)| keys.groups.runs_in(0..keys.groups.len()));
        let spans: u64 = runs.map(|run| if run.step == 0 { 1 } else { run.len }).sum();
        let finer = |a: Self, b: Self| if b.groups > a.groups { b } else { a };
        tile.further.iter().map(Self::of).fold(Self { groups, spans: spans.max(groups) }, finer)
    }

    /// The spans that remain if the time steps are cut into so many `parts`, for each group.
    pub fn spans_per_group(self, parts: u64) -> f64 {
        (self.spans + parts - 1) as f64 / self.groups as f64
    }

    /// The share of a tile's cells that one of so many `parts` of its time steps touches.
    pub fn share_touched(self, parts: u64) -> f64 {
        (self.spans_per_group(parts) / parts as f64).min(1.0)
    }
}
