//! The schema and coordinates of a set of files.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use async_trait::async_trait;
use gridshift_grid::{AxisChunks, Concatenated, Labels, Region, Variable};
use gridshift_storage::Location;
use zarrs::array::ArraySubset;

use super::{
    attributes::disputed,
    axes::Joined,
    durations, equality,
    file::{DataFile, FileCoordinate, Part, Unreadable, conflict},
    format::{FileFormat, Sequence},
    layout::Layout,
    names, series,
};
use crate::{
    Catalog, CatalogQuery, CoordinateValues, Error, Result, SourceArray, SourceError, SourceSchema,
    cf::{attributes, labels, valid_range},
    source::HOLDS_TEXT,
};

/// Freeing the files takes a sixth of the time to plan them from their index (journal 2022).
const MIN_FILES_TO_FREE_IN_BACKGROUND: usize = 1000;

/// The [`Catalog`] of one or more NetCDF files or Zarr stores.
#[derive(Default)]
pub(crate) struct FileSetCatalog {
    schema: SourceSchema,
    /// The arrays that are read, each with the hash of its storage.
    arrays: BTreeMap<String, (SourceArray, u128)>,
    /// The coordinates of the queried variables.
    coordinates: BTreeMap<String, KnownCoordinate>,
    /// See [`Catalog::coordinate_objects`].
    pub coordinate_objects: Vec<Location>,
}

/// A coordinate, and the variable and the file that it was first found with.
struct KnownCoordinate {
    found: Arc<FileCoordinate>,
    variable: String,
    file: Location,
    /// Whether two variables may disagree about it.
    is_dispensable: bool,
}

/// What adding a variable needs to know.
#[derive(Clone, Copy)]
struct Addition<'a> {
    format: &'a dyn FileFormat,
    query: &'a CatalogQuery,
    joined: &'a Joined<'a>,
    warnings: &'a [String],
}

impl FileSetCatalog {
    /// Joins `files`, of which there is at least one.
    pub async fn new(
        format: &dyn FileFormat,
        mut files: Vec<DataFile>,
        query: &CatalogQuery,
    ) -> Result<Self> {
        files.iter_mut().enumerate().for_each(|(number, file)| file.number = number);
        names::adopt_unlisted_dates(&mut files);
        names::unify(&mut files);
        durations::unify(&mut files);
        let mut catalog = Self::default();
        catalog.schema.attributes = std::mem::take(&mut files[0].attributes);
        catalog.schema.note_order(files.iter().flat_map(|file| &file.variable_order));
        let mut holders = BTreeMap::<&str, Vec<&DataFile>>::new();
        for file in &files {
            file.variables.keys().for_each(|name| holders.entry(name).or_default().push(file));
        }
        // The loop below has more exact words for a variable that is left out, or lies in a group.
        let problems: BTreeMap<_, _> =
            holders.iter().map(|(&name, own)| (name, unsuitable(name, own, &files))).collect();
        let is_needed = |name: &str| {
            query.includes(name)
                && problems[name].is_none()
                && lost_in_group(name, &holders[name], &files).is_none()
        };
        series::check_are_whole(&files, is_needed)?;
        let mut disputed = BTreeSet::new();
        for (name, holders) in &holders {
            let outcome = match problems[name].clone() {
                Some(problem) if query.names(name) => Err(holders[0].unsupported(name, &problem)),
                Some(problem) => {
                    match text_dims(name, holders) {
                        Some(dims) => catalog.schema.add_text(name, dims.to_vec()),
                        None => catalog.schema.add_faulty(name, &problem),
                    }
                    Ok(())
                }
                None => match lost_in_group(name, holders, &files) {
                    Some(fault) => Err(fault),
                    None => {
                        catalog.add_variable(format, (name, holders), &mut disputed, query).await
                    }
                },
            };
            match outcome {
                Err(fault) if !query.includes(name) => catalog.schema.add_faulty(name, &fault),
                outcome => outcome?,
            }
        }
        catalog.coordinates.retain(|name, _| !disputed.contains(name));
        for (name, found) in files.iter().flat_map(|file| &file.coordinates) {
            if let Ok(found) = found
                && query.names(name)
                && !holders.contains_key(name.as_str())
            {
                catalog.schema.add_coordinate(name, found.coordinate.clone(), query)?;
            }
        }
        for (name, KnownCoordinate { found, file, .. }) in &catalog.coordinates {
            catalog.schema.add_coordinate(name, found.coordinate.clone(), query)?;
            if found.coordinate.dims == [name.as_str()] {
                let labels = match found.times() {
                    Some(times) => Some(Labels::Times(times.clone())),
                    None => labels::decode(&found.coordinate, found.all_values(), file, query)?,
                };
                catalog.schema.dataset.labels.extend(labels.map(|labels| (name.clone(), labels)));
            }
        }
        let of_first = |name: &String| Some(&files[0].coordinate(name)?.coordinate);
        let all = files[0].coordinates.keys().filter_map(|name| Some((name, of_first(name)?)));
        catalog.schema.omit_unused(&all.collect::<Vec<_>>());
        for (name, _) in &files[0].in_groups {
            if !holders.contains_key(name.as_str()) && !files[0].coordinates.contains_key(name) {
                let reason = "it lies in a group, which is a source of its own";
                catalog.schema.dataset.omitted.insert(name.clone(), reason);
            }
        }
        // A job's planner has a limit on its memory, and needs this memory back for its next steps.
        if files.len() >= MIN_FILES_TO_FREE_IN_BACKGROUND && query.indexes_in_rounds.is_none() {
            std::thread::Builder::new().spawn(move || drop(files)).ok();
        }
        Ok(catalog)
    }

