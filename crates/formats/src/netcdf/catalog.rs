//! The schema and coordinates of a set of NetCDF files.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use async_trait::async_trait;
use gridshift_grid::Region;
use gridshift_plan::ValidRange;
use gridshift_storage::{Location, ObjectReader, StoreProvider};
use xxhash_rust::xxh3::xxh3_128;
use zarrs::array::ArraySubset;

use super::{
    NetCdfArray,
    file::{FileCoordinate, FileVariable, NetCdfFile, Unreadable},
    index::NetCdfIndexer,
    join::{Joined, Part, conflict},
    series,
};
use crate::{
    Catalog, CatalogQuery, CoordinateValues, Error, Result, SourceArray, SourceError, SourceSchema,
    cf::{labels, valid_range},
    files::{FileList, FileSource, index_files},
};

/// Planning takes at least this much memory for each file.
const MIN_BYTES_PER_FILE: usize = 4 << 10;

/// The [`Catalog`] of one or more NetCDF files.
pub(crate) struct NetCdfCatalog {
    schema: SourceSchema,
    variables: BTreeMap<String, NetCdfArray>,
    /// The coordinates of the queried variables.
    coordinates: BTreeMap<String, KnownCoordinate>,
}

/// A coordinate, and the variable and the file that it was first found with.
struct KnownCoordinate {
    found: Arc<FileCoordinate>,
    variable: String,
    file: Location,
}

impl NetCdfCatalog {
    /// Reads the header and the coordinates of every file.
    pub async fn open(
        stores: &dyn StoreProvider,
        list: FileList,
        query: &CatalogQuery,
    ) -> Result<Self> {
        // A subprocess with too little memory is run again with more. This makes it fail at once,
        // and not after most of the work (journal 123).
        drop(std::hint::black_box(Vec::<u8>::with_capacity(list.keys.len() * MIN_BYTES_PER_FILE)));
        let objects = list.source.reader(stores)?;
        let mut files =
            index_files(&objects, &list.keys, NetCdfIndexer::new(&list.keys[0]), query).await?;
        if !query.has_padding() {
            files.iter().try_for_each(check_has_no_extra_bytes)?;
        }
        let old = files.iter().find(|file| file.is_old_result);
        if let Some(file) = old.filter(|_| query.refuses_old_results()) {
            return Err(SourceError::OldResult(file.address.clone()).into());
        }
        let attributes = std::mem::take(&mut files[0].attributes);
        let mut schema = SourceSchema { attributes, ..SourceSchema::default() };
        schema.note_order(files.iter().flat_map(|file| &file.variable_order));
        let mut catalog = Self { schema, variables: BTreeMap::new(), coordinates: BTreeMap::new() };
        let mut holders = BTreeMap::<&str, Vec<&NetCdfFile>>::new();
        for file in &files {
            file.variables.keys().for_each(|name| holders.entry(name).or_default().push(file));
        }
        // The loop below has more exact words for a variable that is left out, or lies in a group.
        let is_needed = |name: &str| {
            query.includes(name)
                && unsuitable(name, &holders[name], &files).is_none()
                && lost_in_group(name, &holders[name], &files).is_none()
        };
        series::check_are_whole(&files, is_needed)?;
        for (name, holders) in &holders {
            let outcome = match unsuitable(name, holders, &files) {
                Some(problem) if query.names(name) => Err(holders[0].unsupported(name, &problem)),
                Some(problem) => Ok(_ = catalog.schema.left_out.insert((*name).into(), problem)),
                None => match lost_in_group(name, holders, &files) {
                    Some(fault) => Err(fault),
                    None => {
                        catalog.add_variable((&list.source, &objects), name, holders, query).await
                    }
                },
            };
            match outcome {
                Err(fault) if !query.includes(name) => catalog.schema.add_faulty(name, &fault),
                outcome => outcome?,
            }
        }
        for (name, found) in files.iter().flat_map(|file| &file.coordinates) {
            if let Some(found) = found
                .as_ref()
                .ok()
                .filter(|_| query.names(name) && !holders.contains_key(name.as_str()))
            {
                catalog.schema.add_coordinate(name, found.coordinate.clone(), query)?;
            }
        }
        catalog.decode_labels(query)?;
        Ok(catalog)
    }

