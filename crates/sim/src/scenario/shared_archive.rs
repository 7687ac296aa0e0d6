//! Scenarios in which years of one archive are read from a store that is the limit (journal 083).

use std::time::Duration;

use gridshift_grid::Period;
use gridshift_reduce::Reduction;
use gridshift_runtime::Capacity;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    InputStore, Interruption, Scenario, SharedStore, UserScript, Workload, scenario::random::pick,
};

impl SharedStore {
    /// A store that serves two hourly years in 6 s.
    pub const ARCHIVE: Self =
        Self { id: 0, latency: Duration::from_millis(5), chunk_time: Duration::from_micros(342) };
}

impl Workload {
    /// The main job, for so many `years` of an input of its own in [`SharedStore::ARCHIVE`].
    pub fn yearly_p90(years: u64) -> Self {
        let p90 = Self::of(Some(Reduction::quantile([0.9])));
        let hours = 24 * (365 * years + (years + 2) / 4);
        let store = Some(SharedStore::ARCHIVE);
        Self { hours, by: Some(Period::Year), reuse: true, store, ..p90 }
    }
}

impl Scenario {
    /// Sixteen ample nodes, to which a user submits each of `jobs` so many seconds after the start.
    pub fn of_jobs(seed: u64, jobs: Vec<(f64, Workload)>) -> Self {
        let script = |(workload, (start_s, _)): (usize, &(f64, _))| UserScript {
            start: Duration::from_secs_f64(*start_s),
            workload,
            interruption: None,
        };
        Self {
            nodes: 16,
            capacity: Capacity { memory_bytes: 1 << 30, scratch_bytes: 4 << 30, threads: 1 },
            work_ms: 4,
            store_ms: 2,
            input_store: InputStore::CompressedObjects,
            users: jobs.iter().enumerate().map(script).collect(),
            workloads: jobs.into_iter().map(|(_, workload)| workload).collect(),
            ..Self::fault_free(seed, Workload::of(None))
        }
    }

    /// Generates the random scenario of `seed`, but with one or two more users, and with every input
    /// in one of two stores whose bandwidth is limited.
    pub fn draw_on_shared_stores(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::draw(seed), &mut Xoshiro256PlusPlus::seed_from_u64(!seed));
        for _ in 0..rng.random_range(1..=2) {
            let start = Duration::from_millis(rng.random_range(0..3000));
            let workload = scenario.workloads.len();
            scenario.users.push(UserScript { start, workload, interruption: None });
            scenario.workloads.push(Workload { chunk_fault: None, ..Workload::draw(rng) });
        }
        let stores = [0, 1].map(|id| SharedStore {
            id,
            latency: Duration::from_millis(pick(rng, [1, 5, 20])),
            chunk_time: Duration::from_micros(pick(rng, [100, 1000, 3000])),
        });
        for workload in &mut scenario.workloads {
            workload.store = Some(stores[pick(rng, [0, 0, 0, 1])]);
        }
        scenario.input_store = InputStore::CompressedObjects;
        scenario.other_sizes.clear();
        scenario.with_spare_memory(pick(rng, [0, 1 << 20, 48 << 20]))
    }

    /// Has the user with this `index` cancel their job `after` that time, and run a tiny one in its
    /// place. So a long job need not be simulated to its end.
    #[must_use]
    pub fn cancelling(mut self, index: usize, after: Duration) -> Self {
        let user = &mut self.users[index];
        let workload = std::mem::replace(&mut user.workload, self.workloads.len());
        user.interruption = Some(Interruption { workload, after, cancel: true, wipe: true });
        self.workloads.push(Workload { hours: 24, ..Workload::of(None) });
        self
    }
}
