//! Whether a plan fits its budget, which stages run together, and how their inputs are cut into batches.

use std::ops::Range;

use gridshift_grid::index::total;
use gridshift_plan::{Origin, PhysicalPlan, Stage, SubShuffle};
use gridshift_reduce::{ExchangeOptions, TileCosts};
use gridshift_scheduler::JobPlan;
use gridshift_shuffle::{Task, child_bytes};

use crate::{Budget, Declined, TiledArray, function, stores::Stores};

/// The decoded input that a thread holds at once, unless one chunk is larger.
const ROUND_BYTES: u64 = 8 << 20;
/// The most input that one thread fetches from an object store. It waits for each round here, while a
/// node hides the latency. These waits take about as long as a job's start and checks (journal 2000).
const MAX_FETCHED_BYTES: u64 = 16 * ROUND_BYTES;
/// The most inputs that are read at once, or whose versions are looked up at once.
pub(crate) const MAX_ROUND_INPUTS: u64 = 1024;
/// With several batches for each thread, all threads end at about the same time.
const BATCHES_PER_THREAD: u64 = 4;
/// A batch is aggregated as it is read if that makes it this many times smaller.
const MIN_AGGREGATION_GAIN: u64 = 4;
/// The memory in which a tile is finished, unless it needs more or can use less.
const WORK_BYTES: u64 = 64 << 20;
/// What is kept of each input chunk, and of each sub-shuffle, until the source has been checked.
const INPUT_RECORD_BYTES: u64 = 256;
const SUB_SHUFFLE_RECORD_BYTES: u64 = 64 << 10;
/// A result is held as tiles, then by whoever asked, and then once more if that decodes it.
const RESULT_COPIES: u64 = 4;

/// How the sub-shuffles of one stage are read.
#[derive(Clone, Copy)]
pub(crate) struct Batching {
    /// The most consecutive inputs that make one block for each tile.
    pub batch_inputs: u32,
    /// The most inputs that are read at once. A batch has several rounds only if it is aggregated.
    pub round_inputs: u32,
    pub options: ExchangeOptions,
}

impl Batching {
    /// For a stage that has so many `inputs`, and whose largest sub-shuffle is that of `task`.
    fn new(task: &Task, inputs: u64, threads: u64) -> Self {
        let Task { sub_shuffle, pipeline, .. } = task;
        let own_inputs = u64::from(sub_shuffle.inputs()).max(1);
        let long = inputs.div_ceil(threads * BATCHES_PER_THREAD).clamp(1, own_inputs);
        let round = (ROUND_BYTES / stride_bytes(task)).clamp(1, long.min(MAX_ROUND_INPUTS));
        let plain = ExchangeOptions { has_cheap_bytes: true, readers: 1, ..Default::default() };
        let aggregating = ExchangeOptions { aggregates_at_readers: true, ..plain };

        let costs = pipeline.exchange(aggregating).costs(&sub_shuffle.largest_tile());
        let selected_bytes = sub_shuffle.elements() * pipeline.element_bytes() / own_inputs * long;
        let pays = costs.partial.filter(|_| costs.values.is_none()).is_some_and(|partial| {
            let tiles = sub_shuffle.max_tiles_of_consecutive(long);
            tiles * partial.expected_block_bytes * MIN_AGGREGATION_GAIN <= selected_bytes
        });
        let (batch, options) = if pays { (long, aggregating) } else { (round, plain) };
        Self { batch_inputs: batch as u32, round_inputs: round as u32, options }
    }

    /// The most memory that one thread needs for `task` beside its source's, and the size of all its blocks.
    fn memory_bytes(self, task: &Task) -> (u64, u64) {
        let Task { sub_shuffle, pipeline, .. } = task;
        let tile = sub_shuffle.largest_tile();
        let costs = pipeline.exchange(self.options).costs(&tile);
        let tiles_of_batch = sub_shuffle.max_tiles_of_consecutive(self.batch_inputs.into());
        let reading = u64::from(self.round_inputs) * stride_bytes(task)
            + costs.partial.map_or(0, |own| own.reader_bytes(tiles_of_batch) + own.block_bytes);
        let batches = u64::from(sub_shuffle.inputs().div_ceil(self.batch_inputs));
        let pieces = || (0..sub_shuffle.tiles()).map(|index| sub_shuffle.pieces_of(index));
        // A batch makes a block only for the tiles that it overlaps, which are few if periods are short.
        let blocks = total(pieces().map(|pieces| pieces.min(batches)))
            .min(batches.saturating_mul(tiles_of_batch));
        let values = costs.values.unwrap_or_default();
        let each = costs.partial.map_or(values.fixed_bytes, |partial| partial.block_bytes);
        let of_values = total(pieces().map(|pieces| values.bytes(tile.region.elements(), pieces)));
        (reading + work_bytes(&costs), total([of_values, each.saturating_mul(blocks)]))
    }
}

