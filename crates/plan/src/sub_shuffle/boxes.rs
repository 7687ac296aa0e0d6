//! The input chunks of a sub-shuffle that has a map, as its readers need to know them.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, Input, Region,
    index::{length, product, total},
};

use super::{AxisSlice, SubShuffle};
use crate::{
    ChunkedRegion, Contraction, Fold, InputAxis, Pipeline, PipelineInput,
    source_axes::{SourceAxis, boxes_on, region_on},
};

/// In a join, small chunks are put together into boxes of at least this many elements.
const MIN_JOINED_BOX_ELEMENTS: u64 = 1 << 20;

/// The boxes of one sub-shuffle. Each is read in *steps*, of which it has one unless there is a fold.
pub struct Boxes {
    /// The stage's fold, if it has one.
    pub fold: Option<Fold>,
    /// The axes of the map, unless they are the stage's.
    map_axes: Option<Vec<SourceAxis>>,
    contraction: Option<Contraction>,
    /// Whether each box holds only one input. [`SubShuffle::input`] says of which.
    pub is_joined: bool,
    /// The elements of the map that all boxes together are made from.
    pub source_region: Region,
    /// The most elements in a box.
    pub max_elements: u64,
    /// A region that is as long as the longest step along each axis.
    largest_step: Region,
    first: Region,
    /// Each grid of boxes. In a join each input has its own.
    grids: Vec<ChunkedRegion>,
}

impl Boxes {
    /// The boxes of `sub_shuffle`, which runs `pipeline`.
    pub fn new(sub_shuffle: &SubShuffle, pipeline: &Pipeline) -> Self {
        let (fold, is_joined) = (pipeline.fold(), !sub_shuffle.joined.is_empty());
        let grid = |(_, slices): (_, &[AxisSlice])| {
            let along = |slice: &AxisSlice| (slice.input_indices(), slice.input_lengths());
            let (ranges, chunks) = slices.iter().map(along).unzip();
            let boxes = ChunkedRegion { region: Region(ranges), chunks };
            pipeline.map_axes().map(|axes| boxes_on(axes, &boxes)).unwrap_or(boxes)
        };
        let grids: Vec<_> = sub_shuffle.grids().map(grid).collect();
        let longest = (0..grids[0].chunks.len()).map(|axis| {
            let steps = boxes_along(&grids[0], axis, fold).flatten();
            0..steps.map(|step| length(&step)).max().unwrap_or(0)
        });
        let max_elements = sub_shuffle.largest_input_elements();
        Self {
            fold: fold.cloned(),
            map_axes: pipeline.map_axes().map(Vec::from),
            contraction: pipeline.contraction().cloned(),
            is_joined,
            source_region: pipeline.source_region(&sub_shuffle.input_region()),
            max_elements,
            largest_step: Region(longest.collect()),
            first: sub_shuffle.input(0).region,
            grids,
        }
    }

    /// The boxes that are the `chunks` of one part of a concatenation.
    pub fn of_part(chunks: &ChunkedRegion) -> Self {
        let max_elements = product(chunks.chunks.iter().map(AxisChunks::longest));
        let first = |axis| boxes_along(chunks, axis, None).flatten().next();
        Self {
            fold: None,
            map_axes: None,
            contraction: None,
            is_joined: false,
            source_region: chunks.region.clone(),
            max_elements,
            largest_step: Region(chunks.chunks.iter().map(|along| 0..along.longest()).collect()),
            first: Region((0..chunks.chunks.len()).filter_map(first).collect()),
            grids: vec![chunks.clone()],
        }
    }

    /// Whether `input` is the sub-shuffle's first box.
    pub fn is_first(&self, input: &Input) -> bool {
        input.region == self.first
    }

    /// The most elements in a step of the pipeline's input number `operand`.
    pub fn max_step_elements(&self, operand: usize) -> u64 {
        match &self.contraction {
            Some(contraction) => contraction.step_of(operand, &self.largest_step).elements(),
            None if self.is_joined => self.max_elements,
            None => self.largest_step.elements(),
        }
    }

    /// The elements of the map that the box `input` is made from, if the reader replaces axes.
    pub fn map_region(&self, input: &Input) -> Option<Region> {
        Some(region_on(self.map_axes.as_ref()?, &input.region))
    }

    /// The steps of the box `input` in which the pipeline's input number `operand` is read.
    pub fn steps(&self, input: &Input, operand: usize) -> Vec<Region> {
        if let Some(region) = self.map_region(input) {
            let own = self.contraction.as_ref().map(|own| own.step_of(operand, &region));
            return vec![own.unwrap_or(region)];
        }
        let axes = &input.region.0;
        match (&self.fold, axes.split_last()) {
            (Some(fold), _) => {
                let step = |first| Region([&[first], &axes[1..]].concat());
                fold.steps_of(&axes[0]).map(step).collect()
            }
            (_, Some((own, axes))) if self.is_joined => {
                Vec::from_iter((own.start == operand as u64).then(|| Region(axes.to_vec())))
            }
            _ => vec![input.region.clone()],
        }
    }

