//! Arithmetic on indices: saturating sizes, binary search, and numbering in C (row-major) order.

use std::ops::Range;

/// The number of indices in `range`.
pub fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

/// The greatest common divisor.
pub fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// A saturating product, so that a hostile shape meets a size limit and does not wrap around.
pub fn product(factors: impl IntoIterator<Item = u64>) -> u64 {
    factors.into_iter().fold(1, u64::saturating_mul)
}

/// A saturating sum.
pub fn total(terms: impl IntoIterator<Item = u64>) -> u64 {
    terms.into_iter().fold(0, u64::saturating_add)
}

/// Binary search, like `slice::partition_point`: the first of `indices` for which `before` is
/// false. It must be false for all later ones too.
pub fn bisect(indices: &Range<u64>, before: impl Fn(u64) -> bool) -> u64 {
    let Range { mut start, mut end } = *indices;
    while start < end {
        let middle = start + (end - start) / 2;
        if before(middle) {
            start = middle + 1;
        } else {
            end = middle;
        }
    }
    start
}

/// The coordinates of point `number` in a grid of this `shape`, as `numpy.unravel_index` gives.
pub fn unravel(mut number: u64, shape: impl DoubleEndedIterator<Item = u64>) -> Vec<u64> {
    let mut point: Vec<u64> = shape.collect();
    for place in point.iter_mut().rev() {
        (number, *place) = (number / *place, number % *place);
    }
    debug_assert_eq!(number, 0, "the point lies outside the grid");
    point
}

/// The flat index of a point, from its coordinate and the grid's length on each axis, as
/// `numpy.ravel_multi_index` gives.
pub fn ravel(axes: impl Iterator<Item = (u64, u64)>) -> u64 {
    axes.fold(0, |number, (coordinate, len)| number * len + coordinate)
}

/// The flat indices of the points in a box of a grid, ascending. It keeps a counter for each axis,
/// so each point costs an addition and no division.
pub struct BoxPoints {
    /// The position on each axis, the last axis first.
    counters: Vec<AxisCounter>,
    next: u64,
    left: u64,
}

struct AxisCounter {
    at: u64,
    len: u64,
    stride: u64,
}

impl BoxPoints {
    /// Takes, for each axis, the box's range and the grid's length.
    pub fn new(axes: impl DoubleEndedIterator<Item = (Range<u64>, u64)>) -> Self {
        let (mut next, mut stride) = (0, 1);
        let mut counters = Vec::with_capacity(axes.size_hint().0);
        for (range, len) in axes.rev() {
            counters.push(AxisCounter { at: 0, len: length(&range), stride });
            next += range.start * stride;
            stride *= len;
        }
        let left = product(counters.iter().map(|counter| counter.len));
        Self { counters, next, left }
    }
}

impl Iterator for BoxPoints {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        self.left = self.left.checked_sub(1)?;
        let number = self.next;
        for counter in &mut self.counters {
            counter.at += 1;
            self.next += counter.stride;
            if counter.at < counter.len {
                break;
            }
            counter.at = 0;
            self.next -= counter.len * counter.stride;
        }
        Some(number as u32)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left as usize, Some(self.left as usize))
    }
}
