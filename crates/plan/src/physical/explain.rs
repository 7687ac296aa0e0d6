//! The stages of a plan, for people and for scripts, like a database's `EXPLAIN`.

use std::fmt;

use gridshift_grid::{AxisChunks, Period, index::length};
use gridshift_reduce::{Computation, ExchangeOptions};
use serde::Serialize;

use super::{AxisRole, Branch, PhysicalPlan, Stage};

/// What each stage of a plan does. It prints as a tree, and serialises as a list of stages.
///
/// Shapes have one entry for each dimension of the scan, in its order.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Explain(Vec<StageSummary>);

#[derive(Clone, Debug, PartialEq, Serialize)]
struct StageSummary {
    sub_shuffles: u64,
    scan: ScanSummary,
    branches: Vec<BranchSummary>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct ScanSummary {
    variable: String,
    dtype: &'static str,
    dims: Vec<String>,
    /// The start and the stop index of the selection on each dimension.
    indices: Vec<[u64; 2]>,
    input_chunks: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct BranchSummary {
    shuffle: ShuffleSummary,
    /// `None` for a plain rechunk.
    aggregate: Option<AggregateSummary>,
    write: WriteSummary,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct ShuffleSummary {
    /// The exchange that runs if the budgets allow. With less memory, more is left to the owners.
    exchange: String,
    /// The longest tile on each dimension.
    tile: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct AggregateSummary {
    functions: Vec<String>,
    over: Vec<String>,
    by: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct WriteSummary {
    /// Over all Zarr groups. A dimension that is reduced away has length 1.
    shape: Vec<u64>,
    /// The longest result chunk on each dimension.
    chunks: Vec<u64>,
    zarr_groups: usize,
    files: u64,
    codec: String,
}

impl PhysicalPlan {
    /// Describes the stages.
    pub fn explain(&self) -> Explain {
        Explain(self.stages.iter().map(Stage::summary).collect())
    }
}

impl Stage {
    fn summary(&self) -> StageSummary {
        let scan = ScanSummary {
            variable: self.name.clone(),
            dtype: self.encoding.dtype.name(),
            dims: self.dims.clone(),
            indices: self.selection.0.iter().map(|range| [range.start, range.end]).collect(),
            input_chunks: self.input_chunks(),
        };
        let branches = self.branches.iter().map(|branch| self.branch_summary(branch)).collect();
        StageSummary { sub_shuffles: self.sub_shuffles(), scan, branches }
    }

    fn branch_summary(&self, branch: &Branch) -> BranchSummary {
        let tiles = self.axes.iter().map(|it| it.tiling.tiles.longest().min(length(&it.selection)));
        let reduced = self.dims.iter().zip(&self.roles).filter(|it| *it.1 != AxisRole::Kept);
        let chunks: Vec<_> = self.axes.iter().map(|axis| axis.tiling.result_chunks()).collect();
        let grouped = self.axes.iter().zip(&self.roles).find(|it| *it.1 == AxisRole::Grouped);
        let options = ExchangeOptions {
            aggregates_at_readers: true,
            uses_feedback: true,
            is_on_one_machine: false,
        };
        let exchange =
            Computation::new(&self.encoding, &branch.reductions).exchange(options).name();
        BranchSummary {
            shuffle: ShuffleSummary { exchange, tile: tiles.collect() },
            aggregate: (!branch.is_rechunk()).then(|| AggregateSummary {
                functions: branch.reductions.iter().map(ToString::to_string).collect(),
                over: reduced.map(|(dim, _)| dim.clone()).collect(),
                by: grouped.and_then(|(axis, _)| axis.tiling.period).map(Period::name),
            }),
            write: WriteSummary {
                shape: chunks.iter().map(AxisChunks::extent).collect(),
                chunks: chunks.iter().map(AxisChunks::longest).collect(),
                zarr_groups: self.output_groups.len(),
                files: self.result_files(),
                codec: branch.codec.to_string(),
            },
        }
    }
}

impl fmt::Display for Explain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, StageSummary { sub_shuffles, scan, branches }) in self.0.iter().enumerate() {
            let ScanSummary { variable, dtype, dims, indices, input_chunks } = scan;
            let ranges = dims
                .iter()
                .zip(indices)
                .map(|(dim, [start, stop])| format!("{dim}={start}:{stop}"));
            let ranges = ranges.collect::<Vec<_>>().join(", ");
            writeln!(f, "Stage {index}: sub_shuffles={sub_shuffles}")?;
            writeln!(f, "  Scan: {variable} {dtype} [{ranges}] input_chunks={input_chunks}")?;
            for (index, branch) in branches.iter().enumerate() {
                write!(f, "  Branch {index}\n{branch}")?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for BranchSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "    Shuffle: {}, tile={:?}", self.shuffle.exchange, self.shuffle.tile)?;
        if let Some(AggregateSummary { functions, over, by }) = &self.aggregate {
            let by = by.map(|period| format!(" by={period}")).unwrap_or_default();
            writeln!(f, "    Aggregate: {} over=[{}]{by}", functions.join(" "), over.join(", "))?;
        }
        let WriteSummary { shape, chunks, zarr_groups, files, codec } = &self.write;
        write!(f, "    Write: shape={shape:?} chunks={chunks:?} ")?;
        writeln!(f, "zarr_groups={zarr_groups} files={files} codec={codec}")
    }
}
