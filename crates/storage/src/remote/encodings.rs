//! Answers that are chunked or compressed on their way (RFC 9112, 7.1, and RFC 9110, 8.4).
//!
//! `object_store` needs an object's own bytes, and their length before they arrive. No job has reserved
//! memory to hold such a body meanwhile. So a long one is received twice: once to measure it, and then as a
//! stream into the caller's buffer (journal 4350).

use std::{io::Write, mem};

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use http::{
    StatusCode,
    header::{
        CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, ETAG, LAST_MODIFIED, TRANSFER_ENCODING,
    },
    response::Parts,
};
use http_body::Frame;
use http_body_util::StreamBody;
use object_store::client::{HttpError, HttpErrorKind, HttpResponse, HttpResponseBody};

use super::{Service, guard::unservable};

/// The longest body that is measured. Longer spans are asked for in ranges.
const MAX_BODY_BYTES: u64 = 16 << 20;
/// A body of up to this length is kept while it is measured. It takes no more memory than its connection may.
const MAX_KEPT_BYTES: u64 = 256 << 10;

type Pieces = BoxStream<'static, Result<Bytes, HttpError>>;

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

/// The `response` to a GET, with the object's own bytes and their length. `ask_again` repeats that request.
pub(super) async fn with_length<F: Future<Output = Result<HttpResponse, HttpError>>>(
    response: HttpResponse,
    service: Service,
    ask_again: impl FnOnce() -> F,
) -> Result<HttpResponse, HttpError> {
    let (first, len) = match measure(response, service).await? {
        Measured::WithBody(response) => return Ok(response),
        Measured::TooLongToKeep(head, len) => (head, len),
    };
    let second = Box::pin(ask_again()).await?;
    if !second.status().is_success() {
        return Ok(second);
    }
    let is_same = |name| first.headers.get(name) == second.headers().get(name);
    if second.status() != first.status || ![&ETAG, &LAST_MODIFIED].into_iter().all(is_same) {
        return Err(changed());
    }
    Ok(HttpResponse::from_parts(first, exactly(len, own_bytes(second, service)?.1)))
}

/// The `response` of a web server to a GET, with the object's length and perhaps without its body.
pub(super) async fn as_head(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    Ok(match measure(response, Service::Web).await? {
        Measured::WithBody(response) => response,
        Measured::TooLongToKeep(head, _) => HttpResponse::from_parts(head, Vec::new().into()),
    })
}

enum Measured {
    WithBody(HttpResponse),
    /// The head of a response, and the length of its body.
    TooLongToKeep(Parts, u64),
}

/// Gives `response` a `Content-Length`. A plain body that only the end of its connection ends gets none, since a
/// cut in it would go unseen.
async fn measure(response: HttpResponse, service: Service) -> Result<Measured, HttpError> {
    let headers = response.headers();
    let is_chunked = !headers.contains_key(CONTENT_LENGTH)
        && (headers.get(TRANSFER_ENCODING))
            .is_some_and(|name| name.as_bytes().eq_ignore_ascii_case(b"chunked"));
    if !response.status().is_success() || !(is_chunked || must_decode(&response, service)) {
        return Ok(Measured::WithBody(response));
    }
    let (mut head, mut pieces) = own_bytes(response, service)?;
    let range = head.headers.get(CONTENT_RANGE).and_then(|range| range.to_str().ok());
    let is_partial = head.status == StatusCode::PARTIAL_CONTENT;
    if let Some(len) = range.filter(|_| is_partial).and_then(length_of_range) {
        head.headers.insert(CONTENT_LENGTH, len.into());
        return Ok(Measured::WithBody(HttpResponse::from_parts(head, exactly(len, pieces))));
    }
    let (mut kept, mut len) = (Some(Vec::new()), 0);
    while let Some(piece) = pieces.try_next().await? {
        len += piece.len() as u64;
        check_length(len)?;
        kept.take_if(|_| len > MAX_KEPT_BYTES);
        match &mut kept {
            Some(kept) => kept.extend_from_slice(&piece),
            None => crate::watch::pulse(),
        }
    }
    head.headers.insert(CONTENT_LENGTH, len.into());
    Ok(match kept {
        Some(bytes) => Measured::WithBody(HttpResponse::from_parts(head, bytes.into())),
        None => Measured::TooLongToKeep(head, len),
    })
}

