//! Turning a claim into a tombstone, and never a later claim that has taken its place.

use std::{io::Read, os::unix::fs::MetadataExt};

use bytes::Bytes;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion, path::Path};

use super::{
    Destination, ResultFile,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    client::{IfTaken, found},
    pending::PendingKind,
    probe::probe_key,
    records::{envelope, layout},
};
use crate::{
    Error, Result,
    error::{StoreErrorKind, is_full},
    fs::{OpenRoot, if_found},
};

/// How often a tombstone is staged, because a job that ends sweeps its folder.
const TOMBSTONE_ATTEMPTS: usize = 8;

impl Destination {
    /// Afterwards `claim` is not live. DEST may have no claim by then, or another.
    pub(super) async fn write_tombstone(&self, claim: ClaimRecord) -> Result<()> {
        let id = claim.id;
        // Releases that know no tombstone take this one for the claim of another request.
        let tombstone =
            envelope::encode(&ClaimRecord { is_deleted: true, request_hash: 0, ..claim });
        if !self.client.is_file_system() {
            return self.upload_tombstone(id, tombstone).await;
        }
        // It is staged while the claim is live, so whoever deletes the result removes it from there.
        let (folder, key) = (layout::metadata_staging(id), layout::claim());
        for _ in 0..TOMBSTONE_ATTEMPTS {
            let file = ResultFile::new(key.as_ref(), tombstone.clone());
            let staged = match self.stage_in(&folder, rand::random(), file).await {
                Err(Error::Store { cause, .. }) if is_full(&cause) => {
                    return self.lengthen_claim(id).await;
                }
                // Another process may have removed the folder, in deleting the result.
                Err(_) if !self.is_live(id).await? => return Ok(()),
                staged => staged?,
            };
            let name = layout::staged(&folder, &staged);
            if !self.is_live(id).await? {
                return self.client.remove(&folder, vec![name]).await;
            }
            if self.client.place(&name, &key, staged.len, IfTaken::Replace).await? {
                return Ok(());
            }
        }
        Err(self.occupied("was not deleted: jobs keep running there".into()))
    }

    /// The tombstone of a bucket, where a copy could end late. It replaces only the version of the claim that
    /// was read, unless the store ignores that condition.
    async fn upload_tombstone(&self, id: u64, tombstone: Bytes) -> Result<()> {
        let (client, key, unused) = (&self.client, layout::claim(), probe_key());
        let absent = UpdateVersion { e_tag: Some("\"0x1\"".into()), version: Some("1".into()) };
        let is_ignored = match self.put_if_match(&unused, Bytes::new(), absent).await {
            Err(Error::Store { cause, .. })
                if StoreErrorKind::of(&cause) == StoreErrorKind::Unsupported =>
            {
                true
            }
            outcome => outcome?,
        };
        if is_ignored {
            client.remove(&layout::bookkeeping(), vec![unused]).await?;
            return self.announce_tombstone(id, tombstone).await;
        }
        for _ in 0..TOMBSTONE_ATTEMPTS {
            let head = || async { found(client.store.head(&key).await) };
            let Some(seen) = client.retry("look for", &key, 0, head).await? else { return Ok(()) };
            if seen.e_tag.as_deref().is_none_or(str::is_empty) {
                return self.announce_tombstone(id, tombstone).await;
            }
            let seen = UpdateVersion { e_tag: seen.e_tag, version: seen.version };
            if !self.is_live(id).await? || self.put_if_match(&key, tombstone.clone(), seen).await? {
                return Ok(());
            }
        }
        Err(client.damaged(&key, "its ETag keeps changing"))
    }

    /// Writes the tombstone without a condition, and so under a pending record.
    async fn announce_tombstone(&self, id: u64, tombstone: Bytes) -> Result<()> {
        let write = |dest: Self| async move {
            if dest.is_live(id).await? {
                dest.client.write(&layout::claim(), tombstone).await?;
            }
            Ok(())
        };
        self.announced(id, PendingKind::Delete, Vec::new(), write).await
    }

    /// Returns whether this call is known to have replaced the object.
    async fn put_if_match(&self, key: &Path, bytes: Bytes, seen: UpdateVersion) -> Result<bool> {
        let mode = PutMode::Update(seen);
        let put = || async {
            match self.client.store.put_opts(key, bytes.clone().into(), mode.clone().into()).await {
                Err(object_store::Error::Precondition { .. }) => Ok(false),
                outcome => Ok(found(outcome)?.is_some()),
            }
        };
        self.client.retry("write", key, 0, put).await
    }

    /// The tombstone of a full volume: the claim's file gets a hole of one byte at its end, which
    /// takes no space. A copy by hard links would get it too, and pass for a half-deleted result.
    async fn lengthen_claim(&self, id: u64) -> Result<()> {
        let lengthen = move |root: std::io::Result<OpenRoot>| {
            let file = root?.refusing_links().find(layout::claim().as_ref())?.open_to_update()?;
            let mut bytes = Vec::new();
            (&file).take(MAX_CLAIM_BYTES).read_to_end(&mut bytes)?;
            if envelope::decode::<ClaimRecord>(&bytes).is_ok_and(|claim| claim.is_live(id)) {
                if file.metadata()?.nlink() > 1 {
                    return Ok(false);
                }
                file.set_len(bytes.len() as u64 + 1)?;
            }
            file.sync_all().map(|()| true)
        };
        let is_done = self.client.in_folder("write", move |root| if_found(lengthen(root))).await?;
        if is_done.flatten() == Some(false) {
            let problem = "is not deleted: its volume is full, and it has a copy by hard links, so \
                           that would free no space. Free some first";
            return Err(self.occupied(problem.into()));
        }
        Ok(())
    }
}
