//! The order in which jobs get the memory that they cannot start without.
//!
//! A [`Pool`] serves whichever waiter fits first, so a stream of small requests from a long job
//! could keep a short job waiting. Here a request waits for those of the jobs that go before it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use gridshift_tuning::tuning;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Pool, Rank, Room};

/// A priority queue in front of a node's memory pool.
pub(crate) struct MemoryQueue {
    pool: Pool,
    waiting: Mutex<BTreeMap<u64, Request>>,
    requests_made: AtomicU64,
}

struct Request {
    rank: Rank,
    bytes: u64,
    since: Instant,
}

/// Takes a request out of the queue when it is dropped.
struct Queued<'a>(&'a MemoryQueue, u64);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl MemoryQueue {
    pub fn new(pool: Pool) -> Self {
        Self { pool, waiting: Mutex::default(), requests_made: AtomicU64::default() }
    }

    /// Waits for `bytes`, and for every request of a job that goes before `rank`.
    pub async fn reserve(&self, bytes: u64, rank: &Rank) -> Room {
        let queued = Queued(self, self.requests_made.fetch_add(1, Relaxed));
        let request = Request { rank: rank.clone(), bytes, since: Instant::now() };
        self.waiting.lock().insert(queued.1, request);
        let until_first_is = |is_first: bool| async move {
            while self.any(|other| other.rank.preempts(rank)) == is_first {
                sleep(tuning().memory.queue_poll_interval).await;
            }
        };
        loop {
            until_first_is(true).await;
            tokio::select! {
                biased;
                () = until_first_is(false) => {}
                room = self.pool.reserve(bytes) => return room,
            }
        }
    }

    /// Whether a job that goes before `rank` has waited for `patience`, and still lacks memory.
    pub fn is_starving_ahead_of(&self, rank: &Rank, patience: Duration) -> bool {
        self.any(|other| {
            other.rank.preempts(rank)
                && other.since.elapsed() >= patience
                && other.bytes > self.pool.free()
        })
    }

    /// Returns once [`Self::is_starving_ahead_of`] holds.
    pub async fn starvation_ahead_of(&self, rank: &Rank, patience: Duration) {
        while !self.is_starving_ahead_of(rank, patience) {
            sleep(tuning().memory.queue_poll_interval).await;
        }
    }

    /// Whether the job of `rank` has a request here.
    pub fn has_request_of(&self, rank: &Rank) -> bool {
        self.any(|request| request.rank.is_same_job(rank))
    }

    fn any(&self, matches: impl Fn(&Request) -> bool) -> bool {
        self.waiting.lock().values().any(matches)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn small_requests_of_a_long_job_do_not_pass_a_short_job() {
        let (queue, short, long) =
            (MemoryQueue::new(Pool::new(10)), Rank::new(1, 0), Rank::new(2, 1));
        let held = queue.reserve(5, &long).await;
        let mut large = pin!(queue.reserve(8, &short));
        assert!(timeout(PATIENCE, &mut large).await.is_err());
        assert!(timeout(PATIENCE, queue.reserve(1, &long)).await.is_err());
        assert!(queue.is_starving_ahead_of(&long, PATIENCE));
        assert!(!queue.is_starving_ahead_of(&short, PATIENCE));

        drop(held);
        assert!(!queue.is_starving_ahead_of(&long, PATIENCE), "enough has been given back");
        let _large = large.await;
        queue.reserve(1, &long).await;
    }
}
