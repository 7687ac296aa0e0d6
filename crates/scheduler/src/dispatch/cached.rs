//! Starts the sub-shuffles that need no gang, because the cache or DEST holds their results.

use gridshift_reuse::{
    CHECKED_INPUTS_PER_NODE, COPY_BATCH_BYTES, COPY_BATCH_FILES, ResultDescription,
};
use gridshift_runtime::AttemptId;
use gridshift_shuffle::{Reuse, Sizing, Task};
use gridshift_storage::CacheKey;

use super::{DispatchRound, NextSubShuffle};
use crate::{
    gang::MAX_PREPARATION_WAIT,
    job::{CacheCandidate, CoverSearch, PendingReason},
    state::ClusterState,
    work::is_worth_awaiting,
};

/// How many copies from the cache may run at once, for each node.
const COPIES_PER_NODE: usize = 4;
/// How many further copies each node may make for jobs that would otherwise wait for the copies of
/// a job behind them (journal 049).
const EXTRA_COPIES_PER_NODE: usize = 4;
/// The most nodes that one sub-shuffle is copied by.
const MAX_COPY_NODES: usize = 64;

impl DispatchRound<'_> {
    /// Derives the sub-shuffle from cached results that contain it, or waits for those of them that
    /// are still running. `None` if it must be computed (journal 067).
    pub(super) fn start_contained(
        &mut self,
        next: NextSubShuffle,
    ) -> Option<Result<(), PendingReason>> {
        let wanted = self.job(next).description(next.index)?.clone();
        let keys = self.find_cover(next, &wanted)?;
        let ClusterState { members, attempts, cache, .. } = &*self.state;
        let sources: Option<Vec<_>> =
            keys.iter().map(|&key| cache.descriptions().get(key)).collect();
        let min_bytes = wanted.min_derive_bytes(&sources?);
        members.with_memory(min_bytes).next()?;
        if let Some((key, producer)) =
            keys.iter().find_map(|&key| Some((key, attempts.producer(key)?)))
        {
            self.await_result(next, key, producer);
            return Some(Ok(()));
        }
        Some(self.start_copy(next, Reuse::Derive(keys), min_bytes))
    }

    /// Has the sub-shuffle wait for the result that `producer` will keep under `key`. Unless that attempt
    /// will show that this job may read the inputs, a bucket is asked meanwhile (journal 1983).
    pub(super) fn await_result(
        &mut self,
        next: NextSubShuffle,
        key: CacheKey,
        producer: AttemptId,
    ) {
        self.job_mut(next).await_other_job(next.index, key);
        self.prioritize(producer, next.job, next.position);
        let Some(running) = self.state.attempts.get(producer) else { return };
        let cutoff = self.access_check_cutoff(next);
        let will_be_confirmed = |inputs| {
            running.confirms_access.is_some_and(|(read, began)| read == inputs && began > cutoff)
        };
        let unconfirmed = self.unconfirmed_inputs(next, &running.attempt.task);
        if unconfirmed.is_some_and(|inputs| !will_be_confirmed(inputs)) {
            // If too many copies are running, this job's own does the check.
            self.start_copy(next, Reuse::CheckAccess, 0).ok();
        }
    }

    /// Results that together contain `wanted`: cached ones if possible, or else also running ones
    /// that are worth waiting for. It searches again only if the last answer may be out of date.
    fn find_cover(
        &mut self,
        next: NextSubShuffle,
        wanted: &ResultDescription,
    ) -> Option<Vec<CacheKey>> {
        let ClusterState { attempts, cache, jobs, .. } = self.state;
        let estimate = *jobs.get(next.job)?.estimate();
        let (descriptions, last) =
            (cache.descriptions(), jobs.get_mut(next.job)?.cover_search_mut());
        let found = match last.take().filter(|last| last.index == next.index) {
            Some(CoverSearch { found: Some(keys), .. })
                if keys
                    .iter()
                    .all(|&key| cache.contains(key) && descriptions.get(key).is_some()) =>
            {
                Some(keys)
            }
            Some(CoverSearch { found: None, next_sequence, .. })
                if descriptions.overlapping(wanted, next_sequence).next().is_none() =>
            {
                None
            }
            _ => descriptions.cover(wanted, |key, _| cache.contains(key)).or_else(|| {
                descriptions.cover(wanted, |key, _| {
                    let producer = attempts.producer(key).and_then(|id| attempts.get(id));
                    cache.contains(key)
                        || producer
                            .is_some_and(|running| is_worth_awaiting(running, &estimate, wanted))
                })
            }),
        };
        let next_sequence = descriptions.next_sequence();
        last.insert(CoverSearch { index: next.index, next_sequence, found }).found.clone()
    }

    /// The sub-shuffle's cache key, if its result may be cached. If that is not known yet, asks a
    /// compute thread for it, and briefly keeps the free nodes for this job.
    pub(super) fn cache_candidate(
        &mut self,
        next: NextSubShuffle,
    ) -> Result<Option<CacheCandidate>, PendingReason> {
        if let Some(known) = self.job(next).cache_lookup(next.index) {
            return Ok(known.candidate());
        }
        let (now, tuning) = (self.now, self.state.tuning);
        let (max_bytes, declarations) =
            (self.state.cache.max_result_bytes(), self.state.cache.declarations().clone());
        let (request, requested_at) =
            self.job_mut(next).request_cache_keys(now, next.index, max_bytes, declarations, tuning);
        self.dispatcher.key_requests.extend(request);
        if now - requested_at < MAX_PREPARATION_WAIT {
            self.gang_searches_left = 0;
        }
        Err(PendingReason::Priority)
    }

    /// Starts an attempt that shuffles nothing, on the least loaded nodes. Each has a
    /// memory pool of at least `min_bytes`.
    pub(super) fn start_copy(
        &mut self,
        next: NextSubShuffle,
        reuse: Reuse,
        min_bytes: u64,
    ) -> Result<(), PendingReason> {
        let ClusterState { members, attempts, .. } = &*self.state;
        let is_below = |per_node: usize| self.copies < per_node * members.len();
        let overtakes = || {
            attempts.of_job(next.job).next().is_none()
                && attempts
                    .iter()
                    .any(|running| running.is_copy() && running.position > next.position)
        };
        let may_start = is_below(COPIES_PER_NODE)
            || is_below(COPIES_PER_NODE + EXTRA_COPIES_PER_NODE) && overtakes();
        if !may_start {
            return Err(PendingReason::Priority);
        }
        // A shuffle keeps a node as busy as all the copies that it may run (journal 2123).
        let load = |node| -> usize {
            attempts
                .on_node(node)
                .map(|running| if running.is_copy() { 1 } else { COPIES_PER_NODE })
                .sum()
        };
        let mut nodes: Vec<_> = members.with_memory(min_bytes).collect();
        if nodes.is_empty() {
            return Err(PendingReason::Priority);
        }
        self.job(next).skip_avoided(&mut nodes, |&node| node);
        let task = self.job(next).plan().task_at(next.index);
        let unconfirmed = self.unconfirmed_inputs(next, &task).filter(|_| reuse != Reuse::Found);
        if let Some(check) = unconfirmed.and_then(|inputs| self.running_check(inputs)) {
            self.prioritize(check, next.job, next.position);
            return Err(PendingReason::Priority);
        }
        let checks_each = self.must_check_each(next, &task);
        nodes.sort_by_cached_key(|&node| (load(node), attempts.last_placement(node)));
        let only_checks = reuse == Reuse::Found || self.job(next).is_fill();
        nodes.truncate(if only_checks { 1 } else { copy_width(&task, checks_each) });
        self.copies += 1;
        reuse.cached_sources().iter().for_each(|&key| self.state.cache.touch(key));
        let attempt = self.new_attempt(next, task, Sizing::default(), reuse);
        self.launch(next, attempt, &nodes, 1);
        Ok(())
    }
}

/// How many nodes copy the result of `task` from the cache: one for every two batches of shards,
/// or, if it `checks_each` input, as many as do that in one round trip.
fn copy_width(task: &Task, checks_each: bool) -> usize {
    let batches = (task.max_result_bytes() / COPY_BATCH_BYTES)
        .max(task.result_files() / COPY_BATCH_FILES as u64)
        .min(task.sub_shuffle.shards().into());
    let is_stored = task.arrays.iter().any(|array| !array.is_constant());
    let checked = if checks_each && is_stored { task.sub_shuffle.inputs() } else { 0 };
    let checkers = checked.div_ceil(CHECKED_INPUTS_PER_NODE) as usize;
    (batches as usize / 2).max(checkers).clamp(1, MAX_COPY_NODES)
}
