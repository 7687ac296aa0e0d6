//! Binding an `Aggregate`: the role of each axis, the periods, and the type of each function's result.

use std::rc::Rc;

use gridshift_failure::{Flag, message};
use gridshift_grid::{Dtype, Encoding, InvalidRequest, NumericLabels, list};
use gridshift_reduce::{Expr, MinCount, OutputArray, REDUCTIONS, Reduction, ResultType};

use super::{
    array::{Array, check_dim},
    blocks, contraction,
    graph::{
        AggregateNode, Axis, AxisLabels, Graph, Node, NodeId, NodeKind, Role, TileLengths, repeated,
    },
    keys, map, numbered, partial_sums,
    periods::split,
    reduced::{Reducing, label_origin},
    runs,
};
use crate::{
    logical::{
        invalid_operator,
        operator::{Aggregate, FunctionCall, OperatorId},
    },
    schema::{QUANTILE, attributes::Derivation},
};

/// An array for each function and each array of the input.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    aggregate: &Aggregate,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let reductions = resolve(id, aggregate)?;
    let input = if let [only] = inputs {
        only.to_vec()
    } else if let Some(groups) = &aggregate.numbered {
        vec![numbered::pair(graph, id, groups, inputs)?]
    } else {
        let arguments: Vec<_> = (0..inputs.len()).map(Expr::input).collect();
        let pair = map::combine(graph, id, map::operands_of(id, inputs)?, &[], &arguments)?;
        // A weighted mean is the quantity that its weighted values are declared to be.
        if reductions.iter().all(|reduction| reduction.name() == "ratio_of_sums")
            && let Derivation::Map { quantity_of: of_values, .. } =
                graph.derivations[inputs[0][0].derivation]
            && let Derivation::Map { quantity_of, .. } = &mut graph.derivations[pair.derivation]
        {
            *quantity_of = of_values;
        }
        vec![pair]
    };
    let grouped_dim = aggregate.grouping.as_ref().and_then(|grouping| grouping.dim.as_ref());
    for dim in aggregate.over.iter().flatten().chain(grouped_dim) {
        check_dim(&input, dim)?;
    }
    for array in input.iter().filter(|_| aggregate.is_total) {
        let is_kept = |dim: &&String| !aggregate.over.iter().flatten().any(|over| over == *dim);
        if let Some(dim) = array.schema.dim_names().find(is_kept) {
            let problem =
                format!("has `{dim}`, which the plan's reduction of all dimensions lacks");
            let advice = "make the plan again from this source";
            return Err(InvalidRequest::variable(&array.name(), problem, advice));
        }
    }
    let fitted: Vec<_> = input.iter().map(|array| fitted_to(graph, aggregate, array)).collect();
    // If no array has all the dimensions, reducing the first one says which it lacks.
    let fits_any = fitted.iter().flatten().any(|fitted| fitted == aggregate);
    let (mut arrays, mut unchanged) = (Vec::new(), Vec::new());
    for (array, fitted) in input.iter().zip(&fitted) {
        let Some(aggregate) = (if fits_any { fitted.as_ref() } else { Some(aggregate) }) else {
            unchanged.push(array.clone());
            continue;
        };
        let array = with_room_for_keys(graph, id, aggregate, array)?;
        arrays.extend(reduce(graph, id, aggregate, &reductions, &array)?);
    }
    Ok([arrays, unchanged].concat())
}

