//! Variables and their coordinates, in any storage format.

use std::{cmp::Ordering, collections::BTreeMap, ops::Range, sync::Arc};

use crate::{AxisChunks, Encoding, FileGap, IndexMap, Integers, Times, index::length};

/// The metadata of a source.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dataset {
    /// The data variables, by name.
    pub variables: BTreeMap<String, Variable>,
    /// The coordinates of each variable that has any.
    pub coordinates: BTreeMap<String, Vec<SourceCoordinate>>,
    /// The labels of each dimension that has a coordinate.
    pub labels: BTreeMap<String, Labels>,
    /// The units of each coordinate that holds durations. Its labels are the stored numbers.
    pub duration_units: BTreeMap<String, String>,
    /// The `units` attribute of each coordinate that has one.
    pub units: BTreeMap<String, String>,
    /// The variables that are joined from others. Only their dimensions and their shapes count.
    pub concatenations: BTreeMap<String, Concatenated>,
    /// The gaps in time between the files of each variable, unless the request allows those. The parts of a
    /// concatenated variable have all of its gaps.
    pub file_gaps: BTreeMap<String, Arc<[FileGap]>>,
    /// For each variable, a warning about each of its coordinates that cannot be read.
    pub lost_coordinates: BTreeMap<String, Vec<String>>,
    /// The groups and coordinates of the job's own source that belong to no variable, each with the reason.
    pub omitted: BTreeMap<String, &'static str>,
}

/// A variable whose elements are those of other variables, one after another.
#[derive(Clone, Debug, PartialEq)]
pub struct Concatenated {
    /// The dimension along which the parts lie. A part that lacks it is one element.
    pub dim: String,
    /// The names of the parts among the dataset's variables. There is at least one.
    pub parts: Vec<String>,
    /// If the parts interleave, the index among all their elements of each element of the variable.
    pub order: Option<IndexMap>,
}

impl Dataset {
    /// The dates along `dim`, if its labels are dates.
    pub fn times(&self, dim: &str) -> Option<&Times> {
        match self.labels.get(dim)? {
            Labels::Times(times) => Some(times),
            _ => None,
        }
    }
}

/// One array of a source.
#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The input chunks of each axis: the inner chunks, if the array is sharded.
    pub chunks: Vec<AxisChunks>,
    /// How the stored bits become values.
    pub encoding: Encoding,
    /// Set if a part of every input chunk can be read without the rest.
    pub parts: Option<ChunkParts>,
    /// If input chunks are stored together in shards, the longest shard along each axis.
    pub shard_shape: Option<Vec<u64>>,
}

/// A catalog's promise that the input chunks of a variable can be read in parts (journal 4100).
///
/// The planner may then clip the region of an [`Input`](crate::Input) to a box inside its chunk, along any
/// axes. The source returns exactly that box's elements in C order, under the version of the whole chunk,
/// and in memory that is proportional to the box. Except at a chunk's edge, the box's elements are stored
/// in runs of at least `part_bytes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkParts {
    /// The variable's axes in the order in which a chunk stores them, slowest first.
    pub axis_order: Vec<usize>,
    /// The decoded size of the smallest part, such as a Blosc block. If that is not known before a
    /// chunk is read, the largest that is usual.
    pub part_bytes: u64,
    /// The least decoded size that a stripe should have of each chunk, to be worth its requests.
    pub min_stripe_bytes: u64,
}

impl ChunkParts {
    /// Ranges of 224 KB were three to five times slower than whole chunks (journal 4100).
    const MIN_STRIPE_BYTES: u64 = 8 << 20;

    /// Parts of `part_bytes`, in chunks that store their axes in `axis_order`.
    pub fn new(axis_order: impl IntoIterator<Item = usize>, part_bytes: u64) -> Self {
        let axis_order = axis_order.into_iter().collect();
        Self { axis_order, part_bytes, min_stripe_bytes: Self::MIN_STRIPE_BYTES }
    }
}

