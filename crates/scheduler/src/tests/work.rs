//! A job is judged by all that it costs, and by what it has used (journal 084).

use gridshift_timing::{Activity, Breakdown};

use super::*;

impl TestCluster {
    /// Has the leaders of the job `id` report `progress`, and lets the scheduler react.
    pub(super) fn report(&mut self, id: u64, progress: Progress) {
        let running = self.scheduler.state.attempts.of_job(JobId(id));
        for (attempt, leader) in
            running.map(|running| (running.attempt.id, running.leader.id)).collect::<Vec<_>>()
        {
            let leading =
                Some(LeaderStatus { epoch: 0, progress, outcome: None, ..LeaderStatus::default() });
            self.heartbeat(
                leader,
                vec![AttemptStatus { silence: None, attempt, leading, fatal_error: None }],
            );
        }
        self.add([]);
    }
}

fn request(chunks: &[&str], reduce: &[&str], by: Option<Period>) -> RequestFlags {
    RequestFlags {
        chunks: chunks.iter().map(|rule| rule.parse().unwrap()).collect(),
        reduce: reduce.iter().map(|reduction| reduction.parse().unwrap()).collect(),
        by: by.map(Into::into),
        ..yearly_p90("2019..2019")
    }
}

#[tokio::test]
async fn a_job_with_little_input_and_much_output_goes_behind_one_with_more_input() {
    let levels: Vec<_> = (0..3000).map(|level| (f64::from(level) / 4000.0).to_string()).collect();
    let quantiles = format!("quantile:{}", levels.join(","));
    let tiny_files = request(&["time=1", "lat=1", "lon=1"], &[], None);
    for flags in [tiny_files, request(&[], &[&quantiles], Some(Period::Day))] {
        let mut cluster = TestCluster::new(Queueing::Fair);
        cluster.add([job_asking("3x4", 1, "eve", 1, &flags).await]);
        cluster.add([job_on("30x40", 2, "bo", 2, "2019..2019").await]);
        assert_eq!(cluster.first().unwrap().job(), JobId(2));
    }
}

#[tokio::test]
async fn a_job_falls_back_once_it_has_used_far_more_than_its_plan_showed() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([job_on("30x40", 1, "eve", 1, "2019..2019").await]);
    cluster.add([job_on("60x100", 2, "bo", 2, "2019..2019").await]);
    for (finishing_s, first) in [(1.0, 1), (300.0, 2)] {
        let mut core_s = Breakdown::default();
        core_s[Activity::Finishing] = finishing_s;
        cluster.report(1, Progress { done: 1.0, core_s, ..Progress::default() });
        assert_eq!(cluster.scheduler.jobs().order()[0], JobId(first));
    }
}

#[tokio::test]
async fn a_tiny_request_waits_for_a_job_that_contains_it_only_if_the_store_is_the_limit() {
    let isel = ["lat=0:3", "lon=0:6"].map(|range| range.parse().unwrap()).into();
    let tiny = RequestFlags { isel, ..yearly_p90("2019..2019") };
    for (done, is_store_bound, waits) in
        [(0.1, false, false), (0.9, false, true), (0.1, true, true)]
    {
        let mut cluster = TestCluster::new(Queueing::Fair);
        cluster.submit(1, "ada", 1, "2019..2019").await;
        cluster.report(1, Progress { done, is_store_bound, ..Progress::default() });
        cluster.add([job_asking("300x600", 2, "bo", 1, &tiny).await]);
        assert_eq!(cluster.scheduler.state.attempts.of_job(JobId(2)).next().is_none(), waits);
    }
}

#[tokio::test]
async fn a_job_is_long_by_its_size_and_not_by_its_sub_shuffles() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    let cache_bytes = 10 * cluster.job(1).plan().mean_input_bytes() as u64;
    let months = RequestFlags {
        by: Some(Period::Month.into()),
        chunks: Vec::new(),
        ..yearly_p90("2019..2020")
    };
    let whole = RequestFlags { by: None, chunks: Vec::new(), ..yearly_p90("1995..2024") };
    for (flags, is_long) in [(months, false), (whole, true)] {
        let job = job_asking("300x600", 2, "bo", 2, &flags).await;
        assert_eq!(job.plan().physical.sub_shuffles() <= 4, is_long);
        let state = &cluster.scheduler.state;
        assert_eq!(!state.jobs.is_short(&job, &state.attempts), is_long);
        assert_eq!(crate::cached_inputs::is_long_scan(&job, cache_bytes), is_long);
    }
}

