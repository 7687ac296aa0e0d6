//! Assigning shards to owners, by longest processing time first
//! ([LPT](https://en.wikipedia.org/wiki/Longest-processing-time-first_scheduling)).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use crate::{ShardSpace, wire::Backing};

/// The shards of one lost owner go to at most this many others, if they fit. Each further ownership
/// lengthens the routing table, and gets short frames.
pub(super) const OWNERS_PER_LOSS: u64 = 16;

/// What a shard costs its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardSize {
    /// The shard's elements, as a measure of work.
    pub elements: u64,
    /// The scratch space or memory that the shard's owner must reserve.
    pub need_bytes: u64,
    /// What `need_bytes` becomes once the shard may use no feedback.
    pub unfiltered_need_bytes: u64,
}

/// A member that may be assigned shards, with its free space and the work that it has.
#[derive(Clone, Copy, Debug)]
pub(super) struct OwnerCandidate {
    pub space: ShardSpace,
    /// The member's cores times their relative speed.
    pub throughput: u64,
    pub owned_elements: u64,
    /// Whether the member gets only the shards that no other member has space for.
    pub is_last_resort: bool,
}

impl OwnerCandidate {
    /// A sort key for how long it would take with one more shard of this `size`.
    fn load_with(&self, size: ShardSize) -> (bool, u128) {
        let elements = u128::from(self.owned_elements + size.elements);
        (self.is_last_resort, (elements << u32::BITS) / u128::from(self.throughput.max(1)))
    }

    /// Takes a shard if it fits, on scratch or else in memory.
    fn take(&mut self, size: ShardSize) -> Option<Backing> {
        let ShardSpace { scratch_bytes, memory_bytes } = &mut self.space;
        let (backing, free_bytes) =
            [(Backing::Scratch, scratch_bytes), (Backing::Memory, memory_bytes)]
                .into_iter()
                .find(|(_, free_bytes)| **free_bytes >= size.need_bytes)?;
        *free_bytes -= size.need_bytes;
        self.owned_elements += size.elements;
        Some(backing)
    }
}

/// The owner of each of `shards` that fits somewhere, as an index into `candidates` and a backing.
///
/// Shards that are assigned in the middle of a pass have to catch up with all that was read, and
/// the gang waits for that. So they are spread even if one candidate owns nothing (journal 111).
pub(super) fn assign_shards(
    mut shards: Vec<u32>,
    shard_sizes: &[ShardSize],
    mut candidates: Vec<OwnerCandidate>,
) -> BTreeMap<u32, (usize, Backing)> {
    let owned: u64 = candidates.iter().map(|candidate| candidate.owned_elements).sum();
    let mean_owned = owned / candidates.len().max(1) as u64;
    let mut by_load: Vec<_> = (0..candidates.len()).collect();
    by_load.sort_by_key(|&at| {
        candidates[at].load_with(ShardSize { elements: 1, ..ShardSize::default() })
    });
    for candidate in &mut candidates {
        candidate.owned_elements = candidate.owned_elements.max(mean_owned);
    }
    let elements: u64 = shards.iter().map(|&shard| shard_sizes[shard as usize].elements).sum();
    let enough = elements.div_ceil((mean_owned / OWNERS_PER_LOSS).max(1)) as usize;
    if mean_owned > 0 && enough < candidates.len() {
        let assigned =
            assign_among(&mut shards, shard_sizes, candidates.clone(), &by_load[..enough]);
        if assigned.len() == shards.len() {
            return assigned;
        }
    }
    assign_among(&mut shards, shard_sizes, candidates, &by_load)
}

