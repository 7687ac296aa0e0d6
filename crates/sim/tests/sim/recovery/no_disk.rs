//! Nodes without a scratch disk, whose memory holds both their shards and their logs.

use super::{
    replay::{HOURS, READ_TIME, losing_an_owner},
    *,
};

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

#[test]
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

/// Eight nodes without disks, whose shards have reserved nearly all the memory that is `spare`.
fn without_disks(workload: Workload, spare_bytes: u64, faults: &[Fault]) -> Scenario {
    let mut scenario = Scenario { nodes: 8, faults: faults.to_vec(), ..losing_an_owner(workload) };
    scenario.capacity.scratch_bytes = 0;
    scenario.with_spare_memory(spare_bytes)
}

fn has_deferred_shards(report: &RunReport) -> bool {
    report.has(&pattern!(Engine(ShardsAssigned { deferred: 1.., .. })))
}

/// Packed values take far less than the worst case that owners must reserve.
#[test]
fn the_shards_of_a_second_pass_come_from_the_readers_logs() {
    let workload = Workload { grid: (48, 72), tile: (6, 6), ..rechunk() };
    check(&without_disks(workload, 7 * MIB, &[]), |report| {
        has_deferred_shards(report) && report.reads as f64 <= 1.05 * HOURS as f64
    });
}

#[test]
fn logs_in_reserved_memory_serve_the_heirs_of_a_lost_owner() {
    let late = Fault::after_reading_for(READ_TIME * 4 / 5, FaultTarget::Member, FaultKind::Kill);
    let workload = Workload { grid: (48, 72), tile: (6, 6), ..p90() };
    check(&without_disks(workload, 4 * MIB, &[late]), |report| {
        report.reads as f64 <= 1.15 * HOURS as f64
    });
}

/// The logs cannot hold all that is sent, and lose blocks and bounds that are still needed.
#[test]
fn evicted_blocks_are_read_again() {
    let late = Fault::after_reading_for(READ_TIME * 4 / 5, FaultTarget::Member, FaultKind::Kill);
    for workload in [p90(), rechunk()] {
        let workload = Workload { grid: (72, 96), tile: (6, 6), ..workload };
        check(&without_disks(workload, 2 * MIB, &[late]), |report| {
            never_fails(report) && report.reads as f64 > 1.3 * HOURS as f64
        });
    }
}

/// Two owners hold the pruned tiles, and would need several passes for the unfiltered ones.
#[test]
fn idle_nodes_join_a_gang_whose_bounds_have_missed() {
    let workload = shaped(quantile(0.5), 8760, (24, 36), (6, 6), ValuePattern::LateFall);
    let join = |skip| fault(FaultTarget::All, FaultKind::Join, (FaultPhase::Reading, skip), 1);
    let faults = [0, 20, 40].map(join).to_vec();
    let mut scenario = Scenario { nodes: 2, faults, ..Scenario::in_short_batches(workload) };
    (scenario.capacity.scratch_bytes, scenario.tuning.member_input_bytes) = (0, 1 << 30);
    check(&scenario.with_spare_memory(5 * MIB), |report| {
        has_deferred_shards(report) && report.reads < 8760 * 31 / 10 && never_fails(report)
    });
}
