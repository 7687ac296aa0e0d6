//! Makes the reader of a stage that computes a contraction (journal 4460).
//!
//! A box needs a part of each factor. A factor whose chunks do not suit the boxes, as maps do not suit
//! the covariance of their cells, is rechunked by a stage before.

mod shape;

use std::{collections::BTreeSet, rc::Rc};

use gridshift_grid::{AxisChunks, Encoding, InvalidRequest};
use gridshift_reduce::{Expr, SummedAxis};

use self::shape::{BoxShape, FactorInputs, Problem};
use super::{boxes, build::StageBuilder};
use crate::{
    Contraction, ContractionKernel,
    bound::graph::{
        Axis, ContractedNode, NodeId, NodeKind, Operand, ReducedFormula, TileLengths,
        insert_in_order,
    },
    lower::{LoweredInput, LoweredStage, Target},
    options::ChunkSize,
    pipeline::{PipelineInput, Reader},
    source_axes::SourceAxis,
};

impl StageBuilder<'_> {
    /// The boxes and the reader of `stage`, which computes the node `id`. May add stages before it.
    pub(super) fn contracted_reader(
        &mut self,
        stage: &LoweredStage,
        id: NodeId,
    ) -> Result<(Vec<AxisChunks>, Reader), InvalidRequest> {
        let graph = self.graph;
        let NodeKind::Contracted(node) = &graph.nodes[id].kind else {
            unreachable!("the stage computes a contraction")
        };
        let (axes, source_axes) = self.source_axes(stage, node);
        let (mut rest, mut lowered, mut factors) = (&stage.inputs[..], Vec::new(), Vec::new());
        for &factor in &node.factors {
            let own =
                rest.split_off(..graph.inputs(factor).len()).expect("each operand is an input");
            let inputs = own.iter().map(|input| Ok(self.input(&axes, input)?.0));
            factors.push(FactorInputs {
                inputs: inputs.collect::<Result<_, InvalidRequest>>()?,
                extent: axes
                    .iter()
                    .map(|axis| graph.nodes[factor].axis(&axis.dim).is_some())
                    .collect(),
            });
            lowered.push(own);
        }
        let is_product = node.formula.is_none();
        let shape =
            Problem { axes: &axes, source_axes: &source_axes, factors: &factors, is_product };
        let shape = shape.solve()?;

        let (mut inputs, mut exprs, mut extents) = (Vec::new(), Vec::new(), Vec::new());
        let mut counts = Vec::new();
        for (number, FactorInputs { inputs: mut own, extent }) in factors.into_iter().enumerate() {
            let factor = node.factors[number];
            let mut expr = self.expr_of(factor).clone();
            if shape.rechunks[number] {
                own = vec![self.rechunked(factor, lowered[number], &axes, &shape)?];
                expr = Expr::input(0);
            }
            let numbers: Vec<_> =
                (inputs.len()..inputs.len() + own.len()).map(Expr::input).collect();
            exprs.push(expr.substitute(&numbers)?);
            counts.push(own.len());
            extents.extend(own.iter().map(|_| extent.clone()));
            inputs.extend(own);
        }
        let (kernel, map) = match &node.formula {
            None => (ContractionKernel::MatrixProduct { left_inputs: counts[0] }, exprs),
            Some(formula) => reducing(formula, &exprs, &inputs)?,
        };
        let summed = node.over.iter().map(|over| {
            let place =
                axes.iter().position(|axis| *axis == over.axis).expect("it is a source axis");
            SummedAxis { axis: place, block_length: over.block_length }
        });
        let (summed, grid) = (summed.collect(), stage_boxes(stage, &source_axes, &shape));
        let (result, then) =
            (graph.nodes[id].encoding.clone(), stage.map.clone().unwrap_or_default());
        let contraction = Contraction { kernel, summed, result, then, extents, source_axes };
        Ok((grid, Reader::Contracted { inputs, map, contraction: contraction.into() }))
    }

    fn expr_of(&self, factor: NodeId) -> &Expr {
        let NodeKind::Map { exprs, .. } = &self.graph.nodes[factor].kind else {
            unreachable!("a factor is a map")
        };
        &exprs[0]
    }

    /// The axes that the factors of `node` run along, and what each is to `stage`. The stage's own keep
    /// their order.
    fn source_axes(
        &self,
        stage: &LoweredStage,
        node: &ContractedNode,
    ) -> (Vec<Axis>, Vec<SourceAxis>) {
        let summed = |axis: &Axis| {
            let over = node.over.iter().find(|over| over.blocks_dim.as_ref() == Some(&axis.dim));
            over.map_or(axis, |over| &over.axis).clone()
        };
        let mut axes: Vec<_> = stage.axes.iter().map(summed).collect();
        for over in node.over.iter().rev().filter(|over| over.blocks_dim.is_none()) {
            let mut factors = node.factors.iter().map(|&factor| &self.graph.nodes[factor].axes);
            let own = factors.find(|own| own.contains(&over.axis));
            insert_in_order(&mut axes, &over.axis, own.map_or(&[], Vec::as_slice));
        }
        let place = |dim: &String| {
            stage.axes.iter().position(|axis| axis.dim == *dim).expect("the stage has the axis")
        };
        let role = |axis: &Axis| {
            let (dim, indices) = (axis.dim.clone(), axis.range.clone());
            let Some(over) = node.over.iter().find(|over| over.axis == *axis) else {
                return SourceAxis::Stage(place(&dim));
            };
            match over.blocks_dim.as_ref().map(place) {
                Some(at) => {
                    SourceAxis::Blocks { dim, indices, at, block_length: over.block_length }
                }
                None => SourceAxis::Whole(dim, indices),
            }
        };
        let roles = axes.iter().map(role).collect();
        (axes, roles)
    }

    /// Adds the stage that stores `factor`, a map of these `inputs`, with a chunk for each box. Returns
    /// its output as an input along `axes`.
    fn rechunked(
        &mut self,
        factor: NodeId,
        inputs: &[LoweredInput],
        axes: &[Axis],
        shape: &BoxShape,
    ) -> Result<PipelineInput, InvalidRequest> {
        let node = &self.graph.nodes[factor];
        let lengths = axes.iter().zip(&shape.edges).filter_map(|(axis, edges)| {
            let size = ChunkSize::Length(boxes::longest(edges));
            Some((axis.dim.clone(), (size, node.axis(&axis.dim)?.labels.clone())))
        });
        self.add(&LoweredStage {
            inputs: inputs.to_vec(),
            map: Some(vec![self.expr_of(factor).clone()]),
            chunks: Rc::new(lengths.collect()),
            ..LoweredStage::copy(
                self.graph,
                Target { node: factor, written: None },
                TileLengths::new(),
            )
        })?;
        let (operand, encoding) =
            (Operand { node: factor, dropped: BTreeSet::new() }, node.encoding.clone());
        let stored = LoweredInput { operand, stored: factor, encoding, parts: Vec::new() };
        Ok(self.input(axes, &stored)?.0)
    }
}

