//! Indexing a set of files: in parallel, and only those that have changed since the last time
//! (journal 123).
//!
//! ```text
//!   keys ─► versions ─► 64 shards, by the hash of the key ─► for each file: cached? ── yes ──► load
//!           one listing  each one file of the cache                           └─ no ─► read ──┘
//! ```

use std::{
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use gridshift_storage::{
    ByteSpan, ObjectReader, RecentSince, Sha256, Version, panics, time_to_next_stamp,
};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::index_cache::CachedShard;
use crate::{CatalogQuery, Result, SourceError};

/// A shard is saved as soon as it is done, so a subprocess that is killed loses little work.
const SHARDS: usize = 64;
/// The most threads that read files' headers. A subprocess allows fewer.
const MAX_THREADS: usize = 16;
/// A file that changed less long ago is not cached: it could change again within its timestamp.
/// This is the default `--settle-time`. A longer one has shards of its own, which a command without
/// nodes cannot fill.
const MIN_SETTLE_TIME: Duration = Duration::from_secs(10);

/// How many files in an object store are read at once.
const CONCURRENT_OBJECTS: usize = 32;
/// A round of indexing ends after this long: a third of the time that a subprocess may take.
const ROUND_TIME: Duration = Duration::from_secs(20);
/// A round also ends once the process has had half of the CPU time of a user's subprocess.
const ROUND_CPU_TIME: Duration = Duration::from_millis(2500);

/// Reads the headers of one format.
pub(crate) trait Indexer: Clone + Send + Sync + 'static {
    /// What planning needs of one file.
    type File: Send + 'static;

    /// Names the format and the version of its index. Change it with what [`Self::index`] returns.
    fn format(&self) -> String;

    /// Reads the headers of the file `key`.
    fn index(
        &self,
        objects: &ObjectReader,
        key: &str,
    ) -> impl Future<Output = Result<FileIndex>> + Send;

    /// The file `key` with this `index`. `None` if that is not what [`Self::index`] returns.
    fn load(&self, objects: &ObjectReader, key: &str, index: &FileIndex) -> Option<Self::File>;
}

/// What the headers of one version of a file say, in parts that other files may have too.
#[derive(Clone)]
pub(crate) struct FileIndex {
    pub version: Version,
    pub parts: Vec<Part>,
}

/// An encoded value, such as a grid. The cache keeps equal ones once.
#[derive(Clone)]
pub(crate) struct Part {
    pub hash: u128,
    pub(super) bytes: Bytes,
}

impl Part {
    pub fn of(value: &impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(value).expect("an index is plain data");
        Self { hash: Sha256::of(&bytes), bytes: bytes.into() }
    }

    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Option<T> {
        postcard::from_bytes(&self.bytes).ok()
    }
}

/// A file's place among the keys, its key, and the version that it has now.
type Listed = (usize, String, Version);

