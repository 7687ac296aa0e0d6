//! Removing a result's files so that no request of the removal, and none that publishes them, can have
//! an effect afterwards (journal 1000).
//!
//! ```text
//!   looks at each key and its open uploads ► checks the tombstone ► revokes those uploads
//!                                                      ► deletes the version that it saw ► looks again
//! ```
//!
//! On S3 a later object with the same bytes has the same `ETag`. So there the file is first replaced by
//! a *marker* with random bytes, and the delete names the marker's `ETag`. The marker arrives by an upload,
//! which succeeds once at most, and which any other deleter revokes. On Azure a marker is how the
//! uploads to its key are revoked. At a [guarded](super::guard) key the marker stays.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use object_store::{Error as StoreError, ObjectMeta, PutMode, UpdateVersion, path::Path};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Destination,
    client::{
        CONCURRENT_COMMIT_REQUESTS, each, found, if_applied,
        place::{replacing, version_of},
    },
    ownership::{Expected, Found, Target, new_marker},
    probe::probe_key,
    records::layout,
    stalled_markers::SentMarker,
};
use crate::{
    Error, Result, Upload, UploadKind,
    error::{StoreErrorKind, needs_new_upload},
    fs::{CONCURRENT_DELETES, Trash},
};

/// How often a key is looked at, if other processes keep writing there.
const MAX_ROUNDS: usize = 16;
/// The longest pause of a deleter whose markers another has aborted.
const MAX_BACKOFF_MS: u64 = 2000;
/// How often a store must ignore the condition of a delete before that is believed.
const PROBES: usize = 4;

/// The [stage](removal_stage) of all files that no reader needs to open the result.
const LAST_STAGE: usize = usize::MAX;

/// When `target` is removed. Documents go from the root down, and before all other files, so that no reader
/// opens a group or an array with holes in it. The removals of one stage are independent.
pub(super) fn removal_stage((key, expected): &Target<'_>) -> usize {
    match expected {
        Expected::File { .. } => LAST_STAGE,
        _ if key.prefix_matches(&layout::bookkeeping()) => LAST_STAGE,
        _ => key.parts().count(),
    }
}

/// How the deletes of one deletion are sent to a bucket.
#[derive(Clone, Copy)]
pub(super) enum Deletes<'a> {
    ByVersion,
    /// The store ignores a delete's condition. The flag is set once a delete has failed, since the store
    /// may still carry that one out.
    ByName(&'a AtomicBool),
}

/// What one look at a key has shown to be done.
#[derive(Default)]
struct Removal {
    /// The uploads to abort.
    uploads: Vec<String>,
    /// The marker that is to be completed and then deleted, and what it replaces.
    marker: Option<(Upload, PutMode)>,
    /// The marker's record, if it replaces a file whose version can come again.
    sent: Option<SentMarker>,
    /// Whether the marker stays.
    is_guarded: bool,
    /// The object that is deleted as it is.
    version: Option<UpdateVersion>,
    /// Whether the key changed during the look.
    is_outdated: bool,
    /// Whether the key holds a file that stays.
    is_foreign: bool,
}

/// What has become of a file that was to be removed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Gone,
    /// The key must be looked at again.
    Unknown,
    /// The same, and this deleter has aborted its marker's upload.
    Revoked,
    /// The same, and the marker's upload had ended when the store refused its only completion.
    Refused,
    /// The same, and the store may still write the marker.
    InDoubt,
}

impl Removal {
    fn is_empty(&self) -> bool {
        self.uploads.is_empty()
            && self.marker.is_none()
            && self.version.is_none()
            && !self.is_outdated
    }
}

