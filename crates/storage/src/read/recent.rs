//! Files that changed too recently for their timestamps to be trusted (journal 074).
//!
//! A file gets its new change time when a `write` begins, or when a clean page of a memory map is
//! first stored to. Its bytes can go on changing after that under the same timestamp. Git calls such
//! files [racily clean](https://git-scm.com/docs/racy-git), and compares their contents. So do we:
//! the [`Version`](crate::Version) of a recent file includes a hash of the bytes that were read.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use crate::{Location, Sha256, panics, retry::look_at};

/// How long a kernel is taken to leave a page dirty at most. Linux's default is 35 s, but machines
/// are often tuned to many minutes.
const MAX_DIRTY_TIME: Duration = Duration::from_hours(1);
/// The slowest that one `write` call is taken to be. A larger file therefore settles later.
const MIN_WRITE_BYTES_PER_S: u64 = 8 << 20;
/// Bytes that are only hashed are read in pieces of this size.
const HASH_BUFFER_BYTES: u64 = 64 << 10;
/// The types of two file systems, as `statfs(2)` lists them.
const TMPFS_MAGIC: i128 = 0x0102_1994;
pub(crate) const OVERLAYFS_MAGIC: i128 = 0x794c_7630;

/// What [`RecentSince::follow_clock_of`] has last found.
static FILE_CLOCK_LAG_S: AtomicU64 = AtomicU64::new(0);

/// The change time from which files count as recent.
///
/// The coordinator fixes it for each attempt. So all readers and leaders agree on which files are
/// recent, whatever their own clocks say and however long the attempt takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentSince {
    /// The earliest change time of a recent file, in nanoseconds since 1970.
    since_ns: i64,
    /// Files with an earlier change time are at rest by now. It is later than `since_ns` while an
    /// earlier attempt's result is being checked.
    settled_ns: i64,
}

impl RecentSince {
    /// No file is recent.
    pub const NEVER: Self = Self { since_ns: i64::MAX, settled_ns: i64::MAX };

    /// Files are recent unless they have by now been unchanged for `settle_time`.
    pub fn ago(settle_time: Duration) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let now = now.saturating_sub(Duration::from_secs(FILE_CLOCK_LAG_S.load(Ordering::Relaxed)));
        let since_ns = i64::try_from(now.saturating_sub(settle_time).as_nanos()).unwrap_or(0);
        Self { since_ns, settled_ns: since_ns }
    }

    /// Finds by how much the clock that stamps the files in `folder` is behind that of this process.
    /// [`Self::ago`] then goes by the earlier of the two (journal 2705).
    pub async fn follow_clock_of(folder: &Location) {
        let Some(path) = folder.as_path().map(ToOwned::to_owned) else { return };
        let probe = move || {
            let before = SystemTime::now();
            #[expect(clippy::disallowed_methods, reason = "the file stays empty")]
            let stamped = tempfile::tempfile_in(path)?.metadata()?.modified()?;
            io::Result::Ok(before.duration_since(stamped).unwrap_or_default())
        };
        if let Ok(Ok(Ok(lag))) = look_at(folder, panics::spawn_blocking(probe)).await {
            FILE_CLOCK_LAG_S.store(lag.as_secs(), Ordering::Relaxed);
        }
    }

    /// For reading the same files as recent again, in a `later` attempt.
    #[must_use]
    pub fn checked_in(self, later: Self) -> Self {
        Self { settled_ns: later.settled_ns, ..self }
    }

    pub(super) fn includes(self, file: &Stamp) -> bool {
        self.includes_time(write_end_ns(file))
    }

    /// Whether bytes are recent that may have changed until `end_ns`, in nanoseconds since 1970.
    pub(super) fn includes_time(self, end_ns: i64) -> bool {
        self.since_ns != Self::NEVER.since_ns && end_ns >= self.since_ns
    }

    /// Whether `file` is at rest, but may still have dirty pages.
    pub(super) fn has_just_settled(self, file: &Stamp) -> bool {
        let earliest = self.settled_ns.saturating_sub(MAX_DIRTY_TIME.as_nanos() as i64);
        (earliest..self.settled_ns).contains(&write_end_ns(file))
    }
}

