//! A stage: one shuffle, with the pipeline around it.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use gridshift_failure::{Flag, message};
use gridshift_grid::{
    AxisChunks, InvalidRequest, Region, Times,
    index::{length, product, ravel, total, unravel},
};
use serde::{Deserialize, Serialize};

use super::{
    axis::AxisPlan,
    output::{Output, OutputPart},
    stripes::VariableParts,
};
use crate::{
    bound::graph::{AxisRole, MAX_TOTAL_BYTES},
    pipeline::{InputAxis, Origin, Pipeline, PipelineInput, Reader},
    sub_shuffle::{AxisSlice, round_outwards},
};

/// One shuffle of a plan, cut into sub-shuffles: what it reads, what it makes of each tile, and what
/// it writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    /// What messages call the stage: the variable that it writes, or its number if it writes no result.
    pub name: String,
    /// The dimensions of the elements that the stage shuffles.
    pub dims: Vec<String>,
    /// The name that each dimension has in an output, which is a key's if the stage groups by keys.
    pub output_dims: Vec<String>,
    /// The selected elements.
    pub selection: Region,
    /// What the stage computes.
    pub pipeline: Pipeline,
    /// Whether each axis is kept, grouped or reduced away, in its longest grouping.
    pub roles: Vec<AxisRole>,
    /// The arrays that the stage writes, in the order of the pipeline's outputs.
    pub outputs: Vec<Output>,
    /// Whether the labels of each axis are numbers that rise.
    pub ascending: Vec<bool>,
    /// The period or the keys of each of the stage's groupings that has any.
    pub(super) by: Vec<Option<String>>,
    pub(super) axes: Vec<AxisPlan>,
    /// The variables whose chunks are read in parts.
    pub(super) parts: BTreeMap<String, VariableParts>,
    /// The axes from slowest to fastest in the numbering of sub-shuffles: time first, and then
    /// the others in their own order.
    pub(super) order: Vec<usize>,
    /// The dates of the time axis, if it has any.
    pub(super) times: Option<Times>,
}

impl Stage {
    /// Each [leaf](Pipeline::leaves) of the stage's pipeline, with its stored elements that the stage reads.
    pub fn regions_read(&self) -> Vec<(&PipelineInput, Region)> {
        let selected = self.pipeline.source_region(&self.selection);
        let leaves = self.pipeline.leaves_in(&selected).into_iter();
        leaves.map(|leaf| (leaf.input, leaf.input.stored_region(leaf.reading(&selected)))).collect()
    }

    /// Like [`Self::regions_read`], but without the gaps of a selection: the ranges of indices along each axis.
    pub fn indices_read(&self) -> Vec<(&PipelineInput, Vec<Vec<std::ops::Range<u64>>>)> {
        let selected = self.pipeline.source_region(&self.selection);
        let leaves = self.pipeline.leaves_in(&selected).into_iter();
        let indices = leaves.map(|leaf| {
            let own = leaf.input.region(leaf.reading(&selected));
            let whole = || own.0.iter().map(|range| vec![range.clone()]).collect();
            (leaf.input, leaf.input.view.as_ref().map_or_else(whole, |view| view.ranges(&own)))
        });
        indices.collect()
    }

    /// The variables of the source that it reads.
    pub(super) fn variables(&self) -> impl Iterator<Item = &String> {
        self.pipeline.leaves().into_iter().filter_map(|input| match &input.origin {
            Origin::Source { variable } => Some(variable),
            Origin::Stage { .. } | Origin::Concat(_) => None,
        })
    }

    /// The length of a part along each stored axis of `input`, if its chunks are clipped.
    pub(super) fn part_lengths_of(&self, input: &PipelineInput) -> Option<&[Option<u64>]> {
        let Origin::Source { variable } = &input.origin else { return None };
        Some(&self.parts.get(variable).filter(|parts| parts.is_clipped && !input.is_held)?.lengths)
    }

    /// The length of a part along the own axis `number` of `input`, if that is clipped and has no gaps.
    fn part_length(&self, input: &PipelineInput, number: usize) -> Option<u64> {
        self.part_lengths_of(input)?[input.stored_axis(number)?]
    }

