//! Sums without rounding.
//!
//! A finite float is an integer times a power of two. The powers are cut into *bins* of 32, and
//! each cell has a 128-bit integer in each bin, so adding a value is one integer addition.
//! A bin is allocated for all cells when the first value falls into it, and a run of values takes
//! one vector loop for each bin that it touches. All magnitudes from 2^-12 to 2^20 share one bin,
//! and data that spans the whole range of `f64` takes the very same path.
//!
//! A term has at most 85 bits, so a bin holds 2^42 terms. Encoding a sum carries from bin to
//! bin, so a partial that is merged counts as one term.

mod exact_sum;

pub(super) use self::exact_sum::ExactSum;
use self::exact_sum::{Digits, NEGATIVE_INFINITY, POSITIVE_INFINITY};
use super::{BAD_RECORD, CellBytes, Values, put, take};
use crate::{Error, layout::cells::Direction, simd::vectorised, values::key::unaligned};

/// Bit 0 of bin 0 is worth 2^-BIAS: less than the square of the least subnormal.
const BIAS: i32 = 2176;
/// Enough for 2^64 squares of the greatest float.
const BINS: usize = (BIAS as usize + 2048 + 64) / 32 + 1;

/// A 128-bit integer for each cell, or nothing until the bin is first used. The low and the high
/// halves are kept apart, so that vectors can add them.
#[derive(Clone, Default)]
struct Bin {
    low: Vec<u64>,
    high: Vec<i64>,
}

/// `integer * 2^(place - BIAS)`.
#[derive(Clone, Copy)]
struct ScaledInteger {
    integer: i64,
    place: i64,
}

impl ScaledInteger {
    /// A finite value exactly, and any other as 0.
    #[inline(always)]
    fn of(value: f64) -> Self {
        let bits = value.to_bits() as i64;
        let (magnitude, sign) = (bits & i64::MAX, bits >> 63);
        // A subnormal has the exponent of the least normal number, and no hidden bit.
        let steps = (magnitude >> 52).max(1) - 1;
        let mantissa = if value.is_finite() { magnitude - (steps << 52) } else { 0 };
        ScaledInteger { integer: (mantissa ^ sign) - sign, place: steps - 1074 + i64::from(BIAS) }
    }

    /// Two terms of at most 27 bits, whose products fit in an integer.
    #[inline(always)]
    fn halves(self) -> [ScaledInteger; 2] {
        let low = ScaledInteger { integer: self.integer & ((1 << 27) - 1), ..self };
        [low, ScaledInteger { integer: self.integer >> 27, place: self.place + 27 }]
    }

    #[inline(always)]
    fn times(self, other: ScaledInteger) -> Self {
        let integer = i64::from(self.integer as i32) * i64::from(other.integer as i32);
        ScaledInteger { integer, place: self.place + other.place - i64::from(BIAS) }
    }

    /// Its bin, or -1 if it is 0.
    #[inline(always)]
    fn bin(self) -> i64 {
        if self.integer == 0 { -1 } else { self.place >> 5 }
    }

    /// Adds it to the halves of an integer of `bin`, if it belongs there.
    #[inline(always)]
    fn add_to(self, bin: i64, low: &mut u64, high: &mut i64) {
        let (integer, shift) =
            (if self.place >> 5 == bin { self.integer } else { 0 }, self.place & 31);
        let addend = (integer << shift) as u64;
        *low = low.wrapping_add(addend);
        *high =
            high.wrapping_add(integer >> 1 >> (63 - shift)).wrapping_add(i64::from(*low < addend));
    }
}

/// An exact sum for each of some cells.
pub(in crate::aggregate) struct Superaccumulators {
    bins: Vec<Bin>,
    lowest_bin: usize,
    highest_bin: usize,
    /// For each cell, flags for the infinities that were added to it.
    infinities: Vec<u8>,
}

impl Superaccumulators {
    pub fn new(cells: usize) -> Self {
        let bins = vec![Bin::default(); BINS];
        Superaccumulators { bins, lowest_bin: BINS, highest_bin: 0, infinities: vec![0; cells] }
    }

    /// The most bytes of memory, and of encoding, for a sum of products of `factors` values.
    pub fn cell_bytes(range_bits: usize, factors: usize) -> CellBytes {
        let digits = (factors * range_bits + 64).div_ceil(32) + 1;
        let bins = digits + (factors * f64::MANTISSA_DIGITS as usize).div_ceil(32);
        CellBytes { memory: 16 * bins + 1, encoded: 4 * digits + 6 }
    }

    /// Adds the values that are not NaN.
    pub fn add(&mut self, values: &Values) {
        self.add_terms(values, ScaledInteger::of);
        let is_any_infinite = vectorised!(values.isa, |_simd| {
            values.rounded.iter().fold(false, |is_any, value| is_any | value.is_infinite())
        });
        if is_any_infinite {
            for (cell, value) in values.each().filter(|(_, value)| value.is_infinite()) {
                self.infinities[cell] |=
                    if value > 0.0 { POSITIVE_INFINITY } else { NEGATIVE_INFINITY };
            }
        }
        for ((cell, _), &residue) in values.each().zip(values.residues) {
            self.deposit(cell, ScaledInteger::of(residue));
        }
    }

