//! The metadata and the coordinates of a Zarr result.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
};

use bytes::Bytes;
use gridshift_grid::InvalidRequest;
use gridshift_plan::{Derivation, Origin, PhysicalPlan, Reader, ResultArray};

use super::{
    SPLIT_ATTRIBUTE,
    array::ZarrOutput,
    group_coordinates::{self, StoredCoordinate},
    hierarchy::Hierarchy,
    recode, views,
};
use crate::{
    Attributes, Catalog, Result,
    cf::{attributes, decode::masked_value, derivation::DerivedAttributes},
};

/// The metadata and the coordinates of the result of `plan`, by key, with the root's document last.
pub(super) async fn objects(
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
) -> Result<Vec<(String, Bytes)>> {
    check_dates(catalog, plan)?;
    let derived = DerivedAttributes::new(catalog, plan)?;
    let given = plan.attributes().map(|text| serde_json::from_str(text).unwrap_or_default());
    let (storage, mut own) =
        (plan.storage(), given.unwrap_or_else(|| catalog.attributes().clone()));
    own.extend(
        storage.added_attributes.iter().map(|(key, text)| (key.clone(), text.as_str().into())),
    );
    let inherited = attributes::of_group(&own, catalog.name(), plan.history());
    let (mut hierarchy, mut read, mut split) =
        (Hierarchy::default(), BTreeMap::new(), BTreeSet::new());
    hierarchy.add_group("", inherited.clone());
    for (group, arrays) in groups(plan) {
        let of_array = |(result, array): &GroupMember| derived.of_result(result, array.field);
        let of_arrays: Vec<_> = arrays.iter().map(of_array).collect();
        let data_names: BTreeSet<_> =
            arrays.iter().map(|(result, _)| result.name.as_str()).collect();
        // The groups of all periods take their coordinates from one read.
        let named = &arrays[0].0.group;
        let (schema, window) = (&plan.groups()[named], arrays.iter().find_map(window_of));
        let coordinates = match read.entry(named) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                for ((result, _), attributes) in arrays.iter().zip(&of_arrays) {
                    check_own_labels(catalog, plan, &result.name, attributes).await?;
                }
                let referenced = of_arrays.iter().flat_map(attributes::references).collect();
                let mut stored =
                    group_coordinates::read(catalog, schema, &data_names, &referenced).await?;
                recode::coordinates(&mut stored, named, &storage.encoding)?;
                new.insert(stored)
            }
        };
        for coordinate in &mut *coordinates {
            let mut encoded = coordinate.encode(window.as_ref())?;
            // Bounds may list a coordinate of the source whose name a variable has now.
            if let Some(own) =
                encoded.metadata.get_mut("attributes").and_then(|own| own.as_object_mut())
            {
                *own = attributes::without_coordinates(own, |name| data_names.contains(name));
            }
            hierarchy.add_coordinate(&group, &coordinate.name, encoded)?;
        }
        split.extend(window.map(|(dim, _)| dim.as_str()));
        let derivation = |result: &ResultArray| &plan.derivations()[result.derivation];
        let is_reduced = arrays
            .iter()
            .any(|(result, _)| matches!(derivation(result), Derivation::Reduce { .. }));
        for ((result, array), attributes) in arrays.iter().zip(&of_arrays) {
            // A reduction stays the first data variable, beside a static one that was only copied.
            if is_reduced && matches!(derivation(result), Derivation::Variable(_)) {
                hierarchy.list_last(&group, &array.name);
            }
            let is_other = |name: &str| {
                data_names.contains(name)
                    || result.coordinates.iter().all(|attached| attached != name)
            };
            let mut attributes = as_stored(result, array, attributes)?;
            attributes::add_coordinates(&mut attributes, result.auxiliary());
            let mut attributes = attributes::without_coordinates(&attributes, is_other);
            attributes::add_coordinates(
                &mut attributes,
                computed_coordinates(plan, result, &arrays),
            );
            hierarchy.add_array(&group, &array.name, array.metadata(attributes))?;
        }
        hierarchy.add_group(&group, group_attributes(&inherited, &data_names, coordinates));
    }
    if !split.is_empty() {
        let mut attributes = inherited;
        attributes.insert(SPLIT_ATTRIBUTE.into(), Vec::from_iter(split).join(" ").into());
        hierarchy.add_group("", attributes);
    }
    hierarchy.check_group_names()?;
    hierarchy.check_dimensions()?;
    hierarchy.check_has(storage.encoding.keys())?;
    Ok(hierarchy.into_objects(storage)?)
}

