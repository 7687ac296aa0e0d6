//! The one reader for all formats whose chunks are byte ranges of objects.
//!
//! ```text
//!   Input ── ChunkResolver ──► object, range ── ObjectReader ──► stored bytes ── CodecPipeline ──► elements
//!            (the format)                       and their version
//! ```
//!
//! It owns the memory accounting, the retries and the panic boundary, so a format does not repeat them.

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Input, Region};
use gridshift_storage::{
    Backoff, FetchLimits, ObjectBody, ObjectReader, Version, panics, requests_for, with_retries,
};
use gridshift_timing::{Activity, during};
use tokio::runtime::Handle;

use crate::{
    FetchMemory, FetchedChunk, ReadBuffers, ReadMemory, Result, Source, SourceError,
    codec::{CodecPipeline, Decompressors, StoredChunk},
};

/// One fetch of input chunks has as many requests in flight as fit in this much heap, and at least
/// one.
const MAX_FETCH_HEAP_BYTES: u64 = 32 << 20;
/// The most that the HTTP client holds of one response: two of its largest buffers, and TLS records.
const MAX_RESPONSE_BYTES: u64 = 1 << 20;
/// An upper bound on the keys, paths and futures of one read.
const READ_STATE_BYTES: u64 = 16 << 10;
/// An upper bound on one connection's TLS state and smallest buffers.
const CONNECTION_BYTES: u64 = 48 << 10;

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

/// A [`Source`] that reads the chunks which `R` finds.
pub(crate) struct ChunkSource<R> {
    pub objects: ObjectReader,
    pub resolver: R,
    /// The element that an absent chunk is filled with. `None` if an absent chunk is an error.
    pub fill: Option<Vec<u8>>,
    /// Drives the timers of retries while files are read on a compute thread.
    pub runtime: Option<Handle>,
}

impl<R: ChunkResolver> ChunkSource<R> {
    pub fn new(objects: ObjectReader, resolver: R, fill: Option<Vec<u8>>) -> Self {
        Self { objects, resolver, fill, runtime: Handle::try_current().ok() }
    }

    /// The full address of `input`, for messages.
    fn address(&self, input: &Input) -> String {
        self.objects.address(&self.name(input)).to_string()
    }

    /// Completes "internal error while ..." after a panic.
    fn activity(&self, input: &Input) -> String {
        format!("reading input chunk {}", self.address(input))
    }

    fn decoded_len(&self, input: &Input) -> usize {
        input.region.elements() as usize * self.resolver.codecs().element_bytes()
    }

    /// How many of `inputs` chunks are fetched at once, in how many ranges each, and the heap that
    /// this takes.
    fn fetch_concurrency(&self, inputs: usize) -> (u64, u64, u64) {
        let stored_bytes = self.resolver.codecs().max_stored_bytes(self.resolver.max_chunk_bytes());
        let request_bytes = CONNECTION_BYTES + (2 * stored_bytes).min(MAX_RESPONSE_BYTES);
        let chunk_bytes = READ_STATE_BYTES + self.resolver.lookup_bytes();
        let affordable = (MAX_FETCH_HEAP_BYTES / (request_bytes + chunk_bytes)).max(1);
        let ranges = requests_for(stored_bytes).min(affordable);
        let chunks = (affordable / ranges).min(inputs as u64).max(1);
        (chunks, ranges, chunks * (chunk_bytes + ranges * request_bytes))
    }

    /// Puts the stored bytes of `input` at the start of `into`, and retries transient errors.
    async fn fetch_chunk(
        &self,
        objects: &ObjectReader,
        input: &Input,
        into: &mut [u8],
    ) -> Result<FetchedChunk> {
        let fetching = async {
            let mut backoff = Backoff::for_transfers();
            loop {
                match self.try_fetch_chunk(objects, input, into).await {
                    Err(error) => backoff.wait_after(error).await?,
                    fetched => return fetched,
                }
            }
        };
        panics::as_error(fetching, || self.activity(input)).await
    }

    async fn try_fetch_chunk(
        &self,
        objects: &ObjectReader,
        input: &Input,
        into: &mut [u8],
    ) -> Result<FetchedChunk> {
        let key = self.resolver.key(input);
        let (version, body) = self.resolver.open(objects, &key, input).await?;
        let Some(body) = body else {
            let absent = self.fill.as_ref().map(|_| FetchedChunk { version, len: None });
            return absent.ok_or_else(|| SourceError::Absent(self.address(input)).into());
        };
        (self.resolver.codecs().check_stored_len(body.len, self.decoded_len(input) as u64))
            .map_err(|problem| SourceError::corrupt(self.address(input), problem))?;
        let len = body.len as usize;
        let version = body.read_into(&mut into[..len]).await?;
        Ok(FetchedChunk { version, len: Some(len) })
    }

