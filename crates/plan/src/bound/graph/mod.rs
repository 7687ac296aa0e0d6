//! The graph of a bound plan: one node for each distinct array that it computes.

mod axis;
mod contracted;
mod groups;
mod weighted;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    slice,
};

use gridshift_failure::Flag;
use gridshift_grid::{
    AxisChunks, Dataset, Dtype, Encoding, IndexMap, InvalidRequest, Labels, Resampling, Times,
    select,
};
use gridshift_reduce::{Expr, MinCount, Reduction, SeriesFunction, TileFunction, Window};
use serde::Serialize;

pub use self::groups::AxisRole;
pub(crate) use self::{
    axis::{Axis, AxisLabels},
    contracted::{ContractedAxis, ContractedNode, ReducedFormula, insert_in_order},
    groups::{BlockedAxis, KeyedGroups, Periods, Role, Section},
    weighted::{MatrixNode, WeightedNode},
};
use crate::{
    logical::{literal::qualified_name, operator::OperatorId},
    options::{AbsentChunks, ChunkSize, KeyLabels},
    schema::attributes::Derivation,
};

/// The most bytes that a stage may read or write: 72 PB. Sums and small multiples of any size in a
/// plan then stay far from overflow.
pub(crate) const MAX_TOTAL_BYTES: u64 = 1 << 56;

/// The most tiles or periods on one axis. Planning takes time in proportion to their number.
pub(crate) const MAX_TILES_PER_AXIS: u64 = 1 << 22;
/// The most nodes in a graph, and the most arrays that all operators yield together. Both multiply
/// with the number of variables, and selections can double the nodes at each operator.
pub(super) const MAX_ARRAYS: usize = 1 << 19;

/// A node's index in its graph. A node's inputs have lower indices.
pub(crate) type NodeId = usize;

/// One array: its axes, its type, and how it is computed.
#[derive(Clone)]
pub(crate) struct Node {
    pub kind: NodeKind,
    pub axes: Vec<Axis>,
    pub encoding: Encoding,
    /// The tile lengths that were asked for when the node was made. They apply if a later stage
    /// reads it.
    pub chunks: Rc<TileLengths>,
}

impl Node {
    pub fn axis(&self, dim: &str) -> Option<&Axis> {
        self.axes.iter().find(|axis| axis.dim == dim)
    }

    /// Whether one of its axes is a range of the same labels as `axis`.
    pub fn has_labels_of(&self, axis: &Axis) -> bool {
        self.axis(&axis.dim).is_some_and(|own| own.labels == axis.labels)
    }
}

/// How a [`Node`] is computed.
#[derive(Clone, Serialize)]
pub(crate) enum NodeKind {
    /// The selected elements of a variable of the source.
    Scan { variable: String, absent_chunks: AbsentChunks },
    /// Expressions of `operands`, none of which is a map. There are several only if they are the
    /// arguments of one reduction.
    Map { operands: Vec<Operand>, exprs: Vec<Expr> },
    /// Arrays that lie one after another along an axis. Like a scan, it is read where it is stored.
    Concat(ConcatNode),
    /// One reduction.
    Aggregate(Box<AggregateNode>),
    /// A function of each series along `axis` of `input`, which is a map.
    Series { input: NodeId, axis: usize, function: SeriesFunction, across: Vec<(usize, Window)> },
    /// Sparse matrices that are applied to a map.
    Weighted(Box<WeightedNode>),
    /// A reduction of several maps that are not broadcast against each other.
    Contracted(Box<ContractedNode>),
    /// One of the arrays that a user's function returns.
    Function { call: Rc<FunctionNode>, output: usize },
    /// A selection from the result `whole`. `pushed_down` computes the same from less input, if
    /// that is possible. Lowering chooses between the two.
    Slice { whole: NodeId, pushed_down: Option<NodeId> },
}

/// One input of a map.
#[derive(Clone, PartialEq, Serialize)]
pub(crate) struct Operand {
    pub node: NodeId,
    /// The node's dimensions, all of length 1, that take no part in broadcasting.
    pub dropped: BTreeSet<String>,
}

