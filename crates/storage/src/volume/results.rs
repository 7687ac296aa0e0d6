//! Evicting from the result cache without its index. That takes no coordinator, so a cluster
//! recovers even if its volume is too full for a lease.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use super::Evict;

/// The result cache's folder, which holds a folder of files for each result.
pub struct ResultCacheFolder(pub PathBuf);

impl Evict for ResultCacheFolder {
    /// The results that were written first go first.
    fn evict(&self, bytes: u64) -> u64 {
        let mut results: Vec<_> = entries(&self.0).filter(|(_, found)| found.is_dir()).collect();
        results.sort_by_key(|(_, found)| (found.mtime(), found.mtime_nsec()));
        let mut freed_bytes = 0;
        for (result, folder) in results {
            if freed_bytes >= bytes {
                break;
            }
            let blocks: u64 = entries(&result).map(|(_, file)| file.blocks()).sum();
            if fs::remove_dir_all(result).is_ok() {
                freed_bytes += (512 * (blocks + folder.blocks())).max(1);
            }
        }
        freed_bytes
    }
}

/// What can be read of `folder`. Links are not followed.
fn entries(folder: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)))
}
