//! The coordinates of a variable that lies in several files. Those along time are concatenated, and
//! all others must be the same in every file.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::{Dtype, index::product};

use super::{
    file::{FileCoordinate, Values, decoding},
    join::{Joined, Part, conflict},
};
use crate::{
    Result,
    cf::decode::{DECODING_ATTRIBUTES, coordinate_names},
};

/// The units in which dates are restated if their files disagree, each with its nanoseconds.
const COMMON_UNITS: [(&str, i128); 3] =
    [("seconds", 1_000_000_000), ("microseconds", 1000), ("nanoseconds", 1)];

impl Joined<'_> {
    /// The variable's coordinates, with their bounds and its grid mapping. One that labels no
    /// dimension, and that cannot be read or joined, is left out with a warning.
    pub(super) fn coordinates(&mut self) -> Result<BTreeMap<String, Arc<FileCoordinate>>> {
        let first = self.parts[0];
        let dims = &first.variable.dims;
        let time = self.time_axis.map(|axis| &dims[axis]);
        let mut coordinates = BTreeMap::new();
        for name in coordinate_names_of(first) {
            let is_along_time = |found: &Arc<FileCoordinate>| {
                time.is_some_and(|time| found.coordinate.dims.contains(time))
            };
            let joined = match first.file.coordinates.get(name) {
                Some(Ok(found)) if is_along_time(found) => self.concatenate(name, found),
                Some(Ok(found)) => {
                    self.check_same(name, Some(found))?;
                    Ok(Arc::clone(found))
                }
                Some(Err(problem)) => Err(problem.clone()),
                None => {
                    self.check_same(name, None)?;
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

    /// Fails unless the coordinate `name` is in every file as it is in the `first`. Only one that
    /// labels no dimension may be missing from some.
    fn check_same(&self, name: &str, first: Option<&FileCoordinate>) -> Result<()> {
        let Part { file, variable, .. } = self.parts[0];
        let differs = |part: &&Part| match (first, part.file.coordinates.get(name)) {
            (Some(first), Some(Ok(found))) => !first.has_labels_of(found),
            (None, None) => false,
            _ => variable.dims.iter().any(|dim| dim == name),
        };
        match self.parts.iter().chain(&self.repeats).find(differs) {
            Some(other) => {
                Err(conflict(self.name, file, other.file, &format!("their grids differ in {name}")))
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
        let values = if let Some(values) = as_stored(&pieces) {
            values
        } else {
            let (unit, values) = as_dates(&pieces).ok_or("its files store it in different ways")?;
            attributes
                .retain(|key, _| key == "calendar" || !DECODING_ATTRIBUTES.contains(&key.as_str()));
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
