//! Which member owns which shards, from their assignment until their receipts.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridshift_events::Event;
use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::{Leader, LeaderAction, LeaderPhase, assign::assign_shards};
use crate::{health::RelativeThroughput, receipts::Receipt, wire::Ownership};

/// The last owners lose their shards once they have taken this many times as long as half of the
/// owners did. Healthy owners differ by up to two (journal 033).
const LATE_OWNER_FACTOR: u32 = 3;
/// A member's throughput is estimated only from a pass with this many batches for each core. With
/// fewer, who read how much is mostly chance (journal 039).
const MIN_ESTIMATE_BATCHES_PER_CORE: u64 = 6;
/// An estimate also needs this many batches for each member, because the first ones are assigned
/// regardless of speed (journal 039).
const MIN_ESTIMATE_BATCHES_PER_MEMBER: u64 = 2;
/// Once feedback has failed for this many shards, no new ownership of the attempt uses any. One
/// failure may be chance (journal 064).
const MAX_FEEDBACK_FAILURES: usize = 2;

/// One pass over the inputs, for the shards that fit. It begins whenever shards are assigned.
pub(super) struct InputPass {
    began: Instant,
    /// When the owners began to hold their shards. Replacing one owner does not reset it.
    pub held_since: Instant,
    /// How many owners there were when the pass began.
    initial_owners: usize,
    /// When half of the owners were found to have finished.
    half_done: Option<Instant>,
}

impl InputPass {
    pub fn new(began: Instant, initial_owners: usize) -> Self {
        Self { began, held_since: began, initial_owners, half_done: None }
    }
}

impl Leader {
    pub(super) fn owners(&self) -> BTreeSet<NodeId> {
        self.ownerships.iter().map(|ownership| ownership.owner.id).collect()
    }

