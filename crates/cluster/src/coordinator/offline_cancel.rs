//! Cancelling a job without a coordinator, as the operator's client does when no node answers.
//!
//! It takes a coordinator's steps in the same order: record the reason in `closing/`, fence DEST,
//! record the ending. Each may be repeated and the first record stands, so it is safe beside a
//! coordinator, which ends every job that it finds in `closing/`.

use std::{sync::Arc, time::Duration};

use gridshift_runtime::Host;
use gridshift_storage::{Destination, ManifestSummary};
use tokio::time::{Instant, timeout};

use super::{Coordinator, closing::verdict, job::Job};
use crate::{
    Error, JobId, JobState, JobStatus,
    blueprint::Blueprint,
    folder::Folder,
    records::{self, Filed, StableFields},
};

/// Returns the job's ending, once nothing more of it can be committed. Gives up after `patience`.
pub(crate) async fn cancel_offline(
    host: &dyn Host,
    folder: &Folder,
    id: JobId,
    patience: Duration,
) -> Result<JobStatus, Error> {
    let mut is_recorded = false;
    let outcome = timeout(patience, cancel(host, folder, id, &mut is_recorded)).await;
    outcome.unwrap_or_else(|_| {
        let reason = "a store does not answer".to_owned();
        Err(if is_recorded {
            Error::CancelUnconfirmed { job: id, reason }
        } else {
            Error::NoCoordinator { cluster: folder.location.clone(), reason }
        })
    })
}

async fn cancel(
    host: &dyn Host,
    folder: &Folder,
    id: JobId,
    is_recorded: &mut bool,
) -> Result<JobStatus, Error> {
    // In this order, since a job's record is removed only after its ending is written.
    let stored = folder.read::<Filed>(&records::job_key(id)).await?;
    if let Some(ending) = records::ending(folder, id).await? {
        return Ok(ending);
    }
    let stored = stored.ok_or(Error::NoSuchJob(id))?;
    let why = (JobState::Cancelled, None);
    let (state, error) = records::begin_closing(folder, id, &why).await?.unwrap_or(why);
    *is_recorded = true;

    let unconfirmed = |reason: &dyn ToString| {
        let reason = reason.to_string().lines().next().unwrap_or_default().to_owned();
        Error::CancelUnconfirmed { job: id, reason }
    };
    let (dest, claim, blank) = match &stored {
        Ok(Filed { record, .. }) => {
            (record.submission.dest.clone(), record.claim, record.blank_status())
        }
        Err(problem) => {
            let stable = StableFields::of(problem).ok_or_else(|| unconfirmed(problem))?;
            (stable.submission.dest.clone(), stable.claim, stable.blank_status(id))
        }
    };
    let fencing = async {
        let Some(claim) = claim else { return Ok(Vec::new()) };
        Destination::new(host.store(&dest)?, dest.clone()).close(claim).await
    };
    let manifests = fencing.await.map_err(|error| unconfirmed(&error))?;

    let (status, committed) =
        stored.ok().and_then(|it| summarise(it, &manifests)).unwrap_or_else(|| {
            let committed = manifests.len() as u64;
            let status = JobStatus { sub_shuffles_committed: committed, ..blank };
            (status, format!("{committed} sub-shuffles are committed."))
        });
    // What an earlier job left in DEST counts only once a leader has checked its inputs.
    let is_first = claim.is_some_and(|claim| claim.generation == 0);
    let is_whole = status.sub_shuffles > 0
        && manifests.len() as u64 == status.sub_shuffles
        && manifests.iter().all(|manifest| is_first || manifest.job == id.0);
    let (state, error) = verdict(state, error, is_whole, Ok(()));
    let error =
        error.map(|it| format!("{it}\n  {committed}\n  Run the same command again to resume."));
    let status = JobStatus { state, error, ..status };
    let first = records::end(folder, &status).await?;
    records::forget(folder, id).await;
    Ok(first.unwrap_or(status))
}

/// The job's status, and a sentence on what is committed. `None` if its plan cannot be read.
fn summarise(filed: Filed, manifests: &[ManifestSummary]) -> Option<(JobStatus, String)> {
    let (now, id) = (Instant::now(), filed.record.id);
    let blueprint = Blueprint::decode(&filed.blueprint).ok()?;
    let mut job = Job::new(now, filed.age, filed.record, blueprint.into());
    for it in manifests {
        let costs = (it.job == id.0).then_some(it.costs);
        job.commit(it.sub_shuffle, it.counts, &it.valid_by_period, costs);
    }
    Some((job.status(now, &[].into()), job.what_is_committed()))
}

impl Coordinator {
    /// Ends the open jobs that are in `closing/`. Each keeps the reason that is recorded there.
    pub(super) async fn follow_closings(self: Arc<Self>, every: Duration) {
        loop {
            tokio::time::sleep(every).await;
            for id in records::closing_jobs(&self.folder).await.unwrap_or_default() {
                self.decide(|scheduler, _| scheduler.end(id, JobState::Cancelled, None));
            }
        }
    }
}
