//! `count_above`: how many values exceed a threshold.

use std::ops::Range;

use crate::{
    Error,
    aggregate::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Values, column},
    registry::{Algorithm, ParameterKind, ParameterSpec, ReductionSpec, ResultType},
};

pub(crate) static COUNT_ABOVE: ReductionSpec = ReductionSpec {
    name: "count_above",
    help: "The number of values above a threshold.",
    parameters: &[ParameterSpec {
        name: "threshold",
        help: "the value that must be exceeded",
        kind: ParameterKind::Number,
        default: None,
        example: "280",
    }],
    inputs: 1,
    uses_position: false,
    result: ResultType::Integer,
    cell_method: "sum (comment: values above {threshold})",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(CountAbove::new(args))),
};

struct CountAbove {
    threshold: f64,
    /// One count for each cell.
    counts: Vec<u64>,
}

impl CountAbove {
    fn new(args: &AccumulatorArgs) -> Self {
        CountAbove { threshold: args.reduction.get("threshold"), counts: vec![0; args.cells] }
    }
}

impl Accumulator for CountAbove {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes::words(1)
    }

    fn update(&mut self, inputs: &[Values]) {
        // A missing value is NaN, which exceeds nothing. Values are compared as `f64`, whatever
        // their stored type, so `float32(0.1)` exceeds 0.1.
        let threshold = self.threshold;
        inputs[0].fold_into(&mut self.counts, move |n, value| {
            n.wrapping_add((value > threshold).into())
        });
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        column::put(self.counts[cells].iter().copied(), page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let added = column::take(page, cells.len())?;
        for (count, more) in self.counts[cells].iter_mut().zip(added) {
            *count = count.wrapping_add(more);
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _valid: u64) -> Scalar {
        Scalar::Integer(self.counts[cell].into())
    }

    fn finish_without_values(&self) -> Scalar {
        Scalar::Integer(0)
    }
}
