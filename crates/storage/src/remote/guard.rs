//! The lowest HTTP client, through which every request to a store leaves the process.
//!
//! It follows only the redirects that are allowed, adds a web server's credentials after
//! `object_store` has seen the URL, and lets no part of a response into an error but its code.
//! Servers quote requests in their error pages, signatures and session tokens included.

use std::{
    collections::BTreeMap,
    error::Error,
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use http_body_util::{BodyExt, Collected, Limited};
use object_store::{
    ClientOptions,
    client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService},
};
use percent_encoding::percent_decode_str;
use reqwest::Url;

use super::{
    Service,
    credentials::Options,
    encodings,
    error_page::with_error_code_only,
    http_options::{self, BadOption, read_timeout},
    regions::{self, SignedRegion},
    trickle::unless_trickling,
    uploads::MIN_WINDOWED_BYTES,
    variant,
};
use crate::{
    Location, Sha256, StoreWatch,
    read::server_clock::note_clock_of_server,
    retry::{Patience, unless_silent},
};

const MAX_REDIRECTS: usize = 10;
/// The response to an upload has at most an error page. A longer one is dropped.
const MAX_UPLOAD_RESPONSE_BYTES: usize = 64 << 10;
/// An upload's progress is seen in pieces of this size.
const UPLOAD_PIECE_BYTES: usize = 64 << 10;

/// A request that would fail in the same way if it were sent again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unservable(String);

pub(super) fn unservable(problem: impl Into<String>) -> HttpError {
    HttpError::new(HttpErrorKind::InvalidRequest, Unservable(problem.into()))
}

/// What the requests to one store carry, and where they may be redirected.
pub(crate) struct Rules {
    service: Service,
    /// A web server's credentials, by the URL that they hold under. The longest URL comes last.
    credentials: Vec<(Location, WebCredentials)>,
    /// The URLs that redirects may lead under, by the URL of the entry that lists them.
    redirects: Vec<(Location, Vec<Location>)>,
    /// Whether the requests are for a user's job. Any other job follows unlisted redirects too.
    confined: bool,
}

#[derive(Default)]
struct WebCredentials {
    /// The query of a signed URL.
    query: Option<String>,
    authorization: Option<HeaderValue>,
    /// Names the data that `query` selects, if it is more than a signature.
    variant: Option<String>,
}

impl fmt::Debug for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rules").finish_non_exhaustive()
    }
}

impl Rules {
    /// The option that lists, with spaces between, where a user's job may be redirected.
    pub const REDIRECTS: &str = "redirects";

    /// The rules for a store with these `options`, which are by URL.
    pub(super) fn new(
        service: Service,
        options: &BTreeMap<String, Options>,
        confined: bool,
    ) -> Result<Self, String> {
        let parse = |url: &str| url.parse::<Location>().map_err(|error| error.to_string());
        let (mut redirects, mut credentials) = (Vec::new(), Vec::new());
        for (url, options) in options {
            let listed = options.get(Self::REDIRECTS).into_iter();
            let listed = listed.flat_map(|urls| urls.split_whitespace()).map(parse);
            redirects.push((parse(url)?, listed.collect::<Result<_, _>>()?));
        }
        for (url, options) in options.iter().filter(|_| service == Service::Web) {
            let mut own = WebCredentials::default();
            for (name, value) in options {
                match name.as_str() {
                    "query" => own.query = Some(value.trim_start_matches('?').into()),
                    "authorization" => {
                        let value = value.parse().map_err(|_| "its authorization is no header")?;
                        own.authorization.insert(value).set_sensitive(true);
                    }
                    "variant" | Self::REDIRECTS => {}
                    _ => {
                        return Err(format!(
                            "{name} is not query, authorization, variant or redirects"
                        ));
                    }
                }
            }
            own.variant = variant::of_entry(options);
            credentials.push((parse(url)?, own));
        }
        Ok(Self { service, credentials, redirects, confined })
    }

    fn credentials_for(&self, url: &Url) -> Option<&WebCredentials> {
        self.credentials.iter().rev().find(|(folder, _)| is_under(url, folder)).map(|(_, own)| own)
    }

