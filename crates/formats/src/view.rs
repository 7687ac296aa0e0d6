//! Reading a selection with gaps: each chunk of a [`View`] is gathered from one stored chunk.

use std::sync::Arc;

use async_trait::async_trait;
use gridshift_grid::{IndexRun, Input, Region, index::length};
use gridshift_plan::{PipelineInput, View};
use gridshift_reduce::{Stride, copy_strided};
use gridshift_storage::{AccessCheck, FetchLimits, Location, Version};

use crate::{
    FetchMemory, FetchedChunk, InputRead, Pieces, ReadBuffers, ReadMemory, Result, Source, Wanted,
};

/// An upper bound on the coordinates of one stored chunk.
const CHUNK_ENTRY_BYTES: u64 = 256;
/// An upper bound on the list of what is wanted of one stored chunk.
const WANTED_ENTRY_BYTES: u64 = 4 << 10;
/// A smaller stored chunk is fetched whole. One fetch may take thousands, whose lists would outweigh them.
const MIN_PARTED_CHUNK_BYTES: u64 = 16 * WANTED_ENTRY_BYTES;

/// The chunks of a [`View`] of another source. Each has the version of its stored chunk.
pub struct ViewSource {
    stored: Arc<dyn Source>,
    view: View,
    /// The size of one element.
    width: usize,
    /// The decoded size of the largest stored chunk.
    chunk_bytes: u64,
}

impl ViewSource {
    /// The source of the chunks of `input`, whose stored array is read by `stored`.
    pub fn wrap(stored: Arc<dyn Source>, input: &PipelineInput) -> Arc<dyn Source> {
        let Some(view) = input.view.clone().filter(|_| !input.is_held) else { return stored };
        let width = input.encoding.dtype.bytes();
        let chunk_bytes = (view.largest_chunk_elements() * width as u64).next_multiple_of(64);
        Arc::new(Self { stored, view, width, chunk_bytes })
    }

    fn stored_chunks(&self, inputs: &[Input]) -> Vec<Input> {
        inputs.iter().map(|input| self.view.stored_chunk(input)).collect()
    }

    /// The stored elements behind the `wanted` ones of `input`. A caller that wants all may be the local
    /// cache, which keeps the whole stored chunk.
    fn stored_elements(&self, input: &Input, wanted: &Wanted) -> Wanted {
        if *wanted == Wanted::ALL {
            return Wanted::ALL;
        }
        let region = wanted.hull(&input.region);
        Wanted::new(self.view.ranges(region.as_ref().unwrap_or(&input.region)))
    }

    fn fetches_parts(&self) -> bool {
        self.chunk_bytes >= MIN_PARTED_CHUNK_BYTES
    }

    /// `memory` of the stored source for so many `inputs`. A chunk of the view has no room for the
    /// stored bytes, so they are never fetched in place.
    fn with_buffer(&self, memory: FetchMemory, inputs: usize) -> FetchMemory {
        let entry_bytes = CHUNK_ENTRY_BYTES + u64::from(self.fetches_parts()) * WANTED_ENTRY_BYTES;
        FetchMemory {
            stored_stride_bytes: memory.stored_stride_bytes.or(Some(self.chunk_bytes)),
            heap_bytes: memory.heap_bytes + inputs as u64 * entry_bytes,
            ..memory
        }
    }
}

/// Copies the elements of `wanted`, from the view's axis `strides.len()` on, out of the stored
/// `chunk`. `from` and `to` start where the earlier axes put them.
pub(crate) fn gather(
    (view, width): (&View, usize),
    (chunk, from): (&Region, &[u8]),
    (wanted, to): (&Region, &mut [u8]),
    strides: &mut Vec<Stride>,
) {
    let axis = strides.len();
    let Some(positions) = wanted.0.get(axis) else {
        return copy_strided(from, to, width, strides);
    };
    let stride_of = |region: &Region, at: usize| region.0[at + 1..].iter().map(length).product();
    let (mut position, to_stride): (_, u64) = (positions.start, stride_of(wanted, axis));
    while position < positions.end {
        // The longest stretch in which every stored index rises evenly.
        let (mut start, mut step, mut end) = (0, 0, positions.end);
        for (at, stored) in view.0.iter().enumerate().filter(|(_, own)| own.along == axis) {
            let all = IndexRun { position: 0, first: 0, step: 1, len: end };
            let run = stored.indices.as_ref().map_or(&all, |indices| indices.run_at(position));
            let stride: u64 = stride_of(chunk, at);
            start += (run.get(position) - chunk.0[at].start) * stride;
            (step, end) = (step + run.step * stride, end.min(run.end()));
        }
        let (len, skipped) = (end - position, (position - positions.start) * to_stride);
        strides.push(Stride { len: len as usize, from: step as usize, to: to_stride as usize });
        let (from, to) = (&from[start as usize * width..], &mut to[skipped as usize * width..]);
        gather((view, width), (chunk, from), (wanted, to), strides);
        strides.pop();
        position = end;
    }
}

