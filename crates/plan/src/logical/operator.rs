//! The operators of a [`LogicalPlan`](super::LogicalPlan). Their fields are its JSON format, which
//! `docs/reference.md` describes. An unknown field is refused, never ignored.

use std::collections::BTreeMap;

use gridshift_grid::{InvalidRequest, Isel, LabelQuery, Sel, keyword_enum};
use gridshift_reduce::{
    Expr, FunctionCode, MinCount, ParameterValue, Reduction, SeriesFunction, Window,
};
use serde::{Deserialize, Serialize};

pub use super::relabel::{Change, Relabel};
pub use super::{
    dot::Dot,
    weights::{MatrixDims, SparseWeights},
};
use super::{
    json_scalar::{optional_scalar, scalar, scalar_map},
    literal::Literal,
    seams::SeamGap,
};
use crate::{
    KeyLabels,
    options::{
        AbsentChunks, ArrayEncoding, ChunkSize, Coarsening, Codec, GroupKey, Grouping, Layout,
        ValidRange, ZarrFormat,
    },
};

/// An operator's index in its plan.
pub type OperatorId = usize;

/// One node of a logical plan. All but `Write` yield a list of named arrays, like an xarray Dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operator {
    /// Reads variables of the source.
    Scan(Scan),
    /// An array that is written out in the plan.
    Literal(Literal),
    /// The labels of a dimension, as an array.
    Labels(CoordinateLabels),
    /// Keeps a contiguous range of one dimension.
    Select(Select),
    /// Keeps the elements at some positions.
    Take(Take),
    /// Puts arrays one after another along a dimension.
    Concat(Concat),
    /// Repeats each element of a climatology for all the times in its group.
    Lookup(Lookup),
    /// Changes dimensions, coordinates or attributes, and no value.
    Relabel(Relabel),
    /// Sets the shape of the tiles.
    Rechunk(Rechunk),
    /// Computes an array from others, element by element.
    Map(Map),
    /// Reduces some dimensions.
    Aggregate(Aggregate),
    /// Applies a function to each series along one dimension.
    Series(Series),
    /// Replaces some dimensions with others, by sparse matrices.
    SparseWeights(SparseWeights),
    /// Calls a user's Python function on each tile.
    Function(Function),
    /// Keeps one of an operator's arrays.
    Pick(Pick),
    /// Stores its inputs as the result.
    Write(Write),
    /// Sums the products of two arrays along some dimensions.
    Dot(Dot),
}

impl Operator {
    /// The operators whose output this one reads.
    pub fn inputs(&self) -> Vec<OperatorId> {
        match self {
            Self::Scan(_) | Self::Literal(_) | Self::Labels(_) => Vec::new(),
            Self::Select(Select { input, .. })
            | Self::Rechunk(Rechunk { input, .. })
            | Self::Pick(Pick { input, .. })
            | Self::Series(Series { input, .. }) => {
                vec![*input]
            }
            Self::Take(Take { inputs, .. })
            | Self::Concat(Concat { inputs, .. })
            | Self::Lookup(Lookup { inputs, .. })
            | Self::Relabel(Relabel { inputs, .. })
            | Self::Map(Map { inputs, .. })
            | Self::SparseWeights(SparseWeights { inputs, .. })
            | Self::Dot(Dot { inputs, .. })
            | Self::Function(Function { inputs, .. })
            | Self::Aggregate(Aggregate { inputs, .. }) => inputs.clone(),
            Self::Write(write) => write.outputs.iter().map(|output| output.input).collect(),
        }
    }
}

/// Reads variables of the source.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scan {
    /// The variables. If empty, all.
    #[serde(default)]
    pub variables: Vec<String>,
    /// What a missing input chunk means.
    #[serde(default, with = "scalar")]
    pub absent_chunks: AbsentChunks,
    /// What a value outside a variable's valid range means.
    #[serde(default, with = "scalar", skip_serializing_if = "is_default")]
    pub valid_range: ValidRange,
    /// What bytes mean that a file does not account for.
    #[serde(default, with = "scalar", skip_serializing_if = "is_default")]
    pub extra_bytes: ExtraBytes,
    /// Whether the source may be a result of a release with known wrong answers.
    #[serde(default, with = "scalar", skip_serializing_if = "is_default")]
    pub old_result: OldResult,
    /// Whether steps may be combined although some are missing between two files.
    #[serde(default, with = "scalar", skip_serializing_if = "is_default")]
    pub time_gaps: TimeGaps,
    /// Whether files are joined although their steps may cover the same periods.
    #[serde(default, with = "scalar", skip_serializing_if = "is_default")]
    pub time_overlaps: Irregularity,
    /// Whether the files' copies of a variable without dates may differ. The earliest file's is then read.
    #[serde(default, with = "scalar", skip_serializing_if = "is_default")]
    pub differing_copies: Irregularity,
    /// For some dimensions, a length and a [digest](crate::label_digests). Only that many elements
    /// are read, and the plan is refused unless their labels have that digest. So what is appended
    /// to the source is left out (journal 1121).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub pinned: BTreeMap<String, (u64, String)>,
    /// The absolute path or the URL of the source, if it is another than the job's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// The `units` that some of the variables must have, because the plan's numbers rest on them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub units: BTreeMap<String, String>,
}

