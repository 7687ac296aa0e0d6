//! The URLs of buckets and web servers. Each has one spelling, so that access checks can compare
//! them as text.

use std::fmt;

use object_store::path::Path as Key;
use percent_encoding::percent_decode_str;
use reqwest::Url;

/// Before a bucket's name, asks for unsigned requests. Arrow and Ray spell it the same way.
const ANONYMOUS: &str = "anonymous@";
/// What follows the account in the long form of an Azure URL, `az://CONTAINER@ACCOUNT...`.
const AZURE_DOMAIN: &str = ".blob.core.windows.net";
const HAS_SECRET: &str = "a location is logged and recorded, so it may hold no password or query\n  \
                          Give those in GRIDSHIFT_STORES. See Locations in the reference.";

/// The protocol of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    S3,
    Gcs,
    Azure,
    /// Plain HTTP or HTTPS, which can neither list nor write.
    Web,
}

/// A bucket, an Azure container or a web server.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bucket<'a> {
    pub service: Service,
    pub scheme: &'a str,
    /// The bucket's name, or the server's host and port.
    pub name: &'a str,
    pub anonymous: bool,
}

impl<'a> Bucket<'a> {
    /// Splits `url` into its bucket and its key. `None` for any other scheme.
    pub fn of(url: &'a str) -> Option<(Self, &'a str)> {
        let (scheme, rest) = url.split_once("://")?;
        let (service, scheme) = match scheme.to_ascii_lowercase().as_str() {
            "s3" => (Service::S3, "s3"),
            "gs" | "gcs" => (Service::Gcs, "gs"),
            "az" | "abfs" | "abfss" => (Service::Azure, "az"),
            "http" => (Service::Web, "http"),
            "https" => (Service::Web, "https"),
            _ => return None,
        };
        let (authority, key) = rest.split_once('/').unwrap_or((rest, ""));
        let name = authority.strip_prefix(ANONYMOUS).unwrap_or(authority);
        Some((Self { service, scheme, name, anonymous: name != authority }, key))
    }

    /// The bucket's URL, with any `anonymous@`.
    pub fn url(&self) -> String {
        format!("{}://{}{}", self.scheme, if self.anonymous { ANONYMOUS } else { "" }, self.name)
    }

    /// The name of an Azure container, and its account if the URL has one.
    pub fn container_and_account(&self) -> (&'a str, Option<&'a str>) {
        let Some((container, host)) = self.name.split_once('@') else { return (self.name, None) };
        let account = host.strip_suffix(AZURE_DOMAIN);
        (container, account.or_else(|| host.strip_suffix(".dfs.core.windows.net")))
    }
}

/// The bucket's URL, without `anonymous@`.
impl fmt::Display for Bucket<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}", self.scheme, self.name)
    }
}

/// The one spelling of `url`, or why it cannot be used. The reason quotes nothing of `url`.
pub(crate) fn canonical_url(url: &str) -> Result<String, &'static str> {
    let schemes = "give a path, or an s3://, gs://, az://, https://, http:// or synth:// URL";
    let (bucket, key) = Bucket::of(url).ok_or(schemes)?;
    // A client would drop such a name from the URL, and take the key's first name for the bucket.
    if !bucket.name.is_empty() && bucket.name.chars().all(|c| c == '.') {
        return Err("`.` and `..` name no bucket and no server");
    }
    let (root, key) = match bucket.service {
        Service::Web => web_url(url)?,
        _ => (bucket_url(bucket, key)?, key.to_owned()),
    };
    let key =
        Key::parse(key).map_err(|_| "it has an empty name, `.`, `..` or a control character")?;
    Ok(if key.is_root() { root } else { format!("{root}/{key}") })
}

