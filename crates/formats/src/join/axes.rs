//! The axes along which the files of one variable differ, and each file's place on those (journal 1642).

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::{Labels, Times};
use serde_json::Value;

use super::{
    attributes, equality,
    file::{FileCoordinate, Part, conflict},
};
use crate::{Error, Result, SourceError, cf::units};

/// For the CDS's older files, which have ERA5 and ERA5T side by side, each with gaps.
const EXPVER_ADVICE: &str = ". The one with expver holds ERA5 and its preliminary version. Open it \
    by itself as x, and give x.sel(expver=1, drop=True).fillna(x.sel(expver=5, drop=True)) and \
    the other files to gridshift.concat";

/// The files of one variable, and the axes along which they are joined.
pub(super) struct Joined<'a> {
    pub name: &'a str,
    /// In the order of their first dates. There is at least one.
    pub parts: Vec<Part<'a>>,
    /// The first is time, if the variable has dates and several files.
    pub axes: Vec<JoinedAxis<'a>>,
    /// The dimensions of the joined variable.
    pub dims: Vec<String>,
}

/// A dimension of the joined variable, of which each file has some labels.
pub(super) struct JoinedAxis<'a> {
    pub dim: &'a str,
    /// The coordinate that has the labels. Only that of time can have another name than its dimension.
    pub coordinate: &'a str,
    pub is_time: bool,
    pub len: u64,
    /// For each part, the index on this axis of each of its labels.
    pub places: Vec<Arc<[u64]>>,
}

/// A label, in a form that sorts, and that is the same in single and double precision.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Label {
    /// A number's whole part, and the bits of its fraction. A date counts nanoseconds.
    Number(i128, u64),
    Text(String),
}

impl Label {
    /// The labels of `coordinate`, unless one is missing.
    pub fn all(coordinate: &FileCoordinate) -> Option<Vec<Self>> {
        let float = |&value: &f64| {
            let value = if value.fract() == 0.0 { value } else { (value as f32).into() };
            let whole = value.floor();
            value.is_finite().then(|| Self::Number(whole as i128, (value - whole).to_bits()))
        };
        let whole = |number| Some(Self::Number(number, 0));
        let labels = coordinate.labels()?;
        let indices = 0..labels.count();
        match labels {
            Labels::Floats { values, .. } => values.iter().map(float).collect(),
            Labels::Integers(all) => indices.map(|at| whole(all.get(at))).collect(),
            Labels::Times(all) => indices.map(|at| whole(all.nanos_since_1970(at))).collect(),
            Labels::Text(texts) => Some(texts.into_iter().map(Self::Text).collect()),
        }
    }
}

impl<'a> Joined<'a> {
    /// Finds what `parts`, of which there is at least one, differ in.
    pub fn new(name: &'a str, parts: Vec<Part<'a>>) -> Result<Self> {
        let widest = parts.iter().rev().max_by_key(|part| part.variable.dims.len());
        let widest = *widest.expect("a variable has a file");
        let mut joined = Self { name, parts, axes: Vec::new(), dims: widest.variable.dims.clone() };
        if joined.parts.len() == 1 {
            return Ok(joined);
        }
        let mut times = widest.file.time_axes(widest.variable);
        times.retain(|time| time.dim.is_some() || joined.differ_in(time.coordinate));
        let time = times.iter().find(|time| joined.differ_in(time.coordinate)).or(times.first());
        let time_dim = time.map(|time| time.dim.unwrap_or(time.coordinate));
        if let Some(scalar) = time.filter(|time| time.dim.is_none()) {
            joined.dims.insert(0, scalar.coordinate.into());
        }
        joined.check_alike(widest, time_dim)?;
        if let Some((time, dim)) = time.zip(time_dim) {
            joined.add_time(dim, time.coordinate)?;
        }
        for dim in widest.variable.dims.iter().filter(|dim| Some(dim.as_str()) != time_dim) {
            joined.add_dimension(dim)?;
        }
        joined.add_scalars();
        Ok(joined)
    }

