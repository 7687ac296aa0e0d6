//! A node's worker: it starts and stops the members and leaders that the coordinator assigns to it,
//! and routes incoming calls and frames to them.

mod checkpointer;
mod member;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use gridshift_failure::Failure;
use gridshift_formats::SourceOpener;
use gridshift_local_cache::LocalCacheStatus;
use gridshift_runtime::{
    AttemptId, Capacity, NodeId, Peer, Priority, Rpc, Sandbox, Scope, ScratchCache, Stream,
};
use gridshift_storage::{Silence, StoreWatch};
use gridshift_timing::Recorder;
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::timeout};
use tokio_util::sync::DropGuard;

use self::member::Member;
use crate::{
    Assignment, Attempt, CopyContext, LeaderStatus, NodeResources, Recheck, ResultCache,
    WorkerContext,
    context::EndedAttempt,
    leader::{LeaderDriver, SharedLook},
    wire::{
        FindCheckpoints, Leaving, LookUpVersions, PollLeader, Report,
        link::{self, FeedbackMessage, FrameHandler, IncomingFrame},
    },
};

/// How often idle buffers, links and timelines are released.
const TRIM_INTERVAL: Duration = Duration::from_secs(5);
/// The coordinator is not told of a shorter silence.
const MIN_REPORTED_SILENCE: Duration = Duration::from_secs(2);

/// Runs a node's part of every attempt, as a Dask worker or a Spark executor does.
pub struct Worker {
    context: Arc<WorkerContext>,
    scope: Scope,
    attempts: Mutex<BTreeMap<AttemptId, AttemptHandle>>,
    /// Signalled whenever the node has been given its assignments.
    assigned: Notify,
    is_leaving: AtomicBool,
}

/// This node's roles in one attempt. Dropping a role's guard cancels its tasks.
struct AttemptHandle {
    attempt: Arc<Attempt>,
    /// `None` if the attempt needs no gang.
    member: Option<(Arc<Member>, DropGuard)>,
    /// `None` unless this node leads the attempt.
    leader: Option<(Arc<LeaderDriver>, DropGuard)>,
    /// The priority of the shards that this node copies from the cache for the leader.
    priority: Priority,
    /// The panic boundary around both roles.
    scope: (Scope, DropGuard),
    /// Set once a panic has ended the roles, or if they cannot start. It fails the job.
    fatal_error: Arc<OnceLock<Failure>>,
    /// Measures the requests of both roles to the source and to DEST.
    watch: StoreWatch,
}

/// A worker's state, as sent in each heartbeat. From these alone a new coordinator learns what is
/// running.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The node's budgets. Its scratch is 0 while its disk is quarantined, and its memory is less
    /// by what hung threads keep.
    pub capacity: Capacity,
    /// The memory that is reserved now.
    pub memory_used_bytes: u64,
    /// The scratch space that is reserved now.
    pub scratch_used_bytes: u64,
    /// Why the scratch disk is quarantined, if it is.
    pub scratch_fault: Option<String>,
    /// The node's local cache, and its readers' hits.
    pub local_cache: LocalCacheStatus,
    /// The attempts that the node takes part in.
    pub attempts: Vec<AttemptStatus>,
    /// The nodes that have refused a connection since the last status, and so are probably dead.
    pub refusing: BTreeSet<NodeId>,
}

/// The state of a node's part in one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptStatus {
    /// The attempt that this is about.
    pub attempt: AttemptId,
    /// The leader's state, if this node leads the attempt.
    pub leading: Option<LeaderStatus>,
    /// An error that fails the job without a retry: a panic on this node, or different tuning.
    pub fatal_error: Option<Failure>,
    /// Set while the source or DEST does not answer this node.
    pub silence: Option<Silence>,
}

impl Worker {
    /// An idle worker for the node `me`. Its tasks run in `scope`.
    pub fn new(
        scope: Scope,
        sources: Arc<dyn SourceOpener>,
        me: Peer,
        resources: NodeResources,
        timeouts: Timeouts,
        cache: Arc<dyn ResultCache>,
    ) -> Self {
        let context = Arc::new(WorkerContext::new(&scope, sources, me, resources, timeouts, cache));
        let shared = context.clone();
        scope.spawn(async move {
            loop {
                tokio::time::sleep(TRIM_INTERVAL).await;
                shared.budgets.buffer_pool.trim();
                shared.links.trim();
                shared.local_cache.trim();
                shared.recorder.trim();
            }
        });
        Self {
            context,
            scope,
            attempts: Mutex::default(),
            assigned: Notify::new(),
            is_leaving: false.into(),
        }
    }

    /// Signalled when [`Self::status`] has changed in a way that the coordinator should learn at
    /// once.
    pub fn status_changed(&self) -> &Notify {
        &self.context.status_changed
    }

