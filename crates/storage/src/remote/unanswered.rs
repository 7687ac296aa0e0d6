//! Counting the writes that were sent and got no answer. The store may still carry those out, even
//! after a retry has succeeded.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use http::StatusCode;
use object_store::client::{HttpError, HttpErrorKind, HttpResponse};
use parking_lot::Mutex;

use crate::error::StoreErrorKind;

tokio::task_local! {
    /// Lets the HTTP client count the attempts that `object_store` repeats by itself.
    static TRACKED: Unanswered;
    /// Lets the HTTP client stop those attempts.
    static SINGLE: SingleCopy;
}

/// How many of the tracked requests may still take effect. One that is dropped counts for good.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unanswered(Arc<AtomicUsize>);

impl Unanswered {
    pub fn is_zero(&self) -> bool {
        self.0.load(SeqCst) == 0
    }

    pub async fn track<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        self.0.fetch_add(1, SeqCst);
        let outcome = TRACKED.scope(self.clone(), request).await;
        let is_answered = match &outcome {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => true,
            Err(error) => StoreErrorKind::of(error) != StoreErrorKind::Transient,
        };
        self.0.fetch_sub(is_answered.into(), SeqCst);
        outcome
    }

    /// Counts one attempt, if it is part of a tracked request.
    pub(super) async fn track_attempt(
        attempt: impl Future<Output = Result<HttpResponse, HttpError>>,
    ) -> Result<HttpResponse, HttpError> {
        let Ok(Self(count)) = TRACKED.try_with(Self::clone) else { return attempt.await };
        count.fetch_add(1, SeqCst);
        let outcome = attempt.await;
        let is_answered = is_refused(&outcome)
            || outcome.as_ref().is_ok_and(|response| !response.status().is_server_error());
        count.fetch_sub(is_answered.into(), SeqCst);
        outcome
    }
}

/// Whether the store has certainly not begun a request. "Slow down" is a refusal. A gateway's other
/// errors say nothing of the store behind it.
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
    /// It has not been sent, was refused, or has had its answer.
    Idle,
    /// The store's client has it, and no HTTP request has been seen.
    Requested,
    Sent,
}

impl SingleCopy {
    /// It counts among the `unanswered` for as long as it may be under way.
    pub fn new(unanswered: &Unanswered) -> Self {
        Self { state: Arc::new(CopyState::Idle.into()), unanswered: unanswered.clone() }
    }

    pub fn may_be_under_way(&self) -> bool {
        *self.state.lock() != CopyState::Idle
    }

    /// Returns the state that it had.
    fn set(&self, state: CopyState) -> CopyState {
        let was = std::mem::replace(&mut *self.state.lock(), state);
        self.unanswered.0.fetch_add((state != CopyState::Idle).into(), SeqCst);
        self.unanswered.0.fetch_sub((was != CopyState::Idle).into(), SeqCst);
        was
    }

    pub async fn track(
        &self,
        copy: impl Future<Output = object_store::Result<()>>,
    ) -> object_store::Result<()> {
        self.set(CopyState::Requested);
        let outcome = SINGLE.scope(self.clone(), copy).await;
        if !outcome.as_ref().is_err_and(|it| StoreErrorKind::of(it) == StoreErrorKind::Transient) {
            self.set(CopyState::Idle);
        }
        outcome
    }

    /// Sends one attempt of a copy, unless that is a single one which may be under way.
    pub(super) async fn track_attempt(
        attempt: impl Future<Output = Result<HttpResponse, HttpError>>,
    ) -> Result<HttpResponse, HttpError> {
        let Ok(single) = SINGLE.try_with(Self::clone) else { return attempt.await };
        if single.set(CopyState::Sent) == CopyState::Sent {
            let cause = std::io::Error::other("the copy got no answer");
            return Err(HttpError::new(HttpErrorKind::Unknown, cause));
        }
        let outcome = attempt.await;
        if is_refused(&outcome) {
            single.set(CopyState::Idle);
        }
        outcome
    }
}
