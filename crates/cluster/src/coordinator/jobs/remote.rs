//! What the end of a job takes if its client is remote, and so can touch no store (journal 4522).

use gridshift_scheduler::{Job, JobRecord, Subscriber};
use gridshift_storage::Location;
use tokio::time::Instant;

use super::JobDirectory;
use crate::{
    Caller, JobState, Policy, coordinator::context::CoordinatorContext, temporary::RENEWAL_INTERVAL,
};

/// The folder around DEST that a remote client who has submitted the job of `record` may write.
pub(super) async fn grant(context: &CoordinatorContext, record: &JobRecord) -> Option<Location> {
    // Whoever has withdrawn is included, since a cancelled job must list its DEST again.
    let submitters = record.wanted_by().into_iter().chain([record.submitter()]);
    let users: Vec<_> = submitters.filter(Subscriber::is_remote).map(|own| own.user).collect();
    if users.is_empty() {
        return None;
    }
    let store = &context.store;
    let policy = Policy::load(&*store.objects, &store.location).await.ok()?;
    let dest = &record.submission.dest;
    users.into_iter().find_map(|user| policy.grant_for(&Caller::User(user), dest).cloned())
}

/// Gives the temporary result of a complete `job` its whole lifetime, however long the job has taken.
pub(super) async fn renew_temporary(context: &CoordinatorContext, job: &Job) {
    let (first_term, _) = job.record().arrival;
    let is_recent =
        job.age(Instant::now()) < RENEWAL_INTERVAL && context.lease.term() == first_term;
    if !is_recent && let Ok(Some(result)) = context.temporary_of(job.record()).await {
        context.retry(|| result.record_use(&context.store)).await;
    }
}

/// Removes the temporary result of a job that has ended, unless the ending that stands, which may be another
/// coordinator's, is a success. What cannot be removed expires.
pub(super) async fn discard_temporary(
    context: &CoordinatorContext,
    directory: &JobDirectory,
    record: &JobRecord,
) {
    if let Ok(Some(result)) = context.temporary_of(record).await
        && directory.get(record.id).await.is_ok_and(|status| status.state != JobState::Committed)
    {
        context.temporary.remove(context, &result).await.ok();
    }
}
