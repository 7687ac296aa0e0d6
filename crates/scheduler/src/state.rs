//! The tables that the scheduler's parts share.

use std::collections::BTreeSet;

use gridshift_runtime::NodeId;
use gridshift_storage::StoreId;
use gridshift_tuning::Tuning;
use tokio::time::Instant;

use crate::{
    FaultLog, Job, JobTable, Membership, attempts::AttemptTable, cache_index::CacheIndex,
    faults::Audience,
};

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

impl ClusterState {
    /// Queues `job`, which avoids the nodes that are cut off from its store.
    pub fn add_job(&mut self, mut job: Job) {
        if let Some(store) = job.plan().store {
            for node in self.members.cut_off_from(store) {
                job.silence_mut().set_cut_off(node, true);
            }
        }
        self.jobs.add(job);
    }

    /// Tells the open jobs what has changed among the stores that `node` reports as `silent`.
    pub fn on_silent_stores(&mut self, now: Instant, node: NodeId, silent: &BTreeSet<StoreId>) {
        for store in self.members.set_silent_stores(node, silent) {
            let is_cut_off = silent.contains(&store);
            let reading = self.jobs.iter().filter(|job| job.plan().store == Some(store));
            for id in reading.map(Job::id).collect::<Vec<_>>() {
                if let Some(job) = self.jobs.get_mut(id) {
                    job.silence_mut().set_cut_off(node, is_cut_off);
                }
            }
            if is_cut_off {
                let message =
                    format!("node {node} is cut off from a store that other nodes can read");
                self.faults.add(now, Audience::Everyone, message);
            }
        }
    }
}
