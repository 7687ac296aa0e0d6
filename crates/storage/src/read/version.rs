//! Telling whether an input chunk is still the one that was read.

use serde::{Deserialize, Serialize};

use crate::{RecentSince, Sha256};

/// The bit that is set in the version of a recent file.
const RECENT: u64 = 1 << 63;

/// One state of an input chunk: a hash of its `ETag`, or of its size and change time.
///
/// That is not enough for a [recent](Self::is_recent) file. When one is read, its version also takes
/// in a hash of its stored bytes.
///
/// Manifests store versions. If they are made differently, raise [`ANSWERS_VERSION`](crate::ANSWERS_VERSION).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// The version of a chunk that is not in the store.
    pub const ABSENT: Self = Self(0);

    /// The version of a chunk that the store describes by `identity`. Never [`Self::ABSENT`].
    pub fn of(identity: &[u8]) -> Self {
        Self((Sha256::of(identity) as u64 >> 1).max(1))
    }

    /// Whether the chunk is in a file that changed too recently for its timestamp to be trusted.
    pub fn is_recent(self) -> bool {
        self.0 & RECENT != 0
    }

    /// The same version, marked as that of a recent file.
    #[must_use]
    pub fn recent(self) -> Self {
        Self(self.0 | RECENT)
    }

    /// The version of a recent file that was listed as `self`, and whose bytes have this `hash`.
    #[must_use]
    pub fn with_content(self, hash: u64) -> Self {
        Self::of([self.0, hash].map(u64::to_le_bytes).as_flattened()).recent()
    }

    /// A hash of many versions, in their order.
    pub fn digest(versions: &[Self]) -> u128 {
        let mut hasher = Sha256::default();
        for version in versions {
            hasher.update(&version.0.to_le_bytes());
        }
        hasher.finish()
    }
}

/// A small digest of the versions of any number of input chunks, in their order (journal 044).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionDigest {
    /// The hash of all versions. It alone decides whether anything has changed.
    hash: u128,
    /// The sum of the versions, and their sum weighted by index. As in an error-correcting code,
    /// the two say which one has changed, if only one has.
    sums: (u64, u64),
    /// Set if some inputs were recent files. Only versions that are taken in the same way can match.
    #[serde(default)]
    pub recent: Option<RecentInputs>,
    /// Set if some inputs were partly filled, so that an append may have rewritten them since.
    #[serde(default)]
    pub partly_filled: Option<PartlyFilled>,
}

/// What tells an append from a correction, if a [`VersionDigest`] no longer matches (journal 720).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartlyFilled {
    /// The [`Version::digest`] of all inputs, in which the partly filled ones count as absent.
    pub other_versions: u128,
    /// A hash of the elements that were used of the partly filled inputs.
    pub elements: u64,
}

/// Which inputs of a [`VersionDigest`] have their contents in their versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentInputs {
    /// Inputs are recent if their files have this change time or a later one.
    pub since: RecentSince,
    /// The number of recent inputs.
    pub count: u32,
}

impl VersionDigest {
    /// The digest of `versions`, which were taken with files counting as recent `since` then.
    pub fn of(versions: &[Version], since: RecentSince) -> Self {
        let count = versions.iter().filter(|version| version.is_recent()).count() as u32;
        let recent = (count > 0).then_some(RecentInputs { since, count });
        let (hash, sums) = (Version::digest(versions), Self::sums(versions));
        Self { hash, sums, recent, partly_filled: None }
    }

    /// The same digest, with what is known of its `partly_filled` inputs.
    #[must_use]
    pub fn with_partly_filled(self, partly_filled: Option<PartlyFilled>) -> Self {
        Self { partly_filled, ..self }
    }

    /// How a `later` attempt must take versions that are to match these.
    pub fn checked_in(&self, later: RecentSince) -> RecentSince {
        let since = self.recent.map_or(RecentSince::NEVER, |recent| recent.since);
        since.checked_in(later)
    }

    /// Whether this is the digest of `versions`.
    pub fn matches(&self, versions: &[Version]) -> bool {
        self.hash == Version::digest(versions)
    }

    fn sums(versions: &[Version]) -> (u64, u64) {
        let add = |(sum, weighted): (u64, u64), (index, version): (u64, &Version)| {
            (sum.wrapping_add(version.0), weighted.wrapping_add(version.0.wrapping_mul(index)))
        };
        (0..).zip(versions).fold((0, 0), add)
    }

    /// The index of the one version that differs in `now`. `None` if none does, or several do.
    pub fn only_change(&self, now: &[Version]) -> Option<usize> {
        let sums = Self::sums(now);
        let (change, weighted) =
            (sums.0.wrapping_sub(self.sums.0), sums.1.wrapping_sub(self.sums.1));
        let mut indices =
            (0..now.len()).filter(|&index| change.wrapping_mul(index as u64) == weighted);
        indices.next().filter(|_| change != 0 && indices.next().is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_notices_any_change_and_locates_a_single_one() {
        let before: Vec<_> = (0..100_u8).map(|chunk| Version::of(&[chunk])).collect();
        let digest = VersionDigest::of(&before, RecentSince::NEVER);
        assert_eq!(digest.only_change(&before), None);
        for index in 0..before.len() {
            let mut now = before.clone();
            now[index] = Version::ABSENT;
            assert!(!digest.matches(&now));
            assert_eq!(digest.only_change(&now), Some(index));

            now[(index + 7) % 100] = Version::of(b"another");
            assert!(!digest.matches(&now));
            assert_eq!(digest.only_change(&now), None);
        }
    }
}
