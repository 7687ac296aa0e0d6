//! Deleting a result, and nothing else that lies in its folder (journal 170).
//!
//! ```text
//!   the claim becomes a tombstone ► staging ► documents ► coordinates ► chunks ► records ► the claim
//! ```
//!
//! The tombstone fences off every job, and without staging no publisher has anything to move. The
//! documents go before the chunks, so no Zarr reader opens a result with holes in it. A record goes
//! after the files that it names, so deleting again finishes what a killed process began.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, future};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    BOOKKEEPING, Destination, Manifest,
    claim::ClaimRecord,
    client::{DELETE_BATCH, listing::LISTING_BYTES},
    is_bookkeeping,
    records::{
        contents::{ExpectedObject, RecordedContents},
        envelope, layout,
    },
};
use crate::{
    Error, Result,
    fs::{MAX_KEY_DEPTH, PathHandle, store_error},
    panics::spawn_blocking,
};

/// What [`Destination::delete`] has done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// False if there was no result.
    pub deleted: bool,
    /// Whether the folder stays, because it holds something that no job has recorded.
    pub other_files_kept: bool,
}

impl Destination {
    /// Deletes the result, complete or not, and makes any job that still writes it fail. Refuses a
    /// DEST that holds only other data. No record of more than `max_record_bytes` is read.
    ///
    /// No link is followed if the location [is confined](crate::Location::confined).
    pub async fn delete(&self, max_record_bytes: u64) -> Result<Deletion> {
        let claim = self.claim_record().await?;
        let id = claim.as_ref().map(|claim| claim.id);
        if let Some(claim) = claim {
            // Releases that know no tombstone take this one for the claim of another request.
            let tombstone = ClaimRecord { is_deleted: true, request_hash: 0, ..claim };
            self.client.write(&layout::claim(), envelope::encode(&tombstone)).await?;
            self.delete_files(tombstone.id, max_record_bytes).await?;
        } else if self.first_data().await?.is_some() {
            return Err(Error::NoResult { dest: self.location().clone() });
        }
        self.delete_bookkeeping(id, &layout::bookkeeping(), None).await?;
        self.remove_empty_folders(if id.is_some() { MAX_KEY_DEPTH } else { 0 }).await?;
        self.delete_keys(id, id.iter().map(|_| layout::claim()).collect()).await?;
        let other_files_kept = if self.client.is_file_system() {
            self.remove_empty_folders(0).await?
        } else {
            self.first_data().await?.is_some()
        };
        Ok(Deletion { deleted: id.is_some(), other_files_kept })
    }

    /// Deletes what is staged or published under the claim `id`, and its manifests.
    async fn delete_files(&self, id: u64, max_record_bytes: u64) -> Result<()> {
        for staging in [layout::metadata_staging(id), layout::staging(id)] {
            self.delete_bookkeeping(Some(id), &staging, None).await?;
        }
        // The files that a damaged record names cannot be told from the user's own, and so they stay.
        let contents = self.client.read(&layout::contents(id), max_record_bytes).await?;
        let contents = contents.and_then(|bytes| envelope::decode::<RecordedContents>(&bytes).ok());
        let (documents, coordinates): (Vec<_>, _) = (contents.iter())
            .flat_map(|contents| &contents.objects)
            .partition(|(_, object)| matches!(object, ExpectedObject::Document { .. }));
        // Without the root's document, no reader opens a group that has lost some of its arrays.
        let (root, documents): (Vec<_>, _) =
            documents.into_iter().partition(|(key, _)| !key.contains('/'));
        for objects in [root, documents, coordinates] {
            let keys = objects.into_iter().map(|(key, _)| self.final_key(key));
            self.delete_keys(Some(id), keys.collect::<Result<_>>()?).await?;
        }
        self.delete_bookkeeping(Some(id), &layout::slots(id), Some(max_record_bytes)).await
    }