#[tokio::test]
async fn the_daily_means_of_a_region_are_cached_since_they_cost_a_global_read() {
    let isel = ["lat=0:100", "lon=0:100"].map(|range| range.parse().unwrap()).into();
    let flags = RequestFlags { isel, ..request(&["time=year"], &["mean"], Some(Period::Day)) };
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([job_asking("1000x2000", 1, "ada", 1, &flags).await]);
    let attempt = &cluster.first().unwrap().attempt;
    assert!(attempt.task.max_result_bytes() > attempt.tuning.small_result_bytes);
    assert!(matches!(attempt.reuse, Reuse::Keep(_)));
}

#[tokio::test]
async fn a_region_costs_its_whole_chunks_only_if_the_store_is_the_limit() {
    let isel = ["lat=0:3", "lon=0:6"].map(|range| range.parse().unwrap()).into();
    let three_years_of_a_region = RequestFlags { isel, ..yearly_p90("2018..2020") };
    for (is_store_bound, first) in [(false, 2), (true, 1)] {
        let mut cluster = TestCluster::new(Queueing::Fair);
        cluster.add([stored(&job(1, "ada", 1, "2019..2020").await)]);
        cluster.report(1, Progress { done: 0.01, is_store_bound, ..Progress::default() });
        cluster.add([stored(&job_asking("300x600", 2, "bo", 2, &three_years_of_a_region).await)]);
        assert_eq!(cluster.scheduler.jobs().order()[0], JobId(first));
    }
}

#[tokio::test]
async fn a_later_region_without_a_leap_year_does_not_pass_the_globe_at_a_slow_store() {
    let isel = ["lat=0:3", "lon=0:6"].map(|range| range.parse().unwrap()).into();
    let region = RequestFlags { isel, ..yearly_p90("2021..2022") };
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([stored(&job(1, "ada", 1, "2019..2020").await)]);
    cluster.report(1, Progress { is_store_bound: true, ..Progress::default() });
    cluster.add([stored(&job_asking("300x600", 2, "bo", 2, &region).await)]);
    assert_eq!(cluster.scheduler.jobs().order(), [1, 2].map(JobId));
}

#[tokio::test]
async fn input_that_is_read_counts_before_it_is_delivered() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2019..2019").await;
    let mut progress = Progress::default();
    progress.costs.bytes_read = cluster.job(1).plan().mean_input_bytes() as u64;
    cluster.report(1, progress);
    cluster.submit(2, "bo", 2, "2019-01..2019-06").await;
    assert_eq!(cluster.scheduler.jobs().order(), [1, 2].map(JobId));
}

#[tokio::test(start_paused = true)]
async fn a_long_job_leaves_the_store_to_a_short_one_but_not_for_ever() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let yields = |cluster: &TestCluster, id| {
        cluster.scheduler.state.attempts.of_job(JobId(id)).any(|running| running.yields_store)
    };
    cluster.add([stored(&job(1, "ada", 1, "1980..2024").await)]);
    cluster.report(1, Progress { done: 0.5, is_store_bound: true, ..Progress::default() });
    tokio::time::advance(Duration::from_millis(100)).await;
    cluster.add([stored(&job(2, "bo", 2, "2019..2020").await)]);
    assert!(yields(&cluster, 1) && !yields(&cluster, 2));

    tokio::time::advance(Duration::from_secs(1)).await;
    cluster.add([]);
    assert!(
        !yields(&cluster, 1),
        "the short job has had the time for five years, and read nothing"
    );
}

