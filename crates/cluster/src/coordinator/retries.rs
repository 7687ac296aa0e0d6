//! Charging failures to a job's [retry budget](crate::retry_budget), and knowing which jobs a
//! crash can be charged to: those that nodes are working for, and not those that only wait.

use gridshift_events::Event;
use gridshift_runtime::NodeId;

use super::{
    census::Running,
    scheduler::{Action, Scheduler},
};
use crate::{JobId, JobState, retry_budget::Failure};

impl Scheduler {
    /// Marks as running each job whose gang is first in line on some node. A gang that gives way
    /// to other work on all its nodes is only waiting.
    pub(super) fn mark_running_jobs(&mut self) {
        let census = &self.census;
        let is_first_on = |running: &Running, node| {
            let mut others = census.nodes[node].attempts.iter().map(|it| &census.running[it]);
            others.all(|other| other.is_copy() || other.rank >= running.rank)
        };
        let gangs = census.running.values().filter(|it| !it.is_copy() && !self.runs(it.job()));
        let first = gangs.filter(|it| it.gang.iter().any(|node| is_first_on(it, node)));
        for id in first.map(Running::job).collect::<Vec<_>>() {
            self.mark_running(id);
        }
    }

    fn runs(&self, id: JobId) -> bool {
        self.jobs.get(&id).is_some_and(|job| job.record.running_in_term.is_some())
    }

    /// From now on, a crash of this coordinator is charged to the job `id`.
    pub(super) fn mark_running(&mut self, id: JobId) {
        if let Some(job) = self.jobs.get_mut(&id)
            && job.record.running_in_term.replace(self.term).is_none()
        {
            self.actions.push(Action::Refile(id));
        }
    }

    /// The saved record of the job `id` now says that it runs, so its gangs may begin.
    pub fn on_saved_as_running(&mut self, id: JobId) {
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.awaits_save()) {
            job.is_saved_as_running = true;
            let gangs: Vec<_> = self.census.of_job(id).flat_map(|it| it.gang.clone()).collect();
            self.census.to_ring.extend(gangs);
        }
    }

    /// Charges the sub-shuffles that `node` was leading when it crashed.
    pub(super) fn charge_crash_of(&mut self, node: NodeId) {
        let led = self.census.running.values().filter(|it| it.leader.id == node);
        let working = led.filter(|it| it.is_copy() || self.runs(it.job()));
        for (id, index) in working.map(|it| (it.job(), it.index())).collect::<Vec<_>>() {
            let is_again = self.jobs.get(&id).is_some_and(|it| it.record.retries.spent(index) > 0);
            let who = if is_again { "one leader after another" } else { "its leader" };
            let why = format!("{who} was lost\n  Check the nodes' logs and memory limits.");
            self.charge(id, index, Failure::LeaderLost, &why);
        }
    }

    /// Charges sub-shuffle `index` of the job `id`. If that exhausts its budget, the job fails
    /// with the error `why`.
    pub(super) fn charge(&mut self, id: JobId, index: u64, failure: Failure, why: &str) {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.ending.is_none()) else { return };
        Event::RetryCharged {
            job: id.to_string(),
            sub_shuffle: Some(index),
            cause: failure.cause(),
        }
        .emit();
        job.record.retries.charge(index, failure);
        if job.record.retries.is_exhausted() {
            return self.end(id, JobState::Failed, Some(why.to_owned()));
        }
        self.actions.push(Action::Refile(id));
        let label = job.blueprint.plan.sub_shuffle(index).label;
        let why = why.lines().next().unwrap_or_default();
        self.census.note_fault(format!("job {id}, {label}: {why}"));
    }
}
