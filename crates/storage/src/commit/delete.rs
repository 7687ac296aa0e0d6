//! Deleting a result, and nothing else that lies in its folder (journal 170).
//!
//! ```text
//!   the claim becomes a tombstone ► staging ► documents ► coordinates ► chunks ► records ► the claim
//! ```
//!
//! The tombstone fences off every job. The documents go before the chunks, so no Zarr reader opens a
//! result with holes in it. A record goes after the files that it names, so deleting again finishes
//! what a killed process began.
//!
//! The next result uses the same keys, and a deleter may be paused for any time. So it first gets a
//! right to remove files that ends with the result, and only then checks the claim: a [`Trash`], or in a
//! bucket [each object's version](super::removal).

use std::sync::{Arc, atomic::AtomicBool};

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    BOOKKEEPING, Destination, MetadataFormat,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    client::DELETE_BATCH,
    is_bookkeeping,
    ownership::{Documents, Expected, Found, Target},
    records::{
        contents::RecordedContents,
        envelope,
        layout::{self, Revision},
    },
    removal::Deletes,
    repository,
};
use crate::{
    Error, Result,
    error::is_full,
    fs::{MAX_KEY_DEPTH, OpenRoot, PathHandle, Trash, if_found},
};

const REPLACED: &str = "was deleted, and holds a new result by now";

/// What [`Destination::delete`] has done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// False if there was no result.
    pub deleted: bool,
    /// Whether the folder stays, because it holds something that no job has written.
    pub other_files_kept: bool,
}

/// What a deletion is told beside the claim that it is for.
#[derive(Clone, Copy)]
pub(super) struct DeleteOptions<'a> {
    /// No larger record is read.
    pub max_record_bytes: u64,
    /// A folder of bookkeeping that stays.
    pub spared: Option<&'a Path>,
    pub format: &'a dyn MetadataFormat,
    /// Whether any file at one of the result's keys is taken for the result's.
    pub is_forced: bool,
    /// Whether it waits for a completion that may have stalled. A coordinator does not.
    pub waits: bool,
    /// Files that earlier deletions have [kept](super::kept), and that this one removes.
    pub kept: &'a [Target<'static>],
}

impl<'a> DeleteOptions<'a> {
    pub fn new(max_record_bytes: u64, format: &'a dyn MetadataFormat) -> Self {
        Self { max_record_bytes, spared: None, format, is_forced: false, waits: false, kept: &[] }
    }
}

impl Destination {
    /// Deletes the result, complete or not, and makes any job that still writes it fail. Files that are
    /// not the ones that it published stay. Refuses a DEST that holds only other data, and a result whose
    /// documents would stay. No record of more than `max_record_bytes` is read.
    ///
    /// No link is followed if the location [is confined](crate::Location::confined).
    pub async fn delete(
        &self,
        max_record_bytes: u64,
        format: &dyn MetadataFormat,
    ) -> Result<Deletion> {
        let options = DeleteOptions { waits: true, ..DeleteOptions::new(max_record_bytes, format) };
        self.delete_with(self.claim_record().await?, options).await
    }

    /// The id of the claim, also of a result that is being deleted.
    pub async fn claim_id(&self) -> Result<Option<u64>> {
        Ok(self.claim_record().await?.map(|claim| claim.id))
    }

    /// Like [`Self::delete`], but refuses a result that began after [`Self::claim_id`] gave `id`.
    pub async fn delete_identified(
        &self,
        id: Option<u64>,
        max_record_bytes: u64,
        format: &dyn MetadataFormat,
    ) -> Result<Deletion> {
        let claim = self.claim_record().await?;
        if claim.as_ref().is_some_and(|claim| Some(claim.id) != id) {
            return Err(self.occupied(REPLACED.into()));
        }
        self.delete_with(claim, DeleteOptions::new(max_record_bytes, format)).await
    }

