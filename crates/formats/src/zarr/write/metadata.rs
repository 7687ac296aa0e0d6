//! The metadata and the coordinates of a Zarr result.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use bytes::Bytes;
use gridshift_grid::{InvalidRequest, Region};
use gridshift_plan::{
    GivenLabels, GroupLabels, GroupView, Origin, PhysicalPlan, PipelineInput, QUANTILE, Reader,
    ResultLabels, qualified_name,
};

use super::{
    SPLIT_ATTRIBUTE,
    array::ZarrOutput,
    coordinates::{self, DimRanges, SelectedCoordinate, failed},
    hierarchy::Hierarchy,
    periods, scalars,
};
use crate::{
    Attributes, Catalog, Coordinate, Result,
    cf::{attributes, decode::masked_value, derivation::DerivedAttributes},
};

/// The metadata and the coordinates of the result of `plan`, by key, with the root's document last.
pub(super) async fn objects(
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
) -> Result<Vec<(String, Bytes)>> {
    check_dates(catalog, plan)?;
    let auxiliary = auxiliary_coordinates(catalog);
    let derived =
        DerivedAttributes::new(catalog, plan, |name| attributes_of(catalog, &auxiliary, name))?;
    let variables = &catalog.dataset().variables;
    let read_dims = plan.variables().into_iter().flat_map(|name| &variables[name].dims).collect();
    let inherited = attributes::of_group(catalog.attributes(), plan.history());
    let (mut hierarchy, mut selected, mut split) =
        (Hierarchy::default(), BTreeMap::new(), BTreeSet::new());
    hierarchy.add_group("", inherited.clone());
    for (name, arrays) in groups(plan) {
        let named = arrays[0].output.result.as_ref().map_or("", |result| &result.group);
        let (labels, view) = (&plan.groups()[named], plan.view_of(named));
        hierarchy.view = view.cloned().unwrap_or_default();
        let arrays = arrays.into_iter().map(|array| {
            let result = array.output.result.as_ref().expect("only results are in groups");
            (derived.of_result(result, array.field), array)
        });
        let group = ResultGroup {
            catalog,
            name: &name,
            labels,
            view,
            dropped: plan.dropped_coordinates(named),
            arrays: arrays.collect(),
            auxiliary: &auxiliary,
            read_dims: &read_dims,
        };
        group.check_own_labels(plan).await?;
        let (selection, extent) = (group.selection(), group.extent());
        let carried = group.carried_coordinates();
        for (name, coordinate) in carried {
            let is_scalar_label = coordinate.dims.is_empty() && auxiliary.contains(name);
            if is_scalar_label
                && !scalars::labels_any(catalog, plan, name, group.derivations_without(name))
                    .await?
            {
                continue;
            }
            // The groups of all periods take their parts from one read.
            let selected = match selected.entry((named, name)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(SelectedCoordinate::read(name, catalog, &selection).await?)
                }
            };
            hierarchy.add_coordinate(
                group.name,
                unqualified(name),
                selected.within(&extent).map_err(failed(name))?,
            )?;
        }
        split.extend(
            extent.iter().filter(|(dim, part)| selection[*dim] != **part).map(|(dim, _)| *dim),
        );
        group.add_quantiles(&mut hierarchy)?;
        let is_data = |name: &str| group.arrays.iter().any(|(_, array)| array.name == name);
        for (attributes, array) in &group.arrays {
            let attributes = attributes::without_coordinates(attributes, is_data);
            hierarchy.add_array(group.name, &array.name, array.metadata(attributes))?;
        }
        // xarray treats what the group's `coordinates` attribute names as a coordinate, and not as
        // data.
        let (bounds, mut attributes) = (group.add_periods(&mut hierarchy)?, inherited.clone());
        attributes::add_coordinates(&mut attributes, bounds.iter().map(String::as_str));
        attributes::add_coordinates(&mut attributes, group.dims_of_points());
        hierarchy.add_group(group.name, attributes);
    }
    if !split.is_empty() {
        let mut attributes = inherited;
        attributes.insert(SPLIT_ATTRIBUTE.into(), Vec::from_iter(split).join(" ").into());
        hierarchy.add_group("", attributes);
    }
    hierarchy.check_group_names()?;
    hierarchy.check_dimensions()?;
    Ok(hierarchy.into_objects())
}

/// Refuses the reductions of dates that could not show an empty cell.
fn check_dates(catalog: &dyn Catalog, plan: &PhysicalPlan) -> Result<()> {
    for stage in plan.stages() {
        if let Reader::Stored(PipelineInput { origin: Origin::Source { variable }, .. }) =
            &stage.pipeline.reader
        {
            for reduction in
                stage.pipeline.program.branches.iter().flat_map(|branch| &branch.reductions)
            {
                attributes::check_empty_dates_are_visible(
                    catalog.variable_attributes(variable),
                    stage,
                    reduction,
                )?;
            }
        }
    }
    Ok(())
}

