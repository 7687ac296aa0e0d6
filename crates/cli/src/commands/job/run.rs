//! `gridshift run`

use std::{num::NonZeroUsize, path::PathBuf, slice, time::Duration};

use anyhow::{Result, anyhow, bail};
use clap::Args;
use gridshift_cluster::{
    Client, JobId, JobState, JobStatus, Submission, Submitted, estimate, reports::JobReport,
};
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::ListingStep;
use gridshift_storage::{Location, OsStores, WriteMode};
use tokio_util::sync::CancellationToken;

use super::{
    Nodes, conclude, destination, explain_lost_job, follow, listing,
    netcdf::NetCdfWriter,
    overwrite::{Overwrite, discard},
    renames::Renamer,
    repeated_overwrite::after_earlier_overwrite,
    summary::print_files,
    trace::{self, TraceFile},
};
use crate::{
    launch::PrivateCluster,
    metadata_limit,
    options::{ClientArgs, NodeArgs, RequestArgs},
    output::{ExitState, Output, UsageError, failure_of, print_stderr},
    signals::stop_requested,
};

/// The timeout for looking up the status page's address, which is optional and must not add a whole
/// `--patience` to a wait.
const PAGE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// How often an update is repeated because its source has changed while it ran.
const MAX_FURTHER_UPDATES: usize = 3;

const HELP_TEMPLATE: &str = "\
{about}

{usage-heading} gridshift run SOURCE DEST [OPTIONS]

Examples:
  The 90th percentile of each of two years:
    gridshift run era.zarr p90.zarr --var t2m --sel time=2019..2020 --by year --reduce quantile:0.9
  Monthly means of NetCDF files, as a NetCDF file for each year:
    gridshift run 'era5/*.nc' 'mean_{year}.nc' --var t2m --by month --reduce mean
  A copy that is quick to read as time series:
    gridshift run era.zarr series.zarr --var t2m --chunks time=all,lat=10,lon=10

{all-args}";

#[derive(Args)]
#[command(help_template = HELP_TEMPLATE)]
pub struct RunCommand {
    /// A Zarr store, NetCDF files (a file, a folder or a quoted glob), or synthetic data: `synth://?years=1980..2024&grid=300x600&seed=7`
    source: Location,
    /// Where the result goes: a Zarr folder, or a NetCDF file if it ends in .nc. With {year},
    /// {year}-{month} or {year}-{month}-{day} in that name, there is a file for each period
    dest: Location,
    #[command(flatten)]
    request: RequestArgs,
    #[command(flatten)]
    running: RunningArgs,
}

#[derive(Args)]
#[command(next_help_heading = "Running")]
#[allow(clippy::struct_excessive_bools, reason = "they are flags")]
struct RunningArgs {
    /// Replace an earlier result at DEST, once the new one is complete
    #[arg(long, conflicts_with_all = ["detach", "sink"])]
    overwrite: bool,
    /// Bring the result at DEST up to date, and compute only what has changed
    #[arg(long, conflicts_with_all = ["overwrite", "sink", "staging"])]
    update: bool,
    /// Let the update drop values that the result holds and its source no longer gives
    #[arg(long, requires = "update")]
    allow_loss: bool,
    /// Name a series of NetCDF files, to which any request with this name may add periods
    #[arg(long, value_name = "NAME")]
    series: Option<String>,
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
    /// Cancel when stdin closes, so as not to outlive the parent process
    #[arg(long)]
    exit_with_stdin: bool,
    /// For the Python package: DEST is a hidden staging folder, whose earlier result may be deleted
    #[arg(long, hide = true)]
    staging: bool,
    /// For the Python package: a file that the result will replace, and the job must not read
    #[arg(long, hide = true, requires = "staging")]
    replaces: Vec<Location>,
    /// For benchmarks: compute the result and throw it away. DEST is neither read nor written
    #[arg(long, hide = true)]
    sink: bool,
    /// For benchmarks: send every value of a quantile, and not only those that can matter
    #[arg(long = "no-cutoffs", hide = true)]
    no_feedback: bool,
    /// For benchmarks: compute all of it, and keep nothing for other jobs
    #[arg(long, hide = true)]
    no_reuse: bool,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    client: ClientArgs,
}

