//! How the scheduler shares a cluster, with nodes that do as they are told in no time.

mod retries;
mod unequal_nodes;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_grid::Period;
use gridshift_plan::RequestFlags;
use gridshift_runtime::{AttemptId, Capacity, NodeId, Peer};
use gridshift_shuffle::{AttemptStatus, Leadership, Outcome, Progress, Reuse, WorkerStatus};
use gridshift_storage::{Claim, Costs, Counts};
use tokio::time::Instant;

use super::{
    admission::Held,
    census::Running,
    departures::Departure,
    job::Job,
    pace::SENTRIES,
    scheduler::{Action, Scheduler},
};
use crate::{
    JobId, JobState, Nameplate, Queueing, Sharing, Submission,
    blueprint::Blueprint,
    protocol::{Directive, Heartbeat},
    records::JobRecord,
    retry_budget::RetryBudget,
};

const NODES: u64 = 4;
const NODE: Capacity = Capacity { memory_bytes: 4 << 30, scratch_bytes: 100 << 30, threads: 1 };
const SILENCE: Duration = Duration::from_secs(4);
const TICKS_A_SILENCE: u32 = 32;

struct Cluster {
    scheduler: Scheduler,
    per_machine: u64,
    node: Capacity,
    /// In the order of their endings.
    ended: Vec<u64>,
    shuffles: usize,
}

impl Cluster {
    fn new(queueing: Queueing) -> Self {
        Self::of(queueing, NODES, 1, NODE)
    }

    /// On machines of one core.
    fn of(queueing: Queueing, nodes: u64, per_machine: u64, node: Capacity) -> Self {
        let sharing = Sharing { queueing, ..Sharing::default() };
        let scheduler = Scheduler::new(
            Instant::now(),
            NodeId(0),
            1,
            gridshift_tuning::Timeouts::new(SILENCE),
            sharing,
            0,
        );
        let mut cluster = Self { scheduler, per_machine, node, ended: Vec::new(), shuffles: 0 };
        for node in 0..nodes {
            cluster.beat(NodeId(node), Vec::new());
        }
        cluster
    }

    fn beat(&mut self, id: NodeId, attempts: Vec<AttemptStatus>) -> Directive {
        let standing = WorkerStatus {
            capacity: self.node,
            memory_used_bytes: 0,
            scratch_used_bytes: 0,
            scratch_fault: None,
            attempts,
            refusing: BTreeSet::new(),
        };
        let host = (id.0 / self.per_machine).to_string();
        let node = Nameplate { peer: Peer { id, address: "".into() }, host, cores: 1, pid: 0 };
        let heartbeat = Heartbeat { node, standing, inherited: Vec::new(), leaving: false };
        let directive = self.scheduler.on_heartbeat(Instant::now(), heartbeat);
        finish_sizings(&mut self.scheduler);
        directive
    }

    fn add(&mut self, jobs: impl IntoIterator<Item = Job>) {
        self.scheduler.on_jobs(Instant::now(), jobs);
        finish_sizings(&mut self.scheduler);
    }

    fn lose(&mut self, node: NodeId, how: Departure) {
        self.scheduler.on_loss(Instant::now(), node, how);
        finish_sizings(&mut self.scheduler);
    }

    async fn submit(&mut self, id: u64, user: &str, variable: u64, years: &str) {
        self.add([job(id, user, variable, years).await]);
    }

    /// The attempt that the nodes give their cores to.
    fn first(&self) -> Option<&Running> {
        self.scheduler.census.running.values().min_by_key(|running| running.rank)
    }

    fn commit(&mut self, attempt: AttemptId) {
        let running = &self.scheduler.census.running[&attempt];
        let (shuffled, leader) = (!running.is_copy(), running.leader.id);
        let outcome = Outcome::Committed {
            job: running.attempt.job,
            counts: Counts::default(),
            valid_by_period: Vec::new(),
            costs: Costs::default(),
            kept_bytes: matches!(running.attempt.reuse, Reuse::Keep(_)).then_some(1),
        };
        let progress = Progress { done: shuffled.into(), ..Progress::default() };
        self.shuffles += usize::from(shuffled);
        self.beat(
            leader,
            vec![AttemptStatus {
                panic: None,
                attempt,
                leading: Some(Leadership { epoch: 0, progress, outcome: Some(outcome) }),
            }],
        );
        for action in std::mem::take(&mut self.scheduler.actions) {
            if let Action::Close(id) = action {
                self.scheduler.jobs.remove(&id);
                self.ended.push(id.0);
            }
        }
    }

