//! Binding a `Write`: the name and the Zarr group of each array of the result.
//!
//! xarray opens a group only if its arrays agree about every dimension. A yearly mean and a monthly
//! maximum do not, so each gets a group of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use gridshift_failure::Flag;
use gridshift_grid::InvalidRequest;
use serde::{Deserialize, Serialize};

use super::{
    array::Array,
    broadcast::have_same_labels,
    graph::{Graph, NodeId, TileLengths, check_array_count, repeated},
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{OperatorId, Write},
    },
    options::{ArrayEncoding, ChunkSize, Codec, Layout, ZarrFormat},
    schema::{QUANTILE, Schema, view::CoordinateOrigin},
};

/// An array that users see in DEST.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultArray {
    /// The array's Zarr group, which is empty for the root.
    pub group: String,
    /// The array's name in that group.
    pub name: String,
    /// The array's index among the plan's derivations.
    pub derivation: usize,
    /// The name of the array that counts this array's valid values, if there is one.
    pub count: Option<String>,
    /// Each of the array's dimensions in order, with the name of the output's axis that it stands for.
    /// The output's other axes have one element, and are not stored.
    pub dims: Vec<(String, String)>,
    /// The coordinates of the group that are attached to this array.
    pub coordinates: Vec<String>,
    /// How the request wants the array stored.
    pub encoding: ArrayEncoding,
}

impl ResultArray {
    /// The array's coordinates that are no index.
    pub fn auxiliary(&self) -> impl Iterator<Item = &str> {
        let names = self.coordinates.iter().map(String::as_str);
        names.filter(|name| self.dims.iter().all(|(dim, _)| dim != name))
    }
}

/// One array of the result, with the node that computes it.
pub(crate) struct Written {
    pub array: ResultArray,
    /// The name of the array's variable, for messages.
    pub variable: String,
    pub node: NodeId,
    pub chunks: Rc<TileLengths>,
}

/// All that a plan writes.
pub(crate) struct BoundResult {
    pub arrays: Vec<Written>,
    /// The dimensions and the coordinates of the arrays in each Zarr group.
    pub groups: BTreeMap<String, Schema>,
}

/// An array on its way into a group, with the index of its entry in [`Write::outputs`].
struct Placed {
    group: String,
    output: usize,
    array: Array,
}

pub(super) fn bind(
    graph: &Graph,
    id: OperatorId,
    write: &Write,
    inputs: &[&[Array]],
) -> Result<BoundResult, InvalidRequest> {
    write.codec.map_or(Ok(()), Codec::check)?;
    if write.zarr_format == Some(ZarrFormat::V2) && write.layout == Layout::Rectilinear {
        let problem = "Zarr format 2 has only regular grids";
        return Err(InvalidRequest::option(
            Flag::Layout.with(write.layout),
            problem,
            "leave it out",
        ));
    }
    check_array_count(inputs.iter().map(|input| input.len()).sum())?;
    let mut placed = Vec::new();
    for (output, (wanted, input)) in write.outputs.iter().zip(inputs).enumerate() {
        if wanted.name.is_some() && input.iter().any(|array| array.variable != input[0].variable) {
            return Err(invalid_operator(
                id,
                format!("output {output} has several variables, and one name"),
            ));
        }
        wanted.name.iter().chain(&wanted.group).try_for_each(|name| check_name(id, name))?;
        placed.extend(input.iter().map(|array| {
            let variable = wanted.name.as_ref().unwrap_or(&array.variable).clone();
            let group = wanted.group.clone().unwrap_or_default();
            let count = array.count.filter(|_| !write.compact);
            let mut array = Array { variable, count, ..array.clone() };
            array.schema_mut().detach(|coordinate| !coordinate.is_attached);
            Placed { group, output, array }
        }));
    }
    let outputs = distinct_by_variable(&placed, |placed| Some(placed.output));
    let is_shared: Vec<_> = placed.iter().map(|placed| outputs[&placed.key()].len() > 1).collect();
    let in_root = placed.iter().filter(|placed| placed.group.is_empty());
    let root_disagrees = schemas_by_group(graph, in_root).is_err();
    for (Placed { group, array, .. }, is_shared) in placed.iter_mut().zip(is_shared) {
        array.has_siblings |= is_shared;
        if root_disagrees && group.is_empty() {
            *group = if is_shared { array.name() } else { array.variable.clone() };
        }
    }
    let mut groups = schemas_by_group(graph, placed.iter()).map_err(|(group, dim)| {
        let advice = "give each output a name or a group of its own";
        invalid_operator(id, format!("the arrays in `{group}` differ along `{dim}`; {advice}"))
    })?;
    let mut arrays = with_counts(graph, &placed);
    apply_encodings(graph, write, &mut arrays)?;
    if let Some((_, name)) =
        repeated(arrays.iter().map(|Written { array, .. }| (&array.group, &array.name)))
    {
        let advice = "ask for these variables in separate requests, or name each output";
        return Err(InvalidRequest::variable(
            name,
            "would be the name of two arrays in the result",
            advice,
        ));
    }
    for Written { array, .. } in &arrays {
        if let Some(count) = array.count.as_ref().filter(|&count| array.coordinates.contains(count))
        {
            let problem = "is a coordinate, and would also be the name of a count in the result";
            let advice = "rename or drop that coordinate, or rename the variable";
            return Err(InvalidRequest::variable(count, problem, advice));
        }
    }
    // A coordinate gives way to an array of its name, unless it is an index.
    for Written { array: ResultArray { group, name, .. }, .. } in &arrays {
        let schema = groups.get_mut(group).expect("each group has a schema");
        schema.coordinates.retain(|coordinate| coordinate.is_index() || coordinate.name != *name);
    }
    Ok(BoundResult { arrays, groups })
}

