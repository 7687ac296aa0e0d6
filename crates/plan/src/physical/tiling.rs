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
        graph::{Axis, AxisRole, KeyedGroups, Section, check_count},
        periods::ascending_times,
    },
    options::ChunkSize,
    sub_shuffle::AxisGroups,
};

/// Slices are merged until they read or write about this much.
pub(super) const COMMIT_BYTES: u64 = 1_000_000_000;

/// Along a series, a tile whose length the planner chooses is this many times as long as its halo, so
/// that halos add 3% to what is sent (journal 1061).
const HALOS_PER_TILE: u64 = 32;
/// The least length of such a tile. Shorter ones would make many small files.
const MIN_SERIES_TILE_LENGTH: u64 = 1024;

/// How calendar periods of unequal length may be stored.
#[derive(Clone, Copy)]
pub(super) struct PeriodLayout {
    /// Whether unequal periods may be stored on a rectilinear grid.
    pub is_rectilinear: bool,
    /// Whether unequal periods may be stored in a Zarr group each.
    pub may_split: bool,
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
#[allow(clippy::struct_excessive_bools, reason = "they are independent")]
pub(super) struct AxisRequest<'a> {
    pub dim: &'a str,
    pub selection: Range<u64>,
    pub role: AxisRole,
    /// The groups of the axis, if its role is to be grouped.
    pub groups: Option<Groups<'a>>,
    pub size: Option<ChunkSize>,
    /// Whether a rechunk in the plan names the axis. Otherwise `size` is the planner's choice.
    pub is_asked: bool,
    /// Whether a rechunk asks for a length that suits those along the other axes.
    pub is_auto: bool,
    /// The length of a tile in those periods or blocks, if it is asked for in place of `size`.
    pub groups_per_tile: Option<u64>,
    /// Whether the plan is [for updates](crate::PhysicalPlan::for_updates).
    pub is_for_updates: bool,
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

impl AxisRequest<'_> {
    /// Whether the selection is shorter than an input chunk, and no tile length is asked for.
    pub fn is_cropped(&self) -> bool {
        self.size.is_none() && length(&self.selection) < self.stored_length
    }

    /// The number of its periods, or on a kept axis of its input chunks.
    pub fn steps(&self) -> u64 {
        match (&self.groups, self.role) {
            (Some(Groups::Periods(_, extents)), _) => extents.count(),
            (_, AxisRole::Kept) => length(&self.selection).div_ceil(self.stored_length),
            _ => 1,
        }
    }

    /// Whether the tiles of `tiling` are calendar periods of a month or more.
    pub fn has_long_periods(&self, tiling: &Tiling) -> bool {
        let (Some(Groups::Periods(by, _)), Some(groups)) = (&self.groups, &tiling.groups) else {
            return false;
        };
        by.frequency.mean_seconds().saturating_mul(groups.per_tile.cast_signed())
            >= Frequency::from(Period::Month).mean_seconds()
    }

    /// The length of the selection's second calendar year, if that is over and is a usual one. Sizes that
    /// follow from it stay the same after an append, which those from the mean year would not.
    fn year_length(&self) -> Option<u64> {
        let times =
            self.times.filter(|_| matches!(self.groups, None | Some(Groups::Periods(..))))?;
        let years = times.periods(Period::Year, &self.selection);
        let count = u64::try_from(years.end - years.start).ok().filter(|count| *count > 2)?;
        let first_two = times.split(Period::Year, years.start..years.start + 2, &self.selection);
        first_two.lengths().nth(1).filter(|len| 2 * len > length(&self.selection) / count)
    }

    /// In a plan for updates: a little less than the length of one year, or of as many years as keep the
    /// selection within `max_parts`. Spans of years are cut already, so for those any length will do.
    pub fn whole_years(&self, max_parts: u64) -> Option<u64> {
        if matches!(self.groups, Some(Groups::Key(keyed, _)) if keyed.axes[0].dim == KeyedGroups::SPAN_DIM)
        {
            return Some(1);
        }
        let year = self
            .year_length()
            .filter(|_| self.is_for_updates && self.role != AxisRole::Collapsed)?;
        let short_year = year - year / 64;
        Some(
            short_year
                * length(&self.selection).div_ceil(short_year * max_parts).next_power_of_two(),
        )
    }

    /// How many of so many equal `parts` of the selection lie in one year. Without dates, all do.
    pub fn per_year(&self, parts: f64) -> u64 {
        if let Some(year) = self.year_length() {
            let share = year as f64 / length(&self.selection) as f64;
            return ((parts * share).round() as u64).max(1);
        }
        let years = self.times.map(|times| times.periods(Period::Year, &self.selection));
        let years = years.map_or(1, |years| years.start.abs_diff(years.end - 1) + 1);
        ((parts.ceil() as u64 + (years - 1) / 2) / years).max(1)
    }

    /// The most of so many equal `parts` that are merged into one commit: those of a year, or more if
    /// the stage, which reads `read_bytes`, is so small that little is lost with them.
    pub fn max_in_commit(&self, parts: f64, read_bytes: u64) -> u64 {
        // A power of two is seldom changed by an append.
        let fitting = (COMMIT_BYTES as f64 * parts / read_bytes as f64) as u64;
        let by_bytes = fitting.checked_ilog2().map_or(0, |bits| 1 << bits);
        self.per_year(parts)
            .max(if self.is_for_updates { 0 } else { by_bytes })
            .min(parts.ceil() as u64)
    }