/// The result of each of the `reductions` of `array`.
fn reduce(
    graph: &mut Graph,
    id: OperatorId,
    aggregate: &Aggregate,
    reductions: &[Reduction],
    array: &Array,
) -> Result<Vec<Array>, InvalidRequest> {
    let has_layers = |reduction: &Reduction| {
        reduction.quantile_levels().is_some_and(|levels| aggregate.quantile_dim || levels.len() > 1)
    };
    let new_dims = reductions.iter().any(has_layers).then_some(QUANTILE).into_iter();
    let gives_labels = reductions.iter().any(|each| each.spec().result == ResultType::Coordinate);
    let groups = (aggregate.over.as_deref(), aggregate.grouping.as_ref());
    let (array, blocks) = blocks::cut(graph, aggregate, array)?;
    let mut reducing = Reducing::new(graph, &array, groups, new_dims, gives_labels)?;
    (reducing.blocks, reducing.skips_nan) = (blocks, aggregate.min_count != MinCount::All);
    let (input, mut counting) =
        (&reducing.input, count_of(graph, &reducing, aggregate.min_count, true)?);
    // xarray's count of a group without elements is NaN, and so is a sum of booleans here.
    let is_count = matches!(reductions, [only] if only.name() == "count");
    if is_count && aggregate.like.is_some() && graph.has_empty_group(&counting.roles) {
        let is_valid = Expr::call("logical_not", &[Expr::call("isnan", &[Expr::input(0)])?])?;
        let valid = map::combine(graph, id, vec![array.clone()], &[], &[is_valid])?;
        return reduce(graph, id, aggregate, &[Reduction::of("sum")], &valid);
    }
    let mut reduced = reducing.reduced(graph, &counting.roles)?;
    let add_dim = |groups| numbered::add_dim(graph, &mut reduced.array, groups);
    let groups = aggregate.numbered.as_ref().map(add_dim).transpose()?;
    (counting.reduction, counting.has_layers) = (reductions[0].counting(), groups.is_some());
    let with_count = [reductions, &[counting.reduction.clone()]].concat();
    let merged =
        partial_sums::merged(graph, input.node, &counting, &with_count)?.unwrap_or_default();
    let (count, derivation) = add_reduction(graph, input, counting.clone(), groups.as_ref())?;
    let count =
        merged.last().map_or_else(|| contraction::at_readers(graph, count), |&node| Ok(node))?;
    let count = Some((count, derivation));
    let of_reduction = |(number, reduction): (usize, &Reduction)| {
        let has_layers = has_layers(reduction);
        let labelled = bind_labels(graph, reduction.clone(), input, &counting)?;
        let mut node = AggregateNode { reduction: labelled, ..counting.clone() };
        node.has_layers |= has_layers;
        let (node, derivation) = add_reduction(graph, input, node, groups.as_ref())?;
        let node = merged
            .get(number)
            .map_or_else(|| contraction::at_readers(graph, node), |&node| Ok(node))?;
        let result =
            reduced.of_function(reduction.quantile_levels(), has_layers, aggregate.like)?;
        let (function, has_siblings) = (Some(reduction.name()), reductions.len() > 1);
        Ok(Array { function, has_siblings, count, ..result.computed_as(node, derivation) })
    };
    reductions.iter().enumerate().map(of_reduction).collect()
}

/// `aggregate` along only those of its dimensions that `array` has. `None` if it has none of them, as
/// a land mask has no time: such an array is passed on unchanged.
fn fitted_to(graph: &Graph, aggregate: &Aggregate, array: &Array) -> Option<Aggregate> {
    let has = |dim: &String| array.schema.has_dim(dim);
    let grouped_dim = aggregate.grouping.as_ref().and_then(|grouping| grouping.dim.as_ref());
    let has_time = || {
        let has_dates =
            |dim| array.axis(graph, dim).is_some_and(|axis| graph.times(axis).is_some());
        array.schema.dim_names().any(|dim| dim == "time" || has_dates(dim))
    };
    let has_grouped_dim = grouped_dim.map_or_else(has_time, has);
    let mut fitted = aggregate.clone();
    fitted.grouping = fitted.grouping.filter(|_| has_grouped_dim);
    fitted.over.iter_mut().for_each(|over| over.retain(has));
    fitted.over.as_ref().map_or(has_grouped_dim, |over| !over.is_empty()).then_some(fitted)
}

