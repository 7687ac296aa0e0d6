//! Giving up an edit that has committed, because another program has written in its way (journal 2306).

use std::collections::BTreeMap;

use object_store::ObjectMeta;
use serde::Serialize;

use super::{Transaction, diff::Waiting};
use crate::{
    Result, Staged,
    commit::{
        client::{CONCURRENT_COMMIT_REQUESTS, each},
        ownership::{Expected, Found},
        publish::Replacing,
        records::{expected_object::ExpectedObject, layout},
    },
};

/// How many of the store's files are compared at once.
const CONCURRENT_READS: usize = 16;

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

impl Transaction<'_> {
    /// Whether another program has written where the edit has yet to be applied. In the store of a guest,
    /// removing a chunk is such a write: Zarr stores no chunk that holds only missing values.
    pub(in crate::commit) async fn is_overtaken(&self, is_guest: bool) -> Result<bool> {
        let (dest, metadata) = (self.dest, &self.difference.metadata.files);
        let files: Vec<_> = metadata.iter().chain(self.changed(&self.difference.chunks)).collect();
        let overtaken = each(&files, CONCURRENT_READS, |&file| async move {
            let (path, before) = (dest.final_key(&file.key)?, self.old(&file.key));
            if path == layout::marker() {
                return Ok(false);
            }
            // Another process may be applying the edit, so the new file is looked for last. New documents are
            // compared by their bytes: the same append by another program means the same.
            for expected in [before, Some(Expected::of(file, None))] {
                let Some(expected) = expected else { continue };
                match dest.look(&path, expected).await? {
                    Found::Foreign => {}
                    Found::Nothing => return Ok(is_guest && before.is_some()),
                    _ => return Ok(false),
                }
            }
            Ok(true)
        });
        let mut is_overtaken = overtaken.await?.contains(&true);
        for file in metadata.iter().filter(|file| self.format.lists_nodes(&file.key)) {
            is_overtaken = is_overtaken || self.would_hide_a_node(file).await?;
        }
        // The files may be those of a later edit.
        dest.check_revision(self.revision).await.map(|()| is_overtaken)
    }

    /// Whether the document `new` lacks a node that has been added since (journal 3030).
    async fn would_hide_a_node(&self, new: &Staged) -> Result<bool> {
        let (dest, staged) = (self.dest, layout::staged(&self.difference.metadata.folder, new));
        let standing = dest.client.read(&dest.final_key(&new.key)?, u64::MAX).await?;
        // A document that has left its staging has been published.
        let both = standing.zip(dest.client.read(&staged, new.len).await?);
        Ok(both.is_some_and(|(standing, ours)| self.format.hides(&new.key, &standing, &ours)))
    }

    /// Gives each key that the edit has masked its new file, since the old one is gone. Masking that has
    /// begun is first completed, but for the chunks that another program has written (journals 3031, 3444).
    pub(in crate::commit) async fn unmask(&self, is_guest: bool) -> Result<ValuesLeft> {
        let (dest, chunks) = (self.dest, &self.difference.chunks);
        // The chunks of a result's coordinates wait with its documents, and with the markers. A guest has none there.
        let (Waiting { folder, files }, old) =
            (&self.difference.metadata, &self.change.base.contents);
        let is_coordinate = |file: &&Staged| {
            !is_guest && matches!(old.objects.get(&file.key), Some(ExpectedObject::Bytes { .. }))
        };
        let files = files.iter().filter(is_coordinate).cloned().collect();
        let coordinates = [Waiting { folder: folder.clone(), files }];
        let changed: Vec<_> = self.changed(chunks).chain(self.changed(&coordinates)).collect();

        if dest.client.len(&layout::masks(self.revision)).await?.is_some() {
            let unmasked = self.yet_to_be_masked(&changed).await?;
            if !unmasked.is_empty() {
                Box::pin(self.mask(unmasked)).await?;
            }
            self.replace_markers(&coordinates[0]).await?;
            dest.client.remove_tree(folder).await?;
            dest.revoke_uploads(self.revision.claim).await?;
            for waiting in chunks {
                self.replace_markers(waiting).await?;
            }
        }
        let states = self.states_of(&changed).await?;
        Ok(if states.iter().all(|state| matches!(state, KeyState::Old(_))) {
            ValuesLeft::Old
        } else if states.iter().all(|state| matches!(state, KeyState::New)) {
            ValuesLeft::New
        } else {
            ValuesLeft::Mixed
        })
    }

    /// The files among `waiting` that the base does not have.
    fn changed<'b>(&self, waiting: &'b [Waiting]) -> impl Iterator<Item = &'b Staged> {
        let files = waiting.iter().flat_map(|waiting| &waiting.files);
        files.filter(|file| self.rewrites(file) || self.old(&file.key).is_none())
    }

    /// Moves those of the waiting files whose keys are masked.
    async fn replace_markers(&self, Waiting { folder, files }: &Waiting) -> Result<()> {
        let dest = self.dest;
        let masked = each(files, CONCURRENT_COMMIT_REQUESTS, |file| async move {
            let found = dest.look(&dest.final_key(&file.key)?, Expected::Anything).await?;
            Ok(matches!(found, Found::Marker(_)).then_some(file))
        });
        let masked: Vec<_> = masked.await?.into_iter().flatten().collect();
        let nothing = Replacing::Files(&BTreeMap::new());
        dest.move_into_place(self.revision, folder, &masked, nothing, CONCURRENT_COMMIT_REQUESTS)
            .await
            .map(drop)
    }

    /// If the keys of some `changed` files are masked, the files whose keys are still as the base has them.
    async fn yet_to_be_masked<'b>(&self, changed: &[&'b Staged]) -> Result<Vec<&'b Staged>> {
        let states = self.states_of(changed).await?;
        if !states.iter().any(|state| matches!(state, KeyState::Masked)) {
            return Ok(Vec::new());
        }
        // A program that has written some of the chunks may have written old values to others on purpose.
        let mut committed_at = None;
        if states.iter().any(|state| matches!(state, KeyState::Foreign)) {
            let commit = self.dest.client.describe(&layout::next(self.base)).await?;
            committed_at = commit.map(|(seen, _)| seen.last_modified);
        }
        let is_untouched =
            |seen: &ObjectMeta| committed_at.is_none_or(|at| seen.last_modified <= at);
        let untouched = changed.iter().zip(states).filter(
            |(_, state)| matches!(state, KeyState::Old(seen) if seen.as_ref().is_none_or(is_untouched)),
        );
        Ok(untouched.map(|(file, _)| *file).collect())
    }

    /// What lies at the key of each `changed` file.
    async fn states_of(&self, changed: &[&Staged]) -> Result<Vec<KeyState>> {
        let dest = self.dest;
        each(changed, CONCURRENT_COMMIT_REQUESTS, |&file| async move {
            let (key, new) = (dest.final_key(&file.key)?, Expected::of(file, None));
            let old = self.old(&file.key);
            Ok(match (dest.look(&key, old.unwrap_or(new)).await?, old) {
                (Found::Marker(_), _) => KeyState::Masked,
                (Found::Own(seen), Some(_)) => KeyState::Old(Some(seen)),
                (Found::Nothing, None) => KeyState::Old(None),
                (Found::Own(_), None) => KeyState::New,
                _ if matches!(dest.look(&key, new).await?, Found::Own(_)) => KeyState::New,
                _ => KeyState::Foreign,
            })
        })
        .await
    }
}
