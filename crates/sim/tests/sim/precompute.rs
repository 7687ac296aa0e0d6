//! Jobs on a declared archive, whose statistics are precomputed, under faults (journal 089).
//!
//! Every run compares each manifest and each file with those of a cold run on one node.

use std::time::Duration;

use gridshift_events::Event::*;
use gridshift_grid::Period;
use gridshift_plan::Codec;
use gridshift_reduce::Reduction;
use gridshift_sim::{
    CacheSetup, ChunkFault, EventPattern, Fault, FaultKind, FaultPhase, FaultTarget, InputStore,
    Interruption, Precomputing, RunReport, Scenario, SharedStore, SimEvent::*, Trigger, UserScript,
    Workload, pattern, run,
};
use rayon::prelude::*;

/// January and February, which stand for two years.
const HOURS: u64 = 24 * (31 + 28);
const HOUR_BYTES: u64 = 48 * 72 * 4;
const START: Duration = Duration::from_secs(3);

fn workload(reduction: &str) -> Workload {
    let reduce = Workload::of(Some(Reduction::of(reduction)));
    Workload { hours: HOURS, by: Some(Period::Month), input_of: Some(0), reuse: true, ..reduce }
}

/// A user for each of `workloads`, who submit `apart` from each other.
fn users(workloads: Vec<Workload>, apart: Duration) -> Scenario {
    let script = |workload: usize| UserScript {
        start: START + apart * workload as u32,
        workload,
        interruption: None,
    };
    let users = (0..workloads.len()).map(script).collect();
    let one = Scenario::fault_free(0, workloads[0].clone());
    let precomputing = Some(Precomputing::monthly());
    Scenario { workloads, users, precomputing, work_ms: 200, ..one }.with_spare_memory(8 << 20)
}

/// Three users with other statistics, regions, tiles and codecs, who submit at once.
fn burst() -> Scenario {
    let south = Workload { rows: Some(9..24), tile: (5, 9), ..workload("mean") };
    let packed = Workload { codec: Codec::Zstd(1), tile: (8, 12), ..workload("median") };
    // On this grid, reading lasts until the latest fault of these tests.
    let large = |workload| Workload { grid: (48, 72), ..workload };
    users([workload("quantile:0.9"), south, packed].map(large).into(), Duration::ZERO)
}

fn with_fault(target: FaultTarget, kind: FaultKind, phase: FaultPhase, skip: u32) -> Scenario {
    let trigger = Trigger { phase, skip, delay: Duration::ZERO };
    let faults = vec![Fault { trigger, target, kind, duration: Duration::from_secs(30) }];
    Scenario { faults, ..burst() }
}

fn with_chunk_fault(fault: ChunkFault) -> Scenario {
    let mut scenario = burst();
    scenario.workloads.iter_mut().for_each(|workload| workload.chunk_fault = Some(fault));
    scenario
}

fn finished() -> EventPattern {
    pattern!(Engine(PrecomputeFinished { .. }))
}

fn failed() -> EventPattern {
    pattern!(Engine(PrecomputeFailed { .. }))
}

/// How often the input was read.
fn times_read(report: &RunReport) -> f64 {
    report.reads as f64 / HOURS as f64
}

/// The wait and the bytes read of each job, as its user is told them.
fn summaries(report: &RunReport) -> impl Iterator<Item = (f64, u64)> {
    report.events.iter().filter_map(|(ended, event)| {
        let Engine(JobEnded { job, bytes_read, .. }) = event else { return None };
        let accepted =
            |entry: &&(_, _)| matches!(&entry.1, Engine(JobAccepted { job: id, .. }) if id == job);
        let (accepted, _) = report.events.iter().find(accepted)?;
        Some((ended.as_secs_f64() - accepted.as_secs_f64(), *bytes_read))
    })
}

/// Runs `scenario` with four seeds. In each run all its faults must be injected, no promise may
/// break, and `holds` must be true.
fn check(scenario: &Scenario, holds: impl Fn(&RunReport) -> bool) -> Vec<RunReport> {
    let runs = (0..4).into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() }));
    let runs: Vec<_> = runs.collect();
    for (seed, report) in runs.iter().enumerate() {
        let faults = scenario.faults.len() + scenario.sequential_faults.len();
        let all_injected = report.count(&pattern!(FaultInjected { .. })) == faults;
        let (RunReport { violation, log, .. }, read) = (report, times_read(report));
        assert!(
            violation.is_none() && all_injected && holds(report),
            "seed {seed} of {scenario:?}\n{log}\n{violation:?}, the input was read {read} times"
        );
    }
    runs
}

