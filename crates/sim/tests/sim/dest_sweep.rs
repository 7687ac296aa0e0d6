//! Every operation that changes DEST, with a kill, a delay or a repeat at its requests.
//!
//! All cases together take over a core-hour: `make simulate SEEDS=dest`. These tests delay every write on S3,
//! which kills its sender too, and run a fixed sample of all other cases.

use gridshift_sim::{BucketKind, Case, DestSweep, Extent, Layout, Operation, Subject};

/// One case in this many is in the sample.
const SAMPLE: u64 = 200;

/// Returns how many cases have met a known bug.
fn sweep(operations: &[Operation]) -> usize {
    let subjects = Subject::all().filter(|subject| operations.contains(&subject.operation));
    let sweeps = subjects.map(|subject| {
        let delays_every_write =
            subject.bucket == BucketKind::S3 && subject.layout != Layout::Zarr2;
        subject.sweep(Extent { one_in: SAMPLE, has_pairs: false, delays_every_write })
    });
    let DestSweep { cases, known, failures, .. } = sweeps.sum();
    assert!(cases > 100, "only {cases} cases were run");
    let lines: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(lines.is_empty(), "{} of {cases} cases failed:\n{}", lines.len(), lines.join("\n"));
    known
}

#[test]
fn a_killed_first_run_is_finished() {
    sweep(&[Operation::FirstRun]);
}

#[test]
fn a_killed_update_is_finished() {
    // An expected failure: after a late write, `verify` calls a sound repository on S3 damaged.
    assert!(sweep(&[Operation::Update]) > 0, "take the false alarm out of `is_known_to_break`");
}

#[test]
fn a_killed_edit_is_finished() {
    sweep(&[Operation::Append, Operation::RegionWrite, Operation::AddVariable]);
}

#[test]
fn a_killed_edit_of_a_foreign_store_is_finished() {
    sweep(&[Operation::ForeignAppend, Operation::ForeignRegionWrite]);
}

#[test]
fn a_killed_overwrite_is_finished() {
    sweep(&[Operation::Overwrite]);
}

#[test]
fn a_killed_deletion_is_finished() {
    sweep(&[Operation::Delete]);
}

/// Expected failures. Once one is gone, take it out of `is_known_to_break` too.
#[test]
fn the_known_bugs_are_still_there() {
    for start in ["first-run/zarr3/s3/other", "first-run/zarr3/s3/anew"] {
        let mut cases = (1..=60).map(|request| format!("{start}/delay@{request}"));
        let is_broken = |text: String| {
            let case: Case = text.parse().expect("it is a case");
            case.replay().1.is_some_and(|violation| case.is_known_to_break(&violation))
        };
        assert!(cases.any(is_broken), "no case of {start} meets its known bug any more");
    }
}

#[test]
fn a_case_replays_from_its_text() {
    let text = "update/zarr3/s3/anew/kill-after@60/repeat@3";
    let case: Case = text.parse().expect("it is a case");
    assert_eq!(case.to_string(), text);
    let strikes = || {
        let (log, violation) = case.replay();
        assert_eq!(violation, None);
        // Keys hold ids that each run draws anew, but their lengths are fixed.
        let lines = log.lines().enumerate().filter(|(_, line)| line.contains(" strikes "));
        lines.map(|(number, line)| (number, line.len())).collect::<Vec<_>>()
    };
    let first = strikes();
    assert_eq!((first.len(), &first), (2, &strikes()));
}

/// Every job waits for these round trips, so no step may add one unnoticed (journal 4170).
#[test]
fn a_first_run_makes_few_round_trips() {
    for subject in Subject::all().filter(|subject| subject.operation == Operation::FirstRun) {
        let [s3, azure, gcs] = match subject.layout {
            Layout::Zarr3 => [36, 32, 29],
            Layout::Zarr2 => [50, 44, 39],
            Layout::Icechunk => [67, 63, 60],
        };
        let allowed = match subject.bucket {
            BucketKind::S3 | BucketKind::S3ByName => s3,
            BucketKind::Azure => azure,
            BucketKind::Gcs => gcs,
        };
        let cost = subject.cost();
        assert!(cost.round_trips <= allowed, "{subject:?} may make {allowed}, and costs {cost:?}");
    }
}

/// The tombstone of a killed deletion must not condemn what the next command writes (journal 4150).
#[test]
fn a_killed_deletion_spares_the_next_overwrite_of_a_repository() {
    for request in 1..=60 {
        let text = format!("delete/icechunk/s3/other/delay@{request}");
        let case: Case = text.parse().expect("it is a case");
        assert_eq!(case.replay().1, None, "{text}");
    }
}
