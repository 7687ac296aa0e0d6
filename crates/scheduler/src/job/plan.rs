//! A request that is bound to its source: where a job's sub-shuffles and its estimate come from.

use std::{collections::BTreeSet, ops::Deref, sync::OnceLock, time::Duration};

use gridshift_formats::{Catalog, InputSearch, Result, SourceArray};
use gridshift_grid::{Input, Region};
use gridshift_local_cache::{ArrayKey, ChunkKey};
use gridshift_plan::{
    AbsentChunks, LogicalPlan, Origin, PhysicalPlan, PipelineInput, Stage, SubShuffle,
};
use gridshift_shuffle::{StageArrays, Task, TaskPlan, Upstream};
use gridshift_storage::{Claim, Location, RecentSince, StoreId, StoreProvider};

/// Covers the encoded plan in a job's record. A job with another version fails.
pub const PLAN_FORMAT: u32 = 38;
/// An encoded plan begins with the version of its format, and the seconds of its settle margin.
const HEADER_BYTES: usize = size_of::<u32>() + size_of::<u64>();

/// The coordinator's memory for any open job (journal 025).
const JOB_BYTES: u64 = 12 << 10;
/// The coordinator's memory for each group of a job's result.
const OUTPUT_GROUP_BYTES: u64 = 512;
/// The coordinator's memory for each sub-shuffle of a job.
const SUB_SHUFFLE_BYTES: u64 = 64;
/// A plan in memory is at most this many times as large as its encoding.
const DECODED_SIZE_FACTOR: u64 = 4;

/// What an encoded plan holds, after its header.
pub type StoredPlan = (PhysicalPlan, Vec<StageArrays>);

/// A job's plan and its source arrays. Nothing in it grows with the number of chunks.
pub struct JobPlan {
    tasks: TaskPlan,
    /// An upper bound on the coordinator's memory for a job with this plan.
    pub memory_bytes: u64,
    /// The store that holds the source. `None` if the source is computed.
    pub store: Option<StoreId>,
    /// What is added to the settle time of the source's files, since other machines stamp them.
    pub settle_margin: Duration,
    /// What the tasks that recheck earlier stages share.
    upstream: OnceLock<Upstream>,
    /// Where the plan's intermediate outputs lie, once the job has claimed its DEST.
    claimed: OnceLock<(Location, Claim)>,
    inputs: InputSearch,
}

impl Deref for JobPlan {
    type Target = TaskPlan;

    fn deref(&self) -> &TaskPlan {
        &self.tasks
    }
}

impl JobPlan {
    /// Plans `request` on the source that `catalog` describes.
    pub fn new(
        catalog: &dyn Catalog,
        request: &LogicalPlan,
        stores: &dyn StoreProvider,
    ) -> Result<Self> {
        let plan = PhysicalPlan::new(catalog.dataset(), request)?;
        Self::bind(catalog, plan, stores)
    }

    /// Takes the descriptors of the plan's variables from `catalog`, as they are now.
    pub fn bind(
        catalog: &dyn Catalog,
        plan: PhysicalPlan,
        stores: &dyn StoreProvider,
    ) -> Result<Self> {
        let arrays_of = |stage: &Stage| {
            let array = |(input, region): (&PipelineInput, Region)| match &input.origin {
                Origin::Source { variable } => Some(catalog.array(variable).within(&region)),
                Origin::Stage { .. } | Origin::Concat(_) => None,
            };
            stage.regions_read().into_iter().map(array).collect()
        };
        let arrays = plan.stages().iter().map(arrays_of).collect();
        Self::open(plan, arrays, stores)
    }

