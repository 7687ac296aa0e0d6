//! The result cache: the files of finished sub-shuffles, kept under CLUSTER so that a repeated
//! request is only a copy (journal 013).
//!
//! ```text
//!   cache/KEY/0, 1, 2 …   the result's files, written by their owners as they stage them
//!   cache/KEY/entry       their checksums and the inputs' versions, written by the leader
//!   cache/KEY/description what the result holds, for requests that it contains (journal 067)
//!   cache/KEY/size        for precomputed statistics, whose files are too many to list (journal 089)
//!   cache/KEY/versions    each input's version, if such a request may need only some of them
//! ```
//!
//! Nothing here is synced or trusted. An entry is checked against its own checksum and the
//! inputs' present versions, and a file against the entry. So any object may be lost, damaged or
//! overwritten at any moment, and that is only a cache miss. A store that is slow or fails says
//! nothing about its objects, so a read is retried, and then ends as [`CacheUnavailable`] (journal 075).
//!
//! Sizes count whole blocks, as a disk does. On a file system, the [account](crate::Volume) of the
//! volume may also evict results, or refuse them.

use std::{
    collections::BTreeMap,
    fmt,
    future::ready,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutOptions, path::Path};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    BLOCK_BYTES, Counts, Manifest, Purpose, StoredCounts, Version, VersionDigest,
    commit::records::envelope, disk_bytes, error::StoreErrorKind, fs::NoSync,
};

/// How long a write to the result cache may take, apart from its transfer. It is short, because it
/// delays a job that gains nothing by it.
const CACHE_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout for the few records that complete a cached result. They can queue behind thousands of its
/// files, and without them all of those were written in vain (journal 179).
const RECORD_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a read from the result cache may take, apart from its transfer, before it counts as a
/// miss.
const CACHE_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The slowest transfer to or from the result cache that does not time out.
const MIN_CACHE_BYTES_PER_S: u64 = 16 << 20;
/// How many results are sized at once, where they cannot all be listed together.
const MAX_SIZINGS_IN_FLIGHT: usize = 32;
/// A larger entry is not read, and counts as a miss.
const MAX_ENTRY_BYTES: u64 = 16 << 20;
/// No retry of a request starts later than this after its first try.
const PATIENCE: Duration = Duration::from_secs(20);
/// The delay before the first retry of a request. It doubles with each.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A hash of everything that decides a sub-shuffle's files, except the contents of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CacheKey(pub u128);

/// Identifies a declaration of precomputed statistics, and so their own space in the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeclarationId(pub u16);

impl CacheKey {
    /// The leading bits of the keys of precomputed statistics. The declaration's id follows them.
    const STATISTICS_TAG: u128 = 0xffff << 112;

    /// The key of a result with this `hash`: of statistics for a `declaration`, or else of a job's own.
    /// A listing so shows whose space each result takes.
    pub fn new(hash: u128, declaration: Option<DeclarationId>) -> Self {
        match declaration {
            Some(DeclarationId(id)) => {
                Self(Self::STATISTICS_TAG | u128::from(id) << 96 | hash >> 32)
            }
            None if hash >= Self::STATISTICS_TAG => Self(hash >> 1),
            None => Self(hash),
        }
    }

    /// The key whose folder has exactly this `name`.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        u128::from_str_radix(name, 16).ok().map(Self).filter(|key| key.to_string() == name)
    }

    /// The declaration that it belongs to, if it is the key of precomputed statistics.
    pub fn declaration(self) -> Option<DeclarationId> {
        (self.0 >= Self::STATISTICS_TAG).then_some(DeclarationId((self.0 >> 96) as u16))
    }
}

impl fmt::Display for CacheKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// The description of one cached result: its manifest, without what ties that to one DEST.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheEntry {
    /// The key that the entry was written under.
    pub key: CacheKey,
    /// The versions of the inputs that the result was computed from.
    pub versions: VersionDigest,
    /// The job that computed the result.
    pub job: u64,
    /// The result's element counts.
    pub counts: Counts,
    /// See [`Manifest::stored`].
    #[serde(default)]
    pub stored: Option<StoredCounts>,
    /// The number of valid input elements in each period.
    pub valid_by_period: Vec<u64>,
    /// The length and the checksum of each file, in the manifest's order.
    pub files: Vec<(u64, u64)>,
}

