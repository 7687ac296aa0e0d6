//! The tables that the scheduler's parts share.

use gridshift_runtime::NodeId;
use gridshift_tuning::Tuning;

use crate::{FaultLog, JobTable, Membership, attempts::AttemptTable, cache_index::CacheIndex};

/// The tables that each step of the scheduler's reconciliation works on.
pub(crate) struct ClusterState {
    /// The node that this scheduler runs on.
    pub coordinator: NodeId,
    pub members: Membership,
    pub attempts: AttemptTable,
    pub jobs: JobTable,
    pub cache: CacheIndex,
    pub faults: FaultLog,
    pub tuning: Tuning,
}
