//! Learning from the nodes what an earlier coordinator started, and keeping it running.

use std::sync::Arc;

use gridshift_runtime::NodeId;
use gridshift_shuffle::{Assignment, Attempt, Progress};
use tokio::time::Instant;

use super::{
    census::Running,
    job::Job,
    scheduler::{Scheduler, Settling},
};
use crate::{JobId, JobState, retry_budget::COORDINATORS_LOST, width::Prospects};

impl Scheduler {
    /// Takes over `jobs`, from a coordinator that had so many other nodes.
    pub fn take_over(&mut self, now: Instant, jobs: Vec<Job>, nodes: usize) {
        self.settling = (!jobs.is_empty())
            .then_some(Settling { until: now + self.timeouts.recovery_window(), nodes });
        let exhausted = jobs.iter().filter(|job| job.record.retries.is_exhausted());
        let exhausted: Vec<_> = exhausted.map(|job| job.record.id).collect();
        self.on_jobs(now, jobs);
        for id in exhausted {
            self.end(id, JobState::Failed, Some(COORDINATORS_LOST.to_owned()));
        }
    }

    /// Takes in the attempts that the node `id` has from an earlier coordinator.
    pub fn hear_legacy(
        &mut self,
        now: Instant,
        id: NodeId,
        is_new: bool,
        inherited: Vec<(Arc<Attempt>, Assignment)>,
    ) {
        if inherited.is_empty() {
            return;
        }
        // A thousand nodes take a while to shake hands.
        if let Some(Settling { until, .. }) = &mut self.settling
            && is_new
        {
            *until = (*until).max(now + self.timeouts.recovery_window_extension());
        }
        for (attempt, told) in inherited {
            // A latecomer keeps what it holds, if its attempt goes on.
            if self.settling.is_some() || self.census.running.contains_key(&attempt.id) {
                self.inherit(id, attempt, told);
            }
        }
        self.mark_running_jobs();
    }

    /// Ends the wait for nodes, if it is over.
    pub fn settle(&mut self, now: Instant) {
        let heard = self.census.nodes.len();
        let is_over = |it: &mut Settling| now >= it.until || (1..=heard).contains(&it.nodes);
        if self.settling.take_if(is_over).is_some() {
            let busy = self.census.nodes.iter().filter(|(_, node)| !node.attempts.is_empty());
            self.census.to_ring.extend(busy.map(|(&id, _)| id));
        }
    }

    /// Keeps an attempt that an earlier coordinator started, with all that its owners hold.
    fn inherit(&mut self, node: NodeId, attempt: Arc<Attempt>, told: Assignment) {
        let (id, job, index) = (attempt.id, JobId(attempt.job), attempt.task.sub_shuffle.index);
        let is_wanted = |job: &Job| job.ending.is_none() && job.record.claim == attempt.claim;
        let has_rival = self.census.of_job(job).any(|r| r.index() == index && r.attempt.id != id);
        if has_rival || !self.jobs.get(&job).is_some_and(is_wanted) {
            return;
        }
        if !self.census.running.contains_key(&id) {
            let prospects = Prospects::alone(self.census.nodes[&node].standing.capacity);
            self.census.register(Running {
                appetite: prospects.gang_width(&attempt.task),
                attempt,
                gang: Vec::new(),
                leader: told.leader.clone(),
                epoch: told.epoch,
                place: 0,
                rank: told.priority,
                progress: Progress::default(),
            });
        }
        if let Some(running) = self.census.running.get_mut(&id).filter(|r| told.epoch > r.epoch) {
            (running.leader, running.epoch) = (told.leader, told.epoch);
        }
        self.census.enlist(id, node);
    }
}
