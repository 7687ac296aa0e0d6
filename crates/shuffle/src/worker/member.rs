//! One node's part in one attempt: a reader, an owner, and the loop that reports to the leader.
//!
//! ```text
//!   Report ─► leader ─► ReportResponse ┬ shards ► the owner ► take inventory ► report at once
//!     ▲                                └ routes and batches ► the reader
//!     └── on a change, on the leader's long poll, or after the report interval
//! ```

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{
    Budgets, GateTicket, LongPolls, Peer, Priority, Probe, ReadState, Rpc, Scope,
};
use gridshift_storage::StoreWatch;
use gridshift_timing::{Activity, Timer};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};
use tokio_util::sync::DropGuard;

use super::checkpointer::Checkpointer;
use crate::{
    Assignment, Attempt, ShardSpace, Wait,
    config::Batches,
    context::{AttemptContext, PendingReport, ReportState, StoreWaitMeter, WorkerContext},
    owner::{Owner, OwnerContext},
    reader::{CachedFetch, Reader, ReaderContext},
    wire::{
        BatchSet, Inventory, MemberError, PollLeader, Report, ReportResponse, RoutingTable,
        StoreUse,
    },
};

/// How often a member checks for memory pressure, under which it spills.
const PRESSURE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A node's reader and owner in one attempt. It outlives changes of leader.
pub(crate) struct Member {
    worker: Arc<WorkerContext>,
    /// The scope of the reader and the owner. Reports go on after it has ended.
    scope: Scope,
    attempt: Arc<Attempt>,
    /// See [`Task::writes_much`](crate::Task::writes_much).
    writes_much: bool,
    /// A random number that tells this member from an earlier one on the same node.
    number: u64,
    /// The sequence number of the next report.
    reports: AtomicU64,
    priority: Priority,
    gate: Arc<GateTicket>,
    /// The current leader and its epoch. One node may lead twice, so its address is not enough.
    leader: watch::Sender<(Peer, u32)>,
    report_state: Arc<ReportState>,
    /// Every batch that a leader has given this member.
    batches_read: Mutex<BatchSet>,
    timer: Timer,
    /// An error that fails the job without a retry.
    fatal_error: Arc<OnceLock<Failure>>,
    /// Set once the attempt's minimum memory is reserved.
    roles: OnceLock<(Arc<Reader>, Arc<Owner>)>,
    checkpointer: OnceLock<Arc<Checkpointer>>,
    /// What the roles share. It outlives the member if one of their threads does.
    context: OnceLock<Weak<AttemptContext>>,
    started_at: Instant,
    /// False for as long as the scratch disk has hung since before the member started.
    may_use_scratch: AtomicBool,
    /// Dropping this ends `scope`.
    ends_roles: Mutex<Option<DropGuard>>,
}

/// What the current leader has acknowledged. It is reset whenever the leader's term changes.
#[derive(Default)]
struct LeaderSession {
    /// The leader's term, or 0 before its first response.
    term: u64,
    /// The version of the routing table that the member follows.
    routes_version: u64,
    /// The round of the member's last inventory.
    inventory_round: u64,
    /// What the member read under earlier leaders, until a report gets a response.
    read_before: BatchSet,
    /// Sent with every report until one gets a response.
    unacknowledged_inventory: Option<Inventory>,
    /// How many of the member's receipts the leader has.
    acknowledged_receipts: usize,
}

impl Member {
    /// The leader that this member reports to.
    pub fn leader(&self) -> Peer {
        self.leader.borrow().0.clone()
    }

    /// Starts a member, which reports at once and reserves its memory meanwhile.
    pub fn start(
        worker: Arc<WorkerContext>,
        scope: &Scope,
        attempt: Arc<Attempt>,
        assignment: &Assignment,
        fatal_error: Arc<OnceLock<Failure>>,
    ) -> Arc<Self> {
        worker.attempts.fetch_add(1, Relaxed);
        let priority = Priority::new(attempt.job, assignment.priority);
        let (roles, ends_roles) = scope.child();
        let member = Arc::new(Self {
            number: scope.host().random(),
            writes_much: attempt.task.writes_much(),
            leader: watch::Sender::new((assignment.leader.clone(), assignment.epoch)),
            reports: AtomicU64::new(1),
            gate: worker.budgets.priority_gate.enter(priority.clone()),
            priority,
            report_state: Arc::default(),
            batches_read: Mutex::default(),
            timer: worker.timer(&attempt, &attempt.task.sub_shuffle.label),
            roles: OnceLock::new(),
            checkpointer: OnceLock::new(),
            fatal_error,
            context: OnceLock::new(),
            started_at: Instant::now(),
            may_use_scratch: (!worker.budgets.is_scratch_hung()).into(),
            ends_roles: Some(ends_roles).into(),
            worker,
            scope: roles,
            attempt,
        });
        member.reassign(assignment);
        member.scope.spawn(member.clone().set_up());
        scope.spawn(member.clone().report_to_leaders());
        member
    }

