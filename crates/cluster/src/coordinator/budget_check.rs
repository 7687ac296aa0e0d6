//! Refusing a job that no node could run.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, sleep_until};

use super::{Coordinator, fitting::largest};
use crate::{Error, blueprint::Blueprint};

/// A coordinator refuses no job for its size until it has been in office for this long. Nodes that
/// were started together with it may not have reported before.
const MIN_TIME_IN_OFFICE: Duration = Duration::from_secs(1);

impl Coordinator {
    /// Refuses a job that not even the largest nodes can take part in. Nodes that have gone lately
    /// count, since they may only be restarting.
    pub(super) async fn check_budgets(&self, blueprint: &Arc<Blueprint>) -> Result<(), Error> {
        let nodes_known_at = self.started + MIN_TIME_IN_OFFICE;
        if Instant::now() < nodes_known_at {
            if self.check_known_nodes(blueprint).await.is_ok() {
                return Ok(());
            }
            sleep_until(nodes_known_at).await;
        }
        self.check_known_nodes(blueprint).await
    }

    async fn check_known_nodes(&self, blueprint: &Arc<Blueprint>) -> Result<(), Error> {
        let (nodes, failed_disks) = loop {
            let seen = self.view(|scheduler| {
                let live = Some(scheduler.census.sizes()).filter(|live| !live.is_empty())?;
                let nodes = [scheduler.departures.awaited(&live), live].concat();
                Some((nodes, scheduler.census.failed_disks()))
            });
            match seen.flatten() {
                Some(seen) => break seen,
                None => sleep(self.timeouts.coordinator_poll_interval()).await,
            }
        };
        let blueprint = blueprint.clone();
        let check = move || {
            let fits = |node| blueprint.estimate(nodes.len(), node).map(drop);
            largest(&nodes).into_iter().map(fits).reduce(Result::or).unwrap_or(Ok(()))
        };
        self.scope.blocking(check).await.map_err(|error| match error {
            Error::NoPlanFits { node, .. } if node.scratch_bytes == 0 => {
                failed_disks.unwrap_or(error)
            }
            error => error,
        })
    }
}
