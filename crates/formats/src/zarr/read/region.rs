//! Reading a region of an array through zarrs, as planning does for coordinates (journal 2400).
//!
//! **Invariant.** zarrs takes a chunk that it does not find for the fill value. So [`read_region`] reports each
//! such chunk, and fails unless the lookup of versions did not find that chunk either.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream};
use gridshift_grid::{Region, index::product};
use gridshift_storage::{ByteSpan, Error as StoreError, ObjectReader, Version, panics};
use parking_lot::Mutex;
use zarrs::{
    array::{Array, ArrayBytes, ArrayError, ArraySubset, CodecError},
    storage::{
        AsyncMaybeBytesIterator, AsyncReadableStorageTraits, StorageError, StoreKey,
        byte_range::{ByteRange, ByteRangeIterator},
    },
};

use crate::{Error, Result, SourceError};

/// Blosc holds a chunk as it is stored and decoded, and two or three buffers of a block's size.
const COPIES_OF_A_CHUNK: u64 = 6;
/// Damaged metadata can give a chunk any size.
const MAX_CLAIMED_BYTES: u64 = 1 << 30;

/// The most that is decoded beyond a region, to have whole chunks.
const MAX_SURPLUS_BYTES: u64 = 16 << 20;

/// An array's metadata, as zarrs understands it. It has no store, so only [`read_region`] reads it.
pub(crate) type LabelArray = Array<()>;

/// Where the file of a chunk lies: a store, and a key there.
pub(crate) type Place = (ObjectReader, String);

/// What was read of a region.
pub(super) struct RegionValues {
    pub values: ArrayBytes<'static>,
    /// The versions that the region's chunks had before the read, in C order.
    pub versions: Vec<Version>,
    /// The indices of the chunks that are absent, and were read as the fill value.
    pub absent: Vec<Vec<u64>>,
}

/// Reads `region` of `array`, whose keys start from the root of `objects`.
pub(super) async fn read_region(
    objects: &ObjectReader,
    array: &LabelArray,
    region: &Region,
) -> Result<RegionValues> {
    let failed = |error| unreadable(objects, array, &error);
    let chunks = subset(&chunks_of(array, region).map_err(failed)?);
    let key = |chunk: &[u64]| array.chunk_key(chunk).as_str().to_owned();
    let keys = chunks.indices().into_iter().map(|chunk| key(&chunk)).collect();
    let versions = objects.versions(keys).await?;
    let absent: Vec<_> = (chunks.indices().into_iter().zip(&versions))
        .filter(|(_, version)| **version == Version::ABSENT)
        .map(|(chunk, _)| chunk.to_vec())
        .collect();
    let files = ChunkFiles::AtKeys { absent: absent.iter().map(|chunk| key(chunk)).collect() };
    let values = read_from(objects, array, region, files).await?;
    Ok(RegionValues { values, versions, absent })
}

/// Reads `region` of `array` from the `places` of its chunks, by their keys. Any other chunk is absent.
pub(super) async fn read_placed(
    objects: &ObjectReader,
    array: &LabelArray,
    region: &Region,
    places: BTreeMap<String, Place>,
) -> Result<ArrayBytes<'static>> {
    read_from(objects, array, region, ChunkFiles::Placed(places)).await
}

async fn read_from(
    objects: &ObjectReader,
    array: &LabelArray,
    region: &Region,
    files: ChunkFiles,
) -> Result<ArrayBytes<'static>> {
    let store =
        Arc::new(ChunkStore { objects: objects.clone(), files, last_error: Mutex::default() });
    let decoding = async {
        let values = decode(&array.with_storage(Arc::clone(&store)), region).await;
        values.map_err(|error| match (&error, store.last_error.lock().take()) {
            (
                ArrayError::StorageError(_) | ArrayError::CodecError(CodecError::StorageError(_)),
                Some(cause),
            ) => cause.into(),
            _ => unreadable(objects, array, &error),
        })
    };
    // zarrs panics on some damaged chunks, such as a string whose length passes the end.
    let doing = || format!("reading the coordinate {}", objects.address(array.path().as_str()));
    let values = panics::as_error(decoding, doing).await;
    values.inspect_err(|_| claim_decoding_memory(array, region))
}

/// The error of an `array` whose stored bytes zarrs cannot decode.
pub(super) fn unreadable(objects: &ObjectReader, array: &LabelArray, error: &ArrayError) -> Error {
    SourceError::corrupt(format_args!("of {}", objects.address(array.path().as_str())), error)
}

