//! What crosses the network within a gang.
//!
//! ```text
//!   member ── messages: reports and their responses, as RPCs ──► leader
//!   reader ══ frames of blocks, over a link ═══════════════════► owner
//! ```

mod checkpoints;
pub(crate) mod frame;
#[cfg(test)]
mod fuzz;
pub(crate) mod link;
mod messages;
#[cfg(test)]
mod schemas;
mod shard_runs;

pub(crate) use self::checkpoints::{
    CheckpointStatus, FindCheckpoints, LastDeliveries, NewestCheckpoints, Piece, SavedShard,
};
pub(crate) use self::messages::*;
pub use self::messages::{CacheHits, Wait};
