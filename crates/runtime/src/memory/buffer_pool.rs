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

use super::{
    cached_buffer::CachedBuffers,
    mapping::{HUGE_PAGE_BYTES, Mapping},
};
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
/// New cached buffers leave the budget divided by this to the free list, or every buffer would be mapped
/// anew. A burst of live buffers takes that share before it evicts any cached one (journal 4331).
const FREE_LIST_DIVISOR: u64 = 8;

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

pub(super) enum Pages {
    Heap(Vec<u64>),
    Mapped(Mapping),
}

impl Pages {
    /// Pages of `bytes`: those of the `reused` mapping if there is one.
    fn new(bytes: u64, reused: Option<Mapping>) -> Self {
        match reused {
            Some(mapping) => Self::Mapped(mapping.resized(bytes)),
            None if bytes < MIN_MAPPING_BYTES => Self::Heap(vec![0; bytes as usize / 8]),
            None => Self::Mapped(Mapping::new(bytes)),
        }
    }

    fn take(&mut self) -> Self {
        std::mem::replace(self, Self::Heap(Vec::new()))
    }

    fn bytes(&self) -> u64 {
        match self {
            Self::Heap(words) => size_of_val(&words[..]) as u64,
            Self::Mapped(mapping) => mapping.bytes(),
        }
    }

    pub fn prefix(&self, len: usize) -> &[u8] {
        match self {
            Self::Heap(words) => &bytemuck::cast_slice(words)[..len],
            Self::Mapped(mapping) => mapping.prefix(len),
        }
    }

    pub fn prefix_mut(&mut self, len: usize) -> &mut [u8] {
        match self {
            Self::Heap(words) => &mut bytemuck::cast_slice_mut(words)[..len],
            Self::Mapped(mapping) => mapping.prefix_mut(len),
        }
    }
}

/// Hands out buffers, and keeps dropped ones for reuse while the budget allows.
pub struct BufferPool {
    budget_bytes: u64,
    state: Mutex<BufferPoolState>,
}

#[derive(Default)]
struct BufferPoolState {
    /// The reservations of all live buffers, and the pages of the cached ones.
    used_bytes: u64,
    /// The size of the mappings in the free list.
    free_bytes: u64,
    /// The part of the budget that the process uses elsewhere.
    withheld_bytes: u64,
    /// Heap buffers that were freed, and whose pages the allocator may be keeping.
    fragmented_bytes: u64,
    /// Unused mappings and when each was freed, oldest first.
    free_list: VecDeque<(Instant, Mapping)>,
    cached: CachedBuffers,
}

impl BufferPoolState {
    fn resident_bytes(&self) -> u64 {
        self.used_bytes + self.free_bytes
    }

    /// Takes back `pages` that are no longer counted as used.
    fn free(&mut self, pages: Pages) {
        if let Pages::Mapped(mapping) = pages {
            self.free_bytes += mapping.bytes();
            self.free_list.push_back((Instant::now(), mapping));
        } else {
            self.fragmented_bytes += pages.bytes();
        }
    }

    fn free_cached(&mut self, pages: Pages) {
        self.used_bytes -= pages.bytes();
        self.free(pages);
    }

    /// Evicts cached buffers of up to `max_rank` until at most `max_bytes` are used. Returns whether they are.
    fn evict_cached(&mut self, max_bytes: u64, max_rank: u8) -> bool {
        while self.used_bytes > max_bytes {
            let Some(pages) = self.cached.evict(max_rank) else { return false };
            self.free_cached(pages);
        }
        true
    }

    /// Makes room for a cached buffer of `bytes` and `rank`, and returns whether it could. If the free
    /// list lacks its share, twice as much is evicted and no more, since a burst may soon be over.
    fn make_room_to_cache(&mut self, budget_bytes: u64, bytes: u64, rank: u8) -> bool {
        let limit_bytes = budget_bytes - budget_bytes / FREE_LIST_DIVISOR;
        let after_bytes = limit_bytes.max(self.used_bytes.saturating_sub(bytes));
        after_bytes.checked_sub(bytes).is_some_and(|max_bytes| self.evict_cached(max_bytes, rank))
    }

    /// Evicts cached buffers and free mappings until no more than `budget_bytes` are resident, or none
    /// is left. The caller unmaps them once it has released the lock.
    fn shrink_to(&mut self, budget_bytes: u64) -> Vec<Mapping> {
        self.evict_cached(budget_bytes, u8::MAX);
        let mut evicted = Vec::new();
        while self.resident_bytes() > budget_bytes
            && let Some(at) = self.next_to_evict(self.resident_bytes() - budget_bytes)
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
        self.free_bytes -= mapping.bytes();
        mapping
    }
}

