//! Who gets a store that is the limit, in simulated time (journal 083).

use std::time::Duration;

use gridshift_events::Event::{AttemptPreempted, CoordinatorElected};
use gridshift_reduce::Reduction;
use gridshift_sim::{
    CacheSetup, Fault, FaultKind, FaultPhase, FaultTarget, RunReport, Scenario, SharedStore,
    SimEvent::Engine, Trigger, Workload, pattern, run, sweep,
};
use rayon::prelude::*;

/// What the archive's store needs for two years.
const READ_S: f64 = 6.0;

fn years(years: u64) -> Workload {
    Workload { grid: (12, 18), tile: (3, 3), ..Workload::yearly_p90(years) }
}

/// A few hours in a bucket that takes 5 s for each.
fn stalled() -> Workload {
    let store = SharedStore { id: 1, latency: Duration::from_secs(5), ..SharedStore::ARCHIVE };
    Workload { hours: 24, store: Some(store), ..Workload::of(Some(Reduction::of("median"))) }
}

fn checked(scenario: &Scenario) -> RunReport {
    let report = run(scenario);
    assert_eq!(report.violation, None);
    report
}

fn wait_s(report: &RunReport, workload: usize) -> f64 {
    let wait = &report.waits(workload)[0];
    wait.end.as_secs_f64() - wait.start.as_secs_f64()
}

fn alone_s(scenario: &Scenario, workload: usize) -> f64 {
    let users = vec![scenario.users[workload]];
    wait_s(&checked(&Scenario { users, faults: Vec::new(), ..scenario.clone() }), workload)
}

/// The `short` job, submitted while the `long` one has the store.
fn beside(long: Workload, short: Workload) -> Scenario {
    Scenario::of_jobs(0, vec![(3.0, long), (4.5, short)]).cancelling(0, Duration::from_secs(20))
}

#[test]
fn two_years_take_hardly_longer_beside_thirty_and_the_store_stays_busy() {
    let whole = Workload { by: None, ..years(30) };
    let within = Workload { input_of: Some(0), ..years(2) };
    let scenarios =
        [beside(years(30), years(2)), beside(whole, years(2)), beside(years(30), within)];
    let alone_s = alone_s(&scenarios[0], 1);
    scenarios.par_iter().enumerate().for_each(|(case, scenario)| {
        let report = checked(scenario);
        let (wait_s, busy) = (wait_s(&report, 1), report.busy_share(0, &report.waits(1)[0]));
        assert!(wait_s <= 1.15 * alone_s, "case {case}: {wait_s} s, and {alone_s} s alone");
        assert!(busy >= 0.95, "case {case}: the store was {busy} busy");
    });
}

#[test]
fn a_lost_coordinator_costs_the_short_job_little_of_the_store() {
    let trigger = Trigger { phase: FaultPhase::Reading, skip: 0, delay: Duration::from_secs(1) };
    let (target, kind) = (FaultTarget::Coordinator, FaultKind::Kill);
    let faults = vec![Fault { trigger, target, kind, duration: Duration::from_secs(30) }];
    let report = checked(&Scenario { faults, ..beside(years(30), years(2)) });
    // The coordinator owns shards of one year, which is read again.
    assert!(wait_s(&report, 1) <= 1.15 * 1.5 * READ_S, "{} s", wait_s(&report, 1));
}

#[test]
fn jobs_that_wait_for_a_slow_bucket_do_not_hold_up_a_job_on_another_store() {
    let mut jobs = vec![(3.0, stalled()); 12];
    jobs.push((5.0, years(2)));
    let scenario = Scenario { nodes: 2, ..Scenario::of_jobs(0, jobs) };
    let (wait_s, alone_s) = (wait_s(&checked(&scenario), 12), alone_s(&scenario, 12));
    assert!(wait_s <= 1.15 * alone_s, "{wait_s} s, and {alone_s} s alone");
}

