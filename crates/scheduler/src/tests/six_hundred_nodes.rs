//! The real scheduler on 600 nodes, with a fluid model of the nodes and their store (journal 083).
//!
//! Each node reads for the first of its attempts that has input left, as its gate makes it do, and
//! the store serves the nodes that read equally. Finishing and committing take no time.

use std::collections::BTreeMap;

use gridshift_shuffle::Attempt;

use super::*;
use crate::{ForecastRequest, Wait};

/// A year is 355 GB. A long job's gangs then have about a ninth of the nodes, as at full size.
const GRID: &str = "2250x4500";
const STORE_BYTES_PER_S: f64 = 100e9;
const NODE_BYTES_PER_S: f64 = 400e6;
const STEP_S: f64 = 0.05;

struct FluidCluster {
    cluster: TestCluster,
    read_bytes: BTreeMap<AttemptId, f64>,
}

impl FluidCluster {
    fn new() -> Self {
        let node = Capacity { memory_bytes: 32 << 30, scratch_bytes: 2 << 40, threads: 1 };
        Self { cluster: TestCluster::of(Queueing::Fair, 600, 1, node), read_bytes: BTreeMap::new() }
    }

    async fn submit(&mut self, id: u64, variable: u64, flags: &RequestFlags) {
        let job = job_asking(GRID, id, &id.to_string(), variable, flags).await;
        self.cluster.add([stored(&job)]);
    }

    /// Lets one step of time pass, and returns how busy the store was.
    fn step(&mut self) -> f64 {
        let attempts = &mut self.cluster.scheduler.state.attempts;
        let first_on = |node| attempts.on_node(node).min_by_key(|running| running.priority);
        let firsts = attempts.busy_nodes().filter_map(first_on);
        let readers: Vec<_> = firsts.map(|running| running.attempt.id).collect();
        let node_bytes_per_s = NODE_BYTES_PER_S.min(STORE_BYTES_PER_S / readers.len() as f64);
        for &id in &readers {
            *self.read_bytes.entry(id).or_default() += node_bytes_per_s * STEP_S;
        }
        let share_read = |running: &RunningAttempt| {
            let Attempt { id, task, .. } = &*running.attempt;
            let bytes = (task.sub_shuffle.elements() * task.pipeline.element_bytes()) as f64;
            (
                *id,
                if running.is_copy() {
                    1.0
                } else {
                    self.read_bytes.get(id).unwrap_or(&0.0) / bytes
                },
            )
        };
        let shares: Vec<_> = attempts.iter().map(share_read).collect();
        let is_store_bound = node_bytes_per_s < NODE_BYTES_PER_S / 2.0;
        for &(id, done) in &shares {
            attempts.set_progress(id, Progress { done, is_store_bound, ..Progress::default() });
        }
        for (id, _) in shares.into_iter().filter(|&(_, done)| done >= 1.0) {
            self.cluster.commit(id);
        }
        self.cluster.add([]);
        node_bytes_per_s * readers.len() as f64 / STORE_BYTES_PER_S
    }

    /// The time until the job `id` has ended, and how busy the store was meanwhile.
    fn finish(&mut self, id: u64) -> (f64, f64) {
        let (mut steps, mut busy) = (0.0, 0.0);
        while !self.cluster.ended.contains(&id) {
            (steps, busy) = (steps + 1.0, busy + self.step());
        }
        (steps * STEP_S, busy / steps)
    }
}

/// Times the job over `years` alone, and beside each kind of 30-year job.
async fn assert_hardly_slower_beside_thirty_years(years: &str) {
    let (short, by_year) = (yearly_p90(years), yearly_p90("1980..2009"));
    let whole = RequestFlags { by: None, chunks: by_year.chunks[1..].into(), ..by_year.clone() };
    let mut alone = FluidCluster::new();
    alone.submit(2, 2, &short).await;
    let (alone_s, _) = alone.finish(2);

    for (case, long, variable) in
        [("by year", &by_year, 2), ("whole", &whole, 2), ("within", &by_year, 1)]
    {
        let mut fluid = FluidCluster::new();
        fluid.submit(1, 1, long).await;
        let width = fluid.cluster.first().unwrap().gang.len();
        fluid.step();
        fluid.submit(2, variable, &short).await;
        let (wait_s, busy) = fluid.finish(2);
        println!(
            "{years}, {case}, gangs of {width}: {wait_s:.2} s, {alone_s:.2} s alone, {busy:.3} busy"
        );
        assert!(wait_s <= 1.15 * alone_s && busy >= 0.95);
    }
}

