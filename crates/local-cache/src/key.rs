//! The names of cached chunks.

use std::{fmt, num::ParseIntError, ops::RangeInclusive, str::FromStr};

use gridshift_grid::Input;
use gridshift_storage::Sha256;
use serde::{Deserialize, Serialize};

/// Goes into every key. Change it with the layout of a record, so that old files are never asked for.
const RECORD_FORMAT: &str = "gridshift local cache 5\n";

/// Identifies one variable of one source, and makes the keys of its chunks.
///
/// Users choose their sources' names, so the hash is cryptographic. With a weaker one, a user could
/// name a source so that its keys were those of a source that only others may read.
#[derive(Clone, Copy)]
pub struct ArrayKey(u128);

/// Identifies one input chunk, in whichever version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkKey(pub(crate) [u64; 2]);

impl ArrayKey {
    /// The key of the array with this `identity`, which must include its location.
    pub fn new(identity: &[u8]) -> Self {
        let mut hash = Sha256::default();
        hash.update(RECORD_FORMAT.as_bytes());
        hash.update(identity);
        Self(hash.finish())
    }

    /// The key of the chunk `input`.
    pub fn chunk(self, input: &Input) -> ChunkKey {
        let mut hash = Sha256::default();
        hash.update(&self.0.to_le_bytes());
        // In a join the region has one more axis than the index, which tells the operands apart.
        let Input { index, region } = input;
        let ends = region.0.iter().flat_map(|range| [range.start, range.end]);
        for number in [index.len() as u64].into_iter().chain(index.iter().copied()).chain(ends) {
            hash.update(&number.to_le_bytes());
        }
        hash.finish().into()
    }
}

impl ChunkKey {
    /// The key of the same chunk, decoded in the way that `decoding` describes. It keeps its first half,
    /// so the chunk's home can be found, and asked for it, without opening the source.
    #[must_use]
    pub fn decoded_as(self, decoding: &[u8]) -> Self {
        let mut hash = Sha256::default();
        hash.update(self.0.map(u64::to_le_bytes).as_flattened());
        hash.update(decoding);
        Self([self.0[0], hash.finish() as u64])
    }

    /// The key of the bytes that were fetched for the `part` of this chunk. A holder of those does not
    /// count as holding the chunk.
    #[must_use]
    pub fn of_part(self, part: &[u8]) -> Self {
        let mut hash = Sha256::default();
        hash.update(b"part");
        hash.update(self.0.map(u64::to_le_bytes).as_flattened());
        hash.update(part);
        hash.finish().into()
    }

    /// The keys of this chunk, however it is decoded.
    pub(crate) fn in_any_decoding(self) -> RangeInclusive<Self> {
        Self([self.0[0], 0])..=Self([self.0[0], u64::MAX])
    }
}

impl From<u128> for ChunkKey {
    fn from(bits: u128) -> Self {
        Self([(bits >> 64) as u64, bits as u64])
    }
}

impl fmt::Display for ChunkKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.0[0], self.0[1])
    }
}

impl FromStr for ChunkKey {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self::from)
    }
}
