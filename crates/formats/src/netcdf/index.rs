//! Reading the index of one NetCDF file, and making a [`NetCdfFile`] of it.
//!
//! Attributes and coordinates are parts of their own. So what many files have in common, such as a
//! large curvilinear grid, is cached once and decoded once.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use gridshift_grid::{Dtype, Encoding, Region, index::product};
use gridshift_storage::{Error as StorageError, ObjectReader, with_retries};
use netcdf_reader::{NcType, NcVariable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    attributes,
    header::{self, Contents, Header, Notes, element_type},
};
use crate::{
    Attributes, Result,
    cf::{
        decode, labels,
        time_axis::{self, has_absolute_units, has_date_units},
    },
    files::{FileBlocks, FileFormat, FileIndex, Indexer, Part, zip},
    join::{DataFile, FileCoordinate, FileVariable, Unreadable, Values},
    references::{self, ChunkIndex, RegionValues, StoredArray},
};

/// A coordinate is read whole, so a larger one is not read.
const MAX_COORDINATE_ELEMENTS: u64 = 1 << 27;
/// The lengths of dates as text: from WRF's `Times` to the `xtime` of MPAS, which ends in blanks.
const DATE_TEXT_BYTES: RangeInclusive<u64> = "2020-01-31_12:00:00".len() as u64..=64;

/// One group of a NetCDF file.
pub(super) struct NetCdfFile {
    pub contents: DataFile,
    pub notes: Notes,
}

/// The [`Indexer`] of NetCDF files. For the file, or for each member of a zip file, an index has its
/// [`Heading`], the group's attributes, and then two parts for each array: its name with its
/// [`Member`], and its attributes.
#[derive(Clone, Default)]
pub(super) struct NetCdfIndexer {
    /// The path of the group that is read.
    group: Arc<str>,
    /// As in xarray, the dataset has the attributes of its first file.
    first_key: Arc<str>,
    /// What has been decoded, by the hashes of its parts.
    attributes: Arc<Pool<1, Attributes>>,
    coordinates: Arc<Pool<2, FileCoordinate>>,
}

/// A file's folder, its key, and the blocks of it that have been read.
type OpenFile<'a> = (&'a ObjectReader, &'a str, &'a FileBlocks);

/// Shared values by the hashes of their `N` parts. Many threads load files at once, so it has many locks (lock
/// striping, journal 2022).
struct Pool<const N: usize, T>([Mutex<BTreeMap<[u128; N], Arc<T>>>; 256]);

impl<const N: usize, T> Default for Pool<N, T> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl<const N: usize, T> Pool<N, T> {
    fn get(&self, hashes: [u128; N]) -> Option<Arc<T>> {
        self.0[usize::from(hashes[0] as u8)].lock().get(&hashes).cloned()
    }

    /// The value that has these `hashes`: `new`, unless another thread was first.
    fn share(&self, hashes: [u128; N], new: Arc<T>) -> Arc<T> {
        Arc::clone(self.0[usize::from(hashes[0] as u8)].lock().entry(hashes).or_insert(new))
    }
}

/// A file's name in its zip file, its number of arrays, its notes, and the variables in other groups.
type Heading<'a> = (&'a str, usize, Notes, BTreeSet<(String, usize)>);

/// An array of a file, without its attributes.
#[derive(Serialize, Deserialize)]
enum Member {
    Variable(Result<Box<StoredVariable>, Unreadable>),
    Coordinate(Result<StoredCoordinate, String>),
    /// See [`DataFile::unlisted_dates`].
    UnlistedDates(StoredCoordinate),
}

/// The dimensions, layout and encoding of a data variable.
type StoredVariable = (Vec<String>, StoredArray, Encoding);
/// The dimensions, shape and values of a coordinate.
type StoredCoordinate = (Vec<String>, Vec<u64>, Values);

impl Indexer for NetCdfIndexer {
    type File = Vec<NetCdfFile>;

    fn format(&self) -> String {
        format!("NetCDF 13 {:?}", self.group)
    }

    /// Starts again if the file changes meanwhile.
    async fn index(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        with_retries(|| read_index(objects, key, &self.group)).await
    }

