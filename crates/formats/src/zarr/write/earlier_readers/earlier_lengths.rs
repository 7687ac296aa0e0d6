//! A summary of the chunks that a growing result has had, which takes no more room with each update (journal 4000).
//!
//! A chunk that holds all of a period gets longer every day. The readers of its earlier lengths hold the first
//! labels of today's array, and its encoding. So today's array stands for all of them, with a range of lengths.
//! That holds only for compressed chunks, whose readers notice another size.

use serde::{Deserialize, Serialize};

use super::chunk_layout::ChunkLayout;

/// The lengths that chunks have had along one dimension, while all else about their arrays stayed the same.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct EarlierLengths {
    pub(super) dim: String,
    shortest: u64,
    longest: u64,
    /// Whether some key has held a chunk that began at another position.
    has_other_starts: bool,
}

fn keeps_starts(old: &ChunkLayout, new: &ChunkLayout, axis: usize) -> bool {
    old.extents(axis).zip(new.extents(axis)).all(|(ours, theirs)| ours.0 == theirs.0)
}

impl EarlierLengths {
    /// An empty range.
    pub(super) fn along(dim: &str) -> Self {
        Self { dim: dim.into(), shortest: u64::MAX, longest: 0, has_other_starts: false }
    }

    /// Adds the lengths of `old`, which [is alike](Self::are_alike) to `new`.
    pub(super) fn add(&mut self, old: &ChunkLayout, new: &ChunkLayout, axis: usize) {
        for &len in old.chunk_lengths(axis) {
            (self.shortest, self.longest) = (self.shortest.min(len), self.longest.max(len));
        }
        self.has_other_starts |= !keeps_starts(old, new, axis);
    }

    /// Whether a chunk of `new` holds the same positions for each reader that decodes it, whichever length of
    /// `old` that reader knows.
    pub(super) fn are_alike(&self, old: &ChunkLayout, new: &ChunkLayout, axis: usize) -> bool {
        let is_regular = |own: &ChunkLayout| own.edges.get(axis).is_some_and(|all| all.len() == 1);
        old.across(axis) == new.across(axis)
            && if is_regular(new) {
                is_regular(old)
            } else {
                keeps_starts(old, new, axis) && !self.has_other_starts
            }
    }

    /// Whether a reader of `old` with one of these lengths may decode a chunk of `new`.
    pub(super) fn may_decode(&self, old: &ChunkLayout, new: &ChunkLayout, axis: usize) -> bool {
        let is_in_range = |step_bytes: u64, bytes: u64| {
            bytes.checked_rem(step_bytes) == Some(0)
                && (self.shortest..=self.longest).contains(&(bytes / step_bytes))
        };
        let (steps, chunks) = (old.chunk_bytes(Some(axis)), new.chunk_bytes(None));
        let has_same_size =
            steps.iter().any(|&step| chunks.iter().any(|&bytes| is_in_range(step, bytes)));
        old.first_key == new.first_key && old.may_decode_chunks(new, has_same_size)
    }
}
