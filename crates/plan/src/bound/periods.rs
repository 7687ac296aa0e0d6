//! Cutting an axis of dates into the periods of a resampling.

use std::ops::Range;

use gridshift_failure::{Flag, Message, message};
use gridshift_grid::{InvalidRequest, Labels, Resampling, Times};

use super::graph::{Axis, Graph, MAX_TILES_PER_AXIS, Periods};

pub(super) fn split(
    graph: &Graph,
    axis: &Axis,
    resampling: Resampling,
) -> Result<Periods, InvalidRequest> {
    let option = Flag::By.with(resampling.frequency);
    let times = ascending_times(&option, &axis.dim, graph.times(axis), &axis.range)?;
    let refuse = |problem| {
        InvalidRequest::option(
            &option,
            format!("`{}` {problem}", axis.dim),
            "choose other periods, or select less",
        )
    };
    let (stored, extents) =
        times.resample(&resampling, &axis.range, MAX_TILES_PER_AXIS).map_err(refuse)?;
    let labels = Labels::Times(times.of_periods(&stored));
    Ok(Periods { from: axis.clone(), resampling, labels, stored, extents, has_gaps: false })
}

/// The dates of `dim`, if it has any and those at `indices` ascend. A refusal names `option`.
pub(crate) fn ascending_times<'a>(
    option: &Message,
    dim: &str,
    times: Option<&'a Times>,
    indices: &Range<u64>,
) -> Result<&'a Times, InvalidRequest> {
    let refuse = |problem, advice: Message| {
        InvalidRequest::option(option, format!("`{dim}` {problem}"), advice)
    };
    let times = times.ok_or_else(|| {
        refuse(
            "is not a time axis with CF dates",
            message!["give a length in ", Flag::Chunks, ", and no ", Flag::By],
        )
    })?;
    Some(times).filter(|times| times.ascend(indices)).ok_or_else(|| {
        refuse("has times that go backwards", "select a stretch in which they ascend".into())
    })
}