#[test]
fn a_job_on_cached_input_and_cold_ones_do_not_hold_each_other_back() {
    let cached = Workload { input_of: Some(0), reduce: Some(Reduction::of("median")), ..years(2) };
    let mut jobs = vec![(3.0, years(2)), (12.0, years(2)), (13.0, cached)];
    jobs.extend(vec![(12.5, years(2)); 5]);
    let local_cache = Some(CacheSetup { bytes: 16 << 20, decays: false });
    let report = checked(&Scenario { local_cache, ..Scenario::of_jobs(0, jobs) });
    let [first_s, cold_s, cached_s] = [0, 1, 2].map(|workload| wait_s(&report, workload));
    assert!(
        cached_s <= 0.25 * first_s && cold_s <= 1.15 * first_s,
        "{first_s} {cold_s} {cached_s}"
    );
}

#[test]
fn a_new_coordinator_lets_a_job_on_cached_input_pass_cold_ones() {
    let cached = Workload { input_of: Some(0), reduce: Some(Reduction::of("median")), ..years(2) };
    let mut jobs = vec![(3.0, years(2)), (41.0, cached)];
    jobs.extend(vec![(40.0, years(2)); 4]);
    let trigger = Trigger { phase: FaultPhase::Closing, skip: 0, delay: Duration::from_secs(2) };
    let (target, kind) = (FaultTarget::Coordinator, FaultKind::Kill);
    let faults = vec![Fault { trigger, target, kind, duration: Duration::from_secs(1) }];
    let local_cache = Some(CacheSetup { bytes: 16 << 20, decays: false });
    let report = checked(&Scenario { local_cache, faults, ..Scenario::of_jobs(0, jobs) });
    assert!(report.has(&pattern!(Engine(CoordinatorElected { term: 2 }))));
    let [cold_s, cached_s] = [0, 1].map(|workload| wait_s(&report, workload));
    assert!(cached_s <= 0.25 * cold_s, "{cached_s} s, and {cold_s} s cold");
}

#[test]
fn a_job_whose_input_is_mostly_cached_gets_its_misses_before_a_long_job() {
    let cached = Workload { input_of: Some(0), reduce: Some(Reduction::of("median")), ..years(2) };
    let jobs = vec![(3.0, years(2)), (12.0, years(30)), (16.0, cached)];
    let local_cache = Some(CacheSetup { bytes: 16 << 20, decays: true });
    let scenario = Scenario { local_cache, ..Scenario::of_jobs(0, jobs) };
    let report = checked(&scenario.cancelling(1, Duration::from_secs(30)));
    // A quarter of the cached files are lost.
    let [cold_s, cached_s] = [0, 2].map(|workload| wait_s(&report, workload));
    assert!(cached_s <= 0.5 * cold_s, "{cached_s} s, and {cold_s} s cold");
}

#[test]
fn a_long_job_gets_the_store_at_times_although_short_ones_keep_it_busy() {
    let one_month = Workload { hours: 744, ..years(1) };
    let shorts = (0..80).map(|number| (2.9 + 0.2 * f64::from(number), one_month.clone()));
    let long = Workload { hours: 3 * 744, by: Some(gridshift_grid::Period::Month), ..years(1) };
    let jobs = std::iter::once((3.0, long)).chain(shorts).collect();
    let report = checked(&Scenario { nodes: 4, ..Scenario::of_jobs(0, jobs) });
    let end = |workload| report.waits(workload)[0].end;
    assert!(end(0) < end(80), "{:?} {:?}", end(0), end(80));
}

#[test]
fn random_scenarios_on_shared_stores_keep_every_promise() {
    let violations = sweep(0..48, Scenario::draw_on_shared_stores, &[]).violations;
    assert!(violations.is_empty(), "{violations:#?}");
}

