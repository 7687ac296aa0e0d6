//! Nodes that have gone recently. A large node may only be restarting, so for a while jobs that
//! need it are accepted, and wait for it (journal 045).

use std::{cmp::Reverse, collections::BTreeMap, fmt, time::Duration};

use gridshift_events::DepartureCause;
use gridshift_runtime::{Capacity, NodeId};
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

/// How a node left the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// The node exited cleanly, and said so.
    Left,
    /// The node's heartbeats stopped.
    TimedOut,
    /// The node's port is closed, or now belongs to another node.
    Gone,
}

impl Departure {
    /// This departure, as the log names it.
    pub(crate) fn cause(self) -> DepartureCause {
        match self {
            Self::Left => DepartureCause::CleanExit,
            Self::TimedOut => DepartureCause::HeartbeatTimeout,
            Self::Gone => DepartureCause::PortClosed,
        }
    }
}

impl fmt::Display for Departure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Left => "left",
            Self::TimedOut => "fell silent",
            Self::Gone => "is gone",
        })
    }
}

/// Whether `node` has at least the memory and scratch of `other`. Free space differs a little from
/// disk to disk, so an eighth less scratch counts as the same.
pub(super) fn is_as_large(node: Capacity, other: Capacity) -> bool {
    node.memory_bytes >= other.memory_bytes
        && node.scratch_bytes + node.scratch_bytes / 8 >= other.scratch_bytes
}

/// The Pareto front of `nodes` by memory and scratch, with the most memory first. A job that fits
/// none of these fits no node.
pub fn largest_nodes(nodes: &[Capacity]) -> Vec<Capacity> {
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| {
        Reverse((node.memory_bytes, node.scratch_bytes, Reverse(node.threads)))
    });
    nodes.dedup_by(|next, kept| is_as_large(*kept, *next));
    nodes
}

/// The nodes that went within the last [`Timeouts::node_absence`].
pub(super) struct RecentDepartures {
    lifetime: Duration,
    /// The capacities of the largest nodes that went, and when each went.
    largest: Vec<(Capacity, Instant)>,
    /// The nodes that exited cleanly, and when.
    clean_exits: BTreeMap<NodeId, Instant>,
}

impl RecentDepartures {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { lifetime: timeouts.node_absence(), largest: Vec::new(), clean_exits: [].into() }
    }

    /// Records that the node `id` has gone. Its `capacity` is unknown if it never reported.
    pub fn add(&mut self, now: Instant, id: NodeId, capacity: Option<Capacity>, how: Departure) {
        if how == Departure::Left {
            self.clean_exits.insert(id, now);
        }
        self.expect(now, capacity);
    }

    /// Expects nodes with these `capacities` to come back.
    pub fn expect(&mut self, now: Instant, capacities: impl IntoIterator<Item = Capacity>) {
        for capacity in capacities {
            self.largest.retain(|&(earlier, _)| !is_as_large(capacity, earlier));
            self.largest.push((capacity, now));
        }
    }

    /// Forgets the nodes that went too long ago.
    pub fn expire(&mut self, now: Instant) {
        self.largest.retain(|&(_, at)| now - at <= self.lifetime);
        self.clean_exits.retain(|_, at| now - *at <= self.lifetime);
    }

    pub fn has_left(&self, id: NodeId) -> bool {
        self.clean_exits.contains_key(&id)
    }

    /// The capacities of the nodes that are expected back, and that no `live` node can replace.
    pub fn larger_than(&self, live: &[Capacity]) -> Vec<Capacity> {
        let expected = self.largest.iter().map(|&(capacity, _)| capacity);
        expected.filter(|&capacity| !live.iter().any(|&node| is_as_large(node, capacity))).collect()
    }
}
