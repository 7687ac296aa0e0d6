//! What a NetCDF file of a series was computed from, and whether the source still has that (journal 3841).
//!
//! A record has the versions of all chunks that the file depends on. If those are the same later, so is the
//! data. A chunk also gets a new version when steps are appended to it, so a record may have an exact hash of
//! the values too. If neither shows that the data is the same, it counts as changed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use gridshift_grid::{Dataset, DateComponent, Times, keyword_enum};
use gridshift_plan::{LogicalPlan, PeriodSelections, PhysicalPlan, operator::Selector};
use gridshift_storage::StoreProvider;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    Catalog, Result, SourceArray,
    parts::{indices_read, time_of},
    step_hashes::{Cells, Hashed, StepHashes},
};

/// A client hashes all values of an input of up to this size, whatever [`ValuesRead`] says.
const MAX_SMALL_BYTES: u64 = 256 << 20;
/// The most that a client reads of the newest objects of a larger input.
const MAX_NEWEST_BYTES: u64 = 16 << 30;

keyword_enum! {
    /// Which values are read to be recorded beside the versions. `Newest` are those in the objects that hold
    /// the last step, which an append may write again.
    ValuesRead as "choice of values" {
        None = "none",
        Newest = "newest",
        All = "all",
    }
}

/// Some steps and cells of one variable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputRecord {
    variable: String,
    cells: Cells,
    /// Runs of consecutive steps, each as the time of its first in seconds since 1970, and its length.
    /// A variable without dates is one step.
    steps: Vec<(i64, u64)>,
    versions: u64,
    values: Option<u64>,
    /// Set if the steps reach an end of the source, which may have cut a season or a window short.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    open_ends: Option<OpenEnds>,
}

/// A period of a result that has read the first or the last step that its source had.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct OpenEnds {
    dim: String,
    period: Selector,
    /// See [`PeriodSelections::dates`].
    #[serde(default)]
    dates: Vec<Selector>,
    has_first: bool,
    has_last: bool,
}

impl OpenEnds {
    /// Whether the variable `name` has gained a step beside these `runs`, which `request` would read for the period.
    fn were_cut_short(
        &self,
        dataset: &Dataset,
        request: &LogicalPlan,
        name: &str,
        runs: &[Range<u64>],
    ) -> bool {
        let Some(times) = dates_of(dataset, name) else { return false };
        let before =
            runs.first().filter(|_| self.has_first).and_then(|run| run.start.checked_sub(1));
        let after =
            runs.last().map(|run| run.end).filter(|&step| self.has_last && step < times.count());
        let is_gained =
            |run: &Range<u64>| before.iter().chain(&after).any(|step| run.contains(step));
        let reads = |keeps_positions| {
            let selections = PeriodSelections::of(dataset, request, &self.dim).ok()?;
            let all = selections.plan_with(&self.dates, keeps_positions).ok()?;
            let has_period = |&output: &usize| {
                let period = all.selecting(&[output], &self.dim, &self.period);
                period.is_ok_and(|own| PhysicalPlan::new(dataset, &own).is_ok())
            };
            (0..all.output_count()).find(has_period)?;
            Some(reads_of(dataset, &plan_of_period(dataset, &all, &self.dim, &self.period).ok()?))
        };
        let reads = before.or(after).and_then(|_| reads(true).or_else(|| reads(false)));
        let Some(reads) = reads else {
            // The request holds only for its own dates, so all that is known is whether a year was cut.
            let year = |step| times.component(DateComponent::Year, step);
            return before.is_some_and(|step| year(step) == year(step + 1))
                || after.is_some_and(|step| year(step) == year(step - 1));
        };
        reads.iter().any(|((own, _), runs)| own == name && runs.iter().any(is_gained))
    }
}

/// The runs of steps that one stage reads, and the variable and the cells that it reads them of.
type StageRead = ((String, Cells), Vec<Range<u64>>);

