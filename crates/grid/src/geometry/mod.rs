//! Boxes of array indices: regions, input chunks, tiles and shards.

mod axis_chunks;
mod index_map;

use std::{mem, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

pub use self::{
    axis_chunks::AxisChunks,
    index_map::{IndexMap, IndexRun},
};
use crate::index::{length, product, unravel};

/// A box of source indices: one range for each axis.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region(pub Vec<Range<u64>>);

impl Region {
    /// The numbers that the `used` elements have among this region's, in consecutive runs.
    pub fn runs_of(&self, used: &Self) -> impl Iterator<Item = Range<usize>> {
        // From the last axis that is cut, the used elements are consecutive.
        let cut = (0..used.0.len()).rfind(|&axis| used.0[axis] != self.0[axis]).unwrap_or(0);
        let (len, runs) =
            (product(used.0[cut..].iter().map(length)), used.0[..cut].iter().map(length));
        (0..product(runs.clone())).map(move |run| {
            let steps = unravel(run, runs.clone()).into_iter().chain(std::iter::repeat(0));
            let start = (self.0.iter().zip(&used.0).zip(steps))
                .fold(0, |at, ((all, used), step)| {
                    at * length(all) + used.start - all.start + step
                });
            start as usize..(start + len) as usize
        })
    }

    /// The length of the region on each axis.
    pub fn shape(&self) -> Vec<u64> {
        self.0.iter().map(length).collect()
    }

    /// The number of elements in the region.
    pub fn elements(&self) -> u64 {
        product(self.0.iter().map(length))
    }

    /// The intersection of two regions. `None` if it is empty.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let axes = self.0.iter().zip(&other.0).map(|(ours, theirs)| {
            Some(ours.start.max(theirs.start)..ours.end.min(theirs.end)).filter(|r| !r.is_empty())
        });
        axes.collect::<Option<_>>().map(Self)
    }

    /// The bounding box of two regions.
    #[must_use]
    pub fn hull(&self, other: &Self) -> Self {
        let axes = self.0.iter().zip(&other.0);
        Self(axes.map(|(a, b)| a.start.min(b.start)..a.end.max(b.end)).collect())
    }
}

/// An input chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// The chunk's coordinates in the source's chunk grid.
    pub index: Vec<u64>,
    /// The whole stored chunk, even past the array's edge. If the chunk can be read in
    /// [parts](crate::ChunkParts), this may be any box inside it.
    pub region: Region,
}

/// The part of the source that makes one Zarr chunk of each result array.
///
/// A tile receives each element of its *footprint* exactly once. Footprints overlap if a cell needs its
/// neighbours, as in a rolling mean: the footprint is then the tile's *core* and a *halo* around that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tile {
    /// The footprint: the selected source elements that go into the tile.
    pub region: Region,
    /// For each axis, `None` if the result keeps it. For a reduced axis, the lengths of the
    /// consecutive groups that become one element each. They sum to the region's length, and some
    /// may be 0.
    pub groups: Vec<Option<Vec<u64>>>,
    /// A reduced axis whose groups are not consecutive, and the group of each of its elements.
    pub keys: Option<(usize, Arc<GroupKeys>)>,
    /// The shape of the tile's result chunk on each source axis, padded as Zarr stores it.
    pub chunk_shape: Vec<u64>,
    /// The tile's other groupings, if its stage aggregates in more than one way. The region of a
    /// grouping is the part of its input that it reduces: source elements, or the cells of an
    /// earlier grouping.
    pub further: Vec<Tile>,
    /// The tile without its halo, if it has one. Results have the shape of this.
    pub core: Option<Box<Tile>>,
}

/// The groups along one axis of a tile, where a group is a set of elements, such as all Januaries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupKeys {
    /// The group of each element, both counted from the tile's first. An element that only the
    /// windows of others need (a *halo*) has the number of groups.
    pub groups: IndexMap,
    /// The number of elements in each group. The halo is counted with the last.
    pub lengths: Vec<u64>,
}

impl Tile {
    /// A tile that has one grouping.
    pub fn new(region: Region, groups: Vec<Option<Vec<u64>>>, chunk_shape: Vec<u64>) -> Self {
        Self { region, groups, keys: None, chunk_shape, further: Vec::new(), core: None }
    }

    /// The tile that has this one as its core, and gathers all of `footprint`.
    #[must_use]
    pub fn with_footprint(mut self, footprint: Region) -> Self {
        if footprint == self.region {
            return self;
        }
        let (further, shape) = (mem::take(&mut self.further), footprint.shape());
        let gathered = Self::new(footprint, vec![None; shape.len()], shape);
        Self { further, core: Some(Box::new(self)), ..gathered }
    }

    /// The grouping with this `number`. Number 0 is the tile itself, without any halo.
    pub fn grouping(&self, number: usize) -> &Self {
        let first = self.core.as_deref().unwrap_or(self);
        number.checked_sub(1).map_or(first, |further| &self.further[further])
    }
}

/// A Zarr shard: the tiles that are stored in one file of each result array. All of them have the
/// same owner. Without sharding it is a single tile.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    /// The shard's coordinates in the result array's grid of files, on each source axis.
    pub index: Vec<u64>,
    /// The shard's tiles in ascending order, each with its coordinates inside the shard.
    pub tiles: Vec<(u32, Vec<u64>)>,
}
