//! The coordinates of a variable that lies in several files. Those along time are concatenated, and
//! all others must be the same in every file.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::{Dtype, index::product};

use super::{
    file::{FileCoordinate, NetCdfFile, Values, decoding},
    join::{Joined, Part, conflict},
    meaning,
};
use crate::{
    Result,
    cf::{
        decode::{DECODING_ATTRIBUTES, coordinate_names},
        units,
    },
};

/// The units in which dates are restated if their files disagree, each with its nanoseconds.
const COMMON_UNITS: [(&str, i128); 3] =
    [("seconds", 1_000_000_000), ("microseconds", 1000), ("nanoseconds", 1)];

/// The attributes in which a file may give the extent of its own labels.
const RANGE_ATTRIBUTES: [&str; 4] = ["actual_range", "valid_range", "valid_min", "valid_max"];

impl Joined<'_> {
    /// The variable's coordinates, with their bounds and its grid mapping. One that labels no
    /// dimension, and that cannot be read or joined, is left out with a warning.
    pub(super) fn coordinates(&mut self) -> Result<BTreeMap<String, Arc<FileCoordinate>>> {
        let first = self.parts[0];
        let dims = &first.variable.dims;
        let time = self.time_axis.map(|axis| &dims[axis]);
        let is_along_time =
            |found: &FileCoordinate| time.is_some_and(|time| found.coordinate.dims.contains(time));
        self.check_same_projection()?;
        let (mut coordinates, own) = (BTreeMap::new(), coordinate_names_of(first));
        let all =
            self.parts.iter().chain(&self.repeats).flat_map(|&part| coordinate_names_of(part));
        for name in all.collect::<BTreeSet<_>>() {
            let joined = match first.file.coordinates.get(name).filter(|_| own.contains(name)) {
                Some(Ok(found)) if is_along_time(found) => self.concatenate(name, found),
                Some(Ok(found)) => {
                    self.check_same(name, |_| true)?;
                    Ok(Arc::clone(found))
                }
                Some(Err(problem)) => Err(problem.clone()),
                None => {
                    self.check_same(name, |found| !is_along_time(found))?;
                    continue;
                }
            };
            match joined {
                Ok(joined) => _ = coordinates.insert(name.to_owned(), joined),
                Err(problem) if dims.iter().any(|dim| dim == name) => {
                    return Err(first.file.unsupported(name, &problem));
                }
                Err(problem) => self
                    .warnings
                    .push(format!("the coordinate {name} is not carried over: {problem}")),
            }
        }
        Ok(coordinates)
    }

    /// Fails unless all files agree about the coordinate `name`, wherever it `is_compared`. Only one
    /// that labels no dimension may be missing from some.
    fn check_same(&self, name: &str, is_compared: impl Fn(&FileCoordinate) -> bool) -> Result<()> {
        let all = self.parts.iter().chain(&self.repeats).map(|part| part.file);
        let differ = |ours, theirs| {
            Err(conflict(self.name, ours, theirs, &format!("their grids differ in {name}")))
        };
        let Part { file: first, variable, .. } = self.parts[0];
        let state = |file: &NetCdfFile| file.coordinates.get(name).map(Result::is_ok);
        if variable.dims.iter().any(|dim| dim == name)
            && let Some(other) = all.clone().find(|file| state(file) != state(first))
        {
            return differ(first, other);
        }
        let mut holders = all
            .filter_map(|file| Some((file, file.coordinates.get(name)?.as_ref().ok()?)))
            .filter(|(_, found)| is_compared(found));
        // A file without units agrees with any, so the others are compared with one that has some.
        let has_no_units =
            |found: &FileCoordinate| units::spelled_alike(&found.coordinate.attributes).is_none();
        let Some((file, known)) = holders.clone().min_by_key(|(_, found)| has_no_units(found))
        else {
            return Ok(());
        };
        match holders.find(|(_, found)| !known.has_labels_of(found)) {
            Some((other, _)) => differ(file, other),
            None => Ok(()),
        }
    }

    /// Fails if the variable's grid mappings differ, whatever each file calls its own.
    fn check_same_projection(&self) -> Result<()> {
        let mut mappings = self.parts.iter().chain(&self.repeats).filter_map(|part| {
            let name = part.variable.attributes.get("grid_mapping")?.as_str()?;
            let found = part.file.coordinates.get(name)?.as_ref().ok()?;
            Some((part.file, name, &found.coordinate.attributes))
        });
        let Some((first, name, ours)) = mappings.next() else { return Ok(()) };
        match mappings.find(|(_, _, theirs)| meaning::projections_differ(ours, theirs)) {
            Some((other, ..)) => {
                Err(conflict(self.name, first, other, &format!("their grids differ in {name}")))
            }
            None => Ok(()),
        }
    }

    /// The coordinate `name` of all files, which is `first` in the first. The error says why there is none.
    fn concatenate(
        &self,
        name: &str,
        first: &FileCoordinate,
    ) -> Result<Arc<FileCoordinate>, String> {
        let (dims, shape) = (&first.coordinate.dims, &first.coordinate.shape);
        if self.time_axis.is_none_or(|axis| dims[0] != self.parts[0].variable.dims[axis]) {
            return Err("time is not its first dimension".into());
        }
        let (mut pieces, mut joined_shape) = (Vec::new(), [&[0], &shape[1..]].concat());
        for part in &self.parts {
            let is_alike = |found: &&FileCoordinate| {
                let (ours, steps) =
                    (&found.coordinate, part.variable.stored.shape[self.time_axis.unwrap_or(0)]);
                ours.dims == *dims && ours.shape[0] == steps && ours.shape[1..] == shape[1..]
            };
            let found = part.file.coordinates.get(name).and_then(|found| found.as_deref().ok());
            let found = found
                .filter(is_alike)
                .ok_or_else(|| format!("{} does not have it", part.file.key))?;
            joined_shape[0] += found.coordinate.shape[0] - part.skipped;
            pieces.push((found, (part.skipped * product(shape[1..].iter().copied())) as usize));
        }
        let mut attributes = first.coordinate.attributes.clone();
        attributes.retain(|key, value| {
            let is_shared =
                |(piece, _): &Piece| piece.coordinate.attributes.get(key) == Some(value);
            !RANGE_ATTRIBUTES.contains(&key.as_str()) || pieces.iter().all(is_shared)
        });
        let values = if let Some(values) = as_stored(&pieces) {
            values
        } else {
            let (unit, values) = as_dates(&pieces).ok_or("its files store it in different ways")?;
            let is_stale =
                |key: &str| DECODING_ATTRIBUTES.contains(&key) || RANGE_ATTRIBUTES.contains(&key);
            attributes.retain(|key, _| key == "calendar" || !is_stale(key));
            attributes.insert("units".into(), format!("{unit} since 1970-01-01").into());
            values
        };
        FileCoordinate::new(
            dims.clone(),
            joined_shape,
            values,
            attributes,
            &self.parts[0].file.address,
        )
        .map(Arc::new)
    }
}

