//! A member's busy time: how long it has had work of its own in hand, and did not wait for peers.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Work that keeps a member busy.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// Computing, spilling, or waiting for the node's cores or for the store.
    Task,
    /// Receiving a frame. One alone may only come from a slow reader, so it takes two to count.
    Arrival,
}

/// A stopwatch that runs while any work is in hand. Overlapping work counts once.
#[derive(Default)]
pub(crate) struct BusyClock(Mutex<ClockState>);

#[derive(Default)]
struct ClockState {
    tasks: i32,
    arrivals: i32,
    running_since: Option<Instant>,
    total: Duration,
    /// Since when one arriving frame has been the only work.
    alone_since: Option<Instant>,
    total_alone: Duration,
}

/// Counts work as in hand until it is dropped.
pub(crate) struct BusyGuard<'a>(&'a BusyClock, Work);

impl BusyClock {
    pub fn begin(&self, work: Work) -> BusyGuard<'_> {
        self.count(work, 1);
        BusyGuard(self, work)
    }

    /// The busy time so far.
    pub fn elapsed(&self) -> Duration {
        let state = self.0.lock();
        state.total + state.running_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The time so far in which one arriving frame was the only work.
    pub fn receiving_alone(&self) -> Duration {
        let state = self.0.lock();
        state.total_alone + state.alone_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn count(&self, work: Work, change: i32) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if let Some(since) = state.running_since {
            state.total += now - since;
        }
        if let Some(since) = state.alone_since {
            state.total_alone += now - since;
        }
        match work {
            Work::Task => state.tasks += change,
            Work::Arrival => state.arrivals += change,
        }
        state.running_since = (state.tasks > 0 || state.arrivals > 1).then_some(now);
        state.alone_since = (state.tasks == 0 && state.arrivals == 1).then_some(now);
    }
}

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        self.0.count(self.1, -1);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overlapping_work_counts_once_and_a_lone_arrival_not_at_all() {
        let (clock, second) = (BusyClock::default(), Duration::from_secs(1));
        let _lone = clock.begin(Work::Arrival);
        advance(second).await;
        let task = clock.begin(Work::Task);
        advance(second).await;
        let arrival = clock.begin(Work::Arrival);
        advance(second).await;
        drop(task);
        advance(second).await;
        assert_eq!(clock.elapsed(), 3 * second);
        drop(arrival);
        advance(second).await;
        assert_eq!(clock.elapsed(), 3 * second);
        assert_eq!(clock.receiving_alone(), 2 * second);
    }
}
