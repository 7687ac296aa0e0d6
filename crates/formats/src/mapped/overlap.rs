//! Aligning the elements of an array with a box.

use gridshift_grid::{Region, index::length};
use gridshift_reduce::Stride;

/// How to copy what an array that holds `region` has of `wanted` into a box of this `shape`: where it
/// starts in each, and the strides. `axes` has the box's axis, if any, for each of the array's. The
/// array is repeated along the box's other axes.
pub(super) fn overlap(
    region: &Region,
    wanted: &Region,
    axes: &[Option<usize>],
    shape: &[u64],
) -> (usize, usize, Vec<Stride>) {
    let mut strides = vec![Stride { len: 0, from: 0, to: 0 }; shape.len()];
    let (mut start, mut target, mut to, mut from) = (0, 0, 1, 1);
    for (stride, &len) in strides.iter_mut().zip(shape).rev() {
        (stride.len, stride.to) = (len as usize, to);
        to *= len as usize;
    }
    for ((held, wanted), axis) in region.0.iter().zip(&wanted.0).zip(axes).rev() {
        let shared = held.start.max(wanted.start)..held.end.min(wanted.end);
        start += (shared.start - held.start) as usize * from;
        if let Some(stride) = axis.map(|axis| &mut strides[axis]) {
            (stride.len, stride.from) = (length(&shared) as usize, from);
            target += (shared.start - wanted.start) as usize * stride.to;
        }
        from *= length(held) as usize;
    }
    (start, target, strides)
}
