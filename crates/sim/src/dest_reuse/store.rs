//! A bucket whose requests are sometimes held for long, carried out after their sender has seen its
//! connection break, or repeated long after their answer.

use std::{
    collections::BTreeMap,
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    Attributes, CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result, UpdateVersion, memory::InMemory, path::Path,
};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::{DEST, StoreKind, checker::Checker};
use crate::host::bucket::{reset, resolve_now};

/// The longest that a request is held. It is longer than a sender waits for an answer.
pub(super) const MAX_DELAY_MS: u64 = 40_000;
/// Longer than any deletion or update waits.
pub(super) const PLANNED_STALL: Duration = Duration::from_hours(1);

/// What the sender of a completion that stalls is told meanwhile.
#[derive(Clone, Copy, Debug)]
pub enum StallAnswer {
    /// Its connection breaks.
    Reset,
    /// A gateway sends the request again, and passes on what the store makes of that.
    OfRepeat,
    /// The same, on a server that calls the repeat a success and writes nothing for it.
    Success,
}

#[derive(Clone)]
pub(super) struct LateStore(Arc<Shared>);

pub(super) struct Shared {
    pub kind: StoreKind,
    objects: InMemory,
    start: Instant,
    /// How long after the start each object was written.
    write_times: Mutex<BTreeMap<Path, Duration>>,
    /// The content of each open upload, by its key and id. On Azure each block counts as an upload.
    pub uploads: Mutex<BTreeMap<(Path, String), Bytes>>,
    /// A copy of the bucket after each change to the head or the claim of a repository.
    repository_states: Mutex<Vec<InMemory>>,
    /// The key whose next completion stalls for [`PLANNED_STALL`].
    pub planned_stall: Mutex<Option<(Path, StallAnswer)>>,
    checker: Mutex<Checker>,
    random: Mutex<StdRng>,
    /// One request in this many is held, as many are late, and as many repeated. `None` once faults
    /// have stopped.
    fault_odds: Mutex<Option<u64>>,
    /// Whether requests take effect at once and meet no fault, because a wrapper decides about both.
    is_immediate: bool,
}

impl LateStore {
    pub fn new(seed: u64, kind: StoreKind) -> Self {
        Self(Arc::new(Shared::new(seed, kind)))
    }

    /// An empty bucket that answers at once, and has no faults of its own.
    pub fn immediate(kind: StoreKind) -> Self {
        Self(Arc::new(Shared { is_immediate: true, ..Shared::new(0, kind) }))
    }

    /// An [immediate](Self::immediate) bucket with the objects of this one, whose clock starts anew.
    pub fn fork(&self) -> Self {
        let (objects, write_times) =
            (self.0.objects.fork(), self.0.write_times.lock().clone().into());
        Self(Arc::new(Shared {
            objects,
            write_times,
            is_immediate: true,
            ..Shared::new(1, self.0.kind)
        }))
    }

    pub fn store_kind(&self) -> StoreKind {
        self.0.kind
    }

    pub fn draw(&self, end: u64) -> u64 {
        self.0.draw(end)
    }

