//! A selection with a few gaps, as boxes of the stored array, so that cached results can serve it
//! (journal 4133). The usual one is a region across the prime meridian:
//!
//! ```text
//!   stored   |■■■■··············■■|      selected   |■■|■■■■|
//!             1                 0                    0  1        its two pieces
//! ```

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, Region,
    index::{BoxPoints, length, product, ravel, unravel},
};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use super::{AxisSlice, CommonCells, SubShuffle};
use crate::{InputAxis, Pipeline, Reader, View, ViewedAxis};

/// A selection of more pieces than this is reused only by an identical one.
const MAX_PIECES: u64 = 16;

/// A box of the cells of a sub-shuffle, whose elements are a box of the stored array.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredPiece {
    /// A sub-shuffle of just that box, without the view. Only its cells and its inputs mean anything.
    pub stored: SubShuffle,
    /// The piece's first cell among those of the whole.
    first_cell: Vec<u64>,
    /// For each axis, the number of the whole's inputs, and which of them holds each input of the piece.
    /// `None` if the two have the same inputs.
    inputs: Vec<(u64, Option<Vec<u64>>)>,
}

impl StoredPiece {
    /// The cells that it has in common with `other`. `ours` are numbered as in the whole.
    pub fn common_cells(&self, other: &SubShuffle) -> Option<CommonCells> {
        let mut common = self.stored.common_cells(other)?;
        for (cells, first) in common.ours.0.iter_mut().zip(&self.first_cell) {
            *cells = cells.start + first..cells.end + first;
        }
        Some(common)
    }

    /// Like [`SubShuffle::common_inputs`], with our inputs numbered as in the whole.
    pub fn common_inputs(&self, other: &SubShuffle) -> Option<Vec<(u32, u32)>> {
        let in_whole = |input: u32| {
            let counts = self.stored.slices.iter().map(|slice| slice.inputs.count());
            let point = unravel(input.into(), counts).into_iter().zip(&self.inputs);
            ravel(point.map(|(at, (count, holding))| {
                (holding.as_ref().map_or(at, |holding| holding[at as usize]), *count)
            })) as u32
        };
        let common = self.stored.common_inputs(other)?;
        Some(common.map(|(ours, theirs)| (in_whole(ours), theirs)).collect())
    }
}

impl SubShuffle {
    /// Its pieces, if it reads its input through this `view`. `None` unless the gaps are few, and lie
    /// along kept axes.
    pub fn stored_pieces(&self, view: &View) -> Option<Vec<StoredPiece>> {
        let gapped = self.gapped_axes(view)?;
        let runs = |(slice, axis): (&AxisSlice, Option<&ViewedAxis>)| {
            axis.map_or(Some(vec![(0, slice.indices.clone())]), |axis| slice.stored_runs(axis))
        };
        let runs: Vec<_> =
            self.slices.iter().zip(gapped.iter().copied()).map(runs).collect::<Option<_>>()?;
        let counts = || runs.iter().map(|own| own.len() as u64);
        let piece = |number: u32| {
            let (mut stored, mut first_cell, mut inputs) = (self.clone(), Vec::new(), Vec::new());
            for (axis, at) in unravel(number.into(), counts()).into_iter().enumerate() {
                let ((cell, indices), whole) = (&runs[axis][at as usize], &self.slices[axis]);
                let holding = gapped[axis].map(|ViewedAxis { chunks, .. }| {
                    stored.slices[axis] = whole.over(indices.clone(), chunks);
                    let holding = |chunk| {
                        let skipped = chunks.range(chunk).start.saturating_sub(indices.start);
                        let position = whole.indices.start + cell + skipped;
                        whole.inputs.chunk_at(position - whole.input_origin)
                    };
                    chunks.chunks_in(indices.clone()).map(holding).collect()
                });
                first_cell.push(*cell);
                inputs.push((whole.inputs.count(), holding));
            }
            StoredPiece { stored, first_cell, inputs }
        };
        let numbers = || BoxPoints::new(counts().map(|count| (0..count, count)));
        (product(counts()) <= MAX_PIECES).then(|| numbers().map(piece).collect())
    }

    /// The sub-shuffle of the bounding box of its pieces. `None` if that would read further chunks.
    pub(super) fn stored_hull(&self, view: &View) -> Option<Self> {
        let mut hull = self.clone();
        for (slice, axis) in hull.slices.iter_mut().zip(self.gapped_axes(view)?) {
            let Some(axis) = axis else { continue };
            let mut runs: Vec<_> =
                slice.stored_runs(axis)?.into_iter().map(|(_, run)| run).collect();
            runs.sort_by_key(|run| run.start);
            let (mut indices, chunks) = (runs[0].clone(), &axis.chunks);
            for run in runs {
                if chunks.chunk_at(run.start) > chunks.chunk_at(indices.end - 1) + 1 {
                    return None;
                }
                indices.end = indices.end.max(run.end);
            }
            *slice = slice.over(indices, chunks);
        }
        Some(hull)
    }

    /// For each axis, that of `view` if it has gaps. `None` if the view does more than skip some cells.
    fn gapped_axes<'a>(&self, View(axes): &'a View) -> Option<Vec<Option<&'a ViewedAxis>>> {
        let gapped = |(at, (axis, slice)): (usize, (&'a ViewedAxis, &AxisSlice))| {
            let is_plain = slice.groups.is_none() && slice.halo == Window::default();
            (axis.along == at && (is_plain || axis.indices.is_none()))
                .then(|| axis.indices.as_ref().map(|_| axis))
        };
        let each = axes.iter().zip(&self.slices).enumerate().map(gapped);
        each.collect::<Option<_>>().filter(|_| axes.len() == self.slices.len())
    }
}

impl AxisSlice {
    /// The runs of consecutive stored indices that it takes of `axis`, each after the number of its
    /// first cell. `None` if they are too many.
    fn stored_runs(&self, axis: &ViewedAxis) -> Option<Vec<(u64, Range<u64>)>> {
        let mut runs: Vec<(u64, Range<u64>)> = Vec::new();
        for (cell, index) in (0..).zip(axis.indices.as_ref()?.window(self.indices.clone()).iter()) {
            match runs.last_mut() {
                Some((_, run)) if run.end == index => run.end += 1,
                _ => runs.push((cell, index..index + 1)),
            }
            if runs.len() as u64 > MAX_PIECES {
                return None;
            }
        }
        Some(runs)
    }

    /// A slice of one tile that keeps these `indices` of an axis, which is stored in `chunks`.
    fn over(&self, indices: Range<u64>, chunks: &AxisChunks) -> Self {
        let inputs = chunks.chunks_in(indices.clone());
        Self {
            tiles: AxisChunks::from_lengths([length(&indices)]),
            footprint: indices.clone(),
            indices,
            input_origin: chunks.range(inputs.start).start,
            first_input: inputs.start,
            inputs: chunks.window(&inputs),
            ..self.clone()
        }
    }
}

impl Pipeline {
    /// Makes a pipeline that reads a selection with gaps read this `region` of the stored array, whose
    /// chunks are those of the stage's `whole` view.
    pub fn remove_view(&mut self, whole: &View, region: &Region) {
        let Reader::Stored(input) = &mut self.reader else { return };
        let axes = whole.0.iter().zip(&region.0);
        let axes =
            axes.map(|(axis, own)| InputAxis::new(Some(axis.along), 0, &axis.chunks, own.clone()));
        (input.axes, input.view) = (axes.collect(), None);
    }
}
