//! One array that is made of the arrays of several files, joined along one axis.

use std::ops::Range;

use gridshift_grid::{AxisChunks, ChunkParts, Dtype, Encoding, Region, Shared, index::product};
use gridshift_plan::ValidRange;
use gridshift_storage::Version;
use serde::{Deserialize, Serialize};

use super::{StoredArray, memory::FileLayouts};
use crate::{Attributes, cf::valid_range};

/// A set of files is refused if one input chunk would be made of more stored chunks than this.
const MAX_CHUNKS_PER_INPUT: u64 = 1 << 16;

/// The files of one variable. Its size grows with their number, and not with that of their chunks.
///
/// Along the joined axis an input chunk is one stored chunk, less what lies outside its segment.
/// Along the others it ends only where the chunks of all files end, so it may hold several.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReferencedArray {
    /// The type of the elements that a reader gives.
    pub dtype: Dtype,
    /// The axis along which the files are joined.
    pub axis: usize,
    /// The length of an input chunk on each axis. It is 1 on the joined axis.
    pub steps: Vec<u64>,
    /// The array's segments, in ascending order. A task has only those that it reads.
    pub segments: Shared<Vec<Segment>>,
}

/// The part of an array that one file holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Segment {
    /// The file's key under the source's folder.
    pub key: String,
    /// The version of the file that the rest was read from.
    pub version: Version,
    /// A hash of all that the plan took from the file.
    pub digest: u128,
    /// The index of the segment's first step on the joined axis.
    pub start: u64,
    /// How many steps at the start of the file are not part of the array.
    pub skipped: u64,
    pub stored: StoredArray,
    /// The file's own masks and packing, if the reader must apply them.
    pub packing: Option<Box<Encoding>>,
    /// The bits of a stored element that may be data, or may never have been written.
    pub doubtful: Option<u64>,
}

impl ReferencedArray {
    /// Joins at least one of `segments`, which have one shape apart from `axis`.
    pub fn new(dtype: Dtype, axis: usize, segments: Vec<Segment>) -> Result<Self, String> {
        let step = |(at, &len): (usize, &u64)| {
            let chunks = segments.iter().map(|segment| segment.stored.chunk_shape[at]);
            let common =
                chunks.reduce(|a, b| if a == b { a } else { common_multiple(a, b).min(len) });
            if at == axis { 1 } else { common.unwrap_or(1).max(1) }
        };
        let steps = segments[0].stored.shape.iter().enumerate().map(step).collect();
        let array = Self { dtype, axis, steps, segments: segments.into() };
        if let Some(segment) = array
            .segments
            .iter()
            .find(|segment| array.chunks_per_input(segment) > MAX_CHUNKS_PER_INPUT)
        {
            return Err(format!(
                "the chunks of {} are too unlike those of the other files",
                segment.key
            ));
        }
        Ok(array)
    }

    /// The input chunks on each axis. The array must have all its segments.
    pub fn input_chunks(&self) -> Vec<AxisChunks> {
        let lengths = self.segments.iter().flat_map(|segment| {
            let (len, step) =
                (segment.stored.shape[self.axis], segment.stored.chunk_shape[self.axis]);
            (segment.skipped / step..len.div_ceil(step))
                .map(move |chunk| len.min((chunk + 1) * step) - segment.skipped.max(chunk * step))
        });
        let axes = self.segments[0].stored.shape.iter().zip(&self.steps);
        let mut chunks: Vec<_> = axes.map(|(&len, &step)| AxisChunks::regular(len, step)).collect();
        chunks[self.axis] = match &self.segments[..] {
            // A lone file need have no labels, so nothing bounds the number of its chunks.
            [Segment { stored, skipped: 0, .. }] => {
                AxisChunks::regular(stored.shape[self.axis], stored.chunk_shape[self.axis])
            }
            _ => AxisChunks::from_lengths(lengths),
        };
        chunks
    }

    /// How the input chunks can be read in parts, if they can. `rank` is the variable's.
    pub fn parts(&self, rank: usize) -> Option<ChunkParts> {
        Some(ChunkParts::new(0..rank, FileLayouts::of(self).ok()?.part_bytes()?))
    }

