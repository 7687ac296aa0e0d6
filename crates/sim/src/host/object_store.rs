//! The simulated bucket as an [`ObjectStore`]: each operation is one request, which faults can strike.

use std::{
    borrow::Cow,
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    Attribute, CopyMode, CopyOptions, GetOptions, GetRange, GetResult, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, memory::InMemory, path::Path,
};

use crate::{
    FaultPhase, SimEvent,
    host::{
        bucket::{SimStore, reset, resolve_now},
        locations::SOURCE_PREFIX,
        upload::SimUpload,
    },
    world::{condition::Condition, log},
};

/// The simulated time at which a lease or a job's record was written. Coordinators compare those.
const WRITTEN_NS: Attribute = Attribute::Metadata(Cow::Borrowed("written-ns"));

impl SimStore {
    /// Now and then, if `how` asks for the table of a Blosc chunk: that of a version which is replaced before
    /// the next request.
    fn replaced_table(&self, key: &Path, how: &GetOptions) -> Option<Result<GetResult>> {
        let is_table = matches!(&how.range, Some(GetRange::Bounded(range)) if range.start == 0 && range.end > 1);
        let stored =
            (is_table && key.as_ref().contains("/t2m/c/")).then(|| self.bucket.objects.get(key))?;
        let stored = resolve_now(resolve_now(stored).ok()?.bytes()).ok()?;
        let earlier = super::zarr::earlier_version(&stored).filter(|_| self.world.one_in(100))?;
        log::record(SimEvent::ReplacedAfterTable);
        let store = InMemory::new();
        resolve_now(store.put(key, earlier.into())).ok()?;
        Some(resolve_now(store.get_opts(key, how.clone())).map(|mut reply| {
            reply.meta.e_tag = Some("earlier".into());
            reply
        }))
    }
}

#[async_trait]
impl ObjectStore for SimStore {
    async fn put_opts(
        &self,
        key: &Path,
        data: PutPayload,
        mut how: PutOptions,
    ) -> Result<PutResult> {
        if ["cluster/jobs/", "cluster/lease/"].iter().any(|folder| key.as_ref().starts_with(folder))
        {
            how.attributes.insert(WRITTEN_NS, self.world.now().as_nanos().to_string().into());
        }
        // Copy the bytes, because the caller's buffer holds a reservation of the node's memory.
        let bytes = Bytes::copy_from_slice(&Bytes::from(data));
        self.fire_triggers(key, bytes.len());
        if key.as_ref().contains("/checkpoints/") {
            self.world.wait_until_cleared(&[Condition::HungCheckpoints]).await;
        }
        self.request(key, |this, key| this.write(key, bytes, how)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.fire_triggers(to, 0);
        let from = from.clone();
        let mode = if how.mode == CopyMode::Create { PutMode::Create } else { PutMode::Overwrite };
        let copy = move |this: &Self, to: &Path| {
            let bytes = resolve_now(resolve_now(this.bucket.objects.get(&from))?.bytes())?;
            this.write(to, bytes, mode.into()).map(drop)
        };
        self.request(to, copy).await
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        if key.as_ref().starts_with(SOURCE_PREFIX) {
            let is_chunk = key.as_ref().contains("/t2m/c/");
            let phase = if is_chunk { FaultPhase::Reading } else { FaultPhase::Claiming };
            self.world.triggers.fire(phase, self.pid);
        }
        if ["/intermediate/", "/t2m/c/"].iter().any(|part| key.as_ref().contains(part)) {
            self.world.progress.lock().add_read(|| key.to_string());
        }
        if key.as_ref().starts_with("cluster/cache/") {
            if key.filename().is_some_and(|name| name.parse::<u64>().is_ok()) {
                self.world.triggers.fire(FaultPhase::Copying, self.pid);
            }
            if self.world.has(Condition::DamagedCache(self.pid)) && self.world.one_in(4) {
                self.damage(key, || self.world.one_in(2));
            }
        }
        if key.as_ref().contains("/checkpoints/") {
            if self.world.has(Condition::LostCheckpoints) {
                self.remove(key)?;
            } else if self.world.has(Condition::DamagedCheckpoints) && self.world.one_in(2) {
                // Several shards read one file at once, so a loss hides the flips of the others.
                self.damage(key, || self.world.one_in(8));
            }
        }
        let get = |this: &Self, key: &Path| match this.replaced_table(key, &how) {
            Some(earlier) => earlier,
            None => resolve_now(this.bucket.objects.get_opts(key, how)),
        };
        self.request(key, get).await
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let list = |this: &Self, folder: &Path| {
            let mut listing = resolve_now(this.bucket.objects.list_with_delimiter(Some(folder)))?;
            for object in &mut listing.objects {
                let attributes = resolve_now(this.bucket.objects.get(&object.location))?.attributes;
                if let Some(written_ns) = attributes.get(&WRITTEN_NS) {
                    let written = Duration::from_nanos(written_ns.parse().expect("a number"));
                    object.last_modified = (UNIX_EPOCH + written).into();
                }
            }
            Ok(listing)
        };
        self.request(&folder.cloned().unwrap_or_default(), list).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        // One request deletes all the keys, as on S3, and it may fail for some of them.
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
        key: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Ok(Box::new(SimUpload::begin(self, key).await?))
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, folder) = (self.clone(), folder.cloned().unwrap_or_default());
        let list = |this: &Self, folder: &Path| Ok(this.bucket.objects.list(Some(folder)));
        stream::once(async move { this.request(&folder, list).await }).try_flatten().boxed()
    }
}
