//! After a failover, learns from the nodes which attempts the previous coordinator started, and
//! keeps them running (journal 026).

use std::{collections::BTreeSet, time::Duration};

use gridshift_runtime::{Capacity, NodeId};
use gridshift_shuffle::{Assignment, Reuse};
use gridshift_storage::Cache;
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use crate::{
    GangDemand, Inherited, JobId, Membership, attempts::RunningAttempt, job::CacheCandidate,
    state::ClusterState,
};

/// What a new coordinator knows of the one before it.
#[derive(Default)]
pub struct Predecessor {
    /// The previous coordinator's node, if that is known.
    pub node: Option<NodeId>,
    /// How many other nodes it had. Zero if that is unknown.
    pub other_nodes: usize,
    /// The sizes of its largest nodes.
    pub largest_nodes: Vec<Capacity>,
}

/// The grace period in which a new coordinator starts nothing, because the nodes may be running
/// the same sub-shuffles already. It closes at a deadline, or once all nodes have reported.
pub(crate) struct RecoveryWindow {
    timeouts: Timeouts,
    /// `None` while the window is closed.
    deadline: Option<Instant>,
    predecessor: Predecessor,
    /// The nodes that are known to take part in an adopted attempt. A count is not enough, since a
    /// node that has just joined could stand in for one of them (journal 178).
    gang_members: BTreeSet<NodeId>,
}

impl RecoveryWindow {
    pub fn closed(timeouts: Timeouts) -> Self {
        Self {
            timeouts,
            deadline: None,
            predecessor: Predecessor::default(),
            gang_members: [].into(),
        }
    }

    /// Starts waiting for the nodes that the `predecessor` had.
    pub fn open(&mut self, now: Instant, predecessor: Predecessor) {
        (self.deadline, self.predecessor) =
            (Some(now + self.timeouts.recovery_window()), predecessor);
    }

    pub fn is_open(&self) -> bool {
        self.deadline.is_some()
    }

    /// How many nodes it waits for. Zero while it is closed.
    pub fn expected_nodes(&self) -> usize {
        self.deadline.map_or(0, |_| self.predecessor.other_nodes)
    }

    /// Stays open while busy nodes keep arriving, since a thousand TLS handshakes take a while.
    pub fn extend_for_new_node(&mut self, now: Instant) {
        let earliest = now + self.timeouts.recovery_window_extension();
        self.deadline = self.deadline.map(|deadline| deadline.max(earliest));
    }

    pub fn extend_by(&mut self, time: Duration) {
        self.deadline = self.deadline.map(|deadline| deadline + time);
    }

    /// Closes the window if the wait is over, with these live `members`. Returns whether it did.
    pub fn close_if_over(&mut self, now: Instant, members: &Membership) -> bool {
        let is_awaited = |&id: &NodeId| {
            members.peer(id).is_none() && !members.has_left(id) && Some(id) != self.predecessor.node
        };
        let have_all_reported = (1..=members.len()).contains(&self.expected_nodes())
            && !self.gang_members.iter().any(is_awaited);
        self.deadline.take_if(|deadline| now >= *deadline || have_all_reported).is_some()
    }
}

/// Adopts the attempts that `node` has `inherited` from an earlier coordinator, so that its owners
/// keep what they hold. Once the `window` has closed, it can only rejoin attempts that are known.
pub(crate) fn adopt_attempts(
    state: &mut ClusterState,
    node: NodeId,
    capacity: Capacity,
    inherited: Vec<Inherited>,
    window: &mut RecoveryWindow,
) {
    let ClusterState { attempts, jobs, cache, .. } = state;
    for Inherited { attempt, wider_task, assignment } in inherited {
        let Assignment { leader, epoch, priority, gang, .. } = assignment;
        let (id, index) = (attempt.id, attempt.task);
        let Some(job) = jobs.active(JobId(attempt.job)) else { continue };
        let is_known = attempts.get(id).is_some();
        let is_wanted = job.record().claim == attempt.claim
            && index < job.plan().physical.sub_shuffles()
            && (attempts.of_job(job.id()))
                .all(|other| other.index() != index || other.attempt.id == id);
        if !is_wanted || !(is_known || window.is_open()) {
            continue;
        }
        if window.is_open() {
            window.gang_members.extend(gang.iter().chain([&leader]).map(|peer| peer.id));
        }
        if is_known {
            attempts.set_leader(id, leader, epoch);
        } else {
            let task = wider_task.map_or_else(|| job.plan().task_at(index), |task| *task);
            let attempt = attempt.with_task(task);
            let width = GangDemand::alone(capacity).desired_width(&attempt.task, &attempt.tuning);
            if let Reuse::Precompute(key) = attempt.reuse {
                // Other jobs find the attempt by its description, and wait for it.
                let max_bytes = Cache::max_disk_bytes(
                    attempt.task.result_files(),
                    attempt.task.max_result_bytes(),
                );
                cache.reserve(CacheCandidate { key, max_bytes }, |key| attempts.uses(key));
                cache.describe(key, &attempt.task);
            }
            let running = RunningAttempt::new(attempt.into(), leader, width, 0);
            attempts.insert(RunningAttempt { epoch, priority, ..running });
        }
        attempts.add_member(id, node);
    }
    jobs.mark_running_jobs(attempts);
}
