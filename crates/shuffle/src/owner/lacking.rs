//! What a tile still lacks, and so which blocks it takes.
//!
//! ```text
//!   rounds of a batch    0 1 2 3 4 5 6 7
//!   a reader that left   ├─────┤            its last block is a cut, with the sums of rounds 0 to 3
//!   the next reader              ├─────┤    begins at round 4
//! ```
//!
//! **Invariant.** A tile takes only the blocks of a reading that began where its last cut of that batch
//! ended. So no input is in two of its partial results (journal 2803).

use std::collections::{BTreeMap, BTreeSet};

use gridshift_reduce::BlockSet;
use serde::{Deserialize, Serialize};

use crate::config::{Batches, BlockLabel};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Lacking {
    /// The numbers of the blocks that have not come.
    pub blocks: BlockSet,
    /// For each batch that was cut, the first round whose sums have not come.
    first_rounds: BTreeMap<u32, u32>,
    /// The numbers of the cuts that the tile has, beside the blocks that it expected.
    pub cuts: BlockSet,
}

impl Lacking {
    pub fn all_of(expected: &BlockSet) -> Self {
        Self { blocks: expected.clone(), first_rounds: BTreeMap::new(), cuts: BlockSet::default() }
    }

    /// The round at which a reading of `batch` must begin.
    fn first_round(&self, batch: u32) -> u32 {
        self.first_rounds.get(&batch).copied().unwrap_or(0)
    }

    /// For each batch that some of `tiles` lack from a cut on, the first rounds of all that lack it.
    pub fn first_rounds_of(tiles: &[Self], batches: &Batches) -> BTreeMap<u32, BTreeSet<u32>> {
        let first_round = |&batch: &u32| {
            let lacks =
                |tile: &&Self| batches.blocks_of(batch).any(|own| tile.blocks.contains(own));
            let rounds: BTreeSet<_> =
                tiles.iter().filter(lacks).map(|tile| tile.first_round(batch)).collect();
            (rounds.last() > Some(&0)).then_some((batch, rounds))
        };
        let cut: BTreeSet<_> = tiles.iter().flat_map(|tile| tile.first_rounds.keys()).collect();
        cut.into_iter().filter_map(first_round).collect()
    }

    /// Whether a tile that must get the `expected` blocks can use the one with this `label`.
    pub fn includes(&self, batches: &Batches, expected: &BlockSet, label: BlockLabel) -> bool {
        let BlockLabel { batch, round, first_round, is_cut } = label;
        let block = batches.block_of(batch, round);
        // The blocks of a batch's rounds belong together, so the tile must have just those before a cut.
        let has_just_earlier = || {
            let mut own = batches.blocks_of(batch).filter(|&own| expected.contains(own));
            own.all(|own| self.blocks.contains(own) == (own >= block))
        };
        first_round == self.first_round(batch)
            && if is_cut { has_just_earlier() } else { self.blocks.contains(block) }
    }

    /// Records that the block with this `label` has come.
    pub fn remove(&mut self, batches: &Batches, label: BlockLabel) {
        if label.is_cut {
            self.first_rounds.insert(label.batch, label.round);
            self.cuts.insert(batches.number_in_exchange(label));
        } else {
            self.blocks.remove(batches.number_in_exchange(label));
        }
    }
}
