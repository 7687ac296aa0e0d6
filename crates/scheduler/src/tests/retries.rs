//! What is charged to a job's retry budget, and what is not.

use super::*;
use crate::{Inherited, Predecessor};

impl TestCluster {
    /// Replaces the first job's leader up to `times` times. Returns how many it took to fail the job.
    fn lose_leaders(&mut self, times: u64, how: Departure) -> Option<u64> {
        (1..=times).find(|lost| {
            let leader = self.first().unwrap().leader.id;
            self.heartbeat(NodeId(NODES + lost), Vec::new());
            self.lose(leader, how);
            self.ended.contains(&1)
        })
    }

    /// Adds a job under which so many coordinators have crashed.
    pub(super) async fn inherit_after(&mut self, crashes: u32) {
        let mut job = job(1, "ada", 1, "2020..2020").await;
        (0..crashes).for_each(|_| job.retries_mut().charge_coordinator_crash());
        self.add([job]);
    }

    /// Has the first attempt's leader report that it has begun.
    pub(super) async fn hear_from_leader(&mut self) {
        let running = self.first().unwrap();
        let status = LeaderStatus {
            epoch: running.epoch,
            progress: running.progress,
            outcome: None,
            ..LeaderStatus::default()
        };
        let (attempt, leading) = (running.attempt.id, Some(status));
        let report = AttemptStatus { silence: None, fatal_error: None, attempt, leading };
        self.heartbeat(running.leader.id, vec![report]);
        self.pass(1).await;
    }

    pub(super) fn is_marked_running(&self, job: u64) -> bool {
        self.job(job).record().running_in_term.is_some()
    }
}

#[tokio::test]
async fn lost_coordinators_and_lost_leaders_spend_the_same_budget() {
    for (coordinators, leaders) in [(0, 13), (5, 8)] {
        let mut cluster = TestCluster::new(Queueing::Fair);
        cluster.inherit_after(coordinators).await;
        assert_eq!(cluster.lose_leaders(50, Departure::Gone), Some(leaders));
    }
}

#[tokio::test(start_paused = true)]
async fn an_isolated_job_is_charged_only_while_it_could_crash_the_coordinator() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.inherit_after(10).await;
    assert!(!cluster.first().unwrap().gang.contains(&NodeId(0)));
    assert!(cluster.is_marked_running(1), "its work is still being handed out");

    cluster.hear_from_leader().await;
    assert!(!cluster.is_marked_running(1));
    assert_eq!(cluster.lose_leaders(50, Departure::Gone), Some(7), "its leaders still count");
}

#[tokio::test]
async fn an_outage_that_a_job_has_outlasted_leaves_it_all_its_crashes() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    let mut job = job(1, "ada", 1, "2020..2020").await;
    (0..3).for_each(|_| job.retries_mut().charge(0, AttemptFailure::GaveUp));
    let mut longer_outage = job.record().retries.clone();
    longer_outage.charge(0, AttemptFailure::GaveUp);
    assert!(longer_outage.is_exhausted());
    cluster.add([job]);
    assert_eq!(cluster.lose_leaders(50, Departure::Gone), Some(13));
}

#[tokio::test]
async fn leaders_that_exit_cleanly_cost_nothing() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.lose_leaders(50, Departure::Left), None);
    assert_eq!(cluster.job(1).record().retries, RetryBudget::default());
}

#[tokio::test]
async fn a_heartbeat_that_comes_late_does_not_bring_back_a_node_that_left() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.lose(NodeId(1), Departure::Left);
    cluster.heartbeat(NodeId(1), Vec::new());
    assert!(cluster.scheduler.members().peer(NodeId(1)).is_none());
}

#[tokio::test]
async fn a_gang_is_told_nothing_until_the_saved_record_says_that_its_job_runs() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.saved, [JobId(1)]);

    let leader = cluster.first().unwrap().leader.id;
    let has_work =
        |command| matches!(command, CoordinatorCommand::Run(work, _) if !work.is_empty());
    assert!(!has_work(cluster.heartbeat(leader, Vec::new())));
    cluster.scheduler.on_saved_as_running(JobId(1));
    assert!(has_work(cluster.heartbeat(leader, Vec::new())));
}

