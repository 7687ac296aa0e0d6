//! The one reader for all formats whose chunks are byte ranges of objects.
//!
//! ```text
//!   Input ── fetch ──► stored bytes and their version ── decode ──► elements
//!              └──────────── the format's ChunkReader ─────┘
//! ```
//!
//! It owns the memory accounting, the retries and the panic boundary, so a format does not repeat them.

use std::collections::BTreeMap;

use async_trait::async_trait;
use gridshift_grid::Input;
use gridshift_storage::{
    AccessCheck, Error::Changing, FetchLimits, Location, ObjectReader, Version, panics,
    with_retries,
};
use gridshift_timing::{Activity, during};
use tokio::runtime::Handle;

use super::chunk_fetch::{INPUT_ENTRY_BYTES, READ_STATE_BYTES};
use crate::{
    ChunkForm, FetchMemory, FetchedChunk, Pieces, ReadBuffers, ReadMemory, Result, Source,
    SourceError, Wanted,
    chunk_parts::{ChunkPlace, ChunkSelection, Decoded},
    codec::Decompressors,
    netcdf::default_fill::DefaultFill,
};

/// A chunk of up to this size is fetched whole if the local cache wants it. That costs about two requests.
const SMALL_CHUNK_BYTES: usize = 1 << 20;
/// Fetches and decodes single input chunks of one variable, without retries.
pub(crate) trait ChunkReader: Send + Sync {
    /// The size of a decoded element.
    fn element_bytes(&self) -> usize;

    /// Whether stored bytes are fetched straight into the buffer for the elements.
    fn is_in_place(&self) -> bool;

    /// The longest byte range that is read from an object.
    fn max_range_bytes(&self) -> u64;

    /// The memory for decoding a chunk of up to `chunk_bytes`.
    fn decode_memory(&self, chunk_bytes: u64) -> DecodeMemory;

    /// The most that one call of [`fetch`](Self::fetch) allocates.
    fn fetch_heap_bytes(&self) -> u64;

    /// What error messages call `input`. It starts with the key of its object.
    fn name(&self, input: &Input) -> String;

    /// The full address of `input`, for messages.
    fn address(&self, objects: &ObjectReader, input: &Input) -> String {
        objects.address(&self.name(input)).to_string()
    }

    /// The object that holds `input`, if that can be found out.
    fn object_of(
        &self,
        objects: &ObjectReader,
        input: &Input,
    ) -> impl Future<Output = Option<Location>> + Send;

    /// The version that each of `inputs` has now, as listings show it.
    fn versions(
        &self,
        objects: &ObjectReader,
        inputs: &[Input],
    ) -> impl Future<Output = Result<Vec<Version>>> + Send;

    /// Fails if the store denies reading an object that holds one of `inputs`.
    fn check_readable(
        &self,
        objects: &ObjectReader,
        inputs: &[Input],
        check: &AccessCheck,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Puts the stored bytes that the `wanted` elements of `input` need in `into`. Without that it only
    /// learns their version, and whether they are there.
    fn fetch(
        &self,
        objects: &ObjectReader,
        input: &Input,
        wanted: &Wanted,
        into: Option<&mut [u8]>,
    ) -> impl Future<Output = Result<FetchedChunk>> + Send;

    /// The index of the shard that holds `input`, if the array has shards.
    fn shard_of(&self, _input: &Input) -> Option<Vec<u64>> {
        None
    }

    /// Where `input` lies, if it may be fetched together with its neighbours.
    fn place_of(
        &self,
        _: &ObjectReader,
        _input: &Input,
        _wanted: &Wanted,
    ) -> impl Future<Output = Result<Option<ChunkPlace<'_>>>> + Send {
        async { Ok(None) }
    }

    /// Whether all of `input` is stored.
    fn is_present(
        &self,
        objects: &ObjectReader,
        input: &Input,
    ) -> impl Future<Output = Result<bool>> + Send {
        async { Ok(self.fetch(objects, input, &Wanted::ALL, None).await?.len.is_some()) }
    }

