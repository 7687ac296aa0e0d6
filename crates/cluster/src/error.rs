//! The errors of nodes, clients and the operator's commands. Each says what to do about it.

use std::{io, net::SocketAddr, path::PathBuf};

use bytesize::ByteSize;
use gridshift_failure::{Failure, FailureKind, Flag, Message, message};
use gridshift_runtime::Capacity;
use gridshift_storage::Location;

use crate::{
    JobId, NodeOptions,
    protocol::versions::{PROTOCOL_VERSION, RELEASE},
    transport::MAX_USER_MESSAGE_BYTES,
};

/// An error of a node, a client or an operator's command.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A source or a destination failed, or the request was refused.
    #[error(transparent)]
    Store(#[from] gridshift_formats::Error),

    /// No node has ever started on this CLUSTER.
    #[error("there is no cluster at {0}\n  Start one with `gridshift up {0}`.")]
    NoCluster(Location),

    /// The cluster's private key exists, but this account may not read it.
    #[error(
        "the identity of the cluster at {0} is readable only by its operator\n  \
         Ask them for a token, and put it in GRIDSHIFT_TOKEN."
    )]
    NotOperator(Location),

    /// One of the cluster's own files cannot be read, written or trusted.
    #[error("cannot use {file}: {reason}")]
    ClusterFile {
        /// The file's location.
        file: Location,
        /// What is wrong with the file.
        reason: String,
    },

    /// The text given as a token is malformed. It is not quoted, in case it is another secret.
    #[error("the token is malformed\n  Copy the whole of it, or ask the operator for a new one.")]
    MalformedToken,

    /// An invalid user name.
    #[error(
        "{0:?} cannot be a user's name\n  Use up to 64 letters, digits and `._@-`, and not \"operator\"."
    )]
    UserName(String),

    /// The policy does not let this user read or write at this location.
    #[error(
        "{user} may not {action} {location}\n  \
         Ask the cluster's operator to allow it. If it has a link, give its real path: the nodes \
         follow only links in granted folders, and in those that all accounts can enter."
    )]
    Forbidden {
        /// The user who asked.
        user: String,
        /// What was forbidden: "read" or "write to".
        action: &'static str,
        /// The location, as the user gave it.
        location: Location,
    },

    /// A job may not touch the cluster's keys, tokens and records.
    #[error("{0} overlaps the cluster's own folder\n  Choose a location outside it.")]
    InCluster(Location),

    /// The nodes are too small for the job, however it is sized.
    #[error("{}", Failure::from(self))]
    NoPlanFits {
        /// The capacity of the largest node.
        node: Capacity,
        /// The smallest memory budget with which the job would fit.
        min_memory_bytes: u64,
        /// The space that the largest shard needs.
        shard_bytes: u64,
    },

    /// The job fits no node, and the scratch disks of some nodes have failed.
    #[error(transparent)]
    DisksFailed(gridshift_scheduler::DisksFailed),

    /// The memory budget is so small that threads, code and connections alone could exceed it.
    #[error(
        "a node cannot keep within {} of memory\n  Give it --memory {}MiB or more.",
        ByteSize(*.0),
        NodeOptions::MIN_MEMORY_BYTES >> 20
    )]
    TooLittleMemory(u64),

    /// The job's plan, or its result's coordinates, would exceed the coordinator's quota.
    #[error("{}", Failure::from(self))]
    PlanTooLarge {
        /// The memory that the plan or the coordinates take.
        bytes: u64,
        /// The smallest memory budget with which the coordinator could hold the job.
        min_memory_bytes: u64,
    },

    /// The coordinator has no record of the job.
    #[error("there is no job {0}\n  `gridshift status` lists the jobs.")]
    NoSuchJob(JobId),

    /// The queue is full, or the coordinator's memory for it is.
    #[error("the cluster has too many jobs waiting\n  Submit this one again later.")]
    Overloaded,

    /// An equal job has begun in DEST since an earlier coordinator took this submission.
    #[error("an equal request has overtaken this one\n  Run the same command again.")]
    Overtaken,

    /// The coordinator refused the command.
    #[error("{0}")]
    Refused(Failure),

    /// The coordinator tried the command and failed.
    #[error("{0}")]
    Failed(Failure),

    /// No coordinator answered for as long as the client would wait.
    #[error(
        "no node of the cluster at {cluster} answers: {reason}\n  \
         Its jobs are recorded, and go on when nodes are started again."
    )]
    NoCoordinator {
        /// The location of CLUSTER.
        cluster: Location,
        /// The error of the last call.
        reason: String,
    },

    /// The coordinator cannot handle the command now, for this reason, but may later.
    #[error("the cluster answers, but {0}\n  Try again, or give a longer --patience.")]
    Unavailable(String),

    /// The cluster's nodes speak another version of the protocol. The message names theirs.
    #[error(
        "the cluster runs another version of gridshift: {0}\n  \
         This is gridshift {RELEASE}, with protocol {PROTOCOL_VERSION}. Use the cluster's version, \
         or upgrade it: `gridshift down` with the old version, and then `up` with the new."
    )]
    Incompatible(String),

    /// The request is longer than a node reads from the holder of a token.
    #[error(
        "the request takes {}, and one that is made with a token may take {}\n  \
         Store a large operand and open it as a source, or ask for less at a time.",
        ByteSize(*.0),
        ByteSize(MAX_USER_MESSAGE_BYTES as u64)
    )]
    RequestTooLarge(u64),

    /// No node answers, and the holder of a token cannot write in the cluster's folder.
    #[error(
        "job {job} is not known to be cancelled, since no node answers: {reason}\n  \
         It may go on when nodes are started. Cancel it then, or ask the operator, who needs no nodes."
    )]
    CancelNeedsNodes {
        /// The job that was to be cancelled.
        job: JobId,
        /// The error of the last call.
        reason: String,
    },

    /// No node answers, and the client has recorded a cancel but could not fence DEST.
    #[error(
        "the cancel of job {job} is recorded, but its DEST could not be closed: {reason}\n  \
         The next coordinator will end the job. Until then, work that has begun may still commit."
    )]
    CancelUnconfirmed {
        /// The job whose cancel is recorded.
        job: JobId,
        /// Why DEST could not be fenced.
        reason: String,
    },

    /// The coordinator's response is of the wrong kind for the request.
    #[error(
        "the coordinator sent an unexpected response\n  Use the cluster's version of gridshift."
    )]
    UnexpectedResponse,

    /// The node's port cannot be opened.
    #[error("cannot listen on {address}: {cause}\n  Choose another address with {option}.")]
    Listen {
        /// The address that was asked for.
        address: SocketAddr,
        /// The option that names the address.
        option: &'static str,
        /// The operating system's error.
        cause: io::Error,
    },

    /// The node cannot make and lock its scratch folder.
    #[error("cannot keep spill under {}: {cause}\n  Name a local disk with --scratch.", dir.display())]
    Scratch {
        /// The folder that was asked for.
        dir: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
}

