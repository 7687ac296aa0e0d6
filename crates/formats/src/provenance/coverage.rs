//! Which part of its sources a result was computed from, and whether they still have all of it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridshift_grid::{Concatenated, Dataset, Labels, Times, index::length};
use gridshift_plan::{LogicalPlan, Origin, PhysicalPlan, qualified_name, split_qualified_name};
use serde::{Deserialize, Serialize};

/// The most spans that the times of one variable are recorded in. Further gaps lie inside spans.
const MAX_SPANS: usize = 128;
/// The most labels that are recorded of another dimension, such as levels or members.
const MAX_LABELS: u64 = 128;
/// The most characters that are recorded of one label.
const MAX_LABEL_CHARS: usize = 64;

/// The indices that are read along each dimension of a variable, from the first to the last.
type Bounds<'a> = BTreeMap<&'a str, Range<u64>>;

/// What each variable that a plan reads has between the first and the last element that is read.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Coverage {
    axes: Vec<CoveredAxis>,
    /// The numbers of each variable's axes, by its qualified name.
    variables: BTreeMap<String, Vec<usize>>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct CoveredAxis {
    dim: String,
    count: u64,
    /// The times, if the labels are dates.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    spans: Vec<Span>,
    /// Any other labels, if they are few.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    labels: Vec<String>,
}

/// Consecutive time steps.
#[derive(Serialize, Deserialize)]
struct Span {
    /// The first and the last, in seconds since 1970.
    seconds: [i64; 2],
    /// The first and the last time as dates, for messages.
    dates: [String; 2],
    steps: usize,
}

impl Coverage {
    /// What `plan` reads of the sources of `request`. Arrays that the request itself holds are left out.
    pub fn of(dataset: &Dataset, request: &LogicalPlan, plan: &PhysicalPlan) -> Self {
        let mut read = BTreeMap::<&str, Bounds>::new();
        for (input, region) in plan.stages().iter().flat_map(|stage| stage.regions_read()) {
            if let Origin::Source { variable } = &input.origin {
                let dims = dataset.variables[variable].dims.iter().map(String::as_str);
                widen(read.entry(variable).or_default(), dims.zip(region.0));
            }
        }
        let (mut coverage, mut numbers) = (Self::default(), BTreeMap::new());
        let others = request.other_sources();
        for name in dataset.variables.keys() {
            let (source, _) = split_qualified_name(name);
            if source.is_some_and(|source| !others.contains(source)) {
                continue;
            }
            for (dim, indices) in bounds_of(dataset, name, &read) {
                let key = (source, dim, indices.start, indices.end);
                let number = *numbers.entry(key).or_insert_with(|| {
                    coverage.axes.push(CoveredAxis::new(
                        dim,
                        labels_of(dataset, name, dim),
                        indices,
                    ));
                    coverage.axes.len() - 1
                });
                coverage.variables.entry(name.clone()).or_default().push(number);
            }
        }
        coverage
    }

    /// Describes the first part that `dataset` lacks. A part may have moved to the variable of the same name
    /// in another source, as from ERA5T to ERA5.
    pub fn first_loss(&self, dataset: &Dataset) -> Option<String> {
        self.variables.keys().find_map(|name| {
            let own_name = split_qualified_name(name).1;
            let all = dataset.variables.keys().map(String::as_str);
            let namesakes: Vec<_> =
                all.filter(|other| split_qualified_name(other).1 == own_name).collect();
            let is_there = dataset.variables.contains_key(name);
            let has_times = self.axes_of(name).any(|axis| !axis.spans.is_empty());
            // The times of a variable that is gone tell whether another has taken its place.
            let may_stand_in = |other: &&&str| {
                *other == name || !is_there && (has_times || !self.variables.contains_key(**other))
            };
            let loss = self.axes_of(name).find_map(|axis| {
                // The labels of a variable that the request does not need may not have been read.
                if !axis.spans.is_empty()
                    && (!is_there || times_of(dataset, name, &axis.dim).is_some())
                {
                    self.lost_steps(dataset, (name, axis), &[name])?;
                    return self.lost_steps(dataset, (name, axis), &namesakes);
                }
                let losses = namesakes.iter().filter(may_stand_in);
                losses
                    .map(|other| axis.lost_labels(dataset, other))
                    .min()
                    .unwrap_or(Some(String::new()))
            })?;
            Some(if is_there {
                format!("`{name}` {loss}")
            } else {
                format!("it was computed from `{name}`, which the request's sources no longer have")
            })
        })
    }