/// One coordinate of a variable, without its values.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SourceCoordinate {
    /// The coordinate's name in its source.
    pub name: String,
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The arrays that the coordinate's attributes name.
    pub bounds: Vec<SourceCoordinate>,
    /// Whether xarray shows it among the variable's coordinates.
    pub is_attached: bool,
    /// Whether the variable's attributes name it otherwise, as they do a grid mapping.
    pub is_referenced: bool,
    /// The one label that the variable has in place of the dimension `name`, such as the level of a GRIB
    /// variable beside others with several levels. No array of the source holds it.
    pub own_label: Option<f64>,
}

/// The values of a dimension's coordinate.
#[derive(Clone, Debug, PartialEq)]
pub enum Labels {
    /// Integers of any width.
    Integers(Integers),
    /// Floats of any width, and integers that are packed or in part missing.
    Floats {
        /// The numbers.
        values: Vec<f64>,
        /// Whether the labels are stored as `float32`.
        single_precision: bool,
    },
    /// Strings.
    Text(Vec<String>),
    /// Dates of a CF calendar.
    Times(Times),
}

impl Labels {
    /// These numbers as labels.
    pub fn of_floats(values: &[f64]) -> Self {
        Self::Floats { values: values.to_vec(), single_precision: false }
    }

    /// Whether the labels are numbers, and the last is greater than the first.
    pub fn ascend(&self) -> bool {
        match self {
            Self::Floats { values, .. } => values.first() < values.last(),
            Self::Integers(values) => {
                values.count().checked_sub(1).is_some_and(|last| values.get(0) < values.get(last))
            }
            Self::Text(_) | Self::Times(_) => false,
        }
    }

    /// The labels at these `indices`.
    #[must_use]
    pub fn take(&self, indices: impl Iterator<Item = u64>) -> Self {
        fn take<T: Clone>(values: &[T], indices: impl Iterator<Item = u64>) -> Vec<T> {
            indices.map(|index| values[index as usize].clone()).collect()
        }
        match self {
            Self::Integers(Integers::Signed(values)) => {
                Self::Integers(Integers::Signed(take(values, indices)))
            }
            Self::Integers(Integers::Unsigned(values)) => {
                Self::Integers(Integers::Unsigned(take(values, indices)))
            }
            &Self::Floats { ref values, single_precision } => {
                Self::Floats { values: take(values, indices), single_precision }
            }
            Self::Text(values) => Self::Text(take(values, indices)),
            Self::Times(times) => Self::Times(times.take(indices)),
        }
    }

    /// Whether the labels at `indices` are exactly those that `other` has at `others`.
    pub fn are_same(&self, indices: &Range<u64>, other: &Self, others: &Range<u64>) -> bool {
        let is_same = |(ours, theirs): (u64, u64)| match (self, other) {
            (Self::Integers(a), Self::Integers(b)) => a.get(ours) == b.get(theirs),
            (Self::Floats { values: a, .. }, Self::Floats { values: b, .. }) => {
                a[ours as usize].partial_cmp(&b[theirs as usize]).is_some_and(Ordering::is_eq)
            }
            (Self::Integers(a), Self::Floats { values: b, .. }) => {
                let float = b[theirs as usize];
                float.fract() == 0.0 && float as i128 == a.get(ours)
            }
            (Self::Text(a), Self::Text(b)) => a[ours as usize] == b[theirs as usize],
            _ => false,
        };
        match (self, other) {
            (Self::Times(ours), Self::Times(theirs)) => ours.are_same(indices, theirs, others),
            (Self::Floats { .. }, Self::Integers(_)) => other.are_same(others, self, indices),
            _ => {
                length(indices) == length(others)
                    && indices.clone().zip(others.clone()).all(is_same)
            }
        }
    }

    /// The number of labels.
    pub fn count(&self) -> u64 {
        match self {
            Self::Floats { values, .. } => values.len() as u64,
            Self::Integers(values) => values.count(),
            Self::Text(values) => values.len() as u64,
            Self::Times(times) => times.count(),
        }
    }

    /// The label at `index`, as a user would write it in a selection.
    pub fn show(&self, index: u64) -> String {
        let at = index as usize;
        match self {
            Self::Floats { values, single_precision: true } => (values[at] as f32).to_string(),
            Self::Floats { values, .. } => values[at].to_string(),
            Self::Integers(values) => values.get(index).to_string(),
            Self::Text(values) => values[at].clone(),
            Self::Times(times) => times.label(index),
        }
    }
}
