//! What a leader tells the coordinator.

use gridshift_runtime::NodeId;
use gridshift_storage::{Costs, Counts, Manifest};
use gridshift_timing::Breakdown;
use serde::{Deserialize, Serialize};

use crate::Wait;

/// How things stand with the leader of an attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leadership {
    /// How many leaders the attempt had before this one.
    pub epoch: u32,
    /// How far it has come.
    pub progress: Progress,
    /// How its term ended, if it has.
    pub outcome: Option<Outcome>,
}

/// How far an attempt has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The share of its elements that have reached their owners.
    pub done: f64,
    /// What holds it back.
    pub waiting_for: Option<Wait>,
    /// What its members have spent, repeated work included.
    pub costs: Costs,
    /// What their cores have done, or waited for.
    pub core_s: Breakdown,
    /// Whether the gang has finished, and only the leader is still at work.
    pub is_committing: bool,
    /// A member that held all the others up, and is best left out of the next gangs.
    pub slow: Option<NodeId>,
}

/// How a term ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The sub-shuffle has a manifest, and is published.
    Committed {
        /// The job that wrote the manifest, which may be an earlier one.
        job: u64,
        /// The manifest's.
        counts: Counts,
        /// The manifest's.
        valid_by_period: Vec<u64>,
        /// The manifest's.
        costs: Costs,
        /// What the result takes in the cache, if this leader put it there.
        kept_bytes: Option<u64>,
    },
    /// There was nothing to copy: the cache has lost the result, or its inputs have changed.
    Missed,
    /// Another leader may do better, with all that the gang holds.
    Resigned(String),
    /// The same, but it was found out at once: the store denies this leader.
    Denied(String),
    /// Another gang may do better.
    Stalled(String),
    /// The job cannot succeed.
    Failed(String),
}

impl Outcome {
    /// The outcome of a term that ended with `manifest`, whose result takes `kept_bytes` in the cache.
    pub(super) fn of(manifest: &Manifest, kept_bytes: Option<u64>) -> Self {
        let &Manifest { job, counts, costs, .. } = manifest;
        let valid_by_period = manifest.valid_by_period.clone();
        Self::Committed { job, counts, valid_by_period, costs, kept_bytes }
    }
}

impl From<gridshift_formats::Error> for Outcome {
    fn from(error: gridshift_formats::Error) -> Self {
        let why = error.to_string();
        if error.is_denial() {
            Self::Denied(why)
        } else if error.is_transient() {
            Self::Resigned(why)
        } else {
            Self::Failed(why)
        }
    }
}

impl From<gridshift_storage::Error> for Outcome {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}
