//! The requests that the commit protocol sends to DEST. Each has a timeout, is retried after a
//! transient error, and fails with the object's name.

pub(crate) mod listing;
pub(crate) mod multipart;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    os::unix::fs::FileExt,
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_tuning::Tuning;
use object_store::{
    Extensions, GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, path::Path,
};
use serde::de::DeserializeOwned;

use super::{RecordBudget, records::envelope};
use crate::{
    Backoff, Error, Location, Result,
    fs::{Links, OpenRoot, SyncBeforeRead},
    multipart::unseen_bytes,
    read::bulk_stat::bulk_stat,
    remote::{SingleCopy, Unanswered},
    retry::{Patience, while_bucket_answers, within},
};

/// How many requests one step of the commit protocol keeps in flight to DEST.
pub(crate) const CONCURRENT_COMMIT_REQUESTS: usize = 64;
/// S3 deletes this many objects in one request.
pub(crate) const DELETE_BATCH: usize = 1000;

/// How many names [`DestClient::until_answered`] tries.
const MAX_NAMES_PER_FILE: u64 = 16;

/// What a move does about an object at its target, where it has the choice: an upload that replaces
/// nothing is safer if it arrives late.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfTaken {
    Replace,
    Keep,
    /// Keeps it, and fails if it has other bytes.
    Compare,
}

/// A client of the store that holds DEST.
#[derive(Clone, Debug)]
pub(crate) struct DestClient {
    pub store: Arc<dyn ObjectStore>,
    pub location: Location,
    /// Limits the records that are being read into memory.
    reading: Arc<RecordBudget>,
    /// For the parts of objects that are copied through this process.
    pub copying: Arc<RecordBudget>,
    /// The largest object that the store is asked to copy by itself.
    pub max_server_copy_bytes: u64,
    /// The writes and deletes of this client and its clones that may still take effect.
    pub unanswered: Unanswered,
    /// What is sent with each [`write`](Self::write).
    pub extensions: Extensions,
}

