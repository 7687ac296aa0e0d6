//! Limits on what a fault may cost, and regression tests for the bugs that random seeds found.
//!
//! Any change to the engine's timing changes what a seed does. So each bug is kept as a scenario,
//! which asserts that its faults were injected and its condition occurred. All times are simulated.

mod branches;
mod busy_nodes;
mod checkpoints;
mod churn;
mod final_check;
mod no_disk;
mod poison;
mod replay;
mod restarts;
mod reused_dest;
mod silence;
mod takeover;
mod yielding;

use std::time::Duration;

use gridshift_cluster::JobState::{Cancelled, Committed, Failed};
use gridshift_events::{Event::*, ExclusionCause, RetryCause};
use gridshift_grid::Period;
use gridshift_plan::Codec;
use gridshift_reduce::Reduction;
use gridshift_runtime::Capacity;
use gridshift_sim::{
    ChunkFault, EventPattern, Fault, FaultKind, FaultPhase, FaultTarget, InputStore, Interruption,
    RunReport, Scenario, SimEvent::*, Trigger, UserScript, ValuePattern, Workload, pattern, run,
    sweep,
};
use rayon::prelude::*;

fn p90() -> Workload {
    Workload::of(Some(Reduction::quantile([0.9])))
}

fn rechunk() -> Workload {
    Workload::of(None)
}

fn fault(
    target: FaultTarget,
    kind: FaultKind,
    (phase, skip): (FaultPhase, u32),
    duration_s: u64,
) -> Fault {
    let trigger = Trigger { phase, skip, delay: Duration::ZERO };
    Fault { trigger, target, kind, duration: Duration::from_secs(duration_s) }
}

const LATE_READ: (FaultPhase, u32) = (FaultPhase::Reading, 12);

fn scenario(workload: Workload, faults: &[Fault]) -> Scenario {
    Scenario { faults: faults.to_vec(), ..Scenario::fault_free(0, workload) }
}

/// Makes the user cancel the job after `after_ms`, and then submit it again.
fn cancelling(after_ms: u64, mut scenario: Scenario) -> Scenario {
    let after = Duration::from_millis(after_ms);
    scenario.users[0].interruption =
        Some(Interruption { workload: 0, after, cancel: true, wipe: false });
    scenario
}

/// Runs `scenario` with six seeds. In each run all its faults must be injected, no promise may
/// break, and `holds` must be true.
fn check(scenario: &Scenario, holds: impl Fn(&RunReport) -> bool) {
    checked_runs(scenario, holds);
}

/// Like [`check`], and the scenario's condition must have `occurred` in at least one run.
fn check_when(
    scenario: &Scenario,
    occurred: impl Fn(&RunReport) -> bool,
    holds: impl Fn(&RunReport) -> bool,
) {
    assert!(
        checked_runs(scenario, holds).iter().any(occurred),
        "it never occurred in {scenario:?}"
    );
}

fn checked_runs(scenario: &Scenario, holds: impl Fn(&RunReport) -> bool) -> Vec<RunReport> {
    checked_runs_of(0..6, scenario, holds)
}

fn checked_runs_of(
    seeds: std::ops::Range<u64>,
    scenario: &Scenario,
    holds: impl Fn(&RunReport) -> bool,
) -> Vec<RunReport> {
    let runs =
        seeds.clone().into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() }));
    let runs: Vec<_> = runs.collect();
    // A broken promise is reported before a missed limit, whichever seed has it.
    let mut by_severity: Vec<_> = seeds.zip(&runs).collect();
    by_severity.sort_by_key(|(_, report)| report.violation.is_none());
    for (seed, report) in by_severity {
        let all_injected = report.count(&pattern!(FaultInjected { .. }))
            == scenario.faults.len() + scenario.sequential_faults.len();
        assert_run(
            seed,
            scenario,
            report,
            all_injected && report.violation.is_none() && holds(report),
        );
    }
    runs
}

