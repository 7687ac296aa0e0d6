//! The queue charges less for a job whose input is in the local caches.

use super::*;

/// A cluster with caches of this size, which hold 2019 and 2020 of variable 1. Its coordinator has seen
/// no job read them.
async fn with_two_cached_years(local_cache_years: f64) -> TestCluster {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let reader = job(0, "ada", 1, "2019..2020").await;
    cluster.local_cache_bytes =
        (local_cache_years * reader.plan().mean_input_bytes()) as u64 / NODES;
    cluster.cached_chunks = chunks_of(&reader).collect();
    for node in 0..NODES {
        cluster.heartbeat(NodeId(node), Vec::new());
    }
    cluster
}

fn chunks_of(job: &Job) -> impl Iterator<Item = ChunkKey> {
    let indices = 0..job.plan().physical.sub_shuffles();
    indices.flat_map(|index| job.plan().task_at(index).sample_of_chunk_keys(u32::MAX))
}

/// A cluster with a job on variable 3, and a later one on variable 1.
async fn with_a_cold_and_a_cached_job(local_cache_years: f64) -> TestCluster {
    let mut cluster = with_two_cached_years(local_cache_years).await;
    cluster.submit(3, "bo", 3, "2019..2020").await;
    cluster.submit(4, "cy", 1, "2019..2020").await;
    cluster
}

#[tokio::test]
async fn a_job_whose_input_is_cached_passes_an_earlier_cold_one_unless_there_are_no_caches() {
    for (local_cache_years, order) in [(3.5, [4, 3]), (0.0, [3, 4])] {
        let cluster = with_a_cold_and_a_cached_job(local_cache_years).await;
        assert_eq!(cluster.scheduler.jobs().order(), order.map(JobId));
    }
}

#[tokio::test(start_paused = true)]
async fn the_order_follows_the_caches_once_a_sub_shuffle_has_ended_or_a_node_is_lost() {
    for loses_node in [false, true] {
        let mut cluster = with_a_cold_and_a_cached_job(3.5).await;
        cluster.cached_chunks = chunks_of(cluster.job(3)).collect();
        tokio::time::advance(Duration::from_secs(1)).await;
        let third_is_first =
            |cluster: &TestCluster| cluster.scheduler.jobs().order()[0] == JobId(3);
        cluster.add([]);
        assert!(!third_is_first(&cluster), "the caches were asked without a reason");
        if loses_node {
            cluster.lose(NodeId(3), Departure::Gone);
        } else {
            cluster.commit(cluster.first().unwrap().attempt.id);
        }
        assert!(third_is_first(&cluster));
    }
}

#[tokio::test]
async fn a_job_is_found_cached_behind_more_inputs_than_one_survey_has() {
    let mut cluster = with_two_cached_years(100.0).await;
    let mut jobs = Vec::new();
    for variable in 2..32 {
        jobs.push(job(variable, "bo", variable, "2019..2020").await);
    }
    jobs.push(job(1, "bo", 1, "2019..2020").await);
    cluster.add(jobs);
    assert_eq!(cluster.scheduler.jobs().order()[0], JobId(1));
}

#[tokio::test]
async fn cached_years_that_are_committed_do_not_make_the_cold_ones_cheaper() {
    let mut cluster = with_two_cached_years(10.0).await;
    cluster.submit(1, "ada", 1, "2019..2020").await;
    cluster.drain();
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
    let mut cluster = with_two_cached_years(10.0).await;
    cluster.submit(3, "bo", 3, "2019..2019").await;
    cluster.submit(4, "cy", 1, "2019-04..2020-09").await;
    assert_eq!(cluster.scheduler.jobs().order(), [4, 3].map(JobId));
}

#[tokio::test]
async fn jobs_that_share_their_input_pass_a_lone_one_unless_they_are_large_for_the_caches() {
    for (local_cache_years, order) in [(10.0, [4, 6, 3]), (5.0, [3, 4, 6])] {
        let mut cluster = with_two_cached_years(local_cache_years).await;
        for (id, user, variable) in [(3, "bo", 3), (4, "cy", 4), (6, "di", 4)] {
            cluster.submit(id, user, variable, "2019..2020").await;
        }
        assert_eq!(cluster.scheduler.jobs().order(), order.map(JobId));
    }
}
