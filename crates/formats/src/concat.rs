//! Reading a concatenation in place: each of its chunks is a box of one part (journal 1600).

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Input, Region};
use gridshift_plan::{Concatenation, SplitAxis};
use gridshift_storage::{AccessCheck, FetchLimits, Location, Version};
use parking_lot::Mutex;

use crate::{
    FetchMemory, FetchedChunk, InputRead, MappedSource, ReadBuffers, ReadMemory, Result, Source,
    Wanted,
};

/// How many parts are asked at once for the versions of their chunks.
const CONCURRENT_LOOKUPS: usize = 4;

/// The chunks of a [`Concatenation`].
pub(crate) struct ConcatSource {
    axis: usize,
    split: Option<SplitAxis>,
    parts: Vec<Part>,
    /// Whether the chunks of some part must be fetched before they are read.
    needs_fetch: bool,
    /// What [`Self::fetch_layout`] has said, by the number of inputs. Without this, each level of
    /// nested concatenations would ask the one below it eight times (journal 2020).
    layouts: Mutex<BTreeMap<usize, Option<(FetchMemory, usize)>>>,
}

struct Part {
    indices: Range<u64>,
    source: MappedSource,
    /// Whether a fetch takes the part's chunks. Files are not fetched beside an object store's chunks,
    /// since that would block.
    is_fetched: bool,
}

impl ConcatSource {
    /// The `parts` are those of `whole` that are read, each with its indices.
    pub fn new(whole: &Concatenation, parts: Vec<(Range<u64>, MappedSource)>) -> Self {
        let is_remote = |source: &MappedSource| source.read_memory(1, 0).fetch.is_some();
        let needs_fetch = parts.iter().any(|(_, source)| is_remote(source));
        let parts = parts.into_iter().map(|(indices, source)| Part {
            is_fetched: is_remote(&source) == needs_fetch && source.fetch_memory(1, 0).is_some(),
            indices,
            source,
        });
        let (parts, layouts) = (parts.collect(), Mutex::default());
        Self { axis: whole.axis, split: whole.split.clone(), parts, needs_fetch, layouts }
    }

    /// The same elements as `region`, on the parts' own axes.
    fn in_parts(&self, region: Region) -> Region {
        self.split.as_ref().map(|split| split.flatten(self.axis, &region)).unwrap_or(region)
    }

    /// The number of the part that holds `input`, and its box there.
    fn number_of(&self, input: &Input) -> (usize, Input) {
        let region = self.in_parts(input.region.clone());
        let number =
            self.parts.partition_point(|part| part.indices.end <= region.0[self.axis].start);
        (number, Input { index: Vec::new(), region })
    }

    fn locate(&self, input: &Input) -> (&Part, Input) {
        let (number, input) = self.number_of(input);
        (&self.parts[number], input)
    }

    /// The source of each part, with those of `inputs` that lie in it.
    fn by_part(&self, inputs: &[Input]) -> Vec<(&MappedSource, Vec<Input>)> {
        let mut groups: Vec<_> = self.parts.iter().map(|part| (&part.source, Vec::new())).collect();
        for (number, input) in inputs.iter().map(|input| self.number_of(input)) {
            groups[number].1.push(input);
        }
        groups
    }

    /// The memory for fetching so many `inputs`, and how many of them are fetched at once: as many as
    /// make the requests that any one part would have in flight for them all.
    fn fetch_layout(&self, inputs: usize) -> Option<(FetchMemory, usize)> {
        *self.layouts.lock().entry(inputs).or_insert_with(|| self.new_fetch_layout(inputs))
    }

    fn new_fetch_layout(&self, inputs: usize) -> Option<(FetchMemory, usize)> {
        let (mut stride, mut heap_bytes, mut requests, mut at_once) = (None, 0, 1, inputs.max(1));
        for Part { source, .. } in self.parts.iter().filter(|part| part.is_fetched) {
            let (one, all) = (source.fetch_memory(1, 0)?, source.fetch_memory(inputs, 0)?);
            stride = stride.max(one.stored_stride_bytes);
            (heap_bytes, requests) = (heap_bytes.max(one.heap_bytes), requests.max(one.requests));
            at_once = at_once.min((all.requests / one.requests.max(1)) as usize).max(1);
        }
        let (heap_bytes, requests) = (heap_bytes * at_once as u64, requests * at_once as u32);
        Some((FetchMemory { stored_stride_bytes: Some(stride?), heap_bytes, requests }, at_once))
    }

    async fn fetch_one(
        &self,
        input: &Input,
        into: &mut [u8],
        limits: &FetchLimits,
    ) -> Result<FetchedChunk> {
        let (Part { source, is_fetched, .. }, input) = self.locate(input);
        let inputs = &[input];
        if *is_fetched {
            return Ok(source
                .fetch(inputs, &[Wanted::ALL], into, into.len(), limits.clone())
                .await?[0]);
        }
        Ok(FetchedChunk::stored(source.versions(inputs).await?[0], Some(0)))
    }
}

