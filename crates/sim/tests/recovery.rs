//! What a fault may cost, and the bugs that seeds have found.
//!
//! A seed's meaning shifts with every change to the engine's timing, so each bug is kept as the
//! faults that bring it about. All times are simulated.

use std::time::Duration;

use gridshift_grid::{Op, Period};
use gridshift_sim::{
    Fault, Harm, Interruption, Pattern, Phase, Quirk, Report, Scenario, When, Whom, Workload, run,
};
use rayon::prelude::*;

fn p90() -> Workload {
    Workload::of(Some(Op::Quantile(vec![0.9])))
}

fn rechunk() -> Workload {
    Workload::of(None)
}

fn fault(whom: Whom, harm: Harm, (phase, skip): (Phase, u32), lasting_s: u64) -> Fault {
    let when = When { phase, skip, delay: Duration::ZERO };
    Fault { when, whom, harm, lasting: Duration::from_secs(lasting_s) }
}

const LATE_READ: (Phase, u32) = (Phase::Reading, 12);

fn scenario(workload: Workload, faults: &[Fault]) -> Scenario {
    Scenario { faults: faults.to_vec(), ..Scenario::calm(0, workload) }
}

/// Has the user cancel its job after so long, and then run it again.
fn cancelling(after_ms: u64, mut scenario: Scenario) -> Scenario {
    let after = Duration::from_millis(after_ms);
    scenario.errands[0].interruption =
        Some(Interruption { workload: 0, after, cancel: true, wipe: false });
    scenario
}

/// Runs `scenario` under several seeds. Its faults must strike, no promise may break, and `holds`
/// must be true of each run.
fn check(scenario: &Scenario, holds: impl Fn(&Report) -> bool) {
    let runs = (0..6).into_par_iter().map(|seed| run(&Scenario { seed, ..scenario.clone() }));
    for (seed, report) in runs.collect::<Vec<_>>().iter().enumerate() {
        let struck = report.times_s("FAULT").len() == scenario.faults.len();
        let Report { violation, log, reads, carried_bytes, .. } = report;
        assert!(
            violation.is_none() && struck && holds(report),
            "seed {seed} of {scenario:?}\n{log}\n{violation:?}, {reads} reads, {carried_bytes} bytes"
        );
    }
}

/// The seconds from the first fault until `words` are said.
fn wait_s(report: &Report, words: &str) -> f64 {
    let struck_s = report.times_s("FAULT")[0];
    let said_s = report.times_s(words).into_iter().find(|&said_s| said_s >= struck_s);
    said_s.map_or(f64::INFINITY, |said_s| said_s - struck_s)
}

fn commits_at_once(report: &Report) -> bool {
    !report.log.contains("the user hears Failed")
}

#[test]
fn a_lost_coordinator_is_succeeded_within_ten_seconds() {
    use Harm::{Deafen, Destroy, Isolate, Kill, Mute, Pause, Split, Terminate, Wall};
    for harm in [Kill, Destroy, Terminate, Pause, Isolate, Mute, Deafen, Wall, Split] {
        let lost = scenario(p90(), &[fault(Whom::Coordinator, harm, LATE_READ, 60)]);
        check(&lost, |report| {
            wait_s(report, "coordinates term=2") < 10.0 && wait_s(report, "hears Committed") < 30.0
        });
    }
}

#[test]
fn nobody_waits_for_a_lost_or_deaf_owner_or_leader() {
    use Harm::{Deafen, Destroy, Isolate, Kill, Mute, Pause, Terminate, Wall};
    for whom in [Whom::Member, Whom::Leader] {
        for harm in [Kill, Destroy, Terminate, Pause, Isolate, Mute, Deafen, Wall] {
            let lost = scenario(p90(), &[fault(whom, harm, LATE_READ, 60)]);
            check(&lost, |report| wait_s(report, "hears Committed") < 15.0);
        }
    }
}

#[test]
fn only_lost_work_is_redone() {
    let calm = run(&scenario(rechunk(), &[]));
    assert_eq!(calm.reads, rechunk().hours);
    // By the time of staging, starting over would nearly double what is sent.
    for when in [LATE_READ, (Phase::Staging, 0)] {
        for whom in [Whom::Member, Whom::Leader, Whom::Coordinator] {
            let lost = scenario(rechunk(), &[fault(whom, Harm::Kill, when, 60)]);
            check(&lost, |Report { reads, carried_bytes, .. }| {
                *reads <= 2 * calm.reads && *carried_bytes < calm.carried_bytes * 13 / 10
            });
        }
    }
}

/// Enough batches that the job outlasts the leader's doubts.
fn long() -> Workload {
    Workload { hours: 8000, ..rechunk() }
}

