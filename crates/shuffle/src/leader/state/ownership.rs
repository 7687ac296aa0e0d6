//! Which member owns which shards, from the deal until the receipt.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridshift_events::Event;
use gridshift_runtime::NodeId;
use gridshift_tuning::tuning;
use tokio::time::Instant;

use super::{Leader, LeaderAction, LeaderPhase, assign::deal};
use crate::{health::RelativeThroughput, receipts::Receipt, wire::Ownership};

/// The time since shards were last dealt.
pub(super) struct Pass {
    began: Instant,
    /// Since when the owners have held what they do. A deal that replaces one of them keeps this.
    pub held_since: Instant,
    /// How many owners there were then.
    dealt_to: usize,
    /// When half of those were found to be done.
    half_done: Option<Instant>,
}

impl Pass {
    pub fn new(began: Instant, dealt_to: usize) -> Self {
        Self { began, held_since: began, dealt_to, half_done: None }
    }
}

impl Leader {
    pub(super) fn owners(&self) -> BTreeSet<NodeId> {
        self.ownerships.iter().map(|ownership| ownership.owner.id).collect()
    }

    pub(super) fn elements<'a>(&self, shards: impl Iterator<Item = &'a u32>) -> u64 {
        shards.map(|&shard| self.weights[shard as usize].elements).sum()
    }

    /// The speed of the owner at `node`, while the last quarter of a pass is read in which nothing
    /// was lost. Before that, a slow owner has had most of its frames and little time to read.
    pub(super) fn speed_of(&self, node: NodeId) -> Option<RelativeThroughput> {
        let LeaderPhase::Reading { queue, missing, .. } = &self.phase else { return None };
        let batches = missing.first().filter(|_| !self.repairing)?.batches.len();
        let reports = || self.roster.fit().filter_map(|seat| seat.report.as_ref());
        let cores: u64 = reports().map(|report| u64::from(report.threads)).sum();
        let members = reports().count() as u64;
        let is_telling = members > 1
            && batches as u64
                >= tuning().gang.min_estimate_batches_per_core * cores
                    + tuning().gang.min_estimate_batches_per_member * members
            && (1..=batches / 4).contains(&queue.len());
        let own = reports().find(|report| is_telling && report.node == node)?;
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

    /// Takes over the ownerships that earlier leaders gave. Of two for one shard, the fuller wins.
    pub(super) fn inherit(&mut self) {
        let mut seats: Vec<_> = self.roster.fit().filter(|seat| seat.is_ready()).collect();
        seats.sort_by_key(|seat| seat.report.as_ref().map(|report| Reverse(report.held_elements)));
        let mut taken: BTreeSet<u32> = self.receipts.keys().copied().collect();
        for (_, inventory) in seats.iter().filter_map(|seat| seat.inventory.as_ref()) {
            self.ownerships.extend(inventory.holds.iter().cloned().filter_map(|mut ownership| {
                ownership.shards.retain(|&shard| taken.insert(shard));
                (!ownership.shards.is_empty()).then_some(ownership)
            }));
        }
    }

    pub(super) fn next_pass(&mut self, now: Instant) {
        self.deal(now);
        if !self.ownerships.is_empty() {
            return self.begin_audit(now);
        }
        // Room that other attempts hold will come free. A failed disk's may not.
        let reports = self.roster.fit().filter_map(|seat| seat.report.as_ref());
        if let Some(fault) = reports.filter_map(|report| report.scratch_fault.clone()).min() {
            self.end(LeaderAction::Stall(fault));
        }
    }

    /// Finds owners for the shards that have none. Each deal costs a read of the inputs, so in
    /// the middle of a pass it is all of them or none.
    pub(super) fn deal(&mut self, now: Instant) {
        let owned: BTreeSet<u32> = self.ownerships.iter().flat_map(|t| t.shards.clone()).collect();
        let is_open = |shard: &u32| !owned.contains(shard) && !self.receipts.contains_key(shard);
        let open: Vec<u32> = (0..self.weights.len() as u32).filter(is_open).collect();
        let seated = self.roster.fit().filter_map(|seat| {
            Some((&seat.peer, self.roster.player(seat, self.owned_elements(seat.peer.id))?))
        });
        let (peers, players): (Vec<_>, _) = seated.unzip();
        let wanted = open.len();
        let dealt = deal(open, &self.weights, players);
        if dealt.is_empty() || dealt.len() < wanted && !owned.is_empty() {
            return;
        }
        Event::ShardsAssigned { shards: dealt.len(), deferred: wanted - dealt.len() }.emit();
        let mut hands: BTreeMap<_, Vec<u32>> = BTreeMap::new();
        for (shard, taker) in dealt {
            hands.entry((taker, !self.missed.contains(&shard))).or_default().push(shard);
        }
        for (((player, backing), sieve), shards) in hands {
            self.tenures_made += 1;
            let number = self.term.wrapping_add(self.tenures_made);
            let peer = peers[player];
            Event::OwnerAssigned { owner: peer.address.to_string(), shards: shards.len() }.emit();
            self.ownerships.push(Ownership { number, owner: peer.clone(), backing, sieve, shards });
        }
        let held_since = if owned.is_empty() { now } else { self.pass.held_since };
        self.pass = Pass { held_since, ..Pass::new(now, self.owners().len()) };
    }

    pub(super) fn take_receipts(&mut self, receipts: Vec<Receipt>) {
        if receipts.is_empty() {
            return;
        }
        for receipt in receipts {
            self.receipts.entry(receipt.shard).or_insert(receipt);
        }
        self.keep_shards(|leader, _, shard| !leader.receipts.contains_key(&shard));
    }

    /// Keeps only some of the owned shards, and says whether any were let go.
    pub(super) fn keep_shards(&mut self, keep: impl Fn(&Self, u64, u32) -> bool) -> bool {
        let (mut ownerships, mut let_go) = (std::mem::take(&mut self.ownerships), 0);
        for Ownership { number, shards, .. } in &mut ownerships {
            let_go += shards.extract_if(.., |&mut shard| !keep(self, *number, shard)).count();
        }
        ownerships.retain(|ownership| !ownership.shards.is_empty());
        self.ownerships = ownerships;
        let_go > 0
    }

    /// Gives up on the last owners once they have taken several times as long as the others.
    pub(super) fn bench_late_finishers(&mut self, now: Instant, owners: &BTreeSet<NodeId>) {
        let Pass { began, dealt_to, half_done, .. } = &mut self.pass;
        if 2 * owners.len() <= *dealt_to {
            let half_done = *half_done.get_or_insert(now);
            if now - half_done
                > self
                    .timeouts
                    .peer()
                    .max((tuning().gang.late_owner_factor - 1) * (half_done - *began))
            {
                for &owner in owners {
                    self.roster.bench_as_slow(owner);
                }
            } else if now - half_done > self.timeouts.peer().max(half_done - *began) {
                Event::LateOwnersAwaited { owners: owners.len() }.emit();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::health::PoisonTracker;
    use gridshift_runtime::Peer;

    #[test]
    fn the_last_owner_is_given_up_only_after_three_times_as_long_as_the_others() {
        let (began, silence) = (Instant::now(), Duration::from_secs(4));
        let poison = PoisonTracker::after(0);
        let mut leader = Leader::new(
            began,
            NodeId(0),
            1,
            gridshift_tuning::Timeouts::new(silence),
            0,
            Vec::new(),
            poison,
        );
        let gang = [0, 1, 2, 3].map(|id| Peer { id: NodeId(id), address: "".into() });
        leader.roster.set_gang(began, &gang);
        leader.pass = Pass::new(began, gang.len());
        // The other three are done after 10 s.
        for (elapsed_s, fit) in [(10, 4), (21, 4), (29, 4), (31, 3)] {
            leader
                .bench_late_finishers(began + Duration::from_secs(elapsed_s), &[NodeId(3)].into());
            assert_eq!(leader.roster.fit().count(), fit, "after {elapsed_s} s");
        }
    }
}
