//! What a complete update would replace, for the comparison that precedes its installation (journal 3800).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Claim, Committed, Counts, Destination, Manifest, Staged, StoredCounts,
    install::ChangeRecords,
    ownership::Expected,
    records::layout::{self, Revision},
    repository::OUTLINE,
};
use crate::{Result, VersionDigest};

/// Where a file of a result can be read.
#[derive(Clone)]
pub enum StoredFile {
    /// In DEST under this key. The number is its checksum, if that is known.
    At(String, Option<u64>),
    /// An Icechunk snapshot or manifest holds these bytes.
    Inline(Bytes),
}

/// Some files of one revision, by the keys at which readers look for them.
#[derive(Default)]
pub struct RevisionFiles {
    /// All documents, and the chunks of all coordinates.
    pub metadata: BTreeMap<String, StoredFile>,
    /// The chunks of the sub-shuffles that the two revisions do not share.
    pub chunks: BTreeMap<String, StoredFile>,
    /// See [`super::ResultMetadata::provenance`].
    pub provenance: String,
}

/// What a sub-shuffle has recorded of its input.
#[derive(Clone, Serialize, Deserialize)]
pub struct InputCounts {
    /// The sub-shuffle's label.
    pub label: String,
    /// The sub-shuffle's element counts.
    pub counts: Counts,
    /// See [`Manifest::absent_elements`].
    pub absent_elements: Option<u64>,
    /// See [`Manifest::stored`].
    pub stored: Option<StoredCounts>,
    /// The versions in which the sub-shuffle has read its input chunks.
    pub versions: VersionDigest,
}

/// A complete update beside the result that it would replace.
pub struct Replacement {
    /// The result. In a repository it lacks the files, which the main branch decides.
    pub old: RevisionFiles,
    /// The update. In a repository it lacks the chunks, which are its manifests' references.
    pub new: RevisionFiles,
    /// The result's committed sub-shuffles, in order.
    pub old_inputs: Vec<InputCounts>,
}

impl Destination {
    /// What the complete update of `claim` would replace. Only a subprocess may call this, since it holds the
    /// keys of all changed files.
    pub async fn replacement(&self, claim: Claim) -> Result<Replacement> {
        let records = self.change_records(Revision::of(claim)).await?;
        let changes = self.changed_chunks(&records).await?;
        let ChangeRecords { revision, base, update, old: contents, limits, provenance, .. } =
            records;
        let [mut old, mut new] =
            provenance.map(|provenance| RevisionFiles { provenance, ..Default::default() });

        let waiting_in = |folder, file: Staged| {
            let stored = StoredFile::At(layout::staged(folder, &file).into(), Some(file.checksum));
            (file.key.strip_prefix(OUTLINE).unwrap_or(&file.key).to_owned(), stored)
        };
        let outline = layout::metadata_staging(revision);
        new.metadata.extend(update.metadata.into_iter().map(|file| waiting_in(&outline, file)));
        if self.repository().is_none() {
            for (folder, files) in &changes.chunks {
                new.chunks.extend(files.iter().map(|file| waiting_in(folder, file.clone())));
            }
            for (key, expected) in changes.replaced {
                let Expected::File { checksum, .. } = expected else { continue };
                old.chunks.insert(key.to_string(), StoredFile::At(key.into(), Some(checksum)));
            }
            let in_place = |key: String| (key.clone(), StoredFile::At(key, None));
            old.metadata.extend(contents.objects.into_keys().map(in_place));
        }

        let inputs_of = |_, read: Result<Committed>| {
            let own = read?.manifest;
            let absent_elements = own.absent_elements.or((!own.may_have_filled).then_some(0));
            let Manifest { label, counts, stored, versions, .. } = *own;
            Ok(Some(InputCounts { label, counts, absent_elements, stored, versions }))
        };
        let old_inputs = self.map_manifests(base, &limits[0], inputs_of).await?;
        Ok(Replacement { old, new, old_inputs })
    }

    /// Whether the newest committed revision is complete, and has filled no absent input chunk.
    pub async fn has_read_every_input(&self) -> Result<bool> {
        let Some(id) = self.claim_id().await? else { return Ok(false) };
        let history = self.history(id).await?;
        let revision = history.incoming.unwrap_or(history.current);
        let limits = self.contents_of_other(revision).await?.limits;
        let unfilled =
            |_, read: Result<Committed>| Ok((!read?.manifest.may_have_filled).then_some(()));
        Ok(self.map_manifests(revision, &limits, unfilled).await?.len() as u64
            == limits.sub_shuffles)
    }

    /// Records that the update of `claim` has been refused, so that the result does not count as unfinished.
    /// The update's files stay, for a later one that allows the loss.
    pub async fn record_refusal(&self, claim: Claim) -> Result<()> {
        self.check_is_ours(claim).await?;
        self.client.create_empty(&layout::refused(Revision::of(claim))).await
    }
}