impl BufferPool {
    /// An empty pool, whose live, cached and free buffers together stay within `budget_bytes`.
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
        state.used_bytes += reservation.bytes();
        if bytes < MIN_MAPPING_BYTES {
            state.fragmented_bytes = state.fragmented_bytes.saturating_sub(bytes);
        }
        let budget_bytes = self.budget_bytes.saturating_sub(state.withheld_bytes);
        let evicted = state.shrink_to(budget_bytes);
        let spare_bytes = budget_bytes.saturating_sub(state.resident_bytes());
        let is_fragmented = state.fragmented_bytes > spare_bytes + MAX_HEAP_FRAGMENTATION_BYTES;
        if is_fragmented {
            state.fragmented_bytes = 0;
        }
        let maps_slab = spare_bytes >= MIN_SPARE_FOR_SLABS_BYTES && bytes >= MIN_MAPPING_BYTES;
        drop(state);
        drop(evicted);
        if is_fragmented {
            trim_heap();
        }

        let pages = match reused {
            None if maps_slab => Pages::Mapped(self.first_of_slab(bytes)),
            reused => Pages::new(bytes, reused),
        };
        Buffer { pages, len, reservation, pool: self.clone() }
    }

    /// Has `keep` add pages of `bytes` to the cached buffers, if evicting those of up to `max_rank` makes room.
    pub(super) fn with_spare_pages<T>(
        &self,
        bytes: u64,
        max_rank: u8,
        keep: impl FnOnce(&mut CachedBuffers, Pages) -> T,
    ) -> Option<T> {
        let mut state = self.state.lock();
        let budget_bytes = self.budget_bytes.saturating_sub(state.withheld_bytes);
        state.make_room_to_cache(budget_bytes, bytes, max_rank).then_some(())?;
        let pages = Pages::new(bytes, state.take_free(bytes));
        state.used_bytes += bytes;
        let evicted = state.shrink_to(budget_bytes);
        let kept = keep(&mut state.cached, pages);
        drop((state, evicted));
        Some(kept)
    }

    /// Frees the pages that `remove` takes from the cached buffers.
    pub(super) fn free_cached(&self, remove: impl FnOnce(&mut CachedBuffers) -> Option<Pages>) {
        let mut state = self.state.lock();
        if let Some(pages) = remove(&mut state.cached) {
            state.free_cached(pages);
        }
    }

    /// Maps a slab, and puts all of its parts but one on the free list.
    fn first_of_slab(&self, bytes: u64) -> Mapping {
        let mut parts = Mapping::slab(bytes);
        let (first, mut state) = (parts.pop().expect("a slab has a part"), self.state.lock());
        for part in parts {
            state.free(Pages::Mapped(part));
        }
        first
    }

    /// Makes a buffer of `len` bytes from a part of `reservation`, which keeps the rest.
    pub fn carve(self: &Arc<Self>, reservation: &mut Reservation, len: u64) -> Buffer {
        self.buffer(reservation.split(size_class(len)), len as usize)
    }

    /// The memory of all buffers: live, cached or free.
    pub fn resident_bytes(&self) -> u64 {
        self.state.lock().resident_bytes()
    }

    /// Sets how many `bytes` of the budget are used elsewhere, and evicts other buffers to match.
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

    /// Has `keep` add the buffer's pages to the cached buffers of `rank`, and then gives its reservation back.
    pub(super) fn with_released_pages<T>(
        mut self,
        rank: u8,
        keep: impl FnOnce(&mut CachedBuffers, Pages) -> T,
    ) -> T {
        let pages = self.pages.take();
        let mut state = self.pool.state.lock();
        let _reservation = self.reservation.split(pages.bytes());
        let budget_bytes = self.pool.budget_bytes.saturating_sub(state.withheld_bytes);
        // The pages are resident already, so they are kept even if this finds no room.
        state.used_bytes -= pages.bytes();
        state.make_room_to_cache(budget_bytes, pages.bytes(), rank);
        state.used_bytes += pages.bytes();
        keep(&mut state.cached, pages)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.used_bytes -= self.reservation.bytes();
        state.free(self.pages.take());
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.pages.prefix(self.len)
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.pages.prefix_mut(self.len)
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