    fn drain(&mut self) {
        while let Some(first) = self.first() {
            self.commit(first.attempt.id);
        }
    }
}

/// Works out the sizings that `scheduler` asks for, as its compute threads would.
fn finish_sizings(scheduler: &mut Scheduler) {
    while let Some(request) = scheduler.sizings.to_start.pop() {
        scheduler.on_sized(Instant::now(), request.job, Ok(size(&request)));
    }
}

fn size(request: &super::fitting::SizingRequest) -> super::fitting::Fitting {
    request.run(|task| task.source.open(task.absent_chunks)).unwrap()
}

async fn job(id: u64, user: &str, variable: u64, years: &str) -> Job {
    job_on("300x600", id, user, variable, years).await
}

async fn job_on(grid: &str, id: u64, user: &str, variable: u64, years: &str) -> Job {
    let source = format!("synth://?years=1980..2024&grid={grid}&seed={variable}").parse().unwrap();
    let request = RequestFlags {
        sel: vec![format!("time={years}").parse().unwrap()],
        chunks: ["time=year", "lat=75", "lon=75"].map(|rule| rule.parse().unwrap()).into(),
        reduce: vec!["quantile:0.9".parse().unwrap()],
        by: Some(Period::Year.into()),
        ..RequestFlags::default()
    }
    .to_plan()
    .unwrap();
    let archive = gridshift_formats::Archive::open(&source, &(&request).into()).await.unwrap();
    let blueprint = Blueprint::new(&archive, &request).unwrap();
    let dest = format!("/results/{id}").parse().unwrap();
    let record = JobRecord {
        id: JobId(id),
        user: user.to_owned(),
        submission: Submission {
            source,
            dest,
            request,
            user: None,
            sink: false,
            trace: false,
            cutoffs: true,
            reuse: true,
        },
        request_hash: String::new(),
        claim: Some(Claim {
            id,
            generation: 0,
            limits: gridshift_storage::ManifestLimits::default(),
        }),
        arrival: (1, id),
        real_dest: None,
        subscribers: crate::subscribers::Subscribers::default(),
        retries: RetryBudget::default(),
        running_in_term: None,
    };
    Job::new(Instant::now(), Duration::ZERO, record, Arc::new(blueprint))
}

#[tokio::test]
async fn a_short_job_goes_before_a_long_one_unless_the_first_come_is_first_served() {
    for (queueing, endings) in [(Queueing::Fair, [2, 1]), (Queueing::Arrival, [1, 2])] {
        let mut cluster = Cluster::new(queueing);
        cluster.submit(1, "ada", 1, "1980..2024").await;
        cluster.submit(2, "bo", 2, "2019..2020").await;
        assert_eq!(cluster.first().unwrap().job(), JobId(endings[0]), "at once, not after a year");
        cluster.drain();
        assert_eq!(cluster.ended, endings);
    }
}

#[tokio::test]
async fn long_jobs_leave_room_for_a_short_one_to_begin_at_once() {
    // A year takes about two fifths of the scratch, and memory cannot stand in.
    let node = Capacity { memory_bytes: 256 << 20, scratch_bytes: 1300 << 20, threads: 1 };
    let mut cluster = Cluster::of(Queueing::Fair, NODES, 1, node);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    assert_eq!(cluster.scheduler.jobs[&JobId(1)].held, Some(Held::Room));
    cluster.submit(2, "bo", 2, "1990..2024").await;
    cluster.submit(3, "cy", 3, "2019..2020").await;
    assert_eq!(cluster.first().unwrap().job(), JobId(3));
    cluster.drain();
    assert_eq!((cluster.ended[0], cluster.shuffles), (3, 45 + 35 + 2));
}

#[tokio::test]
async fn a_long_job_that_finishes_its_tiles_stays_behind_a_tiny_one() {
    let mut cluster = Cluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2019..2019").await;
    cluster.scheduler.census.running.values_mut().for_each(|it| it.progress.done = 1.0);
    cluster.add([job_on("4x4", 2, "bo", 2, "2019..2019").await]);
    assert_eq!(cluster.first().unwrap().job(), JobId(2));
}

#[tokio::test]
async fn a_short_repeat_does_not_wait_for_the_copies_of_a_long_one() {
    let mut cluster = Cluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    cluster.drain();
    cluster.submit(2, "ada", 1, "1980..2024").await;
    assert_eq!(cluster.scheduler.jobs[&JobId(2)].held, Some(Held::Turn));
    cluster.submit(3, "bo", 1, "2024..2024").await;
    assert_eq!(cluster.first().unwrap().job(), JobId(3));
}