/// One Zarr group of the result.
struct ResultGroup<'a, 'b> {
    catalog: &'a dyn Catalog,
    name: &'b str,
    labels: &'a GroupLabels,
    view: Option<&'a GroupView>,
    dropped: &'a BTreeSet<String>,
    /// The group's arrays, each with its attributes.
    arrays: Vec<(Attributes, ZarrOutput<'a>)>,
    auxiliary: &'a BTreeSet<&'a str>,
    /// The dimensions of all the variables that the plan reads.
    read_dims: &'a BTreeSet<&'a String>,
}

impl<'a> ResultGroup<'a, '_> {
    /// Refuses to select one label of a dimension beside an array that lies at another (journal 307).
    /// That array lacks the dimension, so it would pass for having the selected label.
    async fn check_own_labels(&self, plan: &PhysicalPlan) -> Result<()> {
        for (own, array) in &self.arrays {
            for (key, label) in own {
                let Some(dim) = key.strip_prefix(attributes::OWN_LABEL) else { continue };
                let Some(Coordinate { dims, encoding: Some(encoding), .. }) =
                    self.catalog.coordinates().get(dim)
                else {
                    continue;
                };
                for labels in plan.groups().values().filter_map(|group| group.get(dim)) {
                    let ResultLabels::Source(indices) = labels else { continue };
                    if *dims != [dim] || indices.end != indices.start + 1 {
                        continue;
                    }
                    let region = Region(vec![indices.clone()]);
                    let selected =
                        self.catalog.read_coordinate(dim, &region).await?.bytes.into_fixed();
                    if selected.ok().map(|bytes| masked_value(encoding, &bytes)) != label.as_f64() {
                        let problem = format!("has only one {dim}, which is not the selected one");
                        let advice = "ask for these variables in separate requests";
                        return Err(InvalidRequest::variable(&array.name, problem, advice).into());
                    }
                }
            }
        }
        Ok(())
    }

    /// The derivation of each of the group's arrays that lacks the dimension `dim`.
    fn derivations_without(&self, dim: &str) -> Vec<usize> {
        let arrays = self.arrays.iter().map(|(_, array)| array);
        let lacking = arrays.filter(|array| array.dims().iter().all(|own| own != dim));
        let results = lacking.filter_map(|array| array.output.result.as_ref());
        results.map(|result| result.derivation).collect()
    }

