//! What members and their leader tell each other.
//!
//! A member reports, and the answer is its orders. Reports say how things stand, not what
//! happened, so any of them may be lost and any leader may be new.

use std::{collections::BTreeSet, fmt, sync::Arc};

use gridshift_reduce::BatchSet;
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use serde::{Deserialize, Serialize};

use crate::{AttemptId, NodeId, Peer, Question, Space, receipts::Receipt, speed::Speed};

/// Where an owner has set room aside for shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Backing {
    Scratch,
    Memory,
}

/// Shards given to one owner at one time. A block is good only for the tenure that it names, so
/// nothing meant for an earlier owner, or sieved by its cut-offs, reaches a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub number: u64,
    pub owner: Peer,
    pub backing: Backing,
    pub sieve: bool,
    pub shards: Vec<u32>,
}

/// Who owns what. A new edition also asks every owner for an [`Audit`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Routes {
    pub edition: u64,
    pub tenures: Vec<Tenure>,
}

/// What an owner holds, and what it still lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Audit {
    pub holds: Vec<Tenure>,
    pub lacks: Vec<Lack>,
    /// Shards whose cut-offs proved too high.
    pub missed: Vec<u32>,
}

/// These shards lack these batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lack {
    pub shards: Vec<u32>,
    pub batches: BatchSet,
}

/// Read this batch, and send these shards their blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Read {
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
pub(crate) struct Trouble {
    pub message: String,
    /// Another node may fare better.
    pub local: bool,
}

impl From<gridshift_formats::Error> for Trouble {
    fn from(error: gridshift_formats::Error) -> Self {
        Self { message: error.to_string(), local: error.is_transient() || error.is_denial() }
    }
}

impl From<gridshift_storage::Error> for Trouble {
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
    pub edition: u64,
    /// For that edition, until the leader has heard it.
    pub audit: Option<Audit>,
    /// It has lost shards since its last audit.
    pub needs_audit: bool,
    /// Until the leader has heard them.
    pub receipts: Vec<Receipt>,
    /// `None` while it waits for its rations.
    pub space: Option<Space>,
    pub threads: u32,
    /// As the last leader found it.
    pub speed: Speed,
    pub reading: BTreeSet<u32>,
    pub wants_reads: u32,
    /// Owners that its frames did not reach, until the leader has heard.
    pub cannot_reach: BTreeSet<NodeId>,
    pub trouble: Option<Trouble>,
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
pub(crate) struct Orders {
    /// If it does not have the newest.
    pub routes: Option<Arc<Routes>>,
    pub reads: Vec<Read>,
    pub outlook: Outlook,
    /// The member's, once the attempt has shown it.
    pub speed: Option<Speed>,
    /// The leader's term. If that is news, the report was ignored, and the member must start over
    /// by telling all that it holds and has staged.
    pub term: u64,
}

/// What an attempt will yet need of a member's node. Later attempts give way to that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outlook {
    /// More batches will follow.
    Reads,
    /// None are left for it, but shards are still to be staged.
    Finishing,
    #[default]
    Nothing,
}

impl Question for Report {
    const TOPIC: u8 = 1;
    /// `None`: the node does not lead that attempt, or not yet with this member in its gang.
    type Answer = Option<Orders>;
}

/// Waits for the leader's bell.
#[derive(Serialize, Deserialize)]
pub(crate) struct Listen {
    pub attempt: AttemptId,
    pub node: NodeId,
}

impl Question for Listen {
    const TOPIC: u8 = 2;
    type Answer = Option<bool>;
}

/// Tells a leader that a member is about to exit cleanly, so that the inputs it was reading are
/// not suspected of having killed it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Leaving {
    pub attempt: AttemptId,
    pub node: NodeId,
}

impl Question for Leaving {
    const TOPIC: u8 = 3;
    type Answer = ();
}
