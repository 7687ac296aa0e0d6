//! Keeping DEST closed while a request may arrive that a bucket cannot fence (journal 200).
//!
//! A bucket deletes and uploads by key, whoever's object lies there by then. [Conditions](super::conditional)
//! help only Azure's deletes: on S3 a rerun writes the same bytes, with the same `ETag`. So:
//!
//! ```text
//!   the sender     writes a pending record ► checks the claim ► sends ► has every answer ► removes it
//!   a new result   creates its claim ► looks for pending records ► begins only if there are none
//! ```
//!
//! At least one of the two sees the other. The record of a sender that was killed, or missed an
//! answer, stays until a user [removes it](Destination::delete_and_reopen), unless it is for
//! [copies](super::copies) that are seen to have arrived.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use object_store::path::Path;
use tokio::sync::RwLock;

use super::{
    Destination,
    client::listing::ListedChild,
    records::{envelope, layout},
};
use crate::{
    Error, Result,
    fs::{OpenRoot, Trash, if_found},
    remote::Unanswered,
};

/// How often pending records are looked at again, to let a healthy sender finish.
const SETTLE_POLLS: u32 = 12;
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How long a process that is about to exit waits for the answers to its requests.
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);

/// Shared by all work of this process that is under a pending record.
static ANNOUNCING: RwLock<()> = RwLock::const_new(());

/// Lets the uploads and deletes end that would otherwise leave a DEST closed, and lets no more begin.
/// A process calls this just before it exits (journal 682).
pub async fn finish_pending_requests() {
    std::mem::forget(tokio::time::timeout(EXIT_TIMEOUT, ANNOUNCING.write()).await);
}

/// What the requests of a pending record do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PendingKind {
    /// They delete objects, or turn the claim into a tombstone.
    Delete,
    /// They upload objects, in place of any that are there.
    Upload,
    /// They upload the objects that the record lists, by put-if-absent.
    Create,
    /// They have the store copy staged files to their keys.
    Copy,
}

impl PendingKind {
    pub fn is_of(self, record: &Path) -> bool {
        record.extension() == Some(self.name())
    }

    fn name(self) -> &'static str {
        match self {
            Self::Delete => "delete",
            Self::Upload => "upload",
            Self::Create => "create",
            Self::Copy => "copy",
        }
    }
}

/// Which pending requests can do no harm to the step that asks.
#[derive(Clone, Copy, Default)]
pub(super) struct Harmless<'a> {
    /// All of these kinds.
    pub kinds: &'a [PendingKind],
    /// The uploads under this claim.
    pub uploads_of: Option<u64>,
    /// A put-if-absent of these keys, which will all be taken before a reader can open DEST.
    pub creating: Option<&'a BTreeSet<String>>,
}

impl Destination {
    /// Does `work` under a pending record. It must check the claim first, and send its requests
    /// through the destination that it is given.
    pub(super) async fn announced<T, F: Future<Output = Result<T>>>(
        &self,
        id: u64,
        kind: PendingKind,
        keys: Vec<&str>,
        work: impl FnOnce(Self) -> F,
    ) -> Result<T> {
        let keys = if kind == PendingKind::Create { envelope::encode(&keys) } else { Bytes::new() };
        self.under_record(layout::pending(id, self.next_number(), kind.name()), keys, work).await
    }

    pub(super) fn next_number(&self) -> u64 {
        self.next_number.fetch_add(1, Relaxed)
    }

    /// Writes `record`, does `work`, and removes the record if all requests have had an answer.
    pub(super) async fn under_record<T, F: Future<Output = Result<T>>>(
        &self,
        record: Path,
        content: Bytes,
        work: impl FnOnce(Self) -> F,
    ) -> Result<T> {
        let _keeps_process = ANNOUNCING.read().await;
        let (mut tracked, unanswered) = (self.clone(), Unanswered::default());
        tracked.client.unanswered = unanswered.clone();
        let outcome = match self.client.write(&record, content).await {
            Ok(()) => Box::pin(work(tracked)).await,
            Err(error) => Err(error),
        };
        if !unanswered.is_zero() {
            tracing::warn!(dest = %self.location(), "a request got no answer, so DEST may stay closed");
            return outcome;
        }
        let removed = self.client.remove(&layout::pending_records(), vec![record]).await;
        outcome.and_then(|done| removed.map(|()| done))
    }

