//! The simulated object store, which all processes share. The auditor sees every change to it.
//!
//! A request that has left its process takes effect even if that process dies or stops waiting.

use std::{fmt, io, sync::Arc, sync::atomic::AtomicU64, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use gridshift_storage::{Location, UploadConflict};
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutResult, Result, memory::InMemory,
    path::Path, prefix::PrefixStore,
};
use parking_lot::Mutex;

use crate::{
    FaultPhase, MetadataChange, Promise, Scenario, SimEvent, SourceFormat,
    checks::auditor::{Auditor, DestKey},
    host::{
        locations::{BUCKET, CLUSTER, SOURCE_PREFIX},
        source::InputData,
        zarr,
    },
    world::{
        World,
        condition::{Condition, Pid, SIMULATOR},
        log,
    },
};

pub(crate) struct Bucket {
    pub(super) objects: InMemory,
    pub auditor: Mutex<Auditor>,
    /// The input of each workload. Those in [`SourceFormat::Zarr`] are stored here.
    inputs: Vec<Arc<InputData>>,
    metadata: Mutex<MetadataState>,
    /// How many DESTs have been opened, from which the ids of claims follow.
    pub(super) destinations: AtomicU64,
}

/// How far the [`MetadataChange`] of the Zarr sources has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MetadataState {
    /// The change of metadata has not happened yet.
    AsPlanned,
    /// The sources no longer mean what was planned, so nothing may be committed.
    Redefined,
    /// The change of metadata was harmless.
    Settled,
    /// The change of metadata was undone at this time.
    Restored(Duration),
}

pub(crate) fn resolve_now<T>(request: impl Future<Output = T>) -> T {
    request.now_or_never().expect("memory answers at once")
}

pub(crate) fn reset() -> Error {
    let source = io::Error::from(io::ErrorKind::ConnectionReset).into();
    Error::Generic { store: "simulated", source }
}

/// What a bucket's client makes of a 409 that it does not retry itself.
pub(crate) fn conflict() -> Error {
    Error::Generic { store: "simulated", source: UploadConflict.into() }
}

impl Bucket {
    /// Zarr sources are written first, so that their versions are the same in every run.
    pub fn new(scenario: &Scenario, inputs: &[Arc<InputData>]) -> Arc<Self> {
        let bucket = Self {
            objects: InMemory::new(),
            auditor: Mutex::new(Auditor::new(scenario)),
            inputs: inputs.to_vec(),
            metadata: Mutex::new(MetadataState::AsPlanned),
            destinations: AtomicU64::new(0),
        };
        for (index, input, _) in bucket.zarr_inputs() {
            bucket.put_source(index, zarr::metadata(&input.workload, None));
            bucket.put_source(index, zarr::chunks(input));
        }
        for (index, input) in inputs.iter().enumerate() {
            if input.workload.is_striped && input.workload.format == SourceFormat::Synthetic {
                bucket.put_source(index, zarr::metadata(&input.workload, None));
            }
        }
        Arc::new(bucket)
    }

    fn zarr_inputs(&self) -> impl Iterator<Item = (usize, &InputData, Option<MetadataChange>)> {
        self.inputs.iter().enumerate().filter_map(|(index, input)| match input.workload.format {
            SourceFormat::Zarr(change) => Some((index, &**input, change)),
            SourceFormat::Synthetic => None,
        })
    }

    fn put_source(&self, index: usize, objects: impl IntoIterator<Item = (String, Bytes)>) {
        for (key, bytes) in objects {
            let key = format!("{}/{key}", zarr::folder(index)).into();
            resolve_now(self.objects.put(&key, bytes.into())).expect("memory has room");
        }
    }