keyword_enum! {
    /// What bytes mean that a GRIB or NetCDF file does not account for, if they could hold a lost
    /// message or record (journal 1141).
    #[derive(Default)]
    ExtraBytes as "way to treat extra bytes" {
        #[default]
        Error = "error",
        Padding = "padding",
    }
}

keyword_enum! {
    /// Whether a source that Gridshift 0.6.0 or older wrote is refused, or the user has checked it for
    /// the wrong answers of those releases (journal 1190).
    #[derive(Default)]
    OldResult as "way to treat an old result" {
        #[default]
        Error = "error",
        Checked = "checked",
    }
}

keyword_enum! {
    /// Which steps may be missing between two files: none, those that every day, week, month or year
    /// lacks, or any (journal 3840).
    #[derive(Default)]
    TimeGaps as "way to treat gaps in time" {
        #[default]
        Error = "error",
        Recurring = "recurring",
        Allow = "allow",
    }
}

keyword_enum! {
    /// Whether an irregularity in the times of a set of files is refused, or the user knows that it is
    /// meant (journal 2415).
    #[derive(Default)]
    Irregularity as "way to treat irregular times" {
        #[default]
        Error = "error",
        Allow = "allow",
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The labels of one dimension of the source, which must be numbers, as an array of `float64`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinateLabels {
    /// The dimension.
    pub dim: String,
}

impl CoordinateLabels {
    /// The name under which the catalog offers the labels, as it would a [`Literal`].
    pub fn source(&self) -> String {
        format!("labels-of-{}", self.dim)
    }
}

/// Keeps the elements at some positions, in any order and with repeats, as xarray's `isel` does with
/// arrays. With several dimensions it keeps points: one element for each place in their lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Take {
    /// What to select from: one operator.
    pub inputs: Vec<OperatorId>,
    /// The dimension that the kept elements lie along: one of those in `positions`, or a new one.
    pub dim: String,
    /// For each dimension, its positions as runs. A run is a start, a step and a count.
    pub positions: BTreeMap<String, Vec<[i64; 3]>>,
}

/// Puts arrays one after another along a dimension. Along the others they are broadcast as a [`Map`]'s
/// operands are. The result has no coordinate along the dimension until a [`Relabel`] assigns one. Any
/// other coordinate comes from the first array that has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Concat {
    /// The parts. Each must yield one array.
    pub inputs: Vec<OperatorId>,
    /// The dimension. A part that lacks it is one element. If all lack it, it comes first.
    pub dim: String,
    /// The steps that are missing between the sources of the parts. They count as missing files of each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<SeamGap>,
}

/// Takes the element of an array that has the label of each element's group, as xarray does for
/// `x.groupby("time.month") - climatology`. A label that the array lacks is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lookup {
    /// The array to take from, and then the one that is grouped. Only the labels of that are used.
    pub inputs: Vec<OperatorId>,
    /// The dimension of the groups in the first input.
    pub on: String,
    /// The dimension of the second input that is grouped. In the result it replaces `on`.
    pub dim: String,
    /// The key of the groups.
    pub key: GroupKey,
    /// Whether the first input's scalar coordinates are repeated along `dim`, as by xarray's operators.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeats_scalars: bool,
}

/// Keeps a range of one dimension, or a list of ranges, as xarray's `sel` or `isel` does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Select {
    /// What to select from.
    pub input: OperatorId,
    /// The dimension.
    pub dim: String,
    /// The elements to keep.
    pub by: Selector,
    /// Whether the dimension goes if one element is selected. Its label stays as a scalar coordinate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub squeeze: bool,
    /// Whether the coordinates go too that `squeeze` turns into scalars, as with xarray's `drop=True`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop: bool,
}

/// A [`Select`] in the terms of [`gridshift_grid::select`].
pub(crate) enum Selection {
    ByLabel(Sel),
    ByIndex(Isel),
}

