//! The current ownerships, indexed by shard and by owner.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_runtime::NodeId;

use super::ShardSize;
use crate::wire::Ownership;

/// An ownership, and how far its owner has got with it.
struct Entry {
    ownership: Ownership,
    /// The first inventory round in which the owner hears of the ownership.
    offered_in: u64,
    /// Whether an inventory has shown that the owner holds the shards.
    is_adopted: bool,
}

/// The shards that are owned and not yet staged.
pub(super) struct OwnershipTable {
    pub shard_sizes: Vec<ShardSize>,
    /// The ownerships by their numbers. None is empty.
    entries: BTreeMap<u64, Entry>,
    /// For each shard, the number of its ownership.
    number_of_shard: Vec<Option<u64>>,
    /// The numbers of each owner's ownerships, and the elements of all their shards.
    owners: BTreeMap<NodeId, (Vec<u64>, u64)>,
    /// Every node that has had an ownership.
    pub past_owners: BTreeSet<NodeId>,
    owned_shards: usize,
    /// Whether readers need a new routing table.
    pub has_new_routes: bool,
}

impl OwnershipTable {
    pub fn new(shard_sizes: Vec<ShardSize>) -> Self {
        Self {
            number_of_shard: vec![None; shard_sizes.len()],
            shard_sizes,
            entries: BTreeMap::new(),
            owners: BTreeMap::new(),
            past_owners: BTreeSet::new(),
            owned_shards: 0,
            has_new_routes: true,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn owned_shards(&self) -> usize {
        self.owned_shards
    }

    /// The number of the ownership of `shard`, if it has one.
    pub fn number_of(&self, shard: u32) -> Option<u64> {
        *self.number_of_shard.get(shard as usize)?
    }

    pub fn is_owned(&self, shard: u32) -> bool {
        self.number_of(shard).is_some()
    }

    pub fn is_owner(&self, node: NodeId) -> bool {
        self.owners.contains_key(&node)
    }

    pub fn owners(&self) -> impl Iterator<Item = NodeId> {
        self.owners.keys().copied()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.entries.contains_key(&number)
    }

    pub fn elements(&self, shard: u32) -> u64 {
        self.shard_sizes[shard as usize].elements
    }

    pub fn owned_elements(&self, node: NodeId) -> u64 {
        self.owners.get(&node).map_or(0, |&(_, elements)| elements)
    }

    pub fn all(&self) -> impl Iterator<Item = &Ownership> {
        self.entries.values().map(|entry| &entry.ownership)
    }

    /// The ownerships that readers may send to.
    pub fn adopted(&self) -> impl Iterator<Item = &Ownership> {
        self.entries.values().filter(|entry| entry.is_adopted).map(|entry| &entry.ownership)
    }

    pub fn are_all_adopted(&self) -> bool {
        self.entries.values().all(|entry| entry.is_adopted)
    }

    pub fn of_owner(&self, node: NodeId) -> impl Iterator<Item = &Ownership> {
        let numbers = self.owners.get(&node).into_iter().flat_map(|(numbers, _)| numbers);
        numbers.map(|number| &self.entries[number].ownership)
    }

    pub fn shards_of(&self, node: NodeId) -> Vec<u32> {
        self.of_owner(node).flat_map(|ownership| ownership.shards.iter().copied()).collect()
    }

    /// Whether `node` has adopted the current ownership of `shard`.
    pub fn is_held_by(&self, shard: u32, node: NodeId) -> bool {
        let entry = self.number_of(shard).map(|number| &self.entries[&number]);
        entry.is_some_and(|entry| entry.is_adopted && entry.ownership.owner.id == node)
    }

    /// Adds an ownership of shards that have none. Its owner hears of it in the round `offered_in`.
    /// That is 0 if it has adopted the ownership under an earlier leader.
    pub fn insert(&mut self, ownership: Ownership, offered_in: u64) {
        let (numbers, elements) = self.owners.entry(ownership.owner.id).or_default();
        numbers.push(ownership.number);
        for &shard in &ownership.shards {
            self.number_of_shard[shard as usize] = Some(ownership.number);
            *elements += self.shard_sizes[shard as usize].elements;
        }
        self.owned_shards += ownership.shards.len();
        self.past_owners.insert(ownership.owner.id);
        let is_adopted = offered_in == 0;
        self.entries.insert(ownership.number, Entry { ownership, offered_in, is_adopted });
    }

    /// Records what `node` `holds` by its inventory of this `round`. Returns the shards that it
    /// should hold, and has refused or lost.
    pub fn confirm(&mut self, node: NodeId, round: u64, holds: &[Ownership]) -> Vec<u32> {
        let mut lost = Vec::new();
        for number in self.owners.get(&node).into_iter().flat_map(|(numbers, _)| numbers) {
            if let Some(entry) = self.entries.get_mut(number)
                && entry.offered_in <= round
            {
                self.has_new_routes |= !std::mem::replace(&mut entry.is_adopted, true);
                let held = holds.iter().find(|held| held.number == *number);
                // An inventory lists the shards in ascending order.
                let is_lost = |shard: &&u32| {
                    held.is_none_or(|held| held.shards.binary_search(shard).is_err())
                };
                lost.extend(entry.ownership.shards.iter().filter(is_lost));
            }
        }
        lost
    }

    /// Ends the ownership of each of these `shards` that has one.
    pub fn release(&mut self, shards: &[u32]) {
        let mut released: BTreeMap<u64, u64> = BTreeMap::new();
        for &shard in shards {
            if let Some(number) = self.number_of_shard[shard as usize].take() {
                *released.entry(number).or_default() += self.elements(shard);
                self.owned_shards -= 1;
            }
        }
        for (number, released_elements) in released {
            let Some(Entry { ownership, .. }) = self.entries.get_mut(&number) else { continue };
            let owner = ownership.owner.id;
            let (numbers, elements) = self.owners.entry(owner).or_default();
            *elements -= released_elements;
            ownership.shards.retain(|&shard| self.number_of_shard[shard as usize].is_some());
            if ownership.shards.is_empty() {
                self.entries.remove(&number);
                numbers.retain(|&other| other != number);
            }
            if numbers.is_empty() {
                self.owners.remove(&owner);
            }
        }
    }
}
