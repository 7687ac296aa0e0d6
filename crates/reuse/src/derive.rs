//! Making shards from cached results that have other regions, tiles, codecs or statistics.
//!
//! ```text
//!   a group of wanted shards ► reserve ► for each cached file that they touch:    ► encode
//!                                        read ► checksum ► decode ► copy the cells
//! ```
//!
//! A group takes all its memory in one reservation, so it never waits while it holds any. Its chunks
//! go through the same [`ShardBuffers`] as an owner's, so its files have the same bytes (journal 067).

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use gridshift_grid::{
    Region, Shard,
    index::{BoxPoints, length, product},
};
use gridshift_plan::SubShuffle;
use gridshift_reduce::OutputArray;
use gridshift_runtime::{Buffer, BufferPool, MemoryPool, Reservation, size_class};
use gridshift_shuffle::{Outcome, ShardBuffers, Task};
use gridshift_storage::{CacheEntry, ResultFile};

use crate::{
    ResultDescription,
    copier::ShardCopier,
    description::{ELEMENT_BYTES, Layer, Overlap},
};

/// Shards that are derived from other cached results are made in groups of this decoded size, which
/// read each cached file once.
const DERIVE_GROUP_BYTES: u64 = 8 << 20;
/// The groups of one batch take at most the memory pool's size divided by this, unless one shard
/// needs more.
const DERIVE_MEMORY_DIVISOR: u64 = 8;
/// The most cached files that one group reads at once.
const MAX_FILES_IN_FLIGHT: u64 = 16;
/// What the lists of a shard's tiles are taken to allocate, for each tile.
const TILE_LIST_BYTES: u64 = 128;

/// How a task's result is made from cached results that together contain it.
pub(crate) struct Derivation {
    wanted: ResultDescription,
    arrays: Vec<OutputArray>,
    pub(crate) sources: Vec<CachedSource>,
    memory: DeriveMemory,
    /// How many shards are made at once, so that a cached file which they all touch is read once.
    pub(crate) shards_per_group: u32,
    pub(crate) groups_in_flight: usize,
    files_in_flight: u64,
}

/// One of the cached results of a [`Derivation`].
pub(crate) struct CachedSource {
    pub entry: CacheEntry,
    pub description: ResultDescription,
    overlap: Overlap,
}

/// The files of consecutive shards. They hold their memory's reservation.
pub(crate) struct DerivedShards {
    pub files: Vec<ResultFile>,
    pub valid_by_period: Vec<u64>,
}

/// Upper bounds on the memory for each step of making a group of shards.
#[derive(Clone, Copy)]
#[expect(clippy::struct_field_names, reason = "units end a name")]
pub(crate) struct DeriveMemory {
    /// For the decoded chunks of one wanted shard.
    shard_bytes: u64,
    /// For the files of one wanted shard.
    encoded_bytes: u64,
    /// For what the encoder allocates.
    encoder_bytes: u64,
    /// For one cached file.
    file_bytes: u64,
    /// For one decoded chunk of a cached file, and what its decoder allocates.
    decoder_bytes: u64,
}

/// The size of a chunk of `layers` that has this `shape`.
fn chunk_bytes(shape: &[u64], layers: u64) -> u64 {
    product(shape.iter().copied().chain([layers, ELEMENT_BYTES as u64]))
}