    /// Like [`Self::delete`], but deletes whatever lies at the result's keys, and reopens a closed DEST.
    /// The caller vouches that no earlier delete can still arrive. Only clients may call this.
    pub async fn delete_by_force(&self, format: &dyn MetadataFormat) -> Result<Deletion> {
        let kept = &self.kept_files().await?;
        let options =
            DeleteOptions { is_forced: true, kept, ..DeleteOptions::new(u64::MAX, format) };
        let mut dest = self.clone();
        dest.client.bucket.ignores_uploads =
            matches!(self.check_can_revoke_uploads().await, Err(Error::BadLocation { .. }));
        let deletion = dest.delete_with(self.claim_record().await?, options).await?;
        if !self.client.is_file_system() {
            self.client.remove_tree(&layout::pending_records()).await?;
        }
        Ok(deletion)
    }

    async fn delete_with(
        &self,
        claim: Option<ClaimRecord>,
        options: DeleteOptions<'_>,
    ) -> Result<Deletion> {
        if claim.as_ref().is_some_and(|claim| claim.is_guest) {
            return Err(Error::NoResult { dest: self.location().clone() });
        }
        let deleted = claim.is_some() || !options.kept.is_empty();
        self.delete_claim(claim, options).await?;
        if !deleted {
            Box::pin(self.remove_placeholder()).await?;
        }
        let other_files_kept = match self.location().as_path().map(ToOwned::to_owned) {
            Some(root) => {
                let remove = move || Ok(if_found(remove_if_empty(&root))? == Some(false));
                self.client.blocking("delete", &Path::default(), remove).await?
            }
            None => self.first_data().await?.is_some(),
        };
        Ok(Deletion { deleted, other_files_kept })
    }

    /// Deletes the result if it has the claim `id`. Only clients may call this.
    pub async fn delete_if_claimed_by(&self, id: u64, format: &dyn MetadataFormat) -> Result<()> {
        let Some(claim) = self.claim_record().await?.filter(|claim| claim.id == id) else {
            return Ok(());
        };
        self.delete_claim(Some(claim), DeleteOptions::new(u64::MAX, format)).await
    }

    /// Deletes the result of `claim` and no other, or with `None` the bookkeeping that has no claim.
    pub(super) async fn delete_claim(
        &self,
        claim: Option<ClaimRecord>,
        options: DeleteOptions<'_>,
    ) -> Result<()> {
        let id = claim.as_ref().map(|claim| claim.id);
        let is_guest = claim.as_ref().is_some_and(|claim| claim.is_guest);
        if let Some(id) = id.filter(|_| !is_guest) {
            if !options.is_forced {
                self.check_can_revoke_uploads().await?;
            }
            Box::pin(self.check_documents_can_go(id, options)).await?;
        }
        // The tombstone is noted before any record is read that says what to delete.
        let tombstone = match claim {
            Some(live) if !live.is_deleted => {
                self.write_tombstone(live).await?;
                self.claim_record().await?.filter(|claim| claim.is_deleted)
            }
            claim => claim,
        };
        let nonce = tombstone.and_then(|tombstone| tombstone.nonce);
        if id.is_none() && options.kept.is_empty() && self.first_data().await?.is_some() {
            return Err(Error::NoResult { dest: self.location().clone() });
        }
        let (deleter, has_failed) = (
            |right| Deleter { dest: self, right, id, nonce, is_guest, options },
            AtomicBool::new(false),
        );
        if !self.client.is_file_system() {
            if let Some(id) = id.filter(|_| !options.is_forced) {
                Box::pin(self.outlast_uploads(id, options.waits)).await?;
            }
            let by_version = deleter(Right::Bucket(Deletes::ByVersion));
            if id.is_none() && by_version.list(&layout::bookkeeping()).await?.is_empty() {
                return Ok(());
            }
            if self.deletes_by_version().await? {
                return Box::pin(by_version.run()).await;
            }
            let by_name = deleter(Right::Bucket(Deletes::ByName(&has_failed)));
            return self.delete_by_name(&has_failed, Box::pin(by_name.run())).await;
        }
        let spare = id.map(|id| layout::generations(id).to_string());
        let create = move |root: std::io::Result<OpenRoot>| {
            if_found(root.and_then(|root| Trash::create(root.refusing_links(), spare.as_deref())))
        };
        let trash = self.client.in_folder("delete", create).await?.flatten().map(Arc::new);
        let Some(trash) = trash else { return Ok(()) };
        let outcome = Box::pin(deleter(Right::Trash(&trash)).run()).await;
        let is_done = outcome.is_ok();
        let release = move || trash.release(is_done);
        outcome.and(self.client.blocking("delete", &layout::bookkeeping(), release).await)
    }

