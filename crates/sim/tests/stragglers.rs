//! What a node has shown of its speed in one sub-shuffle decides its share of the next ones.

use std::time::Duration;

use gridshift_sim::{
    Fault, FaultKind, FaultPhase, FaultTarget, RunReport, Scenario, Trigger, UserScript, Workload,
    run,
};
use rayon::prelude::*;

const NODES: usize = 4;
const EVEN_SHARE: u32 = 6;
const SUB_SHUFFLES: u32 = 4;

/// How many runs each test judges.
const RUNS: usize = 6;

/// For so many `seeds`, rechunks of so many `hours` one after the other, each with all the nodes.
fn runs(seeds: usize, hours: u64, faults: &[Fault]) -> Vec<RunReport> {
    let script = |n| UserScript {
        start: (1 + 20 * n) * Duration::from_secs(1),
        workload: 0,
        interruption: None,
    };
    let scenario = Scenario {
        nodes: NODES,
        work_ms: 5,
        users: (0..SUB_SHUFFLES).map(script).collect(),
        faults: faults.to_vec(),
        ..Scenario::calm(0, Workload { hours, ..Workload::of(None) })
    };
    let run = |seed| run(&Scenario { seed, ..scenario.clone() });
    let reports: Vec<_> = (0..seeds as u64).into_par_iter().map(run).collect();
    for report in &reports {
        assert_eq!(report.violation, None);
    }
    reports
}

/// What follows `words`, in each line that has them.
fn said_after<'a>(report: &'a RunReport, words: &str) -> Vec<&'a str> {
    report.log.lines().filter_map(|line| Some(line.split_once(words)?.1)).collect()
}

/// How many shards the node with this `pid` was dealt each time.
fn shares(report: &RunReport, pid: &str) -> Vec<u32> {
    let shares = said_after(report, &format!("a tenure begins owner=p{pid} shards="));
    shares.iter().map(|share| share.parse().expect("a count ends the line")).collect()
}

#[test]
fn a_slow_member_is_dealt_fewer_shards() {
    let when = Trigger { phase: FaultPhase::Claiming, skip: 0, delay: Duration::ZERO };
    let slow = Fault {
        when,
        target: FaultTarget::Member,
        kind: FaultKind::Slow,
        duration: Duration::from_secs(100),
    };
    // Now and then the leader gives the member up, and it is dealt nothing more. That must be the
    // exception: in all other runs it is in every deal.
    let mut reports = runs(RUNS + 3, 2600, &[slow]);
    reports.retain(|report| !report.log.contains("is far slower than the others"));
    assert!(reports.len() >= RUNS, "{}", reports.len());
    for report in reports {
        let (pid, _) = said_after(&report, "Slow in Claiming pids=[")[0].split_once(']').unwrap();
        let shares = shares(&report, pid);
        let [first, _, _, last] = shares[..] else { panic!("{shares:?}\n{}", report.log) };
        assert!(first == EVEN_SHARE && last < EVEN_SHARE, "{shares:?}");
    }
}

/// Nearly all of these few batches are handed out before any is read.
#[test]
fn a_small_sub_shuffle_gives_nobody_a_bad_name() {
    for report in runs(RUNS, 2000, &[]) {
        for pid in 1..=NODES {
            assert_eq!(shares(&report, &pid.to_string()), [EVEN_SHARE; SUB_SHUFFLES as usize]);
        }
    }
}
