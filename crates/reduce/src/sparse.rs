//! Applies sparse matrices of weights along the axes of a dense array (journal 1620).
//!
//! ```text
//!   [time, 721, 1440] ─ 121 x 721 ─► [time, 121, 1440] ─ 240 x 1440 ─► [time, 121, 240]
//! ```
//!
//! **Invariant.** The terms of a row are added in an order that depends on the matrix alone. So a result
//! has the same bits however many others are computed beside it, and on any processor.

use std::{
    fmt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use gridshift_grid::{Dtype, keyword_enum};
use serde::{Deserialize, Serialize};

use crate::simd::{InstructionSet, vectorised};

/// A row with more entries than this is added with compensation (Knuth's `TwoSum`).
const MAX_PLAIN_ENTRIES: usize = 64;
/// The partial sums of a compensated row, which take its entries in turn.
const PARTIAL_SUMS: usize = 8;
/// The neighbouring results whose sums are kept in registers.
const STRIP: usize = 32;

/// A `float64` in a buffer of any alignment.
type Word = [u8; 8];

keyword_enum! {
    /// What is computed of the values that one row of a matrix names.
    WeightedStatistic as "weighted statistic" {
        Sum = "sum",
        Mean = "mean",
        Var = "var",
        Min = "min",
        Max = "max",
    }
}

/// How the values and the weights of a row become one result.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowReduction {
    /// The statistic. `min` and `max` do not use the weights.
    pub statistic: WeightedStatistic,
    /// If set, missing values are skipped, and a mean is NaN if less than this share of its weight
    /// is left. Otherwise a missing value gives NaN, and so does a row without entries.
    pub min_valid_share: Option<f64>,
}

impl fmt::Display for RowReduction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let values = if self.min_valid_share.is_some() { " of valid values" } else { "" };
        write!(f, "weighted {}{values}", self.statistic)
    }
}

/// A matrix in compressed sparse row (CSR) form.
#[derive(Clone, Copy)]
pub struct SparseMatrix<'a> {
    ends: &'a [[u8; 4]],
    columns: &'a [[u8; 4]],
    weights: &'a [Word],
}

#[derive(Clone, Copy)]
struct Row<'a> {
    columns: &'a [[u8; 4]],
    weights: &'a [Word],
}

#[inline(always)]
fn index(bytes: [u8; 4]) -> usize {
    u32::from_ne_bytes(bytes) as usize
}

impl<'a> SparseMatrix<'a> {
    /// The matrix with these `uint32` `ends` of rows, `uint32` `columns` and `float64` `weights`.
    pub fn new([ends, columns, weights]: [&'a [u8]; 3]) -> Self {
        let (ends, columns) = (ends.as_chunks().0, columns.as_chunks().0);
        Self { ends, columns, weights: weights.as_chunks().0 }
    }

    /// What `reduction` divides the sum of each row by. `None` unless this is a well-formed matrix of
    /// finite weights that is at most so `wide`.
    pub fn divisors(self, wide: u64, reduction: RowReduction) -> Option<Vec<f64>> {
        let is_valid =
            self.ends.iter().map(|&end| index(end)).chain([self.columns.len()]).is_sorted()
                && self.columns.len() == self.weights.len()
                && self.columns.iter().all(|&column| (index(column) as u64) < wide)
                && self.weights.iter().all(|&weight| f64::from_ne_bytes(weight).is_finite());
        let divisor = |row: Row| match reduction.statistic {
            WeightedStatistic::Mean => {
                Some(row.dot(|_| 1.0)).filter(|total| *total != 0.0).unwrap_or(f64::NAN)
            }
            _ if row.columns.is_empty() && reduction.min_valid_share.is_none() => f64::NAN,
            _ => 1.0,
        };
        is_valid.then(|| self.rows().map(divisor).collect())
    }

    #[inline(always)]
    fn rows(self) -> impl Iterator<Item = Row<'a>> {
        let mut start = 0;
        self.ends.iter().map(move |&end| {
            let entries = std::mem::replace(&mut start, index(end))..index(end);
            Row { columns: &self.columns[entries.clone()], weights: &self.weights[entries] }
        })
    }
}

