//! The recipe of a result: what it computes for each period, whichever periods are selected. Results
//! with a recipe in common form one series (journal 1080).
//!
//! Each operator is hashed with its inputs' hashes, as in a Merkle tree. A selection along time is
//! left out, and counts only where it changes a value:
//!
//! ```text
//!   x.sel(time="2020") - x.sel(time=base).mean("time")     the mean hashes the times that it takes
//!   x.sel(time=summers).resample(time="YS").max()          the maximum hashes the days that are kept
//! ```
//!
//! An operator that is not known to work step by step counts as using all its inputs' times. So a new
//! operator can make two equal recipes differ, but cannot make two different ones equal.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridshift_grid::{
    AxisChunks, Dataset, DateComponent, InvalidRequest, Period, PeriodLabels, Resampling, Times,
    index::length,
};
use gridshift_reduce::SeriesFunction;
use serde::Serialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    array::Array,
    digest::digest,
    graph::{Axis, Graph, MAX_TILES_PER_AXIS, key},
};
use crate::{
    GroupKey, Grouping, LogicalPlan,
    operator::{
        Aggregate, Change, Function, Lookup, Operator, OperatorId, Relabel, Select, Selector,
    },
};

const DAY_NANOS: i128 = 86_400_000_000_000;
/// The fields of operators that change no value, or whose effect is hashed in another way.
const UNHASHED_FIELDS: [&str; 19] = [
    "input",
    "inputs",
    "variables",
    "absent_chunks",
    "old_result",
    "time_gaps",
    "time_overlaps",
    "differing_copies",
    "gaps",
    "units",
    "pinned",
    "attributes",
    "over",
    "grouping",
    "like",
    "order",
    "squeeze",
    "repeats_scalars",
    "is_total",
];

/// The recipes of `plan` on `source`. There are none if the result has no dates, or if a function
/// has no version.
///
/// There are two if the result lies in one year and takes a statistic of that year, as in
/// `year - year.mean("time")`. Its baseline may be meant to stay, or to move with the year.
pub fn recipes(
    source: &str,
    dataset: &Dataset,
    plan: &LogicalPlan,
) -> Result<BTreeSet<String>, InvalidRequest> {
    let (graph, yielded) = super::operators::bind_operators(Graph::new(dataset), plan)?;
    let written = plan.write().outputs.iter().flat_map(|output| &yielded[output.input]);
    let written: Vec<_> = written.cloned().collect();
    let axes = written.iter().flat_map(|array| &graph.nodes[array.node].axes);
    let dated: Vec<_> = axes.filter(|axis| graph.times(axis).is_some()).collect();
    let Some(time) = dated.iter().find(|axis| axis.dim == "time").or(dated.first()) else {
        return Ok(BTreeSet::new());
    };
    let time_names =
        &yielded.iter().flatten().filter_map(|array| array.shown_dim(&time.dim)).collect();
    let fixed = Hasher {
        graph: &graph,
        plan,
        yielded: &yielded,
        time: &time.dim,
        time_names,
        own_year: None,
        weighs_step_by_step: true,
    };
    let steps = fixed.steps(&written);
    let years: BTreeSet<_> = steps.iter().flat_map(Steps::iter).map(Step::year).collect();
    let moving = Hasher { own_year: years.first().copied().filter(|_| years.len() == 1), ..fixed };
    let earlier = Hasher { weighs_step_by_step: false, ..moving };
    let hashes = [fixed, moving, earlier].into_iter().filter_map(|hasher| hasher.of_plan(source));
    Ok(hashes.map(|hash| format!("{hash:032x}")).collect())
}

