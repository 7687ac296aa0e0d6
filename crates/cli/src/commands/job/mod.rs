//! `gridshift run`, `wait` and `cancel`

mod netcdf;
mod overwrite;
mod progress;
mod renames;
mod repeated_overwrite;
mod run;
mod summary;
mod trace;

use std::{path::Path, time::Duration};

use anyhow::{Result, anyhow, bail};
use clap::Args;
use gridshift_cluster::{Client, JobId, JobState, JobStatus, Submitted};
use gridshift_storage::Location;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::progress::ProgressDisplay;
pub use self::{
    progress::{bytes_bar, progress_text},
    run::RunCommand,
    summary::{print_job, state_name},
};
use super::{listing, results::destination};
use crate::{
    options::ClientArgs,
    output::{ExitState, Output, explain},
    signals::{has_lost_parent, was_terminated},
};

/// How long a client that has lost its cluster reads DEST to say what is committed.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(10);
/// A batch system is taken to signal all processes of an allocation within this time.
const SIGNAL_SKEW: Duration = Duration::from_secs(2);
/// How long a client that got SIGTERM waits to learn whether its cluster goes on.
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Args)]
pub struct WaitCommand {
    /// The cluster's folder
    cluster: Location,
    /// The job's id. Ctrl-C ends the waiting, and not the job
    job: JobId,
    #[command(flatten)]
    client: ClientArgs,
}

impl WaitCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let client = self.client.connect_for_job(&self.cluster).await?;
        let status = client.watch(self.job).await?;
        if status.state.has_ended() && status.dest.is_empty() {
            // The job's record was lost, and with it the name of its DEST.
            print_job(&status, output);
            return Ok(ExitState::Failed);
        }
        // Another user's DEST is shown as a word, and not as a path.
        let dest = Location::from_typed(&status.dest)?;
        let never_withdrawn = Submitted { job: self.job, submission: self.job };
        let ending =
            follow(&client, Nodes::Shared, never_withdrawn, &CancellationToken::new(), output)
                .await;
        let mut status = explain_lost_job(ending, &dest).await?;
        let is_folder = Path::new(&status.dest).is_absolute();
        listing::list_after(&dest, &mut status, is_folder && self.client.token()?.is_some()).await;
        Ok(conclude(&status, output))
    }
}

#[derive(Args)]
pub struct CancelCommand {
    /// The cluster's folder
    cluster: Location,
    /// The job's id
    job: JobId,
    /// Withdraw only this submission, as Ctrl-C does: the job goes on if an identical one wants it
    #[arg(long, value_name = "ID")]
    submission: Option<JobId>,
    #[command(flatten)]
    client: ClientArgs,
}

impl CancelCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let client = self.client.connect_for_job(&self.cluster).await?;
        let status = match self.submission {
            Some(submission) => client.withdraw(Submitted { job: self.job, submission }).await?,
            None => client.cancel(self.job).await?,
        };
        print_job(&status, output);
        Ok(ExitState::Done)
    }
}

/// Whose nodes a job runs on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Nodes {
    /// This command has started them, and stops them when it ends.
    Private,
    Shared,
}

/// Whether every node is leaving too, as at the end of a batch allocation.
async fn is_cluster_stopping(client: &Client) -> bool {
    sleep(SIGNAL_SKEW).await;
    let status = timeout(STATUS_TIMEOUT, client.status()).await;
    !matches!(status, Ok(Ok(status)) if status.nodes.iter().any(|node| !node.is_draining))
}

/// Shows the job's progress until it ends, and withdraws the submission on `stop`. After a SIGTERM
/// that also stops the nodes it does not, since cancelling would delete their checkpoints.
async fn follow(
    client: &Client,
    nodes: Nodes,
    submitted @ Submitted { job, .. }: Submitted,
    stop: &CancellationToken,
    output: Output,
) -> Result<JobStatus> {
    let mut progress = ProgressDisplay::new(output.progress);
    while let Some(status) = stop.run_until_cancelled(client.watch(job)).await {
        let status = status?;
        progress.show(&status);
        if status.state.has_ended() {
            return Ok(status);
        }
    }
    drop(progress);
    if has_lost_parent() && !was_terminated() {
        // The parent may have been the first to get the SIGTERM that ends a whole allocation.
        sleep(SIGNAL_SKEW).await;
    }
    if was_terminated() && (nodes == Nodes::Private || is_cluster_stopping(client).await) {
        bail!(
            "job {job} was stopped by SIGTERM, and so were its nodes\n  Run the same command again, which goes on from what they have saved."
        );
    }
    // The nodes of the next allocation may have taken the job over already.
    if was_terminated() && std::env::var_os("SLURM_JOB_ID").is_some() {
        bail!(
            "this Slurm job is ending, and job {job} goes on without it\n  `gridshift wait` follows it, and `gridshift cancel` ends it."
        );
    }
    output.note("cancelling; Ctrl-C again quits without waiting for that");
    let status = client.withdraw(submitted).await?;
    if !status.state.has_ended() {
        output.note(format_args!(
            "job {job} goes on, because an identical request wants it; `gridshift cancel` ends it"
        ));
    }
    Ok(status)
}

/// Reports how a job ended.
fn conclude(status: &JobStatus, output: Output) -> ExitState {
    print_job(status, output);
    if status.state == JobState::Committed { ExitState::Done } else { ExitState::Failed }
}

/// Adds to an error what DEST says is committed, for when the cluster can no longer be asked.
async fn explain_lost_job(ending: Result<JobStatus>, dest: &Location) -> Result<JobStatus> {
    let Err(error) = ending else { return ending };
    let format = gridshift_formats::metadata_format();
    let report = async { anyhow::Ok(destination(dest)?.verify(false, format).await?) };
    let committed = match timeout(VERIFY_TIMEOUT, report).await {
        Ok(Ok(report)) => report.to_string().trim_end().replace('\n', "\n  "),
        _ => format!("`gridshift verify {dest}` says what is committed."),
    };
    Err(anyhow!("{}\n  {committed}", explain(&error)))
}
