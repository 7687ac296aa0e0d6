//! Applies a stage's sparse weights to the map of one box, a few fields at a time (journal 1620).

use std::{iter, ops::Range, sync::OnceLock};

use gridshift_grid::{
    Dtype, Encoding, InvalidRequest, Region,
    index::{length, product, unravel},
};
use gridshift_plan::{Pipeline, Weighting};
use gridshift_reduce::{Evaluator, Expr, MatrixPass, Registers, SparseKernel, SparseMatrix, Store};

use super::{SLICE_ELEMENTS, operand::OpenStep};
use crate::Result;

/// The part of a [`MappedSource`](super::MappedSource) that follows its map.
pub(super) struct WeightedMap {
    pub weighting: Weighting,
    kernel: SparseKernel,
    then: Evaluator,
    /// Whether the stored elements of the one operand are the map's, so that nothing must be evaluated.
    is_stored: bool,
    /// The divisors of each matrix, once a box has been read. `None` if a matrix is malformed.
    divisors: OnceLock<Option<Vec<Vec<f64>>>>,
    /// The number of the stage's axes before the first that a matrix makes.
    leading_axes: usize,
    /// How many indices of the last leading axis are computed together.
    slice_length: u64,
    /// The size of the map's elements for one slice.
    mapped_bytes: u64,
    /// The room in which the kernel works on one slice.
    kernel_bytes: u64,
    rows: u64,
}

impl WeightedMap {
    /// For a `pipeline` whose `map` is followed by `weighting`, in boxes of at most the `largest` shape.
    pub fn new(
        pipeline: &Pipeline,
        map: &Evaluator,
        weighting: &Weighting,
        largest: &[u64],
    ) -> Result<Self> {
        let firsts = weighting.matrices.iter().map(|matrix| matrix.stage_axes.start);
        let leading_axes = firsts.min().unwrap_or(0);
        let mut field = largest.to_vec();
        field[..leading_axes].fill(1);
        let shapes = pass_shapes(weighting, &field);
        let made = shapes.iter().map(|&([outer, _, inner], rows)| product([outer, rows, inner]));
        let (read, made) = (product(shapes[0].0), made.max().unwrap_or(1));
        let slice_length = (SLICE_ELEMENTS / read.max(made)).max(1);
        let is_stored = pipeline.map() == [Expr::input(0)]
            && has_plain_values(&pipeline.inputs()[0].encoding, map.result().dtype);
        let width = if is_stored { 0 } else { map.result().dtype.bytes() as u64 };
        Ok(Self {
            weighting: weighting.clone(),
            kernel: SparseKernel::new(weighting.reduction),
            then: Evaluator::new(&weighting.then, &Weighting::results())?,
            is_stored,
            divisors: OnceLock::new(),
            leading_axes,
            slice_length,
            mapped_bytes: product([slice_length, read, width]),
            kernel_bytes: product([slice_length, made, 8 * SparseKernel::BUFFERS]),
            rows: shapes.iter().map(|(_, rows)| rows).sum(),
        })
    }

    pub fn scratch_bytes(&self) -> u64 {
        self.mapped_bytes.saturating_add(self.kernel_bytes)
    }

    pub fn heap_bytes(&self) -> u64 {
        8 * self.rows + self.then.register_bytes()
    }

