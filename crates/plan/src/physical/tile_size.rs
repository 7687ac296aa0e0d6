//! Chooses the lengths of tiles by their bytes, along the axes for which the request gives none.

use gridshift_grid::{
    AxisChunks, InvalidRequest,
    index::{length, product},
};

use super::tiling::{AxisRequest, Groups, PeriodLayout, Tiling};
use crate::{
    bound::graph::{AxisRole, check_count},
    options::ChunkSize,
    sub_shuffle::AxisGroups,
};

/// The most input in a tile whose size the planner chooses. A year of 75 x 75 hourly float32
/// values, 197 MB, fits.
pub(super) const MAX_AUTO_TILE_BYTES: u64 = 256_000_000;
/// The size of a chunk along whose axes a rechunk asks for `auto`. A place reads one whole chunk for
/// each year, and smaller chunks would only cost more requests and index entries (journal 4134).
pub(super) const AUTO_CHUNK_BYTES: u64 = 4 << 20;
/// The number of cells in a tile whose size the planner chooses: that of the main job.
const DEFAULT_TILE_CELLS: u64 = 75 * 75;
/// Tiles that may lie in scratch grow past [`MAX_AUTO_TILE_BYTES`] if there would be more of them than
/// this, since a reader makes a block for each tile from every batch (journal 1420).
const MAX_AUTO_TILES: u64 = 1 << 17;
/// The most input in a tile that has grown for that reason.
const MAX_SPILLED_TILE_BYTES: u64 = 16 * MAX_AUTO_TILE_BYTES;

/// Up to this many tiles, slices or files are left as the source and the calendar make them. More are
/// merged by their bytes.
pub(super) const FEW_PARTS: u64 = 64;
/// The cells that a tile grows to, 1 MiB of `float64`. Python takes a millisecond to read each chunk
/// (journal 166).
const TILE_CELLS: u64 = 1 << 17;
/// The cells that a result's tile grows to if it holds a series of reductions. Each cell takes an
/// accumulator.
const REDUCED_SERIES_CELLS: u64 = 1 << 16;
/// Tiles grow past [`DEFAULT_TILE_CELLS`] only as long as one period keeps this many, for its owners.
const MIN_PERIOD_TILES: u64 = 32;
/// Tiles of partial aggregates grow past [`MAX_AUTO_TILE_BYTES`] only as long as a commit keeps this many.
const MIN_COMMIT_TILES: u64 = 4;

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
    /// Whether the stage only copies stored values, and so keeps the source's chunks.
    pub copies_chunks: bool,
    /// Whether the stage gathers a selection with gaps, or a map of an earlier stage's result. Its
    /// time steps are no chunks of the source, and are merged however few they are.
    pub has_small_steps: bool,
    /// Whether a branch needs all of a cell's values in one place.
    pub keeps_values: bool,
    /// Whether an owner must have a whole tile in memory. Otherwise the tile may lie in scratch.
    pub loads_tiles: bool,
    /// Whether an owner can write a file without having all of it in memory.
    pub streams_files: bool,
    /// Whether several result chunks may be shuffled as one tile.
    pub may_coalesce: bool,
    /// Whether the stage calls a user's function.
    pub calls_function: bool,
    /// Whether the stage calls a user's function that has core dimensions, and is not cut along time.
    pub calls_function_on_series: bool,
    /// The elements with which that function asks to be called, or 0 if it does not say.
    pub function_block_elements: u64,
    pub layout: PeriodLayout,
    /// The size of one shuffled element.
    pub element_bytes: u64,
    /// The decoded size of the input chunks that the stage reads.
    pub read_bytes: u64,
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
        requests.iter().map(|request| request.tile(rules.layout)).collect::<Result<_, _>>()?;
    let block_length = |request: &AxisRequest| match request.groups {
        Some(Groups::Blocks(_, length)) => length,
        _ => 1,
    };
    let element_bytes = product(requests.iter().map(block_length).chain([rules.element_bytes]));
    let rules = &TileRules { element_bytes, ..*rules };
    let inner_groups = rules.computes.then(|| inner_groups(&tilings[time])).flatten();
    if rules.computes {
        let inner_cells = inner_groups.map_or(u64::MAX, |groups| MAX_INNER_CELLS / groups);
        let cell_limit = inner_cells.min(function_cells(requests, rules));
        shrink_for_reduction(requests, &mut tilings, rules, cell_limit.max(1));
    } else {
        fit_auto_axes(requests, &mut tilings, rules);
    }
    if !rules.copies_chunks || requests.iter().any(AxisRequest::is_cropped) {
        lengthen_series(requests, &mut tilings, rules, inner_groups);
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

/// A user's function may take a second for each cell, so even a small input is cut into this many tiles.
const MIN_FUNCTION_TILES: u64 = 64;

/// The most cells in a tile of a user's function.
fn function_cells(requests: &[AxisRequest], rules: &TileRules) -> u64 {
    const MIN_CELLS: u64 = 256;
    /// A tile grows to the block that its function asks for as long as there are so many (journal 4422).
    const MIN_TILES_OF_BLOCKS: u64 = 16;

    let volume = |is_free| {
        let axes = requests.iter().filter(|request| request.is_free() == is_free);
        product(axes.map(|request| length(&request.selection)))
    };
    let (cells, in_block) = (volume(true), rules.function_block_elements / volume(false).max(1));
    if rules.calls_function_on_series {
        // A function that is slow for each cell asks for a small block.
        let min_cells = if in_block > 0 { in_block.min(MIN_CELLS) } else { MIN_CELLS };
        in_block.min(cells / MIN_TILES_OF_BLOCKS).max(cells / MIN_FUNCTION_TILES).max(min_cells)
    } else {
        u64::MAX
    }
}

/// Cuts large tiles by their bytes, along the axes for which the request gives no length.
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
    // Short periods get wider tiles. Their sides are multiples of 75, to line up with the others.
    let wide_cells = max_cells.min(all_cells / MIN_PERIOD_TILES).min(TILE_CELLS);
    let scale = if rules.loads_tiles { 1 } else { (wide_cells / DEFAULT_TILE_CELLS).isqrt() };
    cells = cells.min(DEFAULT_TILE_CELLS * scale.max(1).pow(2)).min(cell_limit);
    share_cells(&free, tilings, cells, AxisChunks::longest);
}

