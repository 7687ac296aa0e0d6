//! Predicts how long a request would wait, for `gridshift plan --cluster` (journal 1422).
//!
//! The request's own time is scaled from the finished jobs that are most like it (nearest neighbours).
//! The jobs that would go before it in the queue are timed in the same way.

use std::collections::VecDeque;

use gridshift_runtime::Capacity;
use gridshift_storage::{CacheKey, Location};
use gridshift_tuning::Tuning;
use serde::{Deserialize, Serialize};

use crate::{
    Job, JobPlan,
    job::{CacheCandidate, JobEstimate},
    job_table::progress_of,
    largest_nodes,
    queue::OTHERS_PER_AGED,
    state::ClusterState,
    usage::UsageMeter,
};

/// How many finished jobs are remembered.
const REMEMBERED_JOBS: usize = 100;
/// A job with another source, or another kind of shuffle, counts as if its size differed by this factor.
const MISMATCH_FACTOR: f64 = 8.0;
/// Jobs count as most alike if they differ at most this factor more than the nearest one.
const NEIGHBOUR_FACTOR: f64 = 2.0;
/// The speed is the median of the latest few of those, so it follows a change in the store's speed.
const NEIGHBOURS: usize = 5;
/// The most sub-shuffles of a request that are looked up in the cache.
const MAX_SAMPLED_KEYS: u64 = 128;

/// The costliest way in which a plan shuffles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ShuffleKind {
    Aggregate,
    Quantile,
    Gather,
    Function,
}

impl ShuffleKind {
    fn of(plan: &JobPlan) -> Self {
        let kinds = plan.physical.stages().iter().map(|stage| {
            let program = &stage.pipeline.program;
            let mut reductions = program.branches.iter().flat_map(|branch| &branch.reductions);
            if program.function.is_some() {
                Self::Function
            } else if program.branches.is_empty() {
                Self::Gather
            } else if reductions.any(|reduction| reduction.spec().is_order_statistic()) {
                Self::Quantile
            } else {
                Self::Aggregate
            }
        });
        kinds.max().unwrap_or(Self::Gather)
    }
}

/// What the coordinator must know of a request to predict its wait. The client plans the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForecastRequest {
    /// The location that the request reads.
    pub source: Location,
    kind: ShuffleKind,
    /// The work of the sub-shuffles that no precomputed statistics hold.
    work_bytes: u64,
    /// The cache keys of an even sample of those.
    keys: Vec<CacheKey>,
}

impl ForecastRequest {
    /// For a job that would read `source`, and needs these `sub_shuffles` of `plan`.
    pub fn new(source: Location, plan: &JobPlan, sub_shuffles: &[u64]) -> Self {
        let step = (sub_shuffles.len() as u64).div_ceil(MAX_SAMPLED_KEYS).max(1);
        let key = |&index: &u64| CacheCandidate::new(&plan.task_at(index), None, None).key;
        Self {
            source,
            kind: ShuffleKind::of(plan),
            work_bytes: (JobEstimate::of(plan).work_bytes * sub_shuffles.len() as f64) as u64,
            keys: sub_shuffles.iter().step_by(step as usize).map(key).collect(),
        }
    }
}

/// How long a request would take if it were submitted now. Field names appear in `--json`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// The seconds from submission to result. `None` until the coordinator has seen a job finish.
    pub wait_s: Option<f64>,
    /// The part of `wait_s` in which the cluster works for other jobs.
    pub queue_s: Option<f64>,
    /// How many open jobs would go first.
    pub jobs_ahead: u64,
}

/// The coordinator's answer to a [`ForecastRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forecast {
    /// The predicted wait.
    pub wait: Wait,
    /// How many nodes may take work.
    pub nodes: usize,
    /// The median of those nodes, and then the largest ones. Empty if there are no nodes.
    pub capacities: Vec<Capacity>,
    /// The size of the largest local cache.
    pub local_cache_bytes: u64,
    /// The coordinator's settings.
    pub tuning: Tuning,
}

struct FinishedJob {
    source: Location,
    kind: ShuffleKind,
    work_bytes: f64,
    /// The job's service time, times the threads that the cluster had.
    thread_s: f64,
}

/// The speeds of the last jobs.
#[derive(Default)]
pub(crate) struct Forecaster {
    /// Newest first.
    finished: VecDeque<FinishedJob>,
}

