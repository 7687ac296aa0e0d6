//! Keeps what jobs read from being written, replaced or deleted (journal 230).

use std::{collections::BTreeSet, slice};

use gridshift_failure::{Failure, FailureKind};
use gridshift_scheduler::{Job, JobPlan};
use gridshift_storage::{Error as StoreError, Location, StoreProvider};

use crate::{Caller, Error, JobId, Policy, Submission, coordinator::context::CoordinatorContext};

/// Refuses a DEST inside a source, where it could take the place of a chunk. A DEST that is a source
/// already holds other data, and is refused for that.
pub(super) async fn check_outside_sources(
    submission: &Submission,
    real_dest: &Location,
    stores: &dyn StoreProvider,
) -> Result<(), StoreError> {
    let others = submission.request.other_sources().into_iter().map(str::parse);
    let others: Vec<_> = others.collect::<Result<_, _>>()?;
    for source in others.iter().chain([&submission.source]) {
        let real_source = stores.resolve_links(source).await?;
        if *real_dest != real_source && real_dest.is_within(&real_source) {
            return Err(StoreError::inside(&submission.dest, format!("SOURCE, {source}")));
        }
    }
    Ok(())
}

/// `replaced` with its links resolved, if `caller` may write there.
pub(super) async fn permit_replacing(
    policy: &Policy,
    caller: &Caller,
    replaced: &[Location],
    stores: &dyn StoreProvider,
) -> Result<Vec<Location>, Error> {
    let mut permitted = Vec::new();
    for place in replaced {
        permitted.push(policy.permit_write(caller, place, stores).await?);
    }
    Ok(permitted)
}

/// Refuses a `plan` that reads what its client will replace. The input would be lost, and after a kill
/// nobody could tell whether the same command would apply the request to its own result.
pub(super) async fn check_are_not_read(
    plan: &JobPlan,
    also_read: Option<Location>,
    replaced: &[Location],
    real_dest: &Location,
    stores: &dyn StoreProvider,
) -> Result<(), Error> {
    if replaced.is_empty() {
        return Ok(());
    }
    let Some(place) = plan.reads_in(stores, replaced).await?.or(also_read) else {
        return Ok(());
    };
    // A client deletes a staging folder with which its request conflicts.
    let is_staging = place.is_within(real_dest);
    let kind = if is_staging { FailureKind::InvalidRequest } else { FailureKind::DestConflict };
    let refusal =
        format!("{place} is not overwritten: the request reads it\n  Choose another name.");
    Err(Error::Refused(Failure::new(kind, refusal).about(place)))
}

/// Refuses to delete what an open job writes or reads, also one that arrives meanwhile.
pub(super) async fn check_is_unused(
    context: &CoordinatorContext,
    dest: &Location,
) -> Result<(), Error> {
    let (stores, mut checked) = (context.scope.host().stores(), BTreeSet::new());
    loop {
        let next = context.scheduler.read(|scheduler| {
            let is_next = |job: &&Job| !job.is_ending() && checked.insert(job.id());
            let job = scheduler.jobs().iter().find(is_next)?;
            Some((job.id(), job.record().real_dest.clone(), job.plan().clone()))
        });
        let Some((job, written, plan)) = next.flatten() else { return Ok(()) };
        let read = match written.filter(|written| written.is_within(dest)) {
            None => plan.reads_in(stores, slice::from_ref(dest)).await,
            written => Ok(written),
        };
        // A job that has ended since has lost its tables of references.
        let is_open = context.scheduler.read(|scheduler| scheduler.jobs().active(job).is_some());
        if is_open != Some(false) && read?.is_some() {
            return Err(in_use(job, dest));
        }
    }
}

/// The refusal to delete `dest` while `job` is open.
pub(super) fn in_use(job: JobId, dest: &Location) -> Error {
    let refusal = format!("job {job} is using {dest}\n  Wait for it, or cancel it first.");
    Error::refused(FailureKind::DestConflict, refusal)
}