/// Gives the axes for which a rechunk asks for `auto` what the others leave of [`AUTO_CHUNK_BYTES`].
fn fit_auto_axes(requests: &[AxisRequest], tilings: &mut [Tiling], rules: &TileRules) {
    let (auto, fixed): (Vec<_>, Vec<_>) =
        (0..requests.len()).partition(|&axis| requests[axis].is_auto && requests[axis].is_free());
    if requests.iter().any(|request| request.is_asked) {
        let lengths = fixed.iter().map(|&axis| settled_length(&requests[axis], &tilings[axis]));
        let cells = AUTO_CHUNK_BYTES / product(lengths.chain([rules.element_bytes]));
        share_cells(&auto, tilings, cells.max(1), AxisChunks::extent);
    }
}

/// The length of a tile, or one that appends seldom change if the result is to be updated. Otherwise each
/// update could get other chunks of the same size, and be refused since an earlier reader would misread them.
fn settled_length(request: &AxisRequest, tiling: &Tiling) -> u64 {
    match request.size {
        _ if !(request.is_for_updates && request.has_dates) => tiling.tiles.longest(),
        Some(ChunkSize::Length(asked)) if request.role == AxisRole::Kept => asked,
        _ => tiling.tiles.longest().next_power_of_two(),
    }
}

/// Gives tiles at most so many `cells` along the `free` axes together, and along each at most the
/// `max_length` of its present tiles. The last two axes come first, so that a piece is made of long rows.
fn share_cells(
    free: &[usize],
    tilings: &mut [Tiling],
    mut cells: u64,
    max_length: fn(&AxisChunks) -> u64,
) {
    for pair in free.rchunks(2) {
        let mut pair = pair.to_vec();
        pair.sort_by_key(|axis| max_length(&tilings[*axis].tiles));
        for (place, axis) in pair.iter().enumerate() {
            let share = if place + 1 < pair.len() { cells.isqrt() } else { cells };
            let tiles = &mut tilings[*axis].tiles;
            *tiles = AxisChunks::regular(tiles.extent(), share.min(max_length(tiles)));
            cells /= tiles.longest();
        }
    }
}

/// Lengthens tiles in time, if there are many and the request gives no length for time. Otherwise the
/// global mean of each hour would be a tile and a chunk of its own (journals 029 and 1421).
fn lengthen_series(
    requests: &[AxisRequest],
    tilings: &mut [Tiling],
    rules: &TileRules,
    inner_groups: Option<u64>,
) {
    let has_time = requests.iter().any(|request| request.times.is_some());
    let may_grow = |(request, tiling): (&AxisRequest, &Tiling)| match request.groups {
        Some(Groups::Periods(..)) => {
            !request.is_asked && request.halo.is_none() && !request.has_long_periods(tiling)
        }
        _ => request.is_free() && (request.times.is_some() || request.has_dates && !has_time),
    };
    let Some(time) = requests.iter().zip(&*tilings).position(may_grow) else { return };
    let count = tilings[time].tiles.count();
    if count <= FEW_PARTS && !rules.has_small_steps {
        return;
    }
    let tile_bytes = tilings.iter().map(|tiling| tiling.tiles.longest());
    let mut by_input = MAX_AUTO_TILE_BYTES / product(tile_bytes.chain([rules.element_bytes]));
    let in_commit =
        requests[time].max_in_commit(tilings[time].fractional_tiles(), rules.read_bytes);
    if rules.computes && !rules.keeps_values {
        by_input = by_input.max(in_commit / MIN_COMMIT_TILES);
    }
    let mut cells: Vec<_> = tilings.iter().map(|tiling| tiling.cells().longest()).collect();
    cells[time] = cells[time].max(inner_groups.unwrap_or(1));
    let is_reduced = rules.computes && !rules.is_intermediate;
    let by_result = if is_reduced { REDUCED_SERIES_CELLS } else { TILE_CELLS } / product(cells);
    let mut factor = by_input.min(by_result).min(in_commit);
    if rules.calls_function {
        factor = factor.min(count / MIN_FUNCTION_TILES);
    }
    if factor > 1 {
        tilings[time].lengthen(factor);
    }
}
