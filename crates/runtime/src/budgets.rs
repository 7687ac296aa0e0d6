//! What a node may use, over all of its jobs.
//!
//! ```text
//!   memory ┬ headroom   untracked: sockets, TLS, stacks, the allocator, the coordinator, subprocesses
//!          └ pool ┬ minimum reservations   for each attempt: one batch, one frame each way, one shard
//!                 ├ shards' reservations   on a node without scratch
//!                 └ the rest               borrowed while it is free: more of each, and held blocks
//!   scratch ┬ one reservation for all that an owner's shards can ever spill
//!           └ the rest                      borrowed while it is free: readers' logs of sent blocks
//! ```
//!
//! An attempt starts on a node only once it has its minimum reservation, and an owner accepts a
//! shard only once it has reserved all that the shard can need. So work that has begun can always
//! end, and nothing deadlocks on a budget. Whatever of the pool is not in buffers, reserved or not, is
//! lent to readers' logs as [cached buffers](crate::CachedBuffer).
//!
//! Untracked memory cannot be counted beforehand, so it is measured as the resident set size (RSS)
//! less the buffers. What outgrows the headroom is withheld from borrowers (journal 025).

use std::{pin::pin, sync::Arc, time::Duration};

use gridshift_events::Event;
use gridshift_storage::{StoreWatch, WatchedRequest};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    Buffer, BufferPool, Capacity, CpuPermits, MemoryPool, MemoryQueue, PriorityGate, Reservation,
    ScratchCache, ScratchPool,
    sandbox::{SubprocessTurns, subprocess_headroom_bytes},
    size_class,
};

/// Optional buffers leave the pool's size divided by this free, so that reading and finishing stay
/// parallel.
const FREE_AFTER_OPTIONAL_DIVISOR: u64 = 10;
/// Optional buffers leave at least this much free, or a quarter of a small pool.
const MIN_FREE_AFTER_OPTIONAL_BYTES: u64 = 64 << 20;
/// A node works on so many frames at once, and on two more for each thread.
const BASE_FRAME_TURNS: usize = 4;
/// Work on a frame that takes longer is waiting for a lock or a disk, and leaves its turn to the next.
const MAX_FRAME_TURN: Duration = Duration::from_millis(250);
/// How long a scratch disk that has failed is left unused.
const SCRATCH_QUARANTINE: Duration = Duration::from_mins(1);
/// A scratch disk on which no read or write ends for this long has failed.
const SCRATCH_TIMEOUT: Duration = Duration::from_secs(40);

/// The pools and semaphores that hand out one node's memory, scratch space and cores.
pub struct Budgets {
    /// The sizes that all of these derive from.
    pub capacity: Capacity,
    /// All memory but the headroom.
    pub memory: MemoryPool,
    /// The queue for reservations from `memory` that a job cannot start without.
    pub memory_queue: MemoryQueue,
    /// The scratch disk's space.
    pub scratch: ScratchPool,
    /// The files that borrow from `scratch`. Spill reserves its space through this.
    pub scratch_cache: ScratchCache,
    /// Turns reservations from `memory` into buffers.
    pub buffer_pool: Arc<BufferPool>,
    /// One permit for each batch or shard that is being computed.
    pub cpu_permits: CpuPermits,
    /// Holds an attempt's reads back while one of higher priority has reads left.
    pub priority_gate: PriorityGate,
    /// One permit for each frame that is sent and not yet acknowledged. This is the backpressure
    /// that slows a fast reader.
    pub send_window: Arc<Semaphore>,
    /// One permit for each thread that works on a frame or on its acknowledgement.
    frame_turns: Semaphore,
    /// The part of the headroom that subprocesses may use.
    pub(crate) subprocess_headroom: MemoryPool,
    pub(crate) subprocess_turns: SubprocessTurns,
    unbuffered: Mutex<UnbufferedMemory>,
    /// When the scratch disk last failed, and its error.
    scratch_fault: Mutex<Option<(Instant, String)>>,
    scratch_watch: StoreWatch,
}