impl DestClient {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        location: Location,
        reading: Arc<RecordBudget>,
    ) -> Self {
        let copying = RecordBudget::new(multipart::PART_BYTES as u32);
        let max_server_copy_bytes = Tuning::default().max_server_copy_bytes;
        let unanswered = Unanswered::default();
        let extensions = Extensions::default();
        Self { store, location, reading, copying, max_server_copy_bytes, unanswered, extensions }
    }

    /// Whether DEST is on a file system, which can rename, keeps empty folders, and must be told to
    /// sync.
    pub fn is_file_system(&self) -> bool {
        self.location.as_path().is_some()
    }

    /// On a file system, does `work` on DEST's folder, off the async threads. `None` in a bucket.
    pub async fn in_folder<T: Send + 'static>(
        &self,
        action: &'static str,
        work: impl FnOnce(io::Result<OpenRoot>) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let Some(path) = self.location.as_path().map(ToOwned::to_owned) else { return Ok(None) };
        let links = if self.location.is_confined() { Links::Refuse } else { Links::Follow };
        self.blocking(action, &Path::default(), move || work(OpenRoot::open(&path, links)))
            .await
            .map(Some)
    }

    /// Does `work` on the file `key`, off the async threads.
    pub async fn blocking<T: Send + 'static>(
        &self,
        action: &'static str,
        key: &Path,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let outcome = listing::on_blocking_thread(key, work).await;
        outcome.map_err(|cause| Error::store(action, self.name(key), cause))
    }

    /// The object's content, if it exists. One of more than `max_bytes` counts as damaged.
    pub async fn read(&self, key: &Path, max_bytes: u64) -> Result<Option<Bytes>> {
        let read = || async {
            let Some(object) = found(self.store.get(key).await)? else { return Ok(None) };
            if object.meta.size > max_bytes {
                return Ok(Some(None));
            }
            let _room = self.reading.reserve(object.meta.size).await;
            Ok(Some(Some(content_of(key, object).await?)))
        };
        let content = self.retry("read", key, 0, read).await?;
        content.map(|bytes| bytes.ok_or_else(|| self.damaged(key, "it is too large"))).transpose()
    }

    pub fn decode<T: DeserializeOwned>(&self, key: &Path, bytes: &[u8]) -> Result<T> {
        envelope::decode(bytes).map_err(|problem| self.damaged(key, problem))
    }

    /// The object's length, if it exists.
    pub async fn len(&self, key: &Path) -> Result<Option<u64>> {
        self.head(key, GetOptions::default()).await
    }

    /// The object's length, if it exists, once it is sure to survive a power loss. Another process
    /// may have made it visible, and have died before it synced the folder.
    pub async fn durable_len(&self, key: &Path) -> Result<Option<u64>> {
        let mut options = GetOptions::default();
        options.extensions.insert(SyncBeforeRead);
        self.head(key, options).await
    }

    /// Makes sure that `keys`, which have all been seen, survive a power loss. A folder is synced
    /// once for all its names.
    pub async fn make_durable(&self, keys: &[Path], concurrency: usize) -> Result<()> {
        let keys = keys.iter().filter(|_| self.is_file_system());
        let by_folder: BTreeMap<_, _> = keys.map(|key| (key.parent(), key)).collect();
        let one_of_each: Vec<_> = by_folder.into_values().collect();
        let synced = each(&one_of_each, concurrency, |key| async {
            let len = self.durable_len(key).await?;
            len.ok_or_else(|| self.damaged(key, "it was removed while a job ran"))
        });
        synced.await.map(drop)
    }

    /// The durable lengths of those `keys` that a few requests show. `None` does not prove that a
    /// key is absent.
    pub async fn bulk_stat(&self, keys: &[Path], concurrency: usize) -> Result<Vec<Option<u64>>> {
        if !self.is_file_system() {
            return Ok(bulk_stat(&*self.store, keys, |object| Some(object.size)).await);
        }
        // If each key has a folder of its own, as chunks that span the grid do, one look is enough.
        if keys.iter().map(Path::parent).collect::<BTreeSet<_>>().len() == keys.len() {
            return each(keys, concurrency, |key| self.durable_len(key)).await;
        }
        let lens = each(keys, concurrency, |key| self.len(key)).await?;
        let seen = keys.iter().zip(&lens).filter_map(|(key, len)| len.map(|_| key.clone()));
        self.make_durable(&seen.collect::<Vec<_>>(), concurrency).await?;
        Ok(lens)
    }

    async fn head(&self, key: &Path, options: GetOptions) -> Result<Option<u64>> {
        let options = options.with_head(true);
        let head = || async { found(self.store.get_opts(key, options.clone()).await) };
        Ok(self.retry("look for", key, 0, head).await?.map(|object| object.meta.size))
    }

    pub async fn write(&self, key: &Path, bytes: Bytes) -> Result<()> {
        let len = bytes.len() as u64;
        if self.needs_multipart_upload(len) {
            return self.upload_in_parts(key, &bytes).await;
        }
        let options =
            || PutOptions { extensions: self.extensions.clone(), ..PutOptions::default() };
        let put =
            || self.unanswered.track(self.store.put_opts(key, bytes.clone().into(), options()));
        self.retry("write", key, unseen_bytes(&self.location, len), put).await.map(drop)
    }

    /// Repeats `write` until all its requests have had an answer. It is given the attempt's number,
    /// and must use a new name each time. So no request that is still on its way can change the file
    /// that counts, or bring it back after it was removed.
    pub async fn until_answered<T, F: Future<Output = Result<T>>>(
        &self,
        folder: &Path,
        write: impl Fn(Self, u64) -> F,
    ) -> Result<T> {
        for attempt in 0..MAX_NAMES_PER_FILE {
            let unanswered = Unanswered::default();
            let written =
                write(Self { unanswered: unanswered.clone(), ..self.clone() }, attempt).await?;
            if unanswered.is_zero() {
                return Ok(written);
            }
        }
        let source = "its requests keep getting no answer".into();
        let cause = object_store::Error::Generic { store: "store", source };
        Err(Error::store("write", self.name(folder), cause))
    }

    /// Put-if-absent. Returns what the object durably holds now, whoever wrote it. So a lost
    /// response looks like a race that was lost to oneself, and needs no special handling. Another
    /// writer's object counts as damaged if it has more than `max_bytes`.
    pub async fn create(&self, key: &Path, bytes: Bytes, max_bytes: u64) -> Result<Bytes> {
        Ok(self.create_or_read(key, &bytes, max_bytes).await?.unwrap_or(bytes))
    }

    /// Like [`Self::create`], but `None` if this very call is known to have created the object.
    pub async fn create_or_read(
        &self,
        key: &Path,
        bytes: &Bytes,
        max_bytes: u64,
    ) -> Result<Option<Bytes>> {
        if self.put_if_absent(key, bytes).await? {
            return Ok(None);
        }
        let (held, _) = futures::try_join!(self.read(key, max_bytes), self.durable_len(key))?;
        held.map(Some).ok_or_else(|| self.damaged(key, "it was removed while a job ran"))
    }

    /// Writes an empty object unless there is one at `key`, of any length. Reads nothing.
    pub async fn create_empty(&self, key: &Path) -> Result<()> {
        if !self.put_if_absent(key, &Bytes::new()).await? {
            let len = self.durable_len(key).await?;
            len.ok_or_else(|| self.damaged(key, "it was removed while a job ran"))?;
        }
        Ok(())
    }

    /// Returns whether this call is known to have created the object.
    pub async fn put_if_absent(&self, key: &Path, bytes: &Bytes) -> Result<bool> {
        let create = || async {
            let put = self.store.put_opts(key, bytes.clone().into(), PutMode::Create.into());
            match self.unanswered.track(put).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        self.retry("write", key, bytes.len() as u64, create).await
    }

    /// Moves `from`, which is `len` bytes long, to `to`, where it appears whole or not at all.
    /// Does nothing, and returns false, if `from` is not there. Without folders a move is a copy,
    /// and `from` is left to be deleted with many others in one request.
    pub async fn place(&self, from: &Path, to: &Path, len: u64, if_taken: IfTaken) -> Result<bool> {
        if self.needs_client_copy(len) {
            return self.copy_through_client(from, to, len, if_taken).await;
        }
        let place = || async {
            found(if self.is_file_system() {
                self.store.rename(from, to).await
            } else {
                let copy = self.unanswered.track(self.store.copy(from, to));
                while_bucket_answers(&*self.store, from, len, copy).await
            })
        };
        Ok(self.retry("publish", to, unseen_bytes(&self.location, len), place).await?.is_some())
    }

    /// Like [`Self::place`] in a bucket, but sends no copy once an earlier one may have been begun.
    /// `None` if it has stopped for that reason.
    pub async fn copy_once(&self, from: &Path, to: &Path, len: u64) -> Result<Option<bool>> {
        let single = SingleCopy::new(&self.unanswered);
        let copy = || async {
            if !single.may_be_sent() {
                return Ok(None);
            }
            let copy = single.track(self.store.copy(from, to));
            let copied = found(while_bucket_answers(&*self.store, from, len, copy).await)?;
            Ok(Some(copied.is_some()))
        };
        self.retry("publish", to, unseen_bytes(&self.location, len), copy).await
    }

    /// Deletes `keys`, and then their `folder` if the store has folders and this one is empty.
    pub async fn remove(&self, folder: &Path, keys: Vec<Path>) -> Result<()> {
        for batch in keys.chunks(DELETE_BATCH) {
            self.retry("clean up", folder, 0, || self.delete(batch.to_vec())).await?;
        }
        if self.is_file_system() {
            self.retry("clean up", folder, 0, || self.delete(vec![folder.clone()])).await?;
        }
        Ok(())
    }

    pub async fn delete(&self, keys: Vec<Path>) -> object_store::Result<()> {
        let delete = async {
            let mut outcomes = self.store.delete_stream(stream::iter(keys).map(Ok).boxed());
            while let Some(outcome) = outcomes.next().await {
                // Some S3 servers report a key that another deleter has just removed (journal 696).
                if !outcome.as_ref().is_err_and(|e| e.to_string().contains("(code: NoSuchKey)")) {
                    found(outcome)?;
                }
            }
            Ok(())
        };
        self.unanswered.track(delete).await
    }

    /// Runs `request`, which moves about `len` bytes unseen, with [`Backoff::for_commits`].
    pub async fn retry<T, F>(
        &self,
        action: &'static str,
        key: &Path,
        len: u64,
        request: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let (patience, name) = (Patience::for_work_on(len), self.name(key));
        let mut backoff = Backoff::for_commits();
        loop {
            // Boxed, or the futures of all callers would each hold a whole request.
            let error =
                match within(patience, &name, &mut backoff.waited, Box::pin(request())).await {
                    Ok(answer) => return Ok(answer),
                    Err(cause) => Error::store(action, &name, cause),
                };
            backoff.wait_after(error).await?;
        }
    }

    /// The full address of `key`, for messages.
    pub fn name(&self, key: &Path) -> Location {
        self.location.join(key.as_ref())
    }

    pub fn damaged(&self, key: &Path, problem: impl Into<String>) -> Error {
        Error::DamagedResult { object: self.name(key), problem: problem.into() }
    }
}

/// Turns "not found" into `None`.
pub(crate) fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Does `work` on all `items`, `concurrency` at a time, and returns the results in order.
pub(crate) async fn each<'a, T, R, F>(
    items: &'a [T],
    concurrency: usize,
    work: impl Fn(&'a T) -> F,
) -> Result<Vec<R>>
where
    F: Future<Output = Result<R>>,
{
    stream::iter(0..items.len()).map(|i| work(&items[i])).buffered(concurrency).try_collect().await
}

/// How many requests each of `tasks` may keep in flight, when they run side by side.
pub(crate) fn concurrency_share(tasks: usize) -> usize {
    CONCURRENT_COMMIT_REQUESTS / tasks.clamp(1, CONCURRENT_COMMIT_REQUESTS)
}

/// All of `object`. The library would read a file on a thread that is outside the panic boundary.
async fn content_of(key: &Path, object: GetResult) -> object_store::Result<Bytes> {
    let GetResultPayload::File(file, _) = object.payload else { return object.bytes().await };
    let mut bytes = vec![0; object.meta.size as usize];
    let read = move || file.read_exact_at(&mut bytes, 0).map(|()| bytes.into());
    listing::on_blocking_thread(key, read).await
}
