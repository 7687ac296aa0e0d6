//! Which sub-shuffles of an update have read the same elements as those of the result (journal 3801).
//!
//! ```text
//!   result         │ 2023 │ 2024 │ 2025 ·
//!   update    │░░░░│ 2023 │ 2024 │ 2025 ·░░░░░│ 2026 ·
//!                  └ the result's span  ┘
//! ```

use std::collections::{BTreeMap, BTreeSet};

use gridshift_formats::EarlierInputs;
use gridshift_grid::{Region, index::total};
use gridshift_plan::{
    Origin, PhysicalPlan, PipelineInput, Stage, SubShuffle, split_qualified_name,
};
use gridshift_storage::InputCounts;

/// The span that holds all dates.
const ALL_DATES: [f64; 3] = [f64::NEG_INFINITY, f64::INFINITY, f64::INFINITY];

/// A sub-shuffle of the update that has steps which the result has read.
pub(super) struct Overlap {
    pub sub_shuffle: SubShuffle,
    /// Its elements in those steps.
    pub shared: Region,
    /// Its elements before those steps, and after them, if it has any.
    pub added: Vec<Region>,
}

impl Overlap {
    /// The elements that the tiles have received in the shared steps. Unknown for a part of overlapping tiles.
    pub fn planned(&self) -> Option<u64> {
        let all = self.sub_shuffle.elements();
        if self.added.is_empty() {
            return Some(all);
        }
        (all == self.sub_shuffle.region().elements()).then(|| self.shared.elements())
    }

    pub fn added_elements(&self) -> u64 {
        total(self.added.iter().map(Region::elements))
    }

    /// Whether `old` may be this sub-shuffle, whose label names its variable only if the plan has several.
    fn may_be_renamed(&self, old: &InputCounts) -> bool {
        let label = &self.sub_shuffle.label;
        (label.ends_with(&old.label) || old.label.ends_with(label))
            && old.counts.planned == self.sub_shuffle.elements()
    }

    /// Whether this sub-shuffle's label is that of `old`, followed by its rows or levels.
    fn is_stripe_of(&self, old: &InputCounts) -> bool {
        self.sub_shuffle.label.strip_prefix(&old.label).is_some_and(|rest| rest.starts_with(' '))
    }

    /// Whether `old` has this sub-shuffle's label, and as many elements as its shared steps.
    fn resembles(&self, old: &InputCounts) -> bool {
        old.label == self.sub_shuffle.label
            && (elements_of(old) == self.shared.elements()
                || Some(old.counts.planned) == self.planned())
    }
}

/// Sub-shuffles of one stage of the update, with those of the result.
pub(super) struct Match {
    pub stage: usize,
    pub old: Vec<InputCounts>,
    pub new: Vec<Overlap>,
    /// Whether `old` have read the shared elements of `new`. Otherwise they only resemble them, if there are any.
    pub is_exact: bool,
    /// If the request pads its source to a fixed length, the whole sub-shuffles that are as large as `old`.
    pub padded: Vec<SubShuffle>,
}

impl Match {
    fn new(stage: usize, old: Vec<InputCounts>, new: Vec<Overlap>, is_exact: bool) -> Self {
        Self { stage, old, new, is_exact, padded: Vec::new() }
    }
}

fn elements_of(old: &InputCounts) -> u64 {
    old.stored.map_or(old.counts.planned, |stored| stored.elements)
}

/// The sub-shuffles of `stage` that have steps from the `first` date to `lag` steps after the `last`. Those of a
/// stage without dates all have.
fn overlaps(
    plan: &PhysicalPlan,
    stage: usize,
    [first, last, _]: [f64; 3],
    lag: u64,
) -> Vec<Overlap> {
    let [start, end] = [first - 1.0, last].map(|date| plan.stages()[stage].first_step_after(date));
    let end = end.map(|(axis, step)| (axis, step + lag));
    let overlap = |sub_shuffle: SubShuffle| {
        let (all, mut added) = (sub_shuffle.region(), Vec::new());
        let mut shared = all.clone();
        if let Some((axis, step)) =
            start.filter(|&(axis, step)| step > all.0[axis].start && first.is_finite())
        {
            let mut before = all.clone();
            (before.0[axis].end, shared.0[axis].start) = (step, step);
            added.push(before);
        }
        if let Some((axis, step)) = end.filter(|&(axis, step)| step < all.0[axis].end) {
            let mut after = all;
            (shared.0[axis].end, after.0[axis].start) = (step, step);
            added.push(after);
        }
        shared.intersect(&sub_shuffle.core()).map(|_| Overlap { sub_shuffle, shared, added })
    };
    let all = (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index));
    all.filter(|own| own.stage == stage).filter_map(overlap).collect()
}

/// `span` with each number of steps by which `stage` may reach beyond the last date that it reads, as after a `shift`.
fn with_lags(stage: &Stage, span: [f64; 3]) -> impl Iterator<Item = ([f64; 3], u64)> {
    let lag =
        stage.first_step_after(span[2]).map(|(axis, step)| stage.selection.0[axis].end - step);
    lag.into_iter().chain([0]).map(move |lag| (span, lag))
}