/// The memory that is in use outside the buffer pool.
#[derive(Default)]
#[expect(clippy::struct_field_names, reason = "units end a name")]
pub(crate) struct UnbufferedMemory {
    /// This process's RSS less its buffers, at the last sample.
    untracked_bytes: u64,
    /// What subprocesses have reserved from the headroom.
    pub subprocess_headroom_bytes: u64,
    /// What subprocesses have reserved from the pool.
    pub subprocess_pool_bytes: u64,
    /// The part of that which this process maps too, and so has in its RSS.
    pub shared_bytes: u64,
}

impl Budgets {
    /// The fault of a scratch disk that [hangs](Self::is_scratch_hung).
    pub const HUNG_SCRATCH: &str = "the scratch disk does not answer";

    /// The budgets of an idle node of this size.
    pub fn new(capacity: Capacity) -> Self {
        let memory = MemoryPool::new(capacity.usable_bytes());
        let scratch = ScratchPool::new(capacity.scratch_bytes);
        Self {
            capacity,
            memory_queue: MemoryQueue::new(memory.clone()),
            memory,
            scratch_cache: ScratchCache::new(scratch.clone()),
            scratch,
            buffer_pool: Arc::new(BufferPool::new(capacity.usable_bytes())),
            cpu_permits: CpuPermits::new(capacity.cpu_permits()),
            priority_gate: PriorityGate::default(),
            send_window: Arc::new(Semaphore::new(capacity.send_window_frames())),
            frame_turns: Semaphore::new(BASE_FRAME_TURNS + 2 * capacity.threads as usize),
            subprocess_headroom: MemoryPool::new(subprocess_headroom_bytes(capacity)),
            subprocess_turns: SubprocessTurns::default(),
            unbuffered: Mutex::default(),
            scratch_fault: Mutex::default(),
            scratch_watch: StoreWatch::default(),
        }
    }

    /// A buffer of `len` bytes in [optional](Self::optional_reservation) memory, if there is some.
    pub fn optional_buffer(&self, len: usize) -> Option<Buffer> {
        Some(self.buffer_pool.buffer(self.optional_reservation(size_class(len as u64))?, len))
    }

    /// Borrows memory that makes work faster but can be done without. It leaves enough free for
    /// reading and finishing to stay parallel.
    pub fn optional_reservation(&self, bytes: u64) -> Option<Reservation> {
        let pool_bytes = self.memory.capacity();
        let min_free_bytes =
            (pool_bytes / FREE_AFTER_OPTIONAL_DIVISOR).max(MIN_FREE_AFTER_OPTIONAL_BYTES);
        self.memory.try_borrow(bytes, min_free_bytes.min(pool_bytes / 4))
    }

    /// Runs `work` on a frame when it has a turn.
    ///
    /// Without turns, a slow node of a wide gang would run a thread for each of a hundred frames. They
    /// would crowd out the thread that answers its peers, who then take it for lost (journal 1900).
    pub async fn in_frame_turn<T>(&self, work: impl Future<Output = T>) -> T {
        let (turn, mut work) = (self.frame_turns.acquire().await, pin!(work));
        let outcome = timeout(MAX_FRAME_TURN, &mut work).await;
        drop(turn);
        match outcome {
            Ok(outcome) => outcome,
            Err(_) => work.await,
        }
    }

    /// Records that the process's RSS is `resident_bytes` above an idle node's.
    pub fn record_rss(&self, resident_bytes: u64) {
        let untracked_bytes = resident_bytes.saturating_sub(self.buffer_pool.resident_bytes());
        self.update_unbuffered(|memory| {
            memory.untracked_bytes = untracked_bytes.saturating_sub(memory.shared_bytes);
        });
    }

    /// What subprocesses have reserved from the pool.
    pub fn subprocess_pool_bytes(&self) -> u64 {
        self.unbuffered.lock().subprocess_pool_bytes
    }

    /// The memory that the node uses above an idle one's, with its subprocesses at their limits. Its
    /// own growth counts up to its part of the headroom, since the rest is mostly pages of its program,
    /// of which the kernel maps as many as it likes (journal 825).
    pub(crate) fn used_bytes(&self) -> u64 {
        let memory = self.unbuffered.lock();
        let subprocess_bytes = memory.subprocess_headroom_bytes + memory.subprocess_pool_bytes;
        let own_bytes = self.capacity.headroom_bytes() - self.subprocess_headroom.capacity();
        memory.untracked_bytes.min(own_bytes) + subprocess_bytes + self.buffer_pool.resident_bytes()
    }

