//! Gangs that run side by side share no node, since both would go at its pace (journal 110).

use super::*;

const LARGE_GRID: &str = "3750x7500";

impl TestCluster {
    /// The widths of all gangs, and how many nodes they have together.
    fn widths_and_nodes(&self) -> (Vec<usize>, usize) {
        let gangs = || self.scheduler.state.attempts.iter().map(|running| &running.gang);
        (gangs().map(Vec::len).collect(), gangs().flatten().collect::<BTreeSet<_>>().len())
    }
}

/// Two years on so many `nodes`, of which the coordinator is in no gang.
async fn two_years_on(nodes: u64) -> TestCluster {
    let mut cluster = TestCluster::of(Queueing::Fair, nodes, 1, NODE);
    cluster.add([job_on(LARGE_GRID, 1, "ada", 1, "2019..2020").await]);
    cluster
}

#[tokio::test]
async fn an_odd_node_is_left_out_rather_than_shared() {
    for nodes in [253, 254] {
        assert_eq!(two_years_on(nodes).await.widths_and_nodes(), (vec![126, 126], 252));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_member_is_replaced_by_an_idle_node_and_never_from_the_other_gang() {
    let mut cluster = two_years_on(254).await;
    for nodes_left in [252, 251] {
        let running = cluster.first().unwrap();
        let member = *running.gang.iter().find(|&&node| node != running.leader.id).unwrap();
        cluster.lose(member, Departure::Gone);
        cluster.pass(1).await;
        let (widths, nodes) = cluster.widths_and_nodes();
        assert_eq!((widths.iter().sum(), nodes), (nodes_left, nodes_left));
    }
}

#[tokio::test(start_paused = true)]
async fn a_year_that_waits_for_space_starts_while_the_one_before_commits() {
    let node = Capacity { memory_bytes: 256 << 20, scratch_bytes: 1300 << 20, threads: 1 };
    let mut cluster = TestCluster::of(Queueing::Fair, NODES, 1, node);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    assert_eq!(cluster.job(1).pending_reason(), Some(PendingReason::Resources));
    let running = cluster.first().unwrap();
    let (attempt, leader) = (running.attempt.id, running.leader.id);
    let progress = Progress { done: 1.0, is_committing: true, ..Progress::default() };
    let leading =
        Some(LeaderStatus { epoch: 0, progress, outcome: None, ..LeaderStatus::default() });
    cluster.heartbeat(
        leader,
        vec![AttemptStatus { silence: None, fatal_error: None, attempt, leading }],
    );
    cluster.pass(1).await;
    assert_eq!(cluster.scheduler.state.attempts.iter().count(), 2);
}

#[tokio::test]
async fn the_next_year_starts_if_scratch_and_memory_together_have_room_for_both() {
    for (scratch_bytes, attempts) in [(0, 1), (900 << 20, 2)] {
        let node = Capacity { memory_bytes: 2 << 30, scratch_bytes, threads: 1 };
        let mut cluster = TestCluster::of(Queueing::Fair, NODES, 1, node);
        cluster.submit(1, "ada", 1, "1980..2024").await;
        let gang = &cluster.first().unwrap().gang;
        assert_eq!(cluster.scheduler.state.attempts.on_node(gang[0]).count(), attempts);
    }
}
