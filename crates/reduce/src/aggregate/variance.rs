//! `var` and `std`, with no degrees of freedom removed: (n Σx² - (Σx)²) / n².
//!
//! In floats that formula cancels ruinously. In integers it is exact.

use std::ops::Range;

use super::{
    Accumulator, AccumulatorFactory, CellBytes, Values,
    superaccumulator::{ExactSum, Superaccumulators},
};
use crate::{Error, output::Scalar};

pub(crate) const VAR: AccumulatorFactory = reduction::<false>();
pub(crate) const STD: AccumulatorFactory = reduction::<true>();

const fn reduction<const IS_STD: bool>() -> AccumulatorFactory {
    AccumulatorFactory {
        new: |range, cells| {
            Box::new(Variance::<IS_STD> {
                sums: Superaccumulators::new(range, cells),
                squares: Superaccumulators::new(range.times(range), cells),
            })
        },
    }
}

struct Variance<const IS_STD: bool> {
    sums: Superaccumulators,
    squares: Superaccumulators,
}

impl<const IS_STD: bool> Accumulator for Variance<IS_STD> {
    fn cell_bytes(&self) -> CellBytes {
        self.sums.cell_bytes() + self.squares.cell_bytes()
    }

    fn update(&mut self, values: &Values) {
        self.sums.add(values);
        self.squares.add_products(values, values);
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        self.sums.encode(cells.clone(), page);
        self.squares.encode(cells, page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        self.sums.merge(cells.clone(), page)?;
        self.squares.merge(cells, page)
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