    /// The most chunks of `input`, which is the pipeline's number `operand`, that one box reads.
    pub fn max_chunks_of(&self, input: &PipelineInput, operand: usize) -> u64 {
        let grid = &self.grids[if self.is_joined { operand } else { 0 }];
        product(self.chunks_of(grid, input).map(|counts| counts.max().unwrap_or(0)))
    }

    /// How many chunks of `input` the sub-shuffle needs, if some are needed for several steps.
    pub fn shared_chunks_of(&self, input: &PipelineInput) -> Option<u64> {
        let along = |own: &InputAxis| length(&own.chunks_in(own.indices(&self.source_region)));
        let distinct = product(input.axes.iter().map(along));
        Some(distinct).filter(|_| {
            !self.is_joined && product(self.chunks_of(&self.grids[0], input).map(total)) > distinct
        })
    }

    /// For each axis of `grid`, how many chunks of `input` each box along it reads.
    fn chunks_of(
        &self,
        grid: &ChunkedRegion,
        input: &PipelineInput,
    ) -> impl Iterator<Item = impl Iterator<Item = u64>> {
        (0..grid.chunks.len()).map(|axis| {
            let own = input.axes.iter().find(|own| own.along == Some(axis));
            let count = move |step| own.map_or(1, |own| length(&own.chunks_in(own.shifted(&step))));
            let boxes = boxes_along(grid, axis, self.fold.as_ref());
            boxes.map(move |steps| total(steps.map(count)))
        })
    }
}

/// The steps of each box along an `axis` of `grid`. They are never listed: 45 years have 394,488 hours.
fn boxes_along(
    grid: &ChunkedRegion,
    axis: usize,
    fold: Option<&Fold>,
) -> impl Iterator<Item = impl Iterator<Item = Range<u64>>> {
    let (origin, boxes) = (grid.region.0[axis].start, &grid.chunks[axis]);
    let fold = fold.filter(|_| axis == 0);
    (0..boxes.count()).map(move |number| {
        let Range { start, end } = boxes.range(number);
        let indices = origin + start..origin + end;
        let folded = fold.map(|fold| fold.steps_of(&indices));
        folded.into_iter().flatten().chain(fold.is_none().then_some(indices))
    })
}

/// For each of `inputs`, the `slices` with boxes of that input's own chunks as their input chunks.
/// Along an axis that it lacks, an input is repeated in the shortest chunks that any input has there, or
/// if none has the axis, in single elements.
///
/// A batch has as many boxes as would fit if all were the largest. So all are made about that large,
/// or a batch would be one map, and send each tile a few values.
pub(crate) fn joined(slices: &[AxisSlice], inputs: &[PipelineInput]) -> Vec<Vec<AxisSlice>> {
    let chunks = |input: &PipelineInput| -> Vec<Vec<u64>> {
        let along = |(axis, slice): (usize, &AxisSlice)| {
            let is_along = |own: &&InputAxis| own.along == Some(axis);
            let others = inputs.iter().flat_map(|other| &other.axes).filter(is_along);
            let shortest = || others.min_by_key(|own| own.longest_chunk());
            let Some(own) = input.axes.iter().find(is_along).or_else(shortest) else {
                return vec![1; length(&slice.footprint) as usize];
            };
            let wanted = own.shifted(&slice.footprint);
            let clipped = |chunk| {
                let stored = own.stored(&(chunk..chunk + 1));
                stored.end.min(wanted.end) - stored.start.max(wanted.start)
            };
            own.chunks_in(wanted.clone()).map(clipped).collect()
        };
        slices.iter().enumerate().map(along).collect()
    };
    let grids: Vec<_> = inputs.iter().map(chunks).collect();
    let largest = |grid: &[Vec<u64>]| {
        product(grid.iter().map(|lengths| lengths.iter().copied().max().unwrap_or(1)))
    };
    let box_elements =
        grids.iter().map(|grid| largest(grid)).fold(MIN_JOINED_BOX_ELEMENTS, u64::max);
    let boxes = |grid: &Vec<Vec<u64>>| {
        let mut room = (box_elements / largest(grid)) as usize;
        let along = |(slice, lengths): (&AxisSlice, &Vec<u64>)| {
            let together = room.min(lengths.len());
            room /= together;
            let inputs =
                AxisChunks::from_lengths(lengths.chunks(together).map(|some| some.iter().sum()));
            AxisSlice {
                inputs,
                input_origin: slice.footprint.start,
                first_input: 0,
                ..slice.clone()
            }
        };
        slices.iter().zip(grid).map(along).collect()
    };
    grids.iter().map(boxes).collect()
}
