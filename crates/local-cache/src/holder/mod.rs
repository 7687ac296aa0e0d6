//! A node's own cache: it answers the gets and the puts for the chunks whose home it is.
//!
//! A holder has memory of its own, which is taken from the node's budget at the start. A thread that
//! waits for the disk holds only that, so a disk that hangs keeps nothing from any job.

mod files;
mod index;

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::{Buffer, BufferPool, MemoryPool, Scope, Stream};
use gridshift_storage::{BLOCK_BYTES, CacheRank, Evict, VOLUME_POLL_INTERVAL};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::Semaphore,
    time::{Instant, timeout},
};

use self::{
    files::{RecordReader, RecordWriter, is_about_one_file},
    index::{ChunkIndex, ENTRY_BYTES},
};
use crate::{
    CacheDisk, ChunkKey, ChunkQuery,
    wire::{CacheRequest, ChunkAccess, RecordLabel, presence},
};

/// A node's memory divided by this is the most that its cache's index takes, at 320 bytes a chunk.
const INDEX_MEMORY_DIVISOR: u64 = 32;
/// A node's memory divided by this is for its cache's disk buffers, up to 16 MiB.
const BUFFER_MEMORY_DIVISOR: u64 = 64;
/// A link that has not been used for this long is closed.
const IDLE_LINK_LIFETIME: Duration = Duration::from_secs(20);
/// How many buffers a holder has, and so how many threads can wait for its disk. Puts may use half.
const BUFFERS: u64 = 16;
const MIN_BUFFER_BYTES: u64 = 16 << 10;
const MAX_BUFFER_BYTES: u64 = 1 << 20;

/// The disk and the memory that a node gives to its cache.
#[derive(Clone)]
pub struct LocalCacheGrant {
    disk: Arc<dyn CacheDisk>,
    budget_bytes: u64,
    max_entries: u64,
    buffer_bytes: u64,
}

impl LocalCacheGrant {
    /// A cache of `budget_bytes` on `disk`, for a node whose memory budget is `node_memory_bytes`.
    pub fn new(disk: Arc<dyn CacheDisk>, budget_bytes: u64, node_memory_bytes: u64) -> Self {
        let (max_entries, buffer_bytes) = entries_and_buffer_bytes(budget_bytes, node_memory_bytes);
        Self { disk, budget_bytes, max_entries, buffer_bytes }
    }

    /// The memory that the cache keeps for itself, which jobs must do without.
    pub fn memory_bytes(&self) -> u64 {
        self.max_entries * ENTRY_BYTES + BUFFERS * self.buffer_bytes
    }

    /// What a cache of `budget_bytes`, which may be 0, leaves to jobs of `node_memory_bytes`.
    pub fn memory_left_bytes(budget_bytes: u64, node_memory_bytes: u64) -> u64 {
        let (entries, buffer_bytes) = entries_and_buffer_bytes(budget_bytes, node_memory_bytes);
        let kept_bytes = entries * ENTRY_BYTES + BUFFERS * buffer_bytes;
        node_memory_bytes.saturating_sub(if budget_bytes == 0 { 0 } else { kept_bytes })
    }

    /// The least memory budget of which a cache of `budget_bytes` leaves `job_bytes`, in whole MiB.
    pub fn min_node_memory_bytes(budget_bytes: u64, job_bytes: u64) -> u64 {
        let mut bytes = job_bytes;
        while let lacking @ 1.. =
            job_bytes.saturating_sub(Self::memory_left_bytes(budget_bytes, bytes))
        {
            bytes += lacking.next_multiple_of(1 << 20);
        }
        bytes
    }
}

/// How many entries the index of a cache of `budget_bytes` may have, and the size of each buffer.
fn entries_and_buffer_bytes(budget_bytes: u64, node_memory_bytes: u64) -> (u64, u64) {
    let affordable = node_memory_bytes / INDEX_MEMORY_DIVISOR / ENTRY_BYTES;
    let buffer_bytes = (node_memory_bytes / BUFFER_MEMORY_DIVISOR / BUFFERS)
        .clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    (affordable.min(budget_bytes / BLOCK_BYTES), 1 << buffer_bytes.ilog2())
}

pub(crate) struct Holder {
    scope: Scope,
    timeouts: Timeouts,
    pub disk: Arc<dyn CacheDisk>,
    pub budget_bytes: u64,
    index: Mutex<ChunkIndex>,
    /// Whether the files of an earlier node are in the index. Until then, nothing is written.
    is_loaded: AtomicBool,
    /// The files that have left the index, and not yet the disk. No write begins until they have.
    evicted: Mutex<Vec<ChunkKey>>,
    last_read_error: Mutex<Option<Instant>>,
    last_write_error: Mutex<Option<Instant>>,
    buffer_bytes: u64,
    buffer_memory: MemoryPool,
    buffer_pool: Arc<BufferPool>,
    puts: Semaphore,
}

/// Gives up a holder's space, least popular chunks first.
struct LeastPopular(Weak<Holder>);

