//! Reading an intermediate output, which an earlier stage of the same job has committed (journal 093).
//!
//! Its files lie in DEST, where their owner may change them. So they have no metadata: the plan says
//! what they hold. And the version of a file is its checksum. A reader computes that from the bytes
//! that it decodes, and a leader takes it from the earlier stage's manifests. The commit requires
//! the two to be equal, so a stale, damaged or replaced file fails the job.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{
    AxisChunks, Input, Region, Shard, Tile,
    index::{length, product, unravel},
};
use gridshift_plan::{AbsentChunks, PhysicalPlan};
use gridshift_storage::{
    Backoff, ByteSpan, Claim, Destination, FetchLimits, Location, ObjectReader, StoreProvider,
    Version,
};
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, sync::OnceCell};
use xxhash_rust::xxh3::xxh3_64;

use super::write::encoder::ZarrEncoder;
use crate::{
    ArrayDescriptor, Error, FetchMemory, FetchedChunk, ReadBuffers, ReadMemory, Result, Source,
    SourceError, TileEncoder, Wanted,
};

/// How many files or manifests are fetched at once.
const CONCURRENT_REQUESTS: usize = 4;
/// An upper bound on the keys, futures and connection of one request.
const REQUEST_BYTES: u64 = 64 << 10;
/// The most that the HTTP client holds of one response.
const MAX_RESPONSE_BYTES: u64 = 1 << 20;

/// The [`ArrayDescriptor`] of an intermediate output. Each of its files is one input chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IntermediateArray {
    dest: Location,
    /// `None` while a job is only estimated. Nothing can then be read.
    claim: Option<Claim>,
    /// The sub-shuffles that write the files which may be read.
    writers: Range<u64>,
    encoder: ZarrEncoder,
    /// The output's number in `encoder`.
    field: usize,
    layers: u64,
    element_bytes: u64,
    /// The axes of the stage that writes the output.
    axes: Vec<StoredAxis>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredAxis {
    /// The place of this axis among those of an input chunk. `None` if it is collapsed.
    place: Option<usize>,
    /// The index of the first cell.
    origin: u64,
    /// The cells of each tile.
    tiles: AxisChunks,
    tiles_per_file: u64,
    /// The length of the longest tile in the files that may be read.
    longest_read: u64,
}

impl IntermediateArray {
    /// The `output` of the plan's `stage`, as far as `writers` commit it to `dest` under `claim`.
    /// Only the files that hold any of the cells in `read` may be read.
    pub fn new(
        plan: &PhysicalPlan,
        (stage, output): (usize, usize),
        (read, writers): (&Region, Range<u64>),
        dest: &Location,
        claim: Option<Claim>,
    ) -> Self {
        let written = &plan.stages()[stage];
        let (stored, (array, _)) = (&written.outputs[output], written.pipeline.outputs()[output]);
        let axis = |(at, tiles_per_file): (usize, u64)| {
            let place = stored.axes.iter().position(|axis| *axis == at);
            let place = place.map(|place| place + stored.layer_axes.len());
            let (origin, tiles) = (stored.origin[at], stored.tiles[at].clone());
            let cells = place.map_or(0..1, |place| read.0[place].clone());
            // The tiles of one file have chunks of one shape.
            let tiles_read = tiles.chunks_in(cells.start - origin..cells.end - origin);
            let longest_read = tiles.window(&tiles_read).longest();
            StoredAxis { place, origin, tiles, tiles_per_file, longest_read }
        };
        Self {
            dest: dest.clone(),
            claim,
            writers,
            encoder: ZarrEncoder::new(plan, stage, 0),
            field: output,
            layers: array.layers,
            element_bytes: array.dtype.bytes() as u64,
            axes: written.tiles_per_shard().into_iter().enumerate().map(axis).collect(),
        }
    }

    /// The tiles in the file of `input`, along each axis.
    fn tiles_of(&self, input: &Input) -> Vec<Range<u64>> {
        let tiles = |axis: &StoredAxis| {
            let cells = axis.place.map_or(0..1, |place| input.region.0[place].clone());
            axis.tiles.chunks_in(cells.start - axis.origin..cells.end - axis.origin)
        };
        self.axes.iter().map(tiles).collect()
    }

    fn key(&self, input: &Input) -> String {
        let files = self.tiles_of(input).into_iter().zip(&self.axes);
        let index = files.map(|(tiles, axis)| tiles.start / axis.tiles_per_file).collect();
        self.encoder.key(self.field, &Shard { index, tiles: Vec::new() })
    }

    fn max_chunk_bytes(&self) -> u64 {
        product(
            self.axes.iter().map(|axis| axis.longest_read).chain([self.layers, self.element_bytes]),
        )
    }

    fn max_file_bytes(&self) -> u64 {
        let tiles = product(self.axes.iter().map(|axis| axis.tiles_per_file));
        tiles * self.encoder.encoded_bound(self.max_chunk_bytes()) + self.encoder.index_bytes()
    }

