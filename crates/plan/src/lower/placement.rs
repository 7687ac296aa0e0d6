//! Decides where each node of a bound plan is computed: in which shuffle, and on which of a tile's
//! groupings.

use std::{collections::BTreeSet, rc::Rc};

use gridshift_grid::Dtype;
use gridshift_reduce::Window;
use serde::Serialize;

use crate::bound::graph::{
    AggregateNode, Axis, FunctionNode, Graph, Node, NodeId, NodeKind, Operand, Role, TileLengths,
    key,
};

/// The elements that a stage shuffles, and the axes along which its tiles must be whole. Aggregates
/// that have the same can share one read.
#[derive(Clone, PartialEq, Serialize)]
pub(super) struct Shuffle {
    pub reader: NodeId,
    /// The role of each of the reader's axes. Periods of the outer axis are left out, as if it were
    /// collapsed, since each branch may have others.
    pub roles: Vec<Role>,
    /// The slowest axis in the numbering of sub-shuffles: the one with keys or periods, or else time.
    pub outer: Option<usize>,
    /// The axis along which functions of series take the gathered elements, if any do.
    pub series_axis: Option<usize>,
    /// The further axes of those functions, each with its halo.
    pub across: Vec<(usize, Window)>,
    /// The user's function that takes the gathered elements, if one does.
    pub function: Option<Rc<FunctionNode>>,
    pub extreme_type: Dtype,
    /// The groupings of the stage's one chain of aggregates, if any is not by all plain years, months
    /// or days. Those fit into one another, so only they can share tiles.
    pub chain: Vec<Option<Axis>>,
}

impl Shuffle {
    /// The shuffle that stores the elements of `node` as they are.
    pub fn gather(graph: &Graph, node: NodeId, chunks: &TileLengths) -> Self {
        Self::reducing(graph, node, &vec![Role::Kept; graph.nodes[node].axes.len()], chunks).0
    }

    /// The shuffle that reduces `node` with these `roles`, and the periods of its outer axis.
    fn reducing(
        graph: &Graph,
        node: NodeId,
        roles: &[Role],
        chunks: &TileLengths,
    ) -> (Self, Option<Axis>) {
        let Node { axes, encoding, .. } = &graph.nodes[node];
        let periods =
            |role: &Role| role.intervals().filter(|axis| graph.periods_of(axis).is_some()).cloned();
        let grouped =
            roles.iter().position(|role| role.keys().is_some() || periods(role).is_some());
        let reduced = axes.iter().zip(roles).filter(|(_, role)| !role.is_kept());
        let reduced: Vec<_> = reduced.map(|(axis, _)| axis.dim.clone()).collect();
        let (mut roles, mut outer_periods) = (roles.to_vec(), None);
        if let Some(at) = grouped
            && let Some(axis) = periods(&roles[at])
        {
            (roles[at], outer_periods) = (Role::Collapsed, Some(axis));
        }
        let shuffle = Self {
            reader: node,
            roles,
            outer: grouped.or_else(|| graph.time_axis(axes, chunks, &reduced)),
            series_axis: None,
            across: Vec::new(),
            function: None,
            extreme_type: encoding.extreme_type,
            chain: Vec::new(),
        };
        (shuffle, outer_periods)
    }
}

/// Where a node that a tile's owner can compute is computed.
#[derive(Clone, PartialEq)]
struct OnTile {
    shuffle: Shuffle,
    /// What each aggregate on the way to the node makes of the outer axis, if it groups it.
    groupings: Vec<Option<Axis>>,
}

/// The placement of every node of a graph.
pub(super) struct Placements<'a> {
    graph: &'a Graph<'a>,
    /// For each node, the node that is computed in its place.
    resolved: Vec<NodeId>,
    /// For each node, the node whose chunks hold its elements.
    stored: Vec<NodeId>,
    /// For each node, the most aggregates and series on a path from a scan to it.
    depths: Vec<u32>,
    /// `None` for the nodes that only a reader can give: scans, concatenations, slices, and maps of those.
    on_tile: Vec<Option<OnTile>>,
}

