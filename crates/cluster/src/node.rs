//! A node: a crew that does the work, a heartbeat that fetches its orders, and, if it holds the
//! lease, the coordinator.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_formats::SourceOpener;
use gridshift_runtime::{Capacity, Host, LongPolls, NodeId, Peer, Probe, Rpc, Scope, Stream};
use gridshift_shuffle::{Assignment, Worker, WorkerStatus};
use gridshift_storage::Location;
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Caller, Error, Machine, NodeOptions, Service, Sharing,
    coordinator::Coordinator,
    folder::Folder,
    lease::{Absence, Lease, LeaseState, UnusableLease, UnusableLeaseWatcher, Vigil},
    options::machine_cores,
    page::Page,
    protocol::{Directive, FetchTrace, Heartbeat, Knock, Listen, Nameplate, Wish},
    quota::Quota,
};

/// Runs a node on this machine until `leave` is cancelled or the cluster is shut down.
pub async fn run_node(
    cluster: Location,
    options: NodeOptions,
    leave: CancellationToken,
) -> Result<(), Error> {
    NodeOptions::check_memory(options.memory_bytes)?;
    let (machine, listener) = Machine::for_node(&cluster, &options).await?;
    let nameplate = Nameplate {
        peer: Peer { id: NodeId(machine.random()), address: listener.address().into() },
        host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
        cores: machine_cores(),
        pid: std::process::id(),
    };
    tracing::info!(id = %nameplate.peer.id, address = %nameplate.peer.address, "the node listens");
    let NodeOptions { silence, sharing, .. } = options;
    let node =
        Node::new(machine.clone(), &cluster, nameplate, options.capacity(), silence, sharing)?;
    let page = Arc::new(Page::new(node.clone(), &cluster).await?);
    let weigh_in = |resident_bytes| node.worker.record_rss(resident_bytes);
    // A task among the others, so that new connections are let in only as fast as there is time.
    let mut serving = JoinSet::new();
    serving.spawn(listener.serve(page.clone()));
    let outcome = tokio::select! {
        never = page.observe() => match never {},
        never = gridshift_runtime::monitor_rss(options.memory_bytes, weigh_in) => match never {},
        outcome = node.run(&leave) => outcome,
    };
    serving.shutdown().await;
    machine.remove_scratch();
    outcome
}

/// A node on any [`Host`], real or simulated.
pub struct Node {
    scope: Scope,
    ended: CancellationToken,
    folder: Folder,
    nameplate: Nameplate,
    timeouts: Timeouts,
    sharing: Sharing,
    quota: Quota,
    worker: Worker,
    coordinator: Mutex<Option<Arc<Coordinator>>>,
    /// The last orders, and the lease of who gave them.
    orders: Mutex<Option<(Lease, Vec<Assignment>)>>,
    /// The lease of the coordinator that it last sent a heartbeat to, and so must tell if it leaves.
    reported_to: Mutex<Option<Lease>>,
}

/// Why a node stopped following a coordinator.
enum Parting {
    ShutDown,
    Unanswered(Absence),
}

/// When a coordinator last answered, and the respite that it gave.
struct Answered {
    at: Instant,
    respite: Duration,
}

impl Answered {
    fn overdue(&self) -> Duration {
        self.at.elapsed().saturating_sub(self.respite)
    }
}

impl Node {
    /// A node that does nothing until it is [run](Self::run).
    pub fn new(
        host: Arc<impl Host + SourceOpener>,
        cluster: &Location,
        nameplate: Nameplate,
        capacity: Capacity,
        silence: Duration,
        sharing: Sharing,
    ) -> Result<Arc<Self>, Error> {
        let timeouts = Timeouts::new(silence);
        let (folder, ended) = (Folder::open(&*host, cluster)?, CancellationToken::new());
        let scope = Scope::new(host.clone(), ended.clone());
        let worker = Worker::new(
            scope.clone(),
            host,
            nameplate.peer.clone(),
            capacity,
            timeouts,
            folder.cache.clone(),
            folder.crash_markers.clone(),
        );
        Ok(Arc::new(Self {
            scope,
            ended,
            folder,
            nameplate,
            timeouts,
            sharing,
            quota: Quota::of(capacity),
            worker,
            coordinator: Mutex::default(),
            orders: Mutex::default(),
            reported_to: Mutex::default(),
        }))
    }

