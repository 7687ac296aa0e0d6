//! Pushes a selection with gaps down to the scans (journal 135).
//!
//! The result has a dense axis, whose [`Taken`] entry says where each element came from. A stage that
//! reads such a node gets a [`View`] of the stored array.

use std::collections::BTreeMap;

use gridshift_grid::{AxisChunks, IndexMap, InvalidRequest};

use super::{
    array::Array,
    graph::{
        Axis, AxisLabels, Graph, MAX_TILES_PER_AXIS, Node, NodeId, NodeKind, Operand, Taken,
        axes_of, key,
    },
};
use crate::view::{View, ViewedAxis};

/// The most positions that all takes of a plan list together. Planning goes through each.
const MAX_POSITIONS: u64 = 16 * MAX_TILES_PER_AXIS;

/// What a take asks of each node that it passes.
pub(super) struct Picks {
    /// The dimension that the picked elements lie along.
    pub dim: String,
    /// For each dimension that is picked from, positions that count from the axis's first.
    pub positions: BTreeMap<String, IndexMap>,
    pub named_by: Option<Axis>,
}

impl Picks {
    /// The picks of these `positions` along one dimension.
    pub fn along(dim: &str, positions: IndexMap) -> Self {
        let positions = [(dim.into(), positions)].into();
        Self { dim: dim.into(), positions, named_by: None }
    }

    /// The node that has only the picked elements of the node `id`.
    pub fn of(&self, graph: &mut Graph, id: NodeId) -> Result<NodeId, InvalidRequest> {
        self.push_down(graph, id, &mut BTreeMap::new())
    }

    /// Each of `arrays` with the picked part of its node, and of its count. Its schema is not changed.
    pub fn of_arrays(
        &self,
        graph: &mut Graph,
        arrays: &[Array],
    ) -> Result<Vec<Array>, InvalidRequest> {
        let (mut arrays, mut done) = (arrays.to_vec(), BTreeMap::new());
        for array in &mut arrays {
            for node in
                [&mut array.node].into_iter().chain(array.count.as_mut().map(|own| &mut own.0))
            {
                *node = self.push_down(graph, *node, &mut done)?;
            }
            let mut chunks = (*array.chunks).clone();
            let axes = &graph.nodes[array.node].axes;
            chunks.retain(|dim, _| axes.iter().any(|axis| axis.dim == *dim));
            // A tile length that was asked for before now counts the picked elements.
            if let (Some((_, counted)), Some(axis)) =
                (chunks.get_mut(&self.dim), graph.nodes[array.node].axis(&self.dim))
            {
                *counted = axis.labels.clone();
            }
            array.chunks = chunks.into();
        }
        Ok(arrays)
    }