    /// The contents of `revision`, unless their record is absent or damaged.
    async fn contents_to_delete(
        &self,
        revision: Revision,
        options: DeleteOptions<'_>,
    ) -> Result<Option<RecordedContents>> {
        let record =
            self.client.read(&layout::contents(revision), options.max_record_bytes).await?;
        Ok(record.and_then(|bytes| envelope::decode(&bytes).ok()))
    }

    /// Refuses to delete chunks from under a document that would stay, since readers would then take
    /// their absence for the fill value.
    async fn check_documents_can_go(&self, id: u64, options: DeleteOptions<'_>) -> Result<()> {
        let (visible, mut contents) = (self.history(id).await?.visible(), Vec::new());
        for &revision in &visible {
            match self.contents_to_delete(revision, options).await? {
                None => self.check_has_no_chunks(revision, options).await?,
                Some(_) if options.is_forced => {}
                Some(recorded) => contents.push(recorded),
            }
        }
        let documents: Vec<_> =
            contents.iter().map(|own| Documents::new(own, options.format)).collect();
        let mut targets = Vec::new();
        for (key, expected) in documents.iter().flat_map(Documents::all) {
            if matches!(expected, Expected::Document { .. }) {
                targets.push((self.final_key(key)?, expected));
            }
        }
        let Err(error) = self.check_is_unaltered(&targets).await else { return Ok(()) };
        let has_chunks = !self.manifest_keys(visible[0], 1).await?.is_empty()
            || self.successor(visible[0]).await?.is_some();
        // The document may be that of the next result, or of a user who has come after it.
        if error.is_transient() || has_chunks && self.claim_id().await? == Some(id) {
            Err(error)
        } else {
            Ok(())
        }
    }

    /// Refuses a result that has chunks and has lost the record of its documents. That record is written
    /// before any chunk, and deleted after all of them.
    async fn check_has_no_chunks(
        &self,
        revision: Revision,
        options: DeleteOptions<'_>,
    ) -> Result<()> {
        for slot in self.manifest_keys(revision, DELETE_BATCH as u64).await? {
            let files = self.files_of(&slot, options.max_record_bytes).await?;
            let Some((key, expected)) = files.first() else { continue };
            // The record may have been written meanwhile, and the chunk may be the next result's.
            if matches!(self.look(key, *expected).await?, Found::Own(_))
                && self.contents_to_delete(revision, options).await?.is_none()
                && self.claim_id().await? == Some(revision.claim)
            {
                return Err(self.occupied(format!(
                    "is not deleted: {} is damaged or missing, so its metadata cannot be told from \
                     other files",
                    layout::contents(revision)
                )));
            }
        }
        Ok(())
    }
}

/// Removes DEST's folder if nothing is left in it, and returns whether that is so.
fn remove_if_empty(root: &std::path::Path) -> std::io::Result<bool> {
    PathHandle::find(root, BOOKKEEPING).and_then(|folder| folder.remove_if_empty()).ok();
    let root = PathHandle::find(root, "")?;
    // An empty DEST stays if its parent may not be written.
    root.remove_if_empty().ok();
    root.is_empty()
}

/// What keeps the requests of a deletion from the next result.
#[derive(Clone, Copy)]
enum Right<'a> {
    /// On a file system.
    Trash(&'a Arc<Trash>),
    Bucket(Deletes<'a>),
}

/// What a folder of bookkeeping holds.
#[derive(Clone, Copy)]
enum Records {
    Manifests { is_newest: bool },
    Other,
}

/// A deletion that has its right to remove files.
struct Deleter<'a> {
    dest: &'a Destination,
    right: Right<'a>,
    /// The claim that is deleted, if there is one.
    id: Option<u64>,
    /// The [nonce](ClaimRecord::nonce) of the tombstone under which this deletion began.
    nonce: Option<u64>,
    /// Whether the files are [another program's](ClaimRecord::is_guest), and only the records go.
    is_guest: bool,
    options: DeleteOptions<'a>,
}

