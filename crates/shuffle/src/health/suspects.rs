//! Which batches are decoded in a child process, because they may hold a poison input (journal 1361).
//!
//! Most batches that a reader crashed with did not cause the crash, so the leader blames none. It has
//! them read again before all others, in a child. Only the child's crash names an input.

use std::collections::BTreeSet;

/// Nobody knows what a leader or a coordinator was reading when it crashed. After so many such crashes
/// every batch is a suspect. One is too common to be worth the slower reads.
const MIN_CRASHES_TO_SUSPECT_ALL: u32 = 2;

/// The batches that a node may have crashed with.
pub(crate) struct Suspects {
    includes_all: bool,
    batches: BTreeSet<u32>,
}

impl Suspects {
    /// The suspects of a job under which so many leaders and coordinators have had `crashes`.
    pub fn after(crashes: u32) -> Self {
        Self { includes_all: crashes >= MIN_CRASHES_TO_SUSPECT_ALL, batches: BTreeSet::new() }
    }

    /// Records that a reader has crashed with `batch`.
    pub fn record_crash(&mut self, batch: u32) {
        self.batches.insert(batch);
    }

    /// Records that a reader has got through `batch`, which therefore caused no crash.
    pub fn record_success(&mut self, batch: u32) {
        self.batches.remove(&batch);
    }

    pub fn contains(&self, batch: u32) -> bool {
        self.includes_all || self.batches.contains(&batch)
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
