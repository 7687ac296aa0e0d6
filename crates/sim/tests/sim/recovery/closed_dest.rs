//! A bucket's DEST that a lost answer has closed to new results (journal 748).

use super::*;

/// The user removes DEST at some moment around the first copies, which lose some of their answers.
#[test]
fn a_dest_that_a_lost_answer_has_closed_takes_a_result_after_a_forced_delete() {
    let draw = |seed| {
        let flaky =
            fault(FaultTarget::Actor, FaultKind::FlakyStore, (FaultPhase::Committing, 0), 5);
        let workload = Workload { hours: 24, grid: (8, 8), tile: (2, 2), ..rechunk() };
        let mut wiping = Scenario { seed, nodes: 1, store_ms: 40, ..scenario(workload, &[flaky]) };
        let after = Duration::from_millis(5 * seed);
        wiping.users[0].interruption =
            Some(Interruption { workload: 0, after, cancel: false, wipe: true });
        wiping
    };
    let sweep = sweep(0..300, draw, &[pattern!(DestReopened)]);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "no DEST was closed");
}
