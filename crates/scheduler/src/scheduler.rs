//! The events that the scheduler takes, and the loop that follows each.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_events::Event;
use gridshift_failure::Failure;
use gridshift_reuse::{Declaration, ResultDescription};
use gridshift_runtime::{AttemptId, NodeId, Peer};
use gridshift_shuffle::{Assignment, Attempt, AttemptStatus};
use gridshift_storage::CacheKey;
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use crate::{
    CacheKeys, CoordinatorCommand, Deadline, Declarations, Departure, EndReason, FaultLog,
    Heartbeat, Job, JobId, JobStatus, JobTable, LeaseUpdate, MAX_INLINE_ATTEMPT_BYTES, Membership,
    Precomputed, SchedulerAction, Sharing, SizedSubShuffle,
    attempts::AttemptTable,
    cache_index::CacheIndex,
    dispatch::Dispatcher,
    failover::{Predecessor, RecoveryWindow, adopt_attempts},
    faults::Audience,
    forecast::{Forecast, ForecastRequest, Forecaster},
    job_table::{JobAction, progress_of},
    largest_nodes,
    state::ClusterState,
    supervisor::Supervisor,
    usage::{UsageMeter, UserShare},
};

/// Decides which nodes run which sub-shuffles. Each method named `on_...` takes one event.
pub struct Scheduler {
    pub(crate) state: ClusterState,
    pub(crate) dispatcher: Dispatcher,
    /// Open after a failover, until the nodes have reported what they are running.
    pub(crate) recovery_window: RecoveryWindow,
    is_shutting_down: bool,
    to_probe: Vec<Peer>,
    usage: UsageMeter,
    forecaster: Forecaster,
}

impl Scheduler {
    /// A scheduler for the lease `term`, on the node `me`. Attempt ids count up from `seed`.
    pub fn new(
        now: Instant,
        me: NodeId,
        term: u64,
        timeouts: Timeouts,
        sharing: Sharing,
        seed: u64,
    ) -> Self {
        Self {
            state: ClusterState {
                coordinator: me,
                members: Membership::new(now, timeouts),
                attempts: AttemptTable::default(),
                jobs: JobTable::new(term, sharing.queueing),
                cache: CacheIndex::new(sharing.cache_bytes),
                faults: FaultLog::default(),
                tuning: sharing.tuning,
            },
            dispatcher: Dispatcher::new(timeouts, sharing.settle_time, seed),
            recovery_window: RecoveryWindow::closed(timeouts),
            is_shutting_down: false,
            to_probe: Vec::new(),
            usage: UsageMeter::default(),
            forecaster: Forecaster::default(),
        }
    }

    /// The live nodes.
    pub fn members(&self) -> &Membership {
        &self.state.members
    }

    /// The open jobs.
    pub fn jobs(&self) -> &JobTable {
        &self.state.jobs
    }

    /// The recent faults.
    pub fn faults(&self) -> &FaultLog {
        &self.state.faults
    }

    /// What each user has had of the cluster.
    pub fn user_shares(&self) -> Vec<UserShare> {
        self.usage.shares()
    }

    /// How long `request` would take if it were submitted now, and on which nodes.
    pub fn forecast(&self, request: &ForecastRequest) -> Forecast {
        self.forecaster.forecast(request, &self.state)
    }

    /// Whether the cluster has been told to shut down.
    pub fn is_shutting_down(&self) -> bool {
        self.is_shutting_down
    }

    /// The status of the job `id`, if it is open.
    pub fn status(&self, now: Instant, id: JobId) -> Option<JobStatus> {
        let job = self.state.jobs.get(id)?;
        Some(job.status(now, &progress_of(job, &self.state.attempts)))
    }

    /// All jobs in queue order, and then those that are ending.
    pub fn statuses(&self, now: Instant) -> Vec<JobStatus> {
        let jobs = &self.state.jobs;
        let ending = jobs.iter().filter(|job| job.is_ending()).map(Job::id);
        jobs.order().iter().copied().chain(ending).filter_map(|id| self.status(now, id)).collect()
    }

    /// The next sub-shuffle that the job `id` must read from its store. `None` if caches serve it,
    /// or while it works on one that it has read.
    pub fn next_to_read(&self, id: JobId) -> Option<u64> {
        let ClusterState { jobs, attempts, .. } = &self.state;
        let is_busy = attempts.of_job(id).any(|run| run.is_copy() || run.progress.done >= 1.0);
        jobs.store_of(id).filter(|_| !is_busy).and(jobs.active(id)?.first_uncommitted())
    }

