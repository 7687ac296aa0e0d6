//! Whole clusters, their faults and their checkers, from one seed.
//!
//! ```text
//!                      ┌─ users ── Client ─┐                      ┌─ network
//!   seed ─► scenario ──┼─ nodes ── Node ───┼── Host: a process ───┼─ scratch disk
//!                      └─ faults           ┘                      ├─ source
//!                                                                 └─ bucket ─► auditor ─► oracle
//! ```
//!
//! Nodes and clients are the ones that run in production. They share one thread and one paused
//! clock, and the seed decides which task runs next, how long everything takes, and what breaks.
//! Every run is checked for each [`Promise`]. Start reading at [`run()`].
//!
//! A scenario is plain data. The *world* holds its chance, time and tasks, and what is broken. The
//! network, disks, source and bucket obey the world, and the *fleet* of processes uses them.
//!
//! **Invariant.** A run depends on its [`Scenario`] alone. So a failure replays:
//! `make simulate SEEDS=17` prints what happened.
//!
//! Blocking work runs in one piece, so races *inside* it are not explored, and neither are TLS,
//! gRPC or a file system's durability. The tests of real processes cover those.

mod checks;
mod host;
mod run;
mod scenario;
mod user;
mod world;

pub use checks::auditor::{Promise, Violation};
pub use run::{RunReport, Sweep, run, run_watching_the_end, sweep};
pub use scenario::faults::{Fault, FaultKind, FaultPhase, FaultTarget, Trigger};
pub use scenario::workload::{ChunkFault, Pattern, Workload};
pub use scenario::{InputStore, Interruption, Scenario, UserScript};
pub use world::events::{EventPattern, SimEvent};
