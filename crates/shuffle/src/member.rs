//! One node's part in one attempt: a reader and an owner, reporting to whoever leads.

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridshift_timing::{Activity, Timer};
use gridshift_tuning::tuning;
use tokio::{sync::watch, time::timeout};

use crate::{
    Assignment, Attempt, Bells, Peer, Probe, Question, Scope, Space, Wait,
    budget::Rank,
    desk::Desk,
    outbox::Outbox,
    owner::Owner,
    protocol::{Audit, Listen, Orders, Outlook, Report, Routes},
    reader::Reader,
    site::Site,
};

pub(crate) struct Member {
    site: Arc<Site>,
    scope: Scope,
    attempt: Arc<Attempt>,
    /// Tells this member from an earlier one on the same node.
    number: u64,
    reports: AtomicU64,
    rank: Rank,
    /// With its epoch, since one node may lead twice.
    leader: watch::Sender<(Peer, u32)>,
    outbox: Arc<Outbox>,
    timer: Timer,
    /// Set once the rations are reserved.
    roles: OnceLock<(Arc<Reader>, Arc<Owner>)>,
}

/// What the present leader has been told.
#[derive(Default)]
struct Conversation {
    term: u64,
    edition: u64,
    unheard_audit: Option<Audit>,
    receipts_heard: usize,
}

impl Member {
    /// The leader that this member reports to.
    pub fn leader(&self) -> Peer {
        self.leader.borrow().0.clone()
    }

    pub fn start(
        site: Arc<Site>,
        scope: Scope,
        attempt: Arc<Attempt>,
        assignment: &Assignment,
    ) -> Arc<Self> {
        let member = Arc::new(Self {
            number: scope.host().random(),
            leader: watch::Sender::new((assignment.leader.clone(), assignment.epoch)),
            reports: AtomicU64::new(1),
            rank: Rank::new(attempt.job, assignment.rank),
            outbox: Arc::default(),
            timer: site.timer(&attempt, &attempt.task.sub_shuffle.label),
            roles: OnceLock::new(),
            site,
            scope,
            attempt,
        });
        member.reassign(assignment);
        member.scope.spawn(member.clone().set_up());
        member.scope.spawn(member.clone().serve());
        member
    }

    pub fn reassign(&self, assignment: &Assignment) {
        if self.rank.get() != assignment.rank {
            self.rank.set(assignment.rank);
            self.site.budgets.precedence.reconsider();
        }
        let leader = (assignment.leader.clone(), assignment.epoch);
        self.leader.send_if_modified(|now| std::mem::replace(now, leader) != *now);
    }

    pub fn owner(&self) -> Option<&Arc<Owner>> {
        self.roles.get().map(|(_, owner)| owner)
    }

    /// Takes up the two roles, and from then on gives way to members that wait for their rations.
    async fn set_up(self: Arc<Self>) {
        let Self { site, scope, rank, outbox, attempt, .. } = &*self;
        let desk = Desk::set_up(
            site.clone(),
            scope.clone(),
            rank.clone(),
            outbox.clone(),
            self.timer.clone(),
            attempt.clone(),
        );
        let desk = match outbox.wait(Wait::Memory, desk).await {
            Ok(desk) => Arc::new(desk),
            Err(error) => return outbox.give_up(error),
        };
        let owner = Arc::new(Owner::new(desk.clone()));
        let (reader, _) =
            self.roles.get_or_init(|| (Arc::new(Reader::new(desk, owner.clone())), owner.clone()));
        outbox.news.notify_one();
        loop {
            tokio::time::sleep(tuning().memory.pressure_poll_interval).await;
            if site.budgets.memory.is_claimed() {
                reader.make_way();
                let (owner, timer) = (owner.clone(), self.timer.clone());
                scope.blocking(move || timer.run(Activity::Spill, || owner.make_way())).await;
            }
        }
    }

