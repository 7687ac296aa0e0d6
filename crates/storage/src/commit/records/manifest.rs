//! The manifest: what one sub-shuffle read, counted and wrote.

use std::{iter::Sum, ops::AddAssign};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::envelope;
use crate::{CacheKey, VersionDigest};

/// The record whose creation commits a sub-shuffle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The sub-shuffle's index in the plan.
    pub sub_shuffle: u64,
    /// The sub-shuffle's label, such as "2019".
    pub label: String,
    /// The job that computed the sub-shuffle.
    pub job: u64,
    /// The job that has last given new names to the [references](Self::references).
    #[serde(skip)]
    pub renamed_by: Option<u64>,
    /// A random number by which a leader recognises its own manifest.
    pub write_id: u64,
    /// The sub-shuffle's element counts.
    pub counts: Counts,
    /// The number of valid input elements in each period.
    pub valid_by_period: Vec<u64>,
    /// The work that the sub-shuffle took.
    pub costs: Costs,
    /// A digest of the versions in which the input chunks were read.
    pub versions: VersionDigest,
    /// The cached results that it was derived from, if the digest has their hashes of partly filled inputs.
    #[serde(default)]
    pub hashed_with: Vec<CacheKey>,
    /// Whether absent input chunks, if there were any, were read as the fill value.
    #[serde(default)]
    pub may_have_filled: bool,
    /// The elements of the input chunks that were absent. It is recorded where those may have been counted as valid.
    #[serde(default)]
    pub absent_elements: Option<u64>,
    /// The input's values before any formula. 0.8.0 did not count them.
    #[serde(default)]
    pub stored: Option<StoredCounts>,
    /// A hash of all that decides the files and their keys, but for the inputs' versions. An update keeps
    /// the manifest for the sub-shuffle with the same recipe, and keeps none that lacks one.
    #[serde(default)]
    pub recipe: Option<u128>,
    /// Set if an update has kept the manifest.
    #[serde(default)]
    pub kept_from: Option<KeptFrom>,
    /// Every result file that the sub-shuffle wrote, but for its `references`.
    pub files: Vec<Staged>,
    /// The chunks of an Icechunk repository, which stay where they were written. The commit takes them
    /// out of `files`.
    #[serde(default)]
    pub references: Vec<Staged>,
}

/// The sub-shuffle that has computed the files of a kept [`Manifest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptFrom {
    pub(crate) revision: u32,
    pub(crate) sub_shuffle: u64,
}

impl KeptFrom {
    /// For a manifest of any files that the current revision has at their keys.
    pub const PUBLISHED: Self = Self { revision: 0, sub_shuffle: 0 };
}

impl Manifest {
    /// The most keys in [`Self::hashed_with`].
    pub const MAX_HASHED_WITH: usize = 8;

    /// The stored form: JSON under a checksum.
    pub fn encode(&self) -> Bytes {
        envelope::encode(self)
    }

    /// Reads the stored form, or says what is wrong with it.
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        envelope::decode(bytes)
    }

    /// The part of the manifest that the coordinator keeps.
    pub fn summary(&self) -> ManifestSummary {
        let &Self { sub_shuffle, job, write_id, counts, costs, versions, may_have_filled, .. } =
            self;
        ManifestSummary {
            sub_shuffle,
            job,
            write_id,
            counts,
            costs,
            versions,
            hashed_with: self.hashed_with.clone(),
            may_have_filled,
            absent_elements: self.absent_elements.unwrap_or(0),
            stored: self.stored,
            valid_by_period: self.valid_by_period.clone(),
        }
    }
}

/// The fields of a [`Manifest`] that a job's final report needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestSummary {
    /// The sub-shuffle's index in the plan.
    pub sub_shuffle: u64,
    /// The job that computed the sub-shuffle.
    pub job: u64,
    /// The random number by which a leader recognises its own manifest.
    pub write_id: u64,
    /// The sub-shuffle's element counts.
    pub counts: Counts,
    /// The number of valid input elements in each period.
    pub valid_by_period: Vec<u64>,
    /// The work that the sub-shuffle took.
    pub costs: Costs,
    /// A digest of the versions in which the input chunks were read.
    pub versions: VersionDigest,
    /// See [`Manifest::hashed_with`].
    pub hashed_with: Vec<CacheKey>,
    /// Whether absent input chunks, if there were any, were read as the fill value.
    pub may_have_filled: bool,
    /// See [`Manifest::absent_elements`]. 0 if they were not recorded.
    pub absent_elements: u64,
    /// See [`Manifest::stored`].
    pub stored: Option<StoredCounts>,
}

