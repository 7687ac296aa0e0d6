//! Which store a location lies in. Reads from one store compete for its bandwidth.

use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Location;

/// Names a bucket or a mounted file system. A wrong id changes only when and on which nodes jobs read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl StoreId {
    /// The store that `location` lies in. `None` for a synthetic source.
    ///
    /// For a path it asks only the kernel's mount table, so a file system that hangs does not hold it
    /// up. Without that table, all files are in one store.
    pub fn of(location: &Location) -> Option<Self> {
        let Some(path) = location.as_path() else {
            return location.in_bucket().map(|(bucket, _)| Self(xxh3_64(bucket.name.as_bytes())));
        };
        let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
        Some(Self(xxh3_64(mount_point(&mounts, path).as_bytes())))
    }
}

/// The innermost mount point above `path`, from a table in the format of `fstab(5)`.
fn mount_point<'a>(mounts: &'a str, path: &Path) -> &'a str {
    let points = mounts.lines().filter_map(|line| line.split(' ').nth(1));
    let above = points.filter(|point| path.starts_with(point.replace("\\040", " ")));
    above.max_by_key(|point| point.len()).unwrap_or("/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_belongs_to_the_innermost_mount_above_it() {
        let mounts = "a / ext4 rw\nb /mnt/era lustre ro\nc /mnt/era/old\\040tapes nfs ro\n";
        let point = |path: &str| mount_point(mounts, Path::new(path));
        assert_eq!(point("/mnt/era/t2m.zarr"), "/mnt/era");
        assert_eq!(point("/mnt/era/old tapes/t2m.zarr"), "/mnt/era/old\\040tapes");
        assert_eq!(point("/mnt/era5/t2m.zarr"), "/");
    }
}
