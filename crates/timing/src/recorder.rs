//! One node's open spans and totals, by job.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::{
    Activity, Breakdown, Timer, TracePage,
    attribution::OpenSpans,
    trace::{TraceBuffers, TrackNumbers},
};

/// Records what one node's cores do for each job.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<RecorderState>>);

pub(crate) struct RecorderState {
    cores: u32,
    started: Instant,
    /// Time has been charged up to this many microseconds after `started`.
    pub now_us: u64,
    /// The jobs that have a [`Timer`] on this node.
    pub jobs: BTreeMap<u64, JobSpans>,
    pub traces: TraceBuffers,
}

#[derive(Default)]
pub(crate) struct JobSpans {
    pub open: OpenSpans,
    /// Core seconds that no timer has collected yet.
    pub spent: Breakdown,
    /// Core seconds that timers have collected.
    pub collected: Breakdown,
    /// For each activity, how many waits are going on, and since when there has been one.
    pub waits: [(u32, u64); Activity::ALL.len()],
    pub threads: TrackNumbers,
    pub timers: TrackNumbers,
}

impl Recorder {
    /// Creates a recorder for a node that may keep `cores` cores busy.
    pub fn new(cores: u32) -> Self {
        let (started, jobs, traces) = (Instant::now(), BTreeMap::new(), TraceBuffers::default());
        Self(Arc::new(Mutex::new(RecorderState { cores, started, now_us: 0, jobs, traces })))
    }

    /// Creates a timer for the sub-shuffle of `job` that is called `label`. If the job is
    /// `traced_for` a user, its spans are also kept for that user to fetch.
    pub fn timer(&self, job: u64, label: &str, traced_for: Option<&str>) -> Timer {
        Timer::new(self.clone(), job, label, traced_for)
    }

    /// Returns the events of `job` from number `from` on, and frees the earlier ones. If `may_read`
    /// rejects the job's user, the answer is the same as for an unknown job.
    pub fn trace(&self, job: u64, from: u64, may_read: impl Fn(&str) -> bool) -> TracePage {
        let node = &mut *self.advance();
        node.traces.page(job, from, node.now_us, node.jobs.contains_key(&job), may_read)
    }

    /// Frees the events of jobs that left this node a while ago. Call it every few seconds.
    pub fn trim(&self) {
        let node = &mut *self.advance();
        node.traces.trim(node.now_us, |job| node.jobs.contains_key(&job));
    }

    /// Locks the state, and charges the time that has passed to the spans that were open.
    pub(crate) fn advance(&self) -> MutexGuard<'_, RecorderState> {
        let mut node = self.0.lock();
        let now_us = node.started.elapsed().as_micros() as u64;
        if now_us > node.now_us {
            let (seconds, cores) = ((now_us - node.now_us) as f64 / 1e6, node.cores);
            node.now_us = now_us;
            let held: u32 = node.jobs.values().map(|job| job.open.cores_held()).sum();
            let active = node.jobs.values().filter(|job| job.open.is_active()).count();
            for JobSpans { open, spent, .. } in node.jobs.values_mut() {
                let others_are_active = active > usize::from(open.is_active());
                let others = others_are_active.then(|| held - open.cores_held());
                open.charge(spent, seconds, cores, others);
            }
        }
        node
    }
}