    pub(super) fn elements<'a>(&self, shards: impl Iterator<Item = &'a u32>) -> u64 {
        shards.map(|&shard| self.shard_sizes[shard as usize].elements).sum()
    }

    /// Estimates the relative throughput of the owner at `node`, during the last quarter of a pass
    /// without losses. Before that, a slow owner has had most of its frames and little time to
    /// read.
    pub(super) fn throughput_of(&self, node: NodeId) -> Option<RelativeThroughput> {
        let LeaderPhase::Reading { queue, missing, .. } = &self.phase else { return None };
        let batches = missing.first().filter(|_| !self.is_repairing)?.batches.len();
        let reports = || self.members.active().filter_map(|member| member.report.as_ref());
        let cores: u64 = reports().map(|report| u64::from(report.threads)).sum();
        let members = reports().count() as u64;
        let is_significant = members > 1
            && batches as u64
                >= MIN_ESTIMATE_BATCHES_PER_CORE * cores
                    + MIN_ESTIMATE_BATCHES_PER_MEMBER * members
            && (1..=batches / 4).contains(&queue.len());
        let own = reports().find(|report| is_significant && report.node == node)?;
        let read_bytes: u64 = reports().map(|report| report.costs.bytes_read).sum();
        let all = self.elements(self.ownerships.iter().flat_map(|ownership| &ownership.shards));
        let share = |part: u64, whole: u64| part as f64 / whole as f64;
        let owned = Some(self.owned_elements(node)).filter(|&owned| owned > 0)?;
        let read = share(own.costs.bytes_read, read_bytes);
        Some(RelativeThroughput::of(share(own.threads.into(), cores), share(owned, all), read))
    }

    pub(super) fn owned_elements(&self, node: NodeId) -> u64 {
        let ownerships = self.ownerships.iter().filter(|ownership| ownership.owner.id == node);
        self.elements(ownerships.flat_map(|ownership| &ownership.shards))
    }

    /// Takes over the ownerships that earlier leaders assigned. If two members hold the same shard,
    /// the one that holds more elements keeps it.
    pub(super) fn inherit_ownerships(&mut self) {
        let mut members: Vec<_> =
            self.members.active().filter(|member| member.is_ready()).collect();
        members.sort_by_key(|member| {
            member.report.as_ref().map(|report| Reverse(report.held_elements))
        });
        let mut taken: BTreeSet<u32> = self.receipts.keys().copied().collect();
        for (_, inventory) in members.iter().filter_map(|member| member.inventory.as_ref()) {
            self.ownerships.extend(inventory.holds.iter().cloned().filter_map(|mut ownership| {
                ownership.shards.retain(|&shard| taken.insert(shard));
                (!ownership.shards.is_empty()).then_some(ownership)
            }));
        }
    }

    /// Assigns the shards that did not fit before, once all owned shards are staged.
    pub(super) fn next_pass(&mut self, now: Instant) {
        self.assign_open_shards(now);
        if !self.ownerships.is_empty() {
            return self.begin_inventory(now);
        }
        // Space that other attempts hold will come free, but that of a failed disk may not.
        let reports = self.members.active().filter_map(|member| member.report.as_ref());
        if let Some(fault) = reports.filter_map(|report| report.scratch_fault.clone()).min() {
            self.end(LeaderAction::Stall(fault));
        }
    }

    /// Finds owners for the shards that have none. Each assignment costs a read of the inputs, so
    /// in the middle of a pass it assigns all of them or none.
    pub(super) fn assign_open_shards(&mut self, now: Instant) {
        let owned: BTreeSet<u32> =
            self.ownerships.iter().flat_map(|it| it.shards.clone()).collect();
        let is_open = |shard: &u32| !owned.contains(shard) && !self.receipts.contains_key(shard);
        let open: Vec<u32> = (0..self.shard_sizes.len() as u32).filter(is_open).collect();
        let eligible = self.members.active().filter_map(|member| {
            Some((
                &member.peer,
                self.members.candidate(member, self.owned_elements(member.peer.id))?,
            ))
        });
        let (peers, candidates): (Vec<_>, _) = eligible.unzip();
        let wanted = open.len();
        let assigned = assign_shards(open, &self.shard_sizes, candidates);
        if assigned.is_empty() || assigned.len() < wanted && !owned.is_empty() {
            return;
        }
        Event::ShardsAssigned { shards: assigned.len(), deferred: wanted - assigned.len() }.emit();
        let mut by_owner: BTreeMap<_, Vec<u32>> = BTreeMap::new();
        for (shard, owner) in assigned {
            by_owner.entry((owner, self.allows_feedback(shard))).or_default().push(shard);
        }
        for (((candidate, backing), uses_feedback), shards) in by_owner {
            self.ownerships_made += 1;
            let number = self.term.wrapping_add(self.ownerships_made);
            let peer = peers[candidate];
            Event::OwnerAssigned { owner: peer.address.to_string(), shards: shards.len() }.emit();
            self.ownerships.push(Ownership {
                number,
                owner: peer.clone(),
                backing,
                uses_feedback,
                shards,
            });
        }
        let held_since = if owned.is_empty() { now } else { self.pass.held_since };
        self.pass = InputPass { held_since, ..InputPass::new(now, self.owners().len()) };
    }

    /// Whether a new ownership of `shard` may use feedback. All tiles get their inputs in one order,
    /// so repeated failures show that it is no fair sample, and each of them can cost a pass.
    fn allows_feedback(&self, shard: u32) -> bool {
        !self.feedback_failed.contains(&shard) && self.feedback_failed.len() < MAX_FEEDBACK_FAILURES
    }

    /// Records the first receipt for each shard, whose ownership then ends.
    pub(super) fn take_receipts(&mut self, receipts: Vec<Receipt>) {
        if receipts.is_empty() {
            return;
        }
        for receipt in receipts {
            self.receipts.entry(receipt.shard).or_insert(receipt);
        }
        self.keep_shards(|leader, _, shard| !leader.receipts.contains_key(&shard));
    }

    /// Keeps the owned shards for which `keep(leader, ownership's number, shard)` holds, and says
    /// whether any were dropped.
    pub(super) fn keep_shards(&mut self, keep: impl Fn(&Self, u64, u32) -> bool) -> bool {
        let (mut ownerships, mut dropped) = (std::mem::take(&mut self.ownerships), 0);
        for Ownership { number, shards, .. } in &mut ownerships {
            dropped += shards.extract_if(.., |&mut shard| !keep(self, *number, shard)).count();
        }
        ownerships.retain(|ownership| !ownership.shards.is_empty());
        self.ownerships = ownerships;
        dropped > 0
    }

    /// Excludes the last `owners` as stragglers, once they have taken several times as long as half
    /// of the owners did.
    pub(super) fn exclude_late_owners(&mut self, now: Instant, owners: &BTreeSet<NodeId>) {
        let InputPass { began, initial_owners, half_done, .. } = &mut self.pass;
        if 2 * owners.len() <= *initial_owners {
            let half_done = *half_done.get_or_insert(now);
            let (half_took, waited) = (half_done - *began, now - half_done);
            let max_wait = (LATE_OWNER_FACTOR - 1) * half_took;
            if waited > self.timeouts.peer().max(max_wait) {
                for &owner in owners {
                    self.members.exclude_straggler(owner);
                }
            } else if waited > self.timeouts.peer().max(half_took) {
                Event::LateOwnersAwaited { owners: owners.len() }.emit();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gridshift_runtime::Peer;
    use gridshift_tuning::Timeouts;

    use super::*;
    use crate::health::PoisonTracker;

    #[test]
    fn the_last_owner_is_given_up_only_after_three_times_as_long_as_the_others() {
        let (began, peer_timeout) = (Instant::now(), Duration::from_secs(4));
        let poison = PoisonTracker::after(0);
        let mut leader =
            Leader::new(began, NodeId(0), 1, Timeouts::new(peer_timeout), 0, Vec::new(), poison);
        let gang = [0, 1, 2, 3].map(|id| Peer { id: NodeId(id), address: "".into() });
        leader.members.set_gang(began, &gang);
        leader.pass = InputPass::new(began, gang.len());
        // The other three are done after 10 s.
        for (elapsed_s, active) in [(10, 4), (21, 4), (29, 4), (31, 3)] {
            leader.exclude_late_owners(began + Duration::from_secs(elapsed_s), &[NodeId(3)].into());
            assert_eq!(leader.members.active().count(), active, "after {elapsed_s} s");
        }
    }
}
