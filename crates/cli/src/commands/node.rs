//! `gridshift node`

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use clap::Args;
use gridshift_cluster::{Node, NodeOptions, run_node};
use gridshift_storage::Location;
use rustix::process::{Resource, getrlimit, setrlimit};

use crate::{
    launch::{Allocation, Launch, logs},
    options::NodeArgs,
    output::ExitState,
    signals::{drain_requested, stop_requested, was_terminated},
};

/// How long a stopping node tries to deregister. It must exit even if the network or the store is
/// down.
const DEREGISTER_TIMEOUT: Duration = Duration::from_secs(3);
/// GCS allows one write a second to an object, and the lease is written eight times in each `--silence`.
const SILENCE_ON_GCS: Duration = Duration::from_secs(8);

#[derive(Args)]
pub struct NodeCommand {
    /// A folder that all nodes share. Any number of them may start at once on an empty one
    cluster: Location,
    /// Leave when stdin closes, so as not to outlive the parent process
    #[arg(long)]
    exit_with_stdin: bool,
    /// The cluster is that of a single `run` on this machine
    #[arg(long, hide = true)]
    private: bool,
    /// Refuse to start unless the record of this `up` is in CLUSTER
    #[arg(long, value_name = "NAME")]
    launch: Option<Launch>,
    /// The file that stderr goes to, if the node should rotate it: at 16 MiB it becomes FILE.old
    #[arg(long, value_name = "FILE")]
    own_log: Option<PathBuf>,
    #[command(flatten)]
    options: NodeArgs,
}

impl NodeCommand {
    /// Applies the process-wide settings that must precede any thread. Returns the number of
    /// compute threads.
    pub fn prepare_process(&self) -> usize {
        gridshift_storage::panics::abort_outside_boundaries();
        let options = self.resolve();
        return_freed_memory(&options);
        // A node has a link to every other node of its gangs, and the usual soft limit is 1,024.
        let mut files = getrlimit(Resource::Nofile);
        files.current = files.maximum;
        if let Err(error) = setrlimit(Resource::Nofile, files) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        options.threads
    }

    pub async fn execute(self) -> Result<ExitState> {
        let leave = stop_requested(self.exit_with_stdin)?;
        let drain = drain_requested()?;
        if let Some(log) = &self.own_log {
            tokio::spawn(logs::rotate(log.clone()));
        } else if let Some(launch) = &self.launch {
            tokio::spawn(logs::leave_launcher_log_when_large(self.cluster.clone(), launch.clone()));
        }
        let notice = || async {
            leave.cancelled().await;
            // Once a `run` has ended or been killed, its nodes must not go on writing in DEST.
            if self.private && !was_terminated() { Duration::ZERO } else { Node::HAND_OVER_TIMEOUT }
        };
        let overdue = async { tokio::time::sleep(notice().await + DEREGISTER_TIMEOUT).await };
        let serve = async {
            if let Some(launch) = &self.launch {
                launch.require(&self.cluster).await?;
            }
            let options = NodeOptions { is_private: self.private, ..self.resolve() };
            run_node(self.cluster.clone(), options, notice(), drain).await?;
            Ok(ExitState::Done)
        };
        tokio::select! {
            outcome = serve => outcome,
            () = overdue => bail!("left without telling the cluster, which did not answer"),
        }
    }

    fn resolve(&self) -> NodeOptions {
        let mut given = self.options.clone();
        if self.cluster.to_string().starts_with("gs://") {
            given.silence.get_or_insert(SILENCE_ON_GCS);
        }
        match &self.launch {
            Some(launch) if launch.is_on_slurm() => Allocation::of_this_task().resolve(&given),
            _ => given.resolve(1),
        }
    }
}

#[test]
fn a_node_on_gcs_writes_the_lease_once_a_second() {
    let silence = |arguments: &[&str]| {
        let command = NodeCommand::augment_args(clap::Command::new("node").no_binary_name(true));
        let node: NodeCommand =
            clap::FromArgMatches::from_arg_matches(&command.get_matches_from(arguments)).unwrap();
        node.resolve().peer_timeout.as_secs()
    };
    assert_eq!(silence(&["gs://bucket/cluster"]), 8);
    assert_eq!(silence(&["gs://bucket/cluster", "--silence=20s"]), 20);
    assert_eq!(silence(&["s3://bucket/cluster"]), 4);
}

/// Tunes glibc's allocator to return freed memory to the system, because a memory budget limits
/// resident memory. By default glibc raises its mmap threshold up to 32 MiB, in each of many
/// arenas.
///
/// But a library that allocates more than the threshold on every call, as Blosc and the HTTP client
/// do, then spends most of its time in page faults. So the threshold is set as high as the budget
/// allows if each thread leaves a few such blocks in the heap (journal 052).
fn return_freed_memory(options: &NodeOptions) {
    gridshift_cluster::allow_heap_trimming();
    let max_bytes = (options.memory_bytes / 1024).clamp(4 << 20, 16 << 20);
    let threshold_bytes =
        (options.memory_bytes / (80 * options.threads as u64)).clamp(256 << 10, max_bytes);
    #[cfg(target_env = "gnu")]
    for (parameter, value) in [
        (libc::M_MMAP_THRESHOLD, threshold_bytes as i32),
        (libc::M_TRIM_THRESHOLD, 4 * threshold_bytes as i32),
        (libc::M_ARENA_MAX, 2),
    ] {
        #[allow(unsafe_code)]
        // SAFETY: `mallopt` takes plain integers, and no other thread exists yet to allocate.
        unsafe {
            libc::mallopt(parameter, value)
        };
    }
}
