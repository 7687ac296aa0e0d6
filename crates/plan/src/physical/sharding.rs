//! Groups small result chunks into Zarr shards (journals 002 and 029).
//!
//! A full-size year has 45,000 result chunks of 45 kB in each array. As a file, each would be
//! created, synced, listed in a manifest and moved, which costs more than its bytes do.
//!
//! Usually each chunk is a tile, and a shard is several tiles. But chunks of a cell or two would
//! cut the input into pieces of a few bytes, each with a header of its own. Then tiles are
//! *coalesced*: the whole shard is shuffled as one tile, and is split into its chunks only as it is
//! written.
//!
//! <https://zarr-specs.readthedocs.io/en/latest/v3/codecs/sharding-indexed/>

use gridshift_grid::index::{gcd, product};
use gridshift_reduce::OutputArray;

use super::{
    axis::AxisPlan,
    tile_size::{FEW_PARTS, MAX_AUTO_TILE_BYTES, TileRules},
    tiling::AxisRequest,
};

/// Shards grow until a year has at most this many files, over all arrays. Other years do not count,
/// so that a year is stored the same way in every request (journal 002).
const MAX_FILES_PER_YEAR: u64 = 2000;
/// Shards stop growing when a slice of time has this many, since each has one owner and one core.
const MIN_SHARDS_PER_SLICE: u64 = 16;
/// If the request names no chunks, shards also grow until each is this much work for its owner.
const WANTED_SHARD_BYTES: u64 = 64_000_000;
const MONTHS_PER_YEAR: u64 = 12;
/// Result chunks of at least this size are worth a file each. A shard of them can be streamed.
pub const LARGE_CHUNK_BYTES: u64 = 1 << 20;
/// Large chunks are sharded too, if a sub-shuffle would otherwise have more files than this. Its
/// leader, its routing table and its manifest have an entry for each (journal 1420).
const MAX_FILES_PER_SUB_SHUFFLE: u64 = 1 << 16;
/// The largest shard that is made in memory.
const MAX_SHARD_BYTES: u64 = 96 << 20;
/// The most input of a shard whose owner must hold all values, unless one tile has more.
const MAX_HELD_SHARD_BYTES: u64 = 64 << 30;
/// The size of one chunk's entry in a shard's index.
const INDEX_ENTRY_BYTES: u64 = 16;

/// A piece below this size costs more in bookkeeping than in copying, so tiles are coalesced.
const SMALL_PIECE_BYTES: u64 = 1 << 10;
/// Tiles are not coalesced while a slice of time has at most this many pieces, and at most
/// [`MAX_UNCOALESCED_TILES`] tiles.
const MAX_UNCOALESCED_PIECES: u64 = 1 << 20;
/// Above this many tiles in a slice of time, tiles with small pieces are coalesced.
const MAX_UNCOALESCED_TILES: u64 = 1 << 14;
/// The input size up to which tiles are coalesced to enlarge their pieces. It fits the smallest
/// memory budget.
const MAX_COALESCED_TILE_BYTES: u64 = 4 << 20;