    /// Makes the version in a response's `headers` differ from those of the other variants of `url`.
    /// A time cannot be marked, and without it the object is known by its bytes (journal 523).
    fn mark_variant(&self, url: &Url, headers: &mut HeaderMap) {
        let Some(variant) = self.credentials_for(url).and_then(|own| own.variant.as_ref()) else {
            return;
        };
        if !headers.contains_key(header::ETAG) {
            headers.remove(header::LAST_MODIFIED);
        }
        let tag = headers.remove(header::ETAG).and_then(|tag| {
            let hash = Sha256::of(&[variant.as_bytes(), tag.as_bytes()].join(&b'\n'));
            format!("\"{hash:032x}\"").parse::<HeaderValue>().ok()
        });
        headers.extend(tag.map(|tag| (header::ETAG, tag)));
    }

    /// Addresses `request` to `url`, with the credentials for that.
    fn address(&self, request: &mut HttpRequest, mut url: Url) -> Result<(), HttpError> {
        if let Some(own) = self.credentials_for(&url) {
            if url.query().is_none() {
                url.set_query(own.query.as_deref());
            }
            let authorization = own.authorization.clone();
            request.headers_mut().extend(authorization.map(|value| (header::AUTHORIZATION, value)));
        }
        *request.uri_mut() = url.as_str().parse().map_err(|_| unservable("the URL is invalid"))?;
        Ok(())
    }

    /// Whether an entry that holds for `from` lists `to`. A bucket's entry holds for all of it.
    fn lists(&self, from: &Url, to: &Url) -> bool {
        self.redirects.iter().any(|(entry, listed)| {
            (self.service != Service::Web || is_under(from, entry))
                && listed.iter().any(|folder| is_under(to, folder))
        })
    }

    /// Where `response` redirects a read of `first` that has come to `from`, if it does. The target
    /// may be a signed URL, so only its origin is named in an error.
    fn redirect(
        &self,
        [first, from]: [&Url; 2],
        response: &HttpResponse,
    ) -> Result<Option<Url>, HttpError> {
        let target = response.headers().get(header::LOCATION);
        let Some(target) = target.filter(|_| response.status().is_redirection()) else {
            return Ok(None);
        };
        let to = target.to_str().ok().and_then(|target| from.join(target).ok());
        let to = to.ok_or_else(|| unservable("the server redirects to an invalid URL"))?;
        let problem = if ![from.scheme(), "https"].contains(&to.scheme()) {
            "which is not HTTPS"
        } else if self.confined && !self.lists(first, &to) && !self.lists(from, &to) {
            "which the operator has not listed under redirects in GRIDSHIFT_STORES"
        } else {
            return Ok(Some(to));
        };
        let origin = to.origin().ascii_serialization();
        Err(unservable(format!("the server redirects to {origin}, {problem}")))
    }
}

fn is_under(url: &Url, folder: &Location) -> bool {
    let plain = format!("{}{}", url.origin().ascii_serialization(), url.path());
    plain.parse().is_ok_and(|url: Location| url.is_within(folder))
}

/// Whether some server could find `..` in `path`: by decoding it again, by taking a backslash for a
/// slash, or by dropping what follows a semicolon. A key may hold any name from a user's metadata.
fn may_lead_up(path: &str) -> bool {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let is_parent = |name: &str| name.split([';', '?', '#']).next().map(str::trim) == Some("..");
    decode(&decode(&decode(path))).split(['/', '\\']).any(is_parent)
}

/// A client that follows [`Rules`]. `object_store`'s own follows every redirect.
///
/// A request may carry renewed rules among its extensions.
#[derive(Clone, Debug)]
pub(super) struct GuardedClient {
    inner: reqwest::Client,
    /// For large bodies, and for long work. The other client's read timeout runs from a request's start.
    uploader: reqwest::Client,
    rules: Arc<Rules>,
}

