//! Checking each page of a bucket's listing before `object_store` parses it (journal 2403).
//!
//! `object_store` takes any XML without a continuation token for the last page, even an error page.

use async_trait::async_trait;
use http::{Method, StatusCode};
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::Url;

use super::guard::unservable;

/// Fails a request for a page of a listing, unless the answer is that page.
#[derive(Debug)]
pub(super) struct CheckedListings(pub HttpClient);

#[async_trait]
impl HttpService for CheckedListings {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(token) = requested_page(&request) else { return self.0.execute(request).await };
        let (head, body) = self.0.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        check_page(head.status, &String::from_utf8_lossy(&body), &token)?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The token of the page that `request` asks for, if it lists objects. The first page's is empty.
fn requested_page(request: &HttpRequest) -> Option<String> {
    request.uri().query().filter(|_| request.method() == Method::GET)?;
    let url = Url::parse(&request.uri().to_string()).ok()?;
    let value = |name| url.query_pairs().find(|pair| pair.0 == name).map(|pair| pair.1);
    let is_listing =
        value("list-type").is_some() || value("comp").is_some_and(|verb| verb == "list");
    is_listing.then(|| value("continuation-token").or(value("marker")).unwrap_or_default().into())
}

/// S3 and GCS send a `ListBucketResult`, and Azure `EnumerationResults`. Names in either are escaped, so
/// no name can look like a tag.
fn check_page(status: StatusCode, page: &str, token: &str) -> Result<(), HttpError> {
    let field = |name: &str| {
        let (text, _) = page.split_once(&format!("<{name}>"))?.1.split_once('<')?;
        quick_xml::escape::unescape(text.trim()).ok().filter(|text| !text.is_empty())
    };
    let retried =
        |problem: &str| Err(HttpError::new_boxed(HttpErrorKind::Interrupted, problem.into()));
    let lacks_bucket =
        || matches!(field("Code").as_deref(), Some("NoSuchBucket" | "ContainerNotFound"));
    // A folder that is absent has an empty listing.
    if status == StatusCode::NOT_FOUND && !lacks_bucket() {
        return retried("the server answers a listing with 404");
    }
    if !status.is_success() {
        return Ok(());
    }
    let (is_azure, is_truncated) = (page.contains("<EnumerationResults"), field("IsTruncated"));
    if !is_azure && is_truncated.is_none() && !page.contains("<ListBucketResult")
        || page.contains("<Error>")
    {
        return retried("the server answers a listing with something else");
    }
    match field(if is_azure { "NextMarker" } else { "NextContinuationToken" }) {
        Some(next) if next == token => Err(unservable("the server repeats a page of the listing")),
        None if is_truncated.is_some_and(|flag| flag.eq_ignore_ascii_case("true")) => {
            Err(unservable(
                "the server cuts the listing short and gives no continuation token, as one without \
             ListObjectsV2 does",
            ))
        }
        _ => Ok(()),
    }
}
