//! Keeping readers from finding the old and the new values of a result side by side (journal 2602).
//!
//! ```text
//!   old old old ► old --- old ► --- --- --- ► new --- --- ► new new new
//! ```
//!
//! Plain Zarr replaces one file at a time. So each file whose values change is first *masked*: a
//! [marker](super::ownership) that no reader can decode takes its place. Markers are staged before the commit
//! and moved like any other file, so a late one finds its source gone, or its target in another version.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use xxhash_rust::xxh3::xxh3_64;

use super::{
    Claim, Destination, MetadataFormat, ResultFile, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    install::{Changes, Waiting},
    ownership::{Documents, Expected, Found, MARKER_BYTES, marker},
    publish::Replacing,
    records::layout::{self, Revision},
};
use crate::Result;

/// A file of a result that its update replaces by other bytes.
pub struct ReplacedFile {
    /// The file's key in DEST.
    pub key: String,
    /// The key at which its successor waits.
    pub staged: String,
}

impl Destination {
    /// Makes an update leave the files at `keys` readable, since their successors only add values.
    #[must_use]
    pub fn extending(self, keys: BTreeSet<String>) -> Self {
        Self { extended: Arc::new(keys), ..self }
    }

    /// The coordinates, and then the chunks, that the complete update of `claim` replaces.
    pub async fn replaced_files(
        &self,
        claim: Claim,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<ReplacedFile>> {
        let revision = Revision::of(claim);
        let update = self.update_record(revision).await?;
        let base = Revision { number: update.base, ..revision };
        let contents = self.contents_of_other(base).await?;
        let (limits, contents) = (contents.limits, contents.into_recorded());
        let documents = Documents::new(&contents, format);
        let changes = self.changes(revision, &update, &limits, &documents).await?;
        let metadata = (layout::metadata_staging(revision), update.metadata);
        self.replaced_among(&metadata, &changes)
    }

    fn replaced_among(&self, metadata: &Waiting, changes: &Changes) -> Result<Vec<ReplacedFile>> {
        let mut replaced = Vec::new();
        for (folder, files) in [metadata].into_iter().chain(&changes.chunks) {
            for file in files {
                let old = changes.replaced.get(&self.final_key(&file.key)?);
                if matches!(old, Some(Expected::File { checksum, .. }) if *checksum != file.checksum)
                {
                    let staged = layout::staged(folder, file).into();
                    replaced.push(ReplacedFile { key: file.key.clone(), staged });
                }
            }
        }
        Ok(replaced)
    }

    /// Stages the markers of the update `revision`, unless it has some, or is an edit that needs none.
    pub(super) async fn prepare_masking(
        &self,
        revision: Revision,
        metadata: &Waiting,
        changes: &Changes<'_>,
    ) -> Result<()> {
        if self.repository().is_some() || self.client.len(&layout::edit(revision)).await?.is_some()
        {
            return Ok(());
        }
        let replaced = self.replaced_among(metadata, changes)?;
        let keys: BTreeSet<_> = replaced.iter().map(|file| &file.key).collect();
        let files = [metadata].into_iter().chain(&changes.chunks).flat_map(|(_, files)| files);
        let is_masked =
            |file: &&Staged| keys.contains(&file.key) && !self.extended.contains(&file.key);
        self.stage_markers(revision, files.filter(is_masked).collect()).await
    }

    /// Stages a marker for the key of each of `files`. One file alone changes in one step.
    pub(super) async fn stage_markers(
        &self,
        revision: Revision,
        mut files: Vec<&Staged>,
    ) -> Result<()> {
        // A marker would pass for the values of an uncompressed chunk of its own length.
        files.retain(|file| file.len != MARKER_BYTES);
        let (record, folder) = (layout::masks(revision), &layout::metadata_staging(revision));
        if files.len() < 2 || self.client.len(&record).await?.is_some() {
            return Ok(());
        }
        // Only the markers of the recorded writer count, so none is staged again after its move.
        let writer: u64 = rand::random();
        let staged = each(&files, CONCURRENT_COMMIT_REQUESTS, |file| {
            self.stage_in(folder, writer, ResultFile::new(&file.key, marker(writer.into())))
        });
        staged.await?;
        self.create_record(&record, &writer).await.map(drop)
    }

    /// Puts the markers of the committed `revision` in the place of its base's files.
    pub(super) async fn mask(
        &self,
        revision: Revision,
        metadata: &Waiting,
        changes: &Changes<'_>,
    ) -> Result<()> {
        let Some(writer) = self.read_record::<u64>(&layout::masks(revision)).await? else {
            return Ok(());
        };
        let (folder, checksum) = (&metadata.0, xxh3_64(&marker(writer.into())));
        let files = [metadata].into_iter().chain(&changes.chunks).flat_map(|(_, files)| files);
        let keys: BTreeMap<_, _> =
            files.map(|file| (xxh3_64(file.key.as_bytes()), &file.key)).collect();
        let as_marker = |child| {
            let ListedChild::Object { key: name, len } = child else { return None };
            let key = (*keys.get(&layout::key_hash_in(&name)?)?).clone();
            Some(Staged { key, writer, len, checksum })
                .filter(|marker| layout::staged(folder, marker) == name)
        };
        let markers = self.client.list(folder, keys.len() as u64, as_marker).await?;
        let (markers, old) = (Vec::from_iter(&markers), Replacing::Outdated(&changes.replaced));
        self.move_into_place(revision, folder, &markers, old, CONCURRENT_COMMIT_REQUESTS).await?;
        // Another installer's marker may still be on its way to a server that ignores its condition.
        self.revoke_uploads(revision.claim).await
    }

    /// Gives each key that the edit `revision` has masked its new file, since the old one is gone. The masking
    /// is first completed, unless another program has written one of the chunks (journal 3031).
    pub(super) async fn unmask(&self, revision: Revision) -> Result<()> {
        if self.client.len(&layout::masks(revision)).await?.is_none() {
            return Ok(());
        }
        let base = Revision { number: self.update_record(revision).await?.base, ..revision };
        let limits = self.contents_of_other(base).await?.limits;
        let changes = self.changed_chunks(revision, base, &limits).await?;
        let markers = (layout::metadata_staging(revision), Vec::new());
        if self.is_only_masked(&changes).await? {
            Box::pin(self.mask(revision, &markers, &changes)).await?;
        }
        self.client.remove_tree(&markers.0).await?;
        self.revoke_uploads(revision.claim).await?;
        for (folder, files) in changes.chunks {
            let masked = each(&files, CONCURRENT_COMMIT_REQUESTS, |file| async move {
                let found = self.look(&self.final_key(&file.key)?, Expected::Anything).await?;
                Ok(matches!(found, Found::Marker(_)).then_some(file))
            });
            let masked: Vec<_> = masked.await?.into_iter().flatten().collect();
            let nothing = Replacing::Files(&BTreeMap::new());
            self.move_into_place(revision, &folder, &masked, nothing, CONCURRENT_COMMIT_REQUESTS)
                .await?;
        }
        Ok(())
    }

    /// Whether some of the chunks that change are masked, and all others are still as the base has them.
    async fn is_only_masked(&self, changes: &Changes<'_>) -> Result<bool> {
        let files: Vec<_> = changes.chunks.iter().flat_map(|(_, files)| files).collect();
        let are_masked = each(&files, CONCURRENT_COMMIT_REQUESTS, |&file| async move {
            let key = self.final_key(&file.key)?;
            let old = changes.replaced.get(&key).copied();
            Ok(match (self.look(&key, old.unwrap_or(Expected::Anything)).await?, old) {
                (Found::Marker(_), _) => Some(true),
                (Found::Own(_), Some(_)) | (Found::Nothing, None) => Some(false),
                _ => None,
            })
        });
        let are_masked = are_masked.await?;
        Ok(are_masked.contains(&Some(true)) && !are_masked.contains(&None))
    }
}