/// Hashes a plan in one of those ways.
#[derive(Clone, Copy)]
struct Hasher<'a> {
    graph: &'a Graph<'a>,
    plan: &'a LogicalPlan,
    /// The arrays of each operator but the write.
    yielded: &'a [Vec<Array>],
    /// The name that nodes have for the result's axis of dates.
    time: &'a str,
    /// The names that operators have for it.
    time_names: &'a BTreeSet<&'a String>,
    /// If set, a baseline of at most a year that ends in this year is hashed relative to it.
    own_year: Option<i64>,
    /// Whether sparse weights and concatenations leave out their times, which those of 0.7.0 hashed (journal 3110).
    weighs_step_by_step: bool,
}

impl<'a> Hasher<'a> {
    fn of_plan(self, source: &str) -> Option<u128> {
        let mut hashes = Vec::new();
        // For each operator, the selections and the periods of time above it that no hash has covered.
        let mut uncovered: Vec<BTreeSet<OperatorId>> = Vec::new();
        for (id, operator) in self.plan.operators().iter().enumerate() {
            let inputs = operator.inputs();
            let mut open: BTreeSet<_> =
                inputs.iter().flat_map(|&input| &uncovered[input]).copied().collect();
            let of_inputs: Vec<u128> = inputs.iter().map(|&input| hashes[input]).collect();
            hashes.push(match operator {
                Operator::Write(_) => hash(&(source, of_inputs)),
                Operator::Select(Select { by: Selector::Digest(_), .. }) => of_inputs[0],
                Operator::Relabel(Relabel { change, .. }) if keeps_cells(change) => of_inputs[0],
                Operator::Map(_) if only_promotes(operator) => of_inputs[0],
                // A user's function may depend on its blocks.
                Operator::Rechunk(_) if !self.plan.has_functions() => of_inputs[0],
                _ if self.only_selects_times(operator) => {
                    open.insert(id);
                    of_inputs[0]
                }
                Operator::Relabel(Relabel { change: Change::Assign(names), .. })
                    if let Some((conversion, taken)) = self.calendar_conversion(id, names) =>
                {
                    open.retain(|&at| at != taken || !self.drops_only_odd_days(at, id));
                    hash(&(conversion, hashes[taken]))
                }
                _ => {
                    let (times, covered) = self.times_used(id, operator, &open);
                    let others = inputs.iter().filter(|input| !covered.contains(input));
                    open = others.flat_map(|&input| &uncovered[input]).copied().collect();
                    open.extend(self.resampling(id).map(|_| id));
                    hash(&(self.parameters(id, operator)?, of_inputs, times))
                }
            });
            uncovered.push(open);
        }
        hashes.pop()
    }

    fn is_time(self, dim: &String) -> bool {
        self.time_names.contains(dim)
    }

    fn only_selects_times(self, operator: &Operator) -> bool {
        match operator {
            Operator::Select(select) => self.is_time(&select.dim),
            Operator::Take(take) => {
                self.is_time(&take.dim) && take.positions.keys().eq([&take.dim])
            }
            _ => false,
        }
    }

    /// What the operator `id` does by assigning the coordinates `names`, if that only gives each step
    /// a date of the same year in another calendar, as `convert_calendar` does (journals 2709, 3101).
    /// Also returns the operator that yields the steps which are kept.
    fn calendar_conversion(self, id: OperatorId, names: &[String]) -> Option<(Value, OperatorId)> {
        let operator = &self.plan.operators()[id];
        let padded = self.before_padding(operator.inputs()[0]);
        let taken = padded.unwrap_or(operator.inputs()[0]);
        let (old, new) = (self.shown_steps(taken)?, self.shown_steps(id)?);
        let repeated = if padded.is_some() { old.repeated() } else { BTreeSet::new() };
        let pairs =
            || old.iter().zip(new.iter()).filter(|(old, _)| !repeated.contains(&old.nanos()));
        let keeps_dates = pairs().all(|(old, new)| old.day() == new.day());
        let place = |step: Step| (step.year(), step.nanos().rem_euclid(DAY_NANOS));
        if !names.iter().any(|name| self.is_time(name))
            || !keeps_dates && old.times.has_calendar_of(new.times)
            || pairs().any(|(old, new)| place(old) != place(new))
        {
            return None;
        }
        // These years tell all calendars apart.
        let calendar = [1500, 1900, 2000]
            .map(|year| new.times.periods_within(Period::Year, year, Period::Day));
        Some((json!([self.parameters(id, operator)?, calendar, keeps_dates]), taken))
    }

