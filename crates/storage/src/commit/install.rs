//! Committing a complete revision, and putting its files in the place of its predecessor's (journal 1560).
//!
//! ```text
//!   BASE.next ► revoke the base's moves ► remove what is obsolete ► mask ► chunks and coordinates
//!   the commit                                                        ► documents ► the root ► N.published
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

use futures::{join, try_join};
use object_store::path::Path;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Claim, Committed, Destination, ManifestLimits, MetadataFormat, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, concurrency_share, each},
    ownership::{Documents, Expected, Found, Target, identity_of},
    publish::Replacing,
    records::{
        contents::RecordedContents,
        envelope,
        expected_object::ExpectedObject,
        layout::{self, Revision},
    },
    removal::{Deletes, removal_stage},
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

/// The records of a complete revision and of its base.
pub(super) struct ChangeRecords {
    pub revision: Revision,
    pub base: Revision,
    pub update: UpdateRecord,
    pub old: RecordedContents,
    pub new: RecordedContents,
    /// The limits of the base's manifests, and of the revision's.
    pub limits: [ManifestLimits; 2],
    /// The provenance of the base, and of the revision.
    pub provenance: [String; 2],
}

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
        let records = self.change_records(revision).await?;
        let ChangeRecords { update, base, old, new, .. } = &records;
        let (base, limits) = (*base, records.limits[0]);
        if let Some(claim) = committer {
            // Afterwards the base gets no more manifests.
            self.abort_open_slots(Claim { revision: base.number, limits, ..claim }).await?;
        }
        let documents = Documents::new(old, format);
        let metadata = (layout::metadata_staging(revision), update.metadata.clone());
        let changes = self.changes(&records, &documents).await?;

        let mut checked = &[][..];
        if let Some(claim) = committer
            && self.successor(base).await? != Some(revision)
        {
            let checks = join!(
                self.check_revision(base),
                Box::pin(self.check_base_is_unchanged(&records, &documents)),
                Box::pin(self.check_can_put(revision, &metadata, &changes)),
                Box::pin(self.check_can_remove(revision, &metadata, &changes, format)),
            );
            checks.0.and(checks.1).and(checks.2).and(checks.3)?;
            checked = &changes.manifests;
            Box::pin(self.prepare_masking(revision, &metadata, &changes)).await?;
            self.commit_revision(claim, base).await?;
        } else {
            Box::pin(self.check_may_be_finished(revision, update, &documents)).await?;
        }

        // Afterwards no publisher can move a file of the base.
        try_join!(self.remove_staging(base), Box::pin(self.revoke_uploads(base.claim)))?;
        let obsolete = Box::pin(self.obsolete(revision, &changes, &metadata, format)).await?;
        if !obsolete.is_empty() {
            Box::pin(self.remove_in_order(revision, obsolete)).await?;
        }
        Box::pin(self.exclude_earlier_removals()).await?;
        Box::pin(self.mask(revision, &metadata, &changes)).await?;
        let (coordinates, last) = in_stages(metadata.1, new);
        Box::pin(self.put_chunks(revision, &(metadata.0, coordinates), &changes)).await?;
        let (written, copies) = (Documents::new(new, format), update.replaced_documents.as_deref());
        Box::pin(self.publish_merged(revision, (&last, copies), &changes.replaced, &written))
            .await?;
        for (committed, _) in checked {
            self.touch_manifest(committed.slot).await;
        }
        Box::pin(self.remove_guarding_markers(revision.claim)).await?;
        // A file that was found in place may be a later result's.
        self.check_revision(revision).await
    }

    /// Fails if a new file of `revision` is lost or damaged, or another program's file or a stalled write is in
    /// its way.
    async fn check_can_put(
        &self,
        revision: Revision,
        metadata: &Waiting,
        changes: &Changes<'_>,
    ) -> Result<()> {
        for (committed, folder) in &changes.manifests {
            self.check_staged(committed, folder).await?;
        }
        let all: Vec<_> = changes.chunks.iter().chain([metadata]).collect();
        let can_move = each(&all, CONCURRENT_SUB_SHUFFLES, |(folder, files)| {
            self.check_can_move(revision, folder, files, Replacing::Files(&changes.replaced))
        });
        let files = all.iter().flat_map(|(_, files)| files);
        let files = files.map(|file| (file.key.as_str(), file.checksum)).collect();
        let (can_move, is_safe) =
            join!(can_move, self.check_revives_no_write(&files, Some(revision.claim)));
        can_move.and(is_safe)
    }

    /// Refuses a `revision` that removes files, if a repeated request could remove later ones.
    async fn check_can_remove(
        &self,
        revision: Revision,
        metadata: &Waiting,
        changes: &Changes<'_>,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        if self.may_repeat_deletes() {
            let removed = self.obsolete(revision, changes, metadata, format).await?;
            if removed.iter().any(|(key, _)| !key.prefix_matches(&layout::bookkeeping())) {
                return self.check_keys_can_be_reused().await;
            }
        }
        Ok(())
    }

    /// Moves the new chunks of `revision` and of its `coordinates` to their keys.
    async fn put_chunks(
        &self,
        revision: Revision,
        coordinates: &Waiting,
        changes: &Changes<'_>,
    ) -> Result<()> {
        let all: Vec<_> = [coordinates].into_iter().chain(&changes.chunks).collect();
        let concurrency = 2 * concurrency_share(changes.chunks.len().min(CONCURRENT_SUB_SHUFFLES));
        let moves = each(&all, CONCURRENT_SUB_SHUFFLES, |(folder, files)| async move {
            let (files, old) = (Vec::from_iter(files), Replacing::Files(&changes.replaced));
            self.move_into_place(revision, folder, &files, old, concurrency).await.map(drop)
        });
        moves.await.map(drop)
    }

    async fn commit_revision(&self, claim: Claim, base: Revision) -> Result<()> {
        let later = layout::generation(claim.id, claim.generation + 1);
        let is_ours =
            async { if claim.job.is_some() { self.check_is_ours(claim).await } else { Ok(()) } };
        if try_join!(self.client.len(&later), is_ours)?.0.is_some() {
            return Err(self.fenced(Fence::Superseded));
        }
        if self.create_record(&layout::next(base), &claim.revision).await? != claim.revision {
            return Err(self.fenced(Fence::Updated));
        }
        Ok(())
    }

    pub(super) async fn change_records(&self, revision: Revision) -> Result<ChangeRecords> {
        let (update, mut new) =
            try_join!(self.update_record(revision), self.contents_of_other(revision))?;
        let base = Revision { number: update.base, ..revision };
        let mut old = self.contents_of_other(base).await?;
        let provenance = [&mut old, &mut new].map(|own| std::mem::take(&mut own.provenance));
        let (limits, old, new) =
            ([old.limits, new.limits], old.into_recorded(), new.into_recorded());
        Ok(ChangeRecords { revision, base, update, old, new, limits, provenance })
    }

    /// How the revision of `records` differs from its base, which has these `documents`.
    pub(super) async fn changes<'a>(
        &self,
        records: &ChangeRecords,
        documents: &'a Documents<'_>,
    ) -> Result<Changes<'a>> {
        let mut changes = self.changed_chunks(records).await?;
        for (key, expected) in documents.all() {
            changes.replaced.insert(self.final_key(key)?, expected);
            changes.obsolete.insert(self.final_key(key)?);
        }
        for file in &records.update.metadata {
            changes.obsolete.remove(&self.final_key(&file.key)?);
        }
        Ok(changes)
    }

    /// Compares the manifests of the two revisions of `records`.
    pub(super) async fn changed_chunks<'a>(&self, records: &ChangeRecords) -> Result<Changes<'a>> {
        let &ChangeRecords { revision, base, limits: [limits, own_limits], .. } = records;
        let hash = |committed: &Committed| xxh3_128(&envelope::encode(&committed.manifest.files));
        let (changes, unchanged) = (Mutex::new(Changes::default()), Mutex::new(BTreeSet::new()));
        let note_new = |_, read: Result<Committed>| {
            let (own, mut changes) = (read?, changes.lock());
            let Some(folder) = own.staging_after(base.number) else {
                return Ok(Some(Some(hash(&own))));
            };
            if self.client.is_file_system() {
                changes.manifests.push((own.clone(), folder.clone()));
            }
            changes.chunks.push((folder, own.manifest.files));
            Ok(Some(None))
        };
        let kept = self.map_manifests(revision, &own_limits, note_new).await?;
        self.check_has_all(revision, kept.len(), &own_limits).await?;
        let kept: BTreeSet<_> = kept.into_iter().flatten().collect();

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
        self.map_manifests(base, &limits, note_replaced).await?;

        // An edit lists the files that stay in manifests of its own.
        if *unchanged.lock() != kept {
            let note_kept = |_, read: Result<Committed>| {
                let (own, mut changes) = (read?, changes.lock());
                for file in &own.manifest.files {
                    changes.obsolete.remove(&self.published_key(base.claim, file)?);
                }
                Ok(Some(()))
            };
            let count = self.map_manifests(revision, &own_limits, note_kept).await?.len();
            self.check_has_all(revision, count, &own_limits).await?;
        }
        let mut changes = changes.into_inner();
        for (_, files) in &mut changes.chunks {
            for file in &*files {
                changes.obsolete.remove(&self.published_key(base.claim, file)?);
            }
            files.retain(|file| !file.is_intermediate());
        }
        Ok(changes)
    }

    /// Fails unless the complete `revision`, which has these `limits`, has `count` manifests.
    pub(super) async fn check_has_all(
        &self,
        revision: Revision,
        count: usize,
        limits: &ManifestLimits,
    ) -> Result<()> {
        if count == 0 || count as u64 != limits.sub_shuffles {
            return Err(self.removed(revision, &layout::slots(revision)).await);
        }
        Ok(())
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
        let folders = [layout::metadata_staging(revision), layout::staging(revision)];
        each(&folders, 2, |folder| self.client.remove_tree(folder)).await.map(drop)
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
        let is_small = file.len <= self.max_document_bytes(seen.size);
        let _room = self.closing.reserve(seen.size + if is_small { file.len } else { 0 }).await;
        let staged = layout::staged(folder, file);
        let new =
            async { if is_small { self.client.read(&staged, file.len).await } else { Ok(None) } };
        let is_extended = match try_join!(self.client.read_version(&key, &seen, 0..seen.size), new)?
        {
            (Some(_), _) if !is_small => false,
            (Some(old), Some(new)) if old != new => format.extends(&file.key, &old, &new),
            // If the new document has left its staging, it is published.
            _ => return Ok(None),
        };
        Ok(Some(((key, Expected::Version { identity: identity_of(&seen) }), is_extended)))
    }

    /// Removes `targets` while `revision` has no successor: documents from the root down, and then files.
    async fn remove_in_order(
        &self,
        revision: Revision,
        mut targets: Vec<Target<'_>>,
    ) -> Result<()> {
        targets.sort_by_key(removal_stage);
        let steps = targets.chunk_by(|one, other| removal_stage(one) == removal_stage(other));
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
        let remove_earlier = async {
            let recorded = self.history(revision.claim).await?.recorded.into_iter();
            let folders: Vec<_> =
                recorded.filter(|earlier| *earlier < revision).map(Revision::folder).collect();
            each(&folders, 2, |folder| self.client.remove_tree(folder)).await
        };
        let slots = layout::slots(first);
        try_join!(
            remove_earlier,
            self.client.remove_tree(&slots),
            self.remove_staging(first),
            self.remove_staging(revision),
        )
        .map(drop)
    }
}

/// Splits the `metadata` of a revision with these `contents` into the files that are moved with the chunks, and
/// the documents. Under a longer shape, the old chunk of a coordinate would give its padding as labels.
fn in_stages(mut metadata: Vec<Staged>, contents: &RecordedContents) -> (Vec<Staged>, Vec<Staged>) {
    let is_document = |object: &ExpectedObject| matches!(object, ExpectedObject::Document { .. });
    // The edit of another program's store records its documents by their bytes, and has no coordinates here.
    let has_coordinates = contents.objects.values().any(is_document);
    let is_coordinate = |key: &str| {
        has_coordinates && contents.objects.get(key).is_some_and(|own| !is_document(own))
    };
    let before_root = ..metadata.len().saturating_sub(1);
    let first = metadata.extract_if(before_root, |file| {
        is_coordinate(&file.key) || file.key.split('/').next() == Some(layout::BOOKKEEPING)
    });
    (first.collect(), metadata)
}