    fn load(&self, objects: &ObjectReader, key: &str, index: &FileIndex) -> Option<Self::File> {
        let (mut files, mut parts) = (Vec::with_capacity(1), &index.parts[..]);
        while let Some(([heading, attributes], rest)) = parts.split_first_chunk() {
            let (name, count, notes, in_groups): Heading = heading.decode()?;
            let mut contents = DataFile::new(key, objects.address(key).join(name), index.version);
            if *self.first_key == *key {
                contents.attributes = decode_attributes(attributes)?;
            }
            let members;
            (members, parts) = rest.split_at_checked(count.checked_mul(2)?)?;
            for member in members.as_chunks().0 {
                self.load_member(member, &mut contents)?;
            }
            // Files are loaded on many threads, and joined on one.
            contents.keep_digests();
            files.push(NetCdfFile { contents: DataFile { in_groups, ..contents }, notes });
        }
        (!files.is_empty()).then_some(files)
    }
}

impl NetCdfIndexer {
    pub fn new(first_key: &str, group: &str) -> Self {
        Self { first_key: first_key.into(), group: group.into(), ..Self::default() }
    }

    fn load_member(&self, [member, attributes]: &[Part; 2], file: &mut DataFile) -> Option<()> {
        let hashes = [member.hash, attributes.hash];
        if let Some(known) = self.coordinates.get(hashes) {
            file.coordinates.insert(member.decode()?, Ok(known));
            return Some(());
        }
        let attributes = self.attributes_in(attributes)?;
        let coordinate = |(dims, shape, values): StoredCoordinate| {
            FileCoordinate::new(dims, shape, values, Attributes::clone(&attributes)).map(Arc::new)
        };
        match member.decode()? {
            (name, Member::Variable(stored)) => {
                let variable = stored.map(|stored| {
                    let (dims, stored, encoding) = *stored;
                    let (shape, chunk_shape) = (stored.shape.clone(), stored.chunk_shape.clone());
                    let (stored, digest) = (Some(stored), OnceLock::new());
                    FileVariable { dims, shape, chunk_shape, stored, encoding, attributes, digest }
                });
                file.variable_order.push(String::clone(&name));
                file.variables.insert(name, variable.map(Box::new));
            }
            (name, Member::Coordinate(stored)) => {
                let pooled = |new| self.coordinates.share(hashes, new);
                file.coordinates.insert(name, stored.and_then(coordinate).map(pooled));
            }
            (name, Member::UnlistedDates(stored)) => {
                file.unlisted_dates = Some(name).zip(coordinate(stored).ok());
            }
        }
        Some(())
    }

    fn attributes_in(&self, part: &Part) -> Option<Arc<Attributes>> {
        let known = self.attributes.get([part.hash]);
        known.or_else(|| Some(self.attributes.share([part.hash], decode_attributes(part)?.into())))
    }
}

fn encode_attributes(attributes: &Attributes) -> Part {
    Part::of(&serde_json::to_string(attributes).expect("attributes are JSON"))
}

fn decode_attributes(part: &Part) -> Option<Attributes> {
    serde_json::from_str(part.decode()?).ok()
}

async fn read_index(objects: &ObjectReader, key: &str, group: &str) -> Result<FileIndex> {
    let (file, mut parts) = (FileBlocks::open(objects, key).await?, Vec::new());
    for piece in &zip::pieces(&file, FileFormat::NetCdf).await? {
        let mut header = file.parse(piece, |file| header::parse(&file, group)).await?;
        for (_, contents) in &mut header.variables {
            if let Ok(Contents::Stored(stored)) = contents {
                stored.base = piece.1.start;
            }
        }
        parts.extend(parts_of((objects, key, &file), &piece.0, header).await?);
    }
    if objects.version(key).await? != file.version() {
        return Err(StorageError::Changing(objects.address(key)).into());
    }
    Ok(FileIndex { version: file.version(), parts })
}

