//! Chooses the boxes in which a stage with a map reads its inputs (journal 092).
//!
//! A box must be decoded whole from every input. So boxes end where all inputs' chunks end, and each
//! chunk is then read once. Where that would make a box too large for a reader, the inputs are
//! joined at the owners. Where a tile would be too large for that, boxes cut through some chunks,
//! which are read once for each box.
//!
//! ```text
//! u      |--|--|--|--|--|--|
//! v      |-----|-----|-----|
//! boxes  |-----|-----|-----|
//! ```

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, InvalidRequest, Region,
    index::{length, product, total},
};

use crate::{
    bound::graph::{Axis, check_count},
    lower::LoweredStage,
    pipeline::{InputAxis, PipelineInput},
};

/// A box may always have this many elements: 16 MiB of `float64`.
const MAX_BOX_ELEMENTS: u64 = 1 << 21;
/// A larger box may be as large as this many of the largest chunk.
const MAX_BOX_CHUNKS: u64 = 4;
/// The most elements that one cell may reduce in a join, whose tiles must fit in memory.
const MAX_JOINED_ROWS: u64 = 1 << 22;
/// What the tiling charges for an element of a join, so that it chooses tiles of a million.
pub(super) const JOINED_ELEMENT_BYTES: u64 = 256;
/// A map is refused if its inputs would be read more often than this.
const MAX_READ_AMPLIFICATION: f64 = 16.0;

/// Readers may hold a climatology of this size. Twelve `float64` maps at a quarter of a degree fit.
const MAX_HELD_BYTES: u64 = 128 << 20;
/// The most chunks of a held climatology. Every fetch has room for all of them.
const MAX_HELD_CHUNKS: u64 = 1 << 13;
/// A climatology is held if each element is used this often, which is more than once by a sub-shuffle.
const MIN_REPEATS_TO_HOLD: u64 = 64;

/// The start of each box on one axis, and then the end of the last.
pub(super) type Edges = Vec<u64>;

/// The boxes along each axis of `stage`, counted from index 0: what lies before the selection is one
/// box. Also whether they are so large that the inputs must be joined at the owners instead.
pub(super) fn of_stage(
    stage: &LoweredStage,
    inputs: &mut [PipelineInput],
) -> Result<(Vec<AxisChunks>, bool), InvalidRequest> {
    let reduced = stage.axes.iter().zip(&stage.roles).filter(|(_, role)| !role.is_kept());
    let may_join = product(reduced.map(|(axis, _)| axis.len())) <= MAX_JOINED_ROWS;
    let (boxes, joins) = choose_holding(&stage.axes, may_join, inputs)?;
    Ok((boxes.iter().map(from_zero).collect(), joins))
}

/// Like [`choose`], but first marks the `inputs` that readers should hold: small arrays whose elements
/// are repeated, such as the monthly means behind hourly anomalies (journal 131).
pub(super) fn choose_holding(
    axes: &[Axis],
    may_join: bool,
    inputs: &mut [PipelineInput],
) -> Result<(Vec<Edges>, bool), InvalidRequest> {
    let selection = Region(axes.iter().map(|axis| axis.range.clone()).collect());
    let repeats = |input: &PipelineInput| {
        let stored = input.stored_region(&selection);
        let (chunks, elements) = input.view.as_ref()?.stored_size(&stored);
        let fits = chunks <= MAX_HELD_CHUNKS
            && elements <= MAX_HELD_BYTES / input.encoding.dtype.bytes() as u64;
        Some(input.region(&selection).elements() / stored.elements())
            .filter(|&times| fits && times > 1)
    };
    let (repeats, unheld): (Vec<_>, _) =
        (inputs.iter().map(repeats).collect(), choose(axes, may_join, inputs));
    let is_poor = repeats.iter().flatten().any(|&times| times >= MIN_REPEATS_TO_HOLD)
        || !matches!(unheld, Ok((_, false)));
    if is_poor && repeats.contains(&None) {
        let hold = |(input, times): (&PipelineInput, &Option<_>)| PipelineInput {
            is_held: times.is_some(),
            ..input.clone()
        };
        let holding: Vec<_> = inputs.iter().zip(&repeats).map(hold).collect();
        // A join holds nothing.
        if let held @ Ok((_, false)) = choose(axes, may_join, &holding) {
            inputs.clone_from_slice(&holding);
            return held;
        }
    }
    unheld
}

/// The `inputs` whose chunks count. A broadcast input is small beside the others, and readers keep it.
pub(super) fn large(inputs: &[PipelineInput]) -> Vec<&PipelineInput> {
    let rank =
        |input: &PipelineInput| input.axes.iter().filter(|axis| axis.along.is_some()).count();
    let unheld = || inputs.iter().filter(|input| !input.is_held);
    let max_rank = unheld().map(rank).max().unwrap_or(0);
    unheld().filter(|input| rank(input) == max_rank).collect()
}

/// The most elements in a box of inputs whose largest chunk has so many.
pub(super) fn max_elements(largest_chunk: u64) -> u64 {
    MAX_BOX_ELEMENTS.max(largest_chunk.saturating_mul(MAX_BOX_CHUNKS))
}

