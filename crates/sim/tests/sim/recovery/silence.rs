//! Faults that never end: silent stores, hung disks, and nodes that are sick beside healthy ones.

use gridshift_sim::{SharedStore, SourceFormat};

use super::*;

const FIRST_READ: (FaultPhase, u32) = (FaultPhase::Reading, 0);

fn for_good(target: FaultTarget, kind: FaultKind, trigger: (FaultPhase, u32)) -> Fault {
    fault(target, kind, trigger, Fault::FOR_GOOD.as_secs())
}

/// Ten sub-shuffles, each so small that one node is its whole gang.
fn days() -> Workload {
    Workload { hours: 240, by: Some(Period::Day), ..p90() }
}

fn commits_within(report: &RunReport, seconds: f64) -> bool {
    never_fails(report) && wait_s(report, &pattern!(UserTold(Committed))) < seconds
}

#[test]
fn a_job_whose_source_falls_silent_fails_within_three_minutes() {
    let silent = for_good(FaultTarget::All, FaultKind::SilentSource, FIRST_READ);
    for input_store in [InputStore::Files, InputStore::CompressedObjects] {
        for (nodes, workload) in [(1, p90()), (3, p90()), (6, days())] {
            let silent = Scenario { nodes, input_store, ..scenario(workload, &[silent]) };
            check(&silent.with_spare_memory(MIB), |report| {
                wait_s(report, &pattern!(UserTold(Failed))) < 180.0
                    && report.has(&job_error("the source"))
            });
        }
    }
}

fn check_queued_jobs_fail_in_time(kind: FaultKind) {
    let mut gone = for_good(FaultTarget::All, kind, FIRST_READ);
    gone.trigger.delay = Duration::from_secs(1);
    let jobs = vec![(3.0, Workload { reuse: false, ..Workload::yearly_p90(1) }); 12];
    let report = run(&Scenario { nodes: 2, faults: vec![gone], ..Scenario::of_jobs(0, jobs) });
    let last_s = report.waits_s().into_iter().take(12).fold(0.0, f64::max);
    assert!(last_s < 180.0, "with {kind:?}, queued jobs were told after {last_s} s");
    assert_eq!(report.violation, None);
}

#[test]
fn queued_jobs_all_fail_within_three_minutes_when_their_store_is_gone() {
    check_queued_jobs_fail_in_time(FaultKind::SilentSource);
    check_queued_jobs_fail_in_time(FaultKind::DestGone);
}

#[test]
fn queued_jobs_all_fail_within_three_minutes_when_only_chunks_get_no_answer() {
    check_queued_jobs_fail_in_time(FaultKind::SilentChunks);
}

/// Three jobs with one result each gave up on DEST five times, and then left the turn to the next.
#[test]
fn jobs_that_take_turns_at_a_dest_that_is_gone_all_fail_within_three_minutes() {
    assert_eq!(run(&Scenario::draw_with_lasting_fault(51_000_162)).violation, None);
}

#[test]
fn queued_jobs_outlast_a_short_outage() {
    for (kind, seconds) in
        [(FaultKind::SilentSource, 80), (FaultKind::SilentChunks, 80), (FaultKind::DestGone, 30)]
    {
        let faults = vec![fault(FaultTarget::All, kind, FIRST_READ, seconds)];
        let jobs = vec![(3.0, Workload { hours: 240, reuse: false, ..p90() }); 12];
        check_once(&Scenario { nodes: 2, faults, ..Scenario::of_jobs(0, jobs) }, never_fails);
    }
}

/// The first job fails after 110 s. The others then ask their store, which answers after 28 s: sooner
/// than a request times out.
fn check_queued_jobs_await_slow_answers(kind: FaultKind) {
    let faults = vec![fault(FaultTarget::All, kind, FIRST_READ, 138)];
    let jobs = vec![(3.0, Workload { hours: 240, reuse: false, ..p90() }); 12];
    let report = run(&Scenario { nodes: 1, faults, ..Scenario::of_jobs(0, jobs) });
    assert!(report.violation.is_none() && report.has(&job_error("got no further")));
    assert!(!report.has(&job_error("that was asked")), "a slow answer failed queued jobs");
}

