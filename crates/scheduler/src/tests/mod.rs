//! How the scheduler shares a cluster, with nodes that do as they are told in no time.

mod cached_inputs;
mod places;
mod retries;
mod side_by_side;
mod six_hundred_nodes;
mod stripes;
mod unequal_nodes;
mod work;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::open_catalog;
use gridshift_grid::Period;
use gridshift_local_cache::{ChunkKey, LocalCacheStatus};
use gridshift_plan::RequestFlags;
use gridshift_runtime::{AttemptId, Capacity, NodeId, Peer};
use gridshift_shuffle::{AttemptStatus, LeaderStatus, Outcome, Progress, Reuse, WorkerStatus};
use gridshift_storage::{Claim, Costs, Counts, Location, OsStores, StoreId};
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use crate::{
    CacheKeyRequest, CoordinatorCommand, Crashes, Deadline, Departure, EndReason, Heartbeat, Job,
    JobId, JobPlan, JobRecord, NodeInfo, Queueing, Scheduler, SchedulerAction, Sharing,
    SizedSubShuffle, SizingRequest, Submission, Subscribers, attempts::RunningAttempt,
    job::PendingReason, membership::FREQUENT_HEARTBEAT_NODES,
};

const NODES: u64 = 4;
const NODE: Capacity = Capacity { memory_bytes: 4 << 30, scratch_bytes: 100 << 30, threads: 1 };
const PEER_TIMEOUT: Duration = Duration::from_secs(4);
const TICKS_PER_TIMEOUT: u32 = 32;

struct TestCluster {
    scheduler: Scheduler,
    per_machine: u64,
    node: Capacity,
    /// The size of each node's local cache, from its next heartbeat on.
    local_cache_bytes: u64,
    /// What the local caches hold.
    cached_chunks: BTreeSet<ChunkKey>,
    /// The ended jobs, in the order of their endings.
    ended: Vec<u64>,
    shuffles: usize,
    /// The jobs whose records were saved, in order.
    saved: Vec<JobId>,
}

impl TestCluster {
    fn new(queueing: Queueing) -> Self {
        Self::of(queueing, NODES, 1, NODE)
    }

    /// With `per_machine` nodes on each machine, which has one core.
    fn of(queueing: Queueing, nodes: u64, per_machine: u64, node: Capacity) -> Self {
        let sharing = Sharing { queueing, ..Sharing::default() };
        let scheduler =
            Scheduler::new(Instant::now(), NodeId(0), 1, Timeouts::new(PEER_TIMEOUT), sharing, 0);
        let mut cluster = Self {
            scheduler,
            per_machine,
            node,
            local_cache_bytes: 0,
            cached_chunks: BTreeSet::new(),
            ended: Vec::new(),
            shuffles: 0,
            saved: Vec::new(),
        };
        for node in 0..nodes {
            cluster.heartbeat(NodeId(node), Vec::new());
        }
        cluster
    }

    fn heartbeat_of(&self, id: NodeId, attempts: Vec<AttemptStatus>) -> Heartbeat {
        let status = WorkerStatus {
            capacity: self.node,
            memory_used_bytes: 0,
            scratch_used_bytes: 0,
            scratch_fault: None,
            local_cache: LocalCacheStatus {
                budget_bytes: self.local_cache_bytes,
                ..LocalCacheStatus::default()
            },
            attempts,
            refusing: BTreeSet::new(),
        };
        let host = (id.0 / self.per_machine).to_string();
        let node =
            NodeInfo { peer: Peer { id, address: "".into() }, host, cores: 1, pid: 0, https: None };
        Heartbeat {
            term: 1,
            node,
            status,
            inherited: Vec::new(),
            is_leaving: false,
            is_draining: false,
            silent_stores: [].into(),
        }
    }

    fn heartbeat(&mut self, id: NodeId, attempts: Vec<AttemptStatus>) -> CoordinatorCommand {
        let command = self.scheduler.on_heartbeat(Instant::now(), self.heartbeat_of(id, attempts));
        self.settle();
        command
    }

    fn add(&mut self, jobs: impl IntoIterator<Item = Job>) {
        self.scheduler.on_new_jobs(Instant::now(), jobs);
        self.settle();
    }