    /// The operator that repeats neighbours of the dates that only a new calendar has, if the operator
    /// `id` only yields its steps with NaN for those, as for `convert_calendar(missing=np.nan)`.
    fn before_padding(self, id: OperatorId) -> Option<OperatorId> {
        let operators = self.plan.operators();
        let [masked, taken] = operators[id].inputs()[..] else { return None };
        let [input, mask] = operators[masked].inputs()[..] else { return None };
        let expression = |at: OperatorId| json!(operators[at])["expr"].take();
        let masking = json!([
            {"input": 0}, {"input": 1}, {"constant": "nan"}, {"call": ["where", [1, 0, 2]]}
        ]);
        let is_padding = input == taken
            && matches!(operators[mask], Operator::Literal(_))
            && (expression(id), expression(masked)) == (json!([{"input": 0}]), masking)
            && self.only_selects_times(&operators[taken])
            && !self.shown_steps(taken)?.repeated().is_empty();
        is_padding.then_some(taken)
    }

    /// The dates that the operator `id` shows. A node keeps its old ones until an operator needs the new ones.
    fn shown_steps(self, id: OperatorId) -> Option<Steps<'a>> {
        let array = self.yielded[id].iter().find(|array| array.shown_dim(self.time).is_some())?;
        let axis = array.axis(self.graph, array.shown_dim(self.time)?)?;
        Some(Steps { times: self.graph.times(axis)?, range: axis.range.clone() })
    }

    /// Whether the operator `id` selects all steps but for those on days that some calendars lack. If the
    /// `conversion` moves dates, it may drop any of the six days by which two calendars' years can differ.
    fn drops_only_odd_days(self, id: OperatorId, conversion: OperatorId) -> bool {
        let operator = &self.plan.operators()[id];
        if !self.only_selects_times(operator) {
            return false;
        }
        let all = [operator.inputs()[0], id, conversion].map(|at| self.shown_steps(at));
        let [Some(before), Some(kept), Some(new)] = all else { return false };
        let instants: BTreeSet<_> = kept.iter().map(Step::nanos).collect();
        let mut dropped = BTreeMap::<_, BTreeSet<_>>::new();
        for step in before.iter().filter(|step| !instants.contains(&step.nanos())) {
            dropped.entry(step.year()).or_default().insert(step.day());
        }
        let moves_dates = kept.iter().zip(new.iter()).any(|(old, new)| old.day() != new.day());
        let is_odd = |day: &Option<CalendarDay>| matches!(day, None | Some([2, 30] | [_, 31]));
        dropped.values().all(|days| days.iter().all(is_odd) || moves_dates && days.len() <= 6)
    }

    /// What the operator `id` does, alike from the command line and from Python, with the names and
    /// the undated labels of what it yields. `None` for a function that has no version.
    fn parameters(self, id: OperatorId, operator: &Operator) -> Option<Value> {
        let mut fields = json!(operator);
        fields.as_object_mut()?.retain(|name, _| !UNHASHED_FIELDS.contains(&name.as_str()));
        if let Some(grouping) = grouping_of(operator) {
            fields["grouping"] = json!(Grouping { dim: None, ..grouping.clone() });
        }
        match operator {
            Operator::Function(Function { code, .. }) => {
                fields["code"]["version"].as_str()?;
                fields["code"] = json!(code.identity());
            }
            Operator::Lookup(lookup) => {
                if let Some(labels) = self.label_of_each_day(lookup) {
                    fields["key"] = json!(Vec::from_iter(labels));
                }
            }
            _ => {}
        }
        let schema = |array: &Array| {
            let labels = |axis: &Axis| (axis.dim != self.time).then(|| digest(self.graph, axis));
            let axes = self.graph.nodes[array.node].axes.iter();
            let axes: Vec<_> = axes.map(|axis| (&axis.dim, labels(axis))).collect();
            json!([array.name(), axes])
        };
        fields["yields"] = self.yielded[id].iter().map(schema).collect();
        Some(fields)
    }

    /// The label that a key which is spelled out gives to each day of the year, if it gives only one.
    fn label_of_each_day(self, lookup: &Lookup) -> Option<BTreeMap<CalendarDay, String>> {
        let GroupKey::Given { labels, codes, .. } = &lookup.key else { return None };
        let steps = self.steps_of(lookup.inputs[1]).pop().filter(|_| self.is_time(&lookup.dim))?;
        let codes = codes.iter().flat_map(|&[first, step, len]| {
            (0..len).map(move |at| first.wrapping_add(at.wrapping_mul(step)))
        });
        let (labels, mut of_days) = (labels.to_labels(), BTreeMap::new());
        for (day, code) in steps.iter().map(Step::day).zip(codes) {
            if day.is_some_and(|day| *of_days.entry(day).or_insert(code) != code) {
                return None;
            }
        }
        Some(of_days.into_iter().map(|(day, code)| (day, labels.show(code))).collect())
    }

    /// What the values of the operator `id` depend on, of the times that its inputs have. Also
    /// returns the inputs whose times this covers in full. `open` are the uncovered
    /// selections and periods above it.
    fn times_used(
        self,
        id: OperatorId,
        operator: &Operator,
        open: &BTreeSet<OperatorId>,
    ) -> (Value, Vec<OperatorId>) {
        let (inputs, keeps_time) = (operator.inputs(), !self.steps_of(id).is_empty());
        let is_time = |dim: &String| self.is_time(dim);
        let along_time = grouping_of(operator).filter(|by| by.dim.as_ref().is_none_or(is_time));
        let mut selections = open.iter().copied().filter(|&at| self.resampling(at).is_none());
        if let Some(resampling) = self.resampling(id) {
            let periods = self.steps_of(inputs[0]);
            let cuts = selections.filter_map(|at| self.cut(at, periods.first()?, &resampling));
            return (cuts.collect(), Vec::new());
        }
        let hides_time = |at: &OperatorId| {
            self.yielded[*at][0].shown_dim(self.time).is_none() && !self.steps_of(*at).is_empty()
        };
        let hiding_time = || inputs.iter().copied().filter(hides_time).collect();
        let used: Vec<OperatorId> = match operator {
            Operator::Relabel(_) => inputs[1..].to_vec(),
            Operator::Take(take) if keeps_time && !is_time(&take.dim) => Vec::new(),
            // Blocks count from an end of the selection.
            Operator::Aggregate(aggregate) if aggregate.blocks.keys().any(is_time) => {
                inputs.clone()
            }
            Operator::Aggregate(_) if keeps_time && along_time.is_none() => Vec::new(),
            Operator::Series(series)
                if !is_time(&series.dim) && !series.across.keys().any(is_time) =>
            {
                Vec::new()
            }
            // A window that is taken after a selection is short at the ends of that.
            Operator::Series(series) if matches!(series.function, SeriesFunction::Rolling(_)) => {
                return (json!(selections.next().is_some()), Vec::new());
            }
            Operator::Lookup(lookup) if is_time(&lookup.on) => vec![inputs[0]],
            Operator::Select(_)
            | Operator::Rechunk(_)
            | Operator::Pick(_)
            | Operator::Lookup(_) => Vec::new(),
            Operator::Map(map) if !map.by_position.iter().any(is_time) => hiding_time(),
            Operator::Concat(_) | Operator::SparseWeights(_) if !self.weighs_step_by_step => {
                inputs.clone()
            }
            Operator::Concat(concat) if !is_time(&concat.dim) => hiding_time(),
            Operator::SparseWeights(weights)
                if !weights
                    .matrices
                    .iter()
                    .flat_map(|own| &own.from)
                    .any(|(dim, _)| is_time(dim)) =>
            {
                hiding_time()
            }
            _ => inputs.clone(),
        };
        let steps = used.iter().flat_map(|&input| self.steps_of(input));
        (steps.map(|steps| self.baseline(&steps, open)).collect(), used)
    }

    /// The periods into which the operator `id` groups time, if it does.
    fn resampling(self, id: OperatorId) -> Option<Resampling> {
        let grouping = grouping_of(&self.plan.operators()[id])?;
        let arrays =
            self.yielded[id].iter().filter(|_| grouping.dim.iter().all(|dim| self.is_time(dim)));
        let mut axes = arrays.filter_map(|array| self.graph.nodes[array.node].axis(self.time));
        Some(self.graph.periods_of(axes.next()?)?.resampling)
    }

    /// How many steps each period of the operator `id` holds that has one of `instants` as its label.
    fn period_lengths(self, id: OperatorId, instants: &[i128]) -> Option<Vec<u64>> {
        let grouped = self.steps_of(self.plan.operators()[id].inputs()[0]).pop()?;
        let (periods, lengths) = grouped.resample(&self.resampling(id)?)?;
        let labels = grouped.times.of_periods(&periods);
        let wanted: BTreeSet<_> = instants.iter().collect();
        let used = (0..lengths.count()).filter(|&at| wanted.contains(&labels.nanos_since_1970(at)));
        Some(used.map(|at| length(&lengths.range(at))).collect())
    }

    /// The times of a statistic: their places in the result's own year, or else their instants, with
    /// the lengths of the `open` periods that they label.
    fn baseline(self, steps: &Steps, open: &BTreeSet<OperatorId>) -> Value {
        let instants: Vec<_> = steps.iter().map(Step::nanos).collect();
        let span = instants.iter().max().zip(instants.iter().min()).map(|(max, min)| max - min);
        let last_year = steps.iter().map(Step::year).max();
        match self.own_year {
            Some(year) if last_year == Some(year) && span <= Some(366 * DAY_NANOS) => {
                let day = |step: Step| Some((step.year() - year, step.day()?));
                let days: BTreeSet<_> = steps.iter().filter_map(day).collect();
                json!([days, times_of_day(steps.iter())])
            }
            _ => {
                let lengths = open.iter().filter_map(|&at| self.period_lengths(at, &instants));
                json!(hash(&(&instants, lengths.collect::<Vec<_>>())).to_string())
            }
        }
    }

    /// What the operator `selection` keeps of the calendar, if it leaves out steps of the periods
    /// into which `resampling` groups `grouped`. Taking whole years leaves out none.
    fn cut(self, selection: OperatorId, grouped: &Steps, resampling: &Resampling) -> Option<Value> {
        let before = self.steps_of(self.plan.operators()[selection].inputs()[0]).pop()?;
        let kept = self.steps_of(selection).pop()?;
        let (periods, lengths) = grouped.resample(resampling)?;
        let instants: BTreeSet<_> = kept.iter().map(Step::nanos).collect();
        let years: BTreeSet<_> = kept.iter().map(Step::year).collect();
        let is_missed = |step: &Step| {
            let period = periods.holding(resampling, step.nanos());
            period.is_some_and(|period| !lengths.range(period).is_empty())
                && !instants.contains(&step.nanos())
                && years.contains(&step.year())
        };
        let missed: Vec<_> = before.iter().filter(is_missed).collect();
        let days: BTreeSet<_> = kept.iter().filter_map(Step::day).collect();
        let misses_days =
            missed.iter().filter_map(|step| step.day()).any(|day| !days.contains(&day));
        let times = times_of_day(kept.iter());
        let misses_times = !times_of_day(missed.iter().copied()).is_subset(&times);
        if misses_days || misses_times {
            return Some(json!([misses_days.then_some(days), misses_times.then_some(times)]));
        }
        let instants: Vec<_> = missed.into_iter().map(Step::nanos).collect();
        (!instants.is_empty()).then(|| json!(hash(&instants).to_string()))
    }

    fn steps_of(self, id: OperatorId) -> Vec<Steps<'a>> {
        self.steps(&self.yielded[id])
    }

    /// The dates of those `arrays` that have any.
    fn steps(self, arrays: &[Array]) -> Vec<Steps<'a>> {
        let axes = arrays.iter().filter_map(|array| self.graph.nodes[array.node].axis(self.time));
        let mut axes: Vec<_> = axes.collect();
        axes.dedup();
        let steps =
            |axis| Some(Steps { times: self.graph.times(axis)?, range: axis.range.clone() });
        axes.into_iter().filter_map(steps).collect()
    }
}

