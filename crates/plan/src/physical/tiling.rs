//! Cutting the selection of each axis into tiles.
//!
//! A kept axis is cut as `--chunks` says. A reduced axis is first cut into *groups*, each of which
//! becomes one element of the result, and a tile then takes whole groups.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, InvalidRequest, Op, Period, Times,
    index::{length, product},
};
use serde::{Deserialize, Serialize};

use crate::{ChunkSize, Layout, Request, sub_shuffle::AxisGroups};

/// Tiles or periods on one axis. Planning takes time in proportion to them.
const MOST_CUTS: u64 = 1 << 22;
/// The input and the cells of a tile whose size the planner chooses.
pub(super) const MOST_TILE_BYTES: u64 = 256_000_000;
const USUAL_CELLS: u64 = 75 * 75;

/// What becomes of an axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AxisRole {
    /// The result has each selected element of it.
    Kept,
    /// The result has one element for each period.
    Grouped,
    /// The result lacks it.
    Collapsed,
}

/// What a request asks of one axis.
pub(super) struct AxisRequest<'a> {
    pub dim: &'a str,
    pub selection: Range<u64>,
    pub role: AxisRole,
    pub size: Option<ChunkSize>,
    /// Its dates, if it is the time axis and has them.
    pub times: Option<&'a Times>,
    /// The length of its longest input chunk, which tiles keep unless `size` says otherwise.
    pub stored_length: u64,
}

/// The tiles of one axis, counted from the start of its selection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Tiling {
    pub tiles: AxisChunks,
    /// `None` if the axis is kept.
    pub groups: Option<AxisGroups>,
    /// The period that its groups, or else its tiles, follow.
    pub period: Option<Period>,
    /// The start of each group and the end of the last, if they are periods.
    pub period_edges: Option<Vec<i64>>,
    /// Whether each tile goes to a Zarr group of its own.
    pub splits_parts: bool,
    /// Result chunks in a tile: 1, unless tiles have been fused.
    pub chunks_per_tile: u64,
}

/// The tiles of all axes of a variable whose elements take `element_bytes`.
pub(super) fn tile(
    asks: &[AxisRequest],
    request: &Request,
    element_bytes: u64,
) -> Result<Vec<Tiling>, InvalidRequest> {
    let mut tilings: Vec<_> = asks.iter().map(|ask| ask.tile(request)).collect::<Result<_, _>>()?;
    if !request.reduce.is_empty() {
        shrink_for_reduction(asks, &mut tilings, &request.reduce, element_bytes);
        lengthen_series(asks, &mut tilings, element_bytes);
    }
    for (ask, tiling) in asks.iter().zip(&tilings) {
        ask.check_count("tiles", tiling.tiles.count())?;
    }
    Ok(tilings)
}

/// A year of the source's whole globe would be one tile, with one owner. Where the request leaves
/// the choice, make large tiles about 75 x 75.
fn shrink_for_reduction(
    asks: &[AxisRequest],
    tilings: &mut [Tiling],
    reduce: &[Op],
    element_bytes: u64,
) {
    let volume = |axes: &[usize]| product(axes.iter().map(|axis| tilings[*axis].tiles.longest()));
    let (free, fixed): (Vec<_>, Vec<_>) = (0..asks.len())
        .partition(|axis| asks[*axis].role == AxisRole::Kept && asks[*axis].size.is_none());
    let most_cells = MOST_TILE_BYTES / element_bytes / volume(&fixed);
    if volume(&free) <= most_cells {
        return;
    }
    // A quantile needs all of a cell's values in one place, so its tiles may have to be smaller
    // still. The other reductions keep only an accumulator for each cell.
    let keeps_values = reduce.iter().any(|op| matches!(op, Op::Quantile(_) | Op::Median));
    // The last two axes come first, so that a piece is made of long rows.
    let mut cells = if keeps_values { most_cells.clamp(1, USUAL_CELLS) } else { USUAL_CELLS };
    for pair in free.rchunks(2) {
        let mut pair = pair.to_vec();
        pair.sort_by_key(|axis| tilings[*axis].tiles.longest());
        for (place, axis) in pair.iter().enumerate() {
            let share = if place + 1 < pair.len() { cells.isqrt() } else { cells };
            let tiles = &mut tilings[*axis].tiles;
            *tiles = AxisChunks::regular(tiles.extent(), share.min(tiles.longest()));
            cells /= tiles.longest();
        }
    }
}