/// Arrays that lie one after another along an axis.
#[derive(Clone, Serialize)]
pub(crate) struct ConcatNode {
    pub dim: String,
    pub parts: Vec<ConcatPart>,
    /// The axes that the node has in place of `dim`, if it has several, each with its length.
    pub split_into: Vec<(String, u64)>,
    /// How many scans and earlier results the parts read.
    pub arrays: usize,
}

/// One stretch of a concatenation. Like a map, it repeats its operands along the axes that they lack.
#[derive(Clone, Serialize)]
pub(crate) struct ConcatPart {
    pub len: u64,
    /// None of them is a map.
    pub operands: Vec<Operand>,
    /// `None` if the part has the stored bits of its one operand.
    pub expr: Option<Expr>,
}

/// One reduction of one input.
#[derive(Clone, Serialize)]
pub(crate) struct AggregateNode {
    pub input: NodeId,
    /// The role of each of the input's axes.
    pub roles: Vec<Role>,
    pub reduction: Reduction,
    pub min_count: MinCount,
    /// Whether the reduction adds the dimension of its quantiles.
    pub has_layers: bool,
    /// The type in which `min` and `max` of the input are written.
    pub extreme_type: Dtype,
}

impl AggregateNode {
    /// Adapts the node to an input that has the axes `new`, and no longer `old`. They differ only in
    /// axes that the aggregate keeps.
    pub fn move_to_axes(&mut self, old: &[Axis], new: &[Axis]) {
        let place = |axes: &[Axis], axis: &Axis| axes.iter().position(|own| own.dim == axis.dim);
        let role = |axis| place(old, axis).map_or(Role::Kept, |at| self.roles[at].clone());
        self.roles = new.iter().map(role).collect();
        if let Some(labels) = self.reduction.labels()
            && let Some(reduced) = self.roles.iter().position(|role| !role.is_kept())
        {
            self.reduction = self.reduction.clone().with_labels(reduced, labels.clone());
        }
    }
}

/// The tile length that is asked for along each dimension, with what a length counts there.
pub(crate) type TileLengths = BTreeMap<String, (ChunkSize, AxisLabels)>;

/// One call of a function on each tile. All its outputs share this.
#[derive(Clone, PartialEq, Serialize)]
pub(crate) struct FunctionNode {
    /// The operator that makes the call. Its copies for selections have the same.
    #[serde(skip)]
    pub operator: OperatorId,
    /// A node with an expression for each argument, or else the only argument, or all of them packed.
    pub input: NodeId,
    /// The role of each of the input's axes.
    pub roles: Vec<Role>,
    /// The axes that lie along the input's first if the arguments are packed, each with its role.
    pub packed: Vec<(Axis, Role)>,
    /// The tile lengths that the function needs, whatever is asked for later.
    pub chunks: TileLengths,
    pub function: TileFunction,
}

/// An axis whose elements were picked from others.
pub(crate) struct Taken {
    /// Each axis that was picked from, with an index among its labels for each element.
    pub from: Vec<(Axis, IndexMap)>,
    /// For a new dimension of points, the axis that labels it, if any does.
    pub named_by: Option<Axis>,
    pub labels: Option<Labels>,
}

impl Taken {
    /// The axis whose labels it has as the dimension `dim`. Points keep those of the dimension whose
    /// name they have.
    pub fn labelled_by(&self, dim: &str) -> Option<&Axis> {
        let mut from = self.from.iter().map(|(axis, _)| axis);
        self.named_by.as_ref().or_else(|| from.find(|axis| axis.dim == dim))
    }
}

/// What a slice reads in place of its whole result.
#[derive(Clone)]
pub(crate) struct Part {
    pub node: NodeId,
    pub whole: NodeId,
    /// For each dimension whose elements the part numbers anew, their indices in the whole, ascending.
    pub(super) renumbered: Rc<BTreeMap<String, Vec<u64>>>,
}