    fn axes_of(&self, variable: &str) -> impl Iterator<Item = &CoveredAxis> {
        self.variables
            .get(variable)
            .into_iter()
            .flatten()
            .filter_map(|&number| self.axes.get(number))
    }

    /// Describes the steps on the `axis` of `variable` that none of the `holders` has. Those that another
    /// variable had before do not count, since `a - b` needs them in both.
    fn lost_steps(
        &self,
        dataset: &Dataset,
        (variable, axis): (&str, &CoveredAxis),
        holders: &[&str],
    ) -> Option<String> {
        let dated =
            || holders.iter().filter_map(|&name| Some((name, times_of(dataset, name, &axis.dim)?)));
        let mut present = Vec::new();
        for (holder, times) in dated() {
            let earlier =
                self.axes_of(holder).find(|own| holder != variable && own.dim == axis.dim);
            let all = (0..times.count()).map(|index| seconds_at(times, index));
            present.extend(all.filter(|&time| earlier.is_none_or(|own| !own.has(time))));
        }
        present.sort_unstable();
        let date = |time: i64| {
            let found = dated().find_map(|(_, times)| Some(times.label(index_of(times, time)?)));
            found.unwrap_or_default()
        };
        axis.spans.iter().find_map(|Span { seconds: [first, last], dates: [from, to], steps }| {
            let until_last = &present[..present.partition_point(|time| time <= last)];
            let left = &until_last[until_last.partition_point(|time| time < first)..];
            let lost = steps.saturating_sub(left.chunk_by(|one, next| one == next).count());
            let widest_gap = || left.windows(2).max_by_key(|pair| pair[1] - pair[0]);
            let place = match *left {
                _ if lost == 0 => return None,
                [earliest, ..] if earliest > *first => {
                    format!(", such as all before {}", date(earliest))
                }
                [.., latest] if latest < *last => format!(", such as all after {}", date(latest)),
                _ => widest_gap().map_or(String::new(), |pair| {
                    format!(", and has none between {} and {}", date(pair[0]), date(pair[1]))
                }),
            };
            Some(format!("has lost {lost} of its {steps} steps from {from} to {to}{place}"))
        })
    }
}

impl CoveredAxis {
    fn new(dim: &str, labels: Option<&Labels>, indices: Range<u64>) -> Self {
        let mut axis = Self { dim: dim.into(), count: length(&indices), ..Self::default() };
        match labels {
            Some(Labels::Times(times)) => axis.spans = spans_of(times, indices),
            Some(labels) if axis.count <= MAX_LABELS => {
                axis.labels = indices.map(|index| shown(labels, index)).collect();
            }
            _ => {}
        }
        axis
    }

    fn has(&self, time: i64) -> bool {
        self.spans
            .iter()
            .any(|Span { seconds: [first, last], .. }| (*first..=*last).contains(&time))
    }

    /// Describes what `variable` lacks of this axis, judged by its labels if those are known, and by its length.
    fn lost_labels(&self, dataset: &Dataset, variable: &str) -> Option<String> {
        let Self { dim, count, labels: recorded, .. } = self;
        if let Some(labels) = labels_of(dataset, variable, dim).filter(|_| !recorded.is_empty()) {
            let mut lost: BTreeSet<_> = recorded.iter().collect();
            for index in 0..labels.count() {
                lost.remove(&shown(labels, index));
            }
            return lost.first().map(|label| format!("no longer has {dim} = {label}"));
        }
        let len = length_of(dataset, variable, dim).unwrap_or(1);
        (len < *count)
            .then(|| format!("had at least {count} elements along `{dim}`, and now has {len}"))
    }
}

