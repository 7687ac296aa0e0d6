//! Hedged requests: a read that takes unusually long is sent again, and the first reply is used.
//!
//! See Dean and Barroso, "The Tail at Scale" (2013). "Unusually long" is TCP's retransmission
//! timeout (RFC 6298). A token bucket keeps the second requests to a small share of all, so that
//! a store that is slow because it is overloaded gets little more load.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The share of requests that may be sent twice. The store should serve at most 1.05 times the
/// input.
const MAX_HEDGED_SHARE: f64 = 0.03;
/// The size of the token bucket that hedged requests draw on.
const MAX_HEDGE_TOKENS: f64 = 16.0;
/// The hedged requests that a new process may send before it has earned any.
const INITIAL_HEDGE_TOKENS: f64 = 4.0;
/// Added to the delay after which a request is hedged, so that jitter or a busy CPU causes no
/// hedges.
const HEDGE_MARGIN: Duration = Duration::from_millis(100);
/// The delay after which a request is hedged, until a response has been timed. It includes
/// connecting.
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The most copies of one hedged request that are in flight.
const MAX_REQUEST_COPIES: usize = 3;

/// The usual latency of one kind of request, and the token bucket for hedging it.
#[derive(Debug)]
pub(crate) struct Hedging(Mutex<HedgingState>);

#[derive(Debug)]
struct HedgingState {
    /// Moving averages of the time until a response begins, and of its deviation.
    delay: Option<(Duration, Duration)>,
    /// The tokens in the bucket. A hedged request takes one.
    hedges: f64,
}

impl Default for Hedging {
    fn default() -> Self {
        Self(Mutex::new(HedgingState { delay: None, hedges: INITIAL_HEDGE_TOKENS }))
    }
}

impl Hedging {
    /// Runs `send`, and runs it again if it stalls. Returns the first response, and drops the
    /// others.
    pub async fn race<F: Future>(&self, send: impl Fn() -> F) -> F::Output {
        let timed = || {
            let (began, reply) = (Instant::now(), send());
            async move { (reply.await, began.elapsed()) }
        };
        let mut copies = FuturesUnordered::from_iter([timed()]);
        loop {
            let may_hedge = copies.len() < MAX_REQUEST_COPIES;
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

    /// Returns once a request that starts now has taken unusually long, and a token has been taken
    /// to hedge it.
    pub async fn stall(&self) {
        loop {
            let delay = self.0.lock().delay;
            sleep(
                delay
                    .map_or(INITIAL_HEDGE_DELAY, |(mean, spread)| mean + 4 * spread + HEDGE_MARGIN),
            )
            .await;
            let mut state = self.0.lock();
            if state.hedges >= 1.0 {
                state.hedges -= 1.0;
                return;
            }
        }
    }

    fn record(&self, delay: Duration) {
        let mut state = self.0.lock();
        state.hedges = (state.hedges + MAX_HEDGED_SHARE).min(MAX_HEDGE_TOKENS);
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