impl GuardedClient {
    pub fn new(options: &ClientOptions, rules: Arc<Rules>) -> Result<Self, BadOption> {
        let inner = http_options::builder(options)?.read_timeout(read_timeout(options)?).build()?;
        Ok(Self { inner, uploader: http_options::builder(options)?.build()?, rules })
    }

    /// Sends one request.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = request.method() == Method::GET;
        let client = if is_long_work(&request) { &self.uploader } else { &self.inner };
        let response = client.call(request).await.map_err(|error| root_cause(error.kind(), &error));
        // Only reads are checked: S3 sends a space every few seconds while it works on a write.
        response.map(|response| if is_read { response.map(unless_trickling) } else { response })
    }

    /// Sends a request with a large body. It times out only once no byte of it has left for a while.
    async fn upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, mut body) = request.into_parts();
        let (len, mut parts) = (body.content_length(), Vec::new());
        while let Some(frame) = body.frame().await {
            parts.extend(frame?.into_data());
        }
        let sending = async {
            // The connection's own task takes the pieces, so it needs this task's watch.
            let watch = StoreWatch::current();
            let pieces = stream::iter(parts.into_iter().flat_map(pieces_of)).map(move |piece| {
                watch.as_ref().inspect(|watch| watch.pulse());
                Ok::<_, HttpError>(piece)
            });
            let mut headers = head.headers;
            headers.insert(header::CONTENT_LENGTH, len.into());
            let request = self.uploader.request(head.method, head.uri.to_string()).headers(headers);
            let response = request.body(reqwest::Body::wrap_stream(pieces)).send().await?;
            let (head, body) = http::Response::from(response).into_parts();
            let body = Limited::new(body, MAX_UPLOAD_RESPONSE_BYTES).collect().await;
            let body = body.map(Collected::to_bytes).unwrap_or_default();
            reqwest::Result::Ok(HttpResponse::from_parts(head, HttpResponseBody::from(body)))
        };
        match unless_silent(Patience::USUAL, &mut Duration::default(), Box::pin(sending)).await {
            Ok(Ok(response)) => Ok(response),
            Ok(Err(error)) if error.is_connect() => Err(root_cause(HttpErrorKind::Connect, &error)),
            Ok(Err(error)) => Err(root_cause(HttpErrorKind::Interrupted, &error)),
            Err(silent) => Err(root_cause(HttpErrorKind::Timeout, &silent)),
        }
    }

    /// Sends a read, and follows its redirects.
    async fn read(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let first = Url::parse(&request.uri().to_string());
        let first = first.map_err(|_| unservable("the URL is invalid"))?;
        let (mut url, signed, mut moved) = (first.clone(), SignedRegion::of(&request), Ok(()));
        for redirects in 0..MAX_REDIRECTS {
            let mut sent = request.clone();
            if self.rules.service == Service::Web || redirects > 0 {
                self.rules.address(&mut sent, url.clone())?;
                // Without this header a server may choose any encoding.
                let plain = HeaderValue::from_static("identity");
                sent.headers_mut().insert(header::ACCEPT_ENCODING, plain);
            }
            let sent_at = SystemTime::now();
            let response = self.send(sent).await?;
            if self.rules.service == Service::Web || !response.headers().contains_key(header::ETAG)
            {
                note_clock_of_server(sent_at, response.headers());
            }
            let regional = regions::at_regional_host(&url, &response);
            let regional = regional.filter(|_| self.rules.service == Service::S3);
            let Some(next) = regional.or(self.rules.redirect([&first, &url], &response)?) else {
                // A private bucket denies the request that has lost its signature on the way.
                return if response.status() == StatusCode::FORBIDDEN { moved } else { Ok(()) }
                    .map(|()| response);
            };
            moved = moved.and(signed.check(response.status(), response.headers(), None));
            // No credential goes along. A bucket's signature holds for one URL anyway.
            let range = request.headers_mut().remove(header::RANGE);
            *request.headers_mut() =
                range.map(|range| (header::RANGE, range)).into_iter().collect();
            url = next;
        }
        Err(unservable("the server redirects in a circle"))
    }

    /// The answer to a HEAD request has no body, and so no error code. If S3 rejects one that has a
    /// session token as a bad request, this gives it the code of the usual cause.
    async fn read_from_bucket(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_head_with_token = request.method() == Method::HEAD
            && request.headers().contains_key("x-amz-security-token");
        let (signed, is_get) = (SignedRegion::of(&request), request.method() == Method::GET);
        let mut response = self.read(request.clone()).await?;
        // Only an object has an `ETag`. A listing needs no length.
        if is_get && response.headers().contains_key(header::ETAG) {
            return encodings::with_length(response, self.rules.service, || self.read(request))
                .await;
        }
        if is_head_with_token && response.status() == StatusCode::BAD_REQUEST {
            signed.check(response.status(), response.headers(), None)?;
            *response.body_mut() = String::from("<Code>ExpiredToken</Code>").into();
        }
        Ok(response)
    }

    /// Reads from a web server, which may do less than a bucket.
    async fn read_from_web(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let url = Url::parse(&request.uri().to_string());
        let url = url.map_err(|_| unservable("the URL is invalid"))?;
        let mut response = self.read(request.clone()).await?;
        let status = response.status().as_u16();
        if request.method() == Method::GET {
            response =
                encodings::with_length(response, Service::Web, || self.read(request)).await?;
        } else if [403, 405, 501].contains(&status) || encodings::hides_size(&response) {
            response = self.head_by_get(request).await?;
        }
        let has = |name| response.headers().contains_key(name);
        if response.status() == StatusCode::METHOD_NOT_ALLOWED {
            // `object_store` would take this for an absent object.
            return Err(unservable("the server does not allow reading it"));
        }
        if response.status().is_success() && !has(header::ETAG) && !has(header::LAST_MODIFIED) {
            let problem = "the server sends no ETag or Last-Modified, so a change would go unseen";
            return Err(unservable(problem));
        }
        self.rules.mark_variant(&url, response.headers_mut());
        Ok(response)
    }

    /// The response to a HEAD request, from a GET of one byte. A signed URL holds for one method.
    async fn head_by_get(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        *request.method_mut() = Method::GET;
        let mut first_byte = request.clone();
        first_byte.headers_mut().insert(header::RANGE, HeaderValue::from_static("bytes=0-0"));
        let mut response = self.read(first_byte).await?;
        if encodings::is_encoded(&response) && response.status() == StatusCode::PARTIAL_CONTENT {
            response = self.read(request).await?;
        }
        let mut response = encodings::as_head(response).await?;
        if let Some(size) = object_size(response.headers()) {
            response.headers_mut().insert(header::CONTENT_LENGTH, size.into());
            *response.status_mut() = StatusCode::OK;
        }
        Ok(response)
    }
}

