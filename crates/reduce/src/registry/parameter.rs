//! The parameters of reductions.

use std::fmt;

use gridshift_failure::Flag;
use gridshift_grid::InvalidRequest;
use serde::{Deserialize, Serialize};

/// The declaration of one parameter of a reduction.
#[derive(Debug, Serialize)]
pub struct ParameterSpec {
    /// The parameter's name in a request, and as an argument in Python.
    pub name: &'static str,
    /// What the parameter means, as the rest of a sentence that starts with its name and "is".
    pub help: &'static str,
    /// The values that the parameter takes.
    pub kind: ParameterKind,
    /// The parameter's value if none is given, as a user would write it.
    pub default: Option<&'static str>,
    /// A value other than the default. Errors suggest it, and the law suite runs with it.
    pub example: &'static str,
}

/// The values that a parameter takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ParameterKind {
    /// A whole number that is not negative.
    Integer,
    /// A finite number.
    Number,
    /// One or more numbers from 0 to 1.
    Fractions,
    /// One of these words.
    Keyword(&'static [&'static str]),
}

/// The value of a parameter. In JSON it is a bare number, list or string.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ParameterValue {
    /// Of a [`ParameterKind::Integer`].
    Integer(u64),
    /// Of a [`ParameterKind::Number`].
    Number(f64),
    /// Of a [`ParameterKind::Fractions`].
    Numbers(Vec<f64>),
    /// Of a [`ParameterKind::Keyword`].
    Keyword(String),
}

impl ParameterSpec {
    /// The value that `text` stands for, if this parameter takes it.
    pub(super) fn parse(&self, text: &str) -> Option<ParameterValue> {
        let number = |text: &str| text.trim().parse().ok().filter(|x: &f64| x.is_finite());
        match self.kind {
            ParameterKind::Integer => text.trim().parse().ok().map(ParameterValue::Integer),
            ParameterKind::Number => number(text).map(ParameterValue::Number),
            ParameterKind::Fractions => {
                let fraction = |text| number(text).filter(|x| (0.0..=1.0).contains(x));
                text.split(',').map(fraction).collect::<Option<_>>().map(ParameterValue::Numbers)
            }
            ParameterKind::Keyword(words) => {
                words.contains(&text).then(|| ParameterValue::Keyword(text.into()))
            }
        }
    }

    /// The error for a call of `reduction` that gives this parameter no value, or the invalid `text`.
    pub(super) fn refusal(&self, reduction: &str, text: Option<&str>) -> InvalidRequest {
        let Self { name, kind, example, .. } = self;
        let problem = match text {
            None | Some("") => format!("{name} is missing, and must be {kind}"),
            Some(text) => format!("{name} must be {kind}, not `{text}`"),
        };
        let key = if self.default.is_some() { format!("{name}=") } else { String::new() };
        let advice = format!("write it as in {reduction}:{key}{example}");
        InvalidRequest::option(Flag::Reduce.with(reduction), problem, advice)
    }

    /// What stands for its value in help.
    pub(super) fn placeholder(&self) -> String {
        let name = self.name.to_uppercase();
        if self.kind == ParameterKind::Fractions { format!("{name}[,{name}...]") } else { name }
    }
}

impl fmt::Display for ParameterKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer => f.write_str("a whole number, 0 or more"),
            Self::Number => f.write_str("a finite number"),
            Self::Fractions => f.write_str("a number between 0 and 1"),
            Self::Keyword(words) => write!(f, "one of {}", words.join(", ")),
        }
    }
}

/// As a user would write it. Numbers are read back to the same bits.
impl fmt::Display for ParameterValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(integer) => write!(f, "{integer}"),
            Self::Number(number) => write!(f, "{number}"),
            Self::Numbers(numbers) => {
                f.write_str(&numbers.iter().map(f64::to_string).collect::<Vec<_>>().join(","))
            }
            Self::Keyword(word) => f.write_str(word),
        }
    }
}
