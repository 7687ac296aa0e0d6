//! Lowering: cuts a bound plan into stages, each of which is one shuffle (journal 092).
//!
//! ```text
//!            ┌► max by day ─► mean by year ───────────────────────► Write      stage 0
//!   Scan x ──┼► quantile ──────┐                                      ▲        stage 0
//!            └─────────────► x > that ─► sum by year ─────────────────┘        stage 1
//! ```
//!
//! A *stage* reads some arrays, maps them, and shuffles the elements into tiles. Each aggregate of
//! those elements is a *branch* of the stage. What follows from a tile's own cells is a *tile
//! operation*. Any other reader of a result is a later stage, and the result becomes an
//! *intermediate* output of the stage that computes it.

mod placement;
mod program;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use gridshift_grid::{Encoding, InvalidRequest};
use gridshift_reduce::{Expr, Program, TileOp, Window};

use self::placement::{Placements, Shuffle};
pub(crate) use self::{
    placement::mean_seconds,
    program::{Grouping, Target},
};
use crate::bound::{
    graph::{Axis, AxisLabels, Graph, NodeId, NodeKind, Operand, Role, TileLengths, key},
    write::Written,
};
use crate::options::ChunkSize;

/// A stage, before it is cut into tiles.
#[derive(Clone)]
pub(crate) struct LoweredStage {
    /// The axes of the elements that the stage shuffles.
    pub axes: Vec<Axis>,
    /// The role of each axis. The periods of the outer one are in `groupings`. An axis with keys is
    /// followed by an axis of length 1 and without a name for each further key.
    pub roles: Vec<Role>,
    /// The slowest axis in the numbering of sub-shuffles: the one with keys or periods, or else time.
    pub outer: Option<usize>,
    /// The axis of the stage's functions of series, if it has any, and the neighbours that they need.
    pub series: Option<(usize, Window)>,
    /// The further axes of a rolling window, each with the neighbours that it needs.
    pub across: Vec<(usize, Window)>,
    pub inputs: Vec<LoweredInput>,
    /// `None` if the stored bits of the stage's one input are shuffled.
    pub map: Option<Vec<Expr>>,
    /// The node with sparse weights or a contraction that comes before `map`. The inputs are then the
    /// operands of each map that it reads, and the arrays of its matrices.
    pub reduced_at_readers: Option<NodeId>,
    pub program: Program,
    /// The program's groupings, by their numbers.
    pub groupings: Vec<Grouping>,
    /// What each of the program's outputs is.
    pub targets: Vec<Target>,
    pub chunks: Rc<TileLengths>,
}

/// One input of a stage.
#[derive(Clone)]
pub(crate) struct LoweredInput {
    /// The elements that are read.
    pub operand: Operand,
    /// The node whose chunks hold them: a scan, a concatenation, or an output of an earlier stage.
    pub stored: NodeId,
    pub encoding: Encoding,
    /// If `stored` is a concatenation, the inputs of each of its parts.
    pub parts: Vec<Vec<LoweredInput>>,
}

/// The stages that compute `written`, each after those whose outputs it reads.
pub(crate) fn lower(
    graph: &Graph,
    written: &[Written],
) -> Result<Vec<LoweredStage>, InvalidRequest> {
    let placements = Placements::new(graph, written.iter().map(|written| written.node));
    let mut drafts = drafts(graph, &placements, written);
    drafts.sort_by_key(|Draft { shuffle: Shuffle { reader, .. }, .. }| {
        placements.read_for(*reader).into_iter().map(|read| placements.depth(read)).max()
    });
    drafts.into_iter().map(|draft| draft.finish(graph, &placements)).collect()
}

/// Whether two of the stages that compute `written` would make the same call of a function.
pub(crate) fn repeats_a_call(graph: &Graph, written: &[Written]) -> bool {
    let placements = Placements::new(graph, written.iter().map(|written| written.node));
    let (drafts, mut seen) = (drafts(graph, &placements, written), BTreeSet::new());
    let mut calls = drafts.iter().filter_map(|draft| draft.shuffle.function.as_ref());
    calls.any(|call| !seen.insert(call.operator))
}

