//! What a task computes: a small typed pipeline, which is the same for every tile (journal 092).
//!
//! ```text
//!            at a reader                                     at the tile's owner
//!   inputs ─► map ─► exchange ═══ blocks ═══► branches ─► tile operations ─► outputs
//!   └─ Reader ──┘    └──────────────────────── Program ─────────────────────────────┘
//! ```

use std::{ops::Range, slice, sync::Arc};

use gridshift_grid::{AxisChunks, Dtype, Encoding, Input, Region, index::length};
use gridshift_reduce::{
    Exchange, ExchangeOptions, Expr, MinCount, OutputArray, Program, Reduction, unpack,
};
use serde::{Deserialize, Serialize};

use crate::{
    Concatenation, Contraction, Fold, SubShuffle, View,
    options::AbsentChunks,
    source_axes::{SourceAxis, region_on},
    weighting::Weighting,
};

const CHECKED: &str = "the planner has checked the types";

/// All that decides the values of a stage's outputs, apart from its tiles and its input data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pipeline {
    /// What the input chunks of a sub-shuffle hold.
    pub reader: Reader,
    /// What is made of each tile.
    pub program: Program,
}

/// The elements that a stage shuffles.
///
/// An exchange compares and sums the *stored* bits of one encoding. Inputs that are packed
/// differently cannot be put together without a map, and a map's elements are never packed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reader {
    /// The stored bits of one input, which has the stage's axes.
    Stored(PipelineInput),
    /// Expressions of decoded inputs. The sub-shuffle's input chunks are then boxes, which may each
    /// overlap several chunks of an input.
    Mapped {
        /// The inputs, each with its own encoding and chunks.
        inputs: Vec<PipelineInput>,
        /// An expression for each argument of the exchange.
        map: Vec<Expr>,
        /// An extreme of each period, which the reader takes of the one expression.
        fold: Option<Fold>,
    },
    /// Like `Mapped`, for inputs whose common boxes would be too large. The sub-shuffle's input chunks
    /// are boxes of each input in turn, and the tiles' owners evaluate the expressions.
    Joined {
        /// The inputs, each with its own encoding and chunks.
        inputs: Vec<PipelineInput>,
        /// An expression for each argument of the program.
        map: Vec<Expr>,
    },
    /// Like `Mapped`, with sparse weights that are applied to the one expression.
    Weighted {
        /// The inputs of the expression, and then the arrays of the matrices.
        inputs: Vec<PipelineInput>,
        /// One expression, which gives floats.
        map: Vec<Expr>,
        /// What follows the expression.
        weighting: Weighting,
    },
    /// A reduction of expressions whose inputs have different axes, and are not broadcast against each other.
    Contracted {
        /// The inputs, each with its own encoding and chunks.
        inputs: Vec<PipelineInput>,
        /// An expression for each argument of the contraction's kernel.
        map: Vec<Expr>,
        /// What is made of the expressions.
        contraction: Box<Contraction>,
    },
}

/// One array that a stage reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PipelineInput {
    /// Where the array is.
    pub origin: Origin,
    /// How the input's stored bits become values.
    pub encoding: Encoding,
    /// What a missing chunk of the input means.
    pub absent_chunks: AbsentChunks,
    /// The input's own axes, in its own order. It is broadcast along the stage's other axes.
    pub axes: Vec<InputAxis>,
    /// After a selection with gaps, how the input lies in the stored array. `axes` are then the view's.
    pub view: Option<View>,
    /// Whether readers hold all that the view shows of the stored array, and ignore its chunks.
    pub is_held: bool,
}

/// Where an input of a stage is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// The input is in the source.
    Source {
        /// The variable's name.
        variable: String,
    },
    /// Among the intermediate results of the job.
    Stage {
        /// The index of the earlier stage that commits it.
        stage: usize,
        /// The array's index among that stage's outputs.
        output: usize,
    },
    /// The input is several arrays, one after another.
    Concat(Concatenation),
}

