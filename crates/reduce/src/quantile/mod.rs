//! Order statistics: exact quantiles, for which readers send only the values near the result.
//!
//! ```text
//!   reader                           owner
//!   chunks ► filter ═══ blocks ═══► select ─┬─► results (method)
//!              ▲                            ├─► a compacted block (top_k)
//!              └──── quantize ◄─ bounds ◄───┘   when the schedule says so
//! ```
//!
//! Ranks count from the greatest key. Low quantiles flip the keys, so that the tail that matters is
//! always the top one.

mod bounds;
mod exchange;
mod filter;
mod method;
mod neighbours;
mod quantize;
pub(crate) mod schedule;
mod select;
mod top_k;

pub(crate) use self::method::QuantilePosition;
use self::{bounds::QuantileBand, neighbours::Side};
pub(crate) use self::{
    exchange::{KnownBounds, OrderStatistics},
    neighbours::Neighbours,
};
use crate::{ExchangeOptions, QuantileMethod, registry::Estimator};

/// Quantiles whose levels differ by at most this share their bounds. Bounds of their own cost about
/// as much as sending the values in between (journal 064).
const MAX_SHARED_GAP: f64 = 0.12;

/// Two equal or adjacent ranks to select in each cell, and where their result goes.
#[derive(Clone, Debug)]
pub(crate) struct Statistic {
    /// The index of the statistic's output array.
    array: usize,
    /// The statistic's index along that array's `quantile` dimension.
    layer: usize,
    /// From 0 for the minimum to 1 for the maximum.
    level: f64,
    estimator: Estimator,
    /// Which neighbour is selected, if the estimator is [`Estimator::Neighbours`].
    side: Side,
}

impl Statistic {
    /// The statistics of one output array.
    pub fn each(array: usize, levels: &[f64], estimator: Estimator) -> impl Iterator<Item = Self> {
        let sides = if estimator == Estimator::Neighbours { 2 } else { 1 };
        levels.iter().enumerate().flat_map(move |(layer, &level)| {
            let on_side = move |side| Self { array, layer, level, estimator, side };
            [Side::Lower, Side::Upper].into_iter().take(sides).map(on_side)
        })
    }
}

/// Quantiles that lie close enough together to share their bounds.
#[derive(Clone, Debug)]
pub(crate) struct Quantiles {
    statistics: Vec<Statistic>,
    /// Whether all these quantiles lie below the median.
    pub are_low: bool,
    /// Whether all these quantiles lie on one side of the median.
    are_in_a_tail: bool,
    band: QuantileBand,
}

impl Quantiles {
    /// Groups `statistics`, from the lowest levels to the highest. Shared bounds let all values
    /// between two levels through, so with feedback a wide gap starts a new group.
    pub fn groups(mut statistics: Vec<Statistic>, options: ExchangeOptions) -> Vec<Self> {
        statistics.sort_by(|a, b| a.level.total_cmp(&b.level));
        let max_gap = if options.uses_feedback { MAX_SHARED_GAP } else { 1.0 };
        let groups = statistics.chunk_by(|low, high| high.level - low.level <= max_gap);
        // Several groups must send little even without a network, or they spill (journal 064).
        let may_send_tail = options.has_cheap_bytes && groups.clone().count() == 1;
        groups.map(|group| Self::new(group, may_send_tail)).collect()
    }

    /// `statistics` is sorted by level, and is not empty.
    fn new(statistics: &[Statistic], may_send_tail: bool) -> Self {
        let (least, greatest) = (statistics[0].level, statistics[statistics.len() - 1].level);
        let are_low = greatest < 0.5;
        let are_in_a_tail = are_low || least > 0.5;
        let mut band = if are_low {
            QuantileBand::new(least, greatest)
        } else {
            QuantileBand::new(1.0 - greatest, 1.0 - least)
        };
        // Without a network, a tail's upper bounds cost more CPU time than they save (journal 063).
        band.top.take_if(|_| are_in_a_tail && may_send_tail);
        Self { statistics: statistics.to_vec(), are_low, are_in_a_tail, band }
    }

    /// Selects the minimum into output array `array` too, if these quantiles are low. Returns
    /// whether it does.
    pub fn add_minimum(&mut self, array: usize) -> bool {
        self.are_low && self.add_extreme(array, 0.0)
    }

    /// Selects the maximum into output array `array` too, if these quantiles are high. Returns
    /// whether it does.
    pub fn add_maximum(&mut self, array: usize) -> bool {
        !self.are_low && self.add_extreme(array, 1.0)
    }

    /// No lower bound drops the greatest key, so readers can still filter, without upper bounds.
    fn add_extreme(&mut self, array: usize, level: f64) -> bool {
        if self.are_in_a_tail {
            self.statistics.push(Statistic {
                array,
                layer: 0,
                level,
                estimator: Estimator::Method(QuantileMethod::Lower),
                side: Side::Lower,
            });
            self.band.top = None;
        }
        self.are_in_a_tail
    }
}
