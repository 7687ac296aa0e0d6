//! Changing some objects of a plain Zarr store, as one more [revision](super::revision) (journal 1582).
//!
//! An *edit* appends, rewrites a region or adds a variable. The client prepares it as a [`Patch`], and then
//! takes the steps of an update. The revision's manifests list the files that stay, and those of the patch.
//! A result that another program has changed in the patch's way is first handed over to that program, and then
//! edited as a [guest] (journal 1922). Only clients may call these methods: they hold all of DEST's manifests in memory.

mod guest;
mod patch;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;

pub use self::patch::Patch;
use super::{
    Claim, Destination, KeptFrom, Manifest, ManifestLimits, MetadataFormat, ResultFile,
    ResultMetadata, Slot, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    records::layout::{self, Revision},
};
use crate::{Error, Fence, Result};

/// How many of the files that stay are listed in one manifest.
const FILES_PER_MANIFEST: usize = 10_000;
/// How often DEST's state is read, since another edit may remove its records meanwhile.
const MAX_LOOKS: usize = 4;

/// The state of DEST for which a patch is to be prepared.
#[derive(Debug, Default, Serialize)]
pub struct EditBase {
    /// Names the state. `None` for a store that no job has written, and for an empty DEST.
    pub version: Option<String>,
    /// The [request](Patch::request) of an edit that had been interrupted, and has just been finished.
    pub finished: Option<String>,
}

fn version_of(revision: Revision) -> String {
    format!("{:016x}.{}", revision.claim, revision.number)
}

impl Destination {
    /// Finishes an edit or update that has committed, and refuses a result that is not whole.
    pub async fn edit_base(&self, format: &dyn MetadataFormat) -> Result<EditBase> {
        let mut outcome = self.try_edit_base(format).await;
        for _ in 1..MAX_LOOKS {
            if outcome.as_ref().is_err_and(|error| !error.is_transient()) {
                outcome = self.try_edit_base(format).await;
            }
        }
        outcome
    }

    async fn try_edit_base(&self, format: &dyn MetadataFormat) -> Result<EditBase> {
        let Some(record) = self.claim_record().await? else { return Ok(EditBase::default()) };
        if record.is_guest {
            let request = format!("{:032x}", record.request_hash);
            let is_done = self.end_guest_claim(record).await?;
            return Ok(EditBase { version: None, finished: is_done.then_some(request) });
        }
        let record = self.usable(record)?;
        let history = self.history(record.id).await?;
        // A base that is its own successor is being handed over.
        if history.incoming == Some(history.current) {
            return self.remove_as_guest(record).await.map(|()| EditBase::default());
        }
        let (current, mut finished) = (history.incoming.unwrap_or(history.current), None);
        if history.incoming.is_some() {
            let update = self.update_record(current).await;
            Box::pin(self.install(current, None, format)).await?;
            finished = update.ok().map(|update| format!("{:032x}", update.request_hash));
        }
        // Only the first revision is ever published in part.
        if current.number == 0 && !self.is_published(current).await? {
            self.check_revision(current).await?;
            let problem = "holds an incomplete result, which its own request finishes";
            return Err(self.occupied(problem.into()));
        }
        Ok(EditBase { version: Some(version_of(current)), finished })
    }

    /// Refuses to update the result of the claim `id` after an edit, whose data the update would drop.
    pub(super) async fn check_is_not_edited(&self, id: u64) -> Result<()> {
        let history = self.history(id).await?;
        let newest = history.incoming.unwrap_or(history.current);
        if newest.number == 0 || self.client.len(&layout::edit(newest)).await?.is_none() {
            return Ok(());
        }
        let problem = "has been appended to or rewritten in part, which only --overwrite undoes";
        Err(self.occupied(problem.into()))
    }

    /// Whether every sub-shuffle of `revision` has committed. Publishes those that a killed job has not.
    async fn is_published(&self, revision: Revision) -> Result<bool> {
        let limits = self.contents_of_other(revision).await?.limits;
        let all = self.map_manifests(revision, &limits, |_, read| read.map(Some)).await?;
        if all.is_empty() || all.len() as u64 != limits.sub_shuffles {
            return Ok(false);
        }
        let published = each(&all, 8, |committed| async move {
            let outcome = self.publish(committed).await;
            let Err(Error::Collision { .. } | Error::DamagedResult { .. }) = outcome else {
                return outcome;
            };
            // Another program may have rewritten a chunk. That is no obstacle while none is missing.
            for file in committed.manifest.files.iter().filter(|file| !file.is_intermediate()) {
                if self.client.len(&self.final_key(&file.key)?).await?.is_none() {
                    return outcome;
                }
            }
            Ok(())
        });
        published.await.map(|_| true)
    }

    /// Applies `patch`. Returns false, and has changed no file, if DEST is no longer as the patch expects.
    pub async fn apply(&self, patch: &Patch, format: &dyn MetadataFormat) -> Result<bool> {
        let Some(version) = &patch.base else {
            return Box::pin(self.apply_as_guest(patch)).await;
        };
        let Some(id) = self.claim_id().await? else { return Ok(false) };
        let base = self.history(id).await?.current;
        if *version != version_of(base) {
            return Ok(false);
        }
        match Box::pin(self.revise(base, patch, format)).await {
            // Unless another revision has committed, none can now, and `edit_base` ends the claim.
            Err(Error::Collision { .. }) if self.successor(base).await?.is_none() => {
                self.create_record(&layout::next(base), &base.number).await.map(|_| false)
            }
            outcome => outcome,
        }
    }