/// `array`, as a map if `aggregate` has several keys. The stage then has an axis of length 1 for each
/// further key, along which only a map can broadcast its input.
fn with_room_for_keys(
    graph: &mut Graph,
    id: OperatorId,
    aggregate: &Aggregate,
    array: &Array,
) -> Result<Array, InvalidRequest> {
    let has_several_keys = aggregate.grouping.as_ref().is_some_and(|own| own.keys.len() > 1);
    if !has_several_keys || matches!(graph.nodes[array.node].kind, NodeKind::Map { .. }) {
        return Ok(array.clone());
    }
    map::decode(graph, id, array)
}

/// The reductions of `aggregate`. Refuses an operator that makes no sense for any input.
fn resolve(id: OperatorId, aggregate: &Aggregate) -> Result<Vec<Reduction>, InvalidRequest> {
    if aggregate.over.as_ref().is_some_and(Vec::is_empty) {
        return Err(invalid_operator(id, "`over` names no dimension; leave it out to reduce time"));
    }
    let has_blocks = |dim: &String| aggregate.blocks.contains_key(dim);
    let by = aggregate.grouping.as_ref();
    if !aggregate.blocks.keys().all(|dim| aggregate.over.iter().flatten().any(|over| over == dim)) {
        return Err(invalid_operator(id, "`over` must name each dimension of `blocks`"));
    }
    if !aggregate.blocks.is_empty()
        && by.is_some_and(|by| !by.keys.is_empty() || by.dim.as_ref().is_none_or(has_blocks))
    {
        return Err(invalid_operator(
            id,
            "`blocks` go only with periods of another, named dimension",
        ));
    }
    let reductions: Vec<_> =
        aggregate.functions.iter().map(FunctionCall::resolve).collect::<Result<_, _>>()?;
    if reductions.is_empty() {
        return Err(invalid_operator(id, "it has no function"));
    }
    let refuse = |name, problem: &str, advice: &str| {
        Err(InvalidRequest::option(Flag::Reduce.with(name), problem, advice))
    };
    let is_registered = |name: &&str| REDUCTIONS.iter().any(|spec| spec.name == *name);
    if let Some(name) = reductions.iter().map(Reduction::name).find(|name| !is_registered(name)) {
        return refuse(name, "only the planner uses it", "choose another reduction");
    }
    if let Some(name) = repeated(reductions.iter().map(Reduction::name)) {
        let has_levels = |reduction: &Reduction| {
            reduction.name() == name && reduction.quantile_levels().is_some()
        };
        let advice = if reductions.iter().any(has_levels) {
            format!("give several quantiles at once, as in {name}:0.1,0.9")
        } else {
            "give it once, and run another job for other parameters".to_owned()
        };
        return refuse(
            name,
            "it is given twice, and a result has one array for each reduction",
            &advice,
        );
    }
    if aggregate.grouping.as_ref().is_some_and(|grouping| grouping.neighbours().is_some()) {
        let mut specs = reductions.iter().map(Reduction::spec);
        if let Some(spec) = specs.find(|spec| spec.uses_position || spec.inputs > 1) {
            return refuse(spec.name, "it cannot reduce windows", "leave out the window");
        }
        if aggregate.min_count == MinCount::All {
            let (problem, advice) = ("windows always skip missing values", "give a number");
            return Err(InvalidRequest::option(Flag::MinCount, problem, advice));
        }
    }
    let reductions = match &aggregate.numbered {
        Some(groups) => numbered::reductions(id, aggregate, groups, reductions)?,
        None => reductions,
    };
    let given = aggregate.inputs.len();
    if let Some(reduction) = reductions.iter().find(|reduction| reduction.inputs() != given) {
        let problem = format!("it takes {} variables, and is given {given}", reduction.inputs());
        return refuse(
            reduction.name(),
            &problem,
            "give them in Python, or as the inputs of a plan's aggregate",
        );
    }
    Ok(reductions)
}

