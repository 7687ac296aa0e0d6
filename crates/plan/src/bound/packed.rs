//! Lays the arguments of a function one after another along one axis, so that they cost their sum
//! and not their product (journal 4420).
//!
//! ```text
//!   sim[time, cell]  ref[t_ref, cell]  limit[cell]   ─►   [time + t_ref + 1, cell]
//! ```
//!
//! The *packed* dimensions are those that only some arguments have, and that a tile holds whole. The
//! stage shuffles one concatenation, which the function's process takes apart again.

use std::rc::Rc;

use gridshift_grid::{
    InvalidRequest,
    index::{product, total},
};
use gridshift_reduce::Expr;

use super::{
    array::Array,
    concat::concatenate,
    graph::{Axis, Graph, Node, NodeId, NodeKind, Operand, TileLengths},
    links::rename_axis,
    map,
    picks::Picks,
};
use crate::options::ChunkSize;

/// A dimension that the function does not need whole is packed only if a cell stays this small.
const MAX_CELL_ELEMENTS: u64 = 1 << 22;
/// The elements of a chunk in which an argument is stored for a later stage, unless a cell has more.
const STAGED_CHUNK_ELEMENTS: u64 = 1 << 21;

/// The arguments of a function, and the axes of their broadcast.
pub(super) struct Arguments<'a> {
    pub arrays: &'a [Array],
    pub axes: Vec<Axis>,
}

impl Arguments<'_> {
    /// The axes to pack, if the function gets those for which `is_whole` holds whole. There are none if
    /// broadcasting costs little more. If it `may_enlarge` its blocks, it may get others whole too.
    pub fn axes_to_pack(&self, is_whole: impl Fn(&Axis) -> bool, may_enlarge: bool) -> Vec<Axis> {
        let is_partial = |axis: &&Axis| axis.len() > 1 && !self.arrays.iter().all(has(axis));
        let (mut packed, mut others): (Vec<_>, Vec<_>) =
            self.axes.iter().filter(is_partial).partition(|axis| is_whole(axis));
        let volume = |is_counted: &dyn Fn(&Axis) -> bool| {
            product(self.axes.iter().filter(|axis| is_counted(axis)).map(Axis::len))
        };
        let sizes = self.arrays.iter().map(|array| volume(&|axis| has(axis)(array)));
        let sum = total(sizes.chain([volume(&|axis| !is_whole(axis))]));
        // Whole dimensions leave fewer tiles, so an argument that is merely repeated does not pay for one.
        while may_enlarge && self.cost(&packed) / (self.arrays.len() as u64 + 1) > sum {
            let with = |at: usize| [&packed[..], &others[at..=at]].concat();
            let fits = |at: &usize| {
                let packed = with(*at);
                let shared = volume(&|axis| is_whole(axis) && !packed.contains(&axis));
                let made = volume(&|axis| !is_whole(axis) && packed.contains(&axis));
                product([shared, self.packed_length(&packed).max(made)]) <= MAX_CELL_ELEMENTS
            };
            let best = (0..others.len()).filter(fits).min_by_key(|&at| self.cost(&with(at)));
            let Some(best) = best else { break };
            packed.push(others.remove(best));
        }
        let pays = self.cost(&packed).saturating_mul(3) / 2 < self.cost(&[]);
        self.axes.iter().filter(|axis| pays && packed.contains(axis)).cloned().collect()
    }

    /// The elements that are shuffled if these axes are `packed`.
    fn cost(&self, packed: &[&Axis]) -> u64 {
        let others = self.axes.iter().filter(|axis| !packed.contains(axis));
        product(others.map(Axis::len).chain([self.packed_length(packed)]))
    }

    fn packed_length(&self, packed: &[&Axis]) -> u64 {
        let own = |array| packed.iter().filter(move |axis| has(axis)(array)).map(|axis| axis.len());
        total(self.arrays.iter().map(|array| product(own(array))))
    }

    /// The node that has all arguments along its first axis, and then the axes that are not `packed`.
    /// Each argument has the packed axes that it has in C order. The function gets `whole` axes whole.
    pub fn pack(
        &self,
        graph: &mut Graph,
        packed: &[Axis],
        is_whole: impl Fn(&Axis) -> bool,
    ) -> Result<NodeId, InvalidRequest> {
        let mut arrays = self.arrays.to_vec();
        for array in &mut arrays {
            for dim in Rc::clone(&array.schema).dim_names() {
                let node_dim = array.links[dim].node_dim.clone();
                rename_axis(graph, array, &node_dim, dim)?;
            }
        }
        let mut name = packed.iter().map(|axis| axis.dim.as_str()).collect::<Vec<_>>().join("+");
        while arrays.iter().any(|array| graph.nodes[array.node].axis(&name).is_some()) {
            name.push('+');
        }
        let len = self.packed_length(&Vec::from_iter(packed));
        let mut axes = vec![graph.given_axis(&name, len, None)];
        axes.extend(self.axes.iter().filter(|axis| !packed.contains(axis)).cloned());
        let lengths = staged_lengths(&axes, |axis| axis.dim == name || is_whole(axis));

        let mut operands = Vec::new();
        for array in &arrays {
            let own: Vec<_> = packed.iter().filter(|axis| has(axis)(array)).collect();
            let mut node = array.node;
            if !own.is_empty() {
                node = flattening(&name, &own).of(graph, node)?;
            }
            let dims = graph.nodes[node].axes.iter().map(|axis| &axis.dim);
            let dropped = dims.filter(|dim| **dim != name && !array.schema.has_dim(dim));
            let mut operand = Operand { node, dropped: dropped.cloned().collect() };
            if graph.stages_arguments && !own.is_empty() {
                operand.node = staged(graph, node, &lengths)?;
            }
            operands.push(operand);
        }
        let derivations = arrays.iter().map(|array| array.derivation).collect();
        Ok(concatenate(graph, (operands, derivations), axes, &name)?.0)
    }
}

