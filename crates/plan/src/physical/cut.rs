//! Cuts a lowered stage's axes into tiles, slices and shards.

use gridshift_grid::{
    AxisChunks, Frequency, InvalidRequest, Period, Region,
    index::{length, product, total},
};

use super::{
    axis::AxisPlan,
    boxes,
    build::{StageBuilder, needs_copy},
    commits::{self, StageBytes},
    groupings::Groupings,
    push_down, sharding, source_shards,
    stage::in_source_order,
    stripes::Stripes,
    tile_size::{self, TileRules},
    tiling::{self, AxisRequest, Groups, PeriodLayout, Tiling},
};
use crate::{
    bound::{
        graph::{Axis, AxisLabels, AxisRole, NodeKind},
        write::ResultArray,
    },
    lower::{LoweredStage, mean_seconds},
    options::{ChunkSize, Codec, Layout, ZarrFormat},
    pipeline::{InputAxis, Origin, Pipeline, PipelineInput, Reader},
    sub_shuffle::AxisParts,
};

/// The factor by which reading may grow, over all axes, when input chunks are read twice to make
/// sub-shuffles smaller (journal 002).
const MAX_READ_AMPLIFICATION: f64 = 1.05;

/// The most sub-shuffles in a stage that writes or reads an intermediate output. Each of a later
/// stage may have to look at all of an earlier one, so their numbers multiply (journal 093).
const MAX_LINKED_SUB_SHUFFLES: u64 = 64;
/// A stage with an intermediate input or output has more sub-shuffles than this only as far as each
/// gets [`MIN_LINKED_BYTES`]. Smaller
/// ones spend longer on their checks and their commit than on their work (journal 160).
const FEW_LINKED_SUB_SHUFFLES: u64 = 24;
const MIN_LINKED_BYTES: u64 = 1 << 30;

/// A function's tiles are this many times smaller than others, since each child holds one whole.
const FUNCTION_TILE_DIVISOR: u64 = 4;

/// The length of a tile along a further axis of a rolling window, in windows.
const ACROSS_WINDOWS_PER_TILE: u64 = 10;
/// What an owner holds for each element of a tile of series: the element as it came, as gathered,
/// as decoded, and as a result before and after its compression, with some to spare.
const SERIES_ELEMENT_BYTES: u64 = 64;

