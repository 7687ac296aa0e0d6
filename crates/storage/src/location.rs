//! Addresses of stores, and the clients that reach them.

use std::{
    collections::BTreeMap,
    fmt,
    path::{Component, Path, PathBuf},
    str::FromStr,
    sync::Arc,
    time::Duration,
};

use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path as Key,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result,
    fs::{ConfinedFolder, LocalFolder},
    remote::{BucketTraffic, HedgingConnector},
    volume::AccountedStore,
};

/// The longest pause between the S3 client's own retries of one request.
const S3_MAX_BACKOFF: Duration = Duration::from_secs(3);
/// How often the S3 client retries one request by itself.
const S3_MAX_RETRIES: usize = 10;
/// How long the S3 client retries one request by itself.
const S3_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const S3: &str = "s3://";
const SYNTH: &str = "synth://";
/// The prefix that marks a confined location in messages and records.
const CONFINED: &str = "confined:";

/// An absolute path, an `s3://` URL or a `synth://` URL, which means the same on every node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Location {
    text: String,
    confined: bool,
}

impl Location {
    /// The location of the object or folder `key` under this one.
    #[must_use]
    pub fn join(&self, key: &str) -> Self {
        match key.trim_matches('/') {
            "" => self.clone(),
            key => Self { text: format!("{}/{key}", self.text.trim_end_matches('/')), ..*self },
        }
    }

    /// The folder that holds this location, and its name in there. `None` for a root or a bucket.
    pub fn split_name(&self) -> Option<(Self, &str)> {
        self.split_before(self.text.len())
    }

    /// For a glob, the deepest folder that has no wildcard in its path, and the pattern under it.
    /// A glob matches only inside that folder, so access checks must be made on the folder.
    pub fn split_glob(&self) -> Option<(Self, &str)> {
        self.split_before(self.text.find(['*', '?', '[', '{'])?)
    }

    /// Splits at the last slash before the byte `end`.
    fn split_before(&self, end: usize) -> Option<(Self, &str)> {
        let slash = self.text[..end].rfind('/').filter(|_| self.as_synthetic().is_none())?;
        let (folder, rest) = (&self.text[..slash.max(1)], &self.text[slash + 1..]);
        let is_inside = !rest.is_empty() && (self.as_path().is_some() || slash > S3.len());
        is_inside.then(|| (Self { text: folder.to_owned(), ..*self }, rest))
    }

    /// This location, for a job that must stay inside it (journal 010). No symbolic link and no
    /// `..` is followed here or in any location joined to it. So the path itself must contain no
    /// link.
    #[must_use]
    pub fn confined(self) -> Self {
        Self { confined: true, ..self }
    }

    /// This location, for a job that may follow links.
    #[must_use]
    pub fn unconfined(self) -> Self {
        Self { confined: false, ..self }
    }

    /// Whether this came from [`Self::confined`].
    pub fn is_confined(&self) -> bool {
        self.confined
    }

    fn new(text: String) -> Self {
        Self { text, confined: false }
    }

    /// The path, if this lies on a file system.
    pub fn as_path(&self) -> Option<&Path> {
        self.text.starts_with('/').then(|| Path::new(&self.text))
    }

    /// What follows `synth://`, if this is a synthetic source.
    pub fn as_synthetic(&self) -> Option<&str> {
        self.text.strip_prefix(SYNTH)
    }

    pub(crate) fn bucket_name(&self) -> Option<&str> {
        self.text.strip_prefix(S3)?.split('/').next()
    }

    /// This process's request state for the bucket of this location. Any other store gets a new
    /// state.
    pub(crate) fn traffic(&self) -> Arc<BucketTraffic> {
        self.bucket_name().map(traffic).unwrap_or_default()
    }

    /// Opens a store that is rooted here, and whose writes are synced. Nothing is created until the
    /// first write. Code that the simulation runs must use a
    /// [`StoreProvider`](crate::StoreProvider) instead.
    pub fn open(&self) -> Result<Arc<dyn ObjectStore>> {
        if let Some(path) = self.as_path() {
            if self.confined {
                return Ok(Arc::new(AccountedStore::new(ConfinedFolder::new(path), path)));
            }
            let folder = LocalFolder::new(path).map_err(|error| bad(&self.text, error))?;
            return Ok(Arc::new(AccountedStore::new(folder, path)));
        }
        let Some(address) = self.text.strip_prefix(S3) else {
            return Err(bad(
                &self.text,
                "synthetic data can only be a source; give a path or s3://",
            ));
        };
        let (name, prefix) = address.split_once('/').unwrap_or((address, ""));
        let prefix = Key::parse(prefix).map_err(|error| bad(&self.text, error))?;
        let bucket = bucket(name).map_err(|error| bad(&self.text, error))?;
        Ok(Arc::new(PrefixStore::new(bucket, prefix)))
    }
}

