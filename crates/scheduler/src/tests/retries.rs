//! What counts against a job's deadline, and what counts as its crash.

use super::*;
use crate::Setback;

impl TestCluster {
    /// Replaces the first job's leader up to `times` times, once every `period_s`. Returns how many it
    /// took to fail the job.
    async fn lose_leaders(&mut self, times: u64, period_s: u64, how: Departure) -> Option<u64> {
        for lost in 1..=times {
            tokio::time::advance(Duration::from_secs(period_s)).await;
            let leader = self.first().unwrap().leader.id;
            self.heartbeat(NodeId(NODES + lost), Vec::new());
            self.lose(leader, how);
            if self.ended.contains(&1) {
                return Some(lost);
            }
        }
        None
    }

    fn is_marked_running(&self, job: u64) -> bool {
        self.job(job).record().running_in_term.is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_fails_for_the_time_that_its_losses_waste_and_not_for_their_number() {
    for how in [Departure::Gone, Departure::Left] {
        for (period_s, fatal_loss) in [(1, None), (10, Some(11))] {
            let mut cluster = TestCluster::new(Queueing::Fair);
            cluster.submit(1, "ada", 1, "2020..2020").await;
            assert_eq!(cluster.lose_leaders(100, period_s, how).await, fatal_loss);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sub_shuffle_whose_input_keeps_being_replaced_is_read_again_only_three_times() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    let has_ended = [(); 4].map(|()| {
        let RunningAttempt { attempt, leader, epoch, .. } = cluster.first().unwrap();
        let (attempt, leader, epoch) = (attempt.id, leader.id, *epoch);
        let outcome = Some(Outcome::Stalled(Failure::new(FailureKind::SourceChanged, "")));
        let leading = Some(LeaderStatus { epoch, outcome, ..LeaderStatus::default() });
        let status = AttemptStatus { silence: None, attempt, leading, fatal_error: None };
        cluster.heartbeat(leader, vec![status]);
        cluster.ended.contains(&1)
    });
    assert_eq!(has_ended, [false, false, false, true]);
}

#[tokio::test(start_paused = true)]
async fn leaders_that_exit_cleanly_are_no_crashes() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.lose_leaders(50, 0, Departure::Left).await, None);
    assert_eq!(cluster.job(1).record().crashes, Crashes::default());
}

#[tokio::test(start_paused = true)]
async fn time_is_given_back_only_for_a_node_that_fails_its_probe_and_only_once() {
    let mut job = job(1, "ada", 1, "2020..2020").await;
    let (mut now, wait) = (Instant::now(), Duration::from_secs(20));
    let mut lost_s = |node, sick| {
        now += wait;
        job.take_off(now, &[NodeId(node)].into(), wait);
        job.on_nodes_probed(now, vec![NodeId(sick)], true);
        job.record().deadline.wasted().as_secs()
    };
    assert_eq!([lost_s(1, 1), lost_s(2, 9), lost_s(3, 3), lost_s(1, 1)], [0, 20, 20, 40]);
}

#[tokio::test]
async fn a_job_that_fits_no_node_avoids_none_that_is_found_sick_meanwhile() {
    let (mut job, now) = (job(1, "ada", 1, "2020..2020").await, Instant::now());
    job.set_unschedulable(now, true);
    job.on_nodes_probed(now, vec![NodeId(2)], true);
    job.set_unschedulable(now, true);
    assert!(!job.avoids(NodeId(2)));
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
async fn the_wasted_time_is_in_the_saved_record() {
    let mut record = job(1, "ada", 1, "2020..2020").await.record().clone();
    record.deadline.on_setback(Duration::from_secs(20), Setback::GaveUp);
    let json = serde_json::to_vec(&record).unwrap();
    let read: JobRecord = serde_json::from_slice(&json).unwrap();
    assert_eq!(read.deadline.wasted(), Duration::from_secs(20));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_fall_silent_together_count_as_one_lost_leader() {
    let mut cluster = TestCluster::of(Queueing::Fair, 40, 1, NODE);
    cluster.add([job_on("3750x7500", 1, "ada", 1, "2019..2019").await]);
    while cluster.scheduler.state.members.peer(NodeId(1)).is_some() {
        tokio::time::advance(Duration::from_millis(100)).await;
        cluster.scheduler.on_tick(Instant::now());
    }
    assert_eq!(cluster.job(1).record().crashes.leaders, 1);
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
