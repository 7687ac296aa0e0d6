//! Finds the sub-shuffles that are worth merging with an attempt, and sizes their union. This goes
//! through plans and tiles, so it runs on a compute thread.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_reduce::output_arrays;
use gridshift_reuse::ResultDescription;
use gridshift_runtime::AttemptId;
use gridshift_shuffle::{Attempt, Consumer, Gang, Sizing, Task};

use crate::{
    JobId,
    coordinator::{
        jobs::{CacheCandidate, Job, JobPlan},
        scheduler::{
            ClusterState,
            dispatch::MAX_AWAITED_INPUT_FACTOR,
            gang::{Offer, typical_node},
        },
    },
};

/// The most jobs that share one scan.
const MAX_CONSUMERS: usize = 16;
/// A shared scan may take this many times the work of its first job's sub-shuffle (journal 068).
const MAX_WORK_FACTOR: f64 = 3.0;
/// The work of each further statistic, as a share of the work of shuffling the first.
const STATISTIC_WORK_SHARE: f64 = 0.25;

/// Some sub-shuffles of one job.
pub(super) struct SearchedJob {
    pub job: JobId,
    /// Its position in the queue.
    position: usize,
    plan: Arc<JobPlan>,
    indices: Vec<u64>,
}

impl SearchedJob {
    pub fn new(job: &Job, indices: Vec<u64>, state: &ClusterState) -> Self {
        let position = state.jobs.order().iter().take_while(|&&id| id != job.id()).count();
        Self { job: job.id(), position, plan: job.plan().clone(), indices }
    }

    /// Those of the sub-shuffles that lie in some of the input chunks of `host`.
    fn near(&self, host: &Task) -> impl Iterator<Item = PlannedConsumer> {
        let all = self.indices.iter().map(|&index| self.plan.physical.sub_shuffle(index));
        let near = all.filter(|it| it.has_common_input(&host.sub_shuffle));
        near.filter_map(|it| PlannedConsumer::new(self, self.plan.task(it)))
    }
}

/// A sub-shuffle that a planned scan would serve.
pub(super) struct PlannedConsumer {
    pub consumer: Consumer,
    pub description: ResultDescription,
    task: Task,
    /// Its job's position in the queue.
    position: usize,
}

impl PlannedConsumer {
    /// `None` if its result cannot be made from another, as a rechunk's cannot.
    fn new(job: &SearchedJob, task: Task) -> Option<Self> {
        let (index, elements) = (task.sub_shuffle.index, task.sub_shuffle.elements());
        let inputs = task.sub_shuffle.inputs().into();
        let consumer = Consumer { job: job.job.0, index, inputs, elements };
        Some(Self {
            consumer,
            description: ResultDescription::of(&task)?,
            task,
            position: job.position,
        })
    }

    pub fn job(&self) -> JobId {
        JobId(self.consumer.job)
    }

    pub fn index(&self) -> u64 {
        self.consumer.index
    }
}

/// What is free for a scan, on its gang and in the cache.
pub(super) struct GangSpace {
    /// The gang's nodes, without the attempts that the scan replaces.
    pub offers: Vec<Offer>,
    /// Whether it must leave the space that is kept for short jobs.
    pub is_long: bool,
    pub max_result_bytes: u64,
}

impl GangSpace {
    /// Whether a scan with this `sizing` and this `result` passes admission control on every node.
    pub fn fits(&self, sizing: &Sizing, result: CacheCandidate) -> bool {
        let fits = |offer: &Offer| {
            sizing.space_on(offer.capacity).is_some()
                && offer.has_space(sizing, self.offers.len(), self.is_long)
        };
        !self.offers.is_empty()
            && self.offers.iter().all(fits)
            && result.max_bytes <= self.max_result_bytes
    }
}

/// A shared scan that can replace the attempt `host`.
pub(crate) struct MergePlan {
    pub(super) host: AttemptId,
    /// The host's own come first.
    pub(super) consumers: Vec<PlannedConsumer>,
    pub(super) task: Task,
    pub(super) sizing: Sizing,
    pub(super) result: CacheCandidate,
}

/// All that is needed to plan a merge outside the scheduler's lock.
pub(crate) struct MergeSearch {
    pub(super) host: Arc<Attempt>,
    /// The sub-shuffles that the host serves now, in queue order.
    pub(super) consumers: Vec<SearchedJob>,
    /// The sub-shuffles that may join them, in queue order. At most one of each job does.
    pub(super) partners: Vec<SearchedJob>,
    pub(super) space: GangSpace,
}