/// One axis of an input, and those of its chunks that the stage may read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputAxis {
    /// The stage's axis that the input's axis runs along. If `None`, only the index `shift` is read.
    pub along: Option<usize>,
    /// What is added to an index of the stage to give one of this axis.
    pub shift: i64,
    /// The number of the first of `chunks` on the whole axis.
    first_chunk: u64,
    /// The index at which the first of `chunks` starts.
    origin: u64,
    chunks: AxisChunks,
}

impl Pipeline {
    /// The arrays that it reads.
    pub fn inputs(&self) -> &[PipelineInput] {
        match &self.reader {
            Reader::Stored(input) => slice::from_ref(input),
            Reader::Mapped { inputs, .. }
            | Reader::Joined { inputs, .. }
            | Reader::Weighted { inputs, .. }
            | Reader::Contracted { inputs, .. } => inputs,
        }
    }

    pub(crate) fn inputs_mut(&mut self) -> &mut [PipelineInput] {
        match &mut self.reader {
            Reader::Stored(input) => slice::from_mut(input),
            Reader::Mapped { inputs, .. }
            | Reader::Joined { inputs, .. }
            | Reader::Weighted { inputs, .. }
            | Reader::Contracted { inputs, .. } => inputs,
        }
    }

    /// The expressions of its inputs. There are none if stored bits are shuffled.
    pub fn map(&self) -> &[Expr] {
        match &self.reader {
            Reader::Stored(_) => &[],
            Reader::Mapped { map, .. }
            | Reader::Joined { map, .. }
            | Reader::Weighted { map, .. }
            | Reader::Contracted { map, .. } => map,
        }
    }

    /// The reader's fold, if it has one.
    pub fn fold(&self) -> Option<&Fold> {
        if let Reader::Mapped { fold, .. } = &self.reader { fold.as_ref() } else { None }
    }

    /// The sparse weights that its reader applies, if any.
    pub fn weighting(&self) -> Option<&Weighting> {
        if let Reader::Weighted { weighting, .. } = &self.reader { Some(weighting) } else { None }
    }

    /// The contraction that its reader computes, if any.
    pub fn contraction(&self) -> Option<&Contraction> {
        if let Reader::Contracted { contraction, .. } = &self.reader {
            Some(contraction)
        } else {
            None
        }
    }

    /// Whether its reader replaces some axes of its inputs, by sparse weights or by a contraction.
    pub fn replaces_axes(&self) -> bool {
        self.source_axes().is_some()
    }

    /// The axes that its inputs run along, unless those are the stage's.
    fn source_axes(&self) -> Option<&[SourceAxis]> {
        self.weighting().map(|own| &own.source_axes[..]).or_else(|| self.map_axes())
    }

    /// Those of the [source axes](Self::source_axes) that the map has.
    pub(crate) fn map_axes(&self) -> Option<&[SourceAxis]> {
        let of_contraction = self.contraction().map(|own| &own.source_axes[..]);
        of_contraction.or_else(|| self.weighting().map(Weighting::map_axes))
    }

    /// What an input's axis runs along, if that is the axis `along` of a [source region](Self::source_region).
    pub(crate) fn source_axis(&self, along: usize) -> SourceAxis {
        self.source_axes().map_or(SourceAxis::Stage(along), |axes| axes[along].clone())
    }

    /// The stage's `region`, or if the reader replaces axes, the elements of the map that it is made from.
    pub(crate) fn map_region(&self, region: &Region) -> Region {
        self.map_axes().map_or_else(|| region.clone(), |axes| region_on(axes, region))
    }

    /// The elements that the stage's `region` is made from. They differ only with a fold or with source axes.
    pub fn source_region(&self, region: &Region) -> Region {
        if let Some(axes) = self.source_axes() {
            return region_on(axes, region);
        }
        let mut region = region.clone();
        if let Some(fold) = self.fold() {
            region.0[0] = fold.elements_of(&region.0[0]);
        }
        region
    }