/// Six quantiles arrive within half a job's time, in the `setting`. Returns the most times that a run
/// read the input, and the longest wait over that of one alone that precomputes and caches nothing.
fn six_quantiles(setting: impl Fn(Scenario) -> Scenario) -> (f64, f64) {
    let levels = [0.9, 0.1, 0.5, 0.99, 0.25, 0.75];
    let large = |level| Workload {
        grid: (48, 72),
        tile: (48, 24),
        ..workload(&format!("quantile:{level}"))
    };
    let arriving = |count: usize, apart| {
        setting(users(levels.map(large)[..count].to_vec(), apart).with_spare_memory(4 << 20))
    };
    let plain = Scenario { precomputing: None, local_cache: None, ..arriving(1, Duration::ZERO) };
    let (alone_s, _) = summaries(&run(&plain)).next().expect("it ends");
    // All six arrive within this share of a job's time.
    let runs = [0.0, 0.1, 0.25, 0.5].into_iter().flat_map(|share| {
        check(&arriving(6, Duration::from_secs_f64(share * alone_s / 5.0)), |_| true)
    });
    runs.fold((0.0, 0.0), |(read, wait), report| {
        let waits = summaries(&report).map(|(wait_s, _)| wait_s / alone_s);
        (times_read(&report).max(read), waits.fold(wait, f64::max))
    })
}

fn on_a_saturated_store(scenario: Scenario) -> Scenario {
    Scenario { input_store: InputStore::SaturatedObjects, work_ms: 20, ..scenario }
}

fn undeclared(scenario: Scenario) -> Scenario {
    Scenario { precomputing: None, ..on_a_saturated_store(scenario) }
}

fn with_local_cache(scenario: Scenario) -> Scenario {
    let local_cache = Some(CacheSetup { bytes: 16 << 20, decays: false });
    Scenario { local_cache, ..undeclared(scenario) }
}

#[test]
fn on_a_saturated_store_six_quantiles_read_once_and_wait_at_most_2_1_times_as_long_as_one() {
    let (read, wait) = six_quantiles(on_a_saturated_store);
    assert!(read <= 1.1 && wait <= 2.1, "read {read}, waited {wait}");
}

/// A known issue (journal 3203). The first assertion notices if it gets worse.
#[test]
#[should_panic(expected = "over 2.1 times")]
fn on_busy_cores_six_quantiles_read_once_and_wait_at_most_2_1_times_as_long_as_one() {
    for store_ms in 5..9 {
        let (read, wait) = six_quantiles(|scenario| Scenario { store_ms, ..scenario });
        assert!(read <= 1.1 && wait <= 2.5, "read {read}, waited {wait}");
        assert!(wait <= 2.1, "they waited over 2.1 times as long: {wait}");
    }
}

#[test]
fn on_busy_cores_with_more_memory_six_quantiles_wait_at_most_2_1_times_as_long_as_one() {
    let (read, wait) = six_quantiles(|scenario| scenario.with_spare_memory(8 << 20));
    assert!(read <= 1.1 && wait <= 2.1, "read {read}, waited {wait}");
}

#[test]
fn six_undeclared_quantiles_with_a_local_cache_wait_at_most_2_1_times_as_long_as_one() {
    let (read, wait) =
        six_quantiles(|scenario| Scenario { work_ms: 1, ..with_local_cache(scenario) });
    assert!(read <= 2.1 && wait <= 2.1, "read {read}, waited {wait}");
}

/// With memory for all six at once, later jobs miss their chunks in the cache before their turn comes.
#[test]
fn a_job_that_waited_for_the_store_finds_what_the_job_ahead_has_cached() {
    let (read, wait) = six_quantiles(|scenario| {
        let store = SharedStore { chunk_time: Duration::from_millis(10), ..SharedStore::ARCHIVE };
        let mut scenario = with_local_cache(scenario).with_spare_memory(400 << 20);
        for workload in &mut scenario.workloads {
            workload.store = Some(store);
        }
        Scenario { input_store: InputStore::UncompressedObjects, work_ms: 1, ..scenario }
    });
    assert!(read <= 1.3 && wait <= 1.3, "read {read}, waited {wait}");
}

