//! Noticing a [marker](super::removal) that S3 has begun to write, and has not (journal 2851).
//!
//! The marker replaces a file by its `ETag`, which a later file with the same bytes has too. So a deleter records
//! its markers before it completes them. One whose upload has ended, and whose file is still there, is stalling,
//! and its key is [guarded](super::guard).
//!
//! ```text
//!   a deleter   opens its markers ► records them ► settles the records of others ► completes ► removes its record
//! ```
//!
//! Of two deleters, at least one sees the other's record (journal 3005).
//!
//! **Invariant.** A record stays until each of its markers is known to be aborted, has arrived, or has a guard.
//! No request tells a stalled marker from one that somebody else has aborted, so that one gets a guard too
//! (journal 3822).
//!
//! Whoever knows that a marker can never arrive writes a *receipt*. Removing the record would not say so for good:
//! a late request can bring it back, and another deleter may have written a guard meanwhile (journal 3924).

use std::collections::BTreeSet;

use object_store::{ObjectMeta, PutMode, path::Path};
use serde::{Deserialize, Serialize};

use super::{
    Destination,
    client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, each, place::RecordedUpload},
    pending::{SETTLE_POLL_INTERVAL, SETTLE_POLLS},
    records::{envelope, layout},
};
use crate::{Result, Upload};

/// The largest record that is read. It has room for a batch of deletes with the longest keys.
const MAX_RECORD_BYTES: u64 = 2 << 20;

/// The upload of a marker, and the file that it is to replace.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SentMarker {
    key: String,
    upload: String,
    e_tag: String,
}

impl SentMarker {
    /// `None` if no later result could have the file that the marker replaces.
    pub fn new(key: &Path, (upload, mode): &(Upload, PutMode)) -> Option<Self> {
        let PutMode::Update(version) = mode else { return None };
        let marker =
            Self { key: key.to_string(), upload: upload.id.clone(), e_tag: version.e_tag.clone()? };
        (!key.prefix_matches(&layout::bookkeeping())).then_some(marker)
    }
}

fn records_of(claim: u64) -> Path {
    layout::home(claim).join("markers")
}

impl Destination {
    /// Records that `markers` may be completed under `claim`. Returns the record's key, if there are any.
    pub(super) async fn record_markers(
        &self,
        claim: Option<u64>,
        markers: &[SentMarker],
    ) -> Result<Option<Path>> {
        let Some(claim) = claim.filter(|_| !markers.is_empty() && self.client.records_uploads())
        else {
            return Ok(None);
        };
        let record = records_of(claim).join(format!("{:016x}", rand::random::<u64>()));
        self.client.write(&record, envelope::encode(&markers)).await.map(|()| Some(record))
    }

    /// Makes sure that no marker which other deleters have recorded under `claim` can arrive, or guards its key.
    /// Returns the keys that it has guarded, or `None` if there is no record but `own`.
    pub(super) async fn settle_markers(
        &self,
        claim: u64,
        own: Option<&Path>,
    ) -> Result<Option<BTreeSet<Path>>> {
        let mut all_guarded = None;
        for record in self.records_of_others(claim, own).await? {
            let guarded = Box::pin(self.settle_record(claim, record)).await?;
            all_guarded.get_or_insert_with(BTreeSet::new).extend(guarded);
        }
        Ok(all_guarded)
    }

    /// Settles the markers of another deleter's `record`, unless that deleter soon does.
    async fn settle_record(&self, claim: u64, record: Path) -> Result<BTreeSet<Path>> {
        for _ in 1..SETTLE_POLLS {
            tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
            if self.client.len(&record).await?.is_none() {
                return Ok(BTreeSet::new());
            }
        }
        let bytes = self.client.read(&record, MAX_RECORD_BYTES).await?.unwrap_or_default();
        let markers: Vec<SentMarker> = envelope::decode(&bytes).unwrap_or_default();
        let revoked = each(&markers, CONCURRENT_COMMIT_REQUESTS, |marker| async move {
            self.client.abort_one(&self.final_key(&marker.key)?, &marker.upload).await
        });
        let (mut harmless, mut doubtful) = (Vec::new(), Vec::new());
        for (marker, is_revoked) in markers.iter().zip(revoked.await?) {
            if is_revoked { &mut harmless } else { &mut doubtful }.push(marker.clone());
        }
        self.close_record(claim, record, &harmless, &doubtful).await
    }

