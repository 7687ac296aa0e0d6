//! A member's busy time: how long it has had work of its own in hand, and did not wait for peers.
//!
//! A frame that takes long to arrive may be held up by either end of its link. Only while frames of
//! several readers are arriving is the owner's end the one that they have in common. The time of a lone
//! frame is [measured by its reader](super::LinkClocks).

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Work that keeps a member busy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Work {
    /// Computing, spilling, or waiting for the node's cores or for the store.
    Task,
    /// Receiving a frame.
    Arrival { reader: u64 },
}

/// A stopwatch that runs while any work is in hand. Overlapping work counts once.
#[derive(Default)]
pub(crate) struct BusyClock(Mutex<ClockState>);

#[derive(Default)]
struct ClockState {
    /// How much there is of each kind of work, if there is any.
    in_hand: BTreeMap<Work, u32>,
    changed_at: Option<Instant>,
    elapsed: Duration,
}

impl ClockState {
    /// Accounts for the time since the last change.
    fn advance(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now - self.changed_at.replace(now).unwrap_or(now);
        if self.in_hand.len() > 1 || self.in_hand.contains_key(&Work::Task) {
            self.elapsed += passed;
        }
        self
    }
}

/// Counts work as in hand until it is dropped.
pub(crate) struct BusyGuard<'a> {
    clock: &'a BusyClock,
    work: Work,
}

impl BusyClock {
    pub fn begin(&self, work: Work) -> BusyGuard<'_> {
        *self.0.lock().advance().in_hand.entry(work).or_default() += 1;
        BusyGuard { clock: self, work }
    }

    /// The busy time so far.
    pub fn elapsed(&self) -> Duration {
        self.0.lock().advance().elapsed
    }
}

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.clock.0.lock();
        match state.advance().in_hand.get_mut(&self.work) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(state.in_hand.remove(&self.work)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn overlapping_work_counts_once() {
        let clock = BusyClock::default();
        let task = clock.begin(Work::Task);
        advance(SECOND).await;
        let arrivals = [1, 2].map(|reader| clock.begin(Work::Arrival { reader }));
        advance(SECOND).await;
        drop(task);
        advance(SECOND).await;
        drop(arrivals);
        advance(SECOND).await;
        assert_eq!(clock.elapsed(), 3 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_with_a_slow_link_does_not_make_its_owner_look_busy() {
        let clock = BusyClock::default();
        let _slow = [1, 1].map(|reader| clock.begin(Work::Arrival { reader }));
        advance(10 * SECOND).await;
        let fast = clock.begin(Work::Arrival { reader: 2 });
        advance(SECOND).await;
        drop(fast);
        advance(10 * SECOND).await;
        assert_eq!(clock.elapsed(), SECOND);
    }
}
