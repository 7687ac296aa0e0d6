//! S3 buckets in another region than the one that was asked (journals 2426 and 3522).

use http::{HeaderMap, StatusCode, header};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use reqwest::Url;

/// The codes with which S3 answers 400 to a request for the wrong region.
const WRONG_REGION_CODES: [&str; 2] =
    ["AuthorizationHeaderMalformed", "IllegalLocationConstraintException"];

/// A request that was signed for another region than its bucket's.
#[derive(Debug, thiserror::Error)]
#[error(
    "the bucket is in the region {own}, and not in {signed}. Set AWS_REGION={own}, or the bucket's \
     region in GRIDSHIFT_STORES"
)]
pub(crate) struct WrongRegion {
    own: String,
    signed: String,
}

/// The region that a request is signed for, if it has a signature of S3.
pub(super) struct SignedRegion(Option<String>);

impl SignedRegion {
    pub fn of(request: &HttpRequest) -> Self {
        let signature = request.headers().get(header::AUTHORIZATION);
        let scope = signature.and_then(|value| value.to_str().ok()?.split_once("/s3/aws4_request"));
        Self(scope.and_then(|(start, _)| start.rsplit('/').next()).map(Into::into))
    }

    /// Fails if a response with this `status`, these `headers` and this error `code` says that the
    /// bucket is in another region.
    pub fn check(
        &self,
        status: StatusCode,
        headers: &HeaderMap,
        code: Option<&str>,
    ) -> Result<(), HttpError> {
        let is_refusal = status == StatusCode::BAD_REQUEST
            && code.is_none_or(|code| WRONG_REGION_CODES.contains(&code));
        let is_moved =
            [StatusCode::MOVED_PERMANENTLY, StatusCode::TEMPORARY_REDIRECT].contains(&status);
        match self.0.as_deref().zip(bucket_region(headers)) {
            Some((signed, own)) if signed != own && (is_refusal || is_moved) => {
                let wrong = WrongRegion { own: own.into(), signed: signed.into() };
                Err(HttpError::new(HttpErrorKind::InvalidRequest, wrong))
            }
            _ => Ok(()),
        }
    }
}

fn bucket_region(headers: &HeaderMap) -> Option<&str> {
    let region = headers.get("x-amz-bucket-region")?.to_str().ok()?;
    let is_a_name = region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    (is_a_name && !region.is_empty()).then_some(region)
}

/// `url` at the host of its bucket's region, if this `response` is the global host's refusal of a region
/// that was opened after March 2019.
pub(super) fn at_regional_host(url: &Url, response: &HttpResponse) -> Option<Url> {
    let bucket = url.host_str()?.strip_suffix(".s3.amazonaws.com")?;
    let region = bucket_region(response.headers())?;
    let mut regional = (response.status() == StatusCode::BAD_REQUEST).then(|| url.clone())?;
    regional.set_host(Some(&format!("{bucket}.s3.{region}.amazonaws.com"))).ok()?;
    Some(regional)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refusal_by_the_global_host_leads_to_the_regional_one() {
        let next = |url: &str, status: u16| {
            let response = http::Response::builder()
                .status(status)
                .header("x-amz-bucket-region", "eu-south-1");
            at_regional_host(&url.parse().unwrap(), &response.body(Vec::new().into()).unwrap())
                .map(String::from)
        };
        let regional = "https://era.s3.eu-south-1.amazonaws.com/t2m?list-type=2";
        assert_eq!(next("https://era.s3.amazonaws.com/t2m?list-type=2", 400).unwrap(), regional);
        assert_eq!(next("https://era.s3.amazonaws.com/t2m", 200), None);
        assert_eq!(next(regional, 400), None);
    }
}
