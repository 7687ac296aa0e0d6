//! Sharing a node's cores, and its part of each store, between jobs.
//!
//! ```text
//!   a batch ─► PriorityGate ──────────► CpuPermits ─────────► compute_pool
//!              no attempt of higher     one for each core,    threads of
//!              priority has reads left  by Priority           low OS priority
//! ```

pub mod compute_pool;
mod permits;
mod priority;
mod priority_gate;

pub use permits::{CpuPermit, CpuPermits};
pub use priority::Priority;
pub use priority_gate::{GateTicket, PriorityGate, ReadState};
