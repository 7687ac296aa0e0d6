//! Fetching and decoding the input chunks of a [`ReferencedArray`].
//!
//! An input may hold several stored chunks. They are fetched one after another into one buffer, each
//! followed by a trailer with its length. They are decoded from the last to the first, because
//! decoding a chunk may overwrite what follows it.

use std::sync::OnceLock;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Dtype, Encoding, Input, Region, index::length};
use gridshift_plan::AbsentChunks;
use gridshift_reduce::{Stride, copy_strided, unpack};
use gridshift_storage::{AccessCheck, Error as StorageError, Location, ObjectReader, Version};

use super::{
    ChunkIndex, ReferencedArray, Segment, StoredArray,
    btree::{BTreeCache, IndexedFile},
    memory::{FileLayouts, TRAILER_BYTES},
    stored::ChunkReference,
};
use crate::{
    ChunkForm, FetchedChunk, Result, SourceError, Wanted,
    cf::scalar::StoredNumber,
    chunk_parts::{self, ChunkFetch, ChunkSelection, Decoded, LastChunk},
    codec::Decompressors,
    netcdf::default_fill::{holds_within, native_bytes},
    source::{ChunkReader, DecodeMemory, FetchedBytes, shared_versions},
};

/// The length of a stored chunk must fit a trailer, with what a fetch adds to it.
const MAX_STORED_BYTES: u64 = u32::MAX as u64 - 64;
/// An upper bound on the codec pipeline, the regions and the masks of one stored chunk.
const CHUNK_STATE_BYTES: u64 = 32 << 10;
/// How many chunks of a coordinate are requested at once.
const CONCURRENT_COORDINATE_CHUNKS: usize = 8;

/// The [`ChunkReader`] of a [`ReferencedArray`].
pub(crate) struct ReferenceReader {
    array: ReferencedArray,
    variable: String,
    absent: AbsentChunks,
    index: BTreeCache,
    layouts: FileLayouts,
    last: LastChunk,
}

impl ReferenceReader {
    /// Fails if a file's codecs cannot be read.
    pub fn new(
        array: ReferencedArray,
        variable: &str,
        absent: AbsentChunks,
    ) -> Result<Self, String> {
        let (layouts, variable) = (FileLayouts::of(&array)?, variable.to_owned());
        let (index, last) = Default::default();
        Ok(Self { array, variable, absent, index, layouts, last })
    }

    /// The number of the segment that holds `input`, its region in that file, and the `wanted` elements of
    /// each stored chunk behind it.
    fn selections(
        &self,
        input: &Input,
        wanted: &Wanted,
    ) -> (usize, Region, impl DoubleEndedIterator<Item = ChunkSelection> + Send + use<'_>) {
        let (number, region) = self.array.locate(&input.region);
        let (stored, wanted) =
            (&self.array.segments[number].stored, wanted.moved(&input.region, &region));
        let clip = self.layouts.of_segment(number).is_clipped.then(|| region.clone());
        let selections = stored.chunks_in(&region).map(move |chunk| {
            let held = clip.as_ref().and_then(|clip| clip.intersect(&chunk));
            ChunkSelection::new(chunk.clone(), &held.unwrap_or(chunk), &wanted, &stored.shape)
        });
        (number, region, selections)
    }
}

impl ChunkReader for ReferenceReader {
    fn element_bytes(&self) -> usize {
        self.array.dtype.bytes()
    }

    fn is_in_place(&self) -> bool {
        false
    }

    fn max_range_bytes(&self) -> u64 {
        self.layouts.max_range_bytes()
    }

    fn decode_memory(&self, chunk_bytes: u64) -> DecodeMemory {
        let mut memory = self.layouts.decode_memory(chunk_bytes / self.element_bytes() as u64);
        memory.heap_bytes += CHUNK_STATE_BYTES + BTreeCache::cache_bytes(self.array.steps.len());
        memory
    }

    fn fetch_heap_bytes(&self) -> u64 {
        BTreeCache::lookup_bytes(self.array.steps.len()) + self.layouts.fetch_heap_bytes()
    }