    /// Notes that `name` cannot be processed, for this `reason`.
    pub fn leave_out(&mut self, name: &str, reason: String) {
        self.schema.left_out.insert(name.into(), reason);
    }

    /// Adds the variable `name`, and to `disputed` those of its coordinates that are left out because
    /// another variable has them otherwise.
    async fn add_variable(
        &mut self,
        format: &dyn FileFormat,
        (name, holders): (&str, &[&DataFile]),
        disputed: &mut BTreeSet<String>,
        query: &CatalogQuery,
    ) -> Result<()> {
        let parts = holders.iter().map(|&file| match &file.variables[name] {
            Ok(variable) => Ok(Part { file, variable }),
            Err(Unreadable::Unsupported(problem)) => Err(file.unsupported(name, problem)),
            Err(Unreadable::Text(_)) => Err(file.unsupported(name, HOLDS_TEXT)),
        });
        let (joined, mut warnings) =
            (&Joined::new(name, parts.collect::<Result<_>>()?)?, Vec::new());
        let (layout, overlaps) = joined.layout(format.has_sequences(), query)?;
        let coordinates = joined.coordinates(query.includes(name), &mut warnings)?;
        let gaps: Option<Arc<[_]>> = (!query.allows_time_gaps())
            .then(|| joined.file_gaps(&coordinates, query.allows_recurring_gaps()).into());
        if query.includes(name) {
            joined.check_repeats(format, &overlaps, query).await?;
            for (coordinate, found) in coordinates {
                if let Some(problem) = self.share(joined, coordinate, &found)? {
                    warnings.push(format!(
                        "the coordinate {coordinate} is not carried over: {problem}"
                    ));
                    disputed.insert(coordinate.into());
                }
            }
        }
        let addition = Addition { format, query, joined, warnings: &warnings };
        let mut count = 0;
        self.add_layout(addition, name.into(), layout, &mut count)?;
        let names: Vec<_> =
            (1..=count).map(|number| part_name(name, number)).chain([name.into()]).collect();
        self.keep_common_attributes(joined, &names);
        if let Some(gaps) = gaps.filter(|gaps| !gaps.is_empty()) {
            self.schema
                .dataset
                .file_gaps
                .extend(names.into_iter().map(|name| (name, Arc::clone(&gaps))));
        }
        let own = self.schema.variable_attributes.get_mut(name).expect("it has been added");
        let auxiliary = joined.time().filter(|time| time.coordinate != time.dim);
        attributes::add_coordinates(own, auxiliary.map(|time| time.coordinate));
        Ok(())
    }

    /// Leaves the `names` of a variable and of its parts only the attributes that hold for all its files. A result
    /// gets those of the first part that it reads.
    fn keep_common_attributes(&mut self, joined: &Joined, names: &[String]) {
        let schema = &mut self.schema;
        let stored: Vec<_> = (names.iter().filter(|name| self.arrays.contains_key(*name)))
            .map(|name| {
                (&schema.dataset.variables[name].encoding, &schema.variable_attributes[name])
            })
            .collect();
        let range = valid_range::of_concatenation(&stored);
        let is_name = |key: &str| ["long_name", "standard_name"].contains(&key);
        let disputed =
            disputed(joined.parts.iter().map(|part| &*part.variable.attributes), is_name);
        let is_replaced = |key: &str| range.is_some() && valid_range::ATTRIBUTES.contains(&key);
        for name in names {
            let own = schema.variable_attributes.get_mut(name).expect("it has been added");
            own.retain(|key, _| !disputed.contains(key) && !is_replaced(key));
            own.extend(range.clone().unwrap_or_default());
        }
    }

