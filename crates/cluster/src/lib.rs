//! Nodes, the coordinator and the client.
//!
//! ```text
//!   client ── submit, watch, cancel ──► coordinator ◄── heartbeats ── nodes ═ frames ═ nodes
//!      │                                 (any node)  ── assignments ─►
//!      └── who coordinates? ──► CLUSTER ◄──┘ lease, job records
//! ```
//!
//! **Invariant.** All durable state is in a store, written by put-if-absent. A job that was
//! acknowledged survives the loss of every node, and is reported committed only when each of its
//! manifests is there and published.
//!
//! | Module | Its part | In Dask or Spark |
//! |---|---|---|
//! | `node` | One process: a worker and its heartbeat loop | worker, executor |
//! | `election` | Which node coordinates: a lease in CLUSTER | |
//! | `coordinator` | Accepts, records and closes jobs, and does the I/O that the scheduler asks for | scheduler, driver |
//! | `client` | Submits, watches and cancels jobs | client |
//! | `protocol` | The messages between those, and all format versions | |
//! | `meta_store` | The records in CLUSTER | |
//! | `results`, `temporary` | Reading results for remote clients, and where their temporary ones lie | |
//! | `transport`, `auth` | TLS, gRPC, tokens and the access policy | comms |
//! | `https` | The API for clients that have only an address and a token | Dask Gateway, Spark Connect |
//! | `reports` | What `describe`, `plan` and the like answer, on the command line and over HTTPS | |
//! | `dashboard` | The status page and the metrics | dashboard, web UI |

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod auth;
mod client;
mod coordinator;
mod dashboard;
mod election;
mod error;
mod https;
mod meta_store;
mod node;
mod protocol;
pub mod reports;
mod results;
mod subprocess;
mod temporary;
mod transport;

pub use auth::{CallToken, Permitted, Policy, Token, Tokens};
pub use client::{Client, Submitted};
pub use coordinator::jobs::{Estimate, StaleSubShuffle, Staleness, estimate, estimate_update};
pub use error::Error;
pub use gridshift_reuse::Declaration;
pub use gridshift_runtime::subprocess::SUBCOMMAND as SANDBOX_SUBCOMMAND;
pub use gridshift_runtime::{NodeId, allow_heap_trimming};
pub use gridshift_scheduler::{
    Caller, ClusterStatus, JobId, JobState, JobStatus, Limit, NodeInfo, NodeStatus, Precomputed,
    Queueing, Sharing, Submission, Wait,
};
pub use https::{HttpsOptions, SharedPort};
pub use node::{Node, NodeOptions, OsHost, run_node};
pub use subprocess::run_subprocess;
pub use transport::{Listener, Service};
