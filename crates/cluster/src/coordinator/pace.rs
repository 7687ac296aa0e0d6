//! How often nodes report.
//!
//! Every heartbeat costs the coordinator a call, and after its death a look at the store. So in a
//! large cluster nodes report less often, and idle ones least. Little is lost by that: the bell
//! fetches a node at once, a leader watches its own gang, and leaders keep their quick pace.
//!
//! The extra time that a node is allowed between two heartbeats is its *respite*.

use std::time::Duration;

use gridshift_tuning::Timeouts;
use tokio::time::Instant;

/// In a cluster of up to this many nodes, idle ones report four times in a silence; and likewise
/// busy ones.
const BRISK_IDLE: f64 = 125.0;
const BRISK_BUSY: f64 = 500.0;
/// Paces grow no longer beyond this many nodes.
const MOST_NODES: usize = 1000;

/// This many nodes get no respite, so that even an idle cluster soon replaces a lost coordinator.
pub(super) const SENTRIES: usize = 4;

/// How much longer than usual a node may wait with its next heartbeat, among so many `nodes`.
pub(super) fn respite(timeouts: Timeouts, nodes: usize, is_busy: bool) -> Duration {
    let brisk = if is_busy { BRISK_BUSY } else { BRISK_IDLE };
    timeouts.heartbeat_interval().mul_f64((nodes.min(MOST_NODES) as f64 / brisk - 1.0).max(0.0))
}

/// When a node's silence begins to count.
#[derive(Clone, Copy)]
pub(super) struct Pulse {
    from: Instant,
    /// A neighbour was lost while it rested, perhaps with their whole machine.
    pub is_doubted: bool,
}

impl Pulse {
    pub fn after(now: Instant, respite: Duration) -> Self {
        Self { from: now + respite, is_doubted: false }
    }

    pub fn silent_for(self, now: Instant) -> Duration {
        now.saturating_duration_since(self.from)
    }

    /// Ends its respite by `then`, and says whether that is earlier.
    pub fn hasten(&mut self, then: Instant) -> bool {
        let is_earlier = then < self.from;
        self.from = self.from.min(then);
        is_earlier
    }

    /// Forgives so `much` of its silence.
    pub fn forgive(&mut self, now: Instant, much: Duration) {
        self.from += much.min(self.silent_for(now));
    }
}
