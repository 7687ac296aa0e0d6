//! What the cluster is doing, and what it has done in the last minutes.

use std::collections::{BTreeMap, VecDeque};

use gridshift_timing::Breakdown;
use serde::Serialize;
use tokio::time::Instant;

use crate::{ClusterStatus, JobId, JobState, JobStatus};

const SAMPLES_KEPT: usize = 600;

/// Bytes, by where they went.
#[derive(Clone, Copy, Default, Debug, PartialEq, Serialize)]
pub(super) struct Traffic {
    pub read: u64,
    pub sent: u64,
    pub spilled: u64,
    pub written: u64,
}

impl Traffic {
    /// Adds what a job has done since it stood at `before`.
    fn add(&mut self, job: &JobStatus, before: &JobStatus) {
        self.read += job.bytes_read.saturating_sub(before.bytes_read);
        self.sent += job.bytes_sent.saturating_sub(before.bytes_sent);
        self.spilled += job.bytes_spilled.saturating_sub(before.bytes_spilled);
        self.written += job.bytes_written.saturating_sub(before.bytes_written);
    }
}

/// The totals count from the start of this node's term.
pub(super) struct Snapshot {
    pub taken: Instant,
    pub status: ClusterStatus,
    pub traffic: Traffic,
    /// Earlier totals, oldest first.
    pub samples: VecDeque<(Instant, Traffic)>,
    /// How many jobs ended in each of [`ENDINGS`].
    pub endings: [u64; 3],
    /// Where the time of those jobs went.
    pub time_s: Breakdown,
    /// When each of the status's faults was first seen.
    pub fault_times: Vec<Instant>,
    pub faults: u64,
}

pub(super) const ENDINGS: [JobState; 3] =
    [JobState::Committed, JobState::Failed, JobState::Cancelled];

impl Snapshot {
    pub fn after(last: Option<&Self>, taken: Instant, status: ClusterStatus) -> Self {
        let (mut traffic, mut samples, mut endings, faults) = last
            .map(|last| (last.traffic, last.samples.clone(), last.endings, last.faults))
            .unwrap_or_default();
        let mut time_s = last.map(|last| last.time_s).unwrap_or_default();
        let (earlier, blank) = (last.map(|last| by_id(&last.status)), JobStatus::default());
        for job in by_id(&status).into_values() {
            let before = earlier.as_ref().and_then(|jobs| jobs.get(&job.id).copied());
            let before = before.unwrap_or(&blank);
            traffic.add(job, before);
            if let Some(ending) = ENDINGS.iter().position(|&state| state == job.state)
                && !before.state.has_ended()
            {
                endings[ending] += 1;
                time_s += job.time_s;
            }
        }
        if samples.len() == SAMPLES_KEPT {
            samples.pop_front();
        }
        samples.push_back((taken, traffic));

        let mut fault_times = last.map(|last| last.times_of(&status.faults)).unwrap_or_default();
        let faults = faults + (status.faults.len() - fault_times.len()) as u64;
        fault_times.resize(status.faults.len(), taken);
        Self { taken, status, traffic, samples, endings, time_s, fault_times, faults }
    }

    /// The times of those `faults` that were known already. Their list loses old ones at its
    /// front, and gains new ones at its back.
    fn times_of(&self, faults: &[String]) -> Vec<Instant> {
        let known = &self.status.faults;
        let lost = (0..known.len()).find(|&lost| faults.starts_with(&known[lost..]));
        self.fault_times[lost.unwrap_or(known.len())..].to_vec()
    }
}

/// A job that is just ending may be listed twice. Its ending comes last, and counts.
fn by_id(status: &ClusterStatus) -> BTreeMap<JobId, &JobStatus> {
    status.jobs.iter().map(|job| (job.id, job)).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::NodeId;

    #[test]
    fn every_byte_ending_and_fault_counts_once() {
        let job = |id, state, bytes_read| JobStatus {
            id: JobId(id),
            state,
            bytes_read,
            ..JobStatus::default()
        };
        let (running, committed) = (JobState::Running, JobState::Committed);
        let seconds = [
            (vec![job(1, running, 10)], "a"),
            (vec![job(1, running, 25), job(1, committed, 30), job(2, committed, 5)], "aab"),
            (vec![job(2, committed, 5)], "abb"),
        ];
        let (start, mut last) = (Instant::now(), None);
        let at = |second| start + Duration::from_secs(second);
        for ((jobs, faults), second) in seconds.into_iter().zip(0..) {
            let faults = faults.chars().map(String::from).collect();
            let status =
                ClusterStatus { coordinator: NodeId(1), nodes: vec![], jobs, faults, page: None };
            last = Some(Snapshot::after(last.as_ref(), at(second), status));
        }
        let last = last.unwrap();
        assert!(last.samples.iter().map(|(_, all)| all.read).eq([10, 35, 35]));
        assert_eq!((last.endings, last.faults), ([2, 0, 0], 4));
        assert_eq!(last.fault_times, [at(1), at(1), at(2)]);
    }
}
