//! Deleting a result, and nothing else that lies in its folder (journal 170).
//!
//! ```text
//!   the claim becomes a tombstone ► staging ► documents ► coordinates ► chunks ► records ► the claim
//! ```
//!
//! The tombstone fences off every job, and without staging no publisher has anything to move. The
//! documents go before the chunks, so no Zarr reader opens a result with holes in it. A record goes
//! after the files that it names, so deleting again finishes what a killed process began.
//!
//! The next result uses the same keys, and a deleter may be paused for any time. So it first gets a
//! right to remove files that a new claim either revokes (a [`Trash`]) or waits for (a pending
//! record, in a bucket), and only then checks the claim (journal 200). On Azure that right is each
//! object's `ETag`.

use std::{collections::BTreeSet, sync::Arc};

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    BOOKKEEPING, Destination, Manifest,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    client::{DELETE_BATCH, each, listing::ListedChild},
    conditional::ConditionalSender,
    is_bookkeeping,
    pending::{Harmless, PendingKind},
    records::{
        contents::{ExpectedObject, RecordedContents},
        envelope, layout,
    },
};
use crate::{
    Error, Result,
    fs::{CONCURRENT_DELETES, MAX_KEY_DEPTH, OpenRoot, PathHandle, Trash, if_found},
};

/// The most manifests that are listed in a user's DEST, if they are to stay.
const MAX_KEPT_MANIFESTS: u64 = 1 << 14;
const REPLACED: &str = "was deleted, and holds a new result by now";

/// What [`Destination::delete`] has done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// False if there was no result.
    pub deleted: bool,
    /// Whether the folder stays, because it holds something that no job has recorded.
    pub other_files_kept: bool,
}

/// What a deletion is told beside the claim that it is for.
#[derive(Clone, Copy)]
pub(super) struct DeleteOptions<'a> {
    /// No larger record is read.
    pub max_record_bytes: u64,
    /// A folder of bookkeeping that stays.
    pub spared: Option<&'a Path>,
    /// See [`Harmless::creating`].
    pub creating: Option<&'a BTreeSet<String>>,
    /// Whether the user vouches that no pending request can still arrive.
    pub is_forced: bool,
}

impl DeleteOptions<'_> {
    pub fn new(max_record_bytes: u64) -> Self {
        Self { max_record_bytes, spared: None, creating: None, is_forced: false }
    }
}

impl Destination {
    /// Deletes the result, complete or not, and makes any job that still writes it fail. Refuses a
    /// DEST that holds only other data. No record of more than `max_record_bytes` is read.
    ///
    /// No link is followed if the location [is confined](crate::Location::confined).
    pub async fn delete(&self, max_record_bytes: u64) -> Result<Deletion> {
        self.delete_with(self.claim_record().await?, DeleteOptions::new(max_record_bytes)).await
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
    ) -> Result<Deletion> {
        let claim = self.claim_record().await?;
        if claim.as_ref().is_some_and(|claim| Some(claim.id) != id) {
            return Err(self.occupied(REPLACED.into()));
        }
        self.delete_with(claim, DeleteOptions::new(max_record_bytes)).await
    }

    /// Like [`Self::delete`], and removes the pending records that keep a bucket's DEST closed. The
    /// caller vouches that none of their requests can still arrive. Only clients may call this.
    pub async fn delete_and_reopen(&self) -> Result<Deletion> {
        let options = DeleteOptions { is_forced: true, ..DeleteOptions::new(u64::MAX) };
        let deletion = self.delete_with(self.claim_record().await?, options).await?;
        self.client.remove_tree(&layout::pending_records()).await.map(|()| deletion)
    }