/// The nodes of a plan. Equal nodes are stored once (hash consing), so a step that several
/// operators spell out is computed once.
#[allow(clippy::struct_excessive_bools, reason = "they are independent")]
pub(crate) struct Graph<'a> {
    pub dataset: &'a Dataset,
    /// Whether the extremes of a `float32` variable have that type.
    pub has_narrow_extremes: bool,
    /// Whether the plan is [for updates](crate::PhysicalPlan::for_updates).
    pub is_for_updates: bool,
    /// Whether all readers of a function's result take it from one stored output.
    pub stores_functions: bool,
    /// Whether the arguments that a function packs are first stored in the same chunks.
    pub stages_arguments: bool,
    pub nodes: Vec<Node>,
    pub periods: Vec<Periods>,
    pub blocks: Vec<BlockedAxis>,
    pub keyed: Vec<KeyedGroups>,
    /// Distinct lists of labels, each as a result stores it and as selections read it.
    pub key_labels: Vec<(KeyLabels, Labels)>,
    /// The labels of each axis that is no part of a source or of a grouping, if it has any.
    given: Vec<Option<Labels>>,
    pub derivations: Vec<Derivation>,
    /// What the user should be told about the request.
    pub warnings: BTreeSet<String>,
    pub takes: Vec<Taken>,
    /// The part that each slice may read in place of its whole result.
    pub parts: BTreeMap<NodeId, Part>,
    pub(super) take_ids: BTreeMap<String, usize>,
    node_ids: BTreeMap<String, NodeId>,
    /// The index in `periods`, `blocks` or `keyed` of each way to group an axis.
    pub(super) group_ids: BTreeMap<String, usize>,
}

impl<'a> Graph<'a> {
    pub fn new(dataset: &'a Dataset) -> Self {
        Self {
            dataset,
            has_narrow_extremes: false,
            is_for_updates: false,
            stores_functions: false,
            stages_arguments: false,
            nodes: Vec::new(),
            periods: Vec::new(),
            blocks: Vec::new(),
            keyed: Vec::new(),
            key_labels: Vec::new(),
            given: Vec::new(),
            derivations: Vec::new(),
            warnings: BTreeSet::new(),
            takes: Vec::new(),
            parts: BTreeMap::new(),
            take_ids: BTreeMap::new(),
            node_ids: BTreeMap::new(),
            group_ids: BTreeMap::new(),
        }
    }

    /// The node of this `kind` with these `axes`, which is added unless it is there.
    pub fn add(
        &mut self,
        kind: NodeKind,
        axes: Vec<Axis>,
        encoding: Encoding,
    ) -> Result<NodeId, InvalidRequest> {
        self.add_node(Node { kind, axes, encoding, chunks: Rc::default() })
    }

    pub fn add_node(&mut self, node: Node) -> Result<NodeId, InvalidRequest> {
        check_array_count(self.nodes.len())?;
        let id = *self.node_ids.entry(key(&(&node.kind, &node.axes))).or_insert(self.nodes.len());
        if id == self.nodes.len() {
            self.nodes.push(node);
        }
        Ok(id)
    }

    /// The nodes that the node `id` is computed from, if every selection is pushed down.
    pub fn inputs(&self, id: NodeId) -> Vec<NodeId> {
        match &self.nodes[id].kind {
            NodeKind::Scan { .. } => Vec::new(),
            NodeKind::Map { operands, .. } => operands.iter().map(|operand| operand.node).collect(),
            NodeKind::Concat(concat) => concat.operands().map(|operand| operand.node).collect(),
            NodeKind::Series { input, .. } => vec![*input],
            NodeKind::Function { call, .. } => vec![call.input],
            NodeKind::Aggregate(aggregate) => vec![aggregate.input],
            NodeKind::Weighted(weighted) => vec![weighted.input],
            NodeKind::Contracted(contracted) => contracted.factors.clone(),
            NodeKind::Slice { whole, pushed_down } => {
                vec![pushed_down.or(self.parts.get(&id).map(|part| part.node)).unwrap_or(*whole)]
            }
        }
    }

    pub fn derive(&mut self, derivation: Derivation) -> usize {
        self.derivations.push(derivation);
        self.derivations.len() - 1
    }

