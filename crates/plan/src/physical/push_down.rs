//! Moves a stage's first aggregate into its readers, as a [`Fold`], where nothing else needs it.

use gridshift_grid::{
    AxisChunks,
    index::{length, product, total},
};
use gridshift_reduce::{Expr, MinCount, Program, Store, TileOp};

use crate::{
    bound::graph::Graph,
    fold::Fold,
    lower::{Grouping, LoweredStage},
    pipeline::PipelineInput,
};

/// The most steps in a box. One reader takes a whole box, so longer ones would leave readers idle.
const MAX_STEPS: usize = 96;
/// The most input behind a box, all of which is fetched from an object store at once. A day of two
/// global `float32` variables at a quarter of a degree, 199 MB, fits.
const MAX_BOX_INPUT_BYTES: u64 = 256 << 20;

/// `stage` as one that shuffles the periods of its only branch, with its fold and its boxes along the
/// first axis. `grid` has the boxes in which it would read `inputs`. `None` if it must stay as it is.
pub(super) fn fold(
    graph: &Graph,
    stage: &LoweredStage,
    inputs: &[PipelineInput],
    grid: &[AxisChunks],
) -> Option<(LoweredStage, Fold, AxisChunks)> {
    let (store, then, program) = without_first_aggregate(&stage.program)?;
    let axis = stage.groupings[0].periods.as_ref()?;
    let fold = Fold {
        store,
        then,
        first_period: axis.range.start,
        origin: stage.axes[0].range.start,
        periods: graph.periods_of(axis)?.extents.window(&axis.range),
        steps: grid[0].clone(),
    };
    let reduces_only_first = stage.time == Some(0) && !stage.is_reduced[1..].contains(&true);
    let is_empty = |period| fold.periods.range(period).is_empty();
    if !reduces_only_first
        || fold.periods.longest() < 2
        || is_empty(0)
        || is_empty(fold.periods.count() - 1)
    {
        return None;
    }
    let element_bytes = total(inputs.iter().map(|input| input.encoding.dtype.bytes() as u64));
    let others = grid.iter().zip(&stage.axes).skip(1);
    let cells =
        others.map(|(boxes, axis)| boxes.window(&boxes.chunks_in(axis.range.clone())).longest());
    let max_length = MAX_BOX_INPUT_BYTES / product(cells.chain([element_bytes]));
    let (mut lengths, mut start) =
        (Vec::from_iter(Some(axis.range.start).filter(|&len| len > 0)), axis.range.start);
    for end in axis.range.start + 1..=axis.range.end {
        let elements = fold.elements_of(&(start..end));
        // An empty period stays with the one before it.
        let ends_box = end == axis.range.end
            || !fold.elements_of(&(end..end + 1)).is_empty()
                && fold.steps.range(fold.steps.chunk_at(elements.end)).start == elements.end;
        if length(&elements) > max_length
            || length(&fold.steps.chunks_in(elements)) > MAX_STEPS as u64
        {
            return None;
        }
        if ends_box {
            lengths.push(end - std::mem::replace(&mut start, end));
        }
    }
    let grouping = |old: &Grouping| Grouping {
        of_cells: old.of_cells.clone().filter(|cells| cells != axis),
        periods: old.periods.clone(),
    };
    let mut folded = LoweredStage {
        program,
        groupings: stage.groupings[1..].iter().map(grouping).collect(),
        ..stage.clone()
    };
    folded.axes[0] = axis.clone();
    Some((folded, fold, AxisChunks::from_lengths(lengths)))
}

/// Takes the only branch off `program`, with a map that follows it, if the branch is one extreme and
/// only further aggregates read it. They become the branches.
fn without_first_aggregate(program: &Program) -> Option<(Store, Expr, Program)> {
    let [branch] = &program.branches[..] else { return None };
    let store = match (&branch.reductions[..], branch.min_count) {
        ([only], MinCount::AtLeast(0 | 1)) if only.name() == "max" => Store::Maximum,
        ([only], MinCount::AtLeast(0 | 1)) if only.name() == "min" => Store::Minimum,
        _ => return None,
    };
    // Array 0 is the extreme, 1 is its count, and 2 is the map of it if there is one.
    let (then, shuffled, removed, mut ops) = match program.tile_ops.split_first()? {
        (TileOp::Map { inputs, expr }, rest) if *inputs == [0] => {
            (expr.clone(), 2, 3, rest.to_vec())
        }
        _ => (Expr::input(0), 0, 2, program.tile_ops.clone()),
    };
    let mut branches = Vec::new();
    for op in &mut ops {
        if let TileOp::Aggregate { aggregation, .. } = op {
            aggregation.grouping -= 1;
        }
    }
    while let Some(TileOp::Aggregate { inputs, aggregation }) = ops.first()
        && *inputs == [shuffled]
    {
        branches.push(aggregation.clone());
        ops.remove(0);
    }
    let mut outputs = program.outputs.clone();
    for number in ops.iter_mut().flat_map(TileOp::inputs_mut).chain(&mut outputs) {
        *number = number.checked_sub(removed)?;
    }
    (!branches.is_empty()).then_some((
        store,
        then,
        Program { branches, tile_ops: ops, function: None, outputs },
    ))
}
