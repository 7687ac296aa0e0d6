//! Which member owns which shards, from their assignment until their receipts.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::Peer;
use tokio::time::Instant;

use super::{
    Leader, LeaderAction,
    assign::{OWNERS_PER_LOSS, OwnerCandidate, assign_shards},
    members::MemberState,
};
use crate::{
    health::lower_median,
    receipts::Receipt,
    wire::{Backing, Ownership},
};

/// Once feedback has failed for this many shards, no new ownership of the attempt uses any. One
/// failure may be chance (journal 064).
const MAX_FEEDBACK_FAILURES: usize = 2;
/// Shards whose feedback has not failed start again only if the owners hold less than this share.
const MAX_DONE_AT_RESTART: f64 = 0.5;
/// An attempt that has lost all its work with its disks is sized anew if it would take more passes than this.
const MAX_PASSES_AFTER_DISK_FAULT: usize = 2;

impl Leader {
    /// How many shards have neither an owner nor a receipt.
    pub(super) fn open_shards(&self) -> usize {
        self.ownerships.shard_sizes.len() - self.ownerships.owned_shards() - self.receipts.len()
    }

    /// Ends the ownership of these `shards`, so that the next round gives them new ones.
    pub(super) fn lose_shards(&mut self, shards: &[u32]) {
        if !shards.is_empty() {
            self.ownerships.release(shards);
            (self.has_new_loss, self.ownerships.has_new_routes) = (true, true);
        }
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
            for mut ownership in inventory.holds.iter().cloned() {
                ownership.shards.retain(|&shard| taken.insert(shard));
                if !ownership.shards.is_empty() {
                    self.ownerships.insert(ownership, 0);
                }
            }
        }
    }

    /// Assigns the shards that did not fit before, once all owned shards are staged.
    pub(super) fn next_pass(&mut self, now: Instant) {
        self.assign_open_shards();
        if !self.ownerships.is_empty() {
            self.queue.begin_pass();
            return self.begin_round(now);
        }
        // If a former owner has staged a shard, its heir keeps the space until the next round (journal 2120).
        let holds_shards = |member: &MemberState| {
            let newest = member.inventory.as_ref().filter(|(round, _)| *round == self.round.number);
            newest.is_some_and(|(_, inventory)| !inventory.holds.is_empty())
        };
        if self.members.active().any(holds_shards) {
            return self.begin_round(now);
        }
        // Space that other attempts hold will come free, but that of a failed disk or a hung thread may not.
        self.stall_if_space_has_failed();
    }

    /// Ends the attempt if a member has less space than it was sized for. Returns whether one has.
    fn stall_if_space_has_failed(&mut self) -> bool {
        let reports = self.members.active().filter_map(|member| member.report.as_ref());
        let Some(fault) = reports.filter_map(|report| report.space_fault.clone()).min() else {
            return false;
        };
        self.end(LeaderAction::Stall(Failure::new(FailureKind::InsufficientResources, fault)));
        true
    }

    /// The members that may be given shards. Owners read only while their shards leave them time, so those
    /// that have read the most come first, and one that has read far less than usual is a last resort.
    pub(super) fn candidates(&self) -> impl Iterator<Item = (Peer, OwnerCandidate)> {
        let read = |member: &MemberState| {
            let report = member.report.as_ref().filter(|_| member.pace.first_elements > 0)?;
            Some(report.costs.bytes_read / u64::from(report.threads.max(1)))
        };
        let mut members: Vec<_> = self.members.active().collect();
        let mut usual = 0;
        if members.len() as u64 > OWNERS_PER_LOSS && !self.ownerships.is_empty() {
            members.sort_by_key(|member| Reverse(read(member).unwrap_or(u64::MAX)));
            usual = lower_median(self.members.active().filter_map(read));
        }
        members.into_iter().filter_map(move |member| {
            let owned = self.ownerships.owned_elements(member.peer.id);
            let mut candidate = self.members.candidate(member, owned)?;
            candidate.is_last_resort |=
                read(member).is_some_and(|read| 2 * read <= usual && usual > 0);
            Some((member.peer.clone(), candidate))
        })
    }

    /// Finds owners for the shards that have none. Each assignment may cost a read of the inputs, so
    /// in the middle of a pass it assigns all of them or none.
    pub(super) fn assign_open_shards(&mut self) {
        let wanted = self.open_shards();
        if wanted == 0 {
            return;
        }
        let (sizes, begins_pass) = (&self.ownerships.shard_sizes, self.ownerships.is_empty());
        let is_open =
            |shard: &u32| !self.ownerships.is_owned(*shard) && !self.receipts.contains_key(shard);
        let open = (0..sizes.len() as u32).filter(is_open).collect();
        let (peers, candidates): (Vec<_>, _) = self.candidates().unzip();
        let assigned = assign_shards(open, sizes, candidates);
        if assigned.is_empty() || assigned.len() < wanted && !begins_pass {
            return;
        }
        // Tiles that were sized for disks which have failed take far more memory than they need to.
        if self.backings_used.contains(&Backing::Scratch)
            && self.receipts.is_empty()
            && wanted > MAX_PASSES_AFTER_DISK_FAULT * assigned.len()
            && self.stall_if_space_has_failed()
        {
            return;
        }
        // The gang was chosen for filtered blocks, and unfiltered ones take several times the room.
        let is_outgrown = assigned.len() < wanted && !self.feedback_failed.is_empty();
        let owners = (peers.len() * wanted).div_ceil(assigned.len()).min(wanted);
        self.owners_wanted = if is_outgrown { owners as u32 } else { 0 };
        Event::ShardsAssigned { shards: assigned.len(), deferred: wanted - assigned.len() }.emit();
        self.offer(assigned, &peers);
        self.reset_paces(begins_pass);
    }

    /// Makes ownerships of the shards that are `assigned` to `peers`, for the next round to announce.
    pub(super) fn offer(&mut self, assigned: BTreeMap<u32, (usize, Backing)>, peers: &[Peer]) {
        let mut by_owner: BTreeMap<_, Vec<u32>> = BTreeMap::new();
        for (shard, owner) in assigned {
            by_owner.entry((owner, self.allows_feedback(shard))).or_default().push(shard);
        }
        for (((candidate, backing), uses_feedback), shards) in by_owner {
            self.ownerships_made += 1;
            self.backings_used.insert(backing);
            let number = self.term.wrapping_add(self.ownerships_made);
            let owner = peers[candidate].clone();
            Event::OwnerAssigned { owner: owner.address.to_string(), shards: shards.len() }.emit();
            let ownership = Ownership { number, owner, backing, uses_feedback, shards };
            self.ownerships.insert(ownership, self.round.number + 1);
        }
    }

    /// Records the shards whose feedback has failed. If that shows the sample to be biased while
    /// most of the input is still to be read, all shards start again: any that failed later would
    /// cost a whole pass (journals 155 and 2122).
    pub(super) fn record_failed_feedback(&mut self, shards: &[u32]) {
        if shards.is_empty() {
            return;
        }
        let was_trusted = self.feedback_failed.len() < MAX_FEEDBACK_FAILURES;
        let is_early = self.progress().done < MAX_DONE_AT_RESTART && self.receipts.is_empty();
        let sizes = &self.ownerships.shard_sizes;
        // An early miss is never chance, but a shard with less room than its worst case may only be full.
        let has_missed = |&shard: &u32| {
            sizes
                .get(shard as usize)
                .is_some_and(|size| size.need_bytes == size.unfiltered_need_bytes)
                && self.allows_feedback(shard)
        };
        if is_early && shards.iter().any(has_missed) {
            self.feedback_failed.extend(0..sizes.len() as u32);
        }
        self.feedback_failed.extend(shards);
        for shard in 0..self.ownerships.shard_sizes.len() {
            if !self.allows_feedback(shard as u32) {
                let size = &mut self.ownerships.shard_sizes[shard];
                size.need_bytes = size.unfiltered_need_bytes;
            }
        }
        let is_biased = was_trusted && self.feedback_failed.len() >= MAX_FEEDBACK_FAILURES;
        if is_biased && is_early {
            let filtered = self.ownerships.all().filter(|ownership| ownership.uses_feedback);
            let shards: Vec<_> = filtered.flat_map(|ownership| ownership.shards.clone()).collect();
            self.lose_shards(&shards);
        }
    }

    /// Whether a new ownership of `shard` may use feedback. All tiles get their inputs in one order,
    /// so repeated failures show that it is no fair sample, and each of them can cost a pass.
    fn allows_feedback(&self, shard: u32) -> bool {
        !self.feedback_failed.contains(&shard) && self.feedback_failed.len() < MAX_FEEDBACK_FAILURES
    }

    /// Records the first receipt for each shard, whose ownership then ends.
    pub fn take_receipts(&mut self, receipts: Vec<Receipt>) {
        let staged: Vec<u32> = receipts.iter().map(|receipt| receipt.shard).collect();
        self.ownerships.release(&staged);
        for receipt in receipts {
            self.receipts.entry(receipt.shard).or_insert_with(|| {
                self.staged_elements += self.ownerships.elements(receipt.shard);
                receipt
            });
        }
    }
}