/// The names of the arrays that may describe the variable of `part`.
fn coordinate_names_of(part: Part<'_>) -> BTreeSet<&str> {
    let (dims, mut names) = (&part.variable.dims, BTreeSet::new());
    for (name, found) in &part.file.coordinates {
        if let Ok(found) = found
            && found.coordinate.dims.iter().all(|dim| dims.contains(dim))
        {
            names.insert(name.as_str());
            names.extend(coordinate_names(&found.coordinate.attributes));
        }
    }
    names.extend(coordinate_names(&part.variable.attributes));
    names.retain(|name| part.file.coordinates.contains_key(*name));
    names.extend(dims.iter().map(String::as_str));
    names
}

/// A coordinate in one file, and how many of its first elements are skipped.
type Piece<'a> = (&'a FileCoordinate, usize);

/// The stored values of all `pieces`, if they all have the same type and meaning.
fn as_stored(pieces: &[Piece]) -> Option<Values> {
    let first = pieces[0].0;
    let meaning = decoding(&first.coordinate.attributes);
    let mut joined = first.values.clone();
    for (piece, skipped) in &pieces[1..] {
        match (&mut joined, &piece.values) {
            _ if decoding(&piece.coordinate.attributes) != meaning => return None,
            (Values::Numbers(dtype, all), Values::Numbers(other, more)) if dtype == other => {
                all.extend(&more[skipped * dtype.bytes()..]);
            }
            (Values::Strings(all), Values::Strings(more)) => {
                all.extend_from_slice(&more[*skipped..]);
            }
            _ => return None,
        }
    }
    Some(joined)
}

/// The dates of all `pieces`, exactly, as integers in the largest common unit that holds them.
fn as_dates(pieces: &[Piece]) -> Option<(&'static str, Values)> {
    let (first, mut instants) = (pieces[0].0.dates.as_ref()?.as_ref().ok()?, Vec::new());
    for (piece, skipped) in pieces {
        let times =
            piece.dates.as_ref()?.as_ref().ok().filter(|times| times.has_calendar_of(first))?;
        instants
            .extend((*skipped as u64..times.count()).map(|index| times.nanos_since_1970(index)));
    }
    let (name, unit) = COMMON_UNITS
        .into_iter()
        .find(|(_, unit)| instants.iter().all(|instant| instant % unit == 0))?;
    let numbers: Option<Vec<_>> =
        instants.iter().map(|instant| i64::try_from(instant / unit).ok()).collect();
    Some((name, Values::Numbers(Dtype::I64, bytemuck::cast_slice(&numbers?).to_vec())))
}
