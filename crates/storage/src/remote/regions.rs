//! Finding a public S3 bucket that the global host does not serve (journal 2426).

use http::StatusCode;
use object_store::client::HttpResponse;
use reqwest::Url;

/// `url` at the host of its bucket's region, if this `response` is the global host's refusal of a region
/// that was opened after March 2019.
pub(super) fn at_regional_host(url: &Url, response: &HttpResponse) -> Option<Url> {
    let bucket = url.host_str()?.strip_suffix(".s3.amazonaws.com")?;
    let region = response.headers().get("x-amz-bucket-region")?.to_str().ok()?;
    let is_a_name = region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    let mut regional =
        (response.status() == StatusCode::BAD_REQUEST && is_a_name).then(|| url.clone())?;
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
