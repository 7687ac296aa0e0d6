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

use bytes::Bytes;
use object_store::{ObjectMeta, path::Path};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Claim, Destination, MetadataFormat, ResultFile, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, each, listing::ListedChild},
    install::{ChangeRecords, Changes, Waiting},
    ownership::{Documents, Expected, Found, MARKER_BYTES, marker},
    publish::Replacing,
    records::{
        expected_object::ExpectedObject,
        layout::{self, Revision},
    },
};
use crate::Result;

/// A file of a result that its update replaces by other bytes.
pub struct ReplacedFile {
    /// The file's key in DEST.
    pub key: String,
    /// The key at which its successor waits.
    pub staged: String,
}

/// What the chunks of an edit that is given up are left with.
#[derive(Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ValuesLeft {
    Old,
    New,
    /// Some have neither the old nor the new values, or they differ in that.
    Mixed,
}

/// What lies at a key that an edit changes.
enum KeyState {
    /// The base's file, or none if the base has none.
    Old(Option<ObjectMeta>),
    Masked,
    New,
    Foreign,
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
        let records = self.change_records(Revision::of(claim)).await?;
        let documents = Documents::new(&records.old, format);
        let changes = self.changes(&records, &documents).await?;
        let metadata =
            (layout::metadata_staging(records.revision), records.update.metadata.clone());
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
        let replaced = self.replaced_among(metadata, changes)?;
        let keys: BTreeSet<_> = replaced.iter().map(|file| &file.key).collect();
        let files = [metadata].into_iter().chain(&changes.chunks).flat_map(|(_, files)| files);
        let is_masked =
            |file: &&Staged| keys.contains(&file.key) && !self.extended.contains(&file.key);
        let masked: Vec<_> = files.filter(is_masked).collect();
        if masked.is_empty() || self.repository().is_some() || self.is_edit(revision).await? {
            return Ok(());
        }
        self.stage_markers(revision, masked).await
    }

    /// Stages a marker for the key of each of `files`. One file alone changes in one step.
    pub(super) async fn stage_markers(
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

    /// Puts the markers of the committed `revision` in the place of its base's files.
    pub(super) async fn mask(
        &self,
        revision: Revision,
        metadata: &Waiting,
        changes: &Changes<'_>,
    ) -> Result<()> {
        let files = [metadata].into_iter().chain(&changes.chunks).flat_map(|(_, files)| files);
        self.mask_keys_of(revision, files.collect(), &changes.replaced).await
    }

    async fn mask_keys_of(
        &self,
        revision: Revision,
        files: Vec<&Staged>,
        replaced: &BTreeMap<Path, Expected<'_>>,
    ) -> Result<()> {
        let Some(writer) = self.read_record::<u64>(&layout::masks(revision)).await? else {
            return Ok(());
        };
        let folder = &layout::metadata_staging(revision);
        let keys: BTreeMap<_, _> =
            files.into_iter().map(|file| (xxh3_64(file.key.as_bytes()), &file.key)).collect();
        let as_marker = |child| {
            let ListedChild::Object { key: name, len } = child else { return None };
            let key = (*keys.get(&layout::key_hash_in(&name)?)?).clone();
            let checksum = xxh3_64(&mask_bytes(writer, len > MARKER_BYTES));
            Some(Staged { key, writer, len, checksum })
                .filter(|marker| layout::staged(folder, marker) == name)
        };
        let markers = self.client.list(folder, keys.len() as u64, as_marker).await?;
        let (markers, old) = (Vec::from_iter(&markers), Replacing::Outdated(replaced));
        self.move_into_place(revision, folder, &markers, old, CONCURRENT_COMMIT_REQUESTS).await?;
        // Another installer's marker may still be on its way: to an exchange, or to a server that ignores its
        // condition.
        if self.client.is_file_system() {
            let as_link = |child| match child {
                ListedChild::Object { key, .. } => Some(key).filter(layout::is_exchange_link),
                ListedChild::Folder(_) => None,
            };
            let links = self.client.list(folder, DELETE_BATCH as u64, as_link).await?;
            return if links.is_empty() { Ok(()) } else { self.client.remove(folder, links).await };
        }
        self.revoke_uploads(revision.claim).await
    }

    /// Gives each key that the edit `revision` has masked its new file, since the old one is gone. Masking that
    /// has begun is first completed, but for the chunks that another program has written (journals 3031, 3444).
    pub(super) async fn unmask(
        &self,
        records: &ChangeRecords,
        is_guest: bool,
        format: &dyn MetadataFormat,
    ) -> Result<ValuesLeft> {
        let &ChangeRecords { revision, base, ref update, old: ref contents, .. } = records;
        let documents = Documents::new(contents, format);
        let mut changes = self.changes(records, &documents).await?;
        // The chunks of a result's coordinates wait with its documents, and with the markers. A guest has none there.
        let mut coordinates = (layout::metadata_staging(revision), update.metadata.clone());
        coordinates
            .1
            .retain(|file| !is_guest && contents.objects.get(&file.key).is_some_and(is_coordinate));
        changes.chunks.push(coordinates.clone());

        if self.client.len(&layout::masks(revision)).await?.is_some() {
            let unmasked = self.yet_to_be_masked(base, &changes).await?;
            if !unmasked.is_empty() {
                let files = unmasked.iter().collect();
                Box::pin(self.mask_keys_of(revision, files, &changes.replaced)).await?;
            }
            self.replace_markers(revision, &coordinates).await?;
            self.client.remove_tree(&coordinates.0).await?;
            self.revoke_uploads(revision.claim).await?;
            for waiting in changes.chunks.iter().filter(|(folder, _)| *folder != coordinates.0) {
                self.replace_markers(revision, waiting).await?;
            }
        }
        let states = self.states_of(&changes).await?;
        Ok(if states.iter().all(|(_, state)| matches!(state, KeyState::Old(_))) {
            ValuesLeft::Old
        } else if states.iter().all(|(_, state)| matches!(state, KeyState::New)) {
            ValuesLeft::New
        } else {
            ValuesLeft::Mixed
        })
    }

    /// Moves those of the waiting files whose keys are masked.
    async fn replace_markers(&self, revision: Revision, (folder, files): &Waiting) -> Result<()> {
        let masked = each(files, CONCURRENT_COMMIT_REQUESTS, |file| async move {
            let found = self.look(&self.final_key(&file.key)?, Expected::Anything).await?;
            Ok(matches!(found, Found::Marker(_)).then_some(file))
        });
        let masked: Vec<_> = masked.await?.into_iter().flatten().collect();
        let nothing = Replacing::Files(&BTreeMap::new());
        self.move_into_place(revision, folder, &masked, nothing, CONCURRENT_COMMIT_REQUESTS)
            .await
            .map(drop)
    }

    /// If some of the keys that change are masked, the new files of those that are still as `base` has them.
    async fn yet_to_be_masked(&self, base: Revision, changes: &Changes<'_>) -> Result<Vec<Staged>> {
        let states = self.states_of(changes).await?;
        if !states.iter().any(|(_, state)| matches!(state, KeyState::Masked)) {
            return Ok(Vec::new());
        }
        // A program that has written some of the chunks may have written old values to others on purpose.
        let mut committed_at = None;
        if states.iter().any(|(_, state)| matches!(state, KeyState::Foreign)) {
            let commit = self.client.describe(&layout::next(base)).await?;
            committed_at = commit.map(|(seen, _)| seen.last_modified);
        }
        let is_untouched =
            |seen: &ObjectMeta| committed_at.is_none_or(|at| seen.last_modified <= at);
        let untouched = states.into_iter().filter(
            |(_, state)| matches!(state, KeyState::Old(seen) if seen.as_ref().is_none_or(is_untouched)),
        );
        Ok(untouched.map(|(file, _)| file.clone()).collect())
    }

    /// Each new chunk that differs from the base's, and what lies at its key.
    async fn states_of<'a>(&self, changes: &'a Changes<'_>) -> Result<Vec<(&'a Staged, KeyState)>> {
        let files: Vec<_> = changes.chunks.iter().flat_map(|(_, files)| files).collect();
        let states = each(&files, CONCURRENT_COMMIT_REQUESTS, |&file| async move {
            let (key, new) = (self.final_key(&file.key)?, Expected::of(file, None));
            let old = changes.replaced.get(&key).copied();
            if matches!(old, Some(Expected::File { checksum, .. }) if checksum == file.checksum) {
                return Ok(None);
            }
            let state = match (self.look(&key, old.unwrap_or(new)).await?, old) {
                (Found::Marker(_), _) => KeyState::Masked,
                (Found::Own(seen), Some(_)) => KeyState::Old(Some(seen)),
                (Found::Nothing, None) => KeyState::Old(None),
                (Found::Own(_), None) => KeyState::New,
                _ if matches!(self.look(&key, new).await?, Found::Own(_)) => KeyState::New,
                _ => KeyState::Foreign,
            };
            Ok(Some((file, state)))
        });
        Ok(states.await?.into_iter().flatten().collect())
    }
}

fn is_coordinate(object: &ExpectedObject) -> bool {
    matches!(object, ExpectedObject::Bytes { .. })
}
