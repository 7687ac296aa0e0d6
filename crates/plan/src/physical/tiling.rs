//! Cuts the selection of each axis into tiles.
//!
//! A kept axis is cut as the plan's rechunks say. A reduced axis is first cut into *groups*, each
//! of which becomes one element of the result. A tile then takes whole groups.

use std::ops::Range;

use gridshift_failure::Flag;
use gridshift_grid::{
    AxisChunks, Frequency, InvalidRequest, Period, Resampling, Times,
    index::{length, product},
};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use crate::{
    bound::{
        aggregate::{ascending_times, check_count},
        graph::{Axis, AxisRole, KeyedGroups, Section},
    },
    options::ChunkSize,
    sub_shuffle::AxisGroups,
};

/// The most input in a tile whose size the planner chooses. A year of 75 x 75 hourly float32
/// values, 197 MB, fits.
pub(super) const MAX_AUTO_TILE_BYTES: u64 = 256_000_000;
/// The number of cells in a tile whose size the planner chooses: that of the main job.
const DEFAULT_TILE_CELLS: u64 = 75 * 75;
/// Tiles that may lie in scratch grow past [`MAX_AUTO_TILE_BYTES`] if there would be more of them than
/// this, since a reader makes a block for each tile from every batch (journal 1420).
const MAX_AUTO_TILES: u64 = 1 << 17;
/// The most input in a tile that has grown for that reason.
const MAX_SPILLED_TILE_BYTES: u64 = 16 * MAX_AUTO_TILE_BYTES;

/// A reduced series with no more tiles than this is left as it is.
const MAX_SERIES_TILES: u64 = 1000;
/// The same for a series that is made from an earlier stage's results, as a weighted mean is. Python takes a
/// millisecond to read each chunk, which is longer than such a tile takes to compute (journal 166).
const MAX_LATER_SERIES_TILES: u64 = 64;
/// Tiles of anomalies grow to this many cells, 1 MiB of `float64`. The stage has few sub-shuffles, so
/// each would otherwise commit a great many small files (journal 131).
const MIN_MAPPED_TILE_CELLS: u64 = 1 << 17;

/// Along a series, a tile whose length the planner chooses is this many times as long as its halo, so
/// that halos add 3% to what is sent (journal 1061).
const HALOS_PER_TILE: u64 = 32;
/// The least length of such a tile. Shorter ones would make many small files.
const MIN_SERIES_TILE_LENGTH: u64 = 1024;

/// The most cells in a tile's grouping whose chunks the plan does not ask for, such as the daily
/// maxima on the way to a yearly quantile. Each takes an accumulator at the tile's owner.
const MAX_INNER_CELLS: u64 = 1 << 19;

/// What decides the tiles of a stage, beside what is asked of each axis.
#[allow(clippy::struct_excessive_bools, reason = "they are independent")]
pub(super) struct TileRules {
    /// Whether the stage has a branch or a tile operation.
    pub computes: bool,
    /// Whether only later stages read what the stage writes.
    pub is_intermediate: bool,
    /// Whether the stage selects with gaps. A time step may then have as few elements as some stations.
    pub has_gaps: bool,
    /// Whether the stage maps the result of an earlier one, as anomalies do.
    pub maps_results: bool,
    /// Whether a branch needs all of a cell's values in one place.
    pub keeps_values: bool,
    /// Whether an owner must have a whole tile in memory. Otherwise the tile may lie in scratch.
    pub loads_tiles: bool,
    /// Whether an owner can write a file without having all of it in memory.
    pub streams_files: bool,
    /// Whether several result chunks may be shuffled as one tile.
    pub may_coalesce: bool,
    /// Whether the stage calls a user's function that has time among its core dimensions.
    pub calls_function_on_series: bool,
    /// Whether unequal periods may be stored on a rectilinear grid.
    pub is_rectilinear: bool,
    /// Whether unequal periods may be stored in a Zarr group each.
    pub may_split: bool,
    /// The size of one shuffled element.
    pub element_bytes: u64,
}

/// The groups of one axis of a stage.
pub(super) enum Groups<'a> {
    /// The stage's longest periods, and the elements of each.
    Periods(Resampling, AxisChunks),
    /// The groups of one key, by its place among the keys.
    Key(&'a KeyedGroups, usize),
    /// The elements of each block, and the length of a whole one. The axis is tiled as if it were a
    /// kept axis of blocks, so its request counts those.
    Blocks(AxisChunks, u64),
}

