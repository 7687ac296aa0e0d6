//! Sizes a sub-shuffle's batches, frames and reservations for the nodes on offer.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_runtime::Capacity;
use gridshift_shuffle::{FoundCheckpoint, Gang, Sizing, Task};
use gridshift_storage::{Claim, Location, StoreProvider};
use gridshift_tuning::Tuning;

use super::{GangDemand, Offer, placement::effective_nodes, width::width_for_owners};
use crate::{Job, JobId, JobPlan, job::CacheCandidate, largest_nodes, precompute::WiderTask};

/// A sub-shuffle that has been sized, and waits for its gang.
pub struct SizedSubShuffle {
    pub(crate) task: Task,
    /// Set if `task` is not the job's own, but computes these statistics, which contain it.
    pub(crate) precomputes: Option<CacheCandidate>,
    pub(crate) desired_width: u32,
    /// `None` if no node is large enough.
    pub(crate) sizing: Option<Sizing>,
    pub(crate) checkpoint: Option<FoundCheckpoint>,
}

/// All that is needed to size a sub-shuffle outside the scheduler's lock.
pub struct SizingRequest {
    /// The job that the sub-shuffle belongs to.
    pub job: JobId,
    /// The index of the sub-shuffle.
    pub index: u64,
    /// The statistics to compute in place of the sub-shuffle, if they fit the nodes.
    pub(crate) precomputation: Option<WiderTask>,
    plan: Arc<JobPlan>,
    /// Whether an earlier attempt may have left checkpoints, so that DEST is worth asking.
    pub(crate) may_resume: bool,
    dest: Option<(Location, Claim)>,
    checkpoint: Option<FoundCheckpoint>,
    /// How many sub-shuffles the job has left.
    uncommitted: u64,
    /// Whether readers may filter values by quantile bounds.
    allows_feedback: bool,
    /// Every node that may join a gang.
    offers: Vec<Offer>,
    /// The nodes that have failed least often as this sub-shuffle's leaders.
    preferred: Vec<Offer>,
    tuning: Tuning,
}

impl SizingRequest {
    /// Asks for sub-shuffle `index` to be sized for the `preferred` nodes, or else for all `offers`.
    pub(crate) fn new(
        job: &Job,
        index: u64,
        offers: Vec<Offer>,
        preferred: Vec<Offer>,
        tuning: Tuning,
    ) -> Self {
        Self {
            job: job.id(),
            index,
            precomputation: None,
            plan: job.plan().clone(),
            may_resume: job.record().claim.is_some_and(|claim| claim.generation > 0),
            dest: job.record().claim.map(|claim| (job.record().submission.dest.clone(), claim)),
            checkpoint: None,
            uncommitted: job.uncommitted(),
            allows_feedback: job.record().submission.allows_feedback,
            offers,
            preferred,
            tuning,
        }
    }

