//! All that planning needs of one file: its variables, and the values of its coordinates.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, OnceLock},
};

use gridshift_grid::{Dtype, Encoding, Labels, Region, Times, index::product};
use gridshift_storage::{Location, Version};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Attributes, Coordinate, CoordinateValues, Error, SourceError,
    cf::{
        attributes,
        decode::{self, DECODING_ATTRIBUTES},
        labels::{self, Undecodable},
        time_axis::{self, TimeAxis, has_absolute_units, has_date_units},
    },
    references::StoredArray,
};

/// One group of one version of a NetCDF file or a Zarr store. What cannot be read has the reason in its
/// place.
pub(crate) struct DataFile {
    /// The file's place in its set.
    pub number: usize,
    /// The key of the file, or of the zip file that holds it.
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
    /// The only dates of a file that has none among its coordinates, and their variable's name.
    pub unlisted_dates: Option<(String, Arc<FileCoordinate>)>,
}

/// One file of a variable.
#[derive(Clone, Copy)]
pub(crate) struct Part<'a> {
    pub file: &'a DataFile,
    pub variable: &'a FileVariable,
}

/// Why a data variable cannot be read.
#[derive(Serialize, Deserialize)]
pub(crate) enum Unreadable {
    /// The variable holds text along these dimensions.
    Text(Vec<String>),
    Unsupported(String),
}

/// A data variable in one file.
pub(crate) struct FileVariable {
    pub dims: Vec<String>,
    /// The length of each axis. A scalar has one axis.
    pub shape: Vec<u64>,
    /// The longest chunk on each axis.
    pub chunk_shape: Vec<u64>,
    /// Where the variable lies in a NetCDF file. A Zarr store has a catalog for that.
    pub stored: Option<StoredArray>,
    pub encoding: Encoding,
    pub attributes: Arc<Attributes>,
    /// See [`DataFile::digest`].
    pub digest: OnceLock<u128>,
}

/// A coordinate with all its values.
#[derive(Clone)]
pub(crate) struct FileCoordinate {
    pub coordinate: Coordinate,
    pub values: Values,
    /// The coordinate's dates, if its units are those of dates, or why they cannot be decoded.
    pub dates: Option<Result<Times, String>>,
    /// A hash of the coordinate's dimensions, its values and the attributes that decode them.
    pub digest: u128,
}

/// The values of a coordinate, in C order.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Values {
    /// Numbers, in native byte order.
    Numbers(Dtype, Vec<u8>),
    Strings(Vec<String>),
}

impl FileVariable {
    /// The region that has these `steps` of `axis`, and all of the other axes.
    pub fn steps(&self, axis: usize, steps: Range<u64>) -> Region {
        let mut region = Region(self.shape.iter().map(|&len| 0..len).collect());
        region.0[axis] = steps;
        region
    }

    /// The size of one step along `axis`. It is at least 1.
    pub fn step_bytes(&self, axis: usize) -> u64 {
        let elements = product(self.steps(axis, 0..1).shape());
        elements.saturating_mul(self.encoding.dtype.bytes() as u64).max(1)
    }

    pub fn axis_of(&self, dim: &str) -> Option<usize> {
        self.dims.iter().position(|own| own == dim)
    }
}

impl Part<'_> {
    /// The variable's length along `dim`, which is 1 if it lacks that.
    pub fn len_of(&self, dim: &str) -> u64 {
        self.variable.axis_of(dim).map_or(1, |axis| self.variable.shape[axis])
    }

    /// Whether the coordinate `name` is the variable's grid mapping.
    pub fn is_grid_mapping(&self, name: &str) -> bool {
        self.variable.attributes.get("grid_mapping").is_some_and(|own| own == name)
    }
}

/// The refusal to join `name` in two files, because of this `difference`.
pub(crate) fn conflict(name: &str, first: &DataFile, second: &DataFile, difference: &str) -> Error {
    let problem = format!(
        "{name} in {} cannot be joined with {name} in {}: {difference}",
        first.address, second.address
    );
    SourceError::file_set(&second.address, problem)
}

impl DataFile {
    /// A file that holds nothing yet.
    pub fn new(key: &str, address: Location, version: Version) -> Self {
        Self {
            number: 0,
            key: key.into(),
            address,
            version,
            attributes: Attributes::new(),
            variables: BTreeMap::new(),
            variable_order: Vec::new(),
            coordinates: BTreeMap::new(),
            in_groups: BTreeSet::new(),
            unlisted_dates: None,
        }
    }