    /// Makes sure that no step of an earlier claim can touch the claim that has just been created.
    /// On a file system that stops those steps, and in a bucket it fails unless they have ended.
    pub(super) async fn exclude_earlier_claims(&self, harmless: Harmless<'_>) -> Result<()> {
        let revoke = |root: std::io::Result<OpenRoot>| {
            if_found(root)?.map_or(Ok(()), |root| Trash::revoke_all(&root))
        };
        self.client.in_folder("clean up", revoke).await?;
        self.check_nothing_pending(harmless).await
    }

    /// Refuses a DEST that no overwrite could replace at present.
    pub async fn check_can_be_replaced(&self) -> Result<()> {
        let kinds = &[PendingKind::Create];
        self.check_nothing_pending(Harmless { kinds, ..Harmless::default() }).await
    }

    /// Fails with [`Error::RequestsPending`] if DEST holds no result, and can take none at present.
    pub async fn check_is_not_closed(&self) -> Result<()> {
        if self.client.is_file_system()
            || self.claim_record().await?.is_some_and(|claim| !claim.is_deleted)
        {
            return Ok(());
        }
        self.check_nothing_pending(Harmless::default()).await
    }

    /// The keys that pending requests may still create, or may have created since the manifests
    /// that named them were deleted. Only clients may call this.
    pub(super) async fn pending_keys(&self) -> Result<BTreeSet<String>> {
        let mut keys = BTreeSet::new();
        for record in self.pending_records(|record| PendingKind::Create.is_of(record)).await? {
            keys.extend(self.keys_of(&record).await?);
        }
        Ok(keys)
    }

    /// Repeats the [pending keys](Self::pending_keys) in a record that their senders do not remove.
    pub(super) async fn keep_pending_keys(&self) -> Result<Option<Path>> {
        let keys = self.pending_keys().await?;
        if keys.is_empty() {
            return Ok(None);
        }
        let record = layout::pending(0, self.next_number(), PendingKind::Create.name());
        self.client.write(&record, envelope::encode(&keys)).await.map(|()| Some(record))
    }

    pub(super) async fn check_nothing_pending(&self, harmless: Harmless<'_>) -> Result<()> {
        for _ in 0..SETTLE_POLLS {
            if !self.is_any_pending(harmless).await? {
                return Ok(());
            }
            self.settle_copies("").await?;
            tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
        }
        Err(Error::RequestsPending { dest: self.location().clone(), is_partly_deleted: false })
    }

    pub(super) async fn is_any_pending(&self, harmless: Harmless<'_>) -> Result<bool> {
        let is_harmless = |record: &Path| {
            let is_own = harmless.uploads_of.is_some_and(|id| layout::is_pending_of(id, record));
            harmless.kinds.iter().any(|kind| kind.is_of(record))
                || is_own && !PendingKind::Delete.is_of(record)
        };
        for record in &self.pending_records(|record| !is_harmless(record)).await? {
            match harmless.creating.filter(|_| PendingKind::Create.is_of(record)) {
                Some(taken) if self.keys_of(record).await?.is_subset(taken) => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// The `wanted` pending records. In a confined DEST it stops at the first.
    async fn pending_records(&self, wanted: impl Fn(&Path) -> bool) -> Result<Vec<Path>> {
        if self.client.is_file_system() {
            return Ok(Vec::new());
        }
        let record = |child| match child {
            ListedChild::Object { key, .. } if wanted(&key) => Some(key),
            _ => None,
        };
        self.client.list(&layout::pending_records(), 1, record).await
    }

    async fn keys_of(&self, record: &Path) -> Result<BTreeSet<String>> {
        let keys = self.client.read(record, u64::MAX).await?;
        keys.map_or(Ok(BTreeSet::new()), |keys| self.client.decode(record, &keys))
    }
}
