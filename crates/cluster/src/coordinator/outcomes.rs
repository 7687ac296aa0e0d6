//! What follows when a leader's term ends: a commit, another leader, another gang, or failure.

use gridshift_events::Event;
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::{Leadership, Outcome, Reuse};
use tokio::time::Instant;

use super::scheduler::{Action, Scheduler};
use crate::{JobState, retry_budget::Failure};

impl Scheduler {
    /// Takes in what the node `id` says as the leader of `attempt`, unless it has been replaced.
    pub fn hear_leader(&mut self, now: Instant, id: NodeId, attempt: AttemptId, said: &Leadership) {
        let Some(running) = self.census.running.get_mut(&attempt) else { return };
        if (running.leader.id, running.epoch) != (id, said.epoch) {
            return;
        }
        let before = std::mem::replace(&mut running.progress, said.progress);
        if let Some(job) = self.jobs.get_mut(&running.job()) {
            job.clock.update(&before.core_s, &said.progress.core_s);
        }
        // A gang that is not first in line reads whenever those ahead of it have nothing to read.
        if !running.is_copy() && before.done > 0.0 && said.progress.done > before.done {
            let job = running.job();
            self.mark_running(job);
        }
        if let Some(slow) = said.progress.slow.filter(|&slow| before.slow != Some(slow)) {
            self.census.shun(now, slow, self.timeouts);
        }
        if let Some(outcome) = &said.outcome {
            self.on_outcome(attempt, outcome.clone());
            self.schedule(now);
        } else if before.is_committing != said.progress.is_committing {
            self.update_job_clocks(now);
        }
    }

    /// Finds new leaders for attempts that have lost theirs. A crash has been charged already.
    pub fn replace_lost_leaders(&mut self) {
        let running = self.census.running.iter();
        let leaderless = running.filter(|(_, running)| !running.gang.contains(&running.leader.id));
        for attempt in leaderless.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            self.replace_leader(attempt);
        }
    }

    fn on_outcome(&mut self, attempt: AttemptId, outcome: Outcome) {
        let running = &self.census.running[&attempt];
        let (id, index, reuse) = (running.job(), running.index(), running.attempt.reuse);
        match outcome {
            Outcome::Committed { job: writer, counts, valid_by_period, costs, kept_bytes } => {
                if let (Reuse::Keep(key), Some(bytes)) = (reuse, kept_bytes) {
                    self.shelf.fill(key, bytes);
                }
                let worked = self.census.disband(attempt).is_some_and(|r| r.progress.done > 0.0);
                let Some(job) = self.jobs.get_mut(&id) else { return };
                job.commit(index, counts, &valid_by_period, Some(costs).filter(|_| writer == id.0));
                if worked {
                    self.shares.serve(id, &job.record.user, job.sub_shuffle_work_bytes());
                }
                let before = job.record.retries.clone();
                job.record.retries.on_commit(index, worked);
                if job.record.retries != before {
                    self.actions.push(Action::Refile(id));
                }
            }
            Outcome::Missed => {
                if let Reuse::Copy(key) = reuse {
                    self.shelf.doubt(key);
                } else if let Some(job) = self.jobs.get_mut(&id) {
                    job.found.remove(&index);
                }
                self.give_back(attempt);
            }
            Outcome::Resigned(why) => {
                self.retry(attempt, Self::replace_leader, Failure::GaveUp, &why);
            }
            Outcome::Denied(why) => {
                self.retry(attempt, Self::replace_leader, Failure::Denied, &why);
            }
            Outcome::Stalled(why) => self.retry(attempt, Self::give_back, Failure::GaveUp, &why),
            Outcome::Failed(why) => {
                let Some(job) = self.jobs.get_mut(&id) else { return };
                job.failed_attempt = Some(running.attempt.clone());
                self.end(id, JobState::Failed, Some(why));
            }
        }
    }

    /// Answers a `failure` that the leader of `attempt` has reported with a `remedy`, and charges it.
    fn retry(
        &mut self,
        attempt: AttemptId,
        remedy: fn(&mut Self, AttemptId),
        failure: Failure,
        why: &str,
    ) {
        let running = &self.census.running[&attempt];
        let (id, index, leader) = (running.job(), running.index(), running.leader.id);
        if let Some(job) = self.jobs.get_mut(&id) {
            *job.failed_leaders.entry(index).or_default().entry(leader).or_default() += 1;
        }
        Event::LeaderFailed { node: leader.to_string() }.emit();
        remedy(self, attempt);
        self.charge(id, index, failure, why);
    }

    fn give_back(&mut self, attempt: AttemptId) {
        if let Some(running) = self.census.disband(attempt)
            && let Some(job) = self.jobs.get_mut(&running.job())
        {
            job.take_back(running.index(), running.progress.costs);
        }
    }

    fn replace_leader(&mut self, attempt: AttemptId) {
        let Some(running) = self.census.running.get(&attempt) else { return };
        let job = self.jobs.get(&running.job());
        let failed = job.and_then(|job| job.failed_leaders.get(&running.index()));
        let has_failed = |id| failed.is_some_and(|failed| failed.contains_key(&id));
        let untried: Vec<_> = running.gang.iter().copied().filter(|&id| !has_failed(id)).collect();
        match (self.census.leader_for(&untried, self.me), self.census.running.get_mut(&attempt)) {
            (Some(successor), Some(running)) => {
                (running.leader, running.epoch) = (successor, running.epoch + 1);
                self.census.to_ring.extend(&running.gang);
            }
            _ => self.give_back(attempt),
        }
    }
}
