//! Superaccumulators: sums without rounding, which therefore do not depend on the order of terms.
//!
//! ```text
//!   term ► level 0 ─ rounding error ► level 1 ─ rounding error ► Kulisch accumulator
//! ```
//!
//! A cell's sum is a floating-point expansion (a few `f64` levels, added to with an error-free
//! transformation) plus a wide fixed-point number for whatever the last level could not hold, as in
//! Collange et al., <https://doi.org/10.1016/j.parco.2015.09.001>. Most `f32` data never gets past
//! level 0, and most `f64` data never gets past level 1. A level takes no memory until a term
//! reaches it (journal 054).

mod encoding;
mod exact_sum;
mod kulisch;
mod narrow;
mod quotients;

use self::kulisch::{DigitRange, KulischAccumulators};
pub(crate) use self::{exact_sum::ExactSum, narrow::NarrowSum};
use super::{CellBytes, Values, zeros};
use crate::{layout::cells::Direction, simd::vectorised, values::decode::ValueRange};

/// Terms are added in groups of at most 2 to this power.
const GROUP_BITS: u64 = 7;
const GROUP_LEN: usize = 1 << GROUP_BITS;

/// An exact sum for each of some cells.
pub(crate) struct Superaccumulators {
    cells: usize,
    /// Each cell's floating-point expansion: level 0 holds its rounded sum, and each further level
    /// the rounding errors of the one before. All are finite.
    levels: Vec<Vec<f64>>,
    max_levels: usize,
    overflow: KulischAccumulators,
    usual_encoded_bytes: usize,
}

impl Superaccumulators {
    /// Sums of terms that lie in `range`, all zero. For sums of products, give the range of those.
    pub fn new(range: ValueRange, cells: usize) -> Self {
        // A usual sum is 16 bits longer than its terms, and a level's sign and exponent take 3 bytes.
        // Neighbouring sums share their highest byte.
        let sum_bits = range.precision_bits + 16;
        let usual_levels = sum_bits.div_ceil(f64::MANTISSA_DIGITS as usize);
        Superaccumulators {
            cells,
            levels: Vec::new(),
            max_levels: 2 * usual_levels,
            overflow: KulischAccumulators::new(DigitRange::of(range), cells),
            usual_encoded_bytes: sum_bits / 8 - 1 + 3 * (usual_levels - 1),
        }
    }

    /// The size of one sum.
    pub fn cell_bytes(&self) -> CellBytes {
        let (levels, digits) = (self.max_levels, self.overflow.range);
        CellBytes {
            memory: 8 * levels + digits.memory_bytes(),
            encoded: self.max_encoded_bytes(),
            usual_encoded: self.usual_encoded_bytes,
        }
    }

    /// Adds the values that are not NaN.
    pub fn add(&mut self, values: &Values) {
        let mut terms = [0.0; GROUP_LEN];
        vectorised!(values.isa, |_simd| {
            for part in [values.rounded, values.residues] {
                for (index, group) in part.chunks(GROUP_LEN).enumerate() {
                    for (term, &value) in terms.iter_mut().zip(group) {
                        *term = if value.is_nan() { 0.0 } else { value };
                    }
                    self.add_group(values, index * GROUP_LEN, 0, &mut terms[..group.len()]);
                }
            }
        });
    }

    /// Adds the numbers that the `terms` of [`ExactSum::into_terms`] stand for.
    pub fn add_stored(&mut self, terms: &Values) {
        if terms.rounded.iter().all(|&term| exact_sum::factors_of_scaled(term).is_none()) {
            return self.add(terms);
        }
        for (cell, term) in terms.each().filter(|(_, term)| !term.is_nan()) {
            match exact_sum::factors_of_scaled(term) {
                Some((scaled, scale)) => self.overflow.add_product(cell, scaled, scale),
                None => self.add_one(cell, term),
            }
        }
    }

    /// Adds the exact product of each pair of values of which both are finite.
    pub fn add_products(&mut self, x: &Values, y: &Values) {
        for x_part in [x.rounded, x.residues] {
            for y_part in [y.rounded, y.residues] {
                let groups = x_part.chunks(GROUP_LEN).zip(y_part.chunks(GROUP_LEN));
                for (index, pair) in groups.enumerate() {
                    self.add_group_of_products(x, index * GROUP_LEN, pair);
                }
            }
        }
    }

    /// Adds each rounded product and its rounding error, which a fused multiply-add gives exactly.
    fn add_group_of_products(&mut self, run: &Values, first: usize, (xs, ys): (&[f64], &[f64])) {
        let pairs = || xs.iter().copied().zip(ys.iter().copied());
        let is_extreme = |(x, y): (f64, f64)| {
            x.is_finite() & y.is_finite() & !(can_multiply(x) & can_multiply(y))
        };
        let (mut products, mut errors) = ([0.0; GROUP_LEN], [0.0; GROUP_LEN]);
        let has_extremes = vectorised!(run.isa, |_simd| {
            let (mut has_errors, mut has_extremes) = (false, false);
            for ((product, error), (x, y)) in products.iter_mut().zip(&mut errors).zip(pairs()) {
                let is_usual = can_multiply(x) & can_multiply(y);
                *product = if is_usual { x * y } else { 0.0 };
                *error = if is_usual { x.mul_add(y, -(x * y)) } else { 0.0 };
                has_errors |= *error != 0.0;
                has_extremes |= is_extreme((x, y));
            }
            self.add_group(run, first, 0, &mut products[..xs.len()]);
            // Products of values that were stored as `f32` are exact.
            if has_errors {
                self.add_group(run, first, 1, &mut errors[..xs.len()]);
            }
            has_extremes
        });
        if has_extremes {
            for (index, (x, y)) in pairs().enumerate().filter(|(_, pair)| is_extreme(*pair)) {
                self.overflow.add_product(run.cell_of(first + index), x, y);
            }
        }
    }

