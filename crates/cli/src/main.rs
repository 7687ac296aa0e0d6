//! The `gridshift` command.
//!
//! ```text
//!   up ─► launch (this machine, Slurm, Dask) ─► node, node, node ◄─┐
//!                                                                  │ found through CLUSTER
//!   run, wait, cancel, status, precompute, share, down ─► client ──┘
//!   plan, describe, verify, delete, synth, token, allow ─► the stores alone
//!   serve ─► plan, describe, schema, compute, one after another, for Python
//! ```
//!
//! **Invariant.** There is one way to run a job: a `run` without a cluster starts the same nodes,
//! and is their client. Stdout holds the answer and nothing else; progress and logs go to stderr.

mod commands;
mod launch;
mod metadata_limit;
mod options;
mod output;
mod signals;
mod stall_watchdog;

use std::{any::TypeId, ffi::OsString, process::ExitCode, time::Duration};

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand, ValueEnum};
use gridshift_storage::Location;
use gridshift_tuning::{TUNING_VARIABLE, Tuning, TuningError};
use tracing_subscriber::EnvFilter;

use crate::{
    commands::{
        access, compute, doctor, drain, edit, inspect, job, node, precompute, reductions, results,
        schema, serve, snapshot, status, synth,
    },
    output::{ExitState, Output},
};

const AFTER_HELP: &str = "\
The 90th percentile of each of two years:
  gridshift run era.zarr p90.zarr --var t2m --sel time=2019..2020 \\
      --chunks time=year,lat=75,lon=75 --by year --reduce quantile:0.9

SOURCE, DEST and CLUSTER are paths, or s3://, gs:// or az:// URLs. SOURCE may also be https://,
or a public bucket, as gs://anonymous@BUCKET/KEY. CLUSTER is a folder that all nodes share.
Exit status: 0 committed; 1 failed; 2 refused, with nothing written.";

/// Rechunk and reduce gridded arrays far too large to hold.
#[derive(Parser)]
#[command(name = "gridshift", version, after_help = AFTER_HELP, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Output")]
    output: Output,
    /// Which log lines to show: a level, or filters such as info,gridshift_shuffle=debug
    /// [default: info for a node, otherwise error]
    #[arg(long, global = true, env = "GRIDSHIFT_LOG", value_name = "FILTER")]
    #[allow(clippy::doc_markdown, reason = "it is shown as help")]
    log: Option<String>,
    /// The form of log lines
    #[arg(long, global = true, env = "GRIDSHIFT_LOG_FORMAT", value_name = "FORMAT")]
    #[arg(value_enum, default_value_t)]
    log_format: LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Rechunk or reduce SOURCE into DEST; the same request again resumes
    Run(Box<job::RunCommand>),
    /// Show the stages of a request, and what it would read, send, spill and write; reads no data
    /// chunk
    Plan(Box<inspect::PlanCommand>),
    /// List the variables of SOURCE
    Describe(inspect::DescribeCommand),
    /// List the reductions that --reduce takes, and their parameters
    Reductions,
    /// Check the chunks of DEST against its manifests, and say what is missing
    Verify(inspect::VerifyCommand),
    /// Delete the result at DEST, and nothing else; the same command finishes an interrupted one
    Delete(results::DeleteCommand),
    /// Say which other accounts may read a result that a shared cluster wrote for you
    Share(results::ShareCommand),
    /// Write a synthetic hourly t2m as Zarr
    Synth(synth::SynthCommand),
    /// Check a site before its first job: stores, ports, scratch speed and read bandwidth
    Doctor(Box<doctor::DoctorCommand>),
    /// Start nodes, and return when they are ready
    Up(launch::UpCommand),
    /// Stop all nodes; unfinished jobs resume after the next `up`
    Down(launch::DownCommand),
    /// Run one node in the foreground
    Node(node::NodeCommand),
    /// Have one node hand over its work and leave
    Drain(drain::DrainCommand),
    /// Show the nodes and jobs of a cluster, or one job
    Status(status::StatusCommand),
    /// Follow a job to its end
    Wait(job::WaitCommand),
    /// Cancel a job; what it has committed stays
    Cancel(job::CancelCommand),
    /// Have the usual statistics of a shared archive computed whenever it is read, and kept
    Precompute(precompute::PrecomputeCommand),
    /// Let other people use a cluster
    #[command(subcommand)]
    Token(access::TokenCommand),
    /// Say which folders the holders of tokens may read and write
    Allow(access::AllowCommand),
    /// Print the metadata and coordinates that a request would write, for the Python package
    #[command(hide = true)]
    Schema(Box<schema::SchemaCommand>),
    /// Apply a patch to the store at DEST, for the Python package
    #[command(hide = true)]
    Edit(edit::EditCommand),
    /// Print where the chunks of an Icechunk snapshot lie, for the Python package
    #[command(hide = true)]
    Snapshot(snapshot::SnapshotCommand),
    /// Print the result of a request that fits in memory, for the Python package
    #[command(hide = true)]
    Compute(Box<compute::ComputeCommand>),
    /// Begin to import the modules of a function that `compute` may call, for the Python package
    #[command(hide = true)]
    StartImports(commands::imports::StartImportsCommand),
    /// Run the commands that arrive on stdin, for the Python package
    #[command(hide = true)]
    Serve,
    /// Print the steps that are missing between some sources, for the Python package
    #[command(hide = true)]
    FindGaps(commands::seams::FindGapsCommand),
    /// Print which of some results a web server shows as an input, for the Python package
    #[command(hide = true)]
    FindInput(results::FindInputCommand),
    /// Bring the consolidated metadata of the groups above DEST up to date, for the Python package
    #[command(hide = true)]
    ConsolidateAbove(results::ConsolidateAboveCommand),
    /// Print units in one spelling, for the Python package
    #[command(hide = true)]
    SpellUnits(commands::units::SpellUnitsCommand),
    /// Print the endpoint, region and keys that AWS's settings give, for the Python package
    #[command(hide = true)]
    StoreOptions(commands::store_options::StoreOptionsCommand),
    /// Read a source's metadata for a node, in a sandboxed child process
    #[command(name = gridshift_cluster::SANDBOX_SUBCOMMAND, hide = true)]
    Sandbox,
}

