//! Making shards from cached results that have other regions, tiles, codecs or statistics.
//!
//! ```text
//!   a group of wanted shards ► reserve ► for each cached file that they touch:    ► encode
//!                                        read ► checksum ► decode ► copy the cells
//! ```
//!
//! A group takes all its memory in one reservation, so it never waits while it holds any. Its chunks
//! go through the same [`ShardBuffers`] as an owner's, so its files have the same bytes (journal 067).

mod group;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use futures::future::try_join_all;
use gridshift_grid::{Region, Shard, index::product};
use gridshift_plan::SubShuffle;
use gridshift_reduce::{OutputArray, TileArray};
use gridshift_runtime::size_class;
use gridshift_shuffle::{Outcome, ShardBuffers, Task};
use gridshift_storage::{CacheEntry, ResultFile};

use self::group::ShardGroup;
use crate::{
    ResultDescription,
    copier::ShardCopier,
    description::{ELEMENT_BYTES, Overlap},
};

/// Shards that are derived from other cached results are made in groups of this decoded size, which
/// read each cached file once. A file that lies across two groups is read by both (journal 089).
const DERIVE_GROUP_BYTES: u64 = 32 << 20;
/// The groups of one batch take at most the memory pool's size divided by this, unless one shard
/// needs more.
const DERIVE_MEMORY_DIVISOR: u64 = 8;
/// The most cached files that one group reads at once.
const MAX_FILES_IN_FLIGHT: u64 = 16;
/// What the lists of a shard's tiles are taken to allocate, for each tile.
const TILE_LIST_BYTES: u64 = 128;

/// How a task's result is made from cached results that together contain it.
pub(crate) struct Derivation {
    pub(crate) wanted: ResultDescription,
    arrays: Vec<TileArray>,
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
    /// The memory for the decoded chunks of one wanted shard.
    shard_bytes: u64,
    /// The memory for the files of one wanted shard.
    encoded_bytes: u64,
    /// The memory for what the encoder allocates.
    encoder_bytes: u64,
    /// The memory for one cached file.
    file_bytes: u64,
    /// The memory for one decoded chunk of a cached file, and what its decoder allocates.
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
        let arrays: Vec<_> = layers
            .iter()
            .map(|&layers| (OutputArray { layers, ..OutputArray::COUNT }, 0))
            .collect();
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
            arrays: task.pipeline.outputs(),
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
            let files = derivation.cached_files(shards.clone());
            (files, ShardGroup::new(derivation, buffer_pool, memory, shards))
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

    /// The cached files that hold any value of these wanted `shards`. Those with counts come first,
    /// because other statistics are finished from the counts.
    fn cached_files(&self, shards: Range<u32>) -> Vec<CachedFile> {
        let (mut files, wanted) = (BTreeSet::new(), &self.wanted.sub_shuffle);
        let boxes: Vec<_> = shards.map(|shard| cells_of(wanted, &wanted.shard(shard))).collect();
        for (source, CachedSource { description, overlap, .. }) in self.sources.iter().enumerate() {
            let (cached, counts) = (&description.sub_shuffle, description.layers.len() - 1);
            let common = boxes.iter().flat_map(|cells| overlap.within_ours(cells));
            let tiles = common.flat_map(|common| cached.tiles_holding(&common.theirs));
            for shard in tiles.map(|tile| cached.shard_of(tile)) {
                let arrays =
                    overlap.layers.iter().filter_map(|(_, from)| Some(from.as_ref()?.place.array));
                files.extend(
                    arrays.map(|array| (array != counts, CachedFile { source, shard, array })),
                );
            }
        }
        files.into_iter().map(|(_, file)| file).collect()
    }

    /// The number of `file` in its entry.
    fn number_of(&self, CachedFile { source, shard, array }: CachedFile) -> usize {
        shard as usize * self.sources[source].description.layers.len() + array
    }
}

/// The bounding box of the cells of `shard`.
fn cells_of(sub_shuffle: &SubShuffle, shard: &Shard) -> Region {
    let tiles = &shard.tiles;
    sub_shuffle.cells_of(tiles[0].0).hull(&sub_shuffle.cells_of(tiles[tiles.len() - 1].0))
}
