//! What follows when a leader's term ends: a commit, another leader, another gang, or failure.

use gridshift_shuffle::{AttemptId, Leadership, NodeId, Outcome, Reuse};
use tokio::time::Instant;

use super::scheduler::{Action, Scheduler};
use crate::{JobId, JobState};

/// A sub-shuffle fails its job once its setbacks weigh this much.
const SETBACKS_BORNE: u32 = 16;
/// The weight of a leader that is lost, or denied by the store.
const LOSS: u32 = 1;
/// The weight of a leader or a gang that gives up, which has usually tried for half a minute.
const GIVING_UP: u32 = 4;

impl Scheduler {
    /// Takes in what the node `id` says as the leader of `attempt`, unless it has been replaced.
    pub fn hear_leader(&mut self, now: Instant, id: NodeId, attempt: AttemptId, said: &Leadership) {
        let Some(running) = self.census.running.get_mut(&attempt) else { return };
        if (running.leader.id, running.epoch) != (id, said.epoch) {
            return;
        }
        let before = std::mem::replace(&mut running.progress, said.progress);
        if let Some(slow) = said.progress.slow.filter(|&slow| before.slow != Some(slow)) {
            self.census.shun(now, slow, self.silence);
        }
        if let Some(outcome) = &said.outcome {
            self.on_outcome(attempt, outcome.clone());
            self.schedule(now);
        }
    }

    pub fn replace_lost_leaders(&mut self) {
        let running = self.census.running.iter();
        let leaderless = running.filter(|(_, running)| !running.gang.contains(&running.leader.id));
        for attempt in leaderless.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            let Some(running) = self.census.running.get(&attempt) else { continue };
            let (id, index) = (running.job(), running.index());
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            let is_again = job.setbacks.contains_key(&index);
            let who = if is_again { "one leader after another" } else { "its leader" };
            let why = format!("{who} was lost\n  Check the nodes' logs and memory limits.");
            // Setbacks start again with each coordinator, and a deadly input kills those too.
            let is_inherited = job.record.losses > 0;
            if job.lose_leader(index) {
                self.actions.push(Action::Refile(id));
            }
            self.replace_leader(attempt, if is_inherited { 2 * LOSS } else { LOSS }, &why);
        }
    }

    fn on_outcome(&mut self, attempt: AttemptId, outcome: Outcome) {
        let running = &self.census.running[&attempt];
        let (id, index, reuse) = (running.job(), running.index(), running.attempt.reuse);
        let leader = running.leader.id;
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
                    if std::mem::take(&mut job.record.losses) > 0 {
                        self.actions.push(Action::Refile(id));
                    }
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
            Outcome::Resigned(why) => self.replace_leader(attempt, GIVING_UP, &why),
            Outcome::Denied(why) => self.replace_leader(attempt, LOSS, &why),
            Outcome::Stalled(why) => {
                self.give_back(attempt);
                self.set_back(id, index, leader, GIVING_UP, &why);
            }
            Outcome::Failed(why) => {
                let Some(job) = self.jobs.get(&id) else { return };
                let why = job.blueprint.date_chunk(&running.attempt.task, why);
                self.end(id, JobState::Failed, Some(why));
            }
        }
    }

    fn give_back(&mut self, attempt: AttemptId) {
        if let Some(running) = self.census.disband(attempt)
            && let Some(job) = self.jobs.get_mut(&running.job())
        {
            job.take_back(running.index(), running.progress.costs);
        }
    }

    fn set_back(&mut self, id: JobId, index: u64, leader: NodeId, weight: u32, why: &str) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let setbacks = job.setbacks.entry(index).or_default();
        setbacks.weight += weight;
        *setbacks.leaders.entry(leader).or_default() += 1;
        if setbacks.weight >= SETBACKS_BORNE {
            return self.end(id, JobState::Failed, Some(why.to_owned()));
        }
        let label = job.blueprint.plan.sub_shuffle(index).label;
        let why = why.lines().next().unwrap_or_default();
        self.census.note_fault(format!("job {id}, {label}: {why}"));
    }

    fn replace_leader(&mut self, attempt: AttemptId, weight: u32, why: &str) {
        let Some(running) = self.census.running.get(&attempt) else { return };
        let (job, index, leader) = (running.job(), running.index(), running.leader.id);
        let setbacks = self.jobs.get(&job).and_then(|job| job.setbacks.get(&index));
        let has_failed =
            |id| id == leader || setbacks.is_some_and(|it| it.leaders.contains_key(&id));
        let untried: Vec<_> = running.gang.iter().copied().filter(|&id| !has_failed(id)).collect();
        match (self.census.leader_for(&untried, self.me), self.census.running.get_mut(&attempt)) {
            (Some(successor), Some(running)) => {
                (running.leader, running.epoch) = (successor, running.epoch + 1);
                self.census.to_ring.extend(&running.gang);
            }
            _ => self.give_back(attempt),
        }
        self.set_back(job, index, leader, weight, why);
    }
}
