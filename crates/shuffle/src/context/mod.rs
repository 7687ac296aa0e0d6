//! What the parts of a worker share. Nothing here knows a reader, an owner or a leader.
//!
//! ```text
//!   WorkerContext ◄── AttemptContext ◄─┬─ ReaderContext   the source, and the memory for reading
//!   one node          one member       └─ OwnerContext    DEST, and the memory for finishing
//! ```

mod attempt;
mod read_clock;
mod report;
mod store_waits;
mod stuck_memory;
mod worker;

pub use self::worker::{NodeResources, WorkerContext};
pub(crate) use self::{
    attempt::AttemptContext,
    report::{PendingReport, ReportState},
    store_waits::StoreWaitMeter,
    stuck_memory::{EndedAttempt, StuckMemory},
};
