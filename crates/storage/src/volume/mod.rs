//! One account of the space on each volume, through which all writes of a node go (journal 077).
//!
//! ```text
//!   free space   a write may take it if its purpose is       the headroom is a tenth of the
//!       ▲                                                    volume, and at most 1 GiB
//!   3/2 ┼ ─ ─ ─  local caches are kept above this line
//!     1 ┼──────  LocalCache, ResultCache
//!  1/16 ┼──────  Job: spill, and the files of DEST
//!  1/32 ┼──────  Log
//!     0 ┴──────  Record: leases, job records, manifests
//! ```
//!
//! **Invariant.** No write is refused if evicting the caches that matter less would make room for it,
//! nothing is evicted if that would not, and only a record takes the last of a volume.
//!
//! The balance is the file system's own count of free blocks and inodes, read before each write. So
//! it includes other nodes and other programs, and a restart changes nothing. A quota cannot be read
//! in advance, so a write that fails for lack of space evicts too, and is then repeated.
//!
//! Every store on a folder is an [`AccountedStore`]. For other files there is [`Volume::write`], and
//! `clippy.toml` forbids a node's crates the usual ways around it, such as `File::create`.

mod results;
mod store;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    os::fd::{AsFd, OwnedFd},
    path::Path,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use gridshift_events::Event;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};

pub use self::results::ResultCacheFolder;
pub(crate) use self::store::AccountedStore;

/// The unit in which files are charged to a budget. Most file systems have blocks of this size.
pub const BLOCK_BYTES: u64 = 4096;
/// How often a node looks at a volume that it is not writing to.
pub const VOLUME_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_HEADROOM_BYTES: u64 = 1 << 30;
const MAX_HEADROOM_INODES: u64 = 10_000;
/// How long a job's write waits for other nodes to shrink caches that this node cannot reach.
const NEIGHBOUR_WAIT: Duration = VOLUME_POLL_INTERVAL.saturating_mul(5);
/// The pause between evictions for one write. Some file systems count a deleted file's blocks late.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// The volumes that this process keeps an account of, by device number.
static VOLUMES: Mutex<BTreeMap<u64, Weak<Volume>>> = Mutex::new(BTreeMap::new());

/// The space that a file of `len` bytes takes on a disk.
pub fn disk_bytes(len: u64) -> u64 {
    len.max(1).next_multiple_of(BLOCK_BYTES)
}

/// The sum of `sizes`, of which none is taken once it has reached `enough_bytes`.
pub fn sum_until(enough_bytes: u64, mut sizes: impl Iterator<Item = u64>) -> u64 {
    let mut bytes = 0;
    while bytes < enough_bytes
        && let Some(size) = sizes.next()
    {
        bytes += size;
    }
    bytes
}

/// What a write is for. That decides how much space the write must leave, and what it may evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A small file without which a cluster cannot elect, or a job cannot end.
    Record,
    /// A line of a log. It evicts nothing, since evicting is logged.
    Log,
    /// Spill, or a file of a job's result.
    Job,
    /// A file of the result cache. It may evict older results.
    ResultCache,
    /// A chunk of a local cache, whose own admission policy makes room for it, or a block that a
    /// reader keeps.
    LocalCache,
}

/// The caches on a volume, in the order in which they are evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CacheRank {
    /// Local caches that no node uses now.
    Idle,
    /// The blocks that this node's readers keep in case an owner is lost.
    SentBlocks,
    /// This node's local cache.
    Own,
    /// The local caches of other nodes, which may be paused. It includes `Idle` and `Own`.
    Neighbour,
    /// The cluster's results, each of which stands for many times its size in input.
    Results,
}

/// A cache that gives up its space on demand.
pub trait Evict: Send + Sync {
    /// The space that evicting everything would free. Counting may stop at `enough_bytes`.
    fn evictable_bytes(&self, enough_bytes: u64) -> u64;

    /// Deletes files until `bytes` are freed or none is left, and returns the space that they took.
    /// It blocks, and must need no free space.
    fn evict(&self, bytes: u64) -> u64;
}

/// A volume's size and free space, as `statvfs` gives them. A size of 0 stands for no limit.
#[derive(Clone, Copy, Default)]
struct Usage {
    total_bytes: u64,
    free_bytes: u64,
    total_inodes: u64,
    free_inodes: u64,
}

/// The free space that a write must leave, in 32nds of the headroom.
#[derive(Clone, Copy)]
struct Floor(u64);

/// Local caches stay above their own floor, so that other writes seldom have to wait for evictions.
const LOCAL_CACHE_TARGET: Floor = Floor(48);

