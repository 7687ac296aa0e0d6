//! The tile lengths that a request asks for.

use std::{fmt, str::FromStr};

use gridshift_failure::{Flag, message};
use gridshift_grid::{InvalidRequest, Period};
use serde::{Deserialize, Serialize};

const SIZE_SYNTAX: &str = "a length of at least 1, all, auto, year, month or day";

/// The length of a tile along one dimension: `DIM=N`, `DIM=all`, `DIM=auto` or `DIM=PERIOD`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkRule {
    /// The dimension.
    pub dim: String,
    /// The tile length along the dimension.
    pub size: ChunkSize,
}

/// The length of a tile along some dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkSize {
    /// A number of source elements. The first tile starts at the start of the selection.
    Length(u64),
    /// The whole selection.
    All,
    /// A period of the calendar.
    Period(Period),
    /// Whatever gives chunks of a few megabytes, beside the lengths along the other dimensions.
    Auto,
}

impl ChunkSize {
    /// Refuses a length of 0 along `dim`.
    pub(crate) fn check(self, dim: &str) -> Result<(), InvalidRequest> {
        if self != Self::Length(0) {
            return Ok(());
        }
        let option = message![Flag::Chunks, format!(" {dim}=0")];
        Err(InvalidRequest::option(option, "a chunk cannot be empty", "give at least 1"))
    }
}

impl fmt::Display for ChunkRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.dim, self.size)
    }
}

impl fmt::Display for ChunkSize {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Length(length) => write!(f, "{length}"),
            Self::All => f.write_str("all"),
            Self::Auto => f.write_str("auto"),
            Self::Period(period) => write!(f, "{period}"),
        }
    }
}

impl FromStr for ChunkRule {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let rule = text.split_once('=').and_then(|(dim, size)| {
            let dim = Some(dim.trim()).filter(|dim| !dim.is_empty())?;
            Some(Self { dim: dim.into(), size: size.trim().parse().ok()? })
        });
        rule.ok_or_else(|| {
            let advice = format!("write DIM=N, where N is {SIZE_SYNTAX}");
            InvalidRequest::option(Flag::Chunks.with(text), "this cannot be read", advice)
        })
    }
}

impl FromStr for ChunkSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text, text.parse(), text.parse()) {
            ("all" | "-1", ..) => Ok(Self::All),
            ("auto", ..) => Ok(Self::Auto),
            (_, Ok(length @ 1..), _) => Ok(Self::Length(length)),
            (.., Ok(period)) => Ok(Self::Period(period)),
            _ => Err(format!("a chunk size is {SIZE_SYNTAX}, and not `{text}`")),
        }
    }
}
