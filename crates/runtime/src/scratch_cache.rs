//! Files that borrow the scratch space which no owner has reserved (journal 102).
//!
//! **Invariant.** Spill never lacks space that a cache file holds: reserving it deletes such files
//! first. So does a volume that others have filled.

use std::{
    io::{self, ErrorKind},
    sync::{Arc, Weak},
};

use gridshift_storage::{BLOCK_BYTES, Evict};
use parking_lot::{Mutex, RwLock};

use crate::{Reservation, ScratchPool, SpillFile};

/// Cache files leave the scratch budget divided by this free, so that a node can take over a lost
/// owner's shards without deleting the blocks that it has kept for them.
const FREE_DIVISOR: u64 = 8;

/// All cache files of a node. Clones share them.
#[derive(Clone)]
pub struct ScratchCache(Arc<CacheState>);

struct CacheState {
    pool: ScratchPool,
    /// The space of all files together.
    held: Mutex<Reservation>,
    /// The files that have not been evicted, oldest first.
    files: Mutex<Vec<Weak<CacheFile>>>,
}

/// An append-only file that may be deleted at any time, after which all its methods fail.
pub struct CacheFile {
    cache: ScratchCache,
    /// `None` once the file is deleted. Reads and writes share the lock.
    file: RwLock<Option<Box<dyn SpillFile>>>,
    /// The file's length, and the space that is held for it.
    len_and_held_bytes: Mutex<(u64, u64)>,
}

impl ScratchCache {
    pub(crate) fn new(pool: ScratchPool) -> Self {
        let held = Mutex::new(pool.try_reserve(0, 0).expect("the pool is unused"));
        Self(Arc::new(CacheState { pool, held, files: Mutex::default() }))
    }

    /// Takes charge of an empty file from [`Host::cache_file`](crate::Host::cache_file).
    pub fn add(&self, file: Box<dyn SpillFile>) -> Arc<CacheFile> {
        let file = RwLock::new(Some(file));
        let file =
            Arc::new(CacheFile { cache: self.clone(), file, len_and_held_bytes: Mutex::default() });
        let mut files = self.0.files.lock();
        files.retain(|file| file.strong_count() > 0);
        files.push(Arc::downgrade(&file));
        file
    }

    /// The scratch space that spill can have: what is free, and what cache files hold.
    pub fn available_bytes(&self) -> u64 {
        let held = self.0.held.lock();
        self.0.pool.free() + held.bytes()
    }

    /// Reserves scratch space for spill, and deletes cache files if that takes it. This blocks.
    pub fn reserve_evicting(&self, bytes: u64) -> Option<Reservation> {
        while self.0.pool.free() < bytes && self.available_bytes() >= bytes {
            if self.evict_newest().is_none() {
                break;
            }
        }
        self.0.pool.try_reserve(bytes, 0)
    }

    /// Deletes the newest file, which stands for the least work, and returns the space that it held.
    fn evict_newest(&self) -> Option<u64> {
        let newest = self.0.files.lock().pop()?;
        Some(newest.upgrade().map_or(0, |file| file.delete()))
    }
}

impl Evict for ScratchCache {
    fn evictable_bytes(&self, _: u64) -> u64 {
        self.0.held.lock().bytes()
    }

    fn evict(&self, bytes: u64) -> u64 {
        let mut freed_bytes = 0;
        while freed_bytes < bytes
            && let Some(file_bytes) = self.evict_newest()
        {
            freed_bytes += file_bytes;
        }
        freed_bytes
    }
}

impl CacheFile {
    /// Writes `parts` one after another at the file's end, and returns their offset. This blocks.
    pub fn append(&self, parts: &[&[u8]]) -> io::Result<u64> {
        let file = self.file.read();
        let file = file.as_ref().ok_or(ErrorKind::NotFound)?;
        let start = self.grow(parts.iter().map(|part| part.len() as u64).sum())?;
        let mut offset = start;
        for part in parts.iter().filter(|part| !part.is_empty()) {
            file.write_at(offset, part)?;
            offset += part.len() as u64;
        }
        Ok(start)
    }

    /// Fills `into` with the bytes at `offset`. This blocks.
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.read().as_ref().ok_or(ErrorKind::NotFound)?.read_at(offset, into)
    }

    /// Reserves `bytes` more at the file's end, and returns their offset.
    fn grow(&self, bytes: u64) -> io::Result<u64> {
        let (len, held_bytes) = &mut *self.len_and_held_bytes.lock();
        let more_bytes = (*len + bytes).next_multiple_of(BLOCK_BYTES) - *held_bytes;
        let CacheState { pool, held, .. } = &*self.cache.0;
        let mut held = held.lock();
        let more = pool.try_reserve(more_bytes, pool.capacity() / FREE_DIVISOR);
        held.merge(more.ok_or(ErrorKind::StorageFull)?);
        *held_bytes += more_bytes;
        Ok(std::mem::replace(len, *len + bytes))
    }

    /// Deletes the file, and only then gives its space back. Returns how much that was.
    fn delete(&self) -> u64 {
        drop(self.file.write().take());
        let held_bytes = std::mem::take(&mut self.len_and_held_bytes.lock().1);
        let mut held = self.cache.0.held.lock();
        drop(held.split(held_bytes));
        held_bytes
    }
}

impl Drop for CacheFile {
    fn drop(&mut self) {
        self.delete();
    }
}

#[cfg(test)]
mod tests {
    use gridshift_storage::Purpose;

    use super::*;
    use crate::ScratchDir;

    const KIB: u64 = 1 << 10;

    #[tokio::test]
    async fn files_leave_some_space_free_and_give_theirs_up_newest_first() {
        let dir = tempfile::tempdir().unwrap();
        let scratch = ScratchDir::open(dir.path()).await.unwrap();
        let pool = ScratchPool::new(64 * KIB);
        let cache = ScratchCache::new(pool.clone());
        let files = [(); 2].map(|()| cache.add(scratch.file(Purpose::LocalCache).unwrap()));
        let exist = || files.each_ref().map(|file| file.read_at(0, &mut [0]).is_ok());
        for file in &files {
            assert_eq!(file.append(&[&vec![7; 28 << 10]]).unwrap(), 0);
        }
        assert_eq!(files[0].append(&[&[7]]).unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!((pool.free(), cache.available_bytes()), (8 * KIB, 64 * KIB));

        assert!(cache.reserve_evicting(65 * KIB).is_none());
        assert_eq!(exist(), [true, true], "nothing is deleted in vain");
        let spill = cache.reserve_evicting(9 * KIB).unwrap();
        assert_eq!(exist(), [true, false]);
        assert_eq!(cache.evict(1), 28 * KIB, "a full volume takes the rest");
        assert_eq!((exist(), pool.used()), ([false, false], spill.bytes()));
        assert_eq!(ScratchDir::reclaimable_bytes(dir.path()), 0);
    }
}
