//! Refuses a job that no node is large enough for (journal 045).

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use gridshift_scheduler::{JobPlan, largest_nodes};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Error,
    coordinator::{
        context::CoordinatorContext,
        jobs::{beside_local_cache, estimate_on},
    },
};

/// The first coordinator refuses no job for its size for this long, since nodes that started with it
/// may not have reported yet (journal 045).
const NODE_DISCOVERY_WAIT: Duration = Duration::from_secs(1);

/// Refuses `plan` if not even the largest nodes can take part in it. Nodes that have gone recently
/// count, since they may only be restarting. A new coordinator first gives all nodes time to report.
pub(super) async fn check_capacity(
    context: &CoordinatorContext,
    plan: &Arc<JobPlan>,
) -> Result<(), Error> {
    if check_known_nodes(context, plan).await.is_ok() {
        return Ok(());
    }
    // Reads that only seem to hang, as after a pause, give their memory back at once (journal 751).
    if context.scheduler.read(|scheduler| scheduler.members().has_stuck_memory()) == Some(true) {
        sleep(context.timeouts.peer()).await;
    }
    loop {
        sleep_until(nodes_known_at(context)).await;
        // The larger nodes may be missing only because they follow a newer coordinator.
        context.retry(|| context.lease.confirm()).await;
        if Instant::now() >= nodes_known_at(context) {
            return check_known_nodes(context, plan).await;
        }
    }
}

/// The time by which all nodes should have reported. A successor waits longer: a node's calls to the
/// predecessor, and then to it, may each time out. So does a coordinator whose store has failed,
/// since the nodes find it through that store.
fn nodes_known_at(context: &CoordinatorContext) -> Instant {
    let is_easily_found = context.lease.term() == 1 && !context.has_store_failed.load(Relaxed);
    let wait = if is_easily_found { NODE_DISCOVERY_WAIT } else { 2 * context.timeouts.peer() };
    context.lease.acquired_at() + wait
}

async fn check_known_nodes(context: &CoordinatorContext, plan: &Arc<JobPlan>) -> Result<(), Error> {
    let (nodes, failed_disks, cache_bytes) = loop {
        let known = context.scheduler.read(|scheduler| {
            let members = Some(scheduler.members()).filter(|members| !members.is_empty())?;
            let cache_bytes = members.cache_nodes().iter().map(|node| node.budget_bytes).max();
            Some((members.expected_capacities(), members.failed_disks(), cache_bytes.unwrap_or(0)))
        });
        match known.flatten() {
            Some(known) => break known,
            None => sleep(context.timeouts.coordinator_poll_interval()).await,
        }
    };
    let lacks_scratch = largest_nodes(&nodes).iter().any(|node| node.scratch_bytes == 0);
    let (plan, tuning, scope) = (plan.clone(), context.tuning, context.scope.clone());
    let check = move || {
        let fits = |node| {
            let estimate = estimate_on(&plan, scope.host().stores(), nodes.len(), node, tuning);
            beside_local_cache(estimate, cache_bytes).map(drop)
        };
        largest_nodes(&nodes).into_iter().map(fits).reduce(Result::or).unwrap_or(Ok(()))
    };
    context.scope.blocking(check).await.map_err(|error| match error {
        Error::NoPlanFits { .. } if lacks_scratch => failed_disks.map_or(error, Error::DisksFailed),
        error => error,
    })
}
