//! Nodes that are stopped save what they hold, and others go on from it (journal 1340).

use gridshift_sim::{CacheSetup, SharedStore};

use super::*;

const HOURS: u64 = 4000;
/// How long the store takes to serve the input.
const READ_TIME: Duration = Duration::from_secs(40);

fn mean() -> Workload {
    Workload::of(Some(Reduction::of("mean")))
}

fn every_exchange() -> [Workload; 4] {
    [mean(), p90(), Workload { more_reductions: vec![Reduction::of("mean")], ..p90() }, rechunk()]
}

fn at_share(share: f64, target: FaultTarget, kind: FaultKind) -> Fault {
    let fault = Fault::after_reading_for(READ_TIME.mul_f64(share), target, kind);
    Fault { duration: Duration::from_secs(20), ..fault }
}

/// Six nodes read for `time` from a store that is the limit.
fn reading_for(time: Duration, workload: Workload, faults: &[Fault]) -> Scenario {
    let store = SharedStore { chunk_time: time / HOURS as u32, ..SharedStore::ARCHIVE };
    let workload = Workload { hours: HOURS, store: Some(store), ..workload };
    Scenario { nodes: 6, faults: faults.to_vec(), ..Scenario::in_short_batches(workload) }
}

/// All nodes get SIGTERM halfway, and new ones start 20 s later.
fn restarted(workload: Workload) -> Scenario {
    reading_for(READ_TIME, workload, &[at_share(0.5, FaultTarget::All, FaultKind::Terminate)])
}

/// Faults are injected only until the last user has begun, and the run's deadline counts from then.
fn lasting(seconds: u64, mut scenario: Scenario) -> Scenario {
    scenario.workloads.push(Workload { hours: 24, ..p90() });
    let start = Duration::from_secs(seconds);
    scenario.users.push(UserScript { start, workload: 1, interruption: None });
    scenario
}

fn has_restored(report: &RunReport) -> bool {
    report.has(&pattern!(Engine(ShardRestored { elements: 1.., .. })))
}

fn has_resumed(max_reads: f64) -> impl Fn(&RunReport) -> bool {
    move |report| {
        never_fails(report)
            && has_restored(report)
            && !report.has(&pattern!(Engine(CheckpointDiscarded { .. })))
            && report.reads as f64 <= max_reads * HOURS as f64
    }
}

fn has_discarded(report: &RunReport, why: &'static str) -> bool {
    report.has(&pattern!(Engine(CheckpointDiscarded { reason }) if reason.contains(why)))
}

#[test]
fn a_short_quiet_job_saves_nothing() {
    check(&reading_for(READ_TIME, p90(), &[]), |report| {
        !report.has(&pattern!(Engine(CheckpointSaved { .. })))
    });
}

#[test]
fn nodes_with_empty_disks_go_on_after_all_were_stopped() {
    for workload in every_exchange() {
        check(&restarted(workload), has_resumed(1.15));
    }
}

/// Each batch of `workload` lasts much of the 200 s of reading, and keeps its sums in its reader.
fn in_long_batches(workload: Workload, faults: &[Fault]) -> Scenario {
    reading_in_long_batches(5 * READ_TIME, workload, faults)
}

fn reading_in_long_batches(time: Duration, workload: Workload, faults: &[Fault]) -> Scenario {
    let mut scenario = reading_for(time, workload, faults);
    (scenario.tuning, scenario.capacity.threads) = (gridshift_tuning::Tuning::default(), 16);
    scenario.capacity.memory_bytes = 512 * MIB;
    scenario.tuning.max_batch_inputs = 2;
    scenario
}

fn with_partial_results() -> [Workload; 3] {
    let and = |name, first| Workload { more_reductions: vec![Reduction::of(name)], ..first };
    [mean(), and("max", mean()), and("mean", p90())]
}

#[test]
fn sums_that_readers_hold_are_kept_when_all_nodes_are_stopped() {
    let stops = [1.2, 3.5].map(|share| at_share(share, FaultTarget::All, FaultKind::Terminate));
    for workload in with_partial_results() {
        check(&in_long_batches(workload, &stops), has_resumed(1.2));
    }
}

