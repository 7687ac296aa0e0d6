//! Any reduction that has an accumulator, of any formula. The operands are broadcast against each other
//! one slice at a time, and a slice stays in the cache until it has been added.

use gridshift_grid::{
    Encoding, Region, Tile,
    index::{length, product, unravel},
};

use super::{Factor, strides};
use crate::{
    Cancellation, Chunk, Error, Evaluator, MinCount, Reduction, Registers, Store, Stride,
    aggregate::DirectAggregation, copy_strided,
};

/// The most elements of the formula in a slice.
const SLICE_ELEMENTS: u64 = 1 << 15;
/// The most results that are accumulated at once.
const SLICE_CELLS: u64 = 1 << 8;
/// The room for one slice of one operand or result, whose elements take at most 8 bytes.
const SLICE_BYTES: usize = 8 * SLICE_ELEMENTS as usize;

/// Reduces a formula along some axes of a box, to the bits that an aggregate of the formula gives.
#[derive(Debug)]
pub struct FormulaReducer {
    aggregation: DirectAggregation,
    /// Whether each axis is reduced.
    is_reduced: Vec<bool>,
    /// The number of the formula's expressions.
    arguments: usize,
}

impl FormulaReducer {
    /// Whether [`Self::new`] takes `reduction`.
    pub fn supports(reduction: &Reduction) -> bool {
        let spec = reduction.spec();
        !(spec.is_order_statistic() || spec.uses_position || spec.has_terms())
    }

    /// For a formula whose values have this `encoding`.
    pub fn new(
        reduction: &Reduction,
        min_count: MinCount,
        encoding: &Encoding,
        is_reduced: Vec<bool>,
    ) -> Self {
        let aggregation = DirectAggregation::new(reduction, min_count, encoding);
        Self { aggregation, is_reduced, arguments: reduction.spec().inputs }
    }

    /// The scratch space that [`Self::run`] needs for so many `operands`.
    pub fn scratch_bytes(&self, operands: usize) -> u64 {
        ((operands + self.arguments) * SLICE_BYTES) as u64
    }

    /// The most that [`Self::run`] allocates.
    pub fn heap_bytes(&self) -> u64 {
        self.aggregation.heap_bytes(SLICE_CELLS as usize)
    }

    /// Writes the results of a box of this `shape`, in C order.
    pub fn run(
        &self,
        shape: &[u64],
        operands: &[Factor],
        (formula, registers): (&Evaluator, &mut Registers),
        scratch: &mut [u8],
        mut into: &mut [u8],
    ) -> Result<(), Error> {
        let (values, broadcast) = scratch.split_at_mut(self.arguments * SLICE_BYTES);
        let of_operands: Vec<_> = operands.iter().map(|operand| strides(operand.shape)).collect();
        let (steps, whole) =
            (self.slice_shape(shape), Region(shape.iter().map(|&len| 0..len).collect()));
        for cells in parts(&whole, &steps, |at| !self.is_reduced[at]) {
            let mut accumulating = self.aggregation.begin(&self.tile(&cells));
            for slice in parts(&cells, &steps, |at| self.is_reduced[at]) {
                Cancellation::check()?;
                let rooms = broadcast.chunks_mut(SLICE_BYTES);
                for ((operand, strides), room) in operands.iter().zip(&of_operands).zip(rooms) {
                    copy_slice(operand, strides, &slice, room);
                }
                let inputs: Vec<_> = broadcast.chunks(SLICE_BYTES).collect();
                let len = slice.elements() as usize;
                let argument_bytes = len * formula.result().dtype.bytes();
                let bytes = &mut values[..self.arguments * argument_bytes];
                let mut arguments: Vec<_> = bytes.chunks_mut(argument_bytes).collect();
                formula.run(registers, len, &inputs, &mut arguments, Store::Replace)?;
                accumulating.add(Chunk { region: &slice, bytes });
            }
            let written = accumulating.finish(into)?;
            into = &mut into[written..];
        }
        Ok(())
    }

    /// The shape of a slice. The last axes get their lengths first, so its results are consecutive.
    fn slice_shape(&self, shape: &[u64]) -> Vec<u64> {
        let (mut lengths, mut elements, mut cells) = (shape.to_vec(), SLICE_ELEMENTS, SLICE_CELLS);
        for (len, &is_reduced) in lengths.iter_mut().zip(&self.is_reduced).rev() {
            *len = (*len).min(elements);
            if !is_reduced {
                *len = (*len).min(cells);
                cells /= *len;
            }
            elements /= *len;
        }
        lengths
    }

    /// The tile that reduces `region`.
    fn tile(&self, region: &Region) -> Tile {
        let along = |(range, &is_reduced): (_, &bool)| {
            let len = length(range);
            if is_reduced { (Some(vec![len]), 1) } else { (None, len) }
        };
        let (groups, chunk_shape) = region.0.iter().zip(&self.is_reduced).map(along).unzip();
        Tile::new(region.clone(), groups, chunk_shape)
    }
}

/// The parts of `region` in C order, where each axis that `is_cut` is cut into its `steps`.
fn parts(
    region: &Region,
    steps: &[u64],
    is_cut: impl Fn(usize) -> bool,
) -> impl Iterator<Item = Region> {
    let step = |at: usize| if is_cut(at) { steps[at] } else { length(&region.0[at]) };
    let steps: Vec<_> = (0..steps.len()).map(step).collect();
    let counts = region.0.iter().zip(&steps).map(|(range, step)| length(range).div_ceil(*step));
    let counts: Vec<_> = counts.collect();
    (0..product(counts.iter().copied())).map(move |number| {
        let places = unravel(number, counts.iter().copied());
        let along = |at: usize| {
            let start = region.0[at].start + places[at] * steps[at];
            start..region.0[at].end.min(start + steps[at])
        };
        Region((0..steps.len()).map(along).collect())
    })
}

/// Writes the element of `operand`, which has these strides, for each index of `slice`.
fn copy_slice(operand: &Factor, from: &[usize], slice: &Region, into: &mut [u8]) {
    let (shape, width) = (slice.shape(), operand.width);
    let start: usize =
        slice.0.iter().zip(from).map(|(range, step)| range.start as usize * step).sum();
    let axes = shape.iter().zip(from).zip(strides(&shape));
    let axes: Vec<_> =
        axes.map(|((&len, &from), to)| Stride { len: len as usize, from, to }).collect();
    copy_strided(&operand.elements[start * width..], into, width, &axes);
}