    /// Drops the files that hold nothing of `region`.
    pub fn restrict(&mut self, region: &Region) {
        let (axis, wanted) = (self.axis, &region.0[self.axis]);
        self.retain(|_, segment| {
            let held = segment.indices(axis);
            held.start < wanted.end && wanted.start < held.end
        });
    }

    /// Drops the files that hold none of these `indices` of the joined axis.
    pub fn restrict_to(&mut self, indices: impl Iterator<Item = u64>) {
        let (mut is_read, mut last) = (vec![false; self.segments.len()], 0..0);
        for index in indices {
            if last.contains(&index) {
                continue;
            }
            let number = self.segments.partition_point(|segment| segment.start <= index);
            if let Some(number) = number.checked_sub(1) {
                (is_read[number], last) = (true, self.segments[number].indices(self.axis));
            }
        }
        self.retain(|number, _| is_read[number]);
    }

    fn retain(&mut self, is_kept: impl Fn(usize, &Segment) -> bool) {
        let all = self.segments.iter().enumerate();
        let kept: Vec<_> = all.filter(|&(number, segment)| is_kept(number, segment)).collect();
        if kept.len() < self.segments.len() {
            let kept: Vec<_> = kept.iter().map(|&(_, segment)| segment.clone()).collect();
            self.segments = kept.into();
        }
    }

    /// Treats the valid range of each file, and of the variable with this `encoding` and these
    /// `attributes`, in the `way` that the request asks for.
    pub fn resolve_valid_range(
        &mut self,
        encoding: &mut Encoding,
        attributes: &mut Attributes,
        way: ValidRange,
    ) {
        valid_range::resolve(encoding, way);
        if self.segments[0].packing.is_some() {
            let mut segments = self.segments.to_vec();
            let packings = segments.iter_mut().filter_map(|segment| segment.packing.as_deref_mut());
            valid_range::resolve_in_each_file((encoding, attributes), packings.collect(), way);
            self.segments = segments.into();
        }
    }

    /// The masks and packing by which the reader unpacks the input chunk `region`, if it does.
    pub fn packing_of(&self, region: &Region) -> Option<&Encoding> {
        self.segments[self.locate(region).0].packing.as_deref()
    }

    /// The number of the segment that holds the input chunk `region`, and that region in the
    /// indices of the segment's file.
    pub(super) fn locate(&self, region: &Region) -> (usize, Region) {
        let Range { start, end } = region.0[self.axis];
        let number =
            self.segments.partition_point(|segment| segment.indices(self.axis).end <= start);
        let segment = self.segments.get(number).filter(|segment| segment.start <= start);
        let segment = segment.expect("a task has the files of all its input chunks");
        let (mut in_file, shift) =
            (region.clone(), |index| index - segment.start + segment.skipped);
        in_file.0[self.axis] = shift(start)..shift(end);
        (number, in_file)
    }

    /// The most stored chunks of `segment` that one input chunk holds.
    pub(super) fn chunks_per_input(&self, segment: &Segment) -> u64 {
        product(
            self.steps
                .iter()
                .zip(&segment.stored.chunk_shape)
                .map(|(step, &chunk)| step.div_ceil(chunk)),
        )
    }
}

impl Segment {
    /// The segment's indices in the whole array, on the joined `axis`.
    pub fn indices(&self, axis: usize) -> Range<u64> {
        self.start..self.start + self.stored.shape[axis] - self.skipped
    }

    /// The version of one of the segment's input chunks, if its bytes have the version `stored`.
    ///
    /// Both caches find a chunk by its index. That index can come to mean another part of an
    /// unchanged file, when earlier files are added. So the version covers the segment's place too.
    pub(super) fn input_version(&self, stored: Version) -> Version {
        let words = [stored.0.into(), self.digest, self.start.into(), self.skipped.into()];
        let version = Version::of(words.map(u128::to_le_bytes).as_flattened());
        match stored {
            Version::ABSENT => stored,
            _ if stored.is_recent() => version.recent(),
            _ => version,
        }
    }
}

/// The least common multiple of two positive numbers. It saturates.
fn common_multiple(a: u64, b: u64) -> u64 {
    let (mut divisor, mut rest) = (a, b);
    while rest > 0 {
        (divisor, rest) = (rest, divisor % rest);
    }
    (a / divisor).saturating_mul(b)
}
