//! Which sub-shuffles share a scan, and what that does to their jobs' places in the queue.

use super::*;

/// A job for some quantiles of the same variable as all others here.
async fn quantile(id: u64, levels: &str, years: &str, isel: &[&str]) -> Job {
    let flags = RequestFlags {
        reduce: vec![format!("quantile:{levels}").parse().unwrap()],
        isel: isel.iter().map(|it| it.parse().unwrap()).collect(),
        ..yearly_p90(years)
    };
    job_asking("300x600", id, &format!("user{id}"), 1, &flags).await
}

impl TestCluster {
    /// The jobs of each attempt, from the highest priority to the lowest.
    fn served(&self) -> Vec<Vec<u64>> {
        let attempts = &self.scheduler.state.attempts;
        let mut all: Vec<_> = attempts.iter().collect();
        all.sort_by_key(|running| running.priority);
        all.iter().map(|it| attempts.served_by(it).map(|(job, _)| job.0).collect()).collect()
    }

    /// The leader of the first attempt reports that it has read this share, and perhaps how it ended.
    fn report(&mut self, done: f64, outcome: Option<Outcome>) {
        let first = self.first().unwrap();
        let progress = Progress { done, ..Progress::default() };
        let leading = Some(LeaderStatus { epoch: first.epoch, progress, outcome });
        let status = AttemptStatus { fatal_error: None, attempt: first.attempt.id, leading };
        self.heartbeat(first.leader.id, vec![status]);
    }
}

#[tokio::test(start_paused = true)]
async fn latecomers_join_the_year_that_has_not_begun_and_share_the_other_among_themselves() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([quantile(1, "0.9", "2019..2020", &[]).await]);
    cluster.report(0.2, None);
    for id in 2..=6 {
        cluster.add([quantile(id, &format!("0.{id}"), "2019..2020", &[]).await]);
    }
    assert_eq!(cluster.served(), [vec![1], vec![1, 2, 3, 4, 5, 6]]);
    cluster.drain();
    assert_eq!((cluster.shuffles, cluster.ended.len(), cluster.ended[0]), (3, 6, 1));
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_has_had_time_to_read_is_not_restarted_though_it_has_reported_nothing() {
    for (waited_ms, served) in [(99, vec![vec![1, 2]]), (101, vec![vec![1], vec![2]])] {
        let mut cluster = TestCluster::new(Queueing::Fair);
        cluster.add([quantile(1, "0.9", "2019..2019", &[]).await]);
        tokio::time::advance(Duration::from_millis(waited_ms)).await;
        cluster.add([quantile(2, "0.1", "2019..2019", &[]).await]);
        assert_eq!(cluster.served(), served);
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_job_does_not_carry_one_that_is_far_more_work() {
    let many = "0.1,0.2,0.3,0.4,0.5,0.6,0.7,0.8";
    for (levels, served) in [("0.1", vec![vec![1, 2]]), (many, vec![vec![1], vec![2]])] {
        let mut cluster = TestCluster::new(Queueing::Fair);
        let small = quantile(1, "0.9", "2019..2019", &["lat=0:30", "lon=0:30"]).await;
        cluster.add([small, quantile(2, levels, "2019..2019", &[]).await]);
        assert_eq!(cluster.served(), served);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_has_the_place_of_its_first_job_only_while_that_job_wants_it() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let short = quantile(1, "0.9", "2019..2019", &[]).await;
    let long = quantile(3, "0.1", "1980..2024", &[]).await;
    cluster.add([short, job(2, "other", 2, "2019..2020").await, long]);
    assert_eq!(cluster.served()[..2], [vec![1, 3], vec![2]]);

    cluster.report(0.5, None);
    cluster.scheduler.end_job(JobId(1), EndReason::CANCELLED);
    cluster.add([]);
    assert_eq!(cluster.served(), [vec![2], vec![2], vec![3]]);
    cluster.drain();
    assert_eq!((cluster.ended, cluster.shuffles), (vec![1, 2, 3], 2 + 45));
}

#[tokio::test(start_paused = true)]
async fn a_failed_scan_costs_its_jobs_no_retry_and_is_not_tried_again() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let first = quantile(1, "0.9", "2019..2019", &[]).await;
    cluster.add([first, quantile(2, "0.1", "2019..2019", &[]).await]);
    cluster.report(0.5, Some(Outcome::Failed("a chunk is missing".into())));
    assert_eq!(cluster.served(), [vec![1], vec![2]]);
    assert!([1, 2].iter().all(|&id| cluster.job(id).record().retries == RetryBudget::default()));
}

#[tokio::test(start_paused = true)]
async fn a_job_joins_no_scan_for_a_year_that_is_cached() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([quantile(1, "0.1", "2019..2019", &[]).await]);
    cluster.drain();
    let short = quantile(2, "0.9", "2019..2019", &[]).await;
    cluster.add([short, quantile(3, "0.1", "2010..2020", &[]).await]);
    assert_eq!(cluster.served()[0], [2]);
}