impl Purpose {
    fn floor(self) -> Floor {
        Floor(match self {
            Self::Record => 0,
            Self::Log => 1,
            Self::Job => 2,
            Self::ResultCache | Self::LocalCache => 32,
        })
    }

    fn evicts(self) -> bool {
        !matches!(self, Self::Log | Self::LocalCache)
    }
}

impl Usage {
    fn of(folder: impl AsFd) -> Self {
        rustix::fs::fstatvfs(folder).map_or_else(
            |_| Self::default(),
            |volume| Self {
                total_bytes: volume.f_blocks.saturating_mul(volume.f_frsize),
                free_bytes: volume.f_bavail.saturating_mul(volume.f_frsize),
                total_inodes: volume.f_files,
                free_inodes: volume.f_favail,
            },
        )
    }

    fn headroom_bytes(self) -> u64 {
        (self.total_bytes / 10).min(MAX_HEADROOM_BYTES)
    }

    /// The bytes that are free above `floor`, or missing below it. A missing inode counts as a block.
    fn room_bytes(self, Floor(floor): Floor) -> i64 {
        let above =
            |free: u64, headroom: u64| (free.min(1 << 62) as i64) - (headroom * floor / 32) as i64;
        let bytes = match self.total_bytes {
            0 => 1 << 62,
            _ => above(self.free_bytes, self.headroom_bytes()),
        };
        let inodes = above(self.free_inodes, (self.total_inodes / 10).min(MAX_HEADROOM_INODES));
        if self.total_inodes == 0 || inodes > 0 {
            bytes
        } else {
            bytes.min((inodes - 1) * BLOCK_BYTES as i64)
        }
    }
}

/// The account of one file system. All of its methods may block.
pub struct Volume {
    usage: Box<dyn Fn() -> Usage + Send + Sync>,
    /// The space for this process's writes that have been admitted and have not ended.
    pending_bytes: AtomicU64,
    /// Sorted by rank. The lock is held while evicting, so that a shortage is made up only once.
    caches: Mutex<Vec<(CacheRank, Box<dyn Evict>)>>,
}

/// The space for one write. The file system counts that space once this is dropped.
pub(crate) struct SpaceReservation {
    volume: Arc<Volume>,
    bytes: u64,
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.volume.pending_bytes.fetch_sub(self.bytes, SeqCst);
    }
}