#[test]
fn a_job_that_fails_takes_no_queued_job_along_whose_chunks_are_only_slow() {
    check_queued_jobs_await_slow_answers(FaultKind::SilentChunks);
}

#[test]
fn a_job_that_fails_takes_no_queued_job_along_whose_metadata_is_only_slow() {
    check_queued_jobs_await_slow_answers(FaultKind::SilentSource);
}

/// Eight are planned at once, and the others ask the store from the 30th second on.
#[test]
fn submissions_that_wait_their_turn_outlast_a_short_outage() {
    let outage = fault(FaultTarget::All, FaultKind::SilentSource, (FaultPhase::Claiming, 0), 80);
    let stored = Workload { hours: 24, format: SourceFormat::Zarr(None), ..p90() };
    let queue = Scenario::of_jobs(0, vec![(3.0, stored); 12]);
    check_once(&Scenario { nodes: 2, faults: vec![outage], ..queue }, |report| {
        let accepted_s = report.times_s(&pattern!(Engine(JobAccepted { .. })));
        accepted_s[0] > 80.0 && accepted_s[11] < 100.0 && !report.log.contains("does not answer")
    });
}

#[test]
fn a_report_that_is_too_large_for_a_message_fails_its_job_at_once() {
    let oversized = for_good(FaultTarget::Actor, FaultKind::OversizedReports, FIRST_READ);
    let report = run(&scenario(p90(), &[oversized]));
    let failed_s = report.times_s(&job_error("a node cannot report on"));
    assert!(failed_s.first().is_some_and(|&failed_s| failed_s < 10.0), "{}", report.log);
}

/// Three leaders give up during the outage, and the fourth is killed after it.
#[test]
fn a_job_that_has_outlasted_an_outage_outlives_a_leader() {
    let outage = fault(FaultTarget::All, FaultKind::DestGone, (FaultPhase::Opening, 0), 52);
    let killed = fault(FaultTarget::Leader, FaultKind::Kill, LATE_READ, 1);
    let gave_up = pattern!(Engine(RetryCharged { cause: RetryCause::GaveUp, .. }));
    let both = Scenario { sequential_faults: vec![outage, killed], ..scenario(p90(), &[]) };
    check_when(&both, |report| report.count(&gave_up) == 3, never_fails);
}

#[test]
fn a_job_outlasts_a_long_pause_of_its_nodes() {
    for target in [FaultTarget::Actor, FaultTarget::All] {
        let paused = fault(target, FaultKind::Pause, LATE_READ, 200);
        check_once(&Scenario { nodes: 2, ..scenario(p90(), &[paused]) }, never_fails);
    }
}

#[test]
fn a_job_outlives_three_nodes_that_fall_silent_in_turn() {
    let silent = [0, 1, 2].map(|skip| {
        for_good(FaultTarget::Actor, FaultKind::SilentSource, (FaultPhase::Opening, skip))
    });
    let report = run(&scenario(Workload { hours: 24, ..p90() }, &silent));
    let has_failed = report.has(&job_error("does not answer"));
    assert!(!has_failed, "three silent nodes failed a job that three others could do");
}

#[test]
fn a_job_outlives_many_nodes_that_fall_silent_only_once_they_have_its_work() {
    let cases = [(5, 8), (12, 13)].into_iter();
    let kinds = [FaultKind::SilentSource, FaultKind::SilentChunks];
    for ((sick, nodes), kind) in cases.flat_map(|case| kinds.map(|kind| (case, kind))) {
        let silent = |skip| for_good(FaultTarget::Actor, kind, (FaultPhase::Opening, skip));
        let silent: Vec<_> = (0..sick).map(silent).collect();
        // Faults are injected only until the last user has begun.
        let jobs = [3.0, 400.0].map(|start_s| (start_s, Workload { hours: 24, ..p90() }));
        let faults = silent.clone();
        let report = run(&Scenario { nodes, faults, ..Scenario::of_jobs(0, jobs.into()) });
        let struck_s = report.times_s(&pattern!(FaultInjected { .. }));
        assert!(struck_s.len() == silent.len() && struck_s.iter().all(|&at_s| at_s < 400.0));
        let has_failed = report.has(&job_error("does not answer"));
        assert!(!has_failed, "{sick} silent nodes failed a job that others could do");
    }
}

