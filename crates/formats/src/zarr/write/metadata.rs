//! The metadata and the coordinates of a Zarr result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridshift_grid::Region;
use gridshift_plan::{AxisRole, OutputGroup, PhysicalPlan, Stage};
use gridshift_reduce::Reduction;

use super::{
    SPLIT_ATTRIBUTE,
    array::ResultArray,
    coordinates::{self, DimRanges, SelectedCoordinate, failed},
    hierarchy::Hierarchy,
    periods,
};
use crate::{
    Attributes, Catalog, Coordinate, Result,
    cf::attributes::{self, QUANTILE},
};

/// The metadata and the coordinates of the result of `plan`, by key, with the root's document last.
pub(super) async fn objects(
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
) -> Result<Vec<(String, Bytes)>> {
    let request = plan.canonical_flags();
    let selection = extent(plan.stages().iter().map(|variable| (variable, &variable.selection)));
    let mut inherited = attributes::of_group(catalog.attributes(), &request);
    let auxiliary = auxiliary_coordinates(catalog);
    let (mut hierarchy, mut selected) = (Hierarchy::default(), BTreeMap::new());
    for (name, members) in groups(plan) {
        let group = ResultGroup { catalog, plan, name, members, auxiliary: &auxiliary };
        let extent = extent(group.members.iter().map(|(variable, part)| (*variable, &part.region)));
        for name in group.carried_coordinates().into_keys() {
            if !selected.contains_key(name) {
                selected.insert(name, SelectedCoordinate::read(name, catalog, &selection).await?);
            }
            let selected = selected.get_mut(name).expect("it has just been read");
            hierarchy.add_coordinate(
                group.name,
                name,
                selected.within(&extent).map_err(failed(name))?,
            )?;
        }
        group.add_quantiles(&mut hierarchy)?;
        group.add_arrays(&mut hierarchy)?;
        // xarray treats what the group's `coordinates` attribute names as a coordinate, and not as
        // data.
        let bounds = group.add_periods(&mut hierarchy)?;
        attributes::add_coordinates(&mut inherited, bounds.iter().map(String::as_str));
        hierarchy.add_group(name, inherited.clone());
    }
    hierarchy.add_group("", root_attributes(inherited, plan));
    Ok(hierarchy.into_objects())
}

type GroupStages<'a> = Vec<(&'a Stage, &'a OutputGroup)>;

/// One Zarr group of the result, with its share of each variable.
struct ResultGroup<'a> {
    catalog: &'a dyn Catalog,
    plan: &'a PhysicalPlan,
    name: &'a str,
    members: GroupStages<'a>,
    auxiliary: &'a BTreeSet<&'a str>,
}

impl<'a> ResultGroup<'a> {
    /// The source's coordinates that lie along no reduced dimension: those that xarray attaches to
    /// the variables, and the bounds and grid mappings that any of these name.
    fn carried_coordinates(&self) -> BTreeMap<&'a str, &'a Coordinate> {
        let variables = || self.members.iter().map(|(variable, _)| *variable);
        let roles: BTreeMap<_, _> =
            variables().flat_map(|variable| variable.dims.iter().zip(&variable.roles)).collect();
        let all = self.catalog.coordinates().iter().map(|(name, it)| (name.as_str(), it));
        let unreduced = all.filter(|(_, coordinate)| {
            coordinate.dims.iter().all(|dim| roles.get(dim).is_none_or(|it| **it == AxisRole::Kept))
        });
        let (mut carried, others): (BTreeMap<_, _>, BTreeMap<_, _>) =
            unreduced.partition(|(name, it)| {
                (it.dims == [*name] || self.auxiliary.contains(name))
                    && it.dims.iter().all(|dim| roles.contains_key(dim))
            });
        let named: BTreeSet<_> = (carried.values().map(|it| &it.attributes))
            .chain(variables().map(|variable| self.catalog.variable_attributes(&variable.name)))
            .flat_map(attributes::references)
            .collect();
        carried.extend(others.into_iter().filter(|(name, _)| named.contains(name)));
        if self.quantiles().is_some() {
            // The source may itself be a result, with a quantile of its own.
            carried.remove(QUANTILE);
        }
        carried
    }

