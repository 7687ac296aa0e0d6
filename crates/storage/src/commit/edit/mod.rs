//! Changing some objects of a plain Zarr store, as one more [revision](super::revision) (journal 1582).
//!
//! An *edit* appends, rewrites a region or adds a variable. The client prepares it as a [`Patch`], and then
//! takes the steps of an update. The revision's manifests list the files that stay, and those of the patch.
//! A result that another program has changed in the patch's way is first handed over to that program, and then
//! edited as a [guest] (journal 1922). Only clients may call these methods: they hold all of DEST's manifests in memory.

mod base;
mod guest;
mod lock;
mod patch;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{join, try_join};
use serde::Serialize;

use self::base::{BaseState, Recorded};
pub use self::patch::Patch;
use super::{
    Claim, Destination, KeptFrom, Manifest, ManifestLimits, MetadataFormat, ResultFile,
    ResultMetadata, Slot, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    masking::ValuesLeft,
    records::{
        envelope,
        expected_object::ExpectedObject,
        layout::{self, Revision},
    },
};
use crate::{Error, Fence, Result};

/// How many of the files that stay are listed in one manifest.
const FILES_PER_MANIFEST: usize = 10_000;
/// How often DEST's state is read, since another edit may remove its records meanwhile.
const MAX_LOOKS: usize = 4;
/// How many of the store's files are read into memory at once.
const CONCURRENT_READS: usize = 16;

/// The state of DEST for which a patch is to be prepared.
#[derive(Debug, Default, Serialize)]
pub struct EditBase {
    /// Names the state. `None` for a store that no job has written, and for an empty DEST.
    pub version: Option<String>,
    /// The [request](Patch::request) of an edit that had been interrupted, and has just been finished.
    pub finished: Option<String>,
    /// An edit that had been interrupted, and has just been given up.
    pub given_up: Option<GivenUp>,
}

/// A committed edit whose documents will never be installed.
#[derive(Debug, Serialize)]
pub struct GivenUp {
    description: String,
    values: ValuesLeft,
}

fn version_of(revision: Revision) -> String {
    format!("{:016x}.{}", revision.claim, revision.number)
}

impl Destination {
    /// Finishes an edit or update that has committed, and refuses a result that is not whole.
    pub async fn edit_base(&self, format: &dyn MetadataFormat) -> Result<EditBase> {
        self.edit_base_without(None, format).await
    }

    /// Like [`Self::edit_base`], but an interrupted edit that would make the version `unwanted` is given up.
    pub async fn edit_base_without(
        &self,
        unwanted: Option<&str>,
        format: &dyn MetadataFormat,
    ) -> Result<EditBase> {
        if self.claim_record().await?.is_none() {
            return Ok(EditBase::default());
        }
        let look = async {
            let mut outcome = self.try_edit_base(unwanted, format).await;
            for _ in 1..MAX_LOOKS {
                if outcome.as_ref().is_err_and(|error| !error.is_transient()) {
                    outcome = self.try_edit_base(unwanted, format).await;
                }
            }
            outcome
        };
        self.with_edit_lock(Box::pin(look)).await.map_err(|error| self.for_editors(error))
    }

    /// Refuses a DEST whose deletion has begun, and will take any edit with it (journal 3449). Stops a killed
    /// deletion that has not begun.
    pub async fn exclude_deletion(&self) -> Result<()> {
        let mut claim = self.claim_record().await;
        if let Ok(Some(record)) = &claim
            && self.revoke_tombstones(record.id).await?
        {
            claim = self.claim_record().await;
        }
        match claim {
            Ok(Some(record)) if record.is_deleted => {
                Err(Error::PartlyDeleted { dest: self.location().clone() })
            }
            Err(error) if error.is_transient() => Err(error),
            _ => Ok(()),
        }
    }

    /// Replaces the advice to run an update, which is of no use to an edit.
    fn for_editors(&self, error: Error) -> Error {
        let Error::UnfinishedUpdate { problem, .. } = error else { return error };
        self.occupied(format!("cannot be changed at present: {problem}\n  Try again later."))
    }

