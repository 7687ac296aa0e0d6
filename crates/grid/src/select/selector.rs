//! Selections by label and by index, and their text form.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::InvalidRequest;

/// A selection by label: `DIM=FIRST..LAST`, `DIM=LABEL` or `DIM=nearest:LABEL`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sel {
    /// The dimension.
    pub dim: String,
    /// The labels to select. They stay text until the coordinate's type is known.
    pub wanted: LabelQuery,
}

/// The labels that a [`Sel`] selects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LabelQuery {
    /// One label, which must exist. Its dimension is kept.
    Label(String),
    /// The labels from a first to a last, inclusive. Either end may be open.
    Between(Option<String>, Option<String>),
    /// The one label that is closest to this number or time. Its dimension is kept.
    Nearest(String),
    /// Several of the others with commas between them, or one label of text that has a comma.
    List(String),
}

impl fmt::Display for Sel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.wanted {
            LabelQuery::Label(label) | LabelQuery::List(label) => write!(f, "{}={label}", self.dim),
            LabelQuery::Nearest(label) => write!(f, "{}=nearest:{label}", self.dim),
            LabelQuery::Between(first, last) => {
                write!(f, "{}={}..{}", self.dim, or_blank(first.as_ref()), or_blank(last.as_ref()))
            }
        }
    }
}

impl FromStr for Sel {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let form = "write DIM=FIRST..LAST or DIM=LABEL, as in time=2019..2020";
        let (dim, labels) = assignment(text).ok_or_else(|| malformed("sel", text, form))?;
        let end = |label: &str| unless_blank(label).map(String::from);
        let wanted = match labels.split_once("..") {
            _ if labels.contains(',') => LabelQuery::List(labels.into()),
            // `1...5` could be from `1.` to `5`, or from `1` to `.5`.
            Some((_, last)) if last.starts_with('.') => return Err(malformed("sel", text, form)),
            Some((first, last)) => LabelQuery::Between(end(first), end(last)),
            None if let Some(label) = labels.strip_prefix("nearest:") => {
                LabelQuery::Nearest(label.into())
            }
            None => LabelQuery::Label(labels.into()),
        };
        Ok(Self { dim, wanted })
    }
}

/// A selection by index: `DIM=START:STOP`, as a Python slice, or `DIM=INDEX`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Isel {
    /// The dimension.
    pub dim: String,
    /// The first index. A negative one counts from the end.
    pub start: Option<i64>,
    /// The index after the last. A negative one counts from the end.
    pub stop: Option<i64>,
}

impl fmt::Display for Isel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}:{}", self.dim, or_blank(self.start), or_blank(self.stop))
    }
}

impl FromStr for Isel {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let invalid = || malformed("isel", text, "write DIM=START:STOP, as in lat=0:150");
        let index = |text| unless_blank(text).map(str::parse).transpose().map_err(|_| invalid());
        let (dim, indices) = assignment(text).ok_or_else(invalid)?;
        if let Some((start, stop)) = indices.split_once(':') {
            return Ok(Self { dim, start: index(start)?, stop: index(stop)? });
        }
        let start: Option<i64> = index(indices)?;
        // The last element, -1, has no index after it.
        let stop = start.map(|start| start.saturating_add(1)).filter(|stop| *stop != 0);
        Ok(Self { dim, start, stop })
    }
}

fn assignment(text: &str) -> Option<(String, &str)> {
    let (dim, value) = text.split_once('=')?;
    Some((unless_blank(dim)?.into(), unless_blank(value)?))
}

fn unless_blank(text: &str) -> Option<&str> {
    Some(text.trim()).filter(|text| !text.is_empty())
}

fn or_blank(value: Option<impl fmt::Display>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

fn malformed(flag: &str, text: &str, form: &str) -> InvalidRequest {
    InvalidRequest::option(format!("--{flag} {text}"), "this cannot be read", form)
}
