//! `var`, `std` and `cov`, from exact sums: (n Σxy - Σx Σy) / n², where a variance has y = x.
//!
//! In floats that formula cancels ruinously. In integers it is exact.

use std::ops::Range;

use crate::{
    Error,
    aggregate::{
        Accumulator, AccumulatorArgs, CellBytes, ExactSum, Scalar, Superaccumulators, Values,
    },
    registry::{Algorithm, ParameterKind, ParameterSpec, ReductionSpec, ResultType},
};

pub(crate) static VAR: ReductionSpec = ReductionSpec {
    name: "var",
    help: "The variance.",
    parameters: &[ParameterSpec {
        name: "ddof",
        help: "what is taken from the count before dividing by it",
        kind: ParameterKind::Integer,
        default: Some("0"),
        example: "1",
    }],
    inputs: 1,
    uses_position: false,
    result: ResultType::SquaredFloat,
    cell_method: "variance",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, false))),
};

pub(crate) static STD: ReductionSpec = ReductionSpec {
    name: "std",
    help: "The standard deviation.",
    result: ResultType::Float,
    cell_method: "standard_deviation",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, true))),
    ..VAR
};

pub(crate) static COV: ReductionSpec = ReductionSpec {
    name: "cov",
    help: "The covariance of two variables, over the elements in which both are valid.",
    inputs: 2,
    cell_method: "covariance",
    ..VAR
};

struct Covariance {
    /// The sums of each input: one for a variance, and two for a covariance.
    sums: Vec<Superaccumulators>,
    /// The sums of the first input times the last.
    products: Superaccumulators,
    ddof: u64,
    takes_root: bool,
}

impl Covariance {
    fn new(args: &AccumulatorArgs, takes_root: bool) -> Self {
        let AccumulatorArgs { reduction, range, cells, .. } = *args;
        let sums = (0..reduction.spec().inputs).map(|_| Superaccumulators::new(range, cells));
        let products = Superaccumulators::new(range.times(range), cells);
        Covariance { sums: sums.collect(), products, ddof: reduction.get("ddof"), takes_root }
    }

    /// The covariance with no degrees of freedom removed. `None` if a value was infinite.
    fn of_population(&self, cell: usize, count: u64) -> Option<f64> {
        // The first of the two divisions truncates, so it gets bits to spare.
        const SPARE_BITS: i32 = 128;
        let (x, y) = (self.sums.first()?.total(cell), self.sums.last()?.total(cell));
        let products = self.products.total(cell);
        let exponent = products.exponent.min(x.exponent + y.exponent) - SPARE_BITS;
        let numerator = ((products.integer()? * count) << (products.exponent - exponent))
            - ((x.integer()? * y.integer()?) << (x.exponent + y.exponent - exponent));
        Some(ExactSum::from_integer(&(numerator / count), exponent).divided_by(count))
    }
}

impl Accumulator for Covariance {
    fn cell_bytes(&self) -> CellBytes {
        self.sums.iter().fold(self.products.cell_bytes(), |bytes, sums| bytes + sums.cell_bytes())
    }

    fn update(&mut self, inputs: &[Values]) {
        self.sums.iter_mut().zip(inputs).for_each(|(sums, values)| sums.add(values));
        self.products.add_products(&inputs[0], &inputs[inputs.len() - 1]);
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        self.sums.iter().for_each(|sums| sums.encode(cells.clone(), page));
        self.products.encode(cells, page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        self.sums.iter_mut().try_for_each(|sums| sums.merge(cells.clone(), page))?;
        self.products.merge(cells, page)
    }

    fn finish(&self, cell: usize, count: u64) -> Scalar {
        let Some(population) = self.of_population(cell, count).filter(|_| count > self.ddof) else {
            return Scalar::NONE;
        };
        let correction = count as f64 / (count - self.ddof) as f64;
        Scalar::Float(if self.takes_root {
            population.sqrt() * correction.sqrt()
        } else {
            population * correction
        })
    }
}