    /// Decodes each tile of `file` into `chunk`, and copies its cells to their place in `into`.
    fn decode(
        &self,
        input: &Input,
        file: &[u8],
        chunk: &mut [u8],
        into: &mut [u8],
    ) -> std::io::Result<()> {
        let tiles = self.tiles_of(input);
        let cells_of = |axis: &StoredAxis, tiles: &Range<u64>| {
            let stored = axis.tiles.stored_range(tiles);
            stored.start..stored.end.min(axis.tiles.extent())
        };
        let whole = Region(
            self.axes.iter().zip(&tiles).map(|(axis, tiles)| cells_of(axis, tiles)).collect(),
        );
        for number in 0..product(tiles.iter().map(length)) {
            let place = unravel(number, tiles.iter().map(length));
            let along = || {
                self.axes.iter().zip(tiles.iter().zip(&place).map(|(tiles, at)| tiles.start + at))
            };
            let tile = Tile::new(
                Region(along().map(|(axis, tile)| cells_of(axis, &(tile..tile + 1))).collect()),
                vec![None; place.len()],
                along().map(|(axis, tile)| length(&axis.tiles.range(tile))).collect(),
            );
            let layer_bytes =
                (product(tile.chunk_shape.iter().copied()) * self.element_bytes) as usize;
            let chunk = &mut chunk[..layer_bytes * self.layers as usize];
            self.encoder.decode(self.field, &tile, &place, file, chunk)?;
            let layers = into.chunks_mut((whole.elements() * self.element_bytes) as usize);
            for (from, to) in chunk.chunks(layer_bytes).zip(layers) {
                copy_cells(&tile, from, &whole, to, 0);
            }
        }
        Ok(())
    }
}

/// Copies the cells of `tile`, from `axis` on, out of its padded chunk and into those of `whole`.
fn copy_cells(tile: &Tile, from: &[u8], whole: &Region, to: &mut [u8], axis: usize) {
    let (cells, all) = (&tile.region.0[axis], &whole.0[axis]);
    let (from_step, to_step) =
        (from.len() / tile.chunk_shape[axis] as usize, to.len() / length(all) as usize);
    let to =
        &mut to[(cells.start - all.start) as usize * to_step..][..length(cells) as usize * to_step];
    if axis + 1 == whole.0.len() {
        to.copy_from_slice(&from[..to.len()]);
        return;
    }
    for (from, to) in from.chunks(from_step).zip(to.chunks_mut(to_step)) {
        copy_cells(tile, from, whole, to, axis + 1);
    }
}

#[async_trait]
impl ArrayDescriptor for IntermediateArray {
    fn location(&self) -> &Location {
        &self.dest
    }

    fn identity(&self) -> String {
        let claim = self.claim.map(|claim| claim.id);
        serde_json::json!(["intermediate", self.dest, claim, self.encoder.path(self.field)])
            .to_string()
    }

    fn open(&self, stores: &dyn StoreProvider, _: AbsentChunks) -> Result<Arc<dyn Source>> {
        let committed = |claim| {
            let dest = Destination::new(stores.store(&self.dest)?, self.dest.clone());
            Ok::<_, Error>(CommittedFiles { objects: stores.reader(&self.dest)?, dest, claim })
        };
        Ok(Arc::new(IntermediateSource {
            array: self.clone(),
            files: self.claim.map(committed).transpose()?,
            checksums: OnceCell::new(),
            runtime: Handle::try_current().ok(),
        }))
    }

    async fn is_untouched(&self, _: &dyn StoreProvider) -> Result<bool> {
        Ok(true)
    }

    async fn check_unchanged(&self, _: &dyn StoreProvider) -> Result<()> {
        Ok(())
    }
}

struct CommittedFiles {
    objects: ObjectReader,
    dest: Destination,
    claim: Claim,
}

struct IntermediateSource {
    array: IntermediateArray,
    files: Option<CommittedFiles>,
    /// The committed version of each file, by the hash of its key. Only a leader asks for them.
    checksums: OnceCell<BTreeMap<Version, Version>>,
    /// Drives the timers of retries while files are read on a compute thread.
    runtime: Option<Handle>,
}

fn version_of(checksum: u64) -> Version {
    Version::of(&checksum.to_le_bytes())
}

impl IntermediateSource {
    fn files(&self) -> &CommittedFiles {
        self.files.as_ref().expect("a job that runs a dependent stage has a claim")
    }

    /// Whether files are fetched first. An estimate assumes so, since that takes more memory.
    fn is_remote(&self) -> bool {
        self.files.as_ref().is_none_or(|files| files.objects.are_remote())
    }

    fn key_in_dest(&self, input: &Input) -> String {
        let key = self.array.key(input);
        self.array.claim.map(|claim| claim.key_of(&key)).unwrap_or(key)
    }

    fn lost(&self, input: &Input, problem: impl std::fmt::Display) -> Error {
        SourceError::Intermediate {
            file: self.array.dest.join(&self.key_in_dest(input)),
            problem: problem.to_string(),
        }
        .into()
    }

