//! The unit that is run, committed and resumed by itself.

mod axis_slice;
mod boxes;
mod cells;
mod gaps;
mod parts;
mod shapes;
mod time_grouping;
mod widen;

use std::{mem, ops::Range, slice, sync::Arc};

use aws_lc_rs::digest::{Context, SHA256};
use gridshift_grid::{
    GroupKeys, IndexMap, Input, Region, Shard, Tile,
    index::{BoxPoints, length, product, ravel, unravel},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    axis_slice::{AxisGroups, AxisSlice, received},
    boxes::joined,
    parts::{AxisParts, round_outwards},
    time_grouping::TimeGrouping,
};
pub use self::{boxes::Boxes, cells::CommonCells, gaps::StoredPiece, shapes::ShardShape};

/// An independent part of a stage: some tiles, and all the input chunks that they need. Dask calls
/// it a partial rechunk. It is complete without its plan, and small enough to send to every node.
///
/// Inputs, tiles and shards are each numbered from 0 in C order. A tile whose periods hold no times
/// has an empty region and no inputs, but its result is written like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubShuffle {
    /// The sub-shuffle's number in the plan.
    pub index: u64,
    /// The index of the sub-shuffle's stage in the plan.
    pub stage: usize,
    /// The index of the part of the stage's outputs that the sub-shuffle writes.
    pub part: usize,
    /// The name that users see, such as `2019`. Nothing parses it.
    pub label: String,
    /// How many sub-shuffles share its slice of time, such as the stripes of a year. It counts itself.
    pub siblings: u64,
    /// The slice of each source axis.
    pub(crate) slices: Vec<AxisSlice>,
    /// If the pipeline joins its inputs at the owners: for each input, the slices with its own input
    /// chunks. Those of the first input are numbered first, and those of `slices` are not read.
    pub(crate) joined: Vec<Vec<AxisSlice>>,
    /// The time axis, if the sub-shuffle has several tiles along time and the tiles follow the
    /// calendar.
    pub(crate) period_axis: Option<usize>,
}

impl SubShuffle {
    /// Which of its periods `tile` lies in. See [`PhysicalPlan::periods`].
    ///
    /// [`PhysicalPlan::periods`]: crate::PhysicalPlan::periods
    pub fn period_of(&self, tile: u32) -> usize {
        self.period_axis.map_or(0, |axis| self.tile_point(tile)[axis] as usize)
    }

    /// The source elements in the footprints of all its tiles.
    pub fn region(&self) -> Region {
        Region(self.slices.iter().map(|slice| slice.footprint.clone()).collect())
    }

    /// The source elements of its tiles, without their halos.
    pub fn core(&self) -> Region {
        Region(self.slices.iter().map(|slice| slice.indices.clone()).collect())
    }

    /// The number of elements that its tiles receive. One counts once for each footprint that it is in.
    pub fn elements(&self) -> u64 {
        self.volume(AxisSlice::received)
    }