/// The store did not give an object of this cached result, nor say that it is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cached result {0} cannot be read at present")]
pub struct CacheUnavailable(pub CacheKey);

/// What a read found. `None` if the object is absent or damaged.
type Found<T> = Result<Option<T>, CacheUnavailable>;

/// The contents of `cache/KEY/size`.
#[derive(Serialize, Deserialize)]
struct StoredSize {
    bytes: u64,
}

/// The result cache of one cluster. On a file system, only the nodes' own account can enter it.
#[derive(Clone, Debug)]
pub struct Cache {
    store: Arc<dyn ObjectStore>,
}

impl Cache {
    /// `store` must be rooted at the cache's own folder.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store }
    }

    /// The most space that a result takes whose so many `files` and entry have `len` bytes in all.
    pub fn max_disk_bytes(files: u64, len: u64) -> u64 {
        len + (files + 2) * BLOCK_BYTES
    }

    /// Caches the file that will have this `number` in the manifest. A failure is ignored.
    pub async fn put_file(&self, key: CacheKey, number: usize, bytes: Bytes) {
        self.write_within(CACHE_WRITE_TIMEOUT, key, number, bytes).await;
    }

    /// Writes the entry that makes the files under `key` usable, and returns the space that it, the files
    /// and their folder take. `manifest` must be the leader's own, because one read from DEST could be forged.
    pub async fn put_entry(&self, key: CacheKey, manifest: &Manifest) -> Option<u64> {
        let Manifest { job, counts, stored, valid_by_period, versions, files, .. } = manifest;
        let files: Vec<_> = files.iter().map(|file| (file.len, file.checksum)).collect();
        let file_bytes: u64 = files.iter().map(|&(len, _)| disk_bytes(len)).sum();
        let entry = CacheEntry {
            key,
            versions: *versions,
            job: *job,
            counts: *counts,
            stored: *stored,
            valid_by_period: valid_by_period.clone(),
            files,
        };
        let entry = envelope::encode(&entry);
        let bytes = BLOCK_BYTES + file_bytes + disk_bytes(entry.len() as u64);
        self.write(key, "entry", entry).await?;
        if key.declaration().is_none() {
            return Some(bytes);
        }
        let bytes = bytes + BLOCK_BYTES;
        self.write(key, "size", envelope::encode(&StoredSize { bytes })).await;
        Some(bytes)
    }

    /// Writes `entry` again, with other versions that stand for the same inputs. A failure is ignored.
    pub async fn refresh_entry(&self, entry: &CacheEntry, versions: VersionDigest) {
        let versions = versions.with_partly_filled(entry.versions.partly_filled);
        let refreshed = envelope::encode(&CacheEntry { versions, ..entry.clone() });
        self.write_within(CACHE_WRITE_TIMEOUT, entry.key, "entry", refreshed).await;
    }

    /// The entry under `key`, unless it is absent or damaged.
    pub async fn entry(&self, key: CacheKey) -> Found<CacheEntry> {
        let bytes = self.read(key, "entry", MAX_ENTRY_BYTES).await?;
        let entry = bytes.and_then(|bytes| envelope::decode::<CacheEntry>(&bytes).ok());
        Ok(entry.filter(|entry| entry.key == key))
    }

    /// Stores the `description` of the result under `key`, with a checksum. A failure is ignored.
    pub async fn put_description(&self, key: CacheKey, mut description: Vec<u8>) {
        description.extend(description_checksum(key, &description));
        self.write(key, "description", description.into()).await;
    }

    /// The description under `key`, unless it is absent, damaged or longer than `max_bytes`.
    pub async fn description(&self, key: CacheKey, max_bytes: u64) -> Found<Bytes> {
        Ok(self.read(key, "description", max_bytes + 8).await?.and_then(|stored| {
            let (description, checksum) = stored.split_last_chunk()?;
            (*checksum == description_checksum(key, description))
                .then(|| stored.slice_ref(description))
        }))
    }

    /// Stores the `versions` of all inputs of the result under `key`. A failure is ignored.
    pub async fn put_versions(&self, key: CacheKey, versions: &[Version]) {
        let bytes = versions.iter().flat_map(|version| version.0.to_le_bytes());
        self.write(key, "versions", bytes.collect()).await;
    }

    /// The versions of the result's so many `inputs`. The caller must verify them by the entry.
    pub async fn versions(&self, key: CacheKey, inputs: usize) -> Found<Vec<Version>> {
        let stored = self.read(key, "versions", 8 * inputs as u64).await?.unwrap_or_default();
        let versions = stored.as_chunks().0.iter().map(|bytes| Version(u64::from_le_bytes(*bytes)));
        Ok((versions.len() == inputs).then(|| versions.collect()))
    }

    /// Reads one of the entry's files. The caller must verify its checksum.
    pub async fn file(&self, entry: &CacheEntry, number: usize) -> Found<Bytes> {
        self.read(entry.key, number, entry.files[number].0).await
    }

    /// Lists every key with the bytes under it, complete or not, most recently written first.
    pub async fn list(&self) -> Option<Vec<(CacheKey, u64)>> {
        let (mut objects, mut sizes) = (self.store.list(None), BTreeMap::new());
        while let Some(object) = ok_or_log(objects.try_next().await)? {
            let Some(key) = key_of(&object.location) else { continue };
            // On S3 these keys come last. A whole archive's statistics are millions of files.
            if key.declaration().is_some() {
                let folders =
                    ok_or_log(self.store.list_with_delimiter(None).await)?.common_prefixes;
                let others =
                    folders.iter().filter_map(key_of).filter(|key| !sizes.contains_key(key));
                let size = |key| async move { Some((key, self.size_of(key).await?)) };
                let others = stream::iter(others.collect::<Vec<_>>()).map(size);
                let others: Vec<_> = others.buffered(MAX_SIZINGS_IN_FLIGHT).collect().await;
                sizes.extend(others.into_iter().flatten());
                break;
            }
            sizes.entry(key).or_insert(ListedSize::FOLDER).add(&object);
        }
        let mut sizes: Vec<_> = sizes.into_iter().collect();
        sizes.sort_by_key(|(_, size)| std::cmp::Reverse(size.written));
        Some(sizes.into_iter().map(|(key, size)| (key, size.bytes)).collect())
    }

    /// The size of the result under `key`, as it is recorded, or else as a listing shows it.
    async fn size_of(&self, key: CacheKey) -> Option<ListedSize> {
        let recorded = async {
            key.declaration()?;
            let object = self.store.get(&path(key, "size")).await.ok();
            let object = object.filter(|object| object.meta.size <= BLOCK_BYTES)?;
            let written = object.meta.last_modified.into();
            let StoredSize { bytes } = envelope::decode(&object.bytes().await.ok()?).ok()?;
            Some(ListedSize { written, bytes })
        };
        if let Some(size) = recorded.await {
            return Some(size);
        }
        let (mut objects, mut size) =
            (self.store.list(Some(&key.to_string().into())), ListedSize::FOLDER);
        while let Some(object) = ok_or_log(objects.try_next().await)? {
            size.add(&object);
        }
        Some(size)
    }

    /// Deletes what the cache has written under `key`. A failure is ignored.
    pub async fn evict(&self, key: CacheKey) {
        let folder = Path::from(key.to_string());
        let files = self.store.list(Some(&folder)).map_ok(|object| object.location);
        let files = files.try_filter(|file| {
            ready(file.parts().count() == 2 && file.filename().is_some_and(is_result_file))
        });
        self.store.delete_stream(files.boxed()).count().await;
        ok_or_log(self.store.delete(&folder).await);
    }

    async fn write(&self, key: CacheKey, name: &str, record: Bytes) -> Option<()> {
        self.write_within(RECORD_WRITE_TIMEOUT, key, name, record).await
    }

    /// Writes one object. Only those of precomputed statistics are retried: their job is waiting for
    /// them, and one lost file of tens of thousands would make it read its input again.
    async fn write_within(
        &self,
        time: Duration,
        key: CacheKey,
        name: impl fmt::Display,
        bytes: Bytes,
    ) -> Option<()> {
        let (path, mut options) = (path(key, name), PutOptions::default());
        options.extensions.insert(NoSync);
        options.extensions.insert(Purpose::ResultCache);
        let limit = time + transfer_time(bytes.len() as u64);
        let patience = key.declaration().map_or(Duration::ZERO, |_| PATIENCE);
        let write = || self.store.put_opts(&path, bytes.clone().into(), options.clone());
        ok_or_log(with_retries(limit, patience, write).await?).map(drop)
    }

    async fn read(&self, key: CacheKey, name: impl fmt::Display, max_bytes: u64) -> Found<Bytes> {
        let path = &path(key, name);
        let read = || async move {
            let object = self.store.get(path).await?;
            if object.meta.size > max_bytes { Ok(None) } else { object.bytes().await.map(Some) }
        };
        let found =
            with_retries(CACHE_READ_TIMEOUT + transfer_time(max_bytes), PATIENCE, read).await;
        Ok(ok_or_log(found.ok_or(CacheUnavailable(key))?).flatten())
    }
}

