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
//!   Crew ┬ Site           what all attempts share: the budgets, the links to other nodes
//!        └ for each attempt
//!          ├ Member       reports to the leader, and passes its orders on
//!          │ ├ Desk       the reserved memory and the handles that the next two share
//!          │ ├ Reader     reads batches, and sends frames
//!          │ └ Owner      holds shards ─► tiles ─► a TileBuffer of blocks each, in memory or spilled
//!          └ Term         if this node leads: the I/O around Leader, a pure state machine
//! ```
//!
//! # Words
//!
//! `docs/architecture.md` has those of the whole engine. These are this crate's own:
//!
//! | | |
//! |---|---|
//! | room | Reserved bytes of memory or scratch, given back when dropped. |
//! | rations | The memory that a member reserves before it starts: the least that it can work in. |
//! | shipment | A frame with its address. A short one waits at the reader's *send_buffer* for more blocks. |
//! | errand | Work for a child process, whose memory the kernel limits. |
//! | turn | The right to keep one of the node's cores busy. |
//! | rank | An attempt's place in line for turns. |
//! | silence | The time for which a peer may say nothing. Most other times are fractions of it. |
//! | bell | A call that is left open, so that its answer can say "report now". |
//! | routes | Who owns which shards. Each change is a new *edition*. |
//! | audit | An owner's answer to an edition: what it holds, and which batches it lacks. |
//! | epoch | How many leaders an attempt had before the present one. |
//! | benched | Still in the gang, but given no work. |

mod attempt;
mod batches;
mod budget;
mod call;
mod crew;
mod desk;
mod drag;
mod errand;
mod frame;
#[cfg(test)]
mod fuzz;
mod host;
mod leader;
mod link;
mod member;
mod outbox;
mod owner;
mod protocol;
mod reader;
mod receipts;
#[cfg(test)]
mod schemas;
mod scope;
mod site;
mod sizing;
mod slot;
mod speed;

pub use attempt::{Assignment, Attempt, AttemptId, NodeId, Peer, Reuse, Task};
pub use batches::Batching;
pub use budget::{Capacity, Space};
pub use call::{Bells, PROTOCOL_VERSION, Probe, Question};
pub use crew::{Crew, Enlistment, Standing};
pub use errand::{Bounds, Errand, Errands, Undone};
pub use host::{Host, SpillFile, Stream};
pub use leader::{Leadership, Outcome, Progress, Rereading};
pub use protocol::Wait;
pub use scope::Scope;
pub use sizing::{Gang, Sizing};
