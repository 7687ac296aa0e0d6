//! `gridshift up` and `down`. Getting machines and starting processes on them is left to Slurm
//! and Dask; all that they are given is the command `gridshift node`.

pub mod dask;
mod host_name;
mod local;
pub mod logs;
mod record;
mod slurm;
mod watch;

use std::num::NonZeroUsize;

use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use futures::{
    FutureExt, StreamExt,
    future::{join_all, pending},
};
use gridshift_cluster::{Client, Error};
use gridshift_failure::{Failure, FailureKind};
use gridshift_storage::{Location, OsStores, StoreProvider};
use serde_json::json;
use tokio::time::timeout;

use self::slurm::SlurmArgs;
pub use self::{
    local::PrivateCluster,
    record::Launch,
    slurm::Allocation,
    watch::{DEFAULT_STOP_TIMEOUT, require_stopped, status_if_up, wait_until_stopped},
};
use crate::{
    commands::status::addresses,
    options::{ClientArgs, NodeArgs},
    output::{ExitState, Output, UsageError, units::count},
};

#[derive(Args)]
pub struct UpCommand {
    /// A folder that all nodes share. If nodes run there already, the new ones join them
    cluster: Location,
    /// How many nodes to start; on Dask, how many workers to wait for
    #[arg(long, value_name = "N", default_value = "1")]
    nodes: NonZeroUsize,
    /// What starts the nodes
    #[arg(long, value_enum, default_value_t, value_name = "HOST")]
    on: Launcher,
    /// The Dask scheduler, such as `tcp://10.0.0.1:8786`
    #[arg(long, value_name = "ADDRESS", required_if_eq("on", "dask"))]
    scheduler: Option<String>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    slurm: SlurmArgs,
}

#[derive(Clone, Copy, Default, ValueEnum)]
enum Launcher {
    /// This machine, which the nodes share
    #[default]
    Local,
    /// A Slurm job, or a step of this allocation: a machine each, or with --threads that many cores
    Slurm,
    /// A Dask cluster: one node beside each worker, present and future
    Dask,
    /// Nothing: the command that starts a node is printed, for you to run
    Manual,
}

impl UpCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let Self { cluster, nodes, on, scheduler, node, slurm } = self;
        if !matches!(on, Launcher::Slurm) && slurm != SlurmArgs::default() {
            bail!(UsageError("the options for Slurm need --on slurm".into()));
        }
        OsStores.check_writable(&cluster).await?;
        if let Ok(client) = Client::connect(&cluster, None).await {
            client.refuse_a_copy().await?;
        }
        let status = match (on, scheduler) {
            (Launcher::Dask, Some(address)) => {
                dask::up(&cluster, &address, nodes.get(), &node, output).await?
            }
            (Launcher::Dask, None) | (_, Some(_)) => {
                bail!(UsageError("--scheduler and --on dask go together".into()))
            }
            (Launcher::Local, None) => local::up(&cluster, nodes.get(), &node).await?,
            (Launcher::Slurm, None) => {
                slurm::up(&cluster, nodes.get(), &node, &slurm, output).await?
            }
            (Launcher::Manual, None) => {
                let launch = Launch::record(&cluster, Launch::MANUAL).await?;
                let command = launch.node_command(&cluster, &node)?;
                let line = shlex::try_join(command.iter().map(String::as_str))?;
                output.answer(&json!({ "command": command }), line);
                return Ok(ExitState::Done);
            }
        };
        let mut lines = vec![
            format!("{} ready", count(status.nodes.len() as u64, "node")),
            format!("gridshift run SOURCE DEST --cluster {cluster} ..."),
            format!("gridshift down {cluster}"),
        ];
        lines.extend(addresses(&status));
        output.answer(&status, lines.join("\n  "));
        Ok(ExitState::Done)
    }
}

#[derive(Args)]
pub struct DownCommand {
    /// The cluster's folder
    cluster: Location,
    /// Take the nodes of a later release for gone if they no longer renew a lease that cannot be read
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    client: ClientArgs,
}

impl DownCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let client = match self.client.connect_for_query(&self.cluster).await {
            // A folder without an identity has no nodes yet, but may have a launch in Slurm's queue.
            Err(error) if matches!(error.downcast_ref(), Some(Error::NoCluster(_))) => None,
            connected => Some(connected?),
        };
        if let Some(client) = &client {
            if client.has_token() {
                let problem = "only the operator may shut the cluster down\n  \
                               Nothing was done. If that is you, leave out the token.";
                bail!(Error::Refused(Failure::new(FailureKind::AccessDenied, problem)));
            }
            client.check_version().await?;
            if !self.force {
                client.check_lease_is_readable().await?;
            }
        }
        // Delete the launch records first, or a launcher would restart the nodes as they stop.
        let launches = self.client.in_folder(&self.cluster, Launch::all(&self.cluster)).await?;
        let mut ended = Vec::new();
        for launch in launches {
            if self.client.in_folder(&self.cluster, launch.end(&self.cluster)).await? {
                ended.push(launch);
            }
        }
        let stopped = self.stop_nodes(client).await;
        for launch in ended.iter().filter(|launch| launch.is_on_slurm()) {
            let noted = launch.take_slurm_cluster(&self.cluster);
            let slurm_cluster = self.client.in_folder(&self.cluster, noted).await?;
            slurm::cancel(launch, slurm_cluster.as_deref()).await;
        }
        let stopped = stopped?;
        let text = format!("{} stopped", count(stopped as u64, "node"));
        output.answer(&json!({ "nodes_stopped": stopped }), text);
        Ok(ExitState::Done)
    }

    async fn stop_nodes(&self, client: Option<Client>) -> Result<usize> {
        let Some(client) = client else {
            if self.client.in_folder(&self.cluster, self.has_lease()).await? {
                bail!(
                    "{} has a lease but no identity, so it was removed while nodes ran\n  \
                     They cannot be told to stop. End their processes, and remove the folder.",
                    self.cluster
                );
            }
            return Ok(0);
        };
        if status_if_up(&self.cluster).await.is_none()
            && let Some(stalled) = client.shut_down_deserted().await?
        {
            ensure!(
                stalled.is_empty(),
                "the node at {} does not answer, and leaves when it wakes\n  \
                 Until then its process is still there.",
                stalled.join(" and ")
            );
            return Ok(0);
        }
        let mut nodes = client.status().await?.nodes;
        if nodes.is_empty() {
            // A coordinator that has just been elected knows no node yet, not even its own.
            let joined = watch::when_ready(&self.cluster, |status| !status.nodes.is_empty());
            nodes = timeout(DEFAULT_STOP_TIMEOUT, joined)
                .await
                .map_or(nodes, |(_, status)| status.nodes);
        }
        let stop_of = async |node| {
            let (stopped, is_cut_off) = (wait_until_stopped(node), watch::is_cut_off(node).await);
            (node, if is_cut_off { pending().left_future() } else { stopped.right_future() })
        };
        let stops = join_all(nodes.iter().map(stop_of)).await;
        client.shut_down().await?;
        require_stopped(
            stops,
            self.client.patience_or(DEFAULT_STOP_TIMEOUT),
            "one that is paused or cut off will when it is back",
        )
        .await?;
        Ok(nodes.len())
    }

    async fn has_lease(&self) -> Result<bool> {
        Ok(self
            .cluster
            .open()?
            .list(Some(&"lease".into()))
            .next()
            .await
            .is_some_and(|outcome| outcome.is_ok()))
    }
}
