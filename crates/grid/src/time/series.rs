//! The values of a time coordinate, in a few bytes if they are evenly spaced.
//!
//! Every queued job's plan holds them, and 45 years of hours would otherwise take 3 MB a job.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

/// The stored values of a time coordinate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RawTimes {
    /// Integers of any width.
    Ints(Vec<i64>),
    /// Floats of any width.
    Floats(Vec<f64>),
}

/// One stored value of a coordinate.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum NumericLabel {
    /// An integer of any width.
    Int(i64),
    /// A float of any width.
    Float(f64),
}

/// The stored values: an arithmetic progression if they are exactly one, and otherwise a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum TimeValues {
    Ints { first: i64, step: i64, count: u64 },
    Floats { first: f64, step: f64, count: u64 },
    Uneven(Arc<RawTimes>),
}

impl TimeValues {
    pub fn new(raw: RawTimes) -> Self {
        let even = Self::continuing_first_step(&raw);
        let listed = Self::Uneven(raw.into());
        even.filter(|even| (0..even.count()).all(|index| even.get(index) == listed.get(index)))
            .unwrap_or(listed)
    }

    /// The evenly spaced values that start as `raw` does. `None` if it has fewer than two.
    fn continuing_first_step(raw: &RawTimes) -> Option<Self> {
        Some(match raw {
            RawTimes::Ints(values) => {
                let &[first, second] = values.first_chunk()?;
                Self::Ints { first, step: second.wrapping_sub(first), count: values.len() as u64 }
            }
            RawTimes::Floats(values) => {
                let &[first, second] = values.first_chunk()?;
                Self::Floats { first, step: second - first, count: values.len() as u64 }
            }
        })
    }

    pub fn count(&self) -> u64 {
        match self {
            Self::Ints { count, .. } | Self::Floats { count, .. } => *count,
            Self::Uneven(raw) => match &**raw {
                RawTimes::Ints(values) => values.len() as u64,
                RawTimes::Floats(values) => values.len() as u64,
            },
        }
    }

    pub fn has_integers(&self) -> bool {
        match self {
            Self::Ints { .. } => true,
            Self::Floats { .. } => false,
            Self::Uneven(raw) => matches!(**raw, RawTimes::Ints(_)),
        }
    }

    /// The values at `indices`, listed.
    pub fn slice(&self, indices: &Range<u64>) -> RawTimes {
        self.take(indices.clone())
    }

    /// The values at `indices`, which may have gaps, listed.
    pub fn take(&self, indices: impl Iterator<Item = u64>) -> RawTimes {
        let (mut integers, mut floats) = (Vec::new(), Vec::new());
        for index in indices {
            match self.get(index) {
                NumericLabel::Int(value) => integers.push(value),
                NumericLabel::Float(value) => floats.push(value),
            }
        }
        if self.has_integers() { RawTimes::Ints(integers) } else { RawTimes::Floats(floats) }
    }

    pub fn get(&self, index: u64) -> NumericLabel {
        match self {
            Self::Ints { first, step, .. } => {
                NumericLabel::Int(first.wrapping_add(step.wrapping_mul(index as i64)))
            }
            Self::Floats { first, step, .. } => NumericLabel::Float(first + step * index as f64),
            Self::Uneven(raw) => match &**raw {
                RawTimes::Ints(values) => NumericLabel::Int(values[index as usize]),
                RawTimes::Floats(values) => NumericLabel::Float(values[index as usize]),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_exactly_even_is_not_listed() {
        let is_listed = |raw| matches!(TimeValues::new(raw), TimeValues::Uneven(_));
        assert!(!is_listed(RawTimes::Ints((0..400_000).map(|hour| 7 + 3600 * hour).collect())));
        assert!(!is_listed(RawTimes::Floats(vec![0.5, 0.75, 1.0])));
        assert!(is_listed(RawTimes::Ints(vec![0, 1, 2, 4])));
        assert!(is_listed(RawTimes::Floats(vec![0.0, 0.1, 0.2, 0.3])));
    }
}