#[derive(Clone, Copy, Default, ValueEnum)]
enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Parses the command line, on which any location may be a relative path.
fn parse_arguments(arguments: impl Iterator<Item = OsString>) -> Result<Cli, clap::Error> {
    fn with_typed_locations(command: clap::Command) -> clap::Command {
        let adapt = |argument: clap::Arg| {
            let is_location = argument.get_value_parser().type_id() == TypeId::of::<Location>();
            if is_location { argument.value_parser(Location::from_typed) } else { argument }
        };
        command.mut_args(adapt).mut_subcommands(with_typed_locations)
    }
    let mut command = with_typed_locations(Cli::command());
    let matches = command.try_get_matches_from_mut(arguments)?;
    Cli::from_arg_matches(&matches).map_err(|error| error.format(&mut command))
}

fn main() -> ExitCode {
    let cli = match parse_arguments(std::env::args_os()) {
        Ok(cli) => cli,
        Err(error) => return output::report_usage_error(error).into(),
    };
    start_logging(&cli);
    let output = cli.output;
    if let Err(error) = show_tuning(&cli) {
        return output
            .error(&output::UsageError(format!("{TUNING_VARIABLE}: {error}")).into(), false)
            .into();
    }
    let only_asks = matches!(cli.command, Command::Status(_) | Command::Wait(_));
    execute(cli.command, output).unwrap_or_else(|error| output.error(&error, only_asks)).into()
}

