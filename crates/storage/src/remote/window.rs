//! A congestion window for requests to an object store, shared by all of a node's jobs.
//!
//! A request first *waits* for the reply to begin, and then *transfers* its body. Waiting loads no
//! link, so a distant store needs hundreds of requests in flight. Transferring does: too many at
//! once overflow a switch's queue, and TCP then sends packets twice (journal 040).
//!
//! So the window grows by one for each reply, as in TCP's slow start, until too many requests have
//! been transferring for a whole round trip (a standing queue, as in RFC 8289). From then on it
//! changes once for each round trip: it loses the excess, or grows by a few. By Little's law it
//! settles at the store's delay times the request rate, plus the transfers allowed. If the store
//! is [overloaded](super::overload), it is cut by a factor, and then grows by only one for each round trip.
//!
//! A reply also begins late if it stands in a queue behind other nodes' replies, and more requests
//! would only lengthen that queue. A job that arrives must wait for all of it. So, as in LEDBAT and TCP
//! Vegas, the window does not grow for a reply that is clearly later than the lowest mean delay seen,
//! and it shrinks while the mean is several times that (journal 1441). This baseline expires, as in
//! BBR, once replies have been late at the smallest window for a while: that is not this node's doing.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use super::{BucketTraffic, overload::Overload};
use crate::FetchLimits;

/// How many response bodies may be arriving at once for each core. S3 gives a connection about 80
/// MB/s, and a core decodes about 500 MB/s of stored bytes.
const TRANSFERS_PER_CORE: u32 = 6;
/// A response that takes longer to begin has been queued, so the request window shrinks.
const MAX_STORE_LATENCY: Duration = Duration::from_millis(500);
/// If responses take this many times as long to begin as their baseline, they are in a queue, so
/// the request window shrinks (journal 053).
const MAX_DELAY_FACTOR: f64 = 4.0;
/// A response that takes this much longer to begin than the baseline does not make the window grow.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// For this long after a cut, the request window grows additively and may stay
/// below its usual minimum.
const THROTTLE_RECOVERY_TIME: Duration = Duration::from_secs(5);
/// The most that a reply adds meanwhile, unless the window has collapsed. A small window that grew by one for
/// each round trip would have a tenth of its requests refused.
const MAX_THROTTLED_GROWTH: f64 = 0.02;
/// A request window that has been idle for this long starts again from its minimum.
const WINDOW_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long delays may keep the window at its floor before their baseline is measured anew.
const BASELINE_EXPIRY: Duration = Duration::from_secs(2);
/// A window of up to this many times the smallest counts as at its floor. Chance lets a few replies
/// come early, and each of those adds one.
const NEAR_FLOOR_FACTOR: u32 = 4;
/// What a reply adds to the window once its baseline has expired. The baselines of all nodes expire
/// together, and doubling every window would double the queue before any reply showed it.
const GROWTH_AFTER_EXPIRY: f64 = 0.25;
/// Each expiry lets a queue of other nodes' replies grow, so the next takes twice as long, up to this
/// many times over.
const MAX_EXPIRY_DOUBLINGS: u32 = 4;

/// Limits the requests in flight to one bucket, and serves those that wait in order of arrival.
#[derive(Debug, Default)]
pub(crate) struct RequestWindow(Mutex<WindowState>);

#[derive(Debug, Default)]
struct WindowState {
    limits: FetchLimits,
    /// How many requests may be in flight. Fractions add up during additive increase.
    size: f64,
    in_flight: u32,
    transferring: u32,
    waiting: VecDeque<oneshot::Sender<RequestPermit>>,
    /// Since when too many bodies have been arriving at once, without a break.
    congested_since: Option<Instant>,
    /// When the window last lost its excess. `None` during slow start.
    last_trim: Option<Instant>,
    /// The baseline, and a moving average of the time that a reply takes to begin.
    delays: Option<(Duration, Duration)>,
    first_reply_at: Option<Instant>,
    /// Since when long delays have kept the window at its floor.
    at_floor_since: Option<Instant>,
    /// How often the baseline has expired since the window was last idle.
    expiries: u32,
    overload: Overload,
    last_used: Option<Instant>,
}