    fn name(&self, input: &Input) -> String {
        let (number, region) = self.array.locate(&input.region);
        let first: Vec<_> = region.0.iter().map(|range| range.start).collect();
        format!("{} ({} from {first:?})", self.array.segments[number].key, self.variable)
    }

    async fn object_of(&self, objects: &ObjectReader, input: &Input) -> Option<Location> {
        Some(objects.address(&self.array.segments[self.array.locate(&input.region).0].key))
    }

    async fn versions(&self, objects: &ObjectReader, inputs: &[Input]) -> Result<Vec<Version>> {
        let segment = |input: &Input| &self.array.segments[self.array.locate(&input.region).0];
        let keys: Vec<_> = inputs.iter().map(|input| &segment(input).key).collect();
        let listed = inputs.iter().zip(shared_versions(objects, &keys).await?);
        Ok(listed.map(|(input, version)| segment(input).input_version(version)).collect())
    }

    async fn check_readable(
        &self,
        objects: &ObjectReader,
        inputs: &[Input],
        check: &AccessCheck,
    ) -> Result<()> {
        let key =
            |input: &Input| self.array.segments[self.array.locate(&input.region).0].key.clone();
        Ok(objects.check_readable(inputs.iter().map(key).collect(), check).await?)
    }

    async fn fetch(
        &self,
        objects: &ObjectReader,
        input: &Input,
        wanted: &Wanted,
        mut into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let (number, region, selections) = self.selections(input, wanted);
        let segment = &self.array.segments[number];
        let file = IndexedFile { objects, key: &segment.key, number, stored: &segment.stored };
        let (mut listed, mut contents, mut filled) = (None, Version::ABSENT, 0);
        let room = self.layouts.of_segment(number).decode_memory(region.elements()).buffered_bytes;
        let mut is_part = false;
        for selection in selections {
            let rest = into.as_deref_mut().map(|into| &mut into[filled..][..room as usize]);
            let found = fetch((&self.index, &self.last), file, &selection, rest).await?;
            if *listed.get_or_insert(found.listed) != found.listed {
                return Err(StorageError::Changing(objects.address(&segment.key)).into());
            }
            let FoundChunk { chunk: FetchedChunk { version, len, form }, skipped_filters, .. } =
                found;
            is_part |= form == ChunkForm::Part;
            contents = contents.with_content(version.0).with_content(skipped_filters.into());
            let Some(into) = &mut into else { continue };
            if len.is_none() && self.absent != AbsentChunks::Fill {
                return Err(SourceError::Absent(self.address(objects, input)).into());
            }
            let len = len.unwrap_or(0);
            let trailer = [len as u32, skipped_filters].map(u32::to_le_bytes);
            into[filled + len..][..TRAILER_BYTES].copy_from_slice(trailer.as_flattened());
            filled += len + TRAILER_BYTES;
        }
        let listed = listed.expect("an input chunk overlaps its file");
        let version = segment.input_version(if listed.is_recent() { contents } else { listed });
        let form = if is_part { ChunkForm::Part } else { ChunkForm::Stored };
        Ok(FetchedChunk { version, len: Some(filled), form })
    }

    /// This reader does its own filling, so every chunk counts as present if it fills.
    async fn is_present(&self, objects: &ObjectReader, input: &Input) -> Result<bool> {
        let (number, _, selections) = self.selections(input, &Wanted::ALL);
        let Segment { key, stored, doubtful, .. } = &self.array.segments[number];
        let file = IndexedFile { objects, key, number, stored };
        for selection in selections {
            if fetch((&self.index, &self.last), file, &selection, None).await?.chunk.len.is_none() {
                return Ok(self.absent == AbsentChunks::Fill);
            }
        }
        // Only decoding would tell whether each element was written.
        if doubtful.is_some() && self.absent != AbsentChunks::Fill {
            return Err(SourceError::MaybeDefaultFill(self.address(objects, input)).into());
        }
        Ok(true)
    }