/// A known issue: the time that is lost on each of those nodes is given back (journal 952).
#[test]
#[should_panic(expected = "the job failed only after")]
fn a_job_whose_nodes_all_fall_silent_in_turn_fails_within_three_minutes() {
    let silent =
        |skip| for_good(FaultTarget::Actor, FaultKind::SilentSource, (FaultPhase::Opening, skip));
    // Faults are injected only until the last user has begun.
    let jobs = [3.0, 600.0].map(|start_s| (start_s, Workload { hours: 24, ..p90() }));
    let faults = (0..12).map(silent).collect();
    let report = run(&Scenario { nodes: 12, faults, ..Scenario::of_jobs(0, jobs.into()) });
    let failed_s = report.times_s(&job_error("does not answer"))[0];
    assert!(failed_s < 183.0, "the job failed only after {failed_s} s");
}

#[test]
fn a_second_job_does_not_wait_for_a_node_that_the_first_found_silent() {
    let faults = vec![for_good(FaultTarget::Actor, FaultKind::SilentSource, FIRST_READ)];
    let jobs = vec![(3.0, days()), (100.0, days())];
    let report = run(&Scenario { nodes: 3, faults, ..Scenario::of_jobs(0, jobs) });
    let waits = report.count(&pattern!(Engine(NodeTakenOffJob { .. })));
    assert_eq!(waits, 1, "each job found the silent node for itself");
}

#[test]
fn a_new_coordinator_knows_which_node_is_silent() {
    let silent = for_good(FaultTarget::Leader, FaultKind::SilentSource, (FaultPhase::Opening, 0));
    let mut killed = fault(FaultTarget::Coordinator, FaultKind::Kill, (FaultPhase::Opening, 0), 1);
    killed.trigger.delay = Duration::from_secs(80);
    let jobs = Scenario::of_jobs(0, vec![(3.0, days()), (100.0, days())]);
    check(&Scenario { nodes: 3, faults: vec![silent, killed], ..jobs }, |report| {
        let waits_s = report.times_s(&pattern!(Engine(NodeTakenOffJob { .. })));
        never_fails(report) && waits_s.last().is_some_and(|&last_s| last_s < 80.0)
    });
}

#[test]
fn a_node_works_again_once_its_store_answers_it() {
    let silent = fault(FaultTarget::Leader, FaultKind::SilentSource, (FaultPhase::Opening, 0), 70);
    let jobs = Scenario::of_jobs(0, vec![(3.0, days()), (100.0, p90())]);
    check(&Scenario { nodes: 2, faults: vec![silent], ..jobs }, |report| {
        let whole_gangs_s = report.times_s(&pattern!(Engine(LeaderStarted { members: 2, .. })));
        report.log.contains("is cut off from a store") && whole_gangs_s.last() > Some(&100.0)
    });
}

#[test]
fn a_job_finds_the_few_nodes_that_its_source_answers() {
    for kind in [FaultKind::SilentSource, FaultKind::SilentChunks] {
        let silent = [for_good(FaultTarget::Third, kind, (FaultPhase::Opening, 0)); 3];
        let sick = Scenario { nodes: 24, ..scenario(Workload { hours: 24, ..p90() }, &silent) };
        check(&sick, |report| commits_within(report, 90.0));
    }
}

#[test]
fn a_node_that_gets_no_answer_from_the_source_leaves_its_work_to_the_others() {
    let silent = for_good(FaultTarget::Actor, FaultKind::SilentSource, FIRST_READ);
    for input_store in [InputStore::Files, InputStore::CompressedObjects] {
        for (nodes, workload) in [(3, days()), (2, p90()), (6, p90())] {
            let sick = Scenario { nodes, input_store, ..scenario(workload, &[silent]) };
            check(&sick.with_spare_memory(MIB), |report| commits_within(report, 60.0));
        }
    }
}

#[test]
fn a_node_whose_scratch_disk_hangs_goes_on_without_it() {
    let hung = for_good(FaultTarget::Actor, FaultKind::HangDisk, (FaultPhase::Spilling, 0));
    for nodes in [1, 2, 3] {
        let sick = Scenario { nodes, ..scenario(rechunk(), &[hung]) };
        check(&sick, |report| commits_within(report, 120.0));
    }
}