/// The global mean of each hour would be a tile, a sub-shuffle and a file of its own. Where the
/// request leaves the choice, make a long series of few tiles.
fn lengthen_series(asks: &[AxisRequest], tilings: &mut [Tiling], element_bytes: u64) {
    const FEW_TILES: u64 = 1000;

    let is_free =
        |ask: &AxisRequest| ask.times.is_some() && ask.role == AxisRole::Kept && ask.size.is_none();
    let Some(time) = asks.iter().position(is_free) else { return };
    let elements = product(tilings.iter().map(|tiling| tiling.tiles.longest()));
    let cells = product(tilings.iter().map(|tiling| tiling.result_chunks().longest()));
    let factor = (MOST_TILE_BYTES / element_bytes / elements).min(USUAL_CELLS / cells);
    let tiles = &mut tilings[time].tiles;
    if tiles.count() > FEW_TILES && factor > 1 {
        *tiles =
            AxisChunks::regular(tiles.extent(), (factor * tiles.longest()).min(tiles.extent()));
    }
}

impl AxisRequest<'_> {
    fn tile(&self, request: &Request) -> Result<Tiling, InvalidRequest> {
        let len = length(&self.selection);
        match (self.role, &request.by, self.size) {
            (AxisRole::Grouped, Some(by), _) => self.grouped(by.period),
            (AxisRole::Kept, _, Some(ChunkSize::Period(period))) => {
                self.in_periods(period, request)
            }
            (AxisRole::Kept, _, size) => {
                let step = match size {
                    None => self.stored_length,
                    Some(ChunkSize::Length(step)) => step,
                    Some(_) => len,
                };
                Ok(Tiling::kept(AxisChunks::regular(len, step.min(len))))
            }
            _ => {
                Ok(Tiling::reduced(AxisGroups { cuts: AxisChunks::regular(len, len), per_tile: 1 }))
            }
        }
    }

    /// A tile for each period that holds any times.
    fn in_periods(&self, period: Period, request: &Request) -> Result<Tiling, InvalidRequest> {
        let (times, numbers) = self.periods(period)?;
        let periods = times.split(period, numbers, &self.selection);
        let unequal = AxisChunks::from_lengths(periods.lengths().filter(|len| *len > 0));
        let regular = AxisChunks::regular(unequal.extent(), unequal.longest());
        // Periods are regular if only the last is shorter, as a selection's last day may be.
        let is_regular = regular.count() == unequal.count()
            && (0..regular.count())
                .all(|tile| regular.range(tile).start == unequal.range(tile).start);
        let splits_parts = !is_regular && request.layout == Layout::Groups;
        if splits_parts && !request.reduce.is_empty() {
            // Only a rechunk is split into groups. Here chunks are as long as the longest period.
            return Ok(Tiling::kept(regular));
        }
        Ok(Tiling {
            period: Some(period),
            splits_parts,
            ..Tiling::kept(if is_regular { regular } else { unequal })
        })
    }

    /// A group for each period. Every tile holds as many groups, so that the result is regular.
    fn grouped(&self, by: Period) -> Result<Tiling, InvalidRequest> {
        let (times, numbers) = self.periods(by)?;
        let cuts = times.split(by, numbers.clone(), &self.selection);
        let per_tile = match self.size {
            None => 1,
            Some(ChunkSize::All) => cuts.count(),
            Some(ChunkSize::Length(step)) => most_whole_groups(&cuts, step),
            Some(ChunkSize::Period(outer)) => {
                let outers = self.periods(outer)?.1;
                outers.map(|number| times.periods_within(outer, number, by)).max().unwrap_or(1)
            }
        };
        let per_tile = per_tile.clamp(1, cuts.count());
        Ok(Tiling {
            period: Some(by),
            period_edges: Some(times.edges(by, &numbers)),
            ..Tiling::reduced(AxisGroups { cuts, per_tile })
        })
    }

    fn periods(&self, period: Period) -> Result<(&Times, Range<i64>), InvalidRequest> {
        let dim = self.dim;
        let refuse = |problem, advice| {
            let option = match self.role {
                AxisRole::Grouped => format!("--by {period}"),
                _ => format!("--chunks {dim}={period}"),
            };
            InvalidRequest::option(option, format!("`{dim}` {problem}"), advice)
        };
        let times = self.times.ok_or_else(|| {
            refuse("is not a time axis with CF dates", "give a length in --chunks, and no --by")
        })?;
        let numbers = times.periods(period, &self.selection).ok_or_else(|| {
            refuse("has times that go backwards", "select a stretch in which they ascend")
        })?;
        self.check_count("periods", numbers.start.abs_diff(numbers.end))?;
        Ok((times, numbers))
    }

    fn check_count(&self, what: &str, count: u64) -> Result<(), InvalidRequest> {
        if count <= MOST_CUTS {
            return Ok(());
        }
        let problem =
            format!("`{}` would have {count} {what}, above the limit of {MOST_CUTS}", self.dim);
        Err(InvalidRequest::option("--chunks", problem, "make them longer, or select less"))
    }
}

