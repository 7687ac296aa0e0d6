//! The control messages between members and their leader.
//!
//! A member sends a [`Report`], and the [`ReportResponse`] says what to do next. Reports are
//! level-triggered: they carry state, not events. So any of them may be lost, and any leader may be new.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::AddAssign,
    sync::Arc,
    time::Duration,
};

use gridshift_failure::Failure;
use gridshift_reduce::SparseBitSet;
use gridshift_runtime::{AttemptId, NodeId, Peer, ReadState, Rpc};
use gridshift_storage::{Costs, Version};
use gridshift_timing::Breakdown;
use serde::{Deserialize, Serialize};

use super::checkpoints::CheckpointStatus;
use crate::{ShardSpace, health::RelativeThroughput, receipts::Receipt};

/// Where an owner reserves the space for its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Backing {
    Scratch,
    Memory,
}

/// Shards that were assigned to one owner at one time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ownership {
    /// A fencing token. A block is accepted only under the number that it names, so nothing that
    /// was meant for an earlier owner, or filtered by its feedback, reaches a later one.
    pub number: u64,
    pub owner: Peer,
    pub backing: Backing,
    pub uses_feedback: bool,
    #[serde(with = "super::shard_runs")]
    pub shards: Vec<u32>,
}

/// Which member owns which shards.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RoutingTable {
    /// Counts up from 1 within a leader's term.
    pub version: u64,
    pub ownerships: Vec<Ownership>,
    /// The shards that are in no ownership and not staged: those that have lost their owner, or wait
    /// for a later pass.
    #[serde(with = "super::shard_runs")]
    pub waiting: Vec<u32>,
}

/// What an owner holds, and what it still lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// The shards that the owner holds and has not staged.
    pub holds: Vec<Ownership>,
    pub missing: Vec<MissingBatches>,
    /// Shards that were dropped because their feedback failed.
    pub feedback_failed: Vec<u32>,
}

/// A set of the numbers of an attempt's batches.
pub(crate) type BatchSet = SparseBitSet;

/// A group of shards that all lack the same batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MissingBatches {
    #[serde(with = "super::shard_runs")]
    pub shards: Vec<u32>,
    pub batches: BatchSet,
    /// For each of those batches that was cut, the rounds at which the shards' tiles need a reading to begin.
    pub first_rounds: BTreeMap<u32, BTreeSet<u32>>,
}

/// Tells a reader to read one batch, and to send its blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReadRequest {
    pub batch: u32,
    /// The round to begin with. A reader that left has delivered those before it.
    pub first_round: u32,
    /// The later rounds at which other tiles need a reading to begin. The reader cuts the batch at each,
    /// so that one read serves all tiles.
    pub cuts: BTreeSet<u32>,
    /// The ownerships that need no blocks of the batch. Any others get theirs, also those that are
    /// made after this request.
    pub complete: BTreeSet<u64>,
    /// Whether to read only the part of the batch that the others need. It is set once something
    /// has been lost, so that until then a job reads just what its plan says (journal 017).
    pub repair: bool,
    /// Whether the batch may have crashed a node, so that it is decoded in a child process.
    pub is_suspect: bool,
}

/// Why a member cannot go on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberError {
    pub failure: Failure,
    /// Whether the cause may lie with this node, so that another could succeed. If not, the job
    /// fails.
    pub local: bool,
}

impl From<gridshift_formats::Error> for MemberError {
    fn from(error: gridshift_formats::Error) -> Self {
        Self { failure: (&error).into(), local: error.is_transient() || error.is_denial() }
    }
}

impl From<gridshift_storage::Error> for MemberError {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}

/// A resource that an attempt is waiting for. If there are several, users are shown the first in
/// this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// Shards wait for an owner with enough free space.
    Scratch,
    /// An owner is writing spill.
    Disk,
    /// A member waits for memory.
    Memory,
    /// Jobs of higher priority have the cores or the store.
    OtherJobs,
    /// Frames wait for their owner's credit: backpressure.
    Network,
    /// Inputs are being fetched, or results stored.
    Store,
    /// A user's function is running.
    Function,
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
            Self::Function => "the function",
        })
    }
}

