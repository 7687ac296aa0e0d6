//! Quantiles on nodes that have room only for what pruning should leave of their tiles.

use super::*;

/// The nodes have no disk, and together hold less than half of the year.
#[test]
fn owners_with_room_only_for_pruned_tiles_take_one_pass_unless_their_bounds_miss() {
    let without_disks = |pattern| {
        let mut scenario =
            Scenario::in_short_batches(shaped(quantile(0.5), 8760, (24, 36), (6, 6), pattern));
        (scenario.nodes, scenario.capacity.scratch_bytes) = (2, 0);
        scenario.with_spare_memory(5 << 20)
    };
    check(&without_disks(ValuePattern::Trend), |report| report.reads < 8760 * 11 / 10);
    check(&without_disks(ValuePattern::LateFall), |report| {
        report.reads > 3 * 8760 && never_fails(report)
    });
}

/// A known issue: the attempt keeps the sizes that it chose for a disk (journal 3206).
#[test]
#[should_panic(expected = "the full disk cost")]
fn a_full_disk_costs_about_as_many_reads_as_no_disk() {
    let reduce = Some(Reduction::quantile([0.1, 0.5, 0.9]));
    let workload = Workload { hours: 8000, tile: (3, 3), ..Workload::of(reduce) };
    let trigger = (FaultPhase::Opening, 0);
    let no_space = fault(FaultTarget::All, FaultKind::FillDisk, trigger, Fault::FOR_GOOD.as_secs());
    let full = Scenario { nodes: 1, ..scenario(workload, &[no_space]) }.with_spare_memory(8 * MIB);
    let capacity = Capacity { scratch_bytes: 0, ..full.capacity };
    let none = run(&Scenario { faults: Vec::new(), capacity, ..full.clone() });
    let full = run(&full);
    assert_eq!((full.violation, none.violation), (None, None));
    assert!(full.reads <= 3 * none.reads, "the full disk cost {} reads", full.reads);
}

/// With bounds, the links carry about a seventh as much.
#[test]
fn readers_leave_out_what_the_bounds_of_a_quantile_exclude() {
    let year = Workload { hours: 8760, ..p90() };
    let bounded = Scenario { nodes: 3, ..Scenario::in_short_batches(year) };
    let mut unbounded = bounded.clone();
    unbounded.tuning.min_inputs_for_feedback = 1_000_000;
    let all_bytes = run(&unbounded).carried_bytes;
    check(&bounded, |report| report.carried_bytes < all_bytes / 4);
}
