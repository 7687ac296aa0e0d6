//! Maps, chains of aggregates and dependent stages: their values under faults, and their hashes.

use std::{collections::BTreeMap, ops::Range};

use futures::executor::block_on;
use gridshift_cluster::JobState;
use gridshift_events::Event::{JobEnded, LeaderStarted};
use gridshift_formats::{CatalogQuery, ResultEncoder, open_catalog, request_hash};
use gridshift_grid::Period;
use gridshift_plan::{PhysicalPlan, RequestFlags};
use gridshift_shuffle::Task;
use gridshift_sim::{
    ChunkFault, EventPattern, FaultKind, FaultPhase, Formula, Scenario, SimEvent::*, Workload,
    pattern, run, sweep,
};
use gridshift_storage::OsStores;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// Asserts that no seed breaks a promise, and that each of the `patterns` occurs in some run.
fn check_sweep(seeds: Range<u64>, draw: fn(u64) -> Scenario, patterns: &[EventPattern]) {
    let sweep = sweep(seeds, draw, patterns);
    assert!(sweep.violations.is_empty(), "{:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

/// Like [`check_sweep`]. Some runs must kill a node, and some must restart a sub-shuffle.
fn check_sweep_with_losses(seeds: Range<u64>, draw: fn(u64) -> Scenario) {
    let patterns = [
        pattern!(Engine(LeaderStarted { epoch: 1.., .. })),
        pattern!(FaultInjected { kind: FaultKind::Kill, .. }),
    ];
    check_sweep(seeds, draw, &patterns);
}

#[test]
fn random_formulas_keep_every_promise() {
    let patterns = [
        pattern!(Engine(LeaderStarted { label, epoch: 1.., .. }) if label.starts_with("stage ")),
        pattern!(Engine(gridshift_events::Event::CoordinatorElected { term: 2 })),
        pattern!(ReplyLost { key } if key.contains("intermediate")),
        pattern!(FaultInjected { kind: FaultKind::Kill, phase: FaultPhase::Publishing, .. }),
        pattern!(UserTold(JobState::Cancelled)),
        pattern!(DestWiped { .. }),
    ];
    check_sweep(0..300, Scenario::draw_with_formulas, &patterns);
}

#[test]
fn random_climatologies_keep_every_promise() {
    let patterns = [
        pattern!(Engine(LeaderStarted { label, .. }) if label.contains("day=3..4")),
        pattern!(Engine(LeaderStarted { label, epoch: 1.., .. }) if label.contains("month=")),
        pattern!(ReplyLost { key } if key.contains("intermediate")),
        pattern!(FaultInjected { kind: FaultKind::Kill, phase: FaultPhase::Publishing, .. }),
    ];
    check_sweep(0..150, Scenario::draw_with_climatologies, &patterns);
}

#[test]
fn random_sparse_weights_keep_every_promise() {
    let patterns = [
        pattern!(Engine(LeaderStarted { epoch: 1.., .. })),
        pattern!(Engine(gridshift_events::Event::CoordinatorElected { term: 2 })),
        pattern!(ReplyLost { key } if key.contains("attachments")),
        pattern!(FaultInjected { kind: FaultKind::Kill, .. }),
    ];
    check_sweep(0..120, Scenario::draw_with_weights, &patterns);
}

#[test]
fn random_contractions_keep_every_promise() {
    check_sweep_with_losses(0..80, Scenario::draw_with_pairs);
}

#[test]
fn random_selections_with_gaps_keep_every_promise() {
    check_sweep_with_losses(0..80, Scenario::draw_with_gaps);
}

#[test]
fn random_concatenations_keep_every_promise() {
    check_sweep_with_losses(0..80, Scenario::draw_with_concatenations);
}

#[test]
fn random_windows_and_blocks_keep_every_promise() {
    check_sweep_with_losses(0..120, Scenario::draw_with_windows);
    check_sweep_with_losses(0..120, Scenario::draw_with_blocks);
}

#[test]
fn random_split_axes_keep_every_promise() {
    check_sweep_with_losses(0..40, Scenario::draw_with_splits);
}

#[test]
fn random_neighbourhoods_keep_every_promise() {
    check_sweep_with_losses(0..40, Scenario::draw_with_neighbourhoods);
}

/// The oracle knows the result of the input before the change and after it, and of no mixture.
#[test]
fn a_chunk_that_changes_between_two_stages_fails_the_job() {
    let input = || Box::new(Formula::Input);
    let maximum = Formula::OverTime("max", None, input());
    let below = Formula::Binary("subtract", input(), maximum.into());
    let formulas = vec![Formula::OverTime("min", Some(Period::Month), below.into())];
    let scenario = |chunk_fault| {
        let workload = Workload { formulas: formulas.clone(), chunk_fault, ..Workload::of(None) };
        Scenario::fault_free(1, workload)
    };
    let committed_s = run(&scenario(None)).times_s(&pattern!(ManifestWritten { .. }))[0];
    let just_after = std::time::Duration::from_secs_f64(committed_s + 0.001);
    let report = run(&scenario(Some(ChunkFault::Rewritten(just_after))));
    assert_eq!(report.violation, None);
    assert!(report.has(&pattern!(Engine(JobEnded { error: Some(error), .. })
        if error.contains("t2m/c/1000/0/0 has changed since stage 0"))));
}

/// The second of three stages reads the source and the first stage's output. It must not commit.
#[test]
fn an_intermediate_output_never_mixes_two_versions_of_a_chunk() {
    let input = || Box::new(Formula::Input);
    let below_maximum =
        Formula::Binary("subtract", input(), Formula::OverTime("max", None, input()).into());
    let median = Formula::OverTime("median", None, below_maximum.into());
    let above = Formula::Binary("subtract", input(), median.into());
    let formulas = vec![Formula::OverTime("min", Some(Period::Month), above.into())];
    let scenario = |chunk_fault| {
        let workload = Workload { formulas: formulas.clone(), chunk_fault, ..Workload::of(None) };
        Scenario::fault_free(1, workload)
    };
    let committed_s = run(&scenario(None)).times_s(&pattern!(ManifestWritten { .. }))[0];
    let just_after = std::time::Duration::from_secs_f64(committed_s + 0.001);
    let report = run(&scenario(Some(ChunkFault::Rewritten(just_after))));
    assert_eq!(report.violation, None);
    let failed_s = report.times_s(&pattern!(UserTold(JobState::Failed)))[0];
    assert!(report.times_s(&pattern!(ManifestWritten { .. }))[1] > failed_s);
}

#[test]
fn seeds_that_once_broke_a_promise_keep_it() {
    // The last sub-shuffle read the shortest files, and needed more memory than the estimate said.
    assert_eq!(run(&Scenario::draw_with_windows(257)).violation, None);
    for seed in [1_600_649, 1_600_668, 1_600_672] {
        assert_eq!(run(&Scenario::draw_with_formulas(seed)).violation, None, "seed {seed}");
    }
    for seed in [1_700_990, 1_701_082] {
        assert_eq!(run(&Scenario::draw_with_gaps(seed)).violation, None, "seed {seed}");
    }
}

/// Formulas that are this short differ in little, so each pair that differs in one step tests that step.
#[test]
fn plans_with_different_answers_never_share_a_hash() {
    const HOURS: u64 = 800;
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
    let mut value = |_| if rng.random_ratio(1, 9) { f32::NAN } else { rng.random::<u16>().into() };
    let input: Vec<Vec<f32>> = (0..HOURS).map(|_| (0..2).map(&mut value).collect()).collect();
    let source = "synth://?years=2019&grid=1x2".parse().unwrap();
    let catalog = block_on(open_catalog(&OsStores, &source, &CatalogQuery::default())).unwrap();
    let flags = RequestFlags {
        isel: vec![format!("time=:{HOURS}").parse().unwrap()],
        ..Default::default()
    };

    let mut by_hash = BTreeMap::<_, Vec<_>>::new();
    let drawn =
        (1..=3).cycle().take(3000).chain([0; 500]).chain([4; 300]).chain([5; 300]).map(|depth| {
            match depth {
                4 => Formula::draw_with_windows(rng, HOURS),
                5 => Formula::draw_with_blocks(rng, HOURS, 2),
                0 => Formula::draw_grouped(rng, HOURS),
                _ => Formula::draw(rng, HOURS, depth),
            }
        });
    // Each of these selections has several spellings, and neighbours that differ by one step.
    let sliced =
        (0..4).flat_map(|first| (0..4).map(move |second| (first, second))).map(|(a, b)| {
            let steps = Formula::Steps(b..9, Formula::Steps(a..20, Formula::Input.into()).into());
            Formula::OverTime("sum", None, Formula::Steps(0..4, steps.into()).into())
        });
    for formula in drawn.chain(sliced) {
        let logical = Formula::plan(std::slice::from_ref(&formula), &flags);
        let plan = PhysicalPlan::new(catalog.dataset(), &logical).unwrap();
        let recipe = |index| {
            let sub_shuffle = plan.sub_shuffle(index);
            let (pipeline, encoder) =
                (plan.pipeline_of(&sub_shuffle), ResultEncoder::new(&plan, &sub_shuffle));
            let arrays = vec![catalog.array("t2m"); pipeline.leaves().len()];
            Task { sub_shuffle, pipeline, arrays, encoder, upstream: None }.recipe()
        };
        let resume_hash = request_hash(&*catalog, &plan, &source).to_le_bytes().to_vec();
        // Only the stages that read no other are cached.
        let cache_keys = (!plan.has_intermediates())
            .then(|| (0..plan.sub_shuffles()).flat_map(recipe).collect());
        let answer = format!("{:?}", formula.evaluate(&input));
        for hash in [resume_hash].into_iter().chain(cache_keys) {
            by_hash.entry(hash).or_default().push((formula.clone(), answer.clone()));
        }
    }
    let mut respelled = 0;
    for pair in by_hash.values().flat_map(|sharers| sharers.windows(2)) {
        assert!(pair[0].1 == pair[1].1, "{:?} and {:?} share a hash", pair[0].0, pair[1].0);
        respelled += u32::from(pair[0].0 != pair[1].0);
    }
    assert!(by_hash.len() > 1000, "only {} plans differ", by_hash.len());
    assert!(respelled > 0, "no two formulas share a hash, so no answers were compared");
}

/// Each hour fetches the twelve tiles of its key again. The slower store makes that take far longer
/// than the limit (journal 754).
#[test]
#[should_panic(expected = "a job has not ended")]
fn an_anomaly_does_not_spend_minutes_on_reading_its_climatology_again() {
    let drawn = Scenario::draw_with_climatologies(31_701_742);
    let report = run(&Scenario { store_ms: 120, sequential_faults: Vec::new(), ..drawn });
    assert_eq!(report.violation, None);
}
