//! Binds the operators of a plan in order, each by the file of its kind.

use std::rc::Rc;

use gridshift_grid::{Dataset, InvalidRequest};

use super::{
    aggregate,
    array::{Array, check_dim},
    concat, function,
    graph::{Graph, check_array_count},
    links, lookup, map, relabel, scan, select, series, take, weights,
};
use crate::{
    logical::{
        LogicalPlan, invalid_operator,
        literal::Literal,
        operator::{Operator, Rechunk, Scan, Select, Selector},
    },
    options::ChunkSize,
};

/// The graph of `plan`, and the arrays that each operator before its write yields.
pub(super) fn bind_operators<'a>(
    dataset: &'a Dataset,
    plan: &LogicalPlan,
    is_for_updates: bool,
) -> Result<(Graph<'a>, Vec<Vec<Array>>), InvalidRequest> {
    let (mut graph, mut yielded) = (Graph::new(dataset), Vec::<Vec<Array>>::new());
    graph.is_for_updates = is_for_updates;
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
            Operator::Map(map) => vec![map::bind(&mut graph, id, map, &inputs)?],
            Operator::Aggregate(aggregate) => aggregate::bind(&mut graph, id, aggregate, &inputs)?,
            Operator::Series(series) => series::bind(&mut graph, id, series, inputs[0])?,
            Operator::SparseWeights(weights) => weights::bind(&mut graph, id, weights, &inputs)?,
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
            let length = axis.map(|axis| (axis.dim.clone(), (size, axis.labels.clone())));
            Rc::make_mut(&mut array.chunks).extend(length);
        }
    }
    Ok(arrays)
}
