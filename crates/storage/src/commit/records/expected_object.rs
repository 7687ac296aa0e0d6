//! What is recorded of one document or coordinate of a result.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::MetadataFormat;

/// What one object of the result's metadata must hold.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum ExpectedObject {
    /// Exactly these bytes: the chunk of a coordinate.
    Bytes { len: u64, checksum: u64 },
    /// A document with this [`MetadataFormat::digest`]. It was `len` bytes long when it was
    /// written.
    Document { len: u64, digest: u64 },
    /// Gridshift 0.1.0 recorded only the key.
    Unrecorded,
}

impl ExpectedObject {
    pub fn of(key: &str, bytes: &[u8], format: &dyn MetadataFormat) -> Self {
        let len = bytes.len() as u64;
        match format.digest(key, bytes) {
            Some(digest) => Self::Document { len, digest },
            None => Self::Bytes { len, checksum: xxh3_64(bytes) },
        }
    }

    pub fn hash(self) -> u64 {
        match self {
            Self::Bytes { checksum: hash, .. } | Self::Document { digest: hash, .. } => hash,
            Self::Unrecorded => 0,
        }
    }
}