    /// What `axis` becomes when it is grouped by `resampling`. `split` is called the first time.
    pub fn grouped(
        &mut self,
        axis: &Axis,
        resampling: Resampling,
        split: impl FnOnce(&Self) -> Result<Periods, InvalidRequest>,
    ) -> Result<Axis, InvalidRequest> {
        let key = key(&(axis, resampling));
        if !self.group_ids.contains_key(&key) {
            self.periods.push(split(self)?);
            self.group_ids.insert(key.clone(), self.periods.len() - 1);
        }
        let id = self.group_ids[&key];
        let range = 0..self.periods[id].extents.count();
        Ok(Axis { dim: axis.dim.clone(), range, labels: AxisLabels::Periods(id) })
    }

    /// The index of `labels` in [`Self::key_labels`], to which they are added unless they are there.
    pub fn add_key_labels(&mut self, labels: KeyLabels) -> usize {
        self.key_labels.iter().position(|(known, _)| *known == labels).unwrap_or_else(|| {
            let selectable = labels.to_labels();
            self.key_labels.push((labels, selectable));
            self.key_labels.len() - 1
        })
    }

    /// An axis of `len` elements that has these `labels`.
    pub fn given_axis(&mut self, dim: &str, len: u64, labels: Option<Labels>) -> Axis {
        let known = self.given.iter().position(|known| *known == labels);
        let id = known.unwrap_or(self.given.len());
        self.given.extend(known.is_none().then_some(labels));
        Axis { dim: dim.into(), range: 0..len, labels: AxisLabels::Given(id) }
    }

    /// The periods that label `axis`, if any do.
    pub fn periods_of(&self, axis: &Axis) -> Option<&Periods> {
        if let AxisLabels::Periods(id) = axis.labels { Some(&self.periods[id]) } else { None }
    }

    /// How many elements of the grouped axis lie in each interval that `axis` counts, if it counts any.
    pub fn extents_of(&self, axis: &Axis) -> Option<&AxisChunks> {
        let of_blocks = self.blocks_of(axis).map(|blocks| &blocks.extents);
        of_blocks.or(self.periods_of(axis).map(|periods| &periods.extents))
    }

    /// The blocks that `axis` counts, if it counts any.
    pub fn blocks_of(&self, axis: &Axis) -> Option<&BlockedAxis> {
        if let AxisLabels::Blocks(id) = axis.labels { Some(&self.blocks[id]) } else { None }
    }

    /// The axes of a result that stand for the groups of an axis with this `role`.
    pub fn group_axes<'b>(&'b self, role: &'b Role) -> &'b [Axis] {
        match role {
            Role::Kept | Role::Collapsed => &[],
            Role::Intervals(axis) => slice::from_ref(axis),
            Role::Keys(id) => &self.keyed[*id].axes,
        }
    }

    /// The axes that are left of the node `input` by a reduction with these `roles`.
    pub fn reduced_axes(&self, input: NodeId, roles: &[Role]) -> Vec<Axis> {
        let axes = self.nodes[input].axes.iter().zip(roles);
        let left = axes.flat_map(|(axis, role)| {
            if role.is_kept() { slice::from_ref(axis) } else { self.group_axes(role) }
        });
        left.cloned().collect()
    }

    /// Whether a reduction with these `roles` has a group without any element.
    pub fn has_empty_group(&self, roles: &[Role]) -> bool {
        roles.iter().any(|role| match role {
            Role::Kept | Role::Collapsed => false,
            Role::Intervals(axis) => self.extents_of(axis).is_some_and(|all| all.shortest() == 0),
            Role::Keys(id) => self.keyed[*id].has_empty_group,
        })
    }

