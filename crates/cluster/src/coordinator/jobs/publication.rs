//! The last step of a job whose result readers do not see while it runs: an update, or any job in an
//! Icechunk repository (journal 2257).
//!
//! ```text
//!   the verdict of the final check ► the revision is installed ► the snapshot is committed
//! ```
//!
//! The first verdict stands (journal 1742). Anybody may repeat the whole step, at any time.

use futures::FutureExt;
use gridshift_formats::{Repository, RunSnapshot, metadata_format};
use gridshift_scheduler::Job;
use gridshift_storage::{Claim, Destination, Result, WriteMode, panics};

/// Records whether the complete and fenced `job` `has_passed` its final check. If the verdict that stands
/// is a pass, returns true once readers see its result.
pub(crate) async fn publish(dest: &Destination, job: &Job, has_passed: bool) -> Result<bool> {
    let record = job.record();
    let Some(claim) = record.claim else { return Ok(has_passed) };
    let steps = async {
        let has_passed = install(dest, claim, has_passed).await?;
        if let Some(repository) = Repository::of(dest).filter(|_| has_passed) {
            let message =
                &format!("{} {}", record.submission.source, job.plan().physical.history());
            let overwrites = record.submission.mode == WriteMode::Recompute;
            let plan = Some(&job.plan().physical);
            let run = RunSnapshot { job: job.id().0, claim, message, overwrites, plan };
            repository.commit_run(run).await?;
        }
        Ok(has_passed)
    };
    panics::as_error(steps.boxed(), || "publishing the result".into()).await
}

/// For a fenced job that is not reported as committed: makes sure that no coordinator can still pass it.
/// If one already has, the update is installed, since a part of it may be.
pub(crate) async fn settle(dest: &Destination, claim: Claim) -> Result<()> {
    let installed = install(dest, claim, false).boxed();
    panics::as_error(installed, || "finishing the update".into()).await.map(drop)
}

async fn install(dest: &Destination, claim: Claim, has_passed: bool) -> Result<bool> {
    if !claim.is_update() && !dest.location().is_repository() {
        return Ok(has_passed);
    }
    let has_passed = dest.record_verdict(claim, has_passed).await?;
    if has_passed {
        dest.publish_revision(claim, metadata_format()).await?;
    }
    Ok(has_passed)
}
