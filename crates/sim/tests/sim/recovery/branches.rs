//! Faults in a request with several branches, whose batches send a block for every round.

use super::*;

/// A p90, a median and a mean, on nodes with memory to aggregate, but not to read a batch at once.
fn three_branches(workload: Workload, faults: &[Fault]) -> Scenario {
    let more_reductions = vec![Reduction::of("median"), Reduction::of("mean")];
    let workload = Workload { hours: 8000, tile: (12, 12), more_reductions, ..workload };
    Scenario { nodes: 3, ..scenario(workload, faults) }.with_spare_memory(4 << 20)
}

fn uses_every_branch(report: &RunReport) -> bool {
    report.has(&pattern!(Engine(LeaderStarted {
        aggregates_partially: true,
        uses_feedback: true,
        blocks_per_batch: 3..,
        ..
    }))) && never_fails(report)
}

#[test]
fn a_member_killed_while_reading_or_staging() {
    for phase in [(FaultPhase::Reading, 30), (FaultPhase::Staging, 3)] {
        let killed = fault(FaultTarget::Actor, FaultKind::Kill, phase, 60);
        check(&three_branches(p90(), &[killed]), uses_every_branch);
    }
}

/// Minima of both signs do not pack, so a batch's first rounds flush some. A reader that is killed has
/// delivered some of those blocks, and the blocks of the next reading must complete them.
#[test]
fn a_reader_killed_after_flushing_partial_aggregates() {
    const SIDE: u64 = 416;
    let minimum = Workload::of(Some(Reduction::of("min")));
    let workload = shaped(minimum, 60, (SIDE, SIDE), (32, 32), ValuePattern::Noise);
    let killed = fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Reading, 30), 60);
    let scenario = Scenario { nodes: 3, ..scenario(workload, &[killed]) }.with_spare_memory(0);
    let may_flush =
        pattern!(Engine(LeaderStarted { aggregates_partially: true, blocks_per_batch: 3.., .. }));
    // Without flushing, a batch sends four bytes for each cell.
    let has_flushed = |report: &RunReport| report.carried_bytes > 25 * SIDE * SIDE;
    check(&scenario, |report| report.has(&may_flush) && has_flushed(report) && never_fails(report));
}

#[test]
fn shards_whose_bounds_miss_are_sent_again() {
    let missed =
        pattern!(Engine(ShardLost { cause: gridshift_events::ShardLossCause::FeedbackFailed, .. }));
    let scenario = three_branches(Workload { pattern: ValuePattern::Adversarial, ..p90() }, &[]);
    check(&scenario, |report| uses_every_branch(report) && report.has(&missed));
}

/// Every sample is biased, so all bounds miss. That used to cost a second read of every hour.
#[test]
fn bounds_that_miss_are_given_up_early() {
    for level in [0.9, 0.5] {
        let workload = shaped(quantile(level), 8760, (24, 36), (6, 6), ValuePattern::Adversarial);
        check(&Scenario::in_short_batches(workload), |report| {
            report.has(&pattern!(Engine(ShardLost { .. }))) && report.reads < 8760 * 13 / 10
        });
    }
}

/// What is sent depends on how soon bounds arrive, so the limit is checked here, in simulated time,
/// on fast and on slow cores. Each run is held against the mean of the runs apart on such cores,
/// since one of those varies by a seventh (journal 493).
#[test]
fn branches_send_at_most_1_1_times_what_they_send_apart() {
    let sent_bytes = |seed: u64, reductions: &[&str]| {
        let mut more_reductions: Vec<_> =
            reductions.iter().map(|text| Reduction::of(text)).collect();
        let reduce = Some(more_reductions.remove(0));
        let workload = Workload { hours: 8760, tile: (12, 12), reduce, more_reductions, ..p90() };
        let work_ms = [1, 20, 200][seed as usize % 3];
        let scenario = Scenario { seed, nodes: 3, work_ms, ..scenario(workload, &[]) };
        let report = run(&scenario.with_spare_memory(4 << 20));
        assert!(report.violation.is_none(), "{:?}", report.violation);
        let sent = report.events.iter().find_map(|(_, event)| match event {
            UserToldBytesSent(bytes) => Some(*bytes),
            _ => None,
        });
        sent.expect("the job has ended") as f64
    };
    let p90_and_mean: [&[&str]; 2] = [&["quantile:0.9", "mean"]; 2];
    let quantiles =
        [&["quantile:0.1,0.5,0.9"][..], &["quantile:0.1", "quantile:0.5", "quantile:0.9"]];
    for [together, apart] in [p90_and_mean, quantiles] {
        let both = |seed| {
            let sent_apart: f64 = apart.iter().map(|&alone| sent_bytes(seed, &[alone])).sum();
            (seed, sent_bytes(seed, together), sent_apart)
        };
        let runs: Vec<(u64, f64, f64)> = (0..24).into_par_iter().map(both).collect();
        let saved_bytes: f64 = runs.iter().map(|(_, sent, apart)| apart - sent).sum();
        assert!(saved_bytes >= 0.0, "over all seeds, {together:?} sent more than apart");
        for (seed, sent, _) in &runs {
            let on_equal_cores = runs.iter().filter(|(other, ..)| other % 3 == seed % 3);
            let ratio = sent / (on_equal_cores.map(|(.., apart)| apart).sum::<f64>() / 8.0);
            assert!(ratio <= 1.1, "seed {seed}: {together:?} sent {ratio} times as much as apart");
        }
    }
}