    /// Adds the squares of the values that are finite. A square does not fit in a term, so it is
    /// added as h² + l² + 2hl, of the value's halves.
    pub fn add_squares(&mut self, values: &Values) {
        let half = |value: f64, which: usize| ScaledInteger::of(value).halves()[which];
        self.add_terms(values, |value| half(value, 1).times(half(value, 1)));
        self.add_terms(values, |value| half(value, 0).times(half(value, 0)));
        self.add_terms(values, |value| {
            let product = half(value, 0).times(half(value, 1));
            ScaledInteger { place: product.place + 1, ..product }
        });
        for ((cell, value), &residue) in values.each().zip(values.residues) {
            for factor in
                [2.0 * value, residue].into_iter().flat_map(|x| ScaledInteger::of(x).halves())
            {
                for other in ScaledInteger::of(residue).halves() {
                    self.deposit(cell, factor.times(other));
                }
            }
        }
    }

    /// Adds a term for each value, bin by bin from the highest.
    #[inline(always)]
    fn add_terms(&mut self, values: &Values, term: impl Fn(f64) -> ScaledInteger) {
        vectorised!(values.isa, |_simd| {
            let mut bin = -1;
            for &value in values.rounded {
                bin = bin.max(term(value).bin());
            }
            while bin >= 0 {
                let (Bin { low, high }, mut next) = (self.open(bin as usize), -1);
                let (low, high) = (&mut low[values.cell..], &mut high[values.cell..]);
                let lower = |term: ScaledInteger| if term.bin() < bin { term.bin() } else { -1 };
                match values.direction {
                    Direction::Across => {
                        for ((low, high), &value) in low.iter_mut().zip(high).zip(values.rounded) {
                            term(value).add_to(bin, low, high);
                            next = next.max(lower(term(value)));
                        }
                    }
                    Direction::Along => {
                        // Three columns of 32 bits need no carry until the end of a run.
                        let mut sums = [0; 3];
                        for &value in values.rounded {
                            let (mut low, mut high) = (0, 0);
                            term(value).add_to(bin, &mut low, &mut high);
                            sums = [
                                sums[0] + i64::from(low as u32),
                                sums[1] + (low >> 32) as i64,
                                sums[2] + high,
                            ];
                            next = next.max(lower(term(value)));
                        }
                        let sum = join(low[0], high[0].wrapping_add(sums[2]));
                        let sum =
                            sum.wrapping_add(i128::from(sums[0]) + (i128::from(sums[1]) << 32));
                        (low[0], high[0]) = (sum as u64, (sum >> 64) as i64);
                    }
                }
                bin = next;
            }
        });
    }

    fn deposit(&mut self, cell: usize, term: ScaledInteger) {
        if term.integer != 0 {
            let Bin { low, high } = self.open(term.bin() as usize);
            term.add_to(term.bin(), &mut low[cell], &mut high[cell]);
        }
    }

    #[inline]
    fn open(&mut self, bin: usize) -> &mut Bin {
        if self.bins[bin].low.is_empty() {
            let cells = self.infinities.len();
            self.lowest_bin = self.lowest_bin.min(bin);
            self.highest_bin = self.highest_bin.max(bin);
            self.bins[bin] = Bin { low: vec![0; cells], high: vec![0; cells] };
        }
        &mut self.bins[bin]
    }

    pub fn total(&self, cell: usize) -> ExactSum {
        let (is_negative, mut digits) = match self.carry(cell, 1) {
            Some(digits) => (false, digits),
            None => (true, self.carry(cell, -1).unwrap_or_default()),
        };
        digits.truncate(digits.iter().rposition(|&digit| digit != 0).map_or(0, |top| top + 1));
        let zeros = digits.iter().take_while(|&&digit| digit == 0).count();
        digits.drain(..zeros);
        let exponent =
            if digits.is_empty() { 0 } else { 32 * (self.lowest_bin + zeros) as i32 - BIAS };
        ExactSum { is_negative, digits, exponent, infinities: self.infinities[cell] }
    }

    /// The digits of `sign` times the sum, unless that is negative.
    fn carry(&self, cell: usize, sign: i128) -> Option<Digits> {
        let (mut digits, mut carry, mut bin) = (Digits::new(), 0, self.lowest_bin);
        while bin <= self.highest_bin || carry > 0 {
            if let Some(Bin { low, high }) = self.bins.get(bin).filter(|bin| !bin.low.is_empty()) {
                carry += sign * join(low[cell], high[cell]);
            }
            digits.push(carry as u32);
            carry >>= 32;
            bin += 1;
        }
        (carry == 0).then_some(digits)
    }

    pub fn encode(&self, cell: usize, record: &mut Vec<u8>) {
        let ExactSum { is_negative, digits, exponent, infinities } = self.total(cell);
        let flags = infinities << 1 | u8::from(is_negative);
        put(&(flags, (exponent / 32) as i8, digits.len() as u8), record);
        record.extend_from_slice(bytemuck::cast_slice(&digits));
    }

    /// Adds the sum that [`Self::encode`] wrote at the start of `record`.
    pub fn merge(&mut self, cell: usize, record: &mut &[u8]) -> Result<(), Error> {
        let (flags, first, len): (u8, i8, u8) = take(record)?;
        let digits = record.split_off(..4 * usize::from(len)).ok_or(BAD_RECORD)?;
        let first = i32::from(first);
        if 32 * first < -BIAS || first + i32::from(len) + BIAS / 32 > BINS as i32 {
            return Err(BAD_RECORD);
        }
        self.infinities[cell] |= flags >> 1;
        let sign = if flags & 1 == 1 { -1 } else { 1 };
        for (place, digit) in (first..).zip(unaligned::<u32>(digits)) {
            self.deposit(
                cell,
                ScaledInteger {
                    integer: sign * i64::from(digit),
                    place: (32 * place + BIAS).into(),
                },
            );
        }
        Ok(())
    }
}

fn join(low: u64, high: i64) -> i128 {
    i128::from(high) << 64 | i128::from(low)
}
