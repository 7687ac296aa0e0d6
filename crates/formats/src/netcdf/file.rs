//! All that planning needs of one file: its variables, and the values of its coordinates.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use gridshift_grid::{Dtype, Encoding, Labels, Region, Times, index::product};
use gridshift_storage::{Location, Version};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use zarrs::array::{ArrayBytes, data_type};

use super::meaning;
use crate::{
    Attributes, CatalogQuery, Coordinate, CoordinateValues, Error, SourceError,
    cf::{
        decode::{self, DECODING_ATTRIBUTES},
        labels,
    },
    references::StoredArray,
};

/// The root group of one version of one file. What cannot be read has the reason in its place.
pub(super) struct NetCdfFile {
    pub key: String,
    pub address: Location,
    pub version: Version,
    /// The global attributes, if the dataset takes them from this file.
    pub attributes: Attributes,
    pub variables: BTreeMap<String, Result<Box<FileVariable>, Unreadable>>,
    /// The names of `variables`, in the order in which they were defined.
    pub variable_order: Vec<String>,
    pub coordinates: BTreeMap<String, Result<Arc<FileCoordinate>, String>>,
    /// The name and the number of dimensions of each variable in other groups, which are not read.
    pub in_groups: BTreeSet<(String, usize)>,
    /// How many bytes follow all that the header describes, if they could hold a record.
    pub extra_bytes: Option<u64>,
    /// Whether a release of Gridshift with known wrong answers wrote the file.
    pub is_old_result: bool,
}

/// Why a data variable cannot be read.
#[derive(Serialize, Deserialize)]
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
    pub attributes: Arc<Attributes>,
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
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Values {
    /// Numbers, in native byte order.
    Numbers(Dtype, Vec<u8>),
    Strings(Vec<String>),
}

impl FileVariable {
    /// The region that has these `steps` of `axis`, and all of the other axes.
    pub fn steps(&self, axis: usize, steps: Range<u64>) -> Region {
        let mut region = Region(self.stored.shape.iter().map(|&len| 0..len).collect());
        region.0[axis] = steps;
        region
    }

    /// The size of one step along `axis`. It is at least 1.
    pub fn step_bytes(&self, axis: usize) -> u64 {
        self.stored.bytes_of(self.steps(axis, 0..1).shape()).max(1)
    }
}

impl NetCdfFile {
    /// The coordinate of the dimension `dim` and its dates, if it has dates that can be decoded.
    pub fn dates_along(&self, dim: &str) -> Option<(&FileCoordinate, &Times)> {
        let found = self.coordinates.get(dim)?.as_deref().ok()?;
        let times = found.dates.as_ref()?.as_ref().ok()?;
        (found.coordinate.dims == [dim]).then_some((found, times))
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

pub(super) fn has_date_units(attributes: &Attributes) -> bool {
    attributes.get("units").and_then(Value::as_str).is_some_and(|units| units.contains(" since "))
}

/// The attributes that say what stored numbers stand for, as text.
pub(super) fn decoding(attributes: &Attributes) -> String {
    json!(DECODING_ATTRIBUTES.map(|key| attributes.get(key))).to_string()
}

fn hash(value: &impl Serialize) -> u128 {
    gridshift_storage::Sha256::of(&postcard::to_stdvec(value).expect("it is plain data"))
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

    /// Whether both have the same labels, in the same units and projection, however those are
    /// stored or spelled.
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
            _ => {
                self.values == other.values
                    && packing(ours) == packing(theirs)
                    && !meaning::units_differ(&ours.attributes, &theirs.attributes)
            }
        };
        let has_same_numbers = self.digest == other.digest
            || (&ours.dims, &ours.shape) == (&theirs.dims, &theirs.shape) && are_alike();
        has_same_numbers && !meaning::projections_differ(&ours.attributes, &theirs.attributes)
    }
}
