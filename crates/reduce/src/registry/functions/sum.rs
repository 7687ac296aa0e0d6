//! `sum` and `mean`: the exact sum, rounded once.

use std::ops::Range;

use crate::{
    Error,
    aggregate::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Superaccumulators, Values},
    registry::{Algorithm, ReductionSpec, ResultType},
};

pub(crate) static SUM: ReductionSpec = ReductionSpec {
    name: "sum",
    help: "The exact sum, rounded once.",
    parameters: &[],
    inputs: 1,
    uses_position: false,
    result: ResultType::Float,
    cell_method: "sum",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Sum::new(args, false))),
};

pub(crate) static MEAN: ReductionSpec = ReductionSpec {
    name: "mean",
    help: "The mean, within one unit in the last place.",
    cell_method: "mean",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Sum::new(args, true))),
    ..SUM
};

struct Sum {
    sums: Superaccumulators,
    is_mean: bool,
}

impl Sum {
    fn new(args: &AccumulatorArgs, is_mean: bool) -> Self {
        Sum { sums: Superaccumulators::new(args.range, args.cells), is_mean }
    }
}

impl Accumulator for Sum {
    fn cell_bytes(&self) -> CellBytes {
        self.sums.cell_bytes()
    }

    fn update(&mut self, inputs: &[Values]) {
        self.sums.add(&inputs[0]);
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        self.sums.encode(cells, page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        self.sums.merge(cells, page)
    }

    fn finish(&self, cell: usize, count: u64) -> Scalar {
        Scalar::Float(self.sums.total_divided_by(cell, if self.is_mean { count } else { 1 }))
    }

    fn finish_without_values(&self) -> Scalar {
        if self.is_mean { Scalar::NONE } else { Scalar::Float(0.0) }
    }

    fn is_additive(&self) -> bool {
        true
    }
}
