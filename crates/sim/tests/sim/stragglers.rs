//! A slow node gives up its shards, and gets fewer in the next sub-shuffles. A healthy one does not.

use std::time::Duration;

use gridshift_events::Event::{MemberExcluded, OwnerAssigned, ShardsAssigned};
use gridshift_reduce::Reduction;
use gridshift_sim::{
    Fault, FaultKind, FaultPhase, FaultTarget, RunReport, Scenario,
    SimEvent::{Engine, FaultInjected},
    Trigger, UserScript, Workload, pattern, run,
};
use rayon::prelude::*;

const NODES: usize = 4;
const EVEN_SHARE: u32 = 6;
const SUB_SHUFFLES: u32 = 4;

fn rechunk(hours: u64) -> Workload {
    Workload { hours, ..Workload::of(None) }
}

/// For each of 60 seeds, consecutive jobs of `workload`, each of which uses all the nodes.
fn runs(workload: Workload, work_ms: u64, faults: &[Fault]) -> Vec<RunReport> {
    let script = |n| UserScript {
        start: (1 + 20 * n) * Duration::from_secs(1),
        workload: 0,
        interruption: None,
    };
    let scenario = Scenario {
        nodes: NODES,
        work_ms,
        users: (0..SUB_SHUFFLES).map(script).collect(),
        faults: faults.to_vec(),
        ..Scenario::fault_free(0, workload)
    };
    let run = |seed| run(&Scenario { seed, ..scenario.clone() });
    let reports: Vec<_> = (0..60).into_par_iter().map(run).collect();
    for report in &reports {
        assert_eq!(report.violation, None);
    }
    reports
}

/// The number of shards that the node with this `pid` was given, in each assignment.
fn shares(report: &RunReport, pid: u32) -> Vec<u32> {
    let (address, mut shares) = (format!("p{pid}"), Vec::new());
    for (_, event) in &report.events {
        match (event, shares.last_mut()) {
            (Engine(ShardsAssigned { .. }), _) => shares.push(0),
            (Engine(OwnerAssigned { owner, shards }), Some(share)) if *owner == address => {
                *share += *shards as u32;
            }
            _ => {}
        }
    }
    shares
}

/// The process that the run's first fault affected.
fn faulty_pid(report: &RunReport) -> u32 {
    let pid = report.events.iter().find_map(|(_, event)| match event {
        FaultInjected { pids, .. } => Some(pids[0]),
        _ => None,
    });
    pid.expect("the fault was injected")
}

fn slow_member() -> Fault {
    let trigger = Trigger { phase: FaultPhase::Claiming, skip: 0, delay: Duration::ZERO };
    Fault {
        trigger,
        target: FaultTarget::Member,
        kind: FaultKind::Slow,
        duration: Duration::from_secs(100),
    }
}

#[test]
fn a_slow_member_is_assigned_fewer_shards() {
    for (seed, report) in runs(rechunk(2600), 5, &[slow_member()]).iter().enumerate() {
        let shares = shares(report, faulty_pid(report));
        let is_fewer = |&share: &u32| share < EVEN_SHARE;
        let holds = shares.len() >= SUB_SHUFFLES as usize
            && shares[0] == EVEN_SHARE
            && shares[1..].iter().all(is_fewer);
        assert!(holds, "seed {seed}: {shares:?}\n{}", report.log);
    }
}

/// Of 24 shards, even one would take a member that is ten times slower longer than eight take the
/// others. Of 96 it should keep a few. The jobs end before the leader would exclude it.
#[test]
fn a_slow_member_keeps_a_small_share_without_being_excluded() {
    const EVEN_FINE_SHARE: u32 = 4 * EVEN_SHARE;
    let fine = Workload { tile: (3, 3), ..rechunk(2600) };
    for (seed, report) in runs(fine, 2, &[slow_member()]).iter().enumerate() {
        let shares = shares(report, faulty_pid(report));
        let holds = !report.has(&pattern!(Engine(MemberExcluded { .. })))
            && matches!(shares[..], [EVEN_FINE_SHARE, _, _, 1..EVEN_FINE_SHARE]);
        assert!(holds, "seed {seed}: {shares:?}\n{}", report.log);
    }
}

#[test]
fn a_small_sub_shuffle_makes_no_member_look_slow() {
    for report in runs(rechunk(2000), 5, &[]) {
        for pid in 1..=NODES {
            assert_eq!(shares(&report, pid as u32), [EVEN_SHARE; SUB_SHUFFLES as usize]);
        }
    }
}

/// For each of three seeds, a year's 90th percentile on 24 nodes whose cores are the limit, and whose
/// readers keep logs. It suffers these `faults`.
fn wide_runs(faults: &[Fault]) -> Vec<RunReport> {
    let p90 = Workload::of(Some(Reduction::quantile([0.9])));
    let mut scenario = Scenario::in_short_batches(Workload { hours: 8760, tile: (3, 3), ..p90 });
    (scenario.nodes, scenario.work_ms) = (24, 80);
    (scenario.tuning.narrow_gang_width, scenario.tuning.member_input_bytes) = (24, 1 << 16);
    scenario.faults = faults.to_vec();
    let run = |seed| run(&Scenario { seed, ..scenario.clone() });
    let reports: Vec<_> = (0..3).into_par_iter().map(run).collect();
    for report in &reports {
        assert_eq!(report.violation, None);
        assert!(report.reads < 8760 * 105 / 100, "{} reads", report.reads);
    }
    reports
}

/// Readers do not wait for it, so the gang is not idle until it has read everything. That doubled the time.
#[test]
fn a_slow_owner_in_a_wide_gang_loses_its_shards_early() {
    let slow = Fault::after_reading_for(Duration::ZERO, FaultTarget::Member, FaultKind::Slow);
    let slow = Fault { duration: Duration::from_mins(10), ..slow };
    for (quiet, slowed) in wide_runs(&[]).iter().zip(wide_runs(&[slow])) {
        assert_eq!(quiet.reads, 8760);
        let assignments =
            |report: &RunReport| report.times_s(&pattern!(Engine(ShardsAssigned { .. })));
        assert_eq!(assignments(quiet).len(), 1);
        assert_eq!(shares(&slowed, faulty_pid(&slowed)), [4, 0]);
        let (quiet_s, slowed_s) = (quiet.waits_s()[0], slowed.waits_s()[0]);
        assert!(
            assignments(&slowed)[1] < 0.75 * quiet_s && slowed_s < 1.5 * quiet_s,
            "{slowed_s} s"
        );
    }
}

/// A node with one core received half as fast as those with four. Waiting for it would take 122 s.
#[test]
fn a_small_node_that_is_left_behind_is_not_treated_as_failed() {
    let report = run(&Scenario::draw(71_000_933));
    assert_eq!(report.violation, None);
    assert!(report.waits_s()[0] < 100.0, "{:?}", report.waits_s());
}

/// One of two owners shared its only core with another sub-shuffle of the same job.
#[test]
fn an_owner_is_not_excluded_for_the_time_that_other_attempts_take() {
    assert_eq!(run(&Scenario::draw_with_shared_source(71_500_493)).violation, None);
}

/// A known issue: without any fault, one of three equal owners is taken for a straggler (journal 2120).
#[test]
#[should_panic(expected = "cause: Straggler")]
fn a_healthy_owner_of_many_small_shards_is_not_excluded() {
    let drawn = Scenario::draw_with_concatenations(96_016_636);
    for seed in drawn.seed..drawn.seed + 8 {
        assert_eq!(run(&Scenario { seed, ..drawn.clone() }).violation, None);
    }
}
