//! A node's folder on the scratch disk, and the sweeping of those that dead nodes left.
//!
//! ```text
//! DIR/gridshift-3f9c0a17b2e4d865/lock       locked for as long as the node lives
//!                               /spill-...  removed when dropped
//! ```
//!
//! Only the holder of a folder's lock removes anything in it, and it removes the lock last. A
//! folder with no lock is therefore empty, and is removed by `rmdir`, which fails once a starting
//! node has put its lock there. A node that loses its new folder to a sweeper takes another name.
//! The lock is a file because NFS does not show other machines a lock on a folder.

use std::{
    fs::{self, DirBuilder, DirEntry, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gridshift_storage::{Purpose, Volume};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

use crate::SpillFile;

/// A node sweeps its scratch disk for dead nodes' folders after about one second for each node on
/// that disk, and at least this long.
const MIN_SCRATCH_SWEEP_INTERVAL: Duration = Duration::from_secs(4);
/// The longest time between two sweeps of the scratch disk for dead nodes' folders.
const MAX_SCRATCH_SWEEP_INTERVAL: Duration = Duration::from_mins(5);
const PREFIX: &str = "gridshift-";
const LOCK: &str = "lock";
/// How often a node tries a new name after a sweeper has removed its folder.
const MAX_CLAIM_TRIES: usize = 100;

/// A node's own folder on the scratch disk. It is locked while this lives, and removed on drop.
pub struct ScratchDir {
    dir: PathBuf,
    volume: Arc<Volume>,
    /// `None` once the folder has been removed for good.
    folder: Mutex<Option<LockedFolder>>,
}

struct LockedFolder {
    path: PathBuf,
    _lock: File,
}

impl ScratchDir {
    /// Creates and locks a folder in `dir`. Now and for as long as that is held, it also sweeps
    /// `dir`: it removes the folders that dead nodes left.
    pub async fn open(dir: &Path) -> io::Result<Arc<Self>> {
        let dir = std::path::absolute(dir)?;
        spawn_blocking(move || {
            let neighbours = sweep(&dir);
            let scratch = Arc::new(Self::claim(&dir)?);
            tokio::spawn(keep_sweeping(dir, neighbours, Arc::downgrade(&scratch)));
            Ok(scratch)
        })
        .await?
    }

    /// The space that nodes' spill and local caches take under `dir`, all of which a node can get
    /// back. Blocks.
    pub fn reclaimable_bytes(dir: &Path) -> u64 {
        let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
        let is_cache =
            |entry: &DirEntry| entry.file_name().to_string_lossy().starts_with("gridshift-cache-");
        let folders =
            entries(dir).filter(|entry| is_ours(entry) || is_cache(entry) && is_own_folder(entry));
        let files = folders.flat_map(|folder| entries(&folder.path()));
        files.filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
    }

    /// Creates an empty file in the folder, which is removed when it is dropped. If the folder has
    /// been deleted, this makes another.
    pub fn file(&self, purpose: Purpose) -> io::Result<Box<dyn SpillFile>> {
        let file = self.volume.write(purpose, 0, || {
            let mut folder = self.folder.lock();
            let folder = folder.as_mut().ok_or(ErrorKind::NotFound)?;
            if !folder.path.join(LOCK).exists() {
                *folder = LockedFolder::claim(&self.dir)?;
            }
            ScratchFile::create_in(&folder.path, self.volume.clone(), purpose)
        })?;
        Ok(Box::new(file))
    }

    /// The account of the folder's volume.
    pub fn volume(&self) -> &Arc<Volume> {
        &self.volume
    }

    /// Removes the folder now. What cannot be removed is left for another node's sweep.
    pub fn remove(&self) {
        self.folder.lock().take();
    }

    fn claim(dir: &Path) -> io::Result<Self> {
        let volume = Volume::open(dir)?;
        let folder = volume.write(Purpose::Record, 0, || LockedFolder::claim(dir))?;
        Ok(Self { dir: dir.to_owned(), volume, folder: Some(folder).into() })
    }
}

impl LockedFolder {
    #[expect(clippy::disallowed_methods, reason = "the lock stays empty")]
    fn claim(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        for _ in 0..MAX_CLAIM_TRIES {
            let folder = dir.join(format!("{PREFIX}{:016x}", rand::random::<u64>()));
            DirBuilder::new().mode(0o700).create(&folder)?;
            let lock = match File::create_new(folder.join(LOCK)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                lock => lock?,
            };
            match lock.try_lock() {
                Ok(()) if folder.join(LOCK).exists() => {
                    return Ok(Self { path: folder, _lock: lock });
                }
                Ok(()) | Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => {
                    remove_locked(&folder).ok();
                    return Err(gridshift_storage::cannot_lock(&error));
                }
            }
        }
        Err(io::Error::other("something keeps removing new folders"))
    }
}

impl Drop for LockedFolder {
    fn drop(&mut self) {
        remove_locked(&self.path).ok();
    }
}

/// A spill file that uses direct I/O (`O_DIRECT`) where it can.
struct ScratchFile {
    cached: NamedTempFile,
    /// The same file without the page cache, where the file system allows.
    direct: Option<File>,
    is_reread: AtomicBool,
    volume: Arc<Volume>,
    purpose: Purpose,
}

impl ScratchFile {
    #[expect(clippy::disallowed_methods, reason = "`write_at` goes through the account")]
    fn create_in(folder: &Path, volume: Arc<Volume>, purpose: Purpose) -> io::Result<Self> {
        let cached = NamedTempFile::with_prefix_in("spill-", folder)?;
        let mut options = File::options();
        options.read(true).write(true).custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32);
        Ok(Self {
            direct: options.open(cached.path()).ok(),
            cached,
            is_reread: false.into(),
            volume,
            purpose,
        })
    }

    /// Whole blocks go straight to and from the disk, unless they will be read many times.
    fn file_for(&self, offset: u64, bytes: &[u8]) -> &File {
        let aligned = (offset as usize | bytes.len() | bytes.as_ptr().addr()).is_multiple_of(4096);
        let direct = self.direct.as_ref().filter(|_| aligned && !self.is_reread.load(Relaxed));
        direct.unwrap_or(self.cached.as_file())
    }
}

impl SpillFile for ScratchFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let write = || self.file_for(offset, bytes).write_all_at(bytes, offset);
        self.volume.write(self.purpose, bytes.len() as u64, write)
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file_for(offset, into).read_exact_at(into, offset)
    }

    fn expect_rereads(&self) {
        self.is_reread.store(true, Relaxed);
    }
}

