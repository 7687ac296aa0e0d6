//! Keeping DEST closed while a delete may arrive that names no version (journal 200).
//!
//! This is needed only in a bucket that ignores the condition of a delete, as some S3 servers do.
//!
//! ```text
//!   the deleter    writes a pending record ► checks its tombstone ► deletes ► removes the record
//!   a new result   creates its claim ► looks for pending records ► begins only if there are none
//! ```
//!
//! At least one of the two sees the other. If the deleter is killed, one of its deletes fails, or a
//! gateway may repeat one (journal 2271), the record stays until a user [removes it](Destination::delete_by_force).

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::Instant;

use super::{
    Destination,
    client::{
        DELETE_BATCH,
        listing::ListedChild,
        place::{MAX_COMPLETION_TIME, NO_REPEATS_ADVICE},
    },
    records::layout,
};
use crate::{Error, Result};

/// How often pending records are looked at again, to let a healthy deleter or publisher finish.
pub(super) const SETTLE_POLLS: u32 = 12;
pub(super) const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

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

    /// Whether a gateway may repeat a delete in DEST, and strike a later result that somebody reads. Nobody
    /// reads Gridshift's own hidden folders.
    pub(super) fn may_repeat_deletes(&self) -> bool {
        let is_hidden =
            |(_, name): (_, &str)| name.starts_with('.') && name.contains(".gridshift-");
        !self.client.is_file_system()
            && self.client.bucket.writes.may_repeat_requests()
            && !self.location().split_name().is_some_and(is_hidden)
    }

    /// Refuses to remove files whose keys may be used again, if a repeat of that could not be stopped.
    pub(super) async fn check_keys_can_be_reused(&self) -> Result<()> {
        if !self.may_repeat_deletes() || self.deletes_by_version().await? {
            return Ok(());
        }
        Err(self.occupied(format!(
            "is not changed: its server ignores the condition of a delete, so a repeated request could \
             remove a new chunk\n  Use a new DEST, or one that ends in .icechunk. {NO_REPEATS_ADVICE}"
        )))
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

    /// Makes sure that no removal that has begun can touch what an update publishes next.
    pub(super) async fn exclude_earlier_removals(&self) -> Result<()> {
        let folder = layout::pending_records();
        if !self.client.is_file_system() {
            let records = self.client.first_keys(&folder, DELETE_BATCH, |_| true).await?;
            if records.is_empty() {
                return Ok(());
            }
            for record in records {
                if !self.client.is_recent(&record).await? {
                    self.client.remove(&folder, vec![record]).await?;
                }
            }
        }
        match self.exclude_earlier_deleters().await {
            Err(Error::RequestsPending { .. }) => Err(self.unfinished(
                "a process that deleted there has not finished, and its requests may arrive for 15 minutes",
            )),
            outcome => outcome,
        }
    }

    /// Revokes the uploads that publishers under the claim `id` have opened so far. Returns a key that one of
    /// them may still write, after a few seconds.
    pub(super) async fn stalled_upload(&self, id: u64) -> Result<Option<Path>> {
        if !self.client.records_uploads() {
            return Ok(None);
        }
        for _ in 1..SETTLE_POLLS {
            if self.client.settle_uploads(id, true).await?.is_none() {
                return Ok(None);
            }
            tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
        }
        self.client.settle_uploads(id, true).await
    }

    /// Makes sure that no server can still publish a file of the claim `id`, which is being deleted, or
    /// guards its key. Unless it `waits` for that, it fails after a few seconds.
    pub(super) async fn outlast_uploads(&self, id: u64, waits: bool) -> Result<()> {
        let start = Instant::now();
        let Some(key) = self.stalled_upload(id).await? else { return Ok(()) };
        let problem = format!(
            "is not deleted yet: its server may still be writing {key}. It can be deleted \
             when that file has arrived, or in 15 minutes, or now by `gridshift delete --force`"
        );
        if !waits {
            return Err(self.occupied(problem));
        }
        // A client shows no lower level.
        tracing::error!("{} {problem}. Waiting for that", self.location());
        let mut polls = SETTLE_POLLS;
        while start.elapsed() < MAX_COMPLETION_TIME
            && self.client.settle_uploads(id, true).await?.is_some()
        {
            polls += 1;
            tokio::time::sleep(SETTLE_POLL_INTERVAL * (1 + polls / SETTLE_POLLS)).await;
        }
        self.client.settle_uploads(id, false).await.map(drop)
    }

    pub(super) async fn is_any_pending(&self) -> Result<bool> {
        if self.client.is_file_system() {
            return Ok(false);
        }
        let record = |child| matches!(child, ListedChild::Object { .. }).then_some(());
        Ok(!self.client.list(&layout::pending_records(), 1, record).await?.is_empty())
    }
}
