//! A node's simulated local cache. Its files outlive the node, and it checks the budget.

use std::{
    collections::BTreeMap,
    io::{self, Cursor, ErrorKind, Write},
    sync::Arc,
};

use gridshift_local_cache::{CacheDisk, CacheFile, ChunkKey};
use parking_lot::Mutex;

use crate::{
    Promise,
    world::{
        World,
        condition::{Condition, Pid},
    },
};

/// The files of one cache, which a node's replacement may find again.
pub(crate) struct CacheFiles {
    id: u64,
    state: Mutex<CacheFilesState>,
}

#[derive(Default)]
struct CacheFilesState {
    files: BTreeMap<ChunkKey, Vec<u8>>,
    /// The bytes that were written to each file that has not been removed. Damage changes none.
    written_bytes: BTreeMap<ChunkKey, u64>,
    used_bytes: u64,
}

impl CacheFiles {
    pub fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, state: Mutex::default() })
    }
}

impl CacheFilesState {
    fn remove(&mut self, key: ChunkKey) {
        self.files.remove(&key);
        self.used_bytes -= self.written_bytes.remove(&key).unwrap_or(0);
    }
}

/// One process's access to its cache's files. It shares the faults of the node's scratch disk.
#[derive(Clone)]
pub(crate) struct SimCacheDisk {
    pub world: Arc<World>,
    pub pid: Pid,
    pub files: Arc<CacheFiles>,
}

struct SimCacheFile(SimCacheDisk, ChunkKey);

impl SimCacheDisk {
    fn fail_if(&self, condition: fn(Pid) -> Condition, kind: ErrorKind) -> io::Result<()> {
        if self.world.has(condition(self.pid)) { Err(kind.into()) } else { Ok(()) }
    }

    /// Loses the file `key`, cuts it short, flips a bit in it, or gives it another file's bytes.
    fn damage(&self, state: &mut CacheFilesState, key: ChunkKey) {
        let other = state.files.values().next().cloned().unwrap_or_default();
        let Some(file) = state.files.get_mut(&key).filter(|file| !file.is_empty()) else { return };
        let at = self.world.draw(0..file.len());
        match self.world.draw(0..4) {
            0 => file.truncate(at),
            1 => file[at] ^= 1 << self.world.draw(0..8),
            2 => *file = other,
            _ => return state.remove(key),
        }
        // A node that starts on this disk goes by the lengths that it finds.
        let len = file.len() as u64;
        if let Some(written) = state.written_bytes.get_mut(&key) {
            state.used_bytes -= written.saturating_sub(len);
            *written = len.min(*written);
        }
    }
}

impl CacheDisk for SimCacheDisk {
    fn id(&self) -> u64 {
        self.files.id
    }

    fn list(&self, found: &mut dyn FnMut(ChunkKey, u64)) -> io::Result<()> {
        self.fail_if(Condition::FailedDisk, ErrorKind::Other)?;
        let lengths: Vec<_> =
            self.files.state.lock().files.iter().map(|(&key, file)| (key, file.len())).collect();
        for (key, len) in lengths {
            found(key, len as u64);
        }
        Ok(())
    }

    fn open(&self, key: ChunkKey) -> io::Result<Box<dyn CacheFile>> {
        self.fail_if(Condition::FailedDisk, ErrorKind::Other)?;
        let (world, mut state) = (&self.world, self.files.state.lock());
        let decays = world.scenario.local_cache.is_some_and(|cache| cache.decays);
        if (decays || world.has(Condition::CorruptDisk(self.pid))) && world.one_in(4) {
            self.damage(&mut state, key);
        }
        Ok(Box::new(Cursor::new(state.files.get(&key).cloned().ok_or(ErrorKind::NotFound)?)))
    }

    fn create(&self, key: ChunkKey) -> io::Result<Box<dyn Write + Send>> {
        self.fail_if(Condition::FailedDisk, ErrorKind::Other)?;
        let mut state = self.files.state.lock();
        state.remove(key);
        state.files.insert(key, Vec::new());
        Ok(Box::new(SimCacheFile(self.clone(), key)))
    }

    fn remove(&self, key: ChunkKey) -> io::Result<()> {
        self.fail_if(Condition::FailedDisk, ErrorKind::Other)?;
        self.files.state.lock().remove(key);
        Ok(())
    }
}

impl Write for SimCacheFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self(disk, key) = self;
        disk.fail_if(Condition::FailedDisk, ErrorKind::Other)?;
        disk.fail_if(Condition::FullDisk, ErrorKind::StorageFull)?;
        let mut state = disk.files.state.lock();
        state.files.get_mut(key).ok_or(ErrorKind::NotFound)?.extend(bytes);
        *state.written_bytes.entry(*key).or_default() += bytes.len() as u64;
        state.used_bytes += bytes.len() as u64;
        let (used, budget) =
            (state.used_bytes, disk.world.scenario.local_cache.map_or(0, |cache| cache.bytes));
        if used > budget {
            disk.world.violate(Promise::Budgets, format!("{used} cached bytes pass {budget}"));
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
