//! The coordinates of a variable that lies in several files. Those along the joined axes are put
//! together, and must be [equal](super::equality) wherever two files have the same part of them.
//!
//! **Invariant.** A coordinate of the joined variable has, at each file's place, the labels of that file
//! (journal 2410).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::Labels;

use super::{
    attributes::{check_meaning, disputed},
    axes::{Joined, JoinedAxis, Label},
    equality,
    file::{FileCoordinate, Part},
    projections,
    values::{Problem, assembled},
};
use crate::{
    Result,
    cf::{coordinates::XESMF_EDGES, decode::coordinate_names},
};

impl<'a> Joined<'a> {
    /// The variable's coordinates, with their bounds and its grid mapping. One that locates no value, and
    /// that a file lacks or that cannot be read, is left out with one of the `warnings`. Unless the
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
            let joined = match first.file.coordinates.get(name).filter(|_| own.contains(name)) {
                Some(Ok(found)) if first.is_grid_mapping(name) => Ok(Some(Arc::clone(found))),
                Some(Ok(_)) => self.joined(name, is_needed),
                Some(Err(problem)) => Err(Problem::Other(problem.clone())),
                None => self.joined(name, false),
            };
            let problem = match (joined, self.holder_and_lacking(name)) {
                (Err(Problem::Differs(pair)), _) => {
                    return Err(self.conflict(pair, &format!("their grids differ in {name}")));
                }
                (Err(Problem::Other(problem)), _) if self.is_index(name) => {
                    return Err(first.file.unsupported(name, &problem));
                }
                (_, Some(pair)) if self.locates_values(name, self.parts[pair[0]]) => {
                    return Err(
                        self.conflict(pair, &format!("only the first has the coordinate {name}"))
                    );
                }
                (_, Some([_, lacking])) => {
                    format!("{} does not have it", self.parts[lacking].file.key)
                }
                (Err(Problem::Other(problem)), None) => problem,
                (Ok(joined), None) => {
                    let joined = self.with_common_attributes(name, joined)?;
                    coordinates.extend(joined.map(|joined| (name, joined)));
                    continue;
                }
            };
            warnings.push(format!("the coordinate {name} is not carried over: {problem}"));
        }
        Ok(coordinates)
    }

    /// A part that has the coordinate `name` and one that lacks it, also under any other name. Mere
    /// copies of a variable need not all have it.
    fn holder_and_lacking(&self, name: &str) -> Option<[usize; 2]> {
        let (number, found) = self.each(name).next().filter(|_| !self.axes.is_empty())?;
        let holder = self.parts[number];
        let has_it = |part: &Part| {
            let is_renamed = |other: &String| {
                let both = [Some(found), part.file.coordinate(other)];
                holder.is_grid_mapping(name) && part.is_grid_mapping(other)
                    || !holder.file.coordinates.contains_key(other)
                        && both[1].is_some()
                        && equality::common(name, both.into_iter().flatten().enumerate()).is_ok()
            };
            part.file.coordinate(name).is_some()
                || !self.lies_along_an_axis(found) && part.file.coordinates.keys().any(is_renamed)
        };
        Some([number, self.parts.iter().position(|part| !has_it(part))?])
    }

    fn lies_along_an_axis(&self, found: &FileCoordinate) -> bool {
        found.coordinate.dims.iter().any(|dim| self.axis(dim).is_some())
    }

    /// Whether leaving out the coordinate `name` of `holder` could give a wrong number. Without a scalar, two
    /// levels or members pass for one series. Without bounds, the edges of cells are guessed.
    fn locates_values(&self, name: &str, holder: Part) -> bool {
        let found = holder.file.coordinate(name).expect("the holder has it");
        let is_time = |dim: &String| self.time().is_some_and(|time| time.dim == dim);
        if found.coordinate.dims.iter().any(is_time) || equality::may_change_with_time(name, found)
        {
            return false;
        }
        if let Some(parent) = self.bounded_by(name) {
            return holder.file.labels_of(parent).is_some_and(|labels| !are_halfway(found, labels));
        }
        // The CDS's newer files call a reanalysis member 0.
        let is_only_member =
            name == "number" && Label::all(found) == Some(vec![Label::Number(0, 0)]);
        found.coordinate.dims.is_empty()
            && !is_only_member
            && !holder.is_grid_mapping(name)
            && !projections::is_geographic(&found.coordinate.attributes)
            && coordinate_names(&holder.variable.attributes).any(|own| own == name)
    }

    /// The `joined` coordinate `name`, without the attributes that its files disagree about. Fails if they
    /// disagree about its meaning.
    fn with_common_attributes(
        &self,
        name: &str,
        mut joined: Option<Arc<FileCoordinate>>,
    ) -> Result<Option<Arc<FileCoordinate>>> {
        let attributes = |(number, found): (usize, &'a Arc<FileCoordinate>)| {
            (number, &found.coordinate.attributes)
        };
        // Programs differ in whether the time of an analysis is a reference time.
        check_meaning(self.each(name).filter(|(_, found)| found.dates.is_none()).map(attributes))
            .map_err(|(pair, difference)| {
            self.conflict(pair, &format!("their grids differ in {name}, whose {difference}"))
        })?;
        let disputed = disputed(self.each(name).map(|found| attributes(found).1), |_| true);
        if let Some(joined) = joined.as_mut().filter(|_| !disputed.is_empty()) {
            Arc::make_mut(joined).coordinate.attributes.retain(|key, _| !disputed.contains(key));
        }
        Ok(joined)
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
        let Some(widest) = self.widest(name) else { return Ok(None) };
        let dims =
            with_added(&self.axes_followed_by(self.bounded_by(name).unwrap_or(name)), widest);
        let is_apart = !dims.iter().any(|dim| self.dims.contains(dim));
        match self.joined_along(name, &dims, is_needed) {
            Err(Problem::Differs(_))
                if is_apart && (widest.dates.is_some() || self.is_about_others(name, widest)) =>
            {
                Ok(None)
            }
            joined => joined,
        }
    }

    /// The first coordinate `name` of those with the most dimensions.
    fn widest(&self, name: &str) -> Option<&'a FileCoordinate> {
        Some(self.each(name).min_by_key(|(_, found)| !found.coordinate.dims.len())?.1)
    }

    /// Like [`Self::joined`], for a coordinate that has these `dims` once it is joined.
    fn joined_along(
        &self,
        name: &str,
        dims: &[String],
        is_needed: bool,
    ) -> Result<Option<Arc<FileCoordinate>>, Problem> {
        let axes: Vec<_> = dims.iter().filter_map(|dim| self.axis(dim)).collect();
        // How a repeated step was made, as `expver` says, comes with its values: from the first file.
        let is_of_steps = axes.iter().any(|axis| axis.is_time)
            && self.bounded_by(name).is_none()
            && self.each(name).take(1).any(|(_, found)| {
                found.coordinate.dims.len() < 2 || equality::may_change_with_time(name, found)
            });
        let may_differ = |[ours, theirs]: [usize; 2]| {
            let is_shared =
                |axis: &JoinedAxis| axis.is_time || axis.places[ours] == axis.places[theirs];
            is_of_steps && self.axes.iter().all(is_shared)
        };
        let mut pieces = Vec::new();
        for group in self.groups(name, &axes) {
            let first = group[0].0;
            let compared =
                group.into_iter().filter(|(part, _)| *part == first || !may_differ([first, *part]));
            let common = equality::common(name, compared).map_err(Problem::Differs)?;
            pieces.push((first, common.expect("a group has a coordinate")));
        }
        if axes.is_empty() || !is_needed {
            return Ok(is_needed.then(|| Arc::clone(&pieces[0].1)));
        }
        // Files have their places on an axis by its labels.
        let is_axis = axes.iter().any(|axis| axis.coordinate == name);
        Ok(Some(Arc::new(assembled(self, dims, &pieces, |pair| is_axis || may_differ(pair))?)))
    }

    /// The joined axes along which the coordinate `name` changes from file to file, if it may. A grid may not.
    fn axes_followed_by(&self, name: &str) -> Vec<&JoinedAxis<'a>> {
        if let Some(axis) =
            self.axes.iter().find(|axis| [axis.dim, axis.coordinate].contains(&name))
        {
            return vec![axis];
        }
        let Some(widest) = self.widest(name) else { return Vec::new() };
        let has = |axis: &JoinedAxis| widest.coordinate.dims.iter().any(|dim| dim == axis.dim);
        let is_grid = !widest.coordinate.dims.is_empty() && !self.time().is_some_and(has);
        let may_follow = |axis: &&JoinedAxis| {
            !has(axis)
                && (equality::may_change_with_time(name, widest) || !axis.is_time && !is_grid)
        };
        let all: Vec<_> = self.axes.iter().filter(may_follow).collect();
        let explain = |added: &[&JoinedAxis]| {
            !matches!(
                self.joined_along(name, &with_added(added, widest), true),
                Err(Problem::Differs(_))
            )
        };
        if all.is_empty() || explain(&[]) {
            return Vec::new();
        }
        all.iter().find(|axis| explain(&[axis])).map_or_else(|| all.clone(), |&axis| vec![axis])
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

    /// Fails if the variable's grid mappings differ, whatever each file calls its own.
    fn check_same_projection(&self) -> Result<()> {
        let mapping = |part: &Part<'a>| {
            let name = part.variable.attributes.get("grid_mapping")?.as_str()?;
            Some((name, &part.file.coordinate(name)?.coordinate.attributes))
        };
        let mappings = self.parts.iter().map(mapping).enumerate();
        let first = mappings.clone().find_map(|(number, own)| Some((number, own?)));
        let Some((first, (name, ours))) = first else { return Ok(()) };
        for (number, own) in mappings {
            let is_needed = || !self.axes.is_empty() && !projections::is_geographic(ours);
            if own.map_or_else(is_needed, |(_, theirs)| projections::differ(ours, theirs)) {
                return Err(
                    self.conflict([first, number], &format!("their grids differ in {name}"))
                );
            }
        }
        Ok(())
    }
}

