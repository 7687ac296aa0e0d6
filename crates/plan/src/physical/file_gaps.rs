//! Refusing a request that combines time steps across a file that is missing (journal 2407).
//!
//! A copy shows a gap by its labels. A sum, a window or a user's function along time would hide it.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::once,
    sync::Arc,
};

use gridshift_grid::{DateComponent, FileGap, InvalidRequest, Labels, Period, Sel, select};

use crate::{
    bound::graph::{Axis, AxisLabels, ConcatNode, ConcatPart, Graph, NodeId, NodeKind, Role},
    logical::{
        LogicalPlan,
        operator::{Operator, Selection, Selector},
    },
};

/// A [`FileGap`] has its dates to the second.
const ROUNDING_NANOS: i128 = 1_000_000_000;

/// The variables with gaps that a node is computed from, by the address of those gaps. Each has the
/// indices of the gaps that no concatenation has filled.
type OpenGaps<'a> = BTreeMap<usize, (&'a String, BTreeSet<usize>)>;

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
    let mut sources = BTreeMap::<NodeId, OpenGaps>::new();
    for id in needed.into_iter().rev() {
        let mut own = OpenGaps::new();
        for (address, (variable, gaps)) in graph.inputs(id).iter().flat_map(|input| &sources[input])
        {
            own.entry(*address).or_insert((variable, BTreeSet::new())).1.extend(gaps);
        }
        match &graph.nodes[id].kind {
            NodeKind::Scan { variable, .. } => {
                own.extend(
                    graph.dataset.file_gaps.get(variable).map(|gaps| {
                        (Arc::as_ptr(gaps).addr(), (variable, (0..gaps.len()).collect()))
                    }),
                );
            }
            NodeKind::Concat(concat) if !own.is_empty() => {
                let steps = stored_steps(graph, concat);
                for (variable, gaps) in own.values_mut() {
                    gaps.retain(|&at| !is_filled(&graph.dataset.file_gaps[*variable][at], &steps));
                }
            }
            _ => {}
        }
        for (axis, role) in combined_axes(graph, id).into_iter().filter(|_| !own.is_empty()) {
            let (span, years) = (span_of(graph, axis), whole_years(graph, axis));
            for (variable, gaps) in own.values().collect::<BTreeSet<_>>() {
                let is_crossed = |gap: &&FileGap| match span {
                    Some(_) if years.as_ref().is_some_and(|years| is_outside(gap, years)) => false,
                    Some(span) => is_hidden(graph, gap, span, role, &selections),
                    None => crosses_by_index(graph, axis, gap),
                };
                if let Some(gap) = listed(graph, variable, gaps).find(is_crossed) {
                    return Err(refusal(variable, gap, span.is_some()));
                }
            }
        }
        // A difference or a lag combines one variable with itself at other steps.
        if let Some((operands, axes)) = lined_up(graph, id) {
            for (address, (variable, gaps)) in &own {
                let nodes = operands.iter().copied();
                let nodes: Vec<_> =
                    nodes.filter(|node| sources[node].contains_key(address)).collect();
                for span in axes.iter().filter_map(|axis| lagged_span(graph, &nodes, axis)) {
                    if let Some(gap) = listed(graph, variable, gaps).find(|gap| lies_in(gap, span))
                    {
                        return Err(refusal(variable, gap, true));
                    }
                }
            }
        }
        sources.insert(id, own);
    }
    Ok(())
}

fn listed<'a>(
    graph: &'a Graph,
    variable: &str,
    indices: &'a BTreeSet<usize>,
) -> impl Iterator<Item = &'a FileGap> + use<'a> {
    let gaps = &graph.dataset.file_gaps[variable];
    indices.iter().map(|&at| &gaps[at])
}

/// The dates of the steps that the parts of `concat` read from sources. Padding has none. Nor have
/// parts that overlap or are out of order, which are no one series.
fn stored_steps(graph: &Graph, concat: &ConcatNode) -> BTreeSet<i128> {
    let of_part = |part: &ConcatPart| {
        let nodes = part.operands.iter().map(|operand| &graph.nodes[operand.node]);
        let mut along = nodes.filter_map(|node| Some((&node.kind, node.axis(&concat.dim)?)));
        let is_stored = along.clone().all(|(kind, _)| matches!(kind, NodeKind::Scan { .. }));
        along.next().filter(|_| is_stored).map(|(_, axis)| axis)
    };
    let spans = concat.parts.iter().filter_map(of_part).flat_map(|axis| spans_of_each(graph, axis));
    let steps: Vec<_> = spans.flatten().map(|[start, _]| start).collect();
    let is_one_series = steps.is_sorted_by(|earlier, later| earlier < later);
    steps.into_iter().filter(|_| is_one_series).collect()
}

