//! Lets callers who want the versions of the same objects share one lookup, as a group commit shares
//! one flush (journal 4221).
//!
//! ```text
//!   callers     A    B   C  D          E
//!   lookups     ├── for A ──┤├ for B, C, D ┤├── for E ──┤
//! ```
//!
//! **Invariant.** A caller gets only the answer of a lookup that began after its call. So a shared
//! answer is never older than one that the caller could have got by itself.

use std::{
    collections::BTreeMap,
    fmt,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::MutexGuard, task::yield_now, time::timeout};

use crate::{Result, StoreWatch};

/// A caller stops waiting for a lookup that has had no answer for this long, and makes its own.
const MAX_SHARED_SILENCE: Duration = Duration::from_secs(1);

/// The lookups that are under way in one bucket, by a hash of all that decides their answers.
pub(crate) struct SharedLookups<T>(Mutex<BTreeMap<u128, Weak<LookupQueue<T>>>>);

impl<T> Default for SharedLookups<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> fmt::Debug for SharedLookups<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("SharedLookups").field(&self.0.lock().len()).finish()
    }
}

/// The callers of one lookup. It lives for as long as any of them waits.
#[derive(Default)]
struct LookupQueue<T> {
    /// How many lookups have begun.
    begun: AtomicU64,
    /// Counts the answers to the requests of the latest lookup.
    watch: Mutex<StoreWatch>,
    /// Locked while a lookup is under way.
    last: tokio::sync::Mutex<LastLookup<T>>,
}

#[derive(Default)]
struct LastLookup<T> {
    /// Lookups are numbered from 1.
    number: u64,
    /// `None` if it has failed.
    answer: Option<T>,
}

impl<T: Clone + Default> SharedLookups<T> {
    /// The answer of `look_up`, or of another caller's that has the same `identity`.
    pub async fn share(
        &self,
        identity: u128,
        look_up: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let queue = self.queue_of(identity);
        let begun_before_call = queue.begun.load(SeqCst);
        // Callers that one task starts together are all queued before the first of them begins.
        yield_now().await;
        let Some(mut last) = queue.wait_for_turn().await else { return look_up.await };
        match &last.answer {
            Some(answer) if last.number > begun_before_call => return Ok(answer.clone()),
            // Each caller gets an error of its own, without waiting for the others' retries.
            None if last.number >= begun_before_call.max(1) => {
                drop(last);
                return look_up.await;
            }
            _ => {}
        }
        let (number, watch) = (queue.begun.fetch_add(1, SeqCst) + 1, StoreWatch::nested());
        queue.watch.lock().clone_from(&watch);
        let answer = StoreWatch::over(Some(watch), look_up).await;
        *last = LastLookup { number, answer: answer.as_ref().ok().cloned() };
        answer
    }

    fn queue_of(&self, identity: u128) -> Arc<LookupQueue<T>> {
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&identity).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(identity, Arc::downgrade(&queue));
        queue
    }
}

impl<T> LookupQueue<T> {
    /// Waits until no lookup is under way. `None` if the one that is has stopped getting answers.
    async fn wait_for_turn(&self) -> Option<MutexGuard<'_, LastLookup<T>>> {
        if let Ok(last) = self.last.try_lock() {
            return Some(last);
        }
        let progress = || (self.begun.load(SeqCst), self.watch.lock().pulses());
        let mut turn = pin!(self.last.lock());
        loop {
            let before = progress();
            match timeout(MAX_SHARED_SILENCE, &mut turn).await {
                Ok(last) => return Some(last),
                Err(_) if progress() == before => return None,
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending};
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::Version;

    const LOOKUP_TIME: Duration = Duration::from_millis(100);

    /// Has callers arrive after these milliseconds, at an object whose version is the time at which it
    /// is looked at. Returns the version that each gets.
    async fn versions_seen(arrivals_ms: impl Iterator<Item = u64>) -> Vec<u64> {
        let (lookups, start) = (&SharedLookups::default(), Instant::now());
        let call = |arrival_ms| async move {
            sleep(Duration::from_millis(arrival_ms)).await;
            let look_up = async {
                let version = Version(start.elapsed().as_millis() as u64);
                sleep(LOOKUP_TIME).await;
                Ok(vec![version])
            };
            lookups.share(1, look_up).await.unwrap()[0].0
        };
        join_all(arrivals_ms.map(call)).await
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_lookup_that_begins_after_their_calls() {
        let seen = versions_seen([0, 0, 0, 1, 50, 99, 101, 500].into_iter()).await;
        assert_eq!(seen, [0, 0, 0, 100, 100, 100, 200, 500]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lookup_that_hangs_holds_up_the_others_only_briefly() {
        let (lookups, start) = (SharedLookups::default(), Instant::now());
        tokio::select! {
            biased;
            _ = lookups.share(1, pending()) => unreachable!(),
            own = lookups.share(1, async { Ok(vec![Version(7)]) }) => {
                assert_eq!((own.unwrap(), start.elapsed()), (vec![Version(7)], MAX_SHARED_SILENCE));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_lookup_is_taken_over() {
        let lookups = SharedLookups::default();
        let later = async {
            sleep(LOOKUP_TIME / 2).await;
            lookups.share(1, async { Ok(vec![Version(7)]) }).await
        };
        let start = Instant::now();
        let (_, own) = tokio::join!(timeout(LOOKUP_TIME, lookups.share(1, pending())), later);
        assert_eq!((own.unwrap(), start.elapsed()), (vec![Version(7)], LOOKUP_TIME));
    }
}
