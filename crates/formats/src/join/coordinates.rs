//! The coordinates of a variable that lies in several files. Those along the joined axes are put
//! together, and must be [equal](super::equality) wherever two files have the same part of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    axes::{Joined, JoinedAxis},
    equality,
    file::{FileCoordinate, Part, conflict},
    values::assembled,
};
use crate::{Result, cf::decode::coordinate_names};

/// Why a coordinate cannot be joined.
enum Problem {
    /// The parts with these numbers differ in it.
    Differs([usize; 2]),
    Other(String),
}

impl<'a> Joined<'a> {
    /// The variable's coordinates, with their bounds and its grid mapping. One that labels no
    /// dimension, and that cannot be read or joined, is left out with one of the `warnings`. Unless the
    /// variable `is_needed`, they are only compared.
    pub(super) fn coordinates(
        &self,
        is_needed: bool,
        warnings: &mut Vec<String>,
    ) -> Result<BTreeMap<&'a str, Arc<FileCoordinate>>> {
        self.check_same_projection()?;
        let (first, mut coordinates) = (self.parts[0], BTreeMap::new());
        let own = coordinate_names_of(first, &self.dims);
        let mut all = own.clone();
        for &part in &self.parts {
            if part.file.coordinates.keys().any(|name| !all.contains(name.as_str())) {
                all.extend(coordinate_names_of(part, &self.dims));
            }
        }
        for name in all {
            let is_index = self.is_index(name);
            let joined = match first.file.coordinates.get(name).filter(|_| own.contains(name)) {
                Some(Ok(found)) if first.is_grid_mapping(name) => Ok(Some(Arc::clone(found))),
                Some(Ok(_)) => self.joined(name, is_needed),
                Some(Err(problem)) => Err(Problem::Other(problem.clone())),
                None => self.joined(name, false),
            };
            let problem = match joined {
                Ok(joined) => {
                    coordinates.extend(joined.map(|joined| (name, joined)));
                    continue;
                }
                Err(Problem::Differs(pair)) if self.bounded_by(name).is_some() => {
                    let [ours, theirs] = pair.map(|part| &self.parts[part].file.address);
                    format!("it differs in {ours} and {theirs}")
                }
                Err(Problem::Differs(pair)) => {
                    return Err(self.conflict(pair, &format!("their grids differ in {name}")));
                }
                Err(Problem::Other(problem)) if is_index => {
                    return Err(first.file.unsupported(name, &problem));
                }
                Err(Problem::Other(problem)) => problem,
            };
            warnings.push(format!("the coordinate {name} is not carried over: {problem}"));
        }
        Ok(coordinates)
    }

    /// Whether the coordinate `name` says which element of a dimension is which.
    pub(super) fn is_index(&self, name: &str) -> bool {
        let Part { file, variable } = self.parts[0];
        let time = file.time_axes(variable).into_iter().next().filter(|time| time.dim.is_some());
        self.dims.iter().any(|dim| dim == name) || time.is_some_and(|time| time.coordinate == name)
    }

    /// The coordinate whose bounds are `name`, if they are any's.
    pub(super) fn bounded_by(&self, name: &str) -> Option<&'a str> {
        let file = self.parts[self.each(name).next()?.0].file;
        file.coordinates.keys().map(String::as_str).find(|parent| {
            let attributes = file.coordinate(parent).map(|found| &found.coordinate.attributes);
            let names_it =
                |key| attributes.and_then(|all| all.get(key)).is_some_and(|bounds| bounds == name);
            *parent != name && (names_it("bounds") || names_it("climatology"))
        })
    }

    /// The coordinate `name` of all files together, if it `is_needed` and describes this variable.
    fn joined(&self, name: &str, is_needed: bool) -> Result<Option<Arc<FileCoordinate>>, Problem> {
        let widest = self.each(name).min_by_key(|(_, found)| !found.coordinate.dims.len());
        let Some((_, widest)) = widest else { return Ok(None) };
        let mut dims = widest.coordinate.dims.clone();
        let added = self.axes_followed_by(self.bounded_by(name).unwrap_or(name));
        for axis in
            added.iter().rev().filter(|axis| !widest.coordinate.dims.contains(&axis.dim.into()))
        {
            dims.insert(0, axis.dim.into());
        }
        let axes: Vec<_> = dims.iter().filter_map(|dim| self.axis(dim)).collect();
        let is_apart = !dims.iter().any(|dim| self.dims.contains(dim));
        let pieces = match self.pieces(name, &axes) {
            Err(_)
                if is_apart && (widest.dates.is_some() || self.is_about_others(name, widest)) =>
            {
                return Ok(None);
            }
            pieces => pieces.map_err(Problem::Differs)?,
        };
        if axes.is_empty() || !is_needed {
            return Ok(is_needed.then(|| Arc::clone(&pieces[0].1)));
        }
        let joined = assembled(self, &dims, &pieces).map_err(|problem| {
            let lacking = self.parts.iter().find(|part| part.file.coordinate(name).is_none());
            lacking.map_or(problem, |part| format!("{} does not have it", part.file.key))
        });
        Ok(Some(Arc::new(joined.map_err(Problem::Other)?)))
    }

    /// The joined axes along which the scalar coordinate `name` changes, if it is one and may.
    fn axes_followed_by(&self, name: &str) -> Vec<&JoinedAxis<'a>> {
        if let Some(axis) = self.axis(name) {
            return vec![axis];
        }
        let first = self.each(name).next().filter(|(_, found)| found.coordinate.dims.is_empty());
        let Some((_, first)) = first.filter(|_| self.pieces(name, &[]).is_err()) else {
            return Vec::new();
        };
        let may_follow =
            |axis: &&JoinedAxis| !axis.is_time || equality::may_change_with_time(name, first);
        let all: Vec<_> = self.axes.iter().filter(may_follow).collect();
        let explains = |axis: &&&JoinedAxis| {
            let groups = self.groups(name, &[axis]);
            groups.into_iter().all(|group| equality::common(group.into_iter()).is_ok())
        };
        all.iter().find(explains).map_or_else(|| all.clone(), |&axis| vec![axis])
    }

    /// The coordinates `name` with their parts' numbers, in groups that lie alike on these `axes`.
    fn groups(
        &self,
        name: &str,
        axes: &[&JoinedAxis],
    ) -> Vec<Vec<(usize, &'a Arc<FileCoordinate>)>> {
        let places = |part: usize| axes.iter().map(move |axis| &axis.places[part]);
        let mut all: Vec<_> = self.each(name).collect();
        all.sort_by(|a, b| places(a.0).cmp(places(b.0)));
        let mut groups: Vec<_> =
            all.chunk_by(|a, b| places(a.0).eq(places(b.0))).map(Vec::from).collect();
        groups.sort_by_key(|group| group[0].0);
        groups
    }

    /// One coordinate for each of the [groups](Self::groups), or two parts of a group that differ.
    fn pieces(
        &self,
        name: &str,
        axes: &[&JoinedAxis],
    ) -> Result<Vec<(usize, Arc<FileCoordinate>)>, [usize; 2]> {
        let piece = |group: Vec<(usize, &Arc<FileCoordinate>)>| {
            let (part, first) = group[0];
            // What describes a time step, such as `expver`, comes from the first file that has the step.
            let is_of_steps =
                axes.iter().any(|axis| axis.is_time) && first.coordinate.dims.len() < 2;
            let compared = if is_of_steps { &group[..1] } else { &group };
            let common = equality::common(compared.iter().copied())?;
            Ok((part, common.expect("a group has a coordinate")))
        };
        self.groups(name, axes).into_iter().map(piece).collect()
    }

    /// Fails if the variable's grid mappings differ, whatever each file calls its own.
    fn check_same_projection(&self) -> Result<()> {
        let mut mappings = self.parts.iter().filter_map(|part| {
            let name = part.variable.attributes.get("grid_mapping")?.as_str()?;
            let found = part.file.coordinates.get(name)?.as_ref().ok()?;
            Some((part.file, name, &found.coordinate.attributes))
        });
        let Some((first, name, ours)) = mappings.next() else { return Ok(()) };
        match mappings.find(|(_, _, theirs)| equality::projections_differ(ours, theirs)) {
            Some((other, ..)) => {
                Err(conflict(self.name, first, other, &format!("their grids differ in {name}")))
            }
            None => Ok(()),
        }
    }
}

/// The names of the arrays that may describe the variable of `part`, which has these `dims` once joined.
fn coordinate_names_of<'a>(part: Part<'a>, dims: &[String]) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::new();
    for (name, found) in &part.file.coordinates {
        if dims.contains(name) {
            names.insert(name.as_str());
        }
        if let Ok(found) = found
            && found.coordinate.dims.iter().all(|dim| dims.contains(dim))
        {
            names.insert(name.as_str());
            names.extend(coordinate_names(&found.coordinate.attributes));
        }
    }
    names.extend(coordinate_names(&part.variable.attributes));
    names.retain(|name| part.file.coordinates.contains_key(*name));
    names
}