/// The index of the file with this `header`, which has this `name` if `key` is a zip file.
async fn parts_of(file: OpenFile<'_>, name: &str, header: Header) -> Result<Vec<Part>> {
    let global = attributes::to_json(&header.attributes);
    let own = |(variable, _): &(NcVariable, _)| attributes::to_json(&variable.attributes);
    let mut all: Vec<_> = header.variables.iter().map(own).collect();
    let referenced: BTreeSet<String> =
        all.iter().chain([&global]).flat_map(decode::coordinate_names).map(String::from).collect();
    let names: Vec<_> = header.variables.iter().map(|(variable, _)| &*variable.name).collect();
    time_axis::inherit_date_units(&names, &mut all);
    let (mut parts, mut unlisted, mut has_dates) = (Vec::new(), Vec::new(), false);
    for ((variable, contents), mut attributes) in header.variables.into_iter().zip(all) {
        let name = &variable.name;
        let is_text_of_dimension = variable.dtype == NcType::Char
            && variable.ndim() == 2
            && variable.dimensions[0].name == *name;
        let is_dated = has_date_units(&attributes) || has_absolute_units(&attributes);
        let member = if referenced.contains(name)
            || variable.is_coordinate_variable()
            || is_text_of_dimension
        {
            has_dates |= is_dated && !is_relative_to_start(&attributes);
            let read = read_coordinate(file, &variable, contents, &mut attributes);
            Member::Coordinate(read.await?)
        } else {
            let may_be_dates = variable.dtype == NcType::Char
                && matches!(variable.shape()[..], [_, len] if DATE_TEXT_BYTES.contains(&len));
            if is_dated && !is_relative_to_start(&attributes) && variable.ndim() <= 1
                || may_be_dates
            {
                unlisted.push((variable.clone(), contents.clone(), attributes.clone()));
            }
            Member::Variable(describe_variable(&variable, contents, &mut attributes))
        };
        parts.extend([Part::of(&(name, member)), encode_attributes(&attributes)]);
    }
    // Numbers come before text, which says nothing of its calendar.
    let is_text = |variable: &NcVariable| variable.dtype == NcType::Char;
    let has_numbers = unlisted.iter().any(|(variable, ..)| !is_text(variable));
    unlisted.retain(|(variable, ..)| !has_dates && is_text(variable) != has_numbers);
    // Whether text holds dates shows only once it is read.
    if has_numbers && unlisted.len() > 1 {
        unlisted.clear();
    }
    let mut dated = Vec::new();
    for (variable, contents, mut attributes) in unlisted {
        if let Ok(stored) = read_coordinate(file, &variable, contents, &mut attributes).await?
            && let Some(dates) = as_numbers(stored, &mut attributes)
        {
            let member = (&variable.name, Member::UnlistedDates(dates));
            dated.push([Part::of(&member), encode_attributes(&attributes)]);
        }
    }
    if let [only] = &dated[..] {
        parts.extend(only.clone());
    }
    let heading: Heading = (name, parts.len() / 2, header.notes, header.in_groups);
    Ok([Part::of(&heading), encode_attributes(&global)].into_iter().chain(parts).collect())
}

/// Whether the units name no date, as WRF's `minutes since simulation start` do.
fn is_relative_to_start(attributes: &Attributes) -> bool {
    let units = attributes.get("units").and_then(|units| units.as_str()?.split_once(" since "));
    units.is_some_and(|(_, date)| !date.contains(|letter: char| letter.is_ascii_digit()))
}

/// Dates as numbers, if they are numbers or are spelled as WRF's `Times`.
fn as_numbers(
    (dims, shape, values): StoredCoordinate,
    attributes: &mut Attributes,
) -> Option<StoredCoordinate> {
    let Values::Strings(texts) = &values else { return Some((dims, shape, values)) };
    let seconds: Option<Vec<_>> = texts.iter().map(|text| time_axis::of_text(text)).collect();
    *attributes = Attributes::from_iter([("units".into(), time_axis::RESTATED_UNITS.into())]);
    Some((dims, shape, Values::of_integers(&seconds?)))
}

