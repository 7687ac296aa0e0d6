//! Binding a `Write`: the name and the Zarr group of each array of the result.
//!
//! xarray opens a group only if its arrays agree about every dimension. A yearly mean and a monthly
//! maximum do not, so each gets a group of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use gridshift_grid::{InvalidRequest, PeriodLabels};
use serde::{Deserialize, Serialize};

use super::{
    graph::{Array, AxisLabels, Graph, NodeId, QUANTILE, TileLengths, check_array_count, repeated},
    result_view::{self, DimView, GroupView},
};
use crate::{
    GivenLabels,
    logical::{
        invalid_operator,
        operator::{OperatorId, Write},
    },
    options::KeyLabels,
};

/// The longest name that a plan may give: that of a folder on common file systems.
const MAX_NAME_BYTES: usize = 255;

/// The labels of one dimension of a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ResultLabels {
    /// The source's labels at these indices.
    Source(Range<u64>),
    /// Consecutive periods. Those without times are included, as in xarray's `resample`.
    Periods(PeriodLabels),
    /// The groups of one key.
    Keys(KeyLabels),
    /// The levels of quantiles.
    Quantiles(Vec<f64>),
    /// The level of one quantile, which is a scalar coordinate and no dimension.
    Quantile(f64),
    /// Labels that the plan spells out, and their number.
    Given(GivenLabels, u64),
}

/// The labels of each dimension of one Zarr group.
pub type GroupLabels = BTreeMap<String, ResultLabels>;

/// An array that users see in DEST.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultArray {
    /// The array's Zarr group, which is empty for the root.
    pub group: String,
    /// The array's name in that group.
    pub name: String,
    /// The array's index among the plan's derivations.
    pub derivation: usize,
    /// The name of the array that counts this array's valid values, if there is one.
    pub count: Option<String>,
    /// Whether the group's scalar coordinate `quantile` belongs to this array.
    pub has_scalar_quantile: bool,
}

/// One array of the result, with the node that computes it.
pub(crate) struct Written {
    pub array: ResultArray,
    /// The name of the array's variable, for messages.
    pub variable: String,
    pub node: NodeId,
    pub chunks: Rc<TileLengths>,
}

/// All that a plan writes.
pub(crate) struct BoundResult {
    pub arrays: Vec<Written>,
    pub groups: BTreeMap<String, GroupLabels>,
    pub views: BTreeMap<String, GroupView>,
    /// The coordinates that each group leaves out.
    pub dropped: BTreeMap<String, BTreeSet<String>>,
}

/// An array on its way into a group, with the index of its entry in [`Write::outputs`].
struct Placed {
    group: String,
    output: usize,
    array: Array,
}

pub(super) fn bind(
    graph: &Graph,
    id: OperatorId,
    write: &Write,
    inputs: &[&[Array]],
) -> Result<BoundResult, InvalidRequest> {
    write.codec.check()?;
    check_array_count(inputs.iter().map(|input| input.len()).sum())?;
    let mut placed = Vec::new();
    for (output, (wanted, input)) in write.outputs.iter().zip(inputs).enumerate() {
        if wanted.name.is_some() && input.iter().any(|array| array.variable != input[0].variable) {
            return Err(invalid_operator(
                id,
                format!("output {output} has several variables, and one name"),
            ));
        }
        wanted.name.iter().chain(&wanted.group).try_for_each(|name| check_name(id, name))?;
        placed.extend(input.iter().map(|array| {
            let variable = wanted.name.as_ref().unwrap_or(&array.variable).clone();
            let group = wanted.group.clone().unwrap_or_default();
            let count = array.count.filter(|_| !write.compact);
            Placed { group, output, array: Array { variable, count, ..array.clone() } }
        }));
    }
    let outputs = distinct_by_variable(&placed, |placed| Some(placed.output));
    let is_shared: Vec<_> = placed.iter().map(|placed| outputs[&placed.key()].len() > 1).collect();
    let in_root = placed.iter().filter(|placed| placed.group.is_empty());
    let root_disagrees = labels_by_group(graph, in_root).is_err();
    for (Placed { group, array, .. }, is_shared) in placed.iter_mut().zip(is_shared) {
        array.has_siblings |= is_shared;
        if root_disagrees && group.is_empty() {
            *group = if is_shared { array.name() } else { array.variable.clone() };
        }
    }
    let (groups, views) = labels_by_group(graph, placed.iter()).map_err(|(group, dim)| {
        let advice = "give each output a name or a group of its own";
        invalid_operator(id, format!("the arrays in `{group}` differ along `{dim}`; {advice}"))
    })?;
    let arrays = with_counts(&placed);
    if let Some((_, name)) =
        repeated(arrays.iter().map(|Written { array, .. }| (&array.group, &array.name)))
    {
        let advice = "ask for these variables in separate requests, or name each output";
        return Err(InvalidRequest::variable(
            name,
            "would be the name of two arrays in the result",
            advice,
        ));
    }
    Ok(BoundResult { arrays, groups, views, dropped: dropped_by_group(graph, write, &placed) })
}

/// The coordinates that all arrays of each group drop, and that are no dimension of any.
fn dropped_by_group(
    graph: &Graph,
    write: &Write,
    placed: &[Placed],
) -> BTreeMap<String, BTreeSet<String>> {
    let mut dropped = BTreeMap::new();
    for Placed { group, output, array } in placed {
        let (own, axes) = (&write.outputs[*output].drop_coordinates, &graph.nodes[array.node].axes);
        let common = dropped.entry(group.clone()).or_insert_with(|| own.clone());
        common.retain(|name| own.contains(name) && axes.iter().all(|axis| axis.dim != *name));
    }
    dropped
}

