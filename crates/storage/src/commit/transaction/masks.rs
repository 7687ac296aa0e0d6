//! Keeping readers from finding the old and the new values of a result side by side (journal 2602).
//!
//! ```text
//!   old old old ► old --- old ► --- --- --- ► new --- --- ► new new new
//! ```
//!
//! Plain Zarr replaces one file at a time. So each file whose values change is first *masked*: a
//! [marker](crate::commit::ownership) that no reader can decode takes its place. Markers are staged before the commit
//! and moved like any other file, so a late one finds its source gone, or its target in another version.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{Transaction, diff::Waiting, snapshot::Change};
use crate::{
    Claim, Destination, MetadataFormat, Result, ResultFile, Staged,
    commit::{
        client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, each, listing::ListedChild},
        ownership::{Expected, MARKER_BYTES, marker},
        publish::Replacing,
        records::layout::{self, Revision},
    },
};

/// A file of a result that its update replaces by other bytes.
pub struct ReplacedFile {
    /// The file's key in DEST.
    pub key: String,
    /// The key at which its successor waits.
    pub staged: String,
}

/// The marker that `writer` stages. It `is_padded` where it would pass for an uncompressed chunk of its length.
fn mask_bytes(writer: u64, is_padded: bool) -> Bytes {
    [&marker(writer.into())[..], if is_padded { b"\n" } else { b"" }].concat().into()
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
        let change = Change::read(self, Revision::of(claim), None).await?;
        let transaction = Transaction::new(self, &change, format);
        let mut replaced = Vec::new();
        for Waiting { folder, files } in change.difference.waiting() {
            for file in files.iter().filter(|file| transaction.rewrites(file)) {
                let staged = layout::staged(folder, file).into();
                replaced.push(ReplacedFile { key: file.key.clone(), staged });
            }
        }
        Ok(replaced)
    }

    /// Stages a marker for the key of each of `files`. One file alone changes in one step.
    pub(in crate::commit) async fn stage_markers(
        &self,
        revision: Revision,
        files: Vec<&Staged>,
    ) -> Result<()> {
        let (record, folder) = (layout::masks(revision), &layout::metadata_staging(revision));
        if files.len() < 2 || self.client.len(&record).await?.is_some() {
            return Ok(());
        }
        // Only the markers of the recorded writer count, so none is staged again after its move.
        let writer: u64 = rand::random();
        let staged = each(&files, CONCURRENT_COMMIT_REQUESTS, |file| {
            self.stage_in(
                folder,
                writer,
                ResultFile::new(&file.key, mask_bytes(writer, file.len == MARKER_BYTES)),
            )
        });
        staged.await?;
        self.create_record(&record, &writer).await.map(drop)
    }
}

impl Transaction<'_> {
    /// Whether `file` replaces a chunk of the base that has other bytes.
    pub(super) fn rewrites(&self, file: &Staged) -> bool {
        matches!(self.old(&file.key), Some(Expected::File { checksum, .. }) if checksum != file.checksum)
    }

    /// Stages the markers of an update. An edit stages its own, and a repository needs none.
    pub(super) async fn stage_masks(&self) -> Result<()> {
        let dest = self.dest;
        let is_masked = |file: &&Staged| self.rewrites(file) && !dest.extended.contains(&file.key);
        let masked: Vec<_> = self.difference.new_files().filter(is_masked).collect();
        if masked.is_empty() || dest.repository().is_some() || self.is_edit().await? {
            return Ok(());
        }
        dest.stage_markers(self.revision, masked).await
    }

    /// Puts the markers that are staged for `files` in the place of the base's files.
    pub(super) async fn mask(&self, files: Vec<&Staged>) -> Result<()> {
        let (dest, revision, folder) = (self.dest, self.revision, &self.difference.metadata.folder);
        let Some(writer) = dest.read_record::<u64>(&layout::masks(revision)).await? else {
            return Ok(());
        };
        let keys: BTreeMap<_, _> =
            files.into_iter().map(|file| (xxh3_64(file.key.as_bytes()), &file.key)).collect();
        let as_marker = |child| {
            let ListedChild::Object { key: name, len } = child else { return None };
            let key = (*keys.get(&layout::key_hash_in(&name)?)?).clone();
            let checksum = xxh3_64(&mask_bytes(writer, len > MARKER_BYTES));
            Some(Staged { key, writer, len, checksum })
                .filter(|marker| layout::staged(folder, marker) == name)
        };
        let markers = dest.client.list(folder, keys.len() as u64, as_marker).await?;
        let (old, markers) = (self.replaced_by(&markers)?, Vec::from_iter(&markers));
        let old = Replacing::Outdated(&old);
        dest.move_into_place(revision, folder, &markers, old, CONCURRENT_COMMIT_REQUESTS).await?;
        // Another process's marker may still be on its way: to an exchange, or to a server that ignores its
        // condition.
        if !dest.client.is_file_system() {
            return dest.revoke_uploads(revision.claim).await;
        }
        let links = dest.client.first_keys(folder, DELETE_BATCH, layout::is_exchange_link).await?;
        if links.is_empty() { Ok(()) } else { dest.client.remove(folder, links).await }
    }
}
