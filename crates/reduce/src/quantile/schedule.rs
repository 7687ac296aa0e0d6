//! When an owner makes bounds: a cost model of the bytes that each schedule sends.
//!
//! A schedule lists *sample shares*: the shares of the tile after whose arrival the bounds are made
//! or tightened. Bounds from a small sample filter most of the tile, but loosely. Those from a large
//! one filter little of it, but tightly.

use super::{OrderStatistics, bounds::safe_share};
use crate::{ExchangeOptions, layout::cells::Cells};

/// Bounds are not used if they would still send more than this share of the bytes (journal 004).
const MAX_WORTHWHILE_SHARE: f64 = 0.7;
/// The cost of sending lower or upper bounds to all readers once, as a share of the tile's bytes
/// (journal 038).
const MESSAGE_COST: f64 = 0.004;
/// The cost of selecting bounds from a sample, as a share of the sample's bytes (journal 038).
const SAMPLE_COST: f64 = 0.05;
/// The sample shares to choose from. `BoundsHistory` has room for twice as many versions.
const SAMPLE_SHARES: [f64; 4] = [0.01, 0.03, 0.1, 0.3];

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
    let sample_cost = groups.len() as f64 * SAMPLE_COST;

    // A set of sample shares is a bit mask. Its cost is in shares of the tile's bytes.
    let members = |set: usize| (0..SAMPLE_SHARES.len()).filter(move |index| set >> index & 1 == 1);
    let cost = |&set: &usize| {
        let (mut cost, mut passed) = (1.0, 1.0);
        for index in members(set) {
            let sample_share = SAMPLE_SHARES[index];
            let saved = (passed - passing[index]) * (1.0 - sample_share);
            cost += sides as f64 * MESSAGE_COST + sample_share * sample_cost - saved;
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