    /// The axis of time, if the files are joined along one.
    pub fn time(&self) -> Option<&JoinedAxis<'a>> {
        self.axes.first().filter(|axis| axis.is_time)
    }

    /// The axis `dim`, if the files are joined along it.
    pub fn axis(&self, dim: &str) -> Option<&JoinedAxis<'a>> {
        self.axes.iter().find(|axis| axis.dim == dim)
    }

    /// The refusal of the parts with these numbers, because of this `difference`.
    pub fn conflict(&self, [first, second]: [usize; 2], difference: &str) -> Error {
        conflict(self.name, self.parts[first].file, self.parts[second].file, difference)
    }

    /// Whether two of the files have other labels in the coordinate `name`.
    fn differ_in(&self, name: &str) -> bool {
        let all = self.parts.iter().filter_map(|part| part.file.coordinate(name));
        equality::common(name, all.enumerate()).is_err()
    }

    /// Fails unless all parts have the dimensions and the meaning of `model`. One with a scalar time may
    /// lack `time_dim`, if that comes first.
    fn check_alike(&self, model: Part, time_dim: Option<&str>) -> Result<()> {
        let without_time =
            self.dims.split_first().filter(|(dim, _)| Some(dim.as_str()) == time_dim);
        for part in &self.parts {
            let (ours, theirs) = (model.variable, part.variable);
            let has_scalar_time = without_time.is_some_and(|(dim, others)| {
                theirs.dims == others && part.file.coordinate(dim).is_some()
            });
            let difference = if ours.dims == theirs.dims || has_scalar_time {
                attributes::difference_in_units(&ours.attributes, &theirs.attributes)
            } else {
                let has_expver = |dims: &[String]| dims.iter().any(|dim| dim == "expver");
                let is_mixed = has_expver(&ours.dims) != has_expver(&theirs.dims);
                let advice = if is_mixed { EXPVER_ADVICE } else { "" };
                Some(format!("their dimensions are {:?} and {:?}{advice}", ours.dims, theirs.dims))
            };
            if let Some(difference) = difference {
                return Err(conflict(self.name, model.file, part.file, &difference));
            }
        }
        attributes::check_meaning(
            self.parts.iter().map(|part| &*part.variable.attributes).enumerate(),
        )
        .map_err(|(pair, difference)| self.conflict(pair, &format!("its {difference}")))
    }

    /// Sorts the parts by the dates in `coordinate`, and drops those without any.
    fn add_time(&mut self, dim: &'a str, coordinate: &'a str) -> Result<()> {
        let (first, mut dated) = (times_of(self.parts[0], dim, coordinate)?, Vec::new());
        for (number, &part) in self.parts.iter().enumerate() {
            let times = times_of(part, dim, coordinate)?;
            if !times.has_calendar_of(first) {
                return Err(self.conflict([0, number], "their calendars differ"));
            }
            let instants: Vec<_> =
                (0..times.count()).map(|at| times.nanos_since_1970(at)).collect();
            if let Some(at) = instants.windows(2).position(|pair| pair[0] >= pair[1]) {
                let problem = format!("its dates stop ascending at {}", times.label(at as u64 + 1));
                return Err(unusable(part, dim, &problem));
            }
            dated.extend((!instants.is_empty()).then_some((part, instants)));
        }
        if dated.is_empty() {
            self.parts.truncate(1);
            return Ok(());
        }
        // The sort is stable, so of two files that start together the first by name comes first.
        dated.sort_by_key(|(_, instants)| instants[0]);
        let mut instants: Vec<_>;
        (self.parts, instants) = dated.into_iter().unzip();
        let roundings: Vec<_> =
            self.each(coordinate).map(|(_, dates)| dates.rounding_nanos()).collect();
        merge_rounded(&mut instants, &roundings);
        let (len, places) = places_among(&instants, Ordering::Less);
        self.axes.push(JoinedAxis { dim, coordinate, is_time: true, len, places });
        Ok(())
    }

    /// Joins along `dim`, if the files differ in its labels.
    fn add_dimension(&mut self, dim: &'a str) -> Result<()> {
        let state = |part: &Part| (part.len_of(dim), part.file.labels_of(dim).is_some());
        let other = self.parts.iter().position(|part| state(part) != state(&self.parts[0]));
        if other.is_none() && !self.differ_in(dim) {
            return Ok(());
        }
        let axis = self.axis_of(dim).map_err(|[first, second]| {
            let pair = [first, if first == second { other.unwrap_or(1) } else { second }];
            let difference = match pair.map(|number| self.parts[number].len_of(dim)) {
                [ours, theirs] if ours == theirs => format!("their grids differ in {dim}"),
                [ours, theirs] => format!("their grids differ, with {ours} and {theirs} of {dim}"),
            };
            self.conflict(pair, &difference)
        })?;
        self.axes.push(axis);
        Ok(())
    }

    /// Makes a dimension of each scalar coordinate that the files differ in, such as a member's number,
    /// unless it only follows the axes that there are.
    fn add_scalars(&mut self) {
        let file = self.parts[0].file;
        let mut scalars: Vec<_> = (file.coordinates.keys())
            .filter_map(|name| Some((name.as_str(), file.coordinate(name)?)))
            .filter(|(name, found)| found.coordinate.dims.is_empty() && self.axis(name).is_none())
            .filter(|(name, _)| !self.parts[0].is_grid_mapping(name) && self.differ_in(name))
            .collect();
        // A valid time follows from a step, and a member's name from its number.
        scalars
            .sort_by_key(|(_, found)| (found.dates.is_some(), found.coordinate.encoding.is_none()));
        let mut at = usize::from(self.time().is_some_and(|time| self.dims[0] == time.dim));
        for (name, found) in scalars {
            let Ok(axis) = self.axis_of(name) else { continue };
            let may_follow_time = equality::may_change_with_time(name, found);
            let others: Vec<_> =
                self.axes.iter().filter(|other| may_follow_time || !other.is_time).collect();
            let mut known = BTreeMap::new();
            let follows = axis.places.iter().enumerate().all(|(part, own)| {
                let key: Vec<_> = others.iter().map(|other| &other.places[part]).collect();
                *known.entry(key).or_insert(own) == own
            });
            if !follows
                && !self.is_about_others(name, found)
                && !self.dims.iter().any(|dim| dim == name)
            {
                self.dims.insert(at, name.into());
                self.axes.push(axis);
                at += 1;
            }
        }
    }

    /// Whether the coordinate `name` only describes the time of other variables. The start of a forecast
    /// says nothing about the land mask beside it.
    pub fn is_about_others(&self, name: &str, found: &FileCoordinate) -> bool {
        let file = self.parts[0].file;
        let has_time = |(_, other)| file.time_axes(other).iter().any(|time| time.dim.is_some());
        self.time().is_none()
            && equality::may_change_with_time(name, found)
            && (found.dates.is_some() || file.readable().any(has_time))
    }

    /// The axis that the coordinates `name` of all files make, or two parts whose labels do not fit.
    ///
    /// As in xarray's `combine_by_coords`, two files have the same labels or lie side by side, and all
    /// run one way. Only levels and members may alternate: any other grid that does is a shifted one.
    fn axis_of(&self, name: &'a str) -> Result<JoinedAxis<'a>, [usize; 2]> {
        let (mut found, mut labels) = (Vec::new(), Vec::new());
        for (number, part) in self.parts.iter().enumerate() {
            let own = part.file.coordinate(name).ok_or([0, number])?;
            let are_distinct =
                |all: &Vec<Label>| all.iter().collect::<BTreeSet<_>>().len() == all.len();
            let all = Label::all(own).filter(|all| all.len() as u64 == part.len_of(name).max(1));
            labels.push(all.filter(are_distinct).ok_or([0, number])?);
            found.push(&**own);
        }
        equality::check_units(found.iter().copied().enumerate())?;
        let several = labels.iter().find(|own| own.len() > 1);
        let direction = several.map_or(Ordering::Less, |own| own[0].cmp(&own[1]));
        let (len, places) = places_among(&labels, direction);
        if !is_level_or_member(found[0]) {
            let mut sorted: Vec<_> = places.iter().zip(0..).collect();
            sorted.sort();
            sorted.dedup_by_key(|(own, _)| *own);
            for pair in sorted.windows(2) {
                if !pair[0].0.iter().chain(&**pair[1].0).is_sorted_by(|a, b| a < b) {
                    return Err([pair[0].1.min(pair[1].1), pair[0].1.max(pair[1].1)]);
                }
            }
        }
        if places.iter().all(|own| *own == places[0]) {
            return Err(equality::common(name, self.each(name)).err().unwrap_or_default());
        }
        Ok(JoinedAxis { dim: name, coordinate: name, is_time: false, len, places })
    }

    /// The coordinate `name` of each part that has it, with the part's number.
    pub fn each(
        &self,
        name: &str,
    ) -> impl Iterator<Item = (usize, &'a Arc<FileCoordinate>)> + Clone {
        let found = self.parts.iter().map(move |part| part.file.coordinate(name));
        found.enumerate().filter_map(|(number, found)| Some((number, found?)))
    }
}

