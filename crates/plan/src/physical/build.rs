//! Makes a [`Stage`] of a lowered one: gives it a reader, axes and outputs.

use std::collections::BTreeMap;

use gridshift_grid::{AxisChunks, InvalidRequest, Labels, Region, index::product};
use gridshift_reduce::{Expr, OutputArray};

use super::{
    asked_grid, boxes, groupings::Groupings, output::Output, push_down, stage::Stage,
    stripes::Stripes,
};
use crate::{
    bound::{
        graph::{Axis, AxisLabels, AxisRole, Graph, NodeId, NodeKind, Role},
        write::{BoundResult, ResultArray, Written},
    },
    logical::operator::Write,
    lower::{LoweredStage, Target},
    options::{ChunkSize, Codec},
    pipeline::{Pipeline, Reader},
    sub_shuffle::TimeGrouping,
};

/// Builds the stages of one plan, in order.
pub(super) struct StageBuilder<'a> {
    pub graph: &'a Graph<'a>,
    pub write: &'a Write,
    written: &'a [Written],
    /// Whether the result may have a Zarr group for each period: it is made only of rechunks that
    /// lie in the root, and whose times are a source's. Only those labels are cut for each group.
    pub may_split: bool,
    pub stages: Vec<Stage>,
    /// The stage and the output that store each intermediate node.
    pub intermediates: BTreeMap<NodeId, (usize, usize)>,
    /// Whether the stage that is being built is sorted into sections, which no input chunk may span.
    pub has_sections: bool,
}

impl<'a> StageBuilder<'a> {
    pub fn new(
        graph: &'a Graph,
        write: &'a Write,
        result: &'a BoundResult,
        lowered: &[LoweredStage],
    ) -> Self {
        let written = &result.arrays[..];
        let mut writers = lowered
            .iter()
            .filter(|stage| stage.targets.iter().any(|target| target.written.is_some()));
        let has_source_times = |stage: &LoweredStage| {
            stage.outer.is_none_or(|at| matches!(stage.axes[at].labels, AxisLabels::Source(_)))
        };
        let mut axes = written.iter().flat_map(|array| &graph.nodes[array.node].axes);
        let is_box = axes.all(|axis| !matches!(axis.labels, AxisLabels::Taken(_)));
        let may_split = writers
            .all(|stage| stage.roles.iter().all(Role::is_kept) && has_source_times(stage))
            && is_box
            && written
                .iter()
                .all(|array| array.array.group.is_empty() && array.chunks == written[0].chunks);
        Self {
            graph,
            write,
            written,
            may_split,
            stages: Vec::new(),
            intermediates: BTreeMap::new(),
            has_sections: false,
        }
    }

    /// Adds the stage of `lowered`. Returns the stages that must follow it to complete its results.
    pub fn add(&mut self, lowered: &LoweredStage) -> Result<Vec<LoweredStage>, InvalidRequest> {
        let (stage, copies) = self.build(lowered)?;
        let (mut rest, mut regridded) = (lowered.clone(), Vec::new());
        for (target, output) in rest.targets.iter_mut().zip(&stage.outputs) {
            let Some(index) = target.written.filter(|_| !asked_grid::is_met(&stage, output)) else {
                continue;
            };
            let Written { array, chunks, .. } = &self.written[index];
            if lowered.inputs[0].operand.node == target.node {
                let problem = "cannot have these chunks and shards";
                return Err(InvalidRequest::variable(&array.name, problem, "change its encoding"));
            }
            regridded.push(LoweredStage::copy(self.graph, *target, (**chunks).clone()));
            target.written = None;
        }
        if !regridded.is_empty() {
            regridded.extend(self.add(&rest)?);
            return Ok(regridded);
        }
        self.stages.push(stage);
        Ok(copies)
    }

