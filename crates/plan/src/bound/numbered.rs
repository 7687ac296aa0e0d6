//! Binding an `Aggregate` whose second input has the number of each element's group (journal 4480).
//!
//! ```text
//!   values  ─┬─► map ─► aggregate, with an accumulator for each cell and group ─► a layer for each group
//!   numbers ─┘
//! ```
//!
//! The planner never sees the numbers, so they may be computed, and as large as the values.

use gridshift_failure::Flag;
use gridshift_grid::InvalidRequest;
use gridshift_reduce::{Expr, MinCount, Reduction};

use super::{
    array::{Array, AxisLink},
    graph::{Axis, Graph},
    map,
};
use crate::{
    logical::{
        check_name, invalid_operator,
        operator::{Aggregate, NumberedGroups, OperatorId},
    },
    schema::attributes::Derivation,
};

/// The most groups. A tile has an accumulator for each, and `float32` holds their numbers.
const MAX_GROUPS: u64 = 1 << 20;

/// The `reductions` of `aggregate`, for each of its `groups`. Refuses what has no such form.
pub(super) fn reductions(
    id: OperatorId,
    aggregate: &Aggregate,
    groups: &NumberedGroups,
    reductions: Vec<Reduction>,
) -> Result<Vec<Reduction>, InvalidRequest> {
    check_name(id, &groups.dim)?;
    if !(1..=MAX_GROUPS).contains(&groups.size) {
        return Err(invalid_operator(id, format!("it must have 1 to {MAX_GROUPS} groups")));
    }
    if aggregate.grouping.is_some()
        || !aggregate.blocks.is_empty()
        || aggregate.min_count == MinCount::All
    {
        let problem = "`numbered` goes with no `grouping`, no `blocks`, and no `min_count` of all";
        return Err(invalid_operator(id, problem));
    }
    let for_groups = |reduction: Reduction| {
        let option = Flag::Reduce.with(reduction.name());
        reduction.for_each_group(groups.size).ok_or_else(|| {
            InvalidRequest::option(option, "it takes no numbered groups", "use a `grouping`")
        })
    };
    reductions.into_iter().map(for_groups).collect()
}

/// The map that gives each value as a float, and beside it the number of its group, or NaN if it has
/// none. It has the attributes of the values.
pub(super) fn pair(
    graph: &mut Graph,
    id: OperatorId,
    groups: &NumberedGroups,
    inputs: &[&[Array]],
) -> Result<Array, InvalidRequest> {
    let operands = map::operands_of(id, inputs)?;
    let (encoding, derivation) = (&graph.nodes[operands[0].node].encoding, operands[0].derivation);
    let mut value = Expr::input(0);
    if !encoding.decoded.is_float() {
        value = Expr::call("float64", &[value])?;
    }
    let number = Expr::call("float32", &[Expr::input(1)])?;
    let is = |relation, limit: u64| {
        Expr::call(relation, &[number.clone(), Expr::constant(&limit.to_string())?])
    };
    let has_group =
        Expr::call("logical_and", &[is("greater_equal", 0)?, is("less", groups.size)?])?;
    // A choice between the two has the type of the values, and so the pair has.
    let number = Expr::call("where", &[has_group.clone(), number, value.clone()])?;
    let number = Expr::call("mask", &[number, has_group])?;
    let pair = map::combine(graph, id, operands, &[], &[value, number])?;
    Ok(Array { derivation: graph.derive(Derivation::Series(derivation)), ..pair })
}

/// Gives the schema of `reduced` the dimension of the `groups` as its first, and returns their axis.
/// `reduced` still has the node that is reduced, none of whose axes has that axis's name.
pub(super) fn add_dim(
    graph: &mut Graph,
    reduced: &mut Array,
    NumberedGroups { dim, size }: &NumberedGroups,
) -> Result<Axis, InvalidRequest> {
    let name = reduced.unused_node_dim(graph, dim);
    if reduced.links_mut().insert(dim.clone(), AxisLink::to(&name)).is_some() {
        let problem = format!("would have the dimension `{dim}` twice");
        return Err(InvalidRequest::variable(&reduced.name(), problem, "rename it first"));
    }
    reduced.schema_mut().drop_coordinate(dim);
    reduced.schema_mut().insert_dim(0, (dim.clone(), *size), None);
    Ok(graph.given_axis(&name, *size, None))
}