/// Makes equal those instants of several `parts` that differ by no more than the parts' `roundings`.
fn merge_rounded(parts: &mut [Vec<i128>], roundings: &[i128]) {
    if roundings.iter().all(|rounding| *rounding == 0) {
        return;
    }
    let mut all: Vec<_> = (parts.iter_mut().zip(roundings))
        .flat_map(|(own, rounding)| own.iter_mut().map(move |instant| (instant, rounding)))
        .collect();
    all.sort();
    for at in 1..all.len() {
        if *all[at].0 - *all[at - 1].0 <= all[at].1 + all[at - 1].1 {
            *all[at].0 = *all[at - 1].0;
        }
    }
}

/// The number of distinct labels in `parts`, and each label's index among those. `direction` is how a
/// label compares with the next.
fn places_among<T: Ord>(parts: &[Vec<T>], direction: Ordering) -> (u64, Vec<Arc<[u64]>>) {
    let mut all: Vec<_> = parts.iter().flatten().collect();
    all.sort();
    all.dedup();
    let mut at = 0;
    let mut place = |label: &T| {
        let is_next = all.get(at + 1) == Some(&label);
        at = if is_next { at + 1 } else { all.partition_point(|other| *other < label) };
        (if direction.is_gt() { all.len() - 1 - at } else { at }) as u64
    };
    (all.len() as u64, parts.iter().map(|own| own.iter().map(&mut place).collect()).collect())
}

