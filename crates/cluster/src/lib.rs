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
mod client;
mod coordinator;
mod drafting;
mod envelope;
mod error;
mod folder;
#[cfg(test)]
mod fuzz;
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
mod status;
mod subprocess;
mod subscribers;
mod transport;
mod versions;
mod width;

pub use access::{Caller, Permitted, Policy, Token, Tokens};
pub use blueprint::{Estimate, estimate};
pub use client::{Client, Submitted};
pub use error::Error;
pub use gridshift_runtime::NodeId;
pub use gridshift_runtime::subprocess::SUBCOMMAND as SANDBOX_SUBCOMMAND;
pub use limit::Limit;
pub use machine::Machine;
pub use node::{Node, run_node};
pub use options::{NodeOptions, Queueing, Sharing};
pub use protocol::Nameplate;
pub use status::{ClusterStatus, JobId, JobState, JobStatus, NodeStatus, Submission};
pub use subprocess::run_subprocess;
pub use transport::{Listener, Service};
