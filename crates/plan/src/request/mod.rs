//! A request as command-line flags, and the values that flags and operators share.

mod chunks;
mod codec;
mod grouping;

use std::{collections::BTreeMap, fmt};

use gridshift_grid::{InvalidRequest, Isel, LabelQuery, Sel, keyword_enum};
use gridshift_reduce::{MinCount, QuantileMethod, Reduction};
use serde::{Deserialize, Serialize};

pub use self::{
    chunks::{ChunkRule, ChunkSize},
    codec::{BloscCompressor, Codec},
    grouping::Grouping,
};
use crate::{
    LogicalPlan,
    operator::{Aggregate, FunctionCall, Operator, Rechunk, Scan, Select, Selector, Write},
};

/// The request flags of `gridshift run`: a shorthand for a [`LogicalPlan`] that is one chain of
/// operators. It prints as those flags.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RequestFlags {
    /// The variables. If empty, all that have the dimensions which the request names.
    pub vars: Vec<String>,
    /// Selections by label.
    pub sel: Vec<Sel>,
    /// Selections by index, applied after those by label.
    pub isel: Vec<Isel>,
    /// The shape of a tile.
    pub chunks: Vec<ChunkRule>,
    /// The reductions. If empty, the request is a plain rechunk.
    pub reduce: Vec<Reduction>,
    /// The periods that are reduced one by one. If `None`, the whole selection is one group.
    pub by: Option<Grouping>,
    /// The dimensions to reduce. If empty, time.
    pub over: Vec<String>,
    /// How quantiles interpolate between two values.
    pub method: QuantileMethod,
    /// How a cell's count of valid values affects its results.
    pub count_rules: CountRules,
    /// What a missing input chunk means.
    pub absent_chunks: AbsentChunks,
    /// How a rechunk into periods of unequal length is stored.
    pub layout: Layout,
    /// How result chunks are compressed.
    pub codec: Codec,
}

impl RequestFlags {
    /// Builds the chain Scan, Select..., Rechunk, Aggregate, Write, without the operators that have
    /// nothing to do. Refuses flags that contradict each other.
    pub fn to_plan(&self) -> Result<LogicalPlan, InvalidRequest> {
        let scan = Scan { variables: self.vars.clone(), absent_chunks: self.absent_chunks };
        let mut operators = vec![Operator::Scan(scan)];
        for (dim, by) in self.selectors() {
            operators.push(Operator::Select(Select {
                input: operators.len() - 1,
                dim: dim.clone(),
                by,
            }));
        }
        if !self.chunks.is_empty() {
            let chunks = self.chunk_sizes()?;
            operators.push(Operator::Rechunk(Rechunk { input: operators.len() - 1, chunks }));
        }
        if self.reduce.is_empty() {
            self.check_rechunk()?;
        } else {
            operators.push(Operator::Aggregate(Aggregate {
                input: operators.len() - 1,
                grouping: self.by.clone(),
                over: self.over.clone(),
                functions: self.reduce.iter().map(FunctionCall::from).collect(),
                method: self.method,
                ddof: self.count_rules.ddof,
                min_count: self.count_rules.min_count,
            }));
        }
        let inputs = vec![operators.len() - 1];
        operators.push(Operator::Write(Write { inputs, layout: self.layout, codec: self.codec }));
        LogicalPlan::new(operators)
    }

    fn selectors(&self) -> impl Iterator<Item = (&String, Selector)> {
        let by_label = self.sel.iter().map(|Sel { dim, wanted }| match wanted.clone() {
            LabelQuery::Label(label) => (dim, Selector::Label(label)),
            LabelQuery::Between(first, last) => (dim, Selector::Between(first, last)),
            LabelQuery::Nearest(label) => (dim, Selector::Nearest(label)),
        });
        by_label.chain(self.isel.iter().map(|it| (&it.dim, Selector::Indices(it.start, it.stop))))
    }

    fn chunk_sizes(&self) -> Result<BTreeMap<String, ChunkSize>, InvalidRequest> {
        let mut sizes = BTreeMap::new();
        for ChunkRule { dim, size } in &self.chunks {
            if sizes.insert(dim.clone(), *size).is_some() {
                let problem = format!("`{dim}` is given twice");
                return Err(InvalidRequest::option("--chunks", problem, "give it once"));
            }
        }
        Ok(sizes)
    }

    /// Refuses the flags that mean nothing without a reduction.
    fn check_rechunk(&self) -> Result<(), InvalidRequest> {
        let given = [
            ("--by", self.by.is_some()),
            ("--over", !self.over.is_empty()),
            ("--ddof", self.count_rules.ddof > 0),
            ("--min-count", self.count_rules.min_count != MinCount::default()),
        ];
        given.into_iter().find(|(_, is_given)| *is_given).map_or(Ok(()), |(flag, _)| {
            let advice = "add one, such as --reduce mean, or leave this out";
            Err(InvalidRequest::option(flag, "there is no reduction to apply it to", advice))
        })
    }
}

/// xarray's `ddof`, `min_count` and `skipna`. By default a cell's count changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountRules {
    /// The `ddof` of each reduction that takes one, unless this is 0.
    pub ddof: u64,
    /// With fewer valid values than this, a cell's results are NaN.
    pub min_count: MinCount,
}

/// A result's `history` attribute holds this text, so a change here changes result bytes.
impl fmt::Display for RequestFlags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn changed<T: Default + PartialEq>(value: T) -> Option<T> {
            (value != T::default()).then_some(value)
        }
        fn each(flag: &str, values: impl IntoIterator<Item: fmt::Display>) -> Vec<String> {
            values
                .into_iter()
                .map(|value| format!("--{flag} {}", quoted(value.to_string())))
                .collect()
        }
        let chunks: Vec<_> = self.chunks.iter().map(ChunkRule::to_string).collect();
        let options = [
            each("var", &self.vars),
            each("sel", &self.sel),
            each("isel", &self.isel),
            each("chunks", changed(chunks.join(","))),
            each("by", &self.by),
            each("over", changed(self.over.join(","))),
            each("reduce", &self.reduce),
            each("method", changed(self.method)),
            each("ddof", changed(self.count_rules.ddof)),
            each("min-count", changed(self.count_rules.min_count)),
            each("absent-chunks", changed(self.absent_chunks)),
            each("layout", changed(self.layout)),
            each("codec", changed(self.codec)),
        ];
        f.write_str(&options.concat().join(" "))
    }
}

/// Quotes `word` for a POSIX shell, if it needs that.
fn quoted(word: String) -> String {
    if word.chars().all(|c| c.is_alphanumeric() || "=.,:_-+/".contains(c)) {
        return word;
    }
    format!("'{}'", word.replace('\'', r"'\''"))
}

keyword_enum! {
    /// How a rechunk into periods of unequal length is stored: as one Zarr group for each, or as
    /// one array on a rectilinear chunk grid.
    #[derive(Default)]
    Layout as "layout" {
        #[default]
        Groups = "groups",
        Rectilinear = "rectilinear",
    }
}

keyword_enum! {
    /// Whether a missing input chunk fails the job, or is read as the array's fill value.
    #[derive(Default)]
    AbsentChunks as "way to treat absent chunks" {
        #[default]
        Error = "error",
        Fill = "fill",
    }
}
