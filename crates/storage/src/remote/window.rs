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
//! is [overloaded](super::overload), it is cut by a factor, and then grows by at most one for each round trip.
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
    /// The store has answered a request with anything but "slow down".
    pub(super) fn record_served(&self) {
        self.0.lock().overload.record_served();
    }

    /// The store has answered "slow down" to a request that was `sent` then, after so many `earlier`
    /// refusals of the same read. Returns the longest pause before its next try.
    pub(super) fn record_refusal(&self, sent: Instant, earlier: u32) -> Duration {
        let state = &mut *self.0.lock();
        if let Some(size) = state.overload.record_refusal(sent, earlier, state.size) {
            state.resize(size - state.size);
        }
        state.overload.pause(earlier, f64::from(state.in_flight) / state.size.max(1.0))
    }
}

impl WindowState {
    fn max_transfers(&self) -> u32 {
        TRANSFERS_PER_CORE * self.limits.cores
    }

    /// How much the window changes for a reply that has just begun, `delay` after its request.
    fn change_for_reply(&mut self, delay: Duration) -> f64 {
        // A read from before the last cut may have been refused. Its delay is then its own pauses, and no queue.
        if self.overload.last_cut().is_some_and(|cut| cut.elapsed() < delay) {
            return 0.0;
        }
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
            self.overload.growth(delay) / self.size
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
    use futures::{StreamExt, poll, stream};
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
