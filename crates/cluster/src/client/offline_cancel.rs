//! Cancels a job without a coordinator, as the operator's client does when no node answers.
//!
//! It takes a coordinator's steps in the same order: record the reason in `closing/`, fence DEST,
//! publish, record the ending. Each may be repeated and the first record stands, so it is safe beside a
//! coordinator, which ends every job that it finds in `closing/` (journal 047).

use std::time::Duration;

use futures::FutureExt;
use gridshift_runtime::Host;
use gridshift_scheduler::{EndReason, FenceResult, Job};
use gridshift_storage::{Claim, Destination, ManifestSummary, StoreProvider};
use tokio::time::{Instant, timeout};

use crate::{
    Error, JobId, JobStatus,
    coordinator::jobs::{
        publication,
        records::{self, StableFields, StoredJob, decode_plan},
    },
    meta_store::MetaStore,
};

/// Returns the job's final status, once nothing more of it can commit. Gives up after `deadline`.
pub(super) async fn cancel_offline(
    host: &dyn Host,
    store: &MetaStore,
    id: JobId,
    deadline: Duration,
) -> Result<JobStatus, Error> {
    let mut is_recorded = false;
    let outcome = timeout(deadline, cancel(host, store, id, &mut is_recorded)).await;
    outcome.unwrap_or_else(|_| {
        let reason = "a store does not answer".to_owned();
        Err(if is_recorded {
            Error::CancelUnconfirmed { job: id, reason }
        } else {
            Error::NoCoordinator { cluster: store.location.clone(), reason }
        })
    })
}

/// Sets `is_recorded` once the cancel is durable, even if DEST cannot be fenced after that.
async fn cancel(
    host: &dyn Host,
    store: &MetaStore,
    id: JobId,
    is_recorded: &mut bool,
) -> Result<JobStatus, Error> {
    // In this order, since a job's record is removed only after its ending is written.
    let stored = store.read::<StoredJob>(&records::job_key(id)).await?;
    if let Some(status) = records::read_ending(store, id).await? {
        return Ok(status);
    }
    let stored = stored.ok_or(Error::NoSuchJob(id))?;
    let earlier = records::begin_closing(store, id, &EndReason::CANCELLED).await?;
    let reason = earlier.unwrap_or(EndReason::CANCELLED);
    *is_recorded = true;

    let unconfirmed = |reason: &dyn ToString| {
        let reason = reason.to_string().lines().next().unwrap_or_default().to_owned();
        Error::CancelUnconfirmed { job: id, reason }
    };
    let (dest, claim, blank) = match &stored {
        Ok(StoredJob { record, .. }) => {
            (record.submission.dest.clone(), record.claim, record.blank_status())
        }
        Err(problem) => {
            let stable = StableFields::of(problem).ok_or_else(|| unconfirmed(problem))?;
            (stable.submission.dest.clone(), stable.claim, stable.blank_status(id))
        }
    };
    let job = stored.ok().and_then(|stored| restore(stored, host.stores()));
    let ending = async {
        let claimed = claim.map(|claim| host.destination(&dest).map(|dest| (dest, claim)));
        end(claimed.transpose()?, job, reason, blank).await
    };
    let status = ending.boxed().await.map_err(|error| unconfirmed(&error))?;
    let earlier = records::write_ending(store, &status).await?;
    records::remove_job(store, id).await;
    Ok(earlier.unwrap_or(status))
}

/// Fences the `job` in the DEST that it has `claimed`, and returns its final status. Only a node can make
/// the final check, so a complete job is committed only if it has passed that already.
async fn end(
    claimed: Option<(Destination, Claim)>,
    job: Option<Job>,
    reason: EndReason,
    blank: JobStatus,
) -> gridshift_storage::Result<JobStatus> {
    let (mut fence, mut is_published) = (FenceResult::default(), false);
    if let Some((dest, claim)) = claimed
        && let Some(manifests) = close_unless_gone(&dest, claim).await?
    {
        fence.manifests = manifests;
        match &job {
            Some(job) => is_published = publication::publish(&dest, job, false).await?,
            None => publication::settle(&dest, claim).await?,
        }
    }
    let Some(mut job) = job else { return Ok(fence.status_without_plan(reason, blank)) };
    job.add_manifests(&fence.manifests);
    Ok(job.final_status(Instant::now(), &reason.after_fence(&fence, is_published), false))
}

/// Closes the job of `claim`. `None` if its result has been deleted or replaced, which fences it as well.
async fn close_unless_gone(
    dest: &Destination,
    claim: Claim,
) -> gridshift_storage::Result<Option<Vec<ManifestSummary>>> {
    // Without the folder around it, DEST may only be on a volume that this machine lacks.
    let is_in_sight = || {
        dest.location().split_name().is_none_or(|(parent, _)| {
            parent.as_path().is_none() || parent.file_metadata().is_some()
        })
    };
    match dest.close(claim, gridshift_formats::metadata_format()).await {
        Err(gridshift_storage::Error::Fenced { .. }) if is_in_sight() => Ok(None),
        closed => closed.map(Some),
    }
}

/// `None` if the job's plan cannot be read.
fn restore(job: StoredJob, stores: &dyn StoreProvider) -> Option<Job> {
    let plan = decode_plan(&job.plan, &job.record.submission, stores).ok()?;
    Some(Job::new(Instant::now(), job.age, job.record, plan.into()))
}
