//! The table of live nodes, and the heartbeat failure detector that keeps it up to date.
//!
//! A node joins with its first heartbeat. It is removed when it says that it is leaving, when its
//! port is found closed, or when its heartbeat is overdue by the peer timeout (`--silence`).

mod departures;
mod heartbeat;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_local_cache::CacheNode;
use gridshift_runtime::{Capacity, NodeId, Peer};
use gridshift_shuffle::WorkerStatus;
use gridshift_storage::StoreId;
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

pub use self::departures::{Departure, largest_nodes};
use self::{
    departures::{RecentDepartures, is_as_large},
    heartbeat::{SilenceTimer, extra_interval},
};
use crate::{NodeInfo, NodeStatus};

/// This many nodes keep the short heartbeat interval, so that even an idle cluster soon replaces a
/// lost coordinator (journal 020).
pub(crate) const FREQUENT_HEARTBEAT_NODES: usize = 4;
/// In a cluster of this many nodes or more, the coordinator joins no gang (journal 020).
const DEDICATED_COORDINATOR_NODES: usize = 200;
/// The coordinator's whole machine then joins no gang, if it has at most the cluster's nodes
/// divided by this (journal 020).
const DEDICATED_MACHINE_DIVISOR: usize = 32;

struct LiveNode {
    info: NodeInfo,
    /// From the node's last heartbeat, without the attempts.
    status: WorkerStatus,
    /// The most memory that the node has reported.
    full_memory_bytes: u64,
    silence: SilenceTimer,
    /// Equal for the nodes of one machine.
    machine: usize,
    /// Another node of this node's machine was lost, and this node has not reported since.
    is_suspected: bool,
    is_draining: bool,
    silent_stores: BTreeSet<StoreId>,
}

/// The job fits no node, and the scratch disks of some nodes have failed.
#[derive(Debug, thiserror::Error)]
#[error(
    "scratch disks have failed on {failed} of {nodes} nodes ({fault}), \
     and this job does not fit without them\n  \
     Repair them or add nodes, and run the same command again. \
     A node tries its disk again after a minute."
)]
pub struct DisksFailed {
    /// How many nodes have a failed disk.
    failed: usize,
    /// How many nodes are live.
    nodes: usize,
    /// The error of one of the disks.
    fault: String,
}

/// A node that may join a gang.
pub(crate) struct EligibleNode {
    pub id: NodeId,
    pub capacity: Capacity,
    /// Equal for the nodes of one machine.
    pub machine: usize,
    /// The node's threads, as a share of its machine's cores.
    pub core_share: f64,
}

/// The live nodes, and those that have gone recently.
pub struct Membership {
    timeouts: Timeouts,
    nodes: BTreeMap<NodeId, LiveNode>,
    /// Numbers for machines, by host name and IP address. Clones of one image may share a name.
    machines: BTreeMap<(String, String), usize>,
    departures: RecentDepartures,
    since_last_join: SilenceTimer,
    last_tick: Instant,
}

impl Membership {
    pub(crate) fn new(now: Instant, timeouts: Timeouts) -> Self {
        Self {
            timeouts,
            nodes: BTreeMap::new(),
            machines: BTreeMap::new(),
            departures: RecentDepartures::new(timeouts),
            since_last_join: SilenceTimer::starting_at(now),
            last_tick: now,
        }
    }

