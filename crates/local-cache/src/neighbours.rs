//! The caches under a scratch folder, as a node sees them that does not hold their indexes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use gridshift_storage::{CacheRank, Evict, Volume, disk_bytes};
use rustix::fs::OFlags;

use crate::disk::{ID_FILE, folder_prefix, list_chunks, open_in, open_private, remove_chunk};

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

impl Evict for CachesUnder {
    fn evict(&self, bytes: u64) -> u64 {
        let (prefix, mut freed_bytes) = (folder_prefix(), 0);
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let slots =
            entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
        for folder in slots.filter_map(|slot| open_private(&slot.path())) {
            let is_in_use = || {
                open_in(&folder, ID_FILE, OFlags::RDWR).is_ok_and(|lock| lock.try_lock().is_err())
            };
            if self.rank == CacheRank::Idle && is_in_use() {
                continue;
            }
            for (key, len) in list_chunks(&folder).into_iter().flatten().map_while(Result::ok) {
                if remove_chunk(&folder, key).is_ok() {
                    freed_bytes += disk_bytes(len);
                }
                if freed_bytes >= bytes {
                    return freed_bytes;
                }
            }
        }
        freed_bytes
    }
}
