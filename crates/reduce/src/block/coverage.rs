//! What a block says about the elements that it stands for.
//!
//! A sieved or folded block no longer holds those elements, so they cannot be counted from its
//! body. Accounts add up as blocks are merged, and the checked holds their sum against the tile.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Coverage {
    pub elements: u64,
    /// A sum over the places of the elements, which tells *which* they are.
    pub region_hash: u64,
    /// The cut-offs that any of them went through.
    pub sieves: BoundsHistory,
}

impl Coverage {
    /// Adds a piece, given its range on each axis.
    ///
    /// Its region_hash is a volume in hashed coordinates: the product of `hash(end) - hash(start)`.
    /// Volumes add, so pieces that partition a tile have the tile's region_hash, and pieces that
    /// overlap or leave a gap almost never do.
    pub fn add_piece(&mut self, piece: impl Iterator<Item = Range<usize>>) {
        let (mut region_hash, mut elements) = (1u64, 1);
        for (axis, range) in piece.enumerate() {
            let hash = |index: usize| xxh3_64(&(index ^ axis << 56).to_ne_bytes());
            region_hash = region_hash.wrapping_mul(hash(range.end).wrapping_sub(hash(range.start)));
            elements *= range.len() as u64;
        }
        self.region_hash = self.region_hash.wrapping_add(region_hash);
        self.elements += elements;
    }
}

/// The names of some cut-offs and of all that they were tightened from. Unused places hold 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct BoundsHistory([u32; 4]);

impl BoundsHistory {
    /// Names cut-offs by a hash of their `keys`.
    pub fn of(keys: &[u8]) -> Self {
        BoundsHistory([(xxh3_64(keys) as u32).max(1), 0, 0, 0])
    }

    /// `None` if the names do not fit.
    pub fn union(mut self, other: BoundsHistory) -> Option<BoundsHistory> {
        for name in other.0.into_iter().filter(|&name| name != 0) {
            *self.0.iter_mut().find(|place| [0, name].contains(place))? = name;
        }
        Some(self)
    }
}