/// Each batch lasts much of the 800 s of reading.
#[test]
fn sums_that_readers_hold_are_saved_now_and_then_and_survive_a_power_cut() {
    let cut = Fault::after_reading_for(Duration::from_mins(11), FaultTarget::All, FaultKind::Kill);
    for workload in with_partial_results().into_iter().take(2) {
        let scenario = reading_in_long_batches(20 * READ_TIME, workload, &[cut]);
        check(&lasting(1500, scenario), has_resumed(1.25));
    }
}

/// Until the power cut, some nodes get further in each batch than others. Both tries need 4,300 reads.
#[test]
fn a_node_that_gets_the_longest_rests_of_cut_batches_is_no_straggler() {
    let cut = Fault::after_reading_for(Duration::from_mins(11), FaultTarget::All, FaultKind::Kill);
    let scenario = reading_in_long_batches(20 * READ_TIME, mean(), &[cut]);
    check(&lasting(1500, scenario), has_resumed(1.1));
}

#[test]
fn sums_beside_a_quantile_survive_a_power_cut() {
    let cut = Fault::after_reading_for(Duration::from_mins(11), FaultTarget::All, FaultKind::Kill);
    let [.., workload] = with_partial_results();
    let report = run(&lasting(1500, reading_in_long_batches(20 * READ_TIME, workload, &[cut])));
    assert_eq!(report.violation, None);
    assert!(has_resumed(1.25)(&report), "the sums were not saved");
}

/// No node lives for over 30 s, and a batch takes longer.
#[test]
fn a_mean_ends_although_its_two_nodes_keep_being_killed_in_turn() {
    let report = run(&among_kills(in_long_batches(mean(), &[])));
    assert_eq!(report.violation, None);
    assert!(has_ended_among_kills(&report), "the mean kept too little");
}

#[test]
fn periodic_checkpoints_of_sums_cost_few_reads_and_little_time() {
    let time = Duration::from_secs(1300);
    for workload in with_partial_results() {
        check(&lasting(1300, reading_in_long_batches(time, workload, &[])), |report| {
            report.reads as f64 <= 1.1 * HOURS as f64
                && report.waits_s().iter().all(|&wait_s| wait_s < 1.1 * time.as_secs_f64())
        });
    }
}

/// The lost owner's shards lack the start of a batch, and the others only its end.
#[test]
fn a_crash_beside_a_node_that_leaves_with_its_sums_costs_only_time() {
    let leave = at_share(1.0, FaultTarget::Third, FaultKind::Terminate);
    for (workload, share) in with_partial_results().into_iter().zip([1.13, 1.2, 2.0]) {
        let faults = [leave, at_share(share, FaultTarget::Member, FaultKind::Kill)];
        check(&in_long_batches(workload, &faults), never_fails);
    }
}

#[test]
fn nodes_that_replace_others_save_when_those_would_have() {
    let kill = |minutes, target| Fault {
        duration: Duration::from_secs(1),
        ..Fault::after_reading_for(Duration::from_mins(minutes), target, FaultKind::Kill)
    };
    let replaced = [kill(2, FaultTarget::Coordinator), kill(3, FaultTarget::Coordinator)];
    let faults = [&replaced[..], &[kill(11, FaultTarget::All)]].concat();
    let scenario = Scenario { nodes: 2, ..reading_for(Duration::from_secs(700), p90(), &faults) };
    check(&lasting(1000, scenario), |report| never_fails(report) && has_restored(report));
}

/// `quiet` on two nodes, one of which is killed every 15 s for ten minutes.
fn among_kills(quiet: Scenario) -> Scenario {
    let kill = |number: u32| Fault {
        duration: Duration::from_secs(1),
        ..Fault::after_reading_for(
            number * Duration::from_secs(15),
            FaultTarget::Coordinator,
            FaultKind::Kill,
        )
    };
    let faults: Vec<_> = (1..=40).map(kill).collect();
    lasting(600, Scenario { nodes: 2, faults, ..quiet })
}