/// The `times` at `indices`, cut at their widest gaps. So steps that later fill a gap hide no lost ones.
fn spans_of(times: &Times, indices: Range<u64>) -> Vec<Span> {
    let mut all: Vec<_> = indices.clone().map(|index| seconds_at(times, index)).collect();
    all.sort_unstable();
    all.dedup();
    let gap_before = |&at: &usize| all[at] - all[at - 1];
    let step = (1..all.len()).map(|at| gap_before(&at)).min().unwrap_or(0);
    let mut cuts: Vec<_> = (1..all.len()).filter(|at| gap_before(at) > step + step / 2).collect();
    cuts.sort_by_key(|at| Reverse(gap_before(at)));
    cuts.truncate(MAX_SPANS - 1);
    cuts.extend([0, all.len()]);
    cuts.sort_unstable();
    cuts.dedup();
    let date = |at: usize| {
        let if_sorted =
            Some(indices.start + at as u64).filter(|&index| seconds_at(times, index) == all[at]);
        if_sorted
            .or_else(|| index_of(times, all[at]))
            .map_or(String::new(), |index| times.label(index))
    };
    let span = |cut: &[usize]| {
        let ends = [cut[0], cut[1] - 1];
        Span { seconds: ends.map(|at| all[at]), dates: ends.map(date), steps: cut[1] - cut[0] }
    };
    cuts.windows(2).map(span).collect()
}

/// The time at `index` to the nearest second, so that it is the same in any units.
fn seconds_at(times: &Times, index: u64) -> i64 {
    (times.nanos_since_1970(index) as f64 / 1e9).round() as i64
}

fn index_of(times: &Times, seconds: i64) -> Option<u64> {
    (0..times.count()).find(|&index| seconds_at(times, index) == seconds)
}

/// A label as text. Floats get single precision, so that it is the same in either width.
fn shown(labels: &Labels, index: u64) -> String {
    match labels {
        Labels::Floats { values, .. } => (values[index as usize] as f32 + 0.0).to_string(),
        _ => format!("{:.MAX_LABEL_CHARS$}", labels.show(index)),
    }
}

fn length_of(dataset: &Dataset, variable: &str, dim: &str) -> Option<u64> {
    let variable = dataset.variables.get(variable)?;
    variable.shape.get(variable.dims.iter().position(|own| own == dim)?).copied()
}

fn labels_of<'a>(dataset: &'a Dataset, variable: &str, dim: &str) -> Option<&'a Labels> {
    let labels = dataset.labels.get(&qualified_name(split_qualified_name(variable).0, dim))?;
    (Some(labels.count()) == length_of(dataset, variable, dim)).then_some(labels)
}

fn times_of<'a>(dataset: &'a Dataset, variable: &str, dim: &str) -> Option<&'a Times> {
    if let Labels::Times(times) = labels_of(dataset, variable, dim)? { Some(times) } else { None }
}

fn widen<'a>(bounds: &mut Bounds<'a>, more: impl IntoIterator<Item = (&'a str, Range<u64>)>) {
    for (dim, indices) in more {
        let known = bounds.entry(dim).or_insert(indices.clone());
        *known = known.start.min(indices.start)..known.end.max(indices.end);
    }
}

/// What is `read` of the variable `name`, or of the parts that a catalog has joined it from.
fn bounds_of<'a>(
    dataset: &'a Dataset,
    name: &str,
    read: &BTreeMap<&str, Bounds<'a>>,
) -> Bounds<'a> {
    let Some(Concatenated { dim, parts, order }) = dataset.concatenations.get(name) else {
        return read.get(name).cloned().unwrap_or_default();
    };
    let (mut bounds, mut offset) = (Bounds::new(), 0);
    for part in parts {
        let mut own = bounds_of(dataset, part, read);
        if !own.is_empty() {
            let along = own.entry(dim).or_insert(0..1);
            *along = offset + along.start..offset + along.end;
        }
        widen(&mut bounds, own);
        offset += length_of(dataset, part, dim).unwrap_or(1);
    }
    if let Some((order, along)) = order.as_ref().zip(bounds.get_mut(dim.as_str())) {
        let mut places = (0..).zip(order.iter()).filter(|(_, index)| along.contains(index));
        let first = places.next().map_or(0, |(place, _)| place);
        *along = first..places.last().map_or(first, |(place, _)| place) + 1;
    }
    bounds
}