    /// Fails the member and ends its roles if the scratch disk has begun to hang. Their threads then report
    /// nothing, and their tasks hold permits that the leader and other attempts need (journal 2800).
    fn stop_if_scratch_hangs(&self) {
        let is_hung = self.worker.budgets.is_scratch_hung();
        if self.may_use_scratch.fetch_or(!is_hung, Relaxed)
            && is_hung
            && self.ends_roles.lock().take().is_some()
        {
            let failure = Failure::new(FailureKind::InsufficientResources, Budgets::HUNG_SCRATCH);
            self.report_state.fail(MemberError { failure, local: true });
        }
    }

    /// Applies a change of priority or of leader.
    pub fn reassign(&self, assignment: &Assignment) {
        if self.priority.get() != assignment.priority {
            self.priority.set(assignment.priority);
            self.worker.budgets.priority_gate.recheck();
        }
        let leader = (assignment.leader.clone(), assignment.epoch);
        self.leader.send_if_modified(|now| std::mem::replace(now, leader) != *now);
    }

    /// The member's owner, once its memory is reserved.
    pub fn owner(&self) -> Option<&Arc<Owner>> {
        self.roles.get().map(|(_, owner)| owner)
    }

    /// What the member's reader and owner share, once its memory is reserved.
    pub fn context(&self) -> Option<Weak<AttemptContext>> {
        self.context.get().cloned()
    }

    /// Takes no more work, and saves a checkpoint, within `notice`.
    pub async fn hand_over(&self, notice: Duration) {
        self.report_state.update_now(|pending| pending.is_leaving = true);
        if let Some((checkpointer, (reader, _))) = self.checkpointer.get().zip(self.roles.get()) {
            self.scope.within(Box::pin(checkpointer.hand_over(reader, notice))).await;
        }
    }

    /// Waits for the attempt's minimum reservation, and opens its source and DEST.
    async fn contexts(&self) -> gridshift_formats::Result<(ReaderContext, OwnerContext)> {
        let (budgets, mut attempt) = (&self.worker.budgets, self.attempt.clone());
        let reserving =
            budgets.memory_queue.reserve(attempt.sizing.min_reservation_bytes(), &self.priority);
        let mut minimum = self.timer.wait(Activity::Memory, reserving).await;
        let source = self.worker.open_source(&attempt.task, attempt.recent_since)?;
        let store = self.scope.host().stores().store_id(attempt.task.arrays[0].location());
        self.gate.set_store(store);
        let (cached_fetch, for_files) =
            CachedFetch::set_up(&mut attempt, &source, store, budgets, self.leader.subscribe())
                .unzip();
        let (task, sizing) = (&attempt.task, &attempt.sizing);
        let fetching =
            for_files.flatten().unwrap_or_else(|| minimum.split(sizing.reader.fetching_bytes));
        let batches = Batches::compute(&self.scope, &attempt).await;
        let exchange = task.exchange(sizing.exchange);
        let shared = Arc::new(AttemptContext {
            worker: self.worker.clone(),
            budgets: budgets.clone(),
            scope: self.scope.clone(),
            priority: self.priority.clone(),
            gate: self.gate.clone(),
            report_state: self.report_state.clone(),
            timer: self.timer.clone(),
            batches,
            element_bytes: task.pipeline.element_bytes(),
            is_single_pass: exchange.costs(&task.sub_shuffle.tile(0)).is_single_pass,
            exchange,
            attempt,
        });
        self.context.get_or_init(|| Arc::downgrade(&shared));
        let reader =
            ReaderContext::new(shared.clone(), source, cached_fetch, fetching, &mut minimum);
        Ok((reader, OwnerContext::new(shared, minimum)?))
    }

