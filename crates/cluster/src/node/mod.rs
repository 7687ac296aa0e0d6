//! A node: a worker, a heartbeat loop that fetches its assignments, and, while it holds the lease,
//! the coordinator.
//!
//! ```text
//!   run_node ─► OsHost + Listener ─► Dashboard ─► Node ─┬─ worker       runs attempts
//!   (the simulation makes a Node on its own Host)       ├─ Follower     elects, sends heartbeats
//!                                                       └─ Coordinator  while it holds the lease
//! ```

mod follower;
mod options;
mod os_host;
mod silent_stores;

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use gridshift_events::Event;
use gridshift_formats::SourceOpener;
use gridshift_local_cache::{CacheFolder, LocalCacheGrant};
use gridshift_reuse::CacheService;
use gridshift_runtime::{Budgets, Host, NodeId, Peer, Probe, Rpc, Scope, Stream};
use gridshift_scheduler::{Heartbeat, Inherited};
use gridshift_shuffle::{Assignment, NodeResources, Worker, WorkerStatus};
use gridshift_storage::{CacheRank, Location, panics};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::timeout};
use tokio_util::sync::CancellationToken;

use self::{follower::Follower, silent_stores::SilentStores};
pub use self::{options::NodeOptions, os_host::OsHost};
use crate::{
    CallToken, Caller, Error, NodeInfo, Service, Sharing,
    client::CLIENT_RPC_TIMEOUT,
    coordinator::{
        Coordinator, CoordinatorConfig,
        jobs::{OutputObserver, Quota},
    },
    dashboard::Dashboard,
    election::{Lease, StoreAccess},
    https::{Api, HttpsListener},
    meta_store::MetaStore,
    protocol::{
        CheckStoreAccess, ClientRequest, ClientResponse, FetchAttempt, FetchTrace, HandOver,
        PollCoordinator, Relay, WatchStore,
    },
};

/// Runs a node on this machine, as [`Node::run`] says. Once `drain` is ready, the node takes no new
/// work, and leaves when it has none.
pub async fn run_node(
    cluster: Location,
    options: NodeOptions,
    leave: impl Future<Output = Duration>,
    drain: impl Future<Output = ()>,
) -> Result<(), Error> {
    NodeOptions::check_memory(options.memory_bytes)?;
    let (host, listener) = OsHost::for_node(&cluster, &options).await?;
    Box::pin(crate::Client::on(host.clone(), &cluster)?.refuse_a_copy())
        .await
        .inspect_err(|_| host.remove_scratch())?;
    let binding = options
        .https
        .as_ref()
        .map(|https| Box::pin(HttpsListener::bind(&cluster, https, options.advertise.as_deref())));
    let https =
        OptionFuture::from(binding).await.transpose().inspect_err(|_| host.remove_scratch())?;
    let info = NodeInfo {
        peer: Peer { id: NodeId(host.random()), address: listener.address().into() },
        host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
        cores: options::machine_cores(),
        pid: std::process::id(),
        https: https.as_ref().map(|https| https.endpoint.clone()),
    };
    tracing::info!(id = %info.peer.id, address = %info.peer.address, "the node listens");
    let NodeOptions { peer_timeout, sharing, .. } = options;
    let resources = NodeResources {
        capacity: options.capacity(),
        local_cache: open_local_cache(&options).await,
    };
    let node = Node::new(host.clone(), &cluster, info, resources, peer_timeout, sharing)?;
    let dashboard = Arc::new(Dashboard::new(node.clone(), &cluster).await?);
    let record_rss = |resident_bytes| node.worker.record_rss(resident_bytes);
    let budgets = node.budgets();
    let is_busy = || budgets.memory.used() > 0;
    // The listener is an ordinary task, so that an overloaded node accepts connections slowly and
    // still renews its lease (journal 026).
    let mut serving = JoinSet::new();
    serving.spawn(listener.serve(dashboard.clone()));
    if let Some(https) = https {
        tracing::info!(url = https.endpoint.url, "the node serves the HTTPS API");
        serving.spawn(https.serve(Api::new(node.clone(), dashboard.clone())?));
    }
    if let Some(volume) = host.scratch_volume() {
        volume.add_cache(CacheRank::SentBlocks, node.worker.scratch_cache());
        node.scope.spawn(volume.keep_headroom());
    }
    let drain = async {
        drain.await;
        node.drain();
        std::future::pending::<Infallible>().await
    };
    let outcome = tokio::select! {
        never = drain => match never {},
        never = dashboard.sample_periodically() => match never {},
        never = gridshift_runtime::monitor_rss(options.memory_bytes, is_busy, record_rss) => match never {},
        outcome = node.run(leave) => outcome,
    };
    serving.shutdown().await;
    host.remove_scratch();
    outcome
}

