//! Fills the chunks of some wanted shards from cached files, and encodes them.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use gridshift_grid::{
    Region, Shard, Tile,
    index::{BoxPoints, length},
};
use gridshift_reduce::{Finisher, MinCount, OutputArray, TileArray};
use gridshift_runtime::{Buffer, BufferPool, MemoryPool, Reservation};
use gridshift_shuffle::{Outcome, ShardBuffers};
use gridshift_storage::ResultFile;

use super::{CachedFile, CachedSource, Derivation, DerivedShards, cells_of, chunk_bytes};
use crate::{
    ResultDescription,
    description::{ELEMENT_BYTES, Layer, Origin},
};

/// Consecutive wanted shards, whose chunks are being filled in. All its methods block.
pub(super) struct ShardGroup {
    derivation: Arc<Derivation>,
    buffer_pool: Arc<BufferPool>,
    /// The group's reservation.
    memory: MemoryPool,
    first_shard: u32,
    shards: Vec<DecodedShard>,
    /// The bounding box of the shards' cells.
    cells: Region,
}

/// The decoded chunks of one wanted shard: for each tile in turn, a chunk of each array.
struct DecodedShard {
    shard: Shard,
    chunk_shape: Vec<u64>,
    chunks: Buffer,
}

impl DecodedShard {
    /// All chunks of the tile at this `position` in the shard.
    fn tile_mut(&mut self, position: usize) -> &mut [u8] {
        let tile_bytes = self.chunks.len() / self.shard.tiles.len();
        &mut self.chunks[position * tile_bytes..][..tile_bytes]
    }
}

/// Where `layer` lies among the chunks of one tile, which have this `shape` and so many `layers`.
fn layer_range(shape: &[u64], layers: &[u64], Layer { array, layer }: Layer) -> Range<usize> {
    let before = layers[..array].iter().sum::<u64>() + layer as u64;
    chunk_bytes(shape, before) as usize..chunk_bytes(shape, before + 1) as usize
}

impl ShardGroup {
    /// Shards whose chunks hold only their fill values, which remain as their padding.
    pub fn new(
        derivation: Arc<Derivation>,
        buffer_pool: Arc<BufferPool>,
        memory: MemoryPool,
        shards: Range<u32>,
    ) -> Self {
        let ResultDescription { sub_shuffle, layers, .. } = &derivation.wanted;
        let first_shard = shards.start;
        let blank = |shard| {
            let shard = sub_shuffle.shard(shard);
            let chunk_shape = sub_shuffle.tile(shard.tiles[0].0).chunk_shape;
            let len = shard.tiles.len() * chunk_bytes(&chunk_shape, layers.iter().sum()) as usize;
            let mut chunks = buffer_pool.buffer(take(&memory, derivation.memory.shard_bytes), len);
            let mut rest = &mut chunks[..];
            for (array, _) in
                derivation.arrays.iter().cycle().take(shard.tiles.len() * layers.len())
            {
                let chunk;
                (chunk, rest) = rest.split_at_mut(chunk_bytes(&chunk_shape, array.layers) as usize);
                chunk.as_chunks_mut().0.fill(array.fill.to_ne_bytes());
            }
            DecodedShard { shard, chunk_shape, chunks }
        };
        let shards: Vec<_> = shards.map(blank).collect();
        let cells = shards
            .iter()
            .map(|decoded| cells_of(sub_shuffle, &decoded.shard))
            .reduce(|a, b| a.hull(&b));
        let cells = cells.expect("a group has a shard");
        Self { derivation, buffer_pool, memory, first_shard, shards, cells }
    }

    /// A buffer of `len`, which takes `bytes` of the group's reservation.
    pub fn buffer(&self, bytes: u64, len: usize) -> Buffer {
        self.buffer_pool.buffer(take(&self.memory, bytes), len)
    }

