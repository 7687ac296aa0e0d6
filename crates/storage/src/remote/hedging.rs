//! Hedged requests: a request, or the rest of its body, is sent again when that is expected to finish
//! sooner (journal 4200). See Dean and Barroso, "The Tail at Scale" (2013).
//!
//! ```text
//!   first copy   ├───────── limit ─────────┼·············································►  dropped
//!   repeat                                 ├── usual ──┤  used
//! ```
//!
//! What a repeat would take is known from the last requests of the same [`Step`] and about the same size.
//! Repeats draw on a budget of bytes, so that a store that is slow because it is overloaded gets little
//! more load.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The share of the traffic that may be wasted on repeats.
const MAX_WASTED_SHARE: f64 = 0.03;
/// A repeat that wins is charged this share of its cost. So up to 12% of the requests may be late.
const WINNER_COST_SHARE: f64 = 0.25;
/// What a request costs beside the bytes that it sends: about what a dropped connection has in flight.
const REQUEST_BYTES: u64 = 1 << 20;
/// The budget of a new process, and the most that can be saved up.
const BUDGET_BYTES: [f64; 2] = [(4 * REQUEST_BYTES) as f64, (16 * REQUEST_BYTES) as f64];
/// Added to every limit, so that jitter or a busy CPU causes no repeat.
const MARGIN: Duration = Duration::from_millis(100);
/// The limit of a step that has not been timed yet, without its bytes. It includes connecting.
const FIRST_LIMIT: Duration = Duration::from_millis(300);
/// The speed that is expected of such a step: 1 Mbit/s.
const FIRST_BYTES_PER_S: f64 = 125e3;
/// How many times are remembered for each step and size.
const SAMPLES: usize = 32;
/// Sizes below this take the same time. A body's speed is measured over the time for four such pieces.
const PIECE_BYTES: u64 = 64 << 10;
/// A body is not late while it gets this share of what the others get on average.
const MIN_FAIR_SHARE: f64 = 0.25;
/// The most copies of one request that are in flight.
const MAX_COPIES: usize = 3;

/// Work of a store that takes about equally long for equal sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    /// A read, until its answer begins.
    Read,
    /// The body of a read.
    Body,
    Listing,
    /// A write of the bytes that the request carries.
    Put,
    Delete,
    BeginUpload,
    CopyPart,
    CompleteUpload,
}

/// The usual times of one bucket's requests, and the budget for repeating them.
#[derive(Debug)]
pub(crate) struct Hedging {
    /// The latest times, oldest first, by step and [`size_class`].
    times: Mutex<BTreeMap<(Step, u32), VecDeque<Duration>>>,
    /// One large repeat may overdraw it.
    budget_bytes: Mutex<f64>,
    /// How many bodies are arriving, and the bytes that all bodies have brought so far.
    bodies: AtomicU64,
    body_bytes: AtomicU64,
}

impl Default for Hedging {
    fn default() -> Self {
        let (times, bodies, body_bytes) = Default::default();
        Self { times, budget_bytes: BUDGET_BYTES[0].into(), bodies, body_bytes }
    }
}

/// The sizes of one class differ by a factor of two or three.
fn size_class(bytes: u64) -> u32 {
    (1 + bytes / PIECE_BYTES).ilog2()
}

/// The longest usual one of these `times`: Tukey's outer fence, and at least twice the upper quartile.
/// While a queue builds up, the newest time shows that before the quartile does.
fn fence(times: &VecDeque<Duration>) -> Duration {
    let mut sorted: Vec<_> = times.iter().copied().collect();
    sorted.sort_unstable();
    let (lower, upper) = (sorted[sorted.len() / 4], sorted[3 * sorted.len() / 4]);
    (upper + 3 * upper.saturating_sub(lower)).max(2 * upper.max(times[times.len() - 1]))
}

impl Hedging {
    /// Runs `send`, which has the store work on so many `bytes`, and runs it again if it is late. Returns
    /// the first answer that `is_final` and drops the other copies, or else the answer that comes last.
    pub async fn race<F: Future>(
        &self,
        step: Step,
        bytes: u64,
        send: impl Fn() -> F,
        is_final: impl Fn(&F::Output) -> bool,
    ) -> F::Output {
        let timed = |is_repeat| {
            let (began, answer) = (Instant::now(), send());
            async move { (answer.await, began.elapsed(), is_repeat) }
        };
        // The debt for a copy of gigabytes would stop all repeats for hours.
        let cost = ((REQUEST_BYTES + bytes) as f64).min(BUDGET_BYTES[1]);
        let (mut copies, mut is_answered) = (FuturesUnordered::from_iter([timed(false)]), false);
        loop {
            let may_repeat = !is_answered && copies.len() < MAX_COPIES;
            tokio::select! {
                biased;
                Some((answer, took, is_repeat)) = copies.next() => {
                    is_answered = true;
                    let has_won = is_final(&answer);
                    if has_won || copies.is_empty() {
                        self.record(step, bytes, took);
                        self.earn(cost, is_repeat && has_won);
                        return answer;
                    }
                }
                () = self.until_late(step, bytes, cost), if may_repeat => copies.push(timed(true)),
            }
        }
    }

