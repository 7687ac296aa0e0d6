//! Settings as text: `name=value`, separated by commas or white space.

use std::{collections::BTreeSet, env, str::FromStr};

use crate::settings::{Tuning, TuningError};

/// The environment variable that holds overrides. Local nodes inherit it.
pub const TUNING_VARIABLE: &str = "GRIDSHIFT_TUNING";

impl Tuning {
    /// The defaults, with the overrides in [`TUNING_VARIABLE`] applied.
    pub fn from_env() -> Result<Self, TuningError> {
        env::var_os(TUNING_VARIABLE).unwrap_or_default().to_string_lossy().parse()
    }

    /// The settings that differ from their defaults, as a value for [`TUNING_VARIABLE`].
    pub fn overrides(&self) -> String {
        let changed =
            self.settings().into_iter().filter(|setting| setting.value != setting.default);
        let pairs: Vec<_> =
            changed.map(|setting| format!("{}={}", setting.name, setting.value)).collect();
        pairs.join(",")
    }
}

impl FromStr for Tuning {
    type Err = TuningError;

    fn from_str(overrides: &str) -> Result<Self, TuningError> {
        let (mut tuning, mut seen) = (Self::default(), BTreeSet::new());
        for pair in overrides.split(',').flat_map(str::split_whitespace) {
            let (name, value) =
                pair.split_once('=').ok_or_else(|| TuningError::Syntax(pair.into()))?;
            if !seen.insert(name) {
                return Err(TuningError::Duplicate(name.into()));
            }
            tuning.set(name, value)?;
        }
        Ok(tuning)
    }
}
