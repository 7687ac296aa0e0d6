//! Strided iteration over a box that lies in two arrays at once, like NumPy's `nditer` with an
//! external loop: axes are coalesced, so that the runs are as long as they can be.

use smallvec::SmallVec;

use crate::output::fill;

/// One axis of the box, with its stride in elements in the array that is read (`from`) and in the
/// one that is written (`to`).
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    /// The length of the box along the axis.
    pub len: usize,
    /// The stride in the array that is read. With 0, one element is repeated.
    pub from: usize,
    /// The stride in the array that is written.
    pub to: usize,
}

/// The runs of a box.
#[derive(Clone, Debug)]
pub(crate) struct StridedIter {
    /// The other axes, from the inside outwards.
    outer: SmallVec<[Stride; 5]>,
    /// The innermost axis.
    pub run: Stride,
}

impl StridedIter {
    /// Takes the axes from the innermost outwards, and joins those that continue each other.
    /// A run never skips over elements of the array that is written.
    pub fn new(steps: impl Iterator<Item = Stride>) -> Self {
        let mut steps = steps.filter(|step| step.len > 1).peekable();
        let run = steps.next_if(|step| step.to <= 1).unwrap_or(Stride { len: 1, from: 1, to: 1 });
        let mut walk = StridedIter { outer: SmallVec::new(), run };
        for step in steps {
            let inner = walk.outer.last_mut().unwrap_or(&mut walk.run);
            if step.from == inner.from * inner.len && step.to == inner.to * inner.len {
                inner.len *= step.len;
            } else {
                walk.outer.push(step);
            }
        }
        walk
    }

    /// The axis next to the innermost. The two make a *plane*.
    pub fn rows(&self) -> Stride {
        self.outer.first().copied().unwrap_or(Stride { len: 1, from: 0, to: 0 })
    }

    /// Calls `visit` with the start of each plane in both arrays, in C order.
    #[inline]
    pub fn for_each_plane(&self, from: usize, to: usize, mut visit: impl FnMut(usize, usize)) {
        descend(self.outer.get(1..).unwrap_or_default(), from, to, &mut visit);
    }

    /// Calls `visit` with the start of each run in both arrays, in C order.
    #[inline]
    pub fn for_each_run(&self, from: usize, to: usize, mut visit: impl FnMut(usize, usize)) {
        descend(&self.outer, from, to, &mut visit);
    }
}

/// Nested loops over `steps`, of which the last is the outermost.
fn descend(steps: &[Stride], from: usize, to: usize, visit: &mut impl FnMut(usize, usize)) {
    match steps {
        [] => visit(from, to),
        [step] => (0..step.len).for_each(|i| visit(from + i * step.from, to + i * step.to)),
        [inner @ .., step] => {
            (0..step.len)
                .for_each(|i| descend(inner, from + i * step.from, to + i * step.to, visit));
        }
    }
}

/// Copies a box of elements of `width` bytes. Its `axes` are given from the outermost inwards.
pub fn copy_strided(from: &[u8], to: &mut [u8], width: usize, axes: &[Stride]) {
    let runs = StridedIter::new(axes.iter().rev().copied());
    runs.for_each_run(0, 0, |start, target| {
        let (from, to) =
            (&from[start * width..], &mut to[target * width..][..runs.run.len * width]);
        if runs.run.from == 0 {
            let mut bits = [0; 8];
            bits[..width].copy_from_slice(&from[..width]);
            fill(to, width, u64::from_le_bytes(bits));
        } else {
            gather(from, runs.run.from, width, to);
        }
    });
}

/// Fills `to` with elements of `width` bytes that lie `stride` elements apart in `from`.
#[inline]
pub(crate) fn gather(from: &[u8], stride: usize, width: usize, to: &mut [u8]) {
    fn strided<const N: usize>(from: &[u8], stride: usize, to: &mut [u8]) {
        let elements = from.as_chunks::<N>().0.iter().step_by(stride);
        to.as_chunks_mut::<N>().0.iter_mut().zip(elements).for_each(|(to, from)| *to = *from);
    }
    match (stride, width) {
        (1, _) => to.copy_from_slice(&from[..to.len()]),
        (_, 1) => strided::<1>(from, stride, to),
        (_, 2) => strided::<2>(from, stride, to),
        (_, 4) => strided::<4>(from, stride, to),
        _ => strided::<8>(from, stride, to),
    }
}
