//! The size of a node, and the limits that follow from it.

use gridshift_storage::FetchLimits;
use gridshift_tuning::tuning;
use serde::{Deserialize, Serialize};

use crate::Priority;

/// The smallest headroom, for budgets so small that half of them would be less.
const MIN_HEADROOM_BYTES: u64 = 12 << 20;

/// The most that an idle connection to an object store keeps: the HTTP client's largest buffer.
const IDLE_CONNECTION_BYTES: u64 = 512 << 10;

/// A node's budgets, as its operator set them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The resident memory that it may use, above an idle node's.
    pub memory_bytes: u64,
    /// The bytes that it may keep in its scratch folder.
    pub scratch_bytes: u64,
    /// The cores that it may keep busy.
    pub threads: u32,
}

impl Capacity {
    /// The size of the memory pool: the memory budget without the headroom.
    pub fn usable_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(self.headroom_bytes())
    }

    /// The memory that is kept out of the pool, for what is not tracked by reservations: sockets,
    /// stacks, libraries' allocations, the coordinator and subprocesses.
    pub fn headroom_bytes(&self) -> u64 {
        let memory = &tuning().memory;
        (memory.base_headroom_bytes + self.memory_bytes / memory.headroom_divisor)
            .min(self.memory_bytes / 2)
            .clamp(MIN_HEADROOM_BYTES, memory.max_headroom_bytes)
    }

    /// The memory that long-lived reservations leave free if they can, so that a short job can
    /// start beside them (journal 049).
    pub fn short_job_bytes(&self) -> u64 {
        let memory = &tuning().memory;
        (self.usable_bytes() / memory.short_job_divisor).min(memory.max_short_job_bytes)
    }

    /// How many batches or shards are worked on at once. It is a little more than the threads, to
    /// hide the wait for the store.
    pub fn cpu_permits(&self) -> u32 {
        self.threads + self.threads.div_ceil(tuning().cpu.threads_per_spare_permit)
    }

    /// How many batches a reader may have in flight: those being read, and those whose frames are
    /// not yet acknowledged.
    pub fn batches_in_flight(&self) -> u32 {
        self.cpu_permits() + self.cpu_permits().div_ceil(2).max(2)
    }

    /// The limits on this node's requests to an object store, for a job of this `priority`. The
    /// connections' buffers may take half of the headroom.
    pub fn fetch_limits(&self, priority: &Priority) -> FetchLimits {
        let max_requests = (self.headroom_bytes() / 2 / IDLE_CONNECTION_BYTES) as u32;
        FetchLimits { priority: priority.shared_value(), cores: self.threads, max_requests }
    }

    /// How many frames the node may have sent and not had acknowledged.
    pub(crate) fn send_window_frames(&self) -> usize {
        let memory = &tuning().memory;
        memory.base_send_window_frames
            + memory.send_window_frames_per_thread * self.threads as usize
    }
}
