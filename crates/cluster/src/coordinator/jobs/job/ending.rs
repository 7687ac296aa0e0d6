//! Why a job ends, and how that is reconciled with what its DEST holds.

use gridshift_storage::ManifestSummary;
use serde::{Deserialize, Serialize};

use crate::{JobState, JobStatus};

/// How a job is meant to end. It is stored in `closing/JOB`, as a pair.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "(JobState, Option<String>)", into = "(JobState, Option<String>)")]
pub(crate) struct EndReason {
    pub state: JobState,
    /// A line that says what happened, and then any indented lines of advice.
    pub error: Option<String>,
}

impl From<(JobState, Option<String>)> for EndReason {
    fn from((state, error): (JobState, Option<String>)) -> Self {
        Self { state, error }
    }
}

impl From<EndReason> for (JobState, Option<String>) {
    fn from(reason: EndReason) -> Self {
        (reason.state, reason.error)
    }
}

impl EndReason {
    pub const COMMITTED: Self = Self { state: JobState::Committed, error: None };
    pub const CANCELLED: Self = Self { state: JobState::Cancelled, error: None };

    pub fn failed(error: impl Into<String>) -> Self {
        Self { state: JobState::Failed, error: Some(error.into()) }
    }

    /// How the job really ends, given the result of fencing its DEST and whether that `is_complete`.
    pub fn after_fence(self, fence: &FenceResult, is_complete: bool) -> Self {
        match (self.state, &fence.error) {
            (JobState::Failed, _) => self,
            (_, Some(error)) => Self::failed(error.to_string()),
            // A cancel that comes after the last manifest is too late.
            (_, None) if is_complete => Self::COMMITTED,
            (JobState::Committed, None) => Self::failed("a manifest has been removed"),
            (state, None) => Self { state, error: Some("the job was cancelled".into()) },
        }
    }

    /// The error for the user: what happened, what is `committed`, and what to do.
    pub fn explain(&self, committed: &str) -> Option<String> {
        let error = self.error.as_ref()?;
        let resume = "Run the same command again to resume.";
        let (what, advice) = error.split_once("\n  ").unwrap_or((error, resume));
        Some(format!("{what}\n  {committed}\n  {advice}"))
    }
}

/// What was found in DEST while a job was fenced, so that nothing more of it can commit.
#[derive(Default)]
pub(crate) struct FenceResult {
    /// The committed sub-shuffles, as far as they could be read.
    pub manifests: Vec<ManifestSummary>,
    /// Set if the job could not be fenced, or a committed sub-shuffle could not be published.
    pub error: Option<gridshift_storage::Error>,
}

impl FenceResult {
    /// The final status of a job whose plan cannot be read. `blank` says whose job it is.
    pub fn status_without_plan(&self, reason: &EndReason, blank: JobStatus) -> JobStatus {
        let count = self.manifests.len() as u64;
        let committed = if self.error.is_some() && count == 0 {
            "DEST could not be reached or read, so what is committed is not known.".into()
        } else {
            format!("{count} sub-shuffles are committed.")
        };
        let error = reason.explain(&committed);
        JobStatus { state: reason.state, error, sub_shuffles_committed: count, ..blank }
    }
}
