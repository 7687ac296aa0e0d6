//! Binds the operators of a plan in order, each by the file of its kind.

use std::{borrow::Cow, rc::Rc};

use gridshift_grid::{Dataset, InvalidRequest, Labels};
use gridshift_reduce::Expr;

use super::{
    aggregate,
    array::{Array, check_dim},
    concat, contraction, function,
    graph::{Graph, check_array_count},
    links, lookup, map, relabel, scan, select, series, take, weights,
};
use crate::{
    logical::{
        LogicalPlan, invalid_operator,
        literal::Literal,
        operator::{Map, Operator, OperatorId, Rechunk, Scan, Select, Selector},
    },
    options::ChunkSize,
};

/// The graph of `plan`, and the arrays that each operator before its write yields.
pub(super) fn bind_operators<'a>(
    mut graph: Graph<'a>,
    plan: &LogicalPlan,
) -> Result<(Graph<'a>, Vec<Vec<Array>>), InvalidRequest> {
    let (dataset, mut yielded) = (graph.dataset, Vec::<Vec<Array>>::new());
    graph.has_narrow_extremes = plan.has_narrow_extremes();
    for (id, operator) in plan.operators().iter().enumerate() {
        let inputs: Vec<_> =
            operator.inputs().into_iter().map(|input| &yielded[input][..]).collect();
        let arrays = match operator {
            Operator::Scan(scan) => {
                let whole = scan::bind(&mut graph, id, scan)?;
                keep_pinned(&mut graph, scan, whole)?
            }
            Operator::Select(select) => select::bind(&mut graph, select, inputs[0])?,
            Operator::Literal(literal) => scan::bind(&mut graph, id, &of_values(literal.source()))?,
            Operator::Labels(labels) => scan::bind(&mut graph, id, &of_values(labels.source()))?,
            Operator::Lookup(lookup) => lookup::bind(&mut graph, id, lookup, &inputs)?,
            Operator::Take(take) => take::bind(&mut graph, id, take, &inputs)?,
            Operator::Concat(concat) => vec![concat::bind(&mut graph, id, concat, &inputs)?],
            Operator::Relabel(relabel) => relabel::bind(&mut graph, id, &relabel.change, &inputs)?,
            Operator::Rechunk(rechunk) => bind_rechunk(&mut graph, rechunk, inputs[0])?,
            Operator::Map(map) => {
                let map = comparing_labels_as_stored(map, plan, dataset)?;
                vec![map::bind(&mut graph, id, &map, &inputs)?]
            }
            Operator::Aggregate(aggregate) => aggregate::bind(&mut graph, id, aggregate, &inputs)?,
            Operator::Series(series) => series::bind(&mut graph, id, series, inputs[0])?,
            Operator::SparseWeights(weights) => weights::bind(&mut graph, id, weights, &inputs)?,
            Operator::Dot(dot) => vec![contraction::bind_dot(&mut graph, id, dot, &inputs)?],
            Operator::Function(function) => function::bind(&mut graph, id, function, &inputs)?,
            Operator::Pick(pick) => {
                let lacks = || invalid_operator(id, "its input has no array with that `index`");
                vec![inputs[0].get(pick.index).ok_or_else(lacks)?.clone()]
            }
            Operator::Write(_) => break,
        };
        yielded.push(arrays);
        check_array_count(yielded.iter().map(Vec::len).sum())?;
    }
    Ok((graph, yielded))
}

/// `map`, in whose comparisons labels of `float32` have that type, so that 0.3 equals their 0.3.
/// Elsewhere [`Operator::Labels`] stay `float64` (journal 3480).
fn comparing_labels_as_stored<'a>(
    map: &'a Map,
    plan: &LogicalPlan,
    dataset: &Dataset,
) -> Result<Cow<'a, Map>, InvalidRequest> {
    let is_single = |&input: &OperatorId| {
        let Operator::Labels(labels) = &plan.operators()[input] else { return false };
        matches!(
            dataset.labels.get(&labels.dim),
            Some(Labels::Floats { single_precision: true, .. })
        )
    };
    if !map.inputs.iter().any(is_single) {
        return Ok(Cow::Borrowed(map));
    }
    let as_stored = map.inputs.iter().enumerate().map(|(number, input)| {
        let wide = Expr::input(number);
        if is_single(input) { Expr::call("float32", &[wide]) } else { Ok(wide) }
    });
    let expr = map.expr.substitute_in_comparisons(&as_stored.collect::<Result<Vec<_>, _>>()?)?;
    Ok(Cow::Owned(Map { expr, ..map.clone() }))
}

/// The scan of a `source` that the catalog has made of a literal.
fn of_values(source: String) -> Scan {
    let variables = vec![Literal::VARIABLE.into()];
    Scan { variables, source: Some(source), ..Scan::default() }
}

/// The part of the scanned `arrays` that `scan` has pinned. Refuses the plan if its labels have changed.
fn keep_pinned(
    graph: &mut Graph,
    scan: &Scan,
    mut arrays: Vec<Array>,
) -> Result<Vec<Array>, InvalidRequest> {
    for (dim, (len, digest)) in &scan.pinned {
        let first = Selector::Indices(None, i64::try_from(*len).ok());
        for by in [first, Selector::Digest(digest.clone())] {
            arrays = select::bind(graph, &Select::new(0, dim, by), &arrays)?;
        }
    }
    Ok(arrays)
}

/// A rechunk changes no node. Its lengths go with the arrays, to the stages that compute them.
fn bind_rechunk(
    graph: &mut Graph,
    rechunk: &Rechunk,
    input: &[Array],
) -> Result<Vec<Array>, InvalidRequest> {
    rechunk.chunks.keys().try_for_each(|dim| check_dim(input, dim))?;
    let mut arrays = input.to_vec();
    for array in &mut arrays {
        for (dim, &size) in &rechunk.chunks {
            size.check(dim)?;
            if matches!(size, ChunkSize::Period(_)) {
                links::apply_labels(graph, array, dim)?;
            }
            let axis = array.node_dim(dim).and_then(|name| graph.nodes[array.node].axis(name));
            let axis = axis
                .filter(|axis| size != ChunkSize::Auto || !array.chunks.contains_key(&axis.dim));
            let length = axis.map(|axis| (axis.dim.clone(), (size, axis.labels.clone())));
            Rc::make_mut(&mut array.chunks).extend(length);
        }
    }
    Ok(arrays)
}