    fn lose(&mut self, node: NodeId, how: Departure) {
        self.scheduler.on_node_lost(Instant::now(), node, how);
        self.settle();
    }

    async fn submit(&mut self, id: u64, user: &str, variable: u64, years: &str) {
        let mut job = job(id, user, variable, years).await;
        job.set_place(self.scheduler.jobs().place_for(user));
        self.add([job]);
    }

    /// The attempt that the nodes give their cores to.
    fn first(&self) -> Option<&RunningAttempt> {
        self.scheduler.state.attempts.iter().min_by_key(|running| running.priority)
    }

    fn commit(&mut self, attempt: AttemptId) {
        let running = self.scheduler.state.attempts.get(attempt).unwrap();
        let shuffled = !running.is_copy();
        let outcome = Outcome::Committed {
            job: running.attempt.job,
            counts: Counts::default(),
            valid_by_period: Vec::new(),
            costs: Costs::default(),
            kept_bytes: matches!(running.attempt.reuse, Reuse::Keep(_)).then_some(1),
        };
        let progress = Progress { done: shuffled.into(), ..Progress::default() };
        self.shuffles += usize::from(shuffled);
        self.end_attempt(attempt, progress, outcome);
    }

    fn end_attempt(&mut self, attempt: AttemptId, progress: Progress, outcome: Outcome) {
        let leader = self.scheduler.state.attempts.get(attempt).unwrap().leader.id;
        self.heartbeat(
            leader,
            vec![AttemptStatus {
                silence: None,
                fatal_error: None,
                attempt,
                leading: Some(LeaderStatus {
                    epoch: 0,
                    progress,
                    outcome: Some(outcome),
                    ..LeaderStatus::default()
                }),
            }],
        );
    }

    fn job(&self, id: u64) -> &Job {
        self.scheduler.jobs().get(JobId(id)).unwrap()
    }

    /// Carries out the scheduler's actions until it asks for no more.
    fn settle(&mut self) {
        while let actions = self.scheduler.take_actions()
            && !actions.is_empty()
        {
            for action in actions {
                self.execute(action);
            }
        }
    }

    fn execute(&mut self, action: SchedulerAction) {
        match action {
            SchedulerAction::Size(request) => {
                self.scheduler.on_sized(Instant::now(), request.job, Ok(size(&request)));
            }
            SchedulerAction::ComputeCacheKeys(batch) => {
                let keys = batch.iter().map(CacheKeyRequest::run).collect();
                self.scheduler.on_cache_keys(Instant::now(), keys);
            }
            SchedulerAction::Finalize(id) => {
                self.scheduler.on_finalized(id);
                self.ended.push(id.0);
            }
            SchedulerAction::SurveyCaches(survey) => {
                let are_held = survey.keys.iter().map(|key| self.cached_chunks.contains(key));
                self.scheduler.on_caches_surveyed(Instant::now(), &are_held.collect::<Vec<_>>());
            }
            SchedulerAction::SaveRecord(id) => self.saved.push(id),
            SchedulerAction::Probe(_)
            | SchedulerAction::Evict(_)
            | SchedulerAction::ProbeNodes(..)
            | SchedulerAction::CheckOutage(..) => {}
        }
    }

    fn drain(&mut self) {
        while let Some(first) = self.first() {
            self.commit(first.attempt.id);
        }
    }
}

fn size(request: &SizingRequest) -> SizedSubShuffle {
    request.run(|task| task.open(|array, absent| array.open(&OsStores, absent))).unwrap()
}

async fn job(id: u64, user: &str, variable: u64, years: &str) -> Job {
    job_on("300x600", id, user, variable, years).await
}

async fn job_on(grid: &str, id: u64, user: &str, variable: u64, years: &str) -> Job {
    job_asking(grid, id, user, variable, &yearly_p90(years)).await
}

/// `job`, as if it read its input from a store.
fn stored(job: &Job) -> Job {
    let mut plan = JobPlan::decode(&job.plan().encode(), &OsStores).unwrap().unwrap();
    plan.store = Some(StoreId(1));
    Job::new(Instant::now(), Duration::ZERO, job.record().clone(), Arc::new(plan))
}

