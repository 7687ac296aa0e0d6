//! Comparing a store with the revision that an edit builds on, since the next revision vouches for all that
//! the edit has read or carries over (journal 2308).

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{CONCURRENT_READS, Patch};
use crate::{
    BOOKKEEPING, Committed, Destination, Error, MetadataFormat, Result, Sha256, Staged,
    commit::{
        client::{CONCURRENT_COMMIT_REQUESTS, each},
        ownership::{Documents, Expected, Found},
        records::{
            contents::RecordedContents,
            expected_object::ExpectedObject,
            layout::{self, Revision},
        },
    },
};

/// How many replaced files are remembered, by which an outdated copy is told from another program's change.
const MAX_REPLACED_FILES: usize = 50_000;

/// The objects that a revision has at their keys.
pub(super) struct Recorded {
    pub revision: Revision,
    /// Its documents and coordinates.
    pub metadata: RecordedContents,
    pub chunks: BTreeMap<String, Staged>,
    /// The [fingerprints](fingerprint) of the files that edits have replaced up to this revision, newest first.
    replaced: Vec<u64>,
}

/// How a store compares with the base of a patch.
pub(super) enum BaseState {
    Intact,
    /// The store has changed since the patch was made.
    Outdated,
    /// Another program has changed what the edit would vouch for.
    Foreign,
}

fn fingerprint(key: &str, hash: u64) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), hash)
}

impl Recorded {
    pub fn hash(&self, key: &str) -> Option<u64> {
        let of_chunk = self.chunks.get(key).map(|file| file.checksum);
        of_chunk.or_else(|| self.metadata.objects.get(key).map(|object| object.hash()))
    }

    fn expected<'a>(&self, key: &str, documents: &'a Documents<'_>) -> Option<Expected<'a>> {
        self.chunks.get(key).map(|file| Expected::of(file, None)).or(documents.expected(key))
    }

    /// What the revision that applies `patch` to this one records of the replaced files.
    pub fn replaced_with(&self, patch: &Patch) -> Vec<u64> {
        let newest = patch.keys().filter_map(|key| Some(fingerprint(key, self.hash(key)?)));
        newest.chain(self.replaced.iter().copied()).take(MAX_REPLACED_FILES).collect()
    }
}

impl Destination {
    pub(super) async fn recorded(&self, revision: Revision) -> Result<Recorded> {
        let key = layout::edit(revision);
        let (contents, record) =
            futures::try_join!(self.contents_of_other(revision), self.client.read(&key, u64::MAX))?;
        let files = |_, read: Result<Committed>| read.map(|own| Some(own.manifest.files));
        let manifests = self.map_manifests(revision, &contents.limits, files).await?;
        self.check_has_all(revision, manifests.len(), &contents.limits).await?;
        let chunks = manifests.into_iter().flatten().filter(|file| !file.is_intermediate());
        let chunks = chunks.map(|file| (file.key.clone(), file)).collect();
        // Gridshift 0.7.0 left this record empty.
        let record = record.filter(|bytes| !bytes.is_empty());
        let replaced = record.map_or(Ok(Vec::new()), |bytes| self.client.decode(&key, &bytes))?;
        Ok(Recorded { revision, metadata: contents.into_recorded(), chunks, replaced })
    }

