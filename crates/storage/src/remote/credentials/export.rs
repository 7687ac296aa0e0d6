//! The settings of a bucket for Python's own requests, so that only the engine reads AWS's files.

use super::{Options, Settings, Signer, aws::Source};
use crate::{Error, Location, Result, location::bad};

/// What a client of `object_store` needs beyond the options that were given for a bucket. It has no
/// `Debug`, since it holds secrets.
#[derive(serde::Serialize)]
pub struct FoundOptions {
    /// Options of `object_store`, by name.
    pub options: Options,
    /// Whether asking again may give newer credentials.
    pub is_renewable: bool,
}

/// The endpoint, region and current keys that this process finds for the bucket of `location`.
/// Only its own user may be told them.
pub async fn found_options(location: &Location) -> Result<FoundOptions> {
    let failed = |cause| Error::store("open", location, cause);
    let unusable = |problem: String| bad(&location.to_string(), problem);
    let (bucket, _) = location.in_bucket().ok_or_else(|| unusable("it is in no bucket".into()))?;
    let settings = Settings::read(bucket).map_err(unusable)?;
    let given = bucket.given_options(settings.entries.values().next());
    let mut options = settings.options.clone();
    options.retain(|name, _| !given.contains_key(name) && name != "allow_http");
    if !matches!(settings.aws, Source::Options | Source::ProfileKeys)
        && let Signer::S3 { provider } =
            &bucket.client(false).map_err(unusable)?.credentials.current().signer
    {
        let keys = provider.get_credential().await.map_err(failed)?;
        options.insert("aws_access_key_id".into(), keys.key_id.clone());
        options.insert("aws_secret_access_key".into(), keys.secret_key.clone());
        options.extend(keys.token.clone().map(|token| ("aws_session_token".into(), token)));
    }
    Ok(FoundOptions { options, is_renewable: settings.aws != Source::Options })
}