/// Knows the file systems whose files are always recent: `tmpfs` and `overlayfs`. Their pages cannot be
/// [written back](write_back), so a memory map can change a file for ever under one timestamp.
#[derive(Clone, Default)]
pub(super) struct UnsettledDevices(Arc<Mutex<BTreeMap<u64, bool>>>);

impl UnsettledDevices {
    /// Whether `file` lies on one. `open` opens it, if it is the first file of its device.
    pub fn hold(&self, file: &Stamp, open: impl FnOnce() -> io::Result<File>) -> io::Result<bool> {
        let devices = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Linux gives a file system without a disk of its own the major number 0.
        if !cfg!(target_os = "linux") || rustix::fs::major(file.device as _) != 0 || !file.is_file {
            return Ok(false);
        }
        if let Some(&known) = devices().get(&file.device) {
            return Ok(known);
        }
        let kind = rustix::fs::fstatfs(open()?)?.f_type;
        let is_unsettled = [TMPFS_MAGIC, OVERLAYFS_MAGIC].contains(&i128::from(kind));
        devices().insert(file.device, is_unsettled);
        Ok(is_unsettled)
    }
}

/// When a `write` of the whole `file` would have ended, had it begun at the file's change time.
fn write_end_ns(file: &Stamp) -> i64 {
    let end_s = file.changed[0].saturating_add_unsigned(file.len / MIN_WRITE_BYTES_PER_S);
    end_s.saturating_mul(1_000_000_000).saturating_add(file.changed[1])
}

/// Writes back this machine's dirty pages of `file`. The kernel then write-protects them in every
/// memory map, so the next store gives the file a new change time. A clean file costs no I/O.
///
/// `fdatasync` would do too, but it flushes the disk's cache even for a clean file.
#[cfg(target_os = "linux")]
pub(super) fn write_back(file: &File) {
    use std::os::fd::AsRawFd;
    // On ext4 and Btrfs this takes the inode's lock, and so waits for a `write` that is still going on,
    // as any read does on XFS (journal 2705).
    rustix::fs::seek(file, rustix::fs::SeekFrom::Data(0)).ok();
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    #[allow(unsafe_code)]
    // SAFETY: the call takes plain integers, and `file` keeps the descriptor open.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), 0, 0, flags);
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn write_back(file: &File) {
    file.sync_data().ok();
}

/// The hash of the bytes `range` of `file`. Those from `offset` on have been `read` already, and are
/// not read again: the hash must be of the very bytes that are used.
pub(super) fn content_hash(
    file: &File,
    range: Range<u64>,
    offset: u64,
    read: &[u8],
) -> io::Result<u64> {
    let mut hash = Sha256::default();
    hash_range(file, range.start..offset, &mut hash)?;
    hash.update(read);
    hash_range(file, offset + read.len() as u64..range.end, &mut hash)?;
    Ok(hash.finish() as u64)
}

fn hash_range(file: &File, range: Range<u64>, hash: &mut Sha256) -> io::Result<()> {
    let mut buffer = vec![0; (range.end - range.start).min(HASH_BUFFER_BYTES) as usize];
    for start in range.clone().step_by(HASH_BUFFER_BYTES as usize) {
        let piece = &mut buffer[..(range.end - start).min(HASH_BUFFER_BYTES) as usize];
        file.read_exact_at(piece, start)?;
        crate::watch::pulse();
        hash.update(piece);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_file_settles_later_than_a_small_one() {
        let file = tempfile::tempfile().unwrap();
        let in_a_minute = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_mins(1);
        let since_ns = in_a_minute.as_nanos() as i64;
        let since = RecentSince { since_ns, settled_ns: since_ns };
        assert!(!since.includes(&file.metadata().unwrap().into()));
        file.set_len(1 << 30).unwrap();
        assert!(since.includes(&file.metadata().unwrap().into()));
    }
}
