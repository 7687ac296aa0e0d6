//! The API's answers and errors.

use std::io;

use bytes::Bytes;
use gridshift_failure::{Failure, FailureKind, Message};
use http::{HeaderValue, StatusCode, header};
use http_body_util::{BodyExt, Full, combinators::UnsyncBoxBody};
use serde::Serialize;
use serde_json::json;

use crate::{CallToken, Error};

/// An answer, whose body may be streamed.
pub(super) type Response = http::Response<UnsyncBoxBody<Bytes, io::Error>>;

/// The answer whose body is `value`.
pub(super) fn json(value: &impl Serialize) -> Response {
    json_bytes(serde_json::to_vec(value).expect("answers have string keys").into())
}

/// The answer whose body is this JSON `text`.
pub(super) fn json_bytes(text: Bytes) -> Response {
    let mut response = whole(http::Response::new(text));
    let kind = HeaderValue::from_static("application/json");
    response.headers_mut().insert(header::CONTENT_TYPE, kind);
    response
}

/// The answer for a `response` whose body is in memory.
pub(super) fn whole(response: http::Response<Bytes>) -> Response {
    response.map(|bytes| Full::new(bytes).map_err(|never| match never {}).boxed_unsync())
}

/// Why a call has no answer.
#[derive(Debug)]
pub(super) struct Rejection {
    pub status: StatusCode,
    failure: Box<Failure>,
    /// Whether nothing was written.
    is_refusal: bool,
}

impl Rejection {
    /// A refusal.
    pub fn new(status: StatusCode, failure: Failure) -> Self {
        Self { status, failure: failure.into(), is_refusal: true }
    }

    /// The refusal of a malformed call.
    pub fn invalid(status: StatusCode, problem: impl Into<Message>) -> Self {
        Self::new(status, Failure::new(FailureKind::InvalidRequest, problem))
    }

    /// The refusal of a call with no token that works.
    pub fn unauthorized(problem: &str) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, Failure::new(FailureKind::AccessDenied, problem))
    }

    /// The refusal of a user who has reached a limit of their own.
    pub fn at_limit(problem: &str) -> Self {
        Self { status: StatusCode::TOO_MANY_REQUESTS, ..Self::busy(problem) }
    }

    /// The refusal by a node that has reached one of its limits.
    pub fn busy(problem: &str) -> Self {
        let failure = Failure::new(FailureKind::Overloaded, format!("{problem}\n  Try again."));
        Self::new(StatusCode::SERVICE_UNAVAILABLE, failure)
    }

    /// The same, but with 404 if a name is unknown. For a call whose only name is a job's.
    pub fn about_a_job(self) -> Self {
        let is_unknown = self.failure.kind == FailureKind::UnknownName;
        Self { status: if is_unknown { StatusCode::NOT_FOUND } else { self.status }, ..self }
    }

    pub fn into_response(self) -> Response {
        let Self { status, failure, is_refusal } = self;
        let state = if is_refusal { "refused" } else { "failed" };
        let mut response =
            json(&json!({ "state": state, "error": failure.to_string(), "failure": failure }));
        *response.status_mut() = status;
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

/// An error may quote any length of a plan, and its answer holds that three times, unreserved.
fn shortened(failure: Failure) -> Failure {
    const MAX_BYTES: usize = 64 << 10;
    let text = failure.to_string();
    if text.len() <= MAX_BYTES {
        return failure;
    }
    Failure::new(failure.kind, format!("{text:.1000}..."))
}

impl<E: Into<Error>> From<E> for Rejection {
    fn from(error: E) -> Self {
        let error = error.into();
        let (failure, is_refusal) = (shortened(Failure::from(&error)), error.is_refusal());
        let status = match (&error, failure.kind) {
            (Error::Overtaken, _) => StatusCode::CONFLICT,
            (Error::RequestTooLarge(_), _) => StatusCode::PAYLOAD_TOO_LARGE,
            (Error::ClusterFile { .. }, _) => StatusCode::SERVICE_UNAVAILABLE,
            (Error::MalformedToken, _) => StatusCode::UNAUTHORIZED,
            (_, FailureKind::AccessDenied) if failure.to_string() == CallToken::REVOKED => {
                StatusCode::UNAUTHORIZED
            }
            (_, FailureKind::AccessDenied) => StatusCode::FORBIDDEN,
            (_, FailureKind::Overloaded | FailureKind::ClusterUnavailable) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            _ if is_refusal => StatusCode::BAD_REQUEST,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self { status, failure: failure.into(), is_refusal }
    }
}
