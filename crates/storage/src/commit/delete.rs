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

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicBool},
};

use futures::join;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    BOOKKEEPING, Destination, MetadataFormat,
    claim::ClaimRecord,
    client::DELETE_BATCH,
    deleter::{DeleteOptions, Deleter, REPLACED, Right},
    ownership::{Documents, Expected, Found},
    records::layout::{self, Revision},
    removal::Deletes,
};
use crate::{
    Error, Result,
    fs::{OpenRoot, PathHandle, Trash, if_found},
};

const OVERTAKEN: &str = "is not deleted: another command has begun to write there\n  The result is left as it is. Look at it before you run the same command again.";

/// What [`Destination::delete`] has done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// False if there was no result.
    pub deleted: bool,
    /// Whether the folder stays, because it holds something that no job has written.
    pub other_files_kept: bool,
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
            let can_revoke = async {
                if options.is_forced { Ok(()) } else { self.check_can_revoke_uploads().await }
            };
            let checks = join!(
                self.check_is_not_renamed(),
                can_revoke,
                Box::pin(self.check_documents_can_go(id, options))
            );
            checks.0.and(checks.1).and(checks.2)?;
        }
        // The tombstone is noted before any record is read that says what to delete.
        let tombstone = match claim {
            Some(live) if !live.is_deleted => {
                let id = live.id;
                self.write_tombstone(live).await?;
                let standing = self.claim_record().await?;
                if standing.as_ref().is_some_and(|claim| claim.is_live(id)) {
                    return Err(self.occupied(OVERTAKEN.into()));
                }
                standing.filter(|claim| claim.is_deleted)
            }
            claim => claim,
        };
        let nonce = tombstone.and_then(|tombstone| tombstone.nonce);
        if id.is_none() && options.kept.is_empty() && self.first_data().await?.is_some() {
            return Err(Error::NoResult { dest: self.location().clone() });
        }
        if let Some(id) = id.filter(|_| !options.is_forced) {
            Box::pin(self.settle_markers(id, None)).await?;
            match Box::pin(self.outlast_uploads(id, options.waits)).await {
                // A guest frees no key, so it need not wait.
                Err(Error::Occupied { .. }) if is_guest => {
                    Box::pin(self.client.settle_uploads(id, false)).await?;
                }
                outcome => outcome?,
            }
        }
        let guarded = &match self.guarded_keys().await {
            Err(Error::Occupied { .. }) if options.is_forced => BTreeSet::new(),
            guarded => guarded?,
        };
        let (deleter, has_failed) = (
            |right| Deleter { dest: self, right, id, nonce, is_guest, guarded, options },
            AtomicBool::new(id.is_some() && !is_guest && self.may_repeat_deletes()),
        );
        if !self.client.is_file_system() {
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
        for own in &documents {
            targets.extend(own.targets(self)?);
        }
        targets.retain(|(_, expected)| matches!(expected, Expected::Document { .. }));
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
