//! How an aggregate groups the times that it reduces.

use std::{fmt, str::FromStr};

use gridshift_grid::{InvalidRequest, Period};
use serde::{Deserialize, Serialize};

/// Groups times into consecutive calendar periods, as xarray's `resample` does. On the command line
/// it is `PERIOD` or `DIM=PERIOD`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grouping {
    /// The dimension whose dates are grouped. If `None`, each variable's time axis.
    #[serde(default)]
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
        let (dim, period) =
            text.rsplit_once('=').map_or((None, text), |parts| (Some(parts.0), parts.1));
        Ok(Self { dim: dim.map(String::from), period: period.to_ascii_lowercase().parse()? })
    }
}
