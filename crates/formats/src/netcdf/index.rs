//! Reading the index of one NetCDF file, and making a [`NetCdfFile`] of it.
//!
//! Attributes and coordinates are parts of their own. So what many files have in common, such as a
//! large curvilinear grid, is cached once and decoded once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::{Dtype, Encoding, Region, index::product};
use gridshift_storage::{Error as StorageError, ObjectReader, with_retries};
use netcdf_reader::{NcType, NcVariable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    attributes, blocks,
    file::{FileCoordinate, FileVariable, NetCdfFile, Unreadable, Values, has_date_units},
    header::{self, Contents, element_type},
};
use crate::{
    Attributes, Result,
    cf::{decode, labels},
    files::{FileIndex, Indexer, Part},
    references::{self, ChunkIndex, StoredArray},
};

/// A coordinate is read whole, so a larger one is not read.
const MAX_COORDINATE_ELEMENTS: u64 = 1 << 27;

/// The [`Indexer`] of NetCDF files. An index has the global attributes, the names in other groups
/// with the number of extra bytes, and then two parts for each array: its name with its
/// [`Member`], and its attributes.
#[derive(Clone, Default)]
pub(super) struct NetCdfIndexer {
    /// As in xarray, the dataset has the attributes of its first file.
    first_key: Arc<str>,
    /// What has been decoded, by the hashes of its parts.
    attributes: Pool<u128, Attributes>,
    coordinates: Pool<(u128, u128), FileCoordinate>,
}

type Pool<K, T> = Arc<Mutex<BTreeMap<K, Arc<T>>>>;

/// An array of a file, without its attributes.
#[derive(Serialize, Deserialize)]
enum Member {
    Variable(Result<Box<StoredVariable>, Unreadable>),
    Coordinate(Result<StoredCoordinate, String>),
}

/// The dimensions, layout and encoding of a data variable.
type StoredVariable = (Vec<String>, StoredArray, Encoding);
/// The dimensions, shape and values of a coordinate.
type StoredCoordinate = (Vec<String>, Vec<u64>, Values);

impl Indexer for NetCdfIndexer {
    type File = NetCdfFile;

    fn format(&self) -> String {
        "NetCDF 9".into()
    }

    /// Starts again if the file changes meanwhile.
    async fn index(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        with_retries(|| read_index(objects, key)).await
    }

    fn load(&self, objects: &ObjectReader, key: &str, index: &FileIndex) -> Option<NetCdfFile> {
        let ([attributes, unread], members) = index.parts.split_first_chunk()?;
        let (in_groups, extra_bytes, is_old_result) = unread.decode()?;
        let mut file = NetCdfFile {
            key: key.into(),
            address: objects.address(key),
            version: index.version,
            attributes: if *self.first_key == *key {
                decode_attributes(attributes)?
            } else {
                Attributes::new()
            },
            variables: BTreeMap::new(),
            variable_order: Vec::new(),
            coordinates: BTreeMap::new(),
            in_groups,
            extra_bytes,
            is_old_result,
        };
        for [member, attributes] in members.as_chunks().0 {
            let hashes = (member.hash, attributes.hash);
            let known = self.coordinates.lock().get(&hashes).cloned();
            if let Some(known) = known {
                file.coordinates.insert(member.decode()?, Ok(known));
                continue;
            }
            let attributes = self.attributes_in(attributes)?;
            match member.decode()? {
                (name, Member::Variable(stored)) => {
                    let variable = stored.map(|stored| {
                        let (dims, stored, encoding) = *stored;
                        Box::new(FileVariable { dims, stored, encoding, attributes })
                    });
                    file.variable_order.push(String::clone(&name));
                    file.variables.insert(name, variable);
                }
                (name, Member::Coordinate(stored)) => {
                    let coordinate = stored.and_then(|(dims, shape, values)| {
                        let attributes = Attributes::clone(&attributes);
                        let new =
                            FileCoordinate::new(dims, shape, values, attributes, &file.address)?;
                        Ok(Arc::clone(self.coordinates.lock().entry(hashes).or_insert(new.into())))
                    });
                    file.coordinates.insert(name, coordinate);
                }
            }
        }
        Some(file)
    }
}

impl NetCdfIndexer {
    pub fn new(first_key: &str) -> Self {
        Self { first_key: first_key.into(), ..Self::default() }
    }

