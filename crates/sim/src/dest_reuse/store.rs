//! A bucket whose requests are sometimes held for long, and sometimes carried out after their sender
//! has seen its connection break.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use gridshift_storage::ConditionalDeletes;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result, memory::InMemory, path::Path,
};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use super::checker::Checker;
use crate::host::bucket::{reset, resolve_now};

/// The longest that a request is held. It is longer than a sender waits for an answer.
pub(super) const MAX_DELAY_MS: u64 = 40_000;

#[derive(Clone)]
pub(super) struct LateStore(Arc<Shared>);

struct Shared {
    objects: InMemory,
    /// The bytes of every version that has been written, by its `ETag`.
    versions: Mutex<BTreeMap<String, Bytes>>,
    checker: Mutex<Checker>,
    random: Mutex<StdRng>,
    /// One request in this many is held, and as many are late. `None` once faults have stopped.
    fault_odds: Mutex<Option<u64>>,
    /// Whether it honours `If-Match`.
    is_strict: bool,
    /// Whether a conditional delete takes equal bytes for the same version, as on S3.
    compares_bytes: bool,
}

impl LateStore {
    pub fn new(seed: u64, is_strict: bool, compares_bytes: bool) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let fault_odds = Mutex::new(Some(random.random_range(15..200)));
        let (objects, checker, versions) = Default::default();
        Self(Arc::new(Shared {
            objects,
            checker,
            random: random.into(),
            fault_odds,
            is_strict,
            compares_bytes,
            versions,
        }))
    }

    pub fn draw(&self, end: u64) -> u64 {
        self.0.random.lock().random_range(0..end)
    }

    pub fn checker(&self) -> MutexGuard<'_, Checker> {
        self.0.checker.lock()
    }

    pub fn calm(&self) {
        *self.0.fault_odds.lock() = None;
    }

    /// A request that has been sent takes effect, even if its sender is killed or stops waiting.
    async fn request<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let fault = self.0.fault_odds.lock().map(|odds| self.draw(odds));
        let delay =
            |is_long| Duration::from_millis(self.draw(if is_long { MAX_DELAY_MS } else { 10 }));
        let (outward, back) = (delay(matches!(fault, Some(0 | 1))), delay(fault == Some(2)));
        let shared = Arc::clone(&self.0);
        let served = tokio::spawn(async move {
            sleep(outward).await;
            effect(&shared)
        });
        if fault == Some(1) {
            return Err(reset());
        }
        let outcome = served.await?;
        sleep(back).await;
        outcome
    }
}

impl Shared {
    fn write(&self, key: &Path, bytes: &Bytes, mut how: PutOptions) -> Result<PutResult> {
        if !self.is_strict && how.mode != PutMode::Create {
            how.mode = PutMode::Overwrite;
        }
        let put = resolve_now(self.objects.put_opts(key, bytes.clone().into(), how))?;
        self.versions.lock().insert(put.e_tag.clone().unwrap_or_default(), bytes.clone());
        self.checker.lock().observe(key.as_ref(), Some(bytes));
        Ok(put)
    }

    fn is_same(&self, one: &str, other: &str) -> bool {
        let versions = self.versions.lock();
        one == other || self.compares_bytes && versions.get(one) == versions.get(other)
    }

    fn remove(&self, key: Path) -> Result<Path> {
        if resolve_now(self.objects.head(&key)).is_ok() {
            self.checker.lock().observe(key.as_ref(), None);
        }
        resolve_now(self.objects.delete(&key)).map(|()| key)
    }
}

#[async_trait]
impl ObjectStore for LateStore {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        let key = key.clone();
        self.request(move |bucket| bucket.write(&key, &data.into(), how)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, _: CopyOptions) -> Result<()> {
        let (this, from, to) = (self.clone(), from.clone(), to.clone());
        // The store opens the source, and may stall before it writes the target.
        let copy = async move {
            let open =
                move |bucket: &Shared| resolve_now(resolve_now(bucket.objects.get(&from))?.bytes());
            let bytes = this.request(open).await?;
            this.request(move |bucket| bucket.write(&to, &bytes, PutOptions::default())).await
        };
        tokio::spawn(copy).await?.map(drop)
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        let key = key.clone();
        self.request(move |bucket| resolve_now(bucket.objects.get_opts(&key, how))).await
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
            let remove = |bucket: &Shared| {
                Ok(keys.into_iter().map(|key| bucket.remove(key)).collect::<Vec<_>>())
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

#[async_trait]
impl ConditionalDeletes for LateStore {
    async fn sign(&self, keys: &[Path]) -> Result<Vec<String>> {
        Ok(keys.iter().map(ToString::to_string).collect())
    }

    async fn delete(&self, url: &str, e_tag: &str) -> Result<()> {
        let (key, e_tag) = (Path::parse(url)?, e_tag.to_owned());
        self.request(move |bucket| match resolve_now(bucket.objects.head(&key)) {
            Ok(object)
                if bucket.is_strict
                    && !bucket.is_same(object.e_tag.as_deref().unwrap_or_default(), &e_tag) =>
            {
                Err(Error::Precondition { path: key.into(), source: "another version".into() })
            }
            _ => bucket.remove(key).map(drop),
        })
        .await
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
