//! The caches under a scratch folder, as a node sees them that does not hold their indexes.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use gridshift_storage::{CacheRank, Evict, Volume, disk_bytes, sum_until};
use rustix::fs::OFlags;

use crate::{
    ChunkKey,
    disk::{ID_FILE, folder_prefix, list_chunks, open_in, open_private, remove_chunk},
};

/// Lets `volume` evict from every cache under `dir`, also if this node has no cache of its own.
pub fn add_caches_under(dir: &Path, volume: &Volume) {
    for rank in [CacheRank::Idle, CacheRank::Neighbour] {
        volume.add_cache(rank, CachesUnder { dir: dir.to_owned(), rank });
    }
}

/// Files are deleted in no order of merit. A live holder finds them lost, which is only a miss.
struct CachesUnder {
    dir: PathBuf,
    rank: CacheRank,
}

impl CachesUnder {
    fn folders(&self) -> impl Iterator<Item = File> {
        let prefix = folder_prefix();
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let slots =
            entries.filter(move |entry| entry.file_name().to_string_lossy().starts_with(&prefix));
        slots.filter_map(|slot| open_private(&slot.path())).filter(|folder| {
            let is_in_use = || {
                open_in(folder, ID_FILE, OFlags::RDWR).is_ok_and(|lock| lock.try_lock().is_err())
            };
            self.rank != CacheRank::Idle || !is_in_use()
        })
    }

    /// Offers chunks to `take` until it has taken `bytes`, and returns the space of those it took.
    fn take_chunks(&self, bytes: u64, take: impl Fn(&File, ChunkKey) -> bool) -> u64 {
        let mut taken_bytes = 0;
        for folder in self.folders() {
            let chunks = list_chunks(&folder).into_iter().flatten().map_while(Result::ok);
            let taken = chunks.filter(|&(key, _)| take(&folder, key));
            taken_bytes += sum_until(bytes - taken_bytes, taken.map(|(_, len)| disk_bytes(len)));
            if taken_bytes >= bytes {
                break;
            }
        }
        taken_bytes
    }
}

impl Evict for CachesUnder {
    fn evictable_bytes(&self, enough_bytes: u64) -> u64 {
        self.take_chunks(enough_bytes, |_, _| true)
    }

    fn evict(&self, bytes: u64) -> u64 {
        self.take_chunks(bytes, |folder, key| remove_chunk(folder, key).is_ok())
    }
}
