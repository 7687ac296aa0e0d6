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
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use object_store::path::Path;
use tokio::runtime::Handle;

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
    fn slot(self) -> Option<SlotId> {
        SlotId::parse(self.claim, self.folder)
    }

    /// The name of the files that share a mark: a slot's, or all others of the claim.
    fn group(self) -> String {
        layout::copy_group(self.claim, self.slot().map(|slot| slot.sub_shuffle))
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
            let failed = self.copy_batch(publisher, batch, concurrency).await?;
            is_first = failed.is_empty();
            files.extend(failed);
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
        // Seconds may have passed, and a record would close a DEST that is gone by now (journal 748).
        if publisher.slot().is_some() {
            self.check_claim(publisher.claim).await?;
        }
        self.client.write(&layout::repeated(&group), Bytes::new()).await?;
        for batch in files.chunks(MAX_BATCH) {
            self.copy_batch(Publisher { is_first, ..publisher }, batch.into(), concurrency).await?;
        }
        Ok(())
    }

    /// Copies `files` under one record, and returns those that the first publisher has to repeat.
    async fn copy_batch<'a>(
        &self,
        Publisher { claim, folder, is_first }: Publisher<'_>,
        files: Vec<&'a Staged>,
        concurrency: usize,
    ) -> Result<Vec<&'a Staged>> {
        let (dest, folder) = (self.clone(), folder.clone());
        let own: Vec<Staged> = files.iter().copied().cloned().collect();
        let batch: BoxFuture<'static, _> = Box::pin(async move {
            let publisher = Publisher { claim, folder: &folder, is_first };
            if is_first {
                return dest.copy_once(publisher, &own).await;
            }
            dest.copy_again(publisher, &own, concurrency).await.map(|()| Vec::new())
        });
        let failed = if self.finishes_copies { run_to_end(batch).await } else { batch.await }?;
        Ok(failed.into_iter().map(|index| files[index]).collect())
    }

    /// Sends one copy for each of `files`, and returns the indices of those that may not have arrived.
    async fn copy_once(&self, publisher: Publisher<'_>, files: &[Staged]) -> Result<Vec<usize>> {
        let keys: Vec<_> = files.iter().map(|file| (&file.key, file.len)).collect();
        let record = layout::pending_copies(&publisher.group(), self.next_number());
        self.under_record(record, envelope::encode(&keys), |dest| async move {
            let copies = (0..files.len()).map(async |index| {
                let file = &files[index];
                let (from, to) =
                    (layout::staged(publisher.folder, file), dest.final_key(&file.key)?);
                match dest.client.copy_once(&from, &to, file.len).await? {
                    Some(true) => Ok(None),
                    Some(false) => {
                        dest.expect_arrived(publisher.claim, &to, file).await.map(|()| None)
                    }
                    None => Ok(Some(index)),
                }
            });
            // A copy that is given up has no answer, so one failure does not end the others.
            join_all(copies).await.into_iter().filter_map(Result::transpose).collect()
        })
        .await
    }

    /// Copies `files`, whose mark has been written. Only an outage gives up the other copies.
    async fn copy_again(
        &self,
        publisher: Publisher<'_>,
        files: &[Staged],
        concurrency: usize,
    ) -> Result<()> {
        let record = layout::pending_copies(&publisher.group(), self.next_number());
        self.under_record(record, Bytes::new(), |dest| async move {
            let copies = each(files, concurrency, |file| {
                dest.move_one(publisher, file).map(|outcome| match outcome {
                    Err(error) if error.is_transient() => Err(error),
                    outcome => Ok(outcome),
                })
            });
            copies.await?.into_iter().collect()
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

/// Awaits `work`, which goes on in a task of its own if its caller stops waiting.
async fn run_to_end<T: Send + 'static>(work: BoxFuture<'static, T>) -> T {
    struct Unfinished<T: Send + 'static>(Option<BoxFuture<'static, T>>);

    impl<T: Send + 'static> Drop for Unfinished<T> {
        fn drop(&mut self) {
            let work = self.0.take().filter(|_| !std::thread::panicking());
            if let Some((work, runtime)) = work.zip(Handle::try_current().ok()) {
                runtime.spawn(work);
            }
        }
    }

    let mut unfinished = Unfinished(None);
    let outcome = unfinished.0.insert(work).await;
    unfinished.0 = None;
    outcome
}