/// Objects in a bucket are taken as they are stored, whatever their `Content-Encoding` says.
fn must_decode(response: &HttpResponse, service: Service) -> bool {
    service == Service::Web && is_encoded(response)
}

/// The head of `response`, and the bytes of the object that it carries.
fn own_bytes(response: HttpResponse, service: Service) -> Result<(Parts, Pieces), HttpError> {
    let is_compressed = must_decode(&response, service);
    let (mut head, body) = response.into_parts();
    if !is_compressed {
        return Ok((head, body.bytes_stream()));
    }
    if head.status == StatusCode::PARTIAL_CONTENT {
        return Err(unservable("the server compresses the file, so its ranges cannot be read"));
    }
    let name =
        head.headers.remove(CONTENT_ENCODING).map(|name| name.as_bytes().to_ascii_lowercase());
    if !matches!(name.as_deref(), Some(b"gzip" | b"x-gzip")) {
        return Err(unservable("the server sends another Content-Encoding than gzip"));
    }
    Ok((head, gunzip(body.bytes_stream())))
}

/// Decodes `encoded` in pieces of a few dozen KiB, and fails at its end unless the checksum has come and is right.
fn gunzip(encoded: Pieces) -> Pieces {
    let not_gzip = |_| {
        let problem =
            "the server says Content-Encoding: gzip, and sends something else, or only a part";
        HttpError::new_boxed(HttpErrorKind::Decode, problem.into())
    };
    let start = (encoded, Bytes::new(), 0, MultiGzDecoder::new(Vec::new()));
    let pieces = stream::try_unfold(Some(start), move |state| async move {
        let Some((mut encoded, mut input, mut len, mut decoder)) = state else { return Ok(None) };
        while input.is_empty() {
            let Some(piece) = encoded.try_next().await? else {
                return Ok(Some((decoder.finish().map_err(not_gzip)?.into(), None)));
            };
            (len, input) = (len + piece.len() as u64, piece);
            check_length(len)?;
        }
        tokio::task::coop::consume_budget().await;
        // One write fills the decoder's own buffer at most once.
        input.advance(decoder.write(&input).map_err(not_gzip)?);
        let output = Bytes::from(mem::take(decoder.get_mut()));
        Ok(Some((output, Some((encoded, input, len, decoder)))))
    });
    pieces.try_filter(|piece: &Bytes| std::future::ready(!piece.is_empty())).boxed()
}

/// A body of `len` bytes. A reader stops once it has those, so the last are held back until `pieces` have ended well.
fn exactly(len: u64, pieces: Pieces) -> HttpResponseBody {
    let frames = stream::try_unfold((pieces, len), |(mut pieces, left)| async move {
        if left == 0 {
            return Ok(None);
        }
        let piece = pieces.try_next().await?.ok_or_else(changed)?;
        let left = left.checked_sub(piece.len() as u64).ok_or_else(changed)?;
        if left == 0 && pieces.try_next().await?.is_some() {
            return Err(changed());
        }
        Ok(Some((Frame::data(piece), (pieces, left))))
    });
    // A body must be `Sync`, which a boxed stream is not.
    let frames = parking_lot::Mutex::new(frames.boxed());
    let frames = stream::poll_fn(move |context| frames.lock().poll_next_unpin(context));
    HttpResponseBody::new(StreamBody::new(frames))
}

fn changed() -> HttpError {
    let problem = "the server's answer has another version or length than it had just before";
    HttpError::new_boxed(HttpErrorKind::Interrupted, problem.into())
}

