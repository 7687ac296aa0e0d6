//! Goes through the jobs in queue order, and starts the sub-shuffles that each may start.
//!
//! ```text
//!   a job's next sub-shuffle ─┬─ has a manifest ───────► confirm it, whatever else is waiting
//!                             ├─ runs for another job ─► wait for it, and lend it this job's priority
//!                             ├─ is in the cache ──────► copy it, whatever else is waiting
//!                             ├─ other results have it ► wait for them, or derive it from them
//!                             ├─ its input is in use ──► wait, if no node is spare, and share the next read
//!                             └─ none of these ────────► a gang, when it is this job's turn. On a declared
//!                                                        archive it first computes the statistics
//! ```

mod cached;
mod confirmed_access;
mod preemption;
mod space;

use std::{collections::BTreeMap, time::Duration};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_local_cache::CachePlacement;
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::{Attempt, Reuse, Sizing, Task};
use gridshift_storage::{RecentSince, StoreId};
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use self::{confirmed_access::ConfirmedAccess, preemption::Preemption};
use crate::{
    CacheKeyRequest, EndReason, Job, JobId, SchedulerAction, SizedSubShuffle, SizingRequest,
    attempts::{RunningAttempt, SharedLookups},
    combine,
    gang::{self, Offer, SizingState, SizingTable},
    job::{CacheCandidate, PendingReason},
    precompute::{self, WiderTask},
    state::ClusterState,
    supervisor::Supervisor,
};

/// No gang is sought for a job behind this many that found none, so that a long queue costs little
/// (journal 014).
const MAX_BLOCKED_JOBS: usize = 8;
/// For how many jobs one thread computes cache keys at once.
const CACHE_KEY_BATCH_JOBS: usize = 64;
/// The error of a job when the nodes that were large enough for it have gone.
const NO_NODE_FITS: &str = "no node that is left has the memory and scratch that this job needs\n  \
    Add nodes, and run the same command again.";

/// Starts attempts. It keeps the work that it has handed to compute threads.
pub(crate) struct Dispatcher {
    timeouts: Timeouts,
    /// See [`Sharing::settle_time`](crate::Sharing::settle_time).
    settle_time: Duration,
    last_attempt_id: u64,
    sizings: SizingTable,
    preemption: Preemption,
    confirmed_access: ConfirmedAccess,
    /// The requests for cache keys that have yet to be handed to a thread.
    key_requests: Vec<CacheKeyRequest>,
}

impl Dispatcher {
    /// Attempt ids count up from `seed`.
    pub fn new(timeouts: Timeouts, settle_time: Duration, seed: u64) -> Self {
        let (sizings, preemption, confirmed_access, key_requests) = Default::default();
        Self {
            timeouts,
            settle_time,
            last_attempt_id: seed,
            sizings,
            preemption,
            confirmed_access,
            key_requests,
        }
    }

    /// Starts all that fits, and ranks all that runs.
    pub fn dispatch(&mut self, now: Instant, state: &mut ClusterState) {
        self.sizings.retain(|job| state.jobs.active(job).is_some());
        self.preemption.observe(now, state);
        for (inputs, began) in state.attempts.confirmed_access.drain(..) {
            self.confirmed_access.add(inputs, began);
        }
        state.attempts.reset_positions();
        let store_bound = state.attempts.iter().filter(|running| running.progress.is_store_bound);
        let limiting_stores =
            store_bound.filter_map(|running| state.jobs.get(running.job())?.estimate().store);
        let limiting_stores = limiting_stores.chain(self.preemption.slow_stores(state));
        DispatchRound {
            gang_searches_left: MAX_BLOCKED_JOBS,
            store_searches_left: limiting_stores.map(|store| (store, MAX_BLOCKED_JOBS)).collect(),
            copies: state.attempts.iter().filter(|running| running.is_copy()).count(),
            dispatcher: self,
            state,
            now,
        }
        .run();
        precompute::stop_unwanted(state);
        state.attempts.assign_priorities();
    }

    /// An id that no other attempt has.
    pub fn new_attempt_id(&mut self) -> AttemptId {
        self.last_attempt_id = self.last_attempt_id.wrapping_add(1);
        AttemptId(self.last_attempt_id)
    }