fn drafts(graph: &Graph, placements: &Placements, written: &[Written]) -> Vec<Draft> {
    let mut lowering = Lowering {
        graph,
        placements,
        drafts: Vec::new(),
        draft_ids: BTreeMap::new(),
        intermediates: BTreeSet::new(),
    };
    for (index, Written { node, chunks, .. }) in written.iter().enumerate() {
        lowering.add(Target { node: placements.resolve(*node), written: Some(index) }, chunks);
    }
    lowering.drafts
}

impl LoweredStage {
    /// The axis that is grouped by keys, if there is one, and their entry of [`Graph::keyed`].
    pub fn keys(&self) -> Option<(usize, usize)> {
        self.roles.iter().enumerate().find_map(|(at, role)| Some((at, role.keys()?)))
    }

    /// The stage that copies the intermediate output `target.node` into the result, with `chunks`.
    pub fn copy(graph: &Graph, target: Target, chunks: TileLengths) -> Self {
        let node = &graph.nodes[target.node];
        let operand = Operand { node: target.node, dropped: BTreeSet::new() };
        Self {
            axes: node.axes.clone(),
            roles: vec![Role::Kept; node.axes.len()],
            outer: graph.time_axis(&node.axes, &chunks, &[]),
            series: None,
            across: Vec::new(),
            inputs: vec![LoweredInput {
                operand,
                stored: target.node,
                encoding: node.encoding.clone(),
                parts: Vec::new(),
            }],
            map: None,
            reduced_at_readers: None,
            program: program::gather(),
            groupings: Vec::new(),
            targets: vec![target],
            chunks: Rc::new(chunks),
        }
    }
}

/// A stage that may still get more targets.
struct Draft {
    shuffle: Shuffle,
    chunks: Rc<TileLengths>,
    targets: Vec<Target>,
}

struct Lowering<'a> {
    graph: &'a Graph<'a>,
    placements: &'a Placements<'a>,
    drafts: Vec<Draft>,
    draft_ids: BTreeMap<String, usize>,
    /// The nodes that some stage stores for later ones.
    intermediates: BTreeSet<NodeId>,
}

impl Lowering<'_> {
    /// Adds `target` to the stage that computes it, and adds what that stage reads to earlier ones.
    fn add(&mut self, target: Target, chunks: &Rc<TileLengths>) {
        let (graph, next) = (self.graph, self.drafts.len());
        // The tiles of a series follow its halo, so other chunks of its periods take a further stage.
        let has_chunks = |shuffle: &&Shuffle| {
            let dim = shuffle.series_axis.map(|at| &graph.nodes[shuffle.reader].axes[at].dim);
            target.written.is_none()
                || self.placements.groupings_of(target.node).is_empty()
                || dim.is_none_or(|dim| !chunks.contains_key(dim))
        };
        // So do other chunks of a function's result, if the function would be called again for them.
        let is_only_call = |shuffle: &&Shuffle| {
            shuffle.function.is_none()
                || !graph.stores_functions
                || *chunks == graph.nodes[target.node].chunks
        };
        // And so do chunks along a packed dimension, which a tile has whole.
        let has_whole_layers = |shuffle: &&Shuffle| {
            let mut packed = shuffle.function.iter().flat_map(|call| &call.packed);
            let is_cut = |dim| chunks.get(dim).is_some_and(|(size, _)| *size != ChunkSize::All);
            target.written.is_none()
                || !packed.any(|(axis, role)| role.is_kept() && is_cut(&axis.dim))
        };
        let on_tile = self.placements.shuffle_of(target.node);
        let on_tile = on_tile.filter(has_chunks).filter(is_only_call).filter(has_whole_layers);
        let (shuffle, id) = if let Some(shuffle) = on_tile {
            (shuffle.clone(), *self.draft_ids.entry(key(&(shuffle, &**chunks))).or_insert(next))
        } else {
            (Shuffle::gather(graph, target.node, chunks), next)
        };
        if id < next {
            self.drafts[id].targets.push(target);
            return;
        }
        let inputs = inputs_of(graph, self.placements, &shuffle);
        self.drafts.push(Draft { shuffle, chunks: Rc::clone(chunks), targets: vec![target] });
        for input in &inputs {
            self.add_writers(input);
        }
    }

    /// Adds the intermediate outputs that `input` reads to the stages that compute them.
    fn add_writers(&mut self, LoweredInput { stored, parts, .. }: &LoweredInput) {
        let node = &self.graph.nodes[*stored];
        let is_computed = !matches!(node.kind, NodeKind::Scan { .. } | NodeKind::Concat(_));
        if is_computed && self.intermediates.insert(*stored) {
            self.add(Target { node: *stored, written: None }, &node.chunks);
        }
        parts.iter().flatten().for_each(|input| self.add_writers(input));
    }
}

