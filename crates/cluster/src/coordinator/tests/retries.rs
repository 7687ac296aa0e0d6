//! What is charged to a job's retry budget, and what is not.

use super::*;

impl Cluster {
    /// Replaces the first job's leader up to `times` times. Returns how many it took to fail the job.
    fn lose_leaders(&mut self, times: u64, how: Departure) -> Option<u64> {
        (1..=times).find(|lost| {
            let leader = self.first().unwrap().leader.id;
            self.beat(NodeId(NODES + lost), Vec::new());
            self.lose(leader, how);
            self.scheduler.actions.contains(&Action::Close(JobId(1)))
        })
    }

    fn is_marked_running(&self, job: u64) -> bool {
        self.scheduler.jobs[&JobId(job)].record.running_in_term.is_some()
    }
}

#[tokio::test]
async fn lost_coordinators_and_lost_leaders_spend_the_same_budget() {
    for (coordinators, leaders) in [(0, 13), (5, 8)] {
        let mut cluster = Cluster::new(Queueing::Fair);
        let mut job = job(1, "ada", 1, "2020..2020").await;
        (0..coordinators).for_each(|_| job.record.retries.charge_coordinator_crash());
        cluster.add([job]);
        assert_eq!(cluster.lose_leaders(50, Departure::Gone), Some(leaders));
    }
}

#[tokio::test]
async fn leaders_that_exit_cleanly_cost_nothing() {
    let mut cluster = Cluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.lose_leaders(50, Departure::Left), None);
    assert_eq!(cluster.scheduler.jobs[&JobId(1)].record.retries, RetryBudget::default());
}

#[tokio::test]
async fn a_heartbeat_that_comes_late_does_not_bring_back_a_node_that_left() {
    let mut cluster = Cluster::new(Queueing::Fair);
    cluster.lose(NodeId(1), Departure::Left);
    cluster.beat(NodeId(1), Vec::new());
    assert!(!cluster.scheduler.census.nodes.contains_key(&NodeId(1)));
}

#[tokio::test]
async fn a_gang_is_told_nothing_until_the_saved_record_says_that_its_job_runs() {
    let mut cluster = Cluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.scheduler.actions, [Action::Refile(JobId(1))]);

    let leader = cluster.first().unwrap().leader.id;
    let has_work = |directive| matches!(directive, Directive::Work(work, _) if !work.is_empty());
    assert!(!has_work(cluster.beat(leader, Vec::new())));
    cluster.scheduler.on_saved_as_running(JobId(1));
    assert!(has_work(cluster.beat(leader, Vec::new())));
}

#[tokio::test]
async fn a_job_whose_gang_only_gives_way_is_not_charged_until_its_turn_comes() {
    let mut cluster = Cluster::of(Queueing::Arrival, 1, 1, NODE);
    cluster.add([job(1, "ada", 1, "2020..2020").await, job(2, "bo", 2, "2020..2020").await]);
    assert_eq!(cluster.scheduler.census.running.len(), 2, "both have gangs");
    assert!(cluster.is_marked_running(1) && !cluster.is_marked_running(2));
    cluster.commit(cluster.first().unwrap().attempt.id);
    assert!(cluster.is_marked_running(2));
}

#[tokio::test]
async fn what_was_spent_is_in_the_saved_record() {
    let mut record = job(1, "ada", 1, "2020..2020").await.record;
    record.retries.charge(7, crate::retry_budget::Failure::GaveUp);
    let filed = crate::records::Filed { record, age: Duration::ZERO, blueprint: Vec::new() };
    let json = serde_json::to_vec(&filed).unwrap();
    let read: crate::records::Filed = serde_json::from_slice(&json).unwrap();
    assert_eq!((read.record.retries.spent(7), read.record.retries.spent(8)), (4, 0));
}
