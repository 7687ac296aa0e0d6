//! The stages of a plan, for people and for scripts, like a database's `EXPLAIN`.

use std::fmt;

use gridshift_grid::{AxisChunks, index::length};
use gridshift_reduce::{Aggregation, ExchangeOptions, TileOp};
use serde::Serialize;

use super::{output::Output, stage::Stage};
use crate::{
    Fold,
    bound::graph::AxisRole,
    pipeline::{InputAxis, Origin, PipelineInput},
    source_axes::SourceAxis,
};

/// What each stage of a plan does. It prints as a tree, and serialises as a list of stages.
///
/// Shapes have one entry for each dimension of the stage. The arrays that are computed on a tile
/// are numbered, and `#2` refers to one.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Explain(Vec<StageSummary>);

#[derive(Clone, Debug, PartialEq, Serialize)]
struct StageSummary {
    sub_shuffles: u64,
    dims: Vec<String>,
    scans: Vec<ScanSummary>,
    /// The expressions that readers compute, if any.
    map: Vec<String>,
    shuffle: ShuffleSummary,
    branches: Vec<StepSummary>,
    tile_ops: Vec<StepSummary>,
    writes: Vec<WriteSummary>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct ScanSummary {
    /// A variable of the source, or an intermediate output such as `0.1`: its stage and its place.
    array: String,
    /// The stage that the scan waits for, if it is an intermediate output.
    stage: Option<usize>,
    dtype: &'static str,
    /// The dimension of each of the array's axes. `None` if only one index of it is read.
    dims: Vec<Option<String>>,
    /// The start and the stop index of the selection on each of those.
    indices: Vec<[u64; 2]>,
    /// On each of those, how many selected elements the first chunk has room for, and the longest.
    chunks: Vec<[u64; 2]>,
    input_chunks: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct ShuffleSummary {
    /// The exchange that runs if the budgets allow. With less memory, more is left to the owners.
    exchange: String,
    /// The longest tile on each dimension.
    tile: Vec<u64>,
}

/// A branch or a tile operation.
#[derive(Clone, Debug, PartialEq, Serialize)]
struct StepSummary {
    /// The tile arrays that the step reads. A branch reads the shuffled elements.
    inputs: Vec<usize>,
    #[serde(flatten)]
    operation: Operation,
    /// The tile arrays that the step makes. The last of an aggregate's is the count.
    arrays: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Operation {
    Aggregate { functions: Vec<String>, over: Vec<String>, by: Option<String> },
    Map(String),
    Series { function: String, along: String },
    Function { name: String, core_dims: Vec<String> },
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct WriteSummary {
    /// The tile array.
    array: usize,
    /// The output's path in the result, or its name as an intermediate output.
    name: String,
    is_intermediate: bool,
    dtype: &'static str,
    /// Over all Zarr groups. A dimension that is reduced away has length 1.
    shape: Vec<u64>,
    /// The longest chunk on each dimension.
    chunks: Vec<u64>,
    zarr_groups: usize,
    files: u64,
    codec: String,
}

impl Explain {
    pub(super) fn of(stages: &[Stage]) -> Self {
        Self(stages.iter().enumerate().map(|(index, stage)| summary(index, stage)).collect())
    }
}

fn summary(index: usize, stage: &Stage) -> StageSummary {
    let pipeline = &stage.pipeline;
    let options = ExchangeOptions {
        aggregates_at_readers: true,
        uses_feedback: true,
        ..ExchangeOptions::default()
    };
    let tiles =
        stage.axes.iter().map(|axis| axis.tiling.tiles.longest().min(length(&axis.selection)));
    let (branches, tile_ops) = steps(stage);
    StageSummary {
        sub_shuffles: stage.sub_shuffles(),
        dims: stage.dims.clone(),
        scans: pipeline.inputs().iter().map(|input| scan(stage, input)).collect(),
        map: pipeline
            .map()
            .iter()
            .map(|expr| match pipeline.fold() {
                Some(Fold { store, then, .. }) => {
                    format!("{expr}, then each period's {store:?}, then {then}").to_lowercase()
                }
                None => expr.to_string(),
            })
            .chain(pipeline.weighting().map(ToString::to_string))
            .chain(pipeline.contraction().map(ToString::to_string))
            .collect(),
        shuffle: ShuffleSummary {
            exchange: pipeline.exchange(options).name(),
            tile: tiles.collect(),
        },
        branches,
        tile_ops,
        writes: writes(index, stage),
    }
}

/// The name of the array at `origin`. A concatenation names its first two parts and its last.
fn name_of(origin: &Origin) -> String {
    match origin {
        Origin::Source { variable } => variable.clone(),
        Origin::Stage { stage, output } => format!("{stage}.{output}"),
        Origin::Concat(concatenation) => {
            let parts = concatenation.parts.iter();
            let mut names: Vec<_> = parts.map(|part| name_of(&part.inputs[0].origin)).collect();
            if let count @ 5.. = names.len() {
                names.splice(2..count - 1, [format!("{} more", count - 3)]);
            }
            format!("concat({})", names.join(", "))
        }
    }
}

fn scan(stage: &Stage, input: &PipelineInput) -> ScanSummary {
    let array = name_of(&input.origin);
    let earlier = if let Origin::Stage { stage, .. } = input.origin { Some(stage) } else { None };
    let region = stage.pipeline.source_region(&stage.selection);
    let chunks = |axis: &InputAxis| {
        let start = axis.indices(&region).start;
        [axis.stored(&axis.chunks_in(start..start + 1)).end - start, axis.longest_chunk()]
    };
    let dim = |along| match stage.pipeline.source_axis(along) {
        SourceAxis::Stage(at) => stage.dims[at].clone(),
        SourceAxis::Whole(dim, _) | SourceAxis::Blocks { dim, .. } => dim,
    };
    ScanSummary {
        chunks: input.axes.iter().map(chunks).collect(),
        array,
        stage: earlier,
        dtype: input.encoding.dtype.name(),
        dims: input.axes.iter().map(|axis| axis.along.map(dim)).collect(),
        indices: input.region(&region).0.iter().map(|range| [range.start, range.end]).collect(),
        input_chunks: stage.read_of(input).0,
    }
}

/// The branches and the tile operations of `stage`.
fn steps(stage: &Stage) -> (Vec<StepSummary>, Vec<StepSummary>) {
    let reduced = stage.dims.iter().zip(&stage.roles).filter(|(_, role)| **role != AxisRole::Kept);
    let reduced: Vec<_> =
        reduced.map(|(dim, _)| dim.clone()).filter(|dim| !dim.is_empty()).collect();
    let aggregate = |aggregation: &Aggregation, over: &[String]| {
        let functions: Vec<_> = aggregation.reductions.iter().map(ToString::to_string).collect();
        let arrays = functions.iter().filter(|function| *function != "count").count() + 1;
        let by = stage.by[aggregation.grouping].clone();
        (Operation::Aggregate { functions, over: over.to_vec(), by }, arrays)
    };
    // Without a branch, the gathered elements are the first array.
    let mut next = usize::from(stage.pipeline.program.branches.is_empty());
    let mut step = |inputs: &[usize], (operation, arrays)| {
        next += arrays;
        StepSummary { inputs: inputs.to_vec(), operation, arrays: (next - arrays..next).collect() }
    };
    let (program, time) = (&stage.pipeline.program, &stage.dims[stage.outer_axis()..][..1]);
    let branches =
        program.branches.iter().map(|branch| step(&[], aggregate(branch, &reduced))).collect();
    let tile_ops = program.tile_ops.iter().map(|tile_op| match tile_op {
        TileOp::Aggregate { inputs, aggregation } => step(inputs, aggregate(aggregation, time)),
        TileOp::Map { inputs, expr } => step(inputs, (Operation::Map(expr.to_string()), 1)),
        TileOp::Series { inputs, axis, function, across } => {
            let along = across.iter().fold(stage.dims[*axis].clone(), |text, (at, window)| {
                format!("{text} across {}=-{}..+{}", stage.dims[*at], window.before, window.after)
            });
            step(inputs, (Operation::Series { function: function.to_string(), along }, 1))
        }
    });
    let function = program.function.iter().map(|function| {
        let core_axes = function.axes.iter().filter(|axis| axis.is_core);
        let (name, core_dims) =
            (function.code.name.clone(), core_axes.map(|axis| axis.dim.clone()).collect());
        let arrays = (0..function.outputs.len()).collect();
        StepSummary {
            inputs: Vec::new(),
            operation: Operation::Function { name, core_dims },
            arrays,
        }
    });
    (branches, tile_ops.chain(function).collect())
}

fn writes(index: usize, stage: &Stage) -> Vec<WriteSummary> {
    let write = |(place, (array, grouping)): (usize, (gridshift_reduce::OutputArray, usize))| {
        let Output { result, parts, .. } = &stage.outputs[place];
        let chunks: Vec<_> = stage.axes.iter().map(|axis| axis.result_chunks(grouping)).collect();
        WriteSummary {
            array: stage.pipeline.program.outputs[place],
            name: match result {
                Some(result) => {
                    format!("{}/{}", result.group, result.name).trim_start_matches('/').into()
                }
                None => format!("{index}.{place}"),
            },
            is_intermediate: result.is_none(),
            dtype: result
                .as_ref()
                .and_then(|result| result.encoding.dtype)
                .unwrap_or(array.dtype)
                .name(),
            shape: chunks.iter().map(AxisChunks::extent).collect(),
            chunks: chunks.iter().map(AxisChunks::longest).collect(),
            zarr_groups: parts.len(),
            files: stage.shards(),
            codec: stage.outputs[place].codec.to_string(),
        }
    };
    stage.pipeline.outputs().into_iter().enumerate().map(write).collect()
}

impl fmt::Display for Explain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, stage) in self.0.iter().enumerate() {
            writeln!(f, "Stage {index}: sub_shuffles={}", stage.sub_shuffles)?;
            stage.scans.iter().try_for_each(|scan| writeln!(f, "  Scan: {scan}"))?;
            stage.map.iter().try_for_each(|expr| writeln!(f, "  Map: {expr}"))?;
            writeln!(f, "  Shuffle: {}, tile={:?}", stage.shuffle.exchange, stage.shuffle.tile)?;
            stage.branches.iter().try_for_each(|step| writeln!(f, "  Branch: {step}"))?;
            stage.tile_ops.iter().try_for_each(|step| writeln!(f, "  On the tile: {step}"))?;
            stage.writes.iter().try_for_each(|write| writeln!(f, "  Write: {write}"))?;
        }
        Ok(())
    }
}

impl fmt::Display for ScanSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { array, stage, dtype, dims, indices, chunks: _, input_chunks } = self;
        let ranges = dims.iter().zip(indices).map(|(dim, [start, stop])| match dim {
            Some(dim) => format!("{dim}={start}:{stop}"),
            None => start.to_string(),
        });
        let (kind, ranges) =
            (stage.map_or("", |_| "intermediate "), ranges.collect::<Vec<_>>().join(", "));
        write!(f, "{kind}{array} {dtype} [{ranges}] input_chunks={input_chunks}")
    }
}