    /// How many nodes are live.
    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    /// Whether no node is live.
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    /// The live nodes, in the order of their ids.
    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.nodes.values().map(|node| &node.info.peer)
    }

    /// The node with the largest memory budget of those that take new work, and that budget in bytes.
    pub fn largest(&self) -> Option<(NodeId, u64)> {
        let nodes = self.nodes.iter().filter(|(_, node)| !node.is_draining);
        nodes.map(|(&id, node)| (id, node.status.capacity.memory_bytes)).max_by_key(|node| node.1)
    }

    /// The nodes that take new work and whose memory pools have at least `min_bytes`, in the order of their ids.
    pub(crate) fn with_memory(&self, min_bytes: u64) -> impl Iterator<Item = NodeId> {
        let nodes = self.nodes.iter().filter(|(_, node)| !node.is_draining);
        nodes
            .filter(move |(_, node)| node.status.capacity.usable_bytes() >= min_bytes)
            .map(|entry| *entry.0)
    }

    /// The live nodes that have a local cache.
    pub fn cache_nodes(&self) -> Vec<CacheNode> {
        let with_cache =
            self.nodes.values().filter(|node| node.status.local_cache.budget_bytes > 0);
        let describe = |LiveNode { info, status, .. }: &LiveNode| CacheNode {
            peer: info.peer.clone(),
            cache_id: status.local_cache.cache_id,
            budget_bytes: status.local_cache.budget_bytes,
        };
        with_cache.map(describe).collect()
    }

    /// The size of all live nodes' local caches together.
    pub fn local_cache_bytes(&self) -> u64 {
        let budgets = self.nodes.values().map(|node| node.status.local_cache.budget_bytes);
        budgets.fold(0, u64::saturating_add)
    }

    /// `None` unless the node is live.
    pub fn peer(&self, id: NodeId) -> Option<&Peer> {
        Some(&self.nodes.get(&id)?.info.peer)
    }

    /// Records a heartbeat. Returns whether the node is new, or has changed its capacity.
    pub fn on_heartbeat(&mut self, now: Instant, info: NodeInfo, status: WorkerStatus) -> bool {
        let silence = SilenceTimer::starting_at(now);
        let is_new = if let Some(node) = self.nodes.get_mut(&info.peer.id) {
            (node.silence, node.is_suspected) = (silence, false);
            node.full_memory_bytes = node.full_memory_bytes.max(status.capacity.memory_bytes);
            std::mem::replace(&mut node.status, status).capacity != node.status.capacity
        } else {
            let (address, _port) = info.peer.address.rsplit_once(':').unwrap_or_default();
            let (name, next) = ((info.host.clone(), address.to_owned()), self.machines.len());
            let node = LiveNode {
                machine: *self.machines.entry(name).or_insert(next),
                full_memory_bytes: status.capacity.memory_bytes,
                info,
                status,
                silence,
                is_suspected: false,
                is_draining: false,
                silent_stores: BTreeSet::new(),
            };
            self.nodes.insert(node.info.peer.id, node).is_none()
        };
        if is_new {
            self.since_last_join = silence;
        }
        is_new
    }

    /// Gives the node `id` no more work.
    pub(crate) fn drain(&mut self, id: NodeId) {
        self.nodes.entry(id).and_modify(|node| node.is_draining = true);
    }

    /// Records the stores that the node `id` reports as `silent`. Returns those that have fallen silent or
    /// answered since its last report.
    pub(crate) fn set_silent_stores(
        &mut self,
        id: NodeId,
        silent: &BTreeSet<StoreId>,
    ) -> BTreeSet<StoreId> {
        let Some(node) = self.nodes.get_mut(&id) else { return BTreeSet::new() };
        &std::mem::replace(&mut node.silent_stores, silent.clone()) ^ silent
    }

    /// The nodes that report `store` as silent.
    pub(crate) fn cut_off_from(&self, store: StoreId) -> impl Iterator<Item = NodeId> {
        let nodes = self.nodes.iter().filter(move |(_, node)| node.silent_stores.contains(&store));
        nodes.map(|(&id, _)| id)
    }

    /// Lets the node `id` delay its next heartbeat in a cluster of so many `nodes`, and returns by
    /// how much. The first few nodes never may, so that a lost coordinator is soon noticed.
    pub(crate) fn extend_interval(
        &mut self,
        now: Instant,
        id: NodeId,
        nodes: usize,
        is_busy: bool,
    ) -> Duration {
        let mut frequent = self.nodes.keys().take(FREQUENT_HEARTBEAT_NODES);
        let is_frequent = frequent.any(|&other| other == id);
        let Some(node) = self.nodes.get_mut(&id).filter(|_| !is_frequent) else {
            return Duration::ZERO;
        };
        let extra = extra_interval(self.timeouts, nodes, is_busy);
        node.silence = SilenceTimer::starting_at(now + extra);
        extra
    }

    /// Expects the next heartbeats of the `busy` nodes at the rate of busy nodes. Those that were
    /// idle at their last heartbeat have been woken since.
    pub(crate) fn shorten_intervals(&mut self, now: Instant, busy: impl Iterator<Item = NodeId>) {
        let latest = now + extra_interval(self.timeouts, self.nodes.len(), true);
        for id in busy {
            if let Some(node) = self.nodes.get_mut(&id) {
                node.silence.start_by(latest);
            }
        }
    }

    /// Called at each tick. Returns how late the tick is, and holds that time against no node:
    /// their heartbeats wait in the same overloaded queue as the tick (journal 026).
    pub(crate) fn discount_own_delay(&mut self, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        let delay = elapsed.saturating_sub(self.timeouts.coordinator_tick());
        // After a long pause the nodes' calls have timed out, and they start from the beginning.
        let discount = if elapsed > self.timeouts.own_pause() { Duration::MAX } else { delay };
        let timers = self.nodes.values_mut().map(|node| &mut node.silence);
        timers.chain([&mut self.since_last_join]).for_each(|timer| timer.discount(now, discount));
        delay
    }

    /// The nodes whose heartbeats are overdue by more than the peer timeout.
    pub(crate) fn timed_out(&self, now: Instant) -> Vec<NodeId> {
        let is_late = |node: &&LiveNode| node.silence.elapsed(now) > self.timeouts.peer();
        self.nodes.values().filter(is_late).map(|node| node.info.peer.id).collect()
    }

    /// Whether more nodes vote that they cannot reach this coordinator than can reach it. While
    /// nodes keep joining, the voters may only be waiting for their handshakes (journal 026).
    pub(crate) fn is_cut_off(&self, now: Instant, votes: &[NodeId]) -> bool {
        votes.iter().filter(|node| !self.nodes.contains_key(node)).count() > self.nodes.len()
            && self.since_last_join.elapsed(now) > self.timeouts.cut_off_after_last_join()
    }

    /// The whole machine of the node `lost` may have failed. So its other nodes lose their extended
    /// heartbeat intervals, and join no gang until they report. Returns them, to be woken.
    pub(crate) fn suspect_neighbours(&mut self, now: Instant, lost: NodeId) -> Vec<NodeId> {
        let machine = self.nodes.get(&lost).map(|node| node.machine);
        let neighbours = self.nodes.iter_mut().filter(|(_, node)| Some(node.machine) == machine);
        let suspected = neighbours.filter_map(|(&id, node)| {
            let was_extended = node.silence.start_by(now);
            node.is_suspected |= was_extended;
            was_extended.then_some(id)
        });
        suspected.collect()
    }

    /// Removes a node. Returns `None` if it was not live.
    pub fn remove(&mut self, now: Instant, id: NodeId, how: Departure) -> Option<NodeInfo> {
        let node = self.nodes.remove(&id);
        self.departures.add(now, id, node.as_ref().map(|node| node.status.capacity), how);
        Some(node?.info)
    }

    /// Whether the node `id` has exited cleanly. A restarted node has a new id.
    pub(crate) fn has_left(&self, id: NodeId) -> bool {
        self.departures.has_left(id)
    }

    /// Expects nodes with these `capacities`, which an earlier coordinator knew, to report.
    pub(crate) fn expect_nodes(&mut self, now: Instant, capacities: Vec<Capacity>) {
        self.departures.expect(now, capacities);
    }

    /// Whether a node that is larger than all others is leaving or has gone recently, and may come back.
    pub fn expects_larger_node(&self) -> bool {
        let has_replacement = |leaving: &LiveNode| {
            let mut staying = self.nodes.values().filter(|node| !node.is_draining);
            staying.any(|node| is_as_large(node.status.capacity, leaving.status.capacity))
        };
        self.nodes.values().any(|node| node.is_draining && !has_replacement(node))
            || !self.departures.larger_than(&self.live_capacities()).is_empty()
    }

    /// The capacities of the live nodes, and of the larger nodes that may come back.
    pub fn expected_capacities(&self) -> Vec<Capacity> {
        let live = self.live_capacities();
        [self.departures.larger_than(&live), live].concat()
    }

    fn live_capacities(&self) -> Vec<Capacity> {
        self.nodes.values().map(|node| node.status.capacity).collect()
    }

    /// Whether a node has less memory than before, because its reads seem to hang.
    pub fn has_stuck_memory(&self) -> bool {
        self.nodes.values().any(|node| node.status.capacity.memory_bytes < node.full_memory_bytes)
    }

    /// Forgets old departures.
    pub fn expire(&mut self, now: Instant) {
        self.departures.expire(now);
    }

    /// The nodes that may join a gang.
    ///
    /// A large cluster leaves out its `coordinator`, and if it can afford to, that node's whole
    /// machine, because one busy owner slows all of its gang (journal 020). A node that is larger
    /// than all the rest is never left out for this, since a job may fit no other.
    pub(crate) fn eligible(&self, coordinator: NodeId) -> impl Iterator<Item = EligibleNode> {
        let is_large = self.nodes.len() >= DEDICATED_COORDINATOR_NODES;
        let dedicated = self.nodes.get(&coordinator).filter(|_| is_large);
        let machine = dedicated.map(|node| node.machine).filter(|&machine| {
            let on_it = self.nodes.values().filter(|node| node.machine == machine).count();
            DEDICATED_MACHINE_DIVISOR * on_it <= self.nodes.len()
        });
        let is_dedicated = move |node: &LiveNode| {
            dedicated.is_some() && node.info.peer.id == coordinator || Some(node.machine) == machine
        };
        let eligible = self.nodes.values().filter(move |node| {
            let can_replace = |other: &LiveNode| {
                !is_dedicated(other) && is_as_large(other.status.capacity, node.status.capacity)
            };
            let is_left_out = is_dedicated(node) && self.nodes.values().any(can_replace);
            !node.is_suspected && !node.is_draining && !is_left_out
        });
        eligible.map(|LiveNode { info, status, machine, .. }| EligibleNode {
            id: info.peer.id,
            capacity: status.capacity,
            machine: *machine,
            core_share: f64::from(status.capacity.threads) / f64::from(info.cores.max(1)),
        })
    }

    /// The error for a job that fits no node, if scratch disks have failed.
    pub fn failed_disks(&self) -> Option<DisksFailed> {
        let mut faults = self.nodes.values().filter_map(|node| node.status.scratch_fault.as_ref());
        let fault = faults.next()?.clone();
        Some(DisksFailed { failed: 1 + faults.count(), nodes: self.nodes.len(), fault })
    }

    /// The live nodes, for `status`.
    pub fn statuses(&self) -> Vec<NodeStatus> {
        let describe = |LiveNode { info, status, is_draining, .. }: &LiveNode| NodeStatus {
            id: info.peer.id,
            host: info.host.clone(),
            pid: info.pid,
            address: info.peer.address.to_string(),
            threads: status.capacity.threads as usize,
            memory_bytes: status.capacity.memory_bytes,
            memory_used_bytes: status.memory_used_bytes,
            scratch_bytes: status.capacity.scratch_bytes,
            scratch_used_bytes: status.scratch_used_bytes,
            local_cache_bytes: status.local_cache.budget_bytes,
            local_cache_used_bytes: status.local_cache.used_bytes,
            is_draining: *is_draining,
            https: info.https.clone(),
        };
        self.nodes.values().map(describe).collect()
    }

    /// Acts as if every node had just sent a heartbeat.
    #[cfg(test)]
    pub(crate) fn restart_timers(&mut self, now: Instant) {
        self.nodes.values_mut().for_each(|node| node.silence = SilenceTimer::starting_at(now));
    }
}
