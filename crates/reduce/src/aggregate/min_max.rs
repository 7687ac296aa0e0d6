//! `min` and `max`, in the total order of keys, or for 64-bit integers in their own.

use super::{Accumulator, AccumulatorFactory, CellBytes, Values, put, take};
use crate::{Error, output::Scalar, values::key::SortKey};

pub(crate) const MAX: AccumulatorFactory = reduction::<0>();
pub(crate) const MIN: AccumulatorFactory = reduction::<-1>();
pub(crate) const INTEGER_MAX: AccumulatorFactory = integer_reduction::<0>();
pub(crate) const INTEGER_MIN: AccumulatorFactory = integer_reduction::<-1>();

const fn reduction<const FLIP: i64>() -> AccumulatorFactory {
    AccumulatorFactory {
        new: |cells| Box::new(Extreme::<FLIP>(vec![i64::MISSING; cells])),
        cell_bytes: |_| CellBytes { memory: 8, encoded: 8 },
        of_nothing: f64::NAN,
    }
}

/// The greatest key of each cell. A minimum flips the keys.
struct Extreme<const FLIP: i64>(Vec<i64>);

impl<const FLIP: i64> Accumulator for Extreme<FLIP> {
    fn fold(&mut self, values: &Values) {
        values.update(&mut self.0, |best, value| Ord::max(best, i64::of(value, FLIP)));
    }

    fn encode(&self, cell: usize, record: &mut Vec<u8>) {
        put(&self.0[cell].to_ne_bytes(), record);
    }

    fn merge(&mut self, cell: usize, record: &mut &[u8]) -> Result<(), Error> {
        self.0[cell] = self.0[cell].max(i64::from_ne_bytes(take(record)?));
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Float((self.0[cell] ^ FLIP).element())
    }
}

const fn integer_reduction<const FLIP: i128>() -> AccumulatorFactory {
    AccumulatorFactory {
        new: |cells| Box::new(IntegerExtreme::<FLIP>(vec![i128::MIN; cells])),
        cell_bytes: |_| CellBytes { memory: 16, encoded: 16 },
        of_nothing: f64::NAN,
    }
}

/// The greatest integer of each cell, signed or not. A minimum flips their bits.
struct IntegerExtreme<const FLIP: i128>(Vec<i128>);

impl<const FLIP: i128> Accumulator for IntegerExtreme<FLIP> {
    fn fold(&mut self, values: &Values) {
        for ((cell, rounded), &residue) in values.each().zip(values.residues) {
            if !rounded.is_nan() {
                self.0[cell] = self.0[cell].max((rounded as i128 + residue as i128) ^ FLIP);
            }
        }
    }

    fn encode(&self, cell: usize, record: &mut Vec<u8>) {
        put(&self.0[cell].to_ne_bytes(), record);
    }

    fn merge(&mut self, cell: usize, record: &mut &[u8]) -> Result<(), Error> {
        self.0[cell] = self.0[cell].max(i128::from_ne_bytes(take(record)?));
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Integer(self.0[cell] ^ FLIP)
    }
}