    /// Puts the file of `input` at the start of `into`, and retries transient errors.
    async fn fetch_file(
        &self,
        objects: &ObjectReader,
        input: &Input,
        into: &mut [u8],
    ) -> Result<FetchedChunk> {
        let (key, mut backoff) = (self.key_in_dest(input), Backoff::for_transfers());
        loop {
            let read = async {
                let body = objects.get(&key, ByteSpan::Whole).await?;
                let body = body.ok_or_else(|| self.lost(input, "it is missing"))?;
                let len = usize::try_from(body.len).unwrap_or(usize::MAX);
                let into = into.get_mut(..len).ok_or_else(|| self.lost(input, "it is too long"))?;
                body.read_into(into).await?;
                Ok::<_, Error>(len)
            };
            match read.await {
                // `read` computes the version, so that it is that of the bytes which are decoded.
                Ok(len) => return Ok(FetchedChunk::stored(Version::ABSENT, Some(len))),
                Err(error) => backoff.wait_after(error).await?,
            }
        }
    }

    async fn committed_checksums(&self) -> Result<BTreeMap<Version, Version>> {
        let CommittedFiles { dest, claim, .. } = self.files();
        let folder = format!("{}/", self.array.encoder.path(self.array.field));
        let manifests =
            stream::iter(self.array.writers.clone()).map(|index| dest.manifest(*claim, index));
        let (mut manifests, mut checksums) =
            (manifests.buffered(CONCURRENT_REQUESTS), BTreeMap::new());
        while let Some(manifest) = manifests.try_next().await? {
            let ours = manifest.files.iter().filter(|file| file.key.starts_with(&folder));
            checksums.extend(
                ours.map(|file| (Version::of(file.key.as_bytes()), version_of(file.checksum))),
            );
        }
        Ok(checksums)
    }
}

#[async_trait]
impl Source for IntermediateSource {
    fn read_memory(&self, inputs: usize, _chunk_bytes: u64) -> ReadMemory {
        let (chunk_bytes, file_bytes) = (self.array.max_chunk_bytes(), self.array.max_file_bytes());
        let requests = inputs.clamp(1, CONCURRENT_REQUESTS) as u64;
        let fetch = FetchMemory {
            stored_stride_bytes: Some(file_bytes),
            heap_bytes: requests * (REQUEST_BYTES + MAX_RESPONSE_BYTES.min(2 * file_bytes))
                + (inputs * size_of::<FetchedChunk>()) as u64,
            requests: requests as u32,
        };
        ReadMemory {
            fetch: self.is_remote().then_some(fetch),
            scratch_bytes: chunk_bytes + if self.is_remote() { 0 } else { file_bytes },
            heap_bytes: self.array.encoder.decoding_bytes(chunk_bytes)
                + REQUEST_BYTES
                + (inputs * size_of::<Version>()) as u64,
        }
    }

    async fn fetch(
        &self,
        inputs: &[Input],
        _: &[Wanted],
        into: &mut [u8],
        stride: usize,
        limits: FetchLimits,
    ) -> Result<Vec<FetchedChunk>> {
        let objects = self.files().objects.limited(limits, 1);
        let places = inputs.iter().zip(into.chunks_mut(stride));
        let fetching: Vec<_> =
            places.map(|(input, into)| self.fetch_file(&objects, input, into)).collect();
        stream::iter(fetching).buffered(CONCURRENT_REQUESTS).try_collect().await
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        let ReadBuffers { into, stride, fetched, stored, stored_stride, scratch, .. } = buffers;
        let (chunk, spare) = scratch.split_at_mut(self.array.max_chunk_bytes() as usize);
        let _inside = self.runtime.as_ref().map(Handle::enter);
        let mut versions = Vec::with_capacity(inputs.len());
        for (at, input) in inputs.iter().enumerate() {
            let (found, buffer) = match fetched.get(at) {
                Some(found) => (*found, &stored[at * stored_stride..]),
                None => (
                    futures::executor::block_on(self.fetch_file(
                        &self.files().objects,
                        input,
                        spare,
                    ))?,
                    &*spare,
                ),
            };
            let file = &buffer[..found.len.unwrap_or(0)];
            let into = &mut into[at * stride..]
                [..(input.region.elements() * self.array.element_bytes) as usize];
            self.array.decode(input, file, chunk, into).map_err(|error| self.lost(input, error))?;
            versions.push(version_of(xxh3_64(file)));
        }
        Ok(versions)
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let checksums = self.checksums.get_or_try_init(|| self.committed_checksums()).await?;
        let version = |input| {
            let found = checksums.get(&Version::of(self.array.key(input).as_bytes()));
            found.copied().ok_or_else(|| self.lost(input, "no manifest names it"))
        };
        inputs.iter().map(version).collect()
    }

    fn name(&self, input: &Input) -> String {
        self.key_in_dest(input)
    }
}