#[test]
fn one_leader_after_another_that_nothing_can_reach_resigns() {
    let unreachable = [0, 1, 2].map(|skip| {
        for_good(FaultTarget::Actor, FaultKind::BlockInbound, (FaultPhase::Opening, skip))
    });
    check(&scenario(p90(), &unreachable), |report| commits_within(report, 60.0));
}

#[test]
fn a_source_that_answers_after_a_minute_and_a_half_fails_no_job() {
    let stall = fault(FaultTarget::All, FaultKind::SilentSource, FIRST_READ, 90);
    for (nodes, workload) in [(1, p90()), (6, p90()), (6, Workload { hours: 24, ..p90() })] {
        let sequential_faults = vec![stall; 2];
        let stalls = Scenario { nodes, sequential_faults, ..scenario(workload, &[]) };
        check_once(&stalls, never_fails);
    }
}

#[test]
fn jobs_that_wait_their_turn_at_a_very_slow_store_do_not_fail() {
    let store = SharedStore { latency: Duration::from_secs(25), ..SharedStore::ARCHIVE };
    let slow = Workload { hours: 48, store: Some(store), ..p90() };
    let queue = Scenario { nodes: 2, ..Scenario::of_jobs(0, vec![(3.0, slow); 4]) };
    let report = run(&queue);
    assert!(never_fails(&report) && report.waits_s().last().is_some_and(|&last_s| last_s > 200.0));
}

/// Runs `scenario` with its own seed. No promise may break, and `holds` must be true.
fn check_once(scenario: &Scenario, holds: impl Fn(&RunReport) -> bool) {
    let report = run(scenario);
    assert!(report.violation.is_none() && holds(&report), "{scenario:?}\n{}", report.log);
}

/// Runs a job of 2,000 chunks, each of which takes so long to read, and one of which has this `fault`.
fn long_read(chunk_ms: u64, fault: ChunkFault) -> RunReport {
    let store = SharedStore { chunk_time: Duration::from_millis(chunk_ms), ..SharedStore::ARCHIVE };
    let long = Workload { store: Some(store), chunk_fault: Some(fault), ..p90() };
    run(&Scenario { nodes: 2, ..Scenario::of_jobs(0, vec![(3.0, long)]) })
}

#[test]
fn a_chunk_that_changes_early_in_a_long_read_restarts_it_within_three_minutes() {
    let report = long_read(120, ChunkFault::Rewritten(Duration::from_secs(5)));
    let again_s = report.times_s(&pattern!(Engine(LeaderStarted { .. })))[1];
    assert!(again_s < 180.0, "the change was noticed after {again_s} s");
    assert!(report.violation.is_none() && !report.has(&job_error("changed")));
}

#[test]
#[should_panic(expected = "the corrupt chunk was reported after")]
fn a_chunk_that_cannot_be_decoded_fails_a_long_read_within_three_minutes() {
    let told_s = long_read(150, ChunkFault::Panics).times_s(&job_error("while computing"))[0];
    assert!(told_s < 180.0, "the corrupt chunk was reported after {told_s} s");
}

/// Kills thirty coordinators of so many `nodes`, each some `renewals` of its lease after the last,
/// before a job can commit anything.
fn lose_thirty_coordinators(nodes: usize, renewals: u32, chunk_ms: u64) -> RunReport {
    lose_thirty_coordinators_with_seed(0, nodes, renewals, chunk_ms)
}

fn lose_thirty_coordinators_with_seed(
    seed: u64,
    nodes: usize,
    renewals: u32,
    chunk_ms: u64,
) -> RunReport {
    run_with_thirty_kills(&thirty_kills(seed, nodes, renewals, chunk_ms))
}