/// A bucket's name may become part of a host's, so it is held to a few characters.
fn bucket_url(bucket: Bucket, key: &str) -> Result<String, &'static str> {
    let is_name = |name: &str, others: &str| {
        !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || others.contains(c))
    };
    // In a key `?` is a wildcard. Only a signature is taken for a query.
    let query = key.split_once('?').unwrap_or_default().1.to_ascii_lowercase();
    if query.contains("sig=") || query.contains("signature=") {
        return Err(HAS_SECRET);
    }
    let start = format!("{}://{}", bucket.scheme, if bucket.anonymous { ANONYMOUS } else { "" });
    match (bucket.service, bucket.container_and_account()) {
        (Service::Azure, (container, Some(account)))
            if is_name(container, "-$") && is_name(account, "") =>
        {
            Ok(format!("{start}{container}@{account}{AZURE_DOMAIN}"))
        }
        _ if bucket.name.contains(['@', '?']) => Err(HAS_SECRET),
        // Ceph names a tenant's bucket with a colon. With an `@` after it, it is `KEY:SECRET@`.
        _ if bucket.name.contains(':') && key.contains('@') => Err(HAS_SECRET),
        _ if is_name(bucket.name, "-_.:$") => Ok(format!("{start}{}", bucket.name)),
        _ => Err("name a bucket, as in s3://bucket/folder"),
    }
}

/// A web server's origin, and the decoded path. Decoding that again changes nothing, so neither a
/// node nor a server can read another path in it than the access check did.
fn web_url(url: &str) -> Result<(String, String), &'static str> {
    let url = Url::parse(url).map_err(|_| "it is not a valid URL")?;
    if url.query().is_some() || !url.username().is_empty() || url.password().is_some() {
        return Err(HAS_SECRET);
    }
    let path = percent_decode_str(url.path()).decode_utf8().map_err(|_| "it is not UTF-8")?;
    if url.fragment().is_some() || path.contains(['%', '?', '#', '\\', ';']) {
        return Err("the path of a URL may hold none of % ? # \\ and ;");
    }
    Ok((url.origin().ascii_serialization(), path.into_owned()))
}

#[cfg(test)]
mod tests {
    use crate::Location;

    #[test]
    fn a_url_has_one_spelling() {
        for (given, spelt) in [
            ("gcs://anonymous@era/a/", "gs://anonymous@era/a"),
            ("abfss://era@site.dfs.core.windows.net/a", "az://era@site.blob.core.windows.net/a"),
            ("HTTP://Example.org:80/a%20b/{c,d}.nc", "http://example.org/a b/{c,d}.nc"),
            ("s3://tenant:era/t2m_19??.nc", "s3://tenant:era/t2m_19??.nc"),
        ] {
            assert_eq!(given.parse::<Location>().unwrap().to_string(), spelt);
            assert_eq!(spelt.parse::<Location>().unwrap().to_string(), spelt);
        }
    }

    #[test]
    fn a_dot_is_no_bucket_and_no_host() {
        for url in ["s3://./era/a", "gs://../era/a", "az://anonymous@./a", "https://./era.org/a"] {
            assert!(url.parse::<Location>().is_err(), "{url} is taken for a bucket");
        }
    }

    #[test]
    fn a_password_may_hold_a_question_mark_and_a_query_an_at_sign() {
        for url in ["https://ada:HIDDEN?x@example.org/a", "https://example.org/a?to=a@b&sig=HIDDEN"]
        {
            let refusal = url.parse::<Location>().unwrap_err().to_string();
            assert!(!refusal.contains("HIDDEN"), "{refusal}");
        }
    }

    #[test]
    fn a_secret_is_refused_and_not_quoted() {
        for url in [
            "https://example.org/a.nc?X-Amz-Signature=HIDDEN",
            "https://ada:HIDDEN@example.org/a.nc",
            "https://HIDDEN@example.org/a.nc",
            "az://era/a.zarr?sv=2024&sig=HIDDEN",
            "az://era?sig=HIDDEN",
            "s3://KEY:HIDDEN/HIDDEN@era/a.zarr",
            "ftp://ada:HIDDEN@example.org/a.nc",
        ] {
            let refusal = url.parse::<Location>().unwrap_err().to_string();
            assert!(!refusal.contains("HIDDEN"), "{refusal}");
        }
    }
}