impl<'a> Placements<'a> {
    pub fn new(graph: &'a Graph, written: impl Iterator<Item = NodeId>) -> Self {
        let computed = computed_groups(graph, written);
        let mut placements = Self {
            graph,
            resolved: Vec::new(),
            stored: Vec::new(),
            depths: Vec::new(),
            on_tile: Vec::new(),
        };
        for (id, node) in graph.nodes.iter().enumerate() {
            let (mut resolved, mut stored, mut on_tile) = (id, id, None);
            let depth = match &node.kind {
                NodeKind::Scan { .. } => 0,
                NodeKind::Concat(concat) => concat
                    .operands()
                    .map(|operand| placements.depth(operand.node))
                    .max()
                    .unwrap_or(0),
                NodeKind::Map { operands, exprs } => {
                    // A tile has no axis along which a map could repeat its operands.
                    let adds_axis = node.axes.len() > graph.nodes[operands[0].node].axes.len();
                    on_tile =
                        placements.place_map(operands).filter(|_| exprs.len() == 1 && !adds_axis);
                    operands.iter().map(|operand| placements.depth(operand.node)).max().unwrap_or(0)
                }
                NodeKind::Aggregate(aggregate) => {
                    on_tile = Some(placements.place_aggregate(aggregate, &node.chunks));
                    placements.depth(aggregate.input) + 1
                }
                NodeKind::Series { input, axis, across, .. } => {
                    let shuffle = Shuffle {
                        series_axis: Some(*axis),
                        across: across.clone(),
                        ..Shuffle::gather(graph, *input, &node.chunks)
                    };
                    on_tile = Some(OnTile { shuffle, groupings: Vec::new() });
                    placements.depth(*input) + 1
                }
                NodeKind::Weighted(weighted) => placements.depth(weighted.input) + 1,
                NodeKind::Contracted(contracted) => {
                    contracted.factors.iter().map(|&own| placements.depth(own)).max().unwrap_or(0)
                        + 1
                }
                NodeKind::Function { call, .. } => {
                    let input = placements.resolve(call.input);
                    let (shuffle, periods) =
                        Shuffle::reducing(graph, input, &call.roles, &node.chunks);
                    let shuffle = Shuffle { function: Some(Rc::clone(call)), ..shuffle };
                    on_tile = Some(placements.on_tile(shuffle, vec![periods]));
                    placements.depth(call.input) + 1
                }
                NodeKind::Slice { whole, pushed_down } => {
                    // A part of what is computed anyway is read from there, and not computed again.
                    let is_shared =
                        groups_key(graph, *whole).is_some_and(|key| computed.contains(&key));
                    resolved = pushed_down
                        .filter(|_| !is_shared)
                        .map_or(id, |node| placements.resolve(node));
                    let part = graph.parts.get(&id).filter(|_| !is_shared);
                    stored = part.map_or(*whole, |part| part.node);
                    // A map is stored only for its slices, by a stage that must come before theirs.
                    let is_map = matches!(graph.nodes[*whole].kind, NodeKind::Map { .. });
                    placements.depth(*whole) + u32::from(is_map)
                }
            };
            placements.resolved.push(resolved);
            placements.stored.push(stored);
            placements.depths.push(depth);
            placements.on_tile.push(on_tile);
        }
        placements
    }

    pub fn resolve(&self, node: NodeId) -> NodeId {
        self.resolved[node]
    }

    /// The node whose chunks hold the elements of the resolved `node`.
    pub fn stored(&self, node: NodeId) -> NodeId {
        self.stored[node]
    }

    pub fn depth(&self, node: NodeId) -> u32 {
        self.depths[node]
    }

    /// The node with sparse weights or a contraction that the readers of the resolved `node` compute: that
    /// node itself, or the one operand of a map.
    pub fn reduced_at_readers(&self, mut node: NodeId) -> Option<NodeId> {
        let nodes = &self.graph.nodes;
        if let NodeKind::Map { operands, .. } = &nodes[node].kind {
            let [Operand { node: only, dropped }] = &operands[..] else { return None };
            node =
                (dropped.is_empty() && nodes[*only].axes == nodes[node].axes).then_some(*only)?;
        }
        matches!(nodes[node].kind, NodeKind::Weighted(_) | NodeKind::Contracted(_)).then_some(node)
    }

    /// The maps, or else the stored node, whose elements the readers of the resolved `node` read.
    pub fn read_for(&self, node: NodeId) -> Vec<NodeId> {
        self.reduced_at_readers(node).map_or_else(|| vec![node], |own| self.graph.inputs(own))
    }

    /// The shuffle on whose tiles the resolved `node` is computed, if there is one.
    pub fn shuffle_of(&self, node: NodeId) -> Option<&Shuffle> {
        self.on_tile[node].as_ref().map(|on_tile| &on_tile.shuffle)
    }

    /// What each aggregate on the way to the resolved `node` makes of its stage's outer axis.
    pub fn groupings_of(&self, node: NodeId) -> &[Option<Axis>] {
        self.on_tile[node].as_ref().map_or(&[], |on_tile| &on_tile.groupings)
    }

    /// The placement of `node`, if a tile operation can read it: it has one value for each cell, and
    /// comes from no user's function.
    fn readable(&self, node: NodeId) -> Option<&OnTile> {
        let node = self.resolve(node);
        let has_layers = matches!(&self.graph.nodes[node].kind, NodeKind::Aggregate(aggregate)
            if aggregate.has_layers);
        self.on_tile[node]
            .as_ref()
            .filter(|on_tile| !has_layers && on_tile.shuffle.function.is_none())
    }