    async fn try_edit_base(
        &self,
        unwanted: Option<&str>,
        format: &dyn MetadataFormat,
    ) -> Result<EditBase> {
        let Some(record) = self.claim_record().await? else { return Ok(EditBase::default()) };
        if record.is_guest {
            return self.end_guest_claim(record, unwanted).await;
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
            let given_up = self.finish_or_give_up(current, false, unwanted, format).await?;
            if given_up.is_some() {
                self.remove_as_guest(record).await?;
                return Ok(EditBase { given_up, ..EditBase::default() });
            }
            finished = update.ok().map(|update| format!("{:032x}", update.request_hash));
        }
        // Only the first revision is ever published in part.
        if current.number == 0 && !self.is_published(current, format).await? {
            self.check_revision(current).await?;
            let problem = "holds an incomplete result\n  Wait for its job, or finish it by running \
                           its request again.";
            return Err(self.occupied(problem.into()));
        }
        Ok(EditBase { version: Some(version_of(current)), finished, given_up: None })
    }

    /// Installs the committed `revision`, unless it is an edit that is `unwanted`, or would undo what another
    /// program has written since. That is returned, and the claim must be ended (journal 2306).
    async fn finish_or_give_up(
        &self,
        revision: Revision,
        is_guest: bool,
        unwanted: Option<&str>,
        format: &dyn MetadataFormat,
    ) -> Result<Option<GivenUp>> {
        if self.client.len(&layout::installed(revision)).await?.is_none()
            && self.is_edit(revision).await?
            && (unwanted == Some(&version_of(revision))
                || Box::pin(self.is_overtaken(revision, is_guest, format)).await?)
        {
            let records = self.change_records(revision).await?;
            let values = Box::pin(self.unmask(&records, is_guest, format)).await?;
            if self.hand_over(revision).await? {
                return Ok(Some(GivenUp { description: records.update.description, values }));
            }
        }
        Box::pin(self.install(revision, None, format)).await.map(|()| None)
    }

    /// Makes `revision` its own successor, so that no other can follow it. False if one already has.
    async fn hand_over(&self, revision: Revision) -> Result<bool> {
        Ok(self.create_record(&layout::next(revision), &revision.number).await? == revision.number)
    }

    /// Refuses to update the result of the claim `id` after an edit, whose data the update would drop.
    pub(super) async fn check_is_not_edited(&self, id: u64) -> Result<()> {
        let history = self.history(id).await?;
        let newest = history.incoming.unwrap_or(history.current);
        if newest.number == 0 || !self.is_edit(newest).await? {
            return Ok(());
        }
        let problem = "has been appended to or rewritten in part, which only --overwrite undoes\n  \
                       From a remote client, delete it first.";
        Err(self.occupied(problem.into()))
    }

