//! What a process has seen of its credentials, which it tells its child processes.
//!
//! A planner or a decoder may start in the middle of a renewal. By itself it could not tell that from
//! wrong keys or a broken file, and would fail at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const KNOWN_VARIABLE: &str = "GRIDSHIFT_KNOWN_CREDENTIALS";

/// It holds no secret.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Known {
    /// The [origins](super::Settings::origin) of the credentials that a store has accepted.
    pub accepted: BTreeSet<String>,
    /// How many settings each file had when it was last whole, by its path.
    pub settings_in_file: BTreeMap<String, usize>,
}

pub(super) static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(|| {
    let inherited = std::env::var(KNOWN_VARIABLE).unwrap_or_default();
    Mutex::new(serde_json::from_str(&inherited).unwrap_or_default())
});

/// The name and value of an environment variable with which a child process waits for a renewal of
/// credentials as this one would. The child may then block while it opens a store.
pub fn credentials_known_to_child() -> (&'static str, String) {
    (KNOWN_VARIABLE, serde_json::to_string(&*KNOWN.lock()).unwrap_or_default())
}
