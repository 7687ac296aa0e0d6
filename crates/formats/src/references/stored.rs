//! How one array is stored in one file: its chunks, its filters, and where its chunks lie.

use std::ops::Range;

use gridshift_grid::{
    Dtype, Region,
    index::{length, product, ravel, unravel},
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::codec::{self, CodecPipeline};

/// An array that is not chunked is read in ranges of at most this size.
const MAX_RANGE_BYTES: u64 = 4 << 20;
/// HDF5's own limit.
const MAX_CHUNK_BYTES: u64 = 1 << 32;
/// HDF5's own limit.
pub(super) const MAX_AXES: usize = 32;
/// Offsets into an array of this size cannot overflow.
const MAX_ARRAY_BYTES: u64 = 1 << 56;

/// One array in one file. It has at least one axis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredArray {
    pub dtype: Dtype,
    pub is_big_endian: bool,
    pub shape: Vec<u64>,
    pub chunk_shape: Vec<u64>,
    /// The filters, in the order in which they were applied.
    pub filters: Vec<Filter>,
    pub index: ChunkIndex,
    /// The bits of an element that was never written.
    pub fill: u64,
    /// The size of the file. A reference beyond it is corrupt.
    pub file_bytes: u64,
    /// Where the file starts in the zip file that holds it. All offsets count from there.
    pub base: u64,
    /// How many of the first axes the file does not have, such as that of a scalar time.
    pub added_axes: usize,
}

/// The [HDF5 filters](https://github.com/HDFGroup/hdf5_plugins/blob/master/docs/RegisteredFilterPlugins.md)
/// that can be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Filter {
    Deflate,
    Shuffle { element_bytes: u32 },
    Fletcher32,
    Bzip2,
    Blosc,
    Zstd,
}

/// How a chunk's bytes are found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChunkIndex {
    /// Elements lie in C order from `offset`, except that a step along the first axis is
    /// `record_bytes` long. Chunks are ranges of those, and are cut short at the array's edges.
    Contiguous { offset: u64, record_bytes: u64 },
    /// HDF5's version 1 B-tree, with its root at `offset`. Chunks are padded at the array's edges.
    BTree { offset: u64 },
    /// No chunk has been written.
    Empty,
}

/// Where one stored chunk lies in its file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ChunkReference {
    pub bytes: Range<u64>,
    /// Bit `i` is set if filter `i` was not applied to this chunk.
    pub skipped_filters: u32,
}

impl StoredArray {
    /// The largest chunks of a contiguous array that are each one short byte range. If it has
    /// `gaps` between its steps along the first axis, no chunk spans two of those.
    pub fn contiguous_chunks(shape: &[u64], dtype: Dtype, has_gaps: bool) -> Vec<u64> {
        let (mut chunk_shape, mut bytes) = (vec![1; shape.len()], dtype.bytes() as u64);
        for (chunk, &len) in chunk_shape.iter_mut().zip(shape).skip(has_gaps.into()).rev() {
            let len = len.max(1);
            let parts = len.div_ceil(MAX_RANGE_BYTES / bytes);
            *chunk = len.div_ceil(parts);
            if parts > 1 {
                break;
            }
            bytes *= len;
        }
        chunk_shape
    }

    /// The same array with at least so many `axes`. The new ones come first, and have the length 1.
    pub fn with_axes(&self, axes: usize) -> Self {
        let added_axes = axes.saturating_sub(self.shape.len());
        let [shape, chunk_shape] =
            [&self.shape, &self.chunk_shape].map(|own| [&vec![1; added_axes][..], own].concat());
        Self { shape, chunk_shape, filters: self.filters.clone(), added_axes, ..*self }
    }

    /// All that the file itself says of how the array is stored.
    pub fn layout(&self) -> impl Serialize {
        let Self { dtype, is_big_endian, shape, chunk_shape, filters, index, fill, .. } = self;
        (dtype, is_big_endian, shape, chunk_shape, filters, index, fill, self.file_bytes)
    }

    /// Refuses what a reader could not compute with. The other methods rely on this check.
    pub fn check(&self) -> Result<(), String> {
        let Self { shape, chunk_shape, .. } = self;
        if !(1..=MAX_AXES).contains(&shape.len())
            || chunk_shape.len() != shape.len()
            || chunk_shape.contains(&0)
        {
            return Err("its chunks do not match its dimensions".into());
        }
        let nonzero = shape.iter().map(|&len| len.max(1));
        if self.chunk_bytes() > MAX_CHUNK_BYTES || self.bytes_of(nonzero) > MAX_ARRAY_BYTES {
            return Err("it is too large, or its chunks are".into());
        }
        self.codecs(0).map(drop)
    }

