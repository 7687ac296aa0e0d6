//! What an update must know of the result that it would replace, before it writes anything (journal 1740),
//! and the check at its commit that this still holds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{join, try_join};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BOOKKEEPING, Destination, MetadataFormat, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    install::ChangeRecords,
    ownership::{Documents, Expected},
    records::layout::{self, Revision},
    revision::{History, UpdateRecord},
};
use crate::{Error, Result};

/// How often DEST is read, since another update may be installed meanwhile.
const MAX_LOOKS: usize = 4;
/// The most unknown folders that are examined in one group of a user's DEST.
const MAX_UNKNOWN_FOLDERS: u64 = 64;
/// The documents that make a folder a Zarr array or group.
const NODE_DOCUMENTS: [&str; 3] = ["zarr.json", ".zarray", ".zgroup"];

/// The result that an update would replace.
#[derive(Default)]
pub struct UpdateBase {
    /// The [provenance](super::ResultMetadata::provenance) that its job has recorded, if any.
    pub provenance: String,
    /// The earlier result's documents by key, as users may have edited them. A repository has none here.
    pub documents: Vec<(String, Bytes)>,
    /// The key and the checksum of each chunk of its coordinates, with the bytes unless they are lost.
    pub coordinates: Vec<(String, u64, Option<Bytes>)>,
    /// If the result is only partly installed, the revision before it. Users may have edited that since.
    pub outgoing: Option<Box<Self>>,
}

/// Hashes of an [`UpdateBase`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckedBase {
    provenance: u64,
    documents: BTreeMap<String, u64>,
}

impl UpdateBase {
    /// What tells at an update's commit whether the result is still this one.
    pub fn checked(&self) -> CheckedBase {
        let documents = self.documents.iter().map(|(key, bytes)| (key.clone(), xxh3_64(bytes)));
        CheckedBase {
            provenance: xxh3_64(self.provenance.as_bytes()),
            documents: documents.collect(),
        }
    }
}

impl Destination {
    /// Fails if the update of `records` would drop what has come to its base since it was checked:
    /// another update, an array or an attribute. The base has the documents that were `written`.
    pub(super) async fn check_base_is_unchanged(
        &self,
        ChangeRecords { update, provenance: [old, new], .. }: &ChangeRecords,
        written: &Documents<'_>,
    ) -> Result<()> {
        let Some(checked) = &update.checked_base else { return Ok(()) };
        let changed = || Error::BaseChanged { dest: self.location().clone() };
        if xxh3_64(old.as_bytes()) != checked.provenance && old != new {
            return Err(changed());
        }
        // A repository merges what others have added as it commits.
        if self.repository().is_some() {
            return Ok(());
        }
        let new: &BTreeSet<_> =
            &update.metadata.iter().map(|file| (&*file.key, file.checksum)).collect();
        let all: Vec<_> = written.all().collect();
        let checks = each(&all, CONCURRENT_COMMIT_REQUESTS, |&(key, expected)| async move {
            let Expected::Document { len, .. } = expected else { return Ok(()) };
            let now = self.client.read(&self.final_key(key)?, self.max_document_bytes(len)).await?;
            let is_known =
                |now| checked.documents.get(key) == Some(&now) || new.contains(&(key, now));
            now.map(|bytes| xxh3_64(&bytes)).is_none_or(is_known).then_some(()).ok_or_else(changed)
        });
        let (nodes, documents) = join!(self.check_has_no_other_nodes(written, &[]), checks);
        nodes.and(documents.map(drop))
    }

    /// Refuses to finish the interrupted `update` that makes `revision` while the result has an array that
    /// another program has added since (journal 3400). The base has the documents that were `written`.
    pub(super) async fn check_may_be_finished(
        &self,
        revision: Revision,
        update: &UpdateRecord,
        written: &Documents<'_>,
    ) -> Result<()> {
        // An edit checks no base, and nor did an update of 0.7.0.
        let is_update = update.checked_base.is_some()
            || update.answers_version == 0 && !self.is_edit(revision).await?;
        if !is_update || self.repository().is_some() {
            return Ok(());
        }
        self.check_has_no_other_nodes(written, &update.metadata).await
    }

    /// The newest committed revision. Refuses one to which another program has added
    /// data, which an update would hide or mislabel. Writes nothing.
    ///
    /// It holds all documents in memory, so only clients and the planner's subprocess may call it.
    pub async fn update_base(&self, format: &dyn MetadataFormat) -> Result<UpdateBase> {
        let record = self.claim_record().await?.and_then(|record| self.usable(record).ok());
        let Some(id) = record.map(|record| record.id) else { return Ok(UpdateBase::default()) };
        let mut history = self.history(id).await?;
        for _ in 0..MAX_LOOKS {
            let base = Box::pin(self.read_update_base(&history, format)).await;
            let before = std::mem::replace(&mut history, self.history(id).await?);
            if before.visible() == history.visible() {
                return base;
            }
        }
        Err(self.unfinished("others keep updating it"))
    }