#[tokio::test]
async fn a_job_whose_gang_only_gives_way_is_not_charged_until_its_turn_comes() {
    let mut cluster = TestCluster::of(Queueing::Arrival, 1, 1, NODE);
    cluster.add([job(1, "ada", 1, "2020..2020").await, job(2, "bo", 2, "2020..2020").await]);
    assert_eq!(cluster.scheduler.state.attempts.iter().count(), 2, "both have gangs");
    assert!(cluster.is_marked_running(1) && !cluster.is_marked_running(2));
    cluster.commit(cluster.first().unwrap().attempt.id);
    assert!(cluster.is_marked_running(2));
}

#[tokio::test]
async fn what_was_spent_is_in_the_saved_record() {
    let mut record = job(1, "ada", 1, "2020..2020").await.record().clone();
    record.retries.charge(7, AttemptFailure::GaveUp);
    let json = serde_json::to_vec(&record).unwrap();
    let read: JobRecord = serde_json::from_slice(&json).unwrap();
    assert_eq!((read.retries.spent(7), read.retries.spent(8)), (4, 0));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_fall_silent_together_count_as_one_lost_leader() {
    let mut cluster = TestCluster::of(Queueing::Fair, 40, 1, NODE);
    cluster.add([job_on("3750x7500", 1, "ada", 1, "2019..2019").await]);
    while cluster.scheduler.state.members.peer(NodeId(1)).is_some() {
        tokio::time::advance(Duration::from_millis(100)).await;
        cluster.scheduler.on_tick(Instant::now());
    }
    assert_eq!(cluster.job(1).record().retries.spent(0), 1);
}

#[tokio::test(start_paused = true)]
async fn an_outage_check_asks_no_chunk_for_a_job_that_works_on_what_it_has_read() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.add([stored(&job(1, "ada", 1, "2020..2020").await)]);
    assert_eq!(cluster.scheduler.next_to_read(JobId(1)), Some(0));

    let (id, progress) = (cluster.first().unwrap().attempt.id, Progress::default());
    cluster.scheduler.state.attempts.set_progress(id, Progress { done: 1.0, ..progress });
    assert_eq!(cluster.scheduler.next_to_read(JobId(1)), None);
}

/// What the first attempt has spent if its leader resigns under a new coordinator, to which only
/// `returning` members of its gang of four have reported, the leader among them.
async fn spent_on_an_inherited_resignation(returning: usize) -> u32 {
    let mut before = TestCluster::new(Queueing::Fair);
    before.submit(1, "ada", 1, "2020..2020").await;
    before.scheduler.on_saved_as_running(JobId(1));
    let RunningAttempt { attempt, gang, leader, .. } = before.first().unwrap();
    let (attempt, mut gang, leader) = (attempt.clone(), gang.clone(), leader.id);
    gang.sort_by_key(|&node| node != leader);
    assert_eq!(gang.len(), 4);

    let mut after = TestCluster::of(Queueing::Fair, 0, 1, NODE);
    let jobs = vec![job(1, "ada", 1, "2020..2020").await];
    after.scheduler.take_over(Instant::now(), jobs, Predecessor::default());
    for &node in &gang[..returning] {
        let CoordinatorCommand::Run(assigned, _) = before.heartbeat(node, Vec::new()) else {
            panic!("it is in the gang");
        };
        let inherited = Inherited::list(assigned.into_iter().map(|it| (attempt.clone(), it)));
        let heartbeat = Heartbeat { inherited, ..after.heartbeat_of(node, Vec::new()) };
        after.scheduler.on_heartbeat(Instant::now(), heartbeat);
    }
    after.pass(2).await;
    let outcome = Some(Outcome::Resigned(Failure::new(FailureKind::NodesLost, "")));
    let leading = Some(LeaderStatus {
        epoch: 0,
        progress: Progress::default(),
        outcome,
        ..LeaderStatus::default()
    });
    let report = AttemptStatus { silence: None, fatal_error: None, attempt: attempt.id, leading };
    after.heartbeat(leader, vec![report]);
    assert_eq!(after.job(1).leader_failures(0, leader), 1);
    after.job(1).record().retries.spent(0)
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_gang_has_gone_during_a_failover_resigns_for_nothing() {
    assert_eq!(spent_on_an_inherited_resignation(1).await, 0);
    assert_eq!(
        spent_on_an_inherited_resignation(2).await,
        1,
        "half are there, and cannot reach it"
    );
}