    /// Talks to one leader after another.
    async fn serve(self: Arc<Self>) {
        let mut leaders = self.leader.subscribe();
        loop {
            let (leader, _) = leaders.borrow_and_update().clone();
            let listen = Listen { attempt: self.attempt.id, node: self.site.me.id };
            let bell = Bells::relay(self.scope.host(), &leader.address, listen, &self.outbox.news);
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                never = self.converse(&leader) => match never {},
                never = bell => match never {},
            }
        }
    }

    async fn converse(&self, leader: &Peer) -> Infallible {
        let (host, timeouts) = (self.scope.host(), self.site.timeouts);
        // Every call costs the leader, so a member that has nothing to say says it seldom.
        let beat = timeouts.report_interval();
        let (mut conversation, mut retry_after) =
            (Conversation::default(), timeouts.min_report_backoff());
        let mut hears = true;
        loop {
            let exchange = async {
                if !hears {
                    Probe.ask(host, &leader.address, timeouts.rpc()).await?;
                }
                let report = self.report(&conversation);
                let orders = report.ask(host, &leader.address, timeouts.rpc()).await?;
                Ok(orders.map(|orders| (report, orders)))
            };
            let answer = exchange.await;
            hears = answer.is_ok();
            match answer {
                Ok(Some((report, orders))) => {
                    let is_resting = orders.outlook == Outlook::Reads
                        && orders.reads.is_empty()
                        && report.reading.is_empty();
                    let beat =
                        if is_resting { timeouts.idle_reader_report_interval() } else { beat };
                    self.obey(leader, &mut conversation, &report, orders).await;
                    retry_after = timeouts.min_report_backoff();
                    timeout(beat, self.outbox.news.notified()).await.ok();
                }
                // The leader may simply not have heard of its appointment yet.
                refusal => {
                    self.expect(Outlook::Nothing);
                    if let Err(error) = refusal {
                        self.site.note_failure(leader.id, &error);
                    }
                    tokio::time::sleep(retry_after).await;
                    retry_after = (retry_after * 2).min(timeouts.max_report_backoff());
                }
            }
        }
    }

    /// Tells the node's other attempts what to give way to.
    fn expect(&self, outlook: Outlook) {
        let (precedence, id) = (&self.site.budgets.precedence, self.attempt.id);
        match outlook {
            Outlook::Reads => precedence.reads(id, &self.rank),
            Outlook::Finishing => precedence.finishes(id),
            Outlook::Nothing => precedence.waive(id),
        }
    }

    fn report(&self, conversation: &Conversation) -> Report {
        let (budgets, owner) = (&self.site.budgets, self.owner());
        let held_elements = owner.map_or(0, |owner| owner.held_elements());
        let scratch_fault = budgets.scratch_fault();
        let is_behind_another_job = budgets.precedence.is_behind_another_job(&self.rank)
            || budgets.turns.is_held_ahead_of(&self.rank);
        let mut notes = self.outbox.notes();
        notes.core_s += self.timer.collect();
        let ahead = self.roles.get().map_or(0, |(reader, _)| reader.batches_ahead(&notes.reading));
        let scratch_bytes = if scratch_fault.is_some() { 0 } else { budgets.scratch.free() };
        Report {
            attempt: self.attempt.id,
            node: self.site.me.id,
            member: self.number,
            sequence: self.reports.fetch_add(1, Relaxed),
            term: conversation.term,
            edition: conversation.edition,
            audit: conversation.unheard_audit.clone(),
            needs_audit: notes.needs_audit,
            receipts: notes.receipts[conversation.receipts_heard..].to_vec(),
            space: owner.map(|_| {
                let free = Space { scratch_bytes, memory_bytes: budgets.memory.free() };
                self.attempt.sizing.space_in(free, budgets.capacity)
            }),
            threads: budgets.capacity.threads,
            speed: self.site.repute.speed(),
            reading: notes.reading.clone(),
            wants_reads: budgets.capacity.flights() + 1 + ahead + notes.held_back.len() as u32,
            cannot_reach: notes.cannot_reach.clone(),
            trouble: notes.trouble.clone(),
            scratch_fault,
            waiting_for: notes.waiting_for(is_behind_another_job),
            held_elements,
            held_up_by: self.site.drag.culprits(),
            costs: notes.costs,
            core_s: notes.core_s,
        }
    }

    async fn obey(
        &self,
        leader: &Peer,
        conversation: &mut Conversation,
        heard: &Report,
        orders: Orders,
    ) {
        self.expect(orders.outlook);
        if let Some(speed) = orders.speed {
            self.site.repute.learn(speed);
        }
        if orders.term != conversation.term {
            *conversation = Conversation { term: orders.term, ..Conversation::default() };
            return self.audit(leader, conversation, None).await;
        }
        conversation.unheard_audit = None;
        conversation.receipts_heard += heard.receipts.len();
        self.outbox.notes().cannot_reach.retain(|node| !heard.cannot_reach.contains(node));

        let Some((reader, _)) = self.roles.get() else { return };
        if let Some(routes) = orders.routes {
            conversation.edition = routes.edition;
            reader.follow(routes.clone());
            self.audit(leader, conversation, Some(routes)).await;
        }
        for read in orders.reads {
            reader.start(read);
        }
    }

    async fn audit(
        &self,
        leader: &Peer,
        conversation: &mut Conversation,
        routes: Option<Arc<Routes>>,
    ) {
        self.outbox.notes().needs_audit = false;
        let auditing = async {
            let Some(owner) = self.owner().cloned() else { return Audit::default() };
            let follow_and_audit = move || {
                if let Some(routes) = &routes {
                    owner.follow(routes);
                }
                owner.audit()
            };
            self.scope.blocking(follow_and_audit).await
        };
        let audit = tokio::select! {
            biased;
            audit = auditing => audit,
            never = self.stay_in_touch(leader, conversation) => match never {},
        };
        conversation.unheard_audit = Some(audit);
        self.outbox.news.notify_one();
    }

    /// Adopting and letting go of shards may wait for a slow disk. That must not look like silence.
    async fn stay_in_touch(&self, leader: &Peer, conversation: &Conversation) -> Infallible {
        loop {
            tokio::time::sleep(self.site.timeouts.inventory_keepalive_interval()).await;
            let report = Report { wants_reads: 0, ..self.report(conversation) };
            report.ask(self.scope.host(), &leader.address, self.site.timeouts.rpc()).await.ok();
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.expect(Outlook::Nothing);
    }
}
