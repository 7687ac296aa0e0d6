//! What a plan decodes of chunks that have parts, and whether a copy in series would save most of it
//! (journal 4134).

use std::ops::Range;

use gridshift_grid::{
    Frequency, Period,
    index::{length, product, total},
};

use super::{PhysicalPlan, stage::Stage, tile_size::AUTO_CHUNK_BYTES};
use crate::{ChunkRule, ChunkSize, Origin, PipelineInput, sub_shuffle::round_outwards};

/// A copy is advised if the request would then decode this many times less.
const MIN_GAIN: u64 = 20;
/// No copy is advised for a request that decodes less than this.
const MIN_DECODED_BYTES: u64 = 1 << 30;

/// A copy of a source in series: in chunks that are about a year long, and have few cells.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeriesCopy {
    /// The chunks to ask for.
    pub chunks: Vec<ChunkRule>,
    /// About how much the request would decode of the copy.
    pub bytes_decoded: u64,
}

impl PhysicalPlan {
    /// Like [`Self::bytes_read`], but of a chunk that has parts it counts only those that are needed.
    pub fn bytes_decoded(&self) -> u64 {
        self.sum(Stage::bytes_decoded)
    }

    /// The copy of its source from which the request would be far cheaper, if there is one.
    pub fn series_copy(&self) -> Option<SeriesCopy> {
        let stage = self.stages.iter().max_by_key(|stage| stage.bytes_decoded())?;
        let (time, times) = (stage.outer_axis(), stage.times.as_ref()?);
        let (steps, pipeline) = (&stage.selection.0[time], &stage.pipeline);
        let span = times.nanos_since_1970(steps.end - 1) - times.nanos_since_1970(steps.start);
        let interval_s = (span / 1_000_000_000) as f64 / (length(steps) - 1) as f64;
        let day_s = Frequency::from(Period::Day).mean_seconds() as f64;
        let year = Some((365.0 * day_s / interval_s).round() as u64).filter(|&year| year > 1)?;
        // A region overlaps a further chunk along each side.
        let chunk_cells = (AUTO_CHUNK_BYTES / pipeline.element_bytes() / year).max(1);
        let cells = stage.selection.elements() / length(steps);
        let years = length(steps).div_ceil(year);
        let read_cells = (cells.isqrt() + chunk_cells.isqrt()).saturating_pow(2);
        let inputs = pipeline.inputs().len() as u64;
        let bytes_decoded = product([read_cells, years, year, pipeline.element_bytes(), inputs]);
        let is_plain =
            !pipeline.is_dependent() && pipeline.fold().is_none() && !pipeline.replaces_axes();
        let rule = |(at, dim): (usize, &String)| ChunkRule {
            dim: dim.clone(),
            size: if at == time { ChunkSize::Length(year) } else { ChunkSize::Auto },
        };
        let min_bytes = bytes_decoded.saturating_mul(MIN_GAIN).max(MIN_DECODED_BYTES);
        (is_plain && stage.bytes_decoded() >= min_bytes).then(|| SeriesCopy {
            chunks: stage.dims.iter().enumerate().map(rule).collect(),
            bytes_decoded,
        })
    }
}

impl Stage {
    fn bytes_decoded(&self) -> u64 {
        let decoded =
            |input| (self.read_of(input).1 as f64 * self.share_decoded(input)).round() as u64;
        total(self.pipeline.inputs().iter().map(decoded))
    }

    /// The share of the room for its chunks that the needed parts of `input` take.
    fn share_decoded(&self, input: &PipelineInput) -> f64 {
        let Origin::Source { variable } = &input.origin else { return 1.0 };
        let Some(parts) = self.parts.get(variable).filter(|_| !input.is_held) else { return 1.0 };
        let own = input.region(&self.pipeline.source_region(&self.selection));
        let along = |(at, part): (usize, &Option<u64>)| {
            let viewed = input.view.as_ref().map(|view| (view, &view.0[at]));
            let has_gaps = viewed.is_some_and(|(_, axis)| axis.indices.is_some());
            // Clipped inputs have room only for their parts.
            let part = part.filter(|_| has_gaps || !parts.is_clipped)?;
            let (mut ranges, stored) = if let Some((view, axis)) = viewed {
                let chunks = axis.chunks.chunks_in(view.hull(&own).0.swap_remove(at));
                (view.ranges(&own).swap_remove(at), axis.chunks.stored_range(&chunks))
            } else {
                let axis = &input.axes[at];
                (vec![own.0[at].clone()], axis.stored(&axis.chunks_in(own.0[at].clone())))
            };
            ranges.sort_by_key(|range| range.start);
            Some(covered(&ranges, part, &stored) as f64 / length(&stored) as f64)
        };
        parts.lengths.iter().enumerate().filter_map(along).product()
    }
}

/// How many of the `stored` indices lie in parts of `part_length` that hold any of these ascending `ranges`.
fn covered(ranges: &[Range<u64>], part_length: u64, stored: &Range<u64>) -> u64 {
    let (mut count, mut end) = (0, stored.start);
    for parts in ranges.iter().map(|range| round_outwards(range, part_length)) {
        let added = parts.start.max(end)..parts.end.clamp(end, stored.end);
        (count, end) = (count + added.end.saturating_sub(added.start), added.end);
    }
    count
}
