//! The attributes of a file that its version is made of.

use std::{fs::Metadata, os::unix::fs::MetadataExt};

use rustix::fs::{FileType, Statx, makedev};

/// What `stat` or `statx` says of a file. The times are seconds since 1970, and nanoseconds.
pub(super) struct Stamp {
    pub len: u64,
    pub inode: u64,
    pub device: u64,
    pub is_file: bool,
    pub modified: [i64; 2],
    pub changed: [i64; 2],
}

impl From<Metadata> for Stamp {
    fn from(file: Metadata) -> Self {
        Self {
            len: file.len(),
            inode: file.ino(),
            device: file.dev(),
            is_file: file.is_file(),
            modified: [file.mtime(), file.mtime_nsec()],
            changed: [file.ctime(), file.ctime_nsec()],
        }
    }
}

impl From<Statx> for Stamp {
    fn from(file: Statx) -> Self {
        let [modified, changed] =
            [file.stx_mtime, file.stx_ctime].map(|time| [time.tv_sec, time.tv_nsec.into()]);
        Self {
            len: file.stx_size,
            inode: file.stx_ino,
            device: makedev(file.stx_dev_major, file.stx_dev_minor),
            is_file: FileType::from_raw_mode(file.stx_mode.into()).is_file(),
            modified,
            changed,
        }
    }
}
