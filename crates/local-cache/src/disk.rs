//! The files of one cache.
//!
//! ```text
//! SCRATCH/gridshift-cache-UID-SLOT/id     locked for as long as a node uses the folder
//!                                 /KEY    one chunk's record
//! ```
//!
//! A node takes the first slot that is not locked, so after a restart the nodes of a machine find the
//! old folders again. A folder has mode 0700, and is reached only through its descriptor, so nobody
//! can put another in its place.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use gridshift_storage::{Purpose, Volume};
use parking_lot::RwLock;
use rustix::fs::{AtFlags, Dir, DirEntry, Mode, OFlags};

use crate::ChunkKey;

/// A machine may have at most this many caches under one scratch folder.
const MAX_SLOTS: u32 = 4096;
pub(crate) const ID_FILE: &str = "id";

/// A record's file, open for reading.
pub trait CacheFile: Read + Seek + Send {}

impl<T: Read + Seek + Send> CacheFile for T {}

/// Where a cache keeps its records: a folder, or the simulation's disk.
///
/// # Notes for implementers
///
/// All methods but [`id`](Self::id) may block, fail or return wrong bytes, and nothing need be
/// durable. Several threads call them at once. The caller keeps to the budget.
///
/// ```
/// # use std::io::{self, Write};
/// use gridshift_local_cache::{CacheDisk, CacheFile, ChunkKey};
///
/// /// A disk that forgets everything, which is allowed.
/// struct Forgetful;
///
/// impl CacheDisk for Forgetful {
///     fn id(&self) -> u64 {
///         7
///     }
///     fn list(&self, _: &mut dyn FnMut(ChunkKey, u64)) -> io::Result<()> {
///         Ok(())
///     }
///     fn open(&self, _: ChunkKey) -> io::Result<Box<dyn CacheFile>> {
///         Err(io::ErrorKind::NotFound.into())
///     }
///     fn create(&self, _: ChunkKey) -> io::Result<Box<dyn Write + Send>> {
///         Ok(Box::new(io::sink()))
///     }
///     fn remove(&self, _: ChunkKey) -> io::Result<()> {
///         Ok(())
///     }
/// }
/// ```
pub trait CacheDisk: Send + Sync + 'static {
    /// A random number that stays the same for as long as the files do.
    fn id(&self) -> u64;

    /// Calls `found` with the key and the length of each file. `found` may remove that file.
    fn list(&self, found: &mut dyn FnMut(ChunkKey, u64)) -> io::Result<()>;

    /// Opens a file for reading. Fails with [`ErrorKind::NotFound`] if there is none.
    fn open(&self, key: ChunkKey) -> io::Result<Box<dyn CacheFile>>;

    /// Creates an empty file.
    fn create(&self, key: ChunkKey) -> io::Result<Box<dyn Write + Send>>;

    /// Removes a file. It is no error if there is none.
    fn remove(&self, key: ChunkKey) -> io::Result<()>;

    /// The account of the volume that the files share with other writers, if they do.
    fn volume(&self) -> Option<&Volume> {
        None
    }

    /// Makes the folder again if it has been deleted, and returns whether it had been.
    fn restore(&self) -> io::Result<bool> {
        Ok(false)
    }
}

/// A cache's folder on a real disk. It is locked while this lives, and stays afterwards.
pub struct CacheFolder {
    dir: PathBuf,
    volume: Arc<Volume>,
    id: u64,
    slot: RwLock<Arc<Slot>>,
}

struct Slot {
    folder: File,
    /// The locked file that holds the cache's id.
    lock: File,
}

/// A chunk's file, each write to which goes through the account of its volume.
struct ChunkFile(File, Arc<Volume>);

impl CacheFolder {
    /// Takes the first free slot in `dir`, and creates its folder if there is none. Blocks.
    pub fn claim(dir: &Path) -> io::Result<Self> {
        let volume = Volume::open(dir)?;
        let (id, slot) = volume.write(Purpose::Record, 0, || {
            let slot = Slot::claim(dir)?;
            Ok((read_or_make_id(&slot.lock)?, Arc::new(slot).into()))
        })?;
        Ok(Self { dir: dir.to_owned(), volume, id, slot })
    }

    fn slot(&self) -> Arc<Slot> {
        self.slot.read().clone()
    }
}

impl Slot {
    fn claim(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        for slot in 0..MAX_SLOTS {
            let path = dir.join(format!("{}{slot}", folder_prefix()));
            match fs::DirBuilder::new().mode(0o700).create(&path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
            let Some(folder) = open_private(&path) else { continue };
            let lock = open_in(&folder, ID_FILE, OFlags::RDWR | OFlags::CREATE)?;
            match lock.try_lock() {
                Ok(()) => return Ok(Self { folder, lock }),
                Err(fs::TryLockError::WouldBlock) => {}
                Err(fs::TryLockError::Error(error)) => return Err(error),
            }
        }
        Err(io::Error::other("every slot for a local cache is taken"))
    }
}

/// The name of this account's cache folders, without the number of the slot.
pub(crate) fn folder_prefix() -> String {
    format!("gridshift-cache-{}-", rustix::process::geteuid().as_raw())
}

/// Opens the folder `path` if it is this account's alone. Anybody may have made a folder of that
/// name, to read what is cached or to forge it.
pub(crate) fn open_private(path: &Path) -> Option<File> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?);
    let (metadata, account) = (folder.metadata().ok()?, rustix::process::geteuid().as_raw());
    let is_shared = metadata.uid() != account || metadata.mode() & 0o077 != 0;
    (!is_shared).then_some(folder)
}