    /// Decodes `chunk` into `into`. The error says what is wrong with the stored bytes.
    fn decode(
        &self,
        input: &Input,
        chunk: FetchedBytes,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<Decoded, String>;

    /// Fails if the wanted `elements` of `input` are sound, but cannot be taken for data.
    fn check_elements(
        &self,
        _: &ObjectReader,
        _: (&Input, &Wanted),
        _elements: &[u8],
    ) -> Result<()> {
        Ok(())
    }

    /// What [`decode`](Self::decode) and [`check_elements`](Self::check_elements) depend on, if that
    /// can differ between two jobs that read `input` in the same version of the same array.
    fn decoding_identity(&self, _input: &Input) -> Option<Vec<u8>> {
        None
    }

    /// If parts of chunks can be read, the order in which a chunk stores `rank` axes.
    fn part_axes(&self, _rank: usize) -> Option<Vec<usize>> {
        None
    }
}

/// The version of the object of each of `keys`, of which many may be equal.
pub(crate) async fn shared_versions(
    objects: &ObjectReader,
    keys: &[impl AsRef<str>],
) -> Result<Vec<Version>> {
    let mut by_key: BTreeMap<_, _> =
        keys.iter().map(|key| (key.as_ref(), Version::ABSENT)).collect();
    let versions = objects.versions(by_key.keys().map(|&key| key.into()).collect()).await?;
    by_key.values_mut().zip(versions).for_each(|(known, version)| *known = version);
    Ok(keys.iter().map(|key| by_key[key.as_ref()]).collect())
}

/// The memory in which a [`ChunkReader`] decodes one chunk.
#[derive(Clone, Copy, Debug, Default)]
#[expect(clippy::struct_field_names, reason = "units end a name")]
pub(crate) struct DecodeMemory {
    /// The length of the buffer for the stored bytes. It is 0 if they are fetched in place.
    pub buffered_bytes: u64,
    pub scratch_bytes: u64,
    /// The most that decoding allocates, and that the reader keeps between calls.
    pub heap_bytes: u64,
}

/// What a [`ChunkReader`] has fetched of one input.
pub(crate) struct FetchedBytes<'a> {
    /// Starts with the `len` fetched bytes, unless those are in place. Decoding may overwrite it.
    pub buffer: &'a mut [u8],
    pub len: usize,
    /// All other elements may be left as they were.
    pub wanted: &'a Wanted,
}

/// A [`Source`] that reads the chunks which `R` finds.
pub(crate) struct ChunkSource<R> {
    pub objects: ObjectReader,
    pub resolver: R,
    /// The element that an absent chunk is filled with. `None` if an absent chunk is an error.
    pub fill: Option<Vec<u8>>,
    /// Set if the chunks may be NetCDF's, and the array's metadata does not mask what was never written.
    pub default_fill: Option<DefaultFill>,
    /// Drives the timers of retries while files are read on a compute thread.
    pub runtime: Option<Handle>,
    /// An axis, and the index on it from which objects are [partly filled](Source::is_partly_filled).
    pub partly_filled_from: Option<(usize, u64)>,
}

impl<R: ChunkReader> ChunkSource<R> {
    pub fn new(objects: ObjectReader, resolver: R, fill: Option<Vec<u8>>) -> Self {
        Self {
            objects,
            resolver,
            fill,
            default_fill: None,
            runtime: Handle::try_current().ok(),
            partly_filled_from: None,
        }
    }

    /// Completes "internal error while ..." after a panic.
    pub(super) fn activity(&self, input: &Input) -> String {
        format!("reading input chunk {}", self.address(input))
    }

    fn decoded_len(&self, input: &Input) -> usize {
        input.region.elements() as usize * self.resolver.element_bytes()
    }

