//! The variance of a moving window, from exact sums: (n Σx² - (Σx)²) / n² (journal 1522).
//!
//! All values of a series are whole multiples of one power of two. As such they usually fit in 128
//! bits, and their squares in 256. Integers of any length take the other series. Either way the
//! numerator is exact, so a result does not depend on which values lie outside its window.

use num_bigint::BigInt;

use super::window_state::WindowState;

/// An integer in which the sums are kept.
pub(super) trait Integer: Default {
    /// `mantissa` times 2 to the power of `shift`.
    fn of(mantissa: i64, shift: u32) -> Self;

    /// Adds `other`, or subtracts it.
    fn add(&mut self, other: &Self, subtracts: bool);

    /// The square of a value or of a sum of values.
    fn squared(&self) -> Self;

    fn times(&self, factor: u64) -> Self;

    /// The leading 64 bits of a positive number, and the number of all its bits.
    fn leading_bits(&self) -> (u64, u32);
}

/// An integer of 256 bits in two's complement, of which only those that fit in 128 are squared.
#[derive(Default)]
pub(super) struct I256 {
    high: u128,
    low: u128,
}

impl Integer for I256 {
    fn of(mantissa: i64, shift: u32) -> Self {
        let low = i128::from(mantissa) << shift;
        Self { high: (low >> 127) as u128, low: low as u128 }
    }

    fn add(&mut self, other: &Self, subtracts: bool) {
        let carry;
        if subtracts {
            (self.low, carry) = self.low.overflowing_sub(other.low);
            self.high = self.high.wrapping_sub(other.high).wrapping_sub(carry.into());
        } else {
            (self.low, carry) = self.low.overflowing_add(other.low);
            self.high = self.high.wrapping_add(other.high).wrapping_add(carry.into());
        }
    }

    fn squared(&self) -> Self {
        let magnitude = (self.low as i128).unsigned_abs();
        let (low, high) = magnitude.carrying_mul(magnitude, 0);
        Self { high, low }
    }

    fn times(&self, factor: u64) -> Self {
        let (low, carry) = self.low.carrying_mul(factor.into(), 0);
        Self { high: self.high * u128::from(factor) + carry, low }
    }

    fn leading_bits(&self) -> (u64, u32) {
        let (top, rest, bits) =
            if self.high == 0 { (self.low, 0, 128) } else { (self.high, self.low, 256) };
        let zeros = top.leading_zeros();
        let leading = top.unbounded_shl(zeros) | rest.unbounded_shr(128 - zeros);
        ((leading >> 64) as u64, bits - zeros)
    }
}

impl Integer for BigInt {
    fn of(mantissa: i64, shift: u32) -> Self {
        Self::from(mantissa) << shift
    }

    fn add(&mut self, other: &Self, subtracts: bool) {
        if subtracts { *self -= other } else { *self += other }
    }

    fn squared(&self) -> Self {
        self * self
    }

    fn times(&self, factor: u64) -> Self {
        self * factor
    }

    fn leading_bits(&self) -> (u64, u32) {
        let leading: Self = (self << 64) >> self.bits();
        (leading.iter_u64_digits().next().unwrap_or(0), self.bits() as u32)
    }
}

/// A finite `value` that is not 0, as an odd integer times 2 to a power.
fn decompose(value: f64) -> (i64, i32) {
    const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
    let bits = value.abs().to_bits();
    let (biased, fraction) = (bits >> FRACTION_BITS, bits & ((1 << FRACTION_BITS) - 1));
    let mantissa = fraction | u64::from(biased > 0) << FRACTION_BITS;
    let odd = (mantissa >> mantissa.trailing_zeros()) as i64;
    let exponent = biased.max(1) as i32 - 1075 + mantissa.trailing_zeros() as i32;
    (if value < 0.0 { -odd } else { odd }, exponent)
}

/// The greatest power of two of which all finite `values` are multiples, and whether the sum of any
/// `window` of those multiples fits in 127 bits.
pub(super) fn unit_of(values: &[f64], window: u64) -> (i32, bool) {
    let (mut lowest, mut highest) = (f64::MAX_EXP, -1074);
    for &value in values.iter().filter(|value| value.is_finite() && **value != 0.0) {
        let (odd, exponent) = decompose(value);
        lowest = lowest.min(exponent);
        highest = highest.max(exponent + odd.unsigned_abs().ilog2() as i32 + 1);
    }
    (lowest, highest - lowest + (window.max(1).ilog2() as i32) < 127)
}

/// The sums of the values in a window and of their squares.
#[derive(Default)]
pub(super) struct Moments<I> {
    sum: I,
    squares: I,
    infinities: u64,
    /// The power of two in which values are counted.
    unit: i32,
    ddof: u64,
    takes_root: bool,
}

impl<I: Integer> Moments<I> {
    pub fn new(unit: i32, ddof: u64, takes_root: bool) -> Self {
        Self { unit, ddof, takes_root, ..Self::default() }
    }

    fn change(&mut self, value: f64, leaves: bool) {
        if value.is_infinite() {
            self.infinities = if leaves { self.infinities - 1 } else { self.infinities + 1 };
        } else if value != 0.0 {
            let (odd, exponent) = decompose(value);
            let term = I::of(odd, (exponent - self.unit) as u32);
            self.sum.add(&term, leaves);
            self.squares.add(&term.squared(), leaves);
        }
    }
}

impl<I: Integer> WindowState for Moments<I> {
    fn enter(&mut self, value: f64) {
        self.change(value, false);
    }

    fn leave(&mut self, value: f64) {
        self.change(value, true);
    }

    fn result(&self, valid: u64) -> f64 {
        if self.infinities > 0 || valid <= self.ddof {
            return f64::NAN;
        }
        let mut numerator = self.squares.times(valid);
        numerator.add(&self.sum.squared(), true);
        let (leading, bits) = numerator.leading_bits();
        let quotient = leading as f64 / (valid as f64 * (valid - self.ddof) as f64);
        let variance = libm::scalbn(quotient, bits as i32 - 64 + 2 * self.unit);
        if self.takes_root { variance.sqrt() } else { variance }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn variance<I: Integer>(values: &[f64], unit: i32) -> f64 {
        let mut moments = Moments::<I>::new(unit, 0, false);
        for &value in values {
            moments.enter(value);
        }
        moments.leave(values[0]);
        moments.result(values.len() as u64 - 1)
    }

    proptest! {
        #[test]
        fn any_unit_and_either_integer_give_the_same_bits(
            terms in prop::collection::vec((-1.0..1.0_f64, 0..64), 2..40),
        ) {
            let values: Vec<_> = terms.iter().map(|&(x, power)| libm::scalbn(x, power)).collect();
            let (unit, fits) = unit_of(&values, values.len() as u64);
            prop_assume!(fits);
            let narrow = variance::<I256>(&values, unit);
            prop_assert_eq!(narrow.to_bits(), variance::<BigInt>(&values, -1074).to_bits());
        }
    }

    #[test]
    fn a_large_mean_cancels_exactly() {
        let values = [7e20, 1e15 + 1.0, 1e15 + 2.0, 1e15 + 3.0, 1e15 + 4.0];
        assert_eq!(variance::<I256>(&values, 0).to_bits(), 1.25_f64.to_bits());
    }
}