/// Claims a folder for the local cache, if `options` ask for one. If that fails, the node does without.
async fn open_local_cache(options: &NodeOptions) -> Option<LocalCacheGrant> {
    let dir = (options.local_cache_bytes > 0).then(|| options.scratch_dir.clone())?;
    let folder = tokio::task::spawn_blocking(move || CacheFolder::claim(&dir)).await.ok()?;
    let folder =
        folder.inspect_err(|error| Event::LocalCacheDiskFailed { error: error.to_string() }.emit());
    Some(LocalCacheGrant::new(
        Arc::new(folder.ok()?),
        options.local_cache_bytes,
        options.memory_bytes,
    ))
}

/// A node on any [`Host`], real or simulated.
pub struct Node {
    scope: Scope,
    /// Cancelled when the node has left, which ends all its tasks.
    stopped: CancellationToken,
    store: MetaStore,
    info: NodeInfo,
    timeouts: Timeouts,
    sharing: Sharing,
    quota: Quota,
    worker: Worker,
    cache: Arc<CacheService>,
    /// The last coordinator that this node started. It may have lost its lease since.
    coordinator: Mutex<Option<Arc<Coordinator>>>,
    on_job_end: OnceLock<OutputObserver>,
    /// The last assignments, and the lease of the coordinator that gave them.
    assignments: Mutex<Option<(Lease, Vec<Assignment>)>>,
    /// The lease of the coordinator that the node last sent a heartbeat to, and so must tell if it
    /// leaves.
    reported_to: Mutex<Option<Lease>>,
    is_draining: AtomicBool,
    silent_stores: SilentStores,
    /// Cancelled by `gridshift drain`.
    hand_over: CancellationToken,
}

impl Node {
    /// What it takes to run a call in a subprocess, within this node's budget.
    pub(crate) fn host_and_sandbox(&self) -> (&dyn Host, gridshift_runtime::Sandbox) {
        (self.scope.host(), self.worker.sandbox())
    }

    /// How long a node may take to save its work when it is told to stop. Slurm and Kubernetes kill a
    /// process 30 s after SIGTERM.
    pub const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(20);

    /// How long a node may take to save its work for `gridshift drain`.
    pub const DRAIN_TIMEOUT: Duration = Duration::from_mins(10);

    /// A node that does nothing until it is [run](Self::run).
    pub fn new(
        host: Arc<impl Host + SourceOpener>,
        cluster: &Location,
        info: NodeInfo,
        resources: NodeResources,
        peer_timeout: Duration,
        sharing: Sharing,
    ) -> Result<Arc<Self>, Error> {
        let (store, stopped) = (MetaStore::open(&*host, cluster)?, CancellationToken::new());
        let (scope, timeouts) =
            (Scope::new(host.clone(), stopped.clone()), Timeouts::new(peer_timeout));
        let quota = Quota::of(resources.capacity);
        let cache = Arc::new(CacheService::new(store.cache.clone()));
        let worker =
            Worker::new(scope.clone(), host, info.peer.clone(), resources, timeouts, cache.clone());
        Ok(Arc::new(Self {
            scope,
            stopped,
            store,
            info,
            timeouts,
            sharing,
            quota,
            worker,
            cache,
            coordinator: Mutex::default(),
            on_job_end: OnceLock::new(),
            assignments: Mutex::default(),
            reported_to: Mutex::default(),
            is_draining: AtomicBool::default(),
            silent_stores: SilentStores::default(),
            hand_over: CancellationToken::new(),
        }))
    }

