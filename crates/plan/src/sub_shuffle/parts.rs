//! Input chunks that are read in parts, and clipped to what one sub-shuffle needs (journal 4130).

use std::ops::Range;

use gridshift_grid::Region;
use serde::{Deserialize, Serialize};

use crate::{PipelineInput, ViewedAxis};

/// How input chunks are read in parts along one axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AxisParts {
    /// The indices in the smallest part. Parts are counted from index 0 of the array.
    pub length: u64,
    /// Whether an input has only the parts that its sub-shuffle needs. Otherwise it has room for its
    /// whole chunk, though readers fetch only those parts.
    pub is_clipped: bool,
}

impl AxisParts {
    /// The parts of some `stored` indices that hold any of `footprint`.
    pub fn holding(self, stored: &Range<u64>, footprint: &Range<u64>) -> Range<u64> {
        let rounded = round_outwards(footprint, self.length);
        stored.start.max(rounded.start)..stored.end.min(rounded.end)
    }

    /// What inputs with these `parts` hold of some `stored` indices, in a sub-shuffle with this `footprint`.
    pub fn clip(parts: Option<Self>, stored: Range<u64>, footprint: &Range<u64>) -> Range<u64> {
        match parts {
            Some(parts) if parts.is_clipped => parts.holding(&stored, footprint),
            _ => stored,
        }
    }
}

/// The smallest range that holds `indices`, and begins and ends at multiples of `step`.
pub(crate) fn round_outwards(indices: &Range<u64>, step: u64) -> Range<u64> {
    indices.start / step * step..indices.end.div_ceil(step).saturating_mul(step)
}

impl PipelineInput {
    /// The stored axis that is the input's own `axis`, unless the selection has gaps along that.
    pub(crate) fn stored_axis(&self, axis: usize) -> Option<usize> {
        let is_dense = |stored: &ViewedAxis| stored.along == axis && stored.indices.is_none();
        self.view.as_ref().map_or(Some(axis), |view| view.0.iter().position(is_dense))
    }

    /// Clips its chunks to the parts that the stage's `region` is made from. `part_lengths` has an
    /// entry for each stored axis. One whose selection has gaps stays whole.
    pub(crate) fn clip(&mut self, region: &Region, part_lengths: &[Option<u64>]) {
        let stored = self.stored_region(region);
        let rounded = (stored.0.iter().zip(part_lengths))
            .map(|(indices, part)| part.map(|part| round_outwards(indices, part)));
        let Some(view) = &mut self.view else {
            for (axis, indices) in self.axes.iter_mut().zip(rounded) {
                indices.inspect(|indices| axis.clip(indices));
            }
            return;
        };
        for (axis, indices) in view.0.iter_mut().zip(rounded) {
            if let (Some(indices), None) = (indices, &axis.indices) {
                axis.chunks = axis.chunks.clipped(&indices);
            }
        }
        // A chunk of the view must not reach outside its clipped stored chunk.
        for axis in &mut self.axes {
            axis.clip(&axis.indices(region));
        }
    }
}
