//! Reacts to leaders' reports and crashes: with a commit, a new leader, a new gang, or by failing
//! the job. Each failure is a setback, which counts against the job's [`Deadline`].

mod silence;

use std::collections::{BTreeMap, BTreeSet};

use gridshift_events::{Event, RetryCause};
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::{CacheHits, LeaderStatus, Outcome, Reuse, Wait};
use gridshift_storage::Costs;
use tokio::time::Instant;

use crate::{
    Deadline, EndReason, JobId, Setback, attempts::RunningAttempt, faults::Audience, precompute,
    state::ClusterState,
};

/// Applies one event that concerns leaders to the scheduler's tables.
pub(crate) struct Supervisor<'a> {
    state: &'a mut ClusterState,
    now: Instant,
}

impl<'a> Supervisor<'a> {
    pub fn new(state: &'a mut ClusterState, now: Instant) -> Self {
        Self { state, now }
    }

    /// Takes in what `node` reports as the leader of the attempt `id`, unless it has been replaced.
    /// Returns whether its leadership has ended, or its use of a busy store, so that other work may go on.
    pub fn on_leader_report(&mut self, node: NodeId, id: AttemptId, report: &LeaderStatus) -> bool {
        let ClusterState { attempts, jobs, faults, .. } = self.state;
        let is_current =
            |running: &&RunningAttempt| (running.leader.id, running.epoch) == (node, report.epoch);
        let Some(running) = attempts.get(id).filter(is_current) else { return false };
        let (before, mut after) = (running.progress, report.progress);
        // A new leader counts from zero again until the members have reported.
        let looked_up = |hits: CacheHits| hits.bytes + hits.missed_bytes;
        if after.cache_hits.chunks < before.cache_hits.chunks
            || looked_up(after.cache_hits) < looked_up(before.cache_hits)
        {
            after.cache_hits = before.cache_hits;
        }
        if let Some(job) = jobs.get_mut(running.job()) {
            job.add_cache_hits(before.cache_hits, after.cache_hits);
            job.clock_mut().update(&before.core_s, &after.core_s);
            // Precomputed statistics go to the cache, and are no part of what the job writes.
            let members = report.member_costs.iter().map(|&(member, costs)| {
                let bytes_written = if running.is_precomputing() { 0 } else { costs.bytes_written };
                (member, Costs { bytes_written, ..costs })
            });
            if job.on_member_costs(self.now, running.index(), members) {
                jobs.save(running.job());
            }
        }
        // A gang with a low priority still reads whenever those ahead of it have nothing to read.
        if !running.is_copy() && before.done > 0.0 && after.done > before.done {
            jobs.mark_running(running.job());
        }
        let job_id = running.job();
        attempts.set_progress(id, after);
        if let Some(slow) = after.slow.filter(|&slow| before.slow != Some(slow)) {
            let message = format!("node {slow} is far slower than the others");
            faults.add(self.now, Audience::Everyone, message);
        }
        if let Some(outcome) = &report.outcome {
            self.on_outcome(id, outcome.clone());
        } else if before.is_committing != after.is_committing {
            jobs.update_clocks(self.now, attempts);
        }
        self.note_progress(job_id);
        report.outcome.is_some() || before.is_store_bound && before.done < 1.0 && after.done >= 1.0
    }

    /// A node cannot run the attempt `id`. The same data would cause the same panic on any other
    /// node, so there is no retry.
    pub fn on_fatal_error(&mut self, id: AttemptId, error: &Failure) {
        if precompute::give_up(self.state, id, error) {
            return self.requeue(id);
        }
        let ClusterState { attempts, jobs, .. } = self.state;
        if let Some(running) = attempts.get(id) {
            jobs.end(running.job(), EndReason::failed(error.clone()), attempts);
        }
    }

    /// Counts the loss of `node`, which is still in its gangs, against the jobs that it worked for.
    pub fn on_node_lost(&mut self, node: NodeId, has_crashed: bool) {
        let ClusterState { attempts, jobs, .. } = &*self.state;
        let works = |running: &&RunningAttempt| running.is_copy() || jobs.is_running(running.job());
        let working = attempts.on_node(node).filter(works);
        // A job that waits its turn reads whenever the node is idle, so its input may be the cause too (journal 2120).
        let led = attempts.on_node(node).filter(|running| has_crashed && running.leader.id == node);
        let led: BTreeMap<_, _> =
            led.map(|running| (running.job(), (running.index(), works(&running)))).collect();
        // A gang that gives way to others makes no progress, whatever becomes of its nodes.
        let has_turn = |running: &&RunningAttempt| {
            running.is_copy()
                || attempts.has_turn(running)
                    && running.progress.waiting_for != Some(Wait::OtherJobs)
        };
        let set_back: BTreeSet<_> = working.filter(has_turn).map(RunningAttempt::job).collect();
        for (id, (index, was_working)) in led {
            if was_working {
                self.report(id, index, Some(RetryCause::LeaderLost), "its leader was lost");
            }
            if let Some(job) = self.state.jobs.active_mut(id) {
                job.crashes_mut().leaders += 1;
                self.state.jobs.save(id);
            }
        }
        for id in set_back {
            self.set_back(id, Setback::NodeLost, &Deadline::nodes_lost_error());
        }
    }

