//! Binding `SparseWeights`: the dimensions of each matrix's columns give way to those of its rows.

use std::{rc::Rc, slice};

use gridshift_grid::{Dtype, Encoding, InvalidRequest, index::product};
use gridshift_reduce::{Expr, RowReduction, WeightedStatistic};

use super::{
    array::{Array, AxisLink, check_dim},
    graph::{
        AxisLabels, Graph, MatrixNode, Node, NodeId, NodeKind, Operand, WeightedNode, repeated,
    },
    map,
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{MatrixDims, OperatorId, SparseWeights},
    },
    schema::attributes::Derivation,
};

/// The most dimensions that the matrices of one operator make.
const MAX_NEW_DIMS: usize = 8;

/// Each array of the first of `inputs`, weighted. One that has none of the dimensions is left as it is.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    operator: &SparseWeights,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let SparseWeights { matrices, statistic, min_valid_share, .. } = operator;
    let is_linear = matches!(statistic, WeightedStatistic::Sum | WeightedStatistic::Mean);
    let (inputs, mask) = match inputs {
        [others @ .., [mask]] if others.len() == 1 + 3 * matrices.len() => (others, Some(mask)),
        _ => (inputs, None),
    };
    if matrices.is_empty() || inputs.len() != 1 + 3 * matrices.len() {
        return Err(invalid_operator(id, "it needs an input, and three more for each matrix"));
    }
    if matrices.len() > 1 && !is_linear {
        return Err(invalid_operator(id, format!("`{statistic}` takes only one matrix")));
    }
    if min_valid_share.is_some_and(|share| !(0.0..=1.0).contains(&share)) {
        return Err(invalid_operator(id, "its `min_valid_share` must be from 0 to 1"));
    }
    if matrices.iter().flat_map(|matrix| &matrix.to).count() > MAX_NEW_DIMS {
        return Err(invalid_operator(id, format!("it makes over {MAX_NEW_DIMS} dimensions")));
    }
    let each = matrices.iter().zip(inputs[1..].as_chunks().0);
    let stored = each.map(|(matrix, arrays)| stored_matrix(graph, id, matrix, arrays));
    let stored = stored.collect::<Result<Vec<_>, _>>()?;
    let from = || matrices.iter().flat_map(|matrix| &matrix.from);
    from().try_for_each(|(dim, _)| check_dim(inputs[0], dim))?;
    if mask.is_some_and(|mask| !mask.schema.dims.iter().all(|dim| from().any(|old| old == dim))) {
        return Err(invalid_operator(id, "its mask must lie along dimensions that it replaces"));
    }
    let bind_array = |array: &Array| {
        if from().any(|(dim, _)| array.schema.has_dim(dim)) {
            weighted(graph, id, operator, &stored, array, mask)
        } else {
            Ok(array.clone())
        }
    };
    inputs[0].iter().map(bind_array).collect()
}

/// The scans that hold `matrix`, which are its `arrays`. Readers check their values.
fn stored_matrix(
    graph: &Graph,
    id: OperatorId,
    MatrixDims { from, to }: &MatrixDims,
    arrays: &[&[Array]; 3],
) -> Result<[NodeId; 3], InvalidRequest> {
    let count = |dims: &[(String, u64)]| product(dims.iter().map(|(_, len)| *len));
    let fits = |dims: &[_]| !dims.is_empty() && (1..=u32::MAX.into()).contains(&count(dims));
    if !fits(from) || !fits(to) {
        return Err(invalid_operator(id, "a matrix must have 1 to 2^32 - 1 rows and columns"));
    }
    to.iter().try_for_each(|(dim, _)| check_name(id, dim))?;
    let list = |arrays: &[Array], dtype: Dtype| {
        let [array] = arrays else { return None };
        let Node { kind: NodeKind::Scan { .. }, axes, encoding, .. } = &graph.nodes[array.node]
        else {
            return None;
        };
        let [axis] = &axes[..] else { return None };
        let is_plain = encoding.dtype == dtype && encoding.scale.or(encoding.offset).is_none();
        (is_plain && matches!(axis.labels, AxisLabels::Source(_)) && axis.len() <= u32::MAX.into())
            .then_some((array.node, axis.len()))
    };
    match (list(arrays[0], Dtype::U32), list(arrays[1], Dtype::U32), list(arrays[2], Dtype::F64)) {
        (Some((ends, rows)), Some((columns, entries)), Some((weights, len)))
            if rows == count(to) && entries == len =>
        {
            Ok([ends, columns, weights])
        }
        _ => Err(invalid_operator(
            id,
            "a matrix needs a uint32 for each row, and a uint32 and a float64 for each entry",
        )),
    }
}

