//! Binding a `Relabel`: it changes the schema of each array, and no value.

mod stack;

use std::collections::BTreeMap;

use gridshift_grid::{InvalidRequest, Labels};

use super::{
    array::{Array, AxisLink},
    concat,
    graph::{Axis, AxisLabels, Graph, MAX_TILES_PER_AXIS, Node, repeated},
    map,
    picks::Picks,
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{Change, OperatorId},
    },
    schema::{
        attributes::{Derivation, LabelOrigin},
        coordinate::Coordinate,
        view::{CoordinateOrigin, OriginAxis},
    },
};

/// In a transposition, the place of the dimensions that are not named.
const OTHERS: &str = "...";

/// Each array of the first of `inputs` after `change`.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    change: &Change,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let (mut arrays, donor) = match (change, inputs) {
        (Change::Assign(_) | Change::Share, [input, [donor]]) => (input.to_vec(), donor),
        (Change::Assign(_) | Change::Share, _) => {
            return Err(invalid_operator(id, "it needs a second input, with one array"));
        }
        (_, [input @ [first, ..]]) => (input.to_vec(), first),
        _ => return Err(invalid_operator(id, "it needs one input")),
    };
    for array in &mut arrays {
        match change {
            Change::Rename(names) => rename(graph, id, array, names, true)?,
            Change::Swap(names) => rename(graph, id, array, names, false)?,
            Change::Transpose(order) => {
                reorder(array, order);
                array.schema_mut().transpose_coordinates();
            }
            Change::Reorder(order) => reorder(array, order),
            Change::Squeeze(dims) => dims.iter().try_for_each(|dim| squeeze(array, dim))?,
            Change::Expand { dim, size } => expand(graph, id, array, dim, *size)?,
            Change::Split { dim, into } => stack::split(graph, id, array, dim, into)?,
            Change::Index { dim, levels } => stack::index_by(graph, array, dim, levels)?,
            Change::Drop(names) => {
                for name in names {
                    drop_coordinate(graph, array, name);
                }
            }
            Change::DropAuxiliary => array.schema_mut().detach(|_| true),
            Change::Assign(names) => {
                for name in names {
                    let lacks =
                        || invalid_operator(id, format!("its second input has no `{name}`"));
                    assign(graph, array, donor, donor.schema.coordinate(name).ok_or_else(lacks)?)?;
                    concat::adopt_dates(graph, array, name)?;
                }
            }
            Change::Share => {
                for coordinate in donor.schema.coordinates.iter().filter(|given| given.is_attached)
                {
                    let is_lacking = array.schema.coordinate(&coordinate.name).is_none()
                        && (coordinate.is_index() || !array.schema.has_dim(&coordinate.name));
                    if is_lacking {
                        assign(graph, array, donor, coordinate)?;
                    }
                }
            }
            Change::Attributes(added) => {
                edit(graph, array, Some(serde_json::json!(added).to_string()));
            }
            Change::DropAttributes => edit(graph, array, None),
        }
    }
    Ok(arrays)
}

fn refusal(array: &Array, problem: String, advice: &str) -> Result<(), InvalidRequest> {
    Err(InvalidRequest::variable(&array.name(), problem, advice))
}

/// Renames dimensions, and `with_coordinates` those too. A dimension's index is then the coordinate that
/// has its name.
fn rename(
    graph: &mut Graph,
    id: OperatorId,
    array: &mut Array,
    names: &BTreeMap<String, String>,
    with_coordinates: bool,
) -> Result<(), InvalidRequest> {
    names.values().try_for_each(|name| check_name(id, name))?;
    let before = array.clone();
    array.schema_mut().rename(names, with_coordinates);
    let schema = &array.schema;
    let of_coordinates = repeated(schema.coordinates.iter().map(|coordinate| &coordinate.name));
    if let Some(name) = repeated(schema.dim_names()).or(of_coordinates) {
        return refusal(array, format!("would have two of `{name}`"), "drop or rename the other");
    }
    let mut links = BTreeMap::new();
    for (old, (dim, len)) in before.schema.dim_names().zip(&schema.dims) {
        let mut link = before.links[old].clone();
        let had_index = before.schema.coordinate(old).is_some();
        match schema.coordinate(dim) {
            Some(_) if had_index && (with_coordinates || old == dim) => {}
            Some(index) => {
                link.relabelled = label_axis(graph, index).filter(|_| index.is_index());
                if link.relabelled.is_none() {
                    let problem = format!("would have a dimension and a coordinate `{dim}`");
                    return refusal(
                        array,
                        problem,
                        "drop the coordinate, and assign it afterwards",
                    );
                }
            }
            None if had_index => link.relabelled = Some(graph.given_axis(dim, *len, None)),
            None => {}
        }
        links.insert(dim.clone(), link);
    }
    *array.links_mut() = links;
    Ok(())
}

fn reorder(array: &mut Array, order: &[String]) {
    let place = |dim: &str| order.iter().position(|named| named == dim);
    array.schema_mut().sort_dims(|dim| place(dim).or(place(OTHERS)).unwrap_or(order.len()));
}

fn squeeze(array: &mut Array, dim: &str) -> Result<(), InvalidRequest> {
    match array.schema.len_of(dim) {
        None => {}
        Some(1) => array.squeeze(dim, false),
        Some(len) => {
            refusal(array, format!("has {len} elements along `{dim}`"), "select one of them")?;
        }
    }
    Ok(())
}

