//! The coordinator: tracks the live nodes and the open jobs, and assigns sub-shuffles to gangs.
//!
//! ```text
//!   clients ──► api ────────┐                  ┌─► replies to heartbeats, long-poll wake-ups
//!   heartbeats ─────────────┼─► scheduler ─────┼─► probes of suspected nodes
//!   ticks ──────────────────┤   (no I/O)       ├─► sizings and cache keys, on compute threads
//!   jobs::recovery ─────────┘                  └─► jobs: save a record, or fence DEST and end
//! ```
//!
//! **Invariant.** All its state can be rebuilt from the job records, the manifests and the nodes'
//! heartbeats, so any node can take over.
//!
//! | Module | Its part |
//! |---|---|
//! | [`api`] | Answers clients. Checks, plans and records a submission. |
//! | [`jobs`] | One job's plan, record and state; recovery after a failover; ending a job. |
//! | [`scheduler`] | A state machine that orders the jobs, chooses gangs and handles failures. |
//! | [`declarations`] | Records the archives whose statistics are precomputed. |
//! | [`membership`] | The failure detector, and the table of live nodes. |
//!
//! [`Coordinator`] connects these parts, and carries out the actions that the scheduler asks for.

mod api;
mod context;
pub(crate) mod declarations;
pub(crate) mod jobs;
mod scheduler_handle;
mod temporary_space;

