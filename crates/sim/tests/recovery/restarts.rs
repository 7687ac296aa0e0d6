//! Graceful restarts, and clusters in which only one node is large enough.

use super::*;

/// Twenty graceful restarts in the middle of reads: more than a retry budget allows crashes.
fn restarting(whom: Whom, scenario: Scenario) -> Scenario {
    Scenario { series: vec![fault(whom, Harm::Terminate, (Phase::Reading, 1), 1); 20], ..scenario }
}

/// Three nodes that are too small for the job, and one that is large enough.
fn one_large_node(faults: &[Fault]) -> Scenario {
    let small = Capacity { memory_bytes: 12 * MIB + 100 * KIB, scratch_bytes: 0, threads: 1 };
    Scenario { nodes: 4, other_sizes: vec![small; 3], ..scenario(p90(), faults) }
}

/// The large node goes after 5 s, and the user comes a second later.
fn large_node_away(harm: Harm, lasting_s: u64) -> Scenario {
    let mut away = fault(Whom::Largest, harm, (Phase::Leasing, 0), lasting_s);
    away.when.delay = Duration::from_secs(5);
    let mut scenario = one_large_node(&[away]);
    scenario.errands[0].start = Duration::from_secs(6);
    scenario
}

fn is_refused(report: &Report) -> bool {
    report.log.contains("a job is refused")
}

/// Every run is also checked for charges to a retry budget or an input that no crash explains.
#[test]
fn graceful_restarts_fail_no_job() {
    for whom in [Whom::Coordinator, Whom::Leader, Whom::Actor, Whom::All] {
        let three_nodes = Scenario { nodes: 3, work_ms: 80, ..scenario(long(), &[]) };
        check(&restarting(whom, three_nodes), commits_at_once);
    }
    check(&restarting(Whom::Largest, one_large_node(&[])), commits_at_once);
}

/// A crash turns the markers on. Restarts then interrupt reads that have markers.
#[test]
fn a_graceful_restart_leaves_no_crash_marker() {
    let mut restarted = restarting(Whom::Largest, one_large_node(&[]));
    restarted.series[..2].iter_mut().for_each(|fault| fault.harm = Harm::Kill);
    check(&restarted, |report| {
        commits_at_once(report)
            && report.log.contains("crash markers are read")
            && !report.log.contains("crash markers are read most=")
    });
}

#[test]
fn a_job_waits_for_the_only_large_node() {
    for (harm, lasting_s) in [(Harm::Terminate, 3), (Harm::Kill, 60), (Harm::Pause, 100)] {
        check(&large_node_away(harm, lasting_s), |it| commits_at_once(it) && !is_refused(it));
    }
}

#[test]
fn a_job_fails_in_bounded_time_if_the_only_large_node_stays_away_and_is_then_refused() {
    check(&large_node_away(Harm::Kill, 200), |report| {
        wait_s(report, "no node that is left") < 180.0 && is_refused(report)
    });
}
