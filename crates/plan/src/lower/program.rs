//! Turns the nodes that one stage computes into its [`Program`]: branches, tile operations and
//! outputs.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::InvalidRequest;
use gridshift_reduce::{Aggregation, MinCount, Program, ResultType, TileOp};

use super::placement::{Placements, Shuffle};
use crate::bound::graph::{Axis, Graph, NodeId, NodeKind, Role};

/// The most arrays that a stage computes on a tile, and the most that it writes. A task lists them.
const MAX_TILE_ARRAYS: usize = 256;
/// The most branches in a stage. A reader passes each element to every one.
const MAX_BRANCHES: usize = 32;

/// One output of a stage.
#[derive(Clone, Copy)]
pub(crate) struct Target {
    pub node: NodeId,
    /// The output's index among the arrays of the result. `None` for an intermediate output.
    pub written: Option<usize>,
}

/// One way in which a stage groups the outer axis of its tiles.
#[derive(Clone)]
pub(crate) struct Grouping {
    /// The periods whose cells the grouping reduces. `None` if it reduces the shuffled elements.
    pub of_cells: Option<Axis>,
    /// The grouping's own periods. `None` if it has one group, or if the stage keeps time.
    pub periods: Option<Axis>,
}

/// The program that only moves elements into tiles.
pub(super) fn gather() -> Program {
    Program::new(Vec::new(), MinCount::default())
}

/// The program that computes `targets` on the tiles of `shuffle`. It puts them in the order of its
/// outputs.
pub(super) fn build(
    graph: &Graph,
    placements: &Placements,
    shuffle: &Shuffle,
    targets: &mut [Target],
) -> Result<(Program, Vec<Grouping>), InvalidRequest> {
    if placements.shuffle_of(targets[0].node) != Some(shuffle) {
        return Ok((gather(), Vec::new()));
    }
    if let Some(call) = &shuffle.function {
        check_limit(call.function.outputs.len().max(targets.len()), MAX_TILE_ARRAYS, "arrays")?;
        let number = |target: &Target| match graph.nodes[target.node].kind {
            NodeKind::Function { output, .. } => output,
            _ => unreachable!("only a function's own outputs are computed on its tiles"),
        };
        targets.sort_by_key(number);
        let (function, outputs) =
            (Some(call.function.clone()), targets.iter().map(number).collect());
        let periods = placements.groupings_of(targets[0].node)[0].clone();
        let grouping = Grouping { of_cells: None, periods };
        return Ok((Program { function, outputs, ..Program::default() }, vec![grouping]));
    }
    let mut builder = Builder {
        graph,
        placements,
        program: Program::default(),
        groupings: Vec::from_iter(shuffle.series_axis.map(|_| &[][..])),
        numbers: BTreeMap::new(),
        // Gathered elements are the first array.
        arrays: usize::from(shuffle.series_axis.is_some()),
    };
    let nodes = builder.needed_by(targets);
    check_limit(nodes.len().max(targets.len()), MAX_TILE_ARRAYS, "arrays")?;
    let (branches, tile_ops): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|&node| builder.is_branch(node));
    for nodes in [&branches, &tile_ops] {
        for &node in nodes {
            builder.add(node, nodes, shuffle);
        }
    }
    check_limit(builder.program.branches.len(), MAX_BRANCHES, "branches")?;
    targets.sort_by_key(|target| builder.numbers[&target.node]);
    builder.program.outputs = targets.iter().map(|target| builder.numbers[&target.node]).collect();
    let grouping = |path: &[Option<Axis>]| Grouping {
        of_cells: path.iter().rev().nth(1).cloned().flatten(),
        periods: path.last().cloned().flatten(),
    };
    Ok((builder.program, builder.groupings.into_iter().map(grouping).collect()))
}

fn check_limit(count: usize, max: usize, what: &str) -> Result<(), InvalidRequest> {
    let refuse = || InvalidRequest::Plan(format!("one of its stages has more than {max} {what}"));
    if count <= max { Ok(()) } else { Err(refuse()) }
}

struct Builder<'a> {
    graph: &'a Graph<'a>,
    placements: &'a Placements<'a>,
    program: Program,
    groupings: Vec<&'a [Option<Axis>]>,
    /// The number of each node's tile array.
    numbers: BTreeMap<NodeId, usize>,
    /// How many tile arrays there are so far.
    arrays: usize,
}

