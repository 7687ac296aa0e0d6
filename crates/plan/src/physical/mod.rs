//! The physical plan: stages that are cut into tiles and sub-shuffles.
//!
//! `build` makes each stage. `boxes` chooses its input chunks if it has a map, `tiling` and
//! `tile_size` cut its selection into tiles, `groupings` fits its periods into those, `axis` groups the tiles into
//! slices, `commits` merges those that are small, `stripes` splits those of large chunks,
//! `sharding` groups tiles into files, and `stage` forms the product of the axes. `dependencies`, `identity` and `explain` describe the
//! finished plan.

mod asked_grid;
mod axis;
mod boxes;
mod build;
mod commits;
mod concat;
mod contracted;
mod cut;
mod dependencies;
mod explain;
mod file_gaps;
mod groupings;
mod identity;
mod input;
mod output;
mod push_down;
mod regroup;
mod result_period;
mod series_copy;
mod sharding;
mod source_shards;
mod stage;
mod stripes;
mod tile_size;
mod tiling;
mod weighted;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use gridshift_failure::Flag;
use gridshift_grid::{
    Dataset, Input, InvalidRequest, Region,
    index::{length, total},
};
use serde::{Deserialize, Serialize};

use self::build::StageBuilder;
pub use self::{
    explain::Explain,
    output::{Output, OutputPart},
    result_period::ResultPeriod,
    series_copy::SeriesCopy,
    sharding::LARGE_CHUNK_BYTES,
    stage::Stage,
};
use crate::{
    bound,
    logical::{LogicalPlan, literal::split_qualified_name, operator::Operator},
    lower::{lower, repeats_a_call},
    options::{ArrayEncoding, ZarrFormat},
    pipeline::{Origin, Pipeline, PipelineInput, Reader},
    schema::{Schema, attributes::Derivation},
    sub_shuffle::{self, AxisSlice, SubShuffle},
};

/// The most sub-shuffles in a job. Each has a label and a manifest, which are listed in memory.
const MAX_SUB_SHUFFLES: u64 = 1 << 24;

/// A logical plan, bound to a source and cut into sub-shuffles. They are numbered by stage, then by
/// time, then by the other axes. One [needs](Self::needs) only some of those of earlier stages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhysicalPlan {
    stages: Vec<Stage>,
    /// The index of each stage's first sub-shuffle, and last the number of sub-shuffles.
    firsts: Vec<u64>,
    /// For each stage, the earlier ones whose inputs it [rechecks](Self::rechecked_by).
    rechecked: Vec<BTreeSet<usize>>,
    groups: BTreeMap<String, Schema>,
    attributes: Option<String>,
    storage: ResultStorage,
    derivations: Vec<Derivation>,
    history: String,
    warnings: BTreeSet<String>,
    /// The cached value of [`Self::bytes_read`], which every progress report needs and which takes
    /// a step for each slice.
    bytes_read: u64,
}

/// What a request says about the form of its result, beyond the arrays that its stages write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResultStorage {
    /// The Zarr format.
    pub zarr_format: ZarrFormat,
    /// Whether groups hold no copy of the metadata below them.
    pub is_unconsolidated: bool,
    /// How arrays and coordinates are stored, by name.
    pub encoding: BTreeMap<String, ArrayEncoding>,
    /// The attributes that each group gets beside its others.
    pub added_attributes: BTreeMap<String, String>,
}

/// The stages that compute `result`, with the number of each one's first sub-shuffle and then that of all.
fn stages_of(
    graph: &bound::graph::Graph,
    logical: &LogicalPlan,
    result: &bound::write::BoundResult,
) -> Result<(Vec<Stage>, Vec<u64>), InvalidRequest> {
    let lowered = lower(graph, &result.arrays)?;
    let mut builder = StageBuilder::new(graph, logical.write(), result, &lowered);
    let (mut waiting, mut firsts) = (VecDeque::from(lowered), vec![0]);
    while let Some(stage) = waiting.pop_front() {
        waiting.extend(builder.add(&stage)?);
        for added in firsts.len() - 1..builder.stages.len() {
            firsts.push(total([firsts[added], builder.stages[added].sub_shuffles()]));
        }
        if firsts[builder.stages.len()] > MAX_SUB_SHUFFLES {
            let problem = format!("the job would have more than {MAX_SUB_SHUFFLES} sub-shuffles");
            return Err(InvalidRequest::option(
                Flag::Chunks,
                problem,
                "make them longer, or select less",
            ));
        }
    }
    Ok((builder.stages, firsts))
}