    /// The encoding of each input.
    pub fn input_encodings(&self) -> Vec<Encoding> {
        self.inputs().iter().map(|input| input.encoding.clone()).collect()
    }

    /// The encoding of the elements that its program is given.
    pub fn encoding(&self) -> Encoding {
        if let Reader::Stored(input) = &self.reader {
            return input.encoding.clone();
        }
        if let Some(weighting) = self.weighting() {
            return Expr::common_result(&weighting.then, &Weighting::results()).expect(CHECKED);
        }
        if let Some(contraction) = self.contraction() {
            return contraction.encoding();
        }
        let mapped = Expr::common_result(self.map(), &self.input_encodings()).expect(CHECKED);
        let folded = self.fold().map(|fold| fold.then.result(&[Fold::extremes(&mapped)]));
        folded.map_or(mapped, |encoding| encoding.expect(CHECKED))
    }

    /// The room that one element takes in an input chunk of its sub-shuffles, with all its arguments.
    pub fn element_bytes(&self) -> u64 {
        let widest = self.inputs().iter().map(|input| input.encoding.dtype.bytes()).max();
        let joined = widest.filter(|_| matches!(self.reader, Reader::Joined { .. }));
        joined.unwrap_or_else(|| self.encoding().dtype.bytes() * self.program.arguments()) as u64
    }

    /// The exchange that sends least within `options`.
    pub fn exchange(&self, options: ExchangeOptions) -> Arc<dyn Exchange> {
        match &self.reader {
            Reader::Joined { map, .. } => {
                self.program.joining(&self.input_encodings(), map).expect(CHECKED)
            }
            _ => self.program.exchange(&self.encoding(), options),
        }
    }

    /// The type of each output, and the grouping of a tile that gives its shape.
    pub fn outputs(&self) -> Vec<(OutputArray, usize)> {
        self.program.outputs(&self.encoding())
    }

    /// Whether the pipeline reads an absent chunk of some input as the fill value.
    pub fn fills_absent_chunks(&self) -> bool {
        self.leaves().iter().any(|input| input.absent_chunks == AbsentChunks::Fill)
    }

    /// Whether the elements of an absent chunk may count as valid: its fill value is a number, or the reader
    /// can make a value of a missing one.
    pub fn may_hide_absent_chunks(&self) -> bool {
        let is_number = |PipelineInput { encoding, absent_chunks, .. }: &&PipelineInput| {
            let (mut value, width) = ([0; size_of::<f64>()], encoding.dtype.bytes());
            unpack(encoding, &encoding.fill.to_le_bytes()[..width], Dtype::F64, &mut value);
            *absent_chunks == AbsentChunks::Fill && !f64::from_ne_bytes(value).is_nan()
        };
        self.leaves().iter().any(is_number) || self.fills_absent_chunks() && self.may_hide_missing()
    }

    /// Whether the reader can make a value of a missing one, as a comparison or a daily maximum does.
    pub fn may_hide_missing(&self) -> bool {
        self.fold().is_some()
            || self.replaces_axes()
            || self.map().iter().any(Expr::may_hide_missing)
            || self.inputs().iter().any(PipelineInput::parts_may_hide_missing)
    }

    /// The numbers of the inputs from the source whose missing values readers count before the map. There are
    /// none if the valid elements after the map show those (journal 3802).
    pub fn counted_inputs(&self) -> Vec<usize> {
        let is_hidden = self.may_hide_missing()
            || matches!(self.reader, Reader::Joined { .. })
            || self.program.function.is_some() && self.map().len() > 1;
        let of_map = self.inputs().len() - self.weighting().map_or(0, Weighting::arrays);
        let is_counted = |&number: &usize| self.inputs()[number].is_from_source();
        (0..if is_hidden { of_map } else { 0 }).filter(is_counted).collect()
    }

