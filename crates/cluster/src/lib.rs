//! Nodes, the coordinator, admission and the client.
//!
//! ```text
//!   client ── submit, watch, cancel ──► coordinator ◄── heartbeats ── nodes ═ frames ═ nodes
//!      │                                 (any node)  ── directives ──►
//!      └── who coordinates? ──► CLUSTER ◄──┘ lease, job records
//! ```
//!
//! **Invariant.** All that must last is in a store, written by put-if-absent. A job that was
//! acknowledged survives the loss of every node, and is reported committed only when each of its
//! manifests is there and published.

mod access;
mod blueprint;
mod child;
mod client;
mod coordinator;
mod drafting;
mod drudges;
mod envelope;
mod error;
mod folder;
#[cfg(test)]
mod fuzz;
mod gauge;
mod lease;
mod limit;
mod machine;
mod node;
mod options;
mod page;
mod protocol;
mod quota;
mod records;
mod retry_budget;
#[cfg(test)]
mod schemas;
mod scratch;
mod status;
mod subscribers;
mod transport;
mod versions;
mod width;

pub use access::{Caller, Permitted, Policy, Token, Tokens};
pub use blueprint::{Estimate, estimate};
pub use child::{ERRAND, run_errand};
pub use client::{Client, Submitted};
pub use error::Error;
pub use gridshift_shuffle::NodeId;
pub use limit::Limit;
pub use machine::Machine;
pub use node::{Node, run_node};
pub use options::{NodeOptions, Queueing, Sharing};
pub use protocol::Nameplate;
pub use status::{ClusterStatus, JobId, JobState, JobStatus, NodeStatus, Submission};
pub use transport::{Listener, Service};
