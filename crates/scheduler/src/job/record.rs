//! What is recorded of an open job, so that a new coordinator can carry on with it.

use gridshift_storage::{Claim, Location};
use serde::{Deserialize, Serialize};

use super::{retry_budget::RetryBudget, spending::Spending, subscribers::Subscribers};
use crate::{JobId, JobStatus, Place, Submission};

/// A job that was acknowledged, and has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRecord {
    /// The job's id.
    pub id: JobId,
    /// The user who owns the job.
    pub user: String,
    /// What the user asked for.
    pub submission: Submission,
    /// The hash of the request and the source's metadata, as they were when DEST was claimed.
    pub request_hash: String,
    /// The job's fencing token for DEST. A `--sink` job has none, and never touches DEST.
    pub claim: Option<Claim>,
    /// The lease term in which the job was accepted, and its number in that term. A new coordinator
    /// keeps this order.
    pub arrival: (u64, u64),
    /// The job's place among equal jobs. `None` while it is behind too many of its own user's.
    pub place: Option<Place>,
    /// DEST with its links resolved, by which an identical request finds this job.
    pub real_dest: Option<Location>,
    /// The submissions that want this job.
    pub subscribers: Subscribers,
    /// What the job's failures have cost so far.
    pub retries: RetryBudget,
    /// The term of the coordinator under which the job runs, and whose crash it would be charged
    /// for. `None` if it has only waited since the last failover, or is isolated from that coordinator.
    pub running_in_term: Option<u64>,
    /// The work that no manifest records.
    pub spending: Spending,
}

impl JobRecord {
    /// The part of the job's status that is known without its plan.
    pub fn blank_status(&self) -> JobStatus {
        JobStatus {
            id: self.id,
            user: self.user.clone(),
            source: self.submission.source.to_string(),
            dest: self.submission.dest.to_string(),
            sink: self.submission.sink,
            ..JobStatus::default()
        }
    }
}
