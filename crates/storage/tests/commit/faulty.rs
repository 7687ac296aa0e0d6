//! A store that numbers its requests, and lets a fault strike at one of them.

use std::{fmt, io, sync::Arc};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use gridshift_storage::Location;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    RenameOptions, Result, path::Path,
};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// This request takes effect, and its caller is told that it failed.
    LoseReply(usize),
    /// This request and all later ones wait until [`Faulty::wake`].
    Pause(usize),
    /// Every write of at least one byte fails so.
    RefuseData(io::ErrorKind),
    /// Every request fails.
    Gone,
    /// Every request takes this long.
    Latency(std::time::Duration),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub requests: usize,
    /// Those that first sync the object's folder.
    pub syncs: usize,
    pub max_in_flight: usize,
    in_flight: usize,
    pub struck: bool,
    awake: bool,
}

#[derive(Clone, Debug)]
pub struct Faulty {
    store: Arc<dyn ObjectStore>,
    /// Otherwise a rename is a copy and a delete, and a fault can fall between them.
    renames_at_once: bool,
    /// Only a user's confined DEST may be listed recursively, which bounds the listing's memory.
    is_confined: bool,
    fault: Fault,
    tally: watch::Sender<Tally>,
}

impl Faulty {
    pub fn new(store: Arc<dyn ObjectStore>, location: &Location, fault: Fault) -> Self {
        let (renames_at_once, is_confined) = (location.as_path().is_some(), location.is_confined());
        Self { store, renames_at_once, is_confined, fault, tally: watch::Sender::default() }
    }

    pub fn tally(&self) -> Tally {
        *self.tally.borrow()
    }

    /// Returns once the pause has begun, and the requests before it have been answered.
    pub async fn paused(&self) {
        self.until(|tally| tally.struck && tally.in_flight == 0).await;
    }

    pub fn wake(&self) {
        self.tally.send_modify(|tally| tally.awake = true);
    }

    async fn until(&self, condition: fn(&Tally) -> bool) {
        self.tally.subscribe().wait_for(condition).await.unwrap();
    }

    async fn step<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let mut step = 0;
        self.tally
            .send_modify(|tally| (step, tally.requests) = (tally.requests, tally.requests + 1));
        if matches!(self.fault, Fault::Pause(at) if step >= at) {
            self.tally.send_modify(|tally| tally.struck = true);
            self.until(|tally| tally.awake).await;
        }
        self.tally.send_modify(|tally| {
            tally.in_flight += 1;
            tally.max_in_flight = tally.max_in_flight.max(tally.in_flight);
        });
        let outcome = match self.fault {
            Fault::Gone => Err(failure(io::ErrorKind::ConnectionRefused)),
            Fault::Latency(latency) => {
                tokio::time::sleep(latency).await;
                request.await
            }
            Fault::LoseReply(at) if step == at => {
                drop(request.await);
                self.tally.send_modify(|tally| tally.struck = true);
                Err(failure(io::ErrorKind::ConnectionReset))
            }
            _ => request.await,
        };
        self.tally.send_modify(|tally| tally.in_flight -= 1);
        outcome
    }
}

fn failure(kind: io::ErrorKind) -> Error {
    Error::Generic { store: "faulty", source: io::Error::from(kind).into() }
}

impl fmt::Display for Faulty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} with {:?}", self.store, self.fault)
    }
}

#[async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        match self.fault {
            Fault::RefuseData(kind) if data.content_length() > 0 => Err(failure(kind)),
            _ => self.step(self.store.put_opts(key, data, how)).await,
        }
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.step(self.store.put_multipart_opts(key, how)).await
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        self.tally.send_modify(|tally| tally.syncs += usize::from(!how.extensions.is_empty()));
        self.step(self.store.get_opts(key, how)).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let batch = async move {
            let outcomes = async { Ok(this.store.delete_stream(keys).collect::<Vec<_>>().await) };
            this.step(outcomes).await.map(stream::iter)
        };
        stream::once(batch).try_flatten().boxed()
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        assert!(self.is_confined, "only a confined DEST may be listed recursively");
        let (this, listing) = (self.clone(), self.store.list(folder));
        let listed = async move { this.step(listing.try_collect::<Vec<_>>()).await };
        stream::once(listed).map_ok(|all| stream::iter(all).map(Ok)).try_flatten().boxed()
    }

    fn list_with_offset(
        &self,
        folder: Option<&Path>,
        after: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, listing) = (self.clone(), self.store.list_with_offset(folder, after));
        stream::once(async move { this.step(async { Ok(listing) }).await }).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.step(self.store.list_with_delimiter(folder)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.step(self.store.copy_opts(from, to, how)).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, how: RenameOptions) -> Result<()> {
        if self.renames_at_once {
            return self.step(self.store.rename_opts(from, to, how)).await;
        }
        self.copy(from, to).await?;
        self.delete(from).await
    }
}
