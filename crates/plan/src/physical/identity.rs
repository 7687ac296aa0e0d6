//! What stands for a plan: its identity, from which the hash that resumes a job is computed, and
//! the words for it in a result's `history`.

use std::collections::BTreeSet;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

use super::stage::Stage;
use crate::{
    bound::graph::{AxisRole, key},
    flags::RequestFlags,
    logical::LogicalPlan,
    options::{AbsentChunks, Grouping},
    schema::attributes::Derivation,
};

/// All that `stages` read, compute and write. It leaves out what is not selected, so that appending
/// to the source does not change it.
pub(super) fn of_stages(stages: &[Stage], derivations: &[Derivation]) -> impl Serialize {
    let lineages = lineages(derivations);
    let of_stage = |stage: &Stage| {
        // A job that failed on a missing chunk can resume with `fill`.
        let mut pipeline = stage.pipeline.within(&stage.selection, &stage.selection);
        pipeline.change_leaves(|input| input.absent_chunks = AbsentChunks::Error);
        if let Some(function) = &mut pipeline.program.function {
            function.code = function.code.identity();
        }
        let mut outputs = stage.outputs.clone();
        let results = outputs.iter_mut().filter_map(|output| output.result.as_mut());
        let lineages: Vec<_> =
            results.map(|result| lineages[std::mem::take(&mut result.derivation)]).collect();
        (pipeline, outputs, lineages, stage.output_dims.clone())
    };
    stages.iter().map(|stage| (of_stage(stage), stage.geometry())).collect::<Vec<_>>()
}

/// For each derivation, a hash of the names and attributes that it adds to what the pipelines say.
/// Unlike its index, that does not depend on the order of the plan's operators.
fn lineages(derivations: &[Derivation]) -> Vec<u128> {
    let mut lineages = Vec::new();
    for derivation in derivations {
        let (inputs, own) = match derivation {
            Derivation::Variable(name) => (&[][..], name.as_str()),
            Derivation::Map { operands, attributes, .. } => (&operands[..], attributes.as_str()),
            Derivation::Function { operands, attributes } => {
                (&operands[..], attributes.as_deref().unwrap_or_default())
            }
            Derivation::Edited { input, added } => {
                (std::slice::from_ref(input), added.as_deref().unwrap_or("none"))
            }
            Derivation::Concat(parts) => (&parts[..], "concat"),
            Derivation::Series(input) => (std::slice::from_ref(input), ""),
            Derivation::Reduce { input, name, .. } => (std::slice::from_ref(input), name.as_str()),
        };
        let quantity_of = match derivation {
            Derivation::Map { quantity_of, .. } => quantity_of.as_ref(),
            _ => None,
        };
        let inputs: Vec<u128> =
            inputs.iter().chain(quantity_of).map(|&input| lineages[input]).collect();
        lineages.push(xxh3_128(key(&(inputs, own)).as_bytes()));
    }
    lineages
}

/// The flags that write `logical`, with the variables and dimensions that they leave to the source
/// written out. If there are none, the plan itself.
pub(super) fn history(logical: &LogicalPlan, stages: &[Stage]) -> String {
    let Some(flags) = RequestFlags::spelling(logical) else {
        return format!("--plan {}", logical.without_pickles().abridged());
    };
    let dims_where = |matches: fn(AxisRole) -> bool| {
        let axes = stages.iter().flat_map(|stage| stage.dims.iter().zip(&stage.roles));
        let dims: BTreeSet<_> = axes
            .filter(|(dim, role)| !dim.is_empty() && matches(**role))
            .map(|(dim, _)| dim)
            .collect();
        dims.into_iter().cloned().collect::<Vec<_>>()
    };
    let mut grouped = dims_where(|role| role == AxisRole::Grouped);
    let grouped_dim = grouped.pop().filter(|_| grouped.is_empty());
    let flags = RequestFlags {
        vars: stages.iter().flat_map(Stage::variables).cloned().collect(),
        by: flags.by.map(|grouping| Grouping { dim: grouped_dim, ..grouping }),
        over: dims_where(|role| role != AxisRole::Kept),
        ..flags
    };
    logical
        .write()
        .history_note
        .iter()
        .fold(flags.to_string(), |flags, note| format!("{flags} {note}"))
}