impl Row<'_> {
    #[inline(always)]
    fn entries(self) -> impl Iterator<Item = (usize, f64)> {
        let pairs = self.columns.iter().zip(self.weights);
        pairs.map(|(&column, &weight)| (index(column), f64::from_ne_bytes(weight)))
    }

    /// The sum of each weight times the `value` of its column.
    #[inline(always)]
    fn dot(self, value: impl Fn(usize) -> f64) -> f64 {
        if self.columns.len() <= MAX_PLAIN_ENTRIES {
            let mut sum = 0.0;
            for (column, weight) in self.entries() {
                sum += weight * value(column);
            }
            return sum;
        }
        let (mut sums, mut errors) = ([0.0; PARTIAL_SUMS], [0.0; PARTIAL_SUMS]);
        let (columns, last_columns) = self.columns.as_chunks::<PARTIAL_SUMS>();
        let (weights, last_weights) = self.weights.as_chunks::<PARTIAL_SUMS>();
        for (columns, weights) in columns.iter().zip(weights) {
            let mut values = [0.0; PARTIAL_SUMS];
            for lane in 0..PARTIAL_SUMS {
                values[lane] = value(index(columns[lane]));
            }
            for lane in 0..PARTIAL_SUMS {
                let term = f64::from_ne_bytes(weights[lane]) * values[lane];
                errors[lane] += two_sum(&mut sums[lane], term);
            }
        }
        let last = Row { columns: last_columns, weights: last_weights }.entries();
        let (mut sum, mut error) = (0.0, errors.iter().sum::<f64>());
        for term in sums.into_iter().chain(last.map(|(column, weight)| weight * value(column))) {
            error += two_sum(&mut sum, term);
        }
        if error.is_finite() { sum + error } else { sum }
    }

    /// The weighted variance in two passes, or an extreme.
    fn nonlinear(self, reduction: RowReduction, value: impl Fn(usize) -> f64) -> f64 {
        let values = || self.columns.iter().map(|&column| value(index(column)));
        if reduction.min_valid_share.is_none() && values().any(f64::is_nan) {
            return f64::NAN;
        }
        let valid = values().filter(|value| !value.is_nan());
        match reduction.statistic {
            WeightedStatistic::Min => valid.min_by(f64::total_cmp).unwrap_or(f64::NAN),
            WeightedStatistic::Max => valid.max_by(f64::total_cmp).unwrap_or(f64::NAN),
            _ => {
                let total = self.dot(|column| if_valid(value(column), 1.0));
                let mean = self.dot(|column| if_valid(value(column), value(column))) / total;
                let square = |value: f64| if_valid(value, (value - mean) * (value - mean));
                self.dot(|column| square(value(column))) / total
            }
        }
    }
}

/// Adds `term` to `sum`, and returns the rounding error.
#[inline(always)]
fn two_sum(sum: &mut f64, term: f64) -> f64 {
    let old = std::mem::replace(sum, *sum + term);
    let added = *sum - old;
    (old - (*sum - added)) + (term - added)
}

/// `term`, or 0 if `value` is missing.
#[inline(always)]
fn if_valid(value: f64, term: f64) -> f64 {
    if value.is_nan() { 0.0 } else { term }
}

/// One matrix, applied along the middle axis of an array.
#[derive(Clone, Copy)]
pub struct MatrixPass<'a> {
    /// The matrix.
    pub matrix: SparseMatrix<'a>,
    /// The matrix's [`divisors`](SparseMatrix::divisors).
    pub divisors: &'a [f64],
    /// The shape of the array that the pass reads. The middle axis has an element for each column.
    pub shape: [usize; 3],
}

