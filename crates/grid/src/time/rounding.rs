//! Times that are stored as floats, rounded as cftime's `num2date` rounds them.
//!
//! A microsecond decides the day of a time that lies at midnight, so this is done to the bit.

use super::{CalendarNanos, MICROSECOND, NumericLabel, SECOND, Times};

/// The significant bits of an x86 `long double`, in which cftime multiplies.
const LONG_DOUBLE_BITS: i32 = 64;
/// A cap on right shifts, which avoids overflow. Any longer shift gives the same result.
const MAX_SHIFT_BITS: i32 = 100;

impl Times {
    /// The most by which storing the times as floats may have moved them. A model that adds up its
    /// steps is off by several last bits, so this is at least a millisecond, unless all are exact.
    pub fn rounding_nanos(&self, is_single_precision: bool) -> i128 {
        let epsilon = if is_single_precision { f32::EPSILON.into() } else { f64::EPSILON } / 2.0;
        let is_rounded = |index: &u64| matches!(self.raw.get(*index), NumericLabel::Float(value) if value.fract() != 0.0 || value.abs() * epsilon > 1.0);
        let rounding =
            |index| ((self.rough_offset(index).abs() * epsilon) as i128).max(1000 * MICROSECOND);
        (0..self.count()).filter(is_rounded).map(rounding).max().unwrap_or(0)
    }
}

/// `value` of `unit`, to the nearest microsecond, or to a whole second that is less than a
/// microsecond away. `unit` is a whole number of microseconds, and the time fits [`CalendarNanos`].
pub(super) fn as_cftime(value: f64, unit: CalendarNanos) -> CalendarNanos {
    let (significand, exponent) = decompose(value);
    let exact = significand * (unit / MICROSECOND);
    let bits = (i128::BITS - exact.unsigned_abs().leading_zeros()) as i32;
    let dropped = (bits - LONG_DOUBLE_BITS).max(0);
    let (product, exponent) = (shift_to_even(exact, dropped), exponent + dropped);
    if exponent >= 0 {
        return (product << exponent) * MICROSECOND;
    }
    let shift = (-exponent).min(MAX_SHIFT_BITS);
    let nearest = shift_to_even(product, shift) * MICROSECOND;
    match nearest.rem_euclid(SECOND) {
        MICROSECOND if unit >= SECOND => (product >> shift) * MICROSECOND,
        past if unit >= SECOND && past == SECOND - MICROSECOND => {
            -(-product >> shift) * MICROSECOND
        }
        _ => nearest,
    }
}

/// The integers for which a finite `value` is `significand * 2^exponent`.
fn decompose(value: f64) -> (i128, i32) {
    let (biased, fraction) = (value.to_bits() >> 52 & 0x7ff, value.to_bits() & ((1 << 52) - 1));
    let magnitude = i128::from(fraction | u64::from(biased > 0) << 52);
    (if value < 0.0 { -magnitude } else { magnitude }, biased.max(1) as i32 - 1075)
}

/// `number / 2^bits`, to the nearest integer. A tie goes to the even one.
fn shift_to_even(number: i128, bits: i32) -> i128 {
    let floor = number >> bits;
    let twice_the_rest = 2 * (number - (floor << bits));
    floor + i128::from(twice_the_rest + (floor & 1) > 1 << bits)
}
