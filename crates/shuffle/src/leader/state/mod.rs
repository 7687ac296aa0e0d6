//! The leader's decisions, as a state machine without I/O. It is one reconciliation loop:
//!
//! ```text
//!   gather ──► assign shards, take inventory ──► read what is missing ──► all staged
//!                        ▲                                │
//!                        └────────────────────────────────┘
//!               the reads have ended, or an owner or a shard is lost
//! ```
//!
//! The leader keeps nothing that it cannot ask for again, because the owners are the source of truth
//! about what they hold. So the first read, a later pass, the recovery of a lost owner and a change
//! of leader are all this same loop (journal 021).
//!
//! When an owner is lost, [`Leader::advance`] drops its ownerships. `begin_inventory` assigns its
//! shards to other members and sends out a new routing table. The new owners report that they lack
//! every batch. Readers replay those that they have kept, and `end_inventory` queues the others to be
//! read again, for those shards alone.

mod assign;
mod members;
mod ownership;
mod reads;
mod stragglers;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_events::Event;
use gridshift_failure::Failure;
use gridshift_runtime::{NodeId, Peer, ReadState};
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

pub(super) use self::assign::ShardSize;
use self::{members::Members, stragglers::Baseline};
use super::Progress;
use crate::{
    CacheHits, Wait,
    health::PoisonTracker,
    receipts::Receipt,
    wire::{MissingBatches, Ownership, Report, ReportResponse, RoutingTable},
};

/// A leader that cannot reach most of its gang resigns, unless the attempt has had this many
/// leaders before it. Then the gang is more likely at fault. One that hears nobody always resigns.
const MAX_LEADER_RESIGNATIONS: u32 = 2;

/// What the state machine asks its driver to do.
#[derive(Debug, PartialEq)]
pub(super) enum LeaderAction {
    /// Complete every member's long poll, so that all report now.
    NotifyMembers,
    /// Every input has been read, so its version can be checked again.
    ReadsEnded,
    /// Seal and commit these receipts: one for each shard, in order.
    Seal(Vec<Receipt>),
    /// End the term with an error that fails the job.
    Fail(Failure),
    /// End the term, because this gang cannot finish.
    Stall(Failure),
    /// End the term, because this leader cannot reach most of its gang.
    Resign,
}

enum LeaderPhase {
    /// Waiting for every member's first report, which says what it holds from earlier leaders.
    Gathering {
        since: Instant,
    },
    /// Waiting for every owner's inventory under the newest routing table.
    TakingInventory {
        /// The batches that were being read when the inventory began.
        in_flight: BTreeSet<u32>,
        is_after_loss: bool,
    },
    /// Assigning batches to readers.
    Reading {
        /// The batches that some shard lacks, and that no reader has been assigned.
        queue: BTreeSet<u32>,
        missing: Vec<MissingBatches>,
        /// Batches that were in flight when an owner was lost, and so may not reach the new owners.
        /// An inventory follows as soon as they are delivered, or they would need a round of their
        /// own at the end.
        in_flight_at_loss: BTreeSet<u32>,
        /// Whether the last inventory found nothing missing. Otherwise another one follows.
        is_complete: bool,
    },
    Ended,
}

/// The state of one leader's term. Its `on_*` methods take events, and add to `actions`.
pub(super) struct Leader {
    /// A random number that tells this leader from the attempt's others, and seeds its ownerships'
    /// numbers. It has nothing to do with the coordinator's term.
    term: u64,
    timeouts: Timeouts,
    may_resign: bool,
    shard_sizes: Vec<ShardSize>,
    members: Members,
    phase: LeaderPhase,
    /// The shards that are owned and not yet staged.
    ownerships: Vec<Ownership>,
    ownerships_made: u64,
    /// The routing table that members were last sent.
    routes: Arc<RoutingTable>,
    /// Whether `routes` is out of date, or an owner has asked for an inventory.
    needs_inventory: bool,
    /// Whether a shard or an earlier leader has been lost, after which readers fetch only the parts
    /// of a batch that are still needed. See
    /// [`ReadRequest::repair`](crate::wire::ReadRequest::repair).
    is_repairing: bool,
    /// The receipt of each staged shard.
    receipts: BTreeMap<u32, Receipt>,
    /// Shards whose feedback has failed. Their later ownerships use none.
    feedback_failed: BTreeSet<u32>,
    /// The costs of every member, including lost ones, by the member's number.
    costs: BTreeMap<u64, Costs>,
    /// What every member, including lost ones, has taken from the local cache.
    cache_hits: BTreeMap<u64, CacheHits>,
    /// For each batch, the node that would read it from its own disk. Empty without a local cache.
    pub batch_homes: Vec<NodeId>,
    poison: PoisonTracker,
    /// The cores of every member, including lost ones, and what they have spent their time on.
    core_s: BTreeMap<u64, (u32, Breakdown)>,
    baseline: Baseline,
    /// The last member that lost its shards as a straggler.
    straggler: Option<NodeId>,
    /// What the driver has yet to carry out.
    pub actions: Vec<LeaderAction>,
}