/// Whether an argument has the dimension of `axis`.
fn has(axis: &Axis) -> impl Fn(&Array) -> bool {
    |array| array.schema.has_dim(&axis.dim)
}

/// The picks that put all elements of these `axes` along `dim`, in C order.
fn flattening(dim: &str, axes: &[&Axis]) -> Picks {
    let len = product(axes.iter().map(|axis| axis.len()));
    let mut stride = len;
    let positions = axes.iter().map(|axis| {
        stride /= axis.len();
        (axis.dim.clone(), (0..len).map(|at| at / stride % axis.len()).collect())
    });
    Picks { dim: dim.into(), positions: positions.collect(), named_by: None }
}

/// The chunk length along each of `axes` in which all arguments are stored. The last axes are longest.
fn staged_lengths(axes: &[Axis], is_whole: impl Fn(&Axis) -> bool) -> Vec<(String, ChunkSize)> {
    let cell = product(axes.iter().filter(|axis| is_whole(axis)).map(Axis::len));
    let mut cells = (STAGED_CHUNK_ELEMENTS / cell).max(1);
    let size = |axis: &Axis| {
        if is_whole(axis) {
            return (axis.dim.clone(), ChunkSize::All);
        }
        let len = cells.min(axis.len());
        cells /= len;
        (axis.dim.clone(), ChunkSize::Length(len))
    };
    axes.iter().rev().map(size).collect()
}

/// A node with the elements of `node`, which an earlier stage stores in chunks of these `lengths`.
fn staged(
    graph: &mut Graph,
    node: NodeId,
    lengths: &[(String, ChunkSize)],
) -> Result<NodeId, InvalidRequest> {
    let axes = graph.nodes[node].axes.clone();
    let length = |axis: &Axis| {
        let (dim, size) = lengths.iter().find(|(dim, _)| *dim == axis.dim)?;
        Some((dim.clone(), (*size, axis.labels.clone())))
    };
    let chunks: TileLengths = axes.iter().filter_map(length).collect();
    let decoded = decoding(graph, node)?;
    let encoding = decoded.encoding.clone();
    // A map that the graph has already would keep its own chunks.
    let whole = graph.add_node(decoded)?;
    graph.nodes[whole].chunks = Rc::new(chunks);
    graph.add(NodeKind::Slice { whole, pushed_down: None }, axes, encoding)
}

/// The map that only decodes `node`.
pub(super) fn decoding(graph: &Graph, node: NodeId) -> Result<Node, InvalidRequest> {
    let mut operands = Vec::new();
    let exprs = vec![map::inline(graph, Operand { node, dropped: [].into() }, &mut operands)?];
    let encodings = operands.iter().map(|operand| graph.nodes[operand.node].encoding.clone());
    let encoding = Expr::common_result(&exprs, &encodings.collect::<Vec<_>>())?;
    let (kind, axes) = (NodeKind::Map { operands, exprs }, graph.nodes[node].axes.clone());
    Ok(Node { kind, axes, encoding, chunks: Rc::default() })
}
