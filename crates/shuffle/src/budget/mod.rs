//! What a node may use, over all its jobs. No byte is used before it is reserved.
//!
//! ```text
//!   memory ┬ slack      sockets, TLS, stacks, the allocator, coordinating, child processes
//!          ├ rations    for each member: one batch, one frame each way, one shard to finish
//!          └ the rest   borrowed, when free, for more of each and for holding blocks
//!   scratch  one reservation for each tenure: all that its tiles can ever need
//! ```
//!
//! A member starts only once it has its rations, and an owner adopts a shard only once it has room
//! for all of it. So work that has begun can always end, and nothing deadlocks on a budget.
//!
//! What the slack is for cannot be counted beforehand, so it is measured. When it outgrows the
//! slack, as much is withheld from borrowers.

mod buffer;
mod lodging;
mod memory_queue;
mod pool;
mod precedence;
mod turns;

use std::sync::Arc;

use gridshift_events::Event;
use gridshift_storage::FetchLimits;
use gridshift_tuning::tuning;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::Semaphore, time::Instant};

pub(crate) use self::{
    buffer::{Buffer, Recycler, footprint},
    memory_queue::MemoryQueue,
    pool::{Allowance, Pool, Room},
    precedence::Precedence,
    turns::{Rank, Turn, Turns},
};

const MIB: u64 = 1 << 20;

/// The most that an idle connection to an object store keeps: the HTTP client's largest buffer.
const IDLE_CONNECTION_BYTES: u64 = 512 << 10;

/// The size of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// Resident memory, above an idle node's.
    pub memory_bytes: u64,
    /// Bytes in its scratch folder.
    pub scratch_bytes: u64,
    /// Cores that it may keep busy.
    pub threads: u32,
}

impl Capacity {
    /// The memory that may be reserved.
    pub fn usable_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(self.slack_bytes())
    }

    /// The rest, for what libraries allocate and for coordinating.
    pub fn slack_bytes(&self) -> u64 {
        let memory = &tuning().memory;
        (memory.base_headroom_bytes + self.memory_bytes / memory.headroom_divisor)
            .min(self.memory_bytes / 2)
            .clamp(12 * MIB, memory.max_headroom_bytes)
    }

    /// The memory that long-lived reservations leave free if they can, so that a small job can
    /// start beside them: shards that are held in memory, batches, and tiles being finished.
    pub(crate) fn short_job_bytes(&self) -> u64 {
        (self.usable_bytes() / tuning().memory.short_job_divisor)
            .min(tuning().memory.max_short_job_bytes)
    }

    /// How many batches or shards are worked on at once: a spare one hides the wait for the store.
    pub fn turns(&self) -> u32 {
        self.threads + self.threads.div_ceil(tuning().cpu.threads_per_spare_permit)
    }

    /// How hard this node may ask an object store. Its connections may keep half of the slack.
    pub(crate) fn fetch_limits(&self, priority: u32) -> FetchLimits {
        let max_requests = (self.slack_bytes() / 2 / IDLE_CONNECTION_BYTES) as u32;
        FetchLimits { priority, cores: self.threads, max_requests }
    }

    fn window_frames(&self) -> usize {
        32 + 2 * self.threads as usize
    }

    /// How many batches may be under way: those being read, and those not yet acknowledged.
    pub(crate) fn flights(&self) -> u32 {
        self.turns() + self.turns().div_ceil(2).max(2)
    }
}

/// Room for shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// On the scratch disk.
    pub scratch_bytes: u64,
    /// In memory, which stands in for a disk that is too small.
    pub memory_bytes: u64,
}

/// One node's budgets.
pub(crate) struct Budgets {
    pub capacity: Capacity,
    pub memory: Pool,
    /// For reservations from `memory` that a job cannot start without.
    pub memory_queue: MemoryQueue,
    pub scratch: Pool,
    pub recycler: Arc<Recycler>,
    pub turns: Turns,
    pub precedence: Precedence,
    /// Frames that are packed and not yet acknowledged. This is what slows a fast reader.
    pub window: Arc<Semaphore>,
    berths: Pool,
    others: Mutex<Others>,
    scratch_fault: Mutex<Option<(Instant, String)>>,
}