impl Leader {
    pub fn new(
        now: Instant,
        me: NodeId,
        term: u64,
        timeouts: Timeouts,
        epoch: u32,
        shard_sizes: Vec<ShardSize>,
        poison: PoisonTracker,
    ) -> Self {
        Self {
            term,
            timeouts,
            may_resign: epoch < MAX_LEADER_RESIGNATIONS,
            shard_sizes,
            members: Members::new(now, me, timeouts),
            phase: LeaderPhase::Gathering { since: now },
            ownerships: Vec::new(),
            ownerships_made: 0,
            routes: Arc::default(),
            needs_inventory: false,
            is_repairing: epoch > 0,
            receipts: BTreeMap::new(),
            feedback_failed: BTreeSet::new(),
            costs: BTreeMap::new(),
            cache_hits: BTreeMap::new(),
            batch_homes: Vec::new(),
            poison,
            core_s: BTreeMap::new(),
            baseline: Baseline::new(now),
            straggler: None,
            actions: Vec::new(),
        }
    }

    /// Handles a change of the gang. A member that has gone without a clean exit counts as a crash
    /// against each batch that it was reading.
    pub fn on_gang(&mut self, now: Instant, gang: &[Peer]) {
        let gone = self.members.all().iter().filter(|member| !gang.contains(&member.peer));
        for &batch in
            gone.filter(|member| !member.is_leaving).flat_map(|member| member.reading.keys())
        {
            Event::ReaderCrashed { batch }.emit();
            self.poison.record_crash(batch);
        }
        if let Some(error) = self.poison.unexplained_crashes() {
            self.end(LeaderAction::Fail(error));
        }
        self.members.set_gang(now, gang);
        self.advance(now);
    }

    /// Records that the member `node` is about to exit cleanly.
    pub fn on_leaving(&mut self, node: NodeId) {
        if let Some(member) = self.members.get_mut(node) {
            member.is_leaving = true;
        }
    }

    /// Handles a member's report. `None` if it is from outside the gang, or is out of order.
    pub fn on_report(&mut self, now: Instant, mut report: Report) -> Option<ReportResponse> {
        let (node, routes_version) = (report.node, report.routes_version);
        let last = self.members.get_mut(node)?.report.as_ref();
        let mut response = ReportResponse { term: self.term, ..ReportResponse::default() };
        if report.term != self.term {
            return Some(response);
        }
        if last.is_some_and(|last| last.member == report.member && last.sequence > report.sequence)
        {
            return None;
        }

        let has_restarted = last.is_some_and(|last| last.member != report.member);
        if let Some(last) =
            last.filter(|last| last.member == report.member && report.error.is_none())
        {
            let finished = last.reading.iter().filter(|batch| !report.reading.contains(batch));
            finished.for_each(|&batch| self.poison.record_success(batch));
        }
        if let Some(error) = report.error.take_if(|error| !error.local) {
            self.end(LeaderAction::Fail(error.failure));
        }
        // A member that starts over while it owns shards may have lost them. A first inventory that
        // is only late is no such case (journal 179).
        let last_inventory = self.members.get_mut(node)?.inventory.as_ref();
        let has_forgotten_routes = routes_version == 0
            && report.inventory.is_some()
            && last_inventory.is_some_and(|(version, _)| *version > 0);
        let started_over = (has_restarted || has_forgotten_routes) && self.owners().contains(&node);
        self.needs_inventory |=
            started_over || report.needs_inventory && routes_version == self.routes.version;
        self.record_failed_feedback(&report);
        self.costs.insert(report.member, report.costs);
        self.cache_hits.insert(report.member, report.cache_hits);
        self.core_s.insert(report.member, (report.threads, report.core_s));
        self.take_receipts(std::mem::take(&mut report.receipts));
        self.members.on_report(now, report);
        self.hold_back_replays(node);
        self.advance(now);

        response.routes = (routes_version != self.routes.version).then(|| self.routes.clone());
        if !self.has_backlog(node) {
            response.reads = self.assign_reads(now, node);
        }
        response.may_replay = matches!(self.phase, LeaderPhase::Reading { .. });
        response.throughput = self.throughput_of(node);
        response.mostly_waits_for_store =
            self.members.majority(|report| report.store_use.mostly_waits);
        let may_read = self.members.get_mut(node).is_some_and(|member| member.may_read());
        response.read_state = match &self.phase {
            LeaderPhase::Reading { queue, .. } if may_read && !queue.is_empty() => {
                ReadState::Reading
            }
            LeaderPhase::Ended => ReadState::Idle,
            _ if self.members.active().any(members::MemberState::is_fetching) => {
                ReadState::Draining
            }
            _ => ReadState::Finishing,
        };
        Some(response)
    }