/// A write to the cache takes as long here as a read from the store, so many are dropped.
#[test]
fn six_undeclared_quantiles_with_a_slow_local_cache_wait_at_most_2_1_times_as_long_as_one() {
    let (read, wait) = six_quantiles(with_local_cache);
    assert!(read <= 2.1 && wait <= 2.1, "read {read}, waited {wait}");
}

#[test]
fn six_undeclared_quantiles_without_a_local_cache_wait_at_most_2_1_times_as_long_as_one() {
    let (read, wait) = six_quantiles(undeclared);
    assert!(read <= 2.1 && wait <= 2.1, "read {read}, waited {wait}");
}

/// Four users of an undeclared source on a saturated store, so no node is spare. Their jobs are equally
/// large, since a smaller one would go first.
fn combining() -> Scenario {
    let workloads = ["quantile:0.9", "quantile:0.1", "quantile:0.99", "median"]
        .map(|reduction| Workload { grid: (48, 72), ..workload(reduction) });
    undeclared(users(workloads.into(), Duration::from_millis(300)))
}

#[test]
fn a_shared_read_outlives_a_member_its_leader_and_the_coordinator() {
    for kind in [FaultKind::Kill, FaultKind::Pause] {
        for target in [FaultTarget::Member, FaultTarget::GangLeader, FaultTarget::Coordinator] {
            let faults = with_fault(target, kind, FaultPhase::Reading, 9).faults;
            check(&Scenario { faults, ..combining() }, |report| {
                report.has(&finished()) && times_read(report) <= 3.1
            });
        }
    }
}

#[test]
fn a_shared_read_serves_the_others_whichever_job_is_cancelled() {
    for user in 0..4 {
        let mut scenario = combining();
        let after = Duration::from_secs(5);
        scenario.users[user].interruption =
            Some(Interruption { workload: user, after, cancel: true, wipe: true });
        // The first job has read a sixth by then, and asks again too late for the shared read.
        let limit = if user == 0 { 2.3 } else { 2.1 };
        check(&scenario, |report| report.has(&finished()) && times_read(report) <= limit);
    }
}

#[test]
fn a_burst_reads_its_input_once_and_no_byte_is_reported_twice() {
    check(&burst(), |report| {
        let reported: u64 = summaries(report).map(|(_, bytes_read)| bytes_read).sum();
        report.count(&finished()) == 2
            && times_read(report) <= 1.1
            && (HOURS * HOUR_BYTES..=report.reads * HOUR_BYTES).contains(&reported)
    });
}

#[test]
fn the_others_are_served_whichever_job_is_cancelled() {
    for user in 0..3 {
        let mut scenario = burst();
        // Both months have begun by then, and neither has ended.
        let after = Duration::from_secs(5);
        scenario.users[user].interruption =
            Some(Interruption { workload: user, after, cancel: true, wipe: true });
        check(&scenario, |report| {
            report.has(&pattern!(CancelRequested))
                && report.count(&finished()) == 2
                && !report.has(&failed())
                && times_read(report) <= 1.1
        });
    }
}

#[test]
fn precomputing_outlives_a_member_its_leader_and_the_coordinator() {
    use FaultKind::{Destroy, Isolate, Kill, Pause, Terminate};
    for kind in [Kill, Destroy, Terminate, Pause, Isolate] {
        for target in [FaultTarget::Member, FaultTarget::GangLeader, FaultTarget::Coordinator] {
            // A lost owner's tiles need all of their month again, and no more.
            for skip in [3, 9] {
                check(&with_fault(target, kind, FaultPhase::Reading, skip), |report| {
                    report.count(&finished()) == 2 && times_read(report) <= 2.1
                });
            }
        }
    }
}

#[test]
fn jobs_finish_after_all_nodes_are_lost_while_precomputing() {
    for skip in [3, 9] {
        let scenario = with_fault(FaultTarget::All, FaultKind::Kill, FaultPhase::Reading, skip);
        check(&scenario, |report| report.has(&finished()) && times_read(report) <= 2.1);
    }
}

