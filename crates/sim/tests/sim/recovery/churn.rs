//! Nodes that go in groups, that keep going, and that join (journals 1320 and 1321).

use super::{
    replay::{HOURS, READ_TIME, losing_an_owner},
    *,
};

/// Like `scenario`, but all its nodes own shards, although the input is small.
fn in_a_wide_gang(mut scenario: Scenario) -> Scenario {
    scenario.tuning.member_input_bytes = MIB;
    scenario
}

fn read_share(report: &RunReport) -> f64 {
    report.reads as f64 / HOURS as f64
}

/// Four of the sixteen nodes go within a second, so lost shards are also given to the next victims.
#[test]
fn a_quarter_lost_at_any_moment_costs_what_it_had_read() {
    use FaultTarget::{GangLeader, Member};
    for (percent, kind, targets) in [
        (10, FaultKind::Kill, [Member; 4]),
        (50, FaultKind::Destroy, [Member; 4]),
        (50, FaultKind::Kill, [GangLeader, Member, Member, Member]),
        (80, FaultKind::Kill, [Member; 4]),
        (80, FaultKind::Kill, [Member, Member, GangLeader, Member]),
    ] {
        let loss = |(target, turn): (_, u32)| {
            let delay = READ_TIME * percent / 100 + turn * Duration::from_millis(300);
            Fault::after_reading_for(delay, target, kind)
        };
        let faults = targets.into_iter().zip(0..).map(loss).collect();
        let limit = 1.1 + 0.25 * f64::from(percent) / 100.0;
        check(&in_a_wide_gang(Scenario { faults, ..losing_an_owner(p90()) }), |report| {
            report.reads > HOURS && read_share(report) <= limit
        });
    }
}

/// One of thirty nodes is replaced every second, for longer than the job may take.
#[test]
fn a_job_ends_under_lasting_churn() {
    [1, 10].into_par_iter().for_each(check_a_minute_of_churn);
}

fn check_a_minute_of_churn(start_s: u64) {
    let replacement = |second| Fault {
        duration: Duration::from_millis(100),
        ..Fault::after_reading_for(
            Duration::from_secs(second),
            FaultTarget::Member,
            FaultKind::Kill,
        )
    };
    let faults = (start_s..start_s + 60).map(replacement).collect();
    let scenario = in_a_wide_gang(Scenario { nodes: 30, faults, ..losing_an_owner(p90()) });
    let runs: Vec<_> =
        (0..4).into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() })).collect();
    for (seed, report) in (0..).zip(runs) {
        let holds = report.count(&pattern!(FaultInjected { .. })) >= 20
            && read_share(&report) <= 2.0
            && report.waits_s()[0] <= 2.2 * READ_TIME.as_secs_f64();
        assert_run(seed, &scenario, &report, holds);
    }
}

/// A rechunk on two nodes whose cores are the limit.
fn two_busy_nodes() -> Scenario {
    let workload = Workload { hours: HOURS, ..rechunk() };
    in_a_wide_gang(Scenario {
        nodes: 2,
        work_ms: 100,
        input_store: InputStore::Files,
        ..Scenario::in_short_batches(workload)
    })
}

/// Two nodes become eight, after a tenth of their time.
#[test]
fn nodes_that_join_take_shards_without_another_read() {
    let two = two_busy_nodes();
    let two_s = run(&two).waits_s()[0];
    let eight_s = run(&Scenario { nodes: 8, ..two.clone() }).waits_s()[0];
    let doubling = |delay_s| {
        Fault::after_reading_for(
            Duration::from_secs_f64(delay_s),
            FaultTarget::All,
            FaultKind::Join,
        )
    };
    let faults = vec![doubling(0.1 * two_s - 0.2), doubling(0.1 * two_s)];
    check(&Scenario { faults, ..two }, |report| {
        read_share(report) <= 1.0
            && report.count(&pattern!(Engine(OwnerAssigned { .. }))) >= 8
            && report.waits_s()[0] <= 1.3 * (0.1 * two_s + 0.9 * eight_s)
    });
}

/// The shards take nearly all the scratch, so a move would cost another read.
#[test]
fn no_shard_moves_if_readers_have_no_room_to_keep_their_blocks() {
    // After 8 s the logs still fit in what the owners have lent them, and after 16 s they do not.
    for after in [8, 16].map(Duration::from_secs) {
        let join = Fault::after_reading_for(after, FaultTarget::All, FaultKind::Join);
        let mut scenario = Scenario { faults: vec![join], ..two_busy_nodes() };
        scenario.capacity.scratch_bytes = 8 * MIB;
        check(&scenario.with_spare_memory(MIB), |report| report.reads == HOURS);
    }
}

#[test]
fn every_promise_is_kept_while_nodes_come_and_go() {
    let replayed = pattern!(Engine(BlocksReplayed { is_complete: true, .. }));
    let sweep = sweep(0..150, Scenario::draw_with_churn, &[replayed]);
    assert!(sweep.violations.is_empty() && sweep.coverage.values().all(|&runs| runs > 0));
}
