//! The blocked matrix product, in the layout of Goto and van de Geijn: a panel of the right factor is
//! packed into the L2 cache, a few rows of the left one into L1, and their products stay in registers.
//!
//! **Invariant.** The terms of a block are numbered in C order of the summed axes. Each [`RUN`] of them
//! is summed in order, in `float64`, with fused multiply-adds, and the runs' sums are added in order.
//! Vectors hold neighbouring results, and never terms of one result. A processor without the fused
//! instruction emulates it. So the bits follow from the two factors and the blocks alone.

use gridshift_grid::index::{product, unravel};
use serde::{Deserialize, Serialize};

use super::{Factor, strides};
use crate::{
    Cancellation, Error,
    simd::{InstructionSet, LANES, Lanes, Simd, vectorised},
};

/// The terms that are summed in registers. **Changing this changes results.**
const RUN: usize = 256;
/// The rows of the left factor that are packed together.
const ROWS: usize = 12;
/// The room for one packed row. The padding spreads the rows over the sets of the cache.
const ROW_ROOM: usize = RUN + 8;
/// The vectors of columns in a panel of the right factor, which then takes 512 KiB.
const PANEL_VECTORS: usize = 16;

/// An axis along which products are summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummedAxis {
    /// The number of the axis.
    pub axis: usize,
    /// How many consecutive indices make a block. The result has an element for each block.
    pub block_length: u64,
}

/// Sums the products of two factors along some axes.
#[derive(Debug)]
pub struct MatrixProduct {
    isa: InstructionSet,
    /// In the order of summation.
    summed: Vec<SummedAxis>,
}

/// Where an element lies in the left factor, in the right factor and in the result.
type Offsets = [usize; 3];

/// Some axes that are numbered as one, each with its length and its strides.
#[derive(Default)]
struct Axes(Vec<(usize, Offsets)>);

/// One term of neighbouring columns, aligned with the lines of the cache.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Vector(Lanes<f64>);

/// The packed parts of the factors.
struct Packed {
    rows: Vec<[f64; ROW_ROOM]>,
    /// A run of terms for each vector of columns.
    panel: Vec<Vector>,
}

impl Axes {
    fn len(&self) -> usize {
        self.0.iter().map(|(len, _)| len).product()
    }

    /// The offsets of the element with this `number`, counted from `origin`.
    fn at(&self, mut number: usize, mut origin: Offsets) -> Offsets {
        for (len, strides) in self.0.iter().rev() {
            origin = std::array::from_fn(|array| origin[array] + number % len * strides[array]);
            number /= len;
        }
        origin
    }

    /// The offsets of at most `count` elements from the number `first` on.
    fn list(&self, first: usize, count: usize) -> Vec<Offsets> {
        (first..self.len().min(first + count)).map(|number| self.at(number, [0; 3])).collect()
    }
}

impl MatrixProduct {
    /// The most that [`Self::run`] allocates: the packed parts, and lists of offsets.
    pub const HEAP_BYTES: u64 =
        (8 * (ROWS * ROW_ROOM + PANEL_VECTORS * RUN * LANES) + (32 << 10)) as u64;

    /// A product along the `summed` axes.
    pub fn new(summed: Vec<SummedAxis>) -> Self {
        Self { isa: InstructionSet::best(), summed }
    }

