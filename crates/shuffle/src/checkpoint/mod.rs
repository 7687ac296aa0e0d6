//! Checkpoints: what owners hold, saved in DEST, so that other nodes can go on from it.
//!
//! ```text
//!   owner ── data files, then an index ──► DEST ── indexes ──► leader: the newest of each shard
//!                                           │  └── one index ► coordinator: the same batches again
//!   new owner ◄──────── pieces ─────────────┘
//! ```
//!
//! A checkpoint is only a cache. One that is not certain to fit is ignored, and its input is read again:
//!
//! | If it is | then |
//! |---|---|
//! | half-written | it has no index |
//! | damaged, forged, or of another task or format | it does not decrypt |
//! | of other batches or exchange options | its [`Index::blocks_hash`] differs |
//! | of other versions of the inputs | its [`Index::versions`] differ |
//!
//! The seal then counts restored blocks like any others (journal 1340). Where the key has no secret,
//! their result is [not cached](Catalog::may_be_forged).

mod catalog;
#[cfg(test)]
mod fuzz;
mod index;
mod resume;
mod writes;

pub use self::resume::FoundCheckpoint;
pub(crate) use self::{
    catalog::{Catalog, backdate},
    index::{Checkpoints, Index, Layout, blocks_hash},
    writes::CheckpointWrites,
};
