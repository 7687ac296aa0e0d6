//! Polls a cluster until its nodes have started or stopped.

use std::{io, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use gridshift_cluster::{Client, ClusterStatus, NodeStatus};
use gridshift_storage::Location;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::host_name::host_name;
use crate::output::units::count;

/// How long a command waits for nodes to end, unless `--patience` is given.
pub const DEFAULT_STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `down` tries to connect to a remote node before it takes the node for stopped.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Resolves when the node's process has ended or, on another machine, no longer listens.
///
/// Call this before the node is told to stop. Afterwards, its pid may belong to another process.
pub fn wait_until_stopped(node: &NodeStatus) -> impl Future<Output = ()> {
    let is_local = node.host == host_name();
    let started = start_time(node.pid);
    async move {
        let mut backoff = PollBackoff::default();
        loop {
            let alive = if is_local {
                started.is_some() && start_time(node.pid) == started
            } else {
                probe(node).await.is_ok()
            };
            if !alive {
                return;
            }
            backoff.pause().await;
        }
    }
}

async fn probe(node: &NodeStatus) -> io::Result<TcpStream> {
    timeout(PROBE_TIMEOUT, TcpStream::connect(&node.address)).await?
}

/// Whether the node is on another machine that neither accepts nor refuses a connection, so that
/// [`wait_until_stopped`] cannot tell when it stops.
pub async fn is_cut_off(node: &NodeStatus) -> bool {
    let is_silent = async || {
        probe(node).await.is_err_and(|error| error.kind() != io::ErrorKind::ConnectionRefused)
    };
    node.host != host_name() && is_silent().await && is_silent().await
}

/// Waits for each node's [`wait_until_stopped`], and fails with the names of those that go on.
pub async fn require_stopped(
    stops: Vec<(&NodeStatus, impl Future<Output = ()>)>,
    patience: Duration,
    advice: &str,
) -> Result<()> {
    let if_running = async |(node, stop): (&NodeStatus, _)| {
        let NodeStatus { id, pid, host, .. } = node;
        let stopped = timeout(patience, stop).await;
        stopped.is_err().then(|| format!("\n  node {id}: process {pid} on {host}"))
    };
    let running: Vec<_> =
        join_all(stops.into_iter().map(if_running)).await.into_iter().flatten().collect();
    let (some, names) = (count(running.len() as u64, "node"), running.concat());
    ensure!(running.is_empty(), "{some} did not stop within {patience:?}; {advice}{names}");
    Ok(())
}

/// When the process `pid` started, in clock ticks since boot, if it has not ended. One that is still
/// exiting counts, since it holds its files and locks until its last thread has gone.
fn start_time(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The state follows the command's name, which is in parentheses and may contain any character.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number_in_proc_pid_stat: usize| fields.get(number_in_proc_pid_stat - 3).copied();
    // The state is that of the first thread, which may end before the others.
    let (state, threads, started) = (field(3)?, field(20)?, field(22)?);
    let has_ended = matches!((state, threads), ("Z" | "X", "0" | "1"));
    started.parse().ok().filter(|_| !has_ended)
}

/// The cluster's status, if it answers at the first try.
pub async fn status_if_up(cluster: &Location) -> Option<ClusterStatus> {
    let client = Client::connect(cluster, None).await.ok()?;
    client.with_patience(Duration::ZERO).status().await.ok()
}

/// Polls until the cluster's status is `ready`. It has no timeout, so the caller must watch for
/// failures.
pub async fn when_ready(
    cluster: &Location,
    ready: impl Fn(&ClusterStatus) -> bool,
) -> (Client, ClusterStatus) {
    let mut backoff = PollBackoff::default();
    loop {
        backoff.pause().await;
        if let Some(status) = status_if_up(cluster).await.filter(&ready)
            && let Ok(client) = Client::connect(cluster, None).await
        {
            return (client, status);
        }
    }
}

/// Exponential backoff for polling. Each pause is a fifth of the time waited so far, between 1 and
/// 500 ms.
#[derive(Default)]
pub struct PollBackoff {
    waited: Duration,
}

impl PollBackoff {
    pub async fn pause(&mut self) {
        let pause = (self.waited / 5).clamp(Duration::from_millis(1), Duration::from_millis(500));
        self.waited += pause;
        sleep(pause).await;
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[tokio::test]
    async fn a_process_runs_until_its_last_thread_has_ended() {
        let program = "import ctypes, sys, threading\n\
                       threading.Thread(target=sys.stdin.read).start()\n\
                       ctypes.CDLL(None).pthread_exit(None)";
        let mut child =
            Command::new("python3").args(["-c", program]).stdin(Stdio::piped()).spawn().unwrap();
        let (pid, mut backoff) = (child.id(), PollBackoff::default());
        while !std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") Z ") {
            backoff.pause().await;
        }
        let is_running = start_time(pid).is_some();

        child.kill().unwrap();
        while start_time(pid).is_some() {
            backoff.pause().await;
        }
        assert!(child.try_wait().unwrap().is_some());
        assert!(is_running);
    }
}
