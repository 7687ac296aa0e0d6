//! Reacts to leaders' reports and crashes: with a commit, a new leader, a new gang, or by failing
//! the job. Each failure is charged to the job's retry budget (journal 045).

mod silence;

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::{LeaderStatus, Outcome, Reuse};
use gridshift_storage::Costs;
use tokio::time::Instant;

use crate::{
    EndReason, JobId, attempts::RunningAttempt, faults::Audience,
    job::retry_budget::AttemptFailure, precompute, state::ClusterState,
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
    /// Returns whether its leadership has ended, so that other work may start.
    pub fn on_leader_report(&mut self, node: NodeId, id: AttemptId, report: &LeaderStatus) -> bool {
        let ClusterState { attempts, jobs, faults, .. } = self.state;
        let is_current =
            |running: &&RunningAttempt| (running.leader.id, running.epoch) == (node, report.epoch);
        let Some(running) = attempts.get(id).filter(is_current) else { return false };
        let (before, mut after) = (running.progress, report.progress);
        // A new leader counts from zero again until the members have reported.
        if after.cache_hits.chunks < before.cache_hits.chunks {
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
        report.outcome.is_some()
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

    /// Charges the sub-shuffles that `node` was leading when it crashed.
    pub fn charge_for_crash(&mut self, node: NodeId) {
        let ClusterState { attempts, jobs, .. } = &*self.state;
        let led = attempts.iter().filter(|running| running.leader.id == node);
        let working = led.filter(|running| running.is_copy() || jobs.is_running(running.job()));
        for (id, index) in
            working.map(|running| (running.job(), running.index())).collect::<Vec<_>>()
        {
            let job = self.state.jobs.get(id);
            let is_again = job.is_some_and(|job| job.record().retries.spent(index) > 0);
            let who = if is_again { "one leader after another" } else { "its leader" };
            let error = format!("{who} was lost\n  Check the nodes' logs and memory limits.");
            let error = Failure::new(FailureKind::NodesLost, error);
            self.charge(id, index, AttemptFailure::LeaderLost, &error);
        }
    }

    /// Takes the coordinator's node out of the gangs of the jobs that are isolated from it, where
    /// another node can do their work.
    pub fn clear_coordinator(&mut self) {
        let ClusterState { coordinator, attempts, jobs, .. } = &*self.state;
        let node = *coordinator;
        let unwanted = attempts.on_node(node).filter(|running| {
            let job = jobs.get(running.job());
            job.is_some_and(|job| job.record().retries.needs_isolation())
                && self.has_substitute(running, |other| other == node)
        });
        let unwanted: Vec<_> =
            unwanted.map(|running| (running.attempt.id, running.job())).collect();
        for (id, job) in unwanted {
            self.state.attempts.remove_member(id, node);
            if let Some(job) = self.state.jobs.get_mut(job) {
                job.leave_coordinator();
            }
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
                let was_computed =
                    attempts.remove(id).is_some_and(|running| running.progress.done > 0.0);
                let Some(job) = jobs.get_mut(job_id) else { return };
                if reuse.cached_sources().iter().any(|key| key.declaration().is_some()) {
                    job.on_derived_from_statistics();
                }
                let has_progressed = was_computed || job.has_precomputed(index);
                job.commit(index, counts, &valid_by_period, (writer == job_id.0).then_some(costs));
                if job.retries_mut().on_commit(index, has_progressed) {
                    jobs.save(job_id);
                }
                if was_computed {
                    jobs.on_served(job_id);
                }
            }
            Outcome::Precomputed { kept_bytes } => {
                precompute::finish(self.state, self.now, id, kept_bytes);
            }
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
                self.retry(id, Self::replace_leader, AttemptFailure::Unreachable, &error);
            }
            Outcome::Resigned(error) => {
                self.retry(id, Self::replace_leader, AttemptFailure::GaveUp, &error);
            }
            Outcome::Denied(error) => {
                self.retry(id, Self::replace_leader, AttemptFailure::Denied, &error);
            }
            Outcome::Stalled(error) => {
                precompute::give_up(self.state, id, &error);
                self.retry(id, Self::requeue, AttemptFailure::GaveUp, &error);
            }
            Outcome::Failed(error) => {
                if let Some(job) = jobs.get_mut(job_id) {
                    job.set_failed_attempt(running.attempt.clone());
                }
                jobs.end(job_id, EndReason::failed(error), attempts);
            }
        }
    }

    /// Applies a `remedy` for a `failure` that the leader of the attempt `id` has reported, and
    /// charges that failure.
    fn retry(
        &mut self,
        id: AttemptId,
        remedy: fn(&mut Self, AttemptId),
        failure: AttemptFailure,
        error: &Failure,
    ) {
        let Some(running) = self.state.attempts.get(id) else { return };
        let (job_id, index, leader) = (running.job(), running.index(), running.leader.id);
        let is_free = match failure {
            // Silence counts once: against the job's deadline, and not against its retries too.
            AttemptFailure::GaveUp => silence::suspects(running).any(|node| node == leader),
            // Those members may have left cleanly, while no coordinator could say so (journal 749).
            AttemptFailure::Unreachable => running.has_lost_inherited_gang(),
            AttemptFailure::LeaderLost | AttemptFailure::Denied => false,
        };
        self.state.attempts.set_inherited_gang(id, Vec::new());
        if let Some(job) = self.state.jobs.get_mut(job_id) {
            job.on_leader_failed(index, leader);
        }
        Event::LeaderFailed { node: leader.to_string() }.emit();
        if matches!(error.kind, FailureKind::StoreFailed | FailureKind::AccessDenied)
            && let Some(object) = error.objects.first()
        {
            self.state.jobs.probe_nodes(job_id, object);
        }
        self.count_silence(job_id);
        remedy(self, id);
        if is_free {
            self.report(job_id, index, error);
        } else {
            self.charge(job_id, index, failure, error);
        }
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

    /// Charges sub-shuffle `index` of the job `id`. If that exhausts its retry budget, the job fails
    /// with `error`.
    fn charge(&mut self, id: JobId, index: u64, failure: AttemptFailure, error: &Failure) {
        let ClusterState { attempts, jobs, .. } = self.state;
        let Some(job) = jobs.active_mut(id) else { return };
        let (sub_shuffle, cause) = (Some(index), failure.cause());
        Event::RetryCharged { job: id.to_string(), sub_shuffle, cause }.emit();
        job.retries_mut().charge(index, failure);
        if job.record().retries.is_exhausted() {
            return jobs.end(id, EndReason::failed(error.clone()), attempts);
        }
        jobs.save(id);
        self.report(id, index, error);
    }

    /// Tells the user of the job `id` that its sub-shuffle `index` has met `error`.
    fn report(&mut self, id: JobId, index: u64, error: &Failure) {
        let ClusterState { jobs, faults, .. } = self.state;
        let Some(job) = jobs.active(id) else { return };
        let label = job.plan().physical.sub_shuffle(index).label;
        let message =
            format!("job {id}, {label}: {}", error.to_string().lines().next().unwrap_or_default());
        faults.add(self.now, Audience::User(job.record().user.clone()), message);
    }
}