    /// The data variables that can be read.
    pub fn readable(&self) -> impl Iterator<Item = (&str, &FileVariable)> {
        self.variables.iter().filter_map(|(name, found)| Some((&**name, found.as_deref().ok()?)))
    }

    /// The coordinate `name`, if it can be read.
    pub fn coordinate(&self, name: &str) -> Option<&Arc<FileCoordinate>> {
        self.coordinates.get(name)?.as_ref().ok()
    }

    /// The coordinate of the dimension `dim`, if it can be read.
    pub fn labels_of(&self, dim: &str) -> Option<&FileCoordinate> {
        self.coordinate(dim).map(|found| &**found).filter(|found| found.coordinate.dims == [dim])
    }

    /// The coordinates that have the units of dates.
    pub fn dated(&self) -> impl Iterator<Item = (&str, &FileCoordinate)> {
        let all = self.coordinates.iter();
        let readable = all.filter_map(|(name, found)| Some((&**name, found.as_deref().ok()?)));
        readable.filter(|(_, found)| found.dates.is_some())
    }

    /// The time axes of one of this file's variables, the likeliest first.
    ///
    /// A scalar is the time of the variables that name it, or of all if none does. Beside a variable
    /// with a dimension of time it is none: it is then the start of a forecast or the like.
    pub fn time_axes<'a>(&'a self, variable: &'a FileVariable) -> Vec<TimeAxis<'a>> {
        let find = |variable: &'a FileVariable| {
            let dated = self.dated().map(|(name, found)| (name, &found.coordinate));
            let labels_of = |dim: &str| Some(&self.labels_of(dim)?.coordinate);
            time_axis::find((&variable.dims, &variable.attributes), dated, labels_of)
        };
        let mut axes = find(variable);
        axes.retain(|axis| {
            let names_it = |variable: &FileVariable| {
                attributes::coordinates(&variable.attributes).any(|name| name == axis.coordinate)
            };
            let claims_it = |(_, other)| {
                names_it(other) && !names_it(variable)
                    || find(other).iter().any(|axis| axis.dim.is_some())
            };
            axis.dim.is_some() || !self.readable().any(claims_it)
        });
        axes
    }

    /// The error of a request that needs the array `name`, which has this `problem` here.
    pub fn unsupported(&self, name: &str, problem: &str) -> Error {
        SourceError::unsupported(self.address.clone(), format!("as to {name}, {problem}"))
    }

    /// A hash of all that a plan for `variable`, which is one of this file's, takes from the file.
    pub fn digest(&self, variable: &FileVariable) -> u128 {
        let FileVariable { dims, stored, encoding, attributes, digest, .. } = variable;
        *digest.get_or_init(|| {
            let coordinates: Vec<_> = (self.coordinates.iter())
                .map(|(name, found)| (name, found.as_ref().ok().map(|found| found.digest)))
                .collect();
            let Some(stored) = stored else { return 0 };
            hash(&(dims, stored.layout(), encoding, decoding(attributes), coordinates))
                ^ u128::from(stored.base)
        })
    }

    /// Fixes the [digests](Self::digest) as those of the file itself, before its names are changed.
    pub fn keep_digests(&self) {
        self.readable().for_each(|(_, variable)| _ = self.digest(variable));
    }
}

/// The attributes that say what stored numbers stand for, as text.
pub(super) fn decoding(attributes: &Attributes) -> String {
    json!(DECODING_ATTRIBUTES.map(|key| attributes.get(key))).to_string()
}

fn hash(value: &impl Serialize) -> u128 {
    gridshift_storage::Sha256::of(&postcard::to_stdvec(value).expect("it is plain data"))
}

impl Values {
    pub fn of_integers(values: &[i64]) -> Self {
        Self::Numbers(Dtype::I64, bytemuck::cast_slice(values).to_vec())
    }

    /// `values` in single or double precision.
    pub fn of_floats(dtype: Dtype, values: &[f64]) -> Self {
        let single = || values.iter().flat_map(|&value| (value as f32).to_ne_bytes()).collect();
        let bytes =
            if dtype == Dtype::F32 { single() } else { bytemuck::cast_slice(values).into() };
        Self::Numbers(dtype, bytes)
    }
}

