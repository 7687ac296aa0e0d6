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

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use object_store::{ObjectMeta, PutMode, path::Path};
use serde::{Deserialize, Serialize};

use super::{
    Destination,
    client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, each, found, place::RecordedUpload},
    pending::{SETTLE_POLL_INTERVAL, SETTLE_POLLS},
    records::{envelope, layout},
};
use crate::{Result, Upload};

/// The largest record that is read. It has room for a batch of deletes with the longest keys.
const MAX_RECORD_BYTES: u64 = 2 << 20;

/// How the name of a marker's guard begins. An aborted marker looks like a stalled one, so such a guard refuses
/// a file only while it is recent.
pub(super) const GUARD_PREFIX: &str = "markers-";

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
            let guarded = Box::pin(self.settle_record(record)).await?;
            all_guarded.get_or_insert_with(BTreeSet::new).extend(guarded);
        }
        Ok(all_guarded)
    }

    /// Settles the markers of another deleter's `record`, unless that deleter soon does.
    async fn settle_record(&self, record: Path) -> Result<BTreeSet<Path>> {
        for _ in 1..SETTLE_POLLS {
            tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
            if self.client.len(&record).await?.is_none() {
                return Ok(BTreeSet::new());
            }
        }
        let bytes = self.client.read(&record, MAX_RECORD_BYTES).await?.unwrap_or_default();
        let markers: Vec<SentMarker> = envelope::decode(&bytes).unwrap_or_default();
        let guarded = &self.guard_stalled(Some(&record), markers.clone()).await?;
        let is_ours_to_settle = self.client.is_recent(&record).await?;
        // An aborted marker looks like a stalled one, so its record goes first.
        self.client.forget_uploads(Some(record)).await?;
        if !is_ours_to_settle {
            return Ok(guarded.clone());
        }
        let ended = each(&markers, CONCURRENT_COMMIT_REQUESTS, |marker| async move {
            let key = self.final_key(&marker.key)?;
            let has_ended =
                !guarded.contains(&key) && self.is_too_late_to_abort(&key, marker).await?;
            Ok(has_ended.then(|| marker.clone()))
        });
        let begun_since = ended.await?.into_iter().flatten().collect();
        Ok(&self.guard_stalled(None, begun_since).await? | guarded)
    }

    /// Aborts `marker`, and returns whether its upload had ended by the first attempt.
    async fn is_too_late_to_abort(&self, key: &Path, marker: &SentMarker) -> Result<bool> {
        let (bucket, attempts) = (&self.client.bucket, AtomicUsize::new(0));
        let abort = || async {
            attempts.fetch_add(1, SeqCst);
            found(bucket.writes.abort(&bucket.key(key), &marker.upload).await)
        };
        let aborted = self.client.retry("abort an upload to", key, 0, abort).await?;
        Ok(aborted.is_none() && attempts.into_inner() == 1)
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

    /// Guards and returns the keys of those `markers` that keep stalling for a few seconds, unless they have a
    /// `record` that goes meanwhile.
    pub(super) async fn guard_stalled(
        &self,
        record: Option<&Path>,
        markers: Vec<SentMarker>,
    ) -> Result<BTreeSet<Path>> {
        let guards = each(&markers, CONCURRENT_COMMIT_REQUESTS, |marker| async move {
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
        let (keys, uploads): (BTreeSet<_>, Vec<_>) = guards.await?.into_iter().flatten().unzip();
        // Whoever has removed the record has settled its markers, and may have aborted them since. The
        // uploads of an old record may have been aborted by a lifecycle rule.
        if uploads.is_empty() {
            return Ok(keys);
        }
        if let Some(record) = record
            && !self.client.is_recent(record).await?
        {
            return Ok(BTreeSet::new());
        }
        let guard = layout::guards().join(format!("{GUARD_PREFIX}{:016x}", rand::random::<u64>()));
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
