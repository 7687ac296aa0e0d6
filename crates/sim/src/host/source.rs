//! The simulated source: adversarial values and faulty chunks, under synthetic metadata.

use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, stream};
use gridshift_formats::{
    ChildError, ChunkForm, Error, FetchMemory, FetchedChunk, ReadBuffers, ReadMemory, Result,
    Source, Wanted,
};
use gridshift_grid::Input;
use gridshift_storage::{FetchLimits, Location, Version, WatchedRequest, panics};
use parking_lot::Mutex;

use super::locations::{SOURCE, SOURCE_PREFIX, location};
use crate::{
    ChunkFault, FaultPhase, InputStore, SimEvent, SourceFormat, ValuePattern, Workload,
    world::{
        World,
        condition::{Condition, Pid},
        log,
    },
};

/// What a chunk with [`ChunkFault::Panics`] panics with. Any other panic is a bug in the engine.
pub(crate) const PANIC_MESSAGE: &str = "a simulated decoder panics";

/// How long [`InputStore::SaturatedObjects`] takes to serve one chunk.
const SATURATED_CHUNK_TIME: Duration = Duration::from_millis(20);

/// The most requests that one fetch has open at a [`SharedStore`](crate::SharedStore).
const MAX_REQUESTS: usize = 32;

thread_local! {
    static IS_CHILD: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read` as if in a child process, which is all that a poison chunk then ends.
pub(super) fn as_child<T>(read: impl FnOnce() -> T) -> T {
    IS_CHILD.set(true);
    let outcome = panics::catch(read);
    IS_CHILD.set(false);
    outcome.unwrap_or_else(|panic| panic.resume())
}

/// The input of one workload.
pub(crate) struct InputData {
    pub workload: Workload,
    state: Mutex<InputState>,
}

#[derive(Clone, Default)]
struct InputState {
    /// For each hour that has been read, the number of hours that were first read before it.
    read_order: BTreeMap<u64, u64>,
    reads: u64,
    is_rewritten: bool,
    is_poison: bool,
    /// When the faulty chunk last changed, crashed a reader, or made a decoder panic.
    last_fault: Option<Duration>,
}

impl InputData {
    pub fn new(workload: Workload) -> Arc<Self> {
        let is_poison =
            matches!(workload.chunk_fault, Some(ChunkFault::Poison | ChunkFault::Panics));
        let state = InputState { is_poison, ..InputState::default() };
        Arc::new(Self { workload, state: Mutex::new(state) })
    }

    /// A copy for `workload` that never changes, with the faulty chunk as it was before or after it
    /// was rewritten.
    pub fn frozen(&self, workload: &Workload, is_rewritten: bool) -> Arc<Self> {
        let state = InputState { is_rewritten, is_poison: false, ..self.state.lock().clone() };
        let mut workload = Workload { chunk_fault: None, ..workload.clone() };
        if let SourceFormat::Zarr(change) = &mut workload.format {
            *change = None;
        }
        Arc::new(Self { workload, state: Mutex::new(state) })
    }

    /// Rewrites and restores the faulty chunk at the times that the workload gives.
    pub async fn change(self: Arc<Self>, world: Arc<World>) {
        let times = match self.workload.chunk_fault {
            Some(ChunkFault::Rewritten(after)) => vec![after],
            Some(ChunkFault::Restored(after, duration)) => vec![after, duration],
            _ => Vec::new(),
        };
        for time in times {
            tokio::time::sleep(time).await;
            tracing::info!("an input chunk changes");
            let mut state = self.state.lock();
            (state.is_rewritten, state.last_fault) = (!state.is_rewritten, Some(world.now()));
        }
    }

    /// What the faulty chunk has done from `time` on, if anything.
    pub fn fault_since(&self, time: Duration) -> Option<ChunkFault> {
        self.workload.chunk_fault.filter(|_| self.state.lock().last_fault >= Some(time))
    }

    pub fn remove_poison(&self) {
        self.state.lock().is_poison = false;
    }

    pub fn reads(&self) -> u64 {
        self.state.lock().reads
    }

    fn faulty_hour(&self) -> u64 {
        self.workload.hours / 2
    }

    /// The version of the rewritten chunk, which no other chunk has.
    pub const REWRITTEN: Version = Version(u64::MAX >> 1);

    fn version(&self, hour: u64) -> Version {
        let is_rewritten = hour == self.faulty_hour() && self.state.lock().is_rewritten;
        if is_rewritten { Self::REWRITTEN } else { Version(hour + 1) }
    }

    /// The values of one hour. All are small multiples of 1/64, so that their sums are exact.
    pub fn hour(&self, hour: u64) -> impl Iterator<Item = f32> + use<> {
        self.hour_in(hour, self.version(hour))
    }

    fn hour_in(&self, hour: u64, version: Version) -> impl Iterator<Item = f32> + use<> {
        let (pattern, (rows, columns)) = (self.workload.pattern, self.workload.grid);
        let is_rewritten = version == Self::REWRITTEN;
        let read_order = &mut self.state.lock().read_order;
        let read_before = read_order.len() as u64;
        let read_position = *read_order.entry(hour).or_insert(read_before);
        let is_late = read_position * 100 > self.workload.hours * 55;
        (0..rows * columns).map(move |cell| {
            let mixed = (hour << 20 | cell).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mixed = (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let (noise, percent) = ((mixed >> 52) as f32 / 64.0, (mixed >> 32) % 100);
            match pattern {
                _ if is_rewritten => 9000.0,
                ValuePattern::Noise if percent == 0 => f32::NAN,
                ValuePattern::Sparse if percent < 95 || cell % 7 == 0 => f32::NAN,
                ValuePattern::Noise | ValuePattern::Sparse => noise - 20.0,
                ValuePattern::Trend => noise + hour as f32,
                ValuePattern::Rain => percent.saturating_sub(88).div_ceil(4) as f32,
                ValuePattern::Adversarial => noise - read_position as f32,
                ValuePattern::LateFall => noise - if is_late { 100.0 } else { 0.0 },
            }
        })
    }
}

/// One process's access to a workload's input.
pub(crate) struct SimSource {
    /// The index of the workload whose input this is.
    pub index: u64,
    pub data: Arc<InputData>,
    pub world: Arc<World>,
    pub pid: Pid,
    /// Kills the process, when it reads a poison chunk.
    pub crash: Box<dyn Fn() + Send + Sync>,
}

impl SimSource {
    /// Waits for the store to answer a request, as the engine's own readers do.
    async fn request(&self) -> Result<()> {
        let request = WatchedRequest::begin(SOURCE);
        self.world.wait_until_cleared(&[Condition::SilentSource(self.pid)]).await;
        let outcome = self.reach();
        request.end(outcome.is_ok());
        outcome
    }

    fn reach(&self) -> Result<()> {
        let Self { world, pid, .. } = self;
        if world.has(Condition::StoreGone) || world.has(Condition::NoStore(*pid)) {
            let cause = object_store::Error::Generic { store: "simulated", source: "gone".into() };
            return Err(Error::store("read", SOURCE, cause));
        }
        Ok(())
    }

    fn count_reads(&self, inputs: &[Input]) {
        self.data.state.lock().reads += inputs.len() as u64;
        for input in inputs {
            let chunk = || format!("{}/{}", self.index, input.index[0]);
            self.world.progress.lock().add_read(chunk);
        }
    }

    /// Writes the `wanted` rows of `input`, and into all others a number that no answer may show.
    fn write_values(&self, (input, wanted): (&Input, &Wanted), version: Version, into: &mut [u8]) {
        const POISON: f32 = 1e30;
        let (columns, rows) = (self.data.workload.grid.1, &input.region.0[1]);
        let read = wanted.hull(&input.region).map_or(0..0, |hull| hull.0[1].clone());
        let values =
            self.data.hour_in(input.index[0], version).skip((rows.start * columns) as usize);
        let cells = (rows.start * columns..rows.end * columns).zip(values);
        let cells = cells.filter(|(cell, _)| input.region.0[2].contains(&(cell % columns)));
        for ((cell, value), bytes) in cells.zip(into.as_chunks_mut().0) {
            *bytes = if read.contains(&(cell / columns)) { value } else { POISON }.to_ne_bytes();
        }
    }
}

#[async_trait]
impl Source for SimSource {
    async fn fetch(
        &self,
        inputs: &[Input],
        wanted: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let Self { data, world, .. } = self;
        if let Some(store) = data.workload.store {
            let get = |_| world.stores.get(|| world.now(), self.pid, store, limits.clone());
            stream::iter(0..inputs.len()).for_each_concurrent(MAX_REQUESTS, get).await;
        } else {
            if let Some(turn) = limits.turn {
                turn.wait().await;
            }
            world.random_delay(4 * world.scenario.store_ms).await;
        }
        self.request().await?;
        if world.scenario.input_store == InputStore::SaturatedObjects {
            for input in inputs {
                let _turn = world.store_link.lock().await;
                tokio::time::sleep(SATURATED_CHUNK_TIME).await;
                self.count_reads(std::slice::from_ref(input));
            }
        } else {
            self.count_reads(inputs);
        }
        let fetch = |((input, wanted), into): ((&Input, &Wanted), &mut [u8])| {
            let version = data.version(input.index[0]);
            match world.scenario.input_store {
                // A "compressed" chunk is its hour, from which its values follow.
                InputStore::CompressedObjects => {
                    into.copy_from_slice(&input.index[0].to_ne_bytes());
                }
                _ => self.write_values((input, wanted), version, into),
            }
            let has_all_rows =
                wanted.hull(&input.region).is_some_and(|hull| hull.0[1] == input.region.0[1]);
            let form = if self.reads_parts() && !has_all_rows {
                ChunkForm::Part
            } else {
                ChunkForm::Stored
            };
            FetchedChunk { version, len: Some(into.len()), form }
        };
        Ok(inputs.iter().zip(wanted).zip(into.chunks_mut(stride)).map(fetch).collect())
    }

    fn request_window(&self) -> u32 {
        match self.data.workload.store {
            _ if self.world.scenario.input_store == InputStore::Files => 0,
            Some(store) => self.world.stores.traffic(self.pid, store).window_size(),
            None => 24,
        }
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        let Self { data, world, pid, crash, .. } = self;
        let ReadBuffers { into, stride, wanted, fetched, stored, .. } = buffers;
        let wanted = &wanted.cloned().unwrap_or_default();
        world.triggers.fire(FaultPhase::Reading, *pid);
        if world.scenario.input_store == InputStore::Files {
            world.hang_if(Condition::SilentSource(*pid), SOURCE);
            self.reach()?;
            self.count_reads(inputs);
        }
        let read = |(at, (input, into)): (usize, (&Input, &mut [u8]))| {
            let hour = input.index[0];
            if hour == data.faulty_hour() && data.state.lock().is_poison {
                data.state.lock().last_fault = Some(world.now());
                assert!(data.workload.chunk_fault != Some(ChunkFault::Panics), "{PANIC_MESSAGE}");
                world.progress.lock().add_crash(self.index);
                if IS_CHILD.get() {
                    return Err(ChildError::crashed(&self.name(input), &"simulated").into());
                }
                log::record(SimEvent::PoisonChunkRead);
                crash();
            }
            let version = fetched.get(at).map_or_else(|| data.version(hour), |chunk| chunk.version);
            match world.scenario.input_store {
                InputStore::Files => self.write_values((input, wanted), version, into),
                InputStore::UncompressedObjects | InputStore::SaturatedObjects => {}
                InputStore::CompressedObjects => {
                    assert_eq!(stored.as_chunks().0[at], hour.to_ne_bytes(), "its own bytes");
                    self.write_values((input, wanted), version, into);
                }
            }
            Ok(version)
        };
        inputs.iter().zip(into.chunks_mut(stride)).enumerate().map(read).collect()
    }

    fn reads_parts(&self) -> bool {
        self.world.scenario.input_store != InputStore::CompressedObjects
    }

    fn read_memory(&self, inputs: usize, _: u64) -> ReadMemory {
        let stored_stride_bytes = match self.world.scenario.input_store {
            InputStore::Files => return ReadMemory::default(),
            InputStore::UncompressedObjects | InputStore::SaturatedObjects => None,
            InputStore::CompressedObjects => Some(8),
        };
        let requests = self.data.workload.store.map_or(inputs, |_| inputs.min(MAX_REQUESTS)) as u32;
        let fetch = FetchMemory { stored_stride_bytes, heap_bytes: 0, requests };
        ReadMemory { fetch: Some(fetch), ..ReadMemory::default() }
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let world = &self.world;
        world.random_delay(4 * world.scenario.store_ms).await;
        self.request().await?;
        Ok(inputs.iter().map(|input| self.data.version(input.index[0])).collect())
    }

    async fn object_of(&self, input: &Input) -> Option<Location> {
        Some(location(SOURCE_PREFIX).join(&self.name(input)))
    }

    fn name(&self, input: &Input) -> String {
        format!("t2m/c/{}/0/0", input.index[0])
    }
}
