//! The coordinator's decisions, as a state machine that does no I/O.
//!
//! ```text
//!   event ─► update the tables ─► reconcile ─► commands for nodes, and actions
//!                                    │
//!      1. end the jobs that are complete      4. start what fits, in order (dispatch)
//!      2. order the jobs (queue)              5. mark the jobs that now run
//!      3. replace lost leaders (supervisor)   6. update the jobs' clocks
//! ```
//!
//! `Scheduler::reconcile` is a level-triggered reconciliation loop, as in a Kubernetes
//! controller: it looks only at the current state, so it may run after any event, or once too often.
//!
//! The scheduler never reads DEST. Every sub-shuffle gets a leader, and a leader that finds a
//! manifest is done at once, so resuming a job needs no code of its own.
//!
//! **Invariant.** Nothing here decides an answer. A wrong order, gang or guess about a node costs time.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod action;
mod attempts;
mod cache_index;
mod cached_inputs;
mod caller;
mod combine;
mod description_index;
mod dispatch;
mod failover;
mod faults;
mod forecast;
mod gang;
mod heartbeat;
mod job;
mod job_table;
mod limit;
mod membership;
mod precompute;
mod privacy;
mod queue;
mod scheduler;
mod sharing;
mod state;
mod status;
mod supervisor;
#[cfg(test)]
mod tests;
mod usage;
mod work;

pub use action::{LeaseUpdate, SchedulerAction};
pub use cached_inputs::CacheSurvey;
pub use caller::Caller;
pub use description_index::DESCRIPTION_INDEX_BYTES;
pub use failover::Predecessor;
pub use faults::{FaultEntry, FaultLog};
pub use forecast::{Forecast, ForecastRequest, Wait};
pub use gang::{GangDemand, SizedSubShuffle, SizingRequest};
pub use heartbeat::{
    CoordinatorCommand, Heartbeat, HeartbeatResponse, HttpsEndpoint, Inherited,
    MAX_INLINE_ATTEMPT_BYTES, NodeInfo,
};
pub use job::{
    CacheKeyRequest, CacheKeys, CommitTally, CommittedOutput, EndReason, FenceResult, Job,
    deadline::{Deadline, Setback},
    plan::{JobPlan, PLAN_FORMAT, StoredPlan},
    record::{Crashes, JobRecord},
    spending::Spending,
    subscribers::{Subscriber, Subscribers},
};
pub use job_table::JobTable;
pub use limit::{Limit, explain_limit};
pub use membership::{Departure, DisksFailed, Membership, largest_nodes};
pub use queue::Place;
pub use scheduler::Scheduler;
pub use sharing::{Declarations, Queueing, Sharing};
pub use status::{ClusterStatus, JobId, JobState, JobStatus, NodeStatus, Precomputed, Submission};
pub use usage::UserShare;