/// The room for one decoded input chunk of `task`.
pub(crate) fn stride_bytes(task: &Task) -> u64 {
    let bytes = task.sub_shuffle.largest_input_elements() * task.pipeline.element_bytes();
    bytes.max(1).next_multiple_of(64)
}

/// The memory in which a tile with these `costs` is finished.
pub(crate) fn work_bytes(costs: &TileCosts) -> u64 {
    WORK_BYTES.min(costs.resident_work_bytes.end).max(costs.resident_work_bytes.start)
}

/// The memory that is held from the first stage to the last.
fn held_bytes(plan: &PhysicalPlan) -> u64 {
    let outputs = plan.stages().iter().flat_map(TiledArray::sizes);
    let results = outputs.filter(|size| size.is_result).map(|size| size.element_bytes);
    total([
        total(results).saturating_mul(RESULT_COPIES),
        plan.input_chunks().saturating_mul(INPUT_RECORD_BYTES),
        plan.sub_shuffles().saturating_mul(SUB_SHUFFLE_RECORD_BYTES),
    ])
}

/// Declines a plan by its totals, before any time is spent on it.
pub(crate) fn check_totals(plan: &PhysicalPlan, budget: Budget) -> Result<(), Declined> {
    let has_function = plan.stages().iter().any(|stage| stage.pipeline.program.function.is_some());
    if has_function && !budget.calls_functions {
        Err(Declined::CallsFunction)
    } else if plan.bytes_read().max(plan.elements()) > budget.input_bytes {
        Err(Declined::TooLarge("input"))
    } else if held_bytes(plan) > budget.memory_bytes {
        Err(Declined::TooLarge("memory"))
    } else {
        Ok(())
    }
}

/// Consecutive stages that run together, since none reads another. Small stages would leave threads idle.
pub(crate) struct Wave {
    /// The sub-shuffles of each stage, and how they are read.
    pub stages: Vec<(Vec<SubShuffle>, Batching)>,
    /// The stages that no later wave reads, so that their intermediate outputs can be freed after this one.
    pub last_read: Vec<usize>,
}

/// The memory that some stages need while they run.
#[derive(Clone, Copy, Default)]
struct WorkingMemory {
    thread_bytes: u64,
    child_bytes: u64,
    /// How many tiles a function is called on.
    calls: u64,
    block_bytes: u64,
}

impl WorkingMemory {
    /// The need of these stages beside `other` ones. A thread works for one at a time, with one child.
    fn beside(self, other: Self) -> Self {
        Self {
            thread_bytes: self.thread_bytes.max(other.thread_bytes),
            child_bytes: self.child_bytes.max(other.child_bytes),
            calls: total([self.calls, other.calls]),
            block_bytes: total([self.block_bytes, other.block_bytes]),
        }
    }

    fn bytes(self, threads: u64) -> u64 {
        total([
            self.thread_bytes.saturating_mul(threads),
            self.child_bytes.saturating_mul(self.calls.min(threads)),
            self.block_bytes,
        ])
    }
}

/// The earlier stages that `stage` reads.
fn stages_read(stage: &Stage) -> impl Iterator<Item = usize> {
    stage.pipeline.leaves().into_iter().filter_map(|input| match input.origin {
        Origin::Stage { stage, .. } => Some(stage),
        _ => None,
    })
}

/// For each stage of `plan`, the last one that reads it, or else the stage itself.
fn last_readers(plan: &PhysicalPlan) -> Vec<usize> {
    let mut last_readers: Vec<_> = (0..plan.stages().len()).collect();
    for (reader, stage) in plan.stages().iter().enumerate() {
        stages_read(stage).for_each(|read| last_readers[read] = reader);
    }
    last_readers
}

