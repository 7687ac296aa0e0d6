//! A result as a pile of maps, one for each period: what the status page shows pictures of.

use std::ops::Range;

use super::{AxisRole, PhysicalPlan, Stage};

/// One period of one variable's result, where that has two dimensions of space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultMap {
    /// Its period or its time. Empty if the result has no time.
    pub label: String,
    /// Its variable's place in the plan.
    pub variable: usize,
    /// Its part's place in that variable.
    pub part: usize,
    /// The index of its first cell in that part, on each source axis.
    pub origin: Vec<u64>,
    /// The source axes of its rows and of its columns.
    pub axes: [usize; 2],
    /// The sub-shuffles that write it.
    pub sub_shuffles: Range<u64>,
}

impl PhysicalPlan {
    /// The maps in its result, in order. A rechunk gives the first time of each sub-shuffle, and
    /// any further dimension is shown at its first index.
    pub fn result_maps(&self) -> impl Iterator<Item = ResultMap> {
        let firsts = self.variables.iter().scan(0, |next, variable| {
            Some(std::mem::replace(next, *next + variable.sub_shuffles()))
        });
        let variables = self.variables.iter().zip(firsts).enumerate();
        variables.flat_map(|(place, (variable, first))| variable.sheets(place, first))
    }
}

impl Stage {
    fn sheets(&self, variable: usize, first: u64) -> impl Iterator<Item = ResultMap> {
        let time = self.outer_axis();
        let is_space = |&axis: &usize| {
            self.roles[axis] == AxisRole::Kept
                && self.parts[0].shape[axis] > 1
                && (axis != time || self.times.is_none())
        };
        let axes = (0..self.dims.len()).filter(is_space).collect::<Vec<_>>().last_chunk().copied();
        let spans = if self.times.is_some() { self.axes[time].spans() } else { 1 };
        let each = self.sub_shuffles() / spans;
        let sheets_of = move |axes, span| {
            self.steps(span).map(move |(label, step)| {
                let mut origin = vec![0; self.dims.len()];
                let part = if self.parts.len() > 1 { span as usize } else { 0 };
                origin[time] = if self.parts.len() > 1 { 0 } else { step };
                let sub_shuffles = first + span * each..first + (span + 1) * each;
                ResultMap { label, variable, part, origin, axes, sub_shuffles }
            })
        };
        axes.into_iter().flat_map(move |axes| (0..spans).flat_map(move |at| sheets_of(axes, at)))
    }

    /// The steps that are shown of one span of time: their labels, and their places in the result.
    fn steps(&self, span: u64) -> impl Iterator<Item = (String, u64)> {
        let (role, time) = (self.roles[self.outer_axis()], &self.axes[self.outer_axis()]);
        let start = time.indices_of(span).start - time.selection.start;
        let groups = time.tiling.groups.as_ref();
        let steps = groups.map_or(start..start + 1, |groups| groups.of_tiles(time.tiles_of(span)));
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