/// Assigns `shards` to the `chosen` of the `candidates`. The largest shard goes first, each to the
/// candidate with space for it that would finish soonest.
fn assign_among(
    shards: &mut [u32],
    shard_sizes: &[ShardSize],
    mut candidates: Vec<OwnerCandidate>,
    chosen: &[usize],
) -> BTreeMap<u32, (usize, Backing)> {
    let size = |shard: &u32| shard_sizes[*shard as usize];
    shards.sort_by_key(|shard| Reverse((size(shard).elements, size(shard).need_bytes)));
    let mut assigned = BTreeMap::new();
    for same_size in shards.chunk_by(|a, b| size(a) == size(b)) {
        let each = size(&same_size[0]);
        let loads = chosen.iter().map(|&at| Reverse((candidates[at].load_with(each), at)));
        let mut by_load: BinaryHeap<_> = loads.collect();
        let mut owners = Vec::new();
        while owners.len() < same_size.len()
            && let Some(Reverse((_, at))) = by_load.pop()
        {
            if let Some(backing) = candidates[at].take(each) {
                owners.push((at, backing));
                by_load.push(Reverse((candidates[at].load_with(each), at)));
            }
        }
        // Adjacent shards go to one owner, because their pieces are adjacent in a reader's memory.
        owners.sort_unstable();
        assigned.extend(same_size.iter().copied().zip(owners));
    }
    assigned
}

#[cfg(test)]
mod tests {
    use super::*;

    fn candidate(scratch_bytes: u64, memory_bytes: u64) -> OwnerCandidate {
        OwnerCandidate {
            space: ShardSpace { scratch_bytes, memory_bytes },
            throughput: 100,
            owned_elements: 0,
            is_last_resort: false,
        }
    }

    fn shard_sizes(sizes: &[u64]) -> Vec<ShardSize> {
        sizes
            .iter()
            .map(|&size| ShardSize {
                elements: size,
                need_bytes: size,
                unfiltered_need_bytes: size,
            })
            .collect()
    }

    #[test]
    fn work_is_even_and_neighbours_stay_together() {
        let assigned = assign_shards(
            (0..6).collect(),
            &shard_sizes(&[4, 4, 4, 4, 1, 1]),
            vec![candidate(99, 0); 2],
        );
        assert_eq!(assigned.values().map(|&(at, _)| at).collect::<Vec<_>>(), [0, 0, 1, 1, 0, 1]);
    }

    #[test]
    fn a_slow_candidate_takes_only_what_it_can_finish_in_time() {
        let candidates =
            vec![OwnerCandidate { throughput: 40, ..candidate(99, 0) }, candidate(99, 0)];
        for (shards, its_own) in [(2, 0), (3, 1), (14, 4)] {
            let assigned =
                assign_shards((0..shards).collect(), &shard_sizes(&[4; 14]), candidates.clone());
            assert_eq!(assigned.values().filter(|&&(at, _)| at == 0).count(), its_own);
        }
    }

    #[test]
    fn lost_shards_are_spread_although_one_candidate_owns_nothing() {
        let mut candidates = vec![OwnerCandidate { owned_elements: 32, ..candidate(99, 0) }; 20];
        candidates[3].owned_elements = 0;
        let assigned = assign_shards((0..8).collect(), &shard_sizes(&[4; 8]), candidates);
        let owners: Vec<_> = assigned.values().map(|&(at, _)| at).collect();
        assert_eq!(owners, [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn a_last_resort_takes_only_what_is_left_over() {
        let candidates =
            vec![OwnerCandidate { is_last_resort: true, ..candidate(99, 0) }, candidate(12, 0)];
        let assigned = assign_shards((0..4).collect(), &shard_sizes(&[4; 4]), candidates);
        assert_eq!(assigned.values().map(|&(at, _)| at).collect::<Vec<_>>(), [0, 1, 1, 1]);
    }

    #[test]
    fn memory_stands_in_for_scratch_and_the_rest_waits_for_another_pass() {
        let assigned =
            assign_shards((0..4).collect(), &shard_sizes(&[4, 4, 4, 1]), vec![candidate(5, 4)]);
        let backings: Vec<_> = assigned.into_iter().map(|(shard, (_, b))| (shard, b)).collect();
        assert_eq!(backings, [(0, Backing::Scratch), (1, Backing::Memory), (3, Backing::Scratch)]);
    }
}
