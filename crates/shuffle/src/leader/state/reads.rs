//! Finding out which batches the owners lack, and assigning those to readers.

use std::{collections::BTreeSet, sync::Arc};

use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::{Leader, LeaderAction, LeaderPhase, members::MemberState};
use crate::wire::{MissingBatches, ReadRequest, Report, RoutingTable};

/// Owners mostly lack the same batches, so equal groups are sought among only this many recent
/// ones.
const MAX_COMPARED_GROUPS: usize = 4;

impl Leader {
    /// Assigns any shards that have no owner, and sends out a new routing table. Every owner
    /// responds to that with an inventory.
    pub(super) fn begin_inventory(&mut self) {
        self.assign_open_shards();
        let (routes_version, ownerships) = (self.routes.version + 1, self.ownerships.clone());
        self.routes = Arc::new(RoutingTable { version: routes_version, ownerships });
        let is_after_loss = std::mem::take(&mut self.needs_inventory);
        self.is_repairing |= is_after_loss;
        self.phase = LeaderPhase::TakingInventory {
            in_flight: self.members.in_flight().collect(),
            is_after_loss,
        };
        self.actions.push(LeaderAction::NotifyMembers);
    }

    /// Once every owner has sent its inventory, queues the batches that they lack. A batch that was
    /// being read when the inventory began is held back: a later inventory shows who still lacks it.
    pub(super) fn end_inventory(&mut self, now: Instant) {
        let (owners, routes_version) = (self.owners(), self.routes.version);
        let responders =
            self.members.all().iter().filter(|member| owners.contains(&member.peer.id));
        let inventories = responders
            .map(|member| member.inventory.as_ref().filter(|(of, _)| *of == routes_version));
        let Some(inventories) = inventories.collect::<Option<Vec<_>>>() else { return };

        let holds = inventories.iter().flat_map(|(_, inventory)| &inventory.holds);
        let held: BTreeSet<_> =
            holds.flat_map(|hold| hold.shards.iter().map(|&s| (hold.number, s))).collect();
        let missing = merge_equal(inventories.iter().flat_map(|(_, inventory)| &inventory.missing));
        // A shard that its owner does not hold was refused or lost, and needs a new owner first.
        if self.keep_shards(|_, ownership, shard| held.contains(&(ownership, shard))) {
            return self.begin_inventory();
        }

        let LeaderPhase::TakingInventory { in_flight, is_after_loss } = &self.phase else { return };
        let lacking = missing.iter().flat_map(|group| group.batches.iter());
        // Readers have reported what they will replay since the inventory began.
        let in_flight = in_flight | &self.members.in_flight().collect();
        let (mut in_flight_at_loss, queue): (BTreeSet<u32>, _) =
            lacking.partition(|batch| in_flight.contains(batch));
        in_flight_at_loss.retain(|_| *is_after_loss);
        tracing::debug!(routes_version, batches = queue.len(), "an inventory has ended");
        if !queue.is_empty() || self.members.active().any(|member| member.replays() > 0) {
            self.actions.push(LeaderAction::NotifyMembers);
        }
        if missing.is_empty() && held.len() + self.receipts.len() >= self.shard_sizes.len() {
            self.actions.push(LeaderAction::ReadsEnded);
        }
        self.phase = LeaderPhase::Reading {
            is_complete: missing.is_empty(),
            queue,
            missing,
            in_flight_at_loss,
        };
        self.advance(now);
    }

    /// Whether the owner at `node` has more frames on their way to it than the others. All owners receive the same
    /// amount, so a slow machine can keep up only by leaving the reading to the rest.
    pub(super) fn has_backlog(&mut self, node: NodeId) -> bool {
        let LeaderPhase::Reading { queue, missing, .. } = &self.phase else { return false };
        // After a loss, owners lack different batches, so their progress cannot be compared.
        let ([group], false) = (&missing[..], queue.is_empty()) else { return false };
        let owned = self.owned_elements(node);
        let batches = group.batches.len() as f64;
        let lag = |report: &Report| {
            batches * (1.0 - report.held_elements as f64 / owned as f64) - queue.len() as f64
        };
        owned > 0 && self.members.has_backlog(node, lag)
    }