/// The more nodes share a disk, the less often each sweeps it: together, every second or so.
async fn keep_sweeping(dir: PathBuf, mut neighbours: u64, scratch: Weak<ScratchDir>) {
    loop {
        let pause = Duration::from_secs(neighbours)
            .clamp(MIN_SCRATCH_SWEEP_INTERVAL, MAX_SCRATCH_SWEEP_INTERVAL);
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        if scratch.strong_count() == 0 {
            return;
        }
        let dir = dir.clone();
        neighbours = spawn_blocking(move || sweep(&dir)).await.unwrap_or(neighbours);
    }
}

/// Removes the folders of dead nodes, and counts the others.
fn sweep(dir: &Path) -> u64 {
    let folders = fs::read_dir(dir).into_iter().flatten().flatten().filter(is_ours);
    folders.filter(|folder| remove_unless_locked(&folder.path()).is_err()).count() as u64
}

/// Whether `entry` is a scratch folder by its name, belongs to this account, and is not a link.
fn is_ours(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    let id = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
    id.is_some_and(|id| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
        && is_own_folder(entry)
}

fn is_own_folder(entry: &DirEntry) -> bool {
    let account = rustix::process::geteuid().as_raw();
    entry.metadata().is_ok_and(|found| found.is_dir() && found.uid() == account)
}

#[expect(clippy::disallowed_methods, reason = "the lock stays empty")]
fn remove_unless_locked(folder: &Path) -> io::Result<()> {
    let lock = match File::options().write(true).open(folder.join(LOCK)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return fs::remove_dir(folder),
        lock => lock?,
    };
    lock.try_lock()?;
    remove_locked(folder)
}

fn remove_locked(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name() != LOCK {
            // A spill file that is being dropped removes itself.
            match fs::remove_file(entry.path()) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    fs::remove_file(folder.join(LOCK))?;
    fs::remove_dir(folder)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entries(dir: &Path) -> usize {
        fs::read_dir(dir).unwrap().count()
    }

    fn own_entries(scratch: &ScratchDir) -> usize {
        entries(&scratch.folder.lock().as_ref().unwrap().path)
    }

    fn abandoned(dir: &Path, name: &str) -> PathBuf {
        let folder = dir.join(name);
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(LOCK), "").unwrap();
        fs::write(folder.join("spill-1"), "old").unwrap();
        folder
    }

    #[test]
    fn blocks_bypass_the_page_cache_until_they_are_to_be_reread() {
        #[repr(align(4096))]
        struct Block([u8; 4096]);
        let dir = tempfile::tempdir().unwrap();
        let spill =
            ScratchFile::create_in(dir.path(), Volume::open(dir.path()).unwrap(), Purpose::Job)
                .unwrap();
        let mut block = Block([7; _]);
        let is_cached =
            |block: &Block| std::ptr::eq(spill.file_for(0, &block.0), spill.cached.as_file());
        assert_eq!(is_cached(&block), spill.direct.is_none());
        spill.write_at(0, &block.0).unwrap();

        spill.expect_rereads();
        block.0.fill(0);
        spill.read_at(0, &mut block.0).unwrap();
        assert!(is_cached(&block) && block.0 == [7; 4096]);
    }

    #[test]
    fn spill_files_and_the_folder_go_when_dropped() {
        let dir = tempfile::tempdir().unwrap();
        let scratch = ScratchDir::claim(dir.path()).unwrap();
        let file = scratch.file(Purpose::Job).unwrap();
        file.write_at(5, b"tile").unwrap();
        let mut read = [0; 3];
        file.read_at(6, &mut read).unwrap();
        assert_eq!(&read, b"ile");
        assert!(file.read_at(7, &mut read).is_err());
        assert_eq!(own_entries(&scratch), 2);
        drop(file);
        assert_eq!(own_entries(&scratch), 1);
        let _outlives = scratch.file(Purpose::Job).unwrap();
        drop(scratch);
        assert_eq!(entries(dir.path()), 0);
    }

    #[test]
    fn a_folder_that_was_deleted_is_made_again() {
        let dir = tempfile::tempdir().unwrap();
        let scratch = ScratchDir::claim(dir.path()).unwrap();
        fs::remove_dir_all(dir.path()).unwrap();
        scratch.file(Purpose::Job).unwrap().write_at(0, b"tile").unwrap();
    }

    #[test]
    fn a_sweep_takes_only_what_dead_nodes_left() {
        let dir = tempfile::tempdir().unwrap();
        let live = ScratchDir::claim(dir.path()).unwrap();
        let dead = abandoned(dir.path(), "gridshift-00000000000000aa");
        let lockless = dir.path().join("gridshift-00000000000000bb");
        fs::create_dir(&lockless).unwrap();
        let foreign = abandoned(dir.path(), "gridshift-results");
        std::os::unix::fs::symlink(&foreign, dir.path().join("gridshift-00000000000000cc"))
            .unwrap();

        assert_eq!(sweep(dir.path()), 1);
        assert!(!dead.exists() && !lockless.exists());
        assert_eq!((own_entries(&live), entries(&foreign)), (1, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_running_node_sweeps_up_after_a_neighbour() {
        let dir = tempfile::tempdir().unwrap();
        let _scratch = ScratchDir::open(dir.path()).await.unwrap();
        let dead = abandoned(dir.path(), "gridshift-00000000000000aa");
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!(!dead.exists());
    }

    #[test]
    fn nodes_that_start_during_sweeps_keep_their_folders() {
        let dir = tempfile::tempdir().unwrap();
        let done = AtomicBool::new(false);
        let start = || {
            let scratch = ScratchDir::claim(dir.path())?;
            std::thread::sleep(Duration::from_micros(200));
            // `file` would replace a folder that was swept.
            fs::metadata(scratch.folder.lock().as_ref().unwrap().path.join(LOCK)).map(drop)
        };
        std::thread::scope(|threads| {
            for _ in 0..2 {
                threads.spawn(|| {
                    while !done.load(Relaxed) {
                        sweep(dir.path());
                    }
                });
            }
            let started = (0..1000).try_for_each(|_| start());
            done.store(true, Relaxed);
            started.unwrap();
        });
    }
}