    /// Takes part in the cluster until `leave` is cancelled or the cluster is shut down, and then
    /// says that it is leaving. Fails if the cluster runs another version of the protocol.
    pub async fn run(&self, leave: &CancellationToken) -> Result<(), Error> {
        let outcome = leave.run_until_cancelled(self.take_part()).await;
        let shut_down = matches!(outcome, Some(Ok(())));
        // Leaders first: once the coordinator knows, they would take this node for crashed.
        self.worker
            .leave(if shut_down { Duration::ZERO } else { self.timeouts.leave_notice() })
            .await;
        let coordinator = self.coordinator.lock().clone();
        let farewell = async {
            let last = self.reported_to.lock().take();
            if let Some(lease) = last {
                let heartbeat = Heartbeat { leaving: true, ..self.heartbeat(&lease) };
                heartbeat
                    .call(self.scope.host(), &lease.holder.address, self.timeouts.leave_notice())
                    .await
                    .ok();
            }
            if let Some(coordinator) = coordinator {
                coordinator.retire().await;
            }
        };
        timeout(
            if shut_down { self.timeouts.cluster_shutdown() } else { self.timeouts.node_exit() },
            farewell,
        )
        .await
        .ok();
        self.ended.cancel();
        outcome.unwrap_or(Ok(()))
    }

    pub(crate) fn address(&self) -> &str {
        &self.nameplate.peer.address
    }

    pub(crate) fn standing(&self) -> WorkerStatus {
        self.worker.status()
    }

    /// The coordinator, if this node is it.
    pub(crate) fn coordinator(&self) -> Option<Arc<Coordinator>> {
        self.coordinator.lock().clone().filter(|coordinator| coordinator.is_in_office())
    }

    /// The address of the coordinator that last gave it orders.
    pub(crate) fn followed(&self) -> Option<Arc<str>> {
        self.orders.lock().as_ref().map(|(lease, _)| lease.holder.address.clone())
    }

