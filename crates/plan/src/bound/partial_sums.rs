//! Splits a reduction over all years in two, so that an update reads only the years that changed (journal 1561).
//!
//! ```text
//!   x ─► mean over time     becomes     x ─► exact sum and count of each year ─► their merge
//! ```
//!
//! A climatology is split by months or by days, if each of those lies in one of its groups.

use std::{collections::BTreeSet, rc::Rc};

use gridshift_grid::{Encoding, Frequency, InvalidRequest, Period, Resampling, index::product};
use gridshift_reduce::{Expr, MinCount, OutputArray, Reduction};

use super::{
    graph::{AggregateNode, Axis, AxisLabels, Graph, Node, NodeId, NodeKind, Operand, Role},
    keys,
    periods::split,
};

/// The axis of the terms of a partial sum. No source can have this name.
const TERM_DIM: &str = "/term";
/// A period's input must be this many times as large as what is stored of it.
const MIN_SAVING: u64 = 2;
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
    let stored_bytes = (partial.layers() + 1) * NUMBER_BYTES;
    if !reductions.iter().all(can_merge)
        || longest.saturating_mul(encoding.dtype.bytes() as u64) < MIN_SAVING * stored_bytes
    {
        return Ok(None);
    }

    let first = AggregateNode { input, roles: by_period, ..counting.clone() };
    let terms = add(
        graph,
        AggregateNode { reduction: partial.clone(), has_layers: true, ..first.clone() },
    )?;
    let operands = [terms, add(graph, first.clone())?];
    let exprs = vec![Expr::input(0), Expr::input(1)];
    let paired =
        Expr::common_result(&exprs, &operands.map(|node| graph.nodes[node].encoding.clone()))?;
    let operands = operands.map(|node| Operand { node, dropped: BTreeSet::new() }).into();
    let pairs =
        graph.add(NodeKind::Map { operands, exprs }, graph.nodes[terms].axes.clone(), paired)?;
    let merge = |reduction: &Reduction| {
        let second = if let Some(reduction) = reduction.merging(&partial, &encoding) {
            let roles = [&[Role::Collapsed], &merging[..]].concat();
            AggregateNode { input: pairs, roles, reduction, ..counting.clone() }
        } else {
            let own = AggregateNode { reduction: reduction.clone(), ..first.clone() };
            AggregateNode { input: add(graph, own.clone())?, roles: merging.clone(), ..own }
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
    if !graph.is_for_updates
        || counting.min_count != MinCount::default()
        || graph.has_empty_group(roles)
        || graph.periods_of(along).is_some()
        || !(0..axes.len()).all(|at| is_plain(at) || at == time && keyed.is_some())
        || keyed
            .is_some_and(|id| graph.keyed[id].axes.len() > 1 || graph.keyed[id].window.is_some())
    {
        return None;
    }
    for period in [Period::Year, Period::Month, Period::Day] {
        let how = Resampling::from(Frequency::from(period));
        let periods = graph.grouped(along, how, |graph| split(graph, along, how)).ok()?;
        let extents = graph.extents_of(&periods)?.clone();
        if extents.count() < 2 {
            return None;
        }
        let role = match keyed.map(|id| keys::of_periods(graph, id, &extents)) {
            None => Role::Collapsed,
            Some(Some(id)) => Role::Keys(id),
            Some(None) => continue,
        };
        let mut by_period = roles.clone();
        by_period[time] = Role::Intervals(periods);
        let collapsed = axes.iter().zip(&by_period).filter(|(_, role)| **role == Role::Collapsed);
        let longest = product(collapsed.map(|(along, _)| along.len()).chain([extents.longest()]));
        let left = by_period.iter().filter(|own| **own != Role::Collapsed);
        let merging =
            left.map(|own| if own.is_kept() { Role::Kept } else { role.clone() }).collect();
        return Some(Steps { by_period, merging, longest });
    }
    None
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
