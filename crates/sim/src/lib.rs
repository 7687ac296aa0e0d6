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

mod auditor;
mod bucket;
mod chance;
mod condition;
mod disk;
mod executor;
mod faults;
mod log;
mod network;
mod oracle;
mod places;
mod process;
mod run;
mod scenario;
mod shortages;
mod source;
mod strike;
mod traps;
mod user;
mod workload;
mod world;

pub use auditor::{Promise, Violation};
pub use faults::{Fault, Harm, Phase, When, Whom};
pub use run::{Report, Sweep, run, run_watching_the_end, sweep};
pub use scenario::{Errand, InputStore, Interruption, Scenario};
pub use workload::{Pattern, Quirk, Workload};
