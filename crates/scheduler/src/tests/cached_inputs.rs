//! The queue charges less for a job whose input is probably in the local caches.

use gridshift_shuffle::CacheHits;

use super::*;

/// A cluster that has run two years each of variables 1, 2 and 5. The input is stored in half of its
/// decoded size.
async fn after_three_jobs(local_cache_years: f64) -> TestCluster {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let year_bytes = job(0, "ada", 1, "2019..2020").await.plan().mean_input_bytes();
    cluster.local_cache_bytes = (local_cache_years * year_bytes) as u64 / NODES;
    for node in 0..NODES {
        cluster.heartbeat(NodeId(node), Vec::new());
    }
    for variable in [1, 2, 5] {
        cluster.submit(variable, "ada", variable, "2019..2020").await;
        let cache_hits = CacheHits { missed_bytes: year_bytes as u64 / 2, ..CacheHits::default() };
        finish(&mut cluster, variable, cache_hits);
    }
    cluster
}

/// Commits the only job, `id`, each of whose sub-shuffles has had these `cache_hits`.
fn finish(cluster: &mut TestCluster, id: u64, cache_hits: CacheHits) {
    cluster.report(id, Progress { cache_hits, ..Progress::default() });
    while let Some(attempt) = cluster.first().map(|running| running.attempt.id) {
        cluster.commit(attempt);
    }
}

/// A job on the years that have run, whose result is not cached. A copy would go first in any case.
async fn median_job(id: u64, variable: u64) -> Job {
    let reduce = vec!["quantile:0.5".parse().unwrap()];
    let flags = RequestFlags { reduce, ..yearly_p90("2019..2020") };
    job_asking("300x600", id, "cy", variable, &flags).await
}

/// The job that goes first of one on variable 3, and a later one on variable 1.
async fn first_job(local_cache_years: f64) -> JobId {
    let mut cluster = after_three_jobs(local_cache_years).await;
    cluster.submit(3, "bo", 3, "2019..2020").await;
    cluster.add([median_job(4, 1).await]);
    cluster.scheduler.jobs().order()[0]
}

#[tokio::test]
async fn a_job_whose_input_was_read_lately_passes_an_earlier_cold_one() {
    assert_eq!(first_job(3.5).await, JobId(4));
}

#[tokio::test]
async fn it_does_not_if_later_input_has_filled_the_caches_or_there_are_none() {
    assert_eq!(first_job(2.2).await, JobId(3));
    assert_eq!(first_job(0.0).await, JobId(3));
}

#[tokio::test]
async fn cached_years_that_are_committed_do_not_make_the_cold_ones_cheaper() {
    let mut cluster = after_three_jobs(10.0).await;
    cluster.submit(3, "bo", 3, "2021..2022").await;
    cluster.submit(4, "cy", 1, "2019..2022").await;
    while cluster.job(4).uncommitted() > 2 {
        let attempts = cluster.scheduler.state.attempts.of_job(JobId(4));
        let first = attempts.min_by_key(|running| running.index()).unwrap();
        cluster.commit(first.attempt.id);
    }
    assert_eq!(cluster.scheduler.jobs().order(), [3, 4].map(JobId));
}

#[tokio::test]
async fn a_part_of_cached_years_passes_an_earlier_and_smaller_cold_job() {
    let mut cluster = after_three_jobs(10.0).await;
    cluster.submit(3, "bo", 3, "2019..2019").await;
    cluster.submit(4, "cy", 1, "2019-04..2020-09").await;
    assert_eq!(cluster.scheduler.jobs().order(), [4, 3].map(JobId));
}

#[tokio::test]
async fn jobs_that_share_their_input_pass_a_lone_one_unless_they_are_large_for_the_caches() {
    for (local_cache_years, order) in [(10.0, [4, 6, 3]), (5.0, [3, 4, 6])] {
        let mut cluster = after_three_jobs(local_cache_years).await;
        for (id, user, variable) in [(3, "bo", 3), (4, "cy", 4), (6, "di", 4)] {
            cluster.submit(id, user, variable, "2019..2020").await;
        }
        assert_eq!(cluster.scheduler.jobs().order(), order.map(JobId));
    }
}

#[tokio::test]
async fn input_that_was_found_in_the_caches_outlasts_later_input_that_was_not() {
    let mut cluster = after_three_jobs(2.2).await;
    for variable in [6, 7, 8] {
        cluster.submit(variable, "ada", variable, "2019..2020").await;
        let stored_bytes = cluster.job(variable).plan().mean_input_bytes() as u64 / 2;
        let bytes = if variable == 6 { stored_bytes } else { 0 };
        let cache_hits = CacheHits { chunks: 0, bytes, missed_bytes: stored_bytes - bytes };
        finish(&mut cluster, variable, cache_hits);
    }
    cluster.submit(3, "bo", 3, "2019..2020").await;
    cluster.add([median_job(4, 6).await]);
    assert_eq!(cluster.scheduler.jobs().order(), [4, 3].map(JobId));
}
