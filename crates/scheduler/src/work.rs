//! How much work a job has left, as the queue sees it (journal 084).
//!
//! The unit is a byte of the main job's input. A job's plan gives an estimate of all that it costs.
//! No plan shows a slow codec or a slow DEST, so a job that has used far more of the cores than its
//! estimate allows is judged by what it has used.

use std::collections::VecDeque;

use gridshift_reuse::ResultDescription;

use crate::{Job, attempts::RunningAttempt, job::JobEstimate};

/// The share of a sub-shuffle's work that counts as done once it is read. Finishing its tiles is
/// the rest, so a long job does not pass short ones while it does that.
const READING_SHARE: f64 = 0.75;
/// A job's use counts only beyond this many times the usual, so that equal jobs keep their order.
const TOLERANCE: f64 = 4.0;
/// Starting attempts and opening DEST may take this long, which says nothing about a job's size.
const SET_UP_CORE_S: f64 = 1.0;
/// The usual speed is the median of this many jobs.
const REMEMBERED_JOBS: usize = 15;
/// The speed that is assumed of a core until a job has ended: a tenth of a real core's.
const INITIAL_BYTES_PER_CORE_S: f64 = 40e6;
/// A job that shows no progress is taken to have done this share of one sub-shuffle.
const MIN_PROGRESS: f64 = 0.1;
/// A sub-shuffle waits for another job's attempt at most this many times as long as it would take
/// alone. Running beside that attempt would slow them both.
const MAX_AWAITED_FACTOR: f64 = 2.0;
/// What decoding an element costs the cores, over what shuffling and reducing it costs.
const DECODING_COST: f64 = 0.2;

/// The share of a sub-shuffle's work that is left once this share of its input is `read`.
pub(crate) fn share_left(read: f64) -> f64 {
    1.0 - READING_SHARE * read
}

/// Corrects the jobs' estimates by what they have used.
#[derive(Default)]
pub(crate) struct WorkMeter {
    /// The work that each of the last jobs did in a core second, oldest first.
    speeds: VecDeque<f64>,
    median_speed: Option<f64>,
}

impl WorkMeter {
    /// The work that `job` has left, if its running sub-shuffles have `read` so many between them.
    pub fn remaining_bytes(&self, job: &Job, read: f64) -> f64 {
        let under_way = READING_SHARE * read;
        let speed = self.median_speed.unwrap_or(INITIAL_BYTES_PER_CORE_S);
        let used_bytes = (job.busy_core_s() - SET_UP_CORE_S) * speed / TOLERANCE;
        let done = (job.computed() as f64 + under_way).max(MIN_PROGRESS);
        let sub_shuffle_bytes = job.estimate().work_bytes.max(used_bytes / done);
        (job.uncommitted() as f64 - under_way) * sub_shuffle_bytes
    }

    /// Learns from `job`, if it has computed all of its sub-shuffles.
    pub fn on_ended(&mut self, job: &Job) {
        let work_bytes = job.computed() as f64 * job.estimate().work_bytes;
        if job.uncommitted() > 0 || work_bytes == 0.0 || job.busy_core_s() == 0.0 {
            return;
        }
        if self.speeds.len() == REMEMBERED_JOBS {
            self.speeds.pop_front();
        }
        self.speeds.push_back(work_bytes / job.busy_core_s());
        let mut speeds = Vec::from(self.speeds.clone());
        speeds.sort_by(f64::total_cmp);
        self.median_speed = Some(speeds[speeds.len() / 2]);
    }
}

/// Whether a sub-shuffle with the result `wanted`, in a job with this `estimate`, should wait for the
/// `running` attempt that will contain that. It should not if it is much faster alone.
pub(crate) fn is_worth_awaiting(
    running: &RunningAttempt,
    estimate: &JobEstimate,
    wanted: &ResultDescription,
) -> bool {
    let (other, progress) = (&running.attempt.task.sub_shuffle, &running.progress);
    let left = 1.0 - progress.done;
    let (theirs, ours) = (other.decoded_elements() as f64, wanted.decoded_elements() as f64);
    // Until an attempt has shown otherwise, its store is taken to be its limit. The operator has said
    // the same of a declared archive.
    if running.is_precomputing()
        || progress.is_store_bound
        || progress.done == 0.0 && estimate.store.is_some()
    {
        return left * theirs <= MAX_AWAITED_FACTOR * ours;
    }
    left * (DECODING_COST * theirs + other.elements() as f64)
        <= MAX_AWAITED_FACTOR * (DECODING_COST * ours + estimate.elements)
}
