//! What a fault may cost, and the bugs that seeds have found.
//!
//! A seed's meaning shifts with every change to the engine's timing, so each bug is kept as the
//! faults that bring it about. All times are simulated.

mod busy_nodes;
mod poison;
mod restarts;

use std::time::Duration;

use gridshift_cluster::JobState::{Cancelled, Committed, Failed};
use gridshift_events::{Event::*, ExclusionCause, RetryCause};
use gridshift_grid::{Op, Period};
use gridshift_plan::Codec;
use gridshift_runtime::Capacity;
use gridshift_sim::{
    ChunkFault, EventPattern, Fault, FaultKind, FaultPhase, FaultTarget, Interruption, Pattern,
    RunReport, Scenario, SimEvent::*, Trigger, UserScript, Workload, pattern, run,
};
use rayon::prelude::*;

fn p90() -> Workload {
    Workload::of(Some(Op::Quantile(vec![0.9])))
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
    let when = Trigger { phase, skip, delay: Duration::ZERO };
    Fault { when, target, kind, duration: Duration::from_secs(duration_s) }
}

const LATE_READ: (FaultPhase, u32) = (FaultPhase::Reading, 12);

fn scenario(workload: Workload, faults: &[Fault]) -> Scenario {
    Scenario { faults: faults.to_vec(), ..Scenario::calm(0, workload) }
}

/// Has the user cancel its job after so long, and then run it again.
fn cancelling(after_ms: u64, mut scenario: Scenario) -> Scenario {
    let after = Duration::from_millis(after_ms);
    scenario.users[0].interruption =
        Some(Interruption { workload: 0, after, cancel: true, wipe: false });
    scenario
}

/// Runs `scenario` under several seeds. Its faults must strike, no promise may break, and `holds`
/// must be true of each run.
fn check(scenario: &Scenario, holds: impl Fn(&RunReport) -> bool) {
    checked_runs(scenario, holds);
}

/// The same, and what the scenario is about must have `occurred` in at least one run.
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
    let runs = (0..6).into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() }));
    let runs: Vec<_> = runs.collect();
    for (seed, report) in runs.iter().enumerate() {
        let struck = report.count(&pattern!(FaultInjected { .. }))
            == scenario.faults.len() + scenario.series.len();
        let RunReport { violation, log, reads, carried_bytes, .. } = report;
        assert!(
            violation.is_none() && struck && holds(report),
            "seed {seed} of {scenario:?}\n{log}\n{violation:?}, {reads} reads, {carried_bytes} bytes"
        );
    }
    runs
}

/// So many one-thread nodes with this scratch and spare memory, on which work takes long. Each of
/// `starts` is a user: after how many milliseconds they submit which of the `workloads`.
fn slow_cluster(
    (nodes, scratch_bytes, spare_bytes): (usize, u64, u64),
    (wire_ms, store_ms): (u64, u64),
    workloads: &[Workload],
    starts: &[(u64, usize)],
) -> Scenario {
    let script = |&(start_ms, workload)| UserScript {
        start: Duration::from_millis(start_ms),
        workload,
        interruption: None,
    };
    let calm = Scenario::calm(0, workloads[0].clone());
    Scenario {
        nodes,
        capacity: Capacity { scratch_bytes, ..calm.capacity },
        work_ms: 200,
        wire_ms,
        store_ms,
        workloads: workloads.to_vec(),
        users: starts.iter().map(script).collect(),
        ..calm
    }
    .with_spare_memory(spare_bytes)
}

/// `workload` on other data: so many `hours` of a `grid` with this `pattern`, cut into such `tile`s.
fn shaped(
    workload: Workload,
    hours: u64,
    grid: (u64, u64),
    tile: (u64, u64),
    pattern: Pattern,
) -> Workload {
    Workload { hours, grid, tile, pattern, ..workload }
}

fn quantile(q: f64) -> Workload {
    Workload::of(Some(Op::Quantile(vec![q])))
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

fn commits_at_once(report: &RunReport) -> bool {
    !report.has(&pattern!(UserTold(Failed)))
}

#[test]
fn a_lost_coordinator_is_succeeded_within_ten_seconds() {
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
fn nobody_waits_for_a_lost_or_deaf_owner_or_leader() {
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
fn only_lost_work_is_redone() {
    let calm = run(&scenario(rechunk(), &[]));
    assert_eq!(calm.reads, rechunk().hours);
    // By the time of staging, starting over would nearly double what is sent.
    for when in [LATE_READ, (FaultPhase::Staging, 0)] {
        for target in [FaultTarget::Member, FaultTarget::Leader, FaultTarget::Coordinator] {
            let lost = scenario(rechunk(), &[fault(target, FaultKind::Kill, when, 60)]);
            check(&lost, |RunReport { reads, carried_bytes, .. }| {
                *reads <= 2 * calm.reads && *carried_bytes < calm.carried_bytes * 13 / 10
            });
        }
    }
}

/// Enough batches that the job outlasts the leader's doubts.
fn long() -> Workload {
    Workload { hours: 8000, ..rechunk() }
}

#[test]
fn a_ten_times_slower_owner_has_its_work_moved() {
    let slow = fault(FaultTarget::Member, FaultKind::Slow, (FaultPhase::Reading, 0), 100);
    let slow = Scenario { work_ms: 80, ..scenario(long(), &[slow]) };
    check(&slow, |report| {
        report.count(&pattern!(Engine(MemberExcluded { cause: ExclusionCause::Straggler, .. })))
            == 1
    });
}

#[test]
fn owners_that_are_merely_busy_keep_theirs() {
    let busy = scenario(
        rechunk(),
        &[fault(FaultTarget::All, FaultKind::Slow, (FaultPhase::Claiming, 0), 400)],
    );
    check(&Scenario { work_ms: 200, ..busy }, |report| {
        report.reads == rechunk().hours && !report.has(&pattern!(Engine(MemberExcluded { .. })))
    });
}

#[test]
fn nodes_that_join_are_used() {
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
            check(
                &scenario(rechunk(), &[fault(target, FaultKind::Kill, phase, 5)]),
                commits_at_once,
            );
        }
    }
}

#[test]
fn owner_killed_while_staging() {
    for reduce in [p90().reduce, Some(Op::Median), Some(Op::Mean), None] {
        let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Staging, 3), 60);
        check(&scenario(Workload::of(reduce), &[killed]), commits_at_once);
    }
}

