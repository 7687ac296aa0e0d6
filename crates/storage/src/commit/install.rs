//! Committing a complete revision, and putting its files in the place of its predecessor's (journal 1560).
//!
//! ```text
//!   BASE.next ► revoke the base's moves ► remove what is obsolete ► mask ► chunks ► metadata ► N.published
//!   the commit
//! ```
//!
//! This is a redo log. Once `BASE.next` names a revision, anyone may install it, any number of times, and
//! no later revision begins until that is done. So a key only ever goes from the base's file to the new one,
//! perhaps by way of a [marker](super::masking).
//!
//! A step that runs late finds its source moved, or its target in another version. On S3, where a version
//! can come back, the next installation revokes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicBool},
};

use object_store::path::Path;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Claim, Committed, Destination, ManifestLimits, MetadataFormat, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, concurrency_share, each},
    ownership::{Documents, Expected, Found, Target, identity_of},
    publish::Replacing,
    records::{
        envelope,
        layout::{self, Revision},
    },
    removal::Deletes,
    revision::UpdateRecord,
};
use crate::{
    Fence, Result,
    fs::{MAX_KEY_DEPTH, OpenRoot, Trash, if_found},
};

/// The most files that one update of a user's DEST replaces. The coordinator holds their keys.
const MAX_USERS_REPLACED_FILES: usize = 100_000;
/// How many sub-shuffles have their files moved at once.
const CONCURRENT_SUB_SHUFFLES: usize = 8;

/// Files that wait in one staging folder.
pub(super) type Waiting = (Path, Vec<Staged>);

/// How a revision differs from its base.
#[derive(Default)]
pub(super) struct Changes<'a> {
    /// The new chunks.
    pub chunks: Vec<Waiting>,
    /// On a file system, the manifests of the new chunks, each with its staging folder.
    manifests: Vec<(Committed, Path)>,
    /// What the base has at each key that may change.
    pub replaced: BTreeMap<Path, Expected<'a>>,
    /// Those of these keys that the revision does not use.
    obsolete: BTreeSet<Path>,
}

impl Destination {
    /// Makes the revision of `claim` the one that readers see. Each of its sub-shuffles must have a manifest.
    /// It fails, and changes nothing, if a later job has begun or another update has committed first.
    pub async fn publish_revision(&self, claim: Claim, format: &dyn MetadataFormat) -> Result<()> {
        if !claim.is_update() {
            return Ok(());
        }
        Box::pin(self.install(Revision::of(claim), Some(claim), format)).await
    }

    /// Installs `revision`. Only its own job, which has the claim `committer`, commits it first.
    pub(super) async fn install(
        &self,
        revision: Revision,
        committer: Option<Claim>,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let installed = layout::installed(revision);
        let is_done =
            || async { Result::<_>::Ok(self.client.durable_len(&installed).await?.is_some()) };
        if !is_done().await? {
            match Box::pin(self.replace_base(revision, committer, format)).await {
                Ok(()) => self.client.create_empty(&installed).await?,
                // Another process that has finished has removed the records and the staged files.
                Err(_) if is_done().await? => {}
                Err(error) => return Err(error),
            }
        }
        self.remove_records_before(revision).await
    }

