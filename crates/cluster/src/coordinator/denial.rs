//! Telling a store that denies this node from one that denies everybody.
//!
//! A wrong key or a clock that S3 will not believe is one machine's trouble, and another node
//! should coordinate. A bucket that is closed to all is the job's, and no takeover would help.

use futures::future::join_all;
use gridshift_runtime::Rpc;
use gridshift_storage::Location;
use tokio::time::timeout;

use super::Coordinator;
use crate::protocol::Knock;

/// Ids are random, so the first few nodes are a fair sample.
const NODES_ASKED: usize = 8;

impl Coordinator {
    /// Steps down, and never returns, if one of `places` denies this node and admits another.
    pub(super) async fn yield_if_denied(&self, places: &[Location]) {
        let (host, deadline) = (self.scope.host(), self.timeouts.rpc());
        for place in places {
            let knock = Knock(place.clone());
            if timeout(deadline, knock.try_here(host)).await != Ok(Some(false)) {
                continue;
            }
            let others = self.view(|scheduler| {
                let others = scheduler.census.nodes.iter().filter(|(id, _)| **id != self.me.id);
                others.take(NODES_ASKED).map(|(_, it)| it.nameplate.peer.address.clone()).collect()
            });
            let others: Vec<_> = others.unwrap_or_default();
            let answers = join_all(others.iter().map(|other| knock.call(host, other, deadline)));
            if answers.await.iter().any(|answer| matches!(answer, Ok(Some(true)))) {
                tracing::warn!(%place, "the store denies this node, and admits others");
                self.step_down().await;
            }
        }
    }
}
