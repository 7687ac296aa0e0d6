//! What the scheduler asks of the coordinator that runs it.

use gridshift_runtime::{Capacity, Peer};
use gridshift_storage::CacheKey;

use crate::{CacheKeyRequest, CacheSurvey, JobId, SizingRequest};

/// Work that the scheduler asks for, because it needs I/O or takes too long for the lock.
pub enum SchedulerAction {
    /// Find out whether this node is still there.
    Probe(Peer),
    /// Fence the job in DEST, and record how it ended.
    Finalize(JobId),
    /// The job has left a silent store to others. Check that store in this time, which is what is left of
    /// the job's deadline, since jobs that take turns at it would each use up only a part of theirs.
    CheckOutage(JobId, std::time::Duration),
    /// A node of the job could not get this object. Ask the other nodes for it, and call
    /// [`crate::Job::on_nodes_probed`].
    ProbeNodes(JobId, String),
    /// Save the job's record, which has changed.
    SaveRecord(JobId),
    /// Size a sub-shuffle, and call [`crate::Scheduler::on_sized`].
    Size(Box<SizingRequest>),
    /// Compute cache keys, and call [`crate::Scheduler::on_cache_keys`].
    ComputeCacheKeys(Vec<CacheKeyRequest>),
    /// Ask the local caches, and call [`crate::Scheduler::on_caches_surveyed`].
    SurveyCaches(CacheSurvey),
    /// Delete a result from the cache.
    Evict(CacheKey),
}

/// What the scheduler contributes to a renewal of the lease.
pub struct LeaseUpdate {
    /// How many nodes a successor should expect.
    pub nodes: usize,
    /// The addresses of the live nodes besides the coordinator.
    pub other_nodes: Vec<std::sync::Arc<str>>,
    /// The sizes of the largest nodes that a successor should expect.
    pub largest_nodes: Vec<Capacity>,
    /// Whether most nodes cannot reach this coordinator.
    pub is_cut_off: bool,
    /// Whether the cluster has been told to shut down.
    pub is_shutting_down: bool,
}
