//! The events of traced jobs, in bounded buffers until their clients fetch them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::Activity;

/// The most events that a node keeps over all its jobs: 640 KiB, and up to four times that in spare
/// queue capacity. It comes out of the headroom in the node's memory budget.
const MAX_EVENTS: usize = 1 << 14;
/// The most events in one [`TracePage`].
const MAX_PAGE_EVENTS: usize = 1 << 12;
/// How long a job's events are kept after it was last active on the node, or last asked for.
const RETENTION_US: u64 = 60_000_000;

/// The row of the timeline that an event belongs in. Events in one row never overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Track {
    /// The node took part in a sub-shuffle. Those that overlap have different numbers.
    SubShuffle(u16),
    /// The thread with this number was busy with this activity.
    Thread(u16, Activity),
    /// At least one wait for this activity was in progress.
    Wait(Activity),
}

/// A span that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceEvent {
    /// The row of the timeline, which also says what happened.
    pub track: Track,
    /// The span's start, on a monotonic clock that starts with the node.
    pub start_us: u64,
    /// The span's end, on the same clock as `start_us`.
    pub end_us: u64,
    /// The label of the sub-shuffle that the span was for.
    pub sub_shuffle: Arc<str>,
}

/// Consecutive events of one job on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracePage {
    /// The node's clock when it answered.
    pub now_us: u64,
    /// The number of the first event. If it is above the one asked for, those between were dropped.
    pub first: u64,
    /// The events, in the order in which they ended.
    pub events: Vec<TraceEvent>,
    /// Whether more events are ready to be fetched.
    pub has_more: bool,
    /// Whether the node still works for the job, and so will have more.
    pub is_running: bool,
}

/// Hands out the lowest number that is not in use, so that a timeline has few rows.
#[derive(Default)]
pub(crate) struct TrackNumbers(Vec<bool>);

impl TrackNumbers {
    pub fn take(&mut self) -> u16 {
        let lane = self.0.iter().position(|&is_taken| !is_taken).unwrap_or(self.0.len());
        self.0.resize(self.0.len().max(lane + 1), false);
        self.0[lane] = true;
        lane as u16
    }

    pub fn release(&mut self, lane: u16) {
        self.0[usize::from(lane)] = false;
    }

    pub fn are_all_free(&self) -> bool {
        !self.0.contains(&true)
    }
}

#[derive(Default)]
pub(crate) struct TraceBuffers {
    jobs: BTreeMap<u64, TraceBuffer>,
    /// The number of events in all buffers together.
    events: usize,
}

struct TraceBuffer {
    user: String,
    /// The number of the oldest event that is kept.
    first: u64,
    events: VecDeque<TraceEvent>,
    used_us: u64,
}

impl TraceBuffer {
    /// Frees up to `count` of the oldest events, and returns how many.
    fn free(&mut self, count: usize) -> usize {
        let count = self.events.drain(..count.min(self.events.len())).count();
        self.first += count as u64;
        if self.events.capacity() > 4 * self.events.len() {
            self.events.shrink_to(2 * self.events.len());
        }
        count
    }
}

impl TraceBuffers {
    pub fn open(&mut self, job: u64, user: &str, now_us: u64) {
        let (user, events) = (user.to_owned(), VecDeque::new());
        self.jobs.entry(job).or_insert(TraceBuffer { user, first: 0, events, used_us: now_us });
    }

    /// Adds an event. If the node has too many, the job with the most loses its oldest, so a client
    /// that fetches nothing cannot displace another client's trace.
    pub fn push(&mut self, job: u64, event: TraceEvent) {
        if self.events >= MAX_EVENTS
            && let Some(fullest) = self.jobs.values_mut().max_by_key(|buffer| buffer.events.len())
        {
            self.events -= fullest.free(1);
        }
        if let Some(buffer) = self.jobs.get_mut(&job) {
            buffer.used_us = event.end_us;
            buffer.events.push_back(event);
            self.events += 1;
        }
    }

    pub fn page(
        &mut self,
        job: u64,
        from: u64,
        now_us: u64,
        is_running: bool,
        may_read: impl Fn(&str) -> bool,
    ) -> TracePage {
        let Some(buffer) = self.jobs.get_mut(&job).filter(|buffer| may_read(&buffer.user)) else {
            return TracePage { now_us, first: from, ..TracePage::default() };
        };
        buffer.used_us = now_us;
        self.events -= buffer.free(from.saturating_sub(buffer.first) as usize);
        let events = buffer.events.iter().take(MAX_PAGE_EVENTS).cloned().collect();
        let has_more = buffer.events.len() > MAX_PAGE_EVENTS;
        TracePage { now_us, first: buffer.first, events, has_more, is_running }
    }

    pub fn trim(&mut self, now_us: u64, is_running: impl Fn(u64) -> bool) {
        self.jobs.retain(|&job, buffer| is_running(job) || now_us - buffer.used_us < RETENTION_US);
        self.events = self.jobs.values().map(|buffer| buffer.events.len()).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_events(counts: &[(u64, &str, usize)]) -> TraceBuffers {
        let mut buffers = TraceBuffers::default();
        let track = Track::SubShuffle(0);
        let event = TraceEvent { track, start_us: 0, end_us: 1, sub_shuffle: "".into() };
        for &(job, user, count) in counts {
            buffers.open(job, user, 0);
            (0..count).for_each(|_| buffers.push(job, event.clone()));
        }
        buffers
    }

    #[test]
    fn a_job_that_overflows_drops_its_own_events_and_says_how_many() {
        let mut buffers = with_events(&[(1, "ada", 10), (2, "bob", MAX_EVENTS)]);
        assert_eq!(buffers.events, MAX_EVENTS);
        let (small, large) =
            (buffers.page(1, 0, 0, false, |_| true), buffers.page(2, 0, 0, false, |_| true));
        assert_eq!((small.first, small.events.len(), small.has_more), (0, 10, false));
        assert_eq!((large.first, large.has_more), (10, true));
    }

    #[test]
    fn events_are_kept_until_they_are_acknowledged_or_old() {
        let mut buffers = with_events(&[(1, "ada", 10)]);
        let mut fetch = |from| buffers.page(1, from, 0, false, |_| true).events.len();
        assert_eq!([fetch(0), fetch(0), fetch(7)], [10, 10, 3]);
        buffers.trim(2 * RETENTION_US, |_| false);
        assert_eq!(buffers.events, 0);
    }

    #[test]
    fn another_user_can_neither_read_nor_free_events() {
        let mut buffers = with_events(&[(1, "ada", 10)]);
        let unknown = buffers.page(9, 5, 0, false, |_| true);
        assert_eq!(buffers.page(1, 5, 0, false, |user| user == "bob"), unknown);
        assert_eq!(buffers.events, 10);
    }
}
