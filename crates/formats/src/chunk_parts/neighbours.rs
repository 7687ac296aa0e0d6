//! Fetching neighbouring chunks of one object, such as those of a shard, in one request.

use std::ops::Range;

use gridshift_grid::index::length;
use gridshift_storage::{ByteSpan, ObjectReader, Version, with_retries};

use super::{ChunkSelection, cost::STORE_REQUEST_BYTES, record};
use crate::{FetchedChunk, Result, codec::CodecPipeline};

/// A longer request would save under a tenth of its cost by growing, and use one connection for longer.
const MAX_REQUEST_BYTES: u64 = 16 * STORE_REQUEST_BYTES;

/// Where a chunk lies that may be fetched with its neighbours.
pub(crate) struct ChunkPlace<'a> {
    /// The object's store, unless that is the source's own.
    pub store: Option<&'a ObjectReader>,
    pub key: String,
    pub bytes: Range<u64>,
    /// The version of the object in which the chunk lies there. It is not recent.
    pub listed: Version,
    /// The version that the chunk then has.
    pub version: Version,
    pub codecs: &'a CodecPipeline,
}

impl ChunkPlace<'_> {
    /// Whether the chunk of `selection` can be fetched whole, and its parts would cost no less.
    pub fn may_join(&self, selection: &ChunkSelection) -> bool {
        let chunk_bytes = selection.chunk.elements() * self.codecs.element_bytes() as u64;
        let has_parts = !selection.is_all && self.codecs.parts().is_some();
        !(self.listed.is_recent() || selection.is_clipped())
            && (!has_parts || length(&self.bytes) <= STORE_REQUEST_BYTES)
            && self.codecs.check_stored_len(length(&self.bytes), chunk_bytes).is_ok()
    }

    fn object(&self) -> (Option<String>, &str, Version) {
        (self.store.map(|store| store.address("").to_string()), &self.key, self.listed)
    }
}

/// Chunks that one request fetches, each with a `T` of the caller's.
pub(crate) struct Neighbours<'a, T> {
    pub bytes: Range<u64>,
    pub chunks: Vec<(ChunkPlace<'a>, T)>,
}

impl<'a, T> Neighbours<'a, T> {
    /// Groups `chunks` into requests of up to `max_bytes`. A gap is fetched if it costs less than a request.
    pub fn group(mut chunks: Vec<(ChunkPlace<'a>, T)>, max_bytes: u64) -> Vec<Self> {
        chunks.sort_by(|(a, _), (b, _)| (&a.key, a.bytes.start).cmp(&(&b.key, b.bytes.start)));
        let mut groups = Vec::<Self>::new();
        for (place, own) in chunks {
            match groups.last_mut().filter(|group| group.takes(&place, max_bytes)) {
                Some(group) => {
                    group.bytes.end = group.bytes.end.max(place.bytes.end);
                    group.chunks.push((place, own));
                }
                None => {
                    groups.push(Self { bytes: place.bytes.clone(), chunks: vec![(place, own)] });
                }
            }
        }
        groups
    }

    fn takes(&self, next: &ChunkPlace, max_bytes: u64) -> bool {
        next.bytes.start.saturating_sub(self.bytes.end) <= STORE_REQUEST_BYTES
            && self.chunks[0].0.object() == next.object()
            && next.bytes.end.max(self.bytes.end) - self.bytes.start
                <= max_bytes.min(MAX_REQUEST_BYTES)
    }

    /// The bytes of all the chunks, with the limits of `limited`. `None` if the object is not as their
    /// index says. Fetching each chunk by itself then finds a new index, or says what is wrong.
    pub async fn fetch(&self, limited: &ObjectReader) -> Result<Option<Vec<u8>>> {
        let (first, bytes) = (&self.chunks[0].0, self.bytes.clone());
        let objects = first.store.unwrap_or(limited).limited_as(limited);
        let expected = (first.listed, length(&bytes));
        let fetch = || async {
            match objects.get(&first.key, ByteSpan::Range(bytes.clone())).await? {
                Some(body) if (body.version, body.len) == expected => body.read().await.map(Some),
                _ => Ok(None),
            }
        };
        match with_retries(fetch).await {
            Err(error) if error.is_transient() => Err(error.into()),
            outcome => Ok(outcome.ok().flatten()),
        }
    }
}

impl ChunkPlace<'_> {
    /// Puts the chunk in `into` as a [fetch](super::ChunkFetch::run) would. `fetched` are the object's bytes
    /// from `start` on.
    pub fn copy(&self, (start, fetched): (u64, &[u8]), into: &mut [u8]) -> FetchedChunk {
        let len = length(&self.bytes) as usize;
        into[..len].copy_from_slice(&fetched[(self.bytes.start - start) as usize..][..len]);
        FetchedChunk::stored(self.version, Some(record::finish_whole(self.codecs, into, len)))
    }
}
