//! Makes the reader of a stage that applies sparse weights (journal 1620).
//!
//! A box has whole *fields*: all of each axis that a matrix takes. If the chunks of such a box would not
//! fit a reader, as those of long series do not, a stage before it rechunks the map into fields.

use std::{collections::BTreeSet, rc::Rc};

use gridshift_grid::{
    AxisChunks, InvalidRequest,
    index::{length, product, total},
};
use gridshift_reduce::Expr;

use super::{boxes, build::StageBuilder};
use crate::{
    bound::graph::{Axis, NodeKind, Operand, Role, TileLengths, WeightedNode, check_count},
    lower::{LoweredInput, LoweredStage, Target},
    options::ChunkSize,
    pipeline::{InputAxis, PipelineInput, Reader},
    source_axes::SourceAxis,
    weighting::{MatrixAxes, Weighting},
};

/// The input that may always lie behind a box that joins several chunks. All is fetched at once.
const SMALL_BOX_INPUT_BYTES: u64 = 256 << 20;
/// The most input behind such a box. A week of ERA5's hours in 4 x 4 chunks, as files often have it, fits.
const MAX_BOX_INPUT_BYTES: u64 = 1 << 30;
/// Larger boxes than small ones must be this many. Fewer would leave readers idle, and are cheap to rechunk.
const MIN_LARGE_BOXES: u64 = 16;
/// The elements in a tile of fields, and in a box that is larger than its input, unless one field has more.
const WANTED_ELEMENTS: u64 = 1 << 22;

impl StageBuilder<'_> {
    /// The boxes and the reader of `stage`, which applies `weighted`. May add a stage before it.
    pub(super) fn weighted_reader(
        &mut self,
        stage: &LoweredStage,
        weighted: &WeightedNode,
    ) -> Result<(Vec<AxisChunks>, Reader), InvalidRequest> {
        let (graph, node) = (self.graph, weighted.input);
        let NodeKind::Map { exprs, .. } = &graph.nodes[node].kind else {
            unreachable!("weights are applied to a map")
        };
        let (axes, mut weighting) = self.weighting(stage, weighted);
        let (operands, arrays) = stage.inputs.split_at(stage.inputs.len() - weighting.arrays());
        let rechunk = LoweredStage {
            inputs: operands.to_vec(),
            map: Some(exprs.clone()),
            chunks: Rc::new(tiles_of_fields(&axes, &weighting.source_axes)),
            ..LoweredStage::copy(graph, Target { node, written: None }, TileLengths::new())
        };
        let roles = vec![Role::Kept; axes.len()];
        let mut fields = LoweredStage { axes, roles, ..rechunk.clone() };
        let (mut inputs, mut grid, fits) = self.read_fields(&fields, &weighting.source_axes)?;
        if !fits {
            self.add(&rechunk)?;
            let operand = Operand { node, dropped: BTreeSet::new() };
            let encoding = graph.nodes[node].encoding.clone();
            fields.inputs =
                vec![LoweredInput { operand, stored: node, encoding, parts: Vec::new() }];
            fields.map = None;
            (inputs, grid, _) = self.read_fields(&fields, &weighting.source_axes)?;
        }
        let boxes = stage_boxes(stage, &fields.axes, &weighting.source_axes, &grid)?;
        for array in arrays {
            let own = &graph.nodes[array.operand.node].axes;
            let (mut input, _) = self.input(own, array)?;
            input.axes[0].along = Some(weighting.source_axes.len());
            weighting.source_axes.push(SourceAxis::Whole(own[0].dim.clone(), own[0].range.clone()));
            inputs.push(input);
        }
        let map = fields.map.unwrap_or_else(|| vec![Expr::input(0)]);
        Ok((boxes, Reader::Weighted { inputs, map, weighting }))
    }

    /// The axes of the map in the order in which matrices need them, and a weighting that has only those
    /// source axes so far.
    fn weighting(&self, stage: &LoweredStage, weighted: &WeightedNode) -> (Vec<Axis>, Weighting) {
        let of_map = |dim: &String| {
            self.graph.nodes[weighted.input].axis(dim).expect("binding has checked the dimensions")
        };
        let (mut axes, mut source_axes, mut matrices) = (Vec::new(), Vec::new(), Vec::new());
        for (at, Axis { dim, .. }) in stage.axes.iter().enumerate() {
            let Some(number) = weighted.matrices.iter().position(|own| own.to.contains(dim)) else {
                axes.push(stage.axes[at].clone());
                source_axes.push(SourceAxis::Stage(at));
                continue;
            };
            let matrix = &weighted.matrices[number];
            if matrix.to[0] == *dim {
                let from = || matrix.from.iter().map(of_map);
                axes.extend(from().cloned());
                source_axes.extend(
                    from().map(|axis| SourceAxis::Whole(axis.dim.clone(), axis.range.clone())),
                );
                let (stage_axes, columns) =
                    (at..at + matrix.to.len(), product(from().map(Axis::len)));
                matrices.push((number, MatrixAxes { stage_axes, columns }));
            }
        }
        matrices.sort_by_key(|(number, _)| *number);
        let matrices = matrices.into_iter().map(|(_, matrix)| matrix).collect();
        let then = stage.map.clone().unwrap_or_else(|| vec![Expr::input(0)]);
        (axes, Weighting { matrices, reduction: weighted.reduction, then, source_axes })
    }

    /// The inputs of the map `fields`, the boxes in which it could be read by itself, and whether a reader
    /// can join those into whole fields.
    fn read_fields(
        &self,
        fields: &LoweredStage,
        source_axes: &[SourceAxis],
    ) -> Result<(Vec<PipelineInput>, Vec<AxisChunks>, bool), InvalidRequest> {
        let inputs = fields.inputs.iter().map(|input| Ok(self.input(&fields.axes, input)?.0));
        let mut inputs = inputs.collect::<Result<Vec<_>, InvalidRequest>>()?;
        let (grid, joins) = boxes::of_stage(fields, &mut inputs)?;
        let is_whole = |at: usize| matches!(source_axes[at], SourceAxis::Whole(..));
        let box_bytes = |input: &PipelineInput| {
            let along = |(number, own): (usize, &InputAxis)| {
                let Some(at) = own.along else { return own.longest_chunk() };
                let selected = &fields.axes[at].range;
                let stored =
                    |indices| input.stored_length(number, &own.chunks_in(own.shifted(&indices)));
                if is_whole(at) {
                    return stored(selected.clone());
                }
                let boxes = grid[at].chunks_in(selected.clone());
                boxes.map(|number| stored(grid[at].range(number))).max().unwrap_or(1)
            };
            let lengths = input.axes.iter().enumerate().map(along);
            product(lengths.chain([input.encoding.dtype.bytes() as u64]))
        };
        let count = |of_whole_axes: bool| {
            let axes = (0..grid.len()).filter(|&at| is_whole(at) == of_whole_axes);
            product(axes.map(|at| length(&grid[at].chunks_in(fields.axes[at].range.clone()))))
        };
        let bytes = total(inputs.iter().filter(|input| !input.is_held).map(box_bytes));
        let are_many = count(false) >= MIN_LARGE_BOXES;
        let max_bytes = if are_many { MAX_BOX_INPUT_BYTES } else { SMALL_BOX_INPUT_BYTES };
        let fits = !joins && (count(true) == 1 || bytes <= max_bytes);
        Ok((inputs, grid, fits))
    }
}

