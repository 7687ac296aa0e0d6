//! Random scenarios, which find the combinations of faults that nobody thought of.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use gridshift_events::{Event::*, ShardLossCause};
use gridshift_sim::{
    ChunkFault, EventPattern, FaultKind, FaultPhase, InputStore, Scenario, SimEvent::*, Sweep,
    pattern, run, sweep,
};

/// The mechanisms that depend on how the input is read.
fn input_mechanisms() -> Vec<EventPattern> {
    vec![
        pattern!(Engine(LeaderStarted { aggregates_partially: true, .. })),
        pattern!(Engine(LeaderStarted { uses_feedback: true, .. })),
        pattern!(Engine(InputReplaced { .. })),
        pattern!(PoisonChunkRead),
    ]
}

fn other_mechanisms() -> Vec<EventPattern> {
    vec![
        pattern!(Engine(JobEnded { error: Some(it), .. }) if it.contains("has changed since")),
        pattern!(Engine(LeaderStarted { compacts_eagerly: true, .. })),
        pattern!(Engine(LeaderStarted { epoch: 1, .. })),
        pattern!(Engine(CoordinatorElected { term: 2 })),
        pattern!(Engine(TileCompacted { .. })),
        pattern!(Engine(TilePruned { .. })),
        pattern!(Engine(TileOpened { is_bit_packed: true, fits_in_memory: true })),
        pattern!(Engine(TileOpened { is_bit_packed: true, fits_in_memory: false })),
        pattern!(Engine(ShardLost { cause: ShardLossCause::FeedbackFailed, .. })),
        pattern!(Engine(ShardLost { cause: ShardLossCause::SpillCorrupt, .. })),
        pattern!(Engine(ScratchQuarantined { .. })),
        pattern!(Engine(ShardsAssigned { deferred: 1.., .. })),
        pattern!(Engine(RetryCharged { .. })),
        pattern!(Engine(ReaderCrashed { .. })),
        pattern!(Engine(DecodingInChild { inputs: 1.. })),
        pattern!(Engine(JobAwaitsLargerNode { .. })),
        pattern!(SpillFileCreated),
        pattern!(BitFlipped),
        pattern!(ReplyLost { .. }),
        pattern!(UserTold(gridshift_cluster::JobState::Cancelled)),
        pattern!(DestWiped { .. }),
    ]
}

/// Every kind of fault, and a kill and a pause in each phase of a job.
fn faults() -> Vec<EventPattern> {
    use FaultPhase::{Claiming, Closing, Committing, Publishing, Reading, Spilling, Staging};
    let injected = |kind, phase: Option<FaultPhase>| {
        EventPattern::new(format!("{kind:?} in {phase:?}"), move |event| {
            matches!(event, FaultInjected { kind: k, phase: p, .. }
                if *k == kind && phase.is_none_or(|phase| phase == *p))
        })
    };
    let phases = [Claiming, Reading, Spilling, Staging, Committing, Publishing, Closing];
    let in_phase =
        |phase| [FaultKind::Kill, FaultKind::Pause].map(|kind| injected(kind, Some(phase)));
    let kinds = FaultKind::ALL.map(|kind| injected(kind, None));
    kinds.into_iter().chain(phases.into_iter().flat_map(in_phase)).collect()
}

/// No run broke a promise, and each pattern occurred in some run: otherwise it was not tested.
fn assert_passed_and_covered(sweep: &Sweep) {
    assert!(sweep.violations.is_empty(), "see `make simulate SEEDS=N`: {:#?}", sweep.violations);
    assert!(sweep.coverage.values().all(|&runs| runs > 0), "{:#?}", sweep.coverage);
}

