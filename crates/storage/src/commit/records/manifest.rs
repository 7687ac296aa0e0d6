//! The manifest: what one sub-shuffle read, counted and wrote.

use std::ops::AddAssign;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::envelope;
use crate::VersionDigest;

/// The record whose creation commits a sub-shuffle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The sub-shuffle's index in the plan.
    pub sub_shuffle: u64,
    /// Its name for people: "2019".
    pub label: String,
    /// The job that computed it.
    pub job: u64,
    /// Unique to the leader's attempt, which knows its own manifest by it.
    pub write_id: u64,
    /// The account of its elements.
    pub counts: Counts,
    /// The valid ones among them, in each of its periods.
    pub valid_by_period: Vec<u64>,
    /// What it took.
    pub costs: Costs,
    /// The versions in which its input chunks were read.
    pub versions: VersionDigest,
    /// Every file of its share of the result.
    pub files: Vec<Staged>,
}

impl Manifest {
    /// The stored form: JSON under a checksum.
    pub fn encode(&self) -> Bytes {
        envelope::encode(self)
    }

    /// Reads the stored form, or says what is wrong with it.
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        envelope::decode(bytes)
    }

    /// What the coordinator keeps of it.
    pub(crate) fn summary(&self) -> ManifestSummary {
        let &Self { sub_shuffle, job, write_id, counts, costs, .. } = self;
        ManifestSummary {
            sub_shuffle,
            job,
            write_id,
            counts,
            costs,
            valid_by_period: self.valid_by_period.clone(),
        }
    }
}

/// The fields of a [`Manifest`] that a job's final report needs.
#[derive(Clone, Debug, PartialEq)]
pub struct ManifestSummary {
    /// The sub-shuffle's index in the plan.
    pub sub_shuffle: u64,
    /// The job that computed it.
    pub job: u64,
    /// Unique to the leader's attempt.
    pub write_id: u64,
    /// The account of its elements.
    pub counts: Counts,
    /// The valid ones among them, in each of its periods.
    pub valid_by_period: Vec<u64>,
    /// What it took.
    pub costs: Costs,
}

/// Elements, counted at each step of their way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// In the plan.
    pub planned: u64,
    /// At the readers.
    pub read: u64,
    /// At the owners.
    pub received: u64,
    /// Those that are not missing or NaN.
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
    /// Their decoded bytes.
    pub bytes_read: u64,
    /// From readers to owners.
    pub bytes_sent: u64,
    /// To scratch.
    pub bytes_spilled: u64,
    /// To DEST.
    pub bytes_written: u64,
}

/// Saturates, since a forged manifest can hold any number.
impl AddAssign for Costs {
    fn add_assign(&mut self, other: Self) {
        self.input_chunks = self.input_chunks.saturating_add(other.input_chunks);
        self.bytes_read = self.bytes_read.saturating_add(other.bytes_read);
        self.bytes_sent = self.bytes_sent.saturating_add(other.bytes_sent);
        self.bytes_spilled = self.bytes_spilled.saturating_add(other.bytes_spilled);
        self.bytes_written = self.bytes_written.saturating_add(other.bytes_written);
    }
}

/// A Zarr chunk or shard, encoded and ready to be staged.
#[derive(Clone, Debug, PartialEq)]
pub struct ResultFile {
    /// Its Zarr key.
    pub key: String,
    /// Its content.
    pub bytes: Bytes,
    /// The XXH3 of `bytes`.
    pub checksum: u64,
}

impl ResultFile {
    /// Computes the checksum, so call it off the async threads when `bytes` is large.
    pub fn new(key: impl Into<String>, bytes: Bytes) -> Self {
        // Of the two crates with this hash, this one picks its vectors at run time.
        Self { key: key.into(), checksum: XxHash3_64::oneshot(&bytes), bytes }
    }
}

/// The receipt for a file that is durable in staging.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    /// The Zarr key that it will be published at.
    pub key: String,
    /// Who staged it.
    pub writer: u64,
    /// Its length in bytes.
    pub len: u64,
    /// The XXH3 of its bytes.
    pub checksum: u64,
}
