//! A scenario: everything about a run that is decided before it begins.

pub(crate) mod faults;
pub(crate) mod formula;
mod lasting;
mod lost_owner;
pub(crate) mod random;
mod shared_archive;
mod tuning;
mod with_formulas;
pub(crate) mod workload;

use std::time::Duration;

use futures::executor::block_on;
use gridshift_cluster::{Declaration, Error, Estimate, NodeOptions, Sharing, Submission, estimate};
use gridshift_grid::Period;
use gridshift_reduce::Reduction;
use gridshift_runtime::Capacity;
use gridshift_tuning::Tuning;
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    ChunkFault, Fault, FaultKind, FaultTarget, MetadataChange, SourceFormat, Workload,
    host::zarr::MetadataOnly, scenario::random::pick,
};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The engine never asks for less memory than this, so a node with this much fits every job.
const MIN_SUFFICIENT_BYTES: u64 = 16 * MIB;

/// The memory for the smallest fetch from a simulated object store. The engine's estimates leave it
/// out, since they open the synthetic source that the simulated one stands in for.
const MAX_FETCH_BYTES: u64 = 200 * KIB;

/// A cluster, its users, and the faults that it suffers.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// The seed of every random choice during the run.
    pub seed: u64,
    /// The number of nodes at the start.
    pub nodes: usize,
    /// The size of each node, except those in `other_sizes`. Every workload fits it.
    pub capacity: Capacity,
    /// The sizes of the nodes that differ from the rest. There are fewer of them than `nodes`.
    pub other_sizes: Vec<Capacity>,
    /// The mean time that one blocking task takes on a core of its own.
    pub work_ms: u64,
    /// The longest that a packet takes, without a fault.
    pub network_ms: u64,
    /// The longest that a request takes to reach the store, without a fault.
    pub store_ms: u64,
    /// How readers get the input's bytes.
    pub input_store: InputStore,
    /// Each node's local cache, if they have one.
    pub local_cache: Option<CacheSetup>,
    /// The settings of every node.
    pub tuning: Tuning,
    /// What the operator declares of every source before the users start, if anything.
    pub precomputing: Option<Precomputing>,
    /// The requests that users may submit.
    pub workloads: Vec<Workload>,
    /// What each user does.
    pub users: Vec<UserScript>,
    /// Faults that are triggered independently of each other.
    pub faults: Vec<Fault>,
    /// Faults of which each is armed when the one before has ended, as in a rolling restart.
    pub sequential_faults: Vec<Fault>,
}

/// Where the input is stored, which decides whether readers prefetch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputStore {
    /// Each chunk is read by the thread that decodes it.
    Files,
    /// Chunks are fetched straight to where their elements belong.
    UncompressedObjects,
    /// Chunks are fetched into a buffer, and decoded from there.
    CompressedObjects,
    /// Like `UncompressedObjects`, from a store that serves one chunk at a time and is the limit.
    SaturatedObjects,
}

/// The local cache of each node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheSetup {
    /// The cache's size.
    pub bytes: u64,
    /// Whether a quarter of the files turn out to be lost, short, corrupt or another chunk's.
    pub decays: bool,
}

/// The operator's declaration of precomputed statistics.
#[derive(Clone, Debug, PartialEq)]
pub struct Precomputing {
    /// The periods that the statistics are of.
    pub period: Period,
    /// The statistics.
    pub reductions: Vec<Reduction>,
    /// The space for each source's statistics.
    pub space_bytes: u64,
    /// Whether the operator has the missing periods filled in.
    pub fills: bool,
}

impl Precomputing {
    /// The usual statistics of each month, with ample space.
    pub fn monthly() -> Self {
        let reductions = Declaration::usual_reductions();
        Self { period: Period::Month, reductions, space_bytes: 1 << 30, fills: false }
    }
}

/// What one user does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UserScript {
    /// When the user submits the first job.
    pub start: Duration,
    /// The index of the workload that the user runs until it is committed.
    pub workload: usize,
    /// A job that the user starts first in the same DEST, and does not wait for.
    pub interruption: Option<Interruption>,
}

/// A job that its user cancels or abandons.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interruption {
    /// The index of the interruption's workload. If that differs from the user's own, `wipe` must be
    /// set.
    pub workload: usize,
    /// How long the user lets the job run.
    pub after: Duration,
    /// Whether the user then cancels the job, or only stops watching it.
    pub cancel: bool,
    /// Whether the user then deletes everything in DEST.
    pub wipe: bool,
}

