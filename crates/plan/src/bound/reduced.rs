//! The schema of a reduction, which an `Aggregate` and a `Function` share.

use std::collections::BTreeSet;

use gridshift_grid::{DateComponent, InvalidRequest, Period};

use super::{
    array::{Array, AxisLink},
    blocks::BlocksByDim,
    graph::{Axis, AxisLabels, Graph, Role},
    keys::factorize,
    links,
};
use crate::{
    logical::operator::Container,
    options::{GroupKey, Grouping, KeyLabels},
    schema::{QUANTILE, attributes::LabelOrigin, coordinate::Coordinate, view::CoordinateOrigin},
};

const YEAR: GroupKey = GroupKey::Date(DateComponent::Year);

/// An array that is about to be reduced, and the request in the names of its node's axes.
pub(super) struct Reducing {
    pub input: Array,
    pub over: Option<Vec<String>>,
    pub grouping: Option<Grouping>,
    /// The blocks of some dimensions of `input`, by the names that it shows.
    pub blocks: BlocksByDim,
    /// Whether the reduction skips NaN. As in xarray, the mean coordinates of blocks then do too.
    pub skips_nan: bool,
    /// Whether `grouping` has yearly periods in place of the key `year`.
    has_years_as_periods: bool,
}

impl Reducing {
    /// `new_dims` are those that the reduction makes, beside its keys. One that `gives_labels` needs the
    /// labels of what it reduces.
    pub fn new<'a>(
        graph: &mut Graph,
        array: &Array,
        (over, grouping): (Option<&[String]>, Option<&'a Grouping>),
        new_dims: impl Iterator<Item = &'a str>,
        gives_labels: bool,
    ) -> Result<Self, InvalidRequest> {
        let mut input = array.clone();
        let grouped_dim = grouping.and_then(|grouping| grouping.dim.as_ref());
        for dim in array.schema.dim_names() {
            let is_reduced = over.is_none_or(|over| over.contains(dim));
            let is_grouped = grouping.is_some() && grouped_dim.is_none_or(|grouped| grouped == dim);
            if is_reduced && (is_grouped || gives_labels || over.is_none()) {
                links::apply_labels(graph, &mut input, dim)?;
            }
        }
        let grouped_axis = grouped_dim.and_then(|dim| input.axis(graph, dim));
        let has_years_as_periods = grouping
            .zip(grouped_axis)
            .is_some_and(|(by, axis)| are_consecutive_years(graph, by, axis));
        let keys = grouping.iter().flat_map(|grouping| &grouping.keys).map(GroupKey::name);
        for name in keys.filter(|_| !has_years_as_periods).chain(new_dims) {
            if input.shown_dim(name).is_none_or(|dim| dim != name) {
                links::free_name(graph, &mut input, name)?;
            }
        }
        // A dimension that the array lacks is reported when the node is reduced.
        let node_dim = |dim: &String| {
            input.node_dim(dim).cloned().unwrap_or_else(|| input.unused_node_dim(graph, dim))
        };
        let of_node = |grouping: &Grouping| {
            let groups = if has_years_as_periods { Period::Year.into() } else { grouping.clone() };
            Grouping { dim: grouped_dim.map(node_dim), ..groups }
        };
        let (over, grouping) =
            (over.map(|over| over.iter().map(node_dim).collect()), grouping.map(of_node));
        Ok(Self {
            input,
            over,
            grouping,
            blocks: BlocksByDim::new(),
            skips_nan: true,
            has_years_as_periods,
        })
    }

    /// The input with the schema that is left by these `roles` of its node's axes. Coordinates along a
    /// reduced dimension go, and the groups stand in the place of the dimension that is grouped.
    /// A dimension that has blocks stays, with their mean coordinates.
    pub fn reduced(&self, graph: &mut Graph, roles: &[Role]) -> Result<Reduced, InvalidRequest> {
        let input = &self.input;
        let (mut array, mut groups) = (input.clone(), Vec::new());
        let axes = graph.nodes[input.node].axes.clone();
        array.schema_mut().coarsen(&self.blocks, self.skips_nan);
        for (dim, link) in array.links_mut() {
            link.relabelled.take_if(|_| self.blocks.contains_key(dim));
        }
        let is_reduced = |dim: &String| {
            !self.blocks.contains_key(dim)
                && axes
                    .iter()
                    .zip(roles)
                    .any(|(axis, role)| Some(&axis.dim) == input.node_dim(dim) && !role.is_kept())
        };
        for dim in input.schema.dim_names().filter(|dim| is_reduced(dim)) {
            array.links_mut().remove(dim);
            array.schema_mut().remove_dim(dim);
        }
        for (axis, role) in axes.iter().zip(roles) {
            let dim = input.shown_dim(&axis.dim).unwrap_or(&axis.dim);
            if self.blocks.contains_key(dim) {
                continue;
            }
            let before = input.schema.dim_names().take_while(|other| *other != dim);
            let place = before.filter(|other| !is_reduced(other)).count();
            for made in graph.group_axes(role).to_vec() {
                let (index, link) = self.index_of(graph, dim, &made)?;
                groups.push(index.name.clone());
                insert_dim(&mut array, place + groups.len() - 1, (index, link))?;
            }
        }
        Ok(Reduced { array, groups })
    }