    /// Makes the node take part in exactly these `assignments`, and cancels all else. `new` are the
    /// attempts that the node does not know yet.
    pub fn apply_assignments(&self, assignments: &[Assignment], new: &[Arc<Attempt>]) {
        // The coordinator ends an attempt whose members are all leaving, while they still save it.
        if self.is_leaving() {
            return;
        }
        let mut attempts = self.attempts.lock();
        let has_ended =
            |id: &AttemptId| assignments.iter().all(|assignment| assignment.attempt != *id);
        for (_, handle) in attempts.extract_if(.., |id, _| has_ended(id)) {
            if let Some(context) = handle.member.and_then(|(member, _)| member.context()) {
                self.context.stuck_memory.add(EndedAttempt { context, watch: handle.watch });
            }
        }
        for assignment in assignments {
            if let Some(attempt) = new.iter().find(|attempt| attempt.id == assignment.attempt) {
                attempts
                    .entry(attempt.id)
                    .or_insert_with(|| self.start_attempt(attempt, assignment));
            }
            let Some(handle) = attempts.get_mut(&assignment.attempt) else { continue };
            handle.priority.set(assignment.priority);
            if let Some((member, _)) = &handle.member {
                member.reassign(assignment);
            }

            let leads = assignment.leader.id == self.context.me.id;
            handle.leader.take_if(|(leader, _)| !leads || leader.epoch() != assignment.epoch);
            match &handle.leader {
                Some((leader, _)) => leader.reassign(assignment),
                None if leads && handle.fatal_error.get().is_none() => {
                    let (scope, guard) = handle.scope.0.child();
                    let leader = LeaderDriver::start(
                        self.context.clone(),
                        scope,
                        handle.attempt.clone(),
                        assignment,
                    );
                    handle.leader = Some((leader, guard));
                }
                None => {}
            }
        }
        // A check of access waits for its turn at the store with one of these priorities.
        self.context.budgets.priority_gate.recheck();
        self.assigned.notify_waiters();
    }

    /// Takes no more work, and saves a checkpoint of each attempt, within `notice`.
    pub async fn hand_over(&self, notice: Duration) {
        self.is_leaving.store(true, Relaxed);
        let member = |handle: &AttemptHandle| Some(handle.member.as_ref()?.0.clone());
        let members: Vec<_> = self.attempts.lock().values().filter_map(member).collect();
        join_all(members.iter().map(|member| member.hand_over(notice))).await;
    }

