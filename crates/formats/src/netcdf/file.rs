//! All that planning needs of one file: its variables, and the values of its coordinates.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_grid::{Dtype, Encoding, Labels, Times, index::product};
use gridshift_storage::{Error as StorageError, Location, ObjectReader, Version, with_retries};
use netcdf_reader::{NcType, NcVariable};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128;
use zarrs::array::{ArrayBytes, data_type};

use super::{
    attributes, blocks,
    header::{self, Contents, element_type},
};
use crate::{
    Attributes, CatalogQuery, Coordinate, CoordinateValues, Error, Result, SourceError,
    cf::{
        decode::{self, DECODING_ATTRIBUTES},
        labels,
    },
    references::{self, StoredArray},
};

/// A coordinate is read whole, so a larger one is not read.
const MAX_COORDINATE_ELEMENTS: u64 = 1 << 27;

/// The root group of one version of one file. What cannot be read has the reason in its place.
pub(super) struct NetCdfFile {
    pub key: String,
    pub address: Location,
    pub version: Version,
    pub attributes: Attributes,
    pub variables: BTreeMap<String, Result<FileVariable, Unreadable>>,
    pub coordinates: BTreeMap<String, Result<Arc<FileCoordinate>, String>>,
}

/// Why a data variable cannot be read.
pub(super) enum Unreadable {
    /// The variable does not hold numbers, so a request for all variables does not mean it.
    NotNumbers,
    Unsupported(String),
}

/// A data variable in one file.
pub(super) struct FileVariable {
    pub dims: Vec<String>,
    pub stored: StoredArray,
    pub encoding: Encoding,
    pub attributes: Attributes,
}

/// A coordinate with all its values.
#[derive(Clone)]
pub(super) struct FileCoordinate {
    pub coordinate: Coordinate,
    pub values: Values,
    /// The coordinate's dates, if its units are those of dates, or why they cannot be decoded.
    pub dates: Option<Result<Times, String>>,
    /// A hash of the coordinate's dimensions, its values and the attributes that decode them.
    pub digest: u128,
}

/// The values of a coordinate, in C order.
#[derive(Clone, PartialEq, Serialize)]
pub(super) enum Values {
    /// Numbers, in native byte order.
    Numbers(Dtype, Vec<u8>),
    Strings(Vec<String>),
}

/// Keeps one copy of a coordinate that many files have, such as a large curvilinear grid.
#[derive(Default)]
pub(super) struct CoordinatePool(Mutex<BTreeMap<(String, u128), Arc<FileCoordinate>>>);

impl NetCdfFile {
    /// Reads the file `key`, and starts again if it changes meanwhile.
    pub async fn read(objects: &ObjectReader, key: &str, pool: &CoordinatePool) -> Result<Self> {
        with_retries(|| Self::read_once(objects, key, pool)).await
    }

    async fn read_once(objects: &ObjectReader, key: &str, pool: &CoordinatePool) -> Result<Self> {
        let (version, header) = blocks::parse(objects, key, header::parse).await?;
        let mut file = Self {
            key: key.into(),
            address: objects.address(key),
            version,
            attributes: attributes::to_json(&header.attributes),
            variables: BTreeMap::new(),
            coordinates: BTreeMap::new(),
        };
        let mut all: Vec<_> = header
            .variables
            .iter()
            .map(|(variable, _)| attributes::to_json(&variable.attributes))
            .collect();
        let referenced: BTreeSet<String> = all
            .iter()
            .chain([&file.attributes])
            .flat_map(decode::coordinate_names)
            .map(String::from)
            .collect();
        inherit_date_units(&header, &mut all);
        for ((variable, contents), attributes) in header.variables.into_iter().zip(all) {
            let name = variable.name.clone();
            let is_text_of_dimension = variable.dtype == NcType::Char
                && variable.ndim() == 2
                && variable.dimensions[0].name == name;
            if referenced.contains(&name)
                || variable.is_coordinate_variable()
                || is_text_of_dimension
            {
                let coordinate =
                    file.read_coordinate(objects, &variable, contents, attributes).await?;
                let pooled = coordinate.map(|coordinate| {
                    let mut known = pool.0.lock();
                    Arc::clone(
                        known
                            .entry((name.clone(), coordinate.digest))
                            .or_insert_with(|| coordinate.into()),
                    )
                });
                file.coordinates.insert(name, pooled);
            } else {
                file.variables.insert(name, FileVariable::new(&variable, contents, attributes));
            }
        }
        if objects.version(key).await? != version {
            return Err(StorageError::Changing(file.address).into());
        }
        Ok(file)
    }

    async fn read_coordinate(
        &self,
        objects: &ObjectReader,
        variable: &NcVariable,
        contents: Result<Contents, String>,
        attributes: Attributes,
    ) -> Result<Result<FileCoordinate, String>> {
        let (mut dims, mut shape) = (dims_of(variable), variable.shape());
        let (count, dtype) =
            (product(shape.iter().copied()), element_type(variable).unwrap_or(Dtype::U8));
        let mut values = match contents {
            _ if count > MAX_COORDINATE_ELEMENTS => {
                return Ok(Err("it is too large for a coordinate".into()));
            }
            Ok(Contents::Stored(stored)) => Values::Numbers(
                dtype,
                references::read_whole(objects, &self.key, &variable.name, &stored).await?,
            ),
            Ok(Contents::Inline(bytes)) => Values::Numbers(dtype, bytes),
            Ok(Contents::Strings(strings)) => Values::Strings(strings),
            Err(problem) => return Ok(Err(problem)),
        };
        if let (NcType::Char, Values::Numbers(_, bytes)) = (&variable.dtype, &values) {
            // The last dimension of an array of characters runs along each string.
            let (_, width) = (dims.pop(), shape.pop().unwrap_or(1).max(1));
            let text = |bytes| String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned();
            values = Values::Strings(bytes.chunks(width as usize).map(text).collect());
        }
        Ok(FileCoordinate::new(dims, shape, values, attributes, &self.address))
    }

