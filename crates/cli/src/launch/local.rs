//! Nodes on this machine: detached ones for `up`, and private ones for a single `run`.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, PipeWriter},
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use gridshift_cluster::{Client, ClusterStatus, NodeOptions, SharedPort};
use gridshift_storage::Location;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use super::{
    host_name::host_name,
    logs,
    watch::{PollBackoff, when_ready},
};
use crate::{options::NodeArgs, output::UsageError, signals::was_terminated};

/// How long local nodes have to join their cluster.
const LOCAL_START_TIMEOUT: Duration = Duration::from_mins(2);
/// How long the private nodes of a `run` have to exit before they are killed. A node that is
/// told to leave ends by itself within this time.
const LOCAL_STOP_TIMEOUT: Duration = Duration::from_secs(25);
/// How often a `run` checks whether all its private nodes have exited.
const LOCAL_EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a starting local node is checked for having exited.
const LOCAL_START_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Starts nodes that outlive this command. If one cannot start, none is left.
pub async fn up(cluster: &Location, nodes: usize, options: &NodeArgs) -> Result<ClusterStatus> {
    // The port is held until the nodes listen on it. So all of them have the same, even for port 0.
    let port = options.https.map(SharedPort::bind).transpose()?;
    let https = port.as_ref().map(|port| port.address);
    let options = NodeArgs { https, ..options.clone() }.resolve(nodes);
    let mut processes = NodeProcesses::default();
    let logs = logs::folder(cluster)?;
    processes.start(cluster, nodes, &options, &logs, |command| {
        command.stdin(Stdio::null()).stdout(Stdio::null());
        Ok(())
    })?;
    let (_, status) = processes.ready(cluster).await?;
    // Clear the list, so that dropping `processes` does not kill the nodes.
    processes.0.clear();
    Ok(status)
}

/// Nodes and a CLUSTER folder that last as long as this process, however it ends.
///
/// Pipes ensure that, because the kernel closes them even after `kill -9`. Each node exits when its
/// stdin closes. A cleanup process removes the folder when its own stdin closes. This process and
/// every node hold that pipe open, so the folder is removed last.
pub struct PrivateCluster {
    processes: NodeProcesses,
    keep_folder: PipeWriter,
    cleanup: tokio::process::Child,
}

