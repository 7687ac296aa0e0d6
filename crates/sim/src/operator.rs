//! The simulated operator, who declares the sources' statistics.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_cluster::{Client, Declaration, Error};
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
    let (_, fill) = client.declare(vec![declaration]).await?;
    if precomputing.fills {
        client.submit(fill).await?;
    }
    Ok(())
}
