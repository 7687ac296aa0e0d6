//! `gridshift drain`

use anyhow::{Result, bail};
use clap::Args;
use futures::future::try_join_all;
use gridshift_cluster::{Node, NodeStatus};
use gridshift_storage::Location;
use serde_json::json;

use crate::{
    launch::{DEFAULT_STOP_TIMEOUT, require_stopped, wait_until_stopped},
    options::ClientArgs,
    output::{ExitState, Output, UsageError, units::count},
};

#[derive(Args)]
pub struct DrainCommand {
    /// The cluster's folder
    cluster: Location,
    /// A node's id or address as `status` shows it, or a host name for all nodes on that machine
    node: String,
    #[command(flatten)]
    client: ClientArgs,
}

impl DrainCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let Self { cluster, node: name, client: options } = self;
        let client = options.connect_for_query(&cluster).await?;
        let mut nodes = client.status().await?.nodes;
        nodes.retain(|NodeStatus { id, host, address, .. }| {
            [&id.to_string(), host, address].contains(&&name)
        });
        if nodes.is_empty() {
            bail!(UsageError(format!(
                "the cluster has no node {name}\n  `gridshift status {cluster}` lists the nodes."
            )));
        }
        let stops = nodes.iter().map(|node| (node, wait_until_stopped(node))).collect();
        let confirmed = try_join_all(nodes.iter().map(|node| client.drain(node))).await?;
        let limit =
            if confirmed.contains(&false) { Node::DRAIN_TIMEOUT } else { DEFAULT_STOP_TIMEOUT };
        // The coordinator also drops a node that has only stalled, and has not heard the request.
        require_stopped(
            stops,
            options.patience_or(limit),
            "drain a stalled one again when it wakes",
        )
        .await?;
        let ids: Vec<_> = nodes.iter().map(|node| node.id).collect();
        let text = format!("{} drained", count(ids.len() as u64, "node"));
        output.answer(&json!({ "nodes_drained": ids }), text);
        Ok(ExitState::Done)
    }
}
