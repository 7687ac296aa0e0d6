//! The registry: the one list of reductions, from which everything else takes them.
//!
//! ```text
//!                                       ┌► parsing, validation and `--help`
//!   functions/NAME.rs ► ReductionSpec ──┼► result arrays and their CF attributes
//!                                       ├► Python's methods, through `gridshift reductions`
//!                                       └► the exchange that computes it, and the law suite
//! ```
//!
//! A [`ReductionSpec`] declares a function, and a [`Reduction`] is a call of one. To add a
//! reduction, write a file in `functions/` and name it below. See `docs/extending.md`.

mod example;
mod general_form;
mod key;
mod parameter;
mod partial_sums;
mod reduction;
mod spec;

pub(crate) use self::spec::{Algorithm, Estimator};
pub use self::{
    functions::quantile::QuantileMethod,
    general_form::Finisher,
    key::StatisticKey,
    parameter::{ParameterKind, ParameterSpec, ParameterValue},
    reduction::Reduction,
    spec::{ReductionSpec, ResultType},
};

/// Declares the module of each file in `functions/`, and lists the reductions that it has.
macro_rules! register {
    ($($file:ident: $($spec:ident),+;)+) => {
        mod functions {
            $(pub(super) mod $file;)+
        }

        /// Every reduction, in the order in which help lists them.
        pub static REDUCTIONS: &[&ReductionSpec] = &[$($(&functions::$file::$spec),+),+];
    };
}

register! {
    quantile: QUANTILE, MEDIAN;
    sum: MEAN, SUM, RATIO_OF_SUMS;
    count: COUNT;
    min_max: MIN, MAX;
    variance: VAR, STD, COV, CORR, SLOPE, INTERCEPT;
    idxmax: IDXMAX, IDXMIN, FIRST, LAST;
    runs: LONGEST_RUN, COUNT_RUNS, COUNT_IN_RUNS;
}

/// The example of `docs/extending.md`, for tests. It is not registered, so no request can use it.
#[doc(hidden)]
pub static EXAMPLE_REDUCTION: &ReductionSpec = &example::COUNT_ABOVE;

#[test]
fn the_example_in_the_documentation_is_the_one_that_compiles() {
    let page = include_str!("../../../../docs/extending.md");
    assert!(page.contains(include_str!("example.rs")) && page.contains(EXAMPLE_REDUCTION.name));
}