/// Binds `logical` so that each call of a function is in one stage. A function may draw random numbers,
/// and two stages would give one result two values (journal 3884).
fn bind_calling_once<'a>(
    dataset: &'a Dataset,
    logical: &LogicalPlan,
    is_for_updates: bool,
    stages_arguments: bool,
) -> Result<(bound::graph::Graph<'a>, bound::write::BoundResult), InvalidRequest> {
    let bind = |stores_functions| {
        let stored = (stores_functions, stages_arguments);
        let (mut graph, result) = bound::bind(dataset, logical, is_for_updates, stored)?;
        bound::parts::find(&mut graph, result.arrays.iter().map(|written| written.node));
        Ok::<_, InvalidRequest>((graph, result))
    };
    let (graph, result) = bind(false)?;
    if !(logical.has_functions() && repeats_a_call(&graph, &result.arrays)) {
        return Ok((graph, result));
    }
    let (mut graph, result) = bind(true)?;
    // Each output of a call has its own part, and those may differ.
    if repeats_a_call(&graph, &result.arrays) {
        graph.parts.clear();
    }
    Ok((graph, result))
}

impl PhysicalPlan {
    /// Binds `logical` to the source's metadata and lowers it, or says what to change about it.
    pub fn new(dataset: &Dataset, logical: &LogicalPlan) -> Result<Self, InvalidRequest> {
        Self::planned(dataset, logical, false)
    }

    /// A plan for the same values, of which an append changes few sub-shuffles. It commits every year by
    /// itself, and stores the partial sums of a reduction over all years (journal 1561).
    pub fn for_updates(dataset: &Dataset, logical: &LogicalPlan) -> Result<Self, InvalidRequest> {
        let plain = Self::new(dataset, logical)?;
        Ok(match Self::planned(dataset, logical, true) {
            Ok(by_year) => Self { history: plain.history, ..by_year },
            // Its further stages may pass a limit.
            Err(_) => plain,
        })
    }

    /// The arguments of functions are read in place, unless their chunks differ so much that it is
    /// cheaper to store them in the same chunks first (journal 4420).
    fn planned(
        dataset: &Dataset,
        logical: &LogicalPlan,
        is_for_updates: bool,
    ) -> Result<Self, InvalidRequest> {
        let plan =
            |stages_arguments| Self::lowered(dataset, logical, is_for_updates, stages_arguments);
        let in_place = plan(false);
        let has_several = |operator: &Operator| matches!(operator, Operator::Function(function) if function.inputs.len() > 1);
        if !logical.operators().iter().any(has_several) {
            return in_place;
        }
        match (in_place, plan(true)) {
            // What is stored is written too, which adds half to what is read.
            (Ok(in_place), Ok(staged)) if in_place.bytes_read / 3 <= staged.bytes_read / 2 => {
                Ok(in_place)
            }
            (in_place, staged) => staged.or(in_place),
        }
    }

    fn lowered(
        dataset: &Dataset,
        logical: &LogicalPlan,
        is_for_updates: bool,
        stages_arguments: bool,
    ) -> Result<Self, InvalidRequest> {
        let (mut graph, result) =
            bind_calling_once(dataset, logical, is_for_updates, stages_arguments)?;
        file_gaps::check(&graph, logical, result.arrays.iter().map(|written| written.node))?;
        let (stages, firsts) = match stages_of(&graph, logical, &result) {
            // A part has other chunks than its whole, and so may pass a limit that the whole does not.
            Err(_) if !graph.parts.is_empty() => {
                graph.parts.clear();
                stages_of(&graph, logical, &result)?
            }
            planned => planned?,
        };
        let write = logical.write();
        let attributes = write.attributes.as_ref();
        Ok(Self {
            bytes_read: total(stages.iter().map(Stage::bytes_read)),
            history: identity::history(logical, &stages),
            rechecked: dependencies::rechecked_stages(&stages)?,
            stages,
            firsts,
            groups: result.groups,
            attributes: attributes.map(|given| serde_json::json!(given).to_string()),
            storage: ResultStorage {
                zarr_format: write.zarr_format.unwrap_or_default(),
                is_unconsolidated: write.consolidated == Some(false),
                encoding: write.encoding.clone(),
                added_attributes: write.added_attributes.clone(),
            },
            derivations: graph.derivations,
            warnings: graph.warnings,
        })
    }

    /// The stages, each after those whose outputs it reads.
    pub fn stages(&self) -> &[Stage] {
        &self.stages
    }

    /// Whether a stage reads the output of another.
    pub fn has_intermediates(&self) -> bool {
        self.stages.iter().any(|stage| stage.pipeline.is_dependent())
    }

    /// The dimensions and the coordinates of each named Zarr group of the result. The root's name is empty.
    pub fn groups(&self) -> &BTreeMap<String, Schema> {
        &self.groups
    }

