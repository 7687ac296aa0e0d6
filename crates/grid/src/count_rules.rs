//! What a cell's count of valid values does to its answers.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::InvalidRequest;

/// xarray's `ddof`, `min_count` and `skipna`. By default a count changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountRules {
    /// A variance is divided by the count less this.
    pub ddof: u64,
    /// With fewer valid values than this, a cell's answers are NaN.
    pub min_count: MinCount,
}

/// How many valid values a cell needs: `N` or `all`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MinCount {
    /// So many.
    AtLeast(u64),
    /// All that it reduces, as with `skipna=False`.
    All,
}

impl Default for MinCount {
    fn default() -> Self {
        Self::AtLeast(0)
    }
}

impl fmt::Display for MinCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AtLeast(count) => write!(f, "{count}"),
            Self::All => f.write_str("all"),
        }
    }
}

impl FromStr for MinCount {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let count = if text == "all" { Ok(Self::All) } else { text.parse().map(Self::AtLeast) };
        let option = format!("--min-count {text}");
        count.map_err(|_| {
            InvalidRequest::option(option, "this cannot be read", "write a number, or all")
        })
    }
}