    fn attributes_in(&self, part: &Part) -> Option<Arc<Attributes>> {
        let known = self.attributes.lock().get(&part.hash).cloned();
        known.or_else(|| {
            let new = decode_attributes(part)?.into();
            Some(Arc::clone(self.attributes.lock().entry(part.hash).or_insert(new)))
        })
    }
}

fn encode_attributes(attributes: &Attributes) -> Part {
    Part::of(&serde_json::to_string(attributes).expect("attributes are JSON"))
}

fn decode_attributes(part: &Part) -> Option<Attributes> {
    serde_json::from_str(part.decode()?).ok()
}

async fn read_index(objects: &ObjectReader, key: &str) -> Result<FileIndex> {
    let (version, header) = blocks::parse(objects, key, header::parse).await?;
    let global = attributes::to_json(&header.attributes);
    let own = |(variable, _): &(NcVariable, _)| attributes::to_json(&variable.attributes);
    let mut all: Vec<_> = header.variables.iter().map(own).collect();
    let referenced: BTreeSet<String> =
        all.iter().chain([&global]).flat_map(decode::coordinate_names).map(String::from).collect();
    inherit_date_units(&header, &mut all);
    let mut parts = vec![
        encode_attributes(&global),
        Part::of(&(&header.in_groups, header.extra_bytes, header.is_old_result)),
    ];
    for ((variable, contents), mut attributes) in header.variables.into_iter().zip(all) {
        let name = &variable.name;
        let is_text_of_dimension = variable.dtype == NcType::Char
            && variable.ndim() == 2
            && variable.dimensions[0].name == *name;
        let member = if referenced.contains(name)
            || variable.is_coordinate_variable()
            || is_text_of_dimension
        {
            let read = read_coordinate(objects, key, &variable, contents, &mut attributes);
            Member::Coordinate(read.await?)
        } else {
            Member::Variable(describe_variable(&variable, contents, &mut attributes))
        };
        parts.extend([Part::of(&(name, member)), encode_attributes(&attributes)]);
    }
    if objects.version(key).await? != version {
        return Err(StorageError::Changing(objects.address(key)).into());
    }
    Ok(FileIndex { version, parts })
}

/// Rewrites the variable's `attributes` for Zarr.
fn describe_variable(
    variable: &NcVariable,
    contents: Result<Contents, String>,
    attributes: &mut Attributes,
) -> Result<Box<StoredVariable>, Unreadable> {
    if variable.dtype == NcType::Char || element_type(variable).is_none() {
        return Err(Unreadable::NotNumbers);
    }
    let Contents::Stored(stored) = contents.map_err(Unreadable::Unsupported)? else {
        return Err(Unreadable::Unsupported("it has HDF5's compact layout".into()));
    };
    let encoding = attributes::encoding(variable, stored.dtype, stored.fill, attributes);
    Ok(Box::new((dims_of(variable), stored, encoding.map_err(Unreadable::Unsupported)?)))
}

/// Rewrites the coordinate's `attributes` if its values are unpacked.
async fn read_coordinate(
    objects: &ObjectReader,
    key: &str,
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
            let all = Region(stored.shape.iter().map(|&len| 0..len).collect());
            let read = references::read_region(objects, key, &variable.name, &stored, &all).await?;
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

/// Whether dates in signed integers hold NetCDF's default fill value, which would pass for a date
/// before their epoch (journal 807).
fn has_unwritten_date(dtype: Dtype, values: &[u8], attributes: &Attributes) -> bool {
    let is_default = |element| decode::bits_of(element) == header::default_fill(dtype);
    matches!(dtype, Dtype::I16 | Dtype::I32)
        && has_date_units(attributes)
        && !attributes.contains_key("_FillValue")
        && values.chunks_exact(dtype.bytes()).any(is_default)
}

/// Gives bounds the units and the calendar of the dates that they bound (CF conventions, section 7.1).
fn inherit_date_units(header: &header::Header, all: &mut [Attributes]) {
    for parent in 0..all.len() {
        let name = all[parent].get("bounds").or(all[parent].get("climatology"));
        let bounds = header
            .variables
            .iter()
            .position(|(variable, _)| name.is_some_and(|name| *name == variable.name));
        let Some(bounds) = bounds.filter(|_| has_date_units(&all[parent])) else { continue };
        for key in ["units", "calendar"] {
            if let Some(value) = all[parent].get(key).cloned() {
                all[bounds].entry(key).or_insert(value);
            }
        }
    }
}

fn dims_of(variable: &NcVariable) -> Vec<String> {
    variable.dimensions.iter().map(|dim| dim.name.clone()).collect()
}
