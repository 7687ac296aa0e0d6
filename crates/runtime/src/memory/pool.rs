//! Memory pools and reservations, after DataFusion's `MemoryPool` and `MemoryReservation`.
//!
//! | Call | Waits | For |
//! |---|---|---|
//! | [`MemoryPool::reserve`] | yes | memory that work cannot start without. It puts the pool under pressure. |
//! | [`MemoryPool::try_reserve`] | no | memory that is needed now or never. It ignores pressure. |
//! | [`MemoryPool::try_borrow`] | no | memory that only speeds work up. It fails under pressure. |

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use tokio::sync::Notify;

/// A fixed number of bytes to reserve from. It allocates nothing. Clones share the bytes.
#[derive(Clone)]
pub struct MemoryPool(Arc<PoolState>);

/// A pool whose bytes are those of a scratch disk.
pub type ScratchPool = MemoryPool;

struct PoolState {
    capacity_bytes: u64,
    used_bytes: AtomicU64,
    /// How many calls of [`MemoryPool::reserve`] are waiting.
    waiters: AtomicU64,
    /// What borrowers must leave free, because the process uses it outside any reservation.
    withheld_bytes: AtomicU64,
    /// Signalled when bytes are freed. A pool shares it with its children, so that one wait can
    /// watch both.
    freed: Arc<Notify>,
    /// For a child pool, its bytes in the parent.
    _parent: Option<Reservation>,
}

/// Bytes that are reserved from a [`MemoryPool`], and given back when this is dropped.
pub struct Reservation {
    pool: MemoryPool,
    bytes: u64,
}

impl MemoryPool {
    /// A pool of `capacity_bytes`, all free.
    pub fn new(capacity_bytes: u64) -> Self {
        Self::with(capacity_bytes, Arc::default(), None)
    }

    fn with(capacity_bytes: u64, freed: Arc<Notify>, parent: Option<Reservation>) -> Self {
        Self(Arc::new(PoolState {
            capacity_bytes,
            used_bytes: 0.into(),
            waiters: 0.into(),
            withheld_bytes: 0.into(),
            freed,
            _parent: parent,
        }))
    }

    /// The pool's size in bytes.
    pub fn capacity(&self) -> u64 {
        self.0.capacity_bytes
    }

    /// The bytes that are reserved now.
    pub fn used(&self) -> u64 {
        self.0.used_bytes.load(SeqCst)
    }

    /// The bytes that are not reserved now.
    pub fn free(&self) -> u64 {
        self.capacity() - self.used()
    }

    /// Whether borrowers should give memory back: a reservation is waiting, or the process uses
    /// more than its budget.
    pub fn is_under_pressure(&self) -> bool {
        self.0.waiters.load(SeqCst) > 0 || self.free() < self.0.withheld_bytes.load(SeqCst)
    }

    /// Sets how many `bytes` are kept from borrowers, because they are used outside any reservation.
    pub(crate) fn withhold(&self, bytes: u64) {
        if self.0.withheld_bytes.swap(bytes, SeqCst) > bytes {
            self.0.freed.notify_waiters();
        }
    }

    /// Waits until `bytes` are free, and reserves them. Meanwhile the pool is under pressure.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        struct WaiterGuard<'a>(&'a PoolState);
        impl Drop for WaiterGuard<'_> {
            fn drop(&mut self) {
                self.0.waiters.fetch_sub(1, SeqCst);
                self.0.freed.notify_waiters();
            }
        }
        self.0.waiters.fetch_add(1, SeqCst);
        let _waiting = WaiterGuard(&self.0);
        self.wait_for(|| self.try_reserve(bytes, 0)).await
    }

    /// Reserves `bytes` if that leaves `min_free_bytes`, and the pool is not under pressure.
    pub fn try_borrow(&self, bytes: u64, min_free_bytes: u64) -> Option<Reservation> {
        let min_free_bytes = min_free_bytes + self.0.withheld_bytes.load(SeqCst);
        if self.is_under_pressure() { None } else { self.try_reserve(bytes, min_free_bytes) }
    }

    /// Reserves `bytes` if that leaves `min_free_bytes`.
    pub fn try_reserve(&self, bytes: u64, min_free_bytes: u64) -> Option<Reservation> {
        let limit = self.capacity().saturating_sub(min_free_bytes);
        let grow = |used: u64| used.checked_add(bytes).filter(|&used| used <= limit);
        self.0.used_bytes.fetch_update(SeqCst, SeqCst, grow).ok()?;
        Some(Reservation { pool: self.clone(), bytes })
    }

    /// Calls `try_reserve` now and whenever bytes are freed, until it succeeds.
    async fn wait_for(&self, try_reserve: impl Fn() -> Option<Reservation>) -> Reservation {
        loop {
            let mut freed = pin!(self.0.freed.notified());
            freed.as_mut().enable();
            match try_reserve() {
                Some(reservation) => return reservation,
                None => freed.await,
            }
        }
    }
}