impl Volume {
    /// Opens the account of the volume that holds `path`, or will once that is made. All of this
    /// process's writes to the volume go through the account for as long as somebody holds it.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let folder = nearest_folder(path)?;
        let device = rustix::fs::fstat(&folder)?.st_dev;
        let mut volumes = VOLUMES.lock();
        let volume = volumes.get(&device).and_then(Weak::upgrade);
        let volume = volume.unwrap_or_else(|| Self::new(Box::new(move || Usage::of(&folder))));
        volumes.insert(device, Arc::downgrade(&volume));
        Ok(volume)
    }

    /// The account of the volume that holds `file`, if one is open.
    pub fn holding(file: impl AsFd) -> Option<Arc<Self>> {
        let device = rustix::fs::fstat(file).ok()?.st_dev;
        VOLUMES.lock().get(&device)?.upgrade()
    }

    fn new(usage: Box<dyn Fn() -> Usage + Send + Sync>) -> Arc<Self> {
        Arc::new(Self { usage, pending_bytes: 0.into(), caches: Mutex::default() })
    }

    /// Lets writes that matter more take the space of `cache`.
    pub fn add_cache(&self, rank: CacheRank, cache: impl Evict + 'static) {
        let mut caches = self.caches.lock();
        caches.push((rank, Box::new(cache)));
        caches.sort_by_key(|(rank, _)| *rank);
    }

    /// Makes room for `len` bytes, and calls `write`, perhaps more than once. Fails with
    /// [`ErrorKind::StorageFull`] if there is no room for this `purpose`.
    pub fn write<T>(
        self: &Arc<Self>,
        purpose: Purpose,
        len: u64,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let _space = self.reserve(purpose, len)?;
        loop {
            match write() {
                Err(error) if is_full(error.kind()) && self.evict_after_failure(purpose) => {}
                outcome => return outcome,
            }
        }
    }

    /// By how many bytes local caches may grow, or must shrink if that is negative.
    pub fn local_cache_room_bytes(&self) -> i64 {
        self.room_bytes(LOCAL_CACHE_TARGET)
    }

    /// Shrinks idle local caches and this node's own whenever others have filled the volume.
    pub async fn keep_headroom(self: Arc<Self>) {
        loop {
            tokio::time::sleep(VOLUME_POLL_INTERVAL).await;
            let volume = self.clone();
            let shrink = move || volume.evict_shortage(LOCAL_CACHE_TARGET, CacheRank::Own);
            tokio::task::spawn_blocking(shrink).await.ok();
        }
    }

    fn room_bytes(&self, floor: Floor) -> i64 {
        // A write that ends between these two lines is counted twice, and none is missed.
        let pending_bytes = self.pending_bytes.load(SeqCst);
        (self.usage)().room_bytes(floor) - pending_bytes as i64
    }

    pub(crate) fn reserve(
        self: &Arc<Self>,
        purpose: Purpose,
        len: u64,
    ) -> io::Result<SpaceReservation> {
        let (bytes, floor, start) = (disk_bytes(len), purpose.floor(), Instant::now());
        let pause_or_fail = |has_evicted: bool| {
            if !has_evicted && (purpose != Purpose::Job || start.elapsed() > NEIGHBOUR_WAIT) {
                let why = "the volume is full, but for what is kept for the cluster's records";
                return Err(io::Error::new(ErrorKind::StorageFull, why));
            }
            std::thread::sleep(RETRY_PAUSE);
            Ok(())
        };
        // This comes before the reservation, for which other threads would evict too.
        while purpose != Purpose::Record && purpose.evicts() && !self.could_fit(floor, bytes) {
            pause_or_fail(false)?;
        }
        self.pending_bytes.fetch_add(bytes, SeqCst);
        let space = SpaceReservation { volume: self.clone(), bytes };
        while purpose != Purpose::Record && self.room_bytes(floor) < 0 {
            let has_evicted = purpose.evicts() && self.evict_shortage(floor, CacheRank::Results);
            if self.room_bytes(floor) >= 0 {
                break;
            }
            pause_or_fail(has_evicted)?;
        }
        Ok(space)
    }

    /// Whether `bytes` would fit above `floor` if every cache were empty.
    fn could_fit(&self, floor: Floor, bytes: u64) -> bool {
        let missing_bytes = || bytes.saturating_add_signed(-self.room_bytes(floor));
        if missing_bytes() == 0 {
            return true;
        }
        let (caches, missing_bytes) = (self.caches.lock(), missing_bytes());
        let has_neighbour = caches.iter().any(|(rank, _)| *rank == CacheRank::Neighbour);
        let is_included = |rank| has_neighbour && matches!(rank, CacheRank::Idle | CacheRank::Own);
        let distinct = caches.iter().filter(|(rank, _)| !is_included(*rank));
        let sizes = distinct.map(|(_, cache)| cache.evictable_bytes(missing_bytes));
        sum_until(missing_bytes, sizes) >= missing_bytes
    }

    /// Evicts what is missing below `floor`, from the caches up to `last`, and a little more so that
    /// the next writes need not. Returns whether anything was freed.
    fn evict_shortage(&self, floor: Floor, last: CacheRank) -> bool {
        let caches = self.caches.lock();
        let room_bytes = self.room_bytes(floor);
        let wanted_bytes = || room_bytes.unsigned_abs() + (self.usage)().headroom_bytes() / 16;
        room_bytes < 0 && evict(&caches, last, wanted_bytes())
    }

    /// The file system has refused a write. Returns whether space was freed, for another try.
    pub(crate) fn evict_after_failure(&self, purpose: Purpose) -> bool {
        let bytes = ((self.usage)().headroom_bytes() / 2).max(1 << 16);
        let has_evicted = purpose.evicts() && evict(&self.caches.lock(), CacheRank::Results, bytes);
        if has_evicted && purpose == Purpose::Record {
            Event::ClusterFull {}.emit();
        }
        has_evicted
    }
}

fn evict(caches: &[(CacheRank, Box<dyn Evict>)], last: CacheRank, wanted_bytes: u64) -> bool {
    let mut bytes = 0;
    for (_, cache) in caches.iter().take_while(|(rank, _)| *rank <= last) {
        if bytes < wanted_bytes {
            bytes += cache.evict(wanted_bytes - bytes);
        }
    }
    if bytes > 0 {
        Event::CachesEvicted { bytes }.emit();
    }
    bytes > 0
}

fn is_full(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A handle on `path`, or on its nearest ancestor that exists. It takes no permission to read.
fn nearest_folder(path: &Path) -> io::Result<OwnedFd> {
    let open = |path| rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let path = std::path::absolute(path)?;
    path.ancestors().find_map(open).ok_or_else(|| ErrorKind::NotFound.into())
}
