//! The recorded jobs whose plans a small coordinator has no memory for yet (journal 762).
//!
//! They stay in CLUSTER, show as queued, and are loaded as other jobs end.

use std::time::Duration;

use gridshift_scheduler::{JobRecord, JobState, Subscribers};
use gridshift_storage::Claim;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Caller, JobId, JobStatus};

/// How often it is checked whether a job can be loaded, or has been.
pub(super) const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The jobs that are open and not in the scheduler, in the order of their arrival.
#[derive(Default)]
pub(crate) struct UnloadedJobs(Mutex<Vec<UnloadedJob>>);

#[derive(Clone)]
pub(super) struct UnloadedJob {
    pub status: JobStatus,
    /// The least that its plan and its request take.
    pub bytes: u64,
    /// Whether somebody waits to cancel it, or to withdraw from it.
    pub is_wanted: bool,
    /// When its record was listed, and how long before that it was saved.
    pub listed: (Instant, Duration),
    /// The claim of a job whose record is not read, if it is known.
    pub claim: Option<Claim>,
    arrival: (u64, u64),
    /// `None` if the record is too large to be read on this node.
    subscribers: Option<Subscribers>,
}

impl UnloadedJob {
    /// A job that was `age` old when its `record` was saved.
    pub fn new(record: &JobRecord, age: Duration, bytes: u64, listed: (Instant, Duration)) -> Self {
        let status = JobStatus { wall_s: age.as_secs_f64(), ..record.blank_status() };
        let (arrival, subscribers) = (record.arrival, Some(record.subscribers.clone()));
        Self { arrival, subscribers, ..Self::unread(status, bytes, listed) }
    }

    /// A job whose record cannot be read, since that needs a budget of `bytes`. It goes before all others.
    pub fn unread(status: JobStatus, bytes: u64, listed: (Instant, Duration)) -> Self {
        let status = JobStatus {
            state: JobState::Queued,
            waiting_for: Some("the coordinator's memory".into()),
            wall_s: status.wall_s + listed.1.as_secs_f64(),
            ..status
        };
        let (claim, arrival, subscribers) = Default::default();
        Self { status, bytes, is_wanted: false, listed, claim, arrival, subscribers }
    }

    pub fn is_unread(&self) -> bool {
        self.subscribers.is_none()
    }

    fn current_status(&self) -> JobStatus {
        let wall_s = self.status.wall_s + self.listed.0.elapsed().as_secs_f64();
        JobStatus { wall_s, ..self.status.clone() }
    }
}

impl UnloadedJobs {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Whether a job waits for the memory that a new one would take. No job's end makes room for one
    /// that is not read.
    pub fn await_memory(&self) -> bool {
        self.first_read().is_some()
    }

    /// The claims of the jobs whose records are not read.
    pub fn unread_claims(&self) -> Vec<Claim> {
        self.0.lock().iter().filter_map(|job| job.claim).collect()
    }

    pub fn status(&self, id: JobId) -> Option<JobStatus> {
        self.0.lock().iter().find(|job| job.status.id == id).map(UnloadedJob::current_status)
    }

    pub fn statuses(&self) -> Vec<JobStatus> {
        self.0.lock().iter().map(UnloadedJob::current_status).collect()
    }

    /// Whether the job `id` is here, and has no such `submission` that `caller` may withdraw. Loading
    /// it then would let any user fill the coordinator's memory.
    pub fn ignores_withdrawal(&self, id: JobId, caller: &Caller, submission: JobId) -> bool {
        self.0.lock().iter().find(|job| job.status.id == id).is_some_and(|job| {
            let first = (id, job.status.user.as_str());
            job.subscribers.clone().is_some_and(|mut all| !all.withdraw(caller, submission, first))
        })
    }

    /// Whether the job `id` is here, and it is not known who else wants it.
    pub fn is_unread(&self, id: JobId) -> bool {
        self.0.lock().iter().any(|job| job.status.id == id && job.is_unread())
    }

    /// Has the job `id` loaded next, even beyond the quota. Returns false if it is not here.
    pub fn want(&self, id: JobId) -> bool {
        let mut jobs = self.0.lock();
        jobs.iter_mut().find(|job| job.status.id == id).map(|job| job.is_wanted = true).is_some()
    }

    /// Has the job `id` loaded if it is here, and waits for that.
    pub async fn load(&self, id: JobId) {
        while self.want(id) {
            sleep(LOAD_POLL_INTERVAL).await;
        }
    }

    /// Returns whether `job` is the only one.
    pub(super) fn add(&self, job: UnloadedJob) -> bool {
        let mut jobs = self.0.lock();
        let place = jobs.partition_point(|other| other.arrival < job.arrival);
        jobs.insert(place, job);
        jobs.len() == 1
    }

    /// The job to load next.
    pub(super) fn next(&self) -> Option<UnloadedJob> {
        let jobs = self.0.lock();
        jobs.iter().find(|job| job.is_wanted).or(jobs.first()).cloned()
    }

    /// The oldest job that this node can load.
    pub(super) fn first_read(&self) -> Option<UnloadedJob> {
        self.0.lock().iter().find(|job| !job.is_unread()).cloned()
    }

    /// Returns whether any job is left.
    pub(super) fn remove(&self, id: JobId) -> bool {
        let mut jobs = self.0.lock();
        jobs.retain(|job| job.status.id != id);
        !jobs.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_loaded_only_for_a_withdrawal_that_changes_it() {
        let (id, joined, jobs) = (JobId(1), JobId(2), UnloadedJobs::default());
        let mut subscribers = Subscribers::default();
        let bo = gridshift_scheduler::Subscriber { user: "bo".into(), token_hash: None, uid: None };
        subscribers.join(joined, bo);
        jobs.add(UnloadedJob {
            status: JobStatus { id, user: "ada".into(), ..JobStatus::default() },
            bytes: 0,
            is_wanted: false,
            listed: (Instant::now(), Duration::ZERO),
            claim: None,
            arrival: (0, 0),
            subscribers: Some(subscribers),
        });
        let ignores = |user: &str, submission| {
            jobs.ignores_withdrawal(id, &Caller::User(user.into()), submission)
        };
        assert!(!ignores("ada", id) && !ignores("bo", joined));
        assert!(ignores("bo", id) && ignores("ada", joined) && ignores("ada", JobId(3)));
    }
}
