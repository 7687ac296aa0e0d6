//! Where each period lies in a result, and which sub-shuffles write it.

use std::ops::Range;

use super::{AxisRole, PhysicalPlan, Stage};

/// One period of one stage's result, such as a year.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultPeriod {
    /// The period's label, or its time. Empty if the result has no time.
    pub label: String,
    /// The index of the period's output group in its stage.
    pub group: usize,
    /// The index of the period's first cell in that group, on each source axis.
    pub origin: Vec<u64>,
    /// The sub-shuffles that write the period.
    pub sub_shuffles: Range<u64>,
}

impl PhysicalPlan {
    /// The periods in the result of the stage with this `index`, in order. A rechunk has one for
    /// the first time of each sub-shuffle, and a result without time has one in all.
    pub fn result_periods(&self, index: usize) -> impl Iterator<Item = ResultPeriod> {
        let first: u64 = self.stages[..index].iter().map(Stage::sub_shuffles).sum();
        let stage = &self.stages[index];
        let slices = stage.time_axis().map_or(1, |time| stage.axes[time].slices());
        let per_slice = stage.sub_shuffles() / slices;
        (0..slices).flat_map(move |slice| {
            stage.steps(slice).map(move |(label, step)| {
                let (group, step) =
                    if stage.output_groups.len() > 1 { (slice, 0) } else { (0, step) };
                let mut origin = vec![0; stage.dims.len()];
                origin[stage.outer_axis()] = step;
                let sub_shuffles = first + slice * per_slice..first + (slice + 1) * per_slice;
                ResultPeriod { label, group: group as usize, origin, sub_shuffles }
            })
        })
    }
}

impl Stage {
    /// The source axis that has dates, if there is one.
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