impl StageBuilder<'_> {
    /// What is asked of each axis of `lowered`.
    pub(super) fn requests<'b>(
        &'b self,
        lowered: &'b LoweredStage,
        pipeline: &Pipeline,
        grid: &[AxisChunks],
    ) -> Vec<AxisRequest<'b>> {
        let is_intermediate = lowered.targets.iter().all(|target| target.written.is_none());
        let groupings = Groupings::new(self.graph, lowered);
        let by = groupings.longest();
        let (seconds, day) =
            (mean_seconds(self.graph, by), Frequency::from(Period::Day).mean_seconds());
        let request = |(at, axis): (usize, &'b Axis)| {
            let is_time = lowered.outer == Some(at);
            let groups = groupings.groups_of(at);
            let role = match groups {
                Some(_) => AxisRole::Grouped,
                None if lowered.roles[at].is_kept() => AxisRole::Kept,
                None => AxisRole::Collapsed,
            };
            let halo_in = |halos: &[(usize, gridshift_reduce::Window)]| {
                Some(halos.iter().find(|own| own.0 == at)?.1)
            };
            let halo = halo_in(lowered.series.as_slice()).or(halo_in(&lowered.across));
            let has_periods = matches!(groups, Some(Groups::Periods(..)));
            let (mut size, mut groups_per_tile) = (None, None);
            let read = grid[at].window(&grid[at].chunks_in(axis.range.clone()));
            let asked = lowered.chunks.get(&axis.dim);
            let is_auto = matches!(asked, Some((ChunkSize::Auto, _)));
            match asked.filter(|_| !is_auto) {
                // The length counts the groups of a result, and not the elements that are read.
                Some((ChunkSize::Length(len), counted)) if *counted != axis.labels => {
                    let resampling = |labels: &AxisLabels| {
                        let &AxisLabels::Periods(id) = labels else { return None };
                        Some(self.graph.periods[id].resampling)
                    };
                    let is_by = by.is_some_and(|by| resampling(&by.labels) == resampling(counted));
                    let blocks = lowered.roles[at].intervals();
                    let is_of_blocks = blocks.is_some_and(|blocks| blocks.labels == *counted);
                    groups_per_tile =
                        (is_by && lowered.outer == Some(at) || is_of_blocks).then_some(*len);
                }
                // The periods are those of dates that an earlier step has grouped by a key.
                Some((ChunkSize::Period(_), counted))
                    if *counted != axis.labels && self.graph.times(axis).is_none() => {}
                Some((asked, _)) => size = Some(*asked),
                None if let Some(halo) = halo_in(&lowered.across) => {
                    size = Some(ChunkSize::Length(ACROSS_WINDOWS_PER_TILE * halo.elements()));
                }
                None if !has_periods || halo.is_some() => {}
                // An earlier stage wrote whole series, and a tile for each period of each would be
                // tiny (journal 167).
                None if pipeline.is_dependent() && read.count() == 1 => size = Some(ChunkSize::All),
                None if is_intermediate => {
                    size = Some(ChunkSize::Period(push_down::intermediate_period(seconds)));
                }
                // Its sub-shuffles hold several days anyway, and a file for each would cost most.
                None if pipeline.is_dependent() && seconds <= day => {
                    size = Some(ChunkSize::Period(Period::Month));
                }
                None if seconds < day => size = Some(ChunkSize::Period(Period::Day)),
                None => {}
            }
            let is_source =
                matches!(self.graph.nodes[lowered.inputs[0].stored].kind, NodeKind::Scan { .. });
            AxisRequest {
                dim: &axis.dim,
                selection: axis.range.clone(),
                role,
                groups,
                size,
                is_asked: asked.is_some() && !is_auto,
                is_auto,
                groups_per_tile,
                is_for_updates: self.graph.is_for_updates,
                halo,
                times: self.graph.times(axis).filter(|_| is_time),
                has_dates: self.graph.times(axis).is_some(),
                stored_length: match &pipeline.reader {
                    Reader::Stored(_) if is_source => grid[at].longest(),
                    Reader::Joined { inputs, .. } => {
                        let mut axes = inputs.iter().flat_map(|input| &input.axes);
                        axes.find(|own| own.along == Some(at)).map_or(1, InputAxis::longest_chunk)
                    }
                    _ => read.longest(),
                },
            }
        };
        lowered.axes.iter().enumerate().map(request).map(AxisRequest::in_blocks).collect()
    }

    /// What decides the tiles of `lowered`, whose input chunks are those of `grid`.
    fn tile_rules(
        &self,
        lowered: &LoweredStage,
        pipeline: &Pipeline,
        grid: &[AxisChunks],
    ) -> TileRules {
        let is_intermediate = lowered.targets.iter().all(|target| target.written.is_none());
        let mut reductions = lowered.program.branches.iter().flat_map(|branch| &branch.reductions);
        let (reduces, has_tile_ops) =
            (!lowered.program.branches.is_empty(), !lowered.program.tile_ops.is_empty());
        // The owner then holds several copies of each element of a tile.
        let holds_copies =
            matches!(pipeline.reader, Reader::Joined { .. }) || has_tile_ops && !reduces;
        let has_window = lowered.program.branches.iter().any(|branch| branch.window.is_some());
        let function = lowered.program.function.as_ref();
        let exact = function.filter(|function| function.needs_exact_blocks);
        let loads_tiles = holds_copies || has_window || function.is_some();
        let computes = reduces || has_tile_ops || function.is_some() || pipeline.fold().is_some();
        let is_gathered = |input: &PipelineInput| {
            input.view.is_some() || matches!(input.origin, Origin::Concat(_))
        };
        // Like a selection with gaps, sparse weights and contractions give input chunks that the source does not have.
        let has_gaps = pipeline.inputs().iter().any(is_gathered) || pipeline.replaces_axes();
        let stripes = Stripes::new(self.graph.dataset, pipeline);
        let read = grid.iter().zip(&lowered.axes).enumerate().map(|(at, (chunks, axis))| {
            let stored = chunks.stored_range(&chunks.chunks_in(axis.range.clone()));
            AxisParts::clip(stripes.along(at), stored, &axis.range)
        });
        let read = pipeline.map_region(&Region(read.collect()));
        let read_elements = if pipeline.contraction().is_some() {
            total(pipeline.inputs().iter().map(|input| input.region(&read).elements()))
        } else {
            product(read.0.iter().map(length))
        };
        TileRules {
            computes,
            read_bytes: product([read_elements, pipeline.element_bytes()]),
            calls_function: function.is_some(),
            is_intermediate,
            copies_chunks: !computes && !has_gaps && lowered.map.is_none(),
            has_small_steps: !computes
                && (has_gaps || pipeline.is_dependent() && lowered.map.is_some()),
            loads_tiles,
            streams_files: !reduces
                && !loads_tiles
                && self.results(lowered).all(|ResultArray { encoding, .. }| {
                    !encoding.recodes()
                        && encoding.codec.or(self.write.codec).is_none_or(Codec::can_stream)
                }),
            may_coalesce: exact.is_none(),
            keeps_values: loads_tiles
                || reductions.any(|reduction| reduction.spec().is_order_statistic()),
            calls_function_on_series: function.is_some_and(|function| {
                let has_core = || function.axes.iter().any(|axis| axis.is_core);
                lowered.outer.map_or_else(has_core, |time| function.axes[time].is_core)
            }),
            function_block_elements: function
                .and_then(|own| Some(own.code.block_elements? / own.shuffled_arrays() as u64))
                .unwrap_or(0),
            layout: PeriodLayout {
                is_rectilinear: self.write.layout == Layout::Rectilinear,
                may_split: self.may_split && !is_intermediate,
            },
            element_bytes: if matches!(pipeline.reader, Reader::Joined { .. }) {
                boxes::JOINED_ELEMENT_BYTES
            } else if holds_copies {
                SERIES_ELEMENT_BYTES
            } else if has_window {
                // The owner holds the blocks, the gathered tile, and two copies of a group's windows.
                4 * pipeline.element_bytes()
            } else if let Some(function) = function {
                // A child holds a tile's results too, which are the larger part after upsampling.
                let axes = lowered.axes.iter().zip(&lowered.roles);
                let cell =
                    product(axes.filter(|(_, role)| !role.is_kept()).map(|(axis, _)| axis.len()));
                let results =
                    total(function.arrays().map(|array| array.cell_bytes())) / cell.max(1);
                FUNCTION_TILE_DIVISOR * pipeline.element_bytes().max(results / 2)
            } else {
                pipeline.element_bytes()
            },
        }
    }

    /// Cuts each axis into tiles, slices and shards.
    pub(super) fn cut(
        &self,
        lowered: &LoweredStage,
        pipeline: &Pipeline,
        requests: &[AxisRequest],
        grid: &[AxisChunks],
        order: &[usize],
    ) -> Result<Vec<AxisPlan>, InvalidRequest> {
        let is_intermediate = lowered.targets.iter().all(|target| target.written.is_none());
        let groupings = |tiling: &Tiling| Groupings::new(self.graph, lowered).on_tiles(tiling);
        let groups_in_tile = |tiling: &Tiling| {
            let keyed = tiling.sections.first().map(|section| section.keys.lengths.len() as u64);
            let folded = pipeline.fold().map(|_| tiling.tiles.longest());
            let own = tiling.groups.as_ref().map(|groups| groups.per_tile).or(folded);
            let mut reductions = lowered.program.branches.iter().flat_map(|own| &own.reductions);
            let numbered = reductions.find_map(gridshift_reduce::Reduction::groups);
            let own = keyed.or(numbered).or(own.filter(|_| is_intermediate));
            groupings(tiling)
                .iter()
                .skip(lowered.series.is_some().into())
                .map(|grouping| grouping.in_tiles.longest())
                .max()
                .or(own)
        };
        let rules = self.tile_rules(lowered, pipeline, grid);
        let tilings = tile_size::tile(requests, &rules, order[0], groups_in_tile)?;
        if let Some(function) = lowered.program.function.as_ref().filter(|_| !rules.may_coalesce) {
            tiling::check_periods_are_tiles(requests, &tilings, &function.code.name)?;
        }

        // Intermediate files are small, so a sub-shuffle for each would cost more than its work.
        let reads_source =
            pipeline.leaves().iter().any(|input| matches!(input.origin, Origin::Source { .. }));
        let time_groupings = groupings(&tilings[order[0]]);
        let is_read_later = lowered.targets.iter().any(|target| target.written.is_none())
            || pipeline
                .outputs()
                .iter()
                .any(|(_, number)| time_groupings.get(*number).is_some_and(needs_copy));
        let is_linked = pipeline.is_dependent() || is_read_later;
        let bytes = product(lowered.axes.iter().map(Axis::len).chain([pipeline.element_bytes()]));
        let linked =
            (bytes / MIN_LINKED_BYTES).clamp(FEW_LINKED_SUB_SHUFFLES, MAX_LINKED_SUB_SHUFFLES);
        let mut slices_left = if is_linked { linked } else { u64::MAX };
        let yearly_length =
            requests[order[0]].whole_years(MAX_LINKED_SUB_SHUFFLES).filter(|_| is_linked);
        let mut amplification_left = MAX_READ_AMPLIFICATION;
        // Each box of a contraction would be a sub-shuffle, with one reader.
        let may_cut_space =
            reads_source && yearly_length.is_none() && pipeline.contraction().is_none();
        let cut = |&at: &usize| {
            let may_cut = lowered.outer == Some(at) || may_cut_space;
            let max_slices = if may_cut { slices_left.max(1) } else { 1 };
            let min_length = yearly_length.filter(|_| at == order[0]);
            let axis = AxisPlan::cut(
                lowered.axes[at].range.clone(),
                grid[at].clone(),
                tilings[at].clone(),
                requests[at].halo.unwrap_or_default(),
                amplification_left - 1.0,
                min_length.unwrap_or(lowered.axes[at].len().div_ceil(max_slices)),
            );
            amplification_left /= axis.read_amplification();
            slices_left /= axis.slices();
            axis
        };
        let mut axes = in_source_order(order.iter().map(cut).collect(), order);
        axes[order[0]].groupings = time_groupings;
        let (time, arrays) = (order[0], pipeline.outputs());
        let written = arrays.iter().map(|(array, grouping)| {
            let lengths = axes.iter().map(|axis| axis.result_chunks(*grouping).extent());
            product(lengths.chain([array.cell_bytes()]))
        });
        let (read, written) = (rules.read_bytes, total(written));
        let bytes = StageBytes { read, written, is_reduced: rules.computes };
        // The chunks of an encoding ask for no commit and no file each, as those of a rechunk do.
        let is_encoded = self.results(lowered).any(|result| result.encoding.chunks.is_some());
        let mut requests = self.requests(lowered, pipeline, grid);
        requests.iter_mut().filter(|_| is_encoded).for_each(|request| request.is_asked = false);
        let requests = &requests[..];
        let shard = if self.write.zarr_format == Some(ZarrFormat::V2) && !is_intermediate {
            Some(vec![1; axes.len()])
        } else {
            let dims = Groupings::new(self.graph, lowered).output_dims();
            self.results(lowered).find_map(|result| result.asked_shard(&dims))
        };
        for (axis, &chunks) in axes.iter_mut().zip(shard.iter().flatten()) {
            axis.align_slices(chunks);
        }
        // A large map of an earlier result, such as anomalies, is committed like any other map.
        let is_large_map = !rules.computes && read >= commits::MIN_COMMIT_READ_BYTES;
        if !is_linked || is_large_map && !is_read_later && !self.graph.is_for_updates {
            commits::merge_slices(&mut axes, time, &requests[time], &bytes);
        }
        source_shards::merge_slices(&mut axes, time, self.graph.dataset, pipeline);
        let stripes = Stripes::new(self.graph.dataset, pipeline);
        axes.iter_mut().enumerate().for_each(|(at, axis)| axis.parts = stripes.along(at));
        if may_cut_space {
            stripes.cut(&mut axes, (time, &requests[time]), slices_left, shard.as_deref());
        }
        // A later stage reads whole files, and a function needs many owners.
        let by_bytes = (!is_read_later && !rules.calls_function).then_some(requests);
        match shard {
            Some(chunks) => sharding::set_shards(&mut axes, &chunks, &rules),
            None => sharding::choose_shards(&mut axes, time, &arrays, &rules, by_bytes),
        }
        Ok(axes)
    }
}