/// The time axis of an aggregate that does not name it. The shape of a tile never chooses it.
fn implied_time(
    graph: &Graph,
    axes: &[Axis],
    array: &Array,
    over: &[String],
) -> Result<Option<usize>, InvalidRequest> {
    let time = graph.time_axis(axes, &TileLengths::new(), over);
    let Some(chunked) = graph.time_axis(axes, &array.chunks, over).filter(|at| Some(*at) != time)
    else {
        return Ok(time);
    };
    if !over.is_empty() && !over.contains(&axes[chunked].dim) {
        return Ok(time);
    }
    let dim = &axes[chunked].dim;
    let advice = message![
        "name the one that you mean, as in ",
        Flag::Over.with(dim),
        " or ",
        Flag::By.with(format!("{dim}=year"))
    ];
    Err(InvalidRequest::variable(&array.name(), "has several dimensions of dates", advice))
}

/// The node that counts the valid values in each of the groups of `reducing`.
/// If it `may_sort`, its input may be another node, which has the elements sorted by key.
pub(super) fn count_of(
    graph: &mut Graph,
    reducing: &Reducing,
    min_count: MinCount,
    may_sort: bool,
) -> Result<AggregateNode, InvalidRequest> {
    let Reducing { input: array, grouping, over, .. } = reducing;
    let Node { axes, encoding, .. } = graph.nodes[array.node].clone();
    let position = |dim: &String| axes.iter().position(|axis| axis.dim == *dim);
    let named = over.as_deref().unwrap_or_default();
    let lacks = |what: &str| {
        let advice =
            message!["its dimensions, for ", Flag::Over, ", are ", list(array.schema.dim_names())];
        InvalidRequest::variable(&array.name(), format!("has no {what}"), advice)
    };
    let (mut roles, mut input) = (vec![Role::Kept; axes.len()], array.node);
    for dim in named {
        roles[position(dim).ok_or_else(|| lacks(&format!("dimension `{dim}`")))?] = Role::Collapsed;
    }
    for (axis, role) in axes.iter().zip(&mut roles) {
        if let Some(&blocks) = array.shown_dim(&axis.dim).and_then(|dim| reducing.blocks.get(dim)) {
            *role = Role::Intervals(blocks::axis(graph, axis, blocks)?);
        }
    }
    let grouped_dim = grouping.as_ref().and_then(|grouping| grouping.dim.as_ref());
    let grouped_axis = || {
        let found = match grouped_dim {
            Some(dim) => position(dim),
            None => implied_time(graph, &axes, array, named)?,
        };
        let found = found.filter(|&at| array.shown_dim(&axes[at].dim).is_some());
        found.ok_or_else(|| lacks("time dimension"))
    };
    if over.is_none() {
        roles[grouped_axis()?] = Role::Collapsed;
    }
    if let Some(grouping) = grouping {
        let at = grouped_axis()?;
        let axis = &axes[at];
        if roles[at].is_kept() {
            let advice =
                message!["add ", &axis.dim, " to ", Flag::Over, ", or leave out ", Flag::By];
            return Err(InvalidRequest::option(
                Flag::By,
                message!["it groups times, but ", Flag::Over, " keeps them"],
                advice,
            ));
        }
        roles[at] = if let Some(how) = grouping.resampling()? {
            Role::Intervals(graph.grouped(axis, how, |graph| split(graph, axis, how))?)
        } else {
            let id = keys::bind(graph, may_sort.then_some(input), axis, grouping)?;
            input = keys::sort_into_sections(graph, array, &axis.dim, id)?;
            Role::Keys(id)
        };
    }
    // Plain integers have no value for an empty cell, so their extremes are then `float64`. Masked
    // 64-bit integers are times, which use `NaT` (journal 042).
    let may_be_empty = graph.has_empty_group(&roles) || matches!(min_count, MinCount::AtLeast(2..));
    let is_scan = graph.has_stored_bits(array.node);
    let needs_nan = may_be_empty && is_scan && encoding.missing.is_empty();
    let is_narrow = graph.has_narrow_extremes && is_scan && encoding.date_range.is_none();
    let extreme_type = match encoding.decoded {
        Dtype::F32 if is_narrow => Dtype::F32,
        _ if needs_nan => Dtype::F64,
        _ => encoding.extreme_type,
    };
    Ok(AggregateNode {
        input,
        roles,
        reduction: Reduction::of("count"),
        min_count,
        has_layers: false,
        extreme_type,
    })
}

