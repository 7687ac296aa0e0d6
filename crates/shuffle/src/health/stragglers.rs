//! The rule for stragglers: work is taken from a member once the gang has lost more time to it than
//! doing that work again would take (journal 080).
//!
//! Latency cannot tell a slow member from one that is merely the slowest, because the whole queue
//! gathers at any bottleneck. Utilisation can: a straggler is busy while the median member idles.
//!
//! ```text
//!   straggler   ████████████████████████      busy with its shards
//!   median      █   █   █   █   █   █         busy with anything
//! ```
//!
//! | Work | Doing it again takes | So it is taken away |
//! |---|---|---|
//! | not yet assigned | nothing | as soon as the member [is behind](Pace::is_behind) |
//! | a batch | an idle core's time for one batch | once its [`Delay`] is longer than that |
//! | the member's shards | all that the median member has worked so far | [likewise](Pace::is_late) |
//!
//! This is the [ski rental](https://en.wikipedia.org/wiki/Ski_rental_problem) strategy: a wrong
//! guess at most doubles a delay that has happened already.
//!
//! Readers with logs do not wait for a slow owner, so nobody idles until they have read everything.
//! Such an owner shows by [how little it has received](Pace::is_left_behind) (journal 1700).

use std::time::Duration;

use super::RelativeThroughput;

/// Healthy machines differ by up to this factor (journal 033), so only what lies beyond is a delay.
const TOLERATED_SLOWNESS: u32 = 2;
/// An owner is behind once it has been busy this many times as long as the median member.
const BEHIND_FACTOR: f64 = 1.25;
/// An owner lags while the median one has received this many times as much.
const LAG_FACTOR: f64 = 1.1;
/// Shards that have nearly all their input are awaited for this many times as long as a repeat takes.
const MAX_PATIENCE: f64 = 3.0;
/// An owner is left behind after this many peer timeouts with too little input. A healthy one takes
/// no frames for up to about two of them while it makes feedback (journal 1700).
const LEFT_BEHIND_PATIENCE: u32 = 3;

/// An estimate grows by at most this factor in a pass. Until a slow owner finishes its few shards, it
/// has had little to do, and looks fast.
const MAX_RECOVERY: f64 = 2.0;

/// The time that a gang has lost to one piece of work, as a
/// [CUSUM](https://en.wikipedia.org/wiki/CUSUM): it grows while the median member is mostly idle,
/// and shrinks otherwise. So short spells do not add up, and a short gap clears nobody.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delay(Duration);

impl Delay {
    /// Adds an interval in which the work `took` so long, and the median member worked for `usual`.
    pub fn add(&mut self, took: Duration, usual: Duration) {
        self.0 = (self.0 + took).saturating_sub(TOLERATED_SLOWNESS * usual);
    }

    /// Whether to have the work done again, which takes `repeat_time`. No delay counts that is
    /// shorter than `min_delay`.
    pub fn justifies_repeat(self, repeat_time: Duration, min_delay: Duration) -> bool {
        self.0 > repeat_time.max(min_delay)
    }
}

/// One member's busy times since the leader last assigned shards.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pace {
    /// The elements for each core that the member has to receive and to finish. Zero if it owns none.
    pub load: u64,
    /// The member's busy time with any work of the attempt.
    pub busy: Duration,
    /// The member's busy time with its shards, since the last tick.
    pub owning_since_tick: Duration,
    /// Whether the member [was behind](Self::is_behind) at the last tick, and so gets no batches.
    pub was_behind: bool,
    /// The member's busy time with its shards up to the last tick, as if it had at most the median load.
    owning: Duration,
    /// How long the median owner has waited for the member's slow frames, in the whole attempt.
    pub sending: Duration,
    /// The part of `sending` from before the leader last assigned shards.
    sending_before: Duration,
    /// The time that the gang has lost to the member's shards.
    delay: Delay,
    /// The elements of the shards that the member has had since the pass began. Later ones must catch up first.
    pub first_elements: u64,
    /// For how long the member has received far less than the median owner.
    trailing: Duration,
    /// For how long it has received clearly less, and the longest such time. A slow link shows only here:
    /// while frames wait in its queue, neither end is busy (journal 1721).
    lagging: (Duration, Duration),
    /// The throughput by which the member's shards were assigned.
    throughput: RelativeThroughput,
}

impl Pace {
    /// The pace to begin with after shards were assigned. A member that has kept its earlier
    /// shards keeps their delay too.
    pub fn restarted(&self, load: u64, throughput: RelativeThroughput, keeps_shards: bool) -> Self {
        let Self { delay, first_elements, trailing, .. } =
            if keeps_shards { *self } else { Self::default() };
        let kept = Self { delay, first_elements, trailing, ..Self::default() };
        Self { load, throughput, sending: self.sending, sending_before: self.sending, ..kept }
    }

    /// Accounts for the time that has `passed`, after which the member has `received` so many
    /// batches, and the median owner the `usual` number.
    pub fn compare_input(&mut self, passed: Duration, received: u64, usual: u64) {
        let trails = received * u64::from(TOLERATED_SLOWNESS) < usual;
        self.trailing = if trails { self.trailing + passed } else { Duration::ZERO };
        let lags = received as f64 * LAG_FACTOR < usual as f64;
        let lagging = if lags { self.lagging.0 + passed } else { Duration::ZERO };
        self.lagging = (lagging, self.lagging.1.max(lagging));
    }

