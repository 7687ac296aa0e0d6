//! Starting, watching and ending a job or a step, through Slurm's own commands.

use std::{ffi::OsStr, fs::File, path::Path, process::Stdio};

use anyhow::{Context, Result};
use tokio::process::{Child, Command};

use super::request::{SlurmTasks, job_name};
use crate::{launch::Launch, output::UsageError};

pub const CHECK_THE_REQUEST: &str =
    "Check --nodes, --time, --partition and --account against what `sinfo` offers.";

pub enum SlurmJob {
    Batch { id: String },
    Step { srun: Box<Child> },
}

pub enum SlurmJobState {
    /// In the queue, for the reason that Slurm gives.
    Pending(String),
    Running,
    Cancelled,
    Ended,
}

impl SlurmJob {
    pub async fn start(tasks: &SlurmTasks<'_>, log: &Path) -> Result<Self> {
        if std::env::var_os("SLURM_JOB_ID").is_none() {
            let reply = run_slurm_command("sbatch", &tasks.as_job(log)?).await?;
            let id = reply.split(';').next().unwrap_or_default().trim().to_owned();
            return Ok(Self::Batch { id });
        }
        let file = File::create(log).with_context(|| format!("cannot write {}", log.display()))?;
        let srun = Command::new("srun")
            .args(tasks.as_step())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(file)
            .process_group(0)
            .spawn()
            .map_err(|error| missing("srun", &error))?;
        Ok(Self::Step { srun: Box::new(srun) })
    }

    pub fn batch_id(&self) -> Option<String> {
        if let Self::Batch { id } = self { Some(id.clone()) } else { None }
    }

    pub async fn state(&mut self) -> SlurmJobState {
        match self {
            Self::Batch { id } => batch_state(id).await,
            Self::Step { srun } => match srun.try_wait() {
                Ok(None) => SlurmJobState::Running,
                _ => SlurmJobState::Ended,
            },
        }
    }
}

/// Whether the job `id` is known not to have started.
pub async fn is_queued(id: &str) -> bool {
    let state = run_slurm_command("squeue", &["--noheader", "--format=%T", "--jobs", id]).await;
    state.is_ok_and(|state| state.trim() == "PENDING")
}

async fn batch_state(id: &str) -> SlurmJobState {
    match run_slurm_command(
        "squeue",
        &["--noheader", "--states=all", "--format=%T %r", "--jobs", id],
    )
    .await
    {
        Ok(line) => match line.trim().split_once(' ') {
            Some(("PENDING", "PartitionNodeLimit")) if fits_partition(id).await == Some(true) => {
                SlurmJobState::Pending("nodes of its partition are down".into())
            }
            Some(("PENDING" | "CONFIGURING", reason)) => SlurmJobState::Pending(reason.to_owned()),
            Some(("RUNNING", _)) => SlurmJobState::Running,
            Some(("CANCELLED", _)) => SlurmJobState::Cancelled,
            _ => SlurmJobState::Ended,
        },
        Err(UsageError(message)) if message.contains("Invalid job id") => SlurmJobState::Ended,
        Err(_) => SlurmJobState::Pending("its controller does not answer".into()),
    }
}

/// Whether the job `id` would fit its partition if all of that were up. Slurm gives one reason for both.
async fn fits_partition(id: &str) -> Option<bool> {
    let job =
        run_slurm_command("squeue", &["--noheader", "--format=%P %D", "--jobs", id]).await.ok()?;
    let (partition, wanted) = job.trim().split_once(' ')?;
    let wanted: u64 = wanted.parse().ok()?;
    // The number of a partition's nodes, and the least and the most of one job: `4 1-infinite`.
    let format = ["--noheader", "--format=%D %s", "--partition", partition];
    let fits = |line: &str| {
        let numbers: Vec<_> =
            line.split([' ', '-']).map(|text| text.parse().unwrap_or(u64::MAX)).collect();
        matches!(numbers[..], [all, least, ..] if (least..=all.min(numbers[numbers.len() - 1])).contains(&wanted))
    };
    Some(run_slurm_command("sinfo", &format).await.ok()?.lines().any(fits))
}

/// Ends the launch's job or step, whether it runs or is still in the queue.
pub async fn cancel(launch: &Launch) {
    let name = job_name(launch);
    let cancelled = async {
        run_slurm_command("scancel", &["--quiet", "--name", &name]).await?;
        // `scancel --name` does not match steps, and the allocation around a step is not ours to
        // cancel.
        let steps =
            run_slurm_command("squeue", &["--steps", "--me", "--noheader", "--format=%i %j"])
                .await?;
        for step in steps.lines().filter_map(|line| line.strip_suffix(&name)) {
            run_slurm_command("scancel", &["--quiet", "--signal=TERM", step.trim()]).await?;
        }
        Ok::<_, UsageError>(())
    };
    if let Err(error) = cancelled.await {
        tracing::warn!(%error, "cannot cancel {name}; its nodes will refuse to start");
    }
}

async fn run_slurm_command(
    program: &str,
    arguments: &[impl AsRef<OsStr>],
) -> Result<String, UsageError> {
    let reply = Command::new(program).args(arguments).stdin(Stdio::null()).output().await;
    let reply = reply.map_err(|error| missing(program, &error))?;
    if reply.status.success() {
        return Ok(String::from_utf8_lossy(&reply.stdout).into_owned());
    }
    let message = String::from_utf8_lossy(&reply.stderr).trim().replace('\n', "\n  ");
    Err(UsageError(format!("Slurm turned the request down:\n  {message}\n  {CHECK_THE_REQUEST}")))
}

fn missing(program: &str, error: &std::io::Error) -> UsageError {
    let advice = "Run this on a login node, with Slurm's commands in PATH.";
    UsageError(format!("cannot run {program}: {error}\n  {advice}"))
}