    /// What the next renewal of the lease should say, given the nodes' unreachability `votes`.
    pub fn lease_update(&self, now: Instant, votes: &[NodeId]) -> LeaseUpdate {
        let members = &self.state.members;
        let others = members.peers().filter(|peer| peer.id != self.state.coordinator);
        LeaseUpdate {
            nodes: self.expected_nodes(),
            other_nodes: others.map(|peer| peer.address.clone()).collect(),
            largest_nodes: largest_nodes(&members.expected_capacities()),
            is_cut_off: members.is_cut_off(now, votes),
            is_shutting_down: self.is_shutting_down,
        }
    }

    /// The number of live nodes, or during a failover the number that the last coordinator had.
    fn expected_nodes(&self) -> usize {
        self.state.members.len().max(self.recovery_window.expected_nodes())
    }

    /// Takes over `jobs` from the `predecessor`.
    pub fn take_over(&mut self, now: Instant, jobs: Vec<Job>, predecessor: Predecessor) {
        self.state.members.expect_nodes(now, predecessor.largest_nodes.clone());
        if !jobs.is_empty() {
            self.recovery_window.open(now, predecessor);
        }
        let overdue = jobs.iter().filter(|job| job.record().deadline.has_passed());
        let overdue: Vec<_> = overdue.map(Job::id).collect();
        self.on_new_jobs(now, jobs);
        for id in overdue {
            self.end_job(id, EndReason::failed(Deadline::nodes_lost_error()));
        }
    }

    /// Adds `jobs`, which have been recorded, to the queue.
    pub fn on_new_jobs(&mut self, now: Instant, jobs: impl IntoIterator<Item = Job>) {
        for job in jobs {
            self.state.add_job(job);
        }
        self.reconcile(now);
    }

