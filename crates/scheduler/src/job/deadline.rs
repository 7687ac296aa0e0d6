//! A job's one deadline: it fails once it has wasted [`MAX_WASTED_TIME`] since it last got further
//! than ever before (journal 1360).
//!
//! ```text
//!   progress        ╱│                              ╱
//!                 ╱  │    ╱│   ╱│        ╱│       ╱│╱      ← a new high-water mark clears the waste
//!               ╱    │  ╱  │ ╱  │      ╱  │   ╱│╱
//!   wasted            ██████████           ███
//!               restarts that keep nothing     losses that the job outruns
//! ```
//!
//! Time is wasted in two ways: waiting for a [silent store](super::silence), and between two
//! [setbacks](Setback), if the job got no further than before the last few. So the number of a job's
//! losses does not matter, and a job that waits its turn, or does lost work again, has no deadline.
//!
//! The deadline is part of the job's record, so it outlives coordinators. Its clock is the job's age.

use std::time::Duration;

use gridshift_failure::{Failure, FailureKind};
use serde::{Deserialize, Serialize};

/// The rest of the promised three minutes is for finding the queued jobs whose store is gone too, and
/// for closing a DEST that is silent.
pub(crate) const MAX_WASTED_TIME: Duration = Duration::from_secs(110);
/// A job that has given up is not tried again with less time left than a leader needs to give up on DEST.
const MIN_RETRY_TIME: Duration = Duration::from_secs(15);
/// Nodes that go within this time are one setback.
const GROUP_LOSS_TIME: Duration = Duration::from_secs(2);
/// A job is gaining if it has got further than between any of its last so many setbacks.
const COMPARED_SETBACKS: usize = 4;
/// After a setback, a job's gains are saved at this interval, so that the next coordinator does not take
/// the same progress for new. The interval grows by [`SAVE_BACKOFF`] with each save.
const FIRST_SAVE_INTERVAL: Duration = Duration::from_millis(250);
const SAVE_BACKOFF: f64 = 1.25;

/// An event that can undo a job's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// A node that worked for the job has gone, cleanly or not, or its gang cannot reach it.
    NodeLost,
    /// A leader or a gang has given up after an error.
    GaveUp,
}

impl Setback {
    /// The least and the most time that one setback can waste. The least ends retries that fail at
    /// once. The most keeps a few losses that lie hours apart from failing a long job.
    fn wasted_time(self, since_last: Duration) -> Duration {
        let (min_s, max_s) = match self {
            Self::NodeLost => (0, 15),
            Self::GaveUp => (9, 30),
        };
        since_last.clamp(Duration::from_secs(min_s), Duration::from_secs(max_s))
    }
}

/// How far a job has come, and how much time it has wasted since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deadline {
    /// The high-water mark of the job's progress.
    best: f64,
    /// The highest progress since the last setback.
    peak: f64,
    /// The same before each of the last setbacks, newest first.
    earlier_peaks: [f64; COMPARED_SETBACKS],
    wasted: Duration,
    /// The job's age when it last had a setback, wasted time, or raised its high-water mark.
    counted_until: Duration,
    /// The job's age at its last setback, unless it has committed since.
    last_setback: Option<Duration>,
    /// The job's age when its progress was last saved, and how often it has been since time was last wasted.
    saves: (Duration, i32),
}

impl Deadline {
    /// The job has come as far as `progress`. Returns whether the record should be saved for that.
    pub(crate) fn on_progress(&mut self, age: Duration, progress: f64) -> bool {
        let has_gained = progress > self.peak;
        self.peak = self.peak.max(progress);
        if self.is_record(progress) {
            (self.best, self.counted_until) = (progress, age);
            if !std::mem::take(&mut self.wasted).is_zero() {
                self.saves = (age, 0);
                return true;
            }
        }
        let (saved_at, saves) = self.saves;
        let is_due = age >= saved_at + FIRST_SAVE_INTERVAL.mul_f64(SAVE_BACKOFF.powi(saves));
        let must_save = has_gained && is_due && self.last_setback.is_some();
        if must_save {
            self.saves = (age, saves + 1);
        }
        must_save
    }

    /// Whether `progress` is further than the job has ever come.
    pub(crate) fn is_record(&self, progress: f64) -> bool {
        progress > self.best
    }