/// Tiles of a map with these `axes` that each hold some whole fields.
fn tiles_of_fields(axes: &[Axis], source_axes: &[SourceAxis]) -> TileLengths {
    let (whole, kept): (Vec<_>, Vec<_>) =
        axes.iter().zip(source_axes).partition(|(_, own)| matches!(own, SourceAxis::Whole(..)));
    let mut room = WANTED_ELEMENTS / product(whole.iter().map(|(axis, _)| axis.len()));
    let kept = kept.into_iter().rev().map(|(axis, _)| {
        let len = room.clamp(1, axis.len());
        room /= len;
        (axis, ChunkSize::Length(len))
    });
    let sizes = whole.into_iter().map(|(axis, _)| (axis, ChunkSize::All)).chain(kept);
    sizes.map(|(axis, size)| (axis.dim.clone(), (size, axis.labels.clone()))).collect()
}

/// The boxes of `stage`, whose map has these `axes` and is read in `grid`. Boxes that would be far larger
/// than their input, as on a finer grid, are cut through its chunks.
fn stage_boxes(
    stage: &LoweredStage,
    axes: &[Axis],
    source_axes: &[SourceAxis],
    grid: &[AxisChunks],
) -> Result<Vec<AxisChunks>, InvalidRequest> {
    let longest = |boxes: &AxisChunks, axis: &Axis| {
        boxes.window(&boxes.chunks_in(axis.range.clone())).longest()
    };
    let whole = |axis: &Axis| AxisChunks::from_lengths([axis.range.end]);
    let mut boxes: Vec<_> = stage.axes.iter().map(whole).collect();
    let (mut kept, mut read) = (Vec::new(), 1);
    for ((source_axis, axis), grid) in source_axes.iter().zip(axes).zip(grid) {
        let mut len = axis.len();
        if let &SourceAxis::Stage(at) = source_axis {
            (boxes[at], len) = (grid.clone(), longest(grid, axis));
            kept.push((at, len));
        }
        read = product([read, len]);
    }
    for (at, len) in kept {
        let made = product(boxes.iter().zip(&stage.axes).map(|(own, axis)| longest(own, axis)));
        let max_length = len.div_ceil(made.div_ceil(WANTED_ELEMENTS.max(read.saturating_mul(2))));
        if max_length < len {
            let Axis { dim, range, .. } = &stage.axes[at];
            check_count(dim, "input chunks", length(range) / max_length)?;
            let selected = boxes[at].window(&boxes[at].chunks_in(range.clone()));
            let parts = selected.lengths().flat_map(|len| {
                (0..len).step_by(max_length as usize).map(move |start| max_length.min(len - start))
            });
            let before = Some(range.start).filter(|start| *start > 0);
            boxes[at] = AxisChunks::from_lengths(before.into_iter().chain(parts));
        }
    }
    Ok(boxes)
}