/// What a stage asks of one axis.
pub(super) struct AxisRequest<'a> {
    pub dim: &'a str,
    pub selection: Range<u64>,
    pub role: AxisRole,
    /// The groups of the axis, if its role is to be grouped.
    pub groups: Option<Groups<'a>>,
    pub size: Option<ChunkSize>,
    /// The length of a tile in those periods or blocks, if it is asked for in place of `size`.
    pub groups_per_tile: Option<u64>,
    /// The dates of the axis, if it is the time axis and has them.
    pub times: Option<&'a Times>,
    /// Whether the labels are dates. They may be though the stage groups another axis, as it does regions.
    pub has_dates: bool,
    /// The length of the longest input chunk, which tiles keep unless `size` says otherwise.
    pub stored_length: u64,
    /// The neighbours that a function of series needs, if the stage has one along this axis.
    pub halo: Option<Window>,
}

/// The tiles of one axis, counted from the start of its selection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Tiling {
    pub tiles: AxisChunks,
    /// The groups of a reduced axis. `None` if the axis is kept.
    pub groups: Option<AxisGroups>,
    /// The calendar period that the groups follow, or on a kept axis the tiles.
    pub period: Option<Period>,
    /// The groups of each tile, if the axis is grouped by keys. `groups` then has only their number.
    pub sections: Vec<Section>,
    /// Whether each tile goes to a Zarr group of its own.
    pub has_group_per_tile: bool,
    /// The number of result chunks in a tile: 1, unless tiles are coalesced.
    pub chunks_per_tile: u64,
}

/// The tiles of all axes of a stage. Given the tiling of the `time` axis, `inner_groups` returns the
/// most groups along it in a tile, if the stage has groupings whose chunks nobody asked for.
pub(super) fn tile(
    requests: &[AxisRequest],
    rules: &TileRules,
    time: usize,
    inner_groups: impl FnOnce(&Tiling) -> Option<u64>,
) -> Result<Vec<Tiling>, InvalidRequest> {
    let mut tilings: Vec<_> =
        requests.iter().map(|request| request.tile(rules)).collect::<Result<_, _>>()?;
    let block_length = |request: &AxisRequest| match request.groups {
        Some(Groups::Blocks(_, length)) => length,
        _ => 1,
    };
    let element_bytes = product(requests.iter().map(block_length).chain([rules.element_bytes]));
    let rules = &TileRules { element_bytes, ..*rules };
    if rules.computes {
        let inner_cells =
            inner_groups(&tilings[time]).map_or(u64::MAX, |groups| MAX_INNER_CELLS / groups);
        let cell_limit = inner_cells.min(function_cells(requests, rules));
        shrink_for_reduction(requests, &mut tilings, rules, cell_limit.max(1));
        let cells = if rules.is_intermediate { MIN_MAPPED_TILE_CELLS } else { DEFAULT_TILE_CELLS };
        let max_tiles = if rules.maps_results { MAX_LATER_SERIES_TILES } else { MAX_SERIES_TILES };
        lengthen_series(requests, &mut tilings, rules.element_bytes, cells, max_tiles);
    } else if rules.maps_results || rules.has_gaps {
        lengthen_series(requests, &mut tilings, rules.element_bytes, MIN_MAPPED_TILE_CELLS, 1);
    } else if requests.iter().any(AxisRequest::is_cropped) {
        // One cell's series would otherwise be a sub-shuffle and a file for each hour (journal 167).
        let (bytes, cells) = (rules.element_bytes, MIN_MAPPED_TILE_CELLS);
        lengthen_series(requests, &mut tilings, bytes, cells, MAX_SERIES_TILES);
    }
    for (request, tiling) in requests.iter().zip(&mut tilings) {
        if let Some(Groups::Blocks(extents, _)) = &request.groups {
            let per_tile = tiling.tiles.longest();
            *tiling = Tiling::reduced(AxisGroups { extents: extents.clone(), per_tile });
        }
        check_count(request.dim, "tiles", tiling.tiles.count())?;
    }
    Ok(tilings)
}

/// The most cells in a tile of a user's function. A fit may take a second for each cell, so even a small
/// input is cut into enough tiles for many cores.
fn function_cells(requests: &[AxisRequest], rules: &TileRules) -> u64 {
    const MIN_TILES: u64 = 64;
    const MIN_CELLS: u64 = 256;

    let free = requests.iter().filter(|request| request.is_free());
    let cells = product(free.map(|request| length(&request.selection)));
    if rules.calls_function_on_series { (cells / MIN_TILES).max(MIN_CELLS) } else { u64::MAX }
}