    /// Whether a contiguous array reaches past the end of its file.
    pub fn is_truncated(&self) -> bool {
        let ChunkIndex::Contiguous { offset, record_bytes } = self.index else { return false };
        let last = offset.saturating_add(record_bytes.saturating_mul(self.shape[0].max(1) - 1));
        let end = last.saturating_add(self.bytes_of(self.shape[1..].iter().copied()));
        !self.shape.contains(&0) && end > self.file_bytes
    }

    /// Where all elements lie in the file or its zip file, if that is one range with nothing else in it.
    pub fn whole_range(&self) -> Option<Range<u64>> {
        let ChunkIndex::Contiguous { offset, record_bytes } = self.index else { return None };
        let len = self.bytes_of(self.shape.iter().copied());
        let records = self.shape[self.added_axes];
        let has_gaps = records > 1 && record_bytes.saturating_mul(records) != len;
        let start = self.base.checked_add(offset).filter(|_| !has_gaps)?;
        Some(start..start.checked_add(len)?)
    }

    /// The size of a box of elements with this `shape`. It saturates.
    pub fn bytes_of(&self, shape: impl IntoIterator<Item = u64>) -> u64 {
        product(shape).saturating_mul(self.dtype.bytes() as u64)
    }

    /// The decoded size of a whole chunk.
    pub(super) fn chunk_bytes(&self) -> u64 {
        self.bytes_of(self.chunk_shape.iter().copied())
    }

    /// The codecs of a chunk to which all filters were applied but the `skipped_filters`. HDF5
    /// skips a compressor that fails to shrink a chunk.
    pub(super) fn codecs(&self, skipped_filters: u32) -> Result<CodecPipeline, String> {
        // No checksum covers the mask, and without its shuffle a chunk would decode to other values.
        let may_be_skipped = |number: u32| {
            let filter = self.filters.get(number as usize);
            !matches!(filter, None | Some(Filter::Shuffle { .. } | Filter::Fletcher32))
        };
        let is_applied = |number| skipped_filters.unbounded_shr(number) & 1 == 0;
        if (0..u32::BITS).any(|number| !is_applied(number) && !may_be_skipped(number)) {
            return Err("it skips a filter that cannot fail".into());
        }
        let applied = (0..).zip(&self.filters).filter(|(number, _)| is_applied(*number));
        let steps = applied.map(|(_, filter)| match *filter {
            Filter::Deflate => codec::find("zlib", &json!(null)),
            Filter::Shuffle { element_bytes } => {
                codec::find("shuffle", &json!({ "elementsize": element_bytes }))
            }
            Filter::Fletcher32 => codec::find("fletcher32", &json!(null)),
            Filter::Bzip2 => codec::find("bz2", &json!(null)),
            Filter::Blosc => codec::find("blosc", &json!(null)),
            Filter::Zstd => codec::find("zstd", &json!(null)),
        });
        let is_swapped = self.is_big_endian != cfg!(target_endian = "big");
        let steps = steps.collect::<Result<_, _>>()?;
        CodecPipeline::new(steps, Vec::new(), self.dtype.bytes(), is_swapped)
            .map(CodecPipeline::buffered)
    }

    /// The elements that each chunk stores which overlaps `region`, in C order.
    pub(super) fn chunks_in(
        &self,
        region: &Region,
    ) -> impl DoubleEndedIterator<Item = Region> + use<'_> {
        let axes = || self.shape.iter().zip(&self.chunk_shape);
        let numbers: Vec<Range<u64>> = (region.0.iter().zip(axes()))
            .map(|(range, (&len, &step))| range.start / step..range.end.min(len).div_ceil(step))
            .collect();
        let is_padded = !matches!(self.index, ChunkIndex::Contiguous { .. });
        (0..product(numbers.iter().map(length))).map(move |number| {
            let point = unravel(number, numbers.iter().map(length));
            let first = point.iter().zip(&numbers).map(|(at, numbers)| numbers.start + at);
            let ranges =
                first.zip(self.shape.iter().zip(&self.chunk_shape)).map(|(at, (&len, &step))| {
                    let end = (at + 1) * step;
                    at * step..if is_padded { end } else { end.min(len) }
                });
            Region(ranges.collect())
        })
    }

    /// The reference of a `chunk` of a contiguous array.
    pub(super) fn range_of(
        &self,
        chunk: &Region,
        offset: u64,
        record_bytes: u64,
    ) -> ChunkReference {
        let starts = chunk.0.iter().map(|range| range.start);
        let in_record = ravel(starts.zip(self.shape.iter().copied()).skip(self.added_axes + 1));
        let start =
            offset + chunk.0[self.added_axes].start * record_bytes + self.bytes_of([in_record]);
        ChunkReference { bytes: start..start + self.bytes_of(chunk.shape()), skipped_filters: 0 }
    }
}