/// Like [`sweep`]. A chunk that changes at a random time seldom does so while its job runs. So the first
/// seeds run again, with a chunk that changes at some point of the run that they would have without that.
fn sweep_with_changes(
    seeds: Range<u64>,
    draw: impl Fn(u64) -> Scenario + Sync,
    patterns: &[EventPattern],
) -> Sweep {
    let with_fault = |seed, chunk_fault| {
        let mut scenario = Scenario { faults: Vec::new(), ..draw(seed) };
        scenario.workloads.iter_mut().for_each(|workload| workload.chunk_fault = chunk_fault);
        scenario
    };
    let changing = |seed: u64| {
        let report = run(&with_fault(seed, None));
        let times_s = |pattern| report.times_s(&pattern);
        let first_s = times_s(pattern!(Engine(LeaderStarted { .. }))).first().copied();
        let last_s = times_s(pattern!(ManifestWritten { .. })).last().copied();
        let share = [0.3, 0.6, 0.9, 1.0][seed as usize % 4];
        let at_s = first_s.zip(last_s).map_or(0.0, |(first, last)| first + share * (last - first));
        with_fault(seed, Some(ChunkFault::Rewritten(Duration::from_secs_f64(at_s))))
    };
    let changed = sweep(seeds.start..seeds.start + 32, changing, patterns);
    let mut all = sweep(seeds, &draw, patterns);
    all.violations.extend(changed.violations);
    // All other mechanisms must occur in the plain runs.
    let is_of_change = |name: &str| name.contains("InputReplaced") || name.contains("has changed");
    for (pattern, runs) in changed.coverage.into_iter().filter(|(name, _)| is_of_change(name)) {
        *all.coverage.entry(pattern).or_default() += runs;
    }
    all
}

/// One seed in six is a rolling restart that may drop its other faults. With 1,200 seeds, a
/// thousand keep all of theirs. `mutants.py` runs the same range.
#[test]
fn random_scenarios_keep_every_promise() {
    let patterns: Vec<_> =
        [input_mechanisms(), other_mechanisms(), faults()].into_iter().flatten().collect();
    assert_passed_and_covered(&sweep_with_changes(0..1200, Scenario::draw, &patterns));
}

#[test]
fn every_promise_is_kept_when_the_input_is_prefetched() {
    let draw = |seed: u64| {
        let stores = [InputStore::CompressedObjects, InputStore::UncompressedObjects];
        Scenario { input_store: stores[seed as usize % 2], ..Scenario::draw(seed) }
    };
    assert_passed_and_covered(&sweep_with_changes(2000..2400, draw, &input_mechanisms()));
}

#[test]
fn every_promise_is_kept_by_requests_with_several_branches() {
    let draw = |index: u64| {
        let stores =
            [InputStore::Files, InputStore::CompressedObjects, InputStore::UncompressedObjects];
        let scenario = Scenario::draw(Scenario::FIRST_SEED_WITH_BRANCHES + 2 * index);
        Scenario { input_store: stores[index as usize % 3], ..scenario }
    };
    let patterns = [
        pattern!(Engine(LeaderStarted { blocks_per_batch: 2.., .. })),
        pattern!(Engine(LeaderStarted { aggregates_partially: false, uses_feedback: true, .. })),
        pattern!(Engine(LeaderStarted { aggregates_partially: false, uses_feedback: false, .. })),
        pattern!(Engine(TileCompacted { .. })),
        pattern!(Engine(TileOpened { fits_in_memory: false, .. })),
        pattern!(Engine(ShardLost { cause: ShardLossCause::FeedbackFailed, .. })),
        pattern!(Engine(JobEnded { error: Some(it), .. }) if it.contains("has changed since")),
    ];
    assert_passed_and_covered(&sweep_with_changes(0..300, draw, &patterns));
}

#[test]
fn every_promise_is_kept_when_jobs_read_one_source() {
    let patterns = [pattern!(Engine(CopyStarted { is_derived: true, .. }))];
    assert_passed_and_covered(&sweep(7000..7300, Scenario::draw_with_shared_source, &patterns));
}

/// A coordinator is paused while it claims DEST. It resumes after the user has cancelled that job,
/// removed DEST and submitted again to its successor.
#[test]
fn a_replaced_coordinator_does_not_fence_off_a_newer_job() {
    assert_eq!(run(&Scenario::draw_with_shared_source(1_450_270)).violation, None);
}

#[test]
fn every_promise_is_kept_when_kept_blocks_are_replayed() {
    let patterns = [
        pattern!(Engine(BlocksReplayed { is_complete: true, .. })),
        pattern!(Engine(BlocksReplayed { is_complete: false, .. })),
        pattern!(Engine(ShardLost { cause: ShardLossCause::FeedbackFailed, .. })),
        pattern!(Engine(LeaderStarted { blocks_per_batch: 2.., .. })),
    ];
    assert_passed_and_covered(&sweep(4000..4300, Scenario::draw_with_lost_owners, &patterns));
}

#[test]
fn every_promise_is_kept_under_random_settings() {
    let seeds = Scenario::TESTED_SEEDS_WITH_TUNING;
    assert_passed_and_covered(&sweep_with_changes(seeds, Scenario::draw, &input_mechanisms()));
}

