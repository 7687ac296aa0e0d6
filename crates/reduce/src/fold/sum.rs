//! `sum` and `mean`: the exact sum, rounded once.

use super::{Accumulator, Reduction, Values, exact::Sums};
use crate::{Error, output::Answer};

pub(crate) const SUM: Reduction = reduction::<false>();
pub(crate) const MEAN: Reduction = reduction::<true>();

const fn reduction<const IS_MEAN: bool>() -> Reduction {
    Reduction {
        new: |cells| Box::new(Sum::<IS_MEAN>(Sums::new(cells))),
        cell_bytes: |range_bits| Sums::cell_bytes(range_bits, 1),
        of_nothing: if IS_MEAN { f64::NAN } else { 0.0 },
    }
}

struct Sum<const IS_MEAN: bool>(Sums);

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

    fn finish(&self, cell: usize, count: u64) -> Answer {
        Answer::Float(self.0.total(cell).divided_by(if IS_MEAN { count } else { 1 }))
    }
}
