//! Binding a `Select`: finds its indices, and pushes it down to the scans.

use std::{collections::BTreeMap, ops::Range, rc::Rc};

use gridshift_failure::Flag;
use gridshift_grid::{
    InvalidRequest, Labels, Sel,
    index::{length, total},
    select,
};

use super::{
    array::{Array, check_dim},
    digest,
    graph::{
        AggregateNode, Axis, AxisLabels, Graph, Node, NodeId, NodeKind, Role, axes_of, check_count,
    },
    take::take,
};
use crate::logical::operator::{Select, Selection, Selector};

/// The selected part of each array of `input`. One that lacks the dimension is left as it is.
pub(super) fn bind(
    graph: &mut Graph,
    operator: &Select,
    input: &[Array],
) -> Result<Vec<Array>, InvalidRequest> {
    if let Selector::Digest(expected) = &operator.by {
        return digest::check(graph, input, &operator.dim, expected).map(|()| input.to_vec());
    }
    let Select { dim, squeeze, drop, .. } = operator;
    check_dim(input, dim)?;
    let (mut arrays, mut done) = (input.to_vec(), BTreeMap::new());
    for array in &mut arrays {
        let Some(axis) = array.axis(graph, dim) else { continue };
        let listed = pieces(operator, graph, axis)?;
        let is_list = listed.is_some();
        let selections = listed.unwrap_or_else(|| vec![operator.selection()]);
        let each = selections.iter().map(|selection| positions(graph, axis, selection));
        let mut ranges = each.collect::<Result<Vec<_>, _>>()?;
        if is_list {
            check_count(dim, "selected elements", total(ranges.iter().map(length)))?;
            check_disjoint(operator, &ranges)?;
            let positions = [(dim.clone(), ranges.into_iter().flatten().collect())].into();
            *array = take(graph, array, dim, &positions, None)?;
        } else {
            keep_range(graph, &mut done, array, dim, &ranges.remove(0))?;
        }
        if *squeeze && array.schema.len_of(dim) == Some(1) {
            array.squeeze(dim, *drop);
        }
    }
    Ok(arrays)
}

/// Keeps only these `positions` along the dimension `dim` of `array`. `done` has what earlier calls have
/// rewritten, for each name of a node's axis.
pub(super) fn keep_range(
    graph: &mut Graph,
    done: &mut BTreeMap<String, Narrowed>,
    array: &mut Array,
    dim: &str,
    positions: &Range<u64>,
) -> Result<(), InvalidRequest> {
    let link = array.links_mut().get_mut(dim).expect("the array has the dimension");
    if let Some(Axis { range, .. }) = &mut link.relabelled {
        *range = range.start + positions.start..range.start + positions.end;
    }
    let node_dim = link.node_dim.clone();
    let mut pushdown =
        Pushdown { graph, dim: &node_dim, done: done.entry(node_dim.clone()).or_default() };
    array.node = pushdown.narrow(array.node, positions)?;
    if let Some((count, _)) = &mut array.count {
        *count = pushdown.narrow(*count, positions)?;
    }
    array.schema_mut().pick(dim, &[(dim.into(), positions.clone().into())].into());
    Ok(())
}

/// The selections that `operator` lists, unless it is only one.
fn pieces(
    operator: &Select,
    graph: &Graph,
    axis: &Axis,
) -> Result<Option<Vec<Selection>>, InvalidRequest> {
    let labels = graph.labels(axis);
    let Selector::List(list) = &operator.by else { return Ok(None) };
    if matches!(labels, Some(Labels::Text(texts)) if texts.contains(list)) {
        return Ok(None);
    }
    let parse = |piece| format!("{}={piece}", operator.dim).parse();
    let mut pieces = list.split(',').map(parse).collect::<Result<Vec<Sel>, _>>()?;
    if let Some(labels) = labels.filter(|_| graph.is_longitude(axis, &operator.dim)) {
        pieces = select::on_the_grid(pieces, labels, &axis.range);
    }
    Ok(Some(pieces.into_iter().map(Selection::ByLabel).collect()))
}

/// Refuses a list whose `ranges` overlap. As in xarray, a single element may be named again.
fn check_disjoint(operator: &Select, ranges: &[Range<u64>]) -> Result<(), InvalidRequest> {
    let mut sorted = ranges.to_vec();
    sorted.sort_by_key(|range| (range.start, range.end));
    sorted.dedup_by(|later, earlier| later == earlier && length(earlier) == 1);
    if sorted.windows(2).all(|pair| pair[0].end <= pair[1].start) {
        return Ok(());
    }
    let Selection::ByLabel(sel) = operator.selection() else { unreachable!("a list has labels") };
    let problem = "its parts overlap, so some elements would count twice";
    Err(InvalidRequest::option(Flag::Sel.with(sel), problem, "name each element once"))
}

/// The elements of `axis` that `selection` keeps, counted from the axis's first.
fn positions(
    graph: &Graph,
    axis: &Axis,
    selection: &Selection,
) -> Result<Range<u64>, InvalidRequest> {
    let quantiles = match &axis.labels {
        AxisLabels::Quantiles(levels) => Some(Labels::of_floats(levels)),
        _ => None,
    };
    let indices = match selection {
        Selection::ByLabel(sel) => {
            let labels = quantiles.as_ref().or(graph.labels(axis));
            select::by_label(sel, labels, axis.range.clone(), graph.is_longitude(axis, &sel.dim))?
        }
        Selection::ByIndex(isel) => select::by_index(isel, &axis.range)?,
    };
    Ok(indices.start - axis.range.start..indices.end - axis.range.start)
}

