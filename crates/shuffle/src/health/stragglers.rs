//! Straggler detection at the readers: telling a slow owner from one that is merely the slowest
//! (journal 023 and 033).
//!
//! Latency cannot tell them apart, because the whole queue gathers at any bottleneck, however
//! slight. So this measures the time in which a node's readers are blocked on one owner and have
//! nothing else to do. If that is three quarters of all time, they would be up to four times as fast
//! without that owner, which makes it a *suspect*.
//!
//! But where the network or the owners' cores set the pace, readers are idle whoever is slowest. So
//! a suspect is a *straggler* only if, most of the time, no frame is on its way to anyone else. That
//! is never true of an owner with half the others' speed.
//!
//! All this is measured in windows of time, which must span several frames. If even the median owner
//! is slow to acknowledge one, chance decides who is last, so the window is lengthened (journal 068).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_runtime::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// An owner is a suspected straggler if a node's readers are blocked on it for this share of the
/// time. Without it they would be up to four times as fast (journal 022).
const STRAGGLER_BLOCKED_SHARE: f64 = 0.75;
/// A straggler is cleared only below this share, for hysteresis. Readers must also wait for nobody
/// but suspects for this share of the time (journal 033).
const STRAGGLER_CLEARED_SHARE: f64 = 0.5;
/// A window of straggler detection is at least this many times as long as the median owner takes to
/// acknowledge a frame (journal 068).
const STRAGGLER_WINDOW_LATENCIES: u32 = 2;
/// Idle time is divided by this in straggler detection, so that a pause between sub-shuffles clears
/// nobody, but a long rest does.
const STRAGGLER_IDLE_DIVISOR: u32 = 32;

/// Measures which owners a node's readers wait for, over all of its attempts.
pub(crate) struct StragglerDetector(Mutex<DetectorState>);

struct DetectorState {
    min_window: Duration,
    /// The length of the current window.
    window: Duration,
    /// How many batches are being read or turned into blocks.
    working: u32,
    /// How many frames each owner has not acknowledged.
    unacknowledged: BTreeMap<NodeId, u32>,
    last_change: Instant,
    window_began: Instant,
    /// The traffic to each owner in the current window.
    owners: BTreeMap<NodeId, OwnerTraffic>,
    /// The time in the current window that was spent on nothing but waiting for suspects.
    blocked: Duration,
    /// The owners that blocked this node in the last window.
    suspects: BTreeSet<NodeId>,
    /// The owners that blocked this node in each of the last two windows.
    stragglers: BTreeSet<NodeId>,
}

#[derive(Default)]
struct OwnerTraffic {
    sent_bytes: u64,
    /// The time spent on nothing but waiting for this owner, and perhaps for a few others.
    waited: Duration,
    /// The longest that it took to acknowledge a frame.
    max_latency: Duration,
}

/// Counts a reader's work, or an unacknowledged frame for `owner`, until it is dropped.
pub(crate) struct ActivityGuard<'a> {
    detector: &'a StragglerDetector,
    owner: Option<NodeId>,
    began: Instant,
}

impl StragglerDetector {
    pub fn new(window: Duration) -> Self {
        let now = Instant::now();
        Self(Mutex::new(DetectorState {
            min_window: window,
            window,
            working: 0,
            unacknowledged: BTreeMap::new(),
            last_change: now,
            window_began: now,
            owners: BTreeMap::new(),
            blocked: Duration::ZERO,
            suspects: BTreeSet::new(),
            stragglers: BTreeSet::new(),
        }))
    }

    /// Awaits `work` that a reader does itself.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let _working = self.working();
        work.await
    }

    fn working(&self) -> ActivityGuard<'_> {
        self.0.lock().advance().working += 1;
        ActivityGuard { detector: self, owner: None, began: Instant::now() }
    }

    /// Counts a frame of `bytes` as unacknowledged by `owner`, until the guard is dropped.
    pub fn awaiting(&self, owner: NodeId, bytes: u64) -> ActivityGuard<'_> {
        let mut state = self.0.lock();
        *state.advance().unacknowledged.entry(owner).or_default() += 1;
        state.owners.entry(owner).or_default().sent_bytes += bytes;
        ActivityGuard { detector: self, owner: Some(owner), began: Instant::now() }
    }

    /// The owners that have blocked this node for two windows in a row.
    pub fn stragglers(&self) -> BTreeSet<NodeId> {
        self.0.lock().advance().stragglers.clone()
    }
}