    /// Whether the readers of `sub_shuffle` count missing values, since its tiles' counts do not show those.
    pub fn counts_stored_values(&self, sub_shuffle: &SubShuffle) -> bool {
        let has_overlaps = sub_shuffle.elements() > sub_shuffle.region().elements();
        !self.counted_inputs().is_empty()
            || has_overlaps && !matches!(self.reader, Reader::Joined { .. })
    }

    /// The number of values that such readers look at for the stage's `region`.
    pub fn stored_values(&self, region: &Region) -> u64 {
        match self.counted_inputs().iter().map(|&at| self.inputs()[at].counted_values()).sum() {
            0 => region.elements().saturating_mul(self.program.arguments() as u64),
            each => self.mapped_region(region).elements().saturating_mul(each),
        }
    }

    /// The elements of the map that the stage's `region` is made from, before a fold or sparse weights.
    pub fn mapped_region(&self, region: &Region) -> Region {
        if self.fold().is_some() { self.source_region(region) } else { self.map_region(region) }
    }

    /// All of its reader that decides which stored bytes lie behind an input chunk. That leaves out
    /// only the expressions, and which extreme a fold takes.
    pub fn stored_bytes_identity(&self) -> impl Serialize {
        // No `..` here: whoever adds a field must decide whether it changes what is fetched.
        let chunks = match &self.reader {
            Reader::Stored(input) => ("stored", slice::from_ref(input), None),
            Reader::Weighted { inputs, map: _, weighting: _ } => ("weighted", &inputs[..], None),
            Reader::Contracted { inputs, map: _, contraction: _ } => {
                ("contracted", &inputs[..], None)
            }
            Reader::Joined { inputs, map: _ } => ("joined", &inputs[..], None),
            Reader::Mapped { inputs, map: _, fold } => {
                let periods = fold.as_ref().map(|fold| {
                    let Fold { store: _, then: _, first_period, origin, periods, steps } = fold;
                    (first_period, origin, periods, steps)
                });
                ("mapped", &inputs[..], periods)
            }
        };
        (chunks, self.source_axes())
    }

    /// Whether the pipeline reads the output of an earlier stage.
    pub fn is_dependent(&self) -> bool {
        self.leaves().iter().any(|input| matches!(input.origin, Origin::Stage { .. }))
    }

    /// The only input, if the input chunks of the sub-shuffles are the stored chunks of that one array.
    pub fn stored_input(&self) -> Option<&PipelineInput> {
        self.viewed_input().filter(|input| input.view.is_none())
    }

    /// The only input, if each input chunk of the sub-shuffles lies in one stored chunk of that one
    /// array.
    pub fn viewed_input(&self) -> Option<&PipelineInput> {
        let Reader::Stored(input) = &self.reader else { return None };
        (!matches!(input.origin, Origin::Concat(_))).then_some(input)
    }

    /// The input, the reductions and their minimum count, if the pipeline does no more than reduce
    /// one variable of the source and write all the arrays that this gives. The input may have a view.
    pub fn single_aggregate(&self) -> Option<(&PipelineInput, &[Reduction], MinCount)> {
        let (Some(input), [branch]) = (self.viewed_input(), &self.program.branches[..]) else {
            return None;
        };
        let is_plain = self.program == Program::new(branch.reductions.clone(), branch.min_count);
        (is_plain && !self.is_dependent()).then_some((input, &branch.reductions, branch.min_count))
    }

    /// The same pipeline, with only the labels in `selected` and the chunks in `read`. It is then
    /// small enough to send, and is equal in all requests that have this part.
    #[must_use]
    pub fn within(&self, selected: &Region, read: &Region) -> Self {
        let (mut part, read) = (self.clone(), &self.source_region(read));
        for reduction in part.program.branches.iter_mut().flat_map(|branch| &mut branch.reductions)
        {
            *reduction = reduction.within(selected);
        }
        part.inputs_mut().iter_mut().for_each(|input| input.keep_only(read));
        part
    }

