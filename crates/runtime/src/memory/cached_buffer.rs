//! Buffers in memory that is reserved for something else and not in use, like a kernel's page cache.
//!
//! A reservation promises its holder the worst case, and most of it is never turned into buffers. The
//! [`BufferPool`] counts the buffers that exist, and lends the rest of its budget to cached buffers
//! (journal 4240).
//!
//! **Invariant.** A reservation never waits for a cached buffer: the pool evicts those within the call
//! that needs their memory.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::RwLock;

use super::buffer_pool::{Buffer, BufferPool, Pages, size_class};

/// Makes cached buffers that are equally worth keeping.
pub struct CacheTier {
    pool: Arc<BufferPool>,
    rank: u8,
    evictions: Arc<AtomicU64>,
}

/// Bytes that the pool may evict at any time, after which they can be neither read nor written.
pub struct CachedBuffer {
    pool: Arc<BufferPool>,
    key: EvictionKey,
    slot: Arc<Slot>,
    len: usize,
}

/// A buffer's rank, and then its number. The least key is evicted first.
type EvictionKey = (u8, u64);

struct Slot {
    /// `None` once evicted. Whoever holds this lock must not wait for the pool's.
    pages: RwLock<Option<Pages>>,
    evictions: Arc<AtomicU64>,
}

/// A pool's cached buffers that have not been evicted.
#[derive(Default)]
pub(super) struct CachedBuffers {
    slots: BTreeMap<EvictionKey, Arc<Slot>>,
    made: u64,
}

impl CachedBuffers {
    /// Evicts the oldest buffer of the lowest rank, if that is at most `max_rank`.
    pub fn evict(&mut self, max_rank: u8) -> Option<Pages> {
        let slot = self.slots.first_entry().filter(|first| first.key().0 <= max_rank)?.remove();
        slot.evictions.fetch_add(1, SeqCst);
        slot.pages.write().take()
    }
}

impl CacheTier {
    /// A tier whose buffers are evicted after all those of a lower `rank`, and oldest first.
    pub fn new(pool: Arc<BufferPool>, rank: u8) -> Self {
        Self { pool, rank, evictions: Arc::default() }
    }

    /// How many of the tier's buffers have been evicted.
    pub fn evictions(&self) -> u64 {
        self.evictions.load(SeqCst)
    }

    /// A new buffer of `len` bytes, unless live buffers and higher ranks leave no room. It is not zeroed.
    pub fn buffer(&self, len: usize) -> Option<CachedBuffer> {
        let bytes = size_class(len as u64);
        self.pool.with_spare_pages(bytes, self.rank, |cached, pages| self.add(cached, pages, len))
    }

    /// Keeps the contents of `buffer`, and gives its reservation back.
    pub fn adopt(&self, buffer: Buffer) -> CachedBuffer {
        let len = buffer.len();
        buffer.with_released_pages(self.rank, |cached, pages| self.add(cached, pages, len))
    }

    fn add(&self, cached: &mut CachedBuffers, pages: Pages, len: usize) -> CachedBuffer {
        cached.made += 1;
        let key = (self.rank, cached.made);
        let slot = Arc::new(Slot { pages: Some(pages).into(), evictions: self.evictions.clone() });
        cached.slots.insert(key, slot.clone());
        CachedBuffer { pool: self.pool.clone(), key, slot, len }
    }
}

impl CachedBuffer {
    /// Whether the pool has taken the buffer's memory.
    pub fn is_evicted(&self) -> bool {
        self.slot.pages.read().is_none()
    }

    /// Calls `read` with the contents, unless they are evicted. It must be brief, and make no buffer.
    pub fn read<T>(&self, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        Some(read(self.slot.pages.read().as_ref()?.prefix(self.len)))
    }

    /// Like [`Self::read`], for changing the contents.
    pub fn write<T>(&self, write: impl FnOnce(&mut [u8]) -> T) -> Option<T> {
        Some(write(self.slot.pages.write().as_mut()?.prefix_mut(self.len)))
    }
}

impl Drop for CachedBuffer {
    fn drop(&mut self) {
        self.pool.free_cached(|cached| cached.slots.remove(&self.key)?.pages.write().take());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryPool;

    const MIB: usize = 1 << 20;

    #[test]
    fn unused_reservations_are_lent_until_their_holder_makes_buffers() {
        let (memory, pool) = (MemoryPool::new(8 << 20), Arc::new(BufferPool::new(8 << 20)));
        let mut reserved = memory.try_reserve(8 << 20, 0).unwrap();
        let [low, high] = [0, 1].map(|rank| CacheTier::new(pool.clone(), rank));
        let mut first = pool.carve(&mut reserved, MIB as u64);
        first[0] = 7;
        let first = high.adopt(first);
        assert_eq!(memory.free(), MIB as u64, "its reservation is given back");

        let lows = [(); 7].map(|()| low.buffer(MIB).unwrap());
        let evicted =
            || lows.iter().map(|buffer| u8::from(buffer.is_evicted())).collect::<Vec<_>>();
        assert_eq!(evicted(), [1, 0, 0, 0, 0, 0, 0], "an eighth is left to the free list");
        let _held = pool.carve(&mut reserved, 4 << 20);
        assert_eq!(evicted(), [1, 1, 1, 1, 0, 0, 0], "live buffers take that eighth first");

        let _more = pool.carve(&mut reserved, 2 << 20);
        assert!(low.buffer(MIB).is_none());
        assert_eq!(first.read(|bytes| bytes[0]), Some(7));
        let _last = (
            pool.carve(&mut reserved, 1 << 20),
            pool.buffer(memory.try_reserve(1 << 20, 0).unwrap(), MIB),
        );
        assert_eq!((first.write(|_| ()), low.evictions(), high.evictions()), (None, 7, 1));
        assert!(pool.resident_bytes() <= 8 << 20);
    }

    #[test]
    fn a_cached_buffer_that_is_made_during_a_burst_evicts_only_two_others() {
        let (memory, pool) = (MemoryPool::new(32 << 20), Arc::new(BufferPool::new(32 << 20)));
        let tier = CacheTier::new(pool.clone(), 0);
        let _cached = [(); 28].map(|()| tier.buffer(MIB).unwrap());
        let _burst = pool.buffer(memory.try_reserve(4 << 20, 0).unwrap(), 4 * MIB);
        assert_eq!(tier.evictions(), 0);
        let _new = tier.buffer(MIB).unwrap();
        assert_eq!(tier.evictions(), 2);
    }

    #[test]
    fn memory_that_the_process_uses_elsewhere_is_taken_from_cached_buffers() {
        let pool = Arc::new(BufferPool::new(8 << 20));
        let tier = CacheTier::new(pool.clone(), 0);
        let [small, large, last] = [100, 3 * MIB, MIB].map(|len| tier.buffer(len).unwrap());
        pool.withhold(6 << 20);
        assert!(small.is_evicted() && large.is_evicted() && !last.is_evicted());
        assert_eq!(pool.resident_bytes(), MIB as u64);
        drop((small, large, last));
        pool.withhold(8 << 20);
        assert_eq!(pool.resident_bytes(), 0);
    }
}