/// Fails with the run's log, unless it has kept every promise and the test's own condition `holds`.
fn assert_run(seed: u64, scenario: &Scenario, report: &RunReport, holds: bool) {
    let RunReport { violation, log, reads, carried_bytes, .. } = report;
    assert!(
        violation.is_none() && holds,
        "seed {seed} of {scenario:?}\n{log}\nthe run failed: {violation:?}, {reads} reads, {carried_bytes} bytes"
    );
}

/// A cluster of slow one-thread nodes with this scratch and spare memory. Each of `starts` is a
/// user: the time of their submission in milliseconds, and its index in `workloads`.
fn slow_cluster(
    (nodes, scratch_bytes, spare_bytes): (usize, u64, u64),
    (network_ms, store_ms): (u64, u64),
    workloads: &[Workload],
    starts: &[(u64, usize)],
) -> Scenario {
    let script = |&(start_ms, workload)| UserScript {
        start: Duration::from_millis(start_ms),
        workload,
        interruption: None,
    };
    let fault_free = Scenario::fault_free(0, workloads[0].clone());
    Scenario {
        nodes,
        capacity: Capacity { scratch_bytes, ..fault_free.capacity },
        work_ms: 200,
        network_ms,
        store_ms,
        workloads: workloads.to_vec(),
        users: starts.iter().map(script).collect(),
        ..fault_free
    }
    .with_spare_memory(spare_bytes)
}

/// `workload` with another input and other tiles.
fn shaped(
    workload: Workload,
    hours: u64,
    grid: (u64, u64),
    tile: (u64, u64),
    pattern: ValuePattern,
) -> Workload {
    Workload { hours, grid, tile, pattern, ..workload }
}

fn quantile(q: f64) -> Workload {
    Workload::of(Some(Reduction::quantile([q])))
}

fn compressed(workload: Workload) -> Workload {
    Workload { codec: Codec::Zstd(1), ..workload }
}

fn reused(workload: Workload) -> Workload {
    Workload { reuse: true, ..workload }
}

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The seconds from the first fault until the next event that matches `pattern`.
fn wait_s(report: &RunReport, pattern: &EventPattern) -> f64 {
    let fault_s = report.times_s(&pattern!(FaultInjected { .. }))[0];
    let event_s = report.times_s(pattern).into_iter().find(|&event_s| event_s >= fault_s);
    event_s.map_or(f64::INFINITY, |event_s| event_s - fault_s)
}

/// A job failed, and the error that its user is shown contains `text`.
fn job_error(text: &'static str) -> EventPattern {
    pattern!(Engine(JobEnded { error: Some(error), .. }) if error.contains(text))
}

/// A submission was refused, and the error that its user is shown contains `text`.
fn refusal(text: &'static str) -> EventPattern {
    pattern!(JobRefused { error } if error.contains(text))
}

fn never_fails(report: &RunReport) -> bool {
    !report.has(&pattern!(UserTold(Failed)))
}

#[test]
fn coordinator_lost_while_reading_is_replaced_within_ten_seconds() {
    use FaultKind::{
        BlockInbound, Destroy, DropIncoming, DropOutgoing, Isolate, Kill, Partition, Pause,
        Terminate,
    };
    for kind in [
        Kill,
        Destroy,
        Terminate,
        Pause,
        Isolate,
        DropOutgoing,
        DropIncoming,
        BlockInbound,
        Partition,
    ] {
        let lost = scenario(p90(), &[fault(FaultTarget::Coordinator, kind, LATE_READ, 60)]);
        check(&lost, |report| {
            wait_s(report, &pattern!(Engine(CoordinatorElected { term: 2 }))) < 10.0
                && wait_s(report, &pattern!(UserTold(Committed))) < 30.0
        });
    }
}

#[test]
fn owner_or_leader_lost_while_reading_delays_the_job_by_seconds() {
    use FaultKind::{
        BlockInbound, Destroy, DropIncoming, DropOutgoing, Isolate, Kill, Pause, Terminate,
    };
    for target in [FaultTarget::Member, FaultTarget::Leader] {
        for kind in
            [Kill, Destroy, Terminate, Pause, Isolate, DropOutgoing, DropIncoming, BlockInbound]
        {
            let lost = scenario(p90(), &[fault(target, kind, LATE_READ, 60)]);
            check(&lost, |report| wait_s(report, &pattern!(UserTold(Committed))) < 15.0);
        }
    }
}

