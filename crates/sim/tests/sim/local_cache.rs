//! Jobs that read through the nodes' local caches. Every result is compared with that of a run
//! without a cache.

use std::time::Duration;

use gridshift_cluster::JobState;
use gridshift_events::Event::{LocalCacheDamaged, LocalCacheDiskFailed, LocalCacheSkipped};
use gridshift_reduce::Reduction;
use gridshift_sim::{
    CacheSetup, ChunkFault, Fault, FaultKind, FaultPhase, FaultTarget, InputStore, RunReport,
    Scenario, SimEvent::*, SourceFormat, Trigger, UserScript, Workload, pattern, run, sweep,
};

const HOURS: u64 = 1200;
const AMPLE: CacheSetup = CacheSetup { bytes: 6 << 20, decays: false };
/// When the second user starts. The first is done long before.
const LATER: Duration = Duration::from_mins(1);

/// Two users, one after the other, who want the same p90 and may not reuse the result.
fn twice(cache: CacheSetup) -> Scenario {
    let workload = Workload { hours: HOURS, ..Workload::of(Some(Reduction::quantile([0.9]))) };
    let mut scenario = Scenario::fault_free(1, workload).with_spare_memory(48 << 20);
    scenario.users.push(UserScript { start: LATER, ..scenario.users[0] });
    Scenario { local_cache: Some(cache), input_store: InputStore::UncompressedObjects, ..scenario }
}

/// A fault that begins between the two users' jobs.
fn between(target: FaultTarget, kind: FaultKind, duration: Duration) -> Fault {
    let trigger = Trigger { phase: FaultPhase::Closing, skip: 0, delay: Duration::from_secs(5) };
    Fault { trigger, target, kind, duration }
}

fn run_without_failure(scenario: &Scenario) -> RunReport {
    let report = run(scenario);
    assert_eq!(report.violation, None);
    assert!(!report.has(&pattern!(UserTold(JobState::Failed))));
    report
}

#[test]
fn the_second_job_reads_nothing_from_the_store() {
    assert_eq!(run_without_failure(&twice(AMPLE)).reads, HOURS);
    assert_eq!(
        run_without_failure(&Scenario { local_cache: None, ..twice(AMPLE) }).reads,
        2 * HOURS
    );
}

#[test]
fn a_chunk_that_was_rewritten_is_the_only_one_read_again() {
    let mut scenario = twice(AMPLE);
    scenario.workloads[0].chunk_fault = Some(ChunkFault::Rewritten(LATER / 2));
    assert_eq!(run_without_failure(&scenario).reads, HOURS + 1);
}

#[test]
fn nodes_that_are_killed_find_their_caches_again() {
    let faults = vec![between(FaultTarget::All, FaultKind::Kill, Duration::from_secs(1))];
    let report = run_without_failure(&Scenario { faults, ..twice(AMPLE) });
    assert!(report.has(&pattern!(FaultInjected { .. })));
    assert_eq!(report.reads, HOURS);
}

#[test]
fn a_node_that_is_gone_costs_only_its_own_share() {
    let faults = vec![between(FaultTarget::Member, FaultKind::Destroy, 2 * LATER)];
    let again = run_without_failure(&Scenario { faults, ..twice(AMPLE) }).reads - HOURS;
    assert!((HOURS / 8..HOURS / 4).contains(&again), "{again}");
}

#[test]
fn damaged_files_are_read_from_the_store() {
    let report = run_without_failure(&twice(CacheSetup { decays: true, ..AMPLE }));
    assert!(report.has(&pattern!(Engine(LocalCacheDamaged { .. }))));
    assert!((HOURS / 5..HOURS / 3).contains(&(report.reads - HOURS)), "{}", report.reads);
}

#[test]
fn random_scenarios_keep_every_promise_with_local_caches() {
    let draw = |seed: u64| {
        let mut scenario = Scenario::draw(seed);
        let repeat =
            |&user: &UserScript| UserScript { start: user.start * 5, interruption: None, ..user };
        let repeats: Vec<_> = scenario.users.iter().map(repeat).collect();
        scenario.users.extend(repeats);
        scenario.workloads.iter_mut().for_each(|workload| workload.reuse = false);
        let bytes = [200 << 10, 2 << 20, 6 << 20][seed as usize % 3];
        scenario.local_cache = Some(CacheSetup { bytes, decays: seed % 5 < 2 });
        match seed % 4 {
            0 => scenario.with_zarr_sources(None),
            1 => Scenario { input_store: InputStore::CompressedObjects, ..scenario }
                .with_spare_memory(8 << 20),
            _ => Scenario { input_store: InputStore::UncompressedObjects, ..scenario }
                .with_spare_memory(8 << 20),
        }
    };
    let patterns = [
        pattern!(Engine(LocalCacheDamaged { .. })),
        pattern!(Engine(LocalCacheDiskFailed { .. })),
        pattern!(Engine(LocalCacheSkipped { .. })),
    ];
    let sweep = sweep(7000..7160, draw, &patterns);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

/// The first user reads the globe, and the second a few rows. The chunks are large enough for pieces.
#[test]
fn a_region_is_read_from_some_pieces_of_each_chunk_whatever_happens_to_them() {
    // An even number of hours is compressed, and an odd number is not.
    for hours in [96, 97] {
        let carried_bytes = |rows, cache, faults| {
            let mut scenario = Scenario { faults, ..twice(cache) };
            let (grid, tile, format) = ((120, 128), (30, 32), SourceFormat::Zarr(None));
            let globe =
                Workload { hours, grid, tile, format, ..Workload::of(Some(Reduction::of("max"))) };
            scenario.workloads = vec![globe.clone(), Workload { input_of: Some(0), rows, ..globe }];
            scenario.users[1].workload = 1;
            let report = run_without_failure(&scenario.with_spare_memory(256 << 20));
            assert_eq!(report.has(&pattern!(Engine(LocalCacheDamaged { .. }))), cache.decays);
            report.carried_bytes
        };
        let [globe, region] = [None, Some(35..40)].map(|rows| carried_bytes(rows, AMPLE, vec![]));
        assert!(region < globe * 3 / 4, "{region} of {globe}");
        let kill = between(FaultTarget::All, FaultKind::Kill, Duration::from_secs(1));
        carried_bytes(Some(25..70), CacheSetup { decays: true, ..AMPLE }, vec![kill]);
    }
}

#[test]
fn local_caches_give_one_trace() {
    let scenario = twice(CacheSetup { bytes: 400 << 10, decays: true });
    assert_eq!(run(&scenario), run(&scenario));
}