/// The dates along an axis.
struct Steps<'a> {
    times: &'a Times,
    range: Range<u64>,
}

impl<'a> Steps<'a> {
    /// The periods of these dates, and how many dates each holds.
    fn resample(&self, how: &Resampling) -> Option<(PeriodLabels, AxisChunks)> {
        self.times.resample(how, &self.range, MAX_TILES_PER_AXIS).ok()
    }

    /// The instants that occur more than once.
    fn repeated(&self) -> BTreeSet<i128> {
        let mut seen = BTreeSet::new();
        self.iter().map(Step::nanos).filter(|&nanos| !seen.insert(nanos)).collect()
    }

    fn iter(&self) -> impl Iterator<Item = Step<'a>> {
        self.range.clone().map(|index| Step { times: self.times, index })
    }
}

/// One date along an axis.
#[derive(Clone, Copy)]
struct Step<'a> {
    times: &'a Times,
    index: u64,
}

/// A month, and a day in it.
type CalendarDay = [i64; 2];

impl Step<'_> {
    fn nanos(self) -> i128 {
        self.times.nanos_since_1970(self.index)
    }

    fn year(self) -> i64 {
        self.times.component(DateComponent::Year, self.index)
    }

    /// `None` for 29 February, so that a leap year has the same days as any other.
    fn day(self) -> Option<CalendarDay> {
        let parts = [DateComponent::Month, DateComponent::Day];
        Some(parts.map(|part| self.times.component(part, self.index))).filter(|day| *day != [2, 29])
    }
}