    /// Deletes the files that the manifest in `slot` names.
    async fn delete_chunks(&self, id: Option<u64>, slot: &Path, max_bytes: u64) -> Result<()> {
        let manifest = self.client.read(slot, max_bytes).await?;
        let manifest = manifest.and_then(|bytes| Manifest::decode(&bytes).ok());
        let keys =
            manifest.unwrap_or_default().files.into_iter().map(|file| self.final_key(&file.key));
        self.delete_keys(id, keys.collect::<Result<_>>()?).await
    }

    /// Deletes the protocol's own files under `folder`, but for the claim. With `max_manifest_bytes`
    /// they are manifests, whose files are deleted first.
    async fn delete_bookkeeping(
        &self,
        id: Option<u64>,
        folder: &Path,
        max_manifest_bytes: Option<u64>,
    ) -> Result<()> {
        let is_own = |key: &Path| is_bookkeeping(key.as_ref().as_ref()) && *key != layout::claim();
        let list = || {
            let keys = self.client.store.list(Some(folder)).map_ok(|object| object.location);
            let own = keys.try_filter(|key| future::ready(is_own(key)));
            own.take(DELETE_BATCH).try_collect::<Vec<_>>()
        };
        let mut previous = Vec::new();
        loop {
            let keys = self.client.retry("list", folder, LISTING_BYTES, list).await?;
            // S3 lists a key that ends in a slash without it, so deleting it has no effect.
            if keys.is_empty() || keys == previous {
                return Ok(());
            }
            if let Some(max_bytes) = max_manifest_bytes {
                for slot in &keys {
                    self.delete_chunks(id, slot, max_bytes).await?;
                }
            }
            self.delete_keys(id, keys.clone()).await?;
            previous = keys;
        }
    }

    /// Deletes `keys` while DEST has no claim, or the tombstone of `id`. Another process may finish
    /// this deletion, and a new job may then write the same keys.
    async fn delete_keys(&self, id: Option<u64>, keys: Vec<Path>) -> Result<()> {
        for batch in keys.chunks(DELETE_BATCH) {
            let claim = self.claim_record().await?;
            if claim.is_some_and(|claim| !claim.is_deleted || Some(claim.id) != id) {
                return Err(self.occupied("was deleted, and holds a new result by now".into()));
            }
            let delete = || self.client.delete(batch.to_vec());
            self.client.retry("delete", &batch[0], 0, delete).await?;
        }
        Ok(())
    }

    /// On a file system, removes the empty folders of DEST down to `depth`, and the temporary files
    /// of killed writers. Returns whether anything is left in DEST.
    async fn remove_empty_folders(&self, depth: u32) -> Result<bool> {
        let Some(root) = self.location().as_path().map(ToOwned::to_owned) else { return Ok(false) };
        let remove = move || {
            if let Ok(bookkeeping) = PathHandle::find(&root, BOOKKEEPING) {
                bookkeeping.remove_unused(MAX_KEY_DEPTH, true).ok();
            }
            let root = PathHandle::find(&root, "")?;
            // An empty DEST stays if its parent may not be written.
            root.remove_unused(depth, false).ok();
            root.is_empty()
        };
        let failed = |cause| Error::store("delete", self.location(), cause);
        match spawn_blocking(remove).await.map_err(|error| failed(error.into()))? {
            Ok(is_empty) => Ok(!is_empty),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(failed(store_error(&Path::default(), error))),
        }
    }

    /// The keys of all metadata, coordinates and chunks that jobs have recorded for DEST. As for
    /// [`Self::manifests`], only clients may call this.
    pub async fn recorded_keys(&self) -> Result<BTreeSet<String>> {
        let Some(claim) = self.claim_record().await? else { return Ok(BTreeSet::new()) };
        let metadata = self.contents(claim.id).await?.unwrap_or_default().objects.into_keys();
        let files = self.manifests().await?.into_iter().flat_map(|manifest| manifest.files);
        Ok(metadata.chain(files.map(|file| file.key)).collect())
    }
}