/// Refuses a name that could not be a node of a Zarr hierarchy.
pub(super) fn check_name(id: OperatorId, name: &str) -> Result<(), InvalidRequest> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.chars().any(|letter| letter != '.')
        && !name.chars().any(|letter| letter == '/' || letter.is_control())
        && !name.starts_with("__")
        && name != "zarr.json";
    let problem = || format!("`{}` cannot name an array or a group in Zarr", name.escape_debug());
    if is_valid { Ok(()) } else { Err(invalid_operator(id, problem())) }
}

impl Placed {
    fn key(&self) -> (&str, &str) {
        (&self.group, &self.array.variable)
    }
}

/// The distinct values of `property` among the arrays of each group and variable.
fn distinct_by_variable(
    placed: &[Placed],
    property: impl Fn(&Placed) -> Option<usize>,
) -> BTreeMap<(&str, &str), BTreeSet<usize>> {
    let mut distinct = BTreeMap::<_, BTreeSet<_>>::new();
    for placed in placed {
        distinct.entry(placed.key()).or_default().extend(property(placed));
    }
    distinct
}

/// The labels of each group, and the views of those that need one.
type LabelsByGroup = (BTreeMap<String, GroupLabels>, BTreeMap<String, GroupView>);

/// The labels in each group. Fails with a group, and a dimension about which its arrays disagree.
fn labels_by_group<'a>(
    graph: &Graph,
    placed: impl Iterator<Item = &'a Placed>,
) -> Result<LabelsByGroup, (String, String)> {
    let (mut groups, mut views) = LabelsByGroup::default();
    let mut lengths = BTreeMap::new();
    for Placed { group, array, .. } in placed {
        let mut axes = Vec::new();
        for axis in &graph.nodes[array.node].axes {
            if *lengths.entry((group, &axis.dim)).or_insert(axis.len()) != axis.len() {
                return Err((group.clone(), axis.dim.clone()));
            }
            for (whole, view) in result_view::unpack(graph, axis) {
                let known = views.entry(group.clone()).or_default().entry(whole.dim.clone());
                if *known.or_insert_with(|| view.clone()) != view {
                    return Err((group.clone(), whole.dim));
                }
                axes.push(whole);
            }
        }
        let of_axes = axes.iter().map(|axis| {
            let (start, end) = (axis.range.start as usize, axis.range.end as usize);
            let labels = match &axis.labels {
                AxisLabels::Source(_) => ResultLabels::Source(axis.range.clone()),
                AxisLabels::Taken(_) => unreachable!("the axes are unpacked"),
                AxisLabels::Periods(id) => {
                    ResultLabels::Periods(graph.periods[*id].stored.window(&axis.range))
                }
                AxisLabels::Keys(id) => {
                    ResultLabels::Keys(graph.key_labels[*id].0.window(&axis.range))
                }
                AxisLabels::Given(id) => {
                    ResultLabels::Given(graph.given[*id].0.window(&axis.range), axis.len())
                }
                AxisLabels::Quantiles(levels) => {
                    ResultLabels::Quantiles(levels[start..end].to_vec())
                }
            };
            (axis.dim.as_str(), labels)
        });
        let known = groups.entry(group.clone()).or_default();
        for (dim, labels) in
            of_axes.chain(array.quantile.map(|level| (QUANTILE, ResultLabels::Quantile(level))))
        {
            if *known.entry(dim.into()).or_insert_with(|| labels.clone()) != labels {
                return Err((group.clone(), dim.into()));
            }
        }
    }
    views.retain(|_, dims| {
        dims.retain(|_, view| *view != DimView::default());
        !dims.is_empty()
    });
    Ok((groups, views))
}

/// The arrays of `placed`, and then the counts of those that are reductions. The reductions of a
/// variable share one count, unless they count different values.
fn with_counts(placed: &[Placed]) -> Vec<Written> {
    let count_nodes = distinct_by_variable(placed, |placed| Some(placed.array.count?.0));
    let (mut arrays, mut counts) = (Vec::new(), BTreeMap::new());
    for placed @ Placed { group, array, .. } in placed {
        let written = |name, (node, derivation), count, has_scalar_quantile| Written {
            array: ResultArray {
                group: group.clone(),
                name,
                derivation,
                count,
                has_scalar_quantile,
            },
            variable: array.variable.clone(),
            node,
            chunks: Rc::clone(&array.chunks),
        };
        let count = array.count.filter(|(count, _)| *count != array.node).map(|count| {
            let is_shared = count_nodes[&placed.key()].len() == 1;
            let name =
                format!("{}_count", if is_shared { array.variable.clone() } else { array.name() });
            let key = (group.clone(), name.clone(), count.0);
            counts.entry(key).or_insert_with(|| written(name.clone(), count, None, false));
            name
        });
        arrays.push(written(
            array.name(),
            (array.node, array.derivation),
            count,
            array.quantile.is_some(),
        ));
    }
    // The function `count` may have been asked for, and be there already.
    for Written { array, node, .. } in &arrays {
        counts.remove(&(array.group.clone(), array.name.clone(), *node));
    }
    arrays.extend(counts.into_values());
    arrays
}
