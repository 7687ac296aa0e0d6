//! `sum` and `mean`: the exact sum, rounded once.

use std::ops::Range;

use super::{
    Accumulator, AccumulatorFactory, CellBytes, Values, superaccumulator::Superaccumulators,
};
use crate::{Error, output::Scalar};

pub(crate) const SUM: AccumulatorFactory = AccumulatorFactory {
    new: |range, cells| {
        Box::new(Sum { sums: Superaccumulators::new(range, cells), is_mean: false })
    },
};
pub(crate) const MEAN: AccumulatorFactory = AccumulatorFactory {
    new: |range, cells| Box::new(Sum { sums: Superaccumulators::new(range, cells), is_mean: true }),
};

struct Sum {
    sums: Superaccumulators,
    is_mean: bool,
}

impl Accumulator for Sum {
    fn cell_bytes(&self) -> CellBytes {
        self.sums.cell_bytes()
    }

    fn update(&mut self, values: &Values) {
        self.sums.add(values);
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