    /// Starts the reader and the owner. From then on, it has them give borrowed memory back
    /// whenever the node is under memory pressure.
    async fn set_up(self: Arc<Self>) {
        let Self { worker, scope, report_state, .. } = &*self;
        let (reader, owner) = match report_state.wait(Wait::Memory, self.contexts()).await {
            Ok((reader, owner)) => (Arc::new(reader), Arc::new(Owner::new(Arc::new(owner)))),
            Err(error) => return report_state.fail(error),
        };
        let shared = self.context().and_then(|shared| shared.upgrade()).expect("the roles hold it");
        let checkpointer = Arc::new(Checkpointer::new(shared, owner.clone()));
        self.checkpointer.get_or_init(|| checkpointer.clone());
        let (reader, _) =
            self.roles.get_or_init(|| (Reader::new(reader, owner.clone()), owner.clone()));
        let cut = reader.clone();
        scope.spawn(async move { checkpointer.save_periodically(&cut).await });
        self.set_read_state(&LeaderSession::default(), ReadState::Idle);
        report_state.changed.notify_one();
        loop {
            tokio::time::sleep(PRESSURE_POLL_INTERVAL).await;
            reader.reclaim_memory().await;
            if worker.budgets.memory.is_under_pressure() {
                let (owner, timer) = (owner.clone(), self.timer.clone());
                scope.blocking(move || timer.run(Activity::Spill, || owner.reclaim_memory())).await;
            }
        }
    }

