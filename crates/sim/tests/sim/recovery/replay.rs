//! A lost owner's shards are rebuilt from the blocks that readers have kept (journal 102).

use gridshift_sim::SharedStore;

use super::*;

pub(super) const HOURS: u64 = 4000;
/// How long the store takes to serve the input.
pub(super) const READ_TIME: Duration = Duration::from_secs(20);

fn halfway(target: FaultTarget, kind: FaultKind) -> Fault {
    Fault::after_reading_for(READ_TIME / 2, target, kind)
}

/// Sixteen nodes read compressed chunks from a store that is the limit. One is killed halfway.
pub(super) fn losing_an_owner(workload: Workload) -> Scenario {
    let store = SharedStore { chunk_time: READ_TIME / HOURS as u32, ..SharedStore::ARCHIVE };
    let workload = Workload { hours: HOURS, store: Some(store), ..workload };
    let faults = vec![halfway(FaultTarget::Member, FaultKind::Kill)];
    Scenario { faults, ..Scenario::in_short_batches(workload) }
}

fn is_cheap(report: &RunReport) -> bool {
    report.reads as f64 <= 1.15 * HOURS as f64
        && report.waits_s()[0] <= 1.2 * READ_TIME.as_secs_f64()
}

#[test]
fn a_lost_owner_costs_little_more_than_its_own_reads() {
    let with_mean = Workload { more_reductions: vec![Reduction::of("mean")], ..p90() };
    for workload in [p90(), Workload::of(Some(Reduction::of("mean"))), with_mean, rechunk()] {
        check(&losing_an_owner(workload), is_cheap);
    }
}

#[test]
fn a_new_leader_lets_readers_replay() {
    let faults = vec![halfway(FaultTarget::GangLeader, FaultKind::Kill)];
    check(&Scenario { faults, ..losing_an_owner(p90()) }, |report| {
        report.reads as f64 <= 1.15 * HOURS as f64
    });
}

#[test]
fn damaged_or_unwritten_blocks_are_read_again() {
    check(&losing_an_owner(rechunk()).with_spare_memory(0), is_cheap);
    for kind in [FaultKind::CorruptDisk, FaultKind::FailDisk, FaultKind::FillDisk] {
        // With more memory, no log would use its disk.
        let mut scenario = losing_an_owner(rechunk()).with_spare_memory(0);
        scenario.faults.push(Fault::after_reading_for(READ_TIME / 4, FaultTarget::All, kind));
        // Memory stands in for a full disk. On the others, readers find that they cannot read some back.
        let has_struck = |report: &RunReport| match kind {
            FaultKind::FillDisk => {
                report.has(&pattern!(Engine(ScratchQuarantined { .. }))) && is_cheap(report)
            }
            _ => report.has(&pattern!(Engine(BlocksReplayed { is_complete: false, .. }))),
        };
        check(&scenario, |report| never_fails(report) && has_struck(report));
    }
}

#[test]
fn a_new_owner_does_not_trust_bounds_that_missed() {
    let mut scenario = losing_an_owner(Workload { pattern: ValuePattern::Adversarial, ..p90() });
    scenario.faults[0].trigger.delay = READ_TIME * 3 / 4;
    check(&scenario, |report| report.has(&pattern!(Engine(BlocksReplayed { .. }))));
}

/// The lost owner's bounds were wrong, and only the proof at the end can show it.
#[test]
fn a_new_owner_does_not_trust_bounds_that_miss_late() {
    let mut scenario = losing_an_owner(Workload { pattern: ValuePattern::LateFall, ..p90() });
    // After the later kill, the new owner's own bounds admit the answer. Only the inherited ones refuse it.
    for delay in [READ_TIME * 9 / 10, READ_TIME * 3 / 4] {
        scenario.faults[0].trigger.delay = delay;
        check(&scenario, |report| {
            report.has(&pattern!(Engine(BlocksReplayed { .. })))
                && report.has(&pattern!(Engine(ShardLost { .. })))
        });
    }
}

/// Two nodes keep blocks in all the scratch that is left, and must then hold the third's shards.
#[test]
fn kept_blocks_give_their_space_to_spill() {
    let mut scenario = Scenario { nodes: 3, ..losing_an_owner(rechunk()) };
    scenario.capacity.scratch_bytes = 8 * MIB;
    scenario.faults[0].trigger.delay = READ_TIME * 3 / 4;
    check(&scenario.with_spare_memory(MIB), |report| {
        report.has(&pattern!(Engine(BlocksReplayed { is_complete: false, .. })))
            && !report.has(&pattern!(Engine(ShardsAssigned { deferred: 1.., .. })))
            && report.count(&pattern!(Engine(ShardsAssigned { .. }))) == 2
    });
}

/// Inputs are large, so that readers wait for the first bounds. The fault strikes about then.
#[test]
fn readers_that_wait_for_the_first_bounds_go_on_after_a_loss() {
    let workload = Workload { hours: 600, grid: (240, 360), tile: (40, 60), ..p90() };
    for (kind, delay_ms) in [(FaultKind::Kill, 30), (FaultKind::Pause, 5)] {
        let delay = Duration::from_millis(delay_ms);
        let faults = vec![Fault::after_reading_for(delay, FaultTarget::Member, kind)];
        let mut scenario =
            Scenario { nodes: 24, faults, ..Scenario::in_short_batches(workload.clone()) };
        scenario.tuning.frame_target_bytes = 64 << 10;
        scenario.tuning.member_input_bytes = MIB;
        scenario.tuning.narrow_gang_width = 24;
        let report = run(&scenario);
        let has_waited = report.log.contains("waited for the first feedback has_come=true");
        let holds = report.violation.is_none() && never_fails(&report) && report.reads < 660;
        assert_run(0, &scenario, &report, has_waited && holds);
    }
}

/// After 35 s the coordinator would take the silent owners off the job, unless they are most of the gang.
#[test]
fn owners_keep_their_finished_shards_while_dest_is_away() {
    let two_shards = Workload { grid: (9, 16), tile: (9, 8), ..rechunk() };
    for (workload, away_s) in [(p90(), 70), (two_shards, 33)] {
        let outage = fault(FaultTarget::All, FaultKind::DestGone, (FaultPhase::Staging, 0), away_s);
        let mut scenario = Scenario { faults: vec![outage], ..losing_an_owner(workload) };
        scenario.tuning.min_streamed_chunk_bytes = MIB;
        check(&scenario, |report| {
            !report.has(&pattern!(Engine(ShardLost { .. })))
                && report.reads as f64 <= 1.02 * HOURS as f64
        });
    }
}