impl MatrixPass<'_> {
    /// The number of elements that the pass makes.
    pub fn results(&self) -> usize {
        self.shape[0] * self.divisors.len() * self.shape[2]
    }

    /// Puts each row's weighted sum of `load` of the elements, divided by its divisor, `into` place.
    fn linear<T: Copy>(
        &self,
        isa: InstructionSet,
        from: &[T],
        into: &mut [Word],
        load: impl Fn(T) -> f64 + Copy,
    ) {
        let [outer, wide, inner] = self.shape;
        let fields = from.chunks(wide * inner).zip(into.chunks_mut(self.divisors.len() * inner));
        vectorised!(isa, |_simd| for (from, into) in fields.take(outer) {
            let rows = self.matrix.rows().zip(self.divisors);
            if inner == 1 {
                for ((row, divisor), result) in rows.zip(into) {
                    *result = (row.dot(|column| load(from[column])) / divisor).to_ne_bytes();
                }
                continue;
            }
            for ((row, divisor), into) in rows.zip(into.chunks_mut(inner)) {
                let strips = if row.columns.len() <= MAX_PLAIN_ENTRIES { inner / STRIP } else { 0 };
                for start in (0..strips).map(|strip| strip * STRIP) {
                    let mut sums = [0.0; STRIP];
                    for (column, weight) in row.entries() {
                        let elements = &from[column * inner + start..][..STRIP];
                        for lane in 0..STRIP {
                            sums[lane] += weight * load(elements[lane]);
                        }
                    }
                    for (result, sum) in into[start..][..STRIP].iter_mut().zip(&sums) {
                        *result = (sum / divisor).to_ne_bytes();
                    }
                }
                for (at, result) in into.iter_mut().enumerate().skip(strips * STRIP) {
                    let sum = row.dot(|column| load(from[column * inner + at]));
                    *result = (sum / divisor).to_ne_bytes();
                }
            }
        });
    }
}

/// Computes one [`RowReduction`] with any matrices.
#[derive(Debug)]
pub struct SparseKernel {
    isa: InstructionSet,
    reduction: RowReduction,
    /// Whether a mean has met a missing value. The sums that skip none are then no longer tried first.
    /// That changes no bit, since the valid share of a row without a missing value is exactly 1.
    has_met_missing: AtomicBool,
}

impl SparseKernel {
    /// How many `float64` arrays [`Self::run`] works in.
    pub const BUFFERS: u64 = 3;

    /// A kernel for `reduction`.
    pub fn new(reduction: RowReduction) -> Self {
        Self { isa: InstructionSet::best(), reduction, has_met_missing: false.into() }
    }