    /// Whether those of the objects that `patch` was made from which are `wanted` still have the same bytes.
    pub(super) async fn is_as_seen(
        &self,
        patch: &Patch,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<bool> {
        let mut seen: Vec<_> = patch.seen.iter().filter(|(key, _)| wanted(key)).collect();
        // Zarr also asks for many documents that no store of this format has.
        seen.retain(|(key, hash)| {
            (hash.is_some() || patch.has(key)) && key.split('/').next() != Some(BOOKKEEPING)
        });
        let equal = each(&seen, CONCURRENT_READS, |&(key, &hash)| async move {
            let bytes = self.client.read(&self.final_key(key)?, u64::MAX).await?;
            Ok(hash == bytes.as_deref().map(Sha256::of))
        });
        Ok(!equal.await?.contains(&false))
    }

    /// Looks at all metadata of `base`, and at each chunk that `patch` has read or replaces. Refuses a store in
    /// which one of those is lost or outdated.
    pub(super) async fn compare_with_base(
        &self,
        base: &Recorded,
        patch: &Patch,
        format: &dyn MetadataFormat,
    ) -> Result<BaseState> {
        let documents = &Documents::new(&base.metadata, format);
        let touched = |key: &&String| patch.has(key) || patch.seen.contains_key(*key);
        let keys: Vec<_> =
            base.metadata.objects.keys().chain(base.chunks.keys().filter(touched)).collect();
        let looks = each(&keys, CONCURRENT_READS, |&key| async move {
            let expected = base.expected(key, documents).unwrap_or(Expected::Anything);
            let found = self.look(&self.final_key(key)?, expected).await?;
            if matches!(found, Found::Foreign) {
                self.check_is_no_earlier_copy(base, key, format).await?;
            }
            Ok((key, matches!(expected, Expected::Document { .. }), found))
        });
        let (mut is_foreign, mut lost) = (false, None);
        for (key, is_document, found) in looks.await? {
            match found {
                Found::Own(_) => {}
                // The store is the other program's, which leaves out the chunks that hold no data.
                Found::Foreign if is_document => return Ok(BaseState::Foreign),
                Found::Foreign | Found::Blank(_) => is_foreign = true,
                // A chunk that is replaced unread is mended.
                _ if patch.has(key) && !patch.seen.contains_key(key) => {}
                Found::Nothing | Found::Marker(_) => lost = Some(key),
            }
        }
        if is_foreign && lost.is_none() {
            // No record would tell of a lost chunk once the store is handed over.
            lost = self.first_absent(base.chunks.keys().collect()).await?;
        }
        match lost {
            Some(key) => Err(self.unsound(key, "is lost")),
            None if is_foreign => Ok(BaseState::Foreign),
            None if self.is_as_seen(patch, |_| true).await? => Ok(BaseState::Intact),
            None => Ok(BaseState::Outdated),
        }
    }

    pub(super) async fn first_absent<'a>(
        &self,
        keys: Vec<&'a String>,
    ) -> Result<Option<&'a String>> {
        let absent = each(&keys, CONCURRENT_COMMIT_REQUESTS, |&key| async move {
            Ok(self.client.len(&self.final_key(key)?).await?.is_none().then_some(key))
        });
        Ok(absent.await?.into_iter().flatten().next())
    }

    /// Refuses a file at `key` that an edit has replaced before, as a restore from an older backup leaves.
    async fn check_is_no_earlier_copy(
        &self,
        base: &Recorded,
        key: &str,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let bytes = self.client.read(&self.final_key(key)?, u64::MAX).await?.unwrap_or_default();
        let hash = ExpectedObject::of(key, &bytes, format).hash();
        if base.hash(key) != Some(hash) && base.replaced.contains(&fingerprint(key, hash)) {
            return Err(self.unsound(key, "is a copy from before an earlier change"));
        }
        Ok(())
    }

    pub(super) fn unsound(&self, key: &str, problem: &str) -> Error {
        self.occupied(format!(
            "is not changed: {key} {problem}\n  Restore that file. `gridshift verify` names all that \
             are affected. If the store is meant to be as it is, remove its folder {BOOKKEEPING}, which \
             makes it an ordinary Zarr store."
        ))
    }

    /// Whether another program has changed more than attributes in a document of `revision`.
    pub(super) async fn has_foreign_document(
        &self,
        revision: Revision,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let contents = self.contents_of_other(revision).await?.into_recorded();
        let documents = Documents::new(&contents, format);
        let mut targets = documents.targets(self)?;
        targets.retain(|(_, expected)| matches!(expected, Expected::Document { .. }));
        Ok(self.first_foreign(&targets).await?.is_some())
    }

    /// Whether another program has written where the committed edit `revision` has yet to be installed. In the
    /// store of a guest, removing a chunk is such a write: Zarr stores no chunk that holds only missing values.
    pub(super) async fn is_overtaken(
        &self,
        revision: Revision,
        is_guest: bool,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let update = self.update_record(revision).await?;
        let base = Revision { number: update.base, ..revision };
        let (old, new) = &futures::try_join!(self.recorded(base), self.recorded(revision))?;
        let documents = &Documents::new(&old.metadata, format);
        let changed = new.chunks.values().filter(|file| old.hash(&file.key) != Some(file.checksum));
        // New documents are compared by their bytes: the same append by another program means the same.
        let files: Vec<_> = update.metadata.iter().chain(changed).collect();
        let overtaken = each(&files, CONCURRENT_READS, |&file| async move {
            let (path, before) = (self.final_key(&file.key)?, old.expected(&file.key, documents));
            if path == layout::marker() {
                return Ok(false);
            }
            // Another process may be installing the edit, so the new file is looked for last.
            for expected in [before, Some(Expected::of(file, None))] {
                let Some(expected) = expected else { continue };
                match self.look(&path, expected).await? {
                    Found::Foreign => {}
                    Found::Nothing => return Ok(is_guest && before.is_some()),
                    _ => return Ok(false),
                }
            }
            Ok(true)
        });
        let mut is_overtaken = overtaken.await?.contains(&true);
        for file in update.metadata.iter().filter(|file| format.lists_nodes(&file.key)) {
            is_overtaken = is_overtaken || self.would_hide_a_node(revision, file, format).await?;
        }
        // The files may be those of a later edit.
        self.check_revision(revision).await.map(|()| is_overtaken)
    }

    /// Whether the document `new` of `revision` lacks a node that has been added since (journal 3030).
    async fn would_hide_a_node(
        &self,
        revision: Revision,
        new: &Staged,
        format: &dyn MetadataFormat,
    ) -> Result<bool> {
        let key = self.final_key(&new.key)?;
        let staged = layout::staged(&layout::metadata_staging(revision), new);
        let standing = self.client.read(&key, u64::MAX).await?;
        // A document that has left its staging has been published.
        let both = standing.zip(self.client.read(&staged, new.len).await?);
        Ok(both.is_some_and(|(standing, ours)| format.hides(&new.key, &standing, &ours)))
    }
}
