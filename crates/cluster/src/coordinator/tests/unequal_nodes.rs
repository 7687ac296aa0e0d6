//! Jobs that only one of the nodes is large enough for, and sizing away from the scheduler.

use super::*;

const SMALL: Capacity = Capacity { memory_bytes: 24 << 20, scratch_bytes: 0, threads: 1 };
const LARGE_NODE: NodeId = NodeId(1000);

impl Cluster {
    fn add_large_node(&mut self, id: NodeId) {
        let usual = std::mem::replace(&mut self.node, NODE);
        self.beat(id, Vec::new());
        self.node = usual;
    }

    /// Lets so many silences pass, in which every node that is left keeps reporting.
    async fn pass(&mut self, silences: u32) {
        for _ in 0..silences * TICKS_A_SILENCE {
            tokio::time::advance(SILENCE / TICKS_A_SILENCE).await;
            for node in self.scheduler.census.nodes.values_mut() {
                node.pulse = super::super::pace::Pulse::after(Instant::now(), Duration::ZERO);
            }
            self.scheduler.on_tick(Instant::now());
            finish_sizings(&mut self.scheduler);
        }
    }

    fn has_failed(&self) -> bool {
        self.scheduler.actions.contains(&Action::Close(JobId(1)))
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_waits_two_minutes_for_the_only_large_node_each_time_that_it_goes() {
    let mut cluster = Cluster::of(Queueing::Fair, 1, 1, SMALL);
    cluster.add_large_node(LARGE_NODE);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    cluster.lose(LARGE_NODE, Departure::FellSilent);
    cluster.pass(28).await;
    cluster.add_large_node(LARGE_NODE);
    cluster.pass(1).await;
    assert!(cluster.first().is_some());

    cluster.lose(LARGE_NODE, Departure::FellSilent);
    cluster.pass(29).await;
    assert!(!cluster.has_failed());
    cluster.pass(2).await;
    assert!(cluster.has_failed());
}

#[tokio::test(start_paused = true)]
async fn the_only_large_node_is_used_even_if_it_was_left_out_as_slow() {
    let mut cluster = Cluster::of(Queueing::Fair, 3, 1, SMALL);
    cluster.add_large_node(LARGE_NODE);
    cluster.scheduler.census.shun(
        Instant::now(),
        LARGE_NODE,
        gridshift_tuning::Timeouts::new(SILENCE),
    );
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.scheduler.jobs[&JobId(1)].held, Some(Held::Unfit));
    cluster.pass(1).await;
    assert_eq!(cluster.first().unwrap().gang, [LARGE_NODE]);
}

#[tokio::test]
async fn the_coordinator_of_a_large_cluster_works_if_no_other_node_is_large_enough() {
    let mut cluster = Cluster::of(Queueing::Fair, 300, 1, SMALL);
    cluster.add_large_node(cluster.scheduler.me);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    assert_eq!(cluster.first().unwrap().gang, [cluster.scheduler.me]);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_slow_to_size_holds_up_the_next_one_only_briefly() {
    let mut cluster = Cluster::new(Queueing::Arrival);
    let jobs = [job(1, "ada", 1, "2020..2020").await, job(2, "bo", 2, "2020..2020").await];
    cluster.scheduler.on_jobs(Instant::now(), jobs);
    let slow = cluster.scheduler.sizings.to_start.pop().unwrap();
    cluster.beat(NodeId(1), Vec::new());
    assert!(slow.job == JobId(1) && cluster.first().is_none());

    cluster.pass(1).await;
    assert_eq!(cluster.first().unwrap().job(), JobId(2));
    // Its result is used although a node has joined meanwhile.
    cluster.beat(NodeId(NODES), Vec::new());
    cluster.scheduler.on_sized(Instant::now(), slow.job, Ok(size(&slow)));
    assert_eq!(cluster.first().unwrap().job(), JobId(1));
}
