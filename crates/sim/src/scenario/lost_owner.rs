//! Scenarios in which an owner is lost while readers keep the blocks that they send (journal 102).

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    Fault, FaultKind, FaultPhase, FaultTarget, InputStore, Scenario, SharedStore, Trigger,
    Workload, scenario::random::pick,
};

impl Fault {
    /// A fault that begins `delay` after the first read, and lasts for a minute.
    pub fn after_reading_for(delay: Duration, target: FaultTarget, kind: FaultKind) -> Self {
        let trigger = Trigger { phase: FaultPhase::Reading, skip: 0, delay };
        Self { trigger, target, kind, duration: Duration::from_mins(1) }
    }
}

impl Scenario {
    /// Sixteen ample nodes that run `workload`. Its small chunks make as many batches as real ones.
    pub fn in_short_batches(workload: Workload) -> Self {
        let mut scenario = Self::of_jobs(0, vec![(1.0, workload)]);
        scenario.tuning.max_batch_inputs = 32;
        scenario
    }

    /// Generates the random scenario of `seed`, but its compressed input lies in a slow store, and
    /// up to three owners are lost in the middle of a read. Some disks may fail as well.
    pub fn draw_with_lost_owners(seed: u64) -> Self {
        use FaultKind::{
            CorruptDisk, Destroy, FailDisk, FillDisk, Isolate, Kill, Pause, Terminate,
        };
        use FaultTarget::{All, GangLeader, Member, Third};
        let (mut scenario, rng) = (Self::draw(seed), &mut Xoshiro256PlusPlus::seed_from_u64(!seed));
        let read_time = Duration::from_secs(pick(rng, [3, 10]));
        let hours = scenario.workloads.iter().map(|workload| workload.hours).fold(200, u64::max);
        let chunk_time = read_time / hours as u32;
        let store = SharedStore { chunk_time, ..SharedStore::ARCHIVE };
        scenario.workloads.iter_mut().for_each(|workload| workload.store = Some(store));
        scenario.faults.truncate(pick(rng, [0, 0, 1, 9]));
        let mut kinds = vec![(
            pick(rng, [Member, Member, Member, GangLeader, Third]),
            pick(rng, [Kill, Kill, Kill, Destroy, Terminate, Pause, Isolate]),
        )];
        kinds.extend((0..pick(rng, [0, 0, 1, 2])).map(|_| (Member, Kill)));
        if rng.random_ratio(1, 3) {
            kinds.push((pick(rng, [Third, All]), pick(rng, [CorruptDisk, FillDisk, FailDisk])));
        }
        for (target, kind) in kinds {
            let delay = read_time.mul_f64(rng.random_range(0.0..0.9));
            let duration = Duration::from_secs(pick(rng, [2, 10, 30]));
            scenario
                .faults
                .push(Fault { duration, ..Fault::after_reading_for(delay, target, kind) });
        }
        scenario.nodes = scenario.nodes.max(4);
        scenario.work_ms = scenario.work_ms.min(20);
        scenario.input_store = InputStore::CompressedObjects;
        scenario.other_sizes.clear();
        scenario.with_spare_memory(pick(rng, [1 << 20, 4 << 20, 48 << 20]))
    }

    /// Like [`Self::draw_with_lost_owners`], but the cluster may also start small and grow, and up to
    /// eight more nodes are replaced: in a group, or one after the other.
    pub fn draw_with_churn(seed: u64) -> Self {
        use FaultKind::{Destroy, Join, Kill, Terminate};
        let mut scenario = Self::draw_with_lost_owners(seed);
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
        if rng.random() {
            scenario.nodes = pick(rng, [1, 2, 3]);
            for _ in 0..pick(rng, [1, 2]) {
                let delay = Duration::from_millis(rng.random_range(0..1500));
                scenario.faults.push(Fault::after_reading_for(delay, FaultTarget::All, Join));
            }
        }
        let start = Duration::from_millis(rng.random_range(500..4000));
        let gap = Duration::from_millis(pick(rng, [0, 20, 200, 1000]));
        for turn in 0..pick(rng, [0, 2, 4, 8]) {
            let kind = pick(rng, [Kill, Kill, Terminate, Destroy]);
            let loss = Fault::after_reading_for(start + gap * turn, FaultTarget::Member, kind);
            scenario.faults.push(Fault { duration: Duration::from_millis(500), ..loss });
        }
        // Shorter batches make more blocks, which may need more room.
        scenario.tuning.max_batch_inputs = 32;
        let min_bytes = scenario.min_memory_bytes(scenario.capacity);
        scenario.capacity.memory_bytes = scenario.capacity.memory_bytes.max(min_bytes);
        scenario
    }
}
