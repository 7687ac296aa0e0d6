//! The one store of a run, as each process reaches it. The auditor sees every change.
//!
//! A request that has left its process takes effect even if that process dies or stops waiting.

use std::{fmt, io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use gridshift_storage::Location;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path, prefix::PrefixStore,
};
use parking_lot::Mutex;

use crate::{
    FaultPhase, Scenario, SimEvent,
    checks::auditor::{Auditor, Key},
    host::locations::{BUCKET, CLUSTER},
    world::{
        World,
        condition::{Condition, Pid, SIMULATOR},
        log,
    },
};

pub(crate) struct Bucket {
    objects: InMemory,
    pub auditor: Mutex<Auditor>,
}

fn at_once<T>(request: impl Future<Output = T>) -> T {
    request.now_or_never().expect("memory answers at once")
}

fn reset() -> Error {
    let source = io::Error::from(io::ErrorKind::ConnectionReset).into();
    Error::Generic { store: "simulated", source }
}

impl Bucket {
    pub fn new(scenario: &Scenario) -> Arc<Self> {
        Arc::new(Self { objects: InMemory::new(), auditor: Mutex::new(Auditor::new(scenario)) })
    }

    /// The store at `location`, for the process `pid`.
    pub fn open(
        self: Arc<Self>,
        world: Arc<World>,
        pid: Pid,
        location: &Location,
    ) -> Arc<dyn ObjectStore> {
        let folder = location.to_string().replace(BUCKET, "");
        Arc::new(PrefixStore::new(Connection { bucket: self, world, pid }, folder))
    }

    /// Removes all of `dest` in one instant, as its user may.
    pub fn wipe(&self, dest: &str) {
        log::record(SimEvent::DestWiped { dest: dest.to_owned() });
        for key in self.auditor.lock().wipe(dest) {
            at_once(self.objects.delete(&format!("{dest}/{key}").into())).ok();
        }
    }
}

#[derive(Clone)]
struct Connection {
    bucket: Arc<Bucket>,
    world: Arc<World>,
    pid: Pid,
}

impl Connection {
    async fn request<T: Send + 'static>(
        &self,
        key: &Path,
        effect: impl FnOnce(&Self, &Path) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // A fault that strikes now finds the request not yet sent.
        self.world.lag(1).await;
        let (this, key) = (self.clone(), key.clone());
        let served = async move {
            let Self { world, pid, .. } = &this;
            this.travel(&key).await?;
            log::digest(key.as_ref().as_bytes());
            let outcome = effect(&this, &key);
            this.travel(&key)
                .await
                .inspect_err(|_| log::record(SimEvent::ReplyLost { key: key.to_string() }))?;
            world.wait_until_cleared(&[Condition::NoStore(*pid)]).await;
            outcome
        };
        self.world.wait_until_cleared(&[Condition::NoStore(self.pid)]).await;
        self.world.detach(SIMULATOR, served).await.expect("nature does not die")
    }

    async fn travel(&self, key: &Path) -> Result<()> {
        let world = &self.world;
        let is_flaky = world.has(Condition::FlakyStore(self.pid));
        world.lag(if is_flaky && world.one_in(20) { 3000 } else { world.scenario.store_ms }).await;
        let is_gone = world.has(Condition::StoreGone)
            || world.has(Condition::DestGone) && !key.as_ref().starts_with(CLUSTER);
        if is_gone || is_flaky && world.one_in(8) {
            return Err(reset());
        }
        Ok(())
    }

    fn announce(&self, key: &Path, len: usize) {
        let (folder, name) = key.as_ref().split_once('/').unwrap_or_default();
        let phase = match Key::of(name) {
            _ if folder == CLUSTER && name.starts_with("lease/") => FaultPhase::Leasing,
            _ if folder == CLUSTER => FaultPhase::Recording,
            Key::Claim | Key::Outline => FaultPhase::Claiming,
            Key::Intent => FaultPhase::Opening,
            Key::Staged(_) => FaultPhase::Staging,
            Key::Slot(_) if len > 0 => FaultPhase::Committing,
            Key::Slot(_) | Key::Closed => FaultPhase::Closing,
            Key::Chunk => FaultPhase::Publishing,
        };
        self.world.triggers.fire(phase, self.pid);
    }

    fn write(&self, key: &Path, bytes: Bytes, how: PutOptions) -> Result<PutResult> {
        let put = at_once(self.bucket.objects.put_opts(key, bytes.clone().into(), how))?;
        if key.as_ref().starts_with("cluster/lease/") {
            self.world.triggers.record_lease(self.pid, key.as_ref());
        }
        let by_coordinator = self.world.triggers.is_coordinator(self.pid);
        self.audit(key, |auditor, dest, key| auditor.write(dest, key, bytes, by_coordinator));
        Ok(put)
    }

    fn audit(
        &self,
        key: &Path,
        event: impl FnOnce(&mut Auditor, &str, &str) -> Result<(), crate::Violation>,
    ) {
        if let Some((dest, key)) = key.as_ref().split_once('/').filter(|&(dest, _)| dest != CLUSTER)
            && let Err(violation) = event(&mut self.bucket.auditor.lock(), dest, key)
        {
            self.world.violate(violation.promise, format!("p{}: {}", self.pid, violation.what));
        }
    }

    fn remove(&self, key: &Path) -> Result<Path> {
        self.audit(key, Auditor::delete);
        at_once(self.bucket.objects.delete(key)).map(|()| key.clone())
    }
}

#[async_trait]
impl ObjectStore for Connection {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        // A copy, since the caller's bytes hold a reservation of its memory.
        let bytes = Bytes::copy_from_slice(&Bytes::from(data));
        self.announce(key, bytes.len());
        self.request(key, |this, key| this.write(key, bytes, how)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, _: CopyOptions) -> Result<()> {
        self.announce(to, 0);
        let from = from.clone();
        let copy = move |this: &Self, to: &Path| {
            let bytes = at_once(at_once(this.bucket.objects.get(&from))?.bytes())?;
            this.write(to, bytes, PutOptions::default()).map(drop)
        };
        self.request(to, copy).await
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        self.request(key, |this, key| at_once(this.bucket.objects.get_opts(key, how))).await
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let list = |this: &Self, folder: &Path| {
            at_once(this.bucket.objects.list_with_delimiter(Some(folder)))
        };
        self.request(&folder.cloned().unwrap_or_default(), list).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        // One request for all, as on S3, which may then delete only some.
        let deleted = async move {
            let keys: Vec<Path> = keys.try_collect().await?;
            let first = keys.first().cloned().unwrap_or_default();
            let delete = move |this: &Self, _: &Path| {
                let Self { world, pid, .. } = this;
                let is_partial = world.has(Condition::FlakyStore(*pid)) && world.one_in(8);
                let remove = |key| {
                    if is_partial && world.one_in(2) { Err(reset()) } else { this.remove(key) }
                };
                Ok(stream::iter(keys.iter().map(remove).collect::<Vec<_>>()))
            };
            this.request(&first, delete).await
        };
        stream::once(deleted).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("no simulated file is that large")
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, folder) = (self.clone(), folder.cloned().unwrap_or_default());
        let list = |this: &Self, folder: &Path| Ok(this.bucket.objects.list(Some(folder)));
        stream::once(async move { this.request(&folder, list).await }).try_flatten().boxed()
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the store of p{}", self.pid)
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
