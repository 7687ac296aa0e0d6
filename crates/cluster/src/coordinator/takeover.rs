//! Learning from the nodes what an earlier coordinator started, and keeping it running.

use std::sync::Arc;

use gridshift_shuffle::{Assignment, Attempt, NodeId, Progress};
use tokio::time::Instant;

use super::{
    census::Running,
    job::Job,
    scheduler::{Action, Scheduler, Settling},
};
use crate::{JobId, JobState, width::Prospects};

/// A job under which more than this many coordinators and leaders were lost, with nothing committed
/// in between, is taken to be what kills them.
pub(super) const LOSSES_BORNE: u32 = 12;
pub(super) const DEADLY: &str = "one coordinator after another was lost while this job ran, and it \
                                 got nowhere\n  Check the nodes' logs and memory limits.";

impl Scheduler {
    /// Takes over `jobs`, from a coordinator that had so many other nodes.
    pub fn take_over(&mut self, now: Instant, jobs: Vec<Job>, nodes: usize) {
        self.settling =
            (!jobs.is_empty()).then_some(Settling { until: now + self.silence / 2, nodes });
        let deadly = jobs.iter().filter(|job| job.record.losses > LOSSES_BORNE);
        let deadly: Vec<_> = deadly.map(|job| job.record.id).collect();
        self.on_jobs(now, jobs);
        for id in deadly {
            self.end(id, JobState::Failed, Some(DEADLY.to_owned()));
        }
    }

    /// The job `id` has a gang, so the loss of this coordinator would count against it.
    pub fn withdraw_alibi(&mut self, id: JobId) {
        if self.jobs.get_mut(&id).is_some_and(|job| std::mem::take(&mut job.record.has_alibi)) {
            self.actions.push(Action::Refile(id));
        }
    }

    /// The folder says so too, and its gangs may begin.
    pub fn on_alibi_withdrawn(&mut self, id: JobId) {
        if self.jobs.get_mut(&id).is_some_and(|job| std::mem::take(&mut job.is_cleared_on_file)) {
            let gangs: Vec<_> = self.census.of_job(id).flat_map(|it| it.gang.clone()).collect();
            self.census.to_ring.extend(gangs);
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
        // A thousand nodes take a while to shake hands.
        if let Some(Settling { until, .. }) = &mut self.settling
            && !inherited.is_empty()
            && is_new
        {
            *until = (*until).max(now + self.silence / 8);
        }
        for (attempt, told) in inherited {
            // A latecomer keeps what it holds, if its attempt goes on.
            if self.settling.is_some() || self.census.running.contains_key(&attempt.id) {
                self.inherit(id, attempt, told);
            }
        }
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
        if !attempt.reuse.needs_no_gang() {
            self.withdraw_alibi(job);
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
                rank: told.rank,
                progress: Progress::default(),
            });
        }
        if let Some(running) = self.census.running.get_mut(&id).filter(|r| told.epoch > r.epoch) {
            (running.leader, running.epoch) = (told.leader, told.epoch);
        }
        self.census.enlist(id, node);
    }
}