impl Destination {
    /// Removes those of `targets` that are the result's, on a file system. Returns the keys that hold
    /// other files.
    pub(super) async fn remove_files(
        &self,
        trash: &Arc<Trash>,
        targets: &[Target<'_>],
    ) -> Result<Vec<Path>> {
        let removals = each(targets, CONCURRENT_DELETES, |(key, expected)| async {
            let mut e_tag = None;
            if !matches!(expected, Expected::Anything) {
                let (trash, name) = (Arc::clone(trash), key.clone());
                let seen =
                    self.client.blocking("delete", key, move || trash.describe(name)).await?;
                let Some(seen) = seen else { return Ok(None) };
                let found = self.compare(key, seen, None, *expected).await?;
                let Some(Found::Own(seen) | Found::Blank(seen) | Found::Marker(seen)) = found
                else {
                    return Ok(Some(key.clone()));
                };
                e_tag = seen.e_tag;
            }
            let (trash, name) = (Arc::clone(trash), key.to_string());
            let remove = move || trash.remove(&name, e_tag.as_deref());
            self.client.blocking("delete", key, remove).await.map(|()| None)
        });
        Ok(removals.await?.into_iter().flatten().collect())
    }

    /// Removes those of `targets` that are the result's, in a bucket, and revokes all uploads to their
    /// keys. It touches only what was there before `has_tombstone` said true, and stops if that says false.
    /// The `guarded` keys get a new marker, and under a `claim` so do those whose marker
    /// [stalls](super::stalled_markers). Returns the keys that hold other files.
    pub(super) async fn remove_objects<F: Future<Output = Result<bool>>>(
        &self,
        deletes: Deletes<'_>,
        targets: &[Target<'_>],
        (claim, guarded): (Option<u64>, &BTreeSet<Path>),
        has_tombstone: impl Fn() -> F,
    ) -> Result<Vec<Path>> {
        let (mut kept, mut stalled) = (BTreeSet::new(), BTreeSet::new());
        // Another deleter opens a marker only while it sees the file. So a key is finished once no
        // upload is listed *after* its file was known to be gone.
        let mut left: Vec<_> = targets.iter().map(|target| (target, false)).collect();
        for _ in 0..MAX_ROUNDS {
            let removals = each(&left, CONCURRENT_COMMIT_REQUESTS, |&(target, was_gone)| {
                let is_guarded = guarded.contains(&target.0) || stalled.contains(&target.0);
                Box::pin(self.plan_removal(deletes, target, is_guarded, was_gone))
            })
            .await?;
            let foreign = left.iter().zip(&removals).filter(|(_, removal)| removal.is_foreign);
            kept.extend(foreign.map(|(((key, _), _), _)| key.clone()));
            let due = left.into_iter().zip(removals);
            let due: Vec<_> = due
                .filter(|((_, was_gone), removal)| !(*was_gone && removal.is_empty()))
                .map(|((target, _), removal)| (target, removal))
                .collect();
            let sent: Vec<_> = due.iter().filter_map(|(_, removal)| removal.sent.clone()).collect();
            let record = self.record_markers(claim, &sent).await?;
            // Another deleter's marker would seem to stall once it is aborted, and cannot once its file is gone.
            let mut has_rival = due.iter().any(|(_, removal)| !removal.uploads.is_empty());
            if let Some(claim) = claim.filter(|_| has_rival || record.is_some())
                && let Some(guarded) = Box::pin(self.settle_markers(claim, record.as_ref())).await?
            {
                stalled.extend(guarded);
                has_rival = true;
            }
            if due.iter().any(|(_, removal)| !removal.is_empty())
                && let stop @ (Ok(false) | Err(_)) = has_tombstone().await
            {
                let markers: Vec<_> = due
                    .iter()
                    .filter_map(|(_, removal)| Some(&removal.marker.as_ref()?.0))
                    .collect();
                let is_closed = match claim.zip(record) {
                    Some((claim, record)) => {
                        Box::pin(self.close_record(claim, record, &sent, &[])).await.is_ok()
                    }
                    None => true,
                };
                if is_closed {
                    self.client.give_up(markers).await;
                }
                return stop.map(|_| Vec::new());
            }
            let outcomes = each(&due, CONCURRENT_COMMIT_REQUESTS, |((key, _), removal)| {
                Box::pin(self.carry_out(deletes, key, removal))
            });
            let outcomes: Vec<_> = due.iter().zip(outcomes.await?).collect();
            if let Some((claim, record)) = claim.zip(record) {
                let sent = outcomes
                    .iter()
                    .filter_map(|((_, own), outcome)| Some((own.sent.as_ref()?, *outcome)));
                stalled.extend(
                    Box::pin(self.end_record(claim, record, sent.collect(), has_rival)).await?,
                );
            }
            // Two deleters that keep in step would abort each other's markers in every round.
            let mut refused =
                outcomes.iter().filter(|(_, outcome)| has_rival && *outcome == Outcome::Refused);
            if let Some((upload, _)) = refused.find_map(|((_, removal), _)| removal.marker.as_ref())
            {
                let jitter_ms = xxh3_64(upload.id.as_bytes()) % MAX_BACKOFF_MS;
                tokio::time::sleep(Duration::from_millis(jitter_ms)).await;
            }
            left = outcomes
                .iter()
                .map(|((target, _), outcome)| (*target, *outcome == Outcome::Gone))
                .collect();
            // The next result may have its claim at once.
            left.retain(|((key, _), is_gone)| !(*is_gone && *key == layout::claim()));
            if left.is_empty() {
                return Ok(kept.into_iter().collect());
            }
        }
        let problem =
            format!("is not all deleted: {} has a lease, or keeps being written", left[0].0.0);
        Err(self.occupied(problem))
    }

    /// Removes the `record` of the markers that were `sent`. Guards and returns the keys of those that stall.
    async fn end_record(
        &self,
        claim: u64,
        record: Path,
        sent: Vec<(&SentMarker, Outcome)>,
        has_rival: bool,
    ) -> Result<BTreeSet<Path>> {
        let may_repeat = self.client.bucket.writes.may_repeat_requests();
        // If no other deleter has aborted a marker, its refusal may have been that of a gateway's repeat.
        let doubts_refusals = sent.iter().any(|(_, outcome)| *outcome == Outcome::Refused)
            && may_repeat
            && !has_rival
            && self.records_of_others(claim, Some(&record)).await?.is_empty();
        let (mut harmless, mut doubtful) = (Vec::new(), Vec::new());
        for (marker, outcome) in sent {
            match outcome {
                Outcome::Revoked => harmless.push(marker.clone()),
                Outcome::Refused if !may_repeat => harmless.push(marker.clone()),
                Outcome::Refused if doubts_refusals => doubtful.push(marker.clone()),
                Outcome::InDoubt => doubtful.push(marker.clone()),
                Outcome::Gone | Outcome::Unknown | Outcome::Refused => {}
            }
        }
        self.close_record(claim, record, &harmless, &doubtful).await
    }

    async fn plan_removal(
        &self,
        deletes: Deletes<'_>,
        (key, expected): &Target<'_>,
        is_guarded: bool,
        was_gone: bool,
    ) -> Result<Removal> {
        let (client, kind) = (&self.client, self.client.upload_kind());
        let mut uploads = client.open_uploads(key).await?;
        let (seen, is_unique) = match self.look(key, *expected).await? {
            Found::Foreign => {
                uploads.retain(|_| kind != UploadKind::Blocks);
                return Ok(Removal { uploads, is_foreign: true, ..Removal::default() });
            }
            Found::Nothing => (None, true),
            // A stalled write may name an older marker, but not this deleter's or a later one.
            Found::Marker(_) if is_guarded && was_gone => {
                return Ok(Removal { uploads, ..Removal::default() });
            }
            Found::Marker(seen) => (Some(seen), true),
            // A tombstone holds a random number.
            Found::Own(seen) | Found::Blank(seen) => (Some(seen), *key == layout::claim()),
        };
        let mode = seen.as_ref().map_or(PutMode::Create, replacing);
        let needs_marker = match kind {
            _ if is_guarded => true,
            UploadKind::Multipart => !is_unique && matches!(deletes, Deletes::ByVersion),
            UploadKind::Blocks => !uploads.is_empty(),
            UploadKind::Copy => false,
        };
        let version = seen.as_ref().map(version_of);
        if !needs_marker {
            return Ok(Removal { uploads, version, ..Removal::default() });
        }
        let outdated = Removal { is_outdated: true, ..Removal::default() };
        let Some(marker) = client.open_upload(key, new_marker()).await? else {
            return Ok(outdated);
        };
        // If the reason for the marker is still there, whoever ends that reason will see the marker.
        let is_needed = if kind == UploadKind::Blocks {
            let reason = std::mem::take(&mut uploads).swap_remove(0);
            client.open_uploads(key).await?.contains(&reason)
        } else {
            client.describe(key).await?.map(|(seen, _)| version_of(&seen)) == version
        };
        if !is_needed {
            client.give_up([&marker]).await;
            return Ok(outdated);
        }
        let marker = (marker, mode);
        let sent = SentMarker::new(key, &marker).filter(|_| !is_unique);
        Ok(Removal { uploads, marker: Some(marker), sent, is_guarded, ..Removal::default() })
    }

    async fn carry_out(
        &self,
        deletes: Deletes<'_>,
        key: &Path,
        removal: &Removal,
    ) -> Result<Outcome> {
        let client = &self.client;
        self.client.abort(key, &removal.uploads).await?;
        let Some((marker, mode)) = &removal.marker else {
            let is_gone = match &removal.version {
                Some(version) => self.delete_version(deletes, key, version).await?,
                None => !removal.is_outdated,
            };
            return Ok(if is_gone { Outcome::Gone } else { Outcome::Unknown });
        };
        let attempts = AtomicUsize::new(0);
        let complete = || async {
            attempts.fetch_add(1, SeqCst);
            match client.bucket.writes.complete(marker, mode).await {
                // The next round opens one.
                Err(error) if needs_new_upload(&error) => Ok(None),
                outcome => if_applied(outcome),
            }
        };
        let Some(version) = client.retry("publish", key, 0, complete).await? else {
            // The refusal of a repeat says nothing of the first request.
            let is_revoked = client.abort_one(key, &marker.id).await.unwrap_or(false);
            return Ok(match attempts.into_inner() {
                _ if is_revoked => Outcome::Revoked,
                1 => Outcome::Refused,
                _ => Outcome::InDoubt,
            });
        };
        let is_gone = if removal.is_guarded {
            client.describe(key).await?.is_some_and(|(seen, _)| replacing(&seen) != *mode)
        } else {
            self.delete_version(deletes, key, &version).await?
        };
        Ok(if is_gone { Outcome::Gone } else { Outcome::InDoubt })
    }

    /// Removes delete `markers`. Anyone may do so at any time, since no other object has their versions.
    /// None may be [guarded](super::guard).
    pub(super) async fn remove_markers(&self, markers: &[(Path, ObjectMeta)]) -> Result<()> {
        if markers.is_empty() || !self.deletes_by_version().await? {
            return Ok(());
        }
        let removals = each(markers, CONCURRENT_COMMIT_REQUESTS, |(key, seen)| async {
            self.delete_version(Deletes::ByVersion, key, &version_of(seen)).await
        });
        removals.await.map(drop)
    }

    /// Returns false if the store has found another version at `key`, or none.
    async fn delete_version(
        &self,
        deletes: Deletes<'_>,
        key: &Path,
        version: &UpdateVersion,
    ) -> Result<bool> {
        let (bucket, attempts) = (&self.client.bucket, AtomicUsize::new(0));
        // A file that was put straight into the folder of an S3 gateway has no `ETag`.
        let is_named =
            matches!(deletes, Deletes::ByVersion) && version.e_tag.as_deref() != Some("");
        let delete = || async {
            attempts.fetch_add(1, SeqCst);
            if_applied(
                bucket.writes.delete(&bucket.key(key), Some(version).filter(|_| is_named)).await,
            )
        };
        let outcome = self.client.retry("delete", key, 0, delete).await;
        if let Deletes::ByName(has_failed) = deletes
            && (attempts.into_inner() > 1 || outcome.as_ref().is_err_and(Error::is_transient))
        {
            has_failed.store(true, SeqCst);
        }
        Ok(outcome?.is_some())
    }

    /// Refuses a DEST whose open uploads cannot be listed, since a deletion could not revoke them.
    pub async fn check_can_revoke_uploads(&self) -> Result<()> {
        match self.client.open_uploads(&layout::claim()).await {
            Err(error @ Error::Store { .. }) if !error.is_transient() => {
                let dest = self.location();
                let problem = format!(
                    "a result there can only be deleted or overwritten if its uploads can be listed, \
                     and nothing was changed ({})\n  On S3, allow s3:ListBucketMultipartUploads and \
                     s3:AbortMultipartUpload. If no job has written there for 15 minutes, \
                     `gridshift delete --force {dest}` does without them.",
                    error.to_string().lines().next().unwrap_or_default()
                );
                Err(Error::BadLocation { location: dest.to_string(), problem })
            }
            outcome => outcome.map(drop),
        }
    }

    /// Whether the bucket shows that a delete spares an object of another version.
    pub(super) async fn deletes_by_version(&self) -> Result<bool> {
        let (client, key) = (&self.client, probe_key());
        let full_key = client.bucket.key(&key);
        let other = UpdateVersion { e_tag: Some("\"0x1\"".into()), version: Some("1".into()) };
        let delete = || async {
            match client.bucket.writes.delete(&full_key, Some(&other)).await {
                Err(StoreError::Precondition { .. }) => Ok(Some(true)),
                Err(error) if StoreErrorKind::of(&error) == StoreErrorKind::Unsupported => {
                    Ok(Some(false))
                }
                outcome => found(outcome).map(|_| None),
            }
        };
        let mut is_honoured = None;
        // A delete also succeeds if another deleter has removed the object.
        for _ in 0..PROBES {
            if is_honoured.is_none() {
                client.write(&key, Bytes::new()).await?;
                is_honoured = client.retry("delete", &key, 0, delete).await?;
            }
        }
        client.remove(&layout::bookkeeping(), vec![key]).await.map(|()| is_honoured == Some(true))
    }
}