#[async_trait]
impl Source for ConcatSource {
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        let (mut scratch_bytes, mut heap_bytes, mut kept_bytes) = (0, 0, 0);
        for Part { source, .. } in &self.parts {
            let memory = source.read_memory(1, chunk_bytes);
            scratch_bytes = scratch_bytes.max(memory.scratch_bytes);
            heap_bytes = heap_bytes.max(memory.heap_bytes - source.kept_bytes());
            kept_bytes += source.kept_bytes();
        }
        ReadMemory {
            fetch: self.needs_fetch.then(|| self.fetch_memory(inputs, chunk_bytes)).flatten(),
            scratch_bytes,
            heap_bytes: heap_bytes + kept_bytes + (inputs * size_of::<InputRead>()) as u64,
        }
    }

    fn fetch_memory(&self, inputs: usize, _: u64) -> Option<FetchMemory> {
        self.fetch_layout(inputs).map(|(memory, _)| memory)
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        _: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let at_once = self.fetch_layout(inputs.len()).map_or(1, |(_, at_once)| at_once);
        let each = inputs.iter().zip(into.chunks_mut(stride));
        let fetches: Vec<_> =
            each.map(|(input, into)| self.fetch_one(input, into, &limits)).collect();
        stream::iter(fetches).buffered(at_once).try_collect().await
    }

    fn request_window(&self) -> u32 {
        self.parts.iter().map(|part| part.source.request_window()).max().unwrap_or(0)
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        Ok(self.read_and_count(inputs, buffers, None)?.iter().map(|read| read.version).collect())
    }

    fn read_and_count(
        &self,
        inputs: &[Input],
        buffers: ReadBuffers,
        counted: Option<&Region>,
    ) -> Result<Vec<InputRead>> {
        let ReadBuffers { into, stride, fetched, stored, stored_stride, scratch, .. } = buffers;
        let mut reads = Vec::with_capacity(inputs.len());
        for (at, (input, into)) in inputs.iter().zip(into.chunks_mut(stride)).enumerate() {
            let counted =
                counted.and_then(|all| Some(self.in_parts(all.intersect(&input.region)?)));
            let (Part { source, is_fetched, .. }, input) = self.locate(input);
            let fetched = fetched.get(at..=at).filter(|_| *is_fetched).unwrap_or_default();
            let stored =
                if fetched.is_empty() { &mut [] } else { &mut stored[at * stored_stride..] };
            let (wanted, scratch) = (None, &mut *scratch);
            let buffers =
                ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch };
            reads.extend(source.read_and_count(&[input], buffers, counted.as_ref())?);
        }
        Ok(reads)
    }

    fn stored_size(&self, input: &Input) -> Option<(u64, u64)> {
        let (Part { source, .. }, input) = self.locate(input);
        source.stored_size(&input)
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let look_up = async |(source, inputs): (&MappedSource, Vec<Input>)| {
            let listed =
                if inputs.is_empty() { Vec::new() } else { source.versions(&inputs).await? };
            Result::<_>::Ok(listed.into_iter())
        };
        let lookups: Vec<_> = self.by_part(inputs).into_iter().map(look_up).collect();
        let mut listed: Vec<_> =
            stream::iter(lookups).buffered(CONCURRENT_LOOKUPS).try_collect().await?;
        Ok(inputs.iter().filter_map(|input| listed[self.number_of(input).0].next()).collect())
    }

    fn content_version(&self, input: &Input) -> Result<Version> {
        let (Part { source, .. }, input) = self.locate(input);
        source.content_version(&input)
    }

    fn is_partly_filled(&self, input: &Input) -> bool {
        let (Part { source, .. }, input) = self.locate(input);
        source.is_partly_filled(&input)
    }

    fn check_present(&self, input: &Input) -> Result<()> {
        let (Part { source, .. }, input) = self.locate(input);
        source.check_present(&input)
    }

    async fn check_listed(&self, inputs: &[Input]) -> Result<()> {
        for (source, inputs) in self.by_part(inputs) {
            if !inputs.is_empty() {
                source.check_listed(&inputs).await?;
            }
        }
        Ok(())
    }

    async fn check_readable(&self, inputs: &[Input], check: &AccessCheck) -> Result<()> {
        for (source, inputs) in self.by_part(inputs) {
            if !inputs.is_empty() {
                source.check_readable(&inputs, check).await?;
            }
        }
        Ok(())
    }

    fn lists_versions(&self) -> bool {
        self.parts.iter().any(|part| part.source.lists_versions())
    }

    async fn object_of(&self, input: &Input) -> Option<Location> {
        let (Part { source, .. }, input) = self.locate(input);
        source.object_of(&input).await
    }

    /// Two parts may have the same keys, so only an address tells their chunks apart.
    fn name(&self, input: &Input) -> String {
        let (Part { source, .. }, input) = self.locate(input);
        source.address(&input)
    }
}