    /// The time axis, and the index of its first selected step that is later than a date in `seconds` since
    /// 1970. `None` if there is no such step.
    pub fn first_step_after(&self, seconds: f64) -> Option<(usize, u64)> {
        let (axis, times) = (self.outer_axis(), self.times.as_ref()?);
        let is_later = |&step: &u64| times.nanos_since_1970(step) as f64 / 1e9 > seconds + 0.5;
        Some((
            axis,
            self.selection.0[axis]
                .clone()
                .take_while(|&step| step < times.count())
                .find(is_later)?,
        ))
    }

    /// The length of a shard on each axis, in tiles.
    pub fn tiles_per_shard(&self) -> Vec<u64> {
        self.axes.iter().map(|axis| axis.tiles_per_shard).collect()
    }

    /// The input chunks of a later stage that reads `output`: its files, along each of its own axes.
    /// What lies before its first cell is one chunk, which is never read.
    pub(super) fn files_of(&self, output: usize) -> Vec<AxisChunks> {
        let Output { layer_axes, axes, origin, tiles, .. } = &self.outputs[output];
        let files = |&at: &usize| {
            let (tiles, step) = (&tiles[at], self.axes[at].tiles_per_shard);
            let lengths = (0..tiles.count()).step_by(step as usize).map(|first| {
                let stored = tiles.stored_range(&(first..(first + step).min(tiles.count())));
                stored.end.min(tiles.extent()) - stored.start
            });
            AxisChunks::from_lengths(
                Some(origin[at]).filter(|cells| *cells > 0).into_iter().chain(lengths),
            )
        };
        let of_layers = layer_axes.iter().map(|&(_, len)| AxisChunks::regular(len, len));
        of_layers.chain(axes.iter().map(files)).collect()
    }

    /// The parts of an output that has this `grouping`.
    pub(super) fn parts(&self, grouping: usize) -> Vec<OutputPart> {
        let chunks: Vec<_> = self.axes.iter().map(|axis| axis.result_chunks(grouping)).collect();
        let chunks_per_shard = |axis: &AxisPlan| axis.tiles_per_shard * axis.tiling.chunks_per_tile;
        let mut whole = OutputPart {
            period: String::new(),
            region: self.selection.clone(),
            shape: chunks.iter().map(AxisChunks::extent).collect(),
            chunks,
            chunks_per_shard: self.axes.iter().map(chunks_per_shard).collect(),
            is_coalesced: self.axes.iter().any(|axis| axis.tiling.chunks_per_tile > 1),
        };
        let (at, time) = (self.outer_axis(), &self.axes[self.outer_axis()]);
        let (true, Some(period), Some(times)) =
            (time.tiling.has_group_per_tile, time.tiling.period, &self.times)
        else {
            return vec![whole];
        };
        let part = |slice| {
            let indices = time.indices_of(slice);
            whole.period = times.period_label(period, indices.start);
            whole.shape[at] = length(&indices);
            whole.chunks[at] = AxisChunks::from_lengths([length(&indices)]);
            whole.region.0[at] = indices;
            whole.clone()
        };
        (0..time.slices()).map(part).collect()
    }

    /// The numbers in the stage from the first to the last sub-shuffle that writes `cells` of `output`,
    /// which are given along its own axes.
    pub(super) fn writers_of(&self, output: usize, cells: &Region) -> Range<u64> {
        let Output { axes, origin, tiles, .. } = &self.outputs[output];
        let cells = &cells.0[cells.0.len() - axes.len()..];
        let number = |pick: fn(&Range<u64>) -> u64| {
            ravel(self.order.iter().map(|&at| {
                let own = axes.iter().position(|axis| *axis == at);
                let tile = own.map_or(0, |own| tiles[at].chunk_at(pick(&cells[own]) - origin[at]));
                (self.axes[at].slice_of(tile), self.axes[at].slices())
            }))
        };
        number(|cells| cells.start)..number(|cells| cells.end - 1) + 1
    }

    /// What the resume hash covers of the stage: which input chunks are read, and how their
    /// elements form tiles, periods and sub-shuffles. It leaves out all that is not selected.
    pub(super) fn geometry(&self) -> impl Serialize {
        (&self.order, self.axes.iter().map(AxisPlan::geometry).collect::<Vec<_>>())
    }

    /// The slowest axis in the numbering of sub-shuffles: time, if the stage has it.
    pub(super) fn outer_axis(&self) -> usize {
        self.order[0]
    }

    /// The time axis, its dates, and the source's length on each axis. `None` if there are no dates.
    pub(crate) fn time_axis_and_lengths(&self) -> Option<(usize, &Times, Vec<u64>)> {
        let lengths = self.axes.iter().map(|axis| axis.inputs.extent()).collect();
        Some((self.outer_axis(), self.times.as_ref()?, lengths))
    }