    /// Verifies a cached `file`, decodes those of its chunks that the group needs, and copies their
    /// cells.
    pub fn copy_from(&mut self, file: CachedFile, bytes: Option<Bytes>) -> Result<(), Outcome> {
        let derivation = self.derivation.clone();
        let CachedSource { entry, description, overlap } = &derivation.sources[file.source];
        let ResultDescription { sub_shuffle: cached, encoder, layers, .. } = description;
        let (_, checksum) = entry.files[derivation.number_of(file)];
        let verified = bytes
            .map(|bytes| ResultFile::new("", bytes))
            .filter(|result| result.checksum == checksum);
        let bytes = verified.ok_or(Outcome::BadCacheEntry(entry.key))?.bytes;

        let shard = cached.shard(file.shard);
        let len = chunk_bytes(&cached.tile(shard.tiles[0].0).chunk_shape, layers[file.array]);
        let mut chunk = self.buffer(derivation.memory.decoder_bytes, len as usize);
        let needed: Vec<_> = overlap.within_ours(&self.cells).collect();
        for (number, place) in &shard.tiles {
            let cells = cached.cells_of(*number);
            let common: Vec<_> =
                needed.iter().filter_map(|own| own.within_theirs(&cells)).collect();
            if common.is_empty() {
                continue;
            }
            let tile = cached.tile(*number);
            (encoder.decode(file.array, &tile, place, &bytes, &mut chunk))
                .map_err(|_| Outcome::BadCacheEntry(entry.key))?;
            let wanted = &derivation.wanted;
            let targets = common.iter().flat_map(|common| {
                wanted.sub_shuffle.tiles_holding(&common.ours).map(move |into| (common, into))
            });
            for (common, into) in targets {
                let Some((shard, position)) = self.find(into) else { continue };
                let into_cells = wanted.sub_shuffle.cells_of(into);
                let piece = common.within_ours(&into_cells).expect("the tile holds some of them");
                let shape = shard.chunk_shape.clone();
                for &(to, from) in &overlap.layers {
                    let Some(from) = from.filter(|from| from.place.array == file.array) else {
                        continue;
                    };
                    let from_rows = rows(&piece.theirs, &cells, &tile.chunk_shape);
                    let rows = from_rows.zip(rows(&piece.ours, &into_cells, &shape));
                    let to = layer_range(&shape, &wanted.layers, to);
                    copy_rows(rows, (&chunk, &tile, from), shard.tile_mut(position), to)
                        .ok_or(Outcome::CacheMiss)?;
                }
            }
        }
        Ok(())
    }

    /// The shard that holds the wanted `tile`, and the tile's position in it, if it is in this group.
    fn find(&mut self, tile: u32) -> Option<(&mut DecodedShard, usize)> {
        let shard =
            self.derivation.wanted.sub_shuffle.shard_of(tile).checked_sub(self.first_shard)?;
        let shard = self.shards.get_mut(shard as usize)?;
        let position = shard.shard.tiles.binary_search_by_key(&tile, |entry| entry.0).ok()?;
        Some((shard, position))
    }

    /// Encodes the shards, and adds up their counts of valid elements.
    pub fn encode(self) -> Result<DerivedShards, Outcome> {
        let Self { derivation, buffer_pool, memory, shards, .. } = self;
        let (ResultDescription { sub_shuffle, encoder, .. }, arrays) =
            (&derivation.wanted, &derivation.arrays);
        let (mut files, mut valid_by_period) = (Vec::new(), Vec::new());
        for mut decoded in shards {
            let (first, tiles) =
                (sub_shuffle.tile(decoded.shard.tiles[0].0), decoded.shard.tiles.len());
            let mut reservation =
                take(&memory, ShardBuffers::bytes(encoder, arrays, &first, tiles));
            let mut buffers =
                ShardBuffers::carve(encoder, arrays, &buffer_pool, &mut reservation, &first, tiles);
            for position in 0..tiles {
                let tile = decoded.shard.tiles[position].0;
                let (geometry, min_count) = (sub_shuffle.tile(tile), derivation.wanted.min_count);
                apply_min_count(min_count, &geometry, arrays, decoded.tile_mut(position));
                let (mut rest, mut counts) = (&*decoded.tile_mut(position), &[][..]);
                for chunk in buffers.chunks() {
                    (counts, rest) = rest.split_at(chunk.len());
                    chunk.copy_from_slice(counts);
                }
                let (period, cells) = (sub_shuffle.period_of(tile), sub_shuffle.cells_of(tile));
                valid_by_period.resize(valid_by_period.len().max(period + 1), 0);
                valid_by_period[period] +=
                    valid_elements(counts, &cells).ok_or(Outcome::CacheMiss)?;
                buffers.encode(encoder, &geometry)?;
            }
            files.extend(buffers.into_files(encoder, &decoded.shard));
        }
        Ok(DerivedShards { files, valid_by_period })
    }
}

