//! The client's side of `gridshift plan --cluster`.

use gridshift_formats::{CatalogQuery, open_catalog};
use gridshift_plan::LogicalPlan;
use gridshift_reuse::ResultDescription;
use gridshift_scheduler::{ForecastRequest, JobPlan, Wait};
use gridshift_storage::{Location, ReadAccess};
use serde::Serialize;

use super::Client;
use crate::{
    Error, Estimate, NodeOptions, Precomputed,
    coordinator::jobs::{beside_local_cache, estimate_on, estimate_with},
    protocol::{ClientRequest, ClientResponse, PrecomputeRequest},
};

/// What a request would do with precomputed statistics, if the source has not changed since they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StatisticsUse {
    /// How many sub-shuffles would be derived from statistics that exist, and read no input.
    pub sub_shuffles_from_statistics: u64,
    /// How many sub-shuffles would precompute statistics as they read, if the nodes have room for that.
    pub sub_shuffles_to_precompute: u64,
}

/// What only a cluster can say of a request.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ClusterEstimate {
    /// Which precomputed statistics the request would use or make.
    #[serde(flatten)]
    pub statistics: StatisticsUse,
    /// How long the request would take.
    #[serde(flatten)]
    pub wait: Wait,
}

impl Client {
    /// What `request` would cost on this cluster's nodes, or on those with these `budgets`, and how long
    /// it would take here. It is planned in this process, and reads no data chunk.
    pub async fn estimate(
        &self,
        source: &Location,
        request: &LogicalPlan,
        budgets: Option<(usize, &NodeOptions)>,
    ) -> Result<(Estimate, ClusterEstimate), Error> {
        let (source, precomputed) =
            self.call_precompute(PrecomputeRequest::Find(source.clone())).await?;
        let (source, stores) = (source.ok_or(Error::UnexpectedResponse)?, self.host.stores());
        // This process reads with its own account's rights, so it needs no grants.
        let access =
            if source.is_confined() { ReadAccess::AnywhereConfined } else { ReadAccess::Anywhere };
        let query = CatalogQuery { access, ..request.into() };
        let plan = JobPlan::new(&*open_catalog(stores, &source, &query).await?, request, stores)?;
        let (statistics, to_compute) = statistics_use(&plan, &precomputed);
        let question = ClientRequest::Forecast(ForecastRequest::new(source, &plan, &to_compute));
        let ClientResponse::Forecast(forecast) = self.call(question).await? else {
            return Err(Error::UnexpectedResponse);
        };
        let capacities = forecast.capacities.iter().filter(|_| budgets.is_none());
        let estimates = capacities.map(|&node| {
            let estimate = estimate_on(&plan, stores, forecast.nodes, node, forecast.tuning);
            beside_local_cache(estimate, forecast.local_cache_bytes)
        });
        let estimate =
            estimates.reduce(Result::or).unwrap_or_else(|| estimate_with(&plan, stores, budgets));
        Ok((estimate?, ClusterEstimate { statistics, wait: forecast.wait }))
    }
}

/// Also returns the sub-shuffles that no statistics hold.
fn statistics_use(plan: &JobPlan, precomputed: &[Precomputed]) -> (StatisticsUse, Vec<u64>) {
    let (mut usage, all) = (StatisticsUse::default(), 0..plan.physical.sub_shuffles());
    if precomputed.is_empty() {
        return (usage, all.collect());
    }
    let statistics: Vec<_> = precomputed.iter().flat_map(|declared| &declared.statistics).collect();
    let exists = |task: &_| {
        ResultDescription::of(task).is_some_and(|wanted| wanted.cover(&statistics).is_some())
    };
    let mut to_compute = Vec::new();
    for task in all.map(|index| plan.task_at(index)) {
        if exists(&task) {
            usage.sub_shuffles_from_statistics += 1;
            continue;
        }
        let declared = precomputed
            .iter()
            .find_map(|declared| declared.declaration.task(&plan.physical, &task, false, None));
        usage.sub_shuffles_to_precompute += u64::from(declared.is_some_and(|task| !exists(&task)));
        to_compute.push(task.sub_shuffle.index);
    }
    (usage, to_compute)
}
