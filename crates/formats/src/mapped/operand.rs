//! One input of a map: reading its chunks, and aligning their elements with a box.

use std::sync::{Arc, Mutex, OnceLock};

use futures::executor::block_on;
use gridshift_grid::{Input, Region};
use gridshift_plan::{Boxes, PipelineInput, View};
use gridshift_reduce::copy_strided;
use gridshift_storage::{FetchLimits, MissingValues, Version};
use tokio::{runtime::Handle, sync::OnceCell};

use super::{
    overlap::overlap,
    stored::{StoredChunks, combined},
};
use crate::{FetchMemory, ReadBuffers, ReadMemory, Result, Source, Wanted, view::gather};

/// An upper bound on the coordinates, key and version of one chunk.
const CHUNK_ENTRY_BYTES: u64 = 512;
/// The most that a source keeps of its index of chunks, such as the nodes of an HDF5 B-tree.
const MAX_CACHED_INDEX_BYTES: u64 = 256 << 10;
/// The most chunks whose versions are looked up at once, unless the caller asks for more boxes.
const MIN_LOOKUPS: usize = 1024;

pub(super) struct Operand {
    /// The operand's place among the inputs of the pipeline.
    pub number: usize,
    pub source: Arc<dyn Source>,
    input: PipelineInput,
    /// The size of one stored element.
    pub width: usize,
    /// The decoded size of the largest chunk.
    pub chunk_bytes: u64,
    /// The most chunks behind one box, or if the operand is held, the number of all its chunks.
    pub max_chunks: usize,
    /// The size of the operand's elements for the largest step of a box.
    step_bytes: u64,
    /// What the source needs to read one chunk.
    memory: ReadMemory,
    pub held: Option<Held>,
    runtime: Option<Handle>,
}

/// An input that is read once, by the first box that needs it. All boxes have its one version.
pub(super) struct Held {
    /// The part of the input that the sub-shuffle uses, on the input's own axes.
    pub region: Region,
    pub chunks: Vec<Input>,
    /// The listed version, and for an object store the stored bytes.
    pub fetched: OnceCell<(Version, Vec<u8>)>,
    decoding: Mutex<()>,
    decoded: OnceLock<(Version, Vec<u8>)>,
    /// The version with the contents of recent files, if it was taken since the last listing.
    content_version: Mutex<Option<Version>>,
}

/// An operand's share of the scratch space.
pub(super) struct Workspace<'a> {
    step: &'a mut [u8],
    chunk: &'a mut [u8],
    stored: &'a mut [u8],
    scratch: &'a mut [u8],
    /// The elements of the map among which the operand's parts count missing values, if they do.
    counted: Option<&'a Region>,
    /// What those parts have counted.
    pub missing: MissingValues,
}