    /// The attributes that the result has in place of its source's, as a JSON object.
    pub fn attributes(&self) -> Option<&str> {
        self.attributes.as_deref()
    }

    /// The form of the result.
    pub fn storage(&self) -> &ResultStorage {
        &self.storage
    }

    /// Where the attributes of the result's arrays come from.
    pub fn derivations(&self) -> &[Derivation] {
        &self.derivations
    }

    /// The options of `gridshift run` that ask for this result.
    pub fn history(&self) -> &str {
        &self.history
    }

    /// What the user should be told about the request.
    pub fn warnings(&self) -> &BTreeSet<String> {
        &self.warnings
    }

    /// The variables of the source that it reads.
    pub fn variables(&self) -> BTreeSet<&str> {
        self.stages.iter().flat_map(Stage::variables).map(String::as_str).collect()
    }

    /// Equal for two plans of one source only if they write the same values to the same files, in
    /// the same sub-shuffles. It is made of the pipelines and tiles that run, so no operator can be
    /// left out of it, and no spelling of a request is in it.
    pub fn identity(&self) -> impl Serialize {
        (
            identity::of_stages(&self.stages, &self.derivations),
            &self.groups,
            &self.attributes,
            &self.storage,
        )
    }

    /// The number of sub-shuffles, at least 1.
    pub fn sub_shuffles(&self) -> u64 {
        self.firsts[self.stages.len()]
    }

    /// The sub-shuffle with this `index`, which must be below [`Self::sub_shuffles`].
    pub fn sub_shuffle(&self, index: u64) -> SubShuffle {
        let stage_index = self.stage_at(index);
        let stage = &self.stages[stage_index];
        let (part, mut label, slices) = stage.sub_shuffle(index - self.firsts[stage_index]);
        if self.stages.len() > 1 || label.is_empty() {
            label = format!("{} {label}", stage.name).trim_end().into();
        }
        let period_axis = Some(stage.outer_axis())
            .filter(|&at| stage.axes[at].tiling.period.is_some() && slices[at].tiles.count() > 1);
        let joined = match &stage.pipeline.reader {
            Reader::Joined { inputs, .. } => sub_shuffle::joined(&slices, inputs),
            _ => Vec::new(),
        };
        let siblings = stage.sub_shuffles() / stage.axes[stage.outer_axis()].slices();
        SubShuffle { index, stage: stage_index, part, label, siblings, slices, joined, period_axis }
    }

    /// The number of the stage that has the sub-shuffle with this `index`.
    pub fn stage_at(&self, index: u64) -> usize {
        self.firsts.partition_point(|first| *first <= index) - 1
    }

    /// The pipeline of `sub_shuffle`, without what only the stage's other sub-shuffles need.
    ///
    /// Its variables do not name their sources, since the arrays of a task do. So a task has the same
    /// cache key whichever of its sources is the job's own.
    pub fn pipeline_of(&self, sub_shuffle: &SubShuffle) -> Pipeline {
        let (stage, read) = (self.stage_of(sub_shuffle), sub_shuffle.input_region());
        let mut pipeline = stage.pipeline.within(&sub_shuffle.region(), &read);
        // Otherwise the sub-shuffle itself lists the stored chunks, and clips them.
        if pipeline.stored_input().is_none() {
            let read = pipeline.source_region(&read);
            for input in pipeline.inputs_mut() {
                if let Some(part_lengths) = stage.part_lengths_of(input) {
                    input.clip(&read, part_lengths);
                }
            }
        }
        pipeline.change_leaves(|input| {
            if let Origin::Source { variable } = &mut input.origin {
                *variable = split_qualified_name(variable).1.into();
            }
        });
        pipeline
    }

    /// The sub-shuffles that must be committed before the one with this `index` can start.
    pub fn needs(&self, index: u64) -> Vec<Range<u64>> {
        let pipeline = &self.stages[self.stage_at(index)].pipeline;
        if !pipeline.is_dependent() {
            return Vec::new();
        }
        let read = pipeline.source_region(&self.sub_shuffle(index).input_region());
        let leaves = pipeline.leaves_in(&read);
        leaves.iter().filter_map(|leaf| self.writers_of(leaf.input, leaf.reading(&read))).collect()
    }

    /// The earlier sub-shuffles whose inputs must be unchanged when `sub_shuffle` commits. Without
    /// that, `x > x.quantile(...)` could compare one version of a chunk with the quantile of another.
    pub fn rechecked_by(&self, sub_shuffle: &SubShuffle) -> BTreeSet<u64> {
        let stages = &self.rechecked[sub_shuffle.stage];
        let (mut upstream, mut open) = (BTreeSet::new(), vec![sub_shuffle.index]);
        while let Some(index) = open.pop().filter(|_| !stages.is_empty()) {
            open.extend(
                self.needs(index).into_iter().flatten().filter(|needed| upstream.insert(*needed)),
            );
        }
        upstream.retain(|index| stages.contains(&self.stage_at(*index)));
        upstream
    }

