//! The map at the reader: one [`Source`] whose elements are expressions of several others
//! (journal 098).
//!
//! ```text
//!   chunks of u ─► decode ─► align ─┐
//!   chunks of v ─► decode ─► align ─┼─► evaluate ─► one box: an input chunk to the shuffle
//!   threshold ───► held ───► align ─┘
//! ```
//!
//! The version of a box is a hash of the versions of all the chunks behind it. So the receipts, the
//! manifests and both caches cover every input without knowing that there are several.

mod contracted;
mod fetch;
mod operand;
mod overlap;
mod stored;
mod weighted;

use std::{slice, sync::Arc};

use async_trait::async_trait;
use gridshift_grid::{
    Encoding, Input, Region,
    index::{length, product},
};
use gridshift_plan::{
    Boxes, ChunkedRegion, ConcatenatedPart, Fold, Pipeline, PipelineInput, SubShuffle, Weighting,
};
use gridshift_reduce::{Evaluator, Expr, Factor, MissingCounter, Registers, Store};
use gridshift_storage::{AccessCheck, FetchLimits, Location, MissingValues, Version};

use self::{
    contracted::ContractedMap,
    operand::{Operand, Workspace},
    stored::{PackedChunks, combined},
    weighted::WeightedMap,
};
use crate::{
    FetchMemory, FetchedChunk, InputRead, ReadBuffers, ReadMemory, Result, Source, Wanted,
};

/// A step is evaluated in slices of about this many elements, so that what a held operand repeats for
/// one slice stays in the cache (journal 162).
const SLICE_ELEMENTS: u64 = 1 << 14;

/// Evaluates expressions of several arrays, box by box. In a join it only aligns their chunks.
pub struct MappedSource {
    operands: Vec<Operand>,
    evaluator: Evaluator,
    /// The number of expressions. A box holds the elements of each, one after the other. Without any,
    /// it holds the stored bits of the one operand.
    results: usize,
    /// With a fold, the expression of the extremes that it has taken.
    then: Option<Evaluator>,
    weighted: Option<WeightedMap>,
    contracted: Option<ContractedMap>,
    /// The operands whose missing values are counted here, by their numbers.
    counters: Vec<(usize, MissingCounter)>,
    boxes: Boxes,
}

/// The memory that the boxes of one read share.
struct Work<'a> {
    operands: Vec<Workspace<'a>>,
    registers: Registers,
    /// The `float64` extremes of a fold, or the room for sparse weights or for a contraction.
    extremes: &'a mut [u8],
    /// The elements of the map among which missing values are counted, if they are.
    counted: Option<&'a Region>,
}

impl MappedSource {
    /// A source of the input chunks of `sub_shuffle`. It reads the inputs of `pipeline` from `sources`.
    pub fn new(
        sub_shuffle: &SubShuffle,
        pipeline: &Pipeline,
        sources: Vec<Arc<dyn Source>>,
    ) -> Result<Self> {
        let boxes = Boxes::new(sub_shuffle, pipeline);
        let evaluator = Evaluator::new(pipeline.map(), &pipeline.input_encodings())?;
        let then = pipeline.fold().map(|fold| {
            Evaluator::new(slice::from_ref(&fold.then), &[Fold::extremes(evaluator.result())])
        });
        let inputs = pipeline.inputs().iter().zip(sources).enumerate();
        let of_map = pipeline.inputs().len() - pipeline.weighting().map_or(0, Weighting::arrays);
        let operands = inputs.map(|(number, (input, source))| {
            Operand::new(number, input, source, &boxes, number >= of_map)
        });
        let largest = sub_shuffle.largest_input_shape();
        let weighted = pipeline.weighting();
        let weighted = weighted
            .map(|own| WeightedMap::new(pipeline, &evaluator, own, &largest))
            .transpose()?;
        let (operands, results, then) =
            (operands.collect(), pipeline.map().len(), then.transpose()?);
        let counters = counters(pipeline.inputs(), pipeline.counted_inputs().into_iter());
        let contracted =
            pipeline.contraction().map(|own| ContractedMap::new(pipeline, own, &boxes));
        let contracted = contracted.transpose()?;
        Ok(Self { operands, evaluator, results, then, weighted, contracted, counters, boxes })
    }