    /// Adds the coordinate of each dimension that is grouped, and returns the names of their bounds.
    fn add_periods(&self, hierarchy: &mut Hierarchy) -> Result<Vec<String>> {
        let grouped = self.members.iter().filter_map(|(variable, _)| {
            let axis = variable.roles.iter().position(|role| *role == AxisRole::Grouped)?;
            Some((&variable.dims[axis], variable.period_edges.as_ref()?))
        });
        let add = |(dim, edges): (&String, &Vec<i64>)| {
            periods::add(
                hierarchy,
                self.name,
                dim,
                &self.catalog.coordinates()[dim].attributes,
                edges,
            )
        };
        grouped.collect::<BTreeMap<_, _>>().into_iter().map(add).collect()
    }

    fn add_quantiles(&self, hierarchy: &mut Hierarchy) -> Result<()> {
        if let Some(levels) = self.quantiles() {
            let dims = Vec::from_iter((levels.len() > 1).then(|| QUANTILE.to_owned()));
            let quantile = coordinates::floats(&dims, levels, Attributes::new());
            hierarchy.add_coordinate(self.name, QUANTILE, quantile.map_err(failed(QUANTILE))?)?;
        }
        Ok(())
    }

    fn add_arrays(&self, hierarchy: &mut Hierarchy) -> Result<()> {
        for (variable, part) in &self.members {
            let source = &self.attributes_of(variable);
            let arrays = ResultArray::all(variable, part);
            let count = arrays.last().map(ResultArray::name).unwrap_or_default();
            for array in &arrays {
                attributes::check_empty_dates_are_visible(source, array.variable, array.field)?;
                let of_coordinate =
                    |dim: &str| Some(&self.catalog.coordinates().get(dim)?.attributes);
                let metadata = array.metadata(attributes::of_array(
                    source,
                    array.variable,
                    array.field,
                    &count,
                    of_coordinate,
                ));
                hierarchy.add_array(self.name, &array.name(), metadata)?;
            }
        }
        Ok(())
    }

    /// The variable's attributes, naming every auxiliary coordinate that applies to it. In the
    /// source another variable may have named them, which the result need not include.
    fn attributes_of(&self, variable: &Stage) -> Attributes {
        let mut attributes = self.catalog.variable_attributes(&variable.name).clone();
        let applies = |name: &&str| {
            let coordinate = self.catalog.coordinates().get(*name);
            coordinate.is_some_and(|it| it.dims.iter().all(|dim| variable.dims.contains(dim)))
        };
        attributes::add_coordinates(
            &mut attributes,
            self.auxiliary.iter().copied().filter(applies),
        );
        attributes
    }

    fn quantiles(&self) -> Option<&'a [f64]> {
        self.plan
            .stages()
            .iter()
            .flat_map(|stage| &stage.branch().reductions)
            .find_map(Reduction::quantile_levels)
    }
}

/// The arrays that any `coordinates` attribute of the source names.
fn auxiliary_coordinates(catalog: &dyn Catalog) -> BTreeSet<&str> {
    let of_variables = catalog.dataset().variables.keys().map(|it| catalog.variable_attributes(it));
    of_variables.chain([catalog.attributes()]).flat_map(attributes::coordinates).collect()
}

fn groups(plan: &PhysicalPlan) -> BTreeMap<&str, GroupStages<'_>> {
    let mut groups = BTreeMap::<_, GroupStages>::new();
    for variable in plan.stages() {
        for part in &variable.output_groups {
            groups.entry(part.group.as_str()).or_default().push((variable, part));
        }
    }
    groups
}

fn extent<'a>(regions: impl Iterator<Item = (&'a Stage, &'a Region)>) -> DimRanges<'a> {
    let axes = regions.flat_map(|(variable, region)| variable.dims.iter().zip(&region.0));
    axes.map(|(dim, range)| (dim.as_str(), range.clone())).collect()
}

fn root_attributes(mut attributes: Attributes, plan: &PhysicalPlan) -> Attributes {
    let split = plan.stages().iter().flat_map(|variable| {
        let axes = variable.output_groups[0]
            .region
            .0
            .iter()
            .zip(&variable.selection.0)
            .zip(&variable.dims);
        axes.filter(|((part, whole), _)| part != whole).map(|(_, dim)| dim.as_str())
    });
    let split = Vec::from_iter(split.collect::<BTreeSet<_>>());
    if !split.is_empty() {
        attributes.insert(SPLIT_ATTRIBUTE.into(), split.join(" ").into());
    }
    attributes
}