/// Chooses the shard shape. It grows along its shortest side until no slice of the `time` axis has
/// too many files. Without `requests`, each slice may have as many as a year.
pub(super) fn choose_shards(
    axes: &mut [AxisPlan],
    time: usize,
    arrays: &[(OutputArray, usize)],
    rules: &TileRules,
    requests: Option<&[AxisRequest]>,
) {
    let chunks: Vec<_> = axes.iter().map(|axis| axis.tiling.result_chunks()).collect();
    let is_rectilinear = axes
        .iter()
        .zip(&chunks)
        .any(|(axis, grid)| grid.step().is_none() && !axis.tiling.has_group_per_tile);
    let chunk_bytes = |(array, grouping): &(OutputArray, usize)| {
        let lengths = axes.iter().map(|axis| axis.result_chunks(*grouping).longest());
        product(lengths.chain([array.cell_bytes()]))
    };
    let chunk_bytes = arrays.iter().map(chunk_bytes).max().unwrap_or(0);
    let sides = axes.iter().enumerate().map(|(at, axis)| ShardSide::new(axis, at == time));
    let element_bytes = rules.element_bytes;
    let mut shard = ShardDimensions { sides: sides.collect(), chunk_bytes, element_bytes };
    let slices =
        requests.map_or(1, |requests| requests[time].per_year(axes[time].fractional_slices()));
    let (tiles, per_year) =
        (shard.volume(ShardSide::shards), MAX_FILES_PER_YEAR / arrays.len() as u64);
    let is_free = requests.is_some_and(|requests| {
        let steps = requests[time].per_year(requests[time].steps() as f64);
        tiles.saturating_mul(slices).max(steps) > FEW_PARTS
            && requests.iter().all(|request| !request.is_asked)
    });
    // An owner's work is its tiles' input, unless readers aggregate and many gangs run side by side.
    let has_light_owners = rules.computes && !rules.keeps_values && slices >= MONTHS_PER_YEAR;
    let tile_bytes = if has_light_owners { chunk_bytes } else { shard.tile_bytes() };
    let by_bytes = tiles.saturating_mul(tile_bytes) / WANTED_SHARD_BYTES;
    let max_shards = (per_year / slices)
        .min(if is_free { by_bytes } else { u64::MAX })
        .max(MIN_SHARDS_PER_SLICE.min(per_year));
    let has_many_files = |shard: &ShardDimensions| shard.volume(ShardSide::shards) > max_shards;
    if is_rectilinear || !has_many_files(&shard) {
        return;
    }

    let has_small_pieces = |shard: &ShardDimensions| shard.piece_bytes() < SMALL_PIECE_BYTES;
    let pieces = shard.volume(|side| side.tiles.max(side.inputs).saturating_mul(side.slices));
    if rules.may_coalesce
        && has_small_pieces(&shard)
        && (pieces > MAX_UNCOALESCED_PIECES
            || shard.volume(ShardSide::shards) > MAX_UNCOALESCED_TILES)
    {
        shard.grow_while(has_small_pieces, MAX_SHARD_BYTES, MAX_COALESCED_TILE_BYTES);
        shard.grow_while(has_many_files, MAX_SHARD_BYTES, MAX_AUTO_TILE_BYTES);
    }
    if shard.volume(|side| side.len) > 1 {
        axes.iter_mut().zip(shard.sides).for_each(|(axis, side)| axis.coalesce_tiles(side.len));
        return;
    }
    let max_input_bytes = if rules.keeps_values { MAX_HELD_SHARD_BYTES } else { u64::MAX };
    if chunk_bytes < LARGE_CHUNK_BYTES || is_free {
        shard.grow_while(has_many_files, MAX_SHARD_BYTES, max_input_bytes);
    }
    if chunk_bytes >= LARGE_CHUNK_BYTES && rules.streams_files {
        let overloads_leader = |shard: &ShardDimensions| {
            shard.volume(ShardSide::shards_per_slice) > MAX_FILES_PER_SUB_SHUFFLE
        };
        shard.grow_while(overloads_leader, u64::MAX, MAX_HELD_SHARD_BYTES);
    }
    axes.iter_mut().zip(shard.sides).for_each(|(axis, side)| axis.tiles_per_shard = side.len);
}

/// Gives shards so many `chunks` along each axis, at multiples of which all slices must begin.
pub(super) fn set_shards(axes: &mut [AxisPlan], chunks: &[u64], rules: &TileRules) {
    let sides = axes.iter().map(|axis| ShardSide::new(axis, false)).collect();
    let mut shard = ShardDimensions { sides, chunk_bytes: 0, element_bytes: rules.element_bytes };
    let has_small_pieces = shard.piece_bytes() < SMALL_PIECE_BYTES;
    for (side, &len) in shard.sides.iter_mut().zip(chunks).filter(|(side, _)| side.next.is_some()) {
        side.len = len.min(side.tiles);
    }
    let coalesces =
        rules.may_coalesce && has_small_pieces && shard.tile_bytes() <= MAX_AUTO_TILE_BYTES;
    for (axis, side) in axes.iter_mut().zip(shard.sides) {
        if coalesces {
            axis.coalesce_tiles(side.len);
        } else {
            axis.tiles_per_shard = side.len;
        }
    }
}