impl Deleter<'_> {
    async fn run(&self) -> Result<()> {
        if let Some(id) = self.id {
            let history = self.dest.history(id).await?;
            self.delete_bookkeeping(&layout::incoming(id)).await?;
            for &revision in [Revision::first(id)].iter().chain(&history.recorded) {
                self.delete_bookkeeping(&layout::metadata_staging(revision)).await?;
                self.delete_bookkeeping(&layout::staging(revision)).await?;
            }
            if self.dest.repository().is_some() && !self.is_guest {
                Box::pin(self.delete_repository()).await?;
            }
            if !self.is_guest {
                self.delete_files(&history.visible()).await?;
            }
            // Their folders may be more than a listing of a user's DEST passes over (journal 900).
            self.tidy(layout::intermediates(id).as_ref()).await.ok();
        }
        self.remove(self.options.kept, true).await?;
        self.delete_targets(vec![(layout::marker(), Expected::Anything)], true).await?;
        self.delete_bookkeeping(&layout::bookkeeping()).await?;
        let had_files = self.id.is_some() && !self.is_guest || !self.options.kept.is_empty();
        self.tidy(if had_files { "" } else { BOOKKEEPING }).await?;
        self.delete_targets(
            self.id.iter().map(|_| (layout::claim(), Expected::Anything)).collect(),
            true,
        )
        .await
    }

    /// Deletes an Icechunk repository with all its history. The head goes first, so no reader begins on a
    /// snapshot that has lost files. The other names are never used again.
    async fn delete_repository(&self) -> Result<()> {
        self.delete_bookkeeping(&repository::staged_heads()).await?;
        let reused = repository::REUSED_KEYS.map(|key| vec![(key.into(), Expected::Anything)]);
        for target in reused {
            self.delete_targets(target, true).await?;
        }
        for folder in repository::FOLDERS.map(Path::from) {
            let mut previous = Vec::new();
            loop {
                let is_due = repository::has_unique_name;
                let keys = self.dest.client.first_keys(&folder, DELETE_BATCH, is_due).await?;
                if keys.is_empty() || keys == previous || !self.check_claim().await? {
                    break;
                }
                self.delete_names(keys.clone()).await?;
                previous = keys;
            }
        }
        Ok(())
    }

    /// On a file system, removes the empty folders below `top`.
    async fn tidy(&self, top: &str) -> Result<()> {
        let Right::Trash(trash) = self.right else { return Ok(()) };
        self.check_claim().await?;
        let (trash, top) = (Arc::clone(trash), top.to_owned());
        let tidy = move || if_found(trash.tidy(&top, MAX_KEY_DEPTH + 1));
        self.dest.client.blocking("delete", &Path::default(), tidy).await.map(drop)
    }

    /// Deletes what the `visible` revisions have published, and their manifests. The older goes first, since
    /// an update may still be replacing its files.
    async fn delete_files(&self, visible: &[Revision]) -> Result<()> {
        let mut contents = Vec::new();
        for &revision in visible {
            let recorded = self.dest.contents_to_delete(revision, self.options).await?;
            contents.push((recorded.unwrap_or_default(), Some(&revision) == visible.last()));
        }
        // Without the root's document, no reader opens a group that has lost some of its arrays.
        let step_of = |key: &str, expected: Expected<'_>| match expected {
            Expected::File { .. } => 2,
            _ => u8::from(key.contains('/')),
        };
        for step in 0..3 {
            for (recorded, is_newest) in &contents {
                let documents = Documents::new(recorded, self.options.format);
                let mut targets = Vec::new();
                for (key, expected) in documents.all() {
                    if step_of(key, expected) == step {
                        targets.push((self.dest.final_key(key)?, expected));
                    }
                }
                self.delete_targets(targets, *is_newest).await?;
            }
        }
        for (&revision, &(_, is_newest)) in visible.iter().zip(&contents) {
            self.delete_records(&layout::slots(revision), Records::Manifests { is_newest }).await?;
        }
        Ok(())
    }

    /// Deletes the protocol's own files under `folder`.
    async fn delete_bookkeeping(&self, folder: &Path) -> Result<()> {
        self.delete_records(folder, Records::Other).await
    }

    /// The same. If they are manifests, the files that they name are deleted first.
    async fn delete_records(&self, folder: &Path, records: Records) -> Result<()> {
        let mut previous = Vec::new();
        loop {
            let keys = self.list(folder).await?;
            // S3 lists a key that ends in a slash without it, so deleting it has no effect.
            if keys.is_empty() || keys == previous {
                return Ok(());
            }
            if let Records::Manifests { is_newest } = records {
                for slot in &keys {
                    let chunks = self.dest.files_of(slot, self.options.max_record_bytes).await?;
                    self.delete_targets(chunks, is_newest).await?;
                }
            }
            self.delete_names(keys.clone()).await?;
            previous = keys;
        }
    }

    /// One batch of the protocol's own files under `folder`, without pending records, this deletion's
    /// records of kept files, and those whose names the next result uses too.
    async fn list(&self, folder: &Path) -> Result<Vec<Path>> {
        let (client, kept) =
            (&self.dest.client, [layout::claim(), layout::marker(), layout::pending_records()]);
        let of_kept_files = self.id.filter(|_| !self.options.is_forced).map(layout::kept);
        let kept: Vec<_> = kept.iter().chain(&of_kept_files).chain(self.options.spared).collect();
        let is_due = |key: &Path| {
            is_bookkeeping(key.as_ref().as_ref())
                && !kept.iter().any(|kept| key.prefix_matches(kept))
        };
        client.first_keys(folder, DELETE_BATCH, is_due).await
    }

    /// Deletes bookkeeping whose names are never used again.
    async fn delete_names(&self, keys: Vec<Path>) -> Result<()> {
        self.check_claim().await?;
        let Right::Trash(trash) = self.right else {
            return self.dest.client.remove(&layout::bookkeeping(), keys).await;
        };
        let targets: Vec<_> = keys.into_iter().map(|key| (key, Expected::Anything)).collect();
        self.dest.remove_files(trash, &targets).await.map(drop)
    }

    /// Deletes the result's files at keys that another program, or the next result, may use too. Other
    /// files there are recorded only if their revision `is_newest`, since they may be its successor's.
    async fn delete_targets(&self, mut targets: Vec<Target<'_>>, is_newest: bool) -> Result<()> {
        if self.options.is_forced {
            for (_, expected) in &mut targets {
                *expected = Expected::Anything;
            }
        }
        self.remove(&targets, is_newest).await
    }

    async fn remove(&self, targets: &[Target<'_>], records_kept: bool) -> Result<()> {
        for batch in targets.chunks(DELETE_BATCH) {
            let kept = match self.right {
                Right::Bucket(deletes) => {
                    self.dest.remove_objects(deletes, batch, || self.check_claim()).await?
                }
                Right::Trash(trash) if self.check_claim().await? => {
                    self.dest.remove_files(trash, batch).await?
                }
                Right::Trash(_) => break,
            };
            let kept = self.dest.describe_kept(&kept).await?;
            if let Some(id) = self.id.filter(|_| records_kept && !kept.is_empty())
                && self.check_claim().await?
            {
                match self.dest.record_kept(id, kept).await {
                    // A deletion must work on a full volume.
                    Err(Error::Store { cause, .. }) if is_full(&cause) => {}
                    recorded => recorded?,
                }
            }
        }
        Ok(())
    }

    /// Fails unless DEST has no claim, or this deletion's tombstone. Returns false if that tombstone
    /// is gone: another deleter has then finished, and what lies in DEST came later (journal 915).
    async fn check_claim(&self) -> Result<bool> {
        let claim = match self.right {
            // DEST's path may name another folder by now than the one that the trash removes from.
            Right::Trash(trash) => {
                let trash = Arc::clone(trash);
                let read = move || trash.read(layout::claim().as_ref(), MAX_CLAIM_BYTES);
                let bytes = self.dest.client.blocking("read", &layout::claim(), read).await?;
                bytes.map(|bytes| self.dest.decode_claim_record(&bytes)).transpose()?
            }
            Right::Bucket(_) => self.dest.claim_record().await?,
        };
        if claim.as_ref().is_some_and(|claim| !claim.is_deleted || Some(claim.id) != self.id) {
            return Err(self.dest.occupied(REPLACED.into()));
        }
        if claim.as_ref().is_some_and(|tombstone| tombstone.nonce != self.nonce) {
            let problem = "is being deleted by another process. If that has ended, delete it again";
            return Err(self.dest.occupied(problem.into()));
        }
        Ok(claim.is_some() || self.id.is_none())
    }
}
