//! Keeping a key occupied for as long as a bucket may still carry out a write to it (journal 1921).
//!
//! A store can stall between checking a write and making it. Nobody can revoke that write, but it succeeds
//! only at a free key, or over the version that it names. So a *guarded* key is never freed: wherever its
//! file would be deleted, a new [marker](super::removal) takes its place, and the next result is published
//! over that. No reader can decode a marker, so a complete result keeps none (journal 2263).
//!
//! On S3 a version is only the bytes. So a key never gets back the bytes that such a write would replace
//! (journal 1925).
//!
//! A guard is the record of a batch of uploads that [were never settled](super::client::place). It belongs
//! to no claim and never expires: only a forced deletion removes it.

use std::collections::BTreeSet;

use object_store::{ObjectMeta, path::Path};

use super::{
    Destination,
    client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, each},
    ownership::{Expected, Found, Target},
    records::layout,
};
use crate::{Error, Result};

/// The most guarded keys that are held in memory, by their total length.
const MAX_GUARDED_BYTES: usize = 4 << 20;

impl Destination {
    /// The keys that must not be left free.
    pub(super) async fn guarded_keys(&self) -> Result<BTreeSet<Path>> {
        let (mut keys, mut bytes) = (BTreeSet::new(), 0);
        if !self.client.records_uploads() {
            return Ok(keys);
        }
        for guard in self.guards().await? {
            for (key, _) in self.client.read_uploads(&guard).await? {
                bytes += key.as_ref().len() + size_of::<Path>();
                keys.insert(key);
            }
            if bytes > MAX_GUARDED_BYTES {
                return Err(self.too_many_guards());
            }
        }
        Ok(keys)
    }

    /// The markers that lie at guarded keys.
    pub(super) async fn guarding_markers(&self) -> Result<Vec<(Path, ObjectMeta)>> {
        let keys = Vec::from_iter(self.guarded_keys().await?);
        let markers = each(&keys, CONCURRENT_COMMIT_REQUESTS, |key| async move {
            Ok(match self.look(key, Expected::Anything).await? {
                Found::Marker(seen) => Some((key.clone(), seen)),
                _ => None,
            })
        });
        Ok(markers.await?.into_iter().flatten().collect())
    }

    /// Removes the markers from the complete result of the claim `id`, which has no use for their keys.
    pub(super) async fn remove_guarding_markers(&self, id: u64) -> Result<()> {
        let markers = self.guarding_markers().await?;
        // Those that are seen after a deletion are its own.
        if markers.is_empty() || !self.is_live(id).await? {
            return Ok(());
        }
        self.remove_markers(&markers).await
    }

    /// Refuses `files`, each a key with a checksum, if a stalled write would replace one of them. The uploads
    /// of an `unsettled` claim count too, which have no guards yet.
    pub(super) async fn check_revives_no_write(
        &self,
        files: &BTreeSet<(&str, u64)>,
        unsettled: Option<u64>,
    ) -> Result<()> {
        if files.is_empty() || !self.client.records_uploads() {
            return Ok(());
        }
        // A record becomes a guard, so guards are read last.
        if let Some(claim) = unsettled
            && let Some((record, key)) = self.client.stalled_replacement(claim, files).await?
        {
            return Err(self.revived(&record, &key));
        }
        for guard in self.guards().await? {
            let uploads = self.client.replacements(&guard, files).await?;
            if let Some((key, _)) = self.without_receipt(uploads).await?.pop() {
                return Err(self.revived(&guard, &key));
            }
        }
        Ok(())
    }

    pub(super) async fn has_guards(&self) -> Result<bool> {
        Ok(!self.client.first_keys(&layout::guards(), 1, |_| true).await?.is_empty())
    }

    async fn guards(&self) -> Result<Vec<Path>> {
        let guards = self.client.first_keys(&layout::guards(), DELETE_BATCH, |_| true).await?;
        if guards.len() == DELETE_BATCH { Err(self.too_many_guards()) } else { Ok(guards) }
    }

    fn too_many_guards(&self) -> Error {
        self.occupied(
            "has too many writes that were never answered. Once none of them can arrive, \
             `gridshift delete --force` forgets them"
                .into(),
        )
    }

    fn revived(&self, record: &Path, key: &Path) -> Error {
        self.occupied(format!(
            "cannot get the earlier bytes of {key} back: its server may still carry out a write \
             that replaces them\n  Choose another DEST. Or, once that write cannot arrive, remove \
             {record} there. In a DEST that holds no result, `gridshift delete --force` does that."
        ))
    }
}

/// Targets for `keys` that match a marker, and no file.
pub(super) fn markers_at(keys: &BTreeSet<Path>) -> Vec<Target<'static>> {
    keys.iter().map(|key| (key.clone(), Expected::Version { identity: 0 })).collect()
}
