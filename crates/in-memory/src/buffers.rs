//! The memory of one question's blocks and chunks (journal 2000).
//!
//! It comes from a node's kind of buffer pool, on huge pages. From the heap, faulting in small pages
//! and freeing them again took as long as a quantile's own work.

use std::sync::Arc;

use gridshift_runtime::{Buffer, BufferPool, MemoryPool, size_class};
use parking_lot::Mutex;

use crate::Declined;

/// A pool that holds no more is kept for the next question, which then needs no new pages.
const MAX_KEPT_BYTES: u64 = 128 << 20;

/// The pool of the last question, and its budget.
static KEPT: Mutex<Option<(u64, Arc<BufferPool>)>> = Mutex::new(None);

pub(crate) struct Buffers {
    memory: MemoryPool,
    pool: Arc<BufferPool>,
}

impl Buffers {
    pub fn new(budget_bytes: u64) -> Self {
        let kept = KEPT.lock().take().filter(|(own_bytes, _)| *own_bytes == budget_bytes);
        let pool = kept.map_or_else(|| BufferPool::new(budget_bytes).into(), |(_, pool)| pool);
        Self { memory: MemoryPool::new(budget_bytes), pool }
    }

    /// A buffer of `len` bytes, which are not zeroed.
    pub fn take(&self, len: u64) -> Result<Buffer, Declined> {
        let reservation = self.memory.try_reserve(size_class(len), 0);
        Ok(self.pool.buffer(reservation.ok_or(Declined::TooLarge("memory"))?, len as usize))
    }
}

impl Drop for Buffers {
    fn drop(&mut self) {
        if self.pool.resident_bytes() <= MAX_KEPT_BYTES {
            *KEPT.lock() = Some((self.memory.capacity(), self.pool.clone()));
        }
    }
}
