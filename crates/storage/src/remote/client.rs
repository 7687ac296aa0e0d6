//! The HTTP client under `object_store`. It sees each response before `object_store` retries it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use http::{Method, StatusCode, header::RETRY_AFTER};
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{BucketTraffic, hedging::Step};

/// A store that has served no read for this long is down, not busy. Its "slow down" responses then
/// count as errors.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(3);
/// For how long a store may serve nothing and ask for patience by `Retry-After`. That is enough for a
/// limit on the requests in a minute, and less than a job waits for a silent store.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(90);
/// A node lives long, so it tries a store again after this time, whatever it was told.
const MAX_PAUSE: Duration = Duration::from_hours(1);

tokio::task_local! {
    static MAY_REPEAT: bool;
}

/// Awaits `writes`. If they `may_repeat`, each is sent again when it is late, so the caller must know
/// that a copy does no harm if it arrives at any later time. Their conditions are answered as without that.
pub(super) fn hedging_writes<F: Future>(
    may_repeat: bool,
    writes: F,
) -> impl Future<Output = F::Output> {
    MAY_REPEAT.scope(may_repeat, writes)
}

/// Hedges requests, and backs off with jitter when a read is throttled.
#[derive(Debug)]
pub(super) struct HedgingClient {
    inner: HttpClient,
    traffic: Arc<BucketTraffic>,
    refusals: Mutex<Refusals>,
    /// Whether the store has been seen to give the same bytes [another `ETag`](has_random_e_tag) each time.
    has_random_e_tags: AtomicBool,
}

#[derive(Debug, Default)]
struct Refusals {
    last_served: Option<Instant>,
    /// The first "slow down" since then.
    first: Option<Instant>,
    /// Until when the store has told this client to send nothing.
    paused_until: Option<Instant>,
}

impl HedgingClient {
    pub fn new(inner: HttpClient, traffic: Arc<BucketTraffic>) -> Self {
        Self { inner, traffic, refusals: Mutex::default(), has_random_e_tags: false.into() }
    }

    async fn read(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let BucketTraffic { window, hedging, .. } = &*self.traffic;
        let query = request.uri().query().unwrap_or_default();
        let is_listing =
            ["list-type=", "comp=list", "uploads="].iter().any(|word| query.contains(word));
        let step = if is_listing { Step::Listing } else { Step::Read };
        let mut earlier_refusals = 0;
        loop {
            let paused_until = self.refusals.lock().paused_until;
            self.wait_as_told(paused_until).await?;
            let sent = Instant::now();
            let copy = || self.inner.execute(request.clone());
            let reply = hedging.race(step, 0, copy, |_| true).await?;
            if !is_slow_down(reply.status()) {
                window.record_served();
                let mut refusals = self.refusals.lock();
                (refusals.last_served, refusals.first) = (Some(Instant::now()), None);
                return Ok(reply);
            }
            let pause = window.record_refusal(sent, earlier_refusals);
            let told = retry_after(&reply).map(|wait| Instant::now() + wait.min(MAX_PAUSE));
            {
                let mut refusals = self.refusals.lock();
                refusals.first.get_or_insert(sent);
                let is_down = refusals.last_served.is_none_or(|at| at.elapsed() > THROTTLE_TIMEOUT);
                if is_down && told.is_none() {
                    return Ok(reply);
                }
                // A 429 is about this client as a whole. A 503 may be about one key, or one server of many.
                if reply.status() == StatusCode::TOO_MANY_REQUESTS {
                    refusals.paused_until = refusals.paused_until.max(told);
                }
            }
            drop(reply);
            self.wait_as_told(told).await?;
            sleep(pause.mul_f64(rand::random())).await;
            earlier_refusals += 1;
        }
    }

    /// Waits until the time that the store has `told`, if any. Fails at once if that is too far off.
    async fn wait_as_told(&self, told: Option<Instant>) -> Result<(), HttpError> {
        let now = Instant::now();
        let Some(told) = told.filter(|&told| told > now) else { return Ok(()) };
        let refused_since = self.refusals.lock().first.unwrap_or(now);
        if told > refused_since + MAX_RETRY_AFTER {
            let problem = format!(
                "the server limits its requests, and asks to wait another {} s (Retry-After)",
                (told - now).as_secs() + 1
            );
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, problem.into()));
        }
        sleep_until(told).await;
        Ok(())
    }
}

#[async_trait]
impl HttpService for HedgingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if [Method::GET, Method::HEAD].contains(request.method()) {
            return self.read(request).await;
        }
        let (is_put, bytes) = (request.method() == Method::PUT, request.body().content_length());
        // A second copy of a part has the same bytes, and has no effect once its upload has ended. But one that
        // changes the part's `ETag` would fail the whole upload.
        let query = request.uri().query().unwrap_or_default();
        let is_part = is_put && bytes > 0 && query.contains("partNumber=");
        let is_harmless_part = is_part && !self.has_random_e_tags.load(Relaxed);
        if !is_harmless_part && MAY_REPEAT.try_get().ok() != Some(true) {
            let reply = self.inner.execute(request).await?;
            self.has_random_e_tags.fetch_or(has_random_e_tag(&reply), Relaxed);
            return Ok(reply);
        }
        // A copy may be refused just because the other one has arrived first.
        let is_applied = |reply: &Result<HttpResponse, HttpError>| {
            reply.as_ref().is_ok_and(|reply| reply.status().is_success())
        };
        let step = if is_put { Step::Put } else { Step::Delete };
        let send = || self.inner.execute(request.clone());
        self.traffic.hedging.race(step, bytes as u64, send, is_applied).await
    }
}