    /// A map is a tile operation if all its operands have the same cells of the same tiles.
    fn place_map(&self, operands: &[Operand]) -> Option<OnTile> {
        let place =
            |operand: &Operand| self.readable(operand.node).filter(|_| operand.dropped.is_empty());
        let first = place(operands.first()?)?;
        operands.iter().all(|operand| place(operand) == Some(first)).then(|| first.clone())
    }

    /// An aggregate is a tile operation if it only joins periods of its input into longer ones, or
    /// makes periods of a series. To
    /// reduce any other axis there, a tile would have to be whole along that too, and a few owners
    /// would get all the input. So every other aggregate is a branch of a shuffle of its own.
    fn place_aggregate(&self, aggregate: &AggregateNode, chunks: &TileLengths) -> OnTile {
        let AggregateNode { input, roles, extreme_type, reduction, .. } = aggregate;
        let (own, periods) = Shuffle::reducing(self.graph, self.resolve(*input), roles, chunks);
        let mut reduced = own.roles.iter().enumerate().filter(|(_, role)| !role.is_kept());
        if let (Some((at, Role::Collapsed)), None) = (reduced.next(), reduced.next())
            && let Some(OnTile { shuffle, groupings }) = self.readable(*input)
        {
            let axis = &self.graph.nodes[*input].axes[at];
            // For updates, all of time is reduced in a later stage, so that each year is kept by itself.
            if shuffle.series_axis.is_none()
                && (periods.is_some() || !self.graph.is_for_updates)
                && shuffle.roles.iter().all(|role| role.intervals().is_none())
                && groupings.last().is_some_and(|inner| inner.as_ref() == Some(axis))
                && self.joins(periods.as_ref(), axis)
            {
                let groupings = groupings.iter().cloned().chain([periods]).collect();
                return self.on_tile(shuffle.clone(), groupings);
            }
            if [shuffle.series_axis, shuffle.outer] == [Some(at); 2]
                && groupings.is_empty()
                && periods.is_some()
                && !reduction.spec().is_order_statistic()
            {
                // A tile of a series is cut between periods. Its first grouping keeps time. A
                // quantile would need one more copy of the tile, and so a larger node (journal 161).
                return self.on_tile(shuffle.clone(), vec![None, periods]);
            }
        }
        self.on_tile(Shuffle { extreme_type: *extreme_type, ..own }, vec![periods])
    }

    fn on_tile(&self, mut shuffle: Shuffle, groupings: Vec<Option<Axis>>) -> OnTile {
        let mut periods = groupings.iter().flatten().filter_map(|axis| self.graph.periods_of(axis));
        if periods.any(|periods| periods.resampling.period().is_none() || periods.has_gaps) {
            shuffle.chain.clone_from(&groupings);
        }
        OnTile { shuffle, groupings }
    }

    /// Whether each of the `outer` groups is one or more of the `inner` periods.
    fn joins(&self, outer: Option<&Axis>, inner: &Axis) -> bool {
        let periods = outer.and_then(|axis| self.graph.periods_of(axis));
        mean_seconds(self.graph, outer) >= mean_seconds(self.graph, Some(inner))
            && periods.is_none_or(|periods| periods.extents.shortest() > 0)
    }
}

/// The mean length of the periods of a `grouped` axis. `None` is the whole selection, and the longest.
pub(crate) fn mean_seconds(graph: &Graph, grouped: Option<&Axis>) -> i64 {
    let periods = grouped.and_then(|axis| graph.periods_of(axis));
    periods.map_or(i64::MAX, |periods| periods.resampling.frequency.mean_seconds())
}

/// Equal for the aggregates that make the same groups of the same input, and for the results of one
/// series or one call.
fn groups_key(graph: &Graph, node: NodeId) -> Option<String> {
    match &graph.nodes[node].kind {
        NodeKind::Aggregate(own) => Some(key(&(own.input, &own.roles))),
        NodeKind::Function { call, .. } => Some(key(call)),
        NodeKind::Series { .. } => Some(key(&node)),
        _ => None,
    }
}

/// The [`groups_key`] of each node that `written` needs, if selections are pushed down.
fn computed_groups(graph: &Graph, written: impl Iterator<Item = NodeId>) -> BTreeSet<String> {
    let (mut open, mut needed) = (written.collect::<Vec<_>>(), BTreeSet::new());
    while let Some(id) = open.pop() {
        if needed.insert(id) {
            open.extend(graph.inputs(id));
        }
    }
    needed.into_iter().filter_map(|id| groups_key(graph, id)).collect()
}