    /// Takes the batches that the member `node` will replay out of the queue. An inventory does not
    /// wait for a member that owns nothing, so the leader may hear of them late.
    pub(super) fn hold_back_replays(&mut self, node: NodeId) {
        if let LeaderPhase::Reading { queue, in_flight_at_loss, .. } = &mut self.phase
            && let Some(member) = self.members.get_mut(node)
            && member.is_active()
            && !member.is_overdue
            && member.replays() > 0
        {
            in_flight_at_loss.extend(member.reading.keys().filter_map(|batch| queue.take(batch)));
        }
    }

    /// The next batches for the reader at `node`. Readers pull work as they finish, so slow ones
    /// take less. A reader first gets the batches that its own cache holds, if they are near the
    /// head of the queue, and otherwise steals the first. So a slow holder keeps nobody waiting.
    pub(super) fn assign_reads(&mut self, now: Instant, node: NodeId) -> Vec<ReadRequest> {
        let LeaderPhase::Reading { queue, missing, .. } = &mut self.phase else {
            return Vec::new();
        };
        let readers = self.members.active().count().max(1);
        let fair_share = queue.len().div_ceil(readers);
        // An owner that is behind leaves the reading to the others, if there are any.
        let has_others =
            self.members.active().any(|member| member.may_read() && !member.pace.was_behind);
        let may_read = |member: &&mut MemberState| {
            member.may_read() && !(member.pace.was_behind && has_others)
        };
        let Some(member) = self.members.get_mut(node).filter(may_read) else {
            return Vec::new();
        };
        let wanted = member.report.as_ref().map_or(0, |report| {
            (u64::from(report.wants_reads) * report.throughput.percent()).div_ceil(100) as usize
        });
        let owned: usize =
            self.routes.ownerships.iter().map(|ownership| ownership.shards.len()).sum();
        // All readers together ask for about half of this, so the batches keep roughly their order.
        let near = if self.batch_homes.is_empty() { 0 } else { 2 * readers * wanted };
        let batches = std::iter::from_fn(|| {
            let is_own = |&batch: &u32| self.batch_homes.get(batch as usize) == Some(&node);
            let own = queue.iter().copied().take(near).find(is_own);
            self.poison.pick(queue, own)
        });
        let assigned = member.reading.len().saturating_sub(member.replays());
        let batches: Vec<_> =
            batches.take(wanted.saturating_sub(assigned).min(fair_share)).collect();
        let reads = batches.into_iter().map(|batch| {
            member.reading.insert(batch, now);
            let lacking = || missing.iter().filter(move |group| group.batches.contains(batch));
            let is_partial = lacking().map(|group| group.shards.len()).sum::<usize>() < owned;
            let shards = is_partial.then(|| lacking().flat_map(|l| l.shards.clone()).collect());
            let needs_crash_marker = self.poison.needs_crash_markers;
            ReadRequest {
                batch,
                shards,
                repair: self.is_repairing,
                needs_crash_marker,
                needs_trial: self.poison.is_suspect(batch),
            }
        });
        reads.collect()
    }
}

/// Joins groups of shards that lack the same batches.
fn merge_equal<'a>(groups: impl Iterator<Item = &'a MissingBatches>) -> Vec<MissingBatches> {
    let mut merged: Vec<MissingBatches> = Vec::new();
    for group in groups {
        let mut recent = merged.iter_mut().rev().take(MAX_COMPARED_GROUPS);
        match recent.find(|other| other.batches == group.batches) {
            Some(other) => other.shards.extend(&group.shards),
            None => merged.push(group.clone()),
        }
    }
    merged
}
