//! Refusing a request that combines time steps across a file that is missing (journal 2407).
//!
//! A copy shows a gap by its labels. A sum, a window or a user's function along time would hide it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::{FileGap, InvalidRequest, Labels, Period, Sel, select};

use crate::{
    bound::graph::{Axis, AxisLabels, Graph, NodeId, NodeKind, Role},
    logical::{
        LogicalPlan,
        operator::{Operator, Selection, Selector},
    },
};

/// A [`FileGap`] has its dates to the second.
const ROUNDING_NANOS: i128 = 1_000_000_000;

/// Refuses `plan` if one of the `written` nodes combines the steps around a gap.
pub(super) fn check(
    graph: &Graph,
    plan: &LogicalPlan,
    written: impl Iterator<Item = NodeId>,
) -> Result<(), InvalidRequest> {
    if graph.dataset.file_gaps.is_empty() {
        return Ok(());
    }
    let (mut open, mut needed) = (written.collect::<BTreeSet<_>>(), Vec::new());
    while let Some(id) = open.pop_last() {
        needed.push(id);
        open.extend(graph.inputs(id));
    }
    let selections = selections_by_label(plan);
    // For each node, the variables with gaps that it is computed from, by the address of those gaps.
    let mut sources = BTreeMap::<NodeId, BTreeMap<_, &String>>::new();
    for id in needed.into_iter().rev() {
        let mut own: BTreeMap<_, _> =
            graph.inputs(id).iter().flat_map(|input| sources[input].clone()).collect();
        if let NodeKind::Scan { variable, .. } = &graph.nodes[id].kind {
            own.extend(
                graph
                    .dataset
                    .file_gaps
                    .get(variable)
                    .map(|gaps| (Arc::as_ptr(gaps).addr(), variable)),
            );
        }
        for (axis, role) in combined_axes(graph, id).into_iter().filter(|_| !own.is_empty()) {
            let span = span_of(graph, axis);
            let is_crossed = |gap: &&FileGap| match span {
                Some(span) => is_hidden(graph, gap, span, role, &selections),
                None => crosses_by_index(graph, axis, gap),
            };
            for &variable in own.values().collect::<BTreeSet<_>>() {
                let mut gaps = graph.dataset.file_gaps[variable].iter();
                if let Some(gap) = gaps.find(is_crossed) {
                    return Err(refusal(variable, gap, span.is_some()));
                }
            }
        }
        // A difference or a lag combines one variable with itself at other steps.
        if let NodeKind::Map { operands, .. } = &graph.nodes[id].kind {
            for (address, &variable) in &own {
                let nodes = operands.iter().map(|operand| operand.node);
                let nodes: Vec<_> =
                    nodes.filter(|node| sources[node].contains_key(address)).collect();
                for span in
                    graph.nodes[id].axes.iter().filter_map(|axis| lagged_span(graph, &nodes, axis))
                {
                    let mut gaps = graph.dataset.file_gaps[variable].iter();
                    if let Some(gap) = gaps.find(|gap| lies_in(gap, span)) {
                        return Err(refusal(variable, gap, true));
                    }
                }
            }
        }
        sources.insert(id, own);
    }
    Ok(())
}

fn selections_by_label(plan: &LogicalPlan) -> Vec<Sel> {
    let of_operator = |operator: &Operator| match operator {
        Operator::Select(select)
            if matches!(select.by, Selector::Label(_) | Selector::Between(..)) =>
        {
            match select.selection() {
                Selection::ByLabel(sel) => Some(sel),
                Selection::ByIndex(_) => None,
            }
        }
        _ => None,
    };
    plan.operators().iter().filter_map(of_operator).collect()
}

/// The axes of its input along which the node `id` combines elements, each with its role if it has one.
fn combined_axes<'a>(graph: &'a Graph, id: NodeId) -> Vec<(&'a Axis, Option<&'a Role>)> {
    let (input, roles) = match &graph.nodes[id].kind {
        NodeKind::Aggregate(aggregate) => (aggregate.input, &aggregate.roles),
        NodeKind::Function { call, .. } => (call.input, &call.roles),
        NodeKind::Series { input, axis, across, .. } => {
            let places = across.iter().map(|(at, _)| at).chain([axis]);
            return places.map(|&at| (&graph.nodes[*input].axes[at], None)).collect();
        }
        _ => return Vec::new(),
    };
    let all = graph.nodes[input].axes.iter().zip(roles);
    all.filter(|(_, role)| !role.is_kept()).map(|(axis, role)| (axis, Some(role))).collect()
}

