//! Requests that are served from cached results which contain them, under faults (journal 067).
//!
//! Every run compares each manifest and each file with those of a cold run on one node.

use std::time::Duration;

use gridshift_events::Event::*;
use gridshift_grid::Period;
use gridshift_plan::Codec;
use gridshift_reduce::Reduction;
use gridshift_sim::{
    ChunkFault, EventPattern, Fault, FaultKind, FaultPhase, FaultTarget, Interruption, RunReport,
    Scenario, SimEvent::*, Trigger, UserScript, Workload, pattern, run, sweep,
};
use rayon::prelude::*;

const HOURS: u64 = 300;
/// By this time the first user's result is in the cache.
const LATER: Duration = Duration::from_secs(20);

fn whole() -> Workload {
    Workload { hours: HOURS, reuse: true, ..Workload::of(Some(Reduction::quantile([0.9]))) }
}

/// A part of [`whole`], with another codec, and so many files that three nodes copy them.
fn part() -> Workload {
    Workload {
        input_of: Some(0),
        rows: Some(1..23),
        tile: (2, 2),
        codec: Codec::Zstd(1),
        ..whole()
    }
}

/// One user runs `first`, and at the time `start` another runs `second`.
fn two_users(first: Workload, second: Workload, start: Duration) -> Scenario {
    let mut scenario = Scenario::fault_free(0, first);
    scenario.workloads.push(second);
    scenario.users.push(UserScript { start, workload: 1, interruption: None });
    scenario.with_spare_memory(1 << 20)
}

fn with_fault(target: FaultTarget, kind: FaultKind, phase: FaultPhase, skip: u32) -> Scenario {
    let trigger = Trigger { phase, skip, delay: Duration::ZERO };
    let faults = vec![Fault { trigger, target, kind, duration: Duration::from_secs(30) }];
    Scenario { faults, ..two_users(whole(), part(), LATER) }
}

fn derived() -> EventPattern {
    pattern!(Engine(CopyStarted { is_derived: true, .. }))
}

/// Runs `scenario` with four seeds. In each run all its faults must be injected, no promise may
/// break, and `holds` must be true.
fn check(scenario: &Scenario, holds: impl Fn(&RunReport) -> bool) -> Vec<RunReport> {
    let runs = (0..4).into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() }));
    let runs: Vec<_> = runs.collect();
    for (seed, report) in runs.iter().enumerate() {
        let all_injected = report.count(&pattern!(FaultInjected { .. })) == scenario.faults.len();
        let RunReport { violation, log, reads, .. } = report;
        assert!(
            violation.is_none() && all_injected && holds(report),
            "seed {seed} of {scenario:?}\n{log}\n{violation:?}, {reads} reads"
        );
    }
    runs
}

#[test]
fn a_contained_request_reads_nothing_and_is_copied_by_several_nodes() {
    check(&two_users(whole(), part(), LATER), |report| {
        report.reads == HOURS
            && report.has(&pattern!(Engine(CopyStarted { is_derived: true, nodes: 3, .. })))
            && !report.has(&pattern!(Engine(CopyReassigned { .. })))
    });
}

#[test]
fn an_identical_request_is_copied_by_several_nodes_too() {
    let first = Workload { input_of: None, ..part() };
    check(&two_users(first, part(), LATER), |report| {
        report.reads == HOURS
            && report.has(&pattern!(Engine(CopyStarted { is_derived: false, nodes: 3, .. })))
    });
}

#[test]
fn only_whole_periods_are_reused() {
    let days = |workload| Workload { by: Some(Period::Day), ..workload };
    let shorter = Workload { hours: 10 * 24 + 5, tile: (5, 7), ..days(part()) };
    check(&two_users(days(whole()), shorter, LATER), |report| {
        report.reads == HOURS + 5 && report.count(&derived()) == 10
    });
}

#[test]
fn a_request_waits_for_a_running_result_that_will_contain_it() {
    let mut scenario = two_users(whole(), part(), Duration::from_millis(1500));
    scenario.work_ms = 200;
    check(&scenario, |report| report.reads == HOURS && report.has(&derived()));

    // If the first job is cancelled, the second does not depend on it.
    let after = Duration::from_secs(1);
    scenario.users[0].interruption =
        Some(Interruption { workload: 0, after, cancel: true, wipe: false });
    check(&scenario, |report| report.has(&pattern!(CancelRequested)));
}

