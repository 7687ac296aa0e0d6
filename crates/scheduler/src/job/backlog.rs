//! The sub-shuffles of a job that have yet to start.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_storage::{CacheKey, Claim};

use super::Job;

/// The cursor stops while so many sub-shuffles wait for earlier stages. That bounds their memory, and
/// the time of one call under the scheduler's lock.
const MAX_BLOCKED: usize = 1024;

/// How often one sub-shuffle is computed again because its inputs were replaced meanwhile.
const MAX_STALE_ATTEMPTS: u32 = 3;

/// The sub-shuffles that a job has yet to start, kept as a cursor into the plan and the exceptions
/// to it. So a queued job takes no space for each of its sub-shuffles.
#[derive(Clone, Default)]
pub(super) struct Backlog {
    /// The sub-shuffles from here on were never started, unless they are running or committed.
    cursor: u64,
    /// Sub-shuffles that must be started again.
    requeued: BTreeSet<u64>,
    /// Sub-shuffles that another job is computing for the cache.
    awaited: BTreeMap<u64, CacheKey>,
    /// Sub-shuffles whose manifests a new coordinator has listed, until a leader confirms them.
    listed: BTreeSet<u64>,
    /// Sub-shuffles for which a leader has looked in DEST in vain.
    missed: BTreeSet<u64>,
    /// How many attempts at each sub-shuffle have been stale.
    stale: BTreeMap<u64, u32>,
    /// Sub-shuffles that read an earlier stage's output, each with one of that stage that it waits for.
    blocked: BTreeMap<u64, u64>,
}

impl Backlog {
    pub fn has_begun(&self) -> bool {
        self.cursor > 0 || !self.listed.is_empty()
    }

    /// The next of `len` sub-shuffles to start, passing over those that are taken: running or
    /// committed. Those with a listed manifest come first, since they need no gang. `unmet_need`
    /// gives a sub-shuffle that must commit before the one that it is called with, if there is one.
    pub fn next(
        &mut self,
        len: u64,
        is_taken: impl Fn(u64) -> bool,
        unmet_need: impl Fn(u64) -> Option<u64>,
    ) -> Option<u64> {
        if let Some(&listed) = self.listed.iter().find(|&&index| !is_taken(index)) {
            return Some(listed);
        }
        let is_taken = |index| self.awaited.contains_key(&index) || is_taken(index);
        self.requeued.retain(|&index| !is_taken(index));
        loop {
            while is_taken(self.cursor) {
                self.cursor += 1;
            }
            let fresh =
                Some(self.cursor).filter(|&index| index < len && self.blocked.len() < MAX_BLOCKED);
            let index = self.requeued.first().copied().or(fresh)?;
            let Some(needed) = unmet_need(index) else { return Some(index) };
            self.blocked.insert(index, needed);
            self.requeued.remove(&index);
            self.cursor += u64::from(index == self.cursor);
        }
    }

    pub fn requeue(&mut self, index: u64) {
        self.requeued.insert(index);
    }

    pub fn listed(&self) -> &BTreeSet<u64> {
        &self.listed
    }

    pub fn set_listed(&mut self, indices: BTreeSet<u64>) {
        self.listed = indices;
    }

    /// Sub-shuffle `index` is committed and published, so those that waited for it are looked at again.
    pub fn on_committed(&mut self, index: u64) {
        self.listed.remove(&index);
        self.missed.remove(&index);
        self.stale.remove(&index);
        let unblocked = self.blocked.extract_if(.., |_, needed| *needed == index);
        self.requeued.extend(unblocked.map(|(waiting, _)| waiting));
    }

    /// A leader has found no manifest for sub-shuffle `index`.
    pub fn unlist(&mut self, index: u64) {
        self.missed.insert(index);
        self.listed.remove(&index);
    }

    pub fn await_other_job(&mut self, index: u64, key: CacheKey) {
        self.awaited.insert(index, key);
    }

    pub fn awaits_other_jobs(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn is_awaited(&self, index: u64) -> bool {
        self.awaited.contains_key(&index)
    }

    /// Requeues the awaited sub-shuffles that no other job is computing any more.
    pub fn retain_awaited(&mut self, mut is_computed: impl FnMut(CacheKey) -> bool) {
        let ended = self.awaited.extract_if(.., |_, key| !is_computed(*key));
        self.requeued.extend(ended.map(|(index, _)| index));
    }
}

impl Job {
    /// Counts a stale attempt at sub-shuffle `index`, and returns whether it may have another.
    pub(crate) fn on_stale(&mut self, index: u64) -> bool {
        let count = self.backlog.stale.entry(index).or_default();
        *count += 1;
        *count <= MAX_STALE_ATTEMPTS
    }

    /// Whether a leader should look in DEST before sub-shuffle `index` gets a gang. An update may keep any.
    pub(crate) fn may_have_manifest(&self, index: u64) -> bool {
        let is_update = self.record.claim.is_some_and(Claim::is_update);
        self.has_listed_manifest(index) || is_update && !self.backlog.missed.contains(&index)
    }
}