impl Select {
    /// The selection of elements that keeps their dimension.
    pub(crate) fn new(input: OperatorId, dim: &str, by: Selector) -> Self {
        Self { input, dim: dim.into(), by, squeeze: false, drop: false }
    }

    pub(crate) fn selection(&self) -> Selection {
        let dim = self.dim.clone();
        let wanted = match self.by.clone() {
            Selector::Indices(start, stop) => return Selection::ByIndex(Isel { dim, start, stop }),
            Selector::Digest(_) => {
                return Selection::ByIndex(Isel { dim, start: None, stop: None });
            }
            Selector::Label(label) => LabelQuery::Label(label),
            Selector::List(list) => LabelQuery::List(list),
            Selector::Between(first, last) => LabelQuery::Between(first, last),
            Selector::Nearest(label) => LabelQuery::Nearest(label),
        };
        Selection::ByLabel(Sel { dim, wanted })
    }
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
    /// Labels and ranges as the command line spells them, such as `350..,..10`, one after the other.
    List(String),
    /// A start and a stop index, as in a Python slice.
    Indices(Option<i64>, Option<i64>),
    /// All elements, if their labels have this [digest](crate::label_digests). Otherwise the plan is
    /// refused, since later operators have positions that were worked out from those labels.
    /// A climate index has a coarser one, which begins with `days`.
    Digest(String),
}

/// Sets the shape of the tiles. It changes no value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rechunk {
    /// What to rechunk.
    pub input: OperatorId,
    /// The tile length along some dimensions. Each but `auto` overrides that of an earlier `Rechunk`.
    #[serde(with = "scalar_map")]
    pub chunks: BTreeMap<String, ChunkSize>,
}

/// Computes one array from others, element by element. They are broadcast by the names of their
/// dimensions, and must have the same labels along each dimension that they share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Map {
    /// The operands. Each must yield one array.
    pub inputs: Vec<OperatorId>,
    /// What to compute. Its inputs are numbered as `inputs` are.
    pub expr: Expr,
    /// The name of the result. If `None`, that of the first operand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Dimensions along which the operands need only be equally long. The result has the labels of
    /// the first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub by_position: Vec<String>,
    /// The numbers of the operands in the order in which they give the result its dimensions, unless
    /// that is their own. The first operand decides how the work is laid out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub order: Vec<usize>,
    /// Attributes of the result, such as its `units`, which cannot be inferred.
    #[serde(default, skip_serializing_if = "serde_json::Map::is_empty")]
    pub attributes: serde_json::Map<String, serde_json::Value>,
    /// Whether the last input is no operand, and only gives the result its units and its names.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_quantity: bool,
}

impl Map {
    /// The map `expr` of `inputs`, without any of the options.
    pub(crate) fn new(inputs: Vec<OperatorId>, expr: Expr) -> Self {
        let (by_position, order, attributes, keeps_quantity) = Default::default();
        Self { inputs, expr, name: None, by_position, order, attributes, keeps_quantity }
    }
}

/// Reduces some dimensions, as a whole or group by group, with one or more functions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    /// What to reduce: one operator, whose arrays are reduced in turn. Functions of several
    /// arguments, such as `cov`, take an operator with one array for each argument.
    pub inputs: Vec<OperatorId>,
    /// The periods that are reduced one by one. If `None`, the whole selection is one group.
    #[serde(default)]
    pub grouping: Option<Grouping>,
    /// The dimensions among `over` that are reduced block by block.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub blocks: BTreeMap<String, Coarsening>,
    /// The groups that the elements of each cell fall into, by the numbers in a second input.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub numbered: Option<NumberedGroups>,
    /// The dimensions to reduce, at least one. If `None`, each array's time axis.
    #[serde(default)]
    pub over: Option<Vec<String>>,
    /// Whether `over` stands for all dimensions, so that an array with another is refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_total: bool,
    /// What to compute for each cell and group. There is at least one.
    pub functions: Vec<FunctionCall>,
    /// A cell with fewer valid values than this is NaN.
    #[serde(default, with = "scalar")]
    pub min_count: MinCount,
    /// Whether a single quantile makes a dimension too, as a list of one does in xarray.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub quantile_dim: bool,
    /// The kind of xarray object whose order of dimensions and scalar coordinates the result has. If
    /// `None`, the quantiles come first, and all scalar coordinates stay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub like: Option<Container>,
}