    /// Checks for members that have timed out, and for stragglers.
    pub fn on_tick(&mut self, now: Instant) {
        self.members.tick(now);
        if self.members.is_isolated() && (self.may_resign || self.members.are_all_silent()) {
            return self.end(LeaderAction::Resign);
        }
        self.mitigate_stragglers(now);
        self.advance(now);
    }

    /// Takes every step that has become possible.
    fn advance(&mut self, now: Instant) {
        if matches!(self.phase, LeaderPhase::Ended) {
            return;
        }
        self.members.resolve_unreachable(now, &self.owners());
        let active: BTreeSet<_> = self.members.active().map(|member| member.peer.id).collect();
        self.needs_inventory |= self
            .ownerships
            .extract_if(.., |ownership| !active.contains(&ownership.owner.id))
            .count()
            > 0;

        if self.receipts.len() == self.shard_sizes.len() {
            return self.end(LeaderAction::Seal(self.receipts.values().cloned().collect()));
        }
        if let Some(error) = self.members.error_if_all_failed() {
            return self.end(LeaderAction::Stall(error.clone()));
        }
        match &self.phase {
            LeaderPhase::Gathering { since } => {
                if now - *since > self.timeouts.peer()
                    || self.members.active().all(members::MemberState::is_ready)
                {
                    self.inherit_ownerships();
                    self.reset_paces(true);
                    self.begin_inventory();
                }
            }
            _ if self.needs_inventory => self.begin_inventory(),
            LeaderPhase::TakingInventory { .. } => self.end_inventory(now),
            LeaderPhase::Reading { .. } if self.ownerships.is_empty() => self.next_pass(),
            LeaderPhase::Reading { queue, in_flight_at_loss, is_complete: false, .. } => {
                let is_drained = queue.is_empty() && self.members.in_flight().next().is_none();
                let are_delivered =
                    || !self.members.in_flight().any(|batch| in_flight_at_loss.contains(&batch));
                if is_drained
                    || !queue.is_empty() && !in_flight_at_loss.is_empty() && are_delivered()
                {
                    self.begin_inventory();
                }
            }
            LeaderPhase::Reading { .. } | LeaderPhase::Ended => {}
        }
    }

    /// Ends the term with `action`, unless it has ended already.
    fn end(&mut self, action: LeaderAction) {
        if !matches!(std::mem::replace(&mut self.phase, LeaderPhase::Ended), LeaderPhase::Ended) {
            self.actions.extend([action, LeaderAction::NotifyMembers]);
        }
    }

    pub fn member_costs(&self) -> Vec<(u64, Costs)> {
        self.costs.iter().map(|(&member, &costs)| (member, costs)).collect()
    }

    pub fn progress(&self) -> Progress {
        let reports = || self.members.active().filter_map(|member| member.report.as_ref());
        let held: u64 = reports().map(|report| report.held_elements).sum();
        let all: u64 = self.shard_sizes.iter().map(|size| size.elements).sum();
        let lacks_space =
            matches!(self.phase, LeaderPhase::Reading { .. }) && self.ownerships.is_empty();
        let waits = reports().filter_map(|report| report.waiting_for);
        let mut cache_hits = CacheHits::default();
        self.cache_hits.values().for_each(|&member| cache_hits += member);
        Progress {
            done: ((self.elements(self.receipts.keys()) + held) as f64 / all.max(1) as f64)
                .min(1.0),
            waiting_for: waits.min().or(lacks_space.then_some(Wait::Scratch)),
            costs: self.costs.values().copied().sum(),
            cache_hits,
            core_s: Breakdown::of_gang(self.core_s.values().copied()),
            is_store_bound: self.members.majority(|report| Some(report.store_use.is_store_bound))
                == Some(true),
            is_committing: matches!(self.phase, LeaderPhase::Ended),
            slow: self.straggler,
        }
    }
}
