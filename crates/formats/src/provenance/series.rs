//! Literals that lie along time alone (journal 2601).
//!
//! Such a *series* may be data, as a climate index is, or be made from the labels, as the lengths of months
//! are. Only data can cut the other operands short. So a step is lost if the request would have it, were it
//! not for a series that lacks it.

use gridshift_grid::Labels;

use super::{
    coverage::Coverage, label_set::LabelSet, losses::describe_lost, runs::Runs, sources::Sources,
};

pub(super) struct Series<'a> {
    pub dim: &'a str,
    pub dates: &'a Labels,
    pub read: &'a Runs,
    /// See `Literal::cuts`.
    cuts: &'a [[u64; 2]],
}

impl<'a> Series<'a> {
    pub fn all(sources: &'a Sources<'a>) -> Vec<Self> {
        let others = sources.variables.iter().filter(|variable| !sources.is_data(variable));
        let series = others.filter_map(|variable| {
            let [dim] = &variable.variable.dims[..] else { return None };
            let dates =
                sources.labels(variable, dim).filter(|own| matches!(own, Labels::Times(_)))?;
            Some(Self { dim, dates, read: variable.read.get(dim)?, cuts: sources.cuts(variable) })
        });
        series.collect()
    }

    /// Describes the steps of `old` that this series lacks where it cuts the request short.
    fn lost(&self, old: &LabelSet) -> Option<String> {
        let found = old.locate(self.dates);
        let is_cut =
            |place: u64| self.cuts.iter().any(|&[first, last]| (first..=last).contains(&place));
        let (mut expected, mut end, mut is_lost) = (0, 0, false);
        for (position, index) in found.pairs() {
            is_lost |= position != expected && is_cut(index);
            (expected, end) = (position + 1, index + 1);
        }
        is_lost |= expected != old.count && is_cut(end);
        describe_lost(old, &found, self.dates).filter(|_| is_lost)
    }
}

/// Describes steps of a series in `coverage` which the request drops because its successor has lost them.
pub(super) fn first_loss(coverage: &Coverage, sources: &Sources) -> Option<String> {
    let all = Series::all(sources);
    let recorded = coverage.series.iter().filter_map(|&at| coverage.axes.get(at)?.labels.first());
    let is_whole = |old: &&LabelSet| all.iter().any(|new| old.locate(new.dates).len() == old.count);
    let mut shortened = recorded.filter(|old| !is_whole(old));
    let loss = shortened.find_map(|old| all.iter().find_map(|new| new.lost(old)))?;
    Some(format!("an xarray operand {loss}"))
}