/// Groups whose numbers are data. An element whose number is missing, or is not from 0 to below
/// `size`, belongs to none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NumberedGroups {
    /// The dimension of the groups. It comes first in the result, and has no labels.
    pub dim: String,
    /// How many groups there are.
    pub size: u64,
}

/// A kind of xarray object. Each orders the dimensions of a grouped reduction in its own way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Container {
    /// One array.
    DataArray,
    /// Several variables.
    Dataset,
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
        Self { name: reduction.name().into(), parameters }
    }
}

/// Applies a function to each series along one dimension, which it needs whole and in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Series {
    /// The operator whose arrays hold the series.
    pub input: OperatorId,
    /// The dimension.
    pub dim: String,
    /// What to compute.
    pub function: SeriesFunction,
    /// The further dimensions of a rolling window, each with the neighbours that it takes in.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub across: BTreeMap<String, Window>,
}

/// Calls a user's Python function on each tile, and yields what it returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Function {
    /// The arguments, each of which must yield one array. They must have the same labels along the
    /// dimensions that they share, and each keeps its own.
    pub inputs: Vec<OperatorId>,
    /// The core dimensions that the function reduces.
    #[serde(default)]
    pub over: Vec<String>,
    /// The periods that the function reduces one by one. If `None`, it reduces all at once.
    #[serde(default)]
    pub grouping: Option<Grouping>,
    /// The core dimensions that every output keeps.
    #[serde(default)]
    pub whole: Vec<String>,
    /// Whether the function must get exactly its input's chunks, and is whole where they are not set.
    #[serde(default)]
    pub needs_exact_blocks: bool,
    /// The arrays that the function returns.
    pub outputs: Vec<FunctionOutput>,
    /// The function.
    pub code: FunctionCode,
}

/// One array that a [`Function`] returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FunctionOutput {
    /// The array's name.
    pub name: String,
    /// NumPy's name for the type of its numbers, or `bool`.
    pub dtype: String,
    /// The dimensions that the function makes. They come before those that it keeps.
    #[serde(default)]
    pub new_dims: Vec<NewDimension>,
    /// The array's attributes. If `None`, those of the first argument.
    #[serde(default)]
    pub attributes: Option<serde_json::Map<String, serde_json::Value>>,
}

/// A dimension that a [`Function`] makes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewDimension {
    /// The dimension's name.
    pub dim: String,
    /// The dimension's length.
    pub size: u64,
    /// The values of its coordinate, if it has one.
    #[serde(default)]
    pub labels: Option<KeyLabels>,
    /// The attributes of its coordinate.
    #[serde(default)]
    pub attributes: serde_json::Map<String, serde_json::Value>,
}

/// Keeps one of an operator's arrays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pick {
    /// The operator.
    pub input: OperatorId,
    /// The array's place among those that the operator yields, from 0.
    pub index: usize,
}

/// Stores arrays in DEST.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Write {
    /// What to store.
    pub outputs: Vec<WriteOutput>,
    /// How a rechunk into periods of unequal length is stored.
    #[serde(default, with = "scalar")]
    pub layout: Layout,
    /// How result chunks are compressed. If `None`, the planner chooses for each array.
    #[serde(default, with = "optional_scalar", skip_serializing_if = "Option::is_none")]
    pub codec: Option<Codec>,
    /// How some arrays and coordinates are stored, by name. The empty name is for all other arrays but counts.
    #[serde(default, with = "scalar_map", skip_serializing_if = "BTreeMap::is_empty")]
    pub encoding: BTreeMap<String, ArrayEncoding>,
    /// The Zarr format. If `None`, 3.
    #[serde(default, with = "optional_scalar", skip_serializing_if = "Option::is_none")]
    pub zarr_format: Option<ZarrFormat>,
    /// Whether each group holds a copy of the metadata below it. If `None`, it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consolidated: Option<bool>,
    /// Whether to leave out the counts, and to store the extremes of `float32` values in that type.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub compact: bool,
    /// The result's own attributes, in place of those of the source. `history` is added to either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attributes: Option<serde_json::Map<String, serde_json::Value>>,
    /// Text attributes that the result gets beside those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub added_attributes: BTreeMap<String, String>,
    /// Words to add to the result's `history` attribute, after the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_note: Option<String>,
}

/// The arrays of one operator that a [`Write`] stores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteOutput {
    /// The operator.
    pub input: OperatorId,
    /// A new name for the output's variable. The output must have exactly one variable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The Zarr group to store the arrays in. If `None`, the root, unless outputs disagree about a
    /// dimension there. Each of them then gets a group that is named after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
}
