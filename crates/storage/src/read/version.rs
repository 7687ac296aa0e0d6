//! Telling whether an input chunk is still the one that was read.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// One state of an input chunk: a hash of its `ETag`, or of its size and change time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// The version of a chunk that is not in the store.
    pub const ABSENT: Self = Self(0);

    /// The version of a chunk that the store describes by `identity`. Never [`Self::ABSENT`].
    pub fn of(identity: &[u8]) -> Self {
        Self(xxh3_64(identity).max(1))
    }

    /// A hash of many versions, in their order.
    pub fn digest(versions: &[Self]) -> u128 {
        let mut hash = Xxh3Default::new();
        for version in versions {
            hash.update(&version.0.to_le_bytes());
        }
        hash.digest128()
    }
}

/// A 32-byte digest of the versions of any number of input chunks, in their order (journal 044).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionDigest {
    /// The hash of all versions. It alone decides whether anything has changed.
    hash: u128,
    /// The sum of the versions, and their sum weighted by index. As in an error-correcting code,
    /// the two say which one has changed, if only one has.
    sums: (u64, u64),
}

impl VersionDigest {
    /// The digest of `versions`.
    pub fn of(versions: &[Version]) -> Self {
        let add = |(sum, weighted): (u64, u64), (index, version): (u64, &Version)| {
            (sum.wrapping_add(version.0), weighted.wrapping_add(version.0.wrapping_mul(index)))
        };
        Self { hash: Version::digest(versions), sums: (0..).zip(versions).fold((0, 0), add) }
    }

    /// The index of the one version that differs in `now`. `None` if none does, or several do.
    pub fn only_change(&self, now: &[Version]) -> Option<usize> {
        let sums = Self::of(now).sums;
        let (change, weighted) =
            (sums.0.wrapping_sub(self.sums.0), sums.1.wrapping_sub(self.sums.1));
        let mut indices = (0..now.len()).filter(|&it| change.wrapping_mul(it as u64) == weighted);
        indices.next().filter(|_| change != 0 && indices.next().is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_notices_any_change_and_locates_a_single_one() {
        let before: Vec<_> = (0..100_u8).map(|chunk| Version::of(&[chunk])).collect();
        let digest = VersionDigest::of(&before);
        assert_eq!(digest.only_change(&before), None);
        for index in 0..before.len() {
            let mut now = before.clone();
            now[index] = Version::ABSENT;
            assert_ne!(VersionDigest::of(&now), digest);
            assert_eq!(digest.only_change(&now), Some(index));

            now[(index + 7) % 100] = Version::of(b"another");
            assert_ne!(VersionDigest::of(&now), digest);
            assert_eq!(digest.only_change(&now), None);
        }
    }
}