impl Scenario {
    /// Even seeds from this one on draw requests with several branches. Lower seeds keep the
    /// scenarios that they had before there were such requests.
    pub const FIRST_SEED_WITH_BRANCHES: u64 = 4000;
    /// This seed and all higher seeds also vary the settings.
    const FIRST_SEED_WITH_TUNING: u64 = 20_000;
    /// The seeds with random settings that every run of the tests includes.
    pub const TESTED_SEEDS_WITH_TUNING: std::ops::Range<u64> =
        Self::FIRST_SEED_WITH_TUNING..Self::FIRST_SEED_WITH_TUNING + 200;

    /// A scenario without faults, in which one user runs `workload` on six nodes that must spill.
    pub fn fault_free(seed: u64, workload: Workload) -> Self {
        Self {
            seed,
            nodes: 6,
            capacity: Capacity { memory_bytes: 0, scratch_bytes: 64 * MIB, threads: 1 },
            other_sizes: Vec::new(),
            work_ms: 20,
            network_ms: 1,
            store_ms: 5,
            input_store: InputStore::Files,
            local_cache: None,
            precomputing: None,
            tuning: Tuning::default(),
            workloads: vec![workload],
            users: vec![UserScript {
                start: Duration::from_secs(1),
                workload: 0,
                interruption: None,
            }],
            faults: Vec::new(),
            sequential_faults: Vec::new(),
        }
        .with_spare_memory(0)
    }

