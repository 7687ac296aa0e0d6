//! Which chunks of one array a reader can decode with the document of another.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Where an array's elements are stored, and what a reader notices if that changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChunkLayout {
    /// The key of the first chunk, in the array's folder. It tells how all keys are spelled.
    pub first_key: String,
    pub shape: Vec<u64>,
    /// For each axis, the lengths of the stored objects. The last one repeats.
    pub edges: Vec<Vec<u64>>,
    /// If the objects are shards, the number of elements in each of their chunks.
    pub inner_elements: Option<u64>,
    pub element_bytes: u64,
    /// The name of the last codec that a chunk passes, if it is compressed.
    pub compressor: Option<String>,
}

/// What the reader of one array finds at its keys once another has taken its place.
#[derive(Debug, Default, PartialEq)]
#[allow(clippy::struct_excessive_bools, reason = "each chunk has a fate of its own")]
pub(super) struct Overlap {
    /// Some elements read as the fill value.
    pub loses_elements: bool,
    /// Some chunk decodes, and holds the same positions.
    pub has_same_chunk: bool,
    /// Some chunk decodes, and holds other positions.
    pub has_moved_chunk: bool,
    pub has_undecodable_chunk: bool,
}

impl Overlap {
    /// That of two arrays with no key in common.
    pub const NONE: Self = Self {
        loses_elements: true,
        has_same_chunk: false,
        has_moved_chunk: false,
        has_undecodable_chunk: false,
    };
}

impl ChunkLayout {
    /// The start and the length of each object along `axis`. Past its last, an array has one object along each
    /// axis, since a scalar of format 2 has the key of a list's first chunk.
    fn extents(&self, axis: usize) -> impl Iterator<Item = (u64, u64)> {
        let edges = self.edges.get(axis).map_or(&[1][..], Vec::as_slice);
        let end = self.shape.get(axis).copied().unwrap_or(1);
        let lengths = edges.iter().chain(edges.last().into_iter().cycle());
        lengths.scan(0_u64, move |next, &len| {
            let start = std::mem::replace(next, next.saturating_add(len));
            (start < end && len > 0).then_some((start, len))
        })
    }

    /// Whether an object of `elements` may decode if it is one of `new`, with `new_elements`. Readers refuse
    /// another compressor's bytes, a chunk of another size, and a shard's index of another length.
    fn may_decode(&self, elements: u64, new: &Self, new_elements: u64) -> bool {
        let chunk_bytes = |layout: &Self, elements: u64| {
            layout.inner_elements.unwrap_or(elements).saturating_mul(layout.element_bytes)
        };
        let has_same_size = chunk_bytes(self, elements) == chunk_bytes(new, new_elements);
        let chunks_decode = match (&self.compressor, &new.compressor) {
            // Compressed bytes can have any length.
            (None, Some(_)) => true,
            (ours, theirs) => ours == theirs && has_same_size,
        };
        match (self.inner_elements, new.inner_elements) {
            (Some(ours), Some(theirs)) => {
                chunks_decode && elements.checked_div(ours) == new_elements.checked_div(theirs)
            }
            (Some(_), None) => false,
            // Some decompressors return a shard's first chunk, and ignore the rest.
            (None, Some(_)) => chunks_decode || self.compressor.is_none(),
            (None, None) => chunks_decode,
        }
    }

    pub fn overlap(&self, new: &Self) -> Overlap {
        if self.first_key != new.first_key {
            return Overlap::NONE;
        }
        let mut overlap = Overlap::default();
        // Each kind of key that both have: the elements of the old and the new object, and whether they are
        // the same positions.
        let mut kinds = BTreeSet::from([(1_u64, 1_u64, true)]);
        for axis in 0..self.shape.len().max(new.shape.len()) {
            let along: BTreeSet<_> = (self.extents(axis).zip(new.extents(axis)))
                .map(|(ours, theirs)| (ours.1, theirs.1, ours == theirs))
                .collect();
            let combine = |&(ours, theirs, is_same): &(u64, u64, bool)| {
                along.iter().map(move |&(our_len, their_len, is_same_along)| {
                    let sizes = (ours.saturating_mul(our_len), theirs.saturating_mul(their_len));
                    (sizes.0, sizes.1, is_same && is_same_along)
                })
            };
            kinds = kinds.iter().flat_map(combine).collect();
            overlap.loses_elements |= new.shape.get(axis) < self.shape.get(axis)
                || new.extents(axis).count() < self.extents(axis).count();
        }
        for (ours, theirs, is_same) in kinds {
            let is_same = is_same && self.inner_elements == new.inner_elements;
            match (self.may_decode(ours, new, theirs), is_same) {
                (true, true) => overlap.has_same_chunk = true,
                (true, false) => overlap.has_moved_chunk = true,
                (false, _) => overlap.has_undecodable_chunk = true,
            }
        }
        overlap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(shape: [u64; 2], edges: [&[u64]; 2]) -> ChunkLayout {
        ChunkLayout {
            first_key: "c/0/0".into(),
            shape: shape.into(),
            edges: edges.map(Vec::from).into(),
            inner_elements: None,
            element_bytes: 4,
            compressor: Some("zstd".into()),
        }
    }

    #[test]
    fn a_period_that_grows_leaves_the_others_in_place() {
        let overlap =
            layout([40, 5], [&[31, 9], &[5]]).overlap(&layout([70, 5], [&[31, 28, 11], &[5]]));
        let expected =
            Overlap { has_same_chunk: true, has_undecodable_chunk: true, ..Overlap::default() };
        assert_eq!(overlap, expected);
    }

    #[test]
    fn a_chunk_of_the_same_size_in_another_place_has_moved() {
        let old = layout([90, 6], [&[10], &[6]]);
        assert!(old.overlap(&layout([90, 6], [&[20], &[3]])).has_moved_chunk);
        assert!(old.overlap(&layout([90, 6], [&[5, 10], &[6]])).has_moved_chunk);
        let wider = ChunkLayout { element_bytes: 8, ..layout([90, 6], [&[5], &[6]]) };
        assert!(old.overlap(&wider).has_moved_chunk);
        let shards = ChunkLayout { inner_elements: Some(60), ..layout([90, 6], [&[30], &[6]]) };
        assert!(old.overlap(&shards).has_moved_chunk);
        assert!(!shards.overlap(&old).has_moved_chunk);
        assert!(!old.overlap(&layout([90, 6], [&[20], &[6]])).has_moved_chunk);
    }
}