    /// Reports to the current leader, and starts again whenever that changes.
    async fn report_to_leaders(self: Arc<Self>) {
        let mut leaders = self.leader.subscribe();
        loop {
            let (leader, _) = leaders.borrow_and_update().clone();
            let request = PollLeader { attempt: self.attempt.id, node: self.worker.me.id };
            let long_poll = LongPolls::poll(
                self.scope.host(),
                &leader.address,
                request,
                &self.report_state.changed,
            );
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                never = self.report_to(&leader) => match never {},
                never = long_poll => match never {},
            }
        }
    }

    /// Sends reports to `leader` and applies its responses, with exponential backoff on failure.
    async fn report_to(&self, leader: &Peer) -> Infallible {
        let (host, timeouts) = (self.scope.host(), self.worker.timeouts);
        // Every call costs the leader time, so a member whose state has not changed reports seldom.
        let interval = timeouts.report_interval();
        let (mut session, mut backoff) = (LeaderSession::default(), timeouts.min_report_backoff());
        let mut got_response = true;
        loop {
            let round_trip = async {
                if !got_response {
                    Probe.call(host, &leader.address, timeouts.rpc()).await?;
                }
                let report = self.report(&session);
                let response = report.call(host, &leader.address, timeouts.rpc()).await?;
                Ok(response.map(|response| (report, response)))
            };
            let result = round_trip.await;
            got_response = result.is_ok();
            match result {
                Ok(Some((report, response))) => {
                    let is_idle_reader = response.read_state == ReadState::Reading
                        && response.reads.is_empty()
                        && report.reading.is_empty();
                    let interval = if is_idle_reader {
                        timeouts.idle_reader_report_interval()
                    } else {
                        interval
                    };
                    self.apply_response(leader, &mut session, &report, response).await;
                    backoff = timeouts.min_report_backoff();
                    timeout(interval, self.report_state.changed.notified()).await.ok();
                }
                // The leader may not have learnt of its own role yet, so this is no reason to stop.
                failure => {
                    self.set_read_state(&session, ReadState::Idle);
                    if let Err(error) = failure {
                        self.on_failed_report(leader, &error);
                    }
                    tokio::time::sleep(backoff).await;
                    backoff = (backoff * 2).min(timeouts.max_report_backoff());
                }
            }
        }
    }

    /// Tells the gate that the attempt is in this `state`. One that writes much counts as reading while
    /// it awaits its first routes, or the job's next one could overtake it. That lasts only briefly,
    /// since it may be waiting for space which that one has.
    fn set_read_state(&self, session: &LeaderSession, state: ReadState) {
        let is_about_to_read = self.writes_much
            && session.routes_version == 0
            && self.roles.get().is_some()
            && self.started_at.elapsed() < self.worker.timeouts.report_interval();
        self.gate.set_state(if is_about_to_read { ReadState::Reading } else { state });
    }

    /// Whether this member has lately spent most of its time waiting for its store. A wait for
    /// another job's turn says nothing about that.
    fn mostly_waits_for_store(&self, pending: &mut PendingReport) -> Option<bool> {
        if self.gate.is_behind_another_job() {
            pending.store_waits = StoreWaitMeter::default();
            return None;
        }
        let (cores, is_reading) =
            (self.worker.budgets.capacity.threads, !pending.reading.is_empty());
        pending.store_waits.update(self.timer.collected(), cores, is_reading)
    }

    /// The member's current state, with all that the leader of `session` has not acknowledged.
    fn report(&self, session: &LeaderSession) -> Report {
        self.stop_if_scratch_hangs();
        let (budgets, owner) = (&self.worker.budgets, self.owner());
        let held_elements = owner.map_or(0, |owner| owner.held_elements());
        let scratch_fault = budgets.scratch_fault();
        let is_behind_another_job = self.gate.is_behind_another_job()
            || budgets.cpu_permits.is_held_ahead_of(&self.priority);
        let mut pending = self.report_state.pending();
        pending.core_s += self.timer.collect();
        let reads = StoreWatch::current().map_or(0.0, |watch| watch.reads());
        let decoded_bytes = pending.costs.bytes_read;
        let store_use = StoreUse {
            is_fetching: is_behind_another_job
                || self.gate.has_read_within(self.worker.timeouts.rpc()),
            mostly_waits: self.mostly_waits_for_store(&mut pending),
            is_store_bound: self.gate.is_store_bound(),
            reads,
            read_time: pending.read_clock.update(decoded_bytes, reads),
        };
        let ahead =
            self.roles.get().map_or(0, |(reader, _)| reader.batches_ahead(&pending.reading));
        let usual_reads = self.attempt.sizing.batches_in_hand(budgets.capacity);
        let undelivered = self.roles.get().map(|(reader, _)| reader.undelivered_batches());
        let scratch_bytes =
            if scratch_fault.is_some() { 0 } else { budgets.scratch_cache.available_bytes() };
        let links = self.report_state.links.compare();
        let placed_at = self.started_at - self.worker.timeouts.rpc();
        Report {
            attempt: self.attempt.id,
            node: self.worker.me.id,
            member: self.number,
            sequence: self.reports.fetch_add(1, Relaxed),
            term: session.term,
            routes_version: session.routes_version,
            inventory_round: session.inventory_round,
            read_before: session.read_before.clone(),
            inventory: session.unacknowledged_inventory.clone(),
            needs_inventory: pending.needs_inventory,
            receipts: pending.receipts[session.acknowledged_receipts..].to_vec(),
            space: owner.map(|_| {
                let memory_bytes = budgets.memory.free() + self.worker.log_memory.used();
                let free = ShardSpace { scratch_bytes, memory_bytes };
                let free = if pending.is_leaving { ShardSpace::default() } else { free };
                self.attempt.sizing.space_in(free, budgets.capacity)
            }),
            threads: budgets.capacity.threads,
            attempts: self.worker.attempts.load(Relaxed),
            throughput: self.worker.throughput.get(),
            reading: pending.reading.clone(),
            delivering: &undelivered.unwrap_or_default() - &pending.reading,
            keeps_all: self.roles.get().is_none_or(|(reader, _)| reader.keeps_all()),
            wants_reads: if pending.is_leaving { 0 } else { usual_reads + ahead },
            is_leaving: pending.is_leaving,
            has_checkpoint: pending.has_checkpoint,
            attempt_age: self
                .checkpointer
                .get()
                .map_or(Duration::ZERO, |saver| saver.attempt_age()),
            cannot_reach: pending.cannot_reach.clone(),
            error: pending.error.as_ref().or(pending.transient_error.as_ref()).cloned(),
            space_fault: scratch_fault.or_else(|| self.worker.stuck_memory.fault_since(placed_at)),
            waiting_for: pending.waiting_for(is_behind_another_job),
            is_behind_another_job,
            store_use,
            held_elements,
            busy: self.report_state.busy.elapsed().max(links.usual),
            owning: self.report_state.owning.elapsed(),
            slowest_owner: links.slowest,
            costs: pending.costs,
            cache_hits: pending.cache_hits,
            core_s: pending.core_s,
        }
    }

    /// Applies the leader's `response` to the `acknowledged` report.
    async fn apply_response(
        &self,
        leader: &Peer,
        session: &mut LeaderSession,
        acknowledged: &Report,
        response: ReportResponse,
    ) {
        // If the job's next sub-shuffle shared the store with these last batches, both would end their
        // reading together, and then leave the store idle while they write (journal 4241).
        let keeps_store = self.writes_much
            && response.read_state == ReadState::Draining
            && !acknowledged.reading.is_empty()
            && acknowledged.store_use.is_fetching;
        self.set_read_state(
            session,
            if keeps_store { ReadState::Reading } else { response.read_state },
        );
        if let Some(is_store_bound) = response.mostly_waits_for_store {
            self.gate.set_store_bound(is_store_bound);
        }
        if let Some(throughput) = response.throughput {
            self.worker.throughput.set(throughput);
        }
        if response.term != session.term {
            let read_before = self.batches_read.lock().clone();
            *session =
                LeaderSession { term: response.term, read_before, ..LeaderSession::default() };
            return self.take_inventory(leader, session, None).await;
        }
        (session.unacknowledged_inventory, session.read_before) = Default::default();
        session.acknowledged_receipts += acknowledged.receipts.len();
        self.report_state
            .pending()
            .cannot_reach
            .retain(|node| !acknowledged.cannot_reach.contains(node));

        let Some((reader, _)) = self.roles.get() else { return };
        self.checkpointer.get().inspect(|saver| saver.on_response(response.checkpoints));
        if let Some(routes) = response.routes {
            session.routes_version = routes.version;
            let owners = routes.ownerships.iter().map(|ownership| ownership.owner.id);
            self.report_state.links.follow(owners.filter(|&owner| owner != self.worker.me.id));
            reader.follow(routes);
            self.report_state.changed.notify_one();
        }
        for read in response.reads {
            self.batches_read.lock().insert(read.batch);
            reader.start(read);
        }
        if let Some(owned) = response.owned {
            self.take_inventory(leader, session, Some(owned)).await;
        }
    }

    /// Has the owner hold just these `shards`, if they are given, and list what it holds and lacks.
    async fn take_inventory(
        &self,
        leader: &Peer,
        session: &mut LeaderSession,
        shards: Option<RoutingTable>,
    ) {
        let round = shards.as_ref().map_or(0, |shards| shards.version);
        self.report_state.pending().needs_inventory = false;
        let taking_inventory = async {
            let Some(owner) = self.owner().cloned() else { return Inventory::default() };
            if let Some((shards, checkpointer)) = shards.zip(self.checkpointer.get()) {
                Box::pin(owner.make_room_for(&shards)).await;
                let owner = owner.clone();
                // Most rounds bring no shard, and then wait for a busy owner's cores only once (journal 2123).
                let follow = move || {
                    let new_shards = owner.follow(&shards);
                    (new_shards.is_empty().then(|| owner.inventory()), new_shards)
                };
                let (inventory, new_shards) = self.scope.blocking(follow).await;
                if let Some(inventory) = inventory {
                    return inventory;
                }
                Box::pin(checkpointer.restore(leader, new_shards)).await;
            }
            self.scope.blocking(move || owner.inventory()).await
        };
        let inventory = tokio::select! {
            biased;
            inventory = taking_inventory => inventory,
            never = self.keep_alive(leader, session) => match never {},
        };
        (session.inventory_round, session.unacknowledged_inventory) = (round, Some(inventory));
        self.report_state.changed.notify_one();
    }

    /// A report that is too large for a message would be refused for ever, so it fails the job.
    fn on_failed_report(&self, leader: &Peer, error: &io::Error) {
        self.worker.note_failure(leader.id, error);
        if error.kind() == io::ErrorKind::InvalidInput {
            let problem = format!(
                "a node cannot report on {}: {error}\n  Ask for larger tiles, or select less.",
                self.attempt.task.sub_shuffle.label
            );
            self.fatal_error.get_or_init(|| Failure::new(FailureKind::Other, problem));
            self.worker.status_changed.notify_one();
        }
    }

    /// Keeps reporting while an inventory waits for a slow disk, so that the leader does not take
    /// this member for failed. It asks for no batches, and ignores the responses.
    async fn keep_alive(&self, leader: &Peer, session: &LeaderSession) -> Infallible {
        loop {
            tokio::time::sleep(self.worker.timeouts.inventory_keepalive_interval()).await;
            let report = Report { wants_reads: 0, ..self.report(session) };
            report.call(self.scope.host(), &leader.address, self.worker.timeouts.rpc()).await.ok();
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.worker.attempts.fetch_sub(1, Relaxed);
        self.gate.set_state(ReadState::Idle);
    }
}