    pub fn checker(&self) -> MutexGuard<'_, Checker> {
        self.0.checker.lock()
    }

    pub fn repository_states(&self) -> Vec<InMemory> {
        std::mem::take(&mut self.0.repository_states.lock())
    }

    pub fn shared(&self) -> &Shared {
        &self.0
    }

    /// Lets the next completion at `key` in DEST stall.
    pub fn plan_stall(&self, key: &str, answer: StallAnswer) {
        *self.0.planned_stall.lock() = Some((format!("{DEST}/{key}").into(), answer));
    }

    pub fn calm(&self) {
        *self.0.fault_odds.lock() = None;
    }

    /// Another program writes `bytes` at `key` in DEST, or deletes what is there.
    pub fn write_foreign(&self, key: &str, bytes: Option<Bytes>) {
        let path = Path::from(format!("{DEST}/{key}"));
        match &bytes {
            Some(bytes) => resolve_now(self.0.objects.put(&path, bytes.clone().into())).map(drop),
            None => resolve_now(self.0.objects.delete(&path)),
        }
        .expect("memory answers");
        if self.0.kind == StoreKind::Azure {
            // Writing or deleting a blob discards its uncommitted blocks.
            self.0.uploads.lock().retain(|(target, _), _| *target != path);
        }
        self.checker().observe_foreign(key, bytes);
    }

    /// Waits as long as a server takes within one request, which is sometimes long.
    pub async fn stall(&self) -> &Shared {
        let is_long = self.0.fault_odds.lock().is_some() && self.draw(20) == 0;
        let max_ms = if is_long { self.0.kind.max_stall_ms() } else { 10 };
        sleep(Duration::from_millis(self.draw(max_ms))).await;
        &self.0
    }

    pub async fn request<T: Send + 'static>(
        &self,
        effect: impl Fn(&Shared) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.send(true, effect).await
    }

    /// A request that has been sent takes effect, even if its sender is killed or stops waiting.
    pub async fn send<T: Send + 'static>(
        &self,
        may_be_repeated: bool,
        effect: impl Fn(&Shared) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        if self.0.is_immediate {
            return effect(&self.0);
        }
        let fault = self.0.fault_odds.lock().map(|odds| self.draw(odds));
        let delay =
            |is_long| Duration::from_millis(self.draw(if is_long { MAX_DELAY_MS } else { 10 }));
        let (outward, back) = (delay(matches!(fault, Some(0 | 1))), delay(fault == Some(2)));
        let effect = Arc::new(effect);
        let serve = |after| {
            let (shared, effect) = (Arc::clone(&self.0), Arc::clone(&effect));
            tokio::spawn(async move {
                sleep(after).await;
                effect(&shared)
            })
        };
        let served = serve(outward);
        if fault == Some(3) && may_be_repeated {
            serve(delay(true));
        }
        if fault == Some(1) {
            return Err(reset());
        }
        let outcome = served.await?;
        sleep(back).await;
        outcome
    }
}

pub(super) fn precondition(key: &Path) -> Error {
    Error::Precondition { path: key.to_string(), source: "another version".into() }
}