    /// The job `id` begins a try with none of its earlier work but its commits.
    pub fn on_start_from_nothing(&mut self, id: JobId) {
        let ClusterState { attempts, jobs, .. } = self.state;
        let Some(job) = jobs.active_mut(id) else { return };
        let age = job.age(self.now);
        let has_lost_try = job.deadline_mut().on_start_from_nothing(age);
        if job.record().deadline.has_passed() && has_lost_try {
            jobs.end(id, EndReason::failed(Deadline::nodes_lost_error()), attempts);
        } else if has_lost_try {
            jobs.save(id);
        }
    }

    /// Whether some node is large enough for `running`, is welcome to its job, and is not `excluded`.
    fn has_substitute(&self, running: &RunningAttempt, excluded: impl Fn(NodeId) -> bool) -> bool {
        let ClusterState { coordinator, members, jobs, .. } = &*self.state;
        let Some(job) = jobs.active(running.job()) else { return false };
        members.eligible(*coordinator).any(|node| {
            let fits =
                running.is_copy() || running.attempt.sizing.space_on(node.capacity).is_some();
            fits && !excluded(node.id) && !job.silence().avoids(node.id)
        })
    }

    /// Finds new leaders for the attempts that have lost theirs.
    pub fn replace_lost_leaders(&mut self) {
        let leaderless =
            self.state.attempts.iter().filter(|running| !running.gang.contains(&running.leader.id));
        for id in leaderless.map(|running| running.attempt.id).collect::<Vec<_>>() {
            self.replace_leader(id);
        }
    }

    fn on_outcome(&mut self, id: AttemptId, outcome: Outcome) {
        if matches!(
            outcome,
            Outcome::Committed { .. }
                | Outcome::Precomputed { .. }
                | Outcome::AccessChecked { is_allowed: true }
        ) {
            self.state.attempts.confirm_access(id);
        }
        let is_given_up = match &outcome {
            Outcome::Precomputed { .. } => false,
            Outcome::Failed(error) => precompute::give_up(self.state, id, error),
            _ => precompute::is_orphan(self.state, id),
        };
        if is_given_up {
            return self.requeue(id);
        }
        let ClusterState { attempts, jobs, cache, .. } = self.state;
        let Some(running) = attempts.get(id) else { return };
        let (job_id, index, reuse) =
            (running.job(), running.index(), running.attempt.reuse.clone());
        match outcome {
            Outcome::Committed { job: writer, counts, valid_by_period, costs, kept_bytes } => {
                if let (&Reuse::Keep(key), Some(bytes)) = (&reuse, kept_bytes) {
                    cache.on_written(key, bytes);
                    cache.describe(key, &running.attempt.task);
                }
                reuse.cached_sources().iter().for_each(|&key| cache.on_served(key));
                let computed = attempts.remove(id).filter(|running| running.progress.done > 0.0);
                let Some(job) = jobs.get_mut(job_id) else { return };
                if reuse.cached_sources().iter().any(|key| key.declaration().is_some()) {
                    job.on_derived_from_statistics();
                }
                let has_progressed = computed.is_some() || job.has_precomputed(index);
                job.commit(index, counts, &valid_by_period, (writer == job_id.0).then_some(costs));
                if has_progressed && job.forget_setbacks() {
                    jobs.save(job_id);
                }
                if let Some(ended) = computed {
                    jobs.on_served(&ended);
                }
            }
            Outcome::Precomputed { kept_bytes } => {
                precompute::finish(self.state, self.now, id, kept_bytes);
            }
            Outcome::AccessChecked { .. } => self.requeue(id),
            Outcome::CacheMiss => {
                reuse.cached_sources().iter().for_each(|&key| cache.invalidate(self.now, key));
                if let Some(job) = jobs.get_mut(job_id) {
                    job.on_manifest_missing(index);
                }
                self.requeue(id);
            }
            Outcome::BadCacheEntry(key) => {
                Event::CachedResultRejected { key: key.to_string() }.emit();
                cache.invalidate(self.now, key);
                self.requeue(id);
            }
            Outcome::CacheUnavailable(key) => {
                Event::CachedResultUnavailable { key: key.to_string() }.emit();
                cache.on_unavailable(self.now, key);
                if let Some(job) = jobs.get_mut(job_id) {
                    job.on_leader_failed(index, running.leader.id);
                }
                self.requeue(id);
            }
            Outcome::Resigned(error) if error.kind == FailureKind::NodesLost => {
                self.retry(id, Self::replace_leader, Setback::NodeLost, &error);
            }
            Outcome::Resigned(error) | Outcome::Denied(error) => {
                self.retry(id, Self::replace_leader, Setback::giving_up(&error), &error);
            }
            Outcome::Stalled(error) if error.kind == FailureKind::SourceChanged => {
                if !jobs.get_mut(job_id).is_some_and(|job| job.on_stale(index)) {
                    return self.on_outcome(id, Outcome::Failed(error));
                }
                precompute::give_up(self.state, id, &error);
                Event::InputReplaced { job: job_id.to_string(), sub_shuffle: index }.emit();
                self.report(job_id, index, None, &error.to_string());
                self.requeue(id);
            }
            Outcome::Stalled(error) => {
                precompute::give_up(self.state, id, &error);
                self.retry(id, Self::requeue, Setback::giving_up(&error), &error);
            }
            Outcome::Failed(error) => {
                if let Some(job) = jobs.get_mut(job_id) {
                    job.set_failed_attempt(running.attempt.clone());
                }
                jobs.end(job_id, EndReason::failed(error), attempts);
            }
        }
    }