/// Fills `rows` of one wanted layer, which is the range `to` of a tile's `chunks`, from a cached
/// `chunk`. A finisher needs the tile's counts, which must be there already. `None` if it fails.
fn copy_rows(
    rows: impl Iterator<Item = (Range<usize>, Range<usize>)>,
    (chunk, tile, from): (&[u8], &Tile, Origin),
    chunks: &mut [u8],
    to: Range<usize>,
) -> Option<()> {
    let layer_bytes = chunk_bytes(&tile.chunk_shape, 1) as usize;
    let layers = &chunk[from.place.layer * layer_bytes..];
    let Some(finisher) = from.finisher else {
        rows.for_each(|(from_row, to_row)| {
            chunks[to.clone()][to_row].copy_from_slice(&layers[from_row]);
        });
        return Some(());
    };
    let (values, counts) = chunks.split_at_mut(chunks.len() - to.len());
    let values = &mut values[to];
    for (from_row, to_row) in rows {
        for (from_byte, to_byte) in from_row.zip(to_row).step_by(ELEMENT_BYTES) {
            let mut general = [0; Finisher::MAX_LAYERS];
            for (layer, bits) in general[..finisher.layers()].iter_mut().enumerate() {
                *bits = element_at(layers, layer * layer_bytes + from_byte);
            }
            let count = Some(element_at(counts, to_byte))
                .filter(|&count| count != OutputArray::COUNT.fill)?;
            let bits = finisher.finish(count, general)?;
            values[to_byte..][..ELEMENT_BYTES].copy_from_slice(&bits.to_ne_bytes());
        }
    }
    Some(())
}

fn element_at(chunk: &[u8], byte: usize) -> u64 {
    u64::from_ne_bytes(*chunk[byte..].first_chunk().expect("the element lies in the chunk"))
}

/// Gives the fill value to the cells of `tile` that have too few valid values, in all its `chunks` but
/// the last, which has the counts.
fn apply_min_count(min_count: MinCount, tile: &Tile, arrays: &[TileArray], chunks: &mut [u8]) {
    if min_count == MinCount::default() {
        return;
    }
    let layer_bytes = chunk_bytes(&tile.chunk_shape, 1) as usize;
    let (values, counts) = chunks.split_at_mut(chunks.len() - layer_bytes);
    let elements_of = |mut cell: u64| {
        let lengths = tile.chunk_shape.iter().zip(&tile.groups).rev().map(|(&len, groups)| {
            let place;
            (cell, place) = (cell / len, (cell % len) as usize);
            groups.as_ref().map_or(1, |groups| groups.get(place).copied().unwrap_or(0))
        });
        lengths.product()
    };
    for byte in (0..layer_bytes).step_by(ELEMENT_BYTES) {
        let needed = match min_count {
            MinCount::AtLeast(needed) => needed,
            MinCount::All => elements_of((byte / ELEMENT_BYTES) as u64),
        };
        if element_at(counts, byte) < needed {
            let fills = arrays.iter().flat_map(|(array, _)| (0..array.layers).map(|_| array.fill));
            for (layer, fill) in values.chunks_mut(layer_bytes).zip(fills) {
                layer[byte..][..ELEMENT_BYTES].copy_from_slice(&fill.to_ne_bytes());
            }
        }
    }
}

/// Takes `bytes` of a group's reservation.
fn take(memory: &MemoryPool, bytes: u64) -> Reservation {
    memory.try_reserve(bytes, 0).expect("a group reserves enough for each of its steps")
}

/// The byte range of each row of `piece`, in one layer of a chunk that has this `shape` and these
/// `cells`.
fn rows(
    piece: &Region,
    cells: &Region,
    shape: &[u64],
) -> impl Iterator<Item = Range<usize>> + use<> {
    let last = shape.len() - 1;
    let row_bytes = length(&piece.0[last]) as usize * ELEMENT_BYTES;
    let starts = BoxPoints::new((0..shape.len()).map(|axis| {
        let start = piece.0[axis].start - cells.0[axis].start;
        let len = if axis == last { 1 } else { length(&piece.0[axis]) };
        (start..start + len, shape[axis])
    }));
    starts.map(move |start| {
        start as usize * ELEMENT_BYTES..start as usize * ELEMENT_BYTES + row_bytes
    })
}

/// The sum of a chunk of `counts`. `None` unless each of its `cells` has been written.
fn valid_elements(counts: &[u8], cells: &Region) -> Option<u64> {
    let counts = counts.as_chunks().0.iter().map(|count| u64::from_ne_bytes(*count));
    let written = counts.filter(|&count| count != OutputArray::COUNT.fill);
    let (len, sum) =
        written.fold((0, 0_u64), |(len, sum), count| (len + 1, sum.saturating_add(count)));
    (len == cells.elements()).then_some(sum)
}