    /// The stage of `lowered`, and the stages that copy those of its results which fit no regular grid.
    fn build(
        &mut self,
        lowered: &LoweredStage,
    ) -> Result<(Stage, Vec<LoweredStage>), InvalidRequest> {
        self.has_sections =
            lowered.keys().is_some_and(|(_, id)| self.graph.keyed[id].sections.len() > 1);
        let (lowered, grid, reader) = self.reader(lowered)?;
        let lowered = &lowered;
        let mut pipeline = Pipeline { reader, program: lowered.program.clone() };
        let selection = Region(lowered.axes.iter().map(|axis| axis.range.clone()).collect());
        let selected = pipeline.source_region(&selection);
        pipeline.inputs_mut().iter_mut().for_each(|input| input.keep_only(&selected));
        let groupings = Groupings::new(self.graph, lowered);
        let mut order: Vec<_> = (0..lowered.axes.len()).collect();
        order.sort_by_key(|axis| lowered.outer != Some(*axis));
        let requests = self.requests(lowered, &pipeline, &grid);
        let axes = self.cut(lowered, &pipeline, &requests, &grid, &order)?;

        let variable =
            lowered.targets.iter().find_map(|target| Some(&self.written[target.written?].variable));
        let ascends = |axis: &Axis| self.graph.labels(axis).is_some_and(Labels::ascend);
        let mut stage = Stage {
            name: variable.cloned().unwrap_or_else(|| format!("stage {}", self.stages.len())),
            dims: lowered.axes.iter().map(|axis| axis.dim.clone()).collect(),
            output_dims: groupings.output_dims(),
            selection,
            parts: Stripes::new(self.graph.dataset, &pipeline).variables(),
            pipeline,
            roles: requests
                .iter()
                .map(|request| request.groups.as_ref().map_or(request.role, |_| AxisRole::Grouped))
                .collect(),
            outputs: Vec::new(),
            ascending: lowered.axes.iter().map(ascends).collect(),
            by: groupings.descriptions(),
            times: requests[order[0]].times.cloned(),
            axes,
            order,
        };
        stage.check_size()?;
        let copies = self.add_outputs(&mut stage, lowered);
        Ok((stage, copies))
    }

    /// The results that `stage` writes.
    pub fn results<'b>(&'b self, stage: &'b LoweredStage) -> impl Iterator<Item = &'b ResultArray> {
        stage.targets.iter().filter_map(|target| Some(&self.written[target.written?].array))
    }

    /// The codec of an `array`, which may be a `result`. A tile makes so many `cells` of its `elements`.
    ///
    /// Shuffled LZ4 is far faster than zstd. It is also smaller, for elements of 2 or 4 bytes (journal 1543),
    /// and nobody sees intermediate files (journal 166). For a result of nearly its input's size, zstd would
    /// take longer than all the rest of the job (journal 1506).
    fn codec(
        &self,
        array: OutputArray,
        [cells, elements]: [u64; 2],
        result: Option<&ResultArray>,
    ) -> Codec {
        /// Blosc takes at most 2 GiB, and a cell has up to 8 bytes.
        const MAX_BLOSC_CELLS: u64 = 1 << 27;
        const MIN_BULKY_CELLS: u64 = 1 << 15;
        const MAX_BULKY_ELEMENTS_PER_CELL: u64 = 16;
        let is_bulky = cells >= MIN_BULKY_CELLS.max(elements / MAX_BULKY_ELEMENTS_PER_CELL);
        let suits_blosc = is_bulky
            || result.is_none_or(|result| {
                matches!(result.encoding.dtype.unwrap_or(array.dtype).bytes(), 2 | 4)
            });
        let asked = result.and_then(|result| result.encoding.codec.or(self.write.codec));
        let fits = cells.saturating_mul(array.layers) <= MAX_BLOSC_CELLS;
        asked.or((suits_blosc && fits).then_some(Codec::SHUFFLED_LZ4)).unwrap_or_default()
    }