/// The dimensions of `found`, after those of the `added` axes that it lacks.
fn with_added(added: &[&JoinedAxis], found: &FileCoordinate) -> Vec<String> {
    let own = &found.coordinate.dims;
    added
        .iter()
        .map(|axis| axis.dim.to_owned())
        .filter(|dim| !own.contains(dim))
        .chain(own.clone())
        .collect()
}

/// Whether the `bounds` between `labels` lie halfway, where they would be guessed.
fn are_halfway(bounds: &FileCoordinate, labels: &FileCoordinate) -> bool {
    /// As a share of the distance between two labels.
    const TOLERANCE: f64 = 1e-3;
    let numbers = |found: &FileCoordinate| match found.labels() {
        Some(Labels::Floats { values, .. }) => values,
        Some(ref all @ Labels::Integers(ref values)) => {
            (0..all.count()).map(|at| values.get(at) as f64).collect()
        }
        _ => Vec::new(),
    };
    let (bounds, labels) = (numbers(bounds), numbers(labels));
    labels.windows(2).zip(bounds.as_chunks::<2>().0.windows(2)).all(|(pair, cells)| {
        let is_halfway = |edge: &f64| {
            (edge - pair[0].midpoint(pair[1])).abs() <= TOLERANCE * (pair[1] - pair[0]).abs()
        };
        cells.iter().all(|edges| edges.iter().any(is_halfway))
    })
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
    names.extend(coordinate_names(&part.variable.attributes).chain(XESMF_EDGES));
    names.retain(|name| part.file.coordinates.contains_key(*name));
    names
}
