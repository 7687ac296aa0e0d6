//! `count`: the number of valid values.

use crate::registry::{Algorithm, ReductionSpec, ResultType};

pub(crate) static COUNT: ReductionSpec = ReductionSpec {
    name: "count",
    help: "The number of valid values, as int64.",
    parameters: &[],
    inputs: 1,
    uses_position: false,
    result: ResultType::ValidCount,
    // CF has no method for a count, which is the sum of a one for each valid value.
    cell_method: "sum",
    algorithm: Algorithm::Count,
};
