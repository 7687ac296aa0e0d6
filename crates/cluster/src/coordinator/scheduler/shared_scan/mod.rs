//! Shared scans: sub-shuffles of several jobs that need the same input chunks read them once
//! (multi-query optimisation; journal 068).
//!
//! ```text
//!   job 1: p90 of 2020, has a gang, has not begun ─┐                         ┌─► copy ► DEST 1
//!   job 2: p10 of 2020, waiting ───────────────────┼─► one scan ► the cache ─┼─► copy ► DEST 2
//!   job 3: mean of 2020 over Europe, waiting ──────┘   on the same gang      └─► copy ► DEST 3
//! ```
//!
//! Every sub-shuffle is admitted alone, and nothing waits for company. But a gang is usually
//! admitted while the one before it still reads. Until it begins, its attempt (the *host*) may be
//! replaced by one that also computes the sub-shuffles that other jobs have yet to begin.
//!
//! A shared scan has no DEST and belongs to no job. Its *consumers* wait for its result as for any
//! other that will be cached, lend it their priority, and then each copies, checks and commits its
//! own part. If anything goes wrong, each runs alone.
//!
//! | Module | What it holds |
//! |---|---|
//! | `merger` | Chooses hosts, and replaces them by shared scans. |
//! | `search` | On a compute thread: which sub-shuffles are worth merging, and whether they fit. |

mod merger;
mod search;

use gridshift_events::Event;
use gridshift_runtime::AttemptId;
use gridshift_shuffle::Progress;
use gridshift_storage::Costs;

pub(super) use self::merger::ScanMerger;
pub(crate) use self::search::{MergePlan, MergeSearch};
use super::{
    ClusterState,
    attempts::{AttemptTable, RunningAttempt},
    job_table::JobTable,
};
use crate::JobId;

/// Has the shared scan `id` compute these jobs' sub-shuffles, which no other attempt does.
pub(super) fn add_consumers(
    attempts: &mut AttemptTable,
    jobs: &mut JobTable,
    id: AttemptId,
    consumers: impl IntoIterator<Item = (JobId, u64)>,
) {
    let Some(key) = attempts.get(id).and_then(RunningAttempt::cache_key) else { return };
    for (job_id, index) in consumers {
        if let Some(job) = jobs.active_mut(job_id) {
            job.join_scan(index, key);
            attempts.add_consumer(id, job_id, index);
        }
    }
}

/// The shared scan `id` has spent `costs`, and its result takes `kept_bytes` in the cache.
pub(super) fn finish(state: &mut ClusterState, id: AttemptId, costs: Costs, kept_bytes: u64) {
    let Some(progress) = state.attempts.get(id).map(|running| running.progress) else { return };
    state.attempts.set_progress(id, Progress { costs, ..progress });
    let Some((scan, consumers)) = stop(state, id) else { return };
    let (task, ClusterState { jobs, cache, .. }) = (&scan.attempt.task, state);
    if let Some(key) = scan.cache_key() {
        cache.on_written(key, kept_bytes);
        cache.describe(key, task);
    }
    let label = task.sub_shuffle.label.clone();
    Event::SharedScanFinished { label, consumers: consumers.len() }.emit();
    for &(job, index) in &consumers {
        if let Some(job) = jobs.get_mut(job) {
            job.scans_mut().on_scan_finished(index);
        }
    }
    // Only the job whose turn it was has been served. The others keep their age in the queue.
    let first = jobs.order().iter().find(|&&job| consumers.iter().any(|it| it.0 == job));
    if let Some(&first) = first {
        jobs.on_served(first);
    }
}

/// Stops the shared scan `id` because of `error`. Each of its consumers then runs alone.
pub(super) fn fail(state: &mut ClusterState, id: AttemptId, error: &str) {
    if let Some(key) = state.attempts.get(id).and_then(RunningAttempt::cache_key) {
        state.cache.release(key);
    }
    abandon(state, id, error);
}

/// Like [`fail`], but leaves the scan's files for eviction to remove later. A coordinator that has
/// lost a gang may itself be the one that is cut off, and its successor may see the scan through.
pub(super) fn abandon(state: &mut ClusterState, id: AttemptId, error: &str) {
    let Some((scan, consumers)) = stop(state, id) else { return };
    let label = scan.attempt.task.sub_shuffle.label.clone();
    Event::SharedScanFailed { label, error: error.to_owned() }.emit();
    for (job, index) in consumers {
        if let Some(job) = state.jobs.get_mut(job) {
            job.scans_mut().on_scan_failed(index);
        }
    }
}

/// Stops the attempt `id`, and requeues the sub-shuffles that it served, which it also returns.
fn stop(state: &mut ClusterState, id: AttemptId) -> Option<(RunningAttempt, Vec<(JobId, u64)>)> {
    let served: Vec<_> = state.attempts.served_by(state.attempts.get(id)?).collect();
    let stopped = state.attempts.remove(id)?;
    for &(job_id, index) in &served {
        if let Some(job) = state.jobs.get_mut(job_id) {
            job.requeue(index, stopped.progress_for(job_id).costs);
        }
    }
    Some((stopped, served))
}

/// Frees the space in the cache that was reserved for the result of a `stopped` attempt.
fn release(state: &mut ClusterState, stopped: &RunningAttempt) {
    if let Some(key) = stopped.cache_key() {
        state.cache.release(key);
    }
}
