//! Binding a `Dot`, and the aggregates that readers compute in the same way (journal 4460).
//!
//! ```text
//!   a [time, cell] ──┬─► [time, other, blocks of cells] ─► exact sum of the blocks ─► [time, other]
//!   b [other, cell] ─┘
//! ```

use std::{collections::BTreeMap, rc::Rc};

use gridshift_grid::{InvalidRequest, index::product};
use gridshift_reduce::{Expr, FormulaReducer, MinCount, Reduction};

use super::{
    aggregate,
    array::Array,
    broadcast::Broadcast,
    graph::{
        AggregateNode, Axis, ContractedAxis, ContractedNode, Graph, Node, NodeId, NodeKind,
        Operand, ReducedFormula, Role, insert_in_order, repeated,
    },
    map,
};
use crate::logical::{
    invalid_operator,
    operator::{Aggregate, Container, Dot, FunctionCall, OperatorId},
};

/// The most terms in a block of a matrix product. **Changing this changes results.**
const MAX_BLOCK_TERMS: u64 = 1 << 13;
/// The most elements of one operand behind one result of a formula. A reader holds all of them.
const MAX_OPERAND_TERMS: u64 = 1 << 22;
/// Readers reduce a formula that has this many times the elements of its largest operand.
const MIN_EXPANSION: u64 = 3;
/// The same for a reduction of time. Its operands may have to be rechunked into series first.
const MIN_EXPANSION_OVER_TIME: u64 = 16;

/// The array of `dot`. It has the schema, the type and the attributes of the sum of the products.
pub(super) fn bind_dot(
    graph: &mut Graph,
    id: OperatorId,
    dot: &Dot,
    inputs: &[&[Array]],
) -> Result<Array, InvalidRequest> {
    let arrays = map::operands_of(id, inputs)?;
    if arrays.len() != 2 || repeated(dot.over.iter()).is_some() {
        return Err(invalid_operator(id, "it needs two inputs, and names each dimension once"));
    }
    let multiply = Expr::call("multiply", &[Expr::input(0), Expr::input(1)])?;
    let products = map::combine(graph, id, arrays.clone(), &[], &[multiply])?;
    let Node { axes: all_axes, encoding, .. } = graph.nodes[products.node].clone();
    if !encoding.decoded.is_float() {
        return Err(invalid_operator(id, "the products of its inputs must be floats"));
    }
    let sum = Aggregate {
        numbered: None,
        inputs: vec![id],
        grouping: None,
        blocks: BTreeMap::new(),
        over: Some(dot.over.clone()),
        is_total: false,
        functions: vec![FunctionCall { name: "sum".into(), parameters: BTreeMap::new() }],
        min_count: MinCount::All,
        quantile_dim: false,
        like: Some(Container::DataArray),
    };
    let summed = aggregate::bind(graph, id, &sum, &[std::slice::from_ref(&products)])?.remove(0);

    let (mut factors, mut axes) = (Vec::new(), Vec::<Axis>::new());
    for operand in Broadcast::new(graph, arrays, &[])?.operands {
        let is_float = graph.nodes[operand.node].encoding.decoded.is_float();
        let value = Expr::input(0);
        let value = if is_float { value } else { Expr::call("float64", &[value])? };
        factors.push(factor(graph, operand, &value, &all_axes)?);
        let own = &graph.nodes[factors[factors.len() - 1]].axes;
        for axis in own.iter().rev() {
            if !axes.contains(axis) {
                insert_in_order(&mut axes, axis, own);
            }
        }
    }
    let axis_of = |dim: &String| graph.nodes[products.node].axis(products.node_dim(dim)?).cloned();
    let over = in_blocks(dot.over.iter().filter_map(axis_of).collect());
    let (axes, roles) = with_blocks(graph, axes, &over);
    let kind = NodeKind::Contracted(Box::new(ContractedNode { factors, over, formula: None }));
    let of_blocks = Node { kind, axes, ..graph.nodes[summed.node].clone() };
    let mut node = graph.add_node(of_blocks.clone())?;
    if !roles.iter().all(Role::is_kept) {
        let axes = graph.reduced_axes(node, &roles);
        let kind = NodeKind::Aggregate(Box::new(AggregateNode {
            input: node,
            roles,
            reduction: Reduction::of("sum"),
            min_count: MinCount::All,
            has_layers: false,
            extreme_type: of_blocks.encoding.extreme_type,
        }));
        node = graph.add_node(Node { kind, axes, ..of_blocks })?;
    }
    Ok(Array { node, count: None, ..summed })
}

/// The blocks of the summed `axes`. They follow from the lengths of those alone, and so does the order of
/// summation.
fn in_blocks(axes: Vec<Axis>) -> Vec<ContractedAxis> {
    let mut room = MAX_BLOCK_TERMS;
    let cut = |axis: Axis| {
        let count = axis.len().div_ceil(room);
        let block_length = axis.len().div_ceil(count);
        room /= block_length;
        // No dimension of a source has a slash.
        ContractedAxis {
            blocks_dim: (count > 1).then(|| format!("{}/block", axis.dim)),
            block_length,
            axis,
        }
    };
    let mut cut: Vec<_> = axes.into_iter().rev().map(cut).collect();
    cut.reverse();
    cut
}