/// The length of a `range` such as `bytes 0-9/100`.
fn length_of_range(range: &str) -> Option<u64> {
    let (first, last) = range.strip_prefix("bytes ")?.split_once('/')?.0.split_once('-')?;
    last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)?.checked_add(1)
}

fn check_length(len: u64) -> Result<(), HttpError> {
    let problem = "the server sends over 16 MiB chunked or compressed, and so without their length";
    if len > MAX_BODY_BYTES { Err(unservable(problem)) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use flate2::{Compression, write::GzEncoder};

    use super::*;

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    }

    /// A response without a length, whose `body` comes in pieces of 1,000 bytes.
    fn answer(header: [&str; 2], tag: &str, body: &[u8]) -> HttpResponse {
        let frames: Vec<_> =
            body.chunks(1000).map(|piece| Ok(Frame::data(Bytes::copy_from_slice(piece)))).collect();
        let response = http::Response::builder().header(header[0], header[1]).header(ETAG, tag);
        response.body(HttpResponseBody::new(StreamBody::new(stream::iter(frames)))).unwrap()
    }

    const GZIP: [&str; 2] = ["content-encoding", "gzip"];
    const CHUNKED: [&str; 2] = ["transfer-encoding", "chunked"];

    /// What a reader gets that stops at the stated length.
    async fn read(first: HttpResponse, second: HttpResponse) -> Option<Vec<u8>> {
        let response = with_length(first, Service::Web, async || Ok(second)).await.ok()?;
        let len: usize = response.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()?;
        let (mut pieces, mut bytes) = (response.into_body().bytes_stream(), Vec::new());
        while bytes.len() < len {
            let piece = pieces.try_next().await.ok()?.unwrap();
            assert!(piece.len() as u64 <= MAX_KEPT_BYTES, "{} bytes were held", piece.len());
            bytes.extend_from_slice(&piece);
        }
        Some(bytes)
    }

    fn object(len: usize) -> Vec<u8> {
        (0..len).map(|at| (at / 5000) as u8).collect()
    }

    #[tokio::test]
    async fn a_long_body_is_never_held_whole() {
        for bytes in [0, 7, 256 << 10, 3 << 20].map(object) {
            let (start, end) = bytes.split_at(bytes.len() / 3);
            let members = [gzip(start), gzip(end)].concat();
            for (header, sent) in [(CHUNKED, &bytes), (GZIP, &gzip(&bytes)), (GZIP, &members)] {
                let found = read(answer(header, "1", sent), answer(header, "1", sent)).await;
                assert!(found.unwrap() == bytes);
            }
        }
        let bomb = gzip(&vec![0; 17 << 20]);
        assert!(read(answer(GZIP, "1", &bomb), answer(GZIP, "1", &bomb)).await.is_none());
    }

    #[tokio::test]
    async fn a_part_of_a_compressed_body_is_not_taken_for_the_whole() {
        for sent in [100, 300_000].map(|len| gzip(&object(len))) {
            let whole = || answer(GZIP, "1", &sent);
            for len in [0, 5, sent.len() / 2, sent.len() - 8, sent.len() - 1] {
                let cut = || answer(GZIP, "1", &sent[..len]);
                assert!(read(cut(), whole()).await.is_none(), "{len} bytes");
                assert!(read(whole(), cut()).await.is_none_or(|kept| kept == object(100)));
            }
        }
        let unframed = || answer(["transfer-encoding", "identity"], "1", b"cut anywhere");
        assert!(read(unframed(), unframed()).await.is_none());
    }

    #[tokio::test]
    async fn a_body_is_not_cut_to_the_length_of_another_version() {
        for (tag, len) in [("2", 300_000), ("1", 299_999), ("1", 300_001)] {
            let first = answer(CHUNKED, "1", &object(300_000));
            assert!(read(first, answer(CHUNKED, tag, &object(len))).await.is_none());
        }
    }
}
