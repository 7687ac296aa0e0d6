//! The status of a job.

use serde::Serialize;

use crate::{JobId, JobStatus};

/// A job's status, with the ids that further commands take.
#[derive(Serialize)]
pub struct JobReport<'a> {
    job: JobId,
    /// The id that withdraws the submission.
    #[serde(skip_serializing_if = "Option::is_none")]
    submission: Option<JobId>,
    /// The NetCDF files that were written.
    #[serde(skip_serializing_if = "Option::is_none")]
    files: Option<&'a [String]>,
    #[serde(flatten)]
    status: &'a JobStatus,
}

impl<'a> JobReport<'a> {
    /// For anybody who asks about the job.
    pub fn of(status: &'a JobStatus) -> Self {
        Self { job: status.id, submission: None, files: None, status }
    }

    /// For whoever has made this `submission` of the job.
    pub fn of_submission(status: &'a JobStatus, submission: JobId) -> Self {
        Self { submission: Some(submission), ..Self::of(status) }
    }

    /// For a job whose result has been copied into these NetCDF `files`.
    pub fn with_files(status: &'a JobStatus, files: &'a [String]) -> Self {
        Self { files: Some(files), ..Self::of(status) }
    }
}
