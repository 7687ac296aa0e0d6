//! Finding a poison input: one that crashes whichever node reads it (journal 034).
//!
//! Most batches that a reader crashed with did not cause the crash, so the leader blames none. It has
//! them read again before all others. A batch that crashes a second reader is a *suspect*, and its next
//! readers [try its inputs](crate::reader) one step at a time. Only they can name a poison input (journal
//! 075). A reader that exits cleanly counts against no batch.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};

/// Readers write crash markers once a sub-shuffle has spent this much of its retry budget, or one
/// batch has seen this many crashes. Each costs two requests (journal 034).
pub const MIN_FAILURES_FOR_MARKERS: u32 = 2;
/// A batch that this many readers crashed with is a suspect.
pub(crate) const SUSPECT_CRASHES: u32 = 2;
/// A job fails if this many readers crash with one batch, and none gets through it in between. No
/// input explains that, or a trial would have found it. Without a limit the job would never end.
const MAX_UNEXPLAINED_CRASHES: u32 = 24;
/// The error names no more input chunks than this.
const MAX_NAMED_CHUNKS: usize = 10;

/// Counts, for each batch, the readers that crashed while reading it.
pub(crate) struct PoisonTracker {
    /// Whether readers must write crash markers, which keep the count when leaders crash too.
    pub needs_crash_markers: bool,
    crashes: BTreeMap<u32, u32>,
}

impl PoisonTracker {
    /// A tracker for a sub-shuffle that has spent `retries_spent` of its retry budget.
    pub fn after(retries_spent: u32) -> Self {
        let needs_crash_markers = retries_spent >= MIN_FAILURES_FOR_MARKERS;
        Self { needs_crash_markers, crashes: BTreeMap::new() }
    }

    /// Records that this many `readers` crashed with `batch` under earlier leaders.
    pub fn inherit_crashes(&mut self, batch: u32, readers: u32) {
        let crashes = self.crashes.entry(batch).or_default();
        *crashes = readers.max(*crashes);
    }

    /// Records that a reader has crashed with `batch`.
    pub fn record_crash(&mut self, batch: u32) {
        let crashes = self.crashes.entry(batch).or_default();
        *crashes += 1;
        self.needs_crash_markers |= *crashes >= MIN_FAILURES_FOR_MARKERS;
    }

    /// Records that a reader has got through `batch`, which therefore caused none of its crashes.
    pub fn record_success(&mut self, batch: u32) {
        self.crashes.remove(&batch);
    }

    /// Whether the inputs of `batch` must pass a trial before it is read.
    pub fn is_suspect(&self, batch: u32) -> bool {
        self.crashes.get(&batch).is_some_and(|&crashes| crashes >= SUSPECT_CRASHES)
    }

    /// The job's error, if readers keep crashing and nothing comes of their work.
    pub fn unexplained_crashes(&self) -> Option<Failure> {
        let most = self.crashes.values().max().filter(|&&most| most >= MAX_UNEXPLAINED_CRASHES)?;
        let message = format!(
            "{most} nodes in a row died before they had finished the same piece of work, and no \
             input was found to cause that\n  Check the nodes' logs and memory limits."
        );
        Some(Failure::new(FailureKind::NodesLost, message))
    }

    /// Takes the next batch to read out of `queue`: the one with the most crashes, if any has one,
    /// or else the `preferred` one, or else the first.
    pub fn pick(&self, queue: &mut BTreeSet<u32>, preferred: Option<u32>) -> Option<u32> {
        let queued = self.crashes.iter().filter(|(batch, _)| queue.contains(batch));
        match queued.max_by_key(|&(_, crashes)| crashes).map(|(&worst, _)| worst).or(preferred) {
            Some(batch) => queue.take(&batch),
            None => queue.pop_first(),
        }
    }
}

/// The error for a job that fails because one of these input `chunks` is a poison input.
pub(crate) fn poison_error(chunks: &[String]) -> Failure {
    Event::PoisonInputFound { chunks: chunks.join(" ") }.emit();
    let (named, others) = chunks.split_at(chunks.len().min(MAX_NAMED_CHUNKS));
    let others = match others.len() {
        0 => String::new(),
        others => format!(" or one of {others} others, which the leader's log lists"),
    };
    let message = format!(
        "node after node died while reading input chunk {}{others}\n  \
         Check those chunks, and the nodes' logs and memory limits.",
        named.join(" or ")
    );
    Failure { objects: named.to_vec(), ..Failure::new(FailureKind::PoisonInput, message) }
}