    /// The sub-shuffles that write what the region `read` needs of `input`, unless that is in the source.
    pub fn writers_of(&self, input: &PipelineInput, read: &Region) -> Option<Range<u64>> {
        let Origin::Stage { stage, output } = input.origin else { return None };
        let numbers = self.stages[stage].writers_of(output, &input.stored_region(read));
        Some(self.firsts[stage] + numbers.start..self.firsts[stage] + numbers.end)
    }

    /// The periods in the result of the stage with this `index`, in order. A rechunk has one for
    /// the first time of each sub-shuffle, and a result without time has one in all.
    pub fn result_periods(&self, index: usize) -> impl Iterator<Item = ResultPeriod> {
        self.stages[index].result_periods(self.firsts[index])
    }

    /// Describes the stages.
    pub fn explain(&self) -> Explain {
        Explain::of(&self.stages)
    }

    /// The stage that `sub_shuffle` is part of.
    pub fn stage_of(&self, sub_shuffle: &SubShuffle) -> &Stage {
        &self.stages[sub_shuffle.stage]
    }

    /// The dates and the number of elements of each period in `sub_shuffle`. It has several periods
    /// if its input chunks are too long to be cut between them. Without dates, the text is empty.
    pub fn periods(&self, sub_shuffle: &SubShuffle) -> Vec<(String, u64)> {
        let stage = self.stage_of(sub_shuffle);
        let time = &sub_shuffle.slices[stage.outer_axis()];
        let cells = sub_shuffle.elements() / time.received();
        let period = |times: Range<u64>, received: u64| {
            let dates = (!times.is_empty()).then(|| stage.dates(times.start, times.end - 1));
            (dates.flatten().unwrap_or_default(), cells * received)
        };
        let of_tile = |tile| period(time.tile(tile), length(&time.footprint_of(tile)));
        match sub_shuffle.period_axis {
            Some(_) => (0..time.tiles.count()).map(of_tile).collect(),
            None => vec![period(time.indices.clone(), time.received())],
        }
    }

    /// The first time in an `input` chunk of `sub_shuffle`, if its stage has dates.
    pub fn time_of(&self, sub_shuffle: &SubShuffle, input: &Input) -> Option<String> {
        let stage = self.stage_of(sub_shuffle);
        Some(stage.times.as_ref()?.label(input.region.0[stage.outer_axis()].start))
    }

    /// The number of input chunks to read. One that two sub-shuffles need counts twice.
    pub fn input_chunks(&self) -> u64 {
        self.sum(Stage::input_chunks)
    }

    /// The decoded size of all the input chunks to read, each counted whole unless it is clipped.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// The number of elements that tiles receive: those selected, and again those in halos.
    pub fn elements(&self) -> u64 {
        self.sum(Stage::elements)
    }

    /// The size of all outputs, before padding and compression.
    pub fn result_bytes(&self) -> u64 {
        self.sum(Stage::result_bytes)
    }

    /// The number of chunk or shard files in all outputs.
    pub fn result_files(&self) -> u64 {
        self.sum(|stage| stage.shards().saturating_mul(stage.outputs.len() as u64))
    }

    /// The sub-shuffles that need the largest budgets. For each stage, they are those with the most
    /// elements, the largest tile, the largest and the smallest input chunks, and the largest group of keys.
    pub fn largest(&self) -> Vec<SubShuffle> {
        let measures: [fn(&AxisSlice) -> u64; 3] = [
            AxisSlice::received,
            |slice| slice.longest_footprint(length(&slice.tile(slice.longest_tile()))),
            AxisSlice::longest_input,
        ];
        let mut indices = BTreeSet::new();
        for (stage, first) in self.stages.iter().zip(&self.firsts) {
            indices.extend(measures.map(|measure| first + stage.argmax(measure)));
            // A batch has the more input chunks the smaller they are, and each takes a request.
            indices.insert(first + stage.argmax(|slice| Reverse(slice.longest_input())));
            // An owner holds all the windows of one group beside its tile (journal 981).
            let group_then_tile = |slice: &AxisSlice| {
                let lengths = slice.keys.iter().flat_map(|keys| &keys.lengths);
                (lengths.max().copied(), slice.tiles.longest())
            };
            indices.insert(first + stage.argmax(group_then_tile));
        }
        indices.into_iter().map(|index| self.sub_shuffle(index)).collect()
    }

    fn sum(&self, measure: impl Fn(&Stage) -> u64) -> u64 {
        total(self.stages.iter().map(measure))
    }
}
