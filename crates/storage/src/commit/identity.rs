//! Knowing on a file system that a file is unchanged, without reading it (journal 2203).
//!
//! A manifest records each file's inode, length and modification time. A program can write in place and
//! restore that time, but not the change time. Publishing alters the change time too, so no manifest can hold
//! it. Instead a publisher that has moved all files touches their manifest, and any later change shows.

use std::io;

use object_store::{ObjectMeta, path::Path};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Committed, Destination, Manifest,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    ownership::{Expected, Found},
    records::layout::{self, SlotId},
};
use crate::{Result, fs::OpenRoot};

/// What a manifest records of one file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Identity {
    hash: u64,
    /// The modification time of the manifest, or zero if that has not been looked up.
    #[serde(skip)]
    vouched_at_micros: i64,
}

/// A manifest as its slot holds it. On a file system it has the identity of each file and then of each
/// reference.
#[derive(Serialize)]
pub(super) struct WithIdentities<'a> {
    #[serde(flatten)]
    pub manifest: &'a Manifest,
    #[serde(skip_serializing_if = "<[Identity]>::is_empty")]
    pub identities: &'a [Identity],
    /// In an update, the job that has filled the slot. A restored DEST gives a slot's name out again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filled_by: Option<u64>,
}

/// What [`WithIdentities`] adds to a manifest.
#[derive(Deserialize)]
pub(super) struct Identities {
    #[serde(default)]
    pub identities: Vec<Identity>,
    pub filled_by: Option<u64>,
}

/// A hash of the `ETag` of `file`. On a file system that holds its inode, modification time and length.
pub(super) fn identity_of(file: &ObjectMeta) -> u64 {
    xxh3_64(file.e_tag.as_deref().unwrap_or_default().as_bytes())
}

impl Identity {
    pub fn of(file: &ObjectMeta) -> Self {
        Self { hash: identity_of(file), ..Self::default() }
    }

    /// Whether `file` is the recorded one, and has not been touched since.
    pub fn matches(self, file: &ObjectMeta) -> bool {
        let changed_at = file.version.as_ref().and_then(|micros| micros.parse::<i64>().ok());
        self.hash == identity_of(file) && changed_at.is_some_and(|at| at <= self.vouched_at_micros)
    }
}

impl Destination {
    /// Gives the `identities` of the manifest at `key` its time. Without that they match no file.
    pub(super) async fn date(&self, key: &Path, identities: &mut [Identity]) -> Result<()> {
        if !identities.is_empty()
            && let Some((manifest, _)) = self.client.describe(key).await?
        {
            for identity in identities {
                identity.vouched_at_micros = manifest.last_modified.timestamp_micros();
            }
        }
        Ok(())
    }

    /// On a file system, fails if a file of `committed` was damaged while it waited in `folder`.
    pub(super) async fn check_staged(&self, committed: &Committed, folder: &Path) -> Result<()> {
        let Committed { manifest, identities, .. } = committed;
        let staged = manifest.files.iter().map(|file| (file, layout::staged(folder, file)));
        let all = staged.chain(manifest.references.iter().map(|file| (file, file.chunk_key())));
        let all: Vec<_> = all.zip(identities).collect();
        let checks =
            each(&all, CONCURRENT_COMMIT_REQUESTS, |((file, name), identity)| async move {
                match self.look(name, Expected::of(file, Some(identity))).await? {
                    Found::Foreign => {
                        Err(self.client.damaged(name, "it has changed since it was committed"))
                    }
                    _ => Ok(()),
                }
            });
        checks.await.map(drop)
    }

    /// Notes that the files of the manifest in `slot` have just been checked and moved. If that fails, as it
    /// does for another account's manifest, the files are read whenever they are compared.
    pub(super) async fn touch_manifest(&self, slot: SlotId) {
        let touch = move |root: io::Result<OpenRoot>| root?.touch(slot.record().as_ref());
        self.client.in_folder("publish", touch).await.ok();
    }
}
