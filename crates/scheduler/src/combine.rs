//! Request coalescing: jobs that want different statistics of the same cells share one read (journal 106).
//!
//! ```text
//!   p90  ████ reads ████
//!   p10     waits        ████ reads, for the p10 and the mean ████ ► derived
//!   mean       waits                                               ► derived
//! ```
//!
//! Both halves use what exists for cached results. A job waits as it does for a result that will
//! contain its own, and the shared attempt [precomputes](crate::precompute) the waiting jobs' statistics.

use gridshift_reuse::{ResultDescription, combined_task};
use gridshift_shuffle::Task;
use gridshift_storage::CacheKey;
use tokio::time::Instant;

use crate::{
    JobId,
    gang::{self, Offer},
    job::CacheCandidate,
    state::ClusterState,
    work::is_worth_awaiting,
};

/// How many jobs at the head of the queue are searched, since that is done under the lock.
const MAX_SEARCHED_JOBS: usize = 64;
/// The most other jobs that one attempt computes for.
const MAX_COMBINED_JOBS: usize = 8;

/// The key of an earlier job's running result that is read from the same input as sub-shuffle `index`
/// of the job `id`. `None` if some node is spare, since the job then loses time by waiting.
pub(crate) fn read_to_await(
    state: &ClusterState,
    id: JobId,
    index: u64,
    position: usize,
) -> Option<CacheKey> {
    let job = state.jobs.get(id).filter(|job| job.may_precompute(index) && !job.is_fill())?;
    let wanted = job.description(index)?;
    let mut ahead = state.attempts.iter().filter(|running| running.position < position);
    let key = ahead.find_map(|running| {
        let key = running.attempt.reuse.kept_under()?;
        let overlaps = wanted.may_overlap(state.cache.descriptions().get(key)?);
        (overlaps && is_worth_awaiting(running, job.estimate(), wanted)).then_some(key)
    })?;
    (!gang::offers(state, id, position).iter().any(Offer::is_spare)).then_some(key)
}

/// A task that computes sub-shuffle `index` of the job `id`, and what waiting jobs want of its cells.
/// Jobs with much more work left are not served, since a short job must not pay for a long one.
pub(crate) fn with_waiting_jobs(
    state: &ClusterState,
    now: Instant,
    id: JobId,
    index: u64,
) -> Option<(Task, CacheCandidate)> {
    let ClusterState { attempts, jobs, cache, .. } = state;
    let job = jobs.get(id).filter(|job| job.may_precompute(index))?;
    let own = job.description(index)?;
    let max_uncommitted = 2 * job.plan().physical.sub_shuffles();
    let others = (jobs.order().iter().take(MAX_SEARCHED_JOBS))
        .filter_map(|&other| jobs.active(other))
        .filter(|other| other.id() != id && other.uncommitted() <= max_uncommitted);
    let waiting = others.filter_map(|other| {
        let is_running = |at| attempts.of_job(other.id()).any(|running| running.index() == at);
        let (at, _) = other.uncommitted_descriptions().find(|&(at, wanted)| {
            own.has_cells_of(wanted) && !own.contains(wanted) && !is_running(at)
        })?;
        Some(other.plan().task_at(at))
    });
    let waiting: Vec<_> = waiting.take(MAX_COMBINED_JOBS).collect();
    if waiting.is_empty() {
        return None;
    }
    let task = combined_task(job.plan().task_at(index), &waiting)?;
    let description = ResultDescription::of(&task).filter(|combined| combined.contains(own))?;
    let candidate = CacheCandidate::new(&task, Some(&description), None);
    let may_cache = candidate.max_bytes <= cache.max_result_bytes()
        && cache.refusal(now, candidate).is_none()
        && !attempts.uses(candidate.key);
    may_cache.then_some((task, candidate))
}
