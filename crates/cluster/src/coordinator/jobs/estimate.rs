//! What a job would cost on some nodes, and whether it fits them at all.

use gridshift_formats::open_catalog;
use gridshift_local_cache::LocalCacheGrant;
use gridshift_plan::{Explain, LogicalPlan, SeriesCopy};
use gridshift_runtime::Capacity;
use gridshift_scheduler::{GangDemand, JobPlan};
use gridshift_shuffle::{Gang, Sizing};
use gridshift_storage::{Location, StoreProvider};
use gridshift_tuning::Tuning;
use serde::Serialize;

use crate::{Error, NodeOptions};

/// An estimate that is given no cluster assumes one node for this much input of a slice of time.
const ASSUMED_NODE_BYTES: u64 = 64 << 30;

/// What a job will cost.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// What each stage of the plan does.
    pub stages: Explain,
    /// How many sub-shuffles the plan has.
    pub sub_shuffles: u64,
    /// How many input chunks one pass reads. A chunk that two sub-shuffles share counts twice.
    pub input_chunks: u64,
    /// The decoded size of the input that is read, over all passes. Of a chunk that can be read in parts,
    /// only the needed ones count.
    pub bytes_read: u64,
    /// If the request would read far less from a copy of its source in series: which copy, and how much.
    pub series_copy: Option<CopyAdvice>,
    /// About how much is sent from readers to owners. It depends on the data.
    pub bytes_sent: u64,
    /// About how much is written to scratch disks.
    pub bytes_spilled: u64,
    /// The size of the result before compression.
    pub bytes_written: u64,
    /// How many input elements are selected.
    pub elements: u64,
    /// How many tiles the largest sub-shuffle has.
    pub tiles: u64,
    /// How many files, chunks or shards, the result has.
    pub result_files: u64,
    /// How often the largest sub-shuffle's input is read. Over 1 if its tiles do not all fit at
    /// once.
    pub passes: u64,
    /// How many nodes the estimate is for.
    pub nodes: usize,
    /// The smallest `--memory` with which the job fits these nodes and this scratch budget.
    pub least_memory_bytes: u64,
}

/// A copy of the source from which a request would be far cheaper.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CopyAdvice {
    /// The copy's chunks, as `--chunks` takes them.
    pub chunks: String,
    /// About how much the request would read from the copy.
    pub bytes_read: u64,
}

/// Plans `request` without reading a data chunk, for so many nodes with these `budgets`. Without
/// those, it assumes as many nodes as the job's size calls for, with unlimited scratch.
pub async fn estimate(
    stores: &dyn StoreProvider,
    source: &Location,
    request: &LogicalPlan,
    budgets: Option<(usize, &NodeOptions)>,
) -> Result<Estimate, Error> {
    let plan =
        JobPlan::new(&*open_catalog(stores, source, &request.into()).await?, request, stores)?;
    estimate_with(&plan, stores, budgets)
}

/// Like [`estimate`], for a request that has been planned.
pub(crate) fn estimate_with(
    plan: &JobPlan,
    stores: &dyn StoreProvider,
    budgets: Option<(usize, &NodeOptions)>,
) -> Result<Estimate, Error> {
    if let Some((nodes, options)) = budgets {
        let (mut node, cache_bytes) = (options.capacity(), options.local_cache_bytes);
        node.memory_bytes = LocalCacheGrant::memory_left_bytes(cache_bytes, node.memory_bytes);
        let estimate = estimate_on(plan, stores, nodes.max(1), node, options.sharing.tuning);
        return beside_local_cache(estimate, cache_bytes);
    }
    let tuning = Tuning::default();
    let node = Capacity { scratch_bytes: 1 << 60, ..NodeOptions::defaults(1).capacity() };
    let nodes = plan.largest().map(|task| {
        let (bytes, siblings) = (
            task.sub_shuffle.elements() * task.pipeline.element_bytes(),
            task.sub_shuffle.siblings,
        );
        let width = u64::from(GangDemand::alone(node).desired_width(&task, &tuning));
        let useful = (width * siblings).min(tuning.wide_gang_width);
        bytes.saturating_mul(siblings).div_ceil(ASSUMED_NODE_BYTES).min(useful) as usize
    });
    let nodes = nodes.max().unwrap_or(1).max(1);
    match estimate_on(plan, stores, nodes, node, tuning) {
        Err(Error::NoPlanFits { min_memory_bytes, .. }) => estimate_on(
            plan,
            stores,
            nodes,
            Capacity { memory_bytes: min_memory_bytes, ..node },
            tuning,
        ),
        estimate => estimate,
    }
}