fn has_ended_among_kills(report: &RunReport) -> bool {
    let ended_s = report.times_s(&pattern!(UserTold(Committed)));
    never_fails(report) && ended_s.first().is_some_and(|&ended_s| ended_s < 600.0)
}

/// No node lives for over 30 s, and reading takes 150 s.
#[test]
fn a_job_ends_although_its_two_nodes_keep_being_killed_in_turn() {
    let scenario = among_kills(reading_for(Duration::from_secs(150), p90(), &[]));
    (0..3).into_par_iter().for_each(|seed| {
        let report = run(&Scenario { seed, ..scenario.clone() });
        assert_run(seed, &scenario, &report, has_ended_among_kills(&report));
    });
}

/// Each allocation reads far less than the first, and every second one far less than the one before.
#[test]
fn allocations_of_uneven_length_fail_no_job_that_keeps_its_progress() {
    let stop_after = |seconds| {
        let mut stop = fault(FaultTarget::All, FaultKind::Terminate, (FaultPhase::Opening, 0), 15);
        stop.trigger.delay = Duration::from_secs(seconds);
        stop
    };
    let mut scenario = Scenario { nodes: 2, ..reading_for(Duration::from_secs(500), p90(), &[]) };
    let lengths_s = [200].into_iter().chain([1, 12].repeat(7));
    scenario.sequential_faults = lengths_s.map(stop_after).collect();
    check(&lasting(700, scenario), |report| never_fails(report) && has_restored(report));
}

#[test]
fn a_rechunk_whose_tiles_are_streamed_goes_on_too() {
    let mut scenario = restarted(Workload { grid: (9, 16), tile: (9, 8), ..rechunk() });
    scenario.tuning.min_streamed_chunk_bytes = MIB;
    check(&scenario, has_resumed(1.15));
}

/// The new nodes have other ids, and so would group the inputs into other batches.
#[test]
fn nodes_with_their_old_disks_go_on_after_all_were_stopped() {
    let local_cache = Some(CacheSetup { bytes: MIB, decays: true });
    let input_store = InputStore::CompressedObjects;
    check(&Scenario { local_cache, input_store, ..restarted(p90()) }, has_resumed(1.1));
}

#[test]
fn spilled_blocks_are_saved_within_a_small_memory() {
    check(&restarted(rechunk()).with_spare_memory(0), |report| {
        has_resumed(1.1)(report) && report.has(&pattern!(SpillFileCreated))
    });
}

#[test]
fn a_gang_of_another_size_goes_on() {
    let away = Fault {
        duration: 3 * READ_TIME,
        ..at_share(0.2, FaultTarget::Third, FaultKind::Terminate)
    };
    for change in [away, at_share(0.2, FaultTarget::All, FaultKind::Join)] {
        let mut scenario = Scenario { nodes: 3, ..restarted(p90()) };
        scenario.faults.push(change);
        check(&scenario, has_resumed(1.15));
    }
}

/// Shorter batches would keep more cores busy, but the store is the limit.
#[test]
fn nodes_with_far_more_cores_go_on_from_a_checkpoint() {
    let away = |target, at_s, duration_s| {
        let mut kill = fault(target, FaultKind::Kill, (FaultPhase::Leasing, 0), duration_s);
        kill.trigger.delay = Duration::from_secs(at_s);
        kill
    };
    // The node of one thread is alone from the 6th second until it is stopped.
    let stop = at_share(0.5, FaultTarget::All, FaultKind::Terminate);
    let faults = [away(FaultTarget::Largest, 1, 5), away(FaultTarget::All, 2, 60), stop];
    let mut scenario = reading_for(READ_TIME, mean(), &faults);
    scenario.other_sizes =
        vec![Capacity { memory_bytes: 512 * MIB, threads: 16, ..scenario.capacity }; 5];
    (scenario.tuning.max_batch_inputs, scenario.users[0].start) = (2, Duration::from_secs(20));
    let report = run(&scenario);
    assert!(report.violation.is_none() && report.has(&pattern!(Engine(CheckpointSaved { .. }))));
    assert!(!has_discarded(&report, "other batches"), "the checkpoint was discarded");
}