    /// Applies `change`, and withholds from both pools whatever has then outgrown the headroom.
    pub(crate) fn update_unbuffered(&self, change: impl FnOnce(&mut UnbufferedMemory)) {
        let mut memory = self.unbuffered.lock();
        change(&mut memory);
        // The last third of the headroom is for growth between two samples.
        let excess_bytes = (memory.untracked_bytes + memory.subprocess_headroom_bytes)
            .saturating_sub(self.capacity.headroom_bytes() / 3 * 2);
        self.memory.withhold(excess_bytes);
        self.buffer_pool.withhold(excess_bytes + memory.subprocess_pool_bytes);
    }

    /// Takes the scratch disk out of use for a while. The node goes on without it.
    pub fn quarantine_scratch(&self, why: String) {
        Event::ScratchQuarantined { error: why.clone() }.emit();
        *self.scratch_fault.lock() = Some((Instant::now(), why));
    }

    /// Runs `io`, which blocks on the scratch disk, so that it is noticed if it hangs.
    pub fn on_scratch<T>(&self, io: impl FnOnce() -> T) -> T {
        StoreWatch::over_blocking(Some(self.scratch_watch.clone()), || {
            let (request, outcome) = (WatchedRequest::begin(""), io());
            request.end(true);
            outcome
        })
    }

    /// Whether reads or writes hang on the scratch disk. It is quarantined for as long as they do.
    pub fn is_scratch_hung(&self) -> bool {
        self.scratch_watch.silence().duration >= SCRATCH_TIMEOUT
    }

    /// Why the scratch disk is quarantined, if it is.
    pub fn scratch_fault(&self) -> Option<String> {
        if self.is_scratch_hung() {
            return Some(Self::HUNG_SCRATCH.into());
        }
        let fault = self.scratch_fault.lock();
        let (since, why) = fault.as_ref()?;
        (since.elapsed() < SCRATCH_QUARANTINE).then(|| why.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn few_frames_are_worked_on_at_once_and_those_that_hang_hold_up_no_others() {
        let budgets = Budgets::new(Capacity { memory_bytes: MIB, scratch_bytes: 0, threads: 1 });
        let (turns, began) = (BASE_FRAME_TURNS + 2, Instant::now());
        let frame = async |time| {
            let work = async {
                let start = began.elapsed();
                tokio::time::sleep(time).await;
                start
            };
            budgets.in_frame_turn(work).await
        };
        let (hang, short) = (Duration::from_hours(1), Duration::from_millis(1));
        let times = [hang, short, short].map(|time| vec![time; turns]).concat();
        let starts = futures::future::join_all(times.into_iter().map(frame)).await;
        let expected = [Duration::ZERO, MAX_FRAME_TURN, MAX_FRAME_TURN + short];
        assert_eq!(starts, expected.map(|start| vec![start; turns]).concat());
    }

    #[test]
    fn what_outgrows_the_headroom_is_taken_from_borrowers_and_not_from_minimum_reservations() {
        let capacity = Capacity { memory_bytes: 48 * MIB, scratch_bytes: 0, threads: 1 };
        let budgets = Budgets::new(capacity);
        let held = budgets.optional_buffer(8 << 20).unwrap();
        drop(budgets.optional_buffer(4 << 20));

        budgets.record_rss((12 + 16) * MIB);
        assert_eq!(budgets.buffer_pool.resident_bytes(), 12 * MIB);
        assert!(budgets.memory.try_borrow(16 * MIB, 0).is_some());

        budgets.record_rss((12 + 16 + 14) * MIB);
        assert_eq!(budgets.buffer_pool.resident_bytes(), 8 * MIB, "the free buffer is evicted");
        assert!(budgets.memory.try_borrow(3 * MIB, 0).is_none());
        assert!(!budgets.memory.is_under_pressure());

        let _minimum = budgets.memory.try_reserve(4 * MIB, 0).unwrap();
        assert!(budgets.memory.is_under_pressure(), "owners spill");
        drop(held);
        assert!(!budgets.memory.is_under_pressure());
    }
}