    /// Generates the random scenario of `seed`.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut workloads, user_count) = (Vec::new(), pick(rng, [1, 1, 1, 2, 3]));
        let users = (0..user_count).map(|_| draw_user(rng, &mut workloads)).collect();
        if seed >= Self::FIRST_SEED_WITH_BRANCHES && seed.is_multiple_of(2) {
            for workload in &mut workloads {
                workload.add_branches(rng);
            }
        }
        let faults = pick(rng, [0, 1, 1, 2, 3, 4, 6, 9]);
        let mut scenario = Self {
            seed,
            nodes: pick(rng, [1, 2, 3, 3, 4, 5, 6, 8]),
            capacity: draw_size(rng),
            other_sizes: Vec::new(),
            work_ms: pick(rng, [1, 5, 20, 80, 200]),
            network_ms: pick(rng, [1, 1, 5, 20]),
            store_ms: pick(rng, [1, 10, 40]),
            input_store: InputStore::Files,
            local_cache: None,
            precomputing: None,
            tuning: if seed < Self::FIRST_SEED_WITH_TUNING {
                Tuning::default()
            } else {
                tuning::draw(rng)
            },
            workloads,
            users,
            faults: (0..faults).map(|_| Fault::draw(rng)).collect(),
            sequential_faults: Vec::new(),
        }
        .with_spare_memory(draw_spare_bytes(rng));
        if rng.random_ratio(1, 3) {
            let others = rng.random_range(scenario.nodes / 2..scenario.nodes);
            scenario.other_sizes = (0..others).map(|_| scenario.draw_other_size(rng)).collect();
        }
        if rng.random_ratio(1, 6) {
            scenario.sequential_faults = Fault::draw_rolling_restart(rng);
            scenario.faults.truncate(pick(rng, [0, 1, 9]));
        }
        scenario
    }

    /// Generates the random scenario of `seed`, but with several users who ask for different things
    /// from one source.
    pub fn draw_with_shared_source(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::draw(seed), &mut Xoshiro256PlusPlus::seed_from_u64(!seed));
        let (source, window_ms) = (scenario.workloads[0].clone(), pick(rng, [1, 300, 3000]));
        let users = 0..rng.random_range(2..=4);
        scenario.workloads = users.clone().map(|_| source.draw_on_same_source(rng)).collect();
        let script = |workload| UserScript {
            start: Duration::from_millis(1000 + rng.random_range(0..window_ms)),
            workload,
            interruption: rng.random_ratio(1, 4).then(|| Interruption {
                workload,
                after: Duration::from_millis(rng.random_range(0..2000)),
                cancel: true,
                wipe: rng.random(),
            }),
        };
        scenario.users = users.map(script).collect();
        if let Some(fault) = scenario.faults.first_mut().filter(|_| rng.random_ratio(1, 8)) {
            fault.kind = FaultKind::DamageCache;
        }
        for fault in scenario.faults.iter_mut().filter(|fault| fault.target == FaultTarget::Leader)
        {
            fault.target = FaultTarget::GangLeader;
        }
        scenario.input_store = pick(rng, [InputStore::Files, InputStore::CompressedObjects]);
        scenario = scenario.with_spare_memory(pick(rng, [0, MIB, 4 * MIB, 48 * MIB]));
        let others = 0..scenario.other_sizes.len();
        scenario.other_sizes = others.map(|_| scenario.draw_other_size(rng)).collect();
        scenario
    }

    /// Like [`Self::draw_with_shared_source`], but the source is declared, and most users ask for whole
    /// periods of it. Some ask for statistics that must be finished from a general form, or are not kept.
    pub fn draw_with_precomputing(seed: u64) -> Self {
        let mut scenario = Self::draw_with_shared_source(seed);
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
        let period = scenario.workloads[0].by.unwrap_or(Period::Month);
        // The users start only after the declaration, so a chunk must change later than elsewhere.
        let after = Duration::from_millis(rng.random_range(1500..4000));
        let rewritten = rng.random_ratio(1, 4).then_some(ChunkFault::Rewritten(after));
        for workload in &mut scenario.workloads {
            let others = [
                "quantile:0.9:method=lower",
                "quantile:0.25:method=higher",
                "quantile:0.93",
                "max",
            ];
            workload.by = Some(period);
            workload.chunk_fault = rewritten.or(workload.chunk_fault);
            if workload.reduce.is_some() && rng.random() {
                workload.reduce = Some(Reduction::of(pick(rng, others)));
            }
        }
        let usual = Declaration::usual_reductions();
        let [tail, moments] = ["quantile:0.9", "mean"].map(|text| vec![Reduction::of(text)]);
        scenario.precomputing = Some(Precomputing {
            period,
            reductions: pick(rng, [usual.clone(), usual, tail, moments]),
            space_bytes: pick(rng, [MIB, 1 << 30, 1 << 30]),
            fills: false,
        });
        scenario = scenario.with_spare_memory(pick(rng, [0, 4 * MIB, 48 * MIB, 48 * MIB]));
        let others = 0..scenario.other_sizes.len();
        scenario.other_sizes = others.map(|_| scenario.draw_other_size(rng)).collect();
        scenario
    }

    /// Draws the size of an unusual node. Half of them have too little memory for some jobs.
    fn draw_other_size(&self, rng: &mut impl Rng) -> Capacity {
        let size = draw_size(rng);
        let memory_bytes = if rng.random() {
            12 * MIB + pick(rng, [500 * KIB, MIB, 2 * MIB])
        } else {
            self.min_memory_bytes(size) + draw_spare_bytes(rng)
        };
        Capacity { memory_bytes, ..size }
    }

    /// How every node shares the cluster between jobs when it coordinates.
    pub(crate) fn sharing(&self) -> Sharing {
        Sharing { tuning: self.tuning, ..Sharing::default() }
    }

    /// The size of each node at the start.
    pub(crate) fn sizes(&self) -> impl Iterator<Item = Capacity> {
        self.other_sizes.iter().copied().chain(std::iter::repeat(self.capacity)).take(self.nodes)
    }

    /// Whether the engine can run the workload with this `index` on nodes of this `size`.
    pub(crate) fn fits(&self, index: usize, size: Capacity) -> bool {
        size.memory_bytes >= MIN_SUFFICIENT_BYTES
            || self.estimates(index, size).iter().all(Result::is_ok)
    }

    /// The engine's estimates of a workload on nodes of this `size`: for one, and for all.
    fn estimates(&self, index: usize, size: Capacity) -> [Result<Estimate, Error>; 2] {
        let Capacity { memory_bytes, scratch_bytes, threads } = size;
        let options = NodeOptions {
            memory_bytes,
            scratch_bytes,
            threads: threads as usize,
            sharing: self.sharing(),
            ..NodeOptions::defaults(1)
        };
        let Submission { source, request, .. } = self.workloads[index].submission(index, "dest");
        // Looking for an old result's claim sets timers, also outside a run. Memory answers before any fires.
        let timers = tokio::runtime::Handle::try_current().is_err().then(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
            runtime.expect("a runtime without I/O can always be built")
        });
        let _entered = timers.as_ref().map(tokio::runtime::Runtime::enter);
        [1, self.nodes].map(|nodes| {
            block_on(estimate(
                &MetadataOnly(&self.workloads[index]),
                &source,
                &request,
                Some((nodes, &options)),
            ))
        })
    }

    /// Stores every input as Zarr in the bucket. All nodes get one size, with as much spare memory
    /// as before. With a `change`, only the first user is kept, and is not interrupted.
    #[must_use]
    pub fn with_zarr_sources(mut self, change: Option<MetadataChange>) -> Self {
        let spare_bytes = self.capacity.memory_bytes - self.min_memory_bytes(self.capacity);
        for workload in &mut self.workloads {
            (workload.format, workload.chunk_fault) = (SourceFormat::Zarr(change), None);
        }
        if change.is_some() {
            self.users = vec![UserScript { interruption: None, ..self.users[0] }];
        }
        self.other_sizes.clear();
        self.with_spare_memory(spare_bytes)
    }

    /// Has every input read in stripes. All nodes get one size, with as much spare memory as before.
    #[must_use]
    pub fn with_stripes(mut self) -> Self {
        let spare_bytes = self.capacity.memory_bytes - self.min_memory_bytes(self.capacity);
        self.workloads.iter_mut().for_each(|workload| workload.is_striped = true);
        self.other_sizes.clear();
        self.with_spare_memory(spare_bytes)
    }

    /// Generates one of the other kinds of random scenario, with every input read in stripes.
    pub fn draw_with_stripes(seed: u64) -> Self {
        let scenario = match seed % 10 {
            0 => Self::draw(seed).with_zarr_sources(None),
            1 => Self::draw_with_shared_source(seed),
            2 | 3 => Self::draw_with_precomputing(seed),
            4 => Self::draw_with_formulas(seed),
            5 => Self::draw_with_gaps(seed),
            6 => Self::draw_with_neighbourhoods(seed),
            _ => Self::draw(seed),
        };
        scenario.with_stripes()
    }

    /// Gives each node `spare_bytes` more memory than the minimum that the engine asks for.
    #[must_use]
    pub fn with_spare_memory(mut self, spare_bytes: u64) -> Self {
        self.capacity.memory_bytes = self.min_memory_bytes(self.capacity) + spare_bytes;
        self
    }

    /// The minimum memory in which every workload fits, with the threads and scratch of `size`.
    fn min_memory_bytes(&self, size: Capacity) -> u64 {
        let ample = Capacity { memory_bytes: 1 << 30, ..size };
        let estimates = (0..self.workloads.len()).flat_map(|index| self.estimates(index, ample));
        let least = estimates
            .map(|estimate| estimate.expect("every workload can be planned").least_memory_bytes);
        least.max().unwrap_or(0)
    }
}