    /// Makes each Zarr source's [`MetadataChange`], unless that has been done.
    fn change_metadata(&self) {
        let mut state = self.metadata.lock();
        if *state != MetadataState::AsPlanned {
            return;
        }
        *state = MetadataState::Settled;
        for (index, input, change) in self.zarr_inputs().filter(|entry| entry.2.is_some()) {
            log::record(SimEvent::MetadataChanged);
            self.put_source(index, zarr::metadata(&input.workload, change));
            if change != Some(MetadataChange::Appended) {
                *state = MetadataState::Redefined;
            }
        }
    }

    /// Whether the Zarr sources were redefined at any moment from `time` on.
    pub fn was_redefined_since(&self, time: Duration) -> bool {
        match *self.metadata.lock() {
            MetadataState::Redefined => true,
            MetadataState::Restored(at) => at >= time,
            MetadataState::AsPlanned | MetadataState::Settled => false,
        }
    }

    /// Undoes a change that redefined the Zarr sources, as their user would once told of it.
    pub fn restore_metadata(&self, now: Duration) {
        let mut state = self.metadata.lock();
        if *state == MetadataState::Redefined {
            *state = MetadataState::Restored(now);
            for (index, input, _) in self.zarr_inputs() {
                self.put_source(index, zarr::metadata(&input.workload, None));
            }
        }
    }

    /// Opens the store at `location` for the process `pid`.
    pub fn open(
        self: Arc<Self>,
        world: Arc<World>,
        pid: Pid,
        location: &Location,
    ) -> Arc<dyn ObjectStore> {
        let folder = location.to_string().replace(BUCKET, "");
        Arc::new(PrefixStore::new(SimStore { bucket: self, world, pid }, folder))
    }

    /// Deletes everything in `dest` in one instant, as its user might.
    pub fn wipe(&self, dest: &str) {
        log::record(SimEvent::DestWiped { dest: dest.to_owned() });
        for key in self.auditor.lock().wipe(dest) {
            resolve_now(self.objects.delete(&format!("{dest}/{key}").into())).ok();
        }
    }
}

#[derive(Clone)]
pub(super) struct SimStore {
    pub bucket: Arc<Bucket>,
    pub world: Arc<World>,
    pub pid: Pid,
}