    /// Takes part in the cluster until that is shut down, or `leave` gives the time that is left for saving
    /// work. Then it saves its work, and says that it is leaving. Fails if the cluster runs another version
    /// of the protocol.
    pub async fn run(&self, leave: impl Future<Output = Duration>) -> Result<(), Error> {
        let mut following = Box::pin(Follower::new(self).run().fuse());
        let mut leave = Box::pin(leave.fuse());
        let (outcome, notice) = tokio::select! {
            biased;
            notice = &mut leave => (None, notice),
            () = self.hand_over.cancelled() => (None, Self::DRAIN_TIMEOUT),
            outcome = &mut following => (Some(outcome), Self::HAND_OVER_TIMEOUT),
        };
        self.is_draining.store(true, Relaxed);
        self.worker.status_changed().notify_one();
        let (is_drain, is_shut_down) = (notice == Self::DRAIN_TIMEOUT, CancellationToken::new());
        let handing_over = async {
            // A signal, or the end of the cluster, cuts the time of a drain short.
            let shorter = tokio::select! {
                biased;
                () = self.worker.hand_over(notice) => return,
                shorter = leave, if is_drain => shorter,
                () = is_shut_down.cancelled(), if is_drain => Self::HAND_OVER_TIMEOUT,
            };
            self.worker.hand_over(shorter).await;
        };
        let following = following.inspect(|_| is_shut_down.cancel());
        // Heartbeats go on, so that the node keeps its shards until their checkpoint is complete.
        tokio::select! {
            biased;
            () = std::future::ready(()), if notice.is_zero() => {}
            () = handing_over => {}
            never = following.then(|_| std::future::pending::<Infallible>()) => match never {},
        }
        let (leader_deadline, deadline) = if matches!(outcome, Some(Ok(()))) {
            (Duration::ZERO, self.timeouts.cluster_shutdown())
        } else {
            (self.timeouts.leave_notice(), self.timeouts.node_exit())
        };
        // Leaders are told first. If they heard it from the coordinator, they would count a crash.
        self.worker.leave(leader_deadline).await;
        timeout(deadline, self.leave_cluster()).await.ok();
        self.stopped.cancel();
        outcome.unwrap_or(Ok(()))
    }

    /// Asks for no new work, so that [`Self::run`] returns once the node's attempts have ended.
    pub fn drain(&self) {
        tracing::info!("the node takes no new work, and leaves once it has none");
        self.is_draining.store(true, Relaxed);
        self.worker.status_changed().notify_one();
    }

    /// Tells the coordinator that this node is leaving, and releases the lease if it holds it.
    async fn leave_cluster(&self) {
        let (coordinator, lease) =
            (self.coordinator.lock().clone(), self.reported_to.lock().take());
        if let Some(lease) = lease {
            let heartbeat = Heartbeat { is_leaving: true, ..self.heartbeat(&lease) };
            let deadline = self.timeouts.leave_notice();
            heartbeat.call(self.scope.host(), &lease.holder.address, deadline).await.ok();
        }
        if let Some(coordinator) = coordinator {
            coordinator.resign().await;
        }
    }

    pub(crate) fn address(&self) -> &str {
        &self.info.peer.address
    }

    pub(crate) fn scope(&self) -> &Scope {
        &self.scope
    }

    pub(crate) fn store(&self) -> &MetaStore {
        &self.store
    }

    pub(crate) fn budgets(&self) -> Arc<Budgets> {
        self.worker.context().budgets.clone()
    }

    pub(crate) fn settle_time(&self) -> Duration {
        self.sharing.settle_time
    }

    pub(crate) fn worker_status(&self) -> WorkerStatus {
        self.worker.status()
    }

    /// The coordinator, if this node is it.
    pub(crate) fn coordinator(&self) -> Option<Arc<Coordinator>> {
        self.coordinator.lock().clone().filter(|coordinator| coordinator.lease().is_held())
    }

    /// The address of the coordinator that last gave this node its assignments.
    pub(crate) fn coordinator_address(&self) -> Option<Arc<str>> {
        self.assignments.lock().as_ref().map(|(lease, _)| lease.holder.address.clone())
    }

    /// Passes a client's `request` on to the coordinator, which checks the `token` for itself.
    async fn relay(
        &self,
        caller: &Caller,
        token: &CallToken,
        request: ClientRequest,
    ) -> Option<ClientResponse> {
        let (host, address) = (self.scope.host(), self.coordinator_address()?);
        let request = request.encode().ok()?;
        let calling = async {
            match caller {
                Caller::Operator => host.call(&address, request).await.ok(),
                Caller::User(_) => {
                    host.call_for_user(&token.reveal()?, &address, request).await.ok()
                }
            }
        };
        ClientRequest::decode_response(&timeout(CLIENT_RPC_TIMEOUT, calling).await.ok()??).ok()?
    }

    /// Has `observer` called for each job that this node ends as the coordinator. It must be set
    /// before the node runs, and only once.
    pub(crate) fn observe_job_ends(&self, observer: OutputObserver) {
        self.on_job_end.get_or_init(|| observer);
    }

