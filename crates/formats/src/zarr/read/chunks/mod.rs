//! Reading the chunks of a stored Zarr array, straight into the caller's memory.
//!
//! zarrs says what the metadata means. The bytes do not pass through it, since it would allocate
//! as much as a chunk claims to hold, and use threads that a node has not budgeted.

#[cfg(test)]
mod fuzz;
pub(crate) mod layout;
pub(crate) mod shards;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Input, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{
    ByteSpan, FetchLimits, Location, ObjectBody, ObjectReader, Retries, Version, key_in, panics,
    requests_for,
};
use gridshift_timing::{Activity, during};
use tokio::runtime::Handle;
use zarrs::array::{Array, ChunkKeyEncoding, FillValue};

use self::{layout::ChunkLayout, shards::Shards};
use super::fingerprint::SourceFingerprint;
use crate::{
    FetchMemory, FetchedChunk, ReadBuffers, ReadMemory, Result, Source, SourceArray, SourceError,
    codec::{Decompressors, pipeline::StoredChunk},
};

/// The most that the HTTP client holds of one reply: two of its largest buffers, and TLS records.
const MAX_REPLY_BYTES: u64 = 1 << 20;
/// Keys, paths and the state of one read.
const READ_STATE_BYTES: u64 = 16 << 10;
/// A connection's TLS state and its smallest buffers.
const CONNECTION_BYTES: u64 = 48 << 10;
/// One fetch has as many requests under way as fit in this, and always one.
const MAX_FETCH_HEAP_BYTES: u64 = 32 << 20;

pub(crate) struct ZarrSource {
    objects: ObjectReader,
    location: Location,
    folder: String,
    premises: SourceFingerprint,
    keys: ChunkKeyEncoding,
    chunking: ChunkLayout,
    /// What an absent chunk is filled with, unless it is an error.
    fill: Option<FillValue>,
    runtime: Handle,
}

impl ZarrSource {
    pub(crate) fn new(
        source: &SourceArray,
        objects: ObjectReader,
        absent: AbsentChunks,
    ) -> Result<Self> {
        let address = source.location.join(&source.folder);
        let metadata = serde_json::from_str(&source.metadata)
            .map_err(|error| SourceError::malformed(&address, error))?;
        let array = Array::new_with_metadata(Arc::new(()), "/", metadata)
            .map_err(|error| SourceError::malformed(&address, error))?;
        Ok(Self {
            objects,
            location: source.location.clone(),
            folder: source.folder.clone(),
            premises: source.premises.clone(),
            keys: array.chunk_key_encoding().clone(),
            chunking: ChunkLayout::of(&array)
                .map_err(|it| SourceError::unsupported(address, it))?,
            fill: (absent == AbsentChunks::Fill).then(|| array.fill_value().clone()),
            runtime: Handle::current(),
        })
    }

    /// The key of the object that holds `input`.
    fn key(&self, input: &Input) -> String {
        let key = match &self.chunking.shards {
            Some(shards) => self.keys.encode(&shards.place(input).shard),
            None => self.keys.encode(&input.index),
        };
        key_in(&self.folder, key.as_str())
    }

    fn address(&self, input: &Input) -> String {
        self.location.join(&self.name(input)).to_string()
    }

    fn decoded_len(&self, input: &Input) -> usize {
        input.region.elements() as usize * self.chunking.decoder.element_bytes()
    }

    /// The most that a chunk of `chunk_bytes` takes in the store.
    fn stored_bytes(&self, chunk_bytes: u64) -> u64 {
        let decoder = &self.chunking.decoder;
        if decoder.is_in_place() { chunk_bytes } else { decoder.buffered_bytes(chunk_bytes) }
    }

    /// How many of `inputs` chunks are fetched at once, in how many ranges each, and the memory
    /// that this takes beside their buffer.
    fn fetch_width(&self, inputs: usize) -> (u64, u64, u64) {
        let stored_bytes = self.stored_bytes(self.chunking.largest_bytes);
        let request_bytes = CONNECTION_BYTES + (2 * stored_bytes).min(MAX_REPLY_BYTES);
        let chunk_bytes =
            READ_STATE_BYTES + self.chunking.shards.as_ref().map_or(0, Shards::loading_bytes);
        let affordable = (MAX_FETCH_HEAP_BYTES / (request_bytes + chunk_bytes)).max(1);
        let ranges = requests_for(stored_bytes).min(affordable);
        let chunks = (affordable / ranges).min(inputs as u64).max(1);
        (chunks, ranges, chunks * (chunk_bytes + ranges * request_bytes))
    }