/// Gives each of `arrays` its encoding, and tiles of the chunks that it asks for. A count that asks for
/// none has the tiles of its array, so that one stage computes both.
fn apply_encodings(
    graph: &Graph,
    write: &Write,
    arrays: &mut [Written],
) -> Result<(), InvalidRequest> {
    let mut of_counts = BTreeMap::new();
    for Written { array, node, chunks: tiles, .. } in arrays {
        let inherited = of_counts.remove(&(array.group.clone(), array.name.clone()));
        let own = ArrayEncoding::find(&write.encoding, &array.group, &array.name);
        let for_all = write.encoding.get("").filter(|_| inherited.is_none());
        array.encoding = own.or(for_all).cloned().unwrap_or_default();
        if let Some(Some(inherited)) = inherited {
            *tiles = inherited;
        }
        let ArrayEncoding { chunks, shards, .. } = &array.encoding;
        let refuse = |problem: &str| {
            Err(InvalidRequest::variable(&array.name, problem, "change its encoding"))
        };
        if chunks.as_ref().is_some_and(|chunks| chunks.len() != array.dims.len()) {
            return refuse(&format!("needs {} lengths for a chunk", array.dims.len()));
        }
        if write.zarr_format == Some(ZarrFormat::V2) && shards.is_some() && shards != chunks {
            return refuse("cannot have shards in Zarr format 2");
        }
        for ((_, dim), &len) in array.dims.iter().zip(chunks.iter().flatten()) {
            let labels = graph.nodes[*node].axis(dim).expect("it has its axes").labels.clone();
            Rc::make_mut(tiles).insert(dim.clone(), (ChunkSize::Length(len), labels));
        }
        if let Some(count) = &array.count {
            let asked = chunks.as_ref().map(|_| Rc::clone(tiles));
            let known = of_counts.entry((array.group.clone(), count.clone())).or_insert(None);
            *known = known.take().or(asked);
        }
    }
    Ok(())
}

impl Placed {
    fn key(&self) -> (&str, &str) {
        (&self.group, &self.array.variable)
    }
}

/// The distinct values of `property` among the arrays of each group and variable.
fn distinct_by_variable(
    placed: &[Placed],
    property: impl Fn(&Placed) -> Option<usize>,
) -> BTreeMap<(&str, &str), BTreeSet<usize>> {
    let mut distinct = BTreeMap::<_, BTreeSet<_>>::new();
    for placed in placed {
        distinct.entry(placed.key()).or_default().extend(property(placed));
    }
    distinct
}