    /// Applies the `passes` in turn to `elements`, whose `dtype` is `float32` or `float64`. Only a sum
    /// and a mean may have several. `scratch` must hold [`Self::BUFFERS`] of the largest pass's results.
    /// The last one's are returned in it, as `float64`.
    pub fn run<'a>(
        &self,
        passes: &[MatrixPass],
        (elements, dtype): (&[u8], Dtype),
        scratch: &'a mut [u8],
    ) -> &'a [u8] {
        let words = scratch.as_chunks_mut().0;
        let (results, work) = words.split_at_mut(words.len() / Self::BUFFERS as usize);
        if dtype == Dtype::F32 {
            let load = |bytes| f64::from(f32::from_ne_bytes(bytes));
            self.reduce(passes, elements.as_chunks().0, (results, work), load);
        } else {
            self.reduce(passes, elements.as_chunks().0, (results, work), f64::from_ne_bytes);
        }
        results[..passes.last().map_or(0, MatrixPass::results)].as_flattened()
    }

    fn reduce<T: Copy>(
        &self,
        passes: &[MatrixPass],
        from: &[T],
        (results, work): (&mut [Word], &mut [Word]),
        load: impl Fn(T) -> f64 + Copy,
    ) {
        let (shares, work) = work.split_at_mut(results.len());
        let count = passes.last().map_or(0, MatrixPass::results);
        let or_zero = move |element| if_valid(load(element), load(element));
        match (self.reduction.statistic, self.reduction.min_valid_share) {
            (WeightedStatistic::Sum | WeightedStatistic::Mean, None) => {
                self.chain(passes, from, [results, work], load);
            }
            (WeightedStatistic::Sum, Some(_)) => {
                self.chain(passes, from, [results, work], or_zero);
            }
            (WeightedStatistic::Mean, Some(min_share)) => {
                if !self.has_met_missing.load(Relaxed) {
                    self.chain(passes, from, [results, work], load);
                    if !results[..count].iter().any(|&mean| f64::from_ne_bytes(mean).is_nan()) {
                        return;
                    }
                    self.has_met_missing.store(true, Relaxed);
                }
                self.chain(passes, from, [results, work], or_zero);
                self.chain(passes, from, [shares, work], |element| if_valid(load(element), 1.0));
                for (result, &share) in results[..count].iter_mut().zip(&*shares) {
                    let (sum, share) = (f64::from_ne_bytes(*result), f64::from_ne_bytes(share));
                    let is_enough = share >= min_share && share != 0.0;
                    *result = if is_enough { sum / share } else { f64::NAN }.to_ne_bytes();
                }
            }
            _ => {
                let MatrixPass { matrix, shape: [outer, wide, inner], .. } = passes[0];
                let mut results = results.iter_mut();
                for field in from.chunks(wide * inner).take(outer) {
                    for row in matrix.rows() {
                        for (at, result) in (0..inner).zip(&mut results) {
                            let value = |column: usize| load(field[column * inner + at]);
                            *result = row.nonlinear(self.reduction, value).to_ne_bytes();
                        }
                    }
                }
            }
        }
    }

    /// Runs the linear `passes`, which write to the two buffers in turn, and last to the first.
    fn chain<T: Copy>(
        &self,
        passes: &[MatrixPass],
        from: &[T],
        [mut written, mut other]: [&mut [Word]; 2],
        load: impl Fn(T) -> f64 + Copy,
    ) {
        if passes.len().is_multiple_of(2) {
            std::mem::swap(&mut written, &mut other);
        }
        passes[0].linear(self.isa, from, written, load);
        for pass in &passes[1..] {
            pass.linear(self.isa, written, other, f64::from_ne_bytes);
            std::mem::swap(&mut written, &mut other);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUM: RowReduction =
        RowReduction { statistic: WeightedStatistic::Sum, min_valid_share: None };

    fn matrix<'a>(ends: &'a [u32], columns: &'a [u32], weights: &'a [f64]) -> SparseMatrix<'a> {
        use bytemuck::cast_slice;
        SparseMatrix::new([cast_slice(ends), cast_slice(columns), cast_slice(weights)])
    }

    fn apply(kernel: &SparseKernel, matrix: SparseMatrix, values: &[f64], inner: usize) -> Vec<u8> {
        let shape = [1, values.len() / inner, inner];
        let divisors = &matrix.divisors(shape[1] as u64, kernel.reduction).unwrap();
        let elements = (bytemuck::cast_slice(values), Dtype::F64);
        kernel.run(&[MatrixPass { matrix, divisors, shape }], elements, &mut [0; 4800]).to_vec()
    }

    #[test]
    fn a_result_does_not_depend_on_its_neighbours_or_on_earlier_missing_values() {
        let columns: Vec<u32> = (0..7).chain(0..100).collect();
        let weights: Vec<_> = (1..=107).map(|at| f64::from(at).sqrt()).collect();
        let mut values: Vec<_> = (0..100 * 70).map(|at| f64::from(at).sin()).collect();
        values[5 * 70 + 40] = f64::NAN;
        let mean = RowReduction { statistic: WeightedStatistic::Mean, min_valid_share: Some(0.0) };
        let matrix = matrix(&[7, 107], &columns, &weights);
        let together = apply(&SparseKernel::new(mean), matrix, &values, 70);
        for at in 0..70 {
            let series: Vec<_> = values.iter().copied().skip(at).step_by(70).collect();
            let alone = apply(&SparseKernel::new(mean), matrix, &series, 1);
            assert_eq!(alone, [0, 70].map(|row| &together[8 * (row + at)..][..8]).concat());
        }
    }

    #[test]
    fn a_long_row_loses_nothing_to_cancellation() {
        let (columns, mut values) = ((0..100).collect::<Vec<_>>(), [1.0; 100]);
        (values[0], values[99]) = (1e30, -1e30);
        let sum = apply(&SparseKernel::new(SUM), matrix(&[100], &columns, &[1.0; 100]), &values, 1);
        assert_eq!(sum, 98.0_f64.to_ne_bytes());
    }

    #[test]
    fn malformed_matrices_have_no_divisors() {
        assert!(matrix(&[1, 2], &[0, 2], &[1.0, 1.0]).divisors(3, SUM).is_some());
        for (ends, columns, weights) in [
            ([2, 1], [0, 2], [1.0, 1.0]),
            ([1, 3], [0, 2], [1.0, 1.0]),
            ([1, 2], [0, 3], [1.0, 1.0]),
            ([1, 2], [0, 2], [1.0, f64::NAN]),
        ] {
            assert!(matrix(&ends, &columns, &weights).divisors(3, SUM).is_none());
        }
    }
}
