//! Lines up the operands of a map by the names of their dimensions.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{InvalidRequest, Labels, RawTimes, Times};

use super::{
    array::{Array, AxisLink},
    graph::{Axis, AxisLabels, Graph, Operand},
    links::rename_axis,
};
use crate::schema::Schema;

/// Arrays whose nodes have one name for each dimension, and what a function of them all looks like.
pub(super) struct Broadcast {
    pub arrays: Vec<Array>,
    /// The node of each array, without the hidden axes that do not fit the others.
    pub operands: Vec<Operand>,
    pub axes: Vec<Axis>,
    pub schema: Schema,
    pub links: BTreeMap<String, AxisLink>,
}

impl Broadcast {
    /// Refuses `arrays` whose labels differ. Along the dimensions in `by_position` they need only be
    /// equally long, and the first that has one gives all coordinates along it.
    pub fn new(
        graph: &mut Graph,
        arrays: Vec<Array>,
        by_position: &[String],
    ) -> Result<Self, InvalidRequest> {
        Self::line_up(graph, arrays, by_position, None)
    }

    /// Like [`Self::new`], for `arrays` that may differ in any way along `dim`. Along a dimension that
    /// has no coordinate in any of them, they need only be equally long.
    pub fn apart_from(
        graph: &mut Graph,
        arrays: Vec<Array>,
        dim: &str,
    ) -> Result<Self, InvalidRequest> {
        let is_bare =
            |name: &&String| arrays.iter().all(|array| array.schema.coordinate(name).is_none());
        let bare: BTreeSet<_> = arrays.iter().flat_map(|array| array.schema.dim_names()).collect();
        let bare: Vec<_> = bare.into_iter().filter(is_bare).cloned().collect();
        Self::line_up(graph, arrays, &bare, Some(dim))
    }

    fn line_up(
        graph: &mut Graph,
        mut arrays: Vec<Array>,
        by_position: &[String],
        unchecked: Option<&str>,
    ) -> Result<Self, InvalidRequest> {
        let labelled_by = labelling_operands(graph, &arrays, by_position, unchecked)?;
        let node_dims = node_dims(&arrays);
        for (number, array) in arrays.iter_mut().enumerate() {
            for (dim, node_dim) in &node_dims {
                if let Some(current) = array.node_dim(dim).cloned() {
                    rename_axis(graph, array, &current, node_dim)?;
                    // The parts of a concatenation lie at the same places, so their coordinates hold.
                    let is_shifted = unchecked.is_none() && by_position.contains(dim);
                    if is_shifted && labelled_by[dim] != number {
                        array.schema_mut().drop_coordinates_along(dim);
                    }
                }
            }
        }
        let links: BTreeMap<_, _> = labelled_by
            .iter()
            .map(|(dim, &at)| (dim.clone(), arrays[at].links[dim].clone()))
            .collect();
        let (mut axes, mut operands) = (Vec::<Axis>::new(), Vec::new());
        for array in &arrays {
            let mut operand = Operand { node: array.node, dropped: [].into() };
            for axis in &graph.nodes[array.node].axes {
                let axis_of = |array: &Array| graph.nodes[array.node].axis(&axis.dim);
                // A hidden axis stays if it can, since a map that drops one is no tile operation.
                let fits = |other: &Array| {
                    other.shown_dim(&axis.dim).is_none()
                        && axis_of(other).is_none_or(|its| its == axis)
                };
                let kept = match array.shown_dim(&axis.dim) {
                    Some(dim) => axis_of(&arrays[labelled_by[dim]]),
                    None => arrays.iter().all(fits).then_some(axis),
                };
                match kept {
                    None => _ = operand.dropped.insert(axis.dim.clone()),
                    Some(kept) if !axes.contains(kept) => axes.push(kept.clone()),
                    Some(_) => {}
                }
            }
            operands.push(operand);
        }
        let schemas: Vec<_> = arrays.iter().map(|array| &*array.schema).collect();
        let schema = Schema::merge(&schemas, |dim| labelled_by[dim]);
        Ok(Self { arrays, operands, axes, schema, links })
    }
}

/// For each dimension, the number of the first of `arrays` that has labels along it, or else has it.
fn labelling_operands(
    graph: &Graph,
    arrays: &[Array],
    by_position: &[String],
    unchecked: Option<&str>,
) -> Result<BTreeMap<String, usize>, InvalidRequest> {
    let mut chosen = BTreeMap::new();
    for (number, array) in arrays.iter().enumerate() {
        for dim in array.schema.dim_names() {
            let first = chosen.entry(dim.clone()).or_insert(number);
            let axis_of = |at: usize| arrays[at].axis(graph, dim).expect("it has the dimension");
            let (known, axis) = (axis_of(*first), axis_of(number));
            if unchecked == Some(dim) || by_position.contains(dim) && known.len() == axis.len() {
                continue;
            }
            if !have_same_labels(graph, known, axis) {
                let (ours, theirs) = (describe(graph, axis), describe(graph, known));
                let problem = format!(
                    "does not match the other operands along `{dim}`: it has {ours}, and they have {theirs}"
                );
                let advice = "select the same labels of all operands";
                return Err(InvalidRequest::variable(&array.name(), problem, advice));
            }
            let is_labelled = |at: usize| {
                graph.labels(axis_of(at)).is_some() || arrays[at].schema.coordinate(dim).is_some()
            };
            // The schema takes an index with bounds, whose units must be those of the axis's numbers.
            let has_bounds = |at: usize| {
                arrays[at]
                    .schema
                    .coordinate(dim)
                    .is_some_and(|own| own.is_index() && own.has_bounds())
            };
            let gives_index = !has_bounds(*first)
                && has_bounds(number)
                && graph.labels(known) != graph.labels(axis);
            if gives_index || !is_labelled(*first) && is_labelled(number) {
                *first = number;
            }
        }
    }
    Ok(chosen)
}

