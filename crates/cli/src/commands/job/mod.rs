//! `gridshift run`, `wait` and `cancel`

mod progress;
mod summary;
mod trace;

use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

use anyhow::{Result, anyhow, bail};
use clap::Args;
use gridshift_cluster::{Client, JobId, JobState, JobStatus, Submission, Submitted, estimate};
use gridshift_storage::{Destination, Location, OsStores};
use tokio_util::sync::CancellationToken;

use self::{progress::ProgressDisplay, trace::TraceFile};
pub use self::{
    progress::{bytes_bar, progress_text},
    summary::{print_job, state_name},
};
use crate::{
    launch::PrivateCluster,
    options::{ClientArgs, NodeArgs, RequestArgs},
    output::{ExitState, Output, UsageError, explain},
    signals::stop_requested,
};

/// The timeout for looking up the status page's address, which is optional and must not add a whole
/// `--patience` to a wait.
const PAGE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a client that has lost its cluster reads DEST to say what is committed.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
#[allow(clippy::struct_excessive_bools, reason = "they are flags")]
pub struct RunCommand {
    /// A Zarr store, NetCDF files (a file, a folder or a quoted glob), or synthetic data: `synth://?years=1980..2024&grid=300x600&seed=7`
    source: Location,
    /// Where the result goes
    dest: Location,
    /// Run on this cluster [default: on local nodes, which are started and stopped]
    #[arg(long)]
    cluster: Option<Location>,
    /// How many local nodes to start, which share this machine [default: 1]
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    nodes: Option<NonZeroUsize>,
    /// Return as soon as the job is recorded
    #[arg(long, requires = "cluster")]
    detach: bool,
    /// Write a timeline of all nodes, to open at <https://ui.perfetto.dev>
    #[arg(long, value_name = "FILE", conflicts_with = "detach")]
    trace: Option<PathBuf>,
    /// Whose share of the cluster to use; only whoever started the cluster may choose
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// For benchmarks: compute the result and throw it away. DEST is neither read nor written
    #[arg(long)]
    sink: bool,
    /// For benchmarks: send every value of a quantile, and not only those that can matter
    #[arg(long = "no-cutoffs")]
    no_feedback: bool,
    /// For benchmarks: compute all of it, and keep nothing for other jobs
    #[arg(long)]
    no_reuse: bool,
    /// Cancel when stdin closes, so as not to outlive the parent process
    #[arg(long)]
    exit_with_stdin: bool,
    #[command(flatten)]
    request: RequestArgs,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    client: ClientArgs,
}

impl RunCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let stop = stop_requested(self.exit_with_stdin)?;
        let Self { source, dest, user, sink, .. } = self;
        let (request, allows_feedback) = (self.request.into_plan()?, !self.no_feedback);
        // Local nodes end with the job, and their cache with them.
        let reuse = !self.no_reuse && self.cluster.is_some();
        let trace_file = self.trace.as_deref().map(trace::create).transpose()?;
        let trace = trace_file.is_some();
        let submission = Submission {
            source,
            dest,
            request,
            user,
            sink,
            allows_feedback,
            reuse,
            trace,
            fill: false,
        };
        let Some(cluster) = self.cluster else {
            let nodes = self.nodes.map_or(1, usize::from);
            return run_locally(submission, nodes, &self.node, trace_file, &stop, output).await;
        };
        if self.node != NodeArgs::default() {
            bail!(UsageError(
                "the nodes of --cluster have their options already; give them to `up` or `node`"
                    .into()
            ));
        }
        let client = unless_stopped(&stop, self.client.connect_for_job(&cluster)).await?;
        let dest = submission.dest.clone();
        // `stop` does not interrupt this: a job that was recorded without our knowing its id could
        // not be cancelled.
        let submitted @ Submitted { job, .. } = client.submit(submission).await?;
        announce(&client, job, output).await;
        if self.detach {
            let status = client.watch(job).await?;
            let advice = format!("job {job} is recorded\n  gridshift wait {cluster} {job}");
            output
                .answer(&summary::JobOutput::of_submission(&status, submitted.submission), advice);
            return Ok(ExitState::Done);
        }
        let following = follow(&client, submitted, &stop, output);
        conclude(trace::record(trace_file, &client, job, Box::pin(following)).await, &dest, output)
            .await
    }
}