    fn decode(
        &self,
        input: &Input,
        FetchedBytes { buffer, mut len, wanted }: FetchedBytes,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<Decoded, String> {
        // The bytes may come from the local cache, so the trailers are not trusted.
        const DAMAGED: &str = "its fetched copy is damaged";
        let (number, region, selections) = self.selections(input, wanted);
        let segment = &self.array.segments[number];
        let packing = segment.packing.as_deref().map(|packing| (packing, self.array.dtype));
        let mut decoder = ChunkDecoder { stored: &segment.stored, packing, scratch, decompressors };
        for selection in selections.rev() {
            let (before, trailer) = buffer[..len].split_last_chunk().ok_or(DAMAGED)?;
            let trailer = u64::from_le_bytes(*trailer);
            let (stored_len, skipped_filters) = (trailer as u32 as usize, (trailer >> 32) as u32);
            len = before.len().checked_sub(stored_len).ok_or(DAMAGED)?;
            let bytes = ChunkBytes { buffer: &mut buffer[len..], len: stored_len, skipped_filters };
            if decoder.decode_into(&selection, bytes, &region, into)? == Decoded::LacksParts {
                return Ok(Decoded::LacksParts);
            }
        }
        if len == 0 { Ok(Decoded::Complete) } else { Err(DAMAGED.into()) }
    }

    fn part_axes(&self, rank: usize) -> Option<Vec<usize>> {
        self.layouts.part_bytes().map(|_| (0..rank).collect())
    }

    /// How a file is unpacked depends on the other files, and on whether its valid range is applied.
    fn decoding_identity(&self, input: &Input) -> Option<Vec<u8>> {
        let Segment { packing, doubtful, .. } =
            &self.array.segments[self.array.locate(&input.region).0];
        (packing.is_some() || doubtful.is_some())
            .then(|| format!("{packing:?} {doubtful:?}").into())
    }

    fn check_elements(
        &self,
        objects: &ObjectReader,
        (input, wanted): (&Input, &Wanted),
        elements: &[u8],
    ) -> Result<()> {
        let (number, region) = self.array.locate(&input.region);
        let Segment { stored, packing, doubtful, .. } = &self.array.segments[number];
        let Some(bits) = doubtful.filter(|_| self.absent != AbsentChunks::Fill) else {
            return Ok(());
        };
        let mut element = native_bytes(bits, stored.dtype);
        if let Some(packing) = packing {
            let packed = std::mem::replace(&mut element, vec![0; self.element_bytes()]);
            unpack(packing, &packed, self.array.dtype, &mut element);
        }
        // HDF5 pads a chunk at the array's edge with the fill value.
        let wanted = wanted.moved(&input.region, &region);
        if holds_within(elements, &element, (&region, &wanted), &stored.shape) {
            let number = StoredNumber::of(stored.dtype, bits).float();
            return Err(
                SourceError::DefaultFill { chunk: self.address(objects, input), number }.into()
            );
        }
        Ok(())
    }
}

/// What was found of one stored chunk.
struct FoundChunk {
    /// The version of the file, as a listing shows it.
    listed: Version,
    /// It has no length if the chunk was never written.
    chunk: FetchedChunk,
    skipped_filters: u32,
}

/// Looks up the stored chunk of `selection`, and [fetches](ChunkFetch::run) it.
async fn fetch(
    (index, last): (&BTreeCache, &LastChunk),
    file: IndexedFile<'_>,
    selection: &ChunkSelection,
    into: Option<&mut [u8]>,
) -> Result<FoundChunk> {
    let (IndexedFile { objects, key, stored, .. }, chunk) = (file, &selection.chunk);
    let (indexed, reference) = match stored.index {
        ChunkIndex::Contiguous { offset, record_bytes } => {
            (None, Some(stored.range_of(chunk, offset, record_bytes)))
        }
        ChunkIndex::BTree { offset } => {
            let first: Vec<_> =
                chunk.0[stored.added_axes..].iter().map(|range| range.start).collect();
            let (version, reference) = index.look_up(file, offset, &first).await?;
            (Some(version), reference)
        }
        ChunkIndex::Empty => (None, None),
    };
    let check = |version| match version {
        Version::ABSENT => Err(file.missing()),
        _ if indexed.is_some_and(|indexed| indexed != version) => {
            index.forget(file.number);
            Err(StorageError::Changing(file.objects.address(file.key)).into())
        }
        _ => Ok(version),
    };
    let Some(ChunkReference { bytes, skipped_filters }) = reference else {
        let listed = check(objects.version(key).await?)?;
        return Ok(FoundChunk {
            listed,
            chunk: FetchedChunk::stored(listed, None),
            skipped_filters: 0,
        });
    };
    let len = length(&bytes);
    let codecs = stored.codecs(skipped_filters).ok().filter(|codecs| {
        (1..MAX_STORED_BYTES).contains(&len)
            && bytes.end <= stored.file_bytes
            && codecs.check_stored_len(len, stored.bytes_of(chunk.shape())).is_ok()
    });
    let impossible =
        || file.corrupt("gives a chunk a place, a length or filters that it cannot have");
    let (place, listed) = (stored.base + bytes.start..stored.base + bytes.end, OnceLock::new());
    let fetch = ChunkFetch {
        objects,
        key,
        place: Some(&place),
        codecs: &codecs.ok_or_else(impossible)?,
        selection,
        last,
        check: &|version, object_bytes| {
            if *listed.get_or_init(|| version) != check(version)? {
                return Err(StorageError::Changing(objects.address(key)).into());
            }
            if place.end > object_bytes {
                return Err(SourceError::file(objects.address(key), "it is truncated"));
            }
            Ok(())
        },
        corrupt: &|problem| {
            let name = format!("{} (from byte {})", objects.address(key), place.start);
            SourceError::corrupt(name, problem)
        },
    };
    let chunk = fetch.run(into).await?;
    Ok(FoundChunk { listed: *listed.get().expect("it was checked"), chunk, skipped_filters })
}

/// One stored chunk, at the start of a buffer that decoding may overwrite.
struct ChunkBytes<'a> {
    buffer: &'a mut [u8],
    /// The length is 0 if the chunk was never written.
    len: usize,
    skipped_filters: u32,
}