#[tokio::test]
async fn a_follower_lends_its_place_to_the_year_that_it_waits_for() {
    let mut cluster = Cluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    cluster.submit(2, "bo", 2, "2010..2019").await;
    cluster.submit(3, "cy", 1, "1981..1981").await;
    let first = cluster.first().unwrap();
    assert_eq!((first.job(), first.index()), (JobId(1), 1));
    cluster.drain();
    assert_eq!((cluster.ended, cluster.shuffles), (vec![3, 2, 1], 55));
}

#[tokio::test]
async fn a_cancelled_job_leaves_its_year_to_one_of_its_followers() {
    let mut cluster = Cluster::new(Queueing::Fair);
    for id in 1..=4 {
        cluster.submit(id, "ada", 1, "2020..2020").await;
    }
    cluster.scheduler.end(JobId(1), JobState::Cancelled, None);
    cluster.add([]);
    cluster.drain();
    assert_eq!((cluster.ended.len(), cluster.shuffles), (4, 1));
}

#[tokio::test]
async fn two_thousand_jobs_queue_in_order_and_few_are_ever_looked_into() {
    let mut cluster = Cluster::new(Queueing::Fair);
    let mut jobs = Vec::new();
    for id in 0..2000 {
        jobs.push(job(id, &format!("user{}", id % 40), id % 1500, "2020..2020").await);
    }
    cluster.add(jobs);
    let statuses = cluster.scheduler.statuses(Instant::now());
    let places: Vec<_> = statuses.iter().filter_map(|job| job.queue_place).collect();
    assert!(places.len() > 1990 && places.iter().copied().eq(1..=places.len() as u32));

    while let Some(first) = cluster.first() {
        cluster.commit(first.attempt.id);
        assert!(cluster.scheduler.sizings.count() + cluster.scheduler.census.running.len() < 40);
    }
    assert_eq!((cluster.ended.len(), cluster.shuffles), (2000, 1500));
    assert!(cluster.scheduler.order.is_empty() && cluster.scheduler.sizings.count() == 0);
}

#[tokio::test]
async fn crowded_machines_run_few_narrow_gangs_that_are_spread_over_all_of_them() {
    let node = Capacity { memory_bytes: 300 << 20, scratch_bytes: 1 << 30, threads: 1 };
    for (years, at_once, widths) in [("1980..2024", 6..=8, 30..=45), ("2019..2020", 2..=2, 62..=63)]
    {
        let mut cluster = Cluster::of(Queueing::Fair, 1000, 8, node);
        cluster.add([job_on("1000x2000", 1, "ada", 1, years).await]);
        let running = &cluster.scheduler.census.running;
        assert!(at_once.contains(&running.len()), "{} gangs", running.len());
        let mut used = BTreeSet::new();
        for Running { gang, attempt, .. } in running.values() {
            let machines: BTreeSet<_> = gang.iter().map(|node| node.0 / 8).collect();
            assert!(widths.contains(&gang.len()), "{} wide", gang.len());
            assert!(machines.len() + 2 >= gang.len() && attempt.sizing.batching.most >= 6);
            used.extend(machines);
        }
        assert!(used.len() == 124 && !used.contains(&0), "all but the coordinator's");
        cluster.drain();
        assert_eq!(cluster.ended, [1]);
    }
}

#[tokio::test]
async fn two_years_that_end_together_on_crowded_machines_let_in_one_more() {
    let node = Capacity { memory_bytes: 300 << 20, scratch_bytes: 2 << 30, threads: 1 };
    let mut scheduler = Cluster::of(Queueing::Fair, 160, 10, node).scheduler;
    scheduler.on_jobs(Instant::now(), [job_on("1000x2000", 1, "ada", 1, "1980..1989").await]);
    finish_sizings(&mut scheduler);
    for (done, at_once) in [(0.9, 2), (1.0, 3)] {
        scheduler.census.running.values_mut().for_each(|running| running.progress.done = done);
        scheduler.schedule(Instant::now());
        finish_sizings(&mut scheduler);
        assert_eq!(scheduler.census.running.len(), at_once);
    }
}

