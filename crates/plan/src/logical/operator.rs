//! The operators of a [`LogicalPlan`](super::LogicalPlan). Their fields are its JSON format, which
//! `docs/reference.md` describes. An unknown field is refused, never ignored.

use std::{collections::BTreeMap, slice};

use gridshift_grid::InvalidRequest;
use gridshift_reduce::{MinCount, ParameterValue, QuantileMethod, Reduction};
use serde::{Deserialize, Serialize};

use super::json_scalar::{scalar, scalar_map};
use crate::{AbsentChunks, ChunkSize, Codec, Grouping, Layout};

/// An operator's index in its plan.
pub type OperatorId = usize;

/// One node of a logical plan. All but `Write` yield a set of variables, like an xarray Dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operator {
    /// Reads variables of the source.
    Scan(Scan),
    /// Keeps a contiguous range of one dimension.
    Select(Select),
    /// Sets the shape of the tiles.
    Rechunk(Rechunk),
    /// Reduces some dimensions.
    Aggregate(Aggregate),
    /// Stores its inputs as the result.
    Write(Write),
}

impl Operator {
    /// The operators whose output this one reads.
    pub fn inputs(&self) -> &[OperatorId] {
        match self {
            Self::Scan(_) => &[],
            Self::Select(Select { input, .. })
            | Self::Rechunk(Rechunk { input, .. })
            | Self::Aggregate(Aggregate { input, .. }) => slice::from_ref(input),
            Self::Write(Write { inputs, .. }) => inputs,
        }
    }
}

/// Reads variables of the source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scan {
    /// The variables. If empty, all that have the dimensions which the plan names.
    #[serde(default)]
    pub variables: Vec<String>,
    /// What a missing input chunk means.
    #[serde(default, with = "scalar")]
    pub absent_chunks: AbsentChunks,
}

/// Keeps a contiguous range of one dimension, as xarray's `sel` or `isel` does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Select {
    /// What to select from.
    pub input: OperatorId,
    /// The dimension. It is kept, even if one element of it is selected.
    pub dim: String,
    /// The elements to keep.
    pub by: Selector,
}

/// The elements that a [`Select`] keeps. Labels are text, which is read as a number, a date or a
/// string once the coordinate's type is known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selector {
    /// One label, which must exist. A date such as `2019` stands for all the times in it.
    Label(String),
    /// From the first label to the last, inclusive. Either end may be open.
    Between(Option<String>, Option<String>),
    /// The label that is closest to this number or time.
    Nearest(String),
    /// A start and a stop index, as in a Python slice.
    Indices(Option<i64>, Option<i64>),
}

/// Sets the shape of the tiles. It changes no value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rechunk {
    /// What to rechunk.
    pub input: OperatorId,
    /// The tile length along some dimensions. Each overrides that of an earlier `Rechunk`.
    #[serde(with = "scalar_map")]
    pub chunks: BTreeMap<String, ChunkSize>,
}

/// Reduces some dimensions, as a whole or group by group, with one or more functions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    /// What to reduce.
    pub input: OperatorId,
    /// The periods that are reduced one by one. If `None`, the whole selection is one group.
    #[serde(default)]
    pub grouping: Option<Grouping>,
    /// The dimensions to reduce. If empty, time.
    #[serde(default)]
    pub over: Vec<String>,
    /// What to compute for each cell and group. There is at least one.
    pub functions: Vec<FunctionCall>,
    /// The `method` of all its functions that take one: how quantiles interpolate.
    #[serde(default, with = "scalar")]
    pub method: QuantileMethod,
    /// The `ddof` of all its functions that take one: a variance is divided by the count minus
    /// this.
    #[serde(default)]
    pub ddof: u64,
    /// A cell with fewer valid values than this is NaN.
    #[serde(default, with = "scalar")]
    pub min_count: MinCount,
}

/// One function of an [`Aggregate`], by its name in the registry of reductions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FunctionCall {
    /// The reduction's name, such as `quantile`.
    pub name: String,
    /// The reduction's parameters by name, such as a quantile's `q`. Those that are left out have
    /// their defaults.
    #[serde(default)]
    pub parameters: BTreeMap<String, ParameterValue>,
    /// The variables that are its arguments. If empty, it is applied to each variable in turn,
    /// which is all that a stage can run while it scans one variable.
    #[serde(default)]
    pub inputs: Vec<String>,
}

impl FunctionCall {
    /// Looks the function up, and checks its parameters.
    pub(crate) fn resolve(&self) -> Result<Reduction, InvalidRequest> {
        Reduction::new(&self.name, &self.parameters)
    }
}

impl From<&Reduction> for FunctionCall {
    fn from(reduction: &Reduction) -> Self {
        let given = reduction.given_parameters();
        let parameters = given.map(|(name, value)| (name.into(), value.clone())).collect();
        Self { name: reduction.name().into(), parameters, inputs: Vec::new() }
    }
}

/// Stores its inputs in DEST, as one Zarr group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Write {
    /// What to store.
    pub inputs: Vec<OperatorId>,
    /// How a rechunk into periods of unequal length is stored.
    #[serde(default, with = "scalar")]
    pub layout: Layout,
    /// How result chunks are compressed.
    #[serde(default, with = "scalar")]
    pub codec: Codec,
}