async fn run_locally(
    submission: Submission,
    nodes: usize,
    node: &NodeArgs,
    trace_file: Option<TraceFile>,
    stop: &CancellationToken,
    output: Output,
) -> Result<ExitState> {
    let start = async {
        // A request that would be refused is refused before any node is started.
        let options = node.resolve(nodes);
        estimate(&OsStores, &submission.source, &submission.request, Some((nodes, &options)))
            .await?;
        PrivateCluster::start(nodes, node).await
    };
    let (mut cluster, client) = unless_stopped(stop, start).await?;
    let dest = submission.dest.clone();
    // The outer error is from before there was a job, the inner one from after.
    let ended: Result<Result<JobStatus>> = async {
        let submitted @ Submitted { job, .. } = tokio::select! {
            submitted = client.submit(submission) => submitted?,
            error = cluster.all_nodes_lost() => return Ok(Err(error)),
        };
        let following = async {
            announce(&client, job, output).await;
            follow(&client, submitted, stop, output).await
        };
        // This runs inside `trace::record`, so that the trace is completed even if every node is
        // lost.
        let following = async {
            tokio::select! {
                ending = following => ending,
                error = cluster.all_nodes_lost() => Err(error),
            }
        };
        Ok(trace::record(trace_file, &client, job, Box::pin(following)).await)
    }
    .await;
    cluster.stop().await;
    conclude(ended?, &dest, output).await
}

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
        let dest: Location = status.dest.parse()?;
        let never_withdrawn = Submitted { job: self.job, submission: self.job };
        let ending = follow(&client, never_withdrawn, &CancellationToken::new(), output).await;
        conclude(ending, &dest, output).await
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

async fn announce(client: &Client, job: JobId, output: Output) {
    let status = tokio::time::timeout(PAGE_LOOKUP_TIMEOUT, client.status()).await;
    if let Some(page) = status.ok().and_then(|status| status.ok()?.page) {
        output.note(format_args!("job {job}; status page: {page}"));
    }
}

/// Shows the job's progress until it ends, and withdraws the submission on `stop`.
async fn follow(
    client: &Client,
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
    output.note("cancelling; Ctrl-C again quits without waiting for that");
    let status = client.withdraw(submitted).await?;
    if !status.state.has_ended() {
        output.note(format_args!(
            "job {job} goes on, because an identical request wants it; `gridshift cancel` ends it"
        ));
    }
    Ok(status)
}

/// Reports how a job ended, or that it could not be followed to its end.
async fn conclude(ending: Result<JobStatus>, dest: &Location, output: Output) -> Result<ExitState> {
    let status = match ending {
        Ok(status) => status,
        Err(error) => return Err(with_what_is_committed(&error, dest).await),
    };
    print_job(&status, output);
    Ok(if status.state == JobState::Committed { ExitState::Done } else { ExitState::Failed })
}

async fn unless_stopped<T>(
    stop: &CancellationToken,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let done = stop.run_until_cancelled(work).await;
    done.unwrap_or_else(|| Err(anyhow!("stopped before the job was submitted")))
}

/// Adds to `error` what DEST says is committed, for when the cluster can no longer be asked.
async fn with_what_is_committed(error: &anyhow::Error, dest: &Location) -> anyhow::Error {
    let report = async {
        Destination::new(dest.open()?, dest.clone())
            .verify(false, gridshift_formats::metadata_format())
            .await
    };
    let committed = match tokio::time::timeout(VERIFY_TIMEOUT, report).await {
        Ok(Ok(report)) => report.to_string().trim_end().replace('\n', "\n  "),
        _ => format!("`gridshift verify {dest}` says what is committed."),
    };
    anyhow!("{}\n  {committed}", explain(error))
}