impl DetectorState {
    /// Accounts for the time since the last change, and closes the window if it is over.
    fn advance(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.last_change, now);
        if self.working == 0 && self.unacknowledged.is_empty() {
            self.window_began += passed.saturating_sub(passed / STRAGGLER_IDLE_DIVISOR);
        } else if self.working == 0 && self.unacknowledged.len() <= self.owners.len().div_ceil(4) {
            for &owner in self.unacknowledged.keys() {
                self.owners.entry(owner).or_default().waited += passed;
            }
            if self.unacknowledged.keys().all(|owner| self.suspects.contains(owner)) {
                self.blocked += passed;
            }
        }
        if now - self.window_began >= self.window {
            let latency = self.median_latency() * STRAGGLER_WINDOW_LATENCIES;
            self.window = self.window.max(latency);
        }
        if now - self.window_began >= self.window {
            self.close_window(now);
            self.window = self.min_window;
        }
        self
    }

    /// The lower median of the owners' latencies, which one slow owner cannot raise.
    fn median_latency(&self) -> Duration {
        let mut latencies: Vec<_> = self.owners.values().map(|seen| seen.max_latency).collect();
        latencies.sort_unstable();
        latencies.get(latencies.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    fn close_window(&mut self, now: Instant) {
        let length = now - std::mem::replace(&mut self.window_began, now);
        let owners = std::mem::take(&mut self.owners);
        let mean_bytes =
            owners.values().map(|seen| seen.sent_bytes).sum::<u64>() / owners.len().max(1) as u64;
        // An owner that is sent far more than the others, or that has too few peers, may only be
        // busy.
        let is_suspect = |id, &OwnerTraffic { sent_bytes, waited, .. }| {
            let share = if self.stragglers.contains(id) {
                STRAGGLER_CLEARED_SHARE
            } else {
                STRAGGLER_BLOCKED_SHARE
            };
            waited > length.mul_f64(share) && owners.len() >= 3 && sent_bytes <= 2 * mean_bytes
        };
        let suspects =
            owners.iter().filter(|(id, seen)| is_suspect(*id, seen)).map(|(&id, _)| id).collect();
        let is_blocked =
            std::mem::take(&mut self.blocked) > length.mul_f64(STRAGGLER_CLEARED_SHARE);
        self.stragglers = if is_blocked { &suspects & &self.suspects } else { BTreeSet::new() };
        self.suspects = suspects;
        // The wait for one owner may outlast a window, so keep a decaying record of the others.
        if !self.unacknowledged.is_empty() {
            let recent = owners.into_iter().filter(|(_, seen)| seen.sent_bytes > 0);
            let decay = |seen: OwnerTraffic| OwnerTraffic {
                sent_bytes: seen.sent_bytes / 2,
                waited: Duration::ZERO,
                max_latency: seen.max_latency / 2,
            };
            self.owners = recent.map(|(id, seen)| (id, decay(seen))).collect();
        }
    }
}

impl Drop for ActivityGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.detector.0.lock();
        let state = state.advance();
        let Some(owner) = self.owner else { return state.working -= 1 };
        state.unacknowledged.retain(|&id, frames| {
            *frames -= u32::from(id == owner);
            *frames > 0
        });
        if let Some(seen) = state.owners.get_mut(&owner) {
            seen.max_latency = seen.max_latency.max(self.began.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Each batch takes 10 ms of work, and then waits for owner 0 alone.
    async fn blocked(lone_wait_ms: u64, owners: u64) -> StragglerDetector {
        let detector = StragglerDetector::new(Duration::from_secs(1));
        for _ in 0..200 {
            let working = detector.working();
            let mut frames: Vec<_> =
                (0..owners).map(|id| detector.awaiting(NodeId(id), 100)).collect();
            sleep(Duration::from_millis(10)).await;
            frames.truncate(1);
            drop(working);
            sleep(Duration::from_millis(lone_wait_ms)).await;
        }
        detector
    }

    async fn stragglers(lone_wait_ms: u64, owners: u64) -> Vec<NodeId> {
        blocked(lone_wait_ms, owners).await.stragglers().into_iter().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn ten_times_slower_is_a_straggler_but_twice_is_not_and_neither_is_a_lone_owner() {
        assert_eq!(stragglers(90, 4).await, [NodeId(0)]);
        assert_eq!(stragglers(10, 4).await, []);
        assert_eq!(stragglers(90, 1).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_full_network_the_slowest_of_many_is_a_straggler_only_if_several_times_slower() {
        for (times_slower, is_straggler) in [(2, false), (10, true)] {
            let detector = StragglerDetector::new(Duration::from_secs(1));
            for _ in 0..100 {
                let _queued = detector.awaiting(NodeId(0), 100);
                let round = sleep(Duration::from_millis(63 * times_slower));
                detector.during(sleep(Duration::from_millis(6))).await;
                for owner in 1..64 {
                    let _frame = detector.awaiting(NodeId(owner), 100);
                    sleep(Duration::from_millis(1)).await;
                }
                round.await;
            }
            assert_eq!(detector.stragglers().contains(&NodeId(0)), is_straggler);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_owner_is_judged_against_the_others_even_if_each_frame_outlasts_a_window() {
        for (times_slower, is_straggler) in [(2, false), (10, true)] {
            let detector = StragglerDetector::new(Duration::from_secs(1));
            let mut was_straggler = false;
            for _ in 0..5 {
                let mut frames: Vec<_> =
                    (0..3).map(|id| detector.awaiting(NodeId(id), 100)).collect();
                for tick in 1..=40 * times_slower {
                    sleep(Duration::from_millis(100)).await;
                    frames.truncate(if tick < 40 { 3 } else { 1 });
                    was_straggler |= detector.stragglers().contains(&NodeId(0));
                }
            }
            assert_eq!(was_straggler, is_straggler);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_between_sub_shuffles_clears_no_straggler_but_a_long_rest_does() {
        let detector = blocked(90, 4).await;
        sleep(Duration::from_secs(5)).await;
        assert!(detector.stragglers().contains(&NodeId(0)));
        sleep(Duration::from_mins(1)).await;
        assert!(detector.stragglers().is_empty());
    }
}