impl Shared {
    fn new(seed: u64, kind: StoreKind) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let fault_odds = Mutex::new(Some(random.random_range(15..200)));
        let (objects, write_times, checker, uploads) = Default::default();
        Self {
            kind,
            objects,
            start: Instant::now(),
            write_times,
            uploads,
            repository_states: Mutex::default(),
            planned_stall: Mutex::default(),
            checker,
            random: random.into(),
            fault_odds,
            is_immediate: false,
        }
    }

    pub fn draw(&self, end: u64) -> u64 {
        self.random.lock().random_range(0..end)
    }

    /// The version of an object with these `bytes` and this `serial` number. S3 knows only the bytes.
    pub fn version(&self, bytes: &[u8], serial: &str) -> String {
        match self.kind.protocol() {
            StoreKind::Azure | StoreKind::Gcs => serial.to_owned(),
            _ => xxh3_64(bytes).to_string(),
        }
    }

    /// An object's bytes and version.
    pub fn read(&self, key: &Path) -> Result<(Bytes, String)> {
        let object = resolve_now(self.objects.get(key))?;
        let serial = object.meta.e_tag.clone().unwrap_or_default();
        let bytes = resolve_now(object.bytes())?;
        let version = self.version(&bytes, &serial);
        Ok((bytes, version))
    }

    /// Fails unless the condition of `mode` holds for `key`.
    pub fn check(&self, key: &Path, mode: &PutMode) -> Result<()> {
        match mode {
            PutMode::Create if self.read(key).is_ok() => {
                Err(Error::AlreadyExists { path: key.to_string(), source: "it is taken".into() })
            }
            PutMode::Update(old) if Some(self.read(key)?.1) != old.e_tag => Err(precondition(key)),
            _ => Ok(()),
        }
    }

    pub fn write(
        &self,
        key: &Path,
        bytes: &Bytes,
        mode: &PutMode,
        attributes: Attributes,
    ) -> Result<UpdateVersion> {
        self.check(key, mode)?;
        resolve_now(self.objects.put_opts(key, bytes.clone().into(), attributes.into()))?;
        self.write_times.lock().insert(key.clone(), self.start.elapsed());
        self.checker.lock().observe(key.as_ref(), Some(bytes));
        if key.as_ref().contains(".icechunk/")
            && matches!(key.filename(), Some("repo" | "claim.json"))
        {
            self.repository_states.lock().push(self.objects.fork());
        }
        Ok(UpdateVersion { e_tag: Some(self.read(key)?.1), version: None })
    }

    pub fn rename(&self, from: &Path, to: &Path, mode: &PutMode) -> Result<UpdateVersion> {
        let attributes = resolve_now(self.objects.get(from))?.attributes;
        let version = self.write(to, &self.read(from)?.0, mode, attributes)?;
        self.remove(from);
        Ok(version)
    }

    pub fn remove(&self, key: &Path) {
        if self.read(key).is_ok() {
            self.checker.lock().observe(key.as_ref(), None);
        }
        resolve_now(self.objects.delete(key)).expect("memory answers");
    }

    fn get(&self, key: &Path, mut how: GetOptions) -> Result<GetResult> {
        let (_, version) = self.read(key)?;
        if how.if_match.take().is_some_and(|wanted| wanted != version) {
            return Err(precondition(key));
        }
        let mut object = resolve_now(self.objects.get_opts(key, how))?;
        object.meta.e_tag = Some(version);
        let write_time = self.write_times.lock().get(key).copied().unwrap_or_default();
        object.meta.last_modified = (SystemTime::UNIX_EPOCH + write_time).into();
        Ok(object)
    }
}

#[async_trait]
impl ObjectStore for LateStore {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        let (key, bytes) = (key.clone(), Bytes::from(data));
        let put =
            move |bucket: &Shared| bucket.write(&key, &bytes, &how.mode, how.attributes.clone());
        let UpdateVersion { e_tag, version } = self.request(put).await?;
        Ok(PutResult { e_tag, version, extensions: object_store::Extensions::default() })
    }

    async fn copy_opts(&self, from: &Path, to: &Path, _: CopyOptions) -> Result<()> {
        let (this, from, to) = (self.clone(), from.clone(), to.clone());
        // The store opens the source, and may stall before it writes the target. It ignores any condition.
        let copy = async move {
            let (bytes, _) = this.request(move |bucket| bucket.read(&from)).await?;
            let mode = PutMode::Overwrite;
            this.request(move |bucket| bucket.write(&to, &bytes, &mode, Attributes::new())).await
        };
        tokio::spawn(copy).await?.map(drop)
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        let key = key.clone();
        self.request(move |bucket| bucket.get(&key, how.clone())).await
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let folder = folder.cloned();
        self.request(move |bucket| resolve_now(bucket.objects.list_with_delimiter(folder.as_ref())))
            .await
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, folder) = (self.clone(), folder.cloned());
        let list = move |bucket: &Shared| Ok(bucket.objects.list(folder.as_ref()));
        stream::once(async move { this.request(list).await }).try_flatten().boxed()
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let deleted = async move {
            let keys: Vec<Path> = keys.try_collect().await?;
            let remove = move |bucket: &Shared| {
                for key in &keys {
                    bucket.remove(key);
                }
                Ok(keys.iter().cloned().map(Ok).collect::<Vec<_>>())
            };
            this.request(remove).await.map(stream::iter)
        };
        stream::once(deleted).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "all files of this simulation are small".into() })
    }
}

impl fmt::Display for LateStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a store with late requests")
    }
}

impl fmt::Debug for LateStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
