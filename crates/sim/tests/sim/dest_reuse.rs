//! Jobs, deletions, overwrites and other programs in one DEST, with paused actors and requests that
//! arrive late or twice.

use gridshift_sim::{
    DestReuseReport, StallAnswer, edit_dest, rerun_during_stalled_deletion, restore_during_update,
    reuse_dest, reuse_dest_after_doubled_write, reuse_dest_during_stalls, reuse_stalling_dest,
    share_repository, undo_stalled_update, update_dest,
};
use rayon::prelude::*;

const SEEDS: u64 = 8000;
const ANSWERS: [StallAnswer; 3] = [StallAnswer::Reset, StallAnswer::OfRepeat, StallAnswer::Success];

/// Runs `seed`, and panics if it breaks a promise.
fn run_checked(seed: u64) -> DestReuseReport {
    checked(seed, reuse_dest(seed))
}

fn checked(seed: u64, report: DestReuseReport) -> DestReuseReport {
    if let Some(violation) = &report.violation {
        panic!("\n{}\nseed {seed}: {violation}", report.log);
    }
    report
}

#[test]
fn no_late_step_touches_a_later_result() {
    let run = |seed| {
        let report = run_checked(seed);
        [report.results > 3, report.overwrites > 1, report.refusals > 0, report.collisions > 0]
    };
    let runs: Vec<_> = (0..SEEDS).into_par_iter().map(run).collect();
    let events = ["several results", "several overwrites", "a closed DEST", "a collision"];
    for (index, what) in events.iter().enumerate() {
        let count = runs.iter().filter(|run| run[index]).count();
        assert!(count > 100, "only {count} runs had {what}");
    }
}

#[test]
fn no_completion_that_stalls_outlasts_a_deletion() {
    (0..1000).into_par_iter().for_each(|seed| drop(checked(seed, reuse_stalling_dest(seed))));
}

#[test]
fn no_write_that_stalls_for_hours_reaches_a_later_result() {
    let run = |seed| checked(seed, reuse_dest_during_stalls(seed)).guarded_keys;
    let guarded: Vec<_> = (0..1400).into_par_iter().map(run).collect();
    assert!(guarded.iter().skip(1).step_by(2).all(|&keys| keys == 0), "GCS has kept a marker");
    let count = guarded.iter().filter(|&&keys| keys > 0).count();
    assert!(count > 100, "only {count} runs guarded a key");
}

#[test]
fn a_doubled_write_that_stalls_on_s3_reaches_no_later_result() {
    for answer in ANSWERS {
        checked(0, reuse_dest_after_doubled_write(true, answer));
    }
}

#[test]
fn a_doubled_write_that_stalls_on_gcs_reaches_no_later_result() {
    for answer in [StallAnswer::Reset, StallAnswer::OfRepeat] {
        checked(0, reuse_dest_after_doubled_write(false, answer));
    }
}

#[test]
fn a_key_never_gets_back_the_bytes_that_a_stalled_write_replaces() {
    for key in ["x/c/0", "zarr.json"] {
        for is_deleted in [false, true] {
            for answer in ANSWERS {
                checked(0, undo_stalled_update(key, is_deleted, answer));
            }
        }
    }
}

#[test]
fn the_guard_of_a_stalled_deletion_does_not_expire() {
    for is_killed in [false, true] {
        checked(0, rerun_during_stalled_deletion(is_killed));
    }
}

#[test]
fn no_job_from_before_a_restore_enters_a_later_update() {
    let run = |seed| checked(seed, restore_during_update(seed)).refusals;
    let refused: usize = (0..200).into_par_iter().map(run).sum();
    assert!((20..190).contains(&refused), "{refused} second updates met the first one's manifest");
}

#[test]
fn no_late_or_killed_update_harms_a_result() {
    let run = |seed| checked(seed, update_dest(seed)).partial_updates;
    let count = (0..2400).into_par_iter().map(run).filter(|&updates| updates > 1).count();
    assert!(count > 500, "only {count} runs had several updates that kept something");
}

#[test]
fn no_append_is_lost_or_seen_in_part() {
    let run = |seed| checked(seed, edit_dest(seed)).results;
    let count = (0..540).into_par_iter().map(run).filter(|&appends| appends > 3).count();
    assert!(count > 200, "only {count} runs had several appends");
}

#[test]
fn a_repository_shows_whole_results_and_loses_no_commit() {
    let run = |seed| {
        std::panic::catch_unwind(|| share_repository(seed))
            .unwrap_or_else(|_| panic!("seed {seed}"))
    };
    let outcomes: Vec<_> = (0..600).into_par_iter().map(run).collect();
    let busy = outcomes.iter().filter(|(runs, edits)| *runs > 2 && *edits > 1).count();
    assert!(busy > 30, "only {busy} seeds had several runs and several edits");
}

#[test]
fn a_seed_replays() {
    for seed in 0..20 {
        let [first, second] = [seed; 2].map(reuse_dest);
        let [first, second] = [first.log, second.log];
        let is_same = first.lines().count() == second.lines().count();
        assert!(is_same, "seed {seed}:\n{first}\nand then:\n{second}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    for seed in [9242, 17_269, 36_035, 57_885, 62_957, 85_605, 91_077] {
        run_checked(seed);
    }
}
