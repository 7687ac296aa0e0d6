//! Sub-shuffles that are being sized, or have been.
//!
//! Sizing takes time in proportion to the tiles, and heartbeats wait for the scheduler's lock. So
//! the scheduler only asks for a sizing, a compute thread works it out, and the result comes back
//! as an event (journal 045).

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use gridshift_runtime::Capacity;
use tokio::time::Instant;

use super::fitting::{Fitting, SizingRequest};
use crate::JobId;

/// Each sizing takes a thread, so no more than this many are worked out at once.
const MAX_SIZINGS_AT_ONCE: usize = 8;
/// For this long a job that is being sized keeps its place in line. Then others may pass it.
const MAX_WAIT_FOR_SIZING: Duration = Duration::from_millis(500);

/// The answer to [`Sizings::get`].
pub(super) enum SizingState<'a> {
    Ready(&'a Fitting),
    /// It should be ready at any moment, so jobs further down the line must not take its nodes.
    Soon,
    /// It is taking long, or has not begun.
    Later,
}

struct Finished {
    fitting: Fitting,
    /// The [`fingerprint`] of its request.
    fingerprint: u64,
    /// A result is tried once even if the nodes have changed since it was requested. Otherwise a
    /// large plan could never start while nodes come and go.
    was_tried: bool,
    /// Whether the nodes were still those of its request when it was last asked for.
    is_current: bool,
}

/// At most one sizing for each job: that of its next sub-shuffle.
#[derive(Default)]
pub(super) struct Sizings {
    /// When each was requested, and the [`fingerprint`] of its request.
    pending: BTreeMap<JobId, (Instant, u64)>,
    finished: BTreeMap<JobId, Finished>,
    /// The requests that have yet to be handed to a thread.
    pub to_start: Vec<SizingRequest>,
}

impl Sizings {
    /// The result of `request`, if there is one for these nodes. If not, one is asked for.
    pub fn get(&mut self, now: Instant, request: SizingRequest) -> SizingState<'_> {
        let (job, fingerprint) = (request.job, fingerprint(&request));
        let is_usable = self.finished.get_mut(&job).is_some_and(|it| {
            let was_tried = std::mem::replace(&mut it.was_tried, true);
            it.is_current = it.fingerprint == fingerprint;
            it.fitting.task.sub_shuffle.index == request.index && (it.is_current || !was_tried)
        });
        if is_usable {
            return SizingState::Ready(&self.finished[&job].fitting);
        }
        self.finished.remove(&job);
        if !self.pending.contains_key(&job) && self.pending.len() < MAX_SIZINGS_AT_ONCE {
            self.pending.insert(job, (now, fingerprint));
            self.to_start.push(request);
        }
        match self.pending.get(&job) {
            Some(&(since, _)) if now - since < MAX_WAIT_FOR_SIZING => SizingState::Soon,
            _ => SizingState::Later,
        }
    }

    /// Whether [`Self::get`] last gave `job` a result that was worked out for just those nodes.
    pub fn is_current(&self, job: JobId) -> bool {
        self.finished.get(&job).is_some_and(|it| it.is_current)
    }

    /// The thread that was sizing for `job` has ended. Without a `fitting`, nothing is kept.
    pub fn finish(&mut self, job: JobId, fitting: Option<Fitting>) {
        if let (Some((_, fingerprint)), Some(fitting)) = (self.pending.remove(&job), fitting) {
            self.finished.insert(
                job,
                Finished { fitting, fingerprint, was_tried: false, is_current: false },
            );
        }
    }

    /// Removes the result for `job`, which has been used or is no longer wanted.
    pub fn forget(&mut self, job: JobId) -> Option<Fitting> {
        self.finished.remove(&job).map(|it| it.fitting)
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.pending.len() + self.finished.len()
    }
}

/// A hash of the nodes in `request`. It changes whenever a node comes, goes, changes its size, or
/// is left out of gangs or let back in.
fn fingerprint(request: &SizingRequest) -> u64 {
    let mut hash = DefaultHasher::new();
    for offer in request.offers.iter().chain(&request.favoured) {
        let Capacity { memory_bytes, scratch_bytes, threads } = offer.capacity;
        (offer.id.0, memory_bytes, scratch_bytes, threads).hash(&mut hash);
    }
    hash.finish()
}
