//! Decides when a sub-shuffle computes the statistics of a declared archive (journal 089).
//!
//! ```text
//!   no result contains it ► its own attempt computes the statistics ► requeued ► derived from them
//!                                         └── fails ────────────────► requeued ► computed alone
//! ```
//!
//! Where other results have some of the cells, it computes only the rest (journal 4132).
//! The attempt belongs to its job like any other, and other jobs wait for it as for any result that
//! will be cached. If its job ends first, it goes on for as long as another job waits for it.

use std::sync::Arc;

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind, message};
use gridshift_grid::Region;
use gridshift_runtime::AttemptId;
use gridshift_shuffle::Task;
use gridshift_storage::CacheKey;
use tokio::time::Instant;

use crate::{
    EndReason, Job, JobId,
    cache_index::UNWRITABLE,
    job::{CacheCandidate, PendingReason, Precomputation},
    state::ClusterState,
    work::is_worth_awaiting,
};

/// A job stops precomputing after more crashes of its leaders and coordinators than this.
const MAX_CRASHES: u32 = 2;
/// An attempt that precomputes is given up if it needs a leader after this many, in case it kills them.
const MAX_LEADERS: u32 = 3;

/// A task that contains a job's own sub-shuffle, and is run in its place if it fits the nodes.
#[derive(Clone)]
pub(crate) enum WiderTask {
    /// The statistics of a declared archive.
    Declared(Arc<Precomputation>),
    /// The statistics that [waiting jobs want](crate::combine).
    Combined(Arc<Task>, CacheCandidate),
}

impl WiderTask {
    pub fn candidate(&self) -> CacheCandidate {
        match self {
            Self::Declared(statistics) => statistics.candidate,
            Self::Combined(_, candidate) => *candidate,
        }
    }
}

/// The statistics that sub-shuffle `index` of the job `id` should precompute: those that are declared,
/// and neither cached nor being computed.
pub(crate) fn missing_statistics(
    state: &mut ClusterState,
    now: Instant,
    id: JobId,
    index: u64,
) -> Option<Arc<Precomputation>> {
    let ClusterState { attempts, jobs, cache, .. } = state;
    let job = jobs.get_mut(id)?;
    let mut statistics = job.precomputation(index)?.clone();
    let exists = |key| cache.contains(key) || attempts.producer(key).is_some();
    let is_statistics = |key: CacheKey, _: &_| key.declaration().is_some() && exists(key);
    // A fill comes here only if the index knows of no such statistics, or has forgotten what they hold.
    let are_there =
        !job.is_fill() && cache.descriptions().cover(&statistics.declared, is_statistics).is_some();
    if are_there {
        return None;
    }
    let is_in_time = |key: CacheKey, _: &_| {
        let producer = attempts.producer(key).and_then(|id| attempts.get(id));
        let is_soon = |running| is_worth_awaiting(running, job.estimate(), &statistics.declared);
        key.declaration().is_some() && (cache.contains(key) || producer.is_some_and(is_soon))
    };
    let missing = cache.descriptions().missing(&statistics.declared, is_in_time);
    match missing.and_then(|regions| next_region(job, index, &statistics, regions)) {
        Some(region) => statistics = statistics.only(job.plan(), index, region)?.into(),
        None if job.has_precomputed(index) => return None,
        None => {}
    }
    if attempts.uses(statistics.candidate.key) {
        return None;
    }
    let keeps_failing = !job.is_fill() && job.record().crashes.total() > MAX_CRASHES;
    let refusal = cache.refusal(now, statistics.candidate);
    if let Some(refusal) = refusal.or(keeps_failing.then_some("the job's nodes keep failing")) {
        job.stop_precomputing(&lacks_resources(refusal));
        return None;
    }
    Some(statistics)
}

/// The part of the `statistics` that sub-shuffle `index` of `job` should compute next, if only the
/// `missing` regions lack them. `None` if it should compute them all.
fn next_region(
    job: &Job,
    index: u64,
    statistics: &Precomputation,
    mut missing: Vec<Region>,
) -> Option<Region> {
    // The other bands would lack a statistic that only this job asks for.
    job.description(index).filter(|own| !job.is_fill() && statistics.declared.contains(own))?;
    if missing.len() <= job.rounds_left(index) as usize {
        missing.truncate(1);
    }
    let hull = missing.into_iter().reduce(|hull, region| hull.hull(&region));
    hull.filter(|region| *region != statistics.declared.region())
}

