//! Computes only the part of a result that its selections read (journal 700).
//!
//! A selection cannot be pushed below a list of periods, a group or a rolling window, so it is left as
//! a `Slice` of the whole result. Once the plan is bound, all slices of each result are known. They
//! then read one *part*, which has the same values wherever any of them looks, from less input.
//!
//! ```text
//!   whole    2001 2002 2003 2004 2005 2006
//!   slices        ^^^^           ^^^^ ^^^^      isel(time=[4, 1]) and isel(time=slice(4, 6))
//!   part          2002           2005 2006
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use gridshift_grid::{
    AxisChunks, IndexMap, NumericLabels,
    index::{length, total},
};

use super::{
    graph::{
        Axis, AxisLabels, FunctionNode, Graph, MAX_TILES_PER_AXIS, Node, NodeId, NodeKind, Part,
        Periods, Role, key,
    },
    keys,
    picks::Picks,
    select,
};
use crate::view::hull;

/// The largest share of an axis for which a part pays. A part with gaps is slower for each element,
/// and other requests cannot reuse it.
const MAX_SHARE: f64 = 0.75;
/// The most stretches of a part along an axis that a user's function keeps. Each takes a call.
const MAX_FUNCTION_STRETCHES: usize = 64;

impl Part {
    /// Where the part has the whole's `indices` of `dim`. `None` stands for those of the slice's `axis`
    /// as they are. An index that the part lacks is never read, and becomes that of a neighbour.
    pub(super) fn locate(
        &self,
        graph: &Graph,
        dim: &str,
        axis: &Axis,
        indices: Option<IndexMap>,
    ) -> Option<IndexMap> {
        let Range { start, end } = graph.nodes[self.node].axis(dim)?.range;
        let Some(kept) = self.renumbered.get(dim) else {
            return indices.map(|all| all.iter().map(|at| at.clamp(start, end - 1)).collect());
        };
        let place = |index| (start + kept.partition_point(|own| *own < index) as u64).min(end - 1);
        Some(indices.unwrap_or_else(|| (0..axis.range.end).into()).iter().map(place).collect())
    }
}

/// Fills [`Graph::parts`] for the slices that the `written` nodes need.
pub(crate) fn find(graph: &mut Graph, written: impl Iterator<Item = NodeId>) {
    let mut open: BTreeSet<_> = written.collect();
    let (mut computed, mut slices) = (open.clone(), BTreeMap::<NodeId, Vec<NodeId>>::new());
    // The last node comes first, so the readers of a result come before it.
    while let Some(id) = open.pop_last() {
        let readers = slices.remove(&id).unwrap_or_default();
        let next = if !computed.contains(&id) {
            let part = part_for(graph, id, &readers);
            let stored = part.as_ref().map_or(id, |part| part.node);
            graph.parts.extend(readers.iter().filter_map(|&slice| Some((slice, part.clone()?))));
            vec![stored]
        } else if let NodeKind::Slice { whole, pushed_down: None } = graph.nodes[id].kind {
            slices.entry(whole).or_default().push(id);
            open.extend(Some(whole).filter(|whole| !computed.contains(whole)));
            continue;
        } else {
            graph.inputs(id)
        };
        open.extend(next.into_iter().filter(|&node| computed.insert(node)));
    }
}

/// The part of `whole` that all its `slices` can read, if there is one that pays.
fn part_for(graph: &mut Graph, whole: NodeId, slices: &[NodeId]) -> Option<Part> {
    let (mut node, mut renumbered) = (whole, BTreeMap::new());
    for axis in graph.nodes[whole].axes.clone() {
        let read = slices.iter().flat_map(|&slice| positions_read(graph, slice, whole, &axis));
        let needed = with_neighbours(graph, node, &axis, read.collect());
        let Some(kept) = worth_keeping(&graph.nodes[node], &axis, needed) else { continue };
        let Some(smaller) = cut(graph, node, &axis, &kept) else { continue };
        node = smaller;
        if graph.nodes[node].axis(&axis.dim)?.labels != axis.labels {
            let indices = kept.into_iter().flatten().map(|at| axis.range.start + at);
            renumbered.insert(axis.dim, indices.collect());
        }
    }
    (node != whole).then(|| Part { node, whole, renumbered: Rc::new(renumbered) })
}

/// The positions along `axis` of `whole` that its `slice` reads, counted from the axis's first.
fn positions_read(graph: &Graph, slice: NodeId, whole: NodeId, axis: &Axis) -> Vec<Range<u64>> {
    let is_in_whole = |own: &Axis| graph.nodes[whole].has_labels_of(own);
    let picked = graph.nodes[slice].axes.iter();
    let picked =
        picked.flat_map(|own| graph.picked_from(own, Some(own.range.clone().into()), &is_in_whole));
    let mut indices = picked.filter(|(from, _)| from.dim == axis.dim).filter_map(|(_, all)| all);
    ranges_of(&indices.next().unwrap_or_else(|| axis.range.clone().into()), axis.range.start)
}