    /// Checks that the `arrays` can be opened, which reads nothing from the source.
    fn open(
        plan: PhysicalPlan,
        arrays: Vec<StageArrays>,
        stores: &dyn StoreProvider,
    ) -> Result<Self> {
        let encoded_bytes = postcard::experimental::serialized_size(&(&plan, &arrays));
        let parts: usize = plan.stages().iter().map(|stage| stage.outputs[0].parts.len()).sum();
        let memory_bytes = JOB_BYTES
            + DECODED_SIZE_FACTOR * encoded_bytes.expect("plans are plain data") as u64
            + OUTPUT_GROUP_BYTES * parts as u64
            + SUB_SHUFFLE_BYTES * plan.sub_shuffles();
        let in_source = || arrays.iter().flatten().flatten();
        for array in in_source() {
            array.open(stores, AbsentChunks::default())?;
        }
        let store = in_source().next().and_then(|array| stores.store_id(array.location()));
        let tasks = TaskPlan { physical: plan, arrays };
        Ok(Self {
            tasks,
            memory_bytes,
            store,
            settle_margin: Duration::ZERO,
            upstream: OnceLock::new(),
            claimed: OnceLock::new(),
            inputs: InputSearch::default(),
        })
    }

    /// Writes the tables of references that the plan's readers need into `folder`. Only the process
    /// that [bound](Self::bind) the plan can do this.
    pub async fn with_tables(
        mut self,
        stores: &dyn StoreProvider,
        folder: &Location,
    ) -> Result<Self> {
        for (number, array) in self.tasks.arrays.iter_mut().flatten().flatten().enumerate() {
            array.write_table(stores, &folder.join(&number.to_string())).await?;
        }
        Self::open(self.tasks.physical, self.tasks.arrays, stores)
    }

    /// The same plan, for a job whose attachments are in `folder`.
    #[must_use]
    pub fn with_attachments(mut self, folder: &Location) -> Self {
        let arrays = self.tasks.arrays.iter_mut().flatten().flatten();
        arrays.for_each(|array| array.find_attachments_in(folder));
        self
    }

    /// The same plan, with the margin that its sources need. Only the process that has read their
    /// metadata for this one job can do this.
    #[must_use]
    pub fn with_settle_margin(self) -> Self {
        let sources = self.arrays.iter().flatten().flatten().map(|array| array.location());
        Self { settle_margin: RecentSince::margin_for(sources), ..self }
    }

    /// The stages, without their arrays.
    pub fn into_physical(self) -> PhysicalPlan {
        self.tasks.physical
    }

    /// Whether [`Self::with_tables`] writes anything, or the job has attachments.
    pub fn has_tables(&self) -> bool {
        self.arrays
            .iter()
            .flatten()
            .flatten()
            .any(|array| array.needs_table() || array.is_attached())
    }

    /// One of `places` in which the job reads something, by any link or reference. Their own links
    /// must be resolved.
    pub async fn reads_in(
        &self,
        stores: &dyn StoreProvider,
        places: &[Location],
    ) -> Result<Option<Location>> {
        self.inputs.find_in(stores, &self.arrays_read(), places).await
    }

    /// Each source array that a stage reads, with the region that it reads.
    pub fn arrays_read(&self) -> Vec<(&SourceArray, Region)> {
        let mut arrays = Vec::new();
        for (stage, own) in self.physical.stages().iter().zip(&self.arrays) {
            for ((_, region), array) in stage.regions_read().into_iter().zip(own) {
                arrays.extend(array.as_ref().map(|array| (array, region)));
            }
        }
        arrays
    }

    /// Whether the two plans of one request pin the same references, if they pin any.
    pub fn has_snapshots_of(&self, other: &Self) -> bool {
        let snapshots = |plan: &Self| {
            plan.arrays.iter().flatten().flatten().map(SourceArray::snapshot).collect::<Vec<_>>()
        };
        snapshots(self) == snapshots(other)
    }

    /// Whether this plan fills absent chunks for which `other`, of the same request, would fail.
    pub fn fills_more_than(&self, other: &Self) -> bool {
        let fills = |plan: &Self| {
            let inputs = plan.physical.stages().iter().flat_map(|stage| stage.pipeline.leaves());
            inputs.map(|input| input.absent_chunks == AbsentChunks::Fill).collect::<Vec<_>>()
        };
        fills(self).into_iter().zip(fills(other)).any(|(ours, theirs)| ours && !theirs)
    }