    /// Fills `into` from `chunk`, or with the fill value if the chunk is absent.
    fn decode(
        &self,
        input: &Input,
        chunk: Option<StoredChunk>,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<()> {
        let codecs = self.resolver.codecs();
        let outcome = panics::catch(|| {
            match (chunk, &self.fill) {
                (Some(_), _) if codecs.is_in_place() => codecs.to_native_order(into),
                (Some(chunk), _) => codecs.decode(chunk, into, scratch, decompressors)?,
                (None, fill) => {
                    let fill = fill.as_ref().expect("the fetch would have failed");
                    into.chunks_exact_mut(fill.len()).for_each(|it| it.copy_from_slice(fill));
                }
            }
            Ok(())
        });
        let outcome = outcome.map_err(|panic| panic.into_error(self.activity(input)))?;
        outcome.map_err(|problem: String| SourceError::corrupt(self.address(input), problem))
    }

    /// The decoded bytes of `input`, from its first element in `wanted` to its last.
    fn wanted_bytes(&self, input: &Input, wanted: &Region) -> Range<usize> {
        let Some(shared) = input.region.intersect(wanted) else { return 0..0 };
        let (mut first, mut last) = (0, 0);
        for (chunk, shared) in input.region.0.iter().zip(&shared.0) {
            first = first * (chunk.end - chunk.start) + (shared.start - chunk.start);
            last = last * (chunk.end - chunk.start) + (shared.end - 1 - chunk.start);
        }
        let element_bytes = self.resolver.codecs().element_bytes();
        first as usize * element_bytes..(last as usize + 1) * element_bytes
    }
}

#[async_trait]
impl<R: ChunkResolver> Source for ChunkSource<R> {
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        let codecs = self.resolver.codecs();
        let mut memory = ReadMemory {
            fetch: None,
            scratch_bytes: codecs.scratch_bytes(chunk_bytes),
            heap_bytes: codecs.heap_bytes(chunk_bytes)
                + self.resolver.cache_bytes()
                + (inputs * size_of::<Version>()) as u64,
        };
        if self.objects.are_remote() {
            memory.fetch = self.fetch_memory(inputs, chunk_bytes);
        } else {
            memory.scratch_bytes += codecs.buffered_bytes(chunk_bytes);
            memory.heap_bytes += READ_STATE_BYTES + self.resolver.lookup_bytes();
        }
        memory
    }

    fn fetch_memory(&self, inputs: usize, chunk_bytes: u64) -> Option<FetchMemory> {
        let codecs = self.resolver.codecs();
        let (chunks, ranges, heap_bytes) = self.fetch_concurrency(inputs);
        Some(FetchMemory {
            stored_stride_bytes: (!codecs.is_in_place())
                .then(|| codecs.buffered_bytes(chunk_bytes)),
            heap_bytes: heap_bytes + (inputs * size_of::<FetchedChunk>()) as u64,
            requests: (chunks * ranges) as u32,
        })
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let (chunks, ranges, _) = self.fetch_concurrency(inputs.len());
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
        let (codecs, mut decompressors) = (self.resolver.codecs(), Decompressors::default());
        let _inside = self.runtime.as_ref().map(Handle::enter);
        let is_fetched = self.objects.are_remote() || !fetched.is_empty();
        let mut versions = Vec::with_capacity(inputs.len());
        for (at, input) in inputs.iter().enumerate() {
            let into = &mut into[at * stride..][..self.decoded_len(input)];
            let (chunk, buffer, scratch) = if is_fetched {
                (fetched[at], &mut stored[at * stored_stride..][..stored_stride], &mut *scratch)
            } else {
                // A file is read just before it is decoded, so its bytes are in the CPU's cache.
                let (buffer, scratch) =
                    scratch.split_at_mut(codecs.buffered_bytes(into.len() as u64) as usize);
                let target = if codecs.is_in_place() { &mut *into } else { &mut *buffer };
                let reading = self.fetch_chunk(&self.objects, input, target);
                (during(Activity::Store, || futures::executor::block_on(reading))?, buffer, scratch)
            };
            let wanted = wanted.map_or(0..into.len(), |it| self.wanted_bytes(input, it));
            let shape = &input.region.shape();
            let stored = chunk.len.map(|len| StoredChunk { buffer, len, shape, wanted });
            self.decode(input, stored, into, scratch, &mut decompressors)?;
            versions.push(chunk.version);
        }
        Ok(versions)
    }

    fn narrow(&self, mut input: Input, wanted: &Region) -> Input {
        self.resolver.narrow(&mut input.region, wanted);
        input
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let keys: Vec<String> = inputs.iter().map(|input| self.resolver.key(input)).collect();
        if !self.resolver.shares_objects() {
            return Ok(self.objects.versions(keys).await?);
        }
        let mut by_key: BTreeMap<_, _> = keys.iter().map(|key| (key, Version::ABSENT)).collect();
        let versions = self.objects.versions(by_key.keys().copied().cloned().collect()).await?;
        by_key.values_mut().zip(versions).for_each(|(known, version)| *known = version);
        Ok(keys.iter().map(|key| by_key[key]).collect())
    }

    fn content_version(&self, input: &Input) -> Result<Version> {
        let (_inside, key) = (self.runtime.as_ref().map(Handle::enter), self.resolver.key(input));
        futures::executor::block_on(with_retries(|| async {
            match self.resolver.open(&self.objects, &key, input).await? {
                (_, Some(body)) => Ok(body.content_version().await?),
                (version, None) => Ok(version),
            }
        }))
    }

    fn lists_versions(&self) -> bool {
        self.objects.are_remote()
    }

    fn name(&self, input: &Input) -> String {
        let key = self.resolver.key(input);
        if self.resolver.shares_objects() {
            format!("{key} (inner chunk {:?})", input.index)
        } else {
            key
        }
    }
}
