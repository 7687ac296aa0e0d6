//! Keeping DEST closed while a delete may arrive that names no version (journal 200).
//!
//! This is needed only in a bucket that ignores the condition of a delete, as some S3 servers do.
//!
//! ```text
//!   the deleter    writes a pending record ► checks its tombstone ► deletes ► removes the record
//!   a new result   creates its claim ► looks for pending records ► begins only if there are none
//! ```
//!
//! At least one of the two sees the other. If the deleter is killed, or one of its deletes fails, the
//! record stays until a user [removes it](Destination::delete_by_force).

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    Destination,
    client::{listing::ListedChild, place::MAX_COMPLETION_TIME},
    records::layout,
};
use crate::{Error, Result, UploadKind};

/// How often pending records are looked at again, to let a healthy deleter or publisher finish.
const SETTLE_POLLS: u32 = 12;
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Destination {
    /// Awaits `delete` under a pending record, which stays if one of its requests `has_failed`.
    pub(super) async fn delete_by_name<F: Future<Output = Result<()>>>(
        &self,
        has_failed: &AtomicBool,
        delete: F,
    ) -> Result<()> {
        let record = layout::pending_delete(rand::random());
        self.client.write(&record, Bytes::new()).await?;
        let outcome = delete.await;
        // A failure also gives up the deletes that are under way.
        if has_failed.load(SeqCst) || outcome.as_ref().is_err_and(Error::is_transient) {
            return outcome;
        }
        outcome.and(self.client.remove(&layout::pending_records(), vec![record]).await)
    }

    /// Fails with [`Error::RequestsPending`] if DEST can take no new result at present.
    pub async fn check_is_not_closed(&self) -> Result<()> {
        for _ in 0..SETTLE_POLLS {
            if !self.is_any_pending().await? {
                return Ok(());
            }
            tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
        }
        Err(Error::RequestsPending { dest: self.location().clone() })
    }

    /// Makes sure that no server can still publish a file of the claim `id`, which is being deleted.
    /// Unless it `waits` for that, it fails after a few seconds.
    pub(super) async fn outlast_uploads(&self, id: u64, waits: bool) -> Result<()> {
        if self.client.upload_kind() != UploadKind::Multipart {
            return Ok(());
        }
        let (start, mut polls) = (Instant::now(), 0);
        while start.elapsed() < MAX_COMPLETION_TIME
            && let Some(key) = self.client.settle_uploads(id).await?
        {
            polls += 1;
            if polls == SETTLE_POLLS {
                let problem = format!(
                    "is not deleted yet: its server may still be writing {key}. It can be deleted \
                     when that file has arrived, or in 15 minutes, or now by `gridshift delete --force`"
                );
                if !waits {
                    return Err(self.occupied(problem));
                }
                // A client shows no lower level.
                tracing::error!("{} {problem}. Waiting for that", self.location());
            }
            tokio::time::sleep(SETTLE_POLL_INTERVAL * (1 + polls / SETTLE_POLLS)).await;
        }
        Ok(())
    }

    pub(super) async fn is_any_pending(&self) -> Result<bool> {
        if self.client.is_file_system() {
            return Ok(false);
        }
        let record = |child| matches!(child, ListedChild::Object { .. }).then_some(());
        Ok(!self.client.list(&layout::pending_records(), 1, record).await?.is_empty())
    }
}