/// The schema of each group. Fails with a group, and a dimension about which its arrays disagree.
fn schemas_by_group<'a>(
    graph: &Graph,
    placed: impl Iterator<Item = &'a Placed>,
) -> Result<BTreeMap<String, Schema>, (String, String)> {
    let (mut members, mut labelled_by) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for Placed { group, array, .. } in placed {
        for dim in array.schema.dim_names() {
            let first = labelled_by.entry((group, dim)).or_insert(array);
            if !can_share(graph, [first, array], dim) {
                return Err((group.clone(), dim.clone()));
            }
            if first.schema.coordinate(dim).is_none() {
                *first = array;
            }
        }
        members.entry(group).or_default().push(&*array.schema);
    }
    let merge = |(group, mut schemas): (&String, Vec<&Schema>)| {
        schemas.dedup();
        let mut schema = Schema::merge(&schemas, |_| 0);
        schema.each_coordinate(|coordinate| coordinate.view = coordinate.view.trimmed());
        (group.clone(), schema)
    };
    Ok(members.into_iter().map(merge).collect())
}

/// Whether two arrays have the same labels along `dim`. Periods must have the same bounds too.
fn can_share(graph: &Graph, arrays: [&Array; 2], dim: &str) -> bool {
    let [ours, theirs] = arrays.map(|array| array.axis(graph, dim).expect("it has the dimension"));
    let periods = |array: &Array| match &*array.schema.coordinate(dim)?.view.trimmed().origin {
        CoordinateOrigin::Periods { periods, .. } => Some(periods.clone()),
        _ => None,
    };
    ours == theirs
        || have_same_labels(graph, ours, theirs) && periods(arrays[0]) == periods(arrays[1])
}

/// The arrays of `placed`, and then the counts of those that are reductions. The reductions of a
/// variable share one count, unless they count different values. A count gives way to a variable of its
/// name, such as the count of an earlier result, and is then called `NAME_count_2`.
fn with_counts(graph: &Graph, placed: &[Placed]) -> Vec<Written> {
    let count_nodes = distinct_by_variable(placed, |placed| Some(placed.array.count?.0));
    let taken: BTreeMap<_, _> = placed
        .iter()
        .map(|Placed { group, array, .. }| ((group, array.name()), array.node))
        .collect();
    let (mut arrays, mut counts) = (Vec::new(), BTreeMap::new());
    for placed @ Placed { group, array, .. } in placed {
        // A count lacks the levels of its array's quantiles.
        let written = |name, (node, derivation): (NodeId, _), count| {
            let has_dim =
                |dim: &String| graph.nodes[node].axis(&array.links[dim].node_dim).is_some();
            let dims = array.schema.dim_names().filter(|dim| has_dim(dim));
            let dims = dims.map(|dim| (dim.clone(), array.links[dim].node_dim.clone())).collect();
            let coordinates = array.schema.coordinates.iter().filter(|coordinate| {
                coordinate.is_attached
                    && coordinate.dims.iter().all(has_dim)
                    && (node == array.node || coordinate.name != QUANTILE)
            });
            let coordinates = coordinates.map(|coordinate| coordinate.name.clone()).collect();
            Written {
                array: ResultArray {
                    group: group.clone(),
                    name,
                    derivation,
                    count,
                    dims,
                    coordinates,
                    encoding: ArrayEncoding::default(),
                },
                variable: array.variable.clone(),
                node,
                chunks: Rc::clone(&array.chunks),
            }
        };
        let count = array.count.filter(|(count, _)| *count != array.node).map(|count| {
            let is_shared = count_nodes[&placed.key()].len() == 1;
            let usual =
                format!("{}_count", if is_shared { array.variable.clone() } else { array.name() });
            let (mut name, mut number) = (usual.clone(), 1);
            while taken.get(&(group, name.clone())).is_some_and(|node| *node != count.0) {
                number += 1;
                name = format!("{usual}_{number}");
            }
            let key = (group.clone(), name.clone(), count.0);
            counts.entry(key).or_insert_with(|| written(name.clone(), count, None));
            name
        });
        arrays.push(written(array.name(), (array.node, array.derivation), count));
    }
    // The function `count` may have been asked for, and be there already.
    for Written { array, node, .. } in &arrays {
        counts.remove(&(array.group.clone(), array.name.clone(), *node));
    }
    arrays.extend(counts.into_values());
    arrays
}
