//! Text that names a request's options without spelling them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An option of a request. It is displayed as the command line spells it. Python has its own word for
/// each, in `python/gridshift/wording.py`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is the flag of its name")]
pub enum Flag {
    Var,
    Sel,
    Isel,
    Chunks,
    By,
    Over,
    Reduce,
    Ddof,
    MinCount,
    Codec,
    Layout,
    AbsentChunksFill,
    ValidRangeApply,
    ValidRangeIgnore,
    ExtraBytesPadding,
    OldResultChecked,
    Encoding,
}

impl Flag {
    /// The option followed by its `value`, as in `--sel time=2019`.
    pub fn with(self, value: impl fmt::Display) -> Message {
        crate::message![self, format!(" {value}")]
    }

    fn spelling(self) -> &'static str {
        match self {
            Self::Var => "--var",
            Self::Sel => "--sel",
            Self::Isel => "--isel",
            Self::Chunks => "--chunks",
            Self::By => "--by",
            Self::Over => "--over",
            Self::Reduce => "--reduce",
            Self::Ddof => "--ddof",
            Self::MinCount => "--min-count",
            Self::Encoding => "--encoding",
            Self::Codec => "--codec",
            Self::Layout => "--layout",
            Self::AbsentChunksFill => "--absent-chunks fill",
            Self::ValidRangeApply => "--valid-range apply",
            Self::ValidRangeIgnore => "--valid-range ignore",
            Self::ExtraBytesPadding => "--extra-bytes padding",
            Self::OldResultChecked => "--old-result checked",
        }
    }
}

/// A sequence of texts and [`Flag`]s. [`message!`](crate::message!) makes one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message(Vec<Part>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Part {
    Text(String),
    Option(Flag),
}

/// Joins strings, [`Flag`]s and other messages into a [`Message`].
#[macro_export]
macro_rules! message {
    ($($part:expr),+ $(,)?) => {
        $crate::Message::default()$(.then($part))+
    };
}

impl Message {
    /// This message, followed by `more`.
    #[must_use]
    pub fn then(mut self, more: impl Into<Self>) -> Self {
        for part in more.into().0 {
            match (self.0.last_mut(), part) {
                (Some(Part::Text(text)), Part::Text(more)) => text.push_str(&more),
                (_, part) => self.0.push(part),
            }
        }
        self
    }

    /// The first option that the message names.
    pub fn first_flag(&self) -> Option<Flag> {
        self.0.iter().find_map(|part| match part {
            Part::Option(flag) => Some(*flag),
            Part::Text(_) => None,
        })
    }

    /// The texts between the options.
    pub fn texts_mut(&mut self) -> impl Iterator<Item = &mut String> {
        self.0.iter_mut().filter_map(|part| match part {
            Part::Text(text) => Some(text),
            Part::Option(_) => None,
        })
    }
}

impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|part| match part {
            Part::Text(text) => f.write_str(text),
            Part::Option(flag) => f.write_str(flag.spelling()),
        })
    }
}

impl From<Flag> for Message {
    fn from(flag: Flag) -> Self {
        Self(vec![Part::Option(flag)])
    }
}

impl From<String> for Message {
    fn from(text: String) -> Self {
        Self(vec![Part::Text(text)])
    }
}

impl From<&str> for Message {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl From<&String> for Message {
    fn from(text: &String) -> Self {
        text.clone().into()
    }
}

impl From<&Self> for Message {
    fn from(message: &Self) -> Self {
        message.clone()
    }
}
