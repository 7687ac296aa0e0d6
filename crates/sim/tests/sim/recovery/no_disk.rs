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
