//! Publishing a result's metadata: most when DEST is claimed, and the rest when a job ends.
//!
//! A reader that finds an array takes each absent chunk for the fill value. Where that could pass for
//! data, the documents that lead to the array are *withheld*: they wait in a record until its chunks
//! are all there (journal 660). A document is only ever added. It replaces nothing but a *blank*: the
//! empty group that `zarr.open` creates where it finds no document (journals 870, 924), and that stands in
//! for a withheld group whose other arrays can be read (journal 942).

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, join};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::{
    BOOKKEEPING, Claim, Destination, ManifestSummary, MetadataFormat, ResultFile, ResultMetadata,
    Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, place::MAX_OPEN_UPLOADS},
    ownership::{BLANK, Documents, Found},
    publish::{Check, MoveOrder, Replacing},
    records::{
        envelope,
        layout::{self, Revision},
    },
};
use crate::{Error, Result};

/// How much longer another job's record of the same documents may be, beyond twice their length. They
/// hold the source's attributes, which may have changed.
const WITHHELD_TOLERANCE_BYTES: u64 = 64 << 10;
/// How often withheld documents are staged, because each process that ends a job sweeps their folder.
const RELEASE_ATTEMPTS: usize = 8;

/// One item of the record of withheld documents. The Python package reads these too.
#[derive(Serialize, Deserialize)]
pub(super) struct WithheldDocument {
    pub key: String,
    /// The sub-shuffles that must be published first.
    awaits: Range<u64>,
    pub text: String,
}

impl Destination {
    /// Stages the objects that DEST lacks and that are not withheld, and returns them in order.
    pub(super) async fn stage_first_metadata(
        &self,
        revision: Revision,
        job: u64,
        metadata: &ResultMetadata,
        may_be_there: &(dyn Fn(&str) -> bool + Sync),
        format: &dyn MetadataFormat,
    ) -> Result<Vec<Staged>> {
        let objects = Self::with_marker(metadata, format);
        let objects: Vec<_> =
            objects.filter(|(key, _)| !metadata.withheld.contains_key(key)).collect();
        self.stage_metadata(revision, job, &objects, may_be_there).await
    }

