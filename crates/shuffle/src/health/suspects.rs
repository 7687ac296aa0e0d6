//! Which batches are decoded in a child process, because they may hold a poison input (journal 1361).
//!
//! Most batches that a reader crashed with did not cause the crash, so the leader blames none. It has
//! them read again before all others, in a child. Only the child's crash names an input.

use std::collections::BTreeSet;

use gridshift_runtime::NodeId;

/// Nobody knows what a leader or a coordinator was reading when it crashed. After so many such crashes
/// every batch of a narrow gang is a suspect. One is too common to be worth the slower reads.
const MIN_CRASHES_TO_SUSPECT_ALL: u32 = 2;

/// In a wider gang only the leader's own reads are suspects, from the first crash on. Any other reader's
/// crash shows its batches, and the loss of a rack must not slow all reads (journal 1901).
const MAX_NARROW_GANG: usize = 8;

/// The batches that a node may have crashed with.
#[derive(Default)]
pub(crate) struct Suspects {
    includes_all: bool,
    /// The reader whose batches are all suspects.
    leader: Option<NodeId>,
    batches: BTreeSet<u32>,
}

impl Suspects {
    /// The suspects of a job under which so many leaders and coordinators have had `crashes`, for the
    /// `leader` of so many `members`.
    pub fn after(crashes: u32, leader: NodeId, members: usize) -> Self {
        let is_narrow = members <= MAX_NARROW_GANG;
        Self {
            includes_all: is_narrow && crashes >= MIN_CRASHES_TO_SUSPECT_ALL,
            leader: (!is_narrow && crashes > 0).then_some(leader),
            batches: BTreeSet::new(),
        }
    }

    /// Records that a reader has crashed with `batch`.
    pub fn record_crash(&mut self, batch: u32) {
        self.batches.insert(batch);
    }

    /// Records that a reader has got through `batch`, which therefore caused no crash.
    pub fn record_success(&mut self, batch: u32) {
        self.batches.remove(&batch);
    }

    /// Whether `reader` must decode `batch` in a child.
    pub fn contains(&self, reader: NodeId, batch: u32) -> bool {
        self.includes_all || self.leader == Some(reader) || self.batches.contains(&batch)
    }

    /// Takes the next batch to read out of `queue`: one that a reader has crashed with, or else the
    /// `preferred` one, or else the first.
    pub fn pick(&self, queue: &mut BTreeSet<u32>, preferred: Option<u32>) -> Option<u32> {
        match self.batches.intersection(queue).next().copied().or(preferred) {
            Some(batch) => queue.take(&batch),
            None => queue.pop_first(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_leaders_slow_only_the_next_leader_of_a_wide_gang() {
        let (leader, other) = (NodeId(1), NodeId(2));
        for (crashes, members, expected) in [
            (0, 250, [false, false]),
            (1, 250, [true, false]),
            (9, 250, [true, false]),
            (1, 3, [false, false]),
            (2, 3, [true, true]),
        ] {
            let mut suspects = Suspects::after(crashes, leader, members);
            assert_eq!([leader, other].map(|reader| suspects.contains(reader, 7)), expected);
            suspects.record_crash(7);
            assert!(suspects.contains(other, 7));
        }
    }
}
