//! Turning a claim into a tombstone, and never a later claim that has taken its place.
//!
//! In a bucket the tombstone of a killed deletion may arrive at any time. A job or an edit keeps the claim, so
//! it must make that write fail before it confirms anything (journal 4150).
//!
//! ```text
//!   a deleter   reads the claim ► records its intent ► replaces that version of the claim by a tombstone
//!   a writer    looks for an intent ► if there is one, gives the claim a new version
//! ```

use std::{io::Read, os::unix::fs::MetadataExt};

use bytes::Bytes;
use object_store::PutMode;

use super::{
    Destination, ResultFile,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    client::place::{Move, replacing},
    records::{
        envelope,
        layout::{self, Revision},
    },
};
use crate::{
    Error, Result, UploadKind,
    error::is_full,
    fs::{OpenRoot, if_found},
    retry::with_new_uploads,
};

/// How often a tombstone is staged, because a job that ends sweeps its folder.
const TOMBSTONE_ATTEMPTS: usize = 8;

impl Destination {
    /// Afterwards `claim` is not live, unless a writer has [revoked](Self::revoke_tombstones) the tombstone.
    /// DEST may have no claim by then, or another.
    pub(super) async fn write_tombstone(&self, claim: ClaimRecord) -> Result<()> {
        let id = claim.id;
        // Releases that know no tombstone take this one for the claim of another request.
        let tombstone = ClaimRecord { is_deleted: true, request_hash: 0, ..claim.clone() };
        if !self.client.is_file_system() {
            if !claim.is_guest {
                self.client.write(&layout::deletion_intent(id), Bytes::new()).await?;
            }
            return Box::pin(self.replace_claim(&claim, tombstone)).await;
        }
        let tombstone = envelope::encode(&tombstone);
        // It is staged while the claim is live, so whoever deletes the result removes it from there.
        let (folder, key) = (layout::metadata_staging(Revision::first(id)), layout::claim());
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
            let (len, checksum, mode) = (staged.len, staged.checksum, PutMode::Overwrite);
            let rename =
                [Move { from: name, to: key.clone(), len, checksum, mode, replaced: None }];
            if self.client.place(&rename, 1, || async { Ok(()) }).await? == [true] {
                return Ok(());
            }
        }
        Err(self.occupied("was not deleted: jobs keep running there\n  Try again later.".into()))
    }

    /// Makes sure that no tombstone which has been sent for the claim `id` can still arrive. False if none
    /// has been sent.
    pub(super) async fn revoke_tombstones(&self, id: u64) -> Result<bool> {
        if self.client.is_file_system()
            || self.client.len(&layout::deletion_intent(id)).await?.is_none()
        {
            return Ok(false);
        }
        if let Some(claim) = self.claim_record().await?.filter(|claim| claim.is_live(id)) {
            Box::pin(self.replace_claim(&claim, claim.clone())).await?;
        }
        Ok(true)
    }

    /// In a bucket, replaces the `live` claim by `record` with a new nonce, unless another process is first.
    async fn replace_claim(&self, live: &ClaimRecord, record: ClaimRecord) -> Result<()> {
        with_new_uploads(|| self.swap_claim(live, record.clone())).await?;
        // Some S3 servers ignore the condition of a completion, so the loser's upload is aborted too.
        let (client, key) = (&self.client, layout::claim());
        let abort_rivals = async {
            let rivals = client.open_uploads(&key).await?;
            if rivals.is_empty() || self.claim_id().await? != Some(live.id) {
                return Ok(());
            }
            client.abort(&key, &rivals).await
        };
        if !client.records_uploads() {
            return Ok(());
        }
        self.unless_revoking_is_needless(abort_rivals.await).await
    }

    /// A compare-and-swap of the claim. On S3 `record` comes by an upload, which can be revoked.
    async fn swap_claim(&self, live: &ClaimRecord, mut record: ClaimRecord) -> Result<()> {
        let (client, key) = (&self.client, layout::claim());
        let is_unchanged = |now: ClaimRecord| now.is_live(live.id) && now.nonce == live.nonce;
        for _ in 0..TOMBSTONE_ATTEMPTS {
            record.nonce = Some(rand::random());
            let bytes = envelope::encode(&record);
            let Some((seen, _)) = client.describe(&key).await? else { return Ok(()) };
            let (mode, mut upload) = (replacing(&seen), None);
            if client.upload_kind() == UploadKind::Multipart {
                let Some(opened) = client.open_upload(&key, bytes.clone()).await? else {
                    continue;
                };
                upload = Some(opened);
            }
            if !self.claim_record().await?.is_some_and(is_unchanged) {
                client.give_up(&upload).await;
                return Ok(());
            }
            let is_written = match &upload {
                Some(upload) => client.complete(&key, upload, &mode, 0).await?.is_some(),
                None => client.put_if(&key, &bytes, &mode).await?,
            };
            if is_written {
                return Ok(());
            }
        }
        Err(self.occupied("was not changed: its claim keeps changing\n  Try again later.".into()))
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
