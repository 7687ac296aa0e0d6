//! Numbering the points of a grid in C order: the last axis runs fastest.

use std::ops::Range;

/// The number of indices in `range`.
pub fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

/// A product that stops at `u64::MAX`, so that a hostile shape meets a limit instead of wrapping.
pub fn product(factors: impl IntoIterator<Item = u64>) -> u64 {
    factors.into_iter().fold(1, u64::saturating_mul)
}

/// A sum that stops at `u64::MAX`.
pub fn total(terms: impl IntoIterator<Item = u64>) -> u64 {
    terms.into_iter().fold(0, u64::saturating_add)
}

/// The first of `indices` for which `before` is false. It must be true of none after that one.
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

/// The coordinates of point `number` in a grid of this `shape`.
pub fn unravel(mut number: u64, shape: impl DoubleEndedIterator<Item = u64>) -> Vec<u64> {
    let mut point: Vec<u64> = shape.collect();
    for place in point.iter_mut().rev() {
        (number, *place) = (number / *place, number % *place);
    }
    debug_assert_eq!(number, 0, "the point lies outside the grid");
    point
}

/// The number of a point, from its coordinate and the grid's length on each axis.
pub fn ravel(axes: impl Iterator<Item = (u64, u64)>) -> u64 {
    axes.fold(0, |number, (coordinate, len)| number * len + coordinate)
}

/// The numbers of the points in a box of a grid, ascending. It counts like an odometer, so a
/// point costs an addition and no division.
pub struct BoxPoints {
    /// One for each axis, the fastest first.
    wheels: Vec<Wheel>,
    next: u64,
    left: u64,
}

struct Wheel {
    at: u64,
    len: u64,
    stride: u64,
}

impl BoxPoints {
    /// From the box's range and the grid's length on each axis.
    pub fn new(axes: impl DoubleEndedIterator<Item = (Range<u64>, u64)>) -> Self {
        let (mut next, mut stride) = (0, 1);
        let mut wheels = Vec::with_capacity(axes.size_hint().0);
        for (range, len) in axes.rev() {
            wheels.push(Wheel { at: 0, len: length(&range), stride });
            next += range.start * stride;
            stride *= len;
        }
        let left = product(wheels.iter().map(|wheel| wheel.len));
        Self { wheels, next, left }
    }
}

impl Iterator for BoxPoints {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        self.left = self.left.checked_sub(1)?;
        let number = self.next;
        for wheel in &mut self.wheels {
            wheel.at += 1;
            self.next += wheel.stride;
            if wheel.at < wheel.len {
                break;
            }
            wheel.at = 0;
            self.next -= wheel.len * wheel.stride;
        }
        Some(number as u32)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left as usize, Some(self.left as usize))
    }
}
