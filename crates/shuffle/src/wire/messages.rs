//! What members and their leader tell each other.
//!
//! A member reports, and the answer is its orders. Reports say how things stand, not what
//! happened, so any of them may be lost and any leader may be new.

use std::{collections::BTreeSet, fmt, sync::Arc};

use gridshift_reduce::BatchSet;
use gridshift_runtime::{AttemptId, NodeId, Peer, Rpc};
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use serde::{Deserialize, Serialize};

use crate::{ShardSpace, health::RelativeThroughput, receipts::Receipt};

/// Where an owner has set room aside for shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Backing {
    Scratch,
    Memory,
}

/// Shards given to one owner at one time. A block is good only for the ownership that it names, so
/// nothing meant for an earlier owner, or sieved by its cut-offs, reaches a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ownership {
    pub number: u64,
    pub owner: Peer,
    pub backing: Backing,
    pub sieve: bool,
    pub shards: Vec<u32>,
}

/// Who owns what. A new edition also asks every owner for an [`Inventory`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RoutingTable {
    pub routes_version: u64,
    pub ownerships: Vec<Ownership>,
}

/// What an owner holds, and what it still lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub holds: Vec<Ownership>,
    pub missing: Vec<MissingBatches>,
    /// Shards whose cut-offs proved too high.
    pub missed: Vec<u32>,
}

/// These shards lack these batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MissingBatches {
    pub shards: Vec<u32>,
    pub batches: BatchSet,
}

/// Read this batch, and send these shards their blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReadRequest {
    pub batch: u32,
    /// `None`: every shard that has an owner.
    pub shards: Option<BTreeSet<u32>>,
    /// Something was lost, so read no more of the batch than those shards need. Until then a job
    /// reads just what its plan says.
    pub repair: bool,
    /// Nodes keep dying under this job, so the reader must write a crash marker first.
    pub needs_crash_marker: bool,
}

/// Why a member cannot go on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberError {
    pub message: String,
    /// Another node may fare better.
    pub local: bool,
}

impl From<gridshift_formats::Error> for MemberError {
    fn from(error: gridshift_formats::Error) -> Self {
        Self { message: error.to_string(), local: error.is_transient() || error.is_denial() }
    }
}

impl From<gridshift_storage::Error> for MemberError {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}

/// What holds reading back, most telling first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// Shards wait for an owner with room.
    Scratch,
    /// An owner is writing spill.
    Disk,
    /// A member waits for memory.
    Memory,
    /// Jobs that are ahead in line have the cores.
    OtherJobs,
    /// Frames wait for credit.
    Network,
    /// Inputs are being fetched, or results stored.
    Store,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Scratch => "scratch space",
            Self::Disk => "a scratch disk",
            Self::Memory => "memory",
            Self::OtherJobs => "jobs that go first",
            Self::Network => "the network",
            Self::Store => "the store",
        })
    }
}

/// How things stand at one member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub attempt: AttemptId,
    pub node: NodeId,
    /// Tells this member from an earlier one on the same node.
    pub member: u64,
    pub sequence: u64,
    /// The term of the leader that it believes it is talking to.
    pub term: u64,
    /// The edition of the routes that it follows; 0 if it has none from this leader.
    pub routes_version: u64,
    /// For that edition, until the leader has heard it.
    pub inventory: Option<Inventory>,
    /// It has lost shards since its last inventory.
    pub needs_inventory: bool,
    /// Until the leader has heard them.
    pub receipts: Vec<Receipt>,
    /// `None` while it waits for its minimum reservation.
    pub space: Option<ShardSpace>,
    pub threads: u32,
    /// As the last leader found it.
    pub speed: RelativeThroughput,
    pub reading: BTreeSet<u32>,
    pub wants_reads: u32,
    /// Owners that its frames did not reach, until the leader has heard.
    pub cannot_reach: BTreeSet<NodeId>,
    pub error: Option<MemberError>,
    pub scratch_fault: Option<String>,
    pub waiting_for: Option<Wait>,
    /// In the shards that it holds.
    pub held_elements: u64,
    /// Owners without which its node would read several times as fast.
    pub held_up_by: BTreeSet<NodeId>,
    pub costs: Costs,
    /// What its cores have done, or waited for, so far.
    pub core_s: Breakdown,
}

/// What a member is to do next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReportResponse {
    /// If it does not have the newest.
    pub routes: Option<Arc<RoutingTable>>,
    pub reads: Vec<ReadRequest>,
    pub read_state: ReadState,
    /// The member's, once the attempt has shown it.
    pub speed: Option<RelativeThroughput>,
    /// The leader's term. If that is news, the report was ignored, and the member must start over
    /// by telling all that it holds and has staged.
    pub term: u64,
}

/// What an attempt will yet need of a member's node. Later attempts give way to that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadState {
    /// More batches will follow.
    Reads,
    /// None are left for it, but shards are still to be staged.
    Finishing,
    #[default]
    Nothing,
}

impl Rpc for Report {
    const METHOD: u8 = 1;
    /// `None`: the node does not lead that attempt, or not yet with this member in its gang.
    type Response = Option<ReportResponse>;
}

/// Waits for the leader's bell.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollLeader {
    pub attempt: AttemptId,
    pub node: NodeId,
}

impl Rpc for PollLeader {
    const METHOD: u8 = 2;
    type Response = Option<bool>;
}

/// Tells a leader that a member is about to exit cleanly, so that the inputs it was reading are
/// not suspected of having killed it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Leaving {
    pub attempt: AttemptId,
    pub node: NodeId,
}

impl Rpc for Leaving {
    const METHOD: u8 = 3;
    type Response = ();
}
