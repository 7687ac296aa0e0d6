//! Binding a reduction that measures runs: its longest group, and the gaps in time that end a run
//! (journal 1180).

use gridshift_failure::Flag;
use gridshift_grid::{AxisChunks, DateComponent, InvalidRequest};
use gridshift_reduce::Reduction;

use super::{
    array::Array,
    graph::{Axis, AxisLabels, Graph, Role, check_count},
};

/// `reduction`, bound to the groups that `role` makes of `axis`, which is an axis of the node of `array`.
pub(super) fn bind(
    graph: &Graph,
    reduction: Reduction,
    array: &Array,
    (axis, role): (&Axis, &Role),
) -> Result<Reduction, InvalidRequest> {
    let refusal = |problem: String, advice: String| {
        InvalidRequest::option(Flag::Reduce.with(reduction.name()), problem, advice)
    };
    if role.keys().is_some() {
        let problem = "a group of a groupby is not one stretch";
        return Err(refusal(problem.into(), "use resample".into()));
    }
    let extents = role.intervals().and_then(|periods| graph.extents_of(periods));
    let longest = extents.map_or(axis.len(), AxisChunks::longest);
    check_count(&axis.dim, "elements in a run", longest)?;
    let mut gaps = Vec::new();
    if let Some(dim) = array.shown_dim(&axis.dim)
        && let Some(shown) = array.axis(graph, dim).filter(|shown| is_time(graph, dim, shown))
        && let Some(labels) = graph.labels(shown)
    {
        let offset = |index: u64| index - shown.range.start;
        let begins_group = |index| {
            let group_at = |at| extents.map(|extents| extents.chunk_at(offset(at)));
            group_at(index) != group_at(index - 1)
        };
        let whole = picked_from(graph, shown).and_then(|whole| graph.labels(whole));
        let found = labels.gaps(&shown.range, whole, begins_group).map_err(|index| {
            let (before, after) = (labels.show(index - 1), labels.show(index));
            refusal(
                format!("`{dim}` has no regular step: {after} follows {before}"),
                format!(
                    "sort it, or give it one with resample. If its elements are consecutive all the \
                     same, use drop_vars(\"{dim}\") first"
                ),
            )
        })?;
        gaps = found.into_iter().map(|index| axis.range.start + offset(index)).collect();
    }
    Ok(reduction.with_longest_group(longest).with_gaps(gaps))
}

/// Whether `axis`, which labels `dim`, has dates or durations, or is time by xarray's names for it.
fn is_time(graph: &Graph, dim: &str, axis: &Axis) -> bool {
    graph.times(axis).is_some()
        || graph.duration_units(axis).is_some()
        || dim == "time"
        || dim.parse::<DateComponent>().is_ok()
}

/// The axis from which the labels of `axis` were first picked, if they were.
fn picked_from<'a>(graph: &'a Graph, axis: &Axis) -> Option<&'a Axis> {
    let AxisLabels::Taken(id) = axis.labels else { return None };
    let from = graph.takes[id].labelled_by(&axis.dim)?;
    picked_from(graph, from).or(Some(from))
}