/// An operand's elements for one step.
pub(super) enum OpenStep<'a, 'w> {
    /// All elements of the step, and the size of one.
    Decoded(&'a [u8], usize),
    /// A held operand is aligned with one slice of the step at a time.
    Held(&'a Operand, &'a mut Workspace<'w>),
}

impl OpenStep<'_, '_> {
    /// The elements of `slice`, which begins at the step's element number `start`.
    pub fn slice(&mut self, slice: &Region, start: usize) -> Result<&[u8]> {
        match self {
            Self::Decoded(elements, width) => Ok(&elements[start * *width..]),
            Self::Held(operand, workspace) => operand.read(slice, None, workspace, &mut Vec::new()),
        }
    }
}

impl Operand {
    pub fn new(
        number: usize,
        input: &PipelineInput,
        source: Arc<dyn Source>,
        boxes: &Boxes,
        is_of_matrix: bool,
    ) -> Self {
        let (width, whole) = (input.encoding.dtype.bytes(), &boxes.source_region);
        let view = input.view.as_ref().filter(|_| input.is_held);
        let largest =
            view.map_or_else(|| input.largest_chunk_elements(), View::largest_chunk_elements);
        let chunk_bytes = largest * width as u64;
        let all_bytes = |chunks: u64| chunks.saturating_mul(chunk_bytes + CHUNK_ENTRY_BYTES);
        let is_held = input.is_held
            || is_of_matrix
            || boxes
                .shared_chunks_of(input)
                .is_some_and(|chunks| all_bytes(chunks) <= PipelineInput::MAX_SHARED_BYTES);
        let held = is_held.then(|| Held {
            region: if input.is_held { input.stored_region(whole) } else { input.region(whole) },
            chunks: input.held_chunks(whole).unwrap_or_else(|| input.chunks(whole)),
            fetched: OnceCell::new(),
            decoding: Mutex::default(),
            decoded: OnceLock::new(),
            content_version: Mutex::default(),
        });
        Self {
            number,
            input: input.clone(),
            width,
            chunk_bytes,
            max_chunks: held.as_ref().map_or_else(
                || boxes.max_chunks_of(input, number) as usize,
                |held| held.chunks.len(),
            ),
            step_bytes: if is_of_matrix {
                0
            } else {
                boxes.max_step_elements(number) * width as u64
            },
            memory: source.read_memory(1, chunk_bytes),
            held,
            source,
            runtime: Handle::try_current().ok(),
        }
    }

    /// Whether its chunks must be fetched before they are read.
    pub fn is_remote(&self) -> bool {
        self.memory.fetch.is_some()
    }

    /// The room that a fetch needs for one chunk, and the rest of its memory for so many `chunks`.
    pub fn fetch_memory(&self, chunks: usize) -> Option<(usize, FetchMemory)> {
        let memory = self.source.fetch_memory(chunks, self.chunk_bytes)?;
        Some((memory.stored_stride_bytes.unwrap_or(self.chunk_bytes) as usize, memory))
    }

    fn buffer_bytes(&self) -> [u64; 4] {
        let fetch = self.source.fetch_memory(1, self.chunk_bytes);
        let stored_bytes = fetch.and_then(|fetch| fetch.stored_stride_bytes).unwrap_or(0);
        // A step of a held view is gathered into the room for a chunk.
        let chunk_bytes =
            self.chunk_bytes.max(if self.input.is_held { self.step_bytes } else { 0 });
        [self.step_bytes, chunk_bytes, stored_bytes, self.memory.scratch_bytes]
            .map(|bytes| bytes.next_multiple_of(64))
    }

    pub fn scratch_bytes(&self) -> u64 {
        self.buffer_bytes().iter().sum()
    }

    pub fn heap_bytes(&self) -> u64 {
        self.memory.heap_bytes + self.max_chunks as u64 * CHUNK_ENTRY_BYTES + self.held_bytes()
    }

    /// The part of [`heap_bytes`](Self::heap_bytes) that stays allocated between reads.
    pub fn kept_bytes(&self) -> u64 {
        self.memory.heap_bytes.min(MAX_CACHED_INDEX_BYTES) + self.held_bytes()
    }

    fn held_bytes(&self) -> u64 {
        self.held.as_ref().map_or(0, |held| {
            let fetch = self.fetch_memory(self.max_chunks).filter(|_| self.is_remote());
            held.region.elements() * self.width as u64
                + fetch.map_or(0, |(stride, fetch)| {
                    (self.max_chunks * stride) as u64 + fetch.heap_bytes
                })
        })
    }

    /// Takes [`scratch_bytes`](Self::scratch_bytes) from the start of `all`.
    #[expect(clippy::mut_mut, reason = "the slice itself is shortened")]
    pub fn workspace<'a>(
        &self,
        all: &mut &'a mut [u8],
        counted: Option<&'a Region>,
    ) -> Workspace<'a> {
        let [step, chunk, stored, scratch] = self.buffer_bytes().map(|bytes| {
            all.split_off_mut(..bytes as usize).expect("the scratch space is as long as announced")
        });
        let counted = counted.filter(|_| self.input.parts_may_hide_missing());
        Workspace { step, chunk, stored, scratch, counted, missing: MissingValues::default() }
    }

    /// The chunks behind a box, in the order in which they are read.
    pub fn chunks(&self, boxes: &Boxes, of: &Input) -> Vec<Input> {
        match &self.held {
            Some(held) => held.chunks.clone(),
            None => boxes
                .steps(of, self.number)
                .iter()
                .flat_map(|step| self.input.chunks(step))
                .collect(),
        }
    }

