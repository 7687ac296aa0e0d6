//! Submits, watches and cancels jobs. The coordinator checks the token and the policy for itself.

use std::time::Duration;

use futures::FutureExt;
use gridshift_failure::FailureKind;
use gridshift_plan::LogicalPlan;
use gridshift_storage::{Location, WriteMode, panics};
use http::StatusCode;
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use tokio::time::{Instant, timeout};

use super::{
    call::{Call, location, parse},
    response::{self, Rejection, Response},
};
use crate::{
    Error, JobId, JobStatus, Submission, Submitted, protocol::parsed_json_bytes,
    reports::JobReport, temporary::Temporary,
};

/// How long a call waits for its job to be planned, before it is told to come again.
const MAX_PLANNING_WAIT: Duration = Duration::from_secs(20);

/// The body of a submission.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct JobBody<'a> {
    source: String,
    #[serde(borrow)]
    plan: &'a RawValue,
    dest: Option<String>,
    #[serde(default)]
    mode: Mode,
    #[serde(default)]
    allow_loss: bool,
}

/// The `mode` of xarray's `to_zarr`.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
enum Mode {
    #[default]
    #[serde(rename = "w-")]
    Create,
    #[serde(rename = "w")]
    Overwrite,
    #[serde(rename = "update")]
    Update,
}

impl JobBody<'_> {
    /// Without a `dest` of its own, the result goes to `temporary`.
    pub fn into_submission(self, temporary: Location) -> Result<Submission, Error> {
        let refused = |problem: &str| Error::refused(FailureKind::InvalidRequest, problem);
        if self.allow_loss && self.mode != Mode::Update {
            return Err(refused("`allow_loss` is for the mode `update`"));
        }
        let dest: Location = match self.dest {
            Some(dest) => location(&dest)?,
            None if self.mode == Mode::Create => temporary,
            None => return Err(refused("a temporary result has no `mode`")),
        };
        if dest.is_netcdf() {
            return Err(refused("the nodes write no NetCDF file\n  Write Zarr, or use to_netcdf."));
        }
        Ok(Submission {
            source: location(&self.source)?,
            dest,
            request: LogicalPlan::from_saved_json(self.plan.get())?,
            mode: match self.mode {
                Mode::Create => WriteMode::Resume,
                Mode::Overwrite => WriteMode::Recompute,
                Mode::Update => WriteMode::Update,
            },
            allows_loss: self.allow_loss,
            user: None,
            sink: false,
            allows_feedback: true,
            reuse: true,
            trace: false,
            fill: false,
        })
    }
}

pub(super) async fn submit(
    call: &mut Call<'_>,
    id: JobId,
    wait: Duration,
) -> Result<Response, Rejection> {
    let (body, deadline) = (call.body().await?, Instant::now() + wait);
    call.reserve(parsed_json_bytes(&body)).await?;
    let (cluster, (host, _)) = (&call.node.store().location, call.node.host_and_sandbox());
    let temporary = Temporary::new(cluster, &call.user, id, host.stores()).await?.dest();
    let parsing = panics::spawn_blocking(move || -> Result<_, Rejection> {
        Ok(parse::<JobBody>(&body)?.into_submission(temporary)?)
    });
    let submission = (parsing.await)
        .map_err(|error| Error::failed(FailureKind::Internal, error.to_string()))??;
    let submitting = call.client.submit_as(id, submission, Vec::new(), None);
    let Ok(submitted) = timeout(MAX_PLANNING_WAIT, submitting.boxed()).await else {
        let mut response = response::json(&json!({ "state": "planning" }));
        *response.status_mut() = StatusCode::ACCEPTED;
        return Ok(response);
    };
    let Submitted { job, submission } = submitted?;
    call.admission.keep_only(0);
    let status = status_by(call, job, deadline).await?;
    if job == id && status.user != call.user {
        let problem = format!("job {id} is another user's\n  Choose the id at random.");
        return Err(Error::refused(FailureKind::AccessDenied, problem).into());
    }
    Ok(response::json(&JobReport::of_submission(&status, submission)))
}

/// Stores one chunk of a large operand, for the submission that will have this `id`.
pub(super) async fn attach(call: &mut Call<'_>, id: JobId) -> Result<Response, Rejection> {
    call.max_body_bytes = gridshift_plan::Attached::MAX_STORED_BYTES;
    let bytes = call.body().await?;
    call.client.attach_chunk(id, bytes).await?;
    Ok(response::json(&json!({})))
}

pub(super) async fn watch(
    call: &mut Call<'_>,
    job: JobId,
    wait: Duration,
) -> Result<Response, Rejection> {
    Ok(response::json(&JobReport::of(&status_by(call, job, Instant::now() + wait).await?)))
}

pub(super) async fn cancel(
    call: &mut Call<'_>,
    job: JobId,
    submission: Option<JobId>,
) -> Result<Response, Rejection> {
    let status = match submission {
        Some(submission) => call.client.withdraw(Submitted { job, submission }).await,
        None => call.client.cancel(job).await,
    };
    let status = status.map_err(|error| Rejection::from(error).about_a_job())?;
    Ok(response::json(&JobReport::of(&status)))
}

/// The status of `job` at its end, or else the first one after `deadline`.
async fn status_by(
    call: &mut Call<'_>,
    job: JobId,
    deadline: Instant,
) -> Result<JobStatus, Rejection> {
    loop {
        let _turn = call.admission.user.watches.acquire().await;
        let status = call.client.watch(job).await;
        let status = status.map_err(|error| Rejection::from(error).about_a_job())?;
        if status.state.has_ended() || Instant::now() >= deadline {
            return Ok(status);
        }
    }
}
