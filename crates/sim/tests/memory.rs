//! Nodes, including the coordinator, keep no memory for jobs that have ended.
//!
//! This is a binary of its own, with one test. Allocations are counted for each thread, and beside other
//! simulations a thread adds to process-wide pools, such as the match caches of static regular
//! expressions. That looked like a leak of 12 KB (journal 1460).

use std::time::Duration;

use allocation_counter::measure;
use gridshift_reduce::Reduction;
use gridshift_sim::{Scenario, UserScript, Workload, run_watching_the_end};

/// Runs `jobs` jobs, each for another user. Returns the bytes that are freed when the nodes end,
/// and the bytes that are never freed.
fn held_and_leaked_bytes(jobs: u32) -> (i64, i64) {
    let tiny = Workload {
        hours: 2,
        grid: (2, 4),
        tile: (2, 2),
        ..Workload::of(Some(Reduction::of("median")))
    };
    let script = |job| UserScript {
        start: job * Duration::from_millis(150),
        workload: 0,
        interruption: None,
    };
    let scenario = Scenario {
        nodes: 2,
        work_ms: 1,
        store_ms: 1,
        users: (0..jobs).map(script).collect(),
        ..Scenario::fault_free(0, tiny).with_spare_memory(48 << 20)
    };
    let mut held_bytes = 0;
    let whole = measure(|| {
        let report =
            run_watching_the_end(&scenario, |end| held_bytes = -measure(end).bytes_current);
        assert_eq!(report.violation, None);
    });
    (held_bytes, whole.bytes_current)
}

#[test]
fn two_thousand_jobs_leave_no_more_behind_than_five_hundred() {
    // After 500 jobs the bounded lists of recent jobs and users are full, and statics are
    // initialised.
    let (early_bytes, _) = held_and_leaked_bytes(500);
    let (held_bytes, leaked_bytes) = held_and_leaked_bytes(2000);
    let allowed_bytes = early_bytes + 8 * 1500;
    assert!(
        early_bytes > 0 && held_bytes + leaked_bytes < allowed_bytes,
        "{early_bytes} bytes, then {held_bytes} and {leaked_bytes} leaked"
    );
}
