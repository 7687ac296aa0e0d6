//! A coordinate's labels as plain numbers, for reductions whose result is one of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Dtype, Labels, RawTimes,
    time::series::{NumericLabel, TimeValues},
};

/// The labels of consecutive indices of a dimension. Dates are the numbers that the source stores,
/// in its units. Evenly spaced labels take a few bytes, however many there are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NumericLabels {
    /// The source index of the first label.
    first: u64,
    series: TimeValues,
    needs_cftime: bool,
}

impl NumericLabels {
    /// The `labels` at `indices`. `None` for text, and for integers that `int64` with a fill value
    /// cannot hold.
    pub fn new(labels: &Labels, indices: &Range<u64>) -> Option<Self> {
        let raw = match labels {
            Labels::Text(_) => return None,
            Labels::Times(times) => times.raw.slice(indices),
            Labels::Floats { values, .. } => {
                RawTimes::Floats(values[indices.start as usize..indices.end as usize].to_vec())
            }
            Labels::Integers(values) => {
                let label =
                    |index| i64::try_from(values.get(index)).ok().filter(|&value| value > i64::MIN);
                RawTimes::Ints(indices.clone().map(label).collect::<Option<_>>()?)
            }
        };
        let needs_cftime = matches!(labels, Labels::Times(times) if !times.is_datetime64);
        Some(NumericLabels { first: indices.start, series: TimeValues::new(raw), needs_cftime })
    }

    /// The labels at `indices`, which must be among these.
    #[must_use]
    pub fn within(&self, indices: &Range<u64>) -> Self {
        let raw = self.series.slice(&(indices.start - self.first..indices.end - self.first));
        NumericLabels { first: indices.start, series: TimeValues::new(raw), ..*self }
    }

    /// The label at a source index, if it is one of these.
    pub fn get(&self, index: u64) -> Option<NumericLabel> {
        let index = index.checked_sub(self.first).filter(|&index| index < self.series.count())?;
        Some(self.series.get(index))
    }

    /// Whether the labels are dates that xarray decodes with cftime, which has no missing date.
    pub fn needs_cftime(&self) -> bool {
        self.needs_cftime
    }

    /// `int64` or `float64`.
    pub fn dtype(&self) -> Dtype {
        if self.series.has_integers() { Dtype::I64 } else { Dtype::F64 }
    }
}
