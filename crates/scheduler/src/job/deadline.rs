//! A job's one deadline: it fails once it has wasted [`MAX_WASTED_TIME`] since it last gained
//! (journals 1360 and 1940).
//!
//! ```text
//!   progress        ╱│
//!                 ╱  │                      ╱│ ╱    ← higher than of late: a gain clears the waste
//!               ╱    │ ╱│  ╱│ ╱│  ╱│ ╱│  ╱    ╱
//!   wasted            ███████████████████
//! ```
//!
//! Time is wasted in two ways: waiting for a [silent store](super::silence), and between two
//! [setbacks](Setback). A job gains when it gets further than it was in the last minute or so of such
//! time. So the number of its losses does not matter, and a job that waits its turn has no deadline.
//! A try of which nothing is kept has gained nothing, however far it came. Where one read takes
//! minutes, the job also gains while a read lasts longer than all that were lost (journal 3200).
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
/// The most time that one lost node, or one lost try, can waste.
const MAX_LOSS_TIME: Duration = Duration::from_secs(15);
/// Progress is remembered as its peak in each span of so much wasted time.
const PEAK_SPAN: Duration = MAX_WASTED_TIME.checked_div(8).unwrap();
/// How many spans are remembered. The other three are a job's chances to gain after a large loss.
const PEAKS: usize = 5;
/// A job may lose its first try and eight more, as it may with [`MAX_WASTED_TIME`].
const MAX_LOST_TRIES_TIME: Duration = MAX_LOSS_TIME.checked_mul(9).unwrap();
/// A read that has been arriving for this long is slow. Its job may finish nothing before its deadline.
const MIN_SLOW_READ_TIME: Duration = Duration::from_mins(1);
/// After a setback, a job's gains are saved at this interval, so that the next coordinator does not take
/// the same progress for new. The interval grows by [`SAVE_BACKOFF`] with each save.
const FIRST_SAVE_INTERVAL: Duration = Duration::from_millis(250);
const SAVE_BACKOFF: f64 = 1.25;

/// How far a job has come: by all its steps, and by what has reached the owners. The first moves while a batch
/// is read, but its noise can hide a slow rise of the second. So a job gains by either (journal 3201).
pub(crate) type Extent = [f64; 2];

/// Whether `progress` is beyond all `peaks` by one measure.
fn is_beyond(progress: Extent, peaks: &[Extent]) -> bool {
    (0..progress.len()).any(|measure| peaks.iter().all(|peak| progress[measure] > peak[measure]))
}

/// An event that can undo a job's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// A node that worked for the job has gone, cleanly or not, or its gang cannot reach it.
    NodeLost,
    /// A leader or a gang has given up on a store, which may soon be back.
    StoreFailed,
    /// A leader or a gang has given up after another error.
    GaveUp,
}

impl Setback {
    /// The setback of giving up after `error`.
    pub(crate) fn giving_up(error: &Failure) -> Self {
        if error.kind == FailureKind::StoreFailed { Self::StoreFailed } else { Self::GaveUp }
    }

    /// The least and the most time that one setback can waste. The least ends retries that fail at
    /// once. The most keeps a few losses that lie hours apart from failing a long job.
    fn wasted_time(self, since_last: Duration) -> Duration {
        let (min, max) = (Duration::from_secs(9), Duration::from_secs(30));
        match self {
            Self::NodeLost => since_last.min(MAX_LOSS_TIME),
            // Each try takes a second, so those that fail sooner have failed together.
            Self::StoreFailed => since_last.clamp(min.min(9 * since_last), max),
            Self::GaveUp => since_last.clamp(min, max),
        }
    }
}

/// How far a job has come, and how much time it has wasted since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deadline {
    /// The highest progress in each of the last spans of wasted time, newest first.
    peaks: [Extent; PEAKS],
    /// The longest time for which a read has been arriving, since the progress last rose above the `peaks`.
    longest_read: Duration,
    wasted: Duration,
    /// The job's age when it last had a setback, wasted time, or gained.
    counted_until: Duration,
    /// Whether the job has had a setback since it last committed.
    has_had_setback: bool,
    /// Whether the job's progress has not been heard of since its last setback.
    is_set_back: bool,
    /// The job's age when it last started from nothing.
    try_began: Duration,
    /// The time of the tries of which a setback has left nothing.
    lost_tries: Duration,
    /// The job's age when its progress was last saved, and how often it has been since time was last wasted.
    saves: (Duration, i32),
}

