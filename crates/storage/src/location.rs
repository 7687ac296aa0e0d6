//! Addresses of stores. An address never holds a secret, so it may be logged and recorded.

use std::{
    fmt,
    fs::Metadata,
    io,
    path::{Component, Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use object_store::{ObjectStore, path::Path as Key, prefix::PrefixStore};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result,
    fs::{ConfinedFolder, LocalFolder, PathHandle},
    remote::{Bucket, BucketTraffic, Service, canonical_url},
    volume::AccountedStore,
};

const SYNTH: &str = "synth://";
/// The prefix that marks a confined location in messages and records.
const CONFINED: &str = "confined:";

/// An absolute path, or a URL in a bucket, on a web server or of synthetic data. It means the same on
/// every node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Location {
    text: String,
    confined: bool,
}

impl Location {
    /// Parses what this process's own account has typed. A path may be relative, and may hold `..`.
    ///
    /// This reads links with the process's rights. So a node must not show a user the outcome.
    pub fn from_typed(text: &str) -> Result<Self> {
        Self::parse_with(text, absolute)
    }

    /// `tidy` gives a path its one spelling.
    fn parse_with(text: &str, tidy: fn(&Path) -> io::Result<PathBuf>) -> Result<Self> {
        if text.starts_with(SYNTH) {
            return Ok(Self::new(text.to_owned()));
        }
        // fsspec's prefixes for Kerchunk's references, which are recognised by what they hold.
        let prefixes = ["reference://::", "reference://", "reference::"];
        let text = prefixes.iter().find_map(|prefix| text.strip_prefix(prefix)).unwrap_or(text);
        let path = text.strip_prefix("file://").unwrap_or(text);
        if path.contains("://") {
            let refuse = |problem| bad(&without_secrets(text), problem);
            return canonical_url(text).map(Self::new).map_err(refuse);
        }
        let path = tidy(Path::new(path)).map_err(|error| bad(text, error))?;
        let path = path.into_os_string().into_string();
        path.map(Self::new).map_err(|_| bad(text, "the path is not UTF-8"))
    }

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
        let is_inside = !rest.is_empty() && !folder.ends_with(":/");
        is_inside.then(|| (Self { text: folder.to_owned(), ..*self }, rest))
    }

    /// This location, for a job that must stay inside it (journal 010). No symbolic link and no
    /// `..` is followed here or in any location joined to it, and only those HTTP redirects that the
    /// operator has listed. So the path itself must contain no link.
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

    /// What the file system has here, if anything. A confined location follows no link. This blocks.
    pub fn file_metadata(&self) -> Option<Metadata> {
        let path = self.as_path()?;
        if self.confined { PathHandle::find(path, "").ok()?.metadata() } else { path.metadata() }
            .ok()
    }

    /// What this names, if it is a link to nothing. A confined location follows no link, so it is
    /// never one.
    pub fn broken_link_target(&self) -> Option<PathBuf> {
        let path = self.as_path().filter(|path| !self.is_confined() && !path.exists())?;
        Some(path.parent()?.join(path.read_link().ok()?))
    }

    /// The path, if this lies on a file system. Opening it by name would follow links, and wait for
    /// pipes. For a user's location, use [`Self::open`] or [`Self::file_metadata`].
    pub fn as_path(&self) -> Option<&Path> {
        self.text.starts_with('/').then(|| Path::new(&self.text))
    }

    /// What follows `synth://`, if this is a synthetic source.
    pub fn as_synthetic(&self) -> Option<&str> {
        self.text.strip_prefix(SYNTH)
    }

    /// The bucket or web server, and the key in it.
    pub(crate) fn in_bucket(&self) -> Option<(Bucket<'_>, &str)> {
        Bucket::of(&self.text)
    }

    pub(crate) fn is_in(&self, service: Service) -> bool {
        self.in_bucket().is_some_and(|(bucket, _)| bucket.service == service)
    }

    /// Whether the store can list a folder. A web server cannot.
    pub fn can_list(&self) -> bool {
        !self.is_in(Service::Web)
    }

    /// Whether a grant of `folder` covers this location. Whole names are compared, so `/data` does
    /// not hold `/database`, nor `s3://a` `s3://a.example.org`. A grant of a bucket as `anonymous@`
    /// does not lend the node's credentials.
    pub fn is_within(&self, folder: &Self) -> bool {
        let is_anonymous = |at: &Self| at.in_bucket().is_some_and(|(bucket, _)| bucket.anonymous);
        let ((bucket, path), (folder_bucket, folder_path)) = (self.place(), folder.place());
        bucket == folder_bucket
            && path.starts_with(folder_path)
            && (is_anonymous(self) || !is_anonymous(folder))
    }

    /// Whether either location holds the other, or they are the same.
    pub fn overlaps(&self, other: &Self) -> bool {
        let ((bucket, path), (other_bucket, other_path)) = (self.place(), other.place());
        bucket == other_bucket && (path.starts_with(other_path) || other_path.starts_with(path))
    }

    /// The bucket, if any, and the path that this names, whichever credentials it is reached with.
    pub(crate) fn place(&self) -> (Option<String>, &Path) {
        match self.in_bucket() {
            Some((bucket, key)) => (Some(bucket.to_string()), Path::new(key)),
            None => (None, Path::new(&self.text)),
        }
    }

    /// This process's request state for the bucket of this location. Any other store gets a new
    /// state.
    pub(crate) fn traffic(&self) -> Arc<BucketTraffic> {
        self.in_bucket().map(|(bucket, _)| bucket.traffic()).unwrap_or_default()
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
        let Some((bucket, prefix)) = self.in_bucket() else {
            return Err(bad(&self.text, "synthetic data can only be a source"));
        };
        let prefix = Key::parse(prefix).map_err(|error| bad(&self.text, error))?;
        let client = bucket.client(self.confined).map_err(|error| bad(&self.text, error))?;
        Ok(Arc::new(PrefixStore::new(client.store, prefix)))
    }
}

