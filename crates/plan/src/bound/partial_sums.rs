//! Splits a reduction over all years in two, so that an update reads only the years that changed (journal 1561).
//!
//! ```text
//!   x ─► mean over time     becomes     x ─► exact sum and count of each year ─► their merge
//! ```
//!
//! A climatology is split by months, if each lies in one of its groups. Any other keeps all its groups for each
//! *span* of one or more years (journal 1923).

use std::{collections::BTreeSet, rc::Rc};

use gridshift_grid::{
    AxisChunks, Encoding, Frequency, InvalidRequest, Period, Resampling, index::product,
};
use gridshift_reduce::{Expr, MinCount, OutputArray, Reduction};

use super::{
    graph::{AggregateNode, Axis, AxisLabels, Graph, Node, NodeId, NodeKind, Operand, Role},
    keys,
    periods::split,
};

/// The axis of the terms of a partial sum. No source can have this name.
const TERM_DIM: &str = "/term";
/// A period's input must be this many times as large as what is stored of it.
const MIN_SAVING: f64 = 2.0;
/// The same for a span that is merged no further. Every update reads what is stored of all spans.
const SPAN_SAVING: f64 = 6.0;
/// How many of the last years are spans by themselves.
const RECENT_YEARS: u64 = 2;
/// The most spans of the full length. Each is a sub-shuffle.
const MAX_FULL_SPANS: u64 = 48;
/// The size of a term, and of a count.
const NUMBER_BYTES: u64 = 8;

/// The roles of the two aggregates that one becomes.
struct Steps {
    by_period: Vec<Role>,
    /// One for each axis of the first aggregate's result.
    merging: Vec<Role>,
    /// The most elements in one cell of that result.
    longest: u64,
}

/// For each of `reductions`, a node that gives what it does of the groups of `counting`, from partial
/// results of `input`. `None` if one cannot be merged, or if that would save too little.
pub(super) fn merged(
    graph: &mut Graph,
    input: NodeId,
    counting: &AggregateNode,
    reductions: &[Reduction],
) -> Result<Option<Vec<NodeId>>, InvalidRequest> {
    let Some(Steps { by_period, merging, longest }) = steps(graph, input, counting) else {
        return Ok(None);
    };
    let Node { encoding, .. } = graph.nodes[input].clone();
    let partial = Reduction::partial_sum(&encoding, longest);
    let is_extreme = |reduction: &Reduction| ["min", "max"].contains(&reduction.name());
    let is_float = counting.extreme_type.is_float();
    let can_merge =
        |own: &Reduction| is_extreme(own) && is_float || own.merging(&partial, &encoding).is_some();
    if !reductions.iter().all(can_merge) {
        return Ok(None);
    }

    let first = AggregateNode { input, roles: by_period, ..counting.clone() };
    let terms = add(
        graph,
        AggregateNode { reduction: partial.clone(), has_layers: true, ..first.clone() },
    )?;
    let counts = add(graph, first.clone())?;
    let pairs = side_by_side(graph, &[terms, counts])?;
    let merge = |reduction: &Reduction| {
        let second = if let Some(reduction) = reduction.merging(&partial, &encoding) {
            let roles = [&[Role::Collapsed], &merging[..]].concat();
            AggregateNode { input: pairs, roles, reduction, ..counting.clone() }
        } else {
            let own = AggregateNode { reduction: reduction.clone(), ..first.clone() };
            let mut input = add(graph, own.clone())?;
            // Only a map has room for the axes of several keys.
            if merging.iter().any(|role| graph.group_axes(role).len() > 1) {
                input = side_by_side(graph, &[input])?;
            }
            AggregateNode { input, roles: merging.clone(), ..own }
        };
        add(graph, second)
    };
    reductions.iter().map(merge).collect::<Result<_, _>>().map(Some)
}