/// A name for each dimension's axis in all nodes: that of the first array, unless another has it.
fn node_dims(arrays: &[Array]) -> BTreeMap<String, String> {
    let mut names = BTreeMap::<String, String>::new();
    for (dim, link) in arrays.iter().flat_map(|array| &*array.links) {
        if !names.contains_key(dim) {
            let mut name = link.node_dim.clone();
            while names.values().any(|taken| *taken == name) {
                name.push('\'');
            }
            names.insert(dim.clone(), name);
        }
    }
    names
}

/// Whether two axes may stand for one dimension.
pub(super) fn have_same_labels<'a>(graph: &'a Graph, a: &'a Axis, b: &'a Axis) -> bool {
    let range = |axis: &Axis| axis.range.start as usize..axis.range.end as usize;
    let units = graph.duration_units(a).zip(graph.duration_units(b));
    match (&a.labels, &b.labels, graph.labels(a), graph.labels(b)) {
        _ if a == b => true,
        _ if units.is_some_and(|(ours, theirs)| ours != theirs) => {
            nanoseconds(graph, a).is_some_and(|ours| Some(ours) == nanoseconds(graph, b))
        }
        (AxisLabels::Quantiles(ours), AxisLabels::Quantiles(theirs), ..) => {
            ours[range(a)] == theirs[range(b)]
        }
        (&AxisLabels::Keys(ours), &AxisLabels::Keys(theirs), ..) => {
            graph.key_labels[ours].0.window(&a.range) == graph.key_labels[theirs].0.window(&b.range)
        }
        (.., Some(ours), Some(theirs)) => ours.are_same(&a.range, theirs, &b.range),
        (AxisLabels::Quantiles(levels), _, _, Some(theirs)) => {
            Labels::of_floats(levels).are_same(&a.range, theirs, &b.range)
        }
        (_, AxisLabels::Quantiles(_), Some(_), _) => have_same_labels(graph, b, a),
        (AxisLabels::Given(_), _, None, _) | (_, AxisLabels::Given(_), _, None) => {
            a.len() == b.len()
        }
        // Without labels, only the indices of one source show that two axes differ.
        (AxisLabels::Taken(_), AxisLabels::Taken(_), ..) if a.len() == b.len() => {
            let picked = |axis: &'a Axis| {
                let all = graph.picked_from(axis, Some(axis.range.clone().into()), &|_| false);
                all.into_iter().map(|(from, indices)| (&from.dim, &from.labels, indices))
            };
            let ours: Vec<_> = picked(a).collect();
            picked(b).all(|(dim, labels, indices)| {
                ours.iter().all(|own| (own.0, own.1) != (dim, labels) || own.2 == indices)
            })
        }
        _ => a.len() == b.len() && (&a.labels, &a.dim) != (&b.labels, &b.dim),
    }
}

/// The labels of `axis` in nanoseconds, if they are durations.
fn nanoseconds(graph: &Graph, axis: &Axis) -> Option<Vec<i128>> {
    let indices = axis.range.clone();
    let raw = match graph.labels(axis)? {
        Labels::Integers(values) => {
            RawTimes::Ints(indices.map(|at| values.get(at).try_into().ok()).collect::<Option<_>>()?)
        }
        Labels::Floats { values, .. } => {
            RawTimes::Floats(indices.map(|at| values[at as usize]).collect())
        }
        Labels::Text(_) | Labels::Times(_) => return None,
    };
    let units = format!("{} since 1970-01-01", graph.duration_units(axis)?);
    let times = Times::decode(raw, &units, "proleptic_gregorian").ok()?;
    Some((0..times.count()).map(|at| times.nanos_since_1970(at)).collect())
}

fn describe(graph: &Graph, axis: &Axis) -> String {
    let (first, last, len) = (axis.range.start, axis.range.end - 1, axis.len());
    match (&axis.labels, graph.labels(axis)) {
        (_, Some(labels)) => {
            let units =
                graph.duration_units(axis).map_or(String::new(), |units| format!(" {units}"));
            format!("{len} from {} to {}{units}", labels.show(first), labels.show(last))
        }
        (AxisLabels::Quantiles(levels), _) => {
            format!("{:?}", &levels[first as usize..=last as usize])
        }
        _ => format!("the indices {first} to {last}"),
    }
}
