//! One node's part in one attempt: a reader and an owner, reporting to whoever leads.

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridshift_runtime::{LongPolls, Peer, Priority, Probe, Rpc, Scope};
use gridshift_timing::{Activity, Timer};
use gridshift_tuning::tuning;
use tokio::{sync::watch, time::timeout};

use crate::{
    Assignment, Attempt, ShardSpace, Wait,
    owner::Owner,
    reader::Reader,
    wire::{Inventory, PollLeader, ReadState, Report, ReportResponse, RoutingTable},
    worker::{AttemptContext, ReportState, WorkerContext},
};

pub(crate) struct Member {
    worker: Arc<WorkerContext>,
    scope: Scope,
    attempt: Arc<Attempt>,
    /// Tells this member from an earlier one on the same node.
    number: u64,
    reports: AtomicU64,
    priority: Priority,
    /// With its epoch, since one node may lead twice.
    leader: watch::Sender<(Peer, u32)>,
    report_state: Arc<ReportState>,
    timer: Timer,
    /// Set once the minimum reservation are reserved.
    roles: OnceLock<(Arc<Reader>, Arc<Owner>)>,
}

/// What the present leader has been told.
#[derive(Default)]
struct Conversation {
    term: u64,
    routes_version: u64,
    unheard_audit: Option<Inventory>,
    receipts_heard: usize,
}

impl Member {
    /// The leader that this member reports to.
    pub fn leader(&self) -> Peer {
        self.leader.borrow().0.clone()
    }

    pub fn start(
        worker: Arc<WorkerContext>,
        scope: Scope,
        attempt: Arc<Attempt>,
        assignment: &Assignment,
    ) -> Arc<Self> {
        let member = Arc::new(Self {
            number: scope.host().random(),
            leader: watch::Sender::new((assignment.leader.clone(), assignment.epoch)),
            reports: AtomicU64::new(1),
            priority: Priority::new(attempt.job, assignment.priority),
            report_state: Arc::default(),
            timer: worker.timer(&attempt, &attempt.task.sub_shuffle.label),
            roles: OnceLock::new(),
            worker,
            scope,
            attempt,
        });
        member.reassign(assignment);
        member.scope.spawn(member.clone().set_up());
        member.scope.spawn(member.clone().serve());
        member
    }

    pub fn reassign(&self, assignment: &Assignment) {
        if self.priority.get() != assignment.priority {
            self.priority.set(assignment.priority);
            self.worker.budgets.priority_gate.recheck();
        }
        let leader = (assignment.leader.clone(), assignment.epoch);
        self.leader.send_if_modified(|now| std::mem::replace(now, leader) != *now);
    }

    pub fn owner(&self) -> Option<&Arc<Owner>> {
        self.roles.get().map(|(_, owner)| owner)
    }

    /// Takes up the two roles, and from then on gives way to members that wait for their minimum reservation.
    async fn set_up(self: Arc<Self>) {
        let Self { worker, scope, priority, report_state, attempt, .. } = &*self;
        let context = AttemptContext::set_up(
            worker.clone(),
            scope.clone(),
            priority.clone(),
            report_state.clone(),
            self.timer.clone(),
            attempt.clone(),
        );
        let context = match report_state.wait(Wait::Memory, context).await {
            Ok(context) => Arc::new(context),
            Err(error) => return report_state.fail(error),
        };
        let owner = Arc::new(Owner::new(context.clone()));
        let (reader, _) = self
            .roles
            .get_or_init(|| (Arc::new(Reader::new(context, owner.clone())), owner.clone()));
        report_state.news.notify_one();
        loop {
            tokio::time::sleep(tuning().memory.pressure_poll_interval).await;
            if worker.budgets.memory.is_under_pressure() {
                reader.reclaim_memory();
                let (owner, timer) = (owner.clone(), self.timer.clone());
                scope.blocking(move || timer.run(Activity::Spill, || owner.reclaim_memory())).await;
            }
        }
    }