#[test]
fn every_promise_is_kept_when_statistics_are_precomputed() {
    let patterns = [
        pattern!(Engine(PrecomputeFinished { .. })),
        pattern!(Engine(PrecomputeFailed { error, .. }) if error.contains("has changed since")),
        pattern!(Engine(PrecomputeFailed { error, .. }) if error.contains("do not fit")),
        pattern!(Engine(PrecomputeFailed { error, .. }) if error.contains("space is full")),
        pattern!(Engine(CachedResultRejected { .. })),
        pattern!(Engine(LeaderStarted { epoch: 1, .. })),
        pattern!(Engine(CoordinatorElected { term: 2 })),
    ];
    assert_passed_and_covered(&sweep(7000..7600, Scenario::draw_with_precomputing, &patterns));
}

/// A leader gave up, its attempt counted as holding nothing, and the next took the memory that
/// either needed for a shard (journal 113).
#[test]
fn a_second_attempt_leaves_room_for_shards_when_a_leader_gives_up() {
    assert_eq!(run(&Scenario::draw(1_250_404)).violation, None);
}

/// The first coordinator is paused before it has recorded the nodes' sizes. Its successor is small,
/// and hears nothing at first (journal 176).
#[test]
fn a_successor_waits_for_large_nodes_before_it_refuses_a_job() {
    assert_eq!(run(&Scenario::draw(1_150_932)).violation, None);
}

/// A job that waited for another's attempt added a silent node to it, each time that it was taken
/// off (journal 955).
#[test]
fn a_waiting_job_brings_no_silent_node_back_into_a_gang() {
    assert_eq!(run(&Scenario::draw_with_lasting_fault(21_100_488)).violation, None);
}

/// An outage of DEST had spent most of a sub-shuffle's retries, and one silent leader spent the rest
/// (journal 959).
#[test]
fn a_silent_leader_fails_no_job_that_has_outlived_an_outage() {
    assert_eq!(run(&Scenario::draw_with_precomputing(7063)).violation, None);
}

/// A user removed DEST while a publisher waited to repeat its copies, which then lost their answers
/// (journal 748).
#[test]
fn a_dest_that_is_removed_while_a_publisher_loses_answers_can_be_used_again() {
    assert_eq!(run(&Scenario::draw_with_formulas(27_600_087)).violation, None);
    assert_eq!(run(&Scenario::draw_with_many_faults(25_200_227)).violation, None);
}

/// Most of a gang left cleanly with the coordinator, and so did the next two coordinators (journal 749).
#[test]
fn a_gang_that_leaves_between_coordinators_costs_no_retry() {
    assert_eq!(run(&Scenario::draw_with_formulas(31_600_117)).violation, None);
}

/// A leader's gang fell silent while one coordinator after another left (journal 756).
#[test]
fn a_gang_that_leaves_among_many_coordinators_costs_no_retry() {
    assert_eq!(run(&Scenario::draw_with_many_faults(33_200_756)).violation, None);
}

/// The only node is stopped and replaced every few seconds, always by one of its size (journal 757).
/// It has the least memory that an estimate names. Only simulated objects need more than that, since
/// an estimate takes them for the synthetic source that they replace (journal 1944).
#[test]
fn a_job_of_several_stages_outlives_many_restarts_of_its_only_node() {
    let drawn = Scenario::draw_with_formulas(33_600_982);
    assert_eq!(run(&Scenario { input_store: InputStore::Files, ..drawn.clone() }).violation, None);
    assert_eq!(run(&drawn.with_spare_memory(1 << 20)).violation, None);
}

/// A node woke from a pause, and for a moment took the reads of a cancelled job for hung (journal 751).
#[test]
fn a_node_that_wakes_is_not_too_small_for_a_new_job() {
    assert_eq!(run(&Scenario::draw_with_many_faults(31_200_809)).violation, None);
}

/// The large nodes had lost their disks, and a small one had kept its own (journal 751).
#[test]
fn a_refusal_names_the_failed_disks_of_the_large_nodes() {
    assert_eq!(run(&Scenario::draw_with_many_faults(31_200_994)).violation, None);
}

/// A dozen sub-shuffles gave up on the source at once, and each was charged as a try (journal 1941).
#[test]
fn an_outage_of_two_seconds_fails_no_job_of_many_sub_shuffles() {
    assert_eq!(run(&Scenario::draw_with_splits(318)).violation, None);
}

