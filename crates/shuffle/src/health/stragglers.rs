//! Telling a slow owner from the slowest one.
//!
//! Delays cannot: any bottleneck gathers the whole queue, however narrowly it is the bottleneck.
//! What can is the time in which a node's readers have nothing else to do. If that is three
//! quarters of all time, they would go up to four times as fast without that owner.
//!
//! That makes a suspect. But where the wire or the owners' cores set the pace, readers are idle
//! whoever is slowest. So a suspect is blamed only if, for the most part, no frame is on its way to
//! anyone else either. Of an owner that has half the others' speed, that is never true.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_runtime::NodeId;
use gridshift_tuning::tuning;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Watches what a node's readers wait for, over all its attempts.
pub(crate) struct StragglerDetector(Mutex<Watch>);

struct Watch {
    window: Duration,
    /// Batches that are being read or packed.
    working: u32,
    /// Unacknowledged frames, by owner.
    awaited: BTreeMap<NodeId, u32>,
    last_change: Instant,
    window_began: Instant,
    /// In this window.
    owners: BTreeMap<NodeId, Traffic>,
    /// In this window, the time spent on nothing but waiting for suspects.
    held_up: Duration,
    /// Who held the node up in the last window, and in the one before that too.
    suspects: BTreeSet<NodeId>,
    culprits: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Traffic {
    sent_bytes: u64,
    /// The time spent on nothing but waiting for this owner, and perhaps for a few others.
    waited: Duration,
}

/// Work, or a frame for an owner, that is under way.
pub(crate) struct UnderWay<'a> {
    stragglers: &'a StragglerDetector,
    owner: Option<NodeId>,
}

impl StragglerDetector {
    pub fn new(window: Duration) -> Self {
        let now = Instant::now();
        Self(Mutex::new(Watch {
            window,
            working: 0,
            awaited: BTreeMap::new(),
            last_change: now,
            window_began: now,
            owners: BTreeMap::new(),
            held_up: Duration::ZERO,
            suspects: BTreeSet::new(),
            culprits: BTreeSet::new(),
        }))
    }

    /// Awaits `work` that a reader does itself.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let _working = self.working();
        work.await
    }

    fn working(&self) -> UnderWay<'_> {
        self.0.lock().advance().working += 1;
        UnderWay { stragglers: self, owner: None }
    }

    pub fn awaiting(&self, owner: NodeId, bytes: u64) -> UnderWay<'_> {
        let mut watch = self.0.lock();
        *watch.advance().awaited.entry(owner).or_default() += 1;
        watch.owners.entry(owner).or_default().sent_bytes += bytes;
        UnderWay { stragglers: self, owner: Some(owner) }
    }

    /// The owners that have held this node up for two windows running.
    pub fn culprits(&self) -> BTreeSet<NodeId> {
        self.0.lock().advance().culprits.clone()
    }
}

impl Watch {
    fn advance(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.last_change, now);
        if self.working == 0 && self.awaited.is_empty() {
            self.window_began +=
                passed.saturating_sub(passed / tuning().gang.straggler_idle_divisor);
        } else if self.working == 0 && self.awaited.len() <= self.owners.len().div_ceil(4) {
            for &owner in self.awaited.keys() {
                self.owners.entry(owner).or_default().waited += passed;
            }
            if self.awaited.keys().all(|owner| self.suspects.contains(owner)) {
                self.held_up += passed;
            }
        }
        if now - self.window_began >= self.window {
            self.close_window(now);
        }
        self
    }

    fn close_window(&mut self, now: Instant) {
        let length = now - std::mem::replace(&mut self.window_began, now);
        let owners = std::mem::take(&mut self.owners);
        let mean_bytes =
            owners.values().map(|seen| seen.sent_bytes).sum::<u64>() / owners.len().max(1) as u64;
        // One that is sent far more than the others, or has no others, may only be busy.
        let is_suspect = |id, &Traffic { sent_bytes, waited }| {
            let share = if self.culprits.contains(id) {
                tuning().gang.straggler_cleared_share
            } else {
                tuning().gang.straggler_blocked_share
            };
            waited > length.mul_f64(share) && owners.len() >= 3 && sent_bytes <= 2 * mean_bytes
        };
        let suspects =
            owners.iter().filter(|(id, seen)| is_suspect(*id, seen)).map(|(&id, _)| id).collect();
        let is_held_up = std::mem::take(&mut self.held_up)
            > length.mul_f64(tuning().gang.straggler_cleared_share);
        self.culprits = if is_held_up { &suspects & &self.suspects } else { BTreeSet::new() };
        self.suspects = suspects;
        // The wait for one owner may outlast a window. The others are not forgotten meanwhile.
        if !self.awaited.is_empty() {
            let recent = owners.into_iter().filter(|(_, seen)| seen.sent_bytes > 0);
            let fade =
                |seen: Traffic| Traffic { sent_bytes: seen.sent_bytes / 2, waited: Duration::ZERO };
            self.owners = recent.map(|(id, seen)| (id, fade(seen))).collect();
        }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        let mut watch = self.stragglers.0.lock();
        let watch = watch.advance();
        match self.owner {
            None => watch.working -= 1,
            Some(owner) => watch.awaited.retain(|&id, frames| {
                *frames -= u32::from(id == owner);
                *frames > 0
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Each batch takes 10 ms of work, and then waits for owner 0 alone.
    async fn held_up(lone_wait_ms: u64, owners: u64) -> StragglerDetector {
        let stragglers = StragglerDetector::new(Duration::from_secs(1));
        for _ in 0..200 {
            let working = stragglers.working();
            let mut frames: Vec<_> =
                (0..owners).map(|id| stragglers.awaiting(NodeId(id), 100)).collect();
            sleep(Duration::from_millis(10)).await;
            frames.truncate(1);
            drop(working);
            sleep(Duration::from_millis(lone_wait_ms)).await;
        }
        stragglers
    }

    async fn culprits(lone_wait_ms: u64, owners: u64) -> Vec<NodeId> {
        held_up(lone_wait_ms, owners).await.culprits().into_iter().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn ten_times_slower_is_blamed_but_twice_is_not_and_neither_is_a_lone_owner() {
        assert_eq!(culprits(90, 4).await, [NodeId(0)]);
        assert_eq!(culprits(10, 4).await, []);
        assert_eq!(culprits(90, 1).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_full_wire_the_slowest_of_many_is_blamed_only_if_it_is_several_times_slower() {
        for (times_slower, is_blamed) in [(2, false), (10, true)] {
            let stragglers = StragglerDetector::new(Duration::from_secs(1));
            for _ in 0..100 {
                let _queued = stragglers.awaiting(NodeId(0), 100);
                let round = sleep(Duration::from_millis(63 * times_slower));
                stragglers.during(sleep(Duration::from_millis(6))).await;
                for owner in 1..64 {
                    let _frame = stragglers.awaiting(NodeId(owner), 100);
                    sleep(Duration::from_millis(1)).await;
                }
                round.await;
            }
            assert_eq!(stragglers.culprits().contains(&NodeId(0)), is_blamed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_between_sub_shuffles_acquits_nobody_but_a_long_rest_does() {
        let stragglers = held_up(90, 4).await;
        sleep(Duration::from_secs(5)).await;
        assert!(stragglers.culprits().contains(&NodeId(0)));
        sleep(Duration::from_mins(1)).await;
        assert!(stragglers.culprits().is_empty());
    }
}
