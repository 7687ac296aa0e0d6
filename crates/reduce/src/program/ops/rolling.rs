//! Reductions of a window that moves along a series, as xarray's `rolling` has them.
//!
//! Each value enters the window once and leaves it once, so the time does not grow with its length.

use std::{cmp::Ordering, collections::VecDeque, fmt};

use gridshift_grid::keyword_enum;
use serde::{Deserialize, Serialize};

use crate::{Window, aggregate::Superaccumulators, values::decode::ValueRange};

keyword_enum! {
    /// What is computed from the valid values in a window.
    #[serde(rename_all = "snake_case")]
    RollingReduction as "rolling reduction" {
        Sum = "sum",
        Mean = "mean",
        Min = "min",
        Max = "max",
    }
}

/// A reduction of the window around each element. The series' ends cut windows short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

impl Rolling {
    /// The neighbours in an element's window.
    pub(super) fn reach(self) -> Window {
        let others = self.window.saturating_sub(1);
        let after = if self.center { others / 2 } else { 0 };
        Window { before: others - after, after }
    }

    /// The most that [`apply`](Self::apply) allocates for a series of `len` values: a copy of it,
    /// and either the candidates for an extreme or one exact sum.
    pub(super) fn work_bytes(self, len: u64) -> u64 {
        const SUM_BYTES: u64 = 1024;
        8 * (len + self.window.min(len)) + SUM_BYTES
    }

    /// Replaces the values of `series`, which lie in `range` or are NaN.
    pub(super) fn apply(self, series: &mut [f64], range: ValueRange) {
        let sum =
            |is_mean| Sum { finite: Superaccumulators::new(range, 1), infinities: [0; 2], is_mean };
        let capacity = self.window.min(series.len() as u64) as usize;
        let extreme = |better| Extreme { candidates: VecDeque::with_capacity(capacity), better };
        match self.reduction {
            RollingReduction::Sum => self.slide(series, sum(false)),
            RollingReduction::Mean => self.slide(series, sum(true)),
            RollingReduction::Min => self.slide(series, extreme(Ordering::Less)),
            RollingReduction::Max => self.slide(series, extreme(Ordering::Greater)),
        }
    }

    fn slide(self, series: &mut [f64], mut state: impl WindowState) {
        let values = series.to_vec();
        let (reach, len) = (self.reach(), values.len() as u64);
        let (mut held, mut valid) = (0..0, 0);
        for (index, result) in (0_u64..).zip(series) {
            let around = reach.around(index, len);
            let (start, end) = (around.start as usize, around.end as usize);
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
        let Self { reduction, window, center, min_periods } = self;
        write!(f, "rolling {reduction} window={window} center={center} min_periods={min_periods}")
    }
}

/// What a reduction keeps of the valid values in a window. They leave in the order of their entry.
trait WindowState {
    fn enter(&mut self, value: f64);

    fn leave(&mut self, value: f64);

    /// The reduction of the `valid` values that are in the window, of which there is at least one.
    fn result(&self, valid: u64) -> f64;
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
