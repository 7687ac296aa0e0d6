//! Graceful restarts, and clusters in which only one node is large enough.

use super::*;

/// Twenty graceful restarts in the middle of reads.
/// Their checkpoints are lost, or the job would end before the last of them.
fn restarting(target: FaultTarget, mut scenario: Scenario) -> Scenario {
    let loss = fault(FaultTarget::All, FaultKind::LoseCheckpoints, (FaultPhase::Opening, 0), 120);
    scenario.faults.push(loss);
    Scenario {
        sequential_faults: vec![
            fault(target, FaultKind::Terminate, (FaultPhase::Reading, 1), 1);
            20
        ],
        ..scenario
    }
}

/// Three nodes that are too small for the job, and one that is large enough.
fn one_large_node(faults: &[Fault]) -> Scenario {
    let small = Capacity { memory_bytes: 12 * MIB + 100 * KIB, scratch_bytes: 0, threads: 1 };
    Scenario { nodes: 4, other_sizes: vec![small; 3], ..scenario(p90(), faults) }
}

/// The large node is lost after 5 s, and the user submits a second later.
fn large_node_away(kind: FaultKind, duration_s: u64) -> Scenario {
    let mut away = fault(FaultTarget::Largest, kind, (FaultPhase::Leasing, 0), duration_s);
    away.trigger.delay = Duration::from_secs(5);
    let mut scenario = one_large_node(&[away]);
    scenario.users[0].start = Duration::from_secs(6);
    scenario
}

fn is_refused(report: &RunReport) -> bool {
    report.has(&pattern!(JobRefused { .. }))
}

/// Every run is also checked for charges to a job or an input that no crash explains.
#[test]
fn graceful_restarts_fail_no_job() {
    for target in
        [FaultTarget::Coordinator, FaultTarget::Leader, FaultTarget::Actor, FaultTarget::All]
    {
        let three_nodes = Scenario { nodes: 3, work_ms: 80, ..scenario(long(), &[]) };
        check(&restarting(target, three_nodes), never_fails);
    }
    check(&restarting(FaultTarget::Largest, one_large_node(&[])), never_fails);
}

/// Two crashes make readers decode in child processes. Restarts then interrupt those.
#[test]
fn a_graceful_restart_blames_no_input_that_a_child_decodes() {
    let mut restarted = restarting(FaultTarget::Largest, one_large_node(&[]));
    restarted.sequential_faults[..2].iter_mut().for_each(|fault| fault.kind = FaultKind::Kill);
    check(&restarted, |report| {
        never_fails(report) && report.has(&pattern!(Engine(DecodingInChild { .. })))
    });
}

#[test]
fn a_job_waits_for_the_only_large_node() {
    for (kind, duration_s) in
        [(FaultKind::Terminate, 3), (FaultKind::Kill, 60), (FaultKind::Pause, 100)]
    {
        check(&large_node_away(kind, duration_s), |report| {
            never_fails(report) && !is_refused(report)
        });
    }
}

/// The coordinator accepts the job, and is lost before its lease has recorded the large node.
#[test]
fn a_job_waits_for_a_large_node_that_only_an_earlier_coordinator_knew() {
    let kills =
        [(FaultTarget::Largest, 80), (FaultTarget::Coordinator, 90)].map(|(target, duration_s)| {
            fault(target, FaultKind::Kill, (FaultPhase::Opening, 0), duration_s)
        });
    let mut scenario = one_large_node(&kills);
    scenario.users[0].start = Duration::ZERO;
    check(&scenario, never_fails);
}

/// Both large nodes coordinate in turn, and each is killed before it has renewed its lease.
#[test]
fn a_job_is_accepted_for_a_large_node_that_coordinated_only_for_a_moment() {
    let report = run(&Scenario::draw(12_004_961));
    assert_eq!(report.violation, None);
    assert!(report.count(&pattern!(FaultInjected { kind: FaultKind::Kill, .. })) >= 3);
    assert!(!is_refused(&report));
}

/// Coordinators leave in turn, and new nodes report to a successor before a member of the gang does.
#[test]
fn a_node_that_has_just_joined_does_not_stand_in_for_a_gang_member() {
    for seed in [12_114_118, 12_713_451] {
        assert_eq!(run(&Scenario::draw(seed)).violation, None);
        // Leaving nodes finish their batches, so only a slower job lasts through several coordinators.
        let report = run(&Scenario { work_ms: 40, ..Scenario::draw(seed) });
        assert_eq!(report.violation, None);
        assert!(report.count(&pattern!(Engine(CoordinatorElected { .. }))) >= 3);
    }
}