/// The node that has only these `positions` of `dim` of the node `id`.
pub(super) fn narrow(
    graph: &mut Graph,
    id: NodeId,
    dim: &str,
    positions: &Range<u64>,
) -> Result<NodeId, InvalidRequest> {
    Pushdown { graph, dim, done: &mut BTreeMap::new() }.narrow(id, positions)
}

/// What each node has become for a start and an end position, so that a node which many paths lead to is
/// rewritten once.
type Narrowed = BTreeMap<(NodeId, u64, u64), NodeId>;

/// The rewriting of nodes for one selection.
struct Pushdown<'a, 'b> {
    graph: &'a mut Graph<'b>,
    dim: &'a str,
    done: &'a mut Narrowed,
}

impl Pushdown<'_, '_> {
    /// The node that has only these `positions` of the node `id`.
    fn narrow(&mut self, id: NodeId, positions: &Range<u64>) -> Result<NodeId, InvalidRequest> {
        let key = (id, positions.start, positions.end);
        if let Some(&narrowed) = self.done.get(&key) {
            return Ok(narrowed);
        }
        let mut node = self.graph.nodes[id].clone();
        let is_cut = |axis: &&mut Axis| axis.dim == self.dim && *positions != (0..axis.len());
        let Some(axis) = node.axes.iter_mut().find(is_cut) else { return Ok(id) };
        axis.range = axis.range.start + positions.start..axis.range.start + positions.end;
        match &mut node.kind {
            NodeKind::Scan { .. } | NodeKind::Slice { pushed_down: None, .. } => {}
            NodeKind::Slice { pushed_down: Some(pushed_down), .. } => {
                *pushed_down = self.narrow(*pushed_down, positions)?;
            }
            NodeKind::Map { operands, .. } => {
                for operand in
                    operands.iter_mut().filter(|operand| !operand.dropped.contains(self.dim))
                {
                    operand.node = self.narrow(operand.node, positions)?;
                }
            }
            NodeKind::Concat(concat) if concat.is_split_into(self.dim) => {
                node.kind = NodeKind::Slice { whole: id, pushed_down: None };
            }
            NodeKind::Concat(concat) => {
                *concat = concat.narrowed(self.dim, positions, |id, kept| self.narrow(id, kept))?;
            }
            NodeKind::Series { axis, across, .. }
                if axes_of(*axis, across).any(|at| node.axes[at].dim == self.dim) =>
            {
                node.kind = NodeKind::Slice { whole: id, pushed_down: None };
            }
            NodeKind::Series { input, .. } => *input = self.narrow(*input, positions)?,
            NodeKind::Function { call, .. }
                if !self.graph.stores_functions && call.is_independent_along(self.dim) =>
            {
                let input = self.narrow(call.input, positions)?;
                Rc::make_mut(call).input = input;
            }
            NodeKind::Weighted(weighted) if weighted.keeps(self.dim) => {
                weighted.input = self.narrow(weighted.input, positions)?;
            }
            NodeKind::Contracted(contracted) if contracted.keeps(self.dim) => {
                for factor in &mut contracted.factors {
                    *factor = self.narrow(*factor, positions)?;
                }
            }
            NodeKind::Function { .. } | NodeKind::Weighted(_) | NodeKind::Contracted(_) => {
                node.kind = NodeKind::Slice { whole: id, pushed_down: None }
            }
            NodeKind::Aggregate(aggregate) => {
                let aggregate = (**aggregate).clone();
                let pushed_down = self.through(aggregate, &node, positions)?;
                node.kind = NodeKind::Slice { whole: id, pushed_down };
            }
        }
        let narrowed = self.graph.add_node(node)?;
        self.done.insert(key, narrowed);
        Ok(narrowed)
    }

    /// `aggregate`, over only the input that its `narrowed` result needs. `None` for a selection of
    /// quantiles or keys, and for one that begins or ends with an empty period: no input stands for those.
    fn through(
        &mut self,
        mut aggregate: AggregateNode,
        narrowed: &Node,
        positions: &Range<u64>,
    ) -> Result<Option<NodeId>, InvalidRequest> {
        let axis = narrowed.axis(self.dim).expect("the node has been narrowed along it");
        let mut positions = positions.clone();
        let is_layers = aggregate.has_layers && narrowed.axes[0].dim == self.dim;
        if is_layers || matches!(axis.labels, AxisLabels::Quantiles(_)) {
            return Ok(None);
        }
        let graph = &*self.graph;
        let gives_axis =
            |role: &&mut Role| graph.group_axes(role).iter().any(|made| made.dim == axis.dim);
        match aggregate.roles.iter_mut().find(gives_axis) {
            None => {}
            Some(Role::Intervals(grouped)) => {
                let extents = graph.extents_of(axis).expect("the axis counts intervals");
                let is_empty = |interval| extents.range(interval).is_empty();
                if is_empty(axis.range.start) || is_empty(axis.range.end - 1) {
                    return Ok(None);
                }
                let skipped = extents.range(grouped.range.start).start;
                let elements = extents.stored_range(&axis.range);
                positions = elements.start - skipped..elements.end - skipped;
                grouped.range = axis.range.clone();
            }
            Some(_) => return Ok(None),
        }
        aggregate.input = self.narrow(aggregate.input, &positions)?;
        let kind = NodeKind::Aggregate(Box::new(aggregate));
        self.graph.add_node(Node { kind, ..narrowed.clone() }).map(Some)
    }
}
