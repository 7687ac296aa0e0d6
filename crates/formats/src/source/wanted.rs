//! The elements of an array that a read needs.

use std::ops::Range;

use gridshift_grid::{Region, index::length};
use serde::{Deserialize, Serialize};

/// An axis with more ranges than this is wanted from its first index to its last.
const MAX_RANGES_PER_AXIS: usize = 128;

/// The elements at all combinations of some indices on each axis. So a box across the meridian and a
/// list of places are not their hull.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted(
    /// Each axis has ascending ranges that do not touch. Axes after the last are wanted whole.
    Vec<Vec<Range<u64>>>,
);

impl From<&Region> for Wanted {
    fn from(region: &Region) -> Self {
        Self(region.0.iter().map(|range| vec![range.clone()]).collect())
    }
}

impl Wanted {
    /// Every element.
    pub const ALL: Self = Self(Vec::new());

    /// At least the elements in these ranges of each axis, which may overlap and have any order.
    pub(crate) fn new(axes: Vec<Vec<Range<u64>>>) -> Self {
        let normalize = |mut ranges: Vec<Range<u64>>| {
            ranges.sort_unstable_by_key(|range| range.start);
            ranges.dedup_by(|next, range| {
                let touches = next.start <= range.end;
                range.end = if touches { range.end.max(next.end) } else { range.end };
                touches
            });
            if ranges.len() > MAX_RANGES_PER_AXIS {
                return Vec::from_iter(span(&ranges));
            }
            ranges.shrink_to_fit();
            ranges
        };
        Self(axes.into_iter().map(normalize).collect())
    }

    /// The wanted elements of `region`, with each of its axes spelled out.
    #[must_use]
    pub(crate) fn within(&self, region: &Region) -> Self {
        let along = |(axis, all): (usize, &Range<u64>)| {
            let ranges = self.0.get(axis).map_or(std::slice::from_ref(all), Vec::as_slice);
            let shared = ranges.iter().map(|own| own.start.max(all.start)..own.end.min(all.end));
            shared.filter(|range| !range.is_empty()).collect()
        };
        Self(region.0.iter().enumerate().map(along).collect())
    }

    /// The wanted elements of the region `from`, if that is moved to `to`.
    pub(crate) fn moved(&self, from: &Region, to: &Region) -> Self {
        let mut moved = self.within(from);
        for ((ranges, from), to) in moved.0.iter_mut().zip(&from.0).zip(&to.0) {
            for range in ranges {
                *range = range.start - from.start + to.start..range.end - from.start + to.start;
            }
        }
        moved
    }

    /// The ranges of each axis that is spelled out.
    pub(crate) fn axes(&self) -> &[Vec<Range<u64>>] {
        &self.0
    }

    /// The smallest box around the wanted elements of `region`. `None` if it has none.
    pub fn hull(&self, region: &Region) -> Option<Region> {
        self.within(region).0.iter().map(|ranges| span(ranges)).collect::<Option<_>>().map(Region)
    }

    /// Whether the element at `index` is wanted.
    pub(crate) fn contains(&self, index: &[u64]) -> bool {
        self.0.iter().zip(index).all(|(ranges, at)| ranges.iter().any(|range| range.contains(at)))
    }

    /// Cuts the elements in two, along the first axis in this `order` that has several indices. The axes must be
    /// [spelled out](Self::within).
    pub(crate) fn halves(&self, mut order: impl Iterator<Item = usize>) -> Option<[Self; 2]> {
        let (axis, all) = order.find_map(|axis| {
            Some((axis, span(&self.0[axis]).filter(|range| length(range) > 1)?))
        })?;
        let middle = all.start.midpoint(all.end);
        Some([all.start..middle, middle..all.end].map(|half| {
            let mut region = Region(vec![0..u64::MAX; self.0.len()]);
            region.0[axis] = half;
            self.within(&region)
        }))
    }
}

/// From the start of the first of the ascending `ranges` to the end of the last.
fn span(ranges: &[Range<u64>]) -> Option<Range<u64>> {
    Some(ranges.first()?.start..ranges.last()?.end)
}
