//! Healthy nodes must not be blamed for a delay or a failure.

use std::collections::BTreeSet;

use super::*;

/// Several sub-shuffles share slow nodes, so some owners finish long after the others.
#[test]
fn an_owner_that_is_late_for_other_work_keeps_its_shards() {
    use ValuePattern::{Noise, Rain, Sparse, Trend};
    let by_month = |workload| Workload { by: Some(Period::Month), ..workload };
    let low = || reused(compressed(quantile(0.02)));
    let restored = ChunkFault::Restored(Duration::from_millis(1283), Duration::from_millis(548));
    let two_jobs = [
        shaped(reused(rechunk()), 2183, (15, 32), (8, 8), Trend),
        shaped(low(), 766, (14, 24), (11, 7), Sparse),
    ];
    let three_jobs = [
        shaped(low(), 1071, (22, 27), (12, 15), Sparse),
        shaped(
            Workload { chunk_fault: Some(restored), ..compressed(rechunk()) },
            1770,
            (12, 28),
            (7, 10),
            Rain,
        ),
        shaped(
            by_month(compressed(Workload::of(Some(Reduction::of("median"))))),
            1165,
            (19, 25),
            (9, 11),
            Rain,
        ),
    ];
    let months = [shaped(by_month(reused(p90())), 1983, (16, 36), (8, 16), Noise)];
    let scenarios = [
        slow_cluster((8, 2 * MIB, 4 * MIB), (1, 40), &two_jobs, &[(930, 0), (100, 1)]),
        slow_cluster((8, 0, 48 * MIB), (20, 1), &three_jobs, &[(438, 0), (20, 1), (86, 2)]),
        slow_cluster((4, 64 * MIB, 4 * MIB), (5, 10), &months, &[(548, 0), (822, 0), (795, 0)]),
    ];
    for scenario in scenarios {
        check(&scenario, keeps_shards);
    }
}

/// One owner's writes are delayed, so that it takes two and a half times as long as the others. A
/// regression test: owners used to be excluded at twice the time.
#[test]
fn an_owner_that_takes_over_twice_as_long_as_the_others_keeps_its_shards() {
    let fault_free = Scenario { work_ms: 200, ..scenario(rechunk(), &[]) };
    let pass_s = |report: &RunReport| {
        report.times_s(&pattern!(ManifestWritten { .. }))[0]
            - report.times_s(&pattern!(Engine(ShardsAssigned { .. })))[0]
    };
    let usual_s = pass_s(&run(&fault_free));
    let mut held_up = fault(FaultTarget::Member, FaultKind::NoStore, (FaultPhase::Staging, 6), 0);
    held_up.duration = Duration::from_secs_f64(1.5 * usual_s);
    let was_late = |report: &RunReport| {
        report.has(&pattern!(Engine(OwnerBehind { .. }))) && pass_s(report) > 2.0 * usual_s
    };
    check_when(&Scenario { faults: vec![held_up], ..fault_free }, was_late, keeps_shards);
}

fn keeps_shards(report: &RunReport) -> bool {
    !report.has(&pattern!(Engine(MemberExcluded { .. })))
}

/// One of two nodes accepts no connections, and the other fails once as leader too. A regression
/// test: the first used to lead every further attempt, until the job failed.
#[test]
fn once_every_node_has_failed_as_leader_the_healthy_one_leads_again() {
    let blocked =
        fault(FaultTarget::Member, FaultKind::BlockInbound, (FaultPhase::Claiming, 0), 200);
    let no_store =
        fault(FaultTarget::Coordinator, FaultKind::DestGone, (FaultPhase::Opening, 1), 40);
    let both_failed = |report: &RunReport| {
        let leaders = report.events.iter().filter_map(|(_, event)| match event {
            Engine(LeaderFailed { node }) => Some(node),
            _ => None,
        });
        leaders.collect::<BTreeSet<_>>().len() == 2
    };
    let two_nodes = Scenario { nodes: 2, ..scenario(p90(), &[blocked, no_store]) };
    check_when(&two_nodes, both_failed, never_fails);
}

/// Each node has room for one of the twelve shards, and the outage spares five of the eight nodes.
#[test]
fn members_whose_reads_failed_in_a_short_outage_are_given_shards_again() {
    let outage = fault(FaultTarget::Third, FaultKind::NoStore, (FaultPhase::Reading, 9), 10);
    let users = vec![UserScript { start: Duration::from_secs(1), workload: 1, interruption: None }];
    let input_store = InputStore::UncompressedObjects;
    let mut scenario =
        Scenario { users, input_store, faults: vec![outage], ..Scenario::draw(4586) };
    scenario.workloads[1].hours = 4400;
    let later_owners = |report: &RunReport| {
        let later = report.events.iter().skip_while(|(_, it)| !matches!(it, FaultInjected { .. }));
        let owners = later.filter_map(|(_, event)| match event {
            Engine(OwnerAssigned { owner, .. }) => Some(owner),
            _ => None,
        });
        owners.collect::<std::collections::BTreeSet<_>>().len()
    };
    check(&scenario, |report| {
        report.has(&pattern!(Engine(ShardsAssigned { shards: 8, deferred: 4 })))
            && later_owners(report) > 5
    });
}

/// A flaky store must not have a member reinstated for ever. The first node's reads fail, so it
/// loses its shards. Whether it works again shows when another owner leaves. An outage may pass while
/// the node has no read under way, so its failures are counted.
#[test]
fn a_member_is_reinstated_only_twice_in_one_attempt() {
    let gets_shards_again = |seed, outages| {
        let mut faults = [(FaultTarget::Largest, FaultKind::NoStore); 5][..outages].to_vec();
        faults.push((FaultTarget::Member, FaultKind::Terminate));
        let in_turn = faults.into_iter().map(|(target, kind)| {
            let mut fault = fault(target, kind, (FaultPhase::Reading, 0), 3);
            fault.trigger.delay = Duration::from_secs(8);
            fault
        });
        let usual = scenario(Workload { hours: 8760, ..p90() }, &[]);
        let larger = Capacity { memory_bytes: usual.capacity.memory_bytes + KIB, ..usual.capacity };
        let (other_sizes, sequential_faults) = (vec![larger], in_turn.collect());
        let report = run(&Scenario {
            seed,
            nodes: 4,
            work_ms: 200,
            other_sizes,
            sequential_faults,
            ..usual
        });
        assert_eq!(report.violation, None);
        let left_s = report.times_s(&pattern!(FaultInjected { kind: FaultKind::Terminate, .. }))[0];
        let owned_s =
            report.times_s(&pattern!(Engine(OwnerAssigned { owner, .. }) if owner == "p1"));
        let is_one_attempt = report.count(&pattern!(Engine(LeaderStarted { .. }))) == 1;
        let has_left = report
            .has(&pattern!(FaultInjected { kind: FaultKind::Terminate, pids, .. } if *pids == [1]));
        let failures = report.log.matches("a member has stopped after an error").count();
        (is_one_attempt && !has_left).then(|| (failures, owned_s.last() > Some(&left_s)))
    };
    for (outages, wanted) in [(2, (2, true)), (5, (3, false))] {
        let seeds = (0..8).into_par_iter();
        let runs: Vec<_> = seeds.filter_map(|seed| gets_shards_again(seed, outages)).collect();
        let is_allowed = |&(failures, has_shards): &(_, bool)| {
            failures < 3 || (failures, has_shards) == (3, false)
        };
        assert!(runs.contains(&wanted) && runs.iter().all(is_allowed), "{outages}: {runs:?}");
    }
}