/// The `arrays` of its group that are coordinates of `result`. The plan names those in an added
/// attribute `coordinates`, and the job writes them like any other array (journal 4481).
fn computed_coordinates<'a>(
    plan: &PhysicalPlan,
    result: &ResultArray,
    arrays: &'a [GroupMember],
) -> Vec<&'a str> {
    let named = plan.storage().added_attributes.get("coordinates");
    let is_named = |array: &ResultArray| {
        named.is_some_and(|names| names.split_whitespace().any(|name| name == array.name))
    };
    let fits = |array: &ResultArray| {
        array.dims.iter().all(|(dim, _)| result.dims.iter().any(|(own, _)| own == dim))
    };
    let others = arrays.iter().map(|(other, _)| &**other).filter(|_| !is_named(result));
    others.filter(|other| is_named(other) && fits(other)).map(|other| other.name.as_str()).collect()
}

/// The `attributes` of `result`, with those that say how its `array` is packed.
fn as_stored(
    result: &ResultArray,
    array: &ZarrOutput,
    attributes: &Attributes,
) -> Result<Attributes, InvalidRequest> {
    let ResultArray { name, encoding: asked, .. } = result;
    let refuse = |problem| Err(InvalidRequest::variable(name, problem, "change its encoding"));
    if asked.units.is_some() || asked.calendar.is_some() {
        return refuse("is no coordinate, and only those can be stored in other units");
    }
    match array.packing() {
        Some(_) if attributes::holds_times(attributes) => {
            refuse("holds dates or durations, which keep their type and fill value")
        }
        Some(packing) => packing.attributes(name, asked, attributes),
        None => Ok(attributes.clone()),
    }
}

/// xarray treats what a group's `coordinates` attribute names as a coordinate, and not as data.
fn group_attributes(
    inherited: &Attributes,
    data_names: &BTreeSet<&str>,
    coordinates: &[StoredCoordinate],
) -> Attributes {
    let mut attributes =
        attributes::without_coordinates(inherited, |name| data_names.contains(name));
    let bounds = coordinates.iter().filter(|coordinate| coordinate.bounds_periods);
    attributes::add_coordinates(&mut attributes, bounds.map(|bounds| bounds.name.as_str()));
    attributes
}

/// Refuses the reductions of dates that could not show an empty cell.
fn check_dates(catalog: &dyn Catalog, plan: &PhysicalPlan) -> Result<()> {
    for stage in plan.stages() {
        if matches!(stage.pipeline.reader, Reader::Stored(_))
            && let Origin::Source { variable } = &stage.pipeline.leaves()[0].origin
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

/// Refuses to select one label of a dimension beside the `array` with these `attributes`, if that lies
/// at another (journal 307). It lacks the dimension, so it would pass for having the selected label.
async fn check_own_labels(
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
    array: &str,
    attributes: &Attributes,
) -> Result<()> {
    for (key, label) in attributes {
        let Some(dim) = key.strip_prefix(attributes::OWN_LABEL) else { continue };
        let coordinates = plan.groups().values().filter_map(|schema| schema.coordinate(dim));
        for selected in coordinates.filter(|labels| labels.view.shape.iter().all(|len| *len == 1)) {
            let Some(read) = views::read(catalog, dim, &selected.view).await? else { continue };
            let Some(encoding) = &read.encoding else { continue };
            let bytes = read.values.bytes.into_fixed();
            if bytes.ok().map(|bytes| masked_value(encoding, &bytes)) != label.as_f64() {
                let problem = format!("has only one {dim}, which is not the selected one");
                let advice = "ask for these variables in separate requests";
                return Err(InvalidRequest::variable(array, problem, advice).into());
            }
        }
    }
    Ok(())
}

/// One array of a Zarr group.
type GroupMember<'a> = (&'a ResultArray, ZarrOutput<'a>);

/// The dimension of which an array has only one period, with the positions of that.
fn window_of<'a>((result, array): &GroupMember<'a>) -> Option<(&'a String, Range<u64>)> {
    let ZarrOutput { stage, part, .. } = array;
    let at = (0..stage.dims.len()).find(|&at| part.region.0[at] != stage.selection.0[at])?;
    let (dim, _) = result.dims.iter().find(|(_, axis)| *axis == stage.output_dims[at])?;
    let (kept, first) = (&part.region.0[at], stage.selection.0[at].start);
    Some((dim, kept.start - first..kept.end - first))
}

/// The arrays of each Zarr group.
fn groups(plan: &PhysicalPlan) -> BTreeMap<String, Vec<GroupMember<'_>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, stage) in plan.stages().iter().enumerate() {
        let parts = 0..stage.outputs[0].parts.len();
        for array in parts.flat_map(|part| ZarrOutput::all(plan, index, part)) {
            if let Some(result) = &array.output.result {
                groups.entry(array.group.clone()).or_default().push((result, array));
            }
        }
    }
    groups
}