    /// A source of these `chunks` of one `part` of a concatenation that has this `encoding`.
    pub(crate) fn of_part(
        part: &ConcatenatedPart,
        chunks: &ChunkedRegion,
        encoding: &Encoding,
        sources: Vec<Arc<dyn Source>>,
    ) -> Result<Self> {
        let (boxes, expr) = (Boxes::of_part(chunks), part.map.clone().unwrap_or(Expr::input(0)));
        let encodings: Vec<_> = part.inputs.iter().map(|input| input.encoding.clone()).collect();
        let evaluator = Evaluator::new(&[expr], &encodings)?.promoted_to(encoding);
        let inputs = part.inputs.iter().zip(sources).enumerate();
        let operands = inputs
            .map(|(number, (input, source))| Operand::new(number, input, source, &boxes, false));
        let (operands, results) = (operands.collect(), part.map.iter().len());
        let counted = (0..part.inputs.len()).filter(|&at| part.inputs[at].is_from_source());
        Ok(Self {
            operands,
            evaluator,
            results,
            then: None,
            weighted: None,
            contracted: None,
            counters: counters(&part.inputs, counted),
            boxes,
        })
    }

    /// The part of a read's heap that stays allocated between reads.
    pub(crate) fn kept_bytes(&self) -> u64 {
        self.operands.iter().map(Operand::kept_bytes).sum()
    }

    fn extremes_bytes(&self) -> u64 {
        self.then.as_ref().map_or(0, |_| 8 * self.boxes.max_elements)
            + self.weighted.as_ref().map_or(0, WeightedMap::scratch_bytes)
            + self.contracted.as_ref().map_or(0, ContractedMap::scratch_bytes)
    }

    /// Computes the elements of the box `input`.
    fn read_box(
        &self,
        input: &Input,
        packed: PackedChunks,
        work: &mut Work,
        into: &mut [u8],
    ) -> Result<InputRead> {
        let Work { operands: workspaces, registers, extremes, counted } = work;
        let mut missing = MissingValues::default();
        let counter = |operand: usize| {
            let (_, counter) = self.counters.iter().find(|(number, _)| *number == operand)?;
            Some((counter, (*counted)?))
        };
        let mut count = |operand: usize, region: &Region, elements: &[u8]| {
            if let Some((counter, counted)) = counter(operand) {
                missing = missing + counter.count(elements, region, counted).into();
            }
        };
        let mut reads: Vec<_> = packed.into_iter().map(|stored| (stored, Vec::new())).collect();
        let (len, operands) = (input.region.elements() as usize, &self.operands);
        if self.boxes.is_joined || self.results == 0 {
            for ((operand, workspace), (stored, versions)) in
                operands.iter().zip(workspaces.iter_mut()).zip(&mut reads)
            {
                for step in self.boxes.steps(input, operand.number) {
                    operand.copy(&step, stored.as_mut(), workspace, versions, into)?;
                    count(operand.number, &step, into);
                }
            }
        } else if let Some((contracted, whole)) =
            self.contracted.as_ref().zip(self.boxes.map_region(input))
        {
            let steps = operands.iter().flat_map(|operand| self.boxes.steps(input, operand.number));
            let steps: Vec<_> = steps.map(|step| (step.shape(), step)).collect();
            let mut factors = Vec::new();
            for (((operand, workspace), (stored, versions)), (shape, step)) in
                operands.iter().zip(workspaces.iter_mut()).zip(&mut reads).zip(&steps)
            {
                let elements = operand.read(step, stored.as_mut(), workspace, versions)?;
                if let Some((counter, counted)) = counter(operand.number) {
                    missing =
                        missing + counter.count_repeated((elements, step), &whole, counted).into();
                }
                factors.push(Factor { elements, width: operand.width, shape });
            }
            let map = (&self.evaluator, &mut *registers);
            contracted.read((&input.region, &whole.shape()), map, &factors, extremes, into)?;
        } else if let Some(weighted) = &self.weighted {
            let step = weighted.weighting.map_region(&input.region);
            let (mut opened, mut arrays) = (Vec::new(), Vec::new());
            for ((operand, workspace), (stored, versions)) in
                operands.iter().zip(workspaces.iter_mut()).zip(&mut reads)
            {
                if operand.number < operands.len() - weighted.weighting.arrays() {
                    opened.push(operand.open(&step, stored.as_mut(), workspace, versions)?);
                } else {
                    arrays.push(operand.whole(workspace)?);
                }
            }
            let map = (&self.evaluator, &mut *registers);
            weighted.read(&input.region, map, (&mut opened, &arrays), extremes, into, count)?;
        } else {
            extremes.as_chunks_mut().0.fill(f64::NAN.to_ne_bytes());
            for step in self.boxes.steps(input, 0) {
                let each = operands.iter().zip(workspaces.iter_mut()).zip(&mut reads);
                let opened = each.map(|((operand, workspace), (stored, versions))| {
                    operand.open(&step, stored.as_mut(), workspace, versions)
                });
                let (mut opened, mut start) = (opened.collect::<Result<Vec<_>>>()?, 0);
                for slice in slices(&step) {
                    let elements = opened.iter_mut().map(|operand| operand.slice(&slice, start));
                    let elements = elements.collect::<Result<Vec<_>>>()?;
                    for (operand, own) in elements.iter().enumerate() {
                        count(operand, &slice, own);
                    }
                    let slice_len = slice.elements() as usize;
                    if let Some(fold) = &self.boxes.fold {
                        self.fold_step(fold, &slice, input, &elements, registers, extremes)?;
                    } else {
                        let width = self.evaluator.result().dtype.bytes();
                        let results = into.chunks_mut(len * width).take(self.results);
                        let mut outputs: Vec<_> =
                            results.map(|result| &mut result[start * width..]).collect();
                        let store = Store::Replace;
                        self.evaluator.run(registers, slice_len, &elements, &mut outputs, store)?;
                    }
                    start += slice_len;
                }
            }
        }
        if let Some(then) = &self.then {
            then.run(&mut then.registers(), len, &[extremes], &mut [into], Store::Replace)?;
        }
        let version = combined(operands.iter().zip(reads).map(|(operand, (_, of_chunks))| {
            operand.held_version().unwrap_or_else(|| combined(of_chunks))
        }));
        let in_parts = workspaces.iter_mut().map(|own| std::mem::take(&mut own.missing));
        Ok(InputRead { version, missing: missing + in_parts.sum() })
    }