    /// The number of elements that its tiles receive. One counts once for each footprint that it is in.
    pub(super) fn elements(&self) -> u64 {
        self.volume(AxisPlan::received)
    }

    pub(super) fn sub_shuffles(&self) -> u64 {
        self.volume(AxisPlan::slices)
    }

    /// How many stored chunks are read for `input`, and their decoded size.
    pub(super) fn read_of(&self, input: &PipelineInput) -> (u64, u64) {
        input.stored_read(&self.pipeline.source_region(&self.selection), self.chunks_read(input))
    }

    /// How many chunks of `input` are read, and how many elements they store.
    fn chunks_read(&self, input: &PipelineInput) -> (u64, u64) {
        if self.pipeline.stored_input().is_some() {
            return (self.volume(AxisPlan::inputs_read), self.volume(AxisPlan::length_read));
        }
        if let Some(view) = input.view.as_ref().filter(|_| input.is_held) {
            // This is exact if each sub-shuffle needs all of it.
            let stored = input.stored_region(&self.pipeline.source_region(&self.selection));
            let ((chunks, elements), repeats) =
                (view.stored_size(&stored), self.axes[self.outer_axis()].slices());
            return (product([chunks, repeats]), product([elements, repeats]));
        }
        let along = |(number, own): (usize, &InputAxis)| {
            let part_length = self.part_length(input, number);
            let Some(at) = own.along else {
                return (1, part_length.unwrap_or(own.longest_chunk()));
            };
            let source_axis = self.pipeline.source_axis(at);
            let Some(at) = source_axis.stage_axis() else {
                let chunks = own.chunks_in(own.shifted(&source_axis.indices(&(0..0))));
                return (length(&chunks), input.stored_length(number, &chunks));
            };
            let (axis, fold) = (&self.axes[at], self.pipeline.fold().filter(|_| at == 0));
            let read: Vec<_> = match (&self.pipeline.reader, fold) {
                (Reader::Joined { .. }, _) => {
                    (0..axis.slices()).map(|slice| axis.footprint_of(slice)).collect()
                }
                (_, Some(fold)) => {
                    axis.inputs_by_slice().flat_map(|periods| fold.steps_of(&periods)).collect()
                }
                _ => axis.inputs_by_slice().map(|own| source_axis.indices(&own)).collect(),
            };
            read.iter().map(|indices| own.shifted(indices)).fold((0, 0), |(count, len), indices| {
                let clipped = part_length.map(|part| length(&round_outwards(&indices, part)));
                let chunks = own.chunks_in(indices);
                let stored = input.stored_length(number, &chunks).min(clipped.unwrap_or(u64::MAX));
                (count + length(&chunks), total([len, stored]))
            })
        };
        // Each sub-shuffle reads a broadcast input anew.
        let is_broadcast = |at: &usize| {
            let mut along = input.axes.iter().filter_map(|own| own.along);
            along.all(|along| self.pipeline.source_axis(along).stage_axis() != Some(*at))
        };
        // A large factor of a contraction is read anew for each box.
        let selected = self.pipeline.source_region(&self.selection);
        let is_kept =
            self.pipeline.contraction().is_none() || input.size_if_kept(&selected).is_some();
        let readings = if is_kept { AxisPlan::slices } else { AxisPlan::inputs_read };
        let repeats =
            product((0..self.axes.len()).filter(is_broadcast).map(|at| readings(&self.axes[at])));
        let (counts, lengths): (Vec<_>, Vec<_>) =
            input.axes.iter().enumerate().map(along).chain([(repeats, repeats)]).unzip();
        (product(counts), product(lengths))
    }

    pub(super) fn input_chunks(&self) -> u64 {
        total(self.pipeline.inputs().iter().map(|input| self.read_of(input).0))
    }

    pub(super) fn bytes_read(&self) -> u64 {
        total(self.pipeline.inputs().iter().map(|input| self.read_of(input).1))
    }

    pub(super) fn result_bytes(&self) -> u64 {
        total(self.pipeline.outputs().into_iter().map(|(array, grouping)| {
            self.volume(|axis| axis.result_chunks(grouping).extent())
                .saturating_mul(array.cell_bytes())
        }))
    }