    /// If the input `number` of a map has one axis and no view, takes out its name and its length, which an append changes.
    /// Returns that length, and the indices that the stage's `region` is made from.
    pub fn take_series(&mut self, number: usize, region: &Region) -> Option<(u64, Range<u64>)> {
        let elements = self.source_region(region);
        let is_plain_map = matches!(self.reader, Reader::Mapped { .. })
            && self.inputs().iter().all(|input| !matches!(input.origin, Origin::Concat(_)));
        let input = self
            .inputs_mut()
            .get_mut(number)
            .filter(|input| is_plain_map && input.view.is_none())?;
        let [axis] = &mut input.axes[..] else { return None };
        let len = std::mem::replace(&mut axis.chunks, AxisChunks::regular(1, 1)).extent();
        input.origin = Origin::Source { variable: String::new() };
        Some((len, axis.indices(&elements)))
    }

    /// Takes out the tables of its fold and its views, which span the whole stage, and returns what they say
    /// of the input chunks in `read`. An append changes neither that nor the rest, which can no longer run.
    pub fn take_tables(&mut self, read: &Region) -> Vec<Vec<u64>> {
        let (elements, mut tables) = (self.source_region(read), Vec::new());
        let bounds = |range: Range<u64>| [range.start, range.end];
        if let Reader::Mapped { fold: Some(fold), .. } = &mut self.reader {
            let periods = read.0[0].clone().map(|period| fold.elements_of(&(period..period + 1)));
            tables.push(periods.flat_map(bounds).collect());
            tables.push(fold.steps_of(&read.0[0]).flat_map(bounds).collect());
            (fold.periods, fold.steps) = (AxisChunks::regular(1, 1), AxisChunks::regular(1, 1));
        }
        for input in self.inputs_mut() {
            let own = input.region(&elements);
            for axis in input.view.iter_mut().flat_map(|view| &mut view.0) {
                let mut stored = own.0[axis.along].clone();
                if let Some(indices) = axis.indices.as_mut().map(std::mem::take) {
                    let runs = indices.runs_in(stored.clone());
                    tables.push(runs.flat_map(|run| [run.first, run.step, run.len]).collect());
                    stored = crate::view::hull(&indices, stored);
                }
                let chunks = std::mem::replace(&mut axis.chunks, AxisChunks::regular(1, 1));
                let Range { start, end } = chunks.chunks_in(stored);
                tables.push([[start, end], bounds(chunks.stored_range(&(start..end)))].concat());
            }
        }
        tables
    }
}

impl PipelineInput {
    /// The part of the input that the stage's `region` is made from, on the input's own axes.
    pub fn region(&self, region: &Region) -> Region {
        Region(self.axes.iter().map(|axis| axis.indices(region)).collect())
    }

    /// The smallest part of the stored array that holds what the stage's `region` is made from.
    pub fn stored_region(&self, region: &Region) -> Region {
        let own = self.region(region);
        self.view.as_ref().map_or_else(|| own.clone(), |view| view.hull(&own))
    }

    /// If the input is held, its stored chunks that the stage's `region` is made from.
    pub fn held_chunks(&self, region: &Region) -> Option<Vec<Input>> {
        let view = self.view.as_ref().filter(|_| self.is_held)?;
        Some(view.stored_chunks(&self.stored_region(region)))
    }

    /// The stored elements along the input's `axis` that are decoded for these `chunks` of it.
    pub(crate) fn stored_length(&self, axis: usize, chunks: &Range<u64>) -> u64 {
        match self.view.as_ref().filter(|view| view.has_gaps(axis)) {
            Some(view) => length(chunks).saturating_mul(view.stored_length(axis)),
            None => length(&self.axes[axis].stored(chunks)),
        }
    }