#[test]
fn node_killed_while_reading_or_staging_repeats_only_its_own_work() {
    let fault_free = run(&scenario(rechunk(), &[]));
    assert_eq!(fault_free.reads, rechunk().hours);
    // By the time of staging, starting over would nearly double what is sent.
    for trigger in [LATE_READ, (FaultPhase::Staging, 0)] {
        for target in [FaultTarget::Member, FaultTarget::Leader, FaultTarget::Coordinator] {
            let lost = scenario(rechunk(), &[fault(target, FaultKind::Kill, trigger, 60)]);
            check(&lost, |RunReport { reads, carried_bytes, .. }| {
                *reads <= 2 * fault_free.reads
                    && *carried_bytes < fault_free.carried_bytes * 13 / 10
            });
        }
    }
}

/// A rechunk that is long enough for the leader to detect a straggler.
fn long() -> Workload {
    Workload { hours: 8000, ..rechunk() }
}

#[test]
fn owner_slowed_tenfold_while_reading_has_its_work_moved() {
    let slow = fault(FaultTarget::Member, FaultKind::Slow, (FaultPhase::Reading, 0), 100);
    let slow = Scenario { work_ms: 80, ..scenario(long(), &[slow]) };
    check(&slow, |report| {
        report.count(&pattern!(Engine(MemberExcluded { cause: ExclusionCause::Straggler, .. })))
            == 1
    });
}

#[test]
fn owner_with_a_slow_link_or_disk_has_its_work_moved() {
    for kind in [FaultKind::SlowLink, FaultKind::SlowDisk] {
        let slow = fault(FaultTarget::Member, kind, (FaultPhase::Reading, 0), 100);
        check(&scenario(long(), &[slow]), |report| {
            report.count(&pattern!(Engine(MemberExcluded { cause: ExclusionCause::Straggler, .. })))
                == 1
        });
    }
}

#[test]
fn an_owner_that_is_slow_for_a_short_spell_costs_no_second_read() {
    let spell = fault(FaultTarget::Member, FaultKind::Slow, (FaultPhase::Reading, 40), 8);
    for workload in [long(), Workload { hours: 8000, ..p90() }] {
        let scenario = Scenario { work_ms: 80, ..scenario(workload, &[spell]) };
        check(&scenario, |report| report.reads == 8000);
    }
}

#[test]
fn all_owners_slowed_from_the_start_keep_their_shards() {
    let busy = scenario(
        rechunk(),
        &[fault(FaultTarget::All, FaultKind::Slow, (FaultPhase::Claiming, 0), 400)],
    );
    check(&Scenario { work_ms: 200, ..busy }, |report| {
        report.reads == rechunk().hours && !report.has(&pattern!(Engine(MemberExcluded { .. })))
    });
}

#[test]
fn nodes_that_join_while_reading_are_used() {
    let joined =
        scenario(long(), &[fault(FaultTarget::All, FaultKind::Join, (FaultPhase::Reading, 0), 1)]);
    let end_s = |report: &RunReport| report.times_s(&pattern!(UserTold(Committed)))[0];
    let alone = Scenario { nodes: 1, faults: Vec::new(), ..joined.clone() };
    let alone_s = end_s(&run(&alone));
    check(&Scenario { nodes: 1, ..joined }, |report| end_s(report) < 0.9 * alone_s);
}

#[test]
fn a_third_or_all_of_the_nodes_killed_in_any_phase() {
    use FaultPhase::{Closing, Committing, Publishing, Spilling, Staging};
    for target in [FaultTarget::Third, FaultTarget::All] {
        for phase in [(Spilling, 5), (Staging, 5), (Committing, 0), (Publishing, 5), (Closing, 0)] {
            check(&scenario(rechunk(), &[fault(target, FaultKind::Kill, phase, 5)]), never_fails);
        }
    }
}