/// The time steps of two of the `operands` along `axis`, if they overlap and yet are not the same.
fn lagged_span(graph: &Graph, operands: &[NodeId], axis: &Axis) -> Option<[i128; 2]> {
    let each = operands.iter().filter_map(|&node| graph.nodes[node].axis(&axis.dim));
    let spans: BTreeSet<_> =
        each.filter(|own| own.len() == axis.len()).filter_map(|own| span_of(graph, own)).collect();
    let (first, last) = (spans.first()?, spans.last()?);
    (first != last && last[0] <= first[1]).then(|| [first[0], first[1].max(last[1])])
}

/// The earliest and the latest time step that `axis` stands for, if it has any. They are dated as in the
/// source, whatever labels they have got since (journal 2711).
fn span_of(graph: &Graph, axis: &Axis) -> Option<[i128; 2]> {
    if let Some(span) = picked_from(graph, axis).iter().find_map(|from| span_of(graph, from)) {
        return Some(span);
    }
    if let Some(periods) = graph.periods_of(axis).filter(|periods| !periods.has_gaps) {
        let (steps, first) = (periods.extents.stored_range(&axis.range), periods.from.range.start);
        return span_of(
            graph,
            &Axis { range: first + steps.start..first + steps.end, ..periods.from.clone() },
        );
    }
    labelled_span(graph, axis)
}

/// The earliest and the latest date among the labels of `axis`.
fn labelled_span(graph: &Graph, axis: &Axis) -> Option<[i128; 2]> {
    let times = graph.times(axis)?;
    let indices = axis.range.start..axis.range.end.min(times.count());
    let instants = indices.map(|index| times.nanos_since_1970(index));
    Some([instants.clone().min()?, instants.max()?])
}

/// Whether `axis`, which has no dates, has steps on both sides of `gap`.
fn crosses_by_index(graph: &Graph, axis: &Axis, gap: &FileGap) -> bool {
    let is_stored = matches!(axis.labels, AxisLabels::Source(_)) && axis.dim == gap.dim;
    is_stored && axis.range.start < gap.index && gap.index < axis.range.end
        || picked_from(graph, axis).iter().any(|from| crosses_by_index(graph, from, gap))
}

/// The stretch of each axis from which the elements of `axis` were picked, if they were.
fn picked_from(graph: &Graph, axis: &Axis) -> Vec<Axis> {
    let AxisLabels::Taken(taken) = axis.labels else { return Vec::new() };
    let stretches = graph.takes[taken].from.iter().filter_map(|(from, indices)| {
        let picked =
            (axis.range.start..axis.range.end.min(indices.len())).map(|at| indices.get(at));
        Some(Axis { range: picked.clone().min()?..picked.max()? + 1, ..from.clone() })
    });
    stretches.collect()
}

fn lies_in(gap: &FileGap, [start, end]: [i128; 2]) -> bool {
    start <= gap.dates.nanos_since_1970(2) && gap.dates.nanos_since_1970(1) <= end
}

/// Whether steps of `gap` would have been among those from `start` to `end`, which are combined in this `role`.
/// A gap at either end counts if it reaches into the same period, or into the selected dates.
fn is_hidden(
    graph: &Graph,
    gap: &FileGap,
    [start, end]: [i128; 2],
    role: Option<&Role>,
    selections: &[Sel],
) -> bool {
    let [before, after] = [0, 3].map(|index| gap.dates.nanos_since_1970(index));
    let belong_together = |present: u64, missing: u64| {
        let both = present.min(missing)..present.max(missing) + 1;
        let periods = role.and_then(Role::intervals).and_then(|axis| graph.periods_of(axis));
        let labels = Labels::Times(gap.dates.clone());
        let selected = selections
            .iter()
            .filter_map(|sel| select::by_label(sel, Some(&labels), 0..4, false).ok());
        let mut selected = selected.filter(|range| range.contains(&present)).peekable();
        // A mask such as `time.dt.year == 2071` does not say which of the missing steps it would take.
        if periods.is_none() && selected.peek().is_none() {
            let [ours, theirs] =
                [present, missing].map(|at| gap.dates.period_label(Period::Year, at));
            return start < end && ours == theirs;
        }
        periods.is_some_and(|periods| gap.dates.resample(&periods.resampling, &both, 1).is_ok())
            || selected.peek().is_some() && selected.all(|range| range.contains(&missing))
    };
    lies_in(gap, [start, end])
        || (end - before).abs() < ROUNDING_NANOS && belong_together(0, 1)
        || (start - after).abs() < ROUNDING_NANOS && belong_together(3, 2)
}

fn refusal(
    variable: &str,
    FileGap { dates, place, dim, .. }: &FileGap,
    has_dates: bool,
) -> InvalidRequest {
    let problem = if has_dates {
        format!("has no steps between {} and {}, {place}", dates.label(0), dates.label(3))
    } else {
        format!("has a gap along `{dim}`, {place}")
    };
    let advice = "add the missing files, or to compute without them pass --time-gaps allow";
    InvalidRequest::variable(variable.rsplit('/').next().unwrap_or(variable), problem, advice)
}
