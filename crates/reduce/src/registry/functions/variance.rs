//! `var`, `std`, `cov`, `corr` and linear fits, from exact sums: (n Σxy - Σx Σy) / n², where a variance has y = x.
//!
//! In floats that formula cancels ruinously. In integers it is exact.

use std::ops::Range;

use crate::{
    Error, Reduction,
    aggregate::{
        Accumulator, AccumulatorArgs, CellBytes, ExactSum, NarrowSum, Scalar, Superaccumulators, Values,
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
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, Statistic::Covariance))),
};

pub(crate) static STD: ReductionSpec = ReductionSpec {
    name: "std",
    help: "The standard deviation.",
    result: ResultType::Float,
    cell_method: "standard_deviation",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, Statistic::Deviation))),
    ..VAR
};

pub(crate) static COV: ReductionSpec = ReductionSpec {
    name: "cov",
    help: "The covariance of two variables, over the elements in which both are valid.",
    inputs: 2,
    cell_method: "point (comment: covariance)",
    ..VAR
};

pub(crate) static CORR: ReductionSpec = ReductionSpec {
    name: "corr",
    help: "Pearson's correlation of two variables, over the elements in which both are valid.",
    parameters: &[],
    result: ResultType::Dimensionless,
    cell_method: "point (comment: correlation)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, Statistic::Correlation))),
    ..COV
};

pub(crate) static SLOPE: ReductionSpec = ReductionSpec {
    name: "slope",
    help: "The slope of the least-squares line of one variable against another.",
    result: ResultType::Float,
    cell_method: "point (comment: slope of a linear fit)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, Statistic::Slope))),
    ..CORR
};

pub(crate) static INTERCEPT: ReductionSpec = ReductionSpec {
    name: "intercept",
    help: "The value at 0 of the least-squares line of one variable against another.",
    cell_method: "point (comment: intercept of a linear fit)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Covariance::new(args, Statistic::Intercept))),
    ..SLOPE
};

#[derive(Clone, Copy, PartialEq)]
enum Statistic {
    Covariance,
    Deviation,
    Correlation,
    Slope,
    Intercept,
}

struct Covariance {
    /// The sums of each input: one for a variance, and two for a covariance.
    sums: Vec<Superaccumulators>,
    /// Pairs of inputs, and the sums of their products. A correlation also needs both squares.
    products: Vec<([usize; 2], Superaccumulators)>,
    ddof: u64,
    statistic: Statistic,
}

impl Covariance {
    fn new(args: &AccumulatorArgs, statistic: Statistic) -> Self {
        let AccumulatorArgs { reduction, range, cells, .. } = *args;
        let inputs = reduction.spec().inputs;
        let sums = (0..inputs).map(|_| Superaccumulators::new(range, cells)).collect();
        let (pairs, ddof) = match statistic {
            Statistic::Correlation => (&[[0, 1], [0, 0], [1, 1]][..], 0),
            Statistic::Slope | Statistic::Intercept => (&[[0, 1], [1, 1]][..], 0),
            _ => (&[[0, inputs - 1]][..], reduction.get("ddof")),
        };
        let products = pairs.iter().map(|&pair| (pair, Superaccumulators::new(range.times(range), cells)));
        Covariance { sums, products: products.collect(), ddof, statistic }
    }

    /// The covariance of one `pair`, with no degrees of freedom removed. `None` if a value was infinite.
    fn of_population(&self, pair: usize, cell: usize, count: u64) -> Option<f64> {
        // The first of the two divisions truncates, so it gets bits to spare.
        const SPARE_BITS: i32 = 128;
        let (inputs, products) = &self.products[pair];
let in_128_bits = || {
    let x = self.sums[inputs[0]].narrow_total(cell)?;
    let y = if inputs[0] == inputs[1] { x } else { self.sums[inputs[1]].narrow_total(cell)? };
    let scaled = products.narrow_total(cell)?.times(NarrowSum::of_count(count))?;
    Some(scaled.minus(x.times(y)?)?.divided_by(count.checked_mul(count)?))
};
if let Some(covariance) = in_128_bits() {
    return Some(covariance);
}
        let ([x, y], products) = (inputs.map(|input| self.sums[input].total(cell)), products.total(cell));
        let exponent = products.exponent.min(x.exponent + y.exponent) - SPARE_BITS;
        let numerator = ((products.integer()? * count) << (products.exponent - exponent))
            - ((x.integer()? * y.integer()?) << (x.exponent + y.exponent - exponent));
        Some(ExactSum::from_integer(&(numerator / count), exponent).divided_by(count))
    }

    fn result(&self, statistic: Statistic, cell: usize, count: u64) -> Scalar {
        if count <= self.ddof {
            return Scalar::NONE;
        }
        let population = |pair| self.of_population(pair, cell, count).unwrap_or(f64::NAN);
        Scalar::Float(match statistic {
            Statistic::Covariance => from_population(population(0), count, self.ddof, false),
            Statistic::Deviation => from_population(population(0), count, self.ddof, true),
            Statistic::Correlation => {
                (population(0) / population(1).sqrt() / population(2).sqrt()).clamp(-1.0, 1.0)
            }
            Statistic::Slope => population(0) / population(1),
            Statistic::Intercept => {
                let mean = |input: usize| self.sums[input].total_divided_by(cell, count);
                mean(0) - population(0) / population(1) * mean(1)
            }
        })
    }

    fn all_sums(&self) -> impl Iterator<Item = &Superaccumulators> {
        self.sums.iter().chain(self.products.iter().map(|(_, sums)| sums))
    }
}

impl Accumulator for Covariance {
    fn cell_bytes(&self) -> CellBytes {
        self.all_sums().fold(CellBytes::words(0), |bytes, sums| bytes + sums.cell_bytes())
    }

    fn update(&mut self, inputs: &[Values]) {
        self.sums.iter_mut().zip(inputs).for_each(|(sums, values)| sums.add(values));
        for ([x, y], products) in &mut self.products {
            products.add_products(&inputs[*x], &inputs[*y]);
        }
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        self.all_sums().for_each(|sums| sums.encode(cells.clone(), page));
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let products = self.products.iter_mut().map(|(_, sums)| sums);
        self.sums.iter_mut().chain(products).try_for_each(|sums| sums.merge(cells.clone(), page))
    }

fn finish(&self, cell: usize, count: u64) -> Scalar {
self.result(self.statistic, cell, count)
}

fn also_serves(&self, reduction: &Reduction) -> bool {
self.statistic == Statistic::Slope && reduction.spec().name == INTERCEPT.name
}

fn finish_as(&self, _: &Reduction, cell: usize, count: u64) -> Scalar {
self.result(Statistic::Intercept, cell, count)
}
}

/// The variance of `count` values with `ddof` degrees of freedom removed, or its root, from the
/// variance of their `population`. With no degrees removed, it returns `population` to the bit.
pub(crate) fn from_population(population: f64, count: u64, ddof: u64, takes_root: bool) -> f64 {
    if count <= ddof {
        return f64::NAN;
    }
    let correction = count as f64 / (count - ddof) as f64;
    if takes_root { population.sqrt() * correction.sqrt() } else { population * correction }
}
