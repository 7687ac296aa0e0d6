//! Hedged requests: a read that takes unusually long is sent again, and the first reply is used.
//!
//! See Dean and Barroso, "The Tail at Scale" (2013). "Unusually long" is TCP's retransmission
//! timeout (RFC 6298). A token bucket keeps the second requests to a small share of all, so that
//! a store that is slow because it is overloaded gets little more load.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The share of requests that may be sent twice. At most 1.05 times the input is to be served.
const MAX_HEDGED_SHARE: f64 = 0.03;
/// Hedges that can be saved up, and those that a new process starts with.
const MAX_SAVED_HEDGES: f64 = 16.0;
const INITIAL_HEDGES: f64 = 4.0;
/// Added to the timeout, so that a near store's jitter or a busy processor causes no hedges.
const MARGIN: Duration = Duration::from_millis(100);
/// The timeout until a first reply has been timed. It includes making a connection.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(300);
/// The most copies of one request that are under way at once.
const MAX_COPIES: usize = 3;

/// How long one kind of request usually takes, and how many hedges are left.
#[derive(Debug)]
pub(crate) struct Hedging(Mutex<State>);

#[derive(Debug)]
struct State {
    /// Running means of the time until a reply begins, and of its distance from that mean.
    delay: Option<(Duration, Duration)>,
    hedges: f64,
}

impl Default for Hedging {
    fn default() -> Self {
        Self(Mutex::new(State { delay: None, hedges: INITIAL_HEDGES }))
    }
}

impl Hedging {
    /// Runs `send`, again if it stalls, and returns what comes first. The others are dropped.
    pub async fn race<F: Future>(&self, send: impl Fn() -> F) -> F::Output {
        let timed = || {
            let (began, reply) = (Instant::now(), send());
            async move { (reply.await, began.elapsed()) }
        };
        let mut copies = FuturesUnordered::from_iter([timed()]);
        loop {
            let may_hedge = copies.len() < MAX_COPIES;
            tokio::select! {
                biased;
                Some((reply, delay)) = copies.next() => {
                    self.record(delay);
                    return reply;
                }
                () = self.stall(), if may_hedge => copies.push(timed()),
            }
        }
    }

    /// Returns once something that began now has taken unusually long, and may be tried again.
    pub async fn stall(&self) {
        loop {
            let delay = self.0.lock().delay;
            sleep(delay.map_or(INITIAL_TIMEOUT, |(mean, spread)| mean + 4 * spread + MARGIN)).await;
            let mut state = self.0.lock();
            if state.hedges >= 1.0 {
                state.hedges -= 1.0;
                return;
            }
        }
    }

    fn record(&self, delay: Duration) {
        let mut state = self.0.lock();
        state.hedges = (state.hedges + MAX_HEDGED_SHARE).min(MAX_SAVED_HEDGES);
        let (mean, spread) = state.delay.unwrap_or((delay, delay / 2));
        state.delay = Some(((7 * mean + delay) / 8, (3 * spread + mean.abs_diff(delay)) / 4));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Makes 1,000 reads, of which copy number `n` takes `delay_ms(n)`. Returns the longest wait
    /// and the number of copies.
    async fn read(delay_ms: impl Fn(u64) -> u64) -> (Duration, u64) {
        let (hedging, copies, mut longest) = (Hedging::default(), Cell::new(0), Duration::ZERO);
        for _ in 0..1000 {
            let began = Instant::now();
            let send = || sleep(Duration::from_millis(delay_ms(copies.replace(copies.get() + 1))));
            hedging.race(send).await;
            longest = longest.max(began.elapsed());
        }
        (longest, copies.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_stall_is_not_waited_for() {
        let (longest, copies) = read(|n| if n % 100 == 50 { 2000 } else { 60 }).await;
        assert!(longest < Duration::from_millis(300), "{longest:?}");
        assert_eq!(copies, 1010);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_stalls_often_gets_few_more_requests() {
        let (_, copies) = read(|n| if n % 20 < 19 { 1 } else { 9000 }).await;
        assert!((1020..=1035).contains(&copies), "{copies}");
    }
}