#[test]
fn leader_wakes_to_commit_after_a_cancel() {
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

/// Sub-shuffles enough to keep three nodes full for a while.
fn many_days(kind: FaultKind) -> Scenario {
    let days = Workload { hours: 960, by: Some(Period::Day), ..p90() };
    let lost = fault(FaultTarget::Coordinator, kind, (FaultPhase::Committing, 12), 60);
    Scenario { nodes: 3, work_ms: 100, ..scenario(days, &[lost]) }
}

#[test]
fn a_successor_knows_at_once_what_is_committed() {
    for kind in [FaultKind::Kill, FaultKind::Pause] {
        check(&many_days(kind), |report| !report.has(&pattern!(ProgressRegressed)));
    }
}

#[test]
fn a_lost_machine_is_given_up_sooner_than_a_coordinator_that_may_only_be_starved() {
    let takeover_s =
        |report: &RunReport| wait_s(report, &pattern!(Engine(CoordinatorElected { term: 2 })));
    check(&many_days(FaultKind::Destroy), |report| takeover_s(report) < 5.0);
    check(&many_days(FaultKind::Pause), |report| takeover_s(report) > 6.0);
}

/// Its tiles do not fit in memory, and all disks fail while all nodes are paused.
#[test]
fn a_job_may_fail_if_its_nodes_wake_to_find_every_disk_failed() {
    let paused = fault(FaultTarget::All, FaultKind::Pause, (FaultPhase::Reading, 0), 2);
    let mut failed = fault(FaultTarget::All, FaultKind::FailDisk, (FaultPhase::Reading, 0), 1);
    failed.when.delay = Duration::from_millis(1500);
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
            && !report.has(&job_error("--memory"))
            && !report.has(&refusal("--memory"))
    });
}

#[test]
fn a_job_fails_in_bounded_time_when_dest_is_gone() {
    let gone = scenario(p90(), &[fault(FaultTarget::All, FaultKind::DestGone, LATE_READ, 300)]);
    check(&gone, |report| wait_s(report, &pattern!(UserTold(Failed))) < 180.0);
}

#[test]
fn cut_offs_damaged_on_their_way_to_a_reader() {
    let garbled = fault(FaultTarget::Third, FaultKind::CorruptLinks, (FaultPhase::Reading, 0), 30);
    let workload = Workload { pattern: Pattern::Trend, hours: 4000, ..p90() };
    check(&scenario(workload, &[garbled]), commits_at_once);
}

#[test]
fn coordinator_killed_while_it_fences_a_cancelled_job() {
    let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Closing, 1), 60);
    check(&cancelling(300, scenario(p90(), &[killed])), commits_at_once);
}

#[test]
fn coordinator_killed_while_it_fences_a_failed_job() {
    let rewritten =
        Workload { chunk_fault: Some(ChunkFault::Rewritten(Duration::from_millis(1500))), ..p90() };
    let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Closing, 1), 60);
    check(&scenario(rewritten, &[killed]), |report| !commits_at_once(report));
}

#[test]
fn a_doomed_job_is_not_joined() {
    let mut wiped = Scenario { work_ms: 200, ..scenario(p90(), &[]) };
    let after = Duration::from_secs(1);
    wiped.users[0].interruption =
        Some(Interruption { workload: 0, after, cancel: false, wipe: true });
    check(&wiped, commits_at_once);
}

#[test]
fn every_node_paused_while_a_job_closes() {
    let paused = fault(FaultTarget::All, FaultKind::Pause, (FaultPhase::Closing, 0), 60);
    check(&scenario(p90(), &[paused]), commits_at_once);
}

#[test]
fn a_node_that_cannot_work_is_not_given_the_same_sub_shuffle_again() {
    let days = Workload { hours: 240, by: Some(Period::Day), ..p90() };
    let walled =
        fault(FaultTarget::Member, FaultKind::BlockInbound, (FaultPhase::Claiming, 0), 200);
    check(&Scenario { nodes: 2, work_ms: 200, ..scenario(days, &[walled]) }, commits_at_once);
}