/// The kernel and the map of `formula`, whose `factors` are these expressions of `inputs`.
fn reducing(
    formula: &ReducedFormula,
    factors: &[Expr],
    inputs: &[PipelineInput],
) -> Result<(ContractionKernel, Vec<Expr>), InvalidRequest> {
    let ReducedFormula { exprs, reduction, min_count, extreme_type } = formula.clone();
    let map = exprs.iter().map(|expr| expr.substitute(factors)).collect::<Result<Vec<_>, _>>()?;
    let encodings: Vec<_> = inputs.iter().map(|input| input.encoding.clone()).collect();
    let encoding = Encoding { extreme_type, ..Expr::common_result(&map, &encodings)? };
    Ok((ContractionKernel::Reduce { reduction, min_count, encoding: encoding.into() }, map))
}

/// The boxes of `shape` along each axis of `stage`.
fn stage_boxes(
    stage: &LoweredStage,
    source_axes: &[SourceAxis],
    shape: &BoxShape,
) -> Vec<AxisChunks> {
    let mut grid = Vec::with_capacity(stage.axes.len());
    for (axis, edges) in source_axes.iter().zip(&shape.edges) {
        match axis {
            SourceAxis::Stage(_) => grid.push(boxes::from_zero(edges)),
            SourceAxis::Whole(..) => {}
            SourceAxis::Blocks { indices, block_length, .. } => {
                let blocks =
                    edges.iter().map(|edge| (edge - indices.start).div_ceil(*block_length));
                grid.push(boxes::from_zero(&blocks.collect()));
            }
        }
    }
    grid
}