    /// Puts the stored bytes of `input` at the start of `into`, and retries errors that may pass.
    async fn fetch_chunk(
        &self,
        objects: &ObjectReader,
        input: &Input,
        into: &mut [u8],
    ) -> Result<FetchedChunk> {
        let fetching = async {
            let mut retries = Retries::default();
            loop {
                match self.try_fetch_chunk(objects, input, into).await {
                    Err(error) => retries.after(error).await?,
                    fetched => return fetched,
                }
            }
        };
        panics::as_error(fetching, || self.reading(input)).await
    }

    async fn try_fetch_chunk(
        &self,
        objects: &ObjectReader,
        input: &Input,
        into: &mut [u8],
    ) -> Result<FetchedChunk> {
        let key = self.key(input);
        let (version, body) = if let Some(shards) = &self.chunking.shards {
            shards.get(objects, &key, input).await?
        } else {
            let body = self.get_unsharded(objects, &key, input).await?;
            (body.as_ref().map_or(Version::ABSENT, |body| body.version), body)
        };
        let Some(body) = body else {
            let absent = self.fill.as_ref().map(|_| FetchedChunk { version, len: None });
            return absent.ok_or_else(|| SourceError::Absent(self.address(input)).into());
        };
        let checked =
            self.chunking.decoder.check_stored_len(body.len, self.decoded_len(input) as u64);
        checked.map_err(|problem| SourceError::corrupt(self.address(input), problem))?;
        let len = body.len as usize;
        body.read_into(&mut into[..len]).await?;
        Ok(FetchedChunk { version, len: Some(len) })
    }

    async fn get_unsharded<'a>(
        &self,
        objects: &'a ObjectReader,
        key: &'a str,
        input: &Input,
    ) -> Result<Option<ObjectBody<'a>>> {
        let Some((part, chunk_bytes)) = self.chunking.part(input) else {
            let max_bytes = self.stored_bytes(self.decoded_len(input) as u64);
            return Ok(objects.get(key, ByteSpan::WholeUpTo(max_bytes)).await?);
        };
        let Some(body) = objects.get(key, ByteSpan::Range(part)).await? else { return Ok(None) };
        // A place in a chunk means nothing if the chunk has the wrong size.
        let checked = self.chunking.decoder.check_stored_len(body.object_bytes, chunk_bytes);
        checked.map_err(|problem| SourceError::corrupt(self.address(input), problem))?;
        Ok(Some(body))
    }

    /// Fills `into` from `chunk`, or with the fill value if there is none.
    fn decode(
        &self,
        input: &Input,
        chunk: Option<StoredChunk>,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<()> {
        let decoder = &self.chunking.decoder;
        let outcome = panics::catch(|| {
            match (chunk, &self.fill) {
                (Some(_), _) if decoder.is_in_place() => decoder.to_native_order(into),
                (Some(chunk), _) => decoder.decode(chunk, into, scratch, decompressors)?,
                (None, fill) => {
                    let fill = fill.as_ref().expect("it would have been an error").as_ne_bytes();
                    into.chunks_exact_mut(fill.len()).for_each(|it| it.copy_from_slice(fill));
                }
            }
            Ok(())
        });
        let outcome = outcome.map_err(|panic| panic.into_error(self.reading(input)))?;
        outcome.map_err(|problem: String| SourceError::corrupt(self.address(input), problem))
    }

    fn reading(&self, input: &Input) -> String {
        format!("reading input chunk {}", self.address(input))
    }
}