impl RunCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let Self { source, dest, request, running: args } = self;
        let stop = stop_requested(args.exit_with_stdin)?;
        if args.cluster.is_some() && args.node != NodeArgs::default() {
            bail!(UsageError(
                "the nodes of --cluster have their options already; give them to `up` or `node`"
                    .into()
            ));
        }
        if args.user.is_some() && args.cluster.is_some() && args.client.token()?.is_some() {
            print_stderr("warning: --user is ignored, since your token says whose job this is");
        }
        if args.series.is_some() && !dest.is_netcdf() {
            bail!(UsageError(format!("--series is for NetCDF files, and {dest} is a Zarr store")));
        }
        if args.update && dest.is_netcdf() {
            bail!(UsageError(format!(
                "{dest} is NetCDF, which cannot be updated in place\n  Write to Zarr, or use --overwrite."
            )));
        }
        let mode = if args.update {
            WriteMode::Update
        } else if args.overwrite && dest.is_repository() {
            WriteMode::Recompute
        } else {
            WriteMode::Resume
        };
        let submission = Submission {
            request: request.into_plan(&source)?,
            source,
            dest,
            mode,
            allows_loss: args.allow_loss,
            user: args.user.clone(),
            sink: args.sink,
            allows_feedback: !args.no_feedback,
            // Local nodes end with the job, and their cache with them.
            reuse: !args.no_reuse && args.cluster.is_some(),
            trace: args.trace.is_some(),
            fill: false,
        };
        let runner = Runner { args, stop, output };
        if submission.dest.is_netcdf() && !runner.args.sink {
            runner.write_netcdf(submission).await
        } else if let (true, Some(cluster)) = (runner.args.detach, &runner.args.cluster) {
            runner.detach(submission, cluster).await
        } else if runner.args.overwrite && mode != WriteMode::Recompute {
            runner.overwrite(submission).await
        } else if runner.args.update {
            runner.update(submission).await
        } else if runner.args.staging {
            Ok(conclude(&runner.run_in_staging(submission, &runner.args.replaces).await?, output))
        } else {
            Ok(conclude(&runner.run(submission, Vec::new()).await?, output))
        }
    }
}

/// The ways to run a submission.
struct Runner {
    args: RunningArgs,
    stop: CancellationToken,
    output: Output,
}