impl DeriveMemory {
    pub fn new<'a>(
        wanted: &ResultDescription,
        sources: impl Iterator<Item = &'a ResultDescription>,
    ) -> Self {
        let (mut file_bytes, mut decoder_bytes) = (0, 0);
        for ResultDescription { sub_shuffle, encoder, layers, .. } in sources {
            let max_layers = layers.iter().copied().max().unwrap_or(1);
            let chunk = chunk_bytes(&sub_shuffle.largest_tile().chunk_shape, max_layers);
            let tiles = u64::from(sub_shuffle.max_tiles_per_shard());
            file_bytes =
                file_bytes.max(tiles * encoder.encoded_bound(chunk) + encoder.index_bytes());
            let decoding = encoder.decoding_bytes(chunk) + tiles * TILE_LIST_BYTES;
            decoder_bytes = decoder_bytes.max(size_class(chunk) + decoding);
        }
        let ResultDescription { sub_shuffle, encoder, layers, .. } = wanted;
        let (tile, tiles) =
            (sub_shuffle.largest_tile(), u64::from(sub_shuffle.max_tiles_per_shard()));
        let arrays: Vec<_> =
            layers.iter().map(|&layers| OutputArray { layers, ..OutputArray::COUNT }).collect();
        let encoder_bytes = ShardBuffers::encoding_bytes(encoder, &arrays, &tile);
        let tile_bytes = chunk_bytes(&tile.chunk_shape, layers.iter().sum());
        Self {
            shard_bytes: size_class(tiles * tile_bytes) + tiles * TILE_LIST_BYTES,
            encoded_bytes: ShardBuffers::bytes(encoder, &arrays, &tile, tiles as usize)
                - encoder_bytes,
            encoder_bytes,
            file_bytes,
            decoder_bytes,
        }
    }

    /// The memory for a group of so many `shards`, which reads so many `files` at once.
    pub fn bytes(&self, shards: u64, files: u64) -> u64 {
        let reading = files * self.file_bytes + self.decoder_bytes;
        let encoding = shards * self.encoded_bytes + self.encoder_bytes;
        shards * self.shard_bytes + reading.max(encoding)
    }
}

/// One cached file: an array of a shard of a source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CachedFile {
    source: usize,
    shard: u32,
    array: usize,
}

impl Derivation {
    /// Fails unless the `cached` results contain the result of `task`, and a memory pool of
    /// `pool_bytes` is enough. The coordinator's index, which chose the results, is only a hint.
    pub(crate) fn new(
        task: &Task,
        cached: Vec<(CacheEntry, ResultDescription)>,
        pool_bytes: u64,
    ) -> Result<Self, Outcome> {
        let wanted = ResultDescription::of(task).ok_or(Outcome::CacheMiss)?;
        let descriptions: Vec<_> = cached.iter().map(|(_, description)| description).collect();
        let memory = DeriveMemory::new(&wanted, descriptions.iter().copied());
        if wanted.cover(&descriptions).is_none() || memory.bytes(1, 1) > pool_bytes {
            return Err(Outcome::CacheMiss);
        }
        let check = |(entry, description): (CacheEntry, ResultDescription)| {
            let files = description.sub_shuffle.shards() as usize * description.layers.len();
            let is_sound = entry.files.len() == files
                && entry.files.iter().all(|&(len, _)| len <= memory.file_bytes);
            match wanted.overlap(&description).filter(|_| is_sound) {
                Some(overlap) => Ok(CachedSource { entry, description, overlap }),
                None => Err(Outcome::BadCacheEntry(entry.key)),
            }
        };
        let sources = cached.into_iter().map(check).collect::<Result<_, _>>()?;

        let share_bytes = pool_bytes / DERIVE_MEMORY_DIVISOR;
        let group_bytes = DERIVE_GROUP_BYTES.min(share_bytes / 2);
        let mut shards = (group_bytes / memory.shard_bytes).clamp(1, u32::MAX.into());
        let mut files = (group_bytes / memory.file_bytes).clamp(1, MAX_FILES_IN_FLIGHT);
        if memory.bytes(shards, files) > pool_bytes {
            (shards, files) = (1, 1);
        }
        Ok(Self {
            arrays: task.pipeline.outputs().into_iter().map(|(array, _)| array).collect::<Vec<_>>(),
            shards_per_group: shards as u32,
            groups_in_flight: (share_bytes / memory.bytes(shards, files)).max(1) as usize,
            files_in_flight: files,
            wanted,
            sources,
            memory,
        })
    }