    /// Fills `into` from `chunk`, or with the fill value if the chunk is absent.
    fn decode(
        &self,
        input: &Input,
        chunk: Option<FetchedBytes>,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<Decoded> {
        let outcome = panics::catch(|| {
            if let Some(chunk) = chunk {
                return self.resolver.decode(input, chunk, into, scratch, decompressors);
            }
            let fill = self.fill.as_ref().expect("the fetch would have failed");
            into.chunks_exact_mut(fill.len()).for_each(|element| element.copy_from_slice(fill));
            Ok(Decoded::Complete)
        });
        let outcome = outcome.map_err(|panic| panic.into_error(self.activity(input)))?;
        outcome.map_err(|problem| SourceError::corrupt(self.address(input), problem))
    }

    /// Like [`fetch_chunk`](Self::fetch_chunk), on a thread that may block.
    fn fetch_now(
        &self,
        selected: (&Input, &Wanted),
        into: &mut [u8],
        buffer: &mut [u8],
    ) -> Result<FetchedChunk> {
        let target = if self.resolver.is_in_place() { into } else { buffer };
        let reading = self.fetch_chunk(&self.objects, selected, target);
        during(Activity::Store, || futures::executor::block_on(reading))
    }

    /// Fetches and decodes the `wanted` elements of `input` in halves, quarters and so on, because their
    /// stored bytes do not fit `buffer` at once. All must have this `version`.
    fn read_in_steps(
        &self,
        (input, wanted): (&Input, &Wanted),
        version: Version,
        into: &mut [u8],
        (buffer, scratch): (&mut [u8], &mut [u8]),
        decompressors: &mut Decompressors,
    ) -> Result<()> {
        let (wanted, rank) = (wanted.within(&input.region), input.region.0.len());
        let axes = self.resolver.part_axes(rank).unwrap_or_else(|| (0..rank).collect());
        let halves = |wanted: &Wanted| wanted.halves(axes.iter().copied());
        let mut steps = halves(&wanted).map_or_else(|| vec![wanted], Vec::from);
        while let Some(wanted) = &steps.pop() {
            let chunk = self.fetch_now((input, wanted), into, buffer)?;
            if chunk.version != version {
                return Err(Changing(self.objects.address(&self.name(input))).into());
            }
            let stored = chunk.len.map(|len| FetchedBytes { buffer, len, wanted });
            if self.decode(input, stored, into, scratch, decompressors)? == Decoded::LacksParts {
                let too_large =
                    || SourceError::corrupt(self.address(input), "its parts are too large");
                steps.extend(halves(wanted).ok_or_else(too_large)?);
            }
        }
        Ok(())
    }

    /// The local cache keeps stored elements, so this follows every way of getting those.
    fn apply_default_fill(&self, input: &Input, wanted: &Wanted, into: &mut [u8]) -> Result<()> {
        let Some(default_fill) = &self.default_fill else { return Ok(()) };
        let applied = default_fill.apply(&input.region, wanted, into);
        applied.map_err(|number| {
            SourceError::DefaultFill { chunk: self.address(input), number }.into()
        })
    }

    fn pieces_of(&self, input: &Input, wanted: &Wanted) -> Pieces {
        Pieces::new(input, self.resolver.element_bytes(), self.resolver.is_in_place(), wanted)
    }
}

#[async_trait]
impl<R: ChunkReader> Source for ChunkSource<R> {
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        let decoding = self.resolver.decode_memory(chunk_bytes);
        let mut memory = ReadMemory {
            fetch: None,
            scratch_bytes: decoding.scratch_bytes,
            heap_bytes: decoding.heap_bytes + (inputs * size_of::<Version>()) as u64,
        };
        if self.objects.are_remote() {
            memory.fetch = self.fetch_memory(inputs, chunk_bytes);
        } else {
            memory.scratch_bytes += decoding.buffered_bytes;
            memory.heap_bytes += READ_STATE_BYTES + self.resolver.fetch_heap_bytes();
        }
        memory
    }

    fn fetch_memory(&self, inputs: usize, chunk_bytes: u64) -> Option<FetchMemory> {
        let (chunks, ranges, heap_bytes) = self.fetch_concurrency(inputs);
        Some(FetchMemory {
            stored_stride_bytes: (!self.resolver.is_in_place()).then(|| {
                self.resolver
                    .decode_memory(chunk_bytes)
                    .buffered_bytes
                    .max(Pieces::max_bytes(chunk_bytes))
            }),
            heap_bytes: heap_bytes + inputs as u64 * INPUT_ENTRY_BYTES,
            requests: (chunks * ranges) as u32,
        })
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        wanted: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let objects = self.objects.limited(limits, self.fetch_concurrency(inputs.len()).1 as usize);
        self.fetch_all(&objects, (inputs, wanted), (into, stride)).await
    }