impl From<gridshift_storage::Error> for Error {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}

impl From<gridshift_grid::InvalidRequest> for Error {
    fn from(error: gridshift_grid::InvalidRequest) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}

impl Error {
    /// Whether the command was refused, with nothing written. The exit status is then 2.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Store(error) => error.is_refusal(),
            Self::NoCluster(_)
            | Self::NotOperator(_)
            | Self::MalformedToken
            | Self::UserName(_)
            | Self::Forbidden { .. }
            | Self::InCluster(_)
            | Self::NoPlanFits { .. }
            | Self::DisksFailed(_)
            | Self::TooLittleMemory(_)
            | Self::PlanTooLarge { .. }
            | Self::NoSuchJob(_)
            | Self::Overloaded
            | Self::Incompatible(_)
            | Self::RequestTooLarge(_)
            | Self::Refused(_) => true,
            Self::ClusterFile { .. }
            | Self::Failed(_)
            | Self::NoCoordinator { .. }
            | Self::Unavailable(_)
            | Self::CancelNeedsNodes { .. }
            | Self::CancelUnconfirmed { .. }
            | Self::Overtaken
            | Self::UnexpectedResponse
            | Self::Listen { .. }
            | Self::Scratch { .. } => false,
        }
    }

    /// A refusal that has no variant of its own.
    pub(crate) fn refused(kind: FailureKind, message: impl Into<Message>) -> Self {
        Self::Refused(Failure::new(kind, message))
    }

    /// A failure that has no variant of its own.
    pub(crate) fn failed(kind: FailureKind, message: impl Into<Message>) -> Self {
        Self::Failed(Failure::new(kind, message))
    }

    pub(crate) fn cluster_file(cluster: &Location, name: &str, reason: &dyn ToString) -> Self {
        Self::ClusterFile { file: cluster.join(name), reason: reason.to_string() }
    }
}