/// The values of a sub-shuffle's input as the source has them, each counted once (journal 3802).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCounts {
    /// The elements of the sub-shuffle's region. Each may be made from several values.
    pub elements: u64,
    /// The values that are not missing or NaN.
    pub valid: u64,
    /// The other values.
    pub missing: u64,
    /// The position of the region's first element, and where the missing values lie, if readers have looked.
    #[serde(default)]
    pub located: Option<(u64, super::missing_values::MissingValues)>,
}

/// The number of input elements, counted at each step of a sub-shuffle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// The elements that the plan selects.
    pub planned: u64,
    /// The elements that the readers counted.
    pub read: u64,
    /// The elements that the owners counted.
    pub received: u64,
    /// The elements that are not missing or NaN.
    pub valid: u64,
}

/// Saturates, since a forged manifest can hold any number.
impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.planned = self.planned.saturating_add(other.planned);
        self.read = self.read.saturating_add(other.read);
        self.received = self.received.saturating_add(other.received);
        self.valid = self.valid.saturating_add(other.valid);
    }
}

/// The work that went into a sub-shuffle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs {
    /// Input chunks read.
    pub input_chunks: u64,
    /// The decoded bytes of the input chunks that were read.
    pub bytes_read: u64,
    /// Bytes sent between readers and owners, in both directions.
    pub bytes_sent: u64,
    /// The part of `bytes_sent` that went back from owners to readers.
    #[serde(default)]
    pub feedback_bytes: u64,
    /// Bytes spilled to scratch disks.
    pub bytes_spilled: u64,
    /// Bytes written to DEST.
    pub bytes_written: u64,
}

impl Costs {
    /// By how much each figure exceeds that of `other`, or zero.
    #[must_use]
    pub fn beyond(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            input_chunks: operation(self.input_chunks, other.input_chunks),
            bytes_read: operation(self.bytes_read, other.bytes_read),
            bytes_sent: operation(self.bytes_sent, other.bytes_sent),
            feedback_bytes: operation(self.feedback_bytes, other.feedback_bytes),
            bytes_spilled: operation(self.bytes_spilled, other.bytes_spilled),
            bytes_written: operation(self.bytes_written, other.bytes_written),
        }
    }
}

/// Saturates, since a forged manifest can hold any number.
impl AddAssign for Costs {
    fn add_assign(&mut self, other: Self) {
        *self = self.combine(other, u64::saturating_add);
    }
}

impl Sum for Costs {
    fn sum<I: Iterator<Item = Self>>(costs: I) -> Self {
        costs.fold(Self::default(), |total, next| total.combine(next, u64::saturating_add))
    }
}

/// One file of a result, encoded and ready to be staged.
#[derive(Clone, Debug, PartialEq)]
pub struct ResultFile {
    /// The key that the file will be published at.
    pub key: String,
    /// The file's contents.
    pub bytes: Bytes,
    /// The XXH3 of `bytes`.
    pub checksum: u64,
}

impl ResultFile {
    /// Computes the checksum, so call it off the async threads when `bytes` is large.
    pub fn new(key: impl Into<String>, bytes: Bytes) -> Self {
        Self { key: key.into(), checksum: xxh3_64(&bytes), bytes }
    }
}

/// Describes a file that is durable in staging.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    /// The key that the file will be published at.
    pub key: String,
    /// The id of the writer that staged the file.
    pub writer: u64,
    /// The file's length in bytes.
    pub len: u64,
    /// The XXH3 hash of the file's contents.
    pub checksum: u64,
}

impl Staged {
    /// Whether only later stages of the job read the file. A complete result no longer has it.
    pub(crate) fn is_intermediate(&self) -> bool {
        self.key
            .strip_prefix(super::layout::INTERMEDIATES)
            .is_some_and(|rest| rest.starts_with('/'))
    }
}
