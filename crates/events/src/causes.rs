//! The causes that events name. Each is logged as the name of its variant.

use serde::Deserialize;

use crate::define::LogField;

/// Why the coordinator removed a node from the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum DepartureCause {
    /// The node announced a clean exit.
    CleanExit,
    /// The node's heartbeats stopped.
    HeartbeatTimeout,
    /// The node's port refuses connections, or now belongs to another node.
    PortClosed,
}

/// Why a leader gives no more work to a member that still reports to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum ExclusionCause {
    /// Many other members cannot send to the member.
    Unreachable,
    /// The member is so slow that it delays the other members.
    Straggler,
    /// The member reported an error of its own.
    MemberFailed,
}

/// The failure after which a job is tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum RetryCause {
    /// A sub-shuffle's leader crashed or stopped sending heartbeats.
    LeaderLost,
    /// The store denied access to a sub-shuffle's leader.
    AccessDenied,
    /// A sub-shuffle's leader or members gave up.
    GaveUp,
    /// The coordinator crashed while the job was running.
    CoordinatorLost,
}

/// Why an owner dropped a shard, whose input must then be read again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum ShardLossCause {
    /// Readers acted on the owner's feedback, and so left out data that the result needs.
    FeedbackFailed,
    /// Spilled data did not match its checksum.
    SpillCorrupt,
    /// The scratch disk failed or was full.
    SpillFailed,
    /// Blocks were malformed, duplicated or missing. Earlier checks should make this impossible.
    InvalidBlocks,
    /// The result could not be represented or stored.
    ResultFailed,
}

macro_rules! logged_by_name {
    ($($type:ty),*) => {$(
        impl LogField for $type {
            fn log_value(&self) -> impl tracing::Value {
                tracing::field::debug(self)
            }
        }
    )*};
}

logged_by_name!(DepartureCause, ExclusionCause, RetryCause, ShardLossCause);
