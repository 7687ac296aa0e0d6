//! A selection with gaps, as the dense array that a stage reads (journal 135).
//!
//! ```text
//!   stored chunks   |0 1 2 3|4 5 6 7|8 9 . .|
//!   taken            8 9 0 1 3
//!   view's chunks   |0 1|2 3 4|
//! ```
//!
//! Each chunk of a view lies in one stored chunk. So tiles, slices and the shuffle never see a gap,
//! and a stored chunk that holds nothing wanted is not read.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, IndexMap, Input, Region,
    index::{length, product, unravel},
};
use serde::{Deserialize, Serialize};

/// How often a chunk repeats a single number, such as the NaN that pads an array. In a concatenation
/// a reader reserves as much for each such chunk as for the largest of any part (journal 3484).
const CONSTANT_CHUNK_LENGTH: u64 = 256;

/// How the axes of a stored array lie in an array that takes some of its elements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View(pub Vec<ViewedAxis>);

/// One axis of the stored array behind a [`View`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewedAxis {
    /// The view's axis that this one runs along. In a selection of points, several share one.
    pub along: usize,
    /// The stored index for each index of the view. `None` if they are the same.
    pub indices: Option<IndexMap>,
    /// The stored chunks.
    pub chunks: AxisChunks,
}

impl View {
    fn behind(&self, axis: usize) -> impl Iterator<Item = &ViewedAxis> {
        self.0.iter().filter(move |stored| stored.along == axis)
    }

    /// The chunks of the view's `axis`. Even with repeats, none is larger than a stored chunk,
    /// unless the stored array is one number.
    pub(crate) fn chunks(&self, axis: usize) -> AxisChunks {
        let taken = self.behind(axis).filter_map(|stored| Some((stored.indices.as_ref()?, stored)));
        let taken: Vec<_> = taken.collect();
        let Some((first, _)) = taken.first() else {
            return self.behind(axis).next().expect("every axis is stored").chunks.clone();
        };
        let is_constant = matches!(&self.0[..], [only] if only.chunks.count() == 1)
            && self.stored_length(axis) == 1;
        let max_length = if is_constant { CONSTANT_CHUNK_LENGTH } else { self.stored_length(axis) };
        let mut starts: Vec<u64> = Vec::new();
        for (indices, stored) in &taken {
            let mut chunk = 0..0;
            for (position, index) in (0..).zip(indices.iter()) {
                if !chunk.contains(&index) {
                    chunk = stored.chunks.range(stored.chunks.chunk_at(index));
                    starts.push(position);
                }
            }
        }
        starts.push(first.len());
        starts.sort_unstable();
        AxisChunks::from_lengths(starts.windows(2).flat_map(|pair| {
            let end = pair[1];
            (pair[0]..end).step_by(max_length as usize).map(move |at| max_length.min(end - at))
        }))
    }

    /// The most stored elements along the view's `axis` that are decoded for one of its chunks.
    pub(crate) fn stored_length(&self, axis: usize) -> u64 {
        product(self.behind(axis).map(|stored| stored.chunks.longest()))
    }

    /// Whether the view's `axis` has other indices than the stored array.
    pub(crate) fn has_gaps(&self, axis: usize) -> bool {
        self.behind(axis).any(|stored| stored.indices.is_some())
    }

    /// The number of elements in the largest stored chunk.
    pub fn largest_chunk_elements(&self) -> u64 {
        product(self.0.iter().map(|stored| stored.chunks.longest()))
    }

    /// The stored chunk that holds the view's chunk `input`.
    pub fn stored_chunk(&self, input: &Input) -> Input {
        let along = |ViewedAxis { along, indices, chunks }: &ViewedAxis| {
            let start = input.region.0[*along].start;
            let chunk = chunks.chunk_at(indices.as_ref().map_or(start, |all| all.get(start)));
            (chunk, chunks.range(chunk))
        };
        let (index, ranges) = self.0.iter().map(along).unzip();
        Input { index, region: Region(ranges) }
    }

    /// Whether the view's `region` has all the elements of the `stored` region, in their order.
    pub fn takes_all_of(&self, region: &Region, stored: &Region) -> bool {
        let is_whole = |(at, axis): (usize, &ViewedAxis)| {
            let (wanted, stored) = (&region.0[axis.along], stored.0[at].clone());
            let is_same = |all: &IndexMap| all.window(wanted.clone()).iter().eq(stored.clone());
            axis.along == at && axis.indices.as_ref().map_or(*wanted == stored, is_same)
        };
        self.0.iter().enumerate().all(is_whole)
    }

    /// The stored chunks that hold any of the `stored` region, in C order.
    pub(crate) fn stored_chunks(&self, stored: &Region) -> Vec<Input> {
        let numbers: Vec<_> = self
            .0
            .iter()
            .zip(&stored.0)
            .map(|(axis, own)| axis.chunks.chunks_in(own.clone()))
            .collect();
        let chunk = |number| {
            let place = unravel(number, numbers.iter().map(length));
            let index: Vec<_> = numbers.iter().zip(place).map(|(own, at)| own.start + at).collect();
            let ranges = self.0.iter().zip(&index).map(|(axis, &at)| axis.chunks.range(at));
            Input { region: Region(ranges.collect()), index }
        };
        (0..product(numbers.iter().map(length))).map(chunk).collect()
    }

    /// The size of all that [`Self::stored_chunks`] gives: how many they are, and their elements.
    pub(crate) fn stored_size(&self, stored: &Region) -> (u64, u64) {
        let along = |(axis, own): (&ViewedAxis, &Range<u64>)| {
            let chunks = axis.chunks.chunks_in(own.clone());
            (length(&chunks), length(&axis.chunks.stored_range(&chunks)))
        };
        let (counts, lengths): (Vec<_>, Vec<_>) = self.0.iter().zip(&stored.0).map(along).unzip();
        (product(counts), product(lengths))
    }

    /// The ranges of stored indices that the view's `region` takes, along each stored axis.
    pub fn ranges(&self, region: &Region) -> Vec<Vec<Range<u64>>> {
        let along = |stored: &ViewedAxis| {
            let wanted = region.0[stored.along].clone();
            let Some(indices) = &stored.indices else { return vec![wanted] };
            let ranges = indices.runs_in(wanted).flat_map(|run| {
                let (count, len) = if run.step == 1 { (1, run.len) } else { (run.len, 1) };
                (0..count)
                    .map(move |at| run.first + at * run.step)
                    .map(move |first| first..first + len)
            });
            ranges.collect()
        };
        self.0.iter().map(along).collect()
    }

    /// The smallest region of the stored array that holds all of the view's `region`.
    pub fn hull(&self, region: &Region) -> Region {
        let along = |stored: &ViewedAxis| {
            let wanted = region.0[stored.along].clone();
            stored.indices.as_ref().map_or(wanted.clone(), |indices| hull(indices, wanted))
        };
        Region(self.0.iter().map(along).collect())
    }
}

/// From the least to the greatest of the `indices` at these `positions`, of which there are some.
pub(crate) fn hull(indices: &IndexMap, positions: Range<u64>) -> Range<u64> {
    debug_assert!(length(&positions) > 0);
    let spans = indices.runs_in(positions).map(|run| run.first..run.get(run.end() - 1) + 1);
    spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}
