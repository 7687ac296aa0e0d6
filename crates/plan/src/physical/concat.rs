//! Chooses the chunks of a concatenation (journal 1600).
//!
//! Along its own axis they are those of each part in turn. Along the others all parts must be cut
//! alike: where the chunks of all end, or else as one of the parts is, whichever reads least.

use gridshift_grid::{
    AxisChunks, InvalidRequest, Region,
    index::{product, total},
};

use super::boxes::{self, Edges};
use crate::{
    bound::graph::Axis,
    concatenation::{ConcatenatedPart, Concatenation, SplitAxis},
};

/// How many of the parts' different grids are tried.
const MAX_CANDIDATES: usize = 8;

/// The chunks along each of the `axes` of `concatenation`, counted from index 0. Also marks the inputs
/// of its parts that readers should hold.
pub(super) fn choose_chunks(
    axes: &[Axis],
    concatenation: &mut Concatenation,
) -> Result<Vec<AxisChunks>, InvalidRequest> {
    let (along, mut own_boxes) = (concatenation.axis, Vec::new());
    for part in &mut concatenation.parts {
        let mut axes = axes.to_vec();
        axes[along].range = part.indices.clone();
        own_boxes.push(boxes::choose_holding(&axes, false, &mut part.inputs)?.0);
    }
    let parts: Vec<_> = concatenation.parts.iter().zip(&own_boxes).collect();
    let common = |(at, axis): (usize, &Axis)| {
        // A part that is repeated along the axis can be cut anywhere.
        let has_axis = |part: &ConcatenatedPart| {
            at != along && part.inputs.iter().any(|input| input.stage_axes().contains(&Some(at)))
        };
        let grids = parts.iter().filter(|(part, _)| has_axis(part));
        let grids: Vec<_> = grids.map(|(_, boxes)| boxes[at].clone()).collect();
        boxes::common(&grids, &axis.range)
    };
    let mut candidates: Vec<Vec<Edges>> = vec![axes.iter().enumerate().map(common).collect()];
    for boxes in &own_boxes {
        let mut candidate = boxes.clone();
        candidate[along].clone_from(&candidates[0][along]);
        if candidates.len() < MAX_CANDIDATES && !candidates.contains(&candidate) {
            candidates.push(candidate);
        }
    }
    let cuts = candidates.into_iter().filter_map(|candidate| cut_parts(&parts, along, candidate));
    let (elements, cheapest) =
        cuts.min_by_key(|(elements, _)| *elements).expect("a part's own fits");
    let once = total(parts.iter().map(|(part, boxes)| elements_read(part, boxes)));
    boxes::check_amplification("parts of a concatenation", elements, once)?;
    Ok(cheapest.iter().map(from_zero).collect())
}

/// Replaces the axis `along` of `grid` by axes of this `shape`. A chunk is then a part of one row, or
/// some whole rows, and as long as before if that is not too large.
pub(super) fn split(grid: &mut Vec<AxisChunks>, along: usize, shape: Vec<u64>) -> SplitAxis {
    let (wanted, volume) = (grid[along].longest(), product(grid.iter().map(AxisChunks::longest)));
    let max_length = boxes::max_elements(0).max(volume) / (volume / wanted);
    let (mut steps, mut cut, mut row) = (shape.clone(), shape.len() - 1, 1);
    while cut > 0 && row * shape[cut] <= max_length {
        (row, cut) = (row * shape[cut], cut - 1);
    }
    steps[..cut].fill(1);
    steps[cut] = wanted.div_ceil(row).min(max_length / row);
    let lengths =
        |len: u64, step: u64| (0..len).step_by(step as usize).map(move |at| step.min(len - at));
    let of_axes =
        shape.iter().zip(&steps).map(|(&len, &step)| AxisChunks::from_lengths(lengths(len, step)));
    grid.splice(along..=along, of_axes);
    let repeats = 0..product(shape[..cut].iter().copied());
    let chunks =
        AxisChunks::from_lengths(repeats.flat_map(|_| lengths(shape[cut] * row, steps[cut] * row)));
    SplitAxis { shape, chunks }
}

/// The chunks with these `edges`, after others that are never read. Those are no longer than these,
/// since a view has room for the longest.
pub(super) fn from_zero(edges: &Edges) -> AxisChunks {
    let earlier = (0..edges[0]).step_by(boxes::longest(edges) as usize);
    boxes::from_zero(&earlier.chain(edges.iter().copied()).collect())
}

/// Fills in the edges of `grid` on the axis `along` which the `parts` lie, each of which comes with the
/// boxes that suit it. Also returns how many elements are then read. `None` if no chunk would fit.
fn cut_parts(
    parts: &[(&ConcatenatedPart, &Vec<Edges>)],
    along: usize,
    mut grid: Vec<Edges>,
) -> Option<(u64, Vec<Edges>)> {
    let volume = |boxes: &[Edges]| product(boxes.iter().map(|edges| boxes::longest(edges)));
    let cells = |boxes: &[Edges]| volume(boxes) / boxes::longest(&boxes[along]);
    let limits = parts.iter().map(|(part, boxes)| {
        let largest = part.inputs.iter().map(crate::PipelineInput::largest_chunk_elements).max();
        boxes::max_elements(largest.unwrap_or(0)).max(cells(boxes))
    });
    let max_length = Some(limits.max()? / cells(&grid)).filter(|&len| len > 0)?;
    let (mut elements, mut edges) = (0, vec![grid[along][0]]);
    for (part, boxes) in parts {
        let starts =
            boxes::ranges(&boxes[along]).flat_map(|range| range.step_by(max_length as usize));
        grid[along] = starts.chain([part.indices.end]).collect();
        elements = total([elements, elements_read(part, &grid)]);
        edges.extend(&grid[along][1..]);
    }
    grid[along] = edges;
    Some((elements, grid))
}

/// The stored elements that these `boxes` of `part` read, apart from small inputs that it repeats.
fn elements_read(part: &ConcatenatedPart, boxes: &[Edges]) -> u64 {
    let region = Region(boxes.iter().map(|edges| edges[0]..edges[edges.len() - 1]).collect());
    let mut inputs = boxes::large(&part.inputs);
    inputs.retain(|input| {
        input.region(&region).elements() == region.elements()
            || input.size_if_kept(&region).is_none()
    });
    boxes::elements_read(&inputs, boxes)
}