    /// Writes the `float64` results of a box of this `shape` in C order. The factors hold `float32` or
    /// `float64`. The box begins with a block.
    pub fn run(&self, shape: &[u64], factors: [Factor; 2], into: &mut [u8]) -> Result<(), Error> {
        let mut result_shape = shape.to_vec();
        for summed in &self.summed {
            result_shape[summed.axis] = shape[summed.axis].div_ceil(summed.block_length);
        }
        let all = [factors[0].shape, factors[1].shape, &result_shape].map(strides);
        let strides_along = |at: usize| all.each_ref().map(|strides| strides[at]);
        let [mut batches, mut rows, mut columns] = <[Axes; 3]>::default();
        for at in (0..shape.len()).filter(|&at| self.summed.iter().all(|own| own.axis != at)) {
            let kind = match strides_along(at) {
                [_, 0, _] => &mut rows,
                [0, _, _] => &mut columns,
                _ => &mut batches,
            };
            kind.0.push((shape[at] as usize, strides_along(at)));
        }
        let results = &mut into.as_chunks_mut().0[..product(result_shape.iter().copied()) as usize];
        results.fill(0.0_f64.to_ne_bytes());
        let vectors = PANEL_VECTORS.min(columns.len().div_ceil(LANES));
        let panel = vec![Vector([0.0; LANES]); RUN * vectors];
        let mut packed = Packed { rows: vec![[0.0; ROW_ROOM]; ROWS], panel };
        let counts = || self.summed.iter().map(|summed| result_shape[summed.axis]);
        for block in 0..product(counts()) {
            let (mut terms, mut origin) = (Axes::default(), [0; 3]);
            for (summed, place) in self.summed.iter().zip(unravel(block, counts())) {
                let (first, [left, right, result]) =
                    (place * summed.block_length, strides_along(summed.axis));
                let len = summed.block_length.min(shape[summed.axis] - first);
                terms.0.push((len as usize, [left, right, 0]));
                let moved =
                    [first as usize * left, first as usize * right, place as usize * result];
                origin = std::array::from_fn(|array| origin[array] + moved[array]);
            }
            for batch in 0..batches.len() {
                let (axes, origin) = ([&rows, &columns, &terms], batches.at(batch, origin));
                self.add_block(axes, origin, factors, &mut packed, results)?;
            }
        }
        // Processors differ in the NaN that they make.
        let missing = results.iter_mut().filter(|result| f64::from_ne_bytes(**result).is_nan());
        missing.for_each(|result| *result = f64::NAN.to_ne_bytes());
        Ok(())
    }

    /// Adds the product of the two matrices that begin at `origin` to the `results`.
    fn add_block(
        &self,
        [rows, columns, terms]: [&Axes; 3],
        origin: Offsets,
        [left, right]: [Factor; 2],
        packed: &mut Packed,
        results: &mut [[u8; 8]],
    ) -> Result<(), Error> {
        for first_term in (0..terms.len()).step_by(RUN) {
            let run = terms.list(first_term, RUN);
            let [in_left, in_right] = [0, 1].map(|side| Terms::new(&run, side));
            for first_column in (0..columns.len()).step_by(PANEL_VECTORS * LANES) {
                Cancellation::check()?;
                let columns = columns.list(first_column, PANEL_VECTORS * LANES);
                for (columns, vectors) in columns.chunks(LANES).zip(packed.panel.chunks_mut(RUN)) {
                    for (lane, column) in columns.iter().enumerate() {
                        let lanes = vectors.iter_mut().map(|vector| &mut vector.0[lane]);
                        in_right.load(right, origin[1] + column[1], lanes);
                    }
                }
                vectorised!(self.isa, |simd| for first_row in (0..rows.len()).step_by(ROWS) {
                    let mut starts = [0; ROWS];
                    let count = ROWS.min(rows.len() - first_row);
                    for (number, packed) in packed.rows[..count].iter_mut().enumerate() {
                        let [in_factor, _, in_result] = rows.at(first_row + number, origin);
                        in_left.load(left, in_factor, packed.iter_mut());
                        starts[number] = in_result;
                    }
                    for (columns, vectors) in columns.chunks(LANES).zip(packed.panel.chunks(RUN)) {
                        let sums = multiply(simd, &packed.rows, &vectors[..run.len()]);
                        add_sums(&sums, &starts[..count], columns, results);
                    }
                });
            }
        }
        Ok(())
    }
}

/// Where the terms of a run lie in one factor.
struct Terms {
    offsets: Vec<usize>,
    are_consecutive: bool,
}

impl Terms {
    fn new(run: &[Offsets], side: usize) -> Self {
        let offsets: Vec<_> = run.iter().map(|term| term[side]).collect();
        Self { are_consecutive: offsets.windows(2).all(|pair| pair[1] == pair[0] + 1), offsets }
    }

