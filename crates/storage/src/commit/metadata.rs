//! Publishing a result's metadata: most when DEST is claimed, and the rest when a job ends.
//!
//! A reader that finds an array takes each absent chunk for the fill value. Where that could pass for
//! data, the documents that lead to the array are *withheld*: they wait in a record until its chunks
//! are all there (journal 660). A document is only ever added. It replaces nothing but a *blank*: the
//! empty group that `zarr.open` creates where it finds no document (journals 870, 924), and that stands in
//! for a withheld group whose other arrays can be read (journal 942).

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{
    BOOKKEEPING, Claim, Destination, ManifestSummary, MetadataFormat, ResultFile, ResultMetadata,
    Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    copies::Publisher,
    records::{contents::max_edited_len, envelope, layout},
};
use crate::{Error, Result};

/// How much longer another job's record of the same documents may be, beyond twice their length. They
/// hold the source's attributes, which may have changed.
const WITHHELD_TOLERANCE_BYTES: u64 = 64 << 10;
/// How often withheld documents are staged, because each process that ends a job sweeps their folder.
const RELEASE_ATTEMPTS: usize = 8;
const BLANK: &str = r#"{"zarr_format":3,"node_type":"group","attributes":{}}"#;

/// One item of the record of withheld documents. The Python package reads these too.
#[derive(Serialize, Deserialize)]
struct WithheldDocument {
    key: String,
    /// The sub-shuffles that must be published first.
    awaits: Range<u64>,
    text: String,
}

