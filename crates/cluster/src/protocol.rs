//! What nodes and clients ask the coordinator. Every question may be asked twice.

use std::{sync::Arc, time::Duration};

use gridshift_runtime::{Host, NodeId, Peer, Rpc};
use gridshift_shuffle::{Assignment, Attempt, WorkerStatus};
use gridshift_storage::Location;
use gridshift_timing::TracePage;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, JobId, JobStatus, Submission};

/// Who a node is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nameplate {
    /// Its id and its port.
    pub peer: Peer,
    /// Its machine.
    pub host: String,
    /// All the cores of that machine, which other nodes may share.
    pub cores: u32,
    /// Its process there.
    pub pid: u32,
}

/// A node is alive, and this is how it stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node: Nameplate,
    pub standing: WorkerStatus,
    /// What an earlier coordinator told it to do, until this one has given it orders.
    pub inherited: Vec<(Arc<Attempt>, Assignment)>,
    pub leaving: bool,
}

/// What a node is to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Directive {
    /// The coordinator is new, and still finding out what runs.
    CarryOn,
    /// Exactly these. The attempts are those that the node has not said that it knows.
    Work(Vec<Assignment>, Vec<Arc<Attempt>>),
    ShutDown,
}

impl Rpc for Heartbeat {
    const METHOD: u8 = 10;
    /// With a respite: how much longer than usual the next heartbeat may wait.
    /// `None`, here and below: the node that was asked does not coordinate.
    type Response = Option<(Directive, Duration)>;
}

/// Waits for the coordinator's bell.
#[derive(Serialize, Deserialize)]
pub(crate) struct Listen(pub NodeId);

impl Rpc for Listen {
    const METHOD: u8 = 11;
    type Response = Option<bool>;
}

/// Does the store at this place admit the node that is asked?
#[derive(Serialize, Deserialize)]
pub(crate) struct Knock(pub Location);

impl Rpc for Knock {
    const METHOD: u8 = 12;
    /// `None` if it cannot tell.
    type Response = Option<bool>;
}

impl Knock {
    pub async fn try_here(&self, host: &dyn Host) -> Option<bool> {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        match host.store(&self.0).ok()?.head(&"zarr.json".into()).await {
            Ok(_) | Err(NotFound { .. }) => Some(true),
            Err(PermissionDenied { .. } | Unauthenticated { .. }) => Some(false),
            Err(_) => None,
        }
    }
}

/// Asks any node for its part of a job's timeline, from the event numbered `from` on.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchTrace {
    pub node: NodeId,
    pub job: JobId,
    pub from: u64,
}

impl Rpc for FetchTrace {
    const METHOD: u8 = 20;
    /// `None` if another node has the port by now.
    type Response = Option<TracePage>;
}

/// What a client wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Wish {
    /// The client names the job, so that asking twice makes one.
    Submit(JobId, Box<Submission>),
    Watch(JobId),
    Cancel(JobId),
    Status,
    ShutDown,
    /// Takes one submission back, and cancels its job unless another wants that.
    Withdraw {
        job: JobId,
        submission: JobId,
    },
}

/// What it gets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The coordinator is at it. Ask again.
    Pending,
    Accepted(JobId),
    Job(Box<JobStatus>),
    Cluster(ClusterStatus),
    Done,
    Refused(String),
    Failed(String),
    /// The coordinator is held up, for this reason. Ask again, but not for ever.
    Unavailable(String),
}

impl Rpc for Wish {
    const METHOD: u8 = 13;
    type Response = Option<Reply>;
}

impl From<crate::Error> for Reply {
    fn from(error: crate::Error) -> Self {
        if let crate::Error::Unavailable(reason) = error {
            return Self::Unavailable(reason);
        }
        let reply = if error.is_refusal() { Self::Refused } else { Self::Failed };
        reply(error.to_string())
    }
}