/// An owner that reads nothing may be the first that the leader hears from.
#[test]
fn owners_without_a_batch_await_the_readers_that_are_stopped_with_them() {
    let mut scenario = Scenario { nodes: 40, ..restarted(mean()) };
    scenario.tuning = gridshift_tuning::Tuning::default();
    let sized = |number: u32| Capacity {
        memory_bytes: (16 * MIB) << (number % 4),
        threads: 1 + number % 3,
        ..scenario.capacity
    };
    scenario.other_sizes = (0..30).map(sized).collect();
    let is_early = |seed| {
        let report = run(&Scenario { seed, ..scenario.clone() });
        assert_eq!(report.violation, None);
        let saved_s = report.times_s(&pattern!(Engine(CheckpointSaved { .. })));
        let stopped_s = report.times_s(&pattern!(FaultInjected { .. }))[0];
        saved_s[0] < stopped_s + 1.0 && !has_resumed(1.15)(&report)
    };
    assert!(!(0..40).any(is_early), "an owner saved before the readers had delivered");
}

/// The readers' disks are full, so they cannot keep there what they have sent.
#[test]
fn a_node_that_leaves_hands_over_its_shards() {
    for target in [FaultTarget::Member, FaultTarget::GangLeader, FaultTarget::Third] {
        let full =
            Fault { duration: READ_TIME, ..at_share(0.0, FaultTarget::All, FaultKind::FillDisk) };
        let faults = [full, at_share(0.7, target, FaultKind::Terminate)];
        check(&reading_for(READ_TIME, p90(), &faults), has_resumed(1.1));
    }
}

/// A batch takes far longer than a leaving member waits for it.
#[test]
fn a_node_that_leaves_in_the_middle_of_a_batch_casts_no_suspicion_on_it() {
    let store = SharedStore { chunk_time: Duration::from_millis(100), ..SharedStore::ARCHIVE };
    let workload = Workload { store: Some(store), ..p90() };
    let mut leave = fault(FaultTarget::Member, FaultKind::Terminate, (FaultPhase::Opening, 0), 20);
    leave.trigger.delay = Duration::from_secs(3);
    let input_store = InputStore::CompressedObjects;
    check(&Scenario { nodes: 8, input_store, ..scenario(workload, &[leave]) }, |report| {
        never_fails(report) && !report.has(&pattern!(Engine(ReaderCrashed { .. })))
    });
}

#[test]
fn a_long_job_saves_now_and_then_and_survives_a_power_cut() {
    let cut = Fault::after_reading_for(Duration::from_mins(11), FaultTarget::All, FaultKind::Kill);
    check(&reading_for(Duration::from_secs(700), p90(), &[cut]), has_resumed(1.2));
}

#[test]
fn a_full_or_hanging_store_costs_the_periodic_checkpoints_and_no_time() {
    let time = Duration::from_secs(1300);
    for kind in [FaultKind::SmallStore, FaultKind::HangCheckpoints] {
        let fault = Fault { duration: time + READ_TIME, ..at_share(0.0, FaultTarget::All, kind) };
        check(&Scenario { nodes: 4, ..reading_for(time, p90(), &[fault]) }, |report| {
            never_fails(report)
                && (1..=4).contains(&report.count(&pattern!(Engine(CheckpointFailed { .. }))))
                && report.count(&pattern!(Engine(CoordinatorElected { .. }))) == 1
                && report.reads == HOURS
                && report.waits_s()[0] < 1.01 * time.as_secs_f64()
        });
    }
}

#[test]
fn nodes_that_fill_the_store_as_they_leave_free_it_for_the_next() {
    let mut scenario = restarted(p90());
    let small = at_share(0.0, FaultTarget::All, FaultKind::SmallStore);
    scenario.faults.push(Fault { duration: Fault::FOR_GOOD, ..small });
    check(&scenario, |report| {
        never_fails(report)
            && report.has(&pattern!(Engine(CheckpointFailed { .. })))
            && report.waits_s()[0] < 3.0 * READ_TIME.as_secs_f64()
    });
}