#[async_trait]
impl Source for ViewSource {
    fn read_memory(&self, inputs: usize, _: u64) -> ReadMemory {
        let one = self.stored.read_memory(1, self.chunk_bytes);
        ReadMemory {
            fetch: one.fetch.and_then(|_| self.fetch_memory(inputs, 0)),
            scratch_bytes: self.chunk_bytes + one.scratch_bytes,
            heap_bytes: one.heap_bytes
                + CHUNK_ENTRY_BYTES
                + WANTED_ENTRY_BYTES
                + (inputs * size_of::<InputRead>()) as u64,
        }
    }

    fn fetch_memory(&self, inputs: usize, _: u64) -> Option<FetchMemory> {
        Some(self.with_buffer(self.stored.fetch_memory(inputs, self.chunk_bytes)?, inputs))
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        wanted: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let each = inputs.iter().zip(wanted).map(|(input, wanted)| {
            if self.fetches_parts() { self.stored_elements(input, wanted) } else { Wanted::ALL }
        });
        self.stored
            .fetch(&self.stored_chunks(inputs), &each.collect::<Vec<_>>(), into, stride, limits)
            .await
    }

    fn request_window(&self) -> u32 {
        self.stored.request_window()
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
        let ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch } = buffers;
        let (decoded, scratch) = scratch.split_at_mut(self.chunk_bytes as usize);
        let is_in_place = (self.stored.fetch_memory(1, self.chunk_bytes))
            .is_some_and(|memory| memory.stored_stride_bytes.is_none());
        let mut reads = Vec::with_capacity(inputs.len());
        for (at, input) in inputs.iter().enumerate() {
            let chunk = self.view.stored_chunk(input);
            let wanted = self.stored_elements(input, wanted.unwrap_or(&Wanted::ALL));
            let fetched = fetched.get(at..=at).unwrap_or_default();
            let bytes = match fetched {
                [] => &mut [][..],
                _ => &mut stored[at * stored_stride..][..stored_stride],
            };
            let counted =
                counted.and_then(|all| Some(self.view.hull(&all.intersect(&input.region)?)));
            let to = &mut into[at * stride..];
            let mut read = |elements: &mut [u8], bytes: &mut [u8]| {
                let buffers = ReadBuffers {
                    stride: elements.len(),
                    into: elements,
                    wanted: Some(&wanted),
                    fetched,
                    stored_stride: bytes.len(),
                    stored: bytes,
                    scratch,
                };
                self.stored
                    .read_and_count(std::slice::from_ref(&chunk), buffers, counted.as_ref())
                    .map(|read| reads.extend(read))
            };
            let elements = if is_in_place && !fetched.is_empty() {
                read(bytes, &mut [])?;
                &*bytes
            } else if self.view.takes_all_of(&input.region, &chunk.region) {
                read(&mut to[..chunk.region.elements() as usize * self.width], bytes)?;
                continue;
            } else {
                read(decoded, bytes)?;
                &*decoded
            };
            gather(
                (&self.view, self.width),
                (&chunk.region, elements),
                (&input.region, to),
                &mut Vec::new(),
            );
        }
        Ok(reads)
    }

    fn stored_size(&self, input: &Input) -> Option<(u64, u64)> {
        Some((1, self.view.stored_chunk(input).region.elements() * self.width as u64))
    }

    fn pieces(&self, input: &Input, wanted: &Wanted) -> Option<Pieces> {
        self.stored.pieces(&self.view.stored_chunk(input), &self.stored_elements(input, wanted))
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        self.stored.versions(&self.stored_chunks(inputs)).await
    }

    fn content_version(&self, input: &Input) -> Result<Version> {
        self.stored.content_version(&self.view.stored_chunk(input))
    }

    fn is_partly_filled(&self, input: &Input) -> bool {
        self.stored.is_partly_filled(&self.view.stored_chunk(input))
    }

    fn check_present(&self, input: &Input) -> Result<()> {
        self.stored.check_present(&self.view.stored_chunk(input))
    }

    async fn check_listed(&self, inputs: &[Input]) -> Result<()> {
        self.stored.check_listed(&self.stored_chunks(inputs)).await
    }

    async fn check_readable(&self, inputs: &[Input], check: &AccessCheck) -> Result<()> {
        self.stored.check_readable(&self.stored_chunks(inputs), check).await
    }

    async fn object_of(&self, input: &Input) -> Option<Location> {
        self.stored.object_of(&self.view.stored_chunk(input)).await
    }

    fn lists_versions(&self) -> bool {
        self.stored.lists_versions()
    }

    fn name(&self, input: &Input) -> String {
        self.stored.name(&self.view.stored_chunk(input))
    }

    fn address(&self, input: &Input) -> String {
        self.stored.address(&self.view.stored_chunk(input))
    }
}
