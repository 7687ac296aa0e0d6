//! Which chunks of one array a reader can decode with the document of another.

use std::collections::BTreeSet;

use gridshift_grid::index::product;
use serde::{Deserialize, Serialize};

/// Where an array's elements are stored, and what a reader notices if that changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChunkLayout {
    /// The key of the first chunk, in the array's folder. It tells how all keys are spelled.
    pub first_key: String,
    pub shape: Vec<u64>,
    /// For each axis, the lengths of the stored objects. The last one repeats.
    pub edges: Vec<Vec<u64>>,
    /// If the objects are shards, the shape of their chunks.
    pub inner: Option<Vec<u64>>,
    pub element_bytes: u64,
    /// The axis that varies most slowly in a stored chunk.
    pub outer_axis: usize,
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
    /// Some chunk decodes, and holds other positions or compressed bytes.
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
    pub fn extents(&self, axis: usize) -> impl Iterator<Item = (u64, u64)> {
        let edges = self.edges.get(axis).map_or(&[1][..], Vec::as_slice);
        let end = self.shape.get(axis).copied().unwrap_or(1);
        let lengths = edges.iter().chain(edges.last().into_iter().cycle());
        lengths.scan(0_u64, move |next, &len| {
            let start = std::mem::replace(next, next.saturating_add(len));
            (start < end && len > 0).then_some((start, len))
        })
    }

    /// The lengths of the chunks along `axis`. In a shard, those are the inner ones.
    pub fn chunk_lengths(&self, axis: usize) -> &[u64] {
        match &self.inner {
            Some(inner) => inner.get(axis..=axis),
            None => self.edges.get(axis).map(Vec::as_slice),
        }
        .unwrap_or_default()
    }

    /// The sizes of the decoded chunks, or of one of their steps along the axis that is `left_out`.
    pub fn chunk_bytes(&self, left_out: Option<usize>) -> BTreeSet<u64> {
        let axes = (0..self.edges.len()).filter(|&axis| Some(axis) != left_out);
        axes.fold([self.element_bytes].into(), |sizes: BTreeSet<_>, axis| {
            let times = |len| sizes.iter().map(move |size: &u64| size.saturating_mul(len));
            self.chunk_lengths(axis).iter().copied().flat_map(times).collect()
        })
    }

    /// All of this layout but the array's shape, and the lengths along `axis`.
    pub fn across(&self, axis: usize) -> Self {
        let mut across = Self { shape: Vec::new(), ..self.clone() };
        if let Some(edges) = across.edges.get_mut(axis) {
            edges.clear();
        }
        if let Some(len) = across.inner.as_mut().and_then(|inner| inner.get_mut(axis)) {
            *len = 0;
        }
        across
    }

    /// Whether a reader may decode the chunks of `new`, apart from the index of its own shards.
    pub fn may_decode_chunks(&self, new: &Self, has_same_size: bool) -> bool {
        match (&self.inner, &new.inner, self.compressor.as_deref()) {
            // Zstandard fails on the index that follows a shard's chunks. Other decompressors may ignore it.
            (Some(_), None, _) | (None, Some(_), Some("zstd")) => false,
            // Without a compressor, zarr-python reads only the bytes that it needs, and never learns the size.
            (_, _, None) => true,
            _ => self.compressor == new.compressor && has_same_size,
        }
    }

    /// Whether uncompressed elements lie at the same offsets in each chunk of `new` that has the same start.
    fn keeps_offsets(&self, new: &Self) -> bool {
        let axis = self.outer_axis;
        let spans_its_object = |own: &Self| {
            own.edges.get(axis).is_some_and(|edges| edges.as_slice() == own.chunk_lengths(axis))
        };
        self.compressor.is_none()
            && self.across(axis) == new.across(axis)
            && spans_its_object(self)
            && spans_its_object(new)
    }

    /// Whether an object of `elements` may decode if it is one of `new`, with `new_elements`. Readers refuse
    /// a shard's index of another length.
    fn may_decode(&self, elements: u64, new: &Self, new_elements: u64) -> bool {
        let [(bytes, chunks), (new_bytes, new_chunks)] = [(self, elements), (new, new_elements)]
            .map(|(layout, elements)| {
                let chunk = layout.inner.clone().map_or(elements, product);
                (chunk.saturating_mul(layout.element_bytes), elements.checked_div(chunk))
            });
        self.may_decode_chunks(new, bytes == new_bytes)
            && (self.inner.is_none() || chunks == new_chunks)
    }

    pub fn overlap(&self, new: &Self) -> Overlap {
        if self.first_key != new.first_key {
            return Overlap::NONE;
        }
        let (mut overlap, keeps_offsets) = (Overlap::default(), self.keeps_offsets(new));
        // Each kind of key that both have: the elements of the old and the new object, and whether they are
        // the same positions.
        let mut kinds = BTreeSet::from([(1_u64, 1_u64, true)]);
        for axis in 0..self.shape.len().max(new.shape.len()) {
            let along: BTreeSet<_> = (self.extents(axis).zip(new.extents(axis)))
                .map(|(ours, theirs)| {
                    (ours.1, theirs.1, ours == theirs || keeps_offsets && ours.0 == theirs.0)
                })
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
            let is_same = is_same
                && self.compressor == new.compressor
                && (keeps_offsets || self.inner == new.inner);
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
            inner: None,
            element_bytes: 4,
            outer_axis: 0,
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
        let shards = ChunkLayout { inner: Some(vec![10, 6]), ..layout([90, 6], [&[30], &[6]]) };
        assert!(!old.overlap(&shards).has_moved_chunk);
        let blosc = |own| ChunkLayout { compressor: Some("blosc".into()), ..own };
        assert!(blosc(old.clone()).overlap(&blosc(shards.clone())).has_moved_chunk);
        assert!(!blosc(shards).overlap(&blosc(old.clone())).has_moved_chunk);
        assert!(!old.overlap(&layout([90, 6], [&[20], &[6]])).has_moved_chunk);
    }
}