/// For each of the `periods` of the result along `dim`, the records of all that it is computed from.
/// Without periods, those of the whole result. Blocks while it reads.
pub fn record_inputs(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    request: &LogicalPlan,
    (dim, periods): (&str, &[Selector]),
    values_read: ValuesRead,
) -> Result<Vec<Vec<InputRecord>>> {
    let dataset = catalog.dataset();
    let mut reads: Vec<_> = if periods.len() > 1 {
        let of_period =
            |period| Ok(reads_of(dataset, &plan_of_period(dataset, request, dim, period)?));
        periods.par_iter().map(of_period).collect::<Result<_>>()?
    } else {
        vec![reads_of(dataset, &PhysicalPlan::new(dataset, request)?)]
    };
    for own in &mut reads {
        own.retain(|((name, _), _)| !is_in_the_plan(catalog, name));
    }
    let mut found = BTreeMap::new();
    for ((name, cells), steps) in by_cells(reads.iter().flatten()) {
        let hashes = StepHashes { stores, catalog, name, cells };
        let with_values = match values_read {
            ValuesRead::None => BTreeSet::new(),
            ValuesRead::Newest if hashes.bytes(&steps) > MAX_SMALL_BYTES => {
                newest(&hashes, &steps)?
            }
            _ => steps.clone(),
        };
        let versions = hashes.of(Hashed::Versions, &steps)?;
        let values = hashes.of(Hashed::Values, &with_values)?;
        found.insert((name, cells), (versions, values, with_values));
    }
    let selections = PeriodSelections::of(dataset, request, dim);
    let chosen = selections.map(|own| own.dates()).unwrap_or_default();
    let records_of = |((name, cells), runs): &StageRead, period: Option<&Selector>| {
        let (versions, values, with_values) = &found[&(name, cells)];
        let (hashed, listed): (Vec<_>, Vec<_>) =
            runs.iter().cloned().flatten().partition(|step| with_values.contains(step));
        let both = [(runs_of(listed), false), (runs_of(hashed), true)];
        let dated = |run: &Range<u64>| {
            (seconds_of(dates_of(dataset, name), run.start), run.end - run.start)
        };
        let open_ends = |runs: &[Range<u64>]| {
            let count = dates_of(dataset, name)?.count();
            let (has_first, has_last) = (runs.first()?.start == 0, runs.last()?.end == count);
            let period = period.filter(|_| has_first || has_last)?.clone();
            Some(OpenEnds { dim: dim.into(), period, dates: chosen.clone(), has_first, has_last })
        };
        let records =
            both.into_iter().filter(|(runs, _)| !runs.is_empty()).map(|(runs, has_values)| {
                InputRecord {
                    variable: name.clone(),
                    cells: cells.clone(),
                    steps: runs.iter().map(dated).collect(),
                    versions: sum(versions, &runs),
                    values: has_values.then(|| sum(values, &runs)),
                    open_ends: open_ends(&runs),
                }
            });
        records.collect::<Vec<_>>()
    };
    let of_period = |(at, own): (usize, &Vec<_>)| {
        own.iter().flat_map(|read| records_of(read, periods.get(at))).collect()
    };
    Ok(reads.iter().enumerate().map(of_period).collect())
}

/// The numbers of the `records` whose data the source is not shown to have any more, or whose periods `request`
/// would now compute from more steps. Blocks while it reads.
pub fn changed_inputs(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    request: &LogicalPlan,
    records: &[InputRecord],
) -> Result<BTreeSet<usize>> {
    let (dataset, mut steps_by_time) = (catalog.dataset(), HashMap::new());
    let (mut changed, mut open) = (BTreeSet::new(), Vec::new());
    for (number, record) in records.iter().enumerate() {
        let steps = steps_by_time
            .entry(&record.variable)
            .or_insert_with(|| steps_of(dataset, &record.variable));
        let run = |&(time, len): &(i64, u64)| {
            let first = *steps.get(&time)?;
            let count = dates_of(dataset, &record.variable).map_or(1, Times::count);
            (len <= count - first).then(|| first..first + len)
        };
        let runs: Option<Vec<_>> = record.steps.iter().map(run).collect();
        let is_whole = |runs: &Vec<_>| {
            let ends = record.open_ends.as_ref();
            !ends.is_some_and(|ends| ends.were_cut_short(dataset, request, &record.variable, runs))
        };
        match runs.filter(|_| record.cells.fit(dataset, &record.variable)).filter(is_whole) {
            Some(runs) => {
                open.push((number, ((record.variable.clone(), record.cells.clone()), runs)));
            }
            None => _ = changed.insert(number),
        }
    }
    for hashed in [Hashed::Versions, Hashed::Values] {
        let mut found = BTreeMap::new();
        for ((name, cells), steps) in by_cells(open.iter().map(|(_, read)| read)) {
            let hashes = StepHashes { stores, catalog, name, cells };
            found.insert((name.clone(), cells.clone()), hashes.of(hashed, &steps)?);
        }
        open.retain(|(number, (key, runs))| {
            let (record, now) = (&records[*number], sum(&found[key], runs));
            let is_same = if hashed == Hashed::Versions {
                record.versions == now
            } else {
                record.values == Some(now)
            };
            changed.extend((!is_same && record.values.is_none()).then_some(*number));
            !is_same && record.values.is_some()
        });
    }
    changed.extend(open.iter().map(|(number, _)| number));
    Ok(changed)
}