/// The nanoseconds since midnight that occur among `steps`.
fn times_of_day<'a>(steps: impl Iterator<Item = Step<'a>>) -> BTreeSet<i64> {
    steps.map(|step| step.nanos().rem_euclid(DAY_NANOS) as i64).collect()
}

/// Whether `operator` masks nothing, and only gives integers the type that has room for NaN. Python adds
/// one where a period is empty, which may be so in one year and not in the next (journal 3481).
fn only_promotes(operator: &Operator) -> bool {
    json!(operator)["expr"]
        == json!([{"input": 0}, {"constant": "true"}, {"call": ["mask", [0, 1]]}])
}

/// Whether each value is still of the same place and time after `change`.
fn keeps_cells(change: &Change) -> bool {
    use Change::{Attributes, DropAttributes, DropAuxiliary, Reorder, Share, Transpose};
    matches!(
        change,
        Transpose(_) | Reorder(_) | Attributes(_) | DropAttributes | DropAuxiliary | Share
    )
}

fn grouping_of(operator: &Operator) -> Option<&Grouping> {
    match operator {
        Operator::Aggregate(Aggregate { grouping, .. })
        | Operator::Function(Function { grouping, .. }) => grouping.as_ref(),
        _ => None,
    }
}

fn hash(value: &impl Serialize) -> u128 {
    xxh3_128(key(value).as_bytes())
}