/// A member's state, which it sends to its leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub(crate) struct Report {
    pub attempt: AttemptId,
    pub node: NodeId,
    /// A random number that tells this member from an earlier one on the same node.
    pub member: u64,
    /// Counts the member's reports, so that one that was overtaken can be ignored.
    pub sequence: u64,
    /// The leader's term, as far as the member knows.
    pub term: u64,
    /// The version of the routing table that the member follows; 0 if it has none from this leader.
    pub routes_version: u64,
    /// The round of the member's last inventory; 0 if this leader has not asked it for one.
    pub inventory_round: u64,
    /// That inventory, until the leader has acknowledged it.
    pub inventory: Option<Inventory>,
    /// The batches that earlier leaders gave the member, until this leader has acknowledged them.
    pub read_before: BatchSet,
    /// Whether the member has lost shards since its last inventory.
    pub needs_inventory: bool,
    /// The receipts that this leader has not acknowledged.
    pub receipts: Vec<Receipt>,
    /// The member's free space for shards. `None` while it waits for its minimum reservation.
    pub space: Option<ShardSpace>,
    pub threads: u32,
    /// How many attempts share those threads.
    pub attempts: u32,
    /// The node's relative throughput, as a leader last estimated it.
    pub throughput: RelativeThroughput,
    /// The batches that the member was assigned, and has not finished reading.
    pub reading: BTreeSet<u32>,
    /// The other batches of which the member has blocks to deliver under its routing table.
    pub delivering: BTreeSet<u32>,
    /// Whether the member still keeps the blocks of every batch that it has read.
    pub keeps_all: bool,
    /// How many assigned batches the member would like to have in `reading`.
    pub wants_reads: u32,
    /// The owners that the member's frames did not reach, until the leader has acknowledged that.
    pub cannot_reach: BTreeSet<NodeId>,
    pub error: Option<MemberError>,
    /// Why space may never come free, if the node's scratch disk is quarantined or its memory is stuck.
    pub space_fault: Option<String>,
    pub waiting_for: Option<Wait>,
    /// Whether a job of higher priority is using the node's cores, or the same store.
    pub is_behind_another_job: bool,
    pub store_use: StoreUse,
    /// Whether the member is handing over its shards, and takes no more work.
    pub is_leaving: bool,
    /// Whether the member has begun to save a checkpoint.
    pub has_checkpoint: bool,
    /// How long ago the attempt's first member began, as far as this one knows.
    pub attempt_age: Duration,
    /// The elements that have arrived for the shards that the member holds.
    pub held_elements: u64,
    /// For how long the member has had work of this attempt in hand, or frames on their way to its
    /// median owner, if that is longer.
    pub busy: Duration,
    /// The part of `busy` in which the member worked on its shards.
    pub owning: Duration,
    /// The owner that the member's frames have waited for longest, and how much longer than for the median
    /// one, under its routing table.
    pub slowest_owner: Option<(NodeId, Duration)>,
    pub costs: Costs,
    pub cache_hits: CacheHits,
    /// What the member's cores have done, or waited for, so far.
    pub core_s: Breakdown,
}

/// How a member is getting on with the input's store.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoreUse {
    /// Whether the member's batches are being fetched or wait for their turn, as opposed to hanging.
    pub is_fetching: bool,
    /// Whether the member has lately spent most of its time waiting for the store, if it can tell.
    pub mostly_waits: Option<bool>,
    /// Whether the node takes the attempt to be store-bound, from this gang's waits or another's.
    pub is_store_bound: bool,
    /// How many of the member's reads have arrived. One that is under way counts in part.
    pub reads: f64,
    /// For how long reads have been arriving since the member last decoded any.
    pub read_time: Duration,
}

/// A leader's response to a [`Report`]: what the member is to do next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReportResponse {
    /// The newest routing table, unless the member has it. Its owners have all adopted their shards.
    pub routes: Option<Arc<RoutingTable>>,
    pub reads: Vec<ReadRequest>,
    /// Asks the member to own just these shards, and then to send an [`Inventory`]. The table's version
    /// is the number of the inventory round.
    pub owned: Option<RoutingTable>,
    pub read_state: ReadState,
    /// What most of the members that can tell have reported.
    pub mostly_waits_for_store: Option<bool>,
    /// A new estimate of the member's throughput, once the attempt has shown enough for one.
    pub throughput: Option<RelativeThroughput>,
    pub checkpoints: CheckpointStatus,
    /// The leader's term. If the report named another, it was ignored, and the member must start
    /// over by reporting all that it holds and has staged.
    pub term: u64,
}

impl Rpc for Report {
    const METHOD: u8 = 1;
    /// `None` if the node does not lead that attempt, or does not yet have this member in its gang.
    type Response = Option<ReportResponse>;
}

/// A member's long poll, which the leader completes when it wants a report at once.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollLeader {
    pub attempt: AttemptId,
    pub node: NodeId,
}

impl Rpc for PollLeader {
    const METHOD: u8 = 2;
    type Response = Option<bool>;
}

/// Asks a leader for the versions of some inputs, as it listed them when its term began.
#[derive(Serialize, Deserialize)]
pub(crate) struct LookUpVersions {
    pub attempt: AttemptId,
    /// The inputs' numbers in the sub-shuffle.
    pub inputs: Vec<u32>,
}

impl Rpc for LookUpVersions {
    const METHOD: u8 = 7;
    /// `None` if the node does not lead that attempt.
    type Response = Option<Vec<Version>>;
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

/// The input that came from the local cache, and not from the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheHits {
    /// How many input chunks came from local caches.
    pub chunks: u64,
    /// The size of the chunks, as stored.
    pub bytes: u64,
    /// The size as stored of the chunks that were looked for in vain.
    pub missed_bytes: u64,
}

impl AddAssign for CacheHits {
    fn add_assign(&mut self, other: Self) {
        self.chunks += other.chunks;
        self.bytes += other.bytes;
        self.missed_bytes += other.missed_bytes;
    }
}