    /// The thread that was sizing for `job` has ended, with no result if it failed.
    pub fn on_sized(&mut self, job: JobId, sized: Option<SizedSubShuffle>) {
        self.sizings.finish(job, sized);
    }

    pub fn take_actions(&mut self) -> Vec<SchedulerAction> {
        let sizings =
            self.sizings.take_requests().into_iter().map(Box::new).map(SchedulerAction::Size);
        let requests = std::mem::take(&mut self.key_requests);
        let batches = requests.chunks(CACHE_KEY_BATCH_JOBS);
        sizings
            .chain(batches.map(|batch| SchedulerAction::ComputeCacheKeys(batch.into())))
            .collect()
    }

    #[cfg(test)]
    pub fn sizings(&self) -> usize {
        self.sizings.len()
    }
}

/// A sub-shuffle that is next to start, and its job's position in the queue.
#[derive(Clone, Copy)]
struct NextSubShuffle {
    job: JobId,
    index: u64,
    position: usize,
}

/// One pass over the queue.
struct DispatchRound<'a> {
    dispatcher: &'a mut Dispatcher,
    state: &'a mut ClusterState,
    now: Instant,
    /// How many more jobs may look for a gang and find none (the backfill depth). At zero, the free
    /// nodes are kept for the jobs that have been passed.
    gang_searches_left: usize,
    /// For each store that some attempt waits for: how many more jobs that read it may look for a gang
    /// and find none.
    store_searches_left: BTreeMap<StoreId, usize>,
    /// How many running attempts only copy a cached result, or confirm one in DEST.
    copies: usize,
}

