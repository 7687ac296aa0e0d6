//! Reads large chunks in parts, and cuts a slice of time into stripes (journals 4100 and 4130).
//!
//! ```text
//!   one stored chunk    rows of tiles    stripes    the input of stripe 1
//!   ┌──────────────┐    ├──┬──┬──┬──┤    ┐ 0
//!   │              │    ├──┼──┼──┼──┤    ┘          ┌──────────────┐ rounded outwards
//!   │              │    ├──┼──┼──┼──┤    ┐ 1        │              │ to whole parts
//!   │              │    ├──┼──┼──┼──┤    ┘          └──────────────┘
//!   └──────────────┘    └──┴──┴──┴──┘    ] 2
//! ```
//!
//! A *clipped* input keeps the index and the version of its stored chunk. Only its region is smaller.

use std::collections::BTreeMap;

use gridshift_grid::{
    ChunkParts, Dataset,
    index::{length, product},
};
use serde::{Deserialize, Serialize};

use super::{
    axis::AxisPlan,
    boxes,
    tiling::{AxisRequest, COMMIT_BYTES},
};
use crate::{
    InputAxis, Origin, Pipeline, PipelineInput, Reader,
    sub_shuffle::{AxisParts, round_outwards},
};

/// The most stripes in a slice of time. Each makes its own requests, and has its own cached result.
const MAX_STRIPES: u64 = 32;
/// A stripe has at least this many parts of each chunk, since both sides of a cut read the part on it.
/// No input is clipped more finely than to this share of a stripe.
const MIN_PARTS_PER_STRIPE: u64 = 16;
/// A stripe reads at least this many times the least that it may have of one chunk, to be worth a commit.
const MIN_INPUTS_PER_STRIPE: u64 = 8;

/// How a stage reads the chunks of one variable in parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct VariableParts {
    /// The indices in the smallest part along each stored axis. `None` if a chunk has no more than that.
    pub lengths: Vec<Option<u64>>,
    /// Whether an input has room only for the parts that its sub-shuffle needs.
    pub is_clipped: bool,
}

/// How an input's stored chunks can be read in parts. Each list has an entry for each stored axis.
struct InputParts {
    /// The indices in the smallest part. `None` if a chunk has no more than that.
    part_lengths: Vec<Option<u64>>,
    /// The least length of a stripe.
    stripe_lengths: Vec<u64>,
    axis_order: Vec<usize>,
    stripe_bytes: u64,
    /// Whether a chunk has room for two stripes. Smaller chunks are never clipped.
    is_large: bool,
}

impl InputParts {
    fn of(dataset: &Dataset, input: &PipelineInput) -> Option<Self> {
        let Origin::Source { variable } = &input.origin else { return None };
        let ChunkParts { axis_order, part_bytes, min_stripe_bytes } =
            dataset.variables[variable].parts.as_ref().filter(|_| !input.is_held)?;
        let stripe_bytes = part_bytes.saturating_mul(MIN_PARTS_PER_STRIPE).max(*min_stripe_bytes);
        let shape = stored_shape(input);
        let (mut part_lengths, mut stripe_lengths) = (vec![None; shape.len()], shape.clone());
        let mut index_bytes = input.encoding.dtype.bytes() as u64;
        for &axis in axis_order.iter().rev() {
            let part_length = stripe_bytes.div_ceil(MIN_PARTS_PER_STRIPE).div_ceil(index_bytes);
            part_lengths[axis] = Some(part_length).filter(|&len| len < shape[axis]);
            stripe_lengths[axis] = stripe_bytes.div_ceil(index_bytes);
            index_bytes = index_bytes.saturating_mul(shape[axis]);
        }
        let (axis_order, is_large) = (axis_order.clone(), index_bytes / 2 >= stripe_bytes);
        Some(Self { part_lengths, stripe_lengths, axis_order, stripe_bytes, is_large })
    }
}

/// The length of the longest stored chunk of `input` along each stored axis.
fn stored_shape(input: &PipelineInput) -> Vec<u64> {
    match &input.view {
        Some(view) => view.0.iter().map(|axis| axis.chunks.longest()).collect(),
        None => input.axes.iter().map(InputAxis::longest_chunk).collect(),
    }
}

/// The stored axis of `input` that runs along the stage's axis `at`, unless its selection has gaps.
fn stored_axis(input: &PipelineInput, at: usize) -> Option<usize> {
    input.stored_axis(input.axes.iter().position(|axis| axis.along == Some(at))?)
}

/// What the parts of its inputs mean for one stage.
pub(super) struct Stripes<'a> {
    pipeline: &'a Pipeline,
    /// The parts of each of the pipeline's inputs, if it has any.
    inputs: Vec<Option<InputParts>>,
}

impl<'a> Stripes<'a> {
    pub fn new(dataset: &Dataset, pipeline: &'a Pipeline) -> Self {
        // Sparse weights need whole fields, and a join has boxes of its own.
        let has_parts = matches!(pipeline.reader, Reader::Stored(_) | Reader::Mapped { .. });
        let parts = |input| InputParts::of(dataset, input).filter(|_| has_parts);
        Self { pipeline, inputs: pipeline.inputs().iter().map(parts).collect() }
    }

