//! Input data that is as awkward as it can be, under the synthetic source's metadata.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use gridshift_grid::{Input, Region};
use gridshift_store::{Error, Result, Source, Version};
use parking_lot::Mutex;

use crate::{
    Pattern, Phase, Quirk, Workload,
    condition::{Condition, Pid},
    world::World,
};

/// What a chunk with [`Quirk::Panics`] panics with. Any other panic is a bug in the engine.
pub(crate) const PANIC_MESSAGE: &str = "a simulated decoder panics";

/// The input of one workload.
pub(crate) struct Data {
    pub workload: Workload,
    state: Mutex<State>,
}

#[derive(Clone, Default)]
struct State {
    /// For each hour that has been read, how many others were read before it.
    ranks: BTreeMap<u64, u64>,
    reads: u64,
    is_rewritten: bool,
    is_deadly: bool,
}

impl Data {
    pub fn new(workload: Workload) -> Arc<Self> {
        let is_deadly = matches!(workload.quirk, Some(Quirk::Deadly | Quirk::Panics));
        let state = State { is_deadly, ..State::default() };
        Arc::new(Self { workload, state: Mutex::new(state) })
    }

    /// The same values at rest, with the quirky chunk as it was before or after its change.
    pub fn at_rest(&self, is_rewritten: bool) -> Arc<Self> {
        let state = State { is_rewritten, is_deadly: false, ..self.state.lock().clone() };
        let workload = Workload { quirk: None, ..self.workload.clone() };
        Arc::new(Self { workload, state: Mutex::new(state) })
    }

    /// Changes the quirky chunk when it is time.
    pub async fn change(self: Arc<Self>) {
        let times = match self.workload.quirk {
            Some(Quirk::Rewritten(after)) => vec![after],
            Some(Quirk::Restored(after, lasting)) => vec![after, lasting],
            _ => Vec::new(),
        };
        for time in times {
            tokio::time::sleep(time).await;
            tracing::info!("an input chunk changes");
            self.state.lock().is_rewritten ^= true;
        }
    }

    pub fn defuse(&self) {
        self.state.lock().is_deadly = false;
    }

    pub fn reads(&self) -> u64 {
        self.state.lock().reads
    }

    fn quirky_hour(&self) -> u64 {
        self.workload.hours / 2
    }

    /// Tells the rewritten chunk from all others.
    pub const REWRITTEN: Version = Version(u64::MAX);

    fn version(&self, hour: u64) -> Version {
        let is_rewritten = hour == self.quirky_hour() && self.state.lock().is_rewritten;
        if is_rewritten { Self::REWRITTEN } else { Version(hour + 1) }
    }

    /// The cells of one hour. All are small multiples of 1/64, so that their sums are exact.
    pub fn hour(&self, hour: u64) -> impl Iterator<Item = f32> + use<> {
        let (pattern, (rows, columns)) = (self.workload.pattern, self.workload.grid);
        let is_rewritten = self.version(hour) == Self::REWRITTEN;
        let ranks = &mut self.state.lock().ranks;
        let read_before = ranks.len() as u64;
        let rank = *ranks.entry(hour).or_insert(read_before);
        (0..rows * columns).map(move |cell| {
            let mixed = (hour << 20 | cell).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mixed = (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let (noise, percent) = ((mixed >> 52) as f32 / 64.0, (mixed >> 32) % 100);
            match pattern {
                _ if is_rewritten => 9000.0,
                Pattern::Noise if percent == 0 => f32::NAN,
                Pattern::Sparse if percent < 95 || cell % 7 == 0 => f32::NAN,
                Pattern::Noise | Pattern::Sparse => noise - 20.0,
                Pattern::Trend => noise + hour as f32,
                Pattern::Rain => percent.saturating_sub(88).div_ceil(4) as f32,
                Pattern::Spiteful => noise - rank as f32,
            }
        })
    }
}

/// The data, as one process reaches it.
pub(crate) struct Reading {
    pub data: Arc<Data>,
    pub world: Arc<World>,
    pub pid: Pid,
    /// What a deadly chunk does to it.
    pub crash: Box<dyn Fn() + Send + Sync>,
}

impl Reading {
    fn reach(&self) -> Result<()> {
        let Self { world, pid, .. } = self;
        if world.has(Condition::StoreGone) || world.has(Condition::NoStore(*pid)) {
            let cause = object_store::Error::Generic { store: "simulated", source: "gone".into() };
            return Err(Error::store("read", "the source", cause));
        }
        Ok(())
    }
}

#[async_trait]
impl Source for Reading {
    fn read(&self, inputs: &[Input], into: &mut [u8], stride: usize) -> Result<Vec<Version>> {
        let Self { data, world, pid, crash } = self;
        world.traps.spring(Phase::Reading, *pid);
        self.reach()?;
        data.state.lock().reads += inputs.len() as u64;
        for (input, into) in inputs.iter().zip(into.chunks_mut(stride)) {
            let hour = input.index[0];
            if hour == data.quirky_hour() && data.state.lock().is_deadly {
                assert!(data.workload.quirk != Some(Quirk::Panics), "{PANIC_MESSAGE}");
                tracing::info!("an input chunk kills its reader");
                crash();
            }
            let cells_above = input.region.0[1].start * data.workload.grid.1;
            let values = data.hour(hour).skip(cells_above as usize);
            for (value, bytes) in
                values.take(input.region.elements() as usize).zip(into.as_chunks_mut().0)
            {
                *bytes = value.to_ne_bytes();
            }
        }
        Ok(inputs.iter().map(|input| data.version(input.index[0])).collect())
    }

    /// To rows, as in an uncompressed archive.
    fn narrow(&self, mut input: Input, wanted: &Region) -> Input {
        input.region.0[1] = wanted.0[1].clone();
        input
    }

    fn overhead_bytes(&self, _: usize, _: u64) -> u64 {
        0
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let world = &self.world;
        world.lag(4 * world.scenario.store_ms).await;
        self.reach()?;
        Ok(inputs.iter().map(|input| self.data.version(input.index[0])).collect())
    }

    fn name(&self, input: &Input) -> String {
        format!("t2m/c/{}/0/0", input.index[0])
    }
}
