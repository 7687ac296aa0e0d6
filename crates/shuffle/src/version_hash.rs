//! The hash by which the readers and the leader agree on the versions of a tile's inputs.

use gridshift_storage::Version;

/// A hash of one input's number and version.
pub(crate) fn version_hash(input: u32, version: Version) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&version.0.to_le_bytes(), input.into())
}
