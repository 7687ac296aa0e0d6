//! `min` and `max`, in the total order of sort keys, or for 64-bit integers in their own.

use std::ops::Range;

use crate::{
    Error,
    aggregate::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Values, column},
    registry::{Algorithm, ReductionSpec, ResultType},
    values::key::SortKey,
};

pub(crate) static MAX: ReductionSpec = ReductionSpec {
    name: "max",
    help: "The greatest value.",
    parameters: &[],
    inputs: 1,
    uses_position: false,
    result: ResultType::InputValue,
    cell_method: "maximum",
    algorithm: Algorithm::PartialAggregate(|args| accumulator(args, 0)),
};

pub(crate) static MIN: ReductionSpec = ReductionSpec {
    name: "min",
    help: "The least value.",
    cell_method: "minimum",
    algorithm: Algorithm::PartialAggregate(|args| accumulator(args, !0)),
    ..MAX
};

/// `flip` is all ones for a minimum: flipping the bits of integers reverses their order.
fn accumulator(args: &AccumulatorArgs, flip: i64) -> Box<dyn Accumulator> {
    if args.is_wide_integer {
        Box::new(IntegerExtreme { greatest: vec![i128::MIN; args.cells], flip: flip.into() })
    } else {
        Box::new(Extreme { greatest: vec![i64::MISSING; args.cells], flip })
    }
}

/// The greatest sort key of each cell.
struct Extreme {
    greatest: Vec<i64>,
    flip: i64,
}

impl Accumulator for Extreme {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes::words(1)
    }

    fn update(&mut self, inputs: &[Values]) {
        let flip = self.flip;
        inputs[0].fold_into(&mut self.greatest, move |best, value| Ord::max(best, i64::of(value, flip)));
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        column::put(self.greatest[cells].iter().map(|&key| key as u64), page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let keys = column::take(page, cells.len())?;
        for (best, key) in self.greatest[cells].iter_mut().zip(keys) {
            *best = Ord::max(*best, key as i64);
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Float((self.greatest[cell] ^ self.flip).element())
    }

    fn finish_floats(&self, first_cell: usize, _counts: &[u64], out: &mut [f64]) -> bool {
for (result, key) in out.iter_mut().zip(&self.greatest[first_cell..]) {
*result = (key ^ self.flip).element();
}
true
}

fn as_quantile(&self) -> Option<f64> {
        Some(if self.flip == 0 { 1.0 } else { 0.0 })
    }
}

/// The greatest integer of each cell, signed or not.
struct IntegerExtreme {
    greatest: Vec<i128>,
    flip: i128,
}

impl Accumulator for IntegerExtreme {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes::words(2)
    }

    fn update(&mut self, inputs: &[Values]) {
        for ((cell, rounded), &residue) in inputs[0].each().zip(inputs[0].residues) {
            if !rounded.is_nan() {
                self.greatest[cell] = self.greatest[cell].max((rounded as i128 + residue as i128) ^ self.flip);
            }
        }
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        for shift in [64, 0] {
            column::put(self.greatest[cells.clone()].iter().map(|best| (best >> shift) as u64), page);
        }
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let (highs, lows) = (column::take(page, cells.len())?, column::take(page, cells.len())?);
        for (best, (high, low)) in self.greatest[cells].iter_mut().zip(highs.into_iter().zip(lows)) {
            *best = Ord::max(*best, i128::from(high as i64) << 64 | i128::from(low));
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Integer(self.greatest[cell] ^ self.flip)
    }
}
