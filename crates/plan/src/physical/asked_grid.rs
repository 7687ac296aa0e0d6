//! The chunks and shards that an `encoding` asks for.
//!
//! A rechunk in a plan is a wish, which halos and groups may overrule. These lengths are exact: a
//! stage that cannot give them writes an intermediate output, and a further stage copies that.

use super::{output::Output, stage::Stage};
use crate::bound::write::ResultArray;

impl ResultArray {
    /// The asked length of a chunk along the output's `axis`, and the asked chunks in a shard.
    fn asked_along(&self, axis: &str) -> Option<(u64, Option<u64>)> {
        let at = self.dims.iter().position(|(_, own)| own == axis)?;
        let chunk = self.encoding.chunks.as_ref()?[at];
        Some((chunk, self.encoding.shards.as_ref().map(|shards| shards[at] / chunk)))
    }

    /// The asked chunks in a shard along each of a stage's `axes`, if shards are asked for.
    pub(super) fn asked_shard(&self, axes: &[String]) -> Option<Vec<u64>> {
        let along = |axis: &String| self.asked_along(axis).and_then(|asked| asked.1).unwrap_or(1);
        self.encoding.shards.as_ref().map(|_| axes.iter().map(along).collect())
    }
}

/// Whether `output` of `stage` has the chunks and shards that are asked of it, if any are. Neither
/// need be longer than the array.
pub(super) fn is_met(stage: &Stage, output: &Output) -> bool {
    let (Some(result), part) = (&output.result, &output.parts[0]) else { return true };
    let meets = |axis: &str, extent: u64, step: Option<u64>, per_shard: u64| {
        result.asked_along(axis).is_none_or(|(chunk, shard)| {
            step == Some(chunk.min(extent))
                && shard.is_none_or(|shard| per_shard == shard.min(extent.div_ceil(chunk)))
        })
    };
    output.layer_axes.iter().all(|(axis, len)| meets(axis, *len, Some(*len), 1))
        && output.axes.iter().all(|&at| {
            let (step, per_shard) = (part.chunks[at].step(), part.chunks_per_shard[at]);
            meets(&stage.output_dims[at], part.shape[at], step, per_shard)
        })
}