    /// The same request in blocks, if the axis has any.
    pub fn in_blocks(self) -> Self {
        let Some(Groups::Blocks(extents, length)) = &self.groups else { return self };
        let size = match self.size {
            Some(ChunkSize::Length(len)) => Some(ChunkSize::Length((len / length).max(1))),
            Some(ChunkSize::All) => Some(ChunkSize::All),
            Some(ChunkSize::Period(_) | ChunkSize::Auto) | None => {
                self.groups_per_tile.map(ChunkSize::Length)
            }
        };
        let (selection, stored_length) = (0..extents.count(), self.stored_length.div_ceil(*length));
        Self { selection, role: AxisRole::Kept, size, stored_length, ..self }
    }

    /// Whether the planner may choose the length of the tiles.
    pub fn is_free(&self) -> bool {
        self.role == AxisRole::Kept && self.size.is_none() && self.halo.is_none()
    }

    /// Tiles along a series. None is shorter than its `halo`, so a function that needs all of the series
    /// gets one tile.
    fn along_series(&self, halo: Window) -> Tiling {
        let (len, halo) = (length(&self.selection), halo.before + halo.after);
        let step = match self.size {
            Some(ChunkSize::All) => len,
            Some(ChunkSize::Length(asked)) => asked.max(halo),
            Some(ChunkSize::Period(_) | ChunkSize::Auto) | None => (halo * HALOS_PER_TILE)
                .max(MIN_SERIES_TILE_LENGTH)
                .next_multiple_of(self.stored_length),
        };
        let step = step.min(len);
        let Some(Groups::Periods(by, extents)) = &self.groups else {
            return Tiling::kept(AxisChunks::regular(len, step));
        };
        let mut per_tile = if self.is_for_updates {
            step.div_ceil(extents.longest()).min(extents.count())
        } else {
            extents.count().div_ceil(len / step)
        };
        loop {
            let tiling = Tiling::reduced(AxisGroups { extents: extents.clone(), per_tile });
            // The series itself has no chunk in a tile whose periods hold no times.
            if tiling.tiles.shortest() > 0 {
                return Tiling { period: by.period(), ..tiling };
            }
            per_tile = extents.count().min(2 * per_tile);
        }
    }

    pub fn tile(&self, layout: PeriodLayout) -> Result<Tiling, InvalidRequest> {
        if let Some(halo) = self.halo {
            return Ok(self.along_series(halo));
        }
        let len = length(&self.selection);
        match (self.role, &self.groups, self.size) {
            (_, Some(Groups::Periods(by, extents)), _) => self.grouped(by, extents.clone()),
            (_, Some(Groups::Key(keyed, place)), _) => Ok(Tiling::keyed(keyed, *place)),
            (AxisRole::Kept, _, Some(ChunkSize::Period(period))) => self.in_periods(period, layout),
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
    fn in_periods(&self, period: Period, layout: PeriodLayout) -> Result<Tiling, InvalidRequest> {
        let (times, numbers) = self.periods(period)?;
        let periods = times.split(period, numbers, &self.selection);
        let unequal = AxisChunks::from_lengths(periods.lengths().filter(|len| *len > 0));
        let regular = AxisChunks::regular(unequal.extent(), unequal.longest());
        let is_regular = regular_if_possible(unequal.clone()) == regular;
        let has_group_per_tile = !is_regular && !layout.is_rectilinear;
        if has_group_per_tile && !layout.may_split {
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
            (None | Some(ChunkSize::Auto), _) => self.groups_per_tile.unwrap_or(1),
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

/// How many parts an axis of this `len` has, if it is cut into `count` and the last begins at `last_start`.
/// A short last part counts as a fraction, so that a figure per part does not change as that one fills.
pub(super) fn fractional_count(count: u64, last_start: u64, len: u64) -> f64 {
    if last_start == 0 {
        return count as f64;
    }
    ((count - 1) as f64 * len as f64 / last_start as f64).min(count as f64)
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

    pub fn reduced(groups: AxisGroups) -> Self {
        let tiles = 0..groups.extents.count().div_ceil(groups.per_tile);
        let lengths = tiles
            .map(|tile| length(&groups.extents.stored_range(&groups.of_tiles(tile..tile + 1))));
        let tiles = AxisChunks::from_lengths(lengths);
        Self { groups: Some(groups), ..Self::kept(tiles) }
    }

    /// Merges each run of `tiles` tiles into one. Their result chunks must all have the same
    /// length.
    pub fn coalesce(&mut self, tiles: u64) {
        self.merge(tiles);
        self.chunks_per_tile = tiles;
    }

    /// Makes tiles and their result chunks `factor` times as long, but no longer than the axis.
    pub fn lengthen(&mut self, factor: u64) {
        self.merge(factor);
        let extent = self.tiles.extent();
        match &mut self.groups {
            Some(groups) => groups.per_tile = groups.per_tile.min(groups.extents.count()),
            None => self.tiles = AxisChunks::regular(extent, self.tiles.longest().min(extent)),
        }
    }

    fn merge(&mut self, tiles: u64) {
        if let Some(groups) = self.groups.take() {
            let coalesced =
                Self::reduced(AxisGroups { per_tile: groups.per_tile * tiles, ..groups });
            (self.tiles, self.groups) = (coalesced.tiles, coalesced.groups);
        } else {
            self.tiles = AxisChunks::regular(self.tiles.extent(), self.tiles.longest() * tiles);
        }
    }

    /// The [`fractional_count`] of its tiles.
    pub fn fractional_tiles(&self) -> f64 {
        let count = self.tiles.count();
        fractional_count(count, self.tiles.range(count - 1).start, self.tiles.extent())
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