/// What `indexer` makes of each of the files `keys`.
pub(crate) async fn index_files<I: Indexer>(
    objects: &ObjectReader,
    keys: &[String],
    indexer: I,
    query: &CatalogQuery,
) -> Result<Vec<I::File>> {
    let round = Round::new(query.indexes_in_rounds);
    let settle_time = query.settle_time.max(MIN_SETTLE_TIME);
    let margin = RecentSince::margin_for([&objects.address("")]);
    let settled = objects.clone().with_recent_files(RecentSince::ago(settle_time + margin));
    let mut shards = vec![Vec::new(); SHARDS];
    for (at, (key, version)) in keys.iter().zip(settled.versions(keys.to_vec()).await?).enumerate()
    {
        shards[xxh3_64(key.as_bytes()) as usize % SHARDS].push((at, key.clone(), version));
    }
    // On a file or web server, a file's version stands for its contents only a tick after it was listed.
    let wait = if margin.is_zero() && objects.address("").can_list() {
        Duration::ZERO
    } else {
        time_to_next_stamp()
    };
    let round = Arc::new(Round { first_read: Instant::now() + wait, ..round });
    let index = |(number, files): (usize, Vec<Listed>)| {
        let (settled, indexer) = (settled.clone(), indexer.clone());
        let shard = index_shard(settled, settle_time, number, files, indexer, Arc::clone(&round));
        async move {
            if objects.are_remote() {
                return shard.await;
            }
            let joined = panics::spawn_blocking(|| futures::executor::block_on(shard)).await;
            joined.map_err(|error| SourceError::file(objects.address(""), error))?
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    let at_once = if objects.are_remote() { CONCURRENT_OBJECTS } else { threads };
    let shards = shards.into_iter().enumerate().filter(|(_, files)| !files.is_empty());
    let mut files = stream::iter(shards).map(index).buffered(at_once).try_concat().await?;
    let unsettled = std::mem::take(&mut *round.unsettled.lock());
    if round.has_ended.load(Relaxed) {
        for shard in &unsettled {
            shard.save();
        }
        return Err(SourceError::PartlyIndexed(objects.address("")).into());
    }
    unsettled.iter().for_each(CachedShard::remove);
    files.sort_unstable_by_key(|(at, _)| *at);
    Ok(files.into_iter().map(|(_, file)| file).collect())
}

/// One pass over a set of files.
struct Round {
    /// The job that is planned, if the pass may end early.
    job: Option<u64>,
    start: Instant,
    /// No file is read before this time.
    first_read: Instant,
    /// The indexes of files that are not at rest. Only the next round for the same job may use them,
    /// so they are saved only if there will be one (journal 724).
    unsettled: Mutex<Vec<CachedShard>>,
    /// Set only once something has been saved, so that the next round gets further.
    has_ended: AtomicBool,
}

impl Round {
    fn new(job: Option<u64>) -> Self {
        let start = Instant::now();
        Self { job, start, first_read: start, unsettled: Mutex::default(), has_ended: false.into() }
    }

    fn is_overdue(&self) -> bool {
        let cpu_time =
            || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        self.job.is_some() && (self.start.elapsed() > ROUND_TIME || cpu_time() > ROUND_CPU_TIME)
    }
}

/// The `listed` files, or only some of them if the `round` ends.
async fn index_shard<I: Indexer>(
    settled: ObjectReader,
    settle_time: Duration,
    number: usize,
    listed: Vec<Listed>,
    indexer: I,
    round: Arc<Round>,
) -> Result<Vec<(usize, I::File)>> {
    let objects = settled.clone().with_recent_files(RecentSince::NEVER);
    let load = |format: &str| CachedShard::load(format, &objects.address(""), settle_time, number);
    let mut shard = load(&indexer.format());
    let job = round.job.filter(|_| listed.iter().any(|(.., version)| version.is_recent()));
    let mut unsettled = job.map(|job| load(&format!("{} for {job}", indexer.format())));
    let mut files = Vec::with_capacity(listed.len());
    let mut can_save = true;
    for (at, key, version) in listed.into_iter().take_while(|_| !round.has_ended.load(Relaxed)) {
        // The version of a file that has not settled differs by its mark.
        let is_current =
            |index: &FileIndex| [index.version, index.version.recent()].contains(&version);
        let own = if version.is_recent() { unsettled.as_mut() } else { Some(&mut shard) };
        let cached = own.as_ref().and_then(|own| own.get(&key)).filter(|index| is_current(index));
        let mut file = cached.and_then(|index| indexer.load(&objects, &key, index));
        if file.is_none() {
            let wait = round.first_read.saturating_duration_since(Instant::now());
            if objects.are_remote() {
                OptionFuture::from((!wait.is_zero()).then(|| tokio::time::sleep(wait))).await;
            } else {
                std::thread::sleep(wait);
                // Opening a settled file writes it back, so that a later edit gets a new timestamp.
                settled.get(&key, ByteSpan::Range(0..0)).await.ok();
            }
            let index = match indexer.index(&objects, &key).await {
                Ok(index) => index,
                Err(error) => return Err(error).inspect_err(|_| _ = shard.save()),
            };
            file = indexer.load(&objects, &key, &index);
            if let Some(own) = own.filter(|_| is_current(&index)) {
                own.insert(key, index);
                if can_save && round.is_overdue() {
                    can_save = own.save();
                    round.has_ended.fetch_or(can_save, Relaxed);
                }
            }
        }
        files.push((at, file.expect("an indexer loads its own index")));
    }
    shard.save();
    round.unsettled.lock().extend(unsettled);
    Ok(files)
}