    /// The number of files of each output.
    pub(super) fn shards(&self) -> u64 {
        self.volume(|axis| axis.tiling.tiles.count().div_ceil(axis.tiles_per_shard))
    }

    /// The part of its outputs, the label and the slices of the sub-shuffle with this `number` in the
    /// stage.
    pub(super) fn sub_shuffle(&self, number: u64) -> (usize, String, Vec<AxisSlice>) {
        let point = unravel(number, self.order.iter().map(|axis| self.axes[*axis].slices()));
        let part = if self.outputs[0].parts.len() > 1 { point[0] as usize } else { 0 };
        let point = in_source_order(point, &self.order);
        let slices: Vec<_> =
            self.axes.iter().zip(point).map(|(axis, slice)| axis.slice(slice)).collect();
        (part, self.label(&slices), slices)
    }

    /// The number of the first sub-shuffle whose slice is, on every axis, the greatest by
    /// `measure`.
    pub(super) fn argmax<T: Ord>(&self, measure: fn(&AxisSlice) -> T) -> u64 {
        ravel(self.order.iter().map(|axis| &self.axes[*axis]).map(|axis| {
            let best = (0..axis.slices()).min_by_key(|slice| Reverse(measure(&axis.slice(*slice))));
            (best.unwrap_or(0), axis.slices())
        }))
    }

    /// A sub-shuffle's name, such as `2019 lat=0:150`: its dates, and its indices on each other
    /// axis that is cut.
    fn label(&self, slices: &[AxisSlice]) -> String {
        let words = self.order.iter().filter_map(|&at| {
            let Range { start, end } = slices[at].indices;
            let dates = if at == self.outer_axis() { self.dates(start, end - 1) } else { None };
            let indices = || format!("{}={start}:{end}", self.dims[at]);
            dates.or_else(|| (self.axes[at].slices() > 1).then(indices))
        });
        words.collect::<Vec<_>>().join(" ")
    }

    /// The dates from index `first` to `last`, such as `2019..2020`, or their keys. `None` if there
    /// are none, or if the time before `first` is the same one, so that dates would not tell two slices apart.
    pub(super) fn dates(&self, first: u64, last: u64) -> Option<String> {
        let axis = &self.axes[self.outer_axis()];
        if let sections @ [_, ..] = &axis.tiling.sections[..] {
            let tiles = axis
                .tiling
                .tiles
                .chunks_in(first - axis.selection.start..last + 1 - axis.selection.start);
            let labels: Vec<_> = tiles.map(|tile| sections[tile as usize].label.as_str()).collect();
            return Some(labels.join(" "));
        }
        let times = self.times.as_ref()?;
        if first > axis.selection.start && times.are_equal(first - 1, first) {
            return None;
        }
        let [first, last] = [first, last].map(|index| match axis.tiling.period {
            Some(period) => times.period_label(period, index),
            None => times.label(index),
        });
        Some(if first == last { first } else { format!("{first}..{last}") })
    }

    /// Refuses a stage that is too large. After this check, no count within a sub-shuffle can
    /// overflow.
    pub(super) fn check_size(&self) -> Result<(), InvalidRequest> {
        let limits = [
            (self.volume(AxisPlan::max_tiles), u32::MAX.into(), "tiles in one sub-shuffle"),
            (self.volume(AxisPlan::max_inputs), u32::MAX.into(), "input chunks in one sub-shuffle"),
            (self.volume(AxisPlan::length_read), MAX_TOTAL_BYTES, "bytes to read"),
            (self.bytes_read(), MAX_TOTAL_BYTES, "bytes to read"),
            (self.result_bytes(), MAX_TOTAL_BYTES, "bytes to write"),
        ];
        match limits.into_iter().find(|(count, max, _)| count > max) {
            Some((_, max, what)) => Err(InvalidRequest::variable(
                &self.name,
                format!("would have more than {max} {what}"),
                message!["select less, or change ", Flag::Chunks],
            )),
            None => Ok(()),
        }
    }

    /// The product of `measure` over the axes.
    fn volume(&self, measure: impl Fn(&AxisPlan) -> u64) -> u64 {
        product(self.axes.iter().map(measure))
    }
}

/// Rearranges `items`, which are in `order`, by source axis. Only the first is out of place.
pub(super) fn in_source_order<T>(mut items: Vec<T>, order: &[usize]) -> Vec<T> {
    items[..=order[0]].rotate_left(1);
    items
}
