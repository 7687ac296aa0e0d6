//! Writing a large file past the page cache, with `O_DIRECT` (journal 1504).
//!
//! A file that is synced at once gains nothing from the cache, and filling fresh pages of it takes as
//! long as compressing them did.

use std::{fs::File, io, os::unix::fs::FileExt};

use rustix::fs::{OFlags, fcntl_setfl};

/// Direct I/O takes whole blocks of this size, at aligned addresses.
const BLOCK_BYTES: usize = 4096;
/// A shorter write gains too little to pay for a second request to the disk.
const MIN_DIRECT_BYTES: usize = 1 << 20;

/// Whether [`write()`] would write most of `bytes` directly.
pub(super) fn suits(bytes: &[u8]) -> bool {
    bytes.len() >= MIN_DIRECT_BYTES && bytes.as_ptr().addr().is_multiple_of(BLOCK_BYTES)
}

/// Writes `bytes` at the start of `file`, which no other thread may use meanwhile. It does not sync.
pub(super) fn write(file: &File, bytes: &[u8]) -> io::Result<()> {
    let mut written = 0;
    if suits(bytes) && fcntl_setfl(file, OFlags::DIRECT).is_ok() {
        let blocks = bytes.as_chunks::<BLOCK_BYTES>().0.as_flattened();
        match file.write_all_at(blocks, 0) {
            Ok(()) => written = blocks.len(),
            // This file system needs larger blocks.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            Err(error) => return Err(error),
        }
        fcntl_setfl(file, OFlags::empty())?;
    }
    file.write_all_at(&bytes[written..], written as u64)
}

#[test]
fn a_file_gets_all_bytes_whatever_their_alignment() {
    let all: Vec<u8> = (0..2 * MIN_DIRECT_BYTES).map(|at| (at % 251) as u8).collect();
    let aligned = &all[all.as_ptr().align_offset(BLOCK_BYTES)..];
    for (start, surplus) in [(0, 0), (0, 1), (0, BLOCK_BYTES + 7), (8, 0)] {
        let bytes = &aligned[start..][..MIN_DIRECT_BYTES + surplus];
        let file = tempfile::NamedTempFile::new().unwrap();
        assert_eq!(suits(bytes), start == 0);
        write(file.as_file(), bytes).unwrap();
        assert!(std::fs::read(file.path()).unwrap() == bytes);
    }
}
