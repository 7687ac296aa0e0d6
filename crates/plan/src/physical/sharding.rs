//! Gathering small result chunks into Zarr shards.
//!
//! A full-size year has 45,000 result chunks of 45 kB in each field. As files, each would be
//! created, synced, listed in a manifest and moved, which costs more than its bytes do.
//!
//! Usually each chunk is a tile, and a shard is several of them. But chunks of a cell or two would
//! cut the input into pieces of a few bytes, each with a header and a ledger entry. Then the whole
//! shard is shuffled as one tile, and is *diced* into its chunks only as it is written.

use gridshift_grid::{AxisChunks, Field, index::product};

use super::{axis::AxisPlan, tiling::MOST_TILE_BYTES};

/// Over all fields and all sub-shuffles of one span of time. Other spans do not count, so that a
/// year is the same in every request.
const MOST_FILES: u64 = 2000;
/// Chunks of this size or more are worth a file each.
const SMALL_CHUNK_BYTES: u64 = 1 << 20;
const MOST_SHARD_BYTES: u64 = 64 << 20;
/// What each tile adds to its shard's index.
const INDEX_ENTRY_BYTES: u64 = 16;

/// A piece that is smaller costs more to account for than to move.
const SMALL_PIECE_BYTES: u64 = 1 << 10;
/// So few in a span of time cost little, however small they are.
const FEW_PIECES: u64 = 1 << 20;
const FEW_TILES: u64 = 1 << 14;
/// A tile grows to this for the sake of its pieces, and still suits the smallest budgets.
const MODEST_TILE_BYTES: u64 = 4 << 20;

/// Grows the shard along its shortest side until no span of the `time` axis has too many files.
pub(super) fn gather(axes: &mut [AxisPlan], time: usize, fields: &[Field], element_bytes: u64) {
    let chunks: Vec<_> = axes.iter().map(|axis| axis.tiling.result_chunks()).collect();
    let is_rectilinear = axes
        .iter()
        .zip(&chunks)
        .any(|(axis, cuts)| cuts.step().is_none() && !axis.tiling.splits_parts);
    let cell_bytes = fields.iter().map(Field::cell_bytes).max();
    let chunk_bytes = product(chunks.iter().map(AxisChunks::longest).chain(cell_bytes));
    let sides = axes.iter().enumerate().map(|(at, axis)| ShardSide::new(axis, at == time));
    let mut shard = ShardDimensions { sides: sides.collect(), chunk_bytes, element_bytes };
    let has_many_files = |shard: &ShardDimensions| {
        shard.volume(ShardSide::shards) > MOST_FILES / fields.len() as u64
    };
    if is_rectilinear || !has_many_files(&shard) {
        return;
    }

    let has_small_pieces = |shard: &ShardDimensions| shard.piece_bytes() < SMALL_PIECE_BYTES;
    let pieces = shard.volume(|side| side.tiles.max(side.inputs).saturating_mul(side.spans));
    if has_small_pieces(&shard)
        && (pieces > FEW_PIECES || shard.volume(ShardSide::shards) > FEW_TILES)
    {
        shard.grow_while(has_small_pieces, MODEST_TILE_BYTES);
        shard.grow_while(has_many_files, MOST_TILE_BYTES);
        axes.iter_mut().zip(shard.sides).for_each(|(axis, side)| axis.fuse_tiles(side.len));
    } else if chunk_bytes < SMALL_CHUNK_BYTES {
        shard.grow_while(has_many_files, u64::MAX);
        axes.iter_mut().zip(shard.sides).for_each(|(axis, side)| axis.tiles_per_shard = side.len);
    }
}

/// A shard as it grows.
struct ShardDimensions {
    sides: Vec<ShardSide>,
    /// Of one result chunk.
    chunk_bytes: u64,
    /// Of one input element.
    element_bytes: u64,
}

impl ShardDimensions {
    fn grow_while(&mut self, is_too_small: impl Fn(&Self) -> bool, most_input_bytes: u64) {
        let tile_bytes = self.volume(|side| side.tile_length).saturating_mul(self.element_bytes);
        let most_tiles = (MOST_SHARD_BYTES / self.chunk_bytes.saturating_add(INDEX_ENTRY_BYTES))
            .min(most_input_bytes / tile_bytes);
        while is_too_small(self) {
            let tiles = self.volume(|side| side.len);
            let can_grow = |side: &&mut ShardSide| {
                side.next.is_some_and(|next| tiles / side.len * next <= most_tiles)
            };
            match self.sides.iter_mut().rev().filter(can_grow).min_by_key(|side| side.len) {
                Some(side) => side.grow(),
                None => break,
            }
        }
    }

    /// What an input chunk would owe the shard, were that one tile.
    fn piece_bytes(&self) -> u64 {
        let overlap =
            |side: &ShardSide| side.len.saturating_mul(side.tile_length).min(side.input_length);
        self.volume(overlap).saturating_mul(self.element_bytes)
    }

    fn volume(&self, measure: impl Fn(&ShardSide) -> u64) -> u64 {
        product(self.sides.iter().map(measure))
    }
}

/// The shard's length on one axis, in tiles.
struct ShardSide {
    len: u64,
    /// The next length that it could have.
    next: Option<u64>,
    /// The most tiles and input chunks in a span.
    tiles: u64,
    inputs: u64,
    /// The spans that count: all, or one of time.
    spans: u64,
    /// What the length must divide, so that no shard spans two sub-shuffles. 0 if there is one span.
    pitch: u64,
    /// Of the longest tile and the longest input chunk, in source elements.
    tile_length: u64,
    input_length: u64,
}

impl ShardSide {
    fn new(axis: &AxisPlan, is_time: bool) -> Self {
        let mut side = Self {
            len: 0,
            next: Some(1),
            tiles: axis.most_tiles(),
            inputs: axis.most_inputs(),
            spans: if is_time { 1 } else { axis.spans() },
            pitch: axis.seams().iter().copied().fold(0, gcd),
            tile_length: axis.tiling.tiles.longest(),
            input_length: axis.inputs.longest(),
        };
        side.grow();
        side
    }

    fn grow(&mut self) {
        self.len = self.next.unwrap_or(self.len);
        self.next = (self.len + 1..=self.tiles).find(|len| self.pitch.is_multiple_of(*len));
    }

    fn shards(&self) -> u64 {
        self.tiles.div_ceil(self.len) * self.spans
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}
