//! Answers `gridshift drain`. A node that falls silent leaves the members too, but it may come back, so
//! it counts as drained only if it has heard the request (journal 2772).

use std::{collections::BTreeMap, io::ErrorKind, time::Duration};

use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{NodeId, Rpc};
use parking_lot::Mutex;

use super::MAX_REQUEST_WAIT;
use crate::{Error, NodeStatus, coordinator::context::CoordinatorContext, protocol::HandOver};

/// The nodes that are being drained, with the status of each that has yet to hear of it.
#[derive(Default)]
pub(super) struct Drains(Mutex<BTreeMap<NodeId, Option<NodeStatus>>>);

impl Drains {
    /// Tells `node` to hand over its work, until it has left. A call that is dropped can be repeated.
    pub async fn drain(&self, context: &CoordinatorContext, node: NodeId) -> Result<(), Error> {
        let CoordinatorContext { scheduler, timeouts, .. } = context;
        let find = || scheduler.read(|scheduler| scheduler.members().peer(node).cloned()).flatten();
        let members =
            scheduler.read(|scheduler| scheduler.members().statuses()).unwrap_or_default();
        self.0.lock().entry(node).or_insert(members.into_iter().find(|member| member.id == node));
        while let Some(peer) = find() {
            if has_heard(context, node, &peer.address, timeouts.rpc()).await {
                self.0.lock().insert(node, None);
            }
            tokio::time::sleep(timeouts.coordinator_tick()).await;
        }
        let unheard = self.0.lock().get(&node).cloned().flatten();
        // An idle node may have left before its answer was sent.
        if let Some(NodeStatus { address, pid, host, .. }) = unheard
            && !has_heard(context, node, &address, MAX_REQUEST_WAIT / 2).await
        {
            let problem = format!(
                "node {node} (process {pid} on {host}) fell silent before it heard the request\n  \
                 Its work has been moved. Drain it again if it comes back."
            );
            return Err(Error::Failed(Failure::new(FailureKind::NodesLost, problem)));
        }
        self.0.lock().remove(&node);
        Ok(())
    }
}

/// Tells `node` to leave. Returns whether it has answered, or has closed its connection or its port.
async fn has_heard(
    context: &CoordinatorContext,
    node: NodeId,
    address: &str,
    deadline: Duration,
) -> bool {
    let answer = HandOver(node).call(context.scope.host(), address, deadline).await;
    answer.err().is_none_or(|error| {
        !matches!(
            error.kind(),
            ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable
        )
    })
}
