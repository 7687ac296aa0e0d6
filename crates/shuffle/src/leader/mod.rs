//! The leader's decisions, as a state machine.
//!
//! ```text
//!   gather ──► deal, audit ──► read what is lacking ──► all staged
//!                   ▲                    │
//!                   └────────────────────┘  reads have ended, or an owner or a shard is lost
//! ```
//!
//! The leader remembers nothing that it cannot ask for again: owners are the truth about what they
//! hold. So the first read, a later pass, a repair and a change of leader are all this one loop.
//! Its two halves are in `tenures` (who owns what) and `reads` (who reads what).

mod copy;
mod deal;
mod inputs;
mod outcome;
mod poison;
mod premises;
mod reads;
mod roster;
mod tenures;
mod term;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_events::Event;
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use gridshift_tuning::{Timeouts, tuning};
use tokio::time::Instant;

pub(crate) use self::term::Term;
use self::{deal::Weight, poison::PoisonTracker, roster::Roster, tenures::Pass};
pub use self::{
    outcome::{Leadership, Outcome, Progress},
    premises::Rereading,
};
use crate::{
    NodeId, Peer, Wait,
    protocol::{Lack, Orders, Outlook, Report, Routes, Tenure},
    receipts::Receipt,
};

/// What the leader wants done.
#[derive(Debug, PartialEq)]
enum Action {
    /// Have everyone report now.
    Ring,
    /// Every input has been read.
    Drained,
    /// These are the receipts of all shards, in order.
    Seal(Vec<Receipt>),
    /// The job cannot succeed.
    Fail(String),
    /// Reading one of these batches kills nodes.
    Poisoned(Vec<u32>),
    /// This gang cannot do it.
    Stall(String),
    /// This leader cannot do it.
    Resign,
}

enum Phase {
    /// Waiting to hear what everyone holds.
    Gathering {
        since: Instant,
    },
    /// Waiting to hear what every owner lacks. Those batches were in flight when it began.
    Auditing {
        in_flight: BTreeSet<u32>,
        is_after_loss: bool,
    },
    /// Handing out batches. Unless `settled`, another audit follows.
    Reading {
        queue: BTreeSet<u32>,
        lacks: Vec<Lack>,
        /// Batches that were in flight at a loss, and so may miss the heirs. They are audited as
        /// soon as they have landed, or they would need a round of their own at the end.
        strays: BTreeSet<u32>,
        settled: bool,
    },
    Ended,
}

struct Leader {
    term: u64,
    timeouts: Timeouts,
    may_resign: bool,
    weights: Vec<Weight>,
    roster: Roster,
    phase: Phase,
    /// The shards that are owned and not yet staged.
    tenures: Vec<Tenure>,
    tenures_made: u64,
    /// What members were last told.
    routes: Arc<Routes>,
    /// `routes` is out of date, or an owner asks for an audit.
    stale: bool,
    /// Something has been lost, a shard or an earlier leader, so reads from now on are repairs.
    repairing: bool,
    receipts: BTreeMap<u32, Receipt>,
    /// Shards whose cut-offs proved too high. They are sent every value next time.
    missed: BTreeSet<u32>,
    /// Of every member that there ever was.
    costs: BTreeMap<u64, Costs>,
    poison: PoisonTracker,
    /// The cores of every member that there ever was, and what they have spent their time on.
    core_s: BTreeMap<u64, (u32, Breakdown)>,
    pass: Pass,
    actions: Vec<Action>,
}

impl Leader {
    fn new(
        now: Instant,
        me: NodeId,
        term: u64,
        timeouts: Timeouts,
        epoch: u32,
        weights: Vec<Weight>,
        poison: PoisonTracker,
    ) -> Self {
        Self {
            term,
            timeouts,
            may_resign: epoch < tuning().gang.max_leader_resignations,
            weights,
            roster: Roster::new(now, me, timeouts),
            phase: Phase::Gathering { since: now },
            tenures: Vec::new(),
            tenures_made: 0,
            routes: Arc::default(),
            stale: false,
            repairing: epoch > 0,
            receipts: BTreeMap::new(),
            missed: BTreeSet::new(),
            costs: BTreeMap::new(),
            poison,
            core_s: BTreeMap::new(),
            pass: Pass::new(now, 0),
            actions: Vec::new(),
        }
    }

    fn on_gang(&mut self, now: Instant, gang: &[Peer]) {
        let gone = self.roster.seats().iter().filter(|seat| !gang.contains(&seat.peer));
        for &batch in gone.filter(|seat| !seat.is_leaving).flat_map(|seat| seat.reading.keys()) {
            Event::ReaderCrashed { batch }.emit();
            self.poison.charge(batch);
        }
        if let Some(batches) = self.poison.poisoned() {
            self.end(Action::Poisoned(batches));
        }
        self.roster.set_gang(now, gang);
        self.advance(now);
    }

    /// The member `node` is about to exit cleanly.
    fn on_leaving(&mut self, node: NodeId) {
        if let Some(seat) = self.roster.seat(node) {
            seat.is_leaving = true;
        }
    }