#[async_trait]
impl Source for ZarrSource {
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        let ChunkLayout { decoder, shards, .. } = &self.chunking;
        let stored_bytes = decoder.buffered_bytes(chunk_bytes);
        let mut memory = ReadMemory {
            fetch: None,
            scratch_bytes: decoder.scratch_bytes(chunk_bytes),
            heap_bytes: decoder.heap_bytes(chunk_bytes)
                + shards.as_ref().map_or(0, Shards::cache_bytes)
                + (inputs * size_of::<Version>()) as u64,
        };
        if self.objects.are_remote() {
            let (chunks, ranges, heap_bytes) = self.fetch_width(inputs);
            memory.fetch = Some(FetchMemory {
                stored_stride_bytes: (!decoder.is_in_place()).then_some(stored_bytes),
                heap_bytes: heap_bytes + (inputs * size_of::<FetchedChunk>()) as u64,
                requests: (chunks * ranges) as u32,
            });
        } else {
            memory.scratch_bytes += stored_bytes;
            memory.heap_bytes +=
                READ_STATE_BYTES + shards.as_ref().map_or(0, Shards::loading_bytes);
        }
        memory
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let (chunks, ranges, _) = self.fetch_width(inputs.len());
        let objects = &self.objects.limited(limits, ranges as usize);
        let mut fetched = vec![FetchedChunk { version: Version::ABSENT, len: None }; inputs.len()];
        assert!(inputs.len() <= into.len().div_ceil(stride), "there is room for every input");
        let places = inputs.iter().zip(into.chunks_mut(stride)).zip(&mut fetched);
        let fetching = stream::iter(places).map(Ok).try_for_each_concurrent(
            chunks as usize,
            |((input, into), fetched)| async move {
                self.fetch_chunk(objects, input, into).await.map(|chunk| *fetched = chunk)
            },
        );
        fetching.await?;
        Ok(fetched)
    }

    fn request_window(&self) -> u32 {
        self.objects.request_window()
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        let ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch } = buffers;
        let (decoder, mut decompressors) = (&self.chunking.decoder, Decompressors::default());
        // The runtime drives the timers of retries, while files are read on this thread.
        let _inside = self.runtime.enter();
        let mut versions = Vec::with_capacity(inputs.len());
        for (at, input) in inputs.iter().enumerate() {
            let into = &mut into[at * stride..][..self.decoded_len(input)];
            let (chunk, buffer, scratch) = if self.objects.are_remote() {
                (fetched[at], &mut stored[at * stored_stride..][..stored_stride], &mut *scratch)
            } else {
                // A file is read just before it is decoded, so its bytes are in the processor's cache.
                let (buffer, scratch) =
                    scratch.split_at_mut(decoder.buffered_bytes(into.len() as u64) as usize);
                let target = if decoder.is_in_place() { &mut *into } else { &mut *buffer };
                let reading = self.fetch_chunk(&self.objects, input, target);
                (during(Activity::Store, || futures::executor::block_on(reading))?, buffer, scratch)
            };
            let wanted = wanted.map_or(0..into.len(), |it| self.chunking.wanted_bytes(input, it));
            let shape = &input.region.shape();
            let stored = chunk.len.map(|len| StoredChunk { buffer, len, shape, wanted });
            self.decode(input, stored, into, scratch, &mut decompressors)?;
            versions.push(chunk.version);
        }
        Ok(versions)
    }

    fn narrow(&self, mut input: Input, wanted: &Region) -> Input {
        self.chunking.narrow(&mut input.region, wanted);
        input
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let keys: Vec<String> = inputs.iter().map(|input| self.key(input)).collect();
        if self.chunking.shards.is_none() {
            return Ok(self.objects.versions(keys).await?);
        }
        let shards: BTreeSet<&String> = keys.iter().collect();
        let versions = self.objects.versions(shards.iter().copied().cloned().collect()).await?;
        let versions: BTreeMap<_, _> = shards.into_iter().zip(versions).collect();
        Ok(keys.iter().map(|key| versions[key]).collect())
    }

    fn lists_versions(&self) -> bool {
        self.objects.are_remote()
    }

    async fn premises_are_untouched(&self) -> Result<bool> {
        self.premises.are_untouched(&self.objects).await
    }

    fn name(&self, input: &Input) -> String {
        match self.chunking.shards {
            Some(_) => format!("{} (inner chunk {:?})", self.key(input), input.index),
            None => self.key(input),
        }
    }
}