/// Adds the memory that a local cache of `cache_bytes` keeps to the `--memory` that is advised.
pub(crate) fn beside_local_cache(
    mut estimate: Result<Estimate, Error>,
    cache_bytes: u64,
) -> Result<Estimate, Error> {
    if let Ok(Estimate { least_memory_bytes: bytes, .. })
    | Err(Error::NoPlanFits { min_memory_bytes: bytes, .. }) = &mut estimate
    {
        *bytes = LocalCacheGrant::min_node_memory_bytes(cache_bytes, *bytes);
    }
    estimate
}

/// What the job would cost on so many `nodes` with the capacity of `node`. Refuses it if it
/// cannot run on them.
pub(crate) fn estimate_on(
    job: &JobPlan,
    stores: &dyn StoreProvider,
    nodes: usize,
    node: Capacity,
    tuning: Tuning,
) -> Result<Estimate, Error> {
    let plan = &job.physical;
    let (mut min_memory_bytes, mut shard_bytes, mut passes) = (0, 0, Some(1));
    let (mut read, mut sent, mut spilled, mut tiles) = (0, 0, 0, 0);
    for task in job.largest() {
        let sub_shuffles = plan.sub_shuffles();
        let demand =
            GangDemand { nodes: nodes as u64, node, sub_shuffles, uncommitted: sub_shuffles };
        let width = demand.desired_width(&task, &tuning).min(nodes as u32);
        let source = &*task.open(|array, absent| array.open(stores, absent))?;
        let size = |width| {
            let gang =
                Gang { width, node, allows_feedback: true, allows_long_batches: true, tuning };
            GangDemand::size_for_one_pass(&task, source, gang, nodes)
        };
        let widths = GangDemand::widths_from(width, &task, nodes, &tuning);
        let mut sized: Vec<_> = widths.into_iter().map(size).collect();
        let widest = sized.len() - 1;
        let least_bytes = Sizing::min_memory_bytes(&task, source, sized[widest].0);
        min_memory_bytes = min_memory_bytes.max(least_bytes);
        let fitting = sized.iter().position(|(gang, sizing)| sizing.passes(*gang).is_some());
        let (gang, sizing) = sized.swap_remove(fitting.unwrap_or(widest));
        shard_bytes = shard_bytes.max(sizing.shard_bytes);
        passes = passes.zip(sizing.passes(gang)).map(|(a, b): (u64, u64)| a.max(b));

        read += task.sub_shuffle.elements();
        sent += sizing.sent_bytes;
        let held_bytes = sizing.total_bytes.min(sizing.sent_bytes);
        spilled += held_bytes.saturating_sub(u64::from(gang.width) * node.usable_bytes() / 2);
        tiles = tiles.max(task.sub_shuffle.tiles().into());
    }
    let passes = passes.ok_or(Error::NoPlanFits { node, min_memory_bytes, shard_bytes })?;
    let in_all = |bytes: u64| (bytes as f64 * plan.elements() as f64 / read.max(1) as f64) as u64;
    Ok(Estimate {
        stages: plan.explain(),
        sub_shuffles: plan.sub_shuffles(),
        input_chunks: plan.input_chunks(),
        bytes_read: plan.bytes_decoded() * passes,
        series_copy: plan.series_copy().map(|SeriesCopy { chunks, bytes_decoded }| CopyAdvice {
            chunks: chunks.iter().map(ToString::to_string).collect::<Vec<_>>().join(","),
            bytes_read: bytes_decoded,
        }),
        bytes_sent: in_all(sent),
        bytes_spilled: if node.scratch_bytes < shard_bytes { 0 } else { in_all(spilled) },
        bytes_written: plan.result_bytes(),
        elements: plan.elements(),
        tiles,
        result_files: plan.result_files(),
        passes,
        nodes,
        least_memory_bytes: min_memory_bytes.min(node.memory_bytes),
    })
}
