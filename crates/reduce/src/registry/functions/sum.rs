//! `sum`, `mean` and `ratio_of_sums`: the exact sum, rounded once.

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

pub(crate) static RATIO_OF_SUMS: ReductionSpec = ReductionSpec {
    name: "ratio_of_sums",
    help: "The sum of one variable divided by that of another, or NaN if that is 0: a weighted mean.",
    inputs: 2,
    cell_method: "mean (comment: weighted)",
    algorithm: Algorithm::PartialAggregate(|args| {
        Box::new(RatioOfSums([(); 2].map(|()| Superaccumulators::new(args.range, args.cells))))
    }),
    ..SUM
};

struct RatioOfSums([Superaccumulators; 2]);

impl Accumulator for RatioOfSums {
    fn cell_bytes(&self) -> CellBytes {
        self.0[0].cell_bytes() + self.0[1].cell_bytes()
    }

    fn update(&mut self, inputs: &[Values]) {
        self.0.iter_mut().zip(inputs).for_each(|(sums, values)| sums.add(values));
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        self.0.iter().for_each(|sums| sums.encode(cells.clone(), page));
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        self.0.iter_mut().try_for_each(|sums| sums.merge(cells.clone(), page))
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        let [above, below] = self.0.each_ref().map(|sums| sums.total_divided_by(cell, 1));
        if below == 0.0 { Scalar::NONE } else { Scalar::Float(above / below) }
    }
}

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

    fn finish_floats(&self, first_cell: usize, counts: &[u64], out: &mut [f64]) -> bool {
let max_divisor = if self.is_mean { u64::MAX } else { 1 };
self.sums.write_quotients(first_cell, counts, move |count| count.min(max_divisor).max(1), out);
true
}

fn finish_without_values(&self) -> Scalar {
        if self.is_mean { Scalar::NONE } else { Scalar::Float(0.0) }
    }

    fn is_additive(&self) -> bool {
        true
    }
}
