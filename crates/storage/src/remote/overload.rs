//! Telling a limit on the rate of requests from refusals that would come at any rate (journal 4201).
//!
//! A store that refuses a large share of the requests is overloaded, and the request window is cut at once.
//! A small share may have either cause, so a cut is then an experiment. It is undone if the refusals go on
//! at the smaller window, as TCP undoes a spurious cut (RFC 4015).
//!
//! A refused read keeps its place in the window while it pauses and tries again. No cut slows those
//! tries, so in an overloaded store only its first refusal causes one (journal 4360).

use std::time::Duration;

use tokio::time::Instant;

/// A store that refuses more than this share of the requests is overloaded.
const OVERLOADED_SHARE: f64 = 0.15;
/// About how many answers that share is measured over.
const SHARE_ANSWERS: f64 = 64.0;
/// The share of the request window that is left after a cut.
const CUT_FACTOR: f64 = 0.7;
/// So many refusals begin an experiment. Half as many at the smaller window undo its cut.
const EXPERIMENT_REFUSALS: u32 = 12;
/// The refusals that are ignored after a cut has been undone.
const IGNORED_REFUSALS: u32 = 100;
/// What the window grows by in a round trip near a limit. A small window that grew by one would have a tenth
/// of its requests refused. It is the same for all sizes, so that nodes come to equal shares.
const GROWTH_NEAR_LIMIT: f64 = 0.25;
/// After so many round trips without a refusal the limit is no longer near, as when other nodes have finished.
const CALM_ROUND_TRIPS: u32 = 20;
/// The longest random pause after a lone refusal, and after any.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// What the refusals of one bucket say about its request window.
#[derive(Debug, Default)]
pub(super) struct Overload {
    /// A moving average of the share of answers that were "slow down".
    refused_share: f64,
    last_refusal: Option<Instant>,
    last_cut: Option<Instant>,
    /// The refusals since the last cut, and those that are yet to be ignored.
    refusals: u32,
    to_ignore: u32,
    /// The window before the last cut, while that is an experiment.
    size_before: Option<f64>,
}

impl Overload {
    /// When the window was last cut, unless that has been undone.
    pub fn last_cut(&self) -> Option<Instant> {
        self.last_cut
    }

    /// What a window that has been cut grows by in a round trip, which takes `delay`.
    pub fn growth(&self, delay: Duration) -> f64 {
        let is_near = self.last_refusal.is_some_and(|at| at.elapsed() < CALM_ROUND_TRIPS * delay);
        if is_near { GROWTH_NEAR_LIMIT } else { 1.0 }
    }

    /// The longest pause of a read that had so many `earlier` refusals, while the reads in flight would
    /// fill the window so many times over.
    ///
    /// It follows the store's load and not the read's bad luck, so the last reads of a job do not sleep
    /// while the store is idle. The count matters only where a store refuses one key and serves the others.
    pub fn pause(&self, earlier: u32, windows_in_flight: f64) -> Duration {
        let load = windows_in_flight.max(1.0) / (1.0 - self.refused_share).powi(2);
        let factor = load.max(f64::from(earlier) + 1.0);
        FIRST_PAUSE.mul_f64(factor.min(MAX_PAUSE.div_duration_f64(FIRST_PAUSE)))
    }

    pub fn record_served(&mut self) {
        self.refused_share -= self.refused_share / SHARE_ANSWERS;
    }

    /// Records the refusal of a request that was `sent` then, for a read that had so many `earlier` ones.
    /// Returns the window's new `size`, if it changes.
    pub fn record_refusal(&mut self, sent: Instant, earlier: u32, size: f64) -> Option<f64> {
        self.refused_share += (1.0 - self.refused_share) / SHARE_ANSWERS;
        self.last_refusal = Some(Instant::now());
        // Reads that were already in flight at the last cut say nothing about the new window.
        if self.last_cut.is_some_and(|cut| sent < cut) {
            return None;
        }
        if self.refused_share > OVERLOADED_SHARE {
            return (earlier == 0).then(|| self.cut(size, None));
        }
        if self.to_ignore > 0 {
            self.to_ignore -= 1;
            return None;
        }
        self.refusals += 1;
        // Once half of the cut has grown back, refusals may be those of a limit again.
        self.size_before.take_if(|before| size > before.midpoint(CUT_FACTOR * *before));
        if let Some(before) = self.size_before.filter(|_| 2 * self.refusals >= EXPERIMENT_REFUSALS)
        {
            (self.last_cut, self.size_before) = (None, None);
            (self.refusals, self.to_ignore) = (0, IGNORED_REFUSALS);
            return Some(before);
        }
        (self.refusals >= EXPERIMENT_REFUSALS).then(|| self.cut(size, Some(size)))
    }

    fn cut(&mut self, size: f64, size_before: Option<f64>) -> f64 {
        (self.last_cut, self.size_before) = (Some(Instant::now()), size_before);
        (self.refusals, self.to_ignore) = (0, 0);
        CUT_FACTOR * size
    }
}

#[cfg(test)]
mod tests {
    use std::{
        cell::{Cell, RefCell},
        ops::Range,
        sync::Arc,
    };

    use futures::{StreamExt, future::join_all, stream};
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tokio::time::sleep;

    use super::*;
    use crate::{BucketTraffic, FetchLimits};

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn limits(cores: u32) -> FetchLimits {
        FetchLimits { cores, max_requests: 1000, turn: None }
    }

