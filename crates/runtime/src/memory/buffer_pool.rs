//! A buffer pool with size classes, which turns reservations into memory.
//!
//! The page fault on first touching a page costs more than sending the page. So large buffers are
//! mapped on huge pages, and go to a free list when they are dropped (journal 019 and 037). The free
//! list counts against the budget, and is evicted as soon as its memory is wanted for something else.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::mapping::{HUGE_PAGE_BYTES, Mapping};
use crate::Reservation;

/// How long the buffer pool keeps a free buffer.
const IDLE_BUFFER_LIFETIME: Duration = Duration::from_mins(1);
/// How far freed small buffers may take the heap over budget before `malloc_trim` is called.
const MAX_HEAP_FRAGMENTATION_BYTES: u64 = 2 << 20;
/// Smaller buffers come from the heap, and are not pooled. This is no tuning setting, because the
/// coordinator and all nodes must agree on [`size_class`].
const MIN_MAPPING_BYTES: u64 = 64 << 10;
/// While this much of the budget is unused, buffers smaller than a huge page are mapped a slab at a time,
/// and the spare ones go to the free list (journal 1502).
const MIN_SPARE_FOR_SLABS_BYTES: u64 = 1 << 30;

/// The bytes that must be reserved for a buffer of `len` bytes. Sizes are rounded up, by at most
/// an eighth, so that they recur and buffers can be reused.
pub fn size_class(len: u64) -> u64 {
    let step = if len < MIN_MAPPING_BYTES { 8 } else { len.next_power_of_two() / 16 };
    len.next_multiple_of(step.min(HUGE_PAGE_BYTES))
}

/// Bytes aligned to 8, and the reservation that covers them.
///
/// A new buffer is **not** zeroed. It may hold another job's data, so write before you send.
pub struct Buffer {
    pages: Pages,
    len: usize,
    reservation: Reservation,
    pool: Arc<BufferPool>,
}

enum Pages {
    Heap(Vec<u64>),
    Mapped(Mapping),
}

/// Hands out buffers, and keeps dropped ones for reuse while the budget allows.
pub struct BufferPool {
    budget_bytes: u64,
    state: Mutex<BufferPoolState>,
}

#[derive(Default)]
struct BufferPoolState {
    /// The reservations of all live buffers, and the mappings in the free list.
    resident_bytes: u64,
    /// The part of the budget that the process uses elsewhere.
    withheld_bytes: u64,
    /// Heap buffers that were freed, and whose pages the allocator may be keeping.
    fragmented_bytes: u64,
    /// Unused mappings and when each was freed, oldest first.
    free_list: VecDeque<(Instant, Mapping)>,
}

impl BufferPoolState {
    /// Evicts free mappings until no more than `budget_bytes` are resident, or none is left.
    /// The caller unmaps them once it has released the lock.
    fn shrink_to(&mut self, budget_bytes: u64) -> Vec<Mapping> {
        let mut evicted = Vec::new();
        while self.resident_bytes > budget_bytes
            && let Some(at) = self.next_to_evict(self.resident_bytes - budget_bytes)
        {
            evicted.push(self.remove(at));
        }
        evicted
    }

    /// LRU weighted by size: a mapping that is n times `excess_bytes` counts as n times younger.
    /// Otherwise a gigabyte would be faulted in again whenever a megabyte was wanted (journal 037).
    fn next_to_evict(&self, excess_bytes: u64) -> Option<usize> {
        let (now, mut chosen) = (Instant::now(), None);
        for (at, (since, mapping)) in self.free_list.iter().enumerate() {
            let wanted_share = (excess_bytes as f64 / mapping.bytes() as f64).min(1.0);
            let age = (now - *since).mul_f64(wanted_share);
            chosen = chosen.filter(|&(_, oldest)| oldest >= age).or(Some((at, age)));
            if mapping.bytes() <= excess_bytes {
                break;
            }
        }
        chosen.map(|(at, _)| at)
    }

    /// Takes the newest free mapping of exactly `bytes`, or else one that can be resized to that.
    fn take_free(&mut self, bytes: u64) -> Option<Mapping> {
        let exact = self.free_list.iter().rposition(|(_, mapping)| mapping.bytes() == bytes);
        let near = || self.free_list.iter().rposition(|(_, mapping)| mapping.can_resize_to(bytes));
        exact.or_else(near).map(|at| self.remove(at))
    }

