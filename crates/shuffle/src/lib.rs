//! One sub-shuffle on its gang of nodes: a peer-to-peer, disk-backed shuffle.
//!
//! ```text
//!                               leader ── seal ► manifest ► publish
//!                 batches ┌───────┴───────┐ shards
//!                         ▼               ▼            ▲ receipts
//!   reserve ► read ► blocks ═══ frames ═══► check ► buffer, spill ► finish ► stage
//!      ▲      reader               │            owner
//!      └── credits, feedback ──────┘
//! ```
//!
//! Every node of a gang is a *member*: both a reader (Spark's map task) and an owner (its reduce
//! task). One of them also leads.
//!
//! **Invariant.** An owner accepts each batch's block for a tile at most once; a manifest is made
//! only from receipts that equal the plan; and no byte is used before it is reserved. Everything
//! else, from who is alive to whether a frame arrived, may be wrong at the cost of time.
//!
//! # What runs on a node
//!
//! ```text
//!   Worker ┬ WorkerContext       what all attempts share: the budgets, the links to other nodes
//!          └ for each attempt
//!            ├ Member            reports to the leader, and applies its responses
//!            │ ├ AttemptContext  what the next two share; each adds its own handles and memory
//!            │ ├ Reader          reads batches, and sends frames
//!            │ └ Owner           holds shards ─► tiles ─► their blocks, in memory or spilled
//!            └ LeaderDriver      if this node leads: the I/O around Leader, a pure state machine
//! ```
//!
//! | Module | What it holds |
//! |---|---|
//! | `attempt` | What the coordinator asks a gang to do. |
//! | `config` | The sizes of batches, frames and reservations for one attempt. |
//! | `worker` | The entry point: starts and stops a node's members and leaders. |
//! | `reader`, `owner` | The two ends of the data path. |
//! | `context` | What a node's attempts share, and what the reader and the owner of one attempt share. |
//! | `wire` | Frames, links and control messages. |
//! | `leader` | Assigns shards and batches, recovers from losses, and commits. |
//! | `checkpoint` | What owners save in DEST, so that other nodes can go on from it. |
//! | `result_cache` | The interface to the result cache, which `gridshift-reuse` implements. |
//! | `receipts` | The exactly-once check before a commit. |
//! | `appends` | The hash that tells an append to a partly filled chunk from a correction. |
//! | `health` | Detection of stragglers and poison inputs. |
//!
//! The machine is reached only through [`gridshift_runtime::Host`] and
//! [`gridshift_formats::SourceOpener`], so the simulation runs this same code.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod appends;
mod attempt;
mod checkpoint;
mod config;
mod context;
mod health;
mod leader;
mod owner;
mod reader;
mod receipts;
mod recipe;
mod result_cache;
mod shard_buffers;
mod stored_values;
mod task_plan;
mod version_hash;
mod wire;
mod worker;

pub use attempt::{Assignment, Attempt, InputOrder, Reuse, Task};
pub use checkpoint::FoundCheckpoint;
pub use config::{
    Batching, BlockLimits, Compaction, FrameSizing, Gang, OwnerSizing, ReaderSizing, Rounds,
    ShardSpace, Sizing,
};
pub use context::{NodeResources, WorkerContext};
pub use leader::{
    Inputs, LeaderStatus, Outcome, Progress, Question, Recheck, Recount, SourceCheck,
};
pub use owner::{StagingWrites, TileCall, child_bytes, child_spec};
pub use result_cache::{CopyContext, RestoreRequest, ResultCache};
pub use shard_buffers::ShardBuffers;
pub use task_plan::{StageArrays, TaskPlan, Upstream};
pub use wire::{CacheHits, Wait};
pub use worker::{AttemptStatus, Worker, WorkerStatus};