/// The shape of a shard while it is being chosen.
struct ShardDimensions {
    sides: Vec<ShardSide>,
    /// The size of one result chunk.
    chunk_bytes: u64,
    /// The size of one input element.
    element_bytes: u64,
}

impl ShardDimensions {
    fn grow_while(
        &mut self,
        is_too_small: impl Fn(&Self) -> bool,
        max_file_bytes: u64,
        max_input_bytes: u64,
    ) {
        let max_tiles = (max_file_bytes / self.chunk_bytes.saturating_add(INDEX_ENTRY_BYTES))
            .min(max_input_bytes / self.tile_bytes());
        while is_too_small(self) {
            let tiles = self.volume(|side| side.len);
            let can_grow = |side: &&mut ShardSide| {
                side.next.is_some_and(|next| tiles / side.len * next <= max_tiles)
            };
            match self.sides.iter_mut().rev().filter(can_grow).min_by_key(|side| side.len) {
                Some(side) => side.grow(),
                None => break,
            }
        }
    }

    /// The input of the largest tile.
    fn tile_bytes(&self) -> u64 {
        self.volume(|side| side.tile_length).saturating_mul(self.element_bytes)
    }

    /// The size of an input chunk's piece of the shard, if the shard were one tile.
    fn piece_bytes(&self) -> u64 {
        let overlap =
            |side: &ShardSide| side.len.saturating_mul(side.tile_length).min(side.input_length);
        self.volume(overlap).saturating_mul(self.element_bytes)
    }

    fn volume(&self, measure: impl Fn(&ShardSide) -> u64) -> u64 {
        product(self.sides.iter().map(measure))
    }
}

/// One axis of a shard. `len` is the shard's length on it, in tiles.
struct ShardSide {
    len: u64,
    /// The next greater length that is allowed, if there is one.
    next: Option<u64>,
    /// The most tiles in a slice of this axis. `inputs` is the same for input chunks.
    tiles: u64,
    inputs: u64,
    /// The number of slices whose files are counted together: 1 on the time axis, otherwise all.
    slices: u64,
    /// The greatest common divisor of the slice boundaries, or 0 if there is one slice. The length
    /// must divide it, so that no shard lies in two sub-shuffles.
    boundary_gcd: u64,
    /// The length of the longest tile, in source elements. `input_length` is the same for input
    /// chunks.
    tile_length: u64,
    input_length: u64,
}

impl ShardSide {
    fn new(axis: &AxisPlan, is_time: bool) -> Self {
        let mut side = Self {
            len: 0,
            next: Some(1),
            tiles: axis.max_tiles(),
            inputs: axis.max_inputs(),
            slices: if is_time { 1 } else { axis.slices() },
            boundary_gcd: axis.slice_boundaries().iter().copied().fold(0, gcd),
            tile_length: axis.tiling.tiles.longest(),
            input_length: axis.inputs.longest(),
        };
        side.grow();
        // The tiles of a shard have chunks of one shape, which groupings along this axis may not give.
        side.next =
            side.next.filter(|_| axis.groupings.is_empty() && axis.tiling.sections.is_empty());
        side
    }

    fn grow(&mut self) {
        self.len = self.next.unwrap_or(self.len);
        self.next = (self.len + 1..=self.tiles).find(|len| self.boundary_gcd.is_multiple_of(*len));
    }

    fn shards_per_slice(&self) -> u64 {
        self.tiles.div_ceil(self.len)
    }

    fn shards(&self) -> u64 {
        self.shards_per_slice() * self.slices
    }
}
