//! Everything that is decided before a run begins.

use std::time::Duration;

use futures::executor::block_on;
use gridshift_cluster::{NodeOptions, Submission, estimate};
use gridshift_shuffle::Capacity;
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{Fault, Workload, chance::pick};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// A cluster, its users, and what goes wrong.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// At the start.
    pub nodes: usize,
    /// Of each node.
    pub capacity: Capacity,
    /// The mean time that a piece of blocking work takes on a core of its own.
    pub work_ms: u64,
    /// The longest that a packet takes, without a fault.
    pub wire_ms: u64,
    /// The longest that a request takes to reach the store, without a fault.
    pub store_ms: u64,
    /// What errands may ask for.
    pub workloads: Vec<Workload>,
    /// One for each user.
    pub errands: Vec<Errand>,
    /// In no order.
    pub faults: Vec<Fault>,
}

/// What one user does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errand {
    /// When it begins.
    pub start: Duration,
    /// Which of the scenario's workloads it must see committed.
    pub workload: usize,
    /// What it does first, in the same DEST.
    pub interruption: Option<Interruption>,
}

/// A job that its user does not see through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interruption {
    /// Unless this is the errand's own, DEST must be wiped.
    pub workload: usize,
    /// How long it is left to run.
    pub after: Duration,
    /// Whether it is cancelled then, or only abandoned.
    pub cancel: bool,
    /// Whether DEST is wiped then.
    pub wipe: bool,
}

impl Scenario {
    /// One user runs `workload` on six nodes that must spill, and nothing goes wrong.
    pub fn calm(seed: u64, workload: Workload) -> Self {
        Self {
            seed,
            nodes: 6,
            capacity: Capacity { memory_bytes: 0, scratch_bytes: 64 * MIB, threads: 1 },
            work_ms: 20,
            wire_ms: 1,
            store_ms: 5,
            workloads: vec![workload],
            errands: vec![Errand {
                start: Duration::from_secs(1),
                workload: 0,
                interruption: None,
            }],
            faults: Vec::new(),
        }
        .with_spare_memory(0)
    }

    /// The scenario of a seed.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut workloads, users) = (Vec::new(), pick(rng, [1, 1, 1, 2, 3]));
        let errands = (0..users).map(|_| draw_errand(rng, &mut workloads)).collect();
        let faults = pick(rng, [0, 1, 1, 2, 3, 4, 6, 9]);
        Self {
            seed,
            nodes: pick(rng, [1, 2, 3, 3, 4, 5, 6, 8]),
            capacity: Capacity {
                memory_bytes: 0,
                scratch_bytes: pick(rng, [0, 700 * KIB, 2 * MIB, 64 * MIB, 64 * MIB]),
                threads: pick(rng, [1, 1, 2, 4]),
            },
            work_ms: pick(rng, [1, 5, 20, 80, 200]),
            wire_ms: pick(rng, [1, 1, 5, 20]),
            store_ms: pick(rng, [1, 10, 40]),
            workloads,
            errands,
            faults: (0..faults).map(|_| Fault::draw(rng)).collect(),
        }
        .with_spare_memory(pick(rng, [0, 0, 300 * KIB, MIB, 4 * MIB, 48 * MIB]))
    }

    /// Gives each node so much more memory than the least that the engine asks for.
    #[must_use]
    pub fn with_spare_memory(mut self, spare_bytes: u64) -> Self {
        let Capacity { scratch_bytes, threads, .. } = self.capacity;
        let roomy = NodeOptions {
            memory_bytes: 1 << 30,
            scratch_bytes,
            threads: threads as usize,
            ..NodeOptions::defaults(1)
        };
        let least = self.workloads.iter().enumerate().flat_map(|(index, workload)| {
            let Submission { source, request, .. } = workload.submission(index, "dest");
            [1, self.nodes].map(|nodes| {
                let estimate = block_on(estimate(&source, &request, Some((nodes, &roomy))));
                estimate.expect("every workload can be planned").least_memory_bytes
            })
        });
        self.capacity.memory_bytes = least.max().unwrap_or(0) + spare_bytes;
        self
    }
}

fn draw_errand(rng: &mut impl Rng, workloads: &mut Vec<Workload>) -> Errand {
    if workloads.is_empty() || rng.random_ratio(2, 3) {
        workloads.push(Workload::draw(rng));
    }
    let workload = workloads.len() - 1;
    let interruption = rng.random_ratio(1, 3).then(|| {
        let (is_another, longest_ms) = (rng.random_ratio(1, 3), pick(rng, [500, 3000, 15_000]));
        if is_another {
            workloads.push(Workload::draw(rng));
        }
        Interruption {
            workload: workloads.len() - 1,
            after: Duration::from_millis(rng.random_range(0..longest_ms)),
            cancel: rng.random_ratio(4, 5),
            wipe: is_another || rng.random_ratio(1, 4),
        }
    });
    Errand { start: Duration::from_millis(rng.random_range(0..1000)), workload, interruption }
}