/// Whether `reply`, such as that to the start of an upload, says that S3 encrypts the object by KMS or by a
/// customer's key. Its `ETag`s are then no checksums. <https://docs.aws.amazon.com/AmazonS3/latest/API/API_Object.html>
fn has_random_e_tag(reply: &HttpResponse) -> bool {
    let headers = reply.headers();
    headers.get("x-amz-server-side-encryption").is_some_and(|method| method != "AES256")
        || headers.contains_key("x-amz-server-side-encryption-customer-algorithm")
}

/// The time that `reply` asks to wait, if that is any. <https://www.rfc-editor.org/rfc/rfc9110#name-retry-after>
fn retry_after(reply: &HttpResponse) -> Option<Duration> {
    let value = reply.headers().get(RETRY_AFTER)?.to_str().ok()?.trim();
    let seconds = value.parse::<u32>().ok().map(|seconds| Duration::from_secs(seconds.into()));
    let until_date =
        || httpdate::parse_http_date(value).ok()?.duration_since(SystemTime::now()).ok();
    seconds.or_else(until_date).filter(|wait| !wait.is_zero())
}

/// Whether a response means "slow down". S3 uses 503, and other stores 429.
fn is_slow_down(status: StatusCode) -> bool {
    [StatusCode::SERVICE_UNAVAILABLE, StatusCode::TOO_MANY_REQUESTS].contains(&status)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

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

    /// Serves 20 requests in each minute, and tells the others to wait for `wait_s`, or else for the next minute.
    #[derive(Debug)]
    struct Limited {
        began: Instant,
        wait_s: Option<u64>,
        /// The minute of each request.
        asked: Arc<Mutex<Vec<u64>>>,
    }

    #[async_trait]
    impl HttpService for Limited {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let (second, mut asked) = (self.began.elapsed().as_secs(), self.asked.lock());
            asked.push(second / 60);
            let is_served = asked.iter().filter(|&&minute| minute == second / 60).count() <= 20;
            let reply = http::Response::builder()
                .status(if is_served { 200 } else { 429 })
                .header(RETRY_AFTER, self.wait_s.unwrap_or(60 - second % 60));
            Ok(reply.body(HttpResponseBody::from(Vec::new())).unwrap())
        }
    }

    /// How many of 70 reads are served by a [`Limited`] server, and how many requests that takes.
    async fn read_from_limited(wait_s: Option<u64>) -> (usize, usize) {
        let asked = Arc::<Mutex<Vec<u64>>>::default();
        let limited = Limited { began: Instant::now(), wait_s, asked: asked.clone() };
        let client = HedgingClient::new(HttpClient::new(limited), Arc::default());
        let read = |_| client.call(HttpRequest::new(HttpRequestBody::empty()));
        let served = join_all((0..70).map(read)).await.into_iter().flatten().count();
        (served, asked.lock().len())
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_is_sent_before_the_time_that_the_server_has_named() {
        let (served, requests) = read_from_limited(None).await;
        assert!(served == 70 && requests <= 70 + 1 + 30 + 10, "{served} of {requests}");
        assert_eq!(read_from_limited(Some(3600)).await, (20, 21));
    }

    /// Never answers its first request.
    #[derive(Debug)]
    struct LosesFirst(AtomicU32);

    #[async_trait]
    impl HttpService for LosesFirst {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            if self.0.fetch_add(1, Relaxed) == 0 {
                std::future::pending::<()>().await;
            }
            Ok(HttpResponse::new(Vec::new().into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_parts_and_writes_that_their_caller_has_marked_are_repeated() {
        let is_repeated = async |uri: &str, is_marked| {
            let client = HedgingClient::new(HttpClient::new(LosesFirst(0.into())), Arc::default());
            let put = client.call(http::Request::put(uri).body(vec![7].into()).unwrap());
            tokio::time::timeout(Duration::from_mins(1), hedging_writes(is_marked, put))
                .await
                .is_ok()
        };
        assert!(is_repeated("/key", true).await && !is_repeated("/key", false).await);
        assert!(is_repeated("/key?partNumber=1&uploadId=7", false).await);
    }

    /// Names this method of encryption in each answer, and never answers its first part.
    #[derive(Debug)]
    struct Encrypting(&'static str, LosesFirst);

    #[async_trait]
    impl HttpService for Encrypting {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            if request.method() == Method::PUT {
                self.1.call(request).await?;
            }
            let reply = http::Response::builder().header("x-amz-server-side-encryption", self.0);
            Ok(reply.body(Vec::new().into()).unwrap())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_part_is_repeated_where_each_copy_gets_another_e_tag() {
        for (method, is_repeated) in [("AES256", true), ("aws:kms", false)] {
            let store = HttpClient::new(Encrypting(method, LosesFirst(0.into())));
            let client = HedgingClient::new(store, Arc::default());
            let begin = http::Request::post("/key?uploads").body(HttpRequestBody::empty());
            client.call(begin.unwrap()).await.unwrap();
            let part = http::Request::put("/key?partNumber=1&uploadId=7").body(vec![7].into());
            let put = tokio::time::timeout(Duration::from_mins(1), client.call(part.unwrap()));
            assert_eq!(put.await.is_ok(), is_repeated, "{method}");
        }
    }
}
