//! Poison inputs: chunks that crash whichever node reads them.

use super::*;

fn poisoned(workload: Workload) -> Workload {
    Workload { chunk_fault: Some(ChunkFault::Poison), ..workload }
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

/// The wrong chunks are named in about one run of a thousand. Naming only one batch was wrong in
/// one run of five (journal 034).
#[test]
fn the_error_names_the_poison_chunk() {
    let poison = Workload { chunk_fault: Some(ChunkFault::Poison), ..p90() };
    let poison_key = format!("t2m/c/{}/0/0", poison.hours / 2);
    let reports: Vec<_> = (0..32)
        .into_par_iter()
        .map(|seed| run(&Scenario::fault_free(seed, poison.clone())))
        .collect();
    let events = reports.iter().flat_map(|report| &report.events);
    let reports_of_poison: Vec<_> = events
        .filter_map(|(_, event)| match event {
            Engine(PoisonInputFound { chunks }) => Some(chunks),
            _ => None,
        })
        .collect();
    let wrong = reports_of_poison.iter().filter(|chunks| !chunks.contains(&poison_key)).count();
    assert!(reports_of_poison.len() > 16 && wrong <= 1, "{wrong} of {}", reports_of_poison.len());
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
        check_when(&scenario, killed_both, |report| {
            report.times_s(&pattern!(UserTold(Failed)))[0] < 300.0
        });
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
        let markers_found =
            |report: &RunReport| report.has(&pattern!(Engine(CrashMarkersRead { inputs: 1.. })));
        check_when(&scenario, markers_found, |report| {
            report
                .times_s(&job_error("node after node died"))
                .first()
                .is_some_and(|&ended_s| ended_s < 180.0)
        });
    }
}

/// On one node, a job with a poison input runs in the gaps that two smaller jobs leave.
#[test]
fn a_poison_input_fails_no_job_that_is_ahead_of_its_own() {
    let report = run(&Scenario::draw_with_climatologies(12_511_579));
    assert_eq!(report.violation, None);
    assert!(report.has(&job_error("node after node died")));
    assert!(!report.has(&job_error("one coordinator after another")));
}

/// Reading up to the chunk takes a quarter of an hour, and only the first three crashes may cost
/// that (journal 752).
#[test]
fn a_poison_chunk_late_in_a_slow_read_fails_its_job_soon_after_the_third_crash() {
    let report = run(&Scenario::draw_with_climatologies(31_700_799));
    assert_eq!(report.violation, None);
    let third_crash_s = report.times_s(&pattern!(PoisonChunkRead))[2];
    assert!(report.times_s(&job_error("node after node died"))[0] < third_crash_s + 180.0);
}

/// A crash that takes the leader too is not counted until readers write crash markers (journal 753).
#[test]
#[should_panic(expected = "nodes were lost")]
fn a_poison_chunk_that_kills_leaders_ends_no_more_than_six_nodes() {
    let report = run(&Scenario { nodes: 1, ..scenario(poisoned(p90()), &[]) });
    assert_eq!(report.violation, None);
    let crashes = report.count(&pattern!(PoisonChunkRead));
    assert!(crashes <= 6, "{crashes} nodes were lost");
}

/// One batch takes minutes, and the chunk's crashes also end leaders (journal 727).
#[test]
fn a_poison_chunk_among_slow_batches_fails_its_job_soon_after_the_last_crash() {
    let report = run(&Scenario::draw_on_shared_stores(31_401_566));
    assert_eq!(report.violation, None);
    let last_crash_s = *report.times_s(&pattern!(PoisonChunkRead)).last().unwrap();
    let waited_s = report.times_s(&job_error("node after node died"))[0] - last_crash_s;
    assert!(waited_s < 180.0, "the job failed {waited_s} s after the last crash");
}
