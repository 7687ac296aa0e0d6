//! Checks a request's reductions against a variable, by what the registry declares of them.

use gridshift_grid::{Dataset, InvalidRequest, NumericLabels, list};
use gridshift_reduce::{Reduction, ResultType};

use super::tiling::{AxisRequest, AxisRole};

/// Checks that `reduction` can run along these `axes`, and gives it the labels that it needs.
pub(super) fn bind(
    reduction: Reduction,
    dataset: &Dataset,
    axes: &[AxisRequest],
) -> Result<Reduction, InvalidRequest> {
    let spec = reduction.spec();
    let refuse = |problem: String, advice: &str| {
        Err(InvalidRequest::option(format!("--reduce {}", spec.name), problem, advice))
    };
    if spec.inputs != 1 {
        let problem = format!("it takes {} variables, and a job reads one at a time", spec.inputs);
        return refuse(problem, "rechunk the variables, and compute it in xarray");
    }
    if !spec.uses_position {
        return Ok(reduction);
    }
    let reduced: Vec<_> = (0..axes.len()).filter(|&at| axes[at].role != AxisRole::Kept).collect();
    let [axis] = reduced[..] else {
        let dims = list(reduced.iter().map(|&at| axes[at].dim));
        return refuse(format!("it reduces one dimension, not {dims}"), "name only one");
    };
    if spec.result != ResultType::Coordinate {
        return Ok(reduction);
    }
    let AxisRequest { dim, selection, .. } = &axes[axis];
    match dataset.labels.get(*dim).and_then(|labels| NumericLabels::new(labels, selection)) {
        Some(labels) => Ok(reduction.with_labels(axis, labels)),
        None => refuse(
            format!(
                "it gives a label of `{dim}`, which has no coordinate of dates, floats or int64"
            ),
            "add such a coordinate to the source",
        ),
    }
}