    /// Adds at most [`GROUP_LEN`] terms, none of them NaN, to the cells of `run` from its value `first` on.
    /// It overwrites them. They may skip the levels before `first_level`, which are in use.
    #[inline(always)]
    fn add_group(&mut self, run: &Values, first: usize, first_level: usize, terms: &mut [f64]) {
        match run.direction {
            _ if !run.scattered.is_empty() => {
                self.add_scattered(first_level, &run.scattered[first..], terms);
            }
            Direction::Across => self.add_from_level(first_level, run.cell + first, terms),
            Direction::Along => self.add_along(run.cell, terms),
        }
    }

    /// Like [`Self::add_from_level`], for terms that each go to one of `cells`.
    fn add_scattered(&mut self, first_level: usize, cells: &[usize], terms: &mut [f64]) {
        for level in first_level..self.max_levels {
            let (sums, mut is_exact) = (self.level_mut(level), true);
            for (&cell, term) in cells.iter().zip(&mut *terms) {
                (sums[cell], *term) = two_sum(sums[cell], *term);
                is_exact &= *term == 0.0;
            }
            if is_exact {
                return;
            }
        }
        for (&cell, &term) in cells.iter().zip(&*terms).filter(|(_, term)| **term != 0.0) {
            self.overflow.add(cell, term);
        }
    }

    /// Adds one term to each cell from `first_cell` on, a level at a time.
    #[inline(always)]
    fn add_across(&mut self, first_cell: usize, terms: &mut [f64]) {
        self.add_from_level(0, first_cell, terms);
    }

    /// Like [`Self::add_across`], for terms too small for the levels before `first_level`, which are in use.
    #[inline(always)]
    fn add_from_level(&mut self, first_level: usize, first_cell: usize, terms: &mut [f64]) {
        for level in first_level..self.max_levels {
            let mut is_exact = true;
            for (sum, term) in self.level_mut(level)[first_cell..].iter_mut().zip(&mut *terms) {
                (*sum, *term) = two_sum(*sum, *term);
                is_exact &= *term == 0.0;
            }
            if is_exact {
                return;
            }
        }
        for (cell, &term) in (first_cell..).zip(&*terms).filter(|(_, term)| **term != 0.0) {
            self.overflow.add(cell, term);
        }
    }

    /// Adds all terms to one cell. Each pass splits off their leading bits at a common place, so that
    /// those add up exactly in any order: `ExtractVector` of Rump, Ogita and Oishi,
    /// <https://doi.org/10.1137/050645671>.
    #[inline(always)]
    fn add_along(&mut self, cell: usize, terms: &mut [f64]) {
        let mut greatest = terms.iter().fold(0, |bits, term| term.abs().to_bits().max(bits));
        // Near the ends of the range of floats, the splitter or its last bit would not be a float.
        while let exponent @ 64..2000 = greatest >> 52 {
            let exponent = exponent + 1 + GROUP_BITS;
            let splitter = f64::from_bits(exponent << 52 | 1 << 51);
            let mut units = 0;
            greatest = 0;
            for term in &mut *terms {
                let shifted = *term + splitter;
                units += (shifted.to_bits() as i64).wrapping_sub(splitter.to_bits() as i64);
                *term -= shifted - splitter;
                greatest = term.abs().to_bits().max(greatest);
            }
            self.add_one(cell, units as f64 * f64::from_bits((exponent - 52) << 52));
        }
        if greatest != 0 {
            for &term in &*terms {
                self.add_one(cell, term);
            }
        }
    }

    /// Adds a term that is not NaN to one cell.
    pub fn add_one(&mut self, cell: usize, mut term: f64) {
        for level in 0..self.max_levels {
            let sum = &mut self.level_mut(level)[cell];
            (*sum, term) = two_sum(*sum, term);
            if term == 0.0 {
                return;
            }
        }
        self.overflow.add(cell, term);
    }

    /// Allocates `level` if it is the first that is not in use.
    #[inline(always)]
    fn level_mut(&mut self, level: usize) -> &mut [f64] {
        if level == self.levels.len() {
            self.levels.push(zeros(self.cells));
        }
        &mut self.levels[level]
    }

    /// The exact sum of `cell`.
    pub fn total(&self, cell: usize) -> ExactSum {
        self.overflow.total(cell, self.levels.iter().map(|level| level[cell]))
    }

    /// The exact sum of `cell`, if it is finite and has few enough bits.
    #[inline]
    pub fn narrow_total(&self, cell: usize) -> Option<NarrowSum> {
        let mut terms = self.levels.iter().map(|level| NarrowSum::of(level[cell]));
        terms.try_fold(NarrowSum::ZERO, NarrowSum::plus).filter(|_| self.overflow.is_zero(cell))
    }
}

/// A finite sum and an error that add up to exactly `sum + term`, by Knuth's 2Sum. If `term` is
/// infinite or the addition overflows, the error is all of `term`.
#[inline(always)]
fn two_sum(sum: f64, term: f64) -> (f64, f64) {
    let rounded = sum + term;
    let added = rounded - sum;
    let error = (sum - (rounded - added)) + (term - added);
    if error.abs() < f64::INFINITY { (rounded, error) } else { (sum, term) }
}

/// Whether the product of two such values and its rounding error neither overflow nor underflow.
#[inline(always)]
fn can_multiply(value: f64) -> bool {
    (value == 0.0) | (1e-120 < value.abs()) & (value.abs() < 1e120)
}
