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
    /// The version of the bounds that the elements were filtered by, or 0. Versions do not add up.
    pub bounds_version: u64,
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