#[tokio::test(start_paused = true)]
async fn a_job_that_waits_for_an_earlier_read_checks_its_access_meanwhile() {
    for is_allowed in [true, false] {
        let mut cluster = TestCluster::new(Queueing::Fair);
        cluster.add([stored(&job(1, "ada", 1, "2019..2019").await)]);
        tokio::time::advance(Duration::from_millis(1)).await;
        let later = stored(&job(2, "bo", 1, "2019..2019").await);
        tokio::time::advance(Duration::from_millis(1)).await;
        cluster.add([later]);
        let attempt_of = |cluster: &TestCluster, id| {
            let running = cluster.scheduler.state.attempts.of_job(JobId(id)).next();
            running.map(|running| running.attempt.clone())
        };
        let check = attempt_of(&cluster, 2).unwrap();
        assert_eq!(check.reuse, Reuse::CheckAccess);
        cluster.end_attempt(check.id, Progress::default(), Outcome::AccessChecked { is_allowed });
        assert_eq!(attempt_of(&cluster, 2), None);

        cluster.commit(attempt_of(&cluster, 1).unwrap().id);
        let copy = attempt_of(&cluster, 2).unwrap();
        assert!(matches!(copy.reuse, Reuse::Copy(_)) && copy.is_access_confirmed == is_allowed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_checks_its_access_if_the_inputs_were_read_long_ago() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let earlier = stored(&job(2, "bo", 1, "2019..2019").await);
    tokio::time::advance(Duration::from_millis(1)).await;
    cluster.add([stored(&job(1, "ada", 1, "2019..2019").await)]);
    cluster.commit(cluster.first().unwrap().attempt.id);
    tokio::time::advance(Duration::from_mins(6)).await;
    cluster.add([earlier]);
    let copy = cluster.scheduler.state.attempts.of_job(JobId(2)).next().unwrap();
    assert!(copy.is_copy() && !copy.attempt.is_access_confirmed);
}

#[tokio::test(start_paused = true)]
async fn a_copy_checks_its_access_unless_the_inputs_were_read_after_its_job_was_submitted() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let earlier = stored(&job(2, "bo", 1, "2019..2019").await);
    tokio::time::advance(Duration::from_millis(1)).await;
    cluster.add([stored(&job(1, "ada", 1, "2019..2019").await)]);
    tokio::time::advance(Duration::from_millis(1)).await;
    cluster.add([earlier, stored(&job(3, "cy", 1, "2019..2019").await)]);
    cluster.commit(cluster.first().unwrap().attempt.id);
    for (id, is_confirmed) in [(2, true), (3, false)] {
        let copy = cluster.scheduler.state.attempts.of_job(JobId(id)).next().unwrap();
        assert!(copy.is_copy() && copy.attempt.is_access_confirmed == is_confirmed);
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_wait_for_a_check_of_their_inputs_share_the_next_one() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([stored(&job(1, "ada", 1, "2019..2019").await)]);
    cluster.commit(cluster.first().unwrap().attempt.id);
    for id in 2..=5 {
        tokio::time::advance(Duration::from_millis(1)).await;
        cluster.add([stored(&job(id, "bo", 1, "2019..2019").await)]);
    }
    tokio::time::advance(Duration::from_millis(1)).await;
    for are_confirmed in [&[false][..], &[false], &[true, true]] {
        let copies = cluster.scheduler.state.attempts.iter();
        let copies: Vec<_> = copies.map(|running| running.attempt.clone()).collect();
        assert!(copies.iter().map(|copy| &copy.is_access_confirmed).eq(are_confirmed));
        cluster.commit(copies[0].id);
    }
}

#[tokio::test(start_paused = true)]
async fn attempts_with_the_same_inputs_have_one_node_list_them() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let mut earlier = Vec::new();
    for id in 2..=4 {
        earlier.push(stored(&job(id, "bo", 1, "2019..2019").await));
    }
    tokio::time::advance(Duration::from_millis(1)).await;
    cluster.add([stored(&job(1, "ada", 1, "2019..2019").await)]);
    cluster.commit(cluster.first().unwrap().attempt.id);
    cluster.add(earlier);
    let copies = || cluster.scheduler.state.attempts.iter();
    let listers = copies().map(|copy| copy.attempt.lister.as_ref().unwrap_or(&copy.leader).id);
    assert_eq!(listers.collect::<std::collections::BTreeSet<_>>().len(), 1);
    assert_eq!(copies().filter(|copy| copy.attempt.lister.is_some()).count(), 2);
}
