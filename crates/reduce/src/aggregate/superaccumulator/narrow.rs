//! Exact arithmetic in 128 bits, which is enough for the usual variance and allocates nothing.

use num_traits::Float;

use super::exact_sum::divide;

/// The number `integer * 2^exponent`. An operation gives `None` if its result might not fit.
#[derive(Clone, Copy)]
pub(crate) struct NarrowSum {
    integer: i128,
    exponent: i32,
}

impl NarrowSum {
    pub const ZERO: Self = Self { integer: 0, exponent: 0 };
    /// The most bits of a magnitude. Two such numbers can be added without overflow.
    const MAX_BITS: u32 = 126;

    /// A finite `value`.
    #[inline]
    pub fn of(value: f64) -> Self {
        let (mantissa, exponent, sign) = value.integer_decode();
        let zeros = mantissa.trailing_zeros() % u64::BITS;
        let integer = (mantissa >> zeros) as i64 * i64::from(sign);
        Self { integer: integer.into(), exponent: i32::from(exponent) + zeros as i32 }
    }

    #[inline]
    pub fn of_count(count: u64) -> Self {
        Self { integer: count.into(), exponent: 0 }
    }

    #[inline]
    fn bits(self) -> u32 {
        u128::BITS - self.integer.unsigned_abs().leading_zeros()
    }

    #[inline]
    pub fn plus(self, other: Self) -> Option<Self> {
        if self.integer == 0 || other.integer == 0 {
            return Some(if self.integer == 0 { other } else { self });
        }
        let (fine, coarse) =
            if self.exponent < other.exponent { (self, other) } else { (other, self) };
        let shift = coarse.exponent.abs_diff(fine.exponent);
        (fine.bits().max(coarse.bits() + shift) <= Self::MAX_BITS)
            .then(|| Self { integer: fine.integer + (coarse.integer << shift), ..fine })
    }

    #[inline]
    pub fn minus(self, other: Self) -> Option<Self> {
        self.plus(Self { integer: -other.integer, ..other })
    }

    #[inline]
    pub fn times(self, other: Self) -> Option<Self> {
        (self.bits() + other.bits() <= Self::MAX_BITS).then(|| Self {
            integer: self.integer * other.integer,
            exponent: self.exponent + other.exponent,
        })
    }

    /// The float nearest to the quotient. The divisor must not be 0.
    #[inline]
    pub fn divided_by(self, divisor: u64) -> f64 {
        if self.integer == 0 {
            return 0.0;
        }
        let magnitude = divide(self.integer.unsigned_abs(), false, self.exponent, divisor);
        if self.integer < 0 { -magnitude } else { magnitude }
    }
}