/// Parses a URL or an absolute path, which may come from anybody. This touches no file system, and
/// takes time in proportion to the text. So it refuses `..`, whose meaning depends on links.
impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse_with(text, |path| {
            if !path.is_absolute() || path.components().any(|name| name == Component::ParentDir) {
                return Err(io::Error::other("give an absolute path that has no `..`"));
            }
            Ok(path.components().collect())
        })
    }
}

/// Makes `path` absolute, without `.` or `..`. Symbolic links are kept, because they may be what
/// makes a path the same on every node. Only a link that a `..` steps out of is resolved.
fn absolute(path: &Path) -> io::Result<PathBuf> {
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

/// `text` without the parts of a URL that may be secret: the user, the password and the query.
pub fn without_secrets(text: &str) -> String {
    let Some((scheme, rest)) = text.split_once("://") else { return text.to_owned() };
    // A password may hold a slash or a `?`, so the last `@` counts, wherever it is.
    let (user, rest) = match rest.rsplit_once('@') {
        // That `@` may as well be in a query, so what follows it may be secret too.
        Some((before, _)) if before.contains('?') => return format!("{scheme}://***"),
        Some((_, rest)) => ("***@", rest),
        None => ("", rest),
    };
    let (rest, query) = rest.split_once('?').map_or((rest, ""), |(rest, _)| (rest, "?***"));
    format!("{scheme}://{user}{rest}{query}")
}

pub(crate) fn bad(location: &str, problem: impl fmt::Display) -> Error {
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
    fn only_a_typed_path_depends_on_the_file_system() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        std::fs::create_dir_all(root.join("real/inner")).unwrap();
        std::os::unix::fs::symlink("real/inner", root.join("link")).unwrap();
        let text = format!("{}/link/../x", root.display());
        assert_eq!(Location::from_typed(&text).unwrap().as_path().unwrap(), root.join("real/x"));
        for text in [&text, "relative", "confined:/a/..", "file://a", ""] {
            assert!(Location::try_from(text.to_owned()).is_err(), "{text}");
        }
        assert_eq!("//a/./b//".parse::<Location>().unwrap().to_string(), "/a/b");
    }
}
