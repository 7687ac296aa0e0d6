//! Jobs that are planned and read from a Zarr store in the simulated bucket.

use gridshift_cluster::JobState;
use gridshift_events::Event::JobEnded;
use gridshift_sim::{
    EventPattern, FaultKind, FaultPhase, MetadataChange, Scenario, SimEvent::*, Workload, pattern,
    run, sweep,
};

/// A job's failure because its source was redefined.
fn redefined() -> EventPattern {
    pattern!(Engine(JobEnded { error: Some(it), .. }) if it.contains("the metadata or the labels"))
}

fn changing(change: MetadataChange) -> Scenario {
    let workload = Workload { hours: 300, ..Workload::of("mean".parse().ok()) };
    Scenario::fault_free(1, workload).with_zarr_sources(Some(change))
}

/// The bucket reports a violation for any manifest that is written while the source is redefined.
/// Once told, the user restores the source, and runs the job again.
#[test]
fn a_job_whose_source_is_redefined_fails_without_committing() {
    for change in [MetadataChange::Rescaled, MetadataChange::Relabelled] {
        let report = run(&changing(change));
        assert_eq!(report.violation, None, "{change:?}");
        assert_eq!(report.count(&redefined()), 1, "{change:?}");
        assert!(report.has(&pattern!(UserTold(JobState::Committed))), "{change:?}");
    }
}

#[test]
fn an_append_does_not_fail_a_job() {
    let report = run(&changing(MetadataChange::Appended));
    assert_eq!(report.violation, None);
    assert!(report.has(&pattern!(MetadataChanged)));
    assert!(!report.has(&pattern!(UserTold(JobState::Failed))));
}

#[test]
fn random_scenarios_keep_every_promise_with_zarr_sources() {
    use MetadataChange::{Appended, Relabelled, Rescaled};
    let draw = |seed: u64| {
        let changes = [None, None, Some(Appended), Some(Rescaled), Some(Relabelled)];
        Scenario::draw(seed).with_zarr_sources(changes[seed as usize % changes.len()])
    };
    let patterns = [
        redefined(),
        pattern!(ReplyLost { key } if key.starts_with("source") && key.ends_with("zarr.json")),
        pattern!(ReplyLost { key } if key.starts_with("source") && key.contains("t2m/c/")),
        pattern!(FaultInjected { kind: FaultKind::Kill, phase: FaultPhase::Reading, .. }),
    ];
    let sweep = sweep(3000..3200, draw, &patterns);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

/// A table that met the blocks of another version would give a wrong answer.
#[test]
fn a_chunk_that_is_replaced_between_two_ranges_is_read_again() {
    let draw = |seed| {
        let mut scenario = Scenario::draw(seed);
        scenario.workloads.iter_mut().for_each(|workload| workload.hours |= 1);
        scenario.with_zarr_sources(None).with_stripes()
    };
    let sweep = sweep(0..20, draw, &[pattern!(ReplacedAfterTable)]);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

#[test]
fn a_zarr_source_gives_one_trace() {
    let scenario = Scenario::draw(3000).with_zarr_sources(Some(MetadataChange::Relabelled));
    assert_eq!(run(&scenario), run(&scenario));
}