impl FileCoordinate {
    pub fn new(
        dims: Vec<String>,
        shape: Vec<u64>,
        mut values: Values,
        mut attributes: Attributes,
    ) -> Result<Self, String> {
        // Single precision cannot hold the eight digits of a date.
        if let Values::Numbers(dtype @ (Dtype::F64 | Dtype::I32 | Dtype::I64), bytes) = &values
            && has_absolute_units(&attributes)
        {
            let (plain, elements) = (Encoding::plain(*dtype), bytes.chunks_exact(dtype.bytes()));
            let numbers = elements.map(|element| decode::masked_value(&plain, element));
            values = Values::of_integers(&time_axis::of_absolute(numbers, &attributes)?);
            restate(&mut attributes, Some(time_axis::RESTATED_UNITS));
        }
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
        let Coordinate { encoding, attributes, .. } = &new.coordinate;
        if has_date_units(attributes) {
            new.dates = match labels::of_values(new.all_values(), encoding.as_ref(), attributes) {
                Ok(Some(Labels::Times(times))) => Some(Ok(times)),
                Err(Undecodable::Dates(error)) => Some(Err(error.to_string())),
                _ => None,
            };
        }
        Ok(new)
    }

    /// The same coordinate with other `values`, which are neither masked nor packed.
    pub(super) fn with_values(&self, values: Values) -> Result<Self, String> {
        let Coordinate { dims, shape, mut attributes, .. } = self.coordinate.clone();
        restate(&mut attributes, None);
        Self::new(dims, shape, values, attributes)
    }

    pub fn all_values(&self) -> CoordinateValues {
        match &self.values {
            Values::Numbers(dtype, bytes) => CoordinateValues::numbers(*dtype, bytes.clone()),
            Values::Strings(strings) => CoordinateValues::text(strings),
        }
    }

    /// What the values stand for, if they can be decoded.
    pub(super) fn labels(&self) -> Option<Labels> {
        let Coordinate { encoding, attributes, .. } = &self.coordinate;
        match &self.dates {
            Some(dates) => dates.clone().ok().map(Labels::Times),
            None => labels::of_values(self.all_values(), encoding.as_ref(), attributes).ok()?,
        }
    }

    /// The coordinate's dates, if it has any that can be decoded.
    pub fn times(&self) -> Option<&Times> {
        self.dates.as_ref()?.as_ref().ok()
    }

    /// The [dates](Self::times) in nanoseconds since 1970.
    pub(super) fn instants(&self) -> Vec<i128> {
        let all = |times: &Times| (0..times.count()).map(|at| times.nanos_since_1970(at)).collect();
        self.times().map(all).unwrap_or_default()
    }

    /// The most by which storing them as floats may have moved the [instants](Self::instants).
    pub(super) fn most_rounding_nanos(&self) -> i128 {
        let is_single = matches!(self.values, Values::Numbers(Dtype::F32, _));
        self.times().map_or(0, |times| times.rounding_nanos(is_single))
    }

    /// The rounding by which the instants may differ from equal ones. It is far less than their shortest
    /// distance. A lone instant shows none, and gets at most a millisecond.
    pub(super) fn rounding_nanos(&self) -> i128 {
        let rounding = self.most_rounding_nanos();
        let instants = if rounding > 0 { self.instants() } else { Vec::new() };
        let distances = instants.windows(2).map(|pair| (pair[1] - pair[0]).abs());
        rounding.min(
            distances
                .filter(|distance| *distance > 0)
                .min()
                .map_or(1_000_000, |shortest| shortest / 8),
        )
    }

    /// The first of the [instants](Self::instants).
    pub(super) fn first_instant(&self) -> Option<i128> {
        self.times().filter(|times| times.count() > 0).map(|times| times.nanos_since_1970(0))
    }
}

/// The attributes in which a file may give the extent of its own labels.
pub(super) const RANGE_ATTRIBUTES: [&str; 4] =
    ["actual_range", "valid_range", "valid_min", "valid_max"];

/// Removes the `attributes` of stored numbers that have been decoded, and gives dates their new `units`.
pub(super) fn restate(attributes: &mut Attributes, units: Option<&str>) {
    let is_stale =
        |key: &str| DECODING_ATTRIBUTES.contains(&key) || RANGE_ATTRIBUTES.contains(&key);
    let is_kept =
        |key: &str| ["calendar", "units"].contains(&key) || key == "dtype" && units.is_none();
    attributes.retain(|key, _| is_kept(key) || !is_stale(key));
    attributes.extend(units.map(|units| ("units".into(), units.into())));
}