#[test]
fn a_job_gives_up_precomputing_after_it_has_lost_three_leaders() {
    let january = Workload { hours: 24 * 31, grid: (48, 72), ..workload("quantile:0.9") };
    let trigger = Trigger { phase: FaultPhase::Reading, skip: 1, delay: Duration::ZERO };
    let (target, kind) = (FaultTarget::GangLeader, FaultKind::Kill);
    let kill = Fault { trigger, target, kind, duration: Duration::from_secs(1) };
    let scenario =
        Scenario { sequential_faults: vec![kill; 3], ..users(vec![january], Duration::ZERO) };
    let gave_up =
        pattern!(Engine(PrecomputeFailed { error, .. }) if error.contains("leaders were lost"));
    check(&scenario, |report| report.has(&gave_up) && !report.has(&finished()));
}

#[test]
fn jobs_run_alone_if_their_statistics_are_damaged() {
    let scenario = with_fault(FaultTarget::All, FaultKind::DamageCache, FaultPhase::Copying, 0);
    check(&scenario, |report| {
        report.has(&pattern!(Engine(CachedResultRejected { .. })))
            && !report.has(&pattern!(Engine(RetryCharged { .. })))
            && times_read(report) <= 4.1
    });
}

/// A known issue: about one seed in 100 reads some batches or a period again (journal 3606).
#[test]
#[should_panic(expected = "over 4.1 times")]
fn damaged_statistics_cost_each_job_only_one_read() {
    let scenario = with_fault(FaultTarget::All, FaultKind::DamageCache, FaultPhase::Copying, 0);
    let is_cheap = |seed| times_read(&run(&Scenario { seed, ..scenario.clone() })) <= 4.1;
    assert!((0..300).into_par_iter().all(is_cheap), "the input was read over 4.1 times");
}

#[test]
fn jobs_run_alone_if_a_chunk_crashes_precomputing() {
    for fault in [ChunkFault::Panics, ChunkFault::Poison] {
        check(&with_chunk_fault(fault), |report| report.has(&failed()));
    }
}

#[test]
fn jobs_run_alone_whenever_a_chunk_changes_under_the_statistics() {
    let rejected = pattern!(Engine(CachedResultRejected { .. }));
    let runs = (1..=14).chain([20, 25]).flat_map(|after_s| {
        let fault = ChunkFault::Rewritten(START + Duration::from_secs(after_s));
        // Each run is compared with a cold one on the version that its manifests name.
        let mut scenario = with_chunk_fault(fault);
        // The others derive as soon as the statistics exist. The chunk may change before this user does.
        scenario.users[2].start += Duration::from_secs(30);
        check(&scenario, |report| report.has(&finished()))
    });
    let runs: Vec<_> = runs.collect();
    assert!(runs.iter().any(|run| run.has(&failed())), "it never changed while it was read");
    assert!(runs.iter().any(|run| run.has(&rejected)), "it never changed before it was copied");
}

#[test]
fn nothing_is_precomputed_that_would_need_more_passes() {
    let both = vec![workload("mean"), workload("median")];
    let mut scenario = users(both, Duration::from_millis(100));
    scenario.capacity.scratch_bytes = 0;
    check(&scenario.with_spare_memory(0), |report| {
        report.has(&failed()) && !report.has(&pattern!(Engine(PrecomputeStarted { .. })))
    });
}

/// One p90 on a saturated store, whose statistics are precomputed or not.
fn lone_request(is_declared: bool) -> Scenario {
    let large = Workload { grid: (48, 72), tile: (12, 12), ..workload("quantile:0.9") };
    let declared = users(vec![large], Duration::ZERO);
    let precomputing = declared.precomputing.clone().filter(|_| is_declared);
    Scenario { precomputing, input_store: InputStore::SaturatedObjects, work_ms: 20, ..declared }
}

fn mean_wait_s(scenario: &Scenario) -> f64 {
    let runs = check(scenario, |report| report.has(&finished()) == scenario.precomputing.is_some());
    runs.iter().map(|report| report.waits_s()[0]).sum::<f64>() / runs.len() as f64
}

