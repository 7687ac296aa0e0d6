//! Dealing shards to owners.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use crate::{ShardSpace, wire::Backing};

/// The two sizes of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ShardSize {
    /// The work that it is.
    pub elements: u64,
    /// The room that it needs.
    pub need_bytes: u64,
}

/// A member that may be dealt shards, with the room and the work that it has.
#[derive(Clone, Copy, Debug)]
pub(super) struct OwnerCandidate {
    pub space: ShardSpace,
    /// Its cores times their speed.
    pub strength: u64,
    pub owned_elements: u64,
    /// It is dealt only what no other has room for.
    pub is_spared: bool,
}

impl OwnerCandidate {
    /// How long it would take, with one more shard of this `weight`.
    fn load_with(&self, weight: ShardSize) -> (bool, u128) {
        let elements = u128::from(self.owned_elements + weight.elements);
        (self.is_spared, (elements << u32::BITS) / u128::from(self.strength.max(1)))
    }

    fn take(&mut self, weight: ShardSize) -> Option<Backing> {
        let ShardSpace { scratch_bytes, memory_bytes } = &mut self.space;
        let (backing, free_bytes) =
            [(Backing::Scratch, scratch_bytes), (Backing::Memory, memory_bytes)]
                .into_iter()
                .find(|(_, free_bytes)| **free_bytes >= weight.need_bytes)?;
        *free_bytes -= weight.need_bytes;
        self.owned_elements += weight.elements;
        Some(backing)
    }
}

/// Who gets each of `shards` for which there is room, as (player, backing).
///
/// The largest go first, each to the player with room for it that would be done soonest.
pub(super) fn deal(
    mut shards: Vec<u32>,
    weights: &[ShardSize],
    mut players: Vec<OwnerCandidate>,
) -> BTreeMap<u32, (usize, Backing)> {
    let weight = |shard: &u32| weights[*shard as usize];
    shards.sort_by_key(|shard| Reverse((weight(shard).elements, weight(shard).need_bytes)));
    let mut dealt = BTreeMap::new();
    for alike in shards.chunk_by(|a, b| weight(a) == weight(b)) {
        let each = weight(&alike[0]);
        let loads = players.iter().enumerate().map(|(at, it)| Reverse((it.load_with(each), at)));
        let mut by_load: BinaryHeap<_> = loads.collect();
        let mut takers = Vec::new();
        while takers.len() < alike.len()
            && let Some(Reverse((_, at))) = by_load.pop()
        {
            if let Some(backing) = players[at].take(each) {
                takers.push((at, backing));
                by_load.push(Reverse((players[at].load_with(each), at)));
            }
        }
        // Neighbours go to one owner: their pieces are neighbours in a reader's memory too.
        takers.sort_unstable();
        dealt.extend(alike.iter().copied().zip(takers));
    }
    dealt
}

#[cfg(test)]
mod tests {
    use super::*;

    fn player(scratch_bytes: u64, memory_bytes: u64) -> OwnerCandidate {
        OwnerCandidate {
            space: ShardSpace { scratch_bytes, memory_bytes },
            strength: 100,
            owned_elements: 0,
            is_spared: false,
        }
    }

    fn weights(sizes: &[u64]) -> Vec<ShardSize> {
        sizes.iter().map(|&size| ShardSize { elements: size, need_bytes: size }).collect()
    }

    #[test]
    fn work_is_even_and_neighbours_stay_together() {
        let dealt = deal((0..6).collect(), &weights(&[4, 4, 4, 4, 1, 1]), vec![player(99, 0); 2]);
        assert_eq!(dealt.values().map(|&(at, _)| at).collect::<Vec<_>>(), [0, 0, 1, 1, 0, 1]);
    }

    #[test]
    fn a_weak_player_takes_only_what_it_can_finish_in_time() {
        let players = vec![OwnerCandidate { strength: 40, ..player(99, 0) }, player(99, 0)];
        for (shards, its_own) in [(2, 0), (3, 1), (14, 4)] {
            let dealt = deal((0..shards).collect(), &weights(&[4; 14]), players.clone());
            assert_eq!(dealt.values().filter(|&&(at, _)| at == 0).count(), its_own);
        }
    }

    #[test]
    fn one_that_is_spared_takes_only_what_is_left_over() {
        let players = vec![OwnerCandidate { is_spared: true, ..player(99, 0) }, player(12, 0)];
        let dealt = deal((0..4).collect(), &weights(&[4; 4]), players);
        assert_eq!(dealt.values().map(|&(at, _)| at).collect::<Vec<_>>(), [0, 1, 1, 1]);
    }

    #[test]
    fn memory_stands_in_for_scratch_and_the_rest_waits_for_another_pass() {
        let dealt = deal((0..4).collect(), &weights(&[4, 4, 4, 1]), vec![player(5, 4)]);
        let backings: Vec<_> = dealt.into_iter().map(|(shard, (_, b))| (shard, b)).collect();
        assert_eq!(backings, [(0, Backing::Scratch), (1, Backing::Memory), (3, Backing::Scratch)]);
    }
}