/// The right to have one request in flight. Dropping it lets the next one start.
#[derive(Debug)]
pub struct RequestPermit {
    /// The window that the permit came from. `None` if its waiter was gone, so that it was never
    /// counted.
    traffic: Option<Arc<BucketTraffic>>,
    is_transferring: bool,
}

impl BucketTraffic {
    /// Waits until it is the caller's turn, and the window has room for one more request.
    pub async fn admit(self: &Arc<Self>, limits: FetchLimits) -> RequestPermit {
        let Some(turn) = limits.turn.clone() else { return self.acquire(limits).await };
        loop {
            turn.wait().await;
            let permit = self.acquire(limits.clone()).await;
            if turn.take() {
                return permit;
            }
        }
    }

    async fn acquire(self: &Arc<Self>, limits: FetchLimits) -> RequestPermit {
        let (grant, granted) = oneshot::channel();
        {
            let mut state = self.window.0.lock();
            state.waiting.push_back(grant);
            state.limits = FetchLimits { turn: None, ..limits };
            if state.in_flight == 0
                && state.last_used.is_none_or(|at| at.elapsed() > WINDOW_IDLE_TIMEOUT)
            {
                state.size = if state.is_throttled() { state.size } else { 0.0 };
                (state.last_trim, state.at_floor_since, state.expiries) = (None, None, 0);
                // The baseline stays, since the store may by now be busy with other nodes' requests.
                state.delays = state.delays.map(|(baseline, _)| (baseline, baseline));
            }
            state.resize(0.0);
            state.grant(self);
        }
        granted.await.expect("a request leaves the queue only with a permit")
    }

    /// How many requests may be in flight now.
    pub fn window_size(&self) -> u32 {
        self.window.0.lock().size as u32
    }
}

impl RequestWindow {
    /// The store has answered a request that was `sent` then, and `is_refused` if that was "slow down".
    pub(super) fn record_answer(&self, sent: Instant, is_refused: bool) {
        let state = &mut *self.0.lock();
        if let Some(size) = state.overload.record_answer(sent, is_refused, state.size) {
            state.resize(size - state.size);
        }
    }
}

impl WindowState {
    fn max_transfers(&self) -> u32 {
        TRANSFERS_PER_CORE * self.limits.cores
    }

    /// How much the window changes for a reply that has just begun, `delay` after its request.
    fn change_for_reply(&mut self, delay: Duration) -> f64 {
        let (baseline, mean) = self.record_delay(delay);
        let is_queued = mean > baseline.mul_f64(MAX_DELAY_FACTOR) || delay > MAX_STORE_LATENCY;
        // The first requests were sent together, so their delays cannot be compared with each other.
        let is_first_round = self.first_reply_at.get_or_insert_with(Instant::now).elapsed() < delay;
        let is_late = is_first_round || delay > baseline + TARGET_QUEUE_DELAY;
        let excess = self.transferring.saturating_sub(self.max_transfers());
        if excess > 0 {
            let congested_since = *self.congested_since.get_or_insert_with(Instant::now);
            // A trim shows its effect only in the replies to requests that were sent after it.
            if self.last_trim.unwrap_or(congested_since).elapsed() >= delay
                && self.in_flight <= self.size as u32
            {
                self.last_trim = Some(Instant::now());
                return -f64::from(excess);
            }
        }
        if is_queued {
            -1.0
        } else if self.in_flight > self.size as u32 {
            // No request has been sent since the window shrank, so the next round trip starts later.
            self.last_trim = self.last_trim.map(|_| Instant::now());
            0.0
        } else if is_late || self.waiting.is_empty() || (excess > 0 && self.last_trim.is_some()) {
            0.0
        } else if self.is_throttled() {
            let has_collapsed = self.overload.has_collapsed(self.size);
            self.size.recip().min(if has_collapsed { 1.0 } else { MAX_THROTTLED_GROWTH })
        } else if self.last_trim.is_some() {
            f64::from(self.max_transfers()) / self.size
        } else if self.expiries > 0 {
            GROWTH_AFTER_EXPIRY
        } else {
            1.0
        }
    }

