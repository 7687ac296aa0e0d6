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
//! | a batch | an idle core's time for one batch | once its [`Delay`] is longer than that, or its reader's rate shows that it will be |
//! | the member's shards | all that the median member has worked so far | [likewise](Pace::is_late) |
//!
//! This is the [ski rental](https://en.wikipedia.org/wiki/Ski_rental_problem) strategy: a wrong
//! guess at most doubles a delay that has happened already.
//!
//! Readers with logs do not wait for a slow owner, so nobody idles until they have read everything.
//! Such an owner shows by [how little it has received](Pace::is_left_behind) (journal 1700).
//! A slow link keeps neither end busy, and shows by [how long readers wait for it](super::LinkClocks).

use std::time::Duration;

use super::RelativeThroughput;

/// Healthy machines differ by up to this factor (journal 033), so only what lies beyond is a delay.
const TOLERATED_SLOWNESS: u32 = 2;
/// A reader whose rate is lower than others' by this factor is slow for a reason, and not by chance.
pub(crate) const FAR_SLOWER: f64 = 3.0;
/// An owner is behind once it has been busy this many times as long as the median member.
const BEHIND_FACTOR: f64 = 1.25;
/// Shards that have nearly all their input are awaited for this many times as long as a repeat takes.
const MAX_PATIENCE: f64 = 3.0;
/// An owner is left behind once it has lost ground for this many peer timeouts. A healthy one takes
/// no frames for up to three of them while it makes feedback (journal 1700).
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

/// A spell in which an owner has had far less input than the median one.
#[derive(Clone, Copy, Debug, Default)]
struct Trailing {
    lasted: Duration,
    /// The most batches by which the owner has fallen short.
    worst_shortfall: u64,
    /// How long the spell had lasted by then. An owner that has stood still needs as long again to
    /// catch up, and that time does not count (journal 1961).
    worsened_for: Duration,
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
    /// How much longer readers have waited for the member than for other owners.
    awaited: Duration,
    /// The part of `awaited` in which the member gave way to another job.
    excused: Duration,
    /// The time that the gang has lost to the member's shards.
    delay: Delay,
    /// The elements of the shards that the member has had since the pass began. Later ones must catch up first.
    pub first_elements: u64,
    trailing: Trailing,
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
        Self { load, throughput, ..kept }
    }

    /// Accounts for the time that has `passed`, after which the member has `received` so many
    /// batches, and the median owner the `usual` number.
    pub fn compare_input(&mut self, passed: Duration, received: u64, usual: u64) {
        let shortfall = usual.saturating_sub(received * u64::from(TOLERATED_SLOWNESS));
        let spell = &mut self.trailing;
        spell.lasted += passed;
        if shortfall == 0 {
            *spell = Trailing::default();
        } else if shortfall > spell.worst_shortfall {
            (spell.worst_shortfall, spell.worsened_for) = (shortfall, spell.lasted);
        }
    }

    /// Records that readers have `awaited` the member for so much longer than others. What is new of that
    /// is no fault of a member that `gives_way` to another job.
    pub fn record_waits(&mut self, awaited: Duration, gives_way: bool) {
        let new = awaited.saturating_sub(self.awaited);
        self.awaited += new;
        self.excused += if gives_way { new } else { Duration::ZERO };
    }

    /// Whether the member will still be receiving long after the others have ended.
    pub fn is_left_behind(&self, peer_timeout: Duration) -> bool {
        self.trailing.worsened_for > LEFT_BEHIND_PATIENCE * peer_timeout
    }

    /// Accounts for a tick in which the median owner, which has `median_load`, worked for `usual`. The
    /// member's node is in `crowding` times as many attempts, whose time on its cores is no fault of its own.
    pub fn tick(&mut self, median_load: u64, usual: Duration, crowding: f64) {
        let excess_load = (self.load as f64 / median_load.max(1) as f64).max(1.0);
        let took = std::mem::take(&mut self.owning_since_tick).div_f64(excess_load);
        self.owning += took;
        self.delay.add(took.div_f64(crowding.max(1.0)), usual);
    }

    /// The time for which the member's shards or its link have held it up.
    fn held_up(&self) -> Duration {
        self.owning.max(self.awaited.saturating_sub(self.excused))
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
            pace.tick(1, worked, 1.0);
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
    fn only_an_owner_that_goes_on_losing_ground_is_left_behind() {
        let left_behind_after = |received_by: fn(u64) -> u64| {
            let mut pace = Pace::default();
            (1..100).find(|&second| {
                pace.compare_input(SECOND, received_by(second), 100 * second);
                pace.is_left_behind(4 * SECOND)
            })
        };
        assert_eq!(left_behind_after(|second| 43 * second), Some(13));
        assert_eq!(left_behind_after(|second| 50 * second), None);
        assert_eq!(left_behind_after(|second| 100 * second.saturating_sub(12)), None);
    }

    #[test]
    fn an_owner_that_readers_wait_for_is_behind_unless_it_gives_way_to_another_job() {
        for gives_way in [false, true] {
            let mut pace = Pace::default();
            pace.record_waits(3 * SECOND, gives_way);
            pace.record_waits(4 * SECOND, false);
            assert_eq!(pace.is_behind(SECOND, SECOND), !gives_way);
        }
    }

    #[test]
    fn an_estimate_falls_while_an_owner_is_behind_and_recovers_afterwards() {
        let estimate = |before: RelativeThroughput, owning_s| {
            let mut pace = Pace::default().restarted(1, before, false);
            pace.owning_since_tick = owning_s * SECOND;
            pace.tick(1, 10 * SECOND, 1.0);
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
