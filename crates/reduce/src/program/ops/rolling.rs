//! Reductions of a window that moves along a series, as xarray's `rolling` has them.
//!
//! Each value enters the window once and leaves it once, so the time does not grow with its length.

use std::{cmp::Ordering, collections::VecDeque, fmt};

use gridshift_grid::keyword_enum;
use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use super::{
    moments::{I256, Moments, unit_of},
    window_state::WindowState,
};
use crate::{
    QuantileMethod, Window, aggregate::Superaccumulators, quantile::QuantilePosition,
    values::decode::ValueRange,
};

keyword_enum! {
    /// What is computed from the valid values in a window.
    #[serde(rename_all = "snake_case")]
    RollingReduction as "rolling reduction" {
        Sum = "sum",
        Mean = "mean",
        Min = "min",
        Max = "max",
        Count = "count",
        Var = "var",
        Std = "std",
        Median = "median",
        Quantile = "quantile",
    }
}

/// A reduction of the window around each element. The series' ends cut windows short.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rolling {
    /// What to compute.
    pub reduction: RollingReduction,
    /// The number of elements in a window.
    pub window: u64,
    /// Whether an element is in the middle of its window, or else at the end. A centred window of
    /// even length has one element more before it than after it.
    pub center: bool,
    /// A window with fewer valid values gives NaN.
    pub min_periods: u64,
    /// For a variance, what is taken from the count before dividing by it.
    #[serde(default)]
    pub ddof: u64,
    /// For a quantile, its level from 0 to 1, and its method.
    #[serde(default)]
    pub quantile: Option<(f64, QuantileMethod)>,
}

impl Rolling {
    /// Whether there is a level exactly if the reduction is a quantile, and it lies from 0 to 1.
    pub(super) fn has_valid_level(self) -> bool {
        self.quantile.is_some() == (self.reduction == RollingReduction::Quantile)
            && self.quantile.is_none_or(|(level, _)| (0.0..=1.0).contains(&level))
    }

    /// The neighbours in an element's window.
    pub(super) fn reach(self) -> Window {
        let others = self.window.saturating_sub(1);
        let after = if self.center { others / 2 } else { 0 };
        Window { before: others - after, after }
    }

    /// The most that [`apply`](Self::apply) allocates for `width` series of `len` values: a copy of
    /// them, and either some values of one window or its exact sums.
    pub(super) fn work_bytes(self, len: u64, width: u64) -> u64 {
        const SUM_BYTES: u64 = 1024;
        const MOMENTS_BYTES: u64 = 8 * SUM_BYTES;
        let has_moments = matches!(self.reduction, RollingReduction::Var | RollingReduction::Std);
        8 * width * (len + self.window.min(len))
            + if has_moments { MOMENTS_BYTES } else { SUM_BYTES }
    }

    /// Reduces windows that take in `width` series side by side. `series` has their values step by
    /// step, which lie in `range` or are NaN. Its start gets one result for each step.
    pub(super) fn apply(self, series: &mut [f64], width: usize, range: ValueRange) {
        let sum =
            |is_mean| Sum { finite: Superaccumulators::new(range, 1), infinities: [0; 2], is_mean };
        let capacity = (self.window as usize).saturating_mul(width).min(series.len());
        let extreme = |better| Extreme { candidates: VecDeque::with_capacity(capacity), better };
        match self.reduction {
            RollingReduction::Sum => self.slide(series, width, sum(false)),
            RollingReduction::Mean => self.slide(series, width, sum(true)),
            RollingReduction::Min => self.slide(series, width, extreme(Ordering::Less)),
            RollingReduction::Max => self.slide(series, width, extreme(Ordering::Greater)),
            RollingReduction::Count => self.slide(series, width, Count),
            RollingReduction::Var | RollingReduction::Std => {
                let (ddof, root) = (self.ddof, self.reduction == RollingReduction::Std);
                match unit_of(series, capacity as u64) {
                    (unit, true) => {
                        self.slide(series, width, Moments::<I256>::new(unit, ddof, root));
                    }
                    (unit, _) => {
                        self.slide(series, width, Moments::<BigInt>::new(unit, ddof, root));
                    }
                }
            }
            RollingReduction::Median | RollingReduction::Quantile => {
                let values = Vec::with_capacity(capacity);
                self.slide(series, width, Sorted { values, quantile: self.quantile });
            }
        }
    }

