//! Digests of an axis's labels, by which a plan says what its positions meant (journal 165).
//!
//! A client that turns labels into positions gets the digests with those labels, and puts them in
//! its plan. They work as an `ETag` does in a conditional request.
//!
//! A climate index needs less than the same labels, so it has a coarser digest (journal 992). `days`
//! fits any times with one step for each day. With numbers of months after it, as in `days 1 7`, they
//! must also begin on the first of such a month, and end on the day before one.
//!
//! The planner has not read the other coordinates, so it only lists those that a plan pins. They are
//! checked when the source is opened (journal 2360).

use std::collections::BTreeMap;

use gridshift_grid::{Integers, InvalidRequest, Labels, Period};
use xxhash_rust::xxh3::Xxh3;

use super::{
    array::Array,
    graph::{Axis, Graph},
};
use crate::schema::coordinate::Coordinate;

/// In place of a dimension: all those of which one element was selected, and which are now scalars.
const SELECTED: &str = "...";

/// The coordinates of `arrays` that have these `names`, each with the one of `digests` that it must have.
///
/// Both are lists such as `/height/time`. The name of a dimension has no slash, and so is an empty list.
pub(super) fn pinned(
    arrays: &[Array],
    names: &str,
    digests: &str,
) -> Result<Vec<(Coordinate, String)>, InvalidRequest> {
    let (mut digests, mut pinned) = (digests.split('/').skip(1), Vec::new());
    for name in names.split('/').skip(1) {
        let digest = digests.next().unwrap_or_default();
        // A scan of several variables may have some that do not lie on the pinned grid.
        let mut having = arrays.iter().filter_map(|array| array.schema.coordinate(name)).peekable();
        having.peek().ok_or_else(|| InvalidRequest::ChangedLabels(name.into()))?;
        pinned.extend(having.map(|coordinate| (coordinate.clone(), digest.into())));
    }
    Ok(pinned)
}

/// The digest of the labels of each dimension of `arrays`.
pub(super) fn of_arrays(graph: &Graph, arrays: &[Array]) -> BTreeMap<String, String> {
    let dims =
        arrays.iter().flat_map(|array| array.schema.dim_names().map(move |dim| (dim, array)));
    let axes = dims.collect::<BTreeMap<_, _>>().into_iter();
    let axes = axes.filter_map(|(dim, array)| Some((dim.clone(), array.axis(graph, dim)?)));
    let of_selected = arrays.first().and_then(|array| digest_of_selected(graph, array));
    let digests = axes.map(|(dim, axis)| (dim, digest(graph, axis)));
    digests.chain(of_selected.map(|digest| (SELECTED.into(), digest))).collect()
}

/// Refuses the plan unless the labels of `dim` have the `expected` digest in all `arrays` with it.
pub(super) fn check(
    graph: &Graph,
    arrays: &[Array],
    dim: &str,
    expected: &str,
) -> Result<(), InvalidRequest> {
    let mut axes: Vec<_> = arrays.iter().filter_map(|array| array.axis(graph, dim)).collect();
    axes.dedup();
    if let Some(months) = expected.strip_prefix("days") {
        return axes.iter().try_for_each(|axis| check_days(graph, axis, months));
    }
    let mut of_selected = arrays.iter().filter_map(|array| digest_of_selected(graph, array));
    if dim == SELECTED && of_selected.any(|digest| digest != expected) {
        return Err(InvalidRequest::ChangedLabels("a selected element".into()));
    }
    if axes.iter().all(|axis| digest(graph, axis) == expected) {
        return Ok(());
    }
    Err(InvalidRequest::ChangedLabels(dim.into()))
}

/// The digests of the hidden axes of `array`, if it has any.
fn digest_of_selected(graph: &Graph, array: &Array) -> Option<String> {
    let axes = graph.nodes[array.node].axes.iter();
    let hidden = axes.filter(|axis| array.shown_dim(&axis.dim).is_none());
    hidden.map(|axis| digest(graph, axis)).reduce(|all, next| all + &next)
}

/// Refuses the plan unless `axis` has each day once, in whole periods that begin with `months`.
fn check_days(graph: &Graph, axis: &Axis, months: &str) -> Result<(), InvalidRequest> {
    const DAY_NANOS: i128 = 86_400_000_000_000;
    let refuse = |problem: &str| {
        let dim = &axis.dim;
        Err(InvalidRequest::Plan(format!(
            "the labels of {dim} have changed since an index was made from them, and {problem}\n  \
             Open the source again, and make the index anew."
        )))
    };
    let times = match graph.labels(axis) {
        Some(Labels::Times(times)) if !axis.range.is_empty() => times,
        _ => return refuse("are no dates"),
    };
    let days = axis.range.clone().map(|index| times.nanos_since_1970(index).div_euclid(DAY_NANOS));
    if !days.is_sorted_by(|day, next| day + 1 == *next) {
        return refuse("are not one for each day");
    }
    let touched = times.periods(Period::Month, &axis.range);
    let length = |month| times.periods_within(Period::Month, month, Period::Day);
    let begins_period = |month: i64| {
        months.split_whitespace().any(|own| own.parse() == Ok(month.rem_euclid(12) + 1))
    };
    let is_whole = begins_period(touched.start)
        && begins_period(touched.end)
        && touched.map(length).sum::<u64>() == axis.len();
    if months.is_empty() || is_whole { Ok(()) } else { refuse("begin or end within a period") }
}

/// A hash of the length and the labels of `axis`. Dates count as instants, whatever their units.
pub(super) fn digest(graph: &Graph, axis: &Axis) -> String {
    let mut hasher = Xxh3::new();
    hasher.update(&axis.len().to_le_bytes());
    if let Some(Labels::Integers(Integers::Signed(values))) = graph.labels(axis) {
        // The same text as below, without allocating: the cells of a mesh are tens of millions.
        let mut text = Vec::new();
        for part in values[axis.range.start as usize..axis.range.end as usize].chunks(1024) {
            text.clear();
            for value in part {
                text.push(b'"');
                serde_json::to_writer(&mut text, value).expect("a vector takes any bytes");
                text.push(b'"');
            }
            hasher.update(&text);
        }
    } else if let Some(labels) = graph.labels(axis) {
        for index in axis.range.clone() {
            match labels {
                Labels::Times(times) => hasher.update(&times.nanos_since_1970(index).to_le_bytes()),
                _ => hasher.update(format!("{:?}", labels.show(index)).as_bytes()),
            }
        }
    }
    format!("{:016x}", hasher.digest())
}