    /// The node that has only the picked elements of the node `id`. `done` has what each node has
    /// become, so that one which many paths lead to is rewritten once.
    fn push_down(
        &self,
        graph: &mut Graph,
        id: NodeId,
        done: &mut BTreeMap<NodeId, NodeId>,
    ) -> Result<NodeId, InvalidRequest> {
        if let Some(&picked) = done.get(&id) {
            return Ok(picked);
        }
        let before = graph.nodes[id].clone();
        let is_picked = |dim: &String| self.positions.contains_key(dim);
        let Some(axes) = self.of_axes(graph, &before.axes)? else { return Ok(id) };
        let place = |axes: &[Axis], dim: &String| axes.iter().position(|axis| axis.dim == *dim);
        let mut kind = before.kind;
        match &mut kind {
            NodeKind::Scan { .. } | NodeKind::Slice { pushed_down: None, .. } => {}
            NodeKind::Slice { pushed_down: Some(pushed_down), .. } => {
                *pushed_down = self.push_down(graph, *pushed_down, done)?;
            }
            NodeKind::Map { operands, .. } => {
                for operand in operands {
                    let is_involved = |dim: &String| is_picked(dim) || *dim == self.dim;
                    operand.node = if operand.dropped.iter().any(is_involved) {
                        self.of_operand(graph, operand).of(graph, operand.node)?
                    } else {
                        self.push_down(graph, operand.node, done)?
                    };
                }
            }
            NodeKind::Concat(concat) => {
                let from_whole = NodeKind::Slice { whole: id, pushed_down: None };
                kind = concat.picked(graph, self)?.map_or(from_whole, NodeKind::Concat);
            }
            NodeKind::Series { input, axis, across, .. }
                if !axes_of(*axis, across).any(|at| is_picked(&before.axes[at].dim)) =>
            {
                for axis in across.iter_mut().map(|(at, _)| at).chain([axis]) {
                    *axis = place(&axes, &before.axes[*axis].dim).expect("the axis is not picked");
                }
                *input = self.push_down(graph, *input, done)?;
            }
            NodeKind::Weighted(weighted)
                if self.positions.keys().chain([&self.dim]).all(|dim| weighted.keeps(dim)) =>
            {
                weighted.input = self.push_down(graph, weighted.input, done)?;
            }
            NodeKind::Contracted(contracted)
                if self.positions.keys().chain([&self.dim]).all(|dim| contracted.keeps(dim)) =>
            {
                for factor in &mut contracted.factors {
                    *factor = self.push_down(graph, *factor, done)?;
                }
            }
            NodeKind::Series { .. }
            | NodeKind::Function { .. }
            | NodeKind::Weighted(_)
            | NodeKind::Contracted(_) => kind = NodeKind::Slice { whole: id, pushed_down: None },
            NodeKind::Aggregate(aggregate) => {
                let old = graph.nodes[aggregate.input].axes.clone();
                let is_kept = |axis: &Axis| {
                    place(&old, &axis.dim).is_some_and(|at| aggregate.roles[at].is_kept())
                };
                // The input may have reduced dimensions with the names that this take uses.
                let is_passed =
                    before.axes.iter().all(|axis| !is_picked(&axis.dim) || is_kept(axis))
                        && old.iter().all(|axis| {
                            is_kept(axis) || axis.dim != self.dim && !is_picked(&axis.dim)
                        });
                let mut pushed_down = None;
                if is_passed {
                    aggregate.input = self.push_down(graph, aggregate.input, done)?;
                    aggregate.move_to_axes(&old, &graph.nodes[aggregate.input].axes);
                    let (axes, encoding) = (axes.clone(), before.encoding.clone());
                    let chunks = before.chunks.clone();
                    pushed_down = Some(graph.add_node(Node { kind, axes, encoding, chunks })?);
                }
                kind = NodeKind::Slice { whole: id, pushed_down };
            }
        }
        let picked = graph.add_node(Node { kind, axes, ..before })?;
        done.insert(id, picked);
        Ok(picked)
    }

    /// These picks as they apply to `operand`, which is not picked from along a dimension that it drops.
    ///
    /// If the picked elements lie along such a dimension, its one element is picked for each of them,
    /// and it is no longer dropped. Otherwise the operand would have two axes of one name.
    pub fn of_operand(&self, graph: &Graph, operand: &mut Operand) -> Self {
        let (node, mut positions) = (&graph.nodes[operand.node], self.positions.clone());
        positions.retain(|dim, _| node.axis(dim).is_some() && !operand.dropped.contains(dim));
        if let Some(len) = positions.values().next().map(IndexMap::len)
            && operand.dropped.remove(&self.dim)
        {
            positions.insert(self.dim.clone(), (0..len).map(|_| 0).collect());
        }
        Self { dim: self.dim.clone(), positions, named_by: self.named_by.clone() }
    }

    /// What `axes` become: the picked ones give way to one, in the place of the first. `None` if none
    /// is picked.
    pub fn of_axes(
        &self,
        graph: &mut Graph,
        axes: &[Axis],
    ) -> Result<Option<Vec<Axis>>, InvalidRequest> {
        let (mut from, mut kept, mut place) = (Vec::new(), Vec::new(), None);
        for axis in axes {
            let Some(positions) = self.positions.get(&axis.dim) else {
                kept.push(axis.clone());
                continue;
            };
            let end = crate::view::hull(positions, 0..positions.len()).end;
            if end > axis.len() {
                let (dim, len) = (&axis.dim, axis.len());
                let problem =
                    format!("`{dim}` has {len} elements, and position {} is taken", end - 1);
                return Err(InvalidRequest::Plan(problem));
            }
            place.get_or_insert(kept.len());
            from.push((axis, positions));
        }
        let Some(place) = place else { return Ok(None) };
        let key = key(&(&self.dim, &from, &self.named_by));
        if !graph.take_ids.contains_key(&key) {
            let taken = self.taken(graph, &from)?;
            graph.take_ids.insert(key.clone(), graph.takes.len());
            graph.takes.push(taken);
        }
        let labels = AxisLabels::Taken(graph.take_ids[&key]);
        kept.insert(place, Axis { dim: self.dim.clone(), range: 0..from[0].1.len(), labels });
        Ok(Some(kept))
    }