/// The plan of only one `period` of the result. An output of which that cannot be selected stays whole.
fn plan_of_period(
    dataset: &Dataset,
    request: &LogicalPlan,
    dim: &str,
    period: &Selector,
) -> Result<PhysicalPlan> {
    let plan =
        |outputs: &[usize]| PhysicalPlan::new(dataset, &request.selecting(outputs, dim, period)?);
    let all: Vec<_> = (0..request.output_count()).collect();
    let each = || all.iter().copied().filter(|&output| plan(&[output]).is_ok()).collect::<Vec<_>>();
    Ok(plan(&all).or_else(|_| plan(&each())).or_else(|_| plan(&[]))?)
}

fn reads_of(dataset: &Dataset, plan: &PhysicalPlan) -> Vec<StageRead> {
    let reads = plan.stages().iter().flat_map(|stage| indices_read(dataset, stage));
    let each = reads.map(|(name, mut indices)| {
        let steps = time_of(dataset, name).map_or([0].into(), |(axis, _)| indices.remove(axis));
        let ends = |indices| runs_of(indices).iter().map(|run| [run.start, run.end]).collect();
        ((name.clone(), Cells(indices.into_iter().map(ends).collect())), runs_of(steps))
    });
    each.collect()
}

/// Whether the values of the variable `name` are written out in the plan, and so are part of its recipe.
fn is_in_the_plan(catalog: &dyn Catalog, name: &str) -> bool {
    !catalog.dataset().concatenations.contains_key(name)
        && matches!(catalog.array(name), SourceArray::Literal(_) | SourceArray::Attached(_))
}

/// All steps of `reads`, by their variable and cells. One pass then serves all reads that share a chunk.
fn by_cells<'a>(
    reads: impl Iterator<Item = &'a StageRead>,
) -> BTreeMap<(&'a String, &'a Cells), BTreeSet<u64>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for ((name, cells), runs) in reads {
        all.entry((name, cells)).or_default().extend(runs.iter().cloned().flatten());
    }
    all
}

/// Those of `steps` that lie in the same objects as the last, unless they are too much to read.
fn newest(hashes: &StepHashes, steps: &BTreeSet<u64>) -> Result<BTreeSet<u64>> {
    let objects = hashes.of(Hashed::Objects, steps)?;
    let last = steps.last().map(|&step| objects[step as usize]);
    let newest =
        steps.iter().copied().filter(|&step| Some(objects[step as usize]) == last).collect();
    Ok(if hashes.bytes(&newest) <= MAX_NEWEST_BYTES { newest } else { BTreeSet::new() })
}

fn dates_of<'a>(dataset: &'a Dataset, name: &str) -> Option<&'a Times> {
    time_of(dataset, name).map(|(_, times)| times)
}

/// The steps of the variable `name` by their [`seconds_of`].
fn steps_of(dataset: &Dataset, name: &str) -> HashMap<i64, u64> {
    let times = dates_of(dataset, name);
    (0..times.map_or(1, Times::count)).rev().map(|step| (seconds_of(times, step), step)).collect()
}

/// The time of `step` to the nearest second, so that it does not depend on the units in which it is stored.
pub(crate) fn seconds_of(times: Option<&Times>, step: u64) -> i64 {
    times.map_or(0, |times| {
        (times.nanos_since_1970(step) + 500_000_000).div_euclid(1_000_000_000) as i64
    })
}

fn runs_of(ascending: impl IntoIterator<Item = u64>) -> Vec<Range<u64>> {
    let mut runs = Vec::<Range<u64>>::new();
    for index in ascending {
        match runs.last_mut() {
            Some(last) if last.end == index => last.end += 1,
            _ => runs.push(index..index + 1),
        }
    }
    runs
}

fn sum(by_step: &[u64], runs: &[Range<u64>]) -> u64 {
    let hashes = runs.iter().flat_map(|run| &by_step[run.start as usize..run.end as usize]);
    hashes.fold(0, |sum, hash| sum.wrapping_add(*hash))
}
