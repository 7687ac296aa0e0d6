//! One call whose token works.

use std::{sync::Arc, time::Duration};

use bytes::{BufMut, Bytes};
use gridshift_failure::FailureKind;
use gridshift_storage::Location;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use super::{limits::Admission, response::Rejection};
use crate::{CallToken, Client, Error, Node, Policy};

/// A body is parsed, and encoded again for the coordinator or a subprocess. So it is held this often.
pub(super) const COPIES_OF_A_BODY: u64 = 4;
/// A body may pause for this long, and must otherwise come at [`MIN_BODY_BYTES_PER_S`].
const MAX_BODY_DELAY: Duration = Duration::from_secs(20);
const MIN_BODY_BYTES_PER_S: f64 = (16 << 10) as f64;

/// What a route's handler is given.
pub(super) struct Call<'a> {
    pub node: &'a Arc<Node>,
    /// The name of the token's user.
    pub user: String,
    pub token: CallToken,
    /// Calls the coordinator with the caller's token.
    pub client: Client,
    pub headers: HeaderMap,
    pub admission: Arc<Admission>,
    pub max_body_bytes: u64,
    pub unread_body: Incoming,
}

impl Call<'_> {
    /// The policy as it is now.
    pub async fn policy(&self) -> Result<Policy, Rejection> {
        let store = self.node.store();
        Ok(Policy::load(&*store.objects, &store.location).await?)
    }

    /// Reserves `bytes` of the node's memory, until the answer has been sent.
    pub async fn reserve(&self, bytes: u64) -> Result<(), Rejection> {
        self.admission.reserve(bytes).await
    }

    /// Reserves memory for the body and its copies, and reads it.
    pub async fn body(&mut self) -> Result<Bytes, Rejection> {
        let length = self.unread_body.size_hint().exact().ok_or_else(|| {
            Rejection::invalid(StatusCode::LENGTH_REQUIRED, "a body needs a Content-Length")
        })?;
        if length > self.max_body_bytes {
            let problem = format!(
                "the body has {length} bytes, and this node takes {}\n  \
                 Store a large operand and open it as a source, or ask for less at a time.",
                self.max_body_bytes
            );
            return Err(Rejection::invalid(StatusCode::PAYLOAD_TOO_LARGE, problem));
        }
        self.reserve(COPIES_OF_A_BODY * length).await?;
        let (mut body, start) = (Vec::with_capacity(length as usize), Instant::now());
        let too_slow = |_| Rejection::invalid(StatusCode::REQUEST_TIMEOUT, "the body is too slow");
        loop {
            let earned = Duration::from_secs_f64(body.len() as f64 / MIN_BODY_BYTES_PER_S);
            let deadline = (start + earned).min(Instant::now()) + MAX_BODY_DELAY;
            match timeout_at(deadline, self.unread_body.frame()).await.map_err(too_slow)? {
                Some(Ok(frame)) => body.put(frame.into_data().unwrap_or_default()),
                Some(Err(_)) => {
                    return Err(Rejection::invalid(StatusCode::BAD_REQUEST, "the body was cut"));
                }
                None => break,
            }
        }
        // The body may have come long after the headers.
        self.token.check().await?;
        Ok(body.into())
    }
}

/// Parses a location in a body. A long one is refused before it is copied, quoted or relayed.
pub(super) fn location(text: &str) -> Result<Location, Error> {
    Policy::check_location_length(text)?;
    Ok(text.parse()?)
}

/// Parses the JSON in a `body`.
pub(super) fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|error| {
        // The error may quote any length of the body.
        let problem = format!("the body is malformed: {:.300}", error.to_string());
        Error::refused(FailureKind::InvalidRequest, problem)
    })
}