    /// Counts the time since the last setback as wasted, unless the job has gained in it.
    pub fn on_setback(&mut self, age: Duration, setback: Setback) {
        let is_same_loss = self.last_setback.is_some_and(|last| age < last + GROUP_LOSS_TIME);
        if setback == Setback::NodeLost && is_same_loss {
            return;
        }
        if self.earlier_peaks.iter().any(|&earlier| earlier >= self.peak) {
            self.wasted += setback.wasted_time(age.saturating_sub(self.counted_until));
        }
        if setback == Setback::GaveUp && self.wasted + MIN_RETRY_TIME > MAX_WASTED_TIME {
            self.wasted = self.wasted.max(MAX_WASTED_TIME);
        }
        self.earlier_peaks.rotate_right(1);
        self.earlier_peaks[0] = std::mem::take(&mut self.peak);
        (self.counted_until, self.last_setback) = (age, Some(age));
    }

    /// Some requests have been given up after this `silence`.
    pub(crate) fn on_silence_ended(&mut self, age: Duration, silence: Duration) {
        (self.wasted, self.counted_until) = (self.wasted_with(age, silence), age);
    }

    /// Takes back `time`, which a sick node has wasted while the job's store was well.
    pub(crate) fn refund(&mut self, time: Duration) {
        self.wasted = self.wasted.saturating_sub(time);
    }

    pub(crate) fn wasted(&self) -> Duration {
        self.wasted
    }

    /// The wasted time, including a `silence` that still lasts.
    pub(crate) fn wasted_with(&self, age: Duration, silence: Duration) -> Duration {
        self.wasted + silence.min(age.saturating_sub(self.counted_until))
    }

    /// Whether the job must fail.
    pub fn has_passed(&self) -> bool {
        self.wasted >= MAX_WASTED_TIME
    }

    /// Whether coordinators keep crashing even while they end the job, so that decoding its plan
    /// may be what kills them.
    pub fn has_long_passed(&self) -> bool {
        self.wasted >= 2 * MAX_WASTED_TIME
    }

    /// The error of a job whose deadline has passed with the loss of a node.
    pub fn nodes_lost_error() -> Failure {
        let message = "one node after another was lost, and the job makes no net progress\n  \
            Check the nodes' logs, and their limits on memory and time. Then run the same command again.";
        Failure::new(FailureKind::NodesLost, message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a job fails that loses a node every `period_s`, having come to each of `peaks`.
    fn failed_s(period_s: u64, peaks: impl IntoIterator<Item = f64>) -> Option<u64> {
        let mut deadline = Deadline::default();
        (1..).map(|loss| loss * period_s).zip(peaks).find_map(|(second, peak)| {
            deadline.on_progress(Duration::from_secs(second), peak);
            deadline.on_setback(Duration::from_secs(second), Setback::NodeLost);
            deadline.has_passed().then_some(second)
        })
    }

    #[test]
    fn restarts_that_keep_nothing_fail_a_job_even_if_some_get_further_than_others() {
        assert_eq!(failed_s(14, [0.7; 100]), Some(126));
        assert_eq!(failed_s(14, [0.8, 0.5, 0.6, 0.7].repeat(25)), Some(126));
        assert_eq!(failed_s(1, [0.0; 1000]), Some(111));
    }

    #[test]
    fn no_number_of_losses_fails_a_job_that_gains_even_below_its_high_water_mark() {
        let slow_gain = || (1..10_000).map(|step| f64::from(step) / 1e4);
        assert_eq!(failed_s(1, slow_gain()), None);
        assert_eq!(failed_s(60, [2.0].into_iter().chain(slow_gain())), None);
    }

    /// A known issue (journal 1802).
    #[test]
    #[should_panic(expected = "one lucky try")]
    fn restarts_that_keep_nothing_fail_a_job_in_time_whichever_gets_furthest() {
        let peaks = [0.7; 8].into_iter().chain([0.71]).chain([0.7; 100]);
        assert!(failed_s(14, peaks).unwrap() < 180, "one lucky try has delayed the failure");
    }

    /// A known issue (journal 1802).
    #[test]
    #[should_panic(expected = "a job that gains has failed")]
    fn a_job_may_regain_lost_work_unevenly() {
        let uneven = (1..100).flat_map(|step| [step + 1, step]).map(|step| f64::from(step) / 100.0);
        assert_eq!(
            failed_s(60, [2.0].into_iter().chain(uneven)),
            None,
            "a job that gains has failed"
        );
    }

    #[test]
    fn no_try_begins_that_would_end_after_the_deadline() {
        let mut deadline = Deadline::default();
        let failed_s = (17..999).step_by(17).find(|&second| {
            deadline.on_setback(Duration::from_secs(second), Setback::GaveUp);
            deadline.has_passed()
        });
        assert_eq!(failed_s, Some(102));
    }

    #[test]
    fn a_long_job_gets_eight_more_tries() {
        assert_eq!(failed_s(3600, [0.7; 100]), Some(9 * 3600));
    }
}
