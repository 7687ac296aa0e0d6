//! Binding a `Scan`: finds its variables in the source's metadata, and checks them.

use gridshift_failure::{Flag, message};
use gridshift_grid::{Concatenated, Dataset, InvalidRequest, Variable};

use super::{
    array::Array,
    concat::concatenate,
    graph::{Axis, AxisLabels, Graph, MAX_TOTAL_BYTES, NodeId, NodeKind, Operand, repeated},
    picks::Picks,
};
use crate::{
    logical::{
        invalid_operator,
        literal::{qualified_name, split_qualified_name},
        operator::{OperatorId, Scan},
    },
    options::AbsentChunks,
    schema::{Schema, attributes::Derivation, coordinate::Coordinate},
};

/// The axis of length 1 that a catalog gives a variable without dimensions. Its scan hides that.
pub const SCALAR_AXIS: &str = "no dimension";

/// Whether users see `variable` without dimensions.
pub fn is_scalar(variable: &Variable) -> bool {
    variable.dims == [SCALAR_AXIS] && variable.shape == [1]
}

/// The arrays of `scan`, which is the operator `id`.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    scan: &Scan,
) -> Result<Vec<Array>, InvalidRequest> {
    let (dataset, source) = (graph.dataset, scan.source.as_deref());
    if let Some(name) = repeated(scan.variables.iter().map(String::as_str)) {
        let option = Flag::Var.with(name);
        return Err(InvalidRequest::option(option, "it is given twice", "give it once"));
    }
    let find = |name: &String| {
        let qualified = qualified_name(source, name);
        let found = dataset.variables.get_key_value(&qualified).filter(|_| !name.contains('/'));
        found.ok_or_else(|| {
            InvalidRequest::unknown("variable", &qualified, dataset.variables.keys())
        })
    };
    let chosen = match &scan.variables[..] {
        [] if source.is_some() => {
            return Err(invalid_operator(id, "a scan of another source must name its variables"));
        }
        [] => all_variables(graph)?,
        names => names.iter().map(find).collect::<Result<_, _>>()?,
    };
    let bind_variable = |(name, variable): (&String, &Variable)| {
        let (node, derivation) = add_variable(graph, name, scan.absent_chunks)?;
        graph.warnings.extend(dataset.lost_coordinates.get(name).into_iter().flatten().cloned());
        let (_, own_name) = split_qualified_name(name);
        let mut array = Array::new(own_name, node, schema_of(dataset, source, name)?, derivation);
        if is_scalar(variable) {
            array.squeeze(SCALAR_AXIS, false);
        }
        Ok(array)
    };
    chosen.into_iter().map(bind_variable).collect()
}

/// Adds the node and the derivation of the variable that has this qualified `name`.
fn add_variable(
    graph: &mut Graph,
    name: &str,
    absent_chunks: AbsentChunks,
) -> Result<(NodeId, usize), InvalidRequest> {
    let (dataset, (source, _)) = (graph.dataset, split_qualified_name(name));
    let variable = &dataset.variables[name];
    check_variable(dataset, source, name, variable)?;
    let axes = variable.dims.iter().zip(&variable.shape).map(|(dim, &len)| Axis {
        dim: dim.clone(),
        range: 0..len,
        labels: AxisLabels::Source(source.map(String::from)),
    });
    if let Some(concatenated) = dataset.concatenations.get(name) {
        return add_parts(graph, name, concatenated, axes.collect(), absent_chunks);
    }
    // A scalar is often 0, which zarr does not store, or is declared only for its attributes.
    let absent_chunks = if is_scalar(variable) { AbsentChunks::Fill } else { absent_chunks };
    let kind = NodeKind::Scan { variable: name.into(), absent_chunks };
    let node = graph.add(kind, axes.collect(), variable.encoding.clone())?;
    Ok((node, graph.derive(Derivation::Variable(name.into()))))
}