    /// The labels of `axis`, unless they are quantiles or the source has none.
    pub fn labels(&self, axis: &Axis) -> Option<&Labels> {
        match &axis.labels {
            AxisLabels::Source(source) => {
                self.dataset.labels.get(&qualified_name(source.as_deref(), &axis.dim))
            }
            AxisLabels::Taken(id) => self.takes[*id].labels.as_ref(),
            AxisLabels::Periods(id) => Some(&self.periods[*id].labels),
            AxisLabels::Blocks(id) => self.blocks[*id].labels.as_ref(),
            AxisLabels::Keys(id) => Some(&self.key_labels[*id].1),
            AxisLabels::Given(id) => self.given[*id].as_ref(),
            AxisLabels::Quantiles(_) => None,
        }
    }

    /// The units of the labels of `axis`, if those are durations.
    pub fn duration_units(&self, axis: &Axis) -> Option<&String> {
        self.dataset.duration_units.get(&self.source_coordinate(axis)?)
    }

    /// Whether `axis`, which is shown as `dim`, has longitudes.
    pub fn is_longitude(&self, axis: &Axis, dim: &str) -> bool {
        let units = self.source_coordinate(axis).and_then(|name| self.dataset.units.get(&name));
        [dim, &axis.dim].iter().any(|name| select::is_longitude(name, units.map(String::as_str)))
    }

    /// The qualified name of the source's coordinate that the labels of `axis` come from.
    fn source_coordinate(&self, axis: &Axis) -> Option<String> {
        match &axis.labels {
            AxisLabels::Source(source) => Some(qualified_name(source.as_deref(), &axis.dim)),
            AxisLabels::Taken(id) => {
                self.source_coordinate(self.takes[*id].labelled_by(&axis.dim)?)
            }
            AxisLabels::Blocks(id) => self.source_coordinate(&self.blocks[*id].from),
            _ => None,
        }
    }

    /// The labels of `axis`, if they are dates.
    pub fn times(&self, axis: &Axis) -> Option<&Times> {
        if let Labels::Times(times) = self.labels(axis)? { Some(times) } else { None }
    }

    /// The time axis among `axes`: the one that a chunk period refers to.
    ///
    /// It is the one whose labels are dates. Among several, such as a forecast's start and validity,
    /// one that is chunked by period wins, then one that is reduced, then one that is named `time`.
    pub fn time_axis(&self, axes: &[Axis], chunks: &TileLengths, over: &[String]) -> Option<usize> {
        let priority = |axis: &Axis| {
            let is_in_periods = matches!(chunks.get(&axis.dim), Some((ChunkSize::Period(_), _)));
            (
                self.times(axis).is_some(),
                is_in_periods,
                over.contains(&axis.dim),
                axis.dim == "time",
            )
        };
        let candidates =
            (0..axes.len()).filter(|&at| self.times(&axes[at]).is_some() || axes[at].dim == "time");
        candidates.rev().max_by_key(|&at| priority(&axes[at]))
    }
}

/// Refuses more than [`MAX_TILES_PER_AXIS`] of `what` along `dim`.
pub(crate) fn check_count(dim: &str, what: &str, count: u64) -> Result<(), InvalidRequest> {
    if count <= MAX_TILES_PER_AXIS {
        return Ok(());
    }
    let problem =
        format!("`{dim}` would have {count} {what}, above the limit of {MAX_TILES_PER_AXIS}");
    Err(InvalidRequest::option(Flag::Chunks, problem, "make them longer, or select less"))
}

/// The axes along which a series takes its elements.
pub(super) fn axes_of(axis: usize, across: &[(usize, Window)]) -> impl Iterator<Item = usize> {
    across.iter().map(|(at, _)| *at).chain([axis])
}

pub(super) fn check_array_count(count: usize) -> Result<(), InvalidRequest> {
    if count < MAX_ARRAYS {
        return Ok(());
    }
    Err(InvalidRequest::Plan(format!("its operators yield more than {MAX_ARRAYS} arrays")))
}

/// Text that is equal for two values only if they are, for use as the key of a map.
pub(crate) fn key(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("nodes are plain data")
}

/// The first of `names` that occurs twice.
pub(super) fn repeated<T: Ord + Clone>(mut names: impl Iterator<Item = T>) -> Option<T> {
    let mut seen = BTreeSet::new();
    names.find(|name| !seen.insert(name.clone()))
}