    /// Talks to one leader after another.
    async fn serve(self: Arc<Self>) {
        let mut leaders = self.leader.subscribe();
        loop {
            let (leader, _) = leaders.borrow_and_update().clone();
            let listen = PollLeader { attempt: self.attempt.id, node: self.worker.me.id };
            let bell = LongPolls::poll(
                self.scope.host(),
                &leader.address,
                listen,
                &self.report_state.news,
            );
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                never = self.converse(&leader) => match never {},
                never = bell => match never {},
            }
        }
    }

    async fn converse(&self, leader: &Peer) -> Infallible {
        let (host, timeouts) = (self.scope.host(), self.worker.timeouts);
        // Every call costs the leader, so a member that has nothing to say says it seldom.
        let beat = timeouts.report_interval();
        let (mut conversation, mut retry_after) =
            (Conversation::default(), timeouts.min_report_backoff());
        let mut hears = true;
        loop {
            let exchange = async {
                if !hears {
                    Probe.call(host, &leader.address, timeouts.rpc()).await?;
                }
                let report = self.report(&conversation);
                let response = report.call(host, &leader.address, timeouts.rpc()).await?;
                Ok(response.map(|response| (report, response)))
            };
            let answer = exchange.await;
            hears = answer.is_ok();
            match answer {
                Ok(Some((report, response))) => {
                    let is_resting = response.read_state == ReadState::Reads
                        && response.reads.is_empty()
                        && report.reading.is_empty();
                    let beat =
                        if is_resting { timeouts.idle_reader_report_interval() } else { beat };
                    self.obey(leader, &mut conversation, &report, response).await;
                    retry_after = timeouts.min_report_backoff();
                    timeout(beat, self.report_state.news.notified()).await.ok();
                }
                // The leader may simply not have heard of its appointment yet.
                refusal => {
                    self.expect(ReadState::Nothing);
                    if let Err(error) = refusal {
                        self.worker.note_failure(leader.id, &error);
                    }
                    tokio::time::sleep(retry_after).await;
                    retry_after = (retry_after * 2).min(timeouts.max_report_backoff());
                }
            }
        }
    }

    /// Tells the node's other attempts what to give way to.
    fn expect(&self, read_state: ReadState) {
        let (priority_gate, id) = (&self.worker.budgets.priority_gate, self.attempt.id);
        match read_state {
            ReadState::Reads => priority_gate.set_reading(id, &self.priority),
            ReadState::Finishing => priority_gate.set_finishing(id),
            ReadState::Nothing => priority_gate.remove(id),
        }
    }

    fn report(&self, conversation: &Conversation) -> Report {
        let (budgets, owner) = (&self.worker.budgets, self.owner());
        let held_elements = owner.map_or(0, |owner| owner.held_elements());
        let scratch_fault = budgets.scratch_fault();
        let is_behind_another_job = budgets.priority_gate.is_behind_another_job(&self.priority)
            || budgets.cpu_permits.is_held_ahead_of(&self.priority);
        let mut pending = self.report_state.pending();
        pending.core_s += self.timer.collect();
        let ahead =
            self.roles.get().map_or(0, |(reader, _)| reader.batches_ahead(&pending.reading));
        let scratch_bytes = if scratch_fault.is_some() { 0 } else { budgets.scratch.free() };
        Report {
            attempt: self.attempt.id,
            node: self.worker.me.id,
            member: self.number,
            sequence: self.reports.fetch_add(1, Relaxed),
            term: conversation.term,
            routes_version: conversation.routes_version,
            inventory: conversation.unheard_audit.clone(),
            needs_inventory: pending.needs_inventory,
            receipts: pending.receipts[conversation.receipts_heard..].to_vec(),
            space: owner.map(|_| {
                let free = ShardSpace { scratch_bytes, memory_bytes: budgets.memory.free() };
                self.attempt.sizing.space_in(free, budgets.capacity)
            }),
            threads: budgets.capacity.threads,
            speed: self.worker.throughput.speed(),
            reading: pending.reading.clone(),
            wants_reads: budgets.capacity.batches_in_flight()
                + 1
                + ahead
                + pending.held_back.len() as u32,
            cannot_reach: pending.cannot_reach.clone(),
            error: pending.error.clone(),
            scratch_fault,
            waiting_for: pending.waiting_for(is_behind_another_job),
            held_elements,
            held_up_by: self.worker.stragglers.culprits(),
            costs: pending.costs,
            core_s: pending.core_s,
        }
    }

    async fn obey(
        &self,
        leader: &Peer,
        conversation: &mut Conversation,
        heard: &Report,
        response: ReportResponse,
    ) {
        self.expect(response.read_state);
        if let Some(speed) = response.speed {
            self.worker.throughput.learn(speed);
        }
        if response.term != conversation.term {
            *conversation = Conversation { term: response.term, ..Conversation::default() };
            return self.inventory(leader, conversation, None).await;
        }
        conversation.unheard_audit = None;
        conversation.receipts_heard += heard.receipts.len();
        self.report_state.pending().cannot_reach.retain(|node| !heard.cannot_reach.contains(node));

        let Some((reader, _)) = self.roles.get() else { return };
        if let Some(routes) = response.routes {
            conversation.routes_version = routes.routes_version;
            reader.follow(routes.clone());
            self.inventory(leader, conversation, Some(routes)).await;
        }
        for read in response.reads {
            reader.start(read);
        }
    }

    async fn inventory(
        &self,
        leader: &Peer,
        conversation: &mut Conversation,
        routes: Option<Arc<RoutingTable>>,
    ) {
        self.report_state.pending().needs_inventory = false;
        let auditing = async {
            let Some(owner) = self.owner().cloned() else { return Inventory::default() };
            let follow_and_audit = move || {
                if let Some(routes) = &routes {
                    owner.follow(routes);
                }
                owner.inventory()
            };
            self.scope.blocking(follow_and_audit).await
        };
        let inventory = tokio::select! {
            biased;
            inventory = auditing => inventory,
            never = self.stay_in_touch(leader, conversation) => match never {},
        };
        conversation.unheard_audit = Some(inventory);
        self.report_state.news.notify_one();
    }

    /// Adopting and letting go of shards may wait for a slow disk. That must not look like silence.
    async fn stay_in_touch(&self, leader: &Peer, conversation: &Conversation) -> Infallible {
        loop {
            tokio::time::sleep(self.worker.timeouts.inventory_keepalive_interval()).await;
            let report = Report { wants_reads: 0, ..self.report(conversation) };
            report.call(self.scope.host(), &leader.address, self.worker.timeouts.rpc()).await.ok();
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.expect(ReadState::Nothing);
    }
}