    /// Takes the map of the `elements` of one `step` into the `extremes` of the box `input`.
    fn fold_step(
        &self,
        fold: &Fold,
        step: &Region,
        input: &Input,
        elements: &[&[u8]],
        registers: &mut Registers,
        extremes: &mut [u8],
    ) -> Result<()> {
        let len = (step.elements() / length(&step.0[0])) as usize;
        for (row, index) in step.0[0].clone().enumerate() {
            let rows = elements.iter().zip(&self.operands);
            let rows: Vec<_> =
                rows.map(|(all, operand)| &all[row * len * operand.width..]).collect();
            let period = (fold.period_of(index) - input.region.0[0].start) as usize;
            self.evaluator.run(
                registers,
                len,
                &rows,
                &mut [&mut extremes[period * len * 8..]],
                fold.store,
            )?;
        }
        Ok(())
    }
}

/// A counter for each of the `counted` among `inputs`, unless its own parts count.
fn counters(
    inputs: &[PipelineInput],
    counted: impl Iterator<Item = usize>,
) -> Vec<(usize, MissingCounter)> {
    let counted = counted.filter(|&at| !inputs[at].parts_may_hide_missing());
    counted.map(|at| (at, MissingCounter::new(&inputs[at].encoding))).collect()
}

/// Cuts `step` along its first axis, into slices of at least one index.
fn slices(step: &Region) -> Vec<Region> {
    let Some((first, others)) = step.0.split_first() else { return vec![step.clone()] };
    let rows = (SLICE_ELEMENTS / product(others.iter().map(length)).max(1)).max(1);
    let ranges = first.clone().step_by(rows as usize).map(|at| at..first.end.min(at + rows));
    ranges.map(|range| Region([&[range], others].concat())).collect()
}