/// Cuts the stages of `plan`, which have these `needs`, into waves that fit `budget` (journal 4641).
fn cut_into_waves(
    plan: &JobPlan,
    needs: &[WorkingMemory],
    budget: Budget,
) -> Result<Vec<Range<usize>>, Declined> {
    let (stages, last_readers) = (plan.physical.stages(), last_readers(&plan.physical));
    let intermediate_bytes = |stage| {
        total(TiledArray::sizes(stage).filter(|size| !size.is_result).map(|size| size.buffer_bytes))
    };
    let intermediates: Vec<_> = stages.iter().map(intermediate_bytes).collect();
    let held = total([held_bytes(&plan.physical), function::server_bytes(plan)]);
    let fits = |wave: Range<usize>| {
        let live = (0..wave.end).filter(|&stage| last_readers[stage] >= wave.start);
        let live = total(live.map(|stage| intermediates[stage]));
        let working =
            needs[wave].iter().fold(WorkingMemory::default(), |all, own| all.beside(*own));
        total([held, live, working.bytes(budget.threads as u64)]) <= budget.memory_bytes
    };
    let mut waves = Vec::<Range<usize>>::new();
    for (number, stage) in stages.iter().enumerate() {
        let may_join = |wave: &&mut Range<usize>| {
            stages_read(stage).all(|read| read < wave.start) && fits(wave.start..number + 1)
        };
        if let Some(wave) = waves.last_mut().filter(may_join) {
            wave.end += 1;
        } else if fits(number..number + 1) {
            waves.push(number..number + 1);
        } else {
            return Err(Declined::TooLarge("memory"));
        }
    }
    Ok(waves)
}

/// The waves of `plan`, if all its stages fit `budget`.
pub(crate) fn waves(
    plan: &JobPlan,
    stores: &Stores,
    budget: Budget,
) -> Result<Vec<Wave>, Declined> {
    let (physical, threads) = (&plan.physical, budget.threads as u64);
    let mut stages = vec![(Vec::new(), None); physical.stages().len()];
    for sub_shuffle in (0..physical.sub_shuffles()).map(|index| physical.sub_shuffle(index)) {
        stages[sub_shuffle.stage].0.push(sub_shuffle);
    }
    let mut needs = vec![WorkingMemory::default(); stages.len()];
    for task in plan.largest() {
        let (sub_shuffles, batching) = &mut stages[task.sub_shuffle.stage];
        let inputs = total(sub_shuffles.iter().map(|own| own.inputs().into()));
        let batching = *batching.get_or_insert_with(|| Batching::new(&task, inputs, threads));
        let source = task.open(|array, absent| array.open(stores, absent))?;
        let of_source = source.read_memory(batching.round_inputs as usize, stride_bytes(&task));
        let (of_thread, blocks) = batching.memory_bytes(&task);
        let of_thread = of_thread + of_source.total_bytes(batching.round_inputs.into());
        // A thread begins a batch only if no tile waits, so each has at most one sub-shuffle under way.
        let under_way = (sub_shuffles.len() as u64).min(threads + 1);
        let of_child = child_bytes(&task, &task.sub_shuffle.largest_tile());
        let tiles = total(sub_shuffles.iter().map(|own| own.tiles().into()));
        let need = &mut needs[task.sub_shuffle.stage];
        *need = WorkingMemory {
            thread_bytes: need.thread_bytes.max(of_thread),
            child_bytes: need.child_bytes.max(of_child),
            calls: if of_child > 0 { tiles } else { 0 },
            block_bytes: need.block_bytes.max(blocks.saturating_mul(under_way)),
        };
    }
    let waves = cut_into_waves(plan, &needs, budget)?;
    if physical.bytes_read() > MAX_FETCHED_BYTES * threads {
        // Attachments, such as weights, are in this process's memory.
        for (array, _) in plan.arrays_read().into_iter().filter(|(array, _)| !array.is_attached()) {
            let source = array.open(stores, gridshift_plan::AbsentChunks::default())?;
            if source.read_memory(1, 1).fetch.is_some() {
                return Err(Declined::TooLarge("input from an object store"));
            }
        }
    }
    let sized = |(sub_shuffles, batching): (_, Option<_>)| Some((sub_shuffles, batching?));
    let stages: Option<Vec<_>> = stages.into_iter().map(sized).collect();
    let stages = stages.ok_or_else(|| Declined::Internal("a stage has no sub-shuffle".into()))?;
    let (mut stages, last_readers) = (stages.into_iter(), last_readers(physical));
    let wave = |own: Range<usize>| Wave {
        stages: stages.by_ref().take(own.len()).collect(),
        last_read: (0..own.end).filter(|&stage| own.contains(&last_readers[stage])).collect(),
    };
    Ok(waves.into_iter().map(wave).collect())
}