    /// Makes `base` with `patch` the next revision. False if another has come first.
    async fn revise(
        &self,
        base: Revision,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let always = || async { Ok::<_, Error>(()) };
        let generation = self.take_generation(base.claim, rand::random(), true, always).await?;
        let claim =
            Claim { id: base.claim, generation, revision: generation + 1, ..Claim::default() };
        let Err(error) = Box::pin(self.write_revision(base, claim, patch, format)).await else {
            return Ok(true);
        };
        if error.is_transient() {
            return Err(error);
        }
        let (ours, successor) = (Revision::of(claim), self.successor(base).await?);
        // Once the claim has ended, its records no longer tell whether the revision has committed.
        self.check_claim(base.claim).await?;
        if successor == Some(ours) {
            return Err(error);
        }
        self.client.remove_tree(&ours.folder()).await?;
        let has_lost = successor.is_some() || matches!(error, Error::Fenced { .. });
        if has_lost { Ok(false) } else { Err(error) }
    }

    async fn write_revision(
        &self,
        base: Revision,
        claim: Claim,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let contents = self.contents_of_other(base).await?;
        let is_metadata =
            |key: &&str| contents.objects.contains_key(*key) || patch.is_document(key);
        let (metadata_keys, chunks): (Vec<_>, Vec<_>) = patch.keys().partition(is_metadata);
        let metadata_keys = contents.objects.keys().map(String::as_str).chain(metadata_keys);
        let objects = self.patched_objects(base, metadata_keys.collect(), patch).await?;

        let files = |_, read: Result<super::Committed>| read.map(|own| Some(own.manifest.files));
        let mut kept = self.map_manifests(base, &contents.limits, files).await?.concat();
        kept.retain(|file| !file.is_intermediate() && !patch.has(&file.key));
        let kept: Vec<_> = kept.chunks(FILES_PER_MANIFEST).zip(1..).collect();
        let kept_keys = kept.iter().flat_map(|(files, _)| *files).map(|file| file.key.as_str());
        let key_bytes = kept_keys
            .chain(chunks.iter().copied())
            .map(|key| serde_json::json!(key).to_string().len());
        let labels = kept.iter().map(|(_, number)| format!("earlier files {number}"));
        let metadata = ResultMetadata {
            objects,
            labels: ["new files".to_owned()].into_iter().chain(labels).collect(),
            limits: ManifestLimits {
                sub_shuffles: 1 + kept.len() as u64,
                max_files: FILES_PER_MANIFEST.max(chunks.len()) as u64,
                max_periods: 0,
                max_label_bytes: 40,
                max_key_bytes: key_bytes.max().unwrap_or(0) as u64,
            },
            description: patch.description.clone(),
            ..ResultMetadata::default()
        };
        let claim = Claim { limits: metadata.limits, ..claim };
        let claim = self.begin_revision(claim, patch.request, &metadata, format).await?;
        // All that was read above is of `base` if that has not been replaced by now.
        if self.update_record(Revision::of(claim)).await?.base != base.number {
            return Err(self.fenced(Fence::Updated));
        }

        self.client.write(&layout::edit(Revision::of(claim)), Bytes::new()).await?;
        self.open(claim, 0).await?;
        let staged = each(&chunks, CONCURRENT_COMMIT_REQUESTS, |&key| {
            patch.with_bytes(key, move |bytes| self.stage(claim, 0, 0, ResultFile::new(key, bytes)))
        });
        self.commit(claim, Manifest { files: staged.await?, ..Manifest::default() }).await?;
        each(&kept, 8, |&(files, index)| self.commit_published(claim, index, files)).await?;
        self.close(claim, format).await?;
        self.publish_revision(claim, format).await
    }

    /// Commits the sub-shuffle `index` with `files` that lie at their keys.
    async fn commit_published(&self, claim: Claim, index: u64, files: &[Staged]) -> Result<()> {
        if let Slot::Open = self.open(claim, index).await? {
            let (files, kept_from) = (files.to_vec(), Some(KeptFrom::PUBLISHED));
            let manifest = Manifest { sub_shuffle: index, kept_from, files, ..Manifest::default() };
            self.fill_slot(claim, manifest, Vec::new()).await?;
        }
        Ok(())
    }

    /// The metadata at `keys`, from `patch` or else from `base`, in the order in which it is published.
    async fn patched_objects(
        &self,
        base: Revision,
        keys: Vec<&str>,
        patch: &Patch,
    ) -> Result<Vec<(String, Bytes)>> {
        let objects = each(&keys, CONCURRENT_COMMIT_REQUESTS, |&key| async move {
            let object = self.final_key(key)?;
            let bytes = if patch.has(key) {
                patch.with_bytes(key, |bytes| async { Ok(bytes) }).await?
            } else if let Some(bytes) = self.client.read(&object, u64::MAX).await? {
                bytes
            } else {
                return Err(self.removed(base, &object).await);
            };
            // The root comes last, and of its documents the one with the consolidated metadata.
            Ok(((!key.contains('/'), key.to_owned()), bytes))
        });
        let sorted: BTreeMap<_, _> = objects.await?.into_iter().collect();
        Ok(sorted.into_iter().map(|((_, key), bytes)| (key, bytes)).collect())
    }
}
