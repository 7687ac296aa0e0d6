//! A job's life, apart from its scheduling.
//!
//! ```text
//!   planner ─► plan ─► records ─► job (in the scheduler) ─► finalize ─► directory, history
//!                         └─► recovery, after a failover ─┘
//! ```

mod directory;
mod finalize;
pub(crate) mod history;
mod job;
mod plan;
mod planner;
mod quota;
pub(crate) mod records;
mod recovery;

#[cfg(test)]
pub(crate) use self::plan::StoredPlan;
pub use self::plan::{Estimate, estimate};
pub(crate) use self::{
    directory::JobDirectory,
    finalize::{Finalizer, OutputObserver},
    job::{
        CacheCandidate, CacheKeyRequest, CacheKeys, CommittedOutput, CoverSearch, EndReason,
        FenceResult, Job, JobEstimate, PendingReason, Precomputation,
    },
    plan::JobPlan,
    planner::{PlanRequest, PlannedJob, Planner},
    quota::Quota,
    recovery::JobRecovery,
};
