//! Finding the stored bytes of a Zarr array's chunks.

#[cfg(test)]
mod fuzz;
mod layout;
mod shards;
#[cfg(test)]
mod tests;

use gridshift_grid::{
    AxisChunks, Input, Region,
    index::{length, unravel},
};
use gridshift_storage::{ByteSpan, ObjectBody, ObjectReader, Version, key_in};
use zarrs::array::ChunkKeyEncoding;

pub(crate) use self::layout::{ChunkLayout, numeric_type};
use self::shards::Shards;
use crate::{Result, SourceError, codec::CodecPipeline, source::ChunkResolver};

/// The [`ChunkResolver`] of a Zarr array. A chunk is a whole object, or a range of a shard.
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
        let in_shard = self.layout.shards.as_ref().map(|shards| shards.locate(input).shard);
        in_shard.unwrap_or_else(|| input.index.clone())
    }

    /// The key of the stored chunk with this `index`.
    pub fn stored_key(&self, index: &[u64]) -> String {
        key_in(&self.folder, self.keys.encode(self.zarr_index(index)).as_str())
    }

    /// `index` without the axis that a scalar is read along, and that Zarr does not know.
    pub fn zarr_index<'a>(&self, index: &'a [u64]) -> &'a [u64] {
        if self.layout.is_scalar { &[] } else { index }
    }

    async fn open_unsharded<'a>(
        &self,
        objects: &'a ObjectReader,
        key: &'a str,
        input: &Input,
    ) -> Result<Option<ObjectBody<'a>>> {
        let codecs = self.codecs();
        let Some((range, chunk_bytes)) = self.layout.narrowed_range(input) else {
            let decoded_bytes = input.region.elements() * codecs.element_bytes() as u64;
            let span = ByteSpan::WholeUpTo(codecs.max_stored_bytes(decoded_bytes));
            return Ok(objects.get(key, span).await?);
        };
        let Some(body) = objects.get(key, ByteSpan::Range(range)).await? else { return Ok(None) };
        // An offset in a chunk means nothing if the chunk has the wrong size.
        (codecs.check_stored_len(body.object_bytes, chunk_bytes))
            .map_err(|problem| SourceError::corrupt(objects.address(key), problem))?;
        Ok(Some(body.versioned_as_whole()))
    }
}

impl ChunkResolver for ZarrChunks {
    fn codecs(&self) -> &CodecPipeline {
        &self.layout.codecs
    }

    fn max_chunk_bytes(&self) -> u64 {
        self.layout.max_chunk_bytes
    }

    fn key(&self, input: &Input) -> String {
        self.stored_key(&self.stored_index(input))
    }

    fn shares_objects(&self) -> bool {
        self.layout.shards.is_some()
    }

    async fn open<'a>(
        &self,
        objects: &'a ObjectReader,
        key: &'a str,
        input: &Input,
    ) -> Result<(Version, Option<ObjectBody<'a>>)> {
        if let Some(shards) = &self.layout.shards {
            return shards.get(objects, (key, None), input).await;
        }
        let body = self.open_unsharded(objects, key, input).await?;
        Ok((body.as_ref().map_or(Version::ABSENT, |body| body.version), body))
    }

    fn lookup_bytes(&self) -> u64 {
        self.layout.shards.as_ref().map_or(0, Shards::loading_bytes)
    }

    fn cache_bytes(&self) -> u64 {
        self.layout.shards.as_ref().map_or(0, Shards::cache_bytes)
    }

    fn narrow(&self, chunk: &mut Region, wanted: &Region) {
        self.layout.narrow(chunk, wanted);
    }
}