impl LoweredInput {
    fn new(graph: &Graph, placements: &Placements, Operand { node, dropped }: &Operand) -> Self {
        let node = placements.resolve(*node);
        let (stored, mut parts) = (placements.stored(node), Vec::new());
        if let NodeKind::Concat(concat) = &graph.nodes[stored].kind {
            let input = |operand| Self::new(graph, placements, operand);
            parts.extend(concat.parts.iter().map(|part| part.operands.iter().map(input).collect()));
        }
        let encoding = graph.nodes[node].encoding.clone();
        Self { operand: Operand { node, dropped: dropped.clone() }, stored, encoding, parts }
    }
}

fn inputs_of(graph: &Graph, placements: &Placements, shuffle: &Shuffle) -> Vec<LoweredInput> {
    let input = |operand: &Operand| LoweredInput::new(graph, placements, operand);
    let operands_of = |read: NodeId| match &graph.nodes[read].kind {
        NodeKind::Map { operands, .. } => &operands[..],
        _ => &[],
    };
    let mut inputs: Vec<_> =
        placements.read_for(shuffle.reader).into_iter().flat_map(operands_of).map(input).collect();
    if let Some(node) = placements.reduced_at_readers(shuffle.reader)
        && let NodeKind::Weighted(weighted) = &graph.nodes[node].kind
    {
        let arrays = weighted.matrices.iter().flat_map(|matrix| matrix.arrays);
        inputs.extend(arrays.map(|node| input(&Operand { node, dropped: BTreeSet::new() })));
    }
    if !inputs.is_empty() {
        return inputs;
    }
    let mut only = input(&Operand { node: shuffle.reader, dropped: BTreeSet::new() });
    only.encoding.extreme_type = shuffle.extreme_type;
    vec![only]
}

/// The neighbours that the functions of series in `program` need, on an axis of `len`.
fn reach(program: &Program, len: u64) -> Window {
    let whole = Window { before: len, after: len };
    let each = program.tile_ops.iter().filter_map(|op| match op {
        TileOp::Series { function, .. } => Some(function.reach().unwrap_or(whole)),
        _ => None,
    });
    each.fold(Window::default(), |widest, reach| Window {
        before: widest.before.max(reach.before).min(len),
        after: widest.after.max(reach.after).min(len),
    })
}

impl Draft {
    fn finish(
        self,
        graph: &Graph,
        placements: &Placements,
    ) -> Result<LoweredStage, InvalidRequest> {
        let Self { shuffle, mut chunks, mut targets } = self;
        let reader = &graph.nodes[shuffle.reader];
        if let Some(call) = &shuffle.function {
            Rc::make_mut(&mut chunks).extend(call.chunks.clone());
        }
        let (program, groupings) = program::build(graph, placements, &shuffle, &mut targets)?;
        let mut stage = LoweredStage {
            axes: reader.axes.clone(),
            inputs: inputs_of(graph, placements, &shuffle),
            roles: shuffle.roles,
            outer: shuffle.outer,
            across: shuffle.across,
            series: shuffle.series_axis.map(|at| (at, reach(&program, reader.axes[at].len()))),
            map: if let NodeKind::Map { exprs, .. } = &reader.kind {
                Some(exprs.clone())
            } else {
                None
            },
            reduced_at_readers: placements.reduced_at_readers(shuffle.reader),
            program,
            groupings,
            targets,
            chunks,
        };
        let unnamed = Axis { dim: String::new(), range: 0..1, labels: AxisLabels::Source(None) };
        if let Some((at, id)) = stage.keys() {
            for _ in 1..graph.keyed[id].axes.len() {
                stage.axes.insert(at + 1, unnamed.clone());
                stage.roles.insert(at + 1, Role::Collapsed);
            }
        }
        if stage.axes.is_empty() {
            // A tile needs an axis. The output of a map of scalars does not have this one.
            stage.axes.push(unnamed);
            stage.roles.push(Role::Kept);
        }
        Ok(stage)
    }
}
