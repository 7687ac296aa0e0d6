//! Open jobs whose record or plan this release cannot read.
//!
//! A job that another release recorded is planned again from its request. It goes on only if the
//! new plan has the hash under which DEST was claimed, so that what is committed still fits.

use std::time::Duration;

use gridshift_storage::panics;

use super::{Coordinator, closing::count_committed};
use crate::{
    Caller, Error, JobId, JobState, JobStatus,
    access::OPERATOR,
    blueprint::Blueprint,
    drafting::Draft,
    envelope::Unreadable,
    records::{self, Filed, JobRecord, StableFields},
    versions::RELEASE,
};

impl Coordinator {
    /// Converts a record of another format into one without a plan. If that cannot be done, or the
    /// record is damaged, keeps a copy of it and fails the job.
    pub(super) async fn convert_or_fail(&self, id: JobId, problem: Unreadable) -> Option<Filed> {
        let stable = StableFields::of(&problem);
        if let Some(record) = stable.as_ref().and_then(|stable| stable.to_record(id)) {
            return Some(Filed { record, age: Duration::ZERO, blueprint: Vec::new() });
        }
        self.folder.keep_copy(&records::job_key(id), &problem).await;
        let (status, what_is_committed) = if let Some(stable) = stable {
            let (committed, in_words) = count_committed(
                self.fence_claim(&stable.user, &stable.submission.dest, stable.claim).await,
            );
            (JobStatus { sub_shuffles_committed: committed, ..stable.blank_status(id) }, in_words)
        } else {
            let unknown = "Its DEST could not be reached, since only that record names it.";
            (JobStatus { id, user: OPERATOR.into(), ..JobStatus::default() }, unknown.to_owned())
        };
        let error = format!(
            "the job's record cannot be used: {problem}\n  {what_is_committed}\n  \
             Run the same command again to resume."
        );
        self.record_ending(JobStatus { state: JobState::Failed, error: Some(error), ..status })
            .await;
        None
    }

    /// Makes a plan in place of one that another release made.
    pub(super) async fn plan_again(&self, record: &JobRecord) -> Result<Blueprint, Error> {
        let planning = async {
            let JobRecord { id, user, submission, claim, .. } = record;
            let is_user = submission.dest.is_confined();
            let caller = if is_user { Caller::User(user.clone()) } else { Caller::Operator };
            let Draft { blueprint, outline, request_hash } =
                self.draft(&caller, submission).await?;
            let dest = self.destination(&submission.dest)?;
            // Claiming again checks DEST's coordinates against the source's, and changes nothing.
            if let Some(claim) = *claim
                && (format!("{request_hash:032x}") != record.request_hash
                    || !dest.is_open_to(claim).await?
                    || dest
                        .claim(request_hash, &outline, id.0, gridshift_formats::metadata_format())
                        .await?
                        != claim)
            {
                let advice = "Run the same command again, with a new DEST if this one is refused.";
                return Err(Error::Failed(format!("the new plan does not fit DEST\n  {advice}")));
            }
            tracing::info!(job = %id, "a job of another release was planned again");
            Blueprint::decode(&blueprint)
        };
        let doing = || "planning the job again".into();
        Box::pin(panics::as_error(planning, doing)).await.map_err(|error| {
            Error::Failed(format!(
                "another version of gridshift planned this job, and gridshift {RELEASE} cannot \
                 go on with it: {error}"
            ))
        })
    }
}
