//! What is recorded of an open job, so that a new coordinator can carry on with it.

use gridshift_plan::Pipeline;
use gridshift_storage::{Claim, Location};
use serde::{Deserialize, Serialize};

use super::{
    deadline::Deadline,
    spending::Spending,
    subscribers::{Subscriber, Subscribers},
};
use crate::{JobId, JobStatus, Place, Submission};

/// A job that was acknowledged, and has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRecord {
    /// The job's id.
    pub id: JobId,
    /// The user who owns the job.
    pub user: String,
    /// The hash of the token that the job was submitted with. `None` for the operator's.
    pub token_hash: Option<String>,
    /// The account that the token's holder has named.
    pub uid: Option<u32>,
    /// Whether a token's holder has submitted the job, and one may write any of its sources.
    pub has_untrusted_input: bool,
    /// The archives that had uniform access when the job was submitted.
    pub uniform_archives: Vec<Location>,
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
    /// How far the job has come, and the time that it has wasted since.
    pub deadline: Deadline,
    /// The crashes that the job may have caused since it last committed.
    pub crashes: Crashes,
    /// The term of the coordinator under which the job runs, and whose loss would be a setback for it.
    /// `None` if it has only waited since the last failover.
    pub running_in_term: Option<u64>,
    /// The work that no manifest records.
    pub spending: Spending,
}

/// Counts crashes that took with them all knowledge of what was being read. They fail no job. They only
/// make it run in a way that shows whether it is their cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crashes {
    /// The crashes of the job's leaders.
    pub leaders: u32,
    /// The crashes of coordinators under which the job ran.
    pub coordinators: u32,
}

impl Crashes {
    pub(crate) fn total(self) -> u32 {
        self.leaders + self.coordinators
    }
}

impl JobRecord {
    /// Whether a user may have written what this `pipeline` of the job reads. That includes the
    /// intermediate files in their DEST.
    pub fn distrusts_input_of(&self, pipeline: &Pipeline) -> bool {
        self.has_untrusted_input || pipeline.is_dependent() && self.submission.dest.is_confined()
    }

    /// All who have submitted the job, and have not withdrawn.
    pub fn wanted_by(&self) -> Vec<Subscriber> {
        self.subscribers.all(self.submitter())
    }

    /// Who has submitted the job first.
    pub fn submitter(&self) -> Subscriber {
        Subscriber { user: self.user.clone(), token_hash: self.token_hash.clone(), uid: self.uid }
    }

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
