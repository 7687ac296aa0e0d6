//! The calls that nodes and clients make to the coordinator. Each is idempotent, so it may be sent
//! twice.

mod attempt_pages;
#[cfg(test)]
mod fuzz;
mod parsed_size;
#[cfg(test)]
mod schemas;
pub(crate) mod versions;

use bytes::Bytes;
use gridshift_failure::Failure;
use gridshift_reuse::Declaration;
use gridshift_runtime::{NodeId, Rpc};
use gridshift_scheduler::{Forecast, ForecastRequest};
use gridshift_storage::{DeclarationId, Deletion, Location, Reader, ResultVersion, StoreId};
use gridshift_timing::TracePage;
use serde::{Deserialize, Serialize};

pub(crate) use self::{attempt_pages::FetchAttempt, parsed_size::parsed_json_bytes};
use crate::{
    ClusterStatus, Error, JobId, JobStatus, Precomputed, Submission, election::StoreAccess,
};

/// A long poll, which returns when this node should send a heartbeat at once.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollCoordinator(pub NodeId);

impl Rpc for PollCoordinator {
    const METHOD: u8 = 11;
    /// False if the poll has timed out. `None` if the node that was called is not the coordinator.
    type Response = Option<bool>;
}

/// Asks a node whether it can use all these stores.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckStoreAccess(pub Vec<StoreAccess>);

impl Rpc for CheckStoreAccess {
    const METHOD: u8 = 12;
    type Response = bool;
}

/// Tells a node that others have just had answers to `probes`, which all go to one `store`. The node
/// reports that store as silent until it has answers too.
#[derive(Serialize, Deserialize)]
pub(crate) struct WatchStore {
    pub store: StoreId,
    pub probes: Vec<StoreAccess>,
}

impl Rpc for WatchStore {
    const METHOD: u8 = 42;
    type Response = ();
}

/// Tells this node to save its work and leave.
#[derive(Serialize, Deserialize)]
pub(crate) struct HandOver(pub NodeId);

impl Rpc for HandOver {
    const METHOD: u8 = 41;
    type Response = ();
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

/// What a client asks of the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ClientRequest {
    /// Starts a job. The client chooses its id, which serves as the idempotency key. The job is
    /// refused if it reads in one of the locations, which the client means to replace.
    Submit(JobId, Box<Submission>, Option<Account>, Vec<Location>),
    /// Returns a job's status, when the job ends or after a short wait.
    Watch(JobId),
    /// Ends a job, and returns its final status.
    Cancel(JobId),
    /// Returns the nodes and the jobs.
    Status,
    /// Tells every node to leave.
    ShutDown,
    /// Takes one submission back, and cancels its job unless another submission wants the job.
    Withdraw { job: JobId, submission: JobId },
    /// Changes or lists the declarations of precomputed statistics.
    Precompute(PrecomputeRequest),
    /// Changes the result at a location. The id is the idempotency key.
    Change(JobId, Location, ResultChange),
    /// Tells one node to hand over its work and leave. It is `Done` once the node has gone.
    Drain(NodeId),
    /// Returns how long a request would take.
    Forecast(ForecastRequest),
    /// Stores one chunk of a large operand, for the submission that will have this id.
    Attach(JobId, Bytes),
    /// Removes the attachments of a submission that has been refused, or has joined another job.
    Detach(JobId),
}

/// The account in which a token's holder works.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The user id that is to be let into DEST. Nothing proves it.
    pub uid: u32,
    /// The [passes](gridshift_storage::Destination::pass) of some results that the account can read,
    /// and the ids of its groups, which stand in for the pass of a DEST that did not exist yet.
    pub passes: Vec<u64>,
}

/// What a user can do to a result of theirs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ResultChange {
    /// Changes nothing, and returns the result's newest version.
    Identify,
    /// Deletes the result.
    Delete {
        /// A call that is late, or is repeated to the next coordinator, removes no later version.
        version: Option<ResultVersion>,
        /// Whether the nodes take it off the groups above it, since the client cannot.
        unlists: bool,
    },
    /// Replaces the accounts that may read the result with this version. The last field is the
    /// account of a token's holder, as in a submission.
    Share(Option<ResultVersion>, Vec<Reader>, Option<u32>),
    /// Gives the result with this claim another name in its folder, as an overwrite does.
    Rename {
        claim: u64,
        to: String,
        /// Whether the result that has that name gets this one's.
        exchanges: bool,
    },
}

/// A request about precomputed statistics. All but `Find` are for the operator only.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PrecomputeRequest {
    /// Declares variables of one archive.
    Declare(Vec<Declaration>),
    /// Drops these declarations, and deletes their statistics.
    Drop(Vec<DeclarationId>),
    /// Returns all declarations.
    List,
    /// Returns the declarations of a source that the caller may read.
    Find(Location),
}

/// The coordinator's response to a [`ClientRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ClientResponse {
    /// The coordinator is still working on the request. Ask again.
    Pending,
    /// The submission is recorded, and this job carries it out.
    Accepted(JobId),
    Job(Box<JobStatus>),
    Cluster(ClusterStatus),
    Done,
    /// The request is invalid or not allowed, and nothing was written.
    Refused(Failure),
    /// The request was tried, and failed.
    Failed(Failure),
    /// The coordinator is held up, for this reason. Ask again, but not for ever.
    Unavailable(String),
    /// Declarations and their statistics. If the declarations are those of one source, also the
    /// location by which the caller's job would read it.
    Precomputed(Option<Location>, Vec<Precomputed>),
    Deleted(Deletion),
    /// A result's newest version, if there is a result.
    Identified(Option<ResultVersion>),
    Forecast(Box<Forecast>),
    /// The submission can no longer run under its id. Send it again under a new one.
    Overtaken,
    /// Whether the result could be renamed in the way that was asked for.
    Renamed(bool),
}

impl Rpc for ClientRequest {
    const METHOD: u8 = 13;
    /// `None` if the node that was called is not the coordinator.
    type Response = Option<ClientResponse>;
}

/// Asks any node to pass a request on to the coordinator, with the caller's own token (journal 746).
#[derive(Serialize, Deserialize)]
pub(crate) struct Relay(pub ClientRequest);

impl Rpc for Relay {
    const METHOD: u8 = 15;
    /// `None` if the node has had no answer from a coordinator either.
    type Response = Option<ClientResponse>;
}

impl From<Error> for ClientResponse {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(reason) => Self::Unavailable(reason),
            Error::Overtaken => Self::Overtaken,
            error if error.is_refusal() => Self::Refused((&error).into()),
            error => Self::Failed((&error).into()),
        }
    }
}
