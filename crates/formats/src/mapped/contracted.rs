//! Computes one box of a stage's contraction, from operands in their own shapes (journal 4460).

use std::slice;

use gridshift_grid::{Region, index::product};
use gridshift_plan::{Boxes, Contraction, ContractionKernel, Pipeline};
use gridshift_reduce::{Evaluator, Expr, Factor, FormulaReducer, MatrixProduct, Registers, Store};

use super::weighted::has_plain_values;
use crate::Result;

/// The part of a [`MappedSource`](super::MappedSource) that takes the place of its map.
pub(super) struct ContractedMap {
    kernel: Kernel,
    /// The expressions of the kernel's results, their number, and the size of those results for a box.
    then: Option<(Evaluator, usize, u64)>,
}

enum Kernel {
    Product(MatrixProduct, Box<[ProductFactor; 2]>),
    /// With the number of its operands.
    Formula(Box<FormulaReducer>, usize),
}

/// One side of a matrix product.
struct ProductFactor {
    /// The number of its first input. All of them have its shape.
    first_input: usize,
    /// `None` if the stored elements of that input are the factor's.
    evaluator: Option<Evaluator>,
    /// The size of what `evaluator` makes for a box.
    bytes: u64,
}

impl ContractedMap {
    /// For a `pipeline` that has this `contraction`, and is read in `boxes`.
    pub fn new(pipeline: &Pipeline, contraction: &Contraction, boxes: &Boxes) -> Result<Self> {
        let Contraction { kernel, summed, result, then, .. } = contraction;
        let encodings = pipeline.input_encodings();
        let factor = |expr: &Expr, first_input: usize| -> Result<_> {
            let evaluator = Evaluator::new(slice::from_ref(expr), &encodings)?;
            let dtype = evaluator.result().dtype;
            let is_stored = *expr == Expr::input(first_input)
                && has_plain_values(&encodings[first_input], dtype);
            let width = if is_stored { 0 } else { dtype.bytes() as u64 };
            let bytes = product([boxes.max_step_elements(first_input), width]);
            Ok(ProductFactor { first_input, evaluator: (!is_stored).then_some(evaluator), bytes })
        };
        let kernel = match kernel {
            ContractionKernel::MatrixProduct { left_inputs } => {
                let factors =
                    [factor(&pipeline.map()[0], 0)?, factor(&pipeline.map()[1], *left_inputs)?];
                Kernel::Product(MatrixProduct::new(summed.clone()), factors.into())
            }
            ContractionKernel::Reduce { reduction, min_count, encoding } => {
                let axes = 0..boxes.source_region.0.len();
                let is_reduced = axes.map(|at| summed.iter().any(|own| own.axis == at)).collect();
                let reducer = FormulaReducer::new(reduction, *min_count, encoding, is_reduced);
                Kernel::Formula(reducer.into(), encodings.len())
            }
        };
        let evaluator = (!then.is_empty()).then(|| Evaluator::new(then, slice::from_ref(result)));
        let result_bytes = product([boxes.max_elements, result.dtype.bytes() as u64]);
        let then = evaluator.transpose()?.map(|evaluator| (evaluator, then.len(), result_bytes));
        Ok(Self { kernel, then })
    }

    pub fn scratch_bytes(&self) -> u64 {
        let of_kernel = match &self.kernel {
            Kernel::Product(_, factors) => factors.iter().map(|factor| factor.bytes).sum(),
            Kernel::Formula(reducer, operands) => reducer.scratch_bytes(*operands),
        };
        of_kernel + self.then.as_ref().map_or(0, |(_, _, bytes)| *bytes)
    }

    pub fn heap_bytes(&self) -> u64 {
        let of_kernel = match &self.kernel {
            Kernel::Product(_, factors) => {
                let evaluators = factors.iter().flat_map(|factor| &factor.evaluator);
                MatrixProduct::HEAP_BYTES + evaluators.map(Evaluator::register_bytes).sum::<u64>()
            }
            Kernel::Formula(reducer, _) => reducer.heap_bytes(),
        };
        of_kernel + self.then.as_ref().map_or(0, |(then, ..)| then.register_bytes())
    }

    /// Computes the box `region`, which has this `shape` on the source axes, from the `operands` of the `map`.
    pub fn read(
        &self,
        (region, shape): (&Region, &[u64]),
        map: (&Evaluator, &mut Registers),
        operands: &[Factor],
        scratch: &mut [u8],
        into: &mut [u8],
    ) -> Result<()> {
        let Some((then, arguments, result_bytes)) = &self.then else {
            return self.contract(shape, map, operands, scratch, into);
        };
        let (results, scratch) = scratch.split_at_mut(*result_bytes as usize);
        self.contract(shape, map, operands, scratch, results)?;
        let len = region.elements() as usize;
        let outputs = into.chunks_mut(len * then.result().dtype.bytes()).take(*arguments);
        let mut outputs: Vec<_> = outputs.collect();
        Ok(then.run(&mut then.registers(), len, &[results], &mut outputs, Store::Replace)?)
    }

    fn contract(
        &self,
        shape: &[u64],
        map: (&Evaluator, &mut Registers),
        operands: &[Factor],
        scratch: &mut [u8],
        into: &mut [u8],
    ) -> Result<()> {
        match &self.kernel {
            Kernel::Formula(reducer, _) => reducer.run(shape, operands, map, scratch, into)?,
            Kernel::Product(kernel, factors) => {
                let (left, right) = scratch.split_at_mut(factors[0].bytes as usize);
                let values =
                    [factors[0].values(operands, left)?, factors[1].values(operands, right)?];
                kernel.run(shape, values, into)?;
            }
        }
        Ok(())
    }
}

impl ProductFactor {
    /// The factor's floats, which are computed in `room` unless they are stored.
    fn values<'a>(&self, operands: &[Factor<'a>], room: &'a mut [u8]) -> Result<Factor<'a>> {
        let first = operands[self.first_input];
        let Some(evaluator) = &self.evaluator else { return Ok(first) };
        let inputs: Vec<_> = operands.iter().map(|operand| operand.elements).collect();
        let len = product(first.shape.iter().copied()) as usize;
        evaluator.run(&mut evaluator.registers(), len, &inputs, &mut [room], Store::Replace)?;
        Ok(Factor { elements: room, width: evaluator.result().dtype.bytes(), ..first })
    }
}