/// Refuses calendar periods that the tiles only approximate, for a `function` that needs its blocks.
pub(super) fn check_periods_are_tiles(
    requests: &[AxisRequest],
    tilings: &[Tiling],
    function: &str,
) -> Result<(), InvalidRequest> {
    let is_approximate = |(request, tiling): (&AxisRequest, &Tiling)| {
        matches!(request.size, Some(ChunkSize::Period(_))) && tiling.period.is_none()
    };
    if !requests.iter().zip(tilings).any(is_approximate) {
        return Ok(());
    }
    let problem = format!("`{function}` cannot get periods of unequal length in this request");
    Err(InvalidRequest::option(Flag::Chunks, problem, "give it all of time as one chunk"))
}

/// Cuts large tiles to about 75 x 75 cells, along the axes for which the request gives no length.
/// Otherwise a year of the whole globe would be one tile, with one owner. No such tile gets more
/// than `cell_limit` cells.
fn shrink_for_reduction(
    requests: &[AxisRequest],
    tilings: &mut [Tiling],
    rules: &TileRules,
    cell_limit: u64,
) {
    let volume = |axes: &[usize]| product(axes.iter().map(|axis| tilings[*axis].tiles.longest()));
    let (free, fixed): (Vec<_>, Vec<_>) =
        (0..requests.len()).partition(|axis| requests[*axis].is_free());
    let footprint = |&axis: &usize| {
        let AxisRequest { selection, halo, .. } = &requests[axis];
        let (core, halo) = (tilings[axis].tiles.longest(), halo.unwrap_or_default());
        length(selection).min(core + halo.before + halo.after)
    };
    let cell_bytes = product(fixed.iter().map(footprint).chain([rules.element_bytes]));
    let all_cells = product(free.iter().map(|axis| tilings[*axis].tiles.extent()));
    let spilled_cells = (all_cells / MAX_AUTO_TILES).min(MAX_SPILLED_TILE_BYTES / cell_bytes);
    let max_cells = (MAX_AUTO_TILE_BYTES / cell_bytes).min(cell_limit);
    if volume(&free) <= max_cells {
        return;
    }
    // A quantile needs all of a cell's values in one place, so its tiles may have to be smaller
    // still. The other reductions keep only an accumulator for each cell.
    let held_cells = if rules.loads_tiles { max_cells } else { max_cells.max(spilled_cells) };
    let mut cells = if rules.keeps_values { held_cells.max(1) } else { u64::MAX };
    cells = cells.min(DEFAULT_TILE_CELLS).min(cell_limit);
    // The last two axes come first, so that a piece is made of long rows.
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

/// Lengthens tiles in time towards `cells` each, if there are more than `max_tiles` and the request
/// gives no length for time. Otherwise the global mean of each hour would be a tile, a sub-shuffle and a
/// file of its own (journal 029).
fn lengthen_series(
    requests: &[AxisRequest],
    tilings: &mut [Tiling],
    element_bytes: u64,
    cells: u64,
    max_tiles: u64,
) {
    let has_time = requests.iter().any(|request| request.times.is_some());
    let is_free = |axis_request: &AxisRequest| {
        (axis_request.times.is_some() || axis_request.has_dates && !has_time)
            && axis_request.is_free()
    };
    let Some(time) = requests.iter().position(is_free) else { return };
    let elements = product(tilings.iter().map(|tiling| tiling.tiles.longest()));
    let now = product(tilings.iter().map(|tiling| tiling.result_chunks().longest()));
    let factor = (MAX_AUTO_TILE_BYTES / element_bytes / elements).min(cells / now);
    let tiles = &mut tilings[time].tiles;
    if tiles.count() > max_tiles && factor > 1 {
        *tiles =
            AxisChunks::regular(tiles.extent(), (factor * tiles.longest()).min(tiles.extent()));
    }
}

impl AxisRequest<'_> {
    /// Whether the selection is shorter than an input chunk, and no tile length is asked for.
    fn is_cropped(&self) -> bool {
        self.size.is_none() && length(&self.selection) < self.stored_length
    }

    /// The same request in blocks, if the axis has any.
    pub fn in_blocks(self) -> Self {
        let Some(Groups::Blocks(extents, length)) = &self.groups else { return self };
        let size = match self.size {
            Some(ChunkSize::Length(len)) => Some(ChunkSize::Length((len / length).max(1))),
            Some(ChunkSize::All) => Some(ChunkSize::All),
            Some(ChunkSize::Period(_)) | None => self.groups_per_tile.map(ChunkSize::Length),
        };
        let (selection, stored_length) = (0..extents.count(), self.stored_length.div_ceil(*length));
        Self { selection, role: AxisRole::Kept, size, stored_length, ..self }
    }

    /// Whether the planner may choose the length of the tiles.
    fn is_free(&self) -> bool {
        self.role == AxisRole::Kept && self.size.is_none() && self.halo.is_none()
    }

    /// Tiles along a series. None is shorter than its `halo`, so a function that needs all of the series
    /// gets one tile.
    fn along_series(&self, halo: Window) -> Tiling {
        let (len, halo) = (length(&self.selection), halo.before + halo.after);
        let step = match self.size {
            Some(ChunkSize::All) => len,
            Some(ChunkSize::Length(asked)) => asked.max(halo),
            Some(ChunkSize::Period(_)) | None => (halo * HALOS_PER_TILE)
                .max(MIN_SERIES_TILE_LENGTH)
                .next_multiple_of(self.stored_length),
        };
        let step = step.min(len);
        let Some(Groups::Periods(by, extents)) = &self.groups else {
            return Tiling::kept(AxisChunks::regular(len, step));
        };
        let mut per_tile = extents.count().div_ceil(len / step);
        loop {
            let tiling = Tiling::reduced(AxisGroups { extents: extents.clone(), per_tile });
            // The series itself has no chunk in a tile whose periods hold no times.
            if tiling.tiles.shortest() > 0 {
                return Tiling { period: by.period(), ..tiling };
            }
            per_tile = extents.count().min(2 * per_tile);
        }
    }

    fn tile(&self, rules: &TileRules) -> Result<Tiling, InvalidRequest> {
        if let Some(halo) = self.halo {
            return Ok(self.along_series(halo));
        }
        let len = length(&self.selection);
        match (self.role, &self.groups, self.size) {
            (_, Some(Groups::Periods(by, extents)), _) => self.grouped(by, extents.clone()),
            (_, Some(Groups::Key(keyed, place)), _) => Ok(Tiling::keyed(keyed, *place)),
            (AxisRole::Kept, _, Some(ChunkSize::Period(period))) => self.in_periods(period, rules),
            (AxisRole::Kept, _, size) => {
                let step = match size {
                    None => self.stored_length,
                    Some(ChunkSize::Length(step)) => step,
                    Some(_) => len,
                };
                Ok(Tiling::kept(AxisChunks::regular(len, step.min(len))))
            }
            _ => Ok(Tiling::reduced(AxisGroups {
                extents: AxisChunks::regular(len, len),
                per_tile: 1,
            })),
        }
    }

    /// A tile for each period that holds any times.
    fn in_periods(&self, period: Period, rules: &TileRules) -> Result<Tiling, InvalidRequest> {
        let (times, numbers) = self.periods(period)?;
        let periods = times.split(period, numbers, &self.selection);
        let unequal = AxisChunks::from_lengths(periods.lengths().filter(|len| *len > 0));
        let regular = AxisChunks::regular(unequal.extent(), unequal.longest());
        let is_regular = regular_if_possible(unequal.clone()) == regular;
        let has_group_per_tile = !is_regular && !rules.is_rectilinear;
        if has_group_per_tile && !rules.may_split {
            // Only a rechunk is split into groups. Here chunks are as long as the longest period.
            return Ok(Tiling::kept(regular));
        }
        Ok(Tiling {
            period: Some(period),
            has_group_per_tile,
            ..Tiling::kept(if is_regular { regular } else { unequal })
        })
    }

    /// A group for each period. Every tile holds as many groups, so that the result is regular.
    fn grouped(&self, by: &Resampling, extents: AxisChunks) -> Result<Tiling, InvalidRequest> {
        let per_tile = match (self.size, by.period()) {
            (None, _) => self.groups_per_tile.unwrap_or(1),
            (Some(ChunkSize::All), _) => extents.count(),
            (Some(ChunkSize::Length(step)), _) => max_whole_groups(&extents, step),
            (Some(ChunkSize::Period(outer)), Some(by)) => {
                let (times, outers) = self.periods(outer)?;
                outers.map(|number| times.periods_within(outer, number, by)).max().unwrap_or(1)
            }
            (Some(ChunkSize::Period(outer)), None) => {
                let seconds = |frequency: Frequency| frequency.mean_seconds().cast_unsigned();
                seconds(outer.into()).div_ceil(seconds(by.frequency))
            }
        };
        let per_tile = per_tile.clamp(1, extents.count());
        Ok(Tiling { period: by.period(), ..Tiling::reduced(AxisGroups { extents, per_tile }) })
    }

    /// The dates of the axis, and the numbers of the periods that its selection spans.
    fn periods(&self, period: Period) -> Result<(&Times, Range<i64>), InvalidRequest> {
        let option = Flag::Chunks.with(format_args!("{}={period}", self.dim));
        let times = ascending_times(&option, self.dim, self.times, &self.selection)?;
        let numbers = times.periods(period, &self.selection);
        check_count(self.dim, "periods", numbers.start.abs_diff(numbers.end))?;
        Ok((times, numbers))
    }
}