    /// The indices of the source's labels along each dimension that has those.
    fn selection(&self) -> DimRanges<'a> {
        let of_source = self.labels.iter().filter_map(|(dim, labels)| match labels {
            ResultLabels::Source(indices) => Some((dim.as_str(), indices.clone())),
            _ => None,
        });
        of_source.collect()
    }

    /// The source of the coordinates along `dim`, unless it is the job's own.
    fn source_of(&self, dim: &str) -> Option<&'a str> {
        self.view?.get(dim)?.source.as_deref()
    }

    /// The dimensions whose coordinates now lie along a dimension of points.
    fn dims_of_points(&self) -> impl Iterator<Item = &'a str> {
        self.view.into_iter().flatten().filter_map(|(dim, view)| {
            view.taken.as_ref().filter(|(along, _)| along != dim).map(|_| unqualified(dim))
        })
    }

    /// The part of the selection that lies in this group, which is less if the group is a period.
    fn extent(&self) -> DimRanges<'a> {
        let mut extent = self.selection();
        for (_, array) in self.arrays.iter().filter(|(_, array)| !array.part.period.is_empty()) {
            for (dim, indices) in array.stage.dims.iter().zip(&array.part.region.0) {
                extent.entry(dim).and_modify(|known| *known = indices.clone());
            }
        }
        extent
    }

    /// The source's coordinates that lie along no reduced dimension: those that xarray attaches to
    /// the arrays, and the bounds and grid mappings that any of these name.
    fn carried_coordinates(&self) -> BTreeMap<&'a str, &'a Coordinate> {
        let kept = self.selection();
        let all = self.catalog.coordinates().iter();
        let all = all.map(|(name, coordinate)| (name.as_str(), coordinate));
        let all = all.filter(|(name, _)| !self.dropped.contains(unqualified(name)));
        let (of_others, own): (Vec<_>, Vec<_>) = all.partition(|(name, _)| name.contains('/'));
        let unreduced = own.into_iter().filter(|(_, coordinate)| {
            coordinate.dims.iter().all(|dim| {
                self.source_of(dim).is_none()
                    && (kept.contains_key(dim.as_str()) || !self.read_dims.contains(dim))
            })
        });
        let (mut carried, others): (BTreeMap<_, _>, BTreeMap<_, _>) =
            unreduced.partition(|(name, coordinate)| {
                (coordinate.dims == [*name] || self.auxiliary.contains(name))
                    && coordinate.dims.iter().all(|dim| kept.contains_key(dim.as_str()))
            });
        let named: BTreeSet<_> = (carried.values().map(|coordinate| &coordinate.attributes))
            .chain(self.arrays.iter().map(|(attributes, _)| attributes))
            .flat_map(attributes::references)
            .collect();
        carried.extend(others.into_iter().filter(|(name, _)| named.contains(name)));
        carried.retain(|name, _| {
            !matches!(self.labels.get(*name), Some(ResultLabels::Keys(_) | ResultLabels::Given(..)))
        });
        // Of another source, only the labels are carried over.
        carried.extend(of_others.into_iter().filter(|(name, _)| {
            kept.contains_key(name)
                || kept.keys().any(|dim| qualified_name(self.source_of(dim), dim) == *name)
        }));
        if self.quantiles().is_some() {
            // The source may itself be a result, with a quantile of its own.
            carried.remove(QUANTILE);
        }
        carried
    }

    /// Adds the coordinate of each dimension that is grouped, and returns the names of their bounds.
    fn add_periods(&self, hierarchy: &mut Hierarchy) -> Result<Vec<String>> {
        let mut bounds = Vec::new();
        for (dim, labels) in self.labels {
            match labels {
                ResultLabels::Periods(own) => {
                    let source = &self.catalog.coordinates()
                        [&qualified_name(self.source_of(dim), dim)]
                        .attributes;
                    bounds.push(periods::add(hierarchy, self.name, dim, source, own)?);
                }
                ResultLabels::Keys(own) => {
                    let keys =
                        coordinates::of_keys(dim, own, Attributes::new()).map_err(failed(dim))?;
                    hierarchy.add_coordinate(self.name, dim, keys)?;
                }
                ResultLabels::Given(GivenLabels { values: Some(own), attributes }, _) => {
                    let attributes = serde_json::from_str(attributes).unwrap_or_default();
                    let given = coordinates::of_keys(dim, own, attributes::derived(&attributes));
                    hierarchy.add_coordinate(self.name, dim, given.map_err(failed(dim))?)?;
                }
                _ => {}
            }
        }
        Ok(bounds)
    }

    fn add_quantiles(&self, hierarchy: &mut Hierarchy) -> Result<()> {
        if let Some((dims, levels)) = self.quantiles().filter(|_| !self.dropped.contains(QUANTILE))
        {
            let quantile = coordinates::floats(&dims, levels, Attributes::new());
            hierarchy.add_coordinate(self.name, QUANTILE, quantile.map_err(failed(QUANTILE))?)?;
        }
        Ok(())
    }

    /// The dimensions and the values of the coordinate `quantile`, if the plan makes one.
    fn quantiles(&self) -> Option<(Vec<String>, &'a [f64])> {
        match self.labels.get(QUANTILE)? {
            ResultLabels::Quantiles(levels) => Some((vec![QUANTILE.to_owned()], levels)),
            ResultLabels::Quantile(level) => Some((Vec::new(), std::slice::from_ref(level))),
            _ => None,
        }
    }
}

/// `name` without the source that qualifies it.
fn unqualified(name: &str) -> &str {
    name.rsplit('/').next().unwrap_or(name)
}

/// The attributes of `variable`, naming every auxiliary coordinate that applies to it. In the
/// source another variable may have named them, which the result need not include.
fn attributes_of(catalog: &dyn Catalog, auxiliary: &BTreeSet<&str>, variable: &str) -> Attributes {
    let mut attributes = catalog.variable_attributes(variable).clone();
    let dims = &catalog.dataset().variables[variable].dims;
    let applies = |name: &&str| {
        let coordinate = catalog.coordinates().get(*name);
        coordinate.is_some_and(|coordinate| coordinate.dims.iter().all(|dim| dims.contains(dim)))
    };
    attributes::add_coordinates(&mut attributes, auxiliary.iter().copied().filter(applies));
    attributes
}

/// The arrays that any `coordinates` attribute of the source names.
fn auxiliary_coordinates(catalog: &dyn Catalog) -> BTreeSet<&str> {
    let of_variables =
        catalog.dataset().variables.keys().map(|name| catalog.variable_attributes(name));
    of_variables.chain([catalog.attributes()]).flat_map(attributes::coordinates).collect()
}

/// The arrays of each Zarr group.
fn groups(plan: &PhysicalPlan) -> BTreeMap<String, Vec<ZarrOutput<'_>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, stage) in plan.stages().iter().enumerate() {
        let arrays =
            (0..stage.outputs[0].parts.len()).flat_map(|part| ZarrOutput::all(plan, index, part));
        for array in arrays.filter(|array| array.output.result.is_some()) {
            groups.entry(array.group.clone()).or_default().push(array);
        }
    }
    groups
}
