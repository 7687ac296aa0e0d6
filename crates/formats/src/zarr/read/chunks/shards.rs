//! Finding an inner chunk in its shard. An index is used only with the version of the shard that it
//! was read from.
//!
//! The format is in
//! <https://zarr-specs.readthedocs.io/en/latest/v3/codecs/sharding-indexed/index.html>.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use gridshift_grid::{AxisChunks, Input, index::length};
use gridshift_storage::{ByteSpan, ObjectReader, Version};
use parking_lot::Mutex;

use crate::{FetchedChunk, Result, SourceError, chunk_parts::ChunkFetch, codec::CodecPipeline};

/// The memory in which a reader keeps the indexes of Zarr shards. It always keeps one.
const SHARD_INDEX_CACHE_BYTES: u64 = 4 << 20;
/// The most indexes that are cached, because the cache is searched linearly.
const MAX_CACHED_INDEXES: u64 = 256;
/// What a cached index takes beside its entries: chiefly its key.
const BOOKKEEPING_BYTES: u64 = 2048;
/// An array with more inner chunks in one shard is refused. Its index would pass 1 GiB.
const MAX_INNER_CHUNKS: u64 = 1 << 26;
/// The size of an index entry: an offset and a length.
const ENTRY_BYTES: u64 = 16;
/// The index entry of an inner chunk that is absent.
const NOT_STORED: [u64; 2] = [u64::MAX; 2];

/// The shards of one array, and the indexes last read.
pub(crate) struct Shards {
    pub cuts: Vec<AxisChunks>,
    inner_shape: Vec<u64>,
    index_decoder: CodecPipeline,
    index_at_start: bool,
    /// The most that one index takes, stored or decoded.
    index_bytes: u64,
    /// The cached indexes, oldest first.
    cache: Mutex<VecDeque<Arc<ShardIndex>>>,
}

/// Where an inner chunk lies.
pub(crate) struct InnerChunkLocation {
    pub shard: Vec<u64>,
    /// How many inner chunks the shard has on each axis.
    grid: Vec<u64>,
    entry: usize,
}

struct ShardIndex {
    key: String,
    version: Version,
    /// The range of its object that the shard is.
    shard: Range<u64>,
    entries: Vec<[u64; 2]>,
}

impl Shards {
    pub(crate) fn new(
        cuts: Vec<AxisChunks>,
        inner_shape: Vec<u64>,
        index_decoder: CodecPipeline,
        index_at_start: bool,
    ) -> Result<Self, String> {
        let axes = || cuts.iter().zip(&inner_shape);
        let divides = |(cuts, inner): (&AxisChunks, &u64)| match cuts.step() {
            Some(step) => step % inner == 0,
            None => cuts.lengths().all(|len| len % inner == 0),
        };
        if !axes().all(divides) {
            return Err("its inner chunks do not divide its shards".into());
        }
        let entries = (axes().map(|(cuts, inner)| cuts.longest() / inner))
            .try_fold(1, u64::checked_mul)
            .filter(|&entries| entries <= MAX_INNER_CHUNKS)
            .ok_or("its shards have too many inner chunks")?;
        let index_bytes = index_decoder
            .exact_stored_bytes(entries * ENTRY_BYTES)
            .ok_or("its shard indexes have no fixed size")?;
        let cache = Mutex::default();
        Ok(Self { cuts, inner_shape, index_decoder, index_at_start, index_bytes, cache })
    }

    pub(crate) fn locate(&self, input: &Input) -> InnerChunkLocation {
        let mut place = InnerChunkLocation { shard: Vec::new(), grid: Vec::new(), entry: 0 };
        for ((cuts, inner), range) in self.cuts.iter().zip(&self.inner_shape).zip(&input.region.0) {
            let shard = cuts.chunk_at(range.start);
            let stored = cuts.range(shard);
            let count = (stored.end - stored.start) / inner;
            place.entry =
                (place.entry as u64 * count + (range.start - stored.start) / inner) as usize;
            place.shard.push(shard);
            place.grid.push(count);
        }
        place
    }

    /// The most that fetching one index takes.
    pub(crate) fn loading_bytes(&self) -> u64 {
        2 * self.index_bytes + BOOKKEEPING_BYTES
    }

    /// The most that the cache takes.
    pub(crate) fn cache_bytes(&self) -> u64 {
        self.cache_capacity() * (self.index_bytes + BOOKKEEPING_BYTES)
    }

    fn cache_capacity(&self) -> u64 {
        (SHARD_INDEX_CACHE_BYTES / (self.index_bytes + BOOKKEEPING_BYTES))
            .clamp(1, MAX_CACHED_INDEXES)
    }