impl Builder<'_> {
    fn is_branch(&self, node: NodeId) -> bool {
        matches!(self.graph.nodes[node].kind, NodeKind::Aggregate(_))
            && self.placements.groupings_of(node).len() == 1
    }

    /// The tile arrays that `node` is computed from.
    fn inputs(&self, node: NodeId) -> Vec<NodeId> {
        let inputs = match &self.graph.nodes[node].kind {
            NodeKind::Aggregate(aggregate) if !self.is_branch(node) => vec![aggregate.input],
            NodeKind::Map { operands, .. } => operands.iter().map(|operand| operand.node).collect(),
            _ => Vec::new(),
        };
        inputs.into_iter().map(|input| self.placements.resolve(input)).collect()
    }

    /// The nodes that `targets` need on a tile, each after its inputs.
    fn needed_by(&self, targets: &[Target]) -> BTreeSet<NodeId> {
        let (mut needed, mut open) =
            (BTreeSet::new(), targets.iter().map(|target| target.node).collect::<Vec<_>>());
        while let Some(node) = open.pop() {
            if needed.insert(node) {
                open.extend(self.inputs(node));
            }
        }
        needed
    }

    /// Adds the step that computes `node`, unless an earlier one does. An aggregate's step also
    /// computes all of `peers` that differ from it only in their function.
    fn add(&mut self, node: NodeId, peers: &[NodeId], shuffle: &Shuffle) {
        if self.numbers.contains_key(&node) {
            return;
        }
        let inputs = self.inputs(node).iter().map(|input| self.numbers[input]).collect();
        match &self.graph.nodes[node].kind {
            NodeKind::Map { exprs, .. } => {
                self.number([node]);
                self.program.tile_ops.push(TileOp::Map { inputs, expr: exprs[0].clone() });
            }
            NodeKind::Series { axis, function, across, .. } => {
                self.number([node]);
                self.program.tile_ops.push(TileOp::Series {
                    inputs: vec![0],
                    axis: *axis,
                    function: function.clone(),
                    across: across.clone(),
                });
            }
            NodeKind::Aggregate(_) if self.is_branch(node) => {
                let keys = shuffle.roles.iter().find_map(Role::keys);
                let window = keys.and_then(|id| self.graph.keyed[id].window);
                let aggregation = self.fuse(node, peers, None);
                self.program.branches.push(Aggregation { window, ..aggregation });
            }
            _ => {
                let aggregation = self.fuse(node, peers, shuffle.outer);
                self.program.tile_ops.push(TileOp::Aggregate { inputs, aggregation });
            }
        }
    }

    /// Makes `nodes` the next tile array.
    fn number(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.numbers.extend(nodes.into_iter().map(|node| (node, self.arrays)));
        self.arrays += 1;
    }

    /// The aggregation of `node` and its like among `peers`. A tile operation keeps all the stage's
    /// axes, so the labels of its reductions are moved to the `outer` axis among those.
    fn fuse(&mut self, node: NodeId, peers: &[NodeId], outer: Option<usize>) -> Aggregation {
        let (graph, placements) = (self.graph, self.placements);
        let step = |node: NodeId| {
            let NodeKind::Aggregate(aggregate) = &graph.nodes[node].kind else { return None };
            let key = (
                placements.resolve(aggregate.input),
                placements.groupings_of(node),
                aggregate.min_count,
                aggregate.reduction.groups(),
            );
            Some((key, &aggregate.reduction))
        };
        let (key @ (_, path, min_count, _), own) = step(node).expect("the node is an aggregate");
        let (mut reductions, mut counts) = (Vec::new(), Vec::new());
        for &peer in peers {
            let Some((_, reduction)) = step(peer).filter(|(other, _)| *other == key) else {
                continue;
            };
            if reduction.spec().result == ResultType::ValidCount {
                counts.push(peer);
                continue;
            }
            self.number([peer]);
            reductions.push(match outer.zip(reduction.labels()) {
                Some((outer, labels)) => reduction.clone().with_labels(outer, labels.clone()),
                None => reduction.clone(),
            });
        }
        self.number(counts);
        if reductions.is_empty() {
            reductions.push(own.counting());
        }
        let known = self.groupings.iter().position(|known| *known == path);
        let grouping = known.unwrap_or(self.groupings.len());
        self.groupings.extend(known.is_none().then_some(path));
        Aggregation { grouping, reductions, min_count, window: None }
    }
}
