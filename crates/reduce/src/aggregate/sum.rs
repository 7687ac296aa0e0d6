//! `sum` and `mean`: the exact sum, rounded once.

use super::{Accumulator, AccumulatorFactory, Values, superaccumulator::Superaccumulators};
use crate::{Error, output::Scalar};

pub(crate) const SUM: AccumulatorFactory = reduction::<false>();
pub(crate) const MEAN: AccumulatorFactory = reduction::<true>();

const fn reduction<const IS_MEAN: bool>() -> AccumulatorFactory {
    AccumulatorFactory {
        new: |cells| Box::new(Sum::<IS_MEAN>(Superaccumulators::new(cells))),
        cell_bytes: |range_bits| Superaccumulators::cell_bytes(range_bits, 1),
        of_nothing: if IS_MEAN { f64::NAN } else { 0.0 },
    }
}

struct Sum<const IS_MEAN: bool>(Superaccumulators);

impl<const IS_MEAN: bool> Accumulator for Sum<IS_MEAN> {
    fn fold(&mut self, values: &Values) {
        self.0.add(values);
    }

    fn encode(&self, cell: usize, record: &mut Vec<u8>) {
        self.0.encode(cell, record);
    }

    fn merge(&mut self, cell: usize, record: &mut &[u8]) -> Result<(), Error> {
        self.0.merge(cell, record)
    }

    fn finish(&self, cell: usize, count: u64) -> Scalar {
        Scalar::Float(self.0.total(cell).divided_by(if IS_MEAN { count } else { 1 }))
    }
}