#[tokio::test]
async fn resting_nodes_are_called_up_and_left_out_when_a_neighbour_is_lost() {
    let (mut scheduler, now) =
        (Cluster::of(Queueing::Fair, 1000, 8, NODE).scheduler, Instant::now());
    let rests = (0..1000).map(|id| scheduler.grant_respite(now, NodeId(id), false));
    let beats_per_s: f64 = rests.map(|rest| (SILENCE / 4 + rest).as_secs_f64().recip()).sum();
    assert!(beats_per_s < 150.0);
    assert_eq!(scheduler.census.silent(now + 2 * SILENCE, SILENCE).len(), SENTRIES);

    scheduler.on_loss(now, NodeId(80), Departure::Gone);
    let offers = scheduler.census.offers(0, scheduler.me);
    assert!(offers.len() == 984 && offers.iter().all(|offer| offer.id.0 / 8 != 10));
    assert!((81..88).all(|id| scheduler.census.to_ring.contains(&NodeId(id))));
    assert_eq!(scheduler.census.silent(now + 2 * SILENCE, SILENCE).len(), SENTRIES + 7);
}

#[tokio::test(start_paused = true)]
async fn a_successor_is_as_much_more_patient_as_it_is_slower() {
    let tick = SILENCE / TICKS_A_SILENCE;
    for slowness in [1, 3, 10] {
        let mut scheduler = Cluster::new(Queueing::Fair).scheduler;
        let (began, pleaders) = (Instant::now(), (100..200).map(NodeId).collect::<Vec<_>>());
        scheduler.take_over(began, vec![job(1, "ada", 1, "2020..2020").await], 1000);
        for ticks in 1..=TICKS_A_SILENCE + 1 {
            let now = began + ticks * slowness * tick;
            scheduler.on_tick(now);
            assert_eq!(scheduler.is_cut_off(now, &pleaders), ticks > TICKS_A_SILENCE / 4);
            assert_eq!(scheduler.settling.is_none(), ticks >= TICKS_A_SILENCE / 2);
            assert_eq!(scheduler.census.nodes.is_empty(), ticks > TICKS_A_SILENCE);
        }
    }
}

#[tokio::test]
async fn once_all_have_failed_as_leaders_they_take_turns() {
    let mut cluster = Cluster::of(Queueing::Fair, 2, 1, Cluster::new(Queueing::Fair).node);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    let leaders = [(); 4].map(|()| {
        let Running { attempt, leader, epoch, .. } = cluster.first().unwrap();
        let (attempt, leader, epoch) = (attempt.id, leader.id, *epoch);
        let (progress, outcome) = (Progress::default(), Some(Outcome::Resigned(String::new())));
        let leading = Some(Leadership { epoch, progress, outcome });
        cluster.beat(leader, vec![AttemptStatus { attempt, leading, panic: None }]);
        leader.0
    });
    assert_eq!(leaders, [1, 0, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_failed_as_leader_is_tried_again_if_no_other_is_large_enough() {
    let large = Cluster::new(Queueing::Fair).node;
    let small = Capacity { memory_bytes: 24 << 20, scratch_bytes: 0, ..large };
    let mut cluster = Cluster::of(Queueing::Fair, 1, 1, small);
    cluster.node = large;
    cluster.beat(NodeId(1), Vec::new());
    cluster.submit(1, "ada", 1, "2020..2020").await;
    let Running { attempt, leader, epoch, .. } = cluster.first().unwrap();
    let (attempt, leader, epoch) = (attempt.id, leader.id, *epoch);
    let (progress, outcome) = (Progress::default(), Some(Outcome::Resigned(String::new())));
    let leading = Some(Leadership { epoch, progress, outcome });
    cluster.beat(leader, vec![AttemptStatus { attempt, leading, panic: None }]);
    assert!(cluster.first().is_some_and(|it| it.attempt.id != attempt && it.leader.id == leader));
}

#[tokio::test]
async fn what_a_successor_finds_committed_passes_the_queue() {
    let mut cluster = Cluster::new(Queueing::Arrival);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    let mut behind = job(2, "bo", 2, "2015..2020").await;
    behind.found = [0, 1, 4].into();
    cluster.add([behind]);

    let attempts = cluster.scheduler.census.of_job(JobId(2));
    let attempts: Vec<_> = attempts.map(|it| (it.index(), it.attempt.reuse)).collect();
    assert_eq!(attempts, [0, 1, 4].map(|index| (index, Reuse::Found)));
    assert_eq!(cluster.scheduler.status(Instant::now(), JobId(2)).unwrap().strip, "cc..c.");
    cluster.drain();
    assert_eq!((cluster.ended, cluster.shuffles), (vec![1, 2], 45 + 3));
}
