//! Nodes as the tasks of a Slurm job, or of a step in the allocation that we are in.

mod allocation;
mod job;
mod request;

use std::{collections::BTreeSet, net::Ipv4Addr, path::Path, time::Duration};

use anyhow::{Result, anyhow};
use gridshift_cluster::ClusterStatus;
use gridshift_storage::Location;
use tokio::time::{Instant, sleep};

pub use self::{allocation::Allocation, job::cancel, request::SlurmArgs};
use self::{
    job::{BatchJob, CHECK_THE_REQUEST, SlurmJob, SlurmJobState},
    request::SlurmTasks,
};
use super::{
    Launch, logs,
    watch::{status_if_up, when_ready},
};
use crate::{
    options::NodeArgs,
    output::{Output, UsageError},
    signals::stop_requested,
};

/// How long nodes have to join, from the start of their job's script. The queue and the prolog have no
/// limit.
const SLURM_JOIN_TIMEOUT: Duration = Duration::from_secs(30);
const PROLOG: &str = "Slurm's prolog";
/// The shortest pause between two queries to Slurm.
const MIN_SLURM_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest pause between two queries to Slurm.
const MAX_SLURM_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Starts the nodes and waits for them. If that fails or is interrupted, the job is cancelled.
pub async fn up(
    cluster: &Location,
    nodes: usize,
    node: &NodeArgs,
    slurm: &SlurmArgs,
    output: Output,
) -> Result<ClusterStatus> {
    let stop = stop_requested(false)?;
    let log_folder = logs::folder(cluster)?;
    let earlier = status_if_up(cluster).await.as_ref().map(ids_in).unwrap_or_default();
    let launch = Launch::record(cluster, Launch::SLURM).await?;
    let log = log_folder.join(format!("{launch}.log"));
    let listen = node.listen.or(Some((Ipv4Addr::UNSPECIFIED, 0).into()));
    let command = launch.node_command(cluster, &NodeArgs { listen, ..node.clone() })?;
    let tasks = SlurmTasks { launch: &launch, nodes, node, slurm, command };
    let mut slurm_cluster = None;
    let start = async {
        let job = SlurmJob::start(&tasks, &log).await?;
        slurm_cluster = job.batch().and_then(|batch| batch.slurm_cluster);
        if let Some(name) = &slurm_cluster {
            launch.note_slurm_cluster(cluster, name).await?;
        }
        tokio::select! {
            status = when_joined(cluster, job.batch(), nodes, earlier) => Ok(status),
            error = failure(job, &log, output) => Err(error),
        }
    };
    let started = stop.run_until_cancelled(start).await;
    let started = started.unwrap_or_else(|| Err(anyhow!("interrupted; the job is cancelled")));
    if started.is_err() {
        launch.withdraw(cluster).await?;
        cancel(&launch, slurm_cluster.as_deref()).await;
        launch.take_slurm_cluster(cluster).await.ok();
    }
    started
}

/// Resolves once so many `nodes` have joined, apart from those of `others`. Any that join while the batch
/// `job` is still in the queue are another launch's.
async fn when_joined(
    cluster: &Location,
    job: Option<BatchJob>,
    nodes: usize,
    mut others: BTreeSet<String>,
) -> ClusterStatus {
    while let Some(job) = &job {
        let (_, status) = when_ready(cluster, |status| !ids_in(status).is_subset(&others)).await;
        if !job.is_queued().await {
            break;
        }
        others.extend(ids_in(&status));
    }
    when_ready(cluster, |status| ids_in(status).difference(&others).count() >= nodes).await.1
}

fn ids_in(status: &ClusterStatus) -> BTreeSet<String> {
    status.nodes.iter().map(|node| node.id.to_string()).collect()
}

/// Polls Slurm, and resolves with the reason once it is clear that the nodes will not all join.
async fn failure(mut job: SlurmJob, log: &Path, output: Output) -> anyhow::Error {
    let (began, mut deadline, mut shown) = (Instant::now(), None, String::new());
    let mut running_since = None;
    loop {
        // Back off, so as not to load a busy Slurm controller.
        let pause = began.elapsed() / 4;
        sleep(pause.max(MIN_SLURM_POLL_INTERVAL).min(MAX_SLURM_POLL_INTERVAL)).await;
        let state = job.state().await;
        if let Some(error) = logs::fatal_error(log) {
            return anyhow!("a node did not start: {error}");
        }
        match state {
            SlurmJobState::Pending(reason) if will_never_start(&reason) => {
                let message = format!("Slurm would never start the job ({reason})");
                return UsageError(format!("{message}\n  {CHECK_THE_REQUEST}")).into();
            }
            SlurmJobState::Pending(reason) if reason == shown => {}
            SlurmJobState::Pending(reason) => {
                output.note(format_args!("waiting in Slurm's queue ({reason}); Ctrl-C cancels"));
                shown = reason;
            }
            SlurmJobState::Running if a_task_has_ended(log) => return ended_early(log),
            SlurmJobState::Running => {
                let waited = running_since.get_or_insert_with(Instant::now).elapsed();
                // Slurm makes the log after the first machine's prolog. The others then run theirs.
                if log.exists() {
                    let end = Instant::now() + SLURM_JOIN_TIMEOUT + 2 * waited;
                    if Instant::now() > *deadline.get_or_insert(end) {
                        return not_joined(log);
                    }
                } else if waited > MAX_SLURM_POLL_INTERVAL && shown != PROLOG {
                    output.note(format_args!("waiting for {PROLOG}; Ctrl-C cancels"));
                    shown = PROLOG.into();
                }
            }
            SlurmJobState::Cancelled => {
                return anyhow!("the job was cancelled before its nodes were ready");
            }
            SlurmJobState::Ended => return ended_early(log),
        }
    }
}

/// Whether Slurm's `reason` for a pending job is permanent. Many sites accept a job that breaks a
/// limit, and then leave it in the queue for good.
fn will_never_start(reason: &str) -> bool {
    ["PartitionTimeLimit", "PartitionNodeLimit", "PartitionConfig", "InvalidAccount", "PerJobLimit"]
        .iter()
        .any(|permanent| reason.contains(permanent))
}

/// Whether the log has a line such as `srun: error: n3: task 2: Exited with exit code 2`.
fn a_task_has_ended(log: &Path) -> bool {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    text.lines().any(|line| line.starts_with("srun: error: ") && line.contains(": task"))
}

fn not_joined(log: &Path) -> anyhow::Error {
    anyhow!(
        "the job runs, but its nodes did not all join within {:?}\n  \
         The machines must reach each other, and be reached from here, by their host names.\n  \
         {} ends:{}",
        SLURM_JOIN_TIMEOUT,
        log.display(),
        logs::last_lines(log)
    )
}

fn ended_early(log: &Path) -> anyhow::Error {
    if !log.exists() {
        return anyhow!(
            "the job ended without writing {}\n  \
             That folder is not shared with the compute nodes: choose a CLUSTER on a file system \
             that they all share. For one on S3, set XDG_STATE_HOME to such a folder.",
            log.display()
        );
    }
    anyhow!(
        "a task ended before its node was ready\n  \
         This program must be at the same path on every machine.\n  {} ends:{}",
        log.display(),
        logs::last_lines(log)
    )
}