fn yearly_p90(years: &str) -> RequestFlags {
    RequestFlags {
        sel: vec![format!("time={years}").parse().unwrap()],
        chunks: ["time=year", "lat=75", "lon=75"].map(|rule| rule.parse().unwrap()).into(),
        reduce: vec!["quantile:0.9".parse().unwrap()],
        by: Some(Period::Year.into()),
        ..RequestFlags::default()
    }
}

async fn job_asking(grid: &str, id: u64, user: &str, variable: u64, flags: &RequestFlags) -> Job {
    let source = format!("synth://?years=1980..2024&grid={grid}&seed={variable}").parse().unwrap();
    job_reading(source, id, user, flags).await
}

async fn job_reading(source: Location, id: u64, user: &str, flags: &RequestFlags) -> Job {
    let request = flags.clone().to_plan().unwrap();
    let catalog = open_catalog(&OsStores, &source, &(&request).into()).await.unwrap();
    let plan = JobPlan::new(&*catalog, &request, &OsStores).unwrap();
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
            fill: false,
            mode: gridshift_storage::WriteMode::Resume,
            allows_loss: false,
            allows_feedback: true,
            reuse: true,
        },
        request_hash: String::new(),
        claim: Some(Claim { id, ..Claim::default() }),
        arrival: (1, id),
        place: None,
        real_dest: None,
        subscribers: Subscribers::default(),
        deadline: Deadline::default(),
        crashes: Crashes::default(),
        token_hash: None,
        uid: None,
        has_untrusted_input: false,
        uniform_archives: Vec::new(),
        running_in_term: None,
        spending: crate::Spending::default(),
    };
    Job::new(Instant::now(), Duration::ZERO, record, Arc::new(plan))
}

#[tokio::test]
async fn a_short_job_goes_before_a_long_one_unless_the_first_come_is_first_served() {
    for (queueing, endings) in [(Queueing::Fair, [2, 1]), (Queueing::Arrival, [1, 2])] {
        let mut cluster = TestCluster::new(queueing);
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
    let mut cluster = TestCluster::of(Queueing::Fair, NODES, 1, node);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    assert_eq!(cluster.job(1).pending_reason(), Some(PendingReason::Resources));
    cluster.submit(2, "bo", 2, "1990..2024").await;
    cluster.submit(3, "cy", 3, "2019..2020").await;
    assert_eq!(cluster.first().unwrap().job(), JobId(3));
    cluster.drain();
    assert_eq!((cluster.ended[0], cluster.shuffles), (3, 45 + 35 + 2));
}

#[tokio::test]
async fn a_long_job_that_finishes_its_tiles_stays_behind_a_tiny_one() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "2019..2019").await;
    let (id, progress) = (cluster.first().unwrap().attempt.id, Progress::default());
    cluster.scheduler.state.attempts.set_progress(id, Progress { done: 1.0, ..progress });
    cluster.add([job_on("4x4", 2, "bo", 2, "2019..2019").await]);
    assert_eq!(cluster.first().unwrap().job(), JobId(2));
}

#[tokio::test]
async fn a_short_repeat_does_not_wait_for_the_copies_of_a_long_one() {
    let mut cluster = TestCluster::new(Queueing::Fair);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    cluster.drain();
    cluster.submit(2, "ada", 1, "1980..2024").await;
    assert_eq!(cluster.job(2).pending_reason(), Some(PendingReason::Priority));
    cluster.submit(3, "bo", 1, "2024..2024").await;
    assert_eq!(cluster.first().unwrap().job(), JobId(3));
}

#[tokio::test]
async fn a_follower_lends_its_place_to_the_year_that_it_waits_for() {
    let mut cluster = TestCluster::new(Queueing::Fair);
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
    let mut cluster = TestCluster::new(Queueing::Fair);
    for id in 1..=4 {
        cluster.submit(id, "ada", 1, "2020..2020").await;
    }
    cluster.scheduler.end_job(JobId(1), EndReason::CANCELLED);
    cluster.add([]);
    cluster.drain();
    assert_eq!((cluster.ended.len(), cluster.shuffles), (4, 1));
}