impl DispatchRound<'_> {
    fn run(mut self) {
        let (order, mut queue_places) = (self.dispatcher.preemption.turns(self.state), 1..);
        for (position, id) in order.into_iter().enumerate() {
            let awaited = self.prioritize_awaited(id, position);
            let pending = self.give_turn(id, position);
            if pending.is_none() {
                gang::spread(self.state, id, position, &awaited);
            }
            self.reserve_store(id, position, &awaited, pending);
            self.watch_wait_for_space(id, pending);
            if self.must_run_alone(id) {
                self.gang_searches_left = 0;
            }
            if let Some(job) = self.state.jobs.get_mut(id) {
                let queue_place = if job.has_begun() { None } else { queue_places.next() };
                job.set_pending(pending, queue_place);
            }
        }
    }

    /// Whether coordinators keep crashing while the job `id` runs on them. No job behind it may then
    /// start: it could be their input that kills (journal 178).
    fn must_run_alone(&self, id: JobId) -> bool {
        let ClusterState { attempts, jobs, coordinator, .. } = &*self.state;
        jobs.active(id).is_some_and(|job| job.record().crashes.coordinators > 1)
            && attempts.on_node(*coordinator).any(|running| running.job() == id)
    }

    /// Starts what the job `id` may start, and keeps later jobs from taking what it waits for.
    ///
    /// The jobs of a store that some attempt already waits for form a queue of their own. More nodes
    /// would not help them, so they keep no node from other stores' jobs.
    fn give_turn(&mut self, id: JobId, position: usize) -> Option<PendingReason> {
        let store = self.state.jobs.store_of(id).filter(|_| self.state.jobs.allows_backfill());
        let in_store_queue = store.and_then(|store| self.store_searches_left.get(&store)).copied();
        let shared_searches_left = self.gang_searches_left;
        self.gang_searches_left = shared_searches_left.min(in_store_queue.unwrap_or(usize::MAX));

        let pending = self.start_sub_shuffles(id, position);
        // Space that comes free goes to the first job that lacks it, not to smaller ones. If that
        // job has a sub-shuffle running, a fair queue lets later jobs use what is left (backfill).
        let ClusterState { attempts, jobs, .. } = &*self.state;
        let is_running = attempts.of_job(id).next().is_some();
        if pending == Some(PendingReason::Resources) && !(is_running && jobs.allows_backfill()) {
            self.gang_searches_left = 0;
        }

        if let Some(store) = store.filter(|_| in_store_queue.is_some()) {
            let left = std::mem::replace(&mut self.gang_searches_left, shared_searches_left);
            self.store_searches_left.insert(store, left);
        }
        pending
    }

    /// Raises to `position` the attempts that the job `id` waits for, its own and other jobs', and
    /// returns them. If another job's attempt has ended in any way, this job starts that sub-shuffle itself.
    fn prioritize_awaited(&mut self, id: JobId, position: usize) -> Vec<AttemptId> {
        let ClusterState { attempts, jobs, .. } = self.state;
        let mut awaited: Vec<_> = attempts.of_job(id).map(|running| running.attempt.id).collect();
        if let Some(job) = jobs.get_mut(id) {
            job.retain_awaited(|key| {
                attempts.producer(key).map(|producer| awaited.push(producer)).is_some()
            });
        }
        for &attempt in &awaited {
            self.prioritize(attempt, id, position);
        }
        awaited
    }

    /// Raises the attempt `id` to `position`. If its gang is too narrow, adds nodes that are free.
    fn prioritize(&mut self, id: AttemptId, job: JobId, position: usize) {
        if self.state.attempts.raise_position(id, job, position).is_some() {
            gang::refill(self.state, id);
        }
    }

    /// Starts sub-shuffles of the job `id` until none is left, or returns why the next must wait.
    fn start_sub_shuffles(&mut self, id: JobId, position: usize) -> Option<PendingReason> {
        loop {
            let ClusterState { attempts, jobs, .. } = self.state;
            let is_running = |index| attempts.of_job(id).any(|running| running.index() == index);
            let index = jobs.active_mut(id)?.next_sub_shuffle(is_running)?;
            let next = NextSubShuffle { job: id, index, position };
            if let Err(reason) = self.start(next) {
                return Some(reason);
            }
            // A copy, or a wait for another job, also ends the wait for a larger node.
            self.limit_wait_for_larger_node(next, false);
        }
    }

    fn start(&mut self, next: NextSubShuffle) -> Result<(), PendingReason> {
        if self.job(next).may_have_manifest(next.index) {
            return self.start_copy(next, Reuse::Found, 0);
        }
        let candidate = self.cache_candidate(next)?;
        if let Some(CacheCandidate { key, .. }) = candidate {
            if let Some(producer) = self.state.attempts.producer(key) {
                self.await_result(next, key, producer);
                return Ok(());
            }
            if self.state.cache.contains(key) {
                return self.start_copy(next, Reuse::Copy(key), 0);
            }
        }
        if let Some(started) = self.start_contained(next) {
            return started;
        }
        let shared_read =
            || combine::read_to_await(self.state, next.job, next.index, next.position);
        if let Some(key) = candidate.and_then(|_| shared_read()) {
            self.job_mut(next).await_other_job(next.index, key);
            return Ok(());
        }
        self.start_shuffle(next, candidate).inspect_err(|&reason| {
            if reason != PendingReason::NoNodeFits {
                self.gang_searches_left = self.gang_searches_left.saturating_sub(1);
            }
        })
    }

    /// Starts an attempt on a gang. Its result is cached if it is a `candidate` and there is space.
    fn start_shuffle(
        &mut self,
        next: NextSubShuffle,
        candidate: Option<CacheCandidate>,
    ) -> Result<(), PendingReason> {
        let is_sized_now = self.gang_searches_left > 0 || self.job(next).is_unschedulable();
        let statistics = is_sized_now.then(|| self.wider_task(next, candidate.is_some())).flatten();
        if statistics.is_none() && self.job(next).is_fill() {
            precompute::fail_fill_if_hopeless(self.state, next.job, next.index);
            return Err(PendingReason::Priority);
        }
        let wanted = statistics.as_ref().map(WiderTask::candidate);
        let is_declared = matches!(statistics, Some(WiderTask::Declared(_)));
        let gang = self.find_gang(next, statistics);
        self.limit_wait_for_larger_node(next, gang == Err(PendingReason::NoNodeFits));
        let gang = gang?;
        let Some(SizedSubShuffle {
            task,
            precomputes,
            desired_width,
            sizing: Some(sizing),
            checkpoint,
        }) = self.dispatcher.sizings.take(next.job)
        else {
            unreachable!("a gang is found only for a sub-shuffle that is sized");
        };
        let reuse = if is_declared || precomputes.is_some() {
            // If the statistics are given up, or were sized too late, the sub-shuffle is sized again.
            let sized = precomputes.map(|statistics| statistics.key);
            let Some(key) = precompute::reserve(self.state, next.job, wanted, sized)? else {
                return Ok(());
            };
            Event::PrecomputeStarted { label: task.sub_shuffle.label.clone() }.emit();
            Reuse::Precompute(key)
        } else {
            let ClusterState { attempts, cache, .. } = self.state;
            let cached =
                candidate.filter(|&candidate| cache.reserve(candidate, |key| attempts.uses(key)));
            cached.map_or(Reuse::Never, |candidate| Reuse::Keep(candidate.key))
        };
        let mut attempt = self.new_attempt(next, task, sizing, reuse);
        if let Some(checkpoint) = checkpoint {
            checkpoint.resume_in(&mut attempt);
        }
        // Local caches keep input, with which each try may get further than the last.
        let is_from_nothing = attempt.resumed_order.is_none()
            && attempt.local_cache.is_none()
            && self.state.attempts.of_job(next.job).next().is_none();
        self.launch(next, attempt, &gang, desired_width);
        if is_from_nothing {
            Supervisor::new(self.state, self.now).on_start_from_nothing(next.job);
        }
        Ok(())
    }

    /// What to compute in place of the sub-shuffle. Only a result that `is_cacheable` is worth
    /// combining with those of other jobs, since it is then written twice.
    fn wider_task(&mut self, next: NextSubShuffle, is_cacheable: bool) -> Option<WiderTask> {
        let (state, now, NextSubShuffle { job, index, .. }) = (&mut *self.state, self.now, next);
        if let Some(declared) = precompute::missing_statistics(state, now, job, index) {
            return Some(WiderTask::Declared(declared));
        }
        let combined = is_cacheable.then(|| combine::with_waiting_jobs(state, now, job, index));
        combined.flatten().map(|(task, candidate)| WiderTask::Combined(task.into(), candidate))
    }

    fn find_gang(
        &mut self,
        next: NextSubShuffle,
        statistics: Option<WiderTask>,
    ) -> Result<Vec<NodeId>, PendingReason> {
        let state = &*self.state;
        let job = state.jobs.get(next.job).ok_or(PendingReason::Priority)?;
        // A job that fits no node is sized even out of its turn, so that its deadline is lifted as
        // soon as a node that is large enough has joined.
        let is_unschedulable = job.is_unschedulable();
        if self.gang_searches_left == 0 && !is_unschedulable {
            return Err(PendingReason::Priority);
        }
        let offers = gang::offers(state, next.job, next.position);
        let preferred = least_failed(job, next.index, offers.clone());
        let has_turn = self.gang_searches_left > 0 && preferred.iter().any(Offer::has_free_cores);
        if !has_turn && !is_unschedulable || offers.is_empty() {
            return Err(PendingReason::Priority);
        }
        let mut request =
            SizingRequest::new(job, next.index, offers.clone(), preferred, state.tuning);
        request.precomputation = statistics;
        request.may_resume |= state.jobs.is_inherited(next.job);
        let sized = match self.dispatcher.sizings.get(self.now, request) {
            SizingState::Ready(sized) => sized,
            _ if is_unschedulable => return Err(PendingReason::NoNodeFits),
            SizingState::Soon => {
                self.gang_searches_left = 0;
                return Err(PendingReason::Priority);
            }
            SizingState::Later => return Err(PendingReason::Priority),
        };
        let sizing = sized.sizing.as_ref().ok_or(PendingReason::NoNodeFits)?;
        if !has_turn {
            return Err(PendingReason::Priority);
        }
        let (sizing, width) = (sizing.clone(), sized.desired_width);
        self.choose_gang(next, &sizing, width, offers)
    }

    /// Fails a job that has waited too long for a node that is large enough. A wait for its turn or
    /// for space has no limit.
    fn limit_wait_for_larger_node(&mut self, next: NextSubShuffle, fits_no_node: bool) {
        let (now, timeouts) = (self.now, self.dispatcher.timeouts);
        let Some(since) = self.job_mut(next).set_unschedulable(now, fits_no_node) else { return };
        let ClusterState { members, attempts, jobs, .. } = self.state;
        // A large node that has just come back is no longer expected, and not yet in the sizing.
        // An earlier coordinator may have known a large node that its lease had not recorded yet.
        let is_hopeless = now - since > timeouts.unschedulable_job()
            && self.dispatcher.sizings.is_current(next.job)
            && !members.expects_larger_node()
            && !jobs.is_inherited(next.job);
        if is_hopeless || now - since > timeouts.node_absence() {
            let error =
                members.failed_disks().map_or(NO_NODE_FITS.into(), |error| error.to_string());
            let failure = Failure::new(FailureKind::InsufficientResources, error);
            jobs.end(next.job, EndReason::failed(failure), attempts);
        }
    }

    fn new_attempt(
        &mut self,
        next: NextSubShuffle,
        task: Task,
        sizing: Sizing,
        reuse: Reuse,
    ) -> Attempt {
        if let Some(key) = reuse.kept_under() {
            self.state.cache.describe(key, &task);
        }
        let (id, record) = (self.dispatcher.new_attempt_id(), self.job(next).record());
        let reads_stored_chunks = !reuse.needs_no_gang() && !task.pipeline.is_dependent();
        let local_cache = if reads_stored_chunks { self.cache_placement(next) } else { None };
        let has_untrusted_input = record.distrusts_input_of(&task.pipeline);
        Attempt {
            id,
            job: next.job.0,
            task,
            dest: record.submission.dest.clone(),
            claim: record.claim,
            traced_for: record.submission.trace.then(|| record.user.clone()),
            reuse,
            sizing,
            recent_since: RecentSince::ago(
                self.dispatcher.settle_time.saturating_add(self.job(next).plan().settle_margin),
            ),
            local_cache: local_cache.map(Into::into),
            resumed_order: None,
            is_access_confirmed: false,
            uniform_archives: record.uniform_archives.clone(),
            lister: None,
            has_untrusted_input,
            may_be_updated: record.submission.mode == gridshift_storage::WriteMode::Update,
            tuning: self.state.tuning,
        }
    }

    /// Assigns `attempt` to `gang`.
    fn launch(
        &mut self,
        next: NextSubShuffle,
        mut attempt: Attempt,
        gang: &[NodeId],
        desired_width: u32,
    ) {
        let (id, unconfirmed) = (attempt.id, self.unconfirmed_inputs(next, &attempt.task));
        attempt.is_access_confirmed = self.is_access_confirmed(next);
        // An attempt that precomputes only the missing cells may read only some of the chunks.
        let inputs = || self.job(next).plan().physical.sub_shuffle(next.index).inputs();
        let asks_for_all_inputs = attempt.reuse != Reuse::Found
            && attempt.resumed_order.is_none()
            && (attempt.reuse.needs_no_gang() || attempt.task.sub_shuffle.inputs() == inputs());
        let lookups = SharedLookups::of(self.job(next), &attempt.task);
        let ClusterState { coordinator, members, attempts, .. } = self.state;
        let leader = attempts.best_leader(gang, *coordinator).and_then(|node| members.peer(node));
        let leader = leader.expect("a gang has live nodes").clone();
        attempt.lister = lookups.as_ref().and_then(|lookups| attempts.lister_of(lookups, members));
        attempts.insert(RunningAttempt {
            confirms_access: unconfirmed.zip(asks_for_all_inputs.then_some(self.now)),
            lookups,
            ..RunningAttempt::new(attempt.into(), leader, desired_width, next.position)
        });
        for &node in gang {
            attempts.add_member(id, node);
        }
    }

    /// The cluster's local caches, as an attempt that starts now uses them.
    fn cache_placement(&self, next: NextSubShuffle) -> Option<CachePlacement> {
        let input_bytes = self.job(next).estimate().input_bytes;
        CachePlacement::new(self.state.members.cache_nodes(), next.job.0, input_bytes)
    }

    fn job(&self, next: NextSubShuffle) -> &Job {
        self.state.jobs.get(next.job).expect("no job is removed during a round")
    }

    fn job_mut(&mut self, next: NextSubShuffle) -> &mut Job {
        self.state.jobs.get_mut(next.job).expect("no job is removed during a round")
    }
}

/// The `offers` of the nodes that have failed least often as leaders of sub-shuffle `index`. A node
/// that cannot work is always idle, so it would otherwise be chosen again and again.
fn least_failed(job: &Job, index: u64, mut offers: Vec<Offer>) -> Vec<Offer> {
    let failures = |offer: &Offer| job.leader_failures(index, offer.id);
    let fewest = offers.iter().map(failures).min();
    offers.retain(|offer| Some(failures(offer)) == fewest);
    offers
}