    /// What a box needs of each of its [chunks](Self::chunks), if the operand is not held.
    pub fn wanted_of_chunks(&self, boxes: &Boxes, of: &Input) -> Vec<Wanted> {
        let of_step =
            |step| vec![Wanted::from(&self.input.region(step)); self.input.chunks(step).len()];
        boxes.steps(of, self.number).iter().flat_map(of_step).collect()
    }

    /// Whether any chunk behind a box is [partly filled](Source::is_partly_filled).
    pub fn is_partly_filled(&self, boxes: &Boxes, of: &Input) -> bool {
        let any = |chunks: &[Input]| chunks.iter().any(|chunk| self.source.is_partly_filled(chunk));
        self.held.as_ref().map_or_else(|| any(&self.chunks(boxes, of)), |held| any(&held.chunks))
    }

    /// The number and the decoded size of the chunks that are read for a box. Those of a held operand
    /// are charged to the first box.
    pub fn stored_size(&self, boxes: &Boxes, of: &Input) -> (u64, u64) {
        if self.held.is_some() && !boxes.is_first(of) {
            return (0, 0);
        }
        let chunks = self.chunks(boxes, of);
        let bytes = |chunk: &Input| {
            let behind = self.source.stored_size(chunk);
            behind.map_or(chunk.region.elements() * self.width as u64, |(_, bytes)| bytes)
        };
        (chunks.len() as u64, chunks.iter().map(bytes).sum())
    }

    /// Like [`read`](Self::read), for a caller that takes `step` in slices.
    pub fn open<'a, 'w>(
        &'a self,
        step: &Region,
        stored: Option<&mut StoredChunks>,
        workspace: &'a mut Workspace<'w>,
        versions: &mut Vec<Version>,
    ) -> Result<OpenStep<'a, 'w>> {
        Ok(match self.held {
            Some(_) => OpenStep::Held(self, workspace),
            None => OpenStep::Decoded(self.read(step, stored, workspace, versions)?, self.width),
        })
    }