#[tokio::test]
async fn two_years_take_hardly_longer_beside_thirty_and_the_store_stays_busy() {
    assert_hardly_slower_beside_thirty_years("1980..1981").await;
}

#[tokio::test]
async fn so_does_one_year_whose_gang_begins_with_half_of_the_nodes() {
    assert_hardly_slower_beside_thirty_years("1980..1980").await;
}

#[tokio::test]
async fn full_size_jobs_use_all_nodes_of_a_large_cluster() {
    let two_years = yearly_p90("1980..1981");
    let chunks = ["time=all", "lat=10", "lon=10"].map(|chunk| chunk.parse().unwrap()).into();
    let series = RequestFlags { chunks, ..RequestFlags::default() };
    let node = Capacity { memory_bytes: 128 << 30, scratch_bytes: 2 << 40, threads: 1 };
    for nodes in [600, 1000] {
        for flags in [&two_years, &series] {
            let mut cluster = TestCluster::of(Queueing::Fair, nodes, 1, node);
            cluster.add([job_asking("11250x22500", 1, "ada", 1, flags).await]);
            let attempts = &cluster.scheduler.state.attempts;
            let members: usize = attempts.iter().map(|running| running.gang.len()).sum();
            assert_eq!(attempts.busy_nodes().count(), members, "a node is in two gangs");
            assert!(members as u64 >= nodes - 2, "{members} of {nodes}");
        }
    }
}

impl FluidCluster {
    /// Submits a percentile of these `years` as the job `id`. Returns its predicted and its real wait.
    async fn predict_and_run(&mut self, id: u64, years: &str) -> (Wait, f64) {
        let job = stored(&job_asking(GRID, id, "ada", id, &yearly_p90(years)).await);
        let all: Vec<_> = (0..job.plan().physical.sub_shuffles()).collect();
        let request =
            ForecastRequest::new(job.record().submission.source.clone(), job.plan(), &all);
        let (wait, start) = (self.cluster.scheduler.forecast(&request).wait, Instant::now());
        self.cluster.add([job]);
        while !self.cluster.ended.contains(&id) {
            tokio::time::advance(Duration::from_secs_f64(STEP_S)).await;
            self.step();
        }
        (wait, start.elapsed().as_secs_f64())
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_is_predicted_from_finished_jobs_and_the_queue() {
    let mut fluid = FluidCluster::new();
    assert_eq!(fluid.predict_and_run(1, "1980..1981").await.0.wait_s, None);
    let assert_close = |(wait, real_s): (Wait, f64), jobs_ahead| {
        assert!((wait.wait_s.unwrap() / real_s - 1.0).abs() < 0.1, "{wait:?}, and took {real_s}");
        assert_eq!(wait.jobs_ahead, jobs_ahead);
    };
    assert_close(fluid.predict_and_run(2, "1980..1985").await, 0);
    for (id, years) in [(3, "1980..2009"), (4, "1980..1981"), (5, "1980..1982")] {
        fluid.submit(id, id, &yearly_p90(years)).await;
    }
    assert_close(fluid.predict_and_run(6, "1980..1983").await, 2);
    // The jobs that have waited for each other have not spoilt the measured speed.
    assert_close(fluid.predict_and_run(7, "1980..1983").await, 0);

    let shares = fluid.cluster.scheduler.user_shares();
    let thread_s = |user: &str| shares.iter().find(|share| share.user == user).unwrap().thread_s;
    assert_eq!(shares[0].user, "ada");
    assert!((thread_s("ada") / thread_s("4") / 8.0 - 1.0).abs() < 0.2, "{shares:?}");
}
