//! Dividing exact sums by their counts in floating point, wherever that provably rounds only once.
//!
//! This is Ziv's strategy: a quick estimate with an error bound, and exact arithmetic for the few
//! cells whose rounding the bound leaves open (journal 1500).

use super::{Superaccumulators, two_sum};
use crate::simd::{InstructionSet, vectorised};

/// Far more than the relative error of the correction to a quotient, which is rounded twice.
const CORRECTION_MARGIN: f64 = 1e-12;

impl Superaccumulators {
    /// The same as [`ExactSum::divided_by`](super::ExactSum::divided_by) of the
    /// [`total`](Self::total), and usually faster.
    #[inline]
    pub fn total_divided_by(&self, cell: usize, divisor: u64) -> f64 {
        let quick = match &self.levels[..] {
            _ if !self.is_in_two_levels(cell) => f64::NAN,
            [] => 0.0,
            [sums] => quotient(sums[cell], divisor),
            [high, low, ..] => quotient_of_pair(high[cell], low[cell], divisor),
        };
        if quick.is_nan() { self.total(cell).divided_by(divisor) } else { quick }
    }

    /// Writes [`Self::total_divided_by`] of the cells from `first_cell` on, each divided by the
    /// `divisor` of its count.
    #[inline]
    pub fn write_quotients(
        &self,
        first_cell: usize,
        counts: &[u64],
        divisor: impl Fn(u64) -> u64,
        out: &mut [f64],
    ) {
        let has_open_cells = vectorised!(InstructionSet::best(), |_simd| {
            let places = out.iter_mut().zip(counts);
            match &self.levels[..] {
                [] => out.fill(0.0),
                [sums] => {
                    for ((place, &count), &sum) in places.zip(&sums[first_cell..]) {
                        *place = quotient(sum, divisor(count));
                    }
                }
                [high, low, ..] => {
                    let pairs = high[first_cell..].iter().zip(&low[first_cell..]);
                    for ((place, &count), (&high, &low)) in places.zip(pairs) {
                        *place = quotient_of_pair(high, low, divisor(count));
                    }
                }
            }
            out.iter().fold(false, |is_open, place| is_open | place.is_nan())
        });
        if has_open_cells || self.levels.len() > 2 || !self.overflow.is_unused() {
            for ((place, &count), cell) in out.iter_mut().zip(counts).zip(first_cell..) {
                if place.is_nan() || !self.is_in_two_levels(cell) {
                    *place = self.total(cell).divided_by(divisor(count));
                }
            }
        }
    }

    #[inline]
    fn is_in_two_levels(&self, cell: usize) -> bool {
        self.levels.iter().skip(2).all(|level| level[cell] == 0.0) && self.overflow.is_zero(cell)
    }
}

/// IEEE 754 division of two exact operands is rounded once. NaN if `divisor` may be no float.
#[inline(always)]
fn quotient(sum: f64, divisor: u64) -> f64 {
    if divisor >> f64::MANTISSA_DIGITS == 0 { sum / divisor as f64 } else { f64::NAN }
}

/// The float nearest to `(high + low) / divisor`, or NaN if that is not proved.
#[inline(always)]
fn quotient_of_pair(high: f64, low: f64, divisor: u64) -> f64 {
    let ((sum, error), count) = (two_sum(high, low), divisor as f64);
    let estimate = quotient(sum, divisor);
    // The remainder of a division is always a float.
    let (remainder, lost) = two_sum(estimate.mul_add(-count, sum), error);
    let correction = remainder / count;
    let is_exact = (lost == 0.0) & (correction.mul_add(count, -remainder) == 0.0);
    let margin = correction * CORRECTION_MARGIN;
    let is_clear = (estimate + (correction - margin)).eq(&(estimate + (correction + margin)));
    let is_moderate = (1e-250 < sum.abs()) & (sum.abs() < 1e250) & (error.abs() < 1e250);
    let proved = if is_moderate & (is_exact | is_clear) { estimate + correction } else { f64::NAN };
    if error == 0.0 { estimate } else { proved }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::values::decode::ValueRange;

    /// Terms of a few bits at places near the end of a mantissa make ties, and near ties.
    fn term() -> impl Strategy<Value = f64> {
        let place = prop_oneof![-2..3, -56..-50, -110..-100, -200..0];
        prop_oneof![(-9..10, place).prop_map(|(m, e)| f64::from(m) * 2f64.powi(e)), -4.0..4.0]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(50_000))]
        #[test]
        fn quick_quotients_have_the_bits_of_exact_ones(
            terms in prop::collection::vec(term(), 0..5),
            scale in prop_oneof![Just(0), -1020..1018],
            count in prop_oneof![1..9_u64, 1..10_000_u64, 1..u64::MAX],
        ) {
            let mut sums = Superaccumulators::new(ValueRange::F64, 1);
            for term in terms {
                sums.add_one(0, term * 2f64.powi(scale));
            }
            let (exact, mut quick) = (sums.total(0).divided_by(count).to_bits(), [0.0]);
            sums.write_quotients(0, &[count], |count| count, &mut quick);
            prop_assert_eq!(quick[0].to_bits(), exact);
            prop_assert_eq!(sums.total_divided_by(0, count).to_bits(), exact);
            if let Some(narrow) = sums.narrow_total(0) {
                prop_assert_eq!(narrow.divided_by(count).to_bits(), exact);
            }
        }
    }
}