/// Of a chunk that it needs only in part, zarrs checks no checksum, and asks for a range, which not every
/// server has. So chunks are read whole, unless that takes far more (journal 813).
async fn decode(
    array: &Array<ChunkStore>,
    region: &Region,
) -> Result<ArrayBytes<'static>, ArrayError> {
    let whole = array.chunks_subset(&subset(&chunks_of(array, region)?))?;
    let width = array.data_type().fixed_size().unwrap_or(size_of::<usize>()) as u64;
    let surplus = product(whole.shape().iter().copied()).saturating_sub(region.elements());
    if surplus == 0 || surplus.saturating_mul(width) > MAX_SURPLUS_BYTES {
        return array.async_retrieve_array_subset(&subset(region)).await;
    }
    let values: ArrayBytes = array.async_retrieve_array_subset(&whole).await?;
    let part = subset(region).relative_to(whole.start())?;
    Ok(values.extract_array_subset(&part, whole.shape(), array.data_type())?.into_owned())
}

/// A decompressor in C that lacks memory calls its input corrupt. This allocates what decoding the
/// region `held` may have taken, so that a subprocess with too little fails as such, and gets more.
fn claim_decoding_memory(array: &LabelArray, held: &Region) {
    let chunk = array.chunk_shape(&vec![0; held.0.len()]).unwrap_or_default();
    let elements = product(chunk.iter().map(|len| len.get())).saturating_mul(COPIES_OF_A_CHUNK);
    let width = array.data_type().fixed_size().unwrap_or(0) as u64;
    let bytes = elements.saturating_add(held.elements()).saturating_mul(width);
    drop(std::hint::black_box(Vec::<u8>::with_capacity(bytes.min(MAX_CLAIMED_BYTES) as usize)));
}

pub(super) fn subset(region: &Region) -> ArraySubset {
    ArraySubset::new_with_ranges(&region.0)
}

/// The stored chunks that hold the elements at `indices`.
pub(super) fn chunks_of<Store>(
    array: &Array<Store>,
    indices: &Region,
) -> Result<Region, ArrayError> {
    let chunks = array.chunks_in_array_subset(&subset(indices))?;
    let stored = chunks.filter(|chunks| chunks.inbounds_shape(array.chunk_grid_shape()));
    let stored = stored.ok_or_else(|| ArrayError::Other("its chunks do not cover it".into()))?;
    Ok(Region(stored.to_ranges()))
}

/// Where one read finds its chunks.
enum ChunkFiles {
    /// At their keys. The lookup of versions did not find the `absent` ones.
    AtKeys { absent: BTreeSet<String> },
    /// At these places, if they are there.
    Placed(BTreeMap<String, Place>),
}

/// The store of one read.
struct ChunkStore {
    objects: ObjectReader,
    files: ChunkFiles,
    /// zarrs keeps only the text of an error.
    last_error: Mutex<Option<StoreError>>,
}

impl ChunkStore {
    /// A `span` of the chunk `key`, and the size of the whole chunk, unless that is absent.
    async fn read(
        &self,
        key: &StoreKey,
        span: ByteSpan,
    ) -> Result<Option<(Bytes, u64)>, StorageError> {
        let ((objects, key), is_absent) = match &self.files {
            ChunkFiles::AtKeys { absent } => (
                (self.objects.clone(), key.as_str().to_owned()),
                Some(absent.contains(key.as_str())),
            ),
            ChunkFiles::Placed(places) => match places.get(key.as_str()) {
                Some(place) => (place.clone(), None),
                None => return Ok(None),
            },
        };
        let is_remote = objects.are_remote();
        let read = async move {
            match objects.get(&key, span).await? {
                None if is_absent != Some(false) => Ok(None),
                Some(body) if is_absent != Some(true) => {
                    let size = body.object_bytes;
                    Ok(Some((body.read().await?.into(), size)))
                }
                _ => Err(StoreError::Changing(objects.address(&key))),
            }
        };
        let outcome = if is_remote {
            read.await
        } else {
            let read = panics::spawn_blocking(move || futures::executor::block_on(read));
            read.await.map_err(|error| StorageError::Other(error.to_string()))?
        };
        outcome
            .map_err(|error| StorageError::Other(self.last_error.lock().insert(error).to_string()))
    }
}

#[async_trait]
impl AsyncReadableStorageTraits for ChunkStore {
    async fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<AsyncMaybeBytesIterator<'a>, StorageError> {
        let span = |range| match range {
            ByteRange::FromStart(0, None) => ByteSpan::Whole,
            ByteRange::FromStart(start, len) => {
                ByteSpan::Range(start..start.saturating_add(len.unwrap_or(u64::MAX)))
            }
            ByteRange::Suffix(len) => ByteSpan::Last(len),
        };
        let reads: Vec<_> = ranges.map(|range| self.read(key, span(range))).collect();
        let parts = try_join_all(reads).await?.into_iter();
        let parts: Option<Vec<_>> = parts.map(|part| Some(Ok(part?.0))).collect();
        Ok(parts.map(|parts| stream::iter(parts).boxed()))
    }

    async fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        Ok(self.read(key, ByteSpan::Last(1)).await?.map(|(_, size)| size))
    }

    fn supports_get_partial(&self) -> bool {
        true
    }
}