impl Reservation {
    /// How many bytes are reserved.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Moves `bytes` into a reservation of their own. Panics if there are not that many.
    #[must_use]
    pub fn split(&mut self, bytes: u64) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("a reservation is split within its size");
        Self { pool: self.pool.clone(), bytes }
    }

    /// Takes over the bytes of `other`, which must come from the same pool.
    pub(crate) fn merge(&mut self, mut other: Self) {
        self.bytes += std::mem::take(&mut other.bytes);
    }

    /// Turns the reservation into a child pool, from which its bytes can be reserved repeatedly.
    pub fn into_pool(self) -> MemoryPool {
        MemoryPool::with(self.bytes, self.pool.0.freed.clone(), Some(self))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.pool.0.used_bytes.fetch_sub(self.bytes, SeqCst);
            self.pool.0.freed.notify_waiters();
        }
    }
}

/// Memory for one kind of work: a guaranteed minimum that is always enough for one task, and
/// whatever can be borrowed from the parent pool for more.
#[derive(Clone)]
pub struct SubPool {
    guaranteed: MemoryPool,
    parent: MemoryPool,
    /// What borrowing leaves free in the parent.
    min_free_bytes: u64,
}

impl SubPool {
    /// A sub-pool that holds `minimum` for as long as it lives.
    pub fn new(minimum: Reservation) -> Self {
        Self { parent: minimum.pool.clone(), guaranteed: minimum.into_pool(), min_free_bytes: 0 }
    }

    /// Makes the sub-pool borrow only what leaves `min_free_bytes` in its parent.
    #[must_use]
    pub fn leaving_free(self, min_free_bytes: u64) -> Self {
        Self { min_free_bytes, ..self }
    }

    /// Whether `reservation`, which came from this sub-pool, lies outside the guaranteed minimum.
    pub fn is_borrowed(&self, reservation: &Reservation) -> bool {
        Arc::ptr_eq(&reservation.pool.0, &self.parent.0)
    }

    /// Reserves `bytes` if they are free now, from the guaranteed minimum or else by borrowing.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        let borrow = || self.parent.try_borrow(bytes, self.min_free_bytes);
        self.guaranteed.try_reserve(bytes, 0).or_else(borrow)
    }

    /// Waits for `bytes`. Panics if they exceed the guaranteed minimum, since that could deadlock.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        assert!(bytes <= self.guaranteed.capacity(), "{bytes} bytes exceed the guaranteed minimum");
        self.reserve_up_to(bytes).await
    }

    /// Waits for `bytes`, but settles for the size of the guaranteed minimum.
    pub async fn reserve_up_to(&self, bytes: u64) -> Reservation {
        let fewer = || self.try_reserve(bytes.min(self.guaranteed.capacity()));
        self.parent.wait_for(|| self.try_reserve(bytes).or_else(fewer)).await
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn a_waiting_reservation_stops_borrowers_and_is_served_by_what_they_return() {
        let pool = MemoryPool::new(10);
        let borrowed = pool.try_borrow(6, 0).unwrap();
        let mut waiting = pin!(pool.reserve(5));
        assert!(poll!(waiting.as_mut()).is_pending());
        assert!(pool.try_borrow(1, 0).is_none());
        drop(borrowed);
        let _reserved = waiting.await;
        assert!(pool.try_borrow(5, 0).is_some());
    }

    #[tokio::test]
    async fn the_guaranteed_minimum_serves_one_task_when_nothing_else_is_left() {
        let pool = MemoryPool::new(10);
        let sub_pool = SubPool::new(pool.reserve(4).await);
        let _rest = pool.try_reserve(6, 0).unwrap();
        let first = sub_pool.reserve_up_to(9).await;
        assert_eq!(first.bytes(), 4);
        assert!(sub_pool.reserve(4).now_or_never().is_none());
        drop(first);
        assert!(sub_pool.reserve(4).now_or_never().is_some());
        drop(sub_pool);
        assert_eq!(pool.free(), 4);
    }
}
