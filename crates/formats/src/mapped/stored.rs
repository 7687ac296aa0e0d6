//! The stored chunks behind a box: their one version, and reading them back from a fetch.

use gridshift_storage::Version;

use crate::FetchedChunk;

/// The fetched chunks of one box. `None` for an operand that is not fetched.
pub(super) type PackedChunks<'a> = Vec<Option<StoredChunks<'a>>>;

/// The length that stands for an absent chunk.
pub(super) const ABSENT: u64 = u64::MAX;

/// The fetched chunks of one operand that have not been decoded yet.
pub(super) struct StoredChunks<'a> {
    pub entries: &'a [[u8; 8]],
    bytes: &'a [u8],
}

impl<'a> StoredChunks<'a> {
    /// Takes the chunks of one operand, of up to `max_len` each, from the start of `packed`. `None` if
    /// they are damaged.
    pub fn parse(packed: &mut &'a [u8], max_len: usize) -> Option<Self> {
        let count = u64::from_le_bytes(*packed.split_off(..8)?.first_chunk()?) as usize;
        let entries = packed.split_off(..count.checked_mul(16)?)?.as_chunks().0;
        let lengths = entries.iter().skip(1).step_by(2).map(|len| u64::from_le_bytes(*len));
        let mut total = 0;
        for len in lengths.filter(|&len| len != ABSENT) {
            total += Some(len as usize).filter(|&len| len <= max_len)?;
        }
        Some(Self { entries, bytes: packed.split_off(..total)? })
    }
}

impl<'a> Iterator for StoredChunks<'a> {
    type Item = (FetchedChunk, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let [version, len] = self.entries.split_off(..2)?.first_chunk()?.map(u64::from_le_bytes);
        let len = (len != ABSENT).then_some(len as usize);
        Some((
            FetchedChunk::stored(Version(version), len),
            self.bytes.split_off(..len.unwrap_or(0))?,
        ))
    }
}

/// One version that changes with each of `versions`, and is recent if any of them is.
pub(super) fn combined(versions: impl IntoIterator<Item = Version>) -> Version {
    let versions: Vec<_> = versions.into_iter().collect();
    let all = Version::of(&Version::digest(&versions).to_le_bytes());
    if versions.iter().any(|version| version.is_recent()) { all.recent() } else { all }
}