#[test]
fn checkpoints_give_their_space_to_the_result() {
    let small =
        Fault { duration: 2 * READ_TIME, ..at_share(0.0, FaultTarget::All, FaultKind::SmallDest) };
    let faults = [small, at_share(0.3, FaultTarget::Member, FaultKind::Terminate)];
    check(&reading_for(READ_TIME, p90(), &faults), has_resumed(1.1));
}

#[test]
fn shards_that_were_staged_are_kept() {
    let mut scenario = reading_for(READ_TIME / 4, rechunk(), &[]).with_spare_memory(0);
    (scenario.nodes, scenario.capacity.scratch_bytes) = (2, 2 * MIB);
    scenario.faults =
        vec![fault(FaultTarget::All, FaultKind::Terminate, (FaultPhase::Staging, 1), 20)];
    check(&scenario, |report| {
        never_fails(report) && report.has(&pattern!(Engine(ShardRestored { is_staged: true, .. })))
    });
}

/// Finishing frees a shard's blocks, and its receipt comes only after a slow write.
#[test]
fn a_stop_while_shards_are_being_staged_costs_no_read() {
    let stop = fault(FaultTarget::All, FaultKind::Terminate, (FaultPhase::Staging, 0), 20);
    check_when(
        &Scenario { store_ms: 200, ..reading_for(READ_TIME / 4, mean(), &[stop]) },
        has_restored,
        |report| never_fails(report) && report.reads == HOURS,
    );
}

/// A tile that was saved before its first bounds made new ones in an ownership without feedback.
#[test]
fn a_restored_shard_makes_no_feedback_once_that_has_failed() {
    for seed in [403, 777] {
        assert_eq!(run(&Scenario::draw(seed)).violation, None);
    }
}

#[test]
fn a_damaged_checkpoint_costs_only_time() {
    for workload in every_exchange() {
        let mut scenario = restarted(workload);
        let damage = at_share(0.4, FaultTarget::All, FaultKind::DamageCheckpoints);
        scenario.faults.push(Fault { duration: 2 * READ_TIME, ..damage });
        check_when(&scenario, |report| has_discarded(report, "data file is damaged"), never_fails);
    }
}

/// A chunk that has been read is rewritten while no node runs.
#[test]
fn a_stale_checkpoint_costs_only_time() {
    let chunk_fault = Some(ChunkFault::Rewritten(READ_TIME));
    for workload in every_exchange() {
        check(&restarted(Workload { chunk_fault, ..workload }), |report| {
            never_fails(report) && has_discarded(report, "has changed") && !has_restored(report)
        });
    }
}

#[test]
fn a_half_written_checkpoint_costs_only_time() {
    for workload in every_exchange() {
        let mut scenario = restarted(workload);
        let mut cut =
            fault(FaultTarget::Actor, FaultKind::NoStore, (FaultPhase::Checkpointing, 0), 25);
        cut.trigger.delay = Duration::from_millis(2);
        scenario.faults[0].duration = Duration::from_secs(30);
        scenario.faults.push(cut);
        let is_one_missing = |report: &RunReport| {
            report.count(&pattern!(Engine(CheckpointSaved { .. }))) == scenario.nodes - 1
        };
        check_when(&scenario, is_one_missing, |report| never_fails(report) && has_restored(report));
    }
}

/// The bounds in the checkpoint are wrong, and only the proof at the end can show it.
#[test]
fn a_shard_whose_proof_has_failed_does_not_take_its_checkpoint_again() {
    let scenario = restarted(Workload { pattern: ValuePattern::LateFall, ..p90() });
    check_when(&scenario, |report| has_discarded(report, "feedback"), never_fails);
}

/// Every run is checked for checkpoints that outlast their job.
#[test]
fn a_cancelled_job_leaves_no_checkpoint() {
    let leave = at_share(0.2, FaultTarget::Member, FaultKind::Terminate);
    check(&cancelling(25_000, reading_for(READ_TIME, p90(), &[leave])), |report| {
        let cancelled_s = report.times_s(&pattern!(UserTold(Cancelled)))[0];
        let restored_s = report.times_s(&pattern!(Engine(ShardRestored { .. })));
        restored_s.last().is_some_and(|&last_s| last_s < cancelled_s)
    });
}
