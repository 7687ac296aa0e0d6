//! How an aggregate groups the times that it reduces.

use std::{collections::BTreeSet, fmt, str::FromStr};

use gridshift_failure::Flag;
use gridshift_grid::{
    DateComponent, Frequency, InvalidRequest, Period, Resampling, Seconds, Side, TimeOrigin,
};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use super::key_labels::KeyLabels;

/// Groups one dimension, into consecutive periods as xarray's `resample` does, or by keys as its
/// `groupby` does. On the command line it is `[DIM=]GROUPS[:OPTION=VALUE]...`, such as `year`,
/// `D:closed=right`, `time.month,time.hour` or `dayofyear:window=5`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Grouping {
    /// The dimension that is grouped. If `None`, each variable's time axis.
    pub dim: Option<String>,
    /// The length of a period, unless there are `keys`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub period: Option<Frequency>,
    /// The end of a period that belongs to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub closed: Option<Side>,
    /// The end of a period that is its label.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<Side>,
    /// Where periods of a fixed length count from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<TimeOrigin>,
    /// What is added to that origin.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<Seconds>,
    /// What the elements of a group have in common. Each key becomes a dimension of the result.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<GroupKey>,
    /// With `keys`: each element stands for a rolling window of this many elements.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window: Option<u32>,
    /// Whether an element lies in the middle of its window, as it does by default, or at its end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub center: Option<bool>,
}

/// One key of a [`Grouping`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a part of a date, or a key's name, labels and codes")]
pub enum GroupKey {
    /// A part of each element's date.
    Date(DateComponent),
    /// Labels that the plan spells out.
    Given {
        /// The name of the result's dimension.
        name: String,
        /// The label of each group.
        labels: KeyLabels,
        /// The index of each element's label, as runs of a first index, a step and a length.
        codes: Vec<[u64; 3]>,
    },
}

impl GroupKey {
    /// The name of the key's dimension in a result.
    pub(crate) fn name(&self) -> &str {
        match self {
            Self::Date(component) => component.name(),
            Self::Given { name, .. } => name,
        }
    }
}

impl Grouping {
    /// The periods, or `None` if it groups by keys. Refuses options that do not go with those.
    pub fn resampling(&self) -> Result<Option<Resampling>, InvalidRequest> {
        let Self { dim: _, period, closed, label, origin, offset, ref keys, window, center } =
            *self;
        let refuse = |problem, advice| Err(InvalidRequest::option(Flag::By, problem, advice));
        let (is_shifted, has_side) =
            (origin.is_some() || offset.is_some(), closed.or(label).is_some());
        match (period, keys.is_empty()) {
            (Some(_), false) | (None, true) => {
                refuse("it needs a period or keys", "give one of them")
            }
            (Some(_), _) if window.is_some() || center.is_some() => {
                refuse("periods have no window", "group by dayofyear, or take a rolling mean first")
            }
            (Some(Frequency::Anchored { .. }), _) if is_shifted => refuse(
                "weeks, months and years have no origin or offset",
                "move their anchor, as in YS-JUL, or resample by day first",
            ),
            (Some(frequency), _) => {
                Ok(Some(Resampling { frequency, closed, label, origin, offset }))
            }
            (None, _) if is_shifted || has_side => {
                refuse("only periods have sides, an origin or an offset", "leave those out")
            }
            (None, _) if window == Some(0) => refuse("a window cannot be empty", "give at least 1"),
            (None, _) => Ok(None),
        }
    }

    /// The neighbours in a window. As in xarray, an even window that is centred has one more before.
    pub(crate) fn neighbours(&self) -> Option<Window> {
        let others = u64::from(self.window?.checked_sub(1)?);
        let after = if self.center == Some(false) { 0 } else { others / 2 };
        (others > 0).then_some(Window { before: others - after, after })
    }

    fn set(&mut self, option: &str) -> Result<(), InvalidRequest> {
        let (name, value) = option.split_once('=').unwrap_or((option, ""));
        let unreadable =
            |advice| InvalidRequest::option(Flag::By.with(option), "this cannot be read", advice);
        match name {
            "closed" => self.closed = Some(value.parse()?),
            "label" => self.label = Some(value.parse()?),
            "origin" => self.origin = Some(value.parse()?),
            "offset" => self.offset = Some(value.parse()?),
            "window" => self.window = Some(value.parse().map_err(|_| unreadable("give a length"))?),
            "center" => {
                self.center = Some(value.parse().map_err(|_| unreadable("give true or false"))?);
            }
            _ => {
                let known = ["closed", "label", "origin", "offset", "window", "center"];
                return Err(InvalidRequest::unknown("option of a grouping", name, known));
            }
        }
        Ok(())
    }
}

impl From<Period> for Grouping {
    fn from(period: Period) -> Self {
        Self { period: Some(period.into()), ..Self::default() }
    }
}

impl fmt::Display for Grouping {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn option(name: &str, value: Option<impl fmt::Display>) -> String {
            value.map(|value| format!(":{name}={value}")).unwrap_or_default()
        }
        let dim = self.dim.as_deref();
        let groups = match (self.period, dim) {
            (Some(period), Some(dim)) => format!("{dim}={period}"),
            (Some(period), None) => period.to_string(),
            (None, _) => {
                let key = |key: &GroupKey| format!("{}.{}", dim.unwrap_or(""), key.name());
                self.keys.iter().map(key).collect::<Vec<_>>().join(",")
            }
        };
        let options = [
            option("closed", self.closed),
            option("label", self.label),
            option("origin", self.origin),
            option("offset", self.offset),
            option("window", self.window),
            option("center", self.center),
        ];
        write!(f, "{groups}{}", options.concat())
    }
}

impl FromStr for Grouping {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let mut words = text.split(':');
        let groups = words.next().unwrap_or_default();
        let (dim, groups) = groups.rsplit_once('=').unwrap_or(("", groups));
        let (mut grouping, mut dims) = (Self::default(), vec![dim]);
        // Alone, `year`, `month` and `day` are periods. As keys they are `time.month` and so on.
        match groups.parse() {
            Ok(period) => grouping.period = Some(period),
            Err(_) if !groups.contains(['.', ',']) && !DateComponent::NAMES.contains(&groups) => {
                let examples =
                    "year month day 6h 7D QS-DEC YS-JUL season dayofyear hour time.month";
                return Err(InvalidRequest::unknown("period or key", groups, examples.split(' ')));
            }
            Err(_) => {
                for key in groups.split(',') {
                    let (dim, component) = key.rsplit_once('.').unwrap_or(("", key));
                    dims.push(dim);
                    grouping.keys.push(GroupKey::Date(component.parse()?));
                }
            }
        }
        dims.retain(|dim| !dim.is_empty());
        if dims.iter().any(|dim| *dim != dims[0]) {
            let (problem, advice) = ("its keys are of several dimensions", "group one at a time");
            return Err(InvalidRequest::option(Flag::By.with(text), problem, advice));
        }
        grouping.dim = dims.pop().map(String::from);
        let mut names = BTreeSet::new();
        if !words.clone().all(|option| names.insert(option.split('=').next())) {
            let (problem, advice) = ("it has an option twice", "give each once");
            return Err(InvalidRequest::option(Flag::By.with(text), problem, advice));
        }
        words.try_for_each(|option| grouping.set(option))?;
        Ok(grouping)
    }
}
