//! Deterministic simulation testing: one seed drives a whole cluster, its faults and its checkers.
//! The technique is from <https://apple.github.io/foundationdb/testing.html> (journal 012).
//!
//! ```text
//!                      ┌─ users ── Client ─┐                      ┌─ network
//!   seed ─► scenario ──┼─ nodes ── Node ───┼── Host: a process ───┼─ scratch disk
//!                      └─ faults           ┘                      ├─ source
//!                                                                 └─ bucket ─► auditor ─► oracle
//! ```
//!
//! Nodes and clients are the production code. They share one thread and one paused clock, and the
//! seed decides which task runs next, how long everything takes, and what breaks. Every run is
//! checked for each [`Promise`], and returns its typed events ([`SimEvent`]) for tests to examine.
//! Start reading at [`run()`].
//!
//! `scenario/` is plain data: the cluster, its users and its faults. `world/` holds a run's random
//! numbers, clock, tasks and active faults. `host/` has the simulated processes and the network,
//! disks, source and bucket that they use. `checks/` judges the run. `dest_reuse/` is a smaller
//! simulation, of deleting and overwriting. Its `sweep/` lets every request of every operation that
//! changes DEST meet every fault: start at [`Subject::sweep`].
//!
//! **Invariant.** A run depends on its [`Scenario`] alone. So a failure replays:
//! `make simulate SEEDS=17` prints what happened.
//!
//! Blocking work runs in one piece, so races *inside* it are not explored, and neither are TLS,
//! gRPC or a file system's durability. The tests of real processes cover those.

mod checks;
mod dest_reuse;
mod host;
mod operator;
mod run;
mod scenario;
mod user;
mod world;

pub use checks::auditor::{Promise, Violation};
pub use dest_reuse::sweep::{
    BucketKind, Case, Cost, DestSweep, Extent, Failure, Layout, Operation, Subject,
};
pub use dest_reuse::{
    DestReuseReport, StallAnswer, edit_dest, rerun_during_stalled_deletion, restore_during_update,
    reuse_dest, reuse_dest_after_doubled_write, reuse_dest_during_stalls, reuse_stalling_dest,
    share_repository, undo_stalled_update, update_dest,
};
pub use run::{RunReport, Sweep, run, run_watching_the_end, sweep};
pub use scenario::faults::{Fault, FaultKind, FaultPhase, FaultTarget, Trigger};
pub use scenario::formula::{Climatology, Formula, evaluate::Values};
pub use scenario::workload::{
    ChunkFault, MetadataChange, SharedStore, SourceFormat, ValuePattern, Workload,
};
pub use scenario::{CacheSetup, InputStore, Interruption, Precomputing, Scenario, UserScript};
pub use world::events::{EventPattern, SimEvent};