    async fn replace_base(
        &self,
        revision: Revision,
        committer: Option<Claim>,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let update = self.update_record(revision).await?;
        let base = Revision { number: update.base, ..revision };
        let contents = self.contents_of_other(base).await?;
        let (limits, contents) = (contents.limits, contents.into_recorded());
        if let Some(claim) = committer {
            // Afterwards the base gets no more manifests.
            self.abort_open_slots(Claim { revision: base.number, limits, ..claim }).await?;
        }
        let documents = Documents::new(&contents, format);
        let metadata = (layout::metadata_staging(revision), update.metadata.clone());
        let changes = self.changes(revision, &update, &limits, &documents).await?;

        let (replacing, mut checked) = (Replacing::Files(&changes.replaced), Vec::new());
        if let Some(claim) = committer
            && self.successor(base).await? != Some(revision)
        {
            self.check_revision(base).await?;
            Box::pin(self.check_base_is_unchanged(revision, &update, &documents)).await?;
            for (committed, folder) in &changes.manifests {
                self.check_staged(committed, folder).await?;
                checked.push(committed.slot);
            }
            let all: Vec<_> = changes.chunks.iter().chain([&metadata]).collect();
            each(&all, CONCURRENT_SUB_SHUFFLES, |(folder, files)| {
                self.check_can_move(revision, folder, files, replacing)
            })
            .await?;
            let files = all.iter().flat_map(|(_, files)| files);
            let files = files.map(|file| (file.key.as_str(), file.checksum)).collect();
            self.check_revives_no_write(&files, Some(base.claim)).await?;
            if self.may_repeat_deletes() {
                let removed =
                    Box::pin(self.obsolete(revision, &changes, &metadata, format)).await?;
                if removed.iter().any(|(key, _)| !key.prefix_matches(&layout::bookkeeping())) {
                    Box::pin(self.check_keys_can_be_reused()).await?;
                }
            }
            Box::pin(self.prepare_masking(revision, &metadata, &changes)).await?;
            self.commit_revision(claim, base).await?;
        } else {
            Box::pin(self.check_may_be_finished(revision, &update, &documents)).await?;
        }

        self.revoke_moves(base).await?;
        let obsolete = Box::pin(self.obsolete(revision, &changes, &metadata, format)).await?;
        if !obsolete.is_empty() {
            Box::pin(self.remove_in_order(revision, obsolete)).await?;
        }
        Box::pin(self.exclude_earlier_removals()).await?;
        Box::pin(self.mask(revision, &metadata, &changes)).await?;
        let concurrency = 2 * concurrency_share(changes.chunks.len().min(CONCURRENT_SUB_SHUFFLES));
        each(&changes.chunks, CONCURRENT_SUB_SHUFFLES, |(folder, files)| async move {
            let files: Vec<_> = files.iter().collect();
            self.move_into_place(revision, folder, &files, replacing, concurrency).await.map(drop)
        })
        .await?;
        Box::pin(self.publish_merged_metadata(revision, &update, &changes.replaced, format))
            .await?;
        for slot in checked {
            self.touch_manifest(slot).await;
        }
        Box::pin(self.remove_guarding_markers(revision.claim)).await?;
        // A file that was found in place may be a later result's.
        self.check_revision(revision).await
    }

    async fn commit_revision(&self, claim: Claim, base: Revision) -> Result<()> {
        let later = layout::generation(claim.id, claim.generation + 1);
        let is_ours =
            async { if claim.job.is_some() { self.check_is_ours(claim).await } else { Ok(()) } };
        if futures::try_join!(self.client.len(&later), is_ours)?.0.is_some() {
            return Err(self.fenced(Fence::Superseded));
        }
        if self.create_record(&layout::next(base), &claim.revision).await? != claim.revision {
            return Err(self.fenced(Fence::Updated));
        }
        Ok(())
    }

