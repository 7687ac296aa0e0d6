//! `min` and `max`, in the total order of sort keys, or for 64-bit integers in their own.

use std::ops::Range;

use super::{Accumulator, AccumulatorFactory, CellBytes, Values, column};
use crate::{Error, output::Scalar, values::key::SortKey};

pub(crate) const MAX: AccumulatorFactory = reduction::<0>();
pub(crate) const MIN: AccumulatorFactory = reduction::<-1>();
pub(crate) const INTEGER_MAX: AccumulatorFactory = integer_reduction::<0>();
pub(crate) const INTEGER_MIN: AccumulatorFactory = integer_reduction::<-1>();

const fn reduction<const FLIP: i64>() -> AccumulatorFactory {
    AccumulatorFactory { new: |_, cells| Box::new(Extreme::<FLIP>(vec![i64::MISSING; cells])) }
}

/// The greatest sort key of each cell. A minimum flips the bits of the keys.
struct Extreme<const FLIP: i64>(Vec<i64>);

impl<const FLIP: i64> Accumulator for Extreme<FLIP> {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes::words(1)
    }

    fn update(&mut self, values: &Values) {
        values.fold_into(&mut self.0, |best, value| Ord::max(best, i64::of(value, FLIP)));
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        column::put(self.0[cells].iter().map(|&key| key as u64), page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let keys = column::take(page, cells.len())?;
        for (best, key) in self.0[cells].iter_mut().zip(keys) {
            *best = Ord::max(*best, key as i64);
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Float((self.0[cell] ^ FLIP).element())
    }
}

const fn integer_reduction<const FLIP: i128>() -> AccumulatorFactory {
    AccumulatorFactory { new: |_, cells| Box::new(IntegerExtreme::<FLIP>(vec![i128::MIN; cells])) }
}

/// The greatest integer of each cell, signed or not. A minimum flips their bits.
struct IntegerExtreme<const FLIP: i128>(Vec<i128>);

impl<const FLIP: i128> Accumulator for IntegerExtreme<FLIP> {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes::words(2)
    }

    fn update(&mut self, values: &Values) {
        for ((cell, rounded), &residue) in values.each().zip(values.residues) {
            if !rounded.is_nan() {
                self.0[cell] = self.0[cell].max((rounded as i128 + residue as i128) ^ FLIP);
            }
        }
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        for shift in [64, 0] {
            column::put(self.0[cells.clone()].iter().map(|best| (best >> shift) as u64), page);
        }
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let (highs, lows) = (column::take(page, cells.len())?, column::take(page, cells.len())?);
        for (best, (high, low)) in self.0[cells].iter_mut().zip(highs.into_iter().zip(lows)) {
            *best = Ord::max(*best, i128::from(high as i64) << 64 | i128::from(low));
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Integer(self.0[cell] ^ FLIP)
    }
}
