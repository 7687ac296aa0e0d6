//! The sub-shuffles that are being sized, or have been.
//!
//! Sizing takes time in proportion to the tiles, and heartbeats wait for the scheduler's lock. So
//! the scheduler only asks for a sizing, a compute thread works it out, and the result comes back
//! as an event (journal 045).

use std::time::Duration;
use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use gridshift_runtime::Capacity;
use tokio::time::Instant;

use super::{SizedSubShuffle, SizingRequest};
use crate::JobId;

/// How long the free nodes are kept for a job whose sizing or cache key is being computed. Then
/// later jobs may pass it (journal 045).
pub(crate) const MAX_PREPARATION_WAIT: Duration = Duration::from_millis(500);
/// How many sub-shuffles are sized at once. Each takes a thread.
const MAX_CONCURRENT_SIZINGS: usize = 8;

/// Whether a compute thread has finished sizing a job's next sub-shuffle.
pub(crate) enum SizingState<'a> {
    Ready(&'a SizedSubShuffle),
    /// The sizing should be ready at any moment, so jobs further back in the queue must not take
    /// its nodes.
    Soon,
    /// The sizing is taking long, or has not begun.
    Later,
}

struct FinishedSizing {
    sized: SizedSubShuffle,
    /// The [`fingerprint`] of the sizing's request.
    fingerprint: u64,
    /// A result is tried once even if the nodes have changed since it was requested. Otherwise a
    /// large plan could never start while nodes come and go.
    was_tried: bool,
    /// Whether the nodes were still those of its request when it was last asked for.
    is_current: bool,
}

/// Holds at most one sizing for each job: that of its next sub-shuffle.
#[derive(Default)]
pub(crate) struct SizingTable {
    /// When each unfinished sizing was requested, and the [`fingerprint`] of its request.
    pending: BTreeMap<JobId, (Instant, u64)>,
    finished: BTreeMap<JobId, FinishedSizing>,
    /// The requests that have yet to be handed to a thread.
    requests: Vec<SizingRequest>,
    /// The highest sub-shuffle of each job that has had an attempt, and so may have checkpoints.
    last_started: BTreeMap<JobId, u64>,
}

impl SizingTable {
    /// The result of `request`, if there is one for these nodes. If not, one is asked for.
    pub fn get(&mut self, now: Instant, mut request: SizingRequest) -> SizingState<'_> {
        let (job, fingerprint) = (request.job, fingerprint(&request));
        let is_usable = self.finished.get_mut(&job).is_some_and(|finished| {
            let was_tried = std::mem::replace(&mut finished.was_tried, true);
            finished.is_current = finished.fingerprint == fingerprint;
            finished.sized.task.sub_shuffle.index == request.index
                && (finished.is_current || !was_tried)
        });
        if is_usable {
            return SizingState::Ready(&self.finished[&job].sized);
        }
        self.finished.remove(&job);
        if !self.pending.contains_key(&job) && self.pending.len() < MAX_CONCURRENT_SIZINGS {
            self.pending.insert(job, (now, fingerprint));
            request.may_resume |= self.last_started.get(&job) >= Some(&request.index);
            self.requests.push(request);
        }
        match self.pending.get(&job) {
            Some(&(since, _)) if now - since < MAX_PREPARATION_WAIT => SizingState::Soon,
            _ => SizingState::Later,
        }
    }

    /// Whether [`Self::get`] last gave `job` a result that was worked out for just those nodes.
    pub fn is_current(&self, job: JobId) -> bool {
        self.finished.get(&job).is_some_and(|finished| finished.is_current)
    }

    /// The thread that was sizing for `job` has ended, with no result if it failed.
    pub fn finish(&mut self, job: JobId, sized: Option<SizedSubShuffle>) {
        if let (Some((_, fingerprint)), Some(sized)) = (self.pending.remove(&job), sized) {
            let result = FinishedSizing { sized, fingerprint, was_tried: false, is_current: false };
            self.finished.insert(job, result);
        }
    }

    /// Removes and returns the result for `job`.
    pub fn take(&mut self, job: JobId) -> Option<SizedSubShuffle> {
        let sized = self.finished.remove(&job)?.sized;
        let last = self.last_started.entry(job).or_default();
        *last = sized.task.sub_shuffle.index.max(*last);
        Some(sized)
    }

    /// Drops the results of the jobs that are no longer active.
    pub fn retain(&mut self, is_active: impl Fn(JobId) -> bool) {
        self.finished.retain(|&job, _| is_active(job));
        self.last_started.retain(|&job, _| is_active(job));
    }

    pub fn take_requests(&mut self) -> Vec<SizingRequest> {
        std::mem::take(&mut self.requests)
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.pending.len() + self.finished.len()
    }
}

/// A hash of the statistics and the nodes in `request`. It changes whenever a node joins, goes or
/// changes its capacity.
fn fingerprint(request: &SizingRequest) -> u64 {
    let mut hash = DefaultHasher::new();
    request.precomputation.as_ref().map(|statistics| statistics.candidate().key.0).hash(&mut hash);
    for offer in request.nodes() {
        let Capacity { memory_bytes, scratch_bytes, threads } = offer.capacity;
        (offer.id.0, memory_bytes, scratch_bytes, threads).hash(&mut hash);
    }
    hash.finish()
}