impl Deadline {
    /// The job has come as far as `progress`. Returns whether the record should be saved for that.
    pub(crate) fn on_progress(&mut self, age: Duration, progress: Extent) -> bool {
        let (is_gain, has_risen) = (self.is_gain(progress), is_beyond(progress, &self.peaks[..1]));
        self.peaks[0] =
            std::array::from_fn(|measure| self.peaks[0][measure].max(progress[measure]));
        self.is_set_back = false;
        if is_gain {
            self.longest_read = Duration::ZERO;
            if self.clear_waste(age) {
                return true;
            }
        }
        let (saved_at, saves) = self.saves;
        let is_due = age >= saved_at + FIRST_SAVE_INTERVAL.mul_f64(SAVE_BACKOFF.powi(saves));
        let must_save = has_risen && is_due && self.has_had_setback;
        if must_save {
            self.saves = (age, saves + 1);
        }
        must_save
    }

    /// A read of the job has been arriving for this `time`. Returns whether the record should be saved for that.
    pub(crate) fn on_read_time(&mut self, age: Duration, time: Duration) -> bool {
        let is_gain = time > self.longest_read.max(MIN_SLOW_READ_TIME);
        self.longest_read = self.longest_read.max(time);
        is_gain && self.clear_waste(age)
    }

    /// The job has gained. Returns whether it had wasted time.
    fn clear_waste(&mut self, age: Duration) -> bool {
        let had_wasted = !std::mem::take(&mut self.wasted).is_zero();
        self.counted_until = age;
        if had_wasted {
            self.saves = (age, 0);
        }
        had_wasted
    }

    /// Whether `progress` is further than the job has come of late.
    pub(crate) fn is_gain(&self, progress: Extent) -> bool {
        is_beyond(progress, &self.peaks)
    }

    /// Counts the time since the job's last setback or gain as wasted.
    pub fn on_setback(&mut self, age: Duration, setback: Setback) {
        let span = |wasted: Duration| wasted.as_millis() / PEAK_SPAN.as_millis();
        let span_before = span(self.wasted);
        self.wasted += setback.wasted_time(age.saturating_sub(self.counted_until));
        if span(self.wasted) > span_before {
            self.peaks.rotate_right(1);
            self.peaks[0] = Extent::default();
        }
        if setback != Setback::NodeLost && self.wasted + MIN_RETRY_TIME > MAX_WASTED_TIME {
            self.wasted = self.wasted.max(MAX_WASTED_TIME);
        }
        (self.counted_until, self.has_had_setback, self.is_set_back) = (age, true, true);
    }