/// `axes`, where the blocks of those in `over` take their place, and the role of each in the sum of the blocks.
fn with_blocks(
    graph: &mut Graph,
    axes: Vec<Axis>,
    over: &[ContractedAxis],
) -> (Vec<Axis>, Vec<Role>) {
    let replace = |axis: Axis| match over.iter().find(|own| own.axis == axis) {
        None => Some((axis, Role::Kept)),
        Some(ContractedAxis { block_length, blocks_dim, .. }) => {
            let count = axis.len().div_ceil(*block_length);
            Some((graph.given_axis(blocks_dim.as_ref()?, count, None), Role::Collapsed))
        }
    };
    axes.into_iter().filter_map(replace).unzip()
}

/// The map that applies `expr` to `operand`, on those of `axes` that the operand has.
fn factor(
    graph: &mut Graph,
    operand: Operand,
    expr: &Expr,
    axes: &[Axis],
) -> Result<NodeId, InvalidRequest> {
    let own = axes_of(graph, &operand, axes).cloned().collect();
    let mut operands = Vec::new();
    let expr = expr.substitute(&[map::inline(graph, operand, &mut operands)?])?;
    let encodings: Vec<_> =
        operands.iter().map(|operand| graph.nodes[operand.node].encoding.clone()).collect();
    let encoding = expr.result(&encodings)?;
    graph.add(NodeKind::Map { operands, exprs: vec![expr] }, own, encoding)
}

/// Those of a map's `axes` that its `operand` has, in the operand's order.
fn axes_of<'a>(
    graph: &Graph,
    operand: &Operand,
    axes: &'a [Axis],
) -> impl Iterator<Item = &'a Axis> {
    let own =
        graph.nodes[operand.node].axes.iter().filter(|own| !operand.dropped.contains(&own.dim));
    own.filter_map(|own| axes.iter().find(|axis| axis.dim == own.dim))
}

/// A node with the bits of the aggregate `id`. If that reduces a formula which is far larger than its
/// operands, as one of all pairs of members is, readers compute it. Otherwise it is `id`.
pub(super) fn at_readers(graph: &mut Graph, id: NodeId) -> Result<NodeId, InvalidRequest> {
    let node = graph.nodes[id].clone();
    let NodeKind::Aggregate(aggregate) = &node.kind else { return Ok(id) };
    let Node { kind: NodeKind::Map { operands, exprs }, axes, .. } =
        graph.nodes[aggregate.input].clone()
    else {
        return Ok(id);
    };
    let AggregateNode { roles, reduction, min_count, extreme_type, .. } = (**aggregate).clone();
    let reduced = axes.iter().zip(&roles).filter(|(_, role)| !role.is_kept());
    let reduced: Vec<_> = reduced.map(|(axis, _)| axis).collect();
    let has_groups = roles.iter().any(|role| !matches!(role, Role::Kept | Role::Collapsed));
    if has_groups
        || aggregate.has_layers
        || !FormulaReducer::supports(&reduction)
        || !pays(graph, &operands, &axes, &reduced)
    {
        return Ok(id);
    }
    let whole = |axis: &&Axis| ContractedAxis {
        axis: (*axis).clone(),
        block_length: axis.len(),
        blocks_dim: None,
    };
    let over = reduced.iter().map(whole).collect();
    let factors =
        operands.into_iter().map(|operand| factor(graph, operand, &Expr::input(0), &axes));
    let factors = factors.collect::<Result<_, _>>()?;
    let formula = Some(ReducedFormula { exprs, reduction, min_count, extreme_type });
    let kind = NodeKind::Contracted(Box::new(ContractedNode { factors, over, formula }));
    graph.add_node(Node { kind, chunks: Rc::clone(&node.chunks), ..node })
}

/// Whether readers should reduce the `reduced` ones among the `axes` of a formula of `operands`.
fn pays(graph: &Graph, operands: &[Operand], axes: &[Axis], reduced: &[&Axis]) -> bool {
    let size = |operand, is_counted: &dyn Fn(&&Axis) -> bool| {
        product(axes_of(graph, operand, axes).filter(is_counted).map(Axis::len))
    };
    let largest = operands.iter().map(|operand| size(operand, &|_| true)).max().unwrap_or(1);
    let expansion = product(axes.iter().map(Axis::len)) / largest;
    let terms = operands.iter().map(|operand| size(operand, &|axis| reduced.contains(axis)));
    // Fewer terms leave results that are nearly as large as the formula.
    if product(reduced.iter().map(|axis| axis.len())) < MIN_EXPANSION
        || terms.clone().any(|terms| terms > MAX_OPERAND_TERMS)
    {
        return false;
    }
    if reduced.iter().all(|axis| graph.times(axis).is_none() && axis.dim != "time") {
        return expansion >= MIN_EXPANSION;
    }
    // One series that meets a list of thresholds is better reduced as it is read, by partial aggregates.
    let has_several_series = terms.filter(|&terms| terms > 1).count() > 1;
    has_several_series && expansion >= MIN_EXPANSION_OVER_TIME && !graph.is_for_updates
}