/// Decodes the stored chunks of one file.
struct ChunkDecoder<'a> {
    stored: &'a StoredArray,
    /// The masks and the packing to apply, and the type that this gives.
    packing: Option<(&'a Encoding, Dtype)>,
    /// Room for a chunk as it is stored and as it is unpacked, and for its codecs.
    scratch: &'a mut [u8],
    decompressors: &'a mut Decompressors,
}

impl ChunkDecoder<'_> {
    /// Decodes `selection`, and puts what it has of `region` in `into`, which holds that region.
    fn decode_into(
        &mut self,
        selection: &ChunkSelection,
        ChunkBytes { buffer, len, skipped_filters }: ChunkBytes,
        region: &Region,
        into: &mut [u8],
    ) -> Result<Decoded, String> {
        let (stored, held, span) = (self.stored, &selection.held, selection.span());
        let count = held.elements() as usize;
        let width = self.packing.map_or(stored.dtype, |(_, dtype)| dtype).bytes();
        let (packed, scratch) =
            self.scratch.split_at_mut(self.packing.map_or(0, |_| count * stored.dtype.bytes()));
        let (spare, scratch) = scratch.split_at_mut(count * width);
        let values = if held == region { &mut *into } else { &mut *spare };
        let elements = if self.packing.is_some() { &mut *packed } else { &mut *values };
        if len == 0 {
            let fill = native_bytes(stored.fill, stored.dtype);
            elements
                .chunks_exact_mut(fill.len())
                .for_each(|element| element.copy_from_slice(&fill));
        } else {
            let selected = (&stored.codecs(skipped_filters)?, selection);
            let decoded = chunk_parts::decode(
                selected,
                (buffer, len),
                elements,
                scratch,
                self.decompressors,
            )?;
            if decoded == Decoded::LacksParts {
                return Ok(decoded);
            }
        }
        if let Some((packing, dtype)) = self.packing {
            let bytes = |width| span.start * width..span.end * width;
            unpack(packing, &packed[bytes(stored.dtype.bytes())], dtype, &mut values[bytes(width)]);
        }
        if held != region
            && let Some(shared) = selection.hull().and_then(|hull| hull.intersect(region))
        {
            copy_box(&shared, (spare, held), (into, region), width);
        }
        Ok(Decoded::Complete)
    }
}

