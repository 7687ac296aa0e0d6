//! `var` and `std`, with no degrees of freedom removed: (n Σx² - (Σx)²) / n².
//!
//! In floats that formula cancels ruinously. In integers it is exact.

use super::{
    Accumulator, AccumulatorFactory, Values,
    superaccumulator::{ExactSum, Superaccumulators},
};
use crate::{Error, output::Scalar};

pub(crate) const VAR: AccumulatorFactory = reduction::<false>();
pub(crate) const STD: AccumulatorFactory = reduction::<true>();

const fn reduction<const IS_STD: bool>() -> AccumulatorFactory {
    AccumulatorFactory {
        new: |cells| {
            Box::new(Variance::<IS_STD> {
                sums: Superaccumulators::new(cells),
                squares: Superaccumulators::new(cells),
            })
        },
        cell_bytes: |range_bits| {
            Superaccumulators::cell_bytes(range_bits, 1)
                + Superaccumulators::cell_bytes(range_bits, 2)
        },
        of_nothing: f64::NAN,
    }
}

struct Variance<const IS_STD: bool> {
    sums: Superaccumulators,
    squares: Superaccumulators,
}

impl<const IS_STD: bool> Accumulator for Variance<IS_STD> {
    fn fold(&mut self, values: &Values) {
        self.sums.add(values);
        self.squares.add_squares(values);
    }

    fn encode(&self, cell: usize, record: &mut Vec<u8>) {
        self.sums.encode(cell, record);
        self.squares.encode(cell, record);
    }

    fn merge(&mut self, cell: usize, record: &mut &[u8]) -> Result<(), Error> {
        self.sums.merge(cell, record)?;
        self.squares.merge(cell, record)
    }

    fn finish(&self, cell: usize, count: u64) -> Scalar {
        // The first of the two divisions truncates, so it gets bits to spare.
        const SPARE_BITS: i32 = 128;
        let (sum, squares) = (self.sums.total(cell), self.squares.total(cell));
        let Some((s, q)) = sum.integer().zip(squares.integer()) else { return Scalar::NONE };
        let exponent = squares.exponent.min(2 * sum.exponent) - SPARE_BITS;
        let numerator = ((q * count) << (squares.exponent - exponent))
            - ((&s * &s) << (2 * sum.exponent - exponent));
        let variance = ExactSum::from_integer(&(numerator / count), exponent).divided_by(count);
        Scalar::Float(if IS_STD { variance.sqrt() } else { variance })
    }
}
