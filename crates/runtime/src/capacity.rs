//! The size of a node, and the limits that follow from it.

use std::sync::Arc;

use gridshift_storage::{FetchLimits, StoreTurn};
use serde::{Deserialize, Serialize};

/// The fixed part of the headroom: the memory that is not handed out in reservations, because
/// sockets, stacks and libraries use it untracked (journal 021).
const BASE_HEADROOM_BYTES: u64 = 24 << 20;
/// The headroom also grows by the memory budget divided by this (journal 021).
const HEADROOM_DIVISOR: u64 = 10;
/// The most headroom that a node keeps, however large its budget.
const MAX_HEADROOM_BYTES: u64 = 512 << 20;
/// Long-lived reservations leave the pool's size divided by this free if they can, so that a short
/// job can start beside them (journal 049).
const SHORT_JOB_DIVISOR: u64 = 16;
/// The most memory that is left free for a short job (journal 049).
const MAX_SHORT_JOB_BYTES: u64 = 128 << 20;
/// The fixed part of a node's send window: the frames that it may have sent and not had
/// acknowledged. With one thread, a longer window gained nothing (journal 039).
const BASE_SEND_WINDOW_FRAMES: usize = 24;
/// The send window grows by this many frames for each thread (journal 112).
const SEND_WINDOW_FRAMES_PER_THREAD: usize = 10;
/// A node has one more CPU permit than threads for every this many threads, which hides the wait
/// for the store.
const THREADS_PER_SPARE_PERMIT: u32 = 8;
/// The smallest headroom, for budgets so small that half of them would be less.
const MIN_HEADROOM_BYTES: u64 = 12 << 20;

/// The most that an idle connection to an object store keeps: the HTTP client's largest buffer.
const IDLE_CONNECTION_BYTES: u64 = 512 << 10;

/// A node's budgets, as its operator set them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The resident memory that the node may use, above an idle node's.
    pub memory_bytes: u64,
    /// The bytes that the node may keep in its scratch folder.
    pub scratch_bytes: u64,
    /// The cores that the node may keep busy.
    pub threads: u32,
}

impl Capacity {
    /// The size of the memory pool: the memory budget without the headroom.
    pub fn usable_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(self.headroom_bytes())
    }

    /// The size of a node like this one, whose pool is `bytes` smaller.
    #[must_use]
    pub fn without_memory(mut self, bytes: u64) -> Self {
        let usable_bytes = self.usable_bytes().saturating_sub(bytes);
        // The headroom shrinks with the budget, so one step is not enough.
        while self.usable_bytes() > usable_bytes {
            self.memory_bytes -= self.usable_bytes() - usable_bytes;
        }
        self
    }

    /// The memory that is kept out of the pool, for what is not tracked by reservations: sockets,
    /// stacks, libraries' allocations, the coordinator and subprocesses.
    pub fn headroom_bytes(&self) -> u64 {
        (BASE_HEADROOM_BYTES + self.memory_bytes / HEADROOM_DIVISOR)
            .min(self.memory_bytes / 2)
            .clamp(MIN_HEADROOM_BYTES, MAX_HEADROOM_BYTES)
    }

    /// The memory that long-lived reservations leave free if they can, so that a short job can
    /// start beside them (journal 049).
    pub fn short_job_bytes(&self) -> u64 {
        (self.usable_bytes() / SHORT_JOB_DIVISOR).min(MAX_SHORT_JOB_BYTES)
    }

    /// How many batches or shards are worked on at once. It is a little more than the threads, to
    /// hide the wait for the store.
    pub fn cpu_permits(&self) -> u32 {
        self.threads + self.threads.div_ceil(THREADS_PER_SPARE_PERMIT)
    }

    /// How many batches a reader may have in flight: those being read, and those whose frames are
    /// not yet acknowledged.
    pub fn batches_in_flight(&self) -> u32 {
        self.cpu_permits() + self.cpu_permits().div_ceil(2).max(2)
    }

    /// How many batches a reader asks for beyond those in flight, so that its threads need not wait
    /// for the leader's next response (journal 151).
    pub fn queued_batches(&self) -> u32 {
        2 * self.threads.max(1) - 1
    }

    /// The limits on this node's requests to an object store, for a caller that waits for `turn`.
    /// The connections' buffers may take half of the headroom.
    pub fn fetch_limits(&self, turn: Arc<dyn StoreTurn>) -> FetchLimits {
        let max_requests = (self.headroom_bytes() / 2 / IDLE_CONNECTION_BYTES) as u32;
        FetchLimits { turn: Some(turn), cores: self.threads, max_requests }
    }

    /// How many frames the node may have sent and not had acknowledged.
    pub(crate) fn send_window_frames(&self) -> usize {
        crate::knob("WINDOW", BASE_SEND_WINDOW_FRAMES as f64) as usize + SEND_WINDOW_FRAMES_PER_THREAD * self.threads as usize
    }
}
