//! Finds where each input of a stage is stored, and in which chunks the stage reads it.

use gridshift_grid::{AxisChunks, InvalidRequest, Region, index::product};

use super::{build::StageBuilder, concat, regroup::regroup};
use crate::{
    AbsentChunks, ConcatenatedPart, Concatenation, InputAxis, Origin, PipelineInput, View,
    bound::graph::{Axis, ConcatNode, NodeKind},
    lower::LoweredInput,
};

impl StageBuilder<'_> {
    /// `input` as a stage with these `axes` reads it, and all its chunks along each of its own axes.
    pub fn input(
        &self,
        axes: &[Axis],
        input: &LoweredInput,
    ) -> Result<(PipelineInput, Vec<AxisChunks>), InvalidRequest> {
        let LoweredInput { operand, stored, encoding, .. } = input;
        let (origin, absent_chunks, grid) = match &self.graph.nodes[*stored].kind {
            NodeKind::Scan { variable, absent_chunks } => {
                let grid = self.graph.dataset.variables[variable].chunks.clone();
                (Origin::Source { variable: variable.clone() }, *absent_chunks, grid)
            }
            NodeKind::Concat(node) => {
                let (concatenation, grid) = self.concatenation(node, input)?;
                (Origin::Concat(concatenation), AbsentChunks::Error, grid)
            }
            _ => {
                let (stage, output) = self.intermediates[stored];
                (
                    Origin::Stage { stage, output },
                    AbsentChunks::Error,
                    self.stages[stage].files_of(output),
                )
            }
        };
        let (view, own_axes) =
            (self.graph.view(operand.node, *stored, &grid), &self.graph.nodes[operand.node].axes);
        let (encoding, is_held) = (encoding.clone(), false);
        let mut input =
            PipelineInput { origin, encoding, absent_chunks, axes: Vec::new(), view, is_held };
        let region = Region(own_axes.iter().map(|axis| axis.range.clone()).collect());
        if !self.has_sections
            && let Some((origin, view)) = regroup(&input, &region)
        {
            (input.origin, input.view, input.absent_chunks) =
                (origin, Some(view), AbsentChunks::Error);
        }
        let of_view = |view: &View| (0..own_axes.len()).map(|at| view.chunks(at)).collect();
        let grid = input.view.as_ref().map_or(grid, of_view);
        let input_axis = |(own, chunks): (&Axis, &AxisChunks)| {
            let along = axes
                .iter()
                .position(|axis| axis.dim == own.dim && !operand.dropped.contains(&own.dim));
            let stage_start = along.map_or(0, |at| axes[at].range.start);
            let shift = own.range.start.cast_signed() - stage_start.cast_signed();
            InputAxis::new(along, shift, chunks, own.range.clone())
        };
        input.axes = own_axes.iter().zip(&grid).map(input_axis).collect();
        if input.axes.is_empty() {
            input.axes.push(InputAxis::new(None, 0, &AxisChunks::regular(1, 1), 0..1));
        }
        Ok((input, grid))
    }

    /// The concatenation `node`, which `input` is read from, and its chunks along each axis.
    fn concatenation(
        &self,
        node: &ConcatNode,
        input: &LoweredInput,
    ) -> Result<(Concatenation, Vec<AxisChunks>), InvalidRequest> {
        let mut whole = self.graph.nodes[input.stored].axes.clone();
        let first = node.split_into.first().map_or(&node.dim, |(dim, _)| dim);
        let along =
            whole.iter().position(|axis| axis.dim == *first).expect("the node has its axis");
        let shape: Vec<_> = node.split_into.iter().map(|(_, len)| *len).collect();
        if !shape.is_empty() {
            let range = 0..product(shape.iter().copied());
            let flat = Axis { dim: node.dim.clone(), range, ..whole[along].clone() };
            whole.splice(along..along + shape.len(), [flat]);
        }
        let (mut axes, mut parts) = (whole.clone(), Vec::new());
        for ((part, indices), inputs) in
            node.placed_parts(whole[along].range.start).zip(&input.parts)
        {
            axes[along].range = indices.clone();
            let inputs = inputs.iter().map(|input| Ok(self.input(&axes, input)?.0));
            let inputs = inputs.collect::<Result<_, InvalidRequest>>()?;
            parts.push(ConcatenatedPart { indices, inputs, map: part.expr.clone() });
        }
        let mut concatenation = Concatenation { axis: along, parts, split: None };
        let mut grid = concat::choose_chunks(&whole, &mut concatenation)?;
        concatenation.split = (!shape.is_empty()).then(|| concat::split(&mut grid, along, shape));
        Ok((concatenation, grid))
    }
}