    /// Applies a `remedy` for an `error` that the leader of the attempt `id` has reported.
    fn retry(
        &mut self,
        id: AttemptId,
        remedy: fn(&mut Self, AttemptId),
        setback: Setback,
        error: &Failure,
    ) {
        let Some(running) = self.state.attempts.get(id) else { return };
        let (job_id, index, leader) = (running.job(), running.index(), running.leader.id);
        let was_silent =
            setback != Setback::NodeLost && silence::suspects(running).any(|node| node == leader);
        let cause = match error.kind {
            // A gang that does not answer may have left cleanly, which is no fault.
            _ if was_silent || setback == Setback::NodeLost => None,
            FailureKind::AccessDenied => Some(RetryCause::AccessDenied),
            _ => Some(RetryCause::GaveUp),
        };
        if let Some(job) = self.state.jobs.get_mut(job_id) {
            job.on_leader_failed(index, leader);
        }
        Event::LeaderFailed { node: leader.to_string() }.emit();
        if matches!(error.kind, FailureKind::StoreFailed | FailureKind::AccessDenied)
            && let Some(object) = error.objects.first()
        {
            self.state.jobs.probe_nodes(job_id, object);
        }
        self.report(job_id, index, cause, &error.to_string());
        if was_silent {
            self.count_silence(job_id);
        } else {
            self.set_back(job_id, setback, error);
            if setback == Setback::StoreFailed {
                self.check_outage_by_deadline(job_id);
            }
        }
        remedy(self, id);
    }

    /// Stops the attempt `id`, so that its sub-shuffle starts again on a new gang.
    fn requeue(&mut self, id: AttemptId) {
        if let Some(running) = self.state.attempts.remove(id)
            && let Some(job) = self.state.jobs.get_mut(running.job())
        {
            job.requeue(running.index());
        }
    }

    /// Gives the attempt `id` a leader that has not failed it yet, or else requeues it.
    fn replace_leader(&mut self, id: AttemptId) {
        if precompute::give_up_for_lack_of_leaders(self.state, id) {
            return self.requeue(id);
        }
        let ClusterState { coordinator, members, attempts, jobs, .. } = self.state;
        let Some(running) = attempts.get(id) else { return };
        let job = jobs.get(running.job());
        let has_failed =
            |node| job.is_some_and(|job| job.leader_failures(running.index(), node) > 0);
        let untried: Vec<_> =
            running.gang.iter().copied().filter(|&node| !has_failed(node)).collect();
        match attempts.best_leader(&untried, *coordinator).and_then(|node| members.peer(node)) {
            Some(leader) => attempts.set_leader(id, leader.clone(), running.epoch + 1),
            None => self.requeue(id),
        }
    }

    /// Counts a `setback` of the job `id`. If its deadline has then passed, it fails with `error`.
    fn set_back(&mut self, id: JobId, setback: Setback, error: &Failure) {
        let ClusterState { attempts, jobs, .. } = self.state;
        let Some(job) = jobs.active_mut(id) else { return };
        let (age, before) = (job.age(self.now), job.record().deadline.clone());
        job.deadline_mut().on_setback(age, setback);
        if job.record().deadline.has_passed() {
            jobs.end(id, EndReason::failed(error.clone()), attempts);
        } else if job.record().deadline != before {
            jobs.save(id);
        }
    }

    /// Tells the user of the job `id` that its sub-shuffle `index` has met a `problem`, and logs the
    /// `cause` of the retry, if that is known.
    fn report(&mut self, id: JobId, index: u64, cause: Option<RetryCause>, problem: &str) {
        let ClusterState { jobs, faults, .. } = self.state;
        let Some(job) = jobs.active(id) else { return };
        if let Some(cause) = cause {
            Event::RetryCharged { job: id.to_string(), sub_shuffle: Some(index), cause }.emit();
        }
        let label = job.plan().physical.sub_shuffle(index).label;
        let message = format!("job {id}, {label}: {}", problem.lines().next().unwrap_or_default());
        faults.add(self.now, Audience::User(job.record().user.clone()), message);
    }
}