    /// The job starts with nothing but its commits. Returns whether a setback has ended its last try,
    /// so that the record should be saved.
    pub(crate) fn on_start_from_nothing(&mut self, age: Duration) -> bool {
        let last_try = age.saturating_sub(std::mem::replace(&mut self.try_began, age));
        let was_lost = std::mem::take(&mut self.is_set_back);
        if was_lost {
            self.lost_tries += Setback::NodeLost.wasted_time(last_try);
        }
        was_lost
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
        self.wasted >= MAX_WASTED_TIME || self.lost_tries >= MAX_LOST_TRIES_TIME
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
            deadline.on_progress(Duration::from_secs(second), [peak; 2]);
            deadline.on_setback(Duration::from_secs(second), Setback::NodeLost);
            deadline.has_passed().then_some(second)
        })
    }

    #[test]
    fn restarts_that_keep_nothing_fail_a_job_even_if_some_get_further_than_others() {
        assert_eq!(failed_s(14, [0.7; 100]), Some(126));
        assert_eq!(failed_s(14, [0.8, 0.5, 0.6, 0.7].repeat(25)), Some(126));
        assert_eq!(failed_s(1, [0.0; 1000]), Some(110));
    }

    #[test]
    fn no_number_of_losses_fails_a_job_that_gains_even_below_its_high_water_mark() {
        let slow_gain = || (1..10_000).map(|step| f64::from(step) / 1e4);
        assert_eq!(failed_s(1, slow_gain()), None);
        assert_eq!(failed_s(60, [2.0].into_iter().chain(slow_gain())), None);
    }

    /// The same, if the job starts from nothing after each loss.
    fn failed_from_nothing_s(period_s: u64, peaks: impl IntoIterator<Item = f64>) -> Option<u64> {
        let mut deadline = Deadline::default();
        (1..).map(|loss| loss * period_s).zip(peaks).find_map(|(second, peak)| {
            let age = Duration::from_secs(second);
            deadline.on_progress(age, [peak; 2]);
            deadline.on_setback(age, Setback::NodeLost);
            deadline.on_start_from_nothing(age);
            deadline.has_passed().then_some(second)
        })
    }

    /// Numbers from 0 to 1 that have no trend.
    fn noise(seed: u32) -> impl Iterator<Item = f64> {
        (1..1000).map(move |step| (f64::from(step * step + seed * step).sin() * 1e4).fract().abs())
    }

    #[test]
    fn restarts_that_keep_nothing_fail_a_job_in_time_whichever_gets_furthest() {
        let peaks = [0.7; 8].into_iter().chain([0.71]).chain([0.7; 100]);
        assert_eq!(failed_from_nothing_s(14, peaks), Some(140));
        for (seed, period_s) in (0..100).zip((1..20).cycle()) {
            assert!(failed_from_nothing_s(period_s, noise(seed)).unwrap() < 180);
        }
    }

    #[test]
    fn a_try_that_went_on_after_its_last_setback_was_not_lost_to_it() {
        let mut deadline = Deadline::default();
        for minute in 1..100 {
            let age = Duration::from_mins(minute);
            deadline.on_setback(age, Setback::NodeLost);
            deadline.on_progress(age, [minute as f64; 2]);
            assert!(!deadline.on_start_from_nothing(age) && !deadline.has_passed());
        }
    }

    #[test]
    fn a_job_gains_by_what_is_delivered_although_ever_less_is_being_read() {
        let mut deadline = Deadline::default();
        for loss in 1..100_u32 {
            let age = loss * Duration::from_secs(15);
            deadline.on_progress(age, [1.0 / f64::from(loss), f64::from(loss) / 1e4]);
            deadline.on_setback(age, Setback::NodeLost);
            assert!(!deadline.has_passed());
        }
    }

    #[test]
    fn a_job_may_regain_lost_work_unevenly() {
        let uneven = (1..100).flat_map(|step| [step + 1, step]).map(|step| f64::from(step) / 100.0);
        assert_eq!(failed_s(60, [2.0].into_iter().chain(uneven)), None);
        for (seed, period_s) in (0..100).zip([1, 5, 14, 60].into_iter().cycle()) {
            let uneven = (0..).zip(noise(seed)).map(|(step, noise)| f64::from(step) + 2.0 * noise);
            assert_eq!(failed_s(period_s, [1e4].into_iter().chain(uneven)), None);
        }
    }

    #[test]
    fn a_job_that_keeps_some_of_its_work_and_gets_no_further_fails() {
        assert!((0..100).all(|seed| failed_s(14, noise(seed)).is_some()));
    }

    /// A known issue (journal 1940).
    #[test]
    #[should_panic(expected = "chance gains")]
    fn a_job_that_keeps_some_of_its_work_and_gets_no_further_fails_in_time() {
        let is_in_time = |seed| failed_s(14, noise(seed)).unwrap() < 180;
        assert!((0..100).all(is_in_time), "chance gains have delayed the failure");
    }

    /// The second at which a job fails that loses a node every 10 s, and whose readers live for `life_s`.
    fn failed_while_reading_s(life_s: u64) -> Option<u64> {
        let mut deadline = Deadline::default();
        (10..1000).step_by(10).find(|&second| {
            let age = Duration::from_secs(second);
            deadline.on_read_time(age, Duration::from_secs(second.min(life_s)));
            deadline.on_setback(age, Setback::NodeLost);
            deadline.has_passed()
        })
    }

    #[test]
    fn a_slow_read_is_a_gain_only_while_it_lasts_longer_than_those_that_were_lost() {
        assert_eq!([50, 130, 1000].map(failed_while_reading_s), [Some(110), Some(240), None]);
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
    fn sub_shuffles_that_give_up_on_a_store_together_count_once() {
        let mut deadline = Deadline::default();
        let failed_ms =
            (1..99).flat_map(|second| (0..20).map(move |ms| 1000 * second + ms)).find(|&ms| {
                deadline.on_setback(Duration::from_millis(ms), Setback::StoreFailed);
                deadline.has_passed()
            });
        assert_eq!(failed_ms, Some(11_000));
    }

    #[test]
    fn a_long_job_gets_eight_more_tries() {
        assert_eq!(failed_s(3600, [0.7; 100]), Some(9 * 3600));
    }
}