#[test]
fn where_the_store_is_the_limit_precomputing_takes_at_most_1_15_times_as_long() {
    let [declared_s, plain_s] =
        [true, false].map(|is_declared| mean_wait_s(&lone_request(is_declared)));
    assert!(declared_s <= 1.15 * plain_s, "{declared_s} s against {plain_s} s");
}

#[test]
fn a_lost_node_costs_no_more_while_precomputing() {
    // What a loss costs depends on the victim and the moment, so this takes the mean of many.
    let mean_reads = |is_declared| {
        let reads = (0..48).into_par_iter().map(|seed| {
            let trigger = Trigger {
                phase: FaultPhase::Reading,
                skip: 0,
                delay: Duration::from_secs(1 + seed / 2),
            };
            let (target, kind) = (FaultTarget::Member, FaultKind::Kill);
            let faults = vec![Fault { trigger, target, kind, duration: Duration::from_mins(1) }];
            let report = run(&Scenario { seed, faults, ..lone_request(is_declared) });
            assert!(
                report.violation.is_none()
                    && report.has(&pattern!(FaultInjected { .. }))
                    && report.has(&finished()) == is_declared
                    && times_read(&report) <= 2.1,
                "seed {seed}\n{}\nthe input was read {} times",
                report.log,
                times_read(&report)
            );
            (times_read(&report), report.waits_s()[0])
        });
        let (reads, waits_s): (Vec<_>, Vec<_>) = reads.unzip();
        [reads, waits_s].map(|each| each.iter().sum::<f64>() / 48.0)
    };
    let [declared, plain] = [true, false].map(mean_reads);
    assert!(
        declared[0] <= 1.05 * plain[0] && declared[1] <= 1.05 * plain[1],
        "{declared:?} against {plain:?}"
    );
}

#[test]
fn a_fill_reads_each_month_once_through_the_loss_of_the_coordinator() {
    let mut scenario =
        with_fault(FaultTarget::Coordinator, FaultKind::Kill, FaultPhase::Reading, 9);
    scenario.precomputing = Some(Precomputing { fills: true, ..Precomputing::monthly() });
    scenario.work_ms = 20;
    check(&scenario, |report| {
        // The year has twelve months, and at most those that were under way are read again.
        let has_failed = report.has(&pattern!(Engine(JobEnded { error: Some(_), .. })));
        report.count(&finished()) == 12 && !has_failed && report.reads <= 24 * (365 + 6 * 31)
    });
}

/// A known issue: a fill has no DEST, which is where checkpoints are kept (journal 3206).
#[test]
#[should_panic(expected = "the fill kept nothing")]
fn a_fill_goes_on_from_a_checkpoint_after_all_nodes_were_stopped() {
    let stop = Fault::after_reading_for(START, FaultTarget::All, FaultKind::Terminate);
    let request = Workload { grid: (12, 18), tile: (3, 3), ..Workload::yearly_p90(1) };
    let precomputing =
        Precomputing { period: Period::Year, fills: true, ..Precomputing::monthly() };
    let report = run(&Scenario {
        precomputing: Some(precomputing),
        faults: vec![Fault { duration: Duration::from_secs(20), ..stop }],
        ..Scenario::of_jobs(0, vec![(100.0, request)])
    });
    assert!(report.violation.is_none() && report.has(&pattern!(FaultInjected { .. })));
    assert!(report.has(&pattern!(Engine(ShardRestored { .. }))), "the fill kept nothing");
}

#[test]
fn a_fill_leaves_the_store_to_a_request_that_it_cannot_serve() {
    let request =
        Workload { grid: (12, 18), tile: (3, 3), reuse: false, ..Workload::yearly_p90(2) };
    let wait_s = |fills| {
        let precomputing =
            Some(Precomputing { period: Period::Year, fills, ..Precomputing::monthly() });
        let report =
            run(&Scenario { precomputing, ..Scenario::of_jobs(0, vec![(4.0, request.clone())]) });
        // The source has 45 years.
        assert_eq!(
            (&report.violation, report.count(&finished())),
            (&None, 45 * usize::from(fills))
        );
        report.waits_s()[0]
    };
    let [beside_s, alone_s] = [true, false].map(wait_s);
    assert!(beside_s <= 1.15 * alone_s, "{beside_s} s against {alone_s} s");
}