/// `chunks` as a regular grid if only the last is shorter, as a selection's last day may be.
pub(super) fn regular_if_possible(chunks: AxisChunks) -> AxisChunks {
    let regular = AxisChunks::regular(chunks.extent(), chunks.longest());
    let is_regular = regular.count() == chunks.count()
        && (0..regular.count())
            .all(|chunk| regular.range(chunk).start == chunks.range(chunk).start);
    if is_regular { regular } else { chunks }
}

/// The most groups that lie wholly within any one chunk of `step`.
fn max_whole_groups(groups: &AxisChunks, step: u64) -> u64 {
    let chunk_of_group: Vec<_> = (0..groups.count())
        .map(|group| groups.range(group))
        .filter(|group| group.is_empty() || group.start / step == (group.end - 1) / step)
        .map(|group| group.start / step)
        .collect();
    chunk_of_group.chunk_by(u64::eq).map(|groups| groups.len() as u64).max().unwrap_or(0)
}

impl Tiling {
    /// The tiles of the key with this `place`. The first has a tile for each section. Each further key
    /// has one element, which its first group is said to hold.
    fn keyed(keyed: &KeyedGroups, place: usize) -> Self {
        let labels = keyed.axes[place].len();
        if place > 0 {
            let extents = AxisChunks::from_lengths((0..labels).map(|label| (label == 0).into()));
            return Self::reduced(AxisGroups { extents, per_tile: labels });
        }
        let inner = product(keyed.axes[1..].iter().map(Axis::len)) as usize;
        let lengths = keyed.sections.iter().flat_map(|section| section.keys.lengths.chunks(inner));
        let extents = AxisChunks::from_lengths(lengths.map(|lengths| lengths.iter().sum()));
        let groups = AxisGroups { extents, per_tile: keyed.per_section };
        Self { sections: keyed.sections.clone(), ..Self::reduced(groups) }
    }