    fn on_report(&mut self, now: Instant, mut report: Report) -> Option<Orders> {
        let (node, edition) = (report.node, report.edition);
        let last = self.roster.seat(node)?.report.as_ref();
        let mut orders = Orders { term: self.term, ..Orders::default() };
        if report.term != self.term {
            return Some(orders);
        }
        if last.is_some_and(|last| last.member == report.member && last.sequence > report.sequence)
        {
            return None;
        }

        if let Some(trouble) = report.trouble.take_if(|trouble| !trouble.local) {
            self.end(Action::Fail(trouble.message));
        }
        // A member that starts over while it owns shards may have lost them.
        let started_over = edition == 0 && report.audit.is_some() && self.owners().contains(&node);
        self.stale |= started_over || report.needs_audit && edition == self.routes.edition;
        self.missed.extend(report.audit.iter().flat_map(|audit| &audit.missed));
        self.costs.insert(report.member, report.costs);
        self.core_s.insert(report.member, (report.threads, report.core_s));
        self.take_receipts(std::mem::take(&mut report.receipts));
        self.roster.hear(now, report);
        self.advance(now);

        orders.routes = (edition != self.routes.edition).then(|| self.routes.clone());
        if !self.is_behind(node) {
            orders.reads = self.hand_out(now, node);
        }
        orders.speed = self.speed_of(node);
        let may_read = self.roster.seat(node).is_some_and(|seat| seat.may_read());
        orders.outlook = match &self.phase {
            Phase::Reading { queue, .. } if may_read && !queue.is_empty() => Outlook::Reads,
            Phase::Ended => Outlook::Nothing,
            _ => Outlook::Finishing,
        };
        Some(orders)
    }

    fn on_tick(&mut self, now: Instant) {
        self.roster.tick(now);
        if self.may_resign && self.roster.is_isolated() {
            return self.end(Action::Resign);
        }
        // The more its owner holds, the longer a hold-up is borne: it may be a spell of spilling.
        // Readers take up to a silence to notice one, and a short pass has no more time to spare.
        let patience = (now - self.pass.held_since).saturating_sub(self.timeouts.peer())
            / tuning().gang.straggler_patience_divisor;
        if let Some(slow) = self.roster.lasting(self.roster.bottleneck(), patience) {
            self.roster.slow = Some(slow);
            if self.progress().done < tuning().gang.max_reassigned_progress_share {
                self.roster.bench_as_slow(slow);
            }
        }
        let owners = self.owners();
        match &self.phase {
            Phase::Reading { queue, settled: false, .. } if queue.is_empty() => {
                self.roster.give_up_on_late_reads(now);
            }
            Phase::Reading { settled: true, .. } => self.bench_late_finishers(now, &owners),
            _ => {}
        }
        self.advance(now);
    }

    /// Takes every step that has become possible.
    fn advance(&mut self, now: Instant) {
        if matches!(self.phase, Phase::Ended) {
            return;
        }
        self.roster.settle_accusations(now, &self.owners());
        let fit: BTreeSet<_> = self.roster.fit().map(|seat| seat.peer.id).collect();
        self.stale |= self.tenures.extract_if(.., |t| !fit.contains(&t.owner.id)).count() > 0;

        if self.receipts.len() == self.weights.len() {
            return self.end(Action::Seal(self.receipts.values().cloned().collect()));
        }
        if let Some(trouble) = self.roster.hopeless() {
            return self.end(Action::Stall(trouble.to_owned()));
        }
        match &self.phase {
            Phase::Gathering { since } => {
                if now - *since > self.timeouts.peer()
                    || self.roster.fit().all(roster::Seat::is_ready)
                {
                    self.inherit();
                    self.begin_audit(now);
                }
            }
            _ if self.stale => self.begin_audit(now),
            Phase::Auditing { .. } => self.conclude_audit(now),
            Phase::Reading { .. } if self.tenures.is_empty() => self.next_pass(now),
            Phase::Reading { queue, strays, settled: false, .. } => {
                let is_drained = queue.is_empty() && self.roster.in_flight().next().is_none();
                let have_landed = || !self.roster.in_flight().any(|batch| strays.contains(&batch));
                if is_drained || !queue.is_empty() && !strays.is_empty() && have_landed() {
                    self.begin_audit(now);
                }
            }
            Phase::Reading { .. } | Phase::Ended => {}
        }
    }

    fn end(&mut self, action: Action) {
        if !matches!(std::mem::replace(&mut self.phase, Phase::Ended), Phase::Ended) {
            self.actions.extend([action, Action::Ring]);
        }
    }

    fn progress(&self) -> Progress {
        let reports = || self.roster.fit().filter_map(|seat| seat.report.as_ref());
        let held: u64 = reports().map(|report| report.held_elements).sum();
        let all: u64 = self.weights.iter().map(|weight| weight.elements).sum();
        let starved = matches!(self.phase, Phase::Reading { .. }) && self.tenures.is_empty();
        let waits = reports().filter_map(|report| report.waiting_for);
        let mut costs = Costs::default();
        self.costs.values().for_each(|&member| costs += member);
        Progress {
            done: ((self.elements(self.receipts.keys()) + held) as f64 / all.max(1) as f64)
                .min(1.0),
            waiting_for: waits.min().or(starved.then_some(Wait::Scratch)),
            costs,
            core_s: Breakdown::of_gang(self.core_s.values().copied()),
            is_committing: matches!(self.phase, Phase::Ended),
            slow: self.roster.slow,
        }
    }
}