/// Whether `request` has a bucket copy an object or join its parts, and so may get no byte for minutes.
/// Its caller knows the object's size, and sets the deadline.
fn is_long_work(request: &HttpRequest) -> bool {
    let is_copy = request.headers().keys().any(|name| name.as_str().ends_with("-copy-source"));
    let query = request.uri().query().unwrap_or_default();
    is_copy
        || completes_multipart_upload(request)
        || request.method() == Method::PUT && query.contains("comp=blocklist")
}

pub(super) fn completes_multipart_upload(request: &HttpRequest) -> bool {
    request.method() == Method::POST
        && request.uri().query().is_some_and(|query| query.contains("uploadId="))
}

/// reqwest's errors say only that a request failed, so their root cause is shown.
fn root_cause(kind: HttpErrorKind, error: &(dyn Error + 'static)) -> HttpError {
    let causes = std::iter::successors(Some(error), |&cause| cause.source());
    HttpError::new_boxed(kind, causes.last().map(ToString::to_string).unwrap_or_default().into())
}

fn pieces_of(bytes: Bytes) -> impl Iterator<Item = Bytes> {
    let starts = (0..bytes.len()).step_by(UPLOAD_PIECE_BYTES);
    starts.map(move |start| bytes.slice(start..bytes.len().min(start + UPLOAD_PIECE_BYTES)))
}

fn object_size(headers: &HeaderMap) -> Option<u64> {
    headers.get(header::CONTENT_RANGE)?.to_str().ok()?.rsplit_once('/')?.1.parse().ok()
}

fn has_plain_range(headers: &HeaderMap) -> bool {
    let is_plain = |byte: &u8| byte.is_ascii_digit() || b"bytes -/*".contains(byte);
    headers.get(header::CONTENT_RANGE).is_none_or(|range| range.as_bytes().iter().all(is_plain))
}

#[async_trait]
impl HttpService for GuardedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match request.extensions().get::<Arc<Rules>>().cloned() {
            Some(rules) => Self { rules, ..self.clone() }.serve(request).await,
            None => self.serve(request).await,
        }
    }
}

