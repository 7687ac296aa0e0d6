//! Counting the writes that were sent and got no answer. The store may still carry those out, even
//! after a retry has succeeded.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use http::{StatusCode, response::Parts};
use hyper::ext::ReasonPhrase;
use object_store::client::{HttpError, HttpErrorKind, HttpResponse};
use parking_lot::Mutex;

use crate::error::StoreErrorKind;

tokio::task_local! {
    /// Lets the HTTP client count the attempts that `object_store` repeats by itself.
    static TRACKED: Tracked;
    /// Lets the HTTP client stop those attempts.
    static SINGLE: SingleCopy;
}

/// How many of the tracked requests may still take effect. One that is dropped counts for good.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unanswered(Arc<AtomicUsize>);

/// One tracked request.
#[derive(Clone)]
struct Tracked {
    unanswered: Unanswered,
    /// Whether its latest attempt is over, and has failed.
    has_failed: Arc<AtomicBool>,
}

impl Unanswered {
    pub fn is_zero(&self) -> bool {
        self.0.load(SeqCst) == 0
    }

    pub async fn track<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        self.0.fetch_add(1, SeqCst);
        let tracked = Tracked { unanswered: self.clone(), has_failed: Arc::default() };
        let outcome = TRACKED.scope(tracked.clone(), request).await;
        let is_answered = match &outcome {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => true,
            Err(_) if tracked.has_failed.load(SeqCst) => true,
            Err(error) => StoreErrorKind::of(error) != StoreErrorKind::Transient,
        };
        self.0.fetch_sub(is_answered.into(), SeqCst);
        outcome
    }

    /// Counts one attempt, if it is part of a tracked request.
    pub(super) async fn track_attempt(
        attempt: impl Future<Output = Result<HttpResponse, HttpError>>,
    ) -> Result<HttpResponse, HttpError> {
        let Ok(tracked) = TRACKED.try_with(Tracked::clone) else { return attempt.await };
        tracked.unanswered.0.fetch_add(1, SeqCst);
        let outcome = attempt.await;
        let is_success = outcome.as_ref().is_ok_and(|response| response.status().is_success());
        tracked.has_failed.store(is_over(&outcome) && !is_success, SeqCst);
        tracked.unanswered.0.fetch_sub(is_over(&outcome).into(), SeqCst);
        outcome
    }
}

/// Marks a server error that the store itself has sent. A gateway's says nothing of the store behind
/// it, which may go on with the request. Gateways send 500 and 503 as well as 502 and 504 (journal 686).
#[derive(Clone)]
pub(super) struct StoresOwnError;

impl StoresOwnError {
    /// Marks a `response` that has the store's id of the request, its error document as the `body`,
    /// or the status line with which S3 refuses a request.
    pub fn mark(response: &mut Parts, body: &[u8]) {
        let id_headers = ["x-amz-request-id", "x-ms-request-id", "x-guploader-uploadid"];
        let has_id = id_headers.iter().any(|name| response.headers.contains_key(*name));
        let text = String::from_utf8_lossy(body);
        let has_document = text.contains("</Code>") && text.trim_end().ends_with("</Error>");
        let reason = response.extensions.get::<ReasonPhrase>();
        let is_throttled = reason.is_some_and(|reason| reason.as_bytes() == b"Slow Down");
        let is_in_its_words = has_id || has_document || is_throttled;
        if matches!(response.status.as_u16(), 500 | 503 | 507) && is_in_its_words {
            response.extensions.insert(Self);
        }
    }
}

/// Whether a request can have no further effect. The store's own answer ends it, whatever it has done
/// by then (journal 925).
fn is_over(outcome: &Result<HttpResponse, HttpError>) -> bool {
    match outcome {
        Ok(response) if response.status().is_server_error() => {
            response.extensions().get::<StoresOwnError>().is_some()
        }
        Ok(_) => true,
        Err(error) => error.kind() == HttpErrorKind::Connect,
    }
}

/// Whether a request that is over was never begun. "Slow down" is a refusal.
fn is_refused(outcome: &Result<HttpResponse, HttpError>) -> bool {
    let status = outcome.as_ref().map(HttpResponse::status).ok();
    status
        .is_none_or(|status| status.is_client_error() || status == StatusCode::SERVICE_UNAVAILABLE)
}

/// A copy that is sent again only after the store has refused it. So it is carried out at most once.
#[derive(Clone)]
pub(crate) struct SingleCopy {
    state: Arc<Mutex<CopyState>>,
    unanswered: Unanswered,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    /// It has not been sent, or was refused.
    Idle,
    /// The store's client has it, and no HTTP request has been seen.
    Requested,
    Sent,
    /// It has had its answer. After an error it may have been carried out all the same.
    Over,
}

impl CopyState {
    fn may_be_under_way(self) -> bool {
        matches!(self, Self::Requested | Self::Sent)
    }
}

impl SingleCopy {
    /// It counts among the `unanswered` for as long as it may be under way.
    pub fn new(unanswered: &Unanswered) -> Self {
        Self { state: Arc::new(CopyState::Idle.into()), unanswered: unanswered.clone() }
    }

    pub fn may_be_sent(&self) -> bool {
        *self.state.lock() == CopyState::Idle
    }

    fn set(&self, state: CopyState) {
        let was = std::mem::replace(&mut *self.state.lock(), state);
        self.unanswered.0.fetch_add(state.may_be_under_way().into(), SeqCst);
        self.unanswered.0.fetch_sub(was.may_be_under_way().into(), SeqCst);
    }

    pub async fn track(
        &self,
        copy: impl Future<Output = object_store::Result<()>>,
    ) -> object_store::Result<()> {
        self.set(CopyState::Requested);
        let outcome = SINGLE.scope(self.clone(), copy).await;
        if !outcome.as_ref().is_err_and(|it| StoreErrorKind::of(it) == StoreErrorKind::Transient) {
            self.set(CopyState::Over);
        }
        outcome
    }

    /// Sends one attempt of a copy, unless that is a single one which may have been begun.
    pub(super) async fn track_attempt(
        attempt: impl Future<Output = Result<HttpResponse, HttpError>>,
    ) -> Result<HttpResponse, HttpError> {
        let Ok(single) = SINGLE.try_with(Self::clone) else { return attempt.await };
        if matches!(*single.state.lock(), CopyState::Sent | CopyState::Over) {
            let cause = std::io::Error::other("the copy has failed, or got no answer");
            return Err(HttpError::new(HttpErrorKind::Unknown, cause));
        }
        single.set(CopyState::Sent);
        let outcome = attempt.await;
        if is_over(&outcome) {
            single.set(if is_refused(&outcome) { CopyState::Idle } else { CopyState::Over });
        }
        outcome
    }
}