/// Whether `steps` lie so close together within `gap` that none is missing there.
fn is_filled(gap: &FileGap, steps: &BTreeSet<i128>) -> bool {
    let [before, first, after] = [0, 1, 3].map(|index| gap.dates.nanos_since_1970(index));
    let inside = steps.range(before..).copied().take_while(|&step| step < after);
    let mut pairs = once(before).chain(inside.clone()).zip(inside.chain([after]));
    pairs.all(|(earlier, later)| 2 * (later - earlier) < 3 * (first - before))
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
    let mut packed = &[][..];
    let (input, roles) = match &graph.nodes[id].kind {
        NodeKind::Aggregate(aggregate) => (aggregate.input, &aggregate.roles),
        // Like a series, a method may keep an axis along which it combines elements.
        NodeKind::Function { call, .. } if call.function.code.is_method() => {
            let axes = graph.nodes[call.input].axes.iter().zip(&call.function.axes);
            return axes.filter(|(_, own)| own.is_core).map(|(axis, _)| (axis, None)).collect();
        }
        NodeKind::Function { call, .. } => {
            packed = &call.packed;
            (call.input, &call.roles)
        }
        NodeKind::Series { input, axis, across, .. } => {
            let places = across.iter().map(|(at, _)| at).chain([axis]);
            return places.map(|&at| (&graph.nodes[*input].axes[at], None)).collect();
        }
        NodeKind::Contracted(contracted) => {
            return contracted
                .over
                .iter()
                .map(|over| (&over.axis, Some(&Role::Collapsed)))
                .collect();
        }
        _ => return Vec::new(),
    };
    let all = graph.nodes[input].axes.iter().zip(roles).skip((!packed.is_empty()).into());
    let all = all.chain(packed.iter().map(|(axis, role)| (axis, role)));
    all.filter(|(_, role)| !role.is_kept()).map(|(axis, role)| (axis, Some(role))).collect()
}

/// The operands that the node `id` takes element by element, if it does, and the axes of those elements.
fn lined_up<'a>(graph: &'a Graph, id: NodeId) -> Option<(Vec<NodeId>, Vec<&'a Axis>)> {
    let kept = graph.nodes[id].axes.iter();
    match &graph.nodes[id].kind {
        NodeKind::Map { .. } => Some((graph.inputs(id), kept.collect())),
        NodeKind::Contracted(contracted) => {
            let operands = contracted.factors.iter().flat_map(|&factor| graph.inputs(factor));
            let reduced = contracted.over.iter().map(|over| &over.axis);
            Some((operands.collect(), kept.chain(reduced).collect()))
        }
        _ => None,
    }
}

/// The time steps of two of the `operands` along `axis`, if they overlap and yet are not the same.
fn lagged_span(graph: &Graph, operands: &[NodeId], axis: &Axis) -> Option<[i128; 2]> {
    let each = operands.iter().filter_map(|&node| graph.nodes[node].axis(&axis.dim));
    let each = each.filter(|own| own.len() == axis.len());
    let dated: Vec<_> = each.filter_map(|own| Some((span_of(graph, own)?, own))).collect();
    let spans = dated.iter().map(|(span, _)| *span);
    let (first, last) = (spans.clone().min()?, spans.max()?);
    // A roll has the same steps in another order.
    let is_reordered = |(_, own): &(_, &Axis)| {
        *own != dated[0].1 && spans_of_each(graph, own).ne(spans_of_each(graph, dated[0].1))
    };
    let is_lagged =
        if first == last { dated.iter().any(is_reordered) } else { last[0] <= first[1] };
    is_lagged.then(|| [first[0], first[1].max(last[1])])
}

/// The [`span_of`] each element of `axis`.
fn spans_of_each(graph: &Graph, axis: &Axis) -> impl Iterator<Item = Option<[i128; 2]>> {
    axis.range.clone().map(move |at| span_of(graph, &Axis { range: at..at + 1, ..axis.clone() }))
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

/// The years of the source that `axis` was picked from, if it has all their steps and no other.
fn whole_years(graph: &Graph, axis: &Axis) -> Option<BTreeSet<i64>> {
    let AxisLabels::Taken(_) = axis.labels else { return None };
    let (mut from, mut picked) = (axis, axis.range.clone().collect::<BTreeSet<_>>());
    while let AxisLabels::Taken(taken) = from.labels {
        let [(earlier, indices)] = &graph.takes[taken].from[..] else { return None };
        (from, picked) =
            (earlier, picked.range(..indices.len()).map(|&at| indices.get(at)).collect());
    }
    let times = graph.times(from).filter(|_| matches!(from.labels, AxisLabels::Source(_)))?;
    let year = |at| times.component(DateComponent::Year, at);
    let years: BTreeSet<_> = picked.iter().map(|&at| year(at)).collect();
    let of_years = (0..times.count()).filter(|&at| years.contains(&year(at)));
    of_years.eq(picked).then_some(years)
}

/// Whether `gap` lies in years that have other steps, and are not among the selected `years`.
/// A year that is missing as a whole may have been meant.
fn is_outside(gap: &FileGap, years: &BTreeSet<i64>) -> bool {
    let [before, first, last, after] =
        [0, 1, 2, 3].map(|index| gap.dates.component(DateComponent::Year, index));
    (first..=last).all(|year| [before, after].contains(&year) && !years.contains(&year))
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
    let advice = "add the missing files, or to compute without them pass --time-gaps allow\n  \
                  For an archive that holds the same part of every year or day, pass --time-gaps recurring";
    InvalidRequest::variable(variable.rsplit('/').next().unwrap_or(variable), problem, advice)
}