impl Evict for LeastPopular {
    fn evictable_bytes(&self, _: u64) -> u64 {
        self.0.upgrade().map_or(0, |holder| holder.used_bytes())
    }

    fn evict(&self, bytes: u64) -> u64 {
        let Some(holder) = self.0.upgrade() else { return 0 };
        let mut evicted = holder.evicted.lock();
        let (victims, sizes): (Vec<_>, Vec<u64>) =
            holder.index.lock().evict(bytes).into_iter().unzip();
        evicted.extend(victims);
        let removed =
            holder.remove_all(&mut evicted).inspect_err(|error| holder.on_write_error(error));
        removed.map_or(0, |()| sizes.iter().sum())
    }
}

impl Holder {
    /// Starts a holder, which lists its disk in the background.
    pub fn start(scope: &Scope, timeouts: Timeouts, grant: LocalCacheGrant) -> Arc<Self> {
        let LocalCacheGrant { disk, budget_bytes, max_entries, buffer_bytes } = grant;
        let holder = Arc::new(Self {
            scope: scope.clone(),
            timeouts,
            disk,
            budget_bytes,
            index: Mutex::new(ChunkIndex::new(budget_bytes, max_entries as usize)),
            is_loaded: false.into(),
            evicted: Mutex::default(),
            last_read_error: Mutex::default(),
            last_write_error: Mutex::default(),
            buffer_bytes,
            buffer_memory: MemoryPool::new(BUFFERS * buffer_bytes),
            buffer_pool: Arc::new(BufferPool::new(BUFFERS * buffer_bytes)),
            puts: Semaphore::new(BUFFERS as usize / 2),
        });
        scope.spawn(holder.clone().maintain());
        holder
    }

    pub fn used_bytes(&self) -> u64 {
        self.index.lock().used_bytes()
    }

    /// A lower bound on how much of its own memory the holder uses now.
    pub fn resident_bytes(&self) -> u64 {
        self.buffer_pool.resident_bytes() + self.index.lock().len() as u64 * ENTRY_BYTES / 4
    }

    /// Frees the buffers that have been idle for a while.
    pub fn trim(&self) {
        self.buffer_pool.trim();
    }

    /// Loads the index. On a real volume, it then follows the free space and outlives its folder.
    async fn maintain(self: Arc<Self>) {
        self.load().await;
        let Some(volume) = self.disk.volume() else { return };
        volume.add_cache(CacheRank::Own, LeastPopular(Arc::downgrade(&self)));
        loop {
            let holder = self.clone();
            let checking = self.scope.blocking(move || {
                holder.follow_free_space();
                holder.disk.restore()
            });
            match checking.await {
                Ok(false) => {}
                Ok(true) => {
                    self.is_loaded.store(false, Relaxed);
                    self.index.lock().evict(u64::MAX);
                    *self.last_write_error.lock() = None;
                    self.load().await;
                }
                Err(error) => self.on_write_error(&error),
            }
            tokio::time::sleep(VOLUME_POLL_INTERVAL).await;
        }
    }

    fn follow_free_space(&self) {
        if let Some(volume) = self.disk.volume() {
            let room_bytes = volume.local_cache_room_bytes();
            self.index.lock().set_room(room_bytes);
        }
    }

    /// Adopts the files that an earlier node left, and removes those beyond the budget.
    async fn load(self: &Arc<Self>) {
        loop {
            let holder = self.clone();
            let listing = self.scope.blocking(move || {
                let mut removed = Ok(());
                holder.disk.list(&mut |key, len| {
                    if !holder.index.lock().adopt(key, len) && removed.is_ok() {
                        removed = holder.disk.remove(key);
                    }
                })?;
                removed
            });
            match listing.await {
                Ok(()) => return self.is_loaded.store(true, Relaxed),
                Err(error) => self.on_write_error(&error),
            }
            tokio::time::sleep(self.timeouts.local_cache_backoff()).await;
        }
    }

    /// Answers the requests on `link` until it closes or fails.
    pub async fn serve(self: Arc<Self>, mut link: Box<dyn Stream>) {
        let max_idle_time = 3 * IDLE_LINK_LIFETIME;
        let served: io::Result<()> = async {
            loop {
                match timeout(max_idle_time, CacheRequest::read(&mut link)).await?? {
                    CacheRequest::Get(access, queries) => {
                        self.get(&mut link, access, queries).await?;
                    }
                    CacheRequest::Put(labels) => self.put(&mut link, labels).await?,
                    CacheRequest::Peek(keys) => {
                        let presences = self.peek(&keys);
                        timeout(self.timeouts.local_cache_wait(), link.write_all(&presences))
                            .await??;
                    }
                }
                timeout(self.timeouts.local_cache_wait(), link.flush()).await??;
            }
        }
        .await;
        tracing::trace!(?served, "a link to the local cache closed");
    }