impl PrivateCluster {
    pub async fn start(nodes: usize, node: &NodeArgs) -> Result<(Self, Client)> {
        let parent = &NodeOptions::defaults(nodes).scratch_dir;
        let folder = tempfile::Builder::new()
            .prefix("gridshift-")
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(parent)
            .with_context(|| format!("cannot write in {}; set TMPDIR", parent.display()))?;
        let (folder_is_needed, keep_folder) = io::pipe()?;
        let cleanup = tokio::process::Command::new("/bin/sh")
            .args(["-c", r#"read -r _; exec rm -rf -- "$0""#])
            .arg(folder.path())
            .stdin(folder_is_needed)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start /bin/sh")?;
        let folder = folder.keep();

        let cluster = Location::from_typed(&folder.join("cluster").to_string_lossy())?;
        let scratch = node.scratch.clone().or_else(|| Some(folder.join("scratch")));
        let options = NodeArgs { scratch, ..node.clone() }.resolve(nodes);
        let mut processes = NodeProcesses::default();
        processes.start(&cluster, nodes, &options, &folder, |command| {
            command.args(["--private", "--exit-with-stdin"]);
            command.stdin(Stdio::piped()).stdout(keep_folder.try_clone()?);
            if std::env::var_os("GRIDSHIFT_LOG").is_some() {
                // The log files are deleted with the folder, so pass the log on to whoever asked
                // for it.
                command.stderr(Stdio::inherit());
            }
            Ok(())
        })?;
        let (client, _) = processes.ready(&cluster).await?;
        Ok((Self { processes, keep_folder, cleanup }, client))
    }

    /// Resolves when every node has exited, with the reason why the first one did.
    pub async fn all_nodes_lost(&mut self) -> anyhow::Error {
        loop {
            let ends: Option<Vec<_>> =
                self.processes.0.iter_mut().map(NodeProcess::why_ended).collect();
            if let Some(end) = ends.and_then(|ends| ends.into_iter().next()) {
                return anyhow!("no nodes are left: {end}");
            }
            sleep(LOCAL_EXIT_POLL_INTERVAL).await;
        }
    }

    pub async fn stop(self) {
        let Self { mut processes, keep_folder, mut cleanup } = self;
        for process in &mut processes.0 {
            // A node saves its work at SIGTERM, and leaves at once when its stdin closes.
            process.child.stdin.take_if(|_| !was_terminated());
            if process.exit_status().is_none() {
                if was_terminated() {
                    let _ = kill_process(Pid::from_child(&process.child), Signal::TERM);
                }
                // A paused node would only use up its time to leave.
                let _ = kill_process(Pid::from_child(&process.child), Signal::CONT);
            }
        }
        let left = async {
            let mut backoff = PollBackoff::default();
            while processes.0.iter_mut().any(|process| process.exit_status().is_none()) {
                backoff.pause().await;
            }
        };
        let _ = timeout(LOCAL_STOP_TIMEOUT, left).await;
        drop((processes, keep_folder));
        let _ = timeout(LOCAL_STOP_TIMEOUT, cleanup.wait()).await;
    }
}

/// Node processes, which are killed when this is dropped.
#[derive(Default)]
struct NodeProcesses(Vec<NodeProcess>);

impl NodeProcesses {
    fn start(
        &mut self,
        cluster: &Location,
        nodes: usize,
        options: &NodeOptions,
        logs: &Path,
        attach_streams: impl Fn(&mut Command) -> io::Result<()>,
    ) -> Result<()> {
        if nodes > 1 && options.listen.port() != 0 {
            bail!(UsageError(
                "nodes on one machine cannot share a port; --listen on port 0".into()
            ));
        }
        let program = std::env::current_exe().context("cannot find this program's own file")?;
        let arguments = NodeArgs::from(options).to_arguments();
        let prefix = format!("{}-{}", host_name(), std::process::id());
        for number in 0..nodes {
            let log = logs.join(format!("{prefix}-{number}.log"));
            let file =
                File::create(&log).with_context(|| format!("cannot write {}", log.display()))?;
            let mut command = Command::new(&program);
            // A process group of its own keeps Ctrl-C away, so that a job can still be cancelled.
            command.arg("node").arg(cluster.to_string()).args(&arguments).process_group(0);
            attach_streams(command.arg("--own-log").arg(&log).stderr(file))?;
            let child = command.spawn().with_context(|| format!("cannot start node {number}"))?;
            self.0.push(NodeProcess { child, log });
        }
        Ok(())
    }

    async fn ready(&mut self, cluster: &Location) -> Result<(Client, ClusterStatus)> {
        let host = host_name();
        let pids: BTreeSet<_> = self.0.iter().map(|process| process.child.id()).collect();
        let all_joined = |status: &ClusterStatus| {
            let ours = status.nodes.iter().filter(|n| n.host == host && pids.contains(&n.pid));
            ours.count() >= pids.len()
        };
        let one_failed = async {
            loop {
                sleep(LOCAL_START_POLL_INTERVAL).await;
                if let Some(end) = self.0.iter_mut().find_map(NodeProcess::why_ended) {
                    return end;
                }
            }
        };
        tokio::select! {
            ready = when_ready(cluster, all_joined) => Ok(ready),
            end = one_failed => bail!("the nodes did not start: {end}"),
            () = sleep(LOCAL_START_TIMEOUT) => bail!(
                "the nodes did not all join {cluster} within {:?}; the first one's \
                 log ends:{}",
                LOCAL_START_TIMEOUT,
                logs::last_lines(&self.0[0].log)
            ),
        }
    }
}

impl Drop for NodeProcesses {
    fn drop(&mut self) {
        for process in &mut self.0 {
            let _ = process.child.kill();
        }
    }
}

struct NodeProcess {
    child: Child,
    log: PathBuf,
}

impl NodeProcess {
    fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    /// Why the process ended, from its log or its exit status. `None` while it runs.
    fn why_ended(&mut self) -> Option<String> {
        let (status, pid) = (self.exit_status()?, self.child.id());
        Some(logs::fatal_error(&self.log).unwrap_or_else(|| {
            format!("node process {pid} ended ({status}){}", logs::last_lines(&self.log))
        }))
    }
}
