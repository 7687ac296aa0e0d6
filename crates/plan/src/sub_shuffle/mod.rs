//! The unit that is run, committed and resumed by itself.

mod axis_slice;

use std::ops::Range;

use gridshift_grid::{
    Input, Region, Shard, Tile,
    index::{BoxPoints, length, product, ravel, unravel},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

pub(crate) use self::axis_slice::{AxisGroups, AxisSlice};

/// Some tiles and all the input chunks that they need. It is complete without its plan, and small
/// enough to send to every node.
///
/// Inputs, tiles and shards are each numbered from 0 in C order. A tile whose periods hold no
/// times has an empty region and no inputs, but its result is written like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubShuffle {
    /// Its place in the plan.
    pub index: u64,
    /// Its variable's place in the plan.
    pub variable: usize,
    /// Its part's place in that variable.
    pub part: usize,
    /// Its name for users, such as `2019`.
    pub label: String,
    pub(crate) spans: Vec<AxisSlice>,
    /// The time axis, if it has several tiles along it and they follow the calendar.
    pub(crate) period_axis: Option<usize>,
}

impl SubShuffle {
    /// Its label without the `dim=start:stop` words that tell it from its neighbours in space.
    pub(crate) fn period(&self) -> String {
        self.label.split(' ').filter(|word| !word.contains('=')).collect::<Vec<_>>().join(" ")
    }

    /// Which of its periods `tile` lies in. See [`PhysicalPlan::periods`].
    ///
    /// [`PhysicalPlan::periods`]: crate::PhysicalPlan::periods
    pub fn period_of(&self, tile: u32) -> usize {
        self.period_axis.map_or(0, |axis| self.tile_point(tile)[axis] as usize)
    }

    /// The elements that its tiles hold between them.
    pub fn region(&self) -> Region {
        Region(self.spans.iter().map(|span| span.indices.clone()).collect())
    }

    /// The number of elements in its region.
    pub fn elements(&self) -> u64 {
        self.volume(|span| length(&span.indices))
    }

    /// A hash of what it computes, but not of where in the result that goes: the same year has the
    /// same hash in two requests.
    pub fn geometry_hash(&self) -> u128 {
        let mut hash = Xxh3Default::new();
        let mut add = |numbers: &[u64]| {
            for number in [numbers.len() as u64].iter().chain(numbers) {
                hash.update(&number.to_le_bytes());
            }
        };
        for span in &self.spans {
            add(&[span.indices.start, span.tiles.count(), span.tiles_per_shard]);
            for tile in 0..span.tiles.count() {
                add(&[span.tile(tile).end, span.chunk_length(tile)]);
                add(&span.group_lengths(tile).unwrap_or_default());
            }
        }
        hash.digest128()
    }

    /// The indices and the extents of its input chunks.
    pub fn input_grid(&self) -> impl Serialize {
        let spans = self.spans.iter();
        spans.map(|span| (span.first_input, span.input_origin, &span.inputs)).collect::<Vec<_>>()
    }

    /// The number of input chunks.
    pub fn inputs(&self) -> u32 {
        self.volume(|span| span.inputs.count()) as u32
    }

    /// One input chunk.
    pub fn input(&self, input: u32) -> Input {
        let point = self.input_point(input);
        Input {
            index: self.along(&point, |span, at| span.first_input + at).collect(),
            region: Region(self.along(&point, AxisSlice::input).collect()),
        }
    }

    /// The number of tiles.
    pub fn tiles(&self) -> u32 {
        self.volume(|span| span.tiles.count()) as u32
    }

    /// One tile.
    pub fn tile(&self, tile: u32) -> Tile {
        let point = self.tile_point(tile);
        Tile {
            region: Region(self.along(&point, AxisSlice::tile).collect()),
            groups: self.along(&point, AxisSlice::group_lengths).collect(),
            chunk_shape: self.along(&point, AxisSlice::chunk_length).collect(),
        }
    }

    /// The number of shards.
    pub fn shards(&self) -> u32 {
        self.volume(AxisSlice::shards) as u32
    }