    /// The objects of `metadata`, after the marker of the bookkeeping folder if it has one.
    pub(super) fn with_marker<'a>(
        metadata: &'a ResultMetadata,
        format: &dyn MetadataFormat,
    ) -> impl Iterator<Item = (String, Bytes)> + use<'a> {
        let marker = format.bookkeeping_marker(metadata);
        let marker = marker.map(|(name, bytes)| (format!("{BOOKKEEPING}/{name}"), bytes));
        marker.into_iter().chain(metadata.objects.iter().cloned())
    }

    /// Stages `objects`, and returns them in order. One that `may_be_there` is left out if its key is taken.
    pub(super) async fn stage_metadata(
        &self,
        revision: Revision,
        writer: u64,
        objects: &[(String, Bytes)],
        may_be_there: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<Vec<Staged>> {
        let folder = &layout::metadata_staging(revision);
        let staged = each(objects, CONCURRENT_COMMIT_REQUESTS, |(key, bytes)| async move {
            if may_be_there(key) && self.client.len(&self.final_key(key)?).await?.is_some() {
                return Ok(None);
            }
            self.stage_in(folder, writer, ResultFile::new(key, bytes.clone())).await.map(Some)
        });
        Ok(staged.await?.into_iter().flatten().collect())
    }

    /// Moves `staged` metadata to its keys, the last after all others. `revision` must have been
    /// checked since it was staged.
    pub(super) async fn publish_metadata(
        &self,
        revision: Revision,
        staged: &[Staged],
        replacing: Replacing<'_>,
    ) -> Result<()> {
        let Some((root, rest)) = staged.split_last() else { return Ok(()) };
        if !self.client.is_file_system() && staged.len() <= MAX_OPEN_UPLOADS {
            return Box::pin(self.publish_in_one_batch(revision, staged, replacing, None)).await;
        }
        let folder = layout::metadata_staging(revision);
        let mut left: BTreeSet<_> =
            staged.iter().map(|file| layout::staged(&folder, file)).collect();
        for files in
            [rest.iter().collect(), vec![root]].into_iter().filter(|files| !files.is_empty())
        {
            let moving = self.move_into_place(
                revision,
                &folder,
                &files,
                replacing,
                CONCURRENT_COMMIT_REQUESTS,
            );
            for renamed in moving.await? {
                left.remove(&renamed);
            }
        }
        if left.is_empty() {
            return Ok(());
        }
        self.client.remove(&folder, left.into_iter().collect()).await
    }

    /// Like [`Self::publish_metadata`], for the first metadata of a result. Nothing appears unless `check` passes,
    /// which may be asked for again afterwards. In a bucket all uploads are opened before it.
    pub(super) async fn publish_first_metadata(
        &self,
        revision: Revision,
        staged: &[Staged],
        documents: &Documents<'_>,
        check: Check<'_>,
    ) -> Result<()> {
        let blanks = Replacing::Blanks(documents);
        if self.client.is_file_system() || staged.len() > MAX_OPEN_UPLOADS {
            check().await?;
            return self.publish_metadata(revision, staged, blanks).await;
        }
        self.publish_in_one_batch(revision, staged, blanks, Some(check)).await?;
        check().await
    }

    /// Opens the uploads of all `staged` metadata at once, and completes them `after` a check, the last after all others.
    async fn publish_in_one_batch(
        &self,
        revision: Revision,
        staged: &[Staged],
        replacing: Replacing<'_>,
        after: Option<Check<'_>>,
    ) -> Result<()> {
        let (folder, files) = (layout::metadata_staging(revision), Vec::from_iter(staged));
        let order = MoveOrder { after, last_waits: true };
        let moved = self
            .move_in_order(revision, &folder, &files, replacing, CONCURRENT_COMMIT_REQUESTS, order)
            .await?;
        let litter = moved.litter(staged.iter().map(|file| layout::staged(&folder, file)));
        self.client.remove(&folder, litter).await
    }

    /// Puts a blank at those of `keys` that hold nothing.
    pub(super) async fn publish_blanks(
        &self,
        revision: Revision,
        keys: &[&str],
        documents: &Documents<'_>,
    ) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let blanks: Vec<_> = keys.iter().map(|&key| (key.to_owned(), BLANK.into())).collect();
        let publish = async {
            let staged = self.stage_metadata(revision, rand::random(), &blanks, &|_| true).await?;
            self.check_claim_has(revision.claim, &layout::contents(revision)).await?;
            self.check_revision(revision).await?;
            self.publish_metadata(revision, &staged, Replacing::Blanks(documents)).await
        };
        match publish.await {
            // A job that has ended meanwhile has swept the staging.
            Err(Error::DamagedResult { .. }) => self.check_revision(revision).await,
            outcome => outcome,
        }
    }

    /// Records the withheld documents of `metadata`, and returns [`Claim::max_withheld_bytes`].
    pub(super) async fn record_withheld(
        &self,
        revision: Revision,
        metadata: &ResultMetadata,
    ) -> Result<u64> {
        if metadata.withheld.is_empty() {
            return Ok(0);
        }
        let documents = metadata.objects.iter().filter_map(|(key, bytes)| {
            let awaits = metadata.withheld.get(key)?.clone();
            let text = String::from_utf8_lossy(bytes).into_owned();
            Some(WithheldDocument { key: key.clone(), awaits, text })
        });
        let record = envelope::encode(&documents.collect::<Vec<_>>());
        let max_bytes = 2 * record.len() as u64 + WITHHELD_TOLERANCE_BYTES;
        self.client.write(&layout::withheld(revision), record).await.map(|()| max_bytes)
    }

    /// Publishes each withheld document that awaits only sub-shuffles in `published`, which is in order.
    pub(super) async fn release_withheld(
        &self,
        claim: Claim,
        published: &[ManifestSummary],
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        if claim.max_withheld_bytes == 0 || published.is_empty() {
            return Ok(());
        }
        let revision = Revision::of(claim);
        let _room = self.closing.reserve(claim.max_withheld_bytes + claim.max_contents_bytes).await;
        let (due, contents) =
            join!(self.due_documents(claim, published), self.recorded_contents(claim));
        let (due, Some(contents)) = (due?, contents?) else {
            return Err(self.removed(revision, &layout::contents(revision)).await);
        };
        let documents = &Documents::new(&contents, format);
        let generation = layout::generation(claim.id, claim.generation);
        let release = || async {
            let lacking = self.lacking_documents(revision, &due, documents).await?;
            let staged =
                self.stage_metadata(revision, rand::random(), &lacking, &|_| false).await?;
            let checked = OnceCell::new();
            let look = || async {
                let has_claim = self.check_claim_has(claim.id, &generation);
                let (has_claim, is_current) =
                    join!(has_claim, self.check_has_no_successor(revision));
                has_claim.and(is_current)
            };
            let check = || checked.get_or_try_init(look).map_ok(drop).boxed();
            self.publish_first_metadata(revision, &staged, documents, &check).await?;
            self.client.remove_tree(&layout::metadata_staging(revision)).await
        };
        let mut outcome = release().await;
        for _ in 1..RELEASE_ATTEMPTS {
            if outcome.as_ref().is_err_and(|error| !error.is_transient()) {
                self.check_revision(revision).await?;
                outcome = release().await;
            }
        }
        outcome?;
        // A document that was found in place may be a later result's, or not be synced yet.
        let keys = due.iter().map(|(key, _)| self.final_key(key)).collect::<Result<Vec<_>>>()?;
        self.client.make_durable(&keys, CONCURRENT_COMMIT_REQUESTS).await?;
        self.check_revision(revision).await
    }

    /// Those of the `due` documents of `revision` that are absent, or have a blank in their place.
    async fn lacking_documents(
        &self,
        revision: Revision,
        due: &[(String, Bytes)],
        documents: &Documents<'_>,
    ) -> Result<Vec<(String, Bytes)>> {
        let lacking = each(due, CONCURRENT_COMMIT_REQUESTS, |(key, text)| async move {
            let Some(expected) = documents.expected(key) else {
                return Err(self
                    .client
                    .damaged(&layout::withheld(revision), "no job has written it"));
            };
            let path = self.final_key(key)?;
            match self.look(&path, expected).await? {
                Found::Own(_) => Ok(None),
                Found::Nothing | Found::Blank(_) | Found::Marker(_) => {
                    Ok(Some((key.clone(), text.clone())))
                }
                Found::Foreign => Err(self.collision(revision, &path).await),
            }
        });
        Ok(lacking.await?.into_iter().flatten().collect())
    }

    pub(super) async fn removed(&self, revision: Revision, record: &Path) -> Error {
        self.lost(revision, record, "it was removed while a job ran").await
    }

    async fn due_documents(
        &self,
        claim: Claim,
        published: &[ManifestSummary],
    ) -> Result<Vec<(String, Bytes)>> {
        let revision = Revision::of(claim);
        let key = layout::withheld(revision);
        let Some(record) = self.client.read(&key, claim.max_withheld_bytes).await? else {
            return Err(self.removed(revision, &key).await);
        };
        let documents: Vec<WithheldDocument> = self.client.decode(&key, &record)?;
        let absent_before = |end: u64| {
            end - published.partition_point(|manifest| manifest.sub_shuffle < end) as u64
        };
        let due = documents.into_iter().filter(|WithheldDocument { awaits, .. }| {
            absent_before(awaits.end) == absent_before(awaits.start)
        });
        Ok(due.map(|document| (document.key, document.text.into())).collect())
    }
}