/// The memory that is not in buffers.
#[derive(Default)]
#[expect(clippy::struct_field_names, reason = "units end a name")]
struct Others {
    /// This process's, as it was last weighed.
    unreserved_bytes: u64,
    /// Its children's, from the slack.
    berth_bytes: u64,
    /// Its children's, from the pool.
    pooled_bytes: u64,
}

impl Budgets {
    pub fn new(capacity: Capacity) -> Self {
        let memory = Pool::new(capacity.usable_bytes());
        Self {
            capacity,
            memory_queue: MemoryQueue::new(memory.clone()),
            memory,
            scratch: Pool::new(capacity.scratch_bytes),
            recycler: Arc::new(Recycler::new(capacity.usable_bytes())),
            turns: Turns::new(capacity.turns()),
            precedence: Precedence::default(),
            window: Arc::new(Semaphore::new(capacity.window_frames())),
            berths: Pool::new(lodging::berths_bytes(capacity)),
            others: Mutex::default(),
            scratch_fault: Mutex::default(),
        }
    }

    /// A buffer that makes things faster but can be done without. It never eats into the part
    /// of memory that keeps reading and finishing parallel.
    pub fn spare_buffer(&self, len: usize) -> Option<Buffer> {
        Some(self.recycler.buffer(self.spare_room(footprint(len as u64))?, len))
    }

    pub fn spare_room(&self, bytes: u64) -> Option<Room> {
        let memory_bytes = self.memory.capacity();
        self.memory.borrow(
            bytes,
            (memory_bytes / 10)
                .max(tuning().memory.min_free_after_optional_bytes)
                .min(memory_bytes / 4),
        )
    }

    /// The process has been found to take so much more than when it was idle.
    pub fn weigh_in(&self, resident_bytes: u64) {
        let unreserved_bytes = resident_bytes.saturating_sub(self.recycler.resident_bytes());
        self.rebalance(|others| others.unreserved_bytes = unreserved_bytes);
    }

    fn rebalance(&self, change: impl FnOnce(&mut Others)) {
        let mut others = self.others.lock();
        change(&mut others);
        // The last third of the slack is for what comes between two weighings.
        let excess_bytes = (others.unreserved_bytes + others.berth_bytes)
            .saturating_sub(self.capacity.slack_bytes() / 3 * 2);
        self.memory.withhold(excess_bytes);
        self.recycler.withhold(excess_bytes + others.pooled_bytes);
    }

    /// Takes the scratch disk out of use for a while. The node goes on without it.
    pub fn quarantine_scratch(&self, why: String) {
        Event::ScratchQuarantined { error: why.clone() }.emit();
        *self.scratch_fault.lock() = Some((Instant::now(), why));
    }

    pub fn scratch_fault(&self) -> Option<String> {
        let fault = self.scratch_fault.lock();
        let (since, why) = fault.as_ref()?;
        (since.elapsed() < tuning().memory.scratch_quarantine).then(|| why.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_outgrows_the_slack_is_taken_from_borrowers_and_not_from_rations() {
        let capacity = Capacity { memory_bytes: 48 * MIB, scratch_bytes: 0, threads: 1 };
        let budgets = Budgets::new(capacity);
        let held = budgets.spare_buffer(8 << 20).unwrap();
        drop(budgets.spare_buffer(4 << 20));

        budgets.weigh_in((12 + 16) * MIB);
        assert_eq!(budgets.recycler.resident_bytes(), 12 * MIB);
        assert!(budgets.memory.borrow(16 * MIB, 0).is_some());

        budgets.weigh_in((12 + 16 + 14) * MIB);
        assert_eq!(budgets.recycler.resident_bytes(), 8 * MIB, "what was only kept is let go");
        assert!(budgets.memory.borrow(3 * MIB, 0).is_none() && !budgets.memory.is_claimed());

        let _rations = budgets.memory.take(4 * MIB, 0).unwrap();
        assert!(budgets.memory.is_claimed(), "owners spill");
        drop(held);
        assert!(!budgets.memory.is_claimed());
    }
}