impl SimStore {
    pub(super) async fn request<T: Send + 'static>(
        &self,
        key: &Path,
        effect: impl FnOnce(&Self, &Path) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // A fault that this request triggers without a delay begins before the request is sent.
        self.world.random_delay(1).await;
        let is_source =
            ["synth:", SOURCE_PREFIX].iter().any(|start| key.as_ref().starts_with(start));
        let is_chunk = key.as_ref().contains("/t2m/c/");
        let (this, key) = (self.clone(), key.clone());
        let served = async move {
            let Self { world, pid, .. } = &this;
            this.transmit(&key).await?;
            log::digest(key.as_ref().as_bytes());
            let outcome = effect(&this, &key);
            this.transmit(&key)
                .await
                .inspect_err(|_| log::record(SimEvent::ReplyLost { key: key.to_string() }))?;
            world.wait_until_cleared(&[Condition::NoStore(*pid)]).await;
            outcome
        };
        if is_source && (is_chunk || !self.world.has(Condition::MetadataSpared(self.pid))) {
            self.world.wait_until_cleared(&[Condition::SilentSource(self.pid)]).await;
        }
        self.world.wait_until_cleared(&[Condition::NoStore(self.pid)]).await;
        self.world.detach(SIMULATOR, served).await.expect("no fault kills the simulator")
    }

    async fn transmit(&self, key: &Path) -> Result<()> {
        let world = &self.world;
        let is_flaky = world.has(Condition::FlakyStore(self.pid));
        world
            .random_delay(if is_flaky && world.one_in(20) { 3000 } else { world.scenario.store_ms })
            .await;
        let is_gone = world.has(Condition::StoreGone)
            || world.has(Condition::DestGone) && !key.as_ref().starts_with(CLUSTER);
        if is_gone || is_flaky && world.one_in(8) {
            return Err(reset());
        }
        Ok(())
    }

    pub(super) fn fire_triggers(&self, key: &Path, len: usize) {
        let (folder, name) = key.as_ref().split_once('/').unwrap_or_default();
        let phase = match DestKey::of(name) {
            _ if folder == CLUSTER && name.starts_with("lease/") => FaultPhase::Leasing,
            _ if folder == CLUSTER => FaultPhase::Recording,
            DestKey::Claim | DestKey::Metadata => FaultPhase::Claiming,
            DestKey::Checkpoint => FaultPhase::Checkpointing,
            DestKey::Intent => FaultPhase::Opening,
            DestKey::Staged(_) => FaultPhase::Staging,
            DestKey::Slot(_) if len > 0 => FaultPhase::Committing,
            DestKey::Slot(_) | DestKey::Closed => FaultPhase::Closing,
            DestKey::Chunk | DestKey::Intermediate => FaultPhase::Publishing,
        };
        self.world.triggers.fire(phase, self.pid);
    }

    /// Whether checkpoints have taken the space that `key` needs.
    fn is_full_for(&self, key: &Path) -> bool {
        let checkpoints = || {
            let all: Vec<_> = resolve_now(self.bucket.objects.list(None).collect());
            let keys = all.into_iter().flatten().map(|object| object.location);
            keys.filter(|key| key.as_ref().contains("/checkpoints/"))
        };
        self.world.has(Condition::SmallStore) && checkpoints().count() >= 3
            || self.world.has(Condition::SmallDest)
                && !key.as_ref().starts_with(CLUSTER)
                && checkpoints().any(|key| key.extension() == Some("index"))
    }

    pub(super) fn write(&self, key: &Path, bytes: Bytes, how: PutOptions) -> Result<PutResult> {
        if how.mode != PutMode::Overwrite
            && self.world.has(Condition::ConflictingWrites)
            && self.world.one_in(4)
        {
            return Err(conflict());
        }
        if self.is_full_for(key) {
            let source = io::Error::from(io::ErrorKind::StorageFull).into();
            return Err(Error::Generic { store: "simulated", source });
        }
        let put = resolve_now(self.bucket.objects.put_opts(key, bytes.clone().into(), how))?;
        if key.as_ref().starts_with("cluster/lease/") {
            self.world.triggers.record_lease(self.pid, key.as_ref());
        }
        match DestKey::of(key.as_ref().split_once('/').unwrap_or_default().1) {
            DestKey::Intent => self.bucket.change_metadata(),
            DestKey::Slot(_)
                if !bytes.is_empty()
                    && *self.bucket.metadata.lock() == MetadataState::Redefined =>
            {
                let detail = format!("{key} was committed from a source that has been redefined");
                self.world.violate(Promise::ExactlyOnce, detail);
            }
            _ => {}
        }
        self.audit(key, |auditor, dest, key| {
            auditor.write(dest, key, bytes, (&self.world, self.pid))
        });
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
            self.world.violate(violation.promise, format!("p{}: {}", self.pid, violation.detail));
        }
    }

    /// Deletes the object at `key` if it `is_lost`, and otherwise flips one of its bits.
    pub(super) fn damage(&self, key: &Path, is_lost: impl FnOnce() -> bool) {
        let objects = &self.bucket.objects;
        let Ok(object) = resolve_now(objects.get(key)) else { return };
        let mut bytes = resolve_now(object.bytes()).expect("memory answers").to_vec();
        if bytes.is_empty() || is_lost() {
            self.remove(key).ok();
        } else {
            let at = self.world.draw(0..bytes.len());
            bytes[at] ^= 1;
            resolve_now(objects.put(key, bytes.into())).expect("memory has room");
        }
    }

    pub(super) fn remove(&self, key: &Path) -> Result<Path> {
        self.audit(key, Auditor::delete);
        resolve_now(self.bucket.objects.delete(key)).map(|()| key.clone())
    }
}

impl fmt::Display for SimStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the store of p{}", self.pid)
    }
}

impl fmt::Debug for SimStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
