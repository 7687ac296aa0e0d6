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
/// [`SELECTION_COST_BYTES`] on a lone node, where bytes cost less.
const LOCAL_SELECTION_COST_BYTES: f64 = 400.0;
/// The cost of sending one bound to one reader: under a bit in a wide gang, where it matters. A byte
/// of values is packed to half of one (journal 1401).
const MESSAGE_COST_BYTES: f64 = 0.15;
/// The number of sample shares to choose from. Their odds grow geometrically, from 0.004 to 7.4.
const CHOICES: usize = 31;

/// A sample share, and the share of the input's bytes that passes the bounds which are made from it.
#[derive(Clone, Copy)]
struct Choice {
    share: f64,
    passing: f64,
}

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
    let choices = std::array::from_fn(|at| {
        let share = 1.0 / (1.0 + (5.5 - at as f64 / 4.0).exp());
        let passing = groups.iter().map(|group| share_passing(group, share, cell_draws)).sum();
        Choice { share, passing }
    });
    let sides: usize = groups.iter().map(|group| group.quantiles.band.sides()).sum();
    let selection_bytes =
        if options.has_cheap_bytes { LOCAL_SELECTION_COST_BYTES } else { SELECTION_COST_BYTES };
    let message_bytes = sides as f64 * f64::from(options.readers) * MESSAGE_COST_BYTES;
    let cell_bytes = (cells.max_rows() * groups[0].decoder.element_bytes()) as f64;
    let bounds_cost = (groups.len() as f64 * selection_bytes + message_bytes) / cell_bytes;
    // A reader learns of new bounds in the answer to a block that it filtered by the old ones.
    let lag = f64::from(options.readers) / draws as f64;
    let (cost, shares) = cheapest_schedule(&choices, bounds_cost, lag);
    // Several groups must beat what they would send as separate requests, so any saving counts.
    let max_cost = if groups.len() > 1 { 1.0 } else { MAX_WORTHWHILE_SHARE };
    if options.uses_feedback && cost <= max_cost { shares } else { Vec::new() }
}

/// The least cost of any schedule, and its sample shares, by dynamic programming. Costs are in shares
/// of the tile's bytes. New bounds take effect once a further `lag` of the tile has arrived.
fn cheapest_schedule(choices: &[Choice; CHOICES], bounds_cost: f64, lag: f64) -> (f64, Vec<f64>) {
    // For each choice: the least cost of the rest of the tile after it, and the next choice on that way.
    let mut best = [(0.0, None); CHOICES];
    let cheapest = |best: &[(f64, Option<usize>)], Choice { share, passing }, first: usize| {
        let via = |next: usize| {
            let used_until = (choices[next].share + lag).min(1.0);
            ((used_until - share) * passing + bounds_cost + best[next].0, Some(next))
        };
        let stop = ((1.0 - share) * passing, None);
        (first..CHOICES).map(via).fold(stop, |a, b| if b.0 < a.0 { b } else { a })
    };
    for at in (0..CHOICES).rev() {
        let late = Choice { share: (choices[at].share + lag).min(1.0), ..choices[at] };
        best[at] = cheapest(&best, late, at + 1);
    }
    // Readers wait for the first bounds, so those do not lag.
    let from = |first: usize| {
        let (rest, second) = cheapest(&best, choices[first], first + 1);
        (choices[first].share + bounds_cost + rest, first, second)
    };
    let (cost, first, second) =
        (1..CHOICES).map(from).fold(from(0), |a, b| if b.0 < a.0 { b } else { a });
    let steps = [first].into_iter().chain(std::iter::successors(second, |&at| best[at].1));
    (cost, steps.map(|at| choices[at].share).collect())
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
