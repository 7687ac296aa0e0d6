//! A bucket's DEST that is used again after copies into it have lost their answers (journal 748).

use super::*;

/// The user removes DEST at some moment around the first copies, which lose some of their answers.
#[test]
fn a_dest_whose_copies_have_lost_their_answers_takes_a_new_result() {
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
    let sweep = sweep(0..300, draw, &[pattern!(DestWiped { .. }), pattern!(ReplyLost { .. })]);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:?}", sweep.coverage);
}

/// The coordinator is killed too, so that a lease and a job's record are written among the conflicts.
#[test]
fn conflicting_writes_fail_no_job() {
    let conflicts =
        fault(FaultTarget::Actor, FaultKind::ConflictingWrites, (FaultPhase::Recording, 0), 600);
    let kill = fault(FaultTarget::Coordinator, FaultKind::Kill, (FaultPhase::Committing, 0), 5);
    checked_runs(&scenario(rechunk(), &[conflicts, kill]), never_fails);
}