    /// Makes the files of one group of `shards`.
    pub(crate) async fn derive(
        self: &Arc<Self>,
        copier: &ShardCopier,
        shards: Range<u32>,
    ) -> Result<DerivedShards, Outcome> {
        let ShardCopier { cache, worker, scope, priority, .. } = copier;
        let budgets = &worker.budgets;
        let bytes = self.memory.bytes(shards.len() as u64, self.files_in_flight);
        let memory = budgets.memory_queue.reserve(bytes, priority).await.into_pool();
        let (derivation, buffer_pool) = (self.clone(), budgets.buffer_pool.clone());
        let begin = move || {
            let group = ShardGroup::new(derivation, buffer_pool, memory, shards);
            (group.cached_files(), group)
        };
        let (files, mut group) = scope.blocking(begin).await;

        for files in files.chunks(self.files_in_flight as usize) {
            // The store allocates the bytes. An empty buffer makes the buffer pool count them.
            let held = group.buffer(files.len() as u64 * self.memory.file_bytes, 0);
            let read = |&file: &CachedFile| async move {
                let entry = &self.sources[file.source].entry;
                cache.file(entry, self.number_of(file)).await.map(|bytes| (file, bytes))
            };
            let files = try_join_all(files.iter().map(read)).await?;
            let _permit = budgets.cpu_permits.acquire(priority).await;
            let copy = move || {
                let _held = held;
                files.into_iter().try_for_each(|(file, bytes)| group.copy_from(file, bytes))?;
                Ok::<_, Outcome>(group)
            };
            group = scope.blocking(copy).await?;
        }
        let _permit = budgets.cpu_permits.acquire(priority).await;
        scope.blocking(move || group.encode()).await
    }

    /// The number of `file` in its entry.
    fn number_of(&self, CachedFile { source, shard, array }: CachedFile) -> usize {
        shard as usize * self.sources[source].description.layers.len() + array
    }
}

/// Consecutive wanted shards, whose chunks are being filled in. All its methods block.
struct ShardGroup {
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

    /// The bounding box of its cells.
    fn cells(&self, sub_shuffle: &SubShuffle) -> Region {
        let tiles = &self.shard.tiles;
        sub_shuffle.cells_of(tiles[0].0).hull(&sub_shuffle.cells_of(tiles[tiles.len() - 1].0))
    }
}

/// Where `layer` lies among the chunks of one tile, which have this `shape` and so many `layers`.
fn layer_range(shape: &[u64], layers: &[u64], Layer { array, layer }: Layer) -> Range<usize> {
    let before = layers[..array].iter().sum::<u64>() + layer as u64;
    chunk_bytes(shape, before) as usize..chunk_bytes(shape, before + 1) as usize
}

