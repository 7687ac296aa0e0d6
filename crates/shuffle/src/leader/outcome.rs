//! What a leader tells the coordinator.

use std::time::Duration;

use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::NodeId;
use gridshift_storage::{CacheKey, CacheUnavailable, Costs, Counts, Manifest};
use gridshift_timing::Breakdown;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::{CacheHits, Wait};

/// The state of an attempt's leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaderStatus {
    /// How many leaders the attempt had before this one.
    pub epoch: u32,
    /// How far the attempt has come.
    pub progress: Progress,
    /// What each member has spent, by its number. Only the coordinator still knows the figures of
    /// members that were lost under an earlier leader.
    pub member_costs: Vec<(u64, Costs)>,
    /// How the leader's term ended, if it has.
    pub outcome: Option<Outcome>,
}

/// How far an attempt has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The share of the sub-shuffle's elements that have reached their owners, from 0 to 1.
    pub done: f64,
    /// The share of the sub-shuffle's elements whose results are staged.
    pub staged: f64,
    /// The resource that the attempt is waiting for, if any.
    pub waiting_for: Option<Wait>,
    /// What the members have read, sent, spilled and written, including repeated work.
    pub costs: Costs,
    /// The reads that have reached the members that are left. One that is under way counts in part.
    pub reads: f64,
    /// The longest time for which a member's unfinished reads have been arriving.
    pub longest_read: Duration,
    /// The input that the members took from the local cache.
    pub cache_hits: CacheHits,
    /// What the members' cores have done, or waited for.
    pub core_s: Breakdown,
    /// Whether most members mostly wait for the input's store, and so leave their cores idle.
    pub is_store_bound: bool,
    /// How many members would hold all shards at once, if failed feedback has made them too large for
    /// the gang. Otherwise 0.
    pub owners_wanted: u32,
    /// Whether the gang has finished, and only the leader is still at work.
    pub is_committing: bool,
    /// A straggler that held all the others up, and has lost its shards.
    pub slow: Option<NodeId>,
}

/// How a leader's term ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The sub-shuffle has a manifest, and is published.
    Committed {
        /// The job that wrote the manifest, which may be an earlier one.
        job: u64,
        /// The element counts in the manifest.
        counts: Counts,
        /// The valid elements of each period, from the manifest.
        valid_by_period: Vec<u64>,
        /// What computing the result cost, from the manifest.
        costs: Costs,
        /// What the result takes in the cache, if this leader put it there.
        kept_bytes: Option<u64>,
    },
    /// What was to be reused is not there: a manifest in DEST, or cached results that contain this one.
    CacheMiss,
    /// This cached result is gone or damaged, or its inputs have changed.
    BadCacheEntry(CacheKey),
    /// This cached result could not be read, and may well be intact.
    CacheUnavailable(CacheKey),
    /// This leader cannot go on. Another may, and the gang keeps all that it holds.
    Resigned(Failure),
    /// The store denies this leader access. Another leader may have it.
    Denied(Failure),
    /// This gang cannot finish the sub-shuffle. Another gang may.
    Stalled(Failure),
    /// The job cannot succeed, and this is the error for its user.
    Failed(Failure),
    /// Statistics have been computed for the cache, and nothing was committed.
    Precomputed {
        /// What the statistics take in the cache. `None` if they could not be written.
        kept_bytes: Option<u64>,
    },
    /// The store was only asked whether the inputs may be read.
    AccessChecked {
        /// Whether it allowed them all. If not, the job's next attempt asks again, and reports why.
        is_allowed: bool,
    },
}

impl Outcome {
    /// Waits, if a term that `began` just now has ended because a store failed. Otherwise a job would use
    /// up all its tries in a moment's outage (journal 1941).
    pub(super) async fn back_off(&self, began: Instant) {
        if let Self::Resigned(error) | Self::Stalled(error) = self
            && error.kind == FailureKind::StoreFailed
        {
            sleep_until(began + Duration::from_secs(1)).await;
        }
    }

    /// The outcome of a term that ended with `manifest`, whose result takes `kept_bytes` in the cache.
    pub(super) fn of(manifest: &Manifest, kept_bytes: Option<u64>) -> Self {
        let &Manifest { job, counts, costs, .. } = manifest;
        let valid_by_period = manifest.valid_by_period.clone();
        Self::Committed { job, counts, valid_by_period, costs, kept_bytes }
    }
}

impl From<gridshift_formats::Error> for Outcome {
    fn from(error: gridshift_formats::Error) -> Self {
        let why = Failure::from(&error);
        if error.is_denial() {
            Self::Denied(why)
        } else if error.is_transient() {
            Self::Resigned(why)
        } else {
            Self::Failed(why)
        }
    }
}

impl From<CacheUnavailable> for Outcome {
    fn from(CacheUnavailable(key): CacheUnavailable) -> Self {
        Self::CacheUnavailable(key)
    }
}

impl From<gridshift_storage::Error> for Outcome {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}
