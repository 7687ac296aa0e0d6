//! The messages about checkpoints.

use std::{ops::Range, time::Duration};

use gridshift_runtime::{AttemptId, Rpc};
use serde::{Deserialize, Serialize};

use crate::receipts::Receipt;

/// What a checkpoint has of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum SavedShard {
    /// The state and the blocks of each tile, in these pieces.
    Blocks(Vec<Piece>),
    /// The job that had this `generation` of DEST has staged the shard.
    Staged { generation: u32, receipt: Receipt },
}

/// A part of a checkpoint's data file that is encrypted, and read, by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// Counts the pieces of the whole checkpoint.
    pub number: u32,
    pub file: u32,
    pub range: Range<u64>,
}

/// What a leader tells its members about checkpoints, in each response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointStatus {
    /// The digest of the inputs' versions, once the leader has listed them.
    pub versions: Option<u128>,
    /// Whether a new owner should ask for checkpoints.
    pub may_exist: bool,
    /// The size of the gang, whose members share the store.
    pub members: usize,
    /// How long ago the attempt's first member began. All members save by this clock.
    pub attempt_age: Duration,
    /// Whether the gang keeps losing members, so that work which is not saved soon will be lost.
    pub is_churning: bool,
    /// The sum over all leaving members. Only those members are told.
    pub last_deliveries: Option<LastDeliveries>,
}

/// How far leaving members have got with the batches that they have in hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastDeliveries {
    pub batches_left: usize,
    /// The bytes read and sent so far, which show progress within a long batch.
    pub moved_bytes: u64,
}

/// Asks a leader for the newest checkpoint of each of some shards.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindCheckpoints {
    pub attempt: AttemptId,
    pub shards: Vec<u32>,
}

/// The response to [`FindCheckpoints`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NewestCheckpoints {
    /// The highest revision of any checkpoint of the sub-shuffle.
    pub revision: u64,
    /// For each shard that was asked for, its checkpoint's id and what that has of it.
    pub shards: Vec<Option<(u64, SavedShard)>>,
}

impl Rpc for FindCheckpoints {
    const METHOD: u8 = 40;
    /// `None` if the node does not lead that attempt.
    type Response = Option<NewestCheckpoints>;
}
