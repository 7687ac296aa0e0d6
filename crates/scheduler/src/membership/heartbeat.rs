//! The adaptive heartbeat interval (journal 020).
//!
//! Each heartbeat costs the coordinator a call, and after a coordinator's crash each node polls
//! CLUSTER at the same rate. So in a large cluster nodes report less often, and idle nodes least.
//! That delays little: a long poll wakes a node as soon as it has work, and a leader watches its
//! own gang.

use std::time::Duration;

use gridshift_tuning::Timeouts;
use tokio::time::Instant;

/// In a larger cluster than this, idle nodes' heartbeat interval grows with its size (journal 020).
const IDLE_HEARTBEAT_NODES: usize = 125;
/// In a larger cluster than this, busy nodes' heartbeat interval grows with its size (journal 020).
const BUSY_HEARTBEAT_NODES: usize = 500;
/// Heartbeat intervals grow no further beyond this many nodes (journal 020).
const MAX_HEARTBEAT_SCALING_NODES: usize = 1000;

/// How much longer than usual a node may wait between heartbeats, in a cluster of so many `nodes`.
pub(super) fn extra_interval(timeouts: Timeouts, nodes: usize, is_busy: bool) -> Duration {
    let threshold = if is_busy { BUSY_HEARTBEAT_NODES } else { IDLE_HEARTBEAT_NODES };
    let slowdown = nodes.min(MAX_HEARTBEAT_SCALING_NODES) as f64 / threshold as f64;
    timeouts.heartbeat_interval().mul_f64((slowdown - 1.0).max(0.0))
}

/// Measures how long a node has been silent. It starts in the future if the node's heartbeat
/// interval was extended.
#[derive(Clone, Copy)]
pub(super) struct SilenceTimer {
    start: Instant,
}

impl SilenceTimer {
    pub fn starting_at(start: Instant) -> Self {
        Self { start }
    }

    pub fn elapsed(self, now: Instant) -> Duration {
        now.saturating_duration_since(self.start)
    }

    /// Makes the timer start no later than `latest`. Returns whether that is earlier than before.
    pub fn start_by(&mut self, latest: Instant) -> bool {
        let is_earlier = latest < self.start;
        self.start = self.start.min(latest);
        is_earlier
    }

    /// Subtracts up to `time` from the elapsed time.
    pub fn discount(&mut self, now: Instant, time: Duration) {
        self.start += time.min(self.elapsed(now));
    }
}
