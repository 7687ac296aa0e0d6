//! A member's busy time: how long it has had work of its own in hand, and did not wait for peers.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Work that keeps a member busy.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// Computing, spilling, or waiting for the node's cores or for the store.
    Task,
    /// Receiving a frame from this reader. A reader with a slow link keeps every owner receiving,
    /// so the time spent on one frame alone does not count for the reader that took most of it.
    Arrival(u64),
}

/// A stopwatch that runs while any work is in hand. Overlapping work counts once.
#[derive(Default)]
pub(crate) struct BusyClock(Mutex<ClockState>);

#[derive(Default)]
struct ClockState {
    tasks: i32,
    arrivals: i32,
    /// The XOR of the readers of all arriving frames, which is the reader of a lone one.
    arriving_from: u64,
    changed_at: Option<Instant>,
    total: Duration,
    /// For each reader, the time in which a frame of that reader was the only work.
    lone_arrivals: BTreeMap<u64, Duration>,
}

impl ClockState {
    /// Accounts for the time since the last change.
    fn advance(&mut self) {
        let now = Instant::now();
        let passed = now - self.changed_at.replace(now).unwrap_or(now);
        if self.tasks > 0 || self.arrivals > 1 {
            self.total += passed;
        } else if self.arrivals == 1 {
            *self.lone_arrivals.entry(self.arriving_from).or_default() += passed;
        }
    }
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
        let mut state = self.0.lock();
        state.advance();
        let lone = state.lone_arrivals.values().copied();
        let slowest_reader = lone.clone().max().unwrap_or_default();
        state.total + lone.sum::<Duration>().saturating_sub(slowest_reader)
    }

    /// The time that [`Self::elapsed`] leaves out: that of the slowest reader's lone frames.
    pub fn receiving_alone(&self) -> Duration {
        let mut state = self.0.lock();
        state.advance();
        state.lone_arrivals.values().copied().max().unwrap_or_default()
    }

    fn count(&self, work: Work, change: i32) {
        let mut state = self.0.lock();
        state.advance();
        match work {
            Work::Task => state.tasks += change,
            Work::Arrival(reader) => {
                state.arrivals += change;
                state.arriving_from ^= reader;
            }
        }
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
    async fn overlapping_work_counts_once_and_one_reader_s_lone_frames_not_at_all() {
        let (clock, second) = (BusyClock::default(), Duration::from_secs(1));
        let _lone = clock.begin(Work::Arrival(1));
        advance(second).await;
        let task = clock.begin(Work::Task);
        advance(second).await;
        let arrival = clock.begin(Work::Arrival(2));
        advance(second).await;
        drop(task);
        advance(second).await;
        assert_eq!((clock.elapsed(), clock.receiving_alone()), (3 * second, second));
        drop(arrival);
        advance(second).await;
        assert_eq!((clock.elapsed(), clock.receiving_alone()), (3 * second, 2 * second));
    }

    #[tokio::test(start_paused = true)]
    async fn lone_frames_count_for_all_but_the_slowest_reader() {
        let clock = BusyClock::default();
        for (reader, seconds) in [(1, 2), (2, 3), (3, 4), (2, 3)] {
            let _arriving = clock.begin(Work::Arrival(reader));
            advance(Duration::from_secs(seconds)).await;
        }
        assert_eq!(clock.elapsed(), Duration::from_secs(6));
    }
}