impl Runner {
    fn renamer(&self) -> Renamer<'_> {
        Renamer { cluster: self.args.cluster.as_ref(), client: &self.args.client }
    }

    async fn detach(&self, submission: Submission, cluster: &Location) -> Result<ExitState> {
        let (client, Submitted { job, submission }) =
            self.submit(submission, Vec::new(), cluster).await?;
        let status = client.watch(job).await?;
        let advice = format!("job {job} is recorded\n  gridshift wait {cluster} {job}");
        self.output.answer(&JobReport::of_submission(&status, submission), advice);
        Ok(ExitState::Done)
    }

    /// Runs an update, and a few more while the source changes under them. Each keeps what still holds.
    async fn update(&self, submission: Submission) -> Result<ExitState> {
        let first = self.run(submission.clone(), Vec::new()).await;
        if first
            .as_ref()
            .is_err_and(|error| failure_of(error, "").kind == FailureKind::DestConflict)
        {
            self.finish_earlier_update(&submission.dest).await;
        }
        let mut status = first?;
        for _ in 0..MAX_FURTHER_UPDATES {
            let kind = status.failure.as_ref().map(|failure| failure.kind);
            if kind != Some(FailureKind::SourceChanged) || self.stop.is_cancelled() {
                break;
            }
            self.output
                .note("DEST or the source has changed meanwhile, so the update starts again");
            status = self.run(submission.clone(), Vec::new()).await?;
        }
        Ok(conclude(&status, self.output))
    }

    /// A holder of a token may have no access to DEST.
    fn has_rights_of_nodes(&self) -> bool {
        self.args.client.token().is_ok_and(|token| token.is_none() || self.args.cluster.is_none())
    }

    /// Whether the groups above the DEST of `submission` may lie in folders that only this user can read.
    fn may_be_hidden_from_nodes(&self, Submission { dest, sink, .. }: &Submission) -> bool {
        dest.as_path().is_some() && !sink && !self.has_rights_of_nodes()
    }

    /// An update that was killed in its last step needs no source, so a refusal must not leave it half installed.
    async fn finish_earlier_update(&self, dest: &Location) {
        let finishing = async {
            let format = gridshift_formats::metadata_format();
            anyhow::Ok(Box::pin(destination(dest)?.finish_committed_update(format)).await?)
        };
        // A cluster with tokens finishes its own updates.
        if self.has_rights_of_nodes()
            && unless_stopped(&self.stop, finishing).await.unwrap_or(false)
        {
            self.output.note("an earlier update, which was interrupted, is now finished");
            if let Some(warning) = listing::list_again(dest).await {
                print_stderr(format_args!("warning: {warning}"));
            }
        }
    }

    async fn overwrite(&self, submission: Submission) -> Result<ExitState> {
        let once = || Box::pin(self.overwrite_once(&submission));
        let status = after_earlier_overwrite(&submission.dest, &self.stop, once).await?;
        Ok(conclude(&JobStatus { dest: submission.dest.to_string(), ..status }, self.output))
    }

    async fn overwrite_once(&self, submission: &Submission) -> Result<JobStatus> {
        let mut overwrite = Overwrite::begin(submission, self.renamer()).await?;
        let mut status = loop {
            let staged = Submission { dest: overwrite.staging.clone(), ..submission.clone() };
            let ending = self.run_in_staging(staged, overwrite.replaced()).await;
            // A hidden folder may show that it is closed only once its result has been deleted.
            let is_conflict = |error| failure_of(error, "").kind == FailureKind::DestConflict;
            if !(ending.as_ref().is_err_and(is_conflict)
                && overwrite.pass_over_closed_staging().await?)
            {
                break ending?;
            }
        };
        status.warnings.append(&mut overwrite.warnings);
        if status.state == JobState::Committed {
            listing::take(&submission.dest, ListingStep::Unlist).await?;
            let finished = overwrite.finish(status.id.0, self.renamer()).await;
            status.warnings.extend(listing::list_again(&submission.dest).await);
            status.warnings.extend(finished?);
        }
        Ok(status)
    }

    async fn write_netcdf(&self, submission: Submission) -> Result<ExitState> {
        let Self { args, stop, output } = self;
        if args.detach {
            bail!(UsageError("this command writes the NetCDF file, so it cannot --detach".into()));
        }
        let Submission { source, dest, request, .. } = &submission;
        let (series, memory) = (args.series.as_deref(), args.node.memory);
        let writer = NetCdfWriter::begin(
            source,
            dest,
            request,
            args.overwrite,
            series,
            memory,
            args.cluster.is_some(),
        );
        let ((writer, staging), dest) = (unless_stopped(stop, writer).await?, dest.to_string());
        let staged = Submission { dest: staging.folder, request: staging.plan, ..submission };
        let mut status =
            JobStatus { dest, ..self.run_in_staging(staged, &staging.replaces).await? };
        if status.state != JobState::Committed {
            return Ok(conclude(&status, *output));
        }
        output.note("writing NetCDF");
        let stopped = || anyhow!("stopped while writing NetCDF; run the same command again");
        let written = stop.run_until_cancelled(writer.finish()).await.ok_or_else(stopped)??;
        status.warnings.extend(written.warnings);
        print_files(&status, &written.files, *output);
        Ok(ExitState::Done)
    }

    /// Runs into a hidden folder. What an earlier command left there is resumed if it can be, and
    /// is otherwise deleted. The job is refused if it reads that, or anything in `replaced`.
    async fn run_in_staging(
        &self,
        submission: Submission,
        replaced: &[Location],
    ) -> Result<JobStatus> {
        use FailureKind::{DamagedResult, DestConflict, Incompatible, SourceChanged};
        let left = &submission.dest;
        let is_left = match left.as_path() {
            Some(folder) => folder.exists(),
            None => destination(left)?.is_claimed().await?,
        };
        if is_left {
            let ending =
                self.run(submission.clone(), [replaced, slice::from_ref(left)].concat()).await;
            let failure = match &ending {
                Ok(status) => status.failure.clone(),
                Err(error) => Some(failure_of(error, "")),
            };
            let cannot_resume = |failure: Failure| {
                let is_about = |place: &Location| failure.objects.contains(&place.to_string());
                match failure.kind {
                    DamagedResult | SourceChanged => true,
                    DestConflict => !replaced.iter().any(is_about),
                    // Otherwise it is the cluster that has another version.
                    Incompatible => is_about(left),
                    _ => false,
                }
            };
            if !failure.is_some_and(cannot_resume) {
                return ending;
            }
            discard(left, self.renamer()).await?;
        }
        self.run(submission, replaced.to_vec()).await
    }

    /// Follows the job to its end.
    async fn run(&self, submission: Submission, replaced: Vec<Location>) -> Result<JobStatus> {
        let trace_file = self.args.trace.as_deref().map(trace::create).transpose()?;
        let (dest, is_hidden) =
            (submission.dest.clone(), self.may_be_hidden_from_nodes(&submission));
        let ending = if let Some(cluster) = &self.args.cluster {
            let (client, submitted) = self.submit(submission, replaced, cluster).await?;
            let following = follow(&client, Nodes::Shared, submitted, &self.stop, self.output);
            trace::record(trace_file, &client, submitted.job, Box::pin(following)).await
        } else {
            Box::pin(self.run_locally(submission, replaced, trace_file)).await?
        };
        let mut status = explain_lost_job(ending, &dest).await?;
        listing::list_after(&dest, &mut status, is_hidden).await;
        Ok(status)
    }

    async fn submit(
        &self,
        submission: Submission,
        replaced: Vec<Location>,
        cluster: &Location,
    ) -> Result<(Client, Submitted)> {
        let client = unless_stopped(&self.stop, self.args.client.connect_for_job(cluster)).await?;
        // `stop` does not interrupt this: a job that was recorded without our knowing its id could
        // not be cancelled.
        let submit =
            async || Ok(client.submit_replacing(submission.clone(), replaced.clone()).await?);
        let step = match submission.mode {
            WriteMode::Resume => ListingStep::UnlistIfOutdated,
            WriteMode::Update | WriteMode::Recompute => ListingStep::Unlist,
        };
        let goes_first = self.may_be_hidden_from_nodes(&submission);
        let submitted =
            Box::pin(listing::after_unlisting((&submission.dest, step), goes_first, submit))
                .await?;
        announce(&client, submitted.job, self.output).await;
        Ok((client, submitted))
    }

    /// The outer error is from before there was a job, the inner one from after.
    async fn run_locally(
        &self,
        submission: Submission,
        replaced: Vec<Location>,
        trace_file: Option<TraceFile>,
    ) -> Result<Result<JobStatus>> {
        let Self { args, stop, output } = self;
        let start = async {
            // A request that would be refused is refused before any node is started.
            let nodes = args.nodes.map_or(1, usize::from);
            let options = args.node.resolve(nodes);
            let Submission { source, request, .. } = &submission;
            let estimating = estimate(&OsStores, source, request, Some((nodes, &options)));
            metadata_limit::within(source, *output, estimating).await?;
            PrivateCluster::start(nodes, &args.node).await
        };
        let (mut cluster, client) = unless_stopped(stop, Box::pin(start)).await?;
        let client = self.args.client.for_local_job(client);
        let ended = async {
            let submitted @ Submitted { job, .. } = tokio::select! {
                submitted = client.submit_replacing(submission, replaced) => submitted?,
                error = cluster.all_nodes_lost() => return Ok(Err(error)),
            };
            let following = async {
                announce(&client, job, *output).await;
                follow(&client, Nodes::Private, submitted, stop, *output).await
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
        ended
    }
}

/// Names the job. The status page's link holds a key, so it goes only to a terminal and into no log.
async fn announce(client: &Client, job: JobId, output: Output) {
    if !std::io::IsTerminal::is_terminal(&std::io::stderr()) {
        return output.note(format_args!("job {job}"));
    }
    let status = tokio::time::timeout(PAGE_LOOKUP_TIMEOUT, client.status()).await;
    if let Some(page) = status.ok().and_then(|status| status.ok()?.page) {
        output.note(format_args!("job {job}; status page: {page}"));
    }
}

async fn unless_stopped<T>(
    stop: &CancellationToken,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let done = stop.run_until_cancelled(work).await;
    done.unwrap_or_else(|| Err(anyhow!("stopped before the job was submitted")))
}