    /// Returns once a step that starts now has passed its limit, and the `cost` of a repeat is paid.
    async fn until_late(&self, step: Step, bytes: u64, cost: f64) {
        let began = Instant::now();
        // Most requests end within the margin, and need no look at the times.
        sleep(MARGIN).await;
        loop {
            let left = (MARGIN + self.longest(step, bytes)).saturating_sub(began.elapsed());
            if left.is_zero() && self.spend(cost) {
                return;
            }
            // Other requests change the limit and the budget meanwhile.
            sleep(if left.is_zero() { MARGIN } else { left.min(FIRST_LIMIT) }).await;
        }
    }

    /// The longest usual time of a `step` for so many `bytes`.
    fn longest(&self, step: Step, bytes: u64) -> Duration {
        let times = self.times.lock();
        let known = |step, bytes| times.get(&(step, size_class(bytes))).map(fence);
        known(step, bytes).unwrap_or_else(|| {
            let read = known(Step::Read, 0).unwrap_or_default();
            let latency = FIRST_LIMIT.saturating_sub(MARGIN) + read;
            let latency = if step == Step::Body { Duration::ZERO } else { latency };
            latency + Duration::from_secs_f64(bytes as f64 / FIRST_BYTES_PER_S)
        })
    }

    fn record(&self, step: Step, bytes: u64, took: Duration) {
        let mut times = self.times.lock();
        let times = times.entry((step, size_class(bytes))).or_default();
        if times.len() == SAMPLES {
            times.pop_front();
        }
        times.push_back(took);
    }

    /// Takes `cost` from the budget, unless that is used up.
    fn spend(&self, cost: f64) -> bool {
        let mut budget = self.budget_bytes.lock();
        let is_affordable = *budget >= REQUEST_BYTES as f64;
        *budget -= if is_affordable { cost } else { 0.0 };
        is_affordable
    }

    /// Adds to the budget for a request of this `cost` that has ended.
    fn earn(&self, cost: f64, has_repeat_won: bool) {
        let share = if has_repeat_won { 1.0 - WINNER_COST_SHARE } else { MAX_WASTED_SHARE };
        let mut budget = self.budget_bytes.lock();
        *budget = (*budget + share * cost).min(BUDGET_BYTES[1]);
    }

    /// Begins to time a body of `len` bytes.
    pub fn body(&self, len: u64) -> BodyPace<'_> {
        self.bodies.fetch_add(1, Relaxed);
        let began = Instant::now();
        let lap = Lap { began, rest: len, all_bytes: self.body_bytes.load(Relaxed) };
        BodyPace { hedging: self, len, rest: len, began, lap, is_repeated: false }
    }
}

/// Measures the speed of one body, to tell when the rest of it should be asked for again.
pub(crate) struct BodyPace<'a> {
    hedging: &'a Hedging,
    len: u64,
    rest: u64,
    began: Instant,
    lap: Lap,
    is_repeated: bool,
}

/// The start of the time over which a body's speed is measured.
struct Lap {
    began: Instant,
    rest: u64,
    /// The bytes of all the bucket's bodies by then.
    all_bytes: u64,
}

impl BodyPace<'_> {
    /// How often to ask [`Self::is_late`].
    pub const LOOK_INTERVAL: Duration = MARGIN;

    /// Counts so many `bytes` that have arrived.
    pub fn add(&mut self, bytes: u64) {
        self.hedging.body_bytes.fetch_add(bytes, Relaxed);
        self.rest = self.rest.saturating_sub(bytes);
    }

    /// Whether a new request for the rest is expected to finish sooner. If so, it has been paid for.
    pub fn is_late(&mut self) -> bool {
        let hedging = self.hedging;
        let latency = MARGIN + hedging.longest(Step::Read, 0);
        let whole = hedging.longest(Step::Body, self.len);
        let new_request =
            |bytes: u64| latency + whole.mul_f64(bytes.min(self.rest) as f64 / self.len as f64);
        let (lasted, moved) = (self.lap.began.elapsed(), (self.lap.rest - self.rest) as f64);
        if lasted < new_request(4 * PIECE_BYTES) {
            return false;
        }
        let is_slow =
            self.rest as f64 * lasted.as_secs_f64() > moved * new_request(self.rest).as_secs_f64();
        // If the others are about as slow, the link is full, and a new connection would get no more.
        let all_moved = (hedging.body_bytes.load(Relaxed) - self.lap.all_bytes) as f64;
        let fair_share = MIN_FAIR_SHARE * all_moved / hedging.bodies.load(Relaxed) as f64;
        let is_link_full = hedging.bodies.load(Relaxed) > MAX_COPIES as u64 && moved > fair_share;
        self.begin_lap();
        is_slow && !is_link_full && hedging.spend(REQUEST_BYTES as f64)
    }

    /// The rest now comes from a new request.
    pub fn switch(&mut self) {
        self.is_repeated = true;
        self.begin_lap();
    }

    fn begin_lap(&mut self) {
        let all_bytes = self.hedging.body_bytes.load(Relaxed);
        self.lap = Lap { began: Instant::now(), rest: self.rest, all_bytes };
    }
}

