//! Jobs whose input chunks are read in stripes and bands (journals 4130 to 4132).

use std::{ops::Range, time::Duration};

use gridshift_events::Event::*;
use gridshift_grid::Period;
use gridshift_reduce::Reduction;
use gridshift_sim::{
    ChunkFault, Precomputing, RunReport, Scenario, SimEvent::*, UserScript, Workload, pattern, run,
    sweep,
};

/// The hours of January.
const HOURS: u64 = 24 * 31;

fn january(rows: Range<u64>, tile_rows: u64) -> Workload {
    Workload {
        hours: HOURS,
        by: Some(Period::Month),
        rows: Some(rows),
        tile: (tile_rows, 12),
        input_of: Some(0),
        reuse: true,
        ..Workload::of(Some(Reduction::quantile([0.9])))
    }
}

/// Users who each ask for one of `workloads`, when the one before has long been served.
fn one_after_another(workloads: Vec<Workload>, precomputing: Option<Precomputing>) -> RunReport {
    let script = |workload: usize| UserScript {
        start: Duration::from_secs(3 + 20 * workload as u64),
        workload,
        interruption: None,
    };
    let users = (0..workloads.len()).map(script).collect();
    let one = Scenario::fault_free(0, workloads[0].clone());
    let scenario = Scenario { workloads, users, precomputing, work_ms: 1, ..one };
    let report = run(&scenario.with_spare_memory(48 << 20).with_stripes());
    assert_eq!(report.violation, None, "{}", report.log);
    report
}

/// How many rows of every hour each job has read.
fn rows_read(report: &RunReport) -> Vec<u64> {
    let rows = report.events.iter().filter_map(|(_, event)| match event {
        Engine(JobEnded { bytes_read, .. }) => Some(bytes_read / (HOURS * 36 * 4)),
        _ => None,
    });
    rows.collect()
}

#[test]
fn cached_stripes_answer_a_region_with_other_stripes() {
    let report = one_after_another(vec![january(0..24, 6), january(5..20, 4)], None);
    assert_eq!(report.count(&pattern!(ManifestWritten { .. })), 4 + 4);
    assert_eq!(rows_read(&report), [24, 0]);
}

/// Bands have three rows here.
#[test]
fn a_request_precomputes_only_the_bands_that_are_missing() {
    let regions = [10..14, 9..15, 13..17, 0..24, 2..23];
    let workloads = regions.map(|rows| january(rows, 24)).into();
    let report = one_after_another(workloads, Some(Precomputing::monthly()));
    assert_eq!(rows_read(&report), [6, 0, 3, 15, 0]);
    assert!(!report.has(&pattern!(Engine(PrecomputeFailed { .. }))));
}

/// One node reads the stripes in turn, so some change falls between two of them.
#[test]
fn a_chunk_that_changes_between_two_stripes_fails_the_job() {
    let changing = |step| {
        let chunk_fault = Some(ChunkFault::Rewritten(Duration::from_millis(1000 + 100 * step)));
        let workload = Workload { chunk_fault, reuse: false, ..january(0..24, 6) };
        Scenario { nodes: 1, ..Scenario::fault_free(step, workload) }.with_stripes()
    };
    let failed = pattern!(Engine(JobEnded { error: Some(error), .. }) if error.contains("has changed since"));
    let sweep = sweep(0..20, changing, &[failed]);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

#[test]
fn random_scenarios_keep_every_promise_in_stripes() {
    let patterns = [
        pattern!(Engine(PrecomputeFinished { label, .. }) if label.contains("lat=")),
        pattern!(Engine(CopyStarted { is_derived: true, .. })),
        pattern!(Engine(InputReplaced { .. })),
        pattern!(Engine(JobEnded { error: Some(error), .. }) if error.contains("has changed since")),
    ];
    let sweep = sweep(0..200, Scenario::draw_with_stripes, &patterns);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}