/// Gives `array` a new first dimension, along which a map repeats its values.
fn expand(
    graph: &mut Graph,
    id: OperatorId,
    array: &mut Array,
    dim: &str,
    size: u64,
) -> Result<(), InvalidRequest> {
    check_name(id, dim)?;
    if !(1..=MAX_TILES_PER_AXIS).contains(&size) {
        return Err(invalid_operator(id, format!("its `size` must be 1 to {MAX_TILES_PER_AXIS}")));
    }
    let mut index = array.schema.coordinate(dim).filter(|scalar| scalar.is_attached).cloned();
    let scalar = index.as_ref().filter(|scalar| size == 1 && scalar.dims.is_empty());
    let label = scalar.and_then(|scalar| label_axis(graph, scalar));
    if array.schema.has_dim(dim) || index.is_some() && label.is_none() {
        let advice = "drop it, add the dimension, and assign its labels";
        return refusal(array, format!("has a dimension or a coordinate `{dim}` already"), advice);
    }
    let decoded = map::decode(graph, id, array)?;
    // Repeats are a concatenation of copies, in which a boolean that is missing stays so.
    let derivation = graph.derive(Derivation::Concat(vec![array.derivation]));
    *array = Array { derivation, ..decoded };
    let axis = graph.given_axis(&array.unused_node_dim(graph, dim), size, None);
    array
        .links_mut()
        .insert(dim.into(), AxisLink { node_dim: axis.dim.clone(), relabelled: label });
    let node = graph.nodes[array.node].clone();
    array.node = graph.add_node(Node { axes: [vec![axis], node.axes].concat(), ..node })?;
    let dim = (dim.to_owned(), size);
    if let Some(index) = &mut index {
        for bounds in &mut index.bounds {
            let dims = [vec![dim.0.clone()], bounds.dims.clone()].concat();
            bounds.broadcast(dims, std::slice::from_ref(&dim));
        }
        index.broadcast(vec![dim.0.clone()], std::slice::from_ref(&dim));
    }
    array.schema_mut().insert_dim(0, dim, index);
    Ok(())
}

/// An axis that has the values of `coordinate` as its labels, if the catalog has read those: they are an
/// index, or a source's coordinate of at most one dimension that the plan makes an index.
fn label_axis(graph: &mut Graph, Coordinate { name, view, .. }: &Coordinate) -> Option<Axis> {
    let indices = match &view.axes[..] {
        [] => &(0..1).into(),
        [OriginAxis { indices, .. }] => indices,
        _ => return None,
    };
    if view.shape.iter().product::<u64>() != indices.len() {
        return None;
    }
    let (dim, count, labels) = match &*view.origin {
        CoordinateOrigin::Source(stored) => {
            let (source, dim) = crate::split_qualified_name(stored);
            let count = graph.dataset.labels.get(stored)?.count();
            (dim, count, AxisLabels::Source(source.map(String::from)))
        }
        CoordinateOrigin::Periods { periods, grouped: LabelOrigin::Source(stored) } => {
            let dates = Labels::Times(graph.dataset.times(stored)?.of_periods(periods));
            return Some(graph.given_axis(name, indices.len(), Some(dates.take(indices.iter()))));
        }
        CoordinateOrigin::Given { values, attributes } => {
            let labels = values.decode(attributes).ok()?.take(indices.iter());
            return Some(graph.given_axis(name, indices.len(), Some(labels)));
        }
        _ => return None,
    };
    let whole = Axis { dim: dim.into(), range: 0..count, labels };
    Picks::along(dim, indices.clone()).of_axes(graph, &[whole]).ok()??.pop()
}

fn drop_coordinate(graph: &mut Graph, array: &mut Array, name: &str) {
    if let Some(len) = array.schema.len_of(name) {
        relabel(array, name, graph.given_axis(name, len, None));
    }
    array.schema_mut().drop_coordinate(name);
}

/// Gives `array` a `coordinate` of `donor`, unless it lacks one of its dimensions.
fn assign(
    graph: &Graph,
    array: &mut Array,
    donor: &Array,
    coordinate: &Coordinate,
) -> Result<(), InvalidRequest> {
    let Coordinate { name, dims, view, .. } = coordinate;
    if !array.schema.has_dims_of(coordinate) {
        return Ok(());
    }
    let shape: Vec<_> = dims.iter().filter_map(|dim| array.schema.len_of(dim)).collect();
    if shape != view.shape || array.schema.has_dim(name) && !coordinate.is_index() {
        let problem = format!("cannot have a coordinate `{name}` of the shape {:?}", view.shape);
        return refusal(array, problem, "give it a label for each element");
    }
    if let Some(labels) = donor.axis(graph, name).filter(|_| coordinate.is_index()) {
        relabel(array, name, labels.clone());
    }
    let mut coordinate = Coordinate { is_attached: true, ..coordinate.clone() };
    // A literal that holds bounds has their two sides as a dimension without labels.
    let fits = |dim: &String| match array.schema.len_of(dim) {
        None => donor.schema.coordinate(dim).is_none_or(|labels| !labels.is_index()),
        len => donor.schema.len_of(dim) == len,
    };
    coordinate.bounds.retain(|bounds| bounds.dims.iter().all(fits));
    array.schema_mut().assign(coordinate);
    Ok(())
}

fn relabel(array: &mut Array, dim: &str, labels: Axis) {
    array.links_mut().get_mut(dim).expect("it is a dimension").relabelled = Some(labels);
}

/// See [`Derivation::Edited`].
fn edit(graph: &mut Graph, array: &mut Array, added: Option<String>) {
    array.derivation = graph.derive(Derivation::Edited { input: array.derivation, added });
}
