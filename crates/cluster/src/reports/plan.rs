//! What a request would cost, and how long it would take on a cluster.

use gridshift_plan::LogicalPlan;
use gridshift_reuse::ResultDescription;
use gridshift_scheduler::{Forecast, ForecastRequest, JobPlan, Wait};
use gridshift_storage::{Location, StoreProvider};
use serde::Serialize;

use super::Reporter;
use crate::{
    Error, Estimate, NodeOptions, Precomputed,
    coordinator::jobs::{beside_local_cache, estimate_on, estimate_with},
};

/// What `plan` says of a request.
#[derive(Serialize)]
pub struct PlanReport {
    /// What the request would cost.
    #[serde(flatten)]
    pub estimate: Estimate,
    /// What the cluster says, if one was asked.
    #[serde(flatten)]
    pub on_cluster: Option<ClusterEstimate>,
    /// The stages, in words.
    pub explain: String,
    logical_plan: LogicalPlan,
}

impl PlanReport {
    /// The report on `request`, for which no cluster was asked.
    pub fn new(request: &LogicalPlan, mut estimate: Estimate) -> Self {
        estimate.least_memory_bytes =
            estimate.least_memory_bytes.max(NodeOptions::MIN_MEMORY_BYTES);
        let explain = estimate.stages.to_string();
        Self { estimate, on_cluster: None, explain, logical_plan: request.clone() }
    }
}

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

/// A request that has been planned, and whose report lacks only the coordinator's forecast.
pub(crate) struct PlannedRequest<'a> {
    stores: &'a dyn StoreProvider,
    request: &'a LogicalPlan,
    plan: JobPlan,
    statistics: StatisticsUse,
    /// What to ask the coordinator.
    pub question: ForecastRequest,
}

impl<'a> PlannedRequest<'a> {
    /// Plans `request` for a `source` that has these `precomputed` statistics.
    pub async fn new(
        reporter: &Reporter<'a>,
        source: &Location,
        request: &'a LogicalPlan,
        precomputed: &[Precomputed],
    ) -> Result<Self, Error> {
        let stores = reporter.stores;
        let plan = JobPlan::new(&*reporter.open(source, request.into()).await?, request, stores)?;
        let (statistics, to_compute) = statistics_use(&plan, precomputed);
        let question = ForecastRequest::new(source.clone(), &plan, &to_compute);
        Ok(Self { stores, request, plan, statistics, question })
    }

    /// The report for the nodes in `forecast`, or for those with these `budgets`.
    pub fn report(
        &self,
        forecast: &Forecast,
        budgets: Option<(usize, &NodeOptions)>,
    ) -> Result<PlanReport, Error> {
        let &Self { stores, request, ref plan, statistics, .. } = self;
        let capacities = forecast.capacities.iter().filter(|_| budgets.is_none());
        let estimates = capacities.map(|&node| {
            let estimate = estimate_on(plan, stores, forecast.nodes, node, forecast.tuning);
            beside_local_cache(estimate, forecast.local_cache_bytes)
        });
        let estimate =
            estimates.reduce(Result::or).unwrap_or_else(|| estimate_with(plan, stores, budgets));
        let on_cluster = Some(ClusterEstimate { statistics, wait: forecast.wait });
        Ok(PlanReport { on_cluster, ..PlanReport::new(request, estimate?) })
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