fn thirty_kills(seed: u64, nodes: usize, renewals: u32, chunk_ms: u64) -> Scenario {
    let trigger = (FaultPhase::Leasing, renewals);
    let mut killed = fault(FaultTarget::Coordinator, FaultKind::Kill, trigger, 1);
    killed.trigger.delay = Duration::from_millis(100);
    let store = SharedStore { chunk_time: Duration::from_millis(chunk_ms), ..SharedStore::ARCHIVE };
    // Faults are injected only until the last user has begun.
    let late = (300.0, Workload { hours: 24, ..p90() });
    let jobs = vec![(3.0, Workload { store: Some(store), ..p90() }), late];
    let sequential_faults = vec![killed; 30];
    Scenario { nodes, sequential_faults, ..Scenario::of_jobs(seed, jobs) }
}

fn run_with_thirty_kills(scenario: &Scenario) -> RunReport {
    let report = run(scenario);
    assert!(report.has(&pattern!(Engine(CoordinatorElected { term: 25.. }))));
    // These jobs read for longer than a run may last. Any failure must still have a true cause.
    assert!(
        report.violation.iter().all(|broken| broken.detail == "a job has not ended"),
        "{}",
        report.log
    );
    report
}

/// No node lives for more than some seconds, and the job needs a quarter of an hour.
#[test]
fn thirty_kills_of_its_only_node_fail_a_job_only_because_it_keeps_nothing() {
    let report = lose_thirty_coordinators(1, 6, 400);
    assert!((113.0..183.0).contains(&report.times_s(&job_error("makes no net progress"))[0]));
}

#[test]
fn a_healthy_job_outlives_thirteen_kills_of_one_sub_shuffles_leaders() {
    let kill = |skip| fault(FaultTarget::Actor, FaultKind::Kill, (FaultPhase::Opening, skip), 1);
    let report = run(&scenario(p90(), &(0..13).map(kill).collect::<Vec<_>>()));
    assert_eq!(report.count(&pattern!(FaultInjected { .. })), 13);
    assert!(never_fails(&report), "leaders that were killed failed a healthy job");
}

/// Each restart keeps nothing, and comes long before the job could commit.
#[test]
fn a_job_whose_nodes_all_restart_before_anything_is_kept_fails_within_three_minutes() {
    let store = SharedStore { chunk_time: Duration::from_millis(400), ..SharedStore::ARCHIVE };
    // Faults are injected only until the last user has begun.
    let late = (300.0, Workload { hours: 24, ..p90() });
    let jobs = vec![(3.0, Workload { hours: 240, store: Some(store), ..p90() }), late];
    let mut killed = fault(FaultTarget::All, FaultKind::Kill, (FaultPhase::Opening, 0), 1);
    killed.trigger.delay = Duration::from_secs(10);
    for nodes in [1, 3] {
        let sequential_faults = vec![killed; 16];
        let restarts = Scenario { nodes, sequential_faults, ..Scenario::of_jobs(0, jobs.clone()) };
        check_once(&restarts, |report| {
            let failed_s = report.times_s(&job_error("makes no net progress"));
            failed_s.first().is_some_and(|&failed_s| failed_s < 183.0)
        });
    }
}

/// Each try lasts longer than the last, and so gets further than all before it.
#[test]
fn tries_that_keep_nothing_fail_a_job_in_time_although_each_gets_further() {
    let store = SharedStore { chunk_time: Duration::from_millis(400), ..SharedStore::ARCHIVE };
    // Faults are injected only until the last user has begun.
    let late = (300.0, Workload { hours: 24, ..p90() });
    let jobs = vec![(3.0, Workload { hours: 240, store: Some(store), ..p90() }), late];
    let kill = |earlier: u32| {
        let mut kill = fault(FaultTarget::All, FaultKind::Kill, (FaultPhase::Opening, 0), 1);
        kill.trigger.delay = Duration::from_secs(3) + earlier * Duration::from_millis(700);
        kill
    };
    let sequential_faults = (0..20).map(kill).collect();
    let restarts = Scenario { nodes: 3, sequential_faults, ..Scenario::of_jobs(0, jobs) };
    let report = run(&restarts);
    let failed_s = report.times_s(&job_error("makes no net progress"));
    let is_in_time = failed_s.first().is_some_and(|failed_s| (113.0..183.0).contains(failed_s));
    assert_run(0, &restarts, &report, is_in_time);
}

