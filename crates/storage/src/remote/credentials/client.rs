//! Sending a request again with renewed credentials, after its store has denied it.

use std::sync::Arc;

use async_trait::async_trait;
use http::{HeaderValue, Method, StatusCode, header::RANGE};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use tokio::time::Instant;

use super::{Credentials, Denial, Signer};
use crate::{error::EXPIRED_CODES, remote::error_page::error_code};

/// The codes with which S3 and Azure say that they do not know a request's credentials. A file that
/// ends in the middle of a key gives these too.
const INVALID_CODES: [&str; 6] = [
    "InvalidAccessKeyId",
    "InvalidToken",
    "InvalidTokenId",
    "SignatureDoesNotMatch",
    "AuthenticationFailed",
    "AuthorizationFailure",
];

/// A denied request has had no effect, so the layers above need not know that it was sent twice.
#[derive(Debug)]
pub(crate) struct RenewingClient {
    pub inner: HttpClient,
    pub credentials: Arc<Credentials>,
}

#[async_trait]
impl HttpService for RenewingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (credentials, issue) = (&self.credentials, self.credentials.current());
        if !issue.settings.is_in_file {
            return self.inner.execute(request).await;
        }
        // `object_store` keeps a signature while it retries, so the request may have the very first.
        let mut tried = 0;
        if matches!(issue.signer, Signer::Web(_)) && issue.signer.sign(&mut request).await.is_ok() {
            credentials.read_in_background();
            tried = issue.number;
        }
        let mut deadline = None;
        loop {
            let response = self.inner.execute(request.clone()).await?;
            let Some(denial) = self.denial(&request, &response).await else {
                if is_accepted(&response) {
                    credentials.note_acceptance(request);
                }
                return Ok(response);
            };
            let mut renewed = credentials.successor(tried, Instant::now()).await;
            if renewed.is_none() && denial != Denial::Forbidden {
                let is_rejected = !self.accepts_earlier_read().await;
                let wait =
                    || if is_rejected { credentials.start_waiting(denial) } else { Instant::now() };
                renewed = credentials.successor(tried, *deadline.get_or_insert_with(wait)).await;
                if renewed.is_none() && is_rejected {
                    credentials.stop_waiting();
                }
            }
            match renewed {
                Some(issue) if issue.signer.sign(&mut request).await.is_ok() => {
                    tried = issue.number;
                }
                _ => return Ok(response),
            }
        }
    }
}

impl RenewingClient {
    /// The answer to a HEAD request has no body, and so no code. S3 is then asked for one byte.
    async fn denial(&self, request: &HttpRequest, response: &HttpResponse) -> Option<Denial> {
        let is_unexplained = request.method() == Method::HEAD
            && [StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN].contains(&response.status())
            && error_code(response).is_empty()
            && matches!(self.credentials.current().signer, Signer::S3 { .. });
        if !(is_unexplained && self.credentials.have_worked()) {
            return denial_in(response);
        }
        let mut get = request.clone();
        *get.method_mut() = Method::GET;
        get.headers_mut().insert(RANGE, HeaderValue::from_static("bytes=0-0"));
        // The credentials may have been renewed since, and then it is not denied.
        self.send_again(get).await.as_ref().and_then(denial_in).or(Some(Denial::Forbidden))
    }

    /// Azure answers a request outside the folder of a SAS token just as it does once that has expired.
    async fn accepts_earlier_read(&self) -> bool {
        let Some(read) = self.credentials.accepted_read.get() else { return false };
        self.send_again(read.clone()).await.as_ref().is_some_and(is_accepted)
    }

    /// Sends `request` with the current credentials.
    async fn send_again(&self, mut request: HttpRequest) -> Option<HttpResponse> {
        self.credentials.current().signer.sign(&mut request).await.ok()?;
        self.inner.execute(request).await.ok()
    }
}

fn is_accepted(response: &HttpResponse) -> bool {
    response.status().is_success() || response.status() == StatusCode::NOT_FOUND
}

fn denial_in(response: &HttpResponse) -> Option<Denial> {
    match (response.status(), error_code(response)) {
        (_, code) if EXPIRED_CODES.contains(&code) => Some(Denial::Expired),
        (_, code) if INVALID_CODES.contains(&code) => Some(Denial::Invalid),
        // That is about the credentials in a header, which a new signature does not replace.
        (_, "CannotVerifyCopySource") => None,
        (StatusCode::UNAUTHORIZED, _) => Some(Denial::Invalid),
        (StatusCode::FORBIDDEN, _) => Some(Denial::Forbidden),
        _ => None,
    }
}
