//! The last step of a job whose DEST is an Icechunk repository.

use gridshift_failure::Failure;
use gridshift_formats::{Repository, RunSnapshot};
use gridshift_scheduler::{EndReason, Job};
use gridshift_storage::{Error, WriteMode, panics};

use crate::coordinator::context::CoordinatorContext;

/// Commits the snapshot of the complete `job`, if its DEST is a repository. Says why the job fails
/// otherwise.
pub(super) async fn commit(context: &CoordinatorContext, job: &Job) -> Result<(), EndReason> {
    let record = job.record();
    let Some(claim) = record.claim.filter(|_| record.submission.dest.is_repository()) else {
        return Ok(());
    };
    let commit = async {
        let dest = context.destination(&record.submission.dest)?;
        let message = &format!("{} {}", record.submission.source, job.plan().physical.history());
        let overwrites = record.submission.mode == WriteMode::Recompute;
        let run = RunSnapshot { job: job.id().0, claim, message, overwrites };
        Repository::of(&dest).expect("its name says so").commit_run(run).await
    };
    let committed: Result<_, Error> =
        panics::as_error(Box::pin(commit), || "committing the snapshot".into()).await;
    committed.map(drop).map_err(|error| EndReason::failed(Failure::from(&error)))
}
