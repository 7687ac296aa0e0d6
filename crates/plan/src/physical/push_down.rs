//! Moves a stage's first aggregate into its readers, as a [`Fold`], where only further aggregates or
//! later stages need it.

use std::{rc::Rc, slice};

use gridshift_grid::{
    AxisChunks, Dtype, Encoding, Frequency, Period,
    index::{length, product, total},
};
use gridshift_reduce::{Expr, MinCount, Program, Store, TileOp};

use crate::{
    bound::graph::{Graph, Role},
    fold::Fold,
    lower::{Grouping, LoweredStage, mean_seconds},
    options::ChunkSize,
    pipeline::PipelineInput,
};

/// The most steps in a box. One reader takes a whole box, so longer ones would leave readers idle.
const MAX_STEPS: usize = 96;
/// The most input behind a box, all of which is fetched from an object store at once. A day of two
/// global `float32` variables at a quarter of a degree, 199 MB, fits.
const MAX_BOX_INPUT_BYTES: u64 = 256 << 20;

/// Whether [`fold`] may take `stage`, as far as that is known without its boxes.
pub(super) fn may_fold(stage: &LoweredStage) -> bool {
    let is_intermediate = stage.targets.iter().all(|target| target.written.is_none());
    (is_intermediate || !stage.program.tile_ops.is_empty())
        && without_first_aggregate(&stage.program).is_some()
}

/// `stage` as one that shuffles the periods of its only branch, with its fold and its boxes along the
/// first axis. `grid` has the boxes in which it would read `inputs`. `None` if it must stay as it is.
pub(super) fn fold(
    graph: &Graph,
    stage: &LoweredStage,
    inputs: &[PipelineInput],
    mapped: &Encoding,
    grid: &[AxisChunks],
) -> Option<(LoweredStage, Fold, AxisChunks)> {
    let (store, then, program) = without_first_aggregate(&stage.program)?;
    let is_gather = program.branches.is_empty();
    let then = if is_gather { as_stored(stage, then, mapped)? } else { then };
    let axis = stage.groupings[0].periods.as_ref()?;
    let fold = Fold {
        store,
        then,
        first_period: axis.range.start,
        origin: stage.axes[0].range.start,
        periods: graph.periods_of(axis)?.extents.window(&axis.range),
        steps: grid[0].clone(),
    };
    let reduces_only_first = stage.outer == Some(0) && stage.roles[1..].iter().all(Role::is_kept);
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
    if is_gather {
        folded.roles[0] = Role::Kept;
        let seconds = mean_seconds(graph, Some(axis));
        let tile_seconds = Frequency::from(intermediate_period(seconds)).mean_seconds();
        let len = ChunkSize::Length(tile_seconds.cast_unsigned().div_ceil(seconds.cast_unsigned()));
        Rc::make_mut(&mut folded.chunks).insert(axis.dim.clone(), (len, axis.labels.clone()));
    }
    Some((folded, fold, AxisChunks::from_lengths(lengths)))
}

/// The period that a tile of an intermediate output spans, if its time steps are so many `seconds`.
/// Nobody sees these chunks, and a sub-shuffle for each day would be slow.
pub(super) fn intermediate_period(seconds: i64) -> Period {
    if seconds < Frequency::from(Period::Day).mean_seconds() { Period::Month } else { Period::Year }
}

/// `then` of the extremes of `mapped` elements, in the type in which `stage` stores its one output.
/// `None` unless that is an intermediate output of floats.
fn as_stored(stage: &LoweredStage, then: Expr, mapped: &Encoding) -> Option<Expr> {
    let [target] = &stage.targets[..] else { return None };
    let shuffled = if stage.map.is_some() { mapped } else { &stage.inputs[0].encoding };
    let dtype = stage.program.outputs(shuffled)[0].0.dtype;
    let is_stored = |expr: &Expr| {
        expr.result(&[Fold::extremes(mapped)]).is_ok_and(|result| result.dtype == dtype)
    };
    let narrowed =
        Expr::call("float32", slice::from_ref(&then)).ok().filter(|_| dtype == Dtype::F32);
    let found = [then].into_iter().chain(narrowed).find(is_stored);
    found.filter(|_| target.written.is_none() && dtype.is_float())
}

/// Takes the only branch off `program`, with a map that follows it, if the branch is one extreme and
/// only further aggregates read it. They become the branches. If nothing reads it, a gather is left.
fn without_first_aggregate(program: &Program) -> Option<(Store, Expr, Program)> {
    let [branch] = &program.branches[..] else { return None };
    let store = match (&branch.reductions[..], branch.min_count) {
        ([only], MinCount::AtLeast(0 | 1)) if only.name() == "max" => Store::Maximum,
        ([only], MinCount::AtLeast(0 | 1)) if only.name() == "min" => Store::Minimum,
        _ => return None,
    };
    // Array 0 is the extreme, 1 is its count, and 2 is the map of it if there is one.
    let (then, shuffled, removed, mut ops) = match program.tile_ops.split_first() {
        Some((TileOp::Map { inputs, expr }, rest)) if *inputs == [0] => {
            (expr.clone(), 2, 3, rest.to_vec())
        }
        _ => (Expr::input(0), 0, 2, program.tile_ops.clone()),
    };
    if ops.is_empty() && program.outputs == [shuffled] {
        return Some((store, then, Program::new(Vec::new(), MinCount::default())));
    }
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
