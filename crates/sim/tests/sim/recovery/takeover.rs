//! A coordinator that is replaced while it accepts a job.

use gridshift_events::Event::CoordinatorElected;
use gridshift_sim::{
    FaultKind::Pause, FaultPhase::Claiming, FaultTarget, InputStore, Scenario, SimEvent::Engine,
    Workload, pattern, sweep,
};

use super::{fault, rechunk, scenario};

/// The coordinator is paused just after it has claimed DEST. The only other node is paused too,
/// until the user has given up that submission. That node then accepts a second one, whose job is
/// still reading when the first coordinator resumes and takes a generation.
#[test]
fn a_coordinator_that_was_paused_in_a_claim_does_not_fence_off_its_successors_job() {
    let draw = |seed| {
        let pauses = [(FaultTarget::Coordinator, 95), (FaultTarget::Member, 80)]
            .map(|(target, duration_s)| fault(target, Pause, (Claiming, 1), duration_s));
        let workload = Workload { hours: 600, grid: (2, 2), tile: (2, 2), ..rechunk() };
        let input_store = InputStore::SaturatedObjects;
        Scenario { seed, nodes: 2, input_store, ..scenario(workload, &pauses) }
    };
    // The first coordinator's claim overtakes its own stepping down in about one run of seven.
    let sweep = sweep(0..100, draw, &[pattern!(Engine(CoordinatorElected { term: 2 }))]);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs == 100), "{:?}", sweep.coverage);
}
