//! One sub-shuffle on its gang of nodes.
//!
//! ```text
//!                               leader ── seal ► manifest ► publish
//!                 batches ┌───────┴───────┐ shards
//!                         ▼               ▼            ▲ receipts
//!   reserve ► read ► sieve, fold ═ frames ═► check ► hold, spill ► finish ► stage
//!      ▲      reader                │            owner
//!      └──── credits, cut-offs ─────┘
//! ```
//!
//! Every node of a gang is a *member*: a reader and an owner. One of them also leads.
//!
//! **Invariant.** An owner takes each batch's block for a tile at most once; a manifest is made
//! only from receipts that equal the plan; and no byte is used before it is reserved. Everything
//! else, from who is alive to whether a frame arrived, may be wrong at the cost of time.
//!
//! Tasks, network, disk and stores are reached through [`Host`] alone, and time through Tokio's
//! clock, which can be paused. So a simulation runs this same code.
//!
//! # What runs on a node
//!
//! ```text
//!   Worker ┬ WorkerContext           what all attempts share: the budgets, the links to other nodes
//!        └ for each attempt
//!          ├ Member       reports to the leader, and passes its orders on
//!          │ ├ AttemptContext       the reserved memory and the handles that the next two share
//!          │ ├ Reader     reads batches, and sends frames
//!          │ └ Owner      holds shards ─► tiles ─► a TileBuffer of blocks each, in memory or spilled
//!          └ LeaderDriver         if this node leads: the I/O around Leader, a pure state machine
//! ```
//!
//! # Words
//!
//! `docs/architecture.md` has those of the whole engine. These are this crate's own:
//!
//! | | |
//! |---|---|
//! | room | Reserved bytes of memory or scratch, given back when dropped. |
//! | minimum reservation | The memory that a member reserves before it starts: the least that it can work in. |
//! | shipment | A frame with its address. A short one waits at the reader's *send_buffer* for more blocks. |
//! | errand | Work for a child process, whose memory the kernel limits. |
//! | turn | The right to keep one of the node's cores busy. |
//! | rank | An attempt's place in line for turns. |
//! | silence | The time for which a peer may say nothing. Most other times are fractions of it. |
//! | bell | A call that is left open, so that its answer can say "report now". |
//! | routes | Who owns which shards. Each change is a new *edition*. |
//! | inventory | An owner's answer to an edition: what it holds, and which batches it lacks. |
//! | epoch | How many leaders an attempt had before the present one. |
//! | benched | Still in the gang, but given no work. |

mod attempt;
mod config;
mod health;
mod leader;
mod owner;
mod reader;
mod receipts;
mod wire;
mod worker;

pub use attempt::{Assignment, Attempt, Reuse, Task};
pub use config::{Batching, Gang, ShardSpace, Sizing};
pub use leader::{Leadership, Outcome, Progress, SourceCheck};
pub use wire::Wait;
pub use worker::{AttemptStatus, Worker, WorkerStatus};
