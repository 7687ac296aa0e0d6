//! Polls a cluster until its nodes have started or stopped.

use std::time::Duration;

use gridshift_cluster::{Client, ClusterStatus, NodeStatus};
use gridshift_storage::Location;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::host_name::host_name;

/// How long `down` tries to connect to a remote node before it takes the node for stopped.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns when the node's process has ended or, on another machine, no longer listens.
pub async fn wait_until_stopped(node: &NodeStatus) {
    let is_local = node.host == host_name();
    let mut backoff = PollBackoff::default();
    loop {
        let alive = if is_local {
            is_running(node.pid)
        } else {
            let connected = timeout(PROBE_TIMEOUT, TcpStream::connect(&node.address));
            matches!(connected.await, Ok(Ok(_)))
        };
        if !alive {
            return;
        }
        backoff.pause().await;
    }
}

/// Whether the process `pid` exists and is no zombie. One that is still exiting counts as running,
/// since it holds its files and locks until the end.
fn is_running(pid: u32) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    // The state follows the command's name, which is in parentheses and may contain any character.
    stat.rsplit_once(") ").is_some_and(|(_, state)| !state.starts_with(['Z', 'X']))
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