    fn remove(&mut self, at: usize) -> Mapping {
        let (_, mapping) = self.free_list.remove(at).expect("it was just found");
        self.resident_bytes -= mapping.bytes();
        mapping
    }
}

impl BufferPool {
    /// An empty pool, whose live and free buffers together stay within `budget_bytes`.
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, state: Mutex::default() }
    }

    /// Turns `reservation` into a buffer of `len` bytes. Panics if its [`size_class`] does not fit.
    ///
    /// The rest of the reservation covers whatever the buffer's holder allocates by itself, and free
    /// buffers are evicted for it too. So memory that a library allocates is accounted for by a
    /// buffer with a `len` of 0.
    pub fn buffer(self: &Arc<Self>, reservation: Reservation, len: usize) -> Buffer {
        let bytes = size_class(len as u64);
        assert!(bytes <= reservation.bytes(), "a buffer of {len} bytes exceeds its reservation");
        let mut state = self.state.lock();
        let reused = state.take_free(bytes);
        state.resident_bytes += reservation.bytes();
        if bytes < MIN_MAPPING_BYTES {
            state.fragmented_bytes = state.fragmented_bytes.saturating_sub(bytes);
        }
        let budget_bytes = self.budget_bytes.saturating_sub(state.withheld_bytes);
        let evicted = state.shrink_to(budget_bytes);
        let spare_bytes = budget_bytes.saturating_sub(state.resident_bytes);
        let is_fragmented = state.fragmented_bytes > spare_bytes + MAX_HEAP_FRAGMENTATION_BYTES;
        if is_fragmented {
            state.fragmented_bytes = 0;
        }
        let maps_slab = spare_bytes >= MIN_SPARE_FOR_SLABS_BYTES;
        drop(state);
        drop(evicted);
        if is_fragmented {
            trim_heap();
        }

        let pages = match reused {
            Some(mapping) => Pages::Mapped(mapping.resized(bytes)),
            None if bytes < MIN_MAPPING_BYTES => Pages::Heap(vec![0; bytes as usize / 8]),
            None if maps_slab => Pages::Mapped(self.first_of_slab(bytes)),
            None => Pages::Mapped(Mapping::new(bytes)),
        };
        Buffer { pages, len, reservation, pool: self.clone() }
    }

    /// Maps a slab, and puts all of its parts but one on the free list.
    fn first_of_slab(&self, bytes: u64) -> Mapping {
        let mut parts = Mapping::slab(bytes);
        let (first, mut state) = (parts.pop().expect("a slab has a part"), self.state.lock());
        state.resident_bytes += parts.len() as u64 * bytes;
        state.free_list.extend(parts.into_iter().map(|part| (Instant::now(), part)));
        first
    }

    /// Makes a buffer of `len` bytes from a part of `reservation`, which keeps the rest.
    pub fn carve(self: &Arc<Self>, reservation: &mut Reservation, len: u64) -> Buffer {
        self.buffer(reservation.split(size_class(len)), len as usize)
    }

    /// The memory of all buffers, live or free.
    pub fn resident_bytes(&self) -> u64 {
        self.state.lock().resident_bytes
    }

    /// Sets how many `bytes` of the budget are used elsewhere, and evicts free buffers to match.
    pub(crate) fn withhold(&self, bytes: u64) {
        let mut state = self.state.lock();
        let has_grown = std::mem::replace(&mut state.withheld_bytes, bytes) < bytes;
        let evicted = state.shrink_to(self.budget_bytes.saturating_sub(bytes));
        drop(state);
        drop(evicted);
        if has_grown {
            trim_heap();
        }
    }

    /// Gives buffers that have long been free back to the system.
    pub fn trim(&self) {
        let (mut state, lifetime) = (self.state.lock(), IDLE_BUFFER_LIFETIME);
        let expired = state.free_list.partition_point(|(since, _)| since.elapsed() > lifetime);
        let evicted: Vec<_> = (0..expired).map(|_| state.remove(0)).collect();
        drop(state);
        drop(evicted);
    }
}

static OWNS_HEAP: AtomicBool = AtomicBool::new(false);