/// Holding jobs back must waste nothing: they end no later than if they ran one after another.
#[test]
fn random_jobs_take_no_longer_together_than_in_turn() {
    (0..16).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::draw_on_shared_stores(seed).with_spare_memory(48 << 20);
        (scenario.faults, scenario.sequential_faults) = Default::default();
        scenario
            .workloads
            .iter_mut()
            .for_each(|workload| (workload.chunk_fault, workload.reuse) = (None, false));
        let start = Duration::from_secs(3);
        scenario.users.iter_mut().for_each(|user| (user.start, user.interruption) = (start, None));
        let longest_s = |users: &[_]| {
            let report = checked(&Scenario { users: users.to_vec(), ..scenario.clone() });
            report.waits_s().into_iter().fold(0.0, f64::max)
        };
        let in_turn_s: f64 = scenario.users.chunks(1).map(longest_s).sum();
        let together_s = longest_s(&scenario.users);
        assert!(
            together_s <= 1.1 * in_turn_s,
            "seed {seed}: {together_s} s, and {in_turn_s} s in turn"
        );
    });
}

/// A job that fills a small node, and reads a bucket that takes `latency_s` for each request.
fn slow(id: u64, latency_s: u64) -> Workload {
    let store = SharedStore { id, latency: Duration::from_secs(latency_s), ..SharedStore::ARCHIVE };
    Workload { hours: 2000, store: Some(store), ..stalled() }
}

fn on_small_nodes(nodes: usize, jobs: Vec<(f64, Workload)>) -> Scenario {
    Scenario { nodes, ..Scenario::of_jobs(0, jobs) }.with_spare_memory(0)
}

fn preemptions(report: &RunReport) -> usize {
    report.count(&pattern!(Engine(AttemptPreempted { .. })))
}

#[test]
fn jobs_that_wait_for_a_slow_bucket_leave_small_nodes_to_a_job_on_another_store() {
    let jobs = vec![(3.0, slow(1, 20)), (3.0, slow(1, 20)), (5.0, years(2))];
    let minute = Duration::from_mins(1);
    let scenario = on_small_nodes(1, jobs).cancelling(0, minute).cancelling(1, minute);
    let (wait_s, alone_s) = (wait_s(&checked(&scenario), 2), alone_s(&scenario, 2));
    assert!(wait_s <= 1.5 * alone_s, "it waited for space: {wait_s} s, and {alone_s} s alone");
}

#[test]
fn jobs_on_two_slow_buckets_give_way_to_one_quick_job_after_another() {
    let mut jobs = vec![(3.0, slow(1, 2)), (4.0, slow(2, 3))];
    jobs.extend([10.0, 30.0, 50.0].map(|start_s| (start_s, years(2))));
    let end = Duration::from_secs(80);
    let scenario = on_small_nodes(1, jobs).cancelling(0, end).cancelling(1, end);
    let (report, alone_s) = (checked(&scenario), alone_s(&scenario, 2));
    for wait_s in [2, 3, 4].map(|workload| wait_s(&report, workload)) {
        assert!(wait_s <= 1.5 * alone_s, "{wait_s} s, and {alone_s} s alone");
    }
    assert!((3..=8).contains(&preemptions(&report)), "{}", report.log);
}

#[test]
fn a_job_that_has_begun_on_a_slow_bucket_gives_the_space_back_to_a_quick_one() {
    let scenario = on_small_nodes(1, vec![(3.0, years(8)), (4.0, slow(1, 20))]);
    let scenario = scenario.cancelling(1, Duration::from_mins(2));
    let (wait_s, alone_s) = (wait_s(&checked(&scenario), 0), alone_s(&scenario, 0));
    assert!(wait_s <= 1.5 * alone_s, "{wait_s} s, and {alone_s} s alone");
}

/// The wait for two years beside thirty over their wait alone, on so many `nodes`, which have
/// `spare_mib` above the least memory.
fn slowdown_beside_thirty(nodes: usize, spare_mib: u64, delay: Duration) -> f64 {
    let scenario = Scenario { nodes, ..beside(years(30), years(2)) };
    let mut scenario = scenario.with_spare_memory(spare_mib << 20);
    scenario.users[1].start += delay;
    wait_s(&checked(&scenario), 1) / alone_s(&scenario, 1)
}

