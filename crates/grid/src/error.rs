//! Why a request cannot be run.

use std::fmt::Display;

use gridshift_failure::{Failure, FailureKind, Message, message};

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
    #[error("{}", Failure::from(self))]
    Option {
        /// The option, and perhaps its value.
        option: Message,
        /// What is wrong with the option.
        problem: Message,
        /// What to change.
        advice: Message,
    },
    /// A logical plan that is malformed, or that the engine cannot run, and what is wrong with it.
    #[error("cannot run this plan: {0}")]
    Plan(String),
    /// A dimension whose labels are no longer those from which the plan's positions were worked out.
    #[error(
        "the labels of {0} have changed since a selection was made from them\n  \
         Open the source again, and repeat the selection."
    )]
    ChangedLabels(String),
    /// A time coordinate that does not follow the CF conventions.
    #[error("cannot read times in `{units}`: {problem}; correct the coordinate or its attributes")]
    Times {
        /// The coordinate's `units`.
        units: String,
        /// What is wrong with the times.
        problem: String,
    },
    /// A variable whose metadata is inconsistent, or that does not suit the request.
    #[error("{}", Failure::from(self))]
    Variable {
        /// The variable.
        name: String,
        /// What is wrong with the variable.
        problem: String,
        /// What to change.
        advice: Message,
    },
}

impl InvalidRequest {
    /// `name` is not among the `known` names of a `what`.
    pub fn unknown(what: &str, name: &str, known: impl IntoIterator<Item: Display>) -> Self {
        let known = list(known);
        Self::Unknown { what: what.into(), name: name.into(), known }
    }

    /// `option` has a `problem`, which following `advice` would solve.
    pub fn option(
        option: impl Into<Message>,
        problem: impl Into<Message>,
        advice: impl Into<Message>,
    ) -> Self {
        Self::Option { option: option.into(), problem: problem.into(), advice: advice.into() }
    }

    /// The message for a value in a plan's JSON, which no flag has given. It goes through serde as text.
    pub fn without_flag(self) -> String {
        let Self::Option { mut option, problem, advice } = self else { return self.to_string() };
        let value: String = option.texts_mut().map(|text| text.trim()).collect();
        format!("{value}: {problem}; {advice}")
    }

    /// The variable `name` has a `problem`, which following `advice` would solve.
    pub fn variable(name: &str, problem: impl Display, advice: impl Into<Message>) -> Self {
        Self::Variable { name: name.into(), problem: problem.to_string(), advice: advice.into() }
    }
}

impl From<&InvalidRequest> for Failure {
    fn from(error: &InvalidRequest) -> Self {
        let invalid = |message: Message| Self::new(FailureKind::InvalidRequest, message);
        match error {
            InvalidRequest::Unknown { name, .. } => Self {
                name: Some(name.clone()),
                ..Self::new(FailureKind::UnknownName, error.to_string())
            },
            InvalidRequest::Option { option, problem, advice } => Self {
                option: option.first_flag(),
                ..invalid(message![option, ": ", problem, "; ", advice])
            },
            InvalidRequest::Variable { name, problem, advice } => Self {
                name: Some(name.clone()),
                ..invalid(message![format!("variable `{name}` {problem}; "), advice])
            },
            InvalidRequest::Plan(_) | InvalidRequest::ChangedLabels(_) => {
                invalid(error.to_string().into())
            }
            InvalidRequest::Times { .. } => {
                Self::new(FailureKind::UnsupportedSource, error.to_string())
            }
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
