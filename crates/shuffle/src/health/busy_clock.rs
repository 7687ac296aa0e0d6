//! A member's busy time: how long it has had work of its own in hand, and did not wait for peers.
//!
//! A frame that takes long to arrive may be held up by either end of its link. But an owner with a
//! slow link receives slowly from every reader, and a healthy owner only from the slow reader. So
//! each reader's frames count for no longer than they would have taken the median reader. The rest
//! of their time is that reader's, and the leader adds it to that reader's account (journal 080).

use std::{collections::BTreeMap, time::Duration};

use gridshift_runtime::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Work that keeps a member busy.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// Computing, spilling, or waiting for the node's cores or for the store.
    Task,
    /// Receiving a frame.
    Arrival { reader: u64, bytes: u64 },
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
    /// The time with a task in hand, or with several frames arriving.
    working: Duration,
    /// The time that has been counted for lone frames. It never falls, so the clock never runs back.
    receiving: Duration,
    readers: BTreeMap<u64, ReaderArrivals>,
}

/// What an owner has received from one reader.
#[derive(Default)]
struct ReaderArrivals {
    bytes: u64,
    /// The time that those bytes took to arrive.
    took: Duration,
    /// The time in which a frame of this reader was the owner's only work.
    alone: Duration,
}

impl ClockState {
    /// Accounts for the time since the last change, and then for a `change` in the amount of `work`.
    fn count(&mut self, work: Work, change: i32) {
        let now = Instant::now();
        let passed = now - self.changed_at.replace(now).unwrap_or(now);
        if self.tasks > 0 || self.arrivals > 1 {
            self.working += passed;
        } else if self.arrivals == 1 {
            self.readers.entry(self.arriving_from).or_default().alone += passed;
        }
        match work {
            Work::Task => self.tasks += change,
            Work::Arrival { reader, .. } => {
                self.arrivals += change;
                self.arriving_from ^= reader;
            }
        }
    }

    /// Splits the time of each reader's lone frames into the owner's part and the reader's part.
    fn split_lone_times(&self) -> impl Iterator<Item = (u64, Duration, Duration)> {
        let readers = || self.readers.iter().filter(|(_, from)| from.bytes > 0);
        let mut seconds_per_byte: Vec<_> =
            readers().map(|(_, from)| from.took.as_secs_f64() / from.bytes as f64).collect();
        seconds_per_byte.sort_by(f64::total_cmp);
        readers().map(move |(&reader, from)| {
            let median = seconds_per_byte[(seconds_per_byte.len() - 1) / 2];
            let usual = Duration::from_secs_f64(median * from.bytes as f64);
            (reader, from.alone.min(usual), from.alone.saturating_sub(usual))
        })
    }
}

/// Counts work as in hand until it is dropped.
pub(crate) struct BusyGuard<'a> {
    clock: &'a BusyClock,
    work: Work,
    began: Instant,
}

impl BusyClock {
    pub fn begin(&self, work: Work) -> BusyGuard<'_> {
        self.0.lock().count(work, 1);
        BusyGuard { clock: self, work, began: Instant::now() }
    }

    /// The busy time so far.
    pub fn elapsed(&self) -> Duration {
        let mut state = self.0.lock();
        state.count(Work::Task, 0);
        let receiving = state.split_lone_times().map(|(_, owners_part, _)| owners_part).sum();
        state.receiving = state.receiving.max(receiving);
        state.working + state.receiving
    }

    /// The reader whose slow frames have kept this owner waiting longest, and for how long.
    pub fn slowest_reader(&self) -> Option<(NodeId, Duration)> {
        let state = self.0.lock();
        let waits = state.split_lone_times().map(|(reader, _, waited)| (NodeId(reader), waited));
        waits.filter(|(_, waited)| !waited.is_zero()).max_by_key(|&(_, waited)| waited)
    }
}

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.clock.0.lock();
        state.count(self.work, -1);
        if let Work::Arrival { reader, bytes } = self.work {
            let arrivals = state.readers.entry(reader).or_default();
            arrivals.bytes += bytes;
            arrivals.took += self.began.elapsed();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The clock of an owner that received these frames, one after another. Each frame is given as
    /// its reader, its bytes and the seconds that it took.
    async fn after_frames(frames: &[(u64, u64, u64)]) -> BusyClock {
        let clock = BusyClock::default();
        for &(reader, bytes, seconds) in frames {
            let _arriving = clock.begin(Work::Arrival { reader, bytes });
            advance(Duration::from_secs(seconds)).await;
        }
        clock
    }

    #[tokio::test(start_paused = true)]
    async fn overlapping_work_counts_once() {
        let (clock, second) = (BusyClock::default(), Duration::from_secs(1));
        let task = clock.begin(Work::Task);
        advance(second).await;
        let arrivals = [1, 2].map(|reader| clock.begin(Work::Arrival { reader, bytes: 1 }));
        advance(second).await;
        drop(task);
        advance(second).await;
        drop(arrivals);
        advance(second).await;
        assert_eq!(clock.elapsed(), 3 * second);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_with_a_slow_link_does_not_make_its_owner_look_busy() {
        let clock = after_frames(&[(1, 4, 1), (2, 4, 10), (2, 4, 10)]).await;
        assert_eq!(clock.elapsed().as_secs(), 3);
        assert_eq!(clock.slowest_reader(), Some((NodeId(2), Duration::from_secs(18))));
    }

    #[tokio::test(start_paused = true)]
    async fn an_owner_with_a_slow_link_is_busy_although_one_reader_sends_nearly_everything() {
        let clock = after_frames(&[(1, 1, 2), (2, 8, 16), (2, 8, 16)]).await;
        assert_eq!((clock.elapsed().as_secs(), clock.slowest_reader()), (34, None));
    }
}
