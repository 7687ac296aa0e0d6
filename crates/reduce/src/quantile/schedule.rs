//! When an owner makes bounds: a cost model of the bytes that each schedule sends.
//!
//! A schedule lists *sample shares*: the shares of the tile after whose arrival the bounds are made
//! or tightened. Bounds from a small sample filter most of the tile, but loosely. Those from a large
//! one filter little of it, but tightly.

use super::{OrderStatistics, bounds::safe_share};
use crate::{ExchangeOptions, layout::cells::Cells};

/// Bounds are not used if they would still send more than this share of the bytes (journal 004).
const MAX_WORTHWHILE_SHARE: f64 = 0.7;
/// The cost of making and pruning to one pair of bounds, in bytes sent for each cell (journal 116).
const SELECTION_COST_BYTES: f64 = 100.0;
/// The same where nodes share a machine, so that bytes cost less.
const LOCAL_SELECTION_COST_BYTES: f64 = 400.0;
/// The cost of sending one bound to one reader: a byte that cannot be compressed, which takes as long
/// as two bytes of values.
const MESSAGE_COST_BYTES: f64 = 2.0;
/// The sample shares to choose from. `BoundsHistory` has room for twice as many versions.
const SAMPLE_SHARES: [f64; 8] = [0.01, 0.025, 0.055, 0.11, 0.2, 0.33, 0.5, 0.7];

/// The sample shares that send the fewest bytes for all `groups` of quantiles, or none if filtering does not
/// pay. `draws` is the number of the tile's input chunks along the reduced axes.
pub(crate) fn sample_shares(
    groups: &[OrderStatistics],
    cells: &Cells,
    draws: u64,
    options: ExchangeOptions,
) -> Vec<f64> {
    let rows = cells.all_rows() as f64;
    let cell_draws = rows.min(draws as f64) * cells.max_rows() as f64 / rows;
    let passing = SAMPLE_SHARES.map(|sample_share| {
        groups.iter().map(|group| share_passing(group, sample_share, cell_draws)).sum::<f64>()
    });
    let sides: usize = groups.iter().map(|group| group.quantiles.band.sides()).sum();
    let selection_bytes =
        if options.is_on_one_machine { LOCAL_SELECTION_COST_BYTES } else { SELECTION_COST_BYTES };
    let message_bytes = sides as f64 * f64::from(options.readers) * MESSAGE_COST_BYTES;
    let cell_bytes = (cells.max_rows() * groups[0].decoder.element_bytes()) as f64;
    let bounds_cost = (groups.len() as f64 * selection_bytes + message_bytes) / cell_bytes;

    // A set of sample shares is a bit mask. Its cost is in shares of the tile's bytes.
    let members = |set: usize| (0..SAMPLE_SHARES.len()).filter(move |index| set >> index & 1 == 1);
    let cost = |&set: &usize| {
        let (mut cost, mut passed) = (1.0, 1.0);
        for index in members(set) {
            let sample_share = SAMPLE_SHARES[index];
            let saved = (passed - passing[index]) * (1.0 - sample_share);
            cost += bounds_cost - saved;
            passed = passing[index];
        }
        cost
    };
    // Several groups must beat what they would send as separate requests, so any saving counts.
    let max_cost = if groups.len() > 1 { 1.0 } else { MAX_WORTHWHILE_SHARE };
    let best = (0..1 << SAMPLE_SHARES.len()).min_by(|a, b| f64::total_cmp(&cost(a), &cost(b)));
    let best = best.filter(|set| options.uses_feedback && cost(set) <= max_cost);
    members(best.unwrap_or(0)).map(|index| SAMPLE_SHARES[index]).collect()
}

/// The share of the input's bytes that `group` sends with bounds that were made from a `sample_share`, for
/// cells of so many `draws`.
fn share_passing(group: &OrderStatistics, sample_share: f64, draws: f64) -> f64 {
    let band = group.quantiles.band;
    let safe = |share| safe_share(share, sample_share * draws, (1.0 - sample_share) * draws);
    let kept = safe(band.bottom) - band.top.map_or(0.0, |top| 1.0 - safe(1.0 - top));
    // A bit for each element and side, with the rank directory, is about a seventh of a byte.
    kept + band.sides() as f64 / (7.0 * group.decoder.element_bytes() as f64)
}