#[test]
fn a_ten_times_slower_owner_has_its_work_moved() {
    let slow = fault(Whom::Member, Harm::Slow, (Phase::Reading, 0), 100);
    let slow = Scenario { work_ms: 80, ..scenario(long(), &[slow]) };
    check(&slow, |report| report.times_s("why=Slow").len() == 1);
}

#[test]
fn owners_that_are_merely_busy_keep_theirs() {
    let busy = scenario(rechunk(), &[fault(Whom::All, Harm::Slow, (Phase::Claiming, 0), 400)]);
    check(&Scenario { work_ms: 200, ..busy }, |report| {
        report.reads == rechunk().hours && !report.log.contains("work is moved")
    });
}

#[test]
fn an_owner_that_is_late_for_other_work_keeps_its_shards() {
    for seed in [1745, 2178, 103_296] {
        check(&Scenario::draw(seed), |report| !report.log.contains("work is moved"));
    }
}

#[test]
fn nodes_that_join_are_used() {
    let joined = scenario(long(), &[fault(Whom::All, Harm::Join, (Phase::Reading, 0), 1)]);
    let end_s = |report: &Report| report.times_s("hears Committed")[0];
    let alone = Scenario { nodes: 1, faults: Vec::new(), ..joined.clone() };
    let alone_s = end_s(&run(&alone));
    check(&Scenario { nodes: 1, ..joined }, |report| end_s(report) < 0.9 * alone_s);
}

#[test]
fn a_third_or_all_of_the_nodes_killed_in_any_phase() {
    use Phase::{Closing, Committing, Publishing, Spilling, Staging};
    for whom in [Whom::Third, Whom::All] {
        for phase in [(Spilling, 5), (Staging, 5), (Committing, 0), (Publishing, 5), (Closing, 0)] {
            check(&scenario(rechunk(), &[fault(whom, Harm::Kill, phase, 5)]), commits_at_once);
        }
    }
}

#[test]
fn owner_killed_while_staging() {
    for reduce in [p90().reduce, Some(Op::Median), Some(Op::Mean), None] {
        let killed = fault(Whom::Actor, Harm::Kill, (Phase::Staging, 3), 60);
        check(&scenario(Workload::of(reduce), &[killed]), commits_at_once);
    }
}

#[test]
fn leader_wakes_to_commit_after_a_cancel() {
    let paused = fault(Whom::Actor, Harm::Pause, (Phase::Committing, 0), 30);
    let late = Scenario { work_ms: 1, ..cancelling(2500, scenario(p90(), &[paused])) };
    check(&late, |report| report.log.contains("hears Cancelled"));
}

#[test]
fn a_cancel_that_comes_after_the_last_manifest_is_too_late() {
    let paused = fault(Whom::Actor, Harm::Pause, (Phase::Publishing, 5), 30);
    let late = Scenario { work_ms: 1, ..cancelling(2500, scenario(p90(), &[paused])) };
    check(&late, |report| {
        report.log.contains("the user cancels") && !report.log.contains("hears Cancelled")
    });
}

/// Sub-shuffles enough to keep three nodes full for a while.
fn many_days(harm: Harm) -> Scenario {
    let days = Workload { hours: 960, by: Some(Period::Day), ..p90() };
    let lost = fault(Whom::Coordinator, harm, (Phase::Committing, 12), 60);
    Scenario { nodes: 3, work_ms: 100, ..scenario(days, &[lost]) }
}

#[test]
fn a_successor_knows_at_once_what_is_committed() {
    for harm in [Harm::Kill, Harm::Pause] {
        check(&many_days(harm), |report| !report.log.contains("progress go back"));
    }
}

#[test]
fn a_lost_machine_is_given_up_sooner_than_a_coordinator_that_may_only_be_starved() {
    let takeover_s = |report: &Report| wait_s(report, "coordinates term=2");
    check(&many_days(Harm::Destroy), |report| takeover_s(report) < 5.0);
    check(&many_days(Harm::Pause), |report| takeover_s(report) > 6.0);
}

#[test]
fn an_input_that_kills_its_readers_fails_the_job() {
    let deadly = Workload { quirk: Some(Quirk::Deadly), ..p90() };
    check(&scenario(deadly, &[]), |report| !commits_at_once(report));
}

#[test]
fn a_panic_fails_its_job_at_once_and_no_node_is_lost() {
    let panics = scenario(Workload { quirk: Some(Quirk::Panics), ..p90() }, &[]);
    check(&panics, |report| {
        report.times_s("internal error while computing").len() == 1
            && report.times_s("a node starts").len() == panics.nodes
            && report.times_s("hears Committed").len() == 1
    });
}