/// The store fails so often that the large nodes take seconds to find the first coordinator.
#[test]
fn a_failing_store_makes_no_small_coordinator_refuse_a_job() {
    let report = run(&Scenario::draw_with_formulas(12_219_159));
    assert_eq!(report.violation, None);
    assert!(
        report.has(&pattern!(FaultInjected { kind: FaultKind::FlakyStore, .. }))
            && !is_refused(&report)
    );
}

/// The small node coordinates first, never hears of the large one, and loses the store just before
/// it would refuse the job. When it has the store again, the large node has taken over.
#[test]
fn a_coordinator_that_has_been_replaced_refuses_no_job_for_its_size() {
    let apart = fault(FaultTarget::Actor, FaultKind::Partition, (FaultPhase::Leasing, 0), 20);
    let mut cut_off =
        fault(FaultTarget::Coordinator, FaultKind::NoStore, (FaultPhase::Leasing, 0), 10);
    cut_off.trigger.delay = Duration::from_millis(900);
    let mut two_nodes = Scenario { nodes: 2, ..one_large_node(&[apart, cut_off]) };
    two_nodes.other_sizes.truncate(1);
    two_nodes.users[0].start = Duration::from_millis(100);
    let is_met = |report: &RunReport| {
        report.has(&pattern!(FaultInjected { kind: FaultKind::NoStore, pids, .. } if *pids == [1]))
            && wait_s(report, &pattern!(Engine(CoordinatorElected { term: 2 }))) < 10.0
    };
    let runs = (0..24).into_par_iter().map(|seed| run(&Scenario { seed, ..two_nodes.clone() }));
    let runs: Vec<_> = runs.filter(is_met).collect();
    assert_eq!(runs.iter().find_map(|report| report.violation.as_ref()), None);
    assert!(!runs.is_empty() && !runs.iter().any(is_refused));
}

/// Nobody can connect to a third of the nodes, which stay idle and are so chosen as leaders in turn.
#[test]
fn many_unreachable_leaders_fail_no_job() {
    let blocked =
        fault(FaultTarget::Third, FaultKind::BlockInbound, (FaultPhase::Claiming, 0), 200);
    let workload = Workload { hours: 200, ..rechunk() };
    let blocked = Scenario { nodes: 6, ..scenario(workload, &[blocked; 3]) };
    let gave_up = pattern!(Engine(LeaderFailed { .. }));
    let draw = |seed| Scenario { seed, ..blocked.clone() };
    let runs: Vec<_> = (0..40).into_par_iter().map(|seed| run(&draw(seed))).collect();
    assert_eq!(runs.iter().find_map(|run| run.violation.as_ref()), None);
    assert!(runs.iter().all(never_fails) && runs.iter().any(|run| run.count(&gave_up) >= 4));
}

#[test]
fn a_job_fails_in_bounded_time_if_the_only_large_node_stays_away_and_is_then_refused() {
    check(&large_node_away(FaultKind::Kill, 200), |report| {
        wait_s(report, &job_error("no node that is left")) < 180.0 && is_refused(report)
    });
}

/// A regression test: six crashes that fell into one long batch of a mean failed the job, and its
/// error named healthy chunks.
#[test]
fn crashes_that_fall_into_one_long_batch_blame_no_input() {
    let mean = Workload { hours: 2000, ..Workload::of(Some(Reduction::of("mean"))) };
    let kill = fault(FaultTarget::Largest, FaultKind::Kill, (FaultPhase::Reading, 3), 1);
    let flapping = Scenario {
        workloads: vec![mean],
        sequential_faults: vec![kill; 11],
        ..one_large_node(&[])
    };
    check(&flapping, |report| {
        report.count(&pattern!(Engine(DecodingInChild { inputs: 1.. }))) >= 6 && never_fails(report)
    });
}

/// A killed reader cannot report the batches that it still has, so those must be a small part here.
#[test]
fn a_job_reports_the_reads_of_the_nodes_that_it_has_lost() {
    for target in [FaultTarget::Leader, FaultTarget::Coordinator, FaultTarget::All] {
        let kill = fault(target, FaultKind::Kill, (FaultPhase::Reading, 90), 5);
        let lost = scenario(Workload { hours: 8000, ..rechunk() }, &[kill]);
        // A repair reads only some rows of a chunk that is not compressed.
        check(
            &Scenario { work_ms: 300, input_store: InputStore::CompressedObjects, ..lost },
            |report| {
                let reported = report.events.iter().find_map(|(_, event)| match event {
                    Engine(JobEnded { bytes_read, .. }) => Some(*bytes_read),
                    _ => None,
                });
                let (rows, columns) = rechunk().grid;
                let reported = reported.unwrap_or_default() / (4 * rows * columns);
                reported <= report.reads && 100 * reported >= 85 * report.reads
            },
        );
    }
}
