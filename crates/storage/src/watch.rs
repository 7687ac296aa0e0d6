//! A watchdog timer for requests to stores and disks, which tells a slow one from a silent one
//! (journal 380).
//!
//! ```text
//!   requests   ├─ bytes ─ bytes ─ done ┤     ├──────── fails ┤ ├────────────
//!   silence    0       0       0      0      0 ···········► 30 ···········► 55
//! ```
//!
//! Silence is the time in which requests were under way, and none moved a byte. A wait for a turn or
//! for memory is no request, and so does not count. Retries add up, in whichever layer they are made.
//!
//! A watch only measures, and cancels nothing: a read of a file cannot be cancelled. Like a `tracing`
//! span, it is found through the task or the thread that makes the request.

use std::{collections::BTreeMap, fmt::Display, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A watch is read every second or so. A longer gap than this is a pause of the process itself, which
/// says nothing about the store.
const MAX_COUNTED_GAP: Duration = Duration::from_secs(5);

tokio::task_local! {
    static CURRENT: Option<StoreWatch>;
}

/// Measures for how long the requests that are made under it have had no answer.
#[derive(Clone, Default)]
pub struct StoreWatch {
    state: Arc<Mutex<WatchState>>,
    /// The watch that this one was made under, which hears of its answers too.
    outer: Option<Arc<Self>>,
}

#[derive(Default)]
struct WatchState {
    /// The objects of the requests that are under way, oldest first.
    requests: BTreeMap<u64, String>,
    requests_made: u64,
    counted_at: Option<Instant>,
    /// The silence since a byte last moved, or a request last failed.
    quiet: Duration,
    /// The silences that ended in failures, since a request last succeeded. Moving bytes does not
    /// clear this, since a retry may move the same bytes again and stall in the same place.
    failed: Duration,
    /// How often bytes have moved.
    pulses: u64,
    /// How many reads of objects or files have arrived. One that is under way counts in part.
    reads: f64,
}

/// For how long some requests have had no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// The time that they have waited in vain, including tries that have failed.
    pub duration: Duration,
    /// The object of the oldest request that is under way. `None` between two tries.
    pub awaited: Option<String>,
}

/// A request that is under way. Dropping it says nothing about the store.
pub struct WatchedRequest(Option<(StoreWatch, u64)>);

impl StoreWatch {
    /// The watch of this task or thread, if it has one.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Clone::clone).ok().flatten()
    }

    /// A watch that counts the [pulses](pulse) of one request, and passes them on to the current one.
    pub(crate) fn nested() -> Self {
        Self { state: Arc::default(), outer: Self::current().map(Arc::new) }
    }

    /// A watch that counts the [reads](Self::reads) of some of this one's requests.
    #[must_use]
    pub fn child(&self) -> Self {
        Self { state: Arc::default(), outer: Some(Arc::new(self.clone())) }
    }

    /// Awaits `work` under `watch`. Tasks and threads that it starts are not under it.
    pub fn over<F: Future>(watch: Option<Self>, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(watch, work)
    }

    /// Runs `work`, which may block, under `watch`.
    pub fn over_blocking<T>(watch: Option<Self>, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(watch, work)
    }

    /// The silence so far.
    pub fn silence(&self) -> Silence {
        let state = self.counted();
        let awaited = state.requests.values().next().cloned();
        Silence { duration: state.failed + state.quiet, awaited }
    }

    /// How many requests are under way.
    pub fn requests(&self) -> usize {
        self.state.lock().requests.len()
    }

    /// How many reads have arrived. One that is under way counts in part, so that a job shows progress
    /// however slow its store is.
    pub fn reads(&self) -> f64 {
        self.state.lock().reads
    }

    /// Tells the current watch that this `share` of a read has arrived.
    pub fn count_read(share: f64) {
        let count = |watch: &Self| watch.state.lock().reads += share;
        CURRENT.try_with(|watch| watch.iter().flat_map(Self::and_outer).for_each(count)).ok();
    }

    /// How often bytes have moved.
    pub(crate) fn pulses(&self) -> u64 {
        self.state.lock().pulses
    }

    /// Records that bytes have moved.
    pub(crate) fn pulse(&self) {
        for watch in self.and_outer() {
            let mut state = watch.counted();
            (state.quiet, state.pulses) = (Duration::ZERO, state.pulses + 1);
        }
    }

    fn and_outer(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |watch| watch.outer.as_deref())
    }

    /// Locks the state, and brings it up to date.
    fn counted(&self) -> MutexGuard<'_, WatchState> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if let Some(last) = state.counted_at.replace(now).filter(|_| !state.requests.is_empty()) {
            state.quiet += (now - last).min(MAX_COUNTED_GAP);
        }
        state
    }
}

