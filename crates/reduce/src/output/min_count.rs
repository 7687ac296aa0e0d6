//! xarray's `min_count` and `skipna`.

use std::{fmt, str::FromStr};

use gridshift_failure::Flag;
use gridshift_grid::InvalidRequest;
use serde::{Deserialize, Serialize};

/// How many valid values a cell needs, `N` or `all`. With fewer, each of its results is its
/// array's fill value, which xarray reads as NaN or `NaT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MinCount {
    /// At least this many.
    AtLeast(u64),
    /// Every element that the cell reduces, as with `skipna=False`.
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
        let option = Flag::MinCount.with(text);
        count.map_err(|_| {
            InvalidRequest::option(option, "this cannot be read", "write a number, or all")
        })
    }
}
