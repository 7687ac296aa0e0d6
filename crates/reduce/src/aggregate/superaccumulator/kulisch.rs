//! Kulisch accumulators: for each cell, one fixed-point number wide enough for any sum.
//!
//! The number is in two's complement, in digits of 32 bits, lowest first. Adding to it is scalar
//! code, which is fast enough because the floating-point expansions in front let few terms through.

use num_traits::Float;

use super::exact_sum::{Digits, ExactSum, NEGATIVE_INFINITY, POSITIVE_INFINITY};
use crate::{
    Error,
    aggregate::{BAD_STATE, column::take_bytes},
    values::{decode::ValueRange, key::unaligned},
};

/// Bits above the greatest term: 63 for the number of terms, and one for the sign.
const HEADROOM_BITS: i32 = 64;
/// The flags, the first digit's place and the number of digits, in an encoded sum.
const HEADER_BYTES: usize = 3;

/// The digits that a sum of values in some [`ValueRange`] can have.
#[derive(Clone, Copy, Debug)]
pub(super) struct DigitRange {
    /// The lowest digit counts in units of 2 to this power. It is a multiple of 32.
    exponent: i32,
    len: usize,
}

impl DigitRange {
    pub fn of(range: ValueRange) -> Self {
        let exponent = range.lowest_bit.div_euclid(32) * 32;
        let bits = (range.highest_bit + HEADROOM_BITS - exponent) as usize;
        DigitRange { exponent, len: bits.div_ceil(32) }
    }

    /// One cell's digits and its flags for infinities.
    pub fn memory_bytes(self) -> usize {
        4 * self.len + 1
    }

    pub fn max_encoded_bytes(self) -> usize {
        4 * self.len + HEADER_BYTES
    }

    /// Whether `value` is finite and has no bit below the lowest digit.
    #[inline(always)]
    pub fn holds(self, value: f64) -> bool {
        // All of this is in 64-bit lanes, which `integer_decode` is not.
        let biased = (value.abs().to_bits() >> 52).max(1);
        let mantissa = value.abs().to_bits() - ((biased - 1) << 52);
        let bits_below = (i64::from(self.exponent) + 1075 - biased as i64).clamp(0, 63);
        value.is_finite() & (mantissa & !(u64::MAX << bits_below) == 0)
    }

    /// Adds `sign * magnitude * 2^exponent` to the `digits` of one cell.
    fn deposit(self, digits: &mut [u32], sign: i8, magnitude: u64, exponent: i32) {
        if magnitude == 0 {
            return;
        }
        let zeros = magnitude.trailing_zeros();
        let place = usize::try_from(exponent + zeros as i32 - self.exponent)
            .expect("no term has a bit below its value range");
        let mut carry = (i128::from(magnitude >> zeros) << (place % 32)) * i128::from(sign);
        for digit in digits.iter_mut().skip(place / 32) {
            carry += i128::from(*digit);
            *digit = carry as u32;
            carry >>= 32;
            if carry == 0 {
                break;
            }
        }
    }

    fn deposit_float(self, digits: &mut [u32], value: f64) {
        let (mantissa, exponent, sign) = value.integer_decode();
        self.deposit(digits, sign, mantissa, exponent.into());
    }
}

/// A Kulisch accumulator for each of some cells. They take no memory until one is used.
pub(super) struct KulischAccumulators {
    pub range: DigitRange,
    cells: usize,
    digits: Vec<u32>,
    /// For each cell, flags for the infinities that were added to it.
    infinities: Vec<u8>,
}

impl KulischAccumulators {
    pub fn new(range: DigitRange, cells: usize) -> Self {
        KulischAccumulators { range, cells, digits: Vec::new(), infinities: Vec::new() }
    }

    /// Adds a value that is not NaN.
    pub fn add(&mut self, cell: usize, value: f64) {
        let (range, (digits, infinities)) = (self.range, self.cell_mut(cell));
        if value.is_finite() {
            range.deposit_float(digits, value);
        } else {
            *infinities |= if value > 0.0 { POSITIVE_INFINITY } else { NEGATIVE_INFINITY };
        }
    }

    /// Adds the exact product of two finite values, which need not fit a float.
    pub fn add_product(&mut self, cell: usize, x: f64, y: f64) {
        let (range, (digits, _)) = (self.range, self.cell_mut(cell));
        let (x, y) = (x.integer_decode(), y.integer_decode());
        let (product, exponent) = (u128::from(x.0) * u128::from(y.0), i32::from(x.1 + y.1));
        range.deposit(digits, x.2 * y.2, (product >> 64) as u64, exponent + 64);
        range.deposit(digits, x.2 * y.2, product as u64, exponent);
    }

    /// Whether nothing has been added to any cell.
    pub fn is_unused(&self) -> bool {
        self.infinities.is_empty()
    }

    /// Whether `cell` holds zero, and no infinity was added to it.
    #[inline]
    pub fn is_zero(&self, cell: usize) -> bool {
        self.cell(cell).is_none_or(|(digits, infinities)| {
            infinities == 0 && digits.iter().all(|&digit| digit == 0)
        })
    }

    /// The sum of `cell` and of some more finite `terms`.
    pub fn total(&self, cell: usize, terms: impl Iterator<Item = f64>) -> ExactSum {
        let (mut digits, infinities) = match self.cell(cell) {
            Some((digits, infinities)) => (Digits::from_slice(digits), infinities),
            None => (Digits::from_elem(0, self.range.len), 0),
        };
        terms.for_each(|term| self.range.deposit_float(&mut digits, term));
        ExactSum::from_twos_complement(digits, self.range.exponent, infinities)
    }

    /// Appends a sum that [`total`](Self::total) returned.
    pub fn encode(&self, sum: &ExactSum, page: &mut Vec<u8>) {
        let first = if sum.digits.is_empty() { 0 } else { sum.exponent - self.range.exponent } / 32;
        let flags = sum.infinities << 1 | u8::from(sum.is_negative);
        page.extend([flags, first as u8, sum.digits.len() as u8]);
        page.extend_from_slice(bytemuck::cast_slice(&sum.digits));
    }

    /// Adds the sum that [`encode`](Self::encode) wrote at the start of `page`.
    pub fn merge(&mut self, cell: usize, page: &mut &[u8]) -> Result<(), Error> {
        let [flags, first, len]: [u8; HEADER_BYTES] = take_bytes(page)?;
        let Some(added) = page.split_off(..4 * usize::from(len)) else { return Err(BAD_STATE) };
        let (range, (digits, infinities)) = (self.range, self.cell_mut(cell));
        *infinities |= flags >> 1;
        let sign = if flags & 1 == 1 { -1 } else { 1 };
        for (place, digit) in (i32::from(first)..).zip(unaligned::<u32>(added)) {
            range.deposit(digits, sign, digit.into(), range.exponent + 32 * place);
        }
        Ok(())
    }

    #[inline]
    fn cell(&self, cell: usize) -> Option<(&[u32], u8)> {
        let infinities = *self.infinities.get(cell)?;
        Some((&self.digits[cell * self.range.len..][..self.range.len], infinities))
    }

    fn cell_mut(&mut self, cell: usize) -> (&mut [u32], &mut u8) {
        if self.is_unused() {
            self.digits = vec![0; self.cells * self.range.len];
            self.infinities = vec![0; self.cells];
        }
        (&mut self.digits[cell * self.range.len..][..self.range.len], &mut self.infinities[cell])
    }
}
