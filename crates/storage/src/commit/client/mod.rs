//! The requests that the commit protocol sends to DEST. Each has a timeout, is retried after a
//! transient error, and fails with the object's name.

pub(crate) mod listing;
pub(crate) mod multipart;
pub(crate) mod place;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_tuning::Tuning;
use object_store::{
    Attributes, Extensions, GetOptions, GetResult, GetResultPayload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMode, PutOptions, path::Path,
};
use serde::de::DeserializeOwned;

use self::place::Bucket;
use super::{RecordBudget, probe::PassedProbes, records::envelope};
use crate::{
    Backoff, Error, Location, Result, UploadKind,
    error::{CHANGED_UNDER_JOB, is_bucket_full, is_full},
    fs::{Links, OpenRoot, SyncBeforeRead},
    multipart::unseen_bytes,
    read::bulk_stat::bulk_stat,
    remote::PlainWrites,
    retry::{Patience, noting_lone_loss, with_deadline, within},
};

/// How many requests one step of the commit protocol keeps in flight to DEST.
pub(crate) const CONCURRENT_COMMIT_REQUESTS: usize = 64;
/// S3 deletes this many objects in one request.
pub(crate) const DELETE_BATCH: usize = 1000;

/// A client of the store that holds DEST.
#[derive(Clone, Debug)]
pub(crate) struct DestClient {
    pub store: Arc<dyn ObjectStore>,
    pub location: Location,
    /// Limits the records that are being read into memory.
    pub reading: Arc<RecordBudget>,
    /// For the parts of objects that are copied or checked by this process.
    pub copying: Arc<RecordBudget>,
    /// The largest object that the store is asked to copy by itself.
    pub max_server_copy_bytes: u64,
    /// Unused on a file system.
    pub bucket: Bucket,
    /// What the bucket has been seen to do.
    pub probes: Arc<PassedProbes>,
    /// What is sent with each [`write`](Self::write).
    pub extensions: Extensions,
    /// The metadata of each object that it writes.
    attributes: Attributes,
}