    /// One shard.
    pub fn shard(&self, shard: u32) -> Shard {
        let point = unravel(shard.into(), self.spans.iter().map(AxisSlice::shards));
        let tiles =
            BoxPoints::new(self.along(&point, |span, at| (span.tiles_in(at), span.tiles.count())));
        let place = |tile| {
            self.along(&self.tile_point(tile), |span, at| at % span.tiles_per_shard).collect()
        };
        Shard {
            index: self.along(&point, |span, at| span.first_shard + at).collect(),
            tiles: tiles.map(|tile| (tile, place(tile))).collect(),
        }
    }

    /// The shard that holds `tile`.
    pub fn shard_of(&self, tile: u32) -> u32 {
        let point = self.tile_point(tile);
        ravel(self.along(&point, |span, at| (at / span.tiles_per_shard, span.shards()))) as u32
    }

    /// The tiles that `input` owes a piece, ascending.
    pub fn tiles_of(&self, input: u32) -> impl Iterator<Item = u32> {
        let point = self.input_point(input);
        let tiles =
            BoxPoints::new(self.along(&point, |span, at| (span.tiles_of(at), span.tiles.count())));
        let none_empty = self.spans.iter().all(|span| span.tiles.shortest() > 0);
        tiles.filter(move |tile| none_empty || self.inputs_of(*tile).next().is_some())
    }

    /// The inputs that owe `tile` a piece, ascending.
    pub fn inputs_of(&self, tile: u32) -> impl Iterator<Item = u32> + use<> {
        let point = self.tile_point(tile);
        BoxPoints::new(self.along(&point, |span, at| (span.inputs_of(at), span.inputs.count())))
    }

    /// The inputs of `tile`, as a box in this sub-shuffle's grid of inputs. Tiles with equal boxes
    /// have the same inputs.
    pub fn input_box(&self, tile: u32) -> Region {
        Region(self.along(&self.tile_point(tile), AxisSlice::inputs_of).collect())
    }

    /// The elements of its largest input chunk, as stored.
    pub fn largest_input_elements(&self) -> u64 {
        self.volume(|span| span.inputs.longest())
    }

    /// The elements of its largest piece.
    pub fn largest_piece_elements(&self) -> u64 {
        self.volume(AxisSlice::longest_piece)
    }

    /// An upper bound on its tiles, for sizing. On every axis it is as long as the longest, and
    /// has as many groups and as long ones. No real tile need be like it.
    pub fn largest_tile(&self) -> Tile {
        let groups: Vec<_> = self.spans.iter().map(largest_groups).collect();
        let indices = |(span, groups): (&AxisSlice, &Option<Vec<u64>>)| -> Range<u64> {
            let start = span.indices.start;
            groups.as_ref().map_or_else(
                || span.tile(span.longest_tile()),
                |groups| start..start + groups.iter().sum::<u64>(),
            )
        };
        Tile {
            region: Region(self.spans.iter().zip(&groups).map(indices).collect()),
            groups,
            chunk_shape: self
                .spans
                .iter()
                .map(|span| span.chunk_length(span.longest_tile()))
                .collect(),
        }
    }

    fn volume(&self, measure: impl Fn(&AxisSlice) -> u64) -> u64 {
        product(self.spans.iter().map(measure))
    }

    fn input_point(&self, input: u32) -> Vec<u64> {
        unravel(input.into(), self.spans.iter().map(|span| span.inputs.count()))
    }

    fn tile_point(&self, tile: u32) -> Vec<u64> {
        unravel(tile.into(), self.spans.iter().map(|span| span.tiles.count()))
    }

    /// Calls `ask` with each axis's span and its coordinate of `point`.
    fn along<T>(
        &self,
        point: &[u64],
        ask: impl Fn(&AxisSlice, u64) -> T,
    ) -> impl DoubleEndedIterator<Item = T> {
        self.spans.iter().zip(point).map(move |(span, at)| ask(span, *at))
    }
}

/// For each place in a tile, the longest group that any tile has there.
fn largest_groups(span: &AxisSlice) -> Option<Vec<u64>> {
    let groups = span.groups.as_ref()?;
    let mut longest = vec![0; groups.per_tile.min(groups.cuts.count()) as usize];
    for (group, len) in groups.cuts.lengths().enumerate() {
        let place = &mut longest[group % groups.per_tile as usize];
        *place = len.max(*place);
    }
    Some(longest)
}