/// Lets buffer pools trim the heap, as a process that is one node needs to keep its budget. Trimming
/// stops the allocations of all threads, so a process with many nodes does without (journal 1160).
pub fn allow_heap_trimming() {
    OWNS_HEAP.store(true, Relaxed);
}

/// Has glibc give back the free pages in the middle of its heap, which it never does by itself.
fn trim_heap() {
    if !OWNS_HEAP.load(Relaxed) {
        return;
    }
    #[cfg(target_env = "gnu")]
    #[allow(unsafe_code)]
    // SAFETY: `malloc_trim` takes a plain integer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

impl Buffer {
    /// The part of the reservation that the buffer itself does not take.
    pub fn leftover_bytes(&self) -> u64 {
        self.reservation.bytes() - size_class(self.len as u64)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let pages = std::mem::replace(&mut self.pages, Pages::Heap(Vec::new()));
        let mut state = self.pool.state.lock();
        state.resident_bytes -= self.reservation.bytes();
        if let Pages::Mapped(mapping) = pages {
            state.resident_bytes += mapping.bytes();
            state.free_list.push_back((Instant::now(), mapping));
        } else {
            state.fragmented_bytes += size_class(self.len as u64);
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.pages {
            Pages::Heap(words) => &bytemuck::cast_slice(words)[..self.len],
            Pages::Mapped(mapping) => mapping.prefix(self.len),
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.pages {
            Pages::Heap(words) => &mut bytemuck::cast_slice_mut(words)[..self.len],
            Pages::Mapped(mapping) => mapping.prefix_mut(self.len),
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::MemoryPool;

    /// Makes buffers of a given length within `budget_bytes`.
    fn allocator(budget_bytes: u64) -> impl Fn(usize) -> Buffer {
        let (memory, pool) =
            (MemoryPool::new(budget_bytes), Arc::new(BufferPool::new(budget_bytes)));
        move |len| pool.buffer(memory.try_reserve(len as u64, 0).unwrap(), len)
    }

    #[test]
    fn a_dropped_buffer_is_reused_until_its_memory_is_wanted() {
        let buffer = allocator(4 << 20);
        buffer(2 << 20)[0] = 7;
        assert_eq!(buffer(2 << 20)[0], 7);
        drop(buffer(3 << 20));
        assert_eq!(buffer(2 << 20)[0], 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_buffer_is_evicted_before_small_ones_only_once_it_is_far_older() {
        for (idle_s, first_byte) in [(1, 7), (50, 0)] {
            let buffer = allocator(34 << 20);
            buffer(32 << 20)[0] = 7;
            tokio::time::advance(Duration::from_secs(idle_s)).await;
            drop(buffer(2 << 20));
            tokio::time::advance(Duration::from_secs(1)).await;
            drop(buffer(1 << 20));
            assert_eq!(buffer(32 << 20)[0], first_byte);
        }
    }

    #[test]
    fn a_buffer_of_nearly_the_same_size_is_reused_without_its_surplus() {
        let buffer = allocator(1 << 30);
        let (short, long) = (64 << 20, 66 << 20);
        buffer(short)[0] = 7;
        buffer(long)[short] = 8;
        let shrunk = buffer(short);
        assert_eq!(shrunk[0], 7);
        let pool = shrunk.pool.clone();
        drop(shrunk);
        assert_eq!(pool.resident_bytes(), short as u64);
        let again = buffer(long);
        assert_eq!((again[0], again[short]), (7, 0));
    }

    #[test]
    fn an_empty_buffer_evicts_free_ones_for_what_its_holder_allocates() {
        let (memory, pool) = (MemoryPool::new(4 << 20), Arc::new(BufferPool::new(4 << 20)));
        drop(pool.buffer(memory.try_reserve(2 << 20, 0).unwrap(), 2 << 20));
        let _for_a_library = pool.buffer(memory.try_reserve(3 << 20, 0).unwrap(), 0);
        assert_eq!(pool.resident_bytes(), 3 << 20);
    }

    #[test]
    fn a_size_class_is_its_own_size_class_and_wastes_little() {
        for len in (0..34).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1]) {
            let bytes = size_class(len);
            assert!(len <= bytes && bytes <= len + len / 8 + 8);
            assert_eq!(size_class(bytes), bytes);
        }
    }
}
