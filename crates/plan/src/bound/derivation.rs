//! How each array comes from the source's variables, as far as its attributes depend on that.

use gridshift_reduce::Reduction;
use serde::{Deserialize, Serialize};

use super::graph::{Axis, AxisLabels, Graph};

/// Where an array's attributes come from. Its numbers are indices of earlier derivations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Derivation {
    /// The array holds the stored values of this variable of the source.
    Variable(String),
    /// The array is an expression of others.
    Map {
        /// The derivations of the operands.
        operands: Vec<usize>,
        /// The attributes that the plan gives the derivation, as a JSON object.
        attributes: String,
        /// The derivation whose units and names the array has, if any.
        quantity_of: Option<usize>,
    },
    /// The array is a function of each series of another. It keeps that one's attributes, units
    /// included, as in xarray.
    Series(usize),
    /// The array is what a user's function returns.
    Function {
        /// The derivations of the arguments.
        operands: Vec<usize>,
        /// The array's attributes, as a JSON object. If `None`, it keeps the first argument's.
        attributes: Option<String>,
    },
    /// The array is a reduction of another.
    Reduce {
        /// The derivation of the reduced array.
        input: usize,
        /// The name of the reduced array.
        name: String,
        /// The reduction.
        reduction: Reduction,
        /// The reduced dimensions.
        dims: Vec<String>,
        /// Where the labels of the first reduced dimension come from.
        labels: LabelOrigin,
        /// Whether the reduced array is boolean.
        reduces_booleans: bool,
        /// Whether a cell may have no result: by `min_count`, in a period without time steps, or as the
        /// label of an extreme where all values are missing.
        may_leave_cells_empty: bool,
    },
}

/// What gives the labels of an axis their attributes, such as the units in which dates are counted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LabelOrigin {
    /// The source's coordinate that has the axis's name.
    Source,
    /// The same, in these CF units: the labels are the periods of an earlier reduction.
    Periods(String),
    /// The plan, which has these attributes as a JSON object.
    Given(String),
}

impl LabelOrigin {
    /// For labels that are numbers without attributes.
    pub(super) fn plain() -> Self {
        Self::Given("{}".into())
    }

    pub(super) fn of(graph: &Graph, axis: &Axis) -> Self {
        match &axis.labels {
            AxisLabels::Source(_) => Self::Source,
            AxisLabels::Periods(id) => Self::Periods(graph.periods[*id].stored.units()),
            AxisLabels::Given(id) => Self::Given(graph.given[*id].0.attributes.clone()),
            AxisLabels::Keys(_) | AxisLabels::Quantiles(_) => Self::plain(),
            AxisLabels::Taken(id) => {
                let taken = &graph.takes[*id];
                let mut from = taken.named_by.iter().chain(taken.from.iter().map(|(from, _)| from));
                from.find(|from| from.dim == axis.dim)
                    .map_or_else(Self::plain, |from| Self::of(graph, from))
            }
        }
    }
}