/// The most groups that lie wholly within any one chunk of `step`.
fn most_whole_groups(groups: &AxisChunks, step: u64) -> u64 {
    let homes: Vec<_> = (0..groups.count())
        .map(|group| groups.range(group))
        .filter(|group| group.is_empty() || group.start / step == (group.end - 1) / step)
        .map(|group| group.start / step)
        .collect();
    homes.chunk_by(u64::eq).map(|groups| groups.len() as u64).max().unwrap_or(0)
}

impl Tiling {
    fn kept(tiles: AxisChunks) -> Self {
        Self {
            tiles,
            groups: None,
            period: None,
            period_edges: None,
            splits_parts: false,
            chunks_per_tile: 1,
        }
    }

    fn reduced(groups: AxisGroups) -> Self {
        let tiles = 0..groups.cuts.count().div_ceil(groups.per_tile);
        let lengths =
            tiles.map(|tile| length(&groups.cuts.reach(&groups.of_tiles(tile..tile + 1))));
        let tiles = AxisChunks::from_lengths(lengths);
        Self { groups: Some(groups), ..Self::kept(tiles) }
    }

    /// Makes one tile of every so many `tiles`, which must have result chunks of one length.
    pub fn fuse(&mut self, tiles: u64) {
        if let Some(groups) = self.groups.take() {
            let fused = Self::reduced(AxisGroups { per_tile: groups.per_tile * tiles, ..groups });
            (self.tiles, self.groups) = (fused.tiles, fused.groups);
        } else {
            self.tiles = AxisChunks::regular(self.tiles.extent(), self.tiles.longest() * tiles);
        }
        self.chunks_per_tile = tiles;
    }

    /// The result's chunks along this axis, were it all one array.
    pub fn result_chunks(&self) -> AxisChunks {
        let (extent, step) = match (&self.groups, self.chunks_per_tile) {
            (Some(groups), _) => (groups.cuts.count(), groups.per_tile),
            (None, 1) => return self.tiles.clone(),
            (None, _) => (self.tiles.extent(), self.tiles.longest()),
        };
        AxisChunks::regular(extent, step / self.chunks_per_tile)
    }
}
