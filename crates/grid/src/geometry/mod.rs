//! The boxes that a plan is made of.

mod axis_chunks;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::axis_chunks::AxisChunks;
use crate::index::{length, product};

/// A box of source indices: one range for each axis.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region(pub Vec<Range<u64>>);

impl Region {
    /// Its length on each axis.
    pub fn shape(&self) -> Vec<u64> {
        self.0.iter().map(length).collect()
    }

    /// How many elements it holds.
    pub fn elements(&self) -> u64 {
        product(self.0.iter().map(length))
    }

    /// What both hold, if that is anything.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let axes = self.0.iter().zip(&other.0).map(|(ours, theirs)| {
            Some(ours.start.max(theirs.start)..ours.end.min(theirs.end)).filter(|r| !r.is_empty())
        });
        axes.collect::<Option<_>>().map(Self)
    }

    /// The smallest box that holds both.
    #[must_use]
    pub fn hull(&self, other: &Self) -> Self {
        let axes = self.0.iter().zip(&other.0);
        Self(axes.map(|(a, b)| a.start.min(b.start)..a.end.max(b.end)).collect())
    }
}

/// An input chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// Its place in the source's chunk grid.
    pub index: Vec<u64>,
    /// The whole stored chunk, clipped neither to the array's edge nor to the selection. A
    /// source that can read part of a chunk may narrow it to that part.
    pub region: Region,
}

/// The part of the source that makes one Zarr chunk of each result array.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tile {
    /// The selected elements that go into it.
    pub region: Region,
    /// For each axis, `None` if it is kept. Otherwise the lengths of the consecutive groups that
    /// become one element each. They sum to the region's length, and some may be 0.
    pub groups: Vec<Option<Vec<u64>>>,
    /// The shape of its result chunk on each source axis, padded as Zarr stores it.
    pub chunk_shape: Vec<u64>,
}

/// One file of each result array, and the unit of ownership.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    /// Its place in the result array's grid of files, on each source axis.
    pub index: Vec<u64>,
    /// Its tiles in ascending order, each with its place in the shard.
    pub tiles: Vec<(u32, Vec<u64>)>,
}
