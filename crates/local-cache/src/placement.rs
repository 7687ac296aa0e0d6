//! Which node keeps which chunk: weighted rendezvous hashing.
//!
//! A chunk's *home* depends only on its key and on the caches' ids and sizes. So it is the same for
//! every gang, region, statistic and batch size, nobody keeps a directory, and a cache that comes or
//! goes moves only its own share. See <https://en.wikipedia.org/wiki/Rendezvous_hashing>.

use gridshift_runtime::Peer;
use serde::{Deserialize, Serialize};

use crate::ChunkKey;

/// Keys are placed in this many groups, which bounds the work of placing any number of chunks.
const GROUPS: u64 = 1 << 16;
/// The weight of the smallest jobs' uses.
pub(crate) const MAX_WEIGHT: u8 = 16;

/// A node that has a local cache.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheNode {
    /// The node.
    pub peer: Peer,
    /// The id of the node's cache, which is kept on the disk and so outlives the node.
    pub cache_id: u64,
    /// The size of the node's cache. It is home to a share of the chunks in proportion.
    pub budget_bytes: u64,
}

/// The caches of a cluster, as they were when an attempt started, and how that attempt uses them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CachePlacement {
    /// The nodes that have a cache, in the order of the caches' sizes. There is at least one.
    nodes: Vec<CacheNode>,
    /// The job's id. A job that reads a chunk twice makes it no more popular.
    pub(crate) job: u64,
    /// What the job's use of a chunk adds to its popularity: a power of two.
    pub(crate) weight: u8,
}

impl CachePlacement {
    /// The placement on `nodes` for one job, which decodes `input_bytes`. `None` if there are no nodes.
    ///
    /// A hit shortens a small job by more than a large one, so a small job's uses weigh more. Those of a
    /// job that is larger than the caches weigh 1 (journal 1982).
    pub fn new(mut nodes: Vec<CacheNode>, job: u64, input_bytes: u64) -> Option<Self> {
        nodes.sort_by_key(|node| (node.budget_bytes, node.cache_id));
        let budget_bytes = nodes.iter().map(|node| node.budget_bytes).fold(0, u64::saturating_add);
        let times = (budget_bytes / input_bytes.max(1)).min(u64::from(MAX_WEIGHT / 2));
        let weight = times.checked_ilog2().map_or(1, |doublings| 2 << doublings);
        (!nodes.is_empty()).then_some(Self { nodes, job, weight })
    }

    /// Whether the job is larger than all the caches together, so that its copies only fill free space.
    pub fn is_long_job(&self) -> bool {
        self.weight == 1
    }

    /// The caches. A home is an index into these.
    pub fn nodes(&self) -> &[CacheNode] {
        &self.nodes
    }

    /// The home of each of `keys`. For many keys, this is much faster than [`Self::home`].
    pub fn homes(&self, keys: impl Iterator<Item = ChunkKey>) -> Vec<u32> {
        let mut of_group = vec![u32::MAX; GROUPS as usize];
        let home = |key: ChunkKey| {
            let known = &mut of_group[(key.0[0] % GROUPS) as usize];
            if *known == u32::MAX {
                *known = self.home(key);
            }
            *known
        };
        keys.map(home).collect()
    }

    /// The home of the chunk `key`.
    pub fn home(&self, key: ChunkKey) -> u32 {
        let (group, mut first) = (mix(key.0[0] % GROUPS), 0);
        // Among caches of one size the highest hash wins, so each size needs only one logarithm.
        let best_of_each_size =
            self.nodes.chunk_by(|a, b| a.budget_bytes == b.budget_bytes).filter_map(|equals| {
                let (hash, home) =
                    equals.iter().map(|node| mix(node.cache_id ^ group)).zip(first..).max()?;
                first += equals.len() as u32;
                let uniform = ((hash >> 12) as f64 + 0.5) / (1_u64 << 52) as f64;
                // All members must agree on the homes, and `libm` gives the same bits everywhere.
                Some((equals[0].budget_bytes as f64 / -libm::log(uniform), home))
            });
        best_of_each_size.max_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |(_, home)| home)
    }
}

/// The output function of SplitMix64.
fn mix(bits: u64) -> u64 {
    let bits = bits.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use gridshift_runtime::NodeId;

    use super::*;

    /// The id of the home of each of 20,000 chunks, among caches with these ids and sizes.
    fn homes(caches: &[(u64, u64)]) -> Vec<u64> {
        let node = |&(cache_id, budget_bytes)| {
            let peer = Peer { id: NodeId(rand::random()), address: "".into() };
            CacheNode { peer, cache_id, budget_bytes }
        };
        let placement = CachePlacement::new(caches.iter().map(node).collect(), 0, 0).unwrap();
        let homes = placement.homes((0..20_000).map(|chunk| ChunkKey([mix(chunk), 0])));
        homes.into_iter().map(|home| placement.nodes[home as usize].cache_id).collect()
    }

    #[test]
    fn a_jobs_uses_weigh_more_the_more_often_its_input_fits_the_caches() {
        let peer = Peer { id: NodeId(1), address: "".into() };
        let nodes = vec![CacheNode { peer, cache_id: 1, budget_bytes: 50 }; 2];
        let weight =
            |input_bytes| CachePlacement::new(nodes.clone(), 0, input_bytes).unwrap().weight;
        assert_eq!([101, 100, 51, 50, 25, 12, 0].map(weight), [1, 2, 2, 4, 8, 16, 16]);
    }

    #[test]
    fn shares_follow_sizes_and_only_a_lost_caches_chunks_move() {
        let before = homes(&[(1, 100), (2, 100), (3, 200), (4, 400)]);
        for (id, expected) in [(1, 2500), (2, 2500), (3, 5000), (4, 10_000)] {
            let share = before.iter().filter(|&&home| home == id).count();
            assert!(share.abs_diff(expected) < expected / 10, "{id}: {share}");
        }
        let after = homes(&[(4, 400), (3, 200), (1, 100)]);
        assert!(before.iter().zip(after).all(|(&before, after)| before == after || before == 2));
    }
}
