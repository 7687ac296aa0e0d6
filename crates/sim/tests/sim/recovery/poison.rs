//! Poison inputs: chunks that crash whichever node reads them.

use super::*;

fn poisoned(workload: Workload) -> Workload {
    Workload { chunk_fault: Some(ChunkFault::Poison), ..workload }
}

fn chunk_is_named() -> EventPattern {
    job_error("crashes the process that decodes it")
}

#[test]
fn an_input_that_kills_its_readers_fails_the_job() {
    let poison = Workload { chunk_fault: Some(ChunkFault::Poison), ..p90() };
    check(&scenario(poison, &[]), |report| !never_fails(report));
}

#[test]
fn a_panic_fails_its_job_at_once_and_no_node_is_lost() {
    let panics = scenario(Workload { chunk_fault: Some(ChunkFault::Panics), ..p90() }, &[]);
    check(&panics, |report| {
        report.count(&job_error("internal error while computing")) == 1
            && report.count(&pattern!(NodeStarted { .. })) == panics.nodes
            && report.count(&pattern!(UserTold(Committed))) == 1
    });
}

#[test]
fn the_error_names_the_poison_chunk_and_no_other() {
    let named = format!("input chunk t2m/c/{}/0/0 (", p90().hours / 2);
    (0..32).into_par_iter().for_each(|seed| {
        let report = run(&Scenario::fault_free(seed, poisoned(p90())));
        let named = named.clone();
        let failed =
            pattern!(Engine(JobEnded { error: Some(error), .. }) if error.contains(&named));
        assert!(
            report.violation.is_none() && report.has(&failed) && report.has(&chunk_is_named()),
            "{}",
            report.log
        );
        assert!(report.count(&pattern!(PoisonChunkRead)) <= 2, "{}", report.log);
    });
}

/// A regression test: on a small, slow cluster each new coordinator died before it had lost enough
/// leaders to fail the job.
#[test]
fn an_input_that_kills_leaders_and_coordinators_by_turns_fails_the_job() {
    use ValuePattern::{Noise, Rain, Sparse};
    let restored = ChunkFault::Restored(Duration::from_millis(410), Duration::from_micros(639_500));
    let three_nodes = [
        shaped(poisoned(compressed(p90())), 2195, (19, 30), (5, 16), Rain),
        shaped(
            Workload { chunk_fault: Some(restored), ..compressed(p90()) },
            793,
            (20, 27),
            (10, 13),
            Noise,
        ),
    ];
    let two_nodes = [
        shaped(poisoned(reused(p90())), 1597, (24, 35), (8, 10), Rain),
        shaped(Workload { by: Some(Period::Day), ..p90() }, 102, (14, 34), (9, 10), Sparse),
        shaped(p90(), 1556, (13, 36), (4, 13), Noise),
    ];
    let starts = [[(78, 0), (248, 0), (727, 1)], [(613, 0), (993, 1), (776, 2)]];
    for scenario in [
        slow_cluster((3, 64 * MIB, 300 * KIB), (1, 10), &three_nodes, &starts[0]),
        cancelling(2978, slow_cluster((2, 64 * MIB, 300 * KIB), (1, 1), &two_nodes, &starts[1])),
    ] {
        let killed_both = |report: &RunReport| {
            report.has(&pattern!(Engine(RetryCharged { cause: RetryCause::CoordinatorLost, .. })))
                && report.has(&pattern!(Engine(RetryCharged { cause: RetryCause::LeaderLost, .. })))
        };
        let fails_in_time =
            |report: &RunReport| report.times_s(&pattern!(UserTold(Failed)))[0] < 300.0;
        // As few as one run in 25 kills both, so runs are added until one has. Every run must pass.
        let has_occurred = (0..300).step_by(6).any(|first| {
            checked_runs_of(first..first + 6, &scenario, fails_in_time).iter().any(killed_both)
        });
        assert!(has_occurred, "it never occurred in {scenario:?}");
    }
}

/// These clusters take up to half a minute to reach the poison chunk, and it kills every node that
/// knew of the earlier crashes.
#[test]
fn a_poison_chunk_is_found_within_three_minutes_on_slow_clusters() {
    use ValuePattern::{Adversarial, Sparse, Trend};
    let alone =
        |nodes, delays, workload| slow_cluster(nodes, delays, &[poisoned(workload)], &[(900, 0)]);
    let mean = Workload::of(Some(Reduction::of("mean")));
    for scenario in [
        alone((2, 700 * KIB, 0), (20, 40), shaped(mean, 2001, (21, 28), (9, 8), Trend)),
        alone(
            (1, 64 * MIB, MIB),
            (5, 1),
            shaped(reused(quantile(0.02)), 2017, (20, 40), (12, 13), Sparse),
        ),
        cancelling(
            414,
            alone(
                (3, 64 * MIB, MIB),
                (1, 10),
                shaped(reused(compressed(rechunk())), 2251, (24, 29), (12, 7), Adversarial),
            ),
        ),
        alone(
            (1, 700 * KIB, 0),
            (20, 40),
            shaped(reused(p90()), 1813, (21, 36), (11, 7), Adversarial),
        ),
    ] {
        check(&scenario, |report| {
            report.times_s(&chunk_is_named()).first().is_some_and(|&ended_s| ended_s < 180.0)
        });
    }
}