    #[tokio::test(start_paused = true)]
    async fn many_refusals_cut_the_window_once_for_each_round_trip() {
        let traffic = Arc::<BucketTraffic>::default();
        let _permit = traffic.admit(limits(10)).await;
        let sent = Instant::now();
        sleep(ms(60)).await;
        (0..30).for_each(|_| _ = traffic.window.record_refusal(sent, 0));
        assert_eq!(traffic.window_size(), 42);
        (0..99).for_each(|_| _ = traffic.window.record_refusal(Instant::now(), 0));
        assert_eq!(traffic.window_size(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_that_is_always_refused_is_asked_for_ever_less_often() {
        let overload = Overload::default();
        let pauses = [0, 3, 100].map(|earlier| overload.pause(earlier, 1.0));
        assert_eq!(pauses, [FIRST_PAUSE, 4 * FIRST_PAUSE, MAX_PAUSE]);
    }

    /// A store that refuses a `share` of the requests at random, any beyond `max_per_s`, and all during its `outage`.
    struct Store {
        delay: Duration,
        share: f64,
        max_per_s: u32,
        outage: Range<Duration>,
        /// Those of each node that reads it.
        cores: u32,
    }

    const CALM: Store =
        Store { delay: ms(100), share: 0.0, max_per_s: u32::MAX, outage: ms(0)..ms(0), cores: 1 };
    const LIMITED: Store = Store { delay: ms(30), max_per_s: 500, cores: 8, ..CALM };

    impl Store {
        /// Has each node make so many `reads`, 96 at a time. Returns the seconds that it takes, and the refusals.
        /// Both are means of ten runs, since chance decides which node is left behind.
        async fn read(&self, reads: &[u32]) -> (f64, u32) {
            let (mut all_s, mut all_refused) = (0.0, 0);
            for seed in 0..10 {
                let (took_s, refused) = self.read_once(reads, seed).await;
                (all_s, all_refused) = (all_s + took_s, all_refused + refused);
            }
            (all_s / 10.0, all_refused / 10)
        }

        async fn read_once(&self, reads: &[u32], seed: u64) -> (f64, u32) {
            let (began, refused) = (Instant::now(), Cell::new(0));
            let (busy_until, chance) =
                (Cell::new(began), RefCell::new(StdRng::seed_from_u64(seed)));
            let is_served = || {
                let now = Instant::now();
                let is_served = !chance.borrow_mut().random_bool(self.share)
                    && !self.outage.contains(&began.elapsed())
                    && busy_until.get() < now + ms(100);
                if is_served {
                    busy_until.set(busy_until.get().max(now) + ms(1000) / self.max_per_s);
                }
                is_served
            };
            let node = async |&reads: &u32| {
                let traffic = Arc::<BucketTraffic>::default();
                let read = async |_| {
                    let mut permit = traffic.admit(limits(self.cores)).await;
                    let first_sent = Instant::now();
                    for earlier in 0.. {
                        let (sent, is_served) = (Instant::now(), is_served());
                        sleep(self.delay).await;
                        if is_served {
                            traffic.window.record_served();
                            return permit.reply_began(first_sent.elapsed());
                        }
                        refused.set(refused.get() + 1);
                        let pause = traffic.window.record_refusal(sent, earlier);
                        let pause = pause.mul_f64(chance.borrow_mut().random());
                        sleep(pause).await;
                    }
                };
                stream::iter(0..reads).for_each_concurrent(96, read).await;
            };
            join_all(reads.iter().map(node)).await;
            (began.elapsed().as_secs_f64(), refused.get())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_that_come_at_any_rate_leave_the_window_open() {
        let (calm_s, _) = CALM.read(&[20_000]).await;
        for share in [0.001, 0.01, 0.05] {
            let (took_s, _) = Store { share, ..CALM }.read(&[20_000]).await;
            assert!(took_s < 1.2 * calm_s, "{took_s} s at {share}, and {calm_s} s without");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_on_the_rate_is_used_and_not_hammered() {
        for (nodes, max_per_s) in [(1, 100), (1, 500), (8, 2000)] {
            let reads = vec![20_000 / nodes; nodes as usize];
            let (took_s, refused) = Store { max_per_s, ..CALM }.read(&reads).await;
            let best_s = 20_000.0 / f64::from(max_per_s);
            assert!(took_s < 1.25 * best_s && refused < 1500, "{took_s} s, {refused} refused");
        }
    }

    /// How many times as long these `reads` take as the limit of the `store` demands.
    async fn slowdown(store: Store, reads: &[u32]) -> f64 {
        let best_s = f64::from(reads.iter().sum::<u32>()) / f64::from(store.max_per_s);
        store.read(reads).await.0 / best_s
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_that_begins_far_above_the_limit_still_reads_at_the_limit() {
        for reads in [&[500][..], &[250; 2], &[500; 2], &[250; 8]] {
            let slowdown = slowdown(LIMITED, reads).await;
            assert!(slowdown < 1.2, "{slowdown} for {reads:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_outlasts_a_short_outage() {
        let store = Store { outage: ms(1000)..ms(1300), ..LIMITED };
        let slowdown = slowdown(store, &[1000; 2]).await;
        assert!(slowdown < 1.2, "{slowdown}, of which the outage explains 1.075");
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_take_over_the_rate_of_those_that_have_finished() {
        let reads = [&[600; 2][..], &[60; 14]].concat();
        let slowdown = slowdown(Store { cores: 1, ..LIMITED }, &reads).await;
        assert!(slowdown < 1.2, "{slowdown}");
    }
}