    async fn read_update_base(
        &self,
        history: &History,
        format: &dyn MetadataFormat,
    ) -> Result<UpdateBase> {
        let newest = history.incoming.unwrap_or(history.current);
        let mut base = self.read_revision(history, newest, format).await?;
        if newest != history.current {
            base.outgoing =
                Some(self.read_revision(history, history.current, format).await?.into());
        }
        Ok(base)
    }

    /// One of the visible revisions of `history`.
    async fn read_revision(
        &self,
        history: &History,
        revision: Revision,
        format: &dyn MetadataFormat,
    ) -> Result<UpdateBase> {
        let mut contents = self.contents_of_other(revision).await?;
        let provenance = std::mem::take(&mut contents.provenance);
        if provenance.is_empty() {
            return Ok(UpdateBase::default());
        }
        if self.repository().is_some() {
            return Ok(UpdateBase { provenance, ..UpdateBase::default() });
        }
        let contents = contents.into_recorded();
        let (written, mut staged) = (Documents::new(&contents, format), BTreeMap::new());
        if history.incoming == Some(revision) {
            staged = self.staged_metadata(revision).await?;
        } else if history.incoming.is_none() {
            // xarray rewrites coordinates when it adds an array, so the array is the better explanation.
            let (nodes, documents) = join!(
                self.check_has_no_other_nodes(&written, &[]),
                self.check_is_as_written(&written)
            );
            nodes.and(documents)?;
        }
        let (all, staged): (Vec<_>, _) = (written.all().collect(), &staged);
        let objects = each(&all, CONCURRENT_COMMIT_REQUESTS, |&(key, expected)| async move {
            let (Expected::Document { len, .. } | Expected::File { len, .. }) = expected else {
                return Ok(None);
            };
            // An object that has left its staging is at its key.
            for place in staged.get(key).into_iter().chain([&self.final_key(key)?]) {
                if let Some(bytes) = self.client.read(place, self.max_document_bytes(len)).await? {
                    return Ok(Some(bytes));
                }
            }
            Ok(None)
        });
        let mut base = UpdateBase { provenance, ..UpdateBase::default() };
        for (&(key, expected), bytes) in all.iter().zip(objects.await?) {
            if let Expected::File { checksum, .. } = expected {
                let intact = bytes.filter(|bytes| xxh3_64(bytes) == checksum);
                base.coordinates.push((key.into(), checksum, intact));
            } else {
                base.documents.extend(bytes.map(|bytes| (key.into(), bytes)));
            }
        }
        Ok(base)
    }

    /// Where each object of the metadata of `revision` waits until it is installed.
    async fn staged_metadata(&self, revision: Revision) -> Result<BTreeMap<String, Path>> {
        let (files, folder) =
            (self.update_record(revision).await?.metadata, layout::metadata_staging(revision));
        Ok(files.iter().map(|file| (file.key.clone(), layout::staged(&folder, file))).collect())
    }

    /// Refuses a result with other shapes, labels or encodings than were `written`, as after an append.
    async fn check_is_as_written(&self, written: &Documents<'_>) -> Result<()> {
        self.first_foreign(&written.targets(self)?).await?.map_or(Ok(()), |key| {
            let key = key.as_ref();
            Err(self.occupied(format!(
                "is not updated: {key:.300} is damaged, or another program has changed more than its \
                 attributes, as an append does\n  Nothing was changed. Write to a new DEST."
            )))
        })
    }

    /// Refuses a result in whose groups lies an array or a group that was not `written`, and is not among
    /// the `incoming` documents.
    async fn check_has_no_other_nodes(
        &self,
        written: &Documents<'_>,
        incoming: &[Staged],
    ) -> Result<()> {
        fn parent(key: &str) -> &str {
            key.rsplit_once('/').map_or("", |(folder, _)| folder)
        }
        let nodes: &BTreeSet<_> =
            &written.all().map(|(key, _)| parent(key)).chain([BOOKKEEPING]).collect();
        let groups = Vec::from_iter(nodes.iter().map(|node| parent(node)).collect::<BTreeSet<_>>());
        let nodes: &BTreeSet<_> =
            &nodes.iter().copied().chain(incoming.iter().map(|file| parent(&file.key))).collect();
        let is_unknown = |child| match child {
            ListedChild::Folder(folder) if !nodes.contains(folder.as_ref()) => Some(folder),
            _ => None,
        };
        let folders = each(&groups, CONCURRENT_COMMIT_REQUESTS, |group| async move {
            let group = if group.is_empty() { Path::default() } else { self.final_key(group)? };
            self.client.list(&group, MAX_UNKNOWN_FOLDERS, is_unknown).await
        });
        for folder in folders.await?.concat() {
            let [v3, array, group] = NODE_DOCUMENTS.map(|name| folder.clone().join(name));
            let found =
                try_join!(self.client.len(&v3), self.client.len(&array), self.client.len(&group))?;
            if found != (None, None, None) {
                return Err(self.occupied(format!(
                    "is not updated: another program has added `{:.300}`, which an update would hide \
                     or give other labels\n  Nothing was changed. Move that to a store of its own, or \
                     write to a new DEST.",
                    folder.as_ref()
                )));
            }
        }
        Ok(())
    }
}
