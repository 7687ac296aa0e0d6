//! A thousand scenarios that nobody thought of.

use gridshift_sim::{FaultKind, InputStore, Scenario, run, sweep};

/// What must have happened in some run, or the seeds prove less than they seem to.
const MECHANISMS: &[&str] = &[
    "fold=true",
    "sieve=true",
    "thrifty=true",
    "a tile's blocks are merged",
    "a cut-off dropped a value",
    "a spill file is made",
    "squeezed=true at_once=true",
    "squeezed=true at_once=false",
    "gave back other bytes",
    "the scratch disk is out of use",
    "all=false",
    "a link flips a bit",
    "a reply is lost",
    "epoch=1",
    "term=2",
    "the user hears Cancelled",
    "DEST is wiped",
    "has changed since",
    "an input chunk kills its reader",
    "a retry budget is charged",
    "a reader has crashed",
    "crash markers are read most=",
    "a job waits for a larger node",
];

const PHASES: [&str; 7] =
    ["Claiming", "Reading", "Spilling", "Staging", "Committing", "Publishing", "Closing"];

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let harms = FaultKind::ALL.map(|kind| format!("FAULT {kind:?} in"));
    let phases = PHASES.iter().flat_map(|p| ["Kill", "Pause"].map(|h| format!("FAULT {h} in {p}")));
    let words: Vec<_> =
        MECHANISMS.iter().map(ToString::to_string).chain(harms).chain(phases).collect();
    let sweep = sweep(0..1000, Scenario::draw, &words);
    assert!(sweep.violations.is_empty(), "see `make simulate SEEDS=N`: {:#?}", sweep.violations);
    assert!(sweep.sightings.values().all(|&runs| runs > 0), "{:#?}", sweep.sightings);
}

#[test]
fn every_promise_is_kept_when_the_input_is_fetched_ahead() {
    let draw = |seed: u64| {
        let stores = [InputStore::CompressedObjects, InputStore::UncompressedObjects];
        Scenario { input_store: stores[seed as usize % 2], ..Scenario::draw(seed) }
    };
    let words = ["fold=true", "sieve=true", "has changed since", "an input chunk kills its reader"];
    let sweep = sweep(2000..2400, draw, &words.map(String::from));
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.sightings.values().all(|&runs| runs > 0), "{:#?}", sweep.sightings);
}

#[test]
fn one_seed_gives_one_trace() {
    let traces = (0..24).map(|seed| {
        let scenario = Scenario::draw(seed);
        let elsewhere = std::thread::spawn(move || run(&Scenario::draw(seed)));
        let report = run(&scenario);
        assert_eq!(report, elsewhere.join().unwrap(), "seed {seed}");
        assert_ne!(report.trace, run(&Scenario { seed: !seed, ..scenario }).trace);
        report.trace
    });
    assert_eq!(traces.collect::<std::collections::BTreeSet<_>>().len(), 24);
}
