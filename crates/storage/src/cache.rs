//! Results of sub-shuffles, kept under CLUSTER so that the next request for one is a copy.
//!
//! ```text
//!   cache/KEY/0, 1, 2 …   the result's files, written by their owners as they stage them
//!   cache/KEY/entry       their checksums and the inputs' versions, written by the leader
//! ```
//!
//! Nothing here is synced, retried or trusted. An entry is checked against its own checksum and
//! the inputs as they are now, and a file against the entry. So any of it may be lost, damaged,
//! overwritten or deleted at any moment, and the answer is "not there".
//!
//! The cache shares its volume with the leases and the job records, and gives way to them. It leaves
//! headroom, and since a quota cannot be seen coming, it also shrinks whenever a write finds no room.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt, PutOptions, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{Counts, Manifest, VersionDigest, commit::records::envelope, fs::NoSync, is_full};

/// A cache that is slower than this is done without. Writes get less time, since they hold up a
/// job that gains nothing by them.
const WRITE_PATIENCE: Duration = Duration::from_secs(1);
const READ_PATIENCE: Duration = Duration::from_secs(3);
const SLOWEST_BYTES_PER_S: u64 = 16 << 20;

/// How long a node adds nothing to the cache after it has found the volume full.
const PAUSE_WHEN_FULL: Duration = Duration::from_mins(1);

const MOST_ENTRY_BYTES: u64 = 16 << 20;

/// Stands for all that decides a sub-shuffle's files, except the content of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CacheKey(pub u128);

impl fmt::Display for CacheKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// A manifest, without all that ties it to one DEST.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheEntry {
    key: CacheKey,
    versions: VersionDigest,
    /// The job that computed it.
    pub job: u64,
    /// The account of its elements.
    pub counts: Counts,
    /// The valid ones among them, in each of its periods.
    pub valid_by_period: Vec<u64>,
    /// The length and the checksum of each file, in the manifest's order.
    pub files: Vec<(u64, u64)>,
}

impl CacheEntry {
    /// Whether it was made from inputs in just these versions.
    pub fn is_from(&self, versions: VersionDigest) -> bool {
        self.versions == versions
    }
}

/// The cache of one cluster. On a file system, only the user that the nodes run as can enter it.
#[derive(Clone, Debug)]
pub struct Cache {
    store: Arc<dyn ObjectStore>,
    /// When this process last found no room.
    found_full: Arc<Mutex<Option<Instant>>>,
}

impl Cache {
    /// `store` must be rooted at the cache's own folder.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, found_full: Arc::default() }
    }

    /// Tries to keep the file that will have this `number` in the manifest.
    pub async fn keep_file(&self, key: CacheKey, number: usize, bytes: Bytes) {
        self.write(&path(key, number), bytes).await;
    }

    /// Tries to complete the result. `manifest` must be the leader's own, not one read from DEST.
    /// Returns the bytes that it all takes.
    pub async fn keep_entry(&self, key: CacheKey, manifest: &Manifest) -> Option<u64> {
        let Manifest { job, counts, valid_by_period, versions, files, .. } = manifest;
        let files: Vec<_> = files.iter().map(|file| (file.len, file.checksum)).collect();
        let file_bytes: u64 = files.iter().map(|(len, _)| len).sum();
        let entry = CacheEntry {
            key,
            versions: *versions,
            job: *job,
            counts: *counts,
            valid_by_period: valid_by_period.clone(),
            files,
        };
        let entry = envelope::encode(&entry);
        let bytes = file_bytes + entry.len() as u64;
        self.write(&path(key, "entry"), entry).await.map(|()| bytes)
    }

    /// The entry, if it is there and whole.
    pub async fn entry(&self, key: CacheKey) -> Option<CacheEntry> {
        let bytes = self.read(&path(key, "entry"), MOST_ENTRY_BYTES).await?;
        envelope::decode(&bytes).ok().filter(|entry: &CacheEntry| entry.key == key)
    }

    /// What is there for one of the entry's files. The caller must compare its checksum.
    pub async fn file(&self, entry: &CacheEntry, number: usize) -> Option<Bytes> {
        self.read(&path(entry.key, number), entry.files[number].0).await
    }

    /// The bytes under each key, finished or not, with the latest written first.
    pub async fn stock(&self) -> Option<Vec<(CacheKey, u64)>> {
        let (mut objects, mut stock) = (self.store.list(None), BTreeMap::new());
        while let Some(object) = unless_failed(objects.try_next().await)? {
            let folder = object.location.parts().next()?;
            if let Ok(key) = u128::from_str_radix(folder.as_ref(), 16) {
                let (written, bytes) = stock.entry(key).or_insert((object.last_modified, 0));
                (*written, *bytes) = (object.last_modified.max(*written), *bytes + object.size);
            }
        }
        let mut stock: Vec<_> = stock.into_iter().collect();
        stock.sort_by_key(|&(_, (written, _))| std::cmp::Reverse(written));
        Some(stock.into_iter().map(|(key, (_, bytes))| (CacheKey(key), bytes)).collect())
    }

    /// Tries to delete all that is under `key`.
    pub async fn evict(&self, key: CacheKey) {
        let folder = Path::from(key.to_string());
        let files = self.store.list(Some(&folder)).map_ok(|object| object.location);
        self.store.delete_stream(files.boxed()).count().await;
        unless_failed(self.store.delete(&folder).await);
    }

    /// Evicts the older half of the results, and pauses this process's writes to the cache. Needs
    /// no free space and no coordinator. Returns whether anything was freed.
    pub async fn make_room(&self) -> bool {
        *self.found_full.lock() = Some(Instant::now());
        let stock = self.stock().await.unwrap_or_default();
        for (key, _) in stock[stock.len() / 2..].iter().rev() {
            self.evict(*key).await;
        }
        self.stock().await.is_some_and(|left| left.len() < stock.len())
    }

    fn is_paused(&self) -> bool {
        self.found_full.lock().is_some_and(|at| at.elapsed() < PAUSE_WHEN_FULL)
    }

    async fn write(&self, path: &Path, bytes: Bytes) -> Option<()> {
        if self.is_paused() {
            return None;
        }
        let mut options = PutOptions::default();
        options.extensions.insert(NoSync);
        let patience = WRITE_PATIENCE + transfer_time(bytes.len() as u64);
        let written = timeout(patience, self.store.put_opts(path, bytes.into(), options)).await;
        let written = unless_failed(written)?;
        if written.as_ref().is_err_and(is_full) && !self.is_paused() {
            tracing::warn!("CLUSTER is short of space, so its cache is halved and paused");
            timeout(WRITE_PATIENCE, self.make_room()).await.ok();
        }
        unless_failed(written).map(drop)
    }

    async fn read(&self, path: &Path, most_bytes: u64) -> Option<Bytes> {
        let read = async {
            let object = unless_failed(self.store.get(path).await)?;
            let object = Some(object).filter(|object| object.meta.size <= most_bytes)?;
            unless_failed(object.bytes().await)
        };
        unless_failed(timeout(READ_PATIENCE + transfer_time(most_bytes), read).await)?
    }
}

fn path(key: CacheKey, name: impl fmt::Display) -> Path {
    format!("{key}/{name}").into()
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs(bytes / SLOWEST_BYTES_PER_S)
}

fn unless_failed<T>(outcome: Result<T, impl fmt::Display>) -> Option<T> {
    outcome.inspect_err(|error| tracing::debug!(%error, "doing without the cache")).ok()
}
