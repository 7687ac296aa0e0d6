//! The names of cached chunks.

use std::{fmt, num::ParseIntError, str::FromStr};

use aws_lc_rs::digest::{Context, SHA256};
use gridshift_grid::Input;
use serde::{Deserialize, Serialize};

/// Goes into every key. Change it with the layout of a record, so that old files are never asked for.
const RECORD_FORMAT: &str = "gridshift local cache 1\n";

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
    pub fn new(identity: &str) -> Self {
        let mut hash = Context::new(&SHA256);
        hash.update(RECORD_FORMAT.as_bytes());
        hash.update(identity.as_bytes());
        Self(first_bits(hash))
    }

    /// The key of the chunk `input`.
    pub fn chunk(self, input: &Input) -> ChunkKey {
        let mut hash = Context::new(&SHA256);
        hash.update(&self.0.to_le_bytes());
        for (&index, range) in input.index.iter().zip(&input.region.0) {
            hash.update([index, range.start, range.end].map(u64::to_le_bytes).as_flattened());
        }
        first_bits(hash).into()
    }
}

fn first_bits(hash: Context) -> u128 {
    u128::from_le_bytes(*hash.finish().as_ref().first_chunk().expect("a digest has 32 bytes"))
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