    fn clipped(&self) -> impl Iterator<Item = (&PipelineInput, &InputParts)> {
        let all = self.pipeline.inputs().iter().zip(&self.inputs);
        all.filter_map(|(input, parts)| Some((input, parts.as_ref().filter(|own| own.is_large)?)))
    }

    /// The variables whose chunks are read in parts.
    pub fn variables(&self) -> BTreeMap<String, VariableParts> {
        let named = |(input, parts): (&PipelineInput, &Option<InputParts>)| {
            let (Origin::Source { variable }, Some(parts)) = (&input.origin, parts) else {
                return None;
            };
            let (lengths, is_clipped) = (parts.part_lengths.clone(), parts.is_large);
            Some((variable.clone(), VariableParts { lengths, is_clipped }))
        };
        self.pipeline.inputs().iter().zip(&self.inputs).filter_map(named).collect()
    }

    /// The parts of the stage's input chunks along its axis `at`.
    pub fn along(&self, at: usize) -> Option<AxisParts> {
        if let Reader::Stored(input) = &self.pipeline.reader {
            let parts = self.inputs[0].as_ref()?;
            let length = parts.part_lengths[stored_axis(input, at)?]?;
            return Some(AxisParts { length, is_clipped: parts.is_large });
        }
        // The box of a map can end anywhere, except within the periods of a fold.
        let is_folded = at == 0 && self.pipeline.fold().is_some();
        self.clipped().next().filter(|_| !is_folded)?;
        Some(AxisParts { length: 1, is_clipped: true })
    }

    /// The least length of a stripe along the stage's axis `at`. `None` if a cut would read some
    /// large input twice.
    fn min_length(&self, at: usize) -> Option<u64> {
        let (inputs, stripe_bytes) =
            (self.pipeline.inputs(), self.clipped().next()?.1.stripe_bytes);
        let large = boxes::large(inputs);
        let of_input = |(input, parts): (&PipelineInput, &Option<InputParts>)| {
            if let Some(parts) = parts.as_ref().filter(|parts| parts.is_large) {
                return Some(parts.stripe_lengths[stored_axis(input, at)?]);
            }
            let width = input.encoding.dtype.bytes() as u64;
            let is_small = product(stored_shape(input)) <= stripe_bytes / width;
            (is_small && !large.contains(&input)).then_some(1)
        };
        let mut lengths = inputs.iter().zip(&self.inputs).map(of_input);
        lengths.try_fold(1, |longest, length| Some(length?.max(longest)))
    }

    /// The decoded size of the whole rows that the longest slice of the axis `time` reads.
    fn slice_bytes(&self, axes: &[AxisPlan], time: usize) -> u64 {
        let Some((input, parts)) = self.clipped().next() else { return 0 };
        let (shape, fastest) = (stored_shape(input), parts.axis_order.last().copied());
        let along = |(at, axis): (usize, &AxisPlan)| {
            if at == time {
                let lengths = (0..axis.slices()).map(|slice| length(&axis.indices_of(slice)));
                return lengths.max().unwrap_or(0);
            }
            let row = stored_axis(input, at).filter(|&own| Some(own) == fastest);
            length(&round_outwards(&axis.selection, row.map_or(1, |own| shape[own])))
        };
        product(axes.iter().enumerate().map(along).chain([self.pipeline.element_bytes()]))
    }

    /// Cuts each slice of the axis `time`, of which `request` is asked, into at most `max_stripes`. They
    /// begin at multiples of the `shard` that is asked for, in tiles.
    ///
    /// No number here depends on how many years are selected, so an append moves no cut.
    pub fn cut(
        &self,
        axes: &mut [AxisPlan],
        (time, request): (usize, &AxisRequest),
        max_stripes: u64,
        shard: Option<&[u64]>,
    ) {
        let Some((input, parts)) = self.clipped().next() else { return };
        let slice_bytes = self.slice_bytes(axes, time);
        // Short periods are many sub-shuffles already, and are cut further only if they are large.
        let slices_per_year = request.per_year(axes[time].fractional_slices());
        let wanted = (MAX_STRIPES / slices_per_year).max(slice_bytes / COMMIT_BYTES);
        let worthwhile = slice_bytes / parts.stripe_bytes / MIN_INPUTS_PER_STRIPE;
        let mut order: Vec<_> = (0..axes.len()).filter(|&at| at != time).collect();
        let slices_in_space = product(order.iter().map(|&at| axes[at].slices()));
        // A year that is one day longer seldom passes a power of two.
        let stripes = 1 << wanted.min(worthwhile).clamp(1, MAX_STRIPES).ilog2();
        let mut stripes_left = (stripes / slices_in_space).min(max_stripes);
        order.sort_by_key(|&at| {
            parts.axis_order.iter().position(|&own| Some(own) == stored_axis(input, at))
        });
        for at in order {
            let Some(min_length) = self.min_length(at) else { continue };
            let along = &mut axes[at];
            let halo = (along.halo.before + along.halo.after).saturating_mul(MIN_PARTS_PER_STRIPE);
            let (before, unit) = (along.slices(), shard.map_or(1, |tiles| tiles[at]));
            along.split_slices(stripes_left, min_length.max(halo), unit);
            stripes_left /= along.slices().div_ceil(before);
        }
    }
}
