//! The coordinator's decisions, as a state machine.
//!
//! It never looks into DEST. Every sub-shuffle is given a leader, and one that finds a manifest
//! is done at once. So a resume needs no code of its own. A takeover only adds a hint: which
//! sub-shuffles seem committed already, and so need not wait for a gang.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::{AttemptId, NodeId, Peer};
use gridshift_shuffle::Assignment;
use gridshift_storage::CacheKey;
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use super::{
    census::Census,
    departures::{Departure, Departures},
    job::Job,
    pace::{Pulse, SENTRIES, respite},
    priority::{Claimant, Shares},
    shelf::Shelf,
    sizings::Sizings,
};
use crate::{
    JobId, JobState, JobStatus, Queueing, Sharing,
    protocol::{Directive, Heartbeat},
};

/// The share of a sub-shuffle's work that counts as done once it is read. Finishing its tiles is
/// the rest, so a long job does not go before short ones while it does that.
const READING_SHARE: f64 = 0.75;

/// What the scheduler wants done.
#[derive(Debug, PartialEq)]
pub(super) enum Action {
    /// Find out whether this node is there.
    Probe(Peer),
    /// Fence the job in DEST, and record its ending.
    Close(JobId),
    /// Save the job's record, which has changed.
    Refile(JobId),
}

/// A new coordinator starts nothing until this time, or until it has heard so many nodes.
#[derive(Clone, Copy)]
pub(super) struct Settling {
    pub until: Instant,
    pub nodes: usize,
}

pub(super) struct Scheduler {
    pub me: NodeId,
    /// The term of this coordinator's lease.
    pub term: u64,
    pub timeouts: Timeouts,
    queueing: Queueing,
    /// Attempt ids count up from a random number.
    pub next_attempt: u64,
    pub settling: Option<Settling>,
    last_tick: Instant,
    /// Since a node was last heard for the first time.
    last_arrival: Pulse,
    pub census: Census,
    pub jobs: BTreeMap<JobId, Job>,
    pub shares: Shares,
    pub shelf: Shelf,
    /// The jobs that are not ending, first to last.
    pub order: Vec<JobId>,
    /// Each job's next sub-shuffle, sized for the nodes.
    pub sizings: Sizings,
    pub departures: Departures,
    /// The jobs that no live node is large enough for, and since when.
    pub unfit_since: BTreeMap<JobId, Instant>,
    pub shutting_down: bool,
    pub actions: Vec<Action>,
}

impl Scheduler {
    pub fn new(
        now: Instant,
        me: NodeId,
        term: u64,
        timeouts: Timeouts,
        sharing: Sharing,
        seed: u64,
    ) -> Self {
        Self {
            me,
            term,
            timeouts,
            queueing: sharing.queueing,
            next_attempt: seed,
            settling: None,
            last_tick: now,
            last_arrival: Pulse::after(now, Duration::ZERO),
            census: Census::default(),
            jobs: BTreeMap::new(),
            shares: Shares::default(),
            shelf: Shelf::new(sharing.cache_bytes),
            order: Vec::new(),
            sizings: Sizings::default(),
            departures: Departures::new(timeouts),
            unfit_since: BTreeMap::new(),
            shutting_down: false,
            actions: Vec::new(),
        }
    }

    pub fn on_jobs(&mut self, now: Instant, jobs: impl IntoIterator<Item = Job>) {
        for job in jobs {
            self.shares.arrive(job.record.id);
            self.jobs.insert(job.record.id, job);
        }
        self.schedule(now);
    }

