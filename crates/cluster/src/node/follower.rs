//! A node's main loop: find or elect the coordinator, then send it heartbeats while it answers.
//!
//! The coordinator never calls a node to give it work. The node fetches its assignments with each
//! heartbeat, and keeps a long poll open, which tells it when to send the next one early.

use std::{convert::Infallible, time::Duration};

use gridshift_runtime::{LongPolls, Probe, Rpc};
use gridshift_scheduler::{CoordinatorCommand, HeartbeatResponse};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use super::Node;
use crate::{
    Error,
    election::{
        ContactFailure, Lease, LeaseState, LeaseWatcher, UnusableLease, UnusableLeaseWatcher,
    },
    protocol::{FetchAttempt, PollCoordinator},
};

/// No node votes against a coordinator until that has renewed its lease more often than this.
/// Before then it may still be busy with the nodes' handshakes.
const RENEWALS_BEFORE_VOTING: u64 = 2;

/// Follows one coordinator after another, on behalf of a [`Node`].
pub(super) struct Follower<'a> {
    node: &'a Node,
    watcher: LeaseWatcher,
    /// Whether the node has yet to follow any coordinator. Only a new node restarts a cluster that was
    /// shut down.
    is_new: bool,
    /// When a coordinator last answered a heartbeat.
    last_response: Instant,
    /// How much longer than usual that coordinator let the next heartbeat wait.
    extra_interval: Duration,
}

impl<'a> Follower<'a> {
    pub fn new(node: &'a Node) -> Self {
        Self {
            node,
            watcher: LeaseWatcher::default(),
            is_new: true,
            last_response: Instant::now(),
            extra_interval: Duration::ZERO,
        }
    }