fn weighted(
    graph: &mut Graph,
    id: OperatorId,
    operator: &SparseWeights,
    stored: &[[NodeId; 3]],
    input: &Array,
    mask: Option<&Array>,
) -> Result<Array, InvalidRequest> {
    let is_float32 = graph.nodes[input.node].encoding.decoded == Dtype::F32;
    let cast = |name, is_needed| {
        if is_needed { Expr::call(name, &[Expr::input(0)]) } else { Ok(Expr::input(0)) }
    };
    let is_float = is_float32 || graph.nodes[input.node].encoding.decoded == Dtype::F64;
    let (mut operands, mut values) = (vec![input.clone()], cast("float64", !is_float)?);
    // An array that lacks one of the mask's dimensions is refused below.
    if let Some(mask) =
        mask.filter(|mask| mask.schema.dim_names().all(|dim| input.schema.has_dim(dim)))
    {
        operands.push(mask.clone());
        values = Expr::call("checked_mask", &[values, Expr::input(1)])?;
    }
    let mut array = map::combine(graph, id, operands, &[], &[values])?;
    let (mut axes, mut dims) = (graph.nodes[array.node].axes.clone(), array.schema.dims.clone());
    let (mut matrices, mut links) = (Vec::new(), Vec::new());
    for (MatrixDims { from, to }, &arrays) in operator.matrices.iter().zip(stored) {
        let mut matrix = MatrixNode { from: Vec::new(), to: Vec::new(), arrays };
        for (dim, len) in from {
            if array.schema.len_of(dim) != Some(*len) {
                let problem = format!("does not have the weights' {len} elements along `{dim}`");
                let advice = "leave it out, or give the weights of its grid";
                return Err(InvalidRequest::variable(&input.name(), problem, advice));
            }
            matrix.from.extend(array.links_mut().remove(dim).map(|link| link.node_dim));
            array.schema_mut().remove_dim(dim);
        }
        Rc::make_mut(&mut array.chunks).retain(|dim, _| !matrix.from.contains(dim));
        let first_dim = remove_all(&mut dims, |dim| from.contains(dim));
        dims.splice(first_dim..first_dim, to.iter().cloned());
        if let Some(dim) = repeated(dims.iter().map(|(dim, _)| dim)) {
            let problem = format!("would have the dimension `{dim}` twice");
            return Err(InvalidRequest::variable(&input.name(), problem, "rename one first"));
        }
        let first_axis = remove_all(&mut axes, |axis| matrix.from.contains(&axis.dim));
        for (at, (dim, len)) in (first_axis..).zip(to) {
            let mut name = dim.clone();
            while axes.iter().any(|axis| axis.dim == name) {
                name.push('\'');
            }
            axes.insert(at, graph.given_axis(&name, *len, None));
            links.push((dim.clone(), AxisLink::to(&name)));
            array.schema_mut().drop_coordinate(dim);
            matrix.to.push(name);
        }
        matrices.push(matrix);
    }
    array.links_mut().extend(links);
    array.schema_mut().dims = dims;

    let SparseWeights { statistic, min_valid_share, keeps_float32, .. } = *operator;
    let reduction = RowReduction { statistic, min_valid_share };
    let (encoding, chunks) = (Encoding::plain(Dtype::F64), Rc::clone(&array.chunks));
    let exprs = vec![cast("float32", keeps_float32 && is_float32)?];
    let rounded = Expr::common_result(&exprs, slice::from_ref(&encoding))?;
    let kind =
        NodeKind::Weighted(Box::new(WeightedNode { input: array.node, matrices, reduction }));
    let node = graph.add_node(Node { kind, axes: axes.clone(), encoding, chunks })?;
    let operands = vec![Operand { node, dropped: [].into() }];
    let node = graph.add(NodeKind::Map { operands, exprs }, axes, rounded)?;
    Ok(Array { node, derivation: graph.derive(Derivation::Series(input.derivation)), ..array })
}

/// Removes the `items` for which `goes` holds, and returns the place of the first.
fn remove_all<T>(items: &mut Vec<T>, goes: impl Fn(&T) -> bool) -> usize {
    let first = items.iter().position(&goes).unwrap_or(0);
    items.retain(|item| !goes(item));
    first
}