impl ShardGroup {
    /// Shards whose chunks hold only their fill values, which remain as their padding.
    fn new(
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
            for array in derivation.arrays.iter().cycle().take(shard.tiles.len() * layers.len()) {
                let chunk;
                (chunk, rest) = rest.split_at_mut(chunk_bytes(&chunk_shape, array.layers) as usize);
                chunk.as_chunks_mut().0.fill(array.fill.to_ne_bytes());
            }
            DecodedShard { shard, chunk_shape, chunks }
        };
        let shards: Vec<_> = shards.map(blank).collect();
        let cells = shards.iter().map(|shard| shard.cells(sub_shuffle)).reduce(|a, b| a.hull(&b));
        let cells = cells.expect("a group has a shard");
        Self { derivation, buffer_pool, memory, first_shard, shards, cells }
    }

    /// A buffer of `len`, which takes `bytes` of the group's reservation.
    fn buffer(&self, bytes: u64, len: usize) -> Buffer {
        self.buffer_pool.buffer(take(&self.memory, bytes), len)
    }

    /// The cached files that hold any of the group's values.
    fn cached_files(&self) -> Vec<CachedFile> {
        let mut files = BTreeSet::new();
        for (source, CachedSource { description, overlap, .. }) in
            self.derivation.sources.iter().enumerate()
        {
            let cached = &description.sub_shuffle;
            let cells = self.shards.iter().map(|it| it.cells(&self.derivation.wanted.sub_shuffle));
            let common = cells.filter_map(|cells| overlap.cells.within_ours(&cells));
            let tiles = common.flat_map(|common| cached.tiles_holding(&common.theirs));
            for shard in tiles.map(|tile| cached.shard_of(tile)) {
                let layers = overlap.layers.iter().filter_map(|(_, from)| *from);
                files.extend(layers.map(|Layer { array, .. }| CachedFile { source, shard, array }));
            }
        }
        files.into_iter().collect()
    }

    /// Verifies a cached `file`, decodes those of its chunks that the group needs, and copies their
    /// cells.
    fn copy_from(&mut self, file: CachedFile, bytes: Option<Bytes>) -> Result<(), Outcome> {
        let derivation = self.derivation.clone();
        let CachedSource { entry, description, overlap } = &derivation.sources[file.source];
        let ResultDescription { sub_shuffle: cached, encoder, layers, .. } = description;
        let (_, checksum) = entry.files[derivation.number_of(file)];
        let verified = bytes.map(|it| ResultFile::new("", it)).filter(|it| it.checksum == checksum);
        let bytes = verified.ok_or(Outcome::BadCacheEntry(entry.key))?.bytes;

        let shard = cached.shard(file.shard);
        let len = chunk_bytes(&cached.tile(shard.tiles[0].0).chunk_shape, layers[file.array]);
        let mut chunk = self.buffer(derivation.memory.decoder_bytes, len as usize);
        let needed = overlap.cells.within_ours(&self.cells).expect("the group needs this file");
        for (number, place) in &shard.tiles {
            let cells = cached.cells_of(*number);
            let Some(common) = needed.within_theirs(&cells) else { continue };
            let tile = cached.tile(*number);
            (encoder.decode(file.array, &tile, place, &bytes, &mut chunk))
                .map_err(|_| Outcome::BadCacheEntry(entry.key))?;
            let wanted = &derivation.wanted;
            for into in wanted.sub_shuffle.tiles_holding(&common.ours) {
                let Some((shard, position)) = self.find(into) else { continue };
                let into_cells = wanted.sub_shuffle.cells_of(into);
                let piece = common.within_ours(&into_cells).expect("the tile holds some of them");
                let shape = shard.chunk_shape.clone();
                for &(to, from) in &overlap.layers {
                    let Some(from) = from.filter(|from| from.array == file.array) else { continue };
                    let from = layer_range(&tile.chunk_shape, &[], Layer { array: 0, ..from });
                    let to = layer_range(&shape, &wanted.layers, to);
                    let from_rows = rows(&piece.theirs, &cells, &tile.chunk_shape);
                    let (from, to) = (&chunk[from], &mut shard.tile_mut(position)[to]);
                    for (from_row, to_row) in from_rows.zip(rows(&piece.ours, &into_cells, &shape))
                    {
                        to[to_row].copy_from_slice(&from[from_row]);
                    }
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
        let position = shard.shard.tiles.binary_search_by_key(&tile, |it| it.0).ok()?;
        Some((shard, position))
    }

    /// Encodes the shards, and adds up their counts of valid elements.
    fn encode(self) -> Result<DerivedShards, Outcome> {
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
                let (mut rest, mut counts) = (&*decoded.tile_mut(position), &[][..]);
                for chunk in buffers.chunks() {
                    (counts, rest) = rest.split_at(chunk.len());
                    chunk.copy_from_slice(counts);
                }
                let (period, cells) = (sub_shuffle.period_of(tile), sub_shuffle.cells_of(tile));
                valid_by_period.resize(valid_by_period.len().max(period + 1), 0);
                valid_by_period[period] +=
                    valid_elements(counts, &cells).ok_or(Outcome::CacheMiss)?;
                buffers.encode(encoder, &sub_shuffle.tile(tile))?;
            }
            files.extend(buffers.into_files(encoder, &decoded.shard));
        }
        Ok(DerivedShards { files, valid_by_period })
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
    let (len, sum) = written.fold((0, 0_u64), |(len, sum), it| (len + 1, sum.saturating_add(it)));
    (len == cells.elements()).then_some(sum)
}