/// Reserves the space for the `wanted` statistics of the job `id`, whose attempt has been sized for
/// those under the key `sized`. `None` if that attempt must not start.
pub(crate) fn reserve(
    state: &mut ClusterState,
    id: JobId,
    wanted: Option<CacheCandidate>,
    sized: Option<CacheKey>,
) -> Result<Option<CacheKey>, PendingReason> {
    let ClusterState { attempts, jobs, cache, .. } = state;
    let (Some(job), Some(wanted)) = (jobs.get_mut(id), wanted) else { return Ok(None) };
    // A fill evicts nothing, or it would push out what users have asked for, and then its own work.
    let kept: Vec<_> = (wanted.key.declaration().filter(|_| job.is_fill()).into_iter())
        .flat_map(|declaration| cache.statistics(declaration).map(|(key, _)| key))
        .collect();
    let in_use = |key| attempts.uses(key) || kept.binary_search(&key).is_ok();
    match sized {
        None => job.stop_precomputing(&lacks_resources(
            "they do not fit the nodes' memory and scratch space",
        )),
        Some(key) if key != wanted.key => {}
        Some(key) if cache.reserve(wanted, in_use) => return Ok(Some(key)),
        // Running attempts have reserved more than their results will take.
        Some(_) if attempts.of_job(id).next().is_some() => return Err(PendingReason::Priority),
        Some(_) => job.stop_precomputing(&lacks_resources(
            "their space is full\n  Declare them again with a larger --space.",
        )),
    }
    Ok(None)
}

/// Ends the fill `id` if its sub-shuffle `index` cannot precompute, since it has nothing else to do.
pub(crate) fn fail_fill_if_hopeless(state: &mut ClusterState, id: JobId, index: u64) {
    let Some(job) = state.jobs.get(id).filter(|job| job.precomputation(index).is_none()) else {
        return;
    };
    let mut failure = job.precompute_failure().cloned().unwrap_or_else(|| {
        Failure::new(FailureKind::Other, "they were lost at once, or are no longer declared")
    });
    failure.message = message!["the statistics cannot be filled in: ", failure.message];
    let reason = EndReason::failed(failure);
    state.jobs.end(id, reason, &mut state.attempts);
}

/// Requeues the sub-shuffle of the attempt `id`, whose statistics take
/// `kept_bytes` in the cache.
pub(crate) fn finish(
    state: &mut ClusterState,
    now: Instant,
    id: AttemptId,
    kept_bytes: Option<u64>,
) {
    let ClusterState { attempts, jobs, cache, .. } = state;
    let Some(running) = attempts.remove(id) else { return };
    let (Some(key), task) = (running.attempt.reuse.kept_under(), &running.attempt.task) else {
        return;
    };
    if let Some(bytes) = kept_bytes {
        Event::PrecomputeFinished { label: task.sub_shuffle.label.clone(), bytes }.emit();
        cache.on_written(key, bytes);
        cache.describe(key, task);
    } else {
        cache.on_write_failed(now, key);
    }
    let Some(job) = jobs.active_mut(running.job()) else { return };
    job.requeue(running.index());
    match kept_bytes {
        Some(_) => job.on_precomputed(running.index(), key.declaration().is_some()),
        None => job.stop_precomputing(&Failure::new(FailureKind::StoreFailed, UNWRITABLE)),
    }
    jobs.on_served(&running);
    jobs.save(running.job());
}

/// If the attempt `id` precomputes, makes its job go on without that, because of `error`. Precomputing
/// may be the error's only cause. Returns whether the attempt precomputes, and so must be stopped.
pub(crate) fn give_up(state: &mut ClusterState, id: AttemptId, error: &Failure) -> bool {
    let Some(running) = state.attempts.get(id).filter(|running| running.is_precomputing()) else {
        return false;
    };
    if let Some(job) = state.jobs.active_mut(running.job()) {
        job.stop_precomputing(error);
    }
    true
}

/// Like [`give_up`], if the attempt `id` needs a new leader, and should have no more.
pub(crate) fn give_up_for_lack_of_leaders(state: &mut ClusterState, id: AttemptId) -> bool {
    let has_had_enough = state.attempts.get(id).is_some_and(|running| {
        let job = state.jobs.active(running.job());
        job.is_none_or(|job| !job.is_fill() && running.epoch + 1 >= MAX_LEADERS)
    });
    has_had_enough
        && give_up(state, id, &Failure::new(FailureKind::NodesLost, "their leaders were lost"))
}

/// Whether the attempt `id` has outlived its job. Its first failure ends it, since no job's deadline would.
pub(crate) fn is_orphan(state: &ClusterState, id: AttemptId) -> bool {
    state.attempts.get(id).is_some_and(|running| state.jobs.active(running.job()).is_none())
}

/// Stops the attempts that have outlived their jobs, and that no job has waited for in this round.
pub(crate) fn stop_unwanted(state: &mut ClusterState) {
    let unwanted = state.attempts.iter().filter(|running| running.position == usize::MAX);
    let orphans = unwanted.map(|running| running.attempt.id).filter(|&id| is_orphan(state, id));
    for id in orphans.collect::<Vec<_>>() {
        state.attempts.remove(id);
    }
}

fn lacks_resources(message: &str) -> Failure {
    Failure::new(FailureKind::InsufficientResources, message)
}