impl Forecaster {
    /// Learns from `job`, if it has committed everything and computed some of that itself.
    pub fn on_ended(&mut self, job: &Job, usage: &UsageMeter) {
        let work_bytes = job.computed() as f64 * job.estimate().work_bytes;
        let thread_s = usage.service_s(job.id()) * usage.threads;
        if job.uncommitted() == 0 && work_bytes > 0.0 && thread_s > 0.0 {
            let (source, kind) =
                (job.record().submission.source.clone(), ShuffleKind::of(job.plan()));
            self.finished.push_front(FinishedJob { source, kind, work_bytes, thread_s });
            self.finished.truncate(REMEMBERED_JOBS);
        }
    }

    pub fn forecast(&self, request: &ForecastRequest, state: &ClusterState) -> Forecast {
        let eligible = state.members.eligible(state.coordinator);
        let mut nodes: Vec<_> = eligible.map(|node| node.capacity).collect();
        nodes.sort_by_key(|node| (node.memory_bytes, node.scratch_bytes));
        let median = nodes.get(nodes.len() / 2).copied();
        let caches = state.members.cache_nodes();
        Forecast {
            wait: self.wait(request, state, nodes.iter().map(|node| f64::from(node.threads)).sum()),
            nodes: nodes.len(),
            capacities: median.into_iter().chain(largest_nodes(&nodes)).collect(),
            local_cache_bytes: caches.iter().map(|node| node.budget_bytes).max().unwrap_or(0),
            tuning: state.tuning,
        }
    }

    fn wait(&self, request: &ForecastRequest, state: &ClusterState, threads: f64) -> Wait {
        let ClusterState { jobs, attempts, cache, .. } = state;
        let keys = request.keys.iter().take(MAX_SAMPLED_KEYS as usize);
        let cached = keys.clone().filter(|key| cache.contains(**key)).count();
        let own_bytes =
            request.work_bytes as f64 * (1.0 - cached as f64 / keys.len().max(1) as f64);
        if own_bytes == 0.0 {
            // Results are copied from the cache at once, whatever is in the queue.
            return Wait { wait_s: Some(0.0), queue_s: Some(0.0), jobs_ahead: 0 };
        }
        let time_s = |source, kind, work_bytes| {
            Some(self.thread_s(source, kind, work_bytes)? / threads).filter(|_| threads > 0.0)
        };
        let (mut jobs_ahead, mut ahead_s, mut behind_s) = (0, 0.0, 0.0);
        for job in jobs.iter().filter(|job| !job.is_ending() && !job.is_fill()) {
            let read: f64 = progress_of(job, attempts).values().map(|progress| progress.done).sum();
            let (left, each_bytes) = (job.uncommitted() as f64 - read, job.estimate().work_bytes);
            let all = (job.uncommitted() + job.computed()).max(1) as f64;
            let (source, kind) = (&job.record().submission.source, ShuffleKind::of(job.plan()));
            let left_s = time_s(source, kind, all * each_bytes).unwrap_or(0.0) * left / all;
            if left * each_bytes <= own_bytes || !jobs.allows_backfill() {
                (jobs_ahead, ahead_s) = (jobs_ahead + 1, ahead_s + left_s);
            } else {
                behind_s += left_s;
            }
        }
        let own_s = time_s(&request.source, request.kind, own_bytes);
        let queue_s =
            own_s.map(|own_s| ahead_s + ((ahead_s + own_s) / OTHERS_PER_AGED).min(behind_s));
        let wait_s = own_s.zip(queue_s).map(|(own_s, queue_s)| own_s + queue_s);
        Wait { wait_s, queue_s, jobs_ahead }
    }

    /// The thread seconds that a job would take, at the speed of those that are most like it.
    fn thread_s(&self, source: &Location, kind: ShuffleKind, work_bytes: f64) -> Option<f64> {
        let difference = |job: &FinishedJob| {
            let mismatches = i32::from(job.source != *source) + i32::from(job.kind != kind);
            (job.work_bytes / work_bytes).max(work_bytes / job.work_bytes)
                * MISMATCH_FACTOR.powi(mismatches)
        };
        let least = self.finished.iter().map(difference).reduce(f64::min)?;
        let alike = self.finished.iter().filter(|job| difference(job) <= NEIGHBOUR_FACTOR * least);
        let mut costs: Vec<_> =
            alike.take(NEIGHBOURS).map(|job| job.thread_s / job.work_bytes).collect();
        costs.sort_by(f64::total_cmp);
        Some(costs.get(costs.len() / 2)? * work_bytes)
    }
}