use std::{
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use gridshift_events::Event;
use gridshift_failure::Failure;
use gridshift_formats::SourceOpener;
use gridshift_local_cache::LocalCache;
use gridshift_reuse::ResultDescription;
use gridshift_runtime::{NodeId, Peer, Probe, Rpc, Sandbox, Scope};
use gridshift_scheduler::{
    CacheKeyRequest, CommittedOutput, CoordinatorCommand, DESCRIPTION_INDEX_BYTES, Departure,
    EndReason, Heartbeat, HeartbeatResponse, Predecessor, Scheduler, SchedulerAction,
    SizingRequest,
};
use gridshift_shuffle::WorkerContext;
use gridshift_storage::{CacheKey, RecentSince, panics};
use gridshift_tuning::Timeouts;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::api::ClusterSnapshot;
use self::{
    api::ClientApi,
    context::CoordinatorContext,
    jobs::{
        FinalCheck, Finalizer, JobDirectory, JobRecovery, OutageCheck, OutputObserver, Planner,
        Quota, WithdrawalWatch, records,
    },
    scheduler_handle::SchedulerHandle,
    temporary_space::TemporarySpace,
};
use crate::{
    CallToken, Caller, JobId, Sharing,
    election::{Lease, LeaseHolder},
    meta_store::MetaStore,
    protocol::{ClientRequest, ClientResponse, FetchAttempt},
};

/// How many descriptions of cached results are read at once.
const MAX_DESCRIPTIONS_IN_FLIGHT: usize = 32;

/// What a node gives to each coordinator that it starts.
#[derive(Clone)]
pub(crate) struct CoordinatorConfig {
    pub store: MetaStore,
    pub timeouts: Timeouts,
    pub sharing: Sharing,
    pub quota: Quota,
    /// Runs the planner's subprocesses.
    pub sandbox: Sandbox,
    /// Looks at the source of a job once more before the job ends.
    pub worker: Arc<WorkerContext>,
    /// Opens a source as the workers will, for sizing.
    pub sources: Arc<dyn SourceOpener>,
    pub on_job_end: OutputObserver,
}

/// The coordinator of one lease term. Its tasks end when it loses the lease.
pub(crate) struct Coordinator {
    context: Arc<CoordinatorContext>,
    api: ClientApi,
    finalizer: Arc<Finalizer>,
    outage_check: Arc<OutageCheck>,
    sources: Arc<dyn SourceOpener>,
    local_cache: Arc<LocalCache>,
}

impl Coordinator {
    /// Starts coordinating under `lease`, which this node has just won from `predecessor`.
    pub fn start(
        node: &Scope,
        lease: Lease,
        predecessor: Option<NodeId>,
        config: CoordinatorConfig,
    ) -> Arc<Self> {
        Event::CoordinatorElected { term: lease.term }.emit();
        let CoordinatorConfig {
            store,
            timeouts,
            sharing,
            quota,
            sandbox,
            worker,
            sources,
            on_job_end,
        } = config;
        let planner = Arc::new(Planner::new(quota, sandbox, sharing.settle_time));
        let ((scope, guard), capacity) = (node.child(), worker.budgets.capacity);
        let coordinator = Arc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            let execute = move |action| this.upgrade().map_or((), |this| this.execute(action));
            let context = Arc::new(CoordinatorContext {
                lease: LeaseHolder::new(&lease, guard, store.clone(), timeouts),
                scheduler: SchedulerHandle::new(store.clone(), execute),
                declaring: tokio::sync::Mutex::default(),
                has_store_failed: false.into(),
                temporary: TemporarySpace::new(sharing.temporary_bytes),
                scope,
                store,
                timeouts,
                tuning: sharing.tuning,
            });
            let directory = Arc::new(JobDirectory::new(context.clone()));
            let (settle_time, local_cache) = (sharing.settle_time, worker.local_cache.clone());
            let check = FinalCheck {
                context: context.clone(),
                worker,
                planner: planner.clone(),
                settle_time,
            };
            Self {
                api: ClientApi::new(context.clone(), directory.clone(), planner.clone()),
                finalizer: Arc::new(Finalizer::new(context.clone(), directory, check, on_job_end)),
                outage_check: Arc::new(OutageCheck::new(context.clone(), sources.clone())),
                context,
                sources,
                local_cache,
            }
        });
        let Self { context, api, finalizer, .. } = &*coordinator;
        let recovery = JobRecovery::new(
            context.clone(),
            api.directory(),
            planner,
            finalizer.clone(),
            capacity,
        );
        let predecessor = Predecessor {
            node: predecessor,
            other_nodes: lease.nodes,
            largest_nodes: lease.largest_nodes.clone(),
        };
        context.scope.spawn(coordinator.clone().run_scheduler(recovery, predecessor, sharing));
        context.scope.spawn(coordinator.clone().clean_up_periodically(lease.clone()));
        context.scope.spawn(coordinator.clone().renew_lease(lease));
        coordinator
    }

    /// This coordinator's hold on its lease.
    pub fn lease(&self) -> &LeaseHolder {
        &self.context.lease
    }

    /// Gives up the lease, so that the next coordinator need not wait for it to expire. During a
    /// shutdown, first waits for all nodes to leave.
    pub async fn resign(&self) {
        let CoordinatorContext { scope, scheduler, timeouts, lease, .. } = &*self.context;
        while scheduler
            .read(|scheduler| scheduler.is_shutting_down() && !scheduler.members().is_empty())
            == Some(true)
        {
            sleep(timeouts.coordinator_poll_interval()).await;
        }
        lease.resign();
        scope.within(std::future::pending::<()>()).await;
    }

    /// Takes in a node's report, and answers it. `None` if it was meant for an earlier coordinator at this
    /// address, and so does not list the work that the node has inherited (journal 3209).
    pub async fn on_heartbeat(&self, heartbeat: Heartbeat) -> Option<HeartbeatResponse> {
        let CoordinatorContext { lease, scheduler, timeouts, .. } = &*self.context;
        if heartbeat.term != lease.term() && !heartbeat.is_leaving {
            return None;
        }
        timeout(timeouts.coordinator_startup_wait(), scheduler.ready()).await.ok();
        let (id, was_busy) = (heartbeat.node.peer.id, !heartbeat.status.attempts.is_empty());
        let response = scheduler.update(|scheduler, now| {
            (
                scheduler.on_heartbeat(now, heartbeat),
                scheduler.extend_heartbeat_interval(now, id, was_busy),
            )
        });
        let (command, extra_interval) =
            response.unwrap_or((CoordinatorCommand::Continue, Duration::ZERO));
        Some(HeartbeatResponse { command, extra_interval, is_lease_overdue: lease.is_overdue() })
    }

    /// A page of a running attempt.
    pub async fn attempt_page(&self, request: FetchAttempt) -> Option<Bytes> {
        let CoordinatorContext { scope, scheduler, .. } = &*self.context;
        let attempt = scheduler.read(|scheduler| scheduler.attempt(request.attempt))??;
        scope.within(scope.blocking(move || request.page_of(&attempt))).await
    }

    /// Answers a node's long poll. `None` if the lease is lost meanwhile.
    pub async fn long_poll(&self, node: NodeId) -> Option<bool> {
        self.context.scope.within(self.context.scheduler.long_poll(node)).await
    }

    /// Answers a client. `None` if the lease is lost meanwhile.
    pub async fn handle(
        &self,
        caller: Caller,
        token: CallToken,
        request: ClientRequest,
    ) -> Option<ClientResponse> {
        self.api.handle(caller, token, request).await
    }

    /// The nodes, jobs and faults, with nothing hidden.
    pub fn snapshot(&self) -> ClusterSnapshot {
        self.api.snapshot()
    }

    /// What the job `id` has committed so far, if it is open.
    pub fn output(&self, id: JobId) -> Option<CommittedOutput> {
        self.context.scheduler.read(|scheduler| Some(scheduler.jobs().get(id)?.output()))?
    }

    /// Starts a task for `action`. The scheduler's lock is held, so this must not wait.
    fn execute(self: Arc<Self>, action: SchedulerAction) {
        let context = self.context.clone();
        let scope = &context.scope;
        match action {
            SchedulerAction::Probe(peer) => scope.spawn(self.probe(peer)),
            SchedulerAction::Finalize(job) => {
                scope.spawn(self.outage_check.clone().run(job));
                scope.spawn(self.finalizer.clone().finalize(job));
            }
            SchedulerAction::CheckOutage(job, within) => {
                scope.spawn(self.outage_check.clone().run_unless_progress(job, within));
            }
            SchedulerAction::ProbeNodes(job, awaited) => {
                scope.spawn(self.outage_check.clone().probe_nodes(job, awaited));
            }
            SchedulerAction::SaveRecord(job) => scope.spawn(context.clone().save_record(job)),
            SchedulerAction::Size(request) => scope.spawn(self.size(*request)),
            SchedulerAction::ComputeCacheKeys(batch) => scope.spawn(self.compute_cache_keys(batch)),
            SchedulerAction::SurveyCaches(survey) => scope.spawn(async move {
                let are_held = self.local_cache.peek(&survey.placement, &survey.keys).await;
                let scheduler = &self.context.scheduler;
                scheduler.update(|scheduler, now| scheduler.on_caches_surveyed(now, &are_held));
            }),
            SchedulerAction::Evict(key) => {
                scope.spawn(async move { self.context.store.cache.evict(key).await });
            }
        }
    }

    /// Sizes a sub-shuffle on a compute thread, and gives the scheduler the result.
    async fn size(self: Arc<Self>, mut request: SizingRequest) {
        let looking = request.look_for_checkpoint(self.context.scope.host().stores());
        let looking = panics::catch_async(Box::pin(looking));
        tokio::time::timeout(self.context.timeouts.checkpoint_lookup(), looking).await.ok();
        let (job, sources) = (request.job, self.sources.clone());
        let size = move || {
            request.run(|task| {
                task.open(|array, absent| sources.source(array, absent, RecentSince::NEVER))
            })
        };
        let sized = self.context.scope.blocking(|| panics::catch(size)).await;
        let sized = sized.unwrap_or_else(|panic| Err(panic.into_error("sizing the job").into()));
        let sized = sized.map_err(|error| Failure::from(&error));
        self.context.scheduler.update(|scheduler, now| scheduler.on_sized(now, job, sized));
    }

    /// Hashes the next sub-shuffles of some jobs on a compute thread, and gives the scheduler the keys.
    async fn compute_cache_keys(self: Arc<Self>, batch: Vec<CacheKeyRequest>) {
        let compute = move || batch.iter().map(CacheKeyRequest::run).collect();
        let keys = self.context.scope.blocking(compute).await;
        self.context.scheduler.update(|scheduler, now| scheduler.on_cache_keys(now, keys));
    }

    /// Removes a suspected node at once if its port is closed, or now belongs to another node.
    async fn probe(self: Arc<Self>, peer: Peer) {
        let CoordinatorContext { scope, scheduler, timeouts, .. } = &*self.context;
        let is_gone = match Probe.call(scope.host(), &peer.address, timeouts.peer()).await {
            Ok(id) => id != peer.id,
            Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
        };
        if is_gone {
            scheduler
                .update(|scheduler, now| scheduler.on_node_lost(now, peer.id, Departure::Gone));
        }
    }

    /// Recovers the open jobs, starts the scheduler with them, and then drives its clock.
    async fn run_scheduler(
        self: Arc<Self>,
        recovery: JobRecovery,
        predecessor: Predecessor,
        sharing: Sharing,
    ) {
        let context = &self.context;
        let (store, timeouts) = (&context.store, context.timeouts);
        let declared = context.retry(|| declarations::load(store));
        let (jobs, declared) = futures::join!(recovery.recover_all(), declared);
        // The listings of closing jobs and of cached results are repeated periodically, so a slow
        // one is not waited for.
        let closing = context.retry(|| records::closing_jobs(store));
        let closing = timeout(timeouts.peer(), closing).await.unwrap_or_default();
        let cached = timeout(timeouts.optional_listing(), store.cache.list()).await;

        let cached = cached.ok().flatten().unwrap_or_default();
        let newest = cached.iter().map(|&(key, _)| key).collect();
        let descriptions = self.read_descriptions(newest, timeouts.optional_listing()).await;

        let (now, seed) = (Instant::now(), context.scope.host().random());
        let mut scheduler = Scheduler::new(
            now,
            context.lease.holder(),
            context.lease.term(),
            timeouts,
            sharing,
            seed,
        );
        scheduler.on_declarations(declared);
        scheduler.on_cache_listed(cached);
        scheduler.on_descriptions_read(descriptions);
        scheduler.take_over(now, jobs, predecessor);
        for id in closing {
            // The finalizer will replace this reason with the one in `closing/`.
            scheduler.end_job(id, EndReason::CANCELLED);
        }
        context.scheduler.start(scheduler);
        context.scope.spawn(self.clone().poll_closing_jobs());
        context.scope.spawn(self.finalizer.clone().keep_fencing());
        context.scope.spawn(WithdrawalWatch::run(context.clone()));
        loop {
            context.scheduler.update(Scheduler::on_tick);
            sleep(timeouts.coordinator_tick()).await;
        }
    }

    /// Reads the descriptions of the first of these cached results: as many as `time` allows, and as
    /// the index has memory for. Precomputed statistics come first.
    async fn read_descriptions(
        &self,
        mut keys: Vec<CacheKey>,
        time: Duration,
    ) -> Vec<(CacheKey, Option<ResultDescription>)> {
        keys.sort_by_key(|key| key.declaration().is_none());
        let cache = &self.context.store.cache;
        let read =
            |key| async move { Some((key, ResultDescription::load(cache, key).await.ok()?)) };
        // A description that is unavailable is left out, so it is asked for again later.
        let all = stream::iter(keys)
            .map(read)
            .buffered(MAX_DESCRIPTIONS_IN_FLIGHT)
            .filter_map(std::future::ready);
        let mut left_bytes = Some(DESCRIPTION_INDEX_BYTES);
        let fitting = all.take_while(move |(_, description)| {
            let bytes = description.as_ref().map_or(0, ResultDescription::memory_bytes);
            left_bytes = left_bytes.and_then(|left| left.checked_sub(bytes));
            std::future::ready(left_bytes.is_some())
        });
        fitting.take_until(sleep(time)).collect().await
    }

    /// Ends the open jobs that a client has cancelled without a coordinator.
    async fn poll_closing_jobs(self: Arc<Self>) {
        let CoordinatorContext { store, scheduler, timeouts, .. } = &*self.context;
        loop {
            sleep(timeouts.closing_poll_interval()).await;
            for id in records::closing_jobs(store).await.unwrap_or_default() {
                self.api.directory().unloaded.load(id).await;
                scheduler.update(|scheduler, _| scheduler.end_job(id, EndReason::CANCELLED));
            }
        }
    }

    async fn renew_lease(self: Arc<Self>, lease: Lease) {
        let CoordinatorContext { scheduler, lease: holder, .. } = &*self.context;
        let update = |votes: &[NodeId]| {
            scheduler.read(|scheduler| scheduler.lease_update(Instant::now(), votes))
        };
        holder.renew_until_lost(lease, update).await;
    }

    /// Removes old leases, endings and temporary results from CLUSTER, and lists the result cache.
    async fn clean_up_periodically(self: Arc<Self>, lease: Lease) {
        let CoordinatorContext { store, scheduler, timeouts, .. } = &*self.context;
        let interval = timeouts.cleanup_interval();
        loop {
            sleep(interval).await;
            scheduler.drop_stale_long_polls();
            let result = futures::try_join!(lease.clean_up(store), jobs::history::clean_up(store));
            tracing::debug!(?result, "removed old files from CLUSTER");
            // A coordinator that has been replaced may still have recorded a change.
            let declaring = self.context.declaring.lock().await;
            if let Ok(Ok(declared)) = timeout(interval, declarations::load(store)).await {
                scheduler.update(|scheduler, _| scheduler.on_declarations(declared));
            }
            drop(declaring);
            if let Ok(Some(cached)) = timeout(interval, store.cache.list()).await {
                scheduler.update(|scheduler, _| scheduler.on_cache_listed(cached));
            }
            let unread = scheduler.read(Scheduler::unread_descriptions).unwrap_or_default();
            let descriptions = self.read_descriptions(unread, interval).await;
            scheduler.update(|scheduler, _| scheduler.on_descriptions_read(descriptions));
            let (context, directory) = (&self.context, self.api.directory());
            let sweeping = Box::pin(context.temporary.sweep(context, &directory));
            if let Ok(Err(error)) = timeout(interval, sweeping).await {
                tracing::warn!(%error, "cannot remove expired temporary results");
            }
        }
    }
}
