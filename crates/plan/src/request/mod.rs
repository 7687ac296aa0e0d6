//! What a user asks for, and how it is spelled on the command line.

mod codec;

use std::{fmt, str::FromStr};

use gridshift_grid::{CountRules, InvalidRequest, Isel, Method, Op, Period, Sel, keyword_enum};
use serde::{Deserialize, Serialize};

pub use self::codec::{BloscCompressor, Codec};

/// A selection, a chunking and, perhaps, reductions. It prints as its command-line options.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The variables. If empty, all that have the dimensions which the request names.
    pub vars: Vec<String>,
    /// Selections by label.
    pub sel: Vec<Sel>,
    /// Selections by index, made after those by label.
    pub isel: Vec<Isel>,
    /// The shape of a tile.
    pub chunks: Vec<ChunkRule>,
    /// The reductions. If empty, a plain rechunk.
    pub reduce: Vec<Op>,
    /// The periods to reduce. If `None`, the whole selection.
    pub by: Option<Grouping>,
    /// The dimensions to reduce. If empty, time.
    pub over: Vec<String>,
    /// How quantiles are estimated.
    pub method: Method,
    /// What a cell's count does to its answers.
    pub count_rules: CountRules,
    /// What a missing input chunk means.
    pub absent_chunks: AbsentChunks,
    /// How a rechunk into unequal periods is stored.
    pub layout: Layout,
    /// How result chunks are compressed.
    pub codec: Codec,
}

impl Request {
    /// The dimension that `--by` names, if it names one.
    pub fn grouped_dim(&self) -> Option<&String> {
        self.by.as_ref()?.dim.as_ref()
    }
}

impl fmt::Display for Request {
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

/// `word`, as a shell would need it.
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

/// The periods that are reduced one by one: `PERIOD` or `DIM=PERIOD`.
///
/// It is stored as that text, in any case, so that the `"Year"` of a 0.1.0 job record still reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Grouping {
    /// The dimension whose dates are grouped. If `None`, each variable's time axis.
    pub dim: Option<String>,
    /// The length of a group.
    pub period: Period,
}

impl From<Period> for Grouping {
    fn from(period: Period) -> Self {
        Self { dim: None, period }
    }
}

impl fmt::Display for Grouping {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.dim {
            Some(dim) => write!(f, "{dim}={}", self.period),
            None => write!(f, "{}", self.period),
        }
    }
}

impl FromStr for Grouping {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let (dim, period) = text.rsplit_once('=').map_or((None, text), |it| (Some(it.0), it.1));
        Ok(Self { dim: dim.map(String::from), period: period.to_ascii_lowercase().parse()? })
    }
}

impl From<Grouping> for String {
    fn from(grouping: Grouping) -> Self {
        grouping.to_string()
    }
}

impl TryFrom<String> for Grouping {
    type Error = InvalidRequest;

    fn try_from(text: String) -> Result<Self, InvalidRequest> {
        text.parse()
    }
}

/// The length of a tile along one dimension: `DIM=N`, `DIM=all` or `DIM=PERIOD`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRule {
    /// The dimension.
    pub dim: String,
    /// The length.
    pub size: ChunkSize,
}

/// The length in a [`ChunkRule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkSize {
    /// So many source elements, counted from the start of the selection.
    Length(u64),
    /// The whole selection.
    All,
    /// A period of the calendar.
    Period(Period),
}

impl fmt::Display for ChunkRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.size {
            ChunkSize::Length(length) => write!(f, "{}={length}", self.dim),
            ChunkSize::All => write!(f, "{}=all", self.dim),
            ChunkSize::Period(period) => write!(f, "{}={period}", self.dim),
        }
    }
}

impl FromStr for ChunkRule {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let form = "write DIM=N, where N is a length of at least 1, all, year, month or day";
        let refusal =
            || InvalidRequest::option(format!("--chunks {text}"), "this cannot be read", form);
        let (dim, size) = text.split_once('=').ok_or_else(refusal)?;
        let dim = Some(dim.trim()).filter(|dim| !dim.is_empty()).ok_or_else(refusal)?.into();
        let size = size.trim();
        let size = match (size, size.parse()) {
            ("all" | "-1", _) => ChunkSize::All,
            (_, Ok(length @ 1..)) => ChunkSize::Length(length),
            _ => ChunkSize::Period(size.parse().map_err(|_| refusal())?),
        };
        Ok(Self { dim, size })
    }
}