/// The boxes along each of `axes`, and whether the inputs are joined, as they `may`.
fn choose(
    axes: &[Axis],
    may_join: bool,
    inputs: &[PipelineInput],
) -> Result<(Vec<Edges>, bool), InvalidRequest> {
    let large = large(inputs);
    let grids: Vec<_> = axes
        .iter()
        .enumerate()
        .map(|(at, axis)| chunk_edges(at, axis, &large))
        .collect::<Result<_, _>>()?;
    let mut boxes: Vec<_> =
        grids.iter().zip(axes).map(|(grids, axis)| common(grids, &axis.range)).collect();

    let largest_chunk = large.iter().map(|input| input.largest_chunk_elements()).max().unwrap_or(0);
    let max_elements = max_elements(largest_chunk);
    // Along an axis that no input has, all are only repeated, so a box may end anywhere.
    for (at, axis) in axes.iter().enumerate() {
        if inputs.iter().flat_map(|input| &input.axes).all(|own| own.along != Some(at)) {
            let others = boxes.iter().enumerate().filter(|(other, _)| *other != at);
            let repeats = (max_elements / product(others.map(|(_, edges)| longest(edges)))).max(1);
            check_count(&axis.dim, "input chunks", axis.len().div_ceil(repeats))?;
            boxes[at] =
                axis.range.clone().step_by(repeats as usize).chain([axis.range.end]).collect();
        }
    }
    let once = elements_read(&large, &boxes);
    let are_too_large =
        |boxes: &[Edges]| product(boxes.iter().map(|edges| longest(edges))) > max_elements;
    let joins = may_join && are_too_large(&boxes);
    while !joins && are_too_large(&boxes) {
        let halved = (0..axes.len()).filter_map(|at| {
            let mut smaller = boxes.clone();
            smaller[at] = shorter(&grids[at], longest(&boxes[at]) / 2)?;
            Some((elements_read(&large, &smaller), smaller))
        });
        let Some((_, cheapest)) = halved.min_by_key(|(elements, _)| *elements) else { break };
        boxes = cheapest;
    }
    check_amplification("operands of a map", elements_read(&large, &boxes), once)?;
    Ok((boxes, joins))
}

/// Refuses to read so many `elements` of `arrays` that store only so many `once`.
pub(super) fn check_amplification(
    arrays: &str,
    elements: u64,
    once: u64,
) -> Result<(), InvalidRequest> {
    let amplification = elements as f64 / once as f64;
    if amplification > MAX_READ_AMPLIFICATION {
        return Err(InvalidRequest::Plan(format!(
            "the {arrays} are chunked so differently that they would be read \
             {amplification:.0} times; rechunk one of them first"
        )));
    }
    Ok(())
}

/// The boxes with these `edges`, after one that stands for all that lies before them.
pub(super) fn from_zero(edges: &Edges) -> AxisChunks {
    let before = Some(edges[0]).filter(|start| *start > 0);
    AxisChunks::from_lengths(before.into_iter().chain(ranges(edges).map(|range| length(&range))))
}

/// The chunks of each of `inputs` that runs along `axis`, which is the stage's axis `at`.
pub(super) fn chunk_edges(
    at: usize,
    axis: &Axis,
    inputs: &[&PipelineInput],
) -> Result<Vec<Edges>, InvalidRequest> {
    let edges = |own: &InputAxis| {
        let chunks = own.chunks_in(own.shifted(&axis.range));
        check_count(&axis.dim, "input chunks", length(&chunks))?;
        let start = |chunk| own.stored(&(chunk..chunk + 1)).start.wrapping_add_signed(-own.shift);
        let inner = chunks.skip(1).map(start);
        Ok([axis.range.start].into_iter().chain(inner).chain([axis.range.end]).collect())
    };
    inputs
        .iter()
        .flat_map(|input| &input.axes)
        .filter(|own| own.along == Some(at))
        .map(edges)
        .collect()
}

/// The edges that all `grids` have.
pub(super) fn common(grids: &[Edges], selection: &Range<u64>) -> Edges {
    let Some((first, others)) = grids.split_first() else {
        return vec![selection.start, selection.end];
    };
    let is_common = |edge: &u64| others.iter().all(|edges| edges.binary_search(edge).is_ok());
    first.iter().copied().filter(is_common).collect()
}

/// Boxes of at most `max_length`, made of the longest chunks among `grids` that fit.
pub(super) fn shorter(grids: &[Edges], max_length: u64) -> Option<Edges> {
    let fitting = grids.iter().filter(|edges| longest(edges) <= max_length);
    let edges = fitting.max_by_key(|edges| longest(edges))?;
    let (end, starts) = edges.split_last()?;
    Some(
        starts
            .iter()
            .step_by((max_length / longest(edges)) as usize)
            .chain([end])
            .copied()
            .collect(),
    )
}

/// The stored elements that reading every one of `boxes` takes.
pub(super) fn elements_read(inputs: &[&PipelineInput], boxes: &[Edges]) -> u64 {
    let along = |own: &InputAxis| match own.along {
        Some(at) => total(
            ranges(&boxes[at])
                .map(|range| length(&own.stored(&own.chunks_in(own.shifted(&range))))),
        ),
        None => own.longest_chunk(),
    };
    total(inputs.iter().map(|input| product(input.axes.iter().map(along))))
}

pub(super) fn ranges(edges: &[u64]) -> impl Iterator<Item = Range<u64>> {
    edges.windows(2).map(|pair| pair[0]..pair[1])
}

pub(super) fn longest(edges: &[u64]) -> u64 {
    ranges(edges).map(|range| length(&range)).max().unwrap_or(0)
}