impl fmt::Display for StepSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbered = |arrays: &[usize]| {
            arrays.iter().map(|array| format!("#{array}")).collect::<Vec<_>>().join(" ")
        };
        write!(f, "{} = ", numbered(&self.arrays))?;
        match &self.operation {
            Operation::Map(expr) => f.write_str(expr)?,
            Operation::Series { function, along } => write!(f, "{function} along={along}")?,
            Operation::Function { name, core_dims } => {
                write!(f, "python {name} core_dims=[{}]", core_dims.join(", "))?;
            }
            Operation::Aggregate { functions, over, by } => {
                let by = by.as_ref().map(|period| format!(" by={period}")).unwrap_or_default();
                write!(f, "{} over=[{}]{by}", functions.join(" "), over.join(", "))?;
            }
        }
        if self.inputs.is_empty() { Ok(()) } else { write!(f, " of {}", numbered(&self.inputs)) }
    }
}

impl fmt::Display for WriteSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { array, name, is_intermediate, dtype, shape, chunks, zarr_groups, files, codec } =
            self;
        let kind = if *is_intermediate { "intermediate " } else { "" };
        write!(f, "#{array} as {kind}{name} {dtype} shape={shape:?} chunks={chunks:?} ")?;
        write!(f, "zarr_groups={zarr_groups} files={files} codec={codec}")
    }
}
