//! How much may be read from DEST, and kept in memory.
//!
//! Whoever owns DEST can put anything there, with a valid checksum. So the limits come from the
//! job's plan, and never from DEST: a forged record costs a node no more than a true one (journal
//! 044).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Manifest;

/// The most jobs that may run in one user's DEST. Each leaves a record that later jobs look at.
pub(crate) const MAX_GENERATIONS: u32 = 4096;

/// The most names that one listing of a user's DEST looks at in vain.
pub(crate) const MAX_PASSED_NAMES: u64 = 250_000;

/// The longest key that S3 allows.
pub(crate) const MAX_KEY_BYTES: usize = 1024;

/// The most that a stored manifest takes for its fixed fields.
const MANIFEST_BASE_BYTES: u64 = 1830;
/// The most that a stored manifest takes for each period.
const MANIFEST_PERIOD_BYTES: u64 = 21;
/// The most that a stored manifest takes for each file, apart from its key, with its identity.
const MANIFEST_FILE_BYTES: u64 = 125;

/// Upper bounds on the manifests of one plan.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ManifestLimits {
    /// The number of sub-shuffles, each of which has one manifest.
    pub sub_shuffles: u64,
    /// The most files in one manifest.
    pub max_files: u64,
    /// The most periods in one manifest.
    pub max_periods: u64,
    /// The longest label of a sub-shuffle, as a JSON string.
    pub max_label_bytes: u64,
    /// The longest key of a file, as a JSON string.
    pub max_key_bytes: u64,
}

impl ManifestLimits {
    /// The most that one manifest takes as it is stored.
    pub fn max_manifest_bytes(&self) -> u64 {
        let file_bytes = self.max_key_bytes.saturating_add(MANIFEST_FILE_BYTES);
        let parts = [
            self.max_label_bytes,
            self.max_periods.saturating_mul(MANIFEST_PERIOD_BYTES),
            self.max_files.saturating_mul(file_bytes),
        ];
        parts.into_iter().fold(MANIFEST_BASE_BYTES, u64::saturating_add)
    }

    /// Whether a job with these limits could have written `manifest`.
    pub(crate) fn allow(&self, manifest: &Manifest) -> bool {
        let Manifest { sub_shuffle, label, valid_by_period, files, references, .. } = manifest;
        *sub_shuffle < self.sub_shuffles
            && label.len() as u64 <= self.max_label_bytes
            && valid_by_period.len() as u64 <= self.max_periods
            && manifest.hashed_with.len() <= Manifest::MAX_HASHED_WITH
            && (files.len() + references.len()) as u64 <= self.max_files
            && files
                .iter()
                .chain(references)
                .all(|file| file.key.len() as u64 <= self.max_key_bytes)
    }
}

/// Limits the stored size of the records that are in memory at one time. One that is larger than
/// the whole budget is let through alone.
#[derive(Debug)]
pub struct RecordBudget {
    capacity_bytes: u32,
    free_bytes: Semaphore,
}

impl RecordBudget {
    /// A budget for the DEST of a token's holder, or for all of their DESTs together.
    pub fn of_user() -> Arc<Self> {
        Self::new(1 << 20)
    }

    /// A budget for one of the operator's DESTs.
    pub(crate) fn of_operator() -> Arc<Self> {
        Self::new(64 << 20)
    }

    /// A budget of any size.
    pub fn new(capacity_bytes: u32) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, free_bytes: Semaphore::new(capacity_bytes as usize) })
    }

    /// Waits until there is room for a record of `bytes`.
    pub(crate) async fn reserve(&self, bytes: u64) -> SemaphorePermit<'_> {
        let permits = bytes.min(self.capacity_bytes.into()) as u32;
        self.free_bytes.acquire_many(permits).await.expect("the semaphore is never closed")
    }

    /// How many records of `bytes` fit at once.
    pub(crate) fn fits(&self, bytes: u64) -> usize {
        (u64::from(self.capacity_bytes) / bytes.max(1)).max(1) as usize
    }
}