/// The evidence misleads in about one run of a thousand. Accusing one batch alone did in one of five.
#[test]
fn the_deadly_input_is_among_those_accused() {
    let deadly = Workload { quirk: Some(Quirk::Deadly), ..p90() };
    let culprit = format!("t2m/c/{}/0/0", deadly.hours / 2);
    let reports: Vec<_> =
        (0..32).into_par_iter().map(|seed| run(&Scenario::calm(seed, deadly.clone()))).collect();
    let lines = reports.iter().flat_map(|report| report.log.lines());
    let accusations: Vec<_> = lines.filter(|line| line.contains("one of these kills")).collect();
    let wrong = accusations.iter().filter(|line| !line.contains(&culprit)).count();
    assert!(accusations.len() > 16 && wrong <= 1, "{wrong} of {}", accusations.len());
}

/// On a small, slow cluster each successor died before it had lost enough leaders to give up.
#[test]
fn an_input_that_kills_leaders_and_coordinators_by_turns_fails_the_job() {
    for seed in [101_837, 103_517] {
        let deadly = Scenario { faults: Vec::new(), ..Scenario::draw(seed) };
        check(&deadly, |report| report.times_s("hears Failed")[0] < 300.0);
    }
}

/// On these it takes up to half a minute to read as far as that input, and it kills all who know.
#[test]
fn a_deadly_input_is_found_within_three_minutes_however_long_the_way_to_it() {
    for seed in [208_372, 213_064, 213_190, 216_233] {
        let mut deadly = Scenario { faults: Vec::new(), ..Scenario::draw(seed) };
        deadly.errands.retain(|it| deadly.workloads[it.workload].quirk == Some(Quirk::Deadly));
        check(&deadly, |report| {
            report.times_s("node after node died").first().is_some_and(|&ended_s| ended_s < 180.0)
        });
    }
}

/// Its tiles do not fit in memory, and all disks fail while all nodes are paused.
#[test]
fn a_job_may_fail_if_its_nodes_wake_to_find_every_disk_failed() {
    let runs =
        (0..6).into_par_iter().map(|seed| run(&Scenario { seed, ..Scenario::draw(304_856) }));
    let reports: Vec<_> = runs.collect();
    assert!(reports.iter().all(|report| report.violation.is_none()));
}

#[test]
fn failed_disks_are_blamed_for_a_job_that_fails_and_for_one_that_is_refused() {
    let failed = fault(Whom::All, Harm::FailDisk, (Phase::Reading, 0), 100);
    let one_tile = Workload { tile: (24, 36), ..long() };
    check(&Scenario { nodes: 1, ..scenario(one_tile, &[failed]) }, |report| {
        let blamed = report.times_s("scratch disks have failed on 1 of 1 nodes");
        blamed.len() > 1 && !report.log.contains("--memory")
    });
}

#[test]
fn a_job_fails_in_bounded_time_when_dest_is_gone() {
    let gone = scenario(p90(), &[fault(Whom::All, Harm::DestGone, LATE_READ, 300)]);
    check(&gone, |report| wait_s(report, "hears Failed") < 180.0);
}

#[test]
fn cut_offs_damaged_on_their_way_to_a_reader() {
    let garbled = fault(Whom::Third, Harm::Garble, (Phase::Reading, 0), 30);
    let workload = Workload { pattern: Pattern::Trend, hours: 4000, ..p90() };
    check(&scenario(workload, &[garbled]), commits_at_once);
}

#[test]
fn coordinator_killed_while_it_fences_a_cancelled_job() {
    let killed = fault(Whom::Actor, Harm::Kill, (Phase::Closing, 1), 60);
    check(&cancelling(300, scenario(p90(), &[killed])), commits_at_once);
}

#[test]
fn coordinator_killed_while_it_fences_a_failed_job() {
    let rewritten =
        Workload { quirk: Some(Quirk::Rewritten(Duration::from_millis(1500))), ..p90() };
    let killed = fault(Whom::Actor, Harm::Kill, (Phase::Closing, 1), 60);
    check(&scenario(rewritten, &[killed]), |report| !commits_at_once(report));
}

#[test]
fn a_doomed_job_is_not_joined() {
    let mut wiped = Scenario { work_ms: 200, ..scenario(p90(), &[]) };
    let after = Duration::from_secs(1);
    wiped.errands[0].interruption =
        Some(Interruption { workload: 0, after, cancel: false, wipe: true });
    check(&wiped, commits_at_once);
}

#[test]
fn every_node_paused_while_a_job_closes() {
    let paused = fault(Whom::All, Harm::Pause, (Phase::Closing, 0), 60);
    check(&scenario(p90(), &[paused]), commits_at_once);
}

#[test]
fn a_node_that_cannot_work_is_not_given_the_same_sub_shuffle_again() {
    let days = Workload { hours: 240, by: Some(Period::Day), ..p90() };
    let walled = fault(Whom::Member, Harm::Wall, (Phase::Claiming, 0), 200);
    check(&Scenario { nodes: 2, work_ms: 200, ..scenario(days, &[walled]) }, commits_at_once);
}