impl GuardedClient {
    async fn serve(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.rules.confined && may_lead_up(request.uri().path()) {
            return Err(unservable("its name may lead out of its folder"));
        }
        let is_read = [Method::GET, Method::HEAD].contains(request.method());
        // A POST can be as large, but its response may be too: a bulk delete lists all its keys.
        let is_upload = request.method() == Method::PUT
            && request.body().content_length() >= MIN_WINDOWED_BYTES;
        let signed = SignedRegion::of(&request);
        let response = match (self.rules.service, is_read) {
            (Service::Web, true) => self.read_from_web(request).await?,
            (Service::Web, false) => return Err(unservable("a web server cannot list or write")),
            (_, true) => self.read_from_bucket(request).await?,
            (_, false) if is_upload => self.upload(request).await?,
            (_, false) => self.send(request).await?,
        };
        match response.status() {
            StatusCode::NOT_IMPLEMENTED => Err(unservable("the server does not implement this")),
            // `object_store` quotes a header that it cannot parse.
            StatusCode::PARTIAL_CONTENT if !has_plain_range(response.headers()) => {
                Err(unservable("the server sends an invalid Content-Range"))
            }
            status if status.is_success() => Ok(response),
            _ => with_error_code_only(response, &signed).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use http::request::Builder;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time,
    };

    use super::*;

    /// Sends `body` to a bucket, which thinks for so long and then sends all of it back.
    async fn echo(request: Builder, body: &[u8], thinking: Duration) -> Result<Bytes, HttpError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/key", listener.local_addr().unwrap());
        let serve = async {
            let (mut stream, mut head) = (listener.accept().await.unwrap().0, Vec::new());
            while !head.ends_with(b"\r\n\r\n") {
                head.push(stream.read_u8().await.unwrap());
            }
            let mut received = vec![0; body.len()];
            stream.read_exact(&mut received).await.unwrap();
            time::pause();
            time::sleep(thinking).await;
            time::resume();
            let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
            stream.write_all(&[head.as_bytes(), &received].concat()).await.ok();
        };
        let rules = Rules::new(Service::S3, &BTreeMap::new(), false).unwrap();
        let client = GuardedClient::new(&ClientOptions::new().with_allow_http(true), rules.into());
        let request = request.uri(url).body(body.to_vec().into());
        let ask = async { client.unwrap().call(request.unwrap()).await?.into_body().bytes().await };
        tokio::join!(ask, serve).0
    }

    #[tokio::test]
    async fn the_long_response_to_a_bulk_delete_arrives_whole() {
        let keys = vec![7; 3 * MIN_WINDOWED_BYTES];
        assert_eq!(
            echo(Builder::new().method("POST"), &keys, Duration::ZERO).await.unwrap().len(),
            keys.len()
        );
    }

    #[tokio::test]
    async fn a_store_may_take_a_minute_to_copy_a_file() {
        let copy = Builder::new().method("PUT").header("x-amz-copy-source", "bucket/staged");
        let answer = echo(copy, &[], Duration::from_mins(1)).await;
        let has_timed_out = answer.is_err_and(|error| error.kind() == HttpErrorKind::Timeout);
        assert!(!has_timed_out, "a copy that the store was still making timed out");
    }
}