    /// Follows one coordinator after another.
    async fn take_part(&self) -> Result<(), Error> {
        let (mut vigil, mut is_newcomer) = (Vigil::default(), true);
        let mut answered = Answered { at: Instant::now(), respite: Duration::ZERO };
        let (mut pause, mut watcher) =
            (self.timeouts.min_election_backoff(), UnusableLeaseWatcher::default());
        loop {
            let elected = match Lease::newest(&self.folder).await.map(Option::transpose) {
                Ok(Ok(newest)) => {
                    watcher = UnusableLeaseWatcher::default();
                    self.elect(newest, &mut vigil, is_newcomer, answered.overdue()).await
                }
                Ok(Err(unusable)) if unusable.is_shut_down && !is_newcomer => return Ok(()),
                Ok(Err(unusable)) => {
                    watcher.observe(&unusable)?;
                    self.replace_if_vacant(&unusable, &watcher).await.map(|()| None)
                }
                Err(error) => Err(error),
            };
            match elected {
                Ok(Some(lease)) if lease.state == LeaseState::ShutDown => return Ok(()),
                Ok(Some(lease)) => {
                    let before = answered.at;
                    is_newcomer = false;
                    match self.follow(&lease, &mut vigil, &mut answered).await {
                        Parting::ShutDown => return Ok(()),
                        Parting::Unanswered(absence) => vigil.miss(&lease, absence),
                    }
                    if answered.at != before {
                        pause = self.timeouts.min_election_backoff();
                    }
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot tell who coordinates"),
            }
            if answered.overdue() > self.timeouts.orphaned_node() {
                self.worker.apply_assignments(&[], &[]);
            }
            // With jitter, so that a thousand nodes do not come to the store at once.
            let jitter = 0.5 + (self.scope.host().random() % 100) as f64 / 100.0;
            sleep(pause.max(answered.respite).mul_f64(jitter)).await;
            pause = (2 * pause).min(self.timeouts.max_election_backoff());
        }
    }

    async fn replace_if_vacant(
        &self,
        lease: &UnusableLease,
        watcher: &UnusableLeaseWatcher,
    ) -> Result<(), Error> {
        if lease.is_shut_down || watcher.is_vacant(self.timeouts) {
            lease.contest(&self.folder, &self.nameplate.peer).await?;
        }
        Ok(())
    }

    /// The lease to follow. If the newest, `lease`, is vacant, this node tries for it.
    async fn elect(
        &self,
        mut lease: Option<Lease>,
        vigil: &mut Vigil,
        is_newcomer: bool,
        unanswered_for: Duration,
    ) -> Result<Option<Lease>, Error> {
        let (folder, me) = (&self.folder, &self.nameplate.peer);
        let abstains = self.coordinator.lock().as_ref().is_some_and(|old| old.was_cut_off_lately());
        match &lease {
            Some(last) if last.state == LeaseState::ShutDown && !is_newcomer => {}
            Some(last) if !vigil.is_vacant(last, self.timeouts) => {
                if unanswered_for > self.timeouts.coordinator_suspected() && last.renewals > 2 {
                    vigil.plead(folder, last, me.id).await?;
                }
            }
            _ if abstains => return Ok(None),
            last => lease = Lease::contest(folder, last.as_ref(), me).await?,
        }
        if let Some(won) = lease.as_ref().filter(|lease| lease.holder.id == me.id) {
            let mut coordinator = self.coordinator.lock();
            if coordinator.as_ref().is_none_or(|coordinator| coordinator.term() < won.term) {
                let (folder, lease) = (folder.clone(), won.clone());
                *coordinator = Some(Coordinator::start(
                    &self.scope,
                    folder,
                    lease,
                    self.timeouts,
                    self.sharing,
                    self.quota,
                    &self.worker,
                ));
            }
        }
        Ok(lease)
    }

    /// Sends heartbeats to the holder of `lease`, and obeys it, for as long as it answers.
    async fn follow(&self, lease: &Lease, vigil: &mut Vigil, answered: &mut Answered) -> Parting {
        let (host, address) = (self.scope.host(), &*lease.holder.address);
        let beating = async {
            let is_missed = vigil.absence(lease).is_some()
                && answered.overdue() > self.timeouts.coordinator_suspected();
            if let Err(absence) = self.greet(address, is_missed).await {
                return Ok(Parting::Unanswered(absence));
            }
            *self.reported_to.lock() = Some(lease.clone());
            loop {
                let heartbeat = self.heartbeat(lease);
                let Some((directive, respite)) =
                    heartbeat.call(host, address, self.timeouts.rpc()).await?
                else {
                    return Ok(Parting::Unanswered(Absence::Silent));
                };
                match directive {
                    Directive::Work(assignments, attempts) => {
                        self.worker.apply_assignments(&assignments, &attempts);
                        *self.orders.lock() = Some((lease.clone(), assignments));
                    }
                    Directive::CarryOn => {}
                    Directive::ShutDown => return Ok(Parting::ShutDown),
                }
                *answered = Answered { at: Instant::now(), respite };
                vigil.end(&self.folder).await;
                // A leader's heartbeat carries the progress that users watch.
                let leads = heartbeat.standing.attempts.iter().any(|a| a.leading.is_some());
                let beat = if leads {
                    self.timeouts.leader_heartbeat_interval()
                } else {
                    self.timeouts.heartbeat_interval()
                } + respite;
                timeout(beat, self.worker.status_changed().notified()).await.ok();
            }
        };
        let bell = LongPolls::poll(
            host,
            address,
            Listen(self.nameplate.peer.id),
            self.worker.status_changed(),
        );
        tokio::select! {
            biased;
            parting = beating => parting.unwrap_or_else(|error: io::Error| {
                tracing::debug!(%error, "the coordinator does not answer");
                Parting::Unanswered(Absence::from(error))
            }),
            never = bell => match never {},
        }
    }

    /// Probes a coordinator, and if it `is_missed` already, its machine too.
    async fn greet(&self, address: &str, is_missed: bool) -> Result<(), Absence> {
        let (host, deadline) = (self.scope.host(), self.timeouts.rpc());
        let unreachable =
            async { is_missed && timeout(deadline, host.tcp_probe(address)).await.is_err() };
        tokio::select! {
            biased;
            true = unreachable => Err(Absence::Unreachable),
            answer = Probe.call(host, address, deadline) => answer.map(drop).map_err(Absence::from),
        }
    }

    fn heartbeat(&self, to: &Lease) -> Heartbeat {
        let orders = self.orders.lock();
        let earlier = orders.iter().filter(|(from, _)| from.term != to.term);
        let inherited = earlier.flat_map(|(_, assignments)| assignments).filter_map(|assignment| {
            Some((self.worker.attempt(assignment.attempt)?, assignment.clone()))
        });
        Heartbeat {
            node: self.nameplate.clone(),
            inherited: inherited.collect(),
            standing: self.worker.status(),
            leaving: false,
        }
    }
}

#[async_trait]
impl Service for Node {
    async fn answer(&self, caller: Caller, request: Bytes) -> Bytes {
        let coordinator = self.coordinator();
        if let Some(wish) = Wish::decode_request(&request) {
            return Wish::encode_response(&async { coordinator?.grant(caller, wish).await }.await);
        }
        if let Some(FetchTrace { node, job, from }) = FetchTrace::decode_request(&request) {
            let page = || self.worker.recorder().trace(job.0, from, |user| caller.speaks_for(user));
            return FetchTrace::encode_response(&(node == self.nameplate.peer.id).then(page));
        }
        if caller != Caller::Operator {
            return Bytes::new();
        }
        if let Some(heartbeat) = Heartbeat::decode_request(&request) {
            Heartbeat::encode_response(&async { Some(coordinator?.hear(heartbeat).await) }.await)
        } else if let Some(Listen(node)) = Listen::decode_request(&request) {
            Listen::encode_response(&async { coordinator?.listen(node).await }.await)
        } else if let Some(knock) = Knock::decode_request(&request) {
            Knock::encode_response(&knock.try_here(self.scope.host()).await)
        } else if Probe::decode_request(&request).is_some() {
            Probe::encode_response(&self.nameplate.peer.id)
        } else {
            self.worker.handle_rpc(&request).await.unwrap_or_default()
        }
    }

    async fn serve_frames(&self, link: Box<dyn Stream>) {
        self.worker.serve_frames(link).await;
    }
}