#[test]
fn owner_killed_while_staging() {
    for reduce in [p90().reduce, Some(Reduction::of("median")), Some(Reduction::of("mean")), None] {
        let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Staging, 3), 60);
        check(&scenario(Workload::of(reduce), &[killed]), never_fails);
    }
}

#[test]
fn leader_paused_while_committing_resumes_after_a_cancel() {
    let paused = fault(FaultTarget::Actor, FaultKind::Pause, (FaultPhase::Committing, 0), 30);
    let late = Scenario { work_ms: 1, ..cancelling(2500, scenario(p90(), &[paused])) };
    check(&late, |report| report.has(&pattern!(UserTold(Cancelled))));
}

#[test]
fn a_cancel_that_comes_after_the_last_manifest_is_too_late() {
    let paused = fault(FaultTarget::Actor, FaultKind::Pause, (FaultPhase::Publishing, 5), 30);
    let late = Scenario { work_ms: 1, ..cancelling(2500, scenario(p90(), &[paused])) };
    check(&late, |report| {
        report.has(&pattern!(CancelRequested)) && !report.has(&pattern!(UserTold(Cancelled)))
    });
}

/// Enough sub-shuffles to keep three nodes busy for a while, and a fault on the coordinator.
fn many_days(kind: FaultKind) -> Scenario {
    let days = Workload { hours: 960, by: Some(Period::Day), ..p90() };
    let lost = fault(FaultTarget::Coordinator, kind, (FaultPhase::Committing, 12), 60);
    Scenario { nodes: 3, work_ms: 100, ..scenario(days, &[lost]) }
}

#[test]
fn coordinator_lost_while_committing_loses_no_progress() {
    for kind in [FaultKind::Kill, FaultKind::Pause] {
        check(&many_days(kind), |report| !report.has(&pattern!(ProgressRegressed)));
    }
}

#[test]
fn a_coordinator_that_alone_loses_the_store_is_replaced_within_ten_seconds() {
    let cut_off = fault(FaultTarget::Coordinator, FaultKind::NoStore, LATE_READ, 60);
    check(&scenario(p90(), &[cut_off]), |report| {
        wait_s(report, &pattern!(Engine(CoordinatorElected { term: 2 }))) < 10.0
    });
}

#[test]
fn a_store_that_all_nodes_lose_for_nine_seconds_changes_no_coordinator() {
    let outage = fault(FaultTarget::All, FaultKind::NoStore, LATE_READ, 9);
    check(&scenario(p90(), &[outage]), |report| {
        !report.has(&pattern!(Engine(CoordinatorElected { term: 2 })))
    });
}

#[test]
fn failover_is_faster_after_a_lost_machine_than_after_a_pause() {
    let failover_s =
        |report: &RunReport| wait_s(report, &pattern!(Engine(CoordinatorElected { term: 2 })));
    check(&many_days(FaultKind::Destroy), |report| failover_s(report) < 5.0);
    check(&many_days(FaultKind::Pause), |report| failover_s(report) > 6.0);
}

/// The job's tiles do not fit in memory, and all disks fail while all nodes are paused.
#[test]
fn a_job_may_fail_if_its_nodes_wake_to_find_every_disk_failed() {
    let paused = fault(FaultTarget::All, FaultKind::Pause, (FaultPhase::Reading, 0), 2);
    let mut failed = fault(FaultTarget::All, FaultKind::FailDisk, (FaultPhase::Reading, 0), 1);
    failed.trigger.delay = Duration::from_millis(1500);
    let one_tile = Workload { tile: (24, 36), ..long() };
    let woken = Scenario { nodes: 2, ..scenario(one_tile, &[paused, failed]) };
    check_when(&woken, |report| report.has(&job_error("scratch disks have failed")), |_| true);
}