/// The times at which a job fails whose batches outlast every one of its few `nodes`.
fn failed_while_keeping_nothing_s(seed: u64, (nodes, renewals): (usize, u32)) -> Vec<f64> {
    let report = lose_thirty_coordinators_with_seed(seed, nodes, renewals, 400);
    let failed_s = report.times_s(&job_error("makes no net progress"));
    assert_eq!(failed_s, report.times_s(&job_error("")));
    assert!(failed_s.iter().all(|&failed_s| failed_s >= 113.0), "{failed_s:?}");
    failed_s
}

/// Each node is lost within 15 s, for nearly four minutes. In about one run in six the job gets no
/// further for 110 s, and must then fail (journal 3562).
#[test]
fn a_job_on_two_nodes_outlives_thirty_coordinators_unless_it_gets_nowhere() {
    let has_failed = |&seed: &u64| !failed_while_keeping_nothing_s(seed, (2, 12)).is_empty();
    let failed: Vec<_> = (0..12).into_par_iter().filter(has_failed).collect();
    assert!(failed.len() < 6, "the job failed with the seeds {failed:?}");
}

/// A known issue: each chance gain restarts the deadline, which shows in one run in ten (journal 3562).
#[test]
#[should_panic(expected = "failed only after three minutes")]
fn a_job_on_two_nodes_that_gets_nowhere_fails_within_three_minutes() {
    let is_late =
        |seed| failed_while_keeping_nothing_s(seed, (2, 12)).iter().any(|&at_s| at_s >= 183.0);
    assert!(!(0..150).into_par_iter().any(is_late), "a job failed only after three minutes");
}

/// The kills last just over two minutes, and in one run in twenty the job gets no further meanwhile.
/// There are enough seeds to show a rise to one in four.
#[test]
fn a_job_on_three_nodes_outlives_thirty_coordinators_unless_it_gets_nowhere() {
    let failed_s =
        (0..36).into_par_iter().flat_map(|seed| failed_while_keeping_nothing_s(seed, (3, 6)));
    let failed_s: Vec<_> = failed_s.collect();
    assert!(failed_s.len() < 6 && failed_s.iter().all(|&at_s| at_s < 183.0), "{failed_s:?}");
}

/// The same kills, of nodes that live long enough to finish a batch.
#[test]
fn a_job_that_gains_on_three_nodes_outlives_thirty_coordinators() {
    (0..12).into_par_iter().for_each(|seed| {
        let mut scenario = thirty_kills(seed, 3, 6, 400);
        scenario.tuning.max_batch_inputs = 2;
        let report = run_with_thirty_kills(&scenario);
        assert!(never_fails(&report), "killed coordinators failed a healthy job with seed {seed}");
    });
}

#[test]
fn slow_reads_on_sixteen_nodes_outlive_thirty_coordinators() {
    (0..4).into_par_iter().for_each(|seed| {
        let report = lose_thirty_coordinators_with_seed(seed, 16, 8, 200_000);
        assert!(
            !report.has(&job_error("no net progress")),
            "slow reads were taken for no progress"
        );
    });
}

/// On so many nodes, most kills spare the ten readers. Thirty kills take about two minutes, and six more
/// follow so that they are sure to outlast that.
#[test]
fn a_job_whose_every_read_takes_minutes_outlives_thirty_coordinators() {
    [48, 56, 64].into_par_iter().for_each(|nodes| {
        let mut scenario = thirty_kills(0, nodes, 8, 200_000);
        scenario.sequential_faults.extend_from_within(..6);
        let report = run_with_thirty_kills(&scenario);
        assert!(report.times_s(&pattern!(FaultInjected { .. })).last() > Some(&120.0));
        assert!(
            !report.has(&job_error("no net progress")),
            "slow reads were taken for no progress on {nodes} nodes"
        );
    });
}

/// On 16 nodes, no batch is fetched whole while the kills last.
#[test]
fn a_healthy_job_outlives_thirty_coordinators() {
    let cases = [(5, 2, 400), (16, 8, 100)];
    cases.into_par_iter().for_each(|(nodes, renewals, chunk_ms)| {
        let report = lose_thirty_coordinators(nodes, renewals, chunk_ms);
        assert!(never_fails(&report), "killed coordinators failed a healthy job on {nodes} nodes");
    });
}
