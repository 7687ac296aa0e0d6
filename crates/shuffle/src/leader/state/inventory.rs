//! Inventory rounds: telling owners what they own, and finding out which batches they lack.
//!
//! ```text
//!   begin a round ► owners adopt their shards, and answer ► publish routes ► queue batches
//! ```
//!
//! Reading goes on during a round, and a round may begin before the last one is answered. Each
//! inventory carries its round's number, which tells whether it was taken after a delivery.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::{Leader, LeaderAction, members::MemberState, queue::Delivery};
use crate::wire::{BatchSet, Inventory, MissingBatches, Ownership, RoutingTable};

/// Owners mostly lack the same batches, so equal groups are sought among only this many recent
/// ones.
const MAX_COMPARED_GROUPS: usize = 4;

/// The newest request for inventories.
pub(super) struct InventoryRound {
    /// Counts up from 1 within a leader's term. A member's first inventory, unasked, has round 0.
    pub number: u64,
    /// When the round began, or when the queue last had batches, if that is later.
    pub idle_since: Instant,
    /// Whether readers have got routes since, for which they may have kept blocks or not.
    pub has_new_owners: bool,
    /// Whether inventories have come that the routes and the queue do not reflect.
    pub has_news: bool,
}

impl Leader {
    /// Assigns any shards that have no owner, and asks every member for an inventory.
    pub(super) fn begin_round(&mut self, now: Instant) {
        self.assign_open_shards();
        self.has_unrouted_shards |= !self.ownerships.are_all_adopted();
        if !self.has_pass_begun() {
            if self.has_new_loss && !self.routes.ownerships.is_empty() {
                // Every shard starts again, so readers should stop sending at once.
                self.set_routes(Vec::new());
            }
            self.missing.clear();
            self.queue.retain(&BatchSet::default());
        }
        self.round = InventoryRound {
            number: self.round.number + 1,
            idle_since: now,
            has_new_owners: self.round.has_new_owners && !self.do_all_follow_routes(),
            has_news: true,
        };
        self.is_repairing |= std::mem::take(&mut self.has_new_loss) && self.queue.has_deliveries();
        self.notify_members();
    }

    /// Records the inventory that the member `node` took in this `round`.
    pub(super) fn take_inventory(&mut self, node: NodeId, round: u64, inventory: Inventory) {
        self.record_failed_feedback(&inventory.feedback_failed);
        let lost = self.ownerships.confirm(node, round, &inventory.holds);
        self.lose_shards(&lost);
        self.round.has_news = true;
        if let Some(member) = self.members.get_mut(node) {
            member.inventory = Some((round, inventory));
        }
    }

    /// Whether every owner has answered the newest round.
    pub(super) fn is_round_answered(&self) -> bool {
        let has_answered = |member: &MemberState| {
            member.inventory.as_ref().is_some_and(|&(round, _)| round == self.round.number)
        };
        let mut members = self.members.all().iter();
        members.all(|member| has_answered(member) || !self.ownerships.is_owner(member.peer.id))
    }

    /// Whether another round would show something new although nothing is lost: that all batches
    /// have arrived, or which ones a link has lost or a reader has not kept.
    pub(super) fn is_round_due(&self, now: Instant) -> bool {
        if self.missing.is_empty() {
            return false;
        }
        let is_drained = self.queue.is_empty() && self.members.in_hand().next().is_none();
        let is_idle = self.queue.is_empty()
            && self.summary.batches_being_read == 0
            && now - self.round.idle_since > self.timeouts.report_interval();
        is_idle
            || (is_drained || self.round.has_new_owners)
                && self.do_all_follow_routes()
                && self.is_round_answered()
    }

    fn do_all_follow_routes(&self) -> bool {
        let mut readers = self.members.all().iter().filter(|member| member.is_ready());
        readers.all(|member| member.follows_since(self.routes.version).is_some())
    }

    /// Whether readers have a route to any shard that is still owned.
    fn has_pass_begun(&self) -> bool {
        self.routes.ownerships.iter().any(|ownership| self.ownerships.contains(ownership.number))
    }

    /// Brings the routes and the queue up to date with the inventories that have come.
    pub(super) fn apply_inventories(&mut self) {
        // A pass begins with all its owners: a reader may have no room to keep blocks for a late one.
        if !self.has_pass_begun() && !self.ownerships.are_all_adopted() {
            return;
        }
        self.round.has_news = false;
        self.publish_routes();
        self.queue_missing_batches();
        if self.missing.is_empty() && self.open_shards() == 0 && self.is_round_answered() {
            self.actions.push(LeaderAction::ReadsEnded);
        }
    }

