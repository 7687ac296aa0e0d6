//! Binding a `Lookup`: a take whose positions follow from labels, as in `clim.sel(month=t.dt.month)`.

use std::{collections::BTreeMap, slice};

use gridshift_grid::{InvalidRequest, Labels};

use super::{
    array::{Array, check_dim},
    graph::{Axis, Graph},
    keys::factorize,
    take::take,
};
use crate::logical::{
    invalid_operator,
    operator::{Lookup, OperatorId},
};

/// The element of the first of `inputs` for each element of the second.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    lookup: &Lookup,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let Lookup { inputs: _, on, dim, key, repeats_scalars } = lookup;
    let [table @ [array], grouped @ [like]] = inputs else {
        return Err(invalid_operator(id, "it needs two inputs that have one array each"));
    };
    check_dim(table, on)?;
    check_dim(grouped, dim)?;
    let axis = |array: &Array, dim: &str| array.axis(graph, dim).cloned();
    let refuse = |problem, advice| InvalidRequest::variable(&array.name(), problem, advice);
    if on != dim && axis(array, dim).is_some() {
        return Err(refuse(format!("has both `{on}` and `{dim}`"), "reduce or select one of them"));
    }
    let (groups, each) = axis(array, on).zip(axis(like, dim)).expect("both have been checked");

    let known = graph.labels(&groups).map(|labels| shown(labels, &groups)).unwrap_or_default();
    let places: BTreeMap<_, u64> = known.iter().zip(0..).collect();
    if places.len() as u64 != groups.len() {
        return Err(refuse(format!("has no distinct labels along `{on}`"), "give it such labels"));
    }
    let (labels, codes) = factorize(graph, &each, key)?;
    let labels = labels.to_labels();
    let place = |code| {
        let label = labels.show(code);
        let advice = "select only the times whose groups it has, or make it from more";
        places.get(&label).copied().ok_or_else(|| refuse(format!("has no {on} {label}"), advice))
    };
    let places: Vec<_> = (0..labels.count()).map(place).collect::<Result<_, _>>()?;
    let positions = codes.into_iter().map(|code| places[code as usize]).collect();
    let mut table = array.clone();
    let along_groups = (on.clone(), groups.len());
    for scalar in &mut table.schema_mut().coordinates {
        if *repeats_scalars && scalar.dims.is_empty() && scalar.is_attached && !scalar.is_referenced
        {
            scalar.bounds.clear();
            scalar.broadcast(vec![on.clone()], slice::from_ref(&along_groups));
        }
    }
    Ok(vec![take(graph, &table, dim, &[(on.clone(), positions)].into(), Some(like))?])
}

fn shown(labels: &Labels, axis: &Axis) -> Vec<String> {
    axis.range.clone().map(|index| labels.show(index)).collect()
}
