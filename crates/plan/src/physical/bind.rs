//! Binding: looks up the names in a lowered stage in the source's metadata, and checks both.

use std::collections::BTreeSet;

use gridshift_grid::{Dataset, InvalidRequest, Variable, list};
use gridshift_reduce::{Reduction, ReductionSpec};

use crate::{
    ChunkSize,
    logical::{LoweredBranch, LoweredStage},
    operator::Scan,
};

/// The variables that `scan` reads, in order. Refuses a stage that does not suit them.
pub(super) fn variables<'a>(
    dataset: &'a Dataset,
    scan: &Scan,
    stage: &LoweredStage,
) -> Result<Vec<(&'a String, &'a Variable)>, InvalidRequest> {
    stage.branches.iter().try_for_each(check_branch)?;
    if let Some(name) = repeated(scan.variables.iter().map(String::as_str)) {
        return Err(InvalidRequest::option(
            format!("--var {name}"),
            "it is given twice",
            "give it once",
        ));
    }
    let find = |name: &String| {
        let found = dataset.variables.get_key_value(name);
        found.ok_or_else(|| InvalidRequest::unknown("variable", name, dataset.variables.keys()))
    };
    let mut chosen: Vec<_> = match &scan.variables[..] {
        [] => dataset.variables.iter().collect(),
        names => names.iter().map(find).collect::<Result<_, _>>()?,
    };

    let dims: BTreeSet<_> = chosen.iter().flat_map(|(_, variable)| &variable.dims).collect();
    if let Some(dim) = named_dims(stage).find(|dim| !dims.contains(dim)) {
        return Err(InvalidRequest::unknown("dimension", dim, dims));
    }
    if scan.variables.is_empty() {
        chosen.retain(|(_, variable)| has_needed_dims(dataset, stage, variable));
    }
    if chosen.is_empty() {
        let shapes =
            dataset.variables.iter().map(|(name, it)| format!("{name}({})", list(&it.dims)));
        let problem = "no variable has all the dimensions that the request needs";
        return Err(InvalidRequest::option(
            "--var",
            problem,
            format!("the source has {}", list(shapes)),
        ));
    }
    for (name, variable) in &chosen {
        check_variable(dataset, name, variable)?;
    }
    Ok(chosen)
}

/// The time axis of `variable`: the one that a grouping, a chunk period and an empty `over` refer
/// to.
///
/// It is the dimension that the grouping names, or else the one whose labels are dates. Among
/// several, such as a forecast's start and validity, one that is chunked by period wins, then one
/// that is reduced, then one that is named `time`.
pub(super) fn time_axis(
    dataset: &Dataset,
    branch: &LoweredBranch,
    variable: &Variable,
) -> Option<usize> {
    if let Some(named) = branch.grouped_dim() {
        return variable.dims.iter().position(|dim| dim == named);
    }
    let in_periods = |dim: &String| matches!(branch.chunks.get(dim), Some(ChunkSize::Period(_)));
    let priority = |dim: &String| {
        (dataset.times(dim).is_some(), in_periods(dim), branch.over.contains(dim), dim == "time")
    };
    let axes = variable.dims.iter().enumerate();
    let candidates = axes.filter(|(_, dim)| dataset.times(dim).is_some() || *dim == "time");
    candidates.rev().max_by_key(|(_, dim)| priority(dim)).map(|(axis, _)| axis)
}

/// Every dimension that a selection or a branch of `stage` names.
fn named_dims(stage: &LoweredStage) -> impl Iterator<Item = &String> {
    let by_label = stage.sel.iter().map(|sel| &sel.dim);
    let by_index = stage.isel.iter().map(|isel| &isel.dim);
    let of_branches = stage
        .branches
        .iter()
        .flat_map(|branch| branch.chunks.keys().chain(&branch.over).chain(branch.grouped_dim()));
    by_label.chain(by_index).chain(of_branches)
}

/// Whether `variable` has all the dimensions that `stage` needs.
fn has_needed_dims(dataset: &Dataset, stage: &LoweredStage, variable: &Variable) -> bool {
    let lacks_time = |branch: &LoweredBranch| {
        let needs_time =
            branch.grouping.is_some() || !branch.is_rechunk() && branch.over.is_empty();
        needs_time && time_axis(dataset, branch, variable).is_none()
    };
    !variable.dims.is_empty()
        && named_dims(stage).all(|dim| variable.dims.contains(dim))
        && !stage.branches.iter().any(lacks_time)
}

/// Refuses a branch that makes no sense for any source.
fn check_branch(branch: &LoweredBranch) -> Result<(), InvalidRequest> {
    branch.codec.check()?;
    if let Some(name) = repeated(branch.reduce.iter().map(Reduction::name)) {
        let takes_several_levels =
            branch.reduce.iter().any(|it| it.name() == name && it.quantile_levels().is_some());
        let advice = if takes_several_levels {
            format!("give several quantiles at once, as in {name}:0.1,0.9")
        } else {
            "give it once, and run another job for other parameters".to_owned()
        };
        let problem = "it is given twice, and a result has one array for each reduction";
        return Err(InvalidRequest::option(format!("--reduce {name}"), problem, advice));
    }
    if let Some((dim, _)) = branch.chunks.iter().find(|it| *it.1 == ChunkSize::Length(0)) {
        let option = format!("--chunks {dim}=0");
        return Err(InvalidRequest::option(option, "a chunk cannot be empty", "give at least 1"));
    }
    if branch.count_rules.ddof > 0 && branch.reduce.iter().all(|it| it.parameter("ddof").is_none())
    {
        let takers = ReductionSpec::available().filter(|spec| spec.parameter("ddof").is_some());
        let names: Vec<_> = takers.map(|spec| spec.name).collect();
        let advice = format!("add --reduce {}, or leave this out", names.join(" or "));
        return Err(InvalidRequest::option(
            "--ddof",
            "there is no variance to apply it to",
            advice,
        ));
    }
    Ok(())
}

/// Refuses inconsistent metadata. It is untrusted, and the rest of the planner relies on these
/// checks.
fn check_variable(
    dataset: &Dataset,
    name: &str,
    variable: &Variable,
) -> Result<(), InvalidRequest> {
    let Variable { dims, shape, chunks, .. } = variable;
    let broken =
        |problem: String| Err(InvalidRequest::variable(name, problem, "correct its metadata"));
    if dims.is_empty() || shape.contains(&0) {
        return Err(InvalidRequest::variable(
            name,
            "is a scalar or is empty",
            "choose others with --var",
        ));
    }
    if shape.len() != dims.len() || chunks.len() != dims.len() {
        return broken("has a shape or chunks that do not match its dimensions".into());
    }
    if let Some(dim) = repeated(dims.iter().map(String::as_str)) {
        return broken(format!("has the dimension `{dim}` twice"));
    }
    for ((dim, len), grid) in dims.iter().zip(shape).zip(chunks) {
        let all = 0..grid.count();
        let stored =
            if all.is_empty() || grid.shortest() == 0 { 0 } else { grid.stored_range(&all).end };
        if !(*len..=super::MAX_TOTAL_BYTES).contains(&stored) {
            return broken(format!("has chunks that do not fit the {len} elements of `{dim}`"));
        }
        if let Some(labels) = dataset.labels.get(dim).filter(|labels| labels.count() != *len) {
            return broken(format!(
                "has {len} elements along `{dim}`, but {} labels",
                labels.count()
            ));
        }
    }
    Ok(())
}

fn repeated<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let mut seen = BTreeSet::new();
    names.find(|name| !seen.insert(*name))
}
