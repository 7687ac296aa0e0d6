//! Cutting one axis into spans that share no tile.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks,
    index::{length, total},
};
use serde::{Deserialize, Serialize};

use super::tiling::Tiling;
use crate::sub_shuffle::{AxisGroups, AxisSlice};

/// One axis of one variable, planned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AxisPlan {
    pub selection: Range<u64>,
    /// The source's chunks, counted from the start of the array.
    pub inputs: AxisChunks,
    pub tiling: Tiling,
    /// The first tile of each span, and last the number of tiles.
    bounds: Vec<u64>,
    pub tiles_per_shard: u64,
}

impl AxisPlan {
    /// AxisChunks between two tiles wherever an input chunk starts too.
    ///
    /// A cut through an input chunk, a *straddler*, has that chunk read by the spans on both
    /// sides. It is made if the chunk is no longer than the share `spare` of the span that it ends.
    pub fn cut(selection: Range<u64>, inputs: AxisChunks, tiling: Tiling, spare: f64) -> Self {
        let mut bounds = vec![0];
        let mut span_start = selection.start;
        for tile in 1..tiling.tiles.count() {
            // An empty tile stays with the one before it, so that every span has something to read.
            let indices = tiling.tiles.range(tile);
            let boundary = selection.start + indices.start;
            let input = inputs.range(inputs.chunk_at(boundary));
            let is_cheap = length(&input) as f64 <= spare * (boundary - span_start) as f64;
            if !indices.is_empty() && (input.start == boundary || is_cheap || tiling.splits_parts) {
                bounds.push(tile);
                span_start = boundary;
            }
        }
        bounds.push(tiling.tiles.count());
        Self { selection, inputs, tiling, bounds, tiles_per_shard: 1 }
    }

    /// Makes one tile of every so many `tiles`, which must divide each of the [`Self::seams`].
    pub fn fuse_tiles(&mut self, tiles: u64) {
        if tiles > 1 {
            self.tiling.fuse(tiles);
            self.bounds.iter_mut().for_each(|bound| *bound = bound.div_ceil(tiles));
        }
    }

    /// All of it, but of the source's chunks only those under the selection.
    pub fn geometry(&self) -> impl Serialize {
        let Self { selection, inputs, tiling, bounds, tiles_per_shard } = self;
        let read = inputs.chunks_in(selection.clone());
        let inputs = (read.start, inputs.range(read.start).start, inputs.window(&read));
        (selection, inputs, tiling, bounds, tiles_per_shard)
    }

    pub fn spans(&self) -> u64 {
        self.bounds.len() as u64 - 1
    }

    pub fn span(&self, span: u64) -> AxisSlice {
        let (tiles, inputs) = (self.tiles_of(span), self.inputs_of(span));
        let groups = self.tiling.groups.as_ref().map(|groups| AxisGroups {
            cuts: groups.cuts.window(&groups.of_tiles(tiles.clone())),
            per_tile: groups.per_tile,
        });
        AxisSlice {
            indices: self.indices_of(span),
            inputs: self.inputs.window(&inputs),
            input_origin: self.inputs.range(inputs.start).start,
            first_input: inputs.start,
            tiles: self.tiling.tiles.window(&tiles),
            groups,
            tiles_per_shard: self.tiles_per_shard,
            first_shard: if self.tiling.splits_parts {
                0
            } else {
                tiles.start / self.tiles_per_shard
            },
        }
    }

    pub fn indices_of(&self, span: u64) -> Range<u64> {
        let (Range { start, end }, stored) =
            (&self.selection, self.tiling.tiles.reach(&self.tiles_of(span)));
        start + stored.start..(start + stored.end).min(*end)
    }

    pub fn most_tiles(&self) -> u64 {
        (0..self.spans()).map(|span| length(&self.tiles_of(span))).max().unwrap_or(0)
    }

    pub fn most_inputs(&self) -> u64 {
        (0..self.spans()).map(|span| length(&self.inputs_of(span))).max().unwrap_or(0)
    }

    /// Input chunks over all spans, a straddler once for each.
    pub fn inputs_read(&self) -> u64 {
        total((0..self.spans()).map(|span| length(&self.inputs_of(span))))
    }

    /// The stored length of all those chunks together.
    pub fn length_read(&self) -> u64 {
        total((0..self.spans()).map(|span| length(&self.inputs.reach(&self.inputs_of(span)))))
    }

    /// The factor by which straddlers multiply the reading.
    pub fn rereading(&self) -> f64 {
        let once = self.inputs.reach(&self.inputs.chunks_in(self.selection.clone()));
        self.length_read() as f64 / length(&once) as f64
    }

    /// The tiles at which one span gives way to the next.
    pub fn seams(&self) -> &[u64] {
        &self.bounds[1..self.bounds.len() - 1]
    }

    pub fn tiles_of(&self, span: u64) -> Range<u64> {
        self.bounds[span as usize]..self.bounds[span as usize + 1]
    }

    fn inputs_of(&self, span: u64) -> Range<u64> {
        self.inputs.chunks_in(self.indices_of(span))
    }
}
