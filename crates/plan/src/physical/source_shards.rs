//! Keeps the small inner chunks of a source's shard in one sub-shuffle (journal 4111).
//!
//! A reader fetches neighbouring inner chunks in one request, after the shard's index. Every further
//! sub-shuffle that has a part of the shard repeats both requests.

use gridshift_grid::{
    Dataset,
    index::{length, product},
};

use super::{axis::AxisPlan, boxes};
use crate::{InputAxis, Origin, Pipeline};

/// A sub-shuffle has this much of each step of a shard, decoded, unless it has all of that step.
const MIN_NEIGHBOURS_BYTES: u64 = 8 << 20;
/// An inner chunk of this decoded size is worth a request of its own.
const LARGE_INNER_CHUNK_BYTES: u64 = 2 << 20;

/// Merges the slices of `axes` but that of `time`, until each has enough of every sharded input.
pub(super) fn merge_slices(
    axes: &mut [AxisPlan],
    time: usize,
    dataset: &Dataset,
    pipeline: &Pipeline,
) {
    // The axes of sparse weights and contractions are not those of their input.
    for input in boxes::large(pipeline.inputs()).into_iter().filter(|_| !pipeline.replaces_axes()) {
        let Origin::Source { variable } = &input.origin else { continue };
        let width = input.encoding.dtype.bytes() as u64;
        let Some(shard) = &dataset.variables[variable].shard_shape else { continue };
        if input.largest_chunk_elements().saturating_mul(width) >= LARGE_INNER_CHUNK_BYTES {
            continue;
        }
        loop {
            // For each axis: what a slice has of a shard, and the stage's axis if merging would add to that.
            let along = |(number, own): (usize, &InputAxis)| {
                let Some((at, stored)) =
                    own.along.filter(|&at| at != time).zip(input.stored_axis(number))
                else {
                    return (own.longest_chunk(), None);
                };
                let (slices, shard_length) = (axes[at].slices(), shard[stored]);
                let len = length(&axes[at].selection).div_ceil(slices);
                (len.min(shard_length), (slices > 1 && len < shard_length).then_some(at))
            };
            let (lengths, cut): (Vec<_>, Vec<_>) = input.axes.iter().enumerate().map(along).unzip();
            let is_small = product(lengths).saturating_mul(width) < MIN_NEIGHBOURS_BYTES;
            // Neighbours along the last axis lie closest together.
            let Some(at) = cut.into_iter().flatten().next_back().filter(|_| is_small) else {
                break;
            };
            let tiles = axes[at].max_tiles();
            axes[at].merge_slices(tiles + 1);
        }
    }
}
