//! The leader's decisions, as a state machine without I/O. It is one reconciliation loop:
//!
//! ```text
//!   gather ──► assign shards ──► inventories ──► queue what is missing ──► all staged
//!                    ▲                                   │
//!                    └───────────────────────────────────┘
//!             the reads have ended, or a member or a shard is lost
//! ```
//!
//! The leader keeps nothing that it cannot ask for again, because the owners are the source of truth
//! about what they hold. So the first read, a later pass, the recovery of a lost owner and a change
//! of leader are all this same loop (journal 021). Readers go on while it turns (journal 1320).
//!
//! When a member is lost, [`Leader::advance`] ends its ownerships, and begins an inventory round
//! that gives its shards to others. Readers send the new owners what they have kept. A batch is
//! queued only if some shard lacks it and no live reader will deliver it.

mod assign;
mod inventory;
mod members;
mod moves;
mod ownership;
mod ownership_table;
mod queue;
mod reads;
mod stragglers;
mod summary;
#[cfg(test)]
mod tests;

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
use self::{
    inventory::InventoryRound,
    members::{MemberState, Members},
    ownership_table::OwnershipTable,
    queue::{BatchQueue, Delivery},
    stragglers::Baseline,
    summary::GangSummary,
};
use super::Progress;
use crate::{
    CacheHits, Wait,
    health::Suspects,
    receipts::Receipt,
    wire::{Backing, BatchSet, MissingBatches, Report, ReportResponse, RoutingTable},
};

/// A leader that cannot reach most of its gang resigns, unless the attempt has had this many
/// leaders before it. Then the gang is more likely at fault. One that hears nobody always resigns.
const MAX_LEADER_RESIGNATIONS: u32 = 2;
/// The [`GangSummary`] is made anew this often while every member reports once.
const SUMMARIES_PER_GANG: usize = 8;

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
    Running,
    Ended,
}