    /// Computes the box `region` from the `operands` of the `map`, and the `arrays` of the matrices.
    /// `inspect` is given each operand's number, with a region of the map and its elements there.
    pub fn read(
        &self,
        region: &Region,
        (map, registers): (&Evaluator, &mut Registers),
        (operands, arrays): (&mut [OpenStep], &[&[u8]]),
        scratch: &mut [u8],
        into: &mut [u8],
        mut inspect: impl FnMut(usize, &Region, &[u8]),
    ) -> Result<()> {
        let matrices: Vec<_> =
            arrays.as_chunks().0.iter().map(|&csr| SparseMatrix::new(csr)).collect();
        let divisors = self.divisors(&matrices)?;
        let (scratch, mapped) = scratch.split_at_mut(self.kernel_bytes as usize);
        let (width, mut then_registers) = (self.then.result().dtype.bytes(), self.then.registers());
        let (mut read, mut written) = (0, 0);
        for slice in self.slices(region) {
            let step = self.weighting.map_region(&slice);
            let stored = operands.iter_mut().map(|operand| operand.slice(&step, read));
            let (stored, len) = (stored.collect::<Result<Vec<_>>>()?, step.elements() as usize);
            stored.iter().enumerate().for_each(|(operand, own)| inspect(operand, &step, own));
            let elements = if self.is_stored {
                stored[0]
            } else {
                map.run(registers, len, &stored, &mut [&mut *mapped], Store::Replace)?;
                &*mapped
            };
            let each =
                iter::zip(&matrices, divisors).zip(pass_shapes(&self.weighting, &slice.shape()));
            let passes = each.map(|((&matrix, divisors), (shape, _))| MatrixPass {
                matrix,
                divisors,
                shape: shape.map(|len| len as usize),
            });
            let passes: Vec<_> = passes.collect();
            let results = self.kernel.run(&passes, (elements, map.result().dtype), scratch);
            let arguments = into.chunks_mut(region.elements() as usize * width);
            let arguments = arguments.take(self.weighting.then.len());
            let mut outputs: Vec<_> = arguments.map(|all| &mut all[written * width..]).collect();
            let count = slice.elements() as usize;
            self.then.run(&mut then_registers, count, &[results], &mut outputs, Store::Replace)?;
            (read, written) = (read + len, written + count);
        }
        Ok(())
    }

    fn divisors(&self, matrices: &[SparseMatrix]) -> Result<&[Vec<f64>]> {
        let divisors = self.divisors.get_or_init(|| {
            let each = matrices.iter().zip(&self.weighting.matrices);
            each.map(|(matrix, axes)| matrix.divisors(axes.columns, self.weighting.reduction))
                .collect()
        });
        let problem = "a sparse matrix has rows out of order, a column beyond its dimensions, or a \
                       weight that is not finite";
        Ok(divisors.as_ref().ok_or_else(|| InvalidRequest::Plan(problem.into()))?)
    }

    /// The parts of the box `region` that are computed at once, in C order.
    fn slices(&self, region: &Region) -> impl Iterator<Item = Region> {
        let step = |at: usize| if at + 1 == self.leading_axes { self.slice_length } else { 1 };
        let counts =
            move || (0..self.leading_axes).map(move |at| length(&region.0[at]).div_ceil(step(at)));
        (0..product(counts())).map(move |number| {
            let mut slice = region.clone();
            for (at, place) in unravel(number, counts()).into_iter().enumerate() {
                let Range { start, end } = &mut slice.0[at];
                *start += place * step(at);
                *end = (*start + step(at)).min(*end);
            }
            slice
        })
    }
}

/// For each matrix on the way to a result of this `shape`: [the shape](MatrixPass::shape) that it reads,
/// and its rows.
fn pass_shapes(weighting: &Weighting, shape: &[u64]) -> Vec<([u64; 3], u64)> {
    let (mut lengths, volume) =
        (shape.to_vec(), |lengths: &[u64]| product(lengths.iter().copied()));
    let undo = weighting.matrices.iter().rev().map(|matrix| {
        let Range { start, end } = matrix.stage_axes;
        let rows = volume(&lengths[start..end]);
        lengths[start..end].fill(1);
        lengths[start] = matrix.columns;
        ([volume(&lengths[..start]), matrix.columns, volume(&lengths[end..])], rows)
    });
    let mut shapes: Vec<_> = undo.collect();
    shapes.reverse();
    shapes
}

/// Whether the stored bits of an `encoding` are its values as floats of this `dtype`, with NaN for what is
/// missing.
pub(super) fn has_plain_values(encoding: &Encoding, dtype: Dtype) -> bool {
    let Encoding { missing, valid_min, valid_max, scale, offset, .. } = encoding;
    [encoding.dtype, encoding.decoded] == [dtype; 2]
        && [valid_min, valid_max, scale, offset].iter().all(|number| number.is_none())
        && missing.iter().all(|&bits| bits == Encoding::plain(dtype).fill)
}