/// Checks that `reduction` can run on the groups of `counting`, and gives it the labels that it needs.
fn bind_labels(
    graph: &Graph,
    reduction: Reduction,
    array: &Array,
    counting: &AggregateNode,
) -> Result<Reduction, InvalidRequest> {
    let (spec, axes) = (reduction.spec(), &graph.nodes[counting.input].axes);
    let refuse = |problem: String, advice: &str| {
        Err(InvalidRequest::option(Flag::Reduce.with(spec.name), problem, advice))
    };
    if !spec.uses_position {
        return Ok(reduction);
    }
    let reduced: Vec<_> = (0..axes.len()).filter(|&at| !counting.roles[at].is_kept()).collect();
    let [only] = reduced[..] else {
        let dims = list(reduced.iter().map(|&at| &axes[at].dim));
        return refuse(format!("it reduces one dimension, not {dims}"), "name only one");
    };
    if spec.result == ResultType::InputValue {
        return Ok(reduction);
    }
    if spec.result != ResultType::Coordinate {
        return runs::bind(graph, reduction, array, (&axes[only], &counting.roles[only]));
    }
    let Axis { dim, range, .. } = &axes[only];
    match graph.labels(&axes[only]).and_then(|labels| NumericLabels::new(labels, range)) {
        Some(labels) => Ok(reduction.with_labels(only, labels)),
        None => refuse(
            format!(
                "it gives a label of `{dim}`, which has no coordinate of dates, floats or int64"
            ),
            "add such a coordinate to the source",
        ),
    }
}

/// Adds the node and the derivation of one reduction of `array`. It has the axis of any numbered `groups`.
fn add_reduction(
    graph: &mut Graph,
    array: &Array,
    aggregate: AggregateNode,
    groups: Option<&Axis>,
) -> Result<(NodeId, usize), InvalidRequest> {
    let AggregateNode { roles, reduction, min_count, extreme_type, .. } = &aggregate;
    let input = &graph.nodes[array.node];
    let mut kept = graph.reduced_axes(array.node, roles);
    let reduced = input.axes.iter().zip(roles).filter(|(_, role)| !role.is_kept());
    let dims: Vec<_> =
        reduced.filter_map(|(axis, _)| array.shown_dim(&axis.dim)).cloned().collect();
    if let Some(levels) = reduction.quantile_levels().filter(|_| aggregate.has_layers) {
        if kept.iter().any(|axis| axis.dim == QUANTILE) {
            let advice = "ask for one quantile, or reduce that dimension too";
            return Err(InvalidRequest::variable(
                &array.name(),
                "has a dimension `quantile` already",
                advice,
            ));
        }
        let labels = AxisLabels::Quantiles(levels.to_vec());
        kept.insert(0, Axis { dim: QUANTILE.into(), range: 0..levels.len() as u64, labels });
    }
    kept.splice(..0, groups.cloned());
    let input_encoding = Encoding { extreme_type: *extreme_type, ..input.encoding.clone() };
    let encoding = OutputArray::of(reduction, &input_encoding).encoding();
    let gives_label = reduction.spec().result == ResultType::Coordinate;
    // Without skipping, an extreme of booleans is missing only where one of those is.
    let inherits_its_gaps =
        *min_count == MinCount::All && input.encoding.is_boolean && reduction.picks_a_value();
    let derivation = Derivation::Reduce {
        input: array.derivation,
        name: array.name(),
        reduction: reduction.clone(),
        labels: label_origin(array, &dims[0]),
        dims,
        reduces_booleans: input.encoding.is_boolean,
        may_leave_cells_empty: (*min_count != MinCount::default() && !inherits_its_gaps)
            || graph.has_empty_group(roles)
            || gives_label,
    };
    let (kind, chunks) = (NodeKind::Aggregate(Box::new(aggregate)), Rc::clone(&array.chunks));
    Ok((graph.add_node(Node { kind, axes: kept, encoding, chunks })?, graph.derive(derivation)))
}