/// Takes the sub-shuffles from `old` that have read the elements of the `new` ones of one `stage`. Two match if
/// they have the same label and size, and so do an old one and its stripes. The other new ones together match
/// consecutive old ones of the same size.
fn take_matches(stage: usize, old: &mut Vec<InputCounts>, new: Vec<Overlap>) -> Vec<Match> {
    let (mut matches, mut others) = (Vec::new(), Vec::new());
    for own in new {
        match old.iter().position(|old| own.resembles(old)) {
            Some(at) => matches.push(Match::new(stage, vec![old.remove(at)], vec![own], true)),
            None => others.push(own),
        }
    }
    for whole in std::mem::take(old) {
        let stripes = others.iter().filter(|own| own.is_stripe_of(&whole));
        let elements = total(stripes.map(|own| own.shared.elements()));
        if elements > 0 && elements == elements_of(&whole) {
            let new = others.extract_if(.., |own| own.is_stripe_of(&whole)).collect();
            matches.push(Match::new(stage, vec![whole], new, true));
        } else {
            old.push(whole);
        }
    }
    let (wanted, mut start, mut sum) =
        (total(others.iter().map(|own| own.shared.elements())), 0, 0_u128);
    for end in 0..old.len() {
        sum += u128::from(elements_of(&old[end]));
        while sum > wanted.into() {
            (sum, start) = (sum - u128::from(elements_of(&old[start])), start + 1);
        }
        if wanted > 0 && sum == wanted.into() {
            matches.push(Match::new(stage, old.drain(start..=end).collect(), others, true));
            return matches;
        }
    }
    // A manifest of 0.8.0 does not tell the size of overlapping tiles.
    if wanted > 0 && old.iter().any(|own| own.stored.is_none()) {
        matches.push(Match::new(stage, Vec::new(), others, false));
    }
    matches
}

/// The matches whose padding has given way to new steps. There are some only if the source has grown over `span`
/// while `stage` has kept its size, as after a `reindex` to fixed dates.
fn padded_matches(
    plan: &PhysicalPlan,
    stage: usize,
    span: [f64; 3],
    old: &[InputCounts],
) -> Vec<Match> {
    // Padding is a part of a concatenation, or repeats steps through a view.
    let may_pad =
        |input: &PipelineInput| input.view.is_some() || matches!(input.origin, Origin::Concat(_));
    if !plan.stages()[stage].pipeline.inputs().iter().any(may_pad) {
        return Vec::new();
    }
    let whole = overlaps(plan, stage, ALL_DATES, 0);
    let count = whole.len();
    let mut matches = take_matches(stage, &mut old.to_vec(), whole);
    matches.retain(|found| found.is_exact);
    if matches.iter().map(|found| found.new.len()).sum::<usize>() < count {
        return Vec::new();
    }
    let mut shared: BTreeMap<_, _> = overlaps(plan, stage, span, 0)
        .into_iter()
        .map(|own| (own.sub_shuffle.index, own))
        .collect();
    matches.retain_mut(|found| {
        found.padded = found.new.drain(..).map(|own| own.sub_shuffle).collect();
        found.new.extend(found.padded.iter().filter_map(|own| shared.remove(&own.index)));
        let is_partly_shared = found.new.iter().any(|own| !own.added.is_empty());
        is_partly_shared || (1..found.padded.len()).contains(&found.new.len())
    });
    matches
}

/// The variables of the source that `stage` reads. A stage without one counts what earlier ones have written.
pub(super) fn source_variables(stage: &Stage) -> Vec<&str> {
    let leaves = stage.pipeline.leaves().into_iter();
    let names = leaves.filter_map(|input| match &input.origin {
        Origin::Source { variable } => Some(split_qualified_name(variable).1),
        Origin::Stage { .. } | Origin::Concat(_) => None,
    });
    names.collect()
}

/// What `plan` and the result have both read.
pub(super) fn all_matches(plan: &PhysicalPlan, earlier: EarlierInputs) -> Vec<Match> {
    let (EarlierInputs { sub_shuffles: mut old, spans, variables }, mut all) =
        (earlier, Vec::new());
    let mut padded = Vec::new();
    for stage in 0..plan.stages().len() {
        let names = source_variables(&plan.stages()[stage]);
        match &spans {
            Some(spans) if !names.is_empty() => {
                let grown = spans.iter().filter(|[_, last, latest]| last < latest);
                padded.extend(grown.flat_map(|&span| padded_matches(plan, stage, span, &old)));
                let spans = spans.iter().chain(spans.is_empty().then_some(&ALL_DATES));
                for (span, lag) in spans.flat_map(|&span| with_lags(&plan.stages()[stage], span)) {
                    let mut new = overlaps(plan, stage, span, lag);
                    let exact = all.iter().filter(|found: &&Match| found.is_exact);
                    let known: BTreeSet<_> = exact
                        .flat_map(|found| &found.new)
                        .map(|own| own.sub_shuffle.index)
                        .collect();
                    new.retain(|own| !known.contains(&own.sub_shuffle.index));
                    all.retain(|found| found.is_exact || found.stage != stage);
                    all.extend(take_matches(stage, &mut old, new));
                }
            }
            None if variables.iter().any(|name| names.contains(&name.as_str())) => {
                all.extend(overlaps(plan, stage, ALL_DATES, 0).into_iter().map(|own| {
                    let old = old.iter().filter(|old| own.may_be_renamed(old)).cloned().collect();
                    Match::new(stage, old, vec![own], false)
                }));
            }
            _ => {}
        }
    }
    all.into_iter().chain(padded).collect()
}