    /// The error of a request that needs the array `name`, which has this `problem` here.
    pub fn unsupported(&self, name: &str, problem: &str) -> Error {
        SourceError::unsupported(self.address.clone(), format!("as to {name}, {problem}"))
    }

    /// A hash of all that a plan for `variable`, which is one of this file's, takes from the file.
    pub fn digest(&self, variable: &FileVariable) -> u128 {
        let FileVariable { dims, stored, encoding, attributes } = variable;
        let coordinates: Vec<_> = self
            .coordinates
            .iter()
            .map(|(name, found)| (name, found.as_ref().ok().map(|found| found.digest)))
            .collect();
        hash(&(dims, stored, encoding, decoding(attributes), coordinates))
    }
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

fn has_date_units(attributes: &Attributes) -> bool {
    attributes.get("units").and_then(Value::as_str).is_some_and(|units| units.contains(" since "))
}

fn dims_of(variable: &NcVariable) -> Vec<String> {
    variable.dimensions.iter().map(|dim| dim.name.clone()).collect()
}

/// The attributes that say what stored numbers stand for, as text.
pub(super) fn decoding(attributes: &Attributes) -> String {
    json!(DECODING_ATTRIBUTES.map(|key| attributes.get(key))).to_string()
}

fn hash(value: &impl Serialize) -> u128 {
    xxh3_128(&postcard::to_stdvec(value).expect("it is plain data"))
}

impl FileVariable {
    fn new(
        variable: &NcVariable,
        contents: Result<Contents, String>,
        mut attributes: Attributes,
    ) -> Result<Self, Unreadable> {
        if variable.dtype == NcType::Char || element_type(variable).is_none() {
            return Err(Unreadable::NotNumbers);
        }
        let Contents::Stored(stored) = contents.map_err(Unreadable::Unsupported)? else {
            return Err(Unreadable::Unsupported("it has HDF5's compact layout".into()));
        };
        let encoding = attributes::encoding(variable, stored.dtype, stored.fill, &mut attributes);
        let encoding = encoding.map_err(Unreadable::Unsupported)?;
        Ok(Self { dims: dims_of(variable), stored, encoding, attributes })
    }
}

impl FileCoordinate {
    pub fn new(
        dims: Vec<String>,
        shape: Vec<u64>,
        values: Values,
        mut attributes: Attributes,
        address: &Location,
    ) -> Result<Self, String> {
        let (count, encoding) = match &values {
            Values::Numbers(dtype, bytes) => {
                let encoding =
                    decode::encoding(*dtype, Encoding::plain(*dtype).fill, false, &mut attributes)?;
                (bytes.len() / dtype.bytes(), Some(encoding))
            }
            Values::Strings(strings) => {
                attributes.retain(|key, _| key != "_FillValue" && key != "_Encoding");
                (strings.len(), None)
            }
        };
        if count as u64 != product(shape.iter().copied()) {
            return Err("its values do not match its dimensions".into());
        }
        let digest = hash(&(&dims, &shape, &values, decoding(&attributes)));
        let mut new = Self {
            coordinate: Coordinate { dims, shape, attributes, encoding },
            values,
            dates: None,
            digest,
        };
        if has_date_units(&new.coordinate.attributes) && !new.coordinate.dims.is_empty() {
            let query = CatalogQuery { needs_all_dates: true, ..CatalogQuery::default() };
            new.dates = match labels::decode(&new.coordinate, new.all_values(), address, &query) {
                Ok(Some(Labels::Times(times))) => Some(Ok(times)),
                Ok(_) => None,
                Err(error) => Some(Err(error.to_string())),
            };
        }
        Ok(new)
    }

    pub fn all_values(&self) -> CoordinateValues {
        match &self.values {
            Values::Numbers(dtype, bytes) => CoordinateValues::numbers(*dtype, bytes.clone()),
            Values::Strings(strings) => {
                let data_type = data_type::string();
                let bytes = zarrs::array::Element::into_array_bytes(&data_type, strings.clone());
                let bytes: ArrayBytes = bytes.expect("strings are of the type `string`");
                CoordinateValues { data_type, fill_value: "".into(), bytes }
            }
        }
    }

    /// Whether both have the same labels, however those are stored or their units are spelled.
    pub fn has_labels_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.coordinate, &other.coordinate);
        let packing = |coordinate: &Coordinate| {
            coordinate.encoding.as_ref().map(|encoding| (encoding.scale, encoding.offset))
        };
        let are_alike = || match (&self.dates, &other.dates) {
            (Some(Ok(ours)), Some(Ok(theirs))) => {
                ours.are_same(&(0..ours.count()), theirs, &(0..theirs.count()))
            }
            _ if has_date_units(&ours.attributes) || has_date_units(&theirs.attributes) => false,
            _ => self.values == other.values && packing(ours) == packing(theirs),
        };
        self.digest == other.digest
            || (&ours.dims, &ours.shape) == (&theirs.dims, &theirs.shape) && are_alike()
    }
}