    fn request_window(&self) -> u32 {
        self.objects.request_window()
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        let ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch } = buffers;
        let (all, decompressors) = (Wanted::ALL, &mut Decompressors::default());
        let wanted = wanted.unwrap_or(&all);
        let _inside = self.runtime.as_ref().map(Handle::enter);
        let is_fetched = self.objects.are_remote() || !fetched.is_empty();
        let mut versions = Vec::with_capacity(inputs.len());
        for (at, input) in inputs.iter().enumerate() {
            let into = &mut into[at * stride..][..self.decoded_len(input)];
            let (chunk, buffer, scratch) = if is_fetched {
                (fetched[at], &mut stored[at * stored_stride..][..stored_stride], &mut *scratch)
            } else {
                // A file is read just before it is decoded, so its bytes are in the CPU's cache.
                let buffered_bytes = self.resolver.decode_memory(into.len() as u64).buffered_bytes;
                let (buffer, scratch) = scratch.split_at_mut(buffered_bytes as usize);
                (self.fetch_now((input, wanted), into, buffer)?, buffer, scratch)
            };
            versions.push(chunk.version);
            if let (ChunkForm::Pieces { first }, Some(len)) = (chunk.form, chunk.len) {
                let pieces = self.pieces_of(input, wanted);
                let decoded = if self.resolver.is_in_place() {
                    pieces.spread(first, len, into)
                } else {
                    pieces.decode(&buffer[..len], into)
                };
                let problem = "its copy in the local cache is damaged";
                decoded.ok_or_else(|| SourceError::corrupt(self.address(input), problem))?;
                self.apply_default_fill(input, wanted, into)?;
                continue;
            }
            let divides = chunk.form == ChunkForm::StoredToDivide;
            let decoded = if divides { &all } else { wanted };
            let stored = chunk.len.map(|len| FetchedBytes { buffer, len, wanted: decoded });
            if self.decode(input, stored, into, scratch, decompressors)? == Decoded::LacksParts {
                let work = (&mut *buffer, scratch);
                self.read_in_steps((input, decoded), chunk.version, into, work, decompressors)?;
            }
            self.resolver.check_elements(&self.objects, (input, decoded), into)?;
            if divides
                && !self.resolver.is_in_place()
                && self.pieces_of(input, &all).encode(into, buffer).is_none()
            {
                // Zeros hold no piece, so the chunk is not cached.
                buffer.fill(0);
            }
            self.apply_default_fill(input, wanted, into)?;
        }
        Ok(versions)
    }

    fn pieces(&self, input: &Input, wanted: &Wanted) -> Option<Pieces> {
        let mut pieces = self.pieces_of(input, wanted);
        pieces.decoding = self.resolver.decoding_identity(input);
        if self.decoded_len(input) > SMALL_CHUNK_BYTES
            && self.reads_parts()
            && !ChunkSelection::of_all(&input.region, wanted).is_all
        {
            pieces.part = postcard::to_stdvec(&(&input.region, wanted.within(&input.region))).ok();
        }
        Some(pieces)
    }

    fn reads_parts(&self) -> bool {
        self.resolver.part_axes(0).is_some()
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        self.resolver.versions(&self.objects, inputs).await
    }

    fn content_version(&self, input: &Input) -> Result<Version> {
        let _inside = self.runtime.as_ref().map(Handle::enter);
        let all = &Wanted::ALL;
        let hashing = with_retries(|| self.resolver.fetch(&self.objects, input, all, None));
        Ok(futures::executor::block_on(hashing)?.version)
    }

    fn is_partly_filled(&self, input: &Input) -> bool {
        self.partly_filled_from.is_some_and(|(axis, from)| input.region.0[axis].start >= from)
    }

    fn check_present(&self, input: &Input) -> Result<()> {
        let _inside = self.runtime.as_ref().map(Handle::enter);
        // Only decoding would tell whether each element was written.
        if self.default_fill.as_ref().is_some_and(DefaultFill::is_doubtful) {
            return Err(SourceError::MaybeDefaultFill(self.address(input)).into());
        }
        let is_present = || self.resolver.is_present(&self.objects, input);
        if self.fill.is_some() || futures::executor::block_on(with_retries(is_present))? {
            return Ok(());
        }
        Err(SourceError::Absent(self.address(input)).into())
    }

    async fn check_listed(&self, inputs: &[Input]) -> Result<()> {
        if self.fill.is_some() {
            return Ok(());
        }
        match self.versions(inputs).await?.iter().position(|&version| version == Version::ABSENT) {
            Some(absent) => Err(SourceError::Absent(self.address(&inputs[absent])).into()),
            None => Ok(()),
        }
    }

    async fn check_readable(&self, inputs: &[Input], check: &AccessCheck) -> Result<()> {
        self.resolver.check_readable(&self.objects, inputs, check).await
    }

    async fn object_of(&self, input: &Input) -> Option<Location> {
        self.resolver.object_of(&self.objects, input).await
    }

    fn lists_versions(&self) -> bool {
        self.objects.are_remote()
    }

    fn name(&self, input: &Input) -> String {
        self.resolver.name(input)
    }

    fn address(&self, input: &Input) -> String {
        self.resolver.address(&self.objects, input)
    }
}