    /// Fetches `input` from the shard that `shard` names. That of a virtual array may be only a range of
    /// its object.
    pub(crate) async fn fetch(
        &self,
        shard: ChunkFetch<'_>,
        input: &Input,
        mut into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let (ChunkFetch { objects, key, place: range, .. }, place) = (shard, self.locate(input));
        let is_wanted = |index: &&Arc<ShardIndex>| {
            index.key == key && range.is_none_or(|range| *range == index.shard)
        };
        let cached = self.cache.lock().iter().rev().find(is_wanted).cloned();
        // Any failure with a cached index may mean that it is stale, so the index is then read
        // again.
        if let Some(index) = cached
            && let Ok(chunk) = index.follow(shard, place.entry, into.as_deref_mut()).await
        {
            return Ok(chunk);
        }
        let Some(index) = self.load(objects, (key, range), &place).await? else {
            (shard.check)(Version::ABSENT, 0)?;
            return Ok(FetchedChunk::stored(Version::ABSENT, None));
        };
        self.remember(&index);
        index.follow(shard, place.entry, into).await
    }

    /// Whether the shard `key`, which was listed in this `version`, holds `input`. Reads only its index.
    pub(crate) async fn holds(
        &self,
        objects: &ObjectReader,
        (key, version): (&str, Version),
        input: &Input,
    ) -> Result<bool> {
        let place = self.locate(input);
        let is_wanted = |index: &&Arc<ShardIndex>| index.key == key && index.version == version;
        let mut index = self.cache.lock().iter().rev().find(is_wanted).cloned();
        if index.is_none() {
            index = self
                .load(objects, (key, None), &place)
                .await?
                .inspect(|index| self.remember(index));
        }
        Ok(index.is_some_and(|index| index.entries[place.entry] != NOT_STORED))
    }

    async fn load(
        &self,
        objects: &ObjectReader,
        (key, range): (&str, Option<&Range<u64>>),
        place: &InnerChunkLocation,
    ) -> Result<Option<Arc<ShardIndex>>> {
        let entries: u64 = place.grid.iter().product();
        let len = self.index_decoder.exact_stored_bytes(entries * ENTRY_BYTES);
        let len = len.expect("an index has a fixed size");
        let span = match (range, self.index_at_start) {
            (None, true) => ByteSpan::Range(0..len),
            (None, false) => ByteSpan::Last(len),
            (Some(it), true) => ByteSpan::Range(it.start..it.end.min(it.start.saturating_add(len))),
            (Some(it), false) => ByteSpan::Range(it.start.max(it.end.saturating_sub(len))..it.end),
        };
        let Some(body) = objects.get(key, span).await? else { return Ok(None) };
        let corrupt = |problem: String| {
            SourceError::corrupt(
                objects.address(key),
                format!("as to the shard's index, {problem}"),
            )
        };
        self.index_decoder.check_stored_len(body.len, entries * ENTRY_BYTES).map_err(corrupt)?;

        let (version, shard) = (body.version, range.cloned().unwrap_or(0..body.object_bytes));
        let mut entries = vec![NOT_STORED; entries as usize];
        let shape = [place.grid.as_slice(), &[2]].concat();
        let stored = body.read().await?;
        let into = bytemuck::cast_slice_mut(&mut entries);
        self.index_decoder.decode_all(stored, &shape, into).map_err(corrupt)?;
        Ok(Some(Arc::new(ShardIndex { key: key.to_owned(), version, shard, entries })))
    }

    fn remember(&self, index: &Arc<ShardIndex>) {
        let mut cache = self.cache.lock();
        cache.retain(|other| (&other.key, other.shard.start) != (&index.key, index.shard.start));
        if cache.len() as u64 == self.cache_capacity() {
            cache.pop_front();
        }
        cache.push_back(Arc::clone(index));
    }
}

impl ShardIndex {
    /// Fetches what `entry` points to. Fails unless the shard is still of this index's version.
    async fn follow(
        &self,
        shard: ChunkFetch<'_>,
        entry: usize,
        into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let (ChunkFetch { objects, key, .. }, [offset, len]) = (shard, self.entries[entry]);
        let check = |version, object_bytes| {
            if version != self.version {
                return Err(gridshift_storage::Error::Changing(objects.address(key)).into());
            }
            (shard.check)(version, object_bytes)
        };
        if [offset, len] == NOT_STORED {
            check(objects.version(key).await?, u64::MAX)?;
            return Ok(FetchedChunk::stored(self.version, None));
        }
        if len == 0 || offset.checked_add(len).is_none_or(|end| end > length(&self.shard)) {
            return Err(SourceError::corrupt(objects.address(key), "its index points outside it"));
        }
        let start = self.shard.start + offset;
        ChunkFetch { place: Some(&(start..start + len)), check: &check, ..shard }.run(into).await
    }
}
