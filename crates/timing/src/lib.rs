//! Measures where a job's time goes, and records its timeline (journal 051).
//!
//! ```text
//!   Timer::run    work on a thread ─┐                ┌─► Breakdown   what each core did, or waited for
//!     during      a part of it ─────┼─► Recorder ────┤
//!   Timer::wait   a future ─────────┘   one a node   └─► TraceEvent  a timeline, if the job is traced
//! ```
//!
//! Record a span for a chunk or a frame, never for a value: each takes the node's one lock twice.
//! Time comes from Tokio's clock, so it is deterministic in the simulation.
//!
//! **Invariant.** Each second of each core is charged to a job at most once, however many spans
//! overlap. A hundred requests in flight cost nothing while every core has something to decode.

mod activity;
mod attribution;
mod recorder;
mod timer;
mod trace;

pub use activity::{Activity, Breakdown};
pub use recorder::Recorder;
pub use timer::{Timer, Waiting, blocked, during};
pub use trace::{TraceEvent, TracePage, Track};