/// The state of this process's requests to the bucket `name`, which all jobs share.
fn traffic(name: &str) -> Arc<BucketTraffic> {
    static TRAFFIC: Mutex<BTreeMap<String, Arc<BucketTraffic>>> = Mutex::new(BTreeMap::new());
    TRAFFIC.lock().entry(name.to_owned()).or_default().clone()
}

/// The client of a bucket, made once so that its connections and credentials are reused.
fn bucket(name: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    static CLIENTS: Mutex<BTreeMap<String, Arc<dyn ObjectStore>>> = Mutex::new(BTreeMap::new());
    let mut clients = CLIENTS.lock();
    if let Some(client) = clients.get(name) {
        return Ok(Arc::clone(client));
    }
    let retry = RetryConfig {
        backoff: BackoffConfig { max_backoff: S3_MAX_BACKOFF, ..BackoffConfig::default() },
        max_retries: S3_MAX_RETRIES,
        retry_timeout: S3_RETRY_TIMEOUT,
    };
    let builder = allow_http_if_chosen(AmazonS3Builder::from_env())
        .with_bucket_name(name)
        // A large object may take long to arrive, so only a pause in the transfer times out
        // quickly.
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), "30s")
        .with_http_connector(HedgingConnector(traffic(name)))
        .with_retry(retry);
    let client: Arc<dyn ObjectStore> = Arc::new(builder.build()?);
    clients.insert(name.to_owned(), Arc::clone(&client));
    Ok(client)
}

/// Allows plain HTTP if the endpoint is an `http://` one. Otherwise nothing, not even a redirect,
/// can take the data off TLS.
fn allow_http_if_chosen(builder: AmazonS3Builder) -> AmazonS3Builder {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = keys.iter().find_map(|key| builder.get_config_value(key));
    builder.with_allow_http(endpoint.is_some_and(|url| url.to_lowercase().starts_with("http://")))
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.starts_with(SYNTH) {
            return Ok(Self::new(text.to_owned()));
        }
        if let Some(address) = text.strip_prefix(S3) {
            let key = Key::parse(address).map_err(|error| bad(text, error))?;
            if address.is_empty() || address.starts_with('/') {
                return Err(bad(text, "name a bucket, as in s3://bucket/folder"));
            }
            return Ok(Self::new(format!("{S3}{key}")));
        }
        let path = text.strip_prefix("file://").unwrap_or(text);
        if path.contains("://") {
            return Err(bad(text, "give a path, an s3:// URL or a synth:// URL"));
        }
        let path = absolute(Path::new(path)).map_err(|error| bad(text, error))?;
        let path = path.into_os_string().into_string();
        path.map(Self::new).map_err(|_| bad(text, "the path is not UTF-8"))
    }
}

/// Makes `path` absolute, without `.` or `..`. Symbolic links are kept, because they may be what
/// makes a path the same on every node. Only a link that a `..` steps out of is resolved.
fn absolute(path: &Path) -> std::io::Result<PathBuf> {
    let mut plain = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        if component == Component::ParentDir {
            if plain.is_symlink() {
                plain = plain.canonicalize()?;
            }
            plain.pop();
        } else {
            plain.push(component);
        }
    }
    Ok(plain)
}

fn bad(location: &str, problem: impl fmt::Display) -> Error {
    Error::BadLocation { location: location.to_owned(), problem: problem.to_string() }
}

impl TryFrom<String> for Location {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        match text.strip_prefix(CONFINED) {
            Some(text) => text.parse().map(Self::confined),
            None => text.parse(),
        }
    }
}

impl From<Location> for String {
    fn from(Location { text, confined }: Location) -> Self {
        if confined { format!("{CONFINED}{text}") } else { text }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

/// The key of `name` in `folder`, which is empty at the root.
pub fn key_in(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_needs_an_http_endpoint() {
        let allows_http = |builder| {
            let key = AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp);
            allow_http_if_chosen(builder).get_config_value(&key).unwrap() == "true"
        };
        assert!(!allows_http(AmazonS3Builder::new()));
        assert!(!allows_http(AmazonS3Builder::new().with_endpoint("https://s3.example")));
        assert!(allows_http(AmazonS3Builder::new().with_endpoint("http://s3.example")));
    }
}