#[test]
fn failed_disks_are_blamed_for_a_job_that_fails_and_for_one_that_is_refused() {
    let failed = fault(FaultTarget::All, FaultKind::FailDisk, (FaultPhase::Reading, 0), 100);
    let one_tile = Workload { tile: (24, 36), ..long() };
    check(&Scenario { nodes: 1, ..scenario(one_tile, &[failed]) }, |report| {
        const CAUSE: &str = "scratch disks have failed on 1 of 1 nodes";
        report.has(&job_error(CAUSE))
            && report.has(&refusal(CAUSE))
            && !report.log.contains("--memory")
    });
}

#[test]
fn a_job_fails_in_bounded_time_when_dest_is_gone() {
    let gone = scenario(p90(), &[fault(FaultTarget::All, FaultKind::DestGone, LATE_READ, 300)]);
    check(&gone, |report| wait_s(report, &pattern!(UserTold(Failed))) < 180.0);
}

#[test]
fn quantile_bounds_corrupted_on_their_way_to_a_reader() {
    let corrupted =
        fault(FaultTarget::Third, FaultKind::CorruptLinks, (FaultPhase::Reading, 0), 30);
    let workload = Workload { pattern: ValuePattern::Trend, hours: 4000, ..p90() };
    check(&scenario(workload, &[corrupted]), never_fails);
}

#[test]
fn coordinator_killed_while_it_fences_a_cancelled_job() {
    let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Closing, 1), 60);
    check(&cancelling(300, scenario(p90(), &[killed])), never_fails);
}

#[test]
fn coordinator_killed_while_it_fences_a_failed_job() {
    let corrupt = Workload { chunk_fault: Some(ChunkFault::Panics), ..p90() };
    let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Closing, 1), 60);
    check(&scenario(corrupt, &[killed]), |report| !never_fails(report));
}

#[test]
fn a_job_whose_dest_was_wiped_is_not_joined() {
    let mut wiped = Scenario { work_ms: 200, ..scenario(p90(), &[]) };
    let after = Duration::from_secs(1);
    wiped.users[0].interruption =
        Some(Interruption { workload: 0, after, cancel: false, wipe: true });
    check(&wiped, never_fails);
}

#[test]
fn every_node_paused_while_a_job_closes() {
    let paused = fault(FaultTarget::All, FaultKind::Pause, (FaultPhase::Closing, 0), 60);
    check(&scenario(p90(), &[paused]), never_fails);
}

#[test]
fn a_node_that_cannot_work_is_not_given_the_same_sub_shuffle_again() {
    let days = Workload { hours: 240, by: Some(Period::Day), ..p90() };
    let blocked =
        fault(FaultTarget::Member, FaultKind::BlockInbound, (FaultPhase::Claiming, 0), 200);
    check(&Scenario { nodes: 2, work_ms: 200, ..scenario(days, &[blocked]) }, never_fails);
}

/// A chunk is rewritten and restored while a job reads. Its version is then the same before and after,
/// so only the readers' receipts show the change.
#[test]
fn two_versions_of_a_chunk_are_never_committed_together() {
    let draw = |seed| {
        // Less than 100 ms may lie between the chunk's read and the leader's last look.
        let after_ms = if seed < 40 { 100 * seed } else { 20 * (seed - 40) };
        let after = Duration::from_millis(1000 + after_ms);
        let chunk_fault = Some(ChunkFault::Restored(after, Duration::from_millis(500)));
        let workload = Workload { chunk_fault, grid: (6, 6), ..rechunk() };
        let input_store = InputStore::SaturatedObjects;
        Scenario { seed, input_store, ..scenario(Workload { hours: 200, ..workload }, &[]) }
    };
    let changed = pattern!(Engine(JobEnded { error: Some(it), .. }) if it.contains("changed"));
    let unsealed =
        pattern!(Engine(JobEnded { error: Some(it), .. }) if it.contains("was not committed"));
    let sweep = sweep(0..290, draw, &[changed, unsealed]);
    assert!(sweep.violations.is_empty() && sweep.coverage.values().all(|&runs| runs > 0));
}