/// Repeats a `request` while it fails transiently or takes longer than `limit`, which doubles each time
/// that happens. `None` once `patience` has run out.
async fn with_retries<T, F: Future<Output = object_store::Result<T>>>(
    mut limit: Duration,
    patience: Duration,
    request: impl Fn() -> F,
) -> Option<object_store::Result<T>> {
    let (began, mut delay) = (Instant::now(), FIRST_RETRY_DELAY);
    loop {
        match timeout(limit, request()).await {
            Ok(Err(error)) if StoreErrorKind::of(&error) == StoreErrorKind::Transient => {
                tracing::debug!(%error, "a request to the cache has failed");
            }
            Ok(outcome) => return Some(outcome),
            Err(_) => limit *= 2,
        }
        if began.elapsed() + delay > patience {
            return None;
        }
        sleep(delay).await;
        delay *= 2;
    }
}

/// The space that a result takes, and when it was last written to.
#[derive(Clone, Copy)]
struct ListedSize {
    written: SystemTime,
    bytes: u64,
}

impl ListedSize {
    const FOLDER: Self = Self { written: SystemTime::UNIX_EPOCH, bytes: BLOCK_BYTES };

    fn add(&mut self, object: &ObjectMeta) {
        self.written = self.written.max(object.last_modified.into());
        self.bytes += disk_bytes(object.size);
    }
}

fn key_of(path: &Path) -> Option<CacheKey> {
    CacheKey::parse(path.parts().next()?.as_ref())
}

/// Whether the cache gives this `name` to a file of a result, or to the temporary file for one.
pub(crate) fn is_result_file(name: &str) -> bool {
    let is_number = |text: &str| text.parse::<u64>().is_ok_and(|number| number.to_string() == text);
    let (name, attempt) = name.split_once('#').unwrap_or((name, "0"));
    is_number(attempt)
        && (is_number(name) || ["entry", "description", "size", "versions"].contains(&name))
}

fn path(key: CacheKey, name: impl fmt::Display) -> Path {
    format!("{key}/{name}").into()
}

/// The checksum depends on the key, so that a description in another result's folder counts as damaged.
fn description_checksum(key: CacheKey, description: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(description, key.0 as u64).to_le_bytes()
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs(bytes / MIN_CACHE_BYTES_PER_S)
}

/// Logs an error, which to the cache is only a miss.
fn ok_or_log<T>(outcome: Result<T, impl fmt::Display>) -> Option<T> {
    outcome.inspect_err(|error| tracing::debug!(%error, "doing without the cache")).ok()
}