    /// Makes a new routing table if an ownership was adopted or lost. Staged shards need none.
    fn publish_routes(&mut self) {
        self.has_unrouted_shards = !self.ownerships.are_all_adopted();
        if std::mem::take(&mut self.ownerships.has_new_routes) {
            let ownerships: Vec<_> = self.ownerships.adopted().cloned().collect();
            self.round.has_new_owners = self.queue.readers().next().is_some();
            self.routed_shards = ownerships.iter().map(|ownership| ownership.shards.len()).sum();
            self.set_routes(ownerships);
            self.notify_members();
        }
    }

    fn set_routes(&mut self, ownerships: Vec<Ownership>) {
        let mut is_waiting = vec![true; self.ownerships.shard_sizes.len()];
        let routed = ownerships.iter().flat_map(|ownership| &ownership.shards);
        routed.chain(self.receipts.keys()).for_each(|&shard| is_waiting[shard as usize] = false);
        let waiting = (0..).zip(is_waiting).filter_map(|(shard, waits)| waits.then_some(shard));
        let (version, waiting) = (self.routes.version + 1, waiting.collect());
        self.routes = Arc::new(RoutingTable { version, ownerships, waiting });
    }

    /// Queues each batch that some shard lacks, and that no live reader will deliver.
    fn queue_missing_batches(&mut self) {
        let mut lacking_by_round: BTreeMap<u64, BatchSet> = BTreeMap::new();
        let begins_pass = self.missing.is_empty() && !self.queue.has_deliveries();
        self.missing.clear();
        for member in self.members.all() {
            let Some((round, inventory)) = &member.inventory else { continue };
            for group @ MissingBatches { shards, batches, .. } in &inventory.missing {
                let is_held = |&shard: &u32| self.ownerships.is_held_by(shard, member.peer.id);
                let shards: Vec<_> = shards.iter().copied().filter(is_held).collect();
                if !shards.is_empty() {
                    lacking_by_round.entry(*round).or_default().union_with(batches);
                    add_group(&mut self.missing, shards, group);
                }
            }
        }
        if begins_pass {
            let only_group = self.missing.first().filter(|_| self.missing.len() == 1);
            self.batches_of_every_shard = only_group.map(|group| group.batches.len());
        }
        let mut common =
            self.missing.first().map(|group| group.batches.clone()).unwrap_or_default();
        self.missing.iter().for_each(|group| common.intersect_with(&group.batches));
        self.lacked_by_all = (common, self.missing.iter().map(|group| group.shards.len()).sum());
        let (in_hand, was_empty): (BatchSet, _) =
            (self.members.in_hand().collect(), self.queue.is_empty());
        let mut lacking = BatchSet::default();
        for (&round, batches) in &lacking_by_round {
            // A live reader sends what it keeps to new owners, as soon as it follows their routes.
            let may_suffice = |delivery: Delivery| {
                let reader = self.members.get(delivery.reader).filter(|reader| reader.is_ready());
                round <= delivery.round
                    || reader.is_some_and(|reader| {
                        reader.follows_since(self.routes.version).is_none_or(|since| round <= since)
                    })
            };
            for batch in batches.iter().filter(|&batch| !in_hand.contains(batch)) {
                self.queue.insert_unless(batch, may_suffice);
            }
            lacking.union_with(batches);
        }
        self.queue.retain(&lacking);
        tracing::debug!(
            round = self.round.number,
            queued = self.queue.len(),
            "applied inventories"
        );
        if was_empty && !self.queue.is_empty() {
            self.notify_members();
        }
    }
}

/// Adds `shards` that lack what those of `like` do to `groups`: to a recent group that lacks the same, or
/// else as a new one.
fn add_group(groups: &mut Vec<MissingBatches>, shards: Vec<u32>, like: &MissingBatches) {
    let MissingBatches { batches, first_rounds, .. } = like;
    let mut recent = groups.iter_mut().rev().take(MAX_COMPARED_GROUPS);
    match recent.find(|group| group.batches == *batches && group.first_rounds == *first_rounds) {
        Some(group) => group.shards.extend(shards),
        None => groups.push(MissingBatches { shards, ..like.clone() }),
    }
}