/// The state of one leader's term. Its `on_*` methods take events, and add to `actions`.
pub(super) struct Leader {
    /// A random number that tells this leader from the attempt's others, and seeds its ownerships'
    /// numbers. It has nothing to do with the coordinator's term.
    term: u64,
    timeouts: Timeouts,
    /// How many leaders the attempt had before this one.
    epoch: u32,
    members: Members,
    summary: GangSummary,
    phase: LeaderPhase,
    ownerships: OwnershipTable,
    ownerships_made: u64,
    /// See [`Progress::owners_wanted`].
    owners_wanted: u32,
    /// Where this leader has had owners reserve their shards.
    backings_used: BTreeSet<Backing>,
    /// The adopted ownerships, as readers were last told them.
    routes: Arc<RoutingTable>,
    /// The number of shards in `routes`.
    routed_shards: usize,
    /// Whether some shards have an owner that is not in `routes` yet.
    has_unrouted_shards: bool,
    round: InventoryRound,
    /// What the shards in `routes` lacked at their owners' last inventories.
    missing: Vec<MissingBatches>,
    /// The batches that every group of `missing` lacks, and the number of shards in all the groups.
    lacked_by_all: (BatchSet, usize),
    /// The number of batches, if all shards need the same ones. Only then can owners' progress be compared.
    batches_of_every_shard: Option<usize>,
    queue: BatchQueue,
    /// Whether a member or a shard has been lost since the last round began.
    has_new_loss: bool,
    /// Whether a shard or an earlier leader has been lost, after which readers fetch only the parts
    /// of a batch that are still needed. See
    /// [`ReadRequest::repair`](crate::wire::ReadRequest::repair).
    is_repairing: bool,
    /// The receipt of each staged shard.
    receipts: BTreeMap<u32, Receipt>,
    /// The elements of the shards in `receipts`.
    staged_elements: u64,
    /// Shards whose feedback has failed. Their later ownerships use none.
    feedback_failed: BTreeSet<u32>,
    /// The costs of every member, including lost ones, by the member's number.
    costs: BTreeMap<u64, Costs>,
    /// What every member, including lost ones, has taken from the local cache.
    cache_hits: BTreeMap<u64, CacheHits>,
    /// For each batch, the node that would read it from its own disk. Empty without a local cache.
    pub batch_homes: Vec<NodeId>,
    suspects: Suspects,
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
        suspects: Suspects,
    ) -> Self {
        Self {
            term,
            timeouts,
            epoch,
            summary: GangSummary::default(),
            members: Members::new(now, me, timeouts),
            phase: LeaderPhase::Gathering { since: now },
            ownerships: OwnershipTable::new(shard_sizes),
            ownerships_made: 0,
            owners_wanted: 0,
            backings_used: BTreeSet::new(),
            routes: Arc::default(),
            routed_shards: 0,
            has_unrouted_shards: false,
            round: InventoryRound {
                number: 0,
                idle_since: now,
                has_new_owners: false,
                has_news: false,
            },
            missing: Vec::new(),
            lacked_by_all: Default::default(),
            batches_of_every_shard: None,
            queue: BatchQueue::default(),
            has_new_loss: false,
            staged_elements: 0,
            is_repairing: epoch > 0,
            receipts: BTreeMap::new(),
            feedback_failed: BTreeSet::new(),
            costs: BTreeMap::new(),
            cache_hits: BTreeMap::new(),
            batch_homes: Vec::new(),
            suspects,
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
        for batch in gone.filter(|member| !member.is_leaving).flat_map(MemberState::reading) {
            Event::ReaderCrashed { batch }.emit();
            self.suspects.record_crash(batch);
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
        let Report { node, routes_version, inventory_round, .. } = report;
        let last = self.members.get(node)?.report.as_ref();
        let mut response = ReportResponse { term: self.term, ..ReportResponse::default() };
        if report.term != self.term {
            return Some(response);
        }
        if last.is_some_and(|last| last.member == report.member && last.sequence > report.sequence)
        {
            return None;
        }
        if let Some(last) =
            last.filter(|last| last.member == report.member && report.error.is_none())
        {
            let finished = last.reading.iter().filter(|batch| !report.reading.contains(batch));
            finished.for_each(|&batch| self.suspects.record_success(batch));
        }
        if let Some(error) = report.error.take_if(|error| !error.local) {
            self.end(LeaderAction::Fail(error.failure));
        }
        self.summary.age_in_reports += 1;
        if self.record_report(now, report)
            || self.summary.age_in_reports * SUMMARIES_PER_GANG >= self.members.all().len()
        {
            self.advance(now);
        }

        response.routes = (routes_version != self.routes.version).then(|| self.routes.clone());
        response.owned = (inventory_round != self.round.number).then(|| RoutingTable {
            version: self.round.number,
            ownerships: self.ownerships.of_owner(node).cloned().collect(),
            waiting: Vec::new(),
        });
        response.throughput = self.throughput_of(node);
        response.mostly_waits_for_store = self.summary.mostly_waits_for_store;
        if matches!(self.phase, LeaderPhase::Ended) {
            return Some(ReportResponse { read_state: ReadState::Idle, ..response });
        }
        response.reads = self.assign_reads(now, node);
        let member = self.members.get(node)?;
        self.summary.is_fetching |= member.is_active() && member.is_fetching();
        response.read_state = if member.may_read() && !self.queue.is_empty() {
            ReadState::Reading
        } else if self.summary.is_fetching {
            ReadState::Draining
        } else {
            ReadState::Finishing
        };
        Some(response)
    }

    /// Records a report, without looking at any other member. Returns whether it may make a step
    /// possible. Most reports only say that a batch is read or a shard is staged, and do not.
    fn record_report(&mut self, now: Instant, mut report: Report) -> bool {
        let (node, round) = (report.node, self.round.number);
        let Some(member) = self.members.get(node) else { return false };
        let status = |member: &MemberState| {
            let routes_version = member.report.as_ref().map(|report| report.routes_version);
            (member.is_active(), member.may_read(), member.in_hand.is_empty(), routes_version)
        };
        let (status_before, was_reading) = (status(member), member.batches_being_read());
        if member.report.as_ref().is_some_and(|last| last.member != report.member) {
            self.lose_shards(&self.ownerships.shards_of(node));
        }
        self.has_new_loss |= report.needs_inventory && report.inventory_round == round;
        self.costs.insert(report.member, report.costs);
        self.cache_hits.insert(report.member, report.cache_hits);
        self.core_s.insert(report.member, (report.threads, report.core_s));
        self.summary.batches_being_read =
            (self.summary.batches_being_read + report.reading.len()).saturating_sub(was_reading);
        self.take_receipts(std::mem::take(&mut report.receipts));
        let has_inventory = report.inventory.is_some();
        if let Some(inventory) = report.inventory.take() {
            self.take_inventory(node, report.inventory_round, inventory);
        }
        let read_before = std::mem::take(&mut report.read_before);
        for batch in read_before.iter().chain(self.members.on_report(now, round, report)) {
            self.queue.record_delivery(batch, Delivery { reader: node, round });
        }
        let Some(member) = self.members.get(node) else { return false };
        let has_changed = status(member) != status_before;
        if has_changed && member.is_awaited() {
            member.in_hand.keys().for_each(|&batch| self.queue.remove(batch));
        }
        has_changed || has_inventory || self.has_new_loss || self.ownerships.is_empty()
    }

    /// Checks for members that have timed out, and for stragglers.
    pub fn on_tick(&mut self, now: Instant) {
        self.members.tick(now);
        let may_resign = self.epoch < MAX_LEADER_RESIGNATIONS;
        if self.members.is_isolated() && (may_resign || self.members.are_all_silent()) {
            return self.end(LeaderAction::Resign);
        }
        self.mitigate_stragglers(now);
        self.advance(now);
        if matches!(self.phase, LeaderPhase::Running) {
            // An owner that is slow to answer, or is dead, delays the others by one tick at most.
            if self.round.has_news {
                self.apply_inventories();
            }
            self.move_shards(now);
        }
    }

    /// Takes every step that has become possible.
    fn advance(&mut self, now: Instant) {
        if matches!(self.phase, LeaderPhase::Ended) {
            return;
        }
        self.members.resolve_unreachable(now, |node| self.ownerships.is_owner(node));
        if self.members.take_losses() && self.round.number > 0 {
            let is_lost =
                |&node: &NodeId| !self.members.get(node).is_some_and(MemberState::is_active);
            let lost = self.ownerships.owners().filter(is_lost);
            let shards: Vec<_> = lost.flat_map(|node| self.ownerships.shards_of(node)).collect();
            self.lose_shards(&shards);
            self.has_new_loss = true;
            // A crashed member's batches go to others before the coordinator says that it has gone.
            let lost = self.members.all().iter().filter(|member| !member.is_active());
            for batch in lost.filter(|member| !member.is_leaving).flat_map(MemberState::reading) {
                self.suspects.record_crash(batch);
            }
        }
        self.summary = GangSummary::of(&self.members);

        if self.receipts.len() == self.ownerships.shard_sizes.len() {
            return self.end(LeaderAction::Seal(self.receipts.values().cloned().collect()));
        }
        if let Some(error) = self.members.error_if_all_failed() {
            return self.end(LeaderAction::Stall(error.clone()));
        }
        if let LeaderPhase::Gathering { since } = self.phase {
            if now - since > self.timeouts.peer()
                || self.members.active().all(MemberState::is_ready)
            {
                self.phase = LeaderPhase::Running;
                self.inherit_ownerships();
                self.reset_paces(true);
                self.begin_round(now);
            }
            return;
        }
        if self.has_new_loss {
            self.begin_round(now);
        } else if self.ownerships.is_empty() {
            self.next_pass(now);
        }
        if self.round.has_news && self.is_round_answered() {
            self.apply_inventories();
        }
        if self.is_round_due(now) {
            self.begin_round(now);
        }
    }

    /// Has all members report now.
    fn notify_members(&mut self) {
        if !self.actions.contains(&LeaderAction::NotifyMembers) {
            self.actions.push(LeaderAction::NotifyMembers);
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
        let all: u64 = self.ownerships.shard_sizes.iter().map(|size| size.elements).sum();
        let lacks_space = matches!(self.phase, LeaderPhase::Running) && self.ownerships.is_empty();
        let waits = reports().filter_map(|report| report.waiting_for);
        let mut cache_hits = CacheHits::default();
        self.cache_hits.values().for_each(|&member| cache_hits += member);
        Progress {
            done: ((self.staged_elements + held) as f64 / all.max(1) as f64).min(1.0),
            staged: (self.staged_elements as f64 / all.max(1) as f64).min(1.0),
            waiting_for: waits.min().or(lacks_space.then_some(Wait::Scratch)),
            costs: self.costs.values().copied().sum(),
            reads: reports().map(|report| report.store_use.reads).sum(),
            longest_read: reports()
                .map(|report| report.store_use.read_time)
                .max()
                .unwrap_or_default(),
            cache_hits,
            core_s: Breakdown::of_gang(self.core_s.values().copied()),
            is_store_bound: self.members.majority(|report| Some(report.store_use.is_store_bound))
                == Some(true),
            owners_wanted: self.owners_wanted,
            is_committing: matches!(self.phase, LeaderPhase::Ended),
            slow: self.straggler,
        }
    }
}