    async fn delete_with(
        &self,
        claim: Option<ClaimRecord>,
        options: DeleteOptions<'_>,
    ) -> Result<Deletion> {
        let deleted = claim.is_some();
        self.delete_claim(claim, options).await?;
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
    pub async fn delete_if_claimed_by(&self, id: u64) -> Result<()> {
        let Some(claim) = self.claim_record().await?.filter(|claim| claim.id == id) else {
            return Ok(());
        };
        self.delete_claim(Some(claim), DeleteOptions::new(u64::MAX)).await
    }

    /// Deletes the result of `claim` and no other, or with `None` the bookkeeping that has no claim.
    pub(super) async fn delete_claim(
        &self,
        claim: Option<ClaimRecord>,
        options: DeleteOptions<'_>,
    ) -> Result<()> {
        let id = claim.as_ref().map(|claim| claim.id);
        let DeleteOptions { creating, is_forced, .. } = options;
        let live = claim.filter(|claim| !claim.is_deleted);
        let is_partly_deleted = live.is_some();
        if let Some(claim) = live {
            self.write_tombstone(claim).await?;
        }
        if id.is_some() && !is_forced {
            // An upload that arrived after its manifest was deleted would pass for a user's file.
            let kinds = &[PendingKind::Delete, PendingKind::Copy];
            match self.check_nothing_pending(Harmless { kinds, creating, uploads_of: None }).await {
                Err(Error::RequestsPending { dest, .. }) => {
                    return Err(Error::RequestsPending { dest, is_partly_deleted });
                }
                outcome => outcome?,
            }
        }
        let may_have_strays = is_forced || creating.is_some();
        let strays = &if may_have_strays { self.pending_keys().await? } else { BTreeSet::new() };
        if id.is_none() && strays.is_empty() && self.first_data().await?.is_some() {
            return Err(Error::NoResult { dest: self.location().clone() });
        }
        let deleter = |dest, right| Deleter { dest, right, id, strays, options };
        if !self.client.is_file_system() {
            let is_empty = id.is_none()
                && strays.is_empty()
                && (deleter(self.clone(), Right::Announced(None))
                    .list(&layout::bookkeeping())
                    .await?)
                    .is_empty();
            if is_empty {
                return Ok(());
            }
            // The next result may keep a late upload that has the right bytes, and so its `ETag`.
            let may_fence = ConditionalSender::is_fence_in(self) && strays.is_empty();
            if may_fence && let Some(sender) = ConditionalSender::of(self).await? {
                return deleter(self.clone(), Right::Conditional(&sender)).run().await;
            }
            let delete = |dest: Self| async move {
                let sender = if may_fence { None } else { ConditionalSender::of(&dest).await? };
                let right = Right::Announced(sender.as_ref());
                Deleter { dest, right, id, strays, options }.run().await
            };
            return self.announced(id.unwrap_or(0), PendingKind::Delete, Vec::new(), delete).await;
        }
        let spare = id.map(|id| layout::generations(id).to_string());
        let create = move |root: std::io::Result<OpenRoot>| {
            if_found(root.and_then(|root| Trash::create(root.refusing_links(), spare.as_deref())))
        };
        let trash = self.client.in_folder("delete", create).await?.flatten().map(Arc::new);
        let Some(trash) = trash else { return Ok(()) };
        let outcome = deleter(self.clone(), Right::Trash(&trash)).run().await;
        let is_done = outcome.is_ok();
        let release = move || trash.release(is_done);
        outcome.and(self.client.blocking("delete", &layout::bookkeeping(), release).await)
    }

    /// The keys of all metadata, coordinates and chunks that jobs have recorded for DEST. As for
    /// [`Self::manifests`], only clients may call this.
    pub async fn recorded_keys(&self) -> Result<BTreeSet<String>> {
        let Some(claim) = self.claim_record().await? else { return Ok(BTreeSet::new()) };
        let contents = self.contents(claim.id).await?;
        // An overwrite copies its records in any order, and all of them before any other file.
        if contents.is_none() && claim.is_copy {
            return Ok(BTreeSet::new());
        }
        let metadata = contents.unwrap_or_default().objects.into_keys();
        let files = self.manifests().await?.into_iter().flat_map(|manifest| manifest.files);
        Ok(metadata.chain(files.map(|file| file.key)).collect())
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
    /// In a bucket that deletes only the version of an object that was seen.
    Conditional(&'a ConditionalSender),
    /// In any other bucket. One pending record covers the whole deletion. That does not hold off
    /// other programs, so files outside the bookkeeping are deleted by their `ETag`s if they can be.
    Announced(Option<&'a ConditionalSender>),
}

/// A deletion that has its right to remove files.
struct Deleter<'a> {
    dest: Destination,
    right: Right<'a>,
    /// The claim that is deleted, if there is one.
    id: Option<u64>,
    /// The keys that late uploads may have written, and that no manifest need name any more.
    strays: &'a BTreeSet<String>,
    options: DeleteOptions<'a>,
}

impl Deleter<'_> {
    async fn run(&self) -> Result<()> {
        if let Some(id) = self.id {
            for staging in [layout::incoming(id), layout::metadata_staging(id), layout::staging(id)]
            {
                self.delete_bookkeeping(&staging).await?;
            }
            // No copy can begin now. One that has begun may bring its file back, and then the records
            // must tell that from a user's.
            let keeps_records = self.may_have_late_copies().await?;
            self.delete_files(id, keeps_records).await?;
            if keeps_records {
                return Ok(());
            }
            // Their folders may be more than a listing of a user's DEST passes over (journal 900).
            self.tidy(layout::intermediates(id).as_ref()).await.ok();
        }
        let strays = self.strays.iter().map(|key| self.dest.final_key(key));
        self.delete_keys(strays.collect::<Result<_>>()?).await?;
        self.delete_bookkeeping(&layout::bookkeeping()).await?;
        self.tidy(if self.id.is_some() { "" } else { BOOKKEEPING }).await?;
        self.delete_keys(self.id.iter().map(|_| layout::claim()).collect()).await
    }

    /// On a file system, removes the empty folders below `top`.
    async fn tidy(&self, top: &str) -> Result<()> {
        let Right::Trash(trash) = self.right else { return Ok(()) };
        self.check_claim().await?;
        let (trash, top) = (Arc::clone(trash), top.to_owned());
        let tidy = move || if_found(trash.tidy(&top, MAX_KEY_DEPTH + 1));
        self.dest.client.blocking("delete", &Path::default(), tidy).await.map(drop)
    }

    async fn may_have_late_copies(&self) -> Result<bool> {
        if self.options.is_forced {
            return Ok(false);
        }
        let kinds = &[PendingKind::Delete, PendingKind::Upload, PendingKind::Create];
        match self.dest.check_nothing_pending(Harmless { kinds, ..Harmless::default() }).await {
            Err(Error::RequestsPending { .. }) => Ok(true),
            outcome => outcome.map(|()| false),
        }
    }

    /// Deletes what is published under the claim `id`, and its manifests unless it `keeps_records`.
    async fn delete_files(&self, id: u64, keeps_records: bool) -> Result<()> {
        let (dest, max_record_bytes) = (&self.dest, self.options.max_record_bytes);
        // The files that a damaged record names cannot be told from the user's own, and so they stay.
        let contents = dest.client.read(&layout::contents(id), max_record_bytes).await?;
        let contents = contents.and_then(|bytes| envelope::decode::<RecordedContents>(&bytes).ok());
        let (documents, coordinates): (Vec<_>, _) = (contents.iter())
            .flat_map(|contents| &contents.objects)
            .partition(|(_, object)| matches!(object, ExpectedObject::Document { .. }));
        // Without the root's document, no reader opens a group that has lost some of its arrays.
        let (root, documents): (Vec<_>, _) =
            documents.into_iter().partition(|(key, _)| !key.contains('/'));
        for objects in [root, documents, coordinates] {
            let keys = objects.into_iter().map(|(key, _)| dest.final_key(key));
            self.delete_keys(keys.collect::<Result<_>>()?).await?;
        }
        if !keeps_records {
            return self.delete_records(&layout::slots(id), true).await;
        }
        let manifest = |child| match child {
            ListedChild::Object { key, len: 1.. } => Some(key),
            _ => None,
        };
        let slots = dest.client.list(&layout::slots(id), MAX_KEPT_MANIFESTS, manifest).await?;
        if slots.len() as u64 == MAX_KEPT_MANIFESTS {
            let dest = dest.location().clone();
            return Err(Error::RequestsPending { dest, is_partly_deleted: true });
        }
        each(&slots, 1, |slot| self.delete_chunks(slot)).await?;
        self.delete_bookkeeping(&layout::intermediates(id)).await
    }

    /// Deletes the files that the manifest in `slot` names.
    async fn delete_chunks(&self, slot: &Path) -> Result<()> {
        let manifest = self.dest.client.read(slot, self.options.max_record_bytes).await?;
        let manifest = manifest.and_then(|bytes| Manifest::decode(&bytes).ok());
        let files = manifest.unwrap_or_default().files.into_iter();
        let keys = files.map(|file| self.dest.final_key(&file.key));
        self.delete_keys(keys.collect::<Result<_>>()?).await
    }

    /// Deletes the protocol's own files under `folder`.
    async fn delete_bookkeeping(&self, folder: &Path) -> Result<()> {
        self.delete_records(folder, false).await
    }

    /// The same. If they `are_manifests`, the files that they name are deleted first.
    async fn delete_records(&self, folder: &Path, are_manifests: bool) -> Result<()> {
        let mut previous = Vec::new();
        loop {
            let keys = self.list(folder).await?;
            // S3 lists a key that ends in a slash without it, so deleting it has no effect.
            if keys.is_empty() || keys == previous {
                return Ok(());
            }
            for slot in keys.iter().filter(|_| are_manifests) {
                self.delete_chunks(slot).await?;
            }
            self.delete_keys(keys.clone()).await?;
            previous = keys;
        }
    }

    /// One batch of the protocol's own files under `folder`, without the claim and pending records.
    async fn list(&self, folder: &Path) -> Result<Vec<Path>> {
        let (client, kept) = (&self.dest.client, [layout::claim(), layout::pending_records()]);
        let is_due = |key: &Path| {
            is_bookkeeping(key.as_ref().as_ref())
                && !kept.iter().chain(self.options.spared).any(|kept| key.prefix_matches(kept))
        };
        client.first_keys(folder, DELETE_BATCH, is_due).await
    }

    async fn delete_keys(&self, keys: Vec<Path>) -> Result<()> {
        let client = &self.dest.client;
        for batch in keys.chunks(DELETE_BATCH) {
            let is_visible = |key: &Path| !key.prefix_matches(&layout::bookkeeping());
            let sender = match self.right {
                Right::Conditional(sender) => Some(sender),
                Right::Announced(sender) => sender.filter(|_| batch.iter().any(is_visible)),
                Right::Trash(_) => None,
            };
            if let Some(sender) = sender {
                sender.delete(batch.to_vec(), || self.check_claim()).await?;
                continue;
            }
            if !self.check_claim().await? && batch.iter().any(is_visible) {
                return Ok(());
            }
            let Right::Trash(trash) = self.right else {
                client.retry("delete", &batch[0], 0, || client.delete(batch.to_vec())).await?;
                continue;
            };
            each(batch, CONCURRENT_DELETES, |key| {
                let (trash, name) = (Arc::clone(trash), key.to_string());
                client.blocking("delete", key, move || trash.remove(&name))
            })
            .await?;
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
            Right::Conditional(_) | Right::Announced(_) => self.dest.claim_record().await?,
        };
        if claim.as_ref().is_some_and(|claim| !claim.is_deleted || Some(claim.id) != self.id) {
            return Err(self.dest.occupied(REPLACED.into()));
        }
        Ok(claim.is_some() || self.id.is_none())
    }
}