    /// The nodes that the result depends on: all offers, and then the preferred ones.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Offer> {
        self.offers.iter().chain(&self.preferred)
    }

    /// Looks in DEST for a checkpoint, whose batches the sizing then takes over.
    pub async fn look_for_checkpoint(&mut self, stores: &dyn StoreProvider) {
        let Some((dest, claim)) = self.dest.as_ref().filter(|_| self.may_resume) else { return };
        let found = async {
            FoundCheckpoint::look_up(&stores.destination(dest)?, *claim, self.index).await
        };
        self.checkpoint = found.await.ok().flatten();
    }

    /// Sizes the sub-shuffle. This goes through every tile several times, and can take seconds.
    ///
    /// `open` must open the source as the nodes will, since it says how much memory reading takes.
    pub fn run(
        &self,
        open: impl FnOnce(&Task) -> gridshift_formats::Result<Arc<dyn Source>>,
    ) -> gridshift_formats::Result<SizedSubShuffle> {
        let task = self.plan.task_at(self.index);
        let source = open(&task)?;
        if let Some(statistics) = self.size_statistics(&task, &*source) {
            return Ok(statistics);
        }
        let size_for = |offers: &[Offer]| self.size_for(&task, &*source, offers, true);
        let (mut desired_width, mut sizing) = size_for(&self.preferred);
        // A node that has failed before is better than none.
        if sizing.is_none() && self.preferred.len() < self.offers.len() {
            (desired_width, sizing) = size_for(&self.offers);
        }
        let checkpoint = self.checkpoint.clone();
        Ok(SizedSubShuffle { task, precomputes: None, desired_width, sizing, checkpoint })
    }

    /// Sizes the statistics that contain `request`. `None` unless one read of the input is enough.
    fn size_statistics(&self, request: &Task, source: &dyn Source) -> Option<SizedSubShuffle> {
        let wider = self.precomputation.as_ref()?;
        let task = match wider {
            WiderTask::Declared(statistics) => {
                let within = statistics.within.as_ref();
                statistics.declaration.task(&self.plan.physical, request, true, within)?
            }
            WiderTask::Combined(task, _) => Task::clone(task),
        };
        // Quantiles all over the range need every value anyway. Long batches would save nothing, and a
        // lost owner would cost a whole second read (journal 064).
        let (_, reductions, _) = task.pipeline.single_aggregate()?;
        let has_quantiles =
            reductions.iter().any(|reduction| reduction.spec().is_order_statistic());
        let (desired_width, sizing) = self.size_for(&task, source, &self.preferred, !has_quantiles);
        let (sizing, precomputes) = (sizing?, Some(wider.candidate()));
        let shards_on = |offer: &Offer| sizing.shard_room_bytes(offer.capacity);
        let room_bytes = self.preferred.iter().filter_map(shards_on).fold(0, u64::saturating_add);
        (room_bytes >= sizing.total_bytes).then_some(SizedSubShuffle {
            task,
            precomputes,
            desired_width,
            sizing: Some(sizing),
            checkpoint: self.checkpoint.clone(),
        })
    }

    /// Returns the desired width, and a sizing for the smallest of the `offers` that allows one. It
    /// tries the node with the least memory, the median node, and then the largest nodes. A wide gang's short
    /// batches take more room, so its last resort is the batches of a lone node (journal 2120).
    fn size_for(
        &self,
        task: &Task,
        source: &dyn Source,
        offers: &[Offer],
        allows_long_batches: bool,
    ) -> (u32, Option<Sizing>) {
        let nodes: Vec<_> = offers.iter().map(|offer| offer.capacity).collect();
        let (smallest, median) = (typical_node(&nodes, 0.0), typical_node(&nodes, 0.5));
        let narrow_gang = self.tuning.narrow_gang_width.min(nodes.len() as u64);
        let demand = GangDemand {
            nodes: (effective_nodes(offers).round() as u64).max(narrow_gang),
            node: smallest,
            sub_shuffles: self.plan.physical.sub_shuffles(),
            uncommitted: self.uncommitted,
        };
        let mut desired_width = demand.desired_width(task, &self.tuning);
        if demand.nodes < nodes.len() as u64 {
            // The nodes share cores, and a core with two owners would hold up those with one.
            desired_width = desired_width.min(demand.nodes as u32);
        }
        let fits = |sizing: &Sizing| nodes.iter().any(|&node| sizing.space_on(node).is_some());
        let models = || [smallest, median].into_iter().chain(largest_nodes(&nodes));
        let widths = GangDemand::widths_from(desired_width, task, nodes.len(), &self.tuning);
        let widths = widths.into_iter().chain((desired_width > 1).then_some(1));
        let mut gangs = widths.flat_map(|width| models().map(move |node| (width, node)));
        let sizing = gangs.find_map(|(width, node)| {
            // Sizes for a gang of `width`, and also returns how many owners it takes to hold all
            // tiles at once.
            let size = |width: u32| {
                let width = width.min(nodes.len() as u32).max(1);
                let gang = Gang {
                    width,
                    node,
                    allows_feedback: self.allows_feedback,
                    allows_long_batches,
                    tuning: self.tuning,
                };
                let fresh = Sizing::new(task, source, gang);
                let resume = |found: &FoundCheckpoint| found.sizing(task, source, gang, &fresh);
                let sizing = self.checkpoint.as_ref().and_then(resume).unwrap_or(fresh);
                Some((sizing.passes(Gang { width: 1, ..gang })?, Some(sizing).filter(fits)?))
            };
            let (owners, sizing) = size(width)?;
            let owners = width_for_owners(owners, nodes.len());
            desired_width = desired_width.max(width);
            if owners <= desired_width {
                return Some(sizing);
            }
            desired_width = owners;
            Some(size(owners).map_or(sizing, |(_, wider)| wider))
        });
        (desired_width, sizing)
    }
}

/// A node with this quantile of the memory of `nodes`, and their median scratch and threads.
fn typical_node(nodes: &[Capacity], memory_quantile: f64) -> Capacity {
    let quantile = |of: fn(&Capacity) -> u64, quantile: f64| {
        let mut values: Vec<u64> = nodes.iter().map(of).collect();
        values.sort_unstable();
        let at = (values.len().saturating_sub(1) as f64 * quantile) as usize;
        values.get(at).copied().unwrap_or(0)
    };
    Capacity {
        memory_bytes: quantile(|node| node.memory_bytes, memory_quantile),
        scratch_bytes: quantile(|node| node.scratch_bytes, 0.5),
        threads: quantile(|node| node.threads.into(), 0.5) as u32,
    }
}