#[tokio::test]
async fn two_thousand_jobs_queue_in_order_and_few_are_ever_looked_into() {
    let mut cluster = TestCluster::new(Queueing::Fair);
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
        assert!(
            cluster.scheduler.dispatcher.sizings()
                + cluster.scheduler.state.attempts.iter().count()
                < 40
        );
    }
    assert_eq!((cluster.ended.len(), cluster.shuffles), (2000, 1500));
    assert!(
        cluster.scheduler.jobs().order().is_empty() && cluster.scheduler.dispatcher.sizings() == 0
    );
}

#[tokio::test]
async fn oversubscribed_machines_run_few_narrow_gangs_that_are_spread_over_all_of_them() {
    let node = Capacity { memory_bytes: 300 << 20, scratch_bytes: 1 << 30, threads: 1 };
    for (years, at_once, widths) in [("1980..2024", 6..=8, 30..=45), ("2019..2020", 2..=2, 62..=63)]
    {
        let mut cluster = TestCluster::of(Queueing::Fair, 1000, 8, node);
        cluster.add([job_on("1000x2000", 1, "ada", 1, years).await]);
        let running: Vec<_> = cluster.scheduler.state.attempts.iter().collect();
        assert!(at_once.contains(&running.len()), "{} gangs", running.len());
        let mut used = BTreeSet::new();
        for RunningAttempt { gang, attempt, .. } in running {
            let machines: BTreeSet<_> = gang.iter().map(|node| node.0 / 8).collect();
            assert!(widths.contains(&gang.len()), "{} wide", gang.len());
            assert!(machines.len() + 2 >= gang.len() && attempt.sizing.batching.max_inputs >= 6);
            used.extend(machines);
        }
        assert!(used.len() == 124 && !used.contains(&0), "all but the coordinator's");
        cluster.drain();
        assert_eq!(cluster.ended, [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_its_place_only_briefly_while_its_cache_key_is_computed() {
    let mut cluster = TestCluster::new(Queueing::Arrival);
    cluster.scheduler.on_new_jobs(Instant::now(), [job(1, "ada", 1, "2020..2020").await]);
    let slow = cluster.scheduler.take_actions().pop().unwrap();
    assert!(matches!(slow, SchedulerAction::ComputeCacheKeys(_)));
    cluster.submit(2, "bo", 2, "2020..2020").await;
    assert!(cluster.first().is_none());

    cluster.pass(1).await;
    assert_eq!(cluster.first().unwrap().job(), JobId(2));
    cluster.execute(slow);
    cluster.settle();
    assert_eq!(cluster.first().unwrap().job(), JobId(1));
}

#[tokio::test]
async fn idle_nodes_are_woken_and_left_out_when_another_node_of_their_machine_is_lost() {
    let (mut scheduler, now) =
        (TestCluster::of(Queueing::Fair, 1000, 8, NODE).scheduler, Instant::now());
    let extensions =
        (0..1000).map(|id| scheduler.extend_heartbeat_interval(now, NodeId(id), false));
    let beats_per_s: f64 =
        extensions.map(|extra| (PEER_TIMEOUT / 4 + extra).as_secs_f64().recip()).sum();
    assert!(beats_per_s < 150.0);
    assert_eq!(
        scheduler.members().timed_out(now + 2 * PEER_TIMEOUT).len(),
        FREQUENT_HEARTBEAT_NODES
    );

    scheduler.on_node_lost(now, NodeId(80), Departure::Gone);
    let offers = crate::gang::offers(&scheduler.state, JobId(0), 0);
    assert!(offers.len() == 984 && offers.iter().all(|offer| offer.id.0 / 8 != 10));
    let woken = scheduler.take_wakeups();
    assert!((81..88).all(|id| woken.contains(&NodeId(id))));
    assert_eq!(
        scheduler.members().timed_out(now + 2 * PEER_TIMEOUT).len(),
        FREQUENT_HEARTBEAT_NODES + 7
    );
}

#[tokio::test(start_paused = true)]
async fn a_successor_is_as_much_more_patient_as_it_is_slower() {
    let tick = PEER_TIMEOUT / TICKS_PER_TIMEOUT;
    for slowness in [1, 3, 10] {
        let mut scheduler = TestCluster::new(Queueing::Fair).scheduler;
        let (began, votes) = (Instant::now(), (100..200).map(NodeId).collect::<Vec<_>>());
        let predecessor = crate::Predecessor { other_nodes: 1000, ..Default::default() };
        scheduler.take_over(began, vec![job(1, "ada", 1, "2020..2020").await], predecessor);
        for ticks in 1..=TICKS_PER_TIMEOUT + 1 {
            let now = began + ticks * slowness * tick;
            scheduler.on_tick(now);
            assert_eq!(
                scheduler.lease_update(now, &votes).is_cut_off,
                ticks > TICKS_PER_TIMEOUT / 4
            );
            assert_eq!(!scheduler.recovery_window.is_open(), ticks >= TICKS_PER_TIMEOUT / 2);
            assert_eq!(scheduler.members().is_empty(), ticks > TICKS_PER_TIMEOUT);
        }
    }
}

#[tokio::test]
async fn once_all_have_failed_as_leaders_they_take_turns() {
    let mut cluster = TestCluster::of(Queueing::Fair, 2, 1, TestCluster::new(Queueing::Fair).node);
    cluster.submit(1, "ada", 1, "2020..2020").await;
    let leaders = [(); 4].map(|()| {
        let RunningAttempt { attempt, leader, epoch, .. } = cluster.first().unwrap();
        let (attempt, leader, epoch) = (attempt.id, leader.id, *epoch);
        let (progress, outcome) =
            (Progress::default(), Some(Outcome::Resigned(Failure::new(FailureKind::Other, ""))));
        let leading = Some(LeaderStatus { epoch, progress, outcome, ..LeaderStatus::default() });
        cluster.heartbeat(
            leader,
            vec![AttemptStatus { silence: None, attempt, leading, fatal_error: None }],
        );
        leader.0
    });
    assert_eq!(leaders, [1, 0, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_failed_as_leader_is_tried_again_if_no_other_is_large_enough() {
    let large = TestCluster::new(Queueing::Fair).node;
    let small = Capacity { memory_bytes: 24 << 20, scratch_bytes: 0, ..large };
    let mut cluster = TestCluster::of(Queueing::Fair, 1, 1, small);
    cluster.node = large;
    cluster.heartbeat(NodeId(1), Vec::new());
    cluster.submit(1, "ada", 1, "2020..2020").await;
    let RunningAttempt { attempt, leader, epoch, .. } = cluster.first().unwrap();
    let (attempt, leader, epoch) = (attempt.id, leader.id, *epoch);
    let (progress, outcome) =
        (Progress::default(), Some(Outcome::Resigned(Failure::new(FailureKind::Other, ""))));
    let leading = Some(LeaderStatus { epoch, progress, outcome, ..LeaderStatus::default() });
    cluster.heartbeat(
        leader,
        vec![AttemptStatus { silence: None, attempt, leading, fatal_error: None }],
    );
    assert!(
        cluster
            .first()
            .is_some_and(|running| running.attempt.id != attempt && running.leader.id == leader)
    );
}

#[tokio::test]
async fn what_a_successor_finds_committed_passes_the_queue() {
    let mut cluster = TestCluster::new(Queueing::Arrival);
    cluster.submit(1, "ada", 1, "1980..2024").await;
    let mut behind = job(2, "bo", 2, "2015..2020").await;
    behind.set_listed_manifests([0, 1, 4].into());
    cluster.add([behind]);

    let attempts = cluster.scheduler.state.attempts.of_job(JobId(2));
    let attempts: Vec<_> =
        attempts.map(|running| (running.index(), running.attempt.reuse.clone())).collect();
    assert_eq!(attempts, [0, 1, 4].map(|index| (index, Reuse::Found)));
    assert_eq!(cluster.scheduler.status(Instant::now(), JobId(2)).unwrap().strip, "cc..c.");
    cluster.drain();
    assert_eq!((cluster.ended, cluster.shuffles), (vec![1, 2], 45 + 3));
}
