//! What nodes tell the scheduler, and what it answers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_runtime::{Peer, Rpc};
use gridshift_shuffle::{Assignment, Attempt, Reuse, Task, WorkerStatus};
use gridshift_storage::StoreId;
use serde::{Deserialize, Serialize};

/// The most that the attempts in one answer to a heartbeat may take. Nodes fetch the others.
pub const MAX_INLINE_ATTEMPT_BYTES: usize = 256 << 10;
/// The most that the tasks in one heartbeat may take. Attempts that are left out start again.
const MAX_INHERITED_TASK_BYTES: usize = 4 << 20;

/// What identifies a node, and never changes while it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The node's id and address.
    pub peer: Peer,
    /// The host name of the node's machine.
    pub host: String,
    /// All the cores of that machine, which other nodes may share.
    pub cores: u32,
    /// The id of the node's process on that machine.
    pub pid: u32,
    /// Where the node serves the HTTPS API, if it does.
    pub https: Option<HttpsEndpoint>,
}

/// How a client reaches the HTTPS API.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HttpsEndpoint {
    /// `https://HOST:PORT`
    pub url: String,
    /// The SHA-256 of the certificate, in hexadecimal digits.
    pub fingerprint: String,
}

/// A node's periodic report to the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The node that reports.
    pub node: NodeInfo,
    /// What the node is running, and what it has free.
    pub status: WorkerStatus,
    /// What an earlier coordinator assigned to the node. It is sent until this one gives its own.
    pub inherited: Vec<Inherited>,
    /// Whether the node is exiting cleanly.
    pub is_leaving: bool,
    /// Whether the node wants no new work, and will leave once it has none.
    pub is_draining: bool,
    /// The stores that answer other nodes, and not this one.
    pub silent_stores: BTreeSet<StoreId>,
    /// The term of the coordinator that the node means to report to.
    pub term: u64,
}

/// An attempt that an earlier coordinator assigned to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherited {
    /// The attempt, with the index of its sub-shuffle. The job's plan gives the task of that.
    pub(crate) attempt: Attempt<u64>,
    /// The attempt's task, if it is not the job's own.
    pub(crate) wider_task: Option<Box<Task>>,
    pub(crate) assignment: Assignment,
}

impl Inherited {
    /// What a heartbeat says of the attempts that a node is `running`.
    pub fn list(running: impl Iterator<Item = (Arc<Attempt>, Assignment)>) -> Vec<Self> {
        let mut left_bytes = MAX_INHERITED_TASK_BYTES;
        let inherit = |(attempt, assignment): (Arc<Attempt>, Assignment)| {
            let mut wider_task = None;
            if let Reuse::Precompute(_) = attempt.reuse {
                left_bytes = left_bytes.checked_sub(attempt.encoded_bytes())?;
                wider_task = Some(attempt.task.clone().into());
            }
            let attempt = attempt.with_task(attempt.task.sub_shuffle.index);
            Some(Self { attempt, wider_task, assignment })
        };
        running.filter_map(inherit).collect()
    }
}

/// What the coordinator tells a node to do, in response to a [`Heartbeat`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorCommand {
    /// Change nothing. The coordinator is new, and still finding out what runs.
    Continue,
    /// Run exactly these assignments. The attempts are those that the node has not reported yet, as
    /// far as [`MAX_INLINE_ATTEMPT_BYTES`] allows.
    Run(Vec<Assignment>, Vec<Arc<Attempt>>),
    /// Leave the cluster.
    ShutDown,
}

/// The coordinator's answer to a [`Heartbeat`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    /// What the node is to do.
    pub command: CoordinatorCommand,
    /// How much longer than usual the next heartbeat may wait.
    pub extra_interval: Duration,
    /// The coordinator cannot renew its lease. A node that reaches the store should take over.
    pub is_lease_overdue: bool,
}

impl Rpc for Heartbeat {
    const METHOD: u8 = 10;
    /// `None` if the node that was called is not the coordinator.
    type Response = Option<HeartbeatResponse>;
}