    fn kept(tiles: AxisChunks) -> Self {
        Self {
            tiles,
            groups: None,
            period: None,
            sections: Vec::new(),
            has_group_per_tile: false,
            chunks_per_tile: 1,
        }
    }

    fn reduced(groups: AxisGroups) -> Self {
        let tiles = 0..groups.extents.count().div_ceil(groups.per_tile);
        let lengths = tiles
            .map(|tile| length(&groups.extents.stored_range(&groups.of_tiles(tile..tile + 1))));
        let tiles = AxisChunks::from_lengths(lengths);
        Self { groups: Some(groups), ..Self::kept(tiles) }
    }

    /// Merges each run of `tiles` tiles into one. Their result chunks must all have the same
    /// length.
    pub fn coalesce(&mut self, tiles: u64) {
        if let Some(groups) = self.groups.take() {
            let coalesced =
                Self::reduced(AxisGroups { per_tile: groups.per_tile * tiles, ..groups });
            (self.tiles, self.groups) = (coalesced.tiles, coalesced.groups);
        } else {
            self.tiles = AxisChunks::regular(self.tiles.extent(), self.tiles.longest() * tiles);
        }
        self.chunks_per_tile = tiles;
    }

    /// The result's cells in each tile.
    pub fn cells(&self) -> AxisChunks {
        let of_groups =
            |groups: &AxisGroups| AxisChunks::regular(groups.extents.count(), groups.per_tile);
        self.groups.as_ref().map_or_else(|| self.tiles.clone(), of_groups)
    }

    /// The result's chunks along this axis, as if all its Zarr groups were one array.
    pub fn result_chunks(&self) -> AxisChunks {
        let (extent, step) = match (&self.groups, self.chunks_per_tile) {
            (Some(groups), _) => (groups.extents.count(), groups.per_tile),
            (None, 1) => return self.tiles.clone(),
            (None, _) => (self.tiles.extent(), self.tiles.longest()),
        };
        AxisChunks::regular(extent, step / self.chunks_per_tile)
    }
}