/// The stretches of consecutive `indices`, in their order, counted from `first`.
fn ranges_of(indices: &IndexMap, first: u64) -> Vec<Range<u64>> {
    let mut ranges = Vec::new();
    for run in indices.runs_in(0..indices.len()) {
        let (count, len) = if run.step == 1 { (1, run.len) } else { (run.len, 1) };
        let starts = (0..count).map(|number| run.first + number * run.step - first);
        ranges.extend(starts.map(|start| start..start + len));
    }
    ranges
}

/// `positions`, with those that must be computed beside them: the rest of a rolling window, and a
/// period with time steps at each end, since a stage cannot begin or end with an empty one.
fn with_neighbours(
    graph: &Graph,
    node: NodeId,
    axis: &Axis,
    mut positions: Vec<Range<u64>>,
) -> Vec<Range<u64>> {
    let Node { kind, axes, .. } = &graph.nodes[node];
    if let Some(place) = axes.iter().position(|own| own.dim == axis.dim)
        && let Some(reach) = kind.reach_along(place)
    {
        positions = positions.iter().map(|run| reach.widen(run, &(0..axis.len()))).collect();
    }
    let positions = merged(positions);
    let (Some(periods), Some(span)) = (graph.periods_of(axis), span(&positions)) else {
        return positions;
    };
    let has_steps = |at: &u64| !periods.extents.range(axis.range.start + at).is_empty();
    let ends = [(0..=span.start).rfind(has_steps), (span.end - 1..axis.len()).find(has_steps)];
    merged(ends.into_iter().flatten().map(|at| at..at + 1).chain(positions).collect())
}

/// The same positions, as ascending ranges with a gap after each.
fn merged(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let touches = later.start <= earlier.end;
        if touches {
            earlier.end = earlier.end.max(later.end);
        }
        touches
    });
    ranges
}

fn span(ranges: &[Range<u64>]) -> Option<Range<u64>> {
    Some(ranges.first()?.start..ranges.last()?.end)
}

/// The `needed` positions of `axis`, or their span, if that leaves out enough of it.
fn worth_keeping(node: &Node, axis: &Axis, needed: Vec<Range<u64>>) -> Option<Vec<Range<u64>>> {
    let pays = |part: u64, whole: u64| part as f64 <= MAX_SHARE * whole as f64;
    let (count, span) = (total(needed.iter().map(length)), span(&needed)?);
    let takes_many_calls = needed.len() > MAX_FUNCTION_STRETCHES
        && matches!(&node.kind, NodeKind::Function { call, .. } if call.is_independent_along(&axis.dim));
    let may_have_gaps = axis.range.end <= MAX_TILES_PER_AXIS
        && !takes_many_calls
        && !matches!(axis.labels, AxisLabels::Blocks(_));
    let kept = if may_have_gaps && pays(count, length(&span)) { needed } else { vec![span] };
    pays(total(kept.iter().map(length)), axis.len()).then_some(kept)
}

/// The node that computes only the `kept` positions of `axis` of the node `id`. `None` if they depend
/// on the others, or if the plan would pass one of its limits.
fn cut(graph: &mut Graph, id: NodeId, axis: &Axis, kept: &[Range<u64>]) -> Option<NodeId> {
    let mut node = graph.nodes[id].clone();
    let place = node.axes.iter().position(|own| own.dim == axis.dim)?;
    node.axes[place] = match &mut node.kind {
        NodeKind::Concat(concat) if !concat.is_split_into(&axis.dim) => {
            let mut part = id;
            return cut_input(graph, &mut part, &axis.dim, kept).map(|_| part);
        }
        NodeKind::Series { input, .. } if graph.nodes[id].kind.reach_along(place).is_some() => {
            cut_input(graph, input, &axis.dim, kept)?
        }
        NodeKind::Weighted(weighted) if weighted.keeps(&axis.dim) => {
            cut_input(graph, &mut weighted.input, &axis.dim, kept)?
        }
        NodeKind::Aggregate(aggregate) if !(aggregate.has_layers && place == 0) => {
            let (before, own) = (aggregate.input, &mut **aggregate);
            let (cut, _) = cut_reduction(graph, &mut own.input, &mut own.roles, axis, kept)?;
            if let Some(at) = own.roles.iter().position(|role| !role.is_kept())
                && (own.reduction.labels().is_some() || !own.reduction.gaps().is_empty())
                && let reduced = &graph.nodes[own.input].axes[at]
                && reduced.labels != graph.nodes[before].axes[at].labels
            {
                // Labels can be numbered anew, and the gaps that end runs cannot.
                let dtype = own.reduction.labels()?.dtype();
                let labels = NumericLabels::new(graph.labels(reduced)?, &reduced.range);
                let labels = labels.filter(|labels| labels.dtype() == dtype)?;
                own.reduction = own.reduction.clone().with_labels(at, labels);
            }
            cut
        }
        NodeKind::Function { call, .. }
            if call.is_independent_along(&axis.dim) || call.has_groups_along(graph, &axis.dim) =>
        {
            cut_call(graph, Rc::make_mut(call), axis, kept)?
        }
        _ => return None,
    };
    graph.add_node(node).ok()
}

