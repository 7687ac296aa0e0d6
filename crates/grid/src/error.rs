//! Why a request cannot be run.

use std::fmt::Display;

/// A request that cannot be run. Each says what to change, and nothing has been written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidRequest {
    /// A name that stands for nothing.
    #[error("there is no {what} `{name}`; choose from: {known}")]
    Unknown {
        /// What was to be named, such as "variable".
        what: String,
        /// The name given.
        name: String,
        /// The names that exist.
        known: String,
    },
    /// An option that is malformed, or does not suit the source or the other options.
    #[error("{option}: {problem}; {advice}")]
    Option {
        /// The option as it is written on the command line.
        option: String,
        /// What is wrong with it.
        problem: String,
        /// What to change.
        advice: String,
    },
    /// A time coordinate that does not follow the CF conventions.
    #[error("cannot read times in `{units}`: {problem}; correct the coordinate or its attributes")]
    Times {
        /// The coordinate's `units`.
        units: String,
        /// What is wrong with it.
        problem: String,
    },
    /// A variable that cannot be planned as it is described, or as it is asked for.
    #[error("variable `{name}` {problem}; {advice}")]
    Variable {
        /// The variable.
        name: String,
        /// What is wrong with it.
        problem: String,
        /// What to change.
        advice: String,
    },
}

impl InvalidRequest {
    /// `name` is not among the `known` names of a `what`.
    pub fn unknown(what: &str, name: &str, known: impl IntoIterator<Item: Display>) -> Self {
        let known = list(known);
        Self::Unknown { what: what.into(), name: name.into(), known }
    }

    /// `option` has a `problem`, which following `advice` would solve.
    pub fn option(option: impl Display, problem: impl Display, advice: impl Display) -> Self {
        let (problem, advice) = (problem.to_string(), advice.to_string());
        Self::Option { option: option.to_string(), problem, advice }
    }

    /// The variable `name` has a `problem`, which following `advice` would solve.
    pub fn variable(name: &str, problem: impl Display, advice: impl Display) -> Self {
        Self::Variable {
            name: name.into(),
            problem: problem.to_string(),
            advice: advice.to_string(),
        }
    }
}

/// Names for a message: enough of them to choose from, and few enough to read.
pub fn list(names: impl IntoIterator<Item: Display>) -> String {
    const MOST: usize = 40;
    let mut names = names.into_iter();
    let mut shown: Vec<_> = names.by_ref().take(MOST).map(|name| name.to_string()).collect();
    match names.count() {
        0 if shown.is_empty() => shown.push("(none)".into()),
        0 => {}
        more => shown.push(format!("and {more} more")),
    }
    shown.join(", ")
}