/// The key and the length of each chunk's file in `folder`.
pub(crate) fn list_chunks(
    folder: &File,
) -> io::Result<impl Iterator<Item = io::Result<(ChunkKey, u64)>>> {
    let chunk = |entry: DirEntry| {
        let name = entry.file_name().to_str().ok()?;
        let key = name.parse().ok().filter(|key: &ChunkKey| key.to_string() == name)?;
        let file = rustix::fs::statat(&*folder, name, AtFlags::SYMLINK_NOFOLLOW).ok()?;
        Some((key, file.st_size as u64))
    };
    let entries = Dir::read_from(folder)?;
    Ok(entries.filter_map(move |entry| entry.map(chunk).map_err(Into::into).transpose()))
}

pub(crate) fn remove_chunk(folder: &File, key: ChunkKey) -> io::Result<()> {
    Ok(rustix::fs::unlinkat(folder, key.to_string(), AtFlags::empty())?)
}

pub(crate) fn open_in(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
    let (flags, mode) = (flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
    Ok(rustix::fs::openat(folder, name, flags, mode)?.into())
}

fn read_or_make_id(file: &File) -> io::Result<u64> {
    let mut id = [0; 8];
    // After a power cut, a new file may hold only zeros.
    if file.read_exact_at(&mut id, 0).is_err() || id == [0; 8] {
        id = rand::random();
        file.write_all_at(&id, 0)?;
    }
    Ok(u64::from_le_bytes(id))
}

impl CacheDisk for CacheFolder {
    fn id(&self) -> u64 {
        self.id
    }

    fn list(&self, found: &mut dyn FnMut(ChunkKey, u64)) -> io::Result<()> {
        list_chunks(&self.slot().folder)?
            .try_for_each(|chunk| chunk.map(|(key, len)| found(key, len)))
    }

    fn open(&self, key: ChunkKey) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(open_in(&self.slot().folder, &key.to_string(), OFlags::RDONLY)?))
    }

    fn create(&self, key: ChunkKey) -> io::Result<Box<dyn Write + Send>> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
        let file = open_in(&self.slot().folder, &key.to_string(), flags)?;
        Ok(Box::new(ChunkFile(file, self.volume.clone())))
    }

    fn remove(&self, key: ChunkKey) -> io::Result<()> {
        match remove_chunk(&self.slot().folder, key) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    fn volume(&self) -> Option<&Volume> {
        Some(&self.volume)
    }

    fn restore(&self) -> io::Result<bool> {
        if self.slot().lock.metadata().is_ok_and(|lock| lock.nlink() > 0) {
            return Ok(false);
        }
        let slot = self.volume.write(Purpose::Record, 0, || {
            let slot = Slot::claim(&self.dir)?;
            // The id decides which chunks have their home here, so it outlives the folder.
            slot.lock.write_all_at(&self.id.to_le_bytes(), 0).map(|()| slot)
        })?;
        *self.slot.write() = Arc::new(slot);
        Ok(true)
    }
}

impl Write for ChunkFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self(file, volume) = self;
        volume.write(Purpose::LocalCache, bytes.len() as u64, || file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn neighbours_get_folders_of_their_own_and_find_them_again() {
        let dir = tempfile::tempdir().unwrap();
        let claim = || CacheFolder::claim(dir.path()).unwrap();
        let (first, second) = (claim(), claim());
        first.create(7.into()).unwrap().write_all(b"chunk").unwrap();
        let id = first.id();
        assert_ne!(id, second.id());
        drop(first);

        let (again, mut files) = (claim(), Vec::new());
        again.list(&mut |key, len| files.push((key, len))).unwrap();
        assert_eq!((again.id(), files), (id, vec![(7.into(), 5)]));
    }

    #[test]
    fn a_link_or_a_folder_that_others_may_enter_is_passed_over() {
        let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let account = rustix::process::geteuid().as_raw();
        let slot = |slot| dir.path().join(format!("gridshift-cache-{account}-{slot}"));
        fs::set_permissions(elsewhere.path(), PermissionsExt::from_mode(0o700)).unwrap();
        symlink(elsewhere.path(), slot(0)).unwrap();
        fs::create_dir(slot(1)).unwrap();
        fs::set_permissions(slot(1), PermissionsExt::from_mode(0o755)).unwrap();

        CacheFolder::claim(dir.path()).unwrap();
        assert_eq!([0, 1, 2].map(|number| slot(number).join("id").exists()), [false, false, true]);
    }
}