/// Leaves only the calls that give the `kept` positions of the result's `axis`, and returns its new
/// axis. The function finds its labels and its other arguments where they are in the whole.
fn cut_call(
    graph: &mut Graph,
    call: &mut FunctionNode,
    axis: &Axis,
    kept: &[Range<u64>],
) -> Option<Axis> {
    let before = call.input;
    let (cut, elements) = cut_reduction(graph, &mut call.input, &mut call.roles, axis, kept)?;
    let pairs = graph.nodes[before].axes.iter().zip(&graph.nodes[call.input].axes);
    for ((old, new), known) in pairs.zip(&mut call.function.axes) {
        if new.labels != old.labels {
            let positions = elements.iter().cloned().flatten();
            known.positions =
                Some(positions.map(|at| known.position(old.range.start + at)).collect());
            known.origin = new.range.start;
        }
    }
    Some(cut)
}

/// Replaces `input` with its `kept` positions of `dim`, and returns its new axis.
fn cut_input(
    graph: &mut Graph,
    input: &mut NodeId,
    dim: &str,
    kept: &[Range<u64>],
) -> Option<Axis> {
    *input = match kept {
        [range] => select::narrow(graph, *input, dim, range).ok()?,
        _ if total(kept.iter().map(length)) > MAX_TILES_PER_AXIS => return None,
        _ => Picks::along(dim, kept.iter().cloned().flatten().collect()).of(graph, *input).ok()?,
    };
    graph.nodes[*input].axis(dim).cloned()
}

/// Leaves only what gives the `kept` positions of the `axis` of a reduction of `input`, which is an
/// aggregate or a user's function. Returns its new axis, and the positions that the input has kept.
fn cut_reduction(
    graph: &mut Graph,
    input: &mut NodeId,
    roles: &mut [Role],
    axis: &Axis,
    kept: &[Range<u64>],
) -> Option<(Axis, Vec<Range<u64>>)> {
    let gives_axis = |role: &Role| graph.group_axes(role).iter().any(|made| made.dim == axis.dim);
    let Some(at) = roles.iter().position(gives_axis) else {
        return Some((cut_input(graph, input, &axis.dim, kept)?, kept.to_vec()));
    };
    let dim = graph.nodes[*input].axes[at].dim.clone();
    match &mut roles[at] {
        Role::Keys(id) if graph.keyed[*id].axes[0].dim == axis.dim => {
            let (part, elements) = keys::part(graph, *id, kept);
            let span = hull(&elements, 0..elements.len());
            *input = if elements.iter().eq(span.clone()) {
                select::narrow(graph, *input, &dim, &span).ok()?
            } else {
                Picks::along(&dim, elements.clone()).of(graph, *input).ok()?
            };
            *id = part;
            Some((graph.keyed[part].axes[0].clone(), ranges_of(&elements, 0)))
        }
        Role::Intervals(grouped) => {
            let (extents, first) = (graph.extents_of(grouped)?, grouped.range.start);
            let groups: Vec<_> =
                kept.iter().map(|run| first + run.start..first + run.end).collect();
            let skipped = extents.range(first).start;
            let elements = groups.iter().map(|run| extents.stored_range(run));
            let elements = elements.map(|run| run.start - skipped..run.end - skipped);
            let elements = merged(elements.filter(|run| !run.is_empty()).collect());
            cut_input(graph, input, &dim, &elements)?;
            *grouped = only_periods(graph, grouped, &groups)?;
            Some((grouped.clone(), elements))
        }
        _ => None,
    }
}

/// The axis that has only the periods of `grouped` at these `indices`.
fn only_periods(graph: &mut Graph, grouped: &Axis, indices: &[Range<u64>]) -> Option<Axis> {
    if let [range] = indices {
        return Some(Axis { range: range.clone(), ..grouped.clone() });
    }
    let (known, each) = (key(&(&grouped.labels, indices)), || indices.iter().cloned().flatten());
    if !graph.group_ids.contains_key(&known) {
        let all = graph.periods_of(grouped)?;
        graph.periods.push(Periods {
            from: all.from.clone(),
            resampling: all.resampling,
            stored: all.stored.window(&span(indices)?),
            labels: all.labels.take(each()),
            extents: AxisChunks::from_lengths(each().map(|at| length(&all.extents.range(at)))),
            has_gaps: true,
        });
        graph.group_ids.insert(known.clone(), graph.periods.len() - 1);
    }
    let id = graph.group_ids[&known];
    let range = 0..graph.periods[id].extents.count();
    Some(Axis { dim: grouped.dim.clone(), range, labels: AxisLabels::Periods(id) })
}