    /// The index of the groups of `dim` that lie along the node's axis `made`.
    fn index_of(
        &self,
        graph: &mut Graph,
        dim: &str,
        made: &Axis,
    ) -> Result<(Coordinate, AxisLink), InvalidRequest> {
        let mut link = AxisLink::to(&made.dim);
        let index = match made.labels {
            AxisLabels::Periods(_) if self.has_years_as_periods => {
                let (years, _) = factorize(graph, made, &YEAR)?;
                let labels = AxisLabels::Keys(graph.add_key_labels(years.clone()));
                link.relabelled =
                    Some(Axis { dim: YEAR.name().into(), range: 0..made.len(), labels });
                Coordinate::of_list(YEAR.name(), years)
            }
            AxisLabels::Periods(id) => {
                let grouped = match label_origin(&self.input, dim) {
                    LabelOrigin::Periods { grouped, .. } => *grouped,
                    origin => origin,
                };
                let periods = graph.periods[id].stored.clone();
                Coordinate::index(dim, CoordinateOrigin::Periods { periods, grouped }, made.len())
            }
            AxisLabels::Keys(id) => Coordinate::of_list(&made.dim, graph.key_labels[id].0.clone()),
            _ => unreachable!("groups are periods or keys"),
        };
        Ok((index, link))
    }
}

/// The schema of a reduction, before the dimensions that each of its functions adds.
pub(super) struct Reduced {
    pub array: Array,
    /// The dimensions of the groups.
    groups: Vec<String>,
}

impl Reduced {
    /// The result of a function that takes quantiles at these `levels`, if any. With `has_layers` they
    /// are a dimension, and otherwise a scalar coordinate.
    ///
    /// A result that is `like` one of xarray's has the order of dimensions that xarray gives it without
    /// flox. As there, a quantile of it has no other scalar coordinate.
    pub fn of_function(
        &self,
        levels: Option<&[f64]>,
        has_layers: bool,
        like: Option<Container>,
    ) -> Result<Array, InvalidRequest> {
        let mut array = self.array.clone();
        if let Some(levels) = levels {
            array.schema_mut().detach(|coordinate| like.is_some() && coordinate.dims.is_empty());
            if has_layers {
                let index = Coordinate::of_list(QUANTILE, KeyLabels::Floats(levels.into()));
                insert_dim(&mut array, 0, (index, AxisLink::to(QUANTILE)))?;
            } else if !array.schema.has_dim(QUANTILE) {
                array.schema_mut().assign(Coordinate::of_number(QUANTILE, levels[0]));
            }
        }
        // The ranks of the groups, of the levels, and of the other dimensions.
        let (of_groups, of_levels, of_others) = match (like, self.groups.len()) {
            (None, _) | (_, 0) => return Ok(array),
            (Some(Container::DataArray), 1) => (0, 1, 0),
            (Some(Container::DataArray), _) => (2, 1, 0),
            (Some(Container::Dataset), 1) => (0, 1, 2),
            (Some(Container::Dataset), _) => (2, 0, 1),
        };
        array.schema_mut().sort_dims(|dim| match dim {
            QUANTILE if has_layers => of_levels,
            _ if self.groups.iter().any(|group| group == dim) => of_groups,
            _ => of_others,
        });
        Ok(array)
    }
}

/// What gives the labels of `dim` in `array` their attributes.
pub(super) fn label_origin(array: &Array, dim: &str) -> LabelOrigin {
    let index = array.schema.coordinate(dim);
    index.map_or_else(LabelOrigin::plain, |index| index.view.origin.label_origin())
}

/// Adds the dimension of `index` to `array`, at this `place`.
fn insert_dim(
    array: &mut Array,
    place: usize,
    (index, link): (Coordinate, AxisLink),
) -> Result<(), InvalidRequest> {
    let dim = index.name.clone();
    if array.links_mut().insert(dim.clone(), link).is_some() {
        let problem = format!("would have the dimension `{dim}` twice");
        return Err(InvalidRequest::variable(
            &array.name(),
            problem,
            "group by other keys, or rename it first",
        ));
    }
    array.schema_mut().insert_dim(place, (dim, index.view.shape[0]), Some(index));
    Ok(())
}

/// Whether `grouping` is by the key `year`, and the years of `axis` ascend without a gap. They are then
/// grouped as periods, whose results all requests for a year share.
fn are_consecutive_years(graph: &Graph, grouping: &Grouping, axis: &Axis) -> bool {
    let by_year = Grouping { dim: grouping.dim.clone(), keys: vec![YEAR], ..Grouping::default() };
    let times = graph.times(axis).filter(|times| *grouping == by_year && times.ascend(&axis.range));
    times.is_some_and(|times| {
        let years = axis.range.clone().map(|at| times.component(DateComponent::Year, at));
        let span = times.periods(Period::Year, &axis.range);
        years.collect::<BTreeSet<_>>().len() as u64 == span.start.abs_diff(span.end)
    })
}
