//! Where each period lies in a result, and which sub-shuffles write it.

use std::ops::Range;

use super::stage::Stage;
use crate::bound::graph::AxisRole;

/// One period of one stage's result, such as a year.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultPeriod {
    /// The period's label, or its time. Empty if the result has no time.
    pub label: String,
    /// The index of the part of the stage's outputs that holds the period.
    pub part: usize,
    /// The index of the period's first cell in that part, on each of the stage's axes.
    pub origin: Vec<u64>,
    /// The sub-shuffles that write the period.
    pub sub_shuffles: Range<u64>,
}

impl Stage {
    /// The periods of the stage's longest grouping, if its `first` sub-shuffle has this index.
    pub(super) fn result_periods(&self, first: u64) -> impl Iterator<Item = ResultPeriod> {
        let slices = self.time_axis().map_or(1, |time| self.axes[time].slices());
        let per_slice = self.sub_shuffles() / slices;
        (0..slices).flat_map(move |slice| {
            self.steps(slice).map(move |(label, step)| {
                let (part, step) =
                    if self.outputs[0].parts.len() > 1 { (slice, 0) } else { (0, step) };
                let mut origin = vec![0; self.dims.len()];
                origin[self.outer_axis()] = step;
                let sub_shuffles = first + slice * per_slice..first + (slice + 1) * per_slice;
                ResultPeriod { label, part: part as usize, origin, sub_shuffles }
            })
        })
    }

    /// Whether the first output is a result that has the stage's longest grouping, so that
    /// [`ResultPeriod`]s describe it.
    pub fn has_result_periods(&self) -> bool {
        let (output, time) = (&self.outputs[0], self.outer_axis());
        self.dims == self.output_dims
            && output.result.is_some()
            && output.tiles[time] == self.axes[time].tiling.cells()
    }

    /// The axis that has dates, if there is one.
    pub fn time_axis(&self) -> Option<usize> {
        self.times.is_some().then(|| self.outer_axis())
    }

    /// The periods in one slice of time: their labels, and their indices in the result.
    fn steps(&self, slice: u64) -> impl Iterator<Item = (String, u64)> {
        let (role, time) = (self.roles[self.outer_axis()], &self.axes[self.outer_axis()]);
        let start = time.indices_of(slice).start - time.selection.start;
        let groups = time.tiling.groups.as_ref();
        let steps = groups.map_or(start..start + 1, |groups| groups.of_tiles(time.tiles_of(slice)));
        steps.filter_map(move |step| {
            let held = groups.map_or(step..step + 1, |groups| groups.extents.range(step));
            let index = time.selection.start + held.min()?;
            let label = self.times.as_ref().map(|times| match (role, time.tiling.period) {
                (AxisRole::Grouped, Some(period)) => times.period_label(period, index),
                (AxisRole::Kept, _) => times.label(index),
                _ => String::new(),
            });
            Some((label.unwrap_or_default(), step))
        })
    }
}
