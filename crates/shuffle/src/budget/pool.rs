//! Counted bytes, given back on drop.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use tokio::sync::Notify;

/// A number of bytes to reserve from.
#[derive(Clone)]
pub(crate) struct Pool(Arc<Account>);

struct Account {
    capacity: u64,
    used: AtomicU64,
    /// Callers of [`Pool::reserve`] that are waiting.
    claimants: AtomicU64,
    /// What borrowers must leave free, because the process has spent it elsewhere.
    withheld: AtomicU64,
    /// Shared with the pools carved from this one, so that one wait can watch both.
    freed: Arc<Notify>,
    _carved_from: Option<Room>,
}

/// Reserved bytes.
pub(crate) struct Room {
    pool: Pool,
    bytes: u64,
}

impl Pool {
    pub fn new(capacity: u64) -> Self {
        Self::with(capacity, Arc::default(), None)
    }

    fn with(capacity: u64, freed: Arc<Notify>, carved_from: Option<Room>) -> Self {
        Self(Arc::new(Account {
            capacity,
            used: 0.into(),
            claimants: 0.into(),
            withheld: 0.into(),
            freed,
            _carved_from: carved_from,
        }))
    }

    pub fn capacity(&self) -> u64 {
        self.0.capacity
    }

    pub fn used(&self) -> u64 {
        self.0.used.load(SeqCst)
    }

    pub fn free(&self) -> u64 {
        self.capacity() - self.used()
    }

    /// Whether someone needs room that they cannot do without.
    pub fn is_claimed(&self) -> bool {
        self.0.claimants.load(SeqCst) > 0 || self.free() < self.0.withheld.load(SeqCst)
    }

    /// Keeps `bytes` from borrowers, in place of what was kept from them before.
    pub fn withhold(&self, bytes: u64) {
        if self.0.withheld.swap(bytes, SeqCst) > bytes {
            self.0.freed.notify_waiters();
        }
    }

    /// Waits for `bytes`. Meanwhile nobody may borrow.
    pub async fn reserve(&self, bytes: u64) -> Room {
        struct Claim<'a>(&'a Account);
        impl Drop for Claim<'_> {
            fn drop(&mut self) {
                self.0.claimants.fetch_sub(1, SeqCst);
                self.0.freed.notify_waiters();
            }
        }
        self.0.claimants.fetch_add(1, SeqCst);
        let _claim = Claim(&self.0);
        self.wait_for(|| self.take(bytes, 0)).await
    }

    /// Takes `bytes` if that leaves `headroom_bytes` free and nobody has a better claim.
    pub fn borrow(&self, bytes: u64, headroom_bytes: u64) -> Option<Room> {
        let headroom_bytes = headroom_bytes + self.0.withheld.load(SeqCst);
        if self.is_claimed() { None } else { self.take(bytes, headroom_bytes) }
    }

    /// Takes `bytes` if that leaves `headroom_bytes` free.
    pub fn take(&self, bytes: u64, headroom_bytes: u64) -> Option<Room> {
        let limit = self.capacity().saturating_sub(headroom_bytes);
        let grow = |used: u64| used.checked_add(bytes).filter(|&used| used <= limit);
        self.0.used.fetch_update(SeqCst, SeqCst, grow).ok()?;
        Some(Room { pool: self.clone(), bytes })
    }

    async fn wait_for(&self, attempt: impl Fn() -> Option<Room>) -> Room {
        loop {
            let mut freed = pin!(self.0.freed.notified());
            freed.as_mut().enable();
            match attempt() {
                Some(room) => return room,
                None => freed.await,
            }
        }
    }
}

impl Room {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Moves `bytes` of this room into a room of its own.
    pub fn split(&mut self, bytes: u64) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("a room is split within its size");
        Self { pool: self.pool.clone(), bytes }
    }

    /// Keeps this room, to be handed out again and again.
    pub fn into_pool(self) -> Pool {
        Pool::with(self.bytes, self.pool.0.freed.clone(), Some(self))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.pool.0.used.fetch_sub(self.bytes, SeqCst);
            self.pool.0.freed.notify_waiters();
        }
    }
}

/// Memory for one kind of work: a ration that is always enough for one task, and whatever can be
/// borrowed for more.
#[derive(Clone)]
pub(crate) struct Allowance {
    ration: Pool,
    shared: Pool,
    /// What borrowing leaves free.
    headroom_bytes: u64,
}

impl Allowance {
    pub fn new(ration: Room) -> Self {
        Self { shared: ration.pool.clone(), ration: ration.into_pool(), headroom_bytes: 0 }
    }

    /// The same, but it borrows only what leaves `headroom_bytes` free.
    pub fn leaving(self, headroom_bytes: u64) -> Self {
        Self { headroom_bytes, ..self }
    }

    /// Whether `room`, which was taken from here, lies outside the ration.
    pub fn is_borrowed(&self, room: &Room) -> bool {
        Arc::ptr_eq(&room.pool.0, &self.shared.0)
    }

    /// Takes `bytes` if they are free now.
    pub fn try_take(&self, bytes: u64) -> Option<Room> {
        self.ration.take(bytes, 0).or_else(|| self.shared.borrow(bytes, self.headroom_bytes))
    }

    /// Waits for `bytes`, which the ration must be able to hold.
    pub async fn take(&self, bytes: u64) -> Room {
        assert!(bytes <= self.ration.capacity(), "{bytes} bytes is more than the ration");
        self.take_up_to(bytes).await
    }

    /// Waits for `bytes`, but settles for the size of the ration.
    pub async fn take_up_to(&self, bytes: u64) -> Room {
        let take = |bytes| self.try_take(bytes);
        self.shared
            .wait_for(|| take(bytes).or_else(|| take(bytes.min(self.ration.capacity()))))
            .await
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn a_claim_stops_borrowers_and_is_served_by_what_they_return() {
        let pool = Pool::new(10);
        let borrowed = pool.borrow(6, 0).unwrap();
        let mut claim = pin!(pool.reserve(5));
        assert!(poll!(claim.as_mut()).is_pending());
        assert!(pool.borrow(1, 0).is_none());
        drop(borrowed);
        let _claimed = claim.await;
        assert!(pool.borrow(5, 0).is_some());
    }

    #[tokio::test]
    async fn the_ration_serves_one_task_when_nothing_else_is_left() {
        let pool = Pool::new(10);
        let allowance = Allowance::new(pool.reserve(4).await);
        let _hog = pool.take(6, 0).unwrap();
        let first = allowance.take_up_to(9).await;
        assert_eq!(first.bytes(), 4);
        assert!(allowance.take(4).now_or_never().is_none());
        drop(first);
        assert!(allowance.take(4).now_or_never().is_some());
        drop(allowance);
        assert_eq!(pool.free(), 4);
    }
}
