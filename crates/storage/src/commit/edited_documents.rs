//! Keeping the attributes that a user changes after a revision has staged its documents (journal 2605).
//!
//! A revision saves a copy of each document that it will replace. If the document is another by the time
//! that it is replaced, the copy is the base of a three-way merge.

use std::collections::BTreeMap;

use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Destination, ResultFile, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    ownership::{Documents, Expected, Found},
    publish::Replacing,
    records::{
        expected_object::ExpectedObject,
        layout::{self, Revision},
    },
};
use crate::{Error, Result};

/// How often documents are merged, if a user keeps changing them.
const MAX_MERGES: usize = 8;
/// How many times its length a document takes in memory, once it is parsed.
const PARSED_GROWTH: u64 = 16;

impl Destination {
    /// Stages a copy of each document of the revision `base` that differs from its `new` one.
    pub(super) async fn copy_replaced_documents(
        &self,
        revision: Revision,
        base: u32,
        new: &[Staged],
    ) -> Result<Option<Vec<Staged>>> {
        // A repository merges attributes as it commits.
        if self.repository().is_some() {
            return Ok(None);
        }
        let old = &self.contents_of_other(Revision { number: base, ..revision }).await?.objects;
        let (folder, writer) = (&layout::metadata_staging(revision), rand::random());
        let copies = each(new, CONCURRENT_COMMIT_REQUESTS, |file| async move {
            let Some(&ExpectedObject::Document { len, .. }) = old.get(&file.key) else {
                return Ok(None);
            };
            let key = self.final_key(&file.key)?;
            let bytes = self.client.read(&key, self.max_document_bytes(len)).await?;
            match bytes.map(|bytes| ResultFile::new(&file.key, bytes)) {
                Some(copy) if copy.checksum != file.checksum => {
                    self.stage_in(folder, writer, copy).await.map(Some)
                }
                _ => Ok(None),
            }
        });
        Ok(Some(copies.await?.into_iter().flatten().collect()))
    }

    /// Publishes the `documents` of `revision`, the last after all others, in the place of what it has `replaced`.
    pub(super) async fn publish_merged(
        &self,
        revision: Revision,
        (documents, copies): (&[Staged], Option<&[Staged]>),
        replaced: &BTreeMap<Path, Expected<'_>>,
        written: &Documents<'_>,
    ) -> Result<()> {
        let Some(copies) = copies else {
            return self.publish_metadata(revision, documents, Replacing::Files(replaced)).await;
        };
        let copies: &BTreeMap<_, _> = &copies.iter().map(|copy| (&copy.key, copy)).collect();
        let publish = || async {
            let steps = each(documents, CONCURRENT_COMMIT_REQUESTS, |file| async move {
                let key = self.final_key(&file.key)?;
                let step = match replaced.get(&key).copied() {
                    Some(old @ Expected::Document { .. }) => {
                        let files = [copies.get(&file.key).copied().unwrap_or(file), file];
                        Box::pin(self.merged(revision, files, old, written)).await?
                    }
                    old => Some((file.clone(), old)),
                };
                Ok(step.map(|(file, old)| (file, old.map(|old| (key, old)))))
            });
            let (files, old): (Vec<_>, Vec<_>) = steps.await?.into_iter().flatten().unzip();
            let old = old.into_iter().flatten().collect();
            self.publish_metadata(revision, &files, Replacing::Files(&old)).await
        };
        let mut outcome = publish().await;
        for _ in 1..MAX_MERGES {
            if matches!(outcome, Err(Error::Collision { .. })) {
                outcome = publish().await;
            }
        }
        outcome
    }

    /// The file to publish for the document `new`, and exactly what it may replace. `None` if the document
    /// is in place. Its key held the `copy` as the revision began, which meant what `old` does.
    async fn merged<'a>(
        &self,
        revision: Revision,
        [copy, new]: [&Staged; 2],
        old: Expected<'a>,
        written: &Documents<'_>,
    ) -> Result<Option<(Staged, Option<Expected<'a>>)>> {
        let (key, folder) = (self.final_key(&new.key)?, layout::metadata_staging(revision));
        let Found::Own(seen) = self.look(&key, old).await? else {
            let is_in_place = match written.expected(&new.key) {
                Some(own) => matches!(self.look(&key, own).await?, Found::Own(_)),
                None => false,
            };
            if is_in_place {
                return self.client.durable_len(&key).await.map(|_| None);
            }
            return Ok(Some((new.clone(), Some(old))));
        };
        let changed = || Error::Collision { object: self.client.name(&key) };
        let checksum = self.client.checksum_of_version(&key, &seen).await?.ok_or_else(changed)?;
        let exact = Some(Expected::File { len: seen.size, checksum, identity: None });
        if [copy.checksum, new.checksum].contains(&checksum) {
            return Ok(Some((new.clone(), exact)));
        }
        let _room = self.closing.reserve(PARSED_GROWTH * 3 * seen.size).await;
        let max_bytes = self.max_document_bytes(seen.size);
        let read = async |file| self.client.read(&layout::staged(&folder, file), max_bytes).await;
        let edited =
            self.client.read_version(&key, &seen, 0..seen.size).await?.ok_or_else(changed)?;
        // A document that has left its staging has been published, and then edited.
        let (Some(base), Some(ours)) = (read(copy).await?, read(new).await?) else {
            return Ok(None);
        };
        let merged = written.format.merge(&new.key, &base, &edited, &ours);
        if xxh3_64(&merged) == checksum {
            return Ok(None);
        }
        let merged = ResultFile::new(&new.key, merged);
        let staged = self.stage_in(&folder, rand::random(), merged).await?;
        self.check_revision(revision).await.map(|()| Some((staged, exact)))
    }
}