/// Tells the current watch that bytes have moved.
pub(crate) fn pulse() {
    CURRENT.try_with(|watch| watch.as_ref().map(StoreWatch::pulse)).ok();
}

impl WatchedRequest {
    /// Begins a request for `object` under the current watch.
    pub fn begin(object: impl Display) -> Self {
        let outermost = StoreWatch::current().and_then(|watch| watch.and_outer().last().cloned());
        Self(outermost.map(|watch| {
            // All of a job's threads take this lock for each file, so nothing slow is done under it.
            let object = object.to_string();
            let mut state = watch.counted();
            state.requests_made += 1;
            let number = state.requests_made;
            state.requests.insert(number, object);
            drop(state);
            (watch, number)
        }))
    }

    /// Ends the request. It `is_answered` if it has all that it asked for, or knows that there is none.
    pub fn end(mut self, is_answered: bool) {
        let Some((watch, number)) = self.0.take() else { return };
        let mut state = watch.counted();
        state.requests.remove(&number);
        let quiet = std::mem::take(&mut state.quiet);
        state.failed = if is_answered { Duration::ZERO } else { state.failed + quiet };
    }

    /// Ends the request with its `outcome`, and returns that.
    pub(crate) fn end_with<T>(self, outcome: object_store::Result<T>) -> object_store::Result<T> {
        self.end(matches!(outcome, Ok(_) | Err(object_store::Error::NotFound { .. })));
        outcome
    }

    /// Goes on with the request if its first step has this `outcome`, and otherwise ends it.
    pub(crate) fn end_unless_ok<T>(
        self,
        outcome: object_store::Result<T>,
    ) -> object_store::Result<(T, Self)> {
        match outcome {
            Ok(value) => Ok((value, self)),
            Err(error) => self.end_with(Err(error)),
        }
    }
}

impl Drop for WatchedRequest {
    fn drop(&mut self) {
        if let Some((watch, number)) = &self.0 {
            watch.counted().requests.remove(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The seconds of silence after so many more, in which the watch is read every second.
    async fn silence_after(seconds: u64) -> u64 {
        let watch = StoreWatch::current().unwrap();
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
            watch.silence();
        }
        watch.silence().duration.as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn only_time_in_which_a_request_waits_and_no_byte_moves_is_silence() {
        let checks = async {
            assert_eq!(silence_after(100).await, 0);
            let request = WatchedRequest::begin("chunk");
            assert_eq!(silence_after(20).await, 20);
            pulse();
            assert_eq!(silence_after(20).await, 20);
            sleep(Duration::from_hours(1)).await;
            assert_eq!(silence_after(0).await, 25, "the process was paused");
            request.end(true);
            assert_eq!(silence_after(100).await, 0);
        };
        StoreWatch::over(Some(StoreWatch::default()), checks).await;
    }

    #[tokio::test(start_paused = true)]
    async fn tries_that_stall_halfway_add_up() {
        let checks = async {
            for tries in 1..=3 {
                let request = WatchedRequest::begin("chunk");
                pulse();
                assert_eq!(silence_after(30).await, 30 * tries);
                request.end(false);
            }
        };
        StoreWatch::over(Some(StoreWatch::default()), checks).await;
    }
}