    /// Records that a reply began after `delay`. Returns the baseline, and the mean delay.
    fn record_delay(&mut self, delay: Duration) -> (Duration, Duration) {
        let (mut baseline, mean) = self.delays.unwrap_or((delay, delay));
        let mean = (15 * mean + delay.min(MAX_STORE_LATENCY)) / 16;
        let is_late = mean > baseline.mul_f64(MAX_DELAY_FACTOR).min(baseline + TARGET_QUEUE_DELAY);
        let is_at_floor = is_late && self.size as u32 <= NEAR_FLOOR_FACTOR * self.max_transfers();
        self.at_floor_since = self.at_floor_since.or(Some(Instant::now())).filter(|_| is_at_floor);
        let expiry = BASELINE_EXPIRY * (1 << self.expiries.min(MAX_EXPIRY_DOUBLINGS));
        if self.at_floor_since.take_if(|since| since.elapsed() > expiry).is_some() {
            (baseline, self.expiries) = (mean, self.expiries + 1);
        }
        *self.delays.insert((baseline.min(mean), mean))
    }

    fn is_throttled(&self) -> bool {
        self.overload.last_cut().is_some_and(|at| at.elapsed() < THROTTLE_RECOVERY_TIME)
    }

    fn resize(&mut self, change: f64) {
        let min = if self.is_throttled() { 1 } else { self.max_transfers() };
        let size = (self.size + change).max(min.into());
        self.size = size.min(self.limits.max_requests.max(1).into());
    }

    fn grant(&mut self, traffic: &Arc<BucketTraffic>) {
        while self.in_flight < self.size as u32
            && let Some(waiter) = self.waiting.pop_front()
        {
            let permit = RequestPermit { traffic: Some(traffic.clone()), is_transferring: false };
            match waiter.send(permit) {
                Ok(()) => self.in_flight += 1,
                Err(mut unclaimed) => unclaimed.traffic = None,
            }
        }
    }
}

impl RequestPermit {
    /// The reply has begun, `delay` after the request was sent. Its body is now being transferred.
    pub fn reply_began(&mut self, delay: Duration) {
        let Some(traffic) = self.traffic.as_ref().filter(|_| !self.is_transferring) else { return };
        let mut state = traffic.window.0.lock();
        self.is_transferring = true;
        state.transferring += 1;
        let change = state.change_for_reply(delay);
        state.resize(change);
        state.grant(traffic);
    }
}

