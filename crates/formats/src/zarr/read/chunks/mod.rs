//! Finding the stored bytes of a Zarr array's chunks.

#[cfg(test)]
mod fuzz;
mod layout;
#[cfg(test)]
mod part_tests;
mod shards;
#[cfg(test)]
mod tests;

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, Input, Region,
    index::{length, unravel},
};
use gridshift_storage::{AccessCheck, Location, ObjectReader, Version, key_in};
use zarrs::array::ChunkKeyEncoding;

pub(crate) use self::layout::{ChunkLayout, numeric_type};
use self::shards::Shards;
use crate::{
    FetchedChunk, Result, SourceError, Wanted,
    chunk_parts::{self, ChunkFetch, ChunkPlace, Decoded},
    codec::Decompressors,
    source::{ChunkReader, DecodeMemory, FetchedBytes, shared_versions},
};

/// The [`ChunkReader`] of a Zarr array. A chunk is a whole object, or a range of a shard.
pub(crate) struct ZarrChunks {
    /// The array's folder in the store.
    pub folder: String,
    pub keys: ChunkKeyEncoding,
    pub layout: ChunkLayout,
}

impl ZarrChunks {
    /// Where the stored chunks, which may be shards, end on each axis.
    fn stored_grid(&self) -> &[AxisChunks] {
        self.layout.shards.as_ref().map_or(&self.layout.chunks, |shards| &shards.cuts)
    }

    /// Where the last stored chunk begins on `axis`, if an array of that `len` does not fill it.
    pub fn partly_filled_from(&self, axis: usize, len: u64) -> Option<u64> {
        let cuts = &self.stored_grid()[axis];
        let last = cuts.range(cuts.chunk_at(len.checked_sub(1)?));
        (last.end > len).then_some(last.start)
    }

    /// The numbers of the stored chunks that overlap `region`, on each axis.
    pub fn stored_in(&self, region: &Region) -> Region {
        let axes = self.stored_grid().iter().zip(&region.0);
        Region(axes.map(|(cuts, wanted)| cuts.chunks_in(wanted.clone())).collect())
    }

    /// The index of the chunk that is at `position` among these `numbers`, in C order.
    pub fn index_at(numbers: &Region, position: u64) -> Vec<u64> {
        let offsets = unravel(position, numbers.0.iter().map(length));
        offsets.iter().zip(&numbers.0).map(|(offset, all)| all.start + offset).collect()
    }

    /// The index of the stored chunk that holds `input`.
    pub fn stored_index(&self, input: &Input) -> Vec<u64> {
        self.shard_of(input).unwrap_or_else(|| input.index.clone())
    }

    /// The key of the stored chunk with this `index`.
    pub fn stored_key(&self, index: &[u64]) -> String {
        key_in(&self.folder, self.keys.encode(self.zarr_index(index)).as_str())
    }

    /// `index` without the axis that a scalar is read along, and that Zarr does not know.
    pub fn zarr_index<'a>(&self, index: &'a [u64]) -> &'a [u64] {
        if self.layout.is_scalar { &[] } else { index }
    }

    /// The key of the object that holds `input`. The inner chunks of a shard share one.
    pub fn key(&self, input: &Input) -> String {
        self.stored_key(&self.stored_index(input))
    }

    /// Like [`ChunkReader::place_of`], in the shard that is the object `key`, or that `range` of it.
    pub async fn place_in_shard(
        &self,
        objects: &ObjectReader,
        (key, range): (String, Option<&Range<u64>>),
        (input, wanted): (&Input, &Wanted),
    ) -> Result<Option<ChunkPlace<'_>>> {
        let ChunkLayout { shards: Some(shards), codecs, .. } = &self.layout else {
            return Ok(None);
        };
        let found = shards.find(objects, (&key, range), input).await?;
        let place = found.map(|(listed, bytes)| ChunkPlace {
            store: None,
            key,
            bytes,
            listed,
            version: listed,
            codecs,
        });
        Ok(place.filter(|place| place.may_join(&self.layout.selection(input, wanted))))
    }
}

impl ChunkReader for ZarrChunks {
    fn element_bytes(&self) -> usize {
        self.layout.codecs.element_bytes()
    }

    fn is_in_place(&self) -> bool {
        self.layout.codecs.is_in_place()
    }

    fn max_range_bytes(&self) -> u64 {
        self.layout.codecs.max_stored_bytes(self.layout.max_chunk_bytes)
    }

    fn decode_memory(&self, chunk_bytes: u64) -> DecodeMemory {
        let ChunkLayout { codecs, max_chunk_bytes, shards, .. } = &self.layout;
        let mut memory = chunk_parts::decode_memory(codecs, chunk_bytes, *max_chunk_bytes);
        memory.heap_bytes += shards.as_ref().map_or(0, Shards::cache_bytes);
        memory
    }

    fn fetch_heap_bytes(&self) -> u64 {
        let ChunkLayout { codecs, max_chunk_bytes, shards, .. } = &self.layout;
        chunk_parts::fetch_heap_bytes(codecs, *max_chunk_bytes)
            + shards.as_ref().map_or(0, Shards::loading_bytes)
    }

    async fn object_of(&self, objects: &ObjectReader, input: &Input) -> Option<Location> {
        Some(objects.address(&self.key(input)))
    }

    async fn versions(&self, objects: &ObjectReader, inputs: &[Input]) -> Result<Vec<Version>> {
        let keys: Vec<_> = inputs.iter().map(|input| self.key(input)).collect();
        match self.layout.shards {
            Some(_) => shared_versions(objects, &keys).await,
            None => Ok(objects.versions(keys).await?),
        }
    }

    async fn check_readable(
        &self,
        objects: &ObjectReader,
        inputs: &[Input],
        check: &AccessCheck,
    ) -> Result<()> {
        let keys = inputs.iter().map(|input| self.key(input)).collect();
        Ok(objects.check_readable(keys, check).await?)
    }

    fn name(&self, input: &Input) -> String {
        match self.layout.shards {
            Some(_) => format!("{} (inner chunk {:?})", self.key(input), input.index),
            None => self.key(input),
        }
    }

    async fn fetch(
        &self,
        objects: &ObjectReader,
        input: &Input,
        wanted: &Wanted,
        into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let fetch = ChunkFetch {
            objects,
            key: &self.key(input),
            place: None,
            codecs: &self.layout.codecs,
            selection: &self.layout.selection(input, wanted),
            last: &self.layout.last,
            check: &|_, _| Ok(()),
            corrupt: &|problem| SourceError::corrupt(objects.address(&self.name(input)), problem),
        };
        match &self.layout.shards {
            Some(shards) => shards.fetch(fetch, input, into).await,
            None => fetch.run(into).await,
        }
    }

    fn shard_of(&self, input: &Input) -> Option<Vec<u64>> {
        self.layout.shards.as_ref().map(|shards| shards.locate(input).shard)
    }

    async fn place_of(
        &self,
        objects: &ObjectReader,
        input: &Input,
        wanted: &Wanted,
    ) -> Result<Option<ChunkPlace<'_>>> {
        self.place_in_shard(objects, (self.key(input), None), (input, wanted)).await
    }

    fn decode(
        &self,
        input: &Input,
        FetchedBytes { buffer, len, wanted }: FetchedBytes,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<Decoded, String> {
        let chunk = (&self.layout.codecs, &self.layout.selection(input, wanted));
        chunk_parts::decode(chunk, (buffer, len), into, scratch, decompressors)
    }

    fn part_axes(&self, _: usize) -> Option<Vec<usize>> {
        self.layout.codecs.parts().map(|_| self.layout.stored_axes())
    }
}
