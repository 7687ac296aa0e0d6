//! Evicting from the result cache without its index. That takes no coordinator, so a cluster
//! recovers even if its volume is too full for a lease.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use super::{Evict, disk_bytes, sum_until};
use crate::cache::{CacheKey, is_result_file};

/// The result cache's folder, which holds a folder of files for each result. It may have been a
/// user's folder before, so only what has the cache's own names is deleted.
pub struct ResultCacheFolder(pub PathBuf);

impl ResultCacheFolder {
    fn results(&self) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
        entries(&self.0)
            .filter(|(path, found)| found.is_dir() && CacheKey::parse(name(path)).is_some())
    }
}

impl Evict for ResultCacheFolder {
    fn evictable_bytes(&self, enough_bytes: u64) -> u64 {
        let sizes = self.results().map(|(result, folder)| {
            let files = files_of(&result).map(|(_, file)| used_bytes(&file));
            used_bytes(&folder) + files.sum::<u64>()
        });
        sum_until(enough_bytes, sizes)
    }

    /// The results that were written first go first.
    fn evict(&self, bytes: u64) -> u64 {
        let mut results: Vec<_> = self.results().collect();
        results.sort_by_key(|(_, found)| (found.mtime(), found.mtime_nsec()));
        let freed = results.iter().map(|(result, folder)| {
            let removed = files_of(result).filter(|(file, _)| fs::remove_file(file).is_ok());
            let file_bytes: u64 = removed.map(|(_, file)| used_bytes(&file)).sum();
            file_bytes + fs::remove_dir(result).map_or(0, |()| used_bytes(folder))
        });
        sum_until(bytes, freed)
    }
}

/// The files in `result` that the cache has written.
fn files_of(result: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
    entries(result).filter(|(path, found)| found.is_file() && is_result_file(name(path)))
}

fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// What takes no block still takes an inode, which counts as a block.
fn used_bytes(found: &fs::Metadata) -> u64 {
    disk_bytes(512 * found.blocks())
}

/// What can be read of `folder`. Links are not followed.
fn entries(folder: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)))
}