    /// Tells the plan where its job commits, which is where later stages find earlier ones' outputs.
    pub(crate) fn set_claim(&self, dest: &Location, claim: Claim) {
        self.claimed.get_or_init(|| (dest.clone(), claim));
    }

    /// The plan as it is stored, with the version of its format.
    pub fn encode(&self) -> Vec<u8> {
        let header = [&PLAN_FORMAT.to_le_bytes()[..], &self.settle_margin.as_secs().to_le_bytes()];
        postcard::to_extend(&(&self.physical, &self.arrays), header.concat())
            .expect("plans are plain data")
    }

    /// The least memory that a plan takes which [`Self::encode`] made into these `bytes`.
    pub fn min_memory_bytes(bytes: &[u8]) -> u64 {
        JOB_BYTES + DECODED_SIZE_FACTOR * bytes.len().saturating_sub(HEADER_BYTES) as u64
    }

    /// Opens a plan that [`Self::encode`] made. `None` if `bytes` are no such plan.
    pub fn decode(bytes: &[u8], stores: &dyn StoreProvider) -> Option<Result<Self>> {
        let (margin_s, rest) =
            bytes.strip_prefix(&PLAN_FORMAT.to_le_bytes())?.split_first_chunk()?;
        let settle_margin = Duration::from_secs(u64::from_le_bytes(*margin_s));
        let (plan, arrays): StoredPlan = postcard::from_bytes(rest).ok()?;
        Some(Self::open(plan, arrays, stores).map(|plan| Self { settle_margin, ..plan }))
    }

    pub(crate) fn task(&self, sub_shuffle: SubShuffle) -> Task {
        let rechecks = !self.physical.rechecked_by(&sub_shuffle).is_empty();
        let upstream =
            rechecks.then(|| self.upstream.get_or_init(|| self.tasks.upstream()).clone());
        let claimed = self.claimed.get().map(|(dest, claim)| (dest, *claim));
        Task { upstream, ..self.tasks.task(sub_shuffle, claimed) }
    }

    /// The task of sub-shuffle `index`.
    pub fn task_at(&self, index: u64) -> Task {
        self.task(self.physical.sub_shuffle(index))
    }

    /// The local cache's keys of the first and the last input of sub-shuffle `index`, if it has any.
    pub(crate) fn first_and_last_chunk(&self, index: u64) -> Option<[ChunkKey; 2]> {
        self.corners(index, |input| input)
    }

    /// Names the first and the last stored chunk of sub-shuffle `index`, whichever of their cells it reads.
    /// Sub-shuffles with equal names are likely to read the same objects.
    pub fn input_span(&self, index: u64) -> Option<[ChunkKey; 2]> {
        self.corners(index, |input| Input { region: Region(Vec::new()), ..input })
    }

    fn corners(&self, index: u64, named: impl Fn(Input) -> Input) -> Option<[ChunkKey; 2]> {
        let sub_shuffle = self.physical.sub_shuffle(index);
        let (Some(input), [Some(array)]) = (
            self.physical.stage_of(&sub_shuffle).pipeline.stored_input(),
            &self.arrays[sub_shuffle.stage][..],
        ) else {
            return None;
        };
        let array = ArrayKey::new(array.fetched_identity(input.absent_chunks).as_bytes());
        let last = sub_shuffle.inputs().checked_sub(1)?;
        Some([0, last].map(|input| array.chunk(&named(sub_shuffle.input(input)))))
    }