    /// Whether the node has begun to [hand over](Self::hand_over).
    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }

    /// Cancels all work before a clean exit. Within `deadline`, tells the leaders so,
    /// so that no input is suspected of causing the exit.
    pub async fn leave(&self, deadline: Duration) {
        let attempts = std::mem::take(&mut *self.attempts.lock());
        let leaders =
            attempts.into_iter().filter_map(|(id, handle)| Some((id, handle.member?.0.leader())));
        let notices = join_all(leaders.map(|(attempt, leader)| async move {
            let leaving = Leaving { attempt, node: self.context.me.id };
            leaving.call(self.scope.host(), &leader.address, deadline).await.ok();
        }));
        notices.await;
    }

    /// Creates the attempt's panic boundary, and starts this node's member if the attempt has a
    /// gang.
    fn start_attempt(&self, attempt: &Arc<Attempt>, assignment: &Assignment) -> AttemptHandle {
        let fatal_error = Arc::new(OnceLock::new());
        let (worker, first_error) = (self.context.clone(), fatal_error.clone());
        let doing = format!("computing {}", attempt.task.sub_shuffle.label);
        let watch = StoreWatch::default();
        let scope = self.scope.watched_by(watch.clone()).isolated_child(move |panic| {
            first_error.get_or_init(|| Failure::from(&panic.into_error(&doing)));
            worker.status_changed.notify_one();
        });
        let is_member = !attempt.reuse.needs_no_gang();
        let member = is_member.then(|| {
            // The leader's reads are no progress, so the member's are counted apart.
            let (scope, guard) = scope.0.watched_by(watch.child()).child();
            let (worker, attempt) = (self.context.clone(), attempt.clone());
            (Member::start(worker, &scope, attempt, assignment, fatal_error.clone()), guard)
        });
        let priority = Priority::new(attempt.job, assignment.priority);
        AttemptHandle {
            attempt: attempt.clone(),
            member,
            leader: None,
            priority,
            scope,
            fatal_error,
            watch,
        }
    }

    /// Records that the process's resident set size is `resident_bytes` above an idle node's.
    pub fn record_rss(&self, resident_bytes: u64) {
        let cache_bytes = self.context.local_cache.resident_bytes();
        self.context.budgets.record_rss(resident_bytes.saturating_sub(cache_bytes));
    }

    /// The recorder of traced jobs' timelines.
    pub fn recorder(&self) -> &Recorder {
        &self.context.recorder
    }

    /// The services that the node's attempts share.
    pub fn context(&self) -> Arc<WorkerContext> {
        self.context.clone()
    }

    /// Runs subprocesses within this node's memory budget.
    pub fn sandbox(&self) -> Sandbox {
        Sandbox::new(self.context.budgets.clone())
    }

    /// The files in which this node's readers keep the blocks that they have sent.
    pub fn scratch_cache(&self) -> ScratchCache {
        self.context.budgets.scratch_cache.clone()
    }

    /// Opens sources as this node's readers do.
    pub fn sources(&self) -> Arc<dyn SourceOpener> {
        self.context.sources.clone()
    }

    /// The attempt with this id, if the node takes part in it.
    pub fn attempt(&self, id: AttemptId) -> Option<Arc<Attempt>> {
        Some(self.attempts.lock().get(&id)?.attempt.clone())
    }

    /// The node's budgets, as they were set.
    pub fn capacity(&self) -> Capacity {
        self.context.budgets.capacity
    }

    /// The worker's state, for a heartbeat. It resets [`WorkerStatus::refusing`].
    pub fn status(&self) -> WorkerStatus {
        let budgets = &self.context.budgets;
        let attempts = self.attempts.lock();
        let mut capacity = self.context.stuck_memory.capacity_left(budgets, attempts.is_empty());
        let attempts = attempts.iter().map(|(&attempt, handle)| AttemptStatus {
            attempt,
            leading: handle.leader.as_ref().map(|(leader, _)| leader.leadership()),
            fatal_error: handle.fatal_error.get().cloned(),
            silence: Some(handle.watch.silence())
                .filter(|silence| silence.duration >= MIN_REPORTED_SILENCE),
        });
        let scratch_fault = budgets.scratch_fault();
        if scratch_fault.is_some() {
            capacity.scratch_bytes = 0;
        }
        WorkerStatus {
            capacity,
            memory_used_bytes: budgets.memory.used(),
            scratch_used_bytes: budgets.scratch.used(),
            scratch_fault,
            local_cache: self.context.local_cache.status(),
            attempts: attempts.collect(),
            refusing: self.context.take_refusing(),
        }
    }

    /// This node's part in the attempt `id`, for a leader that asks it to copy from the cache.
    pub async fn copy_context(&self, id: AttemptId) -> Option<CopyContext> {
        // The leader may have heard of the attempt before this node has.
        let assigned = async {
            loop {
                let changed = self.assigned.notified();
                if let Some(handle) = self.attempts.lock().get(&id) {
                    return handle.fatal_error.get().is_none().then(|| CopyContext {
                        worker: self.context.clone(),
                        scope: handle.scope.0.clone(),
                        attempt: handle.attempt.clone(),
                        priority: handle.priority.clone(),
                    });
                }
                changed.await;
            }
        };
        timeout(self.context.timeouts.rpc(), assigned).await.ok()?
    }

    /// Handles a call between the nodes of a gang. `None` if `request` is for another method.
    pub async fn handle_rpc(&self, request: &[u8]) -> Option<Bytes> {
        let leader = |attempt| Some(self.attempts.lock().get(&attempt)?.leader.as_ref()?.0.clone());
        if let Some(report) = Report::decode_request(request) {
            return Some(Report::encode_response(
                &async { leader(report.attempt)?.on_report(report).await }.await,
            ));
        }
        if let Some(Leaving { attempt, node }) = Leaving::decode_request(request) {
            leader(attempt).inspect(|leader| leader.on_leaving(node));
            return Some(Leaving::encode_response(&()));
        }
        if let Some(LookUpVersions { attempt, inputs }) = LookUpVersions::decode_request(request) {
            let versions = async { leader(attempt)?.listed_versions(&inputs).await }.await;
            return Some(LookUpVersions::encode_response(&versions));
        }
        if let Some(FindCheckpoints { attempt, shards }) = FindCheckpoints::decode_request(request)
        {
            let newest = async { leader(attempt)?.find_checkpoints(&shards).await }.await;
            return Some(FindCheckpoints::encode_response(&newest));
        }
        if let Some(look) = SharedLook::decode_request(request) {
            return Some(SharedLook::encode_response(&look.run(&self.context, &self.scope).await));
        }
        if let Some(recheck) = Recheck::decode_request(request) {
            return Some(Recheck::encode_response(&recheck.run(&self.context, &self.scope).await));
        }
        let PollLeader { attempt, node } = PollLeader::decode_request(request)?;
        Some(PollLeader::encode_response(&async { leader(attempt)?.long_poll(node).await }.await))
    }

    /// Receives frames from `link`, or requests to the local cache, until it closes.
    pub async fn serve_frames(&self, link: Box<dyn Stream>) {
        if let Some(link) = link::serve(link, self.context.timeouts, self).await {
            Box::pin(self.context.local_cache.serve(link)).await;
        }
    }
}

impl FrameHandler for Worker {
    async fn receive(&self, body: IncomingFrame<'_>) -> io::Result<Vec<FeedbackMessage>> {
        let attempt = AttemptId(body.header.attempt);
        let owner = self
            .attempts
            .lock()
            .get(&attempt)
            .and_then(|handle| handle.member.as_ref()?.0.owner().cloned());
        match owner {
            Some(owner) => owner.receive(body).await,
            None => body.discard().await.map(|()| Vec::new()),
        }
    }
}