impl MappedSource {
    /// The operands' chunks behind `input`, each by its `name`.
    fn describe(
        &self,
        input: &Input,
        name: fn(&(dyn Source + 'static), &Input) -> String,
    ) -> String {
        let names = self.operands.iter().map(|operand| {
            let name = |chunk: &Input| name(&*operand.source, chunk);
            match &operand.chunks(&self.boxes, input)[..] {
                [first, .., last] => format!("{} to {}", name(first), name(last)),
                few => few.iter().map(name).collect(),
            }
        });
        names.filter(|name| !name.is_empty()).collect::<Vec<_>>().join(" or ")
    }
}

#[async_trait]
impl Source for MappedSource {
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        let needs_fetch = self.operands.iter().any(Operand::is_remote);
        ReadMemory {
            fetch: self.fetch_memory(inputs, chunk_bytes).filter(|_| needs_fetch),
            scratch_bytes: self.operands.iter().map(Operand::scratch_bytes).sum::<u64>()
                + self.extremes_bytes(),
            heap_bytes: self.operands.iter().map(Operand::heap_bytes).sum::<u64>()
                + self
                    .then
                    .iter()
                    .chain([&self.evaluator])
                    .map(Evaluator::register_bytes)
                    .sum::<u64>()
                + self.weighted.as_ref().map_or(0, WeightedMap::heap_bytes)
                + self.contracted.as_ref().map_or(0, ContractedMap::heap_bytes)
                + (inputs * size_of::<InputRead>()) as u64,
        }
    }

    fn fetch_memory(&self, inputs: usize, _: u64) -> Option<FetchMemory> {
        self.fetch_layout(inputs).map(|(memory, _)| memory)
    }

    /// A box lies inside the selection, so it says by itself what is wanted of its chunks.
    async fn fetch(
        &self,
        inputs: &[Input],
        _: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        self.fetch_boxes(inputs, into, stride, &limits).await
    }

    fn request_window(&self) -> u32 {
        self.operands.iter().map(|operand| operand.source.request_window()).max().unwrap_or(0)
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        Ok(self.read_and_count(inputs, buffers, None)?.iter().map(|read| read.version).collect())
    }

    fn read_and_count(
        &self,
        inputs: &[Input],
        buffers: ReadBuffers,
        counted: Option<&Region>,
    ) -> Result<Vec<InputRead>> {
        let ReadBuffers { into, stride, fetched, stored, stored_stride, mut scratch, .. } = buffers;
        let mut work = Work {
            operands: self
                .operands
                .iter()
                .map(|operand| operand.workspace(&mut scratch, counted))
                .collect(),
            registers: self.evaluator.registers(),
            extremes: &mut scratch[..self.extremes_bytes() as usize],
            counted,
        };
        let read = |(index, input): (usize, &Input)| {
            let packed = fetched
                .get(index)
                .map(|chunk| &stored[index * stored_stride..][..chunk.len.unwrap_or(0)]);
            self.read_box(
                input,
                self.unpack(input, packed)?,
                &mut work,
                &mut into[index * stride..],
            )
        };
        inputs.iter().enumerate().map(read).collect()
    }

    fn stored_size(&self, input: &Input) -> Option<(u64, u64)> {
        let sizes = self.operands.iter().map(|operand| operand.stored_size(&self.boxes, input));
        sizes.reduce(|a, b| (a.0 + b.0, a.1 + b.1))
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let mut by_operand = Vec::new();
        for operand in &self.operands {
            by_operand.push(operand.versions(&self.boxes, inputs).await?);
        }
        Ok((0..inputs.len())
            .map(|index| combined(by_operand.iter().map(|all| all[index])))
            .collect())
    }

    fn content_version(&self, input: &Input) -> Result<Version> {
        let each = self.operands.iter().map(|operand| operand.content_version(&self.boxes, input));
        Ok(combined(each.collect::<Result<Vec<_>>>()?))
    }

    fn is_partly_filled(&self, input: &Input) -> bool {
        self.operands.iter().any(|operand| operand.is_partly_filled(&self.boxes, input))
    }

    fn check_present(&self, input: &Input) -> Result<()> {
        for operand in &self.operands {
            for chunk in operand.chunks(&self.boxes, input) {
                operand.source.check_present(&chunk)?;
            }
        }
        Ok(())
    }

    async fn check_listed(&self, inputs: &[Input]) -> Result<()> {
        for operand in &self.operands {
            operand.check_listed(&self.boxes, inputs).await?;
        }
        Ok(())
    }

    async fn check_readable(&self, inputs: &[Input], check: &AccessCheck) -> Result<()> {
        for operand in self.operands.iter().filter(|operand| operand.held.is_none()) {
            let chunks = inputs.iter().flat_map(|input| operand.chunks(&self.boxes, input));
            operand.source.check_readable(&chunks.collect::<Vec<_>>(), check).await?;
        }
        Ok(())
    }

    async fn object_of(&self, input: &Input) -> Option<Location> {
        for operand in &self.operands {
            if let Some(chunk) = operand.chunks(&self.boxes, input).first()
                && let Some(object) = operand.source.object_of(chunk).await
            {
                return Some(object);
            }
        }
        None
    }

    fn lists_versions(&self) -> bool {
        self.operands.iter().any(|operand| operand.source.lists_versions())
    }

    fn name(&self, input: &Input) -> String {
        self.describe(input, <dyn Source>::name)
    }

    fn address(&self, input: &Input) -> String {
        self.describe(input, <dyn Source>::address)
    }
}
