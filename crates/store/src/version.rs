//! Telling whether an input chunk is still the one that was read.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// One state of an input chunk: a hash of its `ETag`, or of its size and change time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// The chunk is not in the store.
    pub const ABSENT: Self = Self(0);

    /// The version of a chunk that the store describes by `identity`. Never [`Self::ABSENT`].
    pub fn of(identity: &[u8]) -> Self {
        Self(xxh3_64(identity).max(1))
    }

    /// A hash of many, in their order.
    pub(crate) fn digest(versions: &[Self]) -> u128 {
        let mut hash = Xxh3Default::new();
        for version in versions {
            hash.update(&version.0.to_le_bytes());
        }
        hash.digest128()
    }
}
