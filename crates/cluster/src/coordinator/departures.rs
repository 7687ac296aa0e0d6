//! Nodes that have gone lately. A large node may only be restarting, so for a while jobs that need
//! it are accepted, and wait for it (journal 045).

use std::{collections::BTreeMap, fmt, time::Duration};

use gridshift_events::DepartureCause;
use gridshift_runtime::{Capacity, NodeId};
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

/// How a node went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Departure {
    /// It exited cleanly, and said so.
    Left,
    /// Its heartbeats stopped.
    FellSilent,
    /// Its port refuses, or is now another node's.
    Gone,
}

impl Departure {
    /// This departure, as the log names it.
    pub fn cause(self) -> DepartureCause {
        match self {
            Self::Left => DepartureCause::CleanExit,
            Self::FellSilent => DepartureCause::HeartbeatTimeout,
            Self::Gone => DepartureCause::PortClosed,
        }
    }
}

impl fmt::Display for Departure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Left => "left",
            Self::FellSilent => "fell silent",
            Self::Gone => "is gone",
        })
    }
}

/// Whether `node` has at least the room of `other`. Free space differs a little from disk to disk,
/// so an eighth less scratch counts as the same.
pub(super) fn is_as_large(node: Capacity, other: Capacity) -> bool {
    node.memory_bytes >= other.memory_bytes
        && node.scratch_bytes + node.scratch_bytes / 8 >= other.scratch_bytes
}

/// What is remembered of the nodes that went within the last [`Timeouts::node_absence`].
pub(super) struct Departures {
    kept_for: Duration,
    /// The sizes of the largest, and when they went.
    sizes: Vec<(Capacity, Instant)>,
    /// Those that exited cleanly, and when.
    left: BTreeMap<NodeId, Instant>,
}

impl Departures {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { kept_for: timeouts.node_absence(), sizes: Vec::new(), left: BTreeMap::new() }
    }

    /// The node `id` has gone. Its `size` is unknown if it was never heard.
    pub fn note(&mut self, now: Instant, id: NodeId, size: Option<Capacity>, how: Departure) {
        if how == Departure::Left {
            self.left.insert(id, now);
        }
        self.expect(now, size);
    }

    /// Expects nodes of these `sizes` to come back.
    pub fn expect(&mut self, now: Instant, sizes: impl IntoIterator<Item = Capacity>) {
        for size in sizes {
            self.sizes.retain(|&(earlier, _)| !is_as_large(size, earlier));
            self.sizes.push((size, now));
        }
    }

    /// Forgets the nodes that went too long ago.
    pub fn expire(&mut self, now: Instant) {
        self.sizes.retain(|&(_, at)| now - at <= self.kept_for);
        self.left.retain(|_, at| now - *at <= self.kept_for);
    }

    /// Whether the node `id` has exited cleanly. A restarted node has a new id.
    pub fn has_left(&self, id: NodeId) -> bool {
        self.left.contains_key(&id)
    }

    /// The sizes of the nodes that are expected back, and are larger than all that are `live`.
    pub fn awaited(&self, live: &[Capacity]) -> Vec<Capacity> {
        let sizes = self.sizes.iter().map(|&(size, _)| size);
        sizes.filter(|&size| !live.iter().any(|&node| is_as_large(node, size))).collect()
    }
}
