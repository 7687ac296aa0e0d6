//! An exact number, and the one place where it is rounded.

use num_bigint::{BigInt, Sign};
use smallvec::SmallVec;

pub(super) const POSITIVE_INFINITY: u8 = 1;
pub(super) const NEGATIVE_INFINITY: u8 = 2;

/// A sum can exceed every float. So a stored term of at least 2 to this power has only 52 bits, and its
/// lowest bit says whether it has been divided by 2 to the power of [`SCALE_BITS`] (journal 1743).
const MIN_FLAGGED_EXPONENT: i32 = f64::MAX_EXP - SCALE_BITS;
const SCALE_BITS: i32 = 64;

/// If a `term` of [`ExactSum::into_terms`] stands for more than any float, two factors of that number.
pub(super) fn factors_of_scaled(term: f64) -> Option<(f64, f64)> {
    let power_of_two = |exponent: i32| f64::from_bits(((exponent + 1023) as u64) << 52);
    let is_flagged = (power_of_two(MIN_FLAGGED_EXPONENT)..f64::INFINITY).contains(&term.abs());
    (is_flagged && term.to_bits() & 1 == 1)
        .then(|| (f64::from_bits(term.to_bits() - 1), power_of_two(SCALE_BITS)))
}

/// The digits of an integer in base 2^32, lowest first.
pub(super) type Digits = SmallVec<[u32; 24]>;

/// One exact number: `digits * 2^exponent`. The highest digit is not zero.
pub(crate) struct ExactSum {
    pub is_negative: bool,
    pub digits: Digits,
    pub exponent: i32,
    /// Flags for the infinities that were added. With any, the digits do not matter.
    pub infinities: u8,
}

impl ExactSum {
    /// The canonical form of a number in two's complement: no zero digit at either end.
    pub(super) fn from_twos_complement(mut digits: Digits, exponent: i32, infinities: u8) -> Self {
        let is_negative = digits.last().is_some_and(|top| top >> 31 == 1);
        let zeros = digits.iter().take_while(|&&digit| digit == 0).count();
        digits.drain(..zeros);
        if is_negative {
            digits.iter_mut().for_each(|digit| *digit = !*digit);
            // The lowest digit was not zero, so this does not carry.
            digits[0] += 1;
        }
        digits.truncate(digits.iter().rposition(|&digit| digit != 0).map_or(0, |top| top + 1));
        let exponent = if digits.is_empty() { 0 } else { exponent + 32 * zeros as i32 };
        ExactSum { is_negative, digits, exponent, infinities }
    }

    /// The number `integer * 2^exponent`.
    pub fn from_integer(integer: &BigInt, exponent: i32) -> Self {
        let digits = integer.iter_u32_digits().collect();
        ExactSum { is_negative: integer.sign() == Sign::Minus, digits, exponent, infinities: 0 }
    }

    /// The signed digits as an integer, without the exponent. `None` if an infinity was added.
    pub fn integer(&self) -> Option<BigInt> {
        let sign = if self.is_negative { Sign::Minus } else { Sign::Plus };
        (self.infinities == 0).then(|| BigInt::from_slice(sign, &self.digits))
    }

    /// Floats that add up to the number exactly, and then zeros. Each takes its next 53 bits, unless it
    /// is [very large](MIN_FLAGGED_EXPONENT).
    pub fn into_terms(mut self) -> impl Iterator<Item = f64> {
        let infinities =
            [(POSITIVE_INFINITY, f64::INFINITY), (NEGATIVE_INFINITY, f64::NEG_INFINITY)];
        let added = infinities.map(|(flag, term)| (self.infinities & flag != 0).then_some(term));
        let next_term = move || {
            let len = self.digits.iter().rposition(|&digit| digit != 0).map_or(0, |top| top + 1);
            let first = len.saturating_sub(3);
            let high = &mut self.digits[first..len];
            let top = high.iter().rev().fold(0, |top, &digit| top << 32 | u128::from(digit));
            let Some(highest_bit) = top.checked_ilog2() else { return 0.0 };
            let exponent = self.exponent + 32 * first as i32;
            let [has_flag, is_scaled] = [MIN_FLAGGED_EXPONENT, f64::MAX_EXP]
                .map(|least| exponent + highest_bit as i32 >= least);
            let bits = f64::MANTISSA_DIGITS - u32::from(has_flag);
            let rest = top & ((1 << (highest_bit + 1).saturating_sub(bits)) - 1);
            for (place, digit) in high.iter_mut().enumerate() {
                *digit = (rest >> (32 * place)) as u32;
            }
            let shift = top.leading_zeros();
            let exponent = exponent - shift as i32 - SCALE_BITS * i32::from(is_scaled);
            let magnitude = round((top - rest) << shift, exponent);
            let magnitude = f64::from_bits(magnitude.to_bits() | u64::from(is_scaled));
            if self.is_negative { -magnitude } else { magnitude }
        };
        added.into_iter().flatten().chain(std::iter::repeat_with(next_term))
    }

    /// The quotient, rounded once: the nearest float for a divisor of 1, and within an ulp for any
    /// other. The divisor must not be 0.
    pub fn divided_by(&self, divisor: u64) -> f64 {
        match self.infinities {
            0 if self.digits.is_empty() => return 0.0,
            0 => {}
            POSITIVE_INFINITY => return f64::INFINITY,
            NEGATIVE_INFINITY => return f64::NEG_INFINITY,
            _ => return f64::NAN,
        }
        let (low, high) = self.digits.split_at(self.digits.len().saturating_sub(4));
        let top = high.iter().rev().fold(0, |top, &digit| top << 32 | u128::from(digit));
        let has_more = low.iter().any(|&digit| digit != 0);
        let magnitude = divide(top, has_more, self.exponent + 32 * low.len() as i32, divisor);
        if self.is_negative { -magnitude } else { magnitude }
    }
}

/// The rounded quotient of `top * 2^exponent`, which is not 0 and `has_more` bits below those or not.
#[inline]
pub(super) fn divide(top: u128, has_more: bool, exponent: i32, divisor: u64) -> f64 {
    let shift = top.leading_zeros();
    let (quotient, remainder) =
        num_traits::Euclid::div_rem_euclid(&(top << shift), &divisor.into());
    round(quotient | u128::from(remainder != 0 || has_more), exponent - shift as i32)
}

/// The float nearest to `integer * 2^exponent`, ties to even. `integer` has at least 64 bits.
fn round(integer: u128, exponent: i32) -> f64 {
    let excess = (integer.ilog2() + 1 - f64::MANTISSA_DIGITS) as i32;
    let dropped = excess.max(-1074 - exponent) as u32;
    let halves = integer.unbounded_shr(dropped - 1);
    let is_past_half = halves.unbounded_shl(dropped - 1) != integer;
    let rounds_up = halves & 1 == 1 && (is_past_half || halves & 2 == 2);
    let mantissa = (halves >> 1) as u64 + u64::from(rounds_up);
    // The hidden bit carries into the exponent, which is right for subnormals and overflow too.
    let steps = (exponent + dropped as i32 + 1074).min(2046) as u64;
    f64::from_bits(((steps << 52) + mantissa).min(f64::INFINITY.to_bits()))
}
