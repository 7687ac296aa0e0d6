//! What a reduction declares about itself.

use gridshift_grid::InvalidRequest;
use serde::Serialize;

use super::{
    ParameterSpec, QuantileMethod, REDUCTIONS, Reduction,
    partial_sums::{MERGED_SUMS, PARTIAL_SUM},
};
use crate::aggregate::{Accumulator, AccumulatorArgs};

/// The declaration of a reduction. Every reduction skips NaNs and masked values.
///
/// Its JSON form is what `gridshift reductions --json` prints.
#[derive(Debug, Serialize)]
pub struct ReductionSpec {
    /// The reduction's name in a request, in the names of result arrays, and as a method in Python.
    pub name: &'static str,
    /// One sentence for `--help` and for Python's docstring.
    pub help: &'static str,
    /// The reduction's parameters. Only the first may lack a default, and is then written without its
    /// name.
    pub parameters: &'static [ParameterSpec],
    /// How many variables the reduction takes. An element counts only where all of them are valid.
    pub inputs: usize,
    /// Whether the reduction needs each value's index along the reduced dimension. There must then be
    /// only one.
    pub uses_position: bool,
    /// The type and the units of the reduction's result.
    pub result: ResultType,
    /// The reduction's entry in the result's `cell_methods` (CF conventions, appendix E). `{NAME}`
    /// stands for the value of a parameter. What CF has no method for is a `point` with a comment.
    pub cell_method: &'static str,
    #[serde(skip)]
    pub(crate) algorithm: Algorithm,
}

/// The type and the units of a reduction's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ResultType {
    /// `float64`, in the units of the input.
    Float,
    /// `float64`, in the square of the units of the input.
    SquaredFloat,
    /// `float64` without units, such as a fraction.
    Dimensionless,
    /// `int64` without units, such as a number of events.
    ///
    /// The accumulator must give an integer for every cell, even one whose values are all missing.
    /// The fill value is the least `int64`, which must not be a result. It stands for an absent
    /// chunk, a period without time steps, and a cell with fewer valid values than `min_count`. If
    /// the request can have such a period or cell, the array declares it as `_FillValue`, and
    /// xarray reads `float64` with NaN, as its own `sum` of integers gives (journal 061).
    Integer,
    /// One of the input's values: `float64`, or a 64-bit integer if that would round it.
    InputValue,
    /// A label of the reduced dimension, with the type, units and calendar of its coordinate.
    /// The accumulator gives the label's position.
    Coordinate,
    /// The one `int64` array of valid values that all of a request's reductions share. Only `count`
    /// has this type. Any other count is an [`Integer`](Self::Integer).
    #[serde(rename = "count")]
    ValidCount,
}

impl ResultType {
    /// Whether the result is in the units of the input.
    pub fn keeps_units(self) -> bool {
        matches!(self, Self::Float | Self::InputValue)
    }
}

/// How a reduction is computed, and so which exchange moves its data.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Algorithm {
    /// Nothing is needed: every exchange that reduces counts the valid values.
    Count,
    /// Partial aggregation, with the accumulator that this function makes.
    PartialAggregate(fn(&AccumulatorArgs) -> Box<dyn Accumulator>),
    /// Order statistics. The function gives the quantiles to select, and what is made of each.
    OrderStatistics(fn(&Reduction) -> (&[f64], Estimator)),
}

/// What is made of the sorted values around a quantile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Estimator {
    /// One value, by a method of NumPy's `quantile`.
    Method(QuantileMethod),
    /// One value, as NumPy's `median` takes it.
    Median,
    /// Three layers, from which every other estimator can be computed later.
    Neighbours,
}

impl ReductionSpec {
    /// The reduction of this name: a registered one, or one that only the planner may use.
    pub fn find(name: &str) -> Result<&'static Self, InvalidRequest> {
        let mut all = REDUCTIONS.iter().copied().chain([&PARTIAL_SUM, &MERGED_SUMS]);
        all.find(|spec| spec.name == name).ok_or_else(|| {
            InvalidRequest::unknown("reduction", name, Self::available().map(Self::usage))
        })
    }

    /// The reductions that a request can use: those of one variable, since a stage scans only one.
    pub fn available() -> impl Iterator<Item = &'static Self> {
        REDUCTIONS.iter().copied().filter(|spec| spec.inputs == 1)
    }

    /// How it is written in a request, such as `quantile:Q[,Q...]`.
    pub fn usage(&self) -> String {
        match self.required_parameter() {
            Some(parameter) => format!("{}:{}", self.name, parameter.placeholder()),
            None => self.name.into(),
        }
    }

    /// The parameter of this name, if it takes one.
    pub fn parameter(&self, name: &str) -> Option<&'static ParameterSpec> {
        self.parameters.iter().find(|parameter| parameter.name == name)
    }

    /// The parameter that has no default, if there is one.
    pub fn required_parameter(&self) -> Option<&'static ParameterSpec> {
        self.parameters.first().filter(|parameter| parameter.default.is_none())
    }

    /// Whether its result is an exact sum, with a layer for each term.
    pub fn has_terms(&self) -> bool {
        std::ptr::eq(self, &raw const PARTIAL_SUM)
    }

    /// Whether a tile's owner selects it from the values, so that readers cannot aggregate it.
    pub fn is_order_statistic(&self) -> bool {
        matches!(self.algorithm, Algorithm::OrderStatistics(_))
    }
}

#[cfg(test)]
mod tests {
    use gridshift_grid::{Dtype, Encoding};

    use super::*;
    use crate::{aggregate::Scalar, registry::EXAMPLE_REDUCTION, values::decode::ValueDecoder};

    #[test]
    fn an_integer_reduction_has_a_result_where_all_values_are_missing() {
        let decoder = ValueDecoder::new(&Encoding::plain(Dtype::F32), false);
        let specs = REDUCTIONS.iter().chain([&EXAMPLE_REDUCTION]);
        for spec in specs.filter(|spec| spec.result == ResultType::Integer) {
            let accumulator = Reduction::example(spec).accumulator(&decoder, 0).unwrap();
            assert!(
                matches!(accumulator.finish_without_values(), Scalar::Integer(_)),
                "{} must return an integer from `finish_without_values`",
                spec.name
            );
        }
    }

    #[test]
    fn every_declaration_is_consistent() {
        for &spec in REDUCTIONS {
            let name = spec.name;
            assert!(
                std::ptr::eq(ReductionSpec::find(name).unwrap(), spec),
                "{name} is there twice"
            );
            assert!(name.chars().all(|c| c.is_ascii_lowercase() || c == '_'), "{name}");
            assert!(
                spec.parameters.iter().skip(1).all(|parameter| parameter.default.is_some()),
                "{name}"
            );
            assert!(spec.uses_position || spec.result != ResultType::Coordinate, "{name}");
            assert_eq!(spec.result == ResultType::ValidCount, name == "count", "{name}");
            let has_accumulator = matches!(spec.algorithm, Algorithm::PartialAggregate(_));
            assert!(has_accumulator || spec.inputs == 1 && !spec.uses_position, "{name}");
            for parameter in spec.parameters {
                let mut texts = parameter.default.into_iter().chain([parameter.example]);
                assert!(texts.all(|text| parameter.parse(text).is_some()), "{name}");
            }
            assert!(!Reduction::example(spec).cell_method().contains('{'), "{name}");
            let of_cf = "point sum maximum median minimum mean standard_deviation variance";
            let method = spec.cell_method.split(" (comment: ").next();
            assert!(of_cf.split(' ').any(|known| Some(known) == method), "{name}");
        }
    }
}