    /// Whether every sub-shuffle of `revision` has committed. Publishes those that a killed job has not.
    async fn is_published(&self, revision: Revision, format: &dyn MetadataFormat) -> Result<bool> {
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
            // Another program may have rewritten a chunk, or as it appended, have removed an empty one.
            // Once nothing waits to be published, a lost file concerns only the edits that need it.
            if self.list_staging(committed.slot, &committed.manifest).await?.0.is_empty() {
                return Ok(());
            }
            let files = committed.manifest.files.iter().filter(|file| !file.is_intermediate());
            match self.first_absent(files.map(|file| &file.key).collect()).await? {
                Some(key) if !self.has_foreign_document(revision, format).await? => {
                    Err(self.unsound(key, "is lost"))
                }
                _ => Ok(()),
            }
        });
        published.await.map(|_| true)
    }

    /// Applies `patch`. Returns false if DEST is no longer as the patch expects, or if another edit has taken
    /// this one for dead. That one may have finished it, which only the store's documents then tell.
    pub async fn apply(&self, patch: &Patch, format: &dyn MetadataFormat) -> Result<bool> {
        self.apply_after(async { Ok(()) }, patch, format).await
    }

    /// Like [`Self::apply`], but awaits `preparing` first, while no other edit is running.
    pub async fn apply_after(
        &self,
        preparing: impl Future<Output = Result<()>>,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let apply = async {
            preparing.await?;
            match &patch.base {
                Some(version) => Box::pin(self.apply_to_result(version, patch, format)).await,
                None => Box::pin(self.apply_as_guest(patch)).await,
            }
        };
        self.with_edit_lock(apply).await.map_err(|error| self.for_editors(error))
    }

    async fn apply_to_result(
        &self,
        version: &str,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let Some(id) = self.claim_id().await? else { return Ok(false) };
        let history = self.history(id).await?;
        let revision = history.current;
        if version != version_of(revision) || history.incoming.is_some() {
            return Ok(false);
        }
        let compared = async {
            let base = self.recorded(revision).await?;
            self.compare_with_base(&base, patch, format).await.map(|state| (base, state))
        };
        // What would hold up the installation must refuse the edit before it commits.
        let is_free = async {
            self.exclude_earlier_removals().await?;
            self.stalled_upload(id).await?.map_or(Ok(()), |key| {
                Err(self
                    .unfinished(format!("its server may be writing {key} for up to 15 minutes")))
            })
        };
        let (compared, is_free) = join!(Box::pin(compared), Box::pin(is_free));
        let compared = compared.and_then(|compared| is_free.map(|()| compared));
        if try_join!(self.is_live(id), self.successor(revision))? != (true, None) {
            return Ok(false);
        }
        // After a handover, `edit_base` ends the claim.
        match compared? {
            (_, BaseState::Outdated) => Ok(false),
            (_, BaseState::Foreign) => self.hand_over(revision).await.map(|_| false),
            (base, BaseState::Intact) => match Box::pin(self.revise(&base, patch, format)).await {
                Err(Error::Collision { .. }) => self.hand_over(revision).await.map(|_| false),
                outcome => outcome,
            },
        }
    }

    /// Makes `base` with `patch` the next revision. False if another has come first, or the claim has ended.
    async fn revise(
        &self,
        base: &Recorded,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let id = base.revision.claim;
        let always = || async { Ok::<_, Error>(()) };
        let generation = self.take_generation(id, rand::random(), true, always).await?;
        let claim = Claim { id, generation, revision: generation + 1, ..Claim::default() };
        let Err(error) = Box::pin(self.write_revision(base, claim, patch, format)).await else {
            return Ok(true);
        };
        if error.is_transient() {
            return Err(error);
        }
        let (ours, successor) = (Revision::of(claim), self.successor(base.revision).await?);
        // Once the claim has ended, its records no longer tell whether the revision has committed.
        if !self.is_live(id).await? {
            return Ok(false);
        }
        if successor == Some(ours) {
            return Err(self.unfinished_edit(&error));
        }
        self.client.remove_tree(&ours.folder()).await?;
        let has_lost = successor.is_some() || matches!(error, Error::Fenced { .. });
        if has_lost { Ok(false) } else { Err(error) }
    }

    /// The error for a `cause` that has come after the commit, and so must not pass for a refusal.
    fn unfinished_edit(&self, cause: &Error) -> Error {
        let problem = cause.to_string().lines().next().unwrap_or_default().to_owned();
        Error::UnfinishedEdit { dest: self.location().clone(), problem }
    }

    async fn write_revision(
        &self,
        recorded: &Recorded,
        claim: Claim,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let (base, contents) = (recorded.revision, &recorded.metadata);
        let is_metadata =
            |key: &&str| contents.objects.contains_key(*key) || patch.is_document(key);
        let (metadata_keys, chunks): (Vec<_>, Vec<_>) = patch.keys().partition(is_metadata);
        let metadata_keys = contents.objects.keys().map(String::as_str).chain(metadata_keys);
        let objects = self.patched_objects(base, metadata_keys.collect(), patch).await?;

        let kept = recorded.chunks.values().filter(|file| !patch.has(&file.key));
        let kept: Vec<_> = kept.cloned().collect();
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
        // The copies of its documents must be of those that the patch was made from.
        let is_document =
            |key: &str| matches!(contents.objects.get(key), Some(ExpectedObject::Document { .. }));
        let (update, is_as_seen) = try_join!(
            self.update_record(Revision::of(claim)),
            self.is_as_seen(patch, is_document)
        )?;
        if update.base != base.number || !is_as_seen {
            return Err(self.fenced(Fence::Updated));
        }

        let (record, replaced) = (layout::edit(Revision::of(claim)), recorded.replaced_with(patch));
        try_join!(
            self.client.write(&record, envelope::encode(&replaced)),
            Box::pin(self.open(claim, 0))
        )?;
        let staged = each(&chunks, CONCURRENT_COMMIT_REQUESTS, |&key| {
            patch.with_bytes(key, move |bytes| self.stage(claim, 0, 0, ResultFile::new(key, bytes)))
        });
        let files = staged.await?;
        let is_rewritten = |file: &&Staged| {
            patch.rewritten.contains(&file.key) && recorded.hash(&file.key) != Some(file.checksum)
        };
        let changed = files.iter().chain(&update.metadata).filter(is_rewritten).collect();
        try_join!(
            Box::pin(self.stage_markers(Revision::of(claim), changed)),
            Box::pin(self.commit(claim, Manifest { files: files.clone(), ..Manifest::default() })),
            Box::pin(each(&kept, 8, |&(files, index)| self.commit_published(claim, index, files))),
        )?;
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
