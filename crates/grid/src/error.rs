//! Why a request cannot be run.

use std::fmt::Display;

/// Why a request is refused. The message says what to change, and nothing has been written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidRequest {
    /// A variable, dimension or keyword that does not exist.
    #[error("there is no {what} `{name}`; choose from: {known}")]
    Unknown {
        /// The kind of thing that was named, such as "variable".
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
    /// A logical plan that is malformed, or that the engine cannot run, and what is wrong with it.
    #[error("cannot run this plan: {0}")]
    Plan(String),
    /// A time coordinate that does not follow the CF conventions.
    #[error("cannot read times in `{units}`: {problem}; correct the coordinate or its attributes")]
    Times {
        /// The coordinate's `units`.
        units: String,
        /// What is wrong with it.
        problem: String,
    },
    /// A variable whose metadata is inconsistent, or that does not suit the request.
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

/// Joins names for an error message. After the first 40, it gives only a count.
pub fn list(names: impl IntoIterator<Item: Display>) -> String {
    const MAX_NAMES_SHOWN: usize = 40;
    let mut names = names.into_iter();
    let mut shown: Vec<_> =
        names.by_ref().take(MAX_NAMES_SHOWN).map(|name| name.to_string()).collect();
    match names.count() {
        0 if shown.is_empty() => shown.push("(none)".into()),
        0 => {}
        more => shown.push(format!("and {more} more")),
    }
    shown.join(", ")
}