/// Whether the labels are heights, pressures, members, lead times or names (CF conventions, sections
/// 4.3 and 4.5).
fn is_level_or_member(found: &FileCoordinate) -> bool {
    let attributes = &found.coordinate.attributes;
    let text = |key| attributes.get(key).and_then(Value::as_str);
    found.coordinate.encoding.is_none()
        || found.dates.is_some()
        || text("axis") == Some("Z")
        || text("positive").is_some()
        || matches!(text("standard_name"), Some("realization" | "forecast_period"))
        || matches!(units::spelled_alike(attributes).as_deref(), Some("pa" | "hpa" | "dbar"))
}

fn unusable(part: Part, dim: &str, problem: &str) -> Error {
    let address = &part.file.address;
    SourceError::file_set(address, format!("{address} cannot be joined along {dim}: {problem}"))
}

/// The dates of `part` along `dim`, which are in its `coordinate`.
fn times_of<'a>(part: Part<'a>, dim: &str, coordinate: &str) -> Result<&'a Times> {
    let unusable = |problem: &str| unusable(part, dim, problem);
    let found = part.file.coordinates.get(coordinate);
    let found = found.ok_or_else(|| unusable(&format!("it has no coordinate {coordinate}")))?;
    let found = found.as_ref().map_err(|problem| unusable(problem))?;
    let dates = found.dates.as_ref().ok_or_else(|| unusable("its labels are not dates"))?;
    let times = dates.as_ref().map_err(|problem| unusable(problem))?;
    if times.count() != part.len_of(dim) {
        return Err(unusable("it has another number of dates than of steps"));
    }
    Ok(times)
}