    /// The reader of `stage`, with the stage that is left to shuffle, and the grid of its input chunks.
    fn reader(
        &mut self,
        stage: &LoweredStage,
    ) -> Result<(LoweredStage, Vec<AxisChunks>, Reader), InvalidRequest> {
        if let Some(node) = stage.reduced_at_readers {
            let (grid, reader) = match &self.graph.nodes[node].kind {
                NodeKind::Weighted(weighted) => self.weighted_reader(stage, weighted)?,
                _ => self.contracted_reader(stage, node)?,
            };
            return Ok((stage.clone(), grid, reader));
        }
        let (mut inputs, mut grids): (Vec<_>, Vec<_>) = stage
            .inputs
            .iter()
            .map(|input| self.input(&stage.axes, input))
            .collect::<Result<_, _>>()?;
        let map = stage.map.clone().unwrap_or_else(|| vec![Expr::input(0)]);
        let encodings: Vec<_> = inputs.iter().map(|input| input.encoding.clone()).collect();
        // A fold keeps its extremes as `float64`.
        let mapped = Expr::common_result(&map, &encodings)?;
        let may_fold = push_down::may_fold(stage) && !mapped.decoded.is_wide_integer();
        if stage.map.is_some() || may_fold {
            let (mut grid, joins) = boxes::of_stage(stage, &mut inputs)?;
            if joins {
                return Ok((stage.clone(), grid, Reader::Joined { inputs, map }));
            }
            if may_fold
                && let Some((folded, fold, periods)) =
                    push_down::fold(self.graph, stage, &inputs, &mapped, &grid)
            {
                grid[0] = periods;
                return Ok((folded, grid, Reader::Mapped { inputs, map, fold: Some(fold) }));
            }
            if stage.map.is_some() {
                return Ok((stage.clone(), grid, Reader::Mapped { inputs, map, fold: None }));
            }
        }
        Ok((stage.clone(), grids.remove(0), Reader::Stored(inputs.remove(0))))
    }

    /// Gives `stage` its outputs. A result that [`needs_copy`] becomes an intermediate output, and the
    /// stage that copies it into the result is returned.
    fn add_outputs(&mut self, stage: &mut Stage, lowered: &LoweredStage) -> Vec<LoweredStage> {
        let (mut copies, time) = (Vec::new(), stage.outer_axis());
        for (target, (array, grouping)) in lowered.targets.iter().zip(stage.pipeline.outputs()) {
            let Target { node, mut written } = *target;
            let own_axis = |at: usize| self.graph.nodes[node].axis(&stage.output_dims[at]);
            let has_axis = |&at: &usize| {
                let has_groups = lowered.keys().is_some()
                    || lowered.groupings.get(grouping).is_some_and(|own| own.periods.is_some());
                let is_grouped = has_groups && (at == time || stage.roles[at] == AxisRole::Grouped);
                is_grouped
                    || lowered.roles[at].intervals().is_some()
                    || lowered.roles[at].is_kept() && own_axis(at).is_some()
            };
            let axes: Vec<_> = (0..stage.dims.len()).filter(has_axis).collect();
            let origin =
                |at| own_axis(at).filter(|_| axes.contains(&at)).map_or(0, |axis| axis.range.start);
            let tiles: Vec<_> = stage.axes.iter().map(|axis| axis.tile_cells(grouping)).collect();
            if written.is_some() && stage.axes[time].groupings.get(grouping).is_some_and(needs_copy)
            {
                let mut chunks = (*lowered.chunks).clone();
                let labels = own_axis(time).expect("its tiles have periods").labels.clone();
                chunks.insert(
                    stage.dims[time].clone(),
                    (ChunkSize::Length(tiles[time].longest()), labels),
                );
                copies.push(LoweredStage::copy(self.graph, *target, chunks));
                written = None;
            }
            if written.is_none() {
                self.intermediates.insert(node, (self.stages.len(), stage.outputs.len()));
            }
            let (origin, parts) =
                ((0..stage.dims.len()).map(origin).collect(), stage.parts(grouping));
            let result = written.map(|index| self.written[index].array.clone());
            let of_node = &self.graph.nodes[node].axes;
            let layer_axes = of_node[..of_node.len() - axes.len()].iter();
            let layer_axes = layer_axes.map(|axis| (axis.dim.clone(), axis.len())).collect();
            let cells = product(tiles.iter().map(AxisChunks::longest));
            let elements = product(stage.axes.iter().map(|axis| axis.tiling.tiles.longest()));
            let codec = self.codec(array, [cells, elements], result.as_ref());
            stage.outputs.push(Output { result, layer_axes, axes, parts, origin, tiles, codec });
        }
        copies
    }
}

/// Whether a result with this `grouping` fits no regular chunk grid, because its tiles have unequal
/// numbers of periods, as years have of days.
pub(super) fn needs_copy(grouping: &TimeGrouping) -> bool {
    grouping.in_tiles.step().is_none()
}