/// Like [`add_variable`], for a variable with these `axes` that its catalog has joined from others. It
/// has the attributes of the first.
fn add_parts(
    graph: &mut Graph,
    name: &str,
    Concatenated { dim, parts, order }: &Concatenated,
    mut axes: Vec<Axis>,
    absent_chunks: AbsentChunks,
) -> Result<(NodeId, usize), InvalidRequest> {
    let misfit =
        || InvalidRequest::variable(name, "has parts of other shapes", "open them one by one");
    let at = axes.iter().position(|axis| axis.dim == *dim).ok_or_else(misfit)?;
    let (mut operands, mut derivations, mut len) = (Vec::new(), Vec::new(), 0);
    for part in parts {
        let (node, derivation) = add_variable(graph, part, absent_chunks)?;
        let fits = |of_part: &Axis| {
            [dim, SCALAR_AXIS].contains(&of_part.dim.as_str())
                || axes.iter().any(|axis| (&axis.dim, axis.len()) == (&of_part.dim, of_part.len()))
        };
        graph.nodes[node].axes.iter().all(fits).then_some(()).ok_or_else(misfit)?;
        len += graph.nodes[node].axis(dim).map_or(1, Axis::len);
        let dropped = graph.nodes[node].axis(SCALAR_AXIS).map(|axis| axis.dim.clone());
        operands.push(Operand { node, dropped: dropped.into_iter().collect() });
        derivations.push(derivation);
    }
    let Some(order) = order else {
        (len == axes[at].len()).then_some(()).ok_or_else(misfit)?;
        return concatenate(graph, (operands, derivations), axes, dim);
    };
    (order.len() == axes[at].len()).then_some(()).ok_or_else(misfit)?;
    let named_by = Some(std::mem::replace(&mut axes[at], graph.given_axis(dim, len, None)));
    let (unordered, derivation) = concatenate(graph, (operands, derivations), axes, dim)?;
    Ok((Picks { named_by, ..Picks::along(dim, order.clone()) }.of(graph, unordered)?, derivation))
}

/// The variables of the job's own source that have elements. Warns of the others.
fn all_variables<'a>(
    graph: &mut Graph<'a>,
) -> Result<Vec<(&'a String, &'a Variable)>, InvalidRequest> {
    let is_array = |Variable { shape, .. }: &Variable| !shape.is_empty() && !shape.contains(&0);
    let of_source = graph.dataset.variables.iter().filter(|(name, _)| !name.contains('/'));
    let (arrays, others): (Vec<_>, Vec<_>) =
        of_source.partition(|(_, variable)| is_array(variable));
    let empty = others.into_iter().map(|(name, _)| (name, &"it is empty"));
    let left_out = |(name, reason)| format!("leaving out {name}: {reason}");
    graph.warnings.extend(empty.chain(&graph.dataset.omitted).map(left_out));
    if arrays.is_empty() {
        let problem = "each variable of the source is empty";
        return Err(InvalidRequest::option(Flag::Var, problem, "name a group that has others"));
    }
    Ok(arrays)
}

/// The schema of the variable `name`, which lies in `source`.
fn schema_of(
    dataset: &Dataset,
    source: Option<&str>,
    name: &str,
) -> Result<Schema, InvalidRequest> {
    let Variable { dims, shape, .. } = &dataset.variables[name];
    let dims = dims.iter().cloned().zip(shape.iter().copied()).collect();
    let mut schema = Schema { dims, coordinates: Vec::new() };
    for stored in dataset.coordinates.get(name).into_iter().flatten() {
        let mut coordinate = Coordinate::of_source(source, stored);
        coordinate.bounds.retain(|bounds| schema.has_lengths_of(bounds));
        if !schema.has_lengths_of(&coordinate) {
            let problem = format!("has another shape than its coordinate `{}`", stored.name);
            return Err(InvalidRequest::variable(name, problem, "correct its metadata"));
        }
        schema.assign(coordinate);
    }
    Ok(schema)
}

/// Refuses inconsistent metadata. It is untrusted, and the rest of the planner relies on these
/// checks.
fn check_variable(
    dataset: &Dataset,
    source: Option<&str>,
    name: &str,
    variable: &Variable,
) -> Result<(), InvalidRequest> {
    let Variable { dims, shape, chunks, .. } = variable;
    let broken =
        |problem: String| Err(InvalidRequest::variable(name, problem, "correct its metadata"));
    if dims.is_empty() || shape.contains(&0) {
        return Err(InvalidRequest::variable(
            name,
            "is empty",
            message!["choose others with ", Flag::Var],
        ));
    }
    if shape.len() != dims.len() || chunks.len() != dims.len() {
        return broken("has a shape or chunks that do not match its dimensions".into());
    }
    if let Some(dim) = repeated(dims.iter().map(String::as_str)) {
        return broken(format!("has the dimension `{dim}` twice"));
    }
    for ((dim, len), grid) in dims.iter().zip(shape).zip(chunks) {
        let all = 0..grid.count();
        let stored =
            if all.is_empty() || grid.shortest() == 0 { 0 } else { grid.stored_range(&all).end };
        if !(*len..=MAX_TOTAL_BYTES).contains(&stored) {
            return broken(format!("has chunks that do not fit the {len} elements of `{dim}`"));
        }
        if let Some(labels) =
            dataset.labels.get(&qualified_name(source, dim)).filter(|labels| labels.count() != *len)
        {
            return broken(format!(
                "has {len} elements along `{dim}`, but {} labels",
                labels.count()
            ));
        }
    }
    Ok(())
}
