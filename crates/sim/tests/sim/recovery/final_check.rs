//! A source that falls silent just before a complete job looks at it once more.

use super::*;

fn silent_at_the_end(target: FaultTarget) -> Scenario {
    let for_good = Fault::FOR_GOOD.as_secs();
    let silent = fault(target, FaultKind::SilentSource, (FaultPhase::Closing, 0), for_good);
    let two_days = Workload { hours: 48, by: Some(Period::Day), ..p90() };
    Scenario { nodes: 3, ..scenario(two_days, &[silent]) }
}

#[test]
fn another_node_makes_the_final_check_if_the_coordinator_gets_no_answer() {
    check(&silent_at_the_end(FaultTarget::Coordinator), |report| {
        never_fails(report) && wait_s(report, &pattern!(UserTold(Committed))) < 60.0
    });
}

#[test]
fn a_complete_job_outlasts_a_short_outage_of_its_source() {
    for (kind, seconds) in [(FaultKind::SilentSource, 90), (FaultKind::StoreGone, 20)] {
        let outage = fault(FaultTarget::All, kind, (FaultPhase::Closing, 0), seconds);
        check(
            &Scenario { faults: vec![outage], ..silent_at_the_end(FaultTarget::All) },
            never_fails,
        );
    }
}
