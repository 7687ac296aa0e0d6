//! Why a job ends, and how that is reconciled with what its DEST holds.

use gridshift_failure::{Failure, FailureKind};
use gridshift_storage::ManifestSummary;
use serde::{Deserialize, Serialize};

use crate::{JobState, JobStatus};

/// How a job is meant to end. It is stored in `closing/JOB`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndReason {
    /// The final state.
    pub state: JobState,
    /// Why the job ends early, if it does.
    pub failure: Option<Failure>,
}

impl EndReason {
    pub(crate) const COMMITTED: Self = Self { state: JobState::Committed, failure: None };
    /// Somebody has cancelled the job.
    pub const CANCELLED: Self = Self { state: JobState::Cancelled, failure: None };

    /// The job cannot succeed.
    pub fn failed(failure: impl Into<Failure>) -> Self {
        Self { state: JobState::Failed, failure: Some(failure.into()) }
    }

    /// How the job really ends, given the result of fencing its DEST and whether that `is_complete`.
    #[must_use]
    pub fn after_fence(self, fence: &FenceResult, is_complete: bool) -> Self {
        match (self.state, &fence.error) {
            (JobState::Failed, Some(error @ gridshift_storage::Error::Store { .. })) => {
                let unfenced = |mut failure: Failure| {
                    failure.message = failure.message.then(format!(
                        "\n  DEST could not be reached to end the job, so more of it may yet \
                         commit: {error}"
                    ));
                    failure
                };
                Self { failure: self.failure.map(unfenced), ..self }
            }
            (JobState::Failed, _) => self,
            (_, Some(error)) => Self::failed(error),
            // A cancel that comes after the last manifest is too late.
            (_, None) if is_complete => Self::COMMITTED,
            (JobState::Committed, None) => Self::failed(Failure::new(
                FailureKind::DamagedResult,
                "a manifest has been removed",
            )),
            (state, None) => Self {
                state,
                failure: Some(Failure::new(FailureKind::Cancelled, "the job was cancelled")),
            },
        }
    }

    /// Completes a job's final `status`. Its failure says what happened, what is `committed`, and what
    /// to do.
    pub fn complete(&self, committed: &str, status: JobStatus) -> JobStatus {
        let failure = self.failure.clone().map(|mut failure| {
            let advice =
                failure.message.texts_mut().find_map(|text| Some((text.find("\n  ")?, text)));
            if let Some((at, text)) = advice {
                text.insert_str(at, &format!("\n  {committed}"));
            } else {
                let resume = format!("\n  {committed}\n  Run the same command again to resume.");
                failure.message = failure.message.then(resume);
            }
            failure
        });
        let error = failure.as_ref().map(ToString::to_string);
        JobStatus { state: self.state, failure, error, ..status }
    }
}

/// What was found in DEST while a job was fenced, so that nothing more of it can commit.
#[derive(Default)]
pub struct FenceResult {
    /// The committed sub-shuffles, as far as they could be read.
    pub manifests: Vec<ManifestSummary>,
    /// Set if the job could not be fenced, or a committed sub-shuffle could not be published.
    pub error: Option<gridshift_storage::Error>,
}

impl FenceResult {
    /// Whether DEST may hold manifests that could not be read.
    pub fn may_lack_manifests(&self) -> bool {
        self.error.is_some() && self.manifests.is_empty()
    }

    /// The final status of a job whose plan cannot be read, and which ends early for `reason`. `blank`
    /// says whose job it is.
    pub fn status_without_plan(&self, reason: EndReason, blank: JobStatus) -> JobStatus {
        let count = self.manifests.len() as u64;
        let committed = if self.may_lack_manifests() {
            "DEST could not be reached or read, so what is committed is not known.".into()
        } else {
            format!("{count} sub-shuffles are committed.")
        };
        let status = JobStatus { sub_shuffles_committed: count, ..blank };
        reason.after_fence(self, false).complete(&committed, status)
    }
}
