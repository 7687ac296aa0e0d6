//! Which elements a block stands for.
//!
//! A filtered or aggregated block no longer holds those elements, so they cannot be counted from its
//! body. Its coverage is an additive checksum instead: coverages add up as blocks are compacted, and
//! `check` compares their sum with the tile's.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64;

/// The number and the positions of the input elements that a block stands for.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Coverage {
    pub elements: u64,
    /// An additive hash of the elements' positions, which tells *which* elements they are.
    pub region_hash: u64,
    /// The versions of the bounds that any of the elements were filtered by.
    pub bounds_history: BoundsHistory,
}

impl Coverage {
    /// Adds a piece, given its range on each axis.
    ///
    /// Its hash is a volume in hashed coordinates: the product of `hash(end) - hash(start)`.
    /// Volumes add, so pieces that partition a tile have the tile's hash, and pieces that overlap
    /// or leave a gap almost never do.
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

/// A set of versions of a tile's bounds, each a hash. Unused slots hold 0. There is room for those
/// of two owners. A reader's bounds name only their own version: they are rounded, and so may be
/// looser than the ones before them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct BoundsHistory([u32; 16]);

impl BoundsHistory {
    /// The one version of the bounds whose bytes are `keys`.
    pub fn of(keys: &[u8]) -> Self {
        let mut history = Self::default();
        history.0[0] = (xxh3_64(keys) as u32).max(1);
        history
    }

    /// The versions of both histories, or `None` if they are more than sixteen.
    pub fn union(mut self, other: BoundsHistory) -> Option<BoundsHistory> {
        for version in other.0.into_iter().filter(|&version| version != 0) {
            *self.0.iter_mut().find(|slot| [0, version].contains(slot))? = version;
        }
        Some(self)
    }
}