/// On one node, a job with a poison input runs in the gaps that two smaller jobs leave.
#[test]
fn a_poison_input_fails_no_job_that_is_ahead_of_its_own() {
    let report = run(&Scenario::draw_with_climatologies(12_511_579));
    assert_eq!(report.violation, None);
    assert!(report.has(&chunk_is_named()));
    assert!(!report.has(&job_error("no net progress")));
}

/// Reading up to the chunk takes a quarter of an hour. The simulation's own deadline allows for that
/// three times (journal 752).
#[test]
fn a_poison_chunk_late_in_a_slow_read_fails_its_job_by_its_third_read() {
    let report = run(&Scenario::draw_with_climatologies(31_700_799));
    assert_eq!(report.violation, None);
    assert!(report.count(&pattern!(PoisonChunkRead)) <= 2 && report.has(&chunk_is_named()));
}

#[test]
fn a_poison_chunk_that_kills_leaders_ends_no_more_than_two_nodes() {
    check(&Scenario { nodes: 1, ..scenario(poisoned(p90()), &[]) }, |report| {
        report.count(&pattern!(PoisonChunkRead)) <= 2 && report.has(&chunk_is_named())
    });
}

/// One batch takes minutes, and the chunk's crashes also end leaders (journal 727).
#[test]
fn a_poison_chunk_among_slow_batches_is_named_before_the_deadline() {
    let report = run(&Scenario::draw_on_shared_stores(31_401_566));
    assert_eq!(report.violation, None);
    assert!(report.count(&pattern!(PoisonChunkRead)) <= 2 && report.has(&chunk_is_named()));
}

/// A known issue, as for any corrupt chunk: nobody knows what a lost leader was reading, so the job
/// must read up to the chunk again.
#[test]
#[should_panic(expected = "after the last crash")]
fn a_poison_chunk_that_kills_leaders_fails_a_slow_job_soon_after_the_last_crash() {
    use gridshift_sim::SharedStore;
    let store = SharedStore { chunk_time: Duration::from_millis(250), ..SharedStore::ARCHIVE };
    let slow = Workload { store: Some(store), ..poisoned(p90()) };
    // The simulation's own deadline counts from the start of the last user.
    let jobs = vec![(3.0, slow), (2000.0, Workload { hours: 24, ..p90() })];
    for seed in 0..8 {
        let report = run(&Scenario { nodes: 1, ..Scenario::of_jobs(seed, jobs.clone()) });
        let last_crash_s = *report.times_s(&pattern!(PoisonChunkRead)).last().unwrap();
        let waited_s = report.times_s(&chunk_is_named())[0] - last_crash_s;
        assert!(waited_s < 180.0, "the job failed {waited_s} s after the last crash");
    }
}

fn in_a_wide_gang(workload: Workload, faults: &[Fault]) -> Scenario {
    let workload = Workload { hours: 4000, tile: (3, 3), ..workload };
    let mut wide = Scenario::in_short_batches(workload);
    (wide.nodes, wide.faults) = (12, faults.to_vec());
    (wide.tuning.narrow_gang_width, wide.tuning.member_input_bytes) = (12, 1 << 14);
    wide
}

#[test]
fn a_poison_chunk_ends_no_more_than_two_nodes_of_a_wide_gang() {
    (0..48).into_par_iter().for_each(|seed| {
        let report = run(&Scenario { seed, ..in_a_wide_gang(poisoned(p90()), &[]) });
        assert!(report.violation.is_none() && report.has(&chunk_is_named()), "{}", report.log);
        assert!(report.count(&pattern!(PoisonChunkRead)) <= 2, "{}", report.log);
    });
}

/// A regression test: after two lost leaders every input was decoded in a child (journal 1901).
#[test]
fn a_wide_gang_that_loses_two_leaders_decodes_most_inputs_itself() {
    let mut kill = fault(FaultTarget::GangLeader, FaultKind::Kill, (FaultPhase::Reading, 0), 1);
    kill.trigger.delay = Duration::from_secs(2);
    let wide =
        Scenario { sequential_faults: vec![kill; 2], work_ms: 80, ..in_a_wide_gang(p90(), &[]) };
    check(&wide, |report| {
        let in_child = report.count(&pattern!(Engine(DecodingInChild { .. })));
        report.count(&pattern!(Engine(LeaderStarted { members: 9.., .. }))) == 3 && in_child < 20
    });
}
