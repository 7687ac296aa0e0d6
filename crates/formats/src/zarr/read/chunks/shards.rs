//! Finding an inner chunk in its shard. An index is used only with the version of the shard that it
//! was read from.
//!
//! The format is in
//! <https://zarr-specs.readthedocs.io/en/latest/v3/codecs/sharding-indexed/index.html>.

use std::{ops::Range, sync::Arc};

use gridshift_grid::{
    AxisChunks, Input,
    index::{length, product},
};
use gridshift_storage::{ByteSpan, ObjectReader, Version};
use tokio::sync::OnceCell;

use crate::{
    FetchedChunk, Result, SourceError, chunk_parts::ChunkFetch, codec::CodecPipeline,
    lru::SingleFlightLru,
};

/// The memory in which a reader keeps the indexes of Zarr shards. It always keeps one.
const SHARD_INDEX_CACHE_BYTES: u64 = 4 << 20;
/// What a cached index takes beside its entries: chiefly its key.
const BOOKKEEPING_BYTES: u64 = 1024;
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
    cached_indexes: u64,
    /// An absent shard has no index.
    cache: SingleFlightLru<ShardId, Option<Arc<ShardIndex>>>,
}

/// The key of a shard's object, and where the shard starts and ends if it is only a range of that.
type ShardId = (String, Option<(u64, u64)>);

/// A shard's index as the cache has it.
struct CachedIndex {
    id: ShardId,
    cell: Arc<OnceCell<Option<Arc<ShardIndex>>>>,
    index: Option<Arc<ShardIndex>>,
    /// Whether this lookup has read it.
    is_fresh: bool,
}

/// Where an inner chunk lies.
pub(crate) struct InnerChunkLocation {
    pub shard: Vec<u64>,
    /// How many inner chunks the shard has on each axis.
    grid: Vec<u64>,
    entry: usize,
}

struct ShardIndex {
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
        let shards = product(cuts.iter().map(AxisChunks::count));
        let cached_indexes =
            (SHARD_INDEX_CACHE_BYTES / (index_bytes + BOOKKEEPING_BYTES)).min(shards).max(1);
        let cache = SingleFlightLru::new(cached_indexes as usize);
        Ok(Self {
            cuts,
            inner_shape,
            index_decoder,
            index_at_start,
            index_bytes,
            cached_indexes,
            cache,
        })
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
        self.cached_indexes * (self.index_bytes + BOOKKEEPING_BYTES)
    }

    /// The index of the shard `key`, which is read unless it is cached or being read.
    async fn index(
        &self,
        objects: &ObjectReader,
        (key, range): (&str, Option<&Range<u64>>),
        place: &InnerChunkLocation,
    ) -> Result<CachedIndex> {
        let id = (key.to_owned(), range.map(|range| (range.start, range.end)));
        let (cell, mut is_fresh) = (self.cache.cell(id.clone()), false);
        let load = || {
            is_fresh = true;
            self.load(objects, (key, range), place)
        };
        let index = cell.get_or_try_init(load).await?.clone();
        Ok(CachedIndex { id, cell, index, is_fresh })
    }

    /// The version of a shard, and the bytes of `input` in that version of its object. The index may be
    /// stale. `None` if it has no sound entry for `input`.
    pub(crate) async fn find(
        &self,
        objects: &ObjectReader,
        shard: (&str, Option<&Range<u64>>),
        input: &Input,
    ) -> Result<Option<(Version, Range<u64>)>> {
        let place = self.locate(input);
        let index = self.index(objects, shard, &place).await?.index;
        Ok(index.and_then(|index| Some((index.version, index.bytes_of(place.entry)?))))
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
        let mut is_second_try = false;
        loop {
            let cached = self.index(objects, (key, range), &place).await?;
            let outcome = match &cached.index {
                Some(index) => index.follow(shard, place.entry, into.as_deref_mut()).await,
                None => (shard.check)(Version::ABSENT, 0)
                    .map(|()| FetchedChunk::stored(Version::ABSENT, None)),
            };
            if outcome.is_ok() && cached.index.is_some() {
                return outcome;
            }
            // Any failure may mean that the index is stale, and an absent shard may have been written.
            self.cache.forget_cell(&cached.id, &cached.cell);
            if cached.is_fresh || std::mem::replace(&mut is_second_try, true) {
                return outcome;
            }
        }
    }

    /// Whether the shard `key`, which was listed in this `version`, holds `input`. Reads only its index.
    pub(crate) async fn holds(
        &self,
        objects: &ObjectReader,
        (key, version): (&str, Version),
        input: &Input,
    ) -> Result<bool> {
        let place = self.locate(input);
        let CachedIndex { id, cell, mut index, is_fresh } =
            self.index(objects, (key, None), &place).await?;
        if !is_fresh && index.as_ref().is_none_or(|index| index.version != version) {
            self.cache.forget_cell(&id, &cell);
            index = self.index(objects, (key, None), &place).await?.index;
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
        Ok(Some(Arc::new(ShardIndex { version, shard, entries })))
    }
}

impl ShardIndex {
    /// The bytes of the object that `entry` points to. `None` if it is absent, or points outside the shard.
    fn bytes_of(&self, entry: usize) -> Option<Range<u64>> {
        let [offset, len] = self.entries[entry];
        let end = offset.checked_add(len).filter(|&end| len > 0 && end <= length(&self.shard))?;
        Some(self.shard.start + offset..self.shard.start + end)
    }

    /// Fetches what `entry` points to. Fails unless the shard is still of this index's version.
    async fn follow(
        &self,
        shard: ChunkFetch<'_>,
        entry: usize,
        into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let ChunkFetch { objects, key, .. } = shard;
        let check = |version, object_bytes| {
            if version != self.version {
                return Err(gridshift_storage::Error::Changing(objects.address(key)).into());
            }
            (shard.check)(version, object_bytes)
        };
        if self.entries[entry] == NOT_STORED {
            check(objects.version(key).await?, u64::MAX)?;
            return Ok(FetchedChunk::stored(self.version, None));
        }
        let outside = || SourceError::corrupt(objects.address(key), "its index points outside it");
        let bytes = self.bytes_of(entry).ok_or_else(outside)?;
        ChunkFetch { place: Some(&bytes), check: &check, ..shard }.run(into).await
    }
}