impl MergeSearch {
    /// Takes partners greedily, and then drops the last ones until the union fits.
    ///
    /// `open` must open the source as the nodes will, since it says how much memory reading takes.
    pub fn run(
        &self,
        open: impl FnOnce(&Task) -> gridshift_formats::Result<Arc<dyn Source>>,
    ) -> Option<MergePlan> {
        let host = &self.host.task;
        let present = self.consumers.iter().map(|job| job.near(host).next());
        let mut consumers: Vec<_> = present.collect::<Option<_>>()?;
        let present = consumers.len();
        for partner in &self.partners {
            if consumers.len() >= MAX_CONSUMERS {
                break;
            }
            for candidate in partner.near(host) {
                consumers.push(candidate);
                if worthwhile_union(&consumers).is_some() {
                    break;
                }
                consumers.pop();
            }
        }
        let (source, computed) = (open(host).ok()?, ResultDescription::of(host)?);
        // A partner that the host's result contains is served by that, with no restart.
        while !consumers[present..].iter().all(|it| computed.contains(&it.description)) {
            if let Some((task, sizing, result)) = self.size(&consumers, &*source) {
                return Some(MergePlan { host: self.host.id, consumers, task, sizing, result });
            }
            consumers.truncate(present + (consumers.len() - present) * 2 / 3);
        }
        None
    }

    /// The union of `consumers`, if it fits the host's gang without a further pass over the input,
    /// and each of them can then be copied from it there.
    fn size(
        &self,
        consumers: &[PlannedConsumer],
        source: &dyn Source,
    ) -> Option<(Task, Sizing, CacheCandidate)> {
        let (task, description) = worthwhile_union(consumers)?;
        let nodes: Vec<_> = self.space.offers.iter().map(|offer| offer.capacity).collect();
        let gang = Gang {
            width: nodes.len().max(1) as u32,
            node: typical_node(&nodes, 0.0),
            allows_feedback: true,
            allows_long_batches: true,
            is_on_one_machine: self.host.sizing.exchange.is_on_one_machine,
            tuning: self.host.tuning,
        };
        let can_copy = |it: &PlannedConsumer| {
            it.description.min_derive_bytes(&[&description]) <= gang.node.usable_bytes()
        };
        let result = CacheCandidate::new(&task, Some(&description));
        let sizing = Sizing::new(&task, source, gang);
        let fits = self.space.fits(&sizing, result)
            && sizing.passes(gang)? <= self.host.sizing.passes(gang)?
            && consumers.iter().all(can_copy);
        fits.then_some((task, sizing, result))
    }
}

/// The union of `consumers`, if it serves them all, is less work than they are apart, and delays
/// none of them by much. The one that is first in the queue sets the limit: the others would have
/// waited for it anyway.
fn worthwhile_union(consumers: &[PlannedConsumer]) -> Option<(Task, ResultDescription)> {
    let tasks: Vec<_> = consumers.iter().map(|it| &it.task).collect();
    let union = Task::union(&tasks)?;
    let description = ResultDescription::of(&union)?;
    let serves = |it: &PlannedConsumer| {
        let max_inputs = MAX_AWAITED_INPUT_FACTOR * it.consumer.inputs;
        u64::from(description.inputs()) <= max_inputs && description.contains(&it.description)
    };
    let apart: f64 = tasks.iter().map(|task| work(task)).sum();
    let first = consumers.iter().min_by_key(|it| it.position)?;
    let limit = apart.min(MAX_WORK_FACTOR * work(&first.task));
    (work(&union) <= limit && consumers.iter().all(serves)).then_some((union, description))
}

/// A rough cost of `task`, in elements: it reads whole chunks, and shuffles what it selects.
fn work(task: &Task) -> f64 {
    let sub_shuffle = &task.sub_shuffle;
    let read = f64::from(sub_shuffle.inputs()) * sub_shuffle.largest_input_elements() as f64;
    let layers: u64 = output_arrays(&task.reduce, &task.encoding).iter().map(|it| it.layers).sum();
    // The first statistic and the count are in the cost of shuffling.
    let further = layers.saturating_sub(2) as f64 * STATISTIC_WORK_SHARE;
    read + sub_shuffle.elements() as f64 * (1.0 + further)
}
