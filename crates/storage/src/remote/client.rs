//! The HTTP client under `object_store`. It sees each response before `object_store` retries it.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use http::{Method, StatusCode};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::BucketTraffic;

/// The longest random delay after a first "slow down" response. It doubles with each.
const FIRST_THROTTLE_DELAY: Duration = Duration::from_millis(50);
/// The longest delay after any "slow down" response.
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(1);
/// A store that has served no read for this long is down, not busy. Its "slow down" responses then
/// count as errors.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Hedges reads, and backs off with jitter when a read is throttled. Writes pass through unchanged.
#[derive(Debug)]
pub(super) struct HedgingClient {
    inner: HttpClient,
    traffic: Arc<BucketTraffic>,
    last_served: Mutex<Option<Instant>>,
}

impl HedgingClient {
    pub fn new(inner: HttpClient, traffic: Arc<BucketTraffic>) -> Self {
        Self { inner, traffic, last_served: None.into() }
    }
}

#[async_trait]
impl HttpService for HedgingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return self.inner.execute(request).await;
        }
        let BucketTraffic { window, reads, listings, .. } = &*self.traffic;
        let query = request.uri().query().unwrap_or_default();
        let is_listing =
            ["list-type=", "comp=list", "uploads="].iter().any(|word| query.contains(word));
        let hedging = if is_listing { listings } else { reads };
        let mut pause = FIRST_THROTTLE_DELAY;
        loop {
            let sent = Instant::now();
            let reply = hedging.race(|| self.inner.execute(request.clone())).await?;
            if !is_slow_down(reply.status()) {
                *self.last_served.lock() = Some(Instant::now());
                return Ok(reply);
            }
            window.slow_down(sent);
            if self.last_served.lock().is_none_or(|at| at.elapsed() > THROTTLE_TIMEOUT) {
                return Ok(reply);
            }
            drop(reply);
            sleep(pause.mul_f64(rand::random())).await;
            pause = (2 * pause).min(MAX_THROTTLE_DELAY);
        }
    }
}

/// Whether a response means "slow down". S3 uses 503, and other stores 429.
fn is_slow_down(status: StatusCode) -> bool {
    [StatusCode::SERVICE_UNAVAILABLE, StatusCode::TOO_MANY_REQUESTS].contains(&status)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;
    use object_store::client::{HttpRequestBody, HttpResponseBody};

    use super::*;

    /// Serves one request in `self.0`, starting with the first, and refuses the others.
    #[derive(Debug)]
    struct Busy(u32, AtomicU32);

    #[async_trait]
    impl HttpService for Busy {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let is_served = self.1.fetch_add(1, Relaxed).is_multiple_of(self.0);
            let reply = http::Response::builder().status(if is_served { 200 } else { 503 });
            Ok(reply.body(HttpResponseBody::from(Vec::new())).unwrap())
        }
    }

    async fn reads_served(one_in: u32) -> usize {
        let inner = HttpClient::new(Busy(one_in, 0.into()));
        let client = HedgingClient::new(inner, Arc::default());
        let read = |_| client.call(HttpRequest::new(HttpRequestBody::empty()));
        let replies = join_all((0..50).map(read)).await;
        replies.into_iter().filter(|reply| reply.as_ref().unwrap().status().is_success()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_store_fails_no_read() {
        assert_eq!(reads_served(3).await, 50);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_serves_nothing_is_given_up() {
        assert_eq!(reads_served(u32::MAX).await, 1);
    }
}