    /// The input's stored chunks that the stage's `region` is made from, in C order.
    pub fn chunks(&self, region: &Region) -> Vec<Input> {
        let mut chunks = vec![Input { index: Vec::new(), region: Region(Vec::new()) }];
        for axis in &self.axes {
            let along = |chunk: &Input| {
                let numbers = axis.chunks_in(axis.indices(region));
                let extend = |number| {
                    let mut chunk = chunk.clone();
                    chunk.index.push(number);
                    chunk.region.0.push(axis.stored(&(number..number + 1)));
                    chunk
                };
                numbers.map(extend).collect::<Vec<_>>()
            };
            chunks = chunks.iter().flat_map(along).collect();
        }
        chunks
    }

    /// For each of the input's axes, the stage's axis that it runs along.
    pub fn stage_axes(&self) -> Vec<Option<usize>> {
        self.axes.iter().map(|axis| axis.along).collect()
    }

    /// The number of elements in the largest of its chunks that the stage may read.
    pub fn largest_chunk_elements(&self) -> u64 {
        gridshift_grid::index::product(self.axes.iter().map(InputAxis::longest_chunk))
    }
}

impl InputAxis {
    /// An axis that is stored in `chunks`, of which those that hold `indices` are read.
    pub(crate) fn new(
        along: Option<usize>,
        shift: i64,
        chunks: &AxisChunks,
        indices: Range<u64>,
    ) -> Self {
        Self { along, shift, first_chunk: 0, origin: 0, chunks: chunks.clone() }.holding(indices)
    }

    /// The length of the longest chunk that the stage may read.
    pub fn longest_chunk(&self) -> u64 {
        self.chunks.longest()
    }

    /// The same axis, with only the chunks that hold `indices`.
    pub(crate) fn holding(&self, indices: Range<u64>) -> Self {
        let kept = self.chunks.chunks_in(indices.start - self.origin..indices.end - self.origin);
        Self {
            first_chunk: self.first_chunk + kept.start,
            origin: self.origin + self.chunks.range(kept.start).start,
            chunks: self.chunks.window(&kept),
            ..*self
        }
    }

    /// Shortens the first and the last chunk to `indices`, which must overlap both.
    pub(crate) fn clip(&mut self, indices: &Range<u64>) {
        let kept = indices.start.saturating_sub(self.origin)..indices.end - self.origin;
        self.chunks = self.chunks.clipped(&kept).window(&(0..self.chunks.count()));
        self.origin += kept.start;
    }

    /// The indices that the axis's chunks store, and those chunks, counted from the first index.
    pub(crate) fn into_chunks(self) -> (Range<u64>, AxisChunks) {
        (self.origin..self.origin + self.chunks.extent(), self.chunks)
    }

    /// The indices of this axis that the stage's `region` is made from.
    pub(crate) fn indices(&self, region: &Region) -> Range<u64> {
        self.shifted(self.along.map_or(&(0..1), |axis| &region.0[axis]))
    }

    /// The indices of this axis that stand for these `indices` of the stage.
    pub(crate) fn shifted(&self, indices: &Range<u64>) -> Range<u64> {
        indices.start.wrapping_add_signed(self.shift)..indices.end.wrapping_add_signed(self.shift)
    }

    /// The numbers of the chunks that hold `indices`.
    pub(crate) fn chunks_in(&self, indices: Range<u64>) -> Range<u64> {
        let held = self.chunks.chunks_in(indices.start - self.origin..indices.end - self.origin);
        self.first_chunk + held.start..self.first_chunk + held.end
    }

    /// The indices that the chunks with these `numbers` store.
    pub(crate) fn stored(&self, numbers: &Range<u64>) -> Range<u64> {
        let stored = self
            .chunks
            .stored_range(&(numbers.start - self.first_chunk..numbers.end - self.first_chunk));
        self.origin + stored.start..self.origin + stored.end
    }
}
