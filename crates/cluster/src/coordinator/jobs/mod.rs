//! A job's life, apart from its scheduling.
//!
//! ```text
//!   planner ─► plan ─► records ─► job (in the scheduler) ─► finalize ─► directory, history
//!                         └─► recovery, after a failover ─┘
//! ```

mod directory;
mod estimate;
mod extensions;
mod final_check;
mod finalize;
pub(crate) mod history;
mod input_access;
mod listing;
mod losses;
mod outage;
mod planner;
pub(crate) mod publication;
mod quota;
pub(crate) mod records;
mod recovery;
pub(crate) mod reference_tables;
mod remote;
mod shared_steps;
mod unfenced;
mod unloaded;
pub(crate) mod unsaved;
mod update_estimate;
mod valid_inputs;
mod withdrawal;

pub(crate) use self::{
    directory::JobDirectory,
    estimate::{beside_local_cache, estimate_on, estimate_with},
    extensions::FindExtensions,
    final_check::FinalCheck,
    finalize::{Finalizer, OutputObserver},
    input_access::forbidden_input,
    listing::{ChangeListing, change_listing},
    losses::CompareUpdate,
    outage::{OutageCheck, until_gone},
    planner::{MAX_INDEX_ROUNDS, PlanError, PlanRequest, PlannedJob, Planner},
    quota::Quota,
    recovery::JobRecovery,
    withdrawal::WithdrawalWatch,
};
pub use self::{
    estimate::{Estimate, estimate},
    update_estimate::{StaleSubShuffle, Staleness, estimate_update},
};