/// Copies the elements `shared` from one array to another. Each comes with the region that it holds.
fn copy_box(
    shared: &Region,
    (from, source): (&[u8], &Region),
    (to, target): (&mut [u8], &Region),
    width: usize,
) {
    let mut strides = Vec::with_capacity(shared.0.len());
    let (mut first_from, mut first_to, mut from_stride, mut to_stride) = (0, 0, 1, 1);
    for ((shared, source), target) in shared.0.iter().zip(&source.0).zip(&target.0).rev() {
        strides.push(Stride { len: length(shared) as usize, from: from_stride, to: to_stride });
        first_from += (shared.start - source.start) as usize * from_stride;
        first_to += (shared.start - target.start) as usize * to_stride;
        from_stride *= length(source) as usize;
        to_stride *= length(target) as usize;
    }
    strides.reverse();
    copy_strided(&from[first_from * width..], &mut to[first_to * width..], width, &strides);
}

/// A region of an array in one file.
pub(crate) struct RegionValues {
    /// The elements, in native byte order.
    pub values: Vec<u8>,
    /// Whether some of their chunks were never written, and are read as the fill value.
    pub has_absent_chunks: bool,
}

/// A `region` of the array `name` in the file `key`. This allocates by what the file claims,
/// so it is only for planning, which runs in a subprocess.
pub(crate) async fn read_region(
    objects: &ObjectReader,
    key: &str,
    name: &str,
    stored: &StoredArray,
    region: &Region,
) -> Result<RegionValues> {
    let corrupt =
        |problem| SourceError::file(objects.address(key), format!("as to {name}, {problem}"));
    let (codecs, chunk_bytes) = (stored.codecs(0).map_err(corrupt)?, stored.chunk_bytes());
    let (index, file) = (&BTreeCache::default(), IndexedFile { objects, key, number: 0, stored });
    let (memory, last) =
        (chunk_parts::decode_memory(&codecs, chunk_bytes, chunk_bytes), &LastChunk::default());
    let fetch = |chunk| async move {
        let selection = ChunkSelection::of_all(&chunk, &Wanted::ALL);
        let mut buffer = vec![0; memory.buffered_bytes as usize];
        let found = fetch((index, last), file, &selection, Some(&mut buffer)).await?;
        Result::<_>::Ok((selection, found, buffer))
    };
    let chunks: Vec<_> = stored.chunks_in(region).collect();
    let mut fetched = stream::iter(chunks).map(fetch).buffered(CONCURRENT_COORDINATE_CHUNKS);
    let mut values = vec![0; stored.bytes_of(region.shape()) as usize];
    let scratch = &mut vec![0; (chunk_bytes + memory.scratch_bytes) as usize];
    let mut has_absent_chunks = false;
    while let Some((selection, found, mut buffer)) = fetched.try_next().await? {
        let (len, skipped_filters) = (found.chunk.len.unwrap_or(0), found.skipped_filters);
        has_absent_chunks |= len == 0;
        let decompressors = &mut Decompressors::default();
        let mut decoder = ChunkDecoder { stored, packing: None, scratch, decompressors };
        let bytes = ChunkBytes { buffer: &mut buffer, len, skipped_filters };
        let outcome =
            decoder.decode_into(&selection, bytes, region, &mut values).map_err(corrupt)?;
        assert_eq!(outcome, Decoded::Complete, "the whole chunk was fetched");
    }
    Ok(RegionValues { values, has_absent_chunks })
}