    /// Whether the member will still be receiving long after the others have ended.
    pub fn is_left_behind(&self, peer_timeout: Duration) -> bool {
        self.trailing > LEFT_BEHIND_PATIENCE * peer_timeout
    }

    /// Accounts for a tick in which the median owner, which has `median_load`, worked for `usual`.
    pub fn tick(&mut self, median_load: u64, usual: Duration) {
        let excess_load = (self.load as f64 / median_load.max(1) as f64).max(1.0);
        let took = std::mem::take(&mut self.owning_since_tick).div_f64(excess_load);
        self.owning += took;
        self.delay.add(took, usual);
    }

    /// The time for which the member's shards and its slow frames have held it up.
    fn held_up(&self) -> Duration {
        (self.owning + self.sending.saturating_sub(self.sending_before)).max(self.lagging.1)
    }

    /// Whether the member has been [held up](Self::held_up) for longer than the median owner's `usual` time.
    /// That time comes from reports, which may be out of date by up to `report_interval`.
    pub fn is_behind(&self, usual: Duration, report_interval: Duration) -> bool {
        self.held_up() > usual.mul_f64(BEHIND_FACTOR).max(usual + report_interval)
    }

    /// Whether to move the member's shards, which have `received` this share of their input. Past
    /// the half, the delay that is still to come at this pace must pay for the repeat.
    pub fn is_late(&self, received: f64, repeat_time: Duration, peer_timeout: Duration) -> bool {
        let patience = (received / (1.0 - received).max(f64::EPSILON)).clamp(1.0, MAX_PATIENCE);
        self.delay.justifies_repeat(repeat_time.mul_f64(patience), peer_timeout)
    }

    /// The throughput at which the member's shards would have taken the `usual` time. `None` for an
    /// average member that keeps up, so that this pass does not overwrite what another leader has found.
    pub fn estimate(
        &self,
        usual: Duration,
        report_interval: Duration,
    ) -> Option<RelativeThroughput> {
        let was_slow = self.throughput != RelativeThroughput::AVERAGE && !usual.is_zero();
        (self.load > 0 && (was_slow || self.is_behind(usual, report_interval))).then(|| {
            self.throughput.times(usual.div_duration_f64(self.held_up()).min(MAX_RECOVERY))
        })
    }
}

/// The lower median, which one straggler cannot raise even in a gang of two.
pub(crate) fn lower_median<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    let Some(last) = values.len().checked_sub(1) else { return T::default() };
    *values.select_nth_unstable(last / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The first second after which an owner with this `load` is late, if the median owner has a
    /// load of 1 and is busy for `usual_share(second)` of the time.
    fn late_after(load: u64, received: f64, usual_share: impl Fn(u32) -> f64) -> Option<u32> {
        let mut pace = Pace::default().restarted(load, RelativeThroughput::AVERAGE, false);
        let mut usual = Duration::ZERO;
        (1..1000).find(|&second| {
            let worked = SECOND.mul_f64(usual_share(second));
            (usual, pace.owning_since_tick) = (usual + worked, SECOND);
            pace.tick(1, worked);
            pace.is_late(received, usual, 4 * SECOND)
        })
    }

    #[test]
    fn ten_times_slower_is_late_unless_the_load_explains_it_and_under_three_times_never_is() {
        assert_eq!(late_after(1, 0.0, |_| 0.1), Some(6));
        assert_eq!(late_after(5, 0.0, |_| 0.1), None);
        assert_eq!(late_after(1, 0.0, |_| 0.34), None);
    }

    #[test]
    fn a_stall_is_borne_for_as_long_as_a_repeat_takes_and_longer_near_the_end() {
        let stalls_after_100_s = |second| f64::from(second <= 100);
        assert_eq!(late_after(1, 0.5, stalls_after_100_s), Some(201));
        assert_eq!(late_after(1, 1.0, stalls_after_100_s), Some(401));
    }

    #[test]
    fn short_stalls_do_not_add_up() {
        assert_eq!(late_after(1, 0.0, |second| f64::from(second % 6 < 3)), None);
    }

    #[test]
    fn an_estimate_falls_while_an_owner_is_behind_and_recovers_afterwards() {
        let estimate = |before: RelativeThroughput, owning_s| {
            let mut pace = Pace::default().restarted(1, before, false);
            pace.owning_since_tick = owning_s * SECOND;
            pace.tick(1, 10 * SECOND);
            pace.estimate(10 * SECOND, SECOND).map(RelativeThroughput::percent)
        };
        let (average, quarter) =
            (RelativeThroughput::AVERAGE, RelativeThroughput::AVERAGE.times(0.25));
        assert_eq!([5, 12, 40].map(|owning_s| estimate(average, owning_s)), [None, None, Some(25)]);
        assert_eq!(
            [1, 5, 12].map(|owning_s| estimate(quarter, owning_s)),
            [Some(50), Some(50), Some(21)]
        );
    }
}