/// Draws a node's scratch and threads. The caller sets its memory.
fn draw_size(rng: &mut impl Rng) -> Capacity {
    Capacity {
        memory_bytes: 0,
        scratch_bytes: pick(rng, [0, 700 * KIB, 2 * MIB, 64 * MIB, 64 * MIB]),
        threads: pick(rng, [1, 1, 2, 4]),
    }
}

fn draw_spare_bytes(rng: &mut impl Rng) -> u64 {
    pick(rng, [0, 0, 300 * KIB, MIB, 4 * MIB, 48 * MIB])
}

fn draw_user(rng: &mut impl Rng, workloads: &mut Vec<Workload>) -> UserScript {
    if workloads.is_empty() || rng.random_ratio(2, 3) {
        workloads.push(Workload::draw(rng));
    }
    let workload = workloads.len() - 1;
    let interruption = rng.random_ratio(1, 3).then(|| {
        let (is_another, max_after_ms) = (rng.random_ratio(1, 3), pick(rng, [500, 3000, 15_000]));
        if is_another {
            workloads.push(Workload::draw(rng));
        }
        Interruption {
            workload: workloads.len() - 1,
            after: Duration::from_millis(rng.random_range(0..max_after_ms)),
            cancel: rng.random_ratio(4, 5),
            wipe: is_another || rng.random_ratio(1, 4),
        }
    });
    UserScript { start: Duration::from_millis(rng.random_range(0..1000)), workload, interruption }
}
