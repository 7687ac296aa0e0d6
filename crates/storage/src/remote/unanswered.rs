//! Counting the writes that were sent and got no answer. The store may still carry those out, even
//! after a retry has succeeded.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use http::StatusCode;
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

/// Whether a request can have no further effect. A store's own error ends it, whatever it has done by
/// then. A gateway's errors, such as 502 and 504, say nothing of the store behind it (journal 925).
fn is_over(outcome: &Result<HttpResponse, HttpError>) -> bool {
    let is_the_stores =
        |response: &HttpResponse| matches!(response.status().as_u16(), 100..=500 | 507);
    is_refused(outcome) || outcome.as_ref().is_ok_and(is_the_stores)
}

/// Whether the store has certainly not begun a request. "Slow down" is a refusal.
fn is_refused(outcome: &Result<HttpResponse, HttpError>) -> bool {
    match outcome.as_ref().map(HttpResponse::status) {
        Ok(status) => status.is_client_error() || status == StatusCode::SERVICE_UNAVAILABLE,
        Err(error) => error.kind() == HttpErrorKind::Connect,
    }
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
