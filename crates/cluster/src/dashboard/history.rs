//! What the cluster is doing, and what it has done in the last minutes.

use std::collections::{BTreeMap, VecDeque};

use gridshift_timing::Breakdown;
use serde::Serialize;
use tokio::time::Instant;

use crate::{JobId, JobState, JobStatus, coordinator::ClusterSnapshot};

/// How many samples the throughput chart shows.
const DASHBOARD_SAMPLES: usize = 600;
/// The states in which a job can end.
pub(super) const FINAL_STATES: [JobState; 3] =
    [JobState::Committed, JobState::Failed, JobState::Cancelled];

/// The bytes that all jobs together have moved.
#[derive(Clone, Copy, Default, Debug, PartialEq, Serialize)]
pub(super) struct ByteTotals {
    pub read: u64,
    pub sent: u64,
    pub spilled: u64,
    pub written: u64,
}

impl ByteTotals {
    /// Adds what `job` has moved since its status was `before`.
    fn add(&mut self, job: &JobStatus, before: &JobStatus) {
        self.read += job.bytes_read.saturating_sub(before.bytes_read);
        self.sent += job.bytes_sent.saturating_sub(before.bytes_sent);
        self.spilled += job.bytes_spilled.saturating_sub(before.bytes_spilled);
        self.written += job.bytes_written.saturating_sub(before.bytes_written);
    }
}

/// The latest snapshot of the cluster, and totals since this node became the coordinator.
pub(super) struct ClusterHistory {
    pub sampled_at: Instant,
    pub latest: ClusterSnapshot,
    pub traffic: ByteTotals,
    /// The totals at each of the last samples, oldest first.
    pub samples: VecDeque<(Instant, ByteTotals)>,
    /// How many jobs have ended in each of the [`FINAL_STATES`].
    pub endings: [u64; 3],
    /// Where the time of the ended jobs went.
    pub time_s: Breakdown,
}

impl ClusterHistory {
    /// The history that follows `last`, once `latest` is added to it.
    pub fn after(last: Option<&Self>, sampled_at: Instant, latest: ClusterSnapshot) -> Self {
        let (mut traffic, mut samples, mut endings, mut time_s) = last
            .map(|last| (last.traffic, last.samples.clone(), last.endings, last.time_s))
            .unwrap_or_default();
        let (earlier, blank) = (last.map(|last| by_id(&last.latest)), JobStatus::default());
        for job in by_id(&latest).into_values() {
            let before = earlier.as_ref().and_then(|jobs| jobs.get(&job.id).copied());
            let before = before.unwrap_or(&blank);
            traffic.add(job, before);
            if let Some(ending) = FINAL_STATES.iter().position(|&state| state == job.state)
                && !before.state.has_ended()
            {
                endings[ending] += 1;
                time_s += job.time_s;
            }
        }
        if samples.len() == DASHBOARD_SAMPLES {
            samples.pop_front();
        }
        samples.push_back((sampled_at, traffic));
        Self { sampled_at, latest, traffic, samples, endings, time_s }
    }
}

/// If a job is listed twice, its last entry counts, which is its ending.
fn by_id(snapshot: &ClusterSnapshot) -> BTreeMap<JobId, &JobStatus> {
    snapshot.jobs.iter().map(|job| (job.id, job)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use gridshift_scheduler::FaultLog;

    #[test]
    fn every_byte_and_ending_counts_once() {
        let job = |id, state, bytes_read| JobStatus {
            id: JobId(id),
            state,
            bytes_read,
            ..JobStatus::default()
        };
        let (running, committed) = (JobState::Running, JobState::Committed);
        let seconds = [
            vec![job(1, running, 10)],
            vec![job(1, running, 25), job(1, committed, 30), job(2, committed, 5)],
            vec![job(2, committed, 5)],
        ];
        let mut last = None;
        for jobs in seconds {
            let (nodes, faults) = (Vec::new(), FaultLog::default());
            let snapshot =
                ClusterSnapshot { coordinator: NodeId(1), nodes, jobs, faults, users: Vec::new() };
            last = Some(ClusterHistory::after(last.as_ref(), Instant::now(), snapshot));
        }
        let last = last.unwrap();
        assert!(last.samples.iter().map(|(_, all)| all.read).eq([10, 35, 35]));
        assert_eq!(last.endings, [2, 0, 0]);
    }
}