impl Drop for BodyPace<'_> {
    fn drop(&mut self) {
        let hedging = self.hedging;
        hedging.bodies.fetch_sub(1, Relaxed);
        if self.rest == 0 {
            let took = self.began.elapsed();
            // A repeat has won if its body has kept a usual speed from then on.
            if self.is_repeated && took < 2 * (FIRST_LIMIT + hedging.longest(Step::Body, self.len))
            {
                hedging.earn(REQUEST_BYTES as f64, true);
            } else {
                hedging.record(Step::Body, self.len, took);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Makes 1,000 reads, of which copy number `n` takes `delay_ms(n)`. Returns the longest wait
    /// and the number of copies.
    async fn read(delay_ms: impl Fn(u64) -> u64) -> (Duration, u64) {
        let (hedging, copies, mut longest) = (Hedging::default(), Cell::new(0), Duration::ZERO);
        for _ in 0..1000 {
            let began = Instant::now();
            let send = || sleep(ms(delay_ms(copies.replace(copies.get() + 1))));
            hedging.race(Step::Read, 0, send, |()| true).await;
            longest = longest.max(began.elapsed());
        }
        (longest, copies.get())
    }

    #[tokio::test(start_paused = true)]
    async fn stalls_are_not_waited_for_even_if_one_request_in_twenty_has_one() {
        for (one_in, all_copies) in [(100, 1010), (20, 1053)] {
            let (longest, copies) = read(|n| if n % one_in == 10 { 2000 } else { 60 }).await;
            assert!(longest < ms(300), "{longest:?}");
            assert_eq!(copies, all_copies);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_whose_repeats_are_no_faster_gets_few_more_requests() {
        let (hedging, copies) = (Hedging::default(), Cell::new(0));
        for number in 0..1000 {
            let send = || {
                copies.set(copies.get() + 1);
                sleep(ms(if number % 10 == 9 { 9000 } else { 1 }))
            };
            hedging.race(Step::Read, 0, send, |()| true).await;
        }
        assert!((1020..=1035).contains(&copies.get()), "{copies:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_queue_up_or_are_larger_than_the_last_are_not_repeated() {
        let (hedging, copies, link) =
            (Hedging::default(), Cell::new(0), tokio::sync::Mutex::new(()));
        let put = async |bytes: u64| {
            let send = || async {
                copies.set(copies.get() + 1);
                let _link = link.lock().await;
                sleep(ms(20 + bytes / 1000)).await;
            };
            hedging.race(Step::Put, bytes, send, |()| true).await;
        };
        for _ in 0..40 {
            put(100).await;
        }
        join_all([100; 64].map(put)).await;
        put(8 << 20).await;
        assert_eq!(copies.get(), 105);
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_waits_for_the_other_copies() {
        // Each copy's time, and whether it is the one that takes effect.
        for copies in [[(900, true), (10, false)], [(400, false), (200, true)]] {
            let count = Cell::new(0);
            let send = || {
                let (took_ms, is_applied) = copies[count.replace(count.get() + 1)];
                async move {
                    sleep(ms(took_ms)).await;
                    is_applied
                }
            };
            assert!(Hedging::default().race(Step::Put, 0, send, |&is_applied| is_applied).await);
        }
    }

    /// Lets bodies of 8 MB arrive at these `speeds_kb_s` for a second, after one has taken a second.
    /// Returns which were found late.
    async fn late_bodies(speeds_kb_s: &[u64]) -> Vec<bool> {
        let hedging = Hedging::default();
        hedging.record(Step::Body, 8_000_000, ms(1000));
        let arrive = async |&kb_s: &u64| {
            let (mut pace, mut was_late) = (hedging.body(8_000_000), false);
            for _ in 0..10 {
                sleep(ms(50)).await;
                pace.add(100 * kb_s);
                sleep(ms(50)).await;
                was_late |= pace.is_late();
            }
            was_late
        };
        join_all(speeds_kb_s.iter().map(arrive)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_late_unless_all_share_a_full_link() {
        assert_eq!(late_bodies(&[150]).await, [true]);
        assert_eq!(late_bodies(&[7000, 7000, 150, 5000]).await, [false, false, true, false]);
        assert_eq!(late_bodies(&[150, 300, 150, 100]).await, [false; 4]);
    }
}
