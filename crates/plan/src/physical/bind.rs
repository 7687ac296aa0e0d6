//! Which variables a request means, and whether it makes sense for them.

use std::collections::BTreeSet;

use gridshift_grid::{CountRules, Dataset, InvalidRequest, MinCount, Op, Variable, list};

use crate::{ChunkSize, Request};

/// The variables to plan, in order, once the request has been checked against them.
pub(super) fn variables<'a>(
    dataset: &'a Dataset,
    request: &Request,
) -> Result<Vec<(&'a String, &'a Variable)>, InvalidRequest> {
    check_request(request)?;
    if let Some(name) = repeated(request.vars.iter().map(String::as_str)) {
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
    let mut chosen: Vec<_> = match &request.vars[..] {
        [] => dataset.variables.iter().collect(),
        names => names.iter().map(find).collect::<Result<_, _>>()?,
    };

    let dims: BTreeSet<_> = chosen.iter().flat_map(|(_, variable)| &variable.dims).collect();
    if let Some(dim) = named_dims(request).find(|dim| !dims.contains(dim)) {
        return Err(InvalidRequest::unknown("dimension", dim, dims));
    }
    if request.vars.is_empty() {
        chosen.retain(|(_, variable)| suits(dataset, request, variable));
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

/// The axis that `--by`, periods in `--chunks` and the default of `--over` refer to.
///
/// It is the one that `--by` names, or else the one labelled with dates. Among several, such as a
/// forecast's start and validity, other options may single one out; failing that, the name decides.
pub(super) fn time_axis(
    dataset: &Dataset,
    request: &Request,
    variable: &Variable,
) -> Option<usize> {
    if let Some(named) = request.grouped_dim() {
        return variable.dims.iter().position(|dim| dim == named);
    }
    let in_periods = |dim: &String| {
        request
            .chunks
            .iter()
            .any(|rule| rule.dim == *dim && matches!(rule.size, ChunkSize::Period(_)))
    };
    let claim = |dim: &String| {
        (dataset.times(dim).is_some(), in_periods(dim), request.over.contains(dim), dim == "time")
    };
    let axes = variable.dims.iter().enumerate();
    let candidates = axes.filter(|(_, dim)| dataset.times(dim).is_some() || *dim == "time");
    candidates.rev().max_by_key(|(_, dim)| claim(dim)).map(|(axis, _)| axis)
}

fn named_dims(request: &Request) -> impl Iterator<Item = &String> {
    let selected = request.sel.iter().map(|sel| &sel.dim);
    let sliced = request.isel.iter().map(|isel| &isel.dim);
    let chunked = request.chunks.iter().map(|rule| &rule.dim);
    selected.chain(sliced).chain(chunked).chain(&request.over).chain(request.grouped_dim())
}

fn suits(dataset: &Dataset, request: &Request, variable: &Variable) -> bool {
    let needs_time = request.by.is_some() || !request.reduce.is_empty() && request.over.is_empty();
    !variable.dims.is_empty()
        && named_dims(request).all(|dim| variable.dims.contains(dim))
        && (!needs_time || time_axis(dataset, request, variable).is_some())
}

fn check_request(request: &Request) -> Result<(), InvalidRequest> {
    request.codec.check()?;
    request.reduce.iter().try_for_each(Op::check)?;
    if let Some(op) = repeated(request.reduce.iter().map(Op::name)) {
        let advice = "give each reduction once, and several quantiles as quantile:0.1,0.9";
        return Err(InvalidRequest::option(format!("--reduce {op}"), "it is given twice", advice));
    }
    if let Some(dim) = repeated(request.chunks.iter().map(|rule| rule.dim.as_str())) {
        return Err(InvalidRequest::option(
            "--chunks",
            format!("`{dim}` is given twice"),
            "give it once",
        ));
    }
    if let Some(rule) = request.chunks.iter().find(|rule| rule.size == ChunkSize::Length(0)) {
        let option = format!("--chunks {rule}");
        return Err(InvalidRequest::option(option, "a chunk cannot be empty", "give at least 1"));
    }
    let CountRules { ddof, min_count } = request.count_rules;
    if ddof > 0 && !request.reduce.iter().any(|op| matches!(op, Op::Var | Op::Std)) {
        let advice = "add --reduce var or std, or leave this out";
        return Err(InvalidRequest::option(
            "--ddof",
            "there is no variance to apply it to",
            advice,
        ));
    }
    let given = [
        ("--by", request.by.is_some()),
        ("--over", !request.over.is_empty()),
        ("--min-count", min_count != MinCount::default()),
    ];
    if let Some((option, _)) = given.into_iter().find(|it| it.1 && request.reduce.is_empty()) {
        let advice = "add one, such as --reduce mean, or leave this out";
        return Err(InvalidRequest::option(option, "there is no reduction to apply it to", advice));
    }
    Ok(())
}

/// Metadata comes from outside, and the rest of the planner relies on all of this.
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
    for ((dim, len), cuts) in dims.iter().zip(shape).zip(chunks) {
        let all = 0..cuts.count();
        let stored = if all.is_empty() || cuts.shortest() == 0 { 0 } else { cuts.reach(&all).end };
        if !(*len..=super::MOST_BYTES).contains(&stored) {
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
