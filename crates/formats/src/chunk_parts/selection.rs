//! Where the wanted elements of a chunk lie as it is stored, and where they go.

use std::ops::Range;

use gridshift_grid::{
    Region,
    index::{length, product},
};

use super::cost::merge;
use crate::{Wanted, codec::CodecPipeline};

/// A gap of up to so many elements is decoded too, since one more run would take longer (journal 4300).
const MAX_GAP_ELEMENTS: u64 = 128;
/// The most elements in one [group](Runs::group).
pub(super) const MAX_GROUP_ELEMENTS: usize = 256;

/// The wanted elements of one stored chunk.
pub(crate) struct ChunkSelection {
    /// The elements that the chunk stores.
    pub chunk: Region,
    /// The elements that the caller's buffer has room for, in C order. They lie in the chunk.
    pub held: Region,
    wanted: Wanted,
    /// Whether the buffer holds the whole chunk, and all of that is wanted but its padding.
    pub is_all: bool,
}

/// Elements that follow each other in a stored chunk.
pub(crate) struct Run {
    /// Their numbers in the chunk, in its stored order.
    pub from: Range<u64>,
    /// The number of the first among the held elements.
    pub to: u64,
}

/// The runs of a selection, in ascending stored order.
pub(crate) struct Runs {
    /// A run consists of groups of elements. This is how far each element of a group lies behind the
    /// first, among the held ones. A group has one element, unless short axes are stored transposed.
    pub group: Vec<u64>,
    /// How far the groups of one run lie apart among the held elements.
    pub step: u64,
    /// The stored axes, slowest first. There is at least one.
    axes: Vec<StoredAxis>,
    /// Where the chunk's first element would go. It wraps if that lies before the held ones.
    origin: u64,
    is_done: bool,
}

struct StoredAxis {
    /// The wanted indices, counted from the chunk's first.
    ranges: Vec<Range<u64>>,
    len: u64,
    to_stride: u64,
    /// The present range, and the offset in it.
    position: (usize, u64),
}

impl ChunkSelection {
    /// The `wanted` ones among the elements `held` of a `chunk`, in an array of this `shape`.
    pub fn new(chunk: Region, held: &Region, wanted: &Wanted, shape: &[u64]) -> Self {
        let wanted = wanted.within(held);
        let mut axes =
            chunk.0.iter().zip(wanted.axes()).zip(shape.iter().chain(std::iter::repeat(&u64::MAX)));
        let is_all = chunk == *held
            && axes.all(|((all, ranges), &len)| {
                ranges
                    .first()
                    .is_some_and(|own| own.start == all.start && own.end >= all.end.min(len))
            });
        Self { chunk, held: held.clone(), wanted, is_all }
    }

    /// The `wanted` elements of a `chunk` that is held whole.
    pub fn of_all(chunk: &Region, wanted: &Wanted) -> Self {
        Self::new(chunk.clone(), chunk, wanted, &[])
    }

    /// Whether the caller's buffers have room for only a part of the chunk.
    pub fn is_clipped(&self) -> bool {
        self.chunk != self.held
    }

    /// Whether every held element is wanted.
    pub fn wants_all_held(&self) -> bool {
        self.wanted == Wanted::from(&self.held)
    }

    /// Whether the box around the wanted elements is over half of the chunk.
    pub fn spans_most(&self) -> bool {
        self.hull().is_some_and(|hull| hull.elements() > self.chunk.elements() / 2)
    }

    /// The selection of all held elements.
    pub fn all_held(&self) -> Self {
        Self::new(self.chunk.clone(), &self.held, &Wanted::ALL, &[])
    }

    /// The smallest box around the wanted elements, if there are any.
    pub fn hull(&self) -> Option<Region> {
        if self.is_all { Some(self.held.clone()) } else { self.wanted.hull(&self.held) }
    }

    /// The numbers of the held elements, from the first that is wanted to the last.
    pub fn span(&self) -> Range<usize> {
        let Some(hull) = self.hull() else { return 0..0 };
        let (mut first, mut last) = (0, 0);
        for (held, hull) in self.held.0.iter().zip(&hull.0) {
            first = first * length(held) + (hull.start - held.start);
            last = last * length(held) + (hull.end - 1 - held.start);
        }
        first as usize..last as usize + 1
    }

    /// The runs that are fetched and decoded of a chunk with these `codecs`. They include short gaps.
    pub fn runs(&self, codecs: &CodecPipeline) -> Runs {
        self.runs_with_gaps(codecs.stored_axes(), MAX_GAP_ELEMENTS)
    }