    /// The cache was found to hold these.
    pub fn on_stock(&mut self, stock: Vec<(CacheKey, u64)>) {
        self.shelf.adopt(stock, |key| self.census.uses(key));
    }

    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: Heartbeat) -> Directive {
        let Heartbeat { node, mut standing, inherited, leaving } = heartbeat;
        let id = node.peer.id;
        if leaving {
            self.on_loss(now, id, Departure::Left);
        }
        // A heartbeat can be overtaken by the one that says that its node is leaving.
        if self.departures.has_left(id) {
            return Directive::CarryOn;
        }
        let refusing = standing.refusing.iter().filter_map(|id| self.census.nodes.get(id));
        self.actions.extend(refusing.map(|node| Action::Probe(node.nameplate.peer.clone())));
        let enlistments = std::mem::take(&mut standing.attempts);
        let is_new = self.census.hear(now, node, standing);
        if is_new {
            self.last_arrival = Pulse::after(now, Duration::ZERO);
        }
        if self.shutting_down {
            return Directive::ShutDown;
        }
        self.hear_legacy(now, id, is_new, inherited);
        if self.settling.is_some() {
            return Directive::CarryOn;
        }

        for enlistment in &enlistments {
            if let Some(leadership) = &enlistment.leading {
                self.hear_leader(now, id, enlistment.attempt, leadership);
            }
            // The same data would panic again on any other node, so there is no retry.
            if let Some(panic) = &enlistment.panic
                && let Some(running) = self.census.running.get(&enlistment.attempt)
            {
                self.end(JobId(running.attempt.job), JobState::Failed, Some(panic.clone()));
            }
        }
        self.census.to_ring.remove(&id);
        self.directive(id, &enlistments.iter().map(|enlistment| enlistment.attempt).collect())
    }

    /// Those that are heard, or that the last coordinator had.
    pub fn nodes_expected(&self) -> usize {
        self.census.nodes.len().max(self.settling.map_or(0, |it| it.nodes))
    }

    /// Whether more nodes cannot reach this coordinator than can. While new ones get through, the
    /// others are only waiting for their turn.
    pub fn is_cut_off(&self, now: Instant, pleaders: &[NodeId]) -> bool {
        let nodes = &self.census.nodes;
        pleaders.iter().filter(|node| !nodes.contains_key(node)).count() > nodes.len()
            && self.last_arrival.silent_for(now) > self.timeouts.cut_off_after_last_join()
    }

    /// How much longer than usual `id`, which has just been heard, may wait to report again.
    pub fn grant_respite(&mut self, now: Instant, id: NodeId, was_busy: bool) -> Duration {
        let nodes = self.nodes_expected();
        let is_sentry = self.census.nodes.keys().take(SENTRIES).any(|&sentry| sentry == id);
        let Some(node) = self.census.nodes.get_mut(&id) else { return Duration::ZERO };
        let respite = respite(self.timeouts, nodes, was_busy || !node.attempts.is_empty());
        let leads = |attempt| self.census.running[attempt].leader.id == id;
        let respite =
            if is_sentry || node.attempts.iter().any(leads) { Duration::ZERO } else { respite };
        node.pulse = Pulse::after(now, respite);
        respite
    }

    pub fn on_tick(&mut self, now: Instant) {
        self.allow_for_own_delay(now);
        // One that was given work while it rested has been rung.
        let soon = now + respite(self.timeouts, self.census.nodes.len(), true);
        for node in self.census.nodes.values_mut().filter(|node| !node.attempts.is_empty()) {
            node.pulse.hasten(soon);
        }
        for id in self.census.silent(now, self.timeouts.peer()) {
            self.on_loss(now, id, Departure::FellSilent);
        }
        // Slow nodes are better than none, or than none that is large enough.
        let are_needed = !self.unfit_since.is_empty() || self.census.shuns_all();
        self.census.pardon((!are_needed).then_some(now));
        self.departures.expire(now);
        self.settle(now);
        self.schedule(now);
    }

    /// A tick waits in the same queue as the nodes' calls. So the time by which it is late counts
    /// against nobody, and a coordinator at half its pace has twice the patience.
    fn allow_for_own_delay(&mut self, now: Instant) {
        let passed = now - std::mem::replace(&mut self.last_tick, now);
        let delay = passed.saturating_sub(self.timeouts.coordinator_tick());
        // Their calls have timed out by then, and they start from the beginning.
        let forgiven = if passed > self.timeouts.own_pause() { Duration::MAX } else { delay };
        let pulses = self.census.nodes.values_mut().map(|node| &mut node.pulse);
        pulses.chain([&mut self.last_arrival]).for_each(|pulse| pulse.forgive(now, forgiven));
        if let Some(settling) = &mut self.settling {
            settling.until += delay;
        }
    }

    pub fn on_loss(&mut self, now: Instant, id: NodeId, how: Departure) {
        if !self.shutting_down {
            self.census.doubt_neighbours(now, id);
        }
        let size = self.census.nodes.get(&id).map(|node| node.standing.capacity);
        self.departures.note(now, id, size, how);
        let Some(node) = self.census.remove(id) else { return };
        if !self.shutting_down {
            self.census
                .note_fault(format!("node {id} (process {} on {}) {how}", node.pid, node.host));
            Event::NodeDeparted { node: id.to_string(), cause: how.cause() }.emit();
            if how != Departure::Left {
                self.charge_crash_of(id);
            }
            self.schedule(now);
        }
    }

    /// Decides how `id` ends, unless that is decided already.
    pub fn end(&mut self, id: JobId, state: JobState, error: Option<String>) {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.ending.is_none()) else { return };
        job.ending = Some((state, error));
        let attempts: Vec<_> = self.census.of_job(id).map(|running| running.attempt.id).collect();
        for running in attempts.into_iter().filter_map(|attempt| self.census.disband(attempt)) {
            job.take_back(running.index(), running.progress.costs);
        }
        self.order.retain(|&job| job != id);
        self.shares.leave(id);
        self.sizings.forget(id);
        self.unfit_since.remove(&id);
        self.actions.push(Action::Close(id));
    }

    pub fn status(&self, now: Instant, id: JobId) -> Option<JobStatus> {
        let running = self.census.of_job(id).map(|running| (running.index(), running.progress));
        Some(self.jobs.get(&id)?.status(now, &running.collect()))
    }

    /// All jobs, first to last, and then those that are ending.
    pub fn statuses(&self, now: Instant) -> Vec<JobStatus> {
        let ending = self.jobs.iter().filter(|(_, job)| job.ending.is_some()).map(|(id, _)| id);
        self.order.iter().chain(ending).filter_map(|&id| self.status(now, id)).collect()
    }

    fn directive(&self, id: NodeId, known: &BTreeSet<AttemptId>) -> Directive {
        let census = &self.census;
        let attempts = census.nodes[&id].attempts.iter().map(|attempt| &census.running[attempt]);
        let attempts = attempts.filter(|running| {
            let is_held = self.jobs.get(&running.job()).is_some_and(Job::awaits_save);
            !is_held || running.is_copy() || known.contains(&running.attempt.id)
        });
        let assignments = attempts.clone().map(|running| {
            let gang = running.gang.iter().filter(|_| running.leader.id == id);
            let job = self.jobs.get(&running.job());
            Assignment {
                attempt: running.attempt.id,
                leader: running.leader.clone(),
                epoch: running.epoch,
                retries_spent: job.map_or(0, |job| job.record.retries.spent(running.index())),
                priority: running.rank,
                gang: gang.map(|member| census.nodes[member].nameplate.peer.clone()).collect(),
            }
        });
        let new = attempts.map(|running| &running.attempt).filter(|a| !known.contains(&a.id));
        Directive::Work(assignments.collect(), new.cloned().collect())
    }

    /// Mends the gangs, admits what fits, and sets everyone's place in line.
    pub fn schedule(&mut self, now: Instant) {
        let done = self.jobs.iter().filter(|(_, job)| job.uncommitted() == 0).map(|(&id, _)| id);
        for id in done.collect::<Vec<_>>() {
            self.end(id, JobState::Committed, None);
        }
        self.order_jobs();
        if self.settling.is_some() || self.shutting_down {
            return;
        }
        self.replace_lost_leaders();
        self.dispatch(now);
        self.mark_running_jobs();
        self.update_job_clocks(now);
    }

    fn order_jobs(&mut self) {
        let open = self.jobs.iter().filter(|(_, job)| job.ending.is_none());
        let claimants = open.map(|(&id, job)| {
            let under_way: f64 = self.census.of_job(id).map(|running| running.progress.done).sum();
            let sub_shuffle_bytes = job.sub_shuffle_work_bytes();
            let remaining_bytes =
                (job.uncommitted() as f64 - READING_SHARE * under_way) * sub_shuffle_bytes;
            Claimant { id, user: &job.record.user, remaining_bytes, sub_shuffle_bytes }
        });
        self.order = self.shares.order(claimants.collect(), self.queueing);
    }
}
