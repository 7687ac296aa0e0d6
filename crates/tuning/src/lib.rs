//! The engine's tuning constants and timeouts, which a benchmark can override without a new build.
//!
//! ```text
//!   defaults (sections/) ──┐
//!                          ├─► Tuning ─► tuning().memory.idle_buffer_lifetime
//!   GRIDSHIFT_TUNING ──────┘        └──► docs/tuning.md, which a test keeps up to date
//! ```
//!
//! **Invariant.** A setting changes how long a job takes or what it costs, and never its result.
//! Whatever decides stored bytes, the layout of a message or a limit on what users may send is a
//! plain constant beside its format, and does not belong here.
//!
//! # Adding a setting
//!
//! Add a field to a file in `sections/`, as `name: type = default, min..=max;`. A number's name ends
//! with its unit. Its comment cites the journal entry that measured it (`journal 037`), or says that
//! it is a `guess`. Then run this crate's tests, which rewrite `docs/tuning.md`.
//!
//! ```
//! use gridshift_tuning::Tuning;
//!
//! let tuning: Tuning = "timeouts.leader_tick=1/16".parse()?;
//! assert_eq!(tuning.overrides(), "timeouts.leader_tick=1/16");
//! assert!("timeouts.no_such_setting=1".parse::<Tuning>().is_err());
//! # Ok::<(), gridshift_tuning::TuningError>(())
//! ```

#[macro_use]
mod section;
mod sections;
mod value;

use std::{
    collections::BTreeSet,
    env::{self, VarError},
    str::FromStr,
    sync::LazyLock,
};

pub use section::Setting;
pub use sections::*;
pub use value::PeerTimeouts;

/// The environment variable that holds overrides: `section.name=value`, separated by commas or
/// white space. Local nodes and subprocesses inherit it.
pub const TUNING_VARIABLE: &str = "GRIDSHIFT_TUNING";

static TUNING: LazyLock<Result<Tuning, TuningError>> =
    LazyLock::new(|| match env::var(TUNING_VARIABLE) {
        Ok(overrides) => overrides.parse(),
        Err(VarError::NotPresent) => Ok(Tuning::default()),
        Err(VarError::NotUnicode(text)) => Err(TuningError::Syntax(text.display().to_string())),
    });

/// This process's settings, which never change. It is cheap enough to call for every block.
///
/// Panics if [`TUNING_VARIABLE`] is invalid, so a program calls [`try_tuning`] first.
pub fn tuning() -> &'static Tuning {
    try_tuning().unwrap_or_else(|error| panic!("{error}"))
}

/// This process's settings, or what is wrong with [`TUNING_VARIABLE`].
pub fn try_tuning() -> Result<&'static Tuning, &'static TuningError> {
    TUNING.as_ref()
}

/// Why overrides are refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TuningError {
    /// An override is not of the form `section.name=value`.
    #[error("{TUNING_VARIABLE}: {0:?} is not of the form section.name=value")]
    Syntax(String),
    /// No setting has this key.
    #[error("{TUNING_VARIABLE}: there is no setting {0:?}\n  docs/tuning.md lists them.")]
    UnknownKey(String),
    /// The same key is given twice.
    #[error("{TUNING_VARIABLE}: {0} is given twice")]
    DuplicateKey(String),
    /// The value cannot be parsed, or lies outside the setting's range.
    #[error("{TUNING_VARIABLE}: {key} must be from {range}, and cannot be {value:?}")]
    InvalidValue {
        /// The setting, as `section.name`.
        key: String,
        /// The value as it was given.
        value: String,
        /// The values that are allowed.
        range: String,
    },
}

impl Tuning {
    /// The settings that differ from their defaults, as a value for [`TUNING_VARIABLE`]. Two
    /// tunings are equal exactly if these are.
    pub fn overrides(&self) -> String {
        let changed = self.settings().into_iter().filter(|it| it.value != it.default);
        changed.map(|it| format!("{}={}", it.key, it.value)).collect::<Vec<_>>().join(",")
    }
}

impl FromStr for Tuning {
    type Err = TuningError;

    /// The defaults, with the `overrides` of [`TUNING_VARIABLE`] applied.
    fn from_str(overrides: &str) -> Result<Self, TuningError> {
        let (mut tuning, mut seen) = (Self::default(), BTreeSet::new());
        for pair in overrides.split(',').flat_map(str::split_whitespace) {
            let (key, value) =
                pair.split_once('=').ok_or_else(|| TuningError::Syntax(pair.into()))?;
            if !seen.insert(key) {
                return Err(TuningError::DuplicateKey(key.into()));
            }
            tuning.set(key, value)?;
        }
        Ok(tuning)
    }
}
