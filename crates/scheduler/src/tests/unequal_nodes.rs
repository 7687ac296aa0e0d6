//! Jobs that only one of the nodes is large enough for, and sizing away from the scheduler.

use super::*;

const SMALL: Capacity = Capacity { memory_bytes: 24 << 20, scratch_bytes: 0, threads: 1 };
const LARGE_NODE: NodeId = NodeId(1000);

impl TestCluster {
    fn add_large_node(&mut self, id: NodeId) {
        let usual = std::mem::replace(&mut self.node, NODE);
        self.heartbeat(id, Vec::new());
        self.node = usual;
    }

    /// Lets so many peer timeouts pass, in which every node that is left keeps reporting.
    pub(super) async fn pass(&mut self, timeouts: u32) {
        for _ in 0..timeouts * TICKS_PER_TIMEOUT {
            tokio::time::advance(PEER_TIMEOUT / TICKS_PER_TIMEOUT).await;
            self.scheduler.state.members.restart_timers(Instant::now());
            self.scheduler.on_tick(Instant::now());
            self.settle();
        }
    }

    fn has_failed(&self) -> bool {
        self.ended.contains(&1)
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_waits_two_minutes_for_the_only_large_node_each_time_that_it_goes() {
    let mut cluster = TestCluster::of(Queueing::Fair, 1, 1, SMALL);
    cluster.add_large_node(LARGE_NODE);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    cluster.lose(LARGE_NODE, Departure::TimedOut);
    cluster.pass(28).await;
    cluster.add_large_node(LARGE_NODE);
    cluster.pass(1).await;
    assert!(cluster.first().is_some());

    cluster.lose(LARGE_NODE, Departure::TimedOut);
    cluster.pass(29).await;
    assert!(!cluster.has_failed());
    cluster.pass(2).await;
    assert!(cluster.has_failed());
}

#[tokio::test]
async fn the_coordinator_of_a_large_cluster_works_if_no_other_node_is_large_enough() {
    let mut cluster = TestCluster::of(Queueing::Fair, 300, 1, SMALL);
    cluster.add_large_node(cluster.scheduler.state.coordinator);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.first().unwrap().gang, [cluster.scheduler.state.coordinator]);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_slow_to_size_holds_up_the_next_one_only_briefly() {
    let mut cluster = TestCluster::new(Queueing::Arrival);
    let jobs = [job(1, "ada", 1, "2020..2020").await, job(2, "bo", 2, "2020..2020").await];
    cluster.scheduler.on_new_jobs(Instant::now(), jobs);
    let keys = cluster.scheduler.take_actions().pop().unwrap();
    cluster.execute(keys);
    let Some(SchedulerAction::Size(slow)) = cluster.scheduler.take_actions().pop() else {
        panic!("no sizing was asked for")
    };
    cluster.heartbeat(NodeId(1), Vec::new());
    assert!(slow.job == JobId(1) && cluster.first().is_none());

    cluster.pass(1).await;
    assert_eq!(cluster.first().unwrap().job(), JobId(2));
    // Its result is used although a node has joined meanwhile.
    cluster.heartbeat(NodeId(NODES), Vec::new());
    cluster.scheduler.on_sized(Instant::now(), slow.job, Ok(size(&slow)));
    assert_eq!(cluster.first().unwrap().job(), JobId(1));
}