/// Rewrites the variable's `attributes` for Zarr.
fn describe_variable(
    variable: &NcVariable,
    contents: Result<Contents, String>,
    attributes: &mut Attributes,
) -> Result<Box<StoredVariable>, Unreadable> {
    if matches!(variable.dtype, NcType::Char | NcType::String) {
        let mut dims = dims_of(variable);
        // The last dimension of characters is the length of the text.
        dims.truncate(dims.len().saturating_sub((variable.dtype == NcType::Char).into()));
        return Err(Unreadable::Text(dims));
    }
    if element_type(variable).is_none() {
        return Err(Unreadable::Unsupported("it does not hold numbers".into()));
    }
    let Contents::Stored(stored) = contents.map_err(Unreadable::Unsupported)? else {
        return Err(Unreadable::Unsupported("it has HDF5's compact layout".into()));
    };
    let encoding = attributes::encoding(variable, stored.dtype, stored.fill, attributes);
    Ok(Box::new((dims_of(variable), stored, encoding.map_err(Unreadable::Unsupported)?)))
}

/// Rewrites the coordinate's `attributes` if its values are unpacked.
async fn read_coordinate(
    file: OpenFile<'_>,
    variable: &NcVariable,
    contents: Result<Contents, String>,
    attributes: &mut Attributes,
) -> Result<Result<StoredCoordinate, String>> {
    let (mut dims, mut shape) = (dims_of(variable), variable.shape());
    let (count, dtype) =
        (product(shape.iter().copied()), element_type(variable).unwrap_or(Dtype::U8));
    let bytes = match contents {
        _ if count > MAX_COORDINATE_ELEMENTS => {
            return Ok(Err("it is too large for a coordinate".into()));
        }
        Ok(Contents::Stored(stored)) => {
            let read = read_whole(file, &variable.name, &stored).await?;
            // Writers often declare a grid mapping, or the two sides of bounds, and write no value.
            let needs_values = stored.index != ChunkIndex::Empty || has_date_units(attributes);
            // In an auxiliary coordinate with a fill value, such as an altitude, they are missing values.
            let is_masked = attributes.contains_key("_FillValue")
                && !dims.contains(&variable.name)
                && !has_date_units(attributes);
            let is_unwritten = read.has_absent_chunks && needs_values && !is_masked
                || has_unwritten_date(dtype, &read.values, attributes);
            if is_unwritten && !dims.is_empty() {
                return Ok(Err("some of its labels were never written".into()));
            }
            read.values
        }
        Ok(Contents::Inline(bytes)) => bytes,
        Ok(Contents::Strings(strings)) => return Ok(Ok((dims, shape, Values::Strings(strings)))),
        Err(problem) => return Ok(Err(problem)),
    };
    if variable.dtype == NcType::Char {
        // The last dimension of an array of characters runs along each string.
        let (_, width) = (dims.pop(), shape.pop().unwrap_or(1).max(1));
        let strings = bytes.chunks(width as usize).map(labels::byte_string).collect();
        return Ok(Ok((dims, shape, Values::Strings(strings))));
    }
    let values = attributes::coordinate_values(variable, dtype, bytes, attributes);
    Ok(values.map(|values| (dims, shape, values)))
}

/// All values of the array `name`. Small coordinates mostly lie in the blocks of the header, and then
/// cost no request (journal 1762).
async fn read_whole(
    (objects, key, blocks): OpenFile<'_>,
    name: &str,
    stored: &StoredArray,
) -> Result<RegionValues> {
    let Some(mut values) = stored.whole_range().and_then(|bytes| blocks.held(bytes)) else {
        let all = Region(stored.shape.iter().map(|&len| 0..len).collect());
        return references::read_region(objects, key, name, stored, &all).await;
    };
    if stored.is_big_endian != cfg!(target_endian = "big") {
        values.chunks_exact_mut(stored.dtype.bytes()).for_each(<[u8]>::reverse);
    }
    Ok(RegionValues { values, has_absent_chunks: false })
}

/// Whether dates in signed integers hold NetCDF's default fill value, which would pass for a date
/// before their epoch (journal 807).
fn has_unwritten_date(dtype: Dtype, values: &[u8], attributes: &Attributes) -> bool {
    let is_default = |element| decode::bits_of(element) == header::default_fill(dtype);
    matches!(dtype, Dtype::I16 | Dtype::I32)
        && has_date_units(attributes)
        && !attributes.contains_key("_FillValue")
        && values.chunks_exact(dtype.bytes()).any(is_default)
}

fn dims_of(variable: &NcVariable) -> Vec<String> {
    variable.dimensions.iter().map(|dim| dim.name.clone()).collect()
}
