//! Lists the two-dimensional maps in a result, which the status page shows as thumbnails.

use std::ops::Range;

use super::{AxisRole, PhysicalPlan, Stage};

/// A two-dimensional map: one period of one stage's result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultMap {
    /// The map's period or time. Empty if the result has no time.
    pub label: String,
    /// The index of the map's stage in the plan.
    pub variable: usize,
    /// The index of the map's output group in its stage.
    pub part: usize,
    /// The index of the map's first cell in its output group, on each source axis.
    pub origin: Vec<u64>,
    /// The source axes of the map's rows and columns.
    pub axes: [usize; 2],
    /// The sub-shuffles that write the map.
    pub sub_shuffles: Range<u64>,
}

impl PhysicalPlan {
    /// The maps in the result, in order. A rechunk has one for the first time of each sub-shuffle.
    /// Any further dimension is shown at its first index.
    pub fn result_maps(&self) -> impl Iterator<Item = ResultMap> {
        let firsts = self.stages.iter().scan(0, |next, variable| {
            Some(std::mem::replace(next, *next + variable.sub_shuffles()))
        });
        let variables = self.stages.iter().zip(firsts).enumerate();
        variables.flat_map(|(place, (variable, first))| variable.result_maps(place, first))
    }
}

impl Stage {
    fn result_maps(&self, variable: usize, first: u64) -> impl Iterator<Item = ResultMap> {
        let time = self.outer_axis();
        let is_space = |&axis: &usize| {
            self.roles[axis] == AxisRole::Kept
                && self.parts[0].shape[axis] > 1
                && (axis != time || self.times.is_none())
        };
        let axes = (0..self.dims.len()).filter(is_space).collect::<Vec<_>>().last_chunk().copied();
        let slices = if self.times.is_some() { self.axes[time].slices() } else { 1 };
        let each = self.sub_shuffles() / slices;
        let maps_of = move |axes, slice| {
            self.steps(slice).map(move |(label, step)| {
                let mut origin = vec![0; self.dims.len()];
                let part = if self.parts.len() > 1 { slice as usize } else { 0 };
                origin[time] = if self.parts.len() > 1 { 0 } else { step };
                let sub_shuffles = first + slice * each..first + (slice + 1) * each;
                ResultMap { label, variable, part, origin, axes, sub_shuffles }
            })
        };
        axes.into_iter().flat_map(move |axes| (0..slices).flat_map(move |at| maps_of(axes, at)))
    }

    /// The steps that are shown of one slice of time: their labels, and their places in the result.
    fn steps(&self, slice: u64) -> impl Iterator<Item = (String, u64)> {
        let (role, time) = (self.roles[self.outer_axis()], &self.axes[self.outer_axis()]);
        let start = time.indices_of(slice).start - time.selection.start;
        let groups = time.tiling.groups.as_ref();
        let steps = groups.map_or(start..start + 1, |groups| groups.of_tiles(time.tiles_of(slice)));
        steps.filter_map(move |step| {
            let held = groups.map_or(step..step + 1, |groups| groups.cuts.range(step));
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
