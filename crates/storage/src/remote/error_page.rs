//! Reducing a store's error page to its code. Servers quote requests there, with their signatures and tokens.

use futures::{StreamExt, TryStreamExt};
use object_store::client::{HttpError, HttpResponse};

use super::regions::SignedRegion;

/// How much of an error page is searched for its code.
const MAX_ERROR_BYTES: usize = 4096;

/// The extension in which a response has the code of its error.
#[derive(Clone)]
pub(super) struct ErrorCode(pub String);

/// The code of the error that `response` reports. Empty if it has none.
pub(super) fn error_code(response: &HttpResponse) -> &str {
    response.extensions().get::<ErrorCode>().map_or("", |code| &code.0)
}

/// `response`, whose body has only the `<Code>` that S3, GCS and Azure all send. It is an error if
/// the request was `signed` for the wrong region.
pub(super) async fn with_error_code_only(
    response: HttpResponse,
    signed: &SignedRegion,
) -> Result<HttpResponse, HttpError> {
    let (mut parts, body) = response.into_parts();
    let (mut pieces, mut start) = (body.bytes_stream().fuse(), Vec::new());
    while start.len() < MAX_ERROR_BYTES
        && let Ok(Some(piece)) = pieces.try_next().await
    {
        start.extend(piece);
    }
    let start = String::from_utf8_lossy(&start);
    let code = start.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    let is_name = |code: &str| code.chars().all(|c| c.is_ascii_alphanumeric());
    let code = code.filter(|(code, _)| is_name(code));
    signed.check(parts.status, &parts.headers, code.map(|(code, _)| code))?;
    // The answer of Azure to a HEAD request has its code in a header.
    let in_header =
        || parts.headers.get("x-ms-error-code")?.to_str().ok().filter(|code| is_name(code));
    let stated = code.map(|(code, _)| code).or_else(in_header).unwrap_or_default().to_owned();
    parts.extensions.insert(ErrorCode(stated));
    let body = code.map(|(code, _)| format!("<Error><Code>{code}</Code></Error>"));
    Ok(HttpResponse::from_parts(parts, body.unwrap_or_default().into()))
}