    fn slide(self, series: &mut [f64], width: usize, mut state: impl WindowState) {
        let values = series.to_vec();
        let (reach, len) = (self.reach(), (values.len() / width) as u64);
        let (mut held, mut valid) = (0..0, 0);
        for (index, result) in (0..len).zip(series) {
            let around = reach.around(index, len);
            let (start, end) = (around.start as usize * width, around.end as usize * width);
            let is_valid = |value: &&f64| !value.is_nan();
            for &value in values[held.start..start.min(held.end)].iter().filter(is_valid) {
                state.leave(value);
                valid -= 1;
            }
            for &value in values[held.end.max(start)..end].iter().filter(is_valid) {
                state.enter(value);
                valid += 1;
            }
            held = start..end;
            *result = if valid < self.min_periods.max(1) { f64::NAN } else { state.result(valid) };
        }
    }
}

impl fmt::Display for Rolling {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reduction, window, center, min_periods, ddof, quantile } = self;
        write!(f, "rolling {reduction} window={window} center={center} min_periods={min_periods}")?;
        match quantile {
            Some((level, method)) => write!(f, " q={level} method={method}"),
            None if *ddof > 0 => write!(f, " ddof={ddof}"),
            None => Ok(()),
        }
    }
}

/// The exact sum, in which a value that has left leaves no rounding error behind.
struct Sum {
    finite: Superaccumulators,
    /// How many are positive, and how many negative. An infinity cannot be subtracted again.
    infinities: [u64; 2],
    is_mean: bool,
}

impl WindowState for Sum {
    fn enter(&mut self, value: f64) {
        if value.is_finite() {
            self.finite.add_one(0, value);
        } else {
            self.infinities[usize::from(value < 0.0)] += 1;
        }
    }

    fn leave(&mut self, value: f64) {
        if value.is_finite() {
            self.finite.add_one(0, -value);
        } else {
            self.infinities[usize::from(value < 0.0)] -= 1;
        }
    }

    fn result(&self, valid: u64) -> f64 {
        match self.infinities {
            [0, 0] => self.finite.total_divided_by(0, if self.is_mean { valid } else { 1 }),
            [_, 0] => f64::INFINITY,
            [0, _] => f64::NEG_INFINITY,
            _ => f64::NAN,
        }
    }
}

/// The least or the greatest value, from a monotonic queue. -0.0 is below 0.0.
struct Extreme {
    /// The values that no later one is better than, oldest first. So the first is the best.
    candidates: VecDeque<f64>,
    better: Ordering,
}

impl WindowState for Extreme {
    fn enter(&mut self, value: f64) {
        while self.candidates.back().is_some_and(|last| value.total_cmp(last) == self.better) {
            self.candidates.pop_back();
        }
        self.candidates.push_back(value);
    }

    fn leave(&mut self, value: f64) {
        if self.candidates.front().is_some_and(|first| first.total_cmp(&value).is_eq()) {
            self.candidates.pop_front();
        }
    }

    fn result(&self, _valid: u64) -> f64 {
        self.candidates[0]
    }
}

/// The number of valid values, which the window itself counts.
struct Count;

impl WindowState for Count {
    fn enter(&mut self, _: f64) {}

    fn leave(&mut self, _: f64) {}

    fn result(&self, valid: u64) -> f64 {
        valid as f64
    }
}

/// All values in ascending order, for a quantile or else the median. Moving some of them for each
/// change is faster than a tree, up to windows of thousands.
struct Sorted {
    values: Vec<f64>,
    quantile: Option<(f64, QuantileMethod)>,
}

impl Sorted {
    fn rank_of(&self, value: f64) -> usize {
        self.values.partition_point(|own| own.total_cmp(&value).is_lt())
    }
}

impl WindowState for Sorted {
    fn enter(&mut self, value: f64) {
        self.values.insert(self.rank_of(value), value);
    }

    fn leave(&mut self, value: f64) {
        self.values.remove(self.rank_of(value));
    }

    fn result(&self, valid: u64) -> f64 {
        let position = match self.quantile {
            Some((level, method)) => QuantilePosition::of(method, level, valid),
            None => QuantilePosition::of_median(valid),
        };
        position.value(position.ranks.map(|rank| self.values[rank as usize]))
    }
}