    /// The inputs of sub-shuffle `index`, if they are all the stored chunks between two corners.
    pub(crate) fn input_box(&self, index: u64) -> Option<[ChunkKey; 2]> {
        let corners = self.input_span(index)?;
        let sub_shuffle = self.physical.sub_shuffle(index);
        let stored = self.physical.stage_of(&sub_shuffle).pipeline.stored_input()?;
        let [first, last] =
            [0, sub_shuffle.inputs() - 1].map(|input| sub_shuffle.input(input).index);
        let sides = first.iter().zip(&last).map(|(first, last)| last.abs_diff(*first) + 1);
        let is_full = sides.product::<u64>() == u64::from(sub_shuffle.inputs());
        // Two snapshots of a table may have other objects at the same indices.
        let has_table =
            self.arrays[sub_shuffle.stage].iter().flatten().any(SourceArray::needs_table);
        (is_full && stored.view.is_none() && !has_table).then_some(corners)
    }

    /// What the user should be told of how the source is read.
    pub fn source_warnings(&self) -> BTreeSet<&String> {
        self.arrays.iter().flatten().flatten().flat_map(|array| array.warnings()).collect()
    }

    /// The mean decoded input of a sub-shuffle.
    pub(crate) fn mean_input_bytes(&self) -> f64 {
        self.physical.bytes_read() as f64 / self.physical.sub_shuffles().max(1) as f64
    }

    /// The mean work on a sub-shuffle's input: halfway between what it decodes and what it selects.
    /// Whole chunks or parts are decoded, but only the selection is shuffled, and either may take the time.
    pub(crate) fn mean_work_bytes(&self) -> f64 {
        let selected =
            self.physical.stages().iter().map(|stage| {
                stage.selection.elements() as f64 * stage.pipeline.element_bytes() as f64
            });
        let sub_shuffles = self.physical.sub_shuffles().max(1) as f64;
        (self.physical.bytes_decoded() as f64).midpoint(selected.sum::<f64>()) / sub_shuffles
    }

    /// The names of the result's Zarr groups: periods, or outputs that disagree about a dimension.
    pub(crate) fn output_groups(&self) -> Vec<String> {
        let parts = self.physical.stages().iter().flat_map(|stage| &stage.outputs[0].parts);
        let names = parts.map(|part| &part.period).chain(self.physical.groups().keys());
        names
            .filter(|name| !name.is_empty())
            .collect::<BTreeSet<_>>()
            .into_iter()
            .cloned()
            .collect()
    }

    /// Adds its time to the input chunk that `error` names. Nodes know chunks only by their keys.
    pub fn add_chunk_time(
        &self,
        stores: &dyn StoreProvider,
        task: &Task,
        mut error: String,
    ) -> String {
        let Ok(source) = task.open(|array, absent| array.open(stores, absent)) else {
            return error;
        };
        let sub_shuffle = &task.sub_shuffle;
        let named = (0..sub_shuffle.inputs()).find_map(|input| {
            let input = sub_shuffle.input(input);
            let name = source.name(&input);
            let (at, _) = (error.match_indices(&format!("{name} ")))
                .find(|&(at, _)| error[..at].ends_with(['/', ' ']))?;
            Some((at + name.len(), self.physical.time_of(sub_shuffle, &input)))
        });
        if let Some((end, Some(time))) = named {
            error.insert_str(end, &format!(" ({time})"));
        }
        error
    }

    /// The tasks of the largest sub-shuffles, which decide whether the job fits. They list all files
    /// of their stages, since any one may take the most memory to decode.
    pub fn largest(&self) -> impl Iterator<Item = Task> {
        self.physical.largest().into_iter().map(|sub_shuffle| {
            let mut task = self.tasks.task(sub_shuffle, None);
            let pipeline = &self.physical.stage_of(&task.sub_shuffle).pipeline;
            let leaves =
                pipeline.leaves_in(&pipeline.source_region(&task.sub_shuffle.input_region()));
            for (own, leaf) in task.arrays.iter_mut().zip(leaves) {
                if let Some(whole) = &self.arrays[task.sub_shuffle.stage][leaf.number] {
                    own.clone_from(whole);
                }
            }
            task
        })
    }
}
