//! The queue charges less for a job whose input is probably in the local caches.

use gridshift_shuffle::CacheHits;

use super::*;

/// Runs two years each of variables 1, 2 and 5. Returns the job that goes first of one on
/// variable 3, and a later one on variable 1. The input is stored in half of its decoded size.
async fn first_job(local_cache_years: f64) -> JobId {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let year_bytes = job(0, "ada", 1, "2019..2020").await.plan().mean_input_bytes();
    cluster.local_cache_bytes = (local_cache_years * year_bytes) as u64 / NODES;
    for node in 0..NODES {
        cluster.heartbeat(NodeId(node), Vec::new());
    }
    for variable in [1, 2, 5] {
        cluster.submit(variable, "ada", variable, "2019..2020").await;
        let cache_hits = CacheHits { missed_bytes: year_bytes as u64 / 2, ..CacheHits::default() };
        cluster.report(variable, Progress { cache_hits, ..Progress::default() });
        while let Some(attempt) = cluster.first().map(|running| running.attempt.id) {
            cluster.commit(attempt);
        }
    }
    cluster.submit(3, "bo", 3, "2019..2020").await;
    cluster.submit(4, "cy", 1, "2019..2020").await;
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