fn check_slowdown(slowdown: f64) {
    assert!(slowdown <= 1.15, "the long job kept the store: {slowdown} times the wait alone");
}

#[test]
fn two_years_take_hardly_longer_beside_thirty_on_small_nodes() {
    [(8, 0), (1, 0), (16, 0), (4, 8)].into_par_iter().for_each(|(nodes, spare_mib)| {
        check_slowdown(slowdown_beside_thirty(nodes, spare_mib, Duration::ZERO));
    });
}

/// The second year has no space until the first commits. The long job must send no requests in between.
#[test]
fn two_years_with_space_for_one_take_hardly_longer_beside_thirty_whenever_they_arrive() {
    let delays = (1..8).into_par_iter().map(|eighths| eighths * Duration::from_millis(125));
    delays.for_each(|delay| check_slowdown(slowdown_beside_thirty(4, 8, delay)));
}

/// Short jobs, between which a long one cannot finish a year, on a node with space for one of them.
fn stream_beside_a_long_job() -> Scenario {
    let shorts = (0..12).map(|number| (5.0 + 8.0 * f64::from(number), years(1)));
    on_small_nodes(1, [(3.0, years(3))].into_iter().chain(shorts).collect())
}

#[test]
fn a_long_job_on_small_nodes_commits_although_short_ones_keep_preempting_it() {
    let report = checked(&stream_beside_a_long_job());
    assert!(preemptions(&report) >= 3 && report.waits(0)[0].end < report.waits(12)[0].end);
}

#[test]
#[should_panic(expected = "the fourth waited")]
fn a_fourth_short_job_in_a_row_takes_the_store_from_a_long_one_on_small_nodes() {
    let mut scenario = stream_beside_a_long_job();
    scenario.users.truncate(5);
    let report = checked(&scenario);
    assert!(wait_s(&report, 4) <= 1.15 * wait_s(&report, 1), "the fourth waited");
}

/// A slow job, and quick ones elsewhere that keep coming for longer than the slow one gives way.
fn stream_beside_a_slow_job() -> (Vec<f64>, RunReport) {
    let quick = (1..=12).map(|number| (60.0 * f64::from(number), years(1)));
    let scenario = on_small_nodes(1, [(3.0, slow(1, 2))].into_iter().chain(quick).collect());
    let report = checked(&scenario.cancelling(0, Duration::from_secs(750)));
    ((1..=12).map(|workload| wait_s(&report, workload)).collect(), report)
}

#[test]
fn a_slow_job_stops_giving_way_once_it_has_lost_ten_minutes() {
    let (waits_s, report) = stream_beside_a_slow_job();
    assert!((9..12).contains(&preemptions(&report)), "{waits_s:?}");
}

#[test]
#[should_panic(expected = "waited for the slow job")]
fn a_slow_job_gives_way_however_much_it_has_lost() {
    let (waits_s, _) = stream_beside_a_slow_job();
    assert!(waits_s.iter().all(|&wait_s| wait_s < 10.0), "a job waited for the slow job");
}

/// The silent job has given way for 45 s, and then keeps its space until it fails.
#[test]
#[should_panic(expected = "waited for the silent job")]
fn a_job_on_a_silent_store_gives_way_until_it_fails() {
    let quick = (1..=6).map(|number| (3.0 + 15.0 * f64::from(number), years(1)));
    let scenario = on_small_nodes(1, [(3.0, slow(1, 600))].into_iter().chain(quick).collect());
    let report = checked(&scenario.cancelling(0, Duration::from_secs(110)));
    assert!((1..=6).all(|job| wait_s(&report, job) < 20.0), "a job waited for the silent job");
}
