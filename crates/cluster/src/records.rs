//! Job records: all that a new coordinator needs to carry on.

use std::time::Duration;

use gridshift_store::Claim;
use serde::{Deserialize, Serialize};

use crate::{
    Error, JobId, JobState, JobStatus, Submission, blueprint::Blueprint, folder::Folder,
    retry_budget::RetryBudget,
};

/// How many endings the folder keeps.
const ENDINGS_KEPT: usize = 1000;

/// A job that was acknowledged, and has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobRecord {
    pub id: JobId,
    pub user: String,
    pub submission: Submission,
    /// Of the request and the source's metadata, as they were when DEST was claimed.
    pub request_hash: String,
    /// Its right to write to DEST. A `--sink` job has none, and never touches DEST.
    pub claim: Option<Claim>,
    /// The term that took it in, and its number in that term. A successor keeps this order.
    pub arrival: (u64, u64),
    /// What its failures have cost so far.
    #[serde(default)]
    pub retries: RetryBudget,
    /// The term of the coordinator under which it runs, and whose crash it would be charged for.
    /// `None` if it has only waited since the last takeover.
    #[serde(default)]
    pub running_in_term: Option<u64>,
}

impl JobRecord {
    /// What can be said of the job without its plan.
    pub fn blank_status(&self) -> JobStatus {
        JobStatus {
            id: self.id,
            user: self.user.clone(),
            source: self.submission.source.to_string(),
            dest: self.submission.dest.to_string(),
            sink: self.submission.sink,
            ..JobStatus::default()
        }
    }

    /// Files the job, which is so old now, with its plan.
    pub async fn save(
        &self,
        folder: &Folder,
        blueprint: &Blueprint,
        age: Duration,
    ) -> Result<(), Error> {
        let filed = Filed { record: self.clone(), age, blueprint: blueprint.encode() };
        folder.write(&format!("jobs/{}", self.id), &filed).await
    }
}

/// A job as the folder has it. With its plan, so that a successor need not look at any source.
#[derive(Serialize, Deserialize)]
pub(crate) struct Filed {
    #[serde(flatten)]
    pub record: JobRecord,
    /// When it was written. Nodes' clocks may say anything, so it is not a time of day.
    pub age: Duration,
    #[serde(with = "hex")]
    pub blueprint: Vec<u8>,
}

/// The jobs that have a record, and how long ago each was saved. Only the store's clock is used:
/// this coordinator's lease, which it has just written, stands for the present.
pub(crate) async fn filed_jobs(folder: &Folder) -> Result<Vec<(JobId, Duration)>, Error> {
    let (jobs, leases) = futures::try_join!(folder.list("jobs"), folder.list("lease"))?;
    let since = |written| leases.last()?.1.duration_since(written).ok();
    let job = |(name, at): (String, _)| Some((name.parse().ok()?, since(at).unwrap_or_default()));
    Ok(jobs.into_iter().filter_map(job).collect())
}

/// The record of `job`, unless it has ended.
pub(crate) async fn open_job(folder: &Folder, job: JobId) -> Result<Option<Filed>, Error> {
    let key = format!("jobs/{job}");
    let (filed, ending) = futures::try_join!(folder.read(&key), ending(folder, job))?;
    if ending.is_some() {
        forget(folder, job).await;
        return Ok(None);
    }
    Ok(filed)
}

pub(crate) async fn ending(folder: &Folder, job: JobId) -> Result<Option<JobStatus>, Error> {
    folder.read(&format!("ended/{job}")).await
}

/// Records why a job ends early, before DEST is fenced. A successor that runs into that fence
/// then gives this reason, and not the fence. An earlier word stands, and is returned.
pub(crate) async fn begin_closing(
    folder: &Folder,
    job: JobId,
    why: &(JobState, Option<String>),
) -> Result<Option<(JobState, Option<String>)>, Error> {
    folder.create(&format!("closing/{job}"), why).await
}

/// Records how a job ended. If another coordinator was first, its word stands, and is returned.
pub(crate) async fn end(folder: &Folder, status: &JobStatus) -> Result<Option<JobStatus>, Error> {
    folder.create(&format!("ended/{}", status.id), status).await
}

/// Removes the record of a job whose ending is recorded.
pub(crate) async fn forget(folder: &Folder, job: JobId) {
    folder.remove(&format!("closing/{job}")).await;
    folder.remove(&format!("jobs/{job}")).await;
}

/// Removes the oldest endings.
pub(crate) async fn tidy(folder: &Folder) -> Result<(), Error> {
    for name in folder.names("ended").await?.iter().rev().skip(ENDINGS_KEPT) {
        folder.remove(&format!("ended/{name}")).await;
    }
    Ok(())
}
