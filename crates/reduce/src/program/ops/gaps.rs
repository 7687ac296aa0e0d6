//! Filling the gaps in a series, as xarray's `ffill`, `bfill` and `interpolate_na` do.

use std::iter::repeat_n;

use gridshift_grid::{index::total, keyword_enum};
use serde::{Deserialize, Serialize};

use crate::Window;

/// Gives up to `limit` missing values in a row the last valid one before them.
pub(super) fn repeat_last<'a>(values: impl Iterator<Item = &'a mut f64>, limit: u64) {
    let (mut last_valid, mut left) = (f64::NAN, 0);
    for value in values {
        if !value.is_nan() {
            (last_valid, left) = (*value, limit);
        } else if left > 0 {
            (*value, left) = (last_valid, left - 1);
        }
    }
}

keyword_enum! {
    /// How a missing value is made of the valid ones on both sides of its gap.
    #[serde(rename_all = "snake_case")]
    InterpolationMethod as "interpolation method" {
        Linear = "linear",
        Nearest = "nearest",
    }
}

/// Fills each gap that has a valid value on both sides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Interpolation {
    /// How to fill.
    pub method: InterpolationMethod,
    /// The distances between neighbouring labels, each with how often it occurs in a row.
    /// An entry that occurs 0 times is the first label, on whose rounding a tie depends.
    pub steps: Vec<(f64, u64)>,
    /// Only so many values at the start of each gap are filled.
    pub limit: Option<u64>,
    /// A gap is left as it is if the labels on its two sides lie further apart than this.
    pub max_gap: Option<f64>,
}

impl Interpolation {
    /// Whether the labels of a series of `len` values rise, and there is one for each.
    pub(super) fn is_valid(&self, len: u64) -> bool {
        self.steps.iter().all(|&(step, count)| step > 0.0 || count == 0)
            && total(self.steps.iter().map(|(_, count)| *count)) == len.saturating_sub(1)
    }

    /// Any part of a series is like the whole only if all steps are equal.
    pub(super) fn reach(&self) -> Option<Window> {
        let [(step, count)] = self.steps[..] else { return None };
        let steps = ((self.max_gap? / step).ceil() as u64).min(count);
        Some(Window { before: steps, after: steps })
    }

    /// The most that [`apply`](Self::apply) allocates for a series of `len` values.
    pub(super) fn work_bytes(len: u64) -> u64 {
        8 * len
    }

    pub(super) fn apply(&self, series: &mut [f64]) {
        let steps = self.steps.iter().flat_map(|&(step, count)| repeat_n(step, count as usize));
        // The distance of each missing value from the last valid one.
        let mut offsets = Vec::with_capacity(series.len());
        let first_label = self.steps.first().filter(|(_, count)| *count == 0);
        let mut last_valid_label = first_label.map(|(label, _)| *label);
        for (at, step) in (1..series.len()).zip(steps) {
            let span = offsets.last().unwrap_or(&0.0) + step;
            if series[at].is_nan() {
                offsets.push(span);
                continue;
            }
            let start = at - offsets.len();
            let ends = [series[start - 1], series[at]];
            if !ends[0].is_nan() && self.max_gap.is_none_or(|max_gap| span <= max_gap) {
                let filled = offsets.iter().take(self.limit.unwrap_or(u64::MAX) as usize);
                for (value, &offset) in series[start..].iter_mut().zip(filled) {
                    *value = self.between(ends, last_valid_label.unwrap_or(0.0), offset, span);
                }
            }
            offsets.clear();
            last_valid_label = last_valid_label.map(|label| label + span);
        }
    }

    /// The value at `offset` from the first of two, which lie at `label` and `span` further. Infinities
    /// give what they do in `numpy.interp`.
    #[allow(clippy::float_cmp)]
    fn between(&self, [first, last]: [f64; 2], label: f64, offset: f64, span: f64) -> f64 {
        if self.method == InterpolationMethod::Nearest {
            let middle = label.midpoint(label + span); // As SciPy rounds it.
            return if label + offset <= middle { first } else { last };
        }
        let slope = (last - first) / span;
        match slope * offset + first {
            value if !value.is_nan() => value,
            _ if first == last => first,
            _ => slope * (offset - span) + last,
        }
    }
}