    fn taken(&self, graph: &Graph, from: &[(&Axis, &IndexMap)]) -> Result<Taken, InvalidRequest> {
        let listed = graph.takes.iter().flat_map(|taken| &taken.from).map(|(_, all)| all.len());
        if listed.sum::<u64>() > MAX_POSITIONS {
            return Err(InvalidRequest::Plan(format!("it takes over {MAX_POSITIONS} positions")));
        }
        let indices = |(axis, positions): &(&Axis, &IndexMap)| {
            ((*axis).clone(), positions.iter().map(|at| axis.range.start + at).collect())
        };
        let from: Vec<(Axis, IndexMap)> = from.iter().map(indices).collect();
        let labels = match (&self.named_by, from.iter().find(|(axis, _)| axis.dim == self.dim)) {
            (Some(axis), _) => graph.labels(axis).map(|all| all.take(axis.range.clone())),
            (None, Some((axis, indices))) => graph.labels(axis).map(|all| all.take(indices.iter())),
            (None, None) => None,
        };
        Ok(Taken { from, named_by: self.named_by.clone(), labels })
    }
}

impl Graph<'_> {
    /// The axes that `axis` was picked from, through all takes, up to those for which `is_last` holds.
    /// Each has its indices for `indices` of `axis`, where `None` stands for all as they are.
    pub fn picked_from<'b>(
        &'b self,
        axis: &'b Axis,
        indices: Option<IndexMap>,
        is_last: &impl Fn(&Axis) -> bool,
    ) -> Vec<(&'b Axis, Option<IndexMap>)> {
        let (AxisLabels::Taken(id), false) = (&axis.labels, is_last(axis)) else {
            return vec![(axis, indices)];
        };
        let further = |(from, own): &'b (Axis, IndexMap)| {
            let composed = indices.as_ref().map(|all| all.iter().map(|at| own.get(at)).collect());
            self.picked_from(from, composed.or_else(|| Some(own.clone())), is_last)
        };
        self.takes[*id].from.iter().flat_map(further).collect()
    }

    /// How `node` lies in the array `stored`, whose `chunks` are given. `None` if it has no gaps.
    pub fn view(&self, node: NodeId, stored: NodeId, chunks: &[AxisChunks]) -> Option<View> {
        let part = self.parts.get(&node).filter(|part| part.node == stored);
        let whole = &self.nodes[part.map_or(stored, |part| part.whole)];
        let Node { kind, axes: stored_axes, .. } = whole;
        let dims: Vec<_> = match kind {
            NodeKind::Scan { variable, .. } => {
                self.dataset.variables[variable].dims.iter().collect()
            }
            _ => stored_axes.iter().map(|axis| &axis.dim).collect(),
        };
        let is_stored =
            |axis: &Axis| !matches!(kind, NodeKind::Scan { .. }) && whole.has_labels_of(axis);
        let mut viewed = BTreeMap::new();
        for (along, axis) in self.nodes[node].axes.iter().enumerate() {
            for (from, mut indices) in self.picked_from(axis, None, &is_stored) {
                if let Some(part) = part {
                    indices = part.locate(self, &from.dim, axis, indices);
                }
                let at = dims.iter().position(|dim| **dim == from.dim)?;
                viewed.insert(at, ViewedAxis { along, indices, chunks: chunks[at].clone() });
            }
        }
        let has_gaps = viewed.values().any(|axis| axis.indices.is_some());
        has_gaps.then(|| View(viewed.into_values().collect()))
    }
}