    /// The job `id`, unless it is ending, for changes to who wants it and who may work for it.
    pub fn active_job_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.state.jobs.active_mut(id)
    }

    /// Stops the job `id` and has it finalized, unless it is ending already.
    pub fn end_job(&mut self, id: JobId, reason: EndReason) {
        self.state.jobs.end(id, reason, &mut self.state.attempts);
    }

    /// The ending of the job `id` is recorded.
    pub fn on_finalized(&mut self, id: JobId) {
        if let Some(job) = self.state.jobs.get(id) {
            self.forecaster.on_ended(job, &self.usage);
        }
        self.state.jobs.remove(id);
    }

    /// The saved record of the job `id` now says that it runs, so its gangs may begin.
    pub fn on_saved_as_running(&mut self, id: JobId) {
        let ClusterState { jobs, attempts, .. } = &mut self.state;
        if jobs.get_mut(id).is_some_and(Job::on_saved_as_running) {
            let gangs: Vec<_> =
                attempts.of_job(id).flat_map(|running| running.gang.clone()).collect();
            attempts.wake(gangs);
        }
    }

    /// A listing has found these results in the cache, with their sizes, newest first.
    pub fn on_cache_listed(&mut self, results: Vec<(CacheKey, u64)>) {
        let ClusterState { cache, attempts, .. } = &mut self.state;
        cache.add_listed(results, |key| attempts.uses(key));
    }

    /// Sets the archives whose statistics are precomputed from now on.
    pub fn on_declarations(&mut self, declarations: Declarations) {
        let ClusterState { cache, attempts, .. } = &mut self.state;
        cache.declare(declarations, |key| attempts.uses(key));
    }

    /// Each declaration that `is_wanted`, with the statistics that it has.
    pub fn precomputed(&self, is_wanted: impl Fn(&Declaration) -> bool) -> Vec<Precomputed> {
        let cache = &self.state.cache;
        let status = |declaration: &Arc<Declaration>| {
            let statistics = || cache.statistics(declaration.id);
            Precomputed {
                declaration: (**declaration).clone(),
                used_bytes: statistics().map(|(_, bytes)| bytes).sum(),
                statistics: statistics()
                    .filter_map(|(key, _)| cache.descriptions().get(key))
                    .cloned()
                    .collect(),
            }
        };
        cache
            .declarations()
            .iter()
            .filter(|declaration| is_wanted(declaration))
            .map(status)
            .collect()
    }

    /// The listed results whose descriptions should be read from the cache, newest first.
    pub fn unread_descriptions(&self) -> Vec<CacheKey> {
        self.state.cache.unread_descriptions()
    }

    /// Some of the [unread descriptions](Self::unread_descriptions) have been read.
    pub fn on_descriptions_read(&mut self, read: Vec<(CacheKey, Option<ResultDescription>)>) {
        self.state.cache.on_descriptions_read(read);
    }

    /// A compute thread has sized the next sub-shuffle of the job `id`, or has failed to.
    pub fn on_sized(&mut self, now: Instant, id: JobId, sized: Result<SizedSubShuffle, Failure>) {
        let sized = sized.map_err(|error| self.end_job(id, EndReason::failed(error))).ok();
        self.dispatcher.on_sized(id, sized);
        self.reconcile(now);
    }

    /// A compute thread has hashed the next sub-shuffles of some jobs.
    pub fn on_cache_keys(&mut self, now: Instant, batch: Vec<(JobId, CacheKeys)>) {
        for (id, keys) in batch {
            if let Some(job) = self.state.jobs.get_mut(id) {
                job.set_cache_keys(keys);
            }
        }
        self.reconcile(now);
    }

    /// The local caches have said which of the keys of the last [survey](crate::CacheSurvey) they hold.
    pub fn on_caches_surveyed(&mut self, now: Instant, are_held: &[bool]) {
        if self.state.jobs.on_caches_surveyed(now, are_held) {
            self.reconcile(now);
        }
    }

    /// Something is wrong with the cluster's own files.
    pub fn on_store_fault(&mut self, now: Instant, message: String) {
        self.state.faults.add(now, Audience::Operator, message);
    }

    /// Tells every node to leave, and starts nothing more.
    pub fn shut_down(&mut self) {
        self.is_shutting_down = true;
        self.state.attempts.wake(self.state.members.peers().map(|peer| peer.id));
    }

    /// Takes in a node's report, and returns what the node is to do.
    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: Heartbeat) -> CoordinatorCommand {
        let Heartbeat {
            node, mut status, inherited, is_leaving, is_draining, silent_stores, ..
        } = heartbeat;
        let (id, capacity) = (node.peer.id, status.capacity);
        if is_leaving {
            self.on_node_lost(now, id, Departure::Left);
        }
        let members = &mut self.state.members;
        // An ordinary heartbeat can arrive after the one that said that its node is leaving.
        if members.has_left(id) {
            return CoordinatorCommand::Continue;
        }
        self.to_probe.extend(status.refusing.iter().filter_map(|&id| members.peer(id)).cloned());
        let reports = std::mem::take(&mut status.attempts);
        let is_new = members.on_heartbeat(now, node, status);
        if is_draining {
            members.drain(id);
        }
        if self.is_shutting_down {
            return CoordinatorCommand::ShutDown;
        }
        self.state.on_silent_stores(now, id, &silent_stores);
        if !inherited.is_empty() {
            if is_new {
                self.recovery_window.extend_for_new_node(now);
            }
            adopt_attempts(&mut self.state, id, capacity, inherited, &mut self.recovery_window);
        }
        if self.recovery_window.is_open() {
            return CoordinatorCommand::Continue;
        }
        for report in &reports {
            self.on_attempt_report(now, id, report);
        }
        self.state.attempts.cancel_wake(id);
        self.assignments(id, &reports.iter().map(|report| report.attempt).collect())
    }

    fn on_attempt_report(&mut self, now: Instant, node: NodeId, report: &AttemptStatus) {
        let silence = report.silence.as_ref();
        if Supervisor::new(&mut self.state, now).on_silence(node, report.attempt, silence) {
            self.reconcile(now);
        }
        if let Some(leading) = &report.leading {
            let supervisor = &mut Supervisor::new(&mut self.state, now);
            if supervisor.on_leader_report(node, report.attempt, leading) {
                self.reconcile(now);
            }
        }
        if let Some(error) = &report.fatal_error {
            Supervisor::new(&mut self.state, now).on_fatal_error(report.attempt, error);
        }
    }

    /// All that the node `id` is to run. It is sent in full only the attempts that are not `known`.
    fn assignments(&self, id: NodeId, known: &BTreeSet<AttemptId>) -> CoordinatorCommand {
        let ClusterState { members, attempts, jobs, .. } = &self.state;
        let assigned = attempts.on_node(id).filter(|running| {
            let must_wait = jobs.get(running.job()).is_some_and(Job::awaits_save);
            !must_wait || running.is_copy() || known.contains(&running.attempt.id)
        });
        let assignments = assigned.clone().map(|running| {
            let gang = running.gang.iter().filter(|_| running.leader.id == id);
            let job = jobs.get(running.job());
            Assignment {
                attempt: running.attempt.id,
                leader: running.leader.clone(),
                epoch: running.epoch,
                crashes: job.map_or(0, |job| job.record().crashes.total()),
                priority: running.priority,
                gang: gang.filter_map(|&member| members.peer(member)).cloned().collect(),
            }
        });
        let mut left_bytes = MAX_INLINE_ATTEMPT_BYTES;
        let new = assigned.filter(|running| !known.contains(&running.attempt.id));
        let inline = new.filter_map(|running| {
            left_bytes = left_bytes.checked_sub(running.encoded_bytes)?;
            Some(running.attempt.clone())
        });
        CoordinatorCommand::Run(assignments.collect(), inline.collect())
    }

    /// The attempt `id`, if it is running.
    pub fn attempt(&self, id: AttemptId) -> Option<Arc<Attempt>> {
        Some(self.state.attempts.get(id)?.attempt.clone())
    }

    /// Returns how much longer than usual the node `id`, which has just reported, may wait before
    /// its next heartbeat. A leader may not, since its heartbeats carry the job's progress.
    pub fn extend_heartbeat_interval(
        &mut self,
        now: Instant,
        id: NodeId,
        was_busy: bool,
    ) -> Duration {
        let attempts = &self.state.attempts;
        if attempts.on_node(id).any(|running| running.leader.id == id) {
            return Duration::ZERO;
        }
        let is_busy = was_busy || attempts.on_node(id).next().is_some();
        let nodes = self.expected_nodes();
        self.state.members.extend_interval(now, id, nodes, is_busy)
    }

    /// Checks all timeouts.
    pub fn on_tick(&mut self, now: Instant) {
        let ClusterState { members, attempts, .. } = &mut self.state;
        self.recovery_window.extend_by(members.discount_own_delay(now));
        members.shorten_intervals(now, attempts.busy_nodes());
        // All go before any is replaced. Otherwise each could be made a leader just before it goes,
        // and one partition would count as many crashes of leaders.
        for id in members.timed_out(now) {
            self.remove_node(now, id, Departure::TimedOut);
        }
        let ClusterState { members, attempts, .. } = &mut self.state;
        members.expire(now);
        if self.recovery_window.close_if_over(now, members) {
            attempts.wake(attempts.busy_nodes().collect::<Vec<_>>());
        }
        self.reconcile(now);
    }

    /// The node `id` has left the cluster, or is taken to have.
    pub fn on_node_lost(&mut self, now: Instant, id: NodeId, how: Departure) {
        if self.remove_node(now, id, how) && !self.is_shutting_down {
            self.reconcile(now);
        }
    }

    /// Takes the node `id` out of the cluster and its gangs. Returns false if it had gone already.
    fn remove_node(&mut self, now: Instant, id: NodeId, how: Departure) -> bool {
        let ClusterState { members, attempts, faults, .. } = &mut self.state;
        if !self.is_shutting_down {
            attempts.wake(members.suspect_neighbours(now, id));
        }
        let Some(node) = members.remove(now, id, how) else { return false };
        if !self.is_shutting_down {
            let message = format!("node {id} (process {} on {}) {how}", node.pid, node.host);
            faults.add(now, Audience::Everyone, message);
            Event::NodeDeparted { node: id.to_string(), cause: how.cause() }.emit();
            Supervisor::new(&mut self.state, now).on_node_lost(id, how != Departure::Left);
        }
        self.state.attempts.remove_node(id);
        true
    }

    /// Brings what runs into line with the jobs and the nodes that there are now.
    fn reconcile(&mut self, now: Instant) {
        let state = &mut self.state;
        state.jobs.end_complete(&mut state.attempts);
        state.jobs.reorder(&state.attempts, state.members.local_cache_bytes());
        if self.recovery_window.is_open() || self.is_shutting_down {
            return;
        }
        state.jobs.survey_caches(now, &state.members);
        Supervisor::new(state, now).replace_lost_leaders();
        self.dispatcher.dispatch(now, state);
        state.jobs.mark_running_jobs(&state.attempts);
        state.jobs.update_clocks(now, &state.attempts);
        self.usage.update(now, state);
    }

    /// The live nodes that should send a heartbeat at once, because their commands have changed.
    pub fn take_wakeups(&mut self) -> Vec<NodeId> {
        let nodes = self.state.attempts.take_wakeups().into_iter();
        nodes.filter(|&id| self.state.members.peer(id).is_some()).collect()
    }

    /// The actions that events have asked for since the last call.
    pub fn take_actions(&mut self) -> Vec<SchedulerAction> {
        let probes = self.to_probe.drain(..).map(SchedulerAction::Probe);
        let evictions = self.state.cache.take_evicted().into_iter().map(SchedulerAction::Evict);
        let others = self.state.jobs.take_actions().into_iter().map(|action| match action {
            JobAction::Finalize(id) => SchedulerAction::Finalize(id),
            JobAction::CheckOutage(id, within) => SchedulerAction::CheckOutage(id, within),
            JobAction::ProbeNodes(id, object) => SchedulerAction::ProbeNodes(id, object),
            JobAction::SaveRecord(id) => SchedulerAction::SaveRecord(id),
            JobAction::SurveyCaches(survey) => SchedulerAction::SurveyCaches(survey),
        });
        probes.chain(others).chain(self.dispatcher.take_actions()).chain(evictions).collect()
    }
}
