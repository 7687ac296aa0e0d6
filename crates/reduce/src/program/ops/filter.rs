//! A filter with a finite impulse response: the weighted sum of the window around each element.

use serde::{Deserialize, Serialize};

use crate::{
    Window,
    simd::{InstructionSet, vectorised},
};

/// The neighbouring results whose sums are kept in registers.
const STRIP: usize = 32;
/// The most weights of a filter. Each task lists them.
const MAX_WEIGHTS: usize = 1 << 16;

/// The sum of each value of a window times its weight. The terms are added in order, in `float64`, with
/// fused multiply-adds. A window that has a missing value, or reaches beyond the series, gives NaN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// The weight of each element of a window, from the first to the last.
    pub weights: Vec<f64>,
    /// How many of a window's elements lie after the one that it belongs to.
    pub after: u64,
}

impl Filter {
    pub(super) fn is_valid(&self) -> bool {
        self.after < self.weights.len() as u64 && self.weights.len() <= MAX_WEIGHTS
    }

    pub(super) fn reach(&self) -> Window {
        Window {
            before: (self.weights.len() as u64).saturating_sub(self.after + 1),
            after: self.after,
        }
    }

    /// Filters each column of a `table` with rows of this `width`.
    pub(super) fn apply(&self, table: &mut [f64], width: usize) {
        let len = table.len().saturating_sub((self.weights.len() - 1) * width);
        // Each sum first takes the place of its window's first value, which no later window needs.
        vectorised!(InstructionSet::best(), |_simd| {
            for start in (0..len / STRIP).map(|strip| strip * STRIP) {
                self.replace::<STRIP>(&mut table[start..], width);
            }
            for start in len / STRIP * STRIP..len {
                self.replace::<1>(&mut table[start..], width);
            }
        });
        let first = (self.reach().before as usize * width).min(table.len());
        table.copy_within(..len, first);
        table[..first].fill(f64::NAN);
        table[first + len..].fill(f64::NAN);
    }

    /// Replaces the first `N` of `values` with the sums of the windows that begin there.
    #[inline(always)]
    fn replace<const N: usize>(&self, values: &mut [f64], width: usize) {
        let mut sums = [0.0; N];
        for (row, weight) in self.weights.iter().enumerate() {
            let values = &values[row * width..][..N];
            for lane in 0..N {
                sums[lane] = weight.mul_add(values[lane], sums[lane]);
            }
        }
        values[..N].copy_from_slice(&sums);
    }
}