impl From<&Error> for Failure {
    fn from(error: &Error) -> Self {
        let plain = |kind| Self::new(kind, error.to_string());
        match error {
            Error::Store(error) => error.into(),
            Error::Refused(failure) | Error::Failed(failure) => failure.clone(),
            Error::NoPlanFits { node, min_memory_bytes, shard_bytes } => {
                no_plan_fits(*node, *min_memory_bytes, *shard_bytes)
            }
            Error::PlanTooLarge { bytes, min_memory_bytes } => {
                let text = format!(
                    "this job's plan and coordinates take {}, which the coordinator cannot spare\n  \
                     Give the nodes --memory {}MiB, select less, or ask for longer ",
                    ByteSize(*bytes),
                    min_memory_bytes.div_ceil(1 << 20)
                );
                needs_memory(*min_memory_bytes, message![text, Flag::Chunks, "."])
            }
            Error::TooLittleMemory(_) => {
                needs_memory(NodeOptions::MIN_MEMORY_BYTES, error.to_string().into())
            }
            Error::DisksFailed(_) => plain(FailureKind::InsufficientResources),
            Error::NoCluster(cluster) | Error::NoCoordinator { cluster, .. } => {
                plain(FailureKind::ClusterUnavailable).about(cluster)
            }
            Error::Unavailable(_) | Error::CancelNeedsNodes { .. } => {
                plain(FailureKind::ClusterUnavailable)
            }
            Error::NotOperator(location)
            | Error::Forbidden { location, .. }
            | Error::InCluster(location) => plain(FailureKind::AccessDenied).about(location),
            Error::MalformedToken => plain(FailureKind::AccessDenied),
            Error::ClusterFile { file, .. } => plain(FailureKind::StoreFailed).about(file),
            Error::CancelUnconfirmed { .. } => plain(FailureKind::StoreFailed),
            Error::NoSuchJob(job) => {
                Self { name: Some(job.to_string()), ..plain(FailureKind::UnknownName) }
            }
            Error::UserName(_) | Error::RequestTooLarge(_) => plain(FailureKind::InvalidRequest),
            Error::Overloaded => plain(FailureKind::Overloaded),
            Error::Overtaken => plain(FailureKind::DestConflict),
            Error::Incompatible(_) | Error::UnexpectedResponse => plain(FailureKind::Incompatible),
            Error::Listen { .. } | Error::Scratch { .. } => plain(FailureKind::Other),
        }
    }
}

fn no_plan_fits(node: Capacity, min_memory_bytes: u64, shard_bytes: u64) -> Failure {
    let min_memory_bytes = min_memory_bytes.max(NodeOptions::MIN_MEMORY_BYTES);
    let problem = format!(
        "no plan fits nodes with {} of memory and {} of scratch\n  \
         Give them --memory {}MiB, or ask for smaller tiles with ",
        ByteSize(node.memory_bytes),
        ByteSize(node.scratch_bytes),
        min_memory_bytes >> 20,
    );
    let reason = format!(
        ". Holding one tile takes up to {}, in scratch if --scratch-budget allows and else in memory. \
         With another type, or another codec than zstd or the default, a rechunk may also need twice \
         the tile in memory.",
        ByteSize(shard_bytes),
    );
    needs_memory(min_memory_bytes, message![problem, Flag::Chunks, reason])
}

fn needs_memory(min_memory_bytes: u64, message: Message) -> Failure {
    Failure {
        min_memory_bytes: Some(min_memory_bytes),
        ..Failure::new(FailureKind::InsufficientResources, message)
    }
}
