//! The simulated operator, who declares the sources' statistics.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_cluster::{Client, ClusterStatus, Declaration, Error};
use gridshift_storage::{DeclarationId, Location};
use tokio::time::sleep;

use crate::{
    Precomputing,
    host::{
        locations,
        process::{SimCluster, SimProcess},
    },
};

/// Declares every source of the scenario, if it precomputes. It asks again until that is acknowledged.
pub(crate) async fn declare_sources(sim: &Arc<SimCluster>) {
    let scenario = &sim.world.scenario;
    let Some(precomputing) = &scenario.precomputing else { return };
    let client =
        Client::on(SimProcess::client(sim), &locations::cluster()).expect("the store always opens");
    let workloads = scenario.workloads.iter().enumerate();
    for source in workloads.map(|(index, workload)| workload.source(index)).collect::<BTreeSet<_>>()
    {
        let source = source.parse().expect("a plain URL");
        while let Err(error) = declare(&client, precomputing, &source).await {
            tracing::info!(%error, "a declaration is not acknowledged");
            sleep(Duration::from_secs(2)).await;
        }
    }
}

async fn declare(
    client: &Client,
    precomputing: &Precomputing,
    source: &Location,
) -> Result<(), Error> {
    let declaration = Declaration {
        id: DeclarationId(0),
        source: source.clone(),
        real_source: source.clone(),
        variable: "t2m".into(),
        period: precomputing.period,
        reductions: precomputing.reductions.clone(),
        space_bytes: precomputing.space_bytes,
    };
    let (_, fill) = client.declare(vec![declaration], gridshift_plan::ValidRange::Error).await?;
    if precomputing.fills {
        client.submit(fill).await?;
    }
    Ok(())
}

/// Waits until no job is open, if the operator has started fills, as each user waits for their own job.
pub(crate) async fn await_fills(sim: &SimCluster, client: &Client) {
    let fills = sim.world.scenario.precomputing.as_ref().is_some_and(|declared| declared.fills);
    let is_idle = |status: ClusterStatus| status.jobs.iter().all(|job| job.state.has_ended());
    if !fills {
        return;
    }
    while !client.status().await.is_ok_and(is_idle) {
        sleep(Duration::from_secs(1)).await;
    }
}