impl Drop for RequestPermit {
    fn drop(&mut self) {
        let Some(traffic) = self.traffic.take() else { return };
        let mut state = traffic.window.0.lock();
        state.in_flight -= 1;
        state.transferring -= u32::from(self.is_transferring);
        if state.transferring <= state.max_transfers() {
            state.congested_since = None;
        }
        state.last_used = Some(Instant::now());
        state.grant(&traffic);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::{StreamExt, poll, stream};
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tokio::{sync::watch, time::sleep};

    use super::*;

    fn ample_limits() -> FetchLimits {
        FetchLimits { max_requests: 1000, ..FetchLimits::default() }
    }

    /// A turn that the test gives and takes.
    #[derive(Debug)]
    struct ManualTurn(watch::Sender<bool>);

    #[async_trait::async_trait]
    impl crate::remote::StoreTurn for ManualTurn {
        fn take(&self) -> bool {
            *self.0.borrow()
        }

        async fn wait(&self) {
            self.0.subscribe().wait_for(|&has_come| has_come).await.unwrap();
        }
    }

    /// Sends 5,000 requests to a store that answers after `delay` over a link that carries one
    /// body in `transfer`. Returns the time taken, and the window at the end of the first half.
    async fn fetch(delay: Duration, transfer: Duration) -> (Duration, u32) {
        let (traffic, link) = (Arc::<BucketTraffic>::default(), tokio::sync::Mutex::new(()));
        let (began, mut window) = (Instant::now(), 0);
        let request = |_| async {
            let mut permit = traffic.admit(ample_limits()).await;
            sleep(delay).await;
            permit.reply_began(delay);
            let _link = link.lock().await;
            sleep(transfer).await;
        };
        let mut replies = stream::iter(0..5000).map(request).buffer_unordered(2000).enumerate();
        while let Some((count, ())) = replies.next().await {
            window = if count == 2500 { traffic.window_size() } else { window };
        }
        (began.elapsed(), window)
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_to_hide_a_delay_and_no_further() {
        let (took, window) = fetch(Duration::from_millis(200), Duration::from_millis(2)).await;
        assert!(took < Duration::from_millis(12_500), "{took:?}, where the link needs 10 s");
        assert!((80..130).contains(&window), "{window}, where the delay needs 100");
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_stays_small_when_the_link_is_the_limit() {
        let (_, window) = fetch(Duration::from_millis(2), Duration::from_millis(30)).await;
        assert!(window <= TRANSFERS_PER_CORE + 2, "{window}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_stays_small_when_replies_wait_in_a_queue_before_they_begin() {
        let (traffic, link) = (Arc::<BucketTraffic>::default(), tokio::sync::Mutex::new(()));
        let request = |_| async {
            let (mut permit, sent) = (traffic.admit(ample_limits()).await, Instant::now());
            let _link = link.lock().await;
            sleep(Duration::from_millis(2)).await;
            permit.reply_began(sent.elapsed());
            traffic.window_size()
        };
        let sizes: Vec<u32> = stream::iter(0..1000).map(request).buffered(500).collect().await;
        assert_eq!(sizes[500], TRANSFERS_PER_CORE);
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_first_meet_a_store_behind_each_other_do_not_double_its_queue() {
        let (link, nodes, service) = (tokio::sync::Mutex::new(()), 16, Duration::from_millis(2));
        let node = async |_| {
            let traffic = Arc::<BucketTraffic>::default();
            let request = |_| async {
                let (mut permit, sent) = (traffic.admit(ample_limits()).await, Instant::now());
                let _link = link.lock().await;
                sleep(service).await;
                permit.reply_began(sent.elapsed());
                sent.elapsed()
            };
            stream::iter(0..200).map(request).buffer_unordered(200).collect::<Vec<_>>().await
        };
        let delays = futures::future::join_all((0..nodes).map(node)).await;
        let longest = delays.into_iter().flatten().max().unwrap();
        let at_floor = nodes * TRANSFERS_PER_CORE * service;
        assert!(longest < 2 * at_floor, "{longest:?}, and {at_floor:?} at the smallest windows");
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_recovers_from_replies_that_came_unusually_fast() {
        let patterns: [fn(u32) -> bool; 3] = [|n| n == 0, |n| n % 100 == 50, |n| n < 300];
        for is_fast in patterns {
            let traffic = Arc::<BucketTraffic>::default();
            let request = async |number| {
                let mut permit = traffic.admit(ample_limits()).await;
                let delay = Duration::from_millis(if is_fast(number) { 10 } else { 60 });
                sleep(delay).await;
                permit.reply_began(delay);
                traffic.window_size()
            };
            let sizes: Vec<u32> = stream::iter(0..3000).map(request).buffered(200).collect().await;
            assert!(sizes[2500] >= 100, "{}", sizes[2500]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_on_a_distant_store_whose_delays_vary() {
        let (traffic, began) = (Arc::<BucketTraffic>::default(), Instant::now());
        let request = async |number: u64| {
            let mut permit = traffic.admit(ample_limits()).await;
            let delay = Duration::from_millis(100 + number * 77 % 200);
            sleep(delay).await;
            permit.reply_began(delay);
        };
        stream::iter(0..5000).for_each_concurrent(200, request).await;
        assert!(began.elapsed() < Duration::from_secs(9), "{:?}, and 5 s at best", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn many_refusals_cut_the_window_once_for_each_round_trip() {
        let traffic = Arc::<BucketTraffic>::default();
        let _permit = traffic.admit(FetchLimits { cores: 10, ..ample_limits() }).await;
        let sent = Instant::now();
        sleep(Duration::from_millis(60)).await;
        (0..30).for_each(|_| traffic.window.record_answer(sent, true));
        assert_eq!(traffic.window_size(), 42);
        (0..99).for_each(|_| traffic.window.record_answer(Instant::now(), true));
        assert_eq!(traffic.window_size(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_that_a_burst_of_refusals_has_closed_opens_by_one_for_each_round_trip() {
        let (traffic, delay) = (Arc::<BucketTraffic>::default(), Duration::from_millis(30));
        drop(traffic.admit(FetchLimits { cores: 10, ..ample_limits() }).await);
        (0..99).for_each(|_| traffic.window.record_answer(Instant::now(), true));
        let began = Instant::now();
        let request = async |_| {
            let mut permit = traffic.admit(ample_limits()).await;
            sleep(delay).await;
            permit.reply_began(delay);
        };
        stream::iter(0..100).for_each_concurrent(100, request).await;
        assert!(began.elapsed() < 20 * delay, "{:?}", began.elapsed());
    }

    /// Has so many `nodes` make 20,000 reads of 100 ms, 96 at a time. The store refuses this `share` at random,
    /// and any beyond `max_per_s`. Returns the seconds that it takes, and the refusals.
    async fn read_among_refusals(nodes: usize, share: f64, max_per_s: u32) -> (f64, u32) {
        let (began, refused) = (Instant::now(), Cell::new(0));
        let (busy_until, chance) = (Cell::new(began), RefCell::new(StdRng::seed_from_u64(7)));
        let is_served = || {
            let (now, delay) = (Instant::now(), Duration::from_millis(100));
            let is_served =
                !chance.borrow_mut().random_bool(share) && busy_until.get() < now + delay;
            if is_served {
                busy_until.set(busy_until.get().max(now) + Duration::from_secs(1) / max_per_s);
            }
            is_served
        };
        let node = async |_| {
            let traffic = Arc::<BucketTraffic>::default();
            let read = async |_| {
                let mut permit = traffic.admit(ample_limits()).await;
                for refusals in 0.. {
                    let (sent, is_served) = (Instant::now(), is_served());
                    sleep(Duration::from_millis(100)).await;
                    traffic.window.record_answer(sent, !is_served);
                    if is_served {
                        return permit.reply_began(sent.elapsed());
                    }
                    refused.set(refused.get() + 1);
                    // The HTTP client's backoff.
                    let pause_ms = chance.borrow_mut().random_range(0..50 << refusals.min(4));
                    sleep(Duration::from_millis(pause_ms)).await;
                }
            };
            stream::iter(0..20_000 / nodes).for_each_concurrent(96, read).await;
        };
        futures::future::join_all((0..nodes).map(node)).await;
        (began.elapsed().as_secs_f64(), refused.get())
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_that_come_at_any_rate_leave_the_window_open() {
        let (calm_s, _) = read_among_refusals(1, 0.0, u32::MAX).await;
        for share in [0.001, 0.01, 0.05] {
            let (took_s, _) = read_among_refusals(1, share, u32::MAX).await;
            assert!(took_s < 1.2 * calm_s, "{took_s} s at {share}, and {calm_s} s without");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_on_the_rate_is_used_and_not_hammered() {
        for (nodes, max_per_s) in [(1, 100), (1, 500), (8, 2000)] {
            let (took_s, refused) = read_among_refusals(nodes, 0.0, max_per_s).await;
            let best_s = 20_000.0 / f64::from(max_per_s);
            assert!(took_s < 1.25 * best_s && refused < 1500, "{took_s} s, {refused} refused");
        }
    }

    #[tokio::test]
    async fn a_request_that_loses_its_turn_while_it_waits_lets_others_pass() {
        let (traffic, turn) = (Arc::<BucketTraffic>::default(), watch::Sender::new(true));
        let one_request = FetchLimits { max_requests: 1, ..FetchLimits::default() };
        let long_job =
            FetchLimits { turn: Some(Arc::new(ManualTurn(turn.clone()))), ..one_request.clone() };
        let held = traffic.admit(long_job.clone()).await;
        let [mut long, mut gone, mut short] = [long_job, one_request.clone(), one_request]
            .map(|limits| Box::pin(traffic.admit(limits)));
        for waiter in [&mut long, &mut gone, &mut short] {
            assert!(poll!(waiter).is_pending());
        }
        turn.send_replace(false);
        drop((gone, held));

        assert!(poll!(&mut long).is_pending());
        drop(short.await);
        assert!(poll!(&mut long).is_pending(), "although the window is empty");
        turn.send_replace(true);
        long.await;
    }
}