    /// How the `update` that makes `revision` differs from its base, which has these `limits` and `documents`.
    pub(super) async fn changes<'a>(
        &self,
        revision: Revision,
        update: &UpdateRecord,
        limits: &ManifestLimits,
        documents: &'a Documents<'_>,
    ) -> Result<Changes<'a>> {
        let base = Revision { number: update.base, ..revision };
        let mut changes = self.changed_chunks(revision, base, limits).await?;
        for (key, expected) in documents.all() {
            changes.replaced.insert(self.final_key(key)?, expected);
            changes.obsolete.insert(self.final_key(key)?);
        }
        for file in &update.metadata {
            changes.obsolete.remove(&self.final_key(&file.key)?);
        }
        Ok(changes)
    }

    /// Compares the manifests of `revision` with those of its `base`, which have these `limits`.
    pub(super) async fn changed_chunks<'a>(
        &self,
        revision: Revision,
        base: Revision,
        limits: &ManifestLimits,
    ) -> Result<Changes<'a>> {
        let hash = |committed: &Committed| xxh3_128(&envelope::encode(&committed.manifest.files));
        let own_limits = self.contents_of_other(revision).await?.limits;
        let kept_hash = |_, read: Result<Committed>| {
            read.map(|own| Some(own.staging_after(base.number).is_none().then(|| hash(&own))))
        };
        let kept = self.map_manifests(revision, &own_limits, kept_hash).await?;
        let kept: BTreeSet<_> = kept.into_iter().flatten().collect();

        let (changes, unchanged) = (Mutex::new(Changes::default()), Mutex::new(BTreeSet::new()));
        let note_replaced = |_, read: Result<Committed>| {
            let (old, mut changes) = (read?, changes.lock());
            if let Some(&hash) = kept.get(&hash(&old)) {
                unchanged.lock().insert(hash);
                return Ok(None::<()>);
            }
            for (at, file) in old.manifest.files.iter().enumerate() {
                let key = self.published_key(base.claim, file)?;
                changes.obsolete.insert(key.clone());
                changes.replaced.insert(key, Expected::of(file, old.identities.get(at)));
            }
            if self.location().is_confined() && changes.replaced.len() > MAX_USERS_REPLACED_FILES {
                return Err(self.occupied(format!(
                    "is not updated: with a token, at most {MAX_USERS_REPLACED_FILES} files can change"
                )));
            }
            Ok(None)
        };
        self.map_manifests(base, limits, note_replaced).await?;

        let note_new = |_, read: Result<Committed>| {
            let (own, mut changes) = (read?, changes.lock());
            let staging = own.staging_after(base.number);
            if staging.is_some() || !unchanged.lock().contains(&hash(&own)) {
                let local = staging.clone().filter(|_| self.client.is_file_system());
                changes.manifests.extend(local.map(|folder| (own.clone(), folder)));
                let mut files = own.manifest.files;
                for file in &files {
                    changes.obsolete.remove(&self.published_key(base.claim, file)?);
                }
                files.retain(|file| !file.is_intermediate());
                changes.chunks.extend(staging.map(|folder| (folder, files)));
            }
            Ok(Some(()))
        };
        let count = self.map_manifests(revision, &own_limits, note_new).await?.len() as u64;
        if count == 0 || count != own_limits.sub_shuffles {
            return Err(self.removed(revision, &layout::slots(revision)).await);
        }
        Ok(changes.into_inner())
    }

    /// Makes sure that no publisher can still move a file of `base`, which has a successor.
    async fn revoke_moves(&self, base: Revision) -> Result<()> {
        self.remove_staging(base).await?;
        self.revoke_uploads(base.claim).await
    }

    /// Makes sure that no upload which has been begun under the claim `id` can still replace a file.
    pub(super) async fn revoke_uploads(&self, id: u64) -> Result<()> {
        if self.stalled_upload(id).await?.is_some() {
            // Waiting would leave the result half installed, so those keys are guarded at once.
            Box::pin(self.client.settle_uploads(id, false)).await?;
        }
        Ok(())
    }

    async fn remove_staging(&self, revision: Revision) -> Result<()> {
        self.client.remove_tree(&layout::metadata_staging(revision)).await?;
        self.client.remove_tree(&layout::staging(revision)).await
    }

    /// The files that `revision` does not have. If their removal, or a new chunk, would make an old document
    /// lie, the documents that change go first, from the root down. Readers then find no result for a while.
    async fn obsolete<'a>(
        &self,
        revision: Revision,
        changes: &Changes<'a>,
        (folder, metadata): &Waiting,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<Target<'a>>> {
        let (intermediates, obsolete): (Vec<_>, Vec<_>) = (changes.obsolete.iter().cloned())
            .partition(|key| key.prefix_matches(&layout::intermediates(revision.claim)));
        let outdated = each(metadata, CONCURRENT_COMMIT_REQUESTS, |file| {
            self.outdated_document(folder, file, changes, format)
        });
        let outdated: Vec<_> = outdated.await?.into_iter().flatten().collect();
        let mut targets: Vec<_> =
            obsolete.into_iter().map(|key| (key.clone(), changes.replaced[&key])).collect();
        if !targets.is_empty() || outdated.iter().any(|(_, is_extended)| !is_extended) {
            targets.extend(outdated.into_iter().map(|(target, _)| target));
            if metadata.iter().all(|file| file.key != layout::marker().as_ref()) {
                targets.push((layout::marker(), Expected::Anything));
            }
        }
        targets.extend(intermediates.into_iter().map(|key| (key.clone(), changes.replaced[&key])));
        Ok(targets)
    }

    /// The version of the base's document that `file` replaces with other bytes, if that is still there, and
    /// whether the new one only [extends](MetadataFormat::extends) it.
    async fn outdated_document(
        &self,
        folder: &Path,
        file: &Staged,
        changes: &Changes<'_>,
        format: &dyn MetadataFormat,
    ) -> Result<Option<(Target<'static>, bool)>> {
        let key = self.final_key(&file.key)?;
        let Some(&old @ Expected::Document { .. }) = changes.replaced.get(&key) else {
            return Ok(None);
        };
        let Found::Own(seen) = self.look(&key, old).await? else { return Ok(None) };
        let max_bytes = file.len.min(self.max_document_bytes(seen.size));
        let _room = self.closing.reserve(seen.size + max_bytes).await;
        let Some(old) = self.client.read_version(&key, &seen, 0..seen.size).await? else {
            return Ok(None);
        };
        let mut is_extended = false;
        if file.len == max_bytes {
            // If the new document has left its staging, it is published.
            let new = self.client.read(&layout::staged(folder, file), max_bytes).await?;
            let Some(new) = new.filter(|new| *new != old) else { return Ok(None) };
            is_extended = format.extends(&file.key, &old, &new);
        }
        Ok(Some(((key, Expected::Version { identity: identity_of(&seen) }), is_extended)))
    }

    /// Removes `targets` while `revision` has no successor: documents from the root down, and then files.
    async fn remove_in_order(
        &self,
        revision: Revision,
        mut targets: Vec<Target<'_>>,
    ) -> Result<()> {
        let rank = |(key, expected): &Target<'_>| match expected {
            Expected::File { .. } => usize::MAX,
            _ => key.parts().count(),
        };
        targets.sort_by_key(rank);
        let steps = targets.chunk_by(|one, other| rank(one) == rank(other));
        let batches: &Vec<_> = &steps.flat_map(|step| step.chunks(DELETE_BATCH)).collect();

        let create = |root: std::io::Result<OpenRoot>| Trash::create(root?.refusing_links(), None);
        if let Some(trash) = self.client.in_folder("delete", create).await?.map(Arc::new) {
            let removed = async {
                self.check_revision(revision).await?;
                for batch in batches {
                    self.remove_files(&trash, batch).await?;
                }
                Ok(())
            };
            let removed: Result<()> = removed.await;
            let is_done = removed.is_ok();
            let release = move || {
                // A chunk may have to go where a folder was.
                if is_done {
                    if_found(trash.tidy_outside_bookkeeping(MAX_KEY_DEPTH))?;
                }
                trash.release(false)
            };
            return removed.and(self.client.blocking("delete", &Path::default(), release).await);
        }
        Box::pin(self.settle_markers(revision.claim, None)).await?;
        let guarded = (Some(revision.claim), &self.guarded_keys().await?);
        let remove = |deletes| async move {
            let may_go_on = || async { self.check_revision(revision).await.map(|()| true) };
            for batch in batches {
                self.remove_objects(deletes, batch, guarded, may_go_on).await?;
            }
            Ok(())
        };
        let has_failed = AtomicBool::new(false);
        if self.deletes_by_version().await? {
            return remove(Deletes::ByVersion).await;
        }
        self.delete_by_name(&has_failed, remove(Deletes::ByName(&has_failed))).await
    }

    /// Removes the staged files of `revision`, which is installed, and the records of all earlier ones.
    async fn remove_records_before(&self, revision: Revision) -> Result<()> {
        // The contents of revision 0 stay. They tell a paused first job that DEST's files are a result's.
        let first = Revision::first(revision.claim);
        let recorded = self.history(revision.claim).await?.recorded.into_iter();
        let folders = recorded.filter(|earlier| *earlier < revision).map(Revision::folder);
        let folders: Vec<_> = folders.chain([layout::slots(first)]).collect();
        futures::try_join!(
            each(&folders, 2, |folder| self.client.remove_tree(folder)),
            self.remove_staging(first),
            self.remove_staging(revision),
        )
        .map(drop)
    }
}
