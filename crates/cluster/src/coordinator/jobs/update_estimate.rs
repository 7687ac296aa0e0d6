//! What an update of a result would compute, and why.

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_formats::{
    Catalog, ChunkLookups, PlannedResult, open_catalog, request_hash, result_metadata,
};
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use gridshift_scheduler::JobPlan;
use gridshift_shuffle::{Task, TaskPlan};
use gridshift_storage::{
    Location, ReadAccess, RecentSince, StoreProvider, VersionDigest, WithRecentFiles,
    panics::spawn_blocking,
};
use serde::Serialize;

use crate::Error;

/// How many sub-shuffles have their inputs looked up at once.
const CONCURRENT_CHECKS: usize = 16;

/// Why an update computes a sub-shuffle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Staleness {
    /// DEST has no manifest with its recipe.
    New,
    /// An input chunk has another version than the one that was read.
    InputsChanged,
    /// The sub-shuffle reads an output that is computed again, and is kept if that comes out the same.
    EarlierStage,
    /// A file that it wrote is no longer there.
    FilesMissing,
    /// The sub-shuffle calls a function without a version.
    UnversionedFunction,
}

/// A sub-shuffle that an update would compute.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StaleSubShuffle {
    /// The sub-shuffle's label, such as "2019".
    pub label: String,
    /// Why the sub-shuffle cannot be kept.
    pub reason: Staleness,
    /// About the decoded size of the sub-shuffle's input chunks.
    pub bytes_read: u64,
}

/// The sub-shuffles of `request` that an update of `dest` would compute now, and how many it has in all.
/// Tables of references are written to the folder `tables`, and nothing to `dest`.
pub async fn estimate_update(
    stores: &dyn StoreProvider,
    source: &Location,
    request: &LogicalPlan,
    dest: &Location,
    tables: &Location,
) -> Result<(Vec<StaleSubShuffle>, u64), Error> {
    let catalog = open_catalog(stores, source, &request.into()).await?;
    let result = &stores.destination(dest)?;
    let plan = plan_update(&*catalog, source, request, result.request_hash().await?, stores)?;
    let access = &ReadAccess::Anywhere;
    let planned = PlannedResult {
        catalog: &*catalog,
        request,
        plan: &plan.physical,
        access,
        tables,
        allows_loss: false,
    };
    let metadata = &mut result_metadata(&*catalog, &plan.physical, source).await?;
    let mut lookups = Some(ChunkLookups::default());
    while let Some(known) = lookups {
        lookups =
            Box::pin(planned.record_provenance(stores, metadata, Some(result), known)).await?;
    }
    let plan = &plan.with_tables(stores, tables).await?;
    let slots = &result.find_earlier(&recipes(plan)).await?;
    let check = |index| async move {
        let claimed = slots.claim_of(index).map(|claim| (dest, claim));
        let task = TaskPlan::task(plan, plan.physical.sub_shuffle(index), claimed);
        let Some(recipe) = task.manifest_recipe() else {
            return Ok(Some(Staleness::UnversionedFunction));
        };
        Ok::<_, Error>(match result.earlier(slots, index, recipe).await? {
            None => Some(Staleness::New),
            Some(earlier) if !earlier.is_intact => Some(Staleness::FilesMissing),
            Some(earlier) => has_changed(stores, task, earlier.manifest.versions).await?,
        })
    };
    let checks = stream::iter(0..plan.physical.sub_shuffles()).map(check);
    let mut reasons: Vec<_> = checks.buffered(CONCURRENT_CHECKS).try_collect().await?;
    let mut stale = Vec::new();
    for index in 0..reasons.len() {
        let mut needed = plan.physical.needs(index as u64).into_iter().flatten();
        if reasons[index].is_none() && needed.any(|needed| reasons[needed as usize].is_some()) {
            reasons[index] = Some(Staleness::EarlierStage);
        }
        stale.extend(reasons[index].map(|reason| {
            let own = plan.physical.sub_shuffle(index as u64);
            let element_bytes = plan.physical.stage_of(&own).pipeline.element_bytes();
            let bytes_read = own.input_region().elements() * element_bytes;
            StaleSubShuffle { label: own.label, reason, bytes_read }
        }));
    }
    Ok((stale, plan.physical.sub_shuffles()))
}

/// The plan with which `request` updates a result, whose request has the hash `current`. That is the plain
/// plan for as long as it would only be resumed, so that a result which is up to date is not computed again.
pub(super) fn plan_update(
    catalog: &dyn Catalog,
    source: &Location,
    request: &LogicalPlan,
    current: Option<u128>,
    stores: &dyn StoreProvider,
) -> gridshift_formats::Result<JobPlan> {
    let mut plan = PhysicalPlan::new(catalog.dataset(), request)?;
    if plan.has_intermediates() || current != Some(request_hash(catalog, &plan, source)) {
        plan = PhysicalPlan::for_updates(catalog.dataset(), request)?;
    }
    JobPlan::bind(catalog, plan, stores)
}

/// The recipe of each sub-shuffle of `plan`, or 0 for one that has none.
pub(super) fn recipes(plan: &JobPlan) -> Vec<u128> {
    let indices = 0..plan.physical.sub_shuffles();
    indices.map(|index| plan.task_at(index).manifest_recipe().unwrap_or_default()).collect()
}

/// Compares the inputs of `task` with the `digest` of a manifest.
async fn has_changed(
    stores: &dyn StoreProvider,
    task: Task,
    digest: VersionDigest,
) -> Result<Option<Staleness>, Error> {
    let stores = WithRecentFiles(stores, digest.checked_in(RecentSince::NEVER));
    let source = task.open(|array, absent| array.open(&stores, absent))?;
    let numbers = 0..task.sub_shuffle.inputs();
    let inputs: Vec<_> = numbers.map(|number| task.sub_shuffle.input(number)).collect();
    let mut versions = match source.versions(&inputs).await {
        // The earlier plan has numbered the sub-shuffles of an earlier stage in another way.
        Err(error) if task.pipeline.is_dependent() && !error.is_transient() => {
            return Ok(Some(Staleness::EarlierStage));
        }
        versions => versions?,
    };
    let compare = move || {
        for (version, input) in versions.iter_mut().zip(&inputs) {
            if version.is_recent() {
                *version = source.content_version(input)?;
            }
        }
        Ok((!digest.matches(&versions)).then_some(Staleness::InputsChanged))
    };
    spawn_blocking(compare).await.expect("the runtime outlives this call")
}