impl Destination {
    /// Stages the objects that DEST lacks and that are not withheld, and returns them in order.
    pub(super) async fn stage_first_metadata(
        &self,
        id: u64,
        job: u64,
        metadata: &ResultMetadata,
        resumed: bool,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<Staged>> {
        let marker = format.bookkeeping_marker(metadata);
        let marker = marker.map(|(name, bytes)| (format!("{BOOKKEEPING}/{name}"), bytes));
        let objects = marker.iter().chain(&metadata.objects);
        let objects: Vec<_> =
            objects.filter(|(key, _)| !metadata.withheld.contains_key(key)).cloned().collect();
        self.stage_metadata(id, job, &objects, resumed).await
    }

    /// Stages `objects`, and returns them in order. If some `may_be_there`, those are left out.
    async fn stage_metadata(
        &self,
        id: u64,
        writer: u64,
        objects: &[(String, Bytes)],
        may_be_there: bool,
    ) -> Result<Vec<Staged>> {
        let folder = &layout::metadata_staging(id);
        let staged = each(objects, CONCURRENT_COMMIT_REQUESTS, |(key, bytes)| async move {
            if may_be_there && self.client.len(&self.final_key(key)?).await?.is_some() {
                return Ok(None);
            }
            self.stage_in(folder, writer, ResultFile::new(key, bytes.clone())).await.map(Some)
        });
        Ok(staged.await?.into_iter().flatten().collect())
    }

    /// Moves `staged` metadata to its keys, the last after all others. The claim `id` must have been
    /// checked since it was staged.
    pub(super) async fn publish_metadata(
        &self,
        id: u64,
        staged: &[Staged],
        is_first: bool,
    ) -> Result<()> {
        let Some((root, rest)) = staged.split_last() else { return Ok(()) };
        let folder = layout::metadata_staging(id);
        let publisher = Publisher { claim: id, folder: &folder, is_first };
        for files in [rest.iter().collect(), vec![root]] {
            self.move_into_place(publisher, &files, CONCURRENT_COMMIT_REQUESTS).await?;
        }
        if !self.client.is_file_system() {
            let copied = staged.iter().map(|file| layout::staged(&folder, file));
            self.client.remove(&folder, copied.collect()).await?;
        }
        Ok(())
    }

    /// Puts a blank at those of `keys` that hold nothing, if this store can replace it later.
    ///
    /// A move replaces what it finds. So each key is looked at after its blank is staged, and the
    /// release of the documents looks at them again after it has swept the staging.
    pub(super) async fn publish_blanks(&self, id: u64, keys: &[&str]) -> Result<()> {
        if keys.is_empty() || self.client.needs_client_copy(BLANK.len() as u64) {
            return Ok(());
        }
        let blanks: Vec<_> = keys.iter().map(|&key| (key.to_owned(), BLANK.into())).collect();
        let publish = async {
            let staged = self.stage_metadata(id, rand::random(), &blanks, true).await?;
            let folder = &layout::metadata_staging(id);
            let needed = each(&staged, CONCURRENT_COMMIT_REQUESTS, |file| async move {
                if self.client.len(&self.final_key(&file.key)?).await?.is_none() {
                    return Ok(Some(file.clone()));
                }
                self.client.remove(folder, vec![layout::staged(folder, file)]).await.map(|()| None)
            });
            let needed: Vec<_> = needed.await?.into_iter().flatten().collect();
            self.check_claim_has(id, &layout::contents(id)).await?;
            self.publish_metadata(id, &needed, false).await
        };
        match publish.await {
            // A job that has ended meanwhile has swept the staging.
            Err(Error::DamagedResult { .. }) => self.check_claim(id).await,
            outcome => outcome,
        }
    }

    /// Records the withheld documents of `metadata`, and returns [`Claim::max_withheld_bytes`].
    pub(super) async fn record_withheld(&self, id: u64, metadata: &ResultMetadata) -> Result<u64> {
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
        self.client.write(&layout::withheld(id), record).await.map(|()| max_bytes)
    }

    /// Publishes each withheld document that awaits only sub-shuffles in `published`, which is in order.
    pub(super) async fn release_withheld(
        &self,
        claim: Claim,
        published: &[ManifestSummary],
    ) -> Result<()> {
        if claim.max_withheld_bytes == 0 || published.is_empty() {
            return Ok(());
        }
        let _room = self.closing.reserve(claim.max_withheld_bytes).await;
        let due = self.due_documents(claim, published).await?;
        let generation = layout::generation(claim.id, claim.generation);
        let release = || async {
            let lacking = self.lacking_documents(&due).await?;
            let staged = self.stage_metadata(claim.id, rand::random(), &lacking, false).await?;
            self.check_claim_has(claim.id, &generation).await?;
            self.publish_metadata(claim.id, &staged, false).await?;
            self.client.remove_tree(&layout::metadata_staging(claim.id)).await?;
            match self.lacking_documents(&due).await?.first() {
                Some((key, _)) => Err(Error::DamagedMetadata { object: self.location().join(key) }),
                None => Ok(()),
            }
        };
        let mut outcome = release().await;
        for _ in 1..RELEASE_ATTEMPTS {
            if outcome.as_ref().is_err_and(|error| !error.is_transient()) {
                self.check_claim(claim.id).await?;
                outcome = release().await;
            }
        }
        outcome?;
        // A document that was found in place may be a later result's, or not be synced yet.
        let keys = due.iter().map(|(key, _)| self.final_key(key)).collect::<Result<Vec<_>>>()?;
        self.client.make_durable(&keys, CONCURRENT_COMMIT_REQUESTS).await?;
        self.check_claim(claim.id).await
    }

    /// Those of `documents` that are absent, or have a blank in their place.
    async fn lacking_documents(
        &self,
        documents: &[(String, Bytes)],
    ) -> Result<Vec<(String, Bytes)>> {
        let lacking = each(documents, CONCURRENT_COMMIT_REQUESTS, |document| async move {
            let is_lacking = self.awaits_document(&document.0, &document.1).await?;
            Ok(is_lacking.then(|| document.clone()))
        });
        Ok(lacking.await?.into_iter().flatten().collect())
    }

    /// Whether `key` holds nothing, or a blank that `document` is to replace. A blank is an error where
    /// that takes an upload, which could arrive late and strike the next result. So is a reader's group
    /// to which a user has added attributes, which replacing it would lose.
    pub(super) async fn awaits_document(&self, key: &str, document: &Bytes) -> Result<bool> {
        let (path, len) = (self.final_key(key)?, document.len() as u64);
        let found = match self.client.len(&path).await? {
            Some(found) if found > max_edited_len(len) => return Ok(false),
            Some(_) => self.client.read(&path, max_edited_len(len)).await?,
            None => None,
        };
        let Some(found) = found else { return Ok(true) };
        let parse = |bytes: &[u8]| serde_json::from_slice::<Node>(bytes).ok();
        let ours = parse(document).unwrap_or_default();
        match parse(&found).filter(|_| found != document) {
            Some(found) if found.stands_in_for(&ours) => {
                if found.attributes.is_empty() && !self.client.needs_client_copy(len) {
                    return Ok(true);
                }
                Err(Error::DamagedMetadata { object: self.location().join(key) })
            }
            _ => Ok(false),
        }
    }

    async fn due_documents(
        &self,
        claim: Claim,
        published: &[ManifestSummary],
    ) -> Result<Vec<(String, Bytes)>> {
        let key = layout::withheld(claim.id);
        let Some(record) = self.client.read(&key, claim.max_withheld_bytes).await? else {
            self.check_claim(claim.id).await?;
            return Err(self.client.damaged(&key, "it was removed while a job ran"));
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

/// As much of a Zarr document as tells a reader's group from the result's own.
#[derive(Default, Deserialize)]
struct Node {
    #[serde(rename = "node_type")]
    kind: String,
    #[serde(default)]
    #[allow(clippy::zero_sized_map_values, reason = "it is read from a JSON object")]
    attributes: BTreeMap<String, IgnoredAny>,
    consolidated_metadata: Option<Consolidated>,
}

#[derive(Deserialize)]
struct Consolidated {
    metadata: BTreeMap<String, ListedNode>,
}

#[derive(Deserialize, PartialEq)]
struct ListedNode {
    node_type: String,
}

impl Node {
    /// Whether this is an empty group, or one that hides the array `ours` or a node which `ours` lists.
    fn stands_in_for(&self, ours: &Self) -> bool {
        let listed = |path| self.consolidated_metadata.as_ref()?.metadata.get(path);
        let mut below = ours.consolidated_metadata.iter().flat_map(|nodes| &nodes.metadata);
        let is_empty = self.attributes.is_empty() && self.consolidated_metadata.is_none();
        self.kind == "group"
            && (is_empty
                || ours.kind != "group"
                || below.any(|(path, node)| listed(path) != Some(node)))
    }
}