    async fn add_variable(
        &mut self,
        (source, objects): (&FileSource, &ObjectReader),
        name: &str,
        holders: &[&NetCdfFile],
        query: &CatalogQuery,
    ) -> Result<()> {
        let (mut parts, mut way) = (Vec::new(), ValidRange::Ignore);
        for &file in holders {
            match &file.variables[name] {
                Ok(variable) => {
                    let FileVariable { encoding, attributes, .. } = &**variable;
                    way = valid_range::requested(query, name, encoding, attributes)?;
                    parts.push(Part { file, variable, skipped: 0 });
                }
                Err(Unreadable::Unsupported(problem)) => {
                    return Err(file.unsupported(name, problem));
                }
                Err(Unreadable::NotNumbers) => return Err(file.unsupported(name, NOT_NUMBERS)),
            }
        }
        let mut joined = Joined::new(name, parts)?;
        let (coordinates, (mut variable, mut attributes, mut array)) =
            (joined.coordinates()?, joined.describe()?);
        array.resolve_valid_range(&mut variable.encoding, &mut attributes, way);
        if query.includes(name) {
            joined.check_repeats(objects, query).await?;
        }
        let file = &joined.parts[0].file.address;
        for (coordinate, found) in coordinates.into_iter().filter(|_| query.includes(name)) {
            let new = || KnownCoordinate {
                found: Arc::clone(&found),
                variable: name.into(),
                file: file.clone(),
            };
            let known = self.coordinates.entry(coordinate.clone()).or_insert_with(new);
            if !known.found.has_labels_of(&found) {
                let KnownCoordinate { variable: other, file: other_file, .. } = known;
                let problem = format!(
                    "{other}, from {other_file} on, and {name}, from {file} on, differ in their coordinate {coordinate}"
                );
                return Err(SourceError::file_set(file, problem));
            }
            self.schema.add_coordinate(&coordinate, known.found.coordinate.clone(), query)?;
        }
        self.schema.add_variable(name, variable, attributes);
        let array = NetCdfArray {
            source: source.clone(),
            variable: name.into(),
            array,
            warnings: joined.warnings,
        };
        self.variables.insert(name.into(), array);
        Ok(())
    }

    fn decode_labels(&mut self, query: &CatalogQuery) -> Result<()> {
        for (dim, KnownCoordinate { found, file, .. }) in &self.coordinates {
            if found.coordinate.dims == [dim.as_str()] {
                let labels = labels::decode(&found.coordinate, found.all_values(), file, query)?;
                self.schema.dataset.labels.extend(labels.map(|labels| (dim.clone(), labels)));
            }
        }
        Ok(())
    }
}

fn check_has_no_extra_bytes(file: &NetCdfFile) -> Result<()> {
    let Some(bytes) = file.extra_bytes else { return Ok(()) };
    let problem = format!(
        "it has {bytes} bytes past the records that its header counts, as a file that was never \
         closed has"
    );
    Err(SourceError::ExtraBytes { file: file.address.clone(), problem }.into())
}

const NOT_NUMBERS: &str = "it does not hold numbers";

/// Why a request for all variables does not mean `name`, which lies in these `holders`
/// among all `files`.
fn unsuitable(name: &str, holders: &[&NetCdfFile], files: &[NetCdfFile]) -> Option<String> {
    let mut found = holders.iter().map(|&file| (file, &file.variables[name]));
    if found.clone().all(|(_, found)| matches!(found, Err(Unreadable::NotNumbers))) {
        return Some(NOT_NUMBERS.into());
    }
    let is_timeless = found.all(|(file, found)| {
        found
            .as_ref()
            .is_ok_and(|variable| Part { file, variable, skipped: 0 }.date_axes().is_empty())
    });
    if is_timeless {
        return None;
    }
    let other = files.iter().find(|file| file.coordinates.contains_key(name))?;
    Some(format!("it is a coordinate in {}, whose time steps would be missing", other.address))
}

/// The refusal of `name`, if it has dates and one of the `files` has it only below its root group.
/// A file of a period that the `holders` have may use the name for something else (journal 773).
fn lost_in_group(name: &str, holders: &[&NetCdfFile], files: &[NetCdfFile]) -> Option<Error> {
    let (file, variable) = (holders[0], holders[0].variables[name].as_ref().ok()?);
    Part { file, variable, skipped: 0 }.date_axes().first()?;
    let own = (name.to_owned(), variable.dims.len());
    let has_it_below = |other: &&NetCdfFile| {
        let has_its_period = |holder: &&NetCdfFile| {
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
fn periods(file: &NetCdfFile) -> impl Iterator<Item = RangeInclusive<i128>> {
    file.coordinates.keys().filter_map(|name| {
        let (_, times) = file.dates_along(name)?;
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
impl Catalog for NetCdfCatalog {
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
        SourceArray::NetCdf(Box::new(self.variables[name].clone()))
    }

    fn storage_hash(&self, name: &str) -> u128 {
        xxh3_128(self.variables[name].storage().to_string().as_bytes())
    }
}
