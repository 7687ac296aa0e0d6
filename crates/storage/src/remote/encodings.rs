//! Answers that are chunked or compressed on their way (RFC 9112, 7.1, and RFC 9110, 8.4).
//!
//! `object_store` needs an object's own bytes, and their length before they arrive. So such a body is
//! received whole first (journal 4204).

use std::io::Read;

use flate2::read::MultiGzDecoder;
use futures::TryStreamExt;
use http::{
    StatusCode,
    header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, TRANSFER_ENCODING},
};
use object_store::client::{HttpError, HttpErrorKind, HttpResponse, HttpResponseBody};
use tokio::sync::Semaphore;

use super::guard::unservable;

/// The longest body that is received whole. Longer spans are asked for in ranges.
const MAX_BODY_BYTES: usize = 16 << 20;
/// A body of up to this length takes no more memory than its connection may.
const SMALL_BODY_BYTES: usize = 256 << 10;
/// No job has reserved memory for these bodies, so a process collects only a few large ones at a time.
static LARGE_BODIES: Semaphore = Semaphore::const_new(2);

/// Whether the body of `response` is a compressed form of the object.
pub(super) fn is_encoded(response: &HttpResponse) -> bool {
    let names = response.headers().get_all(CONTENT_ENCODING);
    // Other values than these are mostly mistakes, such as `utf-8` or S3's `aws-chunked`, and change no byte.
    let is_compression =
        |name: &str| ["gzip", "x-gzip", "deflate", "br", "zstd", "compress"].contains(&name.trim());
    let mut names = names.iter().filter_map(|names| names.to_str().ok());
    names.any(|names| names.to_ascii_lowercase().split(',').any(is_compression))
}

/// Whether `response` finds an object, and does not state its length.
pub(super) fn hides_size(response: &HttpResponse) -> bool {
    response.status().is_success()
        && (is_encoded(response) || !response.headers().contains_key(CONTENT_LENGTH))
}

/// The `response` of a web server to a GET, with the object's own bytes and their length.
pub(super) async fn decoded(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if !response.status().is_success() || !is_encoded(&response) {
        return with_length(response).await;
    }
    if response.status() == StatusCode::PARTIAL_CONTENT {
        return Err(unservable("the server compresses the file, so its ranges cannot be read"));
    }
    let (mut head, body) = response.into_parts();
    let name = head.headers.remove(CONTENT_ENCODING);
    if !name.is_some_and(|name| name.as_bytes().to_ascii_lowercase().ends_with(b"gzip")) {
        return Err(unservable("the server sends another Content-Encoding than gzip"));
    }
    let (encoded, mut bytes) = (collect(body).await?, Vec::new());
    let _permit = LARGE_BODIES.acquire().await;
    let decode = move || {
        let mut decoder = MultiGzDecoder::new(&encoded[..]).take(MAX_BODY_BYTES as u64 + 1);
        decoder.read_to_end(&mut bytes).map(|_| bytes)
    };
    let Ok(Ok(bytes)) = crate::panics::spawn_blocking(decode).await else {
        let problem = "the server says Content-Encoding: gzip, and sends something else";
        return Err(HttpError::new_boxed(HttpErrorKind::Decode, problem.into()));
    };
    check_length(&bytes)?;
    head.headers.insert(CONTENT_LENGTH, bytes.len().into());
    Ok(HttpResponse::from_parts(head, bytes.into()))
}

/// The `response` to a GET, with a length even if it is chunked. A body that only the end of its connection
/// ends gets none, since a cut in it would go unseen.
pub(super) async fn with_length(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let has = |name| response.headers().contains_key(name);
    if !response.status().is_success() || has(CONTENT_LENGTH) || !has(TRANSFER_ENCODING) {
        return Ok(response);
    }
    let (mut head, mut body) = response.into_parts();
    let range = head.headers.get(CONTENT_RANGE).and_then(|range| range.to_str().ok());
    let len = if let Some(len) = range.and_then(length_of_range) {
        len
    } else {
        let bytes = collect(body).await?;
        let len = bytes.len() as u64;
        body = bytes.into();
        len
    };
    head.headers.insert(CONTENT_LENGTH, len.into());
    Ok(HttpResponse::from_parts(head, body))
}

/// The length of a `range` such as `bytes 0-9/100`.
fn length_of_range(range: &str) -> Option<u64> {
    let (first, last) = range.strip_prefix("bytes ")?.split_once('/')?.0.split_once('-')?;
    last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)?.checked_add(1)
}

async fn collect(body: HttpResponseBody) -> Result<Vec<u8>, HttpError> {
    let (mut pieces, mut bytes, mut permit) = (body.bytes_stream(), Vec::new(), None);
    while let Some(piece) = pieces.try_next().await? {
        bytes.extend_from_slice(&piece);
        check_length(&bytes)?;
        if bytes.len() > SMALL_BODY_BYTES {
            crate::watch::pulse();
            if permit.is_none() {
                permit = Some(LARGE_BODIES.acquire().await);
            }
        }
    }
    Ok(bytes)
}

fn check_length(bytes: &[u8]) -> Result<(), HttpError> {
    let problem = "the server sends over 16 MiB chunked or compressed, and so without their length";
    if bytes.len() > MAX_BODY_BYTES { Err(unservable(problem)) } else { Ok(()) }
}
