//! Merges slices that are too small to be worth a commit each (journal 1421).
//!
//! A sub-shuffle costs a gang, a manifest and several synced writes, however little it holds. So a
//! stage with many slices has them merged by their bytes. The slices of the time axis stay as they are
//! if the request names its chunks, and yearly results are committed year by year.

use gridshift_grid::index::product;

use super::{
    axis::{AxisPlan, with_many_divisors},
    tile_size::FEW_PARTS,
    tiling::{AxisRequest, COMMIT_BYTES},
};

/// Slices of a reduction are merged until they write about this much. Each cell takes an accumulator.
const REDUCED_COMMIT_BYTES: u64 = 64_000_000;
/// But they are merged until they read at least half of this. With short periods the cores would otherwise
/// wait for commits, and the owners hold values, which are smaller than accumulators (journal 2002).
pub(super) const MIN_COMMIT_READ_BYTES: u64 = 256_000_000;
/// A month or a season is committed, cached and shared by itself if it reads at least this much.
/// A slice of time that large is cut in space only by its bytes, however few parts it has (journal 1503).
const MIN_PERIOD_BYTES: u64 = 64_000_000;
/// The most sub-shuffles that one slice of time is cut into: one for each node of a large cluster.
const MAX_SLICES_IN_SPACE: u64 = 1024;

/// The sizes of a stage.
pub(super) struct StageBytes {
    /// The decoded size of the input chunks that it reads.
    pub read: u64,
    /// The size of all its outputs.
    pub written: u64,
    /// Whether those are reductions.
    pub is_reduced: bool,
}

/// Merges the slices of `axes`, first along the axis `time`, of which `request` is asked.
pub(super) fn merge_slices(
    axes: &mut [AxisPlan],
    time: usize,
    request: &AxisRequest,
    bytes: &StageBytes,
) {
    let mut min_slices_in_space = FEW_PARTS;
    let along_time = &mut axes[time];
    if request.steps() > FEW_PARTS && !request.is_asked {
        let tiles = along_time.tiling.fractional_tiles();
        if !request.has_long_periods(&along_time.tiling) {
            let wanted_bytes = if bytes.is_reduced { REDUCED_COMMIT_BYTES } else { COMMIT_BYTES };
            let tiles_for = |wanted_bytes: u64, all_bytes: u64| {
                wanted_bytes.div_ceil(((all_bytes as f64 / tiles).round() as u64).max(1))
            };
            // A power of two is seldom changed by an append.
            let by_input = 1 << tiles_for(MIN_COMMIT_READ_BYTES, bytes.read).ilog2();
            let wanted = tiles_for(wanted_bytes, bytes.written).max(by_input);
            let wanted = wanted.min(request.max_in_commit(tiles, bytes.read));
            along_time.merge_slices(with_many_divisors(wanted));
            min_slices_in_space = 1;
        } else if bytes.read as f64 / tiles < MIN_PERIOD_BYTES as f64 {
            along_time.merge_slices(request.per_year(tiles));
        }
    }
    let slice_bytes = bytes.read / along_time.slices();
    if slice_bytes >= MIN_PERIOD_BYTES {
        min_slices_in_space = 1;
    }
    let by_bytes = slice_bytes / COMMIT_BYTES;
    let max_slices = by_bytes.clamp(min_slices_in_space, MAX_SLICES_IN_SPACE).next_power_of_two();
    let others = axes.iter_mut().enumerate().filter(|(at, _)| *at != time);
    let mut others: Vec<_> = others.map(|(_, axis)| (axis, 1)).collect();
    while product(others.iter().map(|(axis, _)| axis.slices())) > max_slices
        && let Some((axis, tiles)) = others.iter_mut().max_by_key(|(axis, _)| axis.slices())
    {
        *tiles *= 2;
        axis.merge_slices(*tiles);
    }
}
