//! The axes that the inputs of a stage run along, if its reader reduces some of them.

use std::ops::Range;

use gridshift_grid::{AxisChunks, Region, index::length};
use serde::{Deserialize, Serialize};

use crate::ChunkedRegion;

/// An axis that the inputs of a stage run along.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum SourceAxis {
    /// The stage's axis with this number.
    Stage(usize),
    /// A dimension that the stage lacks, and of which every box needs these indices.
    Whole(String, Range<u64>),
    /// The `indices` of a dimension, whose blocks the stage's axis `at` counts from 0.
    Blocks { dim: String, indices: Range<u64>, at: usize, block_length: u64 },
}

impl SourceAxis {
    /// The stage's axis whose indices decide which of this one's are needed, if any does.
    pub fn stage_axis(&self) -> Option<usize> {
        match self {
            Self::Stage(at) | Self::Blocks { at, .. } => Some(*at),
            Self::Whole(..) => None,
        }
    }

    /// The dimension, unless the stage has it.
    pub fn reduced_dim(&self) -> Option<&str> {
        match self {
            Self::Stage(_) => None,
            Self::Whole(dim, _) | Self::Blocks { dim, .. } => Some(dim),
        }
    }

    /// The indices that these of its [stage's axis](Self::stage_axis) are made from.
    pub fn indices(&self, of_stage: &Range<u64>) -> Range<u64> {
        match self {
            Self::Stage(_) => of_stage.clone(),
            Self::Whole(_, indices) => indices.clone(),
            Self::Blocks { indices, block_length, .. } => {
                let start = |block: u64| indices.end.min(indices.start + block * block_length);
                start(of_stage.start)..start(of_stage.end)
            }
        }
    }
}

/// What the stage's `region` is made from, on these source `axes`.
pub(crate) fn region_on(axes: &[SourceAxis], region: &Region) -> Region {
    let along =
        |axis: &SourceAxis| axis.indices(axis.stage_axis().map_or(&(0..0), |at| &region.0[at]));
    Region(axes.iter().map(along).collect())
}

/// What the stage's `boxes` are made from, on these source `axes`.
pub(crate) fn boxes_on(axes: &[SourceAxis], boxes: &ChunkedRegion) -> ChunkedRegion {
    let along = |axis: &SourceAxis| match axis {
        SourceAxis::Stage(at) => boxes.chunks[*at].clone(),
        SourceAxis::Whole(_, indices) => AxisChunks::from_lengths([length(indices)]),
        SourceAxis::Blocks { at, .. } => {
            let (first, blocks) = (boxes.region.0[*at].start, &boxes.chunks[*at]);
            let each = (0..blocks.count()).map(|number| blocks.range(number));
            let indices = each.map(|own| axis.indices(&(first + own.start..first + own.end)));
            AxisChunks::from_lengths(indices.map(|indices| length(&indices)))
        }
    };
    ChunkedRegion {
        region: region_on(axes, &boxes.region),
        chunks: axes.iter().map(along).collect(),
    }
}
