//! The leader's decisions, as a state machine.
//!
//! ```text
//!   gather ──► deal, inventory ──► read what is lacking ──► all staged
//!                   ▲                    │
//!                   └────────────────────┘  reads have ended, or an owner or a shard is lost
//! ```
//!
//! The leader remembers nothing that it cannot ask for again: owners are the truth about what they
//! hold. So the first read, a later pass, a repair and a change of leader are all this one loop.
//! Its two halves are in `ownerships` (who owns what) and `reads` (who reads what).

mod assign;
mod members;
mod ownership;
mod reads;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_events::Event;
use gridshift_runtime::{NodeId, Peer};
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use gridshift_tuning::{Timeouts, tuning};
use tokio::time::Instant;

pub(super) use self::assign::ShardSize;
use self::{members::Members, ownership::Pass};
use super::Progress;
use crate::{
    Wait,
    health::PoisonTracker,
    receipts::Receipt,
    wire::{MissingBatches, Ownership, ReadState, Report, ReportResponse, RoutingTable},
};

/// What the leader wants done.
#[derive(Debug, PartialEq)]
pub(super) enum LeaderAction {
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

enum LeaderPhase {
    /// Waiting to hear what everyone holds.
    Gathering {
        since: Instant,
    },
    /// Waiting to hear what every owner lacks. Those batches were in flight when it began.
    Auditing {
        in_flight: BTreeSet<u32>,
        is_after_loss: bool,
    },
    /// Handing out batches. Unless `settled`, another inventory follows.
    Reading {
        queue: BTreeSet<u32>,
        missing: Vec<MissingBatches>,
        /// Batches that were in flight at a loss, and so may miss the heirs. They are audited as
        /// soon as they have landed, or they would need a round of their own at the end.
        strays: BTreeSet<u32>,
        settled: bool,
    },
    Ended,
}

pub(super) struct Leader {
    term: u64,
    timeouts: Timeouts,
    may_resign: bool,
    weights: Vec<ShardSize>,
    roster: Members,
    phase: LeaderPhase,
    /// The shards that are owned and not yet staged.
    ownerships: Vec<Ownership>,
    tenures_made: u64,
    /// What members were last told.
    routes: Arc<RoutingTable>,
    /// `routes` is out of date, or an owner asks for an inventory.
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
    pub actions: Vec<LeaderAction>,
}

impl Leader {
    pub fn new(
        now: Instant,
        me: NodeId,
        term: u64,
        timeouts: Timeouts,
        epoch: u32,
        weights: Vec<ShardSize>,
        poison: PoisonTracker,
    ) -> Self {
        Self {
            term,
            timeouts,
            may_resign: epoch < tuning().gang.max_leader_resignations,
            weights,
            roster: Members::new(now, me, timeouts),
            phase: LeaderPhase::Gathering { since: now },
            ownerships: Vec::new(),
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

    pub fn on_gang(&mut self, now: Instant, gang: &[Peer]) {
        let gone = self.roster.seats().iter().filter(|seat| !gang.contains(&seat.peer));
        for &batch in gone.filter(|seat| !seat.is_leaving).flat_map(|seat| seat.reading.keys()) {
            Event::ReaderCrashed { batch }.emit();
            self.poison.charge(batch);
        }
        if let Some(batches) = self.poison.poisoned() {
            self.end(LeaderAction::Poisoned(batches));
        }
        self.roster.set_gang(now, gang);
        self.advance(now);
    }

    /// The member `node` is about to exit cleanly.
    pub fn on_leaving(&mut self, node: NodeId) {
        if let Some(seat) = self.roster.seat(node) {
            seat.is_leaving = true;
        }
    }

    pub fn on_report(&mut self, now: Instant, mut report: Report) -> Option<ReportResponse> {
        let (node, routes_version) = (report.node, report.routes_version);
        let last = self.roster.seat(node)?.report.as_ref();
        let mut response = ReportResponse { term: self.term, ..ReportResponse::default() };
        if report.term != self.term {
            return Some(response);
        }
        if last.is_some_and(|last| last.member == report.member && last.sequence > report.sequence)
        {
            return None;
        }

        if let Some(error) = report.error.take_if(|error| !error.local) {
            self.end(LeaderAction::Fail(error.message));
        }
        // A member that starts over while it owns shards may have lost them.
        let started_over =
            routes_version == 0 && report.inventory.is_some() && self.owners().contains(&node);
        self.stale |=
            started_over || report.needs_inventory && routes_version == self.routes.routes_version;
        self.missed.extend(report.inventory.iter().flat_map(|inventory| &inventory.missed));
        self.costs.insert(report.member, report.costs);
        self.core_s.insert(report.member, (report.threads, report.core_s));
        self.take_receipts(std::mem::take(&mut report.receipts));
        self.roster.hear(now, report);
        self.advance(now);

        response.routes =
            (routes_version != self.routes.routes_version).then(|| self.routes.clone());
        if !self.is_behind(node) {
            response.reads = self.hand_out(now, node);
        }
        response.speed = self.speed_of(node);
        let may_read = self.roster.seat(node).is_some_and(|seat| seat.may_read());
        response.read_state = match &self.phase {
            LeaderPhase::Reading { queue, .. } if may_read && !queue.is_empty() => ReadState::Reads,
            LeaderPhase::Ended => ReadState::Nothing,
            _ => ReadState::Finishing,
        };
        Some(response)
    }

    pub fn on_tick(&mut self, now: Instant) {
        self.roster.tick(now);
        if self.may_resign && self.roster.is_isolated() {
            return self.end(LeaderAction::Resign);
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
            LeaderPhase::Reading { queue, settled: false, .. } if queue.is_empty() => {
                self.roster.give_up_on_late_reads(now);
            }
            LeaderPhase::Reading { settled: true, .. } => self.bench_late_finishers(now, &owners),
            _ => {}
        }
        self.advance(now);
    }

    /// Takes every step that has become possible.
    fn advance(&mut self, now: Instant) {
        if matches!(self.phase, LeaderPhase::Ended) {
            return;
        }
        self.roster.settle_accusations(now, &self.owners());
        let fit: BTreeSet<_> = self.roster.fit().map(|seat| seat.peer.id).collect();
        self.stale |= self.ownerships.extract_if(.., |t| !fit.contains(&t.owner.id)).count() > 0;

        if self.receipts.len() == self.weights.len() {
            return self.end(LeaderAction::Seal(self.receipts.values().cloned().collect()));
        }
        if let Some(error) = self.roster.hopeless() {
            return self.end(LeaderAction::Stall(error.to_owned()));
        }
        match &self.phase {
            LeaderPhase::Gathering { since } => {
                if now - *since > self.timeouts.peer()
                    || self.roster.fit().all(members::MemberState::is_ready)
                {
                    self.inherit();
                    self.begin_audit(now);
                }
            }
            _ if self.stale => self.begin_audit(now),
            LeaderPhase::Auditing { .. } => self.conclude_audit(now),
            LeaderPhase::Reading { .. } if self.ownerships.is_empty() => self.next_pass(now),
            LeaderPhase::Reading { queue, strays, settled: false, .. } => {
                let is_drained = queue.is_empty() && self.roster.in_flight().next().is_none();
                let have_landed = || !self.roster.in_flight().any(|batch| strays.contains(&batch));
                if is_drained || !queue.is_empty() && !strays.is_empty() && have_landed() {
                    self.begin_audit(now);
                }
            }
            LeaderPhase::Reading { .. } | LeaderPhase::Ended => {}
        }
    }

    fn end(&mut self, action: LeaderAction) {
        if !matches!(std::mem::replace(&mut self.phase, LeaderPhase::Ended), LeaderPhase::Ended) {
            self.actions.extend([action, LeaderAction::Ring]);
        }
    }

    pub fn progress(&self) -> Progress {
        let reports = || self.roster.fit().filter_map(|seat| seat.report.as_ref());
        let held: u64 = reports().map(|report| report.held_elements).sum();
        let all: u64 = self.weights.iter().map(|weight| weight.elements).sum();
        let starved =
            matches!(self.phase, LeaderPhase::Reading { .. }) && self.ownerships.is_empty();
        let waits = reports().filter_map(|report| report.waiting_for);
        let mut costs = Costs::default();
        self.costs.values().for_each(|&member| costs += member);
        Progress {
            done: ((self.elements(self.receipts.keys()) + held) as f64 / all.max(1) as f64)
                .min(1.0),
            waiting_for: waits.min().or(starved.then_some(Wait::Scratch)),
            costs,
            core_s: Breakdown::of_gang(self.core_s.values().copied()),
            is_committing: matches!(self.phase, LeaderPhase::Ended),
            slow: self.roster.slow,
        }
    }
}