    async fn get(
        self: &Arc<Self>,
        link: &mut Box<dyn Stream>,
        access: ChunkAccess,
        queries: Vec<ChunkQuery>,
    ) -> io::Result<()> {
        let (presences, held) = self.look_up(access, queries);
        let max_wait = self.timeouts.local_cache_wait();
        timeout(max_wait, link.write_all(&presences)).await??;
        if held.is_empty() {
            return Ok(());
        }
        let mut records = RecordReader::new(self.clone(), held);
        let mut buffer = timeout(max_wait, self.buffer()).await?;
        while !records.is_done() {
            let reading = self.scope.blocking(move || (records.fill(&mut buffer), records, buffer));
            let len;
            (len, records, buffer) = reading.await;
            timeout(max_wait, link.write_all(&buffer[..len])).await??;
        }
        Ok(())
    }

    /// The presence of each chunk in `queries`, and the lengths of those that are held. It needs no disk, so
    /// a cold read never waits for one.
    fn look_up(
        &self,
        access: ChunkAccess,
        queries: Vec<ChunkQuery>,
    ) -> (Vec<u8>, VecDeque<(ChunkQuery, u64)>) {
        let (can_read, can_write) = (!self.is_recent(&self.last_read_error), self.can_write());
        let (mut index, mut held) = (self.index.lock(), VecDeque::new());
        let presence = |query: ChunkQuery| match index.use_chunk(query.key, access) {
            Some(len) if can_read => {
                held.push_back((query, len));
                presence::HELD
            }
            None if can_write && index.wants(query.key) => presence::WANTED,
            _ => presence::UNWANTED,
        };
        (queries.into_iter().map(presence).collect(), held)
    }

    fn peek(&self, keys: &[ChunkKey]) -> Vec<u8> {
        let (can_read, index) = (!self.is_recent(&self.last_read_error), self.index.lock());
        let presence =
            |&key| if can_read && index.holds(key) { presence::HELD } else { presence::UNWANTED };
        keys.iter().map(presence).collect()
    }

    async fn put(
        self: &Arc<Self>,
        link: &mut Box<dyn Stream>,
        labels: Vec<RecordLabel>,
    ) -> io::Result<()> {
        let max_wait = self.timeouts.local_cache_wait();
        let mut left_bytes = labels.iter().map(|label| label.len).fold(0, u64::saturating_add);
        let _permit = timeout(max_wait, self.puts.acquire()).await?;
        let mut buffer = timeout(max_wait, self.buffer()).await?;
        let mut records = RecordWriter::new(self.clone(), labels);
        while left_bytes > 0 {
            let len = left_bytes.min(self.buffer_bytes) as usize;
            timeout(max_wait, link.read_exact(&mut buffer[..len])).await??;
            let writing = self.scope.blocking(move || {
                records.consume(&buffer[..len]);
                (records, buffer)
            });
            (records, buffer) = writing.await;
            left_bytes -= len as u64;
        }
        timeout(max_wait, link.write_u8(0)).await?
    }

    async fn buffer(&self) -> Buffer {
        let reservation = self.buffer_memory.reserve(self.buffer_bytes).await;
        self.buffer_pool.buffer(reservation, self.buffer_bytes as usize)
    }

    /// Evicts what the record `label` needs, and creates its file. `None` if it is not admitted.
    fn create(&self, label: RecordLabel) -> Option<Box<dyn Write + Send>> {
        let mut evicted = self.evicted.lock();
        if !self.can_write() {
            return None;
        }
        self.remove_all(&mut evicted).inspect_err(|error| self.on_write_error(error)).ok()?;
        self.follow_free_space();
        *evicted = self.index.lock().begin_write(label)?;
        let removed = self.remove_all(&mut evicted);
        drop(evicted);
        let created = removed.and_then(|()| self.disk.create(label.key)).inspect_err(|error| {
            self.on_write_error(error);
            self.index.lock().end_write(label.key, false);
        });
        created.ok()
    }

    fn remove_all(&self, files: &mut Vec<ChunkKey>) -> io::Result<()> {
        while let Some(&key) = files.last() {
            self.disk.remove(key)?;
            files.pop();
        }
        Ok(())
    }

    fn can_write(&self) -> bool {
        self.is_loaded.load(Relaxed)
            && !self.is_recent(&self.last_write_error)
            && !self.is_recent(&self.last_read_error)
    }

    /// Takes the disk out of use for a while, unless only one file is lost or short.
    fn on_read_error(&self, error: &io::Error) {
        if !is_about_one_file(error.kind()) {
            self.note_error(&self.last_read_error, error);
        }
    }

    /// Stops writing for a while. A disk that is full can still be read.
    fn on_write_error(&self, error: &io::Error) {
        self.note_error(&self.last_write_error, error);
    }

    fn note_error(&self, last: &Mutex<Option<Instant>>, error: &io::Error) {
        if !self.is_recent(last) {
            Event::LocalCacheDiskFailed { error: error.to_string() }.emit();
            *last.lock() = Some(Instant::now());
        }
    }

    fn is_recent(&self, error: &Mutex<Option<Instant>>) -> bool {
        error.lock().is_some_and(|at| at.elapsed() < self.timeouts.local_cache_backoff())
    }
}
