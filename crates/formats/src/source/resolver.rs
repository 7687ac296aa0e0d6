//! The [`ChunkReader`] of a format in which each input chunk is one byte range, and all chunks of a
//! variable have the same codecs.

use std::ops::Range;

use gridshift_grid::{Input, Region};
use gridshift_storage::{AccessCheck, Location, ObjectBody, ObjectReader, Version};

use super::chunk_source::{ChunkReader, DecodeMemory, FetchedBytes, shared_versions};
use crate::{
    FetchedChunk, Result, SourceError,
    codec::{CodecPipeline, Decompressors, StoredChunk},
};

/// Finds the stored bytes of each chunk of one variable.
pub(crate) trait ChunkResolver: Send + Sync {
    /// How the stored bytes of a chunk are decoded.
    fn codecs(&self) -> &CodecPipeline;

    /// The decoded size of the largest chunk.
    fn max_chunk_bytes(&self) -> u64;

    /// The key of the object that holds `input`. Several chunks may share an object.
    fn key(&self, input: &Input) -> String;

    /// Whether several chunks can have the same [`key`](Self::key).
    fn shares_objects(&self) -> bool;

    /// Opens the stored bytes of `input` in the object `key`. Returns the object's version, and no
    /// body if the chunk is absent. An index that led there must be of that same version.
    fn open<'a>(
        &self,
        objects: &'a ObjectReader,
        key: &'a str,
        input: &Input,
    ) -> impl Future<Output = Result<(Version, Option<ObjectBody<'a>>)>> + Send;

    /// The most that one call of [`open`](Self::open) allocates.
    fn lookup_bytes(&self) -> u64;

    /// The most that the resolver keeps between calls.
    fn cache_bytes(&self) -> u64;

    /// Shrinks `chunk` towards `wanted`, as far as [`open`](Self::open) can still give it by itself.
    fn narrow(&self, chunk: &mut Region, wanted: &Region);
}

impl<R: ChunkResolver> ChunkReader for R {
    fn element_bytes(&self) -> usize {
        self.codecs().element_bytes()
    }

    fn is_in_place(&self) -> bool {
        self.codecs().is_in_place()
    }

    fn max_range_bytes(&self) -> u64 {
        self.codecs().max_stored_bytes(self.max_chunk_bytes())
    }

    fn decode_memory(&self, chunk_bytes: u64) -> DecodeMemory {
        let codecs = self.codecs();
        DecodeMemory {
            buffered_bytes: codecs.buffered_bytes(chunk_bytes),
            scratch_bytes: codecs.scratch_bytes(chunk_bytes),
            heap_bytes: codecs.heap_bytes(chunk_bytes) + self.cache_bytes(),
        }
    }

    fn fetch_heap_bytes(&self) -> u64 {
        self.lookup_bytes()
    }

    async fn object_of(&self, objects: &ObjectReader, input: &Input) -> Option<Location> {
        Some(objects.address(&self.key(input)))
    }

    async fn versions(&self, objects: &ObjectReader, inputs: &[Input]) -> Result<Vec<Version>> {
        let keys: Vec<_> = inputs.iter().map(|input| self.key(input)).collect();
        if self.shares_objects() {
            shared_versions(objects, &keys).await
        } else {
            Ok(objects.versions(keys).await?)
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
        let key = self.key(input);
        if self.shares_objects() { format!("{key} (inner chunk {:?})", input.index) } else { key }
    }

    async fn fetch(
        &self,
        objects: &ObjectReader,
        input: &Input,
        into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let key = self.key(input);
        let (version, body) = self.open(objects, &key, input).await?;
        let Some(body) = body else { return Ok(FetchedChunk::stored(version, None)) };
        let chunk_bytes = input.region.elements() * self.element_bytes() as u64;
        let len = body.len as usize;
        let fits = self.codecs().check_stored_len(body.len, chunk_bytes);
        let Some(into) = into else {
            // A file of the wrong length may be vast. It is never read, so no hash of it can match.
            let version = if fits.is_ok() { body.content_version().await? } else { body.version };
            return Ok(FetchedChunk::stored(version, Some(len)));
        };
        fits.map_err(|problem| SourceError::corrupt(objects.address(&self.name(input)), problem))?;
        let version = body.read_into(&mut into[..len]).await?;
        Ok(FetchedChunk::stored(version, Some(len)))
    }

    fn decode(
        &self,
        input: &Input,
        FetchedBytes { buffer, len, wanted }: FetchedBytes,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<(), String> {
        let codecs = self.codecs();
        if codecs.is_in_place() {
            codecs.to_native_order(into);
            return Ok(());
        }
        let wanted = wanted
            .map_or(0..into.len(), |wanted| wanted_bytes(input, wanted, codecs.element_bytes()));
        let chunk = StoredChunk { buffer, len, shape: &input.region.shape(), wanted };
        codecs.decode(chunk, into, scratch, decompressors)
    }

    fn narrow_chunk(&self, chunk: &mut Region, wanted: &Region) {
        self.narrow(chunk, wanted);
    }
}

/// The decoded bytes of `input`, from its first element in `wanted` to its last.
pub(crate) fn wanted_bytes(input: &Input, wanted: &Region, element_bytes: usize) -> Range<usize> {
    let Some(shared) = input.region.intersect(wanted) else { return 0..0 };
    let (mut first, mut last) = (0, 0);
    for (chunk, shared) in input.region.0.iter().zip(&shared.0) {
        first = first * (chunk.end - chunk.start) + (shared.start - chunk.start);
        last = last * (chunk.end - chunk.start) + (shared.end - 1 - chunk.start);
    }
    first as usize * element_bytes..(last as usize + 1) * element_bytes
}