    /// Reads the terms of the row of `factor` that begins at `start`.
    #[inline(always)]
    fn load<'a>(&self, factor: Factor, start: usize, into: impl Iterator<Item = &'a mut f64>) {
        if factor.width == 4 {
            let elements = &factor.elements.as_chunks().0[start..];
            self.convert(elements, into, |bytes| f32::from_ne_bytes(bytes).into());
        } else {
            self.convert(&factor.elements.as_chunks().0[start..], into, f64::from_ne_bytes);
        }
    }

    #[inline(always)]
    fn convert<'a, T: Copy>(
        &self,
        elements: &[T],
        into: impl Iterator<Item = &'a mut f64>,
        value: impl Fn(T) -> f64,
    ) {
        if self.are_consecutive {
            for (into, &element) in into.zip(&elements[self.offsets[0]..][..self.offsets.len()]) {
                *into = value(element);
            }
        } else {
            for (into, &offset) in into.zip(&self.offsets) {
                *into = value(elements[offset]);
            }
        }
    }
}

/// The sums of one run, for all packed `rows` and one vector of columns.
#[inline(always)]
fn multiply<S: Simd>(_: S, rows: &[[f64; ROW_ROOM]], vectors: &[Vector]) -> [Lanes<f64>; ROWS] {
    /// With 16 registers of 256 bits, the sums of three rows fit.
    const FEW_ROWS: usize = 3;
    let mut sums = [[0.0; LANES]; ROWS];
    if S::HAS_32_REGISTERS {
        return multiply_rows(&rows.as_chunks().0[0], vectors);
    }
    for (sums, rows) in sums.as_chunks_mut::<FEW_ROWS>().0.iter_mut().zip(rows.as_chunks().0) {
        *sums = multiply_rows(rows, vectors);
    }
    sums
}

#[inline(always)]
fn multiply_rows<const N: usize>(
    rows: &[[f64; ROW_ROOM]; N],
    vectors: &[Vector],
) -> [Lanes<f64>; N] {
    let mut sums = [[0.0; LANES]; N];
    for (term, Vector(columns)) in (0..RUN).zip(vectors) {
        for row in 0..N {
            for lane in 0..LANES {
                sums[row][lane] = rows[row][term].mul_add(columns[lane], sums[row][lane]);
            }
        }
    }
    sums
}

/// Adds `sums` to the `results` of the rows with these `starts`. What lies beyond those or beyond the
/// `columns` was made of stale values, and is dropped.
#[inline(always)]
fn add_sums(sums: &[Lanes<f64>], starts: &[usize], columns: &[Offsets], results: &mut [[u8; 8]]) {
    for (sums, start) in sums.iter().zip(starts) {
        for (sum, column) in sums.iter().zip(columns) {
            let result = &mut results[start + column[2]];
            *result = (f64::from_ne_bytes(*result) + sum).to_ne_bytes();
        }
    }
}

#[test]
fn every_instruction_set_gives_the_bits_of_the_stated_order() {
    // The axes are a batch, the rows, the summed axis and the columns.
    let ([batches, rows, terms, columns], block_length) = ([2, 14, 700, 275], 600);
    let left: Vec<_> = (0..batches * rows * terms).map(|at| (at as f32).sin()).collect();
    let right: Vec<_> = (0..batches * terms * columns).map(|at| (at as f64).cos()).collect();
    let expected = (0..batches * rows * 2 * columns).map(|number| {
        let place = unravel(number, [batches, rows, 2, columns].into_iter());
        let [batch, row, block, column] = place[..] else { unreachable!() };
        let add = |sum: f64, term: &u64| {
            let left = f64::from(left[((batch * rows + row) * terms + term) as usize]);
            left.mul_add(right[((batch * terms + term) * columns + column) as usize], sum)
        };
        let terms: Vec<_> = (block * block_length..terms.min((block + 1) * block_length)).collect();
        terms.chunks(RUN).fold(0.0, |total, run| total + run.iter().fold(0.0, add))
    });
    let expected: Vec<_> = expected.flat_map(f64::to_ne_bytes).collect();
    let factors = [
        Factor {
            elements: bytemuck::cast_slice(&left),
            width: 4,
            shape: &[batches, rows, terms, 1],
        },
        Factor {
            elements: bytemuck::cast_slice(&right),
            width: 8,
            shape: &[batches, 1, terms, columns],
        },
    ];
    for isa in InstructionSet::available() {
        let kernel = MatrixProduct { isa, summed: vec![SummedAxis { axis: 2, block_length }] };
        let mut found = vec![0xff; expected.len()];
        kernel.run(&[batches, rows, terms, columns], factors, &mut found).unwrap();
        assert!(found == expected, "{isa:?}");
    }
}
