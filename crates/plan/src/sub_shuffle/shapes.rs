//! Sorts the shards of a sub-shuffle into classes of equal shape (journal 1420).
//!
//! A sub-shuffle may have millions of tiles, but its shards have only a few shapes: those in the
//! middle, at the edges and in the corner. Finding them takes a step for each tile of an axis, and
//! not for each tile of the axes' product.

use std::collections::BTreeMap;

use gridshift_grid::index::length;

use super::{AxisSlice, SubShuffle};

/// Shards whose tiles have the same lengths, groups and numbers of inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardShape {
    /// The first shard that has this shape.
    pub example: u32,
    /// How many shards have this shape.
    pub count: u64,
}

impl SubShuffle {
    /// Each shape that its shards have, once.
    pub fn shard_shapes(&self) -> Vec<ShardShape> {
        (0..self.slices.len()).fold(vec![ShardShape { example: 0, count: 1 }], |outer, axis| {
            let (sides, shards) = (self.shapes_along(axis).0, self.slices[axis].shards() as u32);
            let with_axis = |outer: ShardShape| {
                sides.iter().map(move |side| ShardShape {
                    example: outer.example * shards + side.example,
                    count: outer.count * side.count,
                })
            };
            outer.into_iter().flat_map(with_axis).collect()
        })
    }

    /// The `measure` of each shard, in order. It is called only for one example of each shape.
    pub fn measure_shards<T: Clone>(&self, measure: impl Fn(u32) -> T) -> Vec<T> {
        let shapes = self.shard_shapes();
        let measures: Vec<_> = shapes.iter().map(|shape| measure(shape.example)).collect();
        let shape_of_shard = (0..self.slices.len()).fold(vec![0], |outer, axis| {
            let (sides, side_of_shard) = self.shapes_along(axis);
            let firsts = outer.into_iter().map(|outer| outer * sides.len());
            firsts.flat_map(|first| side_of_shard.iter().map(move |side| first + side)).collect()
        });
        shape_of_shard.into_iter().map(|shape| measures[shape].clone()).collect()
    }

    /// The most inputs that overlap one tile.
    pub fn max_pieces_per_tile(&self) -> u64 {
        let examples = self.shard_shapes().into_iter().map(|shape| self.shard(shape.example));
        let tiles = examples.flat_map(|shard| shard.tiles);
        tiles.map(|(tile, _)| self.pieces_of(tile)).max().unwrap_or(0)
    }

    /// The shapes along one `axis`, and for each of its shards the index of that shard's shape.
    fn shapes_along(&self, axis: usize) -> (Vec<ShardShape>, Vec<usize>) {
        let slice = &self.slices[axis];
        let (mut shapes, mut known) = (Vec::new(), BTreeMap::new());
        let tile_key = |tile| -> Vec<u64> {
            let inputs = self.grids().map(|(_, slices)| length(&slices[axis].inputs_of(tile)));
            inputs.chain(slice.tile_shape(tile)).collect()
        };
        let classify = |shard| {
            let mut key: Vec<_> = slice.tiles_in(shard).map(tile_key).collect();
            key.sort_unstable();
            let index = *known.entry(key).or_insert(shapes.len());
            if index == shapes.len() {
                shapes.push(ShardShape { example: shard as u32, count: 0 });
            }
            shapes[index].count += 1;
            index
        };
        let shape_of_shard = (0..slice.shards()).map(classify).collect();
        (shapes, shape_of_shard)
    }
}

impl AxisSlice {
    /// Numbers that are equal for two tiles only if they differ in nothing but their position.
    fn tile_shape(&self, tile: u64) -> impl Iterator<Item = u64> {
        let (core, footprint) = (self.tile(tile), self.footprint_of(tile));
        // Keys and further groupings are not compared, so each such tile has a shape of its own.
        let unique = if self.keys.is_empty() && self.groupings.is_empty() { 0 } else { tile };
        let halo = [core.start - footprint.start, footprint.end - core.end];
        let lengths = [unique, length(&core), self.chunk_length(tile)];
        lengths.into_iter().chain(halo).chain(self.group_lengths(tile).unwrap_or_default())
    }
}