    /// Makes `found` the dataset's coordinate `name`, or compares it with that. As in xarray's
    /// arithmetic, variables may disagree about one that does not locate their values, such as the
    /// heights of `t2m` and `u10`. It is then left out, for the reason that is returned.
    fn share(
        &mut self,
        joined: &Joined,
        name: &str,
        found: &Arc<FileCoordinate>,
    ) -> Result<Option<String>> {
        let Part { file, variable } = joined.parts[0];
        let is_time = |dim: &String| {
            file.time_axes(variable).iter().any(|time| time.dim.unwrap_or(time.coordinate) == dim)
        };
        let is_dispensable = !joined.is_index(name)
            && !joined.parts[0].is_grid_mapping(name)
            && (found.coordinate.dims.iter().all(is_time) || joined.bounded_by(name).is_some());
        let known = self.coordinates.entry(name.into()).or_insert_with(|| KnownCoordinate {
            found: Arc::clone(found),
            variable: joined.name.into(),
            file: file.address.clone(),
            is_dispensable,
        });
        if let Ok(Some(common)) =
            equality::common(name, [&known.found, found].into_iter().enumerate())
        {
            known.found = common;
            return Ok(None);
        }
        let (ours, theirs) = (joined.name, &known.variable);
        if is_dispensable && known.is_dispensable {
            return Ok(Some(format!("{theirs} and {ours} differ in it")));
        }
        let problem = format!(
            "{theirs}, from {} on, and {ours}, from {} on, differ in their coordinate {name}",
            known.file, file.address
        );
        Err(SourceError::file_set(&file.address, problem))
    }

    /// Adds `layout` as the variable `name`. Its parts become variables too, whose names have a slash
    /// so that users do not see them. `count` is the number of those so far.
    fn add_layout(
        &mut self,
        addition: Addition,
        name: String,
        layout: Layout,
        count: &mut usize,
    ) -> Result<()> {
        let Addition { format, query, joined, warnings } = addition;
        let (axis, layouts, order) = match layout {
            Layout::Concat { axis, parts, order } => (&joined.axes[axis], parts, order),
            Layout::Chain(chain) => {
                let parts: Vec<_> = chain
                    .into_iter()
                    .map(|(part, skipped)| (joined.parts[part], skipped))
                    .collect();
                let (first, time) = (parts[0].0.variable, joined.time().map(|time| time.dim));
                let axis = time.and_then(|dim| first.axis_of(dim));
                let added = time.filter(|_| axis.is_none() && format.has_sequences());
                let dims = added.map(String::from).into_iter().chain(first.dims.clone()).collect();
                let sequence = Sequence { parts, dims, axis: axis.unwrap_or(0) };
                let (variable, attributes, array, storage_hash) =
                    format.array((joined.name, *count), &sequence, warnings, query)?;
                self.schema.add_variable(&name, variable, attributes);
                self.arrays.insert(name, (array, storage_hash));
                return Ok(());
            }
        };
        let mut parts = Vec::new();
        for layout in layouts {
            *count += 1;
            parts.push(part_name(joined.name, *count));
            // The first part alone carries the warnings.
            let addition =
                Addition { warnings: if parts.len() == 1 { warnings } else { &[] }, ..addition };
            self.add_layout(addition, parts[parts.len() - 1].clone(), layout, count)?;
        }
        let first = &self.schema.dataset.variables[&parts[0]];
        let chunks = |dim: &String| {
            let at = first.dims.iter().position(|own| own == dim);
            let len = if dim == axis.dim { order.len() as u64 } else { first.shape[at?] };
            let step = at.map_or(1, |at| first.chunks[at].longest());
            Some((dim.clone(), AxisChunks::regular(len, step)))
        };
        let (dims, chunks): (_, Vec<_>) = joined.dims.iter().filter_map(chunks).unzip();
        let shape = chunks.iter().map(AxisChunks::extent).collect();
        let variable = Variable {
            dims,
            shape,
            chunks,
            encoding: first.encoding.clone(),
            parts: None,
            shard_shape: None,
        };
        let attributes = self.schema.variable_attributes[&parts[0]].clone();
        let lengths = parts.iter().map(|part| {
            let Variable { dims, shape, .. } = &self.schema.dataset.variables[part];
            dims.iter().position(|dim| dim == axis.dim).map_or(1, |at| shape[at])
        });
        let is_plain = order.iter().copied().eq(0..lengths.sum());
        let order = (!is_plain).then(|| order.into_iter().collect());
        self.schema.add_variable(&name, variable, attributes);
        let concatenated = Concatenated { dim: axis.dim.into(), parts, order };
        self.schema.dataset.concatenations.insert(name, concatenated);
        Ok(())
    }
}