    /// Whether this node is leaving or has just stepped down, and so must not be elected.
    fn abstains(&self) -> bool {
        self.worker.is_leaving()
            || self.coordinator.lock().as_ref().is_some_and(|last| last.lease().abstains())
    }

    /// Starts a coordinator for a `lease` that names this node, unless that was done before.
    fn start_coordinator(&self, lease: &Lease, predecessor: Option<NodeId>) {
        let mut coordinator = self.coordinator.lock();
        if coordinator.as_ref().is_none_or(|last| last.lease().term() < lease.term) {
            let config = CoordinatorConfig {
                store: self.store.clone(),
                timeouts: self.timeouts,
                sharing: self.sharing,
                quota: self.quota,
                sandbox: self.worker.sandbox(),
                worker: self.worker.context(),
                sources: self.worker.sources(),
                on_job_end: self.on_job_end.get_or_init(|| Arc::new(|_| {})).clone(),
            };
            *coordinator =
                Some(Coordinator::start(&self.scope, lease.clone(), predecessor, config));
        }
    }

    /// This node's report to the holder of `lease`.
    fn heartbeat(&self, lease: &Lease) -> Heartbeat {
        let assignments = self.assignments.lock();
        let earlier = assignments.iter().filter(|(from, _)| from.term != lease.term);
        let inherited = earlier.flat_map(|(_, assignments)| assignments).filter_map(|assignment| {
            Some((self.worker.attempt(assignment.attempt)?, assignment.clone()))
        });
        Heartbeat {
            node: self.info.clone(),
            inherited: Inherited::list(inherited),
            status: self.worker.status(),
            is_leaving: false,
            is_draining: self.is_draining.load(Relaxed),
            silent_stores: self.silent_stores.report(),
            term: lease.term,
        }
    }
}

#[async_trait]
impl Service for Node {
    async fn handle_call(&self, caller: Caller, token: CallToken, request: Bytes) -> Bytes {
        let coordinator = self.coordinator();
        if caller != Caller::Operator
            && let Err(error) = ClientRequest::check_parsed_size(&request, self.worker.capacity())
        {
            return ClientRequest::encode_response(&Some(error.into()));
        }
        if let Ok(Some(request)) = panics::catch(|| ClientRequest::decode_request(&request)) {
            return ClientRequest::encode_response(
                &async { coordinator?.handle(caller, token, request).await }.await,
            );
        }
        if let Ok(Some(Relay(request))) = panics::catch(|| Relay::decode_request(&request)) {
            return Relay::encode_response(&self.relay(&caller, &token, request).await);
        }
        if let Some(FetchTrace { node, job, from }) = FetchTrace::decode_request(&request) {
            let page =
                || self.worker.recorder().trace(job.0, from, |user| caller.may_act_for(user));
            return FetchTrace::encode_response(&(node == self.info.peer.id).then(page));
        }
        // Only other nodes may make the remaining calls.
        if caller != Caller::Operator {
            return Bytes::new();
        }
        if let Some(heartbeat) = Heartbeat::decode_request(&request) {
            Heartbeat::encode_response(&async { coordinator?.on_heartbeat(heartbeat).await }.await)
        } else if let Some(PollCoordinator(node)) = PollCoordinator::decode_request(&request) {
            PollCoordinator::encode_response(&async { coordinator?.long_poll(node).await }.await)
        } else if let Some(page) = FetchAttempt::decode_request(&request) {
            FetchAttempt::encode_response(&async { coordinator?.attempt_page(page).await }.await)
        } else if let Some(CheckStoreAccess(needs)) = CheckStoreAccess::decode_request(&request) {
            CheckStoreAccess::encode_response(
                &StoreAccess::has_all(self.scope.host(), &needs).await,
            )
        } else if let Some(watch) = WatchStore::decode_request(&request) {
            self.silent_stores.watch(&self.scope, watch);
            WatchStore::encode_response(&())
        } else if let Some(HandOver(node)) = HandOver::decode_request(&request) {
            if node == self.info.peer.id {
                tracing::info!("the node hands over its work, and leaves");
                self.hand_over.cancel();
            }
            HandOver::encode_response(&())
        } else if Probe::decode_request(&request).is_some() {
            Probe::encode_response(&self.info.peer.id)
        } else if let Some(response) = self.cache.handle_rpc(&self.worker, &request).await {
            response
        } else {
            self.worker.handle_rpc(&request).await.unwrap_or_default()
        }
    }

    async fn serve_frames(&self, link: Box<dyn Stream>) {
        self.worker.serve_frames(link).await;
    }
}