impl DestClient {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        location: Location,
        reading: Arc<RecordBudget>,
    ) -> Self {
        let copying = RecordBudget::new(multipart::PART_BYTES as u32);
        let max_server_copy_bytes = Tuning::default().max_server_copy_bytes;
        let writes = Arc::new(PlainWrites(Arc::clone(&store)));
        let bucket = Bucket { writes, prefix: Path::default(), ignores_uploads: false };
        let (probes, extensions, attributes) = Default::default();
        Self {
            store,
            location,
            reading,
            copying,
            max_server_copy_bytes,
            bucket,
            probes,
            extensions,
            attributes,
        }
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

    /// Does `work` on the file `key`, off the async threads. It is not repeated. Long work must
    /// [show its progress](crate::watch::pulse), or it times out.
    pub async fn blocking<T: Send + 'static>(
        &self,
        action: &'static str,
        key: &Path,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let work = Box::pin(listing::on_blocking_thread(key, work));
        let outcome = with_deadline(Patience::USUAL, self.name(key), work).await;
        outcome.map_err(|cause| Error::store(action, self.name(key), cause))
    }

    /// The object's content, if it exists. One of more than `max_bytes` counts as damaged.
    pub async fn read(&self, key: &Path, max_bytes: u64) -> Result<Option<Bytes>> {
        let get = || async { found(self.store.get(key).await) };
        let read_body = |object: GetResult| async move {
            if object.meta.size > max_bytes {
                return Ok(None);
            }
            let _room = self.reading.reserve(object.meta.size).await;
            content_of(key, object).await.map(Some)
        };
        let content = self.retry_read(key, 0, get, read_body).await?;
        content.map(|bytes| bytes.ok_or_else(|| self.damaged(key, "it is too large"))).transpose()
    }

    /// A `range` of the object's content, if it exists. The caller has reserved the memory.
    pub async fn read_range(&self, key: &Path, range: Range<u64>) -> Result<Option<Bytes>> {
        let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
        let get = || async { found(self.store.get_opts(key, options.clone()).await) };
        self.retry_read(key, range.end - range.start, get, |object| content_of(key, object)).await
    }

    /// Like [`Self::retry`], for a `get` and the reading of its body.
    async fn retry_read<T, G, B>(
        &self,
        key: &Path,
        len: u64,
        get: impl Fn() -> G,
        read_body: impl Fn(GetResult) -> B,
    ) -> Result<Option<T>>
    where
        G: Future<Output = object_store::Result<Option<GetResult>>>,
        B: Future<Output = object_store::Result<T>>,
    {
        let read = || async {
            let Some(object) = get().await? else { return Ok(None) };
            read_body(object).await.map(Some)
        };
        self.retry("read", key, len, read).await
    }

    pub fn decode<T: DeserializeOwned>(&self, key: &Path, bytes: &[u8]) -> Result<T> {
        envelope::decode(bytes).map_err(|problem| self.damaged(key, problem))
    }

    /// The object's length, if it exists.
    pub async fn len(&self, key: &Path) -> Result<Option<u64>> {
        Ok(self.describe(key).await?.map(|(object, _)| object.size))
    }

    /// The object's length, version and metadata, if it exists.
    pub async fn describe(&self, key: &Path) -> Result<Option<(ObjectMeta, Attributes)>> {
        self.head(key, GetOptions::default()).await
    }

    /// The object's length, if it exists, once it is sure to survive a power loss. Another process
    /// may have made it visible, and have died before it synced the folder.
    pub async fn durable_len(&self, key: &Path) -> Result<Option<u64>> {
        let mut options = GetOptions::default();
        options.extensions.insert(SyncBeforeRead);
        Ok(self.head(key, options).await?.map(|(object, _)| object.size))
    }

    /// Makes sure that `keys`, which have all been seen, survive a power loss. A folder is synced
    /// once for all its names.
    pub async fn make_durable(&self, keys: &[Path], concurrency: usize) -> Result<()> {
        let keys = keys.iter().filter(|_| self.is_file_system());
        let by_folder: BTreeMap<_, _> = keys.map(|key| (key.parent(), key)).collect();
        let one_of_each: Vec<_> = by_folder.into_values().collect();
        let synced = each(&one_of_each, concurrency, |key| async {
            let len = self.durable_len(key).await?;
            len.ok_or_else(|| self.damaged(key, CHANGED_UNDER_JOB))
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

    async fn head(
        &self,
        key: &Path,
        options: GetOptions,
    ) -> Result<Option<(ObjectMeta, Attributes)>> {
        let options = options.with_head(true);
        let head = || async { found(self.store.get_opts(key, options.clone()).await) };
        Ok(self
            .retry("look for", key, 0, head)
            .await?
            .map(|object| (object.meta, object.attributes)))
    }

    pub async fn write(&self, key: &Path, bytes: Bytes) -> Result<()> {
        self.write_making_room(key, bytes, || async {}).await
    }

    /// Like [`Self::write`]. Whenever the store is full, it awaits `make_room`, and tries again at once.
    pub async fn write_making_room<F: Future<Output = ()>>(
        &self,
        key: &Path,
        bytes: Bytes,
        make_room: impl Fn() -> F,
    ) -> Result<()> {
        let len = bytes.len() as u64;
        if self.needs_multipart_upload(len) {
            let upload = || again_with_room(|| self.upload(key, &bytes), &make_room);
            return self.retry("write", key, 0, upload).await;
        }
        let options = || PutOptions {
            extensions: self.extensions.clone(),
            attributes: self.attributes.clone(),
            ..PutOptions::default()
        };
        let put = || self.store.put_opts(key, bytes.clone().into(), options());
        let put = || again_with_room(put, &make_room);
        self.retry("write", key, unseen_bytes(&self.location, len), put).await.map(drop)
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
        held.map(Some).ok_or_else(|| self.damaged(key, CHANGED_UNDER_JOB))
    }

    /// Writes an empty object unless there is one at `key`, of any length. Reads nothing.
    pub async fn create_empty(&self, key: &Path) -> Result<()> {
        if !self.put_if_absent(key, &Bytes::new()).await? {
            let len = self.durable_len(key).await?;
            len.ok_or_else(|| self.damaged(key, CHANGED_UNDER_JOB))?;
        }
        Ok(())
    }

    /// Returns whether this call is known to have created the object.
    pub async fn put_if_absent(&self, key: &Path, bytes: &Bytes) -> Result<bool> {
        let create = || async {
            let put = self.store.put_opts(key, bytes.clone().into(), PutMode::Create.into());
            match put.await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        self.retry("write", key, bytes.len() as u64, create).await
    }

    /// Deletes `keys`, and then their `folder` if the store has folders and this one is empty.
    pub async fn remove(&self, folder: &Path, keys: Vec<Path>) -> Result<()> {
        // A batch on Azure is billed by the key, and not every server takes one with a SAS token.
        if self.upload_kind() == UploadKind::Blocks {
            let deletes = each(&keys, CONCURRENT_COMMIT_REQUESTS, |key| {
                self.retry("clean up", key, 0, move || async move {
                    found(self.bucket.writes.delete(&self.bucket.key(key), None).await)
                })
            });
            return deletes.await.map(drop);
        }
        for batch in keys.chunks(DELETE_BATCH) {
            self.retry("clean up", folder, 0, || self.delete(batch.to_vec())).await?;
        }
        if self.is_file_system() {
            self.retry("clean up", folder, 0, || self.delete(vec![folder.clone()])).await?;
        }
        Ok(())
    }

    async fn delete(&self, keys: Vec<Path>) -> object_store::Result<()> {
        let mut outcomes = self.store.delete_stream(stream::iter(keys).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            // Some S3 servers report a key that another deleter has just removed (journal 696).
            if !outcome.as_ref().is_err_and(|e| e.to_string().contains("(code: NoSuchKey)")) {
                found(outcome)?;
            }
        }
        Ok(())
    }

    /// Runs `request`, which moves about `len` bytes unseen, with [`Backoff::for_commits`]. In a bucket
    /// the retries begin once more after a timeout that has struck this request alone.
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
        let (mut backoff, mut may_begin_again) = (Backoff::for_commits(), !self.is_file_system());
        loop {
            // Boxed, or the futures of all callers would each hold a whole request.
            let sent = Box::pin(within(patience, &name, &mut backoff.waited, Box::pin(request())));
            let (outcome, was_lost_alone) = if may_begin_again {
                noting_lone_loss(&*self.store, key, sent).await
            } else {
                (sent.await, false)
            };
            let cause = match outcome {
                Ok(answer) => return Ok(answer),
                Err(cause) => Box::new(cause),
            };
            if was_lost_alone {
                (backoff, may_begin_again) = (Backoff::for_commits(), false);
            }
            backoff.wait_after(Error::Store { action, object: name.to_string(), cause }).await?;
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

/// Makes a `write`, and if the store was full, once more after `make_room`. That may find nothing to free,
/// because another writer just has.
async fn again_with_room<T, W, R>(
    write: impl Fn() -> W,
    make_room: impl Fn() -> R,
) -> object_store::Result<T>
where
    W: Future<Output = object_store::Result<T>>,
    R: Future<Output = ()>,
{
    let written = write().await;
    let lacks_room = written.as_ref().is_err_and(|error| is_full(error) || is_bucket_full(error));
    if !lacks_room {
        return written;
    }
    Box::pin(make_room()).await;
    write().await
}

/// Turns "not found" into `None`.
pub(crate) fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Turns a missing object or upload, and a condition that does not hold, into `None`.
pub(crate) fn if_applied<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(
            object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. },
        ) => Ok(None),
        outcome => found(outcome),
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

/// The bytes of `object`. The library would read a file on a thread that is outside the panic boundary.
async fn content_of(key: &Path, object: GetResult) -> object_store::Result<Bytes> {
    let GetResultPayload::File(file, _) = object.payload else { return object.bytes().await };
    let (start, mut bytes) =
        (object.range.start, vec![0; (object.range.end - object.range.start) as usize]);
    let read = move || file.read_exact_at(&mut bytes, start).map(|()| bytes.into());
    listing::on_blocking_thread(key, read).await
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn work_on_a_stalled_mount_times_out() {
    let (store, location) = (object_store::memory::InMemory::new(), "/dest".parse().unwrap());
    let client = DestClient::new(Arc::new(store), location, RecordBudget::of_operator());
    let (_mount, stalled) = std::sync::mpsc::channel::<()>();
    let work = client.in_folder("publish", move |_| stalled.recv().map_err(io::Error::other));
    let one_minute = async {
        for _ in 0..120 {
            tokio::time::advance(std::time::Duration::from_millis(500)).await;
        }
    };
    tokio::select! {
        outcome = work => assert!(outcome.unwrap_err().is_transient()),
        () = one_minute => panic!("the work has no deadline"),
    }
}