    /// Runs until the cluster is shut down, or the node has drained. Fails if it runs another version of the protocol.
    pub async fn run(mut self) -> Result<(), Error> {
        let (node, timeouts) = (self.node, self.node.timeouts);
        let mut unusable_watcher = UnusableLeaseWatcher::default();
        let mut backoff = timeouts.min_election_backoff();
        loop {
            let elected = match Lease::newest(&node.store).await.map(Option::transpose) {
                Ok(Ok(newest)) => {
                    unusable_watcher = UnusableLeaseWatcher::default();
                    self.elect(newest).await
                }
                Ok(Err(unusable)) if unusable.is_shut_down && !self.is_new => return Ok(()),
                Ok(Err(unusable)) => {
                    unusable_watcher.observe(&unusable)?;
                    self.replace_if_expired(&unusable, &unusable_watcher).await.map(|()| None)
                }
                Err(error) => Err(error),
            };
            match elected {
                Ok(Some(lease)) if lease.state == LeaseState::ShutDown => return Ok(()),
                Ok(Some(lease)) => {
                    let response_before = self.last_response;
                    self.is_new = false;
                    let Err(failure) = self.follow(&lease).await else { return Ok(()) };
                    self.watcher.on_failure(&lease, failure);
                    if self.last_response != response_before {
                        backoff = timeouts.min_election_backoff();
                    }
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot tell which node coordinates"),
            }
            if self.overdue() > timeouts.orphaned_node() {
                node.worker.apply_assignments(&[], &[]);
            }
            sleep(jittered(node, backoff.max(self.extra_interval))).await;
            backoff = (2 * backoff).min(timeouts.max_election_backoff());
        }
    }

    /// How long the node has been without a coordinator, beyond its extended heartbeat interval.
    fn overdue(&self) -> Duration {
        self.last_response.elapsed().saturating_sub(self.extra_interval)
    }

    fn suspects_coordinator(&self) -> bool {
        self.overdue() > self.node.timeouts.coordinator_suspected()
    }

    async fn replace_if_expired(
        &self,
        lease: &UnusableLease,
        watcher: &UnusableLeaseWatcher,
    ) -> Result<(), Error> {
        if lease.is_shut_down || watcher.has_expired(self.node.timeouts) {
            lease.try_replace(&self.node.store, &self.node.info.peer).await?;
        }
        Ok(())
    }

    /// Returns the lease to follow. If the newest `lease` has expired, tries for the next term, and
    /// if this node wins, starts its coordinator.
    async fn elect(&mut self, mut lease: Option<Lease>) -> Result<Option<Lease>, Error> {
        let node = self.node;
        let (store, me) = (&node.store, &node.info.peer);
        let predecessor = lease.as_ref().map(|last| last.holder.id).filter(|&id| id != me.id);
        let is_successor = lease.as_ref().is_some_and(|last| last.successor == Some(me.id));
        match &lease {
            Some(last) if last.state == LeaseState::ShutDown && !self.is_new => {}
            Some(last) if !is_successor && !self.watcher.has_expired(last, node.timeouts) => {
                if self.suspects_coordinator() && last.renewals > RENEWALS_BEFORE_VOTING {
                    self.watcher.vote(store, last, me.id).await?;
                }
            }
            _ if !is_successor && node.abstains() => return Ok(None),
            last => {
                lease = Lease::try_acquire(
                    store,
                    last.as_ref(),
                    me,
                    node.worker.capacity(),
                    node.timeouts,
                )
                .await?;
            }
        }
        if let Some(won) = lease.as_ref().filter(|lease| lease.holder.id == me.id) {
            node.start_coordinator(won, predecessor);
        }
        Ok(lease)
    }

    /// Follows the holder of `lease` until the node is to leave, or the holder fails to answer or is
    /// replaced.
    async fn follow(&mut self, lease: &Lease) -> Result<(), ContactFailure> {
        let (node, address) = (self.node, &*lease.holder.address);
        let poll = PollCoordinator(node.info.peer.id);
        let long_poll =
            LongPolls::poll(node.scope.host(), address, poll, node.worker.status_changed());
        let (is_overdue, assigned) = (watch::Sender::new(false), Notify::new());
        tokio::select! {
            biased;
            outcome = self.send_heartbeats(lease, &is_overdue, &assigned) => outcome,
            never = fetch_attempts(node, lease, &assigned) => match never {},
            () = replace_when_overdue(node, lease, is_overdue.subscribe()) => Err(ContactFailure::NoResponse),
            never = long_poll => match never {},
        }
    }

    async fn send_heartbeats(
        &mut self,
        lease: &Lease,
        is_overdue: &watch::Sender<bool>,
        assigned: &Notify,
    ) -> Result<(), ContactFailure> {
        let (node, timeouts) = (self.node, self.node.timeouts);
        self.probe(lease).await?;
        *node.reported_to.lock() = Some(lease.clone());
        loop {
            let heartbeat = node.heartbeat(lease);
            let response = heartbeat.call(node.scope.host(), &lease.holder.address, timeouts.rpc());
            let response = response.await.inspect_err(|error| {
                tracing::debug!(%error, "the coordinator does not answer");
            })?;
            let HeartbeatResponse { command, extra_interval, is_lease_overdue } =
                response.ok_or(ContactFailure::NoResponse)?;
            is_overdue.send_replace(is_lease_overdue && lease.holder.id != node.info.peer.id);
            match command {
                // The coordinator knew that the node drains, so no assignment can be on its way.
                CoordinatorCommand::Run(assignments, _)
                    if heartbeat.is_draining && assignments.is_empty() =>
                {
                    return Ok(());
                }
                CoordinatorCommand::Run(assignments, attempts) => {
                    node.worker.apply_assignments(&assignments, &attempts);
                    *node.assignments.lock() = Some((lease.clone(), assignments));
                    assigned.notify_one();
                }
                CoordinatorCommand::Continue => {}
                CoordinatorCommand::ShutDown => return Ok(()),
            }
            (self.last_response, self.extra_interval) = (Instant::now(), extra_interval);
            self.watcher.reset(&node.store).await;
            let interval =
                if heartbeat.status.attempts.iter().any(|attempt| attempt.leading.is_some()) {
                    timeouts.leader_heartbeat_interval()
                } else {
                    timeouts.heartbeat_interval()
                };
            timeout(interval + extra_interval, node.worker.status_changed().notified()).await.ok();
        }
    }

    /// Checks that the holder of `lease` answers. If it is suspected already, also checks whether its
    /// machine accepts a TCP connection, which a kernel does even for a paused process.
    async fn probe(&self, lease: &Lease) -> Result<(), ContactFailure> {
        let (host, address) = (self.node.scope.host(), &*lease.holder.address);
        let deadline = self.node.timeouts.rpc();
        let is_suspected = self.watcher.failure(lease).is_some() && self.suspects_coordinator();
        let is_unreachable =
            async { is_suspected && timeout(deadline, host.tcp_probe(address)).await.is_err() };
        tokio::select! {
            biased;
            true = is_unreachable => Err(ContactFailure::Unreachable),
            answer = Probe.call(host, address, deadline) => answer.map(drop).map_err(Into::into),
        }
    }
}

/// Whenever the node has been `assigned` its work, fetches and starts the attempts that were too large
/// to come with it. Heartbeats go on meanwhile, and a fetch that fails is repeated after the next.
async fn fetch_attempts(node: &Node, lease: &Lease, assigned: &Notify) -> Infallible {
    let current =
        || node.assignments.lock().as_ref().map(|(_, all)| all.clone()).unwrap_or_default();
    loop {
        assigned.notified().await;
        let mut lacking = current();
        lacking.retain(|assignment| node.worker.attempt(assignment.attempt).is_none());
        lacking.sort_by_key(|assignment| assignment.priority);
        let Some(first) = lacking.first() else { continue };
        let (host, address) = (node.scope.host(), &lease.holder.address);
        match FetchAttempt::all(host, address, first.attempt, node.timeouts).await {
            Ok(Some(attempt)) => {
                node.worker.apply_assignments(&current(), &[attempt.into()]);
                assigned.notify_one();
            }
            Ok(None) => {}
            Err(error) => tracing::warn!(%error, "cannot fetch a task from the coordinator"),
        }
    }
}

/// Watches `lease` in the store while its holder answers, but says that it `is_overdue`. Returns once
/// there is a newer one. Heartbeats go on meanwhile, since the store may be failing for all nodes.
async fn replace_when_overdue(node: &Node, lease: &Lease, mut is_overdue: watch::Receiver<bool>) {
    let mut watcher = LeaseWatcher::default();
    loop {
        is_overdue.wait_for(|&is_overdue| is_overdue).await.expect("the follower has the sender");
        match try_replace(node, lease, &mut watcher).await {
            Ok(true) => return,
            Ok(false) => {}
            // The holder may have had no chance to renew either, so the wait begins again.
            Err(_) => watcher = LeaseWatcher::default(),
        }
        sleep(jittered(node, node.timeouts.lease_renewal_interval())).await;
    }
}

/// Tries for the next term if `lease` has expired. Returns whether its term is over.
async fn try_replace(
    node: &Node,
    lease: &Lease,
    watcher: &mut LeaseWatcher,
) -> Result<bool, Error> {
    let Some(Ok(newest)) = Lease::newest(&node.store).await? else { return Ok(false) };
    if newest.term != lease.term || newest.state != LeaseState::Held {
        return Ok(true);
    }
    if !watcher.has_expired(&newest, node.timeouts) || node.abstains() {
        return Ok(false);
    }
    let (me, capacity) = (&node.info.peer, node.worker.capacity());
    let next = Lease::try_acquire(&node.store, Some(&newest), me, capacity, node.timeouts).await?;
    if let Some(won) = next.filter(|next| next.holder.id == me.id) {
        node.start_coordinator(&won, Some(lease.holder.id));
    }
    Ok(true)
}

/// About `time`, so that a thousand nodes do not poll the store at once.
fn jittered(node: &Node, time: Duration) -> Duration {
    time.mul_f64(0.5 + (node.scope.host().random() % 100) as f64 / 100.0)
}