    /// The operand's stored element for each index of `step`, in C order. The chunks that it reads are
    /// taken from `stored` if they were fetched, and their versions are added to `versions`.
    pub fn read<'a>(
        &'a self,
        step: &Region,
        mut stored: Option<&mut StoredChunks>,
        workspace: &'a mut Workspace,
        versions: &mut Vec<Version>,
    ) -> Result<&'a [u8]> {
        let (axes, mut wanted) = (self.input.stage_axes(), self.input.region(step));
        let mut view = self.input.view.as_ref().filter(|_| self.input.is_held);
        // Without gaps or repeats, such as for one hour of a monthly mean, nothing must be gathered.
        if let Some(hull) = view.map(|view| view.hull(&wanted))
            && view.is_some_and(|view| view.takes_all_of(&wanted, &hull))
        {
            (wanted, view) = (hull, None);
        }
        let align = |from: &[u8], region: &Region, to: &mut [u8]| {
            let (start, target, strides) = overlap(region, &wanted, &axes, &step.shape());
            copy_strided(
                &from[start * self.width..],
                &mut to[target * self.width..],
                self.width,
                &strides,
            );
        };
        // Where the step starts in the elements of `region`, if it lies there as it should.
        let in_place = |region: &Region| {
            let (start, _, strides) = overlap(region, &wanted, &axes, &step.shape());
            strides
                .iter()
                .all(|axis| axis.len == 1 || axis.from == axis.to)
                .then_some(start * self.width)
        };
        if let Some(held) = &self.held {
            self.count_held(held, step, workspace)?;
            let (mut region, mut elements) = (&held.region, self.decode_held(held, workspace)?);
            if let Some(view) = view {
                gather(
                    (view, self.width),
                    (region, elements),
                    (&wanted, workspace.chunk),
                    &mut Vec::new(),
                );
                (region, elements) = (&wanted, &*workspace.chunk);
            }
            if let Some(start) = in_place(region) {
                return Ok(&elements[start..]);
            }
            align(elements, region, workspace.step);
            return Ok(workspace.step);
        }
        let counted =
            workspace.counted.and_then(|all| Some(self.input.region(&all.intersect(step)?)));
        let chunks = self.input.chunks(step);
        for chunk in &chunks {
            versions.push(self.decode(
                chunk,
                (&wanted, counted.as_ref()),
                stored.as_deref_mut(),
                workspace,
            )?);
            if let Some(start) = in_place(&chunk.region).filter(|_| chunks.len() == 1) {
                return Ok(&workspace.chunk[start..]);
            }
            align(workspace.chunk, &chunk.region, workspace.step);
        }
        Ok(workspace.step)
    }

    /// Puts what [`read`](Self::read) gives at the start of `into`. If `step` is one whole chunk, that
    /// is decoded there.
    pub fn copy(
        &self,
        step: &Region,
        stored: Option<&mut StoredChunks>,
        workspace: &mut Workspace,
        versions: &mut Vec<Version>,
        into: &mut [u8],
    ) -> Result<()> {
        let (len, wanted) = (step.elements() as usize * self.width, self.input.region(step));
        if self.held.is_none()
            && workspace.counted.is_none()
            && len as u64 == self.chunk_bytes
            && wanted.elements() == step.elements()
            && self.input.stage_axes().iter().flatten().is_sorted()
            && let [chunk] = &self.input.chunks(step)[..]
            && chunk.region == wanted
        {
            let (Workspace { step, stored: buffer, scratch, .. }, missing) =
                (workspace, MissingValues::default());
            let mut in_place = Workspace {
                step,
                chunk: &mut into[..len],
                stored: buffer,
                scratch,
                counted: None,
                missing,
            };
            versions.push(self.decode(chunk, (&wanted, None), stored, &mut in_place)?);
        } else {
            into[..len].copy_from_slice(&self.read(step, stored, workspace, versions)?[..len]);
        }
        Ok(())
    }

    /// Decodes at least the `wanted` part of one `chunk` into the workspace, and adds the missing values that its
    /// parts have in `counted`.
    fn decode(
        &self,
        chunk: &Input,
        (wanted, counted): (&Region, Option<&Region>),
        stored: Option<&mut StoredChunks>,
        workspace: &mut Workspace,
    ) -> Result<Version> {
        let fetched = stored.and_then(Iterator::next).map(|(fetched, bytes)| {
            let is_in_place = workspace.stored.is_empty();
            let target = if is_in_place { &mut *workspace.chunk } else { &mut *workspace.stored };
            target[..bytes.len()].copy_from_slice(bytes);
            fetched
        });
        let buffers = ReadBuffers {
            stride: workspace.chunk.len(),
            into: workspace.chunk,
            wanted: Some(&wanted.into()),
            fetched: fetched.as_slice(),
            stored_stride: workspace.stored.len(),
            stored: workspace.stored,
            scratch: workspace.scratch,
        };
        let read = self.source.read_and_count(std::slice::from_ref(chunk), buffers, counted)?[0];
        workspace.missing = workspace.missing + read.missing;
        Ok(read.version)
    }

    /// All stored elements of an array of a matrix.
    pub fn whole(&self, workspace: &mut Workspace) -> Result<&[u8]> {
        self.decode_held(self.held.as_ref().expect("matrices are held"), workspace)
    }

    fn decode_held<'a>(&self, held: &'a Held, workspace: &mut Workspace) -> Result<&'a [u8]> {
        let _one_at_a_time = held.decoded.get().is_none().then(|| held.decoding.lock());
        if let Some((_, elements)) = held.decoded.get() {
            return Ok(elements);
        }
        let (region, mut versions) = (&held.region, Vec::new());
        let mut elements = vec![0; region.elements() as usize * self.width];
        let same_axes: Vec<_> = (0..region.0.len()).map(Some).collect();
        self.each_held_chunk(held, |chunk, stored| {
            versions.push(self.decode(chunk, (region, None), stored, workspace)?);
            let (start, target, strides) =
                overlap(&chunk.region, region, &same_axes, &region.shape());
            let (from, to) =
                (&workspace.chunk[start * self.width..], &mut elements[target * self.width..]);
            copy_strided(from, to, self.width, &strides);
            Ok(())
        })?;
        Ok(&held.decoded.get_or_init(|| (combined(versions), elements)).1)
    }

    /// Has the parts of a held concatenation count their missing values, if `step` holds the first counted element.
    /// That decodes their chunks once more, since a formula's results do not show them.
    fn count_held(&self, held: &Held, step: &Region, workspace: &mut Workspace) -> Result<()> {
        let begins_here =
            |all: &&Region| step.0.iter().zip(&all.0).all(|(own, all)| own.contains(&all.start));
        let Some(all) = workspace.counted.filter(begins_here) else { return Ok(()) };
        let counted =
            if self.input.is_held { self.input.stored_region(all) } else { self.input.region(all) };
        self.each_held_chunk(held, |chunk, stored| {
            if chunk.region.intersect(&counted).is_none() {
                stored.and_then(Iterator::next);
                return Ok(());
            }
            self.decode(chunk, (&counted, Some(&counted)), stored, workspace).map(drop)
        })
    }

    /// Visits each of the `held` chunks. If they were fetched, a visit takes the next of the stored ones.
    fn each_held_chunk(
        &self,
        held: &Held,
        mut visit: impl FnMut(&Input, Option<&mut StoredChunks>) -> Result<()>,
    ) -> Result<()> {
        let fetched_now;
        let mut fetched = held.fetched.get().filter(|_| self.is_remote());
        if self.is_remote() && fetched.is_none() {
            // This source has fetched no box: they came from the local cache, or from a parent process.
            let _inside = self.runtime.as_ref().map(Handle::enter);
            fetched_now = block_on(self.fetch_owned(held, &FetchLimits::default()))?;
            fetched = Some(&fetched_now);
        }
        let mut stored = fetched
            .and_then(|(_, bytes)| StoredChunks::parse(&mut &bytes[..], self.fetch_memory(1)?.0));
        held.chunks.iter().try_for_each(|chunk| visit(chunk, stored.as_mut()))
    }

    /// The version that a held operand was read in.
    pub fn held_version(&self) -> Option<Version> {
        Some(self.held.as_ref()?.decoded.get()?.0)
    }

    /// The operand's version in each of the boxes `inputs`, as a listing shows it.
    pub async fn versions(&self, boxes: &Boxes, inputs: &[Input]) -> Result<Vec<Version>> {
        if let Some(held) = &self.held {
            *held.content_version.lock().expect("no thread panics with the lock") = None;
            return Ok(vec![combined(self.source.versions(&held.chunks).await?); inputs.len()]);
        }
        let mut versions = Vec::with_capacity(inputs.len());
        for some in inputs.chunks(inputs.len().max(MIN_LOOKUPS).div_ceil(self.max_chunks)) {
            let chunks: Vec<_> = some.iter().map(|input| self.chunks(boxes, input)).collect();
            let mut listed = self.source.versions(&chunks.concat()).await?.into_iter();
            versions.extend(chunks.iter().map(|own| combined(listed.by_ref().take(own.len()))));
        }
        Ok(versions)
    }

    /// Fails if a chunk that the boxes of `inputs` need is absent and may not be. Chunks that are held
    /// for all boxes have been read already.
    pub async fn check_listed(&self, boxes: &Boxes, inputs: &[Input]) -> Result<()> {
        let inputs = if self.held.is_some() { &[] } else { inputs };
        for some in inputs.chunks(inputs.len().max(MIN_LOOKUPS).div_ceil(self.max_chunks)) {
            let chunks: Vec<_> = some.iter().flat_map(|input| self.chunks(boxes, input)).collect();
            self.source.check_listed(&chunks).await?;
        }
        Ok(())
    }

    /// The operand's version in one box, with the contents of its recent files. Blocks.
    pub fn content_version(&self, boxes: &Boxes, of: &Input) -> Result<Version> {
        let mut known = self.held.as_ref().and_then(|held| held.content_version.lock().ok());
        if let Some(&Some(version)) = known.as_deref() {
            return Ok(version);
        }
        let (_inside, chunks) = (self.runtime.as_ref().map(Handle::enter), self.chunks(boxes, of));
        let mut versions = block_on(self.source.versions(&chunks))?;
        for (version, chunk) in
            versions.iter_mut().zip(&chunks).filter(|(listed, _)| listed.is_recent())
        {
            *version = self.source.content_version(chunk)?;
        }
        let version = combined(versions);
        if let Some(known) = &mut known {
            **known = Some(version);
        }
        Ok(version)
    }
}