fn execute(command: Command, output: Output) -> anyhow::Result<ExitState> {
    let threads = match &command {
        Command::Node(node) => node.prepare_process(),
        Command::Sandbox => {
            return Ok(gridshift_cluster::run_subprocess().map(|()| ExitState::Done)?);
        }
        _ => std::thread::available_parallelism().map_or(1, usize::from),
    };
    // The async threads only move bytes between sockets and queues. Computing is on blocking
    // threads.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.clamp(2, 8))
        .thread_stack_size(1 << 20)
        .thread_keep_alive(Duration::from_secs(3))
        .enable_all()
        .build()?;
    let run = async |command, output| match command {
        Command::Run(run) => run.execute(output).await,
        Command::Plan(plan) => plan.execute(output).await,
        Command::Describe(describe) => describe.execute(output).await,
        Command::Reductions => Ok(reductions::list(output)),
        Command::Verify(verify) => verify.execute(output).await,
        Command::Delete(delete) => delete.execute(output).await,
        Command::Share(share) => share.execute(output).await,
        Command::FindGaps(find) => find.execute(output),
        Command::FindInput(find) => find.execute(output).await,
        Command::ConsolidateAbove(above) => Ok(above.execute(output).await),
        Command::SpellUnits(spell) => Ok(spell.execute(output)),
        Command::StoreOptions(options) => options.execute(output).await,
        Command::Edit(edit) => edit.execute(output).await,
        Command::Snapshot(snapshot) => snapshot.execute(output).await,
        Command::Synth(synth) => synth.execute(output).await,
        Command::Doctor(doctor) => doctor.execute(output).await,
        Command::Up(up) => up.execute(output).await,
        Command::Down(down) => down.execute(output).await,
        Command::Node(node) => node.execute().await,
        Command::Drain(drain) => drain.execute(output).await,
        Command::Status(status) => status.execute(output).await,
        Command::Wait(wait) => wait.execute(output).await,
        Command::Cancel(cancel) => cancel.execute(output).await,
        Command::Precompute(precompute) => precompute.execute(output).await,
        Command::Token(token) => token.execute(output).await,
        Command::Allow(allow) => allow.execute(output).await,
        Command::Schema(schema) => schema.execute(output).await,
        Command::Compute(compute) => compute.execute(output).await,
        Command::StartImports(start) => Ok(start.execute(output)),
        Command::Sandbox | Command::Serve => anyhow::bail!("this needs a process of its own"),
    };
    if matches!(command, Command::Serve) {
        for serve::Request { arguments, attachments } in serve::requests()? {
            match parse_arguments(["gridshift".into()].into_iter().chain(arguments)) {
                Ok(Cli { mut command, output, .. }) => {
                    if let Command::Compute(compute) = &mut command {
                        compute.attachments = attachments;
                    }
                    (runtime.block_on(run(command, output)))
                        .unwrap_or_else(|error| output.error(&error, false))
                }
                Err(error) => output::report_usage_error(error),
            };
        }
        return Ok(ExitState::Done);
    }
    let has_source = matches!(command, Command::Run(_) | Command::Plan(_) | Command::Describe(_));
    let outcome = runtime.block_on(run(command, output));
    if has_source && let Err(refusal) = &outcome {
        runtime.block_on(edit::retry_after_interrupted_edit(refusal, output));
    }
    // A read that hangs on a dead store must not keep the process alive.
    runtime.shutdown_timeout(Duration::from_millis(500));
    outcome
}

/// Checks the overrides in `GRIDSHIFT_TUNING`, and says which there are.
fn show_tuning(cli: &Cli) -> Result<(), TuningError> {
    let overrides = Tuning::from_env()?.overrides();
    match cli.command {
        _ if overrides.is_empty() => {}
        // The child's stderr is kept for a crash report, and its node has logged this already.
        Command::Sandbox => {}
        Command::Node(_) => tracing::warn!(overrides, "tuning is overridden"),
        _ => cli.output.note(format_args!("tuning is overridden: {overrides}")),
    }
    Ok(())
}

fn start_logging(cli: &Cli) {
    let default_filter = if matches!(cli.command, Command::Node(_)) { "info" } else { "error" };
    // AWS's libraries log whole responses, and what a profile's program prints, which may hold secrets.
    let filter = format!("{},aws_=off", cli.log.as_deref().unwrap_or(default_filter));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(|| launch::logs::LogWriter)
        .log_internal_errors(false)
        // Colours are escape sequences too, and the writer lets none through.
        .with_ansi(false);
    match cli.log_format {
        LogFormat::Text => logger.init(),
        LogFormat::Json => logger.json().init(),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_options_of_every_command_are_consistent() {
        super::Cli::command().debug_assert();
    }
}