    /// The runs of only the wanted elements, in C order.
    pub fn exact_runs(&self) -> Runs {
        self.runs_with_gaps(None, 0)
    }

    fn runs_with_gaps(&self, stored_axes: Option<&[usize]>, max_gap: u64) -> Runs {
        let (mut axes, mut origin, mut group) = (Vec::<StoredAxis>::new(), 0_u64, vec![0]);
        let (mut stored_stride, max_group) = (1, MAX_GROUP_ELEMENTS as u64);
        for at in (0..self.chunk.0.len()).rev() {
            let own_axis = stored_axes.map_or(at, |order| order[at]);
            let (all, held) = (&self.chunk.0[own_axis], &self.held.0[own_axis]);
            let to_stride = product(self.held.0[own_axis + 1..].iter().map(length));
            origin = origin.wrapping_sub((held.start - all.start) * to_stride);
            let max_gap = max_gap / stored_stride;
            stored_stride *= length(all);
            let ranges = |scale: u64| {
                let mut own = without_gaps(&self.wanted.axes()[own_axis], held, max_gap);
                for range in &mut own {
                    *range = (range.start - all.start) * scale..(range.end - all.start) * scale;
                }
                own
            };
            match &mut axes[..] {
                _ if length(all) == 1 => {}
                // An axis that is wanted whole continues along the next slower one.
                [.., inner] if inner.is_whole() && inner.len * inner.to_stride == to_stride => {
                    (inner.ranges, inner.len) = (ranges(inner.len), inner.len * length(all));
                }
                // Runs along a short axis would be many, so it joins the group.
                [inner] if inner.is_whole() && stored_stride / length(all) <= max_group => {
                    let starts = (0..inner.len).map(|index| index * inner.to_stride);
                    group = starts.flat_map(|at| group.iter().map(move |own| at + own)).collect();
                    *inner = StoredAxis::new(ranges(1), length(all), to_stride);
                }
                _ => axes.push(StoredAxis::new(ranges(1), length(all), to_stride)),
            }
        }
        if axes.is_empty() {
            axes.push(StoredAxis::new(std::iter::once(0..1).collect(), 1, 1));
        }
        let step = axes[0].to_stride;
        axes.reverse();
        Runs { group, step, axes, origin, is_done: self.wanted.axes().iter().any(Vec::is_empty) }
    }
}

/// The ascending `ranges` of an axis, with gaps of up to `max_gap` filled. If that leaves one range, the
/// ends of `held` count as one more gap.
fn without_gaps(ranges: &[Range<u64>], held: &Range<u64>, max_gap: u64) -> Vec<Range<u64>> {
    let merged = merge(ranges.iter().map(|range| (range.clone(), ())), max_gap);
    let mut merged: Vec<_> = merged.map(|(range, ())| range).collect();
    if let [only] = &mut merged[..]
        && length(held) - length(only) <= max_gap
    {
        *only = held.clone();
    }
    merged
}

impl StoredAxis {
    fn new(ranges: Vec<Range<u64>>, len: u64, to_stride: u64) -> Self {
        Self { ranges, len, to_stride, position: (0, 0) }
    }

    fn is_whole(&self) -> bool {
        self.ranges.first() == Some(&(0..self.len))
    }

    /// Moves on by so many indices. Returns false if that leads back to the first.
    fn advance(&mut self, indices: u64) -> bool {
        let (range, offset) = self.position;
        self.position = if offset + indices < length(&self.ranges[range]) {
            (range, offset + indices)
        } else {
            ((range + 1) % self.ranges.len(), 0)
        };
        self.position != (0, 0)
    }
}

impl Iterator for Runs {
    type Item = Run;

    fn next(&mut self) -> Option<Run> {
        if self.is_done {
            return None;
        }
        let (mut from, mut to) = (0, self.origin);
        for StoredAxis { ranges, len, to_stride, position: (range, offset) } in &self.axes {
            let index = ranges[*range].start + offset;
            (from, to) = (from * len + index, to.wrapping_add(index * to_stride));
        }
        let (last, outer) = self.axes.split_last_mut()?;
        let len = length(&last.ranges[last.position.0]);
        self.is_done = !last.advance(len) && !outer.iter_mut().rev().any(|axis| axis.advance(1));
        let group = self.group.len() as u64;
        Some(Run { from: from * group..(from + len) * group, to })
    }
}

impl Run {
    /// The run's bytes in the chunk, if an element has `width` bytes.
    pub fn bytes(&self, width: usize) -> Range<u64> {
        self.from.start * width as u64..self.from.end * width as u64
    }
}
