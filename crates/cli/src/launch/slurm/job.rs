//! Starting, watching and ending a job or a step, through Slurm's own commands.
//!
//! Sites wrap those commands to print banners and warnings, and `--clusters` adds a heading. So each
//! reply is searched for the line that was asked for.

use std::{ffi::OsStr, fs::File, path::Path, process::Stdio};

use anyhow::{Context, Result};
use tokio::process::{Child, Command};

use super::request::{SlurmTasks, job_name};
use crate::{launch::Launch, output::UsageError};

pub const CHECK_THE_REQUEST: &str =
    "Check --nodes, --time, --partition and --account against what `sinfo` offers.";

pub enum SlurmJob {
    Batch(BatchJob),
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
            let said = || reply.trim().replace('\n', "\n  ");
            let job = BatchJob::in_reply(&reply);
            return job.map(Self::Batch).with_context(|| {
                format!("sbatch has printed no job's id. It has printed:\n  {}", said())
            });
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

    pub fn batch(&self) -> Option<BatchJob> {
        if let Self::Batch(job) = self { Some(job.clone()) } else { None }
    }

    pub async fn state(&mut self) -> SlurmJobState {
        match self {
            Self::Batch(job) => job.state().await,
            Self::Step { srun } => match srun.try_wait() {
                Ok(None) => SlurmJobState::Running,
                _ => SlurmJobState::Ended,
            },
        }
    }
}

/// A job that `sbatch` has taken.
#[derive(Clone, Debug, PartialEq)]
pub struct BatchJob {
    id: u64,
    /// Which of the site's clusters has it, if `--clusters` or the site has chosen one.
    pub slurm_cluster: Option<String>,
}

impl BatchJob {
    /// Reads the last line of `sbatch` that names a job: `42` or `42;NAME`, or else its sentence, if
    /// a site's wrapper has dropped `--parsable`.
    fn in_reply(reply: &str) -> Option<Self> {
        reply.lines().rev().find_map(|line| {
            let line = line.trim().trim_start_matches("Submitted batch job ");
            let parts = line.split_once(';').or_else(|| line.split_once(" on cluster "));
            let (id, name) = parts.map_or((line, None), |(id, name)| (id, Some(name)));
            let is_name = |name: &str| !name.is_empty() && !name.contains(char::is_whitespace);
            let job = Self { id: id.parse().ok()?, slurm_cluster: name.map(Into::into) };
            name.is_none_or(is_name).then_some(job)
        })
    }

    /// What `squeue` prints about the job in this `format`.
    async fn ask(&self, format: &str) -> Result<String, UsageError> {
        let (format, id) = (format!("--format={format}"), self.id.to_string());
        let arguments = ["--noheader", "--states=all", &format, "--jobs", &id];
        run_on(self.slurm_cluster.as_deref(), "squeue", &arguments).await
    }

    /// Whether the job is known not to have started.
    pub async fn is_queued(&self) -> bool {
        self.ask("%T").await.is_ok_and(|reply| reply.lines().any(|line| line.trim() == "PENDING"))
    }

    async fn state(&self) -> SlurmJobState {
        let reply = match self.ask("%T %r").await {
            Ok(reply) => reply,
            Err(UsageError(message)) if message.contains("Invalid job id") => String::new(),
            Err(_) => return SlurmJobState::Pending("its controller does not answer".into()),
        };
        for line in reply.lines().rev() {
            return match line.trim().split_once(' ') {
                Some(("PENDING", "PartitionNodeLimit")) if self.fits_partition().await => {
                    SlurmJobState::Pending("nodes of its partition are down".into())
                }
                Some(("PENDING" | "CONFIGURING", reason)) => SlurmJobState::Pending(reason.into()),
                Some(("RUNNING", _)) => SlurmJobState::Running,
                Some(("CANCELLED", _)) => SlurmJobState::Cancelled,
                _ => continue,
            };
        }
        SlurmJobState::Ended
    }

    /// Whether the job would fit its partition if all of that were up. Slurm gives one reason for both.
    async fn fits_partition(&self) -> bool {
        let reply = self.ask("%P %D").await.unwrap_or_default();
        let Some((partition, wanted)) = reply.lines().rev().find_map(|line| {
            let (partition, wanted) = line.trim().split_once(' ')?;
            Some((partition, wanted.parse::<u64>().ok()?))
        }) else {
            return false;
        };
        // The number of a partition's nodes, and the least and the most of one job: `4 1-infinite`.
        let format = ["--noheader", "--format=%D %s", "--partition", partition];
        let fits = |line: &str| {
            let numbers: Vec<_> =
                line.split([' ', '-']).map(|text| text.parse().unwrap_or(u64::MAX)).collect();
            matches!(numbers[..], [all, least, ..] if all < u64::MAX && (least..=all.min(numbers[numbers.len() - 1])).contains(&wanted))
        };
        let sizes = run_on(self.slurm_cluster.as_deref(), "sinfo", &format).await;
        sizes.is_ok_and(|sizes| sizes.lines().any(fits))
    }
}

/// Ends the launch's job or step, whether it runs or is still in the queue.
pub async fn cancel(launch: &Launch, slurm_cluster: Option<&str>) {
    let name = job_name(launch);
    let run = async |program, arguments: &[&str]| run_on(slurm_cluster, program, arguments).await;
    let cancelled = async {
        run("scancel", &["--quiet", "--name", &name]).await?;
        // `scancel --name` does not match steps, and the allocation around a step is not ours to
        // cancel.
        let steps = run("squeue", &["--steps", "--me", "--noheader", "--format=%i %j"]).await?;
        for step in steps.lines().filter_map(|line| line.strip_suffix(&name)) {
            run("scancel", &["--quiet", "--signal=TERM", step.trim()]).await?;
        }
        Ok::<_, UsageError>(())
    };
    if let Err(error) = cancelled.await {
        tracing::warn!(%error, "cannot cancel {name}; its nodes will refuse to start");
    }
}

/// Runs one of Slurm's commands for this `slurm_cluster`. `None` is the site's default.
async fn run_on(
    slurm_cluster: Option<&str>,
    program: &str,
    arguments: &[&str],
) -> Result<String, UsageError> {
    let choice = slurm_cluster.map(|name| format!("--clusters={name}"));
    run_slurm_command(program, &[choice.as_deref().as_slice(), arguments].concat()).await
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_of_a_job_is_found_among_a_sites_own_lines() {
        for (reply, slurm_cluster) in [
            ("42\n", None),
            ("Welcome; 7 days are left\n2027\n42\r\nWarning: 9 hours; no more\n\n", None),
            ("Checking...OK\n42;north\n3; of 4 quotas\n", Some("north")),
            ("Submitted batch job 42\n", None),
            ("Submitted batch job 42 on cluster north\n", Some("north")),
        ] {
            let job = BatchJob { id: 42, slurm_cluster: slurm_cluster.map(Into::into) };
            assert_eq!(BatchJob::in_reply(reply), Some(job), "{reply}");
        }
        assert_eq!(BatchJob::in_reply("Your allocation has run out\n"), None);
    }
}
