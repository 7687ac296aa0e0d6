//! Faults in a request with several branches, whose batches send a block for every round.

use super::*;

/// A p90, a median and a mean, on nodes with memory to aggregate, but not to read a batch at once.
fn three_branches(workload: Workload, faults: &[Fault]) -> Scenario {
    let more_reductions = vec![Reduction::of("median"), Reduction::of("mean")];
    let workload = Workload { hours: 8000, tile: (12, 12), more_reductions, ..workload };
    Scenario { nodes: 3, ..scenario(workload, faults) }.with_spare_memory(4 << 20)
}

fn uses_every_branch(report: &RunReport) -> bool {
    report.has(&pattern!(Engine(LeaderStarted {
        aggregates_partially: true,
        uses_feedback: true,
        blocks_per_batch: 3..,
        ..
    }))) && never_fails(report)
}

#[test]
fn a_member_killed_while_reading_or_staging() {
    for phase in [(FaultPhase::Reading, 30), (FaultPhase::Staging, 3)] {
        let killed = fault(FaultTarget::Actor, FaultKind::Kill, phase, 60);
        check(&three_branches(p90(), &[killed]), uses_every_branch);
    }
}

#[test]
fn shards_whose_bounds_miss_are_sent_again() {
    let missed =
        pattern!(Engine(ShardLost { cause: gridshift_events::ShardLossCause::FeedbackFailed, .. }));
    let scenario = three_branches(Workload { pattern: ValuePattern::Adversarial, ..p90() }, &[]);
    check(&scenario, |report| uses_every_branch(report) && report.has(&missed));
}
