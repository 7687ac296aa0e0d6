//! The canonical form of a plan, which is equal for requests that differ only in their spelling.

use std::collections::BTreeSet;

use super::{AxisRole, PhysicalPlan};
use crate::{AbsentChunks, ChunkRule, Grouping, LogicalPlan, RequestFlags};

impl PhysicalPlan {
    /// The logical plan in canonical form, from which the hash that resumes a job is computed.
    ///
    /// The variables and the reduced dimensions are written out, selections are sorted by
    /// dimension, and rechunks and aggregates are fused. `absent_chunks` is reset, so that a job
    /// which failed on a missing chunk can resume with `fill`.
    pub fn canonical(&self) -> LogicalPlan {
        self.canonical_flags().to_plan().expect("it is no longer than the plan that it came from")
    }

    /// [`Self::canonical`] as command-line flags, for the `history` attribute of the result.
    pub fn canonical_flags(&self) -> RequestFlags {
        let branch = self.lowered.branches[0].clone();
        let (mut sel, mut isel) = (self.lowered.sel.clone(), self.lowered.isel.clone());
        // The sorts are stable, because the order of selections on one dimension matters.
        sel.sort_by(|a, b| a.dim.cmp(&b.dim));
        isel.sort_by(|a, b| a.dim.cmp(&b.dim));
        let mut grouped = self.dims_where(|role| role == AxisRole::Grouped);
        let grouped_dim = grouped.pop().filter(|_| grouped.is_empty());
        RequestFlags {
            vars: self.stages.iter().map(|stage| stage.name.clone()).collect(),
            sel,
            isel,
            chunks: branch.chunks.into_iter().map(|(dim, size)| ChunkRule { dim, size }).collect(),
            reduce: branch.reduce,
            by: branch.grouping.map(|grouping| Grouping { dim: grouped_dim, ..grouping }),
            over: self.dims_where(|role| role != AxisRole::Kept),
            method: branch.method,
            count_rules: branch.count_rules,
            absent_chunks: AbsentChunks::default(),
            layout: branch.layout,
            codec: branch.codec,
        }
    }

    /// The dimensions that have a matching role in any stage, sorted and without repeats.
    fn dims_where(&self, matches: impl Fn(AxisRole) -> bool) -> Vec<String> {
        let axes = self.stages.iter().flat_map(|stage| stage.dims.iter().zip(&stage.roles));
        let dims: BTreeSet<_> = axes.filter(|(_, role)| matches(**role)).map(|it| it.0).collect();
        dims.into_iter().cloned().collect()
    }
}