    /// Removes a `record` under `claim`, whose `harmless` markers can never arrive. Guards and returns the keys
    /// of the `doubtful` ones that stall.
    pub(super) async fn close_record(
        &self,
        claim: u64,
        record: Path,
        harmless: &[SentMarker],
        doubtful: &[SentMarker],
    ) -> Result<BTreeSet<Path>> {
        // Once the deletion has ended without a guard, nobody would read a receipt or remove it.
        if !harmless.is_empty()
            && (self.claim_id().await? == Some(claim) || self.has_guards().await?)
        {
            let uploads: Vec<_> = harmless.iter().map(|marker| &marker.upload).collect();
            let receipt = layout::receipts().join(format!("{:016x}", rand::random::<u64>()));
            self.client.write(&receipt, envelope::encode(&uploads)).await?;
        }
        let guarded = Box::pin(self.guard_stalled(claim, &record, doubtful)).await?;
        self.client.forget_uploads(Some(record)).await.map(|()| guarded)
    }

    /// Those `uploads` that no receipt names.
    pub(super) async fn without_receipt(
        &self,
        mut uploads: Vec<(Path, RecordedUpload)>,
    ) -> Result<Vec<(Path, RecordedUpload)>> {
        if uploads.is_empty() {
            return Ok(uploads);
        }
        for receipt in self.client.first_keys(&layout::receipts(), DELETE_BATCH, |_| true).await? {
            let bytes = self.client.read(&receipt, MAX_RECORD_BYTES).await?.unwrap_or_default();
            let harmless: BTreeSet<String> = envelope::decode(&bytes).unwrap_or_default();
            uploads.retain(|(_, RecordedUpload(_, id, _))| !harmless.contains(id));
        }
        Ok(uploads)
    }

    /// The records of markers under `claim`, but for `own`.
    pub(super) async fn records_of_others(
        &self,
        claim: u64,
        own: Option<&Path>,
    ) -> Result<Vec<Path>> {
        if !self.client.records_uploads() {
            return Ok(Vec::new());
        }
        self.client.first_keys(&records_of(claim), DELETE_BATCH, |key| Some(key) != own).await
    }

    /// Guards and returns the keys of those `markers` that keep stalling for a few seconds, unless their
    /// `record` or its `claim` goes meanwhile.
    async fn guard_stalled(
        &self,
        claim: u64,
        record: &Path,
        markers: &[SentMarker],
    ) -> Result<BTreeSet<Path>> {
        let guards = each(markers, CONCURRENT_COMMIT_REQUESTS, |marker| async move {
            let key = self.final_key(&marker.key)?;
            for _ in 1..SETTLE_POLLS {
                if self.awaiting(&key, marker).await?.is_none() {
                    return Ok(None);
                }
                tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
            }
            let Some(seen) = self.awaiting(&key, marker).await? else { return Ok(None) };
            let Some(checksum) = self.client.checksum_of_version(&key, &seen).await? else {
                return Ok(None);
            };
            let upload = RecordedUpload(marker.key.clone(), marker.upload.clone(), Some(checksum));
            Ok(Some((key, upload)))
        });
        let stalled = self.without_receipt(guards.await?.into_iter().flatten().collect()).await?;
        let (keys, uploads): (BTreeSet<_>, Vec<_>) = stalled.into_iter().unzip();
        // Whoever has removed the record has settled its markers, and whoever has removed the claim has settled
        // all that were sent. A record that has come since then seems to await the next result's files.
        if uploads.is_empty()
            || self.client.len(record).await?.is_none()
            || self.claim_id().await? != Some(claim)
        {
            return Ok(BTreeSet::new());
        }
        let guard = layout::guards().join(format!("markers-{:016x}", rand::random::<u64>()));
        self.client.write(&guard, envelope::encode(&uploads)).await.map(|()| keys)
    }

    /// The file at `key` that `marker` is to replace, if it has outlasted the marker's upload.
    async fn awaiting(&self, key: &Path, marker: &SentMarker) -> Result<Option<ObjectMeta>> {
        if self.client.open_uploads(key).await?.contains(&marker.upload) {
            return Ok(None);
        }
        let seen = self.client.describe(key).await?.map(|(seen, _)| seen);
        Ok(seen.filter(|seen| seen.e_tag.as_ref() == Some(&marker.e_tag)))
    }
}