#[test]
fn a_stale_result_is_not_used() {
    let chunk_fault = Some(ChunkFault::Rewritten(LATER / 2));
    let [first, second] = [whole(), part()].map(|workload| Workload { chunk_fault, ..workload });
    check(&two_users(first, second, LATER), |report| {
        report.has(&pattern!(Engine(CachedResultRejected { .. }))) && !report.has(&derived())
    });
}

#[test]
fn a_damaged_result_costs_only_time() {
    let scenario = with_fault(FaultTarget::All, FaultKind::DamageCache, FaultPhase::Copying, 0);
    check(&scenario, |report| {
        report.has(&pattern!(Engine(CachedResultRejected { .. })))
            && !report.has(&pattern!(Engine(RetryCharged { .. })))
    });
}

/// With few files, a flipped bit is often the only damage, so nothing but a checksum can find it.
#[test]
fn a_flipped_bit_in_a_small_result_is_found() {
    let one_tile = |workload| Workload { hours: 24, tile: (24, 36), ..workload };
    let mut scenario = with_fault(FaultTarget::All, FaultKind::DamageCache, FaultPhase::Closing, 0);
    (scenario.nodes, scenario.workloads) = (1, vec![one_tile(whole()), one_tile(part())]);
    let rejected = pattern!(Engine(CachedResultRejected { .. }));
    let sweep = sweep(0..200, |seed| Scenario { seed, ..scenario.clone() }, &[rejected]);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 20), "{:#?}", sweep.coverage);
}

#[test]
fn nodes_that_are_lost_while_copying_cost_no_input() {
    use FaultKind::{Destroy, Isolate, Kill, Pause, Terminate};
    use FaultTarget::{Actor, Coordinator, Leader};
    let mut reassigned = 0;
    for kind in [Kill, Destroy, Terminate, Pause, Isolate] {
        for target in [Actor, Leader, Coordinator] {
            let scenario = with_fault(target, kind, FaultPhase::Copying, 30);
            let runs = check(&scenario, |report| report.reads == HOURS);
            let event = pattern!(Engine(CopyReassigned { .. }));
            reassigned += runs.iter().filter(|report| report.has(&event)).count();
        }
    }
    assert!(reassigned > 0, "no batch was ever given to another node");
}

#[test]
fn a_new_coordinator_knows_what_the_cached_results_contain() {
    let mut scenario = with_fault(FaultTarget::All, FaultKind::Kill, FaultPhase::Closing, 0);
    scenario.faults[0].trigger.delay = Duration::from_secs(2);
    scenario.faults[0].duration = Duration::from_secs(1);
    check(&scenario, |report| report.reads == HOURS && report.has(&derived()));
}

#[test]
fn random_faults_keep_every_promise() {
    let draw = |seed: u64| {
        let mut scenario =
            two_users(whole(), part(), Duration::from_millis(1000 + seed % 7 * 1500));
        let random = Scenario::draw(seed);
        (scenario.seed, scenario.nodes, scenario.faults) = (seed, random.nodes, random.faults);
        for (at, fault) in scenario.faults.iter_mut().enumerate() {
            if at % 2 == 0 {
                (fault.trigger.phase, fault.trigger.skip) = (FaultPhase::Copying, seed as u32 % 60);
            }
            if at == 0 && seed.is_multiple_of(5) {
                fault.kind = FaultKind::DamageCache;
            }
        }
        scenario
    };
    let patterns = [
        derived(),
        pattern!(Engine(CopyReassigned { .. })),
        pattern!(Engine(CachedResultRejected { .. })),
    ];
    let sweep = sweep(0..150, draw, &patterns);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

/// A regression test: one read that timed out made the coordinator discard the cached result.
#[test]
fn a_store_that_stalls_during_a_copy_costs_no_cached_result() {
    let repeat = Workload { input_of: Some(0), ..whole() };
    for (second, stall_s) in [(repeat.clone(), 10), (part(), 10), (repeat, 45)] {
        let mut scenario = two_users(whole(), second, LATER);
        let trigger = Trigger { phase: FaultPhase::Copying, skip: 0, delay: Duration::ZERO };
        let (target, kind) = (FaultTarget::Actor, FaultKind::NoStore);
        scenario.faults.push(Fault {
            trigger,
            target,
            kind,
            duration: Duration::from_secs(stall_s),
        });
        check(&scenario, |report| {
            report.reads == HOURS && !report.has(&pattern!(Engine(CachedResultRejected { .. })))
        });
    }
}