    /// The SHA-256 of its tiles and groups, for the result cache. It leaves out their position in the
    /// result, so that the same year has the same hash in two requests.
    pub fn geometry_hash(&self) -> [u8; 32] {
        // No `..` here: whoever adds a field must decide whether it changes the result.
        let Self {
            index: _,
            stage: _,
            part: _,
            label: _,
            siblings: _,
            slices,
            joined: _,
            period_axis,
        } = self;
        let mut hash = Context::new(&SHA256);
        let mut add = |numbers: &[u64]| {
            for number in [numbers.len() as u64].iter().chain(numbers) {
                hash.update(&number.to_le_bytes());
            }
        };
        // A cached result keeps its counts of valid values by period.
        add(period_axis.map(|axis| axis as u64).as_slice());
        for slice in slices {
            slice.describe_tiles(&mut add);
        }
        hash.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// The numbers and the extents of its input chunks.
    pub fn input_grid(&self) -> impl Serialize {
        let grids = [&self.slices].into_iter().chain(&self.joined);
        let grids = grids.map(|slices| {
            slices
                .iter()
                .map(|own| (own.first_input, own.input_origin, &own.inputs))
                .collect::<Vec<_>>()
        });
        grids.collect::<Vec<_>>()
    }

    /// The elements that its inputs hold, selected or not.
    pub fn input_region(&self) -> Region {
        Region(self.slices.iter().map(AxisSlice::input_indices).collect())
    }

    /// About how many elements its readers decode: of a chunk that has parts, only those that they need.
    pub fn decoded_elements(&self) -> u64 {
        self.volume(|slice| {
            let stored = slice.stored_indices();
            length(
                &slice.parts.map_or(stored.clone(), |own| own.holding(&stored, &slice.footprint)),
            )
        })
    }

    /// The number of input chunks.
    pub fn inputs(&self) -> u32 {
        self.grids().map(|(_, slices)| input_count(slices)).sum()
    }

    /// The input chunk with this number. In a join its region has one more axis, along which it lies at
    /// the number of the pipeline's input that it is of.
    pub fn input(&self, input: u32) -> Input {
        let (grid, slices, point) = self.input_point(input);
        let axes = || slices.iter().zip(&point);
        let operand = (!self.joined.is_empty()).then_some(grid..grid + 1);
        Input {
            index: axes().map(|(slice, at)| slice.first_input + at).collect(),
            region: Region(axes().map(|(slice, at)| slice.input(*at)).chain(operand).collect()),
        }
    }

    /// The number of tiles.
    pub fn tiles(&self) -> u32 {
        self.volume(|slice| slice.tiles.count()) as u32
    }

    /// The tile with this number.
    pub fn tile(&self, tile: u32) -> Tile {
        let point = self.tile_point(tile);
        let tile = Tile::new(
            Region(self.along(&point, AxisSlice::tile).collect()),
            self.along(&point, AxisSlice::group_lengths).collect(),
            self.along(&point, AxisSlice::chunk_length).collect(),
        );
        if let Some(axis) = self.keyed_axis() {
            return self.with_keys(
                tile,
                axis,
                Arc::clone(&self.slices[axis].keys[point[axis] as usize]),
            );
        }
        self.with_groupings(tile, |grouping, tile, axis| grouping.apply(tile, axis, point[axis]))
            .with_footprint(Region(self.along(&point, AxisSlice::footprint_of).collect()))
    }

    /// The axis that is grouped by keys, if there is one. Its groups are no ranges of the source.
    pub fn keyed_axis(&self) -> Option<usize> {
        self.slices.iter().position(|slice| !slice.keys.is_empty())
    }

    /// `tile`, with these `keys` along `axis`. The groups of all keys become those of that one axis,
    /// which leaves the bytes of a chunk as they are.
    fn with_keys(&self, mut tile: Tile, axis: usize, keys: Arc<GroupKeys>) -> Tile {
        for further in (axis + 1..self.slices.len()).filter(|&at| self.slices[at].groups.is_some())
        {
            tile.chunk_shape[axis] *= mem::replace(&mut tile.chunk_shape[further], 1);
            tile.groups[further] = Some(vec![length(&tile.region.0[further])]);
        }
        tile.region.0[axis].end = tile.region.0[axis].start + keys.lengths.iter().sum::<u64>();
        tile.groups[axis] = Some(keys.lengths.clone());
        Tile { keys: Some((axis, keys)), ..tile }
    }

    /// `tile`, or if the stage has several groupings, what `apply` makes of it for each.
    fn with_groupings(
        &self,
        tile: Tile,
        apply: impl Fn(&TimeGrouping, &Tile, usize) -> Tile,
    ) -> Tile {
        let Some(axis) = self.slices.iter().position(|slice| !slice.groupings.is_empty()) else {
            return tile;
        };
        let mut groupings =
            self.slices[axis].groupings.iter().map(|grouping| apply(grouping, &tile, axis));
        let first = groupings.next().expect("the axis has groupings");
        Tile { further: groupings.collect(), ..first }
    }

    /// The number of shards.
    pub fn shards(&self) -> u32 {
        self.volume(AxisSlice::shards) as u32
    }

    /// The most tiles in one shard.
    pub fn max_tiles_per_shard(&self) -> u32 {
        self.volume(|slice| length(&slice.tiles_in(0))) as u32
    }

    /// The shard with this number.
    pub fn shard(&self, shard: u32) -> Shard {
        let point = unravel(shard.into(), self.slices.iter().map(AxisSlice::shards));
        let tiles = BoxPoints::new(
            self.along(&point, |slice, at| (slice.tiles_in(at), slice.tiles.count())),
        );
        let place = |tile| {
            self.along(&self.tile_point(tile), |slice, at| at % slice.tiles_per_shard).collect()
        };
        Shard {
            index: self.along(&point, |slice, at| slice.first_shard + at).collect(),
            tiles: tiles.map(|tile| (tile, place(tile))).collect(),
        }
    }

    /// The shard that holds `tile`.
    pub fn shard_of(&self, tile: u32) -> u32 {
        let point = self.tile_point(tile);
        ravel(self.along(&point, |slice, at| (at / slice.tiles_per_shard, slice.shards()))) as u32
    }

    /// The end of the consecutive tiles from `tile` on that lie in its shard, along the last axis.
    pub fn end_of_shard_row(&self, tile: u32) -> u32 {
        let rest_of_row = |slice: &AxisSlice| {
            let at = u64::from(tile) % slice.tiles.count();
            slice.tiles_in(at / slice.tiles_per_shard).end - at
        };
        tile + self.slices.last().map_or(1, rest_of_row) as u32
    }

    /// The tiles of `input`, as a box in the grid of tiles. Inputs with equal boxes have the same tiles.
    pub fn tile_box(&self, input: u32) -> Region {
        let (_, slices, point) = self.input_point(input);
        Region(slices.iter().zip(point).map(|(slice, at)| slice.tiles_of(at)).collect())
    }

    /// The tiles that `input` overlaps, ascending.
    pub fn tiles_of(&self, input: u32) -> impl Iterator<Item = u32> {
        let counts = self.slices.iter().map(|slice| slice.tiles.count());
        let tiles = BoxPoints::new(self.tile_box(input).0.into_iter().zip(counts));
        let none_empty = self.slices.iter().all(|slice| slice.tiles.shortest() > 0);
        tiles.filter(move |tile| none_empty || self.inputs_of(*tile).next().is_some())
    }

    /// An upper bound on the tiles that so many consecutive `inputs` overlap together.
    pub fn max_tiles_of_consecutive(&self, inputs: u64) -> u64 {
        let tiles = u64::from(self.tiles());
        // Consecutive inputs lie close together only along the first axis that has several.
        let outer = self.slices.iter().find(|slice| slice.inputs.count() > 1);
        let Some(outer) = outer.filter(|slice| slice.tiles.count() > 1 && self.joined.is_empty())
        else {
            return tiles;
        };
        let count = outer.inputs.count();
        let steps = inputs.saturating_sub(1).div_ceil((u64::from(self.inputs()) / count).max(1));
        let steps = steps.min(count - 1);
        // Of the runs of inputs that begin in one tile, the last reaches furthest. Bisection finds those.
        let (mut most, mut open) = (0, vec![(0, count - 1 - steps)]);
        while let Some((first, last)) = open.pop() {
            let start = outer.tiles_of(last).start;
            if first == last || outer.tiles_of(first).start == start {
                most = most.max(outer.tiles_of(last + steps).end.saturating_sub(start));
            } else {
                let middle = first.midpoint(last);
                open.extend([(first, middle), (middle + 1, last)]);
            }
        }
        most * (tiles / outer.tiles.count())
    }

    /// The inputs that overlap `tile`, ascending.
    pub fn inputs_of(&self, tile: u32) -> impl Iterator<Item = u32> + use<> {
        let point = self.tile_point(tile);
        let of_grid = |(first, slices): (u32, &[AxisSlice])| {
            let axes = slices.iter().zip(&point);
            let inputs = BoxPoints::new(
                axes.map(|(slice, at)| (slice.inputs_of(*at), slice.inputs.count())),
            );
            inputs.map(move |input| first + input)
        };
        self.grids().map(of_grid).collect::<Vec<_>>().into_iter().flatten()
    }

    /// The inputs of `tile`, as a box in each of this sub-shuffle's grids of inputs. There is one grid,
    /// except in a join. Tiles with equal boxes have the same inputs.
    pub fn input_boxes(&self, tile: u32) -> Vec<Region> {
        let point = self.tile_point(tile);
        let of_grid = |(_, slices): (_, &[AxisSlice])| {
            Region(slices.iter().zip(&point).map(|(slice, at)| slice.inputs_of(*at)).collect())
        };
        self.grids().map(of_grid).collect()
    }

    /// The number of inputs that overlap `tile`.
    pub fn pieces_of(&self, tile: u32) -> u64 {
        self.input_boxes(tile).iter().map(Region::elements).sum()
    }

    /// The number of elements in the largest input: a whole stored chunk, unless it is clipped.
    pub fn largest_input_elements(&self) -> u64 {
        self.largest_volume(AxisSlice::longest_input)
    }

    /// The length of the longest input chunk along each axis.
    pub fn largest_input_shape(&self) -> Vec<u64> {
        self.slices.iter().map(AxisSlice::longest_input).collect()
    }

    /// The number of elements in the largest overlap of an input chunk with a tile.
    pub fn largest_piece_elements(&self) -> u64 {
        self.largest_volume(AxisSlice::longest_piece)
    }

    /// An upper bound on all tiles, for sizing memory. On every axis it has the longest extent, the
    /// most groups and the longest groups of any tile. It may be larger than every real tile.
    pub fn largest_tile(&self) -> Tile {
        let groups: Vec<_> = self.slices.iter().map(largest_groups).collect();
        let indices = |(slice, groups): (&AxisSlice, &Option<Vec<u64>>)| -> Range<u64> {
            let start = slice.indices.start;
            groups.as_ref().map_or_else(
                || slice.tile(slice.longest_tile()),
                |groups| start..start + groups.iter().sum::<u64>(),
            )
        };
        let tile = Tile::new(
            Region(self.slices.iter().zip(&groups).map(indices).collect()),
            groups,
            self.slices.iter().map(|slice| slice.chunk_length(slice.longest_tile())).collect(),
        );
        if let Some(axis) = self.keyed_axis() {
            let all = &self.slices[axis].keys;
            let longest = |at| all.iter().filter_map(|keys| keys.lengths.get(at).copied()).max();
            let lengths = (0..all[0].lengths.len()).filter_map(longest).collect();
            return self.with_keys(
                tile,
                axis,
                Arc::new(GroupKeys { groups: IndexMap::default(), lengths }),
            );
        }
        let tile = self.with_groupings(tile, TimeGrouping::apply_to_largest);
        let footprint =
            self.slices.iter().zip(&tile.region.0).map(|(slice, core)| {
                core.start..core.start + slice.longest_footprint(length(core))
            });
        let footprint = Region(footprint.collect());
        tile.with_footprint(footprint)
    }

    fn volume(&self, measure: impl Fn(&AxisSlice) -> u64) -> u64 {
        product(self.slices.iter().map(measure))
    }

    fn largest_volume(&self, measure: impl Fn(&AxisSlice) -> u64) -> u64 {
        self.grids().map(|(_, slices)| product(slices.iter().map(&measure))).max().unwrap_or(0)
    }

    /// Each grid of input chunks, with the number of its first.
    fn grids(&self) -> impl Iterator<Item = (u32, &[AxisSlice])> {
        let grids =
            if self.joined.is_empty() { slice::from_ref(&self.slices) } else { &self.joined };
        grids.iter().scan(0, |next, slices| {
            Some((mem::replace(next, *next + input_count(slices)), &slices[..]))
        })
    }

    /// The number and the slices of the grid that has `input`, and its coordinates there.
    fn input_point(&self, input: u32) -> (u64, &[AxisSlice], Vec<u64>) {
        let begun = (0..).zip(self.grids()).take_while(|(_, (first, _))| *first <= input);
        let (grid, (first, slices)) = begun.last().expect("the first grid begins with input 0");
        (
            grid,
            slices,
            unravel((input - first).into(), slices.iter().map(|slice| slice.inputs.count())),
        )
    }

    fn tile_point(&self, tile: u32) -> Vec<u64> {
        unravel(tile.into(), self.slices.iter().map(|slice| slice.tiles.count()))
    }

    /// Calls `measure` with each axis's slice and its coordinate of `point`.
    fn along<T>(
        &self,
        point: &[u64],
        measure: impl Fn(&AxisSlice, u64) -> T,
    ) -> impl DoubleEndedIterator<Item = T> {
        self.slices.iter().zip(point).map(move |(slice, at)| measure(slice, *at))
    }
}

fn input_count(slices: &[AxisSlice]) -> u32 {
    product(slices.iter().map(|slice| slice.inputs.count())) as u32
}

/// For each place in a tile, the longest group that any tile has there.
fn largest_groups(slice: &AxisSlice) -> Option<Vec<u64>> {
    let groups = slice.groups.as_ref()?;
    let mut longest = vec![0; groups.per_tile.min(groups.extents.count()) as usize];
    for (group, len) in groups.extents.lengths().enumerate() {
        let place = &mut longest[group % groups.per_tile as usize];
        *place = len.max(*place);
    }
    Some(longest)
}
