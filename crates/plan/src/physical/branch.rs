//! A branch that is bound to a variable: its reductions are checked by what the registry declares.

use gridshift_grid::{Dataset, InvalidRequest, NumericLabels, list};
use gridshift_reduce::{MinCount, Reduction, ResultType};
use serde::{Deserialize, Serialize};

use super::tiling::{AxisRequest, AxisRole};
use crate::{Codec, logical::LoweredBranch};

/// One computation on a stage's scan: what is made of each tile, and how that is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    /// The reductions, with all their parameters and the labels that they need. If there are none,
    /// the branch is a plain rechunk.
    pub reductions: Vec<Reduction>,
    /// With fewer valid values than this, a cell's results are NaN.
    pub min_count: MinCount,
    /// How result chunks are compressed.
    pub codec: Codec,
}

impl Branch {
    /// Binds `lowered` to the `axes` of one variable of `dataset`.
    pub(super) fn bind(
        lowered: &LoweredBranch,
        dataset: &Dataset,
        axes: &[AxisRequest],
    ) -> Result<Self, InvalidRequest> {
        let bind = |reduction| bind_reduction(reduction, dataset, axes);
        let reductions = lowered.reductions()?.into_iter().map(bind).collect::<Result<_, _>>()?;
        Ok(Self { reductions, min_count: lowered.count_rules.min_count, codec: lowered.codec })
    }

    /// Whether the branch only moves the stored values into other chunks.
    pub fn is_rechunk(&self) -> bool {
        self.reductions.is_empty()
    }
}

/// Checks that `reduction` can run along these `axes`, and gives it the labels that it needs.
fn bind_reduction(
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
    let [only] = reduced[..] else {
        let dims = list(reduced.iter().map(|&at| axes[at].dim));
        return refuse(format!("it reduces one dimension, not {dims}"), "name only one");
    };
    if spec.result != ResultType::Coordinate {
        return Ok(reduction);
    }
    let AxisRequest { dim, selection, .. } = &axes[only];
    match dataset.labels.get(*dim).and_then(|labels| NumericLabels::new(labels, selection)) {
        Some(labels) => Ok(reduction.with_labels(only, labels)),
        None => refuse(
            format!(
                "it gives a label of `{dim}`, which has no coordinate of dates, floats or int64"
            ),
            "add such a coordinate to the source",
        ),
    }
}
