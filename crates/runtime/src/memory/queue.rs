//! A priority queue for the memory that jobs cannot start without (journal 049).
//!
//! A [`MemoryPool`] serves whichever waiter fits first, so a stream of small requests from a long
//! job could starve a short job. Here a request waits for those of jobs with higher priority.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{MemoryPool, Priority, Reservation};

/// How often a waiting reservation checks whether it is first. Priorities change without notice.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A priority queue in front of a node's memory pool.
pub struct MemoryQueue {
    pool: MemoryPool,
    /// The requests that wait, by their number.
    waiting: Mutex<BTreeMap<u64, MemoryRequest>>,
    requests_made: AtomicU64,
}

struct MemoryRequest {
    priority: Priority,
    bytes: u64,
    since: Instant,
    /// The priorities of the jobs that have yielded to it in vain, and now go on with their work.
    yielded_in_vain: Vec<Priority>,
}

/// Takes the request with this number out of the queue when it is dropped.
struct QueueGuard<'a>(&'a MemoryQueue, u64);

impl Drop for QueueGuard<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl MemoryQueue {
    pub(crate) fn new(pool: MemoryPool) -> Self {
        Self { pool, waiting: Mutex::default(), requests_made: AtomicU64::default() }
    }

    /// Waits until no job of higher priority has a request here, and then reserves `bytes`.
    pub async fn reserve(&self, bytes: u64, priority: &Priority) -> Reservation {
        let queued = QueueGuard(self, self.requests_made.fetch_add(1, Relaxed));
        let request = MemoryRequest {
            priority: priority.clone(),
            bytes,
            since: Instant::now(),
            yielded_in_vain: Vec::new(),
        };
        self.waiting.lock().insert(queued.1, request);
        let until_first_is = |is_first: bool| async move {
            while self.any(|other| other.priority.preempts(priority)) == is_first {
                sleep(QUEUE_POLL_INTERVAL).await;
            }
        };
        loop {
            until_first_is(true).await;
            tokio::select! {
                biased;
                () = until_first_is(false) => {}
                reservation = self.pool.reserve(bytes) => return reservation,
            }
        }
    }

    /// Whether a job ahead of `priority` has waited for at least `min_wait`, and still lacks memory.
    pub fn is_starving_ahead_of(&self, priority: &Priority, min_wait: Duration) -> bool {
        self.any(|other| {
            other.priority.preempts(priority)
                && other.since.elapsed() >= min_wait
                && other.bytes > self.pool.free()
                && !other.yielded_in_vain.iter().any(|yielded| yielded.is_same_job(priority))
        })
    }

    /// The job of `priority` has given back what it can, and the requests ahead of it still wait.
    /// They may need what it frees only by finishing, so it no longer counts them as starving.
    pub fn stop_yielding(&self, priority: &Priority) {
        for request in self.waiting.lock().values_mut() {
            let is_new =
                !request.yielded_in_vain.iter().any(|yielded| yielded.is_same_job(priority));
            if is_new && request.priority.preempts(priority) {
                request.yielded_in_vain.push(priority.clone());
            }
        }
    }

    /// Returns once [`Self::is_starving_ahead_of`] holds.
    pub async fn starvation_ahead_of(&self, priority: &Priority, min_wait: Duration) {
        while !self.is_starving_ahead_of(priority, min_wait) {
            sleep(QUEUE_POLL_INTERVAL).await;
        }
    }

    /// Whether the job that `priority` belongs to has a request waiting.
    pub fn has_request_of(&self, priority: &Priority) -> bool {
        self.any(|request| request.priority.is_same_job(priority))
    }

    fn any(&self, matches: impl Fn(&MemoryRequest) -> bool) -> bool {
        self.waiting.lock().values().any(matches)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    const WAIT: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn small_requests_of_a_long_job_do_not_pass_a_short_job() {
        let (queue, short, long) =
            (MemoryQueue::new(MemoryPool::new(10)), Priority::new(1, 0), Priority::new(2, 1));
        let held = queue.reserve(5, &long).await;
        let mut large = pin!(queue.reserve(8, &short));
        assert!(timeout(WAIT, &mut large).await.is_err());
        assert!(timeout(WAIT, queue.reserve(1, &long)).await.is_err());
        assert!(queue.is_starving_ahead_of(&long, WAIT));
        assert!(!queue.is_starving_ahead_of(&short, WAIT));
        let other = Priority::new(3, 2);
        queue.stop_yielding(&other);
        assert!(
            !queue.is_starving_ahead_of(&other, WAIT) && queue.is_starving_ahead_of(&long, WAIT)
        );

        drop(held);
        assert!(!queue.is_starving_ahead_of(&long, WAIT), "enough has been given back");
        let _large = large.await;
        queue.reserve(1, &long).await;
    }
}
