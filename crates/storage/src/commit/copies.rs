//! Publishing by copies inside a bucket, which the store may finish at any time (journal 920).
//!
//! Removing a staged file stops only a copy that has not begun. So each batch of copies has a
//! [pending record](super::pending), written before the store can open their sources.
//!
//! A killed sender leaves its record. That may go once its own copies are seen to have arrived:
//!
//! ```text
//!   the first publisher   records a batch's keys ► sends each copy once ► removes the record
//!   any other, or a retry marks the files as repeated ► records that it copies ► sends ► removes it
//!   anyone                finds all keys of a record ► finds no mark ► removes the record
//! ```

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use object_store::path::Path;

use super::{
    Destination, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    pending::PendingKind,
    records::{
        envelope,
        layout::{self, SlotId},
    },
};
use crate::Result;

/// The most copies under one record.
const MAX_BATCH: usize = 128;
/// The largest record that is read. It has room for a batch of the longest keys.
const MAX_RECORD_BYTES: u64 = 256 << 10;
/// The most records of a user's DEST that are looked at.
const MAX_RECORDS: u64 = 64;
/// How long a publisher waits for the first one's copies, before it repeats them.
const ARRIVAL_POLLS: u32 = 4;
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Whether its holder is the first to publish some files. Of all its clones, one can say so once.
#[derive(Clone, Debug, Default)]
pub(super) struct FirstPublisher(Arc<AtomicBool>);

impl FirstPublisher {
    pub fn new(is_first: bool) -> Self {
        Self(Arc::new(is_first.into()))
    }

    pub fn take(&self) -> bool {
        self.0.swap(false, SeqCst)
    }
}

/// Who publishes which staged files.
#[derive(Clone, Copy)]
pub(super) struct Publisher<'a> {
    pub claim: u64,
    /// The staging that holds the files.
    pub folder: &'a Path,
    /// Only one publisher of a slot, and one of a claim's other files, may be the first.
    pub is_first: bool,
}

impl Publisher<'_> {
    /// The name of the files that share a mark: a slot's, or all others of the claim.
    fn group(self) -> String {
        let slot = SlotId::parse(self.claim, self.folder);
        layout::copy_group(self.claim, slot.map(|slot| slot.sub_shuffle))
    }
}

impl Destination {
    /// Copies `files` to their final keys, unless another publisher already has.
    pub(super) async fn copy_into_place(
        &self,
        publisher: Publisher<'_>,
        mut files: Vec<&Staged>,
        concurrency: usize,
    ) -> Result<()> {
        let mut is_first = publisher.is_first;
        while is_first && !files.is_empty() {
            let batch = files.drain(..concurrency.min(MAX_BATCH).min(files.len())).collect();
            let unanswered = self.copy_once(publisher, batch).await?;
            is_first = unanswered.is_empty();
            files.extend(unanswered);
        }
        if files.is_empty() {
            return Ok(());
        }
        let group = publisher.group();
        for _ in 0..ARRIVAL_POLLS {
            if self.settle_copies(&group).await? {
                break;
            }
            tokio::time::sleep(ARRIVAL_POLL_INTERVAL).await;
        }
        self.client.write(&layout::repeated(&group), Bytes::new()).await?;
        let record = layout::pending_copies(&group, self.next_number());
        self.under_record(record, Bytes::new(), |dest| async move {
            each(&files, concurrency, |file| dest.move_one(publisher, file)).await.map(drop)
        })
        .await
    }

    /// Sends one copy for each of `files`, and returns those that got no answer.
    async fn copy_once<'a>(
        &self,
        publisher: Publisher<'_>,
        files: Vec<&'a Staged>,
    ) -> Result<Vec<&'a Staged>> {
        let keys: Vec<_> = files.iter().map(|file| (&file.key, file.len)).collect();
        let record = layout::pending_copies(&publisher.group(), self.next_number());
        self.under_record(record, envelope::encode(&keys), |dest| async move {
            let copies = files.into_iter().map(async |file| {
                let (from, to) =
                    (layout::staged(publisher.folder, file), dest.final_key(&file.key)?);
                match dest.client.copy_once(&from, &to, file.len).await? {
                    Some(true) => Ok(None),
                    Some(false) => dest.expect_arrived(&to, file).await.map(|()| None),
                    None => Ok(Some(file)),
                }
            });
            // A copy that is given up has no answer, so one failure does not end the others.
            join_all(copies).await.into_iter().filter_map(Result::transpose).collect()
        })
        .await
    }

    /// Removes the records whose copies have all arrived, among those whose name starts with `group`.
    /// Returns false if one is left whose copies may yet be seen to.
    pub(super) async fn settle_copies(&self, group: &str) -> Result<bool> {
        let folder = layout::pending_records();
        let lists_keys = |child| match child {
            ListedChild::Object { key, len: 1..=MAX_RECORD_BYTES }
                if PendingKind::Copy.is_of(&key) && key.filename()?.starts_with(group) =>
            {
                Some(key)
            }
            _ => None,
        };
        let mut is_settled = true;
        for record in self.client.list(&folder, MAX_RECORDS, lists_keys).await? {
            let has_arrived = self.has_arrived(&record).await?;
            // The mark is written before any other copy is sent, and is looked for last.
            let mark = layout::repeated(layout::group_of(&record));
            let is_repeated = self.client.len(&mark).await?.is_some();
            if is_repeated {
                continue;
            }
            if has_arrived {
                self.client.remove(&folder, vec![record]).await?;
            }
            is_settled &= has_arrived;
        }
        Ok(is_settled)
    }

    /// Whether each key that `record` lists holds a file of the listed length.
    async fn has_arrived(&self, record: &Path) -> Result<bool> {
        let Some(bytes) = self.client.read(record, MAX_RECORD_BYTES).await? else {
            return Ok(true);
        };
        let files = envelope::decode::<Vec<(String, u64)>>(&bytes).ok();
        let Some(files) = files.filter(|files| files.len() <= MAX_BATCH) else { return Ok(false) };
        let found = each(&files, CONCURRENT_COMMIT_REQUESTS, |(key, len)| async move {
            Ok(self.client.len(&self.final_key(key)?).await? == Some(*len))
        });
        Ok(!found.await?.contains(&false))
    }
}
