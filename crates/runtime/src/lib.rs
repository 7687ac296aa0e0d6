//! The services that a node runs on. They know nothing of arrays, shuffles or jobs' plans.
//!
//! ```text
//!                      the shuffle, the coordinator, the client
//!        ┌──────────────────┬─────────────────┬───────────────────────┐
//!      Scope            Rpc, LongPolls     Sandbox ────► Budgets ┬ MemoryPool ► Reservation
//!   tasks that end      typed calls        subprocesses          │    └ BufferPool ► Buffer
//!   together                │                 │                  ├ ScratchPool
//!        └──────────────────┴────────┬────────┘                  └ CpuPermits, PriorityGate
//!                                  Host
//!             threads, network, scratch disk and stores: real or simulated
//! ```
//!
//! **Invariant.** No byte of memory or scratch is used before it is reserved, and every reservation
//! and permit is given back when it is dropped.
//!
//! [`compute_pool`], [`ScratchDir`], [`subprocess`] and [`monitor_rss`] are the parts that a real
//! [`Host`] is built from. All else reaches the machine through [`Host`], and time through Tokio's
//! clock, which can be paused. So the simulation runs the same code as production.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod budgets;
mod capacity;
mod cpu;
mod descriptor_passing;
mod host;
mod ids;
mod memory;
mod python;
mod rpc;
mod sandbox;
mod scope;
mod scratch;
mod scratch_cache;

pub use budgets::Budgets;
pub use capacity::Capacity;
pub use cpu::{CpuPermit, CpuPermits, GateTicket, Priority, PriorityGate, ReadState, compute_pool};
pub use descriptor_passing::send_descriptor;
pub use host::{Host, SpillFile, Stream};
pub use ids::{AttemptId, NodeId, Peer};
pub use memory::{
    Buffer, BufferPool, CacheTier, CachedBuffer, MemoryPool, MemoryQueue, Reservation, ScratchPool,
    SubPool, allow_heap_trimming, monitor_rss, size_class,
};
pub use python::{
    ChildError, ChildSpec, ForkServer, PooledChild, PythonChild, PythonPool, library_versions,
};
pub use rpc::{LongPolls, PROTOCOL_VERSION, Probe, Rpc};
pub use sandbox::{ProcessLimits, Sandbox, SandboxCall, SandboxError, subprocess};
pub use scope::Scope;
pub use scratch::ScratchDir;
pub use scratch_cache::{CacheFile, ScratchCache};
