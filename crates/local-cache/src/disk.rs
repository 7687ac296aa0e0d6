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
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::Path,
};

use rustix::fs::{AtFlags, Dir, Mode, OFlags};

use crate::ChunkKey;

/// A machine may have at most this many caches under one scratch folder.
const MAX_SLOTS: u32 = 4096;

/// Where a cache keeps its records: a folder, or the simulation's disk.
///
/// # Notes for implementers
///
/// All methods but [`id`](Self::id) may block, fail or return wrong bytes, and nothing need be
/// durable. Several threads call them at once. The caller keeps to the budget.
///
/// ```
/// # use std::io::{self, Read, Write};
/// use gridshift_local_cache::{CacheDisk, ChunkKey};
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
///     fn open(&self, _: ChunkKey) -> io::Result<Box<dyn Read + Send>> {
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
    fn open(&self, key: ChunkKey) -> io::Result<Box<dyn Read + Send>>;

    /// Creates an empty file.
    fn create(&self, key: ChunkKey) -> io::Result<Box<dyn Write + Send>>;

    /// Removes a file. It is no error if there is none.
    fn remove(&self, key: ChunkKey) -> io::Result<()>;
}

/// A cache's folder on a real disk. It is locked while this lives, and stays afterwards.
pub struct CacheFolder {
    folder: File,
    id: u64,
    _lock: File,
}

impl CacheFolder {
    /// Takes the first free slot in `dir`, and creates its folder if there is none. Blocks.
    pub fn claim(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let account = rustix::process::geteuid().as_raw();
        for slot in 0..MAX_SLOTS {
            let path = dir.join(format!("gridshift-cache-{account}-{slot}"));
            match fs::DirBuilder::new().mode(0o700).create(&path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let Ok(folder) = rustix::fs::open(&path, flags, Mode::empty()).map(File::from) else {
                continue;
            };
            // Anybody may have made a folder of this name, to read what is cached or to forge it.
            let metadata = folder.metadata()?;
            if metadata.uid() != account || metadata.mode() & 0o077 != 0 {
                continue;
            }
            let lock = open_in(&folder, "id", OFlags::RDWR | OFlags::CREATE)?;
            match lock.try_lock() {
                Ok(()) => return Ok(Self { id: read_or_make_id(&lock)?, folder, _lock: lock }),
                Err(fs::TryLockError::WouldBlock) => {}
                Err(fs::TryLockError::Error(error)) => return Err(error),
            }
        }
        Err(io::Error::other("every slot for a local cache is taken"))
    }
}

fn open_in(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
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
        for entry in Dir::read_from(&self.folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if let Some(key) = name.parse().ok().filter(|key: &ChunkKey| key.to_string() == name)
                && let Ok(file) = rustix::fs::statat(&self.folder, name, AtFlags::SYMLINK_NOFOLLOW)
            {
                found(key, file.st_size as u64);
            }
        }
        Ok(())
    }

    fn open(&self, key: ChunkKey) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(open_in(&self.folder, &key.to_string(), OFlags::RDONLY)?))
    }

    fn create(&self, key: ChunkKey) -> io::Result<Box<dyn Write + Send>> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
        Ok(Box::new(open_in(&self.folder, &key.to_string(), flags)?))
    }

    fn remove(&self, key: ChunkKey) -> io::Result<()> {
        match rustix::fs::unlinkat(&self.folder, key.to_string(), AtFlags::empty()) {
            Err(rustix::io::Errno::NOENT) => Ok(()),
            outcome => Ok(outcome?),
        }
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
        assert_eq!([0, 1, 2].map(|it| slot(it).join("id").exists()), [false, false, true]);
    }
}
