//! Binding a `Map`: broadcasts its operands by the names of their dimensions, and checks its types.

use std::{collections::BTreeSet, rc::Rc, slice};

use gridshift_grid::InvalidRequest;
use gridshift_reduce::Expr;

use super::{
    array::Array,
    broadcast::Broadcast,
    graph::{Graph, NodeKind, Operand},
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{Map, OperatorId},
    },
    schema::attributes::Derivation,
};

/// The most distinct arrays that one expression reads. A reader holds a chunk of each at once.
const MAX_OPERANDS: usize = 32;

pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    map: &Map,
    inputs: &[&[Array]],
) -> Result<Array, InvalidRequest> {
    let (inputs, quantity) = match inputs.split_last() {
        _ if !map.keeps_quantity => (inputs, None),
        Some(([last], operands)) => (operands, Some(last.derivation)),
        _ => return Err(invalid_operator(id, "its last input must have one array")),
    };
    map.name.iter().try_for_each(|name| check_name(id, name))?;
    let operands = operands_of(id, inputs)?;
    let in_order = map.order.iter().filter_map(|&number| operands.get(number));
    let order: Vec<_> =
        in_order.clone().flat_map(|array| array.schema.dim_names()).cloned().collect();
    let schemas: Vec<_> = in_order.map(|array| Rc::clone(&array.schema)).collect();
    let mut array = combine(graph, id, operands, &map.by_position, slice::from_ref(&map.expr))?;
    let place = |dim: &str| order.iter().position(|named| named == dim).unwrap_or(order.len());
    array.schema_mut().sort_dims(place);
    for schema in schemas.iter().rev() {
        array.schema_mut().order_coordinates_like(schema);
    }
    if let Derivation::Map { attributes, quantity_of, .. } =
        &mut graph.derivations[array.derivation]
    {
        *quantity_of = quantity;
        let mut given = serde_json::json!(map.attributes);
        if map.expr.is_never_missing() {
            given["_FillValue"] = serde_json::Value::Null;
        }
        *attributes = given.to_string();
    }
    array.variable = map.name.clone().unwrap_or(array.variable);
    Ok(array)
}

/// The one array of each of `inputs`.
pub(super) fn operands_of(
    id: OperatorId,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let only = |input: &&[Array]| if let [only] = input { Some(only.clone()) } else { None };
    let arrays: Option<Vec<_>> = inputs.iter().map(only).collect();
    (arrays.filter(|arrays| !arrays.is_empty()))
        .ok_or_else(|| invalid_operator(id, "it needs inputs that have one array each"))
}

/// A map that only decodes `array`, and keeps its attributes. Like any map, it is refused for dates and
/// durations.
pub(super) fn decode(
    graph: &mut Graph,
    id: OperatorId,
    array: &Array,
) -> Result<Array, InvalidRequest> {
    let decoded = combine(graph, id, vec![array.clone()], &[], &[Expr::input(0)])?;
    Ok(Array { derivation: graph.derive(Derivation::Series(array.derivation)), ..decoded })
}

/// The array of `exprs`, whose inputs are `arrays`. Their labels may differ along the dimensions in
/// `by_position`.
pub(super) fn combine(
    graph: &mut Graph,
    id: OperatorId,
    arrays: Vec<Array>,
    by_position: &[String],
    exprs: &[Expr],
) -> Result<Array, InvalidRequest> {
    let Broadcast { arrays, operands: given, axes, schema, links } =
        Broadcast::new(graph, arrays, by_position)?;
    let (mut operands, mut arguments) = (Vec::new(), Vec::new());
    for operand in given {
        arguments.push(inline(graph, operand, &mut operands)?);
        if operands.len() > MAX_OPERANDS {
            return Err(invalid_operator(id, format!("it reads more than {MAX_OPERANDS} arrays")));
        }
    }
    let exprs: Vec<_> =
        exprs.iter().map(|expr| expr.substitute(&arguments)).collect::<Result<_, _>>()?;
    let encodings: Vec<_> =
        operands.iter().map(|operand| graph.nodes[operand.node].encoding.clone()).collect();
    let encoding = Expr::common_result(&exprs, &encodings)?;

    let chunks = arrays.iter().rev().flat_map(|array| (*array.chunks).clone());
    let chunks = chunks.filter(|(dim, _)| axes.iter().any(|axis| axis.dim == *dim)).collect();
    let node = graph.add(NodeKind::Map { operands, exprs }, axes, encoding)?;
    let operands = arrays.iter().map(|array| array.derivation).collect();
    let derivation =
        graph.derive(Derivation::Map { operands, attributes: "{}".into(), quantity_of: None });
    let (links, chunks) = (Rc::new(links), Rc::new(chunks));
    Ok(Array { links, chunks, ..Array::new(&arrays[0].name(), node, schema, derivation) })
}

/// The expression that stands for `operand`, in terms of `operands`, to which its own are added. A
/// map stands for its expression, so that it is never stored.
pub(super) fn inline(
    graph: &Graph,
    operand: Operand,
    operands: &mut Vec<Operand>,
) -> Result<Expr, InvalidRequest> {
    let NodeKind::Map { operands: inner, exprs } = &graph.nodes[operand.node].kind else {
        let known = operands.iter().position(|known| *known == operand);
        let number = known.unwrap_or(operands.len());
        operands.extend(known.is_none().then_some(operand));
        return Ok(Expr::input(number));
    };
    let arguments = inner.iter().map(|Operand { node, dropped }| {
        let has_dim = |dim: &&String| graph.nodes[*node].axis(dim).is_some();
        let dropped: BTreeSet<_> =
            operand.dropped.iter().filter(has_dim).chain(dropped).cloned().collect();
        inline(graph, Operand { node: *node, dropped }, operands)
    });
    exprs[0].substitute(&arguments.collect::<Result<Vec<_>, _>>()?)
}
