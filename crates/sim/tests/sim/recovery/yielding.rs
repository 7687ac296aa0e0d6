//! A job that yields to another must not wait for what only its own end can bring about.

use gridshift_sim::InputStore;

use super::*;

/// A long rechunk holds nearly all of a node's memory, and needs it until it ends. A copy from the
/// result cache then arrives, goes first, and needs more than the rechunk can give back. A
/// regression test: each used to wait for the other for ever (journal 068).
#[test]
fn a_long_job_goes_on_if_it_cannot_free_enough_memory_for_a_copy() {
    let cached = Workload { hours: 300, tile: (24, 36), ..reused(rechunk()) };
    let users = [(1000, 0), (20_000, 1), (23_000, 0)];
    let one_node = slow_cluster((1, 0, 0), (1, 5), &[cached, long()], &users);
    let scenario = Scenario { input_store: InputStore::CompressedObjects, work_ms: 40, ..one_node };
    let has_yielded = |report: &RunReport| report.has(&pattern!(Engine(BatchPreempted { .. })));
    check(&scenario.with_spare_memory(0), |report| {
        has_yielded(report) && report.count(&pattern!(UserTold(Committed))) == 3
    });
}