/// How the groups of `counting` are made of periods, if they span several years of `input`.
fn steps(graph: &mut Graph, input: NodeId, counting: &AggregateNode) -> Option<Steps> {
    let (axes, roles) = (graph.nodes[input].axes.clone(), &counting.roles);
    let is_time = |at: &usize| !roles[*at].is_kept() && graph.times(&axes[*at]).is_some();
    let time = (0..axes.len()).find(is_time)?;
    let is_plain = |at: usize| matches!(roles[at], Role::Kept | Role::Collapsed);
    let (along, keyed) = (&axes[time], roles[time].keys());
    // The mean of dates is checked against the range of dates, which their sum would exceed.
    if !graph.is_for_updates
        || graph.nodes[input].encoding.date_range.is_some()
        || counting.has_layers
        || counting.min_count != MinCount::default()
        || graph.has_empty_group(roles)
        || graph.periods_of(along).is_some()
        || !(0..axes.len()).all(|at| is_plain(at) || at == time && keyed.is_some())
        || keyed.is_some_and(|id| graph.keyed[id].window.is_some())
    {
        return None;
    }
    let encoding = &graph.nodes[input].encoding;
    let stored_bytes = (Reduction::partial_sum(encoding, 1).layers() + 1) * NUMBER_BYTES;
    let collapsed = (0..axes.len()).filter(|&at| at != time && roles[at] == Role::Collapsed);
    let step_len = product(collapsed.map(|at| axes[at].len()));
    // The size of one partial result, in time steps of the input.
    let cost = stored_bytes as f64 / step_len as f64 / encoding.dtype.bytes() as f64;
    let steps = |first: Role, second: Role, longest: u64| {
        let mut by_period = roles.clone();
        by_period[time] = first;
        let left = by_period.iter().filter(|own| **own != Role::Collapsed);
        let merging =
            left.map(|own| if own.is_kept() { Role::Kept } else { second.clone() }).collect();
        Steps { by_period, merging, longest: longest.saturating_mul(step_len) }
    };
    let periods_of = |graph: &mut Graph, period| {
        let how = Resampling::from(Frequency::from(period));
        let periods = graph.grouped(along, how, |graph| split(graph, along, how)).ok()?;
        Some((graph.extents_of(&periods)?.clone(), periods)).filter(|(all, _)| all.count() > 1)
    };
    let (years, _) = periods_of(graph, Period::Year)?;
    for period in [Period::Year, Period::Month] {
        let (extents, periods) = periods_of(graph, period)?;
        if extents.longest() as f64 >= MIN_SAVING * cost
            && let Some(second) = keyed.map_or(Some(Role::Collapsed), |id| {
                keys::of_periods(graph, id, &extents).map(Role::Keys)
            })
        {
            return Some(steps(Role::Intervals(periods), second, extents.longest()));
        }
    }
    let id = keyed?;
    let groups = product(graph.keyed[id].axes.iter().map(Axis::len));
    let spans = spans(&years, groups as f64 * cost).filter(|spans| spans.shortest() > 0)?;
    let [within, over] = keys::within_spans(graph, id, along, &spans)?;
    Some(steps(Role::Keys(within), Role::Keys(over), spans.longest()))
}

/// The spans of whole `years` that each keep partial results as large as `cost` time steps. `None` if those
/// would save too little.
///
/// The last years stay apart, since appends and corrections change them. Earlier ones are merged by powers
/// of two, as in a binary counter, until a span is large enough.
fn spans(years: &AxisChunks, cost: f64) -> Option<AxisChunks> {
    let (count, year) = (years.count(), years.longest() as f64);
    let wanted = (SPAN_SAVING * cost / year).ceil() as u64;
    let longest = wanted.max(count.div_ceil(MAX_FULL_SPANS)).checked_next_power_of_two()?;
    // The exact number of spans goes up and down with the years, and the plan would flip with it.
    let max_spans = (count / longest + u64::from(longest.ilog2()) + RECENT_YEARS).min(count);
    if (count as f64) * year < MIN_SAVING * max_spans as f64 * cost {
        return None;
    }
    let (mut first, mut lengths) = (0, Vec::new());
    while first < count {
        let old = (count - first).saturating_sub(RECENT_YEARS);
        let end = first + (1 << old.clamp(1, longest).ilog2());
        lengths.push(years.range(end - 1).end - years.range(first).start);
        first = end;
    }
    Some(AxisChunks::from_lengths(lengths))
}

/// A map that gives the values of each of `nodes`, along the axes of the first.
fn side_by_side(graph: &mut Graph, nodes: &[NodeId]) -> Result<NodeId, InvalidRequest> {
    let exprs: Vec<_> = (0..).zip(nodes).map(|(number, _)| Expr::input(number)).collect();
    let encodings: Vec<_> = nodes.iter().map(|&node| graph.nodes[node].encoding.clone()).collect();
    let encoding = Expr::common_result(&exprs, &encodings)?;
    let operands = nodes.iter().map(|&node| Operand { node, dropped: BTreeSet::new() }).collect();
    graph.add(NodeKind::Map { operands, exprs }, graph.nodes[nodes[0]].axes.clone(), encoding)
}

fn add(graph: &mut Graph, aggregate: AggregateNode) -> Result<NodeId, InvalidRequest> {
    let AggregateNode { input, roles, reduction, extreme_type, .. } = &aggregate;
    let mut axes = graph.reduced_axes(*input, roles);
    if aggregate.has_layers {
        let range = 0..reduction.layers();
        let labels = AxisLabels::Quantiles(range.clone().map(|term| term as f64).collect());
        axes.insert(0, Axis { dim: TERM_DIM.into(), range, labels });
    }
    let read = Encoding { extreme_type: *extreme_type, ..graph.nodes[*input].encoding.clone() };
    let encoding = OutputArray::of(reduction, &read).encoding();
    let kind = NodeKind::Aggregate(Box::new(aggregate));
    graph.add_node(Node { kind, axes, encoding, chunks: Rc::default() })
}