fn part_name(variable: &str, number: usize) -> String {
    format!("part {number}/{variable}")
}

/// The dimensions of `name`, if it is text in all its `holders`.
fn text_dims<'a>(name: &str, holders: &[&'a DataFile]) -> Option<&'a [String]> {
    let of_file = |file: &&'a DataFile| match &file.variables[name] {
        Err(Unreadable::Text(dims)) => Some(&dims[..]),
        _ => None,
    };
    holders.iter().map(of_file).reduce(|first, next| next.and(first))?
}

/// Why `name`, which lies in these `holders` among all `files`, is no variable of numbers.
fn unsuitable(name: &str, holders: &[&DataFile], files: &[DataFile]) -> Option<String> {
    let mut found = holders.iter().map(|&file| (file, &file.variables[name]));
    if text_dims(name, holders).is_some() {
        return Some(HOLDS_TEXT.into());
    }
    let is_timeless = found.all(|(file, found)| {
        found.as_ref().is_ok_and(|variable| file.time_axes(variable).is_empty())
    });
    if is_timeless || holders.len() == files.len() {
        return None;
    }
    let other = files.iter().find(|file| file.coordinates.contains_key(name))?;
    Some(format!("it is a coordinate in {}, whose time steps would be missing", other.address))
}

/// The refusal of `name`, if it has dates and one of the `files` has it only below its root group.
/// A file of a period that the `holders` have may use the name for something else (journal 773).
fn lost_in_group(name: &str, holders: &[&DataFile], files: &[DataFile]) -> Option<Error> {
    let (file, variable) = (holders[0], holders[0].variables[name].as_ref().ok()?);
    file.time_axes(variable).first()?.dim?;
    let own = (name.to_owned(), variable.dims.len());
    let has_it_below = |other: &&DataFile| {
        let has_its_period = |holder: &&DataFile| {
            periods(holder).any(|ours| periods(other).any(|theirs| are_one_period(&ours, &theirs)))
        };
        other.in_groups.contains(&own)
            && !other.variables.contains_key(name)
            && !holders.iter().any(has_its_period)
    };
    let difference = "the second has it only below its root group, which alone is read";
    Some(conflict(name, file, files.iter().find(has_it_below)?, difference))
}

/// The first to the last date along each dimension of dates in `file`, in nanoseconds since 1970.
fn periods(file: &DataFile) -> impl Iterator<Item = RangeInclusive<i128>> {
    file.coordinates.keys().filter_map(|name| {
        let times = file.labels_of(name)?.times()?;
        let last = times.count().checked_sub(1)?;
        Some(times.nanos_since_1970(0)..=times.nanos_since_1970(last))
    })
}

/// Whether one holds the middle of the other. Two periods that follow one another may share a date.
fn are_one_period(ours: &RangeInclusive<i128>, theirs: &RangeInclusive<i128>) -> bool {
    let middle = |period: &RangeInclusive<i128>| period.start().midpoint(*period.end());
    ours.contains(&middle(theirs)) || theirs.contains(&middle(ours))
}

#[async_trait]
impl Catalog for FileSetCatalog {
    fn schema(&self) -> &SourceSchema {
        &self.schema
    }

    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
        let KnownCoordinate { found, file, .. } = &self.coordinates[name];
        let (mut values, subset) = (found.all_values(), ArraySubset::new_with_ranges(&region.0));
        let part =
            values.bytes.extract_array_subset(&subset, &found.coordinate.shape, &values.data_type);
        values.bytes = part.map_err(|error| SourceError::file(file.clone(), error))?.into_owned();
        Ok(values)
    }

    fn array(&self, name: &str) -> SourceArray {
        self.arrays[name].0.clone()
    }

    fn storage_hash(&self, name: &str) -> u128 {
        self.arrays[name].1
    }

    fn coordinate_objects(&self) -> Vec<Location> {
        self.coordinate_objects.clone()
    }
}
