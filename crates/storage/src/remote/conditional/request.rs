//! Sending a request that `object_store` has no method for, with its endpoint, credentials and connections.
//!
//! `object_store` is asked for the object's metadata. [`SubstitutingClient`] takes the address and the
//! headers from that HEAD request, and sends the wanted request in its place.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use http::{HeaderName, Method, Response, StatusCode, header::CONTENT_LENGTH};
use object_store::{
    Error, GetOptions, ObjectStore, Result,
    client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService},
    path::Path,
};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, de::DeserializeOwned};

use crate::remote::{
    UploadConflict,
    credentials::{BODY_HASH, Credentials},
};

/// All but the unreserved characters of RFC 3986.
pub(super) const RESERVED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A request about one key.
#[derive(Default)]
pub(super) struct Request {
    pub method: Method,
    pub query: Vec<(&'static str, String)>,
    pub headers: Vec<(&'static str, String)>,
    pub body: Bytes,
    pub adjust: Option<Adjust>,
}

/// Changes a request before it is signed.
pub(super) type Adjust = Box<dyn Fn(&mut HttpRequest) -> Result<()> + Send + Sync>;

/// The extension of a HEAD request that is to be replaced.
struct Substitute {
    request: Request,
    response: Mutex<Option<Result<Response<Bytes>>>>,
}

impl Request {
    /// Sends this so that it takes effect once at most. Any status but success is an error.
    /// The response has the request's [`http::Uri`] among its extensions.
    pub async fn send(self, store: &dyn ObjectStore, key: &Path) -> Result<Response<Bytes>> {
        let substitute = Arc::new(Substitute { request: self, response: None.into() });
        let mut options = GetOptions::default().with_head(true);
        options.extensions.insert(Arc::clone(&substitute));
        let head = store.get_opts(key, options).await;
        let Some(response) = substitute.response.lock().take() else {
            return Err(head.err().unwrap_or_else(|| failed("the request was not sent")));
        };
        check_status(key, response?)
    }

    /// This request, with the address and the headers of `head`.
    fn in_place_of(&self, head: HttpRequest) -> Result<HttpRequest> {
        let (mut parts, _) = head.into_parts();
        let mut url = parts.uri.to_string();
        for (name, value) in &self.query {
            url.push(if url.contains('?') { '&' } else { '?' });
            url.extend([*name, "="].into_iter().chain(utf8_percent_encode(value, RESERVED)));
        }
        (parts.method, parts.uri) = (self.method.clone(), url.parse().map_err(failed)?);
        parts.extensions.remove::<Arc<Substitute>>();
        parts.headers.remove(BODY_HASH);
        if [Method::PUT, Method::POST].contains(&self.method) {
            parts.headers.insert(CONTENT_LENGTH, self.body.len().into());
        } else {
            // A customer's key belongs only in requests that read or write content.
            let names = parts.headers.keys().filter(|name| name.as_str().contains("-encryption-"));
            for name in names.cloned().collect::<Vec<_>>() {
                parts.headers.remove(name);
            }
        }
        for (name, value) in &self.headers {
            parts.headers.insert(HeaderName::from_static(name), value.parse().map_err(failed)?);
        }
        let mut request = HttpRequest::from_parts(parts, self.body.clone().into());
        self.adjust.as_ref().map(|adjust| adjust(&mut request)).transpose()?;
        Ok(request)
    }
}

/// Sends a [`Request`] in the place of the HEAD request that carries it. Others pass unchanged.
#[derive(Debug)]
pub(crate) struct SubstitutingClient {
    pub inner: HttpClient,
    pub credentials: Arc<Credentials>,
}

#[async_trait]
impl HttpService for SubstitutingClient {
    async fn call(&self, head: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(substitute) = head.extensions().get::<Arc<Substitute>>().cloned() else {
            return self.inner.execute(head).await;
        };
        let send = async {
            let mut request = substitute.request.in_place_of(head)?;
            self.credentials.current().signer.sign(&mut request).await?;
            let url = request.uri().clone();
            let (mut parts, body) = self.inner.execute(request).await.map_err(failed)?.into_parts();
            parts.extensions.insert(url);
            Ok(Response::from_parts(parts, body.bytes().await.map_err(failed)?))
        };
        let response = send.await;
        *substitute.response.lock() = Some(response);
        // `object_store` does not retry after this status.
        let mut not_found = HttpResponse::new(Bytes::new().into());
        *not_found.status_mut() = StatusCode::NOT_FOUND;
        Ok(not_found)
    }
}

/// No error quotes the URL, which may hold a signature.
fn check_status(key: &Path, response: Response<Bytes>) -> Result<Response<Bytes>> {
    #[derive(Deserialize)]
    struct ErrorDocument {
        #[serde(rename = "Code")]
        code: String,
    }

    // S3 sends 200 while it still copies or joins parts, and may then report an error.
    let code = parse::<ErrorDocument>(&response).ok().map(|document| document.code);
    let status = response.status();
    if status.is_success() && code.is_none() {
        return Ok(response);
    }
    let (path, code) = (key.to_string(), code.unwrap_or_default());
    let source = format!("the store answers {status} <Code>{code:.64}</Code>").into();
    Err(match (status.as_u16(), code.as_str()) {
        (401 | 403, _) => Error::PermissionDenied { path, source },
        (404, _) | (_, "NoSuchUpload" | "NoSuchKey") => Error::NotFound { path, source },
        (_, "ConditionalRequestConflict" | "OperationAborted") => failed(UploadConflict),
        (409 | 412, _)
        | (_, "PreconditionFailed" | "InvalidPart" | "InvalidBlockList" | "InvalidBlobOrBlock") => {
            Error::Precondition { path, source }
        }
        (405, _)
        | (_, "NotImplemented" | "APINotImplemented" | "InvalidArgument" | "InvalidRequest") => {
            Error::NotSupported { source }
        }
        _ => failed(source),
    })
}

pub(super) fn parse<T: DeserializeOwned>(response: &Response<Bytes>) -> Result<T> {
    quick_xml::de::from_reader(&response.body()[..]).map_err(failed)
}

pub(super) fn header(response: &Response<Bytes>, name: &str) -> Option<String> {
    Some(response.headers().get(name)?.to_str().ok()?.to_owned())
}

pub(crate) fn failed(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "store", source: source.into() }
}