/// One owner after another gave up on DEST, and that time was not counted (journal 1941).
#[test]
fn a_dest_that_goes_before_the_last_shard_fails_its_job_in_time() {
    assert_eq!(run(&Scenario::draw_with_lasting_fault(71_101_610)).violation, None);
}

/// The draw shortened the batches after it had sized the nodes, which then fitted no plan (journal 2120).
#[test]
fn nodes_under_churn_fit_their_workloads() {
    assert_eq!(run(&Scenario::draw_with_churn(90_400_020)).violation, None);
}

/// An excluded owner staged its shard after all, and the heir kept its only space for it (journal 2120).
#[test]
fn a_job_of_two_passes_ends_although_an_excluded_owner_stages_its_shard() {
    assert_eq!(run(&Scenario::draw_with_lasting_fault(96_004_216)).violation, None);
}

/// A job that just fitted a gang of three failed on six such nodes (journal 2120).
#[test]
fn more_nodes_fail_no_job_that_fits_fewer() {
    let mut scenario = Scenario::draw_with_splits(96_007_808);
    (scenario.nodes, scenario.faults) = (6, Vec::new());
    scenario.users.truncate(1);
    scenario.users[0].interruption = None;
    assert_eq!(run(&scenario).violation, None);
}

/// A submission was checked only with the widest gang (journal 2805).
#[test]
fn more_nodes_refuse_no_job_that_fits_fewer() {
    assert_eq!(run(&Scenario::draw_with_splits(96_015_806)).violation, None);
}

/// A queued job's chunk crashed the only large node until the job ahead of it failed (journal 2120).
#[test]
fn a_poison_chunk_of_a_queued_job_does_not_fail_the_job_ahead() {
    let drawn = Scenario::draw_with_climatologies(96_014_537);
    let scenario = |seed| Scenario { seed, ..drawn.clone() };
    assert_passed_and_covered(&sweep(
        96_014_537..96_014_549,
        scenario,
        &[pattern!(PoisonChunkRead)],
    ));
}

/// The only large node failed a probe after it had fallen silent, and was avoided when it came back (journal 3207).
#[test]
fn a_job_goes_back_to_its_only_large_node_although_that_has_failed_a_probe() {
    assert_eq!(run(&Scenario::draw(200_005_440)).violation, None);
}

/// Two owners were behind, and left the reading to the third, which had a backlog (journal 3208).
#[test]
fn some_member_reads_although_each_has_a_reason_to_rest() {
    assert_eq!(run(&Scenario::draw(200_005_631)).violation, None);
}

/// A frame of feedback had a flipped bit in its attempt's id, and was acknowledged and dropped (journal 3566).
#[test]
fn a_frame_with_a_damaged_header_is_sent_again() {
    assert_eq!(run(&Scenario::draw(200_045_990)).violation, None);
}

/// The next coordinator started at the address of the last, and members lost their work (journal 3209).
#[test]
fn a_coordinator_at_the_address_of_the_last_keeps_its_gangs() {
    let drawn = Scenario::draw(200_006_292);
    let scenario = |seed| Scenario { seed, ..drawn.clone() };
    let failover = pattern!(Engine(CoordinatorElected { term: 2 }));
    assert_passed_and_covered(&sweep(drawn.seed..drawn.seed + 12, scenario, &[failover]));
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
    assert_eq!(traces.collect::<BTreeSet<_>>().len(), 24);
}

#[test]
fn no_job_waits_for_a_fault_that_never_ends() {
    let patterns = [
        pattern!(Engine(NodeTakenOffJob { .. })),
        pattern!(Engine(JobEnded { error: Some(it), .. }) if it.contains("does not answer")),
    ];
    assert_passed_and_covered(&sweep(0..100, Scenario::draw_with_lasting_fault, &patterns));
}

/// Two nodes get no answer from the source, and a poison chunk kills the third. Each of four jobs
/// waited a minute for those two in turn (journals 755 and 1800).
#[test]
fn a_poison_chunk_fails_its_job_in_time_beside_jobs_that_wait_for_silent_nodes() {
    assert_eq!(run(&Scenario::draw_with_lasting_fault(31_101_983)).violation, None);
}

/// Only a restarted node can read the source, and each of four jobs waited for the other five (journal 1800).
#[test]
fn queued_jobs_go_to_the_only_node_that_their_source_answers() {
    assert_eq!(run(&Scenario::draw_with_lasting_fault(71_102_312)).violation, None);
}
